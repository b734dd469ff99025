//! Who may talk to a node, and what they may ask. `docs/security.md` has the threat model.
//!
//! Nodes know each other by certificates, and clients by tokens. The table of tokens is changed in
//! the order, as an entry of the catalog, but no check ever waits for that: each node holds a copy
//! in its [`Keyring`], and [`Gossip`] keeps the copies current.

mod authority;
mod certs;
mod chain;
mod gossip;
mod grant;
mod identity;
mod keyring;
mod reload;
mod seal;
mod secret;
mod table;
mod touch;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

pub use certs::{Certs, Issued};
pub use gossip::Gossip;
pub use grant::{Grant, Rights, Role, check_procedure_patterns, names_procedure};
pub use identity::{Expiry, Identity, certified_name, install_tls_provider};
pub use keyring::Keyring;
pub use lockstep_membership::copy::Versioned;
use lockstep_model::text;
use lockstep_storage::files;
pub use reload::LiveIdentity;
pub use seal::Seal;
pub use secret::{claimed_version, new_token};
pub use table::{Listed, Table};

#[derive(Debug, thiserror::Error)]
pub enum CertsError {
    #[error("cannot {verb} {path}: {cause}")]
    Io { verb: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot use {path}: {problem}; `lockstep certs` makes these files")]
    Unusable { path: PathBuf, problem: String },
    #[error(
        "{missing} is missing, though {left} is there. To renew, put back ca.pem, ca.key and \
         root.hash. To change the CA, run `lockstep certs --new-ca` on the old folder. To start \
         afresh, move the whole folder away"
    )]
    Incomplete { missing: PathBuf, left: PathBuf },
    #[error("`{0}` is not a host: give a name or an IP address, without a port")]
    NotAHost(String),
}

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

fn read(path: &Path) -> Result<String, CertsError> {
    fs::read(path).and_then(|saved| text::decode(&saved)).map_err(failed("read", path))
}

fn failed(verb: &'static str, path: &Path) -> impl Fn(io::Error) -> CertsError {
    move |cause| CertsError::Io { verb, path: files::shown(path), cause }
}

fn unusable<E: ToString>(path: &Path) -> impl Fn(E) -> CertsError {
    move |problem| CertsError::Unusable { path: path.into(), problem: problem.to_string() }
}

fn write(path: &Path, mode: u32, contents: &[u8]) -> Result<(), CertsError> {
    files::replace(&files::target_of(path), "tmp", mode, contents).map_err(failed("write", path))
}

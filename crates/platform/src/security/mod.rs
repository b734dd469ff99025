//! Who may talk to a node, and what they may ask. `docs/security.md` has the threat model.
//!
//! Nodes know each other by certificates, and clients by tokens. The table of tokens is changed in
//! the order, as an entry of the catalog, but no check ever waits for that: each node holds a copy
//! in its [`Keyring`], and [`Gossip`] keeps the copies current.

mod authority;
mod gossip;
mod grant;
mod identity;
mod keyring;
mod seal;
mod secret;
mod table;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

pub use authority::Certs;
pub use gossip::Gossip;
pub use grant::{Grant, Rights, Role};
pub use identity::{Expiry, Identity};
pub use keyring::Keyring;
pub use lockstep_membership::copy::Versioned;
use lockstep_storage::files;
pub use seal::Seal;
pub use secret::{claimed_version, new_token};
pub use table::{Listed, Table};

#[derive(Debug, thiserror::Error)]
pub enum CertsError {
    #[error("cannot {verb} {path}: {cause}")]
    Io { verb: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot use {path}: {problem}; `lockstep certs` makes these files")]
    Unusable { path: PathBuf, problem: String },
}

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

fn read(path: &Path) -> Result<String, CertsError> {
    fs::read_to_string(path).map_err(|cause| CertsError::Io {
        verb: "read",
        path: path.into(),
        cause,
    })
}

fn unusable<E: ToString>(path: &Path) -> impl Fn(E) -> CertsError {
    move |problem| CertsError::Unusable { path: path.into(), problem: problem.to_string() }
}

fn write(path: &Path, mode: u32, contents: &[u8]) -> Result<(), CertsError> {
    files::replace(path, "tmp", mode, contents).map_err(|cause| CertsError::Io {
        verb: "write",
        path: path.into(),
        cause,
    })
}

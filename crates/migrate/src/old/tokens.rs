//! The table of tokens, and the root token's hash.

use std::{fs, path::Path};

use anyhow::Context;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Format, seal, unseal};

/// The table's name in the catalog, from format 6 on.
pub(super) const MODULE: &[u8] = b"lockstep/tokens";
/// Format 5 kept the table in this row.
pub(super) const ROW: &[u8] = b"\xfflockstep/tokens";
const FIRST_TENANT: u32 = 2;

/// A table in the encoding of format 13, which the live version still reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    pub(super) version: u32,
    pub encoded: String,
}

impl Tokens {
    pub(super) fn read(stored: &[u8], format: Format) -> anyhow::Result<Tokens> {
        let damaged = "its table of tokens is damaged";
        let json = if format >= Format::V13 {
            unseal(stored).context(damaged)?.as_bytes()
        } else {
            stored
        };
        let mut table: Value = serde_json::from_slice(json).context(damaged)?;
        let version = table["version"].as_u64().context(damaged)?.try_into()?;
        if format == Format::V5 {
            // Each token took a version, so later ones get higher numbers than these.
            let tokens = table["tokens"].as_object_mut().context(damaged)?;
            for (tenant, token) in (FIRST_TENANT..).zip(tokens.values_mut()) {
                token.as_object_mut().context(damaged)?.insert("tenant".into(), tenant.into());
            }
        }
        Ok(Tokens { version, encoded: seal(&format!("{table}\n")) })
    }
}

/// Makes a root token for nodes of `format`, and writes its hash into their folder of certificates.
pub fn new_root_token(certs: &Path, format: Format) -> anyhow::Result<String> {
    let token = format!("lockstep_{}", BASE64.encode(lockstep_platform::secret().0));
    let hash = BASE64.encode(ring::digest::digest(&ring::digest::SHA256, token.as_bytes()));
    let text = if format >= Format::V13 { seal(&format!("{hash} ")) } else { hash };
    fs::write(certs.join("root.hash"), text)?;
    Ok(token)
}

/// The file `root.hash` with a checksum, if it has none. It had none before format 13.
pub fn root_hash_for_new_version(stored: &str) -> Option<String> {
    let hash = stored.trim();
    BASE64.decode(hash).is_ok_and(|it| it.len() == 32).then(|| seal(&format!("{hash} ")))
}

//! The secret that a caller presents as its token.
//!
//! A new token reaches its holder before the table that lists it has reached every node. So besides
//! 256 random bits, a secret holds the version of the table that first lists it. A node with an older
//! table then knows that it cannot judge the token yet.
//!
//! A checksum over the cluster's id keeps a mistyped token, or another cluster's, from passing for a
//! newer one. Anyone can compute it, so the version only ever decides how a caller is refused.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use ring::{digest, rand};

/// Lets a scanner find a token that has leaked.
const PREFIX: &str = "lockstep_";
const RANDOM_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 5;
const BYTES: usize = RANDOM_BYTES + size_of::<u64>() + CHECKSUM_BYTES;

/// A token for that version of the cluster's table, and its hash.
pub fn new_token(cluster_id: &str, version: u64) -> (String, String) {
    let random = rand::generate::<[u8; RANDOM_BYTES]>(&rand::SystemRandom::new());
    let random = random.expect("the system has randomness").expose();
    let token = format!("{PREFIX}{}", BASE64.encode(compose(cluster_id, &random, version)));
    let hash = hash(token.as_bytes());
    (token, hash)
}

/// The version for which a token claims to have been made, if it has the form of this cluster's.
pub fn claimed_version(cluster_id: &str, token: &[u8]) -> Option<u64> {
    let mut bytes = [0; BYTES];
    let length = BASE64.decode_slice(token.strip_prefix(PREFIX.as_bytes())?, &mut bytes).ok()?;
    let (random, rest) = bytes.split_first_chunk()?;
    let version = u64::from_be_bytes(*rest.first_chunk()?);
    (bytes[..length] == compose(cluster_id, random, version)).then_some(version)
}

pub(super) fn hash(token: &[u8]) -> String {
    BASE64.encode(digest::digest(&digest::SHA256, token))
}

fn compose(cluster_id: &str, random: &[u8; RANDOM_BYTES], version: u64) -> Vec<u8> {
    let body = [&random[..], &version.to_be_bytes()].concat();
    let checksum = digest::digest(&digest::SHA256, &[&body, cluster_id.as_bytes()].concat());
    [&body, &checksum.as_ref()[..CHECKSUM_BYTES]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_token_of_this_cluster_claims_a_version() {
        let token = new_token("shop", 7).0.into_bytes();
        assert_eq!(claimed_version("shop", &token), Some(7));
        assert_eq!(claimed_version("staging", &token), None);
        assert_eq!(claimed_version("shop", &[&token[..], b"AAAA"].concat()), None);
        for at in 0..token.len() {
            let mut mistyped = token.clone();
            mistyped[at] = if token[at] == b'A' { b'B' } else { b'A' };
            assert_eq!(claimed_version("shop", &mistyped), None);
            assert_eq!(claimed_version("shop", &token[..at]), None);
        }
    }
}

//! How sure a node must be that a caller's token has not been revoked.
//!
//! A node checks tokens against its own copy of the table, and after a start that copy may lack a
//! revocation. While it is in such *doubt*, a node cannot tell a revoked token from a good one. So it
//! serves only what an operator needs to end the doubt: its status, and the recovery of the logs.
//!
//! Invariant: a path that is not named here is closed in doubt, so a new route need not remember.

use lockstep_api::BAD_TOKEN;
use lockstep_platform::security::Grant;

use crate::{Frontend, guard::Denial};

const UNCONFIRMED: &str = "it has not yet compared its tokens with a sequencer's";
const UNCHECKED: &str = "it has not yet compared its tokens with the catalog's, for which some \
                         partition must run";
/// Builds that lack this format never tell a replica that its copy is the catalog's.
const CHECKING_FORMAT: u32 = 18;

/// Why the node's copy of the tokens may lack a revocation. It does not serve meanwhile.
pub fn doubt(frontend: &Frontend) -> Option<&'static str> {
    let can_be_checked = || {
        frontend.is_sequencer()
            || frontend.stamp.as_ref().is_some_and(|it| it.get().newest >= CHECKING_FORMAT)
    };
    match frontend.keyring.as_ref()? {
        keyring if !keyring.is_confirmed() => Some(UNCONFIRMED),
        keyring if !keyring.is_checked() && can_be_checked() => Some(UNCHECKED),
        _ => None,
    }
}

/// Every call that has a token passes this before it is routed.
pub fn check_route(frontend: &Frontend, grant: &Grant, path: &str) -> Result<(), Denial> {
    let mut segments = path.split('/').skip(1);
    match (segments.next().unwrap_or_default(), segments.next()) {
        ("healthz" | "readyz" | "metrics" | "openapi.json" | "", None)
        | ("console", Some(_))
        | ("v1", Some("cluster" | "status" | "overview"))
        | ("lockstep.v1.Lockstep", Some("Describe" | "GetStatus")) => Ok(()),
        (standard, _) if standard.starts_with("grpc.") => Ok(()),
        // Each of their requests is checked, and so gets a refusal in place of an error.
        ("lockstep.v1.Lockstep", Some("Execute" | "Pipeline")) => Ok(()),
        // The catalog cannot be read until the cluster has been founded, and its logs recovered.
        ("lockstep.v1.Recovery", Some("GetEvidence" | "GetStanding" | "Found")) => Ok(()),
        ("lockstep.v1.Recovery", Some("Vouch")) if doubt(frontend) != Some(UNCONFIRMED) => Ok(()),
        _ => check(frontend, grant),
    }
}

/// Fails unless the token is known to be in force.
#[inline]
pub fn check(frontend: &Frontend, grant: &Grant) -> Result<(), Denial> {
    // In this order, since a doubt ends only after the revocations that its end brings.
    doubt(frontend).map_or_else(|| check_again(grant), |why| Err(Denial::waiting(why)))
}

/// For a call that was admitted a while ago. Its caller may have held its body back.
#[inline]
pub fn check_again(grant: &Grant) -> Result<(), Denial> {
    if grant.is_revoked() { Err(Denial::unauthenticated(BAD_TOKEN)) } else { Ok(()) }
}

//! How sure a node must be that a caller's token has not been revoked.
//!
//! A node checks tokens against its own copy of the table, and after a start that copy may lack a
//! revocation. While it is in such *doubt*, a node cannot tell a revoked token from a good one. So it
//! serves only what an operator needs to end the doubt: its status, and the recovery of the logs.
//!
//! A node that is cut off or paused misses revocations too. The [log](lockstep_model::revoked) stops the transactions
//! that it lets in. For what it answers alone, it needs a *lease*, which ends soon after it was last in touch. A
//! revocation is confirmed only once every node has it, or has lost its lease.
//!
//! A recovery cannot wait for a lease. So a node takes a voucher only once most members of the epoch log have accepted
//! the caller's token. Most of them hold each revocation, so one of those would know.
//!
//! Invariant: a path that is not named here is closed in doubt and without a lease, so a new route need not remember.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use lockstep_api::{self as api, BAD_TOKEN, lockstep_client::LockstepClient};
use lockstep_platform::security::Grant;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::{Frontend, access::guard::Denial, feed::Replicas, relay::shape::retired_registrars};

const UNCONFIRMED: &str = "it has not yet compared its tokens with a sequencer's";
const UNCHECKED: &str = "it has not yet compared its tokens with the catalog's, for which some \
                         partition must run";
pub const OUT_OF_TOUCH: &str =
    "it is out of touch with the epoch log, and may have missed a revocation";
const NO_MAJORITY: &str =
    "most members of the epoch log have not confirmed that this token is in force";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Why the node's copy of the tokens may lack a revocation. It does not serve meanwhile.
pub fn doubt(frontend: &Frontend) -> Option<&'static str> {
    match frontend.keyring.as_ref()? {
        keyring if !keyring.is_confirmed() => Some(UNCONFIRMED),
        keyring if !keyring.is_checked() => Some(UNCHECKED),
        _ => None,
    }
}

/// How sure of its copy a node must be to serve a route.
#[derive(PartialEq)]
enum Need {
    Nothing,
    Confirmed,
    Checked,
    Lease,
}

fn need(frontend: &Frontend, path: &str) -> Need {
    let mut segments = path.split('/').skip(1);
    match (segments.next().unwrap_or_default(), segments.next()) {
        ("healthz" | "readyz" | "metrics" | "openapi.json" | "", None)
        | ("console", Some(_))
        | ("v1", Some("cluster" | "status" | "overview"))
        | ("lockstep.v1.Lockstep", Some("Describe" | "GetStatus")) => Need::Nothing,
        (standard, _) if standard.starts_with("grpc.") => Need::Nothing,
        // Each of their requests is checked, and so gets a refusal in place of an error.
        ("lockstep.v1.Lockstep", Some("Execute" | "Pipeline")) => Need::Nothing,
        // The log judges these, and a read skips the log only with a lease.
        (
            "v1",
            Some("call" | "read" | "update" | "keys" | "modules" | "requests" | "procedures"),
        ) => Need::Checked,
        // The catalog cannot be read until the cluster has been founded, and its logs recovered.
        ("lockstep.v1.Recovery", Some("GetEvidence" | "GetStanding" | "Found")) => Need::Nothing,
        ("lockstep.v1.Recovery", Some("Vouch")) => Need::Confirmed,
        // A replica has leases only once it has made this promise, and a retired one may have no lane left.
        ("lockstep.v1.Configuration", Some("PromiseFormat")) if !frontend.is_sequencer() => {
            Need::Checked
        }
        _ => Need::Lease,
    }
}

/// Every call that has a token passes this as it arrives, and [`check_lease`] just before it is routed.
pub fn check_route(frontend: &Frontend, grant: &Grant, path: &str) -> Result<(), Denial> {
    match need(frontend, path) {
        Need::Nothing => Ok(()),
        Need::Confirmed if doubt(frontend) != Some(UNCONFIRMED) => Ok(()),
        _ => check(frontend, grant),
    }
}

/// Waits a moment for a lease that is new or missing. After a break, a node first reads what was sent long ago.
pub async fn check_lease(frontend: &Frontend, grant: &Grant, path: &str) -> Result<(), Denial> {
    if let Some(keyring) = frontend.keyring.as_ref().filter(|_| need(frontend, path) == Need::Lease)
    {
        let (called, tuning) = (Instant::now(), frontend.gossip_tuning);
        loop {
            match keyring.touch.unbroken_since(tuning.lease()) {
                Some(_) if keyring.touch.lasted() >= tuning.interval => break,
                Some(since)
                    if !frontend.is_sequencer() && since.elapsed() >= tuning.recent_touch() =>
                {
                    break;
                }
                None if called.elapsed() >= tuning.interval => {
                    return Err(Denial::waiting(OUT_OF_TOUCH));
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }
    check_again(grant)
}

pub fn is_out_of_touch(frontend: &Frontend) -> bool {
    let tuning = frontend.gossip_tuning;
    frontend.keyring.as_ref().map(|keyring| &keyring.touch).is_some_and(|touch| {
        touch.unbroken_since(tuning.lease()).is_none()
            || (touch.has_had_break() && touch.lasted() < tuning.interval)
    })
}

/// Whether the node can tell a revoked token from a good one by itself.
pub fn is_sure(frontend: &Frontend) -> bool {
    doubt(frontend).is_none() && !is_out_of_touch(frontend)
}

/// For a node that has no lease. Fails unless most members of the epoch log, asked now, accept the caller's token.
pub async fn check_with_members(nodes: &Replicas) -> Result<(), Denial> {
    let frontend = &nodes.frontend;
    if frontend.keyring.is_none() {
        return Ok(());
    }
    let members = frontend.shape.get().placement.topology().epoch_members();
    let ask = async |node| {
        let request = api::StatusRequest { time_only: true, ..Default::default() };
        let ask = |channel, it| async { LockstepClient::new(channel).get_status(it).await };
        if node == frontend.me { Ok(()) } else { nodes.call(node, request, ask).await.map(drop) }
    };
    let (mut missing, mut is_revoked) = (members.len() / 2 + 1, false);
    let mut answers = FuturesUnordered::from_iter(members.into_iter().map(ask));
    while let Some(answer) = answers.next().await {
        missing -= usize::from(answer.is_ok());
        is_revoked |= answer.is_err_and(|it| it.code() == Code::Unauthenticated);
        if missing == 0 {
            return Ok(());
        }
    }
    Err(if is_revoked { Denial::unauthenticated(BAD_TOKEN) } else { Denial::waiting(NO_MAJORITY) })
}

/// Returns once no node vouches for a table before this version. The log must have its revocations already.
pub async fn await_spread(nodes: &Replicas, by: &Grant, version: u64) {
    let await_node = |node| async move {
        loop {
            let ask = |channel, it| async { LockstepClient::new(channel).get_status(it).await };
            match nodes.call(node, api::StatusRequest::default(), ask).await {
                Ok(status) if status.counters.get("tokens_version") >= Some(&version) => return,
                Err(status) if status.code() == Code::Unauthenticated && by.is_revoked() => return,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    };
    let frontend = &nodes.frontend;
    let (shape, tuning) = (Arc::clone(&frontend.shape.get()), frontend.gossip_tuning);
    let all = Vec::from_iter(shape.topology().nodes().chain(retired_registrars(&shape)));
    // A sequencer takes up to an interval to miss an epoch, and renews its replicas' leases a little longer.
    let noticed = frontend.cluster.settings().idle_epoch_interval() + tuning.interval;
    let last_lease = noticed + tuning.recent_touch() + tuning.lease();
    _ = timeout(last_lease, join_all(all.into_iter().map(await_node))).await;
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

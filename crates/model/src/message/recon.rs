//! The query that finds calls' keys before the calls enter the log, and the lease on a contended tag.

use serde::{Deserialize, Serialize};

use crate::{
    Allowance, Blob, Digest, Epoch, Row, Tenant,
    txn::{Access, Request},
};

/// A reconnaissance in progress. It goes from partition to partition, by way of the sequencer that
/// has the callers, until one can run every call without missing anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconQuery {
    /// Names this hop of the trip.
    pub hop: u64,
    pub tenant: Tenant,
    /// Bounds each run, and the keys that it may touch.
    pub allowance: Allowance,
    /// Bounds all the rows that the query carries, and the runs of all its calls together.
    pub room: Allowance,
    /// Each sees the writes of those before it. With none, the hop only reads what is missing.
    pub calls: Vec<ReconCall>,
    /// The replica should have finished this epoch.
    pub after: Epoch,
    /// A guess at the time that the calls will see. Its rolls are not theirs.
    pub wall_ms: u64,
    /// What has been read so far.
    pub known: Vec<(Access, Vec<Row>)>,
    /// What the latest runs read without having been given it. The trip is over when nothing is.
    pub missing: Vec<Access>,
    /// The ids whose records this hop is to look for, and those that have one. A repeat writes nothing.
    pub unchecked: Vec<Request>,
    pub recorded: Vec<Digest>,
    /// Whether the last hop stopped because the rows passed their room, or the first call its allowance.
    pub ran_out: bool,
    pub trip: Trip,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconCall {
    pub module: Blob,
    pub procedure: Blob,
    pub args: Vec<Blob>,
    pub request: Option<Request>,
    /// What its latest run touched, or else a guess at that.
    pub touched: Vec<Access>,
    /// What that run needed, if it saw only true rows and so did every call before it.
    pub cost: Option<Allowance>,
}

impl ReconQuery {
    /// A call that needs more than this, 512 rows or 256 KiB, finds the rest of its keys in the
    /// order.
    pub const MAX_ALLOWANCE: Allowance = Allowance::at_level(5);
    /// A hop may use twice its room, which is then as much as the largest transaction.
    pub const MAX_ROOM: Allowance = Allowance::at_level(9);
    /// How often one hop may run each call.
    pub const RUNS_PER_HOP: u32 = 4;

    /// A larger value is not carried from partition to partition, unless a stale run shows the need.
    pub const MAX_CARRIED_VALUE_BYTES: usize = 4 << 10;

    /// Ends the trip if nothing is missing, or if going on would mean carrying a large value to
    /// three replicas at each hop. The keys that have been touched by then are usually all.
    pub fn end_hop(&mut self) {
        let mut rows = self.known.iter().flat_map(|(_, rows)| rows);
        let has_large = rows.any(|(_, value)| value.len() > ReconQuery::MAX_CARRIED_VALUE_BYTES);
        self.trip = match self.trip {
            _ if self.calls.is_empty() => return,
            _ if !self.ran_out && self.missing.is_empty() => Trip::EndedComplete,
            Trip::WithSmallValues if has_large => Trip::EndedAtLargeValue,
            _ => return,
        };
        self.known = Vec::new();
        self.calls.iter_mut().for_each(|call| call.args = Vec::new());
    }
}

/// Whether a reconnaissance query goes on. One that has ended carries no rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trip {
    #[default]
    WithSmallValues,
    WithAnyValues,
    EndedComplete,
    EndedAtLargeValue,
}

/// About the right to send a cohort of calls that contend for one tag. Only speed depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagLease {
    /// The tag's fingerprint.
    pub tag: u64,
    pub tenant: Tenant,
    /// Rises with each cohort of the gateway's.
    pub ticket: u64,
    /// The earlier cohorts had run by this epoch.
    pub after: Epoch,
    pub step: LeaseStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseStep {
    /// From a gateway, at intervals for as long as it awaits or holds the lease.
    Wanted,
    Returned,
    /// The keeper's replies.
    Queued,
    Granted,
    /// From a gateway whose cohorts do good, to all others.
    Contended,
}

//! The query that finds a call's keys before the call enters the log.

use serde::{Deserialize, Serialize};

use crate::{Allowance, Blob, Row, Tenant, txn::Access};

/// A reconnaissance in progress. It goes from partition to partition, by way of the sequencer that
/// has the caller, until one can run the procedure without missing anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconQuery {
    /// Names this hop of the trip.
    pub hop: u64,
    pub tenant: Tenant,
    /// Bounds each run, all the rows that the reconnaissance query carries, and the keys in `touched`.
    pub allowance: Allowance,
    pub module: Blob,
    pub procedure: Blob,
    pub args: Vec<Blob>,
    /// A guess at the time that the call will see. Its rolls are not the call's.
    pub wall_ms: u64,
    /// What has been read so far.
    pub known: Vec<(Access, Vec<Row>)>,
    /// What the latest run touched. The trip is over when all of it is known.
    pub touched: Vec<Access>,
    /// Whether the last hop stopped because it passed the allowance.
    pub ran_out: bool,
    pub trip: Trip,
}

impl ReconQuery {
    /// A call that needs more than this, 512 rows or 256 KiB, finds the rest of its keys in the
    /// order.
    pub const MAX_ALLOWANCE: Allowance = Allowance::at_level(5);
    /// How often one hop may run the procedure.
    pub const RUNS_PER_HOP: u32 = 4;

    /// A larger value is not carried from partition to partition, unless a stale run shows the need.
    pub const MAX_CARRIED_VALUE_BYTES: usize = 4 << 10;

    /// Ends the trip if nothing is missing, or if going on would mean carrying a large value to
    /// three replicas at each hop. The keys that have been touched by then are usually all.
    pub fn end_hop(&mut self) {
        let mut rows = self.known.iter().flat_map(|(_, rows)| rows);
        let has_large = rows.any(|(_, value)| value.len() > ReconQuery::MAX_CARRIED_VALUE_BYTES);
        self.trip = match self.trip {
            _ if !self.ran_out && self.missing().next().is_none() => Trip::EndedComplete,
            Trip::WithSmallValues if has_large => Trip::EndedAtLargeValue,
            _ => return,
        };
        (self.known, self.args) = Default::default();
    }

    /// What the latest run touched that has not been read yet. A deposit needs no read.
    pub fn missing(&self) -> impl Iterator<Item = &Access> {
        let (prefixes, mut keys): (Vec<&Access>, Vec<&Access>) =
            self.known.iter().map(|(known, _)| known).partition(|known| known.prefix);
        keys.sort_unstable();
        self.touched.iter().filter(|access| !access.is_deposit()).filter(move |access| {
            let named = keys.binary_search_by(|known| known.key.cmp(&access.key)).is_ok();
            let gives_all = |known: &&Access| match known.is_range() {
                true => access.range().is_some_and(|range| known.serves(range)),
                false => known.covers(access.stem()),
            };
            (access.prefix || !named) && !prefixes.iter().any(gives_all)
        })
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

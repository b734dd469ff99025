//! Keeps a burst of requests from passing a partition's share for idempotency records.
//!
//! # The problem
//!
//! A record cannot be evicted, and a replica can report a full share only after the requests have run.
//! By then every gateway may have admitted many more.
//!
//! # The idea
//!
//! Replicas report the [room](RecordRoom) that is left, and each gateway has an equal part of that as
//! its *window*. A copy in flight takes the largest record that it could leave. Once it has run, it
//! takes what it did leave, until a report has counted that. Tenants share a window by [`quota`], and
//! so do a tenant's flows its part. With many gateways a window is small, and a brief stall fills it. So
//! a request waits for room, unless it is part of an overload or the share is nearly full.
//!
//! A report cannot count the copies that are in flight, so it gives their room to the other gateways too.
//! Those with large claims therefore take only half of a window, which leaves room for being missed by one report.
//! A copy that is stuck on the replicas can outlast its gateway, so they count that themselves.
//!
//! Invariant: a gateway admits no copy that would pass its window.

use std::{collections::VecDeque, hash::Hash};

use lockstep_model::{
    Epoch, HashMap, PartitionId, Tenant, Topology, limits,
    message::{Flow, RecordRoom},
    quota,
};

/// More than a request with the least allowance claims.
const MAX_SMALL_BYTES: usize = 10 << 10;

pub struct RecordWindows {
    topology: Topology,
    /// By partition.
    windows: Vec<Window>,
}

#[derive(Clone, Default)]
struct Window {
    room: RecordRoom,
    used: usize,
    used_by: HashMap<Tenant, usize>,
    /// Of that, what copies in flight have claimed.
    claimed_by: HashMap<Flow, usize>,
    large_claimed: usize,
    /// The records that no report has counted, in about the order of their epochs.
    made: VecDeque<(Epoch, Tenant, usize)>,
}

/// What one copy takes of a window.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub partition: PartitionId,
    pub flow: Flow,
    pub outcome_bytes: u32,
}

impl Claim {
    #[inline]
    fn bytes(self) -> usize {
        self.outcome_bytes as usize + RecordRoom::OVERHEAD_BYTES
    }

    #[inline]
    fn large_bytes(self) -> usize {
        if self.bytes() > MAX_SMALL_BYTES { self.bytes() } else { 0 }
    }
}

impl RecordWindows {
    /// Each has `room_bytes` until its first report, which comes as soon as a replica serves.
    pub fn new(topology: Topology, room_bytes: usize) -> RecordWindows {
        let room = RecordRoom { bytes: room_bytes, ..RecordRoom::default() };
        let window = Window { room, ..Window::default() };
        RecordWindows { topology, windows: vec![window; topology.partitions.into()] }
    }

    pub fn hear(&mut self, rooms: &[(PartitionId, RecordRoom)]) {
        for &(partition, room) in rooms {
            let window = &mut self.windows[partition.index()];
            if room.as_of >= window.room.as_of {
                window.room = room;
            }
            while let Some((_, tenant, bytes)) = window.made.pop_front_if(|it| it.0 <= room.as_of) {
                window.give_back(tenant, bytes);
            }
        }
    }

    /// Whether so many such claims would fit.
    #[inline]
    pub fn has_room(&self, claim: Claim, count: usize) -> bool {
        let window = &self.windows[claim.partition.index()];
        let (part, large) = (window.room.part(self.topology), claim.large_bytes());
        window.used + count * claim.bytes() <= part
            && (large.min(window.large_claimed) == 0 || window.large_claimed + large <= part / 2)
    }

    /// Whether the claim's tenant and its flow are both within their quotas.
    #[inline]
    pub fn is_fair(&self, claim: Claim) -> bool {
        let window = &self.windows[claim.partition.index()];
        let Some(&of_tenant) = window.used_by.get(&claim.flow.tenant) else { return true };
        let of_flow = window.claimed_by.get(&claim.flow).copied().unwrap_or(0);
        let tenants_part = quota(window.room.part(self.topology), window.used - of_tenant);
        of_tenant < tenants_part && of_flow <= quota(tenants_part, of_tenant - of_flow)
    }

    /// Whether the window is small because the share is nearly full, so that a short wait is no use.
    pub fn is_nearly_full(&self, partition: PartitionId) -> bool {
        self.windows[partition.index()].room.part(self.topology) < 2 * limits::RECORDED_BYTES
    }

    #[inline]
    pub fn take(&mut self, claim: Claim) {
        let window = &mut self.windows[claim.partition.index()];
        window.take(claim.flow.tenant, claim.bytes());
        *window.claimed_by.entry(claim.flow).or_default() += claim.bytes();
        window.large_claimed += claim.large_bytes();
    }

    #[inline]
    pub fn give_back(&mut self, claim: Claim) {
        let window = &mut self.windows[claim.partition.index()];
        window.give_back(claim.flow.tenant, claim.bytes());
        subtract(&mut window.claimed_by, claim.flow, claim.bytes());
        window.large_claimed -= claim.large_bytes();
    }

    /// Notes a record that was made in this epoch.
    #[inline]
    pub fn note_made(
        &mut self,
        on: PartitionId,
        epoch: Epoch,
        tenant: Tenant,
        outcome_bytes: usize,
    ) {
        let (window, bytes) =
            (&mut self.windows[on.index()], outcome_bytes + RecordRoom::OVERHEAD_BYTES);
        if epoch <= window.room.as_of {
            return;
        }
        window.take(tenant, bytes);
        let mut recent = window.made.iter_mut().rev().take_while(|it| it.0 >= epoch);
        match recent.find(|it| it.1 == tenant) {
            Some((.., sum)) => *sum += bytes,
            None => window.made.push_back((epoch, tenant, bytes)),
        }
    }

    /// Whether no copy in flight takes any room.
    pub fn is_drained(&self) -> bool {
        self.windows.iter().all(|window| window.claimed_by.is_empty())
    }
}

impl Window {
    #[inline]
    fn take(&mut self, tenant: Tenant, bytes: usize) {
        self.used += bytes;
        *self.used_by.entry(tenant).or_default() += bytes;
    }

    #[inline]
    fn give_back(&mut self, tenant: Tenant, bytes: usize) {
        self.used -= bytes;
        subtract(&mut self.used_by, tenant, bytes);
    }
}

#[inline]
fn subtract<Key: Eq + Hash>(sums: &mut HashMap<Key, usize>, key: Key, bytes: usize) {
    let sum = sums.get_mut(&key).expect("it was added");
    *sum -= bytes;
    if *sum == 0 {
        sums.remove(&key);
    }
}

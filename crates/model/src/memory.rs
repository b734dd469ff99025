//! A node's memory budget, and how it is divided.
//!
//! Everything in a node that grows with its load has a share of one budget, and stops growing at
//! that share. The shares are fixed, so a flood in one place cannot take memory from another, and
//! they leave room for the copies that the allocator and the encoders make in passing.
//!
//! Outcomes never depend on a share, so the nodes of one cluster may have different budgets.
//!
//! # Sharing between tenants
//!
//! Within a share, one formula decides how much a tenant may hold: [`quota`], which is three fifths
//! of what the other tenants leave. Network switches share their buffers in this way, under the name
//! of *dynamic thresholds*. The formula needs no list of tenants and no setting, and an idle tenant
//! costs the others nothing. Nothing is taken away from a tenant that is over its quota. It only
//! cannot add more.
//!
//! - A tenant that is alone gets 60% of the share. Greedy tenants that come after it get 24%, then
//!   10%, and so on. So a tenant that holds little always finds room.
//! - A greedy tenant cannot push another over its quota, unless that one holds 3/8 of the share.
//! - What is left free also takes the work that was admitted before a limit was noticed.
//!
//! A larger fraction would give the first tenant more, and every later one less. Three fifths is
//! about the least with which one token keeps the idempotency records of a partition at peak load,
//! even in the smallest budget.
//!
//! A tenant's [`Weight`](crate::Weight) plays no part. It divides time, which comes back at once,
//! while memory may be held for minutes.

/// How much of a share of `room` one tenant may hold, while the others together hold `held_by_others`.
#[inline]
pub fn quota(room: usize, held_by_others: usize) -> usize {
    room.saturating_sub(held_by_others) / 5 * 3
}

/// The shares, in bytes. A node uses those of its own role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memory {
    pub budget_bytes: usize,

    /// A replica's cached rows.
    pub cache_bytes: usize,
    /// A replica's idempotency records.
    pub record_bytes: usize,
    /// The part of that in which it keeps records after their window, for late repeats. They give way to others.
    pub closed_record_bytes: usize,
    /// The part in which it keeps the newest records whole, so that their repeats need no disk. It gives way too.
    pub recent_record_bytes: usize,
    /// The filter of a replica's receipts. As much again is used while a new one is built.
    pub receipt_filter_bytes: usize,
    /// A checkpoint is taken early once this much has been written or received since the last.
    /// Twice as much may wait for a checkpoint while another is being stored.
    pub checkpoint_bytes: usize,
    /// The row sets that a replica keeps for their receivers to replay.
    pub sent_log_bytes: usize,
    /// A replica's unfinished tasks.
    pub task_bytes: usize,
    /// The row sets that have reached a replica and not been used. As much again is kept for tasks
    /// that lack nothing else. If one transaction alone needs more, the cache gives way.
    pub inbox_bytes: usize,
    /// The rows that a replica is reading from disk.
    pub load_bytes: usize,
    /// The values that recent writes have replaced, which a replica keeps for reads of earlier epochs.
    /// As much again is for the writes that watches have yet to be given.
    pub undo_bytes: usize,
    /// A replica's watches.
    pub watch_bytes: usize,
    /// The pieces of a state transfer that are on their way. A donor keeps as many for each sibling.
    pub transfer_bytes: usize,
    /// The slices and row sets that a replica keeps for a sibling that is behind, until they move to
    /// disk. As many again may be on their way there.
    pub archive_bytes: usize,
    /// What those may take on a disk with room for twice as much.
    pub archive_disk_bytes: usize,
    /// The modules that a replica has loaded into its interpreter.
    pub module_bytes: usize,
    /// Their machine code, and the compiler while it runs.
    pub machine_code_bytes: usize,
    /// The indexes and filters that a replica's store keeps in memory. By default it holds
    /// those of 10 GB of small rows.
    pub store_bytes: usize,
    /// All that callers make a replica's API hold.
    pub replica_api_bytes: usize,

    /// The size at which a sequencer's lane takes no more requests. The slices of the partitions
    /// that it feeds may take as much. See also [`Memory::max_log_bytes`].
    pub log_bytes: usize,
    /// The epochs that are not trimmed yet, and what the log's entries take besides their bytes.
    pub epoch_bytes: usize,
    /// Requests that a sequencer has accepted and not answered.
    pub pending_bytes: usize,
    /// All that callers make a sequencer's API hold: connections, requests and unread answers.
    pub sequencer_api_bytes: usize,

    /// Messages that a node of either role has not yet been able to send to its peers.
    pub peer_bytes: usize,
}

impl Memory {
    /// The largest legal transaction needs several copies of 8 MiB on its way.
    pub const MIN_BUDGET_BYTES: usize = 512 << 20;
    pub const REPLICA_DEFAULT_BYTES: usize = 4 << 30;
    pub const SEQUENCER_DEFAULT_BYTES: usize = 8 << 30;

    /// Divides a budget.
    pub fn of(budget_bytes: usize) -> Memory {
        let part = budget_bytes / 64;
        Memory {
            budget_bytes,
            cache_bytes: 8 * part,
            record_bytes: 20 * part,
            closed_record_bytes: 2 * part,
            recent_record_bytes: 2 * part,
            receipt_filter_bytes: part,
            checkpoint_bytes: part,
            sent_log_bytes: 4 * part,
            task_bytes: 2 * part,
            inbox_bytes: part,
            load_bytes: part,
            undo_bytes: part / 2,
            watch_bytes: 2 * part,
            transfer_bytes: part,
            archive_bytes: part,
            archive_disk_bytes: 256 * part,
            module_bytes: 2 * part,
            machine_code_bytes: part,
            store_bytes: 4 * part,
            replica_api_bytes: 4 * part,
            log_bytes: 8 * part,
            epoch_bytes: 2 * part,
            pending_bytes: 4 * part,
            // The largest gRPC message must fit in one tenant's quota, even at the smallest budget.
            sequencer_api_bytes: 23 * part,
            peer_bytes: 3 * part,
        }
    }

    /// The shares of a sequencer that keeps a copy of the log of so many wards. Its log, those copies
    /// and its slices together take no more than with one ward.
    pub fn with_wards(self, wards: u16) -> Memory {
        let halves = |wards: u16| 3 * (1 + usize::from(wards)) + 2;
        Memory { log_bytes: self.log_bytes / halves(wards.max(1)) * halves(1), ..self }
    }

    /// Gateways stop at the log's share. A little more is left for an administrator's requests.
    pub fn full_log_bytes(&self) -> usize {
        self.log_bytes / 8 * 9
    }

    /// The size that a lane's log never passes, and so neither does a deputy's copy. The room
    /// beyond `log_bytes` is for copy-forwards, without which a full log could not be trimmed while
    /// a partition is down.
    pub fn max_log_bytes(&self) -> usize {
        self.log_bytes / 2 * 3
    }

    /// Copy-forwards stop here. The rest is for an administrator's remedies, such as revocations.
    pub fn max_copied_log_bytes(&self) -> usize {
        self.max_log_bytes() / 128 * 127
    }

    /// The share for tasks by which requests are paced. Only the simulator has smaller ones, with which
    /// a pace would let nothing through.
    pub fn lock_bytes(&self) -> usize {
        self.task_bytes.max(Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes)
    }

    /// The smallest budget that holds a cache of this size beside the other shares of `self`.
    pub fn budget_with_cache(self, cache_bytes: usize) -> usize {
        self.budget_bytes + cache_bytes.saturating_sub(self.cache_bytes)
    }

    /// Gives the cache of rows the size that an operator chose. If that is more than the cache's
    /// share, all the other shares shrink in proportion.
    pub fn with_cache(self, cache_bytes: usize) -> Memory {
        let usual_rest = (self.budget_bytes - self.cache_bytes) as u128;
        let rest = (self.budget_bytes.saturating_sub(cache_bytes) as u128).min(usual_rest);
        let others = Memory::of((self.budget_bytes as u128 * rest / usual_rest) as usize);
        Memory { budget_bytes: self.budget_bytes, cache_bytes, ..others }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten minutes of 2,000 trades a second, with results of 90 bytes.
    const PEAK_RECORD_BYTES: usize = 1_200_000 * 76;

    #[test]
    fn a_token_that_is_alone_keeps_the_records_of_peak_load_in_the_smallest_budget() {
        assert!(quota(Memory::of(Memory::MIN_BUDGET_BYTES).record_bytes, 0) > PEAK_RECORD_BYTES);
    }

    #[test]
    fn checkout_keeps_the_records_of_peak_load_after_two_hoarders_have_taken_all_they_can() {
        let room = Memory::of(Memory::REPLICA_DEFAULT_BYTES).record_bytes;
        let first = quota(room, 0);
        let second = quota(room, first);
        assert!(quota(room, first + second) > PEAK_RECORD_BYTES);
    }

    #[test]
    fn a_hoarder_cannot_push_a_tenant_with_under_three_eighths_over_its_quota() {
        let is_pushed_over = |held| held > quota(8000, quota(8000, held));
        assert!(!(0..2990).any(is_pushed_over) && is_pushed_over(3010));
    }
}

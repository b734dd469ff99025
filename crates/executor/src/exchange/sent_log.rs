//! The row sets that this partition has sent, kept for receivers that replay.
//!
//! The log alone cannot replay a partition: the partition also needs its old loans and returns, and
//! their sender has moved on. So the sender keeps them, in its checkpoints too, until the
//! receiver's [`Watermark`] covers them. Replicas drop them at different times, so they are not
//! part of the state hash.
//!
//! As the log grows it asks its receivers for checkpoints, and then that their slowest replicas be
//! waited for no longer: see [`SentLog::reclaims`]. So it fills only when a receiver's majority
//! cannot checkpoint, or in a burst of large loans.
//! The bytes are therefore billed to *accounts*, one for each receiver and [`Payer`], and the
//! accounts that fill the log are stopped while the others go on. Rows count as heavy by their
//! size, if they are more than a light request may move.
//!
//! 1. A tenant that holds more for a receiver than its [`quota`] is reported to the sequencers,
//!    which throttle its requests that name both partitions. See [`SentLog::full`].
//! 2. Reports come late, and a bundle can take a loan to a host that its transaction does not name.
//!    So once nothing is free, the account's tasks wait for a watermark. See [`SentLog::has_room`].
//!
//! The quota is the only rule that divides the room between tenants. Two others decide what the
//! room is:
//!
//! - A part of the share never counts as free. Rows that were admitted before a report can take all
//!   the room, and a task that then waits holds its locks. This *reserve* is divided evenly between
//!   the accounts, so that the tasks of small accounts do not wait.
//! - As much again is free only to light rows, however many heavy rows are kept. So a tenant's large
//!   requests do not stop its own small ones.
//!
//! A shared loan can be as large as all its users' allowances together, and so can its return. So a
//! large row set is only kept and not sent, and its receiver asks for it a fragment at a time.
//!
//! Invariants:
//!
//! - A row set is dropped only if a watermark covers it, and the watermarks only grow.
//! - Once nothing is free, an account that has used its part of the reserve adds only row sets of
//!   the oldest epoch that is kept for its receiver, and [pools](super::pools).
//! - While earlier epochs fill the room, a row set is added only if it fits in its account's part of the
//!   reserve. That leaves out receivers that are *stalled*, so that a dead partition does not stop the
//!   others' loans.
//! - What could not wait may take the log past its share. The cache of rows then gives up the difference.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Amount, Blob, Epoch, PartitionId, Reclaim, Tenant, Time, codec,
    message::{Payer, Reclaims, Resent, Want, Watermark, fingerprint},
    quota,
    slice::{LoanId, RowSet},
    tuning::ExecutorTuning,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{pools::Pools, reply::Reply};

/// The largest allowance of a request that admission counts as light.
const MAX_LIGHT_BYTES: usize = 64 << 10;

/// The payer that is billed when one transaction of `tenant` puts `bytes` in a row set.
///
/// The transaction's allowance would not tell, since a trade on credit has the full one.
#[inline]
fn payer_of(tenant: Tenant, bytes: usize) -> Payer {
    Payer { tenant, heavy: bytes > MAX_LIGHT_BYTES }
}

/// What one transaction of a tenant would put in a row set for a partition.
#[derive(Clone, Copy)]
pub struct Addition {
    pub to: PartitionId,
    pub tenant: Tenant,
    pub bytes: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SentLog {
    piles: BTreeMap<PartitionId, Pile>,
    bytes: usize,
    /// The sum of all the accounts. It is unknown until the first trim after a start.
    #[serde(skip)]
    billed_bytes: Option<usize>,
}

/// What was sent to one partition. It is in chunks so that a checkpoint can share them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pile {
    sealed: VecDeque<Chunk<Bytes>>,
    open: Option<Chunk<Vec<u8>>>,
    /// With their fingerprints.
    large: BTreeMap<LoanId, (u64, Bytes)>,
    pools: Pools,
    dropped: Watermark,
    /// The accounts. Row sets are dropped by the chunk, so a tenant's part of the light or
    /// heavy bytes that are kept is estimated from its part of those that were sent.
    billed_bytes: BTreeMap<Payer, usize>,
    /// The oldest reclaim that the receiver has not met, and when it was first made.
    #[serde(skip)]
    owed: Option<(Epoch, Time)>,
    /// Whether that is so long ago that the receiver seems unable to checkpoint.
    #[serde(skip)]
    is_stalled: bool,
}

/// The part of the share that light rows, or heavy ones, may fill.
struct Room {
    bytes: usize,
    taken_bytes: usize,
}

/// A run of row sets, in no particular order, and the span of their epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "B: AsRef<[u8]> + From<Vec<u8>>")]
struct Chunk<B> {
    first: Epoch,
    last: Epoch,
    /// Of those row sets that are too large to be light.
    heavy_bytes: usize,
    #[serde(serialize_with = "compress", deserialize_with = "decompress")]
    row_sets: B,
}

/// Each checkpoint stores the whole log again, which is most of what a drop's host writes.
fn compress<S: Serializer>(run: &impl AsRef<[u8]>, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_bytes(&lz4_flex::block::compress_prepend_size(run.as_ref()))
}

fn decompress<'a, B: From<Vec<u8>>, D: Deserializer<'a>>(input: D) -> Result<B, D::Error> {
    match <&[u8]>::deserialize(input)? {
        // The test of formats tries this.
        [] => Ok(Vec::new().into()),
        block => {
            lz4_flex::block::decompress_size_prepended(block).map(B::from).map_err(D::Error::custom)
        }
    }
}

impl Addition {
    #[inline]
    pub fn payer(self) -> Payer {
        payer_of(self.tenant, self.bytes)
    }
}

impl SentLog {
    #[inline]
    pub fn keep(&mut self, to: PartitionId, id: LoanId, row_set: &[u8], tuning: &ExecutorTuning) {
        let pile = self.piles.entry(to).or_default();
        // A replica that lags or replays makes row sets that their receiver no longer needs.
        if !pile.dropped.covers(id.epoch) {
            self.bytes += pile.keep(id, row_set, tuning);
        }
    }

    pub fn keep_large(&mut self, to: PartitionId, id: LoanId, row_set: Bytes) {
        let pile = self.piles.entry(to).or_default();
        if !pile.dropped.covers(id.epoch) && !pile.large.contains_key(&id) {
            self.bytes += row_set.len();
            pile.large.insert(id, (fingerprint(&row_set), row_set));
        }
    }

    /// Notes that a collection which has just been admitted is to be pooled.
    pub fn pool(&mut self, to: PartitionId, id: LoanId, key: &Blob) {
        self.change_pools(to, |pools| pools.admit(id, key));
    }

    #[inline]
    pub fn is_pooled(&self, to: PartitionId, id: LoanId) -> bool {
        self.piles.get(&to).is_some_and(|pile| pile.pools.awaits(id))
    }

    pub fn add_to_pool(
        &mut self,
        to: PartitionId,
        id: LoanId,
        amount: Option<Amount>,
        tuning: &ExecutorTuning,
    ) {
        if let Some((id, row_set)) = self.change_pools(to, |pools| pools.finish(id, amount)) {
            self.keep(to, id, &codec::encode(&row_set), tuning);
        }
    }

    /// The pools' returns are only kept. Their home asks for them as it catches up.
    pub fn end_spell(&mut self, to: PartitionId, tuning: &ExecutorTuning) {
        for (id, row_set) in self.change_pools(to, Pools::end_spell) {
            self.keep(to, id, &codec::encode(&row_set), tuning);
        }
    }

    fn change_pools<T>(&mut self, to: PartitionId, change: impl FnOnce(&mut Pools) -> T) -> T {
        let pools = &mut self.piles.entry(to).or_default().pools;
        self.bytes -= pools.bytes();
        let result = change(pools);
        self.bytes += pools.bytes();
        result
    }

    /// Notes that `bytes` of the row sets for a partition are sent on behalf of `tenant`.
    #[inline]
    pub fn bill(&mut self, to: PartitionId, tenant: Tenant, bytes: usize) {
        let accounts = &mut self.piles.entry(to).or_default().billed_bytes;
        *accounts.entry(payer_of(tenant, bytes)).or_default() += bytes;
        self.billed_bytes = self.billed_bytes.map(|billed| billed + bytes);
    }

    /// The reply to a partition that asks for these row sets, which are ascending.
    pub fn find(
        &self,
        to: PartitionId,
        (wanted, want): (&[LoanId], Want),
        tuning: &ExecutorTuning,
    ) -> Resent {
        let (Some(pile), Some(first), Some(last)) =
            (self.piles.get(&to), wanted.first(), wanted.last())
        else {
            return Resent::default();
        };
        let sealed = pile.sealed.iter().map(|chunk| (chunk.first, chunk.last, &chunk.row_sets[..]));
        let open = pile.open.iter().map(|chunk| (chunk.first, chunk.last, &chunk.row_sets[..]));
        let chunks = sealed.chain(open).filter(|c| c.0 <= last.epoch && c.1 >= first.epoch);

        let (mut reply, mut found) = (Reply::to(want, tuning), vec![false; wanted.len()]);
        for (id, row_set) in chunks.flat_map(|chunk| LoanId::each(chunk.2)) {
            let Ok(at) = wanted.binary_search(&id) else { continue };
            if !std::mem::replace(&mut found[at], true) {
                reply.add(id, row_set);
            }
        }
        for (&id, found) in wanted.iter().zip(&mut found) {
            if let Some((fingerprint, row_set)) = pile.large.get(&id) {
                reply.add_large(id, *fingerprint, row_set);
                *found = true;
            } else if pile.pools.has_absorbed(id) {
                reply.add(id, &codec::encode(&RowSet::default()));
                *found = true;
            }
        }
        // A row set that is missing but not covered has not been produced yet, and is not gone.
        let gone =
            wanted.iter().zip(found).find(|(id, found)| !found && pile.dropped.covers(id.epoch));
        Resent { gone: gone.map(|(&id, _)| (id, pile.dropped.clone())), ..reply.finish() }
    }

    /// Drops what the receivers' watermarks, by partition, have passed.
    pub fn trim(&mut self, watermarks: &[Watermark], tuning: &ExecutorTuning) {
        let mut billed_bytes = 0;
        self.bytes = 0;
        for (to, pile) in &mut self.piles {
            if let Some(watermark) = watermarks.get(to.index()) {
                pile.trim(watermark, tuning);
            }
            let kept_bytes = pile.bytes();
            pile.scale_accounts_to(kept_bytes);
            self.bytes += kept_bytes;
            billed_bytes += pile.billed_bytes.values().sum::<usize>();
        }
        self.billed_bytes = Some(billed_bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The receiver, the epoch and the size of each row set. It reads the whole log.
    pub fn row_sets(&self) -> impl Iterator<Item = (PartitionId, Epoch, usize)> {
        self.piles.iter().flat_map(|(&to, pile)| {
            let sealed = pile.sealed.iter().map(|chunk| &chunk.row_sets[..]);
            let chunks = sealed.chain(pile.open.iter().map(|chunk| &chunk.row_sets[..]));
            let large = pile.large.iter().map(|(&id, (_, row_set))| (id, &row_set[..]));
            let all = chunks.flat_map(LoanId::each).chain(large);
            all.map(move |(id, row_set)| (to, id.epoch, row_set.len()))
        })
    }

    /// For each receiver, the last epoch of which a row set is kept.
    pub fn last_epochs(&self) -> impl Iterator<Item = (PartitionId, Epoch)> {
        self.piles.iter().filter_map(|(&to, pile)| Some((to, pile.pieces().max()?.0)))
    }

    /// What the log asks of its receivers. It has asked for all that it takes to bring an account
    /// back within its quota before that account is [full](SentLog::full).
    pub fn reclaims(&mut self, share: usize, now: Time, tuning: &ExecutorTuning) -> Reclaims {
        let piles = Vec::from_iter(self.piles.values());
        let sizes = Vec::from_iter(piles.iter().map(|pile| pile.bytes()));
        let room = (self.room_for(true, share, tuning).bytes, self.min_quota(share, tuning));
        let each = Reclaim::for_piles(&sizes, room, |pile, kept| piles[pile].horizon(kept));
        let mut reclaims = Reclaims::default();
        reclaims.add(self.piles.keys().copied().zip(each));
        for (to, pile) in &mut self.piles {
            let needed = reclaims.partitions.get(to).map_or(Epoch(0), |reclaim| reclaim.needed);
            let unmet = |&(epoch, _): &(Epoch, Time)| !pile.dropped.covers_through(epoch);
            pile.owed = pile.owed.filter(unmet).or(Some((needed, now)).filter(unmet));
            pile.is_stalled =
                pile.owed.is_some_and(|(_, at)| now - at > tuning.receiver_stalled_after);
        }
        reclaims
    }

    /// The payers that should send no more to a partition, ascending, given the log's `share` of
    /// memory.
    pub fn full(&self, share: usize, tuning: &ExecutorTuning) -> Vec<(PartitionId, Payer)> {
        let rooms = [false, true].map(|heavy| self.room_for(heavy, share, tuning));
        // Usually all the accounts together fit in one quota, and there may be hundreds.
        let fits = |billed| rooms.iter().all(|room| billed <= quota(room.bytes, room.taken_bytes));
        if self.billed_bytes.is_some_and(fits) {
            return Vec::new();
        }
        let min_quota = self.min_quota(share, tuning);
        let mut full = Vec::new();
        for (&to, pile) in &self.piles {
            for &Payer { tenant, .. } in pile.billed_bytes.keys() {
                // A heavy request may send light rows, so it is stopped for both kinds.
                let mut held = 0;
                for (heavy, room) in [false, true].into_iter().zip(&rooms) {
                    let payer = Payer { tenant, heavy };
                    held += pile.billed(payer);
                    let held_by_others = room.taken_bytes.saturating_sub(held);
                    if held > quota(room.bytes, held_by_others).max(min_quota) {
                        full.push((to, payer));
                    }
                }
            }
        }
        full.sort_unstable();
        full.dedup();
        full
    }

    /// Deposits into known keys go on past a quota, since they join pools. But each new spell makes new
    /// pools, for which no task waits. So they must stop here, while other accounts still have some room.
    pub fn is_nearly_spent(&self, share: usize, tuning: &ExecutorTuning) -> bool {
        let room = self.room_for(false, share, tuning);
        room.taken_bytes > room.bytes / 8 * 7
    }

    /// Whether a task of `epoch` may make this addition.
    ///
    /// A watermark covers only epochs that its partition has finished, which takes all their row
    /// sets. So a task waits only while an earlier epoch is kept, or it could wait for itself.
    #[inline]
    pub fn has_room(
        &self,
        Addition { to, tenant, bytes }: Addition,
        epoch: Epoch,
        share: usize,
        tuning: &ExecutorTuning,
    ) -> bool {
        let payer = payer_of(tenant, bytes);
        let room = self.room_for(payer.heavy, share, tuning);
        if room.taken_bytes < room.bytes {
            return true;
        }
        let (pile, reserved) = (self.piles.get(&to), self.reserved_bytes(share, tuning));
        let billed = pile.map_or(0, |pile| pile.billed(payer));
        let is_spent = billed > reserved && pile.is_some_and(|pile| pile.keeps_before(epoch));
        billed + bytes <= reserved || (!is_spent && self.soon_freed(epoch) < room.bytes)
    }

    /// The same for a move's page. It is billed to no account, and so never waits for a stalled receiver.
    pub fn has_room_for_page(&self, epoch: Epoch, share: usize, tuning: &ExecutorTuning) -> bool {
        let room = self.room_for(true, share, tuning);
        room.taken_bytes < room.bytes || self.soon_freed(epoch) < room.bytes
    }

    /// The bytes for receivers that can checkpoint, and need nothing of `epoch` to free some.
    fn soon_freed(&self, epoch: Epoch) -> usize {
        let piles = self.piles.values().filter(|it| !it.is_stalled && it.keeps_before(epoch));
        piles.flat_map(Pile::pieces).map(|(_, bytes)| bytes).sum()
    }

    #[inline]
    fn room_for(&self, heavy: bool, share: usize, tuning: &ExecutorTuning) -> Room {
        let reserve = share / tuning.sent_log_reserve_divisor;
        let max_heavy_bytes = share - 2 * reserve;
        if heavy {
            return Room { bytes: max_heavy_bytes, taken_bytes: self.bytes };
        }
        let mut taken_bytes = self.bytes;
        // Heavy rows can pass their limit by a whole epoch's, which light rows must not pay for.
        if self.bytes > max_heavy_bytes {
            let heavy_bytes: usize = self.piles.values().map(|pile| pile.all_billed(true)).sum();
            taken_bytes -= heavy_bytes.min(self.bytes).saturating_sub(max_heavy_bytes);
        }
        Room { bytes: share - reserve, taken_bytes }
    }

    /// An account may always use its reserve, but is reported before its tasks would have to wait.
    fn min_quota(&self, share: usize, tuning: &ExecutorTuning) -> usize {
        self.reserved_bytes(share, tuning) / 2
    }

    /// Each account's part of the reserve.
    fn reserved_bytes(&self, share: usize, tuning: &ExecutorTuning) -> usize {
        let accounts: usize = self.piles.values().map(|pile| pile.billed_bytes.len()).sum();
        share / tuning.sent_log_reserve_divisor / accounts.max(1)
    }
}

impl Pile {
    fn bytes(&self) -> usize {
        self.pieces().map(|(_, bytes)| bytes).sum::<usize>() + self.pools.bytes()
    }

    /// What is dropped as a whole, by its last epoch and its size.
    fn pieces(&self) -> impl Iterator<Item = (Epoch, usize)> {
        let sealed = self.sealed.iter().map(|chunk| (chunk.last, chunk.row_sets.len()));
        let open = self.open.iter().map(|chunk| (chunk.last, chunk.row_sets.len()));
        let large = self.large.iter().map(|(id, (_, row_set))| (id.epoch, row_set.len()));
        sealed.chain(open).chain(large)
    }

    /// The epoch up to which row sets must go if at most `bytes` are to stay.
    fn horizon(&self, bytes: usize) -> Option<Epoch> {
        let mut pieces = Vec::from_iter(self.pieces());
        pieces.sort_by_key(|&(epoch, _)| epoch);
        Reclaim::horizon(pieces.into_iter().rev(), bytes)
    }

    /// Whether the receiver may still need a row set of an earlier epoch than this.
    fn keeps_before(&self, epoch: Epoch) -> bool {
        let sealed = self.sealed.iter().map(|chunk| (chunk.first, chunk.last));
        let open = self.open.iter().map(|chunk| (chunk.first, chunk.last));
        let large = self.large.keys().map(|id| (id.epoch, id.epoch));
        let mut spans = sealed.chain(open).chain(large).filter(|&(first, _)| first < epoch);
        spans.any(|(first, last)| {
            let earlier = first..=last.min(epoch.back(1));
            *earlier.end() > self.dropped.through
                || self.dropped.open.iter().any(|open| earlier.contains(open))
        })
    }

    fn heavy_bytes(&self) -> usize {
        let sealed = self.sealed.iter().map(|chunk| chunk.heavy_bytes);
        let open = self.open.iter().map(|chunk| chunk.heavy_bytes);
        let large = self.large.values().map(|(_, row_set)| row_set.len());
        sealed.chain(open).chain(large.filter(|&bytes| bytes > MAX_LIGHT_BYTES)).sum()
    }

    fn billed(&self, payer: Payer) -> usize {
        self.billed_bytes.get(&payer).copied().unwrap_or(0)
    }

    fn all_billed(&self, heavy: bool) -> usize {
        self.billed_bytes.iter().filter(|(payer, _)| payer.heavy == heavy).map(|it| it.1).sum()
    }

    /// Forgets the oldest bills, in proportion, down to what is still kept. Light and heavy bills
    /// are scaled apart, or a large row set that stays would in time be billed to light payers.
    fn scale_accounts_to(&mut self, kept_bytes: usize) {
        let sent = [false, true].map(|heavy| self.all_billed(heavy));
        // A shared row set can be large though each of its users was billed as light.
        let heavy_bytes = self.heavy_bytes().min(sent[1]);
        let kept = [(kept_bytes - heavy_bytes).min(sent[0]), heavy_bytes];
        self.billed_bytes.retain(|payer, bytes| {
            let kind = usize::from(payer.heavy);
            *bytes = (*bytes as u128 * kept[kind] as u128 / sent[kind].max(1) as u128) as usize;
            *bytes > 0
        });
    }

    /// Returns the bytes that this adds.
    #[inline]
    fn keep(&mut self, id: LoanId, row_set: &[u8], tuning: &ExecutorTuning) -> usize {
        let open = self.open.get_or_insert_with(|| {
            // After a full chunk comes another, which would be moved eight times as it grew.
            let full_bytes = tuning.sent_log_chunk_bytes;
            let is_busy = self.sealed.back().is_some_and(|it| it.row_sets.len() >= full_bytes);
            let row_sets = Vec::with_capacity(if is_busy { full_bytes / 32 * 33 } else { 0 });
            Chunk { first: id.epoch, last: id.epoch, heavy_bytes: 0, row_sets }
        });
        (open.first, open.last) = (open.first.min(id.epoch), open.last.max(id.epoch));
        let before = open.row_sets.len();
        id.append_to(&mut open.row_sets, row_set);
        let added_bytes = open.row_sets.len() - before;
        if row_set.len() > MAX_LIGHT_BYTES {
            open.heavy_bytes += added_bytes;
        }
        if open.row_sets.len() >= tuning.sent_log_chunk_bytes {
            self.seal();
        }
        added_bytes
    }

    fn seal(&mut self) {
        if let Some(Chunk { first, last, heavy_bytes, row_sets }) = self.open.take() {
            // Only the bytes are counted, but a little spare room is not worth a copy.
            let is_tight = row_sets.capacity() <= row_sets.len() / 32 * 33;
            self.sealed.push_back(Chunk {
                first,
                last,
                heavy_bytes,
                row_sets: if is_tight {
                    row_sets.into()
                } else {
                    Bytes::copy_from_slice(&row_sets)
                },
            });
        }
    }

    fn trim(&mut self, watermark: &Watermark, tuning: &ExecutorTuning) {
        let watermark = watermark.union(&self.dropped);
        if watermark == self.dropped {
            return;
        }
        assert!(watermark.includes(&self.dropped), "a dropped row set stays dropped");
        self.dropped = watermark.clone();
        self.pools.trim(&watermark);
        self.large.retain(|id, _| !watermark.covers(id.epoch));
        // A chunk goes whole once the watermark has passed its last epoch. If it also holds row
        // sets of an epoch that is still open, only those are copied, so one stuck transaction
        // does not pin its neighbours.
        self.seal();
        for chunk in std::mem::take(&mut self.sealed) {
            if chunk.last > watermark.through {
                self.sealed.push_back(chunk);
            } else if watermark.open.iter().any(|epoch| (chunk.first..=chunk.last).contains(epoch))
            {
                let row_sets = LoanId::each(&chunk.row_sets);
                for (id, row_set) in row_sets.filter(|(id, _)| !watermark.covers(id.epoch)) {
                    self.keep(id, row_set, tuning);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::slice::LoanNumber;

    use super::*;
    use crate::context::default_tuning;

    const SHARE: usize = 80_000;
    const GAME: Tenant = Tenant(2);
    const DASHBOARD: Tenant = Tenant(3);

    fn send(sent_log: &mut SentLog, to: u16, tenant: Tenant, epoch: u64, bytes: usize) {
        let id = LoanId { epoch: Epoch(epoch), loan: LoanNumber(0) };
        sent_log.keep(PartitionId(to), id, &vec![0; bytes], &default_tuning());
        sent_log.bill(PartitionId(to), tenant, bytes);
    }

    fn full(sent_log: &SentLog) -> Vec<(u16, Tenant, bool)> {
        let full = sent_log.full(SHARE, &default_tuning());
        full.into_iter().map(|(to, payer)| (to.0, payer.tenant, payer.heavy)).collect()
    }

    fn has_room_for(bytes: usize, log: &SentLog, to: u16, tenant: Tenant, epoch: u64) -> bool {
        let addition = Addition { to: PartitionId(to), tenant, bytes };
        log.has_room(addition, Epoch(epoch), SHARE, &default_tuning())
    }

    fn has_room(sent_log: &SentLog, to: u16, tenant: Tenant, epoch: u64) -> bool {
        has_room_for(100, sent_log, to, tenant, epoch)
    }

    fn has_heavy_room(sent_log: &SentLog, to: u16, tenant: Tenant, epoch: u64) -> bool {
        has_room_for(MAX_LIGHT_BYTES + 1, sent_log, to, tenant, epoch)
    }

    fn trim(sent_log: &mut SentLog, through: u64, open: &[u64]) {
        let open = open.iter().copied().map(Epoch).collect();
        sent_log.trim(&[Watermark { through: Epoch(through), open }], &default_tuning());
    }

    #[test]
    fn a_receiver_that_never_checkpoints_shuts_out_only_itself_and_heavy_requests_first() {
        let log = &mut SentLog::default();
        send(log, 1, GAME, 1, 1000);
        send(log, 2, GAME, 1, 30_000);
        assert_eq!(full(log), []);
        send(log, 2, GAME, 2, 10_000);
        assert_eq!(full(log), [(2, GAME, true)]);
        send(log, 2, GAME, 3, 10_000);
        assert_eq!(full(log), [(2, GAME, false), (2, GAME, true)]);
        assert!(has_room(log, 2, GAME, 4), "what was admitted before the report still runs");
    }

    #[test]
    fn a_burst_that_takes_all_the_room_stops_only_its_own_account() {
        let log = &mut SentLog::default();
        send(log, 0, GAME, 1, 1000);
        (0..6).for_each(|_| send(log, 0, DASHBOARD, 2, SHARE / 2));
        assert_eq!(full(log), [(0, DASHBOARD, false), (0, DASHBOARD, true)]);
        assert!(!has_room(log, 0, DASHBOARD, 3));
        assert!(has_room(log, 0, GAME, 3) && has_room(log, 1, DASHBOARD, 3));
        send(log, 0, GAME, 3, SHARE / 8);
        assert!(!has_room(log, 0, GAME, 4), "the reserve is bounded too");
    }

    #[test]
    fn a_heavy_burst_leaves_another_account_its_reserve_for_heavy_rows_too() {
        // Each account's part of this share's reserve holds one of these rows.
        let (log, share) = (&mut SentLog::default(), 20 * SHARE);
        send(log, 0, GAME, 1, 1000);
        send(log, 0, DASHBOARD, 2, 3 * share);
        let has_room = |tenant, bytes| {
            let addition = Addition { to: PartitionId(0), tenant, bytes };
            log.has_room(addition, Epoch(3), share, &default_tuning())
        };
        assert!(!has_room(DASHBOARD, SHARE));
        assert!(has_room(GAME, SHARE) && has_room(GAME, 100));
    }

    #[test]
    fn many_accounts_do_not_each_get_one_row_set_beyond_the_share() {
        for bytes in [SHARE / 2, SHARE] {
            let log = &mut SentLog::default();
            for (epoch, (to, tenant)) in
                (1..).zip((0..4).flat_map(|to| (2..6).map(move |it| (to, Tenant(it)))))
            {
                if has_room_for(bytes, log, to, tenant, epoch) {
                    send(log, to, tenant, epoch, bytes);
                }
            }
            assert!(log.bytes() < SHARE + bytes, "it keeps {} bytes", log.bytes());
        }
    }

    /// Offers half a share in each epoch, each time for another token. Gives how many the log has taken.
    fn offer_halves(epochs: [u64; 4], mut after_each: impl FnMut(&mut SentLog, u64)) -> usize {
        let log = &mut SentLog::default();
        for (tenant, epoch) in (2..).map(Tenant).zip(epochs) {
            if has_room_for(SHARE / 2, log, 0, tenant, epoch) {
                send(log, 0, tenant, epoch, SHARE / 2);
            }
            after_each(log, epoch);
        }
        log.row_sets().count()
    }

    #[test]
    fn epochs_that_stay_open_do_not_let_each_account_add_a_row_set() {
        let leave_open = |log: &mut SentLog, epoch| trim(log, epoch, &Vec::from_iter(1..=epoch));
        assert_eq!(offer_halves([1, 2, 3, 4], leave_open), 2);
    }

    #[test]
    fn epochs_that_stay_open_hold_up_another_token_only_until_their_receiver_has_stalled() {
        let log = &mut SentLog::default();
        (0..2).for_each(|_| send(log, 0, GAME, 1, SHARE / 2));
        trim(log, 1, &[1]);
        for seconds in [0, 60] {
            log.reclaims(SHARE, Time { micros: seconds * 1_000_000 }, &default_tuning());
            assert_eq!(has_room_for(SHARE / 2, log, 0, DASHBOARD, 2), seconds > 0);
            assert!(has_room(log, 0, DASHBOARD, 2));
        }
    }

    /// A receiver frees an epoch's row sets only once it has them all, and those of the epochs before.
    #[test]
    fn a_row_set_does_not_wait_for_its_own_epoch_or_a_later_one() {
        for epochs in [[1; 4], [4, 3, 2, 1]] {
            assert_eq!(offer_halves(epochs, |_, _| {}), 4);
        }
    }

    #[test]
    fn a_stalled_receiver_takes_one_row_set_of_each_account() {
        let stall = |log: &mut SentLog, epoch| {
            for seconds in [100 * epoch, 100 * epoch + 60] {
                log.reclaims(SHARE, Time { micros: seconds * 1_000_000 }, &default_tuning());
            }
            assert!(!has_room_for(SHARE / 2, log, 0, GAME, epoch + 1) || epoch == 1);
        };
        assert_eq!(offer_halves([1, 2, 3, 4], stall), 4);
    }

    #[test]
    fn heavy_rows_that_stay_never_stop_the_same_tenants_light_ones() {
        let log = &mut SentLog::default();
        send(log, 0, GAME, 1, 3 * SHARE);
        // Epoch 1 is stuck, while checkout goes on through many checkpoints.
        for epoch in 2..200 {
            send(log, 0, GAME, epoch, SHARE / 16);
            assert_eq!(full(log), [(0, GAME, true)]);
            assert!(has_room(log, 0, GAME, epoch + 1));
            trim(log, epoch - 1, &[1]);
            trim(log, epoch, &[1]);
        }
        assert!(!has_heavy_room(log, 0, GAME, 200));
        send(log, 0, GAME, 200, SHARE / 4);
        assert_eq!(full(log), [(0, GAME, false), (0, GAME, true)]);
        assert!(!has_room(log, 0, GAME, 201), "light rows are bounded too");
    }

    #[test]
    fn a_task_never_waits_for_room_that_only_its_own_epoch_can_free() {
        let log = &mut SentLog::default();
        [3, 5, 7].into_iter().for_each(|epoch| send(log, 0, GAME, epoch, 10));
        (0..2).for_each(|_| send(log, 0, GAME, 9, SHARE / 2));
        let oldest_that_waits = |log: &SentLog| (1..).find(|&it| !has_room(log, 0, GAME, it));
        assert_eq!(oldest_that_waits(log), Some(4));
        trim(log, 6, &[5]);
        assert_eq!(oldest_that_waits(log), Some(6));
        trim(log, 6, &[]);
        assert_eq!(oldest_that_waits(log), Some(8));
    }

    #[test]
    fn a_heavy_task_never_waits_for_room_that_only_its_own_epoch_can_free() {
        let log = &mut SentLog::default();
        [3, 5, 7].into_iter().for_each(|epoch| send(log, 0, GAME, epoch, 10));
        send(log, 0, GAME, 9, SHARE);
        assert_eq!((1..).find(|&it| !has_heavy_room(log, 0, GAME, it)), Some(4));
    }

    #[test]
    fn the_first_heavy_row_set_for_a_receiver_waits_for_the_others_unless_they_have_stalled() {
        let log = &mut SentLog::default();
        (1..=4).for_each(|to| send(log, to, GAME, 2, SHARE));
        assert!(has_heavy_room(log, 5, GAME, 2), "it could be waiting for itself");
        assert!(!has_heavy_room(log, 5, GAME, 3));
        assert!(has_room(log, 5, GAME, 3));
        for seconds in [0, 60] {
            log.reclaims(SHARE, Time { micros: seconds * 1_000_000 }, &default_tuning());
            assert_eq!(has_heavy_room(log, 5, GAME, 3), seconds > 0);
        }
    }

    #[test]
    fn a_replica_that_replays_keeps_nothing_that_a_watermark_covers() {
        let log = &mut SentLog::default();
        send(log, 0, GAME, 1, 10);
        trim(log, 5, &[]);
        send(log, 0, GAME, 2, SHARE);
        assert_eq!(log.bytes(), 0);
    }
}

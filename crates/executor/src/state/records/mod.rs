//! What a partition remembers of request ids, so that each takes effect once.
//!
//! The [kind](IdKind) of an id decides where its record goes. A chosen id can be repeated at any time, so
//! its record is a *receipt* on disk (`receipts`). Any other record decides outcomes only for some minutes,
//! and is found through an index in memory (`pages`).
//!
//! Gateways hear that a quota is used up only after more requests have been admitted. So a replica
//! *spills* each large outcome beyond a quota: it keeps a stub in memory, and the whole record
//! beside the receipts until the stub is evicted.
//!
//! The state hash holds every record that was ever made. What a replica drops, purges or spills moves to its
//! *retired* hash, so replicas need do none of that in step.
//!
//! Invariant: [`Records::get`] depends only on the log.

mod census;
mod filter;
mod pages;
pub mod receipts;
#[cfg(test)]
mod tests;

pub use census::Overdrafts;
use lockstep_model::{
    Blob, Change, Digest, ExecResult, IdKind, LogTime, Settings, Slot, SlotSet, StateHash, Tenant,
    Window, Zone, codec,
    store::{Fault, View},
    txn::{IdempotencyRecord, Op, Request},
};
use pages::Pages;
pub use pages::{RecordLoad, hash_of_chunk, slot_of_record};
use receipts::{Receipt, ReceiptKey, ReceiptTotals, Receipts};
use serde::{Deserialize, Serialize};

use super::{Load, Watch, checksum::Checked, layout};
use crate::prefetch::Burst;

/// A smaller outcome takes less memory than its way to the disk would.
const MIN_SPILLED_BYTES: usize = 256;
/// Set in a slot, it gives the place of the slot's spilled records, which no receipt shares.
const SPILLED: u16 = 0x8000;
const _: () = assert!(Slot::COUNT <= SPILLED);

pub struct Records {
    /// Whether the disk is full and its margin thin, so that no record may stay after its window.
    pub lacks_disk: bool,
    settings: Settings,
    pages: Pages,
    pub receipts: Receipts,
    adopted: Vec<(SlotSet, LogTime)>,
    pub watch: Watch<(IdempotencyRecord, Kept)>,
}

/// For how long a record counts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Kept {
    Receipt { made: LogTime },
    Until(LogTime),
}

/// The times by which a task judges records. Both are its epoch's.
#[derive(Clone, Copy, Debug, Default)]
pub struct AsOf {
    pub time: LogTime,
    pub receipts_since: LogTime,
}

/// What a checkpoint's summary holds of the records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordTotals {
    pub retired: StateHash,
    /// A dated id whose window ends before this may have run, though it has no record.
    pub forgotten_before: LogTime,
    /// The same for the ids of some slots, of which a former owner has evicted more. No slot is here twice.
    pub adopted: Vec<(SlotSet, LogTime)>,
    pub receipts: ReceiptTotals,
}

/// Each replica's share of memory for records, by zone, as far as it is known.
///
/// Every replica must keep every record, including a replica that is slow or down just now. So all
/// of them measure quotas against the smallest share. Siblings tell each other theirs, and a
/// checkpoint remembers them, in case a sibling is still down after a restart.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecordShares([Option<usize>; 3]);

impl RecordShares {
    pub fn set(&mut self, zone: Zone, bytes: usize) {
        self.0[zone.index()] = Some(bytes);
    }

    /// Takes from a checkpoint the shares that have not been heard of since the start.
    pub fn recall(&mut self, stored: RecordShares) {
        self.0 = std::array::from_fn(|zone| self.0[zone].or(stored.0[zone]));
    }

    fn smallest(&self) -> usize {
        self.0.into_iter().flatten().min().expect("a replica knows its own share")
    }
}

impl RecordTotals {
    /// The part of the state hash that no stored record or receipt accounts for.
    pub fn unstored_hash(&self) -> StateHash {
        self.retired + self.receipts.retired
    }
}

impl Records {
    pub fn new(settings: &Settings, totals: RecordTotals) -> Records {
        let mut pages = Pages::new(settings);
        (pages.retired, pages.forgotten_before) = (totals.retired, totals.forgotten_before);
        let filter_bytes = settings.memory.receipt_filter_bytes;
        let receipts = Receipts::new(totals.receipts, filter_bytes, settings.hash_key);
        Records {
            lacks_disk: false,
            settings: settings.clone(),
            pages,
            receipts,
            adopted: totals.adopted,
            watch: Watch::NOTHING,
        }
    }

    /// Reads those of a stored checkpoint, whose log time is `now`.
    pub fn restore(
        store: &dyn View,
        settings: &Settings,
        totals: RecordTotals,
        now: LogTime,
    ) -> Result<Records, Fault> {
        let mut records = Records::new(settings, totals);
        records.pages.close(now);
        Checked(store).scan(layout::RECORDS, layout::BUILDS, &mut |key, chunk| {
            records.pages.restore(key, chunk);
            records.shelve();
            true
        })?;
        Ok(records)
    }

    pub fn totals(&self) -> RecordTotals {
        let Pages { retired, forgotten_before, .. } = self.pages;
        RecordTotals {
            retired,
            forgotten_before,
            adopted: self.adopted.clone(),
            receipts: self.receipts.totals().clone(),
        }
    }

    /// The memory of the records that cannot be evicted.
    pub fn bytes(&self) -> usize {
        self.pages.open_bytes()
    }

    pub fn unstored_bytes(&self) -> usize {
        self.pages.unstored_bytes() + self.receipts.unstored_bytes()
    }

    /// The part of that which only a checkpoint bounds.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.pages.unstored_free_bytes + self.receipts.unstored_bytes()
    }

    /// Of what has been read from the disk for ids that are locked.
    #[inline]
    pub fn loaded_bytes(&self) -> usize {
        self.pages.loaded_bytes() + self.receipts.loaded_bytes()
    }

    /// Takes in what a load has found for a move, or for an id that is locked.
    pub fn fill(&mut self, load: Load, encoded: Option<&[u8]>) {
        match load {
            Load::Receipt(key) => self.receipts.fill(key, encoded),
            Load::Record(load) => self.pages.fill(*load, encoded),
            _ => unreachable!("it is a load of rows"),
        }
    }

    /// To be called once the last changes that were taken are durable.
    pub fn checkpointed(&mut self, receipts: ReceiptTotals) {
        self.receipts.checkpointed(receipts);
        self.pages.checkpointed();
        self.shelve();
    }

    fn shelve(&mut self) {
        let memory = &self.settings.memory;
        let room = memory.record_bytes.saturating_sub(self.bytes() + self.pages.closed_bytes());
        self.pages.shelve(memory.recent_record_bytes.min(room));
    }

    /// See [`Pages::quota_use`].
    pub fn quota_use(&self, shares: &RecordShares) -> impl Iterator<Item = (Tenant, usize)> {
        self.pages.quota_use(shares.smallest())
    }

    /// Has the memory for these ids fetched, all at once.
    pub fn warm(&self, requests: impl Iterator<Item = Request>) {
        let mut burst = Burst::new();
        let warm = |it: &Request| {
            self.pages.prefetch(it.id, &mut burst);
            it.kind.is_chosen() && self.receipts.may_have(ReceiptKey(it.slot, it.id))
        };
        std::hint::black_box(requests.filter(warm).count());
        burst.fetch();
    }

    /// The request's record, if it has one that counts for a task. The task must hold the id's lock.
    #[inline]
    pub fn get(&self, request: Request, as_of: AsOf) -> Result<Option<IdempotencyRecord>, Load> {
        if let Some((record, _)) = self.in_pages(request)?.filter(|(_, until)| as_of.time <= *until)
        {
            return self.whole(record).map(Some);
        } else if !request.kind.is_chosen() {
            return Ok(None);
        }
        let key = ReceiptKey(request.slot, request.id);
        let receipt = self.receipts.get(key)?.filter(|it| it.made >= as_of.receipts_since);
        Ok(receipt.map(|it| it.clone().record(key)))
    }

    #[inline]
    fn in_pages(&self, request: Request) -> Result<Option<(IdempotencyRecord, LogTime)>, Load> {
        self.pages.get(ReceiptKey(request.slot, request.id)).map_err(Load::Record)
    }

    /// What a task at the id's home finds for a transaction, which [`Records::bar`] has let pass.
    #[inline]
    pub fn prior(&self, request: Request, as_of: AsOf) -> Result<Option<IdempotencyRecord>, Load> {
        // Whatever is left of a dated id answers a late look-up or recall.
        let time = if let IdKind::Dated(date) = request.kind { date } else { as_of.time };
        self.get(request, AsOf { time, ..as_of })
    }

    /// The result of a transaction that its id's window keeps from being evaluated. After the window, a
    /// look-up or a recall is evaluated only if this replica still has the record. If that takes a load
    /// to tell, [`Records::prior`] asks for it.
    #[inline]
    pub fn bar(&self, request: Request, op: &Op, time: LogTime) -> Option<ExecResult> {
        let Settings { request_ttl, .. } = self.settings;
        match (request.kind.window(time, request_ttl), op.is_on_record()) {
            (Window::Open, _) | (Window::Ahead, true) => None,
            (Window::Ahead, false) => Some(ExecResult::DateAhead),
            (Window::Ended(_), false) => Some(ExecResult::WindowEnded),
            (Window::Ended(_), true) if self.in_pages(request) != Ok(None) => None,
            (Window::Ended(date), true) => {
                let adopted = self.adopted.iter().find(|(slots, _)| slots.contains(request.slot));
                let until = self.settings.bucket_of(date + request_ttl);
                let is_kept = until >= self.pages.forgotten_before
                    && adopted.is_none_or(|(_, at)| until >= *at);
                Some(if is_kept { ExecResult::NeverRan } else { ExecResult::Evicted })
            }
        }
    }

    #[inline]
    pub fn has_ended(&self, request: Request, time: LogTime) -> bool {
        matches!(request.kind.window(time, self.settings.request_ttl), Window::Ended(_))
    }

    /// Whether no record of this id can stop counting between the two times, even one that is yet to be
    /// made. A dated id's can, but then decides nothing.
    pub fn lasts(&self, request: Request, from: LogTime, to: LogTime) -> bool {
        let ends_outside = |(_, until)| !(from..to).contains(&until);
        matches!(request.kind, IdKind::Dated(_))
            || (to <= from + self.settings.record_life()
                && self.in_pages(request).is_ok_and(|it| it.is_none_or(ends_outside)))
    }

    /// Adds the record that a task has made. Its hash is the sum of what this returns, and of what it adds
    /// to the next [`Records::take_change`].
    #[inline]
    pub fn insert(
        &mut self,
        request: Request,
        record: IdempotencyRecord,
        as_of: AsOf,
    ) -> StateHash {
        let kept = match request.kind {
            IdKind::Chosen { .. } => Kept::Receipt { made: as_of.time },
            IdKind::Dated(date) => Kept::Until(date + self.settings.request_ttl),
            IdKind::Anonymous => Kept::Until(as_of.time + self.settings.record_life()),
        };
        if self.watch.covers(record.slot) {
            self.watch.seen.push((record.clone(), kept));
        }
        self.keep(record, kept, as_of.receipts_since > LogTime::default())
    }

    /// Whether a record that a move brings is here already, since its slot has been here before.
    pub fn has(&self, record: &IdempotencyRecord, kept: Kept) -> Result<bool, Load> {
        let Kept::Until(until) = kept else { return Ok(false) };
        self.pages.has(ReceiptKey(record.slot, record.id), until).map_err(Load::Record)
    }

    /// Forgets what has been loaded for [`Records::has`].
    pub fn end_adopting(&mut self) {
        self.pages.checked_for_move = Default::default();
    }

    /// Adds a record that another partition has made, and has in its state hash. [`Records::has`] must need no load.
    pub fn adopt(&mut self, record: IdempotencyRecord, kept: Kept) {
        if !self.has(&record, kept).expect("the caller has seen to the loads") {
            let hash = self.whole_hash(|records| records.keep(record, kept, true));
            self.pages.retired -= hash;
        }
    }

    /// No record of these slots has been dropped that counts until this time or later.
    pub fn forgotten_before(&self, slots: &SlotSet) -> LogTime {
        let adopted = self.adopted.iter().filter(|(adopted, _)| slots.overlaps(adopted));
        adopted.map(|(_, time)| *time).fold(self.pages.forgotten_before, LogTime::max)
    }

    /// To be called when slots arrive that may lack records which stop counting before `time`.
    pub fn forget_before(&mut self, slots: &SlotSet, time: LogTime) {
        for (earlier, _) in self.adopted.iter_mut().filter(|(earlier, _)| slots.overlaps(earlier)) {
            *earlier = earlier.iter().filter(|&slot| !slots.contains(slot)).collect();
        }
        self.adopted.push((slots.clone(), time));
        self.adopted.retain(|(slots, at)| !slots.is_empty() && *at > self.pages.forgotten_before);
    }

    /// Whether a record that has [no slot](IdempotencyRecord::NO_SLOT), and so cannot move, still counts.
    pub fn has_slotless(&self, time: LogTime) -> bool {
        self.pages.slotless_until >= Some(time)
    }

    /// `may_replace` says whether the id can have had another receipt.
    #[inline]
    fn keep(&mut self, record: IdempotencyRecord, kept: Kept, may_replace: bool) -> StateHash {
        let until = match kept {
            Kept::Receipt { made } => {
                let key = ReceiptKey(record.slot, record.id);
                return self.receipts.insert(key, Receipt::of(record, made), may_replace);
            }
            Kept::Until(until) => until,
        };
        let is_full = || self.pages.is_over_quota(record.tenant, self.settings.memory.record_bytes);
        if record.outcome.len() >= MIN_SPILLED_BYTES && is_full() {
            return self.spill(record, until);
        }
        self.pages.insert(&record, self.settings.bucket_of(until));
        StateHash::default()
    }

    /// The hash of the records that have been put aside since the last call, to be hashed together.
    #[inline]
    pub fn take_change(&mut self) -> StateHash {
        self.pages.take_change()
    }

    /// Adds a record that counts at least through `until`, and returns its hash.
    #[inline]
    pub fn insert_until(&mut self, record: &IdempotencyRecord, until: LogTime) -> StateHash {
        self.whole_hash(|Records { pages, settings, .. }| {
            pages.insert(record, settings.bucket_of(until));
            StateHash::default()
        })
    }

    /// The hash of what `add` adds, of which nothing is left for [`Records::take_change`].
    fn whole_hash(&mut self, add: impl FnOnce(&mut Records) -> StateHash) -> StateHash {
        let earlier = self.take_change();
        let hash = add(self) + self.take_change();
        self.pages.change = earlier;
        hash
    }

    #[cold]
    fn spill(&mut self, record: IdempotencyRecord, until: LogTime) -> StateHash {
        let hash = self.settings.hash_key.of_record(&codec::encode(&record));
        let stub = IdempotencyRecord { outcome: Blob::default(), ..record };
        // No retention applies to it.
        let whole = Receipt::of(record, LogTime { millis: u64::MAX });
        let stored =
            self.receipts.insert(spill_key(&stub), whole, true) + self.insert_until(&stub, until);
        self.pages.retired += hash;
        self.pages.retired -= stored;
        hash
    }

    /// Puts a spilled outcome back. No encoded outcome is empty.
    #[inline]
    fn whole(&self, record: IdempotencyRecord) -> Result<IdempotencyRecord, Load> {
        if !record.outcome.is_empty() {
            return Ok(record);
        }
        let whole = self.receipts.get(spill_key(&record))?.expect("it lasts as long as its stub");
        Ok(whole.clone().record(ReceiptKey(record.slot, record.id)))
    }

    /// To be called when no task has the id's lock, or waits for it.
    #[inline]
    pub fn unlocked(&mut self, request: Request) {
        self.pages.forget_loaded(ReceiptKey(request.slot, request.id));
        for slot in [request.slot.0, request.slot.0 | SPILLED] {
            self.receipts.forget_loaded(ReceiptKey(Slot(slot), request.id));
        }
    }

    /// Frees the quotas of the records whose windows have ended by `now`. Says whether some of those must
    /// be [evicted](Records::evict).
    pub fn close(&mut self, now: LogTime) -> bool {
        self.pages.close(now);
        self.pages.closed_bytes() > self.max_closed_bytes() || self.pages.spares_any()
    }

    /// What the quotas count, of the records whose windows have not ended.
    pub fn open_bytes(&self) -> usize {
        self.pages.open_bytes()
    }

    fn max_closed_bytes(&self) -> usize {
        let memory = &self.settings.memory;
        let share = if self.lacks_disk { 0 } else { memory.closed_record_bytes };
        share.min(memory.record_bytes.saturating_sub(self.bytes()))
    }

    /// See [`Pages::evict`]. The records that counted at `read_from` stay in the store, for a move to read.
    pub fn evict(&mut self, locked: impl Iterator<Item = Digest>, read_from: LogTime) -> usize {
        let count = self.pages.evict(self.max_closed_bytes(), locked);
        let read_from = if self.watch.is_on() { read_from } else { LogTime { millis: u64::MAX } };
        self.pages.drop_evicted(read_from, |key| self.receipts.remove(key.spilled()));
        count
    }

    /// The chunks to store and to delete, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.pages.take_changes()
    }
}

/// Puts a spilled outcome back into a record from one of the snapshot's chunks.
pub fn read_whole(
    snapshot: &dyn View,
    record: IdempotencyRecord,
) -> Result<IdempotencyRecord, Fault> {
    if !record.outcome.is_empty() {
        return Ok(record);
    }
    let lost = || Fault::Corrupt(format!("the outcome of request {} is missing", record.id));
    let whole = Checked(snapshot).get(&spill_key(&record).stored())?.ok_or_else(lost)?;
    Ok(Receipt::decode(&whole)?.record(ReceiptKey(record.slot, record.id)))
}

fn spill_key(record: &IdempotencyRecord) -> ReceiptKey {
    ReceiptKey(record.slot, record.id).spilled()
}

impl ReceiptKey {
    fn spilled(self) -> ReceiptKey {
        ReceiptKey(Slot(self.0.0 | SPILLED), self.1)
    }

    /// The [name](Request::lock_name) of the lock under which it is read.
    pub fn lock_name(self) -> [u8; 18] {
        let (slot, kind) = (Slot(self.0.0 & !SPILLED), IdKind::CHOSEN);
        Request { slot, id: self.1, fingerprint: [0; 8], kind }.lock_name()
    }
}

//! What the tasks of a move do, once the earlier tasks on their slots have finished.
//!
//! Unlike other tasks, these write in several attempts, so that a page neither fills a turn nor needs all its rows
//! in the cache at once. That is safe because they write only foreign rows and records, and doing so twice, after a
//! restart, gives the same result.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Allowance, Counters, Digest, Epoch, Event, PartitionId, Settings, SlotSet, StateHash,
    moves::Move, tuning::ExecutorTuning,
};

use super::{
    Action, MoveTask, Moving, Part,
    page::{Cursor, Ended, Item, Page, RecordPlace},
    reading::{Found, Reading, WantedIds},
};
use crate::{
    exchange::Exchange,
    schedule::Outgoing,
    state::{AsOf, Kept, LoadGroup, State, receipts::ReceiptKey},
};

/// What a task works on.
pub struct Site<'a> {
    pub me: PartitionId,
    pub epoch: Epoch,
    pub as_of: AsOf,
    /// The store has the writes of every task up to this epoch.
    pub stored: Epoch,
    pub state: &'a mut State,
    pub exchange: &'a mut Exchange,
    pub outgoing: &'a mut Outgoing,
    pub settings: &'a Settings,
    pub tuning: &'a ExecutorTuning,
    pub counters: &'a mut Counters,
    pub progress: &'a mut Progress,
}

/// What a task remembers between its attempts. A restart forgets it.
#[derive(Default)]
pub struct Progress {
    pub found: Option<Found>,
    /// How often a reading has proved too short.
    rereads: u32,
    /// What is left to apply, and then the cursor and the hash that the slots should have.
    applying: Option<(VecDeque<Item>, Cursor, StateHash)>,
    /// The place from which the target has every record, once it has applied those.
    records_from: RecordPlace,
    /// Whether the slots' hash has shown that a stored row may be damaged.
    pub is_suspect: bool,
}

impl Progress {
    /// The key of the row that is to be applied next.
    pub fn next_key(&self) -> Option<&[u8]> {
        let (items, ..) = self.applying.as_ref()?;
        if let Item::Row(key, _) = items.front()? { Some(key) } else { None }
    }
}

/// What a task needs before it can go on.
pub enum Pending {
    /// One that has the writes of every task up to this epoch.
    Checkpoint(Epoch),
    Read(Reading),
    Load(LoadGroup),
    Page,
    /// The slots do not have the hash that their handover states. Another replica's page may be better.
    BetterPage,
    SentLogRoom,
    Turn,
}

impl Moving {
    pub fn work(
        &mut self,
        MoveTask { of, action }: &MoveTask,
        site: &mut Site,
    ) -> Result<(), Pending> {
        let part = self.parts.get_mut(&of.id).expect("only its last task removes a part");
        let result = part.work(of, *action, site);
        if result.is_ok() && *action != Action::Fence {
            part.finished = site.epoch;
        }
        // Even a failed attempt may have written, and that must not count for the next task to finish.
        self.foreign += site.state.cache.hashes.take_change();
        self.note(site.epoch, site.state);
        result?;
        let mut gained = StateHash::default();
        match action {
            Action::Adopt => gained += hash_of(&of.slots, site.state),
            Action::HandOver => gained -= hash_of(&of.slots, site.state),
            Action::End => _ = self.parts.remove(&of.id),
            _ => {}
        }
        site.state.cache.hashes.count_as_change(gained);
        self.foreign -= gained;
        if matches!(action, Action::HandOver | Action::Forget) {
            self.watch(site.state);
        }
        Ok(())
    }
}

impl Part {
    fn work(&mut self, of: &Move, action: Action, site: &mut Site) -> Result<(), Pending> {
        let page_bytes = of.page_bytes;
        match action {
            Action::Send { as_of } => self.send(of, as_of, page_bytes, site)?,
            Action::HandOver => {
                self.send(of, site.epoch, usize::MAX, site)?;
                self.notes = None;
            }
            Action::Receive => self.receive(of, site)?,
            Action::Adopt => {
                self.receive(of, site)?;
                if !self.is_proven {
                    return Err(Pending::BetterPage);
                }
                let (until, id) = self.records_from;
                let whole_from = until + Duration::from_millis((id != Digest::default()).into());
                site.state.records.forget_before(&of.slots, whole_from);
                site.counters.add(Event::SlotsAdopted, of.slots.len());
            }
            Action::Forget => self.notes = None,
            Action::Purge => self.purge(of, page_bytes, site)?,
            Action::End if of.purger() == Some(site.me) => self.purge(of, usize::MAX, site)?,
            Action::Fence | Action::End => {}
        }
        Ok(())
    }

    fn send(
        &mut self,
        of: &Move,
        as_of: Epoch,
        max_bytes: usize,
        site: &mut Site,
    ) -> Result<(), Pending> {
        if !site.exchange.has_room_for_page(site.epoch) {
            return Err(Pending::SentLogRoom);
        }
        self.catch_ups += u32::from(self.has_sent_all);
        let (mut items, mut ended, is_handover) = (Vec::new(), None, as_of == site.epoch);
        if self.copied != Cursor::End {
            (items, self.copied) = self.next_stretch(of, as_of, max_bytes, site)?;
            self.records_from = (site.as_of.time, Digest::default());
        } else if !self.has_sent_all && !is_handover {
            ended = Some(self.next_ended(of, site)?);
        }
        let notes = self.notes.as_mut().expect("a source has notes");
        items.extend(notes.take_before(as_of, &self.copied, of.page_bytes));
        match self.copied {
            Cursor::Start | Cursor::AfterRow(_) => notes.unstored.count_page(of.page_bytes),
            _ => notes.unstored = Default::default(),
        }
        let mut hash = hash_of(&of.slots, site.state);
        hash -= notes.unsent_hash(&site.settings.hash_key);
        let page = Page { items, cursor: self.copied.clone(), hash, ended }.to_row_set();
        site.exchange.send_page(of.target, of.id.page(site.epoch), &page, site.outgoing);
        site.counters.count(Event::MovePageSent);
        Ok(())
    }

    /// The next items that are in no note, as of an epoch. They are the same whatever the store held.
    fn next_stretch(
        &mut self,
        of: &Move,
        as_of: Epoch,
        max_bytes: usize,
        site: &mut Site,
    ) -> Result<(Vec<Item>, Cursor), Pending> {
        let notes = self.notes.as_mut().expect("a source has notes");
        if let Some(mut found) = site.progress.found.take()
            && let Some(newest) = notes.unstored.newest(&self.copied, &found.end, site.state)
        {
            let restored = notes.correct(&mut found, &newest, &self.copied, as_of);
            site.counters.add(Event::MoveRowRestored, restored);
            let mut bytes = 0;
            let last = found.items.iter().position(|item| {
                bytes += item.bytes();
                bytes >= max_bytes
            });
            if let Some(last) = last {
                found.items.truncate(last + 1);
                found.end = found.items[last].cursor();
            }
            if last.is_some() || !found.is_full() {
                return Ok((found.items, found.end));
            }
            site.counters.count(Event::MovePageRereadLonger);
            site.progress.rereads += 1;
        }
        notes.unstored.forget(site.stored);
        let max_bytes = (max_bytes / 8).saturating_mul(9 << site.progress.rereads);
        self.read(of, self.copied.clone(), max_bytes, site)
    }

    fn next_ended(&mut self, of: &Move, site: &mut Site) -> Result<Ended, Pending> {
        let end = self.records_from;
        let Some(Found { items, end: Cursor::BeforeRecord(read), .. }) = site.progress.found.take()
        else {
            return self.read(of, Cursor::BeforeRecord(end), of.page_bytes, site);
        };
        let kept = (site.state.records.forgotten_before(&of.slots), Digest::default());
        (self.records_from, self.has_sent_all) = (read.max(kept).min(end), read <= kept);
        Ok(Ended { items, range: self.records_from..end })
    }

    fn read<T>(
        &self,
        of: &Move,
        from: Cursor,
        max_bytes: usize,
        site: &Site,
    ) -> Result<T, Pending> {
        site.need_stored(self.began.0)?;
        let record_life = site.settings.record_life();
        let ids = Some(WantedIds { began: self.began, counting: site.as_of, record_life });
        Err(Pending::Read(Reading { slots: of.slots.clone(), from, max_bytes, ids }))
    }

    fn receive(&mut self, of: &Move, site: &mut Site) -> Result<(), Pending> {
        let id = of.id.page(site.epoch);
        let arrived = site.exchange.inbox.get(id).ok_or(Pending::Page)?;
        site.progress.applying.get_or_insert_with(|| {
            let Page { mut items, cursor, hash, ended } = Page::of_rows(arrived.rows());
            site.progress.records_from = match &ended {
                _ if self.copied != Cursor::End => (site.as_of.time, Digest::default()),
                // The last page may have been another replica's, which had evicted more.
                Some(it) if it.range.end >= self.records_from => {
                    it.range.start.min(self.records_from)
                }
                _ => self.records_from,
            };
            items.extend(ended.into_iter().flat_map(|it| it.items));
            (items.into(), cursor, hash)
        });
        let (cursor, hash) = site.apply(false, |item, state, counters| match item {
            Item::Row(key, value) => state.cache.write(&key, value.as_deref()),
            Item::Record(record, kept) => {
                let is_receipt = matches!(kept, Kept::Receipt { .. });
                counters.count(if is_receipt {
                    Event::MoveReceiptReceived
                } else {
                    Event::MoveRecordReceived
                });
                state.records.adopt(record, kept);
            }
        })?;
        site.state.records.end_adopting();
        site.exchange.inbox.remove(id);
        self.is_proven = cursor == Cursor::End && hash == hash_of(&of.slots, site.state);
        (self.copied, self.records_from) = (cursor, site.progress.records_from);
        Ok(())
    }

    fn purge(&mut self, of: &Move, max_bytes: usize, site: &mut Site) -> Result<(), Pending> {
        if self.purged == Cursor::End {
            return Ok(());
        } else if let Some(Found { items, end, .. }) = site.progress.found.take() {
            site.progress.applying = Some((items.into(), end, StateHash::default()));
        } else if site.progress.applying.is_none() {
            site.need_stored(self.decided.expect("a purge follows a switch or a cancellation"))?;
            let (slots, from) = (of.slots.clone(), self.purged.clone());
            return Err(Pending::Read(Reading { slots, from, max_bytes, ids: None }));
        }
        let (cursor, hash) = site.apply(true, |item, state, counters| match item {
            Item::Row(key, _) => {
                counters.count(Event::MoveRowPurged);
                state.cache.write(&key, None);
            }
            Item::Record(record, _) => {
                state.records.receipts.remove(ReceiptKey(record.slot, record.id))
            }
        })?;
        site.progress.is_suspect = cursor == Cursor::End && hash != hash_of(&of.slots, site.state);
        self.purged = cursor;
        Ok(())
    }
}

impl Site<'_> {
    /// Fails until the store has all that was written before an epoch.
    fn need_stored(&self, before: Epoch) -> Result<(), Pending> {
        (self.stored >= before.back(1)).then_some(()).ok_or(Pending::Checkpoint(before.back(1)))
    }

    /// Applies a turn's worth of the items that are left. After the last, gives their cursor and hash.
    /// `are_stored` says that the items are this replica's own stored rows, which then need no loading.
    fn apply(
        &mut self,
        are_stored: bool,
        mut apply: impl FnMut(Item, &mut State, &mut Counters),
    ) -> Result<(Cursor, StateHash), Pending> {
        let (items, ..) = self.progress.applying.as_mut().expect("the caller has set it");
        let max_items = self.tuning.max_moved_per_turn;
        let load_for = |item: &Item, state: &mut State| match item {
            Item::Row(key, value) => {
                value.iter().filter(|_| are_stored).for_each(|it| state.cache.presume(key, it));
                state.cache.need(key).err()
            }
            Item::Record(record, kept) => state.records.has(record, *kept).err(),
        };
        for _ in 0..max_items {
            let Some(item) = items.front() else { break };
            if load_for(item, self.state).is_some() {
                let cold =
                    items.iter().take(4 * max_items).filter_map(|it| load_for(it, self.state));
                let mut loads = Vec::from_iter(cold);
                loads.dedup();
                return Err(Pending::Load(LoadGroup { loads, allowance: Allowance::FULL }));
            }
            apply(items.pop_front().expect("it has a front"), self.state, self.counters);
        }
        let finished = self.progress.applying.take_if(|(items, ..)| items.is_empty());
        finished.map(|(_, cursor, hash)| (cursor, hash)).ok_or(Pending::Turn)
    }
}

fn hash_of(slots: &SlotSet, state: &mut State) -> StateHash {
    let sums = state.cache.hashes.slot_sums();
    slots.iter().map(|slot| sums.of(slot)).sum()
}

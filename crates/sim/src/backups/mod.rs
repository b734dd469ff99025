//! Readers that follow the change logs and copy snapshots while faults go on, as a backup does.
//!
//! They ask any replica, whatever state it is in. A refusal is always allowed, but whatever a replica gives must be
//! what the serial run did: `past` remembers that, and `checks` compares. At the end the readers must get through.
//!
//! Some seeds also run the real backup: see `uploads`, `target`, `ledger` and `restores`.

mod checks;
mod ledger;
mod past;
mod restores;
pub(crate) mod target;
mod uploads;

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use ledger::Ledger;
use lockstep_executor::query::{
    Answer, ChangePage, Lease, Query, QueryId, Reply, SnapshotPart, Unanswered,
};
use lockstep_model::{
    Epoch, Event as Counted, NodeId, PartitionId, Position, Slot, Zone, change_log::ChangeLog,
};
use lockstep_portable::{Row, SlotPage, SnapshotHead, blocks, unpack};
pub use past::{Effect, Past};
pub use uploads::Step;
use uploads::Uploads;

use crate::{
    MS, Micros, SECOND, Scenario, Seen,
    dice::Dice,
    machine::Input,
    moves::MAX_STEP_US,
    workload::BULK_PREFIX,
    world::{World, group_of},
};

const TIMEOUT_US: Micros = 2 * SECOND;
/// From this divisor of the limits on, a page of changes holds about one epoch, so a reader may be slower than the load.
const TINY_PAGES_DIVISOR: u32 = 2048;
/// How much of a backlog such a reader must get through within a demand's limit.
const STAGE_EPOCHS: usize = 1000;

pub struct Backups {
    pub dice: Dice,
    readers: Vec<Reader>,
    queries: u64,
    /// The partition in whose log each transaction has been found.
    hosts: BTreeMap<Position, PartitionId>,
    /// By partition: the ranges of its log that have been read.
    read: Vec<Vec<Range<Position>>>,
    uploads: Uploads,
    ledger: Ledger,
    /// Set while a backup catches up after the load has overflowed the change logs.
    pub pauses_load: bool,
    /// Whether a rotten row excuses nothing.
    is_strict: bool,
    /// From then on, those who copy a snapshot take no rests within it, which would count against the replicas.
    hurry_at: Micros,
    bulk_pages: BulkPages,
}

/// Bulk rows do not shrink with a seed's pages, so a snapshot of them takes hundreds of the smallest.
#[derive(Default)]
struct BulkPages {
    /// How many more of those rows the final demands wait for.
    rows_left: usize,
    last_at: Micros,
    took_us: Micros,
}

impl BulkPages {
    fn count(&mut self, rows: &[Row], now: Micros) {
        let bulk = rows.iter().filter(|it| it.key.starts_with(BULK_PREFIX.as_bytes())).count();
        if bulk > 0 && self.rows_left > 0 {
            self.rows_left = self.rows_left.saturating_sub(bulk);
            self.took_us += (now - std::mem::replace(&mut self.last_at, now)).min(MAX_STEP_US);
        }
    }
}

struct Reader {
    partition: PartitionId,
    zone: Zone,
    /// Its query, and when it gives up on that or asks the next.
    asked: Option<QueryId>,
    due: Micros,
    task: Task,
}

enum Task {
    /// Without a cursor, it asks what the log holds. One that `strays` often starts again somewhere in that.
    Follow { cursor: Option<Position>, strays: bool },
    /// With the epoch of the last snapshot that it has checked.
    Copy(Option<Box<Copying>>, Option<Epoch>),
}

struct Copying {
    lease: Lease,
    epoch: Epoch,
    head: Option<SnapshotHead>,
    /// The ranges of slots that are left, last first.
    ranges: Vec<Range<Slot>>,
    cursor: Bytes,
    builds_read: usize,
    found: SlotPage,
}

impl Backups {
    pub fn new(scenario: &Scenario) -> Backups {
        let partitions = scenario.topology.all_partitions().filter(|_| scenario.has_backups);
        let readers = partitions.flat_map(|partition| {
            let [follower, stray] =
                [false, true].map(|strays| Task::Follow { cursor: None, strays });
            let reader = |task| Reader { partition, zone: Zone(0), asked: None, due: 0, task };
            [follower, stray, Task::Copy(None, None)].map(reader)
        });
        Backups {
            dice: Dice::new(scenario.seed.rotate_left(17)),
            readers: readers.collect(),
            queries: 0,
            uploads: Uploads::new(scenario),
            ledger: Ledger::default(),
            pauses_load: false,
            is_strict: false,
            hurry_at: Micros::MAX,
            bulk_pages: BulkPages::default(),
            hosts: BTreeMap::new(),
            read: vec![Vec::new(); scenario.topology.partitions.into()],
        }
    }
}

impl World {
    pub(crate) fn prompt_readers(&mut self) {
        self.tend_uploads();
        for at in 0..self.backups.readers.len() {
            let Backups { dice, readers, .. } = &mut self.backups;
            let reader = &mut readers[at];
            if self.now >= reader.due {
                let is_tied =
                    matches!(reader.task, Task::Copy(Some(_), _)) && reader.asked.is_none();
                if let (Task::Copy(copying, _), false) = (&mut reader.task, is_tied) {
                    *copying = None;
                }
                reader.zone = if is_tied { reader.zone } else { dice.pick(&Zone::ALL) };
                self.ask_replica(at);
            }
        }
    }

    fn ask_replica(&mut self, at: usize) {
        let Backups { dice, readers, queries, .. } = &mut self.backups;
        let reader = &mut readers[at];
        let query = match &reader.task {
            Task::Follow { cursor: None, .. } => Query::Changes(Position::MAX..Position::MAX),
            Task::Follow { cursor: Some(from), .. } => {
                let near = Position { epoch: Epoch(from.epoch.0 + dice.between(1, 9)), index: 1 };
                let range = *from..dice.pick(&[near, Position::MAX, Position::MAX]);
                match is_uncut(QueryId(*queries + 1)) {
                    true => Query::UncutChanges(range),
                    false => Query::Changes(range),
                }
            }
            Task::Copy(None, _) => Query::OpenSnapshot,
            Task::Copy(Some(copying), _) => copying.next_query(),
        };
        *queries += 1;
        let (id, node) = (QueryId(*queries), NodeId::Replica(reader.partition, reader.zone));
        (reader.asked, reader.due) = (Some(id), self.now + TIMEOUT_US);
        match self.machine(node).process {
            Some(_) => self.give(node, Input::Query(id, query)),
            None => self.backups.readers[at].due = self.now,
        }
    }

    pub(crate) fn query_answered(&mut self, node: NodeId, id: QueryId, answer: Answer) {
        let Some(at) = self.backups.readers.iter().position(|it| it.asked == Some(id)) else {
            return self.upload_answered(node, id, answer);
        };
        let (mut reader, now) = (self.backups.readers.remove(at), self.now);
        let goes_on = match &mut reader.task {
            Task::Follow { cursor, strays } => {
                let answer = match (answer, *cursor) {
                    (Ok(Reply::Changes(page)), Some(from)) if is_uncut(id) => Ok(cut(page, from)),
                    (answer, _) => answer,
                };
                self.follow(node, (cursor, *strays), answer)
            }
            Task::Copy(copying, checked) => self.copy(reader.partition, (copying, checked), answer),
        };
        let rest_us = match reader.task {
            Task::Follow { strays: false, .. } => 0,
            Task::Copy(Some(_), _) if now >= self.backups.hurry_at => 0,
            _ => self.backups.dice.spread(10 * MS, SECOND),
        };
        self.backups.readers.insert(at, Reader { asked: None, due: now + rest_us, ..reader });
        if goes_on {
            self.ask_replica(at);
        }
    }

    /// Says whether to ask the same replica again at once.
    fn follow(
        &mut self,
        node: NodeId,
        (cursor, strays): (&mut Option<Position>, bool),
        answer: Answer,
    ) -> bool {
        let dice = &mut self.backups.dice;
        let goes_on = dice.percent(if strays { 60 } else { 90 });
        match (answer, *cursor) {
            (Ok(Reply::Changes(page)), Some(from)) => {
                *cursor =
                    Some(self.check_page(node, from, &page.blocks)).filter(|_| goes_on || !strays);
                return goes_on && !page.blocks.is_empty();
            }
            (Ok(Reply::Changes(page)), None) if strays => {
                let epoch = Epoch(dice.between(page.held.start.epoch.0, page.held.end.epoch.0));
                *cursor = Some(Position { epoch, index: dice.between(0, 2) as u32 });
            }
            (Ok(Reply::Changes(page)), None) => {
                *cursor = page.is_recording.then_some(page.held.start)
            }
            (Ok(reply), _) => panic!("{node} answers a query for changes with {reply:?}"),
            (Err(Unanswered::NotRecorded), from) => {
                let since = from.expect("it has asked for entries").epoch;
                let is_on = |epoch| {
                    let config = self.log_history.config_at(Epoch(epoch));
                    config.records() && config.placement.topology().contains(node)
                };
                let is_past = since > self.scenario.settings.genesis.epoch;
                let was_on = is_past && (since.0..=self.head().0.max(since.0)).all(is_on);
                assert!(!was_on, "{node} denies that epoch {since} was recorded");
                *cursor = None;
            }
            (Err(Unanswered::Trimmed(first)), _) => *cursor = Some(first),
            (Err(Unanswered::Gap(gap)), from) => {
                assert_eq!(Some(gap.start), from, "{node} reports a gap somewhere else");
                self.tally.saw(Seen::ChangeGapReported);
                *cursor = Some(if dice.percent(20) { gap.end } else { gap.start });
            }
            (Err(_), _) => {}
        }
        false
    }

    fn copy(
        &mut self,
        partition: PartitionId,
        (slot, checked): (&mut Option<Box<Copying>>, &mut Option<Epoch>),
        answer: Answer,
    ) -> bool {
        match (answer, slot.take()) {
            (Ok(Reply::Snapshot { lease, epoch, .. }), None) => {
                let middle = Slot(self.backups.dice.between(0, Slot::COUNT.into()) as u16);
                let ranges = vec![middle..Slot(Slot::COUNT), Slot(0)..middle];
                let (head, cursor, builds_read, found) = Default::default();
                *slot =
                    Some(Copying { lease, epoch, head, ranges, cursor, builds_read, found }.into());
            }
            (Ok(Reply::SnapshotPage(page)), Some(mut copying)) => {
                let known = copying.found.rows.len();
                copying.take(&page.data, page.cursor);
                self.backups.bulk_pages.count(&copying.found.rows[known..], self.now);
                *slot = Some(copying);
            }
            (Ok(Reply::Closed), Some(copying)) => {
                let Copying { epoch, head, found, .. } = *copying;
                self.check_snapshot(partition, epoch, &head.expect("it is read first"), &found);
                *checked = Some(epoch);
            }
            (Err(Unanswered::NoSuchPart), _) => panic!("a snapshot refuses its own cursor"),
            (Err(_), _) => {}
            (Ok(reply), _) => panic!("{reply:?} answers another query"),
        }
        // A reader that dawdles must still get the same state.
        slot.is_some() && self.backups.dice.percent(95)
    }

    /// Only a lost disk, a state transfer, trimming or a backlog can make a gap. A crash cannot.
    pub(crate) fn check_change_gap(&mut self, node: NodeId) {
        let (head, Some(status)) = (self.head(), self.replica_status(node)) else { return };
        let machine = self.machine_mut(node);
        let causes = [Counted::TransferStarted, Counted::EntriesDropped];
        let mut disk = machine.state_disk.state();
        let causes = causes.iter().map(|&it| status.counters.get(it)).sum();
        let process = machine.process.as_mut().expect("it has a status");
        if std::mem::replace(&mut process.causes_of_gaps, causes) < causes {
            disk.may_lack_changes_through = crate::state_disk::State::UNTIL_IT_SERVES;
        }
        if status.serving {
            disk.may_lack_changes_through = disk.may_lack_changes_through.min(Some(head));
        }
        // A crash can make the replica forget a trim, or come before it has heard of one.
        let trimmed = machine.state_disk.change_log.trimmed();
        if let Some(gap) = status.change_gap.filter(|gap| gap.end > trimmed) {
            let is_excused = Some(gap.end.epoch.back(1)) <= disk.may_lack_changes_through;
            assert!(is_excused, "{node} has lost the changes of {gap:?}");
        }
    }

    /// The readers must catch up, and have found every transaction wherever they could read all logs.
    pub(crate) fn demand_backups(&mut self) {
        if !self.scenario.has_backups {
            return;
        }
        let head = self.head();
        let what = "every partition has given its changes and a snapshot";
        self.backups.hurry_at = self.now + 15 * SECOND;
        // Those of the snapshot that is under way, and of a fresh one.
        let rows_left = 2 * self.bulk_rows().count();
        self.backups.bulk_pages = BulkPages { rows_left, last_at: self.now, took_us: 0 };
        for stage in self.stages() {
            // The snapshot that is under way comes to its end first.
            self.demand_by(World::clock_for_snapshots, what, |world| {
                world.has_followed(stage)
                    && world.copies().all(|it| it.0.is_none_or(|it| it >= head))
            });
        }
        self.demand_by(World::clock_for_snapshots, what, |world| {
            world.has_followed(head) && world.copies().all(|(_, checked)| checked >= Some(head))
        });
        self.backups.hurry_at = Micros::MAX;
        self.demand("no replica lacks changes that a sibling has", |world| {
            world.scenario.topology.replicas().all(|node| !world.could_fill_gap(node))
        });
        self.check_nothing_is_missing();
        if self.scenario.backup_retention_s.is_some() {
            self.demand_claims(head);
            self.check_restores();
        }
    }

    /// It stands still while the pages of bulk rows are coming.
    fn clock_for_snapshots(&self) -> Micros {
        self.now - self.backups.bulk_pages.took_us
    }

    /// A backlog in tiny pages takes as long as it is long, whatever the replicas do. So it is demanded in stages, which
    /// end at these epochs.
    fn stages(&self) -> Vec<Epoch> {
        let is_staged = self.scenario.settings.limit_divisor >= TINY_PAGES_DIVISOR;
        let ends = (self.genesis().0..self.head().0).step_by(STAGE_EPOCHS).skip(1);
        ends.filter(|_| is_staged).map(Epoch).collect()
    }

    fn has_followed(&self, epoch: Epoch) -> bool {
        !self.config().records()
            || self.backups.readers.iter().all(|reader| match reader.task {
                Task::Follow { cursor, strays: false } => cursor.is_some_and(|it| it.epoch > epoch),
                _ => true,
            })
    }

    /// For each partition: the epochs of the snapshot that is being copied, and of the last that was checked.
    fn copies(&self) -> impl Iterator<Item = (Option<Epoch>, Option<Epoch>)> {
        self.backups.readers.iter().filter_map(|reader| match &reader.task {
            Task::Copy(copying, checked) => Some((copying.as_ref().map(|it| it.epoch), *checked)),
            Task::Follow { .. } => None,
        })
    }

    fn could_fill_gap(&self, node: NodeId) -> bool {
        let Some(gap) = self.replica_status(node).and_then(|it| it.change_gap) else {
            return false;
        };
        let held =
            group_of(node).map(|it| self.machine(it).state_disk.change_log.holdings().ranges);
        held.concat().iter().any(|range| range.start < gap.end && gap.start < range.end)
    }
}

impl Copying {
    fn next_query(&self) -> Query {
        let part = match (&self.head, self.ranges.last()) {
            (None, _) => SnapshotPart::Head,
            (_, Some(slots)) => SnapshotPart::Slots(slots.clone(), self.cursor.clone()),
            (Some(head), None) => match head.builds.get(self.builds_read) {
                Some(digest) => SnapshotPart::Build(checks::digest(digest)),
                None => return Query::CloseSnapshot(self.lease),
            },
        };
        Query::ReadSnapshot(self.lease, part)
    }

    /// Takes the page that answers [`Copying::next_query`].
    fn take(&mut self, data: &[u8], cursor: Bytes) {
        let Some(head) = &self.head else {
            return self.head = Some(unpack(data).expect("a head"));
        };
        if self.ranges.is_empty() {
            checks::check_build(&head.builds[self.builds_read], data);
            self.builds_read += 1;
            return;
        }
        let SlotPage { rows, receipts, records } = unpack(data).expect("a page");
        self.found.rows.extend(rows);
        self.found.receipts.extend(receipts);
        self.found.records.extend(records);
        self.ranges.pop_if(|_| cursor.is_empty());
        self.cursor = cursor;
    }
}

/// Every other query is made as a feed makes it.
fn is_uncut(id: QueryId) -> bool {
    id.0.is_multiple_of(2)
}

fn cut(mut page: ChangePage, from: Position) -> Reply {
    let packed = page.opened.drain(..).map(|it| it.pack(Default::default()));
    let cut = |block| blocks::cut(block, &(from..Position::MAX)).expect("a block holds entries");
    page.blocks = packed.chain(page.blocks).map(cut).collect();
    Reply::Changes(page)
}

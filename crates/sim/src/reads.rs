//! Callers who read outside the log, and the check of every such answer.
//!
//! The check has none of the product's code for ranges, versions or ages. It keeps what the oracle's writes replaced,
//! and the true time at which each epoch was first known to be committed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lockstep_executor::ReadId;
use lockstep_model::{
    Blob, Epoch, NodeId, Position, Tenant, Zone,
    read::{self, Bound, BoundedRead, Decline, Found, Recency},
    txn::{Access, Draft, Op, Txn},
};
use lockstep_sequencer::{SubmissionId, Wait};

use crate::{
    MS, Micros, SECOND, Seen,
    dice::Dice,
    machine::Input,
    streams::Stream,
    workload::{Kind, Workload},
    world::{Event, World},
};

const AGES_MS: [u32; 7] = [0, 10, 50, 200, 1000, 5000, 60_000];
/// The keys of these are read, whatever the load does with them.
const KINDS: [Kind; 7] =
    [Kind::Transfer, Kind::Page, Kind::Page, Kind::Sweep, Kind::Claim, Kind::Gaps, Kind::Stir];

#[derive(Default)]
pub struct Readers {
    /// When each epoch was released.
    released: Vec<(Micros, Epoch)>,
    at_replicas: Vec<(Sent, Option<Result<Found, Decline>>)>,
    at_sequencers: BTreeMap<SubmissionId, Sent>,
    strict_positions: BTreeSet<Position>,
    /// The newest epoch that any answer has had.
    pub seen: Epoch,
}

#[derive(Clone)]
struct Sent {
    accesses: Vec<Access>,
    recency: Recency,
    at: Micros,
    /// The newest epoch that had been released by then.
    head: Epoch,
}

/// By key: each write's epoch, and the value that it replaced.
#[derive(Default)]
pub struct Replaced(BTreeMap<Blob, Vec<(Epoch, Option<Blob>)>>);

impl Replaced {
    pub fn note(&mut self, epoch: Epoch, key: &Blob, old: Option<&Blob>) {
        self.0.entry(key.clone()).or_default().push((epoch, old.cloned()));
    }

    /// The rows of a read at the end of an epoch, given the present ones.
    pub fn read(
        &self,
        accesses: &[Access],
        epoch: Epoch,
        now: &BTreeMap<Blob, Blob>,
    ) -> Vec<(Blob, Blob)> {
        let value_then = |key: &Blob| {
            let writes = self.0.get(key).map_or(&[][..], Vec::as_slice);
            match writes.get(writes.partition_point(|it| it.0 <= epoch)) {
                Some((_, old)) => old.clone(),
                None => now.get(key).cloned(),
            }
        };
        let (mut found, mut directions) = (BTreeMap::new(), BTreeSet::new());
        for access in accesses {
            let (stem, range) = (Blob::from(access.stem()), access.range());
            let fits =
                |key: &&Blob| if access.prefix { key.starts_with(&stem) } else { **key == stem };
            let mut keys =
                BTreeSet::from_iter(now.range(stem.clone()..).map(|it| it.0).take_while(fits));
            keys.extend(self.0.range(stem.clone()..).map(|it| it.0).take_while(fits));
            let rows = keys.into_iter().filter_map(|key| Some((key.clone(), value_then(key)?)));
            let mut rows = Vec::from_iter(rows);
            if let Some(range) = range {
                directions.insert(range.reverse);
                if range.reverse {
                    rows.reverse();
                }
                let is_past =
                    |key: &[u8], after| if range.reverse { key < after } else { key > after };
                rows.retain(|(key, _)| range.after.is_none_or(|after| is_past(key, after)));
                rows.truncate(range.limit);
            }
            found.extend(rows);
        }
        let mut found = Vec::from_iter(found);
        if directions.into_iter().eq([true]) {
            found.reverse();
        }
        found
    }
}

impl Readers {
    pub fn note_release(&mut self, now: Micros, epoch: Epoch) {
        self.released.push((now, epoch));
    }
}

/// Reads what some request of the load would touch.
pub fn draw_read(mut workload: Workload, dice: &mut Dice) -> Vec<Access> {
    let draft = Draft { id: None, ..workload.draft(dice.pick(&KINDS), 1) };
    let Ok(Txn { read_write_set, .. }) = draft.seal(0) else { return Vec::new() };
    let only_read = |access: &Access| match access.range() {
        Some(range) => lockstep_model::range::KeyRange { write: false, ..range }.access().ok(),
        None => Some(Access { prefix: access.prefix, ..Access::read(access.key.clone()) }),
    };
    read_write_set.accesses.iter().filter_map(only_read).collect()
}

impl World {
    /// Sends a read of bounded age straight to a replica. One that is down never answers.
    pub fn read_at(&mut self, replica: NodeId, accesses: Vec<Access>, bound: Bound) -> ReadId {
        self.read_as(Tenant::ANYONE, replica, accesses, bound)
    }

    pub fn read_as(
        &mut self,
        tenant: Tenant,
        replica: NodeId,
        accesses: Vec<Access>,
        bound: Bound,
    ) -> ReadId {
        let txn = Draft { id: None, accesses, op: Op::Read }.seal(0).expect("it is valid");
        let id = ReadId(self.readers.at_replicas.len() as u64);
        let sent = self.sent_now(&txn, Recency::Within(bound));
        self.readers.at_replicas.push((sent, None));
        let (txn, timeout) = (txn.encode_for(tenant).into(), Duration::from_secs(10));
        let read = BoundedRead { txn, tenant, weight: Default::default(), bound, timeout };
        self.give(replica, Input::Read(id, read));
        id
    }

    pub fn read_answer(&self, id: ReadId) -> Option<&Result<Found, Decline>> {
        self.readers.at_replicas[id.0 as usize].1.as_ref()
    }

    pub fn read_via(
        &mut self,
        via: NodeId,
        accesses: Vec<Access>,
        recency: Recency,
    ) -> SubmissionId {
        let txn = self.seal(Draft { id: None, accesses, op: Op::Read });
        let (tenant, recency) = (self.any_tenant(), Some(recency));
        self.submit_marked(tenant, via, &txn, (Wait::Outcome, 2 * SECOND, recency), |it| it)
    }

    pub(crate) fn note_read(&mut self, id: SubmissionId, txn: &Txn, recency: Recency) {
        let sent = self.sent_now(txn, recency);
        self.readers.at_sequencers.insert(id, sent);
    }

    fn sent_now(&self, txn: &Txn, recency: Recency) -> Sent {
        Sent {
            accesses: txn.read_write_set.accesses.clone(),
            recency,
            at: self.now,
            head: self.head(),
        }
    }

    pub(crate) fn workload_of(&mut self, stream: Stream) -> Workload {
        let [dice, id_dice] = [(); 2].map(|()| self.streams.deal(stream));
        Workload::new(dice, id_dice, self.scenario.tags)
    }

    /// Sends a read, and goes on doing so until the world has healed.
    pub(crate) fn read_at_random(&mut self) {
        let workload = self.workload_of(Stream::Reads);
        let dice = &mut self.streams.deal(Stream::Reads);
        if !self.healed {
            // Now and then the nodes forget that anyone reads.
            let max_us = if dice.between(0, 499) == 0 { 4 * SECOND } else { 30 * MS };
            self.after(dice.between(0, max_us), Event::Read);
        }
        let mut accesses = draw_read(workload, dice);
        let Some(first) = accesses.first() else { return };
        let min_epoch = if dice.percent(30) { self.readers.seen } else { Epoch(0) };
        let bound = Bound { max_age_ms: dice.pick(&AGES_MS), min_epoch };
        if dice.percent(50) {
            let partition = self.placement.partition_of(&first.key);
            accesses.retain(|it| self.placement.partition_of(&it.key) == partition);
            self.read_at(NodeId::Replica(partition, dice.pick(&Zone::ALL)), accesses, bound);
        } else {
            let via = dice.pick(&Vec::from_iter(self.scenario.topology.sequencers()));
            self.read_via(via, accesses, dice.pick(&[Recency::Within(bound), Recency::Strict]));
        }
    }

    pub(crate) fn replica_has_read(&mut self, id: ReadId, answer: Result<Found, Decline>) {
        let (sent, earlier) = &mut self.readers.at_replicas[id.0 as usize];
        assert_eq!(earlier.replace(answer.clone()), None, "{id:?} was answered twice");
        let sent = sent.clone();
        answer.iter().for_each(|found| self.check_read(&sent, found));
    }

    pub(crate) fn sequencer_has_read(&mut self, id: SubmissionId, found: &Found) {
        let sent = self.readers.at_sequencers.remove(&id).expect("only a read is answered so");
        self.check_read(&sent, found);
    }

    fn check_read(&mut self, sent: &Sent, Found { position, age_ms, rows }: &Found) {
        let (epoch, Sent { accesses, .. }) = (position.epoch, sent);
        assert!(epoch <= self.head(), "a read names epoch {epoch}, which is unknown");
        match (sent.recency, *age_ms) {
            (Recency::Strict, None) => {
                assert!(epoch > sent.head, "a strict read is stale: it has epoch {epoch}");
                let is_new = self.readers.strict_positions.insert(*position);
                assert!(is_new, "two reads have position {position}");
                self.tally.saw(Seen::StrictReadChecked);
            }
            (Recency::Within(bound), Some(age_ms)) => {
                assert!(age_ms <= bound.max_age_ms, "a read of {bound:?} is {age_ms} ms old");
                assert!(epoch >= bound.min_epoch, "a read of {bound:?} goes back to epoch {epoch}");
                let released = &self.readers.released;
                let next = released.get(released.partition_point(|it| it.1 <= epoch));
                let true_age_us = next.map_or(0, |&(at, _)| sent.at.saturating_sub(at));
                assert!(
                    true_age_us <= Micros::from(age_ms) * MS,
                    "a read is stale: epoch {epoch} was {true_age_us} us old, and not {age_ms} ms"
                );
                self.tally.saw(Seen::BoundedReadChecked);
            }
            (recency, _) => panic!("a read that is {recency:?} has the age {age_ms:?}"),
        }
        let expected = self.oracle.replaced.read(accesses, epoch, self.oracle.rows());
        let given = Vec::from_iter(read::rows(rows).map(|(key, value)| (key.into(), value.into())));
        assert!(
            given == expected,
            "{accesses:?} at epoch {epoch} gave {given:?}, and not {expected:?}"
        );
        self.readers.seen = self.readers.seen.max(epoch);
    }
}

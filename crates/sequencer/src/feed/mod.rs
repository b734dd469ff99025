//! The partitions that this lane feeds: their slices, their replicas' subscriptions, the parcels
//! between them, and how much of the log they still need.

mod marks;
mod router;
mod shelf;
mod subscriber;

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, Event, LaneId, NodeId, PartitionId, Time, Zone,
    log::{LaneEntry, Stash},
    message::{Down, Mark, Trouble, Up},
    slice::Slice,
    store::EntryId,
};
use marks::Reports;
pub use router::Router;
use shelf::{Pass, Shelf};
use subscriber::Subscriber;

use crate::{context::Context, epochs::Chain, lane::Lane};

const MARKS_INTERVAL: Duration = Duration::from_secs(1);
/// A partition that holds back the horizon by this many replay windows has its slices stashed.
const STASH_AFTER_WINDOWS: u64 = 3;

pub struct Feeder {
    partitions: BTreeMap<PartitionId, Fed>,
    /// For every partition of the cluster.
    marks: Vec<Mark>,
    next_marks: Time,
    /// For a leader: the entry in which it last proposed marks, and when it may again.
    proposed_marks: (EntryId, Time),
    /// Since the epoch leader was last told.
    pub longest_cycle: Option<Duration>,
    /// For a leader: the pass that it is writing or waiting to see assembled.
    pass: Option<Pass>,
}

struct Fed {
    shelf: Shelf,
    reports: Reports,
    /// The last epoch that holds the partition's newest mark.
    marked_in: Epoch,
    /// By zone.
    subscribers: [Option<Subscriber>; 3],
}

impl Feeder {
    /// `lane` is this sequencer's own, or the ward that it stands in for.
    pub fn new(lane: LaneId, context: &Context) -> Feeder {
        let fed = || Fed {
            shelf: Shelf::default(),
            reports: Reports::new(context.now),
            marked_in: Epoch(0),
            subscribers: Default::default(),
        };
        Feeder {
            partitions: context.topology.fed_by(lane).map(|partition| (partition, fed())).collect(),
            marks: vec![Mark::default(); context.topology.partitions.into()],
            next_marks: context.now,
            proposed_marks: (EntryId::default(), context.now),
            longest_cycle: None,
            pass: None,
        }
    }

    /// Starts again after `epoch`, the ones before having been trimmed.
    pub fn restart_after(&mut self, epoch: Epoch) {
        self.partitions.values_mut().for_each(|fed| fed.shelf = Shelf::after(epoch));
    }

    pub fn shelve(
        &mut self,
        slices: Vec<(PartitionId, Slice)>,
        stashes: Vec<(LaneId, Stash)>,
        context: &mut Context,
    ) {
        for (partition, slice) in slices {
            self.fed(partition).shelf.push(slice);
        }
        for (writer, stash) in stashes {
            self.fed(stash.partition).shelf.unstash(writer, stash, context);
        }
    }

    pub fn receive(
        &mut self,
        partition: PartitionId,
        zone: Zone,
        message: Up,
        context: &mut Context,
    ) {
        let Some(fed) = self.partitions.get_mut(&partition) else { return };
        match message {
            Up::Pull { received, admitted, rewind, trouble } => {
                let subscriber = &mut fed.subscribers[zone.index()];
                subscriber.take_if(|_| rewind);
                let subscriber = subscriber
                    .get_or_insert_with(|| Subscriber::new(NodeId::Replica(partition, zone)));
                subscriber.pulled(received, admitted, trouble, context.now);
            }
            Up::Cycle(cycle) => self.longest_cycle = self.longest_cycle.max(Some(cycle)),
            Up::Checkpoint { mark, durable } => fed.reports.hear(zone, mark, durable, context.now),
        }
    }

    /// Writes new marks to the log, if this sequencer leads. It must have assembled every epoch, up
    /// to the lane's entry `covered`: each mark rests on the one before, so none may be unknown.
    pub fn propose_marks(&mut self, lane: &mut Lane, covered: EntryId, context: &mut Context) {
        let (term, (last, next)) = (lane.group.term(), self.proposed_marks);
        let knows_all = covered.term == term && (last.term != term || last.index <= covered.index);
        if !lane.group.is_leader()
            || !knows_all
            || self.partitions.is_empty()
            || !context.is_due(next)
        {
            return;
        }
        let marks = self.partitions.iter().map(|(&partition, fed)| {
            let current = &self.marks[partition.index()];
            (
                partition,
                fed.reports
                    .mark(current, context)
                    .map_or(current.clone(), |new| new.union(current)),
            )
        });
        lane.append(&LaneEntry::Marks(marks.collect()), context);
        self.proposed_marks = (lane.group.log().last(), context.now + marks_interval(context));
    }

    /// Takes in the marks, of any lanes, that an epoch holds.
    pub fn apply_marks(
        &mut self,
        epoch: Epoch,
        marks: Vec<(PartitionId, Mark)>,
        context: &mut Context,
    ) {
        for (partition, mark) in marks {
            // A deputy repeats the marks that it knows, and its ward may have written newer ones
            // meanwhile. The newer ones must stay in force, and must stay in the log.
            if !mark.includes(&self.marks[partition.index()]) {
                context.counters.count(Event::StaleMarkIgnored);
                continue;
            }
            if let Some(fed) = self.partitions.get_mut(&partition) {
                fed.shelf.trim(mark.through);
                fed.marked_in = epoch;
            }
            self.marks[partition.index()] = mark;
        }
    }

    /// The epoch up to which this lane's partitions can do without the log. The newest marks stay in
    /// it, for a sequencer that restarts.
    pub fn releasable(&self, assembled: Epoch) -> Epoch {
        let partitions = self.partitions.iter();
        let released = partitions.map(|(&id, fed)| self.released_by(id).min(fed.marked_in.back(1)));
        released.min().unwrap_or(assembled)
    }

    /// The replicas of a partition that subscribe here.
    pub fn subscribers(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let subscribers =
            self.partitions.get(&partition).into_iter().flat_map(|fed| &fed.subscribers);
        subscribers.flatten().map(|subscriber| subscriber.node)
    }

    /// Each partition whose best subscriber is in trouble.
    pub fn troubles(&self, now: Time) -> Vec<(PartitionId, Trouble)> {
        let troubled = self.partitions.iter().filter_map(|(&partition, fed)| {
            let troubles =
                fed.subscribers.iter().flatten().map(|subscriber| subscriber.trouble(now));
            let best = Trouble::mildest(troubles.collect::<Option<Vec<_>>>()?.into_iter());
            Some((partition, best.clone()))
        });
        troubled.collect()
    }

    /// Whether some replica has slices that it has not acknowledged.
    pub fn is_busy(&self) -> bool {
        self.partitions
            .values()
            .flat_map(|fed| &fed.subscribers)
            .flatten()
            .any(Subscriber::owes_ack)
    }

    /// Sends what has been assembled. `head` is the newest epoch, if this sequencer is in touch.
    pub fn feed(
        &mut self,
        chain: &Chain,
        assembled: Epoch,
        head: Option<Epoch>,
        context: &mut Context,
    ) {
        let send_marks = context.now >= self.next_marks;
        if send_marks {
            self.next_marks = context.now + marks_interval(context);
        }
        for fed in self.partitions.values_mut() {
            for seat in &mut fed.subscribers {
                seat.take_if(|subscriber| subscriber.has_lapsed(context.now));
                let Some(subscriber) = seat else { continue };
                subscriber.feed(&fed.shelf, chain, assembled, head, context);
                if send_marks {
                    context.send(subscriber.node, Down::Marks(self.marks.clone()));
                }
            }
        }
    }

    /// Writes the next entry of a stash, if this sequencer leads and a partition needs one. No
    /// earlier stash may be missing from the shelf: see `Assembler::has_recovered_skipped`.
    pub fn stash(&mut self, lane: &mut Lane, assembled: Epoch, context: &mut Context) {
        let term = lane.group.term();
        let released = self.pass.as_ref().map(|pass| self.released_by(pass.partition));
        self.pass.take_if(|pass| pass.term != term || released >= Some(pass.through));
        if !lane.group.is_leader() {
            return;
        }
        if self.pass.is_none() {
            let overdue = assembled.back(STASH_AFTER_WINDOWS * context.settings.replay_epochs);
            let laggard =
                self.partitions.iter().min_by_key(|&(&partition, _)| self.released_by(partition));
            let laggard = laggard.filter(|&(&partition, _)| self.released_by(partition) < overdue);
            self.pass =
                laggard.map(|(&partition, fed)| fed.shelf.start_pass(partition, assembled, term));
        }
        if let Some(stash) = self.pass.as_mut().and_then(|pass| pass.next_entry(context)) {
            context.counters.count(Event::Stashed);
            lane.append(&LaneEntry::Stash(stash), context);
        }
    }

    fn released_by(&self, partition: PartitionId) -> Epoch {
        self.marks[partition.index()].through.max(self.partitions[&partition].shelf.stashed())
    }

    fn fed(&mut self, partition: PartitionId) -> &mut Fed {
        self.partitions.get_mut(&partition).expect("assembled for this lane")
    }
}

fn marks_interval(context: &Context) -> Duration {
    MARKS_INTERVAL.min(context.settings.checkpoint_interval)
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LogTime, Settings, Topology};

    use super::*;

    const WARD: LaneId = LaneId(0);
    const DEPUTY: LaneId = LaneId(1);
    const PARTITION: PartitionId = PartitionId(0);

    fn feeder_of_the_ward() -> (Feeder, Context) {
        let (me, topology) =
            (NodeId::Sequencer(WARD, Zone(0)), Topology { partitions: 1, lanes: 2 });
        let context = Context::new(me, topology, Settings::default(), 1, Time::default());
        (Feeder::new(WARD, &context), context)
    }

    /// One of the two entries of a pass over epochs 1 and 2, with the slice of that epoch.
    fn stash_entry(epoch: u64) -> Stash {
        let slice = Slice {
            epoch: Epoch(epoch),
            time: LogTime::default(),
            lends: Default::default(),
            hosted: Default::default(),
            crossing: 0,
            locals: Vec::new(),
        };
        let (after, through, first, last) = (Epoch(0), Epoch(50), epoch == 1, epoch == 2);
        Stash { partition: PARTITION, after, through, first, last, slices: vec![slice] }
    }

    #[test]
    fn a_stale_mark_from_the_deputy_neither_replaces_the_newest_nor_releases_its_epoch() {
        let (mut feeder, mut context) = feeder_of_the_ward();
        let mark = |through| vec![(PARTITION, Mark { through: Epoch(through), open: Vec::new() })];
        feeder.apply_marks(Epoch(20), mark(10), &mut context);
        feeder.apply_marks(Epoch(30), mark(5), &mut context);
        assert_eq!(feeder.releasable(Epoch(60)), Epoch(10));

        // A stash frees the log up to epoch 50, but a restart still needs the mark in epoch 20.
        let stash = [1, 2].map(|epoch| (DEPUTY, stash_entry(epoch)));
        feeder.shelve(Vec::new(), stash.into(), &mut context);
        assert_eq!(feeder.releasable(Epoch(60)), Epoch(19));
        feeder.apply_marks(Epoch(55), mark(10), &mut context);
        assert_eq!(feeder.releasable(Epoch(60)), Epoch(50));
    }

    #[test]
    fn passes_that_a_lane_and_its_deputy_write_at_the_same_time_do_not_mix() {
        let (mut feeder, mut context) = feeder_of_the_ward();
        feeder.restart_after(Epoch(40));
        let entries = [(WARD, 1), (DEPUTY, 1), (WARD, 2)];
        let entries = entries.map(|(writer, epoch)| match writer {
            WARD => (writer, stash_entry(epoch)),
            _ => (writer, Stash { slices: Vec::new(), ..stash_entry(epoch) }),
        });
        feeder.shelve(Vec::new(), entries.into(), &mut context);
        let restored = feeder.fed(PARTITION).shelf.since(Epoch(0)).map(|slice| slice.epoch.0);
        assert_eq!(restored.collect::<Vec<_>>(), [1, 2]);
    }
}

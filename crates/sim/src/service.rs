//! The demand for service while a minority is faulty, after that, and while a partition is down.
//!
//! The storm shows that no answer is wrong, and settling shows that the cluster comes back. A
//! cluster that stood still whenever any node was down would pass both. So a seed with
//! production-sized limits ends with one more fault, which leaves every group a connected, healthy
//! majority. Once the others have had time to take over, every healthy sequencer owes an outcome to
//! *every* request, within [`TIMEOUT_US`]. Nothing in the design excuses a miss, so the share is
//! 100%.
//!
//! The fault is chosen so that none of the stops that `docs/guarantees.md` admits can apply:
//!
//! | Admitted stop | Why it does not apply |
//! |---|---|
//! | a majority has rebooted, or a member has lost its data | the cluster has settled, and no healthy node restarts |
//! | a whole lane or partition is down, or keys are stuck behind one | a group loses one member at most |
//! | a lane loses its majority in the instant after an epoch | the same |
//! | one lane cannot reach another | only the links of faulty nodes are cut |
//! | memory or a row changes silently | a seed whose damage may still be hidden is not judged |
//! | callers share keys | each request that is judged has keys of its own |
//!
//! Most of the requests are small writes. A few are heavy, because admission treats those apart,
//! and some of those wait out the fault. Once the fault is over, every sequencer owes service
//! again.
//!
//! With three lanes or more, a lane then fails or is cut off, and the lanes that this does not concern
//! owe service on their own partitions.
//!
//! Last, a whole partition stops just as large requests that name it are sent. They wait for it,
//! and would take more than the other partitions' memory for tasks and for row sets. Requests for
//! other keys on the healthy partitions are owed an outcome all the same.

use lockstep_model::{
    Blob, NodeId, PartitionId, Tenant, Zone,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use tracing::info;

use crate::{
    MS, Micros, SECOND, Seen,
    machine::Damage,
    nemesis::LaneFault,
    workload::update,
    world::{Event, World, group_of},
};

/// Election timeouts back off after a storm, and that takes this long to drain away entirely.
const REST_US: Micros = 22 * SECOND;
/// An idle group slows its timers, so the requests begin this long before the fault.
const WARM_UP_US: Micros = 300 * MS;
/// How long requests are judged for, after the takeover.
const JUDGED_US: Micros = 1500 * MS;
const REQUEST_GAP_US: Micros = 10 * MS;
/// A request across partitions makes at most twelve hops if it is misrouted, and waits for two syncs, two loads and two
/// epochs. With the slowest links, disks and epochs that a seed draws, that is about 120 ms. The
/// timeout is too short to hide a gateway's resend, which comes after 500 ms.
const TIMEOUT_US: Micros = 400 * MS;
/// Each sequencer gets one heavy write in this time, so the one before has been answered.
const HEAVY_GAP_US: Micros = TIMEOUT_US + 100 * MS;
/// Divided by the number of lanes, as a token's share is. A write then takes a sequencer's part of
/// that share about twice over.
const HEAVY_KEYS: u64 = 256;
/// The heavy writes have a token of their own, and each large request has one of the later ones. So
/// none is throttled for what the seed's own load has sent.
const HEAVY_TENANT: Tenant = Tenant(100);

/// The shares of a seed that owes service. Unlike the others, these cause no refusal when they are
/// small, and production's would take hundreds of megabytes to fill.
pub const INBOX_BYTES: usize = 256 << 10;
pub const TASK_BYTES: usize = 512 << 10;
/// The size of each of the large requests. Together they take twice the share for tasks.
const LARGE_BYTES: usize = 128 << 10;
const LARGE_REQUESTS: usize = 2 * TASK_BYTES / LARGE_BYTES;

/// A request that is owed an outcome, with its sequencer and its time.
type Owed = (SubmissionId, NodeId, Micros);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    Isolation,
    Deaf,
    Mute,
}

impl World {
    /// Makes a minority of a settled cluster faulty, and demands service from the rest.
    ///
    /// # Panics
    /// If a request that is owed an outcome does not get one in time.
    pub(crate) fn demand_service(&mut self) {
        self.run_for(REST_US);
        let hidden = self.machines.iter().any(|machine| machine.damage == Some(Damage::Hidden));
        if hidden {
            return;
        }
        let everyone: Vec<_> = self.scenario.topology.sequencers().collect();
        let anywhere: Vec<_> = self.scenario.topology.all_partitions().collect();
        self.send_owed(&everyone, &anywhere, WARM_UP_US);

        // These are on their way as the fault begins.
        everyone.iter().for_each(|&via| _ = self.send_heavy(via, &anywhere));
        self.run_for(2 * self.scenario.turn_us);
        let takeover_us = self.takeover_us();
        let faulty = self.any_minority();
        let faults: Vec<_> = (faulty.iter())
            .map(|&node| (node, self.afflict(node, takeover_us + JUDGED_US + 2 * TIMEOUT_US)))
            .collect();
        info!("at {} ms, service is demanded despite {faults:?}", self.now / MS);
        let healthy: Vec<_> = everyone.iter().copied().filter(|it| !faulty.contains(it)).collect();
        let situation = format!("only a minority was faulty: {faults:?}");
        self.judge(&healthy, &anywhere, Seen::ServedDespiteMinority, &situation);

        self.run_for(TIMEOUT_US);
        self.demand_serving();
        let situation = format!("these faults were over: {faults:?}");
        self.judge(&everyone, &anywhere, Seen::ServedAfterFault, &situation);
        if self.scenario.topology.lanes > 2 {
            self.demand_service_beside_faulty_lane();
        }
        if anywhere.len() > 1 {
            self.demand_service_beside_dead_partition(&everyone, anywhere);
        }
        self.settle();
    }

    /// The epoch log keeps its majority without any one of three lanes or more.
    fn demand_service_beside_faulty_lane(&mut self) {
        let topology = self.scenario.topology;
        let lane = self.dice.pick(&Vec::from_iter(topology.all_lanes()));
        let fault = self.any_lane_fault(lane);
        let is_concerned =
            |it| it == lane || matches!(fault, LaneFault::CutFrom(other) if it == other);
        let healthy = Vec::from_iter(topology.all_lanes().filter(|&it| !is_concerned(it)));
        let on = Vec::from_iter(healthy.iter().flat_map(|&it| topology.fed_by(it)));
        let via = healthy.iter().flat_map(|&it| Zone::ALL.map(|zone| NodeId::Sequencer(it, zone)));
        if on.is_empty() {
            return;
        }

        // The lane has entries under way as the fault begins, and gets more afterwards.
        let members = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone));
        self.send_owed(&members, &on, WARM_UP_US);
        let span_us = WARM_UP_US + self.takeover_us() + JUDGED_US + 2 * TIMEOUT_US;
        match fault {
            LaneFault::AllCrash | LaneFault::TwoCrash(_) => {
                let is_spared =
                    |it: &NodeId| matches!(fault, LaneFault::TwoCrash(zone) if it.zone() == zone);
                let crashed = members.into_iter().filter(|it| !is_spared(it));
                crashed.for_each(|node| self.inflict(Fault::Crash, node, span_us));
            }
            _ => self.strike_lane(lane, fault, span_us),
        }
        self.send_owed(&members, &on, WARM_UP_US);
        info!(
            "at {} ms, service is demanded beside lane {lane}, which has {fault:?}",
            self.now / MS
        );
        let situation = format!("they did not concern lane {lane}, which had {fault:?}");
        self.judge(&Vec::from_iter(via), &on, Seen::ServedBesideFaultyLane, &situation);
        self.run_for(TIMEOUT_US);
        self.demand_serving();
    }

    fn demand_service_beside_dead_partition(&mut self, via: &[NodeId], mut all: Vec<PartitionId>) {
        all.sort_by_cached_key(|_| self.dice.any());
        let (dead, healthy) = (all[0], &all[1..]);
        // With one healthy partition, the reads borrow only from the dead one.
        let (host, lender) = (healthy[0], healthy[healthy.len() - 1]);
        let value = || vec![b'v'; LARGE_BYTES].into();
        let mut large = Vec::new();
        for number in 0..LARGE_REQUESTS {
            let key = |name: &str, on| -> Blob {
                self.tag_on(on, &format!("large{number}{name}")).into()
            };
            let stored = Mutation::Put(key("a", lender), value());
            let read = [("a", lender), ("b", dead), ("c", host), ("d", host), ("e", host)];
            let accesses = read.map(|(name, on)| Access::read(key(name, on))).into();
            let adds = [("f", dead), ("g", host), ("h", host)];
            let adds = adds.map(|(name, on)| Mutation::Add(key(name, on), 1));
            let write = [&adds[..], &[Mutation::Put(key("i", host), value())]].concat();
            large.extend([Draft { id: None, accesses, op: Op::Read }, update(write)]);
            self.demand_commits(vec![(via[0], update(vec![stored]))]);
        }

        let span_us = self.takeover_us() + JUDGED_US + 2 * TIMEOUT_US;
        let fault = self.dice.pick(&[Fault::Crash, Fault::Pause, Fault::Isolation]);
        for zone in Zone::ALL {
            self.inflict(fault, NodeId::Replica(dead, zone), span_us);
        }
        for ((draft, &via), number) in large.into_iter().zip(via.iter().cycle()).zip(1..) {
            let txn = self.seal(draft);
            self.submit_as(Tenant(HEAVY_TENANT.0 + number), via, &txn, Wait::Outcome, 2 * span_us);
        }
        let situation = format!("they did not name partition {dead}, which had a {fault:?}");
        info!("at {} ms, service is demanded beside partition {dead}", self.now / MS);
        self.judge(via, healthy, Seen::ServedBesideDeadPartition, &situation);
    }

    /// Allows time for a takeover, and then demands an outcome for every request.
    fn judge(&mut self, via: &[NodeId], on: &[PartitionId], seen: Seen, situation: &str) {
        self.send_owed(via, on, self.takeover_us());
        let mut owed = Vec::new();
        for _ in 0..JUDGED_US / HEAVY_GAP_US {
            owed.extend(via.iter().map(|&via| self.send_heavy(via, on)));
            owed.extend(self.send_owed(via, on, HEAVY_GAP_US));
        }
        self.run_for(TIMEOUT_US);

        let is_served = |id| matches!(self.answer(id), Some(Answer::Decided(..)));
        let missed: Vec<_> = owed.iter().filter(|&&(id, ..)| !is_served(id)).collect();
        if let Some(&&(id, via, sent)) = missed.first() {
            panic!(
                "{} of {} requests had no outcome in time, though {situation}. The first was sent \
                 to {via} at {} ms, and got {:?}\n{}",
                missed.len(),
                owed.len(),
                sent / MS,
                self.answer(id),
                self.describe()
            );
        }
        self.tally.seen[seen] += owed.len() as u64;
    }

    /// The time in which the design replaces any minority. The follower that is last in rank
    /// campaigns after 7/3 election timeouts, and one election may fail. A gateway then resends
    /// after 500 ms at most, which also covers a replica's change of dispatcher, after 220 ms.
    /// Clocks run up to a fifth slow.
    fn takeover_us(&self) -> Micros {
        let election_us = self.scenario.settings.election_timeout.as_micros() as Micros * 7 / 3;
        (2 * election_us + 500 * MS) * 5 / 4
    }

    /// One node, which is often a leader; or a zone; or as many nodes as the groups can spare.
    fn any_minority(&mut self) -> Vec<NodeId> {
        let mut faulty = vec![self.any_victim()];
        let mut candidates: Vec<_> = self.scenario.topology.nodes().collect();
        match self.dice.between(0, 2) {
            0 => candidates.clear(),
            1 => candidates.retain(|node| node.zone() == faulty[0].zone()),
            _ => candidates.sort_by_cached_key(|_| self.dice.any()),
        }
        for node in candidates {
            let can_spare = |group: &[NodeId]| {
                let lost = group.iter().filter(|member| faulty.contains(member)).count();
                !group.contains(&node) || lost < group.len() / 2
            };
            if can_spare(&group_of(node)) && can_spare(&self.epoch_members) {
                faulty.push(node);
            }
        }
        faulty
    }

    fn afflict(&mut self, node: NodeId, span_us: Micros) -> Fault {
        let faults = [Fault::Crash, Fault::Pause, Fault::Isolation, Fault::Deaf, Fault::Mute];
        let fault = self.dice.pick(&faults);
        self.inflict(fault, node, span_us);
        fault
    }

    fn inflict(&mut self, fault: Fault, node: NodeId, span_us: Micros) {
        let everyone = self.scenario.topology.nodes();
        match fault {
            Fault::Crash => {
                // A healed world would restart the node at once.
                self.crash(node, span_us);
                self.machine_mut(node).down_until = self.now + span_us;
                self.after(span_us, Event::Start(node));
            }
            Fault::Pause => self.pause(node, span_us),
            Fault::Isolation => self.isolate(node, span_us),
            Fault::Deaf => everyone.for_each(|other| self.cut(other, node, span_us)),
            Fault::Mute => everyone.for_each(|other| self.cut(node, other, span_us)),
        }
    }

    /// Sends small writes to the sequencers in turn.
    fn send_owed(&mut self, via: &[NodeId], on: &[PartitionId], span_us: Micros) -> Vec<Owed> {
        let turns = via.iter().cycle().take(span_us.div_ceil(REQUEST_GAP_US) as usize);
        let send = |&via| {
            let (sent, keys) = (self.now, self.dice.between(1, 3));
            let draft = self.fresh_write(&format!("owed{sent}"), keys, on);
            let txn = self.seal(draft);
            let submission_id = self.submit(via, &txn, Wait::Outcome, TIMEOUT_US);
            self.run_for(REQUEST_GAP_US);
            (submission_id, via, sent)
        };
        turns.map(send).collect()
    }

    fn send_heavy(&mut self, via: NodeId, on: &[PartitionId]) -> Owed {
        let keys = HEAVY_KEYS / u64::from(self.scenario.topology.lanes);
        let draft = self.fresh_write(&format!("heavy{}{via}", self.now), keys, on);
        let txn = self.seal(draft);
        (self.submit_as(HEAVY_TENANT, via, &txn, Wait::Outcome, TIMEOUT_US), via, self.now)
    }

    /// A write under up to three new tags, with an id under a fourth, all on these partitions.
    fn fresh_write(&mut self, name: &str, keys: u64, on: &[PartitionId]) -> Draft {
        let [id, tags @ ..] = [0, 1, 2, 3].map(|number| {
            let partition = self.dice.pick(on);
            self.tag_on(partition, &format!("{name}.{number}"))
        });
        // Further keys are deleted, which weighs as much. Thousands of new rows would outlast the
        // time that a state transfer is given, in a seed that copies one row at a time.
        let write = |(number, tag)| match format!("{tag}{number}").into() {
            key if number < 3 => Mutation::Add(key, 1),
            key => Mutation::Delete(key),
        };
        let mutations = (0..keys).zip(tags.iter().cycle()).map(write).collect();
        Draft { id: Some(id.into()), ..update(mutations) }
    }

    /// A tag of that partition, with its braces, that starts with `name`.
    pub fn tag_on(&self, partition: PartitionId, name: &str) -> String {
        let mut tags = (0..).map(|number| format!("{{{name}-{number}}}"));
        let is_there =
            |tag: &String| self.config().placement.partition_of(tag.as_bytes()) == partition;
        tags.find(is_there).expect("every partition has tags")
    }
}

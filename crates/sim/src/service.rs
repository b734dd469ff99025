//! The demand for service while a minority is faulty.
//!
//! The storm shows that no answer is wrong, and settling shows that the cluster comes back. A
//! cluster that stood still whenever any node was down would pass both. So a seed with
//! production-sized limits ends with one more fault, which leaves every group a connected, healthy
//! majority. Once the others have had time to take over, every healthy sequencer owes an outcome to
//! *every* request, within [`TIMEOUT_US`]. Nothing in the design excuses a miss, so the share is 100%.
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

use lockstep_model::{
    NodeId,
    txn::{Draft, Mutation},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use tracing::info;

use crate::{
    MS, Micros, SECOND, Seen,
    machine::Damage,
    workload::update,
    world::{World, group_of},
};

/// Election timeouts back off after a storm, and that takes this long to drain away entirely.
const REST_US: Micros = 22 * SECOND;
/// An idle group slows its timers, so the requests begin this long before the fault.
const WARM_UP_US: Micros = 300 * MS;
/// How long requests are judged for, after the takeover.
const JUDGED_US: Micros = 1500 * MS;
const REQUEST_GAP_US: Micros = 10 * MS;
/// A request across partitions makes twelve hops, and waits for two syncs, two loads and two
/// epochs. With the slowest links, disks and epochs that a seed draws, that is about 120 ms. The
/// timeout is too short to hide a gateway's resend, which comes after 500 ms.
const TIMEOUT_US: Micros = 400 * MS;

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
        self.send_owed(&everyone, WARM_UP_US);

        let takeover_us = self.takeover_us();
        let faulty = self.any_minority();
        let faults: Vec<_> = (faulty.iter())
            .map(|&node| (node, self.afflict(node, takeover_us + JUDGED_US + 2 * TIMEOUT_US)))
            .collect();
        info!("at {} ms, service is demanded despite {faults:?}", self.now / MS);
        let healthy: Vec<_> = everyone.into_iter().filter(|node| !faulty.contains(node)).collect();
        self.send_owed(&healthy, takeover_us);
        let owed = self.send_owed(&healthy, JUDGED_US);
        self.run_for(TIMEOUT_US);

        let is_served = |id| matches!(self.answer(id), Some(Answer::Decided(..)));
        let missed: Vec<_> = owed.iter().filter(|&&(id, ..)| !is_served(id)).collect();
        if let Some(&&(id, via, sent)) = missed.first() {
            panic!(
                "{} of {} requests had no outcome in time, though only a minority was faulty: \
                 {faults:?}. The first was sent to {via} at {} ms, and got {:?}\n{}",
                missed.len(),
                owed.len(),
                sent / MS,
                self.answer(id),
                self.describe()
            );
        }
        self.tally.seen[Seen::ServedDespiteMinority] += owed.len() as u64;
        self.settle();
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
        let (fault, everyone) = (self.dice.pick(&faults), self.scenario.topology.nodes());
        match fault {
            Fault::Crash => {
                // A healed world would restart the node at once.
                self.crash(node, span_us);
                self.machine_mut(node).down_until = self.now + span_us;
            }
            Fault::Pause => self.pause(node, span_us),
            Fault::Isolation => self.isolate(node, span_us),
            Fault::Deaf => everyone.for_each(|other| self.cut(other, node, span_us)),
            Fault::Mute => everyone.for_each(|other| self.cut(node, other, span_us)),
        }
        fault
    }

    /// Sends writes to the sequencers in turn, and returns each with its sequencer and its time.
    fn send_owed(
        &mut self,
        sequencers: &[NodeId],
        span_us: Micros,
    ) -> Vec<(SubmissionId, NodeId, Micros)> {
        let turns = sequencers.iter().cycle().take(span_us.div_ceil(REQUEST_GAP_US) as usize);
        let send = |&via| {
            let sent = self.now;
            let add = |tag| Mutation::Add(format!("{{owed{sent}.{tag}}}").into(), 1);
            let write = update((0..self.dice.between(1, 3)).map(add).collect());
            let txn = self.seal(Draft { id: Some(format!("owed{sent}").into()), ..write });
            let submission_id = self.submit(via, &txn, Wait::Outcome, TIMEOUT_US);
            self.run_for(REQUEST_GAP_US);
            (submission_id, via, sent)
        };
        turns.map(send).collect()
    }
}

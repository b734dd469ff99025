//! Checks the stage times that sequencers report for their sampled requests, and keeps them for
//! stories to look at.

use std::collections::BTreeMap;

use lockstep_model::{NodeId, Time, stages::StageTimes};
use lockstep_sequencer::{Effects, SubmissionId};

use crate::{Micros, World, machine::Input};

#[derive(Default)]
pub struct StageLog {
    /// When each unanswered submission was handed to its sequencer, by that sequencer's clock.
    submitted: BTreeMap<SubmissionId, Time>,
    sampled: Vec<StageTimes>,
}

impl World {
    /// The stage times that have been reported since the last call.
    pub fn take_stage_times(&mut self) -> Vec<StageTimes> {
        std::mem::take(&mut self.stage_log.sampled)
    }

    /// Each message on this link takes 5 to 150 ms longer.
    pub fn slow_link(&mut self, from: NodeId, to: NodeId, span_us: Micros) {
        let (from, to) = (self.index(from), self.index(to));
        self.network.link(from, to).slow_until = self.now + span_us;
    }

    /// Each read and each sync of this node's disk takes 2 to 400 ms.
    pub fn slow_disk(&mut self, node: NodeId, span_us: Micros) {
        self.machine_mut(node).disk_slow_until = self.now + span_us;
    }

    /// The replica's store still reads, but finishes no write.
    pub fn hang_checkpoints(&mut self, node: NodeId, span_us: Micros) {
        self.machine_mut(node).checkpoints_hang_until = self.now + span_us;
    }

    /// Call it as a sequencer's turn begins.
    pub(crate) fn note_submissions(&mut self, node: NodeId) {
        let index = self.index(node);
        let process = self.machines[index].process.as_ref().expect("it has a turn");
        for input in &process.inbox {
            if let Input::Submit(submission_id, ..) = input {
                self.stage_log.submitted.insert(*submission_id, process.clock.read(self.now));
            }
        }
    }

    /// A request's stages must come with its answer, and add up to its wait at the sequencer.
    pub(crate) fn check_stages(&mut self, node: NodeId, time: Time, effects: &Effects) {
        let StageLog { submitted, sampled } = &mut self.stage_log;
        for (id, times) in &effects.stage_times {
            let is_answered = effects.answers.iter().any(|(answered, _)| answered == id);
            assert!(is_answered, "{node} timed {id:?} without answering it");
            assert_eq!(times.total(), time - submitted[id], "{node} timed {id:?} as {times:?}");
            sampled.push(*times);
        }
        effects.answers.iter().for_each(|(answered, _)| _ = submitted.remove(answered));
    }
}

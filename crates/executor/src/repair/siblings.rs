//! What a replica's siblings have lately said of their progress and of their [archives](super::archive).

use std::collections::BTreeMap;

use lockstep_model::{Epoch, NodeId, Time, message::Watermark, tuning::ExecutorTuning};
use smallvec::SmallVec;

#[derive(Default)]
pub struct Siblings {
    /// What each can do without, and when it said so.
    progress: BTreeMap<NodeId, (Watermark, Time)>,
    /// The last epoch that each one's archive may lack inputs for, and when it last had an archive.
    archives: BTreeMap<NodeId, (Epoch, Time)>,
    /// When each last said that it serves, unless it has said otherwise since, and whether it was active.
    serving: BTreeMap<NodeId, (Time, bool)>,
}

impl Siblings {
    pub fn hear(
        &mut self,
        from: NodeId,
        done: Watermark,
        archived_after: Option<Epoch>,
        now: Time,
    ) {
        self.progress.insert(from, (done, now));
        if let Some(after) = archived_after {
            let (dropped, heard) = self.archives.entry(from).or_default();
            (*dropped, *heard) = (after.max(*dropped), now);
        }
    }

    pub fn hear_serving(&mut self, from: NodeId, is_serving: bool, is_active: bool, now: Time) {
        match is_serving {
            true => self.serving.insert(from, (now, is_active)),
            false => self.serving.remove(&from),
        };
    }

    pub fn has_one_serving(&self, now: Time, tuning: &ExecutorTuning) -> bool {
        self.count_serving(now, tuning) > 0
    }

    /// Whether a sibling that serves has finished all the tasks of an epoch.
    pub fn has_one_past(&self, epoch: Epoch, now: Time, tuning: &ExecutorTuning) -> bool {
        self.progress
            .iter()
            .any(|(it, (done, _))| done.covers(epoch) && self.serves(it, now, tuning))
    }

    pub fn count_serving(&self, now: Time, tuning: &ExecutorTuning) -> usize {
        self.serving.keys().filter(|it| self.serves(it, now, tuning)).count()
    }

    fn serves(&self, sibling: &NodeId, now: Time, tuning: &ExecutorTuning) -> bool {
        self.serving.get(sibling).is_some_and(|&(at, _)| now - at < 2 * tuning.hash_interval)
    }

    /// Notes that a sibling's archive lacks an input of this epoch, whatever it says later.
    pub fn lacks(&mut self, sibling: NodeId, epoch: Epoch) {
        self.archives.entry(sibling).and_modify(|(dropped, _)| *dropped = epoch.max(*dropped));
    }

    /// What the siblings that may still come back without a restart can do without.
    pub fn progress(&self, now: Time, tuning: &ExecutorTuning) -> impl Iterator<Item = &Watermark> {
        let live = self.progress.values().filter(move |(_, at)| now - *at < tuning.archive_lease);
        live.map(|(done, _)| done)
    }

    /// The sibling to ask for inputs of an epoch in this attempt, if any has archived them.
    pub fn archivist(
        &self,
        epoch: Epoch,
        attempt: u32,
        now: Time,
        tuning: &ExecutorTuning,
    ) -> Option<NodeId> {
        self.choose(self.archivists(epoch, now, tuning), epoch, attempt)
    }

    /// The same among those that serve. One that replays too would seldom have them yet.
    pub fn serving_archivist(
        &self,
        epoch: Epoch,
        attempt: u32,
        now: Time,
        tuning: &ExecutorTuning,
    ) -> Option<NodeId> {
        let all = self.archivists(epoch, now, tuning);
        self.choose(all.filter(|it| self.serves(it, now, tuning)), epoch, attempt)
    }

    fn archivists(
        &self,
        epoch: Epoch,
        now: Time,
        tuning: &ExecutorTuning,
    ) -> impl Iterator<Item = NodeId> {
        let has_it = move |(_, (dropped, heard)): &(_, &(Epoch, Time))| {
            *dropped < epoch && now - *heard < tuning.archivist_timeout
        };
        self.archives.iter().filter(has_it).map(|(&sibling, _)| sibling)
    }

    /// Callers wait for an active sibling, so it comes first only for inputs that are too new for the other.
    fn choose(
        &self,
        siblings: impl Iterator<Item = NodeId>,
        epoch: Epoch,
        attempt: u32,
    ) -> Option<NodeId> {
        let mut siblings = SmallVec::<[_; 2]>::from_iter(siblings);
        siblings.sort_by_key(|sibling| {
            let is_active = self.serving.get(sibling).is_some_and(|&(_, it)| it);
            match self.progress[sibling].0.through >= epoch {
                true => (false, is_active),
                false => (true, !is_active),
            }
        });
        siblings.get(attempt as usize % siblings.len().max(1)).copied()
    }
}

//! What a replica's siblings have lately said of their progress and of their [archives](super::archive).

use std::collections::BTreeMap;

use lockstep_model::{Epoch, NodeId, Time, message::Watermark, tuning::ExecutorTuning};

#[derive(Default)]
pub struct Siblings {
    /// What each can do without, and when it said so.
    progress: BTreeMap<NodeId, (Watermark, Time)>,
    /// The last epoch that each one's archive may lack inputs for, and when it last had an archive.
    archives: BTreeMap<NodeId, (Epoch, Time)>,
    /// When each last said that it serves, unless it has said otherwise since.
    serving: BTreeMap<NodeId, Time>,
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

    pub fn hear_serving(&mut self, from: NodeId, is_serving: bool, now: Time) {
        match is_serving {
            true => self.serving.insert(from, now),
            false => self.serving.remove(&from),
        };
    }

    pub fn has_one_serving(&self, now: Time, tuning: &ExecutorTuning) -> bool {
        self.count_serving(now, tuning) > 0
    }

    pub fn count_serving(&self, now: Time, tuning: &ExecutorTuning) -> usize {
        self.serving.values().filter(|&&at| now - at < 2 * tuning.hash_interval).count()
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
        let has_it = |(_, (dropped, heard)): &(_, &(Epoch, Time))| {
            *dropped < epoch && now - *heard < tuning.archivist_timeout
        };
        let mut archivists = self.archives.iter().filter(has_it).map(|(&sibling, _)| sibling);
        let first = archivists.next()?;
        Some(archivists.next().filter(|_| attempt % 2 == 1).unwrap_or(first))
    }
}

//! Writes that overlap, whose steps finish in any order, and a power cut or damage at any moment.

use std::{fs, os::unix::fs::FileExt};

use fastrand::Rng;
use tempfile::TempDir;

use super::{
    contents::LOGS,
    tests::{Logs, any_write, open},
    *,
};

/// A store with steps under way.
struct Run {
    dir: TempDir,
    store: LogStore,
    /// The logs after each record.
    history: Vec<Logs>,
    /// By log: for each write that is not acknowledged, its place in the history, and whether it needs a note.
    unacknowledged: [Vec<(usize, bool)>; LOGS],
    /// The last places in the history from which any write, and one that needs a note, was acknowledged.
    acknowledged: usize,
    noted: usize,
    under_way: Vec<Step>,
    finished: Vec<DetachedStep>,
}

impl Run {
    fn on(dir: TempDir) -> Run {
        let (mut store, logs) = open(dir.path()).unwrap();
        (store.segment_bytes, store.capacity_bytes) = (128 << 10, 128 << 10);
        let (unacknowledged, acknowledged, noted, under_way, finished) = Default::default();
        let history = vec![logs];
        Run { dir, store, history, unacknowledged, acknowledged, noted, under_way, finished }
    }

    fn advance(&mut self, rng: &mut Rng) {
        let begins_in_ten = rng.u8(3..8);
        for _ in 0..rng.usize(1..150) {
            if self.store.has_room().unwrap()
                && (self.under_way.is_empty() || rng.u8(..10) < begins_in_ten)
            {
                self.begin(rng);
            } else {
                self.finish(rng);
            }
        }
    }

    fn begin(&mut self, rng: &mut Rng) {
        let (mut logs, mut writes) = (self.history.last().unwrap().clone(), Vec::new());
        for _ in 0..rng.usize(1..3) {
            let mut write = any_write(&logs, rng);
            // Records of one size often end where a torn one did.
            if let Some(entry) = write.entries.first_mut().filter(|_| rng.bool()) {
                entry.data = vec![rng.u8(..); [300, 5000][rng.usize(..2)]].into();
            }
            logs[write.log as usize].apply(&write);
            let place = (self.history.len(), !write.may_be_lost_unseen());
            self.unacknowledged[write.log as usize].push(place);
            writes.push(write);
        }
        self.history.push(logs);
        self.under_way.push(self.store.begin(writes).unwrap());
    }

    fn finish(&mut self, rng: &mut Rng) {
        let bound = if rng.bool() { self.under_way.len() } else { 1 };
        let (step, mut progress) = (self.under_way.remove(rng.usize(..bound)), Progress::default());
        let copy = Step { bytes: step.bytes.clone(), ..step };
        self.finished.push(self.store.detach(copy));
        self.store.finish(self.store.detach(step).run(), &mut progress).unwrap();
        self.under_way.extend(progress.steps);
        for log in progress.logs {
            let (place, is_noted) = self.unacknowledged[log as usize].remove(0);
            self.acknowledged = self.acknowledged.max(place);
            self.noted = self.noted.max(place * usize::from(is_noted));
        }
    }

    /// Each block of each step that is under way is written, spoilt or left as it was.
    fn cut_power(self, rng: &mut Rng) -> (TempDir, Vec<Logs>) {
        let steps = Vec::from_iter(self.under_way.into_iter().map(|it| self.store.detach(it)));
        drop(self.store);
        for DetachedStep(mut step, path) in steps {
            step.bytes.resize(step.bytes.len().next_multiple_of(BLOCK_BYTES), 0);
            let file = File::options().write(true).open(path).unwrap();
            let offsets = (step.offset..).step_by(BLOCK_BYTES);
            for (block, offset) in step.bytes.chunks_mut(BLOCK_BYTES).zip(offsets) {
                match rng.u8(..4) {
                    0 => continue,
                    1 => rng.fill(block),
                    _ => {}
                }
                file.write_all_at(block, offset).unwrap();
            }
        }
        (self.dir, self.history[self.acknowledged..].into())
    }
}

fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

#[test]
fn power_cuts_amid_overlapping_writes_lose_nothing_acknowledged_and_bring_nothing_back() {
    for seed in 0..200 {
        let (rng, mut run) = (&mut Rng::with_seed(seed), Run::on(scratch()));
        for cut in 0..8 {
            run.advance(rng);
            let (dir, allowed) = run.cut_power(rng);
            run = Run::on(dir);
            assert!(allowed.contains(&run.history[0]), "seed {seed}, cut {cut}");
        }
    }
}

#[test]
fn damage_to_the_last_of_overlapping_writes_never_takes_a_vote_or_an_epoch_unseen() {
    let (mut reported, mut harmless) = (0, 0);
    for seed in 0..1000 {
        let (rng, mut run) = (&mut Rng::with_seed(seed), Run::on(scratch()));
        run.advance(rng);
        while seed % 2 == 0 && !run.under_way.is_empty() {
            run.finish(rng);
        }
        let Run { dir, store, history, noted, finished, .. } = run;
        drop(store);
        // The last notes go, and some of the last records.
        for DetachedStep(step, path) in finished.iter().rev().take(rng.usize(1..40)) {
            if (step.segment.is_none() || rng.u8(..8) == 0) && fs::exists(path).unwrap() {
                let file = File::options().write(true).open(path).unwrap();
                file.write_all_at(&vec![0; step.bytes.len()], step.offset).unwrap();
            }
        }
        match open(dir.path()) {
            Ok((_, found)) if history[noted..].contains(&found) => harmless += 1,
            Err(Fault::Corrupt(_)) => reported += 1,
            other => panic!("seed {seed}: {:?}", other.map(|_| "records are lost")),
        }
    }
    assert!(reported > 100 && harmless > 100, "{reported} and {harmless}");
}

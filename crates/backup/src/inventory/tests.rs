//! Targets as replicas leave them that race, or that stop between two writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, executor::block_on, future::ready};
use lockstep_model::{Epoch, LogTime, Zone, log};
use lockstep_portable::{
    Branch, Encoded, Inheritance, Manifest, Place, Progress, Promise, Segment, Shape, SnapshotHead,
    pack,
};
use prost::Message;

use super::{FIRST, Inventory};
use crate::{
    Listing, Pending, Target,
    names::{self, BaseName, Gap, Reached, SegmentName},
    objects::Objects,
};

#[derive(Default)]
struct Memory(Mutex<BTreeMap<String, Bytes>>);

impl Memory {
    fn call<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T,
    ) -> Pending<T> {
        ready(Ok(effect(&mut self.0.lock().unwrap()))).boxed()
    }
}

impl Target for Memory {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        self.call(|all| _ = all.insert(name.into(), contents))
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        self.call(|all| !all.contains_key(name) && all.insert(name.into(), contents).is_none())
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.call(|all| all.get(name).cloned())
    }

    fn list(&self, folder: &str) -> Listing {
        let folder = format!("{folder}/");
        self.call(|all| {
            let within =
                all.keys().filter_map(|it| it.strip_prefix(folder.trim_start_matches('/')));
            let names = BTreeSet::from_iter(within.filter_map(|it| it.split('/').next()));
            names.into_iter().map(String::from).collect()
        })
        .into_stream()
        .boxed()
    }

    fn delete(&self, name: &str) -> Pending<()> {
        self.call(|all| _ = all.remove(name))
    }
}

/// Of one partition.
struct Backup(Objects);

fn progress(sealed: u64, through: u64, wall_ms: u64) -> Progress {
    Progress {
        sealed: Place::of(Epoch(sealed).start()),
        through: Place::of(Epoch(through).start()),
        wall_ms,
        branch: Branch::of(log::Branch { epoch: Epoch(1), lot: 1 }),
        inheritance: Some(Inheritance::default()),
        ..Progress::default()
    }
}

impl Backup {
    /// It has a base of epoch 1, and the changes before epoch 10, which has reached the time 100.
    fn new() -> Backup {
        let backup = Backup(Objects { target: Arc::new(Memory::default()), founding: 1 });
        let shape = Some(Shape { slot_owners: vec![0], partitions: vec![0], lanes: 1 });
        let config = Some(Encoded { shape, ..Encoded::default() });
        let head = SnapshotHead { config, hash_key: vec![0; 32].into(), ..SnapshotHead::default() };
        let time = LogTime::default();
        let base = BaseName { epoch: Epoch(1), partition: FIRST, time, wall_ms: 10, lot: 0 };
        backup.put(&base.manifest(), &Manifest { head: pack(&head), ..Manifest::default() });
        backup.seal(2, 10, 100);
        backup.store(&progress(10, 10, 100));
        backup
    }

    fn put(&self, name: &str, message: &impl Message) {
        block_on(self.0.put(name, message)).unwrap();
    }

    fn seal(&self, from: u64, to: u64, wall_ms: u64) {
        let range = Epoch(from).start()..Epoch(to).start();
        let Progress { branch, inheritance, .. } = progress(to, to, wall_ms);
        let segment = Segment { branch, inheritance, blocks: Vec::new() };
        self.put(&SegmentName { partition: FIRST, range, wall_ms }.path(), &segment);
    }

    fn copy(&self, progress: &Progress) {
        self.put(&Reached::of(FIRST, progress).path(), progress);
    }

    /// As these zones do, up to but not including the progress itself.
    fn mark(&self, zones: &[Zone], progress: Progress) -> Progress {
        let progress = Progress { has_marks: true, ..progress };
        zones.iter().for_each(|&zone| self.put(&names::mark(FIRST, zone), &progress));
        progress
    }

    /// Like a new one, but with marks.
    fn marked() -> Backup {
        let backup = Backup::new();
        backup.store(&backup.mark(&Zone::ALL, progress(10, 10, 100)));
        backup
    }

    fn store(&self, progress: &Progress) {
        self.copy(progress);
        self.put(&names::progress(FIRST), progress);
    }

    fn inventory(&self) -> Inventory {
        block_on(Inventory::load(self.0.clone())).unwrap()
    }

    /// Stores and promises the progress, and deletes what the pruning then would.
    fn promise(&self, progress: Progress) {
        let progress = Progress { first_promise: 1, ..progress };
        self.store(&progress);
        self.put(&names::promise(1), &Promise { progress: vec![progress], ..Promise::default() });
        block_on(self.inventory().delete_spare_copies()).unwrap();
    }

    /// The last that a check would list.
    fn last_ms(&self) -> u64 {
        let mut inventory = self.inventory();
        let span = block_on(inventory.survey(Epoch(0))).unwrap().spans.pop().unwrap();
        *block_on(inventory.with_times(span)).unwrap().wall_ms.end()
    }

    /// Where a check ends, and where a restore does.
    fn ends(&self) -> [u64; 2] {
        let mut inventory = self.inventory();
        let checked = block_on(inventory.last_marked()).unwrap().unwrap();
        [checked.0, block_on(inventory.survey_end()).unwrap().last_epoch().unwrap().0]
    }

    fn epoch_at(&self, wall_ms: u64) -> Option<u64> {
        block_on(self.inventory().at_time(wall_ms)).ok().map(|plan| plan.epoch.0)
    }
}

#[test]
fn a_listed_time_outlasts_a_further_progress_of_a_sibling_that_knew_only_an_earlier_one() {
    let backup = Backup::new();
    backup.store(&progress(10, 20, 200));
    assert_eq!(backup.last_ms(), 199);
    backup.promise(progress(10, 22, 150));
    assert_eq!([199, 200].map(|it| backup.epoch_at(it)), [Some(21), None]);
}

#[test]
fn a_listed_time_outlasts_a_siblings_segment_that_makes_its_own_spare() {
    let backup = Backup::new();
    backup.seal(10, 20, 200);
    assert_eq!(backup.last_ms(), 199);
    backup.seal(10, 22, 150);
    backup.promise(progress(22, 22, 150));
    assert_eq!([199, 200].map(|it| backup.epoch_at(it)), [Some(21), None]);
}

#[test]
fn a_listed_time_outlasts_the_pruning_after_a_gap() {
    let backup = Backup::new();
    backup.copy(&progress(10, 10, 200));
    assert_eq!(backup.last_ms(), 199);
    let gap = Gap { partition: FIRST, from: Epoch(10), to: Epoch(50), time: LogTime::default() };
    backup.put(&gap.path(), &());
    backup.promise(progress(50, 60, 600));
    assert_eq!([199, 200].map(|it| backup.epoch_at(it)), [Some(9), None]);
}

#[test]
fn a_twins_time_says_nothing_of_the_backups_end() {
    let backup = Backup::new();
    let branch = Branch::of(log::Branch { epoch: Epoch(12), lot: 2 });
    backup.copy(&Progress { branch, ..progress(10, 20, 200) });
    backup.store(&progress(10, 22, 150));
    assert_eq!([149, 150].map(|it| backup.epoch_at(it)), [Some(21), None]);
}

#[test]
fn a_copy_that_the_promise_has_passed_in_epochs_and_in_time_is_pruned() {
    let backup = Backup::new();
    backup.promise(progress(20, 20, 200));
    assert_eq!(backup.inventory().reached.len(), 1);
}

#[test]
fn epochs_that_were_left_out_before_an_older_base_arrived_are_no_loss() {
    let backup = Backup::new();
    let is_lost = || block_on(backup.inventory().survey(Epoch(0))).unwrap().loss.is_some();
    let skipped =
        |unneeded_epoch| Progress { unneeded_epoch, first_promise: 1, ..progress(20, 20, 200) };
    backup.store(&skipped(Some(20)));
    assert!(!is_lost());
    backup.store(&skipped(Some(15)));
    assert!(is_lost(), "the later epochs were uploaded");
    backup.store(&skipped(Some(20)));
    backup.put(&names::promise(1), &Promise { first_epoch: 1, ..Promise::default() });
    assert!(is_lost(), "a promised span had begun before them");
}

#[test]
fn whichever_objects_are_lost_or_damaged_a_restore_reaches_what_a_check_has_said_or_fails() {
    let (mut reached, mut failed) = (0, 0);
    for (is_idle, is_damaged) in [(false, false), (false, true), (true, false), (true, true)] {
        // The round's progress has not arrived, or a sibling's late write has set it back.
        let build = || {
            let backup = Backup::marked();
            let round = backup.mark(&[Zone(1)], progress(if is_idle { 10 } else { 20 }, 20, 200));
            if is_idle {
                backup.copy(&round)
            } else {
                backup.seal(10, 20, 200)
            };
            backup
        };
        assert_eq!(build().ends(), [19, 19]);
        let list = |folder| block_on(build().0.list(folder, |it| Some(format!("{folder}/{it}"))));
        let names = ["progress", "reached", "changes/0/0"].map(|it| list(it).unwrap()).concat();
        for lost in 0..1 << names.len() {
            let backup = build();
            for (_, name) in names.iter().enumerate().filter(|(at, _)| lost >> at & 1 == 1) {
                let target = &backup.0.target;
                block_on(if is_damaged {
                    target.put(name, "?".into())
                } else {
                    target.delete(name)
                })
                .unwrap();
            }
            match block_on(backup.inventory().newest()) {
                Ok(plan) if plan.epoch == Epoch(19) => reached += 1,
                Ok(plan) => panic!("it ends at {} without {lost:b} of {names:?}", plan.epoch),
                Err(_) => failed += 1,
            }
        }
    }
    assert!(reached > 4 && failed > 0);
}

#[test]
fn a_late_write_and_a_lost_or_damaged_copy_together_take_no_epoch_back() {
    let idle = progress(10, 20, 200);
    // 0.3.0 stored two copies, and no mark.
    let copies = ["", ".first"].map(|it| Reached(Reached::of(FIRST, &idle).0, it).path());
    for (has_marks, copy) in [(true, 0), (false, 0), (false, 1)] {
        for is_damaged in [false, true] {
            let backup = if has_marks { Backup::marked() } else { Backup::new() };
            backup.copy(&idle);
            match has_marks {
                true => _ = backup.mark(&[Zone(1)], idle.clone()),
                false => backup.put(&copies[1], &idle),
            }
            assert_eq!(backup.ends(), [if has_marks { 19 } else { 9 }, 19]);
            let (target, name) = (&backup.0.target, &copies[copy]);
            block_on(if is_damaged { target.put(name, "?".into()) } else { target.delete(name) })
                .unwrap();
            assert_eq!(block_on(backup.inventory().newest()).unwrap().epoch, Epoch(19));
        }
    }
}

#[test]
fn a_check_does_not_vouch_for_a_round_that_has_no_mark() {
    let (idle, busy) = (Backup::marked(), Backup::marked());
    idle.copy(&progress(10, 20, 200));
    busy.seal(10, 20, 200);
    assert_eq!([idle.ends(), busy.ends()], [[9, 19]; 2]);
    busy.mark(&[Zone(0)], progress(20, 20, 200));
    assert_eq!(busy.ends(), [19, 19]);
}

#[test]
fn of_an_upload_without_marks_a_check_vouches_only_for_the_progress() {
    let backup = Backup::new();
    backup.seal(10, 20, 200);
    backup.copy(&progress(20, 20, 200));
    assert_eq!(backup.ends(), [9, 19]);
    backup.store(&progress(20, 20, 200));
    assert_eq!(backup.ends(), [19, 19]);
}

#[test]
fn a_restore_fails_if_the_bases_after_a_gap_are_lost_together_with_their_promise() {
    let backup = Backup::marked();
    let gap = Gap { partition: FIRST, from: Epoch(10), to: Epoch(50), time: LogTime::default() };
    backup.put(&gap.path(), &());
    backup.promise(backup.mark(&[Zone(0)], progress(50, 60, 600)));
    let end = || block_on(backup.inventory().newest()).ok().map(|plan| plan.epoch);
    assert_eq!(end(), Some(Epoch(9)));
    backup.mark(&[Zone(0)], Progress { based_epoch: 55, ..progress(50, 70, 700) });
    assert_eq!(end(), None);
}

#[test]
fn an_inventory_holds_few_of_the_copies_that_were_never_deleted_and_misses_none() {
    let backup = Backup::new();
    (11..1000).for_each(|through| backup.store(&progress(10, through, 10 * through)));
    let gap = Gap { partition: FIRST, from: Epoch(10), to: Epoch(2000), time: LogTime::default() };
    backup.put(&gap.path(), &());
    (2001..3000).for_each(|through| backup.store(&progress(2000, through, 10 * through)));
    assert!(backup.inventory().reached.len() < 200);
    assert_eq!(backup.ends(), [998, 998]);
}

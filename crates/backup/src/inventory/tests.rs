//! Targets as replicas leave them that race, or that stop between two writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, executor::block_on, future::ready};
use lockstep_model::{Epoch, LogTime, log};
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
        Reached::all_of(FIRST, progress).iter().for_each(|it| self.put(&it.path(), progress));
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
        let checked = block_on(inventory.last_told_twice()).unwrap().unwrap();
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
fn a_late_write_and_a_lost_or_damaged_copy_together_take_no_epoch_back() {
    let idle = progress(10, 20, 200);
    for (copy, is_damaged) in [(0, false), (0, true), (1, false), (1, true)] {
        let backup = Backup::new();
        backup.store(&idle);
        backup.put(&names::progress(FIRST), &progress(10, 10, 100));
        assert_eq!(backup.ends(), [19, 19]);
        let (target, name) = (&backup.0.target, Reached::all_of(FIRST, &idle)[copy].path());
        block_on(if is_damaged { target.put(&name, "?".into()) } else { target.delete(&name) })
            .unwrap();
        assert_eq!(backup.ends()[1], 19);
    }
}

#[test]
fn a_check_does_not_vouch_for_a_round_that_has_stored_only_one_object() {
    let (idle, busy) = (Backup::new(), Backup::new());
    let silence = progress(10, 20, 200);
    idle.put(&Reached::all_of(FIRST, &silence)[0].path(), &silence);
    busy.seal(10, 20, 200);
    assert_eq!([idle.ends(), busy.ends()], [[9, 19]; 2]);
    busy.copy(&progress(20, 20, 200));
    assert_eq!(busy.ends(), [19, 19]);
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

//! Finds damage that no read has met.
//!
//! Most rows are cold, so damage could lie unseen until the siblings' copies were damaged too. A thread therefore reads
//! all tables again and again, slowly, and checks every byte. It reads past the kernel's cache, which would hide what
//! the disk holds, and would lose its hot pages to the scrub.
//!
//! A deleted file can still be read through its descriptor, but only until the process ends. So it is put back at once.

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use lockstep_model::store::Fault;

use super::{
    checker::{Checker, Shape},
    compaction, manifest, parity,
    table::{self, Directory, Source, Table},
    tree::Tree,
    uncached::{READ_BYTES, Uncached},
    writer::Draft,
};
use crate::files::{self, PIECE_BYTES, disk_fault};

/// After each read. That gives 4 MiB a second, or 10 GB in 40 minutes.
const REST: Duration = Duration::from_micros(62_500);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(30);
/// How often to look for deleted files.
const NAMES_INTERVAL: Duration = Duration::from_secs(1);

/// The thread. Dropping this ends it.
pub struct Scrub(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Scrub {
    /// What it finds is left for the next commit to report.
    pub fn start(tree: Arc<Tree>) -> Scrub {
        let (stop, stopped) = mpsc::channel();
        let scrub = move || {
            // On Linux this changes the calling thread alone.
            _ = rustix::process::nice(compaction::NICENESS);
            let report = |result: Result<(), Fault>| result.map_err(|it| tree.damage.set(it));
            let mut looked = Instant::now();
            let mut rest = |time| {
                let busy_since = || tree.scrub_busy_since.lock().expect("no thread has panicked");
                *busy_since() = None;
                let goes_on = stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
                *busy_since() = Some(Instant::now());
                if !goes_on || looked.elapsed() >= NAMES_INTERVAL {
                    _ = report(restore_deleted_files(&tree));
                    if goes_on {
                        parity::make_missing(&tree);
                    }
                    looked = Instant::now();
                }
                goes_on
            };
            let rests = REST_BETWEEN_PASSES.as_secs() / NAMES_INTERVAL.as_secs();
            while (0..rests).all(|_| rest(NAMES_INTERVAL)) {
                _ = report(check_tables(&tree, || rest(REST)));
            }
        };
        let thread = thread::Builder::new().name("scrub".into()).spawn(scrub);
        Scrub(Some((stop, thread.expect("the system has a thread to spare"))))
    }
}

impl Drop for Scrub {
    fn drop(&mut self) {
        let (stop, thread) = self.0.take().expect("it is dropped once");
        drop(stop);
        _ = thread.join();
    }
}

/// Checks the present tables, for as long as `goes_on` says so before each read.
pub fn check_tables(tree: &Tree, mut goes_on: impl FnMut() -> bool) -> Result<(), Fault> {
    // A table that has been merged away must not be kept on the disk.
    let mut tables = Vec::from_iter(tree.current().tables().map(Arc::downgrade));
    // In a fixed order, a replica that often restarts would never get to the last.
    fastrand::shuffle(&mut tables);
    let mut is_stopped = false;
    while !is_stopped && let Some(table) = tables.pop() {
        let is_current = |table: &_| tree.current().tables().any(|it| Arc::ptr_eq(it, table));
        let Some(table) = table.upgrade().filter(is_current) else { continue };
        if is_gone(&table) {
            restore_deleted_files(tree)?;
        }
        let mut goes_on = || {
            is_stopped = is_stopped || !goes_on();
            !is_stopped && is_current(&table)
        };
        check(&table, &mut goes_on)?;
        let path = parity::path_of(&table.path());
        if path.exists() && !is_parity_intact(&table, &path, &mut goes_on) {
            tracing::error!(
                "{} is damaged, and will be written again",
                files::shown(&path).display()
            );
            _ = std::fs::remove_file(&path);
        }
        if !path.exists() {
            parity::make(&tree.directory, &table, goes_on);
        }
    }
    Ok(())
}

/// It counts as intact if `goes_on` says to stop before a read.
fn is_parity_intact(table: &Table, path: &Path, mut goes_on: impl FnMut() -> bool) -> bool {
    let (Ok(metadata), Ok(mut file)) = (path.metadata(), Uncached::open(path)) else {
        return false;
    };
    let mut is_stopped = false;
    let is_intact = parity::is_intact(table, metadata.len() as usize, |offset, length, test| {
        is_stopped = !file.holds(offset + length as u64) && !goes_on();
        !is_stopped && file.read(offset, length).is_ok_and(test)
    });
    is_intact || is_stopped
}

/// Checks a table's file, for as long as `goes_on` says so before each read.
pub fn check(table: &Table, mut goes_on: impl FnMut() -> bool) -> Result<(), Fault> {
    let path = &table.path();
    let (fault, mut checker) = (table::read_fault(path), Checker::new(Shape::of(table)));
    let mut file = Uncached::open(path).map_err(&fault)?;
    for offset in (0..table.bytes()).step_by(READ_BYTES).take_while(|_| goes_on()) {
        let length = READ_BYTES.min((table.bytes() - offset) as usize);
        let bytes = file.read(offset, length).map_err(&fault)?;
        checker.take(bytes).map_err(|part| table.damaged(part))?;
    }
    Ok(())
}

/// Writes every table again whose name is gone, and the manifest unless it is intact.
pub fn restore_deleted_files(tree: &Tree) -> Result<(), Fault> {
    let (directory, dir) = (&tree.directory, &tree.directory.path);
    for table in tree.current().tables().filter(|it| is_gone(it)) {
        write_again(directory, table)?;
        files::sync_dir(dir).map_err(disk_fault(dir))?;
        tree.note_restored(&table.path());
    }
    if manifest::is_lost(dir) {
        tree.change(|_| Ok(()))?;
        tree.note_restored(&dir.join(manifest::NAME));
    }
    Ok(())
}

/// Writes an open table's bytes under its name, which is not durable yet.
fn write_again(directory: &Directory, table: &Table) -> Result<(), Fault> {
    let path = directory.spare_path();
    let (mut draft, mut piece) = (Draft::create(path.clone())?, Vec::new());
    for offset in (0..table.bytes()).step_by(PIECE_BYTES) {
        let length = PIECE_BYTES.min((table.bytes() - offset) as usize);
        table.read(Source::Disk, offset, length, &mut piece)?;
        draft.append(&piece).map_err(disk_fault(&path))?;
    }
    let renamed = draft.complete(&[]).and_then(|_| std::fs::rename(&path, table.path()));
    renamed.map_err(disk_fault(&path))
}

fn is_gone(table: &Table) -> bool {
    matches!(table.path().try_exists(), Ok(false))
}

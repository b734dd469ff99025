//! Group commit for a sequencer's logs: whatever is written while the disk can take no more shares the
//! next sync. Each log's writes are reported in order, and only once they are durable.
//!
//! A write that waited behind another's sync, or behind its note, would take up to three times as long. So there
//! are several threads, as many as the disk's [`Depth`] allows. Whichever is free takes the next step, syncs it and
//! reports it, so no step is handed from one thread to another.
//!
//! The queue's bound is the core's own, which takes no more entries while too many wait here, or
//! while one has waited too long.

mod depth;

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use lockstep_model::store::{Fault, LogId, LogWrite};
use lockstep_platform::{reactor::Inbox, threads};
use lockstep_storage::{DetachedStep, LogStore, Progress};

use self::depth::Depth;

/// A group takes no more once it is this large, so that a backlog is reported step by step.
const GROUP_BYTES: usize = 16 << 20;

/// Dropping it finishes the writes, and closes the store.
pub struct LogWriter(Arc<Shared>);

/// Writes that have become durable.
pub struct Synced {
    /// The log of each.
    pub logs: Vec<LogId>,
    /// By how many the writes have grown that are durable along with all earlier ones.
    pub writes: usize,
    pub took: Duration,
}

struct Shared {
    /// Is held while a record is encoded, so the event loop never takes it. Lock it before `work`.
    store: Mutex<LogStore>,
    work: Mutex<Work>,
    has_work: Condvar,
    synced: Arc<Inbox<Result<Synced, Fault>>>,
}

#[derive(Default)]
struct Work {
    writes: VecDeque<Vec<LogWrite>>,
    notes: VecDeque<DetachedStep>,
    depth: Depth,
    under_way: usize,
    /// Whether the step that is under way has been the only one since it began.
    is_alone: bool,
    threads: Vec<JoinHandle<()>>,
    is_closed: bool,
    has_failed: bool,
}

impl LogWriter {
    pub fn start(store: LogStore, synced: Arc<Inbox<Result<Synced, Fault>>>) -> LogWriter {
        let (work, has_work) = Default::default();
        let shared = Arc::new(Shared { store: Mutex::new(store), work, has_work, synced });
        shared.add_thread(&mut lock(&shared.work));
        LogWriter(shared)
    }

    /// After a fault has been reported, this does nothing.
    pub fn write(&self, writes: &mut Vec<LogWrite>) {
        if writes.is_empty() {
            return;
        }
        let (writes, mut work) = (mem::take(writes), lock(&self.0.work));
        if !work.has_failed {
            work.writes.push_back(writes);
        }
        let may_begin = work.may_begin();
        drop(work);
        if may_begin {
            self.0.has_work.notify_one();
        }
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        lock(&self.0.work).is_closed = true;
        self.0.has_work.notify_all();
        // Nothing may touch the files once the store is closed.
        let next_thread = || lock(&self.0.work).threads.pop();
        while let Some(thread) = next_thread() {
            _ = thread.join();
        }
    }
}

impl Work {
    fn may_begin(&self) -> bool {
        !self.writes.is_empty() && self.under_way < self.depth.limit()
    }

    fn take_group(&mut self) -> Vec<LogWrite> {
        let (mut group, mut bytes) = (Vec::new(), 0);
        while bytes < GROUP_BYTES
            && let Some(more) = self.writes.pop_front()
        {
            bytes += entry_bytes(&more);
            group.extend(more);
        }
        group
    }
}

impl Shared {
    fn add_thread(self: &Arc<Self>, work: &mut Work) {
        let shared = self.clone();
        work.threads.push(threads::spawn("log", move || {
            if let Err(fault) = shared.run() {
                let mut work = lock(&shared.work);
                if !mem::replace(&mut work.has_failed, true) {
                    shared.synced.post(Err(fault));
                }
            }
        }));
    }

    fn run(self: &Arc<Self>) -> Result<(), Fault> {
        while let Some(step) = self.next_step()? {
            let started = Instant::now();
            let finished = step.run();
            let took = started.elapsed();
            // Reports are posted under this lock, and so in order.
            let (mut store, mut progress) = (lock(&self.store), Progress::default());
            store.finish(finished, &mut progress)?;
            let Progress { logs, writes, steps } = progress;
            if !logs.is_empty() || writes > 0 {
                self.synced.post(Ok(Synced { logs, writes, took }));
            }
            let work = &mut *lock(&self.work);
            work.notes.extend(steps.into_iter().map(|step| store.detach(step)));
            work.depth.record(took, work.is_alone);
            work.under_way -= 1;
        }
        Ok(())
    }

    /// Waits for a step to run. A thread that leaves work behind has a step under way, and so comes back for it.
    fn next_step(self: &Arc<Self>) -> Result<Option<DetachedStep>, Fault> {
        loop {
            let mut store = lock(&self.store);
            let has_room = store.has_room()?;
            let mut work = lock(&self.work);
            let note = work.notes.pop_front();
            if note.is_none() && !(has_room && work.may_begin()) {
                drop(store);
                if work.is_closed {
                    return Ok(None);
                }
                drop(self.has_work.wait(work));
                continue;
            }
            let group = if note.is_none() { work.take_group() } else { Vec::new() };
            (work.is_alone, work.under_way) = (work.under_way == 0, work.under_way + 1);
            let wants_help = !work.notes.is_empty() || work.may_begin();
            // The event loop must find a thread ready for its next write.
            let wanted =
                work.under_way + usize::from(wants_help || work.under_way < work.depth.limit());
            if work.threads.len() < wanted && !work.is_closed {
                self.add_thread(&mut work);
            }
            drop(work);
            if wants_help {
                self.has_work.notify_one();
            }
            return match note {
                Some(note) => Ok(Some(note)),
                None => store.begin(group).map(|step| Some(store.detach(step))),
            };
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn entry_bytes(writes: &[LogWrite]) -> usize {
    writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len()).sum()
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        Time,
        store::{Entry, LogId},
    };

    use super::*;
    use lockstep_platform::reactor::Reactor;

    #[test]
    fn every_write_is_reported_once_and_is_there_afterwards() {
        let folder = tempfile::tempdir().unwrap();
        let mut reactor = Reactor::new().unwrap();
        let synced = reactor.inbox();
        let writer = LogWriter::start(LogStore::open(folder.path()).unwrap().0, synced.clone());
        let entries: Vec<_> =
            (1..=200).map(|index| Entry { index, term: 1, data: "x".into() }).collect();
        for entry in &entries {
            let entries = vec![entry.clone()];
            writer.write(&mut vec![LogWrite {
                log: LogId::Lane,
                vote: None,
                clear: false,
                base: None,
                entries,
            }]);
        }

        let mut reported = 0;
        while reported < entries.len() {
            reactor.wait(Time { micros: u64::MAX }).unwrap();
            reported += synced.take().into_iter().map(|group| group.unwrap().writes).sum::<usize>();
        }
        drop(writer);
        assert_eq!((reported, synced.take().len()), (entries.len(), 0));
        assert_eq!(LogStore::open(folder.path()).unwrap().1.entries, entries);
    }
}

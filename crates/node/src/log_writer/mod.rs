//! Group commit for a sequencer's logs: whatever is written while the disk can take no more shares the
//! next sync. Each log's writes are reported in order, and only once they are durable.
//!
//! With a quick disk, one thread does it all. With a slow one, that thread hands each sync to a worker,
//! and begins the next at once, as far as the disk's [`Depth`] allows.
//!
//! The queue's bound is the core's own, which takes no more entries while too many wait here, or
//! while one has waited too long.

mod depth;

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use lockstep_model::store::{Fault, LogId, LogWrite};
use lockstep_platform::{reactor::Inbox, threads};
use lockstep_storage::{DetachedStep, Finished, LogStore, Progress, Step};

use self::depth::Depth;

/// A group takes no more once it is this large, so that a backlog is reported step by step.
const GROUP_BYTES: usize = 16 << 20;

/// Dropping it finishes the writes, and closes the store.
pub struct LogWriter {
    events: Sender<Event>,
    thread: Option<JoinHandle<()>>,
}

/// Writes that have become durable.
pub struct Synced {
    /// The log of each.
    pub logs: Vec<LogId>,
    /// By how many the writes have grown that are durable along with all earlier ones.
    pub writes: usize,
    pub took: Duration,
}

enum Event {
    Write(Vec<LogWrite>),
    Finished { worker: usize, step: Finished, took: Duration },
    Close,
}

struct Writer {
    store: LogStore,
    queue: VecDeque<Vec<LogWrite>>,
    depth: Depth,
    workers: Vec<Sender<DetachedStep>>,
    idle_workers: Vec<usize>,
    /// Whether the step that is under way has been the only one since it began.
    is_alone: bool,
    events: Sender<Event>,
    synced: Arc<Inbox<Result<Synced, Fault>>>,
}

impl LogWriter {
    pub fn start(store: LogStore, synced: Arc<Inbox<Result<Synced, Fault>>>) -> LogWriter {
        // Unlike crossbeam's, this channel does not spin and yield before each sleep.
        let (events, inbox) = mpsc::channel();
        let (queue, depth, workers, idle_workers, is_alone) = Default::default();
        let mut writer = Writer {
            store,
            queue,
            depth,
            workers,
            idle_workers,
            is_alone,
            events: events.clone(),
            synced,
        };
        let thread = threads::spawn("log", move || {
            if let Err(fault) = writer.run(&inbox) {
                writer.synced.post(Err(fault));
                writer.await_workers(&inbox);
            }
        });
        LogWriter { events, thread: Some(thread) }
    }

    /// After a fault has been reported, this does nothing.
    pub fn write(&self, writes: &mut Vec<LogWrite>) {
        if !writes.is_empty() {
            _ = self.events.send(Event::Write(mem::take(writes)));
        }
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        _ = self.events.send(Event::Close);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Writer {
    fn run(&mut self, inbox: &Receiver<Event>) -> Result<(), Fault> {
        let mut is_closed = false;
        while !(is_closed && self.queue.is_empty() && self.under_way() == 0) {
            let first = (!self.may_begin()?).then(|| inbox.recv().expect("it holds a sender"));
            for event in first.into_iter().chain(inbox.try_iter()) {
                match event {
                    Event::Write(writes) => self.queue.push_back(writes),
                    Event::Finished { worker, step, took } => {
                        self.idle_workers.push(worker);
                        self.depth.record(took, self.is_alone);
                        let mut progress = Progress::default();
                        self.store.finish(step, &mut progress)?;
                        mem::take(&mut progress.steps).into_iter().for_each(|it| self.hand_out(it));
                        self.report(progress, took);
                    }
                    Event::Close => is_closed = true,
                }
            }
            if self.may_begin()? {
                self.begin()?;
            }
        }
        Ok(())
    }

    fn under_way(&self) -> usize {
        self.workers.len() - self.idle_workers.len()
    }

    fn may_begin(&mut self) -> Result<bool, Fault> {
        Ok(!self.queue.is_empty()
            && self.under_way() < self.depth.limit()
            && self.store.has_room()?)
    }

    fn begin(&mut self) -> Result<(), Fault> {
        let (mut group, mut bytes) = (Vec::new(), 0);
        while bytes < GROUP_BYTES
            && let Some(more) = self.queue.pop_front()
        {
            bytes += entry_bytes(&more);
            group.extend(more);
        }
        let step = self.store.begin(group)?;
        if !self.depth.is_disk_quick() || self.under_way() > 0 {
            self.hand_out(step);
            return Ok(());
        }
        let (mut progress, mut total) = (Progress::default(), Duration::ZERO);
        progress.steps.push(step);
        while let Some(step) = progress.steps.pop() {
            let started = Instant::now();
            let finished = self.store.run(&step);
            let took = started.elapsed();
            self.depth.record(took, true);
            total += took;
            self.store.finish(finished, &mut progress)?;
        }
        self.report(progress, total);
        Ok(())
    }

    fn hand_out(&mut self, step: Step) {
        self.is_alone = self.under_way() == 0;
        let worker = self.idle_workers.pop().unwrap_or_else(|| self.add_worker());
        self.workers[worker].send(self.store.detach(step)).expect("it outlives its sender");
    }

    fn add_worker(&mut self) -> usize {
        let (sender, steps) = mpsc::channel::<DetachedStep>();
        let (worker, events) = (self.workers.len(), self.events.clone());
        self.workers.push(sender);
        threads::spawn("log-sync", move || {
            for step in steps {
                let started = Instant::now();
                let step = step.run();
                _ = events.send(Event::Finished { worker, step, took: started.elapsed() });
            }
        });
        worker
    }

    fn report(&self, Progress { logs, writes, .. }: Progress, took: Duration) {
        if !logs.is_empty() || writes > 0 {
            self.synced.post(Ok(Synced { logs, writes, took }));
        }
    }

    /// Nothing may touch the files once the store is closed.
    fn await_workers(&mut self, inbox: &Receiver<Event>) {
        let finished = inbox.iter().filter(|event| matches!(event, Event::Finished { .. }));
        finished.take(self.under_way()).for_each(drop);
    }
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

//! Group commit for a sequencer's logs: whatever is written while one sync is under way shares the
//! next. Writes become durable in order, and are reported only once they are.
//!
//! The queue's bound is the core's own, which takes no more entries while too many wait here, or
//! while one has waited too long.

use std::{
    mem,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use lockstep_model::store::{Fault, LogWrite};
use lockstep_storage::LogStore;

use lockstep_platform::{reactor::Inbox, threads};

/// A group takes no more once it is this large, so that a backlog is reported step by step.
const GROUP_BYTES: usize = 16 << 20;

/// Dropping it closes the store.
pub struct LogWriter(Option<(Sender<Vec<LogWrite>>, JoinHandle<()>)>);

/// A group that has become durable.
pub struct Synced {
    pub writes: usize,
    pub took: Duration,
}

impl LogWriter {
    pub fn start(mut store: LogStore, synced: Arc<Inbox<Result<Synced, Fault>>>) -> LogWriter {
        // Unlike crossbeam's, this channel does not spin and yield before each sleep.
        let (sender, queue) = mpsc::channel::<Vec<LogWrite>>();
        let thread = threads::spawn("log", move || {
            for mut group in &queue {
                let mut bytes = entry_bytes(&group);
                while bytes < GROUP_BYTES
                    && let Ok(more) = queue.try_recv()
                {
                    bytes += entry_bytes(&more);
                    group.extend(more);
                }
                let started = Instant::now();
                let result = store.write(&group);
                synced
                    .post(result.map(|()| Synced { writes: group.len(), took: started.elapsed() }));
            }
        });
        LogWriter(Some((sender, thread)))
    }

    pub fn write(&self, writes: &mut Vec<LogWrite>) {
        if let Some((sender, _)) = &self.0
            && !writes.is_empty()
        {
            sender.send(mem::take(writes)).expect("the thread outlives its sender");
        }
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            _ = thread.join();
        }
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

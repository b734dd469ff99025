//! A sequencer's log writer and its disk, by the rules of `node/log_writer` and `storage/log/pending.rs`. The disk takes any number of syncs at once.

use fastrand::Rng;
use lockstep_model::store::{LogId, LogWrite};

use crate::noise::{Processor, Tenants, exponential};

/// A smaller record is not padded, and so needs a note.
const MIN_PADDED_BYTES: usize = 256;

pub struct Disk {
    rng: Rng,
    thread: Processor,
    mean_sync_us: f64,
    queue: Vec<LogWrite>,
    is_busy: bool,
    /// When all records so far are synced, and all notes.
    stored_at: f64,
    noted_at: f64,
    /// When each log's newest write is acknowledged.
    acknowledged_at: Vec<(LogId, f64)>,
    pub syncs: u64,
    pub synced_us: f64,
}

/// What a record leads to.
pub struct Begun {
    /// When the writer can begin another.
    pub free_at: f64,
    pub syncs: u32,
    pub acknowledgements: Vec<(f64, LogId)>,
}

/// The time of one sync on the device.
pub fn sync_time(mean_us: f64, rng: &mut Rng) -> f64 {
    mean_us * (0.7 + exponential(rng, 0.3))
}

impl Disk {
    pub fn new(sync_us: f64, tenants: Tenants, rng: &mut Rng) -> Disk {
        Disk {
            rng: rng.fork(),
            thread: Processor::new(tenants, rng),
            mean_sync_us: sync_us * tenants.disk_factor,
            queue: Vec::new(),
            is_busy: false,
            stored_at: 0.0,
            noted_at: 0.0,
            acknowledged_at: Vec::new(),
            syncs: 0,
            synced_us: 0.0,
        }
    }

    pub fn write(&mut self, writes: Vec<LogWrite>, now: f64) -> Option<Begun> {
        self.queue.extend(writes);
        (!self.is_busy && !self.queue.is_empty()).then(|| self.begin(now))
    }

    pub fn freed(&mut self, now: f64) -> Option<Begun> {
        self.is_busy = false;
        self.write(Vec::new(), now)
    }

    fn begin(&mut self, now: f64) -> Begun {
        let writes = std::mem::take(&mut self.queue);
        let bytes: usize = writes.iter().flat_map(|it| &it.entries).map(|it| it.data.len()).sum();
        let has_note = bytes < MIN_PADDED_BYTES || !writes.iter().all(LogWrite::may_be_lost_unseen);
        let began = self.thread.run(now, 30.0);
        self.stored_at = self.sync(began).max(self.stored_at);
        if has_note {
            self.noted_at = self.sync(self.stored_at).max(self.noted_at);
        }
        let all_done = self.stored_at.max(self.noted_at);
        let mut acknowledgements = Vec::new();
        for write in &writes {
            let mut at = if write.may_be_lost_unseen() { self.stored_at } else { all_done };
            self.acknowledged_at.retain(|&(log, last)| {
                at = if log == write.log { at.max(last) } else { at };
                log != write.log
            });
            self.acknowledged_at.push((write.log, at));
            acknowledgements.push((at, write.log));
        }
        self.is_busy = true;
        Begun { free_at: began, syncs: 1 + u32::from(has_note), acknowledgements }
    }

    fn sync(&mut self, began: f64) -> f64 {
        let took = sync_time(self.mean_sync_us, &mut self.rng);
        // The thread must get its processor back. Overlapping syncs have threads of their own.
        let took = took + self.thread.delay(&mut self.rng);
        (self.syncs, self.synced_us) = (self.syncs + 1, self.synced_us + took);
        began + took
    }
}

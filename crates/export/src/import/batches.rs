//! Cuts a file into the batches of its [`Plan`]'s streams. They depend on nothing but the rows and the plan.

use anyhow::{Context, Result, anyhow, ensure};
use lockstep_client::Update;
use lockstep_model::{
    Tenant, deposit, limits, split_deposits,
    timer::{Entry, Setting, Timer},
};
use tokio::sync::mpsc::Sender;

use super::{Checked, progress::Plan};

/// Changing either changes the batches, so that an unfinished run could not go on.
const BATCH_ROWS: usize = 1000;
const BATCH_BYTES: usize = 128 << 10;

/// A timer runs only once it has an entry in its queue, so the entries come when all else is there. The cluster may
/// have the same timers already, with entries, so those are cancelled first, and their entries deleted.
#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    NoTimers,
    Rows,
    TimerEntries,
}

#[derive(Default)]
pub struct Batch {
    pub update: Update,
    /// How many of the file's rows it loads.
    pub rows: u64,
    puts: usize,
    bytes: usize,
}

/// `streams` take the batches. It blocks.
pub fn cut(file: &Checked, plan: Plan, phase: Phase, streams: &[Sender<Batch>]) -> Result<()> {
    let send = |stream: usize, batch| {
        streams[stream].blocking_send(batch).map_err(|_| anyhow!("the import has stopped"))
    };
    let mut open = Vec::from_iter(streams.iter().map(|_| Batch::default()));
    let read = file.read(&mut |key, value| {
        let stream = plan.stream_of(key);
        let batch = &mut open[stream];
        batch.add(key, value, phase);
        if batch.puts == BATCH_ROWS || batch.bytes >= BATCH_BYTES {
            send(stream, std::mem::take(batch))?;
        }
        Ok(())
    });
    const CHANGED: &str = "the file has changed since it was checked: import it with --restart";
    ensure!(read.context(CHANGED)?.0 == file.digest, CHANGED);
    let mut rest = open.into_iter().enumerate().filter(|(_, batch)| batch.puts > 0);
    rest.try_for_each(|(stream, batch)| send(stream, batch))
}

impl Batch {
    fn add(&mut self, key: &[u8], value: &[u8], phase: Phase) {
        if phase == Entry::of_key(key).map_or(Phase::Rows, |_| Phase::TimerEntries) {
            self.put(key, value);
            self.rows += 1;
        }
        let Some(timer) = Timer::of_key(key) else { return };
        // The put of a timer writes this entry too.
        let entry = Entry { tenant: Tenant::TIMERS, at_ms: 0, timer }.key();
        match phase {
            Phase::NoTimers => {
                self.update = std::mem::take(&mut self.update).delete(key);
                self.puts += 1;
            }
            Phase::Rows => self.update = std::mem::take(&mut self.update).delete(&*entry),
            Phase::TimerEntries => {
                self.put(&entry, Setting::of_value(value).due_ms.to_string().as_bytes())
            }
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let update = std::mem::take(&mut self.update);
        self.update = match as_one_deposit(value) {
            Some((text, amount)) => update.put(key, text).deposit(key, amount),
            None => update.put(key, value),
        };
        self.puts += 1;
        self.bytes += key.len() + value.len();
    }
}

/// A value that deposits have taken past the limit, in the one way that a cluster of format 17 can take it.
fn as_one_deposit(value: &[u8]) -> Option<(&[u8], i64)> {
    let (text, sum) = split_deposits(Some(value).filter(|it| it.len() > limits::VALUE_BYTES)?)?;
    Some((text, sum.try_into().ok()?)).filter(|_| *deposit(Some(text), sum) == *value)
}

#[test]
fn no_timer_has_an_entry_until_the_last_phase() {
    let timer = Timer::new(b"bonus", b"pay", b"ann").unwrap();
    let [first, filed] =
        [0, 17].map(|at_ms| Entry { tenant: Tenant::TIMERS, at_ms, timer: timer.clone() }.key());
    let (key, new) = (timer.key(), Update::new);
    for (phase, rows, expected) in [
        (Phase::NoTimers, 0, new().delete(&*key)),
        (Phase::Rows, 2, new().put(&*key, "17").delete(&*first).put("ann", "17")),
        (Phase::TimerEntries, 1, new().put(&*first, "17").put(&*filed, "17")),
    ] {
        let mut batch = Batch::default();
        [&*key, &*filed, b"ann"].into_iter().for_each(|key| batch.add(key, b"17", phase));
        assert_eq!((batch.rows, format!("{:?}", batch.update)), (rows, format!("{expected:?}")));
    }
}

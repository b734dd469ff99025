//! Deals a file's rows to the streams of its [`Plan`], in batches.
//!
//! A *step* is what one phase does for one row. A stream's steps depend on nothing but the rows and the plan, so
//! their count means the same to every process, however it groups them into updates.

use anyhow::{Context, Result, anyhow, ensure};
use lockstep_client::Update;
use lockstep_model::{
    Blob, Tenant, deposit, limits, split_deposits,
    timer::{Entry, Setting, Timer},
};
use tokio::sync::mpsc::Sender;

use super::{Checked, progress::Plan};

const BATCH_STEPS: usize = 1000;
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
    pub steps: Vec<Step>,
    bytes: usize,
}

pub struct Step {
    key: Blob,
    value: Blob,
    phase: Phase,
    /// Of a row's steps, one does.
    pub loads_row: bool,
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
        if let Some(step) = Step::new(key, value, phase) {
            batch.bytes += step.bytes();
            batch.steps.push(step);
        }
        if batch.steps.len() == BATCH_STEPS || batch.bytes >= BATCH_BYTES {
            send(stream, std::mem::take(batch))?;
        }
        Ok(())
    });
    const CHANGED: &str = "the file has changed since it was checked: import it with --restart";
    ensure!(read.context(CHANGED)?.0 == file.digest, CHANGED);
    let mut rest = open.into_iter().enumerate().filter(|(_, batch)| !batch.steps.is_empty());
    rest.try_for_each(|(stream, batch)| send(stream, batch))
}

impl Step {
    fn new(key: &[u8], value: &[u8], phase: Phase) -> Option<Step> {
        let loads_row = phase == Entry::of_key(key).map_or(Phase::Rows, |_| Phase::TimerEntries);
        (loads_row || Timer::of_key(key).is_some()).then(|| Step {
            key: key.into(),
            value: value.into(),
            phase,
            loads_row,
        })
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }

    pub fn add_to(&self, mut update: Update) -> Update {
        let (key, value) = (&*self.key, &*self.value);
        if self.loads_row {
            update = match as_one_deposit(value) {
                Some((text, amount)) => update.put(key, text).deposit(key, amount),
                None => update.put(key, value),
            };
        }
        let Some(timer) = Timer::of_key(key) else { return update };
        // The put of a timer writes this entry too.
        let entry = Entry { tenant: Tenant::TIMERS, at_ms: 0, timer }.key();
        match self.phase {
            Phase::NoTimers => update.delete(key),
            Phase::Rows => update.delete(&*entry),
            Phase::TimerEntries => update.put(&*entry, Setting::of_value(value).due_ms.to_string()),
        }
    }
}

/// The first steps that together reach this size, or all.
pub fn first_bytes(steps: &[Step], bytes: usize) -> &[Step] {
    let mut sum = 0;
    let last = steps.iter().position(|step| {
        sum += step.bytes();
        sum >= bytes
    });
    last.map_or(steps, |last| &steps[..=last])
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
        let steps = [&*key, &*filed, b"ann"].map(|key| Step::new(key, b"17", phase));
        let update = steps.iter().flatten().fold(new(), |update, step| step.add_to(update));
        assert_eq!(steps.iter().flatten().filter(|it| it.loads_row).count(), rows);
        assert_eq!(format!("{update:?}"), format!("{expected:?}"));
    }
}

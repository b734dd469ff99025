//! Deals a file's rows to the streams of its [`Plan`], in batches.
//!
//! A *step* is what one phase does for one row. A stream's steps depend on nothing but the rows and the plan, so
//! their count means the same to every process, however it groups them into updates.

use anyhow::{Result, anyhow};
use lockstep_client::Update;
use lockstep_model::{
    Blob, Tenant, deposit, limits, split_deposits,
    timer::{Entry, Timer, parcel},
};
use tokio::sync::mpsc::Sender;
use xxhash_rust::xxh3::xxh3_64;

use super::{Checked, progress::Plan};

const BATCH_STEPS: usize = 1000;
const BATCH_BYTES: usize = 128 << 10;

/// A held timer is due in the year 9999, so no entry in its queue can run it.
pub const HELD_UNTIL_MS: u64 = 253_370_764_800_000;

/// Timers come when all else is there. The cluster may have the same ones already, so those are cancelled first.
/// One timer may set or cancel another, so all are held before any is released.
#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Cancel,
    Rows,
    Hold,
    Release,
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
    /// It counts, and does nothing.
    is_superseded: bool,
}

/// `streams` take the batches. It blocks.
pub fn cut(file: &Checked, plan: Plan, phase: Phase, streams: &[Sender<Batch>]) -> Result<()> {
    let send = |stream: usize, batch| {
        streams[stream].blocking_send(batch).map_err(|_| anyhow!("the import has stopped"))
    };
    let mut open = Vec::from_iter(streams.iter().map(|_| Batch::default()));
    let mut line = 0;
    file.reread(&mut |key, value| {
        line += 1;
        let stream = plan.stream_of(key);
        let batch = &mut open[stream];
        if let Some(mut step) = Step::new(key, value, phase).filter(|_| !key.is_empty()) {
            step.is_superseded =
                matches!(phase, Phase::Hold | Phase::Release) && file.parcels.supersede(line, key);
            batch.bytes += step.bytes();
            batch.steps.push(step);
        }
        if batch.steps.len() == BATCH_STEPS || batch.bytes >= BATCH_BYTES {
            send(stream, std::mem::take(batch))?;
        }
        Ok(())
    })?;
    let mut rest = open.into_iter().enumerate().filter(|(_, batch)| !batch.steps.is_empty());
    rest.try_for_each(|(stream, batch)| send(stream, batch))
}

impl Step {
    fn new(key: &[u8], value: &[u8], phase: Phase) -> Option<Step> {
        let (is_timer, is_parcel) = (Timer::of_key(key).is_some(), parcel::is_key(key));
        let is_of_queue = is_timer || is_parcel || Entry::of_key(key).is_some();
        let loads_row = phase == if is_of_queue { Phase::Release } else { Phase::Rows };
        let prepares = is_timer && phase != Phase::Rows || is_parcel && phase == Phase::Cancel;
        (loads_row || prepares).then(|| Step {
            key: key.into(),
            value: value.into(),
            phase,
            loads_row,
            is_superseded: false,
        })
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }

    /// The key of the timer that it releases.
    pub fn released_key(&self) -> Option<&[u8]> {
        (self.phase == Phase::Release && Timer::of_key(&self.key).is_some()).then_some(&self.key)
    }

    /// `found` is what [`Step::released_key`] holds now.
    pub fn add_to(&self, update: Update, found: Option<&[u8]>) -> Update {
        let (key, value) = (&*self.key, &*self.value);
        let load = |update: Update| match as_one_deposit(value) {
            Some((text, amount)) => update.put(key, text).deposit(key, amount),
            None => update.put(key, value),
        };
        if self.is_superseded {
            return update;
        } else if self.phase == Phase::Cancel && parcel::is_key(key) {
            // The cluster may have made timers of its calls since.
            let timers = parcel::calls(value).take(parcel::MAX_CALLS as usize);
            return timers.fold(update.delete(key), |update, it| update.delete(&*it.timer.key()));
        }
        let Some(timer) = Timer::of_key(key) else { return load(update) };
        // Of two rows with one key, only the later finds its own hold.
        let held = format!("{HELD_UNTIL_MS} 0 held by import {:x}", xxh3_64(value));
        match self.phase {
            Phase::Cancel => update.delete(key),
            // The put of a timer writes this entry too.
            Phase::Hold => update
                .put(key, held)
                .delete(&*Entry { tenant: Tenant::TIMERS, at_ms: 0, timer }.key()),
            _ if found == Some(held.as_bytes()) => load(update.equals(key, held)),
            _ => update,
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
fn no_timer_is_due_until_the_last_phase_which_leaves_one_that_has_changed() {
    let timer = Timer::new(b"bonus", b"pay", b"ann").unwrap();
    let [first, filed] =
        [0, 17].map(|at_ms| Entry { tenant: Tenant::TIMERS, at_ms, timer: timer.clone() }.key());
    let (key, new) = (timer.key(), Update::new);
    let held = &*format!("{HELD_UNTIL_MS} 0 held by import {:x}", xxh3_64(b"17"));
    assert_eq!(lockstep_model::timer::Setting::of_value(held.as_bytes()).due_ms, HELD_UNTIL_MS);
    for (phase, found, rows, expected) in [
        (Phase::Cancel, None, 0, new().delete(&*key)),
        (Phase::Rows, None, 1, new().put("ann", "17")),
        (Phase::Hold, None, 0, new().put(&*key, held).delete(&*first)),
        (
            Phase::Release,
            Some(held),
            2,
            new().equals(&*key, held).put(&*key, "17").put(&*filed, "17"),
        ),
        (Phase::Release, Some("18"), 2, new().put(&*filed, "17")),
        (Phase::Release, None, 2, new().put(&*filed, "17")),
    ] {
        let steps = [&*key, &*filed, b"ann"].map(|key| Step::new(key, b"17", phase));
        let found = found.map(str::as_bytes);
        let update = steps.iter().flatten().fold(new(), |update, step| step.add_to(update, found));
        assert_eq!(steps.iter().flatten().filter(|it| it.loads_row).count(), rows);
        assert_eq!(format!("{update:?}"), format!("{expected:?}"));
    }
}

//! Lets an API thread sleep through its next frames, where that delays no request.
//!
//! Waking for a frame costs as much as ten requests, and a game server's frame often has only one. But a leader's
//! requests all wait for its next batch anyway. So a thread that has run out of work *naps* for half of the time until
//! then, and reads what has gathered in one go. A request that has waited thus has at least as long left to reach
//! the batch. Answers end the nap. Whatever else comes for the thread waits, for [`MAX_NAP`] at most.
//!
//! A thread that refuses a flood naps too, since refusals are cheaper in bulk.

use std::{
    cell::RefCell,
    task::Waker,
    thread::{self, Thread},
    time::{Duration, Instant},
};

/// A shorter nap would save no wake-up. The longest is half of the default tick.
pub const MIN_NAP: Duration = Duration::from_micros(400);
const MAX_NAP: Duration = Duration::from_micros(2500);
/// A nap is a wake-up too, so it must be likely to gather this many requests.
const MIN_GATHERED: u32 = 3;
/// A wake-up that has moved this much has paid for itself, and may be part of a stream that should not pause.
const BULK_BYTES: usize = 32 << 10;
const FLOOD_NAPS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(8)];
/// A nap in a flood is this many times as long as the work before it, so it grows when the processor is scarce.
const FLOOD_FACTOR: u32 = 4;

thread_local!(static HABIT: RefCell<Habit> = RefCell::default());

#[derive(Default)]
struct Habit {
    spell: Spell,
    /// When the last spell with requests ended, and a moving average of the time between two requests.
    last_end: Option<Instant>,
    interval: Duration,
}

/// What the thread has done since it last ran out of work.
#[derive(Default)]
struct Spell {
    requests: u32,
    bytes: usize,
    /// That of the last requests.
    next_batch: Option<Instant>,
    has_urgent: bool,
    refusing_since: Option<Instant>,
}

/// Wakes a task, even if its thread naps.
pub struct Sleeper(Waker, Thread);

impl Sleeper {
    /// Call it on the task's thread.
    pub fn new(waker: &Waker) -> Sleeper {
        Sleeper(waker.clone(), thread::current())
    }

    /// In the other order, the thread could begin a nap between the two.
    pub fn wake(self) {
        self.0.wake();
        self.1.unpark();
    }
}

/// `next_batch` is set if the core would do nothing for these requests until then.
pub fn note_requests(count: usize, next_batch: Option<Instant>) {
    HABIT.with_borrow_mut(|Habit { spell, .. }| {
        spell.requests = spell.requests.saturating_add(count as u32);
        (spell.next_batch, spell.has_urgent) =
            (next_batch, spell.has_urgent || next_batch.is_none());
    });
}

/// For what a socket has read or written.
#[inline]
pub fn note_bytes(count: usize) {
    HABIT.with_borrow_mut(|it| it.spell.bytes += count);
}

#[inline]
pub fn note_refusal() {
    HABIT.with_borrow_mut(|it| _ = it.spell.refusing_since.get_or_insert_with(Instant::now));
}

/// The runtime calls this once it has no task to run, before it polls its sockets.
pub fn before_park() {
    if let Some(since) = HABIT.with_borrow_mut(|it| it.spell.refusing_since.take()) {
        let [min, max] = FLOOD_NAPS;
        HABIT.with_borrow_mut(|it| it.spell = Spell::default());
        thread::sleep((since.elapsed() * FLOOD_FACTOR).clamp(min, max));
    } else if let Some(nap) = HABIT.with_borrow_mut(|it| it.end_spell(Instant::now())) {
        thread::park_timeout(nap);
    }
}

/// The tasks that have been woken so far are about to run, so their [`Sleeper`]s need not end the next nap.
pub fn after_park() {
    // This takes the token, if there is one, without a system call.
    thread::current().unpark();
    thread::park();
}

impl Habit {
    /// Says how long to nap.
    fn end_spell(&mut self, now: Instant) -> Option<Duration> {
        let Spell { requests, bytes, next_batch, has_urgent, .. } = std::mem::take(&mut self.spell);
        if requests > 0 {
            let gap = self.last_end.replace(now).map_or(Duration::MAX, |last| now - last);
            self.interval = (self.interval * 3 + (gap / requests).min(4 * MAX_NAP)) / 4;
        }
        let nap = ((next_batch? - now) / 2).min(MAX_NAP);
        let pays = nap >= MIN_NAP.max(self.interval * MIN_GATHERED);
        (pays && !has_urgent && bytes < BULK_BYTES).then_some(nap)
    }
}

#[test]
fn a_thread_naps_only_among_many_small_requests_that_wait_anyway_and_wakes_well_before_their_batch()
{
    let micros = Duration::from_micros;
    let nap_after = |gap_us, left_us, bytes, has_urgent| {
        let (mut habit, start) = (Habit::default(), Instant::now());
        let spell = |step| {
            let now = start + micros(gap_us) * step;
            let next_batch = Some(now + micros(left_us));
            habit.spell = Spell { requests: 1, bytes, next_batch, has_urgent, ..Spell::default() };
            habit.end_spell(now)
        };
        Vec::from_iter((0..50).map(spell)).pop().unwrap()
    };
    assert_eq!(nap_after(100, 3000, 200, false), Some(micros(1500)));
    assert_eq!(nap_after(100, 1_000_000, 200, false), Some(MAX_NAP));
    assert_eq!(nap_after(100, 700, 200, false), None);
    assert_eq!(nap_after(5000, 3000, 200, false), None);
    assert_eq!(nap_after(100, 3000, BULK_BYTES, false), None);
    assert_eq!(nap_after(100, 3000, 200, true), None);
}

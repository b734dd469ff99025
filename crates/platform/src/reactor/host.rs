//! Runs the turns of a process's nodes on as few threads as keep up.
//!
//! A wake-up costs as much as a short turn, and twenty threads that wake at the same tick queue for the
//! processors. So the nodes share one `epoll` and one timer. Each has a *seat*, and a thread of its own for what
//! may block. While that thread waits, it serves the whole host: it runs the turns of any seat that has
//! [lent](super::Reactor::lend) its loop, or else it polls, or else it sleeps because another thread polls.
//!
//! One thread is thus awake under a light load. The turns that are due together are a *round*. If the latest turns
//! suggest that the rest of it will take several times [`RELIEF_AFTER`], so many sleepers are woken at once. A turn can
//! also be long without warning, so one more is woken whenever no thread has been idle for that time. So a long or
//! blocked turn hardly delays the other seats, and a heavy load gets a thread for each seat. A host with one seat is a
//! plain event loop.
//!
//! Nobody waits for the turns of a *patient* seat, such as a replica that trails. A round of those would otherwise take
//! every processor of the machine at once. So while all seats are patient, help comes only after [`PATIENCE`].
//!
//! `epoll` counts its timeout in whole milliseconds, a fifth of an epoch, so deadlines use a timer
//! descriptor. Most deadlines are timeouts that only ever move away. A system call in every turn would
//! be wasted on those, and a needless wake-up costs far more than one call. So the timer is moved back
//! only once it would end the wait before half of it has passed.
//!
//! Invariants: a seat has at most one turn at a time. No turn begins without a poll since the seat's last one,
//! unless another thread is polling, or the seat has waited for a round.

use std::{
    collections::VecDeque,
    io, mem,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, Condvar, Mutex, MutexGuard, Weak},
    thread,
    time::{Duration, Instant},
};

use lockstep_model::Time;
use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::Event;
use crate::threads;

/// Several times a wake-up's cost, and a small part of a tick. See `journal/packed-replicas.md`.
const RELIEF_AFTER: Duration = Duration::from_micros(500);
/// Long enough for several of a trailing replica's batches, and short beside the time between two.
const PATIENCE: Duration = Duration::from_millis(5);
const MAX_SLEEP: Duration = Duration::from_secs(3600);
/// The token of events that do nothing but end the poll. Any other is a seat and one of its keys.
const INTERRUPT: Token = Token(usize::MAX);
pub const KEY_BITS: u32 = 32;

/// Takes the seat's events, and gives the next deadline, or `None` after the last turn.
pub type Turn<'a> = dyn FnMut(&mut Vec<Event>) -> Option<Time> + Send + 'a;

pub struct Host {
    state: Mutex<State>,
    /// Only the thread that is [`State::poller`] takes it.
    poll: Mutex<(Poll, Events)>,
    registry: Registry,
    interrupt: Waker,
    timer: OwnedFd,
    /// By a clock that goes on while the machine sleeps. To the cores, a sleep is then a pause, which ages leases and readings.
    started: boot_time::Instant,
    /// No more threads are woken for a round. The other processors are left to the machine's sequencer.
    max_round_threads: usize,
}

#[derive(Default)]
struct State {
    /// None is ever removed, so that a late event cannot reach another node.
    seats: Vec<Seat>,
    /// The seats whose turn has come.
    due: VecDeque<usize>,
    /// The seat whose thread polls, and whether it may be asleep in that.
    poller: Option<(usize, bool)>,
    /// The seats whose threads sleep. The last is woken first, since its caches are the warmest.
    sleepers: Vec<usize>,
    /// The threads that run a turn, and those that have been woken and have yet to run.
    running: usize,
    waking: usize,
    urgent_seats: usize,
    /// A moving average.
    usual_turn: Duration,
    /// The seat that waits for the end of the round.
    closer: Option<usize>,
    timer_due: Time,
    /// It comes with the second seat.
    relief: Option<Relief>,
}

#[derive(Default)]
struct Seat {
    events: Vec<Event>,
    phase: Phase,
    is_patient: bool,
    /// While it waits for the end of a round: when its turn comes at the latest.
    closes_at: Option<Time>,
    turn: Option<&'static mut Turn<'static>>,
    alarm: Arc<Condvar>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// Its own thread has it, or is about to.
    #[default]
    Away,
    Idle {
        until: Time,
    },
    /// It is due, or has its turn.
    Busy,
}

/// A timer that runs while no thread is idle.
struct Relief {
    timer: Arc<OwnedFd>,
    /// Zero while it is stopped.
    interval: Duration,
}

type Guard<'a> = MutexGuard<'a, State>;

impl Host {
    pub fn new() -> io::Result<Arc<Host>> {
        let (poll, timer) = (Poll::new()?, new_timer()?);
        let registry = poll.registry().try_clone()?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), INTERRUPT, Interest::READABLE)?;
        Ok(Arc::new(Host {
            state: Mutex::default(),
            interrupt: Waker::new(poll.registry(), INTERRUPT)?,
            poll: Mutex::new((poll, Events::with_capacity(1024))),
            registry,
            timer,
            started: boot_time::Instant::now(),
            max_round_threads: thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2)),
        }))
    }

    pub(super) fn add_seat(self: &Arc<Host>) -> io::Result<usize> {
        let mut state = self.lock();
        if state.relief.is_none() && !state.seats.is_empty() {
            state.relief = Some(Relief::start(Arc::downgrade(self))?);
        }
        state.seats.push(Seat::default());
        state.urgent_seats += 1;
        Ok(state.seats.len() - 1)
    }

    pub(super) fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    pub(super) fn instant_of(&self, time: Time) -> Instant {
        Instant::now() + (time - self.now())
    }

    pub(super) fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Gives the seat an event, from any thread.
    pub(super) fn post(&self, seat: usize, event: Event) {
        let mut state = self.lock();
        let Seat { events, phase, .. } = &mut state.seats[seat];
        if events.last() != Some(&event) {
            events.push(event);
        }
        // A thread that is not polling will find the event before it does.
        if matches!(phase, Phase::Idle { .. }) && state.take_sleeping_poller() {
            drop(state);
            self.interrupt_poll();
        }
    }

    /// Gives the seat a turn once the present round has ended, or after [`RELIEF_AFTER`]. Only one seat may ask for this.
    pub(super) fn wake_after_round(&self, seat: usize) {
        let (now, mut state) = (self.now(), self.lock());
        if state.running == 0 {
            drop(state);
            return self.post(seat, Event { key: super::WAKE, ..Event::default() });
        }
        state.closer = Some(seat);
        state.seats[seat].closes_at.get_or_insert(now + RELIEF_AFTER);
        self.rest(&mut state, seat);
    }

    pub(super) fn set_patient(&self, seat: usize, is_patient: bool) {
        let mut state = self.lock();
        let was_patient = mem::replace(&mut state.seats[seat].is_patient, is_patient);
        state.urgent_seats =
            state.urgent_seats + usize::from(was_patient) - usize::from(is_patient);
    }

    pub(super) fn take_events(&self, seat: usize) -> Vec<Event> {
        mem::take(&mut self.lock().seats[seat].events)
    }

    /// Serves the host until the seat has events or its deadline has come, and gives those events. With `turn`,
    /// any thread runs that each time instead, and this returns after the last turn.
    pub(super) fn attend(
        &self,
        me: usize,
        deadline: Time,
        turn: Option<&mut Turn>,
        events: &mut Vec<Event>,
    ) {
        // SAFETY: this function returns only once the seat is `Away`, by when the reference has been dropped. It
        // never unwinds while another thread could use the reference, since it aborts instead.
        #[expect(unsafe_code, reason = "other threads borrow from this one's stack, as in a scope")]
        let turn = turn.map(|it| unsafe { mem::transmute::<&mut Turn, &mut Turn<'static>>(it) });
        threads::abort_on_panic(|| {
            let mut state = self.lock();
            (state.seats[me].phase, state.seats[me].turn) = (Phase::Idle { until: deadline }, turn);
            self.rest(&mut state, me);
            while state.seats[me].phase != Phase::Away {
                state = match state.due.pop_front() {
                    Some(seat) => self.run_turn(state, seat, events),
                    None if state.poller.is_none() => self.poll(state, me),
                    None => Host::sleep(state, me),
                };
            }
            events.clear();
            mem::swap(events, &mut state.seats[me].events);
            if state.poller.is_none() || !state.due.is_empty() {
                state.wake_a_sleeper();
            }
        })
    }

    fn run_turn<'a>(
        &'a self,
        mut state: Guard<'a>,
        seat: usize,
        events: &mut Vec<Event>,
    ) -> Guard<'a> {
        let turn = state.seats[seat].turn.take().expect("a seat that is due has lent its loop");
        events.clear();
        mem::swap(events, &mut state.seats[seat].events);
        let is_watched = state.poller.is_some() && state.due.is_empty();
        state.set_relief(!is_watched);
        (state.seats[seat].closes_at, state.running) = (None, state.running + 1);
        state.closer.take_if(|closer| *closer == seat);
        let work = state.usual_turn * state.due.len() as u32;
        let shares = if state.is_patient() { 0.0 } else { work.div_duration_f32(RELIEF_AFTER) };
        let threads = self.max_round_threads.min(1 + shares as usize);
        (state.running + state.waking..threads).for_each(|_| state.wake_a_sleeper());
        let began = (!state.due.is_empty()).then(Instant::now);
        drop(state);
        let next = turn(events);
        let took = began.map(|it| it.elapsed().min(RELIEF_AFTER));
        let mut state = self.lock();
        state.usual_turn = took.map_or(state.usual_turn, |took| (state.usual_turn + took) / 2);
        state.running -= 1;
        if let Some(closer) = state.closer.filter(|_| state.running == 0 && state.due.is_empty()) {
            state.seats[closer].closes_at = Some(Time::default());
            self.call_if_due(&mut state, closer, Time::default());
        }
        match next {
            Some(until) => {
                let lent = &mut state.seats[seat];
                (lent.phase, lent.turn) = (Phase::Idle { until }, Some(turn));
                self.rest(&mut state, seat);
            }
            None => self.give_back(&mut state, seat),
        }
        state
    }

    /// For a seat that has just become idle. A poll that is under way knows nothing of it.
    fn rest(&self, state: &mut State, seat: usize) {
        let (Some(_), Some(until)) = (state.poller, state.seats[seat].deadline()) else { return };
        let now = self.now();
        if !self.call_if_due(state, seat, now) && until < state.timer_due {
            self.set_timer(state, now, until);
        }
    }

    fn poll<'a>(&'a self, mut state: Guard<'a>, me: usize) -> Guard<'a> {
        let now = self.now();
        let deadline = state.seats.iter().filter_map(Seat::deadline).min();
        let sleep = deadline.map_or(MAX_SLEEP, |deadline| (deadline - now).min(MAX_SLEEP));
        let may_sleep = !sleep.is_zero();
        if may_sleep {
            if now + sleep < state.timer_due || state.timer_due <= now + sleep / 2 {
                self.set_timer(&mut state, now, now + sleep);
            }
            state.set_relief(false);
        }
        state.poller = Some((me, may_sleep));
        drop(state);

        let (poll, found) = &mut *self.poll.lock().unwrap();
        let mut timeout = (!may_sleep).then_some(Duration::ZERO);
        // A process that was paused is interrupted here. It must read what has come meanwhile
        // before it looks at the clock, or it would take every peer for silent.
        while let Err(error) = poll.poll(found, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
            timeout = Some(Duration::ZERO);
        }
        let (now, mut state) = (self.now(), self.lock());
        state.poller = None;
        for event in found.iter().filter(|it| it.token() != INTERRUPT) {
            state.seats[event.token().0 >> KEY_BITS].events.push(event.into());
        }
        for seat in 0..state.seats.len() {
            self.call_if_due(&mut state, seat, now);
        }
        state
    }

    fn call_if_due(&self, state: &mut State, seat: usize, now: Time) -> bool {
        let is_due = state.seats[seat].deadline().is_some_and(|deadline| deadline <= now);
        if is_due && state.seats[seat].turn.is_some() {
            state.seats[seat].phase = Phase::Busy;
            state.due.push_back(seat);
        } else if is_due {
            self.give_back(state, seat);
        }
        is_due
    }

    /// Returns the seat to its own thread.
    fn give_back(&self, state: &mut State, seat: usize) {
        state.seats[seat].phase = Phase::Away;
        if let Some(at) = state.sleepers.iter().position(|&it| it == seat) {
            state.sleepers.remove(at);
            state.waking += 1;
            state.seats[seat].alarm.notify_one();
        } else if state.poller.is_some_and(|(it, _)| it == seat) && state.take_sleeping_poller() {
            self.interrupt_poll();
        }
    }

    fn sleep(mut state: Guard, me: usize) -> Guard {
        state.sleepers.push(me);
        let alarm = state.seats[me].alarm.clone();
        let mut state = alarm.wait_while(state, |state| state.sleepers.contains(&me)).unwrap();
        state.waking -= 1;
        state
    }

    fn set_timer(&self, state: &mut State, now: Time, due: Time) {
        set_timer(&self.timer, due - now, Duration::ZERO);
        state.timer_due = due;
    }

    fn interrupt_poll(&self) {
        self.interrupt.wake().expect("an event descriptor can be written");
    }

    fn lock(&self) -> Guard<'_> {
        self.state.lock().unwrap()
    }
}

impl State {
    /// Whether the caller must interrupt the poll. Nobody else then does.
    fn take_sleeping_poller(&mut self) -> bool {
        self.poller.as_mut().is_some_and(|(_, may_sleep)| mem::take(may_sleep))
    }

    fn wake_a_sleeper(&mut self) {
        if let Some(seat) = self.sleepers.pop() {
            self.waking += 1;
            self.seats[seat].alarm.notify_one();
        }
    }

    fn is_patient(&self) -> bool {
        self.urgent_seats == 0
    }

    fn set_relief(&mut self, runs: bool) {
        let interval = if self.is_patient() { PATIENCE } else { RELIEF_AFTER } * u32::from(runs);
        if let Some(relief) = self.relief.as_mut().filter(|it| it.interval != interval) {
            set_timer(&relief.timer, interval, interval);
            relief.interval = interval;
        }
    }
}

impl Seat {
    /// `None` unless it is idle.
    fn deadline(&self) -> Option<Time> {
        let Phase::Idle { until } = self.phase else { return None };
        let until = self.closes_at.map_or(until, |at| at.min(until));
        Some(if self.events.is_empty() { until } else { Time::default() })
    }
}

impl Relief {
    fn start(host: Weak<Host>) -> io::Result<Relief> {
        let timer = Arc::new(new_timer()?);
        let relief = Relief { timer: timer.clone(), interval: Duration::ZERO };
        threads::spawn("relief", move || {
            loop {
                _ = rustix::io::read(&*timer, &mut [0; size_of::<u64>()]);
                let Some(host) = host.upgrade() else { return };
                let mut state = host.lock();
                if state.sleepers.is_empty() {
                    state.set_relief(false);
                } else if state.poller.is_none() || !state.due.is_empty() {
                    state.wake_a_sleeper();
                }
            }
        });
        Ok(relief)
    }
}

/// Lets its thread see that the host has gone.
impl Drop for Relief {
    fn drop(&mut self) {
        set_timer(&self.timer, RELIEF_AFTER, RELIEF_AFTER);
    }
}

fn new_timer() -> io::Result<OwnedFd> {
    Ok(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?)
}

/// A `first` of zero stops it.
fn set_timer(timer: &OwnedFd, first: Duration, interval: Duration) {
    let [it_value, it_interval] =
        [first, interval].map(|it| Timespec::try_from(it).expect("an hour fits"));
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &Itimerspec { it_interval, it_value })
        .expect("a timer descriptor can be set");
}

//! Where a node's core waits: until a socket is ready, another thread has posted something to an [`Inbox`], or a
//! deadline has come. The reactors of one process share a [`Host`].

mod host;

use std::{
    io, mem,
    ops::ControlFlow,
    os::fd::AsRawFd,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

pub use host::Host;
use lockstep_model::Time;
use mio::{Interest, Token, unix::SourceFd};

/// The key of events that do nothing but end the wait. Any other must be lower.
pub const WAKE: usize = (1 << host::KEY_BITS) - 1;

/// What has become possible on the socket with this key. It is told once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Event {
    pub key: usize,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_closed: bool,
}

impl From<&mio::event::Event> for Event {
    fn from(event: &mio::event::Event) -> Event {
        Event {
            key: event.token().0 & WAKE,
            is_readable: event.is_readable(),
            is_writable: event.is_writable(),
            is_closed: event.is_read_closed() || event.is_error(),
        }
    }
}

pub struct Reactor {
    seat: Seat,
    events: Vec<Event>,
    started: Time,
    slept: Duration,
}

/// A reactor's place in its host, through which any thread can arrange for events.
#[derive(Clone)]
pub struct Seat {
    host: Arc<Host>,
    number: usize,
}

impl Seat {
    pub fn now(&self) -> Time {
        self.host.now()
    }

    /// Those that have come during the present turn. They will end no wait.
    pub fn take_events(&self) -> Vec<Event> {
        self.host.take_events(self.number)
    }

    pub fn register(&self, socket: &impl AsRawFd, key: usize) -> io::Result<()> {
        let token = Token(self.number << host::KEY_BITS | key);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.host.registry().register(&mut SourceFd(&socket.as_raw_fd()), token, interest)
    }

    pub fn deregister(&self, socket: &impl AsRawFd) {
        _ = self.host.registry().deregister(&mut SourceFd(&socket.as_raw_fd()));
    }

    /// Ends the reactor's current or next wait.
    pub fn post(&self, event: Event) {
        self.host.post(self.number, event);
    }

    /// The same for a seat that has lent its loop, but lets the other seats' turns that are due come first, briefly.
    pub fn wake_after_round(&self) {
        self.host.wake_after_round(self.number);
    }

    /// Says whether its turns may wait a few milliseconds for the other seats' turns. At first they may not.
    pub fn set_patient(&self, is_patient: bool) {
        self.host.set_patient(self.number, is_patient);
    }
}

impl Reactor {
    /// One with a host to itself.
    pub fn new() -> io::Result<Reactor> {
        Reactor::on(&Host::new()?)
    }

    pub fn on(host: &Arc<Host>) -> io::Result<Reactor> {
        let seat = Seat { host: host.clone(), number: host.add_seat()? };
        Ok(Reactor { seat, events: Vec::new(), started: host.now(), slept: Duration::ZERO })
    }

    pub fn now(&self) -> Time {
        self.seat.host.now()
    }

    pub fn instant_of(&self, time: Time) -> Instant {
        self.seat.host.instant_of(time)
    }

    /// The time since the start that was not spent waiting.
    pub fn busy(&self) -> Duration {
        (self.now() - self.started).saturating_sub(self.slept)
    }

    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    pub fn inbox<T>(&self) -> Arc<Inbox<T>> {
        Arc::new(Inbox { items: Mutex::default(), seat: self.seat.clone() })
    }

    /// What the last wait found ready.
    pub fn events(&self) -> &[Event] {
        &self.events
    }

    /// Returns the time, at the latest at `deadline`.
    pub fn wait(&mut self, deadline: Time) -> io::Result<Time> {
        let began = self.now();
        self.seat.host.attend(self.seat.number, deadline, None, &mut self.events);
        Ok(self.wake_up(began))
    }

    /// Waits and runs `turn` in a loop, but on any of the host's threads. Each turn is told the time, and gives the
    /// next deadline. It should not block. If it unwinds, then so does this call.
    pub fn lend<T: Send>(
        &mut self,
        deadline: Time,
        mut turn: impl FnMut(&Reactor, Time) -> ControlFlow<T, Time> + Send,
    ) -> T {
        let (Seat { host, number }, span) = (self.seat.clone(), tracing::Span::current());
        let (mut ended, mut outcome) = (self.now(), None);
        let mut lent = |events: &mut Vec<Event>| {
            let _span = span.enter();
            mem::swap(events, &mut self.events);
            let now = self.wake_up(ended);
            let flow = panic::catch_unwind(AssertUnwindSafe(|| turn(self, now)));
            ended = self.now();
            outcome = match flow {
                Ok(ControlFlow::Continue(deadline)) => return Some(deadline),
                Ok(ControlFlow::Break(result)) => Some(Ok(result)),
                Err(cause) => Some(Err(cause)),
            };
            None
        };
        let mut unseen = Vec::new();
        host.attend(number, deadline, Some(&mut lent), &mut unseen);
        unseen.into_iter().for_each(|event| host.post(number, event));
        outcome.expect("the last turn has ended").unwrap_or_else(|it| panic::resume_unwind(it))
    }

    fn wake_up(&mut self, asleep_since: Time) -> Time {
        let now = self.now();
        self.slept += now - asleep_since;
        now
    }
}

/// Things that other threads hand to the core thread, which takes them all at every turn.
pub struct Inbox<T> {
    items: Mutex<Vec<T>>,
    seat: Seat,
}

impl<T> Inbox<T> {
    /// For senders that have a bound of their own, such as the results of work that was handed out.
    pub fn post(&self, item: T) {
        _ = self.offer(item, usize::MAX);
    }

    /// Gives the item back if `max` are waiting already.
    pub fn offer(&self, item: T, max: usize) -> Result<(), T> {
        let mut items = self.items.lock().unwrap();
        if items.len() >= max {
            return Err(item);
        }
        items.push(item);
        let first = items.len() == 1;
        drop(items);
        if first {
            self.wake();
        }
        Ok(())
    }

    pub fn take(&self) -> Vec<T> {
        mem::take(&mut self.items.lock().unwrap())
    }

    /// Ends the core thread's current or next wait.
    pub fn wake(&self) {
        self.seat.post(Event { key: WAKE, ..Event::default() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: Time = Time { micros: u64::MAX };

    #[test]
    fn a_near_deadline_overrides_a_far_one_and_is_slept_through_in_one_go() {
        let mut reactor = Reactor::new().unwrap();
        let inbox = reactor.inbox();
        inbox.post(1);
        reactor.wait(NEVER).unwrap();
        assert_eq!(inbox.take(), [1]);

        for _ in 0..3 {
            let deadline = reactor.now() + Duration::from_micros(2500);
            assert!(reactor.wait(deadline).unwrap() >= deadline);
        }
    }

    #[test]
    fn a_near_deadline_that_was_given_up_ends_no_wait() {
        let mut reactor = Reactor::new().unwrap();
        reactor.inbox().post(());
        reactor.wait(reactor.now() + Duration::from_millis(20)).unwrap();
        let deadline = reactor.now() + Duration::from_millis(100);
        assert!(reactor.wait(deadline).unwrap() >= deadline);
    }

    /// The turns all block until each has begun, however few threads were awake. In half of the rounds all are patient.
    #[test]
    fn a_turn_that_blocks_holds_up_no_other_seat() {
        const SEATS: usize = 5;
        let (host, meeting) = (Host::new().unwrap(), std::sync::Barrier::new(SEATS));
        let (reactors, start) = ([(); SEATS].map(|()| Reactor::on(&host).unwrap()), host.now());
        std::thread::scope(|scope| {
            for mut reactor in reactors {
                let (meeting, mut due, mut turns) = (&meeting, start, 0);
                let turn = move |reactor: &Reactor, now| {
                    assert!(now >= due);
                    reactor.seat().set_patient(turns % 4 < 2);
                    meeting.wait();
                    (turns, due) = (turns + 1, due + Duration::from_millis(10));
                    if turns < 20 { ControlFlow::Continue(due) } else { ControlFlow::Break(()) }
                };
                scope.spawn(move || reactor.lend(start, turn));
            }
        });
    }

    /// The turn that asks for it blocks until it has come.
    #[test]
    fn a_seat_that_waits_for_a_round_gets_its_turn_even_if_the_round_does_not_end() {
        const LAPS: usize = 50;
        let (host, (sender, receiver)) = (Host::new().unwrap(), std::sync::mpsc::channel());
        let [mut closer, mut other] = [(); 2].map(|()| Reactor::on(&host).unwrap());
        let (seat, mut sent, mut laps) = (closer.seat().clone(), 0, 0);
        let flow = |laps, next| {
            if laps < LAPS { ControlFlow::Continue(next) } else { ControlFlow::Break(()) }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                closer.lend(NEVER, |_, _| {
                    sender.send(()).unwrap();
                    sent += 1;
                    flow(sent, NEVER)
                })
            });
            other.lend(Time::default(), move |_, now| {
                seat.wake_after_round();
                receiver.recv().unwrap();
                laps += 1;
                flow(laps, now + Duration::from_micros(fastrand::u64(..1000)))
            });
        });
    }

    /// Each seat passes a count to the next, while the seats go in and out of their loops.
    #[test]
    fn no_wake_up_is_lost_whether_a_seat_lends_its_loop_or_waits() {
        const SEATS: usize = 6;
        const LAPS: usize = 3000;
        let host = Host::new().unwrap();
        let reactors = [(); SEATS].map(|()| Reactor::on(&host).unwrap());
        let inboxes = reactors.each_ref().map(Reactor::inbox);
        inboxes[0].post(0);
        std::thread::scope(|scope| {
            for (at, mut reactor) in reactors.into_iter().enumerate() {
                let (own, next, mut laps) = (&inboxes[at], &inboxes[(at + 1) % SEATS], 0);
                let mut pass = move || {
                    for count in own.take() {
                        assert_eq!(count, laps * SEATS + at);
                        next.post(count + 1);
                        laps += 1;
                    }
                    laps == LAPS
                };
                scope.spawn(move || {
                    while !reactor.lend(NEVER, |_, _| match pass() {
                        false if fastrand::bool() => ControlFlow::Continue(NEVER),
                        is_done => ControlFlow::Break(is_done),
                    }) && !reactor.wait(NEVER).is_ok_and(|_| pass())
                    {}
                });
            }
        });
    }

    #[test]
    fn a_turn_that_unwinds_does_so_on_the_thread_that_lent_it() {
        let mut reactor = Reactor::new().unwrap();
        let turn = |_: &Reactor, _| -> ControlFlow<(), Time> { panic::resume_unwind(Box::new(7)) };
        let lent = AssertUnwindSafe(|| reactor.lend(Time::default(), turn));
        assert_eq!(panic::catch_unwind(lent).unwrap_err().downcast_ref(), Some(&7));
    }
}

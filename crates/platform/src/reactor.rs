//! Where a node's core thread sleeps: until a socket is ready, another thread has posted something
//! to an [`Inbox`], or a deadline has come.
//!
//! `epoll` counts its timeout in whole milliseconds, a fifth of an epoch, so deadlines use a timer
//! descriptor. Most deadlines are timeouts that only ever move away. A system call in every turn would
//! be wasted on those, and a needless wake-up costs far more than one call. So the timer is moved back
//! only once it would end the wait before half of it has passed.

use std::{
    io, mem,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use lockstep_model::Time;
use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

/// The token of events that do nothing but end the wait.
pub const WAKE: Token = Token(usize::MAX);
const MAX_SLEEP: Duration = Duration::from_secs(3600);

pub struct Reactor {
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    timer: OwnedFd,
    timer_due: Time,
    started: Instant,
    slept: Duration,
}

impl Reactor {
    pub fn new() -> io::Result<Reactor> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), WAKE, Interest::READABLE)?;
        let events = Events::with_capacity(1024);
        Ok(Reactor {
            poll,
            events,
            waker,
            timer,
            timer_due: Time::default(),
            started: Instant::now(),
            slept: Duration::ZERO,
        })
    }

    pub fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    /// The time since the start that was not spent waiting.
    pub fn busy(&self) -> Duration {
        self.started.elapsed().saturating_sub(self.slept)
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn inbox<T>(&self) -> Arc<Inbox<T>> {
        Arc::new(Inbox { items: Mutex::default(), waker: self.waker.clone() })
    }

    /// What the last wait found ready.
    pub fn events(&self) -> &Events {
        &self.events
    }

    /// Returns the time, at the latest at `deadline`.
    pub fn wait(&mut self, deadline: Time) -> io::Result<Time> {
        let now = self.now();
        let sleep = (deadline - now).min(MAX_SLEEP);
        if now < deadline && (deadline < self.timer_due || self.timer_due <= now + sleep / 2) {
            let it_value = Timespec::try_from(sleep).expect("an hour fits");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer_due = now + sleep;
        }
        let mut timeout = (deadline <= now).then_some(Duration::ZERO);
        // A process that was paused is interrupted here. It must read what has come meanwhile
        // before it looks at the clock, or it would take every peer for silent.
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
            timeout = Some(Duration::ZERO);
        }
        let woken = self.now();
        self.slept += woken - now;
        Ok(woken)
    }
}

/// Things that other threads hand to the core thread, which takes them all at every turn.
pub struct Inbox<T> {
    items: Mutex<Vec<T>>,
    waker: Arc<Waker>,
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
        self.waker.wake().expect("an event descriptor can be written");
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
}

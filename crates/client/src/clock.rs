//! Asking for the log's time, after a write's call has begun and before its first copy.
//!
//! A first copy that has an old [date](crate::dates) and gets no answer leaves its call unknown for good.
//! No clock here can tell that a date is old, since a paused machine's clocks may all stand still. So a
//! write waits for the answer to a question that is younger than itself. All that wait share one.
//!
//! Questions go to the sequencer that answered the last. If it is slow, the others are asked in turn.

use std::{collections::VecDeque, time::Duration};

use tokio::{sync::watch, time::Instant};

use crate::{pending::Pending, routes::Route};

/// After this long without the time, another sequencer is asked too.
const PATIENCE: Duration = Duration::from_millis(30);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// Requests are numbered as they begin, and a question is named for the last that began before it.
#[derive(Default)]
pub(crate) struct Clock {
    /// By route.
    tellers: Vec<Teller>,
    favourite: Option<usize>,
    /// The writes that wait for the time, in the order of their numbers.
    waiting: VecDeque<(u64, Pending)>,
    /// Of the last question, unless the time has been heard since.
    asked_at: Option<Instant>,
    swept_at: Option<Instant>,
}

struct Teller {
    questions: watch::Sender<u64>,
    asked_at: Option<Instant>,
    owes: bool,
}

impl Clock {
    /// Gives the questions for the next route.
    pub fn add_route(&mut self) -> watch::Receiver<u64> {
        let (questions, receiver) = watch::channel(0);
        self.tellers.push(Teller { questions, asked_at: None, owes: false });
        receiver
    }

    pub fn hold(&mut self, sequence: u64, write: Pending) {
        self.waiting.push_back((sequence, write));
    }

    pub fn holds_any(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Asks a sequencer, if a question is due.
    pub fn ask(&mut self, routes: &[Route], now: Instant) {
        let Some(&(question, _)) = self.waiting.back() else { return };
        if self.asked_at.is_some_and(|at| now - at < PATIENCE) {
            return;
        }
        let free = (0..routes.len()).filter(|&it| routes[it].is_open() && !self.tellers[it].owes);
        let rank = |&it: &usize| {
            let is_other = self.favourite != Some(it);
            (!routes[it].serving, is_other, self.tellers[it].asked_at, fastrand::u32(..))
        };
        let Some(route) = free.min_by_key(rank) else { return };
        let teller = &mut self.tellers[route];
        teller.questions.send_replace(question);
        (teller.owes, teller.asked_at, self.asked_at) = (true, Some(now), Some(now));
    }

    /// The route has told the time. Gives the writes for which that is news.
    pub fn hear(&mut self, route: usize, question: u64) -> Vec<(u64, Pending)> {
        self.tellers[route].owes = false;
        let count = self.waiting.partition_point(|&(sequence, _)| sequence <= question);
        if count > 0 {
            (self.favourite, self.asked_at) = (Some(route), None);
        }
        self.waiting.drain(..count).collect()
    }

    /// Gives the writes whose time is up. That is dear, so it is done only now and then.
    pub fn sweep(&mut self, now: Instant) -> VecDeque<(u64, Pending)> {
        if self.swept_at.is_some_and(|at| now - at < SWEEP_INTERVAL) {
            return VecDeque::new();
        }
        let (over, rest) = self.waiting.drain(..).partition(|(_, write)| now >= write.deadline);
        (self.waiting, self.swept_at) = (rest, Some(now));
        over
    }

    pub fn take_all(&mut self) -> VecDeque<(u64, Pending)> {
        std::mem::take(&mut self.waiting)
    }

    /// The route does not know the time, or has failed.
    pub fn give_up_on(&mut self, route: usize) {
        self.tellers[route].owes = false;
        self.favourite.take_if(|it| *it == route);
    }
}

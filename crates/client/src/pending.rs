//! What is known of a request that has no outcome yet.
//!
//! A request may have several *copies* out, each on a different sequencer and all under one id.
//! The first outcome wins. Only the client knows of all the copies, so only it may conclude
//! "refused", and it does so only when every copy was refused. Once any copy is known to be saved,
//! the answer is never less than that.

use lockstep_api::Reason;
use lockstep_model::Position;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::{Answer, Request, answer::reason};

pub(crate) const MAX_COPIES: usize = 3;
/// The cluster is protecting itself, and a retry would only add to the load.
const OVERLOAD_CODES: [&str; 5] =
    ["overloaded", "over_quota", "disk_full", "hot_key", "partition_unavailable"];

pub(crate) struct Submission {
    pub request: Request,
    /// Is also told when the multiplexer took the request up.
    pub done: Box<dyn FnOnce(Answer, std::time::Instant) + Send>,
}

pub(crate) struct Pending {
    pub submission: Submission,
    pub taken_at: Instant,
    pub deadline: Instant,
    /// When to look at it next. Entries of the agenda with another time are void.
    pub review_at: Instant,
    /// The routes that hold an unanswered copy.
    pub copies: SmallVec<[usize; MAX_COPIES]>,
    /// Where and when the newest copy went.
    pub last_sent: Option<(usize, Instant)>,
    pub retries: u32,
    pub saved: Option<Position>,
    /// Whether a refusal has ruled out further copies.
    pub shed: bool,
    /// Whether a copy ended without being refused.
    in_doubt: bool,
    /// The time that was [heard](crate::clock) after its call began. No copy is dated by an earlier one.
    pub began_ms: u64,
    /// The date of the first copy under its id that may have run.
    pub first_sent_ms: u64,
    /// Whether the time for which an earlier call's record is sure to last has passed.
    is_past_ttl: bool,
    last_reason: Option<Box<Reason>>,
}

impl Pending {
    pub fn new(submission: Submission, taken_at: Instant, deadline: Instant) -> Pending {
        Pending {
            submission,
            taken_at,
            deadline,
            review_at: deadline,
            copies: SmallVec::new(),
            last_sent: None,
            retries: 0,
            saved: None,
            shed: false,
            in_doubt: false,
            began_ms: 0,
            first_sent_ms: 0,
            is_past_ttl: false,
            last_reason: None,
        }
    }

    fn may_have_run(&self) -> bool {
        !self.copies.is_empty() || self.in_doubt || self.saved.is_some()
    }

    /// [Dates](crate::dates) the next copy.
    pub fn date(&mut self, log_time_ms: u64, request_ttl_ms: u64) {
        let log_time_ms = log_time_ms.max(self.began_ms);
        let earlier = self.submission.request.first_sent_ms;
        if !self.may_have_run() {
            self.first_sent_ms = earlier.unwrap_or(log_time_ms);
        }
        let last_date = self.first_sent_ms.saturating_add(request_ttl_ms);
        self.is_past_ttl = earlier.is_some() && log_time_ms > last_date;
        self.submission.request.sent_after_ms = log_time_ms.min(last_date);
    }

    /// Notes that the copy on this route ended with less than an outcome.
    pub fn copy_ended(&mut self, route: usize, answer: Answer) {
        self.copies.retain(|copy| *copy != route);
        self.learn(answer);
    }

    /// Takes in an answer that is less than an outcome.
    pub fn learn(&mut self, answer: Answer) {
        match answer {
            Answer::Saved(position) => {
                self.saved = Some(self.saved.map_or(position, |known| known.min(position)));
            }
            Answer::Refused(reason) => {
                // The client may have known only an old time, and the answer has told it better.
                let is_final = !reason.retryable && (reason.code != "too_old" || self.is_past_ttl);
                self.shed |= is_final || OVERLOAD_CODES.contains(&&*reason.code);
                self.last_reason = Some(Box::new(reason));
            }
            Answer::Unknown(reason) => {
                self.in_doubt = true;
                self.last_reason = Some(Box::new(reason));
            }
            Answer::Committed(_) | Answer::Aborted(..) => unreachable!("an outcome ends it"),
        }
    }

    /// The most that can be said without an outcome.
    pub fn conclusion(&mut self) -> Answer {
        if let Some(position) = self.saved {
            return Answer::Saved(position);
        }
        let last = self.last_reason.take().map(|reason| *reason);
        if self.in_doubt || !self.copies.is_empty() {
            let timeout = || reason("timeout", "no answer came in time", true);
            return Answer::Unknown(last.unwrap_or_else(timeout));
        }
        let unreachable =
            || reason("unreachable", "no sequencer that serves could be reached", true);
        Answer::Refused(last.unwrap_or_else(unreachable))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_over_the_ttl_after_that_of_a_copy_that_may_have_run() {
        let too_old = Answer::Refused(reason("too_old", "", false));
        let lost = Answer::Unknown(reason("disconnected", "", true));
        let saved = Answer::Saved(Position::default());
        for (answer, date) in [(Some(too_old), 20), (Some(lost), 15), (Some(saved), 15), (None, 15)]
        {
            let submission = Submission { request: Request::default(), done: Box::new(|_, _| {}) };
            let mut pending = Pending::new(submission, Instant::now(), Instant::now());
            pending.date(10, 5);
            pending.copies.push(0);
            if let Some(answer) = answer {
                pending.copy_ended(0, answer);
            }
            pending.date(20, 5);
            assert_eq!((pending.submission.request.sent_after_ms, pending.shed), (date, false));
        }
    }

    /// The client and the sequencer that told it the time had both been stopped for longer than the ttl.
    #[test]
    #[should_panic(expected = "no further copy can run")]
    fn known_issue_r7_a_request_whose_one_stale_copy_was_lost_can_still_run() {
        let submission = Submission { request: Request::default(), done: Box::new(|_, _| {}) };
        let mut pending = Pending::new(submission, Instant::now(), Instant::now());
        pending.date(1000, 600_000);
        pending.copy_ended(0, Answer::Unknown(reason("disconnected", "", true)));
        pending.date(3_600_000, 600_000);
        assert_eq!(pending.submission.request.sent_after_ms, 3_600_000, "no further copy can run");
    }
}

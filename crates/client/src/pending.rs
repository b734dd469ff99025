//! What is known of a request that has no outcome yet.
//!
//! A request may have several *copies* out, each on a different sequencer and all under one id.
//! The first outcome wins. Only the client knows of all the copies, so only it may conclude
//! "refused", and it does so only when every copy was refused. Once any copy is known to be saved,
//! the answer is never less than that. Only the refusal `expired` speaks for all copies of an id.

use lockstep_api::Reason;
use lockstep_model::Position;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::{Answer, Request, answer::reason, ids::Moment};

pub(crate) const MAX_COPIES: usize = 3;
/// With these a retry would only add to the load: the cluster is protecting itself, or an admin must act first.
const UNRETRIED_CODES: [&str; 9] = [
    "overloaded",
    "over_quota",
    "disk_full",
    "hot_key",
    "partition_unavailable",
    "unknown_procedure",
    "procedure_disabled",
    "invalid_module",
    "clocks_disagree",
];

pub(crate) struct Submission {
    /// It is large, and would be copied into each queue and table.
    pub request: Box<Request>,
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
    /// Whether an answer has ruled out further copies.
    pub shed: bool,
    /// Whether a copy ended without being refused.
    in_doubt: bool,
    /// Whether the client makes its id. No caller has seen such an id, so it can be replaced.
    pub has_own_id: bool,
    /// No copy under its id was sent before this.
    pub began: Moment,
    last_reason: Option<Box<Reason>>,
}

impl Pending {
    pub fn new(
        submission: Submission,
        taken_at: Instant,
        deadline: Instant,
        began: Moment,
    ) -> Pending {
        Pending {
            has_own_id: submission.request.needs_id(),
            began,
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
            last_reason: None,
        }
    }

    /// No copy under its id has run or ever will, so whatever was heard of them is void.
    pub fn expire(&mut self, reason: Reason) {
        self.copies.clear();
        (self.last_sent, self.saved, self.in_doubt) = (None, None, false);
        (self.shed, self.last_reason) = (false, Some(Box::new(reason)));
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
                self.shed |= !reason.retryable || UNRETRIED_CODES.contains(&&*reason.code);
                self.last_reason = Some(Box::new(reason));
            }
            Answer::Unknown(reason) => {
                self.in_doubt = true;
                self.shed |= reason.code == "forgotten";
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

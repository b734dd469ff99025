//! What a request came to. The five cases ask different things of the caller, so they are types.

use std::{fmt, time::Duration};

use bytes::Bytes;
use lockstep_api::{self as api, Reason, Status};
use lockstep_model::{Epoch, Position};

use crate::Error;

#[derive(Clone, Debug, PartialEq)]
#[must_use = "the request may not have committed"]
pub enum Answer {
    Committed(Committed),
    /// It ran at this position and changed nothing.
    Aborted(Position, Reason),
    /// It is durable, and ordered at or before this position. Send it again for its outcome.
    Saved(Position),
    /// Every copy that this call sent has had no effect, and never will. An earlier call with the
    /// same id may have.
    Refused(Reason),
    /// It may have taken effect, or may yet. Send it again with the same id.
    Unknown(Reason),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Committed {
    pub position: Position,
    /// What a call returned.
    pub result: Bytes,
    /// What a read found, in key order.
    pub rows: Vec<api::Row>,
    /// For a read of bounded age: at most how old its rows were when it was sent.
    pub age: Option<Duration>,
    /// The modules listed, or the version that a change to a module created.
    pub modules: Vec<api::Module>,
    /// What a look-up found.
    pub found: Option<Box<Answer>>,
}

impl Answer {
    /// Treats anything but a commit as an error.
    pub fn committed(self) -> Result<Committed, Error> {
        match self {
            Answer::Committed(committed) => Ok(committed),
            other => Err(Error::NotCommitted(Box::new(other))),
        }
    }

    pub fn status(&self) -> Status {
        match self {
            Answer::Committed(_) => Status::Committed,
            Answer::Aborted(..) => Status::Aborted,
            Answer::Saved(_) => Status::Saved,
            Answer::Refused(_) => Status::Refused,
            Answer::Unknown(_) => Status::Unknown,
        }
    }

    pub fn position(&self) -> Option<Position> {
        match self {
            Answer::Committed(committed) => Some(committed.position),
            Answer::Aborted(position, _) | Answer::Saved(position) => Some(*position),
            Answer::Refused(_) | Answer::Unknown(_) => None,
        }
    }

    pub fn reason(&self) -> Option<&Reason> {
        match self {
            Answer::Aborted(_, reason) | Answer::Refused(reason) | Answer::Unknown(reason) => {
                Some(reason)
            }
            Answer::Committed(_) | Answer::Saved(_) => None,
        }
    }

    /// How long to wait before sending the request again, if the cluster gave advice.
    pub fn retry_after(&self) -> Option<Duration> {
        let millis = self.reason()?.retry_after_ms;
        (millis > 0).then(|| Duration::from_millis(millis.into()))
    }
}

pub(crate) fn reason(code: &str, message: impl Into<String>, retryable: bool) -> Reason {
    Reason { code: code.into(), message: message.into(), retryable, ..Default::default() }
}

impl From<api::Answer> for Answer {
    fn from(answer: api::Answer) -> Answer {
        let status = answer.status();
        let api::Answer { position, reason, result, rows, modules, found, age_ms, .. } = answer;
        let api::Position { epoch, index } = position.unwrap_or_default();
        let position = Position { epoch: Epoch(epoch), index };
        match status {
            Status::Committed => {
                let found = found.map(|found| Box::new(Answer::from(*found)));
                let age = age_ms.map(|millis| Duration::from_millis(millis.into()));
                Answer::Committed(Committed { position, result, rows, age, modules, found })
            }
            Status::Aborted => Answer::Aborted(position, reason.unwrap_or_default()),
            Status::Saved => Answer::Saved(position),
            Status::Refused => Answer::Refused(reason.unwrap_or_default()),
            Status::Unknown => Answer::Unknown(reason.unwrap_or_default()),
        }
    }
}

impl From<Answer> for api::Answer {
    fn from(answer: Answer) -> api::Answer {
        let place = |at: Position| api::Position { epoch: at.epoch.0, index: at.index };
        let head = api::Answer {
            status: answer.status().into(),
            position: answer.position().map(place),
            reason: answer.reason().cloned(),
            ..Default::default()
        };
        let Answer::Committed(Committed { result, rows, age, modules, found, .. }) = answer else {
            return head;
        };
        let found = found.map(|found| Box::new(api::Answer::from(*found)));
        let age_ms = age.map(|age| age.as_millis() as u32);
        api::Answer { result, rows, age_ms, modules, found, ..head }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Answer::Committed(committed) => write!(f, "committed at {}", committed.position),
            Answer::Aborted(at, why) => {
                write!(f, "aborted at {at} ({}): {}", why.code, why.message)
            }
            Answer::Saved(at) => write!(f, "saved at {at}"),
            Answer::Refused(why) => write!(f, "refused ({}): {}", why.code, why.message),
            Answer::Unknown(why) => write!(f, "unknown ({}): {}", why.code, why.message),
        }?;
        self.retry_after().map_or(Ok(()), |wait| write!(f, " (retry in {} ms)", wait.as_millis()))
    }
}

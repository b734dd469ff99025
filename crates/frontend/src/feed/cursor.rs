//! Where a reader of the feed has got to, and in which history.

use std::{fmt, str::FromStr};

use lockstep_api as api;
use lockstep_model::{Epoch, Position, history::Mark};
use tonic::Status;

pub struct Cursor {
    /// The first position that has not been read.
    pub next: Position,
    /// That of the last epoch read, so its text leaves the epoch out. A person who types a position gives none.
    pub mark: Option<Mark>,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.next)?;
        let mark = self.mark.map(|it| it.to_string()).unwrap_or_default();
        mark.split_once('-').iter().try_for_each(|(_, history)| write!(f, "@{history}"))
    }
}

impl FromStr for Cursor {
    type Err = Status;

    fn from_str(text: &str) -> Result<Cursor, Status> {
        let (position, mark) = text.split_once('@').map_or((text, None), |it| (it.0, Some(it.1)));
        let invalid = || {
            Status::invalid_argument(
                "give a position as EPOCH.INDEX, or a cursor exactly as the feed gave it",
            )
        };
        let next = position.parse().map_err(|_| invalid())?;
        let mark =
            mark.map(|history| format!("{:016x}-{history}", last_epoch_before(next).0).parse());
        Ok(Cursor { next, mark: mark.transpose().map_err(|_| invalid())? })
    }
}

/// The epoch of the position just before `next`.
pub fn last_epoch_before(next: Position) -> Epoch {
    Epoch(next.epoch.0.saturating_sub((next.index == 0).into()))
}

pub fn to_api(position: Position) -> Option<api::Position> {
    Some(api::Position { epoch: position.epoch.0, index: position.index })
}

pub fn from_api(field: Option<api::Position>) -> Position {
    let api::Position { epoch, index } = field.unwrap_or_default();
    Position { epoch: Epoch(epoch), index }
}

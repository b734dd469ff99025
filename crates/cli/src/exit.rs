//! Exit codes. A script must be able to tell "no" from "not now" from "nobody knows".

use std::{fmt, process::ExitCode};

use lockstep_client::{Answer, Error};

use crate::output::note;

pub const HELP: &str = "\
Exit codes:
  0  done: committed, saved if --saved-only asked for that, or all hashes equal
  1  error: bad input, a busy port or folder, a failed disk
  2  the command line is wrong
  3  aborted: it ran and changed nothing
  4  refused: this attempt had no effect; an earlier one with the same --id may have
  5  unknown: it may have taken effect; repeat it with the same --id
  6  the cluster cannot be reached
  7  get: a key does not exist
  8  verify: some replicas could not be compared; status --wait: the time ran out
  9  verify: replicas differ; bench: the final check failed
 10  done, but its output could not be written";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    Error = 1,
    Aborted = 3,
    Refused = 4,
    Unknown = 5,
    Unreachable = 6,
    NotFound = 7,
    Incomplete = 8,
    CheckFailed = 9,
    OutputLost = 10,
}

/// The context of an error that came after a command's first effects. It says what to do.
#[derive(Clone, Copy, Debug)]
pub struct PartlyDone(pub &'static str);

impl fmt::Display for PartlyDone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl Exit {
    pub fn of(answer: &Answer) -> Exit {
        match answer {
            Answer::Committed(_) => Exit::Done,
            Answer::Aborted(..) => Exit::Aborted,
            Answer::Refused(_) => Exit::Refused,
            // What is saved may yet abort, and has given no result.
            Answer::Saved(_) | Answer::Unknown(_) => Exit::Unknown,
        }
    }

    /// Prints the error, and gives its code.
    pub fn report(error: &anyhow::Error) -> Exit {
        note(format_args!("error: {error:#}"));
        match error.downcast_ref() {
            Some(Error::Unreachable(_)) => Exit::Unreachable,
            Some(Error::NotCommitted(_)) if error.is::<PartlyDone>() => Exit::Unknown,
            Some(Error::NotCommitted(answer)) => Exit::of(answer),
            Some(Error::Credentials(_) | Error::Zone(_)) | None => Exit::Error,
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> ExitCode {
        ExitCode::from(exit as u8)
    }
}

#[test]
fn a_command_that_got_no_outcome_has_not_succeeded() {
    let saved = Answer::Saved(Default::default());
    assert_eq!(Exit::of(&saved), Exit::Unknown);
    assert_eq!(Exit::report(&saved.committed().unwrap_err().into()), Exit::Unknown);
}

//! How a transaction ends. Everything here is deterministic: all replicas get the same value,
//! but for [`ExecResult::Evicted`].
//! What goes wrong on one node only is a [`Fault`](crate::store::Fault), never an abort.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, LogTime, Position, Row,
    catalog::{Module, ModuleInfo},
    limits,
    txn::Access,
};

/// What running one copy of a request at its place in the order came to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExecResult {
    /// The final answer. For a repeated request it is that of the first copy, position included.
    Decided(Position, Outcome),
    /// Reconnaissance was wrong: the call wanted other keys too, or had been given too many. Nothing
    /// was written or recorded.
    Stale(Wanted),
    /// The copy needed more than its allowance. Nothing was written or recorded.
    OverAllowance,
    /// The copy reached the order after its deadline. Nothing was written or recorded.
    Expired,
    /// The id belongs to a different request. Nothing was written or recorded.
    IdReused {
        /// Whether that request's record is from format 13, and so expires whatever the kind of its id.
        is_migrated: bool,
    },
    /// A [recall](crate::txn::Op::Recall) found no record. Nothing was written or recorded.
    NotOnRecord,
    /// A change to the catalog named a version so old that nothing tells whether an earlier copy
    /// created it. Nothing was written.
    Forgotten,
    /// The copy was ordered before its id's date. Nothing was written or recorded.
    DateAhead,
    /// The copy was ordered after its id's window. Nothing was written or recorded.
    WindowEnded,
    /// A look-up or a recall came after its id's window, and no copy ran within that.
    NeverRan,
    /// A look-up or a recall came after its id's window, and this replica may have evicted the record. It
    /// is the only result on which replicas may differ.
    Evicted,
    /// The call has [rolled](crate::env), and must run again. Nothing was written or recorded.
    Rolled {
        /// The horizon of receipts, if its rolls depend on that.
        horizon: Option<LogTime>,
        /// That it was stale or over its allowance. `None` if it was only a rehearsal.
        why: Option<Box<ExecResult>>,
    },
    /// The procedure of a call under a chosen id could not begin. Nothing was written or recorded.
    NotCallable(NotCallable),
    /// The call asked for the time in an epoch whose clocks disagree. Nothing was written or recorded.
    ClocksDisagree,
}

/// Why a procedure cannot begin. Each reason lies in the catalog, and passes with a later change to that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum NotCallable {
    #[error("no such module is deployed, or it has no such procedure")]
    Missing,
    #[error("an administrator has disabled the procedure")]
    Disabled,
    #[error("the deployed module cannot be run")]
    Invalid,
}

impl NotCallable {
    pub fn of(code: AbortCode) -> Option<NotCallable> {
        let all = [NotCallable::Missing, NotCallable::Disabled, NotCallable::Invalid];
        all.into_iter().find(|it| it.code() == code)
    }

    /// What a call under any other kind of id aborts with.
    pub fn code(self) -> AbortCode {
        match self {
            NotCallable::Missing => AbortCode::UnknownProcedure,
            NotCallable::Disabled => AbortCode::ProcedureDisabled,
            NotCallable::Invalid => AbortCode::InvalidModule,
        }
    }
}

/// What a stale run found out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// The accesses that it had not declared, or its [trace](crate::discovery) if it was traced.
    pub accesses: Vec<Access>,
    /// How many reads, writes and scans it made before the first of those. A run that declares them
    /// makes more, unless the data or the procedure has changed. Of a trace, how many accesses come
    /// before the first that was not declared.
    pub depth: u32,
    /// Whether it passed a limit, perhaps only by its guesses. It then gives no accesses.
    pub is_too_large: bool,
}

pub type Outcome = Result<Output, Abort>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// What a procedure returned. Empty for an update, unless it deletes by prefix.
    Value(Blob),
    /// The rows that exist among those asked for, in key order, or descending if all its ranges are.
    Rows(Vec<Row>),
    /// The current version of each module, or the one just created.
    Modules(Vec<ModuleInfo>),
    /// What became of a request id, if it is on record. The outcome is encoded.
    IdempotencyRecord(Option<(Position, Blob)>),
    /// A module's current version with its code, unless the reader has that version already.
    Module(Option<Box<Module>>),
}

/// Why a transaction changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abort {
    pub code: AbortCode,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum AbortCode {
    /// The procedure chose to abort; the message is its own.
    Rejected,
    CheckFailed,
    NotANumber,
    Overflow,
    UndeclaredKey,
    UnknownProcedure,
    InvalidModule,
    VersionConflict,
    OutOfFuel,
    OutOfMemory,
    Trap,
    TooLarge,
    ProcedureDisabled,
    /// A roll-back found no such version, or its code is no longer kept.
    VersionUnavailable,
}

impl Abort {
    pub(crate) const AFTER_ROLL: &str = "after a roll, ";

    /// Whether a roll led to a key that was not declared, in a run that could not be repeated.
    pub fn is_for_rolled_key(&self) -> bool {
        self.code == AbortCode::UndeclaredKey && self.message.starts_with(Abort::AFTER_ROLL)
    }

    pub fn new(code: AbortCode, message: impl Into<String>) -> Abort {
        let mut message = message.into();
        let fits = (0..=limits::MESSAGE_BYTES).rfind(|&end| message.is_char_boundary(end));
        message.truncate(fits.unwrap_or(0));
        Abort { code, message }
    }
}

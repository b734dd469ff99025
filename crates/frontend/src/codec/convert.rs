//! Between the API's messages and the model. Whatever a client sends becomes a transaction or an
//! [`Invalid`], and never a panic.

use std::{cell::RefCell, time::Duration};

use bytes::Bytes;
use lockstep_api::{self as api, check, mutation, request::Operation};
use lockstep_model::{
    Blob, Outcome, Output, Position,
    catalog::{EarlierCode, ModuleInfo, Revision},
    codec,
    foreign_receipt::ForeignReceipt,
    range::KeyRange,
    read::{self, Found},
    txn::{Access, Check, Condition, Invalid, Mutation, Op, Sealed, Txn},
};
use lockstep_sequencer::Answer;

use crate::codec::quoting;

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(60);

/// Decoders stop at this many keys, arguments, checks or mutations, to bound their memory.
pub const MAX_ITEMS: usize = 65_536;

pub fn too_many_items() -> Invalid {
    Invalid(format!("a request can list at most {MAX_ITEMS} keys, arguments, checks and mutations"))
}

/// The fields of a request beside its operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head<'a> {
    pub sequence: u64,
    pub id: &'a [u8],
    pub saved_only: bool,
    pub timeout_ms: u32,
    pub id_is_random: bool,
    pub sent_after_ms: Option<u64>,
}

impl Head<'_> {
    pub fn of(request: &api::Request) -> Head<'_> {
        let &api::Request {
            attempt: _,
            sequence,
            ref id,
            saved_only,
            timeout_ms,
            id_is_random,
            sent_after_ms,
            operation: _,
        } = request;
        Head { sequence, id, saved_only, timeout_ms, id_is_random, sent_after_ms }
    }

    pub fn timeout(&self) -> Duration {
        match self.timeout_ms {
            0 => DEFAULT_TIMEOUT,
            millis => Duration::from_millis(millis.into()).min(MAX_TIMEOUT),
        }
    }

    fn seal(&self, accesses: Vec<Access>, op: Op) -> Result<Sealed, Invalid> {
        Sealed::new(Some(self.id).filter(|id| !id.is_empty()), accesses, op, nonce)
    }
}

/// A call of a procedure, with its lists in the form that a transaction keeps.
#[derive(Default)]
pub struct Call<'a> {
    pub procedure: &'a str,
    pub args: Vec<Blob>,
    /// The order matters only within each of the request's lists.
    pub accesses: Vec<Access>,
    pub discover: bool,
}

impl Call<'_> {
    #[inline]
    pub fn seal(self, head: &Head) -> Result<Sealed, Invalid> {
        let Call { procedure, args, mut accesses, discover } = self;
        let (module, procedure) = split_procedure(procedure)?;
        if head.id.is_empty() {
            // Its record goes beside its first key, which should be one that it writes.
            accesses.sort_by_key(|it| (it.is_deposit(), it.prefix, !it.is_write()));
        }
        let discover = discover || accesses.is_empty();
        head.seal(accesses, Op::Call { module, procedure, args, discover })
    }
}

pub fn transaction(request: &api::Request) -> Result<Txn, Invalid> {
    seal(request).map(Sealed::into_txn)
}

pub fn seal(request: &api::Request) -> Result<Sealed, Invalid> {
    let head = Head::of(request);
    let mut accesses = Vec::new();
    let mut declare = |keys: &[Bytes], access: fn(Blob) -> Access| {
        accesses.extend(keys.iter().map(blob).map(access));
    };
    let op = match &request.operation {
        Some(Operation::Read(read)) => {
            declare(&read.keys, Access::read);
            declare(&read.prefixes, |prefix| Access::read(prefix).as_prefix());
            if read.ranges.iter().any(|range| range.write) {
                return Err(Invalid("a read cannot write: leave `write` out of its ranges".into()));
            }
            if read.max_age_ms.is_some() && !head.id.is_empty() {
                return Err(Invalid(
                    "a read with `max_age_ms` leaves no record: leave `id` out".into(),
                ));
            }
            add_ranges(&mut accesses, &read.ranges)?;
            Op::Read
        }
        Some(Operation::Update(update)) => Op::Update {
            checks: update.checks.iter().map(check).collect::<Result<_, _>>()?,
            mutations: update.mutations.iter().map(mutation).collect::<Result<_, _>>()?,
        },
        Some(Operation::Call(call)) => {
            declare(&call.writes, Access::write);
            declare(&call.reads, Access::read);
            declare(&call.write_prefixes, |prefix| Access::write(prefix).as_prefix());
            declare(&call.read_prefixes, |prefix| Access::read(prefix).as_prefix());
            declare(&call.deposits, Access::deposit);
            add_ranges(&mut accesses, &call.ranges)?;
            let (procedure, args) = (&call.procedure, call.args.iter().map(blob).collect());
            return Call { procedure, args, accesses, discover: call.discover }.seal(&head);
        }
        Some(Operation::Deploy(api::Deploy { name, code, version })) => {
            Op::Deploy { name: name.as_str().into(), version: *version, code: code.clone() }
        }
        Some(Operation::RollBack(api::RollBack { name, to, version })) => {
            let revision = Revision::RollBack { to: (*to > 0).then_some(*to) };
            Op::Revise { name: name.as_str().into(), version: *version, revision }
        }
        Some(Operation::Disable(switch)) => revise_procedure(switch, Revision::Disable)?,
        Some(Operation::Enable(switch)) => revise_procedure(switch, Revision::Enable)?,
        Some(Operation::ListModules(_)) => Op::ListModules,
        Some(Operation::LookUp(_)) => Op::LookUp,
        Some(Operation::ImportReceipt(_)) if !head.id.is_empty() => {
            return Err(Invalid("a receipt has its own id: leave `id` out".into()));
        }
        Some(Operation::ImportReceipt(it)) => {
            return ForeignReceipt::parse(&it.receipt).map(Sealed::of_receipt);
        }
        None => return Err(Invalid("the request has no operation".into())),
    };
    head.seal(accesses, op)
}

fn add_ranges(accesses: &mut Vec<Access>, ranges: &[api::Range]) -> Result<(), Invalid> {
    for &api::Range { ref prefix, limit, ref after, reverse, write } in ranges {
        let after = Some(&after[..]).filter(|after| !after.is_empty());
        accesses.push(KeyRange { prefix, after, limit: limit as usize, reverse, write }.access()?);
    }
    Ok(())
}

fn split_procedure(name: &str) -> Result<(Blob, Blob), Invalid> {
    let Some((module, procedure)) = name.split_once('.') else {
        let name = Blob::from(name);
        return Err(Invalid(format!("write the procedure `{name}` as MODULE.PROCEDURE")));
    };
    Ok((module.into(), procedure.into()))
}

fn revise_procedure(
    switch: &api::ProcedureSwitch,
    how: fn(Blob) -> Revision,
) -> Result<Op, Invalid> {
    let (name, procedure) = split_procedure(&switch.procedure)?;
    Ok(Op::Revise { name, version: switch.version, revision: how(procedure) })
}

fn check(check: &api::Check) -> Result<Check, Invalid> {
    let key = blob(&check.key);
    let condition = match &check.condition {
        Some(check::Condition::Exists(true)) => Condition::Exists,
        Some(check::Condition::Exists(false)) => Condition::Absent,
        Some(check::Condition::Equals(value)) => Condition::Equals(blob(value)),
        Some(check::Condition::AtLeast(min)) => Condition::AtLeast(*min),
        Some(check::Condition::AtMost(max)) => Condition::AtMost(*max),
        None => {
            let needs = "exactly one of `exists`, `equals`, `at_least` and `at_most`";
            return Err(Invalid(format!("the check of `{key}` needs {needs}")));
        }
    };
    Ok(Check { key, condition })
}

fn mutation(mutation: &api::Mutation) -> Result<Mutation, Invalid> {
    let key = blob(&mutation.key);
    match &mutation.change {
        Some(mutation::Change::Put(value)) => Ok(Mutation::Put(key, blob(value))),
        Some(mutation::Change::Delete(true)) => Ok(Mutation::Delete(key)),
        Some(mutation::Change::Add(amount)) => Ok(Mutation::Add(key, *amount)),
        Some(mutation::Change::Deposit(amount)) => Ok(Mutation::Deposit(key, *amount)),
        Some(mutation::Change::DeleteFirst(rows)) => Ok(Mutation::DeleteFirst(key, *rows)),
        Some(mutation::Change::Delete(false)) | None => {
            let needs = "exactly one of `put`, `add`, `deposit`, `delete_first` and `delete`, which must be true";
            Err(Invalid(format!("the mutation of `{key}` needs {needs}")))
        }
    }
}

fn blob(bytes: &Bytes) -> Blob {
    bytes[..].into()
}

/// One generator has only 64 bits of state, too few to keep a whole fleet's nonces apart.
pub fn nonce() -> u128 {
    thread_local! {
        static HALVES: RefCell<[fastrand::Rng; 2]> =
            RefCell::new([(); 2].map(|()| fastrand::Rng::with_seed(lockstep_platform::entropy())));
    }
    HALVES.with_borrow_mut(|[high, low]| u128::from(high.u64(..)) << 64 | u128::from(low.u64(..)))
}

pub fn answer(answer: Answer) -> api::Answer {
    match answer {
        Answer::Saved(at) => ordered(api::Status::Saved, at),
        Answer::Decided(at, outcome) => decided(at, outcome),
        Answer::Read(Found { position, age_ms, rows }) => {
            let row =
                |(key, value)| api::Row { key: rows.slice_ref(key), value: rows.slice_ref(value) };
            let rows = read::rows(&rows).map(row).collect();
            api::Answer { rows, age_ms, ..ordered(api::Status::Committed, position) }
        }
        Answer::Refused(refusal) => {
            let mut answer = refused(refusal.code(), refusal.to_string(), refusal.retryable());
            if let Some(reason) = &mut answer.reason {
                reason.partition = refusal.partition().map(|it| it.0.into());
            }
            with_advice(answer, refusal.retry_after())
        }
        Answer::Forgotten => {
            let message = "the id's window has ended and its record is gone: it cannot run now, but may have, so check the data";
            let reason = reason("forgotten", message.into(), false);
            api::Answer { status: api::Status::Unknown.into(), reason, ..Default::default() }
        }
        Answer::Unknown => {
            let message = "the request may have taken effect: send it again with the same id";
            let reason = reason("no_answer", message.into(), true);
            api::Answer { status: api::Status::Unknown.into(), reason, ..Default::default() }
        }
    }
}

pub fn refused(code: &str, message: String, retryable: bool) -> api::Answer {
    let reason = reason(code, quoting::shortened(message, quoting::MAX_REASON_BYTES), retryable);
    api::Answer { status: api::Status::Refused.into(), reason, ..Default::default() }
}

/// Tells the caller of a refused request when to retry. The wait is rounded up, since 0 means none.
pub fn with_advice(mut answer: api::Answer, retry_after: Option<Duration>) -> api::Answer {
    if let (Some(reason), Some(wait)) = (&mut answer.reason, retry_after) {
        let millis = wait.as_micros().div_ceil(1000).max(1);
        reason.retry_after_ms = millis.try_into().unwrap_or(u32::MAX);
    }
    answer
}

pub fn invalid(Invalid(message): Invalid) -> api::Answer {
    refused("invalid", message, false)
}

fn decided(at: Position, outcome: Outcome) -> api::Answer {
    let mut answer = ordered(api::Status::Committed, at);
    match outcome {
        Ok(Output::Value(value)) => answer.result = bytes(&value),
        Ok(Output::Rows(rows)) => {
            let row = |(key, value)| api::Row { key: bytes(&key), value: bytes(&value) };
            answer.rows = rows.into_iter().map(row).collect();
        }
        Ok(Output::Modules(modules)) => answer.modules = modules.iter().map(module).collect(),
        Ok(Output::Module(_)) => unreachable!("only a node reads a module's code"),
        Ok(Output::IdempotencyRecord(record)) => {
            answer.found = record.map(|(at, outcome)| {
                Box::new(decided(at, codec::decode(&outcome).expect("records hold outcomes")))
            });
        }
        Err(abort) => {
            answer.set_status(api::Status::Aborted);
            answer.reason = reason(abort.code.into(), abort.message, false);
        }
    }
    answer
}

fn ordered(status: api::Status, at: Position) -> api::Answer {
    api::Answer { status: status.into(), position: Some(position(at)), ..Default::default() }
}

fn reason(code: &str, message: String, retryable: bool) -> Option<api::Reason> {
    Some(api::Reason { code: code.into(), message, retryable, ..Default::default() })
}

fn module(info: &ModuleInfo) -> api::Module {
    let earlier = |&EarlierCode { version, digest, size_bytes }: &EarlierCode| api::EarlierCode {
        version,
        digest: digest.to_string(),
        size_bytes,
    };
    api::Module {
        name: info.name.to_string(),
        version: info.version,
        digest: info.digest.to_string(),
        deployed: Some(position(info.deployed)),
        size_bytes: info.size_bytes,
        origin: info.origin,
        disabled: info.disabled.iter().map(Blob::to_string).collect(),
        restorable: info.restorable.iter().map(earlier).collect(),
    }
}

fn position(at: Position) -> api::Position {
    api::Position { epoch: at.epoch.0, index: at.index }
}

fn bytes(blob: &Blob) -> Bytes {
    if blob.is_empty() { Bytes::new() } else { Bytes::copy_from_slice(blob) }
}

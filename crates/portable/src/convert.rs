//! Between the generated types and the model's. What comes from a backup may be anything, so nothing
//! here panics.

use bytes::Bytes;
use lockstep_model::{
    Amount, Blob, DatedId, Digest, Epoch, IdKind, LogTime, Position, Slot, StateHash, Tenant,
    catalog::Revision,
    log,
    range::KeyRange,
    txn::{self, AccessKind, Condition, IdempotencyRecord, Op},
};

use crate::{
    Access, Branch, Check, Deposit, Entry, IdRecord, Malformed, ModuleChange, Mutation, Place,
    Progress, Transaction, access, check, entry::Kind, module_change, mutation,
    transaction::Operation,
};

pub fn hash_bytes(hash: StateHash) -> Bytes {
    Bytes::copy_from_slice(&hash.0.to_le_bytes())
}

pub fn hash_from(bytes: &[u8]) -> Result<StateHash, Malformed> {
    Ok(StateHash(u128::from_le_bytes(array(bytes)?)))
}

fn array<const N: usize>(bytes: &[u8]) -> Result<[u8; N], Malformed> {
    bytes.try_into().map_err(Malformed::of)
}

fn blob(bytes: &Bytes) -> Blob {
    Blob::from(&bytes[..])
}

fn slot(number: u32) -> Result<Slot, Malformed> {
    let is_slot = number < Slot::COUNT.into() || number == IdempotencyRecord::NO_SLOT.0.into();
    is_slot.then_some(Slot(number as u16)).ok_or_else(|| Malformed::of("there is no such slot"))
}

fn unknown(what: &str) -> Malformed {
    Malformed::of(format_args!("{what} is of an unknown kind"))
}

impl Entry {
    pub fn position(&self) -> Position {
        Position { epoch: Epoch(self.epoch), index: self.index }
    }

    /// Only what changes the database has a time.
    pub fn wall_ms(&self) -> Option<u64> {
        match self.kind.as_ref()? {
            Kind::Transaction(transaction) => Some(transaction.wall_ms),
            Kind::ModuleChange(change) => Some(change.wall_ms),
            Kind::Config(_) | Kind::Barrier(_) | Kind::EpochEnd(_) => None,
        }
    }

    /// If so, its time may be wrong by any amount.
    pub fn clocks_disagree(&self) -> bool {
        match &self.kind {
            Some(Kind::Transaction(transaction)) => transaction.clocks_disagree,
            Some(Kind::ModuleChange(change)) => change.clocks_disagree,
            _ => false,
        }
    }
}

impl Place {
    pub fn of(position: Position) -> Option<Place> {
        Some(Place { epoch: position.epoch.0, index: position.index })
    }

    pub fn to_model(field: Option<Place>) -> Position {
        let Place { epoch, index } = field.unwrap_or_default();
        Position { epoch: Epoch(epoch), index }
    }
}

impl Progress {
    /// The log time up to which the partition has uploaded all. 0.2.0 gave only one that may be later.
    pub fn reached(&self) -> LogTime {
        LogTime {
            millis: if self.inheritance.is_some() { self.reached_ms } else { self.log_time_ms },
        }
    }
}

impl crate::Site {
    pub fn is_same(&self, other: Option<&Self>) -> bool {
        let shares_file = other.is_some_and(|it| it.files.iter().any(|it| self.files.contains(it)));
        self.moves == other.map_or(0, |it| it.moves) && (self.moves == 0 || shares_file)
    }
}

impl Branch {
    pub fn of(branch: log::Branch) -> Option<Branch> {
        Some(Branch { epoch: branch.epoch.0, lot: branch.lot })
    }

    pub fn to_model(field: Option<Branch>) -> log::Branch {
        let Branch { epoch, lot } = field.unwrap_or_default();
        log::Branch { epoch: Epoch(epoch), lot }
    }
}

impl Transaction {
    /// The record that it made at `position`, and the kind of its id, which says how long that is kept.
    pub fn record(&self, position: Position) -> Result<(IdempotencyRecord, IdKind), Malformed> {
        let (slot, id, kind) = match (&self.id, &self.drawn_id) {
            (Some(id), _) => {
                let kind = DatedId::parse(id).map_or(IdKind::CHOSEN, |it| IdKind::Dated(it.date));
                (Slot::of_key(id), Digest::of(&[id]), kind)
            }
            (_, Some(id)) => {
                let is_imported = matches!(self.operation, Some(Operation::ImportReceipt(_)));
                let kind = if is_imported { IdKind::CHOSEN } else { IdKind::Anonymous };
                (slot(id.slot)?, Digest(array(&id.digest)?), kind)
            }
            _ => return Err(unknown("an id")),
        };
        let (tenant, outcome) = (Tenant(self.tenant), blob(&self.outcome));
        let fingerprint = array(&self.fingerprint)?;
        Ok((IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome }, kind))
    }

    pub fn op(&self) -> Result<Op, Malformed> {
        Ok(match &self.operation {
            Some(Operation::Call(call)) => Op::Call {
                module: blob(&call.module),
                procedure: blob(&call.procedure),
                args: call.args.iter().map(blob).collect(),
                discover: call.discover,
            },
            Some(Operation::Update(update)) => Op::Update {
                checks: update.checks.iter().map(Check::to_model).collect::<Result<_, _>>()?,
                mutations: update.mutations.iter().map(Mutation::to_model).collect(),
            },
            Some(Operation::Read(_)) => Op::Read,
            Some(Operation::ImportReceipt(_)) => Op::ImportReceipt { outcome: blob(&self.outcome) },
            None => Op::ListModules,
        })
    }
}

impl Check {
    fn to_model(&self) -> Result<txn::Check, Malformed> {
        let condition = match self.condition.as_ref().ok_or_else(|| unknown("a check"))? {
            check::Condition::Exists(true) => Condition::Exists,
            check::Condition::Exists(false) => Condition::Absent,
            check::Condition::Equals(value) => Condition::Equals(blob(value)),
            check::Condition::AtLeast(min) => Condition::AtLeast(*min),
            check::Condition::AtMost(max) => Condition::AtMost(*max),
        };
        Ok(txn::Check { key: blob(&self.key), condition })
    }
}

impl Mutation {
    fn to_model(&self) -> txn::Mutation {
        let key = blob(&self.key);
        match &self.change {
            Some(mutation::Change::Put(value)) => txn::Mutation::Put(key, blob(value)),
            Some(mutation::Change::Add(amount)) => txn::Mutation::Add(key, *amount),
            Some(mutation::Change::Deposit(amount)) => txn::Mutation::Deposit(key, *amount),
            Some(mutation::Change::DeleteFirst(rows)) => txn::Mutation::DeleteFirst(key, *rows),
            None => txn::Mutation::Delete(key),
        }
    }
}

impl Access {
    pub fn to_model(&self) -> Result<txn::Access, Malformed> {
        let kind = match self.kind.try_into().map_err(|_| unknown("an access"))? {
            access::Kind::Read => AccessKind::Read,
            access::Kind::Write => AccessKind::Write,
            access::Kind::Deposit => AccessKind::Deposit,
        };
        if let Some(crate::Range { after, limit, reverse }) = &self.range {
            let (after, limit, write) =
                (after.as_deref(), *limit as usize, kind == AccessKind::Write);
            let range = KeyRange { prefix: &self.key, after, limit, reverse: *reverse, write };
            return range.access().map_err(Malformed::of);
        }
        Ok(txn::Access { key: blob(&self.key), prefix: self.prefix, kind })
    }
}

impl Deposit {
    pub fn amount(&self) -> Result<Amount, Malformed> {
        self.amount.parse().map_err(Malformed::of)
    }
}

impl ModuleChange {
    /// What [`Catalog::change`](lockstep_model::catalog::Catalog::change) takes to repeat it.
    pub fn op(&self) -> Result<Op, Malformed> {
        use module_change::Change;
        let (name, version) = (blob(&self.name), self.version);
        let revision = match self.change.as_ref().ok_or_else(|| unknown("a module's change"))? {
            Change::Deploy(code) => return Ok(Op::Deploy { name, version, code: code.clone() }),
            Change::RollBack(roll_back) => Revision::RollBack { to: roll_back.to },
            Change::Disable(procedure) => Revision::Disable(blob(procedure)),
            Change::Enable(procedure) => Revision::Enable(blob(procedure)),
        };
        Ok(Op::Revise { name, version, revision })
    }
}

impl IdRecord {
    pub fn of(record: &IdempotencyRecord, time: LogTime) -> IdRecord {
        IdRecord {
            slot: record.slot.0.into(),
            digest: Bytes::copy_from_slice(&record.id.0),
            tenant: record.tenant.0,
            fingerprint: Bytes::copy_from_slice(&record.fingerprint),
            epoch: record.position.epoch.0,
            index: record.position.index,
            outcome: Bytes::copy_from_slice(&record.outcome),
            log_time_ms: time.millis,
        }
    }

    pub fn to_model(&self) -> Result<(IdempotencyRecord, LogTime), Malformed> {
        let record = IdempotencyRecord {
            id: Digest(array(&self.digest)?),
            tenant: Tenant(self.tenant),
            slot: slot(self.slot)?,
            fingerprint: array(&self.fingerprint)?,
            position: Position { epoch: Epoch(self.epoch), index: self.index },
            outcome: blob(&self.outcome),
        };
        Ok((record, LogTime { millis: self.log_time_ms }))
    }
}

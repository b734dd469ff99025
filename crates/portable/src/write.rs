//! Encodes entries. Each function appends one, as a field of [`Entries`](crate::Entries).
//!
//! Filling the generated types would allocate for every key and value of a trade. So the fields are written
//! straight from the transaction, under their numbers in `portable.proto`. The simulator reads every entry back
//! with the generated types, and compares it with the serial run.
//!
//! Invariant: an entry begins with its epoch and its index, even if they are 0.

use std::ops::Range;

use lockstep_model::{
    Amount, Blob, Change, Config, Digest, Epoch, IdKind, LogTime, Position, Row, StateHash,
    catalog::{ModuleInfo, Revision},
    codec,
    txn::{AccessKind, Check, Condition, IdempotencyRecord, Mutation, Op, Txn},
};
use prost::{Message, encoding::encode_varint};

use crate::{Shape, access::Kind, hash_bytes};

/// Rows that were read and not written are left out beyond this. No restore needs them.
pub const MAX_READ_BYTES: usize = 64 << 10;
/// No transaction has these indexes.
pub(crate) const CONFIG_INDEX: u32 = u32::MAX - 1;
const EPOCH_END_INDEX: u32 = u32::MAX;

/// A run of a transaction that has made a record.
pub struct Ran<'a> {
    pub txn: &'a Txn,
    pub record: &'a IdempotencyRecord,
    pub is_aborted: bool,
    pub wall_ms: u64,
    pub clocks_disagree: bool,
    pub time: LogTime,
    /// The version that a call has run.
    pub module: Option<&'a ModuleInfo>,
    pub seed: Option<Digest>,
    /// The rows as they were before it ran. These and the changes are in key order.
    pub rows: &'a [Row],
    pub changes: &'a [Change],
    pub deposits: &'a [(Blob, Amount)],
}

pub fn transaction(out: &mut Vec<u8>, ran: &Ran) {
    let Ran { txn, record, .. } = ran;
    entry(out, record.position, 3, |out| {
        out.number(1, ran.wall_ms);
        out.number(2, ran.time.millis);
        match txn.read_write_set.request.map(|request| request.kind) {
            Some(IdKind::Dated(_)) => out.message(3, |out| txn.append_id_text(out.0)),
            _ if let Some(id) = txn.id_text() => out.optional(3, Some(&id)),
            _ => out.message(4, |out| {
                out.number(1, record.slot.0.into());
                out.bytes(2, &record.id.0);
            }),
        }
        out.bytes(5, &record.fingerprint);
        out.number(6, record.tenant.0.into());
        operation(out, &txn.op, ran.module);
        for access in &txn.read_write_set.accesses {
            out.message(10, |out| {
                match access.range() {
                    Some(range) => out.bytes(1, range.prefix),
                    None => out.blob(1, &access.key),
                }
                out.flag(2, access.prefix);
                match access.kind.plain() {
                    AccessKind::Read | AccessKind::Range(_) => {}
                    AccessKind::Write => out.number(3, Kind::Write as u64),
                    AccessKind::Deposit => out.number(3, Kind::Deposit as u64),
                }
                if let Some(range) = access.range() {
                    out.message(4, |out| {
                        out.optional(1, range.after);
                        out.number(2, range.limit as u64);
                        out.flag(3, range.reverse);
                    });
                }
            });
        }
        out.number(11, txn.read_write_set.allowance.level().into());
        out.optional(12, ran.seed.as_ref().map(|seed| &seed.0[..]));
        rows(out, ran.rows, ran.changes);
        for (key, amount) in ran.deposits {
            out.message(16, |out| {
                out.blob(1, key);
                out.bytes(2, itoa::Buffer::new().format(*amount).as_bytes());
            });
        }
        out.flag(17, ran.is_aborted);
        out.bytes(18, &record.outcome);
        out.flag(19, ran.clocks_disagree);
        if let Op::ImportReceipt { .. } = txn.op {
            out.message(20, |_| {});
        }
    });
}

fn operation(out: &mut Fields, op: &Op, info: Option<&ModuleInfo>) {
    match op {
        Op::Call { module, procedure, args, discover } => out.message(7, |out| {
            out.blob(1, module);
            out.blob(2, procedure);
            args.iter().for_each(|arg| out.blob(3, arg));
            out.flag(4, *discover);
            if let Some(info) = info {
                out.number(5, info.version.into());
                out.bytes(6, &info.digest.0);
            }
        }),
        Op::Update { checks, mutations } => out.message(8, |out| {
            checks.iter().for_each(|it| out.message(1, |out| check(out, it)));
            mutations.iter().for_each(|it| out.message(2, |out| mutation(out, it)));
        }),
        Op::Read => out.message(9, |_| {}),
        Op::ImportReceipt { .. } | Op::ListModules | Op::ReadModule { .. } => {}
        Op::Deploy { .. } | Op::Revise { .. } | Op::LookUp | Op::Recall => {
            unreachable!("these make no record")
        }
    }
}

fn check(out: &mut Fields, Check { key, condition }: &Check) {
    out.blob(1, key);
    match condition {
        Condition::Exists => out.number(2, 1),
        Condition::Absent => out.number(2, 0),
        Condition::Equals(value) => out.blob(3, value),
        Condition::AtLeast(min) => out.number(4, *min as u64),
        Condition::AtMost(max) => out.number(5, *max as u64),
    }
}

fn mutation(out: &mut Fields, mutation: &Mutation) {
    use Mutation::{Add, Delete, DeleteFirst, Deposit, Put};
    let (Put(key, _) | Delete(key) | Add(key, _) | Deposit(key, _) | DeleteFirst(key, _)) =
        mutation;
    out.blob(1, key);
    match mutation {
        Put(_, value) => out.blob(2, value),
        Delete(_) => {}
        DeleteFirst(_, rows) => out.number(5, (*rows).into()),
        Add(_, amount) => out.number(3, *amount as u64),
        Deposit(_, amount) => out.number(4, *amount as u64),
    }
}

/// Each row is either the `before` of a write, or a read.
fn rows(out: &mut Fields, rows: &[Row], changes: &[Change]) {
    let (mut rows, mut read_bytes) = (rows.iter().peekable(), 0);
    let mut read = |out: &mut Fields, (key, value): &Row| {
        read_bytes += key.len() + value.len();
        if read_bytes <= MAX_READ_BYTES {
            out.message(13, |out| {
                out.blob(1, key);
                out.blob(2, value);
            });
        }
    };
    for (key, after) in changes {
        while let Some(row) = rows.next_if(|row| row.0 < *key) {
            read(out, row);
        }
        out.message(15, |out| {
            out.blob(1, key);
            if let Some((_, before)) = rows.next_if(|row| row.0 == *key) {
                out.blob(2, before);
            }
            if let Some(after) = after {
                out.blob(3, after);
            }
        });
    }
    rows.for_each(|row| read(out, row));
    out.flag(14, read_bytes > MAX_READ_BYTES);
}

/// A deploy or a revision that has created a version.
pub fn module_change(
    out: &mut Vec<u8>,
    position: Position,
    (wall_ms, clocks_disagree): (u64, bool),
    op: &Op,
) {
    let (Op::Deploy { name, version, .. } | Op::Revise { name, version, .. }) = op else {
        panic!("only deploys and revisions change the catalog")
    };
    entry(out, position, 4, |out| {
        out.number(1, wall_ms);
        out.bytes(2, name);
        out.number(3, (*version).into());
        match op {
            Op::Revise { revision: Revision::RollBack { to }, .. } => {
                out.message(5, |out| to.iter().for_each(|&to| out.number(1, to.into())))
            }
            Op::Revise { revision: Revision::Disable(procedure), .. } => out.blob(6, procedure),
            Op::Revise { revision: Revision::Enable(procedure), .. } => out.blob(7, procedure),
            Op::Deploy { code, .. } => out.bytes(4, code),
            _ => unreachable!("it changes the catalog"),
        }
        out.flag(8, clocks_disagree);
    });
}

pub fn config(out: &mut Vec<u8>, epoch: Epoch, config: &Config, is_barrier: bool) {
    entry(out, Position { epoch, index: CONFIG_INDEX }, if is_barrier { 7 } else { 5 }, |out| {
        out.number(1, config.format.into());
        out.bytes(2, &codec::encode(config));
        out.bytes(3, &Shape::of(config).encode_to_vec());
    });
}

pub fn epoch_end(
    out: &mut Vec<u8>,
    epoch: Epoch,
    rows_hash: Option<StateHash>,
    receipts_since: LogTime,
) {
    entry(out, Position { epoch, index: EPOCH_END_INDEX }, 6, |out| {
        out.optional(1, rows_hash.map(hash_bytes).as_deref());
        if receipts_since.millis > 0 {
            out.number(2, receipts_since.millis);
        }
    });
}

#[inline]
fn entry(out: &mut Vec<u8>, position: Position, kind: u64, fill: impl FnOnce(&mut Fields)) {
    Fields(out).sized_message::<2>(1, |out| {
        out.number(1, position.epoch.0);
        out.number(2, position.index.into());
        out.sized_message::<2>(kind, fill);
    });
}

/// Appends the fields of a message, each given by its number.
pub struct Fields<'a>(pub &'a mut Vec<u8>);

impl Fields<'_> {
    #[inline(always)]
    fn varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    #[inline(always)]
    fn head(&mut self, key: u64, number: u64) {
        if key | number < 0x80 {
            self.0.extend_from_slice(&[key as u8, number as u8]);
        } else {
            self.varint(key);
            self.varint(number);
        }
    }

    #[inline(always)]
    pub fn number(&mut self, field: u64, number: u64) {
        self.head(field << 3, number);
    }

    #[inline(always)]
    pub fn flag(&mut self, field: u64, is_set: bool) {
        if is_set {
            self.number(field, 1);
        }
    }

    #[inline(always)]
    pub fn bytes(&mut self, field: u64, bytes: &[u8]) {
        self.head(field << 3 | 2, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    /// The same, with no call of `memcpy` for a short one.
    #[inline(always)]
    fn blob(&mut self, field: u64, blob: &Blob) {
        self.head(field << 3 | 2, blob.len() as u64);
        blob.append_to(self.0);
    }

    #[inline(always)]
    fn optional(&mut self, field: u64, bytes: Option<&[u8]>) {
        bytes.into_iter().for_each(|bytes| self.bytes(field, bytes));
    }

    #[inline(always)]
    pub fn message(&mut self, field: u64, fill: impl FnOnce(&mut Fields)) {
        self.sized_message::<1>(field, fill);
    }

    /// The length comes first but is known last. It is given `GUESS` bytes, and the fields move if that is wrong.
    #[inline(always)]
    fn sized_message<const GUESS: usize>(&mut self, field: u64, fill: impl FnOnce(&mut Fields)) {
        self.varint(field << 3 | 2);
        let at = self.0.len();
        self.0.extend_from_slice(&[0; GUESS]);
        fill(self);
        match (self.0.len() - at - GUESS, &mut self.0[at..at + GUESS]) {
            (length @ ..0x80, [only]) => *only = length as u8,
            (length @ 0x80..0x4000, [low, high]) => {
                (*low, *high) = (length as u8 | 0x80, (length >> 7) as u8)
            }
            (length, _) => self.set_length(at..at + GUESS, length),
        }
    }

    #[cold]
    fn set_length(&mut self, place: Range<usize>, length: usize) {
        let mut encoded = [0; 10];
        encode_varint(length as u64, &mut &mut encoded[..]);
        self.0.splice(place, encoded.into_iter().take(prost::length_delimiter_len(length)));
    }
}

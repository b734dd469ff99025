//! The values that are decoded or encoded for nearly every request, written by hand.
//!
//! The bytes are those of the derived code, which the tests here check. But that code goes through an id
//! a byte at a time, copies each short string with `memcpy`, and cannot reuse a vector.

use super::{Malformed, append, take};
use crate::{
    Allowance, Blob, Digest, Epoch, Position, Size, Slot, Tenant,
    discovery::Discovery,
    slice::RowSet,
    txn::{Access, AccessKind, IdempotencyRecord, Op, ReadWriteSet, Request, Txn},
};

/// The most accesses, and arguments, that room is kept for. No budget counts room that is unused.
const KEPT_ITEMS: usize = 6;
/// The first byte of an encoded [`Op::Call`].
pub(super) const CALL: u8 = 2;
/// An encoded [`AccessKind::Write`].
const WRITE: u8 = 1;

impl Txn {
    /// Becomes the transaction that is encoded at the start of `bytes`.
    pub fn decode_over(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let Txn { read_write_set, op, discovery, packed_id } = self;
        let ReadWriteSet { allowance, tenant, request, accesses, everywhere } = read_write_set;
        let bytes = &mut bytes;
        (*allowance, *tenant) = take(bytes)?;
        *request = take_option(bytes, take_request)?;
        refill_in_place(
            accesses,
            bytes,
            || Access::read(Blob::default()),
            |access, bytes| {
                take_blob_over(&mut access.key, bytes)?;
                take_mode(bytes).map(|rest| (access.prefix, access.kind) = rest)
            },
        )?;
        *everywhere = take(bytes)?;
        match (&mut *op, *bytes) {
            (Op::Call { module, procedure, args, discover }, [CALL, rest @ ..]) => {
                *bytes = rest;
                take_blob_over(module, bytes)?;
                take_blob_over(procedure, bytes)?;
                refill_in_place(args, bytes, Blob::default, take_blob_over)?;
                *discover = take(bytes)?;
            }
            _ => *op = take(bytes)?,
        }
        *discovery = take(bytes)?;
        take_blob_over(packed_id, bytes)
    }

    /// Frees all but a few small buffers. It is then good only for [`Txn::decode_over`].
    #[inline]
    pub fn clear(&mut self) {
        clear_unless_small(&mut self.read_write_set.accesses, |access| &access.key);
        match &mut self.op {
            Op::Call { args, .. } => clear_unless_small(args, |arg| arg),
            op => *op = Op::Read,
        }
        self.discovery = Discovery::Declared;
    }
}

/// These append the encodings of a new transaction's parts.
pub(crate) fn append_accesses(out: &mut Vec<u8>, accesses: &[Access]) {
    append_number(out, accesses.len() as u64);
    for Access { key, prefix, kind } in accesses {
        append_string(out, key);
        match kind {
            AccessKind::Write => out.extend_from_slice(&[u8::from(*prefix), WRITE]),
            _ => append(out, &(prefix, kind)),
        }
    }
}

pub(crate) fn append_op(out: &mut Vec<u8>, op: &Op) {
    let Op::Call { module, procedure, args, discover } = op else { return append(out, op) };
    append_call(out, (module, procedure, args), *discover);
}

#[inline]
pub(crate) fn append_call(
    out: &mut Vec<u8>,
    (module, procedure, args): (&Blob, &Blob, &[Blob]),
    discover: bool,
) {
    out.push(CALL);
    append_string(out, module);
    append_string(out, procedure);
    append_number(out, args.len() as u64);
    args.iter().for_each(|arg| append_string(out, arg));
    out.push(u8::from(discover));
}

impl Request {
    /// Appends its encoding.
    #[inline]
    pub(crate) fn append_to(&self, out: &mut Vec<u8>) {
        let Request { slot, id, fingerprint, kind } = self;
        append_number(out, slot.0);
        out.extend_from_slice(&id.0);
        out.extend_from_slice(fingerprint);
        append(out, kind);
    }
}

impl RowSet {
    pub fn decode(bytes: &[u8]) -> Result<RowSet, Malformed> {
        let mut row_set = RowSet::default();
        row_set.decode_over(bytes).map(|()| row_set)
    }

    /// The least allowance that covers an encoded row set.
    #[inline]
    pub fn cost_of(encoded: &[u8]) -> Result<Allowance, Malformed> {
        let rows = take_number(&mut &*encoded)?;
        Ok(Allowance::covering(Size { rows, bytes: encoded.len() }, 0))
    }

    /// Frees all but a small buffer.
    #[inline]
    pub fn clear(&mut self) {
        clear(&mut self.rows);
        (self.record, self.left_out) = (None, Vec::new());
    }

    /// It leaves room for one more row, since a trade or a claim gives its buyer an item.
    #[inline]
    pub fn decode_over(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let (RowSet { rows, record, left_out }, bytes) = (self, &mut bytes);
        let count: usize = take_number(bytes)?;
        rows.clear();
        rows.reserve_exact(count.min(bytes.len()) + 1);
        for _ in 0..count {
            rows.push((take_blob(bytes)?, take_option(bytes, take_blob)?));
        }
        *record = take_option(bytes, |bytes| {
            let id = Digest(take_array(bytes)?);
            let (tenant, slot) = (Tenant(take_number(bytes)?), Slot(take_number(bytes)?));
            let (fingerprint, epoch) = (take_array(bytes)?, Epoch(take_number(bytes)?));
            let position = Position { epoch, index: take_number(bytes)? };
            let outcome = take_blob(bytes)?;
            Ok(IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome })
        })?;
        refill(left_out, bytes, take_number)
    }

    /// Appends its encoding.
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let RowSet { rows, record, left_out } = self;
        append_number(out, rows.len() as u64);
        for (key, value) in rows {
            append_string(out, key);
            out.push(value.is_some().into());
            value.iter().for_each(|value| append_string(out, value));
        }
        out.push(record.is_some().into());
        record.iter().for_each(|record| record.append_to(out));
        append_number(out, left_out.len() as u64);
        left_out.iter().for_each(|&portion| append_number(out, portion));
    }
}

impl IdempotencyRecord {
    /// Appends its encoding.
    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome } = self;
        out.extend_from_slice(&id.0);
        append_number(out, tenant.0);
        append_number(out, slot.0);
        out.extend_from_slice(fingerprint);
        append_number(out, position.epoch.0);
        append_number(out, position.index);
        append_string(out, outcome);
    }
}

#[inline(always)]
pub(super) fn append_number(out: &mut Vec<u8>, number: impl Into<u64>) {
    let mut rest: u64 = number.into();
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Not for a `u8`, which is encoded as it is.
#[inline(always)]
pub(super) fn take_number<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let (mut number, mut shift) = (0, 0);
    while shift < u64::BITS {
        let [byte] = take_array(bytes)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(T::try_from(number).or(Err(postcard::Error::DeserializeBadVarint))?);
        }
        shift += 7;
    }
    Err(postcard::Error::DeserializeBadVarint.into())
}

#[inline(always)]
pub(super) fn take_request(bytes: &mut &[u8]) -> Result<Request, Malformed> {
    let (slot, id) = (Slot(take_number(bytes)?), Digest(take_array(bytes)?));
    Ok(Request { slot, id, fingerprint: take_array(bytes)?, kind: take(bytes)? })
}

#[inline(always)]
pub(super) fn take_access(bytes: &mut &[u8]) -> Result<Access, Malformed> {
    let (key, (prefix, kind)) = (take_blob(bytes)?, take_mode(bytes)?);
    Ok(Access { key, prefix, kind })
}

/// What follows an access's key.
#[inline(always)]
fn take_mode(bytes: &mut &[u8]) -> Result<(bool, AccessKind), Malformed> {
    let Some(rest) = bytes.strip_prefix(&[0, WRITE]) else { return take(bytes) };
    *bytes = rest;
    Ok((false, AccessKind::Write))
}

#[inline(always)]
fn append_string(out: &mut Vec<u8>, string: &Blob) {
    let Ok(length @ ..0x80) = u8::try_from(string.len()) else { return append(out, string) };
    out.push(length);
    string.append_to(out);
}

#[inline(always)]
fn take_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (array, rest) =
        bytes.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    *bytes = rest;
    Ok(*array)
}

#[inline(always)]
pub(super) fn take_option<'a, T>(
    bytes: &mut &'a [u8],
    take_value: impl FnOnce(&mut &'a [u8]) -> Result<T, Malformed>,
) -> Result<Option<T>, Malformed> {
    if take(bytes)? { take_value(bytes).map(Some) } else { Ok(None) }
}

#[inline(always)]
pub(super) fn take_string<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    if let [length @ ..0x80, rest @ ..] = *bytes
        && let Some((string, rest)) = rest.split_at_checked(usize::from(*length))
    {
        *bytes = rest;
        return Ok(string);
    }
    take(bytes)
}

#[inline(always)]
fn take_blob(bytes: &mut &[u8]) -> Result<Blob, Malformed> {
    let mut blob = Blob::default();
    take_blob_over(&mut blob, bytes).map(|()| blob)
}

#[inline(always)]
fn take_blob_over(blob: &mut Blob, bytes: &mut &[u8]) -> Result<(), Malformed> {
    let before = *bytes;
    let length = take_string(bytes)?.len();
    blob.set_to_front(&before[before.len() - bytes.len() - length..], length);
    Ok(())
}

#[inline(always)]
fn refill_in_place<T>(
    items: &mut Vec<T>,
    bytes: &mut &[u8],
    blank: impl Fn() -> T,
    take_over: impl Fn(&mut T, &mut &[u8]) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let count: usize = take_number(bytes)?;
    if count > bytes.len() {
        return Err(postcard::Error::DeserializeUnexpectedEnd.into());
    }
    if count != items.len() {
        items.reserve_exact(count.saturating_sub(items.len()));
        items.resize_with(count, blank);
    }
    items.iter_mut().try_for_each(|item| take_over(item, bytes))
}

#[inline(always)]
pub(super) fn refill<T>(
    items: &mut Vec<T>,
    bytes: &mut &[u8],
    take_item: impl Fn(&mut &[u8]) -> Result<T, Malformed>,
) -> Result<(), Malformed> {
    let count: usize = take_number(bytes)?;
    items.clear();
    items.reserve_exact(count.min(bytes.len()));
    for _ in 0..count {
        items.push(take_item(bytes)?);
    }
    Ok(())
}

/// The next transaction is likely to have as many items, and can be decoded over these.
#[inline(always)]
fn clear_unless_small<T>(items: &mut Vec<T>, string_of: impl Fn(&T) -> &Blob) {
    if items.capacity() > KEPT_ITEMS || items.iter().any(|it| string_of(it).heap_bytes() > 0) {
        clear(items);
    }
}

#[inline(always)]
fn clear<T>(items: &mut Vec<T>) {
    items.clear();
    items.shrink_to(KEPT_ITEMS);
}

#[test]
fn a_row_set_has_the_bytes_that_the_derived_code_gives() {
    use crate::codec;

    for length in [0, 1, 31, 32, 127, 128, 300] {
        let string = |byte: u8| Blob::from(vec![byte; length]);
        let row = |at: usize| (string(at as u8), (at % 3 < 2).then(|| string(9)));
        let record = IdempotencyRecord {
            id: Digest::of(&[b"id"]),
            tenant: Tenant(300),
            slot: Slot(9000),
            fingerprint: *b"12345678",
            position: Position { epoch: Epoch(1 << 40), index: 200 },
            outcome: string(7),
        };
        let row_set = RowSet {
            rows: (0..length).map(row).collect(),
            record: (length != 1).then_some(record),
            left_out: (0..length as u32).collect(),
        };
        let mut encoded = Vec::new();
        row_set.append_to(&mut encoded);
        assert_eq!(encoded, codec::encode(&row_set));
        assert_eq!(RowSet::decode(&encoded).unwrap(), row_set);
        assert!(RowSet::decode(&encoded[..encoded.len() - 1]).is_err());
    }
}

#[test]
fn nothing_of_one_transaction_is_left_in_the_next() {
    use crate::{
        codec,
        txn::{Draft, Mutation},
    };

    let call = |count: usize, discover| Op::Call {
        module: "m".repeat(1 + count % 50).into(),
        procedure: "p".into(),
        args: (0..count).map(|length| vec![b'a'; length].into()).collect(),
        discover,
    };
    let update = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add("k".into(), 1)] };
    let ops = [Op::Read, update, call(0, false), call(3, true), call(200, false)];
    let txns = Vec::from_iter(ops.into_iter().enumerate().map(|(number, op)| {
        let kinds = [Access::read, Access::write, Access::deposit];
        let access = |at: usize| kinds[at % 3](format!("{{{at}}}{}", "k".repeat(at * 40)));
        let mut accesses = Vec::from_iter((0..number * 2).map(access));
        accesses.extend((number == 3).then(|| Access::read("{p}").as_prefix()));
        let id = (number % 2 == 0).then(|| "i".repeat(1 + number * 9).into());
        let mut txn = Draft { id, accesses, op }.seal(5).unwrap();
        if txn.op.discovers() {
            txn.discovery = Discovery::Guessed(vec!["{p}".into()]);
        }
        txn
    }));
    for (earlier, later) in txns.iter().flat_map(|a| txns.iter().map(move |b| (a, b))) {
        let (mut reused, encoded) = (earlier.clone(), codec::encode(later));
        reused.decode_over(&encoded).unwrap();
        assert_eq!(reused, *later);
        assert!(reused.decode_over(&encoded[..encoded.len() - 1]).is_err());
    }
}

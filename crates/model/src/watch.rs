//! Watches: a caller gets the rows under a prefix from one replica, and then each epoch's changes to them.
//!
//! A *stream* is one call, with any number of watches. The replica writes its updates in the form of the API's
//! `WatchUpdates`, so that nothing on their way to the caller has to decode them.

use crate::{Blob, Epoch, Tenant, Weight, read::push_row};

/// Chosen by the driver, and never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(pub u64);

/// What a replica is told of a stream.
#[derive(Clone, Debug)]
pub enum Request {
    Open(Tenant, Weight),
    /// It replaces any watch with that id.
    Add(u64, Blob),
    Cancel(u64),
    /// The caller has taken so many more bytes of updates.
    Took(usize),
    Close,
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// Empty if it only shows that the replica is in touch.
    Updates(Vec<u8>),
    /// The replica may be missing changes, or a sibling can give them sooner. Nothing follows.
    Closed,
}

/// Why a watch is over.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum End {
    #[error("{0}")]
    Invalid(String),
    #[error("the prefix is on another partition: ask a sequencer")]
    Elsewhere,
    #[error("the prefix has more rows than one read may give: watch narrower prefixes")]
    TooLarge,
    #[error("this token has used its share of the node's memory for watches: cancel some")]
    NoRoom,
}

impl End {
    pub fn code(&self) -> &'static str {
        match self {
            End::Invalid(_) => "invalid",
            End::Elsewhere => "wrong_partition",
            End::TooLarge => "too_large",
            End::NoRoom => "overloaded",
        }
    }

    pub fn is_retryable(&self) -> bool {
        *self == End::NoRoom
    }
}

#[derive(Clone, Copy)]
pub enum Update<'a> {
    /// All the rows, by [`push_row`].
    Copy(Epoch, &'a [u8]),
    /// By [`push_change`].
    Changes(Epoch, &'a [u8]),
    /// The caller's rows may be old. A copy follows.
    Stale,
    Ended(&'a End),
}

impl Update<'_> {
    /// Appends a `WatchUpdate` to a `WatchUpdates`.
    pub fn push(self, ids: &[u64], out: &mut Vec<u8>) {
        let mut reason = Vec::new();
        let (numbers, rest): (&[(u8, u64)], &[u8]) = match self {
            Update::Copy(epoch, rows) => (&[(2, epoch.0), (3, 1)], rows),
            Update::Changes(epoch, changes) => (&[(2, epoch.0)], changes),
            Update::Stale => (&[(4, 1)], &[]),
            Update::Ended(end) => {
                let mut fields = Vec::new();
                push_bytes(&mut fields, 1, end.code().as_bytes());
                push_bytes(&mut fields, 2, end.to_string().as_bytes());
                push_number(&mut fields, 3, end.is_retryable().into());
                push_bytes(&mut reason, 5, &fields);
                (&[], &reason)
            }
        };
        let numbers = ids.iter().map(|&id| (1, id)).chain(numbers.iter().copied());
        let bytes_of = |(_, number): (u8, u64)| 2 + (number | 1).ilog2() as usize / 7;
        push_head(out, 1, numbers.clone().map(bytes_of).sum::<usize>() + rest.len());
        numbers.for_each(|(field, number)| push_number(out, field, number));
        out.extend_from_slice(rest);
    }
}

/// Appends to the `rows` of a `WatchUpdate`, or without a value to its `deleted`.
pub fn push_change(out: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    match value {
        Some(value) => push_row(out, key, value),
        None => push_bytes(out, 7, key),
    }
}

fn push_bytes(out: &mut Vec<u8>, field: u8, bytes: &[u8]) {
    push_head(out, field, bytes.len());
    out.extend_from_slice(bytes);
}

fn push_head(out: &mut Vec<u8>, field: u8, length: usize) {
    out.push(field << 3 | 2);
    push_varint(out, length as u64);
}

fn push_number(out: &mut Vec<u8>, field: u8, number: u64) {
    out.push(field << 3);
    push_varint(out, number);
}

#[inline]
pub(crate) fn push_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

//! What a line of an export can hold besides a row: a row of the timers, or a receipt.
//!
//! Tools infer an export's columns from its first lines, and fail on a later one with other fields. So every line has
//! a key and a value. No row has an empty key, and that marks the other kinds:
//!
//! ```text
//! {"key":"","value":"timer 44 {lockstep/timers/7}/call/auctions.close/lot9 1800000060000"}
//! {"key":"","value":"receipt BASE64"}
//! ```
//!
//! The number is the length of the timer's key. Exports outlive releases, so these forms can never change.

use anyhow::{Context, Result, bail};
use base64::prelude::*;
use lockstep_model::{foreign_receipt::ForeignReceipt, timer, txn::IdempotencyRecord};

const TIMER: &[u8] = b"timer ";
const RECEIPT: &[u8] = b"receipt ";

pub enum Line<'a> {
    /// A key and its value, which may be the timers'.
    Row(&'a [u8], &'a [u8]),
    /// The bytes of a [`ForeignReceipt`].
    Receipt(Vec<u8>),
}

/// The value of the line for a row of the timers.
pub fn of_timer(key: &[u8], value: &[u8]) -> Vec<u8> {
    [TIMER, format!("{} ", key.len()).as_bytes(), key, b" ", value].concat()
}

/// The value of a receipt's line.
pub fn of_receipt(record: &IdempotencyRecord) -> Vec<u8> {
    [RECEIPT, BASE64_STANDARD.encode(ForeignReceipt::bytes_of(record)).as_bytes()].concat()
}

impl<'a> Line<'a> {
    pub fn parse(key: &'a [u8], value: &'a [u8]) -> Result<Line<'a>> {
        if !key.is_empty() {
            Ok(Line::Row(key, value))
        } else if let Some(rest) = value.strip_prefix(TIMER) {
            timer_row(rest).context("it is not a timer as an export writes one")
        } else if let Some(text) = value.strip_prefix(RECEIPT) {
            let bytes = BASE64_STANDARD.decode(text).unwrap_or_default();
            ForeignReceipt::parse(&bytes)?;
            Ok(Line::Receipt(bytes))
        } else {
            bail!("a key cannot be empty")
        }
    }
}

fn timer_row(text: &[u8]) -> Option<Line<'_>> {
    let (length, rest) = text.split_at(text.iter().position(|&byte| byte == b' ')?);
    let (key, rest) = rest[1..].split_at_checked(str::from_utf8(length).ok()?.parse().ok()?)?;
    Some(Line::Row(key, rest.strip_prefix(b" ")?)).filter(|_| timer::is_reserved(key))
}

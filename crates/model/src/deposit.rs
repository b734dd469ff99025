//! Deposits: adds that commute.
//!
//! If every trade pays a fee into one wallet, and must read the wallet to do so, all trades conflict.
//! A *deposit* adds an amount to a key without looking at it. The transaction then needs neither
//! the key's value nor its lock, and amounts can be added up before they reach the key.
//!
//! By the time that an amount meets the value, its transaction has committed. So [`deposit`] cannot
//! fail, and must lose neither the value nor the amount:
//!
//! - A missing key counts as 0, and a decimal number of up to 128 bits is added to.
//! - Any other value is kept whole, and the deposits are added up behind it: `closed + 15`.
//!
//! Invariants:
//!
//! - Depositing two amounts, in either order, gives the same bytes as depositing their sum. That is
//!   why a sum wraps at 128 bits: no other rule for a bounded number keeps the invariant. Only a
//!   put of a 39-digit number can bring a key near that point.
//! - Any number of deposits changes a value's length by [`DEPOSIT_TAIL_BYTES`] at most.

use crate::{Blob, limits};

/// Stands between a value that is not a number and the sum of the deposits made to it.
const SEPARATOR: &[u8] = b" + ";

/// An [`Amount`] takes a sign and 39 digits at most.
const MAX_SUM_BYTES: usize = 40;
/// The end of a value that deposits may add or replace. A value can pass
/// [its limit](crate::limits::VALUE_BYTES) by this much.
pub const DEPOSIT_TAIL_BYTES: usize = SEPARATOR.len() + MAX_SUM_BYTES;

/// A sum of 64-bit amounts. It would take 2^64 of those to overflow it.
pub type Amount = i128;

/// What a key holds after a deposit.
pub fn deposit(value: Option<&[u8]>, amount: Amount) -> Blob {
    let value = value.unwrap_or(b"0");
    let (text, sum) = split_sum(value).unwrap_or((Some(value), 0));
    let mut digits = itoa::Buffer::new();
    let sum = digits.format(sum.wrapping_add(amount));
    match text {
        Some(text) => [text, SEPARATOR, sum.as_bytes()].concat().into(),
        None => sum.into(),
    }
}

/// The text and the sum of a value that has deposits added up behind a text.
pub fn split_deposits(value: &[u8]) -> Option<(&[u8], Amount)> {
    split_sum(value).and_then(|(text, sum)| Some((text?, sum)))
}

/// Whether a row can hold this: a value within the limit, perhaps with deposits behind it.
pub fn is_storable(value: &[u8]) -> bool {
    value.len() <= limits::VALUE_BYTES
        || split_deposits(value).is_some_and(|(text, _)| text.len() <= limits::VALUE_BYTES)
}

/// The text, if any, and the sum of a value that has the form of a deposit's result.
fn split_sum(value: &[u8]) -> Option<(Option<&[u8]>, Amount)> {
    let tail = value.len().saturating_sub(DEPOSIT_TAIL_BYTES);
    let separator = value[tail..].windows(SEPARATOR.len()).rposition(|it| it == SEPARATOR);
    let (text, number) = match separator {
        Some(at) => (Some(&value[..tail + at]), &value[tail + at + SEPARATOR.len()..]),
        None => (None, value),
    };
    if number.len() > MAX_SUM_BYTES {
        return None;
    }
    Some((text, str::from_utf8(number).ok()?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deposit_keeps_its_amount_and_the_whole_value() {
        let [nines, long] = [50, 200_000].map(|length| "9".repeat(length));
        let zeros = "0".repeat(41);
        for (before, amount, after) in [
            ("7", -9, "-2"),
            ("+007", 1, "8"),
            ("9223372036854775807", 1, "9223372036854775808"),
            (&nines, 1, &format!("{nines} + 1")),
            (&long, 1, &format!("{long} + 1")),
            (&format!("{long} + 1"), 1, &format!("{long} + 2")),
            (&zeros, 1, &format!("{zeros} + 1")),
            (&format!("a + {zeros}"), 1, &format!("a + {zeros} + 1")),
            (&Amount::MAX.to_string(), 1, &Amount::MIN.to_string()),
            ("", 5, " + 5"),
            ("-", 5, "- + 5"),
            ("item-5", 3, "item-5 + 3"),
            ("closed + 5", -8, "closed + -3"),
        ] {
            assert_eq!(deposit(Some(before.as_bytes()), amount), Blob::from(after));
        }
        assert_eq!(deposit(None, 0), Blob::from("0"));
    }

    #[test]
    fn two_deposits_in_either_order_leave_what_their_sum_would() {
        let limits = [Amount::MAX, Amount::MIN, i64::MAX.into()].map(|limit| limit.to_string());
        let texts = ["", "0", "-0", "+", "a", "a + ", "a + -", "a + 01", " + 1 + 2", "1 2"];
        let numbers = limits.iter().flat_map(|limit| [limit.clone(), format!("a + {limit}")]);
        let amounts = [0, 1, -1, 99, i64::MAX, i64::MIN].map(Amount::from);
        let tails = ["", " +", " + 9", " + -170141183460469231731687303715884105728"];
        let long = (0..50).chain(120..180).flat_map(|length| {
            ["0", "9", "z"]
                .into_iter()
                .flat_map(move |it| tails.map(|tail| it.repeat(length) + tail))
        });
        for value in numbers.chain(texts.map(String::from)).chain(long) {
            for amount in [0, Amount::MIN] {
                let after = deposit(Some(value.as_bytes()), amount);
                let kept = value.len().saturating_sub(DEPOSIT_TAIL_BYTES);
                assert!(after.starts_with(&value.as_bytes()[..kept]), "{value}");
                assert!(after.len() <= value.len() + DEPOSIT_TAIL_BYTES, "{value}");
            }
            for (first, second) in amounts.iter().flat_map(|&a| amounts.map(|b| (a, b))) {
                let in_turn = deposit(Some(&deposit(Some(value.as_bytes()), first)), second);
                assert_eq!(in_turn, deposit(Some(value.as_bytes()), first + second), "{value}");
            }
        }
    }
}

//! Deposits: adds that commute.
//!
//! If every trade pays a fee into one wallet, and must read the wallet to do so, all trades conflict.
//! A *deposit* adds an amount to a key without looking at it. The transaction then needs neither
//! the key's value nor its lock, and amounts can be added up before they reach the key.
//!
//! By the time that an amount meets the value, its transaction has committed. So [`deposit`] cannot
//! fail. No allowance covers the value either, so the work must not grow with the value's size:
//!
//! - A missing key counts as 0, and a decimal number of up to 128 bits is added to.
//! - Of any other value, the first 128 bytes are kept, and the deposits are added up behind them:
//!   `closed + 15`. The result is small, so only a large write can make a deposit costly again.
//!
//! Invariant: depositing two amounts, in either order, gives the same bytes as depositing their sum.
//! That is why a sum wraps at 128 bits: no other rule for a bounded number keeps the invariant.
//! Only a put of a 39-digit number can bring a key near that point.

use crate::Blob;

/// Stands between a value that is not a number and the sum of the deposits made to it.
const SEPARATOR: &[u8] = b" + ";

/// How much a deposit keeps of a value that is not a number.
const MAX_TEXT_BYTES: usize = 128;
/// The longest value that a deposit leaves. An [`Amount`] takes a sign and 39 digits at most.
const MAX_RESULT_BYTES: usize = MAX_TEXT_BYTES + SEPARATOR.len() + 40;
/// A deposit gives the same result if the value is first cut to this length, or to any greater one.
pub const DEPOSIT_READ_BYTES: usize = MAX_RESULT_BYTES + 1;

/// A sum of 64-bit amounts. No epoch holds enough of those to overflow it.
pub type Amount = i128;

/// What a key holds after a deposit.
pub fn deposit(value: Option<&[u8]>, amount: Amount) -> Blob {
    let value = value.unwrap_or(b"0");
    let (text, sum) =
        split_sum(value).unwrap_or((Some(&value[..value.len().min(MAX_TEXT_BYTES)]), 0));
    let mut digits = itoa::Buffer::new();
    let sum = digits.format(sum.wrapping_add(amount));
    match text {
        Some(text) => [text, SEPARATOR, sum.as_bytes()].concat().into(),
        None => sum.into(),
    }
}

/// The text, if any, and the sum of a value that has the form of a deposit's result.
fn split_sum(value: &[u8]) -> Option<(Option<&[u8]>, Amount)> {
    if value.len() > MAX_RESULT_BYTES {
        return None;
    }
    let (text, number) = match value.windows(SEPARATOR.len()).rposition(|it| it == SEPARATOR) {
        Some(at) if at > MAX_TEXT_BYTES => return None,
        Some(at) => (Some(&value[..at]), &value[at + SEPARATOR.len()..]),
        None => (None, value),
    };
    Some((text, str::from_utf8(number).ok()?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deposit_keeps_its_amount_and_the_start_of_the_value() {
        let [nines, kept, long] = [50, 128, 200_000].map(|length| "9".repeat(length));
        for (before, amount, after) in [
            ("7", -9, "-2"),
            ("+007", 1, "8"),
            ("9223372036854775807", 1, "9223372036854775808"),
            (&nines, 1, &format!("{nines} + 1")),
            (&long, 1, &format!("{kept} + 1")),
            (&format!("{kept} + 1"), 1, &format!("{kept} + 2")),
            (&format!("{kept}9 + 7"), 1, &format!("{kept} + 1")),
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
        let long = (120..180).flat_map(|length| {
            ["0", "9", "z"]
                .into_iter()
                .flat_map(move |it| tails.map(|tail| it.repeat(length) + tail))
        });
        for value in numbers.chain(texts.map(String::from)).chain(long) {
            let cut = &value.as_bytes()[..value.len().min(DEPOSIT_READ_BYTES)];
            assert_eq!(deposit(Some(cut), 1), deposit(Some(value.as_bytes()), 1), "{value}");
            assert!(deposit(Some(cut), Amount::MIN).len() <= MAX_RESULT_BYTES);
            for (first, second) in amounts.iter().flat_map(|&a| amounts.map(|b| (a, b))) {
                let in_turn = deposit(Some(&deposit(Some(value.as_bytes()), first)), second);
                assert_eq!(in_turn, deposit(Some(value.as_bytes()), first + second), "{value}");
            }
        }
    }
}

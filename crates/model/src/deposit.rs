//! Deposits: adds that commute.
//!
//! If every trade pays a fee into one wallet, and must read the wallet to do so, all trades conflict.
//! A *deposit* adds an amount to a key without looking at it. The transaction then needs neither
//! the key's value nor its lock, and amounts can be added up before they reach the key.
//!
//! By the time that an amount meets the value, its transaction has committed. So [`deposit`] cannot
//! fail, and must lose neither the amount nor the value:
//!
//! - A missing key counts as 0, and a decimal number grows to as many digits as it needs.
//! - Any other value is kept, and the deposits are added up behind it: `closed + 15`.
//!
//! Invariant: depositing two amounts, in either order, gives the same bytes as depositing their sum.

use crate::Blob;

/// Stands between a value that is not a number and the sum of the deposits made to it.
const SEPARATOR: &[u8] = b" + ";

/// A sum of 64-bit amounts. No epoch holds enough of those to overflow it.
pub type Amount = i128;

/// What a key holds after a deposit.
pub fn deposit(value: Option<&[u8]>, amount: Amount) -> Blob {
    let value = value.unwrap_or(b"0");
    let digits = value.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let is_signed = matches!(value[..value.len() - digits].last(), Some(b'+' | b'-'));
    let (text, number) = value.split_at(value.len() - digits - usize::from(is_signed));
    match text {
        [] if digits > 0 => sum(number, amount),
        _ if digits > 0 && text.ends_with(SEPARATOR) => {
            [text, &sum(number, amount)].concat().into()
        }
        _ => [value, SEPARATOR, &sum(b"0", amount)].concat().into(),
    }
}

/// `number` is digits, of any length, with or without a sign.
fn sum(number: &[u8], amount: Amount) -> Blob {
    let parsed = str::from_utf8(number).ok().and_then(|text| text.parse::<Amount>().ok());
    if let Some(sum) = parsed.and_then(|number| number.checked_add(amount)) {
        return itoa::Buffer::new().format(sum).into();
    }
    // The number is further from zero than the amount, so its sign stays.
    let (sign, mut carry) = if number[0] == b'-' { ("-", -amount) } else { ("", amount) };
    let mut digits = Vec::from_iter(number.iter().copied().filter(u8::is_ascii_digit));
    for digit in digits.iter_mut().rev() {
        if carry == 0 {
            break;
        }
        carry += Amount::from(*digit - b'0');
        (*digit, carry) = (b'0' + carry.rem_euclid(10) as u8, carry.div_euclid(10));
    }
    let digits = carry.to_string().into_bytes().into_iter().chain(digits);
    Vec::from_iter(sign.bytes().chain(digits.skip_while(|&digit| digit == b'0'))).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deposit_loses_neither_its_amount_nor_the_value() {
        let [nines, power] = ["9".repeat(50), format!("1{}", "0".repeat(50))];
        for (before, amount, after) in [
            ("7", -9, "-2"),
            ("+007", 1, "8"),
            ("9223372036854775807", 1, "9223372036854775808"),
            (&nines, 1, &power),
            (&power, -1, &nines),
            (&format!("-{nines}"), -1, &format!("-{power}")),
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
        for value in numbers.chain(texts.map(String::from)) {
            for (first, second) in amounts.iter().flat_map(|&a| amounts.map(|b| (a, b))) {
                let in_turn = deposit(Some(&deposit(Some(value.as_bytes()), first)), second);
                assert_eq!(in_turn, deposit(Some(value.as_bytes()), first + second), "{value}");
            }
        }
    }
}

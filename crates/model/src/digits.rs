//! Decimal text of up to sixteen digits, read and written eight digits at a time.
//!
//! Balances are stored as text, and a trade converts six numbers. A loop over their digits would end at a
//! branch that the processor often guesses wrong. Here the text is one integer, with its first byte lowest.

const ZEROS: u128 = u128::from_le_bytes([b'0'; 16]);
const EIGHT_DIGITS: u64 = 100_000_000;

/// The number in the first `length` bytes, if those are one to sixteen digits.
#[inline(always)]
pub fn parse(text: u128, length: usize) -> Option<u64> {
    if !(1..=16).contains(&length) {
        return None;
    }
    let digits = (text ^ ZEROS) << (8 * (16 - length));
    let (high, low) = (digits as u64, (digits >> 64) as u64);
    // This sets the top bit of some byte, if any is over 9.
    let excess = |word: u64| word | word.wrapping_add(0x7676_7676_7676_7676);
    ((excess(high) | excess(low)) & 0x8080_8080_8080_8080 == 0)
        .then(|| join(high) * EIGHT_DIGITS + join(low))
}

/// Joins neighbouring digits, then pairs, and then fours.
#[inline(always)]
fn join(digits: u64) -> u64 {
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// The text, followed by zero bytes, and its length, unless that would be over sixteen.
#[inline(always)]
pub fn print(number: u64) -> Option<(u128, usize)> {
    if number >= EIGHT_DIGITS * EIGHT_DIGITS {
        return None;
    }
    let digits =
        u128::from(split(number / EIGHT_DIGITS)) | u128::from(split(number % EIGHT_DIGITS)) << 64;
    let leading_zeros = (digits | 1 << 120).trailing_zeros() as usize / 8;
    Some(((digits | ZEROS) >> (8 * leading_zeros), 16 - leading_zeros))
}

/// Fills `text` with a number's last digits, and zeros before them.
pub fn fill_decimal(text: &mut [u8], mut number: u64) {
    for digit in text.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
}

pub fn hex(number: u64) -> [u8; 16] {
    std::array::from_fn(|at| b"0123456789abcdef"[(number >> (60 - 4 * at)) as usize & 15])
}

/// Undoes [`join`]. One multiplication divides both fours by 100, and another all the pairs by 10.
#[inline(always)]
fn split(number: u64) -> u64 {
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = (fours * 10_486) >> 20 & 0x0000_007f_0000_007f;
    let pairs = hundreds | (fours - 100 * hundreds) << 16;
    let tens = (pairs * 103) >> 10 & 0x000f_000f_000f_000f;
    tens | (pairs - 10 * tens) << 8
}

#[cfg(test)]
mod tests {
    use crate::Blob;

    #[test]
    fn numbers_of_every_length_are_written_and_read_as_the_standard_library_does() {
        let groups = (0..10_000).map(|four| four * 1_0001_0001_0001);
        let edges = (0..19).flat_map(|log| [-1, 0, 1].map(|step| 10i64.pow(log) + step));
        let mixed = (0..100_000i64).map(|it| it.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> (it % 64));
        for number in groups.chain(edges).chain(mixed).chain([i64::MIN, i64::MAX]) {
            let text = Blob::from(number.to_string());
            assert_eq!((Blob::from_number(number), Some(number)), (text.clone(), text.to_number()));
        }
    }

    #[test]
    fn any_byte_in_any_place_is_read_as_the_standard_library_does() {
        for (length, digit) in (1..=20).flat_map(|length| [(length, b'0'), (length, b'9')]) {
            for (at, byte) in (0..length).flat_map(|at| (0..=u8::MAX).map(move |it| (at, it))) {
                let mut text = vec![digit; length];
                text[at] = byte;
                let expected = str::from_utf8(&text).ok().and_then(|it| it.parse().ok());
                assert_eq!(Blob::from(text).to_number(), expected);
            }
        }
        assert_eq!([0, 21].map(|length| Blob::from(vec![b'0'; length]).to_number()), [None; 2]);
    }
}

//! Reads HTTP/2's compressed headers (RFC 7541) only to learn whether a `:path` has a `#`.
//!
//! So the dynamic table needs two bits for each entry. It needs no sizes either: an index counts from
//! the newest entry, and h2 refuses the index of an entry that has been evicted.

use std::mem;

const STATIC_PATHS: [u64; 2] = [4, 5];
const FIRST_DYNAMIC_INDEX: u64 = 62;
const PATH: &[u8] = b":path";
const PATH_IN_HUFFMAN: &[u8] = &[0xb9, 0x58, 0xd3, 0x3f];
/// The Huffman code is canonical, so the number of codes of each length, from 1 bit on, defines it.
const CODES_OF_LENGTH: [u32; 30] = [
    0, 0, 0, 0, 10, 26, 32, 6, 0, 5, 3, 2, 6, 2, 3, 0, 0, 0, 3, 8, 13, 26, 29, 12, 4, 15, 19, 29,
    0, 4,
];
/// `#` is the first code of 12 bits.
const HASH: Code = Code { bits: 12, rank: 0 };

#[derive(Default)]
pub struct Fields {
    step: Step,
    /// What is known of the current field.
    is_path: bool,
    has_hash: bool,
    enters_table: bool,
    /// The same for the table's entries, with the newest in the lowest bit. Its 4 KiB hold at most 128.
    paths: u128,
    hashes: u128,
}

#[derive(Default)]
enum Step {
    #[default]
    Field,
    /// The later bytes of a number that did not fit in its first.
    Number {
        meaning: Number,
        sum: u64,
        shift: u32,
    },
    Length(Text),
    /// With what would follow if the name were `:path`.
    Name {
        left: u64,
        rest_of_path: &'static [u8],
    },
    /// With the code that has begun, if the value is in Huffman's code.
    Value {
        left: u64,
        code: Option<Code>,
    },
}

enum Number {
    FieldIndex,
    NameIndex,
    TableSize,
    Length { of: Text, is_huffman: bool },
}

enum Text {
    Name,
    Value,
}

/// The bits of a code so far, as their place among the codes and prefixes of that length.
#[derive(Default, PartialEq)]
struct Code {
    bits: usize,
    rank: u32,
}

impl Fields {
    /// Takes the next byte of the connection's blocks.
    pub fn ends_path_with_hash(&mut self, byte: u8) -> bool {
        self.step = match mem::take(&mut self.step) {
            Step::Field => {
                (self.is_path, self.has_hash, self.enters_table) = (false, false, byte >> 6 == 1);
                match byte.leading_zeros() {
                    0 => self.begin(Number::FieldIndex, byte, 0x7f),
                    1 => self.begin(Number::NameIndex, byte, 0x3f),
                    2 => self.begin(Number::TableSize, byte, 0x1f),
                    _ => self.begin(Number::NameIndex, byte, 0x0f),
                }
            }
            Step::Number { meaning, sum, shift } => {
                let sum = sum.saturating_add(u64::from(byte & 0x7f).unbounded_shl(shift));
                match byte & 0x80 {
                    0 => self.after(meaning, sum),
                    _ => Step::Number { meaning, sum, shift: shift.saturating_add(7) },
                }
            }
            Step::Length(of) => {
                self.begin(Number::Length { of, is_huffman: byte & 0x80 != 0 }, byte, 0x7f)
            }
            Step::Name { left, mut rest_of_path } => {
                self.is_path &= rest_of_path.split_off_first() == Some(&byte);
                Step::name(left - 1, rest_of_path)
            }
            Step::Value { left, mut code } => {
                self.has_hash |= self.is_path
                    && code.as_mut().map_or(byte == b'#', |code| code.finds_hash(byte));
                self.value(left - 1, code)
            }
        };
        matches!(self.step, Step::Field) && self.has_hash
    }

    fn begin(&mut self, meaning: Number, byte: u8, mask: u8) -> Step {
        match byte & mask {
            number if number < mask => self.after(meaning, number.into()),
            _ => Step::Number { meaning, sum: mask.into(), shift: 0 },
        }
    }

    fn after(&mut self, meaning: Number, number: u64) -> Step {
        let entry = |table: u128| match number.checked_sub(FIRST_DYNAMIC_INDEX) {
            Some(age @ ..128) => table >> age & 1 == 1,
            _ => false,
        };
        match meaning {
            Number::TableSize => Step::Field,
            Number::FieldIndex => {
                self.has_hash = entry(self.hashes);
                Step::Field
            }
            Number::NameIndex if number == 0 => Step::Length(Text::Name),
            Number::NameIndex => {
                self.is_path = STATIC_PATHS.contains(&number) || entry(self.paths);
                Step::Length(Text::Value)
            }
            Number::Length { of: Text::Name, is_huffman } => {
                let path = if is_huffman { PATH_IN_HUFFMAN } else { PATH };
                self.is_path = number == path.len() as u64;
                Step::name(number, path)
            }
            Number::Length { of: Text::Value, is_huffman } => {
                self.value(number, is_huffman.then(Code::default))
            }
        }
    }

    fn value(&mut self, left: u64, code: Option<Code>) -> Step {
        if left > 0 {
            return Step::Value { left, code };
        }
        if self.enters_table {
            self.paths = self.paths << 1 | u128::from(self.is_path);
            self.hashes = self.hashes << 1 | u128::from(self.has_hash);
        }
        Step::Field
    }
}

impl Step {
    fn name(left: u64, rest_of_path: &'static [u8]) -> Step {
        if left > 0 { Step::Name { left, rest_of_path } } else { Step::Length(Text::Value) }
    }
}

impl Code {
    fn finds_hash(&mut self, byte: u8) -> bool {
        let mut is_found = false;
        for bit in (0..8).rev().map(|place| u32::from(byte >> place & 1)) {
            let codes = CODES_OF_LENGTH[self.bits];
            *self = Code { bits: self.bits + 1, rank: 2 * self.rank + bit };
            is_found |= *self == HASH;
            match self.rank.checked_sub(codes) {
                Some(rank_of_prefix) => self.rank = rank_of_prefix,
                None => *self = Code::default(),
            }
        }
        is_found
    }
}

/// Every string of 30 bits begins with a code, so `finds_hash` stays within the lengths.
const _: () = {
    let (mut prefixes, mut bits) = (1, 0);
    while bits < CODES_OF_LENGTH.len() {
        prefixes = 2 * prefixes - CODES_OF_LENGTH[bits];
        bits += 1;
    }
    assert!(prefixes == 0);
};

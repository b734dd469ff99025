//! A table's Bloom filter, which spares most reads of a key that the table lacks.
//!
//! A key's bits are all in one *line* of 64 bytes. A flipped bit there would hide a row, so each line ends with
//! a checksum of its bits and its place, which is checked at every use.

use lockstep_model::message::fingerprint;

pub const LINE_BYTES: usize = 64;
const BITS_BYTES: usize = LINE_BYTES - size_of::<u32>();
/// That gives each key 15 bits, and lets about one absent key in 500 through.
const KEYS_PER_LINE: usize = 32;
const PROBES: usize = 6;
/// Odd, with its bits well mixed.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

pub type Line = [u8; LINE_BYTES];

#[inline]
pub fn hash_of(key: &[u8]) -> u64 {
    fingerprint(key)
}

#[inline]
pub fn line_of(hash: u64, lines: u32) -> u32 {
    (((hash >> 32) * u64::from(lines)) >> 32) as u32
}

/// Whether the table may have the key, given the key's line. `None` if the line is damaged, or is another.
#[inline]
pub fn admits(line: &Line, hash: u64, lines: u32, seed: u64) -> Option<bool> {
    let admits = has_bits(line, hash);
    is_intact(line, line_of(hash, lines), lines, seed).then_some(admits)
}

#[inline]
pub fn is_intact(line: &Line, number: u32, lines: u32, seed: u64) -> bool {
    line[BITS_BYTES..] == checksum(line, number, lines, seed)
}

/// `None` if a bit has flipped meanwhile, in the filter or in `hashes`, which must add up to `sum`.
pub fn build(hashes: &[u64], sum: u64, seed: u64) -> Option<Vec<Line>> {
    let mut filter = vec![[0; LINE_BYTES]; hashes.len().div_ceil(KEYS_PER_LINE)];
    let lines = u32::try_from(filter.len()).expect("a table is bounded");
    for &hash in hashes {
        let line = &mut filter[line_of(hash, lines) as usize];
        bits(hash).into_iter().for_each(|bit| line[bit / 8] |= 1 << (bit % 8));
    }
    for (line, number) in filter.iter_mut().zip(0..) {
        let checksum = checksum(line, number, lines, seed);
        line[BITS_BYTES..].copy_from_slice(&checksum);
    }
    let found = hashes.iter().filter(|&&it| has_bits(&filter[line_of(it, lines) as usize], it));
    (found.fold(0, |sum, &hash| hash.wrapping_add(sum)) == sum).then_some(filter)
}

#[inline]
fn bits(mut hash: u64) -> [usize; PROBES] {
    std::array::from_fn(|_| {
        hash = hash.wrapping_mul(MIXER);
        (((hash >> 32) * (8 * BITS_BYTES as u64)) >> 32) as usize
    })
}

#[inline]
fn has_bits(line: &Line, hash: u64) -> bool {
    bits(hash).into_iter().fold(1, |all, bit| all & (line[bit / 8] >> (bit % 8))) == 1
}

#[inline]
fn checksum(line: &Line, number: u32, lines: u32, seed: u64) -> [u8; 4] {
    let place = (seed ^ (u64::from(lines) << 32 | u64::from(number))).wrapping_mul(MIXER);
    (((fingerprint(&line[..BITS_BYTES]) ^ place) >> 32) as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_admits_its_own_keys_and_few_others_and_is_not_built_from_a_changed_hash() {
        let hash = |number: u32| hash_of(&number.to_le_bytes());
        let mut hashes = Vec::from_iter((0..10_000).map(hash));
        let sum = hashes.iter().fold(0, |sum, it| it.wrapping_add(sum));
        let filter = build(&hashes, sum, 7).unwrap();
        let lines = filter.len() as u32;
        let admitted =
            |it: &u64| admits(&filter[line_of(*it, lines) as usize], *it, lines, 7).unwrap();
        assert!(hashes.iter().all(admitted));
        assert!((10_000..110_000).map(hash).filter(admitted).count() < 400);

        hashes[5] ^= 1 << 40;
        assert_eq!(build(&hashes, sum, 7), None);
    }
}

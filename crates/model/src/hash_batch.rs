//! The hashes of sixteen rows at once. They are exactly those of [`HashKey::of_row`].
//!
//! A typical row fits in one block of BLAKE3, or an item in a few, and hashing one block is a long chain of steps that each wait
//! for the last. A processor's vector registers can run sixteen such chains side by side. The `blake3` crate
//! does that only for whole blocks of long inputs, so its compression function is repeated here.

use smallvec::SmallVec;

use crate::{HashKey, StateHash, blob};

const LANES: usize = 16;
const BLOCK_BYTES: usize = 64;
/// Of one row. The whole batch takes as many steps as its longest row.
const MAX_BLOCKS: usize = 8;
/// Fewer rows are hashed more quickly one by one.
const MIN_ROWS: usize = 4;

type Lanes = [u32; LANES];
type Blocks = [[u8; BLOCK_BYTES]; LANES];

/// Rows whose hashes have yet to be computed, each with a label of the caller's.
pub struct HashBatch<Label> {
    key: HashKey,
    /// The rows' first blocks, then their second, and so on.
    blocks: Box<[Blocks; MAX_BLOCKS]>,
    lengths: Lanes,
    /// How many the longest row has.
    depth: usize,
    labels: Vec<Label>,
}

impl<Label> HashBatch<Label> {
    pub fn new(key: HashKey) -> HashBatch<Label> {
        let blocks = Box::new([[[0; BLOCK_BYTES]; LANES]; MAX_BLOCKS]);
        HashBatch { key, blocks, lengths: [0; LANES], depth: 1, labels: Vec::with_capacity(LANES) }
    }

    /// Each row's label and hash go to the `done` of this call, of a later one, or of [`HashBatch::flush`].
    #[inline]
    pub fn push(
        &mut self,
        (key, value): (&[u8], &[u8]),
        label: Label,
        done: impl FnMut(Label, StateHash),
    ) {
        self.push_parts(HashKey::row_head(key), (key, value), label, done);
    }

    /// The labels so far, if one more row would have them hashed.
    #[inline]
    pub fn labels_if_nearly_full(&self) -> &[Label] {
        if self.labels.len() == LANES - 1 { &self.labels } else { &[] }
    }

    /// The same as [`HashBatch::push`] for the hash of [`HashKey::of_record`].
    #[inline]
    pub fn push_record(&mut self, record: &[u8], label: Label, done: impl FnMut(Label, StateHash)) {
        self.push_parts(*HashKey::RECORD_HEAD, (record, &[]), label, done);
    }

    #[inline(always)]
    fn push_parts<const N: usize>(
        &mut self,
        head: [u8; N],
        (first, second): (&[u8], &[u8]),
        label: Label,
        mut done: impl FnMut(Label, StateHash),
    ) {
        let (lane, length) = (self.labels.len(), N + first.len() + second.len());
        if length <= BLOCK_BYTES {
            let block = &mut self.blocks[0][lane];
            *block = [0; BLOCK_BYTES];
            block[..N].copy_from_slice(&head);
            blob::copy(first, &mut block[N..]);
            blob::copy(second, &mut block[N + first.len()..]);
        } else if length <= MAX_BLOCKS * BLOCK_BYTES {
            // A copy, so that the head itself stays in a register.
            self.spread([&{ head }, first, second]);
        } else {
            return done(label, self.key.hash(&[&{ head }, first, second]));
        }
        self.lengths[lane] = length as u32;
        self.labels.push(label);
        if self.labels.len() == LANES {
            self.flush(done);
        }
    }

    /// Puts a row of several blocks in the next lane.
    #[inline(never)]
    fn spread(&mut self, parts: [&[u8]; 3]) {
        let (mut row, mut length) = ([[0; BLOCK_BYTES]; MAX_BLOCKS], 0);
        for part in parts {
            blob::copy(part, &mut row.as_flattened_mut()[length..]);
            length += part.len();
        }
        let (lane, depth) = (self.labels.len(), length.div_ceil(BLOCK_BYTES));
        self.blocks.iter_mut().zip(&row[..depth]).for_each(|(blocks, it)| blocks[lane] = *it);
        self.depth = self.depth.max(depth);
    }

    #[inline(never)]
    pub fn flush(&mut self, mut done: impl FnMut(Label, StateHash)) {
        let HashBatch { key, blocks, lengths, depth, labels } = self;
        let blocks = &blocks[..std::mem::replace(depth, 1)];
        let words = (labels.len() >= MIN_ROWS).then(|| compress(key, blocks, lengths)).flatten();
        for (lane, label) in labels.drain(..).enumerate() {
            let hash = match &words {
                Some(words) => StateHash(
                    words.iter().rev().fold(0, |hash, word| hash << 32 | u128::from(word[lane])),
                ),
                None => hash_alone(key, blocks, lane, lengths[lane] as usize),
            };
            done(label, hash);
        }
    }
}

fn hash_alone(key: &HashKey, blocks: &[Blocks], lane: usize, length: usize) -> StateHash {
    let parts = (0..length).step_by(BLOCK_BYTES).zip(blocks);
    let parts = parts.map(|(start, it)| &it[lane][..BLOCK_BYTES.min(length - start)]);
    key.hash(&SmallVec::<[_; MAX_BLOCKS]>::from_iter(parts))
}

/// The first four words of each row's hash, unless the processor has no vectors that make this worthwhile.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "there is no safe way to choose instructions at run time")]
fn compress(key: &HashKey, blocks: &[Blocks], lengths: &Lanes) -> Option<[Lanes; 4]> {
    #[target_feature(enable = "avx512f")]
    fn with_avx512(key: &HashKey, blocks: &[Blocks], lengths: &Lanes) -> [Lanes; 4] {
        compress_all(key, blocks, lengths, |it| transposed(it))
    }
    #[target_feature(enable = "avx2")]
    fn with_avx2(key: &HashKey, blocks: &[Blocks], lengths: &Lanes) -> [Lanes; 4] {
        compress_all(key, blocks, lengths, |it| transposed(it))
    }
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has just said that it has these instructions.
        Some(unsafe { with_avx512(key, blocks, lengths) })
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: likewise.
        Some(unsafe { with_avx2(key, blocks, lengths) })
    } else {
        None
    }
}

/// Each word of all the blocks. The compiler would move the words one at a time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
#[expect(unsafe_code, reason = "the standard library cannot show bytes as vectors")]
fn transposed(blocks: &Blocks) -> [Lanes; 16] {
    use std::{arch::x86_64::*, mem::transmute};
    // SAFETY: all these types are plain bits.
    let halves: [[__m256i; 2]; LANES] = unsafe { transmute(*blocks) };
    let mut words = [[_mm256_setzero_si256(); 2]; 16];
    // Transposes four by four words, in each half of the vectors.
    let by_fours = |first: usize, half: usize| {
        let (a, b) = (halves[first][half], halves[first + 1][half]);
        let (c, d) = (halves[first + 2][half], halves[first + 3][half]);
        let (a, b) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
        let (c, d) = (_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
        let (a, c) = (_mm256_unpacklo_epi64(a, c), _mm256_unpackhi_epi64(a, c));
        [a, c, _mm256_unpacklo_epi64(b, d), _mm256_unpackhi_epi64(b, d)]
    };
    for (eight, half) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (lower, upper) = (by_fours(8 * eight, half), by_fours(8 * eight + 4, half));
        for at in 0..4 {
            words[8 * half + at][eight] = _mm256_permute2x128_si256::<0x20>(lower[at], upper[at]);
            words[8 * half + at + 4][eight] =
                _mm256_permute2x128_si256::<0x31>(lower[at], upper[at]);
        }
    }
    // SAFETY: likewise.
    unsafe { transmute(words) }
}

#[cfg(not(target_arch = "x86_64"))]
fn compress(key: &HashKey, blocks: &[Blocks], lengths: &Lanes) -> Option<[Lanes; 4]> {
    use std::array::from_fn;
    let transposed = |blocks: &Blocks| {
        from_fn(|at| from_fn(|lane| u32::from_le_bytes(blocks[lane].as_chunks().0[at])))
    };
    cfg!(target_feature = "neon").then(|| compress_all(key, blocks, lengths, transposed))
}

#[inline(always)]
fn compress_all(
    key: &HashKey,
    blocks: &[Blocks],
    lengths: &Lanes,
    transposed: impl Fn(&Blocks) -> [Lanes; 16],
) -> [Lanes; 4] {
    let mut chained = [[0; LANES]; 8];
    for (lanes, &word) in chained.iter_mut().zip(key.0.as_chunks().0) {
        *lanes = [u32::from_le_bytes(word); LANES];
    }
    for (blocks, start) in blocks.iter().zip((0..).step_by(BLOCK_BYTES)) {
        compress_each(&mut chained, &transposed(blocks), lengths, start);
    }
    [chained[0], chained[1], chained[2], chained[3]]
}

/// Plain code for one lane, in a loop that the compiler turns into vector instructions. It does so only if
/// every index but the lane is a constant, which is why the rounds are macros.
///
/// It chains the blocks that begin at `start` into `c`, for the rows that reach so far.
#[inline(always)]
fn compress_each(c: &mut [Lanes; 8], words: &[Lanes; 16], lengths: &Lanes, start: u32) {
    const FIRST: u32 = 1;
    const LAST_OF_ROOT: u32 = 2 | 8;
    const KEYED: u32 = 16;
    for lane in 0..LANES {
        let (rest, full) = (lengths[lane].saturating_sub(start), BLOCK_BYTES as u32);
        let flags = KEYED
            | if start == 0 { FIRST } else { 0 }
            | if rest <= full { LAST_OF_ROOT } else { 0 };
        #[rustfmt::skip]
        let mut v = [
            c[0][lane], c[1][lane], c[2][lane], c[3][lane], c[4][lane], c[5][lane], c[6][lane], c[7][lane],
            0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0, 0, rest.min(full), flags,
        ];
        macro_rules! half {
            ($a:literal $b:literal $c:literal $d:literal, $word:expr, $first:literal, $second:literal) => {
                v[$a] = v[$a].wrapping_add(v[$b]).wrapping_add(words[const { $word }][lane]);
                v[$d] = (v[$d] ^ v[$a]).rotate_right($first);
                v[$c] = v[$c].wrapping_add(v[$d]);
                v[$b] = (v[$b] ^ v[$c]).rotate_right($second);
            };
        }
        macro_rules! mix {
            ($round:literal: $($step:literal = $a:literal $b:literal $c:literal $d:literal),*) => {$(
                half!($a $b $c $d, word_at($round, 2 * $step), 16, 12);
                half!($a $b $c $d, word_at($round, 2 * $step + 1), 8, 7);
            )*};
        }
        macro_rules! rounds {
            ($($round:literal)*) => {$(
                mix!($round: 0 = 0 4 8 12, 1 = 1 5 9 13, 2 = 2 6 10 14, 3 = 3 7 11 15);
                mix!($round: 4 = 0 5 10 15, 5 = 1 6 11 12, 6 = 2 7 8 13, 7 = 3 4 9 14);
            )*};
        }
        rounds!(0 1 2 3 4 5 6);
        let changed = u32::from(rest > 0).wrapping_neg();
        macro_rules! chain {
            ($($word:literal)*) => {$(
                c[$word][lane] ^= (c[$word][lane] ^ v[$word] ^ v[$word + 8]) & changed;
            )*};
        }
        chain!(0 1 2 3 4 5 6 7);
    }
}

/// Which word of the block a round uses in some place.
const fn word_at(round: usize, place: usize) -> usize {
    const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    if round == 0 { place } else { word_at(round - 1, PERMUTATION[place]) }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn value() -> impl Strategy<Value = Vec<u8>> {
        prop_oneof![vec(any::<u8>(), 0..40), vec(any::<u8>(), 0..540)]
    }

    proptest! {
        #[test]
        fn each_row_gets_the_hash_that_it_has_alone(
            secret in any::<[u8; 8]>(),
            runs in vec(vec((vec(any::<u8>(), 0..40), value()), 0..40), 1..4),
        ) {
            let hash_key = HashKey::derive(&secret);
            let mut batch = HashBatch::new(hash_key);
            for rows in runs {
                let mut hashes = Vec::new();
                for (at, (key, value)) in rows.iter().enumerate() {
                    batch.push((key, value), at, |at, hash| hashes.push((at, hash)));
                }
                batch.flush(|at, hash| hashes.push((at, hash)));
                hashes.sort_by_key(|(at, _)| *at);
                let alone = rows.iter().map(|(key, value)| hash_key.of_row(key, value));
                prop_assert_eq!(hashes, Vec::from_iter(alone.enumerate()));
            }
        }
    }
}

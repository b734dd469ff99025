//! A second file for each table, from which a [salvage](super::salvage) computes what the table has lost.
//!
//! Siblings cannot be relied on for that. Each takes its checkpoints at moments of its own, so no other may have stored
//! the same value of a row, and none has the same summary, unfinished work or chunks of records.
//!
//! A table is cut into *stripes*, and those into *shards*. Each stripe has some Reed-Solomon shards in the *parity* file,
//! and may lose as many shards as it has of those, in either file. They are stored as *records*: the checksums of some
//! of the table's shards, the parity shard, and a checksum of both.
//!
//! No manifest lists the file, and only the [scrub](super::scrub) and a salvage read it. Its checksums have its table's
//! seed, so it cannot pass for another's. What it gives back must still pass the table's own checksums.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use lockstep_model::store::{FIRST_UNSHARED_FAMILY, Fault};
use reed_solomon_simd::ReedSolomonEncoder;

use super::{
    scrub,
    space::Space,
    table::{Directory, Source, Table},
    tree::Tree,
    version::family_of,
    writer::Draft,
};
use crate::files::{PIECE_BYTES, disk_fault};

const EXTENSION: &str = "parity";
const SHARD_BYTES: usize = 1024;
const STRIPE_BYTES: usize = 8 * PIECE_BYTES;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const THIN_DIVISOR: usize = 32;
const MIN_THIN_SHARDS: usize = 16;
/// A table up to this size gets whole parity, unless it is more than this part of its disk.
const MAX_SMALL_BYTES: u64 = 1 << 20;
const SMALL_DIVISOR: u64 = 8192;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Strength {
    /// For a few bad sectors in each stripe.
    Thin,
    /// As much as the table, and so enough if all of that is lost.
    Whole,
}

impl Strength {
    const ALL: [Strength; 2] = [Strength::Thin, Strength::Whole];

    /// What the table should get. `None` on a disk that needs the room to go on, or to be emptied.
    fn of(table: &Table, space: &Space) -> Option<Strength> {
        let is_unshared = family_of(&table.outline.first) >= FIRST_UNSHARED_FAMILY;
        let is_small = table.bytes() <= MAX_SMALL_BYTES.min(space.disk_bytes / SMALL_DIVISOR);
        let has_room = !space.is_near_floor();
        let fits_whole = table.bytes() <= space.max_parity_bytes();
        match fits_whole && (is_unshared || (is_small && has_room)) {
            true => Some(Strength::Whole),
            false => has_room.then_some(Strength::Thin),
        }
    }

    fn stripes(self, table_bytes: u64, seed: u64) -> impl Iterator<Item = Stripe> {
        (0..table_bytes as usize).step_by(STRIPE_BYTES).scan(0, move |records_at, start| {
            let bytes = STRIPE_BYTES.min(table_bytes as usize - start);
            let shards = bytes.div_ceil(SHARD_BYTES);
            let records = match self {
                Strength::Thin => (shards / THIN_DIVISOR).max(MIN_THIN_SHARDS).min(shards),
                Strength::Whole => shards,
            };
            let stripe = Stripe { seed, start, bytes, shards, records, records_at: *records_at };
            *records_at = stripe.record_at(records);
            Some(stripe)
        })
    }

    fn file_bytes(self, table_bytes: u64) -> usize {
        self.stripes(table_bytes, 0).last().map_or(0, |it| it.record_at(it.records))
    }
}

struct Stripe {
    seed: u64,
    /// In the table.
    start: usize,
    bytes: usize,
    shards: usize,
    records: usize,
    /// In the parity file.
    records_at: usize,
}

impl Stripe {
    fn checksums_bytes(&self) -> usize {
        self.shards.div_ceil(self.records) * 2 * CHECKSUM_BYTES
    }

    fn record_bytes(&self) -> usize {
        self.checksums_bytes() + SHARD_BYTES + CHECKSUM_BYTES
    }

    fn record_at(&self, number: usize) -> usize {
        self.records_at + number * self.record_bytes()
    }

    /// The numbers of the two records that have a shard's checksum, and its place in each.
    fn checksum_places(&self, shard: usize) -> [(usize, usize); 2] {
        [0, 1].map(|half| {
            let record = (shard + half * self.records / 2) % self.records;
            (record, (shard / self.records * 2 + half) * CHECKSUM_BYTES)
        })
    }

    fn seal(&self, number: usize, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        let place = [self.seed, self.start as u64, self.records as u64, number as u64];
        hasher.update(place.map(u64::to_le_bytes).as_flattened());
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }

    /// The record without its last checksum, if it is intact.
    fn open<'a>(&self, number: usize, record: &'a [u8]) -> Option<&'a [u8]> {
        let (body, seal) = record.split_last_chunk()?;
        (*seal == self.seal(number, body)).then_some(body)
    }

    /// Gives all its records, or `None` once `goes_on` says to stop.
    fn encode(
        &self,
        table: &Table,
        goes_on: &mut impl FnMut() -> bool,
    ) -> Result<Option<Vec<u8>>, Fault> {
        let mut encoder =
            ReedSolomonEncoder::new(self.shards, self.records, SHARD_BYTES).expect(SUPPORTED);
        let (mut output, mut piece) = (vec![0; self.records * self.record_bytes()], Vec::new());
        for at in (0..self.bytes).step_by(PIECE_BYTES) {
            if !goes_on() {
                return Ok(None);
            }
            let length = PIECE_BYTES.min(self.bytes - at);
            table.read(Source::Disk, (self.start + at) as u64, length, &mut piece)?;
            piece.resize(length.next_multiple_of(SHARD_BYTES), 0);
            for (number, shard) in (at / SHARD_BYTES..).zip(piece.chunks(SHARD_BYTES)) {
                let checksum = checksum(shard);
                for (record, place) in self.checksum_places(number) {
                    output[record * self.record_bytes() + place..][..CHECKSUM_BYTES]
                        .copy_from_slice(&checksum);
                }
                encoder.add_original_shard(shard).expect(SUPPORTED);
            }
        }
        let encoded = encoder.encode().expect(SUPPORTED);
        let records = output.chunks_mut(self.record_bytes()).enumerate();
        for ((number, record), shard) in records.zip(encoded.recovery_iter()) {
            let (body, seal) = record.split_last_chunk_mut().expect("it has a checksum");
            body[self.checksums_bytes()..].copy_from_slice(shard);
            *seal = self.seal(number, body);
        }
        Ok(Some(output))
    }

    /// Gives back the shards that `bytes` has lost, if it can. Both are padded with zeros.
    fn mend(&self, bytes: &mut [u8], parity: &[u8]) {
        let record = |it| self.open(it, &parity[self.record_at(it)..self.record_at(it + 1)]);
        let records = Vec::from_iter((0..self.records).map(record));
        let is_right = |&(number, shard): &(usize, &[u8])| {
            self.checksum_places(number).into_iter().any(|(record, place)| {
                records[record].is_some_and(|it| it[place..].starts_with(&checksum(shard)))
            })
        };
        let kept = bytes.chunks(SHARD_BYTES).enumerate().filter(is_right);
        let recovery = records.iter().enumerate();
        let recovery =
            recovery.filter_map(|(at, it)| Some((at, &(*it)?[self.checksums_bytes()..])));
        let mended = reed_solomon_simd::decode(self.shards, self.records, kept, recovery);
        for (number, shard) in mended.into_iter().flatten() {
            bytes[number * SHARD_BYTES..][..SHARD_BYTES].copy_from_slice(&shard);
        }
    }
}

const SUPPORTED: &str = "the code takes any stripe";

fn checksum(shard: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(shard).to_le_bytes()
}

pub fn path_of(table: &Path) -> PathBuf {
    table.with_extension(EXTENSION)
}

pub fn is_parity(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == EXTENSION)
}

/// Writes a table's parity, for as long as `goes_on` says so before each read. The next manifest makes its name durable.
///
/// A store must go on without it. It is then left to the scrub.
pub fn make(directory: &Directory, table: &Table, goes_on: impl FnMut() -> bool) {
    let strength = Space::at_most(&directory.path).ok().and_then(|it| Strength::of(table, &it));
    if let Some(Err(fault)) = strength.map(|it| write(table, it, goes_on)) {
        tracing::warn!("a table is left without parity: {fault}");
    }
}

/// For the tables that an earlier release or a full disk has left without it, if they are small or no sibling has them.
/// The others wait until the scrub gets to them.
pub fn make_missing(tree: &Tree) {
    let Ok(space) = Space::at_most(&tree.directory.path) else { return };
    for table in tree.current().tables() {
        if Strength::of(table, &space) == Some(Strength::Whole) && !path_of(&table.path()).exists()
        {
            make(&tree.directory, table, || true);
        }
    }
}

/// Removes the parity of one table that siblings share, and says whether there was any. Rows need the room more.
///
/// That of a damaged table stays. So a listed table is read first, and added to `damaged` if it is. One that a salvage has
/// replaced is not listed, and its stand-in is newer.
pub fn give_way(tree: &Tree, damaged: &mut Vec<u64>) -> bool {
    let (directory, version) = (&tree.directory, tree.current());
    let remove = |number| fs::remove_file(path_of(&directory.path_of(number))).is_ok();
    let shared = version.families[..FIRST_UNSHARED_FAMILY].iter().flat_map(|it| &it.layers);
    for table in shared.flat_map(|layer| layer.tables()) {
        if !damaged.contains(&table.id.number) && path_of(&table.path()).exists() {
            if scrub::check(table, || true).is_err() {
                damaged.push(table.id.number);
            } else if remove(table.id.number) {
                return true;
            }
        }
    }
    let newest = version.tables().map(|table| table.id.number).max().unwrap_or(0);
    let mut being_written = newest + 1..directory.next_number.load(Relaxed);
    being_written.any(remove)
}

fn write(
    table: &Table,
    strength: Strength,
    mut goes_on: impl FnMut() -> bool,
) -> Result<(), Fault> {
    // The scrub and a check may be at the same table. The next start removes a draft, like any parity without a table.
    let path = table.path().with_extension(format!("draft-{:x}.{EXTENSION}", fastrand::u64(..)));
    let (mut draft, mut output) = (Draft::create(path.clone())?, Vec::new());
    for stripe in strength.stripes(table.bytes(), table.id.seed) {
        let Some(records) = stripe.encode(table, &mut goes_on)? else { return Ok(()) };
        output.extend(records);
        draft.append_pieces(&mut output)?;
    }
    let to = path_of(&table.path());
    draft.complete(&output).and_then(|_| fs::rename(&path, to)).map_err(disk_fault(&path))
}

/// Whether a file of this size is the table's parity. `each` is given ascending places in it, with a test of the bytes there.
pub fn is_intact(
    table: &Table,
    file_bytes: usize,
    mut each: impl FnMut(u64, usize, &dyn Fn(&[u8]) -> bool) -> bool,
) -> bool {
    let strength = Strength::ALL.into_iter().find(|it| it.file_bytes(table.bytes()) == file_bytes);
    strength.is_some_and(|strength| {
        strength.stripes(table.bytes(), table.id.seed).all(|stripe| {
            (0..stripe.records).all(|number| {
                let is_intact = |record: &[u8]| stripe.open(number, record).is_some();
                each(stripe.record_at(number) as u64, stripe.record_bytes(), &is_intact)
            })
        })
    })
}

/// Gives back what it can of a damaged table. `read` gives so many bytes of its parity, with zeros for those that are lost.
pub fn mend(
    table: &mut Vec<u8>,
    seed: u64,
    read: impl Fn(usize) -> Result<Vec<u8>, Fault>,
) -> Result<(), Fault> {
    let table_bytes = table.len();
    // The file does not say which it is, and has no intact record of the other.
    for strength in Strength::ALL {
        let parity = read(strength.file_bytes(table_bytes as u64))?;
        table.resize(table_bytes.next_multiple_of(SHARD_BYTES), 0);
        for stripe in strength.stripes(table_bytes as u64, seed) {
            stripe.mend(&mut table[stripe.start..][..stripe.shards * SHARD_BYTES], &parity);
        }
        table.truncate(table_bytes);
    }
    Ok(())
}

//! A replica's store, opened for reading only.
//!
//! Every format keeps rows by slot, the length of their tag, tag and key. A large value stands apart,
//! under the same key with one more bit, and leaves a stub among the rows. Then come the [`Sections`],
//! which end with the checkpoint's summary. Its *label* says what the hashes of all the others add up to.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use lockstep_model::{LogTime, txn::IdempotencyRecord};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use super::{
    Digest, Format, Pages, Tokens,
    catalog::{Builds, Catalog},
    digest, digest_with, folder, pack,
    records::{Life, Record, RecordAges},
    take, tokens,
};

const LARGE: u8 = 0x40;
/// Receipts begin here, in the formats that have them.
const AFTER_ROWS: u8 = 0x80;
const STUB: &[u8] = b"\xff\0large";
const SLOTS: u64 = 16_384;

/// The first byte of each section's keys. The label follows the summary's fragments.
#[derive(Clone, Copy)]
struct Sections {
    records: u8,
    /// The code of modules, from format 9 on.
    builds: u8,
    fragments: u8,
}

/// Its variant, version and format; the shape, the slots' owners and the partitions' lanes; the
/// registrars; and whether it records, and until when.
type Config = ([u32; 3], ([u16; 2], Vec<u16>, Vec<u16>), Vec<(u32, u16, u8)>, (bool, Option<u64>));

pub struct OldStore {
    db: Box<dyn Pages>,
    sections: Sections,
    format: Format,
    hash_key: Option<[u8; 32]>,
}

/// A checkpoint in which every transaction has finished, so that it is exactly the state at an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drained {
    pub epoch: u64,
    pub time_ms: u64,
    /// The state hash. It covers every write that there has been.
    pub hash: u128,
    /// Given by the partition of a secure cluster that holds the table, or else by partition 0.
    pub tokens: Option<Tokens>,
    ages: Option<RecordAges>,
    /// Older receipts no longer count.
    receipts_since_ms: u64,
}

struct Checkpoint {
    drained: Drained,
    stored_hash: u128,
    catalog: Catalog,
    builds: Builds,
}

/// What is left of a store once its rows have been read.
pub struct Rest<'a> {
    store: &'a OldStore,
    checkpoint: Checkpoint,
    /// The hashes of what has been read.
    sum: u128,
}

impl OldStore {
    /// `folder` is the node's.
    pub fn open(db: Box<dyn Pages>, folder: &Path, format: Format) -> anyhow::Result<OldStore> {
        let hash_key =
            (format >= Format::V13).then(|| folder::hash_key(folder, format)).transpose()?;
        let sections = match format {
            Format::V5 | Format::V6 => Sections { records: 0x80, builds: 0x81, fragments: 0x81 },
            Format::V9 | Format::V13 => Sections { records: 0x80, builds: 0x81, fragments: 0x82 },
            Format::V14 => Sections { records: 0x81, builds: 0x82, fragments: 0x85 },
        };
        Ok(OldStore { db, sections, format, hash_key })
    }

    /// `None` if the checkpoint has unfinished work, or deposits that are on their way.
    pub fn drained(&self, is_partition_0: bool) -> anyhow::Result<Option<Drained>> {
        let Some(checkpoint) = self.checkpoint()? else { return Ok(None) };
        let table = match (self.format, checkpoint.catalog.tokens()) {
            (Format::V5, _) => self.tokens_row()?,
            (_, Some(digest)) if is_partition_0 => Some(self.build(&checkpoint, digest)?),
            _ => None,
        };
        let tokens = table.map(|table| Tokens::read(&table, self.format)).transpose()?;
        Ok(Some(Drained { tokens, ..checkpoint.drained }))
    }

    /// Visits the rows in their stored order, each with the percentage of the store that lies before it.
    pub fn read_rows(
        &self,
        mut visit: impl FnMut(&[u8], &[u8], u64) -> anyhow::Result<()>,
    ) -> anyhow::Result<Rest<'_>> {
        let checkpoint = self.checkpoint()?.context("its checkpoint has unfinished work")?;
        let mut large = self.db.range(&[LARGE], &[AFTER_ROWS]);
        let mut sum = 0_u128;
        for row in self.db.range(&[], &[LARGE]) {
            let (stored_key, stored) = &row?;
            let (slot, tag, key) = split(stored_key).context("a row has a malformed key")?;
            let mut value = self.checked(stored_key, stored)?;
            let apart;
            if value == STUB {
                let large_key = [&[stored_key[0] | LARGE], &stored_key[1..]].concat();
                let found = large.next().transpose()?.filter(|(found, _)| *found == large_key);
                (_, apart) = found.context("a large value is missing")?;
                value = self.checked(&large_key, &apart)?;
            }
            let mut add = |key: &[u8], value: &[u8]| {
                sum = sum.wrapping_add(self.hash_of_row(key, value));
                if key == tokens::ROW {
                    Ok(())
                } else {
                    visit(key, value, 100 * u64::from(slot) / SLOTS)
                }
            };
            if key.is_empty() {
                while !value.is_empty() {
                    let (key, value) = pack::take_row(tag, &mut value)?;
                    add(&key, value)?;
                }
            } else {
                add(key, value)?;
            }
        }
        ensure!(large.next().transpose()?.is_none(), "a large value has no row");
        Ok(Rest { store: self, checkpoint, sum })
    }

    fn checkpoint(&self) -> anyhow::Result<Option<Checkpoint>> {
        let Some((stored_hash, summary)) = self.summary()? else { return Ok(None) };
        let bytes = &mut self.without_variant(&summary)?;
        let (from_13, from_14) = (self.format >= Format::V13, self.format >= Format::V14);
        let (epoch, _order): (u64, Digest) = take(bytes)?;
        let _branch = take_if::<(u64, u64)>(from_13, bytes)?;
        let time_ms = take(bytes)?;
        let _config: Option<Config> = take_if(from_14, bytes)?;
        let (complete, hash): (u64, u128) = take(bytes)?;
        let _rows_hash: u128 = take_if(from_14, bytes)?;
        let (carried_sums, is_in_spell): (i64, bool) = take_if(from_13, bytes)?;
        let open_epochs: usize = take(bytes)?;
        if complete != epoch || carried_sums != 0 || is_in_spell || open_epochs != 0 {
            return Ok(None);
        }
        let receipts_since_ms = take_if(from_14, bytes)?;
        let _retired_records: u128 = take(bytes)?;
        let _other_totals: ([u64; 3], u128, &[u8]) = take_if(from_14, bytes)?;
        let ages = (self.format == Format::V13).then(|| take(bytes)).transpose()?;
        let (catalog, builds) = Catalog::take(bytes, self.format)?;
        let tasks: usize = take(bytes)?;
        let drained = Drained { epoch, time_ms, hash, tokens: None, ages, receipts_since_ms };
        Ok((tasks == 0).then_some(Checkpoint { drained, stored_hash, catalog, builds }))
    }

    /// The label's hash, and the summary. `None` if there is none, or a state transfer is under way.
    fn summary(&self) -> anyhow::Result<Option<(u128, Vec<u8>)>> {
        let fragments = self.sections.fragments;
        let Some(label) = self.db.get(&[fragments + 1])?.filter(|label| !label.is_empty()) else {
            return Ok(None);
        };
        let label = &mut self.without_variant(&label)?;
        let _watermark: (u64, Vec<u64>) = take(label)?;
        let (stored_hash, _quartiles, fingerprint): (u128, [u64; 3], u64) = take(label)?;
        let mut summary = take::<&[u8]>(label)?.to_vec();
        self.scan(&[fragments], &[fragments, 0xff], |_, fragment| {
            summary.extend_from_slice(fragment);
            Ok(())
        })?;
        ensure!(xxh3_64(&summary) == fingerprint, "its summary does not match its label");
        Ok(Some((stored_hash, summary)))
    }

    /// From format 14 on, a label and a summary are each the first variant of an enum.
    fn without_variant<'a>(&self, mut bytes: &'a [u8]) -> anyhow::Result<&'a [u8]> {
        let variant: u32 = take_if(self.format >= Format::V14, &mut bytes)?;
        ensure!(variant == 0, "its summary is malformed");
        Ok(bytes)
    }

    fn build(&self, checkpoint: &Checkpoint, wanted: Digest) -> anyhow::Result<Vec<u8>> {
        let code = match self.format {
            Format::V5 | Format::V6 => checkpoint.builds.get(&wanted).cloned(),
            _ => self.db.get(&[&[self.sections.builds], &wanted[..]].concat())?,
        };
        code.filter(|code| digest(&[code]) == wanted).context("a module's code is missing")
    }

    /// Format 5's table of tokens. Its key is its own tag.
    fn tokens_row(&self) -> anyhow::Result<Option<Vec<u8>>> {
        let head = [(xxh3_64(tokens::ROW) % SLOTS) as u16, tokens::ROW.len() as u16];
        let mut key =
            [head.map(u16::to_be_bytes).as_flattened(), tokens::ROW, tokens::ROW].concat();
        let value = self.db.get(&key)?;
        key[0] |= LARGE;
        Ok(if value.as_deref() == Some(STUB) { self.db.get(&key)? } else { value })
    }

    /// From format 13 on, each row, receipt and chunk of records ends with a checksum.
    fn checked<'a>(&self, stored_key: &[u8], stored: &'a [u8]) -> anyhow::Result<&'a [u8]> {
        if self.format < Format::V13 {
            return Ok(stored);
        }
        let is_sound = |(value, checksum): &(&[u8], &[u8; 4])| {
            (xxh3_64(stored_key).rotate_left(32) ^ xxh3_64(value)) as u32
                == u32::from_le_bytes(**checksum)
        };
        Ok(stored.split_last_chunk().filter(is_sound).context("a row fails its checksum")?.0)
    }

    fn hash_of_row(&self, key: &[u8], value: &[u8]) -> u128 {
        self.keyed(&[b"r", &(key.len() as u32).to_le_bytes(), key, value]).unwrap_or_else(|| {
            let parts = [xxh3_128(key), xxh3_128(value)].map(u128::to_le_bytes);
            xxh3_128_with_seed(parts.as_flattened(), 1)
        })
    }

    fn hash_of_record(&self, encoded: &[u8]) -> u128 {
        self.keyed(&[b"i", encoded]).unwrap_or_else(|| xxh3_128(encoded))
    }

    fn whole(&self, record: Record) -> anyhow::Result<IdempotencyRecord> {
        let Some(name) = record.spilled_to() else { return Ok(record.into_live()) };
        let key = [&[AFTER_ROWS], &name[..]].concat();
        let stored = self.db.get(&key)?.context("a request's outcome is missing")?;
        let (spilled, _) = Record::of_receipt(&name, self.checked(&key, &stored)?)?;
        Ok(record.with_outcome_of(spilled).into_live())
    }

    fn keyed(&self, parts: &[&[u8]]) -> Option<u128> {
        let hasher = blake3::Hasher::new_keyed(self.hash_key.as_ref()?);
        Some(u128::from_le_bytes(digest_with(hasher, parts)))
    }

    fn scan(
        &self,
        from: &[u8],
        to: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.db.range(from, to).try_for_each(|row| row.and_then(|(key, value)| visit(&key, &value)))
    }
}

/// Takes a field that only some formats have.
fn take_if<'a, T: Deserialize<'a> + Default>(
    is_there: bool,
    bytes: &mut &'a [u8],
) -> anyhow::Result<T> {
    if is_there { take(bytes) } else { Ok(T::default()) }
}

/// The slot, the tag and the user's key, which is empty for a pack.
fn split(stored_key: &[u8]) -> Option<(u16, &[u8], &[u8])> {
    let (&[high, low, length @ ..], rest) = stored_key.split_first_chunk::<4>()?;
    let (tag, key) = rest.split_at_checked(u16::from_be_bytes(length).into())?;
    Some((u16::from_be_bytes([high, low]), tag, key))
}

impl Rest<'_> {
    /// Visits the receipts and records that still count, and checks that the store adds up to its label.
    ///
    /// Replicas drop records at different times. So all three judge by the `newest` of their
    /// checkpoints: what counts there has been dropped by none.
    pub fn read_records(
        &self,
        newest: &Drained,
        mut visit: impl FnMut(IdempotencyRecord, Life) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (store, mut sum) = (self.store, self.sum);
        let Sections { records, builds, .. } = store.sections;
        store.scan(&[AFTER_ROWS], &[records], |key, stored| {
            let (receipt, millis) = Record::of_receipt(&key[1..], store.checked(key, stored)?)?;
            sum = sum.wrapping_add(store.hash_of_record(&receipt.encode()?));
            if receipt.is_spilled_outcome() || millis < newest.receipts_since_ms {
                return Ok(());
            }
            visit(receipt.into_live(), Life::Receipt(LogTime { millis }))
        })?;
        store.scan(&[records], &[builds], |key, stored| {
            let expiry = key[1..].first_chunk().context("some records have a malformed key")?;
            let (millis, mut chunk) = (u64::from_be_bytes(*expiry), store.checked(key, stored)?);
            while !chunk.is_empty() {
                let encoded: &[u8] = take(&mut chunk)?;
                sum = sum.wrapping_add(store.hash_of_record(encoded));
                let record = Record::decode(encoded, store.format)?;
                if store.format >= Format::V14 && millis >= newest.time_ms {
                    visit(store.whole(record)?, Life::Until(LogTime { millis }))?;
                } else if record.is_live(millis, newest.ages.as_ref(), newest.time_ms) {
                    visit(record.into_live(), Life::Renewed)?;
                }
            }
            Ok(())
        })?;
        if store.format >= Format::V9 {
            store.scan(&[builds], &[builds + 1], |key, code| {
                sum = sum.wrapping_add(match store.format {
                    Format::V9 => store.hash_of_row(key, &digest(&[code])),
                    _ => u128::from_le_bytes(digest(&[key, &digest(&[code])])),
                });
                Ok(())
            })?;
        }
        ensure!(sum == self.checkpoint.stored_hash, "its rows do not add up to its state hash");
        Ok(())
    }

    /// The catalog for a history that begins at `epoch`, and a way to read the code of its builds.
    pub fn catalog(
        &self,
        epoch: u64,
        tokens: Option<&Tokens>,
    ) -> anyhow::Result<(
        lockstep_model::catalog::Catalog,
        impl Fn(lockstep_model::Digest) -> anyhow::Result<Bytes>,
    )> {
        let mut catalog = self.checkpoint.catalog.clone();
        let table = tokens.map(|it| (catalog.set_tokens(it, epoch), it.encoded.clone()));
        let read = move |lockstep_model::Digest(wanted)| match &table {
            Some((digest, table)) if *digest == wanted => Ok(table.clone().into()),
            _ => Ok(self.store.build(&self.checkpoint, wanted)?.into()),
        };
        Ok((catalog.into_live(epoch)?, read))
    }
}

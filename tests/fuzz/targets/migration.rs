//! A store of each earlier format, with any keys and values. Its checksums are made sound, or nothing behind them would
//! be reached.
//!
//! The readers' sources are included here, with a map in the place of RocksDB.

#![no_main]

#[allow(unused, reason = "only the readers are called")]
#[path = "../../../crates/migrate/src/old/mod.rs"]
mod old;

use std::{collections::BTreeMap, fs, sync::LazyLock};

use old::{Format, OldStore, Page, Pages};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

static FOLDER: LazyLock<TempDir> = LazyLock::new(|| {
    let folder = TempDir::new().unwrap();
    let text = format!("charter: 1 2\ngenesis: {}\n", "A".repeat(44));
    let sealed = format!("{text}checksum: {:08x}\n", crc32fast::hash(text.as_bytes()));
    fs::write(folder.path().join("founding"), sealed.repeat(2)).unwrap();
    folder
});

/// The input is the format's number, and then cells that each end with `~~`: the summary, and keys and values in turn.
fn entries(format: Format, mut bytes: &[u8]) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut cell = || {
        let length = bytes.windows(2).position(|it| it == b"~~")?;
        Some(bytes.split_off(..length + 2)?[..length].to_vec())
    };
    // The label's key and variant, and the first section without checksums.
    let (label_key, variant, unchecked): (u8, &[u8], u8) = match format {
        Format::V5 | Format::V6 => (0x82, &[], 0),
        Format::V9 => (0x83, &[], 0),
        Format::V13 => (0x83, &[], 0x81),
        Format::V14 => (0x86, &[0], 0x82),
    };
    let summary = cell().unwrap_or_default();
    let label = postcard::to_stdvec(&([0_u8; 6], xxh3_64(&summary), &summary)).unwrap();
    let mut entries = BTreeMap::from([(vec![label_key], [variant, &label].concat())]);
    while let (Some(key), Some(mut value)) = (cell(), cell()) {
        if key.first().is_some_and(|&first| first < unchecked) {
            value.extend(((xxh3_64(&key).rotate_left(32) ^ xxh3_64(&value)) as u32).to_le_bytes());
        }
        entries.insert(key, value);
    }
    entries
}

impl Pages for BTreeMap<Vec<u8>, Vec<u8>> {
    fn page(&self, from: &[u8], to: &[u8]) -> anyhow::Result<Page> {
        let mut rows = self.range(from.to_vec()..to.to_vec()).map(|(k, v)| (k.clone(), v.clone()));
        Ok(Page { rows: rows.by_ref().take(2).collect(), next: rows.next().map(|(key, _)| key) })
    }
}

fn read(format: Format, bytes: &[u8]) -> anyhow::Result<()> {
    let store = OldStore::open(Box::new(entries(format, bytes)), FOLDER.path(), format).unwrap();
    let Some(drained) = store.drained(true).or_else(|_| store.drained(false))? else {
        return Ok(());
    };
    let rest = store.read_rows(|_, _, _| Ok(()))?;
    // The label has no true hash, so this fails at its very end.
    _ = rest.read_records(&drained, |_, _| Ok(()));
    let (mut catalog, code) = rest.catalog(drained.epoch, drained.tokens.as_ref())?;
    catalog.restore_code(code)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&number, bytes)) = bytes.split_first() else { return };
    let Some(format) = Format::of_number(number.into()) else { return };
    _ = read(format, bytes);
});

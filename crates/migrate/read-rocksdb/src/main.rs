//! Reads one RocksDB folder for `lockstep migrate`, so that `lockstep` itself need not link RocksDB.
//!
//! It answers requests on its standard input until that ends. It never writes to the folder.

mod wire;

use std::{
    env,
    io::{self, BufRead, Write},
    process::ExitCode,
};

use rocksdb::{BlockBasedOptions, Cache, DB, Options, ReadOptions};

const CACHE_BYTES: usize = 8 << 20;
const READ_AHEAD_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4 << 20;

fn main() -> io::Result<ExitCode> {
    let Some(folder) = env::args_os().nth(1).filter(|it| !it.as_encoded_bytes().starts_with(b"-"))
    else {
        eprintln!("This program is a part of `lockstep migrate`. Run that instead.");
        return Ok(ExitCode::from(2));
    };
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    table.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
    table.set_cache_index_and_filter_blocks(true);
    options.set_block_based_table_factory(&table);
    options.set_max_file_opening_threads(1);
    let db = DB::open_for_read_only(&options, folder, false);

    let (mut requests, mut answers) = (io::stdin().lock(), io::stdout().lock());
    while !requests.fill_buf()?.is_empty() {
        let (from, to) = (wire::read(&mut requests)?, wire::read(&mut requests)?);
        let page = db.as_ref().map_err(Clone::clone).and_then(|db| page(db, &from, to));
        let (flaw, (rows, next)) = match page {
            Ok(page) => (String::new(), page),
            Err(error) => (error.into_string(), Default::default()),
        };
        for part in [flaw.as_bytes(), &rows, &next] {
            wire::write(&mut answers, part)?;
        }
        answers.flush()?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The first rows of a range, and the key that follows them.
fn page(db: &DB, from: &[u8], to: Vec<u8>) -> Result<(Vec<u8>, Vec<u8>), rocksdb::Error> {
    let mut page = Vec::new();
    let add = |page: &mut Vec<u8>, key: &[u8], value: &[u8]| {
        wire::write(page, key).and_then(|()| wire::write(page, value)).expect("it is in memory");
    };
    // A range of one key needs no reading ahead.
    if to.strip_suffix(&[0]) == Some(from) {
        db.get(from)?.inspect(|value| add(&mut page, from, value));
        return Ok((page, Vec::new()));
    }
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(to);
    options.set_readahead_size(READ_AHEAD_BYTES);
    options.fill_cache(false);
    let mut rows = db.raw_iterator_opt(options);
    rows.seek(from);
    while let Some((key, value)) = rows.item().filter(|_| page.len() < PAGE_BYTES) {
        add(&mut page, key, value);
        rows.next();
    }
    rows.status()?;
    Ok((page, rows.key().unwrap_or_default().into()))
}

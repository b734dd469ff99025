//! Loads a file of rows, as ordinary updates.
//!
//! The file is read twice. The first pass checks every line and takes a digest of the rows. The second cuts them into
//! batches for one partition each, which depend only on the rows and the number of partitions, and [`load`]s them.

mod lines;
mod load;
mod table;

use std::{
    fs::File,
    io::Seek,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, anyhow, ensure};
use lines::Lines;
pub use load::Run;
use lockstep_client::api;
use lockstep_model::{DEPOSIT_TAIL_BYTES, Digest, deposit, limits, txn::Access};

#[derive(Clone, Copy)]
pub enum Format {
    /// With the parser of one line.
    JsonLines(fn(&[u8]) -> serde_json::Result<api::Row>),
    Csv,
}

/// A file in which every line is good.
pub struct Checked {
    file: File,
    format: Format,
    digest: Digest,
    pub rows: u64,
    /// Whether it is a CSV whose first line counts as a row.
    pub lacks_header: bool,
}

/// Takes a key and its value.
type Take<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

impl Checked {
    /// Reads the whole file, and blocks. `progress` counts the rows. An error names the first bad line.
    pub fn new(file: File, format: Format, progress: &AtomicU64) -> Result<Arc<Checked>> {
        let (digest, rows, lacks_header) = Default::default();
        let mut checked = Checked { file, format, digest, rows, lacks_header };
        (checked.digest, checked.lacks_header) = checked.read(&mut |_, _| {
            progress.fetch_add(1, Relaxed);
            Ok(())
        })?;
        checked.rows = progress.load(Relaxed);
        Ok(Arc::new(checked))
    }

    /// Passes each row to `take`. Gives the digest of the rows, and whether a header is missing.
    pub fn read(&self, take: Take) -> Result<(Digest, bool)> {
        (&self.file).rewind()?;
        let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
        let take: Take = &mut |key, value| {
            Access::write(key).validate()?;
            as_put(value)?;
            let lengths = [key, value].map(|it| (it.len() as u32).to_le_bytes());
            [lengths.as_flattened(), key, value].into_iter().for_each(|it| digest.update(it));
            take(key, value)
        };
        let mut lines = Lines::new(&self.file);
        let lacks_header = match self.format {
            Format::Csv => table::read(lines, take)?,
            Format::JsonLines(parse) => {
                let read = read_json(&mut lines, parse, take);
                read.with_context(|| format!("line {}", lines.number)).map(|()| false)?
            }
        };
        Ok((Digest(digest.digest128().to_le_bytes()), lacks_header))
    }
}

fn read_json(
    lines: &mut Lines,
    parse: fn(&[u8]) -> serde_json::Result<api::Row>,
    take: Take,
) -> Result<()> {
    while lines.advance()? {
        let line = lines.line.trim_ascii_end();
        if line.is_empty() {
            continue;
        }
        let row = parse(line).map_err(|error| {
            let why = error.to_string().replace(" at line 1 column ", " at column ");
            anyhow!(r#"{why}. Each line must be one {{"key": ..., "value": ...}}, or else use --format csv"#)
        })?;
        take(&row.key, &row.value)?;
    }
    Ok(())
}

/// What to put, and then to deposit. Deposits can have left a value longer than a put may be.
fn as_put(value: &[u8]) -> Result<(&[u8], Option<i64>)> {
    if value.len() <= limits::VALUE_BYTES {
        return Ok((value, None));
    }
    let with_deposit = || {
        let amount = value.rsplit(|&byte| byte == b' ').next()?;
        let amount: i64 = str::from_utf8(amount).ok()?.parse().ok()?;
        let mut texts =
            (value.len() - DEPOSIT_TAIL_BYTES..=limits::VALUE_BYTES).map(|end| &value[..end]);
        Some((texts.find(|text| *deposit(Some(text), amount.into()) == *value)?, Some(amount)))
    };
    let (length, found) = (value.len(), with_deposit());
    ensure!(
        found.is_some(),
        "the value has {length} bytes, and the limit is {}",
        limits::VALUE_BYTES
    );
    Ok(found.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn csv(saved: &[u8]) -> Result<Vec<String>, String> {
        let (mut file, mut rows) = (tempfile::tempfile().unwrap(), Vec::new());
        file.write_all(saved).unwrap();
        let checked = Checked::new(file, Format::Csv, &AtomicU64::new(0));
        let take: Take = &mut |key, value| {
            rows.push(format!("{}={}", str::from_utf8(key)?, str::from_utf8(value)?));
            Ok(())
        };
        checked.and_then(|it| it.read(take)).map_err(|error| format!("{error:#}"))?;
        Ok(rows)
    }

    #[test]
    fn a_csv_reads_alike_however_it_was_saved() {
        let utf16 = "\u{feff}key\tvalue\r\n{zoë}/a\t1,5\r\nb\t\"x\n\"\"y\"\"\"\r\nc\t\r\n";
        let utf16 = Vec::from_iter(utf16.encode_utf16().flat_map(u16::to_le_bytes));
        let others = [
            "{zoë}/a,\"1,5\"\nb,\"x\n\"\"y\"\"\"\nc,",
            "\u{feff};\r\nKey;Value;\r\n{zoë}/a;1,5;\r\n;;\r\n\r\nb;\"x\n\"\"y\"\"\";\r\nc;;\r\n",
            "note, key ,value\nx,{zoë}/a,\"1,5\"\n,b,\"x\n\"\"y\"\"\"\nz,c,\n",
            "sep=|\rvalue|key\r1,5|{zoë}/a\r\u{feff}value|key\r\"x\n\"\"y\"\"\"|b\r|c\r",
        ];
        for saved in others.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            assert_eq!(csv(saved).unwrap(), ["{zoë}/a=1,5", "b=x\n\"y\"", "c="]);
        }
    }

    #[test]
    fn a_bad_line_is_named_by_its_number() {
        let long = [&b"a,1\nb,"[..], &[b'x'; limits::VALUE_BYTES + 1]].concat();
        for (saved, complaint) in [
            (&b"a,\"1\r\n2\"\r\n\r\nb,1,2\r\n"[..], "line 4: it must have two columns"),
            (b"Wallets\nkey,value\n", "line 1: it must have two columns"),
            (b"Wallets,\nkey,value\n", "line 2: the header must come first"),
            (b"a,1\nb,\"2\nc,3\n", "line 2: a quote is opened"),
            (b"a,1\nzo\xeb,2\n", "line 2: it is not text in UTF-8"),
            (b"a,1\n,2\n", "line 2: a key cannot be empty"),
            (b"\na;1,5\n", "line 2: ',' and ';' could each"),
            (b"key, value\na, 1\n", "line 2: like the header, it has spaces"),
            (b"key,value,note\na,1,5,\n", "line 2: it must have two columns, or those of"),
            (br#"{"key":"a","value":"1"}"#, "line 1: this is JSON"),
            (&long, "line 2: the value has 262145 bytes"),
        ] {
            let error = csv(saved).unwrap_err();
            assert!(error.starts_with(complaint), "{error}");
        }
    }
}

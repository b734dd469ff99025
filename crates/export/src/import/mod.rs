//! Loads a file of rows, as ordinary updates.
//!
//! The file is read twice. The first pass checks every line and takes a digest of the rows. The second cuts them into
//! [`batches`], and [`load`]s them. If it has timers, one more pass before that cancels those, and one after it sets them going.
//! If it has receipts, those come before all else, so that no repeat pays into rows that already have its payment.
//! Nothing is loaded while calls are [`waiting`] that would pay on top of the file's rows.

mod batches;
mod lines;
mod load;
mod parcels;
mod progress;
mod table;
mod waiting;
mod window;

use std::{
    fs::File,
    io::Seek,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, anyhow, ensure};
use lines::{BYTE_ORDER_MARK, Lines};
pub use load::Run;
use lockstep_client::api;
use lockstep_model::{Digest, is_storable, limits, timer, txn::Access};
use parcels::Parcels;
pub use table::Remarks;
pub use waiting::{CallsWait, read_queue};

use crate::line::Line;

#[derive(Clone, Copy)]
pub enum Format {
    /// With the parser of one line.
    JsonLines(fn(&[u8]) -> serde_json::Result<api::Row>),
    Csv,
    /// Its first line is a row, whatever it says.
    CsvWithoutHeader,
}

/// A file in which every line is good.
pub struct Checked {
    file: File,
    format: Format,
    digest: Digest,
    pub rows: u64,
    pub receipts: u64,
    has_timers: bool,
    parcels: Parcels,
    pub remarks: Remarks,
}

/// Takes a key and its value, or an empty key and a receipt.
type Take<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

impl Checked {
    /// Reads the whole file, and blocks. `progress` counts the rows. An error names the first bad line.
    pub fn new(file: File, format: Format, progress: &AtomicU64) -> Result<Arc<Checked>> {
        let (digest, rows, mut receipts, mut has_timers, remarks) = Default::default();
        let (parcels, mut found, mut line) = (Parcels::default(), Parcels::default(), 0);
        let mut checked =
            Checked { file, format, digest, rows, receipts, has_timers, parcels, remarks };
        (checked.digest, checked.remarks) = checked.read(&mut |key, value| {
            line += 1;
            found.note(line, key, value);
            has_timers |= timer::is_reserved(key);
            match key {
                [] => receipts += 1,
                _ => _ = progress.fetch_add(1, Relaxed),
            }
            Ok(())
        })?;
        (checked.rows, checked.receipts) = (progress.load(Relaxed), receipts);
        (checked.has_timers, checked.parcels) = (has_timers, found);
        Ok(Arc::new(checked))
    }

    /// Reads it again, and fails if it has changed.
    fn reread(&self, take: Take) -> Result<()> {
        const CHANGED: &str = "the file has changed since it was checked: import it with --restart";
        ensure!(self.read(take).context(CHANGED)?.0 == self.digest, CHANGED);
        Ok(())
    }

    /// Passes each row and receipt to `take`, and gives their digest.
    pub fn read(&self, take: Take) -> Result<(Digest, Remarks)> {
        (&self.file).rewind()?;
        let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
        let take: Take = &mut |key, value| {
            let line = Line::parse(key, value)?;
            let (key, value) = match line {
                Line::Receipt(ref bytes) => (&[][..], &bytes[..]),
                Line::Row(key, value) => {
                    Access::write(key).validate()?;
                    let (length, limit) = (value.len(), limits::VALUE_BYTES);
                    ensure!(
                        is_storable(value),
                        "the value has {length} bytes, and the limit is {limit}"
                    );
                    (key, value)
                }
            };
            let lengths = [key, value].map(|it| (it.len() as u32).to_le_bytes());
            [lengths.as_flattened(), key, value].into_iter().for_each(|it| digest.update(it));
            take(key, value)
        };
        let mut lines = Lines::new(&self.file);
        let remarks = match self.format {
            Format::Csv => table::read(lines, false, take)?,
            Format::CsvWithoutHeader => table::read(lines, true, take)?,
            Format::JsonLines(parse) => {
                let read = read_json(&mut lines, parse, take);
                read.with_context(|| format!("line {}", lines.number))
                    .map(|()| Remarks::default())?
            }
        };
        Ok((Digest(digest.digest128().to_le_bytes()), remarks))
    }
}

fn read_json(
    lines: &mut Lines,
    parse: fn(&[u8]) -> serde_json::Result<api::Row>,
    take: Take,
) -> Result<()> {
    while lines.advance()? {
        // Files that have been joined each begin with a mark.
        let line = lines.line.trim_start_matches(BYTE_ORDER_MARK).trim_ascii_end().as_bytes();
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn csv(saved: &[u8]) -> Result<Vec<String>, String> {
        rows(saved, Format::Csv)
    }

    fn rows(saved: &[u8], format: Format) -> Result<Vec<String>, String> {
        let (mut file, mut rows) = (tempfile::tempfile().unwrap(), Vec::new());
        file.write_all(saved).unwrap();
        let checked = Checked::new(file, format, &AtomicU64::new(0));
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
            ",key,value\n0,{zoë}/a,\"1,5\"\n1,b,\"x\n\"\"y\"\"\"\n2,c,\n",
            "\"key\",\"value\"\n{zoë}/a,\"1,5\"\n\u{feff}\"key\",\"value\"\nb,\"x\n\"\"y\"\"\"\nc,\"\"",
            "sep=|\rvalue|key\r1,5|{zoë}/a\r\u{feff}value|key\r\"x\n\"\"y\"\"\"|b\r|c\r",
        ];
        for saved in others.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            assert_eq!(csv(saved).unwrap(), ["{zoë}/a=1,5", "b=x\n\"y\"", "c="]);
        }
    }

    #[test]
    fn cells_keep_every_character() {
        let text = "\u{feff}a\u{feff},\"1\n\u{feff}2\"\nb,5\" ਬਹੁਤਬਹੁਤ ऊपरऊपर 上下本上 上本町 上海本地 ഊഞ്ഞാൽ\n";
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for saved in [text.as_bytes(), &utf16] {
            let rows =
                ["a\u{feff}=1\n\u{feff}2", "b=5\" ਬਹੁਤਬਹੁਤ ऊपरऊपर 上下本上 上本町 上海本地 ഊഞ്ഞാൽ"];
            assert_eq!(self::rows(saved, Format::CsvWithoutHeader).unwrap(), rows);
        }
    }

    #[test]
    fn common_ideographs_are_not_taken_for_appended_lines() {
        for (value, ending) in
            [("上本町", ""), ("剧本上", "\r\n"), ("剧本上", ""), ("不上本", "\n")]
        {
            for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
                let text = format!("\u{feff}home,{value}{ending}");
                let saved = Vec::from_iter(text.encode_utf16().flat_map(to_bytes));
                assert_eq!(
                    rows(&saved, Format::CsvWithoutHeader).unwrap(),
                    [format!("home={value}")]
                );
            }
        }
    }

    #[test]
    fn a_first_line_that_could_be_a_header_is_a_row_only_on_the_users_word() {
        for (first, rest) in [
            ("player,coins", "ann,5"),
            ("Schlüssel;Wert", "{ann}/coins;5"),
            ("key,val", "{ann}/motto,buy"),
            ("Wallets,", "ann,5"),
            ("player,2027", "{ann}/coins,5"),
            ("player,2027", "ann,5"),
            ("ann,-5", "bob,none"),
            ("0,1", "ann,5"),
        ] {
            let saved = format!("\n{first}\n{rest}\n");
            let error = csv(saved.as_bytes()).unwrap_err();
            assert!(error.starts_with("line 2: ") && error.ends_with("--no-header"), "{error}");
            assert_eq!(rows(saved.as_bytes(), Format::CsvWithoutHeader).unwrap().len(), 2);
        }
        assert_eq!(csv(b"{ann}/motto,buy\nbob,sell").unwrap().len(), 2);
        assert!(rows(b"key,value\na,1", Format::CsvWithoutHeader).is_err());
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
            (b"key,value,kind\na,value,key\nb,1,2\n", "line 2: it looks like another header"),
            (b"key,value,Value\na,1,2\n", "line 1: two columns are called `value`"),
            (b"a,\"5 inch\nb,7\nc,\"q\"\n", "line 1: text follows a closing quote"),
            (b"a\t\"Excalibur\" the sword\n", "line 1: text follows a closing quote"),
            (b"a,1\n , \n", "line 2: its key has only spaces"),
            (b"a,1\n\xef\xbb\xbfa,2\n", "line 2: it begins with a byte order mark"),
            (b"\xff\xfea\0,\x001\x000", "line 1: it is not text in UTF-16LE"),
            (b"\xff\xfea\0,\0\n\0b\0,\0\0\xd8\n\0", "line 2: it is not text in UTF-16LE"),
            (b"\xff\xfea\0,\x001\0\nbob,2", "line 1: it is not text in UTF-16LE"),
            (b"\xff\xfea\0,\0\n\0bob,20\r\nc\0,\0", "line 2: it is not text in UTF-16LE"),
            (&long, "line 2: the value has 262145 bytes"),
        ] {
            let error = csv(saved).unwrap_err();
            assert!(error.starts_with(complaint), "{error}");
        }
    }
}

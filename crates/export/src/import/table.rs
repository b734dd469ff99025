//! Reads a CSV of keys and values, as spreadsheets save one. Where a file could mean two things, it is refused.

use std::io::{self, Cursor, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use lockstep_model::explicit_tag;

use super::{
    Take,
    lines::{BYTE_ORDER_MARK, Lines, MAX_ROW_BYTES},
};

const SEPARATORS: [char; 3] = [',', ';', '\t'];
const UNCLOSED: &str = "a quote is opened and never closed";

/// Gives the parser one line at a time, so that it is known where a record began and whether its quotes ended.
struct Feed<'a> {
    lines: Lines<'a>,
    line: Cursor<String>,
    /// Of the record that is being read: its first line that is not empty, its text so far, and whether
    /// a byte order mark came before that.
    first_line: Option<u64>,
    text: String,
    has_mark: bool,
    has_ended: bool,
}

impl Feed<'_> {
    fn advance(&mut self) -> io::Result<()> {
        self.has_ended = !self.lines.advance()?;
        let mut line = self.lines.line.clone();
        if self.first_line.is_none() {
            self.text.clear();
            self.has_mark = line.starts_with(BYTE_ORDER_MARK);
            if self.has_mark {
                line.remove(0);
            }
        }
        if !self.has_ended && !line.ends_with(['\r', '\n']) {
            line.push('\n');
        }
        if !line.starts_with(['\r', '\n']) {
            self.first_line.get_or_insert(self.lines.number);
        }
        self.text.push_str(&line);
        self.line = Cursor::new(line);
        if self.text.len() > MAX_ROW_BYTES { Err(io::Error::other(UNCLOSED)) } else { Ok(()) }
    }

    fn place(&self) -> String {
        format!("line {}", self.first_line.unwrap_or(self.lines.number))
    }

    /// Skips to the first line with a cell that is not empty, and judges by that.
    fn find_separator(&mut self) -> Result<u8> {
        loop {
            self.first_line = None;
            self.advance()?;
            let line = self.line.get_ref().trim_end_matches(['\r', '\n']);
            if let Some(&[separator]) = line.strip_prefix("sep=").map(str::as_bytes) {
                (self.line, self.first_line) = Default::default();
                return Ok(separator);
            } else if !self.has_ended
                && line.chars().all(|it| it == ' ' || SEPARATORS.contains(&it))
            {
                continue;
            }
            ensure!(!line.starts_with("{\""), "this is JSON: use --format jsonl");
            let unquoted = String::from_iter(line.split('"').step_by(2));
            return match Vec::from_iter(SEPARATORS.into_iter().filter(|&it| unquoted.contains(it)))
                [..]
            {
                [] => Ok(b','),
                [only] => Ok(only as u8),
                [one, other, ..] => bail!(
                    "{one:?} and {other:?} could each separate the columns: begin the file with \
                     the header `key,value`, written with the right one"
                ),
            };
        }
    }
}

impl Read for Feed<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.line.position() == self.line.get_ref().len() as u64 {
            self.advance()?;
        }
        self.line.read(into)
    }
}

/// What the user should know of how a file has been read.
#[derive(Default)]
pub struct Remarks {
    /// Whether the first line counts as a row.
    pub lacks_header: bool,
    pub repeated_headers: u64,
}

/// With `has_no_header`, the user has said that the first line is a row.
pub fn read(lines: Lines, has_no_header: bool, take: Take) -> Result<Remarks> {
    let (line, first_line, text, has_mark, has_ended) = Default::default();
    let mut feed = Feed { lines, line, first_line, text, has_mark, has_ended };
    let separator = feed.find_separator().with_context(|| feed.place())?;
    let mut builder = csv::ReaderBuilder::new();
    let mut reader =
        builder.delimiter(separator).has_headers(false).flexible(true).from_reader(feed);
    let (mut record, mut columns) =
        (StringRecord::new(), Columns { has_no_header, ..Columns::default() });
    let mut first = None;
    loop {
        let read = reader.read_record(&mut record);
        let feed = reader.get_mut();
        let done = match read {
            Ok(false) => break,
            // Every line has an ending, so only an open quote reads on to the end.
            Ok(true) if feed.has_ended => Err(anyhow!(UNCLOSED)),
            Ok(true) if !is_spelt(&record, &feed.text) => Err(anyhow!(
                "text follows a closing quote: close each quote at the end of its cell, and double \
                 any quote within it"
            )),
            Ok(true) => columns.take(&record, feed.has_mark, take),
            Err(error) => Err(error.into()),
        };
        done.with_context(|| feed.place())?;
        if first.is_none() && columns.remarks.lacks_header {
            first = Some((feed.place(), record.clone()));
        }
        feed.first_line = None;
    }
    if let Some((place, first)) = first.filter(|_| !has_no_header) {
        let (key, value) = (&first[0], &first[1]);
        // No column's name has a `{tag}`. A number proves nothing, since a column may be named after a year.
        ensure!(
            explicit_tag(key.as_bytes()).is_some(),
            "{place}: `{key:.40}` and `{value:.40}` could be a header or a row: if they are a header, rename \
             the columns to `key` and `value`, and otherwise add --no-header"
        );
    }
    Ok(columns.remarks)
}

/// Whether each cell stands in the text either bare, or wholly in quotes. The parser takes anything.
fn is_spelt(record: &StringRecord, text: &str) -> bool {
    let rest = record.iter().try_fold(text, |text, cell| {
        let rest = match text.strip_prefix('"') {
            Some(text) => text.strip_prefix(&cell.replace('"', "\"\""))?.strip_prefix('"')?,
            None => text.strip_prefix(cell)?,
        };
        rest.get(1..)
    });
    rest.is_some()
}

#[derive(Default)]
struct Columns {
    has_no_header: bool,
    header: Option<Header>,
    remarks: Remarks,
}

struct Header {
    cells: StringRecord,
    /// The columns of the key and the value.
    columns: [usize; 2],
}

impl Columns {
    fn take(&mut self, record: &StringRecord, has_mark: bool, take: Take) -> Result<()> {
        if record.iter().all(|cell| cell.trim().is_empty()) {
            let key = record.get(self.header.as_ref().map_or(0, |it| it.columns[0]));
            ensure!(
                record.len() == 1 || key.is_none_or(str::is_empty),
                "its key has only spaces: remove the line, or use --format jsonl"
            );
            return Ok(());
        }
        let find = |name: &'static str| {
            (0..record.len()).filter(move |&at| record[at].trim().eq_ignore_ascii_case(name))
        };
        if let (Some(key), Some(value)) = (find("key").next(), find("value").next()) {
            ensure!(
                !self.has_no_header,
                "it is a header: leave out --no-header, or if it is a row, use --format jsonl"
            );
            ensure!(
                !self.remarks.lacks_header,
                "the header must come first: remove the lines above it"
            );
            // Files that have been joined repeat their header.
            ensure!(
                self.header.as_ref().is_none_or(|it| it.cells == *record),
                "it looks like another header: import joined files one by one, or if it is a row, \
                 use --format jsonl"
            );
            for name in ["key", "value"] {
                ensure!(find(name).count() == 1, "two columns are called `{name}`: rename one");
            }
            self.remarks.repeated_headers += u64::from(self.header.is_some());
            self.header = Some(Header { cells: record.clone(), columns: [key, value] });
            return Ok(());
        }
        ensure!(
            !has_mark,
            "it begins with a byte order mark (U+FEFF), as where files are joined: remove that, or \
             if it is part of the cell, put quotes around the cell"
        );
        let (header, has) = (self.header.as_ref(), record.len());
        let columns = header.map_or([0, 1], |it| it.columns);
        // A column without a name may number the rows. After the value, it would hide a stray separator.
        let is_named = |at| {
            at < columns[0].min(columns[1])
                || header.map_or(at < 2, |it| it.cells.get(at).is_some_and(|it| !it.is_empty()))
        };
        ensure!(
            columns.iter().all(|&at| at < has)
                && header.is_none_or(|it| it.cells.len() <= 2 || it.cells.len() == has)
                && record.iter().enumerate().all(|(at, cell)| is_named(at) || cell.is_empty()),
            "it must have two columns, or those of the header, and has {has}: remove any title, \
             and put quotes around a cell that contains the separator"
        );
        let is_padded = |row: &StringRecord| columns.iter().any(|&at| row[at].trim() != &row[at]);
        ensure!(
            !(header.is_some_and(|it| is_padded(&it.cells)) && is_padded(record)),
            "like the header, it has spaces around a cell: remove them, since they would be loaded"
        );
        self.remarks.lacks_header = header.is_none();
        take(record[columns[0]].as_bytes(), record[columns[1]].as_bytes())
    }
}

//! A file's lines, with their numbers, however they end and whatever the file's size.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

/// More than the longest row takes, even with every byte escaped.
pub const MAX_ROW_BYTES: usize = 4 << 20;

pub struct Lines<'a> {
    source: BufReader<Box<dyn Read + 'a>>,
    /// With its ending.
    pub line: Vec<u8>,
    pub number: u64,
}

impl<'a> Lines<'a> {
    /// As `lockstep_model::text::decode` does, it takes UTF-16 if that has a byte order mark.
    pub fn new(file: impl Read + 'a) -> Lines<'a> {
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
        Lines {
            source: BufReader::with_capacity(1 << 16, Box::new(text)),
            line: Vec::new(),
            number: 0,
        }
    }

    /// Goes to the next line, if there is one.
    pub fn advance(&mut self) -> io::Result<bool> {
        self.line.clear();
        self.number += 1;
        loop {
            let available = self.source.fill_buf()?;
            let end = memchr::memchr2(b'\n', b'\r', available);
            let length = end.map_or(available.len(), |end| end + 1);
            self.line.extend_from_slice(&available[..length]);
            self.source.consume(length);
            if self.line.len() > MAX_ROW_BYTES {
                return Err(io::Error::other("it is longer than any row can be"));
            } else if end.is_some() || length == 0 {
                break;
            }
        }
        if self.line.ends_with(b"\r") && self.source.fill_buf()?.starts_with(b"\n") {
            self.line.push(b'\n');
            self.source.consume(1);
        }
        Ok(!self.line.is_empty())
    }
}

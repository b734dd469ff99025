//! A file's lines, with their numbers, however they end and whatever the file's size.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{BIG5, Decoder, DecoderResult, EUC_JP, GBK, UTF_8, UTF_16LE};

/// More than the longest row takes, even with every byte escaped.
pub const MAX_ROW_BYTES: usize = 4 << 20;
pub const BYTE_ORDER_MARK: char = '\u{feff}';
const BUFFER_BYTES: usize = 1 << 16;

pub struct Lines<'a> {
    source: BufReader<Box<dyn Read + 'a>>,
    decoder: Decoder,
    /// What was decoded last, how much of that has been taken, and what follows it.
    text: String,
    taken: usize,
    next: Next,
    /// With its ending.
    pub line: String,
    pub number: u64,
}

#[derive(PartialEq)]
enum Next {
    Text,
    Damage,
    End,
}

impl<'a> Lines<'a> {
    /// As `lockstep_model::text::decode` does, it takes UTF-16 if that has a byte order mark.
    pub fn new(file: impl Read + 'a) -> Lines<'a> {
        Lines {
            source: BufReader::with_capacity(BUFFER_BYTES, Box::new(file)),
            decoder: UTF_8.new_decoder(),
            text: String::with_capacity(BUFFER_BYTES),
            taken: 0,
            next: Next::Text,
            line: String::new(),
            number: 0,
        }
    }

    /// Goes to the next line, if there is one.
    pub fn advance(&mut self) -> io::Result<bool> {
        self.line.clear();
        self.number += 1;
        while !self.line.ends_with(['\n', '\r']) && self.fill()? {
            let available = &self.text[self.taken..];
            let end = memchr::memchr2(b'\n', b'\r', available.as_bytes());
            let length = end.map_or(available.len(), |end| end + 1);
            self.line.push_str(&available[..length]);
            self.taken += length;
            if self.line.len() > MAX_ROW_BYTES {
                return Err(io::Error::other("it is longer than any row can be"));
            }
        }
        if self.line.ends_with('\r') && self.fill()? && self.text[self.taken..].starts_with('\n') {
            self.line.push('\n');
            self.taken += 1;
        }
        let is_cut = self.next == Next::Damage && !self.line.ends_with(['\n', '\r']);
        if is_cut || self.line.contains('\0') || self.hides_lines() {
            let encoding = self.decoder.encoding().name();
            let why = format!("it is not text in {encoding}: save the whole file in UTF-8");
            return Err(io::Error::other(why));
        }
        Ok(!self.line.is_empty())
    }

    /// Returns whether there is text to take.
    fn fill(&mut self) -> io::Result<bool> {
        while self.taken == self.text.len() && self.next == Next::Text {
            self.text.clear();
            self.taken = 0;
            let saved = self.source.fill_buf()?;
            let is_last = saved.is_empty();
            let (result, length) =
                self.decoder.decode_to_string_without_replacement(saved, &mut self.text, is_last);
            self.source.consume(length);
            self.next = match result {
                DecoderResult::Malformed(..) => Next::Damage,
                _ if is_last => Next::End,
                _ => Next::Text,
            };
        }
        Ok(self.taken < self.text.len())
    }

    /// Lines of UTF-8 that are appended to UTF-16 pass for other characters, two bytes at a time. They show
    /// as a stretch of plain bytes with a line ending and a separator. Some Indian scripts have such a byte in
    /// every character, so a stretch of which half is white space does not count. Nor does a lone LF in the middle of a file and a stretch,
    /// which Chinese often has, or a line of [everyday characters](is_everyday).
    fn hides_lines(&self) -> bool {
        let encoding = self.decoder.encoding();
        if encoding == UTF_8 || self.line.is_ascii() {
            return false;
        }
        let to_bytes = if encoding == UTF_16LE { u16::to_le_bytes } else { u16::to_be_bytes };
        let saved = Vec::from_iter(
            self.line.encode_utf16().map(|it| if it < 128 { 0 } else { it }).flat_map(to_bytes),
        );
        let stretches = saved.split(|&byte| byte == 0);
        stretches.flat_map(str::from_utf8).any(|it| {
            it.len() > 5.max(2 * it.matches(['\t', '\r', '\n']).count() + 1)
                && !it.contains(|it: char| it.is_control() && !"\t\r\n".contains(it))
                && it.contains(['\r', '\n'])
                && (it.contains("\r\n") || it.ends_with('\n') || !self.line.ends_with(['\r', '\n']))
                && it.contains([',', ';', '\t'])
        }) && !self.line.chars().all(is_everyday)
    }
}

/// Whether it is in the first level of a Chinese or Japanese character set, or cannot be two bytes of ASCII text.
/// Any two digits make another character, and so do most pairs of letters.
fn is_everyday(character: char) -> bool {
    let is_plain = |byte: &u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
    let text = character.to_string();
    !u16::try_from(character).is_ok_and(|it| it.to_le_bytes().iter().all(is_plain))
        || matches!(*GBK.encode(&text).0, [0xb0..=0xd7, 0xa1..=0xfe])
        || matches!(*BIG5.encode(&text).0, [0xa4..=0xc5, _])
        || matches!(*EUC_JP.encode(&text).0, [0xa1 | 0xa4 | 0xa5 | 0xb0..=0xcf, _])
}

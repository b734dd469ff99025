//! Tells HTTP/1's request lines from its headers and bodies, as RFC 9112 frames them.

use std::{collections::BTreeSet, io, mem};

/// Ample for a header's name and a length.
const MAX_KEPT_BYTES: usize = 64;

#[derive(Default)]
pub struct Scanner {
    request: u64,
    /// Bytes of a body or a chunk that come before the next line.
    skip_bytes: u64,
    expected: Line,
    /// The start of the current line, in lower case and without white space.
    kept: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
enum Line {
    #[default]
    Request,
    Header(Body),
    ChunkSize,
    ChunkEnd,
    Trailer,
}

#[derive(Clone, Copy)]
enum Body {
    Bytes(u64),
    Chunks,
}

impl Scanner {
    pub fn scan(&mut self, mut bytes: &[u8], found: &mut BTreeSet<u64>) -> io::Result<()> {
        loop {
            let skipped = self.skip_bytes.min(bytes.len() as u64);
            self.skip_bytes -= skipped;
            bytes = &bytes[skipped as usize..];
            let end = bytes.iter().position(|&byte| byte == b'\n');
            let piece = &bytes[..end.unwrap_or(bytes.len())];
            if matches!(self.expected, Line::Request) && piece.contains(&b'#') {
                found.insert(self.request);
            }
            let visible = piece.iter().filter(|byte| !byte.is_ascii_whitespace());
            let room = MAX_KEPT_BYTES - self.kept.len();
            self.kept.extend(visible.take(room).map(u8::to_ascii_lowercase));
            let Some(end) = end else { return Ok(()) };
            bytes = &bytes[end + 1..];
            let mut line = mem::take(&mut self.kept);
            self.expected = self.after(&line)?;
            line.clear();
            self.kept = line;
        }
    }

    fn after(&mut self, line: &[u8]) -> io::Result<Line> {
        let is_whole = line.len() < MAX_KEPT_BYTES;
        Ok(match (self.expected, line) {
            (Line::Request, []) => Line::Request,
            (Line::Request, _) => {
                self.request += 1;
                Line::Header(Body::Bytes(0))
            }
            (Line::Header(Body::Bytes(length)), []) => {
                self.skip_bytes = length;
                Line::Request
            }
            (Line::Header(Body::Chunks), []) | (Line::ChunkEnd, _) => Line::ChunkSize,
            // Hyper refuses a request whose last encoding is not `chunked`.
            (Line::Header(_), _) if line.starts_with(b"transfer-encoding:") => {
                Line::Header(Body::Chunks)
            }
            (Line::Header(body), _) => match (body, line.strip_prefix(b"content-length:")) {
                (Body::Bytes(_), Some(digits)) => {
                    Line::Header(Body::Bytes(length(digits, 10, is_whole)?))
                }
                _ => Line::Header(body),
            },
            (Line::ChunkSize, _) => {
                let end = line.iter().position(|&byte| byte == b';');
                let digits = &line[..end.unwrap_or(line.len())];
                self.skip_bytes = length(digits, 16, is_whole || end.is_some())?;
                if self.skip_bytes > 0 { Line::ChunkEnd } else { Line::Trailer }
            }
            (Line::Trailer, []) => Line::Request,
            (Line::Trailer, _) => Line::Trailer,
        })
    }
}

/// If the digits are no number, hyper answers 400 and serves no further request.
fn length(digits: &[u8], radix: u32, is_whole: bool) -> io::Result<u64> {
    let number = str::from_utf8(digits).ok().and_then(|it| u64::from_str_radix(it, radix).ok());
    match is_whole {
        true => Ok(number.unwrap_or(u64::MAX)),
        false => Err(io::Error::other("a length has too many digits")),
    }
}

//! Finds the requests whose target has a raw `#`.
//!
//! The `http` crate drops a `#` and all that follows it, so `sword#2` would name the key `sword`.
//! Neither hyper nor h2 keeps the target as it was sent. So a scanner follows the bytes that they
//! read, just far enough to know which of them are a target.
//!
//! A scanner changes no byte, validates nothing and buffers no request. Whatever is malformed, the
//! library ends the connection for. Where a scanner cannot follow, it ends the connection itself.

mod hpack;
mod http1;
mod http2;

use std::{collections::BTreeSet, io};

use crate::net::http2::STREAMS_PER_CONNECTION;

/// More requests than the libraries ever read ahead of the one that is being started.
const MAX_FOUND: usize = 2 * STREAMS_PER_CONNECTION;

/// An extension of a request whose target had a `#`.
#[derive(Clone)]
pub struct Fragment;

/// One connection's. A request's number is its stream's id, or in HTTP/1 its place from 0.
#[derive(Default)]
pub struct Fragments {
    /// `None` until the protocol is known.
    scanner: Option<Scanner>,
    found: BTreeSet<u64>,
}

enum Scanner {
    Http1(http1::Scanner),
    Http2(http2::Scanner),
}

impl Fragments {
    pub fn new(is_http2: bool) -> Fragments {
        let scanner = match is_http2 {
            true => Scanner::Http2(Default::default()),
            false => Scanner::Http1(Default::default()),
        };
        Fragments { scanner: Some(scanner), found: BTreeSet::new() }
    }

    /// Takes the connection's next bytes, before the library does.
    pub fn scan(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.scanner {
            Some(Scanner::Http1(scanner)) => scanner.scan(bytes, &mut self.found)?,
            Some(Scanner::Http2(scanner)) => scanner.scan(bytes, &mut self.found),
            None => {}
        }
        match self.found.len() {
            ..=MAX_FOUND => Ok(()),
            _ => Err(io::Error::other("too many requests with a `#`")),
        }
    }

    /// Call it in the order of the requests. It forgets the earlier ones, which the library has refused.
    pub fn take(&mut self, request: u64) -> Option<Fragment> {
        self.found = self.found.split_off(&request);
        self.found.remove(&request).then_some(Fragment)
    }
}

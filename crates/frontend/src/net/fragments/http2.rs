//! Picks the blocks of headers out of HTTP/2's frames (RFC 9113, sections 4.1 and 6.2).

use std::collections::BTreeSet;

use super::hpack::Fields;

const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const PRIORITY_BYTES: usize = 5;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;

/// A frame is read in the order of these fields.
pub struct Scanner {
    /// The frame's head, and the length of its padding if it is a padded block.
    head: Vec<u8>,
    before_block_bytes: usize,
    block_bytes: usize,
    after_block_bytes: usize,
    stream: u32,
    fields: Fields,
}

impl Default for Scanner {
    fn default() -> Scanner {
        Scanner {
            head: Vec::new(),
            before_block_bytes: PREFACE_BYTES,
            block_bytes: 0,
            after_block_bytes: 0,
            stream: 0,
            fields: Fields::default(),
        }
    }
}

impl Scanner {
    pub fn scan(&mut self, mut bytes: &[u8], found: &mut BTreeSet<u64>) {
        loop {
            take(&mut bytes, &mut self.before_block_bytes);
            for &byte in take(&mut bytes, &mut self.block_bytes) {
                if self.fields.ends_path_with_hash(byte) {
                    found.insert(self.stream.into());
                }
            }
            take(&mut bytes, &mut self.after_block_bytes);
            if bytes.is_empty() {
                return;
            }
            let mut wanted = HEAD_BYTES.saturating_sub(self.head.len()).max(1);
            self.head.extend(take(&mut bytes, &mut wanted));
            self.begin_frame();
        }
    }

    /// Does nothing until the head is whole.
    fn begin_frame(&mut self) {
        let [l2, l1, l0, kind, flags, s3, s2, s1, s0, ref padding @ ..] = self.head[..] else {
            return;
        };
        let has = |flag| kind == HEADERS && flags & flag != 0;
        if has(PADDED) && padding.is_empty() {
            return;
        }
        let length = (u32::from_be_bytes([0, l2, l1, l0]) as usize).saturating_sub(padding.len());
        self.stream = u32::from_be_bytes([s3 & 0x7f, s2, s1, s0]);
        self.before_block_bytes = if has(PRIORITY) { PRIORITY_BYTES } else { 0 };
        self.after_block_bytes = match kind {
            HEADERS | CONTINUATION => padding.first().map_or(0, |&bytes| bytes.into()),
            _ => length,
        };
        self.block_bytes = length.saturating_sub(self.before_block_bytes + self.after_block_bytes);
        self.head.clear();
    }
}

/// Takes as many of the `wanted` bytes as there are, and counts them off.
fn take<'a>(bytes: &mut &'a [u8], wanted: &mut usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(bytes.len().min(*wanted));
    *wanted -= taken.len();
    taken
}

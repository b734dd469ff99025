//! Which tags the newest blocks of a replica's change log have written.
//!
//! A reader whose prefixes all contain whole tags passes over the blocks that lack those. Each block is indexed once for
//! all readers, so such a reader's work grows with the blocks, and not with the transactions in them.

use std::{collections::VecDeque, sync::Mutex};

use bytes::Bytes;
use lockstep_api::FeedFilter;
use lockstep_model::{explicit_tag, message::fingerprint, tag_of};
use lockstep_portable::{blocks, view};

/// As many as a replica keeps uncompressed.
const MAX_BLOCKS: usize = 64;
const MAX_BYTES: usize = 4 << 20;

/// Each block with the fingerprints of its tags, ascending. Keeping the block makes its address a name for it.
#[derive(Default)]
pub struct TagIndex(Mutex<VecDeque<(Bytes, Vec<u64>)>>);

/// The fingerprints of the only tags under which the filter can match, if there are such.
pub fn wanted_by(filter: &FeedFilter) -> Option<Vec<u64>> {
    let tags = filter.prefixes.iter().map(|it| explicit_tag(it).map(fingerprint));
    tags.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
}

impl TagIndex {
    pub fn has_any(&self, run: &Bytes, tags: &[u64]) -> bool {
        let mut known = self.0.lock().unwrap();
        let at = known.iter().rposition(|it| std::ptr::eq(&it.0[..], &run[..]));
        let at = at.unwrap_or_else(|| {
            let mut bytes: usize = known.iter().map(|it| it.0.len()).sum();
            while (known.len() >= MAX_BLOCKS || bytes > MAX_BYTES)
                && let Some((oldest, _)) = known.pop_front()
            {
                bytes -= oldest.len();
            }
            known.push_back((run.clone(), tags_in(run)));
            known.len() - 1
        });
        tags.iter().any(|tag| known[at].1.binary_search(tag).is_ok())
    }
}

fn tags_in(run: &[u8]) -> Vec<u64> {
    let transactions = blocks::split(run).filter_map(|(_, entry)| view::Transaction::of(entry));
    let keys = transactions.flat_map(|it| it.writes().chain(it.deposits()));
    let mut tags = Vec::from_iter(keys.map(|(key, _)| fingerprint(tag_of(key))));
    tags.sort_unstable();
    tags.dedup();
    tags
}

//! The keys that a donor has written since one of its checkpoints.
//!
//! Copying a large store takes longer than the logs are kept under load, and so does merely
//! comparing two. With these keys, a recipient can move on to a newer checkpoint in a time that
//! depends only on how much has been written.

use std::{ops::Range, sync::Arc};

use lockstep_model::Blob;

/// The keys that one checkpoint wrote or deleted, ascending.
#[derive(Default)]
pub struct KeyRun {
    bytes: Vec<u8>,
    spans: Vec<Range<u32>>,
}

/// Those of consecutive checkpoints.
#[derive(Clone, Default)]
pub struct ChangedKeys(Vec<Arc<KeyRun>>);

impl KeyRun {
    pub fn push(&mut self, key: &[u8]) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        self.spans.push(start..self.bytes.len().try_into().expect("a checkpoint is bounded"));
    }

    pub fn seal(mut self) -> Arc<KeyRun> {
        self.bytes.shrink_to_fit();
        self.spans.shrink_to_fit();
        Arc::new(self)
    }

    fn key(&self, span: &Range<u32>) -> &[u8] {
        &self.bytes[span.start as usize..span.end as usize]
    }

    fn within(&self, range: &Range<Blob>) -> impl Iterator<Item = &[u8]> {
        let [first, end] = [&range.start, &range.end]
            .map(|bound| self.spans.partition_point(|span| self.key(span) < &bound[..]));
        self.spans[first..end.max(first)].iter().map(|span| self.key(span))
    }
}

impl ChangedKeys {
    pub fn add(&mut self, run: Arc<KeyRun>) {
        self.0.push(run);
    }

    pub fn bytes(&self) -> usize {
        let bytes = |run: &Arc<KeyRun>| run.bytes.len() + size_of_val(&run.spans[..]);
        self.0.iter().map(|run| size_of::<KeyRun>() + bytes(run)).sum()
    }

    /// The first `count` keys in a range, ascending.
    pub fn first_within(&self, range: &Range<Blob>, count: usize) -> Vec<&[u8]> {
        let mut keys = Vec::new();
        for run in &self.0 {
            keys.extend(run.within(range).take(count));
            keys.sort();
            keys.dedup();
            keys.truncate(count);
        }
        keys
    }
}

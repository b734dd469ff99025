//! Tokens that claim to be newer than a node's copy of the table.
//!
//! Such a token may have just been made. Or it was lost when the cluster went back, and the node will never hear of
//! it. A token is in the catalog before anyone has it, so a read that began after it was first shown tells which.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    sync::Mutex,
};

use tokio::time::Instant;

/// A token that is crowded out only waits for longer.
const MAX_TOKENS: usize = 1024;

#[derive(Default)]
pub struct Unheard {
    hasher: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    first_shown: VecDeque<(u64, Instant)>,
    /// When the latest read of the catalog began, and the version that it found.
    read: Option<(Instant, u64)>,
}

impl Unheard {
    pub fn note_read(&self, began: Instant, version: u64) {
        let mut state = self.state.lock().unwrap();
        state.read = state.read.max(Some((began, version)));
    }

    /// Whether the node may yet hear of a token that claims this version.
    pub fn may_arrive(&self, token: &[u8], version: u64, now: Instant) -> bool {
        let hash = self.hasher.hash_one(token);
        let State { first_shown, read } = &mut *self.state.lock().unwrap();
        if let Some(&(_, shown)) = first_shown.iter().find(|it| it.0 == hash) {
            return read.is_none_or(|(began, found)| began <= shown || found >= version);
        }
        first_shown.truncate(MAX_TOKENS - 1);
        first_shown.push_front((hash, now));
        true
    }
}

#[test]
fn only_a_read_that_began_after_a_token_was_shown_rules_it_out() {
    let (unheard, start) = (Unheard::default(), Instant::now());
    let at = |seconds| start + std::time::Duration::from_secs(seconds);
    assert!(unheard.may_arrive(b"lost", 5, at(1)));
    unheard.note_read(at(0), 4);
    assert!(unheard.may_arrive(b"lost", 5, at(2)));
    unheard.note_read(at(3), 4);
    assert!(!unheard.may_arrive(b"lost", 5, at(4)));
    assert!(unheard.may_arrive(b"new", 5, at(4)) && unheard.may_arrive(b"new", 5, at(5)));
    unheard.note_read(at(6), 5);
    assert!(unheard.may_arrive(b"new", 5, at(7)));
}

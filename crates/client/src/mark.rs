//! The greatest [history mark](lockstep_model::history) among the answers of a client and its forks.

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use lockstep_api::{HISTORY_HEADER, Position};

/// A mark begins with its epoch. The rest names its branch.
const EPOCH_DIGITS: usize = 16;

/// `None` for an empty mark.
pub(crate) fn branch_of(mark: &str) -> Option<&str> {
    mark.get(EPOCH_DIGITS..)
}

pub(crate) struct Mark {
    text: Mutex<String>,
    /// The greatest epoch among the positions that the caller has been given. The text may be ahead of it.
    seen: AtomicU64,
}

impl Mark {
    pub fn new(text: String) -> Mark {
        Mark { text: text.into(), seen: AtomicU64::new(0) }
    }

    pub fn seen(&self) -> u64 {
        self.seen.load(Relaxed)
    }

    /// Call it before the caller can learn of these positions.
    pub fn see(&self, positions: impl Iterator<Item = Position>) {
        positions
            .map(|it| it.epoch)
            .max()
            .inspect(|&epoch| _ = self.seen.fetch_max(epoch, Relaxed));
    }

    pub fn get(&self) -> String {
        self.text.lock().unwrap().clone()
    }

    pub fn is_on_branch_of(&self, other: &str) -> bool {
        branch_of(&self.text.lock().unwrap()) == branch_of(other)
    }

    /// Puts the mark on a call, and gives it.
    pub fn present<Message>(&self, call: &mut tonic::Request<Message>) -> String {
        let mark = self.get();
        if let Ok(value) = mark.parse() {
            call.metadata_mut().insert(HISTORY_HEADER, value);
        }
        mark
    }

    /// Takes in the mark of a sequencer that has `checked` one of this client's. Fails, and takes nothing, if that
    /// sequencer's history may lack what the client has seen since. Its answer must then be dropped too, since the client
    /// would not notice its loss.
    pub fn hear(&self, heard: String, checked: &str) -> tonic::Result<()> {
        let mut kept = self.text.lock().unwrap();
        let continues =
            heard.is_empty() || *kept == checked || branch_of(&kept) == branch_of(&heard);
        if continues && heard > *kept {
            *kept = heard;
        }
        continues
            .then_some(())
            .ok_or_else(|| tonic::Status::unavailable("it is on another branch of the history"))
    }
}

#[test]
fn a_late_call_does_not_replace_a_mark_that_its_sequencer_has_not_checked() {
    let [first, lost, other] =
        [(1, 'a'), (2, 'a'), (3, 'b')].map(|(epoch, branch)| format!("{epoch:016x}{branch}"));
    let mark = Mark::new(first.clone());
    assert!(mark.hear(lost.clone(), &first).is_ok() && mark.hear(other.clone(), &first).is_err());
    assert_eq!(mark.get(), lost);
    assert!(mark.hear(other.clone(), &lost).is_ok());
    assert_eq!(mark.get(), other);
}

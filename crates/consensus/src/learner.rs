//! Lets a node outside the group learn of a commit without waiting for the leader.
//!
//! In Raft, acknowledgements go to the leader, which then tells whoever needs to know. That takes
//! one hop more than necessary. So each member may also report its durable log straight to a
//! *learner*, as acceptors do in Paxos, and the learner applies Raft's own rule: an entry is
//! committed once a majority has it on disk, and each of them had it while in the entry's term.
//!
//! # Why a report needs an endorsement
//!
//! Recovery from an old disk assumes that forgotten acknowledgements die with the leader that held
//! them. A learner outlives that leader:
//!
//! 1. The leader syncs an entry, reports it, and is restarted on an older disk.
//! 2. It probes both followers, and recovers. Neither has received the entry yet.
//! 3. The entry reaches one follower late, and the follower reports it. The learner counts two.
//! 4. The other two members elect a leader that lacks the entry.
//!
//! So a follower reports only while it is *endorsed*: it knows that its leader was alive after the
//! follower last responded to a probe. Each response to a leader carries the follower's nonce, the
//! leader echoes that nonce, and a probe makes the follower draw a new one. In step 3 the late
//! append carries the old nonce, and the follower stays silent. The leader's own count is
//! unaffected, so a missing endorsement costs one hop and nothing else.

/// Counts the members' reports. `P` is a position in the log, which rises with the index.
#[derive(Clone, Debug)]
pub struct Learner<P> {
    /// By member index: the term and the position of the member's best report.
    reports: Vec<Option<(u64, P)>>,
}

impl<P: Copy + Ord> Learner<P> {
    pub fn new(members: usize) -> Learner<P> {
        Learner { reports: vec![None; members] }
    }

    /// Takes in what a member's [`Group::reportable`](crate::Group::reportable) gave, and returns
    /// the last position of that term that is known to be committed.
    pub fn hear(&mut self, member_index: usize, term: u64, position: P) -> Option<P> {
        let report = &mut self.reports[member_index];
        *report = (*report).max(Some((term, position)));
        let in_term = || self.reports.iter().flatten().filter(|it| it.0 == term).map(|it| it.1);
        let is_on_majority =
            |at: &P| in_term().filter(|held| held >= at).count() > self.reports.len() / 2;
        in_term().filter(is_on_majority).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_is_committed_once_a_majority_has_reported_it_in_one_term() {
        let mut learner = Learner::new(5);
        assert_eq!(learner.hear(0, 2, 9), None);
        assert_eq!(learner.hear(0, 2, 9), None, "a repeat is not a second member");
        assert_eq!(learner.hear(1, 2, 7), None);
        assert_eq!(learner.hear(2, 3, 9), None, "another term's log may hold other entries");
        assert_eq!(learner.hear(3, 2, 8), Some(7));
        assert_eq!(learner.hear(4, 2, 9), Some(8));
        assert_eq!(learner.hear(4, 2, 1), Some(8), "a late report takes nothing back");
    }
}

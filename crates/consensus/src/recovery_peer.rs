//! Why a restarted member may not vote at once, and how it earns that back.
//!
//! An old disk looks healthy from inside, yet it may have forgotten votes and acknowledgements that
//! others rely on. So after every start a member asks recovery peers. Their highest term bounds the votes
//! that it can have cast, and their best log is a *floor* that holds all it can have acknowledged.
//! It then supports no candidate below the floor, itself included.
//!
//! Normally every peer responds, twice from the same life: one that restarts in between could
//! have counted a forgotten acknowledgement and then lost the entry itself. The peers need not have
//! been checked themselves, which lets a whole group return from a power cut. That is safe because
//! only a minority of disks is assumed to be old.
//!
//! If a peer is silent, it may be a leader that holds such an acknowledgement. The others then
//! *fence* it, by moving to a new generation of terms before they respond. That takes enough sound
//! recovery peers to meet every majority: three of four, in the epoch log. A lane has too few, and is
//! fenced by the epoch log instead, which knows all that was ever acknowledged to a client.
//!
//! **A member that has lost its data counts as a silent one.** Its predecessor may have been the only
//! member that knew of another's old disk. So while its log is not
//! [intact](lockstep_model::store::Vote::intact) its recovery response bounds nothing, and only a quorum of
//! sound recovery peers can give it a floor. Emptying or replacing a machine therefore never lets a group
//! decide anything that it could not have decided with that machine switched off.
//!
//! A new group is the exception, since all of its disks are empty. A member that finds every log
//! empty marks its own as intact, and nobody votes until all have done so. So once there is an entry,
//! a log that is not intact has been lost.
//!
//! The member's own machine is a recovery peer too, if only the process has died. The driver notes each
//! promise in memory before it is sent, and that note is a floor which needs no other recovery peer.

use std::time::Duration;

use lockstep_model::{
    Time,
    message::{Consensus, RecoveryResponse},
    store::RecoveryBound,
};

const RESEND_AFTER: Duration = Duration::from_millis(25);
/// A fence costs an election, so slow recovery peers get this long first.
pub const FENCE_AFTER: Duration = Duration::from_millis(500);

/// The high half of a term.
pub fn generation_of(term: u64) -> u32 {
    (term >> 32) as u32
}

pub fn first_term_of(generation: u32) -> u64 {
    u64::from(generation) << 32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Takes no part in Raft.
    Recovering,
    /// Follows, and votes only for a log that ends at or after this term and index.
    CatchingUp((u64, u64)),
    Voter,
}

/// What the member that asks knows of its own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnLog {
    Intact,
    /// Not intact, and the member knows that the group has had entries.
    Lost,
    /// Not intact and empty, so either lost or new.
    Blank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conclusion {
    Bounded(RecoveryBound),
    /// Every log is empty, so the member has nothing to have forgotten.
    NewGroup,
}

pub struct RecoveryRound {
    boot: u64,
    round: u64,
    started: Time,
    pub next_probe: Time,
    fence: Option<u64>,
    /// By peer, in this round.
    heard: Vec<Option<RecoveryResponse>>,
    /// The peers' boot numbers in the last complete round.
    boots: Vec<u64>,
}

impl RecoveryRound {
    pub fn new(boot: u64, peers: usize, now: Time) -> RecoveryRound {
        RecoveryRound {
            boot,
            round: 0,
            started: now,
            next_probe: now,
            fence: None,
            heard: vec![None; peers],
            boots: Vec::new(),
        }
    }

    /// The peers whose recovery response in this round, or lack of any, passes the test.
    pub fn peers(
        &self,
        test: impl Fn(Option<RecoveryResponse>) -> bool,
    ) -> impl Iterator<Item = usize> {
        (0..self.heard.len()).filter(move |&peer| test(self.heard[peer]))
    }

    /// The probe to send now, to the peers that are not known to be sound.
    pub fn probe(&mut self, may_fence: bool, now: Time) -> Consensus {
        if now - self.started >= FENCE_AFTER {
            // Recovery response that has grown old is asked for again, in case its recovery peer is sound by now.
            let fence = self.voter_quorum().filter(|_| may_fence);
            self.start_round(fence.map(|found| first_term_of(generation_of(found.term) + 1)), now);
        }
        self.next_probe = now + RESEND_AFTER;
        Consensus::Probe { boot: self.boot, round: self.round, fence: self.fence }
    }

    pub fn hear(
        &mut self,
        peer: usize,
        boot: u64,
        round: u64,
        response: RecoveryResponse,
        own_log: OwnLog,
        now: Time,
    ) -> Option<Conclusion> {
        if (boot, round) != (self.boot, self.round) {
            return None;
        }
        self.heard[peer] = Some(response);
        if self.fence.is_some()
            && let Some(bound) = self.voter_quorum()
        {
            self.start_round(None, now);
            return Some(Conclusion::Bounded(bound));
        }

        let all: Vec<RecoveryResponse> = self.heard.iter().copied().collect::<Option<_>>()?;
        let peers_are_intact = all.iter().all(|response| response.intact);
        let may_rely_on_them = own_log == OwnLog::Intact || self.voter_quorum().is_some();
        let conclusion = if peers_are_intact && may_rely_on_them {
            Conclusion::Bounded(best_of(&all))
        } else if own_log == OwnLog::Blank && best_of(&all).floor == (0, 0) {
            Conclusion::NewGroup
        } else {
            // The round stays open, as it does for a silent peer, and may end in a fence.
            return None;
        };
        let boots = all.iter().map(|response| response.boot).collect();
        let confirmed = std::mem::replace(&mut self.boots, boots) == self.boots;
        self.start_round(None, now);
        if !confirmed {
            self.next_probe = now;
        }
        confirmed.then_some(conclusion)
    }

    fn start_round(&mut self, fence: Option<u64>, now: Time) {
        (self.round, self.fence, self.started) = (self.round + 1, fence, now);
        self.heard.fill(None);
    }

    /// What the sound recovery peers say, if there are enough of them to meet every majority.
    fn voter_quorum(&self) -> Option<RecoveryBound> {
        let counts = |response: &RecoveryResponse| {
            response.voter && response.term >= self.fence.unwrap_or(0)
        };
        let voter: Vec<RecoveryResponse> =
            self.heard.iter().flatten().copied().filter(counts).collect();
        (voter.len() > self.heard.len() / 2).then(|| best_of(&voter))
    }
}

fn best_of(responses: &[RecoveryResponse]) -> RecoveryBound {
    RecoveryBound {
        term: responses.iter().map(|response| response.term).max().unwrap_or(0),
        floor: responses.iter().map(|response| response.last).max().unwrap_or((0, 0)),
    }
}

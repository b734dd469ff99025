//! Why a restarted member may not vote at once, and how it earns that back.
//!
//! An old or empty disk looks healthy from inside, yet it may have forgotten votes and
//! acknowledgements that others rely on. So after every start a member asks witnesses. Their highest
//! term bounds the votes that it can have cast, and their best log is a *floor* that holds all it
//! can have acknowledged. It then supports no candidate below the floor, itself included.
//!
//! Normally every peer testifies, twice from the same life: one that restarts in between could
//! have counted a forgotten acknowledgement and then lost the entry itself.
//!
//! If a peer is silent, it may be a leader that holds such an acknowledgement. The others then
//! *fence* it, by moving to a new generation of terms before they testify. That takes enough sound
//! witnesses to meet every majority: three of four, in the epoch log. A lane has too few, and is
//! fenced by the epoch log instead, which knows all that was ever acknowledged to a client.
//!
//! The member's own machine is a witness too, if only the process has died. The driver notes each
//! promise in memory before it is sent, and a disk that is no older than that note needs no other.

use std::time::Duration;

use lockstep_model::{
    Time,
    message::{Consensus, Testimony},
    store::Finding,
};

const RESEND_AFTER: Duration = Duration::from_millis(25);
/// A fence costs an election, so slow witnesses get this long first.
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
    Unchecked,
    /// Follows, and votes only for a log that ends at or after this term and index.
    Below((u64, u64)),
    Sound,
}

pub struct Inquiry {
    boot: u64,
    round: u64,
    started: Time,
    pub next_probe: Time,
    fence: Option<u64>,
    /// By peer, in this round.
    heard: Vec<Option<Testimony>>,
    /// The peers' boot numbers in the last complete round.
    boots: Vec<u64>,
    /// Set while so many members are blank that a majority must have lost its disks.
    pub majority_lost: bool,
    /// Set while the group is new and some member is blank. None may vote yet: one that stayed
    /// blank by being slow would later look as if it had lost its disk.
    pub founding: bool,
}

impl Inquiry {
    pub fn new(boot: u64, peers: usize, now: Time) -> Inquiry {
        Inquiry {
            boot,
            round: 0,
            started: now,
            next_probe: now,
            fence: None,
            heard: vec![None; peers],
            boots: Vec::new(),
            majority_lost: false,
            founding: false,
        }
    }

    /// The peers that have not testified in this round.
    pub fn silent(&self) -> impl Iterator<Item = usize> {
        (0..self.heard.len()).filter(|&peer| self.heard[peer].is_none())
    }

    /// The probe to send to the silent peers now.
    pub fn probe(&mut self, may_fence: bool, now: Time) -> Consensus {
        if now - self.started >= FENCE_AFTER {
            // Testimony that has grown old is asked for again, in case its witness is sound by now.
            let fence = self.sound_quorum().filter(|_| may_fence);
            self.start_round(fence.map(|found| first_term_of(generation_of(found.term) + 1)), now);
        }
        self.next_probe = now + RESEND_AFTER;
        Consensus::Probe { boot: self.boot, round: self.round, fence: self.fence }
    }

    /// `blank` says that this member has never seen a term.
    pub fn hear(
        &mut self,
        peer: usize,
        boot: u64,
        round: u64,
        testimony: Testimony,
        blank: bool,
        now: Time,
    ) -> Option<Finding> {
        if (boot, round) != (self.boot, self.round) {
            return None;
        }
        self.heard[peer] = Some(testimony);
        if self.fence.is_some()
            && let Some(finding) = self.sound_quorum()
        {
            self.start_round(None, now);
            return Some(finding);
        }

        let all: Vec<Testimony> = self.heard.iter().copied().collect::<Option<_>>()?;
        let boots = all.iter().map(|testimony| testimony.boot).collect();
        let confirmed = std::mem::replace(&mut self.boots, boots) == self.boots;
        self.start_round(None, now);
        if !confirmed {
            self.next_probe = now;
            return None;
        }
        // Once there is an entry, every member has had a term.
        let finding = best_of(&all);
        let blanks =
            all.iter().filter(|testimony| testimony.term == 0).count() + usize::from(blank);
        self.majority_lost = finding.floor > (0, 0) && blanks > all.len() / 2;
        self.founding = finding.floor == (0, 0) && blanks > 0;
        (!self.majority_lost && !self.founding).then_some(finding)
    }

    fn start_round(&mut self, fence: Option<u64>, now: Time) {
        (self.round, self.fence, self.started) = (self.round + 1, fence, now);
        self.heard.fill(None);
    }

    /// What the sound witnesses say, if there are enough of them to meet every majority.
    fn sound_quorum(&self) -> Option<Finding> {
        let counts =
            |testimony: &Testimony| testimony.sound && testimony.term >= self.fence.unwrap_or(0);
        let sound: Vec<Testimony> = self.heard.iter().flatten().copied().filter(counts).collect();
        (sound.len() > self.heard.len() / 2).then(|| best_of(&sound))
    }
}

fn best_of(testimonies: &[Testimony]) -> Finding {
    Finding {
        term: testimonies.iter().map(|testimony| testimony.term).max().unwrap_or(0),
        floor: testimonies.iter().map(|testimony| testimony.last).max().unwrap_or((0, 0)),
    }
}

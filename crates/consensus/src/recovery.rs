//! The recovery protocol: how a restarted member learns what it may have forgotten.
//!
//! This module only decides. [`crate::group`] sends the messages and acts on the decisions, and the
//! model check in `recovery/model_check.rs` runs the same decisions against every order of events.
//!
//! # The idea
//!
//! As in Viewstamped Replication (Liskov and Cowling, 2012, section 4.3), a restarted member sends
//! a *probe* with a nonce to its peers, and each peer responds with its term and the end of its
//! log. The responses give a [`RecoveryBound`]:
//!
//! - The highest term bounds the votes that the member can have cast, because a candidate stores
//!   its term before it asks for votes. The member treats every term up to that one as voted in.
//! - The most up-to-date log is a *floor* that holds every entry that the member can have helped to
//!   commit. The member supports no candidate whose log ends below the floor, itself included.
//!
//! Viewstamped Replication waits for a majority that has itself recovered. No such majority exists
//! after a power cut, so this protocol has two ways to a bound.
//!
//! # When every peer responds: two rounds
//!
//! The peers need not have recovered themselves, so a whole group can return from a power cut.
//! That is safe as long as only a minority of the disks is old.
//!
//! One round is not enough, because a leader sends an entry before its own write has synced:
//!
//! 1. A acknowledges an entry, and is then restarted on an older disk.
//! 2. B responds to A's probe, and only afterwards receives the entry.
//! 3. The leader commits with the acknowledgements of A and B, and crashes before its own sync.
//! 4. The restarted leader responds to A's probe, without the entry.
//!
//! So A concludes only after two consecutive rounds in which no peer's boot number has changed.
//!
//! # When a peer is silent: a fence
//!
//! The silent peer may be a leader that holds a forgotten acknowledgement, and that could still
//! complete a majority with it. The recovering member therefore *fences* that leader: the probe
//! tells each peer to move to a new generation of terms before it responds, after which the peer
//! refuses the old leader. The responses count only if they come from voters, and from enough of
//! them to intersect every majority: three of the four peers in a group of five.
//!
//! A group of three has too few members for that. A lane is fenced by the epoch log instead, which
//! knows every entry of the lane that was ever acknowledged to a client.
//!
//! # Either way, the member enrols first
//!
//! Once enough peers have responded to give a bound, the member raises its
//! [enrolment](crate::trust), and does so again after the next round. Each probe makes the peer store
//! the enrolment before it responds, and the bound comes from a round after those two. A fence starts
//! only after a quorum has stored the enrolment, so every leader of the new generation has heard of
//! it from one of its voters.
//!
//! # On an operator's word
//!
//! The word gives the bound, but the member goes through the same rounds to enrol. Each ends once
//! enough peers have responded to intersect every majority. If too many stay silent until the round
//! times out, a majority that includes the member is enough, together with a majority of the
//! [registrars](crate::registrar). Only intact logs count, or an outdated folder could raise its
//! number beside an empty one until it passed for the latest.
//!
//! # On the rollback guard's word
//!
//! The guard gives the bound, and one round stores the member's resumption. That round too ends with
//! enough intact peers to intersect every majority, or with a majority of both the group and the
//! registrars, whichever comes first. It waits for no timeout.
//!
//! # A member that has lost its data counts as a silent one
//!
//! The lost disk may have been the only evidence that another member's disk is old. So while a
//! member's log is not [intact](crate::trust), its response bounds nothing,
//! and it takes its own floor only from a quorum of voters. Emptying or replacing a machine
//! therefore never lets a group decide what it could not have decided with that machine turned off.
//!
//! A new group is no exception. Its logs are marked as intact when the cluster is founded (see
//! `lockstep_membership::founding`), so an empty log without that mark has been lost, and no number
//! of such logs begins a history.
//!
//! # A lane's member doubts its tail
//!
//! A lane's entries are stored with one sync, so damage to the last of them looks like a torn write.
//! That may befall any number of members at once. So until a lane's member is a voter again, it
//! *doubts its tail*: its response bounds nothing, and it takes its own floor only from the rollback
//! guard, a quorum of voters or the epoch log's fence. Votes and rosters are never lost in this way,
//! so the member still counts when a peer enrols. After a power cut every member doubts its tail,
//! and asks for the fence as soon as it has heard from its peers.

#[cfg(test)]
mod model_check;

use lockstep_model::{
    message::{Consensus, RecoveryResponse, Registry},
    store::{RecoveryBound, Roster, Vote},
};

use crate::Provenance;

/// The term and index of a log's last entry. Raft calls a log with a higher rank more up to date.
pub type Rank = (u64, u64);

pub const EMPTY: Rank = (0, 0);

/// How often a member raises its enrolment before it takes part. [`crate::trust`] says why.
const RAISES: u8 = Roster::RAISES;

/// A term's generation is its high half. A fence starts a new generation, so it outranks every term
/// that an unreachable member can have reached by ordinary elections.
pub fn generation_of(term: u64) -> u32 {
    (term >> 32) as u32
}

pub fn first_term_of(generation: u32) -> u64 {
    u64::from(generation) << 32
}

/// How far a member has recovered. Within one [enrolment](crate::trust), the status only moves down
/// this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Status {
    /// The member has no bound yet, and ignores Raft's messages.
    Recovering,
    /// The member follows a leader. It does not campaign, and votes for no log below the floor.
    CatchingUp { floor: Rank },
    /// The member's own durable log has reached the floor, so Raft's usual rules are enough.
    Voter,
}

impl Status {
    /// Whether recovery permits a vote for a candidate with this log. Raft's rules apply as well.
    pub fn may_vote_for(self, candidate: Rank) -> bool {
        match self {
            Status::Recovering => false,
            Status::CatchingUp { floor } => candidate >= floor,
            Status::Voter => true,
        }
    }

    /// The status once the member has learnt a floor.
    pub fn with_floor(self, floor: Rank) -> Status {
        match self {
            Status::Recovering => Status::CatchingUp { floor },
            // Each floor is safe by itself. The lower floor is kept, because the higher may be the
            // uncommitted tail of a dead leader, which no log will ever reach.
            Status::CatchingUp { floor: earlier } => {
                Status::CatchingUp { floor: earlier.min(floor) }
            }
            Status::Voter => Status::Voter,
        }
    }

    /// The status once the member's durable log ends at `synced`.
    pub fn with_synced_log(self, synced: Rank) -> Status {
        match self {
            Status::CatchingUp { floor } if synced >= floor => Status::Voter,
            _ => self,
        }
    }

    /// The bound to record in the rollback guard, for the next process on this machine. `recalled` is
    /// the last process's, which still holds while this one has taken no part.
    pub fn promised(
        self,
        term: u64,
        synced: Rank,
        recalled: Option<RecoveryBound>,
    ) -> Option<RecoveryBound> {
        match self {
            Status::Recovering => {
                recalled.map(|it| RecoveryBound { term: term.max(it.term), ..it })
            }
            Status::CatchingUp { floor } => Some(RecoveryBound { term, floor }),
            Status::Voter => Some(RecoveryBound { term, floor: synced }),
        }
    }
}

/// What the recovering member knows of its own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnLog {
    Intact,
    /// The log is lost, or its tail may be.
    Lost,
}

impl OwnLog {
    pub fn of(provenance: &Provenance, vote: Vote) -> OwnLog {
        let is_whole = provenance.is_intact(vote) && !provenance.doubts_tail(vote);
        if is_whole { OwnLog::Intact } else { OwnLog::Lost }
    }
}

/// What a response has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The round goes on.
    Pending,
    /// Every peer has responded, and a second round must confirm that none of them has restarted.
    Unconfirmed,
    /// The member must raise its enrolment before it probes again.
    Enrol,
    Bounded(RecoveryBound),
    /// The member's resumption has been stored, so the rollback guard's bound holds.
    Resumed(RecoveryBound),
}

/// The responses to one member's current probe. Peers and registrars are numbered from zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryRound {
    /// The member's boot number and the round's number together are the probe's nonce.
    boot: u64,
    round: u64,
    /// The term that a peer must enter before it responds, if this round is a fence.
    fence: Option<u64>,
    responses: Vec<Option<RecoveryResponse>>,
    /// Which registrars have stored this round's roster in a complete record.
    registered: Vec<bool>,
    /// The peers' boot numbers in the last complete round.
    previous_boots: Vec<u64>,
    /// How often the member has raised its enrolment for this recovery.
    raises: u8,
    /// The bound that an operator's word gives.
    vouched: Option<RecoveryBound>,
    /// The bound that the rollback guard gives, until the member's resumption has been stored.
    recalled: Option<RecoveryBound>,
}

impl RecoveryRound {
    pub fn new(boot: u64, peers: usize, registrars: usize) -> RecoveryRound {
        let (responses, previous_boots) = (vec![None; peers], Vec::new());
        RecoveryRound {
            boot,
            round: 0,
            fence: None,
            responses,
            registered: vec![false; registrars],
            previous_boots,
            raises: 0,
            vouched: None,
            recalled: None,
        }
    }

    /// Forgets all that was heard, because the member's name has a later enrolment than it knew.
    pub fn start_again(&mut self) {
        self.start_round(None);
        self.previous_boots.clear();
        (self.raises, self.vouched, self.recalled) = (0, None, None);
    }

    /// Takes an operator's word for the bound, which holds once the member has enrolled.
    pub fn vouch(&mut self, bound: RecoveryBound) {
        self.vouched = Some(bound);
    }

    pub fn is_vouched_for(&self) -> bool {
        self.vouched.is_some()
    }

    /// Takes the rollback guard's bound, which holds once the member's resumption has been stored.
    pub fn recall(&mut self, bound: RecoveryBound) {
        self.recalled = Some(bound);
    }

    pub fn recalled(&self) -> Option<RecoveryBound> {
        self.recalled
    }

    /// A peer that has enrolled again since it responded was not the voter that it took itself for.
    pub fn discount(&mut self, peer: usize) {
        self.responses[peer].iter_mut().for_each(|response| response.voter = false);
    }

    /// The peers whose response in this round, or lack of a response, passes the test.
    pub fn peers(
        &self,
        test: impl Fn(Option<RecoveryResponse>) -> bool,
    ) -> impl Iterator<Item = usize> {
        (0..self.responses.len()).filter(move |&peer| test(self.responses[peer]))
    }

    /// Whether every peer has responded with its log, and only a doubted tail keeps the round open.
    pub fn is_held_up_by_doubt(&self) -> bool {
        self.recalled.is_none()
            && !self.is_vouched_for()
            && self.intact_responses() == self.responses.len()
            && self.responses.iter().flatten().any(|response| response.doubts_tail)
    }

    pub fn probe(&self, roster: Roster) -> Consensus {
        let RecoveryRound { boot, round, fence, .. } = *self;
        Consensus::Probe { boot, round, fence, roster: Box::new(roster) }
    }

    pub fn registration(&self, roster: Roster) -> Registry {
        Registry::Register { boot: self.boot, round: self.round, roster: Box::new(roster) }
    }

    /// Whether the member and the peers that have stored this round's roster are a majority.
    pub fn is_stored_by_majority(&self) -> bool {
        self.responses.iter().flatten().count() >= self.responses.len() / 2
    }

    /// No registrar is asked before a majority of the group has responded. An emptied registrar
    /// relies on that. A member that enrols with its peers asks only to hear whether it is outdated.
    pub fn registrars_to_ask(&self, status: Status) -> impl Iterator<Item = usize> {
        let has_reason = self.raises == 0 || self.is_vouched_for();
        let may_ask = status == Status::Recovering && has_reason && self.is_stored_by_majority();
        (0..self.registered.len()).filter(move |&it| may_ask && !self.registered[it])
    }

    /// The registrars that have not confirmed this round, if nothing else keeps it from ending.
    pub fn awaited_registrars(&self, status: Status) -> Option<impl Iterator<Item = usize>> {
        let has_peers = match self.recalled {
            Some(_) => self.is_stored_by_majority(),
            None => self.is_vouched_for() && self.has_majority(),
        };
        (status == Status::Recovering && has_peers && !self.is_registered())
            .then(|| self.registrars_to_ask(status))
    }

    /// Takes the reply of a registrar whose record is complete, while the member is recovering.
    pub fn receive_registered(&mut self, registrar: usize, nonce: (u64, u64)) -> Outcome {
        self.registered[registrar] |= nonce == (self.boot, self.round);
        if self.recalled.is_some() && self.is_registered() {
            self.resume()
        } else {
            Outcome::Pending
        }
    }

    /// Gives up on this round and starts another. The new round is a fence if that is permitted and
    /// enough voters have responded for a fence to succeed.
    pub fn time_out(&mut self, may_fence: bool, status: Status) -> Outcome {
        // No new round could end sooner than this one.
        if self.recalled.is_some() || self.awaited_registrars(status).is_some() {
            return Outcome::Pending;
        }
        if self.is_vouched_for() && self.has_majority() {
            return self.end_vouched_round(status);
        }
        let bound = self.voter_quorum().filter(|_| may_fence);
        self.start_round(bound.map(|bound| first_term_of(generation_of(bound.term) + 1)));
        Outcome::Pending
    }

    /// Takes a peer's response. Any outcome but [`Outcome::Pending`] starts a new round.
    pub fn receive(
        &mut self,
        peer: usize,
        nonce: (u64, u64),
        response: RecoveryResponse,
        own_log: OwnLog,
        status: Status,
    ) -> Outcome {
        if nonce != (self.boot, self.round) {
            return Outcome::Pending;
        }
        self.responses[peer] = Some(response);
        if self.recalled.is_some() {
            return if self.meets_every_majority() { self.resume() } else { Outcome::Pending };
        }
        if self.fence.is_some()
            && let Some(bound) = self.voter_quorum()
        {
            self.start_round(None);
            return Outcome::Bounded(bound);
        }
        if self.is_vouched_for() && self.meets_every_majority() {
            return self.end_vouched_round(status);
        }

        let must_enrol = self.must_enrol(status);
        let Some(all) = self.responses.iter().copied().collect::<Option<Vec<_>>>() else {
            if must_enrol && self.voter_quorum().is_some() {
                return self.enrol();
            }
            return Outcome::Pending;
        };
        let peers_are_intact =
            all.iter().all(|response| response.intact) && !all.iter().any(|it| it.doubts_tail);
        let may_rely_on_peers = own_log == OwnLog::Intact || self.voter_quorum().is_some();
        if !(peers_are_intact && may_rely_on_peers) {
            if must_enrol && self.voter_quorum().is_some() {
                return self.enrol();
            }
            // The round stays open, as it does for a silent peer, and may end in a fence.
            return Outcome::Pending;
        }
        let boots: Vec<u64> = all.iter().map(|response| response.boot).collect();
        let is_confirmed = boots == self.previous_boots;
        self.previous_boots = boots;
        if must_enrol {
            return self.enrol();
        }
        self.start_round(None);
        if is_confirmed { Outcome::Bounded(bound_of(&all)) } else { Outcome::Unconfirmed }
    }

    fn intact_responses(&self) -> usize {
        self.responses.iter().flatten().filter(|response| response.intact).count()
    }

    /// Whether the member and the intact peers that have responded are a majority.
    fn has_majority(&self) -> bool {
        self.intact_responses() >= self.responses.len() / 2
    }

    /// Whether every majority has one of the intact peers that have responded.
    fn meets_every_majority(&self) -> bool {
        self.intact_responses() > self.responses.len() / 2
    }

    fn is_registered(&self) -> bool {
        self.registered.iter().filter(|&&has_stored| has_stored).count() > self.registered.len() / 2
    }

    fn resume(&mut self) -> Outcome {
        self.start_round(None);
        Outcome::Resumed(self.recalled.take().expect("the guard has given a bound"))
    }

    fn end_vouched_round(&mut self, status: Status) -> Outcome {
        if self.must_enrol(status) {
            return self.enrol();
        }
        self.start_round(None);
        Outcome::Bounded(self.vouched.take().expect("the member is vouched for"))
    }

    fn must_enrol(&self, status: Status) -> bool {
        status == Status::Recovering && self.raises < RAISES
    }

    fn enrol(&mut self) -> Outcome {
        self.raises += 1;
        self.start_round(None);
        Outcome::Enrol
    }

    fn start_round(&mut self, fence: Option<u64>) {
        (self.round, self.fence) = (self.round + 1, fence);
        self.responses.fill(None);
        self.registered.fill(false);
    }

    /// The bound that the voters give, if enough have responded to intersect every majority.
    fn voter_quorum(&self) -> Option<RecoveryBound> {
        let counts = |response: &RecoveryResponse| {
            response.voter && response.term >= self.fence.unwrap_or(0)
        };
        let voters: Vec<RecoveryResponse> =
            self.responses.iter().flatten().copied().filter(counts).collect();
        (voters.len() > self.responses.len() / 2).then(|| bound_of(&voters))
    }
}

fn bound_of(responses: &[RecoveryResponse]) -> RecoveryBound {
    RecoveryBound {
        term: responses.iter().map(|response| response.term).max().unwrap_or(0),
        floor: responses.iter().map(|response| response.last).max().unwrap_or(EMPTY),
    }
}

//! The messages by which a member leaves its note in a peer's [custody](crate::custody), and gets it back.

use lockstep_model::{
    Event, Time,
    message::{Consensus, Custody},
    store::{KeptNotes, Promise},
};

use super::Group;
use crate::{
    Environment,
    custody::{self, Presence},
};

/// Where a member's own note is.
#[derive(Default)]
pub(super) enum OwnNote {
    /// On this machine, or nowhere.
    #[default]
    Here,
    /// The process started without a note, and a peer may have it.
    Wanted,
    /// The process is about to stop, and asks its peers who stays.
    Offered {
        peers: Vec<Option<Presence>>,
        ask_at: Time,
        decide_at: Time,
    },
    /// It stays on this machine, and the process may stop.
    Retained,
    /// It is on its way to a keeper. From here on, the member takes no part in the group.
    Sent {
        keeper: usize,
        deposit: Custody,
        repeat_at: Time,
    },
    Deposited,
}

impl Group {
    /// Takes over the notes that the last process kept for its peers. If that process left no note of
    /// its own, the member asks its peers for one. Call it after [`Group::recall`].
    pub fn resume_custody(&mut self, kept: KeptNotes) {
        self.kept_notes = kept;
        if self.recovery_round.recalled().is_none() && self.is_trusted() {
            self.own_note = OwnNote::Wanted;
        }
    }

    /// The driver must record these with [`Group::promised`].
    pub fn kept_notes(&self) -> KeptNotes {
        self.kept_notes
    }

    /// The last step before the process stops: hands the note over, if a reboot would otherwise make
    /// the group wait. [`Group::has_left`] says when that is settled.
    pub fn leave(&mut self, env: &mut impl Environment) {
        if matches!(self.own_note, OwnNote::Here | OwnNote::Wanted) {
            let (peers, now) = (vec![None; self.raft.members.len() - 1], env.now());
            let decide_at = now + self.tuning.fence_after / 2;
            self.own_note = OwnNote::Offered { peers, ask_at: now, decide_at };
            self.pass_note(env);
        }
    }

    pub fn has_left(&self) -> bool {
        matches!(self.own_note, OwnNote::Retained | OwnNote::Deposited)
    }

    /// Whether the member has given its note away, and so must promise nothing more.
    pub(super) fn is_sealed(&self) -> bool {
        matches!(self.own_note, OwnNote::Sent { .. } | OwnNote::Deposited)
    }

    /// Does what is due for a member that is leaving.
    pub(super) fn pass_note(&mut self, env: &mut impl Environment) {
        if let OwnNote::Offered { peers, decide_at, .. } = &self.own_note
            && (custody::can_recover_unaided(peers) || env.is_due(*decide_at))
        {
            let promise = self.promised().filter(|_| self.is_voter() && !self.is_leader());
            self.own_note = match custody::choose_keeper(peers).zip(promise) {
                Some(((keeper, boot), promise)) => {
                    tracing::info!("a peer is missing, so {} gets the note", self.peer(keeper));
                    let deposit = Custody::Deposit { boot, promise: Box::new(promise) };
                    OwnNote::Sent { keeper, deposit, repeat_at: env.now() }
                }
                None => OwnNote::Retained,
            };
        }
        let (due, receivers, message) = match &mut self.own_note {
            OwnNote::Offered { peers, ask_at, .. } => (ask_at, 0..peers.len(), Custody::WhoStays),
            OwnNote::Sent { keeper, deposit, repeat_at } => {
                (repeat_at, *keeper..*keeper + 1, deposit.clone())
            }
            _ => return,
        };
        if env.is_due(*due) {
            *due = env.now() + env.tuning().probe_interval;
            env.wake_by(*due);
            for peer in receivers {
                self.raft.send(self.peer(peer), Consensus::Custody(message.clone()), env);
            }
        }
    }

    /// Goes with each probe.
    pub(super) fn ask_for_note(&mut self, env: &mut impl Environment) {
        if matches!(self.own_note, OwnNote::Wanted) && self.is_recovering() {
            let (boot, start) = (env.boot(), self.log().vote.roster.start_of(self.member_index));
            for peer in 0..self.raft.members.len() - 1 {
                let request = Consensus::Custody(Custody::Want { boot, start });
                self.raft.send(self.peer(peer), request, env);
            }
        }
    }

    pub(super) fn receive_custody(
        &mut self,
        member_index: usize,
        message: Custody,
        env: &mut impl Environment,
    ) {
        let reply = match message {
            Custody::WhoStays if self.is_voter() => {
                Custody::Present { boot: env.boot(), stays: !self.retired }
            }
            Custody::Present { boot, stays } => {
                let peer = self.peer_number(member_index);
                if let OwnNote::Offered { peers, .. } = &mut self.own_note {
                    peers[peer] = Some(Presence { boot, stays });
                }
                return;
            }
            Custody::Deposit { boot, promise } if boot == env.boot() => {
                custody::keep(&mut self.kept_notes[member_index], member_index, *promise);
                Custody::Kept
            }
            Custody::Kept if self.is_sealed() => return self.own_note = OwnNote::Deposited,
            Custody::Want { boot, start } => {
                let slot = &mut self.kept_notes[member_index];
                let Some(promise) = custody::give_back(slot, member_index, (boot, start)) else {
                    return;
                };
                Custody::Return { boot, promise: Box::new(promise) }
            }
            Custody::Return { boot, promise } if boot == env.boot() => {
                return self.take_back(*promise, env);
            }
            Custody::WhoStays
            | Custody::Deposit { .. }
            | Custody::Kept
            | Custody::Return { .. } => {
                return;
            }
        };
        self.raft.send(self.raft.members[member_index], Consensus::Custody(reply), env);
    }

    /// Starts again as if the note had been on this machine, unless the member has begun to enrol.
    fn take_back(&mut self, promise: Promise, env: &mut impl Environment) {
        let me = self.member_index;
        if matches!(self.own_note, OwnNote::Wanted)
            && self.is_recovering()
            && promise.roster.start_of(me) == self.log().vote.roster.start_of(me)
        {
            tracing::info!("a peer has returned the note of its last process");
            env.counters().count(Event::NoteReturned);
            self.own_note = OwnNote::Here;
            self.recovery_round.start_again();
            self.recall(Some(promise), env);
            (self.round_started_at, self.next_probe) = (env.now(), env.now());
        }
    }
}

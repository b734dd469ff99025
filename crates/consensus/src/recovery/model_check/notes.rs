//! The [custody](crate::custody) of notes, as the search sees it.
//!
//! Any voter may hand its note to any peer, whoever is missing, and then takes no step but a restart.
//! The deposit stays in the network for ever. A request for the note and its answer are one step, at any
//! moment of a recovery. The keeper's decisions are made by the code that ships.

use lockstep_model::store::KeptNote;

use super::*;
use crate::custody;

/// One member's part. A search hands over one member's notes at most, so a keeper has one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Notes {
    pub is_sealed: bool,
    /// Every deposit that the member has sent, with its keeper and the keeper's boot.
    sent: Vec<(u8, u8, Promise)>,
    kept: Option<Arc<KeptNote>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum NoteStep {
    HandOver { keeper: u8 },
    Deliver { deposit: usize },
    TakeBack { keeper: u8 },
}

impl Search {
    pub(super) fn note_steps(&self, state: &State, id: u8, add: &mut impl FnMut(Step)) {
        let member = &state.members[usize::from(id)];
        let peers = || (0..self.members).zip(&state.members).filter(|&(peer, _)| peer != id);
        let may_hand_over = state.left.handovers > 0
            && member.status == Status::Voter
            && !member.notes.is_sealed
            && peers().all(|(_, peer)| !peer.notes.has_sent());
        let wants = member.status == Status::Recovering && member.recalled().is_none();
        for (keeper, peer) in peers() {
            if may_hand_over {
                add(Step::Note(NoteStep::HandOver { keeper }));
            }
            if wants && member.is_intact() && member.notes.has_sent() {
                peer.notes.kept.iter().for_each(|_| add(Step::Note(NoteStep::TakeBack { keeper })));
            }
        }
        (0..member.notes.sent.len())
            .for_each(|deposit| add(Step::Note(NoteStep::Deliver { deposit })));
    }

    /// Mirrors `group/hand_note.rs`.
    pub(super) fn take_note_step(&self, state: &mut State, id: u8, step: NoteStep) -> Option<()> {
        match step {
            NoteStep::HandOver { keeper } => {
                state.left.handovers -= 1;
                state.stop_leading(id);
                let (boot, member) = (state.member(keeper).boot, state.member(id));
                let promise = Search::promised(member)?;
                member.notes.sent.push((keeper, boot, promise));
                member.notes.is_sealed = self.without != Some(Without::Sealing);
            }
            NoteStep::Deliver { deposit } => {
                let (keeper, boot, promise) = state.member(id).notes.sent[deposit];
                let keeper = Some(state.member(keeper)).filter(|it| it.boot == boot)?;
                let mut slot = keeper.notes.kept.as_deref().copied();
                slot.take_if(|_| self.without == Some(Without::DepositOnce));
                custody::keep(&mut slot, id.into(), promise);
                keeper.notes.kept = slot.map(Arc::new);
            }
            NoteStep::TakeBack { keeper } => {
                let Member { boot, disk, .. } = *state.member(id);
                let asker = (boot.into(), real_roster(disk.roster).start_of(id.into()));
                let mut slot = state.member(keeper).notes.kept.as_deref().copied();
                let promise = custody::give_back(&mut slot, id.into(), asker)?;
                if self.without != Some(Without::ReturnOnce) {
                    state.member(keeper).notes.kept = slot.map(Arc::new);
                }
                self.judge(state, id, Some(promise));
            }
        }
        Some(())
    }

    /// The note that a member's process leaves on its machine.
    pub(super) fn own_note(&self, member: &Member) -> Option<Promise> {
        let is_gone = member.notes.is_sealed && self.without != Some(Without::RemovingTheNote);
        Search::promised(member).filter(|_| !is_gone)
    }
}

impl Notes {
    pub(super) fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    pub(super) fn restart(&mut self, keeps_memory: bool) {
        self.is_sealed = false;
        self.kept.take_if(|_| !keeps_memory);
    }
}

const HANDOVER: Budget =
    Budget { handovers: 1, restarts_after_handover: true, ..OLD_DISK_AND_CRASH };

#[test]
fn a_note_that_is_handed_over_must_be_final_and_serve_one_process() {
    assert_safe(3, HANDOVER);
    for without in
        [Without::Sealing, Without::RemovingTheNote, Without::DepositOnce, Without::ReturnOnce]
    {
        assert_broken(3, HANDOVER, without, NOTHING_LOST);
    }
}

#[test]
fn a_note_that_is_handed_over_serves_only_one_of_a_folder_and_its_copy() {
    let budget =
        Budget { handovers: 1, restarts_after_handover: true, moves_to_copies: true, ..TWO_MOVES };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::ReturnOnce, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn a_note_may_be_handed_over_twice_or_beside_a_fence_or_a_keepers_crash() {
    assert_safe(3, Budget { restarts_after_handover: false, ..HANDOVER });
    assert_safe(3, Budget { handovers: 2, ..HANDOVER });
    assert_safe(3, Budget { handovers: 1, ..OLD_DISK_AND_FENCE });
}

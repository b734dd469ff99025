//! Custody of the rollback guard's note: how an announced stop survives the loss of the machine's memory.
//!
//! A member that reboots beside a dead peer has to wait, because nothing shows that its disk is not
//! an old copy. A member that is *told* to stop can do better. It stops taking part, removes its note
//! from its own machine, and deposits the note with one peer, the *keeper*. Its next process takes the
//! note back, and judges its disk by that note exactly as by one that it had found on its machine.
//!
//! # A note is in one place at a time
//!
//! If two processes could resume from the same note, the second would take a copy of the disk from
//! the time of the note for current, and lose what the first has acknowledged. So:
//!
//! - The member's own note is gone before the deposit is sent.
//! - A deposit names one process of one keeper. The keeper takes only a note of a later start than
//!   the last that it took, so a repeated deposit changes nothing.
//! - The keeper returns a note to one process only. It records that in its own machine's memory first,
//!   where the notes that it keeps outlive its process.
//!
//! Losing a note is always safe. A note that is never fetched is like one left on a former machine,
//! and the member's next [enrolment](crate::trust) voids it. A note on a machine also names the replaced
//! machines that its writer knew of. A deposit need not, since that news travels ahead of every message.
//!
//! # When a member hands its note over
//!
//! A deposited note is out of reach while its keeper is down. So a member first asks who stays, and
//! keeps its note if those are enough to recover it from a reboot anyway. See [`choose_keeper`].

use lockstep_model::store::{KeptNote, Promise, Start};

/// What a voter has answered to a member that is about to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Presence {
    pub boot: u64,
    /// False if that voter is about to stop too.
    pub stays: bool,
}

/// Whether the peers that stay meet every majority, so that they can recover a member without its note.
pub fn can_recover_unaided(peers: &[Option<Presence>]) -> bool {
    peers.iter().flatten().filter(|peer| peer.stays).count() > peers.len() / 2
}

/// The number and the boot of the peer that should get the note, if any should. A group that has
/// already lost its majority is probably being shut down, and then the keeper would stop next.
pub fn choose_keeper(peers: &[Option<Presence>]) -> Option<(usize, u64)> {
    let has_majority = peers.iter().flatten().count() >= peers.len() / 2;
    let mut staying = peers.iter().enumerate().filter_map(|(number, peer)| {
        peer.filter(|peer| peer.stays).map(|peer| (number, peer.boot))
    });
    staying.next().filter(|_| has_majority && !can_recover_unaided(peers))
}

/// Takes a deposit from the member with this index, unless it or a later one has been taken before.
pub fn keep(slot: &mut Option<KeptNote>, member: usize, promise: Promise) {
    let start = |promise: Promise| promise.roster.start_of(member);
    if slot.is_none_or(|kept| start(kept.promise) < start(promise)) {
        *slot = Some(KeptNote { promise, returned_to: None });
    }
}

/// The note for the process `boot`, whose log last knew of `start`, unless another process has had it.
pub fn give_back(
    slot: &mut Option<KeptNote>,
    member: usize,
    (boot, start): (u64, Start),
) -> Option<Promise> {
    let kept = slot.as_mut().filter(|kept| kept.promise.roster.start_of(member) == start)?;
    (*kept.returned_to.get_or_insert(boot) == boot).then_some(kept.promise)
}

//! The [note](crate::rollback_guard) by which a sequencer begins a new era's logs without hearing from all its peers.
//!
//! The note says that the sequencer has promised nothing in that era. A sequencer may leave one if it knows what it has
//! promised in the era just before, from its peers or from its last note, or if `lockstep join` has just started it.
//!
//! The name may have moved to another machine with no command given, and each of the two may then leave such a note.
//! But the later machine had to enrol. So a founder's count of resumptions begins at a [`Seniority`] that grows with
//! its last enrolment, and the peers and the registrars find the earlier machine outdated.

use lockstep_model::{
    NodeId, Topology,
    store::{Enrolment, Promises},
};

/// A count of resumptions has room for the generation of an enrolment, for its raises, and for the starts that follow.
const RAISE_BITS: u32 = 10;
const START_BITS: u32 = 10;
/// One short of what is left, so that no count overflows.
const GENERATION_BITS: u32 = u32::BITS - RAISE_BITS - START_BITS - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seniority(u32);

impl Seniority {
    /// `None` if the sequencer does not know what it has promised.
    pub fn of(name: NodeId, promised: Promises) -> Option<Seniority> {
        Seniority::of_enrolment(promised.lane?.roster.enrolments[name.zone().index()])
    }

    /// `None` if the number is too large to be ordered. The sequencer then enrols with its peers.
    fn of_enrolment(enrolment: Enrolment) -> Option<Seniority> {
        let (generation, raises) = ((enrolment >> 32) as u32, enrolment as u32);
        (generation >> GENERATION_BITS == 0 && raises >> RAISE_BITS == 0)
            .then_some(Seniority(generation << RAISE_BITS | raises))
    }

    /// That in a founder's note on which no core has run yet.
    pub fn in_note(name: NodeId, topology: Topology, note: Promises) -> Option<Seniority> {
        let count = note.lane?.roster.resumptions[name.zone().index()];
        Some(Seniority(count >> START_BITS)).filter(|it| it.note(name, topology) == note)
    }

    /// The note for an era with this topology.
    pub fn note(self, name: NodeId, topology: Topology) -> Promises {
        let mut note = Promises::of_founder();
        let seat = topology.epoch_members().iter().position(|&it| it == name);
        let members = [(&mut note.lane, Some(name.zone().index())), (&mut note.epochs, seat)];
        for (promise, member) in members.into_iter().filter_map(|(log, it)| log.as_mut().zip(it)) {
            promise.roster.resumptions[member] = self.0 << START_BITS;
        }
        note
    }
}

#[test]
fn a_founder_that_enrolled_later_outdates_an_earlier_one_however_often_that_has_started() {
    let (name, topology) = ("seq-0-1".parse().unwrap(), Topology { partitions: 1, lanes: 1 });
    let note = |enrolment| Seniority::of_enrolment(enrolment).unwrap().note(name, topology);
    for pair in [0, 2, 1 << 32, (1 << 32) + 2, 9 << 32].windows(2) {
        let (mut earlier, later) = (note(pair[0]), note(pair[1]));
        assert_eq!(Seniority::in_note(name, topology, later), Seniority::of_enrolment(pair[1]));
        earlier.lane.as_mut().unwrap().roster.resumptions[1] += 1000;
        assert_eq!(Seniority::in_note(name, topology, earlier), None);
        assert!(earlier.lane.unwrap().roster.is_behind(&later.lane.unwrap().roster, 1));
    }
    assert_eq!(Seniority::of_enrolment(u64::MAX), None);
}

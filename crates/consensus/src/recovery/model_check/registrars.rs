//! The [registrars](crate::registrar) in the search.
//!
//! There are three. A member's exchange with two of them is one step, or with one of them under
//! [`Budget::splits_registrations`]. So are an emptied registrar's question to a voter and the answer.
//! Requests that no round waits for are left out, since they only add evidence.
//!
//! A search without [`Budget::has_registrars`] has one registrar that confirms everything and
//! remembers nothing, as if all were restored from backups at every moment. So those searches show
//! what holds without any help from registrars.

use super::*;

const REGISTRARS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Registrar {
    roster: SmallRoster,
    /// `None` if the record is complete. Otherwise, the set of voters that have told it their rosters.
    told_by: Option<u8>,
}

impl Budget {
    pub(super) fn registrars(self) -> Vec<Registrar> {
        vec![Registrar::default(); if self.has_registrars { REGISTRARS } else { 0 }]
    }
}

impl Search {
    pub(super) fn registrar_steps(&self, state: &State, id: u8, add: &mut impl FnMut(Step)) {
        let member = &state.members[usize::from(id)];
        if let Some(round) = member.round.as_ref().filter(|_| member.awaits_registrars()) {
            let is_early = self.without == Some(Without::PeersFirst) && round.recalled.is_some();
            let lacking =
                (0..round.registered.len()).filter(|&it| is_early && !round.registered[it]);
            for registrar in round.registrars_to_ask(member.status).chain(lacking) {
                add(Step::Register { registrar });
            }
        }
        for (registrar, it) in state.registrars.iter().enumerate() {
            if it.told_by.is_some() && member.status == Status::Voter {
                add(Step::TellRegistrar { registrar });
            }
            // No member takes this step, so it is listed only once.
            if id == 0 && state.left.empty_registrars > 0 && *it != Registrar::default() {
                add(Step::EmptyRegistrar { registrar });
            }
        }
    }

    pub(super) fn register(&self, state: &mut State, id: u8, first: usize) {
        let before = state.member(id).disk.roster;
        self.register_with(state, id, first);
        let member = state.member(id);
        let is_open = member.awaits_registrars() && !is_behind(before, member.disk.roster, id);
        if is_open && self.budget.has_registrars && !self.budget.splits_registrations {
            self.register_with(state, id, (first + 1) % REGISTRARS);
        }
    }

    /// Mirrors `Registrar::receive` and `Group::receive_from_registrar`.
    fn register_with(&self, state: &mut State, id: u8, registrar: usize) {
        let sent = state.member(id).disk.roster;
        if let Some(it) = state.registrars.get_mut(registrar) {
            if self.without != Some(Without::Registrars) {
                it.roster = merged(it.roster, sent);
            }
            let Registrar { roster, told_by } = *it;
            self.hear(state, id, id, roster);
            let abstains = told_by.is_some() && self.without != Some(Without::Abstention);
            if abstains || is_behind(sent, roster, id) {
                return;
            }
        }
        let round = Arc::make_mut(state.member(id).round.as_mut().expect("it is recovering"));
        if self.without == Some(Without::RegistrarMajority) {
            round.registered.fill(true);
        }
        let outcome = round.receive_registered(registrar, (round.boot, round.round));
        self.act_on(state, id, outcome);
    }
}

impl Member {
    fn awaits_registrars(&self) -> bool {
        let awaits = |it: &Arc<RecoveryRound>| {
            (it.recalled.is_some() || it.is_vouched_for()) && !it.is_registered()
        };
        self.round.as_ref().is_some_and(awaits)
    }
}

impl State {
    /// If no round remembers which of them it has asked, the registrars' order tells no states apart.
    pub(super) fn sort_registrars(&mut self) {
        if self.left.splits_registrations {
            return;
        }
        self.registrars.sort_unstable();
        for round in self.members.iter_mut().flat_map(|member| &mut member.round) {
            let is_registered = round.is_registered();
            if round.registered.contains(&!is_registered) {
                Arc::make_mut(round).registered.fill(is_registered);
            }
        }
    }

    pub(super) fn empty_registrar(&mut self, registrar: usize) {
        self.left.empty_registrars -= 1;
        self.registrars[registrar] = Registrar { told_by: Some(0), ..Registrar::default() };
    }

    pub(super) fn tell_registrar(&mut self, id: u8, registrar: usize) {
        let (roster, it) = (self.member(id).disk.roster, self.registrars[registrar]);
        let told_by = it.told_by.map(|voters| voters | 1 << id);
        self.registrars[registrar] = Registrar {
            roster: merged(it.roster, roster),
            told_by: told_by.filter(|voters| !self.is_majority(voters.count_ones() as usize)),
        };
    }

    pub(super) fn registered_rosters(&self) -> impl Iterator<Item = SmallRoster> {
        self.registrars.iter().map(|it| it.roster)
    }
}

/// The operator discards no folder, and vouches for the original of a copy that no peer but one has seen.
const UNSEEN_COPY: Budget = Budget { has_registrars: true, trusts: 1, ..TWO_MOVES };
const UNDER_ONE_GUARD: Budget = Budget { copies_in_place: true, ..UNSEEN_COPY };

#[test]
fn registrars_outdate_an_original_whose_copy_has_enrolled_without_a_peer() {
    let budget = Budget { moves_to_copies: true, ..UNSEEN_COPY };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::Registrars, NOTHING_LOST);
    assert_broken(3, budget, Without::RegistrarMajority, NOTHING_LOST);
}

#[test]
fn registrars_outdate_an_original_whose_copy_has_resumed_without_a_peer() {
    assert_safe(3, UNDER_ONE_GUARD);
    assert_broken(3, UNDER_ONE_GUARD, Without::Registrars, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn an_emptied_registrar_must_abstain_until_most_voters_have_told_it_their_rosters() {
    let budget = Budget { empty_registrars: 1, ..UNDER_ONE_GUARD };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::Abstention, NOTHING_LOST);
    assert_broken(3, budget, Without::PeersFirst, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn registrars_outdate_an_original_whatever_word_is_given() {
    let copies = Budget { moves_to_copies: true, ..UNDER_ONE_GUARD };
    for budget in [
        Budget { trusts: 2, ..copies },
        Budget { recovers: 1, ..copies },
        Budget { trusts: 0, disks_never_restored: true, ..copies },
        Budget { empty_registrars: 1, ..copies },
        Budget { splits_registrations: true, ..copies },
    ] {
        assert_safe(3, budget);
    }
}

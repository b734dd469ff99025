//! A model check: an exhaustive search for a way to lose an acknowledged entry, within a bound.
//!
//! The search starts from a healthy group with one committed entry, and tries every order of
//! proposals, elections, syncs, restarts and deliveries. A restart may find the member's own disk,
//! a copy of the disk from any earlier moment, an empty disk or, in a lane, its own disk without any
//! number of its last entries. An operator may give a name to an
//! empty folder or to any folder that it has had, and may use each of the overrides in
//! [`crate::trust`], whenever what that override asks them to confirm is true. A name may also move
//! with no command at all: to an empty folder, to a copy of its folder, or back to a folder that it
//! left, with or without the rollback guard of that time. In every state the search checks that:
//!
//! - no term has had two leaders, and
//! - every leader holds all the entries that a leader of an earlier term acknowledged.
//!
//! # What is real
//!
//! Every decision in [`crate::recovery`] is made by the code that ships: [`RecoveryRound`],
//! [`Status`], [`OwnLog`] and [`Provenance`]. That code has no switches for tests. A safeguard is
//! removed by misusing the code from outside, as [`Without`] describes.
//!
//! # What is abstracted
//!
//! - **Raft** is rewritten here, with the few lines of `group/rejoin.rs` that apply a bound to it.
//!   An entry is only its term, and an append carries any prefix of the leader's log. There are no
//!   pre-votes and no timers, since both only forbid steps: any voter may campaign at any moment.
//! - **Raft's messages** stay in the network for ever, so each may arrive late, twice or never, and
//!   after its sender has restarted. An acknowledgement counts as soon as it is sent, which is the
//!   worst case, and a leader never discards an acknowledgement.
//! - **Rosters** travel with probes, responses and votes, and with appends as of their leader's
//!   election. Real messages spread them sooner.
//! - **A probe and its response** are one step, at any moment of the round. A late response is thus
//!   modelled as a member that is slow to ask its next peer. Responses to earlier rounds, which the
//!   nonce rejects, are not generated.
//! - **Only a leader has unsynced entries.** Any other member sends nothing until its write has
//!   synced, so a crash before the sync looks like a lost message.
//! - **A [learner](crate::learner)** hears every report at once, never forgets one, and outlives
//!   every member. A living leader may endorse a follower at any moment.
//! - **A replaced process stops at once,** which is how fencing makes it look to the others.
//!   `lockstep replace` never waits, as with `--accept-data-loss`.
//! - **Registrars** are described in `model_check/registrars.rs`, and **notes that are handed over** in
//!   `model_check/notes.rs`.
//! - **`lockstep recover`** asks the members in one step, and looks for no proof of an old disk.
//! - **The epoch log's fence of a lane** is one step, and enrols nobody. Epochs cover each entry as
//!   soon as it is committed.
//!
//! Not covered: trimming and snapshots, a group's first election, and liveness.
//! The simulator covers those, but not exhaustively.
//!
//! Each test gives its bound as a [`Budget`]. The larger bounds, and the group of five, are ignored
//! by default. `make model-check` runs them.

mod notes;
mod registrars;

use std::sync::Arc;

use lockstep_model::{
    Incarnation,
    store::{Promise, Vote},
};
use registrars::Registrar;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;
use crate::{LogEvidence, Provenance, trust};

const ONE_LEADER: &str = "no term has two leaders";
const NOTHING_LOST: &str = "no acknowledged entry is lost or replaced";
/// Without a state like this, the search would have passed only because nothing happened.
const RECOVERS: &str = "a member that lost data votes again, and a new leader commits";

const MAX_MEMBERS: usize = 5;
const MAX_ENTRIES: usize = 7;

/// A term in one byte, to keep states small: four bits of generation and four of count.
type Term = u8;

fn real_term(term: Term) -> u64 {
    first_term_of(u32::from(term >> 4)) + u64::from(term & 15)
}

fn small_term(term: u64) -> Term {
    (generation_of(term) << 4 | term as u32).try_into().expect("the bounds keep terms small")
}

/// The term of each entry, followed by zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([Term; MAX_ENTRIES]);

impl Log {
    fn len(self) -> u8 {
        self.0.iter().take_while(|&&term| term != 0).count() as u8
    }

    fn with(mut self, term: Term) -> Log {
        self.0[usize::from(self.len())] = term;
        self
    }

    fn prefix(mut self, len: u8) -> Log {
        self.0[usize::from(len)..].fill(0);
        self
    }

    fn holds(self, prefix: Log) -> bool {
        self.prefix(prefix.len()) == prefix
    }

    fn rank(self) -> Rank {
        match self.len() {
            0 => EMPTY,
            len => (real_term(self.0[usize::from(len - 1)]), len.into()),
        }
    }
}

/// A [`Roster`] with one byte for each member: three bits of resumptions and five of enrolment.
type SmallRoster = [u8; MAX_MEMBERS];

fn real_roster(roster: SmallRoster) -> Roster {
    Roster {
        enrolments: roster.map(|it| u64::from(it & 31)),
        resumptions: roster.map(|it| u32::from(it >> 5)),
    }
}

fn small_roster(roster: Roster) -> SmallRoster {
    std::array::from_fn(|it| (roster.resumptions[it] as u8) << 5 | roster.enrolments[it] as u8)
}

fn merged(one: SmallRoster, other: SmallRoster) -> SmallRoster {
    small_roster(real_roster(one).merged(real_roster(other)))
}

fn is_behind(one: SmallRoster, other: SmallRoster, member: u8) -> bool {
    real_roster(one).is_behind(&real_roster(other), member.into())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: Term,
    vote: Option<u8>,
    /// The number of the incarnation for which the log is intact.
    intact_for: Option<u8>,
    roster: SmallRoster,
    enrolled_as: u8,
    is_outdated: bool,
    log: Log,
    /// Whether the name has taken part on another disk since this one was intact. Only the operator
    /// knows this.
    is_passed_over: bool,
    /// Whether the run that last wrote this disk has gone on with another, under its rollback guard.
    /// Without registrars, the operator does not vouch for this one until every peer has heard from that one.
    is_backup: bool,
}

impl Disk {
    fn marks(&self) -> Vote {
        Vote {
            term: real_term(self.term),
            member: 0,
            intact_for: self.intact_for.map(real_incarnation),
            roster: real_roster(self.roster),
            enrolled_as: self.enrolled_as.into(),
            is_outdated: self.is_outdated,
        }
    }

    fn mark(&mut self, vote: Vote) {
        self.intact_for = vote.intact_for.map(|it| it.number as u8);
        (self.roster, self.is_outdated) = (small_roster(vote.roster), vote.is_outdated);
        self.enrolled_as = vote.enrolled_as as u8;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate,
    /// The leader's log in memory is in its [`Leadership`], and may be ahead of its disk.
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    disk: Disk,
    /// The copy of the disk that will be restored, if this member is to suffer that.
    copy: Option<Disk>,
    /// The folders of the machines that have had this name, and do not have it now. Each has the
    /// rollback guard that its machine was left with.
    former: Vec<(Disk, Option<Promise>)>,
    incarnation: u8,
    boot: u8,
    /// The flag that the process was started with, while it may yet have to judge its log again.
    flag: Option<Flag>,
    /// Whether the name has enrolled without a silent peer, while it had another folder.
    has_skipped_a_peer: bool,
    role: Role,
    /// The term whose leader has echoed the member's present nonce.
    endorsed_in: Option<Term>,
    status: Status,
    round: Option<Arc<RecoveryRound>>,
    notes: notes::Notes,
}

impl Member {
    fn is_intact(&self) -> bool {
        self.disk.intact_for == Some(self.incarnation)
    }

    fn recalled(&self) -> Option<RecoveryBound> {
        self.round.as_ref()?.recalled()
    }

    /// Mirrors `Group::vouch`.
    fn vouch(&mut self, bound: RecoveryBound) {
        if self.status != Status::Voter {
            Arc::make_mut(self.round.as_mut().expect("the member is recovering")).vouch(bound);
        }
    }
}

fn real_incarnation(number: u8) -> Incarnation {
    Incarnation { number: number.into(), lot: 0 }
}

/// A term that has had a leader. It stands for all of that leader's appends, and their answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Leadership {
    term: Term,
    leader: u8,
    log: [Term; MAX_ENTRIES],
    roster: SmallRoster,
    /// By member: how many entries the member has acknowledged, while the leader still leads.
    acknowledged: [u8; MAX_MEMBERS],
    /// By member: how many entries the member has reported to a learner.
    reported: [u8; MAX_MEMBERS],
    /// How many entries the leader or a learner has committed, which a client may have been told.
    committed: u8,
}

/// A request for votes, and the set of members that have granted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ballot {
    term: Term,
    candidate: u8,
    log: [Term; MAX_ENTRIES],
    roster: SmallRoster,
    voters: u8,
    /// All that the voters' rosters say, and what each voter's says of the voter.
    heard: SmallRoster,
    voted_as: SmallRoster,
}

/// How often each thing may still happen, and which kinds of step are searched at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    proposals: u8,
    campaigns: u8,
    /// Restarts on the member's own disk.
    crashes: u8,
    old_disks: u8,
    empty_disks: u8,
    /// Whether the group is a lane. Its members may lose their tails, and the epoch log fences it.
    is_lane: bool,
    lost_tails: u8,
    fences: u8,
    /// Stops at which a member hands its note to a peer.
    handovers: u8,
    /// Whether only a member that has handed its note over may restart.
    restarts_after_handover: bool,
    replacements: u8,
    /// Moves of a name without `lockstep replace`.
    moves: u8,
    /// Whether a name may move to a copy of its folder.
    moves_to_copies: bool,
    /// Whether a copy may take the folder's place, under the same rollback guard.
    copies_in_place: bool,
    /// Uses of `lockstep recover`, `--trust-disk` and `--adopt-log`. Like the setting, the first two
    /// are safe only in a search without old disks.
    recovers: u8,
    trusts: u8,
    adoptions: u8,
    disks_never_restored: bool,
    /// Whether a member that is catching up goes on probing for a lower floor, as a real member
    /// does. This multiplies the states, so only some searches include it.
    lowers_floors: bool,
    /// Whether an append may stop short of the leader's own term, as it does when it is large.
    splits_appends: bool,
    /// Whether a campaign may begin while restarts are still to come.
    campaigns_early: bool,
    /// Whether a recovering member's first peer, which is the leader if it can be, never responds.
    silences_a_peer: bool,
    /// Whether members report to a learner.
    has_learner: bool,
    /// Whether registrars remember the starts. The operator then keeps every folder.
    has_registrars: bool,
    empty_registrars: u8,
    /// Whether a member asks one registrar in a step, and not a majority.
    splits_registrations: bool,
}

impl Budget {
    /// How often a member may still lose data.
    fn losses(self) -> u8 {
        self.old_disks + self.empty_disks + self.lost_tails + self.replacements + self.moves
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: Vec<Member>,
    /// Both are sorted, so that the order in which they arose does not tell states apart.
    leaderships: Vec<Leadership>,
    ballots: Vec<Ballot>,
    registrars: Vec<Registrar>,
    /// The first term after the epoch log's last fence. No client is told of what earlier terms commit.
    fenced_below: Term,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Propose,
    Sync,
    ReceiveAppend {
        term: Term,
        entries: u8,
    },
    BeEndorsed,
    Report,
    Campaign,
    ReceiveVoteRequest {
        ballot: usize,
    },
    Win,
    CopyDisk,
    Note(notes::NoteStep),
    Restart {
        found: FoundDisk,
        keeps_guard: bool,
        flag: Option<Flag>,
    },
    /// `lockstep recover`, which cannot reach the member that takes this step.
    RecoverTheOthers,
    /// Any message, for the sake of its roster.
    Tell {
        peer: u8,
    },
    Probe {
        peer: u8,
    },
    TimeOutRound {
        may_fence: bool,
    },
    BeFencedByEpochLog,
    Register {
        registrar: usize,
    },
    TellRegistrar {
        registrar: usize,
    },
    EmptyRegistrar {
        registrar: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum FoundDisk {
    Current,
    Old,
    Empty,
    WithoutTail {
        kept: u8,
    },
    /// `lockstep replace`, on a new machine, on the same one, or on a former one.
    ReplacedByEmpty,
    ReplacedInPlace,
    ReplacedByFormer(usize),
    /// `lockstep node` on another machine, and later on the one that it left.
    MovedToEmpty,
    MovedToCopy,
    MovedBack(usize),
    CopiedInPlace,
    /// A former folder under the present machine's rollback guard, as when a volume mounts again.
    RemountedFormer(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Flag {
    TrustDisk,
    AdoptLog,
}

/// A safeguard to take away.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    /// A restarted member is a voter at once, as in plain Raft.
    Recovery,
    /// A member takes the floor from its bound, but ignores the term.
    TermBound,
    /// A member that has lost its data responds that its log is intact.
    IntactFlag,
    /// A lane's member takes its tail for granted, as the epoch log's does.
    Doubt,
    /// The first round's responses are played again as the second round's.
    SecondRound,
    /// A peer responds to a fence with the new term, but stays in its old term.
    Fence,
    /// A log stays intact when its name is claimed again.
    Incarnations,
    /// An operator adopts a log although another machine has taken part since.
    TrueAdoption,
    /// A follower stays endorsed when it responds to a probe.
    NewNonce,
    /// A member that recovers keeps the enrolment that it had.
    Enrolment,
    /// A member raises its enrolment only once.
    SecondRaise,
    /// A member that goes on with its last run does not count that.
    Resumptions,
    /// A registrar confirms a start, and forgets it.
    Registrars,
    /// One registrar passes for a majority.
    RegistrarMajority,
    /// An emptied registrar counts at once.
    Abstention,
    /// A member asks the registrars before any peer has stored its start.
    PeersFirst,
    /// A member goes on after it has handed its note over.
    Sealing,
    /// A member that hands its note over also leaves it on its machine.
    RemovingTheNote,
    /// A keeper takes a repeated deposit for a new one.
    DepositOnce,
    /// A keeper returns a note to every process that asks.
    ReturnOnce,
}

impl Without {
    /// Enrolment also stops the losses that these searches find without their own safeguard.
    fn skips_enrolment(self) -> bool {
        matches!(self, Without::Enrolment | Without::Incarnations | Without::NewNonce)
    }
}

#[derive(Clone, Copy)]
struct Search {
    members: u8,
    budget: Budget,
    without: Option<Without>,
}

impl State {
    fn member(&mut self, id: u8) -> &mut Member {
        &mut self.members[usize::from(id)]
    }

    /// The record of the term that this member leads, if it leads.
    fn leadership(&mut self, id: u8) -> Option<&mut Leadership> {
        let Member { role, disk, .. } = *self.member(id);
        let is_own = |it: &&mut Leadership| (it.term, it.leader) == (disk.term, id);
        self.leaderships.iter_mut().find(is_own).filter(|_| role == Role::Leader)
    }

    fn is_majority(&self, count: usize) -> bool {
        count > self.members.len() / 2
    }

    fn sync(&mut self, id: u8) {
        if let Some(&mut Leadership { term, log, .. }) = self.leadership(id) {
            self.member(id).disk.log = Log(log);
            self.acknowledge(id, term, Log(log).len());
        }
    }

    /// Counts an acknowledgement. As in Raft, a leader commits only entries of its own term.
    fn acknowledge(&mut self, id: u8, term: Term, entries: u8) {
        let (size, is_fenced) = (self.members.len(), term < self.fenced_below);
        let roster = self.member(id).disk.roster;
        for leader in 0..size as u8 {
            if is_behind(roster, self.member(leader).disk.roster, id) {
                continue;
            }
            let Some(it) = self.leadership(leader).filter(|it| it.term == term) else { continue };
            it.acknowledged[usize::from(id)] = it.acknowledged[usize::from(id)].max(entries);
            let holders = it.acknowledged.iter().filter(|&&held| held >= entries).count();
            if holders > size / 2 && it.log[usize::from(entries - 1)] == term && !is_fenced {
                it.committed = it.committed.max(entries);
            }
        }
    }

    /// Mirrors `Group::reportable` and `Learner::hear`.
    fn report(&mut self, id: u8) -> Option<()> {
        let (size, Member { disk, role, endorsed_in, .. }) =
            (self.members.len(), self.member(id).clone());
        let may_report = role == Role::Leader || endorsed_in == Some(disk.term);
        let is_current =
            disk.log.rank().0 == real_term(disk.term) && disk.term >= self.fenced_below;
        let it = self.leaderships.iter_mut().find(|it| it.term == disk.term)?;
        (may_report && is_current).then(|| {
            it.reported[usize::from(id)] = it.reported[usize::from(id)].max(disk.log.len());
            let mut sorted = it.reported;
            sorted.sort_unstable_by(|a, b| b.cmp(a));
            it.committed = it.committed.max(sorted[size / 2]);
        })
    }

    fn stop_leading(&mut self, id: u8) {
        if let Some(leadership) = self.leadership(id) {
            leadership.acknowledged = [0; MAX_MEMBERS];
        }
        self.member(id).role = Role::Follower;
    }

    fn enter_term(&mut self, id: u8, term: Term) {
        if term > self.member(id).disk.term {
            self.sync(id);
            self.stop_leading(id);
            let disk = &mut self.member(id).disk;
            (disk.term, disk.vote) = (term, None);
        }
    }

    fn receive_append(&mut self, id: u8, term: Term, entries: Log) {
        self.enter_term(id, term);
        let member = self.member(id);
        member.role = Role::Follower;
        if !member.disk.log.holds(entries) {
            member.disk.log = entries;
        }
        self.acknowledge(id, term, entries.len());
    }

    fn receive_vote_request(&mut self, id: u8, ballot: usize) {
        let Ballot { term, candidate, log, .. } = self.ballots[ballot];
        self.enter_term(id, term);
        let disk = &mut self.member(id).disk;
        let is_free = disk.vote.is_none_or(|vote| vote == candidate);
        if is_free && Log(log).rank() >= disk.log.rank() {
            disk.vote = Some(candidate);
            let (roster, ballot) = (disk.roster, &mut self.ballots[ballot]);
            ballot.voters |= 1 << id;
            ballot.heard = merged(ballot.heard, roster);
            ballot.voted_as[usize::from(id)] = roster[usize::from(id)];
        }
    }

    /// A vote that was meant for the candidate's previous life counts too.
    fn has_won(&self, id: u8) -> bool {
        let known = self.roster_after_votes(id);
        let counts = |voter: u8, it: &Ballot| {
            it.voters & 1 << voter != 0 && !is_behind(it.voted_as, known, voter)
        };
        let voters = (0..self.members.len() as u8)
            .filter(|&voter| voter == id || self.ballots_of(id).any(|it| counts(voter, it)));
        self.is_majority(voters.count())
    }

    fn ballots_of(&self, id: u8) -> impl Iterator<Item = &Ballot> {
        let term = self.members[usize::from(id)].disk.term;
        self.ballots.iter().filter(move |it| (it.term, it.candidate) == (term, id))
    }

    fn roster_after_votes(&self, id: u8) -> SmallRoster {
        let own = self.members[usize::from(id)].disk.roster;
        self.ballots_of(id).fold(own, |known, it| merged(known, it.heard))
    }

    /// Whether any disk or message knows of a later enrolment of this member than the member does.
    fn can_overtake(&self, id: u8) -> bool {
        let disks = self.members.iter().flat_map(|member| {
            member.former.iter().map(|(folder, _)| folder).chain(&member.copy).chain([&member.disk])
        });
        let ballots = self.ballots.iter().flat_map(|it| [it.roster, it.heard]);
        let sent = self.leaderships.iter().map(|it| it.roster).chain(ballots);
        let own = self.members[usize::from(id)].disk.roster;
        disks
            .map(|disk| disk.roster)
            .chain(sent)
            .chain(self.registered_rosters())
            .any(|other| is_behind(own, other, id))
    }

    fn has_one_leader_a_term(&self) -> bool {
        self.leaderships.windows(2).all(|pair| pair[0].term != pair[1].term)
    }

    fn has_lost_nothing(&self) -> bool {
        self.leaderships.iter().all(|earlier| {
            let committed = Log(earlier.log).prefix(earlier.committed);
            let mut later = self.leaderships.iter().filter(|it| it.term > earlier.term);
            later.all(|later| Log(later.log).holds(committed))
        })
    }

    fn has_recovered(&self) -> bool {
        let all_vote = self.members.iter().all(|member| member.status == Status::Voter);
        let new_leader_committed = self.leaderships[1..].iter().any(|it| it.committed > 0);
        all_vote && new_leader_committed && self.left.losses() == 0
    }
}

impl Search {
    /// Mirrors `Group::promised`.
    fn promised(member: &Member) -> Option<Promise> {
        let Disk { term, log, .. } = member.disk;
        Some(Promise {
            bound: member.status.promised(real_term(term), log.rank(), member.recalled())?,
            durable: member.is_intact().then(|| log.rank()),
            roster: real_roster(member.disk.roster),
        })
    }

    /// Returns the rollback guard that goes with the disk, unless its machine has rebooted.
    fn change_disk(&self, state: &mut State, id: u8, found: FoundDisk) -> Option<Promise> {
        use FoundDisk::*;
        let (member, left) = (&mut state.members[usize::from(id)], &mut state.left);
        // A guard stays with its machine, where the next process overwrites it.
        let leaves_guard = left.moves > 0 && !matches!(found, RemountedFormer(_) | CopiedInPlace);
        let abandoned = (member.disk, self.own_note(member).filter(|_| leaves_guard));
        let mut guard = self.own_note(member);
        let (count, disk) = match found {
            Current => (&mut left.crashes, member.disk),
            Old => (&mut left.old_disks, member.copy.take().expect("there is a copy")),
            Empty => (&mut left.empty_disks, Disk::default()),
            WithoutTail { kept } => {
                (&mut left.lost_tails, Disk { log: member.disk.log.prefix(kept), ..member.disk })
            }
            ReplacedByEmpty => (&mut left.replacements, Disk::default()),
            ReplacedInPlace => (&mut left.replacements, member.disk),
            ReplacedByFormer(at) => (&mut left.replacements, member.former.remove(at).0),
            MovedToEmpty => (&mut left.moves, Disk::default()),
            MovedToCopy | CopiedInPlace => (&mut left.moves, member.disk),
            MovedBack(at) => {
                let disk;
                (disk, guard) = member.former.remove(at);
                (&mut left.moves, disk)
            }
            RemountedFormer(at) => (&mut left.moves, member.former.remove(at).0),
        };
        *count -= 1;
        member.disk = disk;
        if !matches!(found, Current | Old | Empty | WithoutTail { .. } | ReplacedInPlace) {
            member.former.push(abandoned);
        }
        let is_claim = matches!(found, ReplacedByEmpty | ReplacedInPlace | ReplacedByFormer(_));
        member.incarnation += u8::from(is_claim && self.without != Some(Without::Incarnations));
        if left.replacements + left.moves == 0 {
            // No name can return to these any more, so they need not tell states apart.
            for member in &mut state.members {
                (member.former, member.has_skipped_a_peer) = (Vec::new(), false);
            }
        }
        guard
    }

    /// Mirrors `Group::new` and `Group::recall`.
    fn start(&self, state: &mut State, id: u8, guard: Option<Promise>, flag: Option<Flag>) {
        state.left.trusts -= u8::from(flag == Some(Flag::TrustDisk));
        state.left.adoptions -= u8::from(flag == Some(Flag::AdoptLog));
        let member = state.member(id);
        (member.boot, member.flag) = (member.boot + 1, flag);
        self.judge(state, id, guard);
        let has_resumed = state.member(id).recalled().is_some();
        let Member { disk, former, .. } = state.member(id);
        if has_resumed && !self.budget.has_registrars {
            let twins = former.iter_mut().filter(|(it, _)| it.enrolled_as == disk.enrolled_as);
            twins.for_each(|(twin, _)| twin.is_backup = twin.intact_for.is_some());
        }
    }

    fn provenance(&self, member: &Member) -> Provenance {
        Provenance {
            incarnation: real_incarnation(member.incarnation),
            disks_never_restored: self.budget.disks_never_restored,
            trust_disk: member.flag == Some(Flag::TrustDisk),
            adopt_log: member.flag == Some(Flag::AdoptLog),
            may_lose_tail: self.budget.is_lane && self.without != Some(Without::Doubt),
        }
    }

    /// Begins to recover, with what the member can tell without its peers.
    fn judge(&self, state: &mut State, id: u8, guard: Option<Promise>) {
        let member = state.member(id);
        member.endorsed_in = None;
        let peers = usize::from(self.members - 1);
        let registrars = self.budget.registrars().len().max(1);
        member.round = Some(Arc::new(RecoveryRound::new(member.boot.into(), peers, registrars)));
        if self.without == Some(Without::Recovery) {
            member.status = Status::Voter;
            return;
        }
        member.status = Status::Recovering;
        let (vote, last) = (member.disk.marks(), member.disk.log.rank());
        let mut verdict = self.provenance(member).judge(id.into(), vote, last, guard);
        if self.without == Some(Without::Resumptions) {
            verdict.vote.roster.resumptions = vote.roster.resumptions;
        }
        member.disk.mark(verdict.vote);
        if let Some(bound) = verdict.vouched {
            member.vouch(bound);
        }
        if let Some((bound, round)) = verdict.recalled.zip(member.round.as_mut()) {
            Arc::make_mut(round).recall(bound);
        }
    }

    /// Mirrors `Group::hear_roster`. Returns whether the sender's own enrolment is its latest.
    fn hear(&self, state: &mut State, id: u8, from: u8, heard: SmallRoster) -> bool {
        let disk = &mut state.member(id).disk;
        let (before, roster) = (disk.roster, merged(disk.roster, heard));
        disk.mark(trust::hearing(id.into(), disk.marks(), real_roster(heard)));
        for other in (0..self.members).filter(|&other| is_behind(before, roster, other)) {
            if other == id {
                state.sync(id);
                state.stop_leading(id);
                self.judge(state, id, None);
            } else if let Some(round) = &mut state.member(id).round {
                Arc::make_mut(round).discount(usize::from(other - u8::from(other > id)));
            }
        }
        !is_behind(heard, roster, from)
    }

    /// Whether a Raft message with this roster reaches the library.
    fn admits(&self, state: &mut State, id: u8, from: u8, heard: SmallRoster) -> bool {
        self.hear(state, id, from, heard) && state.member(id).status != Status::Recovering
    }

    /// Mirrors `lockstep_sequencer::recovery::judge` and `Sequencer::vouch`.
    fn recover(&self, state: &mut State, absent: u8) -> Option<()> {
        state.left.recovers -= 1;
        let answered = (0..self.members).filter(|&id| id != absent);
        answered.clone().all(|id| !state.member(id).disk.is_backup).then_some(())?;
        let term = answered.clone().map(|id| real_term(state.member(id).disk.term)).max()?;
        let rosters = answered.clone().map(|id| real_roster(state.member(id).disk.roster));
        let roster = rosters.reduce(Roster::merged)?;
        let is_trusted = |&id: &u8| {
            let member = &state.members[usize::from(id)];
            let vote = member.disk.marks();
            let intact = self.provenance(member).is_trusted(vote);
            let evidence = LogEvidence { intact, roster: vote.roster, ..LogEvidence::default() };
            evidence.beside(&roster, id.into()).intact
        };
        let intact: Vec<u8> = answered.filter(is_trusted).collect();
        let floor = intact.iter().map(|&id| state.member(id).disk.log.rank()).max()?;
        state.is_majority(intact.len()).then(|| {
            let bound = RecoveryBound { term, floor };
            for id in intact {
                match state.member(id).status {
                    Status::Recovering => state.member(id).vouch(bound),
                    // It has enrolled, so the round that it would wait for changes nothing.
                    _ => self.accept(state, id, bound),
                }
            }
        })
    }

    /// Whether the operator has discarded this former folder. Without registrars, that is owed once the name has taken
    /// part elsewhere on an operator's word, without a peer that still knows nothing of it.
    fn is_discarded(&self, state: &State, id: u8, folder: Disk) -> bool {
        let knows_better = |member: &Member| is_behind(folder.roster, member.disk.roster, id);
        state.members[usize::from(id)].has_skipped_a_peer
            && folder.is_passed_over
            && !state.members.iter().all(knows_better)
            && !self.budget.has_registrars
    }

    /// Each way in which the member may be started again, with each flag that would be truthful.
    fn restarts_of(&self, state: &State, id: u8, add: &mut impl FnMut(Step)) {
        let (member, left) = (&state.members[usize::from(id)], state.left);
        if left.restarts_after_handover && !member.notes.has_sent() {
            return;
        }
        let mut restart = |found, disk: Disk, guards: &[bool]| {
            if disk.is_backup && left.disks_never_restored {
                return;
            }
            // The operator vouches for any disk that has a mark, and is not a backup.
            let may_trust = left.trusts > 0 && disk.intact_for.is_some() && !disk.is_backup;
            let may_adopt = left.adoptions > 0
                && (!disk.is_passed_over || self.without == Some(Without::TrueAdoption));
            let flags = [
                (None, true),
                (Some(Flag::TrustDisk), may_trust),
                (Some(Flag::AdoptLog), may_adopt),
            ];
            for (flag, _) in flags.into_iter().filter(|&(_, is_allowed)| is_allowed) {
                guards
                    .iter()
                    .for_each(|&keeps_guard| add(Step::Restart { found, keeps_guard, flag }));
            }
        };
        if left.crashes > 0 {
            restart(FoundDisk::Current, member.disk, &[false, true]);
        }
        if let Some(copy) = member.copy {
            restart(FoundDisk::Old, copy, &[false, true]);
        }
        if left.empty_disks > 0 {
            restart(FoundDisk::Empty, Disk::default(), &[false]);
        }
        for kept in (0..member.disk.log.len()).filter(|_| left.lost_tails > 0) {
            restart(FoundDisk::WithoutTail { kept }, member.disk, &[false, true]);
        }
        if left.replacements > 0 {
            restart(FoundDisk::ReplacedByEmpty, Disk::default(), &[false]);
            restart(FoundDisk::ReplacedInPlace, member.disk, &[false]);
            for (at, &(folder, _)) in member.former.iter().enumerate() {
                restart(FoundDisk::ReplacedByFormer(at), folder, &[false]);
            }
        }
        // A move that is never undone is only a crash or an empty disk.
        if left.moves > 1 {
            restart(FoundDisk::MovedToEmpty, Disk::default(), &[false]);
        }
        if left.moves > 1 && left.moves_to_copies {
            restart(FoundDisk::MovedToCopy, member.disk, &[false]);
        }
        if left.moves > 1 && left.copies_in_place {
            restart(FoundDisk::CopiedInPlace, member.disk, &[true]);
        }
        for (at, &(folder, _)) in member.former.iter().enumerate().filter(|_| left.moves > 0) {
            if !self.is_discarded(state, id, folder) {
                restart(FoundDisk::MovedBack(at), folder, &[false, true]);
                restart(FoundDisk::RemountedFormer(at), folder, &[true]);
            }
        }
    }

    /// Mirrors `Group::accept`.
    fn accept(&self, state: &mut State, id: u8, bound: RecoveryBound) {
        let disk = &mut state.member(id).disk;
        disk.mark(trust::enrolled(id.into(), disk.marks()));
        if state.member(id).status == Status::Recovering && self.without != Some(Without::TermBound)
        {
            state.enter_term(id, small_term(bound.term));
            state.member(id).disk.vote.get_or_insert(id);
        }
        state.member(id).status = state.member(id).status.with_floor(bound.floor);
    }

    /// Mirrors `Lane::observe`, for an epoch that grants this member a fence.
    fn fence_by_epoch_log(&self, state: &mut State, id: u8) {
        state.left.fences -= 1;
        let term = first_term_of(generation_of(real_term(state.fenced_below)) + 1);
        state.fenced_below = small_term(term);
        let cuts = state.leaderships.iter().map(|it| Log(it.log).prefix(it.committed).rank());
        let floor = cuts.max().expect("there has been a leader");
        state.enter_term(id, state.fenced_below);
        self.accept(state, id, RecoveryBound { term, floor });
    }

    /// Mirrors `Group::answer_probe`.
    fn answer_probe(&self, state: &mut State, id: u8, fence: Option<u64>) -> RecoveryResponse {
        let fence = fence.unwrap_or(0);
        if self.without != Some(Without::Fence) {
            state.enter_term(id, small_term(fence));
        }
        state.sync(id);
        state.member(id).endorsed_in.take_if(|_| self.without != Some(Without::NewNonce));
        let member @ &mut Member { disk, boot, status, .. } = state.member(id);
        RecoveryResponse {
            boot: boot.into(),
            term: real_term(disk.term).max(fence),
            last: disk.log.rank(),
            voter: status == Status::Voter,
            intact: member.is_intact() || self.without == Some(Without::IntactFlag),
            doubts_tail: status != Status::Voter
                && self.provenance(member).doubts_tail(disk.marks()),
        }
    }

    /// Mirrors `Group::receive_recovery_response`.
    fn probe(&self, state: &mut State, id: u8, peer: u8) {
        let fence = state.member(id).round.as_ref().expect("the member is recovering").fence;
        let sent = state.member(id).disk.roster;
        self.hear(state, peer, id, sent);
        let mut response = self.answer_probe(state, peer, fence);
        let roster = state.member(peer).disk.roster;
        response.voter &= self.hear(state, id, peer, roster);
        if is_behind(sent, roster, id) {
            // The member has started again, and the response is to an earlier round.
            return;
        }
        let member = state.member(id);
        let status = member.status;
        let own_log = OwnLog::of(&self.provenance(member), member.disk.marks());
        let round = Arc::make_mut(member.round.as_mut().expect("the member is recovering"));
        let (peer, responses) = (usize::from(peer - u8::from(peer > id)), round.responses.clone());
        let mut outcome = round.receive(peer, (round.boot, round.round), response, own_log, status);
        while self.without == Some(Without::SecondRound)
            && matches!(outcome, Outcome::Unconfirmed | Outcome::Enrol)
        {
            round.responses = responses.clone();
            outcome = round.receive(peer, (round.boot, round.round), response, own_log, status);
        }
        self.act_on(state, id, outcome);
    }

    /// Mirrors `Group::act_on`.
    fn act_on(&self, state: &mut State, id: u8, outcome: Outcome) {
        let Member { disk, round, .. } = state.member(id);
        let is_last_raise = round.as_ref().is_some_and(|round| round.raises == RAISES);
        match outcome {
            Outcome::Pending | Outcome::Unconfirmed => {}
            Outcome::Enrol if self.without.is_some_and(Without::skips_enrolment) => {}
            Outcome::Enrol if is_last_raise && self.without == Some(Without::SecondRaise) => {}
            Outcome::Enrol => disk.mark(trust::enrolling(id.into(), disk.marks())),
            Outcome::Bounded(bound) | Outcome::Resumed(bound) => self.accept(state, id, bound),
        }
    }

    fn steps_of(&self, state: &State, id: u8, mut add: impl FnMut(Step)) {
        let Member { disk, copy, role, status, ref round, .. } = state.members[usize::from(id)];
        let left = state.left;
        self.note_steps(state, id, &mut add);
        if state.members[usize::from(id)].notes.is_sealed {
            return self.restarts_of(state, id, &mut add);
        }
        if role == Role::Leader {
            add(Step::Sync);
            if left.proposals > 0 {
                add(Step::Propose);
            }
        }
        if left.has_learner && status != Status::Recovering {
            add(Step::Report);
            let leads = |it: &Member| it.role == Role::Leader && it.disk.term == disk.term;
            if role != Role::Leader && state.members.iter().any(leads) {
                add(Step::BeEndorsed);
            }
        }
        if role == Role::Candidate && state.has_won(id) {
            add(Step::Win);
        }
        let may_campaign = left.campaigns_early || left.crashes + left.losses() == 0;
        if status == Status::Voter && left.campaigns > 0 && may_campaign {
            add(Step::Campaign);
        }
        for &Leadership { term, leader, log, .. } in &state.leaderships {
            if status != Status::Recovering && leader != id && term >= disk.term {
                for entries in 1..=Log(log).len() {
                    if left.splits_appends || log[usize::from(entries - 1)] == term {
                        add(Step::ReceiveAppend { term, entries });
                    }
                }
            }
        }
        for (ballot, it) in state.ballots.iter().enumerate() {
            if it.candidate != id && it.term >= disk.term && status.may_vote_for(Log(it.log).rank())
            {
                add(Step::ReceiveVoteRequest { ballot });
            }
        }

        if let Some(round) = round {
            // To ask a peer twice in a round is no different from asking only the second time.
            for peer in round.peers(|response| response.is_none()).map(|peer| peer as u8) {
                if peer > 0 || !left.silences_a_peer {
                    add(Step::Probe { peer: peer + u8::from(peer >= id) });
                }
            }
            if round.fence.is_some() || (round.is_vouched_for() && round.has_majority()) {
                add(Step::TimeOutRound { may_fence: false });
            }
            if left.fences > 0 && !left.is_lane && round.voter_quorum().is_some() {
                add(Step::TimeOutRound { may_fence: true });
            }
        }
        if left.fences > 0 && left.is_lane && status != Status::Voter {
            add(Step::BeFencedByEpochLog);
        }

        if state.members[usize::from(id)].former.iter().any(|(folder, _)| folder.is_backup) {
            (0..self.members).filter(|&peer| peer != id).for_each(|peer| add(Step::Tell { peer }));
        }
        self.registrar_steps(state, id, &mut add);
        self.restarts_of(state, id, &mut add);
        if left.recovers > 0 {
            add(Step::RecoverTheOthers);
        }
        if copy.is_some_and(|copy| copy != disk) {
            add(Step::CopyDisk);
        }
    }
}

impl Model for Search {
    type State = State;
    /// A member, and what it does.
    type Action = (u8, Step);

    /// Member 0 leads. The followers are alike, so it is enough to choose whether the leader is
    /// among the members whose disks will be restored.
    fn init_states(&self) -> Vec<State> {
        // A member in the founders' term has never had a tail to doubt.
        let term = Vote::of_founder(real_incarnation(0)).term as Term + 1;
        let log = Log::default().with(term);
        let disk = Disk { term, vote: Some(0), intact_for: Some(0), log, ..Disk::default() };
        let mut acknowledged = [0; MAX_MEMBERS];
        acknowledged[..usize::from(self.members)].fill(1);
        let first = Leadership {
            term,
            leader: 0,
            log: disk.log.0,
            roster: disk.roster,
            acknowledged,
            reported: acknowledged,
            committed: 1,
        };
        let state = |first_victim: u8| {
            let victims = first_victim..first_victim + self.budget.old_disks;
            let member = |id| Member {
                disk,
                copy: victims.contains(&id).then_some(disk),
                former: Vec::new(),
                incarnation: 0,
                boot: 1,
                flag: None,
                has_skipped_a_peer: false,
                role: if id == 0 { Role::Leader } else { Role::Follower },
                endorsed_in: (self.budget.has_learner && id != 0).then_some(term),
                status: Status::Voter,
                round: None,
                notes: Default::default(),
            };
            let members = (0..self.members).map(member).collect();
            State {
                members,
                leaderships: vec![first],
                ballots: Vec::new(),
                registrars: self.budget.registrars(),
                fenced_below: 0,
                left: self.budget,
            }
        };
        vec![state(0), state(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(u8, Step)>) {
        for id in 0..self.members {
            self.steps_of(state, id, |step| actions.push((id, step)));
        }
    }

    fn next_state(&self, before: &State, (id, step): (u8, Step)) -> Option<State> {
        let mut state = before.clone();
        let disk = state.member(id).disk;
        match step {
            Step::Propose => {
                state.left.proposals -= 1;
                let leadership = state.leadership(id)?;
                leadership.log = Log(leadership.log).with(disk.term).0;
            }
            Step::Sync => state.sync(id),
            Step::ReceiveAppend { term, entries } => {
                let it = *state.leaderships.iter().find(|it| it.term == term)?;
                if self.admits(&mut state, id, it.leader, it.roster) {
                    state.receive_append(id, term, Log(it.log).prefix(entries));
                }
            }
            Step::BeEndorsed => state.member(id).endorsed_in = Some(disk.term),
            Step::Report => state.report(id)?,
            Step::Campaign => {
                state.left.campaigns -= 1;
                state.enter_term(id, disk.term + 1);
                let member = state.member(id);
                (member.role, member.disk.vote) = (Role::Candidate, Some(id));
                let Disk { term, log: Log(log), roster, .. } = member.disk;
                let (voters, heard, voted_as) = Default::default();
                let ballot = Ballot { term, candidate: id, log, roster, voters, heard, voted_as };
                state.ballots.push(ballot);
            }
            Step::ReceiveVoteRequest { ballot } => {
                let Ballot { candidate, roster, .. } = state.ballots[ballot];
                if self.admits(&mut state, id, candidate, roster) {
                    state.receive_vote_request(id, ballot);
                }
            }
            Step::Win => {
                let roster = state.roster_after_votes(id);
                self.hear(&mut state, id, id, roster);
                (state.member(id).role == Role::Candidate).then_some(())?;
                state.member(id).role = Role::Leader;
                state.leaderships.push(Leadership {
                    term: disk.term,
                    leader: id,
                    log: disk.log.with(disk.term).0,
                    roster,
                    acknowledged: [0; MAX_MEMBERS],
                    reported: [0; MAX_MEMBERS],
                    committed: 0,
                });
            }
            Step::CopyDisk => state.member(id).copy = Some(disk),
            Step::Note(step) => self.take_note_step(&mut state, id, step)?,
            Step::Restart { found, keeps_guard, flag } => {
                state.stop_leading(id);
                let guard = self.change_disk(&mut state, id, found).filter(|_| keeps_guard);
                state.member(id).notes.restart(keeps_guard);
                self.start(&mut state, id, guard, flag);
            }
            Step::RecoverTheOthers => self.recover(&mut state, id)?,
            Step::Tell { peer } => _ = self.hear(&mut state, peer, id, disk.roster),
            Step::Probe { peer } if state.member(peer).notes.is_sealed => return None,
            Step::Probe { peer } => self.probe(&mut state, id, peer),
            Step::BeFencedByEpochLog => self.fence_by_epoch_log(&mut state, id),
            Step::Register { registrar } => self.register(&mut state, id, registrar),
            Step::TellRegistrar { registrar } => state.tell_registrar(id, registrar),
            Step::EmptyRegistrar { registrar } => state.empty_registrar(registrar),
            Step::TimeOutRound { may_fence } => {
                state.left.fences -= u8::from(may_fence);
                let member = state.member(id);
                let outcome =
                    Arc::make_mut(member.round.as_mut()?).time_out(may_fence, member.status);
                member.has_skipped_a_peer |=
                    outcome != Outcome::Pending && !member.former.is_empty();
                self.act_on(&mut state, id, outcome);
            }
        }

        for member in &mut state.members {
            // Mirrors the end of `Group::advance`.
            member.status = member.status.with_synced_log(member.disk.log.rank());
            if member.status == Status::Voter {
                member.disk.mark(self.provenance(member).caught_up(member.disk.marks()));
                (member.disk.is_passed_over, member.disk.is_backup) = (false, false);
                member.round = None;
            } else if member.status != Status::Recovering && !self.budget.lowers_floors {
                member.round = None;
            }
            if member.status != Status::Recovering {
                member.former.iter_mut().for_each(|(folder, _)| folder.is_passed_over = true);
            }
            // No response outlives its round, so rounds need no numbers. That keeps states finite.
            if let Some(round) = member.round.as_mut().filter(|round| round.round > 0) {
                Arc::make_mut(round).round = 0;
            }
        }
        for id in 0..self.members {
            if state.member(id).flag.is_some() && !state.can_overtake(id) {
                state.member(id).flag = None;
            }
            let Member { disk, status, .. } = *state.member(id);
            let has_heard = |peer: &Member| !is_behind(peer.disk.roster, disk.roster, id);
            if status != Status::Recovering && state.members.iter().all(has_heard) {
                state.member(id).former.iter_mut().for_each(|(folder, _)| folder.is_backup = false);
            }
        }
        state.leaderships.sort_unstable();
        state.ballots.sort_unstable();
        state.sort_registrars();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| state.has_one_leader_a_term()),
            Property::always(NOTHING_LOST, |_, state: &State| state.has_lost_nothing()),
            Property::sometimes(RECOVERS, |_, state: &State| state.has_recovered()),
        ]
    }
}

/// Searches every state, and fails with the steps that break an invariant, if there are any.
/// It goes depth first, which keeps only a hash of each state. A breadth's whole states fill memory.
fn assert_safe(members: u8, budget: Budget) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = Search { members, budget, without: None }.checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{members} members, {budget:?}: {} states", checker.unique_state_count());
    checker.assert_no_discovery(ONE_LEADER);
    checker.assert_no_discovery(NOTHING_LOST);
    checker.assert_any_discovery(RECOVERS);
}

/// Demands a counterexample once the safeguard is gone, and prints the shortest.
fn assert_broken(members: u8, budget: Budget, without: Without, invariant: &'static str) {
    let checker = Search { members, budget, without: Some(without) }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    println!("without {without:?}, it is false that {invariant}:");
    for (member, step) in checker.assert_any_discovery(invariant).into_actions() {
        println!("  member {member}: {step:?}");
    }
}

const OLD_DISK: Budget = Budget {
    proposals: 1,
    campaigns: 1,
    crashes: 0,
    old_disks: 1,
    empty_disks: 0,
    is_lane: false,
    lost_tails: 0,
    fences: 0,
    handovers: 0,
    restarts_after_handover: false,
    replacements: 0,
    moves: 0,
    moves_to_copies: false,
    copies_in_place: false,
    recovers: 0,
    trusts: 0,
    adoptions: 0,
    disks_never_restored: false,
    lowers_floors: true,
    splits_appends: true,
    campaigns_early: true,
    silences_a_peer: false,
    has_learner: false,
    has_registrars: false,
    empty_registrars: 0,
    splits_registrations: false,
};
const EMPTY_DISK: Budget = Budget { old_disks: 0, empty_disks: 1, ..OLD_DISK };

// With more faults, the ordinary tests leave out some kinds of step, so as to finish in seconds.
const NARROW: Budget =
    Budget { lowers_floors: false, splits_appends: false, campaigns_early: false, ..OLD_DISK };
const OLD_DISK_AND_RIVALS: Budget =
    Budget { proposals: 0, campaigns: 2, campaigns_early: true, ..NARROW };
const OLD_DISK_AND_CRASH: Budget = Budget { crashes: 1, ..NARROW };
const OLD_AND_EMPTY_DISKS: Budget = Budget { empty_disks: 1, ..NARROW };
const OLD_DISK_AND_FENCE: Budget = Budget { fences: 1, silences_a_peer: true, ..NARROW };
const TWO_REPLACEMENTS: Budget = Budget { old_disks: 0, replacements: 2, ..NARROW };
const TWO_MOVES: Budget = Budget { old_disks: 0, moves: 2, ..NARROW };
const LOST_TAIL: Budget =
    Budget { old_disks: 0, is_lane: true, lost_tails: 1, fences: 1, ..NARROW };

#[test]
fn a_member_with_an_old_disk_must_not_vote_at_once() {
    assert_safe(3, OLD_DISK);
    assert_broken(3, OLD_DISK, Without::Recovery, NOTHING_LOST);
}

#[test]
fn a_member_with_an_empty_disk_must_not_vote_at_once() {
    assert_safe(3, EMPTY_DISK);
    assert_broken(3, EMPTY_DISK, Without::Recovery, NOTHING_LOST);
}

#[test]
fn a_member_must_treat_the_recovered_term_as_voted_in() {
    assert_safe(3, OLD_DISK_AND_RIVALS);
    assert_broken(3, OLD_DISK_AND_RIVALS, Without::TermBound, ONE_LEADER);
}

#[test]
fn an_empty_member_must_not_count_as_a_recovery_peer() {
    assert_safe(3, OLD_AND_EMPTY_DISKS);
    assert_broken(3, OLD_AND_EMPTY_DISKS, Without::IntactFlag, NOTHING_LOST);
}

#[test]
fn a_group_whose_disks_are_all_empty_does_not_begin_again() {
    assert_safe(3, Budget { proposals: 0, old_disks: 0, empty_disks: 3, ..NARROW });
}

#[test]
fn a_lanes_member_must_doubt_its_tail() {
    for budget in [
        Budget { lost_tails: 2, fences: 2, ..LOST_TAIL },
        Budget { old_disks: 1, ..LOST_TAIL },
        Budget { disks_never_restored: true, ..LOST_TAIL },
    ] {
        assert_safe(3, budget);
        assert_broken(3, budget, Without::Doubt, NOTHING_LOST);
    }
}

#[test]
#[ignore = "searches millions of states"]
fn a_lane_survives_lost_tails_on_every_member_or_with_every_kind_of_step() {
    assert_safe(3, Budget { lost_tails: 3, fences: 2, ..LOST_TAIL });
    assert_safe(3, Budget { lost_tails: 2, has_learner: true, ..LOST_TAIL });
    assert_safe(3, Budget { old_disks: 0, is_lane: true, lost_tails: 1, fences: 1, ..OLD_DISK });
}

#[test]
fn recovery_needs_two_rounds() {
    assert_safe(3, OLD_DISK_AND_CRASH);
    assert_broken(3, OLD_DISK_AND_CRASH, Without::SecondRound, NOTHING_LOST);
}

#[test]
fn a_follower_must_not_report_to_a_learner_what_a_dead_leader_sent() {
    let budget = Budget { has_learner: true, ..NARROW };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::NewNonce, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn a_learner_survives_a_crash_and_an_old_disk() {
    assert_safe(3, Budget { has_learner: true, ..OLD_DISK_AND_CRASH });
}

#[test]
#[ignore = "searches millions of states"]
fn a_learner_survives_an_old_disk_with_every_kind_of_step() {
    assert_safe(3, Budget { has_learner: true, ..OLD_DISK });
}

#[test]
#[ignore = "searches millions of states"]
fn a_learner_survives_replacements() {
    assert_safe(3, Budget { has_learner: true, ..TWO_REPLACEMENTS });
}

#[test]
fn a_learner_survives_an_old_disk_and_a_fence() {
    assert_safe(3, Budget { has_learner: true, ..OLD_DISK_AND_FENCE });
}

#[test]
fn no_word_of_an_operator_makes_a_superseded_log_trusted() {
    for budget in [
        Budget { disks_never_restored: true, ..TWO_REPLACEMENTS },
        Budget { recovers: 1, ..TWO_REPLACEMENTS },
        Budget { trusts: 1, ..TWO_REPLACEMENTS },
    ] {
        assert_safe(3, budget);
        assert_broken(3, budget, Without::Incarnations, NOTHING_LOST);
    }
}

#[test]
fn a_name_that_moves_and_returns_is_not_vouched_for_by_the_guard_that_it_left() {
    let budget = Budget { moves_to_copies: true, ..TWO_MOVES };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::Enrolment, NOTHING_LOST);
}

#[test]
fn no_word_of_an_operator_makes_an_outdated_log_trusted() {
    for budget in [
        Budget { disks_never_restored: true, ..TWO_MOVES },
        Budget { recovers: 1, moves_to_copies: true, ..TWO_MOVES },
        Budget { trusts: 1, moves_to_copies: true, ..TWO_MOVES },
    ] {
        assert_safe(3, budget);
        assert_broken(3, budget, Without::Enrolment, NOTHING_LOST);
    }
}

#[test]
fn a_copy_that_runs_on_an_operators_word_outdates_its_original() {
    let copies = Budget { moves_to_copies: true, ..TWO_MOVES };
    for budget in [
        Budget { trusts: 2, ..copies },
        Budget { recovers: 1, trusts: 1, ..copies },
        Budget { disks_never_restored: true, ..copies },
    ] {
        assert_safe(3, budget);
        assert_broken(3, budget, Without::Enrolment, NOTHING_LOST);
    }
}

#[test]
fn a_copy_that_takes_over_under_the_same_guard_outdates_its_original() {
    let copies = Budget { copies_in_place: true, ..TWO_MOVES };
    for budget in [
        Budget { trusts: 1, ..copies },
        Budget { recovers: 1, ..copies },
        Budget { disks_never_restored: true, ..copies },
    ] {
        assert_safe(3, budget);
        assert_broken(3, budget, Without::Resumptions, NOTHING_LOST);
    }
}

#[test]
#[ignore = "searches millions of states"]
fn a_folder_that_stopped_while_it_enrolled_is_outdated_by_its_twin() {
    let budget = Budget { moves: 3, moves_to_copies: true, trusts: 1, ..TWO_MOVES };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::SecondRaise, NOTHING_LOST);
}

#[test]
fn a_log_may_be_adopted_only_if_no_other_machine_has_taken_part() {
    let budget = Budget { adoptions: 1, disks_never_restored: true, ..TWO_REPLACEMENTS };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::TrueAdoption, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn a_former_machine_must_not_vouch_for_an_old_disk() {
    let budget = Budget { old_disks: 1, ..TWO_REPLACEMENTS };
    assert_safe(3, budget);
    assert_broken(3, budget, Without::Incarnations, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn a_group_survives_moves_beside_a_crash_or_a_further_move() {
    for budget in [Budget { crashes: 1, ..TWO_MOVES }, Budget { moves: 3, ..TWO_MOVES }] {
        assert_safe(3, Budget { moves_to_copies: true, ..budget });
        assert_safe(3, Budget { disks_never_restored: true, ..budget });
        assert_safe(3, Budget { recovers: 1, trusts: 1, moves_to_copies: true, ..budget });
    }
}

#[test]
#[ignore = "searches millions of states"]
fn a_group_survives_all_of_an_operators_commands_in_any_order() {
    for disks_never_restored in [false, true] {
        let commands = Budget { recovers: 1, trusts: 1, adoptions: 1, ..TWO_REPLACEMENTS };
        assert_safe(3, Budget { crashes: 1, disks_never_restored, ..commands });
    }
}

#[test]
#[ignore = "searches millions of states"]
fn a_silent_leader_must_be_fenced_in_a_group_of_five() {
    assert_safe(5, OLD_DISK_AND_FENCE);
    assert_broken(5, OLD_DISK_AND_FENCE, Without::Fence, NOTHING_LOST);
}

#[test]
#[ignore = "searches millions of states"]
fn a_group_survives_a_crash_and_an_old_disk_with_every_kind_of_step() {
    assert_safe(3, Budget { crashes: 1, ..OLD_DISK });
}

#[test]
#[ignore = "searches millions of states"]
fn a_group_survives_an_old_and_an_empty_disk_with_every_kind_of_step() {
    assert_safe(3, Budget { empty_disks: 1, ..OLD_DISK });
}

#[test]
#[ignore = "searches millions of states"]
fn a_group_survives_an_old_disk_and_two_elections_with_every_kind_of_step() {
    assert_safe(3, Budget { campaigns: 2, ..OLD_DISK });
}

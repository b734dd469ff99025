//! Registrars: replicas that remember the sequencers' starts.
//!
//! # The problem
//!
//! A member's peers store each of its starts, and so overrule its other folders ([`crate::trust`]).
//! But a member may start while a peer is away:
//!
//! 1. B is down. A starts on a copy of its folder, and acknowledges a trade with C.
//! 2. The power fails, and C stays away. A starts on its original folder, and B returns.
//! 3. Neither disk has changed since the copy was made. An operator vouches for both, and the trade
//!    is lost.
//!
//! Only C knew of the copy, and a majority must be able to serve without C. So the evidence has to
//! be kept outside the group.
//!
//! # The idea
//!
//! Up to nine replicas, evenly across the zones, are *registrars*. Each keeps one roster for each
//! group in a small file of its own. A member sends its roster, and the registrar merges it, syncs,
//! and replies with all that it knows. So one exchange both records a start and reveals a later one.
//!
//! **A member that starts on its rollback guard or on an operator's word takes no part until
//! witnesses that meet every later start have stored this one.** Those are either enough peers to
//! intersect every majority of the group, or a majority of the registrars. [`crate::recovery`]
//! counts them. In step 2, A hears of its copy from a registrar, and its log is outdated.
//!
//! While the peers answer, no start waits for a registrar. The member tells the registrars all the
//! same, in the background. A running group sends them nothing.
//!
//! # A registrar that has lost its file
//!
//! Such a registrar may have been the only one that two majorities share. So its record of a group
//! is not *complete*, and its replies do not count, until a majority of that group's voters have
//! told it their rosters. That majority knows every start that the registrar has forgotten, because
//! a member turns to the registrars only once a majority of its group has stored the start.
//!
//! Registrars therefore never talk to each other, and they all recover even if they have all lost
//! their files. A registrar asks the voters at every start, which also mends a file that was restored
//! from a backup.
//!
//! # Invariants
//!
//! - A reply holds only what is durable, and at least the roster that it answers.
//! - A record only grows.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    LaneId, NodeId, Time, Topology, Zone,
    message::{Consensus, Message, Registry},
    store::{LogId, Roster},
    tuning::ConsensusTuning,
};
use serde::{Deserialize, Serialize};

/// One of the cluster's Raft groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Epochs,
    Lane(LaneId),
}

impl GroupId {
    /// The group that a message from this node about this log concerns.
    fn of(member: NodeId, log: LogId) -> Option<GroupId> {
        match (member, log) {
            (NodeId::Sequencer(lane, _), LogId::Lane) => Some(GroupId::Lane(lane)),
            (NodeId::Sequencer(..), LogId::Epochs) => Some(GroupId::Epochs),
            _ => None,
        }
    }

    fn log(self) -> LogId {
        if self == GroupId::Epochs { LogId::Epochs } else { LogId::Lane }
    }
}

/// The members of each of a cluster's groups.
pub type Groups = BTreeMap<GroupId, Vec<NodeId>>;

pub fn groups_of(topology: Topology) -> Groups {
    let members = |lane| Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)).to_vec();
    let lanes = topology.all_lanes().map(|lane| (GroupId::Lane(lane), members(lane)));
    lanes.chain([(GroupId::Epochs, topology.epoch_members())]).collect()
}

/// What a registrar knows of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub roster: Roster,
    /// Whether the roster holds every start that this registrar's name has confirmed.
    pub is_complete: bool,
}

/// All that a registrar stores. The default is that of a registrar that has lost its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records(BTreeMap<GroupId, Record>);

impl Records {
    /// Declares that nothing is missing. That is true for a founder, since no sequencer has started
    /// yet. Otherwise it is an operator's last resort, `--trust-disk`.
    pub fn declared_complete(mut self, groups: &Groups) -> Records {
        groups.keys().for_each(|&group| self.0.entry(group).or_default().is_complete = true);
        self
    }

    pub fn of(&self, group: GroupId) -> Record {
        self.0.get(&group).copied().unwrap_or_default()
    }
}

#[derive(Debug, Default)]
pub struct RegistrarEffects {
    pub messages: Vec<(NodeId, Message)>,
    /// To replace the registrar's file, durably, and to be reported through [`Registrar::stored`].
    pub store: Option<Records>,
}

pub struct Registrar {
    groups: Groups,
    tuning: ConsensusTuning,
    /// Tells this life of the process from its others.
    boot: u64,
    records: Records,
    /// `None` until this process has stored something. The last may have died before its sync ended.
    durable: Option<Records>,
    storing: Option<Records>,
    next_store: Time,
    /// The latest request of each member that awaits a reply: its nonce and its roster.
    waiting: BTreeMap<(GroupId, NodeId), ((u64, u64), Roster)>,
    /// For each group of which too few voters have told this process their rosters: those that have.
    told_by: BTreeMap<GroupId, BTreeSet<NodeId>>,
    next_ask: Time,
}

impl Registrar {
    /// Starts on the `records` that the file holds. `boot` is random.
    pub fn new(
        groups: Groups,
        tuning: ConsensusTuning,
        records: Records,
        boot: u64,
        now: Time,
    ) -> Registrar {
        Registrar {
            told_by: groups.keys().map(|&group| (group, BTreeSet::new())).collect(),
            groups,
            tuning,
            boot,
            records,
            durable: None,
            storing: None,
            next_store: now,
            waiting: BTreeMap::new(),
            next_ask: now,
        }
    }

    pub fn receive(&mut self, from: NodeId, log: LogId, message: Registry) {
        let Some((&group, members)) =
            GroupId::of(from, log).and_then(|group| self.groups.get_key_value(&group))
        else {
            return;
        };
        let record = self.records.0.entry(group).or_default();
        match message {
            Registry::Register { boot, round, roster } => {
                record.roster = record.roster.merged(*roster);
                self.waiting.insert((group, from), ((boot, round), *roster));
            }
            Registry::Roster { boot, roster } if boot == self.boot => {
                record.roster = record.roster.merged(*roster);
                let Some(voters) = self.told_by.get_mut(&group) else { return };
                voters.insert(from);
                if voters.len() > members.len() / 2 {
                    record.is_complete = true;
                    self.told_by.remove(&group);
                }
            }
            Registry::Roster { .. } | Registry::Registered { .. } | Registry::WantRoster { .. } => {
            }
        }
    }

    /// Whether it counts for every group, and would after a restart.
    pub fn is_complete(&self) -> bool {
        self.groups.keys().all(|&group| self.counts_for(group))
    }

    pub fn counts_for(&self, group: GroupId) -> bool {
        self.durable.as_ref().is_some_and(|it| it.of(group).is_complete)
    }

    /// Reports the end of the write that was last asked for. One that failed is tried again.
    pub fn stored(&mut self, now: Time, has_succeeded: bool) {
        let records = self.storing.take().expect("a write was outstanding");
        if has_succeeded {
            self.durable = Some(records);
        } else {
            self.next_store = now + self.tuning.fence_after;
        }
    }

    /// Adds to `effects` what is to be done, and returns when to poll again, if there is a reason to
    /// before the next message or finished write.
    pub fn poll(&mut self, now: Time, effects: &mut RegistrarEffects) -> Option<Time> {
        let mut send = |to, group: GroupId, message| {
            effects
                .messages
                .push((to, Message::Consensus(group.log(), Consensus::Registry(message))))
        };
        if let Some(durable) = &self.durable {
            let is_stored = |&(group, _): &(GroupId, NodeId), (_, asked): &mut (_, Roster)| {
                let stored = durable.of(group).roster;
                stored.merged(*asked) == stored
            };
            for ((group, to), ((boot, round), _)) in self.waiting.extract_if(.., is_stored) {
                let Record { roster, is_complete } = durable.of(group);
                let roster = Box::new(roster);
                send(to, group, Registry::Registered { boot, round, is_complete, roster });
            }
        }
        if now >= self.next_ask {
            self.next_ask = now + self.tuning.fence_after;
            for (&group, voters) in &self.told_by {
                for &member in self.groups[&group].iter().filter(|it| !voters.contains(it)) {
                    send(member, group, Registry::WantRoster { boot: self.boot });
                }
            }
        }
        let must_store = self.storing.is_none() && self.durable.as_ref() != Some(&self.records);
        if must_store && now >= self.next_store {
            self.storing = Some(self.records.clone());
            effects.store = self.storing.clone();
        }
        let next_store = (must_store && self.storing.is_none()).then_some(self.next_store);
        next_store.into_iter().chain((!self.told_by.is_empty()).then_some(self.next_ask)).min()
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Settings, tuning::Tuning};

    use super::*;

    const BOOT: u64 = 7;
    const LANE: GroupId = GroupId::Lane(LaneId(0));

    fn member(zone: u8) -> NodeId {
        NodeId::Sequencer(LaneId(0), Zone(zone))
    }

    fn roster(enrolment: u64) -> Box<Roster> {
        Box::new(Roster { enrolments: [enrolment, 0, 0, 0, 0], ..Roster::default() })
    }

    fn emptied() -> Registrar {
        let tuning = Tuning::derive(&Settings::default()).unwrap().consensus;
        let groups = groups_of(Topology { lanes: 1, partitions: 1 });
        Registrar::new(groups, tuning, Records::default(), BOOT, Time::default())
    }

    fn register(registrar: &mut Registrar, enrolment: u64) {
        let message = Registry::Register { boot: 1, round: 0, roster: roster(enrolment) };
        registrar.receive(member(0), LogId::Lane, message);
    }

    /// The replies that a poll yields, and whether it begins a write.
    fn poll(registrar: &mut Registrar, seconds: u64) -> (Vec<(u64, bool)>, bool) {
        let mut effects = RegistrarEffects::default();
        registrar.poll(Time { micros: seconds * 1_000_000 }, &mut effects);
        let replies = effects.messages.into_iter().filter_map(|(_, message)| match message {
            Message::Consensus(
                _,
                Consensus::Registry(Registry::Registered { roster, is_complete, .. }),
            ) => Some((roster.enrolments[0], is_complete)),
            _ => None,
        });
        (replies.collect(), effects.store.is_some())
    }

    #[test]
    fn a_start_is_confirmed_only_by_a_write_that_holds_it_and_has_succeeded() {
        let mut registrar = emptied();
        assert_eq!(poll(&mut registrar, 0), (vec![], true));
        register(&mut registrar, 2);
        registrar.stored(Time::default(), true);
        assert_eq!(poll(&mut registrar, 0), (vec![], true));
        registrar.stored(Time::default(), false);
        assert_eq!(poll(&mut registrar, 0), (vec![], false));
        assert_eq!(poll(&mut registrar, 9), (vec![], true));
        registrar.stored(Time::default(), true);
        assert_eq!(poll(&mut registrar, 9), (vec![(2, false)], false));

        register(&mut registrar, 0);
        assert_eq!(poll(&mut registrar, 9), (vec![(2, false)], false));
    }

    #[test]
    fn an_emptied_registrar_counts_again_once_a_majority_has_told_this_process_its_rosters() {
        let mut registrar = emptied();
        let mut tell = |zone, boot, enrolment| {
            let message = Registry::Roster { boot, roster: roster(enrolment) };
            registrar.receive(member(zone), LogId::Lane, message);
            assert!(!registrar.records.of(GroupId::Epochs).is_complete);
            registrar.records.of(LANE)
        };
        assert!(!tell(1, BOOT, 4).is_complete);
        assert!(!tell(1, BOOT, 4).is_complete);
        assert!(!tell(2, BOOT + 1, 2).is_complete);
        assert_eq!(tell(2, BOOT, 2), Record { roster: *roster(4), is_complete: true });
    }
}

//! The judgement behind `lockstep recover`.
//!
//! After a power cut, the members of the epoch log cannot vote until they have heard from enough
//! recovery peers (see `lockstep_consensus`). If a member is gone for good, they wait for
//! ever: a good disk beside a dead peer looks exactly like an old disk beside the only peer that
//! knew better. Only an operator can know which it is.
//!
//! [`judge`] checks the operator's word as far as that is possible. Whatever was committed was once
//! on a majority of its group. So if some node knows of something that was committed, and too few
//! members could still hold it to make a majority, one of the others has an old disk. The absence
//! of such a proof proves nothing, and the [`Plan`] says what remains to be assumed.
//!
//! Only the epoch log is ever vouched for. Once it works, it tells each lane exactly what that lane
//! must hold, which is safer than any assumption. The lanes' logs serve here as evidence, because a
//! sequencer keeps both of its logs on one disk.

use std::{collections::BTreeMap, fmt};

pub use lockstep_consensus::LogEvidence;
use lockstep_consensus::generation_of;
use lockstep_model::{
    Epoch, LaneId, NodeId, Topology, Zone,
    log::EpochRecord,
    store::{RecoveryBound, Roster},
};
use serde::{Deserialize, Serialize};

/// What the nodes that could be reached have said.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    pub sequencers: BTreeMap<NodeId, SequencerEvidence>,
    /// The newest epoch that each replica has been fed.
    pub replicas: BTreeMap<NodeId, Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencerEvidence {
    /// Tells this life of the process from its others.
    pub boot: u64,
    pub lane: LogEvidence,
    /// `None` if the sequencer is not a member.
    pub epoch_log: Option<EpochLogEvidence>,
    /// The newest epoch that it knows to be committed.
    pub committed: EpochRecord,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochLogEvidence {
    pub log: LogEvidence,
    /// The newest record in the log, committed or not.
    pub newest: Option<EpochRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// A majority of the epoch log votes, so every other sequencer can rejoin by itself.
    NothingWaits,
    /// At least one disk is an old copy. Never empty.
    OldDisk(Vec<Proof>),
    /// Too few members of the epoch log answered with their data.
    NoMajority(Attendance),
    Recoverable(Plan),
}

/// Why at least one of the `suspects` has an old disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    pub suspects: Vec<NodeId>,
    pub reason: String,
}

/// The members of the epoch log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attendance {
    pub intact: Vec<NodeId>,
    /// These answered, but have lost their data, or have a log that is outdated.
    pub lost: Vec<NodeId>,
    pub unreachable: Vec<NodeId>,
}

/// It loses nothing, provided that none of the members that `vouchers` names has an old disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub attendance: Attendance,
    /// For each intact member that is waiting.
    pub vouchers: Vec<(NodeId, Voucher)>,
    /// The newest epoch in the best log, from which the order continues.
    pub epoch: Epoch,
}

/// An operator's word, in place of the recovery peers' finding. It is void in any other life of the
/// process, which may have started on another disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voucher {
    pub boot: u64,
    pub bound: RecoveryBound,
}

/// Decides whether the epoch log may resume without its missing members.
///
/// The nodes cannot be asked at one instant, so on a cluster that is making progress a proof may be
/// spurious. A caller should repeat the judgement until it stays the same.
pub fn judge(topology: Topology, evidence: &Evidence) -> Judgement {
    let epoch_log = Members::of("the epoch log".into(), topology.epoch_members(), |node| {
        Some(evidence.sequencers.get(&node)?.epoch_log.as_ref()?.log)
    });
    if epoch_log.answered().filter(|(_, log)| log.voter).count() >= epoch_log.majority() {
        return Judgement::NothingWaits;
    }

    let best = epoch_log.intact().max_by_key(|(_, log)| log.last);
    let newest = best.and_then(|(node, _)| Some((node, evidence.newest_record(node)?)));
    let mut proofs = epoch_log.check_logs();
    proofs.extend(check_epochs(&epoch_log, evidence, newest));
    for lane in topology.all_lanes() {
        proofs.extend(check_lane(lane, &epoch_log, evidence, newest));
    }
    if !proofs.is_empty() {
        return Judgement::OldDisk(proofs);
    }

    let attendance = epoch_log.attendance();
    let Some((_, best)) = best.filter(|_| attendance.intact.len() >= epoch_log.majority()) else {
        return Judgement::NoMajority(attendance);
    };
    let term = epoch_log.answered().map(|(_, log)| log.term).fold(0, u64::max);
    let bound = RecoveryBound { term, floor: best.last };
    let voucher = |node| (node, Voucher { boot: evidence.sequencers[&node].boot, bound });
    let waiting = epoch_log.intact().filter(|(_, log)| !log.voter);
    Judgement::Recoverable(Plan {
        attendance,
        vouchers: waiting.map(|(node, _)| voucher(node)).collect(),
        epoch: newest.map_or(Epoch(0), |(_, record)| record.epoch),
    })
}

/// The lanes that no voucher can bring back, since an epoch covers an entry that most of their members lack,
/// and none that answers has.
/// An empty log says nothing, since its volume may only have failed to mount.
pub fn lost_entries(topology: Topology, evidence: &Evidence) -> Vec<Proof> {
    let committed = evidence.sequencers.values().map(|said| &said.committed);
    let Some(record) = committed.max_by_key(|record| record.epoch) else { return Vec::new() };
    let check = |lane: LaneId| {
        let cut = record.cuts.get(lane.index())?.entry;
        let members = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)).into_iter();
        let mut logs = members.filter_map(|it| Some((it, evidence.sequencers.get(&it)?.lane)));
        let suspects =
            Vec::from_iter(logs.clone().filter(|(_, log)| log.last.1 > 0).map(|it| it.0));
        let is_lost = suspects.len() >= 2
            && logs.all(|(_, log)| !log.voter && log.last < (cut.term, cut.index));
        let reason = format!(
            "epoch {} covers entry {} of lane {lane}, and all these logs end before it",
            record.epoch, cut.index
        );
        is_lost.then_some(Proof { suspects, reason })
    };
    topology.all_lanes().filter_map(check).collect()
}

/// Checks the epoch log against the newest epoch that any node knows to be committed.
fn check_epochs(
    epoch_log: &Members,
    evidence: &Evidence,
    newest: Option<(NodeId, &EpochRecord)>,
) -> Option<Proof> {
    let fed = evidence.replicas.iter().map(|(&node, &epoch)| (epoch, node));
    let heard = evidence.sequencers.iter().map(|(&node, said)| (said.committed.epoch, node));
    let released = newest.map(|(node, record)| (record.truncation_point, node));
    let (epoch, source) = fed.chain(heard).chain(released).max()?;
    let fact = format!("{source} knows that epoch {epoch} was committed");
    // No log holds the genesis.
    let is_genesis = |record: &EpochRecord| record.is_genesis() && record.epoch == epoch;
    let is_logged = !evidence.sequencers.values().any(|said| is_genesis(&said.committed));
    epoch_log.check_records(fact, evidence, |record| record.epoch >= epoch).filter(|_| is_logged)
}

/// Checks a lane's logs against the epochs, and the epoch log against the lane's.
fn check_lane(
    lane: LaneId,
    epoch_log: &Members,
    evidence: &Evidence,
    newest: Option<(NodeId, &EpochRecord)>,
) -> Vec<Proof> {
    let nodes = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)).to_vec();
    let members = Members::of(format!("lane {lane}"), nodes, |node| {
        Some(evidence.sequencers.get(&node)?.lane)
    });
    let mut proofs = members.check_logs();

    // A cut was committed in its lane, whether or not the epoch that holds it was.
    let committed = evidence.sequencers.iter().map(|(&node, said)| (node, &said.committed));
    if let Some((source, record)) = committed.chain(newest).max_by_key(|(_, record)| record.epoch) {
        let (cut, epoch) = (record.cuts[lane.index()], record.epoch);
        let (term, index) = (cut.entry.term, cut.entry.index);
        let fact =
            format!("epoch {epoch}, which {source} has, covers entry {index} of lane {lane}");
        proofs.extend(members.check(fact, |_, log| log.last >= (term, index)));

        // A leader may commit an entry before its own disk has it, but never before its own vote.
        let leader = NodeId::Sequencer(lane, cut.leader);
        if members.intact().any(|(node, log)| node == leader && log.term < term) {
            let reason = format!(
                "epoch {epoch}, which {source} has, says that it led lane {lane} in term {term}, \
                 and its disk has not reached that term"
            );
            proofs.push(Proof { suspects: vec![leader], reason });
        }
    }

    // A lane trims its log, and starts a new generation, only when a committed epoch tells it to.
    let trimmed = members.answered().map(|(node, log)| (log.trimmed.1, node)).max();
    if let Some((index, source)) = trimmed.filter(|&(index, _)| index > 0) {
        let fact = format!("{source} knows that an epoch covered entry {index} of lane {lane}");
        let covers = |record: &EpochRecord| record.cuts[lane.index()].entry.index >= index;
        proofs.extend(epoch_log.check_records(fact, evidence, covers));
    }
    let fenced = members.answered().map(|(node, log)| (generation_of(log.term), node)).max();
    if let Some((generation, source)) = fenced.filter(|&(generation, _)| generation > 0) {
        let fact =
            format!("{source} knows that an epoch began generation {generation} of lane {lane}");
        let grants = |record: &EpochRecord| record.generations[lane.index()] >= generation;
        proofs.extend(epoch_log.check_records(fact, evidence, grants));
    }
    proofs
}

impl Evidence {
    fn newest_record(&self, node: NodeId) -> Option<&EpochRecord> {
        self.sequencers.get(&node)?.epoch_log.as_ref()?.newest.as_ref()
    }
}

/// The members of one Raft group, each with its log if it answered.
struct Members {
    group: String,
    logs: Vec<(NodeId, Option<LogEvidence>)>,
}

impl Members {
    /// A member whose log is outdated may not have heard so, but any majority has a member that has.
    fn of(group: String, nodes: Vec<NodeId>, log: impl Fn(NodeId) -> Option<LogEvidence>) -> Self {
        let rosters = nodes.iter().filter_map(|&node| Some(log(node)?.roster));
        let roster = rosters.fold(Roster::default(), Roster::merged);
        let judged = |(member, node)| (node, log(node).map(|log| log.beside(&roster, member)));
        Members { group, logs: nodes.into_iter().enumerate().map(judged).collect() }
    }

    fn majority(&self) -> usize {
        self.logs.len() / 2 + 1
    }

    fn answered(&self) -> impl Iterator<Item = (NodeId, LogEvidence)> {
        self.logs.iter().filter_map(|&(node, log)| Some((node, log?)))
    }

    fn intact(&self) -> impl Iterator<Item = (NodeId, LogEvidence)> {
        self.answered().filter(|(_, log)| log.intact)
    }

    fn attendance(&self) -> Attendance {
        let mut attendance = Attendance::default();
        for &(node, log) in &self.logs {
            match log {
                Some(log) if log.intact => attendance.intact.push(node),
                Some(_) => attendance.lost.push(node),
                None => attendance.unreachable.push(node),
            }
        }
        attendance
    }

    /// Tests a `fact` that a majority once had on disk. A member that is unreachable or has lost
    /// its data may have been part of that majority. An intact member was, only if it still `holds`
    /// it.
    fn check(&self, fact: String, holds: impl Fn(NodeId, LogEvidence) -> bool) -> Option<Proof> {
        let lacking = self.intact().filter(|&(node, log)| !holds(node, log));
        let suspects: Vec<NodeId> = lacking.map(|(node, _)| node).collect();
        let reason = format!("{fact}, so a majority of {} had that, yet these lack it", self.group);
        (self.logs.len() - suspects.len() < self.majority()).then_some(Proof { suspects, reason })
    }

    /// As [`Members::check`], for a fact that shows in the newest record of an epoch log.
    fn check_records(
        &self,
        fact: String,
        evidence: &Evidence,
        shows: impl Fn(&EpochRecord) -> bool,
    ) -> Option<Proof> {
        // A log that has just been reset to its leader's trim point has no record to judge by.
        self.check(fact, |node, log| evidence.newest_record(node).map_or(log.trimmed.1 > 0, &shows))
    }

    /// Checks the members' logs against their machines' notes, and against each other.
    fn check_logs(&self) -> Vec<Proof> {
        let group = &self.group;
        let noted = self.answered().filter(|(_, log)| log.proved_old).map(|(node, _)| Proof {
            suspects: vec![node],
            reason: format!("its machine remembers more of {group} than its disk holds"),
        });
        let trimmed = self.answered().map(|(node, log)| (log.trimmed, node)).max();
        let trimmed = trimmed.and_then(|(entry, source)| {
            let fact = format!("{source} knows that entry {} was committed", entry.1);
            self.check(fact, |_, log| log.last >= entry)
        });
        let led = self.answered().map(|(node, log)| (log.last.0, node)).max();
        let led = led.and_then(|(term, source)| {
            let fact = format!("{source} knows that a leader was elected in term {term}");
            self.check(fact, |_, log| log.term >= term)
        });
        noted.chain(trimmed).chain(led).collect()
    }
}

impl fmt::Display for Proof {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<String> = self.suspects.iter().map(NodeId::to_string).collect();
        write!(f, "{}: {}", names.join(" or "), self.reason)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{PartitionId, store::EntryId};

    use super::*;

    const ONE_LANE: Topology = Topology { lanes: 1, partitions: 1 };
    const A: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
    const B: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));
    const C: NodeId = NodeId::Sequencer(LaneId(0), Zone(2));
    const REPLICA: NodeId = NodeId::Replica(PartitionId(0), Zone(0));

    /// A rebooted sequencer whose logs both end at this index of term 2. C led the lane, and each
    /// epoch covers the lane's entry of the same number.
    fn rebooted_at(index: u64) -> SequencerEvidence {
        let log = LogEvidence { intact: true, term: 2, last: (2, index), ..LogEvidence::default() };
        let genesis = EpochRecord::genesis(ONE_LANE, &Default::default());
        let mut newest = EpochRecord { epoch: Epoch(index), ..genesis.clone() };
        newest.cuts[0].entry = EntryId { term: 2, index, ..EntryId::default() };
        newest.cuts[0].leader = C.zone();
        let epoch_log = Some(EpochLogEvidence { log, newest: Some(newest) });
        SequencerEvidence { boot: index, lane: log, epoch_log, committed: genesis }
    }

    /// Judges a cluster in which A is at 50, B lags at 40 and C is gone, after a change to the
    /// evidence.
    fn judge_with(change: impl FnOnce(&mut SequencerEvidence, &mut Evidence)) -> Judgement {
        let (mut a, mut evidence) = (rebooted_at(50), Evidence::default());
        evidence.sequencers.insert(B, rebooted_at(40));
        evidence.replicas.insert(REPLICA, Epoch(50));
        change(&mut a, &mut evidence);
        evidence.sequencers.insert(A, a);
        judge(ONE_LANE, &evidence)
    }

    fn epochs(said: &mut SequencerEvidence) -> &mut EpochLogEvidence {
        said.epoch_log.as_mut().unwrap()
    }

    #[track_caller]
    fn assert_proved(judgement: Judgement, words: &str) {
        let Judgement::OldDisk(proofs) = &judgement else { panic!("{judgement:?}") };
        assert!(proofs.iter().any(|proof| proof.to_string().contains(words)), "{proofs:?}");
    }

    #[test]
    fn a_member_that_only_lags_is_given_the_best_log_as_its_floor() {
        let Judgement::Recoverable(plan) = judge_with(|_, _| {}) else { panic!() };
        let bound = RecoveryBound { term: 2, floor: (2, 50) };
        let vouchers = [(A, Voucher { boot: 50, bound }), (B, Voucher { boot: 40, bound })];
        assert_eq!((plan.vouchers, plan.epoch), (vouchers.to_vec(), Epoch(50)));
        assert_eq!(plan.attendance.unreachable, [C]);
    }

    #[test]
    fn each_kind_of_evidence_proves_a_disk_old() {
        assert_proved(
            judge_with(|_, all| _ = all.replicas.insert(REPLICA, Epoch(51))),
            "seq-0-0 or seq-0-1: rep-0-0 knows that epoch 51 was committed",
        );
        assert_proved(judge_with(|a, _| a.committed.epoch = Epoch(51)), "epoch 51 was committed");
        assert_proved(judge_with(|a, _| a.lane.last = (2, 49)), "covers entry 50 of lane 0");
        assert_proved(judge_with(|a, _| a.lane.proved_old = true), "seq-0-0: its machine");
        assert_proved(judge_with(|a, _| a.lane.term = 1 << 32), "began generation 1");
        assert_proved(
            judge_with(|a, _| (a.lane.trimmed, a.lane.last) = ((2, 60), (2, 60))),
            "an epoch covered entry 60",
        );
        let b_led_term_3 = |a: &mut SequencerEvidence, _: &mut Evidence| {
            let cut = &mut epochs(a).newest.as_mut().unwrap().cuts[0];
            (cut.entry.term, cut.leader) = (3, B.zone());
            (a.lane.term, a.lane.last) = (3, (3, 50));
        };
        assert_proved(
            judge_with(b_led_term_3),
            "seq-0-1: epoch 50, which seq-0-0 has, says that it led",
        );
    }

    #[test]
    fn a_member_that_has_lost_data_is_evidence_against_the_others_but_never_part_of_a_majority() {
        let with_c = |trimmed, last: (u64, u64)| {
            judge_with(|_, all| {
                let mut c = rebooted_at(0);
                let log = LogEvidence { trimmed, last, term: last.0, ..LogEvidence::default() };
                (c.lane, c.epoch_log) =
                    (LogEvidence::default(), Some(EpochLogEvidence { log, newest: None }));
                all.sequencers.insert(C, c);
            })
        };
        assert_proved(with_c((2, 60), (2, 60)), "entry 60 was committed");
        assert_proved(with_c((0, 0), (3, 1)), "a leader was elected in term 3");
        let Judgement::Recoverable(plan) = with_c((0, 0), (2, 70)) else { panic!() };
        assert_eq!((plan.attendance.lost, plan.vouchers[0].1.bound.floor), (vec![C], (2, 50)));

        let attendance = Attendance { intact: vec![B], lost: vec![A], unreachable: vec![C] };
        let judgement = judge_with(|a, _| epochs(a).log.intact = false);
        assert_eq!(judgement, Judgement::NoMajority(attendance));
    }
}

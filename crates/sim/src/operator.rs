//! The operator, who runs `lockstep recover` with the judgement that the real command uses, and
//! starts nodes with flags. The operator never lies about a disk, but may forget where a name has been.
//!
//! While faults go on, the operator also meddles at random. An operator who came afterwards whenever
//! the cluster was stuck would hide bugs of liveness. So the decision to come then is made here, from the simulator's own knowledge and by the rule in `docs/guarantees.md`:
//! a member of the epoch log has lost its data, and fewer than a majority of the members vote.
//! If half of the registrars have lost their files as well, the runbook's last resort for them comes first.

use lockstep_consensus::registrar::GroupId;
use lockstep_model::{NodeId, store::LogId};
use lockstep_sequencer::{
    Provenance,
    recovery::{self, Evidence, Judgement},
};

use crate::{
    MS, Micros, SECOND,
    machine::{Core, Input},
    world::World,
};

/// How long the cluster must have been waiting before the operator comes.
const RESPONSE_US: Micros = 3 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flag {
    TrustDisk,
    AdoptLog,
}

impl World {
    /// What the operator tells a sequencer that starts now.
    pub(crate) fn provenance(&self, node: NodeId) -> Provenance {
        let disks_never_restored = self.scenario.settings.disks_never_restored;
        let machine = self.machine(node);
        let (incarnation, flag) = (machine.identity.incarnation(), machine.flag);
        let (trust_disk, adopt_log) = (flag == Some(Flag::TrustDisk), flag == Some(Flag::AdoptLog));
        Provenance {
            incarnation,
            disks_never_restored,
            trust_disk,
            adopt_log,
            ..Provenance::default()
        }
    }

    /// Uses an override although nothing may be waiting for it, where its assumption is true.
    pub(crate) fn meddle(&mut self, node: NodeId) {
        let is_own_disk = |world: &World, node| {
            world.is_whole(node) || world.is_superseded(node) || world.machine(node).seems_current
        };
        if self.dice.percent(50) {
            let sequencers = self.scenario.topology.sequencers();
            let doubted: Vec<_> = sequencers.filter(|&node| !is_own_disk(self, node)).collect();
            self.recover(&doubted);
        } else if is_own_disk(self, node) && self.is_founded(node) {
            self.crash(node, MS);
            self.trust_disk(node);
        }
    }

    /// Gives `--trust-disk` to the sequencer's next starts.
    pub fn trust_disk(&mut self, node: NodeId) {
        self.machine_mut(node).flag.get_or_insert(Flag::TrustDisk);
        self.note_word(node);
    }

    /// A folder that is not whole yet may now rejoin without some of its peers.
    fn note_word(&mut self, node: NodeId) {
        let is_whole = self.is_whole(node);
        self.machine_mut(node).vacated.iter_mut().for_each(|it| it.was_vouched_for |= !is_whole);
    }

    /// Whether each of the sequencer's logs was intact for an earlier incarnation.
    fn is_superseded(&self, node: NodeId) -> bool {
        let machine = self.machine(node);
        let is_superseded = |log| {
            machine.log_disk.durable.log(log).vote.intact_for.is_some() && !machine.is_intact(log)
        };
        is_superseded(LogId::Lane)
            && (!self.epoch_members.contains(&node) || is_superseded(LogId::Epochs))
    }

    /// Runs `lockstep recover --accept-data-loss`. It reaches the nodes that are running, except
    /// those that are paused and those in `stopped`.
    pub fn recover(&mut self, stopped: &[NodeId]) -> Judgement {
        let mut evidence = Evidence::default();
        for machine in &self.machines {
            if stopped.contains(&machine.id) || self.now < machine.paused_until {
                continue;
            }
            if let Some(Core::Sequencer(core)) = machine.process.as_ref().map(|it| &it.core) {
                evidence.sequencers.insert(machine.id, core.evidence());
            }
            let received = machine.replica_status(self.now).and_then(|status| status.received);
            evidence.replicas.extend(received.map(|epoch| (machine.id, epoch)));
        }
        let judgement = recovery::judge(self.scenario.topology, &evidence);
        tracing::info!("the operator runs `recover`: {judgement:?}");
        if let Judgement::Recoverable(plan) = &judgement {
            for &(node, voucher) in &plan.vouchers {
                self.give(node, Input::Vouch(voucher));
                self.note_word(node);
            }
        }
        judgement
    }

    /// In a healed world, recovers the cluster if it stays in the state that needs an operator.
    ///
    /// # Panics
    /// If the command refuses, although what it must assume is true.
    pub(crate) fn recover_if_prescribed(&mut self) {
        let all_vote = |world: &World| world.epoch_voters() == world.epoch_members.len();
        let until = self.now + RESPONSE_US;
        self.demand("the epoch log is complete, or the operator comes", |world| {
            all_vote(world) || world.now >= until
        });
        if self.needs_operator() {
            self.trust_enough_registrars();
            // The operator knows whose disks were restored or emptied, and leaves those nodes out.
            let sequencers = self.scenario.topology.sequencers();
            let damaged: Vec<_> = sequencers.filter(|&node| !self.is_whole(node)).collect();
            let judgement = self.recover(&damaged);
            assert!(
                matches!(judgement, Judgement::Recoverable(_)),
                "`recover` does not end the wait: {judgement:?}\n{}",
                self.describe()
            );
        }
    }

    /// Restarts just enough of the registrars that have lost their files with `--trust-disk`.
    fn trust_enough_registrars(&mut self) {
        let counts = |node: &NodeId| self.machine(*node).records.of(GroupId::Epochs).is_complete;
        let (counting, empty): (Vec<_>, Vec<_>) = self.registrars().into_iter().partition(counts);
        let majority = (counting.len() + empty.len()) / 2 + 1;
        for &node in empty.iter().take(majority.saturating_sub(counting.len())) {
            self.kill(node, MS);
            self.trust_disk(node);
        }
    }

    fn needs_operator(&self) -> bool {
        let disk = |node: &NodeId| &self.machine(*node).log_disk.durable;
        let is_intact = |node: &NodeId| self.machine(*node).is_intact(LogId::Epochs);
        let members = || self.epoch_members.iter();
        let setting_applies = self.scenario.settings.disks_never_restored
            && members().all(|node| !is_intact(node) || disk(node).has_entries(LogId::Epochs));
        members().any(|node| !self.is_whole(*node) && !is_intact(node))
            && self.epoch_voters() <= self.epoch_members.len() / 2
            && !setting_applies
    }

    pub(crate) fn epoch_voters(&self) -> usize {
        let votes = |node: &&NodeId| self.sequencer_status(**node).is_some_and(|it| it.epoch_voter);
        self.epoch_members.iter().filter(votes).count()
    }
}

//! What can be done to the world. The nemesis draws these at random, and stories call them by name.
//!
//! Each fault lasts a given time, and faults may overlap freely. The exception is destroying data:
//! the promises assume that a majority of each group keeps its own, so see `can_damage`.

use lockstep_model::message::Digests;
use lockstep_model::{
    NodeId,
    store::{LogId, Promises},
};
use lockstep_sequencer::Answer;
use tracing::info;

use crate::{
    MS, Micros, Seen,
    log_disk::Image,
    machine::{Backup, Damage, Input},
    operator::Flag,
    state_disk::{Defect, StateDisk},
    streams::Stream,
    world::{Event, Local, World, group_of},
};

impl World {
    /// Ends a node's process, and more often than not cuts its machine's power too.
    pub fn crash(&mut self, node: NodeId, down_us: Micros) {
        self.kill(node, down_us);
        if self.dice.percent(60) {
            self.reboot(node);
        }
    }

    /// Clears the memory of a machine whose process has ended.
    pub fn reboot(&mut self, node: NodeId) {
        self.machine_mut(node).promised = Promises::default();
    }

    /// Ends a node's process. Of its unsynced writes, a random prefix survives.
    pub fn kill(&mut self, node: NodeId, down_us: Micros) {
        let (now, down_us) = (self.now, if self.healed { MS } else { down_us });
        // It may have trimmed its log for an epoch that it learnt of and has told nobody.
        self.release_known_to(node);
        self.inspect_node(node);
        let _tracing = self.tracing_as(node);
        info!("crashes for {} ms", down_us / MS);
        self.tally.counters.merge(&self.machine(node).counters(now));

        let process = self.machine(node).process.as_ref();
        self.tally.seen[Seen::TurnLost] += u64::from(process.is_some_and(|it| it.turn.is_some()));

        let disk = self.machine(node).state_disk.clone();
        let unsynced = self.machine(node).log_disk.unsynced();
        let dice = self.dice_of(Stream::Disk, node);
        disk.change_log.lose(|is_synced| !is_synced && dice.percent(50));
        let kept = dice.between(0, unsynced as u64) as usize;
        self.tally.seen[Seen::TornTail] += u64::from(kept < unsynced);
        let machine = self.machine_mut(node);
        machine.log_disk.sync(kept);
        machine.log_disk.crash();
        machine.life += 1;
        machine.paused_until = 0;
        machine.down_until = machine.down_until.max(now + down_us);
        let callers = machine.process.take().map(|process| process.callers).unwrap_or_default();
        callers.into_keys().for_each(|submission_id| self.answered(submission_id, Answer::Unknown));
        self.close_connections(node);
        self.check_durable();
        self.after(down_us, Event::Start(node));
    }

    /// Tells a node to stop. It does once it has drained, or after `max_wait_us` at the latest.
    pub fn drain(&mut self, node: NodeId, max_wait_us: Micros, down_us: Micros) {
        let Some(process) = &mut self.machine_mut(node).process else { return };
        process.down_once_drained = Some(down_us);
        self.give(node, Input::Drain);
        self.after_on(max_wait_us, node, Local::Crash { down_us });
    }

    /// Freezes a process. Its clock and its disk go on, and messages pile up for it.
    pub fn pause(&mut self, node: NodeId, span_us: Micros) {
        let _tracing = self.tracing_as(node);
        info!("pauses for {} ms", span_us / MS);
        let until = self.now + span_us;
        let machine = self.machine_mut(node);
        machine.paused_until = machine.paused_until.max(until);
    }

    /// No write of a sequencer's logs finishes, and none fails. Its process runs on.
    pub fn hang_disk(&mut self, node: NodeId, span_us: Micros) {
        self.machine_mut(node).disk_hung_until = self.now + span_us;
    }

    /// Gives a replica's store room for this many bytes of rows, or for any number.
    pub fn resize_disk(&mut self, node: NodeId, capacity: Option<u64>) {
        self.machine(node).state_disk.state().capacity = capacity;
    }

    /// From now on a replica's disk has no room for a sibling's copy beside its own store.
    pub fn crowd_disk(&mut self, node: NodeId) {
        self.machine(node).state_disk.state().has_room_for_one_store = true;
    }

    /// Lets dead rows take all the room of a replica's store, or ends the compaction that frees it.
    pub fn await_compaction(&mut self, node: NodeId, awaits: bool) {
        self.machine(node).state_disk.state().awaits_compaction = awaits;
    }

    pub fn set_margin(&mut self, node: NodeId, margin: lockstep_model::store::Margin) {
        self.machine(node).state_disk.state().margin = margin;
    }

    /// From its next start, a replica's commits may pass its room by only this much.
    pub fn limit_overdraft(&mut self, node: NodeId, bytes: u64) {
        self.machine(node).state_disk.state().overdraft = Some(bytes);
    }

    /// From now on, what a replica archives on its disk cannot be read back.
    pub fn spoil_archives(&mut self, node: NodeId) {
        self.machine(node).state_disk.state().loses_scratch = true;
    }

    /// A partition's disks have no room for a while, until its replicas have had time to notice more.
    pub(crate) fn run_with_full_disks(&mut self, span_us: Micros) {
        let replicas = group_of(self.scenario.topology.replicas().next().expect("there is one"));
        let checkpoint_us = self.scenario.settings.checkpoint_interval.as_micros() as Micros;
        for (capacity, span_us) in [(Some(0), span_us), (None, checkpoint_us)] {
            replicas.iter().for_each(|&node| self.resize_disk(node, capacity));
            self.run_for(span_us);
        }
    }

    /// Loses what one node sends to another.
    pub fn cut(&mut self, from: NodeId, to: NodeId, span_us: Micros) {
        let link = self.network.link(self.index(from), self.index(to));
        link.cut_until = link.cut_until.max(self.now + span_us);
    }

    /// Keeps a sequencer behind on the epochs, while its lane's log goes on.
    pub fn withhold_epochs(&mut self, node: NodeId, span_us: Micros) {
        self.network.epochs_withheld = Some((self.index(node), self.now + span_us));
    }

    pub fn withhold_digests(&mut self, span_us: Micros) {
        self.network.digests_withheld = (None, self.now + span_us);
    }

    pub fn withhold_digests_of(&mut self, replica: NodeId, span_us: Micros) {
        self.network.digests_withheld = (Some(replica), self.now + span_us);
    }

    /// Flips a bit of this value in the next renewal that holds it. The loan that its sender makes is right.
    pub fn spoil_renewal(&mut self, value: &'static [u8]) {
        self.network.renewal_spoiled = Some(value);
    }

    /// The story is about to have a [rotten row](World::rot_row) lent and used. Replicas may be wrong for this long.
    pub fn expect_wrong_loan(&mut self, span_us: Micros) {
        (self.has_lent_rot, self.tainted_until) = (true, self.now + span_us);
    }

    /// In one seed of 16, a replica now and then seems to have made a wrong row set. No answer is wrong, so every check
    /// holds while the cluster goes back to its checkpoints, in the middle of the other faults.
    pub(crate) fn spoil_digests(&mut self, from: usize, report: &mut Digests) {
        let (second, is_due) = (self.now / crate::SECOND, self.now % crate::SECOND < 100 * MS);
        let is_drawn = self.scenario.seed % 16 == 5
            && self.scenario.storm_us > 0
            && !self.scenario.owes_service;
        if is_drawn && is_due && !self.healed && (second as usize + from).is_multiple_of(5) {
            self.has_lent_rot = true;
            report.by_epoch.iter_mut().for_each(|(_, digest)| digest.row_sets ^= 1 + from as u64);
        }
    }

    pub fn isolate(&mut self, node: NodeId, span_us: Micros) {
        let _tracing = self.tracing_as(node);
        info!("is cut off for {} ms", span_us / MS);
        for other in self.scenario.topology.nodes() {
            self.cut(node, other, span_us);
            self.cut(other, node, span_us);
        }
    }

    /// Ends one node's outage early.
    pub fn revive(&mut self, node: NodeId) {
        self.machine_mut(node).down_until = 0;
        self.start(node);
    }

    /// Copies a node's disks as they are now.
    pub fn back_up(&self, node: NodeId) -> Backup {
        let machine = self.machine(node);
        Backup {
            logs: machine.log_disk.durable.clone(),
            rows: machine.state_disk.state().rows.clone(),
            records: machine.records.clone(),
        }
    }

    /// Whether the node has made good any data that was destroyed.
    pub fn is_whole(&self, node: NodeId) -> bool {
        self.machine(node).damage.is_none()
    }

    /// Whether a majority of each of the node's groups would still be whole without it.
    pub(crate) fn can_damage(&self, node: NodeId) -> bool {
        let spares = |group: &[NodeId]| {
            let damaged = |other: &&NodeId| **other == node || !self.is_whole(**other);
            !group.contains(&node) || group.iter().filter(damaged).count() <= group.len() / 2
        };
        self.machine(node).predecessor.is_none()
            && spares(&group_of(node))
            && spares(&self.epoch_members)
    }

    /// Kills a node, which comes back with the disks of `backup`.
    pub fn restore(&mut self, node: NodeId, backup: Backup, down_us: Micros) {
        assert!(self.can_damage(node), "destroying {node}'s disk is outside the promises");
        self.kill(node, down_us);
        let _tracing = self.tracing_as(node);
        info!("gets an older disk, or an empty one");
        self.forget_replacements(node);
        self.restore_records(node, backup.records);
        let machine = self.machine_mut(node);
        (machine.flag, machine.seems_current) = (None, false);
        machine.log_disk.replace(backup.logs);
        machine.state_disk = StateDisk::holding(backup.rows);
        machine.damage = Some(Damage::Open);
    }

    /// Damages the last `entries` of a stopped sequencer's lane and wards, which passes for a torn write.
    /// Any number of nodes may suffer this, but service is owed only if some member has each entry.
    pub fn lose_tail(&mut self, node: NodeId, entries: usize) {
        self.lose_tails_of(node, &[LogId::Lane, LogId::FirstWard, LogId::SecondWard], entries);
    }

    /// As [`World::lose_tail`], but spares the sequencer's own lane.
    pub fn lose_wards_tails(&mut self, node: NodeId) {
        self.lose_tails_of(node, &LogId::WARDS, usize::MAX);
    }

    fn lose_tails_of(&mut self, node: NodeId, logs: &[LogId], entries: usize) {
        assert!(self.machine(node).process.is_none(), "{node} is running");
        if self.machine_mut(node).log_disk.lose_tails(logs, entries) {
            let _tracing = self.tracing_as(node);
            info!("loses the tails of its logs");
            self.tally.saw(Seen::LostTail);
            let machine = self.machine_mut(node);
            (machine.flag, machine.seems_current) = (None, false);
            machine.damage = Some(Damage::Open);
        }
    }

    /// Restarts a sequencer on an empty folder, as if its volume had failed to mount, and returns
    /// the volume. Any number of nodes may suffer this, but service is owed only after
    /// [`World::mount`].
    pub fn unmount(&mut self, node: NodeId) -> Backup {
        self.kill(node, MS);
        let volume = self.back_up(node);
        let machine = self.machine_mut(node);
        machine.log_disk.replace(Image::default());
        machine.damage = Some(Damage::Open);
        volume
    }

    /// Restarts a sequencer on the volume that [`World::unmount`] took from it.
    pub fn mount(&mut self, node: NodeId, volume: Backup) {
        self.kill(node, MS);
        let machine = self.machine_mut(node);
        machine.log_disk.replace(volume.logs);
        machine.damage = None;
    }

    /// Whether [`World::replace`] would be the only loss of this sequencer's data.
    pub(crate) fn can_replace(&self, node: NodeId) -> bool {
        self.is_whole(node)
            && self.machines.iter().all(|machine| machine.predecessor.is_none())
            && self.is_founded(node)
    }

    /// Whether the sequencer's groups are past their first moment, in which they need every founder.
    pub(crate) fn is_founded(&self, node: NodeId) -> bool {
        let is_founded = |group: &[NodeId], log| {
            let has_entries =
                |member: &NodeId| self.machine(*member).log_disk.durable.has_entries(log);
            group.iter().filter(|member| self.is_whole(**member)).all(has_entries)
        };
        is_founded(&group_of(node), LogId::Lane) && is_founded(&self.epoch_members, LogId::Epochs)
    }

    /// Gives a sequencer's name to an empty machine, even if that leaves no majority with its data.
    /// No answer may be wrong because of it, but service is owed only after [`World::bring_back`].
    pub fn replace(&mut self, node: NodeId) {
        self.kill(node, MS);
        self.reboot(node);
        let _tracing = self.tracing_as(node);
        info!("is replaced by an empty machine");
        self.tally.saw(Seen::MachineReplaced);
        let identity = self.claim(node);
        let machine = self.machine_mut(node);
        (machine.identity, machine.flag, machine.seems_current) = (identity, None, false);
        machine.predecessor = Some(machine.log_disk.durable.clone());
        machine.log_disk.replace(Image::default());
        machine.damage = Some(Damage::Open);
    }

    /// Undoes [`World::replace`] with `--adopt-log`, unless the new machine has caught up by itself.
    pub fn bring_back(&mut self, node: NodeId) {
        let predecessor = self.machine_mut(node).predecessor.take();
        let Some(predecessor) = predecessor.filter(|_| !self.is_whole(node)) else { return };
        self.kill(node, MS);
        self.reboot(node);
        let _tracing = self.tracing_as(node);
        info!("gets the logs of the machine that it replaced");
        let identity = self.claim(node);
        let machine = self.machine_mut(node);
        (machine.identity, machine.flag) = (identity, Some(Flag::AdoptLog));
        machine.log_disk.replace(predecessor.merged_with(&machine.log_disk.durable));
        machine.damage = None;
    }

    /// Ends every fault. Destroyed data stays destroyed, but a replaced machine's is brought back.
    pub fn heal(&mut self) {
        info!("the world heals at {} ms", self.now / MS);
        self.healed = true;
        self.network.heal();
        self.resume_reading();
        for node in self.scenario.topology.nodes() {
            self.bring_back(node);
            if self.machine(node).process.as_ref().is_some_and(|p| p.down_once_drained.is_some()) {
                self.crash(node, 0);
            }
            let machine = self.machine_mut(node);
            (machine.down_until, machine.paused_until, machine.disk_slow_until) = (0, 0, 0);
            (machine.slowness, machine.disk_hung_until) = (None, 0);
            machine.state_disk.state().defect.take_if(|defect| *defect != Defect::Corrupt);
            machine.flag.take_if(|it| *it == Flag::TrustDisk);
            machine.process.iter_mut().for_each(|process| process.ambush = None);
            self.start(node);
            self.wake_by(node, Micros::MAX);
        }
    }
}

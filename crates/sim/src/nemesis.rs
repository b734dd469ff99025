//! Draws faults from the seed, with a taste for leaders and for the worst moment.

use bytes::Bytes;
use enum_map::Enum;
use lockstep_model::{LaneId, NodeId, PartitionId, Zone, store::LogId};
use tracing::info;

use crate::{
    MS, Micros, SECOND, Scenario, Seen,
    connections::CONNECTIONS,
    machine::{Backup, Damage, Rot},
    state_disk::{Defect, StateDisk},
    workload::blind_key,
    world::{Event, Local, World, group_of},
};

const MAX_BACKUPS: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Incident {
    Crash,
    /// A stop with warning, as on SIGTERM.
    Drain,
    /// A crash in the middle of a log write or a checkpoint.
    Ambush,
    /// Every node at once. They come back one by one.
    PowerCut,
    ZoneDown,
    /// Of a lane, of the epoch log or of a partition.
    MajorityDown,
    PartitionDown,
    /// Any [`LaneFault`], for long enough that a deputy stands in. Sometimes the next lane has one too.
    LaneDown,
    Pause,
    GroupPaused,
    ClockJump,
    /// A sequencer leaves one client connection unread, or is paused, perhaps until ids are
    /// forgotten.
    Unread,

    Isolation,
    /// A node that cannot hear, or cannot be heard.
    OneWay,
    Split,
    /// Links at random, so that two nodes that both reach a third may not reach each other.
    CutLinks,
    SlowLinks,
    /// For seconds, every round trip is several times what the timers assume.
    LongRoundTrip,
    /// For seconds, a machine is slow and never silent. A leader then hands over.
    SlowMachine,

    /// If it lasts longer than a second, a sequencer's disk hangs altogether.
    SlowDisk,
    DiskFailure,
    EmptyDisk,
    OldDisk,
    /// A bare majority commits; then one of it gets an old disk while the rest of it are paused.
    Amnesia,
    /// The same, and an empty machine then replaces one of those that are paused. The data may now
    /// be gone, and the cluster must then stay down until the old machine's disk is brought back.
    HastyReplacement,
    /// An empty machine replaces one that is only paused, or cut off from some nodes or from all.
    LiveReplacement,
    /// A sequencer's name moves to an empty machine or to any that has had it. Once that one has
    /// caught up, a bare majority commits, and the name moves again while the rest of it are paused.
    /// Half of the time, nobody runs `lockstep replace` for either move.
    ReplaceAndReturn,
    /// `lockstep recover` or a restart with `--trust-disk`, at any moment when it is truthful.
    Meddling,
    /// A replica's store fails its checksums, or one row in it does. A log that does is discarded, like an empty disk.
    Corruption,
    SilentRot,
}

/// What befalls the sequencers of a lane.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LaneFault {
    AllCrash,
    /// All but the one in this zone.
    TwoCrash(Zone),
    /// They reach each other and their replicas, and no other lane.
    CutOff,
    CutFrom(LaneId),
    /// The two outside this zone hear only each other, and all but the third member hear them.
    TwoDeaf(Zone),
}

impl World {
    pub(crate) fn any_lane_fault(&mut self, lane: LaneId) -> LaneFault {
        use LaneFault::*;
        let (zone, lanes) = (self.dice.pick(&Zone::ALL), self.scenario.topology.lanes);
        let steps = self.dice.between(1, (lanes - 1).max(1).into()) as u16;
        let other = LaneId((lane.0 + steps) % lanes);
        self.dice.pick(&[AllCrash, AllCrash, TwoCrash(zone), CutOff, CutFrom(other), TwoDeaf(zone)])
    }

    pub(crate) fn strike_lane(&mut self, lane: LaneId, fault: LaneFault, span_us: Micros) {
        let members = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone));
        let mut cut_where = |cuts: &dyn Fn((LaneId, Zone), (LaneId, Zone)) -> bool| {
            self.cut_where(span_us, |_, from, to| match (from, to) {
                (NodeId::Sequencer(a, x), NodeId::Sequencer(b, y)) => cuts((a, x), (b, y)),
                _ => false,
            })
        };
        match fault {
            LaneFault::AllCrash => self.crash_all(members, span_us),
            LaneFault::TwoCrash(zone) => {
                self.crash_all(members.into_iter().filter(|it| it.zone() != zone), span_us)
            }
            LaneFault::CutOff => cut_where(&|(from, _), (to, _)| (from == lane) != (to == lane)),
            LaneFault::CutFrom(other) => cut_where(&|(from, _), (to, _)| {
                from != to && [(lane, other), (other, lane)].contains(&(from, to))
            }),
            LaneFault::TwoDeaf(third) => {
                let is_deaf = |(it, zone)| it == lane && zone != third;
                cut_where(&|from, to| is_deaf(from) != is_deaf(to) && (is_deaf(to) || to.0 == lane))
            }
        }
    }

    pub(crate) fn schedule_incident(&mut self) {
        let gap_us = self.dice.between(0, 2 * self.scenario.incident_gap_us);
        // Faults also come in clusters, to hit nodes that are recovering.
        let gap_us = if self.dice.percent(25) { gap_us / 10 } else { gap_us };
        self.after(gap_us, Event::Incident);
    }

    pub(crate) fn incident(&mut self) {
        let drawn = self.dice.weighted(&self.scenario.incidents);
        let Some(incident) = drawn.filter(|_| !self.healed) else { return };
        self.schedule_incident();
        let node = match incident {
            Incident::PartitionDown
            | Incident::DiskFailure
            | Incident::Corruption
            | Incident::SilentRot => self.any_replica(),
            Incident::Amnesia
            | Incident::HastyReplacement
            | Incident::ReplaceAndReturn
            | Incident::Meddling
            | Incident::LaneDown
            | Incident::Unread => self.any_sequencer(),
            Incident::SlowMachine if self.dice.percent(75) => self.any_sequencer(),
            _ => self.any_victim(),
        };
        // Who leads is the protocol's choice.
        self.add_to_script((
            incident as usize,
            matches!(node, NodeId::Replica(..)).then_some(node),
        ));
        self.strike_if_allowed(incident, node);
    }

    /// A handover lasts a few hops, so a fault at a random time would seldom meet one.
    pub(crate) fn notice_handover(&mut self, from: NodeId, to: NodeId) {
        use Incident::*;
        let kinds = [Crash, Drain, Pause, Isolation, OneWay, EmptyDisk, OldDisk, LiveReplacement];
        let (incident, node) = (self.dice.pick(&kinds), self.dice.pick(&[from, to]));
        if self.scenario.incidents[incident] > 0 && self.dice.percent(50) {
            let delay_us = self.dice.spread(10, 4 * self.scenario.link_us + self.scenario.disk_us);
            self.after(delay_us, Event::Strike(incident, node));
        }
    }

    /// Most state transfers are short too. In a fifth of the seeds, donors crash soon after their offers.
    /// In another, the recipient's disk has no room for two stores, or none at all for a while.
    pub(crate) fn notice_offer(&mut self, donor: NodeId, recipient: NodeId) {
        let Scenario { seed, incidents, link_us, disk_us, .. } = self.scenario;
        if seed % 5 == 3 && incidents[Incident::Crash] > 0 && self.dice.percent(25) {
            let delay_us = self.dice.spread(10, 4 * (link_us + disk_us));
            self.after(delay_us, Event::Strike(Incident::Crash, donor));
        }
        if seed % 5 == 2 && self.scenario.storm_us > 0 {
            let disk = self.machine(recipient).state_disk.clone();
            disk.state().has_room_for_one_store |= self.dice.percent(50);
            let first = self.dice.spread(1, 100) - 1;
            disk.state().refused_pieces = first..first + self.dice.pick(&[0, 0, 1, 10]);
        }
    }

    /// Donors also crash in the middle of a copy, and pieces change on their way.
    pub(crate) fn notice_piece(&mut self, donor: NodeId, number: u64, piece: &mut Bytes) {
        let Scenario { seed, incidents, .. } = self.scenario;
        // A copy in thousands of pieces must have its chance too.
        if self.healed || !number.is_power_of_two() || !self.dice.percent(10) {
            return;
        }
        if seed % 5 == 3 && incidents[Incident::Crash] > 0 {
            self.tally.saw(Seen::DonorDied);
            self.after(0, Event::Strike(Incident::Crash, donor));
        } else if seed % 5 == 1 && self.scenario.storm_us > 0 {
            self.tally.saw(Seen::PieceDamaged);
            let mut bytes = piece.to_vec();
            bytes[self.dice.between(0, piece.len() as u64 - 1) as usize] ^= 4;
            *piece = bytes.into();
        }
    }

    /// Two faults that do something new only to a healthy cluster, which one at a random time seldom meets.
    pub(crate) fn disturb_calm(&mut self) {
        if self.healed {
            return;
        }
        if self.scenario.sends_to_leaders && self.dice.percent(20) {
            let (replica, span_us) = (self.any_replica(), self.dice.between(10 * MS, 50 * MS));
            self.pause(replica, span_us);
        }
        if self.scenario.drains_beside_dead_peer
            && self.epoch_voters() == self.epoch_members.len()
            && self.dice.percent(20)
        {
            let mut members = self.epoch_members.clone();
            members.sort_by_cached_key(|_| self.dice.any());
            self.crash_all(members.split_off(members.len() / 2 + 1), 3 * SECOND);
            let down_us = self.dice.spread(MS, SECOND);
            self.drain(members[0], 2 * SECOND, down_us);
        }
    }

    pub(crate) fn strike_if_allowed(&mut self, incident: Incident, node: NodeId) {
        let destroys = matches!(
            incident,
            Incident::EmptyDisk
                | Incident::OldDisk
                | Incident::Corruption
                | Incident::SilentRot
                | Incident::LiveReplacement
                | Incident::ReplaceAndReturn
        );
        let applies = incident != Incident::LiveReplacement || self.can_replace_alive(node);
        if applies && (!destroys || self.can_damage(node)) {
            let span_us = self.any_span();
            let tracing = self.tracing_as(node);
            info!("meets {incident:?} for {} ms", span_us / MS);
            drop(tracing);
            self.tally.incidents[incident] += 1;
            self.strike(incident, node, span_us);
        }
    }

    fn strike(&mut self, incident: Incident, node: NodeId, span_us: Micros) {
        let (until, everyone) = (self.now + span_us, self.scenario.topology.nodes());
        match incident {
            Incident::Crash => self.crash(node, span_us),
            Incident::Drain => {
                let max_wait_us = self.any_span();
                self.drain(node, max_wait_us, span_us);
            }
            Incident::Ambush => {
                let process = &mut self.machine_mut(node).process;
                process.iter_mut().for_each(|process| process.ambush = Some(span_us));
            }
            Incident::PowerCut => {
                self.crash_all(everyone, span_us / 2);
                self.scenario.topology.nodes().for_each(|node| self.reboot(node));
                self.damage_tails();
            }
            Incident::ZoneDown => {
                self.crash_all(everyone.filter(|other| other.zone() == node.zone()), span_us);
            }
            Incident::MajorityDown => {
                let (majority, _) = self.divide_group(node);
                self.crash_all(majority, span_us);
                self.damage_tails();
            }
            Incident::PartitionDown => {
                let span_us = self.dice.between(span_us, 5 * SECOND);
                self.crash_all(group_of(node), span_us);
            }
            Incident::LaneDown => {
                let span_us = self.dice.between(span_us, 5 * SECOND);
                let NodeId::Sequencer(lane, _) = node else { unreachable!("a lane is struck") };
                let next = self.scenario.topology.deputies_of(lane).next();
                for lane in next.filter(|_| self.dice.percent(20)).into_iter().chain([lane]) {
                    let fault = self.any_lane_fault(lane);
                    self.strike_lane(lane, fault, span_us);
                }
            }
            Incident::Pause => self.pause(node, span_us),
            Incident::GroupPaused => {
                group_of(node).into_iter().for_each(|n| self.pause(n, span_us))
            }
            Incident::ClockJump => {
                let jump_us = self.dice.spread(10 * MS, 3600 * SECOND);
                let process = &mut self.machine_mut(node).process;
                process.iter_mut().for_each(|process| process.clock.jumped_us += jump_us);
                self.wake_by(node, self.now);
            }
            Incident::Unread => {
                let remembered_ms = self.scenario.settings.record_life().as_millis() as u64;
                let span_us = self.dice.between(0, 2 * remembered_ms * MS);
                let number = self.dice.between(0, CONNECTIONS - 1);
                match self.dice.percent(30) {
                    true => self.pause(node, span_us),
                    false => self.leave_one_unread((node, number), span_us),
                }
            }

            Incident::Isolation => self.isolate(node, span_us),
            Incident::OneWay => {
                let deaf = self.dice.percent(50);
                self.cut_where(span_us, |_, from, to| node == if deaf { to } else { from });
            }
            Incident::Split => {
                let side: Vec<_> = everyone.filter(|_| self.dice.percent(40)).collect();
                self.cut_where(span_us, |_, from, to| side.contains(&from) != side.contains(&to));
            }
            Incident::CutLinks => {
                let share = self.dice.spread(5, 50);
                self.cut_where(span_us, |world, _, _| world.dice.percent(share));
            }
            Incident::SlowLinks => {
                let (slow, all) = (self.index(node), self.dice.percent(20));
                let nodes = self.machines.len();
                for (from, to) in (0..nodes * nodes).map(|link| (link / nodes, link % nodes)) {
                    if all || from == slow || to == slow {
                        self.network.link(from, to).slow_until = until;
                    }
                }
            }

            Incident::LongRoundTrip => {
                let extra_us = self.dice.spread(4 * MS, 20 * MS);
                self.lengthen_links(extra_us, 2 * SECOND + span_us);
            }
            Incident::SlowMachine => {
                let slowness = self.any_slowness();
                self.slow_down(node, slowness, 3 * SECOND + span_us);
            }

            Incident::SlowDisk if span_us > SECOND && matches!(node, NodeId::Sequencer(..)) => {
                self.hang_disk(node, span_us)
            }
            Incident::SlowDisk => self.machine_mut(node).disk_slow_until = until,
            Incident::DiskFailure => {
                let defect = Defect::CommitFails { applied: self.dice.percent(50) };
                self.machine(node).state_disk.state().defect.get_or_insert(defect);
            }
            Incident::EmptyDisk => self.swap_disk(node, Backup::default(), span_us / 4),
            Incident::OldDisk => {
                let index = self.index(node);
                let backup = self.dice.pick(&self.machines[index].backups);
                self.swap_disk(node, backup, span_us / 4);
            }
            Incident::Amnesia | Incident::HastyReplacement => {
                let (knowing, ignorant) = self.divide_group(node);
                let span_us = self.dice.spread(20 * MS, 500 * MS);
                let backup = self.back_up(node).into();
                ignorant.into_iter().for_each(|other| self.isolate(other, span_us));
                let replace = incident == Incident::HastyReplacement;
                self.after(span_us, Event::Forget { victim: node, backup, knowing, replace });
            }
            Incident::LiveReplacement => {
                if self.dice.percent(30) {
                    self.pause(node, span_us);
                }
                let share = self.dice.pick(&[0, 30, 60]);
                let loyal = everyone.filter(|_| self.dice.percent(share)).collect();
                self.replace_alive(node, loyal, span_us);
            }
            Incident::ReplaceAndReturn => {
                if self.dice.percent(50) {
                    let copies_folder = self.dice.percent(50);
                    if copies_folder && self.dice.percent(30) {
                        self.swap_for_copy(node);
                    } else {
                        self.move_away(node, copies_folder);
                    }
                    if copies_folder && self.dice.percent(50) {
                        self.meddle(node);
                    }
                } else {
                    self.replace_onto_any_folder(node);
                }
                self.after(span_us, Event::Return { node, knowing: None });
            }
            Incident::Meddling => self.meddle(node),
            Incident::Corruption if self.dice.percent(50) && self.flip(node, span_us) => {}
            Incident::Corruption => {
                self.machine(node).state_disk.state().defect = Some(Defect::Corrupt);
                self.machine_mut(node).damage = Some(Damage::Hidden);
            }
            Incident::SilentRot => self.rot(node, span_us),
        }
    }

    pub(crate) fn forget(
        &mut self,
        victim: NodeId,
        backup: Backup,
        knowing: &[NodeId],
        replace: bool,
    ) {
        if !self.healed && self.can_damage(victim) {
            let span_us = self.dice.between(200 * MS, 1500 * MS);
            knowing.iter().for_each(|&node| self.pause(node, span_us));
            self.swap_disk(victim, backup, MS);
            let replaced = self.dice.pick(&knowing[1..]);
            if replace && self.can_replace(replaced) {
                self.replace(replaced);
                let span_us = self.dice.between(200 * MS, 3 * SECOND);
                self.after(span_us, Event::BringBack(replaced));
            }
        }
    }

    /// The later steps of [`Incident::ReplaceAndReturn`].
    pub(crate) fn return_name(&mut self, node: NodeId, knowing: Option<Vec<NodeId>>) {
        let span_us = self.dice.spread(20 * MS, 500 * MS);
        match knowing {
            _ if self.healed => {}
            None if !self.is_whole(node) => self.after(span_us, Event::Return { node, knowing }),
            None => {
                let (knowing, ignorant) = self.divide_group(node);
                ignorant.into_iter().for_each(|other| self.isolate(other, span_us));
                self.after(span_us, Event::Return { node, knowing: Some(knowing) });
            }
            Some(knowing) if self.can_damage(node) && self.can_move_back(node) => {
                let span_us = self.dice.between(200 * MS, 1500 * MS);
                knowing.iter().for_each(|&node| self.pause(node, span_us));
                if self.machine(node).vacated.is_none() {
                    self.replace_onto_any_folder(node);
                } else {
                    self.move_back(node);
                    if self.dice.percent(40) {
                        self.reboot(node);
                    }
                }
                if self.dice.percent(50) {
                    self.after(span_us / 4, Event::Meddle(node));
                }
            }
            Some(_) => {}
        }
    }

    fn replace_onto_any_folder(&mut self, node: NodeId) {
        let former = self.machine(node).former.clone();
        let others = [Backup::default(), self.back_up(node)];
        let folders =
            if former.is_empty() || self.dice.percent(20) { &others[..] } else { &former };
        let folder = self.dice.pick(folders);
        self.replace_onto(node, folder);
    }

    fn swap_disk(&mut self, node: NodeId, backup: Backup, down_us: Micros) {
        self.restore(node, backup, down_us);
        if self.dice.percent(60) {
            self.reboot(node);
        }
    }

    /// Now and then copies a disk while it is in use, for a later [`Incident::OldDisk`].
    pub(crate) fn hoard_backup(&mut self, node: NodeId) {
        // A copy of a rotten row would bring the rot back at a time that nothing accounts for.
        if self.dice.percent(2) && self.machine(node).rot.is_none() {
            let backup = self.back_up(node);
            let slot = self.dice.between(0, MAX_BACKUPS - 1) as usize;
            let backups = &mut self.machine_mut(node).backups;
            match backups.get_mut(slot) {
                Some(old) => *old = backup,
                None => backups.push(backup),
            }
        }
    }

    /// Any stored row may change, vanish or go back to an older version, and no answer may be wrong for that.
    pub fn flip(&mut self, node: NodeId, span_us: Micros) -> bool {
        let disk = self.machine(node).state_disk.clone();
        let damage = [StateDisk::flip, StateDisk::lose, StateDisk::revert];
        let has_flipped = self.machine(node).rot.is_none()
            && damage[self.dice.between(0, 2) as usize](&disk, &mut self.dice);
        if has_flipped {
            let machine = self.machine_mut(node);
            (machine.rot, machine.damage) = (Some(Rot::Flipped), Some(Damage::Hidden));
            // A restart empties the cache, so that the row is read.
            self.after_on(0, node, Local::Crash { down_us: span_us / 20 });
        }
        has_flipped
    }

    /// Changes a stored row along with its checksum and its witness. The story must not read it.
    pub fn rot_row(&mut self, node: NodeId, key: &[u8]) {
        assert!(self.can_damage(node), "damaging {node}'s disk is outside the promises");
        assert!(self.plant_rot(node, key), "{node} has not stored that row");
    }

    fn plant_rot(&mut self, node: NodeId, key: &[u8]) -> bool {
        let machine = self.machine_mut(node);
        let Some(row) = machine.state_disk.rot(key) else { return false };
        (machine.rot, machine.damage) = (Some(Rot::Planted), Some(Damage::Hidden));
        self.tell_watchers_of_rot(row);
        true
    }

    /// Only a blind key rots along with its checksum, because such a value gives a wrong answer if it
    /// is read, and no promise covers that. One machine at most, so that a majority is right.
    fn rot(&mut self, node: NodeId, span_us: Micros) {
        let first = self.machine(node).rot.is_none()
            && self.machines.iter().all(|machine| machine.rot.is_none_or(|it| it == Rot::Flipped));
        let mut tags = 0..self.scenario.tags;
        if first && let Some(tag) = tags.find(|&tag| self.plant_rot(node, &blind_key(tag))) {
            // A replay makes the row's later loans again, and reports their digests though it need not send them.
            let disk = StateDisk::holding(self.machine(node).state_disk.state().rows.clone());
            if let Ok(Some(stored)) = lockstep_executor::stored_watermark(&*disk) {
                let is_later = |&(of, epoch): &_| of == tag && !stored.covers(epoch);
                self.has_lent_rot |= self.blind_loans.iter().any(is_later);
            }
            // A restart empties the cache, which may still hold the right value.
            if self.dice.percent(70) {
                self.after_on(0, node, Local::Crash { down_us: span_us / 20 });
            }
        }
    }

    /// Happens in half of the seeds. `recover` needs a majority of undamaged disks, so none is taken
    /// from an epoch log that may need that command.
    fn damage_tails(&mut self) {
        if self.scenario.seed % 4 < 2 && self.epoch_members.iter().all(|&it| self.is_whole(it)) {
            self.scenario.topology.all_lanes().for_each(|lane| self.damage_tails_of(lane));
        }
    }

    /// The stopped members may all lose their tails, but for the one with the best log.
    fn damage_tails_of(&mut self, lane: LaneId) {
        let mut members = group_of(NodeId::Sequencer(lane, Zone(0)));
        members.sort_by_key(|&node| self.machine(node).log_disk.durable.last(LogId::Lane).rank());
        if members.iter().all(|&node| self.is_whole(node)) {
            for node in [members[0], members[1]] {
                if self.machine(node).process.is_none() && self.dice.percent(70) {
                    let entries = self.dice.spread(1, 100) as usize;
                    self.lose_tail(node, entries);
                }
            }
        }
    }

    fn crash_all(&mut self, nodes: impl IntoIterator<Item = NodeId>, span_us: Micros) {
        for node in nodes {
            let down_us = self.dice.between(span_us / 2, span_us);
            self.crash(node, down_us);
        }
    }

    fn cut_where(&mut self, span_us: Micros, cuts: impl Fn(&mut World, NodeId, NodeId) -> bool) {
        let topology = self.scenario.topology;
        for (from, to) in topology.nodes().flat_map(|a| topology.nodes().map(move |b| (a, b))) {
            if cuts(self, from, to) {
                self.cut(from, to, span_us);
            }
        }
    }

    /// Splits one of the node's groups into a bare majority with the node first, and the rest.
    fn divide_group(&mut self, node: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
        let epoch_log = self.epoch_members.contains(&node) && self.dice.percent(50);
        let mut group = if epoch_log { self.epoch_members.clone() } else { group_of(node).into() };
        group.sort_by_cached_key(|&member| (member != node, self.dice.any()));
        let minority = group.split_off(group.len() / 2 + 1);
        (group, minority)
    }

    fn any_span(&mut self) -> Micros {
        let min = self.dice.pick(&[MS, 30 * MS, 200 * MS]);
        self.dice.spread(min, 2500 * MS)
    }

    pub(crate) fn any_victim(&mut self) -> NodeId {
        if self.dice.percent(50) { self.any_replica() } else { self.any_sequencer() }
    }

    fn any_replica(&mut self) -> NodeId {
        let partition = self.dice.between(1, self.scenario.topology.partitions.into()) - 1;
        NodeId::Replica(PartitionId(partition as u16), self.dice.pick(&Zone::ALL))
    }

    fn any_sequencer(&mut self) -> NodeId {
        let lane = LaneId(self.dice.between(1, self.scenario.topology.lanes.into()) as u16 - 1);
        let leader = match self.dice.between(0, 3) {
            0 => self.epoch_leader(),
            1 => self.lane_leader(lane),
            _ => None,
        };
        leader.unwrap_or(NodeId::Sequencer(lane, self.dice.pick(&Zone::ALL)))
    }

    pub fn epoch_leader(&self) -> Option<NodeId> {
        let leads = |node: &NodeId| self.sequencer_status(*node).is_some_and(|s| s.epoch_leader);
        self.epoch_members.iter().copied().find(leads)
    }

    pub fn lane_leader(&self, lane: LaneId) -> Option<NodeId> {
        let leads = |node: &NodeId| self.sequencer_status(*node).is_some_and(|s| s.lane_leader);
        group_of(NodeId::Sequencer(lane, Zone(0))).into_iter().find(leads)
    }

    /// `None` if the node is down.
    pub fn sequencer_status(&self, node: NodeId) -> Option<lockstep_sequencer::Status> {
        self.machine(node).sequencer_status(self.now)
    }

    /// `None` if the node is down.
    pub fn replica_status(&self, node: NodeId) -> Option<lockstep_executor::Status> {
        self.machine(node).replica_status(self.now)
    }
}

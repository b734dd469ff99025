//! A machine that is replaced while its process is still alive, and a name that returns to one.
//!
//! The old process runs on beside the new one, under the same name, until the real
//! [`Fence`] stops it. Peers that have not heard of the replacement still send to it, and so do
//! some clients. All that it writes, sends and answers is checked like any other node's.
//!
//! The rest of the simulator knows one machine for each name. So for each event of a replaced
//! machine, that machine is swapped into its name's place, and swapped out again afterwards.
//!
//! This network has no connections, and reorders messages. To keep news ahead of later messages,
//! each message travels in an [`Envelope`] with all the news that its sender has. The protocol on
//! connections is checked apart, in [`fencing`](crate::fencing).

use lockstep_membership::fencing::{Fence, Record, Replacement, Then};
use lockstep_model::{
    Incarnation, NodeId,
    message::Message,
    store::{EntryId, LogId, Promises},
};
use tracing::info;

use crate::{
    MS, Micros, Seen,
    connections::Connections,
    fencing::Holder,
    machine::{Backup, Damage, Machine},
    world::{Event, Local, World, group_of},
};

/// A machine that has lost its name, and whose process may not know it yet.
pub struct Replaced {
    machine: Machine,
    connections: Connections,
    /// Until `divided_until`, these nodes reach only this machine, and the others only its
    /// successor.
    loyal: Vec<NodeId>,
    divided_until: Micros,
}

/// What a name has left on a machine, when it moved away without `lockstep replace`.
pub struct Vacated {
    folder: Backup,
    promised: Promises,
    /// What the note of promises says of replacements.
    replacements: Vec<(NodeId, Incarnation)>,
    /// Whether the folder held all that the name had acknowledged.
    was_whole: bool,
    /// Whether the name may have rejoined from its next folder without a peer: on an operator's word,
    /// or on its note's.
    pub(crate) was_vouched_for: bool,
    /// Whether a registrar has been restored from a backup since the name left.
    pub(crate) has_old_registrar: bool,
}

/// What a machine knows of replacements.
pub struct Identity {
    fence: Fence<Holder>,
    /// Its record when it took its name.
    claim: Record<Holder>,
}

pub struct Envelope {
    sender: Incarnation,
    /// The machine at the address that the sender has for the receiver's name.
    receiver: Incarnation,
    news: Vec<Replacement<Holder>>,
}

impl Identity {
    pub fn new(name: NodeId, claim: Record<Holder>) -> Identity {
        Identity { fence: Fence::restore(name, claim.clone()), claim }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.fence.mine()
    }

    fn replacements(&self) -> Vec<(NodeId, Incarnation)> {
        self.fence.replacements().iter().map(|it| (it.node.0, it.incarnation)).collect()
    }
}

impl World {
    /// Whether [`World::replace_alive`] is within the promises, and has a process to leave alive.
    pub(crate) fn can_replace_alive(&self, node: NodeId) -> bool {
        let machine = self.machine(node);
        machine.process.is_some() && machine.rot.is_none() && self.is_whole(node)
    }

    /// Gives a node's name to an empty machine, and leaves the old process running. For `span_us`,
    /// the nodes in `loyal` reach only the old machine, and the others only the new one.
    pub fn replace_alive(&mut self, node: NodeId, loyal: Vec<NodeId>, span_us: Micros) {
        assert!(self.can_damage(node), "destroying {node}'s disk is outside the promises");
        let tracing = self.tracing_as(node);
        info!("is replaced, and runs on with {loyal:?} for {} ms", span_us / MS);
        drop(tracing);
        let successor = Machine {
            identity: self.claim(node),
            // The old machine is not restarted, so its count goes up once more at most.
            life: self.machine(node).life + 2,
            damage: Some(Damage::Open),
            ..Machine::new(node)
        };
        self.close_connections(node);
        let machine = std::mem::replace(self.machine_mut(node), successor);
        let (connections, divided_until) = (Connections::new(&self.scenario), self.now + span_us);
        self.replaced.push(Replaced { machine, connections, loyal, divided_until });
        self.start(node);
    }

    /// The identity of a machine that claims this name now.
    pub(crate) fn claim(&mut self, node: NodeId) -> Identity {
        let mut fence = Fence::restore(node, Record::default());
        let earlier = self.machine(node).identity.incarnation().number;
        fence.claim(Holder(node), earlier, self.dice.any() as u32);
        Identity::new(node, fence.take_duty().expect("a claim is news").store)
    }

    /// Kills a node, and runs `lockstep replace` on `folder`, which may be empty or a former machine's.
    pub fn replace_onto(&mut self, node: NodeId, folder: Backup) {
        let former = self.back_up(node);
        self.restore(node, folder, MS);
        self.reboot(node);
        let _tracing = self.tracing_as(node);
        info!("has its name claimed again");
        self.machine_mut(node).identity = self.claim(node);
        self.machine_mut(node).former.push(former);
    }

    /// Kills a node, and starts it on another machine at the same address, with no command. That
    /// machine's folder is empty, or a copy of the first.
    pub fn move_away(&mut self, node: NodeId, copies_folder: bool) {
        self.kill(node, MS);
        let is_current = copies_folder && self.is_whole(node);
        self.move_away_to(node, if copies_folder { self.back_up(node) } else { Backup::default() });
        self.machine_mut(node).seems_current = is_current;
    }

    /// Kills a node, and starts it on a copy of its folder, on the same machine and with no reboot.
    pub fn swap_for_copy(&mut self, node: NodeId) {
        self.kill(node, MS);
        let promised = self.machine(node).promised;
        self.move_away(node, true);
        let machine = self.machine_mut(node);
        machine.promised = promised;
        let vacated = machine.vacated.as_mut().expect("it has just moved");
        (vacated.promised, vacated.was_vouched_for) = (Promises::default(), true);
    }

    /// As [`World::move_away`], to a machine that has this folder.
    pub fn move_away_to(&mut self, node: NodeId, folder: Backup) {
        self.kill(node, MS);
        let machine = self.machine(node);
        let vacated = Vacated {
            folder: self.back_up(node),
            promised: machine.promised,
            replacements: machine.identity.replacements(),
            was_whole: self.is_whole(node),
            was_vouched_for: self.scenario.settings.disks_never_restored
                && folder.logs.has_entries(LogId::Lane),
            has_old_registrar: false,
        };
        self.restore(node, folder, MS);
        self.reboot(node);
        self.machine_mut(node).vacated = Some(vacated);
    }

    /// Whether [`World::move_back`] is within the promises. If a registrar has been restored from a
    /// backup, a peer that was away while the name rejoined must have heard of that first.
    pub(crate) fn can_move_back(&self, node: NodeId) -> bool {
        let have_heard = |group: &[NodeId], log| {
            let Some(member) = group.iter().position(|&it| it == node) else { return true };
            let roster = |of| self.machine(of).log_disk.durable.log(log).vote.roster;
            group.iter().all(|&peer| !roster(peer).is_behind(&roster(node), member))
        };
        self.machine(node)
            .vacated
            .as_ref()
            .is_none_or(|it| !(it.was_vouched_for && it.has_old_registrar))
            || (have_heard(&group_of(node), LogId::Lane)
                && have_heard(&self.epoch_members, LogId::Epochs))
    }

    /// The sequencer's own enrolment in its lane, as its disk has it.
    pub fn enrolment(&self, node: NodeId) -> u64 {
        let roster = self.machine(node).log_disk.durable.log(LogId::Lane).vote.roster;
        roster.enrolments[node.zone().index()]
    }

    /// Undoes [`World::move_away`]. The first machine has not rebooted, and still has its note.
    pub fn move_back(&mut self, node: NodeId) {
        let Some(vacated) = self.machine_mut(node).vacated.take() else { return };
        self.restore(node, vacated.folder, MS);
        self.reboot(node);
        let _tracing = self.tracing_as(node);
        info!("returns to the machine that it left");
        let machine = self.machine_mut(node);
        machine.seems_current = vacated.was_whole;
        if vacated.replacements == machine.identity.replacements() {
            machine.promised = vacated.promised;
        }
    }

    /// How many replaced machines still have a process.
    pub fn replaced_running(&self) -> usize {
        self.replaced.iter().filter(|old| old.machine.process.is_some()).count()
    }

    /// Runs `action` as if a replaced machine of this name, which is still running, held the name.
    pub fn on_replaced<T>(
        &mut self,
        node: NodeId,
        action: impl FnOnce(&mut World) -> T,
    ) -> Option<T> {
        self.on_replaced_where(node, |_| true, action)
    }

    fn on_replaced_where<T>(
        &mut self,
        node: NodeId,
        is_meant: impl Fn(&Machine) -> bool,
        action: impl FnOnce(&mut World) -> T,
    ) -> Option<T> {
        let place = self.replaced.iter().position(|Replaced { machine, .. }| {
            machine.id == node && machine.process.is_some() && is_meant(machine)
        })?;
        let index = self.index(node);
        let swap = |world: &mut World| {
            std::mem::swap(&mut world.machines[index], &mut world.replaced[place].machine);
            std::mem::swap(&mut world.connections, &mut world.replaced[place].connections);
        };
        swap(self);
        let result = action(self);
        swap(self);
        Some(result)
    }

    /// An event for a process that does not hold its name: it has ended, or been replaced.
    pub(crate) fn happen_to_replaced(&mut self, node: NodeId, life: u32, event: Local) {
        let event = Event::Local { node, life, event };
        self.on_replaced_where(node, |old| old.life == life, |world| world.happen(event));
    }

    /// Whether an entry is durable on another machine that has held this name.
    pub(crate) fn namesake_vouches_for(&self, node: NodeId, log: LogId, id: EntryId) -> bool {
        let mut namesakes = self.replaced.iter().filter(|old| old.machine.id == node);
        namesakes.any(|old| old.machine.log_disk.vouches_for(log, id))
    }

    /// A machine that loses its disk loses the news. It keeps its name, as the operator claims it
    /// again.
    pub(crate) fn forget_replacements(&mut self, node: NodeId) {
        let identity = &mut self.machine_mut(node).identity;
        let before = std::mem::replace(identity, Identity::new(node, identity.claim.clone()));
        // The real note of promises is void if the folder knows of other replacements than it does.
        if before.fence.replacements().len() > identity.fence.replacements().len() {
            self.reboot(node);
        }
    }

    pub(crate) fn envelope(&self, from: NodeId, to: NodeId) -> Envelope {
        let fence = &self.machine(from).identity.fence;
        let (sender, receiver) = (fence.mine(), fence.incarnation_of(to));
        Envelope { sender, receiver, news: fence.replacements() }
    }

    /// A message comes with its size. Without one, the envelope is the greeting on a new connection.
    pub(crate) fn deliver(
        &mut self,
        (from, to): (NodeId, NodeId),
        envelope: Envelope,
        message: Option<(Box<Message>, u64)>,
    ) {
        let Envelope { sender, receiver, .. } = envelope;
        if self.is_divided((from, sender), to) || self.is_divided((to, receiver), from) {
            return;
        }
        let is_receiver = |machine: &Machine| machine.identity.fence.mine() == receiver;
        if is_receiver(self.machine(to)) {
            return self.receive((from, to), envelope, message);
        }
        let receive = |world: &mut World| world.receive((from, to), envelope, message);
        if self.on_replaced_where(to, is_receiver, receive).is_none() {
            // Nobody is at that address any more, so the real transport would call on a random
            // node.
            let other = self.dice.pick(&Vec::from_iter(self.scenario.topology.nodes()));
            self.greet(other, (from, sender));
        }
    }

    fn receive(
        &mut self,
        (from, to): (NodeId, NodeId),
        Envelope { sender, news, .. }: Envelope,
        message: Option<(Box<Message>, u64)>,
    ) {
        let now = self.now;
        let Machine { process, paused_until, identity, .. } = self.machine_mut(to);
        if process.is_none() || (message.is_none() && now < *paused_until) {
            return;
        }
        identity.fence.learn(news);
        if let Some(Then::Stop { .. }) = identity.fence.take_duty().map(|duty| duty.then) {
            self.tally.saw(Seen::ReplacedNodeStopped);
            return self.kill(to, 0);
        }
        if identity.fence.ignores(from, sender) {
            self.tally.saw(Seen::ReplacedNodeIgnored);
            self.greet(to, (from, sender));
        } else if let Some((message, bytes)) = message {
            let is_replaced = sender != self.machine(from).identity.fence.mine();
            self.tally.seen[Seen::ReplacedNodeHeard] += u64::from(is_replaced);
            self.give_message(from, to, message, bytes);
        }
    }

    /// Only now and then, so that a replaced process has time to do harm.
    fn greet(&mut self, from: NodeId, (to, receiver): (NodeId, Incarnation)) {
        let is_cut = self.now < self.network.link(self.index(from), self.index(to)).cut_until;
        if from != to && !is_cut && self.machine(from).process.is_some() && self.dice.percent(5) {
            let envelope = Envelope { receiver, ..self.envelope(from, to) };
            self.after(self.scenario.link_us, Event::Greeting { from, to, envelope });
        }
    }

    /// Whether `peer` is on the other side from this incarnation of `node`.
    fn is_divided(&self, (node, incarnation): (NodeId, Incarnation), peer: NodeId) -> bool {
        self.replaced.iter().any(|Replaced { machine, loyal, divided_until, .. }| {
            let is_old = incarnation <= machine.identity.fence.mine();
            let is_in_force = machine.id == node && self.now < *divided_until && !self.healed;
            is_in_force && is_old != loyal.contains(&peer)
        })
    }
}

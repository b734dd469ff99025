//! A sequencer: its parts, and the routing of messages among them.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Settings, Time, Topology,
    message::{Flow, Message, Order, Pulse, Relayed, Trouble},
    store::{Fault, LogId, Promises},
};

use crate::{
    Boot, Effects, Status,
    assemble::{Assembler, EPOCHS_PER_TURN},
    context::Context,
    deputy::Deputy,
    epochs::{Chain, Cutter},
    feed::{Feeder, Router},
    gateway::{Gateway, Leader, Outlook, Submission, Token},
    lane::Lane,
    recovery::{EpochLogEvidence, SequencerEvidence, Voucher},
};

pub const PULSE_INTERVAL: Duration = Duration::from_millis(100);
/// How often to look for a change in the replicas' troubles, while they have work.
const TROUBLE_INTERVAL: Duration = Duration::from_millis(10);
/// With more than this to assemble, it is not serving.
const CURRENT_EPOCHS: u64 = 100;

pub struct Sequencer {
    context: Context,
    gateway: Gateway,
    lane: Lane,
    cutter: Option<Cutter>,
    chain: Chain,
    assembler: Assembler,
    feeder: Feeder,
    deputy: Option<Deputy>,
    router: Router,
    next_pulse: Time,
    next_trouble_check: Time,
    /// What the last pulse said.
    troubles: Vec<(PartitionId, Trouble)>,
    flows: Vec<Flow>,
}

impl Sequencer {
    pub fn new(me: NodeId, topology: Topology, settings: Settings, boot: Boot, now: Time) -> Self {
        let mut context = Context::new(me, topology, settings, boot.seed, now);
        let mut lane = Lane::new(boot.lane_log, boot.trust_disk, &mut context);
        lane.group.recall(boot.promised.lane, &mut context);
        let mut cutter = Cutter::new(boot.epoch_log, boot.trust_disk, &context);
        if let Some(cutter) = &mut cutter {
            cutter.group.recall(boot.promised.epochs, &mut context);
        }
        Sequencer {
            gateway: Gateway::new(&context),
            lane,
            cutter,
            chain: Chain::new(&context),
            assembler: Assembler::new(context.lane, &context),
            feeder: Feeder::new(context.lane, &context),
            deputy: Deputy::new(&context),
            router: Router::default(),
            next_pulse: now,
            next_trouble_check: now,
            troubles: Vec::new(),
            flows: Vec::new(),
            context,
        }
    }

    /// `waited` is how long the driver may have left it unread.
    #[inline]
    pub fn submit(&mut self, now: Time, token: Token, submission: Submission, waited: Duration) {
        self.context.now = now;
        self.gateway.submit(token, submission, waited, self.chain.head().time, &mut self.context);
    }

    /// Counts requests that the driver has refused by itself.
    pub fn count_refused(&mut self, count: usize) {
        self.context.counters.add(Event::Refused, count);
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: Message) {
        let context = &mut self.context;
        context.now = now;
        match (message, from) {
            (Message::Consensus(LogId::Lane, message), _) => {
                self.lane.group.receive(from, message, context)
            }
            (Message::Consensus(LogId::Epochs, message), _) => {
                if let Some(cutter) = &mut self.cutter {
                    cutter.group.receive(from, message, context);
                }
            }
            (Message::Order(message), NodeId::Sequencer(lane, _)) => {
                self.receive_order(from, lane, message)
            }
            (Message::Up(message), NodeId::Replica(partition, zone)) => {
                self.feeder.receive(partition, zone, message, context);
            }
            (Message::Parcels(parcels), _) => self.router.receive(from, parcels, context),
            (Message::Verdicts { origin, verdicts }, _) if origin == context.me => {
                self.gateway.hear_verdicts(&verdicts, context);
            }
            (Message::Verdicts { origin, verdicts }, _) => {
                self.router.pass_on_verdicts(origin, &verdicts)
            }
            (Message::Relay { to, body, .. }, _) if to == context.me => {
                if let Relayed::Scout(scout) = *body {
                    self.gateway.hear_scout(scout, context);
                }
            }
            (message @ Message::Relay { to, via, .. }, _) => {
                let hop = match to {
                    NodeId::Replica(partition, _)
                        if context.topology.feeder_of(partition) != context.lane =>
                    {
                        NodeId::Sequencer(context.topology.feeder_of(partition), via)
                    }
                    _ => to,
                };
                context.send(hop, message);
            }
            (Message::Order(_) | Message::Up(_) | Message::Down(_) | Message::Sibling(_), _) => {}
            (Message::Tokens(_), _) => {}
        }
    }

    /// The oldest `writes` outstanding writes are now durable.
    pub fn synced(&mut self, writes: usize) {
        for _ in 0..writes {
            let group = match self.context.unsynced.pop_front().expect("a write was outstanding") {
                LogId::Lane => &mut self.lane.group,
                LogId::Epochs => &mut self.cutter.as_mut().expect("only members write it").group,
            };
            group.synced(&mut self.context);
        }
    }

    /// Prepares to stop: hands over what it leads, and refuses new requests. Until it does stop it
    /// follows, votes and feeds as before, which its successors and its own requests need.
    pub fn drain(&mut self) {
        self.gateway.draining = true;
        self.lane.group.retire();
        self.cutter.iter_mut().for_each(|cutter| cutter.group.retire());
    }

    /// Whether it is draining, owes no answer, and has successors. Without a majority, never.
    pub fn is_drained(&self) -> bool {
        let mut groups = self.cutter.iter().map(|cutter| &cutter.group).chain([&self.lane.group]);
        self.gateway.draining
            && !self.gateway.owes_answers()
            && groups.all(|group| group.leader().is_some() && !group.is_leader())
    }

    /// Adds to `effects` what is to be done, and returns when to poll again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Effects) -> Result<Time, Fault> {
        (self.context.now, self.context.wake) = (now, now + PULSE_INTERVAL);
        loop {
            while let Some(message) = self.context.loopback.pop_front() {
                self.receive(now, self.context.me, message);
            }
            self.turn();
            if let Some(fault) = &self.context.fault {
                return Err(fault.clone());
            }
            if self.context.loopback.is_empty() {
                break;
            }
        }
        self.gateway.arrival.end_turn(self.chain.head().time, now);
        effects.messages.append(&mut self.context.effects.messages);
        effects.writes.append(&mut self.context.effects.writes);
        effects.answers.append(&mut self.context.effects.answers);
        Ok(self.context.wake)
    }

    /// A bound on what the effects so far promise. A driver that can keep it where no restore of a
    /// disk reaches does so after every poll, before it sends any message or answer.
    pub fn promised(&self) -> Promises {
        let epochs = self.cutter.as_ref().and_then(|cutter| cutter.group.promised());
        Promises { lane: self.lane.group.promised(), epochs }
    }

    /// What this sequencer knows, for [`recovery::judge`](crate::recovery::judge).
    pub fn evidence(&self) -> SequencerEvidence {
        let epoch_log = self.cutter.as_ref().map(|cutter| EpochLogEvidence {
            log: cutter.group.evidence(),
            newest: cutter.newest_record(),
        });
        SequencerEvidence {
            boot: self.context.boot,
            lane: self.lane.group.evidence(),
            epoch_log,
            committed: self.chain.head().clone(),
        }
    }

    /// Takes an operator's word in place of the epoch log's witnesses. Returns false, and does
    /// nothing, unless this is the process whose evidence was judged and its log is intact.
    pub fn vouch(&mut self, now: Time, Voucher { boot, finding }: Voucher) -> bool {
        self.context.now = now;
        let Some(Cutter { group, .. }) = &mut self.cutter else { return false };
        let applies = boot == self.context.boot && group.log().vote.intact;
        if applies {
            tracing::warn!(?finding, "an operator vouches for this disk");
            self.context.counters.count(Event::Recovered);
            group.accept(finding, &mut self.context);
        }
        applies
    }

    pub fn status(&self, now: Time) -> Status {
        let epoch_group = self.cutter.as_ref().map(|cutter| &cutter.group);
        let impediments = [
            self.gateway.draining.then(|| "draining: it was told to stop".into()),
            self.lane.group.impediment().map(|why| format!("lane: {why}")),
            epoch_group.and_then(|group| group.impediment()).map(|why| format!("epoch log: {why}")),
            self.lane.group.leader().is_none().then(|| "its lane has no leader".into()),
            (!self.chain.is_in_touch(now)).then(|| "no epochs are arriving".into()),
            (self.assembler.done() < self.chain.head().epoch.back(CURRENT_EPOCHS))
                .then(|| format!("assembling: at epoch {}", self.assembler.done())),
        ];
        Status {
            serving: impediments.iter().all(Option::is_none),
            lane_leader: self.lane.group.is_leader(),
            epoch_leader: epoch_group.is_some_and(|group| group.is_leader()),
            lane_voter: self.lane.group.is_voter(),
            epoch_voter: epoch_group.is_some_and(|group| group.is_voter()),
            epoch: self.chain.head().epoch,
            lag_epochs: self.chain.head().epoch.0.saturating_sub(self.assembler.done().0),
            horizon: self.chain.oldest().epoch,
            log_bytes: self.lane.group.log().bytes() as u64,
            ward_log_bytes: self.deputy.as_ref().map_or(0, Deputy::copy_bytes) as u64,
            pending: self.gateway.pending() as u64,
            parked: self.gateway.parking.total() as u64,
            busiest_keys: self.gateway.busiest.keys(now),
            notes: impediments
                .into_iter()
                .flatten()
                .chain(self.deputy.as_ref().and_then(Deputy::note))
                .chain(self.gateway.parking.notes(now))
                .collect(),
            counters: self.context.counters.clone(),
        }
    }

    fn receive_order(&mut self, from: NodeId, from_lane: LaneId, message: Order) {
        let context = &mut self.context;
        match (message, &mut self.cutter) {
            (Order::Propose { term, batch }, _) => self.lane.propose(term, batch, context),
            (Order::Parts { lane, reader, parts }, _) if reader == context.lane => {
                if let Some(deputy) = self.deputy.as_mut().filter(|deputy| deputy.ward == lane) {
                    deputy.keep(&parts);
                }
                self.assembler.receive(from, lane, parts)
            }
            (Order::Parts { lane, reader, parts }, _) => {
                if let Some(deputy) = self.deputy.as_mut().filter(|deputy| deputy.ward == reader) {
                    deputy.receive(from, lane, parts);
                }
            }
            (Order::WantParts(wanted), _) => {
                self.lane.send_parts(from, wanted, self.deputy.as_ref(), context)
            }
            (Order::Cut { lane, cut, forward, idle }, Some(cutter)) => {
                cutter.hear_cut(lane, cut, forward, idle, context)
            }
            (Order::Fence { nonce }, Some(cutter)) => cutter.hear_fence(from_lane, nonce),
            (Order::Cycle(cycle), Some(cutter)) => cutter.hear_cycle(cycle, context),
            (Order::Cut { .. } | Order::Fence { .. } | Order::Cycle(_), None) => {}
            (Order::Epochs { records, oldest, from_leader }, _) => {
                let observe = |record: &_, context: &mut _| self.lane.observe(record, context);
                self.chain.receive(from, records, oldest, from_leader, context, observe);
            }
            (Order::WantEpochs { after }, _) => self.chain.send_after(from, after, context),
            (Order::Pulse(pulse), cutter) => {
                self.chain.hear_of(from, pulse.head, context);
                if let Some(cutter) = cutter {
                    cutter.hear_releasable(from_lane, pulse.releasable);
                    let ward = context.topology.ward_of(from_lane);
                    if let Some((ward, epoch)) = ward.zip(pulse.ward_releasable) {
                        cutter.hear_releasable(ward, epoch);
                    }
                }
                self.gateway.hear_pulse(from, pulse, context);
            }
        }
    }

    /// Lets each part act, in the order in which a transaction passes through them.
    fn turn(&mut self) {
        let Sequencer { context, chain, assembler, feeder, lane, .. } = self;
        lane.poll(chain, context);
        if let Some(cutter) = &mut self.cutter {
            cutter.poll(chain, context);
        }

        if assembler.skip_trimmed(chain, context) {
            feeder.restart_after(assembler.done());
        }
        for turn in 1..=EPOCHS_PER_TURN {
            let Some(assembled) = assembler.next(chain, context) else { break };
            feeder.shelve(assembled.slices, assembled.stashes, context);
            feeder.apply_marks(assembled.epoch, assembled.marks, context);
            self.gateway.hear_epoch(assembled.epoch, assembled.own_batches, context);
            if turn == EPOCHS_PER_TURN {
                context.wake_by(context.now);
            }
        }
        let in_touch = chain.is_in_touch(context.now) && !assembler.is_stalled(context.now);
        let head = in_touch.then(|| chain.head().epoch);
        feeder.feed(chain, assembler.done(), head, context);
        self.router.flush(feeder, context);
        if head == Some(assembler.done()) && assembler.has_recovered_skipped(chain) {
            feeder.propose_marks(lane, chain.head().cuts[context.lane.index()].entry, context);
            feeder.stash(lane, assembler.done(), context);
        }
        if let Some(deputy) = &mut self.deputy {
            deputy.poll(self.gateway.health().silence(deputy.ward), lane, chain, context);
        }

        if self.gateway.is_due(context) {
            let outlook = self.outlook();
            self.gateway.poll(&outlook, &mut self.context);
        }
        self.pulse();
    }

    /// Its own lane's leader is known from Raft, the others' from the cuts that they report.
    fn outlook(&self) -> Outlook {
        let (head, group) = (self.chain.head(), &self.lane.group);
        let leader = |lane: LaneId| match head.cuts[lane.index()] {
            _ if lane == self.context.lane => {
                group.leader().map(|node| Leader { node, term: group.term() })
            }
            // A dead lane's last cut names its leader for ever.
            _ if self.gateway.health().is_silent(lane) => None,
            cut => {
                let (node, term) = (NodeId::Sequencer(lane, cut.leader), cut.entry.term);
                (term > 0).then_some(Leader { node, term })
            }
        };
        let assembled = self.chain.get(self.assembler.done()).unwrap_or(self.chain.oldest());
        Outlook {
            assembled_terms: assembled.cuts.iter().map(|cut| cut.entry.term).collect(),
            leaders: self.context.topology.all_lanes().map(leader).collect(),
            log_time: self.chain.is_in_touch(self.context.now).then_some(head.time),
            head: head.epoch,
            horizon: self.chain.oldest().epoch,
            log_bytes: group.log().bytes(),
        }
    }

    fn pulse(&mut self) {
        let context = &mut self.context;
        let regular = context.is_due(self.next_pulse);
        let watching = self.feeder.is_busy() || !self.troubles.is_empty();
        if !(regular || (watching && context.is_due(self.next_trouble_check))) {
            return;
        }
        self.next_trouble_check = context.now + TROUBLE_INTERVAL;
        if let Some((cycle, leader)) = self.feeder.longest_cycle.take().zip(self.chain.leader()) {
            context.send(leader, Order::Cycle(cycle));
        }
        // Its replicas would take seconds to notice, and what names them would fill the windows.
        let troubles = if self.assembler.is_stalled(context.now) {
            context.topology.fed_by(context.lane).map(|fed| (fed, Trouble::Unavailable)).collect()
        } else {
            self.feeder.troubles(context.now)
        };
        // The others must hear of a new flow at once, or each would grant it a whole floor.
        let flows = self.gateway.flows(self.chain.oldest().epoch, context.now);
        let has_new_flow = flows.iter().any(|(flow, _)| self.flows.binary_search(flow).is_err());
        if !regular && troubles == self.troubles && !has_new_flow {
            return context.wake_by(self.next_trouble_check);
        }
        self.troubles = troubles;
        self.flows = flows.iter().map(|&(flow, _)| flow).collect();
        if regular {
            self.next_pulse = context.now + PULSE_INTERVAL;
        }
        let pulse = Pulse {
            head: self.chain.head().epoch,
            releasable: self.feeder.releasable(self.assembler.done()),
            ward_releasable: self.deputy.as_ref().and_then(Deputy::releasable),
            troubles: self.troubles.clone(),
            flows,
        };
        for node in self.context.topology.sequencers() {
            self.context.send(node, Order::Pulse(pulse.clone()));
        }
    }
}

//! Hands each message to the part of the sequencer that it is for.

use lockstep_model::{
    Event, LaneId, NodeId, Time,
    message::{Message, Order, Relayed, StatusBroadcast, Up},
    store::LogId,
    timer::QueueNews,
};

use super::Sequencer;
use crate::{
    context::Context, deputy::Deputy, dispatch::Router, gateway::LaneView, path::Urgency,
    timers::Route,
};

impl Sequencer {
    pub fn receive(&mut self, now: Time, from: NodeId, mut message: Message) {
        let context = &mut self.context;
        context.now = now;
        if let NodeId::Sequencer(lane, zone) = from {
            context.routes.hear(lane, zone, now);
        }
        if let (Message::Relay { body, .. }, NodeId::Replica(home, _)) = (&mut message, from)
            && let Relayed::Preview { ticket, preview } = &mut **body
        {
            self.dispatcher.keep_preview(home, std::mem::take(preview), context);
            if ticket.is_none() {
                return;
            }
        }
        match (message, from) {
            (Message::Consensus(LogId::Lane, message), _) => {
                self.lane.group.receive(from, message, context)
            }
            (Message::Consensus(LogId::Epochs, message), _) => {
                if let Some(epoch_member) = &mut self.epoch_member {
                    epoch_member.group.receive(from, message, context);
                }
            }
            (Message::Order(message), NodeId::Sequencer(lane, _)) => {
                self.receive_order(from, lane, message)
            }
            (Message::Up(Up::Wishes(wishes)), NodeId::Replica(partition, zone)) => {
                if let Some(leader) = self.chain.leader() {
                    let to = context.detours.to_epoch_leader(leader, context);
                    context.send(to, Order::Wishes((partition, zone), wishes));
                }
            }
            (Message::Up(Up::Load(load)), NodeId::Replica(partition, zone)) => {
                if let Some(leader) = self.chain.leader() {
                    let to = context.detours.to_epoch_leader(leader, context);
                    let urgency = Urgency::By(now + context.settings.report_interval);
                    context.hold(to, Order::Load((partition, zone), load), urgency);
                }
            }
            (Message::Up(Up::WantFloor { ticket, is_prompt }), _) => {
                self.dispatcher.expect_reads(from, is_prompt, context);
                self.reads.want_floor(from, ticket, &mut self.gateway, now)
            }
            (Message::Up(Up::Digests(report)), NodeId::Replica(partition, zone)) => {
                self.dispatcher.hear_own_digests((partition, zone), report, context)
            }
            (Message::Up(message), NodeId::Replica(partition, zone)) => {
                if let Up::Checkpoint { ref watermark, durable, branch } = message {
                    if durable && !self.chain.has_reached(watermark.through, branch) {
                        return;
                    }
                    for to in lacking_reports(self.lane.group.leader(), context) {
                        let (replica, watermark) = ((partition, zone), watermark.clone());
                        context.send(to, Order::Checkpoint { replica, watermark, durable });
                    }
                }
                if self.dispatcher.receive(partition, zone, message, context) {
                    self.router.resend_to_replica(from, partition, context);
                }
            }
            (Message::RowSets(row_sets), _) => {
                self.router.receive(from, row_sets, &self.dispatcher, context)
            }
            (Message::ExecResults { origin, pace, exec_results }, _) if origin == context.me => {
                self.gateway.hear_exec_results(pace, &exec_results, context);
            }
            // A checkpoint from an earlier era can hold transactions of a lane that is gone.
            (Message::ExecResults { origin, .. }, _) if !context.topology.contains(origin) => {}
            (message @ Message::ExecResults { origin, .. }, _) => {
                Router::pass_on_exec_results(context.next_hop(from, origin), message, context)
            }
            (Message::Relay { from: replica, to, via, body }, _) if to == context.me => {
                let leader = self.lane.group.leader();
                match *body {
                    Relayed::ReconQuery(query) => self.gateway.hear_recon_query(query, context),
                    Relayed::Rows { boot, replies }
                        if boot == context.boot
                            && let NodeId::Replica(partition, zone) = replica =>
                    {
                        let (gateway, time) = (&mut self.gateway, self.chain.head().time);
                        self.reads.hear_rows((partition, zone), replies, gateway, time, context)
                    }
                    Relayed::Preview { ticket: Some(ticket), .. } => {
                        self.gateway.previews.hear(replica, ticket, now)
                    }
                    Relayed::Timers(queue, news)
                        if from == replica
                            && matches!(news[..], [(_, QueueNews::First { .. }), ..]) =>
                    {
                        let stand_in = || standing_in_for(context.lane, context).next();
                        if let Some(to) = leader.or_else(stand_in) {
                            let body = Relayed::Timers(queue, news).into();
                            context.send(to, Message::Relay { from: replica, to, via, body });
                        }
                    }
                    Relayed::Timers(queue, news) => {
                        let (route, wall_ms) =
                            (Route { replica, dispatcher: from }, self.chain.head().wall_ms);
                        for (tenant, news) in news {
                            self.timers.hear(route, (queue, tenant), news, wall_ms, context);
                        }
                    }
                    _ => {}
                }
            }
            (message @ Message::Relay { to, via, .. }, _) => {
                if let Message::Relay { body, .. } = &message
                    && let Relayed::Reads { .. } = **body
                {
                    self.dispatcher.expect_reads(to, false, context);
                }
                context.hold(context.hop_towards(from, to, via), message, Urgency::By(now));
            }
            (Message::Errands(errands), _) => {
                for errand in errands.iter() {
                    let hop = context.hop_towards(from, errand.to, errand.via);
                    context.frames.hold_errand(hop, errand, now, &context.tuning.path);
                }
            }
            (Message::Order(_) | Message::Up(_) | Message::Down(_) | Message::Sibling(_), _) => {}
            (
                Message::Consensus(LogId::FirstWard | LogId::SecondWard, _) | Message::Tokens(_),
                _,
            ) => {}
        }
    }

    fn receive_order(&mut self, from: NodeId, from_lane: LaneId, message: Order) {
        let context = &mut self.context;
        match (message, &mut self.epoch_member) {
            (Order::Propose { term, batch, handling }, _) => {
                self.lane.propose(term, batch, handling, context)
            }
            (Order::Asks(asks), _) => self.gates.hear(from, asks, context.now),
            (Order::Grants(grants), _) => self.gateway.hear_grants(grants, context),
            (Order::TagLease(lease), _) => self.gateway.hear_lease(from, lease, context),
            (Order::Ran { batch, took }, _) => self.lane.cadences.hear_ran(batch, took),
            (Order::HandedBack(batch), _) => self.gateway.take_back(batch, context),
            (Order::Parts { lane, reader, parts, trimmed }, _) if reader == context.lane => {
                if let Some(deputy) = deputy_for(lane, &mut self.deputies) {
                    deputy.keep(&parts, trimmed);
                }
                self.assembler.receive(from, lane, parts)
            }
            (Order::Parts { lane, reader, parts, .. }, _) => {
                if lane == context.lane && context.topology.deputies_of(lane).any(|it| it == reader)
                {
                    self.lane.lost_tail.receive(&parts);
                }
                if let Some(stand_in) = self.stand_ins.iter_mut().find(|it| it.ward == reader) {
                    stand_in.assembler.receive(from, lane, parts);
                }
            }
            (Order::WantParts(wanted), _) => {
                self.lane.send_parts(from, wanted, &self.deputies, context)
            }
            (Order::WantHeld(entry), _) => {
                if let Some(deputy) = deputy_for(from_lane, &mut self.deputies) {
                    deputy.hear_wanted(from, entry, &self.chain, context);
                }
            }
            (Order::Held { lane, entry }, Some(epoch_member)) => {
                epoch_member.hear_held(lane, entry)
            }
            (Order::Cut { lane, cut, forward, idle }, Some(epoch_member)) => {
                epoch_member.hear_cut(lane, cut, forward, idle, context)
            }
            (Order::SyncedEntry { cut, idle }, Some(epoch_member)) => {
                epoch_member.hear_synced((from_lane, from.zone()), cut, idle, context)
            }
            (Order::Fence { nonce }, Some(epoch_member)) => {
                epoch_member.hear_fence((from_lane, from.zone()), nonce)
            }
            (Order::Cut { .. } | Order::SyncedEntry { .. }, None) => {}
            // A deposed leader follows only one of a later term, so nothing goes in a circle.
            (
                message @ (Order::Configure(_) | Order::Wishes(..) | Order::Load(..)),
                Some(epoch_member),
            ) if !epoch_member.group.is_leader() => {
                if let Some(leader) = epoch_member.group.leader().filter(|&it| it != context.me) {
                    context.send(leader, message);
                }
            }
            (Order::Configure(change), Some(epoch_member)) => {
                epoch_member.hear_config_change(change)
            }
            (Order::Held { .. } | Order::Fence { .. } | Order::Configure(_), None) => {}
            (Order::Wishes(replica, wishes), Some(epoch_member)) => {
                epoch_member.hear_wishes(replica, wishes, context.now)
            }
            (Order::Load(replica, load), Some(epoch_member)) => {
                epoch_member.balancer.hear(replica, *load, context.now)
            }
            (Order::Wishes(..) | Order::Load(..), None) => {}
            (Order::SyncedEpochs { term, leader, records }, _) => {
                let records = self.chain.learn(from, term, records);
                context.counters.add(Event::EpochLearnt, records.len());
                let observe = |record: &_, context: &mut _| self.lane.observe(record, context);
                let from_leader = !records.is_empty();
                self.chain.receive(leader, records, false, from_leader, context, observe);
            }
            (Order::Digests(reports), _) => {
                for (replica, report) in reports {
                    self.dispatcher.hear_digests(replica, report, context);
                }
            }
            (Order::Vouched(vouched), _) => {
                self.dispatcher.hear_vouched(from_lane, vouched, context)
            }
            (Order::Alarm { age, earlier }, _) => self.dispatcher.hear_alarm(age, earlier, context),
            (Order::Late { late_us }, _) => context.tick.correct(late_us),
            (Order::Subscribe, _) => {
                let until = context.now + context.tuning.path.lease;
                context.routes.hear_subscription(from_lane, from.zone(), until);
            }
            (Order::Ping { sent_us, found }, _) => {
                self.speed.hear_ping(from.zone(), found, context.now);
                context.send(from, Order::Pong { sent_us });
            }
            (Order::Pong { sent_us }, _) => self.speed.hear_pong(from.zone(), sent_us, context.now),
            (Order::Epochs { records, oldest, from_leader }, _) => {
                let observe = |record: &_, context: &mut _| self.lane.observe(record, context);
                self.chain.receive(from, records, oldest, from_leader, context, observe);
            }
            (Order::Committed { batch, took }, _) => {
                self.gateway.hear_committed(batch, took, context)
            }
            (Order::WantEpochs { after }, _) => self.chain.send_after(from, after, context),
            (Order::Reclaims(reclaims), _) => context.reclaims.hear(from, reclaims, context.now),
            (Order::Checkpoint { replica, watermark, durable }, _) => {
                let lane = context.placement.dispatcher_of(replica.0);
                if lane == context.lane {
                    self.dispatcher.overhear(replica, watermark, durable, context)
                } else if let Some(stand_in) = self.stand_ins.iter_mut().find(|it| it.ward == lane)
                {
                    // The sequencer that passed it on has checked its branch.
                    let branch = Default::default();
                    let report = Up::Checkpoint { watermark, durable, branch };
                    stand_in.dispatcher.receive(replica.0, replica.1, report, context);
                } else if from_lane == lane {
                    // It is on a detour.
                    for to in Vec::from_iter(standing_in_for(lane, context)) {
                        let watermark = watermark.clone();
                        context.send(to, Order::Checkpoint { replica, watermark, durable });
                    }
                }
            }
            (Order::Clock(clock), epoch_member) => {
                if let Some(epoch_member) = epoch_member {
                    epoch_member.clock_rate.hear(from, clock.reading.1);
                    epoch_member.wall_clocks.hear(from, &clock, context);
                    if self.steady_clock.is_new()
                        && let Some(clocks) = epoch_member.wall_clocks.recent(context)
                    {
                        self.steady_clock.hear_bound(clocks.bound_ms());
                    }
                }
                self.echoes.hear(from, clock, self.chain.head().epoch, context);
            }
            (Order::StatusBroadcast(broadcast), _) => {
                self.chain.hear_of(from, broadcast.head, context);
                if context.routes.trails(from) && !broadcast.standing.trails {
                    context.frames.complete(from);
                }
                context.routes.hear_standing(
                    from_lane,
                    from.zone(),
                    broadcast.standing,
                    context.now,
                );
                if broadcast.standing.leads {
                    context.routes.hear_leader(from_lane, context.now, &context.tuning.path);
                }
                // Every sequencer assembles every epoch, so one lane's flood is work for them all.
                if broadcast.standing.is_overloaded {
                    self.lane.group.note_overload(context.now);
                    self.epoch_member.iter_mut().for_each(|it| it.group.note_overload(context.now));
                }
                self.has_new_standing = true;
                for (known, &heard) in self.releasable.iter_mut().zip(&broadcast.releasable) {
                    *known = heard.max(*known);
                }
                self.gates.hear_broadcast(from, &broadcast, context);
                if let NodeId::Sequencer(lane, _) = from
                    && broadcast.standing.leads
                {
                    self.gateway.admission.log_bytes[lane.index()] = broadcast.log_bytes as usize;
                }
                if let Some(epoch) = broadcast.copying_through {
                    self.gateway.admission.tenants.forgive(epoch);
                }
                self.log_shares.insert(from, broadcast.log_share_bytes);
                context.settings.memory.log_bytes =
                    self.log_shares.values().copied().min().expect("its own is known");
                context.detours.hear(from, broadcast.cut_off, context.now);
                let StatusBroadcast {
                    health_issues,
                    unheard,
                    room_for_deposits,
                    task_share_bytes,
                    ..
                } = broadcast;
                let view = LaneView { health_issues, unheard, room_for_deposits, task_share_bytes };
                self.gateway.admission.hear(from, view, context.now);
                context.down = self.gateway.admission.down().collect();
                context.unavailable = self.gateway.admission.health.unavailable().collect();
                if let Some(epoch_member) = &mut self.epoch_member {
                    epoch_member.absent = self.gateway.admission.absent(context.now);
                }
            }
        }
    }
}

fn deputy_for(ward: LaneId, deputies: &mut [Deputy]) -> Option<&mut Deputy> {
    deputies.iter_mut().find(|deputy| deputy.ward == ward)
}

/// Where to pass on a replica's report, so that it reaches whoever writes this lane's watermarks. A
/// deputy that is cut off from here may be standing in.
fn lacking_reports(leader: Option<NodeId>, context: &Context) -> Vec<NodeId> {
    let misses_reports = |node| {
        let standing = context.routes.standing(node, context.now, &context.tuning.sequencer.status);
        node != context.me && standing.is_some_and(|it| it.misses_reports)
    };
    let deputies = context.topology.deputies_of(context.lane);
    let detours = deputies.filter_map(|deputy| context.detours.to_lane(deputy, context));
    let leader = leader.filter(|&it| misses_reports(it));
    standing_in_for(context.lane, context).chain(detours).chain(leader).collect()
}

/// The sequencers of other lanes that say that they stand in for some ward.
fn standing_in_for(lane: LaneId, context: &Context) -> impl Iterator<Item = NodeId> {
    let is_other = move |node: &NodeId| !matches!(*node, NodeId::Sequencer(it, _) if it == lane);
    context.topology.sequencers().filter(is_other).filter(|&node| {
        let standing = context.routes.standing(node, context.now, &context.tuning.sequencer.status);
        standing.is_some_and(|it| it.stands_in)
    })
}

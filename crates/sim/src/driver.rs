//! Drives the cores as the server does: hand over what has arrived, poll once, carry out the effects.
//!
//! A core is polled only after an input or at the time that it asked for, so a forgotten timer
//! shows up as a stall.

use lockstep_executor::{Job, Replica, Urgency};
use lockstep_model::{
    NodeId, Time, codec,
    message::Message,
    store::{Fault, LogId, StateStore},
};
use lockstep_sequencer::{Boot, Sequencer};
use tracing::{info, trace};

use crate::{
    MS, Micros, SECOND, Seen,
    machine::{Clock, Core, Damage, Input, Process},
    procedures::Procedures,
    state_disk::Defect,
    world::{Event, Local, World},
};

/// What a turn costs, so that a core that always has more to do still lets time pass.
const TURN_US: Micros = 5;

impl World {
    pub(crate) fn start(&mut self, node: NodeId) {
        let machine = self.machine(node);
        if machine.process.is_some() || self.now < machine.down_until {
            return;
        }
        let _tracing = self.tracing_as(node);
        info!("starts");
        let (topology, settings) = (self.scenario.topology, self.scenario.settings.clone());
        let (seed, zero) = (self.dice.any(), Time::default());
        let core = match node {
            NodeId::Sequencer(..) => {
                let read = |log| self.machine(node).log_disk.durable.log(log).clone();
                let (lane_log, epoch_log) = (read(LogId::Lane), read(LogId::Epochs));
                let promised = self.machine(node).promised;
                let boot = Boot { lane_log, epoch_log, promised, trust_disk: false, seed };
                Core::Sequencer(Sequencer::new(node, topology, settings, boot, zero).into())
            }
            NodeId::Replica(..) => {
                let runtime = Box::new(Procedures);
                Core::Replica(Replica::new(node, topology, settings, runtime, seed, zero).into())
            }
        };
        let drift = self.dice.pick(&[0, 1, 1, 20, 200]);
        let rate_per_mille = self.dice.between(1000 - drift, 1000 + drift);
        let clock = Clock { started: self.now, rate_per_mille, jumped_us: 0 };
        self.machine_mut(node).process = Some(Process::new(core, clock));
        self.wake_by(node, self.now);
    }

    /// Queues an input for the node's next turn. A node that is down never hears of it.
    pub(crate) fn give(&mut self, node: NodeId, input: Input) {
        let Some(process) = &mut self.machine_mut(node).process else { return };
        process.inbox.push(input);
        if process.inbox.len() == 1 {
            let due = self.now + self.dice.between(0, self.scenario.turn_us);
            self.wake_by(node, due);
        }
    }

    /// Makes sure that the node has a turn at `due` or sooner, or as soon as its pause ends.
    pub(crate) fn wake_by(&mut self, node: NodeId, due: Micros) {
        let now = self.now;
        let machine = self.machine_mut(node);
        let Some(process) = &mut machine.process else { return };
        process.due = process.due.min(due);
        let alarm = process.due.max(machine.paused_until).max(now);
        if process.alarms.last().is_none_or(|&earliest| alarm < earliest) {
            process.alarms.push(alarm);
            self.after_on(alarm - now, node, Local::Wake);
        }
    }

    pub(crate) fn wake(&mut self, node: NodeId) {
        let now = self.now;
        let paused = now < self.machine(node).paused_until;
        let process = self.process(node);
        process.alarms.pop();
        if paused || now < process.due {
            return self.wake_by(node, Micros::MAX);
        }
        process.due = Micros::MAX;
        let _tracing = self.tracing_as(node);
        if self.dice.percent(self.scenario.by_sender_percent) {
            self.group_by_sender(node);
        }
        let turn = match node {
            NodeId::Sequencer(..) => self.sequencer_turn(node),
            NodeId::Replica(..) => self.replica_turn(node),
        };
        match turn {
            Ok(_) if self.process(node).core.is_drained() => {
                let Process { callers, down_once_drained, .. } = self.process(node);
                assert!(callers.is_empty(), "{node} has drained, yet owes answers");
                let down_us = down_once_drained.expect("it was told to drain");
                self.crash(node, down_us);
            }
            Ok(next) => {
                let due = self.process(node).clock.when(next);
                self.wake_by(node, due.max(now + TURN_US));
            }
            Err(fault) => self.failed(node, fault),
        }
    }

    /// The server reads one connection after another, so one peer's newest messages can come before
    /// another's oldest.
    fn group_by_sender(&mut self, node: NodeId) {
        let (mut inbox, salt) = (std::mem::take(&mut self.process(node).inbox), self.dice.any());
        inbox.sort_by_key(|input| match input {
            Input::Message(from, _) => Some(self.index(*from) as u64 ^ salt),
            _ => None,
        });
        self.process(node).inbox = inbox;
    }

    fn sequencer_turn(&mut self, node: NodeId) -> Result<Time, Fault> {
        self.note_submissions(node);
        let now = self.now;
        let Process { core, clock, inbox, callers, .. } = self.process(node);
        let (Core::Sequencer(sequencer), time) = (core, clock.read(now)) else { unreachable!() };
        // As in the server, so that after a pause the newest epochs come before the oldest requests.
        inbox.sort_by_key(|input| matches!(input, Input::Submit(..) | Input::Drain));
        for input in inbox.drain(..) {
            match input {
                Input::Message(from, message) => sequencer.receive(time, from, *message),
                Input::Submit(submission_id, submission, timeout, waited) => {
                    callers.insert(submission_id, Some(time + timeout));
                    sequencer.submit(time, submission_id, submission, waited);
                }
                Input::Synced(writes) => sequencer.synced(writes),
                Input::Drain => sequencer.drain(),
                Input::Vouch(voucher) => _ = sequencer.vouch(time, voucher),
                Input::Finished(_) => unreachable!("sequencers have no jobs"),
            }
        }
        let mut effects = lockstep_sequencer::Effects::default();
        let next = sequencer.poll(time, &mut effects)?;
        let promised = sequencer.promised();
        self.machine_mut(node).promised = promised;
        self.check_stages(node, time, &effects);

        if !effects.writes.is_empty() {
            self.spring_ambush(node);
        }
        effects.writes.into_iter().for_each(|write| self.write(node, write));
        self.begin_sync(node);
        effects.messages.into_iter().for_each(|(to, message)| self.send(node, to, message));
        for (submission_id, answer) in effects.answers {
            self.check_position(node, &answer);
            let waited = self.process(node).callers.remove(&submission_id).is_some();
            assert!(waited, "{node} answered {submission_id:?}, which is not waiting there");
            self.answered(submission_id, answer);
        }
        for (submission_id, limit) in &self.process(node).callers {
            assert!(
                *limit > Some(time),
                "{node} leaves {submission_id:?} unanswered past its timeout"
            );
        }
        Ok(next)
    }

    fn replica_turn(&mut self, node: NodeId) -> Result<Time, Fault> {
        let now = self.now;
        let Process { core, clock, inbox, .. } = self.process(node);
        let (Core::Replica(replica), time) = (core, clock.read(now)) else { unreachable!() };
        for input in inbox.drain(..) {
            match input {
                Input::Message(from, message) => replica.receive(time, from, *message),
                Input::Finished(done) => replica.finished(time, done),
                Input::Drain => replica.drain(),
                Input::Submit(..) | Input::Synced(_) | Input::Vouch(_) => {
                    unreachable!("replicas have no log")
                }
            }
        }
        let mut effects = lockstep_executor::Effects::default();
        let next = replica.poll(time, &mut effects)?;

        for job in effects.jobs {
            if job.urgency() == Urgency::Background {
                self.spring_ambush(node);
            }
            let delay_us = self.job_delay(node, job.urgency());
            self.after_on(delay_us, node, Local::RunJob(job.into()));
        }
        effects.messages.into_iter().for_each(|(to, message)| self.send(node, to, message));
        Ok(next)
    }

    fn send(&mut self, from: NodeId, to: NodeId, mut message: Message) {
        trace!("to {to}: {message:?}");
        self.check_message(from, to, &message);
        let (bytes, link) = (codec::encode(&message), (self.index(from), self.index(to)));
        self.digest
            .update(&[self.now, link.0 as u64, link.1 as u64].map(u64::to_le_bytes).concat());
        self.digest.update(&bytes);
        if bytes.len() > self.scenario.frame_bytes {
            return;
        }
        if self.dice.percent(10) {
            message = codec::decode(&bytes).expect("what was encoded decodes");
        }
        let [first, second] =
            self.network.arrivals(self.now, link, bytes.len(), &mut self.dice, &mut self.tally);
        let copies = [second.map(|at| (at, message.clone())), first.map(|at| (at, message))];
        for (at, message) in copies.into_iter().flatten() {
            let (envelope, message) = (self.envelope(from, to), message.into());
            self.after(at - self.now, Event::Deliver { from, to, envelope, message });
        }
    }

    fn begin_sync(&mut self, node: NodeId) {
        let unsynced = self.machine(node).log_disk.unsynced() as u64;
        if unsynced > 0 && !std::mem::replace(&mut self.process(node).syncing, true) {
            let writes = self.dice.between(1, 4 * unsynced).min(unsynced) as usize;
            let delay_us = self.disk_delay(node);
            self.after_on(delay_us, node, Local::Synced { writes });
        }
    }

    pub(crate) fn synced(&mut self, node: NodeId, writes: usize) {
        self.machine_mut(node).log_disk.sync(writes);
        self.check_durable();
        self.process(node).syncing = false;
        self.give(node, Input::Synced(writes));
        self.begin_sync(node);
    }

    /// A job touches the store at one moment, some time after it is issued and before it is done.
    pub(crate) fn run_job(&mut self, node: NodeId, job: Job) {
        let _tracing = self.tracing_as(node);
        let delay_us = self.job_delay(node, job.urgency());
        let result =
            job.run(&(self.machine(node).state_disk.clone() as std::sync::Arc<dyn StateStore>));
        self.after_on(delay_us, node, Local::JobDone(result.into()));
    }

    fn job_delay(&mut self, node: NodeId, urgency: Urgency) -> Micros {
        if !self.healed && self.dice.percent(self.scenario.stalled_jobs_percent) {
            return self.dice.spread(10 * MS, 400 * MS);
        }
        match urgency {
            Urgency::Load => self.disk_delay(node) / 4,
            Urgency::Background => self.disk_delay(node) * self.dice.spread(1, 4),
        }
    }

    fn disk_delay(&mut self, node: NodeId) -> Micros {
        if self.now < self.machine(node).disk_slow_until {
            return self.dice.spread(10 * MS, 400 * MS);
        }
        self.dice.between(self.scenario.disk_us / 4, self.scenario.disk_us)
    }

    fn spring_ambush(&mut self, node: NodeId) {
        if let Some(down_us) = self.process(node).ambush.take() {
            let delay_us = self.dice.between(0, self.scenario.disk_us);
            self.after_on(delay_us, node, Local::Crash { down_us });
        }
    }

    /// Only a fault that the simulator caused is excused.
    pub(crate) fn failed(&mut self, node: NodeId, fault: Fault) {
        let spoiled = self.machine(node).state_disk.state().defect == Some(Defect::Corrupt);
        match fault {
            Fault::Disk(_) => {
                self.tally.saw(Seen::DiskFailed);
                let down_us = self.dice.spread(10 * MS, SECOND);
                self.crash(node, down_us);
            }
            // Rot is found by its own replica, or by a sibling that fetches from it.
            Fault::Corrupt(_) if spoiled || self.has_rot(node) => {
                self.tally.saw(Seen::CorruptionFound);
                self.crash(node, MS);
                let machine = self.machine_mut(node);
                (machine.state_disk, machine.damage) = (Default::default(), Some(Damage::Open));
            }
            _ => panic!("{node} stopped: {fault}"),
        }
    }

    fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine_mut(node).process.as_mut().expect("events do not outlive their process")
    }
}

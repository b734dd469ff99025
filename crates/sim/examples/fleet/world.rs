//! The fleet, and the events that drive it.

mod faults;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    time::Duration,
};

use fastrand::Rng;
pub use faults::Folder;
use lockstep_model::{Counters, NodeId, Time, Topology, Zone, codec, stages::StageTimes};
use lockstep_sequencer::{Answer, Status, SubmissionId};

use crate::{
    clients::Clients,
    cores::{Core, Frame, Input, Turn, plan_price},
    course::{self, Course},
    disk::{Begun, Disk},
    machine::{Machine, NEVER, Thread, hop},
    noise::Processor,
    options::{Layout, Options, Victim},
    report,
};

/// The kernel's prices.
const WAKE_US: f64 = 45.0;
const WRITE_US: f64 = 25.0;
const READ_US: f64 = 8.0;
const SYNC_US: f64 = 160.0;

const PACKED_THREADS: usize = 3;
const WATCH_INTERVAL_US: f64 = 10e3;
const CLIENT_TURN_US: f64 = 500.0;
/// Requests that are not answered this long after the last one was due have failed.
const MAX_DRAIN_US: f64 = 2e6;
/// More requests wake a sequencer that would rather wait for its tick.
const MAX_UNANNOUNCED: usize = 256;

pub struct World {
    pub options: Options,
    pub topology: Topology,
    pub machines: Vec<Machine>,
    pub threads: Vec<Thread>,
    /// The sequencers and then the replicas, three of each group in a row.
    pub nodes: Vec<Node>,
    pub clients: Clients,
    pub tally: Tally,
    pub course: Course,
    now: f64,
    window: Range<f64>,
    rng: Rng,
    /// By time in sixteenths of a microsecond, and then in the order of their making.
    events: BTreeMap<(u64, u64), Event>,
    serial: u64,
    /// When the last frame arrives on each connection.
    arrivals: HashMap<(usize, usize), f64>,
}

pub struct Node {
    pub id: NodeId,
    pub core: Core,
    pub disk: Disk,
    folder: Folder,
    /// From its kill to its restart.
    pub is_down: bool,
    pub thread: usize,
    inbox: Vec<Input>,
    due_at: f64,
    /// The core's own deadline, if that was still ahead when its last turn ended.
    sleeps_until: f64,
    unannounced: usize,
    /// The threads of a sequencer's API, and its planner.
    api: [Processor; 2],
    planner: Processor,
}

/// What happened while the run was measured.
#[derive(Default)]
pub struct Tally {
    /// By role: the cores' work and the kernel's.
    pub cpu_us: BTreeMap<&'static str, [f64; 2]>,
    /// By the kind of their first message: frames and bytes.
    pub frames: BTreeMap<&'static str, [u64; 2]>,
    /// With the sequencer that took the request.
    pub stage_times: Vec<(usize, StageTimes)>,
    /// The same for the claims alone.
    pub claim_times: Vec<(usize, StageTimes)>,
    pub leader_changes: u32,
    pub counters_before: Counters,
    counters_of_the_dead: Counters,
}

enum Event {
    Wake(usize),
    /// A frame reaches its sender's network stack.
    Leave {
        from: usize,
        to: usize,
        frame: Frame,
    },
    /// Something reaches its receiver's.
    Arrive(usize, Input),
    Give(usize, Input),
    DiskFreed(usize),
    AnswersLeave(usize, Vec<(SubmissionId, Answer)>),
    AnswersArrive(usize, Vec<(SubmissionId, Answer)>),
    ClientTurn,
    Deploy,
    Measure,
    Fail(Victim),
    Restart(usize),
    Step,
    /// Prints where things stand, and does so again this many times.
    Watch(u32),
}

impl World {
    pub fn new(options: Options) -> World {
        let (topology, settings) = (options.topology(), options.settings());
        let mut rng = Rng::with_seed(options.seed);
        let replicas = topology
            .all_partitions()
            .flat_map(|it| Zone::ALL.map(|zone| NodeId::Replica(it, zone)));
        let ids = Vec::from_iter(topology.sequencers().chain(replicas));
        let sequencers = 3 * usize::from(topology.lanes);
        let mut tenants = options.noise.deal(sequencers, &mut rng);
        if options.layout == Layout::Apart {
            tenants.extend(options.noise.deal(ids.len() - sequencers, &mut rng));
        }
        let machines = Vec::from_iter(tenants.into_iter().enumerate().map(|(index, tenants)| {
            // One of a server's eight cores is left for the threads that are not modelled.
            let cores = if index < sequencers { 7 } else { 1 };
            Machine::new(ids[index].zone(), cores, tenants, &mut rng)
        }));

        let (mut nodes, mut threads, mut shared) = (Vec::new(), Vec::new(), HashMap::new());
        for (index, id) in ids.into_iter().enumerate() {
            let (machine, seat) = match id {
                NodeId::Replica(partition, zone) if options.layout != Layout::Apart => {
                    let place = partition.index() / usize::from(topology.lanes);
                    let is_packed = options.layout == Layout::Packed;
                    let seat = 1 + if is_packed { place % PACKED_THREADS } else { place };
                    (3 * topology.dispatcher_of(partition).index() + zone.index(), seat)
                }
                _ => (index, 0),
            };
            let tenants = machines[machine].tenants;
            let thread = *shared.entry((machine, seat)).or_insert(threads.len());
            if thread == threads.len() {
                let (nodes, processor) = (Vec::new(), Processor::new(tenants, &mut rng));
                let (free_at, wakes_at, busy_us) = (0.0, NEVER, 0.0);
                threads.push(Thread { machine, nodes, processor, free_at, wakes_at, busy_us });
            }
            threads[thread].nodes.push(index);
            let folder = Folder::of_founder(&options);
            nodes.push(Node {
                id,
                core: Core::new(id, topology, &settings, &folder, (rng.u64(..), Time::default())),
                folder,
                is_down: false,
                disk: Disk::new(options.sync_ms * 1e3, tenants, &mut rng),
                thread,
                inbox: Vec::new(),
                due_at: 0.0,
                sleeps_until: NEVER,
                unannounced: 0,
                api: [(); 2].map(|()| Processor::new(tenants, &mut rng)),
                planner: Processor::new(tenants, &mut rng),
            });
        }
        World {
            clients: Clients::new(&options, &mut rng),
            window: options.window(),
            options,
            topology,
            machines,
            threads,
            nodes,
            tally: Tally::default(),
            now: 0.0,
            rng,
            events: BTreeMap::new(),
            serial: 0,
            arrivals: HashMap::new(),
            course: Course::default(),
        }
    }

    pub fn run(&mut self) {
        (0..self.threads.len()).for_each(|thread| self.wake_by(thread, 0.0));
        self.at(0.9e6, Event::ClientTurn);
        self.at(1e6, Event::Deploy);
        self.at(self.window.start, Event::Measure);
        if let Some(victim) = self.options.fail {
            self.at(self.window.start + self.options.fail_at * 1e6, Event::Fail(victim));
            if self.options.verbose {
                self.at(self.window.start, Event::Step);
            }
        }
        while !self.clients.has_ended(self.now) && self.now < self.window.end + MAX_DRAIN_US {
            let ((time, _), event) = self.events.pop_first().expect("the clients go on");
            self.now = time as f64 / 16.0;
            self.handle(event);
        }
        self.clients.give_up();
    }

    pub fn time(&self) -> Time {
        Time { micros: self.now as u64 }
    }

    pub fn counters(&self) -> Counters {
        let mut all = self.tally.counters_of_the_dead.clone();
        self.nodes.iter().for_each(|node| all.merge(&node.core.counters(self.time())));
        all
    }

    pub fn sequencers(&self) -> Range<usize> {
        0..3 * usize::from(self.topology.lanes)
    }

    pub fn machine_of(&self, node: usize) -> usize {
        self.threads[self.nodes[node].thread].machine
    }

    pub fn index_of(&self, id: NodeId) -> usize {
        match id {
            NodeId::Sequencer(lane, zone) => 3 * lane.index() + zone.index(),
            NodeId::Replica(it, zone) => self.sequencers().end + 3 * it.index() + zone.index(),
        }
    }

    pub fn epoch_leader(&self) -> Option<usize> {
        let is_awake = |&it: &usize| !self.is_away(it);
        self.sequencers().filter(is_awake).find(|&it| self.status(it).epoch_leader)
    }

    pub fn status(&self, sequencer: usize) -> Status {
        self.nodes[sequencer].core.sequencer().expect("they come first").status(self.time())
    }

    fn is_away(&self, sequencer: usize) -> bool {
        self.nodes[sequencer].is_down || self.machines[sequencer].away.contains(&self.now)
    }

    fn is_measuring(&self) -> bool {
        self.window.contains(&self.now)
    }

    fn at(&mut self, time: f64, event: Event) {
        if time < NEVER {
            self.serial += 1;
            self.events.insert(((time.max(self.now) * 16.0).ceil() as u64, self.serial), event);
        }
    }

    fn handle(&mut self, event: Event) {
        let client_zone = Zone(self.options.client_zone);
        match event {
            Event::Wake(thread) => self.wake(thread),
            Event::Leave { from, to, frame } => {
                let (id, to_zone) = (self.nodes[from].id, self.nodes[to].id.zone());
                let at = self.send(from, to, (id.zone(), to_zone));
                self.at(at, Event::Arrive(to, Input::Frame(id, frame)));
            }
            Event::Arrive(to, input) => {
                let machine = self.machine_of(to);
                let mut at = self.machines[machine].pass(self.now);
                if let Input::Submit(batch) = &input
                    && !self.machines[machine].away.contains(&self.now)
                {
                    let api = &mut self.nodes[to].api[self.rng.usize(..2)];
                    at = api.run(at, 50.0 + 2.0 * batch.len() as f64);
                }
                self.at(at, Event::Give(to, input));
            }
            Event::Give(to, input) => self.give(to, input),
            Event::DiskFreed(node) => {
                let begun = self.nodes[node].disk.freed(self.now);
                self.follow_disk(node, begun);
            }
            Event::AnswersLeave(from, answers) => {
                let at = self.send(from, usize::MAX, (self.nodes[from].id.zone(), client_zone));
                self.at(at, Event::AnswersArrive(from, answers));
            }
            Event::AnswersArrive(from, answers) => self.clients.hear(from, answers, self.now),
            Event::ClientTurn => {
                self.note_leaders();
                let is_away = Vec::from_iter(self.sequencers().map(|it| self.is_away(it)));
                let cores = self.nodes.iter().map_while(|node| node.core.sequencer());
                let log_time = cores.map(|core| core.log_time()).max().expect("there is a lane");
                for (to, batch) in self.clients.poll(self.now, log_time, &is_away) {
                    let zone = self.nodes[to].id.zone();
                    let at = self.now + hop(client_zone, zone, &self.options, &mut self.rng);
                    self.at(at, Event::Arrive(to, Input::Submit(batch)));
                }
                self.at(self.now + CLIENT_TURN_US, Event::ClientTurn);
            }
            Event::Deploy => self.clients.deploy(),
            Event::Measure => self.tally.counters_before = self.counters(),
            Event::Fail(victim) => self.fail(victim),
            Event::Restart(node) => self.restart(node),
            Event::Step => {
                course::print_step(self);
                self.at(self.now + course::STEP_US, Event::Step);
            }
            Event::Watch(left) => {
                report::print_moment(self);
                if left > 0 {
                    self.at(self.now + WATCH_INTERVAL_US, Event::Watch(left - 1));
                }
            }
        }
    }

    /// When a packet that `from` sends now arrives. None passes another on its connection.
    fn send(&mut self, from: usize, to: usize, zones: (Zone, Zone)) -> f64 {
        let machine = self.machine_of(from);
        let left_at = self.machines[machine].pass(self.now);
        let at = left_at + hop(zones.0, zones.1, &self.options, &mut self.rng);
        let last = self.arrivals.entry((from, to)).or_default();
        *last = at.max(*last);
        *last
    }

    fn note_leaders(&mut self) {
        for index in self.sequencers() {
            let (node, away) = (&self.nodes[index], &self.machines[index].away);
            let leads = node.core.sequencer().is_some_and(|it| it.lane_leader() == Some(node.id));
            // A leader that wakes takes a moment to learn that it has been replaced.
            let is_stale = node.is_down || (away.start..away.end + 50e3).contains(&self.now);
            let known = self.clients.leaders[index / 3];
            let known_leads = self.nodes[known].core.sequencer().and_then(|it| it.lane_leader())
                == Some(self.nodes[known].id)
                && !self.is_away(known);
            if leads && !is_stale && !known_leads {
                self.clients.leaders[index / 3] = index;
                self.tally.leader_changes += u32::from(self.is_measuring());
            }
        }
    }

    fn give(&mut self, index: usize, input: Input) {
        let node = &mut self.nodes[index];
        if node.is_down {
            return;
        }
        let mut wakes = true;
        if let Input::Submit(batch) = &input {
            node.unannounced += batch.len();
            let may_wait = node.core.sequencer().is_some_and(|core| core.awaits_tick());
            wakes = !may_wait || node.unannounced > MAX_UNANNOUNCED;
        }
        node.inbox.push(input);
        if wakes {
            node.due_at = node.due_at.min(self.now);
            let thread = node.thread;
            self.wake_by(thread, self.now);
        }
    }

    fn wake_by(&mut self, index: usize, time: f64) {
        let thread = &mut self.threads[index];
        let time = time.max(thread.free_at).max(self.now);
        if time < thread.wakes_at {
            thread.wakes_at = time;
            self.at(time, Event::Wake(index));
        }
    }

    fn wake(&mut self, index: usize) {
        let (thread, now) = (&mut self.threads[index], self.now);
        if now + 0.01 < thread.wakes_at {
            return;
        }
        // It needs a core that is free, and that no other tenant holds.
        let machine = &self.machines[thread.machine];
        let cores = machine.cores.iter().copied().enumerate();
        let (core, free_at) = cores.min_by(|a, b| a.1.total_cmp(&b.1)).expect("it has a core");
        let mut ready_at = machine.awake_at(now).max(free_at);
        if ready_at <= now + 0.1 {
            ready_at = thread.processor.run(now, 0.0);
        }
        if ready_at > now + 0.1 {
            thread.wakes_at = ready_at;
            return self.at(ready_at, Event::Wake(index));
        }
        thread.wakes_at = NEVER;
        let (mut clock, mut has_slept) = (now, now > thread.free_at + 1.0);
        let nodes = thread.nodes.clone();
        for &node in &nodes {
            if self.nodes[node].due_at <= now + 0.1 {
                clock = self.turn(node, clock, std::mem::take(&mut has_slept));
            }
        }
        let busy_us = if self.is_measuring() { clock - now } else { 0.0 };
        let thread = &mut self.threads[index];
        (thread.free_at, thread.busy_us) = (clock, thread.busy_us + busy_us);
        self.machines[thread.machine].cores[core] = clock;
        self.wake_by(index, nodes.iter().map(|&it| self.nodes[it].due_at).fold(NEVER, f64::min));
    }

    /// Returns when the thread is free again.
    fn turn(&mut self, index: usize, start: f64, has_slept: bool) -> f64 {
        let mut kernel_us = if has_slept { WAKE_US } else { 1.0 };
        for input in &self.nodes[index].inbox {
            if let Input::Frame(from, frame) = input {
                let is_trunked = self.is_trunked(index, self.index_of(*from));
                kernel_us += if is_trunked { 1.0 } else { READ_US } + bytes(frame) as f64 / 3000.0;
            }
        }
        let node = &mut self.nodes[index];
        if let Core::Sequencer(core) = &mut node.core
            && start >= node.sleeps_until
        {
            core.overslept(Duration::from_micros((start - node.sleeps_until) as u64));
        }
        let mut turn = node.core.turn(&mut node.inbox, Time { micros: start as u64 });
        (node.due_at, node.unannounced) = ((turn.deadline.micros as f64).max(start), 0);
        let mut frames: Vec<(NodeId, Frame)> = Vec::new();
        for (to, message) in std::mem::take(&mut turn.messages) {
            let length = codec::encoded_len(&message) * self.options.thin as usize;
            turn.work_us += node.core.price(&message, length);
            match frames.iter_mut().find(|it| it.0 == to) {
                Some((_, frame)) => frame.push((length, message)),
                None => frames.push((to, vec![(length, message)])),
            }
        }
        let work_us = turn.work_us + turn.request_work_us * f64::from(self.options.thin);
        let work_us = work_us * self.options.slowdown;
        kernel_us *= self.options.slowdown;
        let (id, thread) = (node.id, node.thread);
        let role = match node.core.sequencer() {
            Some(core) if core.lane_leader() == Some(id) => "lane leaders",
            Some(_) => "followers",
            None => "replicas",
        };
        let mut clock = self.threads[thread].processor.run(start, work_us + kernel_us);
        self.start_jobs(index, &mut turn, clock);

        // All that a sequencer sends its packed replicas in a turn shares one write.
        let mut has_used_trunk = false;
        for (to, frame) in frames {
            let to = self.index_of(to);
            let is_write =
                !(self.is_trunked(index, to) && std::mem::replace(&mut has_used_trunk, true));
            let cost = if is_write { WRITE_US } else { 1.0 } + bytes(&frame) as f64 / 2000.0;
            let cost = cost * self.options.slowdown;
            (kernel_us, clock) =
                (kernel_us + cost, self.threads[thread].processor.run(clock, cost));
            if role == "lane leaders" {
                self.course.frames += usize::from(is_write);
                for (length, message) in &frame {
                    let sent = self.course.sent.entry(message.kind().into()).or_default();
                    *sent = [sent[0] + 1, sent[1] + length];
                }
            }
            if self.is_measuring() {
                let tally = self.tally.frames.entry(frame[0].1.kind().into()).or_default();
                *tally = [tally[0] + u64::from(is_write), tally[1] + bytes(&frame) as u64];
            }
            match self.machine_of(to) == self.machine_of(index) {
                true => self.at(clock, Event::Give(to, Input::Frame(id, frame))),
                false => self.at(clock, Event::Leave { from: index, to, frame }),
            }
        }
        if !turn.answers.is_empty() {
            let api = &mut self.nodes[index].api[self.rng.usize(..2)];
            let at = api.run(clock, 50.0 + 0.5 * turn.answers.len() as f64);
            self.at(at, Event::AnswersLeave(index, turn.answers));
        }
        if self.is_measuring() {
            self.tally.stage_times.extend(turn.stage_times.iter().map(|it| (index, it.1)));
            let claims = turn.stage_times.iter().filter(|it| self.clients.is_claim(it.0));
            self.tally.claim_times.extend(claims.map(|it| (index, it.1)));
        }
        self.spend(role, work_us, kernel_us);
        let node = &mut self.nodes[index];
        if let Core::Sequencer(core) = &mut node.core {
            core.turn_took(Duration::from_micros((clock - start) as u64));
        }
        node.sleeps_until = if clock < node.due_at { node.due_at } else { NEVER };
        clock
    }

    fn is_trunked(&self, a: usize, b: usize) -> bool {
        self.options.layout == Layout::Packed && self.machine_of(a) == self.machine_of(b)
    }

    /// Hands out what other threads do for a turn that ends at `clock`.
    fn start_jobs(&mut self, index: usize, turn: &mut Turn, clock: f64) {
        let folder = &mut self.nodes[index].folder;
        for write in turn.writes.iter().filter(|_| self.options.restart.is_some()) {
            folder.logs[write.log as usize].apply(write);
        }
        let begun = self.nodes[index].disk.write(std::mem::take(&mut turn.writes), clock);
        self.follow_disk(index, begun);
        for plan in turn.plans.drain(..) {
            // The loop has paid for this work already.
            let at = self.nodes[index].planner.run(clock, plan_price(&plan) + WAKE_US);
            self.at(at, Event::Give(index, Input::Planned(plan.run())));
        }
        for job in turn.jobs.drain(..) {
            let done = job.run(&self.nodes[index].folder.store).expect("no disk fails");
            self.at(clock + 200.0, Event::Give(index, Input::Finished(done)));
        }
        if let Some(records) = turn.records.take() {
            self.nodes[index].folder.records = records;
            self.at(clock + 1e3 * self.options.sync_ms, Event::Give(index, Input::Registered));
        }
    }

    fn follow_disk(&mut self, node: usize, begun: Option<Begun>) {
        let Some(Begun { free_at, syncs, acknowledgements }) = begun else { return };
        for (at, log) in acknowledgements {
            self.at(at, Event::Give(node, Input::Synced(log)));
        }
        self.at(free_at, Event::DiskFreed(node));
        self.spend("logs", 0.0, SYNC_US * f64::from(syncs));
    }

    fn spend(&mut self, role: &'static str, work_us: f64, kernel_us: f64) {
        if self.is_measuring() {
            let cpu = self.tally.cpu_us.entry(role).or_default();
            *cpu = [cpu[0] + work_us, cpu[1] + kernel_us];
        }
    }
}

fn bytes(frame: &Frame) -> usize {
    frame.iter().map(|it| it.0).sum()
}

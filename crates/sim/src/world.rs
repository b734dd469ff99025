//! The world: machines, a network and clients, moved by one agenda of events in time order.
//!
//! Nothing here depends on anything but the scenario, so a seed replays exactly. The digest of all
//! that was sent and answered is there to prove it.

use std::{cmp::Ordering, collections::BinaryHeap, hash::Hash};

use lockstep_consensus::registrar::{Records, groups_of};
use lockstep_executor::{Done, Job};
use lockstep_model::{
    Config, Epoch, NodeId, Placement, Zone,
    message::{Message, Watermark},
    store::Fault,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    Micros, Scenario, Tally,
    audit::Audit,
    backups::Backups,
    clients::{Attempt, Clients},
    connections::Connections,
    dice::Dice,
    log_history::LogHistory,
    machine::{Backup, Machine},
    network::Network,
    oracle::Oracle,
    replaced::{Envelope, Replaced},
    streams::{Stream, Streams},
};

/// A run that takes more events than this is going round in circles.
const MAX_EVENTS: u64 = 50_000_000;

pub struct World {
    pub(crate) scenario: Scenario,
    /// By which clients route. It may be out of date.
    pub(crate) placement: Placement,
    pub(crate) streams: Streams,
    /// Those of the fault or the request that is happening, or between events the story's.
    pub(crate) dice: Dice,
    pub(crate) now: Micros,
    agenda: BinaryHeap<Scheduled>,
    scheduled: u64,
    pub(crate) healed: bool,
    pub(crate) wall_clocks: crate::wall_clock::WallClocks,
    /// Whether a replica may have lent a rotten row, so that its loan differs from its siblings'.
    pub(crate) has_lent_rot: bool,
    /// The tag and the epoch of each loan of a blind row.
    pub(crate) blind_loans: std::collections::BTreeSet<(u64, Epoch)>,
    /// Until then, replicas may differ from the serial run because of a wrong loan.
    pub(crate) tainted_until: Micros,
    /// The fingerprint of every other loan, and with `false` of every return: without a page's ended
    /// records, and with them.
    pub(crate) row_sets: lockstep_model::HashMap<(lockstep_model::slice::LoanId, bool), [u64; 2]>,

    /// By partition: all that any sequencer has said may be dropped.
    pub(crate) watermarks: Vec<Watermark>,

    /// When each epoch with requests was released, and their size.
    pub(crate) released_bytes: std::collections::BTreeMap<Epoch, (Micros, usize)>,

    pub(crate) machines: Vec<Machine>,
    pub(crate) replaced: Vec<Replaced>,
    pub(crate) epoch_members: Vec<NodeId>,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    pub(crate) connections: Connections,
    /// Of the tenants that a story has given one.
    pub weights: std::collections::BTreeMap<lockstep_model::Tenant, lockstep_model::Weight>,

    pub(crate) era: Option<lockstep_model::era::Era>,
    pub(crate) log_history: LogHistory,
    pub(crate) oracle: Oracle,
    pub(crate) audit: Audit,
    pub(crate) readers: crate::reads::Readers,
    pub(crate) watchers: crate::watchers::Watchers,
    pub(crate) backups: Backups,
    pub(crate) movers: crate::moves::Movers,
    pub(crate) stage_log: crate::stages::StageLog,
    pub(crate) tally: Tally,
    pub(crate) digest: Xxh3Default,
    script: Xxh3Default,
}

pub(crate) enum Event {
    Deliver {
        from: NodeId,
        to: NodeId,
        envelope: Envelope,
        message: Box<Message>,
        bytes: u64,
    },
    Greeting {
        from: NodeId,
        to: NodeId,
        envelope: Envelope,
    },
    /// For one process, and void once that has ended.
    Local {
        node: NodeId,
        life: u32,
        event: Local,
    },
    Start(NodeId),
    /// The second half of [`Incident::Amnesia`](crate::Incident::Amnesia).
    Forget {
        victim: NodeId,
        backup: Box<Backup>,
        knowing: Vec<NodeId>,
        replace: bool,
    },
    /// The end of [`Incident::HastyReplacement`](crate::Incident::HastyReplacement).
    BringBack(NodeId),
    /// The later steps of [`Incident::ReplaceAndReturn`](crate::Incident::ReplaceAndReturn).
    Return {
        node: NodeId,
        knowing: Option<Vec<NodeId>>,
    },
    Meddle(NodeId),
    Reconfigure,
    Reshape,
    Resize,
    TendMover,
    /// A partition has been removed.
    Clear(NodeId),
    /// A replica's upload goes on, after a step if there is one.
    Upload(NodeId, Option<Box<crate::backups::Step>>),
    StepWallClocks(Zone),
    /// The end of [`Incident::Unread`](crate::Incident::Unread).
    ResumeReading,
    Incident,
    Strike(crate::Incident, NodeId),
    Inspect,
    NewRequest,
    Read,
    Watch,
    Attempt(Box<Attempt>),
}

impl Event {
    /// The stream that deals its dice. The nodes' own events have none, and draw from their nodes' streams.
    fn stream(&self) -> Option<Stream> {
        match self {
            Event::Incident => Some(Stream::Incidents),
            Event::StepWallClocks(_) => Some(Stream::WallClocks),
            Event::Reconfigure => Some(Stream::Reconfigurations),
            Event::Reshape | Event::Resize => Some(Stream::Moves),
            Event::NewRequest => Some(Stream::Requests),
            Event::Read => Some(Stream::Reads),
            Event::Watch => Some(Stream::Watches),
            Event::Inspect => Some(Stream::Inspections),
            _ => None,
        }
    }
}

pub(crate) enum Local {
    Wake,
    Synced {
        writes: usize,
    },
    RunJob(Box<Job>),
    Slice(Box<lockstep_sequencer::Job>),
    StoreRecords(Records),
    RecordsStored,
    /// With the bytes of rows that the job has loaded.
    JobDone(Box<Result<Done, Fault>>, u64),
    Crash {
        down_us: Micros,
    },
}

struct Scheduled {
    /// The time, and a serial number to break ties.
    key: (Micros, u64),
    event: Event,
}

impl World {
    /// Starts every node, and the scenario's load and faults.
    pub fn new(mut scenario: Scenario) -> World {
        crate::environment::trace_if_asked();
        let founded = scenario.founding_topology();
        if scenario.records_from_start {
            let backup = scenario.backup_plan(scenario.settings.genesis.time);
            let genesis = &mut scenario.settings.genesis;
            let first = Config::clone(&genesis.first_config(founded));
            genesis.config = Some(Config { recording: true, backup, ..first }.into());
        }
        let mut streams = Streams::new(scenario.seed);
        let topology = scenario.topology;
        let machines: Vec<_> = topology.nodes().map(Machine::new).collect();
        let mut world = World {
            placement: scenario.settings.genesis.first_config(founded).placement.clone(),
            now: 0,
            agenda: BinaryHeap::new(),
            scheduled: 0,
            healed: false,
            wall_clocks: Default::default(),
            has_lent_rot: false,
            blind_loans: Default::default(),
            tainted_until: 0,
            row_sets: Default::default(),
            released_bytes: Default::default(),
            watermarks: vec![Watermark::default(); topology.partitions.into()],
            epoch_members: topology.epoch_members(),
            network: Network::new(machines.len(), &scenario, &mut streams),
            machines,
            replaced: Vec::new(),
            clients: Clients::new(&scenario, streams.deal(Stream::Workload)),
            connections: Connections::new(&scenario),
            weights: Default::default(),
            era: None,
            log_history: LogHistory::new(founded, &scenario.settings.genesis),
            oracle: Oracle::new(&scenario),
            audit: Audit::default(),
            readers: Default::default(),
            watchers: Default::default(),
            backups: Backups::new(&scenario),
            movers: crate::moves::Movers::new(scenario.seed),
            stage_log: Default::default(),
            tally: Tally::default(),
            digest: Xxh3Default::new(),
            script: Xxh3Default::new(),
            scenario,
            dice: streams.deal(Stream::Story),
            streams,
        };
        for node in world.registrars() {
            world.machine_mut(node).records =
                Records::default().declared_complete(&groups_of(topology));
        }
        world.fill_stores();
        world.oracle.past = world.scenario.has_backups.then(Default::default);
        topology.nodes().for_each(|node| world.start(node));
        world.after(0, Event::Inspect);
        world.after(0, Event::NewRequest);
        world.schedule_incident();
        world
    }

    /// Plays a scenario to its end, and returns what it reached and the digest of the run.
    ///
    /// # Panics
    /// If a promise is broken.
    pub fn play(mut scenario: Scenario) -> (Tally, u64) {
        let resize_dice = &mut Dice::new(scenario.seed.rotate_left(12));
        let resizes = scenario.moves_slots && resize_dice.percent(50);
        if resizes {
            scenario.spare_partitions =
                resize_dice.between(0, u64::from(scenario.topology.partitions) - 1) as u16;
        }
        if scenario.seed % 3 == 1 {
            scenario.shuffle_slots();
        }
        if scenario.seed % 7 < 2 {
            scenario.begin_late();
        }
        tracing::info!("{scenario:#?}");
        let mut world = World::new(scenario);
        if world.dice.percent(70) {
            world.reconfigure();
        }
        if world.dice.percent(70) {
            let zone = world.dice.pick(&Zone::ALL);
            world.step_wall_clocks(zone);
        }
        if !world.scenario.seed.is_multiple_of(4) {
            world.after(0, Event::Read);
        }
        if world.scenario.seed % 5 < 2 {
            world.after(0, Event::Watch);
        }
        if resizes {
            world.resize_at_random();
        } else if world.scenario.moves_slots {
            world.reshape();
        }
        match world.scenario.seed % 50 {
            17 => world.run_with_full_disks(world.scenario.storm_us),
            _ => world.run_for(world.scenario.storm_us),
        }
        world.settle();
        if world.scenario.owes_service {
            world.demand_service();
        }
        let Scenario { seed, topology, .. } = world.scenario;
        crate::fencing::play(seed, topology, &mut world.tally);
        crate::copies::play(seed, &mut world.tally);
        crate::gossip::play(&world.scenario, &mut world.tally);
        if seed % 10 == 3 {
            world.change_lanes_at_random();
        }
        (world.tally(), world.digest.digest())
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    /// The newest epoch that any node has released.
    pub fn head(&self) -> Epoch {
        self.log_history.head().epoch
    }

    pub(crate) fn genesis(&self) -> Epoch {
        self.scenario.settings.genesis.epoch
    }

    /// The counts so far.
    pub fn tally(&self) -> Tally {
        let mut tally = Tally { simulated_us: self.now, ..self.tally.clone() };
        self.machines.iter().for_each(|machine| tally.counters.merge(&machine.counters(self.now)));
        tally
    }

    pub fn run_for(&mut self, span_us: Micros) {
        let end = self.now + span_us;
        let storys = std::mem::replace(&mut self.dice, self.streams.deal(Stream::Reactions));
        while self.agenda.peek().is_some_and(|next| next.key.0 <= end) {
            let Scheduled { key: (time, _), event } = self.agenda.pop().expect("just seen");
            self.now = time;
            if let Some(stream) = event.stream() {
                self.dice = self.streams.deal(stream);
            }
            self.happen(event);
        }
        (self.now, self.dice) = (end, storys);
    }

    /// A digest of the faults and requests that the seed has drawn so far, with their times. It does not
    /// depend on what the nodes send.
    pub fn script(&self) -> u64 {
        self.script.digest()
    }

    pub(crate) fn add_to_script(&mut self, drawn: impl Hash) {
        (self.now, drawn).hash(&mut self.script);
    }

    pub(crate) fn dice_of(&mut self, stream: Stream, node: NodeId) -> &mut Dice {
        let number = self.index(node);
        self.streams.numbered(stream, number)
    }

    pub(crate) fn happen(&mut self, event: Event) {
        match event {
            Event::Deliver { from, to, envelope, message, bytes } => {
                self.deliver((from, to), envelope, Some((message, bytes)))
            }
            Event::Greeting { from, to, envelope } => self.deliver((from, to), envelope, None),
            Event::Local { node, life, event } if life == self.machine(node).life => match event {
                Local::Wake => self.wake(node),
                Local::Synced { writes } => self.synced(node, writes),
                Local::StoreRecords(records) => self.store_records(node, records),
                Local::RecordsStored => self.records_stored(node),
                Local::RunJob(job) => self.run_job(node, *job),
                Local::Slice(job) => self.give(node, crate::machine::Input::Sliced(job.run())),
                Local::JobDone(result, loaded_bytes) => self.job_done(node, *result, loaded_bytes),
                Local::Crash { down_us } => self.crash(node, down_us),
            },
            Event::Local { node, life, event } => self.happen_to_replaced(node, life, event),
            Event::Start(node) => self.start(node),
            Event::Forget { victim, backup, knowing, replace } => {
                self.forget(victim, *backup, &knowing, replace)
            }
            Event::BringBack(node) => self.bring_back(node),
            Event::Return { node, knowing } => self.return_name(node, knowing),
            Event::Upload(node, step) => self.upload_step(node, step),
            Event::Reconfigure => self.reconfigure(),
            Event::Reshape => self.reshape(),
            Event::Resize => self.resize_at_random(),
            Event::TendMover => self.tend_mover(),
            Event::Clear(node) => self.clear(node),
            Event::StepWallClocks(zone) => self.step_wall_clocks(zone),
            Event::Meddle(_) if self.healed => {}
            Event::Meddle(node) => self.meddle(node),
            Event::ResumeReading => self.resume_reading(),
            Event::Incident => self.incident(),
            Event::Strike(..) if self.healed => {}
            Event::Strike(incident, node) => self.strike_if_allowed(incident, node),
            Event::Inspect => self.inspect(),
            Event::NewRequest => self.new_request(),
            Event::Read => self.read_at_random(),
            Event::Watch => self.watch_at_random(),
            Event::Attempt(attempt) => self.attempt(*attempt),
        }
    }

    pub(crate) fn after(&mut self, delay_us: Micros, event: Event) {
        self.scheduled += 1;
        assert!(self.scheduled < MAX_EVENTS, "the nodes are busy without end\n{}", self.describe());
        self.agenda.push(Scheduled { key: (self.now + delay_us, self.scheduled), event });
    }

    /// Leaves only what the clients, the uploads and the inspector will do.
    pub(crate) fn forget_nodes_events(&mut self) {
        use Event::*;
        self.agenda.retain(|it| {
            matches!(it.event, Inspect | NewRequest | Attempt(_) | Upload(..) | TendMover)
        });
    }

    pub(crate) fn after_on(&mut self, delay_us: Micros, node: NodeId, event: Local) {
        self.after(delay_us, Event::Local { node, life: self.machine(node).life, event });
    }

    /// A node's place in [`Topology::nodes`](lockstep_model::Topology::nodes).
    pub(crate) fn index(&self, node: NodeId) -> usize {
        let group = match node {
            NodeId::Sequencer(lane, _) => lane.index(),
            NodeId::Replica(partition, _) => {
                usize::from(self.scenario.topology.lanes) + partition.index()
            }
        };
        group * Zone::ALL.len() + node.zone().index()
    }

    pub(crate) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[self.index(node)]
    }

    pub(crate) fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        let index = self.index(node);
        &mut self.machines[index]
    }

    pub(crate) fn describe(&self) -> String {
        let nodes = self.machines.iter().map(|machine| machine.describe(self.now));
        format!("the head is epoch {}\n{}", self.head(), nodes.collect::<Vec<_>>().join("\n"))
    }

    /// Puts the simulated time and a node's name before every line that is traced meanwhile.
    pub(crate) fn tracing_as(&self, node: NodeId) -> tracing::span::EnteredSpan {
        let (seconds, micros) = (self.now / crate::SECOND, self.now % crate::SECOND);
        tracing::error_span!("at", message = %format_args!("{seconds}.{micros:06} {node}"))
            .entered()
    }
}

/// A node and its two counterparts in the other zones.
pub(crate) fn group_of(node: NodeId) -> [NodeId; 3] {
    Zone::ALL.map(|zone| match node {
        NodeId::Sequencer(lane, _) => NodeId::Sequencer(lane, zone),
        NodeId::Replica(partition, _) => NodeId::Replica(partition, zone),
    })
}

/// Reversed, so that the heap yields the earliest.
impl Ord for Scheduled {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl PartialOrd for Scheduled {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scheduled {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Scheduled {}

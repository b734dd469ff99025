//! Counts how often the cores of a cluster copy one large request, by the memory that they ask for.
//!
//! Messages are encoded and decoded as the transport does it. The one copy that a receiver makes,
//! from its socket into a frame, is left out of the count: `transport/frame.rs` tests that.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lockstep_executor::Replica;
use lockstep_model::{
    LaneId, NodeId, PartitionId, Settings, Time, Topology, Zone, codec,
    message::Message,
    store::{StateStore, StoredLog},
    txn::{Access, Draft, Op},
};
use lockstep_procedure::Sandbox;
use lockstep_sequencer::{Answer, Boot, Caller, Sequencer, Submission, SubmissionId, Wait};
use lockstep_storage::TableStore;
use tempfile::TempDir;

const TOPOLOGY: Topology = Topology { partitions: 3, lanes: 3 };
/// A follower, so that the request also travels to its lane's leader.
const ORIGIN: NodeId = NodeId::Sequencer(LaneId(0), Zone(1));
const ARGUMENTS: usize = 32;
const ARGUMENT_BYTES: usize = 250_000;
const STEP: Duration = Duration::from_micros(500);

thread_local!(static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) });

/// Counts the allocations that could hold an argument. A buffer that grows counts again.
struct Counting;

// SAFETY: every request goes to the system's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= ARGUMENT_BYTES {
            ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

enum Core {
    Sequencer(Box<Sequencer>),
    Replica(Box<Replica>, Arc<dyn StateStore>),
}

struct Node {
    core: Core,
    frames: Vec<(NodeId, Bytes)>,
    allocated_bytes: usize,
}

struct Cluster {
    nodes: BTreeMap<NodeId, Node>,
    now: Time,
    answers: Vec<(SubmissionId, Answer)>,
    _folder: TempDir,
}

fn decode(frame: &Bytes) -> Message {
    codec::shared::within(frame, || codec::decode(frame)).unwrap()
}

impl Node {
    /// Disks and jobs take no time.
    fn turn(
        &mut self,
        now: Time,
        answers: &mut Vec<(SubmissionId, Answer)>,
    ) -> Vec<(NodeId, Message)> {
        let received = self.frames.drain(..).map(|(from, frame)| (from, decode(&frame)));
        match &mut self.core {
            Core::Sequencer(core) => {
                received.for_each(|(from, message)| core.receive(now, from, message));
                let mut effects = lockstep_sequencer::Effects::default();
                core.poll(now, &mut effects).unwrap();
                core.synced(now, &Vec::from_iter(effects.writes.iter().map(|write| write.log)));
                answers.extend(effects.answers);
                effects.messages
            }
            Core::Replica(core, store) => {
                received.for_each(|(from, message)| core.receive(now, from, message));
                let mut effects = lockstep_executor::Effects::default();
                core.poll(now, &mut effects).unwrap();
                for job in effects.jobs {
                    core.finished(now, job.run(store).unwrap());
                }
                effects.messages
            }
        }
    }
}

impl Cluster {
    fn start() -> Cluster {
        let (folder, now) = (TempDir::new().unwrap(), Time::default());
        let replicas = (0..TOPOLOGY.partitions).flat_map(|partition| {
            Zone::ALL.map(|zone| NodeId::Replica(PartitionId(partition), zone))
        });
        let nodes = TOPOLOGY.sequencers().chain(replicas).zip(1..).map(|(name, seed)| {
            let settings = Settings::default();
            let core = if let NodeId::Sequencer(..) = name {
                let (lane_log, epoch_log) = (StoredLog::of_founder(), StoredLog::of_founder());
                let boot = Boot { lane_log, epoch_log, seed, ..Boot::default() };
                Core::Sequencer(Sequencer::new(name, TOPOLOGY, settings, boot, now).into())
            } else {
                let path = folder.path().join(name.to_string());
                let store = TableStore::open(&path).unwrap();
                let sandbox = Box::new(Sandbox::new());
                let replica = Replica::new(name, TOPOLOGY, settings, sandbox, seed, now);
                Core::Replica(replica.into(), Arc::new(store))
            };
            (name, Node { core, frames: Vec::new(), allocated_bytes: 0 })
        });
        let mut cluster =
            Cluster { nodes: nodes.collect(), now, answers: Vec::new(), _folder: folder };
        cluster.run_for(Duration::from_secs(5));
        cluster
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + STEP;
            let mut sent = Vec::new();
            for (&name, node) in &mut self.nodes {
                ALLOCATED_BYTES.set(0);
                for (to, message) in node.turn(self.now, &mut self.answers) {
                    codec::append_sharing(&mut Vec::new(), &message);
                    sent.push((name, to, message));
                }
                node.allocated_bytes += ALLOCATED_BYTES.get();
            }
            for (from, to, message) in sent {
                self.nodes.get_mut(&to).unwrap().frames.push((from, codec::encode(&message)));
            }
        }
    }

    /// Runs a large call on these keys. Returns the copies that all sequencers together have made,
    /// and those of all replicas.
    fn copies_of_call(&mut self, keys: &[String]) -> (usize, usize) {
        let args = vec![vec![7; ARGUMENT_BYTES].into(); ARGUMENTS];
        let op = Op::Call { module: "no".into(), procedure: "such".into(), args, discover: false };
        let accesses = keys.iter().cloned().map(Access::write).collect();
        let txn = Draft { id: None, accesses, op }.seal(1).unwrap();
        let timeout = Duration::from_secs(10);
        let submission =
            Submission::new(&txn, &TOPOLOGY.into(), Wait::Outcome, timeout, Caller::default());

        self.nodes.values_mut().for_each(|node| node.allocated_bytes = 0);
        let origin = self.nodes.get_mut(&ORIGIN).unwrap();
        let Core::Sequencer(core) = &mut origin.core else { unreachable!() };
        ALLOCATED_BYTES.set(0);
        core.submit(self.now, SubmissionId(1), submission, Duration::ZERO);
        origin.allocated_bytes = ALLOCATED_BYTES.get();
        self.run_for(Duration::from_secs(1));
        assert!(matches!(self.answers[..], [(_, Answer::Decided(..))]), "{:?}", self.answers);

        let copies = |of_sequencers: bool| {
            let nodes = self.nodes.values();
            let nodes =
                nodes.filter(|node| matches!(node.core, Core::Sequencer(_)) == of_sequencers);
            nodes.map(|node| node.allocated_bytes).sum::<usize>() / (ARGUMENTS * ARGUMENT_BYTES)
        };
        (copies(true), copies(false))
    }
}

/// The origin copies the request into a batch, and the lane's leader copies that into an entry.
/// The six members of the lane's deputies each copy it into an entry of their own.
/// Each of the three replicas that run the request decodes it. Their archives share it with the slice.
const COPIES: (usize, usize) = (2 + 6, 3);

#[test]
fn a_large_local_request_is_copied_twice_on_its_way_to_the_replicas_and_once_by_each_deputy() {
    assert_eq!(Cluster::start().copies_of_call(&["alice".into()]), COPIES);
}

#[test]
fn a_large_cross_partition_request_is_copied_no_more_often() {
    let keys = Vec::from_iter((0..20).map(|key| key.to_string()));
    assert_eq!(Cluster::start().copies_of_call(&keys), COPIES);
}

//! What nodes say to each other. Any message may be lost, repeated or delayed.

mod consensus;
mod digests;
mod gates;
mod health;
pub mod preview;
mod recon;
mod refetch;
mod sibling;
mod watermark;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
pub use consensus::{Consensus, Custody, RaftKind, RaftMessage, RecoveryResponse, Registry};
pub use digests::{Digests, MAX_COMPARED_EPOCHS, OutputDigest, Turnover, Vouched};
pub use gates::{Ask, Class, Flow, GateId, Grant, Hot, Pace};
pub use health::{Claim, DiskState, HealthIssue, Payer, ReceiptUse, StuckLocks};
pub use recon::{LeaseStep, ReconCall, ReconQuery, TagLease, Trip};
pub use refetch::{Errand, Errands, Fragment, Offered, Refetch, Resent, Want};
use serde::{Deserialize, Serialize};
pub use sibling::{Retired, RetiredLog, Rows, Sibling};
pub use watermark::Watermark;

use crate::{
    Allowance, ConfigChange, Digest, Epoch, LaneId, LogTime, NodeId, PartitionId, Reclaim, Tenant,
    Zone,
    codec::{self, Raw},
    log::{Batch, BatchId, Branch, Cut, Part, SealedRecord, Stamp},
    slice::{LoanId, Slice},
    stages::ReplicaTimes,
    store::{EntryId, LogId},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Between the members of a Raft group, or a member and a registrar.
    Consensus(LogId, Consensus),
    /// Between any two sequencers.
    Order(Order),
    /// From a sequencer to a replica that it feeds.
    Down(Down),
    /// From a replica to a sequencer of the lane that feeds it.
    Up(Up),
    /// Between the replicas of a partition.
    Sibling(Sibling),
    /// From an active replica to its lane's leader, on to the leader of the receiver's lane, and from there
    /// to the receiver's replicas.
    RowSets(RowSets),
    /// From a replica through its dispatcher to the sequencer that has the caller: a run of
    /// [`Addressed`].
    ExecResults {
        origin: NodeId,
        pace: (PartitionId, Pace),
        #[serde(with = "codec::shared")]
        exec_results: Bytes,
    },
    /// Between nodes that have no connection, through the sequencers in zone `via`.
    Relay { from: NodeId, to: NodeId, via: Zone, body: Box<Relayed> },
    /// Between the drivers of a secure cluster. No core sees it.
    Tokens(Tokens),
    /// Between replicas, about row sets that have not come by themselves.
    Errands(Errands),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSets {
    pub leg: Leg,
    /// A sequence of [`RowSetRun`]s. In a large cluster each holds about one row set, so a sequencer must
    /// be able to pass one on without allocating.
    #[serde(with = "codec::shared")]
    pub encoded: Bytes,
}

/// Row sets that go to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSetRun<'a> {
    pub to: PartitionId,
    /// A run of ([`LoanId`], raw [`RowSet`](crate::slice::RowSet)).
    #[serde(borrow)]
    pub encoded: Raw<'a>,
}

/// Which way row sets travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leg {
    /// To their host. Renewals go with these.
    Loans,
    Returns,
}

/// An encoded [`ExecResult`](crate::ExecResult), and which transaction of the origin's it is for.
#[derive(Serialize, Deserialize)]
pub struct Addressed<'a> {
    pub boot: u64,
    pub batch: u64,
    pub ordinal: u32,
    /// The least allowance that covers what the run did. Replicas need not agree on it.
    pub cost: Allowance,
    /// Set if the request is sampled. Replicas do not agree on these either.
    pub times: Option<ReplicaTimes>,
    #[serde(borrow)]
    pub exec_result: Raw<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tokens {
    /// Which table of tokens the sender holds.
    Have(TableStamp),
    /// The reply: the sender's own table, if that is newer.
    Newer(Option<Bytes>),
    /// The receiver has claimed to hold `stamp`, but the catalog held `table` after that.
    Overruled { stamp: TableStamp, table: Bytes },
    /// Follows a reply, if the sender's copy has been checked against the catalog since it started.
    Checked(TableStamp),
    /// From a replica, with its time.
    WantLease(crate::Time),
    /// The reply of a sequencer whose copy has been checked, and which is in touch.
    Lease { held: TableStamp, asked_at: crate::Time },
}

/// Tells copies of the table of tokens apart, even if they claim the same version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStamp {
    pub version: u64,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// To the lane's leader in `term`. Any other drops it.
    Propose {
        term: u64,
        batch: Batch,
        handling: Handling,
    },
    /// From the origin of a [paced](Handling::Paced) batch to that leader: all of the batch has run.
    Ran {
        batch: BatchId,
        /// Since an epoch covered it.
        took: Duration,
    },
    /// What `reader` needs of some entries of `lane`. The reader is the receiver's lane, or the
    /// ward that the receiver stands in for.
    Parts {
        lane: LaneId,
        reader: LaneId,
        parts: Vec<Part>,
        /// The index up to which the sender has trimmed that lane's log.
        trimmed: u64,
    },
    /// To a member of the lane whose parts are wanted, or of that lane's deputy.
    WantParts(WantParts),
    /// From any member of a lane to the epoch leader, which is the lane's *learner*: the member has
    /// synced this entry in the entry's own term.
    SyncedEntry {
        cut: Cut,
        idle: bool,
    },
    /// The same from any member of the epoch log to the lanes' leaders, for the last of `records`.
    SyncedEpochs {
        term: u64,
        leader: NodeId,
        records: Vec<SealedRecord>,
    },
    /// From the epoch leader to a lane's leader: how long after the tick its last commit was known.
    Late {
        late_us: i32,
    },
    /// Asks for the receiver's parts, for the length of a lease.
    Subscribe,
    /// Between the members of a lane. `found` is the sender's usual round trip to the receiver.
    Ping {
        sent_us: u64,
        found: Option<Duration>,
    },
    Pong {
        sent_us: u64,
    },
    /// A lane leader's own word of a commit, in case too few members have reported it.
    /// To the epoch leader, or with `forward` to any member of the epoch log. `idle` says that
    /// the lane has only been keeping house.
    Cut {
        lane: LaneId,
        cut: Cut,
        forward: bool,
        idle: bool,
    },
    /// From a member of a deputy to the epoch leader: it has synced this entry of `lane`, and all before
    /// it that no epoch covers.
    Held {
        lane: LaneId,
        entry: EntryId,
    },
    /// From a lane's leader to a member of a deputy: no epoch covers this committed entry, perhaps
    /// because nobody is known to hold it.
    WantHeld(EntryId),
    /// Asks the epoch leader to start a new generation of the sender's lane.
    Fence {
        nonce: u64,
    },
    /// To the epoch leader, which drops it unless it may follow the configuration in force.
    Configure(ConfigChange),
    /// An [`Up::Wishes`], passed on to the epoch leader.
    Wishes((PartitionId, Zone), crate::moves::Wishes),
    /// The same for an [`Up::Load`].
    Load((PartitionId, Zone), Box<crate::balance::Load>),
    /// Consecutive committed epochs. `oldest` says that the sender has none before the first.
    Epochs {
        records: Vec<SealedRecord>,
        oldest: bool,
        from_leader: bool,
    },
    WantEpochs {
        after: Epoch,
    },
    StatusBroadcast(StatusBroadcast),
    /// The sender's own, and those of the replicas that it feeds. They go with each regular status
    /// broadcast, for as long as there are any.
    Reclaims(Reclaims),
    /// A replica's [`Up::Checkpoint`], passed on to the lane's leader, if that misses reports, and to
    /// a deputy that stands in.
    Checkpoint {
        replica: (PartitionId, Zone),
        watermark: Watermark,
        durable: bool,
    },
    /// From a gateway to the keeper of some gates, and the reply.
    Asks(Vec<Ask>),
    Grants(Vec<Grant>),
    /// Between a gateway and the leader of the lane that feeds the tag's partition.
    TagLease(TagLease),
    /// From a lane's leader to the origin of a batch that holds a sampled request: the batch has
    /// committed, `took` after it arrived. It serves only to [time the stages](crate::stages).
    Committed {
        batch: BatchId,
        took: Duration,
    },
    /// From a lane's leader to the origin of a [paced](Handling::Paced) batch: the batch will never be
    /// appended, so its requests can be admitted again, or refused.
    HandedBack(BatchId),
    /// Goes with each regular status broadcast.
    Clock(Clock),
    /// Some replicas' [`Up::Digests`], passed on to the other members of their lane.
    Digests(Vec<((PartitionId, Zone), Digests)>),
    /// Goes with each regular status broadcast.
    Vouched(Vouched),
    /// A wrong row set was found this long ago, and may have spread. So many alarms came just before it.
    Alarm {
        age: Duration,
        earlier: u32,
    },
}

/// A sequencer's clocks. The monotonic one bounds the pace of log time, and shows how old news can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    /// The sender's boot, and its time.
    pub reading: (u64, crate::Time),
    /// The receiver's last reading that has reached the sender.
    pub echo: (u64, crate::Time),
    pub head: Epoch,
    /// How long ago no epoch after `head` had been announced.
    pub current_ago: Option<Duration>,
    /// Read after the echoed reading had arrived.
    pub wall: WallReading,
}

/// A machine's wall clock, in milliseconds since 1970 in UTC. It may be wrong by any amount.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallReading {
    pub ms: u64,
    /// The same, without any recent step forward.
    pub steady_ms: u64,
}

/// Names the contended sets whose keys take turns to travel, by the host of the busiest of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cadence(pub PartitionId);

/// How a lane's leader treats a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handling {
    #[default]
    Plain,
    /// It waits until the cadence's previous batches have run.
    Paced(Cadence),
    /// It holds only an administrator's remedies, such as revocations, and may use the end of the log.
    Remedy,
}

impl Handling {
    pub fn cadence(self) -> Option<Cadence> {
        match self {
            Handling::Paced(cadence) => Some(cadence),
            Handling::Plain | Handling::Remedy => None,
        }
    }
}

/// Asks for what `reader` needs of the entries `first..=last` of `lane`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantParts {
    pub lane: LaneId,
    pub reader: LaneId,
    pub first: u64,
    pub last: u64,
}

/// What a sequencer tells all the others, ten times a second and whenever a health issue changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusBroadcast {
    pub standing: Standing,
    pub head: Epoch,
    /// The sequencers whose status broadcasts do not reach the sender.
    pub cut_off: Vec<NodeId>,
    /// By lane: the partitions that it feeds do not need the log up to here. The sender passes on
    /// what it has heard, since the epoch leader may be cut off from that lane.
    pub releasable: Vec<Epoch>,
    pub health_issues: Vec<(PartitionId, HealthIssue)>,
    /// The partitions of the sender's lane of which no replica that works subscribes to it.
    pub unheard: Vec<PartitionId>,
    pub room_for_deposits: RoomForDeposits,
    /// How much of its copy of its lane's log counts against the log's share.
    pub log_bytes: u64,
    /// While it copies a large backlog forward: the last epoch that this will release.
    pub copying_through: Option<Epoch>,
    /// The share for the log in the sender's own budget.
    pub log_share_bytes: usize,
    /// The smallest share for tasks of the replicas that subscribe to it.
    pub task_share_bytes: Option<usize>,
    /// How many light requests the sender has had since its last broadcast.
    pub light_requests: u32,
    /// The tenants whose long requests it has lately let through its own gate.
    pub long_senders: Vec<Tenant>,
}

/// What a node asks to be allowed to drop, of the data that it keeps for replay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reclaims {
    /// For a sequencer's log, which is trimmed only behind every partition.
    pub log: Reclaim,
    /// For slices and row sets, by the partition that they are kept for.
    pub partitions: BTreeMap<PartitionId, Reclaim>,
}

/// Whether a sequencer can keep the slices of further deposits for partitions that are down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomForDeposits {
    /// For the partitions that its lane feeds.
    pub own: DepositRoom,
    /// For those of each lane that it stands in for.
    pub wards: Vec<(LaneId, DepositRoom)>,
}

/// The deposits that a partition which is down can still take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DepositRoom {
    None,
    /// Those that merge with earlier ones, and so take no more memory.
    KnownKeys,
    AnyKeys,
}

/// What decides a sequencer's rank in its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether it assembles the newest epochs, and so has their parts and row sets to pass on.
    pub is_feeding: bool,
    /// Whether it has lately assembled the very newest epoch, as a leader must to write watermarks.
    pub is_level: bool,
    /// Whether it is replaying, and has lately come nearer to the newest epoch.
    pub is_gaining: bool,
    /// Whether some replica of its lane's partitions has stopped reporting its checkpoints to it.
    pub misses_reports: bool,
    /// Whether it leads its lane.
    pub leads: bool,
    /// Whether it stands in for a ward, and so needs the reports of the ward's replicas.
    pub stands_in: bool,
    /// Whether the epochs that are not trimmed have used its share of memory for them.
    pub is_full_of_epochs: bool,
    /// Whether it is much slower than another member of its lane.
    pub is_slow: bool,
    /// Whether it exchanges row sets for its lane, as a leader does.
    pub is_active: bool,
    /// Whether it takes epochs and parts in batches. An active one does not, nor one with callers of its own.
    pub trails: bool,
    /// Whether it has lately refused a flood.
    pub is_overloaded: bool,
    /// Whether its event loop is so busy that it wants a longer tick.
    pub is_strained: bool,
    /// What it would add to a commit. `None` until that is measured, and while it could not lead.
    pub latency: Option<Duration>,
    pub round_trip: Option<Duration>,
    pub sync_time: Option<Duration>,
    /// By zone: the least that a round trip to that sibling has lately taken.
    pub distances: [Option<Duration>; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down {
    Slices(Slices),
    /// The slices up to this epoch have been trimmed.
    Gone(Epoch),
    /// The replica's history is not the dispatcher's.
    Forked,
    /// By partition: which of the row sets sent to it can be dropped.
    Watermarks(Vec<Watermark>),
    /// Somebody [wants](Reclaim) to drop what it keeps for the replica up to this epoch.
    WantCheckpoint(Epoch),
    /// Whether the sender takes the replica's results and row sets, for the length of a lease. It comes with
    /// the feeds. From a sequencer that does not feed the replica, it is an *invitation* to pull.
    Active(bool),
    /// Two replicas of every partition agree on all that they have made up to this epoch.
    Vouched(Epoch),
    /// An [`Order::Alarm`]. A replica that was running then must replay from its checkpoint.
    Alarm(Duration),
    /// What sequencers have measured, for the replica's [timers](crate::tuning::Tuning::following).
    RoundTrip(Duration),
    /// An epoch's wall time, which a partition without slices would not learn.
    WallTime(Epoch, u64),
    /// The reply to [`Up::WantFloor`].
    Floor(u64, Epoch),
}

/// All the slices that are not empty, after one epoch and up to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices {
    pub after: Epoch,
    pub slices: Vec<Slice>,
    pub through: Stamp,
    /// The time of `through`.
    pub time: LogTime,
    /// The newest epoch, or `None` if the dispatcher is out of touch.
    pub head: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up {
    /// Subscribes to slices, or keeps the subscription alive and makes room for more.
    Pull {
        received: Stamp,
        admitted: Epoch,
        rewind: bool,
        /// Set if the replica has another dispatcher, and pulls here only because it was invited.
        is_invited: bool,
        health_issue: Option<HealthIssue>,
        /// The share for tasks in the replica's budget.
        task_share_bytes: usize,
    },
    /// The replica admits no slice because its task queue is full, and is working that off. Or it
    /// admits them, but its disk makes its row sets late.
    Busy,
    /// For the replica's sent log. It is repeated for as long as it is not empty.
    Reclaims(Reclaims),
    /// The replica's checkpoint, or with `durable` unset the one that it is fetching.
    /// The `branch` says which history a durable one is of.
    Checkpoint {
        watermark: Watermark,
        durable: bool,
        branch: Branch,
    },
    /// For the moves, the join or the retirement that could go on. It is repeated for as long as it is not empty.
    Wishes(crate::moves::Wishes),
    Load(Box<crate::balance::Load>),
    /// Asks for a [floor](crate::read), under a random ticket. A replica that is prompt wants each epoch at once.
    WantFloor {
        ticket: u64,
        is_prompt: bool,
    },
    Digests(Digests),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relayed {
    ReconQuery(ReconQuery),
    /// The receiver has differed from a sibling in a result, a row set or a read.
    Suspect,
    /// From a gateway: what it has refused at the partition's gate since its last such message.
    Refused {
        work: u64,
    },
    /// From a replica of a [joining](crate::standby) partition, to one of partition 0.
    WantSeed(SeedPart),
    Seed(SeedPart, Bytes),
    /// About the queue of timers with this number, for each of some tenants.
    Timers(u8, Vec<(crate::Tenant, crate::timer::QueueNews)>),
    /// From a gateway: a run of [`preview::WantedPreview`].
    WantPreview {
        ticket: u64,
        /// The epoch to admit first: about the newest that the gateway knows.
        head: Epoch,
        wanted: Bytes,
    },
    /// A part of the reply. The replica's dispatcher keeps the preview, and passes on the ticket, which comes with the last part.
    Preview {
        ticket: Option<u64>,
        preview: preview::Preview,
    },
    /// From a dispatcher of `home` to a replica of their host.
    ProxyLoans {
        home: PartitionId,
        loans: Vec<preview::ProxyLoan>,
    },
    /// From a sequencer in one of its lives, or from a sibling that checks its rows: a run of [`Asked`](crate::read::Asked).
    Reads {
        boot: u64,
        #[serde(with = "codec::shared")]
        reads: Bytes,
    },
    /// A run of [`Replied`](crate::read::Replied).
    Rows {
        boot: u64,
        #[serde(with = "codec::shared")]
        replies: Bytes,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeedPart {
    /// All but the modules' code, as of some later epoch than this.
    After(Epoch),
    Build(crate::Digest),
}

impl<'a> RowSetRun<'a> {
    /// At most what `to` and the length take.
    const HEADER_BYTES: usize = 8;

    /// Each row set is still encoded.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (LoanId, &'a [u8])> {
        LoanId::each(self.encoded.0)
    }
}

impl RowSets {
    pub fn of<'a>(leg: Leg, runs: impl Iterator<Item = RowSetRun<'a>> + Clone) -> RowSets {
        let sizes = runs.clone().map(|run| RowSetRun::HEADER_BYTES + run.encoded.len());
        let mut encoded = Vec::with_capacity(sizes.sum());
        runs.for_each(|run| codec::append(&mut encoded, &run));
        RowSets { leg, encoded: encoded.into_boxed_slice().into() }
    }

    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = RowSetRun<'_>> {
        codec::each(&self.encoded)
    }

    pub fn bytes(&self) -> usize {
        size_of::<RowSets>() + self.encoded.len()
    }
}

impl Reclaims {
    pub fn is_empty(&self) -> bool {
        self.log.is_empty() && self.partitions.is_empty()
    }

    /// Adds to what is asked of some partitions.
    pub fn add(&mut self, more: impl Iterator<Item = (PartitionId, Reclaim)>) {
        for (partition, reclaim) in more.filter(|(_, reclaim)| !reclaim.is_empty()) {
            let known = self.partitions.entry(partition).or_default();
            *known = known.and(reclaim);
        }
    }
}

/// A quick hash that is the same on every node, for telling keys, tags and copies apart.
#[inline]
pub fn fingerprint(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

macro_rules! wrap {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Message {
            fn from(message: $kind) -> Message {
                Message::$kind(message)
            }
        }
    )*};
}
wrap!(Order, Down, Up, Sibling, RowSets, Errands);

//! What the API's threads hand to the core's, and the report that they get back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use lockstep_api as api;
use lockstep_executor::{Hashes, NoHash, query};
use lockstep_membership::founding::Charter;
use lockstep_model::{Blob, Config, Epoch, NodeId, message_kind::SentByKind};
use lockstep_platform::membership::Rejection;
use lockstep_sequencer::{
    Answer, ConfigAnswer, ContendedSet, Refusal, Submission, recovery::Voucher,
};
use tokio::sync::oneshot;

use crate::measures::vitals::Totals;
use crate::{
    Inquirer,
    measures::{procedure_totals::ProcedureTotals, vitals::PastLoads},
    relay::mailbox::{Mailbox, Ticket},
    shares::budget::Reservation,
    shares::naps::Sleeper,
};

/// The core spends about as long on this many bytes of a request as on one small request.
const BYTES_PER_WEIGHT: usize = 4096;
/// And on adding a watch as on so many.
const WATCH_WEIGHT: usize = 4;

#[derive(Clone, Copy)]
pub struct HashQuery {
    /// Without one, the replica's newest.
    pub epoch: Option<Epoch>,
    /// The replica's stored rows must have passed a scrub at this epoch or later.
    pub scrubbed_since: Option<Epoch>,
}

/// The newest configuration that a sequencer has heard of. Others may know of a later one.
pub struct KnownConfig {
    pub config: Arc<Config>,
    /// It has every change that was answered before then, at any sequencer.
    pub current_at: Option<Instant>,
}

pub enum Command {
    /// A replica is given only reads of bounded age.
    Submit(Batch),
    /// Only of a replica.
    Watch(crate::watch::local::WatchCommand),
    Report(oneshot::Sender<Report>),
    /// Only of a replica.
    Hash(HashQuery, oneshot::Sender<Result<(Epoch, Hashes), NoHash>>),
    /// Only of a replica.
    Backup(query::Query, Inquirer),
    /// Only of a replica, which answers only while it serves.
    MeasureSlots(oneshot::Sender<api::SlotMeasures>),
    /// For `lockstep recover`. A replica has no evidence until it has read its checkpoint.
    Evidence(oneshot::Sender<Option<api::node_evidence::Role>>),
    /// The reply says whether the node took the voucher.
    Vouch(Voucher, oneshot::Sender<bool>),
    /// Only of a sequencer, which has no answer while no epochs arrive.
    Config(oneshot::Sender<Option<KnownConfig>>),
    /// Only of a sequencer.
    Configure(Config, oneshot::Sender<ConfigAnswer>),
    /// For `lockstep init`. A node that waits to be founded answers by publishing its standing.
    Found(Charter),
    /// Stop once that costs the clients nothing.
    Drain,
    Stop,
}

impl Command {
    pub fn submissions(&self) -> usize {
        if let Command::Submit(batch) = self { batch.submissions.len() } else { 0 }
    }

    /// What the command costs the core, in small requests.
    pub(crate) fn weight(&self) -> usize {
        if let Command::Watch(command) = self {
            return command.requests.len().max(1) * WATCH_WEIGHT;
        }
        let bytes = if let Command::Submit(batch) = self { batch.reservation.amount() } else { 0 };
        self.submissions().max(bytes / BYTES_PER_WEIGHT).max(1)
    }

    /// Whether the core would do nothing for it before its lane's next tick, as a rule.
    pub(crate) fn can_wait_for_tick(&self) -> bool {
        let Command::Submit(batch) = self else { return false };
        !batch.submissions.iter().any(|(_, it)| it.discovers() || it.is_bounded_read())
    }

    /// Whether it is a query for whose answer nobody waits any more.
    pub(crate) fn is_abandoned(&self) -> bool {
        match self {
            Command::Report(reply) => reply.is_closed(),
            Command::Hash(_, reply) => reply.is_closed(),
            Command::Backup(_, reply) => reply.is_closed(),
            Command::Config(reply) => reply.is_closed(),
            Command::Configure(_, reply) => reply.is_closed(),
            Command::Evidence(reply) => reply.is_closed(),
            Command::Vouch(_, reply) => reply.is_closed(),
            Command::MeasureSlots(reply) => reply.is_closed(),
            Command::Submit(_)
            | Command::Watch(_)
            | Command::Found(_)
            | Command::Drain
            | Command::Stop => false,
        }
    }
}

/// Messages between this node and its peers, counted since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages_received: u64,
    pub messages_sent: u64,
    pub sent_by_kind: SentByKind,
    pub messages_dropped: u64,
    pub connections_refused: u64,
    /// What waits to be sent now, to all peers together.
    pub backlog_bytes: u64,
    /// A node of another founding that is connected now.
    pub foreigner: Option<NodeId>,
    /// A peer that does not take this node for the holder of its name.
    pub rejection: Option<(NodeId, Rejection)>,
}

/// Submissions from one caller.
pub struct Batch {
    pub mailbox: Arc<Mailbox>,
    pub submissions: Vec<(Ticket, Submission)>,
    /// None of them reached this machine before this.
    pub arrived: Instant,
    /// Covers the submissions until the core has taken them, and accounts for them itself.
    pub reservation: Reservation,
}

impl Batch {
    /// Answers for a node that has no core.
    pub fn refuse(self, refusal: Refusal) {
        for (ticket, _) in self.submissions {
            self.mailbox.put(ticket, Answer::Refused(refusal)).into_iter().for_each(Sleeper::wake);
        }
    }

    /// Since it was read.
    pub(crate) fn waited(&self, now: Instant) -> Duration {
        self.submissions.first().map_or(Duration::ZERO, |(ticket, _)| now - ticket.received)
    }

    /// What a request of this encoded size takes while it waits in a batch. Short keys grow the most.
    pub fn bytes_for(request_bytes: usize) -> usize {
        size_of::<(Ticket, Submission)>() + 256 + request_bytes + request_bytes.min(64 << 10)
    }
}

/// How a node of either kind is doing.
#[derive(Clone, Default)]
pub struct Report {
    pub serving: bool,
    pub lane_leader: bool,
    pub epoch_leader: bool,
    pub lane_voter: bool,
    pub epoch_voter: bool,
    pub epoch: Epoch,
    pub lag_epochs: u64,
    pub durable_epoch: Epoch,
    /// The one in force, if the core knows that.
    pub format: Option<u32>,
    pub notes: Vec<String>,
    /// These only grow.
    pub counts: Vec<(&'static str, u64)>,
    pub sizes: Vec<(&'static str, u64)>,
    pub busiest_keys: Vec<(Blob, u32)>,
    pub contended_sets: Vec<ContendedSet>,
    pub sent_by_kind: SentByKind,
    pub load: Option<api::Load>,
    pub history: PastLoads,
    pub procedures: ProcedureTotals,
    pub moves: Vec<api::SlotMove>,
    /// `None` if the core did not answer.
    pub totals: Option<Totals>,
}

impl Report {
    pub fn with_config(self, config: Option<&Config>) -> Report {
        let moves = config.iter().flat_map(|config| &config.moves.active).map(|it| api::SlotMove {
            source: it.source.0.into(),
            target: it.target.0.into(),
            slots: it.slots.len() as u32,
            phase: format!("{:?}", it.phase).to_lowercase(),
        });
        Report { format: config.map(|config| config.format), moves: moves.collect(), ..self }
    }

    pub fn with_traffic(mut self, traffic: Traffic) -> Report {
        self.counts.extend([
            ("peer_messages_received", traffic.messages_received),
            ("peer_messages_sent", traffic.messages_sent),
            ("peer_messages_dropped", traffic.messages_dropped),
            ("peer_connections_refused", traffic.connections_refused),
        ]);
        self.notes.extend(traffic.foreigner.map(|peer| {
            format!("it ignores {peer}, which belongs to another founding of this cluster")
        }));
        self.notes.extend(traffic.rejection.map(|(peer, rejection)| rejection.explain(peer)));
        self.sent_by_kind = traffic.sent_by_kind;
        self.sizes.push(("peer_backlog_bytes", traffic.backlog_bytes));
        self
    }
}

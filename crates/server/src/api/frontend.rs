//! The API's side of the hand-over to the core: the calls that gRPC and HTTP share.

use std::{
    future::poll_fn,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use lockstep_api::{self as api, node::Group};
use lockstep_executor::NoHash;
use lockstep_model::{Blob, Epoch, NodeId, Tenant, Zone, txn::Txn};
use lockstep_sequencer::{Answer, Caller, Refusal, Submission, Wait};
use tokio::{sync::oneshot, time};
use tokio_rustls::TlsAcceptor;
use tonic::Status;

use super::{
    Batch, Client, Command, Report, convert, deploy, guard,
    mailbox::{Mailbox, Ticket, answer_bytes},
    unread::Unread,
};
use crate::{
    ClusterFile, NodeEntry,
    reactor::Inbox,
    roster::Replacements,
    security::{Grant, Identity, Keyring, Rights},
    vitals,
};

/// With this many commands waiting for the core, further ones are refused.
const QUEUED_COMMANDS: usize = 16_384;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const HASH_TIMEOUT: Duration = Duration::from_secs(2);
const HASH_POLL_INTERVAL: Duration = Duration::from_millis(10);
pub(super) const CORE_IS_BUSY: &str = "the node is starting, repairing its folder or overloaded";

/// What is to be done with a request.
pub(super) enum Route {
    Submit(Submission),
    Deploy,
    Refuse(Box<api::Answer>),
}

pub struct Frontend {
    pub(super) me: NodeId,
    pub(super) cluster: Arc<ClusterFile>,
    /// Both are set in a secure cluster. In an open one, every caller has the grant `anyone`.
    pub(super) tls: Option<TlsAcceptor>,
    pub(super) keyring: Option<Arc<Keyring>>,
    /// The CA's certificate, with which the console reaches the other nodes.
    pub ca: Option<PathBuf>,
    pub(super) anyone: Arc<Grant>,
    pub(super) replacements: Replacements,
    pub(super) commands: Arc<Inbox<Command>>,
    pub(super) unread: Unread,
}

impl Frontend {
    pub fn new(
        cluster: Arc<ClusterFile>,
        me: NodeId,
        replacements: Replacements,
        commands: Arc<Inbox<Command>>,
    ) -> Frontend {
        let anyone = Arc::new(Grant::new("anyone", Rights::ADMIN, Tenant::ANYONE));
        let unread = Unread::default();
        Frontend {
            me,
            cluster,
            replacements,
            tls: None,
            keyring: None,
            ca: None,
            anyone,
            commands,
            unread,
        }
    }

    pub fn secure(&mut self, identity: &Identity, keyring: Arc<Keyring>) {
        (self.tls, self.keyring) = (Some(identity.for_clients.clone().into()), Some(keyring));
    }

    pub(super) fn own_address(&self) -> String {
        self.node(self.me).address
    }

    pub(super) fn is_sequencer(&self) -> bool {
        matches!(self.me, NodeId::Sequencer(..))
    }

    pub(super) fn route(&self, request: &api::Request, client: &Client) -> Route {
        if let NodeId::Replica(partition, zone) = self.me {
            let name = NodeId::Sequencer(self.cluster.topology().feeder_of(partition), zone);
            let address = self.node(name).address;
            let message = format!(
                "{} is a replica: send transactions to a sequencer, such as {name} at {address}",
                self.me
            );
            return Route::Refuse(convert::refused("not_a_sequencer", message, false).into());
        }
        if let Err(denial) = guard::permit(self, &client.grant, request) {
            return Route::Refuse(denial.into_answer().into());
        }
        match convert::transaction(request) {
            Err(invalid) => Route::Refuse(convert::invalid(invalid).into()),
            Ok(txn) if txn.op.changes_catalog() => Route::Deploy,
            Ok(txn) => {
                let wait = if request.saved_only { Wait::Saved } else { Wait::Outcome };
                Route::Submit(self.submission(
                    &txn,
                    wait,
                    convert::timeout(request),
                    client.caller(),
                ))
            }
        }
    }

    pub(super) fn submission(
        &self,
        txn: &Txn,
        wait: Wait,
        timeout: Duration,
        caller: Caller,
    ) -> Submission {
        Submission::new(txn, self.cluster.topology(), wait, timeout, caller)
    }

    /// Every submission will be answered in the batch's mailbox.
    pub(super) fn submit(&self, batch: Batch) {
        if let Err(Command::Submit(batch)) =
            self.commands.offer(Command::Submit(batch), QUEUED_COMMANDS)
        {
            batch.refuse(Refusal::Overloaded);
        }
    }

    pub(super) async fn submit_one(&self, submission: Submission, arrived: Instant) -> Answer {
        let mailbox = Mailbox::new(&self.unread);
        let ticket = Ticket { sequence: 0, request_bytes: 0, received: Instant::now() };
        self.submit(Batch {
            mailbox: mailbox.clone(),
            submissions: vec![(ticket, submission)],
            arrived,
            shed: 0,
        });
        let (_, answer, _) = poll_fn(|context| mailbox.poll_take(context)).await.remove(0);
        // Those before it may have grown severalfold since it came, by being encoded as JSON.
        if self.unread.has_room_for(answer_bytes(&answer)) { answer } else { Answer::Unknown }
    }

    pub(super) async fn execute(&self, request: api::Request, client: &Client) -> api::Answer {
        let sequence = request.sequence;
        // Only a request with an id can be a repeat.
        let arrived = if request.id.is_empty() { Instant::now() } else { client.backlog.since() };
        let answer = match self.route(&request, client) {
            Route::Submit(submission) => {
                convert::answer(self.submit_one(submission, arrived).await)
            }
            Route::Deploy => deploy::deploy(self, request, client).await,
            Route::Refuse(answer) => *answer,
        };
        api::Answer { sequence, ..answer }
    }

    pub(super) fn describe(&self) -> api::Cluster {
        api::Cluster {
            id: self.cluster.id.clone(),
            partitions: self.cluster.partitions.into(),
            lanes: self.cluster.lanes.into(),
            nodes: self.cluster.nodes.iter().map(|listed| self.locate(listed)).collect(),
            request_ttl_s: self.cluster.settings().request_ttl.as_secs() as u32,
        }
    }

    pub(super) async fn report(&self) -> Report {
        let silent = || Report { notes: vec![CORE_IS_BUSY.into()], ..Report::default() };
        let mut report = self.query(Command::Report).await.unwrap_or_else(silent);
        if let Some(keyring) = &self.keyring {
            report.sizes.push(("tokens_version", keyring.stored_version()));
            if !keyring.is_confirmed() {
                report.serving = false;
                report.notes.push(guard::UNCONFIRMED.into());
            }
        }
        report
    }

    pub(super) async fn status(&self) -> api::NodeStatus {
        let report = self.report().await;
        let counters = report.counts.iter().chain(&report.sizes);
        api::NodeStatus {
            node: Some(self.node(self.me)),
            replacements: self
                .replacements
                .all()
                .iter()
                .map(|latest| u64::from(latest.incarnation.number))
                .sum(),
            pid: std::process::id(),
            serving: report.serving,
            lane_leader: report.lane_leader,
            epoch_leader: report.epoch_leader,
            epoch: report.epoch.0,
            durable_epoch: report.durable_epoch.0,
            cpu_seconds: vitals::cpu_seconds(),
            resident_bytes: vitals::resident_bytes(),
            counters: counters.map(|&(name, value)| (name.into(), value)).collect(),
            notes: report.notes,
            lane_voter: report.lane_voter,
            epoch_voter: report.epoch_voter,
            lag_epochs: report.lag_epochs,
            load: report.load,
            busiest_keys: report.busiest_keys.iter().map(busy_key).collect(),
        }
    }

    /// Epoch 0 means the newest.
    pub(super) async fn hash(&self, epoch: u64) -> Result<api::Hash, Status> {
        let NodeId::Replica(partition, _) = self.me else {
            let message = format!("{} is a sequencer and holds no state: ask a replica", self.me);
            return Err(Status::failed_precondition(message));
        };
        let wanted = (epoch > 0).then_some(Epoch(epoch));
        let deadline = Instant::now() + HASH_TIMEOUT;
        loop {
            let reply = self.query(|reply| Command::Hash(wanted, reply)).await;
            let error = match reply.ok_or_else(|| Status::unavailable(CORE_IS_BUSY))? {
                Ok((Epoch(epoch), hash)) => {
                    return Ok(api::Hash {
                        partition: partition.0.into(),
                        epoch,
                        hash: hash.to_string(),
                    });
                }
                Err(error) => error,
            };
            let message = error.to_string();
            match error {
                NoHash::NotYet if Instant::now() < deadline => {
                    time::sleep(HASH_POLL_INTERVAL).await
                }
                NoHash::NotYet => return Err(Status::deadline_exceeded(message)),
                NoHash::Forgotten => return Err(Status::out_of_range(message)),
                NoHash::NotServing => return Err(Status::unavailable(message)),
            }
        }
    }

    pub(super) async fn query<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.commands.offer(command(reply), QUEUED_COMMANDS).ok()?;
        time::timeout(QUERY_TIMEOUT, answer).await.ok()?.ok()
    }

    fn node(&self, name: NodeId) -> api::Node {
        self.locate(self.cluster.node(name).expect("a node of this cluster"))
    }

    fn locate(&self, listed: &NodeEntry) -> api::Node {
        match self.replacements.of(listed.name) {
            Some(latest) => node(&latest.node, latest.incarnation.number),
            None => node(listed, 0),
        }
    }
}

fn busy_key((key, writes_per_second): &(Blob, u32)) -> api::BusyKey {
    api::BusyKey { key: key.to_vec().into(), writes_per_second: *writes_per_second }
}

fn node(entry: &NodeEntry, replacements: u32) -> api::Node {
    let (group, Zone(zone)) = match entry.name {
        NodeId::Sequencer(lane, zone) => (Group::Lane(lane.0.into()), zone),
        NodeId::Replica(partition, zone) => (Group::Partition(partition.0.into()), zone),
    };
    let (name, address) = (entry.name.to_string(), entry.api.clone());
    api::Node { name, address, group: Some(group), zone: zone.into(), replacements }
}

//! Finding the cluster, and asking each of its nodes how it is.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::{TryFutureExt, join_all, select_ok};
use lockstep_api::{self as api, lockstep_client::LockstepClient};
use lockstep_model::{PartitionId, Placement, Slot, Topology};
use tokio::{runtime::Handle, sync::Semaphore, time::sleep};
use tonic::transport::Endpoint;

use crate::{
    Client, Credentials, Error, NodeChannel, credentials::Signed, mark::Mark, one_address::Probes,
    pace::Pace, succession::Succession, tokens::refusal, witnesses::Witnesses,
};

const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(5);
const CUT_PAUSE: Duration = Duration::from_millis(500);
const LOST_AFTER: Duration = Duration::from_secs(1);

/// How many nodes are first asked at a time, and how long a silent one holds up the next.
const MAX_CONNECTING: usize = 32;
pub(crate) const CONNECTING_PATIENCE: Duration = Duration::from_millis(400);
/// How much of a response a node holds for each call that it forwards.
pub const FORWARDED_WINDOW_BYTES: usize = 128 << 10;
/// Nothing can listen here.
const NOWHERE: &str = "127.0.0.1:0";

pub(crate) type Stub = LockstepClient<Signed>;

pub(crate) struct Nodes {
    pub cluster: api::Cluster,
    /// As every call names the cluster.
    identity: Mutex<String>,
    pub topology: Topology,
    pub credentials: Credentials,
    /// In the order of `cluster.nodes`, but following nodes to the machines that replace them.
    places: RwLock<Vec<Place>>,
    /// The description with the newest shape.
    pub latest: RwLock<(Arc<api::Cluster>, Placement)>,
    /// Where the channels live. One made on a fork's runtime would end with it, for everyone.
    home: Handle,
    /// Whether every node has been asked something, so that most have a connection.
    has_asked_all: AtomicBool,
    /// As the client was given them.
    endpoints: Vec<String>,
    /// The one that answered first.
    pub first_endpoint: String,
    /// When a sequencer last said that it serves.
    served_at: Mutex<Instant>,
    /// The CA with which the places were made.
    trusted: Mutex<Option<String>>,
    pub succession: Mutex<Succession>,
    pub mark: Mark,
    /// The newest version of the configuration that this client has read or made.
    pub config_version: AtomicU32,
    pub witnesses: Witnesses,
    pub pace: Pace,
    /// The sequencer that last took a [relayed](crate::relay) call.
    pub last_relayed_to: Mutex<String>,
}

struct Place {
    node: api::Node,
    endpoint: Endpoint,
    /// For all but pipelines. It connects when it is first used.
    channel: NodeChannel,
}

impl Place {
    fn new(identity: &str, node: &api::Node, credentials: &Credentials) -> Result<Place, Error> {
        // One address that cannot be read must not cost the whole cluster.
        let endpoint = endpoint(&credentials.address_of(node), credentials)
            .or_else(|_| endpoint(NOWHERE, credentials))?;
        let channel = NodeChannel::to(identity, &node.name, endpoint.connect_lazy());
        Ok(Place { node: node.clone(), channel, endpoint })
    }
}

/// What a node said of itself, or why it did not answer.
#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: api::Node,
    pub status: Result<api::NodeStatus, String>,
}

impl Nodes {
    pub async fn describe(addresses: &str, credentials: Credentials) -> Result<Nodes, Error> {
        let trusted = Mutex::new(credentials.refresh_ca());
        let ask = |address| describe(address, &credentials, None).map_ok(move |it| (it, address));
        let ((cluster, first), _) =
            select_ok(addresses.split(',').map(|one| Box::pin(ask(one)))).await?;
        let first_endpoint = first.trim().to_owned();
        let probes =
            Probes { identity: cluster.addressed_as(), nodes: cluster.nodes.clone(), turn: 0 };
        let way = match probes.lists(&first_endpoint) {
            true => None,
            false => probes.choose_way(&credentials, &first_endpoint).await,
        };
        let credentials = way.unwrap_or_else(|| credentials.through(None));

        let Some(placement) = placement_of(&cluster) else {
            return Err(Error::Unreachable(format!("{addresses} describes an impossible cluster")));
        };
        let identity = cluster.addressed_as();
        let places = cluster.nodes.iter().map(|node| Place::new(&identity, node, &credentials));
        let places = RwLock::new(places.collect::<Result<_, _>>()?);
        let topology = placement.topology();
        Ok(Nodes {
            latest: RwLock::new((cluster.clone().into(), placement)),
            mark: Mark::new(cluster.history.clone()),
            config_version: 0.into(),
            pace: Pace::new(cluster.request_ttl_s),
            cluster,
            identity: identity.into(),
            topology,
            credentials,
            places,
            home: Handle::current(),
            has_asked_all: false.into(),
            endpoints: addresses.split(',').map(String::from).collect(),
            first_endpoint,
            served_at: Instant::now().into(),
            trusted,
            succession: Mutex::default(),
            witnesses: Witnesses::default(),
            last_relayed_to: Mutex::default(),
        })
    }

    pub fn identity(&self) -> String {
        self.identity.lock().unwrap().clone()
    }

    /// Whether a node that answers to the cluster's identity has been restored from its backup.
    fn is_restored(&self, founding: &str) -> bool {
        let known = &self.latest.read().unwrap().0.founding;
        !known.is_empty() && !founding.is_empty() && known != founding
    }

    /// Who and where the sequencer with this place among them is now, unless a resize has removed its lane.
    pub fn endpoint(&self, place: usize) -> Option<(String, Endpoint)> {
        self.places
            .read()
            .unwrap()
            .iter()
            .filter(|it| is_sequencer(&it.node))
            .nth(place)
            .map(|it| (it.node.name.clone(), it.endpoint.clone()))
    }

    pub fn endpoint_of(&self, name: &str) -> Option<Endpoint> {
        let places = self.places.read().unwrap();
        places.iter().find(|it| it.node.name == name).map(|it| it.endpoint.clone())
    }

    pub fn sequencer_names(&self) -> Vec<String> {
        let places = self.places.read().unwrap();
        places.iter().filter(|it| is_sequencer(&it.node)).map(|it| it.node.name.clone()).collect()
    }

    /// The nodes where they are now.
    pub fn located(&self) -> Vec<api::Node> {
        self.places.read().unwrap().iter().map(|it| it.node.clone()).collect()
    }

    pub fn channels(&self) -> Vec<(api::Node, Signed)> {
        let sign =
            |place: &Place| (place.node.clone(), self.credentials.sign(place.channel.clone()));
        self.places.read().unwrap().iter().map(sign).collect()
    }

    pub fn channel_of(&self, name: &str) -> Option<Signed> {
        let places = self.places.read().unwrap();
        places
            .iter()
            .find(|it| it.node.name == name)
            .map(|it| self.credentials.sign(it.channel.clone()))
    }

    /// For any node at that one's address, if its cluster answers to this identity.
    pub fn channel_naming(&self, identity: &str, name: &str) -> Option<Signed> {
        let places = self.places.read().unwrap();
        let place = places.iter().find(|it| it.node.name == name)?;
        Some(self.credentials.sign(place.channel.naming(identity, "")))
    }

    pub fn stubs(&self) -> Vec<(api::Node, Stub)> {
        self.channels().into_iter().map(|(node, channel)| (node, Stub::new(channel))).collect()
    }

    /// Asks every node, and gives the answers in the order of `cluster.nodes`.
    ///
    /// Hundreds of handshakes that share a thread would all end together, after their timeouts. So
    /// at first only a few nodes are asked at a time. `ask` must start its timeout when it is polled.
    pub async fn ask_all<Asking: Future>(
        &self,
        ask: impl FnMut((api::Node, Signed)) -> Asking,
    ) -> Vec<Asking::Output> {
        let asks: Vec<_> = self.channels().into_iter().map(ask).collect();
        if self.has_asked_all.swap(true, Relaxed) {
            return join_all(asks).await;
        }
        join_paced(asks, CONNECTING_PATIENCE).await
    }

    /// Asks a node for its status, and for new addresses if that shows that it knows of some.
    pub async fn status(
        &self,
        stub: &mut Stub,
        timeout: Duration,
    ) -> tonic::Result<api::NodeStatus> {
        self.ask_status(stub, tonic::Request::new(Default::default()), timeout).await
    }

    async fn ask_status(
        &self,
        stub: &mut Stub,
        call: tonic::Request<api::StatusRequest>,
        timeout: Duration,
    ) -> tonic::Result<api::NodeStatus> {
        let status = within(timeout, stub.get_status(call)).await?;
        self.check_sender(stub, &status).await?;
        if (status.replacements > self.replacements()
            || status.shape_version > self.shape_version()
            || self.is_restored(&status.founding))
            && let Ok(cluster) = within(timeout, stub.describe(api::DescribeRequest {})).await
        {
            self.follow(&cluster);
        }
        if status.serving && status.node.as_ref().is_none_or(is_sequencer) {
            *self.served_at.lock().unwrap() = Instant::now();
        }
        Ok(status)
    }

    /// Asks a sequencer for its status, which it refuses if it has lost what this client has seen.
    pub async fn status_if_history_holds(
        &self,
        stub: &mut Stub,
        timeout: Duration,
    ) -> tonic::Result<api::NodeStatus> {
        let mut call = brief_status();
        self.mark.present(&mut call);
        let status = within(timeout, stub.get_status(call)).await.map_err(|mut status| {
            // For `refusal`, since other calls mean something else by the same code.
            status.metadata_mut().insert(api::HISTORY_HEADER, 1.into());
            status
        })?;
        self.check_sender(stub, &status).await?;
        self.witnesses.require_majority(&status).map(|()| status)
    }

    /// The brief status of a sequencer that may be sent requests.
    pub async fn status_if_trusted(
        &self,
        stub: &mut Stub,
        timeout: Duration,
    ) -> tonic::Result<api::NodeStatus> {
        let status = self.ask_status(stub, brief_status(), timeout).await?;
        self.witnesses.require_majority(&status).map(|()| status)
    }

    async fn check_sender(&self, stub: &mut Stub, status: &api::NodeStatus) -> tonic::Result<()> {
        let Some(node) = status.node.as_ref().filter(|it| is_sequencer(it)) else { return Ok(()) };
        self.check_witnesses(stub, &node.name, status).await
    }

    /// Whether no sequencer has served lately.
    pub fn is_lost(&self) -> bool {
        !self.pace.any_serves() && self.served_at.lock().unwrap().elapsed() > LOST_AFTER
    }

    /// If the client is lost, asks one of the endpoints where the nodes are, and chooses the way to them again.
    pub async fn ask_endpoint_if_lost(&self, turn: usize) {
        let address = self.endpoints[turn % self.endpoints.len()].trim();
        if !self.is_lost() {
            return;
        }
        let mut may_be_copy = true;
        if let Ok(cluster) = describe(address, &self.credentials, Some(&self.identity())).await {
            self.follow(&cluster);
            may_be_copy = !self.witnesses.know_branch_of(&cluster.history);
        }
        let turn = turn / self.endpoints.len();
        let probes = Probes { identity: self.identity(), nodes: self.located(), turn };
        if (self.credentials.is_forwarded() || !(may_be_copy || probes.lists(address)))
            && let Some(way) = probes.choose_way(&self.credentials, address).await
            && self.is_lost()
            && self.credentials.take_way_of(&way)
        {
            self.renew_places();
        }
    }

    /// A channel keeps the CA that it was made with, so all are made again once that has changed.
    pub fn follow_ca(&self) {
        let mut trusted = self.trusted.lock().unwrap();
        if std::mem::replace(&mut *trusted, self.credentials.refresh_ca()) != *trusted {
            self.renew_places();
        }
    }

    fn renew_places(&self) {
        let _home = self.home.enter();
        for place in self.places.write().unwrap().iter_mut() {
            if let Ok(renewed) = Place::new(&self.identity(), &place.node, &self.credentials) {
                *place = renewed;
            }
        }
    }

    /// Takes what is newer in a description, which must have come over a channel that names this cluster.
    fn follow(&self, cluster: &api::Cluster) {
        let _home = self.home.enter();
        let mut places = self.places.write().unwrap();
        let is_restored = self.is_restored(&cluster.founding) && placement_of(cluster).is_some();
        if is_restored {
            *self.identity.lock().unwrap() = cluster.addressed_as();
            self.config_version.store(0, Relaxed);
            places.clear();
        }
        if let Some(placement) = placement_of(cluster)
            .filter(|_| is_restored || cluster.shape_version > self.shape_version())
        {
            let mut known =
                HashMap::<_, _>::from_iter(places.drain(..).map(|it| (it.node.name.clone(), it)));
            places.extend(cluster.nodes.iter().map_while(|node| {
                known
                    .remove(&node.name)
                    .or_else(|| Place::new(&self.identity(), node, &self.credentials).ok())
            }));
            *self.latest.write().unwrap() = (cluster.clone().into(), placement);
        }
        for (place, node) in places.iter_mut().zip(&cluster.nodes) {
            if node.name == place.node.name
                && node.replacements > place.node.replacements
                && let Ok(moved) = Place::new(&self.identity(), node, &self.credentials)
            {
                *place = moved;
            }
        }
    }

    fn shape_version(&self) -> u32 {
        self.latest.read().unwrap().0.shape_version
    }

    /// How many sequencers keep the epoch log.
    pub fn epoch_members(&self) -> usize {
        self.latest.read().unwrap().1.topology().epoch_members().len()
    }

    pub fn placement(&self) -> Placement {
        self.latest.read().unwrap().1.clone()
    }

    /// How many this client has followed.
    pub fn replacements(&self) -> u64 {
        self.places.read().unwrap().iter().map(|place| u64::from(place.node.replacements)).sum()
    }
}

async fn describe(
    address: &str,
    credentials: &Credentials,
    identity: Option<&str>,
) -> Result<api::Cluster, Error> {
    let channel = endpoint(address.trim(), credentials)?.connect_lazy();
    let channel = match identity {
        Some(identity) => NodeChannel::to(identity, "", channel),
        None => NodeChannel::to_anyone(channel),
    };
    let mut node = LockstepClient::new(credentials.sign(channel));
    let (began, mut is_crowded) = (Instant::now(), false);
    let cluster = loop {
        let answer = within(DESCRIBE_TIMEOUT, node.describe(api::DescribeRequest {})).await;
        let Err(status) = &answer else { break answer };
        is_crowded |= was_cut(status);
        let may_pass = was_cut(status) || status.code() == tonic::Code::DeadlineExceeded;
        if !is_crowded || !may_pass || began.elapsed() > 2 * DESCRIBE_TIMEOUT {
            break answer;
        }
        sleep(CUT_PAUSE.mul_f32(fastrand::f32())).await;
    };
    let unreachable = |status| Error::Unreachable(format!("{address}: {}", explain(&status)));
    cluster.map_err(|status| refusal(&status).unwrap_or_else(|| unreachable(status)))
}

/// A node drops some handshakes when thousands come at once.
fn was_cut(status: &tonic::Status) -> bool {
    use std::io::{Error, ErrorKind::*};
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    let mut kinds = causes.filter_map(|it| it.downcast_ref::<Error>()).map(Error::kind);
    // The HTTP library has only these words for a connection that ends after its handshake.
    kinds.any(|it| matches!(it, BrokenPipe | ConnectionReset | UnexpectedEof))
        || explain(status) == "connection closed"
}

pub(crate) fn brief_status() -> tonic::Request<api::StatusRequest> {
    let mut call = tonic::Request::new(api::StatusRequest::default());
    call.metadata_mut().insert(api::BRIEF_HEADER, 1.into());
    call
}

pub(crate) fn is_sequencer(node: &api::Node) -> bool {
    matches!(node.group, Some(api::node::Group::Lane(_)))
}

/// `None` if the description is impossible.
pub fn placement_of(cluster: &api::Cluster) -> Option<Placement> {
    let count = |number: u32| u16::try_from(number).ok().filter(|&number| number > 0);
    let topology =
        Topology { partitions: count(cluster.partitions)?, lanes: count(cluster.lanes)? };
    let owners = &cluster.slot_owners;
    let is_valid =
        owners.len() <= Slot::COUNT.into() && owners.iter().all(|&it| it < cluster.partitions);
    is_valid.then(|| match owners.is_empty() {
        true => topology.into(),
        false => Placement::with_owners(
            topology,
            owners.iter().map(|&it| PartitionId(it as u16)).collect(),
        ),
    })
}

impl Client {
    /// The recent traffic of each sequencer that answers.
    pub async fn past_loads(&self, timeout: Duration) -> Vec<Vec<api::PastLoad>> {
        let request = api::StatusRequest { with_history: true, ..Default::default() };
        let ask = async |(node, channel): (api::Node, _)| {
            node.group.filter(|group| matches!(group, api::node::Group::Lane(_)))?;
            Some(within(timeout, Stub::new(channel).get_status(request)).await.ok()?.history)
        };
        self.nodes.ask_all(ask).await.into_iter().flatten().collect()
    }

    /// Asks every node at once, and reports on each in the order of [`Client::cluster`].
    pub async fn statuses(&self, timeout: Duration) -> Vec<NodeReport> {
        loop {
            let ask = async |(node, channel)| {
                let status = self.nodes.status(&mut Stub::new(channel), timeout).await;
                NodeReport { node, status: status.map_err(|status| explain(&status)) }
            };
            let reports = self.nodes.ask_all(ask).await;
            // Only other nodes are worth another round: slots may move for hours.
            let places = self.nodes.places.read().unwrap();
            if reports.iter().map(|it| &it.node).eq(places.iter().map(|it| &it.node)) {
                return reports;
            }
        }
    }
}

/// Runs [`MAX_CONNECTING`] tasks at a time, not counting those that have taken longer than `patience`.
pub(crate) async fn join_paced<Task: Future>(
    tasks: Vec<Task>,
    patience: Duration,
) -> Vec<Task::Output> {
    let slots = &Semaphore::new(MAX_CONNECTING);
    let run = |task| async move {
        let (slot, mut task) = (slots.acquire().await, pin!(task));
        let early = tokio::time::timeout(patience, &mut task).await;
        drop(slot);
        match early {
            Ok(output) => output,
            Err(_) => task.await,
        }
    };
    join_all(tasks.into_iter().map(run)).await
}

impl Credentials {
    /// A channel to one node, which connects when it is first used. It does not send the token.
    /// `identity` is from [`api::Cluster::addressed_as`].
    pub fn channel(&self, identity: &str, node: &api::Node) -> Result<NodeChannel, Error> {
        Ok(NodeChannel::to(
            identity,
            &node.name,
            endpoint(&self.address_of(node), self)?.connect_lazy(),
        ))
    }

    /// For a node that passes on a call, which has its own token and addressee. The caller checks who answers.
    pub fn forwarding_channel(&self, address: &str) -> Result<NodeChannel, Error> {
        let endpoint =
            endpoint(address, self)?.initial_stream_window_size(FORWARDED_WINDOW_BYTES as u32);
        Ok(NodeChannel::to_anyone(endpoint.connect_lazy()))
    }
}

fn endpoint(address: &str, credentials: &Credentials) -> Result<Endpoint, Error> {
    Ok(credentials
        .endpoint(address)?
        .connect_timeout(Duration::from_secs(3))
        .http2_keep_alive_interval(Duration::from_secs(5))
        .keep_alive_timeout(Duration::from_secs(10))
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(16 << 20))
}

pub(crate) async fn within<T>(
    timeout: Duration,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> tonic::Result<T> {
    match tokio::time::timeout(timeout, call).await {
        Ok(response) => response.map(tonic::Response::into_inner),
        Err(_) => Err(tonic::Status::deadline_exceeded(format!("no answer within {timeout:?}"))),
    }
}

/// The innermost cause, which is the one that a person can act on.
pub(crate) fn explain(status: &tonic::Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    causes.last().map_or_else(|| status.message().into(), ToString::to_string)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn few_nodes_are_first_asked_at_a_time_and_silent_ones_hold_up_no_other() {
        let (running, most) = (&Cell::new(0), &Cell::new(0));
        let ask = async |_| {
            running.set(running.get() + 1);
            most.set(most.get().max(running.get()));
            tokio::task::yield_now().await;
            running.set(running.get() - 1);
        };
        join_paced((0..630).map(ask).collect(), Duration::from_secs(3600)).await;
        assert_eq!(most.get(), MAX_CONNECTING);

        let all_asked = &tokio::sync::Barrier::new(100);
        join_paced((0..100).map(async |_| all_asked.wait().await).collect(), Duration::ZERO).await;
    }

    #[tokio::test]
    async fn a_tls_handshake_that_gets_no_answer_is_given_up() {
        let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let ca = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/end-to-end/other-ca.pem");
        let credentials = Credentials::new(ca.as_ref(), "token").unwrap();
        let endpoint = endpoint(&frozen.local_addr().unwrap().to_string(), &credentials).unwrap();
        // The limit is only there so that a broken test ends.
        let ended = tokio::time::timeout(Duration::from_secs(60), endpoint.connect()).await;
        assert!(ended.expect("it still waits").is_err());
    }
}

//! A cluster whose nodes behave as they are told. It has one partition for each lane, and the
//! statuses always say that lane L is led from zone L.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use lockstep_client::{
    Client, Credentials, Options, Read,
    api::{self, lockstep_server, node::Group},
};
use lockstep_model::{DatedId, NodeId, Topology};
use tokio::net::TcpListener;
use tonic::{Request, Response, Result, Status, Streaming, transport::server::TcpIncoming};

pub const TIMEOUT_SHORT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Manner {
    #[default]
    Commit,
    Save,
    Refuse(&'static str),
    /// Has no record of any dated id, and cannot tell whether it ran.
    Forget,
    SlowDown,
    Silent,
    /// Keeps its stream lively, but answers none of the requests.
    Dawdle,
    HangUp,
    /// Says that it does not serve, and answers no request.
    CutOff,
    Diverge,
}

#[derive(Default)]
struct State {
    manner: Manner,
    ids_seen: Vec<Bytes>,
    /// What statuses give as the log's time.
    status_ms: u64,
    /// What answers give as the log's time. A dated id has expired if it is over the window older.
    present_ms: u64,
    questions_seen: usize,
    reads_seen: usize,
    leader_zone: Option<u32>,
    /// What statuses say besides.
    status: api::NodeStatus,
    /// What answers give as the history mark, and whether a call that presents it is refused.
    mark: (String, bool),
    delays_openings: bool,
    /// Each status raises the shape's version, up to this.
    last_shape_version: u32,
}

#[derive(Clone)]
struct Node {
    cluster: api::Cluster,
    leader: bool,
    state: Arc<Mutex<State>>,
}

pub struct Cluster {
    nodes: BTreeMap<String, Node>,
}

async fn listen() -> TcpListener {
    loop {
        if let Ok(listener) = TcpListener::bind(("127.0.0.1", fastrand::u16(15_000..20_000))).await
        {
            return listener;
        }
    }
}

impl Cluster {
    pub async fn start(lanes: u16) -> Cluster {
        Cluster::described_as(600, lanes, |_| {}).await
    }

    /// `change` alters what the nodes say of the cluster.
    pub async fn described_as(
        request_ttl_s: u32,
        lanes: u16,
        change: fn(&mut api::Cluster),
    ) -> Cluster {
        let mut cluster = api::Cluster {
            partitions: lanes.into(),
            lanes: lanes.into(),
            request_ttl_s,
            ..Default::default()
        };
        let mut listeners = Vec::new();
        for id in (Topology { partitions: lanes, lanes }).nodes() {
            let listener = listen().await;
            cluster.nodes.push(api::Node {
                name: id.to_string(),
                address: listener.local_addr().unwrap().to_string(),
                zone: id.zone().0.into(),
                replacements: 0,
                group: Some(match id {
                    NodeId::Sequencer(lane, _) => Group::Lane(lane.0.into()),
                    NodeId::Replica(partition, _) => Group::Partition(partition.0.into()),
                }),
            });
            listeners.push(listener);
        }
        change(&mut cluster);
        let serve = |(about, listener): (&api::Node, TcpListener)| {
            let leader = about.group == Some(Group::Lane(about.zone));
            let node = Node { cluster: cluster.clone(), leader, state: Arc::default() };
            let service = lockstep_server::LockstepServer::new(node.clone());
            let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
            tokio::spawn(
                tonic::transport::Server::builder().serve_with_incoming(service, incoming),
            );
            (about.name.clone(), node)
        };
        Cluster { nodes: cluster.nodes.iter().zip(listeners).map(serve).collect() }
    }

    pub fn endpoint(&self) -> &str {
        &self.nodes["rep-0-0"].cluster.nodes[0].address
    }

    /// A client that has had time to meet every sequencer. Its first endpoint is a wrong one.
    pub async fn client(&self, options: Options) -> Client {
        let address = &self.nodes["rep-0-0"].cluster.nodes[0].address;
        let endpoints = format!("127.0.0.1:1,{address}");
        let client = Client::connect_as(&endpoints, Credentials::default(), options).await.unwrap();
        for _ in 0..10 {
            client.statuses(Duration::from_secs(10)).await;
        }
        while self.nodes["seq-0-0"].state.lock().unwrap().reads_seen == 0 {
            let _ = client.execute(Read::new().key(self.key_in(0))).await;
        }
        client
    }

    /// A key whose partition this lane feeds.
    pub fn key_in(&self, lane: u16) -> String {
        let lanes = self.nodes["seq-0-0"].cluster.lanes as u16;
        let topology = Topology { partitions: lanes, lanes };
        let mut keys = (0..).map(|number| format!("{{{number}}}/coins"));
        keys.find(|key| topology.partition_of(key.as_bytes()).0 == lane).unwrap()
    }

    /// From now on this sequencer's answers name another leader.
    pub fn hand_over(&self, name: &str, zone: u32) {
        self.nodes[name].state.lock().unwrap().leader_zone = Some(zone);
    }

    pub fn set(&self, name: &str, manner: Manner) {
        self.nodes[name].state.lock().unwrap().manner = manner;
    }

    pub fn set_status(&self, name: &str, status: api::NodeStatus) {
        self.nodes[name].state.lock().unwrap().status = status;
    }

    pub fn move_slots(&self, name: &str, moves: u32) {
        self.nodes[name].state.lock().unwrap().last_shape_version = moves;
    }

    pub fn set_mark(&self, mark: &str, is_lost: bool) {
        self.nodes.values().for_each(|it| it.state.lock().unwrap().mark = (mark.into(), is_lost));
    }

    pub fn delay_openings(&self, name: &str, delays: bool) {
        self.nodes[name].state.lock().unwrap().delays_openings = delays;
    }

    pub fn set_all(&self, manner: Manner) {
        self.nodes.keys().for_each(|name| self.set(name, manner));
    }

    pub fn ids_seen_by(&self, name: &str) -> Vec<Bytes> {
        self.nodes[name].state.lock().unwrap().ids_seen.clone()
    }

    /// Sets the log's time in statuses, and in answers.
    pub fn set_time(&self, status_ms: u64, present_ms: u64) {
        for node in self.nodes.values() {
            let mut state = node.state.lock().unwrap();
            (state.status_ms, state.present_ms) = (status_ms, present_ms);
        }
    }

    /// For the time alone.
    pub fn questions_seen(&self) -> usize {
        self.nodes.values().map(|node| node.state.lock().unwrap().questions_seen).sum()
    }

    /// The dates of the different ids that have been seen, in order. An undated id has none.
    pub fn dates_seen(&self) -> Vec<Option<u64>> {
        let ids: BTreeSet<_> = self.nodes.keys().flat_map(|name| self.ids_seen_by(name)).collect();
        let mut dates: Vec<_> = ids.iter().map(|id| date_of(id)).collect();
        dates.sort_unstable();
        dates
    }

    pub fn copies_seen(&self) -> usize {
        self.nodes.keys().map(|name| self.ids_seen_by(name).len()).sum()
    }
}

pub fn date_of(id: &[u8]) -> Option<u64> {
    DatedId::parse(id).map(|id| id.date.millis)
}

impl Node {
    fn manner(&self) -> Manner {
        self.state.lock().unwrap().manner
    }

    fn check_mark<Message>(&self, call: &Request<Message>) -> Result<()> {
        match (&self.state.lock().unwrap().mark, call.metadata().get(api::HISTORY_HEADER)) {
            ((lost, true), Some(mark)) if mark == lost => Err(Status::failed_precondition("lost")),
            _ => Ok(()),
        }
    }

    fn answer(&self, requests: Vec<api::Request>) -> Option<Result<api::Answers>> {
        let mut state = self.state.lock().unwrap();
        let ids = requests.iter().map(|request| request.id.clone());
        state.reads_seen += ids.clone().filter(Bytes::is_empty).count();
        state.ids_seen.extend(ids.filter(|id| !id.is_empty()));
        let (status, code) = match state.manner {
            Manner::Commit | Manner::Diverge => (api::Status::Committed, ""),
            Manner::Save => (api::Status::Saved, ""),
            Manner::Refuse(code) => (api::Status::Refused, code),
            Manner::SlowDown => (api::Status::Refused, "overloaded"),
            Manner::Forget => (api::Status::Unknown, "forgotten"),
            Manner::Silent | Manner::Dawdle | Manner::CutOff => return None,
            Manner::HangUp => return Some(Err(Status::unavailable("dying"))),
        };
        let answer = |request: api::Request| {
            let is_expired = status == api::Status::Committed
                && date_of(&request.id).is_some_and(|date| date + 600_000 < state.present_ms);
            let (status, code) =
                if is_expired { (api::Status::Refused, "expired") } else { (status, code) };
            api::Answer {
                sequence: request.sequence,
                leader_zone: state.leader_zone,
                slow_down: state.manner == Manner::SlowDown,
                log_time_ms: state.present_ms,
                status: status.into(),
                position: matches!(status, api::Status::Committed | api::Status::Saved)
                    .then_some(api::Position { epoch: 7, index: 0 }),
                reason: Some(api::Reason {
                    code: code.into(),
                    retryable: !matches!(code, "expired" | "forgotten"),
                    retry_after_ms: if code == "overloaded" { 250 } else { 0 },
                    ..Default::default()
                }),
                ..Default::default()
            }
        };
        Some(Ok(api::Answers {
            answers: requests.into_iter().map(answer).collect(),
            history: state.mark.0.clone(),
        }))
    }
}

#[tonic::async_trait]
impl lockstep_server::Lockstep for Node {
    type PipelineStream = BoxStream<'static, Result<api::Answers>>;

    async fn pipeline(
        &self,
        requests: Request<Streaming<api::Requests>>,
    ) -> Result<Response<Self::PipelineStream>> {
        while self.state.lock().unwrap().delays_openings {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.check_mark(&requests)?;
        let (node, same) = (self.clone(), self.clone());
        let answers = requests.into_inner().filter_map(move |frame| {
            std::future::ready(frame.ok().and_then(|frame| node.answer(frame.requests)))
        });
        let beats = tokio::time::interval(Duration::from_millis(1));
        let chatter = tokio_stream::wrappers::IntervalStream::new(beats)
            .filter(move |_| std::future::ready(same.manner() == Manner::Dawdle))
            .map(|_| Ok(api::Answers::default()));
        Ok(Response::new(futures::stream::select(answers, chatter).boxed()))
    }

    async fn execute(&self, _: Request<api::Request>) -> Result<Response<api::Answer>> {
        Err(Status::unimplemented("the client uses pipelines"))
    }

    async fn describe(&self, _: Request<api::DescribeRequest>) -> Result<Response<api::Cluster>> {
        let state = self.state.lock().unwrap();
        let shape_version = state.status.shape_version.min(state.last_shape_version);
        Ok(Response::new(api::Cluster { shape_version, ..self.cluster.clone() }))
    }

    async fn get_status(
        &self,
        request: Request<api::StatusRequest>,
    ) -> Result<Response<api::NodeStatus>> {
        self.check_mark(&request)?;
        if self.manner() == Manner::HangUp && !self.leader {
            return Err(Status::unavailable("dying"));
        }
        let mut state = self.state.lock().unwrap();
        state.questions_seen += usize::from(request.get_ref().time_only);
        if state.status.shape_version < state.last_shape_version {
            state.status.shape_version += 1;
        }
        let status = api::NodeStatus {
            serving: state.manner != Manner::CutOff,
            lane_leader: self.leader,
            log_time_ms: state.status_ms,
            ..state.status.clone()
        };
        Ok(Response::new(status))
    }

    async fn get_hash(&self, request: Request<api::HashRequest>) -> Result<Response<api::Hash>> {
        let hash = match self.manner() {
            Manner::Commit => "aa",
            Manner::Diverge => "bb",
            _ => return Err(Status::unavailable("no hash")),
        };
        let epoch = request.get_ref().epoch;
        Ok(Response::new(api::Hash { partition: 0, epoch, hash: hash.into(), rows_hash: None }))
    }
}

//! The simplest database with Lockstep's API: one map, one transaction at a time, and the real
//! sandbox. It can be told to misbehave.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::BoxStream};
use lockstep_client::{
    Answer, Client, Committed,
    api::{self, lockstep_server, mutation::Change, node::Group, request::Operation},
};
use lockstep_model::{
    Blob, DatedId, Digest, Epoch, ExecResult, Output, Position, StateHash, Workspace,
    catalog::Catalog,
    evaluate,
    txn::{Access, AccessKind, Draft, IdempotencyRecord, Mutation, Op, Txn},
};
use lockstep_procedure::Sandbox;
use tokio::net::TcpListener;
use tonic::{Request, Response, Result, Status, Streaming, transport::server::TcpIncoming};

const PARTITIONS: u32 = 4;
pub const SHORT_TTL_S: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Runs some requests and breaks the stream instead of answering; refuses others.
    Flaky,
    /// Acknowledges one trade in a hundred without applying it.
    LosesTrades,
    ForgetsIds,
    /// Remembers ids for [`SHORT_TTL_S`], and never tells the outcome of a trade.
    KeepsTradesInDoubt,
    /// The first replica is dead, and is replaced at another address with the first trade.
    ReplacesWhileTrading,
    /// The same, but only as the first hash is asked for.
    ReplacesWhileChecking,
}

#[derive(Default)]
struct State {
    fault: Fault,
    rows: BTreeMap<Blob, Blob>,
    records: BTreeMap<Digest, IdempotencyRecord>,
    catalog: Catalog,
    sandbox: Sandbox,
    epoch: u64,
    replacements: u32,
    id_kinds: [u32; 2],
    /// When each trade in doubt came first, and last.
    doubts: BTreeMap<Vec<u8>, (Instant, Instant)>,
}

#[derive(Clone)]
pub struct OneMap {
    pub address: String,
    /// The partition whose replicas this address stands for.
    partition: u32,
    cluster: Arc<api::Cluster>,
    state: Arc<Mutex<State>>,
}

impl OneMap {
    pub async fn start(fault: Fault) -> OneMap {
        let mut cluster = api::Cluster { partitions: PARTITIONS, lanes: 1, ..Default::default() };
        cluster.request_ttl_s = if fault == Fault::KeepsTradesInDoubt { SHORT_TTL_S } else { 600 };
        let mut listeners = Vec::new();
        while listeners.len() < PARTITIONS as usize {
            let address = format!("127.0.0.1:{}", fastrand::u16(15_000..20_000));
            let Ok(listener) = TcpListener::bind(&address).await else { continue };
            let node = |group| api::Node { address: address.clone(), group, ..Default::default() };
            cluster.nodes.extend(vec![node(Some(Group::Partition(listeners.len() as u32))); 3]);
            cluster.nodes.push(node(Some(Group::Lane(0))));
            listeners.push(listener);
        }
        let map = OneMap {
            address: cluster.nodes[0].address.clone(),
            partition: 0,
            cluster: Arc::new(cluster),
            state: Arc::new(Mutex::new(State { fault, ..Default::default() })),
        };
        for (partition, listener) in (0..).zip(listeners) {
            let service = lockstep_server::LockstepServer::new(OneMap { partition, ..map.clone() });
            let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
            tokio::spawn(
                tonic::transport::Server::builder().serve_with_incoming(service, incoming),
            );
        }
        map
    }

    /// The longest time between two copies of a trade in doubt.
    pub fn max_resend(&self) -> Duration {
        let state = self.state.lock().unwrap();
        state.doubts.values().map(|&(first, last)| last - first).max().unwrap()
    }

    /// How many trades came with a chosen id, and how many with a dated one.
    pub fn id_kinds(&self) -> [u32; 2] {
        self.state.lock().unwrap().id_kinds
    }

    /// The keys and data of the items that players hold.
    pub fn items(&self) -> Vec<(String, Blob)> {
        let rows = &self.state.lock().unwrap().rows;
        let rows = rows
            .iter()
            .map(|(key, data)| (String::from_utf8_lossy(key).into_owned(), data.clone()));
        rows.filter(|(key, _)| key.contains("}/i/")).collect()
    }

    pub async fn client(&self) -> Client {
        Client::connect(&self.address).await.unwrap()
    }
}

fn transaction(request: api::Request) -> Txn {
    let mut accesses = Vec::new();
    let mut declare = |keys: Vec<_>, prefix, write| {
        let kind = if write { AccessKind::Write } else { AccessKind::Read };
        let access = |key: Blob| Access { key, prefix, kind };
        accesses.extend(keys.into_iter().map(access));
    };
    let blobs = |list: &[tonic::codegen::Bytes]| list.iter().map(|it| it[..].into()).collect();
    let op = match request.operation.unwrap() {
        Operation::Read(read) => {
            declare(blobs(&read.keys), false, false);
            declare(blobs(&read.prefixes), true, false);
            Op::Read
        }
        Operation::Call(call) => {
            declare(blobs(&call.reads), false, false);
            declare(blobs(&call.writes), false, true);
            declare(blobs(&call.read_prefixes), true, false);
            declare(blobs(&call.write_prefixes), true, true);
            accesses.extend(call.deposits.iter().map(|key| Access::deposit(&key[..])));
            let (module, procedure) = call.procedure.split_once('.').unwrap();
            let (module, procedure) = (module.into(), procedure.into());
            Op::Call { module, procedure, args: blobs(&call.args), discover: call.discover }
        }
        Operation::Update(update) => {
            let convert = |mutation: api::Mutation| match mutation.change {
                Some(Change::Delete(_)) => Mutation::Delete(mutation.key[..].into()),
                Some(Change::Put(value)) => {
                    Mutation::Put(mutation.key[..].into(), value[..].into())
                }
                other => panic!("the benchmark only puts and deletes, not {other:?}"),
            };
            Op::Update {
                checks: vec![],
                mutations: update.mutations.into_iter().map(convert).collect(),
            }
        }
        Operation::Deploy(api::Deploy { name, code, version }) => {
            Op::Deploy { name: name.into(), version, code }
        }
        Operation::ListModules(_) => Op::ListModules,
        Operation::LookUp(_) => Op::LookUp,
        other => panic!("the benchmark does not send {other:?}"),
    };
    let id = (!request.id.is_empty()).then(|| request.id[..].into());
    Draft { id, accesses, op }.seal(0).unwrap()
}

fn is_trade(txn: &Txn) -> bool {
    matches!(&txn.op, Op::Call { procedure, .. } if **procedure == *b"trade")
}

impl State {
    fn run(&mut self, mut txn: Txn) -> Answer {
        self.epoch += 1;
        let at = Position { epoch: Epoch(self.epoch), index: 0 };
        if txn.op.changes_catalog() {
            self.catalog.change(&txn.op, at, &mut StateHash::default());
            return Answer::Committed(Committed::default());
        }
        let mut workspace = Workspace::default();
        for access in &txn.read_write_set.accesses {
            let rows = self.rows.range(access.key.clone()..).take_while(|row| access.covers(row.0));
            let mut rows = rows.map(|(key, value)| (key.clone(), value.clone()));
            match access.prefix {
                true => workspace.declare_prefix(access, rows),
                false => _ = workspace.declare_key(access, rows.next().map(|row| row.1)),
            }
        }
        let is_trade = is_trade(&txn);
        if is_trade && self.fault == Fault::ReplacesWhileTrading {
            self.replacements = 1;
        }
        let prior =
            txn.read_write_set.request.and_then(|request| self.records.get(&request.id).cloned());
        let (exec_result, record) = evaluate(
            &txn,
            lockstep_model::Env::at(at),
            false,
            prior,
            &mut workspace,
            &self.catalog,
            &mut self.sandbox,
        );
        let (position, outcome) = match exec_result {
            ExecResult::Decided(position, outcome) => (position, outcome),
            ExecResult::Stale(wanted) => {
                txn.read_write_set.accesses.extend(wanted.accesses);
                Access::normalize(&mut txn.read_write_set.accesses);
                return self.run(txn);
            }
            other => panic!("{other:?}"),
        };
        if !(is_trade && self.fault == Fault::ForgetsIds) {
            self.records.extend(record.map(|record| (record.id, record)));
        }
        if !(is_trade && self.fault == Fault::LosesTrades && self.epoch.is_multiple_of(100)) {
            for (key, value) in workspace.take_changes_to(&self.rows) {
                match value {
                    Some(value) => self.rows.insert(key, value),
                    None => self.rows.remove(&key),
                };
            }
        }
        let mut done = Committed { position, ..Default::default() };
        let bytes = |blob: Blob| blob.to_vec().into();
        match outcome {
            Ok(Output::Value(value)) => done.result = bytes(value),
            Ok(Output::Rows(rows)) => {
                let row = |(key, value)| api::Row { key: bytes(key), value: bytes(value) };
                done.rows = rows.into_iter().map(row).collect();
            }
            Ok(_) => {}
            Err(abort) => {
                return Answer::Aborted(position, reason(abort.code.into(), abort.message));
            }
        }
        Answer::Committed(done)
    }

    fn answer(&mut self, request: api::Request) -> Result<api::Answer> {
        let (sequence, id, txn) = (request.sequence, request.id.to_vec(), transaction(request));
        self.id_kinds[usize::from(DatedId::parse(&id).is_some())] += u32::from(is_trade(&txn));
        if self.fault == Fault::KeepsTradesInDoubt && is_trade(&txn) {
            let now = Instant::now();
            self.doubts.entry(id).or_insert((now, now)).1 = now;
            let saved = Answer::Saved(self.run(txn).position().unwrap());
            return Ok(api::Answer { sequence, ..saved.into() });
        }
        let flaky = self.fault == Fault::Flaky && matches!(txn.op, Op::Call { .. });
        let overloaded = || Answer::Refused(reason("overloaded", "not now".into()));
        let answer = match if flaky { fastrand::u32(..1000) } else { u32::MAX } {
            0 => return Err(Status::unavailable(self.run(txn).to_string())),
            1..100 => Answer::Saved(self.run(txn).position().unwrap()),
            100..300 => overloaded(),
            _ => self.run(txn),
        };
        Ok(api::Answer { sequence, ..answer.into() })
    }
}

fn reason(code: &str, message: String) -> api::Reason {
    api::Reason { code: code.into(), message, retryable: true, ..Default::default() }
}

#[tonic::async_trait]
impl lockstep_server::Lockstep for OneMap {
    type PipelineStream = BoxStream<'static, Result<api::Answers>>;

    async fn pipeline(
        &self,
        frames: Request<Streaming<api::Requests>>,
    ) -> Result<Response<Self::PipelineStream>> {
        let state = self.state.clone();
        let answers = frames.into_inner().map(move |frame| {
            let mut state = state.lock().unwrap();
            let answers = frame?.requests.into_iter().map(|request| state.answer(request));
            Ok(api::Answers { answers: answers.collect::<Result<_>>()?, ..Default::default() })
        });
        Ok(Response::new(answers.boxed()))
    }

    async fn execute(&self, _: Request<api::Request>) -> Result<Response<api::Answer>> {
        Err(Status::unimplemented("the client uses pipelines"))
    }

    async fn describe(&self, _: Request<api::DescribeRequest>) -> Result<Response<api::Cluster>> {
        let (mut cluster, state) = ((*self.cluster).clone(), self.state.lock().unwrap());
        cluster.nodes[0].replacements = state.replacements;
        if matches!(state.fault, Fault::ReplacesWhileTrading | Fault::ReplacesWhileChecking)
            && state.replacements == 0
        {
            cluster.nodes[0].address = "127.0.0.1:1".into();
        }
        Ok(Response::new(cluster))
    }

    async fn get_status(
        &self,
        _: Request<api::StatusRequest>,
    ) -> Result<Response<api::NodeStatus>> {
        let replacements = self.state.lock().unwrap().replacements.into();
        Ok(Response::new(api::NodeStatus {
            serving: true,
            replacements,
            log_time_ms: 1,
            ..Default::default()
        }))
    }

    async fn get_hash(&self, request: Request<api::HashRequest>) -> Result<Response<api::Hash>> {
        let (epoch, mut state) = (request.get_ref().epoch, self.state.lock().unwrap());
        if state.fault == Fault::ReplacesWhileChecking {
            state.replacements = 1;
        }
        Ok(Response::new(api::Hash {
            partition: self.partition,
            epoch,
            hash: "0".into(),
            rows_hash: None,
        }))
    }
}

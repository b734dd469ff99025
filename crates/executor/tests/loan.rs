//! Plays `scripts/loan` between real replicas, one for each of two partitions.
//!
//! The script stands in for the sequencers: it cuts the slices, and carries or loses each message.
//! After a deliberate change, run this test with `UPDATE_GOLDENFILES=1` and read the script's diff.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::{Arc, Mutex},
    time::Duration,
};

use lockstep_executor::{Effects, Replica};
use lockstep_model::{
    Allowance, Blob, Change, Epoch, Event, ExecResult, Halt, LaneId, LogTime, NodeId, Output,
    PartitionId, Runtime, Settings, Time, Topology, Workspace, Zone,
    catalog::Module,
    change_log::{ChangeLog, MemoryChangeLog},
    codec::{self, Raw},
    log::{BatchId, Section, Stamp},
    message::{Addressed, Down, Message, Refetch, Slices, Up},
    slice::{
        Borrowing, EncodedLends, Envelope, HostedDraft, Inherited, Lend, LoanId, LoanKind,
        LoanNumber, LoanUse, Renewal, Round, RowSet, Slice,
    },
    store::{Direction, Fault, StateStore, View, Visit, Write},
    txn::{Access, Draft, Mutation, Op, Txn},
};

const TOPOLOGY: Topology = Topology { partitions: 2, lanes: 1 };
const SEQUENCER: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
const HOST: PartitionId = PartitionId(0);
const HOME: PartitionId = PartitionId(1);
const ALICE: &str = "{alice}/coins";
const BOB: &str = "{bob}/coins";

#[derive(goldenscript::Command)]
enum Command {
    /// Orders an epoch that gives Alice and Bob this many coins each.
    Fund(i64),
    /// Orders an epoch in which Alice pays Bob.
    Pay(i64),
    /// Orders an epoch in which each partition reads its own wallet.
    Read,
    /// Delivers the messages that are in flight, but not the replies to them.
    Deliver,
    /// Loses the messages that are in flight.
    Lose,
    /// Lets time pass until a replica sends a message.
    Wait,
    /// Restarts the host from its disk, and feeds it the log again.
    RestartHost,
}

struct Cluster {
    now: Time,
    /// By partition, as are the disks and the logs.
    replicas: [Replica; 2],
    disks: [Arc<dyn StateStore>; 2],
    logs: [Vec<Slice>; 2],
    in_flight: Vec<(PartitionId, Message)>,
    transcript: Vec<String>,
}

#[test]
fn the_messages_of_a_loan_are_as_the_script_shows() {
    assert_eq!([ALICE, BOB].map(|key| TOPOLOGY.partition_of(key.as_bytes())), [HOST, HOME]);
    goldenscript::run(&mut Cluster::new(), "tests/scripts/loan").unwrap();
}

#[test]
fn slices_that_go_back_in_log_time_are_reported_as_a_fork_and_not_run() {
    let mut cluster = Cluster::new();
    cluster.order_locals([ALICE, BOB].map(|key| add(&[(key, 1)], 0)));
    cluster.settle();

    let earlier = Slice { time: LogTime::default(), ..cluster.next_slice() };
    cluster.order([earlier.clone(), earlier]);
    let host = &mut cluster.replicas[HOST.index()];
    assert!(matches!(host.poll(cluster.now, &mut Effects::default()), Err(Fault::Fork(_))));
    assert_eq!(host.status(cluster.now).complete, Epoch(1));
}

#[test]
fn row_sets_that_found_the_inbox_full_are_asked_for_without_waiting_for_a_timer() {
    let (mut cluster, mut cramped) = (Cluster::new(), settings());
    cramped.memory.inbox_bytes = 1;
    cluster.replicas[HOME.index()] = start(HOME, &cramped, cluster.now);
    cluster.settle();
    for nonce in 0..5 {
        cluster.order_trade(add(&[(ALICE, -1), (BOB, 1)], nonce));
        cluster.settle();
    }
    // The host runs all five trades through renewals, but the home has room for only one return.
    // The clock stands still.
    while !cluster.in_flight.is_empty() {
        cluster.deliver();
        cluster.settle();
    }
    assert_eq!(cluster.replicas[HOME.index()].status(cluster.now).complete, Epoch(5));
}

#[test]
fn a_call_that_must_compile_its_module_lets_later_short_calls_go_first() {
    /// Notes the modules of its calls, and never keeps `cold` compiled.
    struct Forgetful(Arc<Mutex<Vec<String>>>);
    impl Runtime for Forgetful {
        fn call(
            &mut self,
            module: &Module,
            _: &Blob,
            _: &[Blob],
            _: &mut Workspace,
        ) -> Result<Blob, Halt> {
            self.0.lock().unwrap().push(module.info.name.to_string());
            Ok(Blob::default())
        }
        fn must_compile(&self, module: &Module) -> bool {
            *module.info.name == *b"cold"
        }
    }
    let (mut cluster, calls) = (Cluster::new(), Arc::default());
    let (me, runtime) = (NodeId::Replica(HOST, Zone(0)), Box::new(Forgetful(Arc::clone(&calls))));
    cluster.replicas[HOST.index()] =
        Replica::new(me, TOPOLOGY, settings(), runtime, 1, cluster.now);
    cluster.settle();
    let order = |cluster: &mut Cluster, op| {
        let mut txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).unwrap();
        txn.read_write_set.allowance = Allowance::MIN;
        cluster.order_locals([txn, add(&[(BOB, 1)], 0)]);
    };
    for name in ["cold", "warm"] {
        order(&mut cluster, Op::Deploy { name: name.into(), version: 1, code: name.into() });
    }
    cluster.settle();
    for name in ["cold", "cold", "warm"] {
        let (module, procedure) = (name.into(), "run".into());
        order(&mut cluster, Op::Call { module, procedure, args: Vec::new(), discover: false });
    }
    cluster.settle();
    assert_eq!(*calls.lock().unwrap(), ["warm", "cold", "cold"]);
}

/// Orders two trades, and gives the home's messages: the loan for the first, and a renewal for the second.
fn loan_and_renewal(cluster: &mut Cluster) -> [(PartitionId, Message); 2] {
    for nonce in 0..2 {
        cluster.order_trade(add(&[(ALICE, -1), (BOB, 1)], nonce));
        cluster.settle();
    }
    std::mem::take(&mut cluster.in_flight).try_into().unwrap()
}

#[test]
fn a_renewal_waits_for_its_earlier_loan_however_long_that_takes() {
    let mut cluster = Cluster::new();
    let [loan, renewal] = loan_and_renewal(&mut cluster);
    cluster.deliver_only(renewal);
    for _ in 0..100 {
        cluster.now = cluster.now + Duration::from_millis(100);
        cluster.settle();
    }
    cluster.deliver_only(loan);
    assert_eq!(cluster.complete(HOST), Epoch(2));
}

#[test]
fn a_renewal_that_comes_before_its_slice_is_used() {
    let mut cluster = Cluster::new();
    let [loan, renewal] = loan_and_renewal(&mut cluster);
    cluster.replicas[HOST.index()] = start(HOST, &settings(), cluster.now);
    cluster.settle();
    let second = cluster.logs[HOST.index()].pop().unwrap();
    cluster.feed(HOST, 0);
    cluster.deliver_only(renewal);
    cluster.deliver_only(loan);
    assert_eq!(cluster.complete(HOST), Epoch(1));

    cluster.logs[HOST.index()].push(second);
    cluster.feed(HOST, 1);
    cluster.settle();
    assert_eq!(cluster.complete(HOST), Epoch(2));
}

#[test]
fn a_host_whose_renewal_is_lost_asks_for_the_loan() {
    let mut cluster = Cluster::new();
    let [loan, _] = loan_and_renewal(&mut cluster);
    cluster.deliver_only(loan);
    cluster.deliver();
    cluster.settle();
    assert!(cluster.in_flight.is_empty() && cluster.complete(HOST) == Epoch(1));

    cluster.now = cluster.now + Duration::from_millis(100);
    for _ in 0..3 {
        cluster.deliver();
        cluster.settle();
    }
    assert_eq!(cluster.complete(HOST), Epoch(2));
}

/// Its checkpoint may be of a history that an operator has given up.
#[test]
fn a_restarted_replica_reports_and_resends_nothing_until_a_dispatcher_has_checked_it() {
    let mut cluster = Cluster::new();
    loan_and_renewal(&mut cluster);
    cluster.replicas[HOME.index()].drain();
    cluster.settle();
    cluster.replicas[HOME.index()] = start(HOME, &settings(), cluster.now);
    cluster.settle();
    let reports_and_resends = |cluster: &mut Cluster| {
        let mut effects = Effects::default();
        cluster.replicas[HOME.index()].poll(cluster.now, &mut effects).unwrap();
        for _ in 0..20 {
            cluster.now = cluster.now + Duration::from_millis(100);
            cluster.replicas[HOME.index()].poll(cluster.now, &mut effects).unwrap();
            cluster.deliver();
            cluster.settle();
        }
        let is_report = |(_, it): &(_, Message)| matches!(it, Message::Up(Up::Checkpoint { .. }));
        [effects.messages.iter().any(is_report), cluster.complete(HOST) > Epoch(0)]
    };
    assert_eq!(reports_and_resends(&mut cluster), [false, false]);
    cluster.feed(HOME, 1);
    assert_eq!(reports_and_resends(&mut cluster), [true, true]);
}

/// That is all that a replica hears while its lost history is ahead of the new one.
#[test]
fn a_restarted_replica_takes_no_word_from_a_dispatcher_that_is_behind_it() {
    let mut cluster = Cluster::new();
    loan_and_renewal(&mut cluster);
    cluster.replicas[HOME.index()].drain();
    cluster.settle();
    cluster.replicas[HOME.index()] = start(HOME, &settings(), cluster.now);
    cluster.settle();
    for epoch in [Epoch(0), Epoch(1)] {
        let (after, through) = (cluster.complete(HOME), Stamp { epoch, ..Stamp::default() });
        let (slices, time) = Default::default();
        let feed = Down::Slices(Slices { after, slices, through, time, head: Some(epoch) });
        cluster.replicas[HOME.index()].receive(cluster.now, SEQUENCER, feed.into());
        cluster.settle();
    }
    let status = cluster.replicas[HOME.index()].status(cluster.now);
    assert_eq!(status.notes, ["no dispatcher is in touch"]);
}

#[test]
fn a_replica_with_long_queues_finishes_more_in_a_turn_than_it_admits() {
    const TASKS_PER_EPOCH: u32 = 500;
    let order_rush = |cluster: &mut Cluster| {
        let txn = codec::encode(&Raw(&codec::encode(&add(&[(ALICE, 1)], 1))));
        let txns = txn.repeat(TASKS_PER_EPOCH as usize).into();
        let section = Section { first_ordinal: 0, count: TASKS_PER_EPOCH, txns }.into();
        let empty = cluster.next_slice();
        cluster.order([Slice { locals: vec![(envelope(0), section)], ..empty.clone() }, empty]);
    };
    // Ten epochs queue behind a trade whose loan is late.
    let mut cluster = Cluster::new();
    cluster.order_trade(add(&[(ALICE, -1), (BOB, 1)], 0));
    (0..10).for_each(|_| order_rush(&mut cluster));
    cluster.settle();
    cluster.deliver();

    order_rush(&mut cluster);
    let (host, mut effects) = (&mut cluster.replicas[HOST.index()], Effects::default());
    let count = |host: &Replica, event| host.status(cluster.now).counters.get(event);
    let queued_before = count(host, Event::Queued);
    host.poll(cluster.now, &mut effects).unwrap();
    let admitted = count(host, Event::Queued) - queued_before;
    assert!(admitted > 0 && count(host, Event::Executed) > admitted);
}

impl goldenscript::Runner for Cluster {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let nonce = self.logs[0].len() as u128;
        match *command {
            Command::Fund(coins) => {
                self.order_locals([ALICE, BOB].map(|key| add(&[(key, coins)], nonce)))
            }
            Command::Pay(coins) => self.order_trade(add(&[(ALICE, -coins), (BOB, coins)], nonce)),
            Command::Read => self.order_locals([ALICE, BOB].map(|key| {
                Draft { id: None, accesses: vec![Access::read(key)], op: Op::Read }.seal(0).unwrap()
            })),
            Command::Deliver => self.deliver(),
            Command::Lose => {
                let lost = self.in_flight.drain(..);
                self.transcript
                    .extend(lost.map(|(to, _)| format!("a message to {} is lost", name(to))));
            }
            Command::Wait => {
                let deadline = self.now + Duration::from_secs(1);
                while self.in_flight.is_empty() && self.now < deadline {
                    self.now = self.now + Duration::from_millis(1);
                    self.settle();
                }
            }
            Command::RestartHost => {
                self.replicas[HOST.index()] = start(HOST, &settings(), self.now);
                self.settle();
                self.feed(HOST, 0);
            }
        }
        self.settle();
        Ok(std::mem::take(&mut self.transcript).join("\n"))
    }
}

impl Cluster {
    fn new() -> Cluster {
        let now = Time::default();
        let mut cluster = Cluster {
            now,
            replicas: [HOST, HOME].map(|partition| start(partition, &settings(), now)),
            disks: [Arc::new(Disk::default()), Arc::new(Disk::default())],
            logs: Default::default(),
            in_flight: Vec::new(),
            transcript: Vec::new(),
        };
        cluster.settle();
        cluster
    }

    /// An empty slice of the next epoch.
    fn next_slice(&self) -> Slice {
        let epoch = self.logs[0].len() as u64 + 1;
        Slice { epoch: Epoch(epoch), time: LogTime { millis: epoch }, ..Slice::default() }
    }

    fn order_locals(&mut self, txns: [Txn; 2]) {
        self.order([0, 1].map(|index| {
            let txn = codec::encode(&Raw(&codec::encode(&txns[index])));
            let section = Section { first_ordinal: 0, count: 1, txns: txn }.into();
            Slice { locals: vec![(envelope(index as u32), section)], ..self.next_slice() }
        }));
    }

    /// Plans a trade as the sequencers would: the host runs it, and the home lends Bob's wallet.
    fn order_trade(&mut self, txn: Txn) {
        let loan = LoanNumber(0);
        let lend = Lend {
            loan,
            host: HOST,
            accesses: vec![Access::write(BOB)],
            request: None,
            allowance: txn.read_write_set.allowance,
            tenant: txn.read_write_set.tenant,
            portions: Vec::new(),
        };
        let used = LoanUse {
            loan,
            home: HOME,
            write: true,
            kind: LoanKind::Returned,
            needs_lock: false,
            users: 1,
            portion: 0,
        };
        let accesses = txn.read_write_set.accesses.iter();
        let sources = accesses.map(|access| access.covers(BOB.as_bytes()).then_some(0)).collect();
        let borrowing =
            Borrowing { loans: [used].into_iter().collect(), sources, ..Borrowing::default() };

        let (mut hosted, mut lends) = (HostedDraft::default(), Vec::new());
        let encoded = codec::encode(&txn);
        hosted.add(envelope(0), &borrowing, &encoded, &encoded);
        EncodedLends::append(&mut lends, &lend);
        let rounds = [
            Round { hosted: hosted.finish(), ..Round::default() },
            Round { lends: lends.into_boxed_slice().into(), ..Round::default() },
        ];
        self.order(rounds.map(|main| Slice {
            rounds: [Round::default(), main],
            cross_partition: 1,
            ..self.next_slice()
        }));
    }

    fn order(&mut self, slices: [Slice; 2]) {
        self.transcript.push(format!("epoch {} is ordered", slices[0].epoch));
        for (partition, slice) in [HOST, HOME].into_iter().zip(slices) {
            let after = slice.epoch.back(1).0;
            self.logs[partition.index()].push(slice);
            self.feed(partition, after);
        }
    }

    fn deliver(&mut self) {
        for (to, message) in std::mem::take(&mut self.in_flight) {
            self.replicas[to.index()].receive(self.now, SEQUENCER, message);
        }
    }

    /// Loses whatever is in flight, and delivers this message instead.
    fn deliver_only(&mut self, message: (PartitionId, Message)) {
        self.in_flight = vec![message];
        self.deliver();
        self.settle();
    }

    fn complete(&self, partition: PartitionId) -> Epoch {
        self.replicas[partition.index()].status(self.now).complete
    }

    /// Sends a replica all its slices after an epoch.
    fn feed(&mut self, partition: PartitionId, after: u64) {
        let slices = self.logs[partition.index()][after as usize..].to_vec();
        let &Slice { epoch, time, .. } = slices.last().unwrap();
        let through = Stamp { epoch, ..Stamp::default() };
        let feed = Slices { after: Epoch(after), slices, through, time, head: Some(epoch) };
        self.replicas[partition.index()].receive(self.now, SEQUENCER, Down::Slices(feed).into());
    }

    /// Runs both replicas, and their jobs, until each has to wait for a message or a timer.
    fn settle(&mut self) {
        for partition in [HOST, HOME] {
            loop {
                let (replica, mut effects) =
                    (&mut self.replicas[partition.index()], Effects::default());
                let wake = replica.poll(self.now, &mut effects).unwrap();
                let is_idle = wake > self.now && effects.jobs.is_empty();
                for job in effects.jobs {
                    replica.finished(self.now, job.run(&self.disks[partition.index()]).unwrap());
                }
                effects.messages.into_iter().for_each(|(_, message)| self.sent(partition, message));
                if is_idle {
                    break;
                }
            }
        }
    }

    /// Shows a message and puts it in flight, unless it has nothing to do with loans.
    fn sent(&mut self, from: PartitionId, message: Message) {
        let (to, lines) = match &message {
            Message::RowSets(row_sets) => {
                let run = row_sets.runs().next().unwrap();
                (run.to, show_row_sets(from, &run.encoded))
            }
            Message::Errands(errands) => {
                let to = if from == HOST { HOME } else { HOST };
                let kind = kind_sent_by(to);
                let ask = |id: &LoanId| format!("please send the {kind} of epoch {}", id.epoch);
                let lines = errands.iter().flat_map(|errand| match errand.body() {
                    Refetch::Want { wanted, .. } => wanted.iter().map(ask).collect(),
                    Refetch::Resent(reply) => show_row_sets(from, &reply.row_sets),
                });
                (to, lines.collect())
            }
            Message::ExecResults { exec_results, .. } => {
                let results = codec::each(exec_results).map(show_result);
                self.transcript.extend(results.map(|it| format!("{} -> client: {it}", name(from))));
                return;
            }
            _ => return,
        };
        let route = format!("{} -> {}", name(from), name(to));
        self.transcript.extend(lines.iter().map(|line| format!("{route}: {line}")));
        self.in_flight.push((to, message));
    }
}

/// No checkpoint falls within the script, so a restart replays the whole log.
fn settings() -> Settings {
    Settings { checkpoint_interval: Duration::from_secs(3600), ..Settings::default() }
}

fn start(partition: PartitionId, settings: &Settings, now: Time) -> Replica {
    let me = NodeId::Replica(partition, Zone(0));
    Replica::new(me, TOPOLOGY, settings.clone(), Box::new(NoProcedures), 1, now)
}

/// The nonce makes the request's id, whose record is kept with the first key.
fn add(amounts: &[(&str, i64)], nonce: u128) -> Txn {
    let mutations = amounts.iter().map(|&(key, coins)| Mutation::Add(key.into(), coins)).collect();
    let op = Op::Update { checks: Vec::new(), mutations };
    Draft { id: None, accesses: Vec::new(), op }.seal(nonce).unwrap()
}

fn envelope(index: u32) -> Envelope {
    let batch = BatchId { origin: SEQUENCER, boot: 1, number: 1 };
    Envelope { index, batch, ordinal: 0, expired: false }
}

fn name(partition: PartitionId) -> &'static str {
    if partition == HOST { "host" } else { "home" }
}

fn kind_sent_by(partition: PartitionId) -> &'static str {
    if partition == HOST { "return" } else { "loan" }
}

fn show_row_sets(from: PartitionId, row_sets: &[u8]) -> Vec<String> {
    let show = |(id, bytes): (LoanId, &[u8])| {
        if id.renewed().is_some() {
            let Renewal { inherited, .. } = codec::decode(bytes).unwrap();
            let [(Inherited::Key(key), earlier)] = &inherited[..] else {
                panic!("only Bob's wallet is lent")
            };
            return format!(
                "renewal for epoch {}: {key} is as you leave it in epoch {}",
                id.epoch, earlier.epoch
            );
        }
        let RowSet { rows, .. } = codec::decode(bytes).unwrap();
        format!("{} of epoch {}: {}", kind_sent_by(from), id.epoch, show_rows(rows))
    };
    codec::each(row_sets).map(show).collect()
}

fn show_result(addressed: Addressed) -> String {
    match codec::decode(addressed.exec_result.0).unwrap() {
        ExecResult::Decided(_, Ok(Output::Rows(rows))) => {
            show_rows(rows.into_iter().map(|(key, value)| (key, Some(value))).collect())
        }
        ExecResult::Decided(position, Ok(_)) => format!("committed in epoch {}", position.epoch),
        other => format!("{other:?}"),
    }
}

fn show_rows(rows: Vec<Change>) -> String {
    let show = |(key, value): Change| format!("{key} = {}", value.unwrap_or("deleted".into()));
    rows.into_iter().map(show).collect::<Vec<_>>().join(", ")
}

struct NoProcedures;

impl Runtime for NoProcedures {
    fn call(&mut self, _: &Module, _: &Blob, _: &[Blob], _: &mut Workspace) -> Result<Blob, Halt> {
        unreachable!("the script only reads and updates")
    }
}

#[derive(Default)]
struct Disk(Mutex<BTreeMap<Blob, Blob>>, MemoryChangeLog);

impl View for Disk {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        Ok(self.0.lock().unwrap().get(key).cloned())
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.0.lock().unwrap().scan_in(direction, from, to, visit)
    }
}

impl StateStore for Disk {
    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        let mut rows = self.0.lock().unwrap();
        for (key, value) in writes {
            match value {
                Some(value) => rows.insert(key.into(), value.into()),
                None => rows.remove(key),
            };
        }
        Ok(())
    }

    fn room(&self) -> Result<u64, Fault> {
        Ok(u64::MAX)
    }

    fn change_log(&self) -> &dyn ChangeLog {
        &self.1
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        Arc::new(Disk(Mutex::new(self.0.lock().unwrap().clone()), Default::default()))
    }
}

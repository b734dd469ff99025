//! The event loop of a sequencer.

use lockstep_sequencer::{Boot, Effects, Sequencer, Status};
use lockstep_storage::LogStore;

use crate::{
    NodeError,
    api::{Command, Report, Waiters},
    log_writer::LogWriter,
    node::Node,
};

pub fn run(node: &mut Node, trust_disk: bool) -> Result<(), NodeError> {
    let Node { name, cluster, folder, reactor, transport, commands } = node;
    let (store, lane_log, epoch_log) = LogStore::open(&folder.data_dir())?;
    let synced = reactor.inbox();
    let log = LogWriter::start(store, synced.clone());
    let boot = Boot { lane_log, epoch_log, trust_disk, seed: crate::entropy() };
    let mut deadline = reactor.now();
    let mut core = Sequencer::new(*name, cluster.topology(), cluster.settings(), boot, deadline);
    let mut waiters = Waiters::default();
    let mut effects = Effects::default();
    loop {
        let now = transport.receive(reactor, deadline, |now, from, message| {
            core.receive(now, from, message);
        })?;
        for writes in synced.take() {
            core.synced(writes?);
        }
        for command in commands.take() {
            match command {
                Command::Submit(batch) => waiters.submit(now, batch, &mut core),
                Command::Report(reply) => {
                    _ = reply.send(report(core.status(now)).with_traffic(transport.traffic()));
                }
                Command::Hash(..) => unreachable!("only replicas are asked for a hash"),
                Command::Stop => return Ok(()),
            }
        }
        deadline = core.poll(now, &mut effects)?;
        // The disk is the slowest, so it starts first.
        log.write(&mut effects.writes);
        waiters.answer(effects.answers.drain(..));
        transport.send(now, effects.messages.drain(..));
    }
}

fn report(status: Status) -> Report {
    Report {
        serving: status.serving,
        lane_leader: status.lane_leader,
        epoch_leader: status.epoch_leader,
        epoch: status.epoch,
        durable_epoch: status.horizon,
        notes: status.notes,
        counts: status.counters.iter().collect(),
        sizes: vec![("log_bytes", status.log_bytes), ("pending_requests", status.pending)],
    }
}

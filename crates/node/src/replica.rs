//! The event loop of a replica.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use lockstep_api::{SlotMeasures, node_evidence::Role};
use lockstep_executor::{
    Effects, Hashes, Job, NoHash, Replica, Status, Urgency, query::QueryId, slot_of_entry,
};
use lockstep_model::{
    Epoch, Time,
    message::{Consensus, Message},
    store::{Fault, StateStore},
};
use lockstep_platform::{reactor::Reactor, threads};
use lockstep_procedure::{Compilation, Sandbox};
use lockstep_storage::TableStore;
use tokio::sync::oneshot;

use crate::{
    NodeError,
    backup::Uploader,
    doubted::{Doubted, Progress},
    drain::Drain,
    jobs::{self, Pool},
    memo_file::MemoFile,
    node::Node,
    registrar::RegistrarDriver,
    retired_logs::RefillDriver,
};
use lockstep_frontend::{Command, HashQuery, Readers, Refill, Report, Vitals, Watchers};

/// Twice the usual time between checkpoints. A replica whose disk has stalled serves on from memory, so nothing else shows it.
const DISK_STALLED_AFTER: Duration = Duration::from_secs(20);

/// What a replica remembers of damage to its store, from one run of its core to the next.
#[derive(Default)]
pub struct Damage {
    /// How often the process has found some.
    finds: u64,
    /// The latest epoch since which anyone has demanded a scrub.
    inspected: Option<Epoch>,
    /// The demands up to this one have failed, however well the repair goes.
    failed: Option<Epoch>,
    /// Whether the next demand fails too. Whatever has deleted a file may do so again while the replica is stopped.
    has_lost_file: bool,
}

/// Begins again from the store whenever a bit has flipped in the cache or a checkpoint does not fit, and mends the store if that is damaged.
pub fn run(
    node: &mut Node,
    mut registrar: Option<&mut RegistrarDriver>,
    uploader: &mut Uploader,
    damage: &mut Damage,
) -> Result<(), NodeError> {
    let mut last_fault = None;
    loop {
        let result = lockstep_executor::unless_cache_changes(|| {
            run_core(node, registrar.as_deref_mut(), uploader, damage, last_fault.take())
        });
        let name = node.name;
        if !matches!(result, Some(Err(NodeError::Fault(Fault::NoRoom)))) {
            (damage.finds, damage.failed) = (damage.finds + 1, damage.inspected);
        }
        match result {
            Some(Err(NodeError::Fault(fault @ Fault::Corrupt(_)))) => {
                tracing::error!("{fault}. {name} stops serving until it has mended its store");
                last_fault = Some(fault);
            }
            Some(Err(NodeError::Fault(fault @ Fault::NoRoom))) => {
                tracing::error!(
                    "{fault}. {name} replays, to store it together with later deletions"
                );
                last_fault = Some(fault);
            }
            Some(result) => return result,
            None => tracing::error!(
                "a cached row has changed in memory, so {name} replays from its store: test the machine's memory"
            ),
        }
    }
}

fn run_core(
    node: &mut Node,
    mut registrar: Option<&mut RegistrarDriver>,
    uploader: &mut Uploader,
    damage: &mut Damage,
    last_fault: Option<Fault>,
) -> Result<(), NodeError> {
    let read_earlier = node.read_earlier_summary;
    let Node {
        name,
        cluster,
        folder,
        reactor,
        transport,
        commands,
        history,
        shape,
        retired_logs,
        ..
    } = node;
    let charter = transport.charter().expect("the node has joined");
    let genesis = charter.genesis.clone().in_era(cluster.era.as_ref());
    let mut history = history.publisher(charter.founding().into(), genesis.clone());
    let (topology, settings) = (cluster.topology(), cluster.settings_of(*name).founded_on(genesis));
    let hash_key = settings.hash_key;
    let is_damaged = matches!(last_fault, Some(Fault::Corrupt(_)));
    let open = if is_damaged { TableStore::open_damaged } else { TableStore::open_within };
    let tables = Arc::new(open(&folder.data_dir(), &settings.memory)?);
    let store: Arc<dyn StateStore> = tables.clone();
    let finished = reactor.inbox();
    let run = move |job: Job| job.run_converting(&store, read_earlier);
    let mut loads = Pool::new(jobs::LOADS, run.clone(), finished.clone());
    let (run_bulk, yielding) = (run.clone(), tables.clone());
    let run_bulk = move |job| yielding.yield_to_compaction(|| run_bulk(job));
    let mut bulk = Pool::new(jobs::BULK, run_bulk, finished.clone());
    let mut scans = Pool::new(jobs::SCANS, run.clone(), finished.clone());
    let mut changes = Pool::new(jobs::CHANGES, run.clone(), finished.clone());
    let measured = reactor.inbox();
    let mut measures = Pool::new(jobs::SCANS, measure_slots, measured.clone());
    let mut background = Pool::new(jobs::BACKGROUND, run, finished.clone());
    let refill = Refill::new(retired_logs.clone(), settings.change_log_bytes);
    let mut refill = RefillDriver::new(*name, refill, reactor);
    // It ends before the pools do, which wait for their jobs.
    let _patience = tables.patience();

    let sandbox = Sandbox::with_cache(settings.memory.module_bytes);
    let sandbox = Box::new(sandbox.with_compiler(settings.memory.machine_code_bytes, compile));
    let began = reactor.now();
    let mut core =
        Replica::new(*name, topology, settings, sandbox, lockstep_platform::entropy(), began);
    last_fault.inspect(|fault| core.recover_from(fault));
    let mut memo_file = MemoFile::open(&folder.data_dir());
    core.recall(memo_file.stored().clone());
    let mut effects = Effects::default();
    let mut vitals = Vitals::new(folder.data_dir(), reactor);
    let mut doubted = Doubted::find(folder)?;
    let (mut queries, mut askers) = (0, BTreeMap::new());
    let (mut readers, mut watchers) = (Readers::default(), Watchers::default());
    let mut drain = Drain::of_replica();
    // Gives the next deadline, or `None` if the replica stops.
    let mut turn = |reactor: &Reactor, now| -> Result<Option<Time>, NodeError> {
        transport.deliver(reactor, now, |now, from, message| match (message, &mut registrar) {
            (Message::Consensus(log, Consensus::Registry(message)), Some(registrar)) => {
                registrar.receive(from, log, message)
            }
            (Message::Sibling(message), _) if RefillDriver::is_for_it(&message) => {
                refill.receive(from, message)
            }
            (message, _) => core.receive(now, from, message),
        })?;
        for done in finished.take() {
            core.finished(now, done?);
        }
        measured.take().into_iter().collect::<Result<(), _>>()?;
        let restored_files = tables.take_restored_files();
        damage.finds += restored_files;
        damage.has_lost_file |= restored_files > 0;
        memo_file.keep(core.memo(), now);
        // A read's age counts from a time after its arrival, even if this thread has been paused meanwhile.
        let (commands, now) = (commands.take_turn(), reactor.now());
        core.set_wall_clock(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        for command in commands {
            match command {
                Command::Submit(batch) => readers.submit(now, batch, &mut core),
                Command::Watch(command) => watchers.submit(now, command, &mut core),
                Command::Report(reply) => {
                    let mut status @ Status { time, .. } = core.status(now);
                    // Whoever hears this may stop the replica.
                    status.is_change_gap_lasting &= memo_file.is_done_with(core.memo());
                    refill.add_to(&mut status, now);
                    let mut report = uploader
                        .add_to(report(status, &tables, damage), time)
                        .with_traffic(transport.traffic());
                    registrar.iter().for_each(|it| it.add_to(&mut report));
                    let format = core.config().map(|(_, config)| config.format);
                    _ = reply.send(vitals.add_to(Report { format, ..report }, reactor));
                }
                Command::Hash(HashQuery { epoch, scrubbed_since }, reply) => {
                    if scrubbed_since.is_some() && std::mem::take(&mut damage.has_lost_file) {
                        damage.failed = scrubbed_since.max(damage.failed);
                    }
                    let scrubbed = match scrubbed_since {
                        Some(_) if scrubbed_since <= damage.failed => Err(NoHash::Damaged),
                        Some(_) if is_disk_stalled(&core.status(now), &tables) => {
                            Err(NoHash::DiskStalled)
                        }
                        Some(since) => core.inspect(now, since),
                        None => Ok(()),
                    };
                    if scrubbed == Err(NoHash::Scrubbing) {
                        damage.inspected = scrubbed_since.max(damage.inspected);
                    }
                    let hash = match epoch {
                        Some(epoch) => core.hash_at(epoch).map(|hash| (epoch, hash)),
                        None => core.newest_hash(),
                    };
                    let masked = hash.map(|(epoch, it)| {
                        (epoch, Hashes { state: hash_key.mask(it.state), ..it })
                    });
                    _ = reply.send(scrubbed.and(masked));
                }
                Command::Backup(query, reply) => {
                    queries += 1;
                    core.query(now, QueryId(queries), reply.asker(), query);
                    askers.insert(QueryId(queries), reply);
                    // The core never answers what it was asked before it gave up its state.
                    askers.retain(|_, reply| !reply.is_closed());
                }
                Command::Config(_) | Command::Configure(..) => {
                    unreachable!("only sequencers are asked")
                }
                Command::MeasureSlots(reply) => {
                    let (Some(loads), tables) = (core.slot_loads(), tables.clone()) else {
                        continue;
                    };
                    measures.run(vec![(tables, loads, reply)]);
                }
                Command::Evidence(reply) => {
                    _ = reply
                        .send(core.status(now).received.map(|epoch| Role::ReplicaEpoch(epoch.0)));
                }
                Command::Vouch(_, reply) => _ = reply.send(false),
                Command::Found(_) => {}
                Command::Drain => {
                    core.drain();
                    drain.begin(now);
                }
                Command::Stop => return Ok(None),
            }
        }
        let mut deadline = core.poll(now, &mut effects)?;
        core.config().inspect(|(_, config)| uploader.follow(config));
        if let Some(registrar) = &mut registrar {
            registrar.poll(now, &mut effects.messages, &mut deadline);
        }
        core.config().into_iter().for_each(|(_, config)| shape.publish(config));
        refill.poll(now, || core.status(now), &mut effects.messages);
        transport.send(now, effects.messages.drain(..));
        if let Some((epoch, branch, config)) = core.history() {
            history.publish_epoch(epoch, &[branch], Some(config));
        }
        readers.answer(effects.reads.drain(..));
        watchers.deliver(effects.watches.drain(..));
        for (id, answer) in effects.answers.drain(..) {
            if let Some(reply) = askers.remove(&id) {
                reply.send(answer);
            }
        }
        loads.run(effects.jobs.extract_if(.., |it| it.is_overdue()).collect());
        let mut take =
            |urgency| effects.jobs.extract_if(.., |it| it.urgency() == urgency).collect();
        loads.run(take(Urgency::Load));
        bulk.run(take(Urgency::Bulk));
        scans.run(take(Urgency::Scan));
        changes.run(take(Urgency::Changes));
        tables.let_checkpoint_rest(core.checkpoint_has_time());
        background.run(take(Urgency::Background));
        reactor.seat().set_patient(core.is_patient());
        core.turn_took(reactor.now() - now);
        vitals.tick(now, reactor, || core.status(now).counters);
        doubted.review(now, || {
            let Status { serving, is_unproven, complete, checkpointed, .. } = core.status(now);
            let serving = serving && !is_unproven;
            Progress { serving, reached: complete.next().0, durable: checkpointed.0 }
        });
        let is_over = drain.is_over(now, core.is_drained(), &mut deadline);
        Ok((!is_over).then(|| deadline.min(transport.deadline())))
    };
    reactor.lend(began, |reactor, now| match turn(reactor, now) {
        Ok(Some(deadline)) => ControlFlow::Continue(deadline),
        result => ControlFlow::Break(result.map(drop)),
    })
}

fn measure_slots(
    (tables, [written_rows, demand], reply): (
        Arc<TableStore>,
        [Vec<u64>; 2],
        oneshot::Sender<SlotMeasures>,
    ),
) -> Result<(), Fault> {
    let mut stored_bytes = vec![0; written_rows.len()];
    tables.each_block(|key, bytes| {
        slot_of_entry(key).inspect(|slot| stored_bytes[usize::from(slot.0)] += u64::from(bytes));
    })?;
    _ = reply.send(SlotMeasures { stored_bytes, written_rows, demand });
    Ok(())
}

/// The thread keeps the core's priority, since a replica with no time to spare needs the result most.
fn compile(compilation: Compilation) {
    threads::spawn_expendable("compile", || {
        if let Err(error) = compilation.run() {
            tracing::warn!("{error}");
        }
    });
}

fn is_disk_stalled(status: &Status, tables: &TableStore) -> bool {
    status.checkpoint_age.max(tables.read_wait()) > DISK_STALLED_AFTER
}

fn report(mut status: Status, tables: &TableStore, damage: &Damage) -> Report {
    let is_stalled = is_disk_stalled(&status, tables);
    if is_stalled {
        let cause = if status.is_disk_full { "is full" } else { "has stalled" };
        status.notes.push(format!("ALARM: its disk {cause}, so it stores nothing"));
    }
    let mut report = Report {
        serving: status.serving,
        epoch: status.complete,
        durable_epoch: status.checkpointed,
        lag_epochs: status.lag_epochs,
        notes: status.notes,
        counts: status.counters.iter().collect(),
        sizes: vec![
            ("cache_bytes", status.cache_bytes),
            ("record_bytes", status.record_bytes),
            ("receipts", status.receipts),
            ("receipt_bytes", status.receipt_bytes),
            ("record_quota_percent", status.record_quota_percent),
            ("sent_log_bytes", status.sent_log_bytes),
            ("archive_bytes", status.archive_bytes),
            ("change_log_bytes", status.change_log_bytes),
            ("change_log_has_gap", status.change_gap.is_some().into()),
            ("change_log_gap_lasts", status.is_change_gap_lasting.into()),
            ("pending_entry_bytes", status.pending_entry_bytes),
            ("compiled_modules", status.compiled_modules),
            ("restartable", status.restartable.into()),
            ("hash_disputes", status.hash_disputes),
            ("damage_found", damage.finds),
            ("open_snapshots", status.open_snapshots),
            ("watches", status.watches),
            ("disk_full", status.is_disk_full.into()),
            ("disk_stalled", is_stalled.into()),
        ],
        ..Report::default()
    };
    report.sizes.extend(status.disk_room_bytes.map(|bytes| ("disk_room_bytes", bytes)));
    let hours = status.receipts_fit_for.map(|it| it.as_secs() / 3600);
    report.sizes.extend(hours.map(|hours| ("receipt_room_hours", hours)));
    report
}

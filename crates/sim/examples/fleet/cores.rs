//! One turn of a real core, and the price of its work.
//!
//! The prices are in microseconds, and were fitted to profiles of real processes.

use std::time::Duration;

use lockstep_consensus::registrar::{Records, Registrar, RegistrarEffects, groups_of};
use lockstep_executor::Replica;
use lockstep_model::{
    Counters, Event, Memory, NodeId, Settings, Time, Topology,
    log::LaneEntry,
    message::{Consensus, Message, Order},
    stages::StageTimes,
    store::{LogId, LogWrite},
    tuning::Tuning,
};
use lockstep_sequencer::{Answer, Boot, Sequencer, Submission, SubmissionId};

use crate::{load::Trade, world::Folder};

/// A sequencer takes no more requests in one turn.
const TURN_REQUESTS: usize = 1024;
/// For each cross-partition transaction that a sequencer looks at.
const SIFT_US: f64 = 0.25;

pub enum Core {
    Sequencer(Box<Sequencer>),
    Replica(Box<Replica>, Option<Box<Registrar>>),
}

/// Messages, each with its encoded length.
pub type Frame = Vec<(usize, Message)>;

pub enum Input {
    Frame(NodeId, Frame),
    Submit(Vec<(SubmissionId, Submission)>),
    Synced(LogId),
    Planned(lockstep_sequencer::Done),
    Finished(lockstep_executor::Done),
    Registered,
}

#[derive(Default)]
pub struct Turn {
    pub work_us: f64,
    /// Further work, which grows with the requests.
    pub request_work_us: f64,
    pub deadline: Time,
    pub messages: Vec<(NodeId, Message)>,
    pub answers: Vec<(SubmissionId, Answer)>,
    pub stage_times: Vec<(SubmissionId, StageTimes)>,
    pub writes: Vec<LogWrite>,
    pub plans: Vec<lockstep_sequencer::Job>,
    pub jobs: Vec<lockstep_executor::Job>,
    pub records: Option<Records>,
}

impl Core {
    pub fn new(
        id: NodeId,
        topology: Topology,
        settings: &Settings,
        folder: &Folder,
        (seed, now): (u64, Time),
    ) -> Core {
        if let NodeId::Sequencer(..) = id {
            let memory =
                Memory::of(Memory::SEQUENCER_DEFAULT_BYTES).with_wards(topology.deputies());
            let [lane_log, epoch_log, ward_logs @ ..] = folder.logs.clone();
            let boot = Boot { lane_log, epoch_log, ward_logs, seed, ..Boot::default() };
            let settings = Settings { memory, ..settings.clone() };
            return Core::Sequencer(Sequencer::new(id, topology, settings, boot, now).into());
        }
        let registrar =
            settings.genesis.first_config(topology).registrars.contains(&id).then(|| {
                let tuning = Tuning::derive(settings).expect("the settings are valid").consensus;
                Registrar::new(groups_of(topology), tuning, folder.records.clone(), seed, now)
                    .into()
            });
        let replica = Replica::new(id, topology, settings.clone(), Box::new(Trade), seed, now);
        Core::Replica(replica.into(), registrar)
    }

    pub fn sequencer(&self) -> Option<&Sequencer> {
        if let Core::Sequencer(core) = self { Some(core) } else { None }
    }

    pub fn counters(&self, now: Time) -> Counters {
        match self {
            Core::Sequencer(core) => core.status(now).counters,
            Core::Replica(core, _) => core.counters().clone(),
        }
    }

    /// Leaves in `inbox` what must wait for the next turn.
    pub fn turn(&mut self, inbox: &mut Vec<Input>, now: Time) -> Turn {
        match self {
            Core::Sequencer(core) => sequencer_turn(core, inbox, now),
            Core::Replica(core, registrar) => replica_turn(core, registrar, inbox, now),
        }
    }

    /// For a message that it sends or receives.
    pub fn price(&self, message: &Message, bytes: usize) -> f64 {
        match self {
            Core::Sequencer(_) => sequencer_price(message, bytes),
            Core::Replica(..) => 2.0,
        }
    }
}

fn sequencer_price(message: &Message, bytes: usize) -> f64 {
    let per_kb = match message {
        Message::RowSets(_) | Message::Errands(_) => 4.0,
        Message::ExecResults { .. } => 8.0,
        _ => 0.5,
    };
    2.0 + per_kb * bytes as f64 / 1000.0
}

/// The cross-partition transactions that a message brings.
fn crossings(message: &Message) -> u32 {
    let Message::Order(Order::Parts { parts, .. }) = message else { return 0 };
    let batches = parts.iter().filter_map(|part| match &part.content {
        Some(LaneEntry::Batch(batch)) => Some(batch),
        _ => None,
    });
    batches.map(|batch| batch.counts()[..2].iter().sum::<u32>()).sum()
}

fn sequencer_turn(core: &mut Sequencer, inbox: &mut Vec<Input>, now: Time) -> Turn {
    let mut inputs = std::mem::take(inbox);
    inputs.sort_by_key(|it| matches!(it, Input::Submit(_)));
    let (mut work_us, mut sifted, mut taken) = (25.0, 0, 0);
    for input in inputs {
        match input {
            Input::Frame(from, frame) => {
                for (bytes, message) in frame {
                    sifted += crossings(&message);
                    work_us += sequencer_price(&message, bytes);
                    core.receive(now, from, message);
                }
            }
            Input::Submit(_) if taken >= TURN_REQUESTS => inbox.push(input),
            Input::Submit(batch) => {
                taken += batch.len();
                batch.into_iter().for_each(|(id, it)| core.submit(now, id, it, Duration::ZERO));
            }
            Input::Synced(log) => core.synced(now, &[log]),
            Input::Planned(done) => core.finished(done),
            Input::Finished(_) | Input::Registered => unreachable!("those are for replicas"),
        }
    }
    let uptime_ms = now.micros / 1000;
    core.set_wall_clock(1_800_000_000_000 + uptime_ms, uptime_ms);
    let mut effects = lockstep_sequencer::Effects::default();
    let deadline = core.poll(now, &mut effects).expect("no disk fails");
    Turn {
        work_us,
        // A crossing is looked at for heat, and twice for the plan.
        request_work_us: 3.0 * SIFT_US * f64::from(sifted)
            + 1.2 * taken as f64
            + 0.8 * effects.answers.len() as f64,
        deadline: if inbox.is_empty() { deadline } else { now },
        messages: effects.messages,
        answers: effects.answers,
        stage_times: effects.stage_times,
        writes: effects.writes,
        plans: effects.jobs,
        ..Turn::default()
    }
}

pub fn plan_price(job: &lockstep_sequencer::Job) -> f64 {
    2.0 * SIFT_US * job.size() as f64
}

fn replica_turn(
    core: &mut Replica,
    registrar: &mut Option<Box<Registrar>>,
    inbox: &mut Vec<Input>,
    now: Time,
) -> Turn {
    let prices =
        [(Event::Executed, 6.0), (Event::Lent, 4.0), (Event::Hosted, 4.0), (Event::Queued, 1.5)];
    let spent = |core: &Replica| -> f64 {
        prices.iter().map(|&(event, price)| core.counters().get(event) as f64 * price).sum()
    };
    let before = spent(core);
    for input in inbox.drain(..) {
        match input {
            Input::Frame(from, frame) => {
                for (_, message) in frame {
                    match (message, &mut *registrar) {
                        (Message::Consensus(log, Consensus::Registry(it)), Some(registrar)) => {
                            registrar.receive(from, log, it)
                        }
                        (message, _) => core.receive(now, from, message),
                    }
                }
            }
            Input::Finished(done) => core.finished(now, done),
            Input::Registered => registrar.iter_mut().for_each(|it| it.stored(now, true)),
            Input::Submit(_) | Input::Synced(_) | Input::Planned(_) => {
                unreachable!("those are for sequencers")
            }
        }
    }
    let mut effects = lockstep_executor::Effects::default();
    let mut registered = RegistrarEffects::default();
    let deadline = core.poll(now, &mut effects).expect("no disk fails");
    let due = registrar.as_mut().and_then(|it| it.poll(now, &mut registered));
    effects.messages.append(&mut registered.messages);
    let (work_us, request_work_us) = (35.0, spent(core) - before);
    core.turn_took(Duration::from_micros((work_us + request_work_us) as u64));
    Turn {
        work_us,
        request_work_us,
        deadline: due.map_or(deadline, |due| due.min(deadline)),
        messages: effects.messages,
        jobs: effects.jobs,
        records: registered.store,
        ..Turn::default()
    }
}

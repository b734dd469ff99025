//! Runs the real upload beside each replica, on a target that is slow, fails, and stores objects long after it has
//! reported a failure. `restores` judges what the target holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Waker},
    time::Duration,
};

use anyhow::anyhow;
use bytes::Bytes;
use futures::{
    FutureExt,
    channel::oneshot,
    executor::block_on,
    future::{BoxFuture, LocalBoxFuture, ready},
};
use lockstep_backup::{
    Pending, Target, names,
    objects::{Label, Objects},
    upload::{self, Host, Setup},
};
use lockstep_executor::query::{Answer, Query, QueryId, Unanswered};
use lockstep_model::{BackupPlan, Config, LogTime, NodeId, Time, tuning::BackupTuning};

use crate::{
    MS, Micros, SECOND, Scenario, Seen,
    dice::Dice,
    machine::{Core, Input},
    world::{Event, World},
};

const FOUNDING: u64 = 7;
const QUERY_TIMEOUT_US: Micros = 6 * SECOND;
/// A tenth of the usual timers or less, so that a storm of seconds sees takeovers, gaps and renewals.
const TUNING: BackupTuning = BackupTuning {
    interval: Duration::from_millis(100),
    takeover_timeout: Duration::from_millis(200),
    min_turn: Duration::from_millis(500),
    gap_timeout: Duration::from_millis(1000),
    max_base_age: Duration::from_millis(4000),
    max_prune_interval: Duration::from_millis(700),
    min_renewal_bytes: 16 << 10,
    segment_bytes: 2 << 10,
};

pub struct Uploads {
    pub dice: Dice,
    shared: Handle,
    /// Each with the life of its process, and its plan.
    running: BTreeMap<NodeId, (u32, BackupPlan, LocalBoxFuture<'static, ()>)>,
    queries: BTreeMap<QueryId, oneshot::Sender<Answer>>,
    /// Until then, every call to the target fails.
    down_until: Micros,
    failures_percent: u64,
}

type Stored = BTreeMap<String, Bytes>;

#[derive(Default)]
struct Shared {
    now: Micros,
    wall_ms: u64,
    lots: u32,
    stored: Stored,
    /// The objects that are on their way, or were lost.
    unstored: Arc<Mutex<BTreeSet<String>>>,
    begun: Vec<Step>,
}

#[derive(Clone, Default)]
struct Handle(Arc<Mutex<Shared>>);

/// What an upload waits for.
pub enum Step {
    Sleep(Duration, oneshot::Sender<()>),
    Ask(Query, oneshot::Sender<Answer>),
    GiveUp(QueryId),
    /// Its effect on the target, and the caller's leave to go on, whose loss is a failure.
    Call(Box<dyn FnOnce(&mut Stored) + Send>, Option<oneshot::Sender<()>>),
}

struct SimulatedTarget {
    shared: Handle,
    /// For the checks, whose calls take no time and never fail.
    is_direct: bool,
}

/// A target in memory, whose calls take no time and never fail.
pub fn target_holding(stored: Stored) -> Arc<dyn Target> {
    let shared = Handle::default();
    shared.lock().stored = stored;
    Arc::new(SimulatedTarget { shared, is_direct: true })
}

impl Scenario {
    /// That of a seed with a backup.
    pub fn backup_plan(&self, since: LogTime) -> Option<BackupPlan> {
        self.backup_retention_s.map(|retention_s| BackupPlan {
            target: "/vault".into(),
            retention_s,
            since,
        })
    }
}

impl Uploads {
    pub fn new(scenario: &Scenario) -> Uploads {
        let mut dice = Dice::new(scenario.seed.rotate_left(23));
        let failures_percent = if scenario.storm_us > 0 { dice.pick(&[0, 1, 5]) } else { 0 };
        let (shared, running, queries) = Default::default();
        let uploads = Uploads { dice, shared, running, queries, down_until: 0, failures_percent };
        let label = Label { since_epoch: scenario.settings.genesis.epoch.0, ..Label::default() };
        block_on(uploads.objects(true).claim(label)).expect("it is empty");
        uploads
    }

    pub fn objects(&self, is_direct: bool) -> Objects {
        let target = Arc::new(SimulatedTarget { shared: self.shared.clone(), is_direct });
        Objects { target, founding: FOUNDING }
    }
}

impl World {
    /// What the backup's target holds, by name.
    pub fn backup_objects(&self) -> Stored {
        self.backups.uploads.shared.lock().stored.clone()
    }

    pub fn fail_backup_target(&mut self, span_us: Micros) {
        self.backups.uploads.down_until = self.now + span_us;
    }

    pub(super) fn set_backup(&mut self, is_on: bool) {
        let sequencers = Vec::from_iter(self.scenario.topology.sequencers());
        let via = self.backups.uploads.dice.pick(&sequencers);
        let backup = self.scenario.backup_plan(self.log_history.head().time).filter(|_| is_on);
        self.configure(via, |current| Config { backup, ..current.next() });
    }

    /// Starts and stops uploads as the driver of a node does, and now and then makes trouble.
    pub(super) fn tend_uploads(&mut self) {
        if self.scenario.backup_retention_s.is_none() {
            return;
        }
        self.scenario.topology.replicas().for_each(|node| self.follow_plan(node));
        let (is_stormy, is_on) =
            (!self.healed && self.scenario.storm_us > 0, self.config().backup.is_some());
        let dice = &mut self.backups.uploads.dice;
        let [fails, switches, restores] =
            [4, if is_on { 3 } else { 40 }, 15].map(|it| dice.per_mille(it));
        let span_us = dice.spread(50 * MS, 3 * SECOND);
        if fails && is_stormy {
            self.fail_backup_target(span_us);
        }
        if switches && (is_stormy || !is_on) {
            self.set_backup(!is_on);
        }
        if restores {
            self.check_restores();
        }
    }

    fn follow_plan(&mut self, node: NodeId) {
        let (NodeId::Replica(partition, zone), machine) = (node, self.machine(node)) else {
            return;
        };
        let Some(Core::Replica(replica)) = machine.process.as_ref().map(|it| &it.core) else {
            return;
        };
        let (life, Some(plan)) = (machine.life, replica.config().map(|it| it.1.backup.clone()))
        else {
            return;
        };
        let uploads = &mut self.backups.uploads;
        let Some(plan) = plan else { return drop(uploads.running.remove(&node)) };
        if uploads.running.get(&node).is_none_or(|it| (it.0, &it.1) != (life, &plan)) {
            let inheritance = Default::default();
            let setup = Setup { partition, zone, plan: plan.clone(), tuning: TUNING, inheritance };
            let host = Rc::new(uploads.shared.clone());
            let upload = upload::run(host, uploads.objects(false), setup, Arc::default());
            uploads.running.insert(node, (life, plan, upload.boxed_local()));
            self.poll_upload(node);
        }
    }

    pub(crate) fn upload_step(&mut self, node: NodeId, step: Option<Box<Step>>) {
        let uploads = &mut self.backups.uploads;
        match step.map(|step| *step) {
            Some(Step::Sleep(_, wake)) => _ = wake.send(()),
            Some(Step::GiveUp(id)) => _ = uploads.queries.remove(&id),
            Some(Step::Call(effect, leave)) => {
                effect(&mut uploads.shared.lock().stored);
                _ = leave.map(|leave| leave.send(()));
            }
            Some(Step::Ask(..)) | None => {}
        }
        self.poll_upload(node);
    }

    pub(super) fn upload_answered(&mut self, node: NodeId, id: QueryId, answer: Answer) {
        if let Some(asker) = self.backups.uploads.queries.remove(&id) {
            _ = asker.send(answer);
            self.after(0, Event::Upload(node, None));
        }
    }

    fn poll_upload(&mut self, node: NodeId) {
        let (machine, now, wall_ms) = (self.machine(node), self.now, self.wall_ms(node));
        let (life, is_up, paused_us) =
            (machine.life, machine.process.is_some(), machine.paused_until.saturating_sub(now));
        let Uploads { shared, running, .. } = &mut self.backups.uploads;
        let Some((.., upload)) = running.get_mut(&node).filter(|it| it.0 == life && is_up) else {
            return;
        };
        if paused_us > 0 {
            return self.after(paused_us.min(100 * MS), Event::Upload(node, None));
        }
        shared.lock().now = now;
        shared.lock().wall_ms = wall_ms;
        assert!(upload.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
        let begun = std::mem::take(&mut shared.lock().begun);
        begun.into_iter().for_each(|step| self.begin_step(node, step));
    }

    fn begin_step(&mut self, node: NodeId, step: Step) {
        let Uploads { dice, queries, down_until, failures_percent, .. } = &mut self.backups.uploads;
        let (usual_us, late_us) = (dice.spread(100, 10 * MS), dice.spread(MS, 2 * SECOND));
        let is_unlucky = !self.healed && dice.percent(*failures_percent);
        let failure = || Step::Call(Box::new(|_| {}), None);
        let steps = match step {
            Step::Sleep(duration, _) => vec![(duration.as_micros() as Micros, step)],
            Step::Ask(query, asker) => {
                self.backups.queries += 1;
                let id = QueryId(self.backups.queries);
                queries.insert(id, asker);
                self.give(node, Input::Query(id, query));
                vec![(QUERY_TIMEOUT_US, Step::GiveUp(id))]
            }
            Step::Call(..) if self.now < *down_until && !self.healed => vec![(usual_us, failure())],
            Step::Call(effect, _) if is_unlucky => {
                self.tally.saw(Seen::BackupCallCameLate);
                vec![(usual_us, failure()), (late_us, Step::Call(effect, None))]
            }
            _ => vec![(usual_us, step)],
        };
        for (delay_us, step) in steps {
            self.after(delay_us, Event::Upload(node, Some(step.into())));
        }
    }
}

impl Handle {
    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("no thread has panicked")
    }

    fn begin<T>(&self, step: impl FnOnce(oneshot::Sender<T>) -> Step) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.lock().begun.push(step(sender));
        receiver
    }
}

impl Host for Handle {
    fn ask(&self, query: Query) -> BoxFuture<'static, Answer> {
        let answer = self.begin(|asker| Step::Ask(query, asker));
        answer.map(|answer| answer.unwrap_or(Err(Unanswered::NotServing))).boxed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.begin(|wake| Step::Sleep(duration, wake)).map(drop).boxed()
    }

    fn now(&self) -> Time {
        Time { micros: self.lock().now }
    }

    fn wall_ms(&self) -> u64 {
        self.lock().wall_ms
    }

    fn random(&self) -> u32 {
        self.lock().lots += 1;
        self.lock().lots
    }
}

impl SimulatedTarget {
    fn call<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut Stored) -> T + Send + 'static,
    ) -> Pending<T> {
        if self.is_direct {
            return ready(Ok(effect(&mut self.shared.lock().stored))).boxed();
        }
        let (sender, result) = oneshot::channel();
        let effect = Box::new(|stored: &mut Stored| _ = sender.send(effect(stored)));
        let leave = self.shared.begin(|leave| Step::Call(effect, Some(leave)));
        async {
            leave.await.map_err(|_| anyhow!("the target has failed"))?;
            Ok(result.await?)
        }
        .boxed()
    }
}

impl Target for SimulatedTarget {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        let (name, unstored) = (name.to_owned(), self.shared.lock().unstored.clone());
        let pages = name.strip_prefix(names::BASES).map(|base| format!("{}{base}/", names::PAGES));
        let mut others = unstored.lock().expect("no thread has panicked");
        let is_early = pages.is_some_and(|pages| others.iter().any(|it| it.starts_with(&pages)));
        assert!(!is_early, "`{name}` is sent before all its pages are stored");
        others.insert(name.clone());
        drop(others);
        self.call(move |stored| {
            unstored.lock().expect("no thread has panicked").remove(&name);
            stored.insert(name, contents);
        })
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        let name = name.to_owned();
        self.call(move |stored| stored.get(&name).cloned())
    }

    fn list(&self, folder: &str) -> Pending<Vec<String>> {
        let folder = format!("{folder}/");
        self.call(move |stored| {
            let within = stored.range(folder.clone()..).map_while(|it| it.0.strip_prefix(&folder));
            let mut names = Vec::from_iter(within.filter_map(|it| it.split('/').next()));
            names.dedup();
            names.into_iter().map(String::from).collect()
        })
    }

    fn delete(&self, name: &str) -> Pending<()> {
        let name = name.to_owned();
        self.call(move |stored| _ = stored.remove(&name))
    }
}

//! Runs the real upload beside each replica, on targets that are slow, fail, lose objects, and store objects long after
//! they have reported a failure. The `ledger` judges what they hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Waker},
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    executor::block_on,
    future::{BoxFuture, LocalBoxFuture},
};
use lockstep_backup::{
    names,
    objects::{Flaw, Label, Objects},
    upload::{self, Host, Report, Setup},
};
use lockstep_executor::query::{Answer, Query, QueryId, Reply, Unanswered};
use lockstep_model::{BackupPlan, Config, LogTime, NodeId, Time, tuning::BackupTuning};

use super::target::{SimulatedTarget, Stored};
use crate::{
    MS, Micros, SECOND, Scenario, Seen,
    dice::Dice,
    machine::{Core, Input},
    world::{Event, World},
};

const RUBBISH: &[u8] = b"rubbish";
const FOUNDING: u64 = 7;
pub const TARGETS: [&str; 2] = ["/vault", "/spare"];
const QUERY_TIMEOUT_US: Micros = 6 * SECOND;
/// A tenth of the usual timers or less, so that a storm of seconds sees takeovers, gaps and renewals.
const TUNING: BackupTuning = BackupTuning {
    interval: Duration::from_millis(100),
    takeover_timeout: Duration::from_millis(200),
    min_turn: Duration::from_millis(500),
    gap_timeout: Duration::from_millis(1000),
    max_base_age: Duration::from_millis(4000),
    max_prune_interval: Duration::from_millis(700),
    max_scrub_interval: Duration::from_millis(2000),
    min_renewal_bytes: 16 << 10,
    segment_bytes: 2 << 10,
};

/// A renewed base soon hides whatever the backup has failed to notice.
const NO_RENEWALS: BackupTuning =
    BackupTuning { max_base_age: Duration::MAX, min_renewal_bytes: 1 << 40, ..TUNING };

pub struct Uploads {
    pub dice: Dice,
    shared: Handle,
    running: BTreeMap<NodeId, Running>,
    queries: BTreeMap<QueryId, oneshot::Sender<Answer>>,
    tuning: BackupTuning,
    /// Until then, every call to the target fails.
    down_until: Micros,
    /// Until when it refuses to store the objects whose names begin so.
    refused: BTreeMap<String, Micros>,
    failures_percent: u64,
    us_per_kb: Micros,
    loses_objects: bool,
    /// How often an upload is told that writes need the room of its snapshot. Simulated disks keep no tables.
    pinned_percent: u64,
    pin_dice: Dice,
}

struct Running {
    /// Of its process.
    life: u32,
    plan: BackupPlan,
    report: Arc<Mutex<Report>>,
    upload: LocalBoxFuture<'static, ()>,
}

#[derive(Default)]
pub struct Shared {
    now: Micros,
    /// Of the machine whose upload is being polled.
    wall_ms: u64,
    lots: u32,
    pub stored: Stored,
    /// The objects that are on their way, or were lost.
    pub unstored: Arc<Mutex<BTreeSet<String>>>,
    begun: Vec<Step>,
}

#[derive(Clone, Default)]
pub struct Handle(Arc<Mutex<Shared>>);

/// What an upload waits for.
pub enum Step {
    Sleep(Duration, oneshot::Sender<()>),
    Ask(Query, oneshot::Sender<Answer>),
    GiveUp(QueryId),
    Call {
        name: String,
        sent_bytes: usize,
        effect: Box<dyn FnOnce(&mut Stored) + Send>,
        /// The caller's leave to go on, whose loss is a failure.
        leave: Option<oneshot::Sender<()>>,
    },
}

impl Scenario {
    /// That of a seed with a backup.
    pub fn backup_plan(&self, since: LogTime) -> Option<BackupPlan> {
        self.backup_retention_s.map(|retention_s| BackupPlan {
            target: TARGETS[0].into(),
            retention_s,
            since,
        })
    }
}

impl Uploads {
    pub fn new(scenario: &Scenario) -> Uploads {
        let mut dice = Dice::new(scenario.seed.rotate_left(23));
        let failures_percent = if scenario.storm_us > 0 { dice.pick(&[0, 1, 5]) } else { 0 };
        let (us_per_kb, loses_objects) = (dice.pick(&[0, 0, 3 * MS]), dice.percent(30));
        let tuning = if scenario.storm_us > 0 && dice.percent(50) { NO_RENEWALS } else { TUNING };
        let (shared, running, queries, down_until, refused) = Default::default();
        let mut pin_dice = Dice::new(scenario.seed.rotate_left(29));
        let pinned_percent = if scenario.storm_us > 0 { pin_dice.pick(&[0, 10, 50]) } else { 0 };
        let uploads = Uploads {
            dice,
            shared,
            running,
            queries,
            tuning,
            down_until,
            refused,
            failures_percent,
            us_per_kb,
            loses_objects,
            pinned_percent,
            pin_dice,
        };
        TARGETS.iter().for_each(|target| uploads.label(target, scenario));
        uploads
    }

    /// As `lockstep backup --to` does.
    pub fn label(&self, target: &str, scenario: &Scenario) {
        let label = Label { since_epoch: scenario.settings.genesis.epoch.0, ..Label::default() };
        let claim = || block_on(self.objects(target, true).claim(label.clone(), 0));
        if claim().is_err_and(|it| matches!(it.downcast_ref(), Some(Flaw::Damaged(..)))) {
            // Nothing tells whose it is, so the operator deletes the rubbish.
            let is_rubbish = |path: &str, it: &[u8]| path.starts_with(target) && it == RUBBISH;
            self.shared.lock().stored.retain(|path, it| !is_rubbish(path, it));
        }
        claim().expect("no other cluster uses it");
    }

    pub fn objects(&self, target: &str, is_direct: bool) -> Objects {
        let (shared, folder) = (self.shared.clone(), format!("{target}/"));
        Objects {
            target: Arc::new(SimulatedTarget { shared, folder, is_direct }),
            founding: FOUNDING,
        }
    }
}

impl World {
    /// The one in use, or else the usual one.
    pub(super) fn backup_target(&self) -> &'static str {
        let plan = self.config().backup.as_ref();
        TARGETS[usize::from(plan.is_some_and(|plan| plan.target == TARGETS[1]))]
    }

    /// What the backup's target holds, by name.
    pub fn backup_objects(&self) -> Stored {
        let (folder, shared) =
            (format!("{}/", self.backup_target()), self.backups.uploads.shared.lock());
        let all = shared.stored.iter();
        all.filter_map(|(path, it)| Some((path.strip_prefix(&folder)?.into(), it.clone())))
            .collect()
    }

    pub fn lose_backup_object(&mut self, name: &str) {
        tracing::info!("the backup loses `{name}`");
        let target = self.backup_target();
        self.backups.ledger.note_loss(target, name, &self.backup_objects());
        self.backups.uploads.shared.lock().stored.remove(&format!("{target}/{name}"));
    }

    pub fn damage_backup_object(&mut self, name: &str) {
        self.lose_backup_object(name);
        tracing::info!("the backup has rubbish in its place");
        let path = format!("{}/{name}", self.backup_target());
        self.backups.uploads.shared.lock().stored.insert(path, RUBBISH.into());
    }

    /// As an operator may on purpose. That ends all claims.
    pub fn empty_backup_target(&mut self) {
        let names = self.backup_objects().into_keys();
        self.backups.ledger.close(self.backup_target());
        names.for_each(|name| self.lose_backup_object(&name));
    }

    /// What a replica's status says of its backup, with the plan that it follows.
    pub(super) fn backup_report(&self, node: NodeId) -> Option<(&BackupPlan, Report)> {
        let running = self.backups.uploads.running.get(&node)?;
        let machine = self.machine(node);
        let report = || running.report.lock().expect("no thread has panicked").clone();
        (running.life == machine.life && machine.serving(self.now))
            .then(|| (&running.plan, report()))
    }

    /// From the next start of the backup.
    pub fn renew_no_bases(&mut self) {
        self.backups.uploads.tuning = NO_RENEWALS;
    }

    /// Until the world is healed.
    pub fn pin_bases(&mut self, percent: u64) {
        self.backups.uploads.pinned_percent = percent;
    }

    pub fn refuse_backup_objects(&mut self, prefix: &str, span_us: Micros) {
        self.backups.uploads.refused.insert(prefix.into(), self.now + span_us);
    }

    pub fn fail_backup_target(&mut self, span_us: Micros) {
        self.backups.uploads.down_until = self.now + span_us;
    }

    pub fn set_backup(&mut self, is_on: bool) {
        self.move_backup(is_on.then_some(TARGETS[0]));
    }

    fn move_backup(&mut self, target: Option<&str>) {
        let sequencers = Vec::from_iter(self.scenario.topology.sequencers());
        let via = self.backups.uploads.dice.pick(&sequencers);
        let usual = self.scenario.backup_plan(self.log_history.head().time);
        let backup = usual.zip(target).map(|(usual, it)| BackupPlan { target: it.into(), ..usual });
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
        if is_stormy {
            self.trouble_target(span_us);
        }
        if restores {
            self.check_restores();
        }
    }

    fn trouble_target(&mut self, span_us: Micros) {
        let Uploads { dice, loses_objects, .. } = &mut self.backups.uploads;
        let [refuses, moves, loses] =
            [8, 2, if *loses_objects { 8 } else { 0 }].map(|it| dice.per_mille(it));
        let partition = dice.between(0, u64::from(self.scenario.topology.partitions) - 1);
        let prefix =
            match dice.pick(&["pages", "pages", "bases", "changes", "progress", "promises"]) {
                "promises" => "promises".into(),
                folder => format!("{folder}/{partition}"),
            };
        let (target, lot) = (dice.pick(&TARGETS), dice.between(0, 1 << 30) as usize);
        let folder =
            dice.pick(&["", "pages", "bases", "changes", "progress", "shapes", "gaps", "label"]);
        if refuses {
            self.refuse_backup_objects(&prefix, span_us);
        }
        if moves {
            self.move_backup(Some(target));
        }
        if loses {
            let names = Vec::from_iter(
                self.backup_objects().into_keys().filter(|it| it.starts_with(folder)),
            );
            let harm =
                if lot < 1 << 29 { World::lose_backup_object } else { World::damage_backup_object };
            lot.checked_rem(names.len()).inspect(|&at| harm(self, &names[at]));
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
        if uploads.running.get(&node).is_none_or(|it| (it.life, &it.plan) != (life, &plan)) {
            let (inheritance, site) = Default::default();
            let setup = Setup {
                partition,
                zone,
                plan: plan.clone(),
                tuning: uploads.tuning,
                inheritance,
                site,
            };
            let (host, report) = (Rc::new(uploads.shared.clone()), Arc::<Mutex<_>>::default());
            let objects = uploads.objects(&plan.target, false);
            let upload = upload::run(host, objects, setup, report.clone()).boxed_local();
            uploads.running.insert(node, Running { life, plan, report, upload });
            self.poll_upload(node);
        }
    }

    pub(crate) fn upload_step(&mut self, node: NodeId, step: Option<Box<Step>>) {
        let uploads = &mut self.backups.uploads;
        match step.map(|step| *step) {
            Some(Step::Sleep(_, wake)) => _ = wake.send(()),
            Some(Step::GiveUp(id)) => _ = uploads.queries.remove(&id),
            Some(Step::Call { name, effect, leave, .. }) => {
                effect(&mut uploads.shared.lock().stored);
                if names::suspect(&name).is_some() {
                    self.backups.ledger.await_audit(self.backup_target(), &self.backup_objects());
                }
                _ = leave.map(|leave| leave.send(()));
            }
            Some(Step::Ask(..)) | None => {}
        }
        self.poll_upload(node);
    }

    pub(super) fn upload_answered(&mut self, node: NodeId, id: QueryId, mut answer: Answer) {
        let Uploads { queries, pinned_percent, pin_dice, .. } = &mut self.backups.uploads;
        if let Some(asker) = queries.remove(&id) {
            if let (Ok(Reply::Standing(standing)), false) = (&mut answer, self.healed) {
                standing.is_pinned |= pin_dice.percent(*pinned_percent);
                standing.is_making_room |= pin_dice.percent(*pinned_percent);
            }
            _ = asker.send(answer);
            self.after(0, Event::Upload(node, None));
        }
    }

    fn poll_upload(&mut self, node: NodeId) {
        let (machine, now, wall_ms) = (self.machine(node), self.now, self.wall_ms(node));
        let (life, is_up, paused_us) =
            (machine.life, machine.process.is_some(), machine.paused_until.saturating_sub(now));
        let Uploads { shared, running, .. } = &mut self.backups.uploads;
        let Some(Running { upload, .. }) =
            running.get_mut(&node).filter(|it| it.life == life && is_up)
        else {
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
        let Uploads { dice, queries, down_until, refused, failures_percent, us_per_kb, .. } =
            &mut self.backups.uploads;
        let (usual_us, late_us) = (dice.spread(100, 10 * MS), dice.spread(MS, 2 * SECOND));
        let is_unlucky = !self.healed && dice.percent(*failures_percent);
        let failure = || Step::Sleep(Duration::ZERO, oneshot::channel().0);
        let is_refused =
            |name: &str| refused.iter().any(|it| name.starts_with(it.0) && self.now < *it.1);
        let steps = match step {
            Step::Sleep(duration, _) => vec![(duration.as_micros() as Micros, step)],
            Step::Ask(query, asker) => {
                self.backups.queries += 1;
                let id = QueryId(self.backups.queries);
                queries.insert(id, asker);
                self.give(node, Input::Query(id, query));
                vec![(QUERY_TIMEOUT_US, Step::GiveUp(id))]
            }
            Step::Call { .. } if self.healed => vec![(usual_us, step)],
            Step::Call { ref name, sent_bytes, .. }
                if self.now < *down_until || (sent_bytes > 0 && is_refused(name)) =>
            {
                vec![(usual_us, failure())]
            }
            Step::Call { name, sent_bytes, effect, .. } if is_unlucky => {
                self.tally.saw(Seen::BackupCallCameLate);
                vec![
                    (usual_us, failure()),
                    (late_us, Step::Call { name, sent_bytes, effect, leave: None }),
                ]
            }
            Step::Call { sent_bytes, .. } => {
                vec![(usual_us + *us_per_kb * sent_bytes.min(32 << 10) as u64 / 1024, step)]
            }
            _ => vec![(usual_us, step)],
        };
        for (delay_us, step) in steps {
            self.after(delay_us, Event::Upload(node, Some(step.into())));
        }
    }
}

impl Handle {
    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("no thread has panicked")
    }

    pub fn begin<T>(&self, step: impl FnOnce(oneshot::Sender<T>) -> Step) -> oneshot::Receiver<T> {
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

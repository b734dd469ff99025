//! Clients that never wait for each other. They hedge, retry through other sequencers, and repeat
//! requests long after the answer, so that copies of one id race and outlive its window. Some
//! have been frozen, and make ids with old dates. A few make them with dates that are yet to come.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use enum_map::EnumMap;
use lockstep_model::{
    Blob, Digest, LogTime, NodeId, Tenant, codec,
    read::Recency,
    txn::{Draft, Txn},
};
use lockstep_sequencer::{Answer, Caller, Submission, SubmissionId, Wait};
use tracing::debug;

use crate::{
    MS, Micros, SECOND, Scenario, Seen,
    connections::{CONNECTIONS, Request},
    dice::Dice,
    id_rules,
    machine::Machine,
    streams::Stream,
    workload::{self, Kind, MODULE, Workload},
    world::{Event, World},
};

const MAX_ATTEMPTS: u32 = 4;
const MAX_BATCH: u64 = 16;
const TIMEOUTS_US: [Micros; 5] = [3 * MS, 50 * MS, 500 * MS, 2 * SECOND, 6 * SECOND];

pub struct Clients {
    workload: Workload,
    kinds: EnumMap<Kind, u64>,
    waiting: BTreeMap<SubmissionId, Attempt>,
    /// The ids that no second request is given.
    random_ids: BTreeSet<Digest>,
    /// Those of them that no caller gave.
    anonymous_ids: BTreeSet<Digest>,
    /// By id, for the requests whose copies are dated: the first date, and the latest.
    dates: BTreeMap<Digest, (LogTime, LogTime)>,
    /// If every id is to be dated: the dated id that stands for each.
    dated_ids: Option<BTreeMap<Blob, Blob>>,
    /// The mean gap between requests, and until when it holds.
    pace: (Micros, Micros),
    pub is_resting: bool,
}

#[derive(Clone)]
pub struct Attempt {
    txn: Txn,
    number: u32,
}

impl Clients {
    pub fn new(scenario: &Scenario, dice: Dice) -> Clients {
        let workload = Workload::new(dice, Dice::new(!scenario.seed), scenario.tags);
        let (waiting, random_ids, anonymous_ids, dates) = Default::default();
        Clients {
            workload,
            kinds: scenario.kinds,
            waiting,
            random_ids,
            anonymous_ids,
            dates,
            dated_ids: None,
            pace: (0, 0),
            is_resting: false,
        }
    }
}

impl World {
    /// From now on, each chosen id stands for a dated one, which is made when the id is first used.
    pub fn use_dated_ids(&mut self) {
        self.clients.dated_ids = Some(BTreeMap::new());
    }

    /// The time of the newest epoch.
    pub fn log_time(&self) -> LogTime {
        self.log_history.head().time
    }

    pub fn seal(&mut self, mut draft: Draft) -> Txn {
        let now = self.log_time();
        if let (Some(id), Some(dated_ids)) = (&mut draft.id, &mut self.clients.dated_ids)
            && id_rules::date_of(id).is_none()
        {
            let dated = || id_rules::dated_id(id, now, 0).into();
            *id = dated_ids.entry(id.clone()).or_insert_with(dated).clone();
        }
        let nonce = u128::from(self.dice.any()) << 64 | u128::from(self.dice.any());
        let is_random = draft.id.as_ref().is_none_or(workload::is_random);
        if draft.id.is_none() {
            self.clients.anonymous_ids.insert(Digest(nonce.to_le_bytes()));
        }
        let id = draft.id.clone().filter(|_| !draft.op.changes_catalog());
        let mut txn = draft.seal(nonce).expect("the simulator's requests are valid");
        if is_random {
            txn.note_random_id();
        }
        assert_eq!(txn.id_text(), id, "a transaction keeps the text of its id");
        let request = txn.read_write_set.request.filter(|_| is_random);
        self.clients.random_ids.extend(request.map(|it| it.id));
        txn
    }

    /// From now on, copies of this request say that they were sent now. As with the real clients, no
    /// date is over `request_ttl` after the first. Its id must be random.
    pub fn date(&mut self, txn: &Txn) {
        let id = txn.read_write_set.request.expect("it has an id").id;
        let now = self.log_history.head().time;
        let (first, latest) = self.clients.dates.entry(id).or_insert((now, now));
        *latest = now.min(*first + self.scenario.settings.request_ttl);
    }

    /// Gives a request to a sequencer. If that is down, the answer is [`Answer::Unknown`].
    pub fn submit(
        &mut self,
        via: NodeId,
        txn: &Txn,
        wait: Wait,
        timeout_us: Micros,
    ) -> SubmissionId {
        let tenant = self.any_tenant();
        self.submit_as(tenant, via, txn, wait, timeout_us)
    }

    /// The same, with a chosen token. Only the root token is an administrator's.
    pub fn submit_as(
        &mut self,
        tenant: Tenant,
        via: NodeId,
        txn: &Txn,
        wait: Wait,
        timeout_us: Micros,
    ) -> SubmissionId {
        self.submit_marked(tenant, via, txn, (wait, timeout_us, None), |submission| submission)
    }

    /// Reads the table of tokens, as each sequencer of a secure cluster does every two seconds.
    pub fn refresh_tokens(&mut self, via: NodeId) -> SubmissionId {
        let (read, terms) = (Txn::read_tokens(0), (Wait::Outcome, 2 * SECOND, None));
        self.submit_marked(Tenant::ROOT, via, &read, terms, Submission::routine)
    }

    /// For a transaction that is never submitted again.
    pub fn submit_once(&mut self, via: NodeId, txn: &Txn, timeout_us: Micros) -> SubmissionId {
        let tenant = self.any_tenant();
        self.submit_marked(
            tenant,
            via,
            txn,
            (Wait::Outcome, timeout_us, None),
            Submission::without_twin,
        )
    }

    pub(crate) fn submit_marked(
        &mut self,
        tenant: Tenant,
        via: NodeId,
        txn: &Txn,
        (wait, timeout_us, recency): (Wait, Micros, Option<Recency>),
        mark: fn(Submission) -> Submission,
    ) -> SubmissionId {
        let request = txn.read_write_set.request;
        let date = request.and_then(|it| self.clients.dates.get(&it.id)).map(|&(_, it)| it);
        // A copy with a date is held to the promise as of then, however late it comes.
        let sent_at = date.unwrap_or(self.log_history.head().time);
        self.oracle.ids.sent(txn);
        let submission_id = self.audit.submitted(txn.clone(), tenant, via, sent_at);
        let _tracing = self.tracing_as(via);
        debug!("is given {submission_id:?} for {wait:?} within {} ms: {txn:?}", timeout_us / MS);
        let (timeout, connection) =
            (Duration::from_micros(timeout_us), self.dice.between(0, CONNECTIONS - 1));
        let caller = Caller {
            tenant,
            weight: self.weights.get(&tenant).copied().unwrap_or_default(),
            is_admin: tenant <= Tenant::ROOT,
        };
        let submission =
            Submission::new(txn, &self.placement, wait, timeout, caller).sent_after(date);
        let is_random = request.is_some_and(|it| self.clients.random_ids.contains(&it.id));
        recency.inspect(|&recency| self.note_read(submission_id, txn, recency));
        let submission = mark(submission).as_read(recency);
        let submission = match request {
            Some(it) if self.clients.anonymous_ids.contains(&it.id) => submission.anonymous(),
            _ if is_random => submission.with_random_id(),
            _ => submission,
        };
        self.arrive((via, connection), Request { submission_id, submission, timeout });
        submission_id
    }

    pub fn answer(&self, submission_id: SubmissionId) -> Option<&Answer> {
        self.audit.answer(submission_id)
    }

    /// Keeps the scenario's load away from a sequencer for a while. A story that needs a request
    /// admitted at once uses this, since an earlier request of the load may fill the window.
    pub fn reserve(&mut self, sequencer: NodeId, span_us: Micros) {
        self.machine_mut(sequencer).reserved_until = self.now + span_us;
    }

    pub(crate) fn new_request(&mut self) {
        if self.backups.pauses_load || self.clients.is_resting {
            return self.after(100 * MS, Event::NewRequest);
        }
        let Clients { workload, kinds, pace, .. } = &mut self.clients;
        let (dice, usual_us) = (&mut workload.dice, self.scenario.request_gap_us);
        if self.now >= pace.1 {
            *pace = match dice.between(0, 9) {
                _ if self.healed => (4 * usual_us, self.now + SECOND),
                0 => (usual_us / 40, self.now + 2 * usual_us),
                1 => (usual_us.max(SECOND / 2), self.now + 1),
                _ => (usual_us, self.now + 300 * MS),
            };
        }
        let gap_us = dice.between(0, 2 * pace.0);
        let kind = dice.weighted(kinds).expect("some kind has a weight");
        workload.clock = (self.log_history.head().time, self.scenario.settings.request_ttl);
        let version = self.oracle.version_of(MODULE);
        let draft = workload.draft(kind, version);
        let has_fellows =
            self.scenario.batch_percent > 0 && workload.dice.percent(self.scenario.batch_percent);
        let count = if has_fellows { workload.dice.between(2, MAX_BATCH) } else { 0 };
        let mut fellows = Vec::from_iter((0..count).map(|_| workload.draft(kind, version)));
        if self.scenario.rush_percent > 0 && workload.dice.percent(self.scenario.rush_percent) {
            fellows.extend((0..MAX_BATCH).map(|_| workload.rush()));
        }
        self.after(gap_us * (1 + count), Event::NewRequest);
        for Draft { accesses, .. } in fellows.iter().chain([&draft]) {
            self.add_to_script(kind as usize);
            accesses.iter().for_each(|access| self.add_to_script(&access.key));
        }

        let has_deadline =
            draft.id.as_ref().is_some_and(|id| id.ends_with(workload::RANDOM.as_bytes()));
        let attempt = Attempt { txn: self.seal(draft), number: 1 };
        if has_deadline && attempt.txn.read_write_set.request.is_some() {
            self.date(&attempt.txn);
        }
        if self.dice.percent(10) {
            let hedge_us = self.dice.spread(10, 100 * MS);
            self.after(hedge_us, Event::Attempt(attempt.clone().into()));
        }
        self.attempt(attempt);
        if !fellows.is_empty() {
            let seal = |draft| Attempt { txn: self.seal(draft), number: 1 };
            let attempts = Vec::from_iter(fellows.into_iter().map(seal));
            self.send_together(attempts);
        }
        // A story whose load is idle has only the first request, and deploys the module itself.
        if version == 0 && self.now > 0 && self.dice.percent(30) {
            let txn = self.seal(workload::deploy(1, 0));
            self.attempt(Attempt { txn, number: 1 });
        }
    }

    /// Sends requests as one message of a pipeline does: at once, with one token, to one sequencer.
    fn send_together(&mut self, attempts: Vec<Attempt>) {
        let (Some(via), tenant) = (self.any_open_sequencer(), self.any_tenant()) else { return };
        let timeout_us = self.dice.pick(&TIMEOUTS_US);
        for attempt in attempts {
            let submission_id =
                self.submit_as(tenant, via, &attempt.txn, Wait::Outcome, timeout_us);
            self.clients.waiting.insert(submission_id, attempt);
        }
    }

    fn any_open_sequencer(&mut self) -> Option<NodeId> {
        let sequencers = self.scenario.topology.sequencers();
        let is_open = |it: &Machine| it.process.is_some() && self.now >= it.reserved_until;
        let mut up: Vec<_> = sequencers.filter(|&node| is_open(self.machine(node))).collect();
        let leads = |node: &NodeId| self.sequencer_status(*node).is_some_and(|it| it.lane_leader);
        if self.scenario.sends_to_leaders && up.iter().any(leads) {
            up.retain(leads);
        }
        (!up.is_empty()).then(|| self.dice.pick(&up))
    }

    pub(crate) fn any_tenant(&mut self) -> Tenant {
        match self.scenario.tenants {
            0 => Tenant::ANYONE,
            count => Tenant(self.dice.between(1, count.into()) as u32),
        }
    }

    pub(crate) fn attempt(&mut self, attempt: Attempt) {
        // The other attempts stand for copies that were held on their way.
        let request = attempt.txn.read_write_set.request;
        if attempt.number.is_multiple_of(2)
            && request.is_some_and(|it| self.clients.dates.contains_key(&it.id))
        {
            self.date(&attempt.txn);
        }
        if let Some(via) = self.any_open_sequencer() {
            let wait = if self.dice.percent(20) { Wait::Saved } else { Wait::Outcome };
            let timeout_us = self.dice.pick(&TIMEOUTS_US);
            let submit = |world: &mut World| world.submit(via, &attempt.txn, wait, timeout_us);
            // Some clients still have the address of a machine that has been replaced.
            let is_stale = self.replaced_running() > 0 && self.dice.percent(50);
            let stale = if is_stale { self.on_replaced(via, submit) } else { None };
            let submission_id = stale.unwrap_or_else(|| submit(self));
            self.clients.waiting.insert(submission_id, attempt);
        }
    }

    pub(crate) fn answered(&mut self, submission_id: SubmissionId, answer: Answer) {
        debug!("answers {submission_id:?}: {answer:?}");
        self.digest.update(&codec::encode(&(self.now, submission_id.0, format!("{answer:?}"))));
        self.tally.saw(Seen::AnswerChecked);
        if let Answer::Read(found) = &answer {
            self.sequencer_has_read(submission_id, found);
            self.audit.has_read(submission_id, found);
        } else {
            self.audit.answered(submission_id, answer.clone());
        }
        self.readers.seen = self.readers.seen.max(answer.position().unwrap_or_default().epoch);

        let Some(mut attempt) = self.clients.waiting.remove(&submission_id) else { return };
        attempt.number += 1;
        let remembered_us = self.scenario.settings.record_life().as_micros() as Micros;
        let dice = self.streams.numbered(Stream::Retries, 0);
        let (chance, delay_us) = match answer {
            Answer::Decided(..) | Answer::Read(_) => (10, dice.between(0, remembered_us * 2)),
            Answer::Saved(_) => (50, dice.spread(10, SECOND)),
            Answer::Refused(_) | Answer::Unknown | Answer::Forgotten => {
                (60, dice.spread(MS, 2 * SECOND))
            }
        };
        if attempt.number <= MAX_ATTEMPTS && dice.percent(chance) {
            self.after(delay_us, Event::Attempt(attempt.into()));
        }
    }
}

//! Gives callers the [mark](lockstep_model::history) of the newest epoch, and checks the one that a
//! call presents.
//!
//! A mark beyond the newest epoch has two explanations, which no clock can tell apart: this sequencer
//! lags, or the history has gone back. So the sequencer first waits a moment, and then has a read
//! ordered. Whatever a caller has seen was committed before that read, so a mark that is still
//! ahead of it is lost.
//!
//! A mark is checked when its call begins. Its caller may then get a greater one elsewhere, which is lost while the call
//! lasts. So no call gives a mark of a branch that has begun since it was checked. Nor does it give an answer without a
//! mark, whose loss would go unnoticed: a stream then ends, and a single call is *unknown*.
//!
//! Only the call that presents a lost mark is refused. Otherwise any token could stop the cluster.

use std::{
    sync::{
        RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{
    http::{HeaderMap, StatusCode},
    response::Response,
};
use lockstep_api::HISTORY_HEADER;
use lockstep_model::{
    Config, Epoch, Genesis,
    history::{Branches, Lineage, Mark, NoMark, Verdict},
    log::{Branch, EpochRecord},
    txn::{Draft, Op},
};
use lockstep_sequencer::{Answer, Wait};
use tokio::{sync::Mutex, time};
use tonic::Code;

use crate::{Frontend, access::guard::Denial, services::tokens::NODE};

/// A sequencer that is in touch trails the others by a hop or two.
const LAG_POLLS: u32 = 20;
const LAG_POLL_INTERVAL: Duration = Duration::from_millis(1);
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct History {
    /// `None` until the core runs.
    lineage: RwLock<Option<Lineage>>,
    /// Whether `lineage` lacks the older branches only until the configuration has arrived. It changes like `head`.
    is_partial: AtomicBool,
    /// The newest epoch. It passes a branch only while `lineage` is locked for writing.
    head: AtomicU64,
    /// The epoch of the present era's genesis.
    era_began: AtomicU64,
    /// How often the newest branch has changed. It grows only while `lineage` is locked for writing.
    branchings: AtomicU64,
    /// When the last such read was sent, and its epoch. Callers that wait together share one.
    ordered: Mutex<Option<(Instant, Option<Epoch>)>>,
    /// The calls that were refused as `history_changed`.
    pub(crate) refusals: AtomicU64,
}

/// A moment in a sequencer's life, as far as it takes to tell whether a branch has begun since.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Branchings(u64);

/// The core's end. It publishes before it hands out a turn's answers.
pub struct HistoryPublisher<'a> {
    history: &'a History,
    founding: u64,
    genesis: Genesis,
    head: Epoch,
    /// The newest branch and the version of the configuration that the lineage was made from.
    source: (Option<Branch>, Option<u32>),
    /// The branches that an earlier release stored apart from the configuration.
    pub remembered: Branches,
}

impl History {
    /// Begins at the genesis, whatever an earlier core had reached.
    pub fn publisher(&self, founding: u64, genesis: Genesis) -> HistoryPublisher<'_> {
        self.era_began.store(genesis.era.as_ref().map_or(0, |_| genesis.epoch.0), Relaxed);
        let publisher = HistoryPublisher {
            history: self,
            founding,
            genesis,
            head: Epoch(0),
            source: (None, None),
            remembered: Branches::default(),
        };
        publisher.replace(&[], None);
        publisher
    }

    pub(crate) fn head(&self) -> Epoch {
        Epoch(self.head.load(Relaxed))
    }

    fn read<T>(&self, read: impl FnOnce(&Lineage, Epoch) -> T) -> Option<T> {
        let lineage = self.lineage.read().unwrap();
        Some(read(lineage.as_ref()?, Epoch(self.head.load(Relaxed))))
    }

    /// Empty if no epoch is known.
    pub(crate) fn mark(&self) -> String {
        self.read(Lineage::mark).flatten().map(|mark| mark.to_string()).unwrap_or_default()
    }

    pub(crate) fn branchings(&self) -> Branchings {
        Branchings(self.branchings.load(Relaxed))
    }

    /// The mark for a call that was checked then, unless a branch has begun since.
    pub(crate) fn mark_since(&self, checked: Option<Branchings>) -> Result<String, Denial> {
        let mark = self.mark();
        self.check_unbranched(checked).map(|()| mark)
    }

    pub(crate) fn check_unbranched(&self, checked: Option<Branchings>) -> Result<(), Denial> {
        if checked.is_none_or(|it| it == self.branchings()) {
            return Ok(());
        }
        let message =
            "the history may have gone back during this call: make it again with your history mark";
        Err(Denial::unknown("no_answer", message.into()))
    }

    pub(crate) fn mark_at(&self, epoch: Epoch) -> Option<Mark> {
        self.read(|lineage, _| lineage.mark(epoch)).flatten()
    }

    /// The first epoch after this one that is of another branch, or is not known here yet.
    pub(crate) fn end_of_branch(&self, epoch: Epoch) -> Epoch {
        let end = |lineage: &Lineage, head: Epoch| {
            lineage.branches.iter().map(|it| it.epoch).find(|&it| it > epoch).unwrap_or(head.next())
        };
        self.read(end).unwrap_or_default()
    }

    /// See [`Lineage::is_dropped_by_format_17`].
    pub(crate) fn is_dropped_by_format_17(&self, mark: Mark) -> bool {
        let era_began = Epoch(self.era_began.load(Relaxed));
        self.read(|lineage, _| lineage.is_dropped_by_format_17(mark, era_began)) == Some(true)
    }

    /// Whether the history has the mark, or will once its newest branch has got that far.
    pub(crate) fn leads_to(&self, mark: Mark) -> bool {
        let fits = |lineage: &Lineage, head: Epoch| lineage.judge(mark, head.max(mark.epoch));
        self.read(fits) == Some(Verdict::Fits)
    }

    pub(crate) fn judge(&self, mark: Mark) -> Verdict {
        let judge = |lineage: &Lineage, head| match lineage.judge(mark, head) {
            Verdict::Forgotten if self.is_partial.load(Relaxed) => Verdict::Ahead,
            verdict => verdict,
        };
        self.read(judge).unwrap_or(Verdict::Ahead)
    }
}

impl HistoryPublisher<'_> {
    pub fn publish(&mut self, head: &EpochRecord, config: Option<&Config>) {
        self.publish_epoch(head.epoch, &head.branches, config);
    }

    /// `recent` ends with the epoch's branch.
    pub fn publish_epoch(&mut self, head: Epoch, recent: &[Branch], config: Option<&Config>) {
        // A store in every turn would take the cache line from the threads that read it.
        if std::mem::replace(&mut self.head, head) == head {
            return;
        }
        let source = (recent.last().copied(), config.map(|it| it.version));
        if std::mem::replace(&mut self.source, source) == source {
            self.history.head.store(head.0, Relaxed);
            return;
        }
        self.replace(recent, config);
    }

    fn replace(&self, recent: &[Branch], config: Option<&Config>) {
        let branches = match config {
            Some(config) => config.branches_with(recent, &self.genesis).after(&self.remembered),
            None => recent.iter().copied().collect(),
        };
        let mut shared = self.history.lineage.write().unwrap();
        if shared.as_ref().and_then(|it| it.branches.last()) != branches.last() {
            self.history.branchings.fetch_add(1, Relaxed);
        }
        *shared = Some(Lineage { founding: self.founding, parent: self.genesis.parent, branches });
        self.history.is_partial.store(config.is_none(), Relaxed);
        self.history.head.store(self.head.0, Relaxed);
    }
}

/// The mark that a call presents, if any.
pub fn presented(headers: &HeaderMap) -> Result<Option<Mark>, Denial> {
    let invalid = |why: &dyn std::fmt::Display| {
        Denial::invalid(StatusCode::BAD_REQUEST, format!("the header `{HISTORY_HEADER}`: {why}"))
    };
    let mut values = headers.get_all(HISTORY_HEADER).into_iter();
    match (values.next().filter(|value| !value.is_empty()), values.next()) {
        (_, Some(_)) => Err(invalid(&"send only one, the greatest")),
        (None, None) => Ok(None),
        (Some(value), None) => {
            let mark = value.to_str().map_or(Err(NoMark), str::parse);
            mark.map(Some).map_err(|error| invalid(&error))
        }
    }
}

/// Such a response gets no mark, since there the header says that the history has changed.
pub fn has_grpc_error(response: &Response) -> bool {
    response.headers().contains_key(tonic::Status::GRPC_STATUS)
}

/// Gives the caller a mark, unless that is empty.
pub fn tell(response: &mut Response, mark: String) {
    if !mark.is_empty() {
        response.headers_mut().insert(HISTORY_HEADER, mark.try_into().expect("it is plain text"));
    }
}

impl Frontend {
    /// Empty unless this is a sequencer that knows the present time.
    pub(crate) fn present_mark(&self) -> String {
        self.log_clock
            .present_millis(Instant::now())
            .map(|_| self.history.mark())
            .unwrap_or_default()
    }

    /// Lets a call go on, unless it presents a mark that this node's history does not have. Gives the moment for
    /// [`History::mark_since`].
    pub(crate) async fn check_history(&self, mark: Mark) -> Result<Branchings, Denial> {
        loop {
            let checked = self.history.branchings();
            if self.is_sequencer() {
                self.check_mark(mark).await?;
            } else if !self.history.leads_to(mark) {
                // Only a sequencer can tell whether the history has gone back.
                return Err(Denial::waiting(
                    "this replica lacks the history that this client has seen",
                ));
            }
            if checked == self.history.branchings() {
                return Ok(checked);
            }
        }
    }

    /// Gives [`Verdict::Fits`] or [`Verdict::Forgotten`].
    pub(crate) async fn check_mark(&self, mark: Mark) -> Result<Verdict, Denial> {
        let verdict = match self.history.judge(mark) {
            Verdict::Ahead => Box::pin(self.judge_mark_ahead(mark)).await,
            verdict => verdict,
        };
        match verdict {
            Verdict::Fits | Verdict::Forgotten => Ok(verdict),
            Verdict::Ahead => Err(Denial {
                http: StatusCode::SERVICE_UNAVAILABLE,
                grpc: Code::Unavailable,
                code: "not_serving",
                message: "this sequencer has not reached the epoch that this client has seen: try \
                          again, or try another sequencer"
                    .into(),
            }),
            Verdict::Changed => {
                self.history.refusals.fetch_add(1, Relaxed);
                Err(Denial {
                    http: StatusCode::PRECONDITION_FAILED,
                    grpc: Code::FailedPrecondition,
                    code: "history_changed",
                    message: format!(
                        "the cluster no longer has the history that this client saw, up to epoch {}: \
                         it was restored or rebuilt, and acknowledged writes may be gone. Check your \
                         recent writes with a new client",
                        mark.epoch
                    ),
                })
            }
        }
    }

    pub(crate) async fn judge_mark_ahead(&self, mark: Mark) -> Verdict {
        let called = Instant::now();
        if self.log_clock.present_millis(called).is_none() {
            return Verdict::Ahead;
        }
        for _ in 0..LAG_POLLS {
            time::sleep(LAG_POLL_INTERVAL).await;
            match self.history.judge(mark) {
                Verdict::Ahead => {}
                verdict => return verdict,
            }
        }
        match time::timeout(ORDERING_TIMEOUT, self.epoch_ordered_after(called)).await {
            Ok(Some(epoch)) if epoch < mark.epoch => Verdict::Changed,
            _ => self.history.judge(mark),
        }
    }

    /// The epoch of a transaction that was sent after `called`.
    pub(crate) async fn epoch_ordered_after(&self, called: Instant) -> Option<Epoch> {
        let mut ordered = self.history.ordered.lock().await;
        if ordered.is_none_or(|(sent, _)| sent <= called) {
            let draft = Draft { id: None, accesses: Vec::new(), op: Op::ListModules };
            let txn = draft.seal(0).expect("it is within every limit");
            let (sent, read) = (
                Instant::now(),
                self.submission(&txn, Wait::Saved, ORDERING_TIMEOUT, NODE).routine(),
            );
            let epoch = match self.submit_one(read, None).await {
                Answer::Saved(position) | Answer::Decided(position, _) => Some(position.epoch),
                _ => None,
            };
            *ordered = Some((sent, epoch));
        }
        ordered.and_then(|(_, epoch)| epoch)
    }
}

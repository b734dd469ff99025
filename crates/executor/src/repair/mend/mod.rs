//! Mending a damaged store with the rows that the siblings can read.
//!
//! A state transfer needs a sibling whose whole store is sound. With a little damage on each of the three there is
//! none, though every row has two sound copies. So a replica that finds damage stops, keeps its store, and tries to
//! make its own checkpoint whole again:
//!
//! 1. It [surveys](survey) the store, for the *holes* in which rows may be missing.
//! 2. It asks both siblings for their stored rows within the holes. A replica always answers that, even if it is
//!    damaged itself, far behind, or halfway through a state transfer.
//! 3. Those rows are of other checkpoints, so an [attempt] chooses among them until the hashes add up.
//!
//! That fails if the siblings have written a lost row since, or have not stored it yet. They can then get further than this
//! replica, so it looks for a donor too, and goes on making attempts until it has an offer.
//!
//! Invariant: a damaged store is changed only to make it add up to its checkpoint's hash, or to make way for a donor's.

mod attempt;
mod lending;
mod survey;

use std::sync::Arc;

pub use attempt::{Attempt, Progress};
pub use lending::Lending;
use lockstep_model::{
    NodeId, Pull, Time,
    message::{Rows, Sibling},
    store::{Fault, View},
};
pub use survey::Survey;

use crate::{context::Context, job::Work};

pub struct Mending {
    /// With the time at which it ended.
    survey: Option<(Arc<Survey>, Time)>,
    step: Step,
    /// Why the store has not been mended.
    obstacle: Option<String>,
}

enum Step {
    AtDisk,
    Asking { attempt: Box<Attempt>, request: u64, pull: Pull, since: Time },
    Resting { until: Time },
    Hopeless,
}

impl Mending {
    pub fn begin(context: &mut Context) -> Mending {
        context.start(Work::Survey);
        Mending { survey: None, step: Step::AtDisk, obstacle: None }
    }

    pub fn note(&self) -> String {
        match &self.obstacle {
            None => "ALARM: its store is damaged: mending it".into(),
            Some(why) => format!("ALARM: its store is damaged, and {why}: looking for a donor"),
        }
    }

    /// The rows that it can give a sibling, once it knows them.
    pub fn readable_rows(&self) -> Option<Arc<dyn View>> {
        self.survey.as_ref().map(|(survey, _)| survey.clone() as _)
    }

    /// A state transfer is quicker than an attempt on large holes.
    pub fn wants_donor(&self, context: &Context) -> bool {
        let is_slow = |ended| context.now - ended > 2 * context.tuning.pull.donor_timeout;
        self.obstacle.is_some() || self.survey.as_ref().is_some_and(|(_, ended)| is_slow(*ended))
    }

    /// Whether a state transfer may begin from this store. It may not unless the damage has been located.
    pub fn can_be_overwritten(&self) -> bool {
        self.survey.as_ref().is_some_and(|(survey, _)| survey.has_found_damage)
    }

    pub fn surveyed(&mut self, survey: Result<Arc<Survey>, Fault>, context: &Context) {
        (self.step, self.obstacle) = match survey.as_deref() {
            Err(fault) => (Step::Hopeless, Some(format!("cannot be read ({fault})"))),
            Ok(Survey { goal: Err(why), .. }) => (Step::Hopeless, Some(why.clone())),
            Ok(Survey { has_found_damage: true, .. }) => {
                (Step::Resting { until: context.now }, None)
            }
            // The fault may have been in memory, or may come again. So the store is used only if there is no other.
            Ok(_) => (Step::rest(context), Some("the damage cannot be located".into())),
        };
        self.survey = survey.ok().map(|survey| (survey, context.now));
    }

    /// Says whether the store is whole again.
    pub fn attempted(&mut self, progress: Progress, context: &mut Context) -> bool {
        match progress {
            Progress::Mended => return true,
            Progress::Unfinished(attempt) => self.go_on(attempt, context),
            Progress::Failed(why) => {
                (self.step, self.obstacle) = (Step::rest(context), Some(why.into()))
            }
        }
        false
    }

    pub fn receive(&mut self, from: NodeId, rows: Rows, context: &Context) {
        if let Step::Asking { attempt, request, .. } = &mut self.step
            && let Some(sibling) = context.siblings().iter().position(|&it| it == from)
            && rows.request == *request
        {
            attempt.replies[sibling] = Some(rows);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let now = context.now;
        match &mut self.step {
            Step::Resting { until } if now < *until => context.wake_by(*until),
            Step::Resting { .. } => {
                let (survey, _) = self.survey.clone().expect("it rests only after the survey");
                // Nothing runs meanwhile, so most of the memory is free.
                let max_bytes = context.settings.memory.budget_bytes / 2;
                self.go_on(Box::new(Attempt::new(survey, max_bytes)), context);
            }
            Step::Asking { attempt, request, pull, since } => {
                if now - *since > context.tuning.pull.donor_timeout {
                    attempt.is_silent = attempt.replies.each_ref().map(Option::is_none);
                }
                let is_awaited =
                    |at: &usize| attempt.replies[*at].is_none() && !attempt.is_silent[*at];
                let awaited = Vec::from_iter((0..2).filter(is_awaited));
                if awaited.is_empty() {
                    let Step::Asking { attempt, .. } =
                        std::mem::replace(&mut self.step, Step::AtDisk)
                    else {
                        unreachable!("just matched")
                    };
                    return context.start(Work::Mend(attempt));
                }
                if pull.poll(now, &context.tuning.pull.state).is_some() {
                    for sibling in awaited {
                        let keys = attempt.wanted().expect("it asks only while rows are wanted");
                        let want = Sibling::WantRows { request: *request, keys };
                        context.send(context.siblings()[sibling], want);
                    }
                }
                context.wake_by(pull.due());
            }
            Step::AtDisk | Step::Hopeless => {}
        }
    }

    fn go_on(&mut self, attempt: Box<Attempt>, context: &mut Context) {
        self.step = if attempt.wanted().is_some() {
            context.wake_by(context.now);
            let (request, since) = (context.random.u64(..), context.now);
            Step::Asking { attempt, request, pull: Pull::AT_ONCE, since }
        } else {
            context.start(Work::Mend(attempt));
            Step::AtDisk
        };
    }
}

impl Step {
    fn rest(context: &Context) -> Step {
        Step::Resting { until: context.now + context.tuning.pull.donor_timeout }
    }
}

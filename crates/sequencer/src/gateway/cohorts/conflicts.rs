//! Finds the tags on which calls undo each other.
//!
//! A stale run does not say whose write undid it. So each tag that the call writes gets a point, and the one
//! that all such calls share soon has the most. A call that ends without a cohort takes a point away. So racing stays
//! the way for buyers of one listing, most of whom end in their first or second run.
//!
//! A cohort earns a point for each call that commits with keys that were found, since those would have undone each
//! other, and costs two. So cohorts end when they do no good. While they do, their gateway tells all the others. One that
//! gets few calls would not find out by itself, and each of those would undo a whole cohort.
//!
//! Each tenant has scores of its own, and no tenant's calls can make another's wait for a cohort.

use std::collections::BTreeMap;

use lockstep_model::{Tenant, Time};

use super::Subject;
use crate::{
    contention::{MAX_NARROW_KEYS, TagUse},
    context::Context,
    gateway::Submission,
};

/// A tag with this score is *contended*.
const CONTENDED_AT: u8 = 4;
const MAX_SCORE: u8 = 16;
const COST_OF_COHORT: i8 = 2;
const MAX_TAGS_PER_TENANT: usize = 1024;

/// By the tag's fingerprint: its score, and until when that is remembered.
#[derive(Default)]
pub struct Conflicts(BTreeMap<Tenant, BTreeMap<u64, (u8, Time)>>);

fn written(tags: &[TagUse]) -> impl Iterator<Item = &TagUse> {
    tags.iter().filter(|it| it.writes && !it.is_deposit).take(MAX_NARROW_KEYS)
}

impl Conflicts {
    /// The most contended of the written tags. A tie goes to one with a prefix, which overlaps the most.
    #[inline]
    pub fn subject_of(&self, tenant: Tenant, tags: &[TagUse]) -> Option<Subject> {
        let scores = self.0.get(&tenant)?;
        let scored = written(tags)
            .filter_map(|it| Some((scores.get(&it.fingerprint)?.0, it.has_prefix, it.fingerprint)));
        let (score, _, tag) = scored.max()?;
        (score >= CONTENDED_AT).then_some(Subject { tenant, tag })
    }

    /// For a call that was in no cohort.
    pub fn note_undone(&mut self, submission: &Submission, context: &Context) {
        self.add_to_all(submission, 1, context);
    }

    /// Likewise.
    pub fn note_decided(&mut self, submission: &Submission, context: &Context) {
        self.add_to_all(submission, -1, context);
    }

    /// Returns whether the cohort has done good.
    pub fn note_cohort_ended(
        &mut self,
        subject: Subject,
        commits: usize,
        context: &Context,
    ) -> bool {
        let points = commits.min(MAX_SCORE.into()) as i8 - COST_OF_COHORT;
        self.add(subject, points, context);
        points > 0
    }

    pub fn note_announced(&mut self, subject: Subject, context: &Context) {
        self.add(subject, MAX_SCORE as i8, context);
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, scores| {
            scores.retain(|_, &mut (_, until)| now < until);
            !scores.is_empty()
        });
    }

    fn add_to_all(&mut self, submission: &Submission, points: i8, context: &Context) {
        for used in written(&submission.tags) {
            let subject = Subject { tenant: submission.caller.tenant, tag: used.fingerprint };
            self.add(subject, points, context);
        }
    }

    fn add(&mut self, Subject { tenant, tag }: Subject, points: i8, context: &Context) {
        let old = self.0.get(&tenant).and_then(|scores| scores.get(&tag)).map(|it| it.0);
        if old.is_none() && points <= 0 {
            return;
        }
        let score = old.unwrap_or(0).saturating_add_signed(points).min(MAX_SCORE);
        let scores = self.0.entry(tenant).or_default();
        if score == 0 {
            scores.remove(&tag);
            return;
        }
        // The tag that many calls share comes back at once, and those of single players do not.
        if old.is_none() && scores.len() >= MAX_TAGS_PER_TENANT {
            scores.retain(|_, it| it.0 >= CONTENDED_AT);
        }
        if old.is_some() || scores.len() < MAX_TAGS_PER_TENANT {
            scores.insert(
                tag,
                (score, context.now + context.tuning.sequencer.admission.traffic_memory),
            );
        }
    }
}

//! A fetched store is *unproven* until its rows have been found to add up to its checkpoint's hash.
//!
//! Until then it may share a wrong row with its donor, and two such replicas must not count as two. So a replica on
//! *probation* serves, but does not donate, tells its siblings no hash, wins no dispute, and lets no watermark rest on
//! its checkpoints. A mark in the store says so across restarts.
//!
//! The proof is a [sweep](crate::repair::scrub::Sweep) in short steps. Each reads the checkpoint that is stored by then, so
//! no snapshot keeps room on the disk.

use std::sync::Arc;

use lockstep_model::{
    Change, Event, HashKey, NodeId, Settings, Time, Zone,
    store::{Fault, StateStore, View, writes_of},
};

use crate::{
    context::Context,
    job::Work,
    repair::scrub::{Finding, Sweep},
    state::layout,
};

/// A step reads about as much as this many pieces hold.
const PIECES_PER_STEP: usize = 64;

/// What a store says of where it came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    /// With the donor's zone.
    Unproven(Zone),
    /// It does not add up, and is never executed on again.
    Refuted,
}

pub struct Probation {
    donor: NodeId,
    /// `None` while a job has it.
    next: Option<Proving>,
    percent: usize,
    /// When the step under way began, or when the next is due.
    due: Time,
}

/// The job of one step.
pub struct Proving {
    sweep: Sweep,
    /// Kept for as long as the sweep must not change its view.
    view: Option<Arc<dyn View>>,
    max_bytes: usize,
}

pub enum Verdict {
    Unfinished(Proving),
    Proven,
    Refuted(String),
}

impl Mark {
    pub fn read(store: &dyn View) -> Result<Option<Mark>, Fault> {
        let zone = |value: &[u8]| Zone::ALL.into_iter().find(|zone| value == [zone.0]);
        Ok(store.get(layout::MARK)?.map(|it| zone(&it).map_or(Mark::Refuted, Mark::Unproven)))
    }

    pub fn entry(self) -> Change {
        let value = if let Mark::Unproven(zone) = &self { &[zone.0][..] } else { &[] };
        (layout::MARK.into(), Some(value.into()))
    }
}

impl Probation {
    pub fn new(donor: Zone, context: &Context) -> Probation {
        let (donor, next) =
            (NodeId::Replica(context.partition, donor), Proving::first(&context.settings));
        Probation { donor, next: Some(next), percent: 0, due: context.now }
    }

    pub fn donor(&self) -> NodeId {
        self.donor
    }

    pub fn note(&self) -> String {
        format!("checking the state that it has fetched: {}% done", self.percent)
    }

    /// Unless the partition is waiting for the proof, each step is followed by a rest of its own length.
    pub fn start_job(&mut self, is_awaited: bool, context: &mut Context) {
        if let Some(next) = self.next.take_if(|_| is_awaited || context.now >= self.due) {
            self.due = context.now;
            context.start(Work::Prove(next));
        } else if self.next.is_some() {
            context.wake_by(self.due);
        }
    }

    pub fn go_on(&mut self, next: Proving, now: Time) {
        (self.percent, self.due) = (next.sweep.percent(), now + (now - self.due));
        self.next = Some(next);
    }
}

impl Proving {
    pub fn first(settings: &Settings) -> Proving {
        let max_bytes = PIECES_PER_STEP * settings.fetch_chunk_bytes;
        Proving { sweep: Sweep::default(), view: None, max_bytes }
    }

    pub fn run(
        mut self,
        store: &Arc<dyn StateStore>,
        hash_key: &HashKey,
    ) -> Result<Verdict, Fault> {
        let view = self.view.take().unwrap_or_else(|| store.clone().snapshot());
        let (mark, verdict) = match self.sweep.step(&*view, hash_key, self.max_bytes)? {
            Finding::Unfinished | Finding::Mixture => {
                let view = self.sweep.needs_same_view().then_some(view);
                return Ok(Verdict::Unfinished(Proving { view, ..self }));
            }
            Finding::AddsUp => ((layout::MARK.into(), None), Verdict::Proven),
            Finding::Differs(how) => (Mark::Refuted.entry(), Verdict::Refuted(how)),
        };
        drop(view);
        store.commit(&mut writes_of(&[mark])).map(|()| verdict)
    }
}

impl Verdict {
    /// Says whether it is.
    pub fn report_if_refuted(&self, donor: NodeId, context: &mut Context) -> bool {
        let Verdict::Refuted(how) = self else { return false };
        tracing::error!("in the state from {donor}, {how}: trying again");
        context.counters.count(Event::HashesDiffered);
        context.counters.count(Event::TransferDiffered);
        true
    }
}

//! The donor's side of a state transfer.
//!
//! A recipient needs one consistent state, while the donor goes on executing. So the donor takes a
//! fresh checkpoint for each session, and serves all of the session's requests from a snapshot of
//! that checkpoint. A request names its checkpoint with a ticket, so rows of two checkpoints are
//! never mixed. The donor never resends: the recipient asks again for whatever is lost.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{Blob, Digest, Event, NodeId, Time, message::Sibling, store::View};

use super::{
    Donation,
    state_transfer::{STREAMS, ticket_for},
};
use crate::{context::Context, job::Work};

#[derive(Default)]
pub struct Donor {
    sessions: BTreeMap<NodeId, Session>,
    scans: usize,
}

struct Session {
    id: u64,
    heard: Time,
    stage: Stage,
    served: bool,
}

enum Stage {
    Asked,
    Checkpointing,
    Offered { summary: Bytes, view: Arc<dyn View>, ticket: u64 },
}

impl Donor {
    pub fn want_state(&mut self, from: NodeId, id: u64, context: &mut Context) {
        match self.sessions.get_mut(&from).filter(|session| session.id == id) {
            Some(Session { stage: Stage::Offered { summary, .. }, heard, .. }) => {
                *heard = context.now;
                context.send(from, Sibling::Offer { session: id, summary: summary.clone() });
            }
            Some(session) => session.heard = context.now,
            None => {
                _ = self.sessions.insert(
                    from,
                    Session { id, heard: context.now, stage: Stage::Asked, served: false },
                )
            }
        }
    }

    /// Whether `node` has lately asked for rows in a session other than `id`.
    pub fn has_served_before(&self, node: NodeId, id: u64) -> bool {
        self.sessions.get(&node).is_some_and(|session| session.id != id && session.served)
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.sessions.values().any(|session| matches!(session.stage, Stage::Asked))
    }

    /// Notes that a checkpoint is being taken, and returns whether anyone is waiting for it.
    pub fn checkpointing(&mut self) -> bool {
        let asked = self.sessions.values_mut().filter(|s| matches!(s.stage, Stage::Asked));
        asked.map(|session| session.stage = Stage::Checkpointing).count() > 0
    }

    pub fn offer(&mut self, summary: Bytes, view: Arc<dyn View>, context: &mut Context) {
        for (&node, session) in &mut self.sessions {
            if matches!(session.stage, Stage::Checkpointing) {
                session.stage = Stage::Offered {
                    summary: summary.clone(),
                    view: view.clone(),
                    ticket: ticket_for(&summary),
                };
                context
                    .send(node, Sibling::Offer { session: session.id, summary: summary.clone() });
                context.counters.count(Event::Donated);
            }
        }
    }

    pub fn want_rows(
        &mut self,
        to: NodeId,
        ticket: u64,
        range: Range<Blob>,
        have: Vec<Digest>,
        context: &mut Context,
    ) {
        let Some(session) = self.sessions.get_mut(&to) else { return };
        let Stage::Offered { view, ticket: offered, .. } = &session.stage else { return };
        if *offered != ticket {
            return;
        }
        (session.heard, session.served) = (context.now, true);
        if self.scans < 2 * STREAMS {
            self.scans += 1;
            let (view, chunk_bytes) = (view.clone(), context.settings.fetch_chunk_bytes);
            context.start(Work::Donate(Donation { to, ticket, view, range, have, chunk_bytes }));
        }
    }

    pub fn scanned(&mut self) {
        self.scans -= 1;
    }

    pub fn forget_abandoned(&mut self, context: &Context) {
        let (now, timeout) = (context.now, context.tuning.executor.donor_session_timeout);
        self.sessions.retain(|_, session| now - session.heard < timeout);
    }
}

//! The donor's side of a state transfer.
//!
//! A recipient needs one consistent state, while the donor goes on executing. So the donor takes a
//! fresh checkpoint for each session, and serves all of the session's requests from a snapshot of
//! that checkpoint. A request names its checkpoint with a ticket, so rows of two checkpoints are
//! never mixed. The donor never resends: the recipient asks again for whatever is lost.
//!
//! A recipient gives up its own checkpoint for the one that is offered. So the donor first reads its whole store, and
//! makes no offer if that is damaged.
//!
//! The recipient may later move on to a newer checkpoint, which begins another *round*. For that,
//! the donor remembers which keys it writes. If they pass their share of memory it forgets them all,
//! and the recipient has to compare the two stores again.
//!
//! A snapshot keeps compaction from freeing room. When writers need that, the donor gives it up, and serves the rest of
//! the round from its store as it is. Such a round cannot be the last, and the next refreshes whatever was written during it.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Blob, Digest, Event, NodeId, Time,
    message::{Rows, Sibling, Watermark},
    store::View,
};

use super::{
    Donation, KeyRun, Selection,
    changed_keys::ChangedKeys,
    state_transfer::{STREAMS, ticket_for},
};
use crate::{checkpoint::Label, context::Context, job::Work};

/// Some round must keep its snapshot to the end. Those that only refresh get shorter, so after this many it is a short one.
const MAX_REFRESHES_GIVEN_UP: u32 = 8;

#[derive(Default)]
pub struct Donor {
    sessions: BTreeMap<NodeId, Session>,
    /// The requests that jobs are working on.
    scans: Vec<(NodeId, u64)>,
    is_checking: bool,
    is_opening_stored: bool,
    /// Whether rounds should end soon, since their snapshots take the disk's room.
    pub is_hurried: bool,
    /// When the store was last found to be sound.
    checked_at: Option<Time>,
}

struct Session {
    id: u64,
    heard: Time,
    stage: Stage,
    served: bool,
    /// The ticket and the number of the round before this one.
    previous: Option<(u64, u32)>,
    /// The keys written since the last offer, unless those are too many.
    written: Option<ChangedKeys>,
    /// How many rounds that only refreshed have given up their snapshots.
    refreshes_given_up: u32,
}

enum Stage {
    Unchecked,
    Asked,
    Checkpointing,
    Offered(Offered),
}

struct Offered {
    summary: Bytes,
    watermark: Watermark,
    /// Until it is given up.
    view: Option<Arc<dyn View>>,
    /// Whether the round has asked for more than the changed keys.
    has_copied: bool,
    ticket: u64,
    /// The keys written between the round before and this one, if they are known.
    changed: Option<ChangedKeys>,
}

impl Session {
    fn offered(&self, ticket: u64) -> Option<&Offered> {
        match &self.stage {
            Stage::Offered(offered) if offered.ticket == ticket => Some(offered),
            _ => None,
        }
    }

    fn awaits_checkpoint(&self) -> bool {
        matches!(self.stage, Stage::Asked | Stage::Checkpointing)
    }

    fn round(&self) -> u32 {
        self.previous.map_or(0, |(_, round)| round + 1)
    }

    /// The message that offers this round's checkpoint, once that is stored.
    fn offer(&self) -> Option<Sibling> {
        let Stage::Offered(Offered { summary, changed, .. }) = &self.stage else { return None };
        let (summary, knows_changes) = (summary.clone(), changed.is_some());
        Some(match self.previous {
            None => Sibling::Offer { session: self.id, summary },
            Some((ticket, round)) => Sibling::Newer { ticket, round, summary, knows_changes },
        })
    }
}

impl Donor {
    pub fn want_state(&mut self, from: NodeId, id: u64, context: &mut Context) {
        let heard = context.now;
        if let Some(session) = self.sessions.get_mut(&from).filter(|session| session.id == id) {
            session.heard = heard;
            session.offer().into_iter().for_each(|offer| context.send(from, offer));
        } else {
            let lifetime = context.tuning.pull.donor_search_lifetime;
            let is_checked = self.checked_at.is_some_and(|it| heard - it < lifetime);
            if !is_checked && !std::mem::replace(&mut self.is_checking, true) {
                context.start(Work::CheckStore);
            }
            let (stage, served) = (if is_checked { Stage::Asked } else { Stage::Unchecked }, false);
            self.sessions.insert(
                from,
                Session {
                    id,
                    heard,
                    stage,
                    served,
                    previous: None,
                    written: None,
                    refreshes_given_up: 0,
                },
            );
        }
    }

    pub fn store_checked(&mut self, now: Time) {
        (self.is_checking, self.checked_at) = (false, Some(now));
        let waiting = self.sessions.values_mut().filter(|it| matches!(it.stage, Stage::Unchecked));
        waiting.for_each(|session| session.stage = Stage::Asked);
    }

    pub fn want_newer(&mut self, from: NodeId, ticket: u64, round: u32, context: &mut Context) {
        let Some(session) = self.sessions.get_mut(&from) else { return };
        if session.round() == round
            && let Some(offered) = session.offered(ticket)
        {
            session.refreshes_given_up += u32::from(offered.view.is_none() && !offered.has_copied);
            (session.stage, session.previous) = (Stage::Asked, Some((ticket, round)));
        }
        if session.previous == Some((ticket, round)) {
            session.heard = context.now;
            context.send(from, session.offer().unwrap_or(Sibling::Preparing));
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

    /// Whether [`Donor::stored`] must be given the keys of the next checkpoint.
    pub fn needs_keys(&self) -> bool {
        self.sessions.values().any(|session| session.written.is_some())
    }

    /// Notes what a checkpoint has written. Call it before that checkpoint is offered.
    pub fn stored(&mut self, keys: Option<Arc<KeyRun>>, context: &Context) {
        let share = context.settings.memory.changed_key_bytes;
        for Session { written, stage, .. } in self.sessions.values_mut() {
            let Some(changed) = written else { continue };
            changed.add(keys.clone().expect("the checkpoint began after the offer"));
            if changed.bytes() > share && !matches!(stage, Stage::Checkpointing) {
                *written = None;
            }
        }
    }

    pub fn offer(
        &mut self,
        (summary, view): (Bytes, Arc<dyn View>),
        watermark: &Watermark,
        context: &mut Context,
    ) {
        for (&node, session) in &mut self.sessions {
            if matches!(session.stage, Stage::Checkpointing) {
                session.stage = Stage::Offered(Offered {
                    summary: summary.clone(),
                    watermark: watermark.clone(),
                    view: Some(view.clone()),
                    has_copied: false,
                    ticket: ticket_for(&summary),
                    changed: session.written.replace(ChangedKeys::default()),
                });
                context.send(node, session.offer().expect("just offered"));
                context.counters.count(Event::Donated);
            }
        }
    }

    /// For a donor whose next checkpoint does not fit on its disk. The stored one must do.
    pub fn open_stored(&mut self, context: &mut Context) {
        if !self.is_opening_stored && self.sessions.values().any(Session::awaits_checkpoint) {
            self.is_opening_stored = true;
            context.start(Work::OpenStored);
        }
    }

    pub fn offer_stored(&mut self, label: Bytes, view: Arc<dyn View>, context: &mut Context) {
        self.is_opening_stored = false;
        let Ok(Label { watermark, .. }) = Label::decode(&label) else {
            return self.sessions.retain(|_, it| !it.awaits_checkpoint());
        };
        for session in self.sessions.values_mut().filter(|it| it.awaits_checkpoint()) {
            // The checkpoint under way may not list its keys.
            (session.stage, session.written) = (Stage::Checkpointing, None);
        }
        let nodes = self.sessions.iter().filter(|it| it.1.awaits_checkpoint()).map(|it| *it.0);
        let nodes = Vec::from_iter(nodes);
        self.offer((label, view), &watermark, context);
        for node in nodes {
            self.sessions.entry(node).and_modify(|it| it.written = None);
        }
    }

    /// `gone` covers the inputs that neither their senders nor this replica's archive keep.
    pub fn want_rows(
        &mut self,
        (to, ticket, request): (NodeId, u64, u64),
        (range, have): (Range<Blob>, Option<Vec<Digest>>),
        gone: &Watermark,
        context: &mut Context,
    ) {
        let Some(session) = self.sessions.get_mut(&to) else { return };
        let Some(Offered { view, watermark, changed, .. }) = session.offered(ticket) else {
            return;
        };
        let copies = have.is_some();
        let selection = have.map(Selection::AllBut).or(changed.clone().map(Selection::Changed));
        if let Some(selection) = selection
            && self.scans.len() < 2 * STREAMS
            && !self.scans.contains(&(to, request))
        {
            self.scans.push((to, request));
            let half_share = context.settings.memory.changed_key_bytes / 2;
            let reply = Rows {
                request,
                until: range.end.clone(),
                rows: Vec::new(),
                kept: Vec::new(),
                is_outdated: !watermark.includes(gone),
                has_many_changes: self.is_hurried
                    || session.written.as_ref().is_some_and(|it| it.bytes() > half_share),
            };
            let (view, chunk_bytes) = (view.clone(), context.settings.fetch_chunk_bytes);
            context.start(Work::Donate(Donation {
                to,
                view,
                range,
                selection,
                chunk_bytes,
                reply,
            }));
        }
        (session.heard, session.served) = (context.now, true);
        if let Stage::Offered(offered) = &mut session.stage {
            offered.has_copied |= copies;
        }
    }

    /// Gives up the snapshots that a later round can make up for. One that has lost track of its keys might do so each time.
    pub fn give_way(&mut self) {
        for session in self.sessions.values_mut() {
            if let Stage::Offered(offered) = &mut session.stage
                && session.written.is_some()
                && (session.previous.is_none() || offered.changed.is_some())
                && session.refreshes_given_up < MAX_REFRESHES_GIVEN_UP
            {
                offered.view = None;
            }
        }
    }

    pub fn remind(
        &mut self,
        (from, ticket, request): (NodeId, u64, u64),
        attempt: u32,
        context: &mut Context,
    ) {
        if let Some(session) =
            self.sessions.get_mut(&from).filter(|it| it.offered(ticket).is_some())
        {
            session.heard = context.now;
            if !self.scans.contains(&(from, request)) {
                context.send(from, Sibling::NotPending { request, attempt });
            }
        }
    }

    pub fn scanned(&mut self, to: NodeId, rows: Rows, are_later: bool, context: &mut Context) {
        self.scans.retain(|&scan| scan != (to, rows.request));
        context.send(to, if are_later { Sibling::LaterRows(rows) } else { Sibling::Rows(rows) });
    }

    pub fn forget_abandoned(&mut self, context: &Context) {
        let (now, timeout) = (context.now, context.tuning.executor.donor_session_timeout);
        self.sessions.retain(|_, session| now - session.heard < timeout);
    }
}

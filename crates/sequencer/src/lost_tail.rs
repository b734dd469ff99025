//! Takes the end of a lane's log back from the lane's [deputies](crate::deputy).
//!
//! Damage can take a committed entry from every member at once. None of them may lead then, so none can catch up.
//!
//! Invariant: the log only skips to the truncation point, or is extended by entries whose hashes lead from its end to
//! the cut of a committed epoch.

use std::time::Duration;

use lockstep_consensus::Group;
use lockstep_model::{
    NodeId, Time, codec,
    log::Part,
    message::{Order, WantParts},
    store::{Entry, EntryId},
};

use crate::{
    assemble::{Held, follow_back},
    context::Context,
    epochs::Chain,
};

/// A member that has the entries is usually elected sooner than this, even if it was paused or restarting.
const PATIENCE: Duration = Duration::from_secs(5);
const ASK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LostTail {
    /// `None` unless the member lacks entries, and has no leader.
    ask_at: Option<Time>,
    asked: usize,
    /// The cut that is being fetched. It stays, since a lane that is only cut off from this member goes on.
    goal: Option<EntryId>,
    parts: Held,
}

impl LostTail {
    /// Takes whole entries of this lane.
    pub fn receive(&mut self, parts: &[Part]) {
        let wanted = parts.iter().filter(|it| self.goal.is_some_and(|to| it.id.index <= to.index));
        self.parts.extend(wanted.map(|it| ((it.id.index, it.id.hash), it.clone())));
    }

    pub fn poll(&mut self, group: &mut Group, chain: &Chain, context: &mut Context) {
        let (lane, topology, end) = (context.lane, context.topology, group.log().last());
        let [base, cut] = [chain.oldest(), chain.head()].map(|it| it.cuts[lane.index()].entry);
        if !group.may_extend_to(cut) || topology.lanes == 1 {
            return *self = LostTail::default();
        }
        if !context.is_due(*self.ask_at.get_or_insert(context.now + PATIENCE)) {
            return;
        }
        context.wake_by(*self.ask_at.insert(context.now + ASK_INTERVAL));
        // The deputies drop what the truncation point has passed.
        if group.may_extend_to(base) {
            (self.goal, self.parts) = Default::default();
            return group.skip_to(base, context);
        }
        let goal = *self.goal.get_or_insert(cut);
        if let Err(first) = follow_back(&self.parts, |it| it.previous, goal, end.index) {
            let members = Vec::from_iter(topology.deputy_members(lane));
            // What a deputy reads of an entry is all of it.
            if let to @ NodeId::Sequencer(reader, _) = members[self.asked % members.len()] {
                let wanted = WantParts { lane, reader, first, last: goal.index };
                context.send(to, Order::WantParts(wanted));
            }
            self.asked += 1;
        } else {
            let parts = std::mem::take(self).parts;
            if let Some(entries) = rebuild(parts, end, goal).filter(|_| group.may_extend_to(goal)) {
                group.extend(entries, context);
            }
        }
    }
}

/// `None` unless the entries after `end` give exactly the log that `cut` names.
fn rebuild(mut held: Held, mut end: EntryId, cut: EntryId) -> Option<Vec<Entry>> {
    let (mut parts, mut hash) = (Vec::new(), cut.hash);
    for index in (end.index + 1..=cut.index).rev() {
        let part = held.remove(&(index, hash))?;
        hash = part.previous;
        parts.push(part);
    }
    let entry = |Part { id, content, .. }| {
        let data = content.as_ref().map(codec::encode_sized).unwrap_or_default().into();
        let entry = Entry { index: id.index, term: id.term, data };
        end = end.extend(&entry);
        (end == id).then_some(entry)
    };
    parts.into_iter().rev().map(entry).collect()
}

#[test]
fn a_log_that_ends_in_a_rival_entry_is_not_extended() {
    let entry = |index, term| Entry { index, term, data: Default::default() };
    let [end, rival] = [2, 1].map(|term| EntryId::default().extend(&entry(1, term)));
    let cut = end.extend(&entry(2, 2));
    let mut tail = LostTail { goal: Some(cut), ..LostTail::default() };
    tail.receive(&[Part { id: cut, previous: end.hash, content: None }]);
    assert_eq!(rebuild(tail.parts.clone(), end, cut), Some(vec![entry(2, 2)]));
    assert_eq!(rebuild(tail.parts, rival, cut), None);
}

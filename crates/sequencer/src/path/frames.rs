//! Holds messages back, so that they share frames.
//!
//! The driver puts all of one turn's messages to one peer in one frame. A message that is held here
//! joins the next frame that goes to its peer for any reason. If none does, the message gets a frame
//! of its own, at a time that its [`Urgency`] gives.
//!
//! Invariant: however late or scattered the messages are, a tick has no more frames than its phases
//! need, plus a fixed budget. An overload therefore makes frames larger, and not more numerous.

use std::collections::BTreeMap;

use lockstep_model::{HashMap, NodeId, Time, message::Message, tuning::PathTuning};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Somebody waits for the message. It leaves at this time, or as soon as the budget allows.
    By(Time),
    /// Nobody is likely to wait for the message. It leaves once its peer's link has gone quiet.
    Rides,
}

#[derive(Default)]
pub struct Frames {
    held: BTreeMap<NodeId, Held>,
    last_frame_at: HashMap<NodeId, Time>,
    /// The budget is a token bucket, and is full again at this time.
    refilled_at: Time,
    /// The frames of the present period and of the one before, and when the present period ends.
    counts: [u32; 2],
    count_ends: Time,
}

#[derive(Default)]
struct Held {
    messages: Vec<Message>,
    due: Option<Time>,
    /// Whether a phase is complete, so that the frame leaves now and outside the budget.
    is_complete: bool,
}

impl Frames {
    pub fn hold(&mut self, to: NodeId, message: Message, urgency: Urgency) {
        let held = self.held.entry(to).or_default();
        held.messages.push(message);
        if let Urgency::By(time) = urgency {
            held.due = Some(held.due.map_or(time, |due| due.min(time)));
        }
    }

    /// Sends what is held for this peer, because all of a phase is there.
    pub fn complete(&mut self, to: NodeId) {
        self.held.entry(to).and_modify(|held| held.is_complete = true);
    }

    pub fn last_frame_at(&self, to: NodeId) -> Time {
        self.last_frame_at.get(&to).copied().unwrap_or_default()
    }

    /// Whether this sequencer sends so many frames that saving some is worth a delay.
    pub fn is_busy(&self, now: Time, tuning: &PathTuning) -> bool {
        now < self.count_ends + tuning.budget_period && self.counts[1] > tuning.spare_frames
    }

    /// Ends a turn. Adds to `messages` all that leaves with them, and returns when more will be due.
    pub fn flush(
        &mut self,
        messages: &mut Vec<(NodeId, Message)>,
        now: Time,
        tuning: &PathTuning,
    ) -> Option<Time> {
        if now >= self.count_ends {
            let previous =
                if now < self.count_ends + tuning.budget_period { self.counts[0] } else { 0 };
            (self.counts, self.count_ends) = ([0, previous], now + tuning.budget_period);
        }
        for index in 0..messages.len() {
            self.release(messages[index].0, messages, now);
        }

        let quiet_at = |to: NodeId| self.last_frame_at(to) + tuning.quiet_after;
        // Free frames sort first, and then the longest overdue.
        let mut due: Vec<(Option<Time>, NodeId)> = Vec::new();
        for (&to, held) in &self.held {
            match held.due {
                _ if held.is_complete => due.push((None, to)),
                None if now >= quiet_at(to) => due.push((None, to)),
                Some(time) if now >= time => due.push((Some(time), to)),
                _ => {}
            }
        }
        due.sort_unstable();
        let cost = tuning.budget_period / tuning.spare_frames;
        for (overdue_since, to) in due {
            if overdue_since.is_some() {
                if self.refilled_at > now + tuning.budget_period {
                    break;
                }
                self.refilled_at = self.refilled_at.max(now) + cost;
            }
            self.release(to, messages, now);
        }

        let affordable_at = now + (self.refilled_at - (now + tuning.budget_period));
        let leaves_at = |(&to, held): (&NodeId, &Held)| match held.due {
            Some(time) => time.max(affordable_at),
            None => self.last_frame_at(to) + tuning.quiet_after,
        };
        self.held.iter().map(leaves_at).min()
    }

    fn release(&mut self, to: NodeId, messages: &mut Vec<(NodeId, Message)>, now: Time) {
        self.counts[0] += u32::from(self.last_frame_at.insert(to, now) != Some(now));
        if let Some(held) = self.held.remove(&to) {
            messages.extend(held.messages.into_iter().map(|message| (to, message)));
        }
    }
}

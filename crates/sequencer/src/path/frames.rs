//! Holds messages back, so that they share frames.
//!
//! The driver puts all of one turn's messages to one peer in one frame. A message that is held here
//! joins the next frame that goes to its peer for any reason. If none does, the message gets a frame
//! of its own, at a time that its [`Urgency`] gives.
//!
//! Invariant: however late or scattered the messages are, a tick has no more frames than its phases
//! need, plus a fixed budget. An overload therefore makes frames larger, and not more numerous.

use std::collections::BTreeMap;

use lockstep_model::{
    HashMap, NodeId, Time, codec,
    message::{Errand, Errands, Leg, Message, RowSetRun, RowSets},
    tuning::PathTuning,
};

const USUAL_RUNS_BYTES: usize = 1024;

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
    /// By leg: the encoded runs that are being joined into a message.
    runs: [Vec<u8>; 2],
    errands: Vec<u8>,
    due: Option<Time>,
    /// Whether a phase is complete, so that the frame leaves now and outside the budget.
    is_complete: bool,
}

impl Held {
    fn urge(&mut self, urgency: Urgency) {
        if let Urgency::By(time) = urgency {
            self.due = Some(self.due.map_or(time, |due| due.min(time)));
        }
    }

    fn close_runs(&mut self, leg: Leg) {
        let encoded = std::mem::take(&mut self.runs[leg as usize]);
        if !encoded.is_empty() {
            self.messages.push(RowSets { leg, encoded: encoded.into() }.into());
        }
    }

    fn close_errands(&mut self) {
        if !self.errands.is_empty() {
            self.messages.push(Errands(std::mem::take(&mut self.errands).into()).into());
        }
    }
}

impl Frames {
    pub fn hold(&mut self, to: NodeId, message: Message, urgency: Urgency) {
        let held = self.held.entry(to).or_default();
        held.messages.push(message);
        held.urge(urgency);
    }

    pub fn hold_run(
        &mut self,
        to: NodeId,
        (leg, run): (Leg, RowSetRun),
        urgency: Urgency,
        tuning: &PathTuning,
    ) {
        let held = self.held.entry(to).or_default();
        if held.runs[leg as usize].len() + run.encoded.len() > tuning.max_joined_bytes {
            held.close_runs(leg);
        }
        let runs = &mut held.runs[leg as usize];
        runs.reserve(USUAL_RUNS_BYTES.saturating_sub(runs.len()));
        codec::append(runs, &run);
        held.urge(urgency);
    }

    /// A busy sequencer spends no frame on errands, unless they fill a message.
    pub fn hold_errand(&mut self, to: NodeId, errand: Errand, now: Time, tuning: &PathTuning) {
        let is_busy = self.is_busy(now, tuning);
        let held = self.held.entry(to).or_default();
        codec::append(&mut held.errands, &errand);
        let is_full = held.errands.len() > tuning.max_joined_bytes;
        if is_full {
            held.close_errands();
        }
        held.urge(if is_busy && !is_full { Urgency::Rides } else { Urgency::By(now) });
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
        if let Some(mut held) = self.held.remove(&to) {
            [Leg::Returns, Leg::Loans].into_iter().for_each(|leg| held.close_runs(leg));
            held.close_errands();
            messages.extend(held.messages.into_iter().map(|message| (to, message)));
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{PartitionId, Zone, message::Order};

    use super::*;
    use crate::path::testing::{at, tuning};

    fn peer(number: u32) -> NodeId {
        NodeId::Replica(PartitionId(number as u16), Zone(0))
    }

    fn message() -> Message {
        Order::Subscribe.into()
    }

    /// Ends a turn that has sent to `direct`. Returns each message's receiver, and the next wake-up.
    fn flush(frames: &mut Frames, direct: &[NodeId], now: Time) -> (Vec<NodeId>, Option<Time>) {
        let mut messages = direct.iter().map(|&to| (to, message())).collect();
        let next = frames.flush(&mut messages, now, &tuning().path);
        (messages.into_iter().map(|(to, _)| to).collect(), next)
    }

    #[test]
    fn a_held_message_joins_the_next_frame_to_its_own_peer_only() {
        let mut frames = Frames::default();
        frames.hold(peer(0), message(), Urgency::By(at(900)));
        assert_eq!(flush(&mut frames, &[peer(1)], at(0)), (vec![peer(1)], Some(at(900))));
        assert_eq!(flush(&mut frames, &[peer(0)], at(1)), (vec![peer(0); 2], None));
    }

    #[test]
    fn the_most_urgent_message_decides_when_a_frame_leaves() {
        let mut frames = Frames::default();
        for urgency in [Urgency::By(at(900)), Urgency::By(at(300)), Urgency::Rides] {
            frames.hold(peer(0), message(), urgency);
        }
        assert_eq!(flush(&mut frames, &[], at(0)), (vec![], Some(at(300))));
        assert_eq!(flush(&mut frames, &[], at(300)), (vec![peer(0); 3], None));
    }

    #[test]
    fn a_message_that_finds_no_frame_to_ride_in_leaves_once_its_link_is_quiet() {
        let (mut frames, quiet_at) = (Frames::default(), at(0) + tuning().path.quiet_after);
        flush(&mut frames, &[peer(0)], at(0));
        frames.hold(peer(0), message(), Urgency::Rides);
        assert_eq!(flush(&mut frames, &[], at(1)), (vec![], Some(quiet_at)));
        assert_eq!(flush(&mut frames, &[], quiet_at), (vec![peer(0)], None));
    }

    #[test]
    fn scattered_messages_keep_to_the_budget_and_no_peer_starves() {
        let (mut frames, tuning) = (Frames::default(), tuning().path);
        let (peers, periods) = (3 * tuning.spare_frames, 20);
        let mut frames_to = BTreeMap::<NodeId, u32>::new();
        let span_us = u64::from(periods) * tuning.budget_period.as_micros() as u64;
        for now in (0..span_us).step_by(50).map(at) {
            (0..peers).for_each(|number| frames.hold(peer(number), message(), Urgency::By(now)));
            let (mut sent, next) = flush(&mut frames, &[], now);
            assert!(next > Some(now), "it must ask to be woken, and not at once");
            sent.dedup();
            sent.into_iter().for_each(|to| *frames_to.entry(to).or_default() += 1);
        }
        // The bucket starts full.
        assert!(frames_to.values().sum::<u32>() <= (periods + 1) * tuning.spare_frames + 1);
        assert_eq!(frames_to.len(), peers as usize);
        assert!(frames_to.values().all(|&count| count >= periods / 3 - 1), "{frames_to:?}");
    }

    #[test]
    fn a_complete_phase_leaves_even_when_the_budget_is_spent() {
        let (mut frames, last) = (Frames::default(), 2 * tuning().path.spare_frames);
        (0..=last).for_each(|number| frames.hold(peer(number), message(), Urgency::By(at(0))));
        assert!(!flush(&mut frames, &[], at(0)).0.contains(&peer(last)));
        frames.complete(peer(last));
        assert_eq!(flush(&mut frames, &[], at(0)).0, [peer(last)]);
    }

    #[test]
    fn a_sequencer_is_busy_after_a_period_of_many_frames_and_not_after_a_silence() {
        let (mut frames, tuning) = (Frames::default(), tuning().path);
        let after = |periods: u32| at(0) + tuning.budget_period * periods;
        flush(&mut frames, &Vec::from_iter((0..=tuning.spare_frames).map(peer)), after(0));
        flush(&mut frames, &[], after(1));
        assert!(frames.is_busy(after(1), &tuning));
        assert!(!frames.is_busy(after(3), &tuning));
    }
}

//! Batches that this sequencer has proposed, until their execution results are in.
//!
//! A lane's leader does not acknowledge a batch. The gateway learns of success when an epoch covers
//! the batch, and has to infer failure: the lane has moved on to a later term, or epochs keep
//! coming without the batch, or the execution results do not come. The batch is then *written off*,
//! and its unanswered requests go through admission again. The timeouts double with each retry, so
//! that an overloaded lane is not sent ever more copies.
//!
//! Writing off is only a guess, and is safe when wrong: a second copy of a write finds the
//! idempotency record of the first. A batch that is written off is remembered for a while, because
//! its results are as good as any other copy's.
//!
//! Invariant: batch numbers only rise within one life of the process. A lane relies on that to drop
//! a batch that the network has repeated.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Allowance, LaneId, LogTime, NodeId, PartitionId, Time,
    codec::{self, Raw},
    log::{Batch, BatchId, Section},
    message::Order,
    tuning::GatewayTuning,
    txn::Txn,
};

use super::{Handle, Outlook, Submission, timeline::Timeline};
use crate::context::Context;

/// A lane's leader.
#[derive(Clone, Copy)]
pub struct Leader {
    pub node: NodeId,
    pub term: u64,
}

pub struct Proposals {
    by_number: BTreeMap<u64, Proposal>,
    last_number: u64,
    /// By lane.
    suspect_until: Vec<Time>,
    pub delay: OrderingDelay,
    /// When an epoch was last assembled. Without epochs, no lane is to blame for a delay.
    progress_at: Time,
    pub tuning: GatewayTuning,
}

/// The time from a batch's proposal to its epoch.
#[derive(Clone, Copy, Default)]
pub struct OrderingDelay {
    /// A moving average.
    pub usual: Duration,
    /// The least of the last few thousand batches, which is about what it takes with no queue.
    pub min: Duration,
}

impl OrderingDelay {
    fn observe(&mut self, delay: Duration) {
        let crept_up = if self.usual.is_zero() { delay } else { (self.min * 4095 + delay) / 4096 };
        (self.usual, self.min) = ((self.usual * 15 + delay) / 16, delay.min(crept_up));
    }
}

pub struct Proposal {
    lane: LaneId,
    term: u64,
    sent: Time,
    /// Whether its unanswered requests have been handed back to be sent again.
    written_off: bool,
    /// The most times that any of its requests has been sent before.
    retries: u32,
    /// By ordinal.
    pub members: Vec<Member>,
    pub unanswered: usize,
    pub timeline: Timeline,
}

pub struct Member {
    pub handle: Handle,
    pub allowance: Allowance,
    /// Its fingerprint, once it has come.
    pub first_exec_result: Option<u64>,
}

/// A batch that is being filled.
#[derive(Default)]
pub struct Builder {
    /// By partition, with cross-partition transactions under `None`, which sorts first.
    sections: BTreeMap<Option<PartitionId>, (Vec<u8>, Vec<Member>)>,
    bytes: usize,
    /// The earliest of its requests'.
    deadline: Option<LogTime>,
    retries: u32,
}

impl Builder {
    #[inline]
    pub fn add(
        &mut self,
        handle: Handle,
        submission: &Submission,
        allowance: Allowance,
        deadline: LogTime,
        retries: u32,
    ) {
        let only = if let [only] = submission.partitions[..] { Some(only) } else { None };
        let (txns, members) = self.sections.entry(only).or_default();
        codec::append(txns, &Raw(&submission.encoded));
        let start = txns.len() - submission.encoded.len();
        Txn::set_allowance(&mut txns[start..], allowance);
        members.push(Member { handle, allowance, first_exec_result: None });
        self.bytes += submission.encoded.len();
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        self.retries = self.retries.max(retries);
    }

    pub fn is_empty(&self) -> bool {
        self.sections.is_empty()
    }

    pub fn is_full(&self, context: &Context) -> bool {
        self.bytes >= context.tuning.sequencer.gateway.batch_bytes
    }
}

impl Proposals {
    pub fn new(context: &Context) -> Proposals {
        Proposals {
            by_number: BTreeMap::new(),
            last_number: 0,
            suspect_until: vec![Time::default(); context.topology.lanes.into()],
            delay: OrderingDelay::default(),
            progress_at: context.now,
            tuning: context.tuning.sequencer.gateway,
        }
    }

    /// The number that the next batch will have.
    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    /// This sequencer's own lane if all is well with it, or else the next of which that is true.
    pub fn choose_lane(&self, leaders: &[Option<Leader>], context: &Context) -> Option<LaneId> {
        let lanes = (0..context.topology.lanes)
            .map(|step| LaneId((context.lane.0 + step) % context.topology.lanes));
        let led = lanes.filter(|lane| leaders[lane.index()].is_some());
        led.min_by_key(|lane| self.suspect_until[lane.index()].max(context.now))
    }

    pub fn propose(
        &mut self,
        builder: Builder,
        lane: LaneId,
        leaders: &[Option<Leader>],
        context: &mut Context,
    ) {
        self.last_number += 1;
        let id = BatchId { origin: context.me, boot: context.boot, number: self.last_number };
        let mut batch = Batch {
            id,
            deadline: builder.deadline.expect("a batch is not empty"),
            cross_partition: Section::default(),
            locals: Vec::new(),
            local_count: 0,
        };
        let mut members = Vec::new();
        for (partition, (txns, of_section)) in builder.sections {
            let section = Section {
                first_ordinal: members.len() as u32,
                count: of_section.len() as u32,
                txns: txns.into(),
            };
            members.extend(of_section);
            match partition {
                None => batch.cross_partition = section,
                Some(partition) => {
                    batch.local_count += section.count;
                    batch.locals.push((partition, section));
                }
            }
        }
        let Leader { node, term } =
            leaders[lane.index()].expect("the lane was chosen for having a leader");
        context.send(node, Order::Propose { term, batch });
        let (sent, retries, unanswered) = (context.now, builder.retries, members.len());
        let proposal = Proposal {
            lane,
            term,
            sent,
            written_off: false,
            retries,
            members,
            unanswered,
            timeline: Timeline::new(sent),
        };
        self.by_number.insert(self.last_number, proposal);
    }

    pub fn note_epoch(&mut self, now: Time) {
        self.progress_at = now;
    }

    /// Notes that an epoch covers the batch.
    pub fn cover(&mut self, number: u64, now: Time) -> Option<&Proposal> {
        let proposal = self.by_number.get_mut(&number)?;
        proposal.timeline.ordered = Some(now);
        self.delay.observe((now - proposal.sent).min(self.tuning.result_timeout));
        Some(proposal)
    }

    #[inline]
    pub fn get(&mut self, number: u64) -> Option<&mut Proposal> {
        self.by_number.get_mut(&number)
    }

    /// The unanswered requests of batches that seem to be lost, each with its batch's number. Such
    /// a batch may still turn up, which the request's record makes harmless.
    pub fn write_off(&mut self, outlook: &Outlook, now: Time) -> Vec<(Handle, u64)> {
        let tuning = &self.tuning;
        self.by_number.retain(|_, proposal| match proposal.unanswered {
            0 => now - proposal.sent < tuning.compare_for,
            _ => !proposal.written_off || now - proposal.sent < tuning.forget_after,
        });
        let ordering_timeout =
            tuning.min_ordering_timeout.max(tuning.ordering_timeout_delays * self.delay.usual);
        let mut unanswered = Vec::new();
        for (&number, proposal) in
            self.by_number.iter_mut().filter(|(_, f)| f.unanswered > 0 && !f.written_off)
        {
            let backoff = 1 << proposal.retries.min(tuning.max_backoff_doublings);
            let deposed = outlook.leaders[proposal.lane.index()]
                .is_none_or(|leader| leader.term != proposal.term);
            // A new leader usually has the batch. One more copy is worth the time that it may save,
            // but a copy for every election would swamp a lane that is overloaded already.
            // After a planned handover the successor has the batch, unless it was still on its way.
            let is_in_doubt =
                deposed && outlook.handed_over != Some((proposal.lane, proposal.term));
            let lost = outlook.assembled_terms[proposal.lane.index()] > proposal.term;
            // Measured up to the last epoch and not up to now: without epochs, no lane is to blame.
            let overdue = self.progress_at - proposal.sent > ordering_timeout * backoff;
            proposal.written_off = match proposal.timeline.ordered {
                Some(ordered) => now - ordered > tuning.result_timeout * backoff,
                None => lost || overdue || (is_in_doubt && proposal.retries == 0),
            };
            if proposal.written_off {
                if proposal.timeline.ordered.is_none() && !deposed {
                    self.suspect_until[proposal.lane.index()] = now + tuning.suspect_lane_for;
                }
                let members =
                    proposal.members.iter().filter(|member| member.first_exec_result.is_none());
                unanswered.extend(members.map(|member| (member.handle, number)));
            }
        }
        unanswered
    }
}

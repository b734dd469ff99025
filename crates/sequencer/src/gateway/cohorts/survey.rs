//! The trip of a cohort's reconnaissance query.
//!
//! The calls run at the home of their contended tag. What they lack is then fetched from all other partitions at once,
//! and they run again. So the number of hops in a row depends on how deep a call's keys lie, and not on the number of calls.
//!
//! Every hop is charged as a debt. The cohort's own calls wait behind that, and the next cohort waits for them.

use std::collections::BTreeMap;

use lockstep_model::{
    Allowance, PartitionId, Size, Time, Weight,
    message::{Flow, GateId, ReconCall, ReconQuery},
    txn::Access,
};

use super::COHORT_HOP;
use crate::{
    context::Context,
    gateway::{
        admission::{Admission, work_of_carrying},
        lines::Part,
        recon::{carried_bytes, send_hop},
    },
};

/// How often the calls may run. Those that lack rows even then wait for the next cohort.
const MAX_PASSES: u32 = 6;

pub struct Survey {
    query: ReconQuery,
    home: PartitionId,
    payer: (Flow, Weight),
    /// What a run of each call is expected to cost.
    works: Vec<u32>,
    /// The hops that are under way, and when they are given up on.
    awaited: Vec<u64>,
    pub deadline: Time,
    passes: u32,
}

impl Survey {
    /// `None` if it cannot begin.
    pub fn begin(
        mut query: ReconQuery,
        home: PartitionId,
        (payer, works): ((Flow, Weight), Vec<u32>),
        admission: &mut Admission,
        context: &mut Context,
    ) -> Option<Survey> {
        // Most calls read the keys that they have declared, so those are fetched first.
        let guesses = query.calls.iter().flat_map(|call| &call.touched);
        query.missing.extend(guesses.filter(|it| !it.prefix && !it.is_deposit()).cloned());
        query.missing.retain(|it| !admission.is_down(context.placement.partition_of(&it.key)));
        Access::normalize(&mut query.missing);
        let (awaited, deadline, passes) = Default::default();
        let mut survey = Survey { query, home, payer, works, awaited, deadline, passes };
        survey.fetch(admission, context).then_some(survey)
    }

    pub fn awaits(&self, hop: u64) -> bool {
        self.awaited.contains(&hop)
    }

    /// Takes a hop that it awaits, and returns whether the trip goes on.
    pub fn hear(
        &mut self,
        reply: ReconQuery,
        admission: &mut Admission,
        context: &mut Context,
    ) -> bool {
        self.awaited.retain(|&hop| hop != reply.hop);
        if reply.calls.is_empty() {
            self.query.known.extend(reply.known);
            self.query.recorded.extend(reply.recorded);
            if self.awaited.is_empty() {
                self.run(admission, context);
            }
            return true;
        }
        self.query = reply;
        let is_over = self.query.ran_out || self.query.missing.is_empty();
        !is_over && self.passes < MAX_PASSES && self.fetch(admission, context)
    }

    /// The calls at the front whose keys are all known, or else the first with those that are. A repeat is `None`.
    pub fn end(self) -> Vec<Option<ReconCall>> {
        let ReconQuery { mut calls, recorded, .. } = self.query;
        calls.truncate(calls.iter().take_while(|call| call.cost.is_some()).count().max(1));
        let is_new = |call: &ReconCall| call.request.is_none_or(|it| !recorded.contains(&it.id));
        calls.into_iter().map(|call| Some(call).filter(is_new)).collect()
    }

    /// Returns false if all that is missing is on partitions that are down.
    fn fetch(&mut self, admission: &mut Admission, context: &mut Context) -> bool {
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for access in &self.query.missing {
            wanted
                .entry(context.placement.partition_of(&access.key))
                .or_default()
                .push(access.clone());
        }
        // A client that has waited for a cohort may have sent its call to another gateway too.
        let mut ids = BTreeMap::<_, Vec<_>>::new();
        for request in
            self.query.calls.iter().filter_map(|it| it.request).filter(|_| self.passes == 0)
        {
            let partition = context.placement.partition_of_slot(request.slot);
            ids.entry(partition).or_default().push(request);
            wanted.entry(partition).or_default();
        }
        self.query.unchecked = ids.remove(&self.home).unwrap_or_default();
        wanted.retain(|&partition, _| !admission.is_down(partition));
        if wanted.is_empty() && self.passes > 0 {
            return false;
        }
        wanted.remove(&self.home);
        for (partition, missing) in wanted {
            let ReconQuery { tenant, allowance, room, after, trip, .. } = self.query;
            let rows = missing.iter().map(|it| it.range().map_or(1, |range| range.limit)).sum();
            // A partition that has more than this gives the rest in the next pass.
            let room = Allowance::covering(Size { rows, bytes: 0 }, 0)
                .raised_by(1)
                .max(allowance)
                .min(room);
            self.charge(
                GateId::Partition(partition),
                1 + missing.len() as u32 / 2,
                admission,
                context,
            );
            let unchecked = ids.remove(&partition).unwrap_or_default();
            let query = ReconQuery {
                tenant,
                allowance,
                room,
                unchecked,
                after,
                trip,
                missing,
                ..ReconQuery::default()
            };
            self.send(query, partition, context);
        }
        if self.awaited.is_empty() {
            self.run(admission, context);
        }
        true
    }

    fn run(&mut self, admission: &mut Admission, context: &mut Context) {
        self.passes += 1;
        // One large part would make the flow rest, as a long transaction does.
        for &work in &self.works[..self.query.calls.len()] {
            self.charge(GateId::Partition(self.home), work, admission, context);
        }
        self.charge(
            GateId::Sequencer,
            1 + work_of_carrying(carried_bytes(&self.query)),
            admission,
            context,
        );
        self.send(self.query.clone(), self.home, context);
    }

    fn charge(&self, gate: GateId, work: u32, admission: &mut Admission, context: &mut Context) {
        admission.lines.join((gate, work), self.payer, Part::Debt, context);
    }

    fn send(&mut self, query: ReconQuery, to: PartitionId, context: &mut Context) {
        self.awaited.push(send_hop(COHORT_HOP, query, to, context));
        self.deadline = context.now + context.tuning.sequencer.gateway.recon_timeout;
    }
}

//! What a gateway remembers of each *tenant*, the holder of one token: what its requests cost, and
//! how much of the lanes' logs it has filled through this sequencer.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{Epoch, Tenant, Time, tuning::AdmissionTuning};

use super::estimates::Estimates;
use crate::context::Context;

/// A tenant's bytes in the log are counted in steps of this many epochs.
const LOGGED_STEP_EPOCHS: u64 = 16;
/// A request is taken to be in the log this many epochs after it was sent.
const UNDER_WAY_EPOCHS: usize = 4;
/// Estimates take requests to learn, so they are kept this many times as long as other traffic.
const ESTIMATE_MEMORIES: u32 = 300;

#[derive(Default)]
pub struct Tenants(BTreeMap<Tenant, Account>);

#[derive(Default)]
pub struct Account {
    pub estimates: Estimates,
    /// The bytes sent to the log and not trimmed yet, by the epoch at which they were sent.
    logged: VecDeque<(Epoch, usize)>,
    pub logged_bytes: usize,
    logged_at: Time,
    /// The bytes sent in each of the last few epochs.
    under_way: [(Epoch, usize); UNDER_WAY_EPOCHS],
}

impl Tenants {
    #[inline]
    pub fn account(&mut self, tenant: Tenant) -> &mut Account {
        self.0.entry(tenant).or_default()
    }

    /// Stops counting what was sent before this epoch. A large copy-forward takes many seconds to
    /// release that, for which whoever wrote the backlog would otherwise be over its quota.
    pub fn forgive(&mut self, epoch: Epoch) {
        for Account { logged, logged_bytes, .. } in self.0.values_mut() {
            while let Some((_, bytes)) = logged.pop_front_if(|(sent, _)| *sent < epoch) {
                *logged_bytes -= bytes;
            }
        }
    }

    /// Forgets what the log has dropped, and the tenants that have long been quiet.
    pub fn trim(&mut self, truncation_point: Epoch, now: Time, tuning: &AdmissionTuning) {
        self.forgive(truncation_point);
        self.0.retain(|_, Account { logged_bytes, logged_at, .. }| {
            *logged_bytes > 0 || now - *logged_at < tuning.traffic_memory * ESTIMATE_MEMORIES
        });
    }
}

impl Account {
    /// The bytes that may not have reached the log yet.
    pub fn bytes_under_way(&self, head: Epoch) -> usize {
        let recent =
            self.under_way.iter().filter(|(sent, _)| *sent > head.back(UNDER_WAY_EPOCHS as u64));
        recent.map(|(_, bytes)| bytes).sum()
    }

    /// The bytes that may not show yet in what another lane has said of its log.
    pub fn bytes_unreported(&self, head: Epoch, context: &Context) -> usize {
        let age = context.tuning.sequencer.status.report_lifetime;
        let epochs = age.div_duration_f32(context.settings.epoch_interval) as u64;
        let since = head.back(epochs + UNDER_WAY_EPOCHS as u64);
        self.logged.iter().rev().take_while(|(sent, _)| *sent > since).map(|(_, it)| it).sum()
    }

    #[inline]
    pub fn note_logged(&mut self, bytes: usize, head: Epoch, now: Time) {
        (self.logged_bytes, self.logged_at) = (self.logged_bytes + bytes, now);
        let (epoch, sent) = &mut self.under_way[head.0 as usize % UNDER_WAY_EPOCHS];
        (*epoch, *sent) = (head, if *epoch == head { *sent + bytes } else { bytes });
        match self.logged.back_mut().filter(|(last, _)| head <= *last) {
            Some((_, total)) => *total += bytes,
            None => self.logged.push_back((Epoch(head.0 + LOGGED_STEP_EPOCHS), bytes)),
        }
    }
}

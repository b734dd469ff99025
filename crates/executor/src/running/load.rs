//! Measures the partition's [load](lockstep_model::balance) in windows, and reports each to the epoch leader.
//!
//! A replica that catches up is busy with old work, and one that was paused has done none. So a window counts only
//! if the replica has kept up with the log throughout, and has been in no move.

use std::{cmp::Reverse, time::Duration};

use lockstep_model::{
    Slot, Time,
    balance::{Load, MAX_DEMAND_FACTOR, Overload},
    message::Up,
    slot_weights::HEAVY_FACTOR,
};

use super::Running;
use crate::{context::Context, schedule::SlotWork};

/// Fewer samples may be chance.
const MIN_HEAVY_SAMPLES: u64 = 8;
const MAX_HEAVY_SLOTS: usize = 512;
/// An overload is measured anew after this many times the windows that it needs, since its slots may have changed.
const MAX_OVERLOAD_FACTOR: u32 = 6;

#[derive(Default)]
pub struct LoadMeter {
    pub window: Totals,
    began: Time,
    is_disturbed: bool,
    /// The undisturbed windows in a row.
    steady_windows: u32,
    overload: Option<Spell>,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    length: Duration,
    pub busy: Duration,
    pub served: u64,
    pub refused: u64,
}

/// Overloaded windows in a row.
struct Spell {
    windows: u32,
    totals: Totals,
    /// [`SlotWork::by_slot`] at the end of the first.
    baseline: Vec<u64>,
}

impl Totals {
    fn demand(&self) -> u64 {
        (self.served + self.refused).min(MAX_DEMAND_FACTOR * self.served)
    }

    fn load(&self) -> Load {
        let per_s = |work| (work as f64 / self.length.as_secs_f64()) as u64;
        Load {
            served_per_s: per_s(self.served),
            demand_per_s: per_s(self.demand()),
            busy_percent: (100.0 * self.busy.div_duration_f32(self.length)).min(100.0) as u8,
            ..Load::default()
        }
    }
}

impl Spell {
    fn add(&mut self, Totals { length, busy, served, refused }: Totals) {
        let totals = &mut self.totals;
        (totals.length, totals.busy) = (totals.length + length, totals.busy + busy);
        (totals.served, totals.refused) = (totals.served + served, totals.refused + refused);
        self.windows += 1;
    }

    /// Divides the demand as the samples are divided.
    fn overload(&self, work: &SlotWork, is_own: impl Fn(Slot) -> bool) -> Option<Overload> {
        let sampled =
            |slot: Slot| work.by_slot[usize::from(slot.0)] - self.baseline[usize::from(slot.0)];
        let all = work.by_slot.iter().sum::<u64>() - self.baseline.iter().sum::<u64>();
        let mut own =
            Vec::from_iter(Slot::all().filter(|&it| is_own(it)).map(|it| (it, sampled(it))));
        let (of_own, demand_per_s) =
            (own.iter().map(|it| it.1).sum::<u64>(), self.totals.load().demand_per_s);
        let per_s = |part: u64| (demand_per_s as f64 * part as f64 / all as f64) as u64;
        let mean = of_own.checked_div(own.len() as u64)?;
        own.retain(|it| it.1 > (HEAVY_FACTOR * mean).max(MIN_HEAVY_SAMPLES * work.sample_weight));
        own.sort_by_key(|it| Reverse(it.1));
        Some(Overload {
            tenant: *work.by_tenant.iter().max_by_key(|it| it.1)?.0,
            slotless_per_s: per_s(all - of_own),
            heavy: own.iter().take(MAX_HEAVY_SLOTS).map(|&(slot, it)| (slot, per_s(it))).collect(),
        })
    }
}

impl Running {
    /// Call it several times in each window.
    pub(super) fn measure_load(&mut self, context: &mut Context) {
        let (balancing, now) = (context.settings.balancing.unwrap_or_default(), context.now);
        let is_disturbed = self.staleness(now).is_some() || self.is_resizing(context);
        let (stored_bytes, room_bytes) = (self.disk_room.stored_bytes, self.lasting_room_left());
        let meter = &mut self.load_meter;
        meter.is_disturbed |= is_disturbed;
        let length = now - meter.began;
        if length < balancing.window {
            return;
        }
        let window = Totals { length, ..std::mem::take(&mut meter.window) };
        let is_steady = !std::mem::take(&mut meter.is_disturbed) && length < 2 * balancing.window;
        meter.began = now;
        meter.steady_windows = if is_steady { meter.steady_windows.saturating_add(1) } else { 0 };

        let placement = self.scheduler.config().placement.clone();
        let work = self.scheduler.slot_work();
        work.work_per_sample = balancing.work_per_sample;
        work.sample_weight =
            u64::from(work.work_per_sample) * window.demand().max(1) / window.served.max(1);
        let mut load = window.load();
        let min_percent = balancing.busy_percent / if load.is_refusing() { 3 } else { 1 };
        let is_overloaded = is_steady && load.busy_percent >= min_percent && window.served > 0;
        meter
            .overload
            .take_if(|it| !is_overloaded || it.windows >= MAX_OVERLOAD_FACTOR * balancing.windows);
        if meter.overload.is_none() {
            work.by_tenant.clear();
        }
        if is_overloaded {
            let begin =
                || Spell { windows: 0, totals: Totals::default(), baseline: work.by_slot.clone() };
            let spell = meter.overload.get_or_insert_with(begin);
            spell.add(window);
            if spell.windows >= balancing.windows {
                let is_own = |slot| placement.partition_of_slot(slot) == context.partition;
                load = Load { overload: spell.overload(work, is_own), ..spell.totals.load() };
            }
        }
        if context.settings.balancing.is_some() && placement.topology().partitions > 1 {
            let is_steady = meter.steady_windows >= balancing.windows;
            let load = Load { is_steady, stored_bytes, room_bytes, ..load };
            context.send(self.subscription.dispatcher(), Up::Load(load.into()));
        }
    }
}

//! Calvin's way, for comparison: no epoch log. Each lane's leader closes every epoch in its own log,
//! and every sequencer forms an epoch once it has heard from all the lanes. Nothing is trimmed.

use std::collections::BTreeMap;

use lockstep_model::{
    Epoch, LaneId, Time,
    log::{Cut, EpochRecord, LaneEntry},
    message::Order,
};

use crate::{context::Context, lane::Lane};

#[derive(Default)]
pub struct EveryLane {
    closed: BTreeMap<Epoch, BTreeMap<LaneId, Cut>>,
    last: Option<EpochRecord>,
    /// For a leader: its term, the last epoch that it closed, and the last index that it announced.
    reign: (u64, Epoch, u64),
    next_close: Time,
}

impl EveryLane {
    pub fn hear(&mut self, lane: LaneId, closed: Vec<(Epoch, Cut)>, context: &mut Context) {
        let last = self.last.get_or_insert_with(|| EpochRecord::genesis(context.topology));
        for (epoch, cut) in closed.into_iter().filter(|&(epoch, _)| epoch > last.epoch) {
            self.closed.entry(epoch).or_default().insert(lane, cut);
        }
        while let Some(next) = self.closed.first_entry()
            && (*next.key(), next.get().len()) == (last.epoch.next(), last.cuts.len())
        {
            last.previous = last.stamp().hash;
            (last.epoch, last.time) = (*next.key(), last.time + context.settings.epoch_interval);
            last.cuts = next.remove().into_values().collect();
            let records = vec![last.clone()];
            context.send(context.me, Order::Epochs { records, oldest: false, from_leader: true });
        }
    }

    pub fn poll(&mut self, lane: &mut Lane, context: &mut Context) {
        let Some(committed) = lane.group.committed_as_leader() else { return };
        let closes = |from: u64| {
            lane.group.log().from(from).filter_map(|(id, entry)| match entry.data.len() < 16 {
                true => match LaneEntry::of(entry)? {
                    LaneEntry::Close(epoch, leader) => Some((epoch, Cut { entry: *id, leader })),
                    _ => None,
                },
                false => None,
            })
        };
        if self.reign.0 != committed.term {
            let last = closes(0).next_back().map_or(Epoch(0), |(epoch, _)| epoch);
            self.reign = (committed.term, last, committed.index.saturating_sub(500));
        }
        let new =
            closes(self.reign.2 + 1).take_while(|(_, cut)| cut.entry.index <= committed.index);
        let new: Vec<_> = new.collect();
        self.reign.2 = committed.index;
        for node in context.topology.sequencers().filter(|_| !new.is_empty()) {
            context.send(node, Order::Closed(new.clone()));
        }

        // A lane that hears of a later epoch closes it at once, which keeps the lanes in step.
        let newest = self.closed.last_key_value().map_or(Epoch(0), |(&epoch, _)| epoch);
        while self.reign.1 < newest || context.is_due(self.next_close) {
            self.reign.1 = self.reign.1.next();
            self.next_close = context.now + context.settings.epoch_interval;
            lane.append(&LaneEntry::Close(self.reign.1, context.me.zone()), context);
        }
    }
}

//! Lets the logs be trimmed while a lane has no leader.
//!
//! The truncation point waits for every lane to say that its partitions no longer need the log, which
//! takes a leader. So while a lane has none, the leader of the next lane that has one *stands in*.
//! That is usually a [deputy](crate::deputy), but any lane can, since it asks for all the parts.
//!
//! A stand-in assembles its ward's slices from the truncation point on, and releases the log as the
//! ward's leader would, with entries in its own log. If the ward has a member left, that one passes on
//! the replicas' reports, the watermarks move and records age. Otherwise the slices are copied forward. When the
//! ward returns, it skips to the truncation point and finds its slices there, as it would in a
//! copy-forward of its own. A stand-in's slices take the memory that the deputy's copies and the
//! sequencer's own slices leave. If that is too little, it drops them, and begins again once there is more.
//!
//! Safety never depends on the ward being dead, so the lanes do not coordinate. The ward may be
//! merely cut off, or return at any moment, and an old leader may stand in beside a new one:
//!
//! - Slices are a pure function of the log, so all copy-forwards of the same epochs are alike.
//! - A stand-in releases only what it has seen a *committed* copy-forward or watermark cover.
//! - Of watermarks that were judged at the same time, only the first in the log counts (see
//!   `Dispatcher::apply_watermarks`).

use lockstep_model::{Epoch, Event, LaneId, message::DepositRoom};

use crate::{
    assemble::Assembler, context::Context, dispatch::Dispatcher, epochs::Chain, lane::Lane,
};

/// What one of the ward's sequencers would hold, without any replica to feed.
pub struct StandIn {
    pub ward: LaneId,
    pub assembler: Assembler,
    pub dispatcher: Dispatcher,
    /// The room that it had when it last dropped slices.
    too_little: usize,
}

impl StandIn {
    fn new(ward: LaneId, context: &mut Context) -> StandIn {
        tracing::warn!(%ward, "standing in for a lane that has no leader");
        context.counters.count(Event::StoodIn);
        let (assembler, dispatcher) =
            (Assembler::new(ward, context), Dispatcher::new(ward, context));
        StandIn { ward, assembler, dispatcher, too_little: 0 }
    }

    /// Drops the slices that do not fit. To get them back it must assemble all again, so it waits for
    /// a good deal more room.
    fn keep_within(&mut self, room: usize, context: &mut Context) {
        let step = context.settings.memory.log_bytes / 8;
        if self.dispatcher.slice_bytes() > room {
            self.dispatcher.drop_slices_beyond(room);
            self.too_little = room;
        } else if !self.dispatcher.has_all_slices() && room > self.too_little + step {
            *self = StandIn::new(self.ward, context);
            context.wake_by(context.now);
        }
    }

    /// The epoch up to which the ward can do without the log.
    pub fn releasable(&self) -> Epoch {
        self.dispatcher.releasable(self.assembler.done())
    }

    pub fn room_for_deposits(&self, context: &Context) -> DepositRoom {
        if self.assembler.is_stalled(context.now) || !self.dispatcher.has_all_slices() {
            return DepositRoom::None;
        }
        self.dispatcher.room_for_deposits(|_| true, context)
    }

    /// What an operator should know.
    pub fn note(&self) -> String {
        let ward = self.ward;
        if self.dispatcher.has_all_slices() {
            format!("lane {ward} has no leader, so this node lets the logs be trimmed in its place")
        } else {
            format!("lane {ward} has no leader, and its backlog is too large to be copied forward")
        }
    }

    fn has_caught_up(&self, chain: &Chain, context: &Context) -> bool {
        let max_lag_epochs = context.tuning.sequencer.status.max_lag_epochs;
        chain.is_in_touch(context.now)
            && self.assembler.done() >= chain.head().epoch.back(max_lag_epochs)
    }
}

/// Stands in for the lanes without a leader that come just before this one, if this sequencer leads.
/// `stand_ins` has the nearest first, and their slices may take `room` bytes.
pub fn poll(
    stand_ins: &mut Vec<StandIn>,
    mut room: usize,
    lane: &mut Lane,
    chain: &Chain,
    context: &mut Context,
) {
    let is_needed = |&ward: &LaneId| {
        lane.group.is_leader()
            && context.routes.is_unled(ward, context.now, &context.tuning.sequencer.status)
    };
    let wards = Vec::from_iter(context.topology.lanes_before(context.lane).take_while(is_needed));
    stand_ins.truncate(wards.len());
    // One that is catching up holds a large reply from every lane, so few do that at once.
    if let Some(&ward) = wards.get(stand_ins.len())
        && (stand_ins.len() < context.topology.deputies().into()
            || stand_ins.iter().all(|it| it.has_caught_up(chain, context)))
    {
        stand_ins.push(StandIn::new(ward, context));
    }
    for stand_in in stand_ins {
        // The sequencer's own assembler has already told the gateway of these epochs.
        stand_in.dispatcher.assemble(&mut stand_in.assembler, chain, context, |_, _| {});
        stand_in.keep_within(room, context);
        let StandIn { assembler, dispatcher, .. } = stand_in;
        room -= dispatcher.slice_bytes();
        // Unlike the ward's own leader, a stand-in does not wait until it has assembled the newest
        // epoch. It has to ask for every part, so under load it never quite gets there.
        dispatcher.release_log(lane, assembler, chain, context);
    }
}

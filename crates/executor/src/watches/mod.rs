//! Serves [watches](lockstep_model::watch), between the replica's tasks.
//!
//! A watch first *wants a copy*: its rows, read like a [strict read](crate::reads) at an epoch that was cut after it came.
//! From then on it is *live*, and gets what the scheduler's tap on its prefix gives (`schedule/past/taps.rs`).
//!
//! Whatever would cost a live watch a change, or delay one for long, makes it *stale*, and it wants a copy again: a caller
//! that reads too slowly, a token that has used its share of the thread, a tap that is lost, or a task that does not finish.
//! Copies wait until there is room and time, so nothing grows meanwhile.
//!
//! The replica closes its streams when it gives up its state, or cannot prove by a floor that it is in touch. It also closes
//! one whose copy it cannot give, if a sibling could.
//!
//! Invariants: a live watch's updates add up to the rows of its prefix, at the end of the last update's epoch. With each
//! heartbeat, every live watch is shown to have all changes up to a recent floor, or becomes stale.

mod streams;

use std::time::Duration;

use lockstep_model::{
    Allowance, Epoch, Event, Time,
    message::Up,
    read::{Bound, Floors, Moment},
    txn::Access,
    watch::{End, Reply, Request, StreamId, Update},
};
use streams::{Streams, Wanted};

use crate::{
    context::Context,
    reads::{self, Reads, Source},
    schedule::{Miss, Scheduler, Tapped, View},
    spot_checks::SpotChecks,
};

/// The taps that give their changes in one turn, and the watches of closed streams that are dropped.
const MAX_PER_TURN: usize = 1024;
/// A copy that must wait is tried again after half of the time since its first try, within these bounds.
const MIN_RETRY: Duration = Duration::from_millis(2);
const MAX_RETRY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Watches {
    requests: Vec<(StreamId, Request, Moment)>,
    streams: Streams,
    floors: Floors,
    next_heartbeat: Time,
    /// The floor that live watches must have reached, and the next tap to hold against it.
    due_floor: Epoch,
    unreviewed: Option<usize>,
    /// Whether the scheduler may have taps of streams that were closed while it was out of reach.
    has_stray_taps: bool,
    view: View,
}

impl Watches {
    pub fn take(&mut self, stream: StreamId, request: Request, arrived: Moment) {
        self.requests.push((stream, request, arrived));
    }

    /// How many watches there are.
    pub fn count(&self) -> usize {
        self.streams.watch_count()
    }

    pub fn hear_floor(&mut self, ticket: u64, floor: Epoch) {
        self.floors.hear(ticket, floor);
    }

    /// Call it before `reads` is polled. Without a source, every stream is closed.
    #[inline]
    pub fn poll(&mut self, source: Option<&mut Source>, reads: &mut Reads, context: &mut Context) {
        if self.requests.is_empty() && self.streams.is_empty() && !self.has_stray_taps {
            return;
        }
        let Some(source) = source else {
            let asked = self.requests.drain(..).map(|it| it.0);
            std::mem::take(&mut self.streams).abandon(asked, context);
            self.has_stray_taps = true;
            return;
        };
        if std::mem::take(&mut self.has_stray_taps) {
            source.scheduler.close_all_taps();
        }
        self.take_turn(source, reads, context);
    }

    fn take_turn(&mut self, source: &mut Source, reads: &mut Reads, context: &mut Context) {
        let now = reads.moment(context.now);
        let (scheduler, streams) = (&mut *source.scheduler, &mut self.streams);
        for (stream, request, arrived) in self.requests.drain(..) {
            match request {
                // A sibling can serve sooner.
                Request::Open(..) if !source.is_current => {
                    context.effects.watches.push((stream, Reply::Closed))
                }
                _ => streams.take(stream, request, arrived, scheduler, context),
            }
        }
        streams.drop_closed(MAX_PER_TURN, scheduler, context);
        let pass_on = |tap, tapped: Tapped| streams.pass_on(tap, tapped, now, context);
        let due = scheduler.drain_taps(MAX_PER_TURN, now.time, pass_on);
        due.inspect(|&due| context.wake_by(due));
        self.review(now, scheduler, context);

        for stream in self.streams.wanting_copies() {
            reads.keep_past(scheduler, context);
            self.give_copies(stream, now, &mut reads.spot_checks, scheduler, context);
        }
        self.view = View::default();
        self.streams.flush(context);
        context.wake_by(self.next_heartbeat);
        if let Some(ticket) = reads::ask_if_due(&mut self.floors, now, context) {
            context.send(source.dispatcher, Up::WantFloor { ticket, is_prompt: true });
        }
    }

    /// Sends heartbeats, and finds the watches of which they would be untrue.
    fn review(&mut self, now: Moment, scheduler: &mut Scheduler, context: &mut Context) {
        let (tuning, streams) = (context.tuning.reads, &mut self.streams);
        if now.time >= self.next_heartbeat {
            self.next_heartbeat = now.time + tuning.max_floor_interval;
            let max_age_ms = tuning.max_watch_lag.as_millis() as u32;
            let floor = self.floors.floor(now, Bound { max_age_ms, ..Bound::default() }, &tuning);
            match floor.is_some_and(|it| it <= scheduler.admitted().epoch) {
                true => streams.send_heartbeats(),
                false => streams.close_older_than(tuning.max_watch_lag, context),
            }
            if let Some(floor) = self.floors.older_than(now, tuning.max_watch_lag) {
                self.due_floor = floor.min(scheduler.admitted().epoch);
                self.unreviewed.get_or_insert(0);
            }
        }
        if let Some(from) = self.unreviewed {
            let pass_on = |tap, tapped: Tapped| streams.pass_on(tap, tapped, now, context);
            self.unreviewed =
                scheduler.find_late_taps(self.due_floor, (from, MAX_PER_TURN), pass_on);
            self.unreviewed.inspect(|_| context.wake_by(now.time));
        }
    }

    /// Whether a copy has long waited for something that does not hold up a sibling: a task, or this replica's disk.
    fn is_stuck_alone(
        &self,
        wanted: &Wanted,
        scheduler: &mut Scheduler,
        context: &Context,
    ) -> bool {
        let (now, siblings, tuning) = (context.now, &context.sibling_reports, &context.tuning);
        let open = scheduler.finished_under(wanted.tap).map(Epoch::next);
        let is_long =
            |since: Option<Time>| since.is_some_and(|it| now - it > tuning.reads.max_watch_lag);
        open.is_some_and(|it| {
            it <= self.due_floor && siblings.has_one_past(it, now, &tuning.executor)
        }) || (wanted.is_cold
            && is_long(wanted.first_tried)
            && is_long(scheduler.loading_since())
            && siblings.has_one_serving(now, &tuning.executor))
    }

    fn give_copies(
        &mut self,
        stream: StreamId,
        now: Moment,
        spot_checks: &mut SpotChecks,
        scheduler: &mut Scheduler,
        context: &mut Context,
    ) {
        let tuning = context.tuning.reads;
        while let Some(mut wanted) = self.streams.next_wanted(stream, context) {
            // Those behind it came later, so they would wait too. A floor or an epoch brings a turn.
            let floor = self.floors.floor(wanted.arrived, Bound::default(), &tuning);
            let Some(floor) = floor.filter(|&it| it <= scheduler.admitted().epoch) else { return };
            self.view.rows.clear();
            self.view.steps = 0;
            let rows = [Access::read(scheduler.tapped_prefix(wanted.tap).clone()).as_prefix()];
            let copied = self.copy((stream, &rows), &mut wanted, floor, scheduler, context);
            self.streams.charge(stream, reads::nanos_of(&self.view), now.time);
            match copied {
                Ok(Some(epoch)) => {
                    scheduler.drain_tap(wanted.tap, epoch, |tap, tapped| {
                        self.streams.pass_on(tap, tapped, now, context)
                    });
                    context.counters.count(Event::WatchCopied);
                    spot_checks.offer(self.streams.tenant_of(stream), &rows, &self.view, context);
                    self.streams.make_live(stream, wanted.id, Update::Copy(epoch, &self.view.rows));
                }
                Ok(None) if self.is_stuck_alone(&wanted, scheduler, context) => {
                    return self.streams.send_away(stream, context);
                }
                Ok(None) => {
                    let waited = now.time - *wanted.first_tried.get_or_insert(now.time);
                    let wait = (waited / 2).clamp(MIN_RETRY, MAX_RETRY);
                    self.streams.put_off(stream, wanted, now.time + wait);
                }
                Err(end) => self.streams.end(stream, wanted.id, &end, scheduler),
            }
        }
    }

    /// Leaves the rows in `self.view`, and gives their epoch. `None` if they cannot be had yet.
    fn copy(
        &mut self,
        (stream, rows): (StreamId, &[Access; 1]),
        wanted: &mut Wanted,
        floor: Epoch,
        scheduler: &mut Scheduler,
        context: &Context,
    ) -> Result<Option<Epoch>, End> {
        if scheduler.config().placement.partition_of(&rows[0].key) != context.partition {
            return Err(End::Elsewhere);
        }
        wanted.is_cold = false;
        let Some(horizon) = scheduler.tap_horizon(wanted.tap) else { return Ok(None) };
        let epochs = floor.max(horizon)..=Epoch(u64::MAX);
        let read = scheduler.read(rows, epochs, Allowance::FULL, &mut self.view);
        if wanted.loads > 0 {
            let is_cold = matches!(read, Err(Miss::Cold(_)));
            scheduler
                .pin_tap(wanted.tap, is_cold.then(|| context.now..context.now + 2 * MAX_RETRY));
        }
        match read {
            Ok(epoch) => Ok(Some(epoch)),
            Err(Miss::TooLarge) => Err(End::TooLarge),
            Err(Miss::Behind | Miss::Forgotten | Miss::Pending) => Ok(None),
            Err(Miss::Cold(load)) => {
                let payer = (self.streams.tenant_of(stream), Allowance::FULL);
                reads::load_rows(scheduler, load, rows, &mut wanted.loads, payer);
                wanted.is_cold = true;
                Ok(None)
            }
        }
    }
}

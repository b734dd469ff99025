//! A replica's subscription to its slices.
//!
//! A replica must go on executing when a sequencer fails, and all three sequencers of its lane cut
//! identical slices. So the replica normally subscribes to the dispatcher in its own zone. When
//! that one goes quiet or falls out of touch, the replica also pulls from a stand-in, until its own
//! is back. It also pulls from a leader that has [invited](crate::audience) it.
//!
//! Slices come in *feeds*, each of which covers a range of epochs. Feeds may overlap, repeat or go
//! missing. The subscription cuts off what it already has, and asks the dispatcher to rewind when
//! it sees a gap.
//!
//! Invariant: the feeds that it hands to the scheduler cover every epoch exactly once, in order.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Epoch, Event, LaneId, NodeId, Pull, Time, Zone,
    log::Stamp,
    message::{HealthIssue, Slices, Up},
};

use crate::{audience::Audience, context::Context};

pub struct Subscription {
    lane: LaneId,
    home: Zone,
    /// The dispatcher that is relied on, and also carries what this replica sends.
    dispatcher: Zone,
    /// Comes due when that dispatcher has been silent or out of touch for too long.
    failover: Pull,
    /// The newest epoch, and when a dispatcher last named it.
    head: Option<(Epoch, Time)>,
    /// The first head that was news, and so was ordered after this replica started.
    pub goal: Option<Epoch>,
    received: Stamp,
    /// Whether a dispatcher that has got as far has found no fork since this replica started.
    is_checked: bool,
    /// Received but not admitted. Dispatchers bound it, by what has been acknowledged.
    backlog: VecDeque<Slices>,
    /// By zone: whether that dispatcher should go back to `received`.
    rewind: [bool; 3],
    /// Every message after a gap reveals the gap again. This limits the requests to go back.
    next_rewind_at: Time,
    /// When to send an [`Up::Pull`] even if there is no news.
    keep_alive_at: Time,
    /// Whether there is news for the dispatcher.
    owes_pull: bool,
    health_issue: Option<HealthIssue>,
    head_lifetime: Duration,
    max_current_lag_epochs: u64,
}

impl Subscription {
    pub fn new(admitted: Stamp, context: &Context) -> Subscription {
        let (lane, home) = (context.feeding_lane(), context.me.zone());
        Subscription {
            lane,
            home,
            dispatcher: home,
            failover: Pull::after_grace(context.now, &context.tuning.pull.dispatcher),
            head: None,
            goal: None,
            received: admitted,
            is_checked: admitted.epoch <= context.settings.genesis.epoch,
            backlog: VecDeque::new(),
            rewind: [true; 3],
            next_rewind_at: context.now + context.tuning.pull.rewind_interval,
            keep_alive_at: context.now,
            owes_pull: true,
            health_issue: None,
            head_lifetime: context.tuning.executor.head_lifetime,
            max_current_lag_epochs: context.tuning.executor.max_current_lag_epochs,
        }
    }

    pub fn dispatcher(&self) -> NodeId {
        NodeId::Sequencer(self.lane, self.dispatcher)
    }

    /// How many epochs `admitted` is behind the newest, if any dispatcher is in touch.
    pub fn lag(&self, admitted: Epoch, now: Time) -> Option<u64> {
        let (head, _) = self.head.filter(|&(_, heard)| now - heard < self.head_lifetime)?;
        Some(head.0.saturating_sub(admitted.0))
    }

    pub fn is_current(&self, admitted: Epoch, now: Time) -> bool {
        self.lag(admitted, now).is_some_and(|lag| lag <= self.max_current_lag_epochs)
    }

    /// Whether it is in touch, and not current.
    pub fn is_behind(&self, admitted: Epoch, now: Time) -> bool {
        self.lag(admitted, now).is_some_and(|lag| lag > self.max_current_lag_epochs)
    }

    /// The last epoch that was no longer current when this replica started.
    pub fn replayed_through(&self) -> Option<Epoch> {
        let first_head = self.goal.or(self.head.map(|(head, _)| head))?;
        Some(first_head.back(self.max_current_lag_epochs))
    }

    /// Whether `complete` is past everything that was ordered before this replica started.
    pub fn has_caught_up(&self, complete: Epoch) -> bool {
        self.goal.is_some_and(|goal| complete >= goal)
    }

    pub fn receive(&mut self, from: Zone, feed: Slices, context: &Context) {
        let now = context.now;
        self.is_checked |= (feed.after..=feed.through.epoch).contains(&self.received.epoch);
        // Until then it is out of touch, so it neither serves nor gives its state to a sibling.
        if let Some(head) = feed.head.filter(|_| self.is_checked) {
            if self.head.is_some_and(|(known, _)| head > known) {
                self.goal.get_or_insert(head);
            }
            self.head = Some((self.head.map_or(head, |(known, _)| known.max(head)), now));
            let keeps_up =
                feed.through.epoch >= self.received.epoch.back(self.max_current_lag_epochs);
            if keeps_up && (from == self.dispatcher || from == self.home) {
                self.dispatcher = from;
                self.failover = Pull::after_grace(now, &context.tuning.pull.dispatcher);
            }
        }
        if feed.after > self.received.epoch {
            self.rewind[from.index()] = true;
            self.owes_pull |= now >= self.next_rewind_at;
        } else if feed.through.epoch > self.received.epoch {
            self.append(feed);
        } else {
            self.owes_pull |= !feed.slices.is_empty();
        }
    }

    /// Takes what is new in a feed, unless that would leave a gap.
    pub fn append(&mut self, mut feed: Slices) {
        if (feed.after..feed.through.epoch).contains(&self.received.epoch) {
            feed.slices.retain(|slice| slice.epoch > self.received.epoch);
            feed.after = std::mem::replace(&mut self.received, feed.through).epoch;
            match self.backlog.back_mut().filter(|_| feed.slices.is_empty()) {
                Some(last) => (last.through, last.time) = (feed.through, feed.time),
                None => self.backlog.push_back(feed),
            }
        }
    }

    pub fn received(&self) -> Epoch {
        self.received.epoch
    }

    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// A dispatcher checks a replica's history before it says that its slices are gone, too.
    pub fn hear_gone(&mut self) {
        self.is_checked = true;
    }

    pub fn hear_invitation(&mut self, from: Zone) {
        self.owes_pull |= from != self.home && from != self.dispatcher;
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// The next feed to admit.
    pub fn pop(&mut self) -> Option<Slices> {
        let feed = self.backlog.pop_front()?;
        self.owes_pull |= !feed.slices.is_empty();
        Some(feed)
    }

    pub fn is_troubled(&self) -> bool {
        self.health_issue.is_some() && self.head.is_some()
    }

    pub fn set_health_issue(&mut self, health_issue: Option<HealthIssue>) {
        self.owes_pull |= health_issue != self.health_issue;
        self.health_issue = health_issue;
    }

    /// Returns whether it has sent a pull.
    pub fn poll(&mut self, admitted: Epoch, audience: &Audience, context: &mut Context) -> bool {
        let (now, tuning) = (context.now, &context.tuning.pull);
        if self.failover.poll(now, &tuning.dispatcher).is_some() {
            (self.dispatcher, self.owes_pull) = (self.dispatcher.plus(1), true);
            self.rewind[self.dispatcher.index()] = true;
            context.counters.count(Event::DispatcherChanged);
        }
        let pulls = self.owes_pull || now >= self.keep_alive_at;
        if pulls {
            (self.keep_alive_at, self.owes_pull) = (now + tuning.subscription_keep_alive, false);
            for zone in [0, 1, 2].map(|steps| self.home.plus(steps)) {
                let is_invited = zone != self.home && zone != self.dispatcher;
                // One that is behind would get its replay twice.
                if is_invited && (!audience.has_lease(zone, now) || self.is_behind(admitted, now)) {
                    continue;
                }
                let rewind = std::mem::take(&mut self.rewind[zone.index()]);
                if rewind {
                    self.next_rewind_at = now + context.tuning.pull.rewind_interval;
                }
                let pull = Up::Pull {
                    received: self.received,
                    admitted,
                    rewind,
                    is_invited,
                    health_issue: self.health_issue.clone(),
                    task_share_bytes: context.settings.memory.lock_bytes(),
                };
                context.send(NodeId::Sequencer(self.lane, zone), pull);
            }
        }
        context.wake_by(self.failover.due().min(self.keep_alive_at));
        pulls
    }
}

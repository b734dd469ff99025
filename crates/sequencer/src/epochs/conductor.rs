//! The epoch leader's part in [moves](lockstep_model::moves): it puts their steps, switches and ends in the log.
//! It also moves partitions on from [standby](lockstep_model::standby), and closes an [era](lockstep_model::era).
//!
//! It acts on a move when majorities of the replicas concerned have lately said that they are ready. All its state
//! can be lost: a new leader hears the same wishes, and at worst orders a step early.

use std::collections::BTreeMap;

use lockstep_model::{
    Config, Epoch, Event, PartitionId, Time, Zone,
    log::EpochRecord,
    moves::{Cause, Move, MoveId, Next, Phase, Wish, Wishes},
    standby::Stage,
};

use crate::context::Context;

/// A wish counts for this many of the intervals at which it is repeated.
const WISH_LIFETIME_REPORTS: u32 = 3;

#[derive(Default)]
pub struct Conductor {
    /// The latest of each replica, and when they came.
    wishes: BTreeMap<(PartitionId, Zone), (Wishes, Time)>,
    stepped: BTreeMap<MoveId, Steps>,
    /// The version of a paused configuration, and when this leader first saw it.
    paused: Option<(u32, Time)>,
}

/// How far a move has got under this leader.
struct Steps {
    /// The epochs of the last ones, newest first.
    ordered: Vec<Epoch>,
    /// Of the source and of the target: the last that one replica has finished, and the last that a majority has.
    finished: [[Epoch; 2]; 2],
    /// When any last changed. Open steps may have to finish in turn, and all before the next is ordered.
    advanced_at: Time,
}

impl Conductor {
    pub fn hear(&mut self, replica: (PartitionId, Zone), wishes: Wishes, now: Time) {
        self.wishes.insert(replica, (wishes, now));
    }

    /// The steps that the next epoch should hold, and the configuration that it should begin.
    pub fn decide(&mut self, config: &Config, context: &Context) -> (Vec<MoveId>, Option<Config>) {
        let lifetime = WISH_LIFETIME_REPORTS * context.settings.report_interval;
        self.wishes.retain(|_, (_, at)| context.now - *at < lifetime);
        self.stepped.retain(|&id, _| config.moves.get(id).is_some());
        if config.is_paused() {
            return (Vec::new(), self.end_of_pause(config, context));
        }
        let (mut steps, mut next) = (Vec::new(), None);
        for active in &config.moves.active {
            match self.next(active, context) {
                Some(Next::Step) => steps.push(active.id),
                Some(Next::Advance) => {
                    next.get_or_insert_with(|| config.next()).advance_move(active.id)
                }
                Some(Next::Cancel(cause)) => {
                    next.get_or_insert_with(|| config.next()).cancel_move(active.id, cause)
                }
                None => {}
            }
        }
        for (partition, &standby) in
            (config.placement.topology().partitions..).map(PartitionId).zip(&config.standby)
        {
            let heard = Zone::ALL.iter().filter_map(|&zone| self.wishes.get(&(partition, zone)));
            let ready = heard.filter(|(wishes, _)| wishes.standby == Some(standby)).count();
            let active = next.as_ref().unwrap_or(config).placement.topology().partitions;
            let advances = match standby.stage {
                Stage::Joining => ready == Zone::ALL.len() && partition.0 == active,
                Stage::Retiring => ready >= 2,
                Stage::Drained => false,
            };
            if advances {
                next.get_or_insert_with(|| config.next()).advance_partition(partition);
            }
        }
        (steps, next)
    }

    /// Takes note of an epoch that has just been cut.
    pub fn ordered(&mut self, record: &EpochRecord, context: &mut Context) {
        for id in &record.move_steps {
            let steps = self.stepped.get_mut(id).expect("this leader has decided on it");
            steps.ordered.rotate_right(1);
            (steps.ordered[0], steps.advanced_at) = (record.epoch, context.now);
        }
        if let Some(Config { moves, version, .. }) =
            record.config_change.as_ref().map(|it| &*it.config)
            && let Some((id, Cause::Lapsed)) = moves.last_cancelled
            && moves.get(id).is_some_and(|it| it.since == *version)
        {
            context.counters.count(Event::MoveLapsed);
        }
    }

    /// A third replica that misses the close must fetch state, so it is waited for, but not for long.
    fn end_of_pause(&mut self, config: &Config, context: &Context) -> Option<Config> {
        self.paused.take_if(|(version, _)| *version != config.version);
        let waited = context.now - self.paused.get_or_insert((config.version, context.now)).1;
        let max_pause = context.tuning.sequencer.ordering.max_pause;
        let needed = if waited > max_pause / 5 { 2 } else { Zone::ALL.len() };
        let is_stored = config.topology().all_partitions().all(|partition| {
            let heard = Zone::ALL.iter().filter_map(|&zone| self.wishes.get(&(partition, zone)));
            heard.filter(|(it, _)| it.stored_pause == Some(config.version)).count() >= needed
        });
        match is_stored {
            true => Some(config.closed()),
            false => (waited > max_pause).then(|| Config { lane_change: None, ..config.next() }),
        }
    }

    fn next(&mut self, active: &Move, context: &Context) -> Option<Next> {
        let reported = [active.source, active.target].map(|it| self.finished(active, it));
        let steps = self.stepped.entry(active.id).or_insert_with(|| Steps {
            ordered: vec![Epoch(0); context.tuning.sequencer.ordering.max_open_steps],
            finished: reported,
            advanced_at: context.now,
        });
        for (finished, reported) in steps.finished.iter_mut().flatten().zip(reported.concat()) {
            if reported > *finished {
                (*finished, steps.advanced_at) = (reported, context.now);
            }
        }
        let since = steps.advanced_at;
        let awaited = [steps.ordered[0], steps.ordered[steps.ordered.len() - 1]];
        let [source, target] = [active.source, active.target].map(|partition| {
            let is_worker = active.workers().any(|it| it == partition);
            self.agreed(active, partition, if is_worker { awaited } else { [Epoch(0); 2] })
        });
        match (active.phase, source, target) {
            (Phase::Cancelled, _, next) => next,
            (_, cancel @ Some(Next::Cancel(_)), _) | (_, _, cancel @ Some(Next::Cancel(_))) => {
                cancel
            }
            (_, Some(Next::Advance), Some(Next::Advance)) => Some(Next::Advance),
            (_, Some(_), Some(_)) => Some(Next::Step),
            (Phase::Copying, ..) => {
                let has_lapsed =
                    context.now - since > context.tuning.sequencer.ordering.move_timeout;
                has_lapsed.then_some(Next::Cancel(Cause::Lapsed))
            }
            (Phase::Switched, ..) => None,
        }
    }

    /// The last step that the partition's quickest replica has reported, and the same for the second.
    fn finished(&self, active: &Move, partition: PartitionId) -> [Epoch; 2] {
        let each = self.wishes_for(active, partition).map(|wish| wish.after);
        each.fold([Epoch(0); 2], |[first, second], it| [first.max(it), second.max(first.min(it))])
    }

    fn wishes_for(&self, active: &Move, partition: PartitionId) -> impl Iterator<Item = &Wish> {
        let heard = Zone::ALL.iter().filter_map(move |&zone| self.wishes.get(&(partition, zone)));
        let wishes = heard.flat_map(|(wishes, _)| &wishes.moves);
        wishes.filter(|wish| (wish.id, wish.phase) == (active.id, active.phase))
    }

    /// What a majority of a partition is ready for. One replica's memory is reason enough to cancel.
    ///
    /// To advance, a replica must have finished the last step. To take another, the oldest that may be open.
    fn agreed(
        &self,
        active: &Move,
        partition: PartitionId,
        [last_step, oldest]: [Epoch; 2],
    ) -> Option<Next> {
        let wishes = self.wishes_for(active, partition).filter(|wish| {
            let awaited = match wish.next {
                Next::Step if wish.may_overlap => oldest,
                Next::Step | Next::Advance => last_step,
                Next::Cancel(_) => Epoch(0),
            };
            wish.after >= awaited
        });
        let nexts = Vec::from_iter(wishes.map(|wish| wish.next));
        let count = |next| nexts.iter().filter(|&&it| it == next).count();
        let is_agreed = |&next: &Next| count(next) >= 2 || next == Next::Cancel(Cause::TooBusy);
        let can_step = count(Next::Step) + count(Next::Advance) >= 2;
        nexts.iter().copied().find(is_agreed).or(can_step.then_some(Next::Step))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, NodeId, Settings, Slot, Topology};

    use super::*;

    /// The target's replicas report these steps, two thirds of the timeout apart. Gives the first report after which the
    /// move is cancelled. The source has no room for another page, so it has no wish.
    fn lapse_after(reports: &[[u64; 3]]) -> Option<usize> {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions: 2, lanes: 1 });
        let mut context = Context::new(me, topology, Settings::default(), 1, Time::default());
        let (mut config, target) = (Config::first(topology).next(), PartitionId(1));
        let id = config.begin_move([Slot(0)].into_iter().collect(), target, 512);
        let mut conductor = Conductor::default();
        reports.iter().position(|finished| {
            context.now = context.now + context.tuning.sequencer.ordering.move_timeout * 2 / 3;
            for (zone, &finished) in Zone::ALL.into_iter().zip(finished) {
                let (phase, after) = (Phase::Copying, Epoch(finished));
                let moves = vec![Wish { id, phase, after, next: Next::Step, may_overlap: true }];
                conductor.hear((target, zone), Wishes { moves, ..Wishes::default() }, context.now);
            }
            conductor.decide(&config, &context).1.is_some()
        })
    }

    #[test]
    fn a_move_lapses_only_once_its_open_steps_have_stopped_finishing() {
        assert_eq!(lapse_after(&[1, 2, 3, 4, 4, 4].map(|it| [it, 0, 0])), Some(5));
    }

    #[test]
    fn a_move_does_not_lapse_while_the_second_replica_catches_up() {
        assert_eq!(lapse_after(&[1, 2, 3, 4, 4, 4].map(|it| [0, 4, it])), Some(5));
    }

    #[test]
    fn the_third_replica_puts_off_no_lapse() {
        assert_eq!(lapse_after(&[1, 2, 3, 4].map(|it| [it, 4, 4])), Some(2));
    }
}

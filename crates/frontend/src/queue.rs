//! The commands that wait for the core's thread, in one queue for each tenant.
//!
//! The core takes a bounded amount of work in each turn, and the tenants that have commands waiting
//! get equal parts of it. So a flood from one token delays another token by one turn at most.
//!
//! No gate sees the wait here, so it has a bound of its own. A batch that has waited for
//! [`MAX_WAIT`], and for [`MAX_TURNS`] of its tenant's turns, is *overdue*: its tenant sends more than
//! the core can take in. The requests that flood it are refused, which costs the core little. Time
//! alone would not do, since a core that has merely stalled soon catches up.
//!
//! Nothing else is refused here, so an administrator's command cannot find the queue full. Memory is
//! bounded all the same: every batch holds a reservation of its tenant's, and a tenant has only one
//! query waiting at a time.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use lockstep_model::Tenant;

use crate::Command;
use lockstep_platform::reactor::Inbox;

/// A turn must stay far shorter than an election timeout, however much the clients send.
const WEIGHT_PER_TURN: usize = 1024;
/// As much as a flow may have waiting at a gate.
pub(crate) const MAX_WAIT: Duration = Duration::from_millis(100);
const MAX_TURNS: u64 = 16;
/// Overdue requests of one kind may have this fraction of their tenant's turn. So those that only
/// travel with a flood are not refused with it.
const OVERDUE_DIVISOR: usize = 4;

pub struct Commands {
    /// The tenant that is served first in the next turn is at the front. No queue is empty.
    queues: Mutex<VecDeque<Queue>>,
    alarm: Arc<Inbox<()>>,
}

struct Queue {
    tenant: Option<Tenant>,
    /// How often it has been served.
    turns: u64,
    /// Each with the value of `turns` when it came.
    commands: VecDeque<(Command, u64)>,
}

impl Commands {
    /// `alarm` wakes the core's thread.
    pub fn new(alarm: Arc<Inbox<()>>) -> Arc<Commands> {
        Arc::new(Commands { queues: Mutex::default(), alarm })
    }

    /// `tenant` is `None` for the node's own commands.
    pub fn post(&self, tenant: Option<Tenant>, command: Command) {
        let mut queues = self.queues.lock().unwrap();
        let was_idle = queues.is_empty();
        match queues.iter_mut().find(|queue| queue.tenant == tenant) {
            Some(Queue { commands, turns, .. }) => {
                if !matches!(command, Command::Submit(_) | Command::Drain | Command::Stop) {
                    commands.retain(|(earlier, _)| !earlier.is_abandoned());
                }
                commands.push_back((command, *turns));
            }
            None => queues.push_back(Queue { tenant, turns: 0, commands: [(command, 0)].into() }),
        }
        drop(queues);
        if was_idle {
            self.alarm.wake();
        }
    }

    /// The commands for one turn of the core. If any are left, the core's next wait ends at once.
    pub fn take_turn(&self) -> Vec<Command> {
        let mut queues = self.queues.lock().unwrap();
        let (mut taken, mut weight, now) = (Vec::new(), 0, Instant::now());
        let part = WEIGHT_PER_TURN.div_ceil(queues.len().max(1));
        for _ in 0..queues.len() {
            let mut queue = queues.pop_front().expect("counted");
            weight += queue.take(part, now, &mut taken);
            if !queue.commands.is_empty() {
                queues.push_back(queue);
            }
            if weight >= WEIGHT_PER_TURN {
                break;
            }
        }
        let has_more = !queues.is_empty();
        drop(queues);
        if has_more {
            self.alarm.wake();
        }
        taken
    }

    #[cfg(any(test, fuzzing))]
    pub fn take(&self) -> Vec<Command> {
        let mut queues = self.queues.lock().unwrap();
        queues.drain(..).flat_map(|queue| queue.commands).map(|(command, _)| command).collect()
    }
}

impl Queue {
    /// Takes about `part` of weight, and all that is overdue. Returns the weight.
    fn take(&mut self, part: usize, now: Instant, taken: &mut Vec<Command>) -> usize {
        self.turns += 1;
        let (mut weight, mut kept_by_kind) = (0, [0; 256]);
        while let Some((command, came)) = self.commands.front_mut() {
            if let Command::Submit(batch) = command
                && self.tenant.is_some()
                && self.turns - *came > MAX_TURNS
                && batch.waited(now) > MAX_WAIT
            {
                batch.keep_only(|submission| {
                    let kept = &mut kept_by_kind[usize::from(submission.kind())];
                    *kept += 1;
                    weight < part && *kept <= part.div_ceil(OVERDUE_DIVISOR)
                });
                weight += if batch.submissions.is_empty() { 0 } else { command.weight() };
            } else if weight < part {
                weight += command.weight();
            } else {
                break;
            }
            taken.extend(self.commands.pop_front().map(|(command, _)| command));
        }
        weight
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        LaneId, NodeId, Settings, Time, Topology, Zone,
        txn::{Access, Draft, Op},
    };
    use lockstep_platform::reactor::Reactor;
    use lockstep_sequencer::{Answer, Effects, Refusal, Sequencer, Submission, Wait};

    use super::*;
    use crate::{
        Batch, Waiters,
        budget::Pool,
        mailbox::{Mailbox, Ticket},
    };

    const TOPOLOGY: Topology = Topology { partitions: 1, lanes: 1 };

    /// A request for each operation. They were read a second ago, and have a timeout of 200 ms.
    fn old_batch(ops: impl Iterator<Item = Op>) -> Batch {
        let (received, timeout) = (Instant::now() - Duration::from_secs(1), 2 * MAX_WAIT);
        let submission = |op| {
            let txn = Draft { id: None, accesses: vec![Access::read("k")], op }.seal(1).unwrap();
            let ticket = Ticket { sequence: 0, request_bytes: 0, received };
            (ticket, Submission::new(&txn, TOPOLOGY, Wait::Outcome, timeout, Default::default()))
        };
        let account = Pool::new(usize::MAX).open_account();
        Batch {
            mailbox: Mailbox::new(&account),
            submissions: ops.map(submission).collect(),
            overdue: Vec::new(),
            arrived: received,
            reservation: account.charge(0),
        }
    }

    fn call() -> Op {
        Op::Call { module: "m".into(), procedure: "p".into(), args: Vec::new(), discover: false }
    }

    /// Posts so many turns' worth of reads, with a call for each 127. Gives the turns that it takes
    /// to empty the queue, and the reads and calls that are refused.
    fn drain(turns: usize) -> (u64, [usize; 2]) {
        let commands = Commands::new(Reactor::new().unwrap().inbox());
        let batch = || old_batch(std::iter::repeat_n(Op::Read, 127).chain([call()]));
        let (batches, call_kind) =
            (turns * WEIGHT_PER_TURN / 128, batch().submissions[127].1.kind());
        (0..batches).for_each(|_| commands.post(Some(Tenant(2)), Command::Submit(batch())));
        let (mut turns, mut refused) = (0, [127 * batches, batches]);
        while let turn @ [_, ..] = &commands.take_turn()[..] {
            turns += 1;
            for command in turn {
                let Command::Submit(batch) = command else { unreachable!() };
                assert_eq!(batch.submissions.len() + batch.overdue.len(), 128);
                for (_, submission) in &batch.submissions {
                    refused[usize::from(submission.kind() == call_kind)] -= 1;
                }
            }
        }
        (turns, refused)
    }

    #[test]
    fn what_has_gathered_during_a_stall_is_taken_in() {
        assert_eq!(drain(10), (10, [0, 0]));
    }

    #[test]
    fn a_flood_that_the_core_cannot_take_in_is_refused_without_the_calls_that_it_travels_with() {
        let (turns, [reads, calls]) = drain(40);
        assert_eq!((turns, calls), (MAX_TURNS + 1, 0));
        assert!(reads > 20 * WEIGHT_PER_TURN);
    }

    #[test]
    fn the_wait_for_the_core_counts_against_a_timeout() {
        let (me, now) = (NodeId::Sequencer(LaneId(0), Zone(0)), Time::default());
        let mut core = Sequencer::new(me, TOPOLOGY, Settings::default(), Default::default(), now);
        let mut effects = Effects::default();
        let batch = old_batch([call()].into_iter());
        Waiters::default().submit(now, batch, &mut core, &mut effects.answers);
        core.poll(now, &mut effects).unwrap();
        assert!(matches!(effects.answers[..], [(_, Answer::Refused(Refusal::Late))]));
    }

    #[test]
    fn a_command_does_not_wait_behind_the_flood_of_another_tenant() {
        let commands = Commands::new(Reactor::new().unwrap().inbox());
        (0..100 * WEIGHT_PER_TURN).for_each(|_| commands.post(Some(Tenant(2)), Command::Drain));
        commands.post(Some(Tenant(3)), Command::Stop);

        let turn = commands.take_turn();
        assert!(turn.len() <= WEIGHT_PER_TURN);
        assert!(turn.iter().any(|command| matches!(command, Command::Stop)));
        assert_eq!(commands.take_turn().len(), WEIGHT_PER_TURN);
    }
}

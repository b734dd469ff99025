//! The commands that wait for the core's thread, in one queue for each tenant.
//!
//! The core takes a bounded amount of work in each turn, and the tenants that have commands waiting
//! get equal parts of it. So a flood from one token delays another token by one turn at most.
//!
//! No command is ever refused here, so an administrator's command cannot find the queue full. The
//! queues are bounded all the same: every batch holds a reservation of its tenant's memory, and a
//! tenant has only one query waiting at a time.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use lockstep_model::Tenant;

use crate::Command;
use lockstep_platform::reactor::Inbox;

/// A turn must stay far shorter than an election timeout, however much the clients send.
const WEIGHT_PER_TURN: usize = 1024;

pub struct Commands {
    /// The tenant that is served first in the next turn is at the front. No queue is empty.
    queues: Mutex<VecDeque<Queue>>,
    alarm: Arc<Inbox<()>>,
}

struct Queue {
    tenant: Option<Tenant>,
    commands: VecDeque<Command>,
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
            Some(Queue { commands, .. }) => {
                if !matches!(command, Command::Submit(_) | Command::Drain | Command::Stop) {
                    commands.retain(|earlier| !earlier.is_abandoned());
                }
                commands.push_back(command);
            }
            None => queues.push_back(Queue { tenant, commands: [command].into() }),
        }
        drop(queues);
        if was_idle {
            self.alarm.wake();
        }
    }

    /// The commands for one turn of the core. If any are left, the core's next wait ends at once.
    pub fn take_turn(&self) -> Vec<Command> {
        let mut queues = self.queues.lock().unwrap();
        let (mut taken, mut weight) = (Vec::new(), 0);
        let part = WEIGHT_PER_TURN.div_ceil(queues.len().max(1));
        for _ in 0..queues.len() {
            let (mut queue, end) = (queues.pop_front().expect("counted"), weight + part);
            while weight < end
                && let Some(command) = queue.commands.pop_front()
            {
                weight += command.weight();
                taken.push(command);
            }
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
        self.queues.lock().unwrap().drain(..).flat_map(|queue| queue.commands).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_platform::reactor::Reactor;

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

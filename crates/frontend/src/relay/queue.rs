//! The commands that wait for the core's thread, in one queue for each tenant.
//!
//! The core takes a bounded amount of work in each turn, and the tenants that have commands waiting
//! get equal parts of it. So a flood from one token delays another token by one turn at most.
//!
//! No gate sees the wait here. So when a tenant sends more than the core can take in, the API's threads are told
//! to [refuse its excess](crate::relay::queue_floods).
//!
//! Nothing is refused here, so an administrator's command cannot find the queue full. Memory is
//! bounded all the same: every batch holds a reservation of its tenant's, and a tenant has only one
//! query waiting at a time.
//!
//! A wake-up costs the core more than many requests do. So a few requests may be queued without one,
//! while the core is about to wake for the batch that they would join. It leaves them here in most of its other turns
//! too, since only requests that are taken together form convoys.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::Instant,
};

use lockstep_model::{Placement, Tenant};
use lockstep_sequencer::{Flood, FloodRoom};

use crate::{
    Command,
    relay::queue_floods::Service,
    shares::{floods::Floods, naps},
};
use lockstep_platform::reactor::Inbox;

/// A turn must stay far shorter than an election timeout, however much the clients send.
const WEIGHT_PER_TURN: usize = 1024;
/// The weight that may wait without waking the core. Taking it in delays the batch that it joins.
const MAX_UNANNOUNCED_WEIGHT: usize = 256;

pub struct Commands {
    /// The tenant that is served first in the next turn is at the front. Only a queue that has just had a flood can be empty.
    queues: Mutex<VecDeque<Queue>>,
    alarm: Arc<Inbox<()>>,
    news: Mutex<News>,
    /// What need not be posted at all.
    pub floods: Floods,
}

/// What has been posted since the core last took commands.
#[derive(Default)]
struct News {
    /// A command that cannot wait counts as [`usize::MAX`].
    weight: usize,
    max_unannounced_weight: usize,
    is_announced: bool,
    /// When the core took commands, and when its next batch leaves.
    taken_at: Option<Instant>,
    next_batch: Option<Instant>,
}

impl News {
    /// As in a [nap](naps), requests wait for half of the time that is left at most.
    fn may_gather(&self, now: Instant) -> bool {
        let may_wait = self.max_unannounced_weight > 0 && !self.is_announced;
        self.taken_at.zip(self.next_batch).is_some_and(|(taken_at, next_batch)| {
            may_wait && next_batch - now > naps::MIN_NAP.max(now - taken_at)
        })
    }
}

#[derive(Default)]
struct Queue {
    tenant: Option<Tenant>,
    commands: VecDeque<Command>,
    /// In those.
    requests: usize,
    service: Service,
}

impl Commands {
    /// `alarm` wakes the core's thread.
    pub fn new(alarm: Arc<Inbox<()>>) -> Arc<Commands> {
        Arc::new(Commands {
            queues: Mutex::default(),
            alarm,
            news: Mutex::default(),
            floods: Floods::default(),
        })
    }

    /// `tenant` is `None` for the node's own commands.
    pub fn post(&self, tenant: Option<Tenant>, command: Command) {
        let (may_wait, requests) = (command.can_wait_for_tick(), command.submissions());
        let weight = if may_wait { command.weight() } else { usize::MAX };
        let mut queues = self.queues.lock().unwrap();
        match queues.iter_mut().find(|queue| queue.tenant == tenant) {
            Some(Queue { commands, requests, service, .. }) => {
                service.note_posted(command.submissions());
                *requests += command.submissions();
                if !matches!(
                    command,
                    Command::Submit(_) | Command::Watch(_) | Command::Drain | Command::Stop
                ) {
                    commands.retain(|earlier| !earlier.is_abandoned());
                }
                commands.push_back(command);
            }
            None => queues.push_back(Queue {
                tenant,
                requests: command.submissions(),
                commands: [command].into(),
                ..Queue::default()
            }),
        }
        drop(queues);
        self.announce(|news| {
            news.weight = news.weight.saturating_add(weight);
            naps::note_requests(requests, news.next_batch.filter(|_| may_wait));
        });
    }

    /// The core says before each wait whether it will wake in time for the next batch anyway, and when that leaves.
    pub fn let_requests_wait(&self, may_wait: bool, next_batch: Option<Instant>) {
        let max_weight = if may_wait { MAX_UNANNOUNCED_WEIGHT } else { 0 };
        self.announce(|news| {
            (news.max_unannounced_weight, news.next_batch) = (max_weight, next_batch)
        });
    }

    /// Changes the news, and wakes the core if it must now hear of them.
    fn announce(&self, change: impl FnOnce(&mut News)) {
        let mut news = self.news.lock().unwrap();
        change(&mut news);
        let is_due = !news.is_announced && news.weight > news.max_unannounced_weight;
        news.is_announced |= is_due;
        drop(news);
        if is_due {
            self.alarm.wake();
        }
    }

    /// The commands for one turn of the core. If any are left, the core's next wait ends at once.
    pub fn take_turn(&self) -> Vec<Command> {
        let (now, mut news) = (Instant::now(), self.news.lock().unwrap());
        if news.may_gather(now) {
            return Vec::new();
        }
        (news.weight, news.is_announced, news.taken_at) = (0, false, Some(now));
        drop(news);
        let mut queues = self.queues.lock().unwrap();
        let (mut taken, mut weight) = (Vec::new(), 0);
        let part = WEIGHT_PER_TURN.div_ceil(queues.len().max(1));
        for _ in 0..queues.len() {
            let mut queue = queues.pop_front().expect("counted");
            weight += queue.take(part, now, &mut taken);
            if queue.service.outlasts_turn(queue.commands.is_empty()) {
                queues.push_back(queue);
            }
            if weight >= WEIGHT_PER_TURN {
                break;
            }
        }
        let has_more = queues.iter().any(|it| !it.commands.is_empty());
        drop(queues);
        if has_more {
            self.announce(|news| news.weight = usize::MAX);
        }
        taken
    }

    /// Call it after each turn, with the number of its answers and the floods at the core's gates.
    pub fn publish_floods<'a>(
        &self,
        answers: usize,
        placement: &Placement,
        at_gates: impl Iterator<Item = (&'a Flood, FloodRoom)>,
    ) {
        let mut in_queues = Vec::new();
        for Queue { tenant, commands, requests, service } in self.queues.lock().unwrap().iter_mut()
        {
            if let Some(tenant) = *tenant {
                service.note_answers(answers);
                in_queues.extend(service.floods(tenant, commands, *requests));
            }
        }
        let mut all: Vec<(&Flood, FloodRoom)> = at_gates.collect();
        all.extend(in_queues.iter().map(|(flood, room)| (flood, *room)));
        self.floods.publish(placement, all.iter().copied());
    }

    #[cfg(any(test, fuzzing))]
    pub fn take(&self) -> Vec<Command> {
        self.announce(|news| (news.weight, news.is_announced) = (0, false));
        let mut queues = self.queues.lock().unwrap();
        queues.drain(..).flat_map(|queue| queue.commands).collect()
    }
}

impl Queue {
    /// Takes about `part` of weight, and returns the weight.
    fn take(&mut self, part: usize, now: Instant, taken: &mut Vec<Command>) -> usize {
        self.service.note_turn(part, self.requests, now);
        let mut weight = 0;
        while weight < part
            && let Some(command) = self.commands.pop_front()
        {
            weight += command.weight();
            self.requests -= command.submissions();
            taken.push(command);
        }
        weight
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use lockstep_api as api;
    use lockstep_model::{
        LaneId, NodeId, Settings, Time, Topology, Zone,
        txn::{Access, Draft, Op},
    };
    use lockstep_platform::reactor::Reactor;
    use lockstep_sequencer::{Answer, Effects, Refusal, Sequencer, Submission, Wait};
    use prost::Message;

    use super::*;
    use crate::{
        Batch, Waiters,
        frontend::Route,
        relay::{
            mailbox::{Mailbox, Ticket},
            queue_floods::{MAX_WAIT, SLOW_START},
        },
        shares::budget::Pool,
    };

    const TOPOLOGY: Topology = Topology { partitions: 1, lanes: 1 };

    /// A call for each procedure and key. They were read a second ago, and have a timeout of 200 ms.
    pub fn old_batch(calls: impl Iterator<Item = (&'static str, String)>) -> Batch {
        let (received, timeout) = (Instant::now() - Duration::from_secs(1), 2 * MAX_WAIT);
        let submission = |((procedure, key), sequence): ((&str, String), u64)| {
            let (module, procedure) = ("shop".into(), procedure.into());
            let op = Op::Call { module, procedure, args: Vec::new(), discover: false };
            let txn = Draft { id: None, accesses: vec![Access::write(key)], op }.seal(1).unwrap();
            let ticket =
                Ticket { sequence, request_bytes: 0, received, min_epoch: Default::default() };
            (
                ticket,
                Submission::new(&txn, &TOPOLOGY.into(), Wait::Outcome, timeout, Default::default()),
            )
        };
        let account = Pool::new(usize::MAX).open_account();
        Batch {
            mailbox: Mailbox::new(&account),
            submissions: calls.zip(0..).map(submission).collect(),
            arrived: received,
            reservation: account.charge(0),
        }
    }

    /// A queue of calls, of which a slow core has taken in too few.
    fn overloaded(call: fn(usize) -> (&'static str, String)) -> Arc<Commands> {
        let commands = Commands::new(Reactor::new().unwrap().inbox());
        for first in (0..32 * WEIGHT_PER_TURN).step_by(128) {
            commands.post(
                Some(Tenant::ANYONE),
                Command::Submit(old_batch((first..first + 128).map(call))),
            );
        }
        for turn in 0..3 {
            assert!(commands.floods.current().is_none(), "{turn} turns may be a stall");
            std::thread::sleep(MAX_WAIT / 10);
            commands.take_turn();
            commands.publish_floods(0, &TOPOLOGY.into(), [].into_iter());
        }
        commands
    }

    #[test]
    fn only_a_few_requests_wait_without_waking_the_core_and_only_while_it_allows_that() {
        let mut reactor = Reactor::new().unwrap();
        let commands = Commands::new(reactor.inbox());
        let mut is_woken = || {
            reactor.wait(Time::default()).unwrap();
            !reactor.events().is_empty()
        };
        let post = |count: usize| {
            let batch = old_batch((0..count).map(|number| ("trade", format!("player{number}"))));
            commands.post(Some(Tenant(2)), Command::Submit(batch));
        };
        let causes: [&dyn Fn(); 3] =
            [&|| post(1), &|| commands.let_requests_wait(false, None), &|| {
                commands.post(None, Command::Stop)
            }];
        for cause in causes {
            commands.take_turn();
            commands.let_requests_wait(true, Some(Instant::now() + Duration::from_secs(3600)));
            post(MAX_UNANNOUNCED_WEIGHT);
            assert!(!is_woken() && commands.take_turn().is_empty());
            cause();
            assert!(is_woken());
            assert!(!commands.take_turn().is_empty());
        }
        commands.let_requests_wait(true, Some(Instant::now()));
        post(1);
        assert!(
            !is_woken() && !commands.take_turn().is_empty(),
            "it must be in time for its batch"
        );
    }

    #[test]
    fn what_has_gathered_is_taken_in_however_long_it_has_waited() {
        let commands = overloaded(|_| ("trade", "stock".into()));
        let taken = (0..29).flat_map(|_| commands.take_turn()).map(|it| it.submissions());
        assert_eq!(taken.sum::<usize>(), 29 * WEIGHT_PER_TURN);
    }

    #[test]
    fn a_flood_outlasts_a_short_gap_and_then_ends() {
        let commands = overloaded(|_| ("trade", "stock".into()));
        let has_flood_after = |turns| {
            (0..turns).for_each(|_| drop(commands.take_turn()));
            commands.publish_floods(0, &TOPOLOGY.into(), [].into_iter());
            commands.floods.current().is_some()
        };
        assert_eq!([30, 10].map(has_flood_after), [true, false]);
    }

    #[test]
    fn a_new_flood_may_send_little_more_than_is_answered_until_it_has_long_had_room() {
        let commands = Commands::new(Reactor::new().unwrap().inbox());
        for _ in 0..3 {
            for _ in 0..8 {
                let batch = old_batch((0..WEIGHT_PER_TURN).map(|_| ("trade", "stock".into())));
                commands.post(Some(Tenant::ANYONE), Command::Submit(batch));
            }
            std::thread::sleep(MAX_WAIT / 10);
            commands.take_turn();
            commands.publish_floods(0, &TOPOLOGY.into(), [].into_iter());
        }
        let admitted_after = |answers, procedure| {
            commands.publish_floods(answers, &TOPOLOGY.into(), [].into_iter());
            let floods = commands.floods.current().unwrap();
            let calls = old_batch((0..1000).map(|_| (procedure, "stock".into()))).submissions;
            let routes = calls.into_iter().map(|(_, call)| Route::Submit(call));
            routes.filter(|it| floods.take_room(it, Default::default()).is_none()).count()
        };
        (0..40).for_each(|_| drop(commands.take_turn()));
        assert_eq!([admitted_after(0, "trade"), admitted_after(0, "view")], [0, 1000]);
        assert_eq!(admitted_after(800, "trade"), 900);

        std::thread::sleep(SLOW_START);
        commands.take_turn();
        commands.publish_floods(0, &TOPOLOGY.into(), [].into_iter());
        assert!(commands.floods.current().is_none());
    }

    #[test]
    fn a_flood_of_many_procedures_is_refused_after_decoding_too_and_spares_another() {
        const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
        let commands = overloaded(|number| (NAMES[number % 12], format!("page{number}")));
        let is_refused = |&procedure: &&'static str| {
            let (_, call) =
                old_batch([(procedure, "ann".into())].into_iter()).submissions.remove(0);
            let floods = commands.floods.current().unwrap();
            floods.take_room(&Route::Submit(call), Default::default()).is_some()
        };
        // The samples may miss a procedure in one turn.
        assert!(NAMES.into_iter().filter(is_refused).count() >= 6);
        assert!(!is_refused(&"trade"));
    }

    #[test]
    fn a_queue_that_a_slow_core_cannot_serve_in_time_has_its_flood_refused_undecoded() {
        let commands = overloaded(|number| {
            ("trade", if number % 16 == 0 { format!("player{number}") } else { "stock".into() })
        });
        let is_refused = |(tenant, procedure, key): (u32, &str, &'static str)| {
            let call = api::Call {
                procedure: procedure.into(),
                writes: vec![key.into()],
                ..Default::default()
            };
            let operation = Some(api::request::Operation::Call(call));
            let request = api::Request { operation, ..Default::default() }.encode_to_vec();
            commands
                .floods
                .current()
                .unwrap()
                .refusal_of(&request, Tenant(tenant), Default::default())
                .is_some()
        };
        let calls = [
            (Tenant::ANYONE.0, "shop.trade", "stock"),
            (Tenant::ANYONE.0, "shop.trade", "ann"),
            (Tenant::ANYONE.0, "shop.view", "stock"),
            (3, "shop.trade", "stock"),
        ];
        assert_eq!(calls.map(is_refused), [true, false, false, false]);
    }

    #[test]
    fn the_wait_for_the_core_counts_against_a_timeout() {
        let (me, now) = (NodeId::Sequencer(LaneId(0), Zone(0)), Time::default());
        let mut core = Sequencer::new(me, TOPOLOGY, Settings::default(), Default::default(), now);
        let mut effects = Effects::default();
        let batch = old_batch([("trade", "ann".into())].into_iter());
        Waiters::default().submit(now, batch, &mut core);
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

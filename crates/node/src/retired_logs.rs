//! Gives the [`Refill`] of removed partitions' change logs a thread and the siblings' messages. Until that has
//! all that a sibling has, the replica reports a gap in its change log, which `status --wait` and `replace` heed.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use lockstep_executor::Status;
use lockstep_frontend::Refill;
use lockstep_model::{
    NodeId, Position, Time,
    message::{Message, Sibling},
    store::Fault,
};
use lockstep_platform::reactor::{Inbox, Reactor};

use crate::jobs::{self, Pool};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a replica that has begun to serve waits to hear what its siblings have. One may be down.
const PATIENCE: Duration = Duration::from_secs(10);
/// Further messages are dropped, while the disk is slow.
const MAX_JOBS: usize = 16;

pub struct RefillDriver {
    /// Empty, unless this is a replica of partition 0.
    siblings: Vec<NodeId>,
    pool: Pool<Job, Done>,
    finished: Arc<Inbox<Done>>,
    jobs: usize,
    needed: Range<Position>,
    asked_at: Time,
    serving_since: Option<Time>,
    found: Finding,
}

struct Job {
    needed: Range<Position>,
    from: NodeId,
    message: Sibling,
}

struct Done {
    reply: Option<(NodeId, Message)>,
    found: Finding,
}

#[derive(Default)]
struct Finding {
    siblings_heard: usize,
    lacks_any: bool,
    failure: Option<Fault>,
}

impl RefillDriver {
    pub fn new(me: NodeId, refill: Refill, reactor: &Reactor) -> RefillDriver {
        let siblings = match me {
            NodeId::Replica(partition, zone) if partition.0 == 0 => {
                [1, 2].map(|steps| NodeId::Replica(partition, zone.plus(steps))).into()
            }
            _ => Vec::new(),
        };
        let (refill, finished) = (Mutex::new(refill), reactor.inbox());
        let run = move |job: Job| job.run(&mut refill.lock().expect("no thread has panicked"));
        let pool = Pool::new(jobs::REFILL, run, finished.clone());
        let (jobs, needed, asked_at, serving_since, found) = Default::default();
        RefillDriver { siblings, pool, finished, jobs, needed, asked_at, serving_since, found }
    }

    pub fn is_for_it(message: &Sibling) -> bool {
        matches!(message, Sibling::WantRetired | Sibling::Retired(_))
    }

    pub fn receive(&mut self, from: NodeId, message: Sibling) {
        if self.siblings.contains(&from) && self.jobs < MAX_JOBS {
            self.jobs += 1;
            self.pool.run(vec![Job { needed: self.needed.clone(), from, message }]);
        }
    }

    /// The core's own timers make the loop turn often enough.
    pub fn poll(
        &mut self,
        now: Time,
        status: impl FnOnce() -> Status,
        outbox: &mut impl Extend<(NodeId, Message)>,
    ) {
        for Done { reply, found } in self.finished.take() {
            outbox.extend(reply);
            (self.jobs, self.found) = (self.jobs - 1, found);
        }
        if !self.siblings.is_empty() && now - self.asked_at >= ASKING_INTERVAL {
            let Status { serving, retired_changes, .. } = status();
            (self.asked_at, self.needed) = (now, retired_changes);
            self.serving_since = serving.then(|| self.serving_since.unwrap_or(now));
            let asked = self.siblings.iter().filter(|_| !self.needed.is_empty());
            outbox.extend(asked.map(|&it| (it, Message::Sibling(Sibling::WantRetired))));
        }
    }

    pub fn add_to(&self, status: &mut Status, now: Time) {
        let Finding { siblings_heard, lacks_any, failure } = &self.found;
        let is_asking = *siblings_heard < self.siblings.len()
            && self.serving_since.is_none_or(|since| now - since < PATIENCE);
        if !status.retired_changes.is_empty() && (*lacks_any || is_asking) {
            status.change_gap.get_or_insert(status.retired_changes.clone());
            status.is_change_gap_lasting = false;
            let why = failure.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            status
                .notes
                .push(format!("it may lack changes of removed partitions that a sibling has{why}"));
        }
    }
}

impl Job {
    fn run(self, refill: &mut Refill) -> Done {
        refill.needed = self.needed;
        let reply = match self.message {
            Sibling::Retired(message) => refill.hear(self.from, message),
            _ => refill.offer().map(Some),
        };
        let found = Finding {
            siblings_heard: refill.siblings_heard(),
            lacks_any: refill.lacks_any().unwrap_or(true),
            failure: reply.as_ref().err().cloned(),
        };
        let reply = reply.ok().flatten().map(|it| Message::Sibling(Sibling::Retired(it)));
        Done { reply: reply.map(|it| (self.from, it)), found }
    }
}

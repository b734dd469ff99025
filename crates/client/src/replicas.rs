//! The task that takes reads of bounded age straight to the replicas.
//!
//! A read goes to its partition's replica in this client's zone, and if that one is behind or silent, to the next. Such a
//! replica *rests* for a while, so that only a few reads wait for it. Whatever no replica answers is given to the
//! multiplexer, as are reads of several partitions and those whose replica is still being dialled.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use lockstep_api as api;
use lockstep_model::{HashMap, NodeId, PartitionId, Zone};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, timeout},
};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{
    Answer, Error, NodeChannel,
    answer::reason,
    link::{self, Frame},
    nodes::Nodes,
    pending::Submission,
};

const TICK: Duration = Duration::from_millis(5);
/// A replica is left after this silence, or after as long as it took to dial.
const MIN_SILENCE: Duration = Duration::from_millis(20);
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(2);
/// How long a replica may keep a read while it answers others.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(100);
const TURN_REQUESTS: usize = 1024;

pub(crate) fn default_zone() -> Result<Option<u8>, Error> {
    let text = std::env::var("LOCKSTEP_ZONE").ok().filter(|it| !it.is_empty());
    text.as_deref().map(zone_of).transpose()
}

pub(crate) fn zone_of(text: &str) -> Result<u8, Error> {
    let zone = text.trim().parse().ok().filter(|&it| usize::from(it) < Zone::ALL.len());
    zone.ok_or_else(|| Error::Zone(text.into()))
}

struct Read {
    submission: Submission,
    taken_at: Instant,
    deadline: Instant,
    partition: PartitionId,
    /// How many replicas have been passed.
    passed: u8,
}

struct Replica {
    link: Link,
    frame: Frame,
    owed: HashMap<u64, Read>,
    /// When it last answered, or began to owe.
    silent_since: Instant,
    rests_until: Instant,
}

enum Link {
    None,
    Dialling,
    /// With the silence after which the replica is left.
    Open(mpsc::UnboundedSender<Frame>, Duration),
}

enum Event {
    Opened(Link),
    Answers(Vec<api::Answer>),
    Closed,
}

type Place = (PartitionId, Zone);

pub(crate) struct Replicas {
    pub nodes: Arc<Nodes>,
    pub zone: Arc<AtomicU8>,
    pub default_timeout: Duration,
    pub multiplexer: mpsc::UnboundedSender<Submission>,
    pub room: Arc<Semaphore>,
}

struct Reader {
    shared: Replicas,
    replicas: BTreeMap<Place, Replica>,
    /// Those that have a frame to send.
    unsent: Vec<Place>,
    links: JoinSet<()>,
    reports: mpsc::UnboundedSender<(Place, Event)>,
    last_sequence: u64,
    owed: usize,
    now: Instant,
}

impl Replicas {
    pub async fn run(self, mut inbox: mpsc::UnboundedReceiver<Submission>) {
        let (reports, mut events) = mpsc::unbounded_channel();
        let (replicas, unsent, links, last_sequence, owed) = Default::default();
        let now = Instant::now();
        let mut reader =
            Reader { shared: self, replicas, unsent, links, reports, last_sequence, owed, now };
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut batch, mut is_open, mut last_tick) = (Vec::new(), true, now);
        while is_open || reader.owed > 0 {
            let (mut event, mut has_ticked) = (None, false);
            tokio::select! {
                count = inbox.recv_many(&mut batch, TURN_REQUESTS), if is_open => is_open = count > 0,
                received = events.recv() => event = received,
                _ = ticks.tick(), if reader.owed > 0 => has_ticked = true,
            }
            reader.now = Instant::now();
            while let Some((place, event)) = event.take().or_else(|| events.try_recv().ok()) {
                reader.hear(place, event);
            }
            reader.admit(&mut batch);
            // After a stall of this process, answers may be waiting unread: the silence is ours.
            if has_ticked && reader.now - std::mem::replace(&mut last_tick, reader.now) < 3 * TICK {
                reader.leave_silent_replicas();
            }
            reader.flush();
        }
    }
}

impl Reader {
    fn admit(&mut self, batch: &mut Vec<Submission>) {
        if batch.is_empty() {
            return;
        }
        let nodes = &self.shared.nodes;
        nodes.pace.note_use();
        let ((cluster, placement), seen) =
            (nodes.latest.read().unwrap().clone(), nodes.mark.seen());
        for mut submission in batch.drain(..) {
            let request = &mut submission.request;
            let deadline = self.now
                + request
                    .timeout
                    .unwrap_or(self.shared.default_timeout)
                    .min(crate::multiplexer::TIMEOUT_MAX);
            // A cluster of the last release gives a strict answer, which keeps every bound.
            let partition = cluster.bounded_reads.then(|| request.bind(seen, &placement)).flatten();
            match partition {
                Some(partition) => self.send(Read {
                    submission,
                    taken_at: self.now,
                    deadline,
                    partition,
                    passed: 0,
                }),
                None => self.hand_over(submission),
            }
        }
    }

    /// Sends a read to the first replica that it has not passed, and that does not rest.
    fn send(&mut self, mut read: Read) {
        let (now, own) = (self.now, Zone(self.shared.zone.load(Relaxed)));
        while usize::from(read.passed) < Zone::ALL.len() && now < read.deadline {
            let place = (read.partition, own.plus(read.passed.into()));
            read.passed += 1;
            let replica = self.replicas.entry(place).or_insert_with(|| {
                let (frame, owed) = Default::default();
                Replica { link: Link::None, frame, owed, silent_since: now, rests_until: now }
            });
            match replica.link {
                _ if now < replica.rests_until => continue,
                Link::None => {
                    replica.link = Link::Dialling;
                    while self.links.try_join_next().is_some() {}
                    self.links.spawn(keep_link(
                        place,
                        self.shared.nodes.clone(),
                        self.reports.clone(),
                    ));
                    break;
                }
                Link::Dialling => break,
                Link::Open(..) => {}
            }
            self.unsent.extend(replica.frame.is_empty().then_some(place));
            if replica.owed.is_empty() {
                replica.silent_since = now;
            }
            (self.last_sequence, self.owed) = (self.last_sequence + 1, self.owed + 1);
            let timeout_ms = (read.deadline - now).min(REPLICA_TIMEOUT).as_millis().max(1) as u32;
            read.submission.request.append_to(
                &mut replica.frame,
                self.last_sequence,
                timeout_ms,
                None,
            );
            replica.owed.insert(self.last_sequence, read);
            if replica.frame.len() >= crate::routes::FRAME_BYTES {
                self.flush();
            }
            return;
        }
        read.submission.request.timeout = Some(read.deadline - now);
        self.hand_over(read.submission);
    }

    fn hand_over(&self, submission: Submission) {
        if let Err(unsent) = self.shared.multiplexer.send(submission) {
            let reason = reason("closed", "the client's runtime has stopped", false);
            (unsent.0.done)(Answer::Refused(reason), self.now.into_std());
        }
    }

    fn flush(&mut self) {
        for place in self.unsent.drain(..) {
            let Replica { link, frame, .. } =
                self.replicas.get_mut(&place).expect("it has a frame");
            let frame = std::mem::replace(frame, Frame::with_capacity(frame.len()));
            if let Link::Open(stream, _) = link {
                // Otherwise its end is about to be reported.
                _ = stream.send(frame);
            }
        }
    }

    fn hear(&mut self, place: Place, event: Event) {
        let replica = self.replicas.get_mut(&place).expect("it has been dialled");
        let answers = match event {
            Event::Opened(link) => return replica.link = link,
            Event::Closed => {
                replica.link = Link::None;
                return self.leave(place);
            }
            Event::Answers(answers) => answers,
        };
        replica.silent_since = self.now;
        let (mut declined, before) = (Vec::new(), replica.owed.len());
        for answer in answers {
            let Some(mut read) = replica.owed.remove(&answer.sequence) else { continue };
            match answer.reason.as_ref().map(|reason| reason.code.as_str()) {
                None => {
                    (read.submission.done)(answer.into(), read.taken_at.into_std());
                    continue;
                }
                Some("replica_behind" | "not_serving") => replica.rests_until = self.now + REST,
                Some("overloaded") => {}
                // Its siblings would say the same.
                Some(_) => read.passed = u8::MAX,
            }
            declined.push(read);
        }
        let answered = before - replica.owed.len();
        self.owed -= answered;
        self.shared.room.add_permits(answered - declined.len());
        declined.into_iter().for_each(|read| self.send(read));
    }

    fn leave_silent_replicas(&mut self) {
        let is_silent = |it: &Replica| match it.link {
            Link::Open(_, patience) => !it.owed.is_empty() && self.now - it.silent_since > patience,
            Link::None | Link::Dialling => false,
        };
        let silent = self.replicas.iter().filter(|(_, it)| is_silent(it)).map(|(&place, _)| place);
        Vec::from_iter(silent).into_iter().for_each(|place| self.leave(place));
    }

    fn leave(&mut self, place: Place) {
        let replica = self.replicas.get_mut(&place).expect("it has been dialled");
        replica.rests_until = self.now + REST;
        let owed = std::mem::take(&mut replica.owed);
        self.owed -= owed.len();
        owed.into_values().for_each(|read| self.send(read));
    }
}

/// Dials a replica, and reports its answers for as long as the pipeline lasts.
async fn keep_link(place: Place, nodes: Arc<Nodes>, events: mpsc::UnboundedSender<(Place, Event)>) {
    let report = |event| events.send((place, event)).ok();
    let pipe = async {
        let (name, began) = (NodeId::Replica(place.0, place.1).to_string(), Instant::now());
        let endpoint = nodes.endpoint_of(&name)?;
        let channel = timeout(DIAL_TIMEOUT, endpoint.connect()).await.ok()?.ok()?;
        let channel = nodes.credentials.sign(NodeChannel::to(&nodes.identity(), &name, channel));
        let (frames, outbox) = mpsc::unbounded_channel();
        let open = link::open_pipeline(channel, &nodes, UnboundedReceiverStream::new(outbox));
        let (mut stream, checked) = timeout(DIAL_TIMEOUT, open).await.ok()?.ok()?;
        report(Event::Opened(Link::Open(frames, began.elapsed().max(MIN_SILENCE))))?;
        while let Some(api::Answers { answers, history }) = stream.message().await.ok()? {
            nodes.hear_replica(history, &checked).await.then_some(())?;
            nodes.mark.see(answers.iter().filter_map(|it| it.position));
            report(Event::Answers(answers))?;
        }
        Some(())
    };
    pipe.await;
    report(Event::Closed);
}

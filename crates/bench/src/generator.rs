//! One thread of load. It sends each request at its intended time, whatever became of the others.
//!
//! An operation may be sent several times under its id: a double click, a retry, or again after an
//! unknown answer. It stays in flight until its fate is certain, and is entered in the ledger once.
//! Looking an id up would not do, since a copy that has not run yet still may.

use std::{
    collections::VecDeque,
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use fastrand::Rng;
use lockstep_client::{Answer, Client, Options, Request, THROTTLED};
use lockstep_model::{PartitionId, Position, prefetch::prefetch};
use slab::Slab;
use smallvec::SmallVec;

use crate::{
    Args, crowd,
    ledger::{Books, Ledger, SetSum, lock},
    market::{self, Op, Text, join},
    population::Population,
    retrying::resend_window,
    tally::{Ending, Pace, Sample, Tally, grown},
    traffic::{Arrivals, Class, Drawer},
};

/// Requests due within this time of each other leave together. The delay counts as waiting.
const PACE: Duration = Duration::from_micros(500);
const IDLE_PAUSE: Duration = Duration::from_millis(5);
/// Requests drawn before answers are looked at again.
const TURN: usize = 4096;
const ANSWERS_AT_ONCE: usize = 32;
const MAX_IN_FLIGHT: usize = 250_000;
/// Doubtful operations are sent again at most this many at a time, and this long after an answer.
const MAX_RESOLVING: usize = 2000;
const RESOLVE_PAUSE: Duration = Duration::from_millis(100);

/// What the generators of one process have in common.
pub struct Stage<'a> {
    pub args: &'a Args,
    pub client: &'a Client,
    pub population: &'a Population,
    pub ledger: &'a Ledger,
    pub tally: &'a Mutex<Tally>,
    pub commits: &'a crate::watchers::Commits,
    pub threads: u32,
    /// When the warm-up begins.
    pub start: Instant,
}

struct Flight {
    op: Op,
    serial: u64,
    /// Made for its first sending, if it writes.
    id: Option<Text>,
    intended: Instant,
    unanswered: u8,
    retry: bool,
    in_doubt: bool,
    /// For a read of one wallet.
    max_age_ms: Option<u32>,
    /// The first outcome, which every later one must equal.
    outcome: Option<(Option<Position>, SetSum)>,
}

/// One sending of a flight. Without a class it is there to end a doubt, and is not timed.
#[derive(Clone, Copy)]
struct Ticket {
    flight: usize,
    class: Option<Class>,
    intended: Instant,
}

struct Generator<'a> {
    stage: &'a Stage<'a>,
    client: &'a Client,
    drawer: Drawer<'a>,
    flights: Slab<Flight>,
    next_serial: u64,
    /// The newest among its answers.
    epoch: u64,
    outbox: Vec<(Request, Ticket)>,
    /// Flights to send again, and when.
    doubts: VecDeque<(Instant, usize)>,
    resolving: usize,
    resend_window: Duration,
    samples: Vec<Sample>,
    /// Commits, and the seconds in which they were answered.
    completed: Vec<(Class, usize)>,
    pace: Pace,
    books: Books,
}

pub fn run(stage: &Stage, thread: u32) -> anyhow::Result<Books> {
    let Stage { args, population, ledger, start, .. } = *stage;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("bench-client")
        .enable_all()
        .build()?;
    let timeout = Duration::from_millis(args.timeout_ms).min(resend_window(stage.client));
    let options = Options { timeout, max_in_flight: MAX_IN_FLIGHT };
    let client = runtime.block_on(async { stage.client.fork(options) });

    let share = args.my_share();
    let stream = [args.seed, share.index.into(), thread.into()].map(u64::to_le_bytes);
    let mut rng = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(stream.as_flattened()));
    let mut arrivals = Arrivals::new(args, share.count * stage.threads, rng.fork()).peekable();
    let mut generator = Generator {
        stage,
        client: &client,
        drawer: Drawer::new(args, population, ledger, rng),
        flights: Slab::new(),
        next_serial: thread.into(),
        epoch: 0,
        outbox: Vec::new(),
        doubts: VecDeque::new(),
        resolving: 0,
        resend_window: resend_window(&client),
        samples: Vec::new(),
        completed: Vec::new(),
        pace: Pace::default(),
        books: Books::default(),
    };
    // Bounded by what the client has in flight, and one turn's refusals.
    let (answered, answers) = mpsc::channel();
    let mut heard = Vec::new();
    let end = start + Duration::from_secs((args.warmup + args.seconds).into());
    let mut give_up = end + options.timeout + args.max_wait();

    while (arrivals.peek().is_some() || !generator.flights.is_empty()) && Instant::now() < give_up {
        let now = Instant::now();
        while let Ok(first) = answers.try_recv() {
            heard.extend([first].into_iter().chain(answers.try_iter().take(ANSWERS_AT_ONCE - 1)));
            generator.prefetch(heard.iter().map(|(ticket, ..): &(Ticket, _, _, _)| ticket.flight));
            for (ticket, answer, taken_at, at) in heard.drain(..) {
                generator.note_pace(ticket, &answer, taken_at);
                generator.on_answer(ticket, answer, at);
            }
        }
        for _ in 0..TURN {
            let Some((at, class)) = arrivals.next_if(|&(at, _)| start + at <= now) else { break };
            generator.launch(class, start + at);
            give_up = give_up.max(now + options.timeout + args.max_wait());
        }
        generator.resolve_doubts(now);

        for (mut request, ticket) in generator.outbox.drain(..) {
            if args.ignore_placement {
                request = request.via_lane(fastrand::u16(..));
            }
            let answered = answered.clone();
            client.submit_timed(request, move |answer, taken_at| {
                drop(answered.send((ticket, answer, taken_at, Instant::now())))
            });
        }
        // Waiting for another generator would make this one's requests late.
        if let Ok(mut tally) = stage.tally.try_lock() {
            generator.report_to(&mut tally);
        }
        let next = arrivals.peek().map_or(now + IDLE_PAUSE, |&(at, _)| start + at);
        if next > now {
            thread::sleep(next.clamp(now + PACE, now + IDLE_PAUSE) - Instant::now());
        }
    }

    generator.report_to(&mut lock(stage.tally));
    lock(stage.tally).pace.merge(&generator.pace);
    if !generator.flights.is_empty() {
        let count = generator.flights.len();
        generator.books.problems.add(format!("the outcome of {count} requests is still unknown"));
    }
    runtime.shutdown_background();
    Ok(generator.books)
}

/// The client's own refusal is instant, and must not pass for a prompt one from the cluster.
fn is_unsent(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(why) if why.code == "client_full")
}

impl Stage<'_> {
    /// The measured second that a time falls in, if any.
    fn second_of(&self, time: Instant) -> Option<usize> {
        let second = (time - self.start).as_secs().checked_sub(self.args.warmup.into())?;
        (second < self.args.seconds.into()).then_some(second as usize)
    }

    fn partitions_of(&self, op: &Op) -> SmallVec<[PartitionId; 4]> {
        let names = &self.ledger.names;
        let player = |player| self.population.partition_of(player);
        let key = |key: &[u8]| self.population.placement.partition_of(key);
        let fees = || key(&names.fee_wallet());
        let mut partitions: SmallVec<_> = match *op {
            Op::Trade { deal, fee } => [player(deal.seller), player(deal.buyer)]
                .into_iter()
                .chain(fee.then(fees))
                .collect(),
            Op::Swap(ref deals) => {
                deals.iter().flat_map(|deal| [player(deal.seller), player(deal.buyer)]).collect()
            }
            Op::Claim { buyer, drop } => [player(buyer), key(&names.drop_key(drop))][..].into(),
            Op::View(ref wallets) => wallets.iter().map(|known| player(known.player)).collect(),
            Op::Scan(known) => [player(known.player)][..].into(),
            Op::Exchange(order) => {
                let exchange = &names.exchange;
                [key(&exchange.trader(order.trader)), key(&exchange.under(order.action, b""))][..]
                    .into()
            }
            Op::ViewFees { .. } => [fees()][..].into(),
            Op::Sweep { payee, .. } => [player(payee), fees()][..].into(),
            Op::List { seller: who, listing, .. }
            | Op::Cancel { seller: who, listing }
            | Op::Buy { buyer: who, listing } => {
                [player(who), key(&names.listing_key(listing))][..].into()
            }
        };
        partitions.sort_unstable();
        partitions.dedup();
        partitions
    }
}

impl Generator<'_> {
    fn report_to(&mut self, tally: &mut Tally) {
        self.samples.drain(..).for_each(|sample| tally.record(sample));
        self.completed.drain(..).for_each(|(class, second)| tally.complete(class, second));
    }

    /// Has the processor fetch these flights, and then their traders' accounts.
    fn prefetch(&self, flights: impl Iterator<Item = usize> + Clone) {
        let flights = flights.map(|it| &self.flights[it]);
        flights.clone().for_each(prefetch);
        let traders = flights.filter_map(|flight| match flight.op {
            Op::Trade { deal, .. } => Some([deal.seller, deal.buyer]),
            _ => None,
        });
        self.stage.ledger.prefetch(traders.flatten());
    }

    fn launch(&mut self, class: Class, intended: Instant) {
        let at = intended - self.stage.start;
        let new = class == Class::Crowd && crowd::generation(self.stage.args, at).1;
        let class = if new { Class::NewCrowd } else { class };
        let Some(op) = self.drawer.draw(class, at, &mut self.books) else {
            let reason = Some("unsent: every item is tied up".into());
            self.samples.extend(self.stage.second_of(intended).map(|second| Sample {
                class,
                second,
                partitions: SmallVec::new(),
                ending: Ending::Unsent,
                reason,
            }));
            return;
        };
        let repeats = matches!(class, Class::Trade | Class::Claim);
        let flight = self.flights.insert(Flight {
            op,
            serial: self.next_serial,
            id: None,
            intended,
            unanswered: 0,
            retry: repeats && self.drawer.chance(self.stage.args.retries),
            max_age_ms: self.stage.args.read_age_ms.filter(|_| class == Class::Read),
            in_doubt: false,
            outcome: None,
        });
        self.next_serial += u64::from(self.stage.threads);
        self.send(Ticket { flight, class: Some(class), intended });
        if repeats && self.drawer.chance(self.stage.args.double_clicks) {
            self.send(Ticket { flight, class: Some(Class::Repeat), intended });
        }
    }

    fn send(&mut self, ticket: Ticket) {
        let request = self.copy(ticket.flight);
        self.outbox.push((request, ticket));
    }

    /// Sends a flight again, unless its id may be forgotten. The client's own copies end in time too.
    fn resend(&mut self, ticket: Ticket) -> bool {
        let left =
            self.resend_window.saturating_sub(self.flights[ticket.flight].intended.elapsed());
        if left.is_zero() {
            return false;
        }
        let timeout = left.min(Duration::from_millis(self.stage.args.timeout_ms));
        let request = self.copy(ticket.flight).timeout(timeout);
        self.outbox.push((request, ticket));
        true
    }

    fn copy(&mut self, flight: usize) -> Request {
        let flight = &mut self.flights[flight];
        flight.unanswered += 1;
        if let (Op::View(wallets), Some(max_age_ms)) = (&flight.op, flight.max_age_ms) {
            return market::glance(wallets[0].player, Duration::from_millis(max_age_ms.into()));
        }
        let (names, serial) = (&self.stage.ledger.names, flight.serial);
        let new_id = |tag: &[u8]| match self.stage.args.chosen_ids {
            true => join(&[tag, &names.unique(serial)]),
            false => Text::from_vec(self.client.new_id(tag)),
        };
        let request =
            names.request(&flight.op, serial, |tag| flight.id.get_or_insert_with(|| new_id(tag)));
        if self.stage.args.unthrottled { request.unthrottled() } else { request }
    }

    fn on_answer(&mut self, ticket: Ticket, mut answer: Answer, at: Instant) {
        // The ledger checks a wallet that was read as it does one that a procedure returns.
        if let Answer::Committed(committed) = &mut answer
            && let Some(wallet) = committed.rows.pop()
        {
            committed.result = wallet.value;
        }
        if let Some(position) = answer.position().filter(|it| it.epoch.0 > self.epoch) {
            self.epoch = position.epoch.0;
            self.stage.commits.note(self.epoch, at);
        }
        match ticket.class {
            Some(class) => self.time(class, ticket, &answer, at),
            None => self.resolving -= 1,
        }
        let (ledger, books) = (self.stage.ledger, &mut self.books);
        let flight = &mut self.flights[ticket.flight];
        flight.unanswered -= 1;
        let said = match &answer {
            Answer::Committed(committed) => Some(SetSum::of_pair(b"result", &committed.result)),
            Answer::Aborted(_, why) => Some(SetSum::of_pair(b"abort", why.message.as_bytes())),
            Answer::Refused(_) => None,
            Answer::Saved(_) | Answer::Unknown(_) => {
                flight.in_doubt |=
                    !matches!(flight.op, Op::View(_) | Op::Scan(_) | Op::ViewFees { .. });
                None
            }
        };
        match (flight.outcome, said.map(|said| (answer.position(), said))) {
            (_, None) => {}
            (None, outcome) => {
                flight.outcome = outcome;
                ledger.settle(&flight.op, flight.serial, &answer, books);
            }
            (first, again) if first == again => books.repeats_checked += 1,
            _ => books
                .problems
                .add(format!("a repeat was {answer}, unlike the first: {:?}", flight.op)),
        }

        if flight.unanswered > 0 {
            return;
        }
        if flight.outcome.is_none() {
            if flight.in_doubt {
                return self.doubts.push_back((at + RESOLVE_PAUSE, ticket.flight));
            }
            ledger.settle(&flight.op, flight.serial, &Answer::Refused(Default::default()), books);
        } else if std::mem::take(&mut flight.retry)
            && self.resend(Ticket { class: Some(Class::Repeat), intended: at, ..ticket })
        {
            return;
        }
        self.flights.remove(ticket.flight);
    }

    fn note_pace(&mut self, ticket: Ticket, answer: &Answer, taken_at: Instant) {
        if ticket.class.is_none() || is_unsent(answer) {
            return;
        }
        if let Some(second) = self.stage.second_of(ticket.intended) {
            grown(&mut self.pace.lateness, second).record_wait(taken_at - ticket.intended);
        }
        if let Some(second) = self.stage.second_of(taken_at) {
            *grown(&mut self.pace.offered, second) += 1;
        }
    }

    fn time(&mut self, class: Class, ticket: Ticket, answer: &Answer, at: Instant) {
        let partitions = self.stage.partitions_of(&self.flights[ticket.flight].op);
        let apart = class == Class::Trade
            && partitions.iter().any(|named| Some(named.0) == self.stage.args.apart);
        let class = if apart { Class::Apart } else { class };
        if let Answer::Committed(_) = answer {
            self.completed.extend(self.stage.second_of(at).map(|second| (class, second)));
        }
        let Some(second) = self.stage.second_of(ticket.intended) else { return };
        let wait = at - ticket.intended;
        let (ending, reason) = match answer {
            Answer::Committed(_) => (Ending::Committed(wait), None),
            Answer::Aborted(_, why) => {
                (Ending::Aborted(wait), Some(format!("aborted: {}", why.message)))
            }
            Answer::Saved(_) => (Ending::Failed, Some("saved, but no outcome in time".into())),
            Answer::Refused(why) if why.message == THROTTLED => {
                (Ending::Unsent, Some("unsent: throttled".into()))
            }
            Answer::Refused(why) => {
                let ending = if is_unsent(answer) { Ending::Unsent } else { Ending::Refused(wait) };
                (ending, Some(format!("refused: {}", why.code)))
            }
            Answer::Unknown(why) => (Ending::Failed, Some(format!("unknown: {}", why.code))),
        };
        self.samples.push(Sample { class, second, partitions, ending, reason });
    }

    fn resolve_doubts(&mut self, now: Instant) {
        while self.resolving < MAX_RESOLVING
            && let Some(&(due, flight)) = self.doubts.front()
            && due <= now
        {
            self.doubts.pop_front();
            if self.resend(Ticket { flight, class: None, intended: now }) {
                self.resolving += 1;
            } else {
                let op = self.flights.remove(flight).op;
                self.books.problems.add(format!("the outcome was never learnt of {op:?}"));
            }
        }
    }
}

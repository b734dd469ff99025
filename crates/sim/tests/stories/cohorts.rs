//! Stories about calls that change each other's keys: the buyers and sellers of one shelf, and buyers who race for lots.
//!
//! The waits are in simulated time. The world checks every answer against the oracle throughout.

use enum_map::EnumMap;
use lockstep_model::{
    Event, NodeId, PartitionId, Tenant, Topology,
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, Micros, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 2, partitions: 4 };
const SHELF: &str = "{shelf}";

struct Shop {
    world: World,
    random: fastrand::Rng,
    gateways: Vec<NodeId>,
    tenant: Tenant,
    /// One request in this many also goes to a sequencer that is none of `gateways`, as a hedge would.
    hedges_one_in: u32,
    open: Vec<(SubmissionId, Micros)>,
    /// With their waits.
    answers: Vec<(Answer, Micros)>,
}

impl Shop {
    fn open(distance_us: Micros) -> Shop {
        let mut scenario = Scenario::calm(1, TOPOLOGY);
        scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
        (scenario.link_us, scenario.distance_us, scenario.request_gap_us) =
            (400, distance_us, 50 * MS);
        let mut world = World::new(scenario);
        world.demand_serving();
        world.run_for(SECOND);
        // Two of each lane.
        let gateways = TOPOLOGY.sequencers().filter(|it| it.zone().0 < 2).collect();
        let (random, tenant) = (fastrand::Rng::with_seed(1), Tenant::ANYONE);
        Shop {
            world,
            random,
            gateways,
            tenant,
            hedges_one_in: u32::MAX,
            open: Vec::new(),
            answers: Vec::new(),
        }
    }

    fn send(&mut self, accesses: Vec<Access>, op: Op) {
        let via = *self.random.choice(&self.gateways).unwrap();
        let txn = self.world.seal(Draft { id: None, accesses, op });
        let sent = self.world.submit_as(self.tenant, via, &txn, Wait::Outcome, 5 * SECOND);
        self.open.push((sent, self.world.now()));
        if self.random.u32(..self.hedges_one_in) == 0 {
            let other = TOPOLOGY.sequencers().find(|it| !self.gateways.contains(it)).unwrap();
            self.world.submit_as(self.tenant, other, &txn, Wait::Outcome, 5 * SECOND);
        }
    }

    fn call(&mut self, procedure: &str, args: &[&str], declared: &[&str]) {
        let (module, args) = ("shop".into(), args.iter().map(|&it| it.into()).collect());
        let op = Op::Call { module, procedure: procedure.into(), args, discover: true };
        self.send(declared.iter().map(|&it| Access::write(it)).collect(), op);
    }

    fn put(&mut self, rows: impl IntoIterator<Item = (String, String)>) {
        let mutations =
            rows.into_iter().map(|(key, value)| Mutation::Put(key.into(), value.into()));
        self.send(Vec::new(), Op::Update { checks: Vec::new(), mutations: mutations.collect() });
    }

    fn fresh(&mut self, name: &str) -> String {
        format!("{{{name}{}}}", self.random.u64(..))
    }

    /// Its key on the shelf depends on every offer before it.
    fn offer(&mut self) {
        let (lot, seller) = (self.fresh("lot"), self.fresh("seller"));
        self.call("offer", &[SHELF, &lot, &seller], &[&format!("{SHELF}!serial")]);
    }

    /// It declares nothing, and its keys lie on up to four partitions.
    fn buy_first(&mut self) {
        let buyer = self.fresh("buyer");
        self.call("buy_first", &[SHELF, &buyer], &[]);
    }

    /// Declares its keys, and puts a lot at the very front of the shelf.
    fn undercut(&mut self) {
        let (lot, seller) = (self.fresh("lot"), self.fresh("seller"));
        let place = format!("{SHELF}/0{}{}", 99_999_999 - self.world.now(), self.random.u32(..));
        self.put([(place, lot.clone()), (lot, seller)]);
    }

    fn stock(&mut self, lots: usize) {
        (0..lots).for_each(|_| self.undercut());
        self.drain();
    }

    /// Calls `load` once a millisecond.
    fn run(&mut self, span_us: Micros, mut load: impl FnMut(&mut Shop)) {
        for _ in 0..span_us / MS {
            load(self);
            let Shop { world, open, answers, .. } = self;
            world.run_for(MS);
            open.retain(|&(sent, at)| {
                answers.extend(world.answer(sent).map(|it| (it.clone(), world.now() - at)));
                world.answer(sent).is_none()
            });
        }
    }

    fn drain(&mut self) -> Vec<(Answer, Micros)> {
        while !self.open.is_empty() {
            self.run(MS, |_| {});
        }
        std::mem::take(&mut self.answers)
    }

    fn count(&self, event: Event) -> u64 {
        self.world.tally().counters.get(event)
    }

    /// Demands that all calls commit, and that few are stale once the contention has been found.
    #[track_caller]
    fn assert_serves(&mut self, mut load: impl FnMut(&mut Shop)) {
        self.run(500 * MS, &mut load);
        let (stale_runs, answered) = (self.count(Event::StaleRun), self.answers.len());
        self.run(SECOND, &mut load);
        let answers = self.drain();
        let failed = Vec::from_iter(answers.iter().filter(|it| !has_committed(&it.0)));
        assert_eq!(failed.first(), None, "{} of {} did not commit", failed.len(), answers.len());
        let (stale_runs, later) = (self.count(Event::StaleRun) - stale_runs, &answers[answered..]);
        println!(
            "{stale_runs} stale runs in {}, worst wait {:?}",
            later.len(),
            later.iter().map(|it| it.1).max()
        );
        assert!(stale_runs < later.len() as u64 / 5, "{stale_runs} stale runs");
    }
}

fn has_committed(answer: &Answer) -> bool {
    matches!(answer, Answer::Decided(_, Ok(_)))
}

#[test]
fn sellers_and_buyers_of_one_shelf_all_commit_through_four_gateways() {
    let mut shop = Shop::open(MS);
    shop.stock(100);
    shop.assert_serves(
        |shop| if shop.random.u8(..5) < 3 { shop.offer() } else { shop.buy_first() },
    );
}

#[test]
fn requests_that_declare_their_keys_do_not_undo_a_cohort() {
    let mut shop = Shop::open(0);
    shop.stock(100);
    shop.assert_serves(|shop| {
        shop.buy_first();
        shop.undercut();
    });
}

#[test]
fn a_call_that_reaches_two_gateways_undoes_no_cohort() {
    let mut shop = Shop::open(MS);
    shop.hedges_one_in = 20;
    shop.assert_serves(Shop::offer);
}

#[test]
fn two_tokens_take_turns_at_a_shelf() {
    let mut shop = Shop::open(MS);
    shop.assert_serves(|shop| {
        shop.tenant = Tenant(shop.random.u32(1..=2));
        shop.offer();
    });
}

#[test]
fn five_times_as_many_calls_as_a_shelf_can_take_leave_as_many_commits() {
    let commits = |per_ms: usize| {
        let mut shop = Shop::open(MS);
        let load = |shop: &mut Shop| (0..per_ms).for_each(|_| shop.offer());
        shop.run(500 * MS, load);
        let early = shop.answers.len();
        shop.run(700 * MS, load);
        let commits = shop.answers[early..].iter().filter(|it| has_committed(&it.0)).count();
        let answers = shop.drain();
        let refused = answers.iter().filter(|it| !has_committed(&it.0));
        let is_hot_key =
            |it: &&(Answer, _)| matches!(it.0, Answer::Refused(Refusal::HotKey { .. }));
        assert_eq!(refused.clone().find(|it| !is_hot_key(it)), None);
        println!("{per_ms} a ms: {commits} commits, {} refused", refused.count());
        commits
    };
    let (at_capacity, beyond) = (commits(4), commits(20));
    assert!(at_capacity > 1400 && beyond >= at_capacity * 9 / 10, "{at_capacity}, {beyond}");
}

/// Each sequencer of the shelf's lane in turn, so one of them keeps the lease. The others hold it as often as anyone.
#[test]
fn a_shelf_is_served_while_the_keeper_or_a_holder_of_its_lease_is_paused() {
    let mut shop = Shop::open(MS);
    let home: PartitionId = TOPOLOGY.partition_of(SHELF.as_bytes());
    let lane = lockstep_model::Placement::from(TOPOLOGY).dispatcher_of(home);
    let all = Vec::from_iter(TOPOLOGY.sequencers());
    for &paused in all.iter().filter(|it| matches!(it, NodeId::Sequencer(of, _) if *of == lane)) {
        shop.gateways = all.clone();
        shop.run(400 * MS, Shop::offer);
        shop.world.pause(paused, 1500 * MS);
        shop.gateways.retain(|&it| it != paused);
        shop.run(500 * MS, Shop::offer);
        let before = shop.answers.len();
        shop.run(900 * MS, Shop::offer);
        let commits = shop.answers[before..].iter().filter(|it| has_committed(&it.0)).count();
        assert!(commits > 700, "{commits} of 900 beside {paused:?}");
        shop.drain();
    }
}

/// On slow links a lot stays open for so long that most buyers find it so, and go stale.
#[test]
fn buyers_who_race_for_lots_seldom_get_a_query() {
    let mut shop = Shop::open(3 * MS);
    let load = |shop: &mut Shop| {
        let lot = format!("{{lot{}}}", shop.random.u8(..8));
        let (buyer, seller) = (shop.fresh("buyer"), shop.fresh("seller"));
        match shop.random.u8(..10) {
            0 => shop.put([(lot, seller)]),
            _ => shop.call("buy", &[&lot, &buyer], &[&lot, &buyer]),
        }
    };
    shop.run(SECOND, load);
    let (hops, stale_runs) = (shop.count(Event::ReconHop), shop.count(Event::StaleRun));
    shop.run(SECOND, load);
    assert_eq!(shop.drain().iter().find(|it| !matches!(it.0, Answer::Decided(..))), None);
    let (hops, stale_runs) =
        (shop.count(Event::ReconHop) - hops, shop.count(Event::StaleRun) - stale_runs);
    assert!(stale_runs > 400 && hops < stale_runs / 2, "{stale_runs} stale runs, {hops} hops");
}

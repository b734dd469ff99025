//! Reads that are in no log. The world checks the rows and the true age of every answer, so these stories say who is served.

use lockstep_executor::ReadId;
use lockstep_model::{
    Config, Epoch, Event, LaneId, NodeId, PartitionId, Slot, Tenant, Topology, Zone,
    range::KeyRange,
    read::{self, Bound, Decline, Found, Recency},
    txn::{Access, Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{MS, Micros, SECOND, Scenario, World};

pub const VIA: NodeId = NodeId::Sequencer(LaneId(0), Zone(0));
pub const SHOP: PartitionId = PartitionId(0);
pub const WALLETS: PartitionId = PartitionId(1);
const STOLEN: Tenant = Tenant(20);
pub const REPLICA: NodeId = NodeId::Replica(SHOP, Zone(1));

fn within(max_age_ms: u32) -> Bound {
    Bound { max_age_ms, min_epoch: Epoch(0) }
}

pub fn replicas_of(partition: PartitionId) -> [NodeId; 3] {
    Zone::ALL.map(|zone| NodeId::Replica(partition, zone))
}

fn values(found: &Found) -> Vec<String> {
    read::rows(&found.rows).map(|(_, value)| String::from_utf8_lossy(value).into()).collect()
}

/// Five offers under one tag, and wallets on another partition.
pub struct Market {
    pub world: World,
    pub offers: String,
    pub wallets: String,
}

impl Market {
    pub fn open() -> Market {
        Market::open_with(|_| {})
    }

    pub fn open_with(change: impl FnOnce(&mut Scenario)) -> Market {
        let mut scenario = Scenario::calm(1, Topology { lanes: 2, partitions: 2 });
        scenario.request_gap_us = 100 * SECOND;
        change(&mut scenario);
        let mut world = World::new(scenario);
        world.demand_serving();
        let [offers, wallets] = [SHOP, WALLETS].map(|it| world.tag_on(it, "market"));
        let mut market = Market { world, offers, wallets };
        (0..5).for_each(|offer| _ = market.sell(offer, "open"));
        market.world.run_for(SECOND);
        market
    }

    /// Changes an offer and its seller's wallet together. The wallets' partition lends its rows.
    pub fn begin_sale(&mut self, offer: u32, value: &str) -> SubmissionId {
        let keys = [&self.offers, &self.wallets].map(|tag| format!("{tag}{offer}"));
        let mut mutations = Vec::from(keys.map(|key| Mutation::Put(key.into(), value.into())));
        mutations.push(Mutation::Put(format!("{}sold{offer}", self.offers).into(), value.into()));
        let op = Op::Update { checks: Vec::new(), mutations };
        let accesses = vec![Access::read(format!("{}{offer}", self.wallets))];
        let txn = self.world.seal(Draft { id: None, accesses, op });
        self.world.submit(VIA, &txn, Wait::Outcome, 20 * SECOND)
    }

    pub fn sell(&mut self, offer: u32, value: &str) -> Epoch {
        let sale = self.begin_sale(offer, value);
        self.epoch_of(sale)
    }

    pub fn epoch_of(&mut self, id: SubmissionId) -> Epoch {
        self.world.demand("it is answered", |world| world.answer(id).is_some());
        match self.world.answer(id) {
            Some(Answer::Decided(position, Ok(_))) => position.epoch,
            other => panic!("{other:?}"),
        }
    }

    fn page(&self, limit: usize) -> Vec<Access> {
        vec![KeyRange::first(self.offers.as_bytes(), limit).access().unwrap()]
    }

    /// Also gives how long it took.
    fn timed(
        &mut self,
        at: NodeId,
        limit: usize,
        bound: Bound,
    ) -> (Result<Found, Decline>, Micros) {
        let (id, sent_at) = (self.world.read_at(at, self.page(limit), bound), self.world.now());
        (self.answer(id), self.world.now() - sent_at)
    }

    fn answer(&mut self, id: ReadId) -> Result<Found, Decline> {
        let limit = self.world.now() + 20 * SECOND;
        while self.world.read_answer(id).is_none() {
            assert!(self.world.now() < limit, "{id:?} is not answered");
            self.world.run_for(MS / 4);
        }
        self.world.read_answer(id).unwrap().clone()
    }

    fn first_offer(&mut self, at: NodeId, bound: Bound) -> Result<String, Decline> {
        self.timed(at, 1, bound).0.map(|found| values(&found).remove(0))
    }

    pub fn read_key(&mut self, at: NodeId, key: &str) {
        let id = self.world.read_at(at, vec![Access::read(key)], within(1000));
        self.answer(id).unwrap();
    }

    pub fn count(&self, event: Event) -> u64 {
        self.world.tally().counters.get(event)
    }
}

#[test]
fn every_replica_serves_at_once_with_nothing_in_the_log_and_nothing_is_asked_while_nobody_reads() {
    let mut market = Market::open();
    assert_eq!(market.count(Event::BarrierProposed), 0);
    for replica in replicas_of(SHOP) {
        assert_eq!(market.first_offer(replica, within(1000)).unwrap(), "open");
    }
    let head = market.world.head();
    for replica in replicas_of(SHOP).into_iter().cycle().take(300) {
        let (found, took_us) = market.timed(replica, 3, within(1000));
        assert!(found.is_ok() && took_us <= MS, "{found:?} after {took_us} us");
    }
    assert!(market.world.head().0 - head.0 < 10);

    market.world.run_for(31 * SECOND);
    let barriers = market.count(Event::BarrierProposed);
    market.world.run_for(5 * SECOND);
    assert_eq!(market.count(Event::BarrierProposed), barriers);
}

#[test]
fn a_client_that_writes_can_soon_read_its_writes_in_any_zone() {
    let mut market = Market::open();
    for round in 0..20 {
        let min_epoch = market.sell(0, &round.to_string());
        for replica in replicas_of(SHOP) {
            let offer = market.first_offer(replica, Bound { max_age_ms: 1000, min_epoch });
            assert!(round < 10 || offer == Ok(round.to_string()), "{replica}, {round}: {offer:?}");
        }
        market.world.run_for(100 * MS);
    }
}

#[test]
fn beside_a_paused_partition_only_the_rows_of_its_stuck_sales_grow_old() {
    let mut market = Market::open();
    replicas_of(SHOP).into_iter().for_each(|it| _ = market.first_offer(it, within(1000)));
    replicas_of(WALLETS).into_iter().for_each(|it| market.world.pause(it, 10 * SECOND));
    let stuck = market.begin_sale(3, "sold");
    market.world.run_for(100 * MS);

    let (whole, took_us) = market.timed(REPLICA, 5, within(1000));
    assert_eq!(values(&whole.unwrap()), ["open"; 5]);
    assert!(took_us <= MS);
    for round in 0..30 {
        // A write under another tag of the partition is seen, though no epoch is finished.
        let key = market.world.tag_on(SHOP, "visits");
        let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add(key.into(), 1)] };
        let txn = market.world.seal(Draft { id: None, accesses: Vec::new(), op });
        let visit = market.world.submit(VIA, &txn, Wait::Outcome, SECOND);
        let min_epoch = market.epoch_of(visit);
        market.world.run_for(150 * MS);
        for replica in replicas_of(SHOP) {
            let (found, took_us) = market.timed(replica, 3, Bound { max_age_ms: 1000, min_epoch });
            assert!(found.is_ok() && took_us <= MS, "{round}: {found:?} after {took_us} us");
        }
    }
    assert_eq!(market.world.answer(stuck), None);
    assert_eq!(market.timed(REPLICA, 5, within(1000)).0, Err(Decline::Pending));
    assert!(market.timed(REPLICA, 5, within(60_000)).0.is_ok());

    let min_epoch = market.epoch_of(stuck);
    market.world.run_for(SECOND);
    let whole = market.timed(REPLICA, 5, Bound { max_age_ms: 1000, min_epoch }).0.unwrap();
    assert_eq!(values(&whole)[3], "sold");
}

#[test]
fn a_replica_that_is_cut_off_serves_until_its_rows_are_too_old_whatever_its_clock_says() {
    for clock_step_ms in [0, -3_600_000] {
        let mut market = Market::open();
        market.first_offer(REPLICA, within(1000)).unwrap();
        market.world.isolate(REPLICA, 10 * SECOND);
        market.world.set_wall_clocks(REPLICA.zone(), clock_step_ms);
        let min_epoch = market.sell(0, "sold");
        assert_eq!(market.first_offer(REPLICA, within(5000)).unwrap(), "open");
        let own_write = Bound { max_age_ms: 5000, min_epoch };
        assert_eq!(market.first_offer(REPLICA, own_write), Err(Decline::Behind));
        market.world.run_for(5 * SECOND);
        assert_eq!(market.first_offer(REPLICA, within(5000)), Err(Decline::Behind));
        market.world.run_for(10 * SECOND);
        assert_eq!(market.first_offer(REPLICA, within(5000)).unwrap(), "sold");
    }
}

#[test]
fn a_replica_that_was_paused_or_has_an_old_disk_gives_no_old_rows() {
    let mut market = Market::open();
    market.world.run_for(10 * SECOND);
    let backup = market.world.back_up(REPLICA);
    market.first_offer(REPLICA, within(1000)).unwrap();
    // The floors that it has asked for before the pause arrive after it.
    market.world.withhold_epochs(REPLICA, 4 * SECOND);
    market.world.pause(REPLICA, 3 * SECOND);
    market.sell(0, "sold");
    market.world.run_for(2 * SECOND);
    assert_ne!(market.first_offer(REPLICA, within(1000)), Ok("open".into()));

    market.world.run_for(3 * SECOND);
    market.world.restore(REPLICA, backup, MS);
    market.world.run_for(2 * MS);
    let mut answer = Err(Decline::Behind);
    while answer.is_err() {
        answer = market.first_offer(REPLICA, within(1000));
    }
    assert_eq!(answer.unwrap(), "sold");
}

#[test]
fn two_partitions_are_read_at_one_epoch_while_sales_run_and_a_replica_is_paused() {
    let mut market = Market::open();
    let both = [&market.offers, &market.wallets].map(|tag| Access::read(format!("{tag}0")));
    let mut reads = Vec::new();
    for round in 0..600 {
        if round % 200 == 100 {
            market.world.pause(replicas_of(WALLETS)[round / 200], 150 * MS);
        }
        market.begin_sale(0, &round.to_string());
        reads.push(market.world.read_via(VIA, both.to_vec(), Recency::Within(within(100))));
        market.world.run_for(2 * MS);
    }
    reads.into_iter().for_each(|read| _ = market.epoch_of(read));
    // A replica that has had no reads lately does not know the past.
    assert!(market.count(Event::ReadLogged) < 30);
    assert!(market.count(Event::ReadInPast) > 0 && market.count(Event::ReadHedged) > 0);
    let read = market.world.read_at(REPLICA, both.to_vec(), within(1000));
    assert_eq!(market.answer(read), Err(Decline::Elsewhere));
}

#[test]
fn reads_follow_their_slot_as_it_moves_and_go_on_in_a_new_era() {
    let mut market = Market::open();
    let slots = [Slot::of_key(market.offers.as_bytes())].into_iter().collect();
    market.first_offer(REPLICA, within(60_000)).unwrap();
    market.world.move_slots(VIA, slots, WALLETS);
    let (heir, mut reads) = (NodeId::Replica(WALLETS, Zone(1)), Vec::new());
    for round in 0..500 {
        market.begin_sale(0, &round.to_string());
        for replica in [REPLICA, heir] {
            market.world.read_at(replica, market.page(5), within(60_000));
        }
        reads.push(market.world.read_via(VIA, market.page(5), Recency::Within(within(50))));
        market.world.run_for(2 * MS);
    }
    reads.into_iter().for_each(|read| _ = market.epoch_of(read));
    market.world.demand_end_of_moves();
    assert_eq!(market.first_offer(REPLICA, within(60_000)), Err(Decline::Elsewhere));

    let min_epoch = market.sell(0, "sold");
    market.world.pause_lanes(3);
    assert!(market.world.end_pause());
    market.world.demand_serving();
    market.world.run_for(SECOND);
    assert_eq!(market.first_offer(heir, Bound { max_age_ms: 100, min_epoch }).unwrap(), "sold");
}

#[test]
fn a_revoked_token_reads_nothing_at_a_replica() {
    let mut market = Market::open();
    let revoked = [STOLEN].into_iter().collect();
    market.world.configure(VIA, |it| Config { revoked, ..it.next() });
    market.world.demand("it is revoked", |world| world.config().revoked.contains(STOLEN));
    let read = market.world.read_as(STOLEN, REPLICA, market.page(1), within(0));
    assert_eq!(market.answer(read), Err(Decline::Revoked));
}

#[test]
fn one_tokens_flood_of_reads_does_not_hold_up_anothers() {
    let mut market = Market::open();
    market.first_offer(REPLICA, within(1000)).unwrap();
    let flood = Vec::from_iter(
        (0..20_000).map(|_| market.world.read_as(STOLEN, REPLICA, market.page(5), within(1000))),
    );
    market.first_offer(REPLICA, within(1000)).unwrap();
    let unanswered = flood.iter().filter(|&&it| market.world.read_answer(it).is_none()).count();
    assert!(unanswered > flood.len() / 2, "{unanswered}");
}

#[test]
fn a_strict_read_runs_on_one_replica_and_never_through_a_sequencer_that_is_cut_off() {
    let mut market = Market::open();
    let executed = market.count(Event::Executed);
    let leader = market.world.lane_leader(LaneId(0)).unwrap();
    for _ in 0..20 {
        let read = market.world.read_via(leader, market.page(5), Recency::Strict);
        market.epoch_of(read);
    }
    assert_eq!((market.count(Event::ReadServed), market.count(Event::Executed)), (20, executed));

    // It keeps its replicas, which have the rows that it last saw.
    let others =
        [0, 1].into_iter().flat_map(|it| Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(it), zone)));
    for other in others.filter(|&it| it != leader) {
        market.world.cut(leader, other, 10 * SECOND);
        market.world.cut(other, leader, 10 * SECOND);
    }
    let read = market.world.read_via(leader, market.page(5), Recency::Strict);
    market.world.run_for(3 * SECOND);
    assert!(matches!(market.world.answer(read), Some(Answer::Refused(_) | Answer::Unknown)));
}

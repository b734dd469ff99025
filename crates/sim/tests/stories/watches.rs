//! Watches at the replicas. The world checks the rows after every update, so these stories say which updates come, and when.

use lockstep_model::{
    Blob, Epoch, Event, NodeId, Slot, Tenant, Zone,
    txn::{Access, Draft, Mutation, Op},
    watch::StreamId,
};
use lockstep_sequencer::Wait;
use lockstep_sim::{MS, SECOND, Slowness};

use crate::reads::{Market, REPLICA, SHOP, VIA, WALLETS, replicas_of};

const GAME: Tenant = Tenant(20);
const GREEDY: Tenant = Tenant(21);

type Watch = (StreamId, u64);

impl Market {
    /// Returns once the watch has its rows, or has ended.
    fn watch(&mut self, replica: NodeId, prefix: &str) -> Watch {
        let call = self.world.open_watch_call(GAME, replica);
        let watch = (call, self.world.add_watch(call, prefix));
        while self.updates(watch).is_empty() && self.end_of(watch).is_none() {
            assert!(!self.world.watch_call(call).is_closed, "{replica} has closed the call");
            self.world.run_for(MS);
        }
        watch
    }

    fn updates(&self, (call, id): Watch) -> &[(Epoch, bool)] {
        &self.world.watch_call(call).watches[&id].updates
    }

    fn end_of(&self, (call, id): Watch) -> Option<&str> {
        self.world.watch_call(call).watches[&id].ended.as_deref()
    }

    fn is_stale(&self, (call, id): Watch) -> bool {
        self.world.watch_call(call).watches[&id].stale_since.is_some()
    }

    fn is_closed(&self, (call, _): Watch) -> bool {
        self.world.watch_call(call).is_closed
    }

    /// Leaves a replica's rows on its disk alone.
    fn chill(&mut self, replica: NodeId) {
        self.world.run_for(12 * SECOND);
        self.world.crash(replica, MS);
        self.world.run_for(2 * SECOND);
    }

    fn write(&mut self, mutation: Mutation) -> Epoch {
        let op = Op::Update { checks: Vec::new(), mutations: vec![mutation] };
        let txn = self.world.seal(Draft { id: None, accesses: Vec::new(), op });
        let id = self.world.submit(VIA, &txn, Wait::Outcome, SECOND);
        self.epoch_of(id)
    }
}

#[test]
fn every_replica_gives_each_epochs_changes_promptly_and_nothing_is_asked_once_nobody_watches() {
    let mut market = Market::open();
    let (offers, wallets) = (market.offers.clone(), market.wallets.clone());
    let mut watches = Vec::from(replicas_of(SHOP).map(|it| market.watch(it, &offers)));
    watches.extend(replicas_of(WALLETS).map(|it| market.watch(it, &wallets)));
    let other = market.watch(REPLICA, &format!("{offers}4"));
    let mut expected = Vec::new();
    for round in 0..30 {
        expected.push((market.sell(round % 3, &round.to_string()), false));
        market.world.run_for(20 * MS);
        watches.iter().for_each(|&it| assert_eq!(market.updates(it)[1..], expected));
    }
    assert_eq!((market.updates(other).len(), market.count(Event::WatchUpdated)), (1, 6 * 30));

    watches.iter().chain([&other]).for_each(|it| market.world.close_watch_call(it.0));
    market.world.run_for(SECOND);
    let barriers = market.count(Event::BarrierProposed);
    market.world.run_for(5 * SECOND);
    assert_eq!(market.count(Event::BarrierProposed), barriers);
}

#[test]
fn a_stuck_sale_holds_up_only_the_watches_of_its_rows() {
    let mut market = Market::open();
    let offers = market.offers.clone();
    let [all, first] = ["", "0"].map(|end| market.watch(REPLICA, &format!("{offers}{end}")));
    replicas_of(WALLETS).into_iter().for_each(|it| market.world.pause(it, 700 * MS));
    let stuck = market.begin_sale(3, "sold");
    market.world.run_for(100 * MS);
    let later = market.write(Mutation::Put(format!("{offers}0").into(), "dear".into()));
    market.world.run_for(400 * MS);
    assert_eq!(market.updates(first)[1..], [(later, false)]);
    assert_eq!(market.updates(all).len(), 1);

    let sold = market.epoch_of(stuck);
    market.world.demand_watches();
    assert_eq!(market.updates(all)[1..], [(sold, false), (later, false)]);
}

/// No replica could do better, so the call stays. Nothing is written under the third prefix while the sale waits.
#[test]
fn a_watch_that_waits_long_for_a_stopped_partition_is_stale_and_the_others_of_its_call_go_on() {
    let mut market = Market::open();
    let offers = market.offers.clone();
    let all @ (call, _) = market.watch(REPLICA, &offers);
    let [first, sold] =
        ["0", "3"].map(|end| (call, market.world.add_watch(call, format!("{offers}{end}"))));
    market.world.demand_watches();
    replicas_of(WALLETS).into_iter().for_each(|it| market.world.pause(it, 5 * SECOND));
    let stuck = market.begin_sale(3, "sold");
    market.world.run_for(2 * SECOND);
    assert_eq!([all, first, sold].map(|it| market.is_stale(it)), [true, false, true]);
    let later = market.write(Mutation::Put(format!("{offers}0").into(), "dear".into()));
    market.world.run_for(2 * SECOND);
    assert_eq!(market.updates(first)[1..], [(later, false)]);
    assert_eq!(market.updates(all).len(), 1);

    market.epoch_of(stuck);
    market.world.demand_watches();
    assert!(!market.is_closed(all));
    assert!(market.updates(all).iter().map(|it| it.1).eq([true, true]));
    assert_eq!(market.updates(first).len(), 2);
}

#[test]
fn a_replica_whose_disk_hangs_sends_away_the_watches_that_it_holds_up() {
    let mut market = Market::open();
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| market.world.tag_on(SHOP, name));
    for key in [&ann, &bob, &cy] {
        market.write(Mutation::Put(key.clone().into(), "100".into()));
    }
    market.chill(REPLICA);
    let offers = market.offers.clone();
    let [paid, untouched] = [&ann, &offers].map(|it| market.watch(REPLICA, it));
    market.world.slow_down(REPLICA, Slowness::Disk(60 * SECOND), 10 * SECOND);
    let call = market.world.open_watch_call(GAME, REPLICA);
    let cold = (call, market.world.add_watch(call, cy));

    let mutations = [ann, bob].map(|key| Mutation::Put(key.into(), "7".into())).into();
    let op = Op::Update { checks: Vec::new(), mutations };
    let payment = market.world.seal(Draft { id: None, accesses: Vec::new(), op });
    let payment = market.world.submit(VIA, &payment, Wait::Outcome, SECOND);
    market.epoch_of(payment);
    market.world.run_for(2 * SECOND);
    assert!(market.is_stale(paid) && !market.is_stale(untouched));
    assert_eq!([paid, cold, untouched].map(|it| market.is_closed(it)), [true, true, false]);
}

#[test]
fn a_replica_that_is_cut_off_closes_its_calls() {
    let mut market = Market::open();
    let offers = market.offers.clone();
    let (call, _) = market.watch(REPLICA, &offers);
    market.world.run_for(5 * SECOND);
    assert!(market.world.now() - market.world.watch_call(call).heard_at <= 260 * MS);
    market.world.isolate(REPLICA, 5 * SECOND);
    market.world.run_for(1100 * MS);
    assert!(market.world.watch_call(call).is_closed);

    market.sell(0, "sold");
    market.world.run_for(2 * SECOND);
    let call = market.world.open_watch_call(GAME, REPLICA);
    let watch = (call, market.world.add_watch(call, &offers[..]));
    market.world.run_for(1300 * MS);
    assert!(market.world.watch_call(call).is_closed && market.updates(watch).is_empty());
}

#[test]
fn a_slow_reader_gets_one_fresh_copy_in_place_of_its_changes() {
    let mut market = Market::open();
    let key = format!("{}large", market.offers);
    let [slow, quick] = [(); 2].map(|()| market.watch(REPLICA, &key));
    market.world.stall_watch_call(slow.0);
    for round in 0..40 {
        market.write(Mutation::Put(key.clone().into(), vec![round; 200_000].into()));
    }
    market.world.demand_watches();
    let copies = |watch| market.updates(watch).iter().filter(|it| it.1).count();
    assert_eq!((market.updates(quick).len(), copies(quick)), (41, 1));
    assert!(market.updates(slow).len() < 15 && copies(slow) == 2);
}

#[test]
fn a_large_copy_that_is_still_on_its_way_costs_no_second_one() {
    let mut market = Market::open();
    let offers = market.offers.clone();
    for offer in 0..20 {
        market.write(Mutation::Put(format!("{offers}{offer}").into(), vec![1; 200_000].into()));
    }
    let call = market.world.open_watch_call(GAME, REPLICA);
    market.world.stall_watch_call(call);
    let watch = (call, market.world.add_watch(call, offers));
    market.world.run_for(SECOND);
    market.sell(0, "sold");
    market.world.run_for(200 * MS);
    market.world.demand_watches();
    assert!(market.updates(watch).iter().map(|it| it.1).eq([true, false]));
}

#[test]
fn a_watch_ends_when_its_slot_moves_and_the_others_go_on() {
    let mut market = Market::open();
    let (offers, visits) = (market.offers.clone(), market.world.tag_on(SHOP, "visits"));
    let [moving, staying] = [&offers, &visits].map(|it| market.watch(REPLICA, it));
    let slots = [Slot::of_key(offers.as_bytes())].into_iter().collect();
    market.world.move_slots(VIA, slots, WALLETS);
    for round in 0..500 {
        market.begin_sale(0, &round.to_string());
        market.world.run_for(2 * MS);
    }
    market.world.demand_end_of_moves();
    market.write(Mutation::Deposit(visits.into(), 1));
    let heir = market.watch(NodeId::Replica(WALLETS, Zone(1)), &offers);
    market.sell(1, "sold");
    market.world.demand_watches();
    assert_eq!(market.end_of(moving), Some("wrong_partition"));
    assert!(market.updates(staying).iter().map(|it| it.1).eq([true, false]));
    assert!(market.updates(heir).len() >= 2);
}

#[test]
fn one_tokens_watches_of_a_busy_key_fall_behind_alone() {
    let mut market = Market::open();
    let key = format!("{}{}", market.offers, "x".repeat(100));
    let modest = market.watch(REPLICA, &key);
    for _ in 0..20 {
        let call = market.world.open_watch_call(GREEDY, REPLICA);
        (market.offers.len()..key.len())
            .for_each(|end| _ = market.world.add_watch(call, &key[..end]));
    }
    market.world.run_for(SECOND);
    for round in 0..20 {
        market.write(Mutation::Put(key.clone().into(), vec![round; 15_000].into()));
    }
    market.world.run_for(20 * MS);
    assert!(market.count(Event::WatchFellBehind) > 0);
    assert_eq!(market.updates(modest).iter().filter(|it| !it.1).count(), 20);
    market.world.demand_watches();
}

#[test]
fn watches_begin_though_the_rows_of_each_overfill_the_cache() {
    let mut market = Market::open_with(|scenario| {
        let memory = &mut scenario.settings.memory;
        (memory.cache_bytes, memory.load_bytes) = (2000, 5000);
    });
    let tags = ["ann", "bob", "eve"].map(|name| market.world.tag_on(SHOP, name));
    for key in tags.iter().flat_map(|tag| (0..20).map(move |row| format!("{tag}{row}"))) {
        market.write(Mutation::Put(key.into(), vec![1; 3000].into()));
    }
    market.world.run_for(5 * SECOND);
    let call = market.world.open_watch_call(GAME, REPLICA);
    let ids = tags.map(|tag| market.world.add_watch(call, tag));
    market.world.run_for(3 * SECOND);
    assert_eq!(ids.map(|id| market.world.watch_call(call).watches[&id].rows.len()), [20; 3]);
}

/// No promise covers the wrong value. But the repair must end it, though nobody writes that row again.
#[test]
fn a_watch_that_shows_a_rotten_row_ends_with_the_repair_and_the_next_is_right() {
    let mut market = Market::open();
    let (rotten, key) = (NodeId::Replica(WALLETS, Zone(1)), format!("{}0", market.wallets));
    let shows_right_value = |market: &Market, (call, id): Watch| {
        *market.world.watch_call(call).watches[&id].rows[&Blob::from(&key[..])] == *b"open"
    };
    market.world.run_for(12 * SECOND);
    market.world.rot_row(rotten, key.as_bytes());
    market.world.crash(rotten, MS);
    market.world.run_for(2 * SECOND);
    let misled = market.watch(rotten, &key);
    assert!(!shows_right_value(&market, misled));

    market.world.expect_wrong_loan(SECOND);
    // With the more keys, the shop's partition hosts it.
    let sell = |offer| Mutation::Put(format!("{}{offer}", market.offers).into(), "sold".into());
    let mutations = Vec::from_iter((0..5).map(sell));
    let (accesses, op) = (vec![Access::read(&key[..])], Op::Update { checks: vec![], mutations });
    let borrower = market.world.seal(Draft { id: None, accesses, op });
    market.world.submit(VIA, &borrower, Wait::Outcome, SECOND);
    market.world.demand("the replica has fetched state", |world| {
        let status = world.replica_status(rotten);
        status.is_some_and(|it| it.serving && it.counters.get(Event::TransferFinished) > 0)
    });
    assert!(market.world.watch_call(misled.0).is_closed);
    let next = market.watch(rotten, &key);
    assert!(shows_right_value(&market, next));
}

/// Only a comparison can find this row: it has its checksum, and nothing writes or lends it.
#[test]
fn a_replica_whose_watch_or_read_shows_a_rotten_row_is_outvoted_and_repaired() {
    for (zone, is_watched) in Zone::ALL.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut market = Market::open();
        let (rotten, key) = (NodeId::Replica(WALLETS, zone), format!("{}0", market.wallets));
        market.world.run_for(12 * SECOND);
        market.world.rot_row(rotten, key.as_bytes());
        market.chill(rotten);
        assert_eq!(market.count(Event::TransferStarted), 0);

        // A sound replica's read finds it too.
        let reader = if is_watched { rotten } else { NodeId::Replica(WALLETS, zone.plus(1)) };
        match is_watched {
            true => _ = market.watch(reader, &key),
            false => market.read_key(reader, &key),
        }
        market.world.run_for(5 * SECOND);
        let transfers = replicas_of(WALLETS).map(|it| {
            market.world.replica_status(it).unwrap().counters.get(Event::TransferFinished)
        });
        assert_eq!(transfers, replicas_of(WALLETS).map(|it| u64::from(it == rotten)));
        let (call, id) = market.watch(rotten, &key);
        assert_eq!(*market.world.watch_call(call).watches[&id].rows[key.as_bytes()], *b"open");
    }
}

#[test]
fn sound_replicas_agree_on_the_copies_of_a_busy_prefix_small_and_large() {
    let mut market = Market::open();
    let offers = market.offers.clone();
    for round in 0..300 {
        market.begin_sale(round, &round.to_string());
        if round % 10 == 0 {
            market.watch(replicas_of(SHOP)[round as usize % 3], &offers);
        }
        market.world.run_for(10 * MS);
    }
    market.world.run_for(SECOND);
    // A sibling that trails declines in the midst of an epoch, and the other's word is enough.
    assert!(market.count(Event::ReadsAgreed) >= 30);
    assert_eq!(market.count(Event::ReadsDiffered), 0);
}

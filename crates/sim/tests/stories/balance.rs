//! Stories about partitions with uneven loads. The world checks every answer and hash against the oracle throughout.

use enum_map::EnumMap;
use lockstep_model::{
    Event, LaneId, NodeId, PartitionId, Topology, Zone,
    balance::Balancing,
    txn::{Access, Draft, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};
use lockstep_sim::{Kind, MS, SECOND, Scenario, World};

const TOPOLOGY: Topology = Topology { lanes: 1, partitions: 6 };
/// A call takes a replica 4 ms, so a partition can run 250 a second.
const FUEL: &str = "200000";
const THOUSAND_FUEL_NS: u64 = 20_000;
/// Calls a second, by the partition on which their players began.
const TEN_TIMES: [u32; 6] = [500, 50, 50, 50, 50, 50];

struct Shop {
    world: World,
    players: Vec<Vec<String>>,
    random: fastrand::Rng,
    open: Vec<SubmissionId>,
}

impl Shop {
    fn open() -> Shop {
        let mut scenario = Scenario::calm(1, TOPOLOGY);
        scenario.settings.balancing = Some(Balancing::default());
        scenario.settings.checkpoint_interval *= 10;
        scenario.kinds = EnumMap::from_fn(|kind| u64::from(kind == Kind::BlindWrite));
        (scenario.request_gap_us, scenario.costs.thousand_fuel_ns) = (200 * MS, THOUSAND_FUEL_NS);
        let mut world = World::new(scenario);
        world.demand_serving();
        world.demand_module();
        let mut players = vec![Vec::new(); TOPOLOGY.partitions.into()];
        for player in (0..30_000).map(|it| format!("{{p{it}}}")) {
            players[TOPOLOGY.partition_of(player.as_bytes()).index()].push(player);
        }
        Shop { world, players, random: fastrand::Rng::with_seed(1), open: Vec::new() }
    }

    /// Returns how many calls were refused. All others must commit.
    fn run(&mut self, seconds: u64, rates: [u32; 6]) -> usize {
        let Shop { world, players, random, open } = self;
        let mut refused = 0;
        for _ in 0..seconds * SECOND / (2 * MS) {
            let via = world.lane_leader(LaneId(0)).unwrap_or(NodeId::Sequencer(LaneId(0), Zone(0)));
            for (players, rate) in players.iter().zip(rates) {
                if random.u32(..500) < rate {
                    let key = players[random.usize(..players.len())].as_str();
                    let (module, procedure) = ("shop".into(), "spin".into());
                    let args = vec![key.into(), FUEL.into()];
                    let op = Op::Call { module, procedure, args, discover: false };
                    let txn =
                        world.seal(Draft { id: None, accesses: vec![Access::write(key)], op });
                    open.push(world.submit(via, &txn, Wait::Outcome, 10 * SECOND));
                }
            }
            world.run_for(2 * MS);
            open.retain(|&it| {
                match world.answer(it) {
                    None => return true,
                    Some(Answer::Decided(_, Ok(_))) => {}
                    Some(Answer::Refused(_)) => refused += 1,
                    Some(other) => panic!("{other:?}"),
                }
                false
            });
        }
        refused
    }

    fn moves(&self) -> u32 {
        self.world.config().moves.begun
    }

    fn notes(&self) -> String {
        let leader = self.world.epoch_leader().unwrap();
        self.world.sequencer_status(leader).unwrap().notes.join("\n")
    }

    fn assert_relieved(&mut self) {
        let moves = self.moves();
        assert_eq!(self.run(12, TEN_TIMES), 0);
        assert_eq!((self.moves(), self.notes()), (moves, String::new()));
        self.world.demand_end_of_moves();
    }
}

#[test]
fn a_partition_with_ten_times_the_load_soon_refuses_nothing() {
    let mut shop = Shop::open();
    let refused = Vec::from_iter((0..18).map(|_| shop.run(1, TEN_TIMES)));
    println!("refused by second: {refused:?}, in {} moves", shop.moves());
    assert!(refused[3] > 100);
    shop.assert_relieved();
    assert_eq!(shop.world.tally().counters.get(Event::RebalanceBegun), 1);
}

#[test]
fn a_new_leader_finishes_the_relief_beside_a_dead_replica() {
    let mut shop = Shop::open();
    while shop.moves() == 0 && shop.world.now() < 20 * SECOND {
        shop.run(1, TEN_TIMES);
    }
    assert!(shop.notes().contains("rebalancing"), "{}", shop.notes());
    shop.open.clear();
    shop.world.pause(shop.world.epoch_leader().unwrap(), 2 * SECOND);
    shop.world.crash(NodeId::Replica(PartitionId(0), Zone(1)), 15 * SECOND);
    shop.run(22, TEN_TIMES);
    shop.assert_relieved();
}

#[test]
fn nothing_moves_for_a_partition_that_has_room_or_has_been_paused() {
    let (mut shop, rates) = (Shop::open(), [170, 10, 10, 10, 10, 10]);
    assert_eq!(shop.run(8, rates), 0);
    for zone in Zone::ALL {
        shop.world.pause(NodeId::Replica(PartitionId(0), zone), 4 * SECOND);
    }
    assert!(shop.run(14, rates) > 0);
    assert_eq!(shop.moves(), 0);
}

#[test]
fn nothing_moves_while_all_are_full() {
    let mut shop = Shop::open();
    assert!(shop.run(9, [400, 260, 260, 260, 260, 260]) > 0);
    assert!(shop.moves() == 0 && shop.notes().contains("Add partitions"), "{}", shop.notes());
}

#[test]
fn a_hot_key_stays_where_it_is() {
    let mut shop = Shop::open();
    shop.players[0].truncate(1);
    assert!(shop.run(10, TEN_TIMES) > 0);
    assert!(shop.moves() == 0 && shop.notes().contains("hot keys"), "{}", shop.notes());
}

#[test]
fn relief_waits_for_an_operator_and_passes_over_a_small_disk_and_a_dead_replica() {
    let mut shop = Shop::open();
    let set_operator = |shop: &mut Shop, operator| {
        shop.world.configure(NodeId::Sequencer(LaneId(0), Zone(0)), |config| {
            let mut next = config.next();
            next.moves.operator = operator;
            next
        })
    };
    shop.world.resize_disk(NodeId::Replica(PartitionId(1), Zone(2)), Some(100 << 20));
    shop.world.crash(NodeId::Replica(PartitionId(2), Zone(0)), 60 * SECOND);
    set_operator(&mut shop, Some((1, 1)));
    shop.run(9, TEN_TIMES);
    assert!(shop.moves() == 0 && shop.notes().contains("resize"), "{}", shop.notes());
    set_operator(&mut shop, None);
    shop.run(12, TEN_TIMES);
    let (before, after) = (TOPOLOGY, &shop.world.config().placement);
    let moved = lockstep_model::Slot::all()
        .filter(|&it| after.partition_of_slot(it) != before.partition_of_slot(it));
    let targets =
        std::collections::BTreeSet::from_iter(moved.map(|it| after.partition_of_slot(it).0));
    assert_eq!(targets, [3, 4, 5].into());
}

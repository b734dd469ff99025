//! What a seed decides before the run starts. Limits are shrunk until what takes hours in
//! production (eviction, trimming, expiry, a state transfer) takes a fraction of a second.

use std::time::Duration;

use enum_map::EnumMap;
use lockstep_model::{
    Config, HashKey, LaneId, Memory, Placement, Settings, Topology, Zone, balance::Balancing,
    message::Message,
};

use crate::{Costs, Incident, MS, Micros, SECOND, dice::Dice, service, workload::Kind};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub topology: Topology,
    pub settings: Settings,
    /// The zone, if any, whose replicas have a hundred times the others' share for records.
    pub roomy_zone: Option<Zone>,
    /// The lane, if any, whose sequencers have a hundred times the others' share for the log.
    pub roomy_lane: Option<LaneId>,

    pub costs: Costs,
    /// The longest one-way delay of a healthy link.
    pub link_us: Micros,
    /// Added to the delay of every link, as distance would.
    pub distance_us: Micros,
    /// Added to that of every link between two zones, as if they were regions.
    pub zone_distance_us: Micros,
    /// A larger message is lost, as is one that fits in no frame of the transport.
    pub frame_bytes: usize,
    /// The longest that a healthy disk takes to sync or read.
    pub disk_us: Micros,
    /// How many of a replica's reads of one key need not wait for its disk.
    pub cached_percent: u64,
    /// The share of a replica's jobs that stall while the others go on.
    pub stalled_jobs_percent: u64,
    /// Whether a load that reads while another is under way may stall before it hands its rows over,
    /// for long enough that those rows are overwritten, stored and evicted.
    pub stale_loads: bool,
    /// The longest that an input waits for its node's next turn. Inputs that wait together are
    /// handled together.
    pub turn_us: Micros,
    /// The share of turns in which a node reads its inbox sender by sender.
    pub by_sender_percent: u64,
    /// The most that a process's clock runs fast or slow.
    pub max_drift_per_mille: u64,
    pub weather: Weather,

    /// How long faults go on.
    pub storm_us: Micros,
    pub incidents: EnumMap<Incident, u64>,
    pub incident_gap_us: Micros,
    /// Whether the run ends with a fault of a minority, during which service is demanded.
    pub owes_service: bool,
    /// Whether readers follow the change logs and copy snapshots, and whether the history begins with recording on.
    pub has_backups: bool,
    pub records_from_start: bool,
    /// Whether an operator moves slots throughout the faults.
    pub moves_slots: bool,
    /// How many of the partitions are not in the cluster when it is founded. Their nodes run all the same.
    pub spare_partitions: u16,
    /// Set if the replicas upload a backup. It needs `has_backups`.
    pub backup_retention_s: Option<u32>,

    pub tags: u64,
    /// How many tokens the requests come with. With none, the cluster is open.
    pub tenants: u32,
    pub kinds: EnumMap<Kind, u64>,
    pub request_gap_us: Micros,
    /// How often a request is followed by a batch of its kind. A longer gap makes up for that.
    pub batch_percent: u64,
    /// How often a request comes with a rush on a drop. No seed draws this.
    pub rush_percent: u64,
    /// Whether clients send only to the lanes' leaders while there are some, as the Rust client does.
    pub sends_to_leaders: bool,
    /// Whether sequencers are told to stop just as their peers crash, so that they hand their notes over.
    pub drains_beside_dead_peer: bool,
    /// Is shown every message that a node sends.
    pub overhear: fn(&Message),
}

/// What every link does to messages until the world is healed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost_per_mille: u64,
    pub repeated_per_mille: u64,
    /// Held for up to seconds, so that they reach a later term or a later process.
    pub held_per_mille: u64,
    pub reorders: bool,
    /// The share of batches whose hints are replaced at random on their way to the lane's leader.
    pub wrong_hints_percent: u64,
    /// Whether lanes seem, for a third of the time, to hear from none of their replicas.
    pub false_absences: bool,
}

impl Scenario {
    /// A seed's scenario without ranges, timers and moves, for the seeds that showed a bug under that workload.
    pub fn as_found(seed: u64) -> Scenario {
        let mut scenario = Scenario { moves_slots: false, ..Scenario::draw_with(seed, false) };
        (scenario.kinds[Kind::Page], scenario.kinds[Kind::Alarm]) = (0, 0);
        (scenario.kinds[Kind::Order], scenario.batch_percent) = (0, 0);
        scenario
    }

    pub fn draw(seed: u64) -> Scenario {
        Scenario::draw_with(seed, seed % 61 == 5)
    }

    fn draw_with(seed: u64, sends_to_leaders: bool) -> Scenario {
        let dice = &mut Dice::new(seed);
        let topology = Topology {
            lanes: dice.pick(&[1, 1, 1, 1, 2, 2, 2, 3, 3, 4]),
            partitions: dice.pick(&[1, 2, 2, 2, 3, 3, 3, 4, 5]),
        };
        // A further draw would change the scenario of every seed that a test names.
        let gambles = [0, 2, 8][(seed / 3 % 3) as usize];
        let mut kinds = EnumMap::from_fn(|kind| match kind {
            Kind::Gamble => gambles,
            Kind::Page => [0, 0, 4, 30][(seed / 5 % 4) as usize],
            Kind::Alarm => [0, 0, 2, 10][(seed / 7 % 4) as usize],
            Kind::Order if seed < 1000 => 0,
            Kind::Order => [0, 4, 0, 0, 0, 30, 0, 0][(seed / 11 % 8) as usize],
            _ => dice.weight(25),
        });
        kinds[Kind::Update] += 1;
        kinds[Kind::Deploy] = kinds[Kind::Deploy].min(2);
        kinds[Kind::Hoard] = dice.percent(25).into();
        kinds[Kind::Gaps] = kinds[Kind::Hoard];
        kinds[Kind::Walk] = dice.percent(25).into();
        // Megabytes are slow to hash, so few seeds have them.
        kinds[Kind::Bulk] = dice.percent(3).into();
        let mut incidents: EnumMap<Incident, u64> = dice.weights(50);
        // A replica with a rotten row is excused from the hash checks, so few seeds have one.
        incidents[Incident::SilentRot] *= u64::from(dice.percent(20));

        let old_disks = [Incident::OldDisk, Incident::Amnesia, Incident::HastyReplacement];
        let disks_never_restored =
            old_disks.iter().all(|&kind| incidents[kind] == 0) && dice.percent(70);

        let mut settings =
            Settings { disks_never_restored, ..settings(dice, kinds[Kind::Bulk] > 0) };
        // Small limits cause refusals that are no fault, so the seeds that owe service have none.
        settings.home_zone = Zone((seed % 3) as u8);
        let owes_service = dice.percent(15);
        if owes_service {
            (settings.limit_divisor, settings.memory) = (1, Settings::default().memory);
            settings.memory.inbox_bytes = service::INBOX_BYTES;
            settings.memory.task_bytes = service::TASK_BYTES;
        }
        let id_dice = &mut Dice::new(seed.rotate_left(32));
        settings.receipt_retention = id_dice.percent(30).then_some(settings.request_ttl);
        if !owes_service {
            settings.memory.closed_record_bytes = id_dice.pick(&[0, 1 << 10, 16 << 10, 1 << 30]);
            settings.memory.receipt_filter_bytes = id_dice.pick(&[64, 64, 1 << 10, 1 << 20]);
            settings.memory.recent_record_bytes = id_dice.pick(&[0, 0, 4 << 10, 1 << 30]);
        }
        settings.pack_bytes = Dice::new(seed.rotate_left(40)).pick(&[0, 48, 96, 192, 512, 512]);
        let backup_dice = &mut Dice::new(seed.rotate_left(48));
        let has_backups = backup_dice.percent(40);
        match backup_dice.between(0, 5) {
            0 => settings.change_log_bytes = backup_dice.spread(1 << 10, 64 << 10),
            1 => {
                settings.change_log_retention = Duration::from_millis(backup_dice.spread(200, 5000))
            }
            _ => {}
        }
        // A stale load matters only if loads of one tag overlap, and written rows are soon evicted.
        let stale_loads = !owes_service && dice.percent(15);
        kinds[Kind::Ballast] = 0;
        if stale_loads {
            settings.memory.cache_bytes = dice.spread(256, 2 << 10) as usize;
            for kind in [Kind::Ballast, Kind::ReadPrefix, Kind::Transfer] {
                kinds[kind] += 4;
            }
        }

        // A leader hands over only after a tenure, and after it has been slow for a while.
        let for_handovers_us = if incidents[Incident::SlowMachine] > 0 { 2 * SECOND } else { 0 };

        let mut scenario = Scenario {
            seed,
            topology,
            settings,
            roomy_zone: None,
            roomy_lane: None,
            stale_loads,
            owes_service,
            has_backups,
            records_from_start: has_backups && backup_dice.percent(80),
            moves_slots: Dice::new(seed.rotate_left(24)).percent(60),
            spare_partitions: 0,
            backup_retention_s: backup_dice
                .pick(&[None, None, Some(1), Some(3), Some(3600)])
                .filter(|_| has_backups),
            costs: Costs::draw(dice),
            distance_us: 0,
            zone_distance_us: if seed % 8 == 5 && !owes_service {
                4 * MS + seed % 7 * MS
            } else {
                0
            },
            link_us: dice.spread(100, 4 * MS),
            frame_bytes: 1 << 30,
            disk_us: dice.spread(100, 6 * MS),
            cached_percent: if seed % 5 == 3 { 85 } else { 0 },
            stalled_jobs_percent: dice.pick(&[0, 0, 2, 10]),
            turn_us: dice.spread(10, MS),
            by_sender_percent: 50,
            max_drift_per_mille: 200,
            weather: Weather {
                lost_per_mille: dice.pick(&[0, 0, 0, 2, 10, 30, 100]),
                repeated_per_mille: dice.pick(&[0, 0, 5, 50]),
                held_per_mille: dice.pick(&[0, 0, 2, 20]),
                reorders: dice.percent(50),
                wrong_hints_percent: [0, 0, 10, 100][(seed % 4) as usize],
                false_absences: !owes_service && seed % 5 == 4,
            },
            storm_us: dice.between(2 * SECOND, 8 * SECOND) + for_handovers_us,
            incidents,
            incident_gap_us: dice.spread(150 * MS, 1500 * MS),
            tags: if stale_loads { 2 } else { dice.spread(2, 16) },
            tenants: dice.pick(&[0, 0, 1, 2, 3]),
            kinds,
            request_gap_us: dice.spread(3 * MS, 40 * MS),
            batch_percent: id_dice.pick(&[0, 5, 30]),
            rush_percent: 0,
            sends_to_leaders,
            drains_beside_dead_peer: seed % 61 == 7,
            overhear: |_| {},
        };
        // Any partition with more work than another then counts as overloaded.
        if seed % 11 == 7 && !owes_service {
            let window = 2 * scenario.settings.report_interval;
            scenario.settings.balancing =
                Some(Balancing { window, windows: 2, busy_percent: 0, work_per_sample: 1 });
        }
        // Followers trail only while they have no callers of their own.
        if scenario.sends_to_leaders {
            scenario.kinds[Kind::BlindWrite] = 30 * scenario.kinds.values().sum::<u64>();
            (scenario.request_gap_us, scenario.batch_percent) = (MS, 0);
        }
        scenario
    }

    pub fn founding_topology(&self) -> Topology {
        Topology { partitions: self.topology.partitions - self.spare_partitions, ..self.topology }
    }

    /// Begins with an uneven slot map, so that a core which assumes a new cluster's is found out.
    pub fn shuffle_slots(&mut self) {
        let (topology, dice) = (self.founding_topology(), &mut Dice::new(self.seed));
        let partitions = Vec::from_iter(topology.all_partitions());
        let mut owners = Vec::from_iter((0..dice.between(1, 8)).map(|_| dice.pick(&partitions)));
        owners.extend(partitions);
        let placement = Placement::with_owners(topology, owners.into());
        self.settings.genesis.config = Some(Config { placement, ..Config::first(topology) }.into());
    }

    /// The same cluster under a heavy load of deposits, and many outages.
    pub fn with_many_deposits(mut self, limit_divisor: u32) -> Scenario {
        self.topology.partitions = self.topology.partitions.max(3);
        for (kind, weight) in [(Kind::Pay, 113), (Kind::Deposit, 113), (Kind::Sweep, 30)] {
            self.kinds[kind] = weight;
        }
        for (incident, weight) in [
            (Incident::PartitionDown, 2),
            (Incident::GroupPaused, 20),
            (Incident::Crash, 27),
            (Incident::Ambush, 1),
            (Incident::EmptyDisk, 1),
        ] {
            self.incidents[incident] = weight;
        }
        (self.settings.limit_divisor, self.request_gap_us) = (limit_divisor, 2 * MS);
        self
    }

    /// A steady load of every small kind of request, and no faults: the stage for a story.
    pub fn calm(seed: u64, topology: Topology) -> Scenario {
        Scenario {
            seed,
            topology,
            settings: Settings {
                checkpoint_interval: Duration::from_millis(200),
                replay_epochs: 100,
                // A story chooses its keys by their partitions.
                balancing: None,
                ..Settings::default()
            },
            roomy_zone: None,
            roomy_lane: None,
            owes_service: false,
            has_backups: false,
            records_from_start: false,
            moves_slots: false,
            spare_partitions: 0,
            backup_retention_s: None,
            costs: Costs::REALISTIC,
            link_us: MS,
            distance_us: 0,
            zone_distance_us: 0,
            frame_bytes: 1 << 30,
            disk_us: MS,
            cached_percent: 0,
            stalled_jobs_percent: 0,
            stale_loads: false,
            turn_us: 100,
            by_sender_percent: 50,
            max_drift_per_mille: 200,
            weather: Weather::default(),
            storm_us: 0,
            incidents: EnumMap::default(),
            incident_gap_us: SECOND,
            tags: 12,
            tenants: 0,
            kinds: EnumMap::from_fn(|kind| {
                let is_large = matches!(kind, Kind::Hoard | Kind::Bulk | Kind::Spin | Kind::Wide);
                let is_on_fees = matches!(kind, Kind::Pay | Kind::Deposit | Kind::Sweep);
                let is_special = matches!(
                    kind,
                    Kind::Gaps
                        | Kind::Walk
                        | Kind::Ballast
                        | Kind::Gamble
                        | Kind::Page
                        | Kind::Alarm
                        | Kind::Order
                );
                u64::from(!is_large && !is_on_fees && !is_special)
            }),
            request_gap_us: 5 * MS,
            batch_percent: 0,
            rush_percent: 0,
            sends_to_leaders: false,
            drains_beside_dead_peer: false,
            overhear: |_| {},
        }
    }
}

fn settings(dice: &mut Dice, bulky: bool) -> Settings {
    let mut millis = |min, max| Duration::from_millis(dice.spread(min, max));
    let min_chunk_bytes = if bulky { 64 << 10 } else { 64 };
    let (epoch_interval, request_ttl) = (millis(2, 20), millis(500, 6000));
    let (copy_lifetime, election_timeout) = (millis(300, 4000), millis(30, 100));
    let checkpoint_interval = millis(20, 600);
    let cache_bytes = dice.spread(256, 256 << 10) as usize;
    let record_bytes = if dice.percent(5) { 16 << 10 } else { 1 << 30 };
    let checkpoint_bytes = dice.spread(512, 1 << 20) as usize;
    let replay_epochs = dice.spread(1, 200);
    let fetch_chunk_bytes = dice.spread(min_chunk_bytes, 128 * min_chunk_bytes) as usize;
    let small_log = !bulky && dice.percent(20);
    let log_bytes = if small_log { dice.spread(32 << 10, 512 << 10) as usize } else { 1 << 30 };
    Settings {
        relocations: 0,
        hash_key: HashKey::derive(b"not the default"),
        genesis: Default::default(),
        epoch_interval,
        request_ttl,
        copy_lifetime,
        receipt_retention: None,
        election_timeout,
        home_zone: Zone(0),
        round_trip: Duration::from_millis(dice.pick(&[5, 5, 3, 10])),
        report_interval: Duration::from_millis(dice.pick(&[100, 100, 50])),
        limit_divisor: dice.pick(&[1, 1, 16, 256, 4096]),
        disks_never_restored: false,
        balancing: None,
        checkpoint_interval,
        replay_epochs,
        change_log_retention: Settings::default().change_log_retention,
        change_log_bytes: Settings::default().change_log_bytes,
        fetch_chunk_bytes,
        fragment_bytes: fetch_chunk_bytes,
        pack_bytes: Settings::default().pack_bytes,
        memory: Memory {
            cache_bytes,
            record_bytes,
            checkpoint_bytes,
            sent_log_bytes: 4 * checkpoint_bytes,
            transfer_bytes: 4 * checkpoint_bytes,
            archive_bytes: 16 * checkpoint_bytes,
            archive_disk_bytes: 1024 * checkpoint_bytes,
            log_bytes,
            task_bytes: dice.spread(4 << 10, 16 << 20) as usize,
            inbox_bytes: dice.spread(256, 16 << 20) as usize,
            load_bytes: dice.spread(4 << 10, 16 << 20) as usize,
            ..Settings::default().memory
        },
    }
}

//! The few values from which the protocol's timers and limits are [derived](crate::tuning). The
//! defaults are meant for production. The simulator shrinks them, so that rare paths are taken all
//! the time.

use std::time::Duration;

use crate::{Genesis, HashKey, LogTime, Memory, Zone, balance::Balancing};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The tick: under load, each lane appends once in this time.
    pub epoch_interval: Duration,
    /// How long after its date a dated id may run. Outcomes depend on it, so it is fixed with the cluster.
    pub request_ttl: Duration,
    /// How long after its submission a copy of a request may still run. Fixed like `request_ttl`.
    pub copy_lifetime: Duration,
    /// For how long the receipt of a chosen id is kept, or `None` for ever. Only the epoch leader's counts:
    /// see [`EpochRecord::receipts_since`](crate::log::EpochRecord::receipts_since).
    pub receipt_retention: Option<Duration>,
    /// How long the first follower in rank waits for a silent leader, on a healthy machine.
    pub election_timeout: Duration,
    /// The callers' zone. While the zones are far apart, the lanes are led from there.
    pub home_zone: Zone,
    /// The least round trip between two nodes that timers allow for. They follow a longer one.
    pub round_trip: Duration,
    /// How often nodes tell each other how they are.
    pub report_interval: Duration,
    /// 1 in production. The simulator divides the sizes of windows and queues by it.
    pub limit_divisor: u32,
    /// The operator's word that no sequencer ever starts on an old copy of its disk. A sequencer
    /// whose log is intact then votes without asking recovery peers.
    pub disks_never_restored: bool,
    /// Unset if an operator has turned rebalancing off.
    pub balancing: Option<Balancing>,

    /// The longest time between two checkpoints.
    pub checkpoint_interval: Duration,
    /// How far a partition's slowest replica may fall behind the others' checkpoints and still
    /// catch up by replay. It is less once the memory is [needed](crate::Reclaim).
    pub replay_epochs: u64,
    /// While recording is on, a replica's change log keeps entries for this long, unless they pass that size,
    /// or a quarter of the disk's room.
    pub change_log_retention: Duration,
    pub change_log_bytes: u64,
    /// The size of a piece of a state transfer, and of the rows that one message gives a damaged store.
    pub fetch_chunk_bytes: usize,
    /// Records that expire together are stored in fragments of this size. A row set of over four times
    /// as much is not sent whole.
    pub fragment_bytes: usize,
    /// A tag whose rows fit in this is stored as one entry, which every write to the tag stores again.
    pub pack_bytes: usize,
    pub memory: Memory,
    /// The same on all replicas, for the life of the cluster.
    pub hash_key: HashKey,
    /// The same on all nodes. Set it with [`Settings::founded_on`].
    pub genesis: Genesis,
    /// How often the whole cluster, or this copy of it, has started at new addresses.
    pub relocations: u32,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            epoch_interval: Duration::from_millis(5),
            request_ttl: Duration::from_secs(600),
            copy_lifetime: Duration::from_secs(20),
            receipt_retention: None,
            election_timeout: Duration::from_millis(40),
            home_zone: Zone(0),
            round_trip: Duration::from_millis(5),
            report_interval: Duration::from_millis(100),
            limit_divisor: 1,
            disks_never_restored: false,
            balancing: Some(Balancing::default()),
            checkpoint_interval: Duration::from_secs(10),
            replay_epochs: 4000,
            change_log_retention: Duration::from_secs(24 * 3600),
            change_log_bytes: 32 << 30,
            fetch_chunk_bytes: 512 << 10,
            fragment_bytes: 4 << 20,
            pack_bytes: 512,
            memory: Memory::of(Memory::REPLICA_DEFAULT_BYTES),
            hash_key: HashKey::default(),
            relocations: 0,
            genesis: Genesis::default(),
        }
    }
}

impl Settings {
    /// The same settings, for the history that begins with `genesis`.
    pub fn founded_on(self, genesis: Genesis) -> Settings {
        Settings { hash_key: genesis.hash_key(), genesis, ..self }
    }

    /// The time between two epochs when no lane has news. A healthy cluster has no longer gap, so
    /// whatever waits for an epoch must wait at least this long.
    pub fn idle_epoch_interval(&self) -> Duration {
        self.epoch_interval.max(self.report_interval)
    }

    /// For how long the record of a write without an id is kept. It outlives every copy
    /// that is submitted within `request_ttl` of the first.
    pub fn record_life(&self) -> Duration {
        self.request_ttl + self.copy_lifetime
    }

    /// Rounds up the last time at which a record counts, so that records expire in bulk.
    #[inline]
    pub fn bucket_of(&self, until: LogTime) -> LogTime {
        LogTime { millis: until.millis.next_multiple_of(self.expiry_step_ms()) }
    }

    /// The time between two buckets of records.
    #[inline]
    pub fn expiry_step_ms(&self) -> u64 {
        (self.request_ttl.as_millis() as u64 / 2000).max(10)
    }

    /// The time before which receipts no longer count at `now`. A receipt outlives every copy that is
    /// submitted within its retention. The horizon moves in steps, since each gives every partition a slice.
    pub fn receipt_horizon(&self, now: LogTime) -> LogTime {
        let Some(retention) = self.receipt_retention else { return LogTime::default() };
        let life_ms = (retention + self.copy_lifetime).as_millis() as u64;
        let step_ms = life_ms.div_ceil(64);
        LogTime { millis: now.millis.saturating_sub(life_ms) / step_ms * step_ms }
    }
}

//! The command line.

use std::{ops::Range, time::Duration};

use clap::{Parser, ValueEnum};
use lockstep_model::{Settings, Topology};

use crate::noise::Noise;

/// The load takes half of this to reach its rate, and is measured after all of it.
pub const WARM_UP_US: f64 = 600e3;

/// Times checkout on a fleet of the real cores, in virtual time.
#[derive(Parser)]
pub struct Options {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 200)]
    pub partitions: u16,
    #[arg(long, default_value_t = 10)]
    pub lanes: u16,
    /// Where the replicas run
    #[arg(long, value_enum, default_value_t = Layout::Packed)]
    pub layout: Layout,
    /// The cluster's `epoch_interval_ms` [default: the cluster's default]
    #[arg(long)]
    pub epoch_ms: Option<u64>,
    /// The cluster's `election_timeout_ms` [default: the cluster's default]
    #[arg(long)]
    pub election_ms: Option<u64>,

    /// Trades a second [default: 2,000 for each partition]
    #[arg(long, help_heading = "Load")]
    pub rate: Option<f64>,
    /// Send one request in so many, and charge for all. The run is quicker, but has fewer frames and conflicts
    #[arg(long, default_value_t = 1, help_heading = "Load")]
    pub thin: u32,
    /// The share of trades that cross partitions
    #[arg(long, default_value_t = 0.15, help_heading = "Load")]
    pub cross: f64,
    /// The skew of the players
    #[arg(long, default_value_t = 0.0, help_heading = "Load")]
    pub zipf: f64,
    /// Each has its own players, as each of the benchmark's generators does
    #[arg(long, default_value_t = 1, help_heading = "Load")]
    pub markets: usize,
    /// Claims a second, all on one key
    #[arg(long, default_value_t = 0.0, help_heading = "Load")]
    pub drop: f64,
    /// A refused request fails, and is not sent again. Use it for more load than the cluster can take
    #[arg(long, help_heading = "Load")]
    pub no_retries: bool,
    #[arg(long, default_value_t = 1_000_000, help_heading = "Load")]
    pub players: usize,
    /// Seconds at 3% of the load before the run, in which the cluster chooses its leaders
    #[arg(long, default_value_t = 5.0, help_heading = "Load")]
    pub settle: f64,
    /// Seconds that are measured
    #[arg(long, default_value_t = 2.0, help_heading = "Load")]
    pub seconds: f64,
    /// The zone of the clients
    #[arg(long, default_value_t = 0, help_heading = "Load")]
    pub client_zone: u8,

    /// What other tenants take
    #[arg(long, value_enum, default_value_t = Noise::Fleet, help_heading = "Machines")]
    pub noise: Noise,
    /// The least one-way delay between two machines
    #[arg(long, default_value_t = 1.0, help_heading = "Machines")]
    pub delay_ms: f64,
    /// A further one between zones
    #[arg(long, default_value_t = 0.0, help_heading = "Machines")]
    pub zone_delay_ms: f64,
    /// A sync on a machine without other tenants
    #[arg(long, default_value_t = 0.8, help_heading = "Machines")]
    pub sync_ms: f64,
    /// Multiplies the price of the turns, with their system calls. The rented machines need about 1.5
    #[arg(long, default_value_t = 1.0, help_heading = "Machines")]
    pub slowdown: f64,

    /// What fails
    #[arg(long, value_enum, help_heading = "Fault")]
    pub fail: Option<Victim>,
    /// When, in seconds of the measured run
    #[arg(long, default_value_t = 1.0, help_heading = "Fault")]
    pub fail_at: f64,
    /// Pause it for so many seconds [default: it loses power, and stays away]
    #[arg(long, help_heading = "Fault")]
    pub pause: Option<f64>,
    /// Kill its processes, and start them again after so many seconds
    #[arg(long, conflicts_with = "pause", help_heading = "Fault")]
    pub restart: Option<f64>,
    /// They start on empty disks
    #[arg(long, requires = "restart", help_heading = "Fault")]
    pub empty: bool,

    /// Also print the CPU by role, the frames, the cores' events, each lane, and a failure's course
    #[arg(long, short)]
    pub verbose: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Layout {
    /// In one process on their sequencer's machine
    Packed,
    /// Each in its own process on its sequencer's machine
    Beside,
    /// Each on its own machine
    Apart,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Victim {
    /// The machine of the last lane's leader
    Leader,
    /// That of one of its followers
    Follower,
    /// That of the replica of its first partition in that leader's zone
    Replica,
    /// That of the epoch leader
    EpochLeader,
    /// The epoch leader's zone, without the clients
    Zone,
    /// The zone of the last lane's leader, likewise
    LeadersZone,
}

impl Options {
    pub fn topology(&self) -> Topology {
        Topology { partitions: self.partitions, lanes: self.lanes }
    }

    pub fn settings(&self) -> Settings {
        let default = Settings::default();
        let ms = |given: Option<u64>, default| given.map_or(default, Duration::from_millis);
        Settings {
            epoch_interval: ms(self.epoch_ms, default.epoch_interval),
            election_timeout: ms(self.election_ms, default.election_timeout),
            // A short one keeps the rig's memory small, but a replay needs that of a busy replica.
            checkpoint_interval: Duration::from_millis(self.restart.map_or(700, |_| 4000)),
            ..default
        }
    }

    pub fn trade_rate(&self) -> f64 {
        self.rate.unwrap_or(2000.0 * f64::from(self.partitions))
    }

    /// The requests that are sent in this time are measured.
    pub fn window(&self) -> Range<f64> {
        let start = self.settle * 1e6 + WARM_UP_US;
        start..start + self.seconds * 1e6
    }
}

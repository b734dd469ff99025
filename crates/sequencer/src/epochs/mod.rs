//! The epoch log, which merges the lanes' logs into one order.
//!
//! An epoch is a small record: a cut for each lane, the log's time, and the *truncation point* up
//! to which nobody needs the logs any more. It holds no transactions, so one Raft group is enough
//! for a cluster of any size. A few sequencers are members of that group (`epoch_member`), and its
//! leader cuts the epochs. Every sequencer, member or not, follows the committed epochs (`chain`).
//!
//! An epoch also gives procedures their time (`wall_clocks`, `steady_clock`), and names the cluster's configuration, which
//! any sequencer can ask the leader to change (`config_changes`). The leader also drives the moves of slots (`conductor`),
//! and begins some to relieve an overloaded partition (`balancer`).

mod balancer;
mod chain;
mod clock_rate;
mod conductor;
mod config_changes;
mod echoes;
mod epoch_member;
mod steady_clock;
mod waits;
mod wall_clocks;

pub use chain::Chain;
pub use config_changes::{CONFIG_CHANGE_TIMEOUT, ConfigAnswer, ConfigChanges};
pub use echoes::Echoes;
pub use epoch_member::EpochMember;
pub use steady_clock::SteadyClock;
pub use waits::EpochWaits;
pub use wall_clocks::TOLERANCE_MS;

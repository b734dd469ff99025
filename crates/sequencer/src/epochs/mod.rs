//! The epoch log, which merges the lanes' logs into one order.
//!
//! An epoch is a small record: a cut for each lane, the log's time, and the *truncation point* up
//! to which nobody needs the logs any more. It holds no transactions, so one Raft group is enough
//! for a cluster of any size. A few sequencers are members of that group (`epoch_member`), and its
//! leader cuts the epochs. Every sequencer, member or not, follows the committed epochs (`chain`).

mod chain;
mod epoch_member;

pub use chain::Chain;
pub use epoch_member::EpochMember;

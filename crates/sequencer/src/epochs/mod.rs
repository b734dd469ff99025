//! The epoch log. A few sequencers hold it and one of them cuts epochs; all of them follow it.

mod chain;
mod epoch_member;

pub use chain::Chain;
pub use epoch_member::EpochMember;

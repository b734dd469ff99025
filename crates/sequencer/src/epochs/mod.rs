//! The epoch log. A few sequencers hold it and one of them cuts epochs; all of them follow it.

mod chain;
mod cutter;

pub use chain::Chain;
pub use cutter::Cutter;

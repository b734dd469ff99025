//! Runs modules through the sandbox and a workspace, as a replica does.

mod abi;
mod determinism;
#[cfg(target_arch = "x86_64")]
mod engines;
mod format;
#[cfg(target_arch = "x86_64")]
mod generated;
mod hostile;
mod marketplace;
mod surroundings;
mod world;

//! Runs modules through the sandbox and a workspace, as a replica does.

mod abi;
mod determinism;
mod format;
mod hostile;
mod marketplace;
mod surroundings;
mod world;

//! The protocols that run beside the ordered log, because they must work while the log cannot
//! commit.
//!
//! - [`founding`] begins a cluster's history, once.
//! - [`fencing`] decides which machine holds each node's name, and [`joining`] which gets a new one.
//! - [`layout`] and [`dial_back`] keep a copy of a node's folder away from the original's cluster.
//! - [`gossip`] spreads the table of callers' tokens, and [`copy`] lets the catalog overrule it.
//!
//! Nothing here does I/O or reads a clock, so the real driver and the simulator run the same code.

pub mod copy;
pub mod dial_back;
pub mod fencing;
pub mod founding;
pub mod gossip;
pub mod joining;
pub mod layout;

//! Connections: accepting them, speaking HTTP on them, and the limits on each.

pub mod balancers;
pub mod body;
pub mod call;
pub mod connection;
pub mod forwarding;
pub mod fragments;
pub mod framing;
pub mod http1;
pub mod http2;
pub mod inlet;
pub mod serve;
pub mod socket;
pub mod tables;

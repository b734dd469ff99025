//! The public API: gRPC and HTTP/JSON on one port, served on threads of their own.
//!
//! Everything that can be done without the core is done here: decoding, checking limits, sealing
//! transactions, encoding answers. HTTP is translated to and from the gRPC messages, so the two
//! cannot drift apart. `docs/api.md` is the contract.

mod convert;
mod deploy;
mod gateway;
mod grpc;
mod http;
pub mod json;
mod mailbox;
mod metrics;
mod pipeline;
mod serve;
#[cfg(test)]
mod tests;
mod wire;

pub use gateway::{Batch, Command, Gateway, Report};
pub use mailbox::Waiters;
pub use serve::Server;

/// Names one connection to the API.
#[derive(Clone, Copy)]
struct Client(u64);

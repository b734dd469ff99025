//! Lockstep's gRPC API, generated from `proto/`.

tonic::include_proto!("lockstep.v1");

/// The largest gRPC message that either side accepts.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

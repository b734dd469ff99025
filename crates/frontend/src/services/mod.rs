//! The calls themselves, over gRPC and HTTP.

pub mod backup;
pub mod config;
pub mod console;
pub mod deploy;
pub mod grpc;
pub mod http;
pub mod pipeline;
pub mod recovery;
pub mod standard;
pub mod tokens;

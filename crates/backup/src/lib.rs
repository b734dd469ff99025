//! Taking data out of a running cluster, and putting it in. It is all a client's work.
//!
//! - [`merge`] brings snapshots of different epochs to one, and knows nothing of where they come from.
//! - [`export`] feeds it from live replicas.
//! - [`import`] loads a file of rows.

pub mod export;
pub mod import;
pub mod merge;

//! Taking rows out of a running cluster, and putting them in. It is all a client's work.
//!
//! - [`export`] feeds the [merge](lockstep_backup::merge) from live replicas.
//! - [`import`] loads a file of rows.

pub mod export;
pub mod import;
mod line;

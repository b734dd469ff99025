//! Backups.

pub mod merge;

//! The way to the core's thread and back, and what the core publishes for the API's threads.

pub mod backlog;
pub mod command;
pub mod history;
pub mod leader_hint;
pub mod log_clock;
pub mod mailbox;
pub mod queue;
pub mod queue_floods;
pub mod readers;
pub mod shape;

//! The real disks behind [`lockstep_model::store`].
//!
//! A node owns one [`Folder`]. Inside it a replica keeps a [`TableStore`] and a sequencer a
//! [`LogStore`]. Nothing here knows what the bytes mean. A damaged file gives an error or a state
//! that was once true, never wrong data and never a panic.

mod change_log;
pub mod descriptors;
pub mod files;
mod folder;
mod format_stamp;
mod locked_dir;
mod log;
mod pace;
mod retired_logs;
mod scratch;
pub mod sealed;
mod state;
pub mod volume;

pub use change_log::ChangeFiles;
pub use folder::{Folder, FolderError, Identity};
pub use format_stamp::{FormatStamp, Formats};
pub use locked_dir::LockedDir;
pub use log::{DetachedStep, Finished, LogStore, Progress, Step};
pub use retired_logs::RetiredLogs;
pub use state::TableStore;

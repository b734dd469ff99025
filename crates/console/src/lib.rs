//! How a whole cluster is doing, for a person.
//!
//! Each node knows only itself. An [`Overview`] is the judgement on all their reports, and is the
//! same in `lockstep status` and on the console's [`page`]. Nothing here is on a request's path.

mod backup;
mod builds;
mod contention;
mod groups;
mod history;
mod limit;
mod moves;
mod overview;
mod page;
mod registrars;
mod traffic;
mod watch;

pub use backup::Backup;
pub use contention::ContendedSet;
pub use groups::{Group, Member, State, counter};
pub use history::HISTORY;
pub use moves::Move;
pub use overview::{Health, Overview, ReceiptRoom};
pub use page::page;
pub use registrars::Registrars;
pub use watch::Watch;

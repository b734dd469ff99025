//! Notices that a replica is wrong or too far behind, and gives it a sibling's state.
//!
//! Replicas never vote on a result, so a bad disk or a bug could make one differ silently. And a
//! replica that was away for long may need slices that have been trimmed. Both have the same cure,
//! a *state transfer*, in which a *recipient* copies the checkpoint of a sibling, the *donor*.
//!
//! - `audit` compares hashes between siblings, and finds the replica that is outvoted. `agreement` says what may leave the cluster.
//! - `scrub` lets a replica check its own disk against its hash.
//! - `mend` fills the holes of a damaged store from both siblings, and needs neither to be whole.
//! - `transfer` copies a sibling's store. `weight` says what a stored row adds to the hash.
//! - `archive` keeps the inputs that a recipient must replay afterwards, and often spares it the
//!   transfer. `retrieval` searches an archive, and `siblings` knows who needs one and who has one.
//!
//! A wrong row is a fault of the machine and not a broken invariant. It must end in a repair, and
//! never in a panic.

mod agreement;
mod archive;
mod audit;
mod mend;
mod retrieval;
mod scrub;
mod siblings;
pub mod transfer;
pub mod weight;

pub use archive::{Archive, Shelving};
pub use audit::Audit;
pub use mend::{Attempt, Lending, Mending, Progress, Survey};
pub use retrieval::{Place, Query, Retrieval};
pub use scrub::{Inspection, SelfCheck, scrub_stored};
pub use siblings::Siblings;

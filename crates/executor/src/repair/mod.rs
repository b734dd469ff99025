//! Noticing that a replica is wrong or too far behind, and giving it a sibling's state.

mod audit;
mod donor;
mod fetch;
mod scrub;
mod survey;

pub use audit::Audit;
pub use donor::Donor;
pub use fetch::{Fetch, Offer, Seeker};
pub use scrub::{Scrub, scrub};
pub use survey::{Donation, Survey};

//! Noticing that a replica is wrong or too far behind, and giving it a sibling's state.

mod audit;
mod digest_scan;
mod donor;
mod scrub;
mod state_transfer;

pub use audit::Audit;
pub use digest_scan::{DigestScan, Donation};
pub use donor::Donor;
pub use scrub::{Scrub, scrub};
pub use state_transfer::{DonorSearch, Offer, StateTransfer};

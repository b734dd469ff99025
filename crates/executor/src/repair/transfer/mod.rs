//! A *state transfer*: a *recipient* that replay cannot help copies the store of a sibling, its *donor*.
//!
//! The store travels as its files, so neither side decodes a row, and it does not matter how old the recipient's own is.
//! Under load the *base*, which is the store as it was at the start, is too old to replay from by the time it has arrived.
//! So the donor goes on with the tables of each later checkpoint until hardly any is left, and then takes a last one.
//!
//! ```text
//! recipient                          donor
//!    WantState  ------------------->        to both siblings, until one replies (`search`)
//!               <-------------------  Offer
//!    WantPieces ------------------->        again whenever it has stored some (`recipient`)
//!               <===================  Piece, Piece, ..., Sent        paced, on a connection of their own (`donor`)
//! ```
//!
//! Every block is checked as it arrives. That misses only a row that was wrong before the donor stored it, which takes
//! a scrub against the checkpoint's hash. For a large store that is far slower than the copy, so the recipient serves
//! meanwhile, on [probation](proof).
//!
//! Invariants: the recipient's store is its own, or one that the donor has had. Only if both do not fit on its disk is
//! it deleted first, and then only once the donor has read all of its own files and found them sound.

mod donor;
mod proof;
mod recipient;
mod search;

pub use donor::{Donor, PiecesRead, Reading};
pub use proof::{Mark, Probation, Proving, Verdict};
pub use recipient::{Closing, Outcome, PiecesStored, Recipient, Storing};
pub use search::{DonorSearch, Offer};

use lockstep_model::Settings;

/// How many pieces may be on their way, or wait for the recipient's disk.
fn window_pieces(settings: &Settings) -> u64 {
    (settings.memory.transfer_bytes / settings.fetch_chunk_bytes).clamp(8, 64) as u64
}

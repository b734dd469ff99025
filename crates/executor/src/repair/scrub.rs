//! A replica's check of its own disk: do the stored rows add up to the stored hash?
//!
//! The hash is kept by adding and subtracting, so a row that rots on disk leaves the two apart for
//! good, even once it is rewritten. Siblings usually outvote such a replica first. The scrub is for
//! when they cannot, because the third has no state and needs one of the two as its donor.

use bytes::Bytes;
use lockstep_model::{
    StateHash,
    store::{Fault, View},
};

use super::digest_scan::weight_of;
use crate::{checkpoint::Label, state::layout};

/// How far a scrub has got. It reads the whole store, so it is done only on suspicion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrub {
    Unneeded,
    /// It starts from the snapshot of the next checkpoint.
    Wanted,
    Running,
    Passed,
}

pub fn scrub(summary: &Bytes, view: &dyn View) -> Result<(), Fault> {
    let (expected, mut found) = (Label::decode(summary)?.stored_hash, StateHash::default());
    view.scan(&[], layout::SUMMARY, &mut |key, value| {
        found += weight_of(key, value);
        true
    })?;
    if found != expected {
        return Err(Fault::Corrupt(format!("the stored rows hash to {found}, not {expected}")));
    }
    Ok(())
}

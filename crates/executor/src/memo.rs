//! What a replica has noticed, and could not find out again after a restart.
//!
//! It is no part of the partition's state: each replica has its own, and one that loses it only forgets.

use std::ops::Range;

use lockstep_model::Position;
use serde::{Deserialize, Serialize};

use crate::state::Overdrafts;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Memo {
    /// The gaps in its change log of which both siblings have said that they have nothing. One may since have died.
    pub(crate) lasting_gaps: Vec<Range<Position>>,
    pub(crate) overdrafts: Overdrafts,
}

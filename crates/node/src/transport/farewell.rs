//! All that programs of different formats say to each other.
//!
//! A node of the next format answers this one's hello with a *farewell*, which tells of the upgrade. As with any news of
//! an era, it counts only from this founding and this site, and from a process that was found at a peer's address.

use lockstep_membership::layout::Site;
use lockstep_model::{codec, era::Era};
use lockstep_platform::successor::Successor;
use serde::{Deserialize, Serialize};

use super::Transport;
use crate::NodeError;

/// An era holds a whole configuration.
pub const MAX_BYTES: usize = 16 << 20;

/// It takes a hello's place, and can never change.
#[derive(Serialize, Deserialize)]
pub struct Farewell {
    /// The sender's format, twice, as a hello begins.
    pub formats: (u32, u32),
    pub founding: u64,
    /// The fields of a [`Site`].
    pub site: (u32, [u32; 3]),
    /// From the sender's [handover](crate::handover). It is empty if the sender's folder is younger than that.
    pub era: Vec<u8>,
}

impl Farewell {
    pub fn of_successor(frame: &[u8]) -> Option<Farewell> {
        let formats: (u32, u32) = codec::decode(frame).ok()?;
        (formats == (Successor::FORMAT, Successor::FORMAT)).then(|| codec::decode(frame).ok())?
    }
}

impl Transport {
    /// Fails if the node must hand its folder over.
    pub(super) fn heed(&self, farewell: &Farewell) -> Result<(), NodeError> {
        let (moves, files) = farewell.site;
        let is_here =
            self.membership.known.site().is_none_or(|it| it.is_same(&Site { moves, files }));
        if !is_here || self.hello.founding.map(u64::from) != Some(farewell.founding) {
            return Ok(());
        }
        match codec::decode::<Era>(&farewell.era) {
            _ if self.charter.is_none() => Err(NodeError::Upgraded),
            Ok(era) if era.number() > self.hello.era => Err(NodeError::Restart(Some(era.into()))),
            _ => Ok(()),
        }
    }
}

#[test]
fn a_farewell_never_changes() {
    let format = Successor::FORMAT as u8;
    let Farewell { founding, site, era, .. } =
        Farewell::of_successor(&[format, format, 1, 2, 3, 4, 5, 2, 6, 7]).unwrap();
    assert_eq!((founding, site, era), (1, (2, [3, 4, 5]), vec![6, 7]));
}

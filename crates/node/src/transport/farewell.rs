//! All that programs of different formats say to each other.
//!
//! A node of the next format answers this one's hello with a *farewell*, which tells of the upgrade. As with any news of
//! an era, it counts only from this founding and this site, and from a process that was found at a peer's address.
//!
//! An empty folder cannot tell which program its cluster runs. So its hello offers the formats before too, and the
//! [start](Head) of the reply tells. The fields of that hello can never change, though a later format may add more.

use lockstep_membership::{founding::Founding, layout::Site};
use lockstep_model::{
    NodeId, Topology,
    codec::{self, FORMAT_VERSION},
    era::Era,
};
use lockstep_platform::successor::Successor;
use serde::{Deserialize, Serialize};

use super::{Transport, hello::Hello};
use crate::{Handover, NodeError};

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

/// How the hello of every format begins.
#[derive(Deserialize)]
pub struct Head {
    formats: (u32, u32),
    cluster: String,
    _unread: (Topology, u64, NodeId, NodeId),
    founding: Option<Founding>,
    pub has_charter: bool,
}

impl Head {
    /// `None` unless the frame is from a node of `me`'s founding that runs an earlier format's program.
    pub fn of_predecessor(frame: &[u8], me: &Hello) -> Option<Head> {
        let head: Head = codec::decode(frame).ok()?;
        let is_kin =
            head.cluster == me.cluster && me.founding.is_some() && head.founding == me.founding;
        (is_kin && head.formats.0 < FORMAT_VERSION).then_some(head)
    }
}

impl Farewell {
    /// `None` until the folder has joined its cluster.
    pub fn new(me: &Hello, site: Option<Site>) -> Option<Farewell> {
        let (founding, Site { moves, files }) = me.founding.zip(site).filter(|_| me.has_charter)?;
        let (formats, era) = ((FORMAT_VERSION, FORMAT_VERSION), me.farewell_era.to_vec());
        Some(Farewell { formats, founding: founding.into(), site: (moves, files), era })
    }

    pub fn of_successor(frame: &[u8]) -> Option<Farewell> {
        let formats: (u32, u32) = codec::decode(frame).ok()?;
        (formats == (Successor::FORMAT, Successor::FORMAT)).then(|| codec::decode(frame).ok())?
    }
}

impl Transport {
    pub fn bid_farewell_with(&mut self, handover: Option<Handover>) {
        self.hello.farewell_era = handover.map(|it| it.era.into()).unwrap_or_default();
    }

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

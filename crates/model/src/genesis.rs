//! Where a history begins.
//!
//! A new cluster begins empty, at epoch 0. One that was migrated or restored begins on filled stores,
//! and must go on from the epoch and the log time that its data had reached: a module can be called
//! only after the position of its deploy, and clients hold positions and times.
//!
//! Every node knows the genesis from its charter. The logs begin empty, and treat it as a truncation
//! point: a replica whose store is older, or empty, cannot replay and fetches a sibling's state.
//!
//! Invariant: stores are filled only for a genesis after epoch 0, because epoch 0 stands for "has
//! nothing".

use std::{fmt, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Config, Digest, Epoch, HashKey, LogTime, Topology, codec::FORMAT_VERSION, era::Era, log::Stamp,
};

/// A cluster that began at 0 takes three years to get here. From the end, it takes 19 to reach what is taken for Unix time.
const START_TIMES_MS: Range<u64> = 100_000_000_000..400_000_000_000;

/// The default is for tests: its secret is no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The format in which the history begins. A later build must not take it for its own newest.
    pub format: u32,
    /// The stores hold the state at this epoch, which is in no log.
    pub epoch: Epoch,
    pub time: LogTime,
    /// The last time that procedures may have seen. They never see an earlier one.
    pub wall_ms: u64,
    /// `None` stands for that of a new cluster.
    pub config: Option<Arc<Config>>,
    /// The history that this one continues, so that its running clients may go on.
    pub parent: Option<Parent>,
    pub secret: Secret,
    /// The number of a founding from before an upgrade, whose charter is no longer encoded as it was then.
    pub founding: Option<u64>,
    /// Set by [`Genesis::in_era`]. A charter holds the genesis of the first era.
    #[serde(skip)]
    pub era: Option<Era>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent {
    pub founding: u64,
    /// The last of its epochs that is kept. A migration keeps all, and a restore may not.
    pub through: Epoch,
}

/// Random, and known only to a history's nodes and admins. No two histories have the same.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Default for Genesis {
    fn default() -> Genesis {
        Genesis::empty(Secret::default())
    }
}

impl Genesis {
    /// That of a new, empty cluster.
    pub fn empty(secret: Secret) -> Genesis {
        let (epoch, time) = Default::default();
        Genesis {
            format: FORMAT_VERSION,
            epoch,
            time,
            wall_ms: 0,
            config: None,
            parent: None,
            secret,
            founding: None,
            era: None,
        }
    }

    /// The same, but its log time begins at a random point. A dated id can run only just after its date, so one that
    /// has run in another cluster cannot run here too, once an import has brought its writes.
    pub fn empty_and_apart(secret: Secret) -> Genesis {
        let lot = Digest::of(&[b"start time", &secret.0]).short();
        let millis = START_TIMES_MS.start + lot % (START_TIMES_MS.end - START_TIMES_MS.start);
        Genesis { time: LogTime { millis }, ..Genesis::empty(secret) }
    }

    /// Whether it is one of those two.
    pub fn is_empty(&self) -> bool {
        [Genesis::empty, Genesis::empty_and_apart].iter().any(|new| *self == new(self.secret))
    }

    pub fn first_config(&self, topology: Topology) -> Arc<Config> {
        let mut config = self.config.clone().unwrap_or_else(|| Config::first(topology).into());
        assert_eq!(config.placement.topology(), topology, "the genesis is of this cluster");
        Arc::make_mut(&mut config).format = self.format;
        config
    }

    pub fn hash_key(&self) -> HashKey {
        HashKey::derive(&self.secret.0)
    }

    /// What a filled store has admitted. There is no order before it, and so no hash.
    pub fn stamp(&self) -> Stamp {
        Stamp { epoch: self.epoch, ..Stamp::default() }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("secret")
    }
}

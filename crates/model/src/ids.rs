//! Names for the parts of a cluster and for places in the order.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A group of three sequencers that makes inputs durable.
    LaneId(u16)
}
number! {
    /// A share of the keys, held by three replicas.
    PartitionId(u16)
}
number! {
    /// Which of a group's three copies a node is. Each zone holds one copy of everything.
    Zone(u8)
}
number! {
    /// A step of the order. Epoch 0 is the empty database.
    Epoch(u64)
}

number! {
    /// Whose request it is: the number of its token. Shared resources are divided between tenants.
    Tenant(u32)
}

impl Tenant {
    /// Every caller of a cluster that has no tokens.
    pub const ANYONE: Tenant = Tenant(0);
    pub const ROOT: Tenant = Tenant(1);
    /// A node's own reads and writes of the catalog. Root tokens that replace a revoked one are numbered from here.
    pub const NODE: Tenant = Tenant(1 << 30);
    /// No token has this number. It pays for the disk reads of [moves](crate::moves).
    pub const MOVES: Tenant = Tenant(u32::MAX);
    /// The calls of the [timers](crate::timer) that no token's call has set, and of all that 0.2.0 stored.
    pub const TIMERS: Tenant = Tenant(u32::MAX - 1);
    const OF_TOKENS_TIMERS: std::ops::Range<u32> = 2 << 30..3 << 30;

    #[inline]
    pub fn is_of_timers(self) -> bool {
        self == Tenant::TIMERS || Tenant::OF_TOKENS_TIMERS.contains(&self.0)
    }

    /// The tenant of the timers that this one sets. It stands in keys, so it does not tell the token's number.
    pub fn for_timers(self, key: &crate::HashKey) -> Tenant {
        let numbers = Tenant::OF_TOKENS_TIMERS;
        match self {
            _ if self.is_of_timers() => self,
            _ if self == Tenant::ANYONE => Tenant::TIMERS,
            _ => {
                let draw = key.seed(b"timers", &self.0.to_le_bytes()).short();
                Tenant(numbers.start + (draw % numbers.len() as u64) as u32)
            }
        }
    }
}

/// A tenant's claim on a busy partition, relative to those of the other tenants that want it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weight(pub std::num::NonZeroU8);

impl Default for Weight {
    fn default() -> Weight {
        Weight(std::num::NonZeroU8::MIN)
    }
}

impl LaneId {
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl PartitionId {
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl Zone {
    pub const ALL: [Zone; 3] = [Zone(0), Zone(1), Zone(2)];

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The zone `steps` further round the component, for trying each in turn.
    #[inline]
    pub fn plus(self, steps: u32) -> Zone {
        Zone((self.0 + (steps % 3) as u8) % 3)
    }
}

impl Epoch {
    #[inline]
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }

    /// Its first position.
    #[inline]
    pub fn start(self) -> Position {
        Position { epoch: self, index: 0 }
    }

    /// The epoch `count` earlier, or epoch 0.
    #[inline]
    pub fn back(self, count: u64) -> Epoch {
        Epoch(self.0.saturating_sub(count))
    }
}

/// A transaction's place in the one total order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u32,
}

impl Position {
    /// After every transaction.
    pub const MAX: Position = Position { epoch: Epoch(u64::MAX), index: 0 };
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.epoch, self.index)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("write a position as EPOCH.INDEX")]
pub struct NoPosition;

/// An epoch alone stands for its first position.
impl std::str::FromStr for Position {
    type Err = NoPosition;

    fn from_str(text: &str) -> Result<Position, NoPosition> {
        let (epoch, index) = text.split_once('.').unwrap_or((text, "0"));
        let (epoch, index) = epoch.parse().ok().zip(index.parse().ok()).ok_or(NoPosition)?;
        Ok(Position { epoch: Epoch(epoch), index })
    }
}

/// Orders the machines that have held one node's name. The machine in the cluster file has the
/// default, which is the lowest. A machine that gets a name back gets a new incarnation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation {
    /// How often the name has changed hands.
    pub number: u32,
    /// Random. It decides between two machines that claim a name at once.
    pub lot: u32,
}

/// A process of the cluster. Its name is `seq-LANE-ZONE` or `rep-PARTITION-ZONE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    Sequencer(LaneId, Zone),
    Replica(PartitionId, Zone),
}

impl NodeId {
    /// The member of this node's lane or partition that is in `zone`.
    #[inline]
    pub fn in_zone(self, zone: Zone) -> NodeId {
        match self {
            NodeId::Sequencer(lane, _) => NodeId::Sequencer(lane, zone),
            NodeId::Replica(partition, _) => NodeId::Replica(partition, zone),
        }
    }

    #[inline]
    pub fn zone(self) -> Zone {
        match self {
            NodeId::Sequencer(_, zone) | NodeId::Replica(_, zone) => zone,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            NodeId::Sequencer(lane, zone) => write!(f, "seq-{lane}-{zone}"),
            NodeId::Replica(partition, zone) => write!(f, "rep-{partition}-{zone}"),
        }
    }
}

impl FromStr for NodeId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse = || {
            let (role, rest) = name.split_once('-')?;
            let (group, zone) = rest.split_once('-')?;
            let (group, zone) = (group.parse().ok()?, *Zone::ALL.get(zone.parse::<usize>().ok()?)?);
            match role {
                "seq" => Some(NodeId::Sequencer(LaneId(group), zone)),
                "rep" => Some(NodeId::Replica(PartitionId(group), zone)),
                _ => None,
            }
        };
        parse().ok_or_else(|| {
            format!(
                "`{name}` is not a node name: use seq-LANE-ZONE or rep-PARTITION-ZONE, zone 0-2"
            )
        })
    }
}

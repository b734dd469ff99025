//! What a backup may ask a replica: for its change log, and for snapshots.
//!
//! The driver hands a [`Query`] to [`Replica::query`](crate::Replica::query), and finds the answer among the
//! effects of a later poll. A replica that gives up its state meanwhile never answers, so callers need a timeout.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use lockstep_model::{
    Digest, Epoch, LogTime, Position, Slot, Tenant, Time,
    change_log::Block,
    history::{Branches, LeftBranches},
    log::Branch,
    quota,
};

/// Chosen by the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryId(pub u64);

/// Whose query it is. Askers share the places for waiting reads, jobs and leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// The node's own part in the backup.
    Uploader,
    Token(Tenant),
}

impl Asker {
    /// Whether it may have one more of so many places, beside their present holders. A token gets its [`quota`] of
    /// them. The uploader has places of its own, as many as a token that is alone.
    pub(crate) fn has_place(self, places: usize, holders: impl Iterator<Item = Asker>) -> bool {
        let (mut own, mut others) = (0, 0);
        for holder in holders {
            own += usize::from(holder == self);
            others += usize::from(holder != self && ![holder, self].contains(&Asker::Uploader));
        }
        // In fifths, since the quota is rounded down to those.
        own < quota(5 * places, 5 * others) / 5
    }
}

/// Names an open snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease(pub u64);

#[derive(Clone, Debug)]
pub enum Query {
    Standing,
    /// All that the replica knows of the branches of its history.
    Branches,
    /// The first entries of a range. If there are none yet, the answer waits a while.
    Changes(Range<Position>),
    /// The same, but the first and the last block may pass the range's ends. Cutting one means compressing it again.
    UncutChanges(Range<Position>),
    OpenSnapshot,
    ReadSnapshot(Lease, SnapshotPart),
    CloseSnapshot(Lease),
    /// The code of a build that the catalog keeps.
    Code(Digest),
}

#[derive(Clone, Debug)]
pub enum SnapshotPart {
    Head,
    /// With the cursor of the page before, or an empty one.
    Slots(Range<Slot>, Bytes),
    Build(Digest),
}

#[derive(Debug)]
pub enum Reply {
    Standing(Standing),
    Branches {
        branches: Branches,
        left: LeftBranches,
        admitted: Epoch,
    },
    Changes(ChangePage),
    /// It is exactly the state after `epoch`, and is dropped once it has not been read for `lifetime`.
    Snapshot {
        lease: Lease,
        epoch: Epoch,
        branch: Branch,
        lifetime: Duration,
    },
    SnapshotPage(SnapshotPage),
    Closed,
    /// Empty if the build is not kept.
    Code(Bytes),
}

impl Reply {
    /// The size of the data in it.
    pub fn bytes(&self) -> usize {
        match self {
            Reply::Changes(page) => {
                let opened = page.opened.iter().map(|it| it.run.len());
                page.blocks.iter().map(|it| it.data.len()).chain(opened).sum()
            }
            Reply::SnapshotPage(SnapshotPage { data, .. }) | Reply::Code(data) => data.len(),
            Reply::Standing(_)
            | Reply::Branches { .. }
            | Reply::Snapshot { .. }
            | Reply::Closed => 0,
        }
    }
}

/// How far the replica has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    pub admitted: Epoch,
    /// The last epoch for which a sibling has had the same hash.
    pub confirmed: Epoch,
    /// When it last began to run from a checkpoint. A repair may have overruled what it gave before.
    pub restored_at: Time,
    pub time: LogTime,
    /// The latest that it knows an admitted epoch to have, since the time was last set back.
    pub wall_ms: u64,
    pub time_set: lockstep_model::TimeSet,
    pub branch: Branch,
    /// Where recording was last switched on.
    pub recorded_since: Position,
    /// Its change log has no entry for a configuration from this epoch up to `admitted`.
    pub unconfigured_from: Epoch,
    /// Every later epoch was ordered after this process started. Unknown until a dispatcher has had news.
    pub started_by: Option<Epoch>,
    /// The epoch leader's setting, if the configuration lists it.
    pub receipt_retention_s: Option<Option<u64>>,
    pub is_serving: bool,
    /// Whether writes need the room that snapshots keep.
    pub is_pinned: bool,
    /// Whether merges have yet to give writes most of the room that they can.
    pub is_making_room: bool,
    /// Whether a dispatcher is feeding it, and so vouches for its history.
    pub is_in_touch: bool,
    pub hosts: crate::changes::Hosts,
    pub active_partitions: u16,
    /// Those, and the ones that have retired and are still running.
    pub unremoved_partitions: u16,
}

#[derive(Debug)]
pub struct ChangePage {
    /// Consecutive, from exactly the position that was asked for, unless they are uncut.
    pub blocks: Vec<Block>,
    /// Uncut blocks may come in this form instead.
    pub opened: Vec<lockstep_portable::blocks::Opened>,
    /// What the log covers, but for any gaps.
    pub held: Range<Position>,
    /// Where recording was last switched on.
    pub recorded_since: Position,
    pub is_recording: bool,
    /// As in [`Standing`].
    pub restored_at: Time,
    pub branch: Branch,
}

#[derive(Debug)]
pub struct SnapshotPage {
    /// [Compressed](lockstep_portable::compress).
    pub data: Bytes,
    /// Empty in the last page.
    pub cursor: Bytes,
    /// Set in a page of slots.
    pub section: Option<Section>,
    /// The slot within which the next page goes on, if that page has rows.
    pub open_slot: Option<Slot>,
}

/// What a page of slots holds. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    Rows,
    Receipts,
    Records,
}

/// Why a query has no answer here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    #[error("the replica is not serving: ask a sibling")]
    NotServing,
    #[error("the replica has too many readers: ask a sibling, or try again later")]
    Busy,
    #[error("recording was off at that position, or has been switched off and on since")]
    NotRecorded,
    #[error("those changes have been trimmed: this replica's log begins at {0}")]
    Trimmed(Position),
    #[error("this replica's change log lacks the positions from {} up to {}: ask a sibling", .0.start, .0.end)]
    Gap(Range<Position>),
    #[error("the change log cannot be read: {0}")]
    Unreadable(String),
    #[error(
        "the replica's transactions wait for another partition, or write too much: try again later"
    )]
    Unsettled,
    #[error(
        "there is no such snapshot, its lease has ended, or writes needed its room on the disk: open another"
    )]
    NoSnapshot,
    #[error("the snapshot has no such part, or the cursor is not one that it gave")]
    NoSuchPart,
}

pub type Answer = Result<Reply, Unanswered>;

#[test]
fn greedy_tokens_leave_places_for_another_and_take_none_of_the_uploaders() {
    let mut holders = Vec::new();
    let mut take_all = |asker: Asker| {
        let before = holders.len();
        while asker.has_place(14, holders.iter().copied()) {
            holders.push(asker);
        }
        holders.len() - before
    };
    assert_eq!([2, 3, 4, 5, 6].map(|it| take_all(Asker::Token(Tenant(it)))), [8, 3, 1, 1, 0]);
    assert_eq!(take_all(Asker::Uploader), 8);
}

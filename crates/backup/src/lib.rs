//! Continuous backup, and restore to any epoch.
//!
//! # The idea
//!
//! A backup holds *bases*, which are snapshots of single partitions, and every partition's change log, in *segments*.
//! The rows of a slot at an epoch are those of its newest base up to then, with the later changes applied. So
//! partitions need not agree on when to take bases, and slots may move between them.
//!
//! - [`names`] and [`objects`] are the layout of a target, and [`Target`] is all that is asked of one.
//! - [`inventory`] defines what can be restored, and from which objects. All else asks it.
//! - [`upload`] runs beside each replica. It writes segments, bases and promises, and deletes what is past the retention.
//! - [`restore`] reads those, through the [`merge`], which exports use too.
//!
//! The crate has no sockets and no clock, so the simulator runs all of it.
//!
//! # Invariants
//!
//! - An object is true by itself, whichever replica wrote it and however late. So segments may overlap, and
//!   replicas need no election. Only what a repair has overruled is written again.
//! - A partition's progress and its replicas' *marks* are overwritten, and must always be there. Nothing is vouched for
//!   before one of them tells of it. So after any losses, a restore reaches that or fails.
//! - A base counts only once its manifest is there, which is written last and deleted first.
//! - Whatever the cluster has vouched for is named in a stored *promise*, and only pruning withdraws that. So an object
//!   that is lost never looks like one that was pruned, or never written.
//! - No transaction waits for a backup.

mod history;
pub mod inventory;
pub mod merge;
pub mod names;
pub mod objects;
mod owner;
pub mod restore;
pub mod upload;

use anyhow::Result;
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};

/// The work may begin before this is polled, and go on after it is dropped.
pub type Pending<T> = BoxFuture<'static, Result<T>>;

/// Names, some at a time. A target whose deletions have failed may hold more than any memory does.
pub type Listing = BoxStream<'static, Result<Vec<String>>>;

/// A folder or a bucket. Names are paths within it. Each call must end in bounded time, unless a disk hangs.
pub trait Target: Send + Sync {
    /// Stores the whole object or nothing, durably. After an error it may yet do so.
    fn put(&self, name: &str, contents: Bytes) -> Pending<()>;

    /// The same, unless there is such an object already. Says whether there was none.
    fn create(&self, name: &str, contents: Bytes) -> Pending<bool>;

    fn get(&self, name: &str) -> Pending<Option<Bytes>>;

    /// The objects and folders that are directly in a folder, without its name, in any order.
    fn list(&self, folder: &str) -> Listing;

    /// It succeeds if there is no such object.
    fn delete(&self, name: &str) -> Pending<()>;
}

/// The context of a [`Target`]'s error that only deletions can end.
#[derive(Debug, thiserror::Error)]
#[error("the target is full")]
pub struct Full;

/// The context of a deletion's error. A target grows for as long as those last.
#[derive(Debug, thiserror::Error)]
#[error("it cannot delete in the target")]
pub struct Undeletable;

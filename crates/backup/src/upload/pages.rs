//! Copies the pages of one base from the replica to the target.
//!
//! A snapshot keeps overwritten rows on the disk, and a base can take hours. So whenever writes need that room, the
//! base finishes the slot that it has begun, and goes on with a new snapshot. A restore applies to each slot the changes
//! since its own snapshot. If the target takes no page meanwhile, the base gives way.
//!
//! Such a base is useless without those changes. So while the upload loses changes, a base keeps its one snapshot, and
//! writers wait. Otherwise a target that is slower than the changes would never hold anything that can be restored.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use lockstep_executor::query::{
    Lease, Query, Reply, Section, SnapshotPage, SnapshotPart, Unanswered,
};
use lockstep_model::{Digest, Epoch, LogTime, Slot, log};
use lockstep_portable::{BasePart, Branch, Manifest, SnapshotHead, StoredShape, pack, unpack};

use super::Upload;
use crate::{
    Pending,
    inventory::FIRST,
    names::{self, BaseName},
};

const PAGES_AT_ONCE: usize = 4;
const END: Slot = Slot(Slot::COUNT);

#[derive(Debug, thiserror::Error)]
#[error("the target has taken no page for {} s, and writes need the room of the base's snapshot", .0.as_secs())]
struct GaveWay(Duration);

/// A base whose pages are all stored.
pub struct Copied {
    pub name: BaseName,
    pub manifest: Manifest,
    pub snapshots: Vec<(Epoch, log::Branch)>,
}

struct Snapshot {
    lease: Lease,
    branch: log::Branch,
    head: SnapshotHead,
}

struct Pages<'a> {
    upload: &'a Upload,
    base: Copied,
    snapshot: Snapshot,
    count: u32,
    sending: FuturesUnordered<Pending<()>>,
}

impl Upload {
    pub(super) async fn copy_base(&self) -> Result<Copied> {
        let snapshot = self.open_snapshot().await?;
        let SnapshotHead { epoch, log_time_ms, wall_ms, .. } = snapshot.head;
        let name = BaseName {
            epoch: Epoch(epoch),
            partition: self.setup.partition,
            time: LogTime { millis: log_time_ms },
            wall_ms,
            lot: self.host.random().into(),
        };
        let manifest = Manifest {
            change_bytes: self.progress.borrow().change_bytes,
            inheritance: Some(self.inheritance()),
            ..Manifest::default()
        };
        let base = Copied { name, manifest, snapshots: vec![(name.epoch, snapshot.branch)] };
        let mut pages =
            Pages { upload: self, base, snapshot, count: 0, sending: FuturesUnordered::new() };
        let copied = pages.copy().await;
        self.close_snapshot(pages.snapshot.lease).await;
        pages.finish(copied).await
    }

    /// Whether the upload has had to skip changes that came after the base's first snapshot.
    pub(super) fn has_gap_since(&self, base: BaseName) -> bool {
        self.progress.borrow().resumed_epoch > base.epoch.next().0
    }

    /// Fails if the base needs changes that are lost.
    pub(super) fn check_changes_within(&self, base: &Copied) -> Result<()> {
        let has_gap = self.has_gap_since(base.name);
        self.loses_changes.set(has_gap || self.loses_changes.get());
        ensure!(
            !has_gap || base.manifest.earlier_parts.is_empty(),
            "changes were lost while a base was being taken in parts"
        );
        Ok(())
    }

    async fn open_snapshot(&self) -> Result<Snapshot> {
        // A replica whose disk hangs never answers.
        let asked = self.host.ask(Query::OpenSnapshot);
        let Either::Left((answer, _)) =
            select(asked, self.host.sleep(self.snapshot_patience())).await
        else {
            bail!(Unanswered::Busy)
        };
        let Reply::Snapshot { lease, branch, .. } = answer? else {
            unreachable!("the core answers in kind")
        };
        let head = async { Ok(unpack(&self.page(lease, SnapshotPart::Head).await?.data)?) }.await;
        if head.is_err() {
            self.close_snapshot(lease).await;
        }
        head.map(|head| Snapshot { lease, branch, head })
    }

    async fn close_snapshot(&self, lease: Lease) {
        _ = self.host.ask(Query::CloseSnapshot(lease)).await;
    }

    async fn page(&self, lease: Lease, part: SnapshotPart) -> Result<SnapshotPage> {
        match self.host.ask(Query::ReadSnapshot(lease, part)).await? {
            Reply::SnapshotPage(page) => Ok(page),
            _ => unreachable!("the core answers in kind"),
        }
    }
}

impl Pages<'_> {
    /// Some pages may still be on their way, even if it could not read all.
    async fn copy(&mut self) -> Result<()> {
        let (name, Snapshot { branch, head, .. }) = (self.base.name, &self.snapshot);
        let shape = head.config.as_ref().and_then(|config| config.shape.as_ref());
        let shape = shape.map(|it| StoredShape::of(it, Branch::of(*branch)));
        let mut cursor = self.copy_rows().await?;
        while !cursor.is_empty() {
            let page = self.copy_page(SnapshotPart::Slots(Slot(0)..END, cursor)).await?;
            // Receipts are in the order of their keys, so any snapshot can go on with them. Other records take little time.
            if page.section == Some(Section::Receipts) && self.must_renew().await? {
                self.renew(END).await?;
            }
            cursor = page.cursor;
        }
        if name.partition == FIRST {
            for digest in self.snapshot.head.builds.clone() {
                self.copy_page(SnapshotPart::Build(Digest(digest[..].try_into()?))).await?;
            }
            // The shape may have changed in a gap.
            let path = names::shape(name.epoch);
            self.sending.extend(shape.map(|shape| self.upload.objects.put(&path, &shape)));
        }
        self.base.manifest.head = pack(&self.snapshot.head);
        Ok(())
    }

    /// Gives the cursor of the first receipts.
    async fn copy_rows(&mut self) -> Result<Bytes> {
        let (mut slots, mut cursor) = (Slot(0)..END, Bytes::new());
        loop {
            let page = self.copy_page(SnapshotPart::Slots(slots.clone(), cursor)).await?;
            cursor = page.cursor;
            match page.open_slot {
                Some(open) if slots.end == END && self.must_renew().await? => {
                    slots.end = Slot(open.0 + 1)
                }
                Some(_) => {}
                None if slots.end == END => return Ok(cursor),
                None => {
                    self.renew(slots.end).await?;
                    (slots, cursor) = (slots.end..END, Bytes::new());
                }
            }
        }
    }

    async fn must_renew(&self) -> Result<bool> {
        self.upload.check_changes_within(&self.base)?;
        Ok(!self.upload.loses_changes.get() && self.upload.present().await?.is_pinned)
    }

    /// Replaces the snapshot, which has given the rows up to `end`.
    async fn renew(&mut self, end: Slot) -> Result<()> {
        let upload @ Upload { host, setup, .. } = self.upload;
        upload.close_snapshot(self.snapshot.lease).await;
        // The next would keep the same tables, unless they have been merged.
        let closed = host.now();
        while upload.present().await?.is_making_room && host.now() < closed + setup.tuning.min_turn
        {
            host.sleep(setup.tuning.interval / 10).await;
        }
        let next = loop {
            match upload.open_snapshot().await {
                Err(_) if host.now() < closed + setup.tuning.gap_timeout => {
                    host.sleep(setup.tuning.interval).await
                }
                next => break next?,
            }
        };
        let mut head = std::mem::replace(&mut self.snapshot, next).head;
        let (epoch, parts) = (self.snapshot.head.epoch, &mut self.base.manifest.earlier_parts);
        ensure!(head.epoch <= epoch, "the replica has gone back to epoch {epoch}");
        let slots = parts.last().map_or(0, |it| it.end_slot)..end.0.into();
        head.slot_hashes.retain(|it| slots.contains(&it.slot));
        (head.catalog, head.builds) = Default::default();
        parts.push(BasePart { head: pack(&head), end_slot: slots.end });
        self.base.snapshots.push((Epoch(epoch), self.snapshot.branch));
        Ok(())
    }

    async fn finish(mut self, copied: Result<()>) -> Result<Copied> {
        let (upload, began) = (self.upload, self.upload.host.now());
        let sent: Result<()> = (&mut self.sending).try_collect().await;
        // A target that is only slow must get a base in the end.
        if let (Ok(()), Err(error)) = (&sent, &copied)
            && let Some(&GaveWay(waited)) = error.downcast_ref()
        {
            upload.slowest_page.set(waited + (upload.host.now() - began));
        }
        let stored = copied.and(sent);
        if stored.is_err() {
            self.sending.count().await;
            // If this fails too, the pages go with the retention.
            _ = upload.objects.delete_pages(self.base.name).await;
        }
        stored.map(|()| self.base)
    }

    async fn copy_page(&mut self, part: SnapshotPart) -> Result<SnapshotPage> {
        let page = self.upload.page(self.snapshot.lease, part).await?;
        self.await_place().await?;
        let (Copied { name, manifest, .. }, bytes) = (&mut self.base, page.data.len() as u64);
        match page.section {
            Some(Section::Rows) => manifest.row_pages += 1,
            Some(Section::Receipts) => manifest.receipt_pages += 1,
            Some(Section::Records) => manifest.record_pages += 1,
            None => {}
        }
        self.sending.push(self.upload.objects.put_bytes(&name.page(self.count), page.data.clone()));
        self.upload.report(|report| report.uploaded_bytes += bytes);
        (self.count, manifest.bytes) = (self.count + 1, manifest.bytes + bytes);
        Ok(page)
    }

    async fn await_place(&mut self) -> Result<()> {
        let upload @ Upload { host, setup, slowest_page, .. } = self.upload;
        let (began, patience) = (host.now(), setup.tuning.min_turn / 2 + 2 * slowest_page.get());
        while self.sending.len() >= PAGES_AT_ONCE {
            match select(self.sending.try_next(), host.sleep(setup.tuning.interval)).await {
                Either::Left((sent, _)) => _ = sent?,
                Either::Right(_) => {
                    let waited = host.now() - began;
                    ensure!(
                        waited < patience || !upload.present().await?.is_pinned,
                        GaveWay(waited)
                    );
                    // Only a read keeps the snapshot open.
                    upload.page(self.snapshot.lease, SnapshotPart::Head).await?;
                }
            }
        }
        Ok(())
    }
}

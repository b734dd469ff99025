//! Uploads bases. A new one spares a restore the changes before it, and lets those be deleted in time.
//!
//! A base keeps a snapshot while it has pages to read. If writes need that room and the target takes no page, it gives way.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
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
use lockstep_portable::{Branch, Label, Manifest, Place, SnapshotHead, StoredShape, unpack};

use super::{Job, Upload};
use crate::{
    Pending,
    history::History,
    inventory::FIRST,
    names::{self, BaseName},
    objects::or_flaw,
};

const PAGES_AT_ONCE: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("the target has taken no page for {} s, and writes need the room of the base's snapshot", .0.as_secs())]
struct GaveWay(Duration);

/// The partition's newest base.
#[derive(Clone, Copy)]
struct Newest {
    name: BaseName,
    /// The progress's `change_bytes` at which it is to be renewed.
    renewal_bytes: u64,
}

/// The pages of one base on their way to the target.
struct Pages<'a> {
    upload: &'a Upload,
    name: BaseName,
    count: u32,
    bytes: u64,
    sending: FuturesUnordered<Pending<()>>,
}

impl Upload {
    pub(super) async fn upload_bases(&self) {
        let tuning = &self.setup.tuning;
        let (mut rest, mut newest, mut answered_at) = (tuning.interval / 4, None, self.host.now());
        loop {
            self.host.sleep(rest).await;
            let renewed = match self.renew_base(&mut newest).await {
                Err(refusal) if refusal.is::<Unanswered>() && self.is_wanted(newest) => {
                    let is_lasting = self.host.now() - answered_at >= tuning.gap_timeout;
                    Err(if is_lasting {
                        anyhow!("it cannot take a base: {refusal}")
                    } else {
                        refusal
                    })
                }
                renewed => {
                    answered_at = self.host.now();
                    renewed
                }
            };
            rest = match self.note(Job::Bases, renewed) {
                Some(()) => tuning.interval / 4,
                None => tuning.min_turn.min(2 * rest),
            };
        }
    }

    async fn renew_base(&self, newest: &mut Option<Newest>) -> Result<()> {
        if self.is_due(*newest) && self.is_sibling_basing().await? {
            return Ok(());
        }
        // A sibling may have taken one, or the target may have lost it.
        if self.is_due(*newest) || (self.has_turn.get() && self.wanted_after().is_some()) {
            *newest = self.look().await?;
        }
        if self.is_due(*newest) {
            self.objects.get::<Label>(names::LABEL).await?;
            self.with_notice(self.take_base()).await?;
        }
        Ok(())
    }

    async fn look(&self) -> Result<Option<Newest>> {
        let all = self.objects.bases_of(names::BASES, self.setup.partition).await?;
        let Some(name) = all.into_iter().max() else { return Ok(None) };
        let manifest = or_flaw(self.objects.get(&name.manifest()).await)?.ok();
        Ok(manifest.map(|Manifest { bytes, change_bytes, .. }| Newest {
            name,
            renewal_bytes: change_bytes + self.setup.tuning.min_renewal_bytes.max(bytes / 2),
        }))
    }

    fn is_due(&self, newest: Option<Newest>) -> bool {
        let standing = self.standing.get();
        let max_age = self.setup.tuning.max_base_age.min(self.setup.plan.retention());
        let is_old = |Newest { name, renewal_bytes }| {
            standing.time >= name.time + max_age
                || self.progress.borrow().change_bytes >= renewal_bytes
        };
        self.has_turn.get()
            && self.is_active(&standing)
            && newest.is_none_or(|newest| newest.name.epoch < standing.admitted)
            && (self.is_wanted(newest) || newest.is_some_and(is_old))
    }

    /// Whether a restore of the present needs another.
    fn is_wanted(&self, newest: Option<Newest>) -> bool {
        newest.map(|newest| newest.name.epoch).is_none_or(|epoch| {
            epoch.next().0 < self.progress.borrow().resumed_epoch
                || Some(epoch) <= self.wanted_after()
        })
    }

    /// Set if the last promise asks this partition for a base.
    fn wanted_after(&self) -> Option<Epoch> {
        let (promise, partition) = (self.promise.borrow(), u32::from(self.setup.partition.0));
        let wanted = promise.1.as_ref()?.wanted.iter().find(|it| it.partition == partition);
        wanted.map(|it| Epoch(it.after_epoch))
    }

    async fn take_base(&self) -> Result<()> {
        let Reply::Snapshot { lease, branch, .. } = self.host.ask(Query::OpenSnapshot).await?
        else {
            unreachable!("the core answers in kind")
        };
        let copied = self.copy(lease, branch).await;
        _ = self.host.ask(Query::CloseSnapshot(lease)).await;
        let (pages, manifest) = copied?;
        let (name, manifest) = (pages.name, pages.finish(manifest).await?);
        self.await_changes(name, branch).await?;
        // A write that fails may yet succeed, so from here on the pages must stay.
        while self.note(Job::Bases, self.objects.put(&name.manifest(), &manifest).await).is_none() {
            self.host.sleep(self.setup.tuning.interval).await;
        }
        tracing::info!(epoch = %name.epoch, bytes = manifest.bytes, "the backup has a new base");
        Ok(())
    }

    /// A base must not outlive its epoch, should the cluster give that up. Once the changes are past it, they would
    /// show the loss.
    async fn await_changes(&self, name: BaseName, branch: log::Branch) -> Result<()> {
        let end = name.epoch.next().start();
        while Place::to_model(self.progress.borrow().through) < end {
            self.host.sleep(self.setup.tuning.interval / 20).await;
        }
        let fork = History::on([branch], end).fork(&History::of(&self.progress.borrow()));
        ensure!(fork.is_none(), "the cluster has given up epoch {}", name.epoch);
        Ok(())
    }

    /// Some pages may still be on their way, even if it could not read all.
    async fn copy(
        &self,
        lease: Lease,
        branch: log::Branch,
    ) -> Result<(Pages<'_>, Result<Manifest>)> {
        let mut manifest = Manifest {
            head: self.page(lease, SnapshotPart::Head).await?.data,
            change_bytes: self.progress.borrow().change_bytes,
            inheritance: Some(self.inheritance()),
            ..Manifest::default()
        };
        let head: SnapshotHead = unpack(&manifest.head)?;
        let name = BaseName {
            epoch: lockstep_model::Epoch(head.epoch),
            partition: self.setup.partition,
            time: LogTime { millis: head.log_time_ms },
            wall_ms: head.wall_ms,
            lot: self.host.random().into(),
        };
        let mut pages =
            Pages { upload: self, name, count: 0, bytes: 0, sending: FuturesUnordered::new() };
        let copied = pages.copy(lease, branch, &head, &mut manifest).await;
        Ok((pages, copied.map(|()| manifest)))
    }

    async fn page(&self, lease: Lease, part: SnapshotPart) -> Result<SnapshotPage> {
        match self.host.ask(Query::ReadSnapshot(lease, part)).await? {
            Reply::SnapshotPage(page) => Ok(page),
            _ => unreachable!("the core answers in kind"),
        }
    }
}

impl Pages<'_> {
    async fn copy(
        &mut self,
        lease: Lease,
        branch: log::Branch,
        head: &SnapshotHead,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let mut next = Some(Bytes::new());
        while let Some(cursor) = next {
            let part = SnapshotPart::Slots(Slot(0)..Slot(Slot::COUNT), cursor);
            let SnapshotPage { data, cursor, section } = self.upload.page(lease, part).await?;
            match section.expect("it is a page of slots") {
                Section::Rows => manifest.row_pages += 1,
                Section::Receipts => manifest.receipt_pages += 1,
                Section::Records => manifest.record_pages += 1,
            }
            self.send(lease, data).await?;
            next = Some(cursor).filter(|cursor| !cursor.is_empty());
        }
        if self.name.partition == FIRST {
            for digest in &head.builds {
                let part = SnapshotPart::Build(Digest(digest[..].try_into()?));
                self.send(lease, self.upload.page(lease, part).await?.data).await?;
            }
            // The shape may have changed in a gap.
            let shape = head.config.iter().flat_map(|config| &config.shape);
            let shape = shape.map(|it| StoredShape::of(it, Branch::of(branch)));
            let path = names::shape(self.name.epoch);
            self.sending.extend(shape.map(|shape| self.upload.objects.put(&path, &shape)));
        }
        manifest.bytes = self.bytes;
        Ok(())
    }

    async fn finish(mut self, copied: Result<Manifest>) -> Result<Manifest> {
        let (upload, began) = (self.upload, self.upload.host.now());
        let sent: Result<()> = (&mut self.sending).try_collect().await;
        // A target that is only slow must get a base in the end.
        if let (Ok(()), Err(error)) = (&sent, &copied)
            && let Some(&GaveWay(waited)) = error.downcast_ref()
        {
            upload.slowest_page.set(waited + (upload.host.now() - began));
        }
        let manifest = copied.and_then(|manifest| sent.map(|()| manifest));
        if manifest.is_err() {
            self.sending.count().await;
            // If this fails too, the pages go with the retention.
            _ = upload.objects.delete_pages(self.name).await;
        }
        manifest
    }

    async fn send(&mut self, lease: Lease, data: Bytes) -> Result<()> {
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
                    upload.page(lease, SnapshotPart::Head).await?;
                }
            }
        }
        let bytes = data.len() as u64;
        self.sending.push(self.upload.objects.put_bytes(&self.name.page(self.count), data));
        self.upload.report(|report| report.uploaded_bytes += bytes);
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
        Ok(())
    }
}

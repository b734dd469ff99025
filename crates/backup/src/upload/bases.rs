//! Uploads bases. A new one spares a restore the changes before it, and lets those be deleted in time.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use lockstep_executor::query::{Lease, Query, Reply, Section, SnapshotPage, SnapshotPart};
use lockstep_model::{Digest, LogTime, Slot, Time, log};
use lockstep_portable::{Branch, Label, Manifest, Place, Progress, SnapshotHead, unpack};

use super::{Job, Upload};
use crate::{
    Pending,
    inventory::FIRST,
    names::{self, BaseName, Gap},
    objects::has_forked,
};

const PAGES_AT_ONCE: usize = 4;

/// What the target had of this partition's bases.
#[derive(Clone, Copy)]
pub struct Survey {
    at: Time,
    /// Set if none is later than every gap.
    pub unbased_since: Option<LogTime>,
    /// The newest, and the progress's `change_bytes` at which it is to be renewed.
    newest: Option<(BaseName, u64)>,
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
        let mut rest = tuning.interval / 4;
        loop {
            self.host.sleep(rest).await;
            rest = match self.note(Job::Bases, self.renew_base().await) {
                Some(()) => tuning.interval / 4,
                None => tuning.min_turn.min(2 * rest),
            };
        }
    }

    async fn renew_base(&self) -> Result<()> {
        let last = self.survey.get();
        if !self.has_turn.get() {
            self.survey.set(None);
            self.knows_retired.set(false);
        } else if last.is_none_or(|it| {
            self.is_due(it) || self.host.now() - it.at >= self.setup.tuning.min_turn
        }) {
            let survey = self.look(last).await?;
            self.survey.set(Some(survey));
            if self.is_due(survey) {
                self.take_base().await?;
                self.survey.set(Some(self.look(last).await?));
            }
        }
        Ok(())
    }

    async fn look(&self, last: Option<Survey>) -> Result<Survey> {
        let (objects, at) = (&self.objects, self.host.now());
        objects.get::<Label>(names::LABEL).await?;
        if !self.is_active(&self.standing.get()) {
            return Ok(Survey { at, unbased_since: None, newest: None });
        }
        let name = objects.bases_of(names::BASES, self.setup.partition).await?.into_iter().max();
        let mut newest = last.and_then(|it| it.newest).filter(|(known, _)| Some(*known) == name);
        if let Some(name) = name.filter(|_| newest.is_none()) {
            let Manifest { bytes, change_bytes, .. } = objects.get(&name.manifest()).await?;
            newest =
                Some((name, change_bytes + self.setup.tuning.min_renewal_bytes.max(bytes / 2)));
        }
        if self.setup.partition == FIRST && !self.knows_retired.replace(true) {
            let is_final = self.declare_for_removed().await;
            self.knows_retired.update(|knows| knows && matches!(is_final, Ok(true)));
            is_final?;
        }
        let gaps = objects.list(names::GAPS, Gap::parse).await?.into_iter();
        let recorded_since = self.standing.get().recorded_since.epoch;
        let unbased_since = match name.filter(|name| name.epoch.next() >= recorded_since) {
            Some(name) => gaps.filter(|gap| gap.to > name.epoch).map(|gap| gap.time).min(),
            None => {
                let Progress { unbased_since_ms, log_time_ms, .. } = self.progress.get();
                Some(LogTime { millis: unbased_since_ms.unwrap_or(log_time_ms) })
            }
        };
        Ok(Survey { at, unbased_since, newest })
    }

    fn is_due(&self, survey: Survey) -> bool {
        let max_age = self.setup.tuning.max_base_age.min(self.setup.plan.retention());
        survey.unbased_since.is_some()
            || survey.newest.is_some_and(|(name, renewal_bytes)| {
                self.standing.get().time >= name.time + max_age
                    || self.progress.get().change_bytes >= renewal_bytes
            })
    }

    async fn take_base(&self) -> Result<()> {
        let Reply::Snapshot { lease, branch, .. } = self.host.ask(Query::OpenSnapshot).await?
        else {
            unreachable!("the core answers in kind")
        };
        let copied = self.copy(lease).await;
        _ = self.host.ask(Query::CloseSnapshot(lease)).await;
        let (name, manifest) = copied?;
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
        while Place::to_model(self.progress.get().through) < end {
            self.host.sleep(self.setup.tuning.interval / 20).await;
        }
        let later = Branch::to_model(self.progress.get().branch);
        ensure!(!has_forked(branch, end, later), "the cluster has given up epoch {}", name.epoch);
        Ok(())
    }

    async fn copy(&self, lease: Lease) -> Result<(BaseName, Manifest)> {
        let mut manifest = Manifest {
            head: self.page(lease, SnapshotPart::Head).await?.data,
            change_bytes: self.progress.get().change_bytes,
            inheritance: Some(self.setup.inheritance),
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
        let copied = pages.copy(lease, &head, &mut manifest).await;
        if copied.is_err() {
            pages.sending.count().await;
            // If this fails too, the pages go with the retention.
            _ = self.objects.delete_pages(name).await;
        }
        copied.map(|()| (name, manifest))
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
            self.send(data).await?;
            next = Some(cursor).filter(|cursor| !cursor.is_empty());
        }
        if self.name.partition == FIRST {
            for digest in &head.builds {
                let part = SnapshotPart::Build(Digest(digest[..].try_into()?));
                self.send(self.upload.page(lease, part).await?.data).await?;
            }
            // The shape may have changed in a gap.
            let shape = head.config.iter().flat_map(|config| &config.shape);
            let path = names::shape(self.name.epoch);
            self.sending.extend(shape.map(|shape| self.upload.objects.put(&path, shape)));
        }
        manifest.bytes = self.bytes;
        (&mut self.sending).try_collect().await
    }

    async fn send(&mut self, data: Bytes) -> Result<()> {
        if self.sending.len() >= PAGES_AT_ONCE {
            self.sending.try_next().await?;
        }
        let bytes = data.len() as u64;
        self.sending.push(self.upload.objects.put_bytes(&self.name.page(self.count), data));
        self.upload.report(|report| report.uploaded_bytes += bytes);
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
        Ok(())
    }
}

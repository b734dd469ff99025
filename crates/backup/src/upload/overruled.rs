//! Replaces what the target holds of a state that a repair has overruled.
//!
//! A change log takes only epochs on which a sibling has agreed, so that is rare. But a replica whose siblings are away
//! uploads on its own word, and so does one of 0.3.0. And after a wrong loan, all three agree until they replay.
//!
//! So whoever goes on from segments that its present state has not made compares their last hash with its own log's. That
//! hash is a running sum, so the first segment from the end that agrees covers those before it. The later ones are
//! written again from the log, under their own names, and so every epoch can still be restored.
//!
//! Invariant: the last segment is written last, so a sibling finishes what is interrupted.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, ensure};
use bytes::Bytes;
use lockstep_executor::query::Unanswered;
use lockstep_model::{Epoch, Position};
use lockstep_portable::{
    Manifest, Place, Progress, Segment, SegmentBlock, SnapshotHead, entry::Kind, unpack,
};

use super::{Upload, changes::Draft};
use crate::{
    inventory::entries,
    names::{self, SegmentName},
    objects::or_flaw,
};

/// Some epochs have no hash. After so many last segments without one, it takes the end to be right.
const MAX_SILENT_SEGMENTS: usize = 4;

#[derive(PartialEq)]
enum Verdict {
    /// Or nothing can be known of it.
    Agrees,
    Differs,
    /// It has no hash that the log has too.
    Silent,
}

impl Upload {
    /// For the segments up to `sealed`. It fails with [`Unanswered`] if this replica cannot tell yet.
    pub(super) async fn replace_overruled(&self, sealed: Position) -> Result<()> {
        let last = self.segments_within(sealed.epoch.back(1).start()..sealed).await?.pop();
        let Some(last) = last else { return Ok(()) };
        if self.judge_hashes(&last).await? == Verdict::Agrees {
            return Ok(());
        }
        let (mut doubted, mut differs) = (Vec::new(), false);
        for name in self.segments_within(Position::default()..sealed).await?.into_iter().rev() {
            let verdict = self.judge_hashes(&name).await?;
            differs |= verdict == Verdict::Differs;
            if verdict == Verdict::Agrees || !differs && doubted.len() == MAX_SILENT_SEGMENTS {
                break;
            }
            doubted.push(name);
        }
        let Some(first) = doubted.last().filter(|_| differs) else { return Ok(()) };
        let (from, to) = (first.range.start.epoch, sealed.epoch);
        ensure!(
            self.standing.get().confirmed.next() >= to,
            "its change log differs from the backup's, and no sibling has said yet which is right"
        );
        tracing::warn!(
            "a repair has overruled epochs {from} to {to} of the backup: replacing them"
        );
        // A base may lie in the stretch without entries after the last segment.
        let through = Place::to_model(self.progress.borrow().through);
        self.delete_bases_in(from..through.epoch).await?;
        for name in doubted.iter().rev() {
            self.write_again(name).await?;
        }
        Ok(())
    }

    /// By their ends, which may be the range's.
    async fn segments_within(&self, ends: Range<Position>) -> Result<Vec<SegmentName>> {
        let mut listing = self.objects.segments(self.setup.partition, ends.start).await?;
        let mut names = Vec::new();
        while let Some(name) = listing.next().await?.filter(|it| it.range.end <= ends.end) {
            names.push(name);
        }
        Ok(names)
    }

    /// By its last block that has hashes.
    async fn judge_hashes(&self, name: &SegmentName) -> Result<Verdict> {
        let Ok(Segment { blocks, .. }) = or_flaw(self.objects.get(&name.path()).await)? else {
            return Ok(Verdict::Agrees);
        };
        for block in blocks.iter().rev() {
            let stored = hashes_in(std::slice::from_ref(block))?;
            let Some(&first) = stored.keys().next() else { continue };
            let logged = match self.logged_blocks(first..Place::to_model(block.to)).await {
                Ok(logged) => hashes_in(&logged)?,
                Err(error) => match error.downcast_ref() {
                    Some(Unanswered::Trimmed(_) | Unanswered::NotRecorded) => {
                        return Ok(Verdict::Agrees);
                    }
                    _ => return Err(error),
                },
            };
            let last = stored.iter().rev().find_map(|(at, hash)| Some(logged.get(at)? == hash));
            return Ok(match last {
                Some(true) => Verdict::Agrees,
                Some(false) => Verdict::Differs,
                None => Verdict::Silent,
            });
        }
        Ok(Verdict::Silent)
    }

    async fn logged_blocks(&self, range: Range<Position>) -> Result<Vec<SegmentBlock>> {
        let (mut at, mut blocks) =
            (Progress { through: Place::of(range.start), ..Progress::default() }, Vec::new());
        while Place::to_model(at.through) < range.end {
            let mut draft = Draft::default();
            self.read(range.end, &mut at, &mut draft).await?;
            ensure!(!draft.blocks.is_empty(), Unanswered::NotServing);
            blocks.append(&mut draft.blocks);
        }
        Ok(blocks)
    }

    /// A restore then starts from an earlier base, or the audit asks for another.
    async fn delete_bases_in(&self, epochs: Range<Epoch>) -> Result<()> {
        for base in self.objects.bases_of(names::BASES, self.setup.partition).await? {
            let manifest = or_flaw(self.objects.get(&base.manifest()).await)?;
            let Ok(Manifest { head, .. }) = manifest else { continue };
            if base.epoch < epochs.end
                && Epoch(unpack::<SnapshotHead>(&head)?.epoch) >= epochs.start
            {
                self.objects.delete([base.manifest()]).await?;
                self.objects.delete_pages(base).await?;
            }
        }
        Ok(())
    }

    async fn write_again(&self, name: &SegmentName) -> Result<()> {
        let mut segment: Segment = self.objects.get(&name.path()).await?;
        // A stretch without entries at its start tells a time that the log does not.
        segment.blocks.truncate(segment.blocks.iter().take_while(|it| it.data.is_empty()).count());
        let start = segment.blocks.last().map_or(name.range.start, |it| Place::to_model(it.to));
        segment.blocks.extend(self.logged_blocks(start..name.range.end).await?);
        self.objects.put(&name.path(), &segment).await
    }
}

/// The rows hashes at the ends of epochs.
fn hashes_in(blocks: &[SegmentBlock]) -> Result<BTreeMap<Position, Bytes>> {
    let mut hashes = BTreeMap::new();
    for block in blocks {
        for entry in entries(block)? {
            if let Some(Kind::EpochEnd(end)) = &entry.kind {
                hashes.extend(end.rows_hash.clone().map(|hash| (entry.position(), hash)));
            }
        }
    }
    Ok(hashes)
}

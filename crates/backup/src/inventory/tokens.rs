//! Finds the last table of tokens, so that a restore to an earlier epoch undoes no revocation.

use anyhow::Result;
use bytes::Bytes;
use lockstep_model::{Epoch, Position, catalog::TOKENS, txn::Op};
use lockstep_portable::{Segment, entry::Kind};

use super::{FIRST, Inventory, entries, holes::NEVER};
use crate::objects::{Flaw, or_flaw};

#[derive(Default)]
pub struct LastTokens {
    /// Encoded. Unset if none has been found after the epoch.
    pub table: Option<Bytes>,
    /// Of an object that may have held a later one.
    pub flaw: Option<Flaw>,
}

impl Inventory {
    /// It also looks where nothing can be restored: across gaps and losses, and beyond the other partitions' uploads.
    pub async fn last_tokens(&mut self, mut after: Epoch) -> Result<LastTokens> {
        let mut last = LastTokens::default();
        let bases = self.bases.iter().filter(|it| it.partition == FIRST);
        for name in Vec::from_iter(bases.rev().copied()) {
            let base = match self.open(name).await? {
                Some(base) if base.epoch > after => base,
                _ if name.epoch <= after => break,
                _ => {
                    last.flaw = self.flaws.get(&name.manifest()).cloned();
                    continue;
                }
            };
            if let Some(tokens) = base.catalog()?.find(TOKENS.as_bytes(), Position::MAX) {
                match or_flaw(base.code(&self.objects, tokens.info.digest).await)? {
                    Ok(table) => last.table = Some(table),
                    Err(flaw) => {
                        last.flaw = Some(flaw);
                        continue;
                    }
                }
            }
            after = base.epoch;
            break;
        }
        let (pieces, holes) = self.follow_log(FIRST, after.next()..NEVER).await?;
        last.flaw = last.flaw.or(holes.iter().find_map(|hole| hole.flaw()));
        for piece in pieces.iter().rev() {
            let segment = match or_flaw(self.objects.get::<Segment>(&piece.segment.path()).await)? {
                Ok(segment) => segment,
                Err(flaw) => {
                    last.flaw = Some(flaw);
                    continue;
                }
            };
            for block in segment.blocks.iter().rev() {
                for entry in entries(block)?.iter().rev() {
                    if let Some(Kind::ModuleChange(change)) = &entry.kind
                        && change.name == TOKENS
                        && piece.range.contains(&entry.position())
                        && let Op::Deploy { code, .. } = change.op()?
                    {
                        return Ok(LastTokens { table: Some(code), ..last });
                    }
                }
            }
        }
        Ok(last)
    }
}

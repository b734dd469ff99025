//! Keeps revoked what the cluster revoked after the restored point.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use lockstep_backup::inventory::{Inventory, LastTokens};
use lockstep_model::{
    Epoch, ExecResult, Position, StateHash,
    catalog::{Catalog, TOKENS},
    txn::Op,
};
use lockstep_platform::security::{Table, Versioned};

use crate::output::note;

const UNREADABLE: &str = "cannot read the table of tokens";

pub fn table_in(catalog: &Catalog) -> Result<Option<Table>> {
    let entry = catalog.read(TOKENS.as_bytes(), 0, Position::MAX);
    entry.map(|it| Table::decode(&it.code)).transpose().context(UNREADABLE)
}

/// The next version of the table that the catalog has at `epoch`, if any of its tokens has been revoked since.
pub fn without_revoked(
    catalog: &Catalog,
    epoch: Epoch,
    inventory: &mut Inventory,
) -> Result<Option<Bytes>> {
    let LastTokens { table, flaw } = block_on(inventory.last_tokens(epoch))?;
    if let Some(flaw) = flaw {
        note(format_args!(
            "{flaw}. It may have told of a revoked token, so look at `lockstep token list`"
        ));
    }
    let Some(last) = table else { return Ok(None) };
    let (then, last) = (table_in(catalog)?.unwrap_or_default(), Table::decode(&last));
    let Some((table, names)) = then.without_revoked_by(&last.context(UNREADABLE)?) else {
        return Ok(None);
    };
    note(format_args!("revoked after that point, and still revoked: {}", names.join(", ")));
    Ok(Some(table.encode()))
}

/// As the last change of the epoch.
pub fn replace(catalog: &mut Catalog, epoch: Epoch, table: Bytes) -> Result<()> {
    let version = Table::decode(&table).context(UNREADABLE)?.version.try_into()?;
    let op = Op::Deploy { name: TOKENS.into(), version, code: table };
    let at = Position { epoch, index: u32::MAX };
    let result = catalog.change(&op, at, &mut StateHash::default());
    ensure!(matches!(result, ExecResult::Decided(_, Ok(_))), "cannot change the table of tokens");
    catalog.prune(epoch);
    Ok(())
}

//! Gathers the page of a [range](lockstep_model::range), for a transaction here or for a loan.
//!
//! The users of a shared loan run one after another at its host, and an earlier one may delete the first rows
//! of a later one's page. So each range is lent rows until as many as its limit are among them that no earlier
//! user may write. The page ends at the last of those or before, and the host finds where.

use std::collections::BTreeSet;

use lockstep_model::{
    Blob, Prefixes, Row, Size, Workspace, range::KeyRange, slice::Portion, txn::Access,
};

use super::{Lent, Load, Rows, State};

impl State {
    #[inline(never)]
    pub(super) fn gather_page(
        &mut self,
        access: &Access,
        range: KeyRange,
        workspace: &mut Workspace,
    ) -> Result<(), Load> {
        let (mut rows, mut size) = (Vec::<Row>::new(), Size::default());
        self.cache.walk(range, |key, value| {
            rows.push((key.into(), value.into()));
            size.add(key, value);
            size.rows < range.limit && !size.exceeds(workspace.allowance())
        })?;
        workspace.declare_range(access, rows);
        Ok(())
    }

    /// Adds to `rows` what the portion's ranges need. Earlier users may also fill a page with small rows, so
    /// its size here proves nothing: it is never left out, and ends just past the allowance.
    pub(super) fn pages_beyond(
        &mut self,
        lent: &mut Lent,
        portion: &Portion,
        rows: &mut Rows,
    ) -> Result<(), Load> {
        let Some(mut written) = lent.written.take() else { return Ok(()) };
        let mut writable = Vec::new();
        for range in portion.accesses.iter().filter_map(Access::range) {
            let mut size = Size::default();
            self.cache.walk(range, |key, value| {
                if !lent.rows.contains_key(key) {
                    rows.insert(key.into(), value.into());
                }
                if !written.keys.contains(key) && !written.prefixes.covers(key) {
                    size.add(key, lent.shortest(key, value));
                    writable.extend(range.write.then(|| Blob::from(key)));
                }
                size.rows < range.limit && !size.exceeds(portion.allowance)
            })?;
            // The home will not know where the page ended, so the host must hold no sum in a row's place.
            let (from, to) = range.bounds();
            for key in written.unlent_deposits.extract_if(from..to, |_| true) {
                if !lent.rows.contains_key(&key) {
                    rows.extend(self.cache.get(&key)?.map(|value| (key, Blob::from(value))));
                }
            }
        }
        written.keys.extend(writable);
        for access in portion.accesses.iter().filter(|it| it.is_write() && !it.is_range()) {
            match access.prefix {
                true => written.prefixes.insert(&access.key),
                false => _ = written.keys.insert(access.key.clone()),
            }
        }
        lent.written = Some(written);
        Ok(())
    }
}

/// What the users of a loan may have written before the next one runs.
#[derive(Default)]
pub(super) struct Written {
    keys: BTreeSet<Blob>,
    prefixes: Prefixes,
    /// The keys that any user deposits into, and that lie in no range so far.
    unlent_deposits: BTreeSet<Blob>,
}

impl Written {
    /// `None` if there is no range.
    pub(super) fn of(portions: &[Portion]) -> Option<Written> {
        let accesses = || portions.iter().flat_map(|portion| &portion.accesses);
        accesses().any(Access::is_range).then(|| {
            let deposits = accesses().filter(|it| it.is_deposit()).map(|it| it.key.clone());
            Written { unlent_deposits: deposits.collect(), ..Written::default() }
        })
    }
}

//! A partition's state: rows behind a cache, request records, and the catalog of modules.
//!
//! There is one version of everything. Locks make sure that a transaction sees a row only when all
//! earlier writers of it have finished and no later one has started.

mod cache;
mod index;
mod journal;
pub mod layout;
mod load;
mod packed;
mod records;
mod rows;

pub use cache::{Cache, Generation, Pin};
pub use journal::Journal;
pub use load::{Load, Loaded};
use lockstep_model::{Blob, Workspace, catalog::Catalog, limits::Size, txn::Access};
pub use records::{Records, hash_of_chunk};

pub struct State {
    pub cache: Cache,
    pub records: Records,
    pub catalog: Catalog,
}

impl State {
    /// Puts the rows of one access in the workspace, or says what must be loaded first.
    #[inline]
    pub fn gather(&mut self, access: &Access, workspace: &mut Workspace) -> Result<(), Load> {
        if workspace.overfull() {
            return Ok(());
        }
        if !access.prefix {
            workspace.declare_key(access, self.cache.get(&access.key)?.map(Blob::from));
            return Ok(());
        }
        let gathered = workspace.has_prefix(&access.key);
        workspace.declare_prefix(access, []);
        if gathered {
            return Ok(());
        }
        self.cache.scan(&access.key, |key, value| {
            workspace.give_row(key.into(), value.into());
            !workspace.overfull()
        })
    }

    /// Gathers rows that several transactions will share.
    ///
    /// A prefix with too many rows aborts whoever declares it, so it need not be lent whole. But
    /// transactions that declare less of it may delete rows first. So their rows are gathered
    /// first, and the prefix is cut short only once the *other* rows are too many.
    pub fn gather_shared(
        &mut self,
        accesses: &[Access],
        workspace: &mut Workspace,
    ) -> Result<(), Load> {
        for access in accesses.iter().filter(|access| !access.prefix) {
            workspace.declare_key(access, self.cache.get(&access.key)?.map(Blob::from));
        }
        let mut cut_short: Vec<&Access> = Vec::new();
        for access in accesses.iter().rev().filter(|access| access.prefix) {
            if cut_short.iter().any(|narrower| access.covers(&narrower.key)) {
                continue;
            }
            let mut others = Size::default();
            self.cache.scan(&access.key, |key, value| {
                if workspace.give_row(key.into(), value.into()) {
                    others.add(key, value);
                }
                !others.too_large()
            })?;
            if others.too_large() {
                cut_short.push(access);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Settings, StateHash};

    use super::*;

    #[test]
    fn a_prefix_within_one_that_has_been_gathered_is_not_scanned_again() {
        // The cache is cold, so any scan would ask for a load.
        let records = Records::new(&Settings::default(), StateHash::default());
        let mut state = State { cache: Cache::new(0, 1), records, catalog: Catalog::default() };
        let mut workspace = Workspace::default();
        workspace.declare_prefix(&Access::read("{a}").as_prefix(), [("{a}xy".into(), "1".into())]);

        state.gather(&Access::write("{a}x").as_prefix(), &mut workspace).unwrap();
        assert_eq!(workspace.add(b"{a}xy", 1), Ok(2));
        assert!(workspace.set(b"{a}z", None).is_err(), "the wider prefix is only read");
        assert!(state.gather(&Access::read("{b}").as_prefix(), &mut workspace).is_err());
    }
}

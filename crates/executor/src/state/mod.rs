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
        let keys: Vec<&Blob> = accesses.iter().filter(|it| !it.prefix).map(|it| &it.key).collect();
        let mut rows = Vec::new();
        for &key in &keys {
            rows.extend(self.cache.get(key)?.map(|value| (key.clone(), Blob::from(value))));
        }
        // Going backwards, the prefixes within this one are the last that were met. Their rows are
        // stepped over, so that each row is visited once however deep they nest.
        let (mut whole, mut cut_short): (Vec<&Blob>, Option<&Blob>) = (Vec::new(), None);
        for access in accesses.iter().rev().filter(|access| access.prefix) {
            if cut_short.is_some_and(|narrower| access.covers(narrower)) {
                continue;
            }
            let (mut others, mut next) = (Size::default(), Some(access.key.to_vec()));
            while let Some(start) = next.filter(|_| !others.too_large()) {
                let inner = whole.pop_if(|narrower| access.covers(narrower));
                self.cache.scan_from(&access.key, &start, |key, value| {
                    if inner.is_some_and(|inner| *key >= **inner) {
                        return false;
                    }
                    if keys.binary_search_by(|named| named[..].cmp(key)).is_err() {
                        others.add(key, value);
                        rows.push((key.into(), value.into()));
                    }
                    !others.too_large()
                })?;
                next = inner.map(|inner| layout::after_prefix(inner));
            }
            match others.too_large() {
                true => cut_short = Some(&access.key),
                false => whole.push(&access.key),
            }
        }
        // The workspace takes rows fastest in order.
        rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        rows.into_iter().for_each(|(key, value)| _ = workspace.give_row(key, value));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Settings, StateHash};

    use super::*;

    /// With these keys, and all of the tag `a`, in the cache.
    fn warm(keys: impl Iterator<Item = String>) -> State {
        let (mut cache, mut keys) = (Cache::new(0, 1), Vec::from_iter(keys));
        keys.sort();
        let rows = keys.into_iter().map(|key| (key.into(), "1".into())).collect();
        let started = cache.start_loads(1);
        cache.fill(Loaded { load: Load::Tag("a".into()), rows, stopped_at: None }, started);
        let records = Records::new(&Settings::default(), StateHash::default());
        State { cache, records, catalog: Catalog::default() }
    }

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

    #[test]
    fn a_shared_loan_of_nested_prefixes_costs_about_as_much_as_its_widest() {
        let name = |depth| format!("{{a}}{}", "m".repeat(depth));
        let prefix = |depth| Access::read(name(depth)).as_prefix();
        let deep = (0..6000).map(|number| format!("{}{number}", name(990)));
        let beside = (0..990).flat_map(|at| ["a", "z"].map(|end| format!("{}{end}", name(at))));
        let mut state = warm(deep.chain(beside));
        let mut cost = |accesses: Vec<Access>| {
            let time = |_| {
                let (start, mut workspace) = (cpu_time::ThreadTime::now(), Workspace::default());
                state.gather_shared(&accesses, &mut workspace).unwrap();
                assert_eq!(workspace.rows().len(), 6000 + 2 * 990);
                start.elapsed()
            };
            (0..3).map(time).min().unwrap()
        };
        let (widest, nested) = (cost(vec![prefix(0)]), cost((0..=990).map(prefix).collect()));
        assert!(nested < 20 * widest, "{nested:?} against {widest:?}");
    }
}

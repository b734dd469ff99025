//! A partition's state: rows behind a cache, idempotency records, and the catalog of modules.
//!
//! There is one version of every row. The scheduler's locks make sure that a transaction sees a row
//! only when all earlier writers have finished and no later writer has started, so nothing here
//! needs versions or latches.
//!
//! The catalog is always in memory, but rows and receipts may be on disk only. A read therefore
//! returns either the rows or the [`Load`] that must run first, and never blocks. Every write also
//! updates the state hash, and the sum of its slot.

mod cache;
pub mod checksum;
mod coverage;
mod fenced;
mod flat;
mod guarded;
mod index;
pub mod layout;
mod load;
mod loose;
pub mod pack;
mod pages;
mod records;
mod row_hashes;
mod rows;
mod slot_sums;
mod watch;
mod write_buffer;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

pub use cache::{Cache, CheckpointNumber, Pin};
pub use guarded::unless_cache_changes;
pub use load::{Load, LoadGroup, Loaded};
use lockstep_model::{
    Allowance, Blob, DEPOSIT_TAIL_BYTES, Size, Workspace,
    catalog::Catalog,
    slice::{Portion, RowSet},
    txn::Access,
};
pub use records::{
    AsOf, Kept, Overdrafts, RecordLoad, RecordShares, RecordTotals, Records, hash_of_chunk,
    read_whole, receipts, slot_of_record,
};
pub use row_hashes::RowHashes;
pub use slot_sums::SlotSums;
pub use watch::{RowWrite, Watch};
pub use write_buffer::WriteBuffer;

pub struct State {
    pub cache: Cache,
    pub records: Records,
    pub catalog: Catalog,
}

impl State {
    /// Puts the rows of one access in the workspace, or says what must be loaded first.
    #[inline]
    pub fn gather(&mut self, access: &Access, workspace: &mut Workspace) -> Result<(), Load> {
        self.gather_all(std::slice::from_ref(access), workspace)
    }

    /// The same for each of these.
    #[inline]
    pub fn gather_all(
        &mut self,
        accesses: &[Access],
        workspace: &mut Workspace,
    ) -> Result<(), Load> {
        let mut last = None::<cache::TagRows>;
        for (index, access) in accesses.iter().enumerate() {
            let key = &access.key;
            if access.is_deposit() {
                workspace.declare_key(access, None);
            } else if workspace.overfull() {
                continue;
            } else if access.prefix {
                last = None;
                self.gather_prefix(access, workspace)?;
            } else {
                let rows = match last {
                    Some(rows) if rows.covers(key) => Ok(rows),
                    _ => self.cache.rows_of(key),
                };
                let (value, rows) = match rows.and_then(|rows| Ok((rows.get(key)?, rows))) {
                    Ok(found) => found,
                    Err(load) => {
                        self.cache.load_at_once(index, key, load)?;
                        let rows = self.cache.rows_of(key)?;
                        (rows.get(key)?, rows)
                    }
                };
                workspace.declare_key(access, value.map(Blob::from));
                last = Some(rows);
            }
        }
        Ok(())
    }

    fn gather_prefix(&mut self, access: &Access, workspace: &mut Workspace) -> Result<(), Load> {
        if let Some(range) = access.range() {
            return self.gather_page(access, range, workspace);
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

    /// The loads that these accesses need, starting with `first`. The accesses are in key order.
    /// A deposit's row is not loaded ahead of need, because its transaction may abort.
    pub fn cold_rows<'a>(
        &mut self,
        first: Option<Load>,
        accesses: impl Iterator<Item = &'a Access>,
        allowance: Allowance,
    ) -> LoadGroup {
        let accesses = accesses.filter(|access| !access.is_deposit());
        let cold =
            outermost(accesses).enumerate().filter_map(|(index, access)| match access.prefix {
                true if let Some(range) = access.range() => {
                    let mut size = Size::default();
                    let goes_on = |key: &[u8], value: &[u8]| {
                        size.add(key, value);
                        size.rows < range.limit && !size.exceeds(allowance)
                    };
                    self.cache.walk(range, goes_on).err()
                }
                true => self.cache.need_prefix(&access.key).err(),
                false => self.cache.need_or_load(index, &access.key).err(),
            });
        let mut loads = Vec::from_iter(first.clone());
        loads.extend(cold.filter(|load| Some(load) != first.as_ref()));
        LoadGroup { loads, allowance }
    }

    /// Gathers a loan portion by portion, leaving out those that are too large: see [`Portion`].
    /// Also gives the bytes that each portion has added.
    pub fn gather_portions(
        &mut self,
        portions: &[Portion],
    ) -> Result<(RowSet, Vec<usize>), LoadGroup> {
        let (mut lent, mut left_out) = (Lent::default(), Vec::new());
        lent.written = pages::Written::of(portions);
        let mut added_bytes = vec![0; portions.len()];
        for (number, portion) in (0..).zip(portions) {
            match self.rows_beyond(&mut lent, portion) {
                Ok(Some(rows)) => {
                    added_bytes[number as usize] =
                        rows.iter().map(|(key, value)| key.len() + value.len()).sum();
                    lent.add(rows, portion);
                }
                Ok(None) => left_out.push(number),
                Err(load) => {
                    let Portion { accesses, allowance, .. } = portion;
                    return Err(self.cold_rows(Some(load), accesses.iter(), *allowance));
                }
            }
        }
        let rows = lent.rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        Ok((RowSet { rows, record: None, left_out }, added_bytes))
    }

    /// The portion's rows that are not lent yet, or `None` if those pass its allowance.
    fn rows_beyond(&mut self, lent: &mut Lent, portion: &Portion) -> Result<Option<Rows>, Load> {
        let (mut rows, mut size) = (Rows::new(), Size::default());
        let mut take = |key: &[u8], value: &[u8]| {
            if !lent.rows.contains_key(key) && rows.insert(key.into(), value.into()).is_none() {
                size.add(key, lent.shortest(key, value));
            }
            !size.exceeds(portion.allowance)
        };
        let read = portion.accesses.iter().filter(|it| !it.is_deposit() && !it.is_range());
        for (index, Access { key, prefix, .. }) in outermost(read).enumerate() {
            let mut fits = true;
            if lent.covers(key) {
                continue;
            } else if *prefix {
                // Prefixes that are lent whole are stepped over, so that their rows are visited
                // once however many portions contain them.
                let mut start = key.to_vec();
                for end in lent.prefixes_within(key).map(Some).chain([None]) {
                    self.cache.scan_from(key, &start, |key, value| {
                        let is_before_end = end.is_none_or(|end| *key < **end);
                        fits = !is_before_end || take(key, value);
                        is_before_end && fits
                    })?;
                    let Some(end) = end.filter(|_| fits) else { break };
                    start = layout::after_prefix(end);
                }
            } else {
                self.cache.need_or_load(index, key)?;
                fits = self.cache.get(key)?.is_none_or(|value| take(key, value));
            }
            if !fits {
                return Ok(None);
            }
        }
        self.pages_beyond(lent, portion, &mut rows)?;
        Ok(Some(rows))
    }
}

type Rows = BTreeMap<Blob, Blob>;

/// What has been gathered of a loan so far.
#[derive(Default)]
struct Lent {
    rows: Rows,
    /// The keys that earlier portions deposit into, which may make their values a little shorter.
    deposited: BTreeSet<Blob>,
    /// The prefixes of which every row is here. None starts with another.
    prefixes: BTreeSet<Blob>,
    /// Only kept if the loan has a range.
    written: Option<pages::Written>,
}

impl Lent {
    fn add(&mut self, rows: Rows, portion: &Portion) {
        let deposits = portion.accesses.iter().filter(|access| access.is_deposit());
        self.deposited.extend(deposits.map(|access| access.key.clone()));
        self.rows.extend(rows);
        for Access { key, .. } in portion.accesses.iter().filter(|it| it.prefix && !it.is_range()) {
            if !self.covers(key) {
                for inner in self.prefixes_within(key).cloned().collect::<Vec<_>>() {
                    self.prefixes.remove(&inner);
                }
                self.prefixes.insert(key.clone());
            }
        }
    }

    /// As much of a value as is sure to be left after the earlier deposits.
    fn shortest<'a>(&self, key: &[u8], value: &'a [u8]) -> &'a [u8] {
        let tail = if self.deposited.contains(key) { DEPOSIT_TAIL_BYTES } else { 0 };
        &value[..value.len().saturating_sub(tail)]
    }

    fn covers(&self, key: &Blob) -> bool {
        let last = self.prefixes.range::<Blob, _>(..=key).next_back();
        last.is_some_and(|prefix| key.starts_with(prefix))
    }

    fn prefixes_within(&self, outer: &Blob) -> impl Iterator<Item = &Blob> {
        let after = self.prefixes.range::<Blob, _>((Bound::Included(outer), Bound::Unbounded));
        after.take_while(move |inner| inner.starts_with(outer))
    }
}

/// Leaves out the accesses that lie within an earlier prefix. They are in key order.
fn outermost<'a>(accesses: impl Iterator<Item = &'a Access>) -> impl Iterator<Item = &'a Access> {
    let mut outer: Option<&Access> = None;
    accesses.filter(move |access| {
        let is_within = outer.is_some_and(|outer| outer.covers(access.stem()));
        if access.prefix && !access.is_range() && !is_within {
            outer = Some(access);
        }
        !is_within
    })
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        Settings,
        slice::{Lend, LoanNumber},
    };

    use super::*;

    /// With these keys, and all of the tag `a`, in the cache.
    fn warm(keys: impl Iterator<Item = String>) -> State {
        let (mut cache, mut keys) = (Cache::new(0, 1), Vec::from_iter(keys));
        keys.sort();
        let rows = keys.into_iter().map(|key| (key.into(), "1".into())).collect();
        let started = cache.start_loads(1);
        cache.fill(Loaded { load: Load::Tag("a".into()), rows, stopped_at: None }, started);
        let records = Records::new(&Settings::default(), Default::default());
        State { cache, records, catalog: Catalog::default() }
    }

    #[test]
    fn a_deposits_row_is_lent_whole_if_a_reader_could_see_it_and_else_not_at_all() {
        let (small, large) =
            (Allowance::MIN, Allowance::covering(Size { rows: 1, bytes: 250_000 }, 0));
        let key = Blob::from("{a}/fees");
        let long = Blob::from(vec![b'z'; 200_000]);
        // It fits the small allowance once a deposit has dropped the zeros.
        let padded = Blob::from("z".repeat(small.bytes() - 20) + " + " + &"0".repeat(40));
        let portion = |access, allowance| Portion {
            allowance,
            tenant: lockstep_model::Tenant(0),
            accesses: vec![access],
        };
        let scan = |prefix: &str, allowance| portion(Access::read(prefix).as_prefix(), allowance);
        let read = portion(Access::read(key.clone()), large);
        for (value, readers, left_out, is_lent) in [
            (&long, vec![], vec![], false),
            (&long, vec![scan("{a}/other", large)], vec![], false),
            (&long, vec![scan("{a}/", small)], vec![1], false),
            (&long, vec![scan("{a}/", small), read], vec![1], true),
            (&padded, vec![scan("{a}/", small)], vec![], true),
        ] {
            let mut state = warm(std::iter::empty());
            state.cache.write(&key, Some(value));
            let portions = [vec![portion(Access::deposit(key.clone()), large)], readers].concat();
            let (row_set, bills) = state.gather_portions(&portions).unwrap();
            assert_eq!(
                row_set.rows,
                is_lent.then(|| (key.clone(), Some(value.clone()))).as_slice()
            );
            assert_eq!(row_set.left_out, left_out);
            assert_eq!(bills[0], 0);
            assert_eq!(
                bills.iter().sum::<usize>(),
                usize::from(is_lent) * (key.len() + value.len())
            );

            let lend = Lend {
                loan: LoanNumber(0),
                host: Default::default(),
                accesses: vec![Access::write(key.clone())],
                request: None,
                allowance: large,
                tenant: Default::default(),
                portions,
            };
            assert_eq!(lend.summed_keys(&left_out).is_empty(), is_lent);
        }
    }

    #[test]
    fn a_prefix_within_one_that_has_been_gathered_is_not_scanned_again() {
        // The cache is cold, so any scan would ask for a load.
        let records = Records::new(&Settings::default(), Default::default());
        let mut state = State { cache: Cache::new(0, 1), records, catalog: Catalog::default() };
        let mut workspace = Workspace::default();
        workspace.declare_prefix(&Access::read("{a}").as_prefix(), [("{a}xy".into(), "1".into())]);

        state.gather(&Access::write("{a}x").as_prefix(), &mut workspace).unwrap();
        assert_eq!(workspace.add(b"{a}xy", 1), Ok(2));
        assert!(workspace.set(b"{a}z", None).is_err(), "the wider prefix is only read");
        assert!(state.gather(&Access::read("{b}").as_prefix(), &mut workspace).is_err());
    }

    #[test]
    fn a_portion_is_left_out_only_if_the_rows_that_no_earlier_one_names_pass_its_allowance() {
        let keys = |stem, count| (0..count).map(move |number| format!("{{a}}{stem}{number}"));
        let mut state = warm(keys("x", 16).chain(keys("y", 16)).chain(keys("z", 17)));
        let portion = |prefix: &str| Portion {
            allowance: Allowance::MIN,
            tenant: Default::default(),
            accesses: vec![Access::write(prefix).as_prefix()],
        };
        // The first two might delete their rows, but nothing can shrink the 17 under `z`.
        let (row_set, added_bytes) =
            state.gather_portions(&["{a}x", "{a}y", "{a}", "{a}z1"].map(portion)).unwrap();
        assert_eq!((row_set.rows.len(), row_set.left_out), (16 + 16 + 8, vec![2]));
        assert_eq!(added_bytes, [102, 102, 0, 55]);
    }

    #[test]
    fn a_shared_loan_of_nested_prefixes_costs_about_as_much_as_its_widest() {
        let name = |depth| format!("{{a}}{}", "m".repeat(depth));
        let prefix = |depth| Access::read(name(depth)).as_prefix();
        let deep = (0..6000).map(|number| format!("{}{number}", name(990)));
        let beside = (0..990).flat_map(|at| ["a", "z"].map(|end| format!("{}{end}", name(at))));
        let mut state = warm(deep.chain(beside));
        let mut cost = |accesses: Vec<Access>| {
            let portion = |access| Portion {
                allowance: Allowance::FULL,
                tenant: Default::default(),
                accesses: vec![access],
            };
            let portions: Vec<_> = accesses.into_iter().rev().map(portion).collect();
            let time = |_| {
                let start = cpu_time::ThreadTime::now();
                assert_eq!(state.gather_portions(&portions).unwrap().0.rows.len(), 6000 + 2 * 990);
                start.elapsed()
            };
            (0..3).map(time).min().unwrap()
        };
        let (widest, nested) = (cost(vec![prefix(0)]), cost((0..=990).map(prefix).collect()));
        assert!(nested < 20 * widest, "{nested:?} against {widest:?}");
    }
}

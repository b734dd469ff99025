//! The collections that this partition has [pooled](lockstep_model::slice::Pooling) for one home.
//!
//! A pool is named by its first collection, whose return will hold the whole sum. It is *complete*
//! once the home's spell has ended and all its collections have finished. It then goes into the sent
//! log as any other return. Of the other collections, only the span of their epochs is remembered.
//!
//! Invariant: each amount is in the return of exactly one collection, the same on every replica.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    Amount, Blob, Epoch, deposit,
    message::Watermark,
    slice::{LoanId, RowSet},
};
use serde::{Deserialize, Serialize};

/// About what a pool takes besides its key.
const POOL_BYTES: usize = 160;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pools {
    incomplete: BTreeMap<LoanId, Pool>,
    /// The pools of the present spell, by key.
    open: BTreeMap<Blob, LoanId>,
    /// The pool of each collection that has not finished.
    unfinished: BTreeMap<LoanId, LoanId>,
    /// Those that the home may still replay, oldest first.
    spells: Vec<Spell>,
    bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Spell {
    /// The names of its pools. The first is of its first epoch with a collection.
    pools: BTreeSet<LoanId>,
    /// Its last epoch with a collection.
    last: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pool {
    key: Blob,
    /// `None` until a depositor has committed.
    amount: Option<Amount>,
    /// Its unfinished collections, and one more until its spell has ended.
    awaited: u32,
}

impl Pools {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Collections must be admitted in log order.
    pub fn admit(&mut self, id: LoanId, key: &Blob) {
        if self.open.is_empty() {
            self.spells.push(Spell { pools: BTreeSet::new(), last: id.epoch });
        }
        let first = *self.open.entry(key.clone()).or_insert(id);
        let spell = self.spells.last_mut().expect("the present spell is never trimmed");
        spell.last = id.epoch;
        spell.pools.insert(first);
        let pool = self.incomplete.entry(first).or_insert_with(|| {
            self.bytes += POOL_BYTES + key.len();
            Pool { key: key.clone(), amount: None, awaited: 1 }
        });
        pool.awaited += 1;
        self.unfinished.insert(id, first);
    }

    #[inline]
    pub fn awaits(&self, id: LoanId) -> bool {
        self.unfinished.contains_key(&id)
    }

    /// Adds a finished collection to its pool, and gives that pool's return if it is now complete.
    pub fn finish(&mut self, id: LoanId, amount: Option<Amount>) -> Option<(LoanId, RowSet)> {
        let first = self.unfinished.remove(&id).expect("a collection finishes once");
        let sum = &mut self.incomplete.get_mut(&first).expect("it is awaited").amount;
        *sum = sum.iter().copied().chain(amount).reduce(Amount::wrapping_add);
        self.count_down(first)
    }

    /// Gives the returns of the pools that are now complete.
    pub fn end_spell(&mut self) -> Vec<(LoanId, RowSet)> {
        let open = std::mem::take(&mut self.open);
        let mut complete = Vec::from_iter(open.into_values().filter_map(|it| self.count_down(it)));
        complete.sort_unstable_by_key(|&(id, _)| id);
        complete
    }

    fn count_down(&mut self, first: LoanId) -> Option<(LoanId, RowSet)> {
        let pool = self.incomplete.get_mut(&first).expect("it is awaited");
        pool.awaited -= 1;
        if pool.awaited > 0 {
            return None;
        }
        let Pool { key, amount, .. } = self.incomplete.remove(&first)?;
        self.bytes -= POOL_BYTES + key.len();
        let rows = Vec::from_iter(amount.map(|amount| (key, Some(deposit(None, amount)))));
        Some((first, RowSet { rows, ..RowSet::default() }))
    }

    /// Whether a collection is known to return nothing.
    pub fn has_absorbed(&self, id: LoanId) -> bool {
        self.spells.iter().any(|Spell { pools, last }| {
            pools.first().is_some_and(|first| (first.epoch..=*last).contains(&id.epoch))
                && !pools.contains(&id)
        })
    }

    pub fn trim(&mut self, watermark: &Watermark) {
        let ended = self.spells.len() - usize::from(!self.open.is_empty());
        let passed = self.spells[..ended].partition_point(|it| watermark.covers_through(it.last));
        self.spells.drain(..passed);
    }
}

#[test]
fn the_first_collection_of_a_spell_returns_all_amounts_once_the_last_has_finished() {
    let id = |epoch| LoanId { epoch: Epoch(epoch), loan: lockstep_model::slice::LoanNumber(0) };
    let (mut pools, fees) = (Pools::default(), Blob::from("fees"));
    (1..=3).for_each(|epoch| pools.admit(id(epoch), &fees));
    assert_eq!([pools.finish(id(1), None), pools.finish(id(3), Some(7))], [None, None]);
    assert_eq!(pools.end_spell(), []);
    pools.admit(id(5), &fees);
    assert_eq!(pools.finish(id(5), Some(100)), None);
    assert_eq!(
        [1, 2, 3, 4, 5].map(|it| pools.has_absorbed(id(it))),
        [false, true, true, false, false]
    );

    let sum =
        |sum: &str| RowSet { rows: vec![(fees.clone(), Some(sum.into()))], ..RowSet::default() };
    assert_eq!(pools.finish(id(2), Some(-2)), Some((id(1), sum("5"))));
    assert_eq!(pools.end_spell(), [(id(5), sum("100"))]);
    assert_eq!((pools.bytes(), pools.has_absorbed(id(1))), (0, false));
}

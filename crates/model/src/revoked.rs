//! The numbers of the tokens that have been revoked, as the [`Config`](crate::Config) lists them.
//!
//! A sequencer checks a caller against its own copy of the tokens, which may be old. So a revocation is also written into
//! the epoch log. Whoever assembles an epoch then knows whose transactions must not run, and so does the gateway that
//! would call them *saved*.
//!
//! Invariant: from the epoch whose configuration lists a tenant, each of its transactions runs as a no-op.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Allowance, Tenant, codec};

/// Ascending ranges with gaps between them. Each gap holds a token in force, so there are few.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked(Arc<[Numbers]>);

/// From `start`, and up to but not including `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Numbers {
    start: u32,
    end: u32,
}

impl Revoked {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains(&self, tenant: Tenant) -> bool {
        self.range_around(tenant.0).is_some()
    }

    /// Whether an encoded [`Txn`](crate::txn::Txn) is of one of these tenants.
    #[inline]
    pub fn has_sent(&self, mut txn: &[u8]) -> bool {
        !self.is_empty()
            && codec::take::<(Allowance, Tenant)>(&mut txn).is_ok_and(|(_, it)| self.contains(it))
    }

    pub fn includes(&self, other: &Revoked) -> bool {
        other.0.iter().all(|it| self.range_around(it.start).is_some_and(|own| own.end >= it.end))
    }

    #[inline]
    fn range_around(&self, number: u32) -> Option<&Numbers> {
        self.0.get(self.0.partition_point(|it| it.end <= number)).filter(|it| it.start <= number)
    }
}

impl FromIterator<Tenant> for Revoked {
    fn from_iter<All: IntoIterator<Item = Tenant>>(ascending: All) -> Revoked {
        let mut ranges = Vec::<Numbers>::new();
        for Tenant(number) in ascending {
            match ranges.last_mut().filter(|last| last.end == number) {
                Some(last) => last.end += 1,
                None => ranges.push(Numbers { start: number, end: number + 1 }),
            }
        }
        Revoked(ranges.into())
    }
}

#[test]
fn it_holds_exactly_the_numbers_that_it_was_given() {
    let of = |numbers: &[u32]| Revoked::from_iter(numbers.iter().copied().map(Tenant));
    let revoked = of(&[2, 3, 5]);
    assert_eq!(Vec::from_iter((0..9).filter(|&it| revoked.contains(Tenant(it)))), [2, 3, 5]);
    assert!(revoked.includes(&of(&[3, 5])) && !revoked.includes(&of(&[3, 4, 5])));
}

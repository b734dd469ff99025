//! Hashes the names of loans so that neighbours share a line of the processor's cache.
//!
//! A drop passes a thousand loans an epoch through several tables, nearly in the order of their numbers. With an
//! ordinary hash, each look-up waits for memory. Here a run of numbers has one place in a table, and its members differ only in
//! the top bits of the hash, by which the table tells the entries of a place apart.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::{FoldHasher, RandomState};

/// Such a run has the loans of eight claims.
const RUN_BITS: u32 = 6;

/// For tables whose keys are [`LoanId`](crate::slice::LoanId)s or [`LoanNumber`](crate::slice::LoanNumber)s.
#[derive(Clone, Default)]
pub struct ByLoan(RandomState);

pub type LoanMap<Key, Value> = std::collections::HashMap<Key, Value, ByLoan>;

pub struct LoanHasher {
    run: FoldHasher<'static>,
    number: u32,
}

impl BuildHasher for ByLoan {
    type Hasher = LoanHasher;

    #[inline]
    fn build_hasher(&self) -> LoanHasher {
        LoanHasher { run: self.0.build_hasher(), number: 0 }
    }
}

impl Hasher for LoanHasher {
    /// Takes the loan's number.
    #[inline]
    fn write_u32(&mut self, number: u32) {
        self.run.write_u32(number >> RUN_BITS);
        self.number = number;
    }

    #[inline]
    fn write_u64(&mut self, epoch: u64) {
        self.run.write_u64(epoch);
    }

    fn write(&mut self, bytes: &[u8]) {
        self.run.write(bytes);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.run.finish() ^ u64::from(self.number) << (u64::BITS - RUN_BITS)
    }
}

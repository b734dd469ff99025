//! Decides whether an instance's memory or table may grow, and keeps two failures apart.
//!
//! Passing a limit happens on every replica, and is an abort. The machine running out of memory
//! happens on one. An engine would hand that to the procedure as a `memory.grow` that returned -1,
//! and the replica would diverge. So every refusal is made here, and a growth that fails after it
//! was allowed stops the node.

use crate::{abi::Host, call::Stop, limits};

#[derive(Default)]
pub struct Growth {
    memory_bytes: usize,
    has_failed: bool,
}

impl Growth {
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn note_failure(&mut self) {
        self.has_failed = true;
    }

    pub fn assert_has_memory(&self) {
        assert!(!self.has_failed, "this machine is out of memory");
    }
}

/// The sizes that matter to a memory or a table.
struct Bounds {
    /// WebAssembly's own. Growth beyond it, or beyond the declared maximum, returns -1.
    addressable: usize,
    limit: usize,
    per_fuel: usize,
}

const MEMORY: Bounds = Bounds {
    addressable: 1 << 32,
    limit: limits::MEMORY_BYTES,
    per_fuel: limits::COPIED_BYTES_PER_FUEL,
};
const TABLE: Bounds = Bounds {
    addressable: u32::MAX as usize,
    limit: limits::TABLE_ENTRIES,
    per_fuel: limits::COPIED_ENTRIES_PER_FUEL,
};

/// These give `None` if the call must stop.
impl Host {
    pub fn may_grow_memory(&mut self, from: usize, to: usize, max: Option<usize>) -> Option<bool> {
        let may_grow = self.may_grow(MEMORY, from, to, max)?;
        self.growth.memory_bytes = if may_grow { to } else { from };
        Some(may_grow)
    }

    pub fn may_grow_table(&mut self, from: usize, to: usize, max: Option<usize>) -> Option<bool> {
        self.may_grow(TABLE, from, to, max)
    }

    fn may_grow(&mut self, of: Bounds, from: usize, to: usize, max: Option<usize>) -> Option<bool> {
        let verdict = if to > of.addressable {
            Ok(false)
        } else if to > of.limit {
            let (bytes, entries) = (MEMORY.limit, TABLE.limit);
            Err(Stop::out_of_memory(format!("{bytes} bytes of memory or {entries} table entries")))
        } else if max.is_some_and(|max| to > max) {
            Ok(false)
        } else if self.call.fuel.given == 0 {
            // Nothing runs yet. The initial size is part of an instance's price.
            Ok(true)
        } else {
            self.call.fuel.pay((to - from) / of.per_fuel).map(|()| true)
        };
        self.unless_stopped(verdict)
    }
}

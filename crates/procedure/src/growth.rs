//! Decides whether an instance's memory or table may grow, and keeps two failures apart.
//!
//! Passing a limit happens on every replica, and is an abort. The machine running out of memory
//! happens on one. `wasmi` would hand that to the procedure as a `memory.grow` that returned -1,
//! and the replica would diverge, so it is caught here and stops the node.

use wasmi::{
    Error, ResourceLimiter, TrapCode,
    errors::{ErrorKind, LimiterError, MemoryError, TableError},
};

use crate::limits;

#[derive(Default)]
pub struct Growth {
    memory_bytes: usize,
    over_limit: bool,
    machine_exhausted: bool,
}

impl Growth {
    /// The most memory that the instance has asked for.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether the instance has asked for more than it may have.
    pub fn over_limit(&self) -> bool {
        self.over_limit
    }

    /// Panics if `error` is this machine's fault and not the module's.
    pub fn assert_deterministic(&self, error: &Error) {
        let exhausted = match error.kind() {
            ErrorKind::TrapCode(code) => *code == TrapCode::OutOfSystemMemory,
            // `wasmi` does not export this error's type.
            ErrorKind::Translation(error) => error.to_string().contains("out of system memory"),
            _ => false,
        };
        assert!(!exhausted && !self.machine_exhausted, "this machine is out of memory: {error}");
    }

    fn allow(&mut self, within_limit: bool) -> Result<bool, LimiterError> {
        self.over_limit |= !within_limit;
        trap_if(!within_limit).map(|()| true)
    }
}

fn trap_if(condition: bool) -> Result<(), LimiterError> {
    if condition { Err(LimiterError::ResourceLimiterDeniedAllocation) } else { Ok(()) }
}

impl ResourceLimiter for Growth {
    fn memory_growing(
        &mut self,
        _current: usize,
        desired: usize,
        _maximum: Option<usize>,
    ) -> Result<bool, LimiterError> {
        self.memory_bytes = self.memory_bytes.max(desired);
        self.allow(desired <= limits::MEMORY_BYTES)
    }

    fn table_growing(
        &mut self,
        _current: usize,
        desired: usize,
        _maximum: Option<usize>,
    ) -> Result<bool, LimiterError> {
        self.allow(desired <= limits::TABLE_ENTRIES)
    }

    fn memory_grow_failed(&mut self, error: &MemoryError) -> Result<(), LimiterError> {
        self.machine_exhausted |= matches!(error, MemoryError::OutOfSystemMemory);
        trap_if(self.machine_exhausted)
    }

    fn table_grow_failed(&mut self, error: &TableError) -> Result<(), LimiterError> {
        self.machine_exhausted |= matches!(error, TableError::OutOfSystemMemory);
        trap_if(self.machine_exhausted)
    }

    fn instances(&self) -> usize {
        1
    }

    fn tables(&self) -> usize {
        1
    }

    fn memories(&self) -> usize {
        1
    }
}

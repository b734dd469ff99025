//! What a node measures, and its metrics.

pub mod metrics;
pub mod procedure_totals;
pub mod stage_totals;
pub mod vitals;

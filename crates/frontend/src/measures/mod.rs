//! What a node measures, and its metrics.

pub mod metrics;
mod procedure_rates;
pub mod procedure_totals;
pub mod stage_totals;
pub mod vitals;

//! Between the API's bytes, its messages and the model.

pub mod answers;
pub mod arena;
pub mod convert;
pub mod json;
pub mod quoting;
pub mod schema;
pub mod wire;
pub mod wire_call;

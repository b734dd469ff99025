//! What a call must pass before it is served: its token, its cluster, and its spelling.

pub mod attempts;
pub mod guard;
pub mod headers;
pub mod identity;
pub mod revocation;
pub mod spelling;
pub mod subject;
pub mod unheard;
pub mod witnesses;

//! Each tenant's share of the node's memory and threads.

pub mod budget;
pub mod floods;
pub mod naps;
pub mod page_room;
pub mod tenants;
pub mod workers;

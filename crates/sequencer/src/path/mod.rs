//! The message path: which peers a sequencer talks to, and when.
//!
//! On a real network a frame costs far more than its bytes, and some machines are always slower
//! than the rest. So the cluster works in *phases* on a common tick, sends one frame to each peer in
//! each phase, and keeps the slow machines out of the way. A cross-partition trade makes nine hops:
//!
//! | Hop | From | To | Carries |
//! |---|---|---|---|
//! | 1 | a lane's leader, on the tick | its followers, and the other lanes | the batch, and its parts |
//! | 2 | each member of the lane, once it has synced | the epoch leader | its durable entry |
//! | 2 | each member of a deputy, once it has synced | the epoch leader | the last entry that it holds |
//! | 3 | the epoch leader, once the lanes have reported | the epoch log's members | the epoch |
//! | 4 | each of those, once it has synced | the lanes' leaders | its durable epoch |
//! | 5 | each leader | its replicas | slices |
//! | 6 | each of those | its leader | loans, and the results of local transactions |
//! | 7 | each leader | the other leaders | loans |
//! | 8 | each leader | its replicas | loans |
//! | 9 | each host | its leader | results, and returns |
//!
//! Returns ride in the frames of the next tick. Clients send a request to the leader of the lane
//! that feeds its host, so the result needs no further hop.
//!
//! - `tick` keeps the lanes in step, and decides when an epoch is cut.
//! - `strain` doubles the tick while the leaders are too busy.
//! - `frames` holds messages back so that they share frames.
//! - `syncs` holds writes back so that they share syncs.
//! - `trail` leaves hops 5 to 9 to the leaders. Followers feed their replicas later, in batches.
//! - `routes` chooses the member of each other lane that supplies parts, and those that take row sets.
//! - `detours` takes row sets and results round a cut between two sequencers.
//! - `speed` finds the slow machines, which then do not lead.
//! - `diversion` sends the batches of a lane with a slow majority through another lane.
//! - `regions` places the leaders when the zones are far apart.
//!
//! Nothing here affects an outcome. A wrong decision costs time, and the data that it fails to
//! deliver is [pulled](lockstep_model::Pull).

mod detours;
mod diversion;
mod frames;
mod regions;
mod routes;
mod speed;
mod strain;
mod syncs;
mod tick;
mod trail;

pub use detours::Detours;
pub use diversion::Diversion;
pub use frames::{Frames, Urgency};
pub use regions::Regions;
pub use routes::Routes;
pub use speed::{Rival, Speed};
pub use strain::Strain;
pub use syncs::Syncs;
pub use tick::{Pacer, Tick};
pub use trail::{Role, Trail};

#[cfg(test)]
mod testing {
    use lockstep_model::{Time, tuning::Tuning};

    /// The tests count on a tick of 5 ms.
    pub fn tuning() -> Tuning {
        let epoch_interval = std::time::Duration::from_millis(5);
        Tuning::derive(&lockstep_model::Settings { epoch_interval, ..Default::default() }).unwrap()
    }

    /// A time well after the clock's zero, at the centre of a tick if `micros` is 0.
    pub fn at(micros: u64) -> Time {
        Time { micros: 10_000_000 + micros }
    }
}

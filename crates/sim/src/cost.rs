//! What work costs in simulated time.
//!
//! If work were free, no node could fall behind by having too much to do, and every queue that
//! exists for that case would stay empty. So the driver counts the [`Work`] of each turn, and the
//! node is busy for as long as that work takes at the scenario's [`Costs`]. The turn's messages,
//! writes and answers leave when it ends, and a crash before then loses them. Whatever arrives
//! meanwhile waits for the next turn, so a busy node takes larger turns, as a real one does.
//!
//! A replica is told afterwards what its turn took, as a real one is. No outcome depends on that.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Micros, dice::Dice};

/// The speed of every machine in a scenario.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Waking up and polling, with nothing to do.
    pub turn_ns: u64,
    /// Sending or receiving one message, request or answer, apart from its bytes.
    pub message_ns: u64,
    /// Encoding or decoding a thousand bytes.
    pub kilobyte_ns: u64,
    /// Locking, running and recording one transaction, or lending rows for one.
    pub transaction_ns: u64,
    /// One key or row that a procedure is given or writes, or that a load brings into the cache.
    pub row_ns: u64,
    pub thousand_fuel_ns: u64,
    /// The rate at which a job reads or writes a replica's store, after the disk's own delay.
    pub disk_bytes_per_us: u64,
    /// The bandwidth of each link, in each direction.
    pub link_bytes_per_us: u64,
}

/// What a node did in one turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub messages: u64,
    pub bytes: u64,
    pub transactions: u64,
    pub rows: u64,
    pub fuel: u64,
}

/// A count that the driver shares with a runtime or a store, which it cannot otherwise see into.
#[derive(Debug, Default)]
pub struct Meter(AtomicU64);

impl Costs {
    /// A server with a 10 Gbit/s link. Under load, a trade costs some tens of microseconds over all
    /// the nodes that handle it.
    pub const REALISTIC: Costs = Costs {
        turn_ns: 5000,
        message_ns: 1000,
        kilobyte_ns: 1000,
        transaction_ns: 1500,
        row_ns: 200,
        thousand_fuel_ns: 1000,
        disk_bytes_per_us: 500,
        link_bytes_per_us: 1250,
    };

    /// Each cost is drawn alone, so that seeds differ in which resource is the slow one.
    pub fn draw(dice: &mut Dice) -> Costs {
        Costs {
            turn_ns: dice.spread(2000, 20_000),
            message_ns: dice.spread(500, 30_000),
            kilobyte_ns: dice.spread(250, 8000),
            transaction_ns: dice.spread(1000, 200_000),
            row_ns: dice.spread(100, 4000),
            thousand_fuel_ns: dice.spread(250, 2000),
            disk_bytes_per_us: dice.spread(30, 2000),
            link_bytes_per_us: dice.spread(30, 3000),
        }
    }

    /// Never zero, so that a core that always has more to do still lets time pass.
    pub fn turn_us(&self, work: Work) -> Micros {
        let nanos = self.turn_ns
            + work.messages * self.message_ns
            + work.bytes * self.kilobyte_ns / 1000
            + work.transactions * self.transaction_ns
            + work.rows * self.row_ns
            + work.fuel * self.thousand_fuel_ns / 1000;
        nanos.div_ceil(1000).max(1)
    }
}

impl Meter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    /// What has been added since the last call.
    pub fn take(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

//! An estimate of how far a connection's HTTP/2 tables have grown, and the reservation for them.
//!
//! The library keeps its tables at the size that the most calls at once have needed, for as long as
//! the connection lasts. Clients stay connected for days, so the sum of their busiest moments would
//! fill any share. The only way to get the memory back is a new connection. So a connection whose
//! tables are mostly unused is asked to go away, which HTTP/2 does without failing any call.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{
    net::{connection::PREPAID_CALLS, http2::STREAMS_PER_CONNECTION},
    shares::{
        budget::{Purpose, Reservation},
        tenants::{CONNECTION_BYTES, Tenancy},
    },
};

/// A call's place in the tables, with the headers of a response that waits to be sent.
const BYTES_PER_CALL: usize = 2048;
/// Tables for this many calls are small beside the connection's buffers, and not worth a handshake.
const KEPT_CALLS: usize = CONNECTION_BYTES / 2 / BYTES_PER_CALL;

#[derive(Default)]
pub struct Tables {
    /// Calls since the client last took all that it was sent. Their responses may still be queued.
    unread_calls: usize,
    reserved: Option<Reserved>,
}

struct Reserved {
    calls: usize,
    /// When over a quarter of the places were last in use.
    needed_at: Instant,
    payer: Arc<Tenancy>,
    /// Of the payer's `memory` and of its `tables`.
    _reservations: [Reservation; 2],
}

impl Tables {
    /// Counts a new call. Returns false if the tables have grown, and `payer` has no room for that.
    pub fn admit(&mut self, open_calls: usize, is_unread: bool, payer: &Arc<Tenancy>) -> bool {
        self.unread_calls = if is_unread { self.unread_calls + 1 } else { 0 };
        let needed = (open_calls + self.unread_calls).min(STREAMS_PER_CONNECTION);
        let calls = match &mut self.reserved {
            None if needed <= PREPAID_CALLS => return true,
            Some(reserved) if needed <= reserved.calls && Arc::ptr_eq(&reserved.payer, payer) => {
                reserved.note_use(needed);
                return true;
            }
            // The tables grow by doubling.
            reserved => needed.next_power_of_two().max(reserved.take().map_or(0, |it| it.calls)),
        };
        let bytes = calls * BYTES_PER_CALL;
        self.reserved = payer.memory.reserve(Purpose::Refusal, bytes).map(|reservation| Reserved {
            calls,
            needed_at: Instant::now(),
            payer: payer.clone(),
            _reservations: [reservation, payer.tables.charge(bytes)],
        });
        self.reserved.is_some()
    }

    /// Whether the tables should be given back: they have been mostly unused for `patience`, or they
    /// are mostly unused now and their payer [cannot afford](Tables::are_a_burden) to wait.
    pub fn are_wasted(&mut self, open_calls: usize, patience: Duration) -> bool {
        let Some(reserved) = self.reserved.as_mut().filter(|it| it.calls > KEPT_CALLS) else {
            return false;
        };
        !reserved.note_use(open_calls)
            && (reserved.needed_at.elapsed() >= patience || self.are_a_burden())
    }

    /// Whether the tables of all the payer's connections take over a quarter of its quota.
    pub fn are_a_burden(&self) -> bool {
        let is_burdened = |payer: &Tenancy| payer.tables.held() > payer.memory.quota() / 4;
        self.reserved.as_ref().is_some_and(|it| is_burdened(&it.payer))
    }
}

impl Reserved {
    /// Returns whether that many calls justify the tables' size.
    fn note_use(&mut self, calls: usize) -> bool {
        let is_needed = calls > self.calls / 4;
        if is_needed {
            self.needed_at = Instant::now();
        }
        is_needed
    }
}

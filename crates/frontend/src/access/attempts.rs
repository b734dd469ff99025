//! Takes each attempt at most once, so that a refusal holds even if a proxy repeats the message.
//!
//! A caller sees the answer to only one of the twins. If that is a refusal, the other must not run. So each status has
//! a new *ticket*, and a request names its *attempt* by a ticket and a count. Tickets begin at a random number for each
//! token and process, so that no other sequencer takes them, and not this one after a restart. Whatever is not taken is
//! answered as unknown, and the caller sends it again under its id. An HTTP response names the attempt if it has been
//! taken, since a refusal may also come from a node that has not looked at the attempt.
//!
//! Invariant: no attempt is taken twice. One that may have been forgotten is not taken.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use lockstep_api::{self as api, ATTEMPT_HEADER};

use crate::{access::guard::Denial, codec::wire};

/// About 400 kB for a token. A client that counts upwards adds one run for each ticket that it uses.
const MAX_RUNS: usize = 8192;
const TICKET_LIFETIME: Duration = Duration::from_secs(60);
const REPEATED: &str = "this attempt may have arrived before, here or at another sequencer. Send a \
                        request again under its id, with a new ticket. For a change of tokens, list \
                        them to see whether it was made";

pub struct Attempts {
    first_ticket: u64,
    began: Instant,
    taken: Mutex<Taken>,
}

/// An attempt is a number whose upper half is its ticket.
struct Taken {
    /// It grows by one at least, and by one for each microsecond.
    newest_ticket: u64,
    forgotten_below: u128,
    /// The start and the end of each run of attempts.
    runs: BTreeMap<u128, u128>,
}

impl Default for Attempts {
    fn default() -> Attempts {
        let first_ticket = fastrand::u64(1..1 << 63);
        let forgotten_below = u128::from(first_ticket) << 64;
        let taken = Taken { newest_ticket: first_ticket, forgotten_below, runs: BTreeMap::new() };
        Attempts { first_ticket, began: Instant::now(), taken: taken.into() }
    }
}

impl Attempts {
    pub(crate) fn new_ticket(&self) -> u64 {
        let by_time = self.first_ticket + self.began.elapsed().as_micros() as u64;
        let mut taken = self.taken.lock().unwrap();
        taken.newest_ticket = by_time.max(taken.newest_ticket + 1);
        let oldest = taken.newest_ticket.saturating_sub(TICKET_LIFETIME.as_micros() as u64);
        while taken.runs.first_key_value().is_some_and(|(start, _)| start >> 64 < oldest.into()) {
            taken.forget_oldest();
        }
        taken.newest_ticket
    }

    /// Takes the attempt of an encoded `Request`, if it names one. Gives its answer if it must go no further.
    pub(crate) fn stop_repeat(&self, request: &[u8]) -> Option<api::Answer> {
        let attempt = wire::attempt_of(request)?.try_into().map(u128::from_be_bytes);
        let answer = match attempt {
            Ok(attempt) if self.taken.lock().unwrap().take(attempt) => return None,
            Ok(_) => repeated().into_answer(),
            Err(_) => malformed().into_answer(),
        };
        Some(api::Answer { sequence: wire::sequence_of(request), ..answer })
    }

    /// Takes the attempt in a call's header, which may be refused before its body is read. Gives it, for the response.
    pub(crate) fn take_from(&self, headers: &HeaderMap) -> Result<Option<HeaderValue>, Denial> {
        let Some(header) = headers.get(ATTEMPT_HEADER) else { return Ok(None) };
        let attempt = header.to_str().ok().and_then(|hex| u128::from_str_radix(hex, 16).ok());
        let attempt = attempt.ok_or_else(malformed)?;
        let is_taken = self.taken.lock().unwrap().take(attempt);
        // The header itself would keep the connection's whole buffer alive.
        is_taken.then(|| format!("{attempt:032x}").try_into().ok()).ok_or_else(repeated)
    }

    /// Whether a caller may still have a ticket that is good.
    pub(crate) fn is_in_use(&self) -> bool {
        let newest = self.taken.lock().unwrap().newest_ticket - self.first_ticket;
        newest > 0 && self.began.elapsed() < Duration::from_micros(newest) + TICKET_LIFETIME
    }
}

impl Taken {
    fn take(&mut self, attempt: u128) -> bool {
        if attempt < self.forgotten_below || attempt >> 64 > self.newest_ticket.into() {
            return false;
        }
        // Nearly every attempt lengthens a run, and no other begins just after it.
        if let Some((_, end)) = self.runs.range_mut(..=attempt + 1).next_back()
            && *end == attempt
        {
            *end += 1;
            return true;
        }
        let start = match self.runs.range(..=attempt).next_back() {
            Some((_, &end)) if attempt < end => return false,
            Some((&start, &end)) if attempt == end => start,
            _ => attempt,
        };
        let end = self.runs.remove(&(attempt + 1)).unwrap_or(attempt + 1);
        self.runs.insert(start, end);
        if self.runs.len() > MAX_RUNS {
            self.forget_oldest();
        }
        true
    }

    fn forget_oldest(&mut self) {
        (_, self.forgotten_below) = self.runs.pop_first().expect("there is a run");
    }
}

fn repeated() -> Denial {
    Denial::unknown("repeated", REPEATED.into())
}

fn malformed() -> Denial {
    let message = "an attempt is 16 bytes: a ticket, and then a count";
    Denial::invalid(StatusCode::BAD_REQUEST, message.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(attempts: &Attempts, ticket: u64, count: u128) -> bool {
        attempts.taken.lock().unwrap().take(u128::from(ticket) << 64 | count)
    }

    #[test]
    fn an_attempt_is_taken_once_in_any_order_and_only_where_its_ticket_is_from() {
        let (here, elsewhere) = (Attempts::default(), Attempts::default());
        let (ticket, _) = (here.new_ticket(), elsewhere.new_ticket());
        let taken = [3, 1, 3, 2, 1, 2, 4].map(|count| take(&here, ticket, count));
        assert_eq!(taken, [true, true, false, true, false, false, true]);
        assert_eq!(here.taken.lock().unwrap().runs.len(), 1);
        assert!(!take(&elsewhere, ticket, 5) && !take(&here, ticket + 1, 1));
    }

    #[test]
    fn what_is_forgotten_for_room_is_not_taken_again() {
        let attempts = Attempts::default();
        let tickets = Vec::from_iter((0..2 * MAX_RUNS).map(|_| attempts.new_ticket()));
        assert!(tickets.iter().all(|&ticket| take(&attempts, ticket, 1)));
        assert!(!tickets.iter().any(|&ticket| take(&attempts, ticket, 1)));
        assert_eq!(attempts.taken.lock().unwrap().runs.len(), MAX_RUNS);
    }
}

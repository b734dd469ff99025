//! What the gateway knows of each request, from its submission until nothing more is expected of it.
//!
//! Batches and queues may outlive a request, and its slot is used again. So they hold a [`Handle`],
//! which never finds a later request in the same slot.

use std::ops::{Index, IndexMut};

use lockstep_model::{LogTime, Position, Time};
use slab::Slab;

use super::{Answer, Obstacle, Refusal, Submission, Token, recon::Recon};

/// Beyond either, a submission is refused on arrival.
const MOST_REQUESTS: usize = 100_000;
const MOST_REQUEST_BYTES: usize = 512 << 20;

/// By slot.
pub struct Requests {
    slots: Slab<Request>,
    /// Of their encoded transactions.
    bytes: usize,
    last_serial: u32,
}

/// Finds a request, or nothing once it has been answered.
#[derive(Clone, Copy)]
#[cfg_attr(test, derive(Default))]
pub struct Handle {
    pub slot: u32,
    serial: u32,
}

pub struct Request {
    serial: u32,
    /// Taken by the answer. After "saved" the request stays, to keep its place in the windows.
    pub token: Option<Token>,
    pub submission: Submission,
    pub expires: Time,
    /// No copy may run later, however often it is sent, or it could outlive the record of its id.
    pub deadline: LogTime,
    pub stage: Stage,
    /// Copies sent, and those among them that are not known to have done nothing.
    pub copies: u32,
    pub live_copies: u32,
    pub saved: Option<Position>,
    pub recon: Option<Box<Recon>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Scouting,
    /// With the last obstacle met, and when the first was.
    Waiting(Option<(Obstacle, Time)>),
    /// Admitted, and in the batch with this number.
    Sent(u64),
}

impl Requests {
    /// Memory that is never touched costs nothing, and growing in a burst would stall a turn.
    pub fn new() -> Requests {
        Requests { slots: Slab::with_capacity(MOST_REQUESTS), bytes: 0, last_serial: 0 }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= MOST_REQUESTS || self.bytes >= MOST_REQUEST_BYTES
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Request)> {
        self.slots.iter()
    }

    /// Gives the new request's slot.
    #[inline]
    pub fn insert(
        &mut self,
        token: Token,
        submission: Submission,
        deadline: LogTime,
        now: Time,
    ) -> usize {
        self.last_serial = self.last_serial.wrapping_add(1);
        self.bytes += submission.encoded.len();
        self.slots.insert(Request {
            serial: self.last_serial,
            token: Some(token),
            expires: now + submission.timeout,
            deadline,
            stage: Stage::Scouting,
            copies: 0,
            live_copies: 0,
            saved: None,
            recon: submission.discovers.then(|| Box::new(Recon::new(&submission))),
            submission,
        })
    }

    #[inline]
    pub fn handle(&self, slot: usize) -> Handle {
        Handle { slot: slot as u32, serial: self.slots[slot].serial }
    }

    #[inline]
    pub fn find(&mut self, handle: Handle) -> Option<&mut Request> {
        self.get_mut(handle.slot as usize).filter(|request| request.serial == handle.serial)
    }

    #[inline]
    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Request> {
        self.slots.get_mut(slot)
    }

    pub fn replace_submission(&mut self, slot: usize, submission: Submission) {
        self.bytes += submission.encoded.len();
        let old = std::mem::replace(&mut self.slots[slot].submission, submission);
        self.bytes -= old.encoded.len();
    }

    #[inline]
    pub fn remove(&mut self, slot: usize) -> Request {
        let request = self.slots.remove(slot);
        self.bytes -= request.submission.encoded.len();
        // Iterating visits vacant slots too, and a burst leaves many.
        if self.slots.is_empty() {
            self.slots.clear();
        }
        request
    }
}

impl Index<usize> for Requests {
    type Output = Request;

    fn index(&self, slot: usize) -> &Request {
        &self.slots[slot]
    }
}

impl IndexMut<usize> for Requests {
    fn index_mut(&mut self, slot: usize) -> &mut Request {
        &mut self.slots[slot]
    }
}

impl Request {
    /// What can be said of it when its time is up.
    pub fn last_answer(&self) -> Answer {
        match (self.saved, self.live_copies, self.stage) {
            (Some(position), ..) => Answer::Saved(position),
            (None, 1.., _) => Answer::Unknown,
            (None, 0, Stage::Waiting(Some((obstacle, _)))) => Answer::Refused(obstacle.refusal()),
            (None, 0, _) if self.recon.is_some() && self.copies > 0 => {
                Answer::Refused(Refusal::Stale)
            }
            (None, 0, _) => Answer::Refused(Refusal::Late),
        }
    }
}

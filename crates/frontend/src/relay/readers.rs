//! A replica's record of who waits for which read of bounded age.

use std::{sync::Arc, time::Instant};

use lockstep_executor::{ReadId, Replica};
use lockstep_model::{
    Time,
    read::{Decline, Found},
};
use lockstep_sequencer::{Answer, Refusal};
use slab::Slab;

use super::mailbox::{Mailbox, Ticket};
use crate::{Batch, shares::naps::Sleeper};

#[derive(Default)]
pub struct Readers(Slab<(Arc<Mailbox>, Ticket)>);

impl Readers {
    /// `now` must have been read after the batch was taken, since the reads' ages count from it.
    pub fn submit(&mut self, now: Time, batch: Batch, replica: &mut Replica) {
        let queued = batch.waited(Instant::now());
        for (ticket, submission) in batch.submissions {
            let read = submission.queued_for(queued).into_bounded_read();
            let id = ReadId(self.0.insert((batch.mailbox.clone(), ticket)) as u64);
            replica.read(now, id, read.expect("a replica is given no other request"));
        }
    }

    pub fn answer(&mut self, answers: impl Iterator<Item = (ReadId, Result<Found, Decline>)>) {
        let wakers = Vec::from_iter(answers.filter_map(|(ReadId(id), found)| {
            let (mailbox, ticket) = self.0.remove(id as usize);
            let declined = |decline| Answer::Refused(Refusal::Declined(decline));
            mailbox.put(ticket, found.map_or_else(declined, Answer::Read))
        }));
        wakers.into_iter().for_each(Sleeper::wake);
    }
}

/// The replica is gone.
impl Drop for Readers {
    fn drop(&mut self) {
        let ids = Vec::from_iter(self.0.iter().map(|(id, _)| ReadId(id as u64)));
        self.answer(ids.into_iter().map(|id| (id, Err(Decline::Behind))));
    }
}

//! Asks both siblings for their state, until one makes an offer. One that trails is preferred, since no caller waits for it.

use lockstep_model::{
    NodeId, Pull, Time,
    message::{Sibling, Watermark},
};

use crate::context::Context;

#[derive(Default)]
pub struct DonorSearch {
    asking: Option<Asking>,
    /// With the time from which it counts. The donor's word that its archive will do may be just behind it.
    offer: Option<(Offer, Time)>,
    /// Whether the last transfer has found no room for two stores.
    pub lacks_room: bool,
    /// The sibling whose copy was damaged, or did not add up. The other one is preferred.
    pub doubted: Option<NodeId>,
}

struct Asking {
    number: u64,
    began: Time,
    needs_check: bool,
    pull: Pull,
}

pub struct Offer {
    pub donor: NodeId,
    pub ticket: u64,
    pub watermark: Watermark,
    /// Whether the donor has just found all of its files sound.
    pub is_checked: bool,
}

impl DonorSearch {
    /// With `gives_up_store`, the replica will lose the use of its own store before the copy has arrived.
    pub fn poll(&mut self, gives_up_store: bool, context: &mut Context) {
        let (now, needs_check) = (context.now, gives_up_store || self.lacks_room);
        let lifetime = context.tuning.pull.donor_search_lifetime;
        if self
            .asking
            .take_if(|it| now - it.began > lifetime || it.needs_check != needs_check)
            .is_some()
        {
            self.offer = None;
        }
        let Asking { number: search, pull, .. } = self.asking.get_or_insert_with(|| Asking {
            number: context.random.u64(..),
            began: now,
            needs_check,
            pull: Pull::AT_ONCE,
        });
        if pull.poll(now, &context.tuning.pull.state).is_some() {
            for sibling in context.siblings() {
                let is_doubted = self.doubted == Some(sibling);
                context
                    .send(sibling, Sibling::WantState { search: *search, needs_check, is_doubted });
            }
        }
        context.wake_by(pull.due());
        self.offer.iter().filter(|it| now < it.1).for_each(|it| context.wake_by(it.1));
    }

    pub fn hear_offer(
        &mut self,
        donor: NodeId,
        (search, ticket): (u64, u64),
        (watermark, is_active): (Watermark, bool),
        context: &Context,
    ) {
        let Some(asking) = self.asking.as_ref().filter(|it| it.number == search) else { return };
        // The other sibling gets a head start.
        let handicap = match self.doubted == Some(donor) {
            true => context.tuning.pull.donor_timeout,
            false => context.tuning.pull.state.timeout * u32::from(is_active),
        };
        if context.now - asking.began >= handicap {
            let is_checked = asking.needs_check;
            let due = context.now + context.settings.report_interval;
            self.offer.get_or_insert((Offer { donor, ticket, watermark, is_checked }, due));
        }
    }

    pub fn has_offer(&self, now: Time) -> bool {
        self.offer.as_ref().is_some_and(|&(_, due)| due <= now)
    }

    /// Ends the search, and gives any offer.
    pub fn end(&mut self) -> Option<Offer> {
        self.asking = None;
        self.offer.take().map(|(offer, _)| offer)
    }
}

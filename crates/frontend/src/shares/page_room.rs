//! The memory for a page of a change log, from the moment that the core gives it until its last byte is sent.
//!
//! A page counts against its token's share. But one legal transaction can leave an entry that is larger than that
//! share, and no reader could then get past it. So a page that does not fit may go on an [`Overdraft`] instead. A token
//! has one overdraft, and the node has two, so that one token cannot keep them from the others.
//!
//! Invariant: beyond the tokens' shares, a node holds at most [`MAX_OVERDRAFTS`] pages.

use std::sync::Arc;

use lockstep_executor::query::{Answer, Asker, Reply};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    Client,
    access::guard::Denial,
    shares::budget::{PoolAccount, Purpose, Reservation},
};

pub const MAX_OVERDRAFTS: usize = 2;

/// A token's right to one page beyond its share.
#[derive(Clone)]
pub struct Overdraft {
    of_token: Arc<Semaphore>,
    of_node: Arc<Semaphore>,
}

pub struct PageRoom {
    account: Arc<PoolAccount>,
    reserved: Reservation,
    overdraft: Overdraft,
    /// While these are held, nothing is reserved.
    overdrawn: Option<[OwnedSemaphorePermit; 2]>,
}

/// Where the core's answer to a query goes.
pub struct Inquirer(Recipient);

/// An answer, unless there was no room for it.
type Covered = Result<(Answer, PageRoom), Denial>;

enum Recipient {
    Uploader(oneshot::Sender<Answer>),
    Caller(Asker, PageRoom, oneshot::Sender<Covered>),
}

impl Overdraft {
    pub fn new(of_node: Arc<Semaphore>) -> Overdraft {
        Overdraft { of_token: Semaphore::new(1).into(), of_node }
    }

    fn take(&self) -> Option<[OwnedSemaphorePermit; 2]> {
        let take = |permits: &Arc<Semaphore>| permits.clone().try_acquire_owned().ok();
        Some([take(&self.of_token)?, take(&self.of_node)?])
    }
}

impl PageRoom {
    pub(crate) fn of(client: &Client) -> PageRoom {
        PageRoom::new(&client.account, &client.tenancy.overdraft)
    }

    fn new(account: &Arc<PoolAccount>, overdraft: &Overdraft) -> PageRoom {
        let (reserved, overdraft) = (account.charge(0), overdraft.clone());
        PageRoom { account: account.clone(), reserved, overdraft, overdrawn: None }
    }

    /// For what the page can do without. Says whether there is room.
    pub fn want(&mut self, bytes: usize) -> bool {
        let more = self.account.reserve(Purpose::of(bytes), bytes);
        let fits = self.overdrawn.is_none() && more.is_some();
        if fits {
            self.reserved.resize(self.reserved.amount() + bytes);
        }
        fits
    }

    /// For what the reader must have to get any further.
    pub fn need(&mut self, bytes: usize) -> Result<(), Denial> {
        if bytes > 0 && self.overdrawn.is_none() && !self.want(bytes) {
            self.overdrawn = Some(self.overdraft.take().ok_or_else(Denial::no_room)?);
            self.reserved.resize(0);
        }
        Ok(())
    }

    /// Gives back all but the room for the encoded page, which has taken the place of the rest.
    pub fn keep_only(&mut self, bytes: usize) {
        self.reserved.resize(if self.overdrawn.is_some() { 0 } else { bytes });
    }
}

impl Inquirer {
    pub fn uploader(reply: oneshot::Sender<Answer>) -> Inquirer {
        Inquirer(Recipient::Uploader(reply))
    }

    /// The answer comes with `room`, which then covers it too.
    pub(crate) fn caller(
        client: &Client,
        room: PageRoom,
    ) -> (Inquirer, oneshot::Receiver<Covered>) {
        let (reply, answer) = oneshot::channel();
        (Inquirer(Recipient::Caller(Asker::Token(client.grant.tenant), room, reply)), answer)
    }

    pub fn asker(&self) -> Asker {
        match self.0 {
            Recipient::Uploader(_) => Asker::Uploader,
            Recipient::Caller(asker, ..) => asker,
        }
    }

    pub fn is_closed(&self) -> bool {
        match &self.0 {
            Recipient::Uploader(reply) => reply.is_closed(),
            Recipient::Caller(.., reply) => reply.is_closed(),
        }
    }

    /// Room is found here, on the core's thread, or else pages would pile up while the token's own is busy.
    pub fn send(self, answer: Answer) {
        match self.0 {
            Recipient::Uploader(reply) => _ = reply.send(answer),
            Recipient::Caller(_, mut room, reply) => {
                let found = room.need(answer.as_ref().map_or(0, Reply::bytes));
                _ = reply.send(found.map(|()| (answer, room)));
            }
        }
    }
}

#[test]
fn a_page_of_any_size_finds_room_but_only_one_for_each_token_and_two_for_the_node() {
    let (pool, of_node) =
        (crate::shares::budget::Pool::new(1 << 20), Arc::new(Semaphore::new(MAX_OVERDRAFTS)));
    let tokens = [(); 3].map(|()| (pool.open_account(), Overdraft::new(of_node.clone())));
    let page = |token: usize, bytes| {
        let mut room = PageRoom::new(&tokens[token].0, &tokens[token].1);
        room.need(bytes).is_ok().then_some(room)
    };
    let mut first = page(0, 24 << 20).unwrap();
    assert!(!first.want(1) && page(0, 24 << 20).is_none());
    let _second = page(1, 24 << 20).unwrap();
    assert!(page(2, 24 << 20).is_none());
    assert!((0..3).all(|token| page(token, 200 << 10).is_some()), "ordinary pages go on");
    drop(first);
    assert!(page(2, 24 << 20).is_some());
    assert_eq!(pool.held(), 0);
}

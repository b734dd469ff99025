//! The memory that callers may make the API hold, and how tenants share it.
//!
//! Connections, request bodies, queued commands and unread answers all take memory at a caller's
//! request. Each of them holds a [`Reservation`] on its tenant's [`PoolAccount`], and all the accounts
//! draw on one [`Pool`].
//!
//! No account may pass its [`quota`] of the pool. Within one account, large bodies and answers are
//! refused first, so that they cannot crowd out that tenant's small requests. See [`Purpose`].
//!
//! Invariant: the pool's total is the sum of all live reservations.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use lockstep_model::quota;

/// A body or an answer up to this size is small. A call's own reservation covers a small answer.
pub const SMALL_BYTES: usize = 1024;
/// A body or an answer over this size is large, and is decoded or encoded on a helper thread.
pub const LARGE_BYTES: usize = 128 << 10;

/// What memory is wanted for. The value is how much an account may hold when it asks, in 16ths of
/// its quota.
#[derive(Clone, Copy)]
pub enum Purpose {
    Large = 12,
    /// Bodies and answers that are neither small nor large, and the requests of pipelines.
    Medium = 13,
    /// Connections, calls and small bodies.
    Small = 14,
    /// Refusing a call takes memory too. Beyond this, connections are closed instead.
    Refusal = 16,
}

impl Purpose {
    pub fn of(bytes: usize) -> Purpose {
        match bytes {
            _ if bytes <= SMALL_BYTES => Purpose::Small,
            _ if bytes <= LARGE_BYTES => Purpose::Medium,
            _ => Purpose::Large,
        }
    }
}

/// A quantity that tenants share: bytes of memory, or file descriptors.
pub struct Pool {
    limit: usize,
    held: AtomicUsize,
}

/// What one tenant holds of a pool.
pub struct PoolAccount {
    pool: Arc<Pool>,
    held: AtomicUsize,
}

/// Counts against its account until it is dropped.
pub struct Reservation {
    account: Arc<PoolAccount>,
    amount: usize,
}

impl Pool {
    pub fn new(limit: usize) -> Arc<Pool> {
        Arc::new(Pool { limit, held: 0.into() })
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn open_account(self: &Arc<Self>) -> Arc<PoolAccount> {
        Arc::new(PoolAccount { pool: self.clone(), held: 0.into() })
    }
}

impl PoolAccount {
    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    /// The most that the account may hold, given what the others hold now.
    pub fn quota(&self) -> usize {
        quota(self.pool.limit, self.pool.held().saturating_sub(self.held()))
    }

    /// How much more could be reserved now. `None` if the account holds too much already.
    pub fn room(&self, class: Purpose) -> Option<usize> {
        (self.quota() / 16 * class as usize).checked_sub(self.held())
    }

    /// Reserves memory that is about to be taken, if there is room for it.
    pub fn reserve(self: &Arc<Self>, class: Purpose, amount: usize) -> Option<Reservation> {
        self.room(class).filter(|&room| amount <= room)?;
        // Another thread may have been given the same room in the meantime.
        let reservation = self.charge(amount);
        self.room(class).map(|_| reservation)
    }

    /// Accounts for memory for which the caller has found room, or which takes the place of another
    /// reservation. It does not ask, so the amount must never be a client's free choice.
    pub fn charge(self: &Arc<Self>, amount: usize) -> Reservation {
        let mut reservation = Reservation { account: self.clone(), amount: 0 };
        reservation.resize(amount);
        reservation
    }
}

impl Reservation {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Like [`PoolAccount::charge`], this does not ask whether there is room.
    pub fn resize(&mut self, amount: usize) {
        let before = std::mem::replace(&mut self.amount, amount);
        for held in [&self.account.held, &self.account.pool.held] {
            if amount > before {
                held.fetch_add(amount - before, Relaxed);
            } else if amount < before {
                let was_held = held.fetch_sub(before - amount, Relaxed);
                assert!(was_held >= before - amount, "more was released than was reserved");
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Returns `data` as bytes that keep `reservation` for as long as any slice of them exists.
pub fn attach<Data>(data: Data, reservation: impl Send + 'static) -> Bytes
where
    Data: AsRef<[u8]> + Send + 'static,
{
    struct Owner<Data, Reserved>(Data, Reserved);
    impl<Data: AsRef<[u8]>, Reserved> AsRef<[u8]> for Owner<Data, Reserved> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }
    Bytes::from_owner(Owner(data, reservation))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(account: &Arc<PoolAccount>, class: Purpose) -> Vec<Reservation> {
        std::iter::from_fn(|| account.reserve(class, 1)).collect()
    }

    #[test]
    fn two_greedy_tenants_leave_room_for_a_third_and_give_everything_back() {
        let pool = Pool::new(10_000);
        let [first, second, third] = [(); 3].map(|()| pool.open_account());
        let hoards = [&first, &second].map(|greedy| take_all(greedy, Purpose::Refusal));
        assert_eq!([first.held(), second.held()], [6000, 2400]);
        assert_eq!(third.room(Purpose::Small), Some(840));
        drop(hoards);
        assert_eq!(pool.held(), 0);
    }

    #[test]
    fn large_data_cannot_crowd_out_medium_data_and_neither_crowds_out_small() {
        let account = Pool::new(3200).open_account();
        let fits = || [8 << 20, 64 << 10, 1024].map(|bytes| account.reserve(Purpose::of(bytes), 1));
        let _large = take_all(&account, Purpose::Large);
        assert_eq!(fits().map(|it| it.is_some()), [false, true, true]);
        let _medium = take_all(&account, Purpose::Medium);
        assert_eq!(fits().map(|it| it.is_some()), [false, false, true]);
    }
}

//! What a transaction may learn besides its rows: the time, its position, and random numbers.
//!
//! All are functions of the log, so every replica gives the same. The time is its epoch's, and a transaction that asks for
//! it while the [clocks disagree](crate::log::EpochRecord::clocks_disagree) has no effect. The random
//! numbers are a stream that is drawn from a *seed*: a hash, keyed by the cluster's secret, of the
//! request's id and fingerprint. So a caller cannot compute them, and a request that passes through the
//! log several times, to find its keys or to get a larger allowance, rolls the same each time. A request
//! without an id changes nothing, and has its position hashed instead.
//!
//! An abort undoes a payment, so a caller must not be able to make the rolls that it dislikes abort, by leaving
//! their keys out. A key that a call wants after a roll is therefore found, as if the call discovered its keys. That takes
//! another run, which a caller could still prevent. So a run that rolls is only a *rehearsal*, without effect, until its
//! gateway [says otherwise](crate::discovery::Discovery::Rolled), and the gateway gives all rolls the same number of runs.
//! Only a copy that may have been answered as saved takes effect at once.
//!
//! Invariant: no two runs that take effect have the same seed. A chosen id can run again once its receipt
//! has been dropped, and its caller would know the roll. So the horizon of receipts is hashed too: that of the
//! first run that rolled, which the later copies carry.
//!
//! A copy of the folders has the same secret, so a caller could try its requests there first. A cluster that
//! finds itself at new addresses therefore draws a [`Salt`], which is hashed as well.

use serde::{Deserialize, Serialize};

use crate::{
    AbortCode, Blob, Digest, Halt, HashKey, LogTime, Position, Tenant, timer::parcel, txn::Request,
};

/// Of [`Surroundings::position`]: the digits of the epoch and of the index, and eight more.
const EPOCH_DIGITS: usize = 12;
const INDEX_DIGITS: usize = 7;
const POSITION_BYTES: usize = EPOCH_DIGITS + 1 + INDEX_DIGITS + 1 + 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Env {
    pub position: Position,
    /// Milliseconds since 1970 in UTC: see [`EpochRecord::wall_ms`](crate::log::EpochRecord::wall_ms).
    pub wall_ms: u64,
    pub clocks_disagree: bool,
    pub seed: Seed,
}

/// Where a transaction's random numbers come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seed {
    /// From the secret. Nothing is hashed unless the transaction rolls.
    Secret {
        key: HashKey,
        /// That of the [epoch](crate::log::EpochRecord::receipts_since).
        receipts_since: LogTime,
        /// The epoch's [`Salt::lot`].
        salt: u32,
    },
    /// What [`Env::seed_of`] gave for an earlier run, or any value for a run that does not count.
    Known(Digest),
}

/// What makes the rolls of a cluster's copies differ from its own, and from each other's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt {
    /// The [relocations](crate::Settings::relocations) that there had been when it was drawn.
    relocations: u32,
    /// Random, or 0 before the first.
    pub lot: u32,
}

impl Salt {
    /// That of the next epoch, whose leader knows of so many relocations.
    pub fn after(self, relocations: u32, draw: impl FnOnce() -> u32) -> Salt {
        if relocations > self.relocations { Salt { relocations, lot: draw() } } else { self }
    }
}

/// A running transaction's clock and random numbers.
#[derive(Debug, Default)]
pub struct Surroundings {
    env: Env,
    request: Option<Request>,
    tenant: Tenant,
    /// From its first use on.
    seed: Option<Digest>,
    rolls: u64,
    was_refused_time: bool,
    /// Once the transaction has asked for it.
    position: Option<[u8; POSITION_BYTES]>,
    sent_calls: u32,
}

impl Default for Env {
    fn default() -> Env {
        Env::at(Position::default())
    }
}

impl Default for Seed {
    fn default() -> Seed {
        Seed::Known(Digest::default())
    }
}

impl Env {
    /// For a run whose time and rolls do not matter.
    pub fn at(position: Position) -> Env {
        Env { position, wall_ms: 0, clocks_disagree: false, seed: Seed::default() }
    }

    /// The horizon of receipts, if the rolls of this request depend on it. With `carried`, it becomes that.
    pub(crate) fn horizon_of_rolls(
        &mut self,
        request: Option<Request>,
        carried: Option<LogTime>,
    ) -> Option<LogTime> {
        let Seed::Secret { receipts_since, .. } = &mut self.seed else { return None };
        *receipts_since = carried.unwrap_or(*receipts_since);
        (receipts_since.millis > 0 && request?.kind.is_chosen()).then_some(*receipts_since)
    }

    /// The seed of the transaction with this request. It tells nothing of any other's.
    pub fn seed_of(&self, request: Option<Request>) -> Digest {
        let Position { epoch, index } = self.position;
        let (key, receipts_since, salt) = match self.seed {
            Seed::Known(seed) => return seed,
            Seed::Secret { key, receipts_since, salt } => (key, receipts_since, salt),
        };
        let seed = match request {
            Some(request) => {
                let horizon_ms = if request.kind.is_chosen() { receipts_since.millis } else { 0 };
                key.seed(
                    &request.id.0,
                    [request.fingerprint, horizon_ms.to_le_bytes()].as_flattened(),
                )
            }
            None => key.seed(&epoch.0.to_le_bytes(), &index.to_le_bytes()),
        };
        // A cluster that has never moved rolls as it did before there were salts.
        if salt == 0 { seed } else { key.seed(&seed.0, &salt.to_le_bytes()) }
    }
}

impl Surroundings {
    #[inline]
    pub fn new(env: Env, request: Option<Request>) -> Surroundings {
        Surroundings {
            env,
            request,
            tenant: Tenant::ANYONE,
            seed: None,
            rolls: 0,
            was_refused_time: false,
            position: None,
            sent_calls: 0,
        }
    }

    #[inline]
    pub fn of(self, tenant: Tenant) -> Surroundings {
        Surroundings { tenant, ..self }
    }

    /// See [`Tenant::for_timers`]. A run without the secret must be given that tenant.
    pub(crate) fn tenant_for_timers(&self) -> Tenant {
        match self.env.seed {
            Seed::Secret { key, .. } => self.tenant.for_timers(&key),
            Seed::Known(_) if self.tenant.is_of_timers() => self.tenant,
            Seed::Known(_) => Tenant::TIMERS,
        }
    }

    pub fn env(&self) -> &Env {
        &self.env
    }

    /// The time, for the transaction itself. The halt is never an outcome: see [`Surroundings::was_refused_time`].
    pub fn now_ms(&mut self) -> Result<u64, Halt> {
        self.was_refused_time = self.env.clocks_disagree;
        match self.was_refused_time {
            true => Err(Halt::abort(AbortCode::Trap, "the clocks disagree")),
            false => Ok(self.env.wall_ms),
        }
    }

    /// If so, the run ends as [`ClocksDisagree`](crate::ExecResult::ClocksDisagree).
    #[inline]
    pub(crate) fn was_refused_time(&self) -> bool {
        self.was_refused_time
    }

    #[inline]
    pub fn has_rolled(&self) -> bool {
        self.rolls > 0
    }

    /// The transaction's position, as a name that sorts as positions do: `000000005120.0000003.5d01ab7e`. An import brings rows
    /// from a cluster that had the same positions, so the name ends with a hash of the seed. No row has it in its key yet.
    pub fn position(&mut self) -> &[u8] {
        let Surroundings { env, request, seed, position, .. } = self;
        position.get_or_insert_with(|| {
            let seed = *seed.get_or_insert_with(|| env.seed_of(*request));
            let Position { epoch, index } = env.position;
            let place = [epoch.0, index.into()].map(u64::to_le_bytes);
            let check = Digest::of(&[&seed.0, b"position", place.as_flattened()]).short();
            let mut name = [b'.'; POSITION_BYTES];
            crate::digits::fill_decimal(&mut name[..EPOCH_DIGITS], epoch.0);
            crate::digits::fill_decimal(
                &mut name[EPOCH_DIGITS + 1..][..INDEX_DIGITS],
                index.into(),
            );
            name[POSITION_BYTES - 8..].copy_from_slice(&crate::digits::hex(check)[..8]);
            name
        })
    }

    /// Where a key holds that name.
    pub(crate) fn position_in(&self, key: &[u8]) -> Option<usize> {
        let position = self.position.as_ref()?;
        key.array_windows().position(|part| part == position)
    }

    /// Notes a sent call, and gives the number of the earlier ones.
    pub(crate) fn count_sent(&mut self) -> u32 {
        self.sent_calls += 1;
        self.sent_calls - 1
    }

    pub(crate) fn parcel_key(&self) -> Blob {
        parcel::key_for(self.request, self.tenant_for_timers())
    }

    /// The seed, if the transaction has rolled or asked for its position.
    pub fn used_seed(&self) -> Option<Digest> {
        self.seed
    }

    /// The next 64 random bits. They tell nothing of the others.
    pub fn roll(&mut self) -> u64 {
        let seed = *self.seed.get_or_insert_with(|| self.env.seed_of(self.request));
        self.rolls += 1;
        Digest::of(&[&seed.0, &self.rolls.to_le_bytes()]).short()
    }
}

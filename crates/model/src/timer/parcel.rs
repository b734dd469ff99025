//! Parcels: the calls that one transaction has sent.
//!
//! A *sent call* is a [timer](super) with a serial number in its name, so that none replaces another. That number holds
//! the sender's position, which no caller could declare. So all that a transaction sends goes into one row, its *parcel*,
//! whose key follows from its request's id. A caller declares [`PLACEHOLDER`], and the gateway puts that key in its place.
//!
//! A parcel lies among a queue's entries, ahead of all times, and is swept with them. The transaction that runs one of its calls
//! also takes that call out. One that is not due, or has failed, is taken out as an ordinary timer instead.
//!
//! ```text
//! {lockstep/timers/14}/due/!8f3a61c2d07745be   56:0 market.pay@000000005120.0000003.5d01ab7e.0/3:ann,2:30,,19:15:4 0 {ann}/coins,,
//! ```
//!
//! Each call is two netstrings: its time and name, and its [keys](super::keys). That form can never change.
//!
//! Invariant: from its sender's commit to its own, a sent call is in exactly one row: a parcel, or a timer's.

use super::{
    Entry, QUEUES, Timer, append_field, entry_key, keys, parse_ms, split, split_entry_key,
    take_field,
};
use crate::{AbortCode, Blob, Halt, Tenant, Workspace, message::fingerprint, txn::Request};

/// What a call that sends declares as written.
pub const PLACEHOLDER: &str = "{lockstep/timers/send}";
/// That one transaction may send. They then fit in one value.
pub const MAX_CALLS: u32 = 64;
/// It sorts before the digits of a time.
const MARK: u8 = b'!';

/// A call in a parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    pub timer: Timer,
    pub due_ms: u64,
    pub keys: Blob,
}

/// Without a request, as in `lockstep try`, the placeholder stands for itself.
pub fn key_for(request: Option<Request>, tenant: Tenant) -> Blob {
    request.map_or_else(|| PLACEHOLDER.into(), |it| key_of(fingerprint(&it.id.0), tenant))
}

pub(super) fn key_of(number: u64, tenant: Tenant) -> Blob {
    let queue = (number % u64::from(QUEUES)) as u8;
    entry_key(queue, tenant, [&[MARK], &crate::digits::hex(number), &[]])
}

/// The number and the tenant of the parcel with this key.
pub(super) fn parse_key(key: &[u8]) -> Option<(u64, Tenant)> {
    let (tenant, [MARK, digits @ ..]) = split_entry_key(key)? else { return None };
    let number = u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
    (*key_of(number, tenant) == *key).then_some((number, tenant))
}

pub fn is_key(key: &[u8]) -> bool {
    parse_key(key).is_some()
}

/// The calls in a parcel's value. An admin can put any value, so they end at the first that is not one.
pub fn calls(mut value: &[u8]) -> impl Iterator<Item = Sent> {
    std::iter::from_fn(move || take_call(&mut value))
}

fn take_call(value: &mut &[u8]) -> Option<Sent> {
    let (due_ms, name) = split(take_field(value)?, b' ')?;
    let keys = take_field(value).filter(|it| keys::check(it).is_ok())?.into();
    let timer = Timer::of_name(name).filter(|it| !it.serial.is_empty())?;
    Some(Sent { timer, due_ms: parse_ms(due_ms)?, keys })
}

impl Timer {
    /// Has its procedure run once, from `due_ms` on, whatever else has been sent or set.
    pub fn send(self, due_ms: u64, keys: &[u8], workspace: &mut Workspace) -> Result<(), Halt> {
        keys::check(keys).map_err(|it| Halt::abort(AbortCode::TooLarge, it.0))?;
        let surroundings = &mut workspace.surroundings;
        let number = surroundings.count_sent();
        if number >= MAX_CALLS {
            let message = format!("a call can send at most {MAX_CALLS} others");
            return Err(Halt::abort(AbortCode::TooLarge, message));
        }
        let mut digits = itoa::Buffer::new();
        let serial = [surroundings.position(), b".", digits.format(number).as_bytes()].concat();
        let name = Timer { serial: serial[..].into(), ..self }.name();
        let key = surroundings.parcel_key();
        // Only a chosen id that runs again finds the calls of an earlier run here.
        let mut value = workspace.get_to_write(&key)?.map_or_else(Vec::new, |it| it.to_vec());
        append_field(&mut value, &[digits.format(due_ms).as_bytes(), b" ", &name]);
        append_field(&mut value, &[keys]);
        workspace.set_reserved(&key, Some(value[..].into()))
    }
}

/// Takes an entry's call out of the parcel with this number, if it is still there.
pub(super) fn take(
    number: u64,
    Entry { tenant, timer, .. }: &Entry,
    workspace: &mut Workspace,
) -> Result<Option<Sent>, Halt> {
    let key = key_of(number, *tenant);
    let value = workspace.get(&key)?.cloned().unwrap_or_default();
    let Some((sent, others)) = without(&value, timer) else { return Ok(None) };
    workspace.set_reserved(&key, (!others.is_empty()).then(|| others[..].into()))?;
    Ok(Some(sent))
}

/// A call of a parcel's value, and the value that has the others. A parcel that has none must be deleted.
pub fn without(value: &[u8], timer: &Timer) -> Option<(Sent, Vec<u8>)> {
    let mut rest = value;
    loop {
        let before = &value[..value.len() - rest.len()];
        let sent = take_call(&mut rest)?;
        if sent.timer == *timer {
            return Some((sent, [before, rest].concat()));
        }
    }
}

//! Timers: calls that the cluster makes by itself when their time comes, or at once if they were [sent](parcel).
//!
//! # The idea
//!
//! A timer is an ordinary row, so backups, exports and moves of slots carry it. Its key names a procedure
//! and one argument, and its value says when it is due. Firing deletes the row and runs the procedure in one
//! transaction, so a timer takes effect once, however many nodes fire it.
//!
//! Timers are spread over a few tags, the *queues*. Each queue also has *entries*, whose keys begin with a time, so that a
//! [range](crate::range) finds what is due:
//!
//! ```text
//! {lockstep/timers/7}/call/auctions.close/lot9                       1800000060000
//! {lockstep/timers/7}/due/00000001800000060000/auctions.close/lot9   1800000060000
//! ```
//!
//! The entries of the timers that one token's calls set lie apart, under `by/TENANT/due/`, and run as a
//! [tenant](Tenant::for_timers) of their own. So no token's timers wait behind another's.
//!
//! A key that depends on `now()` differs in every run, so no transaction could declare it. Setting a timer
//! therefore writes its entry at time 0. An entry only says "look at this timer": [`Firing::fire`] runs the
//! timer if it is due, moves the entry if it is not, and drops the entry if the timer is gone.
//!
//! An entry's value is the timer's time, and then any [keys] that were declared for it.
//!
//! # Invariants
//!
//! - Every timer has an entry at or before its due time.
//! - A procedure writes these rows only by setting, sending and cancelling timers of its own module. So a timer does
//!   nothing that the call which set it could not have done itself.

mod firing;
pub mod keys;
pub mod parcel;

pub(crate) use firing::handle;
pub use firing::{Firing, RAN, handled_procedure};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    AbortCode, Blob, Halt, Row, Tenant, Workspace,
    discovery::Discovery,
    limits,
    message::fingerprint,
    txn::{Access, Invalid, Txn, validate_name},
};

/// Keys hold a queue's number, so this can never change.
pub const QUEUES: u8 = 16;
pub const MAX_ARGUMENT_BYTES: usize = 512;
const STEM: &str = "{lockstep/timers/";
/// Enough for any time.
const TIME_DIGITS: usize = 20;
const MAX_SERIAL_BYTES: usize = 48;

/// A procedure and its argument. There is at most one timer for each, but for sent calls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timer {
    pub module: Blob,
    pub procedure: Blob,
    pub argument: Blob,
    /// Empty unless it was [sent](parcel): its sender's position, and its number among that one's calls.
    pub serial: Blob,
}

/// The value of a timer's row.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Setting {
    pub due_ms: u64,
    /// How many attempts in a row have failed with one code, and why the last did.
    pub failures: u32,
    pub reason: String,
}

/// Says that a timer must be looked at, from some time on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub tenant: Tenant,
    pub at_ms: u64,
    pub timer: Timer,
}

/// How a sequencer learns what is due. Replicas read their queues outside the order, and without locks. So
/// an idle queue costs the log nothing, and a timer that waits for a dead partition holds up no other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueNews {
    /// From a replica, at intervals: the time of the queue's first entry. An empty queue is not reported.
    First { at_ms: u64 },
    /// To that replica.
    WantEntries { after: Option<Blob>, until_ms: u64 },
    /// Its reply.
    Entries { rows: Vec<Row>, has_more: bool },
}

#[inline]
pub fn is_reserved(key: &[u8]) -> bool {
    key.first_chunk() == Some(b"{lockstep") && key.starts_with(STEM.as_bytes())
}

pub fn is_queue(tag: &[u8]) -> bool {
    tag.starts_with(&STEM.as_bytes()[1..])
}

/// What all the keys of a queue begin with.
pub fn queue_prefix(queue: u8) -> Blob {
    format!("{STEM}{queue}}}/").into()
}

/// What the keys of a queue's timers begin with.
pub fn timers_prefix(queue: u8) -> Blob {
    format!("{STEM}{queue}}}/call/").into()
}

/// What the keys of a queue's entries begin with.
pub fn entries_prefix(queue: u8, tenant: Tenant) -> Blob {
    entry_key(queue, tenant, [&[], &[], &[]])
}

/// That prefix, and then some parts.
fn entry_key(queue: u8, tenant: Tenant, [a, b, c]: [&[u8]; 3]) -> Blob {
    let (mut queue_text, mut tenant_text) = (itoa::Buffer::new(), itoa::Buffer::new());
    let (by, number) = match tenant {
        Tenant::TIMERS => ("", ""),
        _ => ("/by/", tenant_text.format(tenant.0)),
    };
    let prefix = [STEM, queue_text.format(queue), "}", by, number, "/due/"].map(str::as_bytes);
    let mut key = SmallVec::<[u8; 128]>::new();
    prefix.into_iter().chain([a, b, c]).for_each(|part| key.extend_from_slice(part));
    key[..].into()
}

/// The tenant in the key of an entry or a parcel, and what follows its prefix.
fn split_entry_key(key: &[u8]) -> Option<(Tenant, &[u8])> {
    let (_, mut rest) = split(key.strip_prefix(STEM.as_bytes())?, b'}')?;
    let mut tenant = Tenant::TIMERS;
    if let Some((number, after)) = rest.strip_prefix(b"/by/").and_then(|it| split(it, b'/')) {
        (tenant, rest) = (Tenant(parse_ms(number)?.try_into().ok()?), after);
    } else {
        rest = rest.strip_prefix(b"/")?;
    }
    Some((tenant, rest.strip_prefix(b"due/")?)).filter(|_| tenant.is_of_timers())
}

/// The same for all tenants but [`Tenant::TIMERS`].
pub fn tokens_entries_prefix(queue: u8) -> Blob {
    format!("{STEM}{queue}}}/by/").into()
}

/// The tenant in such a key, or in a message that quotes one.
pub fn tenant_named_in(text: &[u8]) -> Option<Tenant> {
    let text = String::from_utf8_lossy(text);
    let rest = text.split_once(STEM)?.1.split_once('/')?.1.strip_prefix("by/")?;
    rest.split_once('/')?.0.parse().ok().map(Tenant)
}

impl Txn {
    /// A caller cannot know its own tenant, so it declares the shared entries of the timers that it sets.
    /// This puts `tenant`'s in their place, and the key of its [parcel] in that of the placeholder.
    pub fn declare_entries_of(&mut self, tenant: Tenant) {
        let request = self.read_write_set.request;
        let permitted = match &mut self.discovery {
            Discovery::Traced(tracing) => tracing.permitted.as_mut(),
            _ => None,
        };
        for accesses in permitted.into_iter().chain([&mut self.read_write_set.accesses]) {
            for access in accesses.iter_mut().filter(|it| it.is_write() && !it.is_range()) {
                if *access.key == *parcel::PLACEHOLDER.as_bytes() {
                    *access = Access::write(parcel::key_for(request, tenant));
                    continue;
                }
                let Some(queue) = queue_of(&access.key) else { continue };
                let shared = entries_prefix(queue, Tenant::TIMERS);
                let own = entries_prefix(queue, tenant);
                let covers = |prefix: &Blob| access.prefix && prefix.starts_with(&access.key);
                let rest = access.key.strip_prefix(&shared[..]);
                if let Some(rest) = rest.or((covers(&shared) && !covers(&own)).then_some(&[]))
                    && own.len() + rest.len() <= limits::KEY_BYTES
                {
                    access.key = [&own[..], rest].concat().into();
                }
            }
            Access::normalize(accesses);
        }
    }
}

fn queue_of(key: &[u8]) -> Option<u8> {
    str::from_utf8(split(key.strip_prefix(STEM.as_bytes())?, b'}')?.0).ok()?.parse().ok()
}

fn split(bytes: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let at = bytes.iter().position(|&byte| byte == separator)?;
    Some((&bytes[..at], &bytes[at + 1..]))
}

fn parse_ms(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// Appends some parts as one netstring.
fn append_field(out: &mut Vec<u8>, parts: &[&[u8]]) {
    let bytes: usize = parts.iter().map(|it| it.len()).sum();
    out.reserve(bytes + 8);
    out.extend_from_slice(itoa::Buffer::new().format(bytes).as_bytes());
    out.push(b':');
    parts.iter().for_each(|part| out.extend_from_slice(part));
    out.push(b',');
}

fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = split(bytes, b':')?;
    let (field, rest) = rest.split_at_checked(parse_ms(length)?.try_into().ok()?)?;
    *bytes = rest.strip_prefix(b",")?;
    Some(field)
}

fn value_of_entry(due_ms: u64, keys: &[u8]) -> Blob {
    let separator: &[u8] = if keys.is_empty() { b"" } else { b" " };
    [due_ms.to_string().as_bytes(), separator, keys].concat().into()
}

impl Timer {
    pub fn new(module: &[u8], procedure: &[u8], argument: &[u8]) -> Result<Timer, Invalid> {
        if argument.len() > MAX_ARGUMENT_BYTES {
            let most = MAX_ARGUMENT_BYTES;
            return Err(Invalid(format!("a timer's argument can have at most {most} bytes")));
        }
        let (module, procedure) = (module.into(), procedure.into());
        validate_name(&module).and(validate_name(&procedure))?;
        Ok(Timer { module, procedure, argument: argument.into(), serial: Blob::default() })
    }

    pub fn of_key(key: &[u8]) -> Option<Timer> {
        let name = split(key.strip_prefix(STEM.as_bytes())?, b'/')?.1.strip_prefix(b"call/")?;
        Timer::of_name(name).filter(|timer| *timer.key() == *key)
    }

    /// `MODULE.PROCEDURE`, with `@SERIAL` behind it for a sent call.
    pub fn title(&self) -> Vec<u8> {
        let mark: &[u8] = if self.serial.is_empty() { b"" } else { b"@" };
        [&self.module[..], b".", &self.procedure, mark, &self.serial].concat()
    }

    /// `name` is a [title](Timer::title).
    pub fn named(name: &[u8], argument: &[u8]) -> Result<Timer, Invalid> {
        let invalid = || Invalid(format!("write `{}` as MODULE.PROCEDURE", Blob::from(name)));
        let (module, rest) = split(name, b'.').ok_or_else(invalid)?;
        let (procedure, serial) = split(rest, b'@').unwrap_or((rest, b""));
        let is_plain = |byte: &u8| byte.is_ascii_hexdigit() || *byte == b'.';
        if serial.len() > MAX_SERIAL_BYTES || !serial.iter().all(is_plain) {
            return Err(invalid());
        }
        Ok(Timer { serial: serial.into(), ..Timer::new(module, procedure, argument)? })
    }

    fn of_name(name: &[u8]) -> Option<Timer> {
        let (name, argument) = split(name, b'/')?;
        Timer::named(name, argument).ok()
    }

    fn name(&self) -> Vec<u8> {
        let mut name = self.title();
        name.push(b'/');
        name.extend_from_slice(&self.argument);
        name
    }

    fn queue(&self) -> u8 {
        (fingerprint(&self.name()) % u64::from(QUEUES)) as u8
    }

    pub fn key(&self) -> Blob {
        [&timers_prefix(self.queue())[..], &self.name()].concat().into()
    }

    pub(crate) fn entry_key(&self, tenant: Tenant, at_ms: u64) -> Blob {
        let mut time = [0; TIME_DIGITS];
        crate::digits::fill_decimal(&mut time, at_ms);
        entry_key(self.queue(), tenant, [&time, b"/", &self.name()])
    }

    /// Replaces any earlier setting.
    pub fn set(&self, due_ms: u64, workspace: &mut Workspace) -> Result<(), Halt> {
        self.set_with_keys(due_ms, &[], workspace)
    }

    /// The same, with the [keys] that the procedure will need.
    pub fn set_with_keys(
        &self,
        due_ms: u64,
        keys: &[u8],
        workspace: &mut Workspace,
    ) -> Result<(), Halt> {
        keys::check(keys).map_err(|it| Halt::abort(AbortCode::TooLarge, it.0))?;
        // A call may have declared only the shared entry.
        let own = workspace.surroundings.tenant_for_timers();
        let mut tenants = [own, Tenant::TIMERS].into_iter();
        let declared = tenants.find(|&it| workspace.is_declared_written(&self.entry_key(it, 0)));
        self.put(due_ms.to_string().into(), keys, declared.unwrap_or(own), workspace)
    }

    pub(crate) fn put(
        &self,
        setting: Blob,
        keys: &[u8],
        tenant: Tenant,
        workspace: &mut Workspace,
    ) -> Result<(), Halt> {
        let due_ms = Setting::of_value(&setting).due_ms;
        workspace.set_reserved(&self.entry_key(tenant, 0), Some(value_of_entry(due_ms, keys)))?;
        workspace.set_reserved(&self.key(), Some(setting))
    }

    pub fn cancel(&self, workspace: &mut Workspace) -> Result<(), Halt> {
        workspace.set_reserved(&self.key(), None)
    }
}

impl Setting {
    /// An admin can put any value. One that is no time is due at once.
    pub fn of_value(value: &[u8]) -> Setting {
        let value = String::from_utf8_lossy(value);
        let mut parts = value.splitn(3, ' ');
        Setting {
            due_ms: parts.next().and_then(|it| it.parse().ok()).unwrap_or(0),
            failures: parts.next().and_then(|it| it.parse().ok()).unwrap_or(0),
            reason: parts.next().unwrap_or_default().into(),
        }
    }
}

impl Entry {
    pub fn of_key(key: &[u8]) -> Option<Entry> {
        let (tenant, rest) = split_entry_key(key)?;
        let (time, name) = split(rest, b'/')?;
        let entry = Entry { tenant, at_ms: parse_ms(time)?, timer: Timer::of_name(name)? };
        (*entry.key() == *key).then_some(entry)
    }

    pub fn key(&self) -> Blob {
        self.timer.entry_key(self.tenant, self.at_ms)
    }
}

//! Timers: calls that the cluster makes by itself when their time comes.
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
//! therefore writes its entry at time 0. An entry only says "look at this timer": [`Entry::fire`] runs the
//! timer if it is due, moves the entry if it is not, and drops the entry if the timer is gone.
//!
//! # Invariants
//!
//! - Every timer has an entry at or before its due time.
//! - A procedure writes these rows only by setting and cancelling timers of its own module. So a timer does
//!   nothing that the call which set it could not have done itself.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Halt, Row, Tenant, Workspace,
    discovery::Discovery,
    limits,
    message::fingerprint,
    txn::{Access, Draft, Invalid, Op, Txn, validate_name},
};

/// Keys hold a queue's number, so this can never change.
pub const QUEUES: u8 = 16;
pub const MAX_ARGUMENT_BYTES: usize = 512;
const STEM: &str = "{lockstep/timers/";
/// Comes before the procedure's name in a call that handles an entry. No caller can send such a name.
const HANDLER: &[u8] = b":timer:";
/// Enough for any time.
pub const TIME_DIGITS: usize = 20;
const FIRST_BACKOFF_MS: u64 = 1000;

/// A procedure and its argument. There is at most one timer for each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timer {
    pub module: Blob,
    pub procedure: Blob,
    pub argument: Blob,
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

/// What the keys of a queue's timers begin with.
pub fn timers_prefix(queue: u8) -> Blob {
    format!("{STEM}{queue}}}/call/").into()
}

/// What the keys of a queue's entries begin with.
pub fn entries_prefix(queue: u8, tenant: Tenant) -> Blob {
    match tenant {
        Tenant::TIMERS => format!("{STEM}{queue}}}/due/").into(),
        _ => format!("{STEM}{queue}}}/by/{}/due/", tenant.0).into(),
    }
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
    /// This puts `tenant`'s in their place.
    pub fn declare_entries_of(&mut self, tenant: Tenant) {
        let permitted = match &mut self.discovery {
            Discovery::Traced(tracing) => tracing.permitted.as_mut(),
            _ => None,
        };
        for accesses in permitted.into_iter().chain([&mut self.read_write_set.accesses]) {
            for access in accesses.iter_mut().filter(|it| it.is_write() && !it.is_range()) {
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

impl Timer {
    pub fn new(module: &[u8], procedure: &[u8], argument: &[u8]) -> Result<Timer, Invalid> {
        if argument.len() > MAX_ARGUMENT_BYTES {
            let most = MAX_ARGUMENT_BYTES;
            return Err(Invalid(format!("a timer's argument can have at most {most} bytes")));
        }
        let (module, procedure) = (module.into(), procedure.into());
        validate_name(&module).and(validate_name(&procedure))?;
        Ok(Timer { module, procedure, argument: argument.into() })
    }

    pub fn of_key(key: &[u8]) -> Option<Timer> {
        let name = split(key.strip_prefix(STEM.as_bytes())?, b'/')?.1.strip_prefix(b"call/")?;
        Timer::of_name(name).filter(|timer| *timer.key() == *key)
    }

    fn of_name(name: &[u8]) -> Option<Timer> {
        let (module, rest) = split(name, b'.')?;
        let (procedure, argument) = split(rest, b'/')?;
        Timer::new(module, procedure, argument).ok()
    }

    fn name(&self) -> Vec<u8> {
        [&self.module[..], b".", &self.procedure, b"/", &self.argument].concat()
    }

    fn queue(&self) -> u8 {
        (fingerprint(&self.name()) % u64::from(QUEUES)) as u8
    }

    pub fn key(&self) -> Blob {
        [&timers_prefix(self.queue())[..], &self.name()].concat().into()
    }

    pub(crate) fn entry_key(&self, tenant: Tenant, at_ms: u64) -> Blob {
        let time = format!("{at_ms:0TIME_DIGITS$}/");
        [&entries_prefix(self.queue(), tenant)[..], time.as_bytes(), &self.name()].concat().into()
    }

    /// Replaces any earlier setting.
    pub fn set(&self, due_ms: u64, workspace: &mut Workspace) -> Result<(), Halt> {
        // A call may have declared only the shared entry.
        let own = workspace.surroundings.tenant_for_timers();
        let mut tenants = [own, Tenant::TIMERS].into_iter();
        let declared = tenants.find(|&it| workspace.is_declared_written(&self.entry_key(it, 0)));
        self.put(due_ms.to_string().into(), declared.unwrap_or(own), workspace)
    }

    pub(crate) fn put(
        &self,
        setting: Blob,
        tenant: Tenant,
        workspace: &mut Workspace,
    ) -> Result<(), Halt> {
        let due_ms = Setting::of_value(&setting).due_ms;
        workspace.set_reserved(&self.entry_key(tenant, 0), Some(due_ms.to_string().into()))?;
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
        let (queue, tenant) = (queue_of(key)?, tenant_named_in(key).unwrap_or(Tenant::TIMERS));
        let (time, name) = split(key.strip_prefix(&entries_prefix(queue, tenant)[..])?, b'/')?;
        let entry = Entry { tenant, at_ms: parse_ms(time)?, timer: Timer::of_name(name)? };
        (tenant.is_of_timers() && *entry.key() == *key).then_some(entry)
    }

    pub fn key(&self) -> Blob {
        self.timer.entry_key(self.tenant, self.at_ms)
    }

    /// The transaction that looks at the timer. It returns [`RAN`] if it has run the procedure. `later_ms` is
    /// when the timer is thought to be due, if that is still to come.
    pub fn fire(&self, later_ms: Option<u64>, nonce: u128) -> Txn {
        self.handler(Vec::new(), later_ms, nonce)
    }

    /// The transaction that puts off a timer which is due, because firing has failed. The wait doubles with each failure.
    pub fn postpone(&self, reason: &str, max_backoff_ms: u64, nonce: u128) -> Txn {
        let reason = &reason[..reason.floor_char_boundary(limits::MESSAGE_BYTES)];
        self.handler(vec![reason.into(), max_backoff_ms.to_string().into()], Some(0), nonce)
    }

    fn handler(&self, more_args: Vec<Blob>, moves_to_ms: Option<u64>, nonce: u128) -> Txn {
        let Timer { module, procedure, argument } = self.timer.clone();
        let handler = [HANDLER, &procedure].concat().into();
        let keys = [self.key(), self.timer.key()];
        let keys =
            keys.into_iter().chain(moves_to_ms.map(|ms| self.timer.entry_key(self.tenant, ms)));
        let args = [vec![argument, self.at_ms.to_string().into()], more_args].concat();
        let op = Op::Call { module, procedure, args, discover: true };
        let draft = Draft { id: None, accesses: keys.map(Access::write).collect(), op };
        let mut txn = draft.seal(nonce).expect("a timer is within the limits");
        if let Op::Call { procedure, .. } = &mut txn.op {
            *procedure = handler;
        }
        txn
    }
}

/// See [`Entry::fire`].
pub const RAN: &[u8] = b"ran";

/// If this is the name in a call that handles an entry, the timer's procedure.
#[inline]
pub fn handled_procedure(name: &[u8]) -> Option<&[u8]> {
    name.strip_prefix(HANDLER)
}

/// Runs a transaction from [`Entry::fire`] or [`Entry::postpone`]. `call` runs a procedure of the module.
#[cold]
pub(crate) fn handle(
    (module, procedure, args): (&Blob, &[u8], &[Blob]),
    workspace: &mut Workspace,
    call: impl FnOnce(&Blob, &[Blob], &mut Workspace) -> Result<Blob, Halt>,
) -> Result<Blob, Halt> {
    const MADE_HERE: &str = "only `Entry::handler` makes such calls";
    let timer = Timer::new(module, procedure, &args[0]).expect(MADE_HERE);
    let now_ms = workspace.surroundings.now_ms()?;
    let tenant = workspace.surroundings.tenant_for_timers();
    let entry = timer.entry_key(tenant, parse_ms(&args[1]).expect(MADE_HERE));
    workspace.set_reserved(&entry, None)?;
    match (workspace.get(&timer.key())?.map(|value| Setting::of_value(value)), &args[2..]) {
        (None, _) => {}
        (Some(Setting { due_ms, .. }), _) if due_ms > now_ms => workspace
            .set_reserved(&timer.entry_key(tenant, due_ms), Some(due_ms.to_string().into()))?,
        (Some(Setting { mut failures, reason: last, .. }), [reason, max_backoff_ms]) => {
            // The many tries of an outage must not put off the retry of a first abort.
            let [last, code] = [last.as_bytes(), reason].map(|it| split(it, b':').map(|it| it.0));
            if last != code {
                failures = 0;
            }
            let backoff_ms = FIRST_BACKOFF_MS << failures.min(32);
            let backoff_ms = backoff_ms.min(parse_ms(max_backoff_ms).expect(MADE_HERE));
            let (due_ms, failures) =
                (now_ms.saturating_add(backoff_ms), failures.saturating_add(1));
            let setting = [format!("{due_ms} {failures} ").as_bytes(), reason].concat();
            timer.put(setting.into(), tenant, workspace)?
        }
        (Some(_), _) => {
            timer.cancel(workspace)?;
            return call(&timer.procedure, &args[..1], workspace).map(|_| RAN.into());
        }
    }
    Ok(Blob::default())
}

//! The transactions that look at one [timer](super): they run it, file it under its time, or put it off.

use super::{
    Entry, Setting, TIME_DIGITS, Timer, is_reserved, keys, parcel, parse_ms, split, value_of_entry,
};
use crate::{
    Blob, Halt, Workspace, limits,
    txn::{Access, Draft, Op, Txn},
};

/// Comes before the procedure's name in a call that handles an entry. No caller can send such a name.
const HANDLER: &[u8] = b":timer:";
const FIRST_BACKOFF_MS: u64 = 1000;
/// See [`Firing::fire`].
pub const RAN: &[u8] = b"ran";

/// A timer that a sweep has found, by its entry or in a parcel.
#[derive(Clone, Debug)]
pub struct Firing {
    /// For a call in a parcel, no row has this key.
    pub entry: Entry,
    /// The number of that parcel.
    parcel: Option<u64>,
    /// What the sweep has read. The transaction relies on neither.
    due_ms: u64,
    keys: Blob,
}

impl Firing {
    /// Those of a row among a queue's entries.
    pub fn of_row(key: &[u8], value: &[u8]) -> Vec<Firing> {
        if let Some((number, tenant)) = parcel::parse_key(key) {
            let firing = |parcel::Sent { timer, due_ms, keys }| {
                let entry = Entry { tenant, at_ms: 0, timer };
                Firing { entry, parcel: Some(number), due_ms, keys }
            };
            return parcel::calls(value).map(firing).collect();
        }
        let (due_ms, keys) = (Setting::of_value(value).due_ms, keys_of_entry(value).into());
        Vec::from_iter(Entry::of_key(key).map(|entry| Firing { entry, parcel: None, due_ms, keys }))
    }

    /// From when a row among a queue's entries must be looked at, whose it is, and how much of its value can be of use.
    pub fn outline(key: &[u8]) -> Option<(u64, crate::Tenant, usize)> {
        if let Some((_, tenant)) = parcel::parse_key(key) {
            return Some((0, tenant, usize::MAX));
        }
        Entry::of_key(key).map(|it| (it.at_ms, it.tenant, TIME_DIGITS + 1 + keys::MAX_BYTES))
    }

    /// Tells it from all others.
    pub fn name(&self) -> Blob {
        match self.parcel {
            Some(_) => self.entry.timer.serial.clone(),
            None => self.entry.key(),
        }
    }

    /// Whether a transaction that has handled it is sure to be the last with anything to do under [this name](Firing::name).
    pub fn is_in_parcel(&self) -> bool {
        self.parcel.is_some()
    }

    /// The transaction that looks at the timer. It returns [`RAN`] if it has run the procedure.
    pub fn fire(&self, wall_ms: u64, nonce: u128) -> Txn {
        self.handler(Vec::new(), Some(self.due_ms).filter(|&it| it > wall_ms), nonce)
    }

    /// The transaction that puts off a timer which is due, because firing has failed. The wait doubles with each failure.
    pub fn postpone(&self, reason: &str, max_backoff_ms: u64, nonce: u128) -> Txn {
        let reason = &reason[..reason.floor_char_boundary(limits::MESSAGE_BYTES)];
        self.handler(vec![reason.into(), max_backoff_ms.to_string().into()], Some(0), nonce)
    }

    /// `moves_to_ms` is the time of the entry that it will write, unless it will run the procedure.
    fn handler(&self, more_args: Vec<Blob>, moves_to_ms: Option<u64>, nonce: u128) -> Txn {
        let Entry { tenant, at_ms, ref timer } = self.entry;
        let row = self.parcel.map_or_else(|| self.entry.key(), |it| parcel::key_of(it, tenant));
        let setting = (self.parcel.is_none() || moves_to_ms.is_some()).then(|| timer.key());
        let moved = moves_to_ms.map(|ms| timer.entry_key(tenant, ms));
        let mut accesses =
            Vec::from_iter([row].into_iter().chain(setting).chain(moved).map(Access::write));
        let (own, mut ranges) = (accesses.len(), 0);
        let declared = keys::accesses(&self.keys).filter(|access| {
            ranges += usize::from(access.is_range());
            moves_to_ms.is_none() && ranges <= limits::RANGES
        });
        accesses.extend(declared);
        let declares_timers = accesses[own..].iter().any(|it| is_reserved(&it.key));

        let Timer { module, procedure, argument, serial } = timer.clone();
        let place = match self.parcel {
            Some(number) => format!("{number} {serial} sent"),
            None if serial.is_empty() => at_ms.to_string(),
            None => format!("{at_ms} {serial}"),
        };
        let handler = [HANDLER, &procedure].concat().into();
        let args = [vec![argument, place.into()], more_args].concat();
        let op = Op::Call { module, procedure, args, discover: true };
        let draft = Draft { id: None, accesses, op };
        let mut txn = draft.seal(nonce).expect("a timer is within the limits");
        if let Op::Call { procedure, .. } = &mut txn.op {
            *procedure = handler;
        }
        if declares_timers {
            txn.declare_entries_of(tenant);
        }
        txn
    }
}

fn keys_of_entry(value: &[u8]) -> &[u8] {
    split(value, b' ').map_or(&[], |it| it.1)
}

/// If this is the name in a call that handles an entry, the timer's procedure.
#[inline]
pub fn handled_procedure(name: &[u8]) -> Option<&[u8]> {
    name.strip_prefix(HANDLER)
}

/// Runs a transaction from [`Firing::fire`] or [`Firing::postpone`]. `call` runs a procedure of the module.
#[inline(never)]
pub(crate) fn handle(
    (module, procedure, args): (&Blob, &[u8], &[Blob]),
    workspace: &mut Workspace,
    call: impl FnOnce(&Blob, &[Blob], &mut Workspace) -> Result<Blob, Halt>,
) -> Result<Blob, Halt> {
    const MADE_HERE: &str = "only `Firing::handler` makes such calls";
    let mut place = args[1].split(|&byte| byte == b' ');
    let number = place.next().and_then(parse_ms).expect(MADE_HERE);
    let (serial, is_in_parcel) = (place.next().unwrap_or_default().into(), place.next().is_some());
    let timer = Timer { serial, ..Timer::new(module, procedure, &args[0]).expect(MADE_HERE) };
    let now_ms = workspace.surroundings.now_ms()?;
    let tenant = workspace.surroundings.tenant_for_timers();
    let entry = Entry { tenant, at_ms: number, timer };
    let timer = &entry.timer;

    let (setting, keys) = if is_in_parcel {
        let Some(sent) = parcel::take(number, &entry, workspace)? else {
            return Ok(Blob::default());
        };
        (Some(Setting { due_ms: sent.due_ms, ..Setting::default() }), sent.keys)
    } else {
        let key = entry.key();
        let keys = workspace.get_to_write(&key)?.map_or(&[][..], |it| keys_of_entry(it));
        let keys = Some(keys).filter(|it| keys::check(it).is_ok()).unwrap_or_default().into();
        workspace.set_reserved(&key, None)?;
        (workspace.get(&timer.key())?.map(|value| Setting::of_value(value)), keys)
    };
    match (setting, &args[2..]) {
        (None, _) => {}
        (Some(Setting { due_ms, .. }), _) if due_ms > now_ms => {
            if is_in_parcel {
                workspace.set_reserved(&timer.key(), Some(due_ms.to_string().into()))?;
            }
            let value = value_of_entry(due_ms, &keys);
            workspace.set_reserved(&timer.entry_key(tenant, due_ms), Some(value))?
        }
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
            // The declared keys may be what has failed, so the next try finds its own.
            timer.put(setting.into(), &[], tenant, workspace)?
        }
        (Some(_), _) => {
            if !is_in_parcel {
                timer.cancel(workspace)?;
            }
            return call(&timer.procedure, &args[..1], workspace).map(|_| RAN.into());
        }
    }
    Ok(Blob::default())
}

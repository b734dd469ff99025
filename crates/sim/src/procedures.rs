//! Native procedures that stand in for WebAssembly. Every result depends on the module's code, on the format and
//! on all that the call read, so a wrong version or a wrong order cannot go unnoticed.

use std::sync::Arc;

use lockstep_model::{
    AbortCode, Blob, Halt, Runtime, Workspace,
    catalog::Module,
    limits,
    message::fingerprint,
    range::KeyRange,
    timer::{Timer, keys},
};

use crate::{cost::Meter, workload::MODULE};

/// What a trade of the marketplace uses in the real sandbox. Every call is charged this much.
const CALL_FUEL: u64 = 3600;

pub const TIME_WENT_BACK: &str = "the time went back";

pub const MISFIRED: &str = "a timer or a sent call ran early, twice, or after it was cancelled";

pub struct Procedures;

/// A replica's procedures, which also count what they use so that the driver can charge for it.
pub struct Metered(pub Arc<Usage>);

#[derive(Default)]
pub struct Usage {
    pub fuel: Meter,
    pub rows: Meter,
}

impl Runtime for Metered {
    fn call(
        &mut self,
        module: &Module,
        procedure: &Blob,
        args: &[Blob],
        rows: &mut Workspace,
    ) -> Result<Blob, Halt> {
        let result = Procedures.call(module, procedure, args, rows);
        let spun = match (&procedure[..], args) {
            (b"spin", [_, fuel]) => number(fuel).min(rows.allowance().fuel()),
            _ => 0,
        };
        self.0.fuel.add(CALL_FUEL + spun);
        self.0.rows.add(rows.key_count() as u64);
        result
    }
}

impl Runtime for Procedures {
    fn call(
        &mut self,
        module: &Module,
        procedure: &Blob,
        args: &[Blob],
        rows: &mut Workspace,
    ) -> Result<Blob, Halt> {
        let salt = fingerprint(&module.code) % 1000;
        let result = match (&procedure[..], args) {
            (b"transfer", [from, to, amount]) => transfer(rows, from, to, number(amount))?,
            (b"pay", [from, amount, wallets @ ..]) => pay(rows, from, number(amount), wallets)?,
            (b"claim", [stock, items]) => claim(rows, stock, items)?,
            (b"stir", [read, written @ ..]) => stir(rows, salt, read, written)?,
            (b"hand_over", [from, to]) => hand_over(rows, salt, from, to)?,
            (b"chase", [start, next]) => chase(rows, start, next)?,
            (b"walk", [tags, steps]) => walk(rows, number(tags), number(steps))?,
            (b"total", [summary, sources @ ..]) => total(rows, summary, sources)?,
            (b"survey", [summary, sources @ ..]) => survey(rows, summary, sources)?,
            (b"probe", [prefix, count]) => probe(rows, prefix, number(count))?,
            (b"fill", [prefix, count, bytes]) => fill(rows, prefix, number(count), number(bytes))?,
            (b"gamble", [wallet, prizes, tags]) => gamble(rows, wallet, prizes, number(tags))?,
            (b"draw", [wallet, steps, fuel]) => draw(rows, wallet, number(steps), number(fuel))?,
            (b"take", [prefix, after, limit, reverse]) => {
                let (after, limit) =
                    (Some(&after[..]).filter(|it| !it.is_empty()), number(limit) as usize);
                take(
                    rows,
                    KeyRange { prefix, after, limit, reverse: number(reverse) == 1, write: true },
                )?
            }
            (b"offer", [shelf, lot, seller]) => offer(rows, shelf, lot, seller)?,
            (b"buy_first", [shelf, buyer]) => buy_first(rows, shelf, buyer)?,
            (b"buy", [lot, buyer]) => buy(rows, lot, buyer)?,
            (b"arm", [alarm, delay_ms @ ..]) => arm(rows, alarm, delay_ms.first().map(number))?,
            (b"ring", [alarm]) => ring(rows, alarm)?,
            (b"order", [book, price, ledger, wallet, takes, reverse, delay_ms]) => {
                let page = KeyRange::first(book, number(takes) as usize);
                let page = KeyRange { reverse: number(reverse) == 1, write: true, ..page };
                order(rows, page, price, [ledger, wallet], number(delay_ms))?
            }
            (b"settle", [note]) => settle(rows, note)?,
            (b"spin", [key, fuel]) => spin(rows, key, number(fuel))?,
            _ => return Err(Halt::abort(AbortCode::UnknownProcedure, procedure.to_string())),
        };
        Ok(format!("{salt}:{result}").into())
    }
}

fn number(text: &Blob) -> u64 {
    text.to_string().parse().expect("the workload writes these")
}

fn join(prefix: &[u8], suffix: u64) -> Vec<u8> {
    [prefix, suffix.to_string().as_bytes()].concat()
}

fn mix(sum: u64, bytes: &[u8]) -> u64 {
    (sum.wrapping_mul(31) ^ fingerprint(bytes)) % 1_000_000
}

/// Writes before it checks, so that an abort has something to undo.
fn transfer(rows: &mut Workspace, from: &[u8], to: &[u8], amount: u64) -> Result<u64, Halt> {
    rows.add(to, amount as i64)?;
    let left = rows.add(from, -(amount as i64))?;
    u64::try_from(left.saturating_add(20))
        .map_err(|_| Halt::abort(AbortCode::Rejected, "short of coins"))
}

/// Deposits before it checks, so that an abort has something to undo.
fn pay(rows: &mut Workspace, from: &[u8], amount: u64, wallets: &[Blob]) -> Result<u64, Halt> {
    wallets.iter().try_for_each(|wallet| rows.deposit(wallet, amount as i64))?;
    let left = rows.add(from, -(amount as i64))?;
    u64::try_from(left.saturating_add(40))
        .map_err(|_| Halt::abort(AbortCode::Rejected, "short of coins"))
}

/// Takes the next number from a hot key, and makes a key that depends on it.
fn claim(rows: &mut Workspace, stock: &[u8], items: &[u8]) -> Result<u64, Halt> {
    let serial = rows.add(stock, 1)?.unsigned_abs();
    rows.set(&join(items, serial % 6), Some(serial.to_string().into()))?;
    Ok(serial)
}

fn stir(rows: &mut Workspace, salt: u64, read: &[u8], written: &[Blob]) -> Result<u64, Halt> {
    let mut sum = mix(salt, rows.get(read)?.map_or(&[], |value| value));
    for key in written {
        sum = mix(sum, rows.get(key)?.map_or(&[], |value| value));
        rows.set(key, (!sum.is_multiple_of(7)).then(|| sum.to_string().into()))?;
    }
    Ok(sum)
}

/// Scans one prefix, and moves its first row under another.
fn hand_over(rows: &mut Workspace, salt: u64, from: &[u8], to: &[u8]) -> Result<u64, Halt> {
    let found = rows.scan(from)?;
    let sum = found.iter().fold(salt, |sum, (key, value)| mix(mix(sum, key), value));
    if let Some((key, _)) = found.first() {
        rows.set(key, None)?;
    }
    rows.set(&join(to, sum % 6), Some(sum.to_string().into()))?;
    Ok(sum)
}

/// Follows pointers to a key that only the data names, then moves the first pointer, which makes
/// the reconnaissance of other calls stale.
fn chase(rows: &mut Workspace, start: &Blob, next: &Blob) -> Result<u64, Halt> {
    let mut at = start.clone();
    for _ in 0..3 {
        match rows.get(&at)? {
            Some(target) => at = target.clone(),
            None => break,
        }
    }
    let visits = rows.add(&[&at[..], b"/visits"].concat(), 1)?;
    rows.set(start, Some(next.clone()))?;
    Ok(visits.unsigned_abs())
}

/// Follows a trail through the tags, and lengthens it if it ends too soon. A key that has not been
/// read looks like the end, so each run of reconnaissance finds only one more.
fn walk(rows: &mut Workspace, tags: u64, steps: u64) -> Result<u64, Halt> {
    for step in 0..steps {
        let key = format!("{{t{}}}/trail/{step}", step % tags);
        if rows.get(key.as_bytes())?.is_none() {
            rows.set(key.as_bytes(), Some("1".into()))?;
            return Ok(step);
        }
    }
    Ok(steps)
}

/// Gives the summary if there is one, and otherwise counts the rows of some keys and prefixes. A
/// trial run takes the summary for absent, so reconnaissance finds all of those.
fn total(rows: &mut Workspace, summary: &[u8], sources: &[Blob]) -> Result<u64, Halt> {
    if let Some(summary) = rows.get(summary)? {
        return Ok(number(summary));
    }
    let mut count = 0;
    for source in sources {
        count += match source.ends_with(b"/") {
            true => rows.scan(source)?.len() as u64,
            false => u64::from(rows.get(source)?.is_some()),
        };
    }
    Ok(count)
}

/// Goes on from [`total`] to a scan that pays for every declared key, and can afford about 50.
fn survey(rows: &mut Workspace, summary: &[u8], sources: &[Blob]) -> Result<u64, Halt> {
    let count = total(rows, summary, sources)?;
    rows.scan(&[summary, b"/"].concat())?;
    let fuel = rows.key_count() as u64 * limits::FUEL / 50;
    let spent = fuel.min(rows.allowance().fuel() + 1);
    rows.spend_fuel(spent);
    if fuel > rows.allowance().fuel() {
        return Err(Halt::abort(AbortCode::OutOfFuel, "it passed too many keys"));
    }
    Ok(count)
}

/// Looks for numbered keys, which may be far more than its arguments.
fn probe(rows: &mut Workspace, prefix: &[u8], count: u64) -> Result<u64, Halt> {
    (0..count).map(|row| Ok(u64::from(rows.get(&join(prefix, row))?.is_some()))).sum()
}

fn fill(rows: &mut Workspace, prefix: &[u8], count: u64, bytes: u64) -> Result<u64, Halt> {
    let value = Blob::from(vec![b'x'; bytes as usize]);
    for row in 0..count {
        rows.set(&join(prefix, 100_000 + row), Some(value.clone()))?;
    }
    Ok(count)
}

/// Stores the time, and writes a key that a roll chooses, on any partition. Reconnaissance rolls
/// otherwise, so the call gets there only if all its runs in the order roll the same.
fn gamble(rows: &mut Workspace, clock: &[u8], prizes: &[u8], tags: u64) -> Result<u64, Halt> {
    let now = rows.surroundings.now_ms()? as i64;
    let before = rows.get_number(clock)?.unwrap_or(0);
    rows.set(clock, Some(now.max(before).to_string().into()))?;
    let [tag, prize] = [tags, 1 << 20].map(|bound| rows.surroundings.roll() % bound);
    let key = [format!("{{t{tag}}}").as_bytes(), &join(prizes, prize % 50)].concat();
    rows.set(&key, Some(prize.to_string().into()))?;
    match now >= before {
        true => Ok(prize),
        false => Err(Halt::abort(AbortCode::Rejected, TIME_WENT_BACK)),
    }
}

/// Pays a coin, and wins one time in four. Only a loser walks the trail and spends the fuel.
fn draw(rows: &mut Workspace, wallet: &[u8], steps: u64, fuel: u64) -> Result<u64, Halt> {
    rows.add(wallet, -1)?;
    if rows.surroundings.roll().is_multiple_of(4) {
        return Ok(1);
    }
    walk(rows, 1, steps)?;
    spin(rows, wallet, fuel).map(|_| 0)
}

/// Deletes the first row of a page, changes the last, and reads the page again.
fn take(rows: &mut Workspace, range: KeyRange) -> Result<u64, Halt> {
    let page = rows.page(range)?;
    if let Some(((first, _), (last, _))) = page.first().zip(page.last()) {
        rows.set(last, Some(page.len().to_string().into()))?;
        rows.set(first, None)?;
    }
    let again = rows.page(range)?;
    Ok(page.iter().chain(&again).fold(0, |sum, (key, value)| mix(mix(sum, key), value)))
}

/// Puts a lot at the end of a shelf, under the shelf's next serial number.
fn offer(rows: &mut Workspace, shelf: &[u8], lot: &Blob, seller: &Blob) -> Result<u64, Halt> {
    let serial = rows.add(&[shelf, b"!serial"].concat(), 1)?.unsigned_abs();
    rows.set(&join(&[shelf, b"/"].concat(), 1_000_000 + serial), Some(lot.clone()))?;
    rows.set(lot, Some(seller.clone()))?;
    Ok(serial)
}

/// Buys the lot at the front of a shelf.
fn buy_first(rows: &mut Workspace, shelf: &[u8], buyer: &[u8]) -> Result<u64, Halt> {
    let prefix = [shelf, b"/"].concat();
    let page = rows.page(KeyRange { write: true, ..KeyRange::first(&prefix, 1) })?;
    let (place, lot) = page.first().ok_or_else(|| Halt::abort(AbortCode::Rejected, "sold out"))?;
    let spent = buy(rows, lot, buyer)?;
    rows.set(place, None)?;
    Ok(spent)
}

/// A lot names the wallet that is paid for it.
fn buy(rows: &mut Workspace, lot: &[u8], buyer: &[u8]) -> Result<u64, Halt> {
    let seller = rows.get(lot)?.cloned().ok_or_else(|| Halt::abort(AbortCode::Rejected, "sold"))?;
    rows.set(lot, None)?;
    rows.add(&seller, 1)?;
    Ok(rows.add(buyer, -1)?.unsigned_abs())
}

/// Sets a timer, or without a delay cancels it. The key `alarm` says when it is due.
fn arm(rows: &mut Workspace, alarm: &[u8], delay_ms: Option<u64>) -> Result<u64, Halt> {
    let timer = Timer::new(MODULE.as_bytes(), b"ring", alarm).expect("these are names");
    let due_ms = delay_ms.map(|delay_ms| Ok(rows.surroundings.now_ms()? + delay_ms)).transpose()?;
    rows.set(alarm, due_ms.map(|it| it.to_string().into()))?;
    match due_ms {
        Some(due_ms) => timer.set(due_ms, rows).map(|()| due_ms),
        None => timer.cancel(rows).map(|()| 0),
    }
}

/// What a timer calls. Depending on its time, it aborts at first, or sets itself again.
fn ring(rows: &mut Workspace, alarm: &[u8]) -> Result<u64, Halt> {
    let now_ms = rows.surroundings.now_ms()? as i64;
    let Some(due_ms) = rows.get_number(alarm)?.filter(|&due_ms| due_ms <= now_ms) else {
        return Err(Halt::abort(AbortCode::Rejected, MISFIRED));
    };
    let rings = rows.add(b"{t0}!rings", 1)?;
    rows.set(alarm, None)?;
    match due_ms % 8 {
        0 if now_ms < due_ms + 1500 => Err(Halt::abort(AbortCode::Rejected, "not yet")),
        1 if rings % 2 == 0 => arm(rows, alarm, Some(50)),
        _ => Ok(rings.unsigned_abs()),
    }
}

/// Takes a page of offers and sends a call for each. If there are too few, it leaves an offer of its own.
fn order(
    rows: &mut Workspace,
    page: KeyRange,
    price: &Blob,
    [ledger, wallet]: [&Blob; 2],
    delay_ms: u64,
) -> Result<u64, Halt> {
    let offers = if page.limit == 0 { Vec::new() } else { rows.page(page)? };
    let due_ms = if delay_ms == 0 { 0 } else { rows.surroundings.now_ms()? + delay_ms };
    let mut sum = 0;
    for (key, value) in &offers {
        rows.set(key, None)?;
        sum = mix(mix(sum, key), value);
        post(rows, [ledger, wallet], sum + 1, due_ms)?;
    }
    if offers.len() < page.limit.max(1) {
        let key = [page.prefix, price, b"/", rows.surroundings.position()].concat();
        rows.add(&key, 1 + sum as i64)?;
    }
    match mix(sum, rows.surroundings.position()) % 16 {
        1 => Err(Halt::abort(AbortCode::Rejected, "it sends nothing after all")),
        _ => Ok(sum),
    }
}

/// Sends an amount to a wallet, and counts it in the ledger meanwhile. It may declare too few keys.
fn post(
    rows: &mut Workspace,
    [ledger, wallet]: [&Blob; 2],
    amount: u64,
    due_ms: u64,
) -> Result<(), Halt> {
    rows.add(ledger, amount as i64)?;
    let declared = [(ledger, keys::WRITE), (wallet, keys::DEPOSIT)];
    let declared = declared.iter().take(amount as usize % 5);
    let add = |list: Blob, (key, flags): &(&Blob, u32)| keys::with(&list, key, 0, *flags).unwrap();
    let note = format!("{amount} {due_ms} {ledger} {wallet}");
    let timer = Timer::new(MODULE.as_bytes(), b"settle", note.as_bytes()).expect("these are names");
    timer.send(due_ms, &declared.fold(Blob::default(), add), rows)
}

/// What an order sends. Depending on its amount, it aborts at some times, or sends another.
fn settle(rows: &mut Workspace, note: &Blob) -> Result<u64, Halt> {
    let words = Vec::from_iter(note.split(|&byte| byte == b' ').map(Blob::from));
    let [amount, due_ms, ledger, wallet] = &words[..] else { unreachable!("`post` wrote it") };
    let (amount, now_ms) = (number(amount), rows.surroundings.now_ms()?);
    let left = rows.add(ledger, -(amount as i64))?;
    rows.deposit(wallet, 1)?;
    if left < 0 || now_ms < number(due_ms) {
        return Err(Halt::abort(AbortCode::Rejected, MISFIRED));
    }
    match amount % 16 {
        3 if now_ms % 1500 < 500 => Err(Halt::abort(AbortCode::Rejected, "not now")),
        4 => post(rows, [ledger, wallet], amount + 1, 0).map(|()| 0),
        _ => Ok(left.unsigned_abs()),
    }
}

/// Writes, and then burns fuel, so that a run that passes its allowance has something to undo.
fn spin(rows: &mut Workspace, key: &[u8], fuel: u64) -> Result<u64, Halt> {
    let turns = rows.add(key, 1)?;
    let spent = fuel.min(rows.allowance().fuel() + 1);
    rows.spend_fuel(spent);
    if fuel > rows.allowance().fuel() {
        return Err(Halt::abort(AbortCode::OutOfFuel, "it spun for too long"));
    }
    Ok(turns.unsigned_abs())
}

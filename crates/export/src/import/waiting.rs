//! Finds the cluster's sent calls and timers that would run on top of an import.
//!
//! Such a call finishes what its sender began: the sender takes coins from one wallet, and the call pays them into another.
//! An import that puts the first wallet back has undone the sender, so the call would make coins.
//!
//! The calls that the file has are replaced, and so do no harm. Nor can any, if the cluster has none of the file's rows.
//!
//! An import looks before it changes anything, and again between cancelling the file's timers and loading the first row.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use lockstep_client::{Answer, Client, Range, Read, Request, api::Row};
use lockstep_model::{
    AbortCode, Blob,
    timer::{self, Timer, parcel},
};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Checked,
    load::{decide, is_abort},
};

const ROWS_PER_READ: usize = 1000;
/// A call that is merely under way runs within this time.
const UNDER_WAY: Duration = Duration::from_secs(3);
/// The queues are not read at one moment, so one look can miss a call that sends another.
const EMPTY_LOOKS: usize = 2;

/// Those that the file lacks, if it would replace rows.
#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster has {count} sent calls or timers that the file lacks, such as `{example}`, and the file \
     replaces rows that they may rest on. `lockstep timers` lists them. Cancel those whose senders the \
     import undoes, or they pay twice, and add --keep-calls if the others are to run"
)]
pub struct CallsWait {
    count: usize,
    example: String,
}

/// The calls that a row of the timers holds.
fn calls_in(key: &[u8], value: &[u8]) -> impl Iterator<Item = Timer> {
    let sent = parcel::calls(if parcel::is_key(key) { value } else { &[] });
    sent.map(|it| it.timer).chain(Timer::of_key(key))
}

/// Gives `take` all of a queue's rows, page by page.
pub async fn read_queue<Sent: Future<Output = Answer>>(
    execute: impl Fn(Request) -> Sent,
    queue: u8,
    mut take: impl FnMut(&[Row]),
) -> Result<(), lockstep_client::Error> {
    let (prefix, mut after, mut limit) = (timer::queue_prefix(queue), None, ROWS_PER_READ as u32);
    loop {
        let range = after.iter().fold(Range::new(&*prefix, limit), Range::after);
        let answer = execute(Read::new().range(range).into()).await;
        // A parcel can be far larger than a timer.
        if is_abort(&answer, AbortCode::TooLarge) && limit > 1 {
            limit /= 2;
            continue;
        }
        let rows = answer.committed()?.rows;
        take(&rows);
        match rows.last().filter(|_| rows.len() == limit as usize) {
            Some(last) => after = Some(last.key.clone()),
            None => return Ok(()),
        }
    }
}

/// Which calls keep an import from going on.
#[derive(Clone, Copy, PartialEq)]
pub enum Barring {
    /// Those that do not run within a moment. The file's own timers may still be sending others.
    Lasting,
    /// Any, since one may send the next.
    All,
}

/// Fails with [`CallsWait`] unless they end soon.
pub async fn check(client: &Client, file: &Arc<Checked>, barring: Barring) -> Result<()> {
    let (mut own, mut first, mut empty_looks) = (None, None::<HashSet<u128>>, 0);
    let mut deadline = None;
    while empty_looks < EMPTY_LOOKS {
        let is_barring = |name| {
            own.as_ref().is_none_or(|it: &HashSet<u128>| !it.contains(&name))
                && first.as_ref().is_none_or(|it| it.contains(&name))
        };
        let (names, Some(example)) = waiting(client, is_barring).await? else {
            empty_looks += 1;
            continue;
        };
        empty_looks = 0;
        if own.is_none() {
            own = Some(own_calls(file).await?);
            continue;
        } else if deadline.is_none() && !replaces_rows(client, file).await? {
            break;
        } else if Instant::now() > *deadline.get_or_insert(Instant::now() + UNDER_WAY) {
            let example = format!("{} {}", Blob::from(&example.title()[..]), example.argument);
            return Err(CallsWait { count: names.len(), example }.into());
        }
        first = Some(names).filter(|_| barring == Barring::Lasting);
        sleep(UNDER_WAY / 10).await;
    }
    Ok(())
}

async fn own_calls(file: &Arc<Checked>) -> Result<HashSet<u128>> {
    let (file, mut names) = (file.clone(), HashSet::new());
    let collect = move || {
        if file.has_timers {
            file.reread(&mut |key, value| {
                names.extend(calls_in(key, value).map(|it| name_of(&it)));
                Ok(())
            })?;
        }
        Ok(names)
    };
    spawn_blocking(collect).await?
}

/// The same for a sent call, whether it is still in its parcel or has become a timer.
fn name_of(timer: &Timer) -> u128 {
    xxh3_128(&timer.key())
}

/// The names of the cluster's calls that are wanted, and one of those calls.
async fn waiting(
    client: &Client,
    is_wanted: impl Fn(u128) -> bool,
) -> Result<(HashSet<u128>, Option<Timer>)> {
    let found = std::sync::Mutex::new((HashSet::new(), None));
    let take = |rows: &[Row]| {
        let (names, example) = &mut *found.lock().unwrap();
        let calls = rows.iter().flat_map(|it| calls_in(&it.key, &it.value));
        for timer in calls.filter(|it| is_wanted(name_of(it))) {
            names.insert(name_of(&timer));
            *example = Some(timer);
        }
    };
    let read = |queue| read_queue(|it| decide(client, it), queue, take);
    try_join_all((0..timer::QUEUES).map(read)).await?;
    Ok(found.into_inner().unwrap())
}

async fn replaces_rows(client: &Client, file: &Arc<Checked>) -> Result<bool> {
    let ((sender, mut receiver), file) = (mpsc::channel(ROWS_PER_READ), file.clone());
    let reader = spawn_blocking(move || {
        file.reread(&mut |key, _| match key.is_empty() || timer::is_reserved(key) {
            true => Ok(()),
            false => Ok(sender.blocking_send(Vec::from(key))?),
        })
    });
    let mut keys = Vec::new();
    while receiver.recv_many(&mut keys, ROWS_PER_READ).await > 0 {
        let answer = decide(client, keys.drain(..).fold(Read::new(), Read::key).into()).await;
        if is_abort(&answer, AbortCode::TooLarge) || !answer.committed()?.rows.is_empty() {
            return Ok(true);
        }
    }
    reader.await?.map(|()| false)
}

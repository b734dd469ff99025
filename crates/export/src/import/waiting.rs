//! Finds the cluster's sent calls and timers that would run on top of an import.
//!
//! Such a call finishes what its sender began: the sender takes coins from one wallet, and the call pays them into another.
//! An import that puts the first wallet back has undone the sender, so the call would make coins.
//!
//! The calls that the file has are replaced, and so do no harm. Nor can any, if the cluster has none of the file's rows.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use lockstep_client::{Answer, Client, Range, Read, Request, api::Row};
use lockstep_model::{
    AbortCode, Blob,
    timer::{self, Timer, parcel},
};
use tokio::{sync::mpsc, task::spawn_blocking, time::sleep};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Checked,
    load::{decide, is_abort},
};

const ROWS_PER_READ: usize = 1000;
/// A call that is merely under way runs within this time.
const UNDER_WAY: Duration = Duration::from_secs(2);

/// Those that the file lacks, if it would replace rows.
#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster has {count} sent calls or timers that the file lacks, such as `{example}`, and the file \
     replaces rows that they may rest on"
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

/// Fails with [`CallsWait`] if there are any.
pub async fn check(client: &Client, file: &Arc<Checked>) -> Result<()> {
    let (mut foreign, _) = waiting(client, |_| true).await?;
    if !foreign.is_empty() && file.has_timers {
        let file = file.clone();
        let strike_own = move || {
            file.reread(&mut |key, value| {
                calls_in(key, value).for_each(|timer| _ = foreign.remove(&name_of(&timer)));
                Ok(())
            })?;
            anyhow::Ok(foreign)
        };
        foreign = spawn_blocking(strike_own).await??;
    }
    if foreign.is_empty() || !replaces_rows(client, file).await? {
        return Ok(());
    }
    sleep(UNDER_WAY).await;
    let (lasting, example) = waiting(client, |name| foreign.contains(&name)).await?;
    example.map_or(Ok(()), |it| {
        let example = format!("{} {}", Blob::from(&it.title()[..]), it.argument);
        Err(CallsWait { count: lasting.len(), example }.into())
    })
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

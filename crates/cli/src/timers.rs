//! `lockstep timers`: lists the timers that procedures have set and the calls that they have sent, by reading their rows.

use std::{ffi::OsString, os::unix::ffi::OsStrExt};

use chrono::{DateTime, SecondsFormat, Utc};
use futures::future::join_all;
use lockstep_client::{Answer, Client, Error, Update, api::Row};
use lockstep_export::import::read_queue;
use lockstep_frontend::data_json;
use lockstep_model::timer::{self, Setting, Timer, parcel};
use serde_json::json;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{legible, note, say, table},
    pasting::word,
    transact::report,
};

const OVERDUE_MS: u64 = 20_000;

/// List the timers that procedures have set and the calls that they have sent, the earliest first
#[derive(clap::Args)]
#[command(after_help = "\
A timer that fails is tried again after a second, and then twice as late each time, up to ten minutes.
A sent call has @ and its sender's position in its name. If you cancel one, what it carries is lost.
While a partition is down, the timers of the others are listed, and it exits 8.

Examples:
  lockstep timers --failing
  lockstep timers --cancel auctions.close lot9")]
pub struct Args {
    /// List only those whose last attempt failed, or that are over 20 s late by this machine's clock
    #[arg(long)]
    failing: bool,
    /// List at most this many. All are counted
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: usize,
    /// Cancel one timer, which takes an admin's token. Exits 3 if there is no such timer
    #[arg(long, num_args = 2, value_names = ["MODULE.PROCEDURE", "ARG"], action = clap::ArgAction::Set)]
    #[arg(conflicts_with_all = ["failing", "limit"], allow_hyphen_values = true)]
    cancel: Vec<OsString>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    if let [name, argument] = &args.cancel[..] {
        let timer = Timer::named(name.as_bytes(), argument.as_bytes())?;
        return Ok(report(&cancel(&client, &timer).await?, &args.connection));
    }
    let (mut queues, mut unread) = (Vec::new(), Vec::new());
    for listed in join_all((0..timer::QUEUES).map(|it| list_queue(&client, it, &args))).await {
        match listed {
            Ok(queue) => queues.push(queue),
            Err(error) => unread.push(error),
        }
    }
    if queues.is_empty() {
        return Err(unread.swap_remove(0).into());
    } else if let Some(why) = unread.first() {
        note(format_args!("{} of {} queues are left out: {why}", unread.len(), timer::QUEUES));
    }
    let exit = if unread.is_empty() { Exit::Done } else { Exit::Incomplete };
    let count: usize = queues.iter().map(|(count, _)| count).sum();
    let mut timers = Vec::from_iter(queues.into_iter().flat_map(|(_, timers)| timers));
    keep_earliest(&mut timers, args.limit);

    let name = |timer: &Timer| legible(&timer.title());
    if args.connection.json {
        let timers = timers.iter().map(|(timer, Setting { due_ms, failures, reason })| {
            json!({
                "procedure": name(timer),
                "argument": data_json(&timer.argument),
                "due_ms": due_ms,
                "failures": failures,
                "reason": reason,
            })
        });
        say(json!({"count": count, "timers": Vec::from_iter(timers)}));
        return Ok(exit);
    }
    let lines = timers.iter().map(|(timer, Setting { due_ms, failures, reason })| {
        let due = (*due_ms).try_into().ok().and_then(DateTime::from_timestamp_millis);
        let due = match due {
            _ if *due_ms == 0 && !timer.serial.is_empty() => "at once".into(),
            Some(due) => due.to_rfc3339_opts(SecondsFormat::Secs, true),
            None => "never".into(),
        };
        let (argument, reason) = (word(&timer.argument), legible(reason.as_bytes()));
        format!("{due}\t{}\t{argument}\t{failures}\t{reason}", name(timer))
    });
    if !timers.is_empty() {
        table(["DUE\tPROCEDURE\tARGUMENT\tFAILURES\tREASON".into()].into_iter().chain(lines));
    }
    note(format_args!("{}timers: {count}", if args.failing { "failing " } else { "" }));
    Ok(exit)
}

/// A sent call starts in a parcel, whose key its name does not tell. It may move from there to a row of its own, and never back.
async fn cancel(client: &Client, timer: &Timer) -> Result<Answer, Error> {
    let key = timer.key();
    let delete_row = || client.execute(Update::new().exists(&*key).delete(&*key));
    let is_absent =
        |it: &Answer| matches!(it, Answer::Aborted(_, why) if why.code == "check_failed");
    loop {
        let answer = delete_row().await;
        if timer.serial.is_empty() || matches!(answer, Answer::Committed(_) | Answer::Unknown(_)) {
            return Ok(answer);
        }
        let found =
            join_all((0..timer::QUEUES).map(|it| take_from_parcel(client, it, timer))).await;
        let Some(update) = found.iter().flatten().flatten().next().cloned() else {
            let answer = delete_row().await;
            return match found.into_iter().find_map(Result::err) {
                Some(unread) if is_absent(&answer) => Err(unread),
                _ => Ok(answer),
            };
        };
        let answer = client.execute(update).await;
        if !is_absent(&answer) {
            return Ok(answer);
        }
    }
}

/// The update that takes a call out, if a parcel of this queue has it.
async fn take_from_parcel(
    client: &Client,
    queue: u8,
    timer: &Timer,
) -> Result<Option<Update>, Error> {
    let mut update = None;
    read_queue(
        |it| client.execute(it),
        queue,
        |rows| {
            for Row { key, value } in rows.iter().filter(|it| parcel::is_key(&it.key)) {
                if let Some((_, others)) = parcel::without(value, timer) {
                    let checked = Update::new().equals(key, value);
                    update = Some(if others.is_empty() {
                        checked.delete(key)
                    } else {
                        checked.put(key, others)
                    });
                }
            }
        },
    )
    .await?;
    Ok(update)
}

/// How many of a queue's timers are wanted, and the earliest of those.
async fn list_queue(
    client: &Client,
    queue: u8,
    args: &Args,
) -> Result<(usize, Vec<(Timer, Setting)>), Error> {
    let (mut count, mut timers) = (0, Vec::new());
    read_queue(
        |it| client.execute(it),
        queue,
        |rows| {
            let set =
                rows.iter().filter_map(|it| Some((Timer::of_key(&it.key)?, setting_of(&it.value))));
            let parcels = rows.iter().filter(|it| parcel::is_key(&it.key));
            let sent = parcels.flat_map(|it| parcel::calls(&it.value));
            let sent =
                sent.map(|it| (it.timer, Setting { due_ms: it.due_ms, ..Setting::default() }));
            let wanted =
                set.chain(sent).filter(|(_, setting)| !setting.reason.is_empty() || !args.failing);
            timers.extend(wanted.inspect(|_| count += 1));
            keep_earliest(&mut timers, args.limit);
        },
    )
    .await?;
    Ok((count, timers))
}

/// A timer that never gets its turn has no failure on record.
fn setting_of(value: &[u8]) -> Setting {
    let mut setting = Setting::of_value(value);
    let late_ms = (Utc::now().timestamp_millis() as u64).saturating_sub(setting.due_ms);
    if setting.failures == 0 && late_ms > OVERDUE_MS {
        setting.reason =
            "overdue: it waits behind other timers, or for an outage or an import to end".into();
    }
    setting
}

fn keep_earliest(timers: &mut Vec<(Timer, Setting)>, limit: usize) {
    timers.sort_by_key(|(_, setting)| setting.due_ms);
    timers.truncate(limit);
}

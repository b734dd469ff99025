//! `lockstep watch`: follows the rows under prefixes.

use std::{
    ffi::OsString,
    io::{ErrorKind, Write, stdout},
};

use anyhow::Context;
use lockstep_client::{Answer, Error, api::WatchUpdate};
use tokio::task::spawn_blocking;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{legible, note},
};

/// Print the rows under a prefix, and then their changes as they commit
#[derive(clap::Args)]
#[command(after_help = "\
It waits out failures, and then prints all the rows again. With --json it prints one update a line.

Examples:
  lockstep watch '{alice}/'
  lockstep watch --json '{alice}/coins' '{bob}/coins'")]
pub struct Args {
    /// Each must contain a whole {tag}
    #[arg(required = true)]
    prefix: Vec<OsString>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { prefix, connection }: Args) -> anyhow::Result<Exit> {
    let prefixes = Vec::from_iter(prefix.into_iter().map(OsString::into_encoded_bytes));
    let client = connection.open().await?;
    let watches = client.watches();
    prefixes.iter().zip(0..).for_each(|(prefix, id)| watches.add(id, prefix));
    loop {
        let (mut text, mut ended) = (Vec::new(), None);
        for update in watches.next().await {
            let prefix = &prefixes[update.ids[0] as usize];
            if update.ended.is_some() {
                ended = update.ended;
                break;
            } else if connection.json {
                lockstep_frontend::watch_json::write_update(&mut text, prefix, &update);
                text.push(b'\n');
            } else if update.stale {
                note(format_args!("waiting: {} has lost its replica", legible(prefix)));
            } else {
                text.extend_from_slice(describe(prefix, &update).as_bytes());
            }
        }
        // The client must go on running while the reader of a pipe does not.
        match spawn_blocking(move || stdout().write_all(&text)).await? {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(Exit::Done),
            printed => printed.context("cannot write to standard output")?,
        }
        if let Some(reason) = ended {
            return Err(Error::NotCommitted(Answer::Refused(reason).into()).into());
        }
    }
}

fn describe(
    prefix: &[u8],
    WatchUpdate { epoch, fresh, rows, deleted, .. }: &WatchUpdate,
) -> String {
    let kind = if *fresh { "all rows" } else { "changes" };
    let mut text = format!("epoch {epoch}: {kind} of {}\n", legible(prefix));
    text.extend(rows.iter().map(|it| format!("  {} = {}\n", legible(&it.key), legible(&it.value))));
    text.extend(deleted.iter().map(|key| format!("  {} deleted\n", legible(key))));
    text
}

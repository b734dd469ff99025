//! `lockstep changes`: follows the change feed.

use std::{
    ffi::OsString,
    io::{self, ErrorKind, Write, stdout},
};

use anyhow::Context;
use lockstep_client::{
    Feed, FeedError, Request,
    api::{FeedFilter, FeedPage, FeedTransaction, FeedWrite},
};
use lockstep_model::{Epoch, Position};
use tokio::{
    sync::mpsc::{self, Receiver, Sender},
    task::spawn_blocking,
};

use crate::{
    connect::Connection,
    exit::Exit,
    output::{legible, note},
    pasting::id_word,
};

/// Print each committed transaction, in order, with the rows that it changed
#[derive(clap::Args)]
#[command(after_help = "\
It switches recording on if need be, and that stays on for an hour after the last reader. With --json it
prints one transaction a line. To resume just after a line, give its `cursor` to --from. It waits out
failures, and exits 1 if the changes that it needs are gone. In a secure cluster, the token needs the
role feed or admin.

Examples:
  lockstep changes --prefix '{alice}/'
  lockstep changes --json --procedure marketplace.trade --from 5120.0 --to now")]
pub struct Args {
    /// Begin with this position, EPOCH.INDEX, or at a cursor [default: now]
    #[arg(long, value_name = "POSITION", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    from: Option<String>,
    /// Stop before this position, or `now` [default: never]
    #[arg(long, value_name = "POSITION", requires = "from")]
    to: Option<String>,
    /// Only transactions that wrote a key which begins with this. It can be repeated
    #[arg(long)]
    prefix: Vec<OsString>,
    /// Only calls of MODULE.PROCEDURE or MODULE.*. It can be repeated
    #[arg(long)]
    procedure: Vec<String>,
    /// Only one share of the transactions. Three readers take 0/3, 1/3 and 2/3
    #[arg(long, value_name = "I/N", value_parser = share)]
    share: Option<(u32, u32)>,
    #[command(flatten)]
    connection: Connection,
}

fn share(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
    numbers.filter(|(share, shares)| share < shares).ok_or("write it as in 0/3, 1/3 or 2/3")
}

pub async fn run(
    Args { from, to, prefix, procedure, share, connection }: Args,
) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    let end = match to.as_deref() {
        None => Position::MAX,
        Some("now") => client.execute(Request::list_modules()).await.committed()?.position,
        Some(position) => position.parse().context("--to")?,
    };
    let prefixes = prefix.into_iter().map(|it| it.into_encoded_bytes().into()).collect();
    let (share, shares) = share.unwrap_or_default();
    let must_announce = from.is_none();
    let filter = FeedFilter { prefixes, procedures: procedure, share, shares };
    let feed = client.feed(from.unwrap_or_default(), filter);
    // One page is printed while the next is fetched.
    let (fetched, pages) = mpsc::channel(1);
    let printer = spawn_blocking(move || print(pages, end, connection.json));
    let followed = follow(feed, end, must_announce, fetched).await;
    match printer.await? {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        printed => printed.context("cannot write to standard output")?,
    }
    Ok(followed.map(|()| Exit::Done)?)
}

async fn follow(
    mut feed: Feed,
    end: Position,
    mut must_announce: bool,
    pages: Sender<FeedPage>,
) -> Result<(), FeedError> {
    let mut is_waiting = false;
    loop {
        let page = match feed.next().await {
            Err(FeedError::Unavailable(why)) => {
                if !std::mem::replace(&mut is_waiting, true) {
                    note(format_args!("waiting: {why}"));
                }
                continue;
            }
            page => page?,
        };
        if std::mem::take(&mut must_announce) | std::mem::take(&mut is_waiting) {
            note(format_args!("following at {}", page.cursor));
        }
        let is_last = page.cursor.split('@').next().and_then(|it| it.parse().ok()) >= Some(end);
        if pages.send(page).await.is_err() || is_last {
            return Ok(());
        }
    }
}

fn print(mut pages: Receiver<FeedPage>, end: Position, json: bool) -> io::Result<()> {
    let mut text = Vec::new();
    while let Some(page) = pages.blocking_recv() {
        text.clear();
        for transaction in page.transactions.iter().take_while(|it| position_of(it) < end) {
            if json {
                lockstep_frontend::write_transaction_json(&mut text, transaction, &page.cursor);
            } else {
                text.extend_from_slice(describe(transaction).as_bytes());
            }
            text.push(b'\n');
        }
        stdout().write_all(&text)?;
    }
    Ok(())
}

fn position_of(transaction: &FeedTransaction) -> Position {
    let position = transaction.position.unwrap_or_default();
    Position { epoch: Epoch(position.epoch), index: position.index }
}

fn describe(transaction: &FeedTransaction) -> String {
    let FeedTransaction { id, procedure, args, writes, .. } = transaction;
    let name = if procedure.is_empty() { "update" } else { procedure };
    let mut text = format!("{}  {name}", position_of(transaction));
    text.extend(args.iter().map(|arg| format!(" {}", legible(arg))));
    text.extend((!id.is_empty()).then(|| format!("  (id {})", id_word(id))));
    text.extend(writes.iter().map(|write| format!("\n  {}", describe_write(write))));
    text
}

pub fn describe_write(FeedWrite { key, before, after, deposit }: &FeedWrite) -> String {
    let [before, after] =
        [before, after].map(|it| it.as_deref().map_or("(absent)".into(), legible));
    match deposit {
        Some(amount) => format!("{}: deposit of {amount}", legible(key)),
        None => format!("{}: {before} -> {after}", legible(key)),
    }
}

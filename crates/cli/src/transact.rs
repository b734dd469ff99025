//! The commands that run one transaction: `deploy`, `call`, `get`, `put` and `delete`.
//!
//! What the transaction gave back goes to standard output, so that it can be piped, and what became
//! of it to standard error and the exit code.

use std::{
    ffi::OsString,
    fs,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Context;
use lockstep_client::{self as client, Answer, Client, Range, Read, Request, Update};

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    modules,
    output::{legible, note, say, say_bytes, table},
    pasting::{id_argument, quoted, read_id},
};

/// A copy runs if it reaches a sequencer within this time of its `sent_after_ms`.
const COPY_LIFETIME_MS: u64 = 10_000;
/// A replica's description has no time, so a dated id must wait for a sequencer's status.
const DATE_TIMEOUT: Duration = Duration::from_millis(250);

/// Deploy a WebAssembly module, as the next version of its name
#[derive(clap::Args)]
#[command(
    allow_missing_positional = true,
    after_help = "\
Deploying the current code again changes nothing.

Examples:
  lockstep deploy examples/marketplace/marketplace.wasm
  lockstep deploy shop build/release.wasm"
)]
pub struct Deploy {
    /// The module's name [default: the file's name without .wasm]
    name: Option<String>,
    /// The module
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl Deploy {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let file = &self.file;
        let code = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let name = self.name.as_deref().unwrap_or(&stem);
        modules::report_change(
            self.connection.open().await?.deploy(name, code).await,
            &self.connection,
        )
    }
}

/// Run a deployed procedure
#[derive(clap::Args)]
#[command(after_help = "\
If no key is declared, the server finds them by reconnaissance. Declaring them saves that step.

Examples:
  lockstep call marketplace.create_player alice 100 sword sharp
  lockstep call marketplace.transfer alice bob 30 --id pay-17 \\
      --write '{alice}/coins' --write '{bob}/coins'")]
pub struct Call {
    #[arg(value_name = "MODULE.PROCEDURE")]
    procedure: String,
    #[arg(value_name = "ARG", allow_negative_numbers = true)]
    args: Vec<OsString>,
    /// A key that it may read
    #[arg(long, value_name = "KEY")]
    read: Vec<OsString>,
    /// A key that it may read and write
    #[arg(long, value_name = "KEY")]
    write: Vec<OsString>,
    /// A prefix that it may read, containing a whole {tag}
    #[arg(long, value_name = "PREFIX")]
    read_prefix: Vec<OsString>,
    /// A prefix that it may read and write, containing a whole {tag}
    #[arg(long, value_name = "PREFIX")]
    write_prefix: Vec<OsString>,
    /// A key that it only deposits into, without reading it
    #[arg(long, value_name = "KEY")]
    deposit: Vec<OsString>,
    /// A page that it may read, as in '{"prefix": "{board}/", "limit": 20, "reverse": true}'
    #[arg(long, value_name = "JSON", value_parser = lockstep_frontend::parse_range)]
    range: Vec<client::api::Range>,
    /// Find the keys that are not declared by reconnaissance
    #[arg(long)]
    discover: bool,
    #[command(flatten)]
    once: Once,
}

impl Call {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let mut call = client::Call::new(&self.procedure);
        call = bytes(&self.args).fold(call, client::Call::arg);
        call = bytes(&self.write).fold(call, client::Call::write);
        call = bytes(&self.write_prefix).fold(call, client::Call::write_prefix);
        call = bytes(&self.read).fold(call, client::Call::read);
        call = bytes(&self.read_prefix).fold(call, client::Call::read_prefix);
        call = bytes(&self.deposit).fold(call, client::Call::deposit);
        call = self.range.iter().cloned().map(Range).fold(call, client::Call::range);
        self.once.run(if self.discover { call.discover() } else { call }).await
    }
}

/// Read keys and prefixes, all at one point in the order
#[derive(clap::Args)]
#[command(after_help = "\
One key prints its bare value, and anything more a table. Exits 7 if a named key does not exist.

Examples:
  lockstep get '{alice}/coins'
  lockstep get '{bob}/coins' --prefix '{alice}/'
  lockstep get --prefix '{board}/' --limit 20 --reverse --max-age 1s")]
pub struct Get {
    #[arg(value_name = "KEY", required_unless_present = "prefix")]
    keys: Vec<OsString>,
    /// Also read every key that begins with this, which must contain a whole {tag}
    #[arg(long)]
    prefix: Vec<OsString>,
    /// Read only the first N rows of each prefix, however many it has
    #[arg(long, value_name = "N", requires = "prefix")]
    limit: Option<u32>,
    /// Begin just past this key. Give the last key of one page to get the next
    #[arg(long, value_name = "KEY", requires = "limit")]
    after: Option<OsString>,
    /// Go from the greatest key down
    #[arg(long, requires = "limit")]
    reverse: bool,
    /// Accept rows that are this old, as in 500ms or 1s. Such a read takes no locks
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    max_age: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

impl Get {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let read = bytes(&self.keys).fold(Read::new(), Read::key);
        let read = bytes(&self.prefix).fold(read, |read, prefix| {
            let Some(limit) = self.limit else { return read.prefix(prefix) };
            let range = Range::new(prefix, limit)
                .after(self.after.as_deref().unwrap_or_default().as_bytes());
            read.range(if self.reverse { range.reverse() } else { range })
        });
        let read = self.max_age.into_iter().fold(read, Read::max_age);
        let answer = self.connection.open().await?.execute(read).await;
        let Answer::Committed(client::Committed { rows, .. }) = &answer else {
            return Ok(report(&answer, &self.connection));
        };
        if self.connection.json {
            report(&answer, &self.connection);
        } else if self.keys.len() == 1 && self.prefix.is_empty() {
            rows.iter().for_each(|row| say_bytes(&row.value));
        } else {
            table(rows.iter().map(|row| format!("{}\t{}", legible(&row.key), legible(&row.value))));
        }
        let mut exit = Exit::Done;
        for key in bytes(&self.keys).filter(|key| !rows.iter().any(|row| row.key == key)) {
            note(format_args!("{} does not exist", legible(key)));
            exit = Exit::NotFound;
        }
        Ok(exit)
    }
}

/// Set a key
#[derive(clap::Args)]
#[command(after_help = "\
Keys with the same {tag} share a partition.

Examples:
  lockstep put '{alice}/coins' 100
  lockstep put '{alice}/portrait' --file alice.png")]
pub struct Put {
    key: OsString,
    #[arg(required_unless_present = "file", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Take the value from a file
    #[arg(long, conflicts_with = "value")]
    file: Option<PathBuf>,
    #[command(flatten)]
    once: Once,
}

impl Put {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let value = match &self.file {
            Some(file) => {
                fs::read(file).with_context(|| format!("cannot read {}", file.display()))?
            }
            None => self.value.unwrap_or_default().into_encoded_bytes(),
        };
        self.once.run(Update::new().put(self.key.as_bytes(), value)).await
    }
}

/// Delete keys, all or none, or every row under a prefix
#[derive(clap::Args)]
#[command(after_help = "\
A prefix is deleted a page at a time, so it can be of any size. If that is cut short, run it again.

Examples:
  lockstep delete '{alice}/coins' '{bob}/coins'
  lockstep delete --prefix '{alice}'")]
pub struct Delete {
    #[arg(value_name = "KEY", required_unless_present = "prefix")]
    keys: Vec<OsString>,
    /// Delete every key that begins with this, which must contain a whole {tag}
    #[arg(long, conflicts_with_all = ["keys", "id", "first_sent_ms", "saved_only"])]
    prefix: Option<OsString>,
    #[command(flatten)]
    once: Once,
}

impl Delete {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let Some(prefix) = &self.prefix else {
            return self.once.run(bytes(&self.keys).fold(Update::new(), Update::delete)).await;
        };
        let Once { connection, timeout, .. } = self.once;
        let client =
            connection.open().await?.fork(client::Options { timeout, ..Default::default() });
        match client.delete_prefix(prefix.as_bytes()).await {
            Ok(rows) if connection.json => {
                say(serde_json::json!({"status": "committed", "deleted": rows}))
            }
            Ok(rows) => note(format_args!("deleted {rows} rows")),
            Err(client::Error::NotCommitted(answer)) => {
                let exit = report(&answer, &connection);
                if answer.reason().is_none_or(|why| why.retryable) {
                    note("some of the rows may be gone: repeat the command to delete the rest");
                }
                return Ok(exit);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(Exit::Done)
    }
}

/// The flags of a transaction that may write.
#[derive(clap::Args)]
struct Once {
    /// Take effect at most once under this id, however late it is repeated. An id of your own leaves a
    /// receipt on disk for ever [default: a fresh, dated one]
    #[arg(long)]
    id: Option<OsString>,
    /// The log time of the first attempt. Over `request_ttl_s` later, a repeat no longer runs
    #[arg(long, value_name = "LOG_TIME", requires = "id")]
    first_sent_ms: Option<u64>,
    /// Return as soon as it is saved, without waiting for its outcome. No effect with --id
    #[arg(long)]
    saved_only: bool,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

impl Once {
    async fn run(&self, request: impl Into<Request>) -> anyhow::Result<Exit> {
        let mut request = request.into().timeout(self.timeout);
        if let Some(id) = &self.id {
            // It would count as none, as when a script's variable is unset.
            anyhow::ensure!(!id.is_empty(), "--id is empty: give an id, or leave the flag out");
            request = request.id(read_id(id));
        }
        if self.saved_only {
            request = request.saved_only();
        }
        let client = self.connection.open().await?;
        if let Some(first_sent_ms) = self.first_sent_ms {
            let window_ms = 1000 * u64::from(client.cluster().request_ttl_s);
            let no_time = || client::Error::Unreachable("no sequencer tells the log's time".into());
            let now_ms = log_time_ms(&client, self.timeout).await.ok_or_else(no_time)?;
            let latest_ms =
                first_sent_ms.saturating_add(window_ms).saturating_sub(COPY_LIFETIME_MS);
            request = request.sent_after_ms(now_ms.min(latest_ms));
        } else if self.id.is_none() {
            log_time_ms(&client, DATE_TIMEOUT).await;
        }
        let (request, answer) = client.identify_and_execute(request).await;
        let unsettled =
            request.get_id().filter(|_| matches!(answer, Answer::Unknown(_) | Answer::Saved(_)));
        let exit = match unsettled {
            Some(id) if self.connection.json => {
                let mut json = lockstep_frontend::answer_json(&answer.clone().into());
                json["id"] = id_argument(id).into();
                say(json);
                Exit::of(&answer)
            }
            _ => report(&answer, &self.connection),
        };
        if let Some(id) = unsettled {
            match answer.reason() {
                Some(why) if !why.retryable => note("read its keys to see whether it took effect"),
                _ => note(format_args!(
                    "to learn its outcome, repeat it with --id {}",
                    quoted(id_argument(id).as_bytes())
                )),
            }
        } else if self.id.is_some() && matches!(&answer, Answer::Refused(why) if why.retryable) {
            note("an earlier attempt with this id may still take effect: repeat it to find out");
        }
        Ok(if self.saved_only && matches!(answer, Answer::Saved(_)) { Exit::Done } else { exit })
    }
}

async fn log_time_ms(client: &Client, timeout: Duration) -> Option<u64> {
    let began = Instant::now();
    while client.log_time_ms().is_none() && began.elapsed() < timeout {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    client.log_time_ms()
}

pub fn report(answer: &Answer, connection: &Connection) -> Exit {
    if connection.json {
        say(lockstep_frontend::answer_json(&answer.clone().into()));
        return Exit::of(answer);
    }
    if let Answer::Committed(committed) = answer
        && !committed.result.is_empty()
    {
        say_bytes(&committed.result);
    }
    note(answer);
    Exit::of(answer)
}

fn bytes(args: &[OsString]) -> impl Iterator<Item = &[u8]> {
    args.iter().map(|arg| arg.as_bytes())
}

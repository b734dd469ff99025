//! `lockstep import`: loads a file of rows.

use std::{
    fs::File,
    io::{self, stdin},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::Context;
use indicatif::HumanCount;
use lockstep_export::import::{self, Checked, Run};
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::{
    connect::Connection,
    exit::{Exit, PartlyDone},
    export::and_receipts,
    output::{note, say, with_progress},
};

/// Load rows from an export, or from a CSV of keys and values
#[derive(clap::Args)]
#[command(after_help = "\
Every line is checked before anything is loaded. Each row replaces any with its key, and other rows
stay. An export's receipts come first, and replace none. It is not one transaction. If it is
interrupted, run it again without --restart: it goes on where it stopped, and leaves alone the rows that
it has loaded. Once it has finished, running it again changes nothing.
In a secure cluster, it needs an admin's token.

Examples:
  lockstep import rows.jsonl
  lockstep import wallets.csv
  zstd -dc rows.jsonl.zst | lockstep import -")]
pub struct Args {
    /// The file, or - for standard input
    file: PathBuf,
    /// [default: csv if the name ends in .csv or .tsv, and otherwise jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// The first line of this CSV is a row, even if it looks like a header
    #[arg(long)]
    no_header: bool,
    /// Load every row, even those that an import of this file has loaded before. That overwrites later writes
    #[arg(long)]
    restart: bool,
    /// Replace rows although the cluster has sent calls or timers that the file lacks. Those still run
    #[arg(long)]
    keep_calls: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Jsonl,
    Csv,
}

pub async fn run(
    Args { file: path, format, no_header, restart, keep_calls, connection }: Args,
) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    crate::previous::defer_for(&client).await?;
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    let by_name =
        if extension == "csv" || extension == "tsv" { Format::Csv } else { Format::Jsonl };
    let format = match format.unwrap_or(by_name) {
        Format::Jsonl => import::Format::JsonLines(lockstep_frontend::parse_row_json),
        Format::Csv if no_header => import::Format::CsvWithoutHeader,
        Format::Csv => import::Format::Csv,
    };
    let failed = format!("nothing was loaded from {}", path.display());
    let counted = Arc::new(AtomicU64::new(0));
    let counter = counted.clone();
    let checking = spawn_blocking(move || Checked::new(open(&path)?, format, &counter));
    let status = || format!("checking: {} rows", HumanCount(counted.load(Relaxed)));
    let file = with_progress(status, checking).await?.context(failed.clone())?;
    if file.remarks.repeated_headers > 0 {
        note(format_args!(
            "{} lines repeat the header, and are no rows",
            file.remarks.repeated_headers
        ));
    }
    if file.remarks.lacks_header && !no_header {
        note("there is no header `key,value`, so the first line counts as a row");
    }

    let (rows, receipts) = (file.rows, file.receipts);
    let run = Run::open(client, file, restart, keep_calls).await.context(failed)?;
    if run.was_finished() {
        note(
            "these rows have been imported before, so nothing is changed: add --restart to load them again",
        );
    } else if run.is_resumed {
        note("going on with an unfinished import of these rows");
    }
    let status = || {
        let (done, all, kind) = match run.receipts_done.load(Relaxed) {
            done if done < receipts => (done, receipts, "receipts"),
            _ => (run.rows_done.load(Relaxed), rows, "rows"),
        };
        format!("loading: {} of {} {kind}", HumanCount(done), HumanCount(all))
    };
    let loaded = with_progress(status, run.load()).await;
    loaded.context(PartlyDone(if restart {
        "the import is incomplete, and running it again without --restart will finish it"
    } else {
        "the import is incomplete, and running it again will finish it"
    }))?;
    let skipped = run.rows_skipped.load(Relaxed);
    let (taken, and_receipts) = (run.receipts_taken.load(Relaxed), and_receipts(receipts));
    if taken > 0 {
        note(format_args!(
            "other requests have used {taken} of the receipts' ids here, so repeats of those get `id_reused`"
        ));
    }
    if connection.json {
        let mut summary = json!({"rows": rows, "loaded_earlier": skipped});
        if receipts > 0 {
            (summary["receipts"], summary["ids_taken"]) = (receipts.into(), taken.into());
        }
        say(summary);
    } else if run.was_finished() {
        say(format_args!("loaded nothing: all {} rows were imported earlier", HumanCount(rows)));
    } else if run.is_resumed {
        say(format_args!(
            "imported {} rows, {} of them earlier{and_receipts}",
            HumanCount(rows),
            HumanCount(skipped)
        ));
    } else {
        say(format_args!("imported {} rows{and_receipts}", HumanCount(rows)));
    }
    Ok(Exit::Done)
}

/// The file is read twice, so what comes from a pipe is copied first.
fn open(path: &Path) -> anyhow::Result<File> {
    let mut source: Box<dyn io::Read> = if path == "-" {
        Box::new(stdin())
    } else {
        let file = File::open(path)?;
        if file.metadata()?.is_file() {
            return Ok(file);
        }
        Box::new(file)
    };
    let mut copy = tempfile::tempfile().context("cannot make a file in TMPDIR")?;
    io::copy(&mut source, &mut copy).context("cannot copy it to TMPDIR")?;
    Ok(copy)
}

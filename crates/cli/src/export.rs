//! `lockstep export`: prints the rows at one epoch.

use std::{
    ffi::OsString,
    fs::File,
    io::stdout,
    os::fd::AsFd,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
};

use anyhow::Context;
use indicatif::{DecimalBytes, HumanCount};
use lockstep_export::export::{Export, Exported, Progress};
use serde_json::json;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, sync_stdout, with_progress},
};

/// Print every row at one epoch, while transactions go on
#[derive(clap::Args)]
#[command(after_help = "\
Each line is {\"key\": ..., \"value\": ...}, with {\"base64\": ...} for bytes that are not text. A line with
an empty key is no row: it holds a timer, or the receipt of a chosen id, for `lockstep import`. The lines
are not sorted. Progress and the summary go to standard error, with --json too. Unless it exits 0, the
output is incomplete. In a secure cluster, the token needs the role backup or admin.

Examples:
  lockstep export > rows.jsonl
  lockstep export --prefix '{alice}/'")]
pub struct Args {
    /// Only the keys that begin with this, and all receipts. It is quickest with a whole {tag} and --rows-only
    #[arg(long)]
    prefix: Option<OsString>,
    /// Leave out timers, sent calls and receipts. Such an export is for other tools, and not for a move
    #[arg(long)]
    rows_only: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { prefix, rows_only, connection }: Args) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    if !rows_only {
        crate::previous::defer_for(&client).await?;
    }
    let export = Arc::new(Export {
        prefix: prefix.unwrap_or_default().into_encoded_bytes(),
        is_rows_only: rows_only,
        encode: |out, key, value| {
            lockstep_frontend::write_row_json(out, key, value);
            out.push(b'\n');
        },
        // Unlike other commands, it stops and fails if its reader goes away.
        out: Mutex::new(Box::new(File::from(stdout().as_fd().try_clone_to_owned()?))),
        progress: Progress::default(),
    });
    let progress = &export.progress;
    let receipts = || progress.receipts.load(Relaxed);
    let amount = || {
        let (rows, bytes) = (progress.rows.load(Relaxed), progress.bytes.load(Relaxed));
        format!("{} rows{}, {}", HumanCount(rows), and_receipts(receipts()), DecimalBytes(bytes))
    };
    let status = || match progress.slots.load(Relaxed) {
        0 => "taking snapshots".into(),
        all => {
            format!("exporting: {}%, {}", 100 * progress.slots_done.load(Relaxed) / all, amount())
        }
    };
    let exported = with_progress(status, export.run(&client)).await;
    let Exported { epoch, rows_hash } = exported
        .and_then(|exported| sync_stdout().map(|()| exported).context("cannot write the rows"))
        .context("the export is incomplete")?;
    let rows_hash = rows_hash.map(|hash| hash.to_string());
    if connection.json {
        let rows = progress.rows.load(Relaxed);
        note(json!({"epoch": epoch, "rows": rows, "receipts": receipts(), "rows_hash": rows_hash}));
    } else {
        let proof = rows_hash.map(|hash| format!(", checked against the rows hash {hash}"));
        note(format_args!("exported {}, at epoch {epoch}{}", amount(), proof.unwrap_or_default()));
    }
    Ok(Exit::Done)
}

/// What follows the count of rows in a summary.
pub fn and_receipts(count: u64) -> String {
    if count == 0 { String::new() } else { format!(" and {} receipts", HumanCount(count)) }
}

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
Each line is {\"key\": ..., \"value\": ...}, with {\"base64\": ...} for bytes that are not text. The lines
are not sorted. Progress and the summary go to standard error, with --json too. Unless it exits 0, the
output is incomplete. In a secure cluster, the token needs the role backup or admin.

Examples:
  lockstep export > rows.jsonl
  lockstep export --prefix '{alice}/'")]
pub struct Args {
    /// Only the keys that begin with this. It is quickest with a whole {tag}
    #[arg(long)]
    prefix: Option<OsString>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { prefix, connection }: Args) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    let export = Arc::new(Export {
        prefix: prefix.unwrap_or_default().into_encoded_bytes(),
        encode: |out, key, value| {
            lockstep_frontend::write_row_json(out, key, value);
            out.push(b'\n');
        },
        // Unlike other commands, it stops and fails if its reader goes away.
        out: Mutex::new(Box::new(File::from(stdout().as_fd().try_clone_to_owned()?))),
        progress: Progress::default(),
    });
    let progress = &export.progress;
    let amount = || {
        let (rows, bytes) = (progress.rows.load(Relaxed), progress.bytes.load(Relaxed));
        format!("{} rows, {}", HumanCount(rows), DecimalBytes(bytes))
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
        note(json!({"epoch": epoch, "rows": progress.rows.load(Relaxed), "rows_hash": rows_hash}));
    } else {
        let proof = rows_hash.map(|hash| format!(", checked against the rows hash {hash}"));
        note(format_args!("exported {}, at epoch {epoch}{}", amount(), proof.unwrap_or_default()));
    }
    Ok(Exit::Done)
}

//! `lockstep verify`: has each replica check its stored rows against its state hash, and compares
//! the hashes at one epoch.
//!
//! The epoch is that of a fresh ordered read, so it covers everything acknowledged before. A replica
//! that was not compared never counts as agreeing.

use std::time::Duration;

use lockstep_client::{Comparison, ReplicaHash};
use serde_json::json;

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    output::{at_most, progress, say, table},
};

const TABLE_LINES: usize = 20;

/// Check that the replicas of every partition hold the same state
#[derive(clap::Args)]
#[command(after_help = "\
With an admin's token each replica reads its whole store, in the background. With any other, only the
hashes are compared. Safe to run under load. Exits 0 only if every replica was compared and equals its
siblings, 8 if some could not be compared, and 9 if some differ, have damaged rows, or have had a file
deleted since the last check. Those then repair themselves.")]
pub struct Args {
    /// How long to wait for replicas that are running but behind
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    let spinner = progress("checking rows and comparing hashes", None);
    let comparison = client.verify(args.timeout).await?;
    drop(spinner);

    let (epoch, mismatched) = (comparison.epoch, comparison.mismatched());
    let (all, missing) = (comparison.replicas.len(), comparison.missing().count());
    let damaged: Vec<_> = comparison.damaged().map(|replica| &replica.node.name[..]).collect();
    let (exit, verdict) = if comparison.passed() {
        (Exit::Done, format!("ok: all {all} replicas match their siblings"))
    } else if !damaged.is_empty() {
        (Exit::CheckFailed, format!("DAMAGED: the stored rows of {}", damaged.join(", ")))
    } else if mismatched.is_empty() {
        (Exit::Incomplete, format!("INCOMPLETE: {missing} of {all} replicas gave no hash"))
    } else {
        (Exit::CheckFailed, format!("MISMATCH: replicas differ in {} partitions", mismatched.len()))
    };

    if args.connection.json {
        let replica = |ReplicaHash { node, partition, hash, .. }: &ReplicaHash| {
            let (hash, error) = (hash.as_ref().ok(), hash.as_ref().err());
            json!({ "name": node.name, "partition": partition, "hash": hash, "error": error })
        };
        say(json!({
            "verified": comparison.passed(),
            "rows_checked": comparison.checks_rows,
            "epoch": epoch,
            "rows_hash": comparison.rows_hash().map(|it| it.to_string()),
            "mismatched": mismatched,
            "damaged": damaged,
            "replicas": comparison.replicas.iter().map(replica).collect::<Vec<_>>(),
        }));
    } else {
        print_hashes(&comparison);
        if let Some(hash) = comparison.rows_hash() {
            say(format_args!("the hash of all rows, however they are placed: {hash}"));
        }
        if !comparison.checks_rows {
            say("the stored rows were not checked: that needs an admin's token");
        }
        say(format_args!("{verdict} at epoch {epoch}"));
    }
    Ok(exit)
}

fn print_hashes(comparison: &Comparison) {
    let mismatched = comparison.mismatched();
    let mut replicas: Vec<_> = comparison.replicas.iter().collect();
    replicas.sort_by_key(|replica| (replica.partition, replica.node.zone));
    let mut rows = Vec::new();
    for group in replicas.chunk_by(|a, b| a.partition == b.partition) {
        let partition = group[0].partition;
        let (rank, verdict) = match group.iter().all(|replica| replica.hash.is_ok()) {
            _ if mismatched.contains(&partition) => (0, "DIFFERENT"),
            _ if group.iter().any(|replica| replica.damaged) => (0, "DAMAGED"),
            false => (1, "INCOMPLETE"),
            true => (2, "equal"),
        };
        let cell =
            |replica: &&ReplicaHash| format!("{:.16}\t", replica.hash.as_deref().unwrap_or("-"));
        rows.push((
            rank,
            format!("{partition}\t{}{verdict}", String::from_iter(group.iter().map(cell))),
        ));
    }
    rows.sort_by_key(|(rank, _)| *rank);
    let rows = at_most(TABLE_LINES, rows.into_iter().map(|(_, row)| row).collect());
    table(["PARTITION\tZONE 0\tZONE 1\tZONE 2\tHASHES".into()].into_iter().chain(rows));

    let reason = |r: &ReplicaHash| Some(format!("{}: {}", r.node.name, r.hash.as_ref().err()?));
    table(at_most(TABLE_LINES / 2, comparison.replicas.iter().filter_map(reason).collect()));
}

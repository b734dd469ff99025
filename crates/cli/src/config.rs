//! `lockstep config`: shows or changes the configuration that the cluster keeps in its log.

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use lockstep_client::api;
use serde_json::json;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, say, table},
};

/// Show or change the configuration that the cluster keeps in its log
#[derive(clap::Args)]
#[command(after_help = "\
A change takes effect at one epoch, on every node, and needs no restart.

Examples:
  lockstep config
  lockstep config --recording on")]
pub struct Args {
    /// Whether replicas keep a change log
    #[arg(long, value_parser = PossibleValuesParser::new(["on", "off"]).map(|it| it == "on"))]
    recording: Option<bool>,
    /// Make the change only while this version is in force
    #[arg(long, value_name = "VERSION", requires = "recording")]
    if_version: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { recording, if_version, connection }: Args) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    let (config, since) = if recording.is_some() {
        let changed = client
            .change_config(api::ConfigChange { if_version, recording, ..Default::default() })
            .await?;
        (changed.config.unwrap_or_default(), Some(changed.epoch))
    } else {
        (client.config().await?, None)
    };
    let api::Config {
        version,
        format,
        slot_owners,
        partition_lanes,
        registrars,
        recording,
        recording_until_ms,
        backup,
        backup_since_ms: _,
    } = config;
    if connection.json {
        say(json!({
            "version": version, "format": format, "slot_owners": slot_owners,
            "partition_lanes": partition_lanes, "registrars": registrars, "recording": recording,
            "recording_until_ms": recording_until_ms, "since_epoch": since,
            "backup": backup.map(|it| json!({"target": it.target, "retention_s": it.retention_s})),
        }));
    } else {
        let lease =
            if recording_until_ms.is_some() { ", until an export's lease ends" } else { "" };
        table([
            format!("version\t{version}"),
            format!("format\t{format}"),
            format!("partitions\t{}", partition_lanes.len()),
            format!("registrars\t{}", registrars.join(" ")),
            format!("recording\t{}{lease}", if recording { "on" } else { "off" }),
            format!("backup\t{}", backup.as_ref().map_or("off".into(), describe_backup)),
        ]);
        since.inspect(|epoch| note(format_args!("in force since epoch {epoch}")));
    }
    Ok(Exit::Done)
}

pub fn describe_backup(plan: &api::BackupPlan) -> String {
    let retention = humantime::format_duration(Duration::from_secs(plan.retention_s.into()));
    format!("to {}, kept for {retention}", plan.target)
}

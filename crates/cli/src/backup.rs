//! `lockstep backup`: starts, stops or checks a continuous backup. The replicas do the uploading.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use chrono::{DateTime, SecondsFormat};
use indicatif::{DecimalBytes, HumanCount};
use lockstep_backup::{
    inventory::{Inventory, Unrestorable},
    objects::{Label, Objects},
    restore::{Checked, check},
    upload::FAILURE_NOTE,
};
use lockstep_client::{
    Client, NodeReport,
    api::{self, node::Group},
};
use lockstep_model::{BackupPlan, Epoch};
use lockstep_node::open_target;
use serde_json::json;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    config::describe_backup,
    connect::Connection,
    exit::Exit,
    output::{note, say, with_progress},
    restore,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long all of a partition's replicas may fail, and for how long nothing at all may happen.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Start, stop or check a continuous backup
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("action").required(true), after_help = "\
--to returns once all that was committed before it can be restored. The replicas then go on uploading,
through restarts, until --stop. Repeat it to wait for the backup again, or to change its retention.

A folder must be the same one here and on every replica's host. For S3, this command and the replicas
take their credentials from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.

Examples:
  lockstep backup --to /mnt/backups/shop
  lockstep backup --to s3://backups/shop --retention 30d
  lockstep backup --check /mnt/backups/shop")]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PATH_OR_URL", group = "action")]
    to: Option<String>,
    /// How far back a restore can go, such as 36h or 30d [default: as before, or 7d]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["stop", "check"], value_parser = retention_s)]
    retention: Option<u32>,
    /// Stop uploading. What the target holds stays there
    #[arg(long, group = "action")]
    stop: bool,
    /// Read a whole backup, and say what it can be restored to. It needs no cluster
    #[arg(long, value_name = "PATH_OR_URL", group = "action")]
    check: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

/// The replicas cannot write to the target.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unusable(String);

fn retention_s(text: &str) -> Result<u32, &'static str> {
    let seconds = humantime::parse_duration(text).ok().and_then(|it| it.as_secs().try_into().ok());
    seconds
        .filter(|&seconds| seconds > 0)
        .ok_or("give a time from 1s to 100years, such as 36h or 30d")
}

pub async fn run(Args { to, retention, check, connection, .. }: Args) -> Result<Exit> {
    match (to, check) {
        (Some(to), _) => start(&target_of(&to)?, retention, &connection).await?,
        (_, Some(target)) => report_on(&target_of(&target)?, connection.json).await?,
        (None, None) => stop(&connection).await?,
    }
    Ok(Exit::Done)
}

/// As the configuration names it. No error repeats the text, which may hold a password.
pub fn target_of(text: &str) -> Result<String> {
    let target =
        match text.strip_prefix("file://").filter(|path| path.starts_with('/')).unwrap_or(text) {
            url if url.contains("://") => url.trim_end_matches('/').into(),
            path => {
                let path = PathBuf::from_iter(
                    &std::path::absolute(path).context("the target is no path")?,
                );
                path.into_os_string()
                    .into_string()
                    .map_err(|_| anyhow!("the target's path is not UTF-8"))?
            }
        };
    BackupPlan::check_target(&target).map_err(anyhow::Error::msg)?;
    Ok(target)
}

pub async fn inventory_of(target: &str) -> Result<Inventory> {
    let found = Objects::find(open_target(target)?).await?;
    Inventory::load(found.with_context(|| format!("there is no backup in {target}"))?.0).await
}

pub fn rfc3339(wall_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(wall_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}

async fn start(target: &str, retention_s: Option<u32>, connection: &Connection) -> Result<()> {
    let client = connection.open().await?;
    // A change of nothing shows that the token may, before the target is touched.
    let api::ChangedConfig { config, epoch: since_epoch } =
        client.change_config(Default::default()).await?;
    let earlier = config.and_then(|config| config.backup).unwrap_or_default();
    let objects = Objects { target: open_target(target)?, founding: client.founding().await? };
    let claim = async {
        if let Some(parent) = Path::new(target).parent().filter(|_| target.starts_with('/')) {
            DirBuilder::new().recursive(true).mode(0o700).create(target)?;
            lockstep_storage::files::sync_dir(parent)?;
        }
        objects.claim(Label { cluster: client.cluster().id.clone(), since_epoch }).await
    };
    claim.await.with_context(|| format!("cannot back up to {target}"))?;

    let wanted = api::BackupPlan { target: target.into(), retention_s: retention_s.unwrap_or(0) };
    let (plan, epoch) = match flush(&client, &objects, wanted).await {
        Err(error) if error.is::<Unusable>() && earlier.target != target => {
            set_plan(&client, earlier).await?;
            return Err(error.context("the backup was not started"));
        }
        flushed => {
            flushed.context("the backup has not caught up. `lockstep status` shows its lag")?
        }
    };
    if connection.json {
        say(json!({"target": plan.target, "retention_s": plan.retention_s, "epoch": epoch}));
    } else {
        say(format_args!(
            "Backing up {}. All up to epoch {epoch} can be restored.",
            describe_backup(&plan)
        ));
    }
    Ok(())
}

async fn stop(connection: &Connection) -> Result<()> {
    let client = connection.open().await?;
    let Some(plan) = client.config().await?.backup else {
        say(if connection.json {
            "{\"target\":null,\"epoch\":null}"
        } else {
            "No backup is running."
        });
        return Ok(());
    };
    let last_flush = async {
        let objects =
            Objects { target: open_target(&plan.target)?, founding: client.founding().await? };
        flush(&client, &objects, plan.clone()).await
    };
    let flushed =
        timeout(STOP_TIMEOUT, last_flush).await.unwrap_or_else(|_| bail!("it is too far behind"));
    set_plan(&client, api::BackupPlan::default()).await?;
    let warn =
        |error: &_| note(format_args!("warning: the backup may lack the last changes: {error:#}"));
    let epoch = flushed.inspect_err(warn).ok().map(|(_, epoch)| epoch);
    if connection.json {
        say(json!({"target": plan.target, "epoch": epoch}));
    } else {
        let end = epoch.map(|epoch| format!(" All up to epoch {epoch} can be restored."));
        say(format_args!("Stopped backing up to {}.{}", plan.target, end.unwrap_or_default()));
    }
    Ok(())
}

async fn set_plan(client: &Client, plan: api::BackupPlan) -> Result<(api::BackupPlan, Epoch)> {
    let change = api::ConfigChange { backup: Some(plan), ..Default::default() };
    let api::ChangedConfig { config, epoch } = client.change_config(change).await?;
    Ok((config.and_then(|config| config.backup).unwrap_or_default(), Epoch(epoch)))
}

/// Puts the plan in force, and waits until the epoch of that change can be restored. Such an epoch has an entry in
/// every partition's log, so it rests on segments alone, which are never overwritten.
async fn flush(
    client: &Client,
    objects: &Objects,
    plan: api::BackupPlan,
) -> Result<(api::BackupPlan, Epoch)> {
    let restorable = async {
        loop {
            let (plan, epoch) = set_plan(client, plan.clone()).await?;
            // The first bases are later than the change that asks for them.
            if is_restorable(reach(objects, epoch).await?.plan(epoch).await)?.is_some() {
                return Ok((plan, epoch));
            }
        }
    };
    let uploaded = Cell::new(0);
    let work = async {
        tokio::select! { done = restorable => done, trouble = watch(client, &uploaded) => Err(trouble) }
    };
    with_progress(
        || format!("waiting for the backup: {} uploaded", DecimalBytes(uploaded.get())),
        work,
    )
    .await
}

async fn reach(objects: &Objects, epoch: Epoch) -> Result<Inventory> {
    loop {
        let mut inventory = Inventory::load(objects.clone()).await?;
        if is_restorable(inventory.newest().await)?.is_some_and(|plan| plan.epoch >= epoch) {
            return Ok(inventory);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn is_restorable<T>(plan: Result<T>) -> Result<Option<T>> {
    match plan {
        Err(error) if error.is::<Unrestorable>() => Ok(None),
        plan => plan.map(Some),
    }
}

/// Ends once waiting has become pointless.
async fn watch(client: &Client, uploaded: &Cell<u64>) -> anyhow::Error {
    let (mut worked_at, mut moved_at) = (Instant::now(), Instant::now());
    loop {
        sleep(STATUS_TIMEOUT).await;
        let reports = client.statuses(STATUS_TIMEOUT).await;
        let statuses = reports.iter().flat_map(|report| &report.status);
        let bytes = statuses.filter_map(|status| status.counters.get("backup_bytes")).sum();
        if uploaded.replace(bytes) != bytes {
            moved_at = Instant::now();
        }
        match failure(&reports) {
            Some(failure) if worked_at.elapsed() > FAILURE_TIMEOUT => {
                return Unusable(failure).into();
            }
            Some(_) => {}
            None if moved_at.elapsed() > STALL_TIMEOUT => {
                return anyhow!("it stands still. Is a partition down?");
            }
            None => worked_at = Instant::now(),
        }
    }
}

/// Why some partition uploads nothing, if all of its replicas that answer say why.
fn failure(reports: &[NodeReport]) -> Option<String> {
    let mut by_partition = BTreeMap::new();
    for NodeReport { node, status } in reports {
        if let (Some(Group::Partition(partition)), Ok(status)) = (node.group, status) {
            let failure = status.notes.iter().find_map(|note| note.strip_prefix(FAILURE_NOTE));
            let failure = failure.map(|failure| format!("{}: {failure}", node.name));
            let known = by_partition.entry(partition).or_insert(failure.clone());
            *known = failure.and(known.take());
        }
    }
    by_partition.into_values().flatten().next()
}

async fn report_on(target: &str, as_json: bool) -> Result<()> {
    let (mut inventory, means) =
        (inventory_of(target).await?, restore::means(std::env::temp_dir()));
    let status = restore::status("checking", &means);
    let checked =
        with_progress(status, spawn_blocking(move || check(&mut inventory, &means))).await??;
    let Checked { epochs, wall_ms, gaps, rows, proof } = checked;
    let ((first, last), (since, until)) = (epochs.into_inner(), wall_ms.into_inner());
    let (since, until) = (rfc3339(since), rfc3339(until));
    if as_json {
        let gaps =
            Vec::from_iter(gaps.iter().map(|it| json!({"from_epoch": it.from, "to_epoch": it.to})));
        say(json!({
            "first_epoch": first, "last_epoch": last, "first_time": since, "last_time": until, "gaps": gaps,
            "rows": rows, "rows_hash": proof.rows_hash.map(|hash| hash.to_string()),
        }));
        return Ok(());
    }
    say(format_args!(
        "The backup is sound, from epoch {first} ({since}) to epoch {last} ({until})."
    ));
    for gap in gaps {
        say(format_args!(
            "It has a gap from epoch {} until the bases after epoch {}.",
            gap.from, gap.to
        ));
    }
    say(format_args!("Its end has {} rows. {}", HumanCount(rows), restore::describe(&proof)));
    Ok(())
}

//! `lockstep backup`: starts, stops or checks a continuous backup. The replicas do the uploading.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use chrono::{DateTime, SecondsFormat};
use indicatif::{DecimalBytes, HumanCount};
use lockstep_backup::{
    Full, Target, Undeletable,
    inventory::{Arrival, Inventory, Sound, Span},
    objects::{Label, Objects},
    restore::{Checked, check},
    upload::{FAILURE_NOTE, MENDING_NOTE, Site},
};
use lockstep_client::{
    Client, NodeReport,
    api::{self, node::Group},
};
use lockstep_membership::layout;
use lockstep_model::{BackupPlan, Epoch, PartitionId, codec};
use lockstep_node::{Passing, Patience, open_target};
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
/// For how long a partition may be unable to use the target, and for how long those that are awaited may upload nothing.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// A slow target gets this many times as long again as it takes to survey it. The replicas and the command may each have
/// to finish a survey, and to make another.
const STOP_SURVEYS: u32 = 4;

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
    /// How far back a restore can go, such as 36h or 30d [default: what this target had, or 7d at least]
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

/// One backup, from its start until it is stopped or moved.
struct Run {
    target: String,
    /// A sequencer of 0.2.0 gives none.
    since_ms: Option<u64>,
}

impl Run {
    fn of(config: api::Config) -> Option<Run> {
        Some(Run { target: config.backup?.target, since_ms: config.backup_since_ms })
    }

    fn is_in(&self, config: api::Config) -> bool {
        Run::of(config).is_some_and(|it| {
            it.target == self.target && it.since_ms.zip(self.since_ms).is_none_or(|(a, b)| a == b)
        })
    }
}

/// What a command has last learnt from the target.
#[derive(Default)]
struct Wait {
    /// Those that have yet to upload something.
    partitions: BTreeSet<PartitionId>,
    error: Option<anyhow::Error>,
    /// How long the survey took, unless it failed.
    took: Duration,
    /// Set while the objects of this epoch, which are all there, are being read back. An `error` then stands
    /// until another object has been read.
    arrived: Option<Epoch>,
}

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

/// For calls whose failure would end the command.
fn open_patiently(target: &str) -> Result<Arc<dyn Target>> {
    let on_wait = |error: &_| note(format_args!("waiting for the target: {error:#}"));
    open_target(target, Patience::long(on_wait))
}

pub async fn inventory_of(target: &str) -> Result<Inventory> {
    let found = Objects::find(open_patiently(target)?).await?;
    Inventory::load(found.with_context(|| format!("there is no backup in {target}"))?).await
}

pub fn rfc3339(wall_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(wall_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}

pub fn describe_span(Span { epochs, wall_ms }: &Span) -> String {
    let (since, until) = (rfc3339(*wall_ms.start()), rfc3339(*wall_ms.end()));
    format!("from epoch {} ({since}) to epoch {} ({until})", epochs.start(), epochs.end())
}

async fn start(target: &str, retention_s: Option<u32>, connection: &Connection) -> Result<()> {
    let client = connection.open().await?;
    // A change of nothing shows that the token may, before the target is touched.
    let api::ChangedConfig { config, epoch: since_epoch, .. } =
        client.change_config(Default::default()).await?;
    let earlier = config.and_then(|config| config.backup).unwrap_or_default();
    let objects = Objects { target: open_patiently(target)?, founding: client.founding().await? };
    let claim = async {
        let is_new_folder = target.starts_with('/') && !Path::new(target).is_dir();
        if let Some(parent) = Path::new(target).parent().filter(|_| is_new_folder) {
            lockstep_storage::files::create_dir(parent)?;
            DirBuilder::new().recursive(true).mode(0o700).create(target)?;
            lockstep_storage::files::sync_dir(parent)?;
        }
        let cluster = client.cluster().id.clone();
        let label = Label {
            cluster,
            since_epoch,
            invited_epoch: since_epoch,
            invited_site: Some(site_of(&client).await?),
        };
        objects.claim(label, lockstep_platform::entropy()).await?;
        match retention_s.or((earlier.target == target).then_some(earlier.retention_s)) {
            Some(retention_s) => Ok(retention_s),
            None => usual_retention_s(&objects, &earlier).await,
        }
    };
    let keeps_retention = retention_s.is_none() && earlier.target == target;
    let retention_s = claim.await.with_context(|| format!("cannot back up to {target}"))?;

    let plan = api::BackupPlan { target: target.into(), retention_s, inherited: false };
    // The running plan may have left its retention to the target, and then shows only the least.
    let sent = api::BackupPlan {
        retention_s: if keeps_retention { 0 } else { retention_s },
        ..plan.clone()
    };
    let (epoch, run) = change(&client, Some(sent)).await?;
    let (run, wait) =
        (run.context("the cluster has not taken the plan")?, RefCell::<Wait>::default());
    let uploaded = Cell::new(0);
    let working = async {
        let epoch = flush(&client, (&run, epoch), &wait).await?;
        wait.take();
        // The replicas' rights may not be this command's.
        while !can_all_delete(&client.statuses(STATUS_TIMEOUT).await) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(epoch)
    };
    let flushed = async {
        tokio::select! {
            flushed = working => flushed,
            trouble = watch(&client, epoch, &uploaded, &wait) => Err(trouble),
        }
    };
    let status = || match &*wait.borrow() {
        Wait { arrived: Some(_), error: Some(error), .. } => {
            format!("waiting for the target: {error:#}")
        }
        Wait { arrived: Some(_), .. } => "reading the backup back".into(),
        _ => format!("waiting for the backup: {} uploaded", DecimalBytes(uploaded.get())),
    };
    let epoch = match with_progress(status, flushed).await {
        Err(error) if error.is::<Unusable>() && earlier.target != target => {
            replace_plan(&client, &run, earlier).await?;
            return Err(error.context("the backup was not started"));
        }
        flushed => {
            flushed.context("the backup has not caught up. `lockstep status` shows its lag")?
        }
    };
    if let Some(dispute) = objects.settle_disputes().await? {
        note(format_args!(
            "the target was disputed: {dispute}. That is this cluster's, which counts as the \
             original from now on. The other needs a new target"
        ));
    }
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

async fn site_of(client: &Client) -> Result<Site> {
    let mut site = Site::default();
    for standing in client.standings(STATUS_TIMEOUT).await? {
        if let Ok(layout::Site { moves, files }) = codec::decode(&standing.site) {
            site.moves = site.moves.max(moves);
            site.files.extend(files);
        }
    }
    site.files.sort_unstable();
    site.files.dedup();
    Ok(site)
}

/// For a target that is not in use. No other target's retention may shorten it.
async fn usual_retention_s(objects: &Objects, running: &api::BackupPlan) -> Result<u32> {
    let inventory = Inventory::load(objects.clone()).await?;
    let for_new = running.retention_s.max(BackupPlan::DEFAULT_RETENTION_S);
    inventory.retention_s().or(inventory.bases.is_empty().then_some(for_new)).context(
        "it holds a backup that has not recorded its retention. Give --retention, and whatever is \
         older will be deleted",
    )
}

async fn stop(connection: &Connection) -> Result<()> {
    let client = connection.open().await?;
    let (epoch, Some(run)) = change(&client, None).await? else {
        say(if connection.json {
            "{\"target\":null,\"epoch\":null}"
        } else {
            "No backup is running."
        });
        return Ok(());
    };
    let (target, wait) = (&run.target, RefCell::<Wait>::default());
    let last_flush = flush(&client, (&run, epoch), &wait);
    let patience = async {
        sleep(STOP_TIMEOUT).await;
        let more = STOP_SURVEYS * wait.borrow().took;
        sleep(more).await;
    };
    let flushed = async {
        tokio::select! {
            flushed = last_flush => flushed,
            () = patience => {
                if let Some(epoch) = wait.borrow().reading() {
                    note("there was no time to read all of the backup back: `lockstep backup --check` does that");
                    return Ok(epoch);
                }
                let failure = failures(&client.statuses(STATUS_TIMEOUT).await).into_values().next();
                Err(failure.map_or_else(|| wait.take().into_error(), anyhow::Error::msg))
            }
        }
    };
    let flushed = with_progress(|| "waiting for the last changes".into(), flushed).await;
    replace_plan(&client, &run, api::BackupPlan::default()).await?;
    if connection.json {
        say(json!({"target": target, "epoch": flushed.as_ref().ok()}));
    } else if let Ok(epoch) = flushed {
        say(format_args!(
            "Stopped backing up to {target}. All up to epoch {epoch} can be restored."
        ));
    }
    let lack = || format!("the backup to {target} has stopped, but may lack the last changes");
    flushed.map(drop).with_context(lack)
}

/// Gives the epoch of the change, and the backup from then on. Without a plan, nothing else changes.
async fn change(client: &Client, backup: Option<api::BackupPlan>) -> Result<(Epoch, Option<Run>)> {
    let change = api::ConfigChange { backup, ..Default::default() };
    let api::ChangedConfig { epoch, config, .. } = client.change_config(change).await?;
    Ok((Epoch(epoch), config.and_then(Run::of)))
}

/// Ends that backup, and leaves alone one that another command has started meanwhile.
async fn replace_plan(client: &Client, run: &Run, plan: api::BackupPlan) -> Result<()> {
    loop {
        let config = client.config().await?;
        let (version, is_on) = (config.version, config.backup.is_some());
        if !run.is_in(config) {
            if is_on {
                note("another command has started a backup since, which goes on");
            }
            return Ok(());
        }
        let (if_version, backup) = (Some(version), Some(plan.clone()));
        match client
            .change_config(api::ConfigChange { if_version, backup, ..Default::default() })
            .await
        {
            Err(_) if client.config().await?.version != version => {}
            changed => return Ok(changed.map(drop)?),
        }
    }
}

/// Waits until the epoch of a change can be restored, or that of a later change. It outlasts the target's errors.
async fn flush(
    client: &Client,
    (run, mut epoch): (&Run, Epoch),
    wait: &RefCell<Wait>,
) -> Result<Epoch> {
    let target = open_target(&run.target, Patience::brief())?;
    let (objects, mut sound) =
        (Objects { target, founding: client.founding().await? }, Sound::new());
    loop {
        let (mut news, began) = (Wait::default(), Instant::now());
        let survey = async {
            let mut inventory = Inventory::load(objects.clone()).await?;
            anyhow::Ok((inventory.arrival(epoch).await?, inventory))
        };
        match survey.await.inspect(|_| news.took = began.elapsed()) {
            Ok((Arrival::Confirmed, mut inventory)) if is_own_history(client, epoch).await => {
                let Wait { arrived, error, .. } = wait.take();
                news.arrived = Some(epoch);
                let error = arrived.and(error);
                wait.replace(Wait { error, partitions: BTreeSet::new(), ..news });
                let on_sound = || wait.borrow_mut().error = None;
                match inventory.sound_plan(epoch, &mut sound, on_sound).await {
                    Ok(Some(_)) => return Ok(epoch),
                    Ok(None) => news.error = Some(anyhow!("an object is damaged or missing")),
                    Err(error) => news.error = Some(error),
                }
            }
            Ok((Arrival::Confirmed, _)) => news.partitions = [PartitionId(0)].into(),
            Ok((Arrival::Missed, _)) => epoch = change(client, None).await?.0,
            Ok((Arrival::Awaited(partitions), _)) => news.partitions = partitions,
            Err(error) => news.error = Some(error),
        }
        wait.replace(news);
        if let Ok(config) = client.config().await {
            ensure!(run.is_in(config), "another command has stopped or moved it");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The target may have that epoch from another copy of the cluster. The replicas can tell.
async fn is_own_history(client: &Client, epoch: Epoch) -> bool {
    let reports = client.statuses(STATUS_TIMEOUT).await;
    counters(&reports, "backup_epoch").any(|(partition, it)| partition.0 == 0 && it >= epoch.0)
}

fn can_all_delete(reports: &[NodeReport]) -> bool {
    let mut notes = reports.iter().flat_map(|it| &it.status).flat_map(|status| &status.notes);
    !notes.any(|note| note.starts_with(&format!("{FAILURE_NOTE}{Undeletable}")))
}

fn counters(reports: &[NodeReport], name: &str) -> impl Iterator<Item = (PartitionId, u64)> {
    reports.iter().filter_map(move |NodeReport { node, status }| match (node.group, status) {
        (Some(Group::Partition(partition)), Ok(status)) => {
            Some((PartitionId(partition.try_into().ok()?), *status.counters.get(name)?))
        }
        _ => None,
    })
}

/// Ends once waiting has become pointless. `epoch` is that of the change of plan.
async fn watch(
    client: &Client,
    epoch: Epoch,
    uploaded: &Cell<u64>,
    wait: &RefCell<Wait>,
) -> anyhow::Error {
    let (mut worked_at, mut moved_at) = (Instant::now(), Instant::now());
    let (mut earlier_bytes, mut earlier_owners) = (BTreeMap::new(), Vec::new());
    loop {
        sleep(STATUS_TIMEOUT).await;
        let (reports, mut bytes) = (client.statuses(STATUS_TIMEOUT).await, BTreeMap::new());
        for (partition, more) in counters(&reports, "backup_bytes") {
            *bytes.entry(partition).or_insert(0) += more;
        }
        let mut failures = failures(&reports);
        // Pages count as they are sent, even if they are then refused.
        let gets_on = |it: &PartitionId| {
            bytes.get(it) != earlier_bytes.get(it) && !failures.contains_key(&it.0.into())
        };
        if wait.borrow().reading().is_some() || wait.borrow().partitions.iter().any(gets_on) {
            moved_at = Instant::now();
        }
        uploaded.set(bytes.values().sum());
        earlier_bytes = bytes;
        // A resize that goes on may yet relieve the partition that is awaited.
        if let Ok(Ok(config)) = timeout(STATUS_TIMEOUT, client.config()).await
            && config.slot_owners != earlier_owners
        {
            (earlier_owners, moved_at) = (config.slot_owners, Instant::now());
        }
        let is_stalled = moved_at.elapsed() > STALL_TIMEOUT;
        // A target that has taken a partition's changes can be used, so its errors may well pass.
        failures.retain(|&partition, failure| {
            let mut epochs = counters(&reports, "backup_epoch");
            let has_stored = epochs.any(|it| u32::from(it.0.0) == partition && it.1 >= epoch.0);
            let says = |words: &dyn ToString| failure.contains(&words.to_string());
            is_stalled || !says(&Passing) && (!has_stored || says(&Full) || says(&Undeletable))
        });
        match failures.into_values().next() {
            Some(failure) if is_stalled || worked_at.elapsed() > FAILURE_TIMEOUT => {
                return Unusable(failure).into();
            }
            Some(_) => {}
            None if is_stalled => return wait.take().into_error(),
            None => worked_at = Instant::now(),
        }
    }
}

impl Wait {
    /// The epoch that is being read back, unless that is stuck.
    fn reading(&self) -> Option<Epoch> {
        self.arrived.filter(|_| self.error.is_none())
    }

    fn into_error(self) -> anyhow::Error {
        self.error.unwrap_or_else(|| match self.partitions.first() {
            Some(partition) => anyhow!("it waits for partition {partition}. Is that down?"),
            None => anyhow!("the target does not answer"),
        })
    }
}

/// Why each partition cannot upload, if all of its replicas that answer say why.
fn failures(reports: &[NodeReport]) -> BTreeMap<u32, String> {
    let mut by_partition = BTreeMap::new();
    for NodeReport { node, status } in reports {
        if let (Some(Group::Partition(partition)), Ok(status)) = (node.group, status) {
            let mut failures = status.notes.iter().filter_map(|it| it.strip_prefix(FAILURE_NOTE));
            let failure = failures.find(|failure| !failure.ends_with(MENDING_NOTE));
            let failure = failure.map(|failure| format!("{}: {failure}", node.name));
            let known = by_partition.entry(partition).or_insert(failure.clone());
            *known = failure.and(known.take());
        }
    }
    by_partition.into_iter().filter_map(|(partition, it)| Some((partition, it?))).collect()
}

async fn report_on(target: &str, as_json: bool) -> Result<()> {
    let (inventory, means) = (inventory_of(target).await?, restore::means(std::env::temp_dir()));
    let status = restore::status("checking", &means);
    let checked = with_progress(status, spawn_blocking(move || check(inventory, &means))).await??;
    let Checked { spans, gaps, rows, proof } = checked;
    let (first, last) = (&spans[0], &spans[spans.len() - 1]);
    let whole = Span {
        epochs: *first.epochs.start()..=*last.epochs.end(),
        wall_ms: *first.wall_ms.start()..=*last.wall_ms.end(),
    };
    if as_json {
        let of_span = |Span { epochs, wall_ms }: &Span| {
            json!({
                "first_epoch": epochs.start(), "last_epoch": epochs.end(),
                "first_time": rfc3339(*wall_ms.start()), "last_time": rfc3339(*wall_ms.end()),
            })
        };
        let mut report = of_span(&whole);
        report["spans"] = spans.iter().map(of_span).collect();
        report["gaps"] =
            gaps.iter().map(|it| json!({"from_epoch": it.from, "to_epoch": it.to})).collect();
        report["rows"] = rows.into();
        report["rows_hash"] = proof.rows_hash.map(|hash| hash.to_string()).into();
        say(report);
        return Ok(());
    }
    say(format_args!("The backup is sound, {}.", describe_span(first)));
    for span in &spans[1..] {
        say(format_args!("It has a gap, and goes on {}.", describe_span(span)));
    }
    say(format_args!("Its end has {} rows. {}", HumanCount(rows), restore::describe(&proof)));
    Ok(())
}

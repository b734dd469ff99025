//! `lockstep restore`: founds a new cluster on the contents of a backup.
//!
//! [`lockstep_backup::restore`] gives the database at an epoch. `stores` writes it, into the `folders` of this host's
//! nodes. The `deed` holds what all hosts must agree on.
//!
//! Invariant: no node starts on any of the folders until all have been filled, and their rows have been proved.

mod deed;
mod folders;
mod others;
mod stores;
mod tokens;

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed, thread, time::SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chrono::DateTime;
use deed::Deed;
use folders::Folders;
pub use folders::refuse_unfinished;
use indicatif::{DecimalBytes, HumanCount};
use lockstep_backup::{
    inventory::{Inventory, Plan, Unrestorable},
    restore::{Means, Proof, Replay},
    upload::Inheritance,
};
use lockstep_membership::founding::Founding;
use lockstep_model::{Epoch, NodeId, Placement, Position, Topology, catalog::TOKENS};
use lockstep_platform::{Certs, ClusterFile, address::host_of};
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::{
    backup::{describe_span, inventory_of, rfc3339, target_of},
    edit_lock::EditLock,
    exit::Exit,
    output::{note, say, with_progress},
    shape::{DEFAULT_PORT, Shape},
};

/// Between this machine and the cluster, if both keep good time.
const MAX_CLOCK_ERROR_MS: u64 = 10_000;
const SORTING_BYTES: usize = 384 << 20;
/// Enough to keep several requests to S3 under way even on one core.
const THREADS: std::ops::RangeInclusive<usize> = 4..=8;

/// Make a new cluster from a backup
#[derive(clap::Args)]
#[command(mut_arg("partitions", |it| it.help("Shares of the keys [default: as many as the cluster had]")))]
#[command(mut_arg("lanes", |it| it.help("Groups of three sequencers [default: as many as the cluster had, or with --partitions as for a new cluster]")))]
#[command(after_help = "\
It brings back the rows, the modules, the tokens and the records of request ids, and checks the rows against
the hashes that the cluster recorded. The new cluster cannot touch the old one, and has no backup running.

For several hosts, write a new cluster file with `lockstep plan`, and restore with --cluster and --host on one
of them. Copy the cluster file and restore.deed from there to the others, and do the same on each.

Examples:
  lockstep restore --from /mnt/backups/shop --dir /tmp/shop2
  lockstep restore --from s3://backups/shop --dir /tmp/shop2 --at 2027-01-08T14:05:00Z --partitions 4
  lockstep restore --from s3://backups/shop --dir /var/lib/lockstep --cluster cluster.toml --host a1")]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PATH_OR_URL")]
    from: String,
    /// The folder for `lockstep up` or `lockstep node`. It must hold no cluster
    #[arg(long)]
    dir: PathBuf,
    /// An epoch or an RFC 3339 time: the last that is kept [default: the end of the backup]
    #[arg(long, value_name = "WHEN", value_parser = when)]
    at: Option<When>,
    #[command(flatten)]
    shape: Shape,
    /// Restore one host of the cluster in this file
    #[arg(long, value_name = "FILE", requires = "host", conflicts_with = "Shape")]
    cluster: Option<PathBuf>,
    /// This host, as the cluster file names it
    #[arg(long, requires = "cluster")]
    host: Option<String>,
    /// Print one JSON object, for scripts
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy)]
enum When {
    Epoch(Epoch),
    WallMs(u64),
}

/// All that the blocking part needs.
struct Job {
    inventory: Inventory,
    plan: Plan,
    /// Unset if the backup has them only as of its bases.
    settings: Option<Inheritance>,
    deed: Deed,
    cluster: ClusterFile,
    cluster_path: PathBuf,
    /// Otherwise there are no other hosts, and the cluster file is yet to be written.
    is_one_of_many: bool,
    /// Whether a time has chosen the epoch.
    is_by_time: bool,
    folders: Folders,
    means: Means,
}

struct Restored {
    founding: Founding,
    wall_ms: u64,
    rows: u64,
    proof: Proof,
}

impl Args {
    /// Those that are to be restored.
    fn nodes_in(&self, cluster: &ClusterFile) -> Vec<NodeId> {
        let host = self.host.as_deref().map(|host| host.trim_matches(['[', ']']));
        let here =
            cluster.nodes.iter().filter(|it| host.is_none_or(|host| host == host_of(&it.api)));
        here.map(|node| node.name).collect()
    }
}

fn when(text: &str) -> Result<When, &'static str> {
    let time = || DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
    let when = text.parse().ok().map(Epoch).map(When::Epoch).or_else(|| time().map(When::WallMs));
    when.ok_or("give an epoch, or a time with its offset, such as 2027-01-08T14:05:00Z")
}

pub async fn run(args: Args) -> Result<Exit> {
    let failed = "nothing was restored";
    let _first = lock_unless_pinned(&args).context(failed)?;
    let job = prepare(&args).await.context(failed)?;
    let (epoch, partitions, path) =
        (job.plan.epoch, job.cluster.partitions, job.cluster_path.clone());
    let restored =
        with_progress(status("restoring", &job.means), spawn_blocking(|| job.run())).await?;
    let Restored { founding, wall_ms, rows, proof } = restored.context(failed)?;
    if args.json {
        say(json!({
            "epoch": epoch, "time": rfc3339(wall_ms), "rows": rows, "partitions": partitions,
            "rows_hash": proof.rows_hash.map(|hash| hash.to_string()), "founding": founding.to_string(),
        }));
        return Ok(Exit::Done);
    }
    let (rows, time) = (HumanCount(rows), rfc3339(wall_ms));
    say(format_args!("Restored {rows} rows as of epoch {epoch} ({time}). {}", describe(&proof)));
    if args.cluster.is_some() {
        say(format_args!(
            "Every other host needs {} and {}, and then this command. When all are done, delete the second \
             file everywhere, and start the nodes.",
            path.display(),
            Deed::path(&path).display()
        ));
        return Ok(Exit::Done);
    }
    say(format_args!("Start it:  lockstep up --dir {}", args.dir.display()));
    if let Some(certs) = Certs::beside(&path).if_present() {
        say(format_args!("To be its admin:  {}", crate::certs::exports(&certs)));
    }
    Ok(Exit::Done)
}

/// Hosts may share a cluster file. Only one can be the first, and the others then follow its deed.
fn lock_unless_pinned(args: &Args) -> Result<Option<EditLock>> {
    let Some(path) = &args.cluster else { return Ok(None) };
    let is_unpinned = || ClusterFile::load(path).map(|file| file.founding.is_none());
    let lock = is_unpinned()?.then(|| EditLock::take(path)).transpose()?;
    Ok(if is_unpinned()? { lock } else { None })
}

async fn prepare(args: &Args) -> Result<Job> {
    let mut inventory = inventory_of(&target_of(&args.from)?).await?;
    let given = args.cluster.as_deref().map(ClusterFile::load).transpose()?;
    let cluster_path = args.cluster.clone().unwrap_or(args.dir.join(ClusterFile::NAME));
    let mut deed = None;
    if let Some(cluster) = &given {
        others::check(cluster, &cluster_path, &args.nodes_in(cluster)).await?;
        deed = cluster
            .founding
            .map(|pin| Deed::read(&cluster_path, cluster, pin, &inventory))
            .transpose()?;
    } else {
        let dir = args.dir.display();
        let is_free = !cluster_path.exists() || refuse_unfinished(&args.dir).is_err();
        ensure!(is_free, "{dir} holds a cluster already: use another --dir");
    }
    let plan = match &deed {
        Some(deed) => {
            let is_same =
                args.at.is_none() || choose(&mut inventory, args.at).await?.epoch == deed.epoch();
            ensure!(
                is_same,
                "the first host was restored to epoch {}: leave out --at",
                deed.epoch()
            );
            inventory.bases = deed.bases.iter().copied().collect();
            inventory.plan(deed.epoch()).await?
        }
        None => choose(&mut inventory, args.at).await?,
    };

    if let Some(dispute) = inventory.dispute.filter(|it| it.0 <= plan.epoch) {
        // Both histories have that time, so it does not choose between them.
        let is_chosen = deed.is_some() || matches!(args.at, Some(When::Epoch(_)));
        ensure!(is_chosen, "{dispute}. `--at {}` restores that one", plan.epoch);
        note(dispute);
    }
    let mut is_by_time = false;
    if let (Some(When::WallMs(wall_ms)), None) = (args.at, &deed) {
        is_by_time = true;
        check_time(&mut inventory, wall_ms, plan.epoch).await?;
    }
    let settings = plan.settings().await?;
    let inherited = settings.unwrap_or(plan.base_settings());
    let cluster = given.map_or_else(|| local_cluster(&args.shape, &plan, inherited), Ok)?;
    ensure!(
        cluster.settings().request_ttl.as_secs() == inherited.request_ttl_s,
        "request ids need the old cluster's window: put `request_ttl_s = {}` under [settings] in {}",
        inherited.request_ttl_s,
        cluster_path.display()
    );
    let deed = match deed {
        Some(deed) => deed,
        None => Deed::draft(&plan, cluster.topology()).await?,
    };
    let names = args.nodes_in(&cluster);
    ensure!(!names.is_empty(), "{} has no node on that --host", cluster_path.display());
    let (folders, means) = (Folders::claim(&args.dir, names)?, means(args.dir.clone()));
    Ok(Job {
        inventory,
        plan,
        settings,
        deed,
        cluster,
        cluster_path,
        is_one_of_many: args.host.is_some(),
        is_by_time,
        folders,
        means,
    })
}

/// It fails if a clock showed this time in another epoch than the cluster did.
async fn check_time(inventory: &mut Inventory, wall_ms: u64, epoch: Epoch) -> Result<()> {
    ensure!(
        !inventory.was_set_back_past(wall_ms),
        "the cluster's time was set back during this backup. {}. `lockstep changes` and `lockstep explain` give \
         a transaction's epoch",
        asked_for(epoch)
    );
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let (lead, last_ms) = (inventory.lead_at(wall_ms).await?, inventory.last_wall_ms());
    let by_clocks = match lead {
        Some(lead) => match inventory.at_time(lead.wall_ms_at(wall_ms)).await {
            Ok(plan) => format!(", and by the replicas' clocks for about `--at {}`", plan.epoch),
            Err(error) => format!(". By the replicas' clocks, {error}"),
        },
        None if wall_ms > now_ms || last_ms <= now_ms + MAX_CLOCK_ERROR_MS => return Ok(()),
        None => String::new(),
    };
    bail!(
        "the cluster's time, which had reached {}, differed from its replicas' clocks then, or is ahead of this \
         machine's clock. {}{by_clocks}",
        rfc3339(last_ms),
        asked_for(epoch)
    )
}

fn asked_for(epoch: Epoch) -> String {
    format!(
        "So transactions may bear other times than they ran at. By the cluster's time, you have asked for \
         `--at {epoch}`"
    )
}

async fn choose(inventory: &mut Inventory, at: Option<When>) -> Result<Plan> {
    let plan = match at {
        None => inventory.newest().await,
        Some(When::Epoch(epoch)) => inventory.plan(epoch.min(Epoch(u64::MAX - 1))).await,
        Some(When::WallMs(wall_ms)) => inventory.at_time(wall_ms).await,
    };
    match plan {
        Err(error) if error.is::<Unrestorable>() => {
            let mut spans = Vec::new();
            for epochs in inventory.survey(Epoch(0)).await?.spans {
                spans.push(describe_span(&inventory.with_times(epochs).await?));
            }
            ensure!(!spans.is_empty(), "the backup is incomplete: {error}");
            Err(anyhow!("{error}. It goes {}", spans.join(", and ")))
        }
        plan => plan,
    }
}

/// It has the old cluster's shape, unless the flags give another.
fn local_cluster(shape: &Shape, plan: &Plan, inherited: Inheritance) -> Result<ClusterFile> {
    let old = plan.shape();
    let old =
        Topology { partitions: old.partitions.len().try_into()?, lanes: old.lanes.try_into()? };
    let mut cluster = ClusterFile::local(shape.topology_or(old), DEFAULT_PORT + 1)?;
    let usual_ttl_s = cluster.settings().request_ttl.as_secs();
    cluster.settings.request_ttl_s = Some(inherited.request_ttl_s).filter(|&it| it != usual_ttl_s);
    cluster.settings.receipt_retention_s = inherited.receipt_retention_s;
    shape.tune(&mut cluster)?;
    Ok(cluster)
}

impl Job {
    fn run(self) -> Result<Restored> {
        let Job {
            mut inventory,
            ref plan,
            settings,
            mut deed,
            ref cluster,
            ref cluster_path,
            is_one_of_many,
            is_by_time,
            mut folders,
            ref means,
        } = self;
        let placement = Placement::from(cluster.topology());
        let partitions = folders.partitions();
        let is_wanted = |slot| partitions.contains(&placement.partition_of_slot(slot));
        let mut replay =
            Replay::begin(plan, deed.charter.genesis.time, is_wanted, &cluster.settings(), means)?;
        ensure!(
            !(is_by_time && replay.ends_at_unagreed_time()),
            "the cluster's time differed from its replicas' clocks or its sequencers' then. {}",
            asked_for(plan.epoch)
        );
        if cluster.founding.is_none() {
            deed.complete(replay.wall_ms(), cluster.topology());
            deed.omissions.receipts_before = replay.receipts_since();
        }
        let (charter, mut catalog) = (&deed.charter, replay.catalog()?);
        let (founding, certs) = (charter.founding(), Certs::beside(cluster_path));
        let has_tokens = || catalog.read(TOKENS.as_bytes(), 0, Position::MAX).is_some();
        let is_secure =
            settings.map_or_else(|| plan.base_settings().secure || has_tokens(), |it| it.secure);
        ensure!(
            !(is_secure && is_one_of_many) || certs.clone().if_present().is_some(),
            "the cluster was secure, so put certificates beside {}: `lockstep certs` makes them",
            cluster_path.display()
        );

        if cluster.founding.is_none() && (is_secure || has_tokens()) {
            deed.omissions.tokens = tokens::without_revoked(&catalog, plan.epoch, &mut inventory)?;
        }
        if let Some(table) = &deed.omissions.tokens {
            tokens::replace(&mut catalog, plan.epoch, table.clone())?;
        }

        let stores = folders.found(cluster, charter)?;
        let settings = cluster.settings().founded_on(charter.genesis.clone());
        // The new history has no horizon at first, so a receipt that had expired would count again.
        let horizon =
            settings.receipt_horizon(charter.genesis.time).max(deed.omissions.receipts_before);
        let rows = stores::fill(&stores, &mut replay, &catalog, &placement, &settings, horizon)?;
        let proof = replay.prove()?;
        folders.check_in_place()?;

        if is_secure && !is_one_of_many {
            certs.issue(cluster, &[])?;
        }
        certs.if_present().map(|certs| folders.give_tokens(&certs, &catalog)).transpose()?;
        if !is_one_of_many {
            ClusterFile { founding: Some(founding), ..cluster.clone() }.save(cluster_path)?;
        } else if cluster.founding.is_none() {
            deed.write(cluster_path, cluster)?;
            ClusterFile::pin(cluster_path, founding)?;
        }
        // A quiet cluster's last write may be long before the backup's end.
        let end_ms = if is_by_time { 0 } else { inventory.uploaded_ms(plan.epoch.next()) };
        let wall_ms = charter.genesis.wall_ms.max(end_ms.saturating_sub(1));
        folders.finish()?;
        Ok(Restored { founding, wall_ms, rows, proof })
    }
}

fn partition_of(name: NodeId) -> Option<lockstep_model::PartitionId> {
    if let NodeId::Replica(partition, _) = name { Some(partition) } else { None }
}

/// Temporary files go in `folder`.
pub fn means(folder: PathBuf) -> Means {
    let threads = thread::available_parallelism()
        .map_or(1, usize::from)
        .clamp(*THREADS.start(), *THREADS.end());
    Means { threads, memory_bytes: SORTING_BYTES, folder, read_bytes: Default::default() }
}

pub fn status(doing: &'static str, means: &Means) -> impl Fn() -> String + use<> {
    let read_bytes = means.read_bytes.clone();
    move || format!("{doing}: {} read", DecimalBytes(read_bytes.load(Relaxed)))
}

pub fn describe(proof: &Proof) -> String {
    let mut text = String::from("They match the hashes that the cluster recorded");
    for (partition, earlier) in &proof.unrecorded {
        text += &match earlier {
            Some(epoch) => {
                format!(", in partition {partition} as of epoch {epoch}, its last with a hash")
            }
            None => format!(", except that partition {partition} recorded none"),
        };
    }
    text + "."
}

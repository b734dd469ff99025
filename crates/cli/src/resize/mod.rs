//! `lockstep resize`: drives the [mover](lockstep_model::resize) against a running cluster.
//!
//! The command holds no state of its own, so running it again resumes. While it runs it keeps raising a count in
//! the configuration, by which a second command tells that it is not alone.

mod erase;
mod lanes;
mod local;
mod patience;
mod plan;
mod room;

use std::{
    io::{IsTerminal, stdin},
    ops::Range,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use lockstep_client::{Client, Error, NodeReport, api::node::Group};
use lockstep_model::{
    Config, Epoch, PartitionId, Topology,
    codec::{self, FORMAT_VERSION},
    era::MAX_LANES,
    resize::{Mover, Pace, Step},
    standby::{MAX_PARTITIONS, Stage},
};
use lockstep_platform::ClusterFile;
use tokio::time::{Instant, sleep};

use self::{local::LocalCluster, patience::Patience, room::Demand};
use crate::{
    connect::Connection,
    exit::{Exit, PartlyDone},
    output::{note, say},
};

const POLL_INTERVAL: Duration = Duration::from_millis(40);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// Before each move, so that a silent replica delays it little.
const ROOM_TIMEOUT: Duration = Duration::from_millis(300);
/// The rows that a partition has given away keep their room until they have been compacted.
const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(120);
const BEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A resize that has been silent for this long is taken for dead. It stops if it comes back.
pub const TURN_TIMEOUT: Duration = Duration::from_secs(4);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// For how long the cluster may be out of reach.
const MAX_OUTAGE: Duration = Duration::from_secs(120);
/// Readers get this long to finish a drained partition's change log, and partition 0 up to the second to copy it.
const DRAINED_GRACE: Duration = Duration::from_secs(3);
const MAX_FEED_GRACE: Duration = Duration::from_secs(3600);

/// Grow or shrink a running cluster
#[derive(clap::Args)]
#[command(after_help = "\
Prints its plan, moves slots until every partition has an equal share of size and load, and returns.
Transactions go on meanwhile. To change the lanes, every node restarts by itself, and transactions
wait for a few seconds. If the command is killed, run it again to resume.
An overloaded partition needs no resize while others have room: the cluster rebalances by itself.

With --dir it resizes a cluster of `lockstep up`, which starts and stops the nodes. Otherwise it waits
for you to run `lockstep join` on each new machine, and says which machines you may stop.

Examples:
  lockstep resize --dir /tmp/shop --partitions 8 --lanes 3
  lockstep resize --endpoint a1:7400 --partitions 12 --isolate drop-7
  lockstep resize --dir /tmp/shop --cancel")]
pub struct Args {
    /// The folder of a running `lockstep up`. It takes the place of --endpoint and --ca, and of a token while the root token is in force
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How many partitions the cluster should have
    #[arg(long, value_name = "N", required_unless_present_any = ["cancel", "lanes"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_PARTITIONS.into()))]
    partitions: Option<u16>,
    /// How many lanes it should have
    #[arg(long, value_name = "L", value_parser = clap::value_parser!(u16).range(1..=MAX_LANES.into()))]
    lanes: Option<u16>,
    /// Give the slot of this tag a partition of its own. It can be repeated
    #[arg(long, value_name = "TAG", requires = "partitions")]
    isolate: Vec<String>,
    /// Give up on new nodes that are not all ready after this many seconds [default: 600, or 60 with --dir]
    #[arg(long, value_name = "SECONDS")]
    join_timeout: Option<u32>,
    /// Stop a resize, wherever it runs. Slots that have moved stay where they are
    #[arg(long, conflicts_with_all = ["partitions", "lanes", "isolate"])]
    cancel: bool,
    /// Do not ask for confirmation on a terminal
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

/// One run of the command.
struct Operator {
    client: Client,
    name: u64,
    local: Option<LocalCluster>,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let local = args.dir.as_deref().map(LocalCluster::open).transpose()?;
    let client = match &local {
        Some(local) => local.connect(&args.connection).await?,
        None => args.connection.open().await?,
    };
    let operator = Operator { client, name: lockstep_platform::entropy(), local };
    if args.cancel {
        let config = operator.cancel(|_| true).await?;
        say(format_args!(
            "cancelled: the cluster has {} partitions",
            config.placement.topology().partitions
        ));
        return Ok(Exit::Done);
    }

    let before = operator.await_turn().await?;
    let has = before.placement.topology();
    let (partitions, lanes) =
        (args.partitions.unwrap_or(has.partitions), args.lanes.unwrap_or(has.lanes));
    ensure!(
        args.partitions.is_some() || before.standby.is_empty(),
        "an earlier resize is unfinished: give --partitions too"
    );
    operator.check(&before, Topology { partitions, lanes }).await?;
    let plan = match args.partitions {
        Some(_) => Some(plan::make(&operator.client, &before, partitions, &args.isolate).await?),
        None => None,
    };
    if lanes != has.lanes {
        say(format_args!(
            "plan: from {} to {lanes} lanes, which stops all transactions for a few seconds",
            has.lanes
        ));
    }
    if !args.yes && stdin().is_terminal() {
        note("go on? [y/N]");
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(answer.trim().eq_ignore_ascii_case("y"), "nothing was changed");
    }
    operator.take_turn(&before).await?;
    let default_s = if operator.local.is_some() { 60 } else { 600 };
    let join_timeout = Duration::from_secs(args.join_timeout.unwrap_or(default_s).into());
    let unfinished = PartlyDone("the resize is unfinished");
    if let Some((goal, demand)) = plan {
        let mover = Mover::new(goal, Pace::default(), &before);
        operator.drive(mover, &demand, join_timeout).await.context(unfinished)?;
    }
    if lanes != has.lanes {
        operator.change_lanes(lanes, join_timeout).await.context(unfinished)?;
    }
    let after = operator.finish().await.context(unfinished)?;
    ensure!(
        after.placement.topology() == Topology { partitions, lanes },
        "another resize has taken over, and has changed the cluster since"
    );
    let and_lanes = args.lanes.map_or(String::new(), |lanes| format!(" and {lanes} lanes"));
    say(format_args!("done: the cluster has {partitions} partitions{and_lanes}"));
    if operator.local.is_none() {
        show_spare_machines(&before, &after);
    }
    Ok(Exit::Done)
}

/// The configuration, and an epoch that is no earlier than its first. It waits out a short outage, and the pause
/// in a change of the lanes.
pub async fn read_config(client: &Client) -> anyhow::Result<(Config, Epoch)> {
    loop {
        match read_any_config(client).await? {
            (config, _) if config.is_paused() => sleep(POLL_INTERVAL).await,
            found => return Ok(found),
        }
    }
}

pub async fn read_any_config(client: &Client) -> anyhow::Result<(Config, Epoch)> {
    let deadline = Instant::now() + MAX_OUTAGE;
    let encoded = loop {
        match client.encoded_config().await {
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => break result?,
        }
    };
    if encoded.format < FORMAT_VERSION {
        // Each command reads the configuration before it does anything.
        crate::previous::run_instead()?;
    }
    ensure!(encoded.format == FORMAT_VERSION, "the cluster runs another release: use its program");
    Ok((
        codec::decode(&encoded.config).context("the configuration cannot be read")?,
        Epoch(encoded.epoch),
    ))
}

fn may_pass(error: &Error) -> bool {
    match error {
        Error::Unreachable(_) => true,
        Error::NotCommitted(answer) => Exit::of(answer) == Exit::Unknown,
        Error::Credentials(_) | Error::Zone(_) => false,
    }
}

fn check_nodes(reports: &[NodeReport], config: &Config, wanted: Topology) -> anyhow::Result<()> {
    for partition in config.placement.topology().all_partitions() {
        let own =
            reports.iter().filter(|it| it.node.group == Some(Group::Partition(partition.0.into())));
        ensure!(
            own.filter(|it| it.status.is_ok()).count() >= 2,
            "most replicas of partition {partition} cannot be reached"
        );
    }
    if wanted.lanes != config.topology().lanes {
        lanes::check_sequencers(reports, wanted.lanes)?;
    }
    Ok(())
}

fn show_spare_machines(before: &Config, after: &Config) {
    let removed = before.topology().nodes().filter(|&it| !after.topology().contains(it));
    let (registrars, spare): (Vec<_>, Vec<_>) =
        removed.partition(|it| after.registrars.contains(it));
    for (advice, nodes) in [
        ("you may stop and erase", spare),
        ("these hold no rows, but are registrars and must keep running:", registrars),
    ] {
        if !nodes.is_empty() {
            say(format_args!(
                "{advice} {}",
                Vec::from_iter(nodes.iter().map(ToString::to_string)).join(" ")
            ));
        }
    }
}

impl Operator {
    /// Fails if another resize is running.
    async fn await_turn(&self) -> anyhow::Result<Config> {
        let (first, _) = read_config(&self.client).await?;
        let deadline = Instant::now() + TURN_TIMEOUT;
        loop {
            let (config, _) = read_config(&self.client).await?;
            check_alone(&config, first.moves.operator)?;
            if config.moves.operator.is_none() || Instant::now() >= deadline {
                return Ok(config);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn check(&self, config: &Config, wanted: Topology) -> anyhow::Result<()> {
        let text = self.client.encoded_config().await?.cluster_file;
        let checked =
            ClusterFile::of_text(&text).and_then(|it| it.settings.check_memory(wanted.partitions));
        checked.map_err(anyhow::Error::msg)?;
        let mut patience = Patience::default();
        loop {
            let reports = self.client.statuses(STATUS_TIMEOUT).await;
            if patience.passes(check_nodes(&reports, config, wanted))? {
                break;
            }
            sleep(BEAT_INTERVAL / 5).await;
        }
        match &self.local {
            Some(local) => local.check(config.placement.topology(), wanted).await,
            None => Ok(()),
        }
    }

    /// Takes the place of any resize that was last seen in `planned`, the configuration that the plan was made for.
    async fn take_turn(&self, planned: &Config) -> anyhow::Result<()> {
        let take = |config: &Config| {
            if !self.has_turn(config) {
                check_alone(config, planned.moves.operator)?;
                ensure!(
                    (config.era, config.topology()) == (planned.era, planned.topology()),
                    "another `lockstep resize` has run since this plan was made. Nothing was changed: run this again"
                );
            }
            Ok((!self.has_turn(config)).then(|| self.beat(config.next())))
        };
        self.change(take).await.map(drop)
    }

    fn has_turn(&self, config: &Config) -> bool {
        config.moves.operator.is_some_and(|(name, _)| name == self.name)
    }

    fn check_turn(&self, config: &Config) -> anyhow::Result<()> {
        ensure!(self.has_turn(config), "the resize was cancelled, or another has taken over");
        Ok(())
    }

    fn beat(&self, mut next: Config) -> Config {
        next.moves.operator = Some((self.name, next.version));
        next
    }

    /// Proposes what `edit` makes of the configuration, until that is nothing.
    async fn change(
        &self,
        edit: impl Fn(&Config) -> anyhow::Result<Option<Config>>,
    ) -> anyhow::Result<Config> {
        loop {
            let (config, _) = read_config(&self.client).await?;
            let Some(next) = edit(&config)? else { return Ok(config) };
            self.propose(&next).await?;
        }
    }

    /// Says whether the change is known to have been made.
    async fn propose(&self, next: &Config) -> anyhow::Result<bool> {
        match self.client.propose_resize(next).await {
            Err(error) if may_pass(&error) => Ok(false),
            result => Ok(result?),
        }
    }

    async fn drive(
        &self,
        mut mover: Mover,
        demand: &Demand,
        join_timeout: Duration,
    ) -> anyhow::Result<()> {
        let (mut beat_at, mut reported_at) = (Instant::now(), Instant::now());
        // What is on standby, and the time and the epoch at which that was first seen.
        let mut standby = (Vec::new(), Instant::now(), Epoch(0));
        let mut short_since = None;
        loop {
            let (config, epoch) = read_config(&self.client).await?;
            self.check_turn(&config)?;
            if config.standby != standby.0 {
                standby = (config.standby.clone(), Instant::now(), epoch);
                self.call_for_machines(&config).await?;
            }
            let is_at = |stage| config.standby.first().is_some_and(|it| it.stage == stage);
            let is_exported = is_at(Stage::Drained) && self.has_open_snapshots(&config).await;
            let is_held = is_exported
                || is_at(Stage::Drained)
                    && config.records()
                    && (standby.1.elapsed() < DRAINED_GRACE
                        || !self.logs_are_read(&config, standby.2, standby.1).await);
            let beat = || (beat_at.elapsed() >= BEAT_INTERVAL).then(|| config.next());
            let next = match if is_held { Step::Wait } else { mover.next(&config) } {
                _ if is_at(Stage::Joining) && standby.1.elapsed() > join_timeout => {
                    let partition = self.give_up().await?.placement.topology().partitions;
                    bail!(
                        "not all replicas of partition {partition} came to serve, so the cluster stays at {partition} partitions. See their logs"
                    );
                }
                Step::Failed(cause) => {
                    self.give_up().await?;
                    bail!("the resize has stopped, because a move was cancelled: {cause}");
                }
                Step::Done => return Ok(()),
                Step::Propose(next) => match self.lack_of_room(demand, &config, &next).await {
                    None => {
                        short_since = None;
                        Some(*next)
                    }
                    Some((target, _))
                        if demand.relieves(target)
                            && (mover.postpone(target)
                                || short_since.get_or_insert_with(Instant::now).elapsed()
                                    < MAX_WAIT_FOR_ROOM) =>
                    {
                        beat()
                    }
                    Some((_, error)) => {
                        self.give_up().await?;
                        return Err(error.context("the resize has stopped"));
                    }
                },
                Step::Wait => beat(),
            };
            match next {
                Some(next) if self.propose(&self.beat(next.clone())).await? => {
                    beat_at = Instant::now()
                }
                Some(_) => {}
                None => sleep(POLL_INTERVAL).await,
            }
            if reported_at.elapsed() >= REPORT_INTERVAL {
                reported_at = Instant::now();
                let left: usize = mover.goal().left(&config).values().map(Vec::len).sum();
                let (moves, standby) = (config.moves.active.len(), config.standby.len());
                let verb = if is_at(Stage::Joining) { "joining" } else { "retiring" };
                let reason =
                    if is_exported { ", once an export or a backup has read them" } else { "" };
                note(format_args!(
                    "{left} slots left, {moves} moves under way, {standby} partitions {verb}{reason}"
                ));
            }
        }
    }

    /// A nearly full partition to which `next` begins a move. The plan misses rows that were not yet stored.
    async fn lack_of_room(
        &self,
        demand: &Demand,
        config: &Config,
        next: &Config,
    ) -> Option<(PartitionId, anyhow::Error)> {
        let begun = next.moves.active.iter().filter(|it| !config.moves.active.contains(it));
        let begun = Vec::from_iter(begun);
        if begun.is_empty() {
            return None;
        }
        let reports = self.client.statuses(ROOM_TIMEOUT).await;
        begun.into_iter().find_map(|it| Some((it.target, demand.check_move(&reports, it).err()?)))
    }

    /// Whether anyone is still reading a snapshot of a partition on standby.
    async fn has_open_snapshots(&self, config: &Config) -> bool {
        let active = u32::from(config.placement.topology().partitions);
        let reports = self.client.statuses(STATUS_TIMEOUT).await.into_iter();
        let retiring = reports
            .filter(|it| matches!(it.node.group, Some(Group::Partition(of)) if of >= active));
        retiring.flat_map(|it| it.status).any(|it| it.counters.get("open_snapshots") > Some(&0))
    }

    async fn call_for_machines(&self, config: &Config) -> anyhow::Result<()> {
        let (active, all) = (config.placement.topology().partitions, config.topology().partitions);
        match &self.local {
            _ if !config.is_joining(PartitionId(active)) => {}
            Some(local) => self.add_nodes(local).await?,
            None => self.ask_for_machines("rep", active..all),
        }
        Ok(())
    }

    fn ask_for_machines(&self, role: &str, Range { start, end }: Range<u16>) {
        note(format_args!(
            "waiting for {role}-{start}-0 to {role}-{}-2. Start each on a machine in its zone:\n  \
             lockstep join {role}-{start}-0 --endpoint {} --host HOST --dir DIR",
            end - 1,
            self.client.cluster().nodes[0].address
        ));
    }

    /// Whether any backup, and partition 0 for the feed, have the change logs of the partitions on standby, up to an epoch.
    async fn logs_are_read(&self, config: &Config, epoch: Epoch, drained_at: Instant) -> bool {
        let may_have_readers = config.records() && drained_at.elapsed() < MAX_FEED_GRACE;
        let copying = async { !may_have_readers || self.copy_retired_logs(epoch).await };
        let (is_copied, reports) = tokio::join!(copying, self.client.statuses(STATUS_TIMEOUT));
        if !is_copied {
            return false;
        }
        let mut retired =
            config.topology().all_partitions().filter(|&it| config.standby_of(it).is_some());
        config.backup.is_none()
            || retired.all(|partition| {
                let own = reports
                    .iter()
                    .filter(|it| it.node.group == Some(Group::Partition(partition.0.into())));
                own.flat_map(|it| &it.status)
                    .any(|it| it.counters.get("backup_epoch") >= Some(&epoch.0))
            })
    }

    /// Says whether two replicas have finished, and the third has too or cannot.
    async fn copy_retired_logs(&self, epoch: Epoch) -> bool {
        let copies = self.client.copy_retired_logs(epoch).await;
        let Some(error) = copies.iter().filter_map(|it| it.as_ref().err()).nth(1) else {
            return !copies.contains(&Ok(false));
        };
        note(format_args!("waiting to copy the retiring partitions' change logs: {error}"));
        sleep(BEAT_INTERVAL / 2).await;
        false
    }

    /// Stops the resize that is under way if `is_meant` says so, without waiting for the purges.
    async fn cancel(&self, is_meant: impl Fn(&Config) -> bool) -> anyhow::Result<Config> {
        let stop = |config: &Config| {
            let mut next = Mover::cancel(config).unwrap_or(config.next());
            next.moves.operator = None;
            Ok(Some(next).filter(|next| is_meant(config) && *next != config.next()))
        };
        self.change(stop).await?;
        self.finish().await
    }

    /// Stops this command's resize, and leaves alone any that has taken over.
    async fn give_up(&self) -> anyhow::Result<Config> {
        self.cancel(|config| config.moves.operator.is_none() || self.has_turn(config)).await
    }

    async fn finish(&self) -> anyhow::Result<Config> {
        let release = |mut next: Config| {
            next.moves.operator.take_if(|(name, _)| *name == self.name);
            next.lane_change.take_if(|_| next.moves.operator.is_none());
            next
        };
        let config = self.commit(release).await?;
        if let Some(local) = &self.local {
            self.remove_nodes(local).await?;
        }
        Ok(config)
    }

    /// A configuration that was in force at some moment during the call.
    async fn confirm(&self) -> anyhow::Result<Config> {
        self.commit(|next| if self.has_turn(&next) { self.beat(next) } else { next }).await
    }

    /// Makes a next version. Unlike one that is only read, it cannot come from a sequencer that lags.
    async fn commit(&self, edit: impl Fn(Config) -> Config) -> anyhow::Result<Config> {
        loop {
            let next = edit(read_config(&self.client).await?.0.next());
            if self.propose(&next).await? {
                return Ok(next);
            }
        }
    }
}

/// Fails if a resize has been at work since the configuration said `seen`.
fn check_alone(config: &Config, seen: Option<(u64, u32)>) -> anyhow::Result<()> {
    ensure!(
        [None, seen].contains(&config.moves.operator),
        "another `lockstep resize` is running: wait for it, or stop it with `lockstep resize --cancel`"
    );
    Ok(())
}

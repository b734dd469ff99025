//! `lockstep up`: a whole cluster on this machine, by default with each node in a process of its own.
//!
//! It is a launcher and not a supervisor. A node that dies stays dead, so that whoever killed it can
//! watch the others cope, and bring it back with `lockstep node`.

mod demo;
mod front_door;
mod health;
mod prepare;
mod processes;
mod sale;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    iter::zip,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use clap::value_parser;
use futures::future::join_all;
use lockstep_client::{Client, Credentials, Error, Options};
use lockstep_membership::founding::Founding;
use lockstep_migrate::needs_previous_program;
use lockstep_model::{NodeId, Topology, Zone, text};
use lockstep_platform::{Certs, ClusterFile, Overrides};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};

pub use self::prepare::lock;
pub use self::prepare::{runs_in, with_nodes};
use self::{
    front_door::Targets,
    prepare::Prepared,
    processes::{Ended, Processes},
};
use crate::{
    exit::Exit,
    init::{self, Progress},
    output::{note, progress, say},
    shape::Shape,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const REMINDER_INTERVAL: Duration = Duration::from_secs(15);

/// Start a cluster on this machine, or restart the one in a folder
#[derive(clap::Args)]
#[command(after_help = "\
Prints a line that begins `ready` once every node serves, and stops them all on Ctrl-C or SIGTERM.
A node that dies is reported, not restarted. Logs are in DIR/logs. A restart keeps the earlier flags,
except --packed and the delays.

Examples:
  lockstep up --dir /tmp/shop --partitions 8
  lockstep up --dir /tmp/shop --delay-ms 3
  lockstep up --dir /tmp/shop")]
pub struct Args {
    /// The cluster's folder: its cluster file, and a folder for each node
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    shape: Shape,
    /// The loopback port for clients. Each node takes two of the ports above it. 0 finds free ones [default: 7400]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(..65_535))]
    port: Option<u16>,
    /// Use TLS and tokens from now on. The certificates and the first token are put in DIR/certs
    #[arg(long)]
    secure: bool,
    /// Also serve a console that can start a drop, and pause, kill and restart nodes
    #[arg(long, conflicts_with = "secure")]
    demo: bool,
    /// Delay every message between nodes by D ms each way, such as 0.5 or 3. A restart does not keep it
    #[arg(long = "delay-ms", value_name = "D", value_parser = millis_as_micros)]
    link_delay_us: Option<u64>,
    /// Delay messages between zones by a further MS each way, and none within a zone. A restart does not keep it
    #[arg(long = "zone-delay-ms", value_name = "MS", value_parser = millis_as_micros)]
    zone_delay_us: Option<u64>,
    /// Give the replicas of each lane and zone one process. A restart does not keep it
    #[arg(long, conflicts_with = "demo")]
    packed: bool,
}

fn millis_as_micros(text: &str) -> Result<u64, String> {
    let max_ms = Overrides::MAX_LINK_DELAY_US as f64 / 1000.0;
    let millis = text.parse().ok().filter(|millis| (0.0..=max_ms).contains(millis));
    let millis = millis.ok_or(format!("give a number of milliseconds from 0 to {max_ms}"))?;
    Ok((millis * 1000.0).round() as u64)
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let Prepared { file, front_door, _lock } = prepare::prepare(&args)?;
    let endpoint = front_door.local_addr()?;
    let (targets, followed) = watch::channel(Targets::of(&file.nodes));
    let (sequencers, replicas) =
        (targets.borrow().sequencers.len(), targets.borrow().replicas.len());
    tokio::spawn(front_door::serve(front_door, followed));

    let (orders, inbox) = mpsc::channel(1);
    let certs = Certs::beside(&args.dir.join(ClusterFile::NAME)).if_present();
    let console = match (args.demo, &certs) {
        (false, None) => format!("http://{endpoint}/"),
        (false, Some(_)) => format!("https://{endpoint}/"),
        (true, None) => {
            format!("http://{}/", demo::serve(endpoint, file.nodes.len(), orders).await?)
        }
        (true, Some(_)) => bail!("the demo's buttons take no token, so use an open cluster for it"),
    };

    let mut processes = Processes::new(&args.dir);
    let life = async {
        start(&file, &args, certs.as_ref(), &mut processes).await?;
        say(format_args!(
            "ready at {endpoint}: {sequencers} sequencers and {replicas} replicas, logs in {}, console at {console}",
            processes.logs().display()
        ));
        let [link, zone] = [args.link_delay_us, args.zone_delay_us].map(|it| it.unwrap_or(0));
        crate::status::delay_warning(link, zone).into_iter().for_each(note);
        if let Some(certs) = &certs {
            note(format_args!(
                "it is secure. To be its admin:\n  {}",
                crate::certs::exports(certs)
            ));
        }
        look_after(&mut processes, (&file, &args.dir), &targets, inbox).await
    };
    tokio::select! {
        // Ctrl-C reaches the nodes too, and their deaths are then no news.
        biased;
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        result = life => result?,
    }
    drop(processes);
    note("stopped");
    Ok(Exit::Done)
}

/// Starts every node, founds a new cluster, and waits until each node has been seen serving.
async fn start(
    file: &ClusterFile,
    Args { dir, packed, .. }: &Args,
    certs: Option<&Certs>,
    processes: &mut Processes,
) -> anyhow::Result<()> {
    let bar = progress("starting nodes", Some(file.nodes.len()));
    let names = Vec::from_iter(file.nodes.iter().map(|node| node.name));
    let lanes =
        names.iter().filter(|it| matches!(it, NodeId::Sequencer(..))).count() / Zone::ALL.len();
    let topology = Topology { lanes: lanes as u16, ..file.topology() };
    let mut packs = BTreeMap::<_, Vec<_>>::new();
    for name in names {
        match name {
            NodeId::Replica(partition, zone)
                if *packed && !needs_previous_program(&dir.join(name.to_string()))? =>
            {
                packs.entry((topology.dispatcher_of(partition), zone)).or_default().push(name);
            }
            _ => processes.start(name)?,
        }
        bar.inc(1);
        tokio::task::yield_now().await;
    }
    packs.into_iter().try_for_each(|(place, names)| processes.start_packed(place, names))?;

    bar.set_message("nodes serving");
    let mut waiting: Vec<_> = file.nodes.iter().collect();
    let mut reminder = Instant::now() + REMINDER_INTERVAL;
    let (mut is_new, mut client) = (file.founding.is_none(), None);
    while let Some(first) = waiting.first() {
        if is_new && let Some(founding) = found(&file.nodes[0].api, certs, &mut client).await? {
            ClusterFile::pin(&dir.join(ClusterFile::NAME), founding)?;
            (is_new, client) = (false, None);
        }
        bar.set_position((file.nodes.len() - waiting.len()) as u64);
        if Instant::now() >= reminder {
            let (count, name) = (waiting.len(), first.name);
            let line = format!("waiting for {count} nodes, such as {name}: `status` says why");
            bar.suspend(|| note(line));
            reminder += REMINDER_INTERVAL;
        }
        sleep(PROBE_INTERVAL).await;
        let probes = waiting.iter().map(|node| timeout(PROBE_TIMEOUT, health::probe(&node.api)));
        let answers = join_all(probes).await.into_iter().map(|it| it.ok()?.ok()?);
        let serving = zip(&waiting, answers).filter_map(|(node, it)| Some((node.name, it?)));
        let serving = BTreeMap::from_iter(serving.filter(|_| !is_new));
        // The file may also list nodes that a resize has retired, or has yet to add.
        let active = serving.iter().find(|(name, _)| matches!(name, NodeId::Sequencer(..)));
        waiting.retain(|node| {
            !serving.contains_key(&node.name) && active.is_none_or(|it| it.1.contains(node.name))
        });
        if let Some(Ended { names, status, log }) = processes.reap().first() {
            bail!("{names} ended while starting ({status}). {}", last_words(log));
        }
    }
    Ok(())
}

/// Those of the root token, if the cluster is secure.
pub fn credentials(certs: Option<&Certs>) -> anyhow::Result<Credentials> {
    let Some(certs) = certs else { return Ok(Credentials::default()) };
    let path = certs.root_token();
    let token = fs::read(&path).and_then(|saved| text::decode(&saved));
    let token = token.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Credentials::new(&certs.ca(), &token)?)
}

/// Tries to do what `lockstep init` does, and returns the founding to pin.
async fn found(
    endpoint: &str,
    certs: Option<&Certs>,
    client: &mut Option<Client>,
) -> anyhow::Result<Option<Founding>> {
    if client.is_none() {
        match Client::connect_as(endpoint, credentials(certs)?, Options::default()).await {
            Err(Error::Unreachable(_)) => {}
            result => *client = Some(result?),
        }
    }
    let Some(client) = client else { return Ok(None) };
    Ok(match init::attempt(client, None).await? {
        Progress::Founded(charter) | Progress::WasFounded(charter) => Some(charter.founding()),
        Progress::WasPinned(founding) => Some(founding),
        Progress::WaitsFor(_) => None,
    })
}

/// Reports deaths, starts and stops the nodes that a resize adds and removes, and carries out the orders of the demo's console.
async fn look_after(
    processes: &mut Processes,
    (file, dir): (&ClusterFile, &Path),
    targets: &watch::Sender<Arc<Targets>>,
    mut orders: mpsc::Receiver<demo::Order>,
) -> anyhow::Result<()> {
    let mut child_changed = signal(SignalKind::child())?;
    let names = |file: &ClusterFile| BTreeSet::from_iter(file.nodes.iter().map(|node| node.name));
    let (path, mut listed, mut text) = (dir.join(ClusterFile::NAME), names(file), None);
    let (mut nodes, mut added) = (file.nodes.clone(), BTreeSet::new());
    let (mut removed, mut next_removal) = (BTreeSet::new(), Instant::now());
    loop {
        for Ended { names, status, .. } in processes.reap() {
            note(format_args!("{names} ended ({status}); `lockstep node` restarts it"));
        }
        let latest = fs::read(&path).ok();
        if latest != text
            && let Ok(file) = ClusterFile::load(&path)
        {
            let wanted = names(&file);
            removed.extract_if(.., |it| wanted.contains(it)).for_each(|it| processes.remove(it));
            removed.extend(listed.difference(&wanted).copied());
            added.retain(|node| wanted.contains(node));
            added.extend(wanted.difference(&listed));
            // A node that has been replaced is not where the file says.
            nodes.retain(|it| wanted.contains(&it.name));
            nodes.extend(file.nodes.into_iter().filter(|it| !listed.contains(&it.name)));
            targets.send_replace(Targets::of(&nodes));
            listed = wanted;
        }
        text = latest;
        // One at a time, since each start or stop takes the cores and the disk of the nodes that serve.
        if Instant::now() >= next_removal
            && let Some(node) = removed.pop_first()
        {
            processes.remove(node);
            next_removal = Instant::now() + PROBE_INTERVAL;
        }
        if let Some(Err(error)) = added.pop_first().map(|node| processes.add(node)) {
            note(format_args!("{error:#}"));
        }
        tokio::select! {
            _ = child_changed.recv() => {}
            () = sleep(PROBE_INTERVAL) => {}
            Some(order) = orders.recv() => order.carry_out(processes),
        }
    }
}

fn last_words(path: &Path) -> String {
    let log = fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    format!("The end of {}:\n{}", path.display(), lines[lines.len().saturating_sub(5)..].join("\n"))
}

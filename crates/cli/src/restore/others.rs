//! Whether a host may be restored beside what already runs at the cluster file's addresses.
//!
//! Founders wait for each other, so a host that is late must still be restored. If its nodes have run after all, a
//! restored folder is an old copy of theirs, and catches up before it votes as any old disk does.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use lockstep_client::{Client, Credentials, Options};
use lockstep_model::{NodeId, Zone};
use lockstep_platform::{Certs, ClusterFile, NodeEntry};
use tokio::{net::TcpStream, time::timeout};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// `own` are this host's nodes.
pub async fn check(cluster: &ClusterFile, cluster_path: &Path, own: &[NodeId]) -> Result<()> {
    let probes =
        cluster.nodes.iter().map(|node| timeout(PROBE_TIMEOUT, TcpStream::connect(&node.api)));
    let answers = cluster.nodes.iter().zip(join_all(probes).await);
    let running = Vec::from_iter(answers.filter(|it| matches!(it.1, Ok(Ok(_)))).map(|it| it.0));
    let Some(NodeEntry { name, api, .. }) = running.first() else { return Ok(()) };
    check_awaited(cluster, cluster_path, own, &running)
        .await
        .with_context(|| format!("something runs at {api}, the address of {name}"))
}

async fn check_awaited(
    cluster: &ClusterFile,
    cluster_path: &Path,
    own: &[NodeId],
    running: &[&NodeEntry],
) -> Result<()> {
    let is_late = cluster.founding.is_some() && running.iter().all(|it| !own.contains(&it.name));
    ensure!(is_late, "stop the old cluster, and all nodes on this host");
    let credentials = match (Certs::beside(cluster_path).if_present(), Credentials::token_in_env())
    {
        (Some(certs), token) if !token.is_empty() => Ok(Credentials::new(&certs.ca(), &token)?),
        (certs, _) => crate::up::credentials(certs.as_ref()),
    };
    let ask = async {
        let endpoints = Vec::from_iter(running.iter().map(|it| it.api.as_str())).join(",");
        let client = Client::connect_as(&endpoints, credentials?, Options::default()).await?;
        anyhow::Ok((crate::init::standings(&client).await?, client.statuses(PROBE_TIMEOUT).await))
    };
    let (standings, reports) = ask.await.context(
        "it cannot be asked whether it waits for this host. Stop it on all hosts, or set LOCKSTEP_TOKEN \
         to the root token",
    )?;
    let is_restored =
        |node: &&NodeEntry| standings.get(&node.name).is_some_and(|it| it.pin == cluster.founding);
    ensure!(
        running.iter().all(is_restored),
        "not all that runs is the restored cluster: stop the old one"
    );
    let serves = |node: NodeId| {
        let mut all = reports.iter().filter(|it| it.node.name == node.to_string());
        all.any(|it| it.status.as_ref().is_ok_and(|status| status.serving))
    };
    ensure!(
        !own.iter().all(|node| Zone::ALL.into_iter().any(|zone| serves(node.in_zone(zone)))),
        "the restored cluster already serves. Start this host's nodes on empty folders, and they will \
         catch up from their groups"
    );
    Ok(())
}

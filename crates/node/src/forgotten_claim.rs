//! How a machine that came in by `lockstep replace` finds its own address again, once it has lost its disk.
//!
//! Its cluster file may still list the machine before it. So an empty folder that cannot run at the listed address asks
//! its peers for the latest claim to its name. It takes that up if the claim's address leads to this very process.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use lockstep_membership::{founding::Founding, layout::Site};
use lockstep_model::Zone;
use lockstep_platform::{
    ClusterFile, NodeEntry, address,
    membership::{Membership, Replacement},
    reactor::Reactor,
    security::Identity,
};

use crate::{
    NodeError, NodeOptions, Protection, founding::has_never_joined, handover::hand_back,
    listen::local_addresses, node::open_folder, transport::Transport,
};

const TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Says whether the node must start again: its folder has taken up a claim, or needs the previous program.
pub fn recall(cluster: &ClusterFile, options: &NodeOptions) -> Result<bool, NodeError> {
    let NodeOptions { name, folder, .. } = options;
    let is_empty = |folder: &Path, data: &Path| {
        (!data.exists() || has_never_joined(folder, data))
            && Membership::load(folder, *name).is_ok_and(|it| it.known.site().is_none())
    };
    let Some(pin) = cluster.founding.filter(|_| is_empty(folder, &folder.join("data"))) else {
        return Ok(false);
    };
    let (claim, site) = match ask_peers(cluster, options, pin) {
        Ok(Some(found)) => found,
        Err(NodeError::NotUpgraded) => {
            let locked = open_folder(cluster, options)?;
            if is_empty(locked.path(), &locked.data_dir()) {
                hand_back(&locked)?;
            }
            return Ok(true);
        }
        _ => return Ok(false),
    };
    if cluster.node(*name) == Some(&claim.node)
        || !leads_here(&claim.node, options).unwrap_or(false)
    {
        return Ok(false);
    }
    let folder = open_folder(cluster, options)?;
    if is_empty(folder.path(), &folder.data_dir()) {
        tracing::info!("{name} has lost its folder, and its peers know it at {}", claim.node.api);
        Membership::load(folder.path(), *name)?.settle_with(claim, site, &cluster.nodes)?;
    }
    Ok(true)
}

fn ask_peers(
    cluster: &ClusterFile,
    options: &NodeOptions,
    pin: Founding,
) -> Result<Option<(Replacement, Site)>, NodeError> {
    let (name, mut reactor) = (options.name, Reactor::new()?);
    let (membership, unused) =
        (Membership::load(&options.folder, name)?.in_memory(), address::listen("127.0.0.1:0")?);
    let mut transport =
        Transport::new(Arc::new(cluster.clone()), name, membership, unused, &reactor)?;
    if let Protection::Secure(certs) = &options.protection {
        transport.secure(Identity::load(certs, name)?.into(), None);
    }
    transport.pin(reactor.now(), pin);
    let deadline = reactor.now() + TIMEOUT;
    while reactor.now() < deadline {
        let siblings =
            Zone::ALL.map(|zone| name.in_zone(zone)).into_iter().filter(|&it| it != name);
        siblings.for_each(|it| transport.call_on(it));
        transport.call_on_first_lane();
        transport.send(reactor.now(), std::iter::empty());
        let until = reactor.now() + POLL_INTERVAL;
        transport.receive(&mut reactor, until, |_, _, _| {})?;
        let mut sites = transport.offers().into_iter().map(|it| it.site);
        if let Some(found) = sites.find_map(|site| Some((transport.offered_claim(site)?, site))) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Listens as that node would, and sends itself a random word by way of the node's address.
fn leads_here(node: &NodeEntry, options: &NodeOptions) -> io::Result<bool> {
    let listener = address::listen(&local_addresses(node, options.listen).peer)?;
    let word = lockstep_platform::entropy().to_le_bytes();
    TcpStream::connect_timeout(&address::resolve(&node.peer)?, TIMEOUT)?.write_all(&word)?;
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        // Its peers call here too.
        let Ok((mut caller, _)) = listener.accept() else {
            thread::sleep(POLL_INTERVAL);
            continue;
        };
        let mut heard = word.map(|_| 0);
        caller.set_read_timeout(Some(TIMEOUT / 4))?;
        if caller.read_exact(&mut heard).is_ok() && heard == word {
            return Ok(true);
        }
    }
    Ok(false)
}

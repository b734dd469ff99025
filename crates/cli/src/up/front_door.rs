//! One port that keeps working whichever node is killed or paused.
//!
//! Each new connection is joined to a sequencer that has answered a probe just now. The door copies
//! bytes and knows no protocol. It is off the fast path: the Rust client asks it only where the
//! nodes are, and then talks to them directly.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use lockstep_model::NodeId;
use lockstep_platform::NodeEntry;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout_at},
};

use super::health::is_serving;

/// Beyond this, new connections wait in the kernel's backlog.
const CONNECTIONS: usize = 8192;
/// How long one node has to answer before the next is asked as well.
const STAGGER: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(3);
/// How much longer to look for a serving node, once one has said that it is not.
const TIMEOUT_FOR_BETTER: Duration = Duration::from_millis(300);
/// All sequencers restart together in a change of era, and a replica would refuse a transaction for good.
const TIMEOUT_FOR_RESTART: Duration = Duration::from_secs(1);

/// The API addresses behind the door.
pub struct Targets {
    pub sequencers: Vec<String>,
    /// With every sequencer gone, these can still describe the cluster to `lockstep status`.
    pub replicas: Vec<String>,
}

impl Targets {
    pub fn of(nodes: &[NodeEntry]) -> Arc<Targets> {
        let of_role = |is_replica| {
            let own =
                nodes.iter().filter(|it| matches!(it.name, NodeId::Replica(..)) == is_replica);
            own.map(|it| it.api.clone()).collect()
        };
        Arc::new(Targets { sequencers: of_role(false), replicas: of_role(true) })
    }
}

pub async fn serve(listener: TcpListener, targets: watch::Receiver<Arc<Targets>>) {
    let room = Arc::new(Semaphore::new(CONNECTIONS));
    for turn in 0.. {
        let permit = room.clone().acquire_owned().await.expect("never closed");
        let Ok((client, _)) = listener.accept().await else {
            // Out of file descriptors, most likely. Closing connections will free some.
            sleep(STAGGER).await;
            continue;
        };
        let targets = targets.borrow().clone();
        tokio::spawn(async move {
            // The client sees any failure as a closed connection, as it would from the node itself.
            let _ = join(client, &targets, turn).await;
            drop(permit);
        });
    }
}

async fn join(mut client: TcpStream, targets: &Targets, turn: usize) -> io::Result<()> {
    let deadline = Instant::now() + TIMEOUT_FOR_RESTART;
    let address = loop {
        match best(&targets.sequencers, turn).await {
            Some(sequencer) => break sequencer,
            None if Instant::now() < deadline => sleep(STAGGER).await,
            None => {
                break best(&targets.replicas, turn).await.ok_or(io::ErrorKind::NotConnected)?;
            }
        }
    };
    let mut node = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    copy_bidirectional(&mut client, &mut node).await.map(drop)
}

/// A node that is serving, or failing that one that can at least say why not.
async fn best(addresses: &[String], turn: usize) -> Option<&str> {
    let in_turn = addresses.iter().cycle().skip(turn % addresses.len()).take(addresses.len());
    let ask = |(place, address)| async move {
        if place > 0 {
            sleep(STAGGER * place).await;
        }
        (address, is_serving(address).await)
    };
    let mut probes: FuturesUnordered<_> = (0..).zip(in_turn.map(String::as_str)).map(ask).collect();
    let (mut deadline, mut alive) = (Instant::now() + TIMEOUT, None);
    while let Ok(Some((address, health))) = timeout_at(deadline, probes.next()).await {
        match health {
            Ok(true) => return Some(address),
            Ok(false) => {
                alive = Some(address);
                deadline = deadline.min(Instant::now() + TIMEOUT_FOR_BETTER);
            }
            Err(_) => {}
        }
    }
    alive
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn listener() -> (TcpListener, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (listener, address)
    }

    /// A node that gives every request the same reply.
    async fn node(reply: &'static str) -> String {
        let (listener, address) = listener().await;
        tokio::spawn(answer_all(listener, reply));
        address
    }

    async fn answer_all(listener: TcpListener, reply: &str) {
        while let Ok((mut caller, _)) = listener.accept().await {
            let _ = caller.read(&mut [0; 100]).await;
            let _ = caller.write_all(reply.as_bytes()).await;
        }
    }

    async fn assert_door_leads_to(reply: &str, sequencers: Vec<String>) {
        let (door, address) = listener().await;
        let (turns, replicas) = (sequencers.len(), vec![node("HTTP/1.1 200 replica").await]);
        tokio::spawn(serve(door, watch::channel(Arc::new(Targets { sequencers, replicas })).1));
        for _ in 0..turns {
            let (mut client, mut heard) =
                (TcpStream::connect(&address).await.unwrap(), String::new());
            client.write_all(b"hello").await.unwrap();
            client.read_to_string(&mut heard).await.unwrap();
            assert_eq!(heard, reply);
        }
    }

    const DEAD: &str = "127.0.0.1:1";
    const SERVING: &str = "HTTP/1.1 200 sequencer";
    const BEHIND: &str = "HTTP/1.1 503 sequencer";

    #[tokio::test]
    async fn the_door_passes_over_dead_paused_and_lagging_sequencers() {
        let (_never_accepts, paused) = listener().await;
        let sequencers = vec![DEAD.into(), paused, node(BEHIND).await, node(SERVING).await];
        assert_door_leads_to(SERVING, sequencers).await;
    }

    #[tokio::test]
    async fn the_door_waits_for_a_sequencer_that_is_restarting() {
        let (restarting, address) = listener().await;
        tokio::spawn(async move {
            drop(restarting.accept().await);
            answer_all(restarting, SERVING).await;
        });
        assert_door_leads_to(SERVING, vec![address]).await;
    }

    #[tokio::test]
    async fn without_a_majority_the_door_leads_to_whoever_is_left() {
        assert_door_leads_to(BEHIND, vec![DEAD.into(), node(BEHIND).await]).await;
        assert_door_leads_to("HTTP/1.1 200 replica", vec![DEAD.into()]).await;
    }
}

//! How the hosts of a cluster take each step together.
//!
//! The host of the first sequencer is the *chair*. It listens at that node's address for clients, and
//! the others connect to it, with their nodes' certificates if the cluster has any. For each step,
//! every host sends one value for each of its nodes, and gets back those of all nodes.
//!
//! Nothing is resent. If a host leaves, the meeting ends for all, and they begin again. A host that
//! loses its power closes no connection, so all send heartbeats, and one that falls silent has left.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{
    StreamExt,
    future::{select_all, try_join_all},
    stream::FuturesUnordered,
};
use lockstep_model::{
    NodeId,
    codec::{self, FORMAT_VERSION},
};
use lockstep_platform::{
    ClusterFile, address,
    security::{Identity, certified_name},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, WriteHalf},
    net::{TcpListener, TcpStream},
    sync::{Mutex, mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Job, Patience, folders::Host};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SILENCE: Duration = Duration::from_secs(20);
/// What a client sends to the chair's port reads as a longer frame.
const MAX_FRAME_BYTES: u32 = 64 << 20;

/// Why another host takes no further part.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Trouble {
    #[error("the host of {0} has left")]
    Left(NodeId),
    #[error("the host of {0} has given up: {1}")]
    GaveUp(NodeId, String),
}

#[derive(Serialize, Deserialize)]
enum Frame {
    Greeting { format: u32, cluster: String, nodes: Vec<NodeId> },
    Values(Values),
    GivingUp(String),
    Heartbeat,
}

type Values = BTreeMap<NodeId, Vec<u8>>;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Meeting {
    is_chair: bool,
    /// The chair has one for each other host. The others have one, for the chair.
    peers: Vec<Peer>,
}

struct Peer {
    nodes: Vec<NodeId>,
    writer: Arc<Mutex<WriteHalf<Box<dyn Stream>>>>,
    inbox: mpsc::Receiver<Values>,
    trouble: watch::Receiver<Option<Trouble>>,
    /// The reader and the heartbeat, which end when this is dropped.
    _tasks: JoinSet<()>,
}

impl Meeting {
    /// The chair returns once every node's host is there.
    pub async fn open(job: &Job, cluster: &ClusterFile, host: &Host) -> anyhow::Result<Meeting> {
        let mine: Vec<_> = host.nodes.iter().map(|node| node.name).collect();
        if mine.len() == cluster.nodes.len() {
            return Ok(Meeting { is_chair: true, peers: Vec::new() });
        }
        let chair = cluster.topology().nodes().next().expect("a cluster has nodes");
        let address = host.locate(cluster.node(chair).expect("it is listed")).api;
        let tls = job.certs.as_ref().map(|it| Identity::load_without_root(it, mine[0]));
        let (tls, is_chair) = (tls.transpose()?, mine.contains(&chair));
        (job.report)(&format!("meeting the other hosts at {address}: run this command on each"));
        let peers = if is_chair {
            let listener =
                address::listen(&address).with_context(|| format!("cannot listen on {address}"))?;
            ensure!(
                tls.is_some() || job.insecure || listener.local_addr()?.ip().is_loopback(),
                "will not listen on {address} without certificates: pass --certs or --insecure"
            );
            gather(job, cluster, &mine, TcpListener::from_std(listener)?, tls.as_ref()).await?
        } else {
            let (format, cluster) = (FORMAT_VERSION, cluster.id.clone());
            let greeting = Frame::Greeting { format, cluster, nodes: mine };
            let stream = dial(job, chair, &address, tls.as_ref(), &greeting).await?;
            vec![Peer::new(job, vec![chair], stream)]
        };
        Ok(Meeting { is_chair, peers })
    }

    pub fn has_others(&self) -> bool {
        !self.peers.is_empty()
    }

    /// Returns once every host has come this far, with the values of all.
    pub async fn share<T: Serialize + DeserializeOwned>(
        &mut self,
        mine: impl IntoIterator<Item = (NodeId, T)>,
    ) -> anyhow::Result<BTreeMap<NodeId, T>> {
        let encode = |(name, value)| (name, codec::encode(&value).to_vec());
        let mut values: Values = mine.into_iter().map(encode).collect();
        if self.is_chair {
            let theirs = try_join_all(self.peers.iter_mut().map(Peer::receive)).await?;
            values.extend(theirs.into_iter().flatten());
        }
        let frame = Frame::Values(values.clone());
        for peer in &mut self.peers {
            peer.send(&frame).await;
        }
        if !self.is_chair {
            values = self.peers[0].receive().await?;
        }
        values.into_iter().map(|(name, value)| Ok((name, codec::decode(&value)?))).collect()
    }

    /// Does `work`, unless the meeting ends first.
    pub async fn during<T>(
        &mut self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        if self.peers.is_empty() {
            return work.await;
        }
        let troubles = select_all(self.peers.iter_mut().map(|peer| Box::pin(peer.trouble())));
        tokio::select! {
            biased;
            (trouble, ..) = troubles => Err(trouble.into()),
            result = work => result,
        }
    }

    /// Tells the others why this host stops, so that they stop too.
    pub async fn give_up(&mut self, error: &anyhow::Error) {
        for peer in &mut self.peers {
            peer.send(&Frame::GivingUp(format!("{error:#}"))).await;
        }
        self.await_ends().await;
    }

    /// To be called after the last step.
    pub async fn adjourn(&mut self) {
        if self.is_chair {
            self.await_ends().await;
        }
    }

    /// Closing a socket that has unread data resets it, and could lose the last frame sent.
    async fn await_ends(&mut self) {
        let ends = self.peers.iter_mut().map(Peer::trouble);
        _ = timeout(GREETING_TIMEOUT, futures::future::join_all(ends)).await;
    }
}

async fn gather(
    job: &Job,
    cluster: &ClusterFile,
    mine: &[NodeId],
    listener: TcpListener,
    tls: Option<&Identity>,
) -> anyhow::Result<Vec<Peer>> {
    let greet = async |socket: TcpStream| {
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match tls {
            Some(tls) => Box::new(TlsAcceptor::from(tls.accepting.clone()).accept(socket).await?),
            None => Box::new(socket),
        };
        anyhow::Ok((read_frame(&mut stream).await?, stream))
    };
    let (mut peers, mut greetings) = (Vec::<Peer>::new(), FuturesUnordered::new());
    let (mut patience, mut newcomers) = (Patience::new(job), Vec::<(Peer, Instant)>::new());
    loop {
        peers.retain(Peer::is_present);
        for (mut peer, came) in std::mem::take(&mut newcomers) {
            let is_held = |it: &&NodeId| peers.iter().any(|peer| peer.nodes.contains(it));
            let own = peer.nodes.iter().find(|it| mine.contains(it));
            match own.or(peer.nodes.iter().find(is_held)) {
                _ if !peer.is_present() => {}
                None => peers.push(peer),
                // The other connection may be from before this very host lost its power.
                Some(_) if own.is_none() && came.elapsed() < max_silence(job) * 5 / 4 => {
                    newcomers.push((peer, came));
                }
                Some(name) => {
                    let reason = format!("another host has a folder of {name} too");
                    peer.send(&Frame::GivingUp(reason)).await;
                }
            }
        }
        let is_here = |it: &NodeId| mine.contains(it) || peers.iter().any(|p| p.nodes.contains(it));
        let missing = cluster.topology().nodes().filter(|it| !is_here(it));
        let disputed = newcomers.iter().map(|(peer, _)| peer.nodes[0]);
        let missing = Vec::from_iter(missing.chain(disputed));
        let Some(first) = missing.first() else { return Ok(peers) };
        let waited_for = format!(
            "the hosts of {} nodes, such as {first}. If a node has lost its folder, make an empty one",
            missing.len()
        );
        tokio::select! {
            biased;
            Some(greeted) = greetings.next() => {
                let Ok(Ok((Frame::Greeting { format, cluster: id, nodes }, stream))) = greeted else {
                    continue;
                };
                let is_listed = nodes.iter().all(|&it| cluster.topology().contains(it));
                let refusal = match nodes[..] {
                    [] => continue,
                    _ if format != FORMAT_VERSION => Some("it runs another version"),
                    _ if id != cluster.id || !is_listed => Some("it migrates another cluster"),
                    _ => None,
                };
                let mut peer = Peer::new(job, nodes, stream);
                match refusal {
                    Some(reason) => peer.send(&Frame::GivingUp(reason.into())).await,
                    None => {
                        peer.send(&Frame::Heartbeat).await;
                        newcomers.push((peer, Instant::now()));
                    }
                }
            }
            waited = patience.wait_for(&waited_for) => waited?,
            Ok((socket, _)) = listener.accept() => {
                greetings.push(timeout(GREETING_TIMEOUT, greet(socket)));
            }
        }
    }
}

/// Returns once the chair has answered. A node that runs at its address accepts connections too.
async fn dial(
    job: &Job,
    chair: NodeId,
    address: &str,
    tls: Option<&Identity>,
    greeting: &Frame,
) -> anyhow::Result<Box<dyn Stream>> {
    let connect = async || -> anyhow::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let Some(tls) = tls else { return Ok(Box::new(socket) as Box<dyn Stream>) };
        let connector = TlsConnector::from(tls.dialling.clone());
        Ok(Box::new(connector.connect(certified_name(chair), socket).await?))
    };
    let greet = async || {
        let mut stream = connect().await?;
        write_frame(&mut stream, greeting).await;
        let answer = read_frame(&mut stream).await;
        anyhow::Ok((answer.context("what runs there is not `lockstep migrate`")?, stream))
    };
    let mut patience = Patience::new(job);
    loop {
        let error = match timeout(GREETING_TIMEOUT, greet()).await {
            Ok(Ok((Frame::GivingUp(reason), _))) => bail!(Trouble::GaveUp(chair, reason)),
            Ok(Ok((_, stream))) => return Ok(stream),
            Ok(Err(error)) => error,
            Err(elapsed) => elapsed.into(),
        };
        patience.wait_for(&format!("the host of {chair}, at {address} ({error})")).await?;
    }
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<Frame> {
    let (length, mut bytes) = (stream.read_u32().await?, Vec::new());
    if length > MAX_FRAME_BYTES {
        bail!("it is not `lockstep migrate`");
    }
    stream.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(codec::decode(&bytes)?)
}

/// The reader notices if the connection has failed.
async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), frame: &Frame) {
    let encoded = codec::encode(frame);
    let bytes = [&(encoded.len() as u32).to_be_bytes(), &encoded[..]].concat();
    _ = stream.write_all(&bytes).await;
    _ = stream.flush().await;
}

/// A host that comes back must still be waiting when the others notice that it was gone.
fn max_silence(job: &Job) -> Duration {
    MAX_SILENCE.min(job.timeout / 2)
}

impl Peer {
    fn new(job: &Job, nodes: Vec<NodeId>, stream: Box<dyn Stream>) -> Peer {
        let (mut reader, writer) = tokio::io::split(stream);
        let ((received, inbox), (ended, trouble)) = (mpsc::channel(1), watch::channel(None));
        let (name, max_silence, mut tasks) = (nodes[0], max_silence(job), JoinSet::new());
        tasks.spawn(async move {
            let trouble = loop {
                match timeout(max_silence, read_frame(&mut reader)).await {
                    Ok(Ok(Frame::Heartbeat)) => {}
                    Ok(Ok(Frame::Values(values))) => _ = received.send(values).await,
                    Ok(Ok(Frame::GivingUp(reason))) => break Trouble::GaveUp(name, reason),
                    Ok(Ok(Frame::Greeting { .. }) | Err(_)) | Err(_) => break Trouble::Left(name),
                }
            };
            ended.send_replace(Some(trouble));
        });
        let writer = Arc::new(Mutex::new(writer));
        let shared = writer.clone();
        tasks.spawn(async move {
            loop {
                sleep(HEARTBEAT_INTERVAL).await;
                write_frame(&mut *shared.lock().await, &Frame::Heartbeat).await;
            }
        });
        Peer { nodes, writer, inbox, trouble, _tasks: tasks }
    }

    fn is_present(&self) -> bool {
        self.trouble.borrow().is_none()
    }

    async fn send(&mut self, frame: &Frame) {
        write_frame(&mut *self.writer.lock().await, frame).await;
    }

    async fn receive(&mut self) -> Result<Values, Trouble> {
        match self.inbox.recv().await {
            Some(values) => Ok(values),
            None => Err(self.trouble().await),
        }
    }

    async fn trouble(&mut self) -> Trouble {
        let trouble = self.trouble.wait_for(Option::is_some).await;
        trouble.ok().and_then(|it| it.clone()).unwrap_or(Trouble::Left(self.nodes[0]))
    }
}

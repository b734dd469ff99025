//! Gathers the cluster's status for the console, but only while someone is looking.
//!
//! However many pages are open, the nodes are asked about once a second. That happens on a thread of
//! its own, because hundreds of replies must not delay the requests that an API thread serves.
//! When nobody has asked for a while, the connections are closed.
//!
//! A node holds no token, so it asks with a viewer's. The caller must have admitted each viewer.

use std::{fs, path::PathBuf, sync::OnceLock, thread, time::Duration};

use bytes::Bytes;
use lockstep_client::{Client, Credentials, Error, Options, api::BAD_TOKEN};
use serde::Serialize;
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
    time::{Instant, timeout},
};

use crate::{Overview, history::History};

/// Just under the page's own interval, so that a lone page always gets a new one.
const FRESH_FOR: Duration = Duration::from_millis(900);
const NODE_TIMEOUT: Duration = Duration::from_millis(800);
const UNWATCHED_AFTER: Duration = Duration::from_secs(10);
/// Further viewers wait for a place.
const QUEUED_VIEWERS: usize = 64;

/// A token, and where the overview goes.
type Viewer = (String, oneshot::Sender<Result<Bytes, Error>>);

pub struct Watch {
    door: Door,
    viewers: OnceLock<mpsc::Sender<Viewer>>,
}

#[derive(Clone)]
struct Door {
    endpoint: String,
    ca: Option<PathBuf>,
}

struct Round {
    client: Client,
    history: History,
    began: Instant,
    json: Bytes,
    stale_at: Instant,
    /// Whether a node refused the client's token.
    denied: bool,
}

#[derive(Serialize)]
struct Reply<'a> {
    #[serde(flatten)]
    overview: Overview,
    history: &'a History,
}

impl Watch {
    /// Costs nothing until it is first asked. `endpoint` is any node's, and `ca` a secure cluster's.
    pub fn new(endpoint: String, ca: Option<PathBuf>) -> Watch {
        Watch { door: Door { endpoint, ca }, viewers: OnceLock::new() }
    }

    /// An [`Overview`] and the recent traffic, as JSON.
    pub async fn overview(&self, token: String) -> Result<Bytes, Error> {
        let viewers = self.viewers.get_or_init(|| {
            let ((viewers, queue), door) = (mpsc::channel(QUEUED_VIEWERS), self.door.clone());
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            let runtime = runtime.expect("the system has descriptors to spare");
            let work = move || runtime.block_on(serve(&door, queue));
            thread::Builder::new().name("watch".into()).spawn(work).expect("a thread to spare");
            viewers
        });
        let (reply, overview) = oneshot::channel();
        viewers.send((token, reply)).await.expect("the thread outlives its sender");
        overview.await.expect("every viewer is answered")
    }
}

async fn serve(door: &Door, mut queue: mpsc::Receiver<Viewer>) {
    let (mut last, mut trusted) = (None, None);
    loop {
        match timeout(UNWATCHED_AFTER, queue.recv()).await {
            Ok(Some((token, reply))) => {
                // A client keeps the CAs that it was made with.
                let ca = door.ca.as_ref().and_then(|path| fs::read(path).ok());
                if ca.is_some() && ca != trusted {
                    (last, trusted) = (None, ca);
                }
                let round = fresh(last.take(), door, &token).await;
                _ = reply
                    .send(round.as_ref().map(|round| round.json.clone()).map_err(Error::clone));
                last = round.ok();
            }
            Ok(None) => return,
            Err(_) => last = None,
        }
    }
}

async fn fresh(last: Option<Round>, door: &Door, token: &str) -> Result<Round, Error> {
    match last {
        Some(last) if Instant::now() < last.stale_at => return Ok(last),
        Some(last) => {
            let round = Round::ask(last.client, last.history, last.began).await;
            // An earlier viewer's token may have been revoked, which says nothing of the nodes.
            if !round.denied {
                return Ok(round);
            }
        }
        None => {}
    }
    let credentials = door.ca.as_ref().map(|ca| Credentials::new(ca, token)).transpose()?;
    let credentials = credentials.unwrap_or_default();
    let client = Client::connect_as(&door.endpoint, credentials, Options::default()).await?;
    let began = Instant::now();
    let history = History::of(&client.past_loads(NODE_TIMEOUT).await);
    Ok(Round::ask(client, history, began).await)
}

impl Round {
    async fn ask(client: Client, mut history: History, began: Instant) -> Round {
        let stale_at = Instant::now() + FRESH_FOR;
        let reports = client.statuses(NODE_TIMEOUT).await;
        let others = client.other_nodes(&reports, NODE_TIMEOUT).await;
        let overview = Overview::of(&client.latest_cluster(), &reports, &others);
        history.add(began.elapsed(), overview.traffic);
        let json = serde_json::to_vec(&Reply { overview, history: &history });
        let denied =
            reports.iter().any(|report| report.status.as_ref().is_err_and(|why| why == BAD_TOKEN));
        let json = json.expect("an overview is plain data").into();
        Round { client, history, began, json, stale_at, denied }
    }
}

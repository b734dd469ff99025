//! Watches: the rows under a prefix, and then their changes.
//!
//! All the watches of a client share one [`WatchHub`], which keeps a call open to one replica of each partition that has any
//! (`link.rs`). It follows failovers and moves by adding the watches again, so each then gets a fresh copy (`state.rs`).
//! A sequencer relays its callers' watches through such a hub too.

mod link;
mod state;

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, Stream, future::BoxFuture};
use lockstep_api::{self as api, WatchUpdate, node::Group};
use lockstep_model::{PartitionId, Placement};
use prost::Message;
use state::{State, Task};
use tokio::{runtime::Handle, time::Instant};

use crate::{
    Answer, Client, Credentials, Error,
    nodes::{Nodes, is_sequencer},
};

/// How often the watches that wait for room or for a newer slot map are looked at.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// How much may lie unread before changes give way to a fresh copy: for one watch, and for a set.
const WATCH_UNREAD_BYTES: usize = 256 << 10;
const SET_UNREAD_BYTES: usize = 4 << 20;

/// What a hub needs to know of its cluster and its owner.
pub trait WatchHost: Send + Sync + 'static {
    fn placement(&self) -> Placement;
    /// Whom to ask for a partition's rows after so many failures, with the cluster's identity.
    fn source(&self, partition: PartitionId, failures: usize) -> Option<(String, api::Node)>;
    fn credentials(&self) -> Result<Credentials, Error>;
    /// The history mark to present, which is no earlier than any that has been heard.
    fn mark(&self) -> String;
    /// Takes in a message's mark and newest epoch, before a caller can learn of them. `checked` is the mark that its call
    /// has presented. Gives false if the message may be of another history.
    fn hear<'a>(&'a self, mark: String, checked: &'a str, epoch: u64) -> BoxFuture<'a, bool>;
    /// Whether to believe this node that the cluster has lost the mark.
    fn believes_loss<'a>(&'a self, _: &'a api::Node) -> BoxFuture<'a, bool> {
        async { false }.boxed()
    }
    /// Whether the cluster is known to have watches, which came with release 0.3.
    fn has_watches(&self) -> bool {
        true
    }
}

pub struct WatchHub {
    host: Box<dyn WatchHost>,
    runtime: Handle,
    state: Mutex<State>,
    /// How many calls have failed for each partition, and when the last did. It outlasts the partition's link.
    failures: Mutex<BTreeMap<PartitionId, (usize, Instant)>>,
}

impl WatchHub {
    /// Its tasks run on the current runtime, and only while it has watches. `hold` is told how much memory the hub holds,
    /// and says whether it may take more.
    pub fn new(
        host: impl WatchHost,
        hold: impl FnMut(usize) -> bool + Send + 'static,
    ) -> Arc<WatchHub> {
        let (runtime, state) = (Handle::current(), State::new(Box::new(hold)).into());
        Arc::new(WatchHub { host: Box::new(host), runtime, state, failures: Mutex::default() })
    }

    pub fn watches(self: &Arc<Self>) -> Watches {
        self.set_of(SET_UNREAD_BYTES)
    }

    fn set_of(self: &Arc<Self>, max_unread_bytes: usize) -> Watches {
        Watches { hub: self.clone(), set: self.change(|state| state.open(max_unread_bytes)) }
    }

    /// Makes a change, and then begins the watches and the tasks that it allows.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock().unwrap();
        let result = change(&mut state);
        let (tasks, wakers) = state.settle(&*self.host);
        drop(state);
        wakers.into_iter().for_each(std::task::Waker::wake);
        for task in tasks {
            match task {
                Task::Link(partition) => self.runtime.spawn(link::keep(self.clone(), partition)),
                Task::Review => self.runtime.spawn(self.clone().review()),
            };
        }
        result
    }

    async fn review(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REVIEW_INTERVAL).await;
            if !self.change(State::review) {
                return;
            }
        }
    }
}

/// Any number of watches, whose updates come together. Dropping it cancels them.
pub struct Watches {
    hub: Arc<WatchHub>,
    set: u64,
}

impl Watches {
    /// Begins a watch, whose updates have this id. Use each id once.
    pub fn add(&self, id: u64, prefix: impl AsRef<[u8]>) {
        self.hub.change(|state| state.add(self.set, id, prefix.as_ref()));
    }

    /// Updates that had arrived before may still come.
    pub fn cancel(&self, id: u64) {
        self.hub.change(|state| state.cancel(self.set, id));
    }

    /// Waits for some updates, each with one id. Dropping the future loses none.
    pub async fn next(&self) -> Vec<WatchUpdate> {
        decode(self.next_encoded().await)
    }

    /// The same, as an encoded [`api::WatchUpdates`].
    pub async fn next_encoded(&self) -> Vec<u8> {
        poll_fn(|context| self.poll_encoded(context)).await
    }

    /// A history mark that is no earlier than any update so far.
    pub fn history_mark(&self) -> String {
        self.hub.host.mark()
    }

    fn poll_encoded(&self, context: &Context) -> Poll<Vec<u8>> {
        self.hub.change(|state| state.poll_take(self.set, context.waker()))
    }
}

impl Drop for Watches {
    fn drop(&mut self) {
        self.hub.change(|state| state.close(self.set));
    }
}

fn decode(encoded: Vec<u8>) -> Vec<WatchUpdate> {
    api::WatchUpdates::decode(Bytes::from(encoded)).expect("the hub has encoded it").updates
}

/// The updates of one watch. They go on until it is dropped, or end with an error that no retry would mend.
pub struct Watch {
    /// `None` after that error.
    watches: Option<Watches>,
    unread: VecDeque<WatchUpdate>,
}

impl Stream for Watch {
    type Item = Result<WatchUpdate, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Some(watches) = &self.watches else { return Poll::Ready(None) };
        if self.unread.is_empty() {
            self.unread = decode(ready!(watches.poll_encoded(context))).into();
        }
        let mut update = self.unread.pop_front().expect("a message has an update");
        let Some(reason) = update.ended.take() else { return Poll::Ready(Some(Ok(update))) };
        self.watches = None;
        Poll::Ready(Some(Err(Error::NotCommitted(Answer::Refused(reason).into()))))
    }
}

impl Client {
    /// Gives the rows under a prefix, which must contain a whole `{tag}`, and then their changes.
    ///
    /// ```no_run
    /// # async fn story(client: lockstep_client::Client) -> Result<(), lockstep_client::Error> {
    /// use futures::TryStreamExt;
    ///
    /// let (mut watch, mut rows) = (client.watch("{ann}/"), Default::default());
    /// while let Some(update) = watch.try_next().await? {
    ///     update.apply_to(&mut rows);
    /// }
    /// # Ok(()) }
    /// ```
    pub fn watch(&self, prefix: impl AsRef<[u8]>) -> Watch {
        let watches = self.watch_hub.set_of(WATCH_UNREAD_BYTES);
        watches.add(0, prefix);
        Watch { watches: Some(watches), unread: VecDeque::new() }
    }

    /// For many watches that one task reads.
    pub fn watches(&self) -> Watches {
        self.watch_hub.watches()
    }

    /// Another hub for this client's watches, with a limit on memory as in [`WatchHub::new`].
    pub fn watch_hub(&self, hold: impl FnMut(usize) -> bool + Send + 'static) -> Arc<WatchHub> {
        WatchHub::new(OwnCluster { nodes: self.nodes.clone(), zone: self.zone.clone() }, hold)
    }
}

pub(crate) struct OwnCluster {
    pub nodes: Arc<Nodes>,
    pub zone: Arc<AtomicU8>,
}

impl WatchHost for OwnCluster {
    fn placement(&self) -> Placement {
        self.nodes.placement()
    }

    /// The replicas from this client's zone on, and then some sequencer, in case they are out of reach.
    fn source(&self, partition: PartitionId, failures: usize) -> Option<(String, api::Node)> {
        let (own, nodes) = (u32::from(self.zone.load(Relaxed)), self.nodes.located());
        let (sequencers, mut sources): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_sequencer);
        sources.retain(|it| it.group == Some(Group::Partition(partition.0.into())));
        sources.sort_by_key(|it| (it.zone + 3 - own) % 3);
        sources.extend(fastrand::choice(sequencers));
        let at = failures.checked_rem(sources.len())?;
        Some((self.nodes.identity(), sources.swap_remove(at)))
    }

    fn credentials(&self) -> Result<Credentials, Error> {
        Ok(self.nodes.credentials.clone())
    }

    fn mark(&self) -> String {
        self.nodes.mark.get()
    }

    fn hear<'a>(&'a self, mark: String, checked: &'a str, epoch: u64) -> BoxFuture<'a, bool> {
        let hear = async move {
            let is_own = self.nodes.hear_replica(mark, checked).await;
            self.nodes.mark.see(is_own.then_some(api::Position { epoch, index: 0 }).into_iter());
            is_own
        };
        hear.boxed()
    }

    /// A copy of the cluster lacks the history too.
    fn believes_loss<'a>(&'a self, node: &'a api::Node) -> BoxFuture<'a, bool> {
        let check = async {
            let Some(channel) = self.nodes.channel_of(&node.name) else { return false };
            self.nodes.check_sequencer(&node.name, &channel).await.is_ok()
        };
        check.boxed()
    }

    fn has_watches(&self) -> bool {
        self.nodes.latest.read().unwrap().0.bounded_reads
    }
}

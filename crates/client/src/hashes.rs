//! Comparing the replicas' state hashes.
//!
//! The epoch comes from a fresh ordered read, so it covers everything acknowledged so far. A
//! replica that gives no hash for exactly that epoch is missing, and never counts as agreeing. One that
//! lags, or merges deposits across epochs, may never have the freshest. So later rounds let it choose
//! the epoch, as long as that is no older than the first read's.
//!
//! A round counts only if the client's slot map is that of its epoch. Otherwise it would leave out partitions that had
//! rows then.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use lockstep_api::{self as api, node::Group};
use lockstep_model::{Epoch, PartitionId, StateHash, Topology};
use tokio::time::{Instant, sleep};
use tonic::Code;

use crate::{
    Answer, Client, Error, Read,
    answer::reason,
    nodes::{explain, within},
};

/// A replica itself waits for two seconds to reach the epoch.
const HASH_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait for replicas that say that they are reading their stores.
const SCRUB_TIMEOUT: Duration = Duration::from_secs(3600);
const NEWS_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Comparison {
    pub epoch: Epoch,
    pub replicas: Vec<ReplicaHash>,
    /// Whether the replicas were made to check their stored rows.
    pub checks_rows: bool,
    /// That of the epoch, if it is known.
    topology: Option<Topology>,
}

#[derive(Clone, Debug)]
pub struct ReplicaHash {
    pub node: api::Node,
    pub partition: PartitionId,
    /// The hash in hex, or why there is none.
    pub hash: Result<String, String>,
    /// Of its rows alone. Only an admin is told.
    pub rows_hash: Option<StateHash>,
    /// Whether its process answers at all.
    pub alive: bool,
    /// Whether it found its stored rows damaged. Only [`Client::verify`] has them checked.
    pub damaged: bool,
    scrubbing: bool,
    is_denied: bool,
    /// Whether it had not reached that epoch in time, or kept no hash for it.
    lacks_epoch: bool,
}

impl Comparison {
    /// Whether every replica was compared, and equals its siblings.
    pub fn passed(&self) -> bool {
        self.passed_without(0)
    }

    /// As [`Comparison::passed`], but excusing this many dead replicas, as long as each partition
    /// still had two to compare.
    pub fn passed_without(&self, dead: usize) -> bool {
        let hashes = self.hashes();
        let compared = |partition| hashes.get(&partition).is_some_and(|hashes| hashes.len() >= 2);
        self.mismatched().is_empty()
            && self.missing().count() <= dead
            && self.missing().all(|replica| !replica.alive)
            && self.topology.is_some_and(|it| it.all_partitions().all(compared))
    }

    /// The partitions whose replicas differ.
    pub fn mismatched(&self) -> Vec<PartitionId> {
        let differ = |hashes: &[&str]| hashes.iter().any(|hash| *hash != hashes[0]);
        self.hashes().into_iter().filter(|(_, hashes)| differ(hashes)).map(|(id, _)| id).collect()
    }

    /// The hash of all the cluster's rows, which does not depend on where they are placed. `None` unless every
    /// partition gave one, and no siblings differ.
    pub fn rows_hash(&self) -> Option<StateHash> {
        let of = |partition| {
            self.replicas.iter().filter(|it| it.partition == partition).find_map(|it| it.rows_hash)
        };
        let sum = self.topology?.all_partitions().map(of).sum::<Option<StateHash>>();
        sum.filter(|_| self.mismatched().is_empty())
    }

    pub fn damaged(&self) -> impl Iterator<Item = &ReplicaHash> {
        self.replicas.iter().filter(|replica| replica.damaged)
    }

    /// The replicas that could not be compared.
    pub fn missing(&self) -> impl Iterator<Item = &ReplicaHash> {
        self.replicas.iter().filter(|replica| replica.hash.is_err())
    }

    fn is_denied(&self) -> bool {
        self.checks_rows && self.replicas.iter().any(|replica| replica.is_denied)
    }

    fn hashes(&self) -> BTreeMap<PartitionId, Vec<&str>> {
        let mut hashes = BTreeMap::<_, Vec<_>>::new();
        for replica in &self.replicas {
            hashes.entry(replica.partition).or_default().extend(replica.hash.as_deref().ok());
        }
        hashes
    }
}

impl Client {
    /// Compares all replicas at one epoch. While some are alive but behind, or turn out to have been
    /// replaced, tries again at a newer epoch until `max_wait` runs out. A mismatch is returned at
    /// once.
    pub async fn compare_hashes(&self, max_wait: Duration) -> Result<Comparison, Error> {
        self.compare(max_wait, false).await
    }

    /// As [`Client::compare_hashes`], but each replica first checks all its stored rows against its
    /// hash. The time that this takes does not count against `max_wait`. Only an admin may ask
    /// for it, so with another token this just compares the hashes: see [`Comparison::checks_rows`].
    pub async fn verify(&self, max_wait: Duration) -> Result<Comparison, Error> {
        // The node that described the cluster may not have known of a resize.
        self.statuses(max_wait.min(Duration::from_millis(500))).await;
        let comparison = self.compare(max_wait, true).await?;
        if comparison.is_denied() { self.compare_hashes(max_wait).await } else { Ok(comparison) }
    }

    async fn compare(&self, max_wait: Duration, scrubs: bool) -> Result<Comparison, Error> {
        let (started, mut firsts, mut chosen) = (Instant::now(), BTreeMap::new(), None);
        let mut deadline = started + max_wait;
        loop {
            let replacements = self.nodes.replacements();
            let round = self.compare_once(scrubs, &mut firsts, chosen).await;
            let is_scrubbing = round.iter().flat_map(Comparison::missing).any(|it| it.scrubbing);
            if is_scrubbing && started.elapsed() < SCRUB_TIMEOUT {
                deadline = Instant::now() + max_wait.max(PAUSE_BETWEEN_ROUNDS);
            }
            let settled = match &round {
                Ok(round) if round.damaged().next().is_some() || round.is_denied() => true,
                Ok(round) if round.passed() || !round.mismatched().is_empty() => true,
                Ok(round) if round.missing().all(|replica| !replica.alive) => {
                    // Only their addresses are known to be dead. Any node may know of newer ones.
                    self.statuses(NEWS_TIMEOUT).await;
                    self.nodes.replacements() == replacements
                }
                _ => false,
            };
            if settled || Instant::now() >= deadline {
                return round;
            }
            sleep(PAUSE_BETWEEN_ROUNDS).await;
            chosen = match &round {
                Ok(round) => self.newest_of_those_that_lack(round).await,
                Err(_) => None,
            };
        }
    }

    /// Asks each replica that lacked the round's epoch for its newest, and gives the oldest of those.
    async fn newest_of_those_that_lack(&self, round: &Comparison) -> Option<Epoch> {
        let lacks = |name: &str| round.missing().any(|it| it.lacks_epoch && it.node.name == name);
        let stubs = self.nodes.stubs().into_iter().filter(|(node, _)| lacks(&node.name));
        let answers = stubs.map(|(_, mut stub)| async move {
            within(HASH_TIMEOUT, stub.get_hash(api::HashRequest::default())).await
        });
        join_all(answers).await.into_iter().flatten().map(|hash| Epoch(hash.epoch)).min()
    }

    /// Compares at `chosen`, unless that is before the first read under the present shape. `firsts` has those reads'
    /// epochs, by the shape's version. With `scrubs`, demands a scrub since the earliest.
    async fn compare_once(
        &self,
        scrubs: bool,
        firsts: &mut BTreeMap<u32, Epoch>,
        chosen: Option<Epoch>,
    ) -> Result<Comparison, Error> {
        let (cluster, placement) = self.nodes.latest.read().unwrap().clone();
        let fresh = self.execute(Read::new().key("verify")).await.committed()?.position.epoch;
        let first = *firsts.entry(cluster.shape_version).or_insert(fresh);
        let epoch = chosen.filter(|&epoch| epoch >= first).unwrap_or(fresh);
        let scrubbed_since = firsts.values().next().filter(|_| scrubs).map_or(0, |epoch| epoch.0);
        let replicas = self.nodes.stubs().into_iter().filter_map(|(node, mut stub)| {
            let Some(Group::Partition(partition)) = node.group else { return None };
            Some(async move {
                let request = api::HashRequest { epoch: epoch.0, scrubbed_since };
                let answer = within(HASH_TIMEOUT, stub.get_hash(request)).await;
                let code = answer.as_ref().err().map(tonic::Status::code);
                let [damaged, scrubbing, is_denied] =
                    [Code::DataLoss, Code::Aborted, Code::PermissionDenied]
                        .map(|it| code == Some(it));
                let lacks_epoch = matches!(code, Some(Code::OutOfRange | Code::DeadlineExceeded));
                let mut rows_hash = None;
                let hash = match answer {
                    Ok(hash) if (hash.partition, hash.epoch) == (partition, epoch.0) => {
                        let number =
                            hash.rows_hash.and_then(|it| u128::from_str_radix(&it, 16).ok());
                        rows_hash = number.map(StateHash);
                        Ok(hash.hash)
                    }
                    Ok(api::Hash { partition, epoch, .. }) => {
                        Err(format!("it answered for partition {partition} at epoch {epoch}"))
                    }
                    Err(status) => Err(explain(&status)),
                };
                let alive = hash.is_ok()
                    || within(HASH_TIMEOUT, stub.get_status(api::StatusRequest::default()))
                        .await
                        .is_ok();
                let partition = PartitionId(partition as u16);
                ReplicaHash {
                    node,
                    partition,
                    hash,
                    rows_hash,
                    alive,
                    damaged,
                    scrubbing,
                    is_denied,
                    lacks_epoch,
                }
            })
        });
        let replicas = join_all(replicas).await;
        let mut round = Comparison { epoch, replicas, checks_rows: scrubs, topology: None };
        if self.shape_version_since(&round).await.is_some_and(|it| it <= cluster.shape_version) {
            round.topology = Some(placement.topology());
        } else if round.mismatched().is_empty() && round.missing().all(|it| !it.alive) {
            let why = reason("conflict", "a resize has overtaken the comparison: try again", true);
            return Err(Error::NotCommitted(Answer::Refused(why).into()));
        }
        Ok(round)
    }

    /// The version of the shape at a replica that has reached the round's epoch. The client learns that shape too.
    async fn shape_version_since(&self, round: &Comparison) -> Option<u32> {
        let gave_hash =
            |name: &str| round.replicas.iter().any(|it| it.hash.is_ok() && it.node.name == name);
        let mut stubs = self.nodes.stubs();
        stubs.retain(|(node, _)| gave_hash(&node.name));
        for (_, stub) in &mut stubs {
            if let Ok(status) = self.nodes.status(stub, NEWS_TIMEOUT).await {
                return Some(status.shape_version);
            }
        }
        stubs.is_empty().then_some(0)
    }
}

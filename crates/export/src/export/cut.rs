//! Opens the snapshots, chooses the epoch, and collects the changes up to it.
//!
//! Recording is leased and never switched. So an export that is killed leaves nothing on, and none can switch it off
//! under another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream::FuturesUnordered};
use lockstep_client::{Answer, BackupError, ChangeReader, Client, Error, Snapshot};
use lockstep_model::{Epoch, HashKey, NodeId, PartitionId, Slot, StateHash, Zone};
use lockstep_portable::{Shape, SnapshotHead, blocks, entry::Kind, hash_from, unpack};
use tokio::time::{Instant, sleep, timeout};

use super::{Opened, RENEWAL_PERIOD};
use lockstep_backup::merge::{Changes, RowsHashes, Sorter};

const CHANGES_IN_MEMORY_BYTES: usize = 64 << 20;
const RECEIPTS_IN_MEMORY_BYTES: usize = 8 << 20;
const LOGS_AT_ONCE: usize = 16;
/// For how long a partition may be unable to give a snapshot, changes or a hash.
const PATIENCE: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);
/// Each snapshot takes a checkpoint, so the third replica is asked only after this long.
const THIRD_DELAY: Duration = Duration::from_secs(1);
/// After this, the export goes on without a spare.
const SPARE_WAIT: Duration = Duration::from_secs(4);

pub struct Cut {
    pub epoch: Epoch,
    pub rows_hash: Option<StateHash>,
    pub changes: Changes,
    /// Those that the logs have, by slot and digest. Some may be of later epochs.
    pub receipts: Sorter,
    pub sources: Vec<Source>,
}

pub struct Source {
    pub partition: PartitionId,
    /// Each is of another replica.
    pub bases: Vec<Base>,
    /// The slots that are wanted, and those of them that may have rows. Both ascend.
    pub owned: Vec<Slot>,
    pub slots: Vec<Slot>,
}

pub struct Base {
    pub snapshot: Arc<Snapshot>,
    pub hash_key: HashKey,
    pub slot_hashes: BTreeMap<Slot, StateHash>,
    /// Older receipts no longer count.
    pub receipts_since_ms: u64,
    shape: Shape,
}

#[derive(Debug, thiserror::Error)]
#[error("a partition has joined or retired")]
struct Resized;

#[derive(Clone, Copy)]
pub struct Wanted {
    /// Set if one slot has all the rows.
    pub only: Option<Slot>,
    /// Of all slots.
    pub has_receipts: bool,
}

pub async fn take(client: &Client, wanted: Wanted, opened: &Opened) -> Result<Cut> {
    loop {
        match attempt(client, wanted, opened).await {
            Err(error) if error.is::<Resized>() => {}
            cut => return cut,
        }
        let useless = std::mem::take(&mut *opened.lock().unwrap());
        join_all(useless.iter().map(|snapshot| snapshot.close())).await;
    }
}

async fn attempt(client: &Client, wanted: Wanted, opened: &Opened) -> Result<Cut> {
    let deadline = Instant::now() + PATIENCE;
    let leased = loop {
        match client.lease_recording().await {
            Err(error) if is_passing(&error) && Instant::now() < deadline => sleep(PAUSE).await,
            leased => break leased?,
        }
    };
    let config = leased.config.unwrap_or_default();
    let partitions = (0..config.partition_lanes.len() as u32).collect();
    let shape = Shape { slot_owners: config.slot_owners, partitions, ..Shape::default() };
    let renew = async {
        loop {
            sleep(RENEWAL_PERIOD).await;
            // If the lease does end, the logs say so.
            while client.lease_recording().await.is_err() {
                sleep(PAUSE).await;
            }
        }
    };
    tokio::select! {
        cut = take_since(client, Epoch(leased.epoch), shape, wanted, opened) => cut,
        never = renew => never,
    }
}

fn is_passing(error: &Error) -> bool {
    !matches!(error, Error::NotCommitted(answer) if matches!(&**answer, Answer::Refused(why) if !why.retryable))
}

async fn take_since(
    client: &Client,
    since: Epoch,
    mut shape: Shape,
    Wanted { only, has_receipts }: Wanted,
    opened: &Opened,
) -> Result<Cut> {
    let (mut sources, mut hashes) = (Vec::new(), RowsHashes::default());
    let reports = client.statuses(STATUS_TIMEOUT).await.into_iter();
    let silent =
        BTreeSet::from_iter(reports.filter(|it| it.status.is_err()).map(|it| it.node.name));
    let (all, has_rows) =
        ((0..Slot::COUNT).map(Slot), |slot: &Slot| only.is_none_or(|it| it == *slot));
    let mut lacking = Vec::from_iter(all.filter(|slot| has_receipts || has_rows(slot)));
    // The proof needs a hash from each, even if it has no slots.
    let mut unopened = Vec::from_iter(shape.hosts().filter(|_| only.is_none())).into_iter();
    // A slot may meanwhile move to a partition that has had its turn, which then gives a second source.
    while let Some(partition) = unopened.next().or_else(|| shape.owner(*lacking.first()?)) {
        let bases = open_bases(client, replicas(partition, &silent), since, opened).await;
        let bases =
            bases.with_context(|| format!("partition {} gives no snapshot", partition.0))?;
        for base in &bases {
            ensure!(base.shape.partitions == shape.partitions, Resized);
            shape.clone_from(&base.shape);
            let hash = base.slot_hashes.values().copied().sum();
            hashes.note(partition, base.snapshot.epoch(), Some(hash));
        }
        let is_owned =
            |slot: &mut Slot| bases.iter().all(|it| it.shape.owner(*slot) == Some(partition));
        let owned = Vec::from_iter(lacking.extract_if(.., is_owned));
        sources.push(Source { partition, bases, slots: owned.clone(), owned });
    }

    let snapshots = || sources.iter().flat_map(|it| &it.bases).map(|base| &base.snapshot);
    let oldest = snapshots().min_by_key(|it| it.epoch()).expect("there is a partition").cursor();
    let mut epoch = snapshots().map(|it| it.epoch()).max().expect("there is a partition");
    let partitions = shape.hosts();
    let mut logs = Vec::from_iter(partitions.map(|it| (it, client.changes(it, oldest.clone()))));
    logs.iter_mut().for_each(|(partition, log)| log.zone = replicas(*partition, &silent)[0].zone());
    let sorter = |bytes| Sorter::new(bytes, &std::env::temp_dir());
    let [changes, receipts] = [CHANGES_IN_MEMORY_BYTES, RECEIPTS_IN_MEMORY_BYTES].map(sorter);
    let found = Mutex::new((Changes::new(changes), hashes, receipts));
    let mut deadline = None;
    let rows_hash = loop {
        let reads =
            logs.iter_mut().map(|(partition, log)| follow(*partition, log, epoch, &shape, &found));
        futures::stream::iter(reads).buffer_unordered(LOGS_AT_ONCE).try_collect::<()>().await?;
        let rows_hash = found.lock().unwrap().1.at(epoch).filter(|_| only.is_none());
        if rows_hash.is_some() || only.is_some() {
            break rows_hash;
        }
        // A partition has no hash while a sum of deposits is carried forward.
        let is_late = Instant::now() > *deadline.get_or_insert(Instant::now() + PATIENCE);
        ensure!(!is_late, "no epoch has a hash on all partitions: see `lockstep status`");
        epoch = epoch.next();
    };

    let (changes, _, receipts) = found.into_inner().unwrap();
    for source in &mut sources {
        let stored = source.bases.iter().flat_map(|base| base.slot_hashes.keys().copied());
        let filled = BTreeSet::from_iter(stored.chain(changes.slots()));
        source.slots.retain(|slot| has_rows(slot) && filled.contains(slot));
    }
    Ok(Cut { epoch, rows_hash, changes, receipts, sources })
}

/// In the order in which to ask them. One that hangs is left out, since each call would wait for its timeout.
fn replicas(partition: PartitionId, silent: &BTreeSet<String>) -> Vec<NodeId> {
    let mut all = Zone::ALL.map(|zone| NodeId::Replica(partition, zone));
    all.rotate_left(usize::from(partition.0) % Zone::ALL.len());
    let answering = Vec::from_iter(all.into_iter().filter(|it| !silent.contains(&it.to_string())));
    if answering.is_empty() { all.into() } else { answering }
}

/// Gives one base, and a spare unless no other replica can give one in time.
async fn open_bases(
    client: &Client,
    order: Vec<NodeId>,
    since: Epoch,
    opened: &Opened,
) -> Result<Vec<Base>> {
    let deadline = Instant::now() + PATIENCE;
    let ask = async |(rank, &replica): (usize, &NodeId)| {
        sleep(THIRD_DELAY * u32::from(rank > 1)).await;
        loop {
            match open_base(client, replica, since, opened).await {
                Err(error) if is_transient(&error) && Instant::now() < deadline => {
                    sleep(PAUSE).await
                }
                opened => return opened,
            }
        }
    };
    let mut opening = FuturesUnordered::from_iter(order.iter().enumerate().map(ask));
    let mut bases = loop {
        match opening.next().await.expect("a partition has replicas") {
            Err(_) if !opening.is_empty() => {}
            first => break vec![first?],
        }
    };
    let mut others = opening.filter_map(|it| std::future::ready(it.ok()));
    bases.extend(timeout(SPARE_WAIT, others.next()).await.ok().flatten());
    bases.sort_by_key(|base| order.iter().position(|&it| it == base.snapshot.replica()));
    Ok(bases)
}

async fn open_base(
    client: &Client,
    replica: NodeId,
    since: Epoch,
    opened: &Opened,
) -> Result<Base> {
    let snapshot = Arc::new(client.snapshot_of_any(&[replica]).await?);
    if snapshot.epoch() < since {
        snapshot.close().await;
        return Err(BackupError::Unavailable(format!("{} is behind", snapshot.replica())).into());
    }
    if !client.is_own_branch(snapshot.cursor().origin.unwrap_or_default().branch_lot).await {
        snapshot.close().await;
        let why =
            format!("{} is not on the sequencers' history, and may be a copy", snapshot.replica());
        return Err(BackupError::Unavailable(why).into());
    }
    opened.lock().unwrap().push(snapshot.clone());
    let head: SnapshotHead = unpack(&snapshot.head().await?)?;
    let key = head.hash_key[..].try_into().map_err(|_| anyhow!("the snapshot has no hash key"))?;
    let slot_hashes = head.slot_hashes.iter();
    let slot_hashes = slot_hashes.map(|it| Ok((Slot(it.slot.try_into()?), hash_from(&it.hash)?)));
    let slot_hashes = slot_hashes.collect::<Result<_>>()?;
    let shape = head.config.and_then(|it| it.shape).context("the snapshot has no slot map")?;
    let (hash_key, receipts_since_ms) = (HashKey::of_reader(key), head.receipts_since_ms);
    Ok(Base { snapshot, hash_key, slot_hashes, receipts_since_ms, shape })
}

/// Whether another replica, or the same one later, may do better.
pub fn is_transient(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(BackupError::Unavailable(_) | BackupError::SnapshotLost(_)))
}

/// Reads one partition's log at least through the epoch `last`.
async fn follow(
    partition: PartitionId,
    log: &mut ChangeReader,
    last: Epoch,
    shape: &Shape,
    found: &Mutex<(Changes, RowsHashes, Sorter)>,
) -> Result<()> {
    let failed = || format!("cannot read the change log of partition {}", partition.0);
    let mut deadline = Instant::now() + PATIENCE;
    while log.cursor.next.epoch <= last {
        let page = match log.next().await {
            Err(BackupError::Unavailable(_)) if Instant::now() < deadline => {
                sleep(PAUSE).await;
                continue;
            }
            page => page.with_context(failed)?,
        };
        if !page.is_empty() {
            deadline = Instant::now() + PATIENCE;
        }
        ensure!(Instant::now() < deadline, "{}: it stands still. Is a partition down?", failed());
        let (changes, hashes, receipts) = &mut *found.lock().unwrap();
        for block in page {
            for entry in blocks::entries(&block.data)? {
                changes.add(&entry, |_| true)?;
                super::receipts::note(receipts, &entry)?;
                if let Some(Kind::Config(config) | Kind::Barrier(config)) = &entry.kind {
                    ensure!(
                        config.shape.iter().all(|it| it.partitions == shape.partitions),
                        Resized
                    );
                } else if let Some(Kind::EpochEnd(end)) = &entry.kind {
                    let hash = end.rows_hash.as_deref().map(hash_from).transpose()?;
                    hashes.note(partition, Epoch(entry.epoch), hash);
                }
            }
        }
    }
    Ok(())
}

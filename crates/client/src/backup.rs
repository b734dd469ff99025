//! Reading a partition's change log and its snapshots, from whichever replica can give them.
//!
//! The token needs the role `backup` or `admin`. Pages come as the replica has stored them, so a backup can keep
//! them unopened. The crate `lockstep-portable` opens them.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use lockstep_api::{
    self as api, backup_client::BackupClient, feed_client::FeedClient, snapshot_request::Part,
};
use lockstep_model::{
    Digest, Epoch, NodeId, PartitionId, Position, Slot, Zone,
    history::{Branches, Mark, Verdict},
    log::Branch,
};
use tonic::{Code, Status, metadata::MetadataMap};

use crate::{
    Client,
    credentials::Signed,
    nodes::{explain, within},
    page_timeout::PageTimeout,
};

/// A replica itself waits for a second if it has no new entries.
const CHANGES_TIMEOUT: Duration = Duration::from_secs(5);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica answers after a second, however far it has got.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

/// Each holds what the replicas said.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// Try again after a pause.
    #[error("no replica can answer now: {0}")]
    Unavailable(String),
    /// Recording was off, or every replica has trimmed the entries or has a gap. Start again from a snapshot.
    #[error("the changes from that position are gone: {0}")]
    Gone(String),
    #[error("the cluster has been founded anew, or has lost changes that this reader was given")]
    HistoryChanged,
    /// Open another.
    #[error("the snapshot is lost: {0}")]
    SnapshotLost(String),
    /// The token may not, or the request is invalid.
    #[error("{0}")]
    Refused(String),
}

/// Where a reader of one partition's change log has got to. Store it with what was made of the entries.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChangeCursor {
    /// The first position that has not been read.
    pub next: Position,
    /// Whose history the earlier positions are of, if that is known.
    pub origin: Option<api::Origin>,
}

pub struct ChangeReader {
    client: Client,
    partition: PartitionId,
    pub cursor: ChangeCursor,
    /// The replica that is asked first.
    pub zone: Zone,
    timeout: PageTimeout,
}

/// Exactly the state of one partition after an epoch. The replica drops it after half a minute without a read.
pub struct Snapshot {
    replica: NodeId,
    stub: BackupClient<Signed>,
    opened: api::Snapshot,
    timeout: PageTimeout,
}

impl Client {
    pub fn changes(&self, partition: PartitionId, cursor: ChangeCursor) -> ChangeReader {
        ChangeReader {
            client: self.clone(),
            partition,
            cursor,
            zone: Zone(0),
            timeout: PageTimeout::at_least(CHANGES_TIMEOUT),
        }
    }

    /// The number that the cluster file pins.
    pub async fn founding(&self) -> Result<u64, BackupError> {
        let mut log =
            self.changes(PartitionId(0), ChangeCursor { next: Position::MAX, origin: None });
        log.next().await?;
        let founding = u64::from_str_radix(&log.cursor.origin.unwrap_or_default().founding, 16);
        founding.map_err(|_| BackupError::Unavailable("the replica knows no founding".into()))
    }

    /// The first replica that is asked is that of `zone`.
    pub async fn snapshot(
        &self,
        partition: PartitionId,
        zone: Zone,
    ) -> Result<Snapshot, BackupError> {
        self.snapshot_of_any(&replicas(partition, zone)).await
    }

    /// From the first of these replicas that can give one.
    pub async fn snapshot_of_any(&self, replicas: &[NodeId]) -> Result<Snapshot, BackupError> {
        let mut failures = Vec::new();
        for &replica in replicas {
            let mut stub = self.backup_stub(replica)?;
            match within(SNAPSHOT_TIMEOUT, stub.open_snapshot(api::OpenSnapshotRequest {})).await {
                Ok(opened) => {
                    return Ok(Snapshot {
                        replica,
                        stub,
                        opened,
                        timeout: PageTimeout::growing_from(SNAPSHOT_TIMEOUT),
                    });
                }
                Err(status) => failures.push((replica, unless_refused(status)?)),
            }
        }
        Err(self.all_failed(failures).await)
    }

    /// All that is recorded of the transaction at a position, from whichever partition ran it. The token needs the
    /// role `explain` or `admin`.
    pub async fn transaction_record(
        &self,
        position: Position,
    ) -> Result<Option<api::TransactionRecord>, BackupError> {
        let request = api::Position { epoch: position.epoch.0, index: position.index };
        let ask = async |partition| {
            let mut failures = Vec::new();
            for replica in replicas(partition, Zone(0)) {
                let mut stub = FeedClient::new(self.channel_to(replica)?)
                    .max_decoding_message_size(api::MAX_MESSAGE_BYTES);
                let get = async { stub.get_record(request).await.map(tonic::Response::new) };
                match within(CHANGES_TIMEOUT, get).await {
                    Ok(reply) if self.is_own_branch(branch_lot(reply.metadata())).await => {
                        return Ok(reply.into_inner());
                    }
                    Ok(_) => {
                        let why = "it is not on the sequencers' history, and may be a copy";
                        failures.push((replica, Status::unavailable(why)))
                    }
                    Err(status) => failures.push((replica, unless_refused(status)?)),
                }
            }
            Err(self.all_failed(failures).await)
        };
        let mut asked =
            FuturesUnordered::from_iter(self.placement().topology().all_partitions().map(ask));
        let mut unless_found = Ok(None);
        while let Some(answer) = asked.next().await {
            match answer {
                Ok(record) if record.transaction.is_empty() => {}
                Ok(record) => return Ok(Some(record)),
                // The partition that cannot answer may yet have it.
                Err(_) if matches!(unless_found, Err(BackupError::Unavailable(_))) => {}
                Err(error) => unless_found = Err(error),
            }
        }
        unless_found
    }

    /// Has each replica of partition 0 copy more of the change logs of the partitions that have retired by `epoch`.
    /// Each says whether it has finished. The token needs the role `admin`.
    pub async fn copy_retired_logs(&self, Epoch(epoch): Epoch) -> Vec<Result<bool, BackupError>> {
        let ask = async |replica| {
            let (mut stub, request) =
                (self.backup_stub(replica)?, api::CopyRetiredLogsRequest { epoch });
            let copied = within(COPY_TIMEOUT, stub.copy_retired_logs(request)).await;
            copied.map(|it| it.done).map_err(|status| {
                BackupError::Unavailable(format!("{replica}: {}", explain(&status)))
            })
        };
        join_all(replicas(PartitionId(0), Zone(0)).map(ask)).await
    }

    fn backup_stub(&self, replica: NodeId) -> Result<BackupClient<Signed>, BackupError> {
        Ok(BackupClient::new(self.channel_to(replica)?)
            .max_decoding_message_size(api::MAX_MESSAGE_BYTES))
    }

    fn channel_to(&self, replica: NodeId) -> Result<Signed, BackupError> {
        let name = replica.to_string();
        let found = self.nodes.channels().into_iter().find(|(node, _)| node.name == name);
        let (_, channel) =
            found.ok_or_else(|| BackupError::Refused(format!("there is no {name}")))?;
        Ok(channel)
    }

    async fn all_failed(&self, failures: Vec<(NodeId, Status)>) -> BackupError {
        let reasons = failures.iter().map(|(node, status)| format!("{node}: {}", explain(status)));
        let reasons = Vec::from_iter(reasons).join("; ");
        let is_final =
            |code| matches!(code, Code::FailedPrecondition | Code::OutOfRange | Code::DataLoss);
        // Replicas agree on where recording was off, so one's word is enough.
        let mut codes = failures.iter().map(|(_, status)| status.code());
        if codes.clone().all(is_final) || codes.any(|code| code == Code::FailedPrecondition) {
            return BackupError::Gone(reasons);
        }
        // A replica may have moved to another machine.
        self.statuses(NEWS_TIMEOUT).await;
        BackupError::Unavailable(reasons)
    }
}

/// Of the mark in a replica's reply. Releases before 0.2.1 give none.
fn branch_lot(reply: &MetadataMap) -> u64 {
    let mark = reply.get(api::HISTORY_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    mark.map_or(0, |it: Mark| it.lot())
}

fn replicas(partition: PartitionId, first: Zone) -> [NodeId; 3] {
    [0, 1, 2].map(|steps| NodeId::Replica(partition, first.plus(steps)))
}

/// A sibling would refuse the same.
fn unless_refused(status: Status) -> Result<Status, BackupError> {
    match status.code() {
        Code::Unauthenticated | Code::PermissionDenied | Code::InvalidArgument => {
            Err(BackupError::Refused(status.message().into()))
        }
        _ => Ok(status),
    }
}

impl ChangeReader {
    /// Gives the blocks from the cursor on, and moves the cursor past them. It may give none, after a second.
    /// If it fails or is cancelled, the cursor stays.
    pub async fn next(&mut self) -> Result<Vec<api::ChangeBlock>, BackupError> {
        let Position { epoch: Epoch(epoch), index } = self.cursor.next;
        let request =
            api::ChangesRequest { from: Some(api::LogPosition { epoch, index }), to: None };
        let mut failures = Vec::new();
        for replica in replicas(self.partition, self.zone) {
            let mut stub = self.client.backup_stub(replica)?;
            let page = self.timeout.limit(stub.read_changes(request)).await;
            match page.and_then(|page| self.cursor.advance(&page).map(|()| page.blocks)) {
                Ok(blocks) => {
                    // A log grows even while the cluster is idle, so this one may be stuck.
                    self.zone = replica.zone().plus(blocks.is_empty().into());
                    return Ok(blocks);
                }
                Err(status) => failures.push((replica, unless_refused(status)?)),
            }
        }
        // The siblings have been asked first, since that replica may be the one that is on a lost history.
        if failures.iter().any(|(_, status)| status.code() == Code::Aborted) {
            return Err(BackupError::HistoryChanged);
        }
        Err(self.client.all_failed(failures).await)
    }
}

impl ChangeCursor {
    /// Whether the history of a page's replica has all that was read before the cursor.
    fn judge(&self, page: &api::ChangePage) -> Verdict {
        let (Some(known), Some(given)) = (&self.origin, &page.origin) else { return Verdict::Fits };
        if given.founding != known.founding {
            return Verdict::Changed;
        }
        let newest = [api::Branch { epoch: given.branch_epoch, lot: given.branch_lot }];
        let listed = if page.branches.is_empty() { &newest[..] } else { &page.branches };
        let branches = listed.iter().map(|it| Branch { epoch: Epoch(it.epoch), lot: it.lot });
        let last_read = self.next.epoch.back((self.next.index == 0).into());
        let logged = page.end.map_or(0, |end| end.epoch);
        let is_behind = given.branch_epoch < known.branch_epoch && logged <= known.branch_epoch;
        let epoch = last_read.max(Epoch(known.branch_epoch));
        let own = Some(api::Branch { epoch: known.branch_epoch, lot: known.branch_lot });
        let vouches = |left: &api::LeftBranch| left.branch == own && epoch.0 <= left.through;
        match Branches::from_iter(branches).judge(epoch, known.branch_lot, epoch) {
            _ if is_behind => Verdict::Ahead,
            Verdict::Forgotten if page.left_branches.iter().any(vouches) => Verdict::Fits,
            verdict => verdict,
        }
    }

    /// Moves past a page, if that is known to be of the cursor's history.
    fn advance(&mut self, page: &api::ChangePage) -> Result<(), Status> {
        match self.judge(page) {
            Verdict::Fits => {}
            Verdict::Ahead => return Err(Status::unavailable("it is behind a recovery")),
            Verdict::Changed => return Err(Status::aborted("it is on another history")),
            Verdict::Forgotten => {
                return Err(Status::out_of_range(
                    "it cannot tell whether the cursor is of its history",
                ));
            }
        }
        self.origin.clone_from(&page.origin);
        if let Some(api::LogPosition { epoch, index }) = page.blocks.last().and_then(|it| it.to) {
            self.next = Position { epoch: Epoch(epoch), index };
        }
        Ok(())
    }
}

impl Snapshot {
    pub fn replica(&self) -> NodeId {
        self.replica
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.opened.epoch)
    }

    /// Where the changes after it begin.
    pub fn cursor(&self) -> ChangeCursor {
        ChangeCursor { next: self.epoch().next().start(), origin: self.opened.origin.clone() }
    }

    /// A `SnapshotHead`.
    pub async fn head(&self) -> Result<Bytes, BackupError> {
        Ok(self.read(None).await?.data)
    }

    /// A `SlotPage`. Begin with an empty cursor, and go on with each page's until that is empty.
    pub async fn slots(
        &self,
        slots: Range<Slot>,
        cursor: Bytes,
    ) -> Result<api::SnapshotPage, BackupError> {
        self.read_slots(slots, cursor, false).await
    }

    /// The first `SlotPage` after the rows. Go on with [`Snapshot::slots`].
    pub async fn receipts(&self, slots: Range<Slot>) -> Result<api::SnapshotPage, BackupError> {
        self.read_slots(slots, Bytes::new(), true).await
    }

    async fn read_slots(
        &self,
        slots: Range<Slot>,
        cursor: Bytes,
        skips_rows: bool,
    ) -> Result<api::SnapshotPage, BackupError> {
        let (from, to) = (slots.start.0.into(), slots.end.0.into());
        self.read(Some(Part::Slots(api::SlotRange { from, to, cursor, skips_rows }))).await
    }

    /// The code of one of the head's builds.
    pub async fn build(&self, digest: Digest) -> Result<Bytes, BackupError> {
        Ok(self.read(Some(Part::Build(Bytes::copy_from_slice(&digest.0)))).await?.data)
    }

    /// Keeps it for another half a minute.
    pub async fn renew(&self) {
        let no_slots = Some(Part::Slots(api::SlotRange::default()));
        let request = api::SnapshotRequest { lease: self.opened.lease, part: no_slots };
        _ = within(SNAPSHOT_TIMEOUT, self.stub.clone().read_snapshot(request)).await;
    }

    /// Frees the replica's disk sooner than the lease would.
    pub async fn close(&self) {
        let request = api::CloseSnapshotRequest { lease: self.opened.lease };
        _ = within(CHANGES_TIMEOUT, self.stub.clone().close_snapshot(request)).await;
    }

    async fn read(&self, part: Option<Part>) -> Result<api::SnapshotPage, BackupError> {
        let (request, mut stub) =
            (api::SnapshotRequest { lease: self.opened.lease, part }, self.stub.clone());
        self.timeout.limit(stub.read_snapshot(request)).await.or_else(|status| {
            let status = unless_refused(status)?;
            Err(match status.code() {
                Code::NotFound => BackupError::SnapshotLost(explain(&status)),
                _ => BackupError::Unavailable(explain(&status)),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_vouches_for_an_unlisted_branch_only_as_far_as_it_has_run_it() {
        let judge = |lot, through| {
            let origin = |branch_epoch, branch_lot| {
                Some(api::Origin { branch_epoch, branch_lot, ..Default::default() })
            };
            let branch = Some(api::Branch { epoch: 10, lot });
            let left_branches = vec![api::LeftBranch { branch, through }];
            let page =
                api::ChangePage { origin: origin(55, 2), left_branches, ..Default::default() };
            ChangeCursor { next: Epoch(50).start(), origin: origin(10, 1) }.judge(&page)
        };
        assert_eq!(judge(1, 49), Verdict::Fits);
        assert_eq!([judge(1, 48), judge(3, 49)], [Verdict::Forgotten; 2]);
    }

    #[test]
    fn a_cursor_goes_on_through_a_recovery_only_if_it_has_read_nothing_from_after_the_branch() {
        let origin = |founding: &str, branch_epoch, branch_lot| {
            Some(api::Origin { founding: founding.into(), partition: 0, branch_epoch, branch_lot })
        };
        let advance = |founding, branches: &[(u64, u64)], logged| {
            let mut cursor = ChangeCursor { next: Epoch(50).start(), origin: origin("a", 10, 1) };
            let to = Some(api::LogPosition { epoch: logged, index: 0 });
            let &(epoch, lot) = branches.last().unwrap();
            let page = api::ChangePage {
                origin: origin(founding, epoch, lot),
                blocks: vec![api::ChangeBlock { to, ..Default::default() }],
                end: to,
                branches: branches.iter().map(|&(epoch, lot)| api::Branch { epoch, lot }).collect(),
                ..Default::default()
            };
            (cursor.advance(&page).map_err(|status| status.code()), cursor.next.epoch.0)
        };
        for same_so_far in [&[(10, 1)][..], &[(10, 1), (50, 2), (55, 3)]] {
            assert_eq!(advance("a", same_so_far, 60), (Ok(()), 60));
        }
        assert_eq!(advance("a", &[(1, 5)], 9), (Err(Code::Unavailable), 50));
        assert_eq!(advance("a", &[(50, 2)], 60), (Err(Code::OutOfRange), 50), "too old to tell");
        assert_eq!(advance("b", &[(10, 1)], 60), (Err(Code::Aborted), 50));
        for other in [&[(10, 2)][..], &[(49, 2)], &[(5, 2)], &[(10, 1), (49, 2), (55, 3)]] {
            assert_eq!(advance("a", other, 60), (Err(Code::Aborted), 50), "{other:?}");
        }
    }
}

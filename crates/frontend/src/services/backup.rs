//! The service `Backup`: a replica's change log and its snapshots.
//!
//! The core decides every answer, and its jobs read the disk. Pages arrive here already encoded and compressed.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    extract::{Request, State},
    http::HeaderMap,
    response::Response,
    routing::post,
};
use lockstep_api::{self as api, backup_server::SERVICE_NAME, snapshot_request::Part};
use lockstep_executor::query::{Lease, Query, Reply, SnapshotPart, Standing, Unanswered};
use lockstep_model::{Digest, Epoch, NodeId, PartitionId, Position, Slot, log::Branch};
use tonic::{Code, Status};

use crate::{
    Client, Command, Frontend, Inquirer, codec::wire, feed::retired, frontend::CORE_IS_BUSY,
    services::grpc, shares::page_room::PageRoom,
};

/// Longer than the core makes any query wait, and a checkpoint usually takes.
const TIMEOUT: Duration = Duration::from_secs(20);

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    grpc::Method(method): grpc::Method,
    headers: HeaderMap,
    request: Request,
) -> Response {
    let call = &match Call::new(&frontend, &client) {
        Ok(call) => call,
        Err(status) => return status.into_http(),
    };
    match method.as_str() {
        "ReadChanges" => {
            grpc::page(&client, request, |it| async { call.changes(wire::message(it)?).await })
                .await
        }
        "OpenSnapshot" => {
            grpc::unary(request, |it| async { call.open(wire::message(it)?).await }).await
        }
        "ReadSnapshot" => {
            grpc::page(&client, request, |it| async { call.read(wire::message(it)?).await }).await
        }
        "CloseSnapshot" => {
            grpc::unary(request, |it| async { call.close(wire::message(it)?).await }).await
        }
        "CopyRetiredLogs" => {
            let copy =
                |it| async { retired::copy(&frontend, call, &headers, wire::message(it)?).await };
            grpc::unary(request, copy).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

pub struct Call<'a> {
    pub frontend: &'a Frontend,
    pub client: &'a Client,
    pub partition: PartitionId,
}

impl<'a> Call<'a> {
    pub fn new(frontend: &'a Frontend, client: &'a Client) -> Result<Self, Status> {
        let NodeId::Replica(partition, _) = frontend.me else {
            let message =
                format!("{} is a sequencer and holds no state: ask a replica", frontend.me);
            return Err(Status::unimplemented(message));
        };
        Ok(Call { frontend, client, partition })
    }

    async fn changes(
        &self,
        request: api::ChangesRequest,
    ) -> Result<(api::ChangePage, PageRoom), Status> {
        let [from, to] = [request.from, request.to].map(|it| {
            it.map_or(Position::MAX, |it| Position { epoch: Epoch(it.epoch), index: it.index })
        });
        if request.from.is_some() && from > to {
            return Err(Status::invalid_argument("`to` is before `from`"));
        }
        let (Reply::Changes(page), room) = self.ask_to_send(Query::Changes(from..to)).await? else {
            unreachable!("the core answers in kind")
        };
        // Asked second, so that they cover the page.
        let Reply::Branches { branches, left, .. } = self.ask(Query::Branches).await? else {
            unreachable!("the core answers in kind")
        };
        let at = |it: Position| Some(api::LogPosition { epoch: it.epoch.0, index: it.index });
        let named = |it: Branch| api::Branch { epoch: it.epoch.0, lot: it.lot };
        let blocks = page.blocks.into_iter();
        let page = api::ChangePage {
            origin: Some(self.origin(page.branch)),
            blocks: blocks
                .map(|it| api::ChangeBlock { from: at(it.from), to: at(it.to), data: it.data })
                .collect(),
            first: at(page.held.start),
            end: at(page.held.end),
            recording: page.is_recording,
            recorded_since: at(page.recorded_since),
            branches: branches.iter().copied().map(named).collect(),
            left_branches: left
                .iter()
                .map(|(it, Epoch(through))| api::LeftBranch { branch: Some(named(it)), through })
                .collect(),
        };
        Ok((page, room))
    }

    async fn open(&self, _: api::OpenSnapshotRequest) -> Result<api::Snapshot, Status> {
        let Reply::Snapshot { lease, epoch, branch, lifetime } =
            self.ask(Query::OpenSnapshot).await?
        else {
            unreachable!("the core answers in kind")
        };
        let (origin, lease_ms) = (Some(self.origin(branch)), lifetime.as_millis() as u32);
        Ok(api::Snapshot { origin, epoch: epoch.0, lease: lease.0, lease_ms })
    }

    async fn read(
        &self,
        request: api::SnapshotRequest,
    ) -> Result<(api::SnapshotPage, PageRoom), Status> {
        let part = match request.part {
            None => SnapshotPart::Head,
            Some(Part::Slots(api::SlotRange { from, to, cursor, skips_rows })) => {
                if from > to || to > Slot::COUNT.into() {
                    let message = format!("give slots with 0 <= from <= to <= {}", Slot::COUNT);
                    return Err(Status::invalid_argument(message));
                }
                let slots = Slot(from as u16)..Slot(to as u16);
                match skips_rows && cursor.is_empty() {
                    true => SnapshotPart::receipts(slots),
                    false => SnapshotPart::Slots(slots, cursor),
                }
            }
            Some(Part::Build(digest)) => {
                let wrong_size = |_| Status::invalid_argument("a build's digest has 16 bytes");
                SnapshotPart::Build(Digest(digest[..].try_into().map_err(wrong_size)?))
            }
        };
        let (Reply::SnapshotPage(page), room) =
            self.ask_to_send(Query::ReadSnapshot(Lease(request.lease), part)).await?
        else {
            unreachable!("the core answers in kind")
        };
        Ok((api::SnapshotPage { data: page.data, cursor: page.cursor }, room))
    }

    async fn close(
        &self,
        request: api::CloseSnapshotRequest,
    ) -> Result<api::SnapshotClosed, Status> {
        self.ask(Query::CloseSnapshot(Lease(request.lease))).await.map(|_| api::SnapshotClosed {})
    }

    pub async fn standing(&self) -> Result<Standing, Status> {
        match self.ask(Query::Standing).await? {
            Reply::Standing(standing) => Ok(standing),
            _ => unreachable!("the core answers in kind"),
        }
    }

    pub fn origin(&self, branch: Branch) -> api::Origin {
        let pin = self.frontend.standing.borrow().as_ref().and_then(|standing| standing.pin);
        api::Origin {
            founding: pin.map(|it| it.to_string()).unwrap_or_default(),
            partition: self.partition.0.into(),
            branch_epoch: branch.epoch.0,
            branch_lot: branch.lot,
        }
    }

    /// For a reply that holds no data.
    async fn ask(&self, query: Query) -> Result<Reply, Status> {
        Ok(self.ask_within(query, PageRoom::of(self.client)).await?.0)
    }

    /// With room to encode the reply.
    async fn ask_to_send(&self, query: Query) -> Result<(Reply, PageRoom), Status> {
        let (reply, mut room) = self.ask_within(query, PageRoom::of(self.client)).await?;
        room.need(reply.bytes())?;
        Ok((reply, room))
    }

    /// Gives `room` back, grown to cover the reply.
    pub async fn ask_within(
        &self,
        query: Query,
        room: PageRoom,
    ) -> Result<(Reply, PageRoom), Status> {
        let (reply, answer) = Inquirer::caller(self.client, room);
        self.frontend.commands.post(self.client.tenancy.tenant, Command::Backup(query, reply));
        let answer = tokio::time::timeout(TIMEOUT, answer).await.ok().and_then(Result::ok);
        let (answer, room) = answer.ok_or_else(|| Status::unavailable(CORE_IS_BUSY))??;
        answer.map(|reply| (reply, room)).map_err(|reason| {
            let code = match reason {
                Unanswered::NotRecorded => Code::FailedPrecondition,
                Unanswered::Trimmed(_) => Code::OutOfRange,
                Unanswered::Gap(_) => Code::DataLoss,
                Unanswered::NoSnapshot => Code::NotFound,
                Unanswered::NoSuchPart => Code::InvalidArgument,
                Unanswered::NotServing
                | Unanswered::Busy
                | Unanswered::Unreadable(_)
                | Unanswered::Unsettled => Code::Unavailable,
            };
            Status::new(code, reason.to_string())
        })
    }
}

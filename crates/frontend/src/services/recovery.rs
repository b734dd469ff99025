//! A node's side of `lockstep recover`: it gives its evidence, and takes the operator's voucher.
//! And of `lockstep init`: it gives its standing, and takes a charter. And of `lockstep replace`: it takes a claim.
//!
//! These calls go straight to the core's thread and not through the log, since they are needed
//! exactly when the log has no quorum. The judgements are in [`lockstep_sequencer::recovery`] and
//! [`lockstep_membership::founding`].

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    extract::{Request, State},
    response::Response,
    routing::post,
};
use lockstep_api::{self as api, recovery_server::SERVICE_NAME};
use lockstep_membership::founding::{Charter, Holding, Standing};
use lockstep_model::{
    Genesis,
    codec::{self, FORMAT_VERSION},
    store::RecoveryBound,
};
use lockstep_platform::membership::{Lease, Replacement};
use lockstep_sequencer::recovery::Voucher;
use tonic::Status;

use crate::{
    Client, Command, Frontend, access::revocation, codec::wire, feed::Replicas,
    frontend::CORE_IS_BUSY, services::grpc,
};

/// How long a node may take to store a charter or a claim before the caller is told that it has none.
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    grpc::Method(method): grpc::Method,
    request: Request,
) -> Response {
    let frontend = &frontend;
    match method.as_str() {
        "GetEvidence" => grpc::unary(request, |_| evidence(frontend)).await,
        "Vouch" => {
            let nodes = &Replicas::new(frontend, &client, request.headers());
            let vouch = |encoded| async move {
                revocation::check_with_members(nodes).await?;
                vouch(frontend, wire::message::<api::Voucher>(encoded)?).await
            };
            grpc::unary(request, vouch).await
        }
        "GetStanding" => grpc::unary(request, |_| async { standing(frontend, None) }).await,
        "Found" => {
            let found = |encoded| async move {
                found(frontend, wire::message::<api::Charter>(encoded)?).await
            };
            grpc::unary(request, found).await
        }
        "Announce" => {
            let announce =
                |encoded| async move { announce(frontend, wire::message(encoded)?).await };
            grpc::unary(request, announce).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

async fn evidence(frontend: &Frontend) -> Result<api::NodeEvidence, Status> {
    let role = frontend.query(Command::Evidence).await.flatten();
    let role = role.ok_or_else(|| Status::unavailable(CORE_IS_BUSY))?;
    let node = frontend.me.to_string();
    Ok(api::NodeEvidence { node, format_version: FORMAT_VERSION, role: Some(role) })
}

async fn vouch(frontend: &Frontend, voucher: api::Voucher) -> Result<api::Vouched, Status> {
    let api::Voucher { boot, term, floor_term, floor_index } = voucher;
    let voucher = Voucher { boot, bound: RecoveryBound { term, floor: (floor_term, floor_index) } };
    match frontend.query(|reply| Command::Vouch(voucher, reply)).await {
        Some(true) => Ok(api::Vouched {}),
        Some(false) => Err(Status::aborted(
            "the node has restarted since it gave its evidence, holds no intact epoch log, or \
             could not void another user's note (its log then says which file to remove)",
        )),
        None => Err(Status::unavailable(CORE_IS_BUSY)),
    }
}

/// `offered` is a charter that the caller has shown.
fn standing(frontend: &Frontend, offered: Option<&Charter>) -> Result<api::Standing, Status> {
    let standing = frontend.standing.borrow().clone();
    let Standing { folder, pin } = standing.ok_or_else(|| Status::unavailable(CORE_IS_BUSY))?;
    // The charter has the cluster's secret. No cluster serves without a pin, so none revokes a token before.
    let is_reticent = pin.is_some() && !revocation::is_sure(frontend);
    let folder = match folder {
        Holding::Member(charter) if is_reticent && offered != Some(&charter) => {
            Holding::Reticent { founding: charter.founding(), founders: charter.founders }
        }
        folder => folder,
    };
    let pin = pin.map(|founding| founding.to_string()).unwrap_or_default();
    let (ticket, charter, founding) = match folder {
        Holding::Empty(ticket) => (ticket, None, String::new()),
        Holding::Member(Charter { genesis, founders }) => {
            (0, Some(api::Charter { genesis: codec::encode(&genesis), founders }), String::new())
        }
        Holding::Reticent { founding, founders } => {
            (0, Some(api::Charter { founders, ..Default::default() }), founding.to_string())
        }
    };
    let (cluster, node) = (frontend.cluster.id.clone(), frontend.me.to_string());
    let takes_claims = !is_reticent && frontend.replacements.site().is_some();
    Ok(api::Standing {
        lease: if takes_claims { codec::encode(&Lease::grant()) } else { Default::default() },
        cluster,
        node,
        ticket,
        takes_start_time: true,
        charter,
        founding,
        pin,
        cluster_file: frontend.cluster_file.clone(),
        site: frontend.replacements.site().map(|it| codec::encode(&it)).unwrap_or_default(),
        registrars: frontend.shape.get().registrars.iter().map(ToString::to_string).collect(),
        rejected_by: frontend.replacements.rejections().keys().map(ToString::to_string).collect(),
        replacements: (frontend.replacements.all().iter())
            .map(|latest| (latest.node.name.to_string(), latest.incarnation.number))
            .collect(),
    })
}

async fn announce(frontend: &Frontend, told: api::Announcement) -> Result<api::Standing, Status> {
    let (Ok(claim), Ok(site), Ok(lease)) = (
        codec::decode::<Replacement>(&told.claim),
        codec::decode(&told.site),
        codec::decode::<Lease>(&told.lease),
    ) else {
        return Err(Status::invalid_argument("use the program that the cluster runs"));
    };
    let (name, known) = (claim.node.name, &frontend.replacements);
    let is_here = known.site().is_some_and(|own| own.is_same(&site));
    let inbox = frontend.announced.as_ref().filter(|_| is_here && name != frontend.me);
    let inbox = inbox.ok_or_else(|| Status::failed_precondition("tell another node"))?;
    let is_rival =
        |it: Replacement| it != claim && it.incarnation.number >= claim.incarnation.number;
    if known.of(name).is_some_and(is_rival) {
        return Err(Status::aborted(format!(
            "another machine has just replaced {name}: see `lockstep status`"
        )));
    }
    if !lease.holds() {
        return Err(Status::failed_precondition("the lease has expired: check again"));
    }
    inbox.post((claim.clone(), lease));
    let stored = async {
        while known.of(name).as_ref() != Some(&claim) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let stored = tokio::time::timeout(STORE_TIMEOUT, stored).await;
    stored.map_err(|_| Status::unavailable(CORE_IS_BUSY))?;
    standing(frontend, None)
}

async fn found(frontend: &Frontend, charter: api::Charter) -> Result<api::Standing, Status> {
    // A later genesis needs filled stores, and comes to a folder together with its store.
    let genesis = codec::decode(&charter.genesis).ok().filter(Genesis::is_empty);
    let invalid = || Status::invalid_argument("the charter is not that of a new, empty cluster");
    let charter = Charter { genesis: genesis.ok_or_else(invalid)?, founders: charter.founders };
    if charter.founders.len() != frontend.cluster.nodes.len() {
        return Err(Status::invalid_argument("the charter is for another number of nodes"));
    }
    let mut changes = frontend.standing.subscribe();
    let is_waiting = |it: &Standing| it.pin.is_none() || matches!(it.folder, Holding::Empty(_));
    if changes.borrow().as_ref().is_some_and(is_waiting) {
        frontend.commands.post(None, Command::Found(charter.clone()));
        _ = tokio::time::timeout(STORE_TIMEOUT, changes.changed()).await;
    }
    standing(frontend, Some(&charter))
}

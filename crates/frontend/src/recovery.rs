//! A node's side of `lockstep recover`: it gives its evidence, and takes the operator's voucher.
//!
//! Both calls go straight to the core and not through the log, since they are needed exactly when
//! the log has no quorum. The judgement is in [`lockstep_sequencer::recovery`].

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    response::Response,
    routing::post,
};
use lockstep_api::{self as api, recovery_server::SERVICE_NAME};
use lockstep_model::{codec::FORMAT_VERSION, store::RecoveryBound};
use lockstep_sequencer::recovery::Voucher;
use prost::Message;
use tonic::Status;

use crate::{Command, Frontend, frontend::CORE_IS_BUSY, grpc, guard::Denial, wire};

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    grpc::Method(method): grpc::Method,
    request: Request,
) -> Response {
    let frontend = &frontend;
    match method.as_str() {
        "GetEvidence" => grpc::unary(request, |_| evidence(frontend)).await,
        "Vouch" => {
            let vouch = |encoded| async move {
                vouch(frontend, api::Voucher::decode(encoded).map_err(wire::malformed)?).await
            };
            grpc::unary(request, vouch).await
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
    // The caller's token may have been revoked while this node was down.
    if frontend.keyring.as_ref().is_some_and(|keyring| !keyring.is_confirmed()) {
        return Err(Denial::unconfirmed().into());
    }
    let api::Voucher { boot, term, floor_term, floor_index } = voucher;
    let voucher = Voucher { boot, bound: RecoveryBound { term, floor: (floor_term, floor_index) } };
    match frontend.query(|reply| Command::Vouch(voucher, reply)).await {
        Some(true) => Ok(api::Vouched {}),
        Some(false) => Err(Status::aborted(
            "the node has restarted since it gave its evidence, or holds no intact epoch log",
        )),
        None => Err(Status::unavailable(CORE_IS_BUSY)),
    }
}

//! Reading and changing the cluster's [`Config`], over gRPC.
//!
//! The core takes only whole values, by compare-and-set. So a change reads the value, edits it and
//! proposes it, and begins again if another change came first.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    response::Response,
    routing::post,
};
use lockstep_api::{self as api, configuration_server::SERVICE_NAME};
use lockstep_model::{BadChange, Config};
use lockstep_sequencer::{CONFIG_CHANGE_TIMEOUT, ConfigAnswer};
use tokio::{sync::oneshot, time::timeout};
use tonic::Status;

use crate::{Command, Frontend, grpc, wire};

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
        "Get" => {
            let get = |encoded| async move {
                let api::GetConfigRequest {} = wire::message(encoded)?;
                Ok(describe(&*current(frontend).await?))
            };
            grpc::unary(request, get).await
        }
        "Change" => {
            let change = |encoded| async move {
                let edit = wire::message(encoded)?;
                let changed = timeout(CONFIG_CHANGE_TIMEOUT, change(frontend, edit)).await;
                changed.unwrap_or_else(|_| Err(unknown()))
            };
            grpc::unary(request, change).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

async fn current(frontend: &Frontend) -> Result<Arc<Config>, Status> {
    if !frontend.is_sequencer() {
        return Err(Status::failed_precondition("this node is a replica: ask a sequencer"));
    }
    let config = frontend.query(Command::Config).await.flatten();
    config.ok_or_else(|| Status::unavailable("no epochs are arriving here: try another sequencer"))
}

async fn change(
    frontend: &Frontend,
    edit: api::ConfigChange,
) -> Result<api::ChangedConfig, Status> {
    loop {
        let current = current(frontend).await?;
        if edit.if_version.is_some_and(|version| version != current.version) {
            return Err(Status::aborted(BadChange::Conflict(current.version).to_string()));
        }
        let next =
            Config { recording: edit.recording.unwrap_or(current.recording), ..current.next() };
        let (config, (reply, answer)) = (Some(describe(&next)), oneshot::channel());
        frontend.commands.post(None, Command::Configure(next, reply));
        match answer.await.unwrap_or(ConfigAnswer::Unknown) {
            ConfigAnswer::Changed(epoch) => {
                return Ok(api::ChangedConfig { config, epoch: epoch.0 });
            }
            ConfigAnswer::Refused(BadChange::Conflict(_)) => {}
            ConfigAnswer::Refused(bad) => return Err(Status::invalid_argument(bad.to_string())),
            ConfigAnswer::Unknown => return Err(unknown()),
        }
    }
}

fn unknown() -> Status {
    Status::deadline_exceeded("the change was not committed in time, and may be yet: repeat it")
}

fn describe(Config { version, format, placement, registrars, recording }: &Config) -> api::Config {
    let lanes = placement.topology().all_partitions().map(|it| placement.dispatcher_of(it));
    api::Config {
        version: *version,
        format: *format,
        slot_owners: placement.owners().iter().map(|owner| owner.0.into()).collect(),
        partition_lanes: lanes.map(|lane| lane.0.into()).collect(),
        registrars: registrars.iter().map(ToString::to_string).collect(),
        recording: *recording,
    }
}

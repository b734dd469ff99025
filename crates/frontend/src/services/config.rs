//! Reading and changing the cluster's [`Config`], over gRPC.
//!
//! The core takes only whole values, by compare-and-set. So a change reads the value, edits it and
//! proposes it, and begins again if another change came first.
//!
//! A sequencer may hear epochs steadily, and yet late. So it gives a caller its configuration only once a round trip has
//! proved it [`current`]. That takes no transaction, so it works beside a dead partition, a full log or a pause.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Router,
    extract::{Request, State},
    response::Response,
    routing::post,
};
use lockstep_api::{self as api, configuration_server::SERVICE_NAME};
use lockstep_model::{
    BackupPlan, BadChange, Config, Epoch, LogTime, Tenant,
    codec::{self, FORMAT_VERSION},
    era::LaneStage,
    revoked::Revoked,
};
use lockstep_platform::successor::Successor;
use lockstep_sequencer::{CONFIG_CHANGE_TIMEOUT, ConfigAnswer};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use tonic::{Code, Status};

use crate::{
    Client, Command, Frontend, KnownConfig,
    codec::wire,
    services::{grpc, tokens},
};

const RECORDING_LEASE: Duration = Duration::from_secs(30);
const LEASE_SLACK: Duration = Duration::from_secs(1);
/// Less than clients wait for a configuration.
const PROOF_TIMEOUT: Duration = Duration::from_millis(2500);
const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    grpc::Method(method): grpc::Method,
    request: Request,
) -> Response {
    let (frontend, client) = (&frontend, &client);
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
                let api::ConfigChange { if_version, recording, backup, set_time, format } =
                    wire::message(encoded)?;
                let promised = frontend.stamp.as_ref().map(|it| it.get().newest);
                if format > promised {
                    return Err(Status::failed_precondition(
                        "not every node has promised that format: run `lockstep upgrade finalise`",
                    ));
                }
                if format == Some(Successor::FORMAT) {
                    if (if_version, recording, &backup) != (None, None, &None) {
                        return Err(Status::invalid_argument("change the format by itself"));
                    }
                    tokens::check_in_catalog(frontend, client).await?;
                    return begin_upgrade(frontend, client.grant.tenant).await;
                }
                if let Some(plan) = backup.as_ref().filter(|plan| !plan.target.is_empty()) {
                    BackupPlan::check_target(&plan.target).map_err(Status::invalid_argument)?;
                }
                let edit = |current: &Config| {
                    let next = recording.map_or(current.next(), |it| current.with_recording(it));
                    let next = Config { format: format.unwrap_or(next.format), ..next };
                    let next = if set_time { next.with_time_set() } else { next };
                    let Some(wanted) = &backup else { return next };
                    Config { backup: backup_plan(frontend, current, wanted), ..next }
                };
                tokens::check_in_catalog(frontend, client).await?;
                let changed = change(frontend, client.grant.tenant, if_version, edit).await?;
                Ok(api::ChangedConfig {
                    history: frontend.history.mark_since(client.checked)?,
                    ..changed
                })
            };
            grpc::unary(request, change).await
        }
        "GetEncoded" => {
            let get = |encoded| async move {
                let api::GetConfigRequest {} = wire::message(encoded)?;
                let config = current(frontend).await?;
                Ok(api::EncodedConfig {
                    format: config.format,
                    config: codec::encode(&config),
                    epoch: frontend.history.head().0,
                    cluster_file: frontend.cluster.to_text(),
                })
            };
            grpc::unary(request, get).await
        }
        "Resize" => {
            let resize = |encoded| async move {
                let api::EncodedConfig { format, config, .. } = wire::message(encoded)?;
                let wanted =
                    codec::decode::<Config>(&config).ok().filter(|_| format == FORMAT_VERSION);
                let wanted = wanted.filter(|it| !it.is_upgrading());
                let wanted = wanted.ok_or_else(|| {
                    Status::invalid_argument("use the program that the cluster runs")
                })?;
                let edit = |current: &Config| {
                    let Config { placement, moves, standby, lane_change, .. } = wanted.clone();
                    Config { placement, moves, standby, lane_change, ..current.next() }
                };
                tokens::check_in_catalog(frontend, client).await?;
                change(frontend, client.grant.tenant, Some(wanted.version.wrapping_sub(1)), edit)
                    .await
            };
            grpc::unary(request, resize).await
        }
        "MeasureSlots" if !frontend.is_sequencer() => {
            let measure = |encoded| async move {
                let api::MeasureSlotsRequest {} = wire::message(encoded)?;
                let (reply, answer) = oneshot::channel();
                frontend.commands.post(None, Command::MeasureSlots(reply));
                answer.await.map_err(|_| Status::unavailable("this replica does not serve"))
            };
            grpc::unary(request, measure).await
        }
        "LeaseRecording" => {
            let lease = |encoded| async move {
                let api::LeaseRecordingRequest {} = wire::message(encoded)?;
                lease_recording(frontend, client.grant.tenant, RECORDING_LEASE).await
            };
            grpc::unary(request, lease).await
        }
        "PromiseFormat" => {
            let promise = |encoded| async move { promise(frontend, wire::message(encoded)?).await };
            grpc::unary(request, promise).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

/// Gives an epoch that records, and is later than every transaction that has been answered. However often it is
/// called, it makes few versions, since a resize must find the one that it has read.
pub async fn lease_recording(
    frontend: &Frontend,
    by: Tenant,
    period: Duration,
) -> Result<api::ChangedConfig, Status> {
    let end = || LogTime { millis: frontend.log_clock.millis() } + period;
    let lasting = async || {
        let known = last_known(frontend).await.ok();
        known.map(|it| it.config).filter(|it| it.records_until(end()))
    };
    if lasting().await.is_some()
        && let Some(Epoch(epoch)) = frontend.epoch_ordered_after(Instant::now()).await
        && let Some(config) = lasting().await
    {
        return Ok(api::ChangedConfig {
            config: Some(describe(&config)),
            epoch,
            ..Default::default()
        });
    }
    let edit = |current: &Config| current.with_recording_lease(end() + LEASE_SLACK);
    change(frontend, by, None, edit).await
}

/// Returns once the epoch log has these revocations.
pub async fn list_revoked(frontend: &Frontend, revoked: Revoked) -> Result<(), Status> {
    while !revoked.is_empty() {
        // A revocation is never undone, so an old version that has it will do.
        let current = last_known(frontend).await?.config;
        if current.revoked.includes(&revoked) {
            break;
        }
        let edit = |current: &Config| Config { revoked: revoked.clone(), ..current.next() };
        match change(frontend, Tenant::NODE, Some(current.version), edit).await {
            Err(status) if status.code() == Code::Aborted => {}
            changed => return changed.map(drop),
        }
    }
    Ok(())
}

/// Gives the paused configuration. The epoch leader then closes the era, or drops the pause.
async fn begin_upgrade(frontend: &Frontend, by: Tenant) -> Result<api::ChangedConfig, Status> {
    loop {
        let current = current(frontend).await?;
        if current.is_upgrading() {
            let (config, Epoch(epoch)) = (Some(describe(&current)), frontend.history.head());
            return Ok(api::ChangedConfig { config, epoch, ..Default::default() });
        } else if current.lane_change.is_some() {
            return Err(Status::invalid_argument("finish or cancel the change of lanes first"));
        }
        match change(frontend, by, Some(current.version), Config::upgrading).await {
            Err(status) if status.code() == Code::Aborted => {}
            changed => return changed,
        }
    }
}

async fn promise(
    frontend: &Frontend,
    promise: api::FormatPromise,
) -> Result<api::FormatPromise, Status> {
    let format = promise.format;
    let successor = Successor::get().filter(|_| format == Successor::FORMAT);
    let stamp = frontend.stamp.clone().filter(|_| format == FORMAT_VERSION || successor.is_some());
    let stamp = stamp.ok_or_else(|| {
        Status::invalid_argument(format!("this build does not speak format {format}"))
    })?;
    if let Some(successor) = successor
        && !tokio::task::spawn_blocking(|| successor.is_installed()).await.unwrap_or(false)
    {
        let (name, program) = (frontend.me, successor.program.display());
        return Err(Status::invalid_argument(format!(
            "{program} has been replaced since it started {name}: restart that node"
        )));
    }
    let stored = tokio::task::spawn_blocking(move || stamp.promise(format)).await;
    let stored = stored.map_err(std::io::Error::from).flatten();
    stored
        .map(|()| promise)
        .map_err(|error| Status::unavailable(format!("cannot write the identity file: {error}")))
}

fn backup_plan(
    frontend: &Frontend,
    current: &Config,
    wanted: &api::BackupPlan,
) -> Option<BackupPlan> {
    let target = Some(wanted.target.clone()).filter(|it| !it.is_empty())?;
    let now = LogTime { millis: frontend.log_clock.millis() };
    let plan = BackupPlan::after(current.backup.as_ref(), target, wanted.retention_s, now);
    Some(if wanted.inherited { plan.into_inherited() } else { plan })
}

/// A configuration that has every change which was answered before this call.
pub async fn current(frontend: &Frontend) -> Result<Arc<Config>, Status> {
    let called = Instant::now();
    loop {
        let KnownConfig { config, current_at } = last_known(frontend).await?;
        if current_at >= Some(called) {
            return Ok(config);
        }
        if called.elapsed() >= PROOF_TIMEOUT {
            return Err(Status::unavailable(
                "epochs are arriving late here: try another sequencer",
            ));
        }
        sleep(PROOF_POLL_INTERVAL).await;
    }
}

/// Only for a use that a later version cannot make wrong, such as a compare-and-set.
async fn last_known(frontend: &Frontend) -> Result<KnownConfig, Status> {
    if !frontend.is_sequencer() {
        return Err(Status::failed_precondition("this node is a replica: ask a sequencer"));
    }
    let config = frontend.query(Command::Config).await.flatten();
    // It is not in force for a single transaction, and would pass for a pause that was dropped.
    let config = config.filter(|it| it.config.lane_stage() != Some(LaneStage::Closed));
    config.ok_or_else(|| Status::unavailable("no epochs are arriving here: try another sequencer"))
}

async fn change(
    frontend: &Frontend,
    by: Tenant,
    if_version: Option<u32>,
    edit: impl Fn(&Config) -> Config,
) -> Result<api::ChangedConfig, Status> {
    let changed = timeout(CONFIG_CHANGE_TIMEOUT, propose(frontend, by, if_version, edit)).await;
    changed.unwrap_or_else(|_| Err(unknown()))
}

async fn propose(
    frontend: &Frontend,
    by: Tenant,
    if_version: Option<u32>,
    edit: impl Fn(&Config) -> Config,
) -> Result<api::ChangedConfig, Status> {
    loop {
        let current = match last_known(frontend).await?.config {
            known if if_version > Some(known.version) => current(frontend).await?,
            known => known,
        };
        // The change follows only this very version, so none is made after its caller's revocation.
        if current.revoked.contains(by) {
            return Err(Status::unauthenticated(api::BAD_TOKEN));
        }
        if if_version.is_some_and(|version| version != current.version) {
            return Err(Status::aborted(BadChange::Conflict(current.version).to_string()));
        }
        let next = edit(&current);
        let (config, (reply, answer)) = (Some(describe(&next)), oneshot::channel());
        frontend.commands.post(None, Command::Configure(next, reply));
        match answer.await.unwrap_or(ConfigAnswer::Unknown) {
            ConfigAnswer::Changed(epoch) => {
                return Ok(api::ChangedConfig { config, epoch: epoch.0, ..Default::default() });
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

fn describe(config: &Config) -> api::Config {
    let Config {
        version,
        format,
        placement,
        moves: _,
        standby: _,
        era: _,
        lane_change: _,
        registrars,
        recording: _,
        recording_until,
        backup,
        branches: _,
        revoked: _,
        receipt_retention_s: _,
        time_set: _,
    } = config;
    let lanes = placement.topology().all_partitions().map(|it| placement.dispatcher_of(it));
    api::Config {
        version: *version,
        format: *format,
        slot_owners: placement.owners().iter().map(|owner| owner.0.into()).collect(),
        partition_lanes: lanes.map(|lane| lane.0.into()).collect(),
        registrars: registrars.iter().map(ToString::to_string).collect(),
        recording: config.records(),
        recording_until_ms: recording_until.filter(|_| backup.is_none()).map(|end| end.millis),
        backup_since_ms: backup.as_ref().map(|it| it.since.millis),
        backup: (backup.as_ref()).map(|it| api::BackupPlan {
            target: it.target.clone(),
            retention_s: it.least_retention_s(),
            inherited: it.is_inherited(),
        }),
    }
}

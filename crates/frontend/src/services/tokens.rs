//! Creating, listing and revoking tokens, and setting their weights, over gRPC and HTTP.
//!
//! The table is an entry of the catalog, under a name that no caller can use. A change reads the
//! current version and creates the next, which fails if another change came first. So changes are
//! ordered and as durable as any other, and any one running partition is enough to make them.
//! A revocation then goes into the configuration too, and is answered once [no node can miss it](revocation).

use std::{num::NonZeroU8, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::{Path, Request, State},
    http::{HeaderMap, StatusCode},
    response::Response,
    routing::{delete, get, post},
};
use bytes::Bytes;
use lockstep_api as api;
use lockstep_model::{AbortCode, Output, Tenant, Weight, txn::Txn};
use lockstep_sequencer::{Answer, Caller, Refusal, Wait};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Code, Status};

use crate::{
    Client, Frontend,
    access::{guard::Denial, revocation},
    codec::{json, wire},
    feed::Replicas,
    services::{
        config, grpc,
        http::{NoParams, Params},
    },
};
use lockstep_platform::security::{self, Keyring, Listed, Rights, Table, Versioned};

const TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_RETRY: Duration = Duration::from_millis(50);
const MAX_CHECK_TIME: Duration = Duration::from_secs(60);
/// Far more than any token takes, and little enough to decode without counting.
const MAX_BYTES: usize = 64 << 10;
/// The node itself.
pub const NODE: Caller =
    Caller { tenant: Tenant::NODE, weight: Weight(NonZeroU8::MIN), is_admin: true };

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new()
        .route(&format!("/{}/{{method}}", api::tokens_server::SERVICE_NAME), post(grpc_call))
        .route("/v1/tokens", get(http_list).post(http_create))
        .route("/v1/tokens/{name}", delete(http_revoke).patch(http_set_weight))
        .with_state(frontend)
}

/// A sequencer may die between committing a change and telling anyone. The others find it here.
/// This is also how a false copy comes to be overruled.
pub async fn refresh(frontend: Arc<Frontend>) {
    let Ok(desk) = Desk::new(&frontend) else { return };
    desk.await_check().await;
    let mut last_read = Table::default();
    loop {
        let next = Instant::now() + REFRESH_INTERVAL;
        // A copy that the catalog has not borne out may be false, and that cannot wait for room.
        let is_routine = desk.keyring.table().version == last_read.version;
        let purpose = if is_routine { Purpose::Routine } else { Purpose::Check };
        let desk = Desk { purpose, ..desk };
        if let Ok(table) = desk.read(last_read.clone(), next, None).await {
            _ = config::list_revoked(&frontend, table.revoked()).await;
            last_read = table;
        }
        sleep_until(next).await;
    }
}

/// Fails unless the catalog itself lists the caller's token. A sequencer that was paused or cut off has no
/// doubt about its copy, and can reach the log before it hears of a revocation.
pub async fn check_in_catalog(frontend: &Frontend, by: &Client) -> Result<(), Denial> {
    if let Ok(desk) = Desk::new(frontend) {
        desk.read(Table::default(), Instant::now() + TIMEOUT / 2, None).await?;
    }
    revocation::check_again(&by.grant)
}

struct Desk<'a> {
    frontend: &'a Frontend,
    keyring: &'a Keyring,
    /// The date that its caller has given a change.
    sent_after_ms: Option<u64>,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// A [`refresh`] that expects no news.
    Routine,
    Check,
    /// No client repeats one, so it waits out an election or a throttle here.
    Change,
}

impl<'a> Desk<'a> {
    fn new(frontend: &'a Frontend) -> Result<Desk<'a>, Denial> {
        let wrong_node = |code, message: &str| Denial {
            http: StatusCode::MISDIRECTED_REQUEST,
            grpc: Code::FailedPrecondition,
            code,
            message: message.into(),
        };
        match &frontend.keyring {
            None => Err(wrong_node("not_secure", "this cluster is open, and has no tokens")),
            Some(_) if !frontend.is_sequencer() => {
                Err(wrong_node("not_a_sequencer", "this is a replica: ask a sequencer"))
            }
            Some(keyring) => {
                Ok(Desk { frontend, keyring, sent_after_ms: None, purpose: Purpose::Check })
            }
        }
    }

    /// The node serves nobody until this ends. So a refused read is soon repeated, and a slow one is
    /// given more time in the next attempt.
    async fn await_check(&self) {
        let mut patience = REFRESH_INTERVAL;
        while !self.keyring.is_checked() {
            let deadline = Instant::now() + patience;
            if self.read(Table::default(), deadline, None).await.is_err() {
                sleep(CHECK_RETRY).await;
            }
            if Instant::now() >= deadline {
                patience = MAX_CHECK_TIME.min(2 * patience);
            }
        }
    }

    fn dated(frontend: &'a Frontend, sent_after_ms: Option<u64>) -> Result<Desk<'a>, Denial> {
        Ok(Desk { sent_after_ms, purpose: Purpose::Change, ..Desk::new(frontend)? })
    }

    async fn create(&self, by: &Client, wanted: api::Token) -> Result<api::NewToken, Denial> {
        let api::Token { name, role, procedures, read, weight, .. } = wanted;
        let weight = if weight == 0 { Weight::default() } else { weight_of(weight)? };
        let rights = Rights::new(&role, procedures, read).map_err(invalid)?;
        let mut secret = String::new();
        let add = |table: Table| {
            let (token, hash) = security::new_token(&self.frontend.cluster.id, table.version + 1);
            secret = token;
            table.with(&name, &hash, rights.clone(), weight)
        };
        let version = self.change(by, add).await?.version;
        tracing::info!("`{}` created the {role} token `{name}`", by.grant.name);
        Ok(api::NewToken { secret, version, ..Default::default() })
    }

    async fn set_weight(
        &self,
        by: &Client,
        name: &str,
        number: u32,
    ) -> Result<api::TokenList, Denial> {
        let weight = weight_of(number)?;
        self.change(by, |table| table.with_weight(name, weight)).await?;
        tracing::info!("`{}` gave the token `{name}` the weight {number}", by.grant.name);
        Ok(self.list())
    }

    async fn revoke(
        &self,
        by: &Client,
        nodes: &Replicas,
        name: &str,
    ) -> Result<api::TokenList, Denial> {
        let table = self.change(by, |table| table.without(name, self.keyring.root_hash())).await?;
        tracing::info!("`{}` revoked the token `{name}`", by.grant.name);
        let list_in_log = async {
            while config::list_revoked(self.frontend, table.revoked()).await.is_err() {
                sleep(CHECK_RETRY).await;
            }
        };
        timeout(TIMEOUT / 2, list_in_log).await.map_err(|_| no_answer())?;
        revocation::await_spread(nodes, &by.grant, table.version).await;
        Ok(self.list())
    }

    /// From this node's copy, so that it works while the catalog is out of reach.
    fn list(&self) -> api::TokenList {
        let table = self.keyring.table();
        let token = |Listed { name, rights, weight, .. }: Listed| api::Token {
            name: name.into(),
            role: rights.role.name().into(),
            procedures: rights.procedures,
            read: rights.read,
            weight: weight.0.get().into(),
            sent_after_ms: None,
        };
        let tokens = table.in_force(self.keyring.root_hash()).map(token).collect();
        api::TokenList { tokens, version: table.version, ..Default::default() }
    }

    async fn change(
        &self,
        by: &Client,
        mut edit: impl FnMut(Table) -> Result<Table, String>,
    ) -> Result<Table, Denial> {
        let deadline = Instant::now() + TIMEOUT;
        // A change that lay unread beyond its timeout could undo what its caller has done since.
        let mut unread_since = Some(by.backlog.since());
        loop {
            let table = self.read(Table::default(), deadline, unread_since.take()).await?;
            if Instant::now() >= deadline {
                return Err(unavailable(Answer::Unknown));
            }
            self.check_date()?;
            // The read has brought this node up to date, and the write depends on it. So nobody
            // can make a token after the revocation of their own.
            revocation::check_again(&by.grant)?;
            let next = edit(table).map_err(invalid)?;
            let write = Txn::write_tokens(catalog_version(next.version), next.encode());
            match self.run(&write, deadline, None).await {
                Answer::Decided(_, Ok(_)) => {
                    self.keyring.adopt(next.clone());
                    return Ok(next);
                }
                Answer::Decided(_, Err(abort)) if abort.code == AbortCode::VersionConflict => {}
                Answer::Saved(_) | Answer::Unknown => return Err(no_answer()),
                answer => return Err(unavailable(answer)),
            }
        }
    }

    /// Call it after a read, which brings this node's time up to date.
    fn check_date(&self) -> Result<(), Denial> {
        let (clock, date) = (&self.frontend.log_clock, self.sent_after_ms);
        if date.is_some_and(|sent| clock.is_far_before(sent, TIMEOUT)) {
            let message = "`sent_after_ms` is ahead of the log's time: \
                           take it from this cluster, and not from a clock";
            return Err(invalid(message.into()));
        }
        if clock.has_timed_out(date, TIMEOUT) {
            let (code, message) = (Refusal::TooOld.code(), Refusal::TooOld.to_string());
            return Err(Denial {
                http: StatusCode::UNPROCESSABLE_ENTITY,
                code,
                ..invalid(message)
            });
        }
        Ok(())
    }

    /// The catalog's table, which also overrules this node's copy and its neighbours'. `known` is a
    /// table that the catalog has held, and so need not send again. A copy will not do for that.
    async fn read(
        &self,
        known: Table,
        deadline: Instant,
        unread_since: Option<std::time::Instant>,
    ) -> Result<Table, Denial> {
        let (began, claims) = (Instant::now(), self.keyring.take_claims());
        let read = Txn::read_tokens(catalog_version(known.version));
        let table = match self.run(&read, deadline, unread_since).await {
            Answer::Decided(_, Ok(Output::Module(None))) => known,
            Answer::Decided(_, Ok(Output::Module(Some(stored)))) => {
                let table = Table::decode(&stored.code).map_err(|error| {
                    unreachable_table(&format!("a replica's is damaged: {error}"))
                })?;
                assert_eq!(catalog_version(table.version), stored.info.version);
                table
            }
            answer => return Err(unavailable(answer)),
        };
        self.keyring.judge(claims, table.clone());
        self.frontend.unheard.note_read(began, table.version);
        Ok(table)
    }

    async fn run(
        &self,
        txn: &Txn,
        deadline: Instant,
        unread_since: Option<std::time::Instant>,
    ) -> Answer {
        let began = Instant::now();
        loop {
            // With `unread_since`, the gateway itself takes off the time that has passed.
            let since = if unread_since.is_some() { began } else { Instant::now() };
            let timeout = deadline.saturating_duration_since(since);
            let submission = self.frontend.submission(txn, Wait::Outcome, timeout, NODE);
            let is_routine = self.purpose == Purpose::Routine;
            let submission = if is_routine { submission.routine() } else { submission };
            let answer = self.frontend.submit_one(submission, unread_since).await;
            let may_wait =
                self.purpose == Purpose::Change && Instant::now() + 2 * CHECK_RETRY < deadline;
            if !may_wait || !matches!(&answer, Answer::Refused(it) if is_passing(it)) {
                return answer;
            }
            sleep(CHECK_RETRY).await;
        }
    }
}

fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::*;
    matches!(refusal, NoLeader | PartitionUnavailable(_) | Overloaded | OverShare { .. })
}

fn catalog_version(table_version: u64) -> u32 {
    table_version.try_into().unwrap_or(u32::MAX)
}

fn weight_of(number: u32) -> Result<Weight, Denial> {
    let weight = u8::try_from(number).ok().and_then(NonZeroU8::new).map(Weight);
    weight.ok_or_else(|| invalid(format!("a weight must be 1 to {}, and not {number}", u8::MAX)))
}

fn invalid(message: String) -> Denial {
    Denial { http: StatusCode::BAD_REQUEST, grpc: Code::InvalidArgument, code: "invalid", message }
}

fn no_answer() -> Denial {
    Denial {
        http: StatusCode::GATEWAY_TIMEOUT,
        grpc: Code::DeadlineExceeded,
        code: "no_answer",
        message: "the change may yet take effect: list the tokens to see".into(),
    }
}

fn unavailable(answer: Answer) -> Denial {
    match answer {
        Answer::Refused(refusal) => unreachable_table(&refusal.to_string()),
        _ => unreachable_table("no answer came in time"),
    }
}

fn unreachable_table(why: &str) -> Denial {
    let message = format!("the table of tokens cannot be reached, and is unchanged: {why}");
    Denial { code: "tokens_unavailable", message, ..Denial::waiting(why) }
}

async fn grpc_call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    grpc::Method(method): grpc::Method,
    headers: HeaderMap,
    request: Request,
) -> Response {
    let mark = &|| frontend.history.mark_since(client.checked).unwrap_or_default();
    let (desk, client) = (&|sent_after_ms| Desk::dated(&frontend, sent_after_ms), &client);
    let token = |encoded: Bytes| match encoded.len() {
        ..=MAX_BYTES => wire::message::<api::Token>(encoded),
        _ => Err(Status::invalid_argument("the message is too large for a token")),
    };
    match method.as_str() {
        "Create" => {
            let create = |encoded| async move {
                let wanted = token(encoded)?;
                let made = desk(wanted.sent_after_ms)?.create(client, wanted).await?;
                Ok(api::NewToken { history: mark(), ..made })
            };
            grpc::unary(request, create).await
        }
        "Revoke" => {
            let nodes = &Replicas::new(&frontend, client, &headers);
            let revoke = |encoded| async move {
                let api::Token { name, weight, sent_after_ms, .. } =
                    without_rights(token(encoded)?)?;
                if weight != 0 {
                    return Err(Status::invalid_argument("Revoke takes no `weight`"));
                }
                let list = desk(sent_after_ms)?.revoke(client, nodes, &name).await?;
                Ok(api::TokenList { history: mark(), ..list })
            };
            grpc::unary(request, revoke).await
        }
        "SetWeight" => {
            let set_weight = |encoded| async move {
                let api::Token { name, weight, sent_after_ms, .. } =
                    without_rights(token(encoded)?)?;
                let list = desk(sent_after_ms)?.set_weight(client, &name, weight).await?;
                Ok(api::TokenList { history: mark(), ..list })
            };
            grpc::unary(request, set_weight).await
        }
        "List" => grpc::unary(request, |_| async { Ok(desk(None)?.list()) }).await,
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

/// A caller who names rights may believe that the call changes them, or revokes only those.
fn without_rights(token: api::Token) -> Result<api::Token, Status> {
    if token.role.is_empty() && token.procedures.is_empty() && !token.read {
        return Ok(token);
    }
    Err(Status::invalid_argument(
        "a token's rights never change: leave out `role`, `procedures` and `read`",
    ))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Wanted {
    name: String,
    role: String,
    procedures: Vec<String>,
    read: bool,
    weight: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WantedWeight {
    weight: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Date {
    sent_after_ms: Option<u64>,
}

type Reply = Result<Json<Value>, Denial>;

fn parse<Body: DeserializeOwned>(body: &[u8]) -> Result<Body, Denial> {
    json::parse(body).map_err(|error| invalid(format!("cannot read the JSON body: {error}")))
}

async fn http_create(
    frontend: State<Arc<Frontend>>,
    by: Extension<Client>,
    Params(date): Params<Date>,
    body: Bytes,
) -> Reply {
    let Wanted { name, role, procedures, read, weight } = parse(&body)?;
    // Unlike gRPC, JSON can tell a weight of 0 from none.
    let weight = weight.map(weight_of).transpose()?.unwrap_or_default().0.get().into();
    let wanted = api::Token { name, role, procedures, read, weight, sent_after_ms: None };
    let desk = Desk::dated(&frontend, date.sent_after_ms)?;
    let api::NewToken { secret, version, .. } = desk.create(&by, wanted).await?;
    Ok(Json(serde_json::json!({"secret": secret, "version": version})))
}

async fn http_list(frontend: State<Arc<Frontend>>, _: Params<NoParams>) -> Reply {
    Ok(Json(json::tokens(&Desk::new(&frontend)?.list())))
}

async fn http_set_weight(
    frontend: State<Arc<Frontend>>,
    by: Extension<Client>,
    Path(name): Path<String>,
    Params(date): Params<Date>,
    body: Bytes,
) -> Reply {
    let WantedWeight { weight } = parse(&body)?;
    let desk = Desk::dated(&frontend, date.sent_after_ms)?;
    Ok(Json(json::tokens(&desk.set_weight(&by, &name, weight).await?)))
}

async fn http_revoke(
    headers: HeaderMap,
    frontend: State<Arc<Frontend>>,
    by: Extension<Client>,
    Path(name): Path<String>,
    Params(date): Params<Date>,
) -> Reply {
    let desk = Desk::dated(&frontend, date.sent_after_ms)?;
    let nodes = Replicas::new(&frontend, &by, &headers);
    Ok(Json(json::tokens(&desk.revoke(&by, &nodes, &name).await?)))
}

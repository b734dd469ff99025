//! The HTTP routes. Every reply under `/v1`, errors included, is one line of JSON, and its HTTP code
//! follows from what that says. Bodies are read whatever their content type, so `curl -d` is enough.

use std::{io, sync::Arc};

use axum::{
    Extension, Router,
    extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Query, Request, State},
    http::{
        Method, StatusCode, Uri,
        header::{CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    middleware::map_response_with_state,
    response::{IntoResponse, Response},
    routing::{get, post, put},
};
use bytes::Bytes;
use lockstep_api::{self as api, mutation::Change, request::Operation};
use lockstep_model::txn::Invalid;
use lockstep_sequencer::Answer;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{
    Client, Frontend,
    codec::{convert, json},
    measures::metrics,
    shares::{
        budget::{LARGE_BYTES, PoolAccount, Purpose, Reservation},
        workers::on_helper,
    },
};

pub const LOG_TIME_HEADER: &str = "lockstep-log-time-ms";

type Shared = State<Arc<Frontend>>;
type Handled = Result<Reply, Reply>;

/// Runs a caller's transactions: a node, or the [proxy](crate::proxy).
pub trait Runner: Sized + Send + Sync + 'static {
    fn execute(&self, request: api::Request) -> impl Future<Output = api::Answer> + Send;

    /// Runs the request that [`decode`] finds in the body.
    fn respond<T: JsonRequest>(self, body: Bytes) -> impl Future<Output = Response> + Send;

    fn run(
        &self,
        options: Options,
        operation: Operation,
    ) -> impl Future<Output = api::Answer> + Send {
        let Options { id, id_is_random, saved_only, timeout_ms, sent_after_ms } = options;
        self.execute(api::Request {
            attempt: Default::default(),
            sequence: 0,
            id: id.into(),
            id_is_random,
            saved_only,
            timeout_ms,
            sent_after_ms,
            operation: Some(operation),
        })
    }
}

pub trait JsonRequest: DeserializeOwned + Into<api::Request> + 'static {}
impl<T: DeserializeOwned + Into<api::Request> + 'static> JsonRequest for T {}

pub fn decode<T: JsonRequest>(body: Bytes) -> Result<api::Request, Box<api::Answer>> {
    json::parse::<T>(&body).map(T::into).map_err(|error| {
        convert::invalid(Invalid(format!("cannot read the JSON body: {error}"))).into()
    })
}

/// The routes that run a transaction.
pub fn transactions<R, S>() -> Router<S>
where
    R: Runner + FromRequestParts<S>,
    S: Clone + Send + Sync + 'static,
{
    Router::new()
        .route("/v1/call", post(execute::<R, json::Call>))
        .route("/v1/read", post(execute::<R, json::Read>))
        .route("/v1/update", post(execute::<R, json::Update>))
        .route("/v1/keys/{*key}", get(get_key::<R>).put(put_key::<R>).delete(delete_key::<R>))
        .route("/v1/modules", get(list_modules::<R>))
        .route("/v1/modules/{name}", put(deploy::<R>))
        .route("/v1/modules/{name}/rollback", post(roll_back::<R>))
        .route("/v1/procedures/{name}/disable", post(disable::<R>))
        .route("/v1/procedures/{name}/enable", post(enable::<R>))
        .route("/v1/requests/{*id}", get(look_up::<R>))
}

pub fn routes(frontend: Arc<Frontend>) -> Router {
    transactions::<Caller, _>()
        .route("/v1/changes", get(crate::feed::over_http))
        .merge(crate::watch::routes::<Caller, _>())
        .route("/v1/cluster", get(cluster))
        .route("/v1/status", get(status))
        .route("/v1/hash", get(hash))
        .merge(super::console::routes(&frontend))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(scrape))
        .fallback(|method, uri| no_route(StatusCode::NOT_FOUND, method, uri))
        .method_not_allowed_fallback(|method, uri| {
            no_route(StatusCode::METHOD_NOT_ALLOWED, method, uri)
        })
        .layer(DefaultBodyLimit::max(api::MAX_MESSAGE_BYTES))
        .layer(map_response_with_state(frontend.clone(), tell_log_time))
        .with_state(frontend)
}

/// In a header, so that all the answers to one id have the same body.
async fn tell_log_time(State(frontend): Shared, mut response: Response) -> Response {
    response.headers_mut().insert(LOG_TIME_HEADER, frontend.log_clock.millis().into());
    response
}

pub struct Reply(pub StatusCode, pub Value);

impl Reply {
    fn invalid(code: StatusCode, message: String) -> Reply {
        Reply(code, json::answer(&convert::invalid(Invalid(message))))
    }
}

impl From<&api::Answer> for Reply {
    fn from(answer: &api::Answer) -> Reply {
        let reason = answer.reason.as_ref().map_or("", |reason| &reason.code);
        let is_retryable = answer.reason.as_ref().is_some_and(|reason| reason.retryable);
        let code = match (answer.status(), reason) {
            (api::Status::Committed, _) => StatusCode::OK,
            (api::Status::Saved, _) => StatusCode::ACCEPTED,
            (api::Status::Aborted, _) => StatusCode::CONFLICT,
            (api::Status::Unknown, _) => StatusCode::GATEWAY_TIMEOUT,
            (api::Status::Refused, "invalid" | "invalid_module") if !is_retryable => {
                StatusCode::BAD_REQUEST
            }
            (api::Status::Refused, "unauthenticated") => StatusCode::UNAUTHORIZED,
            (api::Status::Refused, "forbidden") => StatusCode::FORBIDDEN,
            (api::Status::Refused, "history_changed") => StatusCode::PRECONDITION_FAILED,
            (api::Status::Refused, "not_a_sequencer") => StatusCode::MISDIRECTED_REQUEST,
            (
                api::Status::Refused,
                "id_reused" | "expired" | "too_old" | "version_ahead" | "not_deployed"
                | "catalog_full",
            ) => StatusCode::UNPROCESSABLE_ENTITY,
            (api::Status::Refused, "overloaded" | "hot_key" | "over_quota") => {
                StatusCode::TOO_MANY_REQUESTS
            }
            (api::Status::Refused, "disk_full") => StatusCode::INSUFFICIENT_STORAGE,
            (api::Status::Refused, _) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Reply(code, json::answer(answer))
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        let Reply(code, body) = self;
        let retry_after_ms = body["reason"]["retry_after_ms"].as_u64();
        let advice = retry_after_ms.map(|millis| [(RETRY_AFTER, millis.div_ceil(1000))]);
        (code, advice, [(CONTENT_TYPE, "application/json")], format!("{body}\n")).into_response()
    }
}

/// Encodes a large answer on the helper thread. JSON can be six times the size of the bytes that it
/// stands for, so the text is measured and reserved before it is written. `None` if there is no room.
pub async fn large_reply(
    answer: api::Answer,
    held: Reservation,
    memory: Arc<PoolAccount>,
) -> Option<Response> {
    struct Counter(usize);
    impl io::Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let encode = move || {
        let (Reply(code, value), mut length) = (Reply::from(&answer), Counter("\n".len()));
        drop(answer);
        serde_json::to_writer(&mut length, &value).expect("counting cannot fail");
        let reservation = memory.reserve(Purpose::Large, length.0)?;
        let mut text = Vec::with_capacity(length.0);
        serde_json::to_writer(&mut text, &value).expect("a vector takes any text");
        text.push(b'\n');
        drop((value, held));
        Some((code, text, reservation))
    };
    // The call takes over from this reservation as soon as it has the response.
    let (code, text, _reservation) = on_helper(encode).await?;
    Some((code, [(CONTENT_TYPE, "application/json")], text).into_response())
}

/// Stands in for a response for which there is no room.
pub fn unknown() -> Response {
    Reply::from(&convert::answer(Answer::Unknown)).into_response()
}

/// A connection's way to run transactions.
pub struct Caller {
    pub frontend: Arc<Frontend>,
    pub(crate) client: Client,
}

impl FromRequestParts<Arc<Frontend>> for Caller {
    type Rejection = Reply;
    async fn from_request_parts(
        parts: &mut Parts,
        frontend: &Arc<Frontend>,
    ) -> Result<Self, Reply> {
        let client = parts.extensions.remove().expect("the guard has admitted it");
        Ok(Caller { frontend: frontend.clone(), client })
    }
}

impl Runner for Caller {
    async fn execute(&self, request: api::Request) -> api::Answer {
        self.frontend.execute(request, &self.client).await
    }

    async fn respond<T: JsonRequest>(self, body: Bytes) -> Response {
        let prepare = |frontend: &Frontend, body, client: &Client| {
            frontend.prepare_with(body, decode::<T>, client)
        };
        let Caller { frontend, client } = self;
        match frontend.execute_body(body, prepare, &client).await {
            (answer, Some(held)) if held.amount() > LARGE_BYTES => {
                large_reply(answer, held, client.tenancy.memory.clone())
                    .await
                    .unwrap_or_else(unknown)
            }
            (answer, _) => Reply::from(&answer).into_response(),
        }
    }
}

struct Body(Bytes);

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Reply;
    async fn from_request(request: Request, state: &S) -> Result<Body, Reply> {
        Bytes::from_request(request, state).await.map(Body).map_err(|rejection| {
            let (problem, max) = (rejection.body_text(), api::MAX_MESSAGE_BYTES);
            Reply::invalid(rejection.status(), format!("{problem}: send at most {max} bytes"))
        })
    }
}

/// A body of `{"to": 3}` that was silently ignored would restore the wrong code.
struct NoBody;

impl<S: Send + Sync> FromRequest<S> for NoBody {
    type Rejection = Reply;
    async fn from_request(request: Request, _: &S) -> Result<NoBody, Reply> {
        axum::body::to_bytes(request.into_body(), 0).await.map(|_| NoBody).map_err(|_| {
            let message = "this call takes no body: give its options in the query";
            Reply::invalid(StatusCode::BAD_REQUEST, message.into())
        })
    }
}

/// The query string, which has passed [`spelling::check`](crate::access::spelling::check).
pub struct Params<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = Reply;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Reply> {
        match Query::try_from_uri(&parts.uri) {
            Ok(Query(params)) => Ok(Params(params)),
            Err(rejection) => Err(Reply::invalid(StatusCode::BAD_REQUEST, rejection.body_text())),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    id: String,
    id_is_random: bool,
    saved_only: bool,
    timeout_ms: u32,
    sent_after_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TimeoutOption {
    timeout_ms: u32,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReadOptions {
    timeout_ms: u32,
    max_age_ms: Option<u32>,
    min_epoch: Option<u64>,
}

impl From<TimeoutOption> for Options {
    fn from(TimeoutOption { timeout_ms }: TimeoutOption) -> Options {
        Options { timeout_ms, ..Options::default() }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DeployOptions {
    version: u32,
    timeout_ms: u32,
    sent_after_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct RollBackOptions {
    to: u32,
    version: u32,
    timeout_ms: u32,
    sent_after_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AtEpoch {
    epoch: u64,
}

/// An `?id=` that was silently ignored would cost a caller its exactly-once guarantee.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParams {}

/// What follows `/v1/COLLECTION/` in the path. It may hold slashes, and any byte if escaped.
fn tail(uri: &Uri) -> Bytes {
    let escaped = uri.path().splitn(4, '/').nth(3).expect("the route has a tail");
    percent_encoding::percent_decode_str(escaped).collect()
}

/// The segment that follows `/v1/COLLECTION/` in the path.
fn name_in(uri: &Uri) -> String {
    let escaped = uri.path().split('/').nth(3).expect("the route has a name");
    percent_encoding::percent_decode_str(escaped).decode_utf8_lossy().into_owned()
}

async fn execute<R: Runner, T: JsonRequest>(
    caller: R,
    _: Params<NoParams>,
    body: Body,
) -> Response {
    caller.respond::<T>(body.0).await
}

async fn get_key<R: Runner>(caller: R, uri: Uri, Params(options): Params<ReadOptions>) -> Reply {
    let ReadOptions { timeout_ms, max_age_ms, min_epoch } = options;
    let read = api::Read { keys: vec![tail(&uri)], max_age_ms, min_epoch, ..Default::default() };
    let mut answer = caller.run(TimeoutOption { timeout_ms }.into(), Operation::Read(read)).await;
    let row = answer.rows.pop();
    let mut reply = found_or_not(&answer, row.is_some());
    if let Some(row) = row {
        reply.1["value"] = json::data(&row.value);
    }
    reply
}

async fn put_key<R: Runner>(
    caller: R,
    uri: Uri,
    Params(options): Params<Options>,
    body: Body,
) -> Reply {
    Reply::from(&caller.run(options, change(&uri, Change::Put(body.0))).await)
}

async fn delete_key<R: Runner>(caller: R, uri: Uri, Params(options): Params<Options>) -> Reply {
    Reply::from(&caller.run(options, change(&uri, Change::Delete(true))).await)
}

fn change(uri: &Uri, change: Change) -> Operation {
    let mutations = vec![api::Mutation { key: tail(uri), change: Some(change) }];
    Operation::Update(api::Update { checks: Vec::new(), mutations })
}

async fn list_modules<R: Runner>(caller: R, Params(max_wait): Params<TimeoutOption>) -> Reply {
    Reply::from(&caller.run(max_wait.into(), Operation::ListModules(api::ListModules {})).await)
}

async fn deploy<R: Runner>(
    caller: R,
    uri: Uri,
    params: Params<DeployOptions>,
    body: Body,
) -> Reply {
    let DeployOptions { version, timeout_ms, sent_after_ms } = params.0;
    let name = name_in(&uri);
    let operation = Operation::Deploy(api::Deploy { name, code: body.0, version });
    Reply::from(
        &caller.run(Options { timeout_ms, sent_after_ms, ..Options::default() }, operation).await,
    )
}

async fn roll_back<R: Runner>(
    caller: R,
    uri: Uri,
    params: Params<RollBackOptions>,
    _: NoBody,
) -> Reply {
    let RollBackOptions { to, version, timeout_ms, sent_after_ms } = params.0;
    let operation = Operation::RollBack(api::RollBack { name: name_in(&uri), to, version });
    Reply::from(
        &caller.run(Options { timeout_ms, sent_after_ms, ..Options::default() }, operation).await,
    )
}

async fn disable<R: Runner>(
    caller: R,
    uri: Uri,
    params: Params<DeployOptions>,
    _: NoBody,
) -> Reply {
    switch(caller, &uri, params.0, Operation::Disable).await
}

async fn enable<R: Runner>(caller: R, uri: Uri, params: Params<DeployOptions>, _: NoBody) -> Reply {
    switch(caller, &uri, params.0, Operation::Enable).await
}

async fn switch(
    caller: impl Runner,
    uri: &Uri,
    DeployOptions { version, timeout_ms, sent_after_ms }: DeployOptions,
    how: fn(api::ProcedureSwitch) -> Operation,
) -> Reply {
    let operation = how(api::ProcedureSwitch { procedure: name_in(uri), version });
    Reply::from(
        &caller.run(Options { timeout_ms, sent_after_ms, ..Options::default() }, operation).await,
    )
}

async fn look_up<R: Runner>(caller: R, uri: Uri, Params(max_wait): Params<TimeoutOption>) -> Reply {
    let request = api::Request {
        id: tail(&uri),
        timeout_ms: max_wait.timeout_ms,
        operation: Some(Operation::LookUp(api::LookUp {})),
        ..Default::default()
    };
    let answer = caller.execute(request).await;
    found_or_not(&answer, answer.found.is_some())
}

fn found_or_not(answer: &api::Answer, found: bool) -> Reply {
    match Reply::from(answer) {
        Reply(StatusCode::OK, body) if !found => Reply(StatusCode::NOT_FOUND, body),
        reply => reply,
    }
}

async fn cluster(Caller { frontend, client }: Caller, _: Params<NoParams>) -> Reply {
    let ticket = frontend.is_sequencer().then(|| client.tenancy.attempts.new_ticket());
    Reply(StatusCode::OK, json::cluster(&frontend.describe(), &frontend.me.to_string(), ticket))
}

async fn status(Caller { frontend, client }: Caller, _: Params<NoParams>) -> Reply {
    Reply(StatusCode::OK, json::status(&frontend.status(&client, false).await))
}

async fn hash(Caller { frontend, client }: Caller, Params(at): Params<AtEpoch>) -> Handled {
    let request = api::HashRequest { epoch: at.epoch, scrubbed_since: 0 };
    let api::Hash { partition, epoch, hash, rows_hash } =
        frontend.hash(&client, request).await.map_err(|error| {
            let (http, code, retryable) = match error.code() {
                tonic::Code::FailedPrecondition => {
                    (StatusCode::MISDIRECTED_REQUEST, "not_a_replica", false)
                }
                tonic::Code::OutOfRange => (StatusCode::GONE, "epoch_forgotten", false),
                tonic::Code::DeadlineExceeded => {
                    (StatusCode::GATEWAY_TIMEOUT, "epoch_not_reached", true)
                }
                _ => (StatusCode::SERVICE_UNAVAILABLE, "not_serving", true),
            };
            Reply(http, json::answer(&convert::refused(code, error.message().into(), retryable)))
        })?;
    let body =
        json!({"partition": partition, "epoch": epoch, "hash": hash, "rows_hash": rows_hash});
    Ok(Reply(StatusCode::OK, body))
}

/// A node that serves also says how many partitions and lanes are active, so that `lockstep up` needs no token.
async fn ready(frontend: Shared, known: Option<Extension<Client>>) -> Response {
    let report = match &known {
        Some(client) => frontend.report_for(client).await,
        None => frontend.report(&frontend.tenants.strangers).await,
    };
    if frontend.is_ready(&report) {
        let active = frontend.shape.get().placement.topology();
        let size = [("lockstep-partitions", active.partitions), ("lockstep-lanes", active.lanes)];
        return (size, "ok\n").into_response();
    }
    let reasons = known.map_or(String::new(), |_| format!(": {}", report.notes.join("; ")));
    (StatusCode::SERVICE_UNAVAILABLE, format!("not serving{reasons}\n")).into_response()
}

async fn scrape(Caller { frontend, client }: Caller) -> impl IntoResponse {
    let report = frontend.report(&client.tenancy).await;
    let text = metrics::render(
        report,
        frontend.is_sequencer(),
        frontend.shape.get().placement.topology().partitions,
        frontend.started,
    );
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

pub async fn no_route(code: StatusCode, method: Method, uri: Uri) -> Reply {
    Reply::invalid(
        code,
        format!("there is no `{method} {}`: docs/api.md lists the calls", uri.path()),
    )
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_sequencer::Refusal;

    use super::*;
    use crate::access::guard::Denial;

    /// The advice in the body, in milliseconds, and in the header, in seconds.
    fn advice(answer: &api::Answer) -> (Option<u64>, Option<u64>) {
        let reply = Reply::from(answer);
        let millis = reply.1["reason"]["retry_after_ms"].as_u64();
        let header = reply.into_response().headers_mut().remove(RETRY_AFTER);
        (millis, header.map(|seconds| seconds.to_str().unwrap().parse().unwrap()))
    }

    #[test]
    fn advice_is_rounded_up_to_milliseconds_in_the_body_and_to_seconds_in_the_header() {
        for (micros, millis, seconds) in
            [(0, 1, 1), (1001, 2, 1), (2_000_000, 2000, 2), (2_000_001, 2001, 3)]
        {
            let refusal = convert::refused("overloaded", String::new(), true);
            let answer = convert::with_advice(refusal, Some(Duration::from_micros(micros)));
            assert_eq!(advice(&answer), (Some(millis), Some(seconds)));
        }
    }

    #[test]
    fn overload_comes_with_advice_and_a_mistake_does_not() {
        let refused = |refusal| advice(&convert::answer(Answer::Refused(refusal)));
        assert!(matches!(refused(Refusal::HotKey { retry_after_ms: 200 }), (Some(_), Some(_))));
        assert_eq!(refused(Refusal::IdReused), (None, None));
        let no_room = Denial::no_room().into_response();
        assert_eq!(no_room.status(), StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(no_room.headers()[RETRY_AFTER], "1");
    }
}

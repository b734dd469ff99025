//! What every call passes before it is routed: where it comes from, and whose token it has.
//!
//! A path that is not named here needs a token that may read, so a new route is closed until
//! someone opens it. A transaction is judged here if its route tells what it does, so that its body
//! need not be read. Otherwise it passes with any token, and is judged in the frontend.
//!
//! Invariant: a call is authorised, charged and routed by its path as it was sent. Only a key, an id
//! or a name within the path is ever percent-decoded, and only after routing.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    http::{HeaderMap, Method, StatusCode, Version, header, request::Parts},
    response::{IntoResponse, Response},
};
use lockstep_api::{self as api, BAD_TOKEN, request::Operation};
use tokio::time::Instant;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{
    Frontend,
    access::{revocation, subject},
    codec::{convert, json},
    services::http::Reply,
};
use lockstep_platform::{
    address,
    security::{Grant, Keyring, Role, claimed_version},
};

const UNHEARD: &str = "this token is newer than its copy of the tokens";
const NO_ROOM: &str =
    "this token has used its share of the node's memory or connections: try again later";
/// Room comes back as the token's requests are answered, and nearly all are answered within this.
const NO_ROOM_RETRY_AFTER: Duration = Duration::from_millis(100);

/// Why a call goes no further.
pub struct Denial {
    pub http: StatusCode,
    pub grpc: Code,
    pub code: &'static str,
    pub message: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Nothing,
    Encryption,
    AnyToken,
    Reader,
    Backup,
    Feed,
    Explain,
    Admin,
}

fn need(path: &str) -> Need {
    let mut segments = path.split('/').skip(1);
    match (segments.next().unwrap_or_default(), segments.next()) {
        ("healthz" | "readyz", None) => Need::Nothing,
        ("", None) | ("console", Some(_)) => Need::Encryption,
        ("openapi.json", None) => Need::AnyToken,
        (standard, _) if standard.starts_with("grpc.") => Need::AnyToken,
        ("v1", Some("call" | "read" | "update" | "keys" | "modules" | "requests"))
        | ("v1", Some("procedures" | "cluster" | "status"))
        | ("lockstep.v1.Lockstep", Some("Execute" | "Pipeline" | "Describe" | "GetStatus")) => {
            Need::AnyToken
        }
        ("lockstep.v1.Configuration", Some("Get" | "LeaseRecording")) => Need::Backup,
        ("v1", Some("tokens")) | ("lockstep.v1.Tokens" | "lockstep.v1.Configuration", _) => {
            Need::Admin
        }
        // Even `GetStanding`, because the key of the state hash is derived from the charter.
        ("lockstep.v1.Recovery", _) => Need::Admin,
        ("lockstep.v1.Backup", Some("CopyRetiredLogs")) => Need::Admin,
        ("lockstep.v1.Backup", _) => Need::Backup,
        ("lockstep.v1.Feed", Some("GetRecord")) => Need::Explain,
        ("v1", Some("changes")) | ("lockstep.v1.Feed", _) => Need::Feed,
        _ => Need::Reader,
    }
}

/// What a call is for. All but ordinary calls must be served even if their token has no room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    Ordinary,
    /// Watching the node, and for an administrator also changing its modules.
    Monitoring,
    Administration,
}

pub fn errand(call: &Parts, is_admin: bool) -> Errand {
    let path = call.uri.path();
    // Only the body of `Execute` says what it is for, and that needs room first.
    let steers_modules = path == "/v1/modules"
        || matches!(call.method, Method::POST | Method::PUT) && path.starts_with("/v1/modules/")
        || path.starts_with("/v1/procedures/")
        || path == "/lockstep.v1.Lockstep/Execute" && call.headers.contains_key(api::URGENT_HEADER);
    match path {
        _ if need(path) == Need::Admin => Errand::Administration,
        "/lockstep.v1.Configuration/Get" if is_admin => Errand::Administration,
        "/healthz" | "/readyz" | "/metrics" | "/v1/status" | "/v1/overview" => Errand::Monitoring,
        "/lockstep.v1.Lockstep/GetStatus" => Errand::Monitoring,
        // A client asks this as it connects. Only an administrator's must go on without room.
        "/v1/cluster" | "/lockstep.v1.Lockstep/Describe" if is_admin => Errand::Monitoring,
        _ if is_admin && steers_modules => Errand::Monitoring,
        _ => Errand::Ordinary,
    }
}

/// The caller's grant. Only a call that needs none can pass without. [`authorize`] must follow.
pub fn admit(
    frontend: &Frontend,
    call: &Parts,
    encrypted: bool,
) -> Result<Option<Arc<Grant>>, Denial> {
    let need = need(call.uri.path());
    // A link may lead to the console's page, which does nothing by being loaded.
    if need != Need::Encryption {
        same_origin(call)?;
    }
    let Some(keyring) = &frontend.keyring else {
        if need != Need::Nothing {
            known_host(frontend, call)?;
        }
        return Ok(Some(frontend.anyone.clone()));
    };
    if !encrypted && need != Need::Nothing {
        let message = "this cluster is secure: use TLS, with LOCKSTEP_CA set to its ca.pem";
        return Err(Denial { grpc: Code::Unauthenticated, ..denial("tls_required", message) });
    }
    let token = bearer(&call.headers).filter(|_| encrypted);
    match (need, token) {
        (Need::Nothing | Need::Encryption, _) => Ok(token.and_then(|token| keyring.find(token))),
        (_, Some(token)) => authenticate(frontend, keyring, token).map(Some),
        (_, None) => Err(Denial::unauthenticated(
            "this cluster is secure: set LOCKSTEP_TOKEN, or send `authorization: Bearer TOKEN`",
        )),
    }
}

/// A token that is not found is refused at once, and for good unless the node may yet hear of it.
fn authenticate(
    frontend: &Frontend,
    keyring: &Keyring,
    token: &[u8],
) -> Result<Arc<Grant>, Denial> {
    // Read first, so that a table which arrives in between cannot make a good token look bad.
    let (doubt, held) = (revocation::doubt(frontend), keyring.table().version);
    if let Some(grant) = keyring.find(token) {
        return Ok(grant);
    }
    let newer = claimed_version(&frontend.cluster.id, token).filter(|&made| made > held);
    let may_arrive =
        newer.is_some_and(|made| frontend.unheard.may_arrive(token, made, Instant::now()));
    match doubt.or(may_arrive.then_some(UNHEARD)) {
        Some(why) if !keyring.has_seen_revoked(token) => Err(Denial::waiting(why)),
        _ => Err(Denial::unauthenticated(BAD_TOKEN)),
    }
}

/// Whether the grant covers the call, as far as that can be told without its body.
pub fn authorize(frontend: &Frontend, grant: &Grant, call: &Parts) -> Result<(), Denial> {
    check_rights(frontend, grant, call)?;
    revocation::check_route(frontend, grant, call.uri.path())
}

fn check_rights(frontend: &Frontend, grant: &Grant, call: &Parts) -> Result<(), Denial> {
    match need(call.uri.path()) {
        Need::Reader if !grant.rights.may_read() => {
            return Err(denial("forbidden", grant.may_not("read")));
        }
        Need::Backup if !matches!(grant.rights.role, Role::Admin | Role::Backup) => {
            return Err(denial(
                "forbidden",
                grant.may_not("read change logs or snapshots, or the configuration"),
            ));
        }
        Need::Feed if !matches!(grant.rights.role, Role::Admin | Role::Feed) => {
            return Err(denial("forbidden", grant.may_not("read the change feed")));
        }
        Need::Explain if !matches!(grant.rights.role, Role::Admin | Role::Explain) => {
            return Err(denial("forbidden", grant.may_not("explain transactions")));
        }
        Need::Admin if grant.rights.role != Role::Admin => {
            return Err(denial("forbidden", grant.may_not("manage tokens or the cluster")));
        }
        _ => {}
    }
    let operation = match (&call.method, call.uri.path()) {
        (&Method::POST, "/v1/read") => Operation::Read(Default::default()),
        (&Method::POST, "/v1/update") => Operation::Update(Default::default()),
        (&Method::POST, "/v1/call") => Operation::Call(Default::default()),
        (&Method::PUT, path) if path.starts_with("/v1/keys/") => {
            Operation::Update(Default::default())
        }
        (&Method::PUT, path) if path.starts_with("/v1/modules/") => {
            Operation::Deploy(Default::default())
        }
        _ => return Ok(()),
    };
    // Only the body says whether a read is of bounded age.
    if let Some(message) =
        frontend.redirection().filter(|_| !matches!(operation, Operation::Read(_)))
    {
        let http = StatusCode::MISDIRECTED_REQUEST;
        return Err(Denial { http, ..denial("not_a_sequencer", message) });
    }
    // Only the body says which procedure an application calls.
    if matches!(operation, Operation::Call(_)) && grant.rights.role == Role::Application {
        return Ok(());
    }
    let request = api::Request { operation: Some(operation), ..Default::default() };
    permit(frontend, grant, grant.rights.objection(&request))
}

/// Whether a transaction may go on, given the `objection` of the grant's rights to it. Its call may
/// have been admitted long before.
pub fn permit(frontend: &Frontend, grant: &Grant, objection: Option<&str>) -> Result<(), Denial> {
    revocation::check(frontend, grant)?;
    match objection {
        Some(deed) => Err(denial("forbidden", grant.may_not(deed))),
        None => Ok(()),
    }
}

pub fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.trim_ascii())
}

pub fn authority(call: &Parts) -> Option<&str> {
    let host = || call.headers.get(header::HOST).map(|host| host.to_str().unwrap_or("?"));
    call.uri.authority().map(|authority| authority.as_str()).or_else(host)
}

/// Against forged requests: a browser says which page a request comes from, and no page can stop it.
pub fn same_origin(call: &Parts) -> Result<(), Denial> {
    let foreign_origin = call.headers.get(header::ORIGIN).is_some_and(|origin| {
        let site = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
        site.is_none_or(|(_, site)| Some(site) != authority(call))
    });
    let site = call.headers.get("sec-fetch-site");
    if foreign_origin || site.is_some_and(|site| site != "same-origin" && site != "none") {
        return Err(denial("foreign_origin", "a page from another site cannot use this cluster"));
    }
    Ok(())
}

/// Against DNS rebinding, where a page points its own name at this machine and so becomes its own
/// origin. TLS rules that out, and so does plain HTTP/2, which no browser speaks.
fn known_host(frontend: &Frontend, call: &Parts) -> Result<(), Denial> {
    let Some(host) = authority(call).map(address::host_of) else { return Ok(()) };
    let is = |name: &str| name.eq_ignore_ascii_case(host);
    let known = call.version == Version::HTTP_2
        || host.parse::<IpAddr>().is_ok()
        || is_private_name(host)
        || frontend.cluster.nodes.iter().any(|node| is(address::host_of(&node.api)))
        || frontend.replacements.all().iter().any(|moved| is(address::host_of(&moved.node.api)));
    known.then_some(()).ok_or_else(|| {
        let names = "an IP address, a host in its cluster file, a name without dots, or one that ends in `.svc`, `.cluster.local` or `.internal`";
        denial("foreign_origin", format!("without TLS, a cluster answers only to {names}"))
    })
}

/// Whether no page on the internet can have this name: it is a Service's, a container's or the machine's own.
fn is_private_name(host: &str) -> bool {
    let host = host.to_ascii_lowercase();
    let ends_in = |suffix| host.trim_end_matches('.').ends_with(suffix);
    !host.contains('.') || [".svc", ".cluster.local", ".internal"].into_iter().any(ends_in)
}

pub fn denial(code: &'static str, message: impl Into<String>) -> Denial {
    let (http, grpc) = (StatusCode::FORBIDDEN, Code::PermissionDenied);
    Denial { http, grpc, code, message: message.into() }
}

impl Denial {
    pub fn unauthenticated(message: &str) -> Denial {
        let (http, grpc) = (StatusCode::UNAUTHORIZED, Code::Unauthenticated);
        Denial { http, grpc, ..denial("unauthenticated", message) }
    }

    pub fn waiting(why: &str) -> Denial {
        let (http, grpc) = (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable);
        Denial { http, grpc, ..denial("not_serving", format!("the node waits: {why}")) }
    }

    /// The call names the node that it is for, and this one has only taken over the address.
    pub fn for_another_node() -> Denial {
        let (http, grpc) = (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable);
        Denial {
            http,
            grpc,
            ..denial("not_serving", "the call is for another node, or another cluster")
        }
    }

    /// For a call that may have had its effect, or whose twin may.
    pub fn unknown(code: &'static str, message: String) -> Denial {
        Denial { http: StatusCode::GATEWAY_TIMEOUT, grpc: Code::Unavailable, code, message }
    }

    pub fn no_room() -> Denial {
        let (http, grpc) = (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted);
        Denial { http, grpc, ..denial("overloaded", NO_ROOM) }
    }

    pub fn invalid(http: StatusCode, message: String) -> Denial {
        Denial { http, grpc: Code::InvalidArgument, code: "invalid", message }
    }

    fn retry_after(&self) -> Option<Duration> {
        (self.grpc == Code::ResourceExhausted).then_some(NO_ROOM_RETRY_AFTER)
    }

    pub fn is_retryable(&self) -> bool {
        matches!(self.grpc, Code::Unavailable | Code::ResourceExhausted)
    }

    pub fn into_answer(self) -> api::Answer {
        let (retryable, retry_after) = (self.is_retryable(), self.retry_after());
        let mut answer = convert::refused(self.code, self.message, retryable);
        if self.http == StatusCode::GATEWAY_TIMEOUT {
            answer.set_status(api::Status::Unknown);
        }
        convert::with_advice(answer, retry_after)
    }

    /// In the protocol of the call.
    pub fn reply_to(self, call: &Parts) -> Response {
        self.reply(subject::speaks_grpc(call))
    }

    pub fn reply(self, is_grpc: bool) -> Response {
        if is_grpc { Status::from(self).into_http() } else { self.into_response() }
    }
}

impl From<Denial> for Status {
    fn from(denial: Denial) -> Status {
        let retry_after = denial.retry_after();
        let mut status = Status::new(denial.grpc, denial.message);
        if denial.code == "history_changed" {
            // Other calls mean something else by the same code.
            status.metadata_mut().insert(api::HISTORY_HEADER, MetadataValue::from_static(""));
        }
        if let Some(wait) = retry_after {
            // gRPC's own name for the advice, which its retry policies obey.
            status
                .metadata_mut()
                .insert("grpc-retry-pushback-ms", (wait.as_millis() as u64).into());
        }
        status
    }
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        let code = self.http;
        let challenge =
            (code == StatusCode::UNAUTHORIZED).then_some([("www-authenticate", "Bearer")]);
        (challenge, Reply(code, json::answer(&self.into_answer()))).into_response()
    }
}

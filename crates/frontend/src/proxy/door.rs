//! What every call to the proxy passes, and where it goes from there.

use std::{net::IpAddr, sync::Arc};

use axum::{
    Router,
    body::{Body, HttpBody},
    extract::{DefaultBodyLimit, Request, State},
    http::{
        HeaderName, StatusCode, Version,
        header::{AUTHORIZATION, EXPECT, HOST, ORIGIN},
        request::Parts,
    },
    middleware::from_fn_with_state,
    response::{IntoResponse, Response},
    routing::get,
};
use lockstep_api::{self as api, Addressee, FORWARD_HEADER, NODE_HEADER};
use lockstep_platform::address;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::{
    Proxy,
    caller::{self, Caller},
    grpc,
};
use crate::{
    access::{
        guard::{self, Denial},
        headers, spelling,
    },
    codec::json,
    net::{
        body::{self, Chunks},
        connection::Limits,
    },
    services::http::{self, NoParams, Params, Reply},
};

pub fn routes(proxy: Arc<Proxy>) -> Router {
    http::transactions::<Caller, _>()
        .route_layer(from_fn_with_state(proxy.clone(), caller::follow_history))
        .route("/v1/cluster", get(cluster))
        .route("/healthz", get("ok\n"))
        .merge(grpc::routes())
        .merge(crate::watch::routes::<State<Arc<Proxy>>, _>())
        .method_not_allowed_fallback(|method, uri| {
            http::no_route(StatusCode::METHOD_NOT_ALLOWED, method, uri)
        })
        .fallback(pass_on)
        .layer(DefaultBodyLimit::max(api::MAX_MESSAGE_BYTES))
        .with_state(proxy)
}

/// `objection` is the one to the call's connection.
pub async fn enter(
    proxy: Arc<Proxy>,
    router: Router,
    objection: Option<Arc<str>>,
    request: Request,
) -> Response {
    let (mut head, mut body) = request.into_parts();
    let wanted = head.headers.get(NODE_HEADER).map(|it| Addressee::parse(it.as_bytes()));
    let is_for_others = wanted.as_ref().is_some_and(|it| it.cluster != proxy.client.identity());
    let mut verdict = match objection {
        Some(why) => Err(guard::denial("forbidden", &*why)),
        None if is_for_others => Err(Denial::for_another_node()),
        None => check(&proxy, &head),
    };
    if verdict.is_ok() && head.uri.path().starts_with("/v1/") && !body.is_end_stream() {
        (verdict, body) = match receive(&proxy, &head, body).await {
            Ok(whole) => (Ok(()), whole),
            Err(denial) => (Err(denial), Body::empty()),
        };
    }
    let mut response = match verdict {
        Ok(()) => {
            head.extensions.insert(wanted.clone());
            let Ok(response) = router.oneshot(Request::from_parts(head, body)).await;
            response
        }
        Err(denial) => denial.reply_to(&head),
    };
    // Its description gives its own address for every node, so it answers to all their names.
    if let Some(wanted) = wanted {
        let me = if is_for_others { Addressee::new("", "proxy") } else { wanted };
        response.headers_mut().extend(
            me.to_string().try_into().ok().map(|it| (HeaderName::from_static(NODE_HEADER), it)),
        );
    }
    response
}

fn check(proxy: &Proxy, call: &Parts) -> Result<(), Denial> {
    guard::same_origin(call)?;
    // Against DNS rebinding, and against `0.0.0.0`, to which browsers do not say where a request comes from.
    let is_loopback = |host: &str| {
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    };
    if !guard::authority(call).map(address::host_of).is_none_or(is_loopback) {
        let message = "the proxy answers only to `localhost` and loopback addresses";
        return Err(guard::denial("foreign_origin", message));
    }
    // Its sender expects that token's rights, which may be fewer.
    if let Some(own) = proxy.client.credentials().authorization()
        && call.headers.contains_key(AUTHORIZATION)
        && guard::bearer(&call.headers) != own.strip_prefix(b"Bearer ")
    {
        return Err(guard::denial(
            "forbidden",
            "the proxy uses its own token: leave `authorization` out",
        ));
    }
    spelling::check(call)?;
    headers::check(call)
}

async fn receive(proxy: &Proxy, call: &Parts, body: Body) -> Result<Body, Denial> {
    let mut chunks = Chunks::within(Limits::default().body_time, body);
    match body::receive(&mut chunks, &proxy.memory).await {
        Ok(bytes) if bytes.is_empty() => Ok(Body::empty()),
        Ok(bytes) => headers::check_body_is_read(call).map(|()| bytes.into()),
        Err(why) => {
            tokio::spawn(body::discard(chunks.stream));
            Err(why.into())
        }
    }
}

/// The cluster, with the address at which the call has reached the proxy in place of every node's.
pub fn describe(proxy: &Proxy, call: &Parts) -> api::Cluster {
    let mut cluster = proxy.client.describe();
    for node in &mut cluster.nodes {
        node.address = guard::authority(call).unwrap_or_default().into();
    }
    cluster
}

async fn cluster(State(proxy): State<Arc<Proxy>>, _: Params<NoParams>, call: Parts) -> Reply {
    Reply(StatusCode::OK, json::cluster(&describe(&proxy, &call)))
}

async fn pass_on(State(proxy): State<Arc<Proxy>>, mut call: Parts, body: Body) -> Response {
    let wanted: Option<Addressee> = call.extensions.remove().flatten();
    let mut onward = call.clone();
    (onward.version, onward.extensions) = (Version::HTTP_2, Default::default());
    for name in [HOST.as_str(), ORIGIN.as_str(), EXPECT.as_str(), FORWARD_HEADER] {
        onward.headers.remove(name);
    }
    let onward = Request::from_parts(onward, tonic::body::Body::new(body));
    match proxy.client.pass_on(wanted.as_ref().map_or("", |it| &it.name), onward).await {
        Ok(response) => response.map(Body::new),
        Err(status) if call.method.is_safe() || status.code() != Code::Unavailable => {
            denial(status).reply_to(&call)
        }
        // It may have had its effect.
        Err(_) if call.uri.path().starts_with("/v1/") => http::unknown(),
        Err(status) => status.into_http::<Body>().into_response(),
    }
}

/// For a call that has gone no further than the client.
pub fn denial(status: Status) -> Denial {
    match status.code() {
        Code::FailedPrecondition => Denial {
            http: StatusCode::PRECONDITION_FAILED,
            grpc: Code::FailedPrecondition,
            ..guard::denial("history_changed", status.message())
        },
        Code::Unauthenticated => Denial::unauthenticated(status.message()),
        _ => Denial {
            message: format!("the proxy cannot reach the cluster: {}", status.message()),
            ..Denial::waiting("")
        },
    }
}

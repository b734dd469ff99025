//! The gRPC service. A transaction that fails still gets an answer: gRPC errors are only for calls
//! that could not be understood.
//!
//! The routes are written out, not generated, so that requests reach [`wire`] undecoded.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Poll, ready},
};

use axum::{
    Extension, Router,
    extract::{FromRequestParts, Request, State},
    http::request::Parts,
    response::Response,
    routing::post,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_api::{self as api, lockstep_server::SERVICE_NAME};
use prost::Message;
use tonic::Status;

use crate::{
    Client, Frontend,
    access::{guard::Denial, revocation},
    codec::wire,
    net::{
        call::{StreamRoom, reserve_response},
        framing::{self, Messages, Unreceived},
    },
    relay::backlog::{Backlog, Watched},
    services::pipeline::Pipeline,
    shares::{budget, page_room::PageRoom},
};

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

/// The name of a gRPC method as it was sent. Axum's `Path` would percent-decode it, and so could run
/// another method than the one for which the call was authorised and charged.
pub struct Method(pub String);

impl<S: Sync> FromRequestParts<S> for Method {
    type Rejection = Infallible;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Method, Infallible> {
        Ok(Method(parts.uri.path().rsplit('/').next().unwrap_or_default().into()))
    }
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    Method(method): Method,
    request: Request,
) -> Response {
    let (frontend, client) = (&frontend, &client);
    match method.as_str() {
        "Execute" => execute(frontend, client, request).await,
        "Pipeline" => {
            let Some(room) = request.extensions().get::<StreamRoom>().cloned() else {
                return Status::internal("the call has not reserved for a stream").into_http();
            };
            let backlog = Backlog::within(client.backlog.clone());
            let chunks = Watched::new(request.into_body().into_data_stream(), backlog.clone());
            let memory = client.tenancy.memory.clone();
            let input = Messages::of_pipeline(chunks, memory.clone(), room.prepaid_message_bytes())
                .map_err(Status::from);
            let mut pipeline =
                Pipeline::new(frontend.clone(), Client { backlog, ..client.clone() }, input);
            framing::respond(stream::poll_fn(move |context| {
                let next = ready!(pipeline.poll_next_unpin(context));
                Poll::Ready(next.map(|answers| {
                    let frame = answers?.into_frame();
                    pipeline.release_encoded();
                    room.cover(frame, &memory).map_err(|_| framing::out_of_room())
                }))
            }))
        }
        "Describe" => unary(request, |_| async { Ok(frontend.describe()) }).await,
        "GetStatus" => {
            if let Err(denial) = frontend.check_witnesses(request.headers()).await {
                return Status::from(denial).into_http();
            }
            let is_brief = request.headers().contains_key(api::BRIEF_HEADER);
            let status = |encoded| async move {
                let request = wire::message::<api::StatusRequest>(encoded)?;
                Ok(if request.time_only {
                    frontend.time()
                } else if is_brief {
                    frontend.brief_status(client).await
                } else {
                    frontend.status(client, request.with_history).await
                })
            };
            unary(request, status).await
        }
        "GetHash" => {
            let hash = |encoded| async move {
                let request = wire::message::<api::HashRequest>(encoded)?;
                // A scrub takes a checkpoint and reads the whole store, and no gate charges for that.
                if request.scrubbed_since > 0 && !client.is_admin() {
                    return Err(Status::permission_denied(
                        "only an admin may have the stored rows checked",
                    ));
                }
                frontend.hash(client, request).await
            };
            unary(request, hash).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

async fn execute(frontend: &Arc<Frontend>, client: &Client, request: Request) -> Response {
    let is_taken = request.headers().contains_key(api::ATTEMPT_HEADER);
    let (answer, _reservation) = match receive(client, request).await {
        Ok(encoded) => {
            if !is_taken && let Some(answer) = client.tenancy.attempts.stop_repeat(&encoded) {
                return reply(client, &answer);
            }
            frontend.execute_body(encoded, Frontend::prepare_unless_flooding, client).await
        }
        Err(Unreceived::NoRoom(sequence)) => {
            frontend.tenants.refusals.fetch_add(1, Relaxed);
            (api::Answer { sequence, ..Denial::no_room().into_answer() }, None)
        }
        Err(Unreceived::Failed(status)) => return status.into_http(),
    };
    let (leader_zone, log_time_ms) = (frontend.leader_hint.get(), frontend.log_clock.millis());
    let history = frontend.history.mark_since(client.checked).unwrap_or_default();
    reply(client, &api::Answer { leader_zone, log_time_ms, history, ..answer })
}

pub async fn unary<Reply, Work>(mut request: Request, handle: impl Fn(Bytes) -> Work) -> Response
where
    Reply: Message,
    Work: Future<Output = Result<Reply, Status>>,
{
    let client: Client = request.extensions_mut().remove().expect("the guard has admitted it");
    let result = match receive(&client, request).await {
        Ok(encoded) => handle(encoded).await,
        Err(unreceived) => Err(unreceived.into()),
    };
    let respond = |message: Reply| match reserve_response(&client.account, message.encoded_len()) {
        Some(_until_it_is_framed) => reply(&client, &message),
        None => Status::from(Denial::no_room()).into_http(),
    };
    result.map_or_else(Status::into_http, respond)
}

/// Like [`unary`], for a reply that comes with the room for itself and for its encoding.
pub async fn page<Reply, Work>(
    client: &Client,
    request: Request,
    handle: impl FnOnce(Bytes) -> Work,
) -> Response
where
    Reply: Message,
    Work: Future<Output = Result<(Reply, PageRoom), Status>>,
{
    let page = async {
        let page = handle(receive(client, request).await?).await?;
        // It may have waited for transactions that came after a revocation.
        revocation::check_again(&client.grant)?;
        Ok(page)
    };
    page.await.map_or_else(Status::into_http, |(message, mut room)| {
        let frame = framing::frame(&message);
        room.keep_only(frame.len());
        framing::respond(stream::iter([Ok(budget::attach(frame, room))]))
    })
}

async fn receive(client: &Client, request: Request) -> Result<Bytes, Unreceived> {
    let chunks = request.into_body().into_data_stream();
    let message = Messages::single(chunks, client.account.clone()).await?;
    revocation::check_again(&client.grant).map_err(|denial| Unreceived::Failed(denial.into()))?;
    Ok(message)
}

fn reply(client: &Client, message: &impl Message) -> Response {
    framing::respond(stream::iter([Ok(framing::encode(message, &client.account))]))
}

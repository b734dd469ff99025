//! The gRPC service. A transaction that fails still gets an answer: gRPC errors are only for calls
//! that could not be understood.
//!
//! The routes are written out, not generated, so that requests reach [`wire`] undecoded.

use std::{marker::PhantomData, sync::Arc};

use axum::{
    Extension, Router,
    extract::{Path, Request, State},
    response::{IntoResponse, Response},
    routing::post,
};
use bytes::Bytes;
use lockstep_api::{self as api, lockstep_server::SERVICE_NAME};
use prost::Message;
use tonic::{Status, Streaming, server::Grpc};
use tower::service_fn;

use super::{
    Client, Frontend,
    backlog::{Backlog, Watched},
    pipeline::Pipeline,
    wire::{self, Undecoded},
};

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    Path(method): Path<String>,
    request: Request,
) -> Response {
    let (frontend, client) = (&frontend, &client);
    match method.as_str() {
        "Execute" => {
            let execute = |encoded| async move {
                Ok(match wire::request(encoded) {
                    Ok(request) => frontend.execute(request, client).await,
                    Err(refusal) => *refusal,
                })
            };
            unary(request, execute).await
        }
        "Pipeline" => {
            let open = |request: tonic::Request<Streaming<Bytes>>| async move {
                let backlog = Backlog::within(client.backlog.clone());
                let input = Watched::new(request.into_inner(), backlog.clone());
                Ok(Pipeline::new(frontend.clone(), Client { backlog, ..client.clone() }, input)
                    .into())
            };
            grpc().streaming(service_fn(open), request).await.into_response()
        }
        "Describe" => unary(request, |_| async { Ok(frontend.describe()) }).await,
        "GetStatus" => unary(request, |_| async { Ok(frontend.status().await) }).await,
        "GetHash" => {
            let hash = |encoded| async move {
                frontend
                    .hash(api::HashRequest::decode(encoded).map_err(wire::malformed)?.epoch)
                    .await
            };
            unary(request, hash).await
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

fn grpc<Reply: Message + Send + 'static>() -> Grpc<Undecoded<Reply>> {
    Grpc::new(Undecoded(PhantomData)).max_decoding_message_size(api::MAX_MESSAGE_BYTES)
}

pub async fn unary<Reply, Work>(request: Request, handle: impl Fn(Bytes) -> Work) -> Response
where
    Reply: Message + Send + 'static,
    Work: Future<Output = Result<Reply, Status>>,
{
    let service = service_fn(|request: tonic::Request<Bytes>| {
        let work = handle(request.into_inner());
        async { work.await.map(tonic::Response::new) }
    });
    grpc().unary(service, request).await.into_response()
}

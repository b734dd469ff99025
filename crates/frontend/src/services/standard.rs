//! What tools that have never heard of Lockstep ask for: gRPC's health and reflection services,
//! and an OpenAPI description. `tests/` holds each of them to the real server.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use futures::stream::{self, BoxStream};
use lockstep_api::{self as api, lockstep_server::SERVICE_NAME};
use tonic::{Request, Response, Status, server::NamedService};
use tonic_health::pb::{
    self, HealthCheckRequest, HealthCheckResponse, health_check_response::ServingStatus,
    health_server::HealthServer,
};

use crate::{Client, Frontend};

const OPENAPI: &str = include_str!("../../../../docs/openapi.json");
/// Tonic allocates whatever length a message announces. These messages hold only a name.
const MAX_MESSAGE_BYTES: usize = 4096;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

pub fn routes(frontend: Arc<Frontend>) -> Router {
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(api::DESCRIPTORS)
            .register_encoded_file_descriptor_set(pb::FILE_DESCRIPTOR_SET)
    };
    let health = HealthServer::new(Health(frontend)).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let v1 = reflection().build_v1().expect("valid descriptors");
    let v1 = v1.max_decoding_message_size(MAX_MESSAGE_BYTES);
    // Many tools still speak only this one.
    let v1alpha = reflection().build_v1alpha().expect("valid descriptors");
    let v1alpha = v1alpha.max_decoding_message_size(MAX_MESSAGE_BYTES);
    Router::new()
        .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], OPENAPI)))
        .route_service(&path_of(&health), health)
        .route_service(&path_of(&v1), v1)
        .route_service(&path_of(&v1alpha), v1alpha)
}

fn path_of<Service: NamedService>(_: &Service) -> String {
    format!("/{}/{{method}}", Service::NAME)
}

/// Says what `/readyz` says, for the whole server and for its one service alike.
#[derive(Clone)]
struct Health(Arc<Frontend>);

impl Health {
    async fn of(&self, client: &Client, service: &str) -> ServingStatus {
        match service {
            "" | SERVICE_NAME if self.0.is_ready(&self.0.report(&client.tenancy).await) => {
                ServingStatus::Serving
            }
            "" | SERVICE_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        }
    }
}

fn client_of<T>(request: &Request<T>) -> &Client {
    request.extensions().get().expect("the guard has admitted it")
}

#[tonic::async_trait]
impl pb::health_server::Health for Health {
    type WatchStream = BoxStream<'static, tonic::Result<HealthCheckResponse>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> tonic::Result<Response<HealthCheckResponse>> {
        match self.of(client_of(&request), &request.get_ref().service).await {
            ServingStatus::ServiceUnknown => {
                Err(Status::not_found(format!("ask about {SERVICE_NAME}, or name no service")))
            }
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> tonic::Result<Response<Self::WatchStream>> {
        let start = (self.clone(), client_of(&request).clone(), request.into_inner().service, None);
        let changes = stream::unfold(start, |(health, client, service, told)| async move {
            loop {
                let status = health.of(&client, &service).await;
                if told != Some(status) {
                    let change = HealthCheckResponse { status: status.into() };
                    return Some((Ok(change), (health, client, service, Some(status))));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(Box::pin(changes)))
    }
}

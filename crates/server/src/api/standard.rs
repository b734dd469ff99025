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

use super::Frontend;

const OPENAPI: &str = include_str!("../../../../docs/openapi.json");
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

pub fn routes(frontend: Arc<Frontend>) -> Router {
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(api::DESCRIPTORS)
            .register_encoded_file_descriptor_set(pb::FILE_DESCRIPTOR_SET)
    };
    let health = HealthServer::new(Health(frontend));
    let v1 = reflection().build_v1().expect("valid descriptors");
    // Many tools still speak only this one.
    let v1alpha = reflection().build_v1alpha().expect("valid descriptors");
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
    async fn of(&self, service: &str) -> ServingStatus {
        match service {
            "" | SERVICE_NAME if self.0.report().await.serving => ServingStatus::Serving,
            "" | SERVICE_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        }
    }
}

#[tonic::async_trait]
impl pb::health_server::Health for Health {
    type WatchStream = BoxStream<'static, tonic::Result<HealthCheckResponse>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> tonic::Result<Response<HealthCheckResponse>> {
        match self.of(&request.get_ref().service).await {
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
        let start = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(start, |(health, service, told)| async move {
            loop {
                let status = health.of(&service).await;
                if told != Some(status) {
                    let change = HealthCheckResponse { status: status.into() };
                    return Some((Ok(change), (health, service, Some(status))));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(Box::pin(changes)))
    }
}

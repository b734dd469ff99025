//! The gRPC service. A transaction that fails still gets an answer: gRPC errors are only for calls
//! that could not be understood.

use std::sync::Arc;

use axum::Router;
use lockstep_api::{
    self as api,
    lockstep_server::{Lockstep, LockstepServer, SERVICE_NAME},
};
use tonic::{Request, Response, Status, Streaming};

use super::{Client, Gateway, pipeline::Pipeline};

type Reply<T> = Result<Response<T>, Status>;

struct Service(Arc<Gateway>);

pub fn routes(gateway: Arc<Gateway>) -> Router {
    let service =
        LockstepServer::new(Service(gateway)).max_decoding_message_size(api::MAX_MESSAGE_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
}

fn client<T>(request: &Request<T>) -> Client {
    *request.extensions().get().expect("every connection is named")
}

#[tonic::async_trait]
impl Lockstep for Service {
    type PipelineStream = Pipeline<Streaming<api::Requests>>;

    async fn execute(&self, request: Request<api::Request>) -> Reply<api::Answer> {
        let client = client(&request);
        Ok(self.0.execute(request.into_inner(), client).await.into())
    }

    async fn pipeline(
        &self,
        request: Request<Streaming<api::Requests>>,
    ) -> Reply<Self::PipelineStream> {
        Ok(Pipeline::new(self.0.clone(), client(&request), request.into_inner()).into())
    }

    async fn describe(&self, _: Request<api::DescribeRequest>) -> Reply<api::Cluster> {
        Ok(self.0.describe().into())
    }

    async fn get_status(&self, _: Request<api::StatusRequest>) -> Reply<api::NodeStatus> {
        Ok(self.0.status().await.into())
    }

    async fn get_hash(&self, request: Request<api::HashRequest>) -> Reply<api::Hash> {
        self.0.hash(request.into_inner().epoch).await.map(Response::new)
    }
}

//! The console: its page, and the overview of the whole cluster that the page asks this node for.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use lockstep_console::Watch;

use crate::{
    Frontend,
    access::guard,
    codec::{convert, json},
};

pub fn routes(frontend: &Frontend) -> Router<Arc<Frontend>> {
    let watch = Arc::new(Watch::new(frontend.own_address(), frontend.ca.clone()));
    lockstep_console::page().route("/v1/overview", get(overview)).with_state(watch)
}

async fn overview(State(watch): State<Arc<Watch>>, headers: HeaderMap) -> impl IntoResponse {
    let token = String::from_utf8_lossy(guard::bearer(&headers).unwrap_or_default()).into_owned();
    let (code, body) = match watch.overview(token).await {
        Ok(overview) => (StatusCode::OK, overview),
        Err(error) => {
            let refusal = json::answer(&convert::refused("not_serving", error.to_string(), true));
            (StatusCode::SERVICE_UNAVAILABLE, refusal.to_string().into())
        }
    };
    (code, [(CONTENT_TYPE, "application/json")], body)
}

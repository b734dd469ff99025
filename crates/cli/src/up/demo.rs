//! `up --demo`: the console, with buttons that start a drop and pause, kill and restart nodes.
//!
//! Only `up` serves these, because only it owns the processes: no node can be made to do any of it.
//! It has a loopback port of its own, so the page stays up whichever nodes are stopped.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, bail};
use axum::{
    Json,
    extract::{Path, Request, State},
    http::{
        StatusCode,
        header::{HOST, ORIGIN},
    },
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use lockstep_client::Client;
use lockstep_console::Watch;
use lockstep_model::NodeId;
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{Mutex, OnceCell, mpsc, oneshot},
};

use super::{processes::Processes, sale::Sale};

/// What the page wants done to a node.
pub struct Order {
    node: NodeId,
    action: String,
    done: oneshot::Sender<anyhow::Result<&'static str>>,
}

struct Demo {
    endpoint: String,
    watch: Watch,
    client: OnceCell<Client>,
    orders: mpsc::Sender<Order>,
    /// Held for as long as a drop lasts.
    dropping: Arc<Mutex<()>>,
}

struct Failure(anyhow::Error);

/// Serves on the first port after the nodes', and returns that address.
pub async fn serve(
    endpoint: SocketAddr,
    nodes: usize,
    orders: mpsc::Sender<Order>,
) -> anyhow::Result<SocketAddr> {
    let port = u16::try_from(usize::from(endpoint.port()) + 2 * nodes + 1);
    let address = SocketAddr::new(endpoint.ip(), port.context("no port is left for the demo")?);
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("the demo's console needs {address}"))?;
    let endpoint = endpoint.to_string();
    let (watch, client) = (Watch::new(endpoint.clone(), None), OnceCell::new());
    let routes = lockstep_console::page()
        .route("/v1/overview", get(overview))
        .route("/v1/requests/{*id}", get(look_up))
        .route("/demo/drop", post(start_drop))
        .route("/demo/nodes/{node}/{action}", post(order))
        .layer(middleware::from_fn_with_state(address, own_page_only))
        .with_state(Arc::new(Demo { endpoint, watch, client, orders, dropping: Arc::default() }));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(address)
}

impl Order {
    pub fn carry_out(self, processes: &mut Processes) {
        let mut act = || {
            let (signal, said) = match &*self.action {
                "pause" => (Signal::STOP, "is paused"),
                "resume" => (Signal::CONT, "runs again"),
                "kill" => (Signal::KILL, "was killed"),
                "restart" if processes.pid_of(self.node).is_some() => bail!("kill it first"),
                "restart" => return processes.start(self.node).map(|()| "is starting"),
                _ => bail!("a node can be told to pause, resume, kill or restart"),
            };
            kill_process(processes.pid_of(self.node).context("it is not running")?, signal)?;
            Ok(said)
        };
        let outcome = act();
        _ = self.done.send(outcome);
    }
}

/// A page from elsewhere gives itself away by its origin, or, if it has pointed its own name at this
/// machine, by the host.
async fn own_page_only(State(own): State<SocketAddr>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let hosts = [own.to_string(), format!("localhost:{}", own.port())];
    let host = header(HOST).filter(|host| hosts.iter().any(|own| own == host));
    if host.is_none() || header(ORIGIN).is_some_and(|page| page.strip_prefix("http://") != host) {
        return (StatusCode::FORBIDDEN, format!("only the page at http://{own}/ may ask\n"))
            .into_response();
    }
    next.run(request).await
}

/// The header is what makes the page show its buttons.
async fn overview(State(demo): State<Arc<Demo>>) -> Result<impl IntoResponse, Failure> {
    let headers = [("content-type", "application/json"), ("lockstep-demo", "yes")];
    Ok((headers, demo.watch.overview(String::new()).await?))
}

async fn look_up(demo: State<Arc<Demo>>, Path(id): Path<String>) -> Result<Json<Value>, Failure> {
    let answer = demo.client().await?.execute(lockstep_client::Request::look_up(id)).await;
    Ok(Json(lockstep_frontend::answer_json(&answer.into())))
}

async fn start_drop(demo: State<Arc<Demo>>) -> Result<Json<Value>, Failure> {
    let only_one = demo.dropping.clone().try_lock_owned().ok().context("a drop is under way")?;
    let sale = Sale::open(demo.client().await?.clone()).await?;
    let reply = json!({"said": sale.to_string(), "request_id": sale.request_id(0)});
    tokio::spawn(async move {
        sale.rush().await;
        drop(only_one);
    });
    Ok(Json(reply))
}

async fn order(
    demo: State<Arc<Demo>>,
    Path((name, action)): Path<(String, String)>,
) -> Result<Json<Value>, Failure> {
    let node = name.parse().ok().context("there is no such node")?;
    let (done, outcome) = oneshot::channel();
    demo.orders.send(Order { node, action, done }).await?;
    let said = outcome.await?.with_context(|| name.clone())?;
    Ok(Json(json!({"said": format!("{name} {said}.")})))
}

impl Demo {
    async fn client(&self) -> Result<&Client, lockstep_client::Error> {
        self.client.get_or_try_init(|| Client::connect(&self.endpoint)).await
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Failure {
        Failure(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let body = json!({"status": "refused", "reason": {"message": format!("{:#}", self.0)}});
        (StatusCode::CONFLICT, Json(body)).into_response()
    }
}

//! `lockstep proxy`: the Rust client, for programs in any language.

use anyhow::Context;
use lockstep_frontend::{Proxy, Users};
use tokio::signal::unix::{SignalKind, signal};

use crate::{connect::Connection, exit::Exit, output::say};

/// Serve the HTTP and gRPC API on this machine, with a client's routing, retries and failover
#[derive(clap::Args)]
#[command(after_help = "\
Run one beside each game server. Its callers need no TLS and no token: they act with the proxy's.
It prints a line that begins `ready`. On SIGTERM it answers the requests that it has, and exits.

Example:
  lockstep proxy --endpoint db1:7400,db2:7400,db3:7400 &
  curl 127.0.0.1:7399/v1/read -d '{\"keys\": [\"{alice}/coins\"]}'")]
pub struct Args {
    /// A loopback address. With the port 0, the line `ready` tells which one it got
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7399")]
    listen: String,
    /// Another user who may use the proxy's token, beside its own and root, or `any`
    #[arg(long, value_name = "UID", value_parser = user)]
    allow_user: Vec<User>,
    #[command(flatten)]
    connection: Connection,
}

/// `None` is anyone.
#[derive(Clone)]
struct User(Option<u32>);

fn user(text: &str) -> Result<User, &'static str> {
    if text == "any" {
        return Ok(User(None));
    }
    text.parse().map(|it| User(Some(it))).map_err(|_| "give a number, as `id -u` prints, or `any`")
}

pub async fn run(Args { listen, allow_user, connection }: Args) -> anyhow::Result<Exit> {
    let listener =
        Proxy::listen(&listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let (client, address) = (connection.open().await?, listener.local_addr()?);
    let (mut terminations, mut interrupts) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let id = &client.cluster().id;
    match connection.json {
        true => say(serde_json::json!({"ready": address.to_string(), "cluster": id})),
        false => say(format_args!("ready: {address} serves the cluster {id}")),
    }
    let users =
        Option::from_iter(allow_user.into_iter().map(|it| it.0)).map_or(Users::Any, Users::These);
    let stop = async {
        tokio::select! {
            _ = terminations.recv() => {}
            _ = interrupts.recv() => {}
        }
    };
    Proxy::new(client, users).serve(listener, stop).await;
    Ok(Exit::Done)
}

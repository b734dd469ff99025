//! `lockstep token`: creates, lists and revokes the tokens of a secure cluster.
//!
//! A change ends by asking every node whether it has it on disk, and names those that do not.

use std::time::{Duration, Instant};

use lockstep_client::{Client, NodeReport, api};
use lockstep_frontend::tokens_json;
use serde_json::json;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, say, table},
};

const SPREAD_TIME: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const NAMES_SHOWN: usize = 10;

/// Create, list and revoke the tokens of a secure cluster
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lockstep token create checkout --role application --allow marketplace.trade > checkout.token
  lockstep token create grafana --role read-only
  lockstep token revoke checkout")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token and print it. It is never shown again
    Create {
        /// Whose it is
        name: String,
        /// An admin may do anything, and an application only what --allow and --read say
        #[arg(long, value_parser = ["admin", "application", "read-only"])]
        role: String,
        /// A procedure that the application may call, or MODULE.* for all of a module's
        #[arg(long, value_name = "MODULE.PROCEDURE", value_delimiter = ',')]
        allow: Vec<String>,
        /// Let the application also read any key and look up any request id
        #[arg(long)]
        read: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show the tokens in force
    List(Connection),
    /// End a token on every node, and cut off whoever is using it
    Revoke {
        name: String,
        #[command(flatten)]
        connection: Connection,
    },
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Create { name, role, allow, read, connection } => {
            let client = connection.open().await?;
            let token = api::Token { name, role, procedures: allow, read };
            let api::NewToken { secret, version } = client.create_token(token).await?;
            let behind = await_spread(&client, version).await;
            match connection.json {
                true => say(json!({ "secret": secret, "version": version, "behind": behind })),
                false => say(secret),
            }
        }
        Action::Revoke { name, connection } => {
            let client = connection.open().await?;
            let version = client.revoke_token(&name).await?.version;
            let behind = await_spread(&client, version).await;
            if connection.json {
                say(json!({ "version": version, "behind": behind }));
            }
        }
        Action::List(connection) => {
            let list = connection.open().await?.list_tokens().await?;
            let line = |api::Token { name, role, procedures, read }: &api::Token| {
                let reads = if *read { " (and reads)" } else { "" };
                format!("{name}\t{role}\t{}{reads}", procedures.join(","))
            };
            match connection.json {
                true => say(tokens_json(&list)),
                false => table(
                    ["NAME\tROLE\tCALLS".into()].into_iter().chain(list.tokens.iter().map(line)),
                ),
            }
        }
    }
    Ok(Exit::Done)
}

/// The nodes that are not known to have this version of the table.
async fn await_spread(client: &Client, version: u64) -> Vec<String> {
    let has_it = |report: &NodeReport| match &report.status {
        Ok(status) => status.counters.get("tokens_version") >= Some(&version),
        // An admin may revoke its own token.
        Err(why) => why == api::BAD_TOKEN,
    };
    let deadline = Instant::now() + SPREAD_TIME;
    let behind = loop {
        let mut reports = client.statuses(STATUS_TIMEOUT).await;
        reports.retain(|report| !has_it(report));
        if reports.iter().all(|report| report.status.is_err()) || Instant::now() >= deadline {
            break reports.into_iter().map(|report| report.node.name).collect::<Vec<_>>();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let all = client.cluster().nodes.len();
    note(format_args!("in force on {} of {all} nodes", all - behind.len()));
    if !behind.is_empty() {
        let names = behind[..behind.len().min(NAMES_SHOWN)].join(", ");
        note(format_args!("the others ({names}) get it when they next reach a sequencer"));
    }
    behind
}

//! `lockstep token`: creates, lists and revokes the tokens of a secure cluster, and sets their weights.
//!
//! A change ends by asking every node whether it has it on disk, and names those that do not.

use std::time::{Duration, Instant};

use anyhow::bail;
use clap::value_parser;
use lockstep_client::{Client, NodeReport, api};
use lockstep_frontend::tokens_json;
use serde_json::json;

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, say, say_secret, table},
};

const SPREAD_TIME: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const NAMES_SHOWN: usize = 10;

/// Create, list and revoke the tokens of a secure cluster, and set their weights
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lockstep token create checkout --role application --allow marketplace.trade > checkout.token
  lockstep token create grafana --role read-only
  lockstep token set-weight checkout 10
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
        /// An admin may do anything, and an application only what --allow and --read say. A backup may
        /// read, also change logs and snapshots. The last two may read, and use `changes` or `explain`
        #[arg(long, value_parser = ["admin", "application", "read-only", "backup", "feed", "explain"])]
        role: String,
        /// A procedure that the application may call, or MODULE.* for all of a module's
        #[arg(long, value_name = "MODULE.PROCEDURE", value_delimiter = ',')]
        allow: Vec<String>,
        /// Let the application also read any key and look up any request id
        #[arg(long)]
        read: bool,
        /// Its share of a busy partition, relative to other tokens: 1 to 255
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
        weight: u8,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show the tokens in force
    List(Connection),
    /// Change a token's share of a busy partition. Its open connections follow at once
    SetWeight {
        name: String,
        /// 1 to 255. Where both want more, a token of weight 10 gets ten times as much as one of 1
        #[arg(value_parser = value_parser!(u8).range(1..))]
        weight: u8,
        #[command(flatten)]
        connection: Connection,
    },
    /// End a token on every node, and cut off whoever is using it
    Revoke {
        name: String,
        #[command(flatten)]
        connection: Connection,
    },
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    match args.action {
        Action::Create { name, role, allow, read, weight, connection } => {
            let client = connection.open().await?;
            crate::previous::defer_for(&client).await?;
            let token = api::Token {
                name: name.clone(),
                role,
                procedures: allow,
                read,
                weight: weight.into(),
                sent_after_ms: None,
            };
            let api::NewToken { secret, version, .. } = client.create_token(token).await?;
            let behind = await_spread(&client, version).await;
            let shown = match connection.json {
                true => {
                    say_secret(json!({ "secret": secret, "version": version, "behind": behind }))
                }
                false => say_secret(secret),
            };
            if let Err(error) = shown {
                let fate = match client.revoke_token(&name).await {
                    Ok(_) => "It has been revoked: create it again".into(),
                    Err(why) => {
                        format!("Revoke it, which failed here ({why}), and create it again")
                    }
                };
                bail!("cannot write the token `{name}` to standard output: {error}. {fate}");
            }
        }
        Action::SetWeight { name, weight, connection } => {
            let client = connection.open().await?;
            let version = client.set_token_weight(&name, weight).await?.version;
            report_spread(&client, version, &connection).await;
        }
        Action::Revoke { name, connection } => {
            let client = connection.open().await?;
            let version = client.revoke_token(&name).await?.version;
            report_spread(&client, version, &connection).await;
        }
        Action::List(connection) => {
            let list = connection.open().await?.list_tokens().await?;
            let line = |api::Token { name, role, procedures, read, weight, .. }: &api::Token| {
                let reads = if *read { " (and reads)" } else { "" };
                format!("{name}\t{role}\t{weight}\t{}{reads}", procedures.join(","))
            };
            match connection.json {
                true => say(tokens_json(&list)),
                false => table(
                    ["NAME\tROLE\tWEIGHT\tCALLS".into()]
                        .into_iter()
                        .chain(list.tokens.iter().map(line)),
                ),
            }
        }
    }
    Ok(Exit::Done)
}

async fn report_spread(client: &Client, version: u64, connection: &Connection) {
    let behind = await_spread(client, version).await;
    if connection.json {
        say(json!({ "version": version, "behind": behind }));
    }
}

/// The nodes that are not known to have this version of the table.
async fn await_spread(client: &Client, version: u64) -> Vec<String> {
    let has_it = |report: &NodeReport| match &report.status {
        Ok(status) => status.counters.get("tokens_version") >= Some(&version),
        // An admin may revoke its own token.
        Err(why) => why == api::BAD_TOKEN,
    };
    let deadline = Instant::now() + SPREAD_TIME;
    let (all, behind) = loop {
        let mut reports = client.statuses(STATUS_TIMEOUT).await;
        reports.extend(client.other_nodes(&reports, STATUS_TIMEOUT).await.retired_registrars);
        let all = reports.len();
        reports.retain(|report| !has_it(report));
        if reports.iter().all(|report| report.status.is_err()) || Instant::now() >= deadline {
            break (all, Vec::from_iter(reports.into_iter().map(|report| report.node.name)));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    note(format_args!("in force on {} of {all} nodes", all - behind.len()));
    if !behind.is_empty() {
        let names = behind[..behind.len().min(NAMES_SHOWN)].join(", ");
        note(format_args!("the others ({names}) get it when they next reach a sequencer"));
    }
    behind
}

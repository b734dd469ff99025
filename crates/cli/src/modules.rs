//! The commands for a module that is deployed: `modules`, `rollback`, `disable` and `enable`.
//!
//! They use only the catalog, of which every partition has a copy. So they work while the cluster
//! is overloaded or partitions are down, as long as one partition is running.

use lockstep_client::{Answer, Committed, Error, Request, api};

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, say, table},
    transact::report,
};

/// List the deployed modules, their disabled procedures, and what a roll-back can restore
#[derive(clap::Args)]
#[command(after_help = "\
CODE OF is the version whose deploy supplied the current code. RESTORABLE gives the other code that
is kept, each as the latest version that had it and the start of its digest.

Example:
  lockstep modules")]
pub struct List {
    #[command(flatten)]
    connection: Connection,
}

impl List {
    pub async fn run(self) -> anyhow::Result<Exit> {
        const HEADING: &str =
            "NAME\tVERSION\tCODE OF\tDIGEST\tBYTES\tPOSITION\tDISABLED\tRESTORABLE";
        let answer = self.connection.open().await?.execute_urgently(Request::list_modules()).await;
        match &answer {
            Answer::Committed(listing) if !self.connection.json => {
                table([HEADING.into()].into_iter().chain(listing.modules.iter().map(line)));
                Ok(Exit::Done)
            }
            _ => Ok(report(&answer, &self.connection)),
        }
    }
}

fn line(module: &api::Module) -> String {
    let api::Module { name, version, origin, digest, size_bytes, .. } = module;
    let api::Position { epoch, index } = module.deployed.unwrap_or_default();
    let earlier = |code: &api::EarlierCode| format!("{} ({:.8})", code.version, code.digest);
    let restorable: Vec<_> = module.restorable.iter().map(earlier).collect();
    let [disabled, restorable] = [&module.disabled, &restorable]
        .map(|items| if items.is_empty() { "-".into() } else { items.join(", ") });
    format!(
        "{name}\t{version}\t{origin}\t{digest}\t{size_bytes}\t{epoch}.{index}\t{disabled}\t{restorable}"
    )
}

/// Restore a module's earlier code, as its next version
#[derive(clap::Args)]
#[command(after_help = "\
Without --to, this restores the code that was replaced when the current code was deployed. Running
it again goes further back, and with --to it restores the same code again. Rows are not restored,
and disabled procedures stay disabled.

Examples:
  lockstep rollback marketplace
  lockstep rollback marketplace --to 3")]
pub struct RollBack {
    module: String,
    /// The version whose code to restore. `lockstep modules` shows what is kept
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u32).range(1..))]
    to: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

impl RollBack {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let client = self.connection.open().await?;
        report_change(client.roll_back(&self.module, self.to).await, &self.connection)
    }
}

/// Make every call of a procedure abort without running
#[derive(clap::Args)]
#[command(after_help = "\
Calls fail with `procedure_disabled` until `lockstep enable`, even after a deploy or a roll-back.

Example:
  lockstep disable marketplace.swap")]
pub struct Disable {
    #[arg(value_name = "MODULE.PROCEDURE")]
    procedure: String,
    #[command(flatten)]
    connection: Connection,
}

impl Disable {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let client = self.connection.open().await?;
        report_change(client.disable(&self.procedure).await, &self.connection)
    }
}

/// Let a disabled procedure run again
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep enable marketplace.swap")]
pub struct Enable {
    #[arg(value_name = "MODULE.PROCEDURE")]
    procedure: String,
    #[command(flatten)]
    connection: Connection,
}

impl Enable {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let client = self.connection.open().await?;
        report_change(client.enable(&self.procedure).await, &self.connection)
    }
}

/// Prints the version that a change to a module created, or why it created none.
pub fn report_change(
    result: Result<Committed, Error>,
    connection: &Connection,
) -> anyhow::Result<Exit> {
    let answer = match result {
        Ok(committed) => Answer::Committed(committed),
        Err(Error::NotCommitted(answer)) => *answer,
        Err(error) => return Err(error.into()),
    };
    if let Answer::Committed(committed) = &answer
        && !connection.json
    {
        for api::Module { name, version, digest, origin, disabled, .. } in &committed.modules {
            say(format_args!("{name} version {version} ({digest})"));
            if origin != version {
                note(format_args!("it has the code of version {origin}"));
            }
            if !disabled.is_empty() {
                note(format_args!("disabled: {}", disabled.join(", ")));
            }
        }
    }
    let exit = report(&answer, connection);
    if let Answer::Unknown(_) | Answer::Saved(_) = answer {
        note("before you repeat this, run `lockstep modules` to see whether it took effect");
    }
    Ok(exit)
}

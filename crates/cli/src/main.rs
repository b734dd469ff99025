//! The `lockstep` program. Each command is a module with its `Args` and its `run`.

mod backup;
mod bench;
mod certs;
mod changes;
mod config;
mod connect;
mod edit_lock;
mod exit;
mod explain;
mod export;
mod import;
mod init;
mod join;
mod memory;
mod migrate;
mod modules;
mod new;
mod node;
mod output;
mod pasting;
mod plan;
mod previous;
mod proxy;
mod recover;
mod replace;
mod resize;
mod restore;
mod sent;
mod set_time;
mod shape;
mod status;
mod targets;
mod timers;
mod token;
mod transact;
mod trial;
mod up;
mod upgrade;
mod verify;
mod watch;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::exit::Exit;

const EXAMPLES: &str = "\
Examples:
  lockstep up --dir /tmp/shop --partitions 4
  lockstep deploy examples/marketplace/marketplace.wasm
  lockstep call marketplace.create_player alice 100
  lockstep get '{alice}/coins'
  lockstep verify";

/// A database that puts every transaction in one order, and then runs it.
#[derive(Parser)]
#[command(name = "lockstep", version = lockstep_platform::build_name(), after_help = format!("{EXAMPLES}\n\n{}", exit::HELP))]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Up(up::Args),
    Plan(plan::Args),
    Certs(certs::Args),
    Token(token::Args),
    Config(config::Args),
    SetTime(set_time::Args),
    Node(node::Args),
    Proxy(proxy::Args),
    Init(init::Args),
    Replace(replace::Args),
    Resize(resize::Args),
    Join(join::Args),
    Recover(recover::Args),
    Migrate(migrate::Args),
    Upgrade(upgrade::Args),
    Status(status::Args),
    Targets(targets::Args),
    Verify(verify::Args),
    New(new::Args),
    Try(trial::Args),
    Deploy(transact::Deploy),
    Modules(modules::List),
    Rollback(modules::RollBack),
    Disable(modules::Disable),
    Enable(modules::Enable),
    Call(transact::Call),
    Get(transact::Get),
    Put(transact::Put),
    Delete(transact::Delete),
    Backup(backup::Args),
    Restore(restore::Args),
    Timers(timers::Args),
    Watch(watch::Args),
    Changes(changes::Args),
    Explain(explain::Args),
    Export(export::Args),
    Import(import::Args),
    Bench(bench::Args),
}

fn main() -> ExitCode {
    abort_on_panic();
    memory::tune();
    lockstep_platform::security::install_tls_provider();
    let command = match Cli::try_parse() {
        Ok(cli) => cli.command,
        Err(mistake) if mistake.use_stderr() => mistake.exit(),
        Err(help) => {
            output::check(help.print());
            return output::finish(Exit::Done).into();
        }
    };
    raise_open_file_limit();
    output::finish(run(command).unwrap_or_else(|error| Exit::report(&error))).into()
}

fn run(command: Command) -> anyhow::Result<Exit> {
    match command {
        Command::Up(args) => block_on(up::run(args)),
        Command::Plan(args) => plan::run(args),
        Command::Certs(args) => certs::run(args),
        Command::Token(args) => block_on(token::run(args)),
        Command::Config(args) => block_on(config::run(args)),
        Command::SetTime(args) => block_on(set_time::run(args)),
        Command::Node(args) => node::run(args),
        Command::Proxy(args) => block_on(proxy::run(args)),
        Command::Init(args) => block_on(init::run(args)),
        Command::Replace(args) => replace::run(args),
        Command::Resize(args) => block_on(resize::run(args)),
        Command::Join(args) => join::run(args),
        Command::Recover(args) => block_on(recover::run(args)),
        Command::Migrate(args) => tokio::runtime::Runtime::new()?.block_on(migrate::run(args)),
        Command::Upgrade(args) => block_on(upgrade::run(args)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Targets(args) => block_on(targets::run(args)),
        Command::Verify(args) => block_on(verify::run(args)),
        Command::New(args) => new::run(args),
        Command::Try(args) => trial::run(args),
        Command::Deploy(args) => block_on(args.run()),
        Command::Modules(args) => block_on(args.run()),
        Command::Rollback(args) => block_on(args.run()),
        Command::Disable(args) => block_on(args.run()),
        Command::Enable(args) => block_on(args.run()),
        Command::Call(args) => block_on(args.run()),
        Command::Get(args) => block_on(args.run()),
        Command::Put(args) => block_on(args.run()),
        Command::Delete(args) => block_on(args.run()),
        Command::Backup(args) => block_on(backup::run(args)),
        Command::Restore(args) => block_on(restore::run(args)),
        Command::Timers(args) => block_on(timers::run(args)),
        Command::Watch(args) => block_on(watch::run(args)),
        Command::Changes(args) => block_on(changes::run(args)),
        Command::Explain(args) => block_on(explain::run(args)),
        Command::Export(args) => block_on(export::run(args)),
        Command::Import(args) => block_on(import::run(args)),
        Command::Bench(args) => block_on(bench::run(args)),
    }
}

fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// A panic is a broken invariant. A node that has lost one thread must not go on answering.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !lockstep_platform::threads::is_expendable() {
            std::process::abort();
        }
    }));
}

/// The usual soft limit of 1,024 is less than one socket for each node of a large cluster.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused, a small cluster still works and a large one names the limit it hit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

//! `lockstep try`: one call of a procedure, with no cluster.
//!
//! It runs in the replicas' own sandbox, twice. The first run may touch anything, as in
//! reconnaissance, and so finds the keys. The second declares exactly those, as a caller would, so
//! its outcome and its fuel are the ones that a cluster with these rows gives. It is [evaluated](evaluate) as
//! on a replica, so the same limits hold.

use std::{
    collections::BTreeMap, ffi::OsString, fs, os::unix::ffi::OsStrExt, path::PathBuf,
    time::UNIX_EPOCH,
};

use anyhow::{Context, bail, ensure};
use lockstep_frontend::data_json;
use lockstep_model::{
    Abort, AbortCode, Blob, Digest, Env, ExecResult, Output, Position, Runtime, Seed, Surroundings,
    Tenant, Workspace,
    catalog::{Catalog, Module},
    evaluate,
    range::KeyRange,
    timer::parcel,
    txn::{Access, AccessKind, Draft, Invalid, Op},
};
use lockstep_procedure::{Sandbox, limits::CALL_FUEL};
use serde_json::{Value, json};

use crate::{
    exit::Exit,
    output::{at_most, legible, say, table},
    pasting::quoted,
    sent::SentCalls,
};

const LINES_PER_LIST: usize = 40;

/// Run a procedure here, with no cluster, and show what it does
#[derive(clap::Args)]
#[command(after_help = "\
A key that is not set does not exist. The keys listed are those that this run touched: other rows
or arguments may lead to others. Exits 3 if the procedure aborts.

Example:
  lockstep try examples/marketplace/marketplace.wasm transfer alice bob 30 \\
      --set '{alice}/coins=100' --set '{bob}/coins=0'")]
pub struct Args {
    /// The module's .wasm file
    module: PathBuf,
    /// One of the functions that it exports
    procedure: String,
    /// Its arguments
    #[arg(value_name = "ARG", allow_negative_numbers = true)]
    args: Vec<OsString>,
    /// A row that exists beforehand. The key ends at the first =
    #[arg(long, value_name = "KEY=VALUE", value_parser = row)]
    set: Vec<(Blob, Blob)>,
    /// The time that it sees, in milliseconds since 1970 [default: this machine's clock]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(..=i64::MAX as u64))]
    now: Option<u64>,
    /// Gives the same random numbers each time. No seed gives those of a cluster [default: a new one]
    #[arg(long, value_name = "NUMBER")]
    seed: Option<u64>,
    /// Print one JSON object, for scripts
    #[arg(long)]
    json: bool,
}

fn row(text: &str) -> Result<(Blob, Blob), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write it as in '{alice}/coins=100'")?;
    Ok((key.into(), value.into()))
}

struct Trial {
    outcome: Result<Blob, Abort>,
    touched: Vec<Access>,
    /// Each written key, and its new value unless it was deleted.
    changes: Vec<(Blob, Option<Blob>)>,
    sent: SentCalls,
    fuel: u64,
    logged: Vec<String>,
}

pub fn run(
    Args { module: file, procedure, args, set, now, seed, json }: Args,
) -> anyhow::Result<Exit> {
    let code = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    lockstep_procedure::validate(&code).with_context(|| file.display().to_string())?;
    let module = Module::standalone(file.file_stem().unwrap_or_default().as_bytes(), &code);
    // `lockstep call` takes MODULE.PROCEDURE, so people will type that here too.
    let procedure = procedure.strip_prefix(&format!("{}.", module.info.name)).unwrap_or(&procedure);
    let args: Vec<Blob> = args.iter().map(|arg| arg.as_bytes().into()).collect();
    let mut rows = BTreeMap::new();
    for (key, value) in set {
        ensure!(rows.insert(key.clone(), value).is_none(), "--set gives `{key}` twice");
    }

    let wall_ms =
        now.unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let seed = Digest::of(&[&seed.unwrap_or_else(lockstep_platform::entropy).to_le_bytes()]);
    let env = Env {
        wall_ms,
        seed: Seed::Known(seed),
        ..Env::at(Position { index: 1, ..Position::default() })
    };

    let trial = Trial::run((&module, &code), &procedure.into(), &args, &rows, env)?;
    if json {
        say(trial.json());
    } else {
        table(trial.lines(&rows));
    }
    Ok(if trial.outcome.is_ok() { Exit::Done } else { Exit::Aborted })
}

impl Trial {
    fn run(
        (module, code): (&Module, &[u8]),
        procedure: &Blob,
        args: &[Blob],
        rows: &BTreeMap<Blob, Blob>,
        env: Env,
    ) -> anyhow::Result<Trial> {
        let (mut sandbox, mut open) = (Sandbox::new(), Workspace::recon());
        for (key, value) in rows {
            open.give_row(key.clone(), value.clone());
        }
        open.surroundings = Surroundings::new(env, None);
        _ = sandbox.call(module, procedure, args, &mut open);
        let touched = open.take_touched();
        let draft = Draft { id: None, accesses: touched.clone(), op: Op::Read };
        let mut declared = Workspace::default();
        let outcome = match draft.seal(0) {
            Err(Invalid(why)) => Err(Abort::new(AbortCode::TooLarge, why)),
            Ok(mut txn) => {
                let (mut catalog, name) = (Catalog::default(), &module.info.name);
                let deploy =
                    Op::Deploy { name: name.clone(), version: 1, code: code.to_vec().into() };
                catalog.change(&deploy, Position::default(), &mut Default::default());
                let (procedure, args) = (procedure.clone(), args.to_vec());
                // So that a key which the first run did not list makes this one stale, and is no abort.
                txn.op = Op::Call { module: name.clone(), procedure, args, discover: true };
                txn.declare_entries_of(Tenant::TIMERS);
                let accesses = &txn.read_write_set.accesses;
                accesses.iter().for_each(|access| declared.declare_from(access, rows));
                sandbox.take_logged();
                match evaluate(&txn, env, false, None, &mut declared, &catalog, &mut sandbox).0 {
                    ExecResult::Decided(_, Ok(Output::Value(result))) => Ok(result),
                    ExecResult::Decided(_, Err(abort)) => Err(abort),
                    _ => bail!("it touches too many rows to follow: try a smaller call"),
                }
            }
        };
        let mut changes = declared.take_changes_to(rows);
        let parcels = Vec::from_iter(changes.extract_if(.., |(key, _)| parcel::is_key(key)));
        let sent = SentCalls::of(parcels.iter().map(|(key, it)| (&key[..], None, it.as_deref())));
        Ok(Trial {
            outcome,
            touched,
            changes,
            sent,
            fuel: sandbox.fuel_used(),
            logged: sandbox.take_logged(),
        })
    }

    fn lines(&self, before: &BTreeMap<Blob, Blob>) -> Vec<String> {
        let mut lines = match &self.outcome {
            Ok(result) if result.is_empty() => vec!["outcome\tcommitted".into()],
            Ok(result) => vec!["outcome\tcommitted".into(), format!("result\t{}", legible(result))],
            Err(Abort { code, message }) => {
                vec![format!("outcome\taborted ({}): {message}", <&str>::from(code))]
            }
        };
        let shown = |value: Option<&Blob>| value.map_or("(absent)".into(), Blob::to_string);
        let change = |(key, after): &(Blob, Option<Blob>)| {
            let (before, after) = (shown(before.get(key)), shown(after.as_ref()));
            format!("{}: {before} -> {after}", legible(key))
        };
        let mut list = |label: &str, items| {
            let items = at_most(LINES_PER_LIST, items).into_iter();
            lines.extend(items.map(|item| format!("{label}\t{item}")));
        };
        list("log", self.logged.iter().map(|line| legible(line.as_bytes())).collect());
        list("declare", self.touched.iter().map(flag).collect());
        list("change", self.changes.iter().map(change).collect());
        list("send", self.sent.lines());
        lines.push(format!("fuel\t{} of {CALL_FUEL}", self.fuel));
        lines
    }

    /// In the words of the HTTP API, so that `declare` can be pasted into a call.
    fn json(&self) -> Value {
        let mut object = match &self.outcome {
            Ok(result) => json!({"status": "committed", "result": data_json(result)}),
            Err(Abort { code, message }) => {
                let reason = json!({"code": <&str>::from(code), "message": message});
                json!({"status": "aborted", "reason": reason})
            }
        };
        object["declare"] = declaration_json(&self.touched);
        let mutation = |(key, value): &(Blob, Option<Blob>)| match value {
            Some(value) => json!({"key": data_json(key), "put": data_json(value)}),
            None => json!({"key": data_json(key), "delete": true}),
        };
        object["mutations"] = self.changes.iter().map(mutation).collect();
        self.sent.add_to(&mut object);
        object["fuel"] = self.fuel.into();
        if !self.logged.is_empty() {
            object["log"] = json!(self.logged);
        }
        object
    }
}

/// The option of `lockstep call` that declares an access.
pub fn flag(access: &Access) -> String {
    let verb = match access.kind {
        AccessKind::Read => "read",
        AccessKind::Write => "write",
        AccessKind::Deposit => "deposit",
        AccessKind::Range(_) => {
            let range = access.range().map(range_json).unwrap_or_default();
            return format!("--range '{}'", range.to_string().replace('\'', r"'\''"));
        }
    };
    let suffix = if access.prefix { "-prefix" } else { "" };
    format!("--{verb}{suffix} {}", quoted(&access.key))
}

/// The same in the words of the HTTP API.
pub fn declaration_json(accesses: &[Access]) -> Value {
    let keys = |kind, prefix| -> Value {
        let alike = |access: &&Access| (access.kind, access.prefix) == (kind, prefix);
        accesses.iter().filter(alike).map(|access| data_json(&access.key)).collect()
    };
    let mut object = json!({
        "reads": keys(AccessKind::Read, false),
        "writes": keys(AccessKind::Write, false),
        "read_prefixes": keys(AccessKind::Read, true),
        "deposits": keys(AccessKind::Deposit, false),
    });
    if accesses.iter().any(Access::is_range) {
        object["ranges"] = accesses.iter().filter_map(Access::range).map(range_json).collect();
    }
    object
}

fn range_json(KeyRange { prefix, after, limit, reverse, write }: KeyRange) -> Value {
    let mut object = json!({"prefix": data_json(prefix), "limit": limit});
    if let Some(after) = after {
        object["after"] = data_json(after);
    }
    for (flag, _) in [("reverse", reverse), ("write", write)].iter().filter(|it| it.1) {
        object[flag] = true.into();
    }
    object
}

//! `lockstep explain`: shows what a past transaction read and wrote, and runs it again.
//!
//! The change log has the rows that it was given, its time and its random seed. So the second run needs no cluster,
//! happens in this process, and must come out the same.

use std::{collections::BTreeMap, ffi::OsString, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use lockstep_client::{
    BackupError, Client,
    api::{FeedWrite, TransactionRecord},
};
use lockstep_frontend::{data_json, write_writes_json};
use lockstep_model::{
    AbortCode, Allowance, Blob, Digest, Env, ExecResult, IdKind, Outcome, Output, Position, Seed,
    StateHash, Workspace,
    catalog::Catalog,
    codec, evaluate, timer,
    txn::{Access, AccessKind, Draft, IdempotencyRecord, Op, Request},
};
use lockstep_portable::{Transaction, transaction::Operation};
use lockstep_procedure::Sandbox;
use prost::Message;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    changes::describe_write,
    connect::Connection,
    exit::Exit,
    output::{at_most, legible, say, table},
    pasting::{id_word, read_id},
    sent::SentCalls,
};

const LINES_PER_LIST: usize = 40;
/// For how long a partition may be unable to answer.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(200);

/// Show what a past transaction read and wrote, and run it again with the module of its time
#[derive(clap::Args)]
#[command(after_help = "\
The cluster must have been recording then: see `lockstep config --recording on`. The second run happens
here, and changes nothing. It exits 9 if that differs from the record. In a secure cluster, the token
needs the role explain or admin.

Examples:
  lockstep explain order-17
  lockstep explain 5120.3 --module build/fixed.wasm")]
pub struct Args {
    /// A request id, or a position as EPOCH.INDEX
    #[arg(value_name = "ID_OR_POSITION")]
    which: OsString,
    /// Take it as an id, even if it looks like a position
    #[arg(long)]
    id: bool,
    /// Run this .wasm file instead: to try a fix, or if the cluster no longer keeps the code
    #[arg(long, value_name = "FILE")]
    module: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

/// What a run came to.
#[derive(PartialEq)]
struct Effect {
    outcome: Outcome,
    writes: Vec<FeedWrite>,
}

struct Recorded {
    position: Position,
    entry: Transaction,
    accesses: Vec<Access>,
    /// As they were before it.
    rows: BTreeMap<Blob, Blob>,
    effect: Effect,
}

pub async fn run(Args { which, id, module, connection }: Args) -> Result<Exit> {
    let other_code = module.map(|file| {
        let code = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        lockstep_procedure::validate(&code).with_context(|| file.display().to_string())?;
        anyhow::Ok(Bytes::from(code))
    });
    let (other_code, client) = (other_code.transpose()?, connection.open().await?);
    crate::previous::defer_for(&client).await?;
    let position =
        which.to_str().filter(|it| !id && it.contains('.')).and_then(|it| it.parse().ok());
    let position = match position {
        Some(position) => position,
        None => (client.look_up(read_id(&which)).await?.and_then(|it| it.position()))
            .context("no transaction has run with that id")?,
    };
    let TransactionRecord { transaction, code } = fetch(&client, position).await?;
    let recorded = Recorded::new(position, Transaction::decode(transaction)?)?;
    let rerun = match recorded.obstacle(other_code.as_ref().unwrap_or(&code)) {
        Some(reason) => Err(reason),
        None => Ok(recorded.rerun(other_code.unwrap_or(code))?),
    };
    let difference = rerun.as_ref().ok().filter(|it| **it != recorded.effect);
    if connection.json {
        let mut object = recorded.json();
        object["rerun"] = match &rerun {
            Ok(effect) => effect.json(json!({"same": difference.is_none()})),
            Err(reason) => json!({"skipped": reason}),
        };
        say(object);
    } else {
        let verdict = match (&rerun, difference) {
            (Err(reason), _) => format!("rerun\tskipped: {reason}"),
            (_, None) => "rerun\tthe same outcome and writes".into(),
            (_, Some(_)) => "rerun\tdiffers, as follows".into(),
        };
        let difference = difference.into_iter().flat_map(Effect::lines);
        table(recorded.lines().into_iter().chain([verdict]).chain(difference));
    }
    Ok(if difference.is_some() { Exit::CheckFailed } else { Exit::Done })
}

async fn fetch(client: &Client, position: Position) -> Result<TransactionRecord> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.transaction_record(position).await {
            Ok(Some(record)) => return Ok(record),
            Ok(None) => bail!(
                "no transaction is recorded at {position}. Repeats, deploys and reads without an id leave none"
            ),
            Err(BackupError::Unavailable(_)) if Instant::now() < deadline => sleep(PAUSE).await,
            Err(BackupError::Gone(why)) => bail!(
                "there is no record of {position}: {why}. `lockstep config --recording on` records from now on"
            ),
            Err(error) => return Err(error.into()),
        }
    }
}

impl Recorded {
    fn new(position: Position, entry: Transaction) -> Result<Recorded> {
        let overwritten = entry.writes.iter().filter_map(|it| Some((&it.key, it.before.as_ref()?)));
        let rows = entry.reads.iter().map(|it| (&it.key, &it.value)).chain(overwritten);
        let rows = rows.map(|(key, value)| (key[..].into(), value[..].into())).collect();
        let accesses = entry.accesses.iter().map(|it| it.to_model()).collect::<Result<_, _>>()?;
        let writes = lockstep_frontend::feed_writes(entry.writes.clone(), entry.deposits.clone());
        let effect = Effect { outcome: codec::decode(&entry.outcome)?, writes };
        Ok(Recorded { position, entry, accesses, rows, effect })
    }

    fn call(&self) -> Option<&lockstep_portable::Call> {
        if let Some(Operation::Call(call)) = &self.entry.operation { Some(call) } else { None }
    }

    /// Why it cannot be run again.
    fn obstacle(&self, code: &[u8]) -> Option<&'static str> {
        let abort = self.effect.outcome.as_ref().err().map(|it| it.code);
        Some(match self.call() {
            _ if self.entry.operation.is_none() => "it only listed the modules",
            _ if matches!(self.entry.operation, Some(Operation::ImportReceipt(_))) => {
                "it only imported the receipt of a request that ran in another cluster"
            }
            _ if self.entry.omits_reads => {
                "it read over 64 KiB, of which only the start is recorded"
            }
            _ if abort == Some(AbortCode::TooLarge) => "it may not have been given all its rows",
            _ if abort == Some(AbortCode::ProcedureDisabled) => "the procedure was disabled",
            Some(call) if call.digest.is_empty() => "there was no such module",
            Some(_) if code.is_empty() => {
                "the cluster no longer keeps that code: give it with --module"
            }
            _ => return None,
        })
    }

    fn rerun(&self, code: Bytes) -> Result<Effect> {
        let mut txn = Draft { id: None, accesses: Vec::new(), op: Op::ListModules }.seal(0)?;
        (txn.op, txn.read_write_set.allowance) = (self.entry.op()?, Allowance::FULL);
        txn.read_write_set.accesses = self.accesses.clone();
        // The key of its parcel follows from its id.
        let (IdempotencyRecord { slot, id, fingerprint, .. }, _) =
            self.entry.record(self.position)?;
        txn.read_write_set.request =
            Some(Request { slot, id, fingerprint, kind: IdKind::Anonymous });
        let abort = self.effect.outcome.as_ref().err().map(|it| it.message.as_bytes());
        let written = self.effect.writes.iter().map(|it| &it.key[..]);
        let mut texts =
            abort.into_iter().chain(written).chain(self.accesses.iter().map(|it| &it.key[..]));
        txn.read_write_set.tenant = texts.find_map(timer::tenant_named_in).unwrap_or_default();
        let (mut catalog, mut workspace) = (Catalog::default(), Workspace::default());
        if let Op::Call { module, discover, .. } = &mut txn.op {
            // The keys that it discovered are among the accesses.
            *discover = false;
            let deploy = Op::Deploy { name: module.clone(), version: 1, code };
            catalog.change(&deploy, Position::default(), &mut StateHash::default());
        }
        self.accesses.iter().for_each(|access| workspace.declare_from(access, &self.rows));
        let seed = self.entry.seed.as_deref().map(TryInto::try_into).transpose()?;
        let seed = Seed::Known(Digest(seed.unwrap_or_default()));
        let env = Env { wall_ms: self.entry.wall_ms, seed, ..Env::at(self.position) };
        let (result, _) =
            evaluate(&txn, env, false, None, &mut workspace, &catalog, &mut Sandbox::new());
        let ExecResult::Decided(_, outcome) = result else {
            bail!("the second run ended as {result:?}")
        };

        let bytes = |blob: &Blob| Bytes::copy_from_slice(blob);
        let writes =
            Vec::from_iter(workspace.changes().map(|(key, after)| lockstep_portable::Write {
                key: bytes(key),
                before: self.rows.get(key).map(bytes),
                after: after.map(bytes),
            }));
        let deposits = (workspace.deposits()).map(|(key, amount)| lockstep_portable::Deposit {
            key: bytes(key),
            amount: amount.to_string(),
        });
        Ok(Effect { outcome, writes: lockstep_frontend::feed_writes(writes, deposits.collect()) })
    }

    /// Each row that it was given, and each declared key that did not exist.
    fn reads(&self) -> BTreeMap<&Blob, Option<&Blob>> {
        let is_known =
            |it: &&Access| !it.prefix && it.kind != AccessKind::Deposit && !self.entry.omits_reads;
        let declared = self.accesses.iter().filter(is_known).map(|it| (&it.key, None));
        declared.chain(self.rows.iter().map(|(key, value)| (key, Some(value)))).collect()
    }

    fn procedure(call: &lockstep_portable::Call) -> String {
        let name = timer::handled_procedure(&call.procedure).unwrap_or(&call.procedure);
        format!("{}.{}", legible(&call.module), legible(name))
    }

    fn lines(&self) -> Vec<String> {
        let time =
            chrono::DateTime::from_timestamp_millis(self.entry.wall_ms as i64).unwrap_or_default();
        let mut lines = vec![format!("position\t{}", self.position), format!("time\t{time:?}")];
        lines.extend(self.entry.id.iter().map(|id| format!("id\t{}", id_word(id))));
        if let Some(call) = self.call() {
            let args = String::from_iter(call.args.iter().map(|arg| format!(" {}", legible(arg))));
            lines.push(format!("call\t{}{args}", Self::procedure(call)));
            lines.push(format!("module\tversion {}", call.version));
        }
        let read = |(key, value): (&Blob, Option<&Blob>)| {
            format!("read\t{}: {}", legible(key), value.map_or("(absent)".into(), |it| legible(it)))
        };
        lines.extend(at_most(LINES_PER_LIST, self.reads().into_iter().map(read).collect()));
        lines.extend(self.effect.lines());
        lines
    }

    fn json(&self) -> Value {
        let reads = self.reads().into_iter();
        let reads = reads.map(
            |(key, value)| json!({"key": data_json(key), "value": value.map(|it| data_json(it))}),
        );
        let mut object = json!({
            "position": {"epoch": self.position.epoch, "index": self.position.index},
            "time_ms": self.entry.wall_ms,
            "id": self.entry.id.as_deref().map(data_json),
            "reads": Value::from_iter(reads),
        });
        if let Some(call) = self.call() {
            object["procedure"] = Self::procedure(call).into();
            object["module_version"] = call.version.into();
            object["args"] = call.args.iter().map(|it| data_json(it)).collect();
        }
        self.effect.json(object)
    }
}

impl Effect {
    fn sent(&self) -> SentCalls {
        let writes = self.writes.iter();
        SentCalls::of(writes.map(|it| (&it.key[..], it.before.as_deref(), it.after.as_deref())))
    }

    fn lines(&self) -> Vec<String> {
        let writes = self.writes.iter().map(|it| format!("wrote\t{}", describe_write(it)));
        let mut lines = at_most(LINES_PER_LIST, writes.collect());
        lines.extend(self.sent().lines().iter().map(|it| format!("sent\t{it}")));
        lines.push(match &self.outcome {
            Ok(Output::Value(result)) if !result.is_empty() => {
                format!("outcome\tcommitted: {}", legible(result))
            }
            Ok(_) => "outcome\tcommitted".into(),
            Err(abort) => {
                format!("outcome\taborted ({}): {}", <&str>::from(abort.code), abort.message)
            }
        });
        lines
    }

    /// Adds itself to an object.
    fn json(&self, mut object: Value) -> Value {
        let mut writes = Vec::new();
        write_writes_json(&mut writes, &self.writes);
        object["writes"] = serde_json::from_slice(&writes).expect("it was written as JSON");
        self.sent().add_to(&mut object);
        object["status"] = if self.outcome.is_ok() { "committed" } else { "aborted" }.into();
        match &self.outcome {
            Ok(Output::Value(result)) => object["result"] = data_json(result),
            Ok(_) => {}
            Err(abort) => {
                object["reason"] =
                    json!({"code": <&str>::from(abort.code), "message": abort.message})
            }
        }
        object
    }
}

//! Changes to modules: deploys, roll-backs, and disabling or enabling a procedure. Each is checked
//! before it is ordered, so that bad code or a misspelt name never reaches the log.
//!
//! The log knows only changes that name the version they create. "Whichever is next" is built here
//! from those: list, create the next version, and start again if another change came first. Every
//! step is an operation on the catalog, so none needs a particular partition or waits for a lock.
//!
//! "Whichever is next" must be settled while its caller still waits. A copy that lay unread beyond
//! its timeout would otherwise undo whatever the caller did after giving up on it. One that was held on
//! its way is known by its `sent_after_ms`.
//!
//! Invariant: no change enters the log before the version that precedes it exists. Only then do all
//! its copies fare alike. One that came too early would abort, and a later copy of it could commit.

use std::time::{Duration, Instant};

use bytes::Bytes;
use lockstep_api as api;
use lockstep_model::{
    AbortCode, Blob, Digest, Output,
    catalog::{ModuleInfo, Revision},
    limits,
    txn::{Draft, Op},
};
use lockstep_sequencer::{Answer, Refusal, Submission, Wait};

use crate::{Client, Frontend, codec::convert};

/// The answer that ends a change before it is ordered.
type Stop = Box<api::Answer>;

/// `request` is a change to a module that has passed [`convert::transaction`].
/// It has reached this machine no earlier than `unread_since`.
pub async fn deploy(
    frontend: &Frontend,
    request: api::Request,
    unread_since: Instant,
    client: &Client,
) -> api::Answer {
    let (timeout, sent_after_ms) = (convert::Head::of(&request).timeout(), request.sent_after_ms);
    let deadline = Instant::now() + timeout;
    let mut op = convert::transaction(&request).expect("it passed before").op;
    if !request.id.is_empty() && *target(&mut op).1 == 0 {
        let message = "an `id` does not make the repeat of a change to a module harmless: \
                       name the `version` to create, which does";
        return convert::refused("invalid", message.into(), false);
    }
    let wait = if request.saved_only { Wait::Saved } else { Wait::Outcome };
    drop(request);
    let change = Change { frontend, client, deadline, timeout, sent_after_ms };
    match change.make(op, wait, unread_since).await {
        Ok(answer) => convert::answer(answer),
        Err(stop) => *stop,
    }
}

struct Change<'a> {
    frontend: &'a Frontend,
    client: &'a Client,
    deadline: Instant,
    timeout: Duration,
    sent_after_ms: Option<u64>,
}

impl Change<'_> {
    async fn make(&self, mut op: Op, wait: Wait, unread_since: Instant) -> Result<Answer, Stop> {
        let (name, named_version) = target(&mut op);
        let (name, named_version) = (name.clone(), *named_version);
        if let Op::Deploy { code, .. } = &op {
            procedures_of(code.clone()).await?;
        }
        let mut modules = self.list((named_version == 0).then_some(unread_since)).await?;
        loop {
            if named_version == 0
                && self.frontend.log_clock.has_timed_out(self.sent_after_ms, self.timeout)
            {
                return Err(convert::answer(Answer::Refused(Refusal::TooOld)).into());
            }
            let current = modules.iter().find(|module| module.name == name);
            if current.is_none() && !matches!(op, Op::Deploy { .. }) {
                return Err(refusal("not_deployed", format!("no module `{name}` is deployed")));
            }
            let next = current.map_or(1, |current| current.version + 1);
            let unchanged = current.filter(|current| named_version == 0 && is_done(&op, current));
            let version = match named_version {
                0 => unchanged.map_or(next, |current| current.version),
                version if version > next => {
                    let message =
                        format!("the next version of `{name}` is {next}: cannot create {version}");
                    return Err(refusal("version_ahead", message));
                }
                version => version,
            };

            if version == next {
                check_room(&op, current, &modules)?;
            }
            // A repeat of an older change was checked against the code of its own time.
            if let Some(current) = current.filter(|current| version >= current.version) {
                self.check_procedure(&op, current, named_version).await?;
            }
            if let Some(same) = unchanged {
                return Ok(Answer::Decided(same.deployed, Ok(Output::Modules(vec![same.clone()]))));
            }

            *target(&mut op).1 = version;
            // However late it comes, the repeat of a committed change gets its answer.
            let lifetime = self.frontend.cluster.settings().copy_lifetime;
            if named_version == next
                && self.frontend.log_clock.has_timed_out(self.sent_after_ms, lifetime)
            {
                return Ok(Answer::Refused(Refusal::TooOld));
            }
            if named_version > 0 {
                return Ok(self.run(op, wait).await);
            }
            // What a roll-back restores depends on the current version. After losing a race it
            // would undo a change that its caller has not seen, so the caller gets the conflict.
            let may_retry = !matches!(op, Op::Revise { revision: Revision::RollBack { .. }, .. });
            match self.run(op.clone(), Wait::Outcome).await {
                Answer::Decided(_, Err(abort))
                    if may_retry && abort.code == AbortCode::VersionConflict =>
                {
                    modules = self.list(None).await?
                }
                answer => return Ok(answer),
            }
        }
    }

    /// Refuses to disable or enable a procedure that the module lacks. A procedure that is disabled
    /// passes, because a deploy may have removed it since, and it must be possible to enable it.
    /// So does the repeat of that change.
    async fn check_procedure(
        &self,
        op: &Op,
        current: &ModuleInfo,
        named_version: u32,
    ) -> Result<(), Stop> {
        let Op::Revise {
            name,
            revision: Revision::Disable(procedure) | Revision::Enable(procedure),
            ..
        } = op
        else {
            return Ok(());
        };
        if current.disabled.contains(procedure) {
            return Ok(());
        }
        let read = Op::ReadModule { name: name.clone(), newer_than: 0 };
        let Output::Module(Some(module)) = self.read(read, None).await? else {
            return Err(unavailable());
        };
        let known = procedures_of(module.code).await?;
        if known.iter().any(|known| *known.as_bytes() == procedure[..]) {
            return Ok(());
        }
        if named_version == current.version && self.was_disabled_before(current, procedure).await? {
            return Ok(());
        }
        let known = known.join(", ");
        let message = format!("`{name}` has no procedure `{procedure}`: it has {known:.400}");
        Err(refusal("not_deployed", message))
    }

    /// A change that names an existing version creates nothing, and commits if that version is as it asks.
    async fn was_disabled_before(
        &self,
        module: &ModuleInfo,
        procedure: &Blob,
    ) -> Result<bool, Stop> {
        let (name, revision) = (module.name.clone(), Revision::Disable(procedure.clone()));
        let question = Op::Revise { name, version: module.version - 1, revision };
        match self.run(question, Wait::Outcome).await {
            Answer::Decided(_, outcome) => Ok(outcome.is_ok()),
            refused @ Answer::Refused(_) => Err(convert::answer(refused).into()),
            _ => Err(unavailable()),
        }
    }

    /// Gives the modules as they were at some time before the deadline.
    async fn list(&self, unread_since: Option<Instant>) -> Result<Vec<ModuleInfo>, Stop> {
        match self.read(Op::ListModules, unread_since).await? {
            Output::Modules(modules) if Instant::now() < self.deadline => Ok(modules),
            _ => Err(unavailable()),
        }
    }

    async fn read(&self, op: Op, unread_since: Option<Instant>) -> Result<Output, Stop> {
        if Instant::now() >= self.deadline {
            return Err(unavailable());
        }
        match self.frontend.submit_one(self.submission(op, Wait::Outcome), unread_since).await {
            Answer::Decided(_, Ok(output)) => Ok(output),
            refused @ Answer::Refused(_) => Err(convert::answer(refused).into()),
            _ => Err(unavailable()),
        }
    }

    async fn run(&self, op: Op, wait: Wait) -> Answer {
        self.frontend.submit_one(self.submission(op, wait), None).await
    }

    fn submission(&self, op: Op, wait: Wait) -> Submission {
        let txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).expect("it passed before");
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        self.frontend.submission(&txn, wait, timeout, self.client.caller())
    }
}

/// The module that a change concerns, and the version that it creates.
fn target(op: &mut Op) -> (&Blob, &mut u32) {
    match op {
        Op::Deploy { name, version, .. } | Op::Revise { name, version, .. } => (name, version),
        _ => unreachable!("routed as a change to a module"),
    }
}

/// Whether the current version is already as the change would leave it.
fn is_done(op: &Op, current: &ModuleInfo) -> bool {
    match op {
        Op::Deploy { code, .. } => current.digest == Digest::of(&[code]),
        Op::Revise { revision: Revision::Disable(name), .. } => current.disabled.contains(name),
        Op::Revise { revision: Revision::Enable(name), .. } => !current.disabled.contains(name),
        _ => false,
    }
}

/// Refuses a change that would grow the catalog past its limits.
///
/// A module counts as the largest code that is kept for it. Counting only its current code would
/// put no bound on the code kept for roll-backs. This way a roll-back always fits, and so does a
/// deploy that is no larger than the code before it.
fn check_room(op: &Op, current: Option<&ModuleInfo>, modules: &[ModuleInfo]) -> Result<(), Stop> {
    let largest = |module: &ModuleInfo| {
        module.kept_code().map(|code| code.size_bytes as usize).max().unwrap_or(0)
    };
    let problem = match op {
        Op::Deploy { .. } if current.is_none() && modules.len() >= limits::MODULES => {
            format!("a cluster can have at most {} modules: reuse a name", limits::MODULES)
        }
        Op::Deploy { code, .. } => {
            let growth = code.len().saturating_sub(current.map_or(0, largest));
            let total = modules.iter().map(largest).sum::<usize>() + growth;
            if growth == 0 || total <= limits::CATALOG_BYTES {
                return Ok(());
            }
            format!(
                "all modules together can have at most {} bytes of code, and this deploy would \
                 make that {total}: deploy smaller code, or reuse the name of a large module",
                limits::CATALOG_BYTES
            )
        }
        Op::Revise { revision: Revision::Disable(_), .. }
            if current.is_some_and(|it| it.disabled.len() >= limits::DISABLED_PROCEDURES) =>
        {
            format!(
                "a module can have at most {} disabled procedures: deploy code without them, and \
                 then enable them",
                limits::DISABLED_PROCEDURES
            )
        }
        _ => return Ok(()),
    };
    Err(refusal("catalog_full", problem))
}

async fn procedures_of(code: Bytes) -> Result<Vec<String>, Stop> {
    let check = move || lockstep_procedure::validate(&code).map_err(|error| error.to_string());
    let exec_result = tokio::task::spawn_blocking(check).await;
    let exec_result = exec_result.unwrap_or_else(|failure| Err(failure.to_string()));
    exec_result.map_err(|problem| refusal("invalid_module", problem))
}

fn refusal(code: &str, message: String) -> Stop {
    convert::refused(code, message, false).into()
}

fn unavailable() -> Stop {
    let message = "the module's current version could not be read in time: try again";
    convert::refused("catalog_unavailable", message.into(), true).into()
}

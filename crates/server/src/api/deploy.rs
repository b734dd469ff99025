//! Deploys. A module is checked before it is ordered, so that a bad one never reaches the log.
//!
//! The log knows only deploys of a named version. "Whichever is next" is built here from those: list,
//! deploy the next, and start again if another deploy came first.
//!
//! Invariant: no deploy enters the log before the version that precedes it exists. Only then do all
//! its copies fare alike. One that came too early would abort, and a later copy of it could commit.

use std::time::Instant;

use lockstep_api::{self as api, request::Operation};
use lockstep_model::{
    AbortCode, Blob, Digest, Output,
    txn::{Draft, Op},
};
use lockstep_sequencer::{Answer, Wait};

use super::{Client, Frontend, convert};

/// `request` is a deploy that has passed [`convert::transaction`].
pub async fn deploy(frontend: &Frontend, request: api::Request, client: &Client) -> api::Answer {
    let deadline = Instant::now() + convert::timeout(&request);
    let Some(Operation::Deploy(api::Deploy { name, code, version })) = request.operation else {
        unreachable!("routed as a deploy")
    };
    let checked = code.clone();
    let check = move || lockstep_procedure::validate(&checked).map_err(|error| error.to_string());
    let verdict = tokio::task::spawn_blocking(check).await;
    if let Err(problem) = verdict.unwrap_or_else(|failure| Err(failure.to_string())) {
        return convert::refused("invalid_module", problem, false);
    }

    let name = Blob::from(name);
    let deploy = |version| Op::Deploy { name: name.clone(), version, code: code.clone() };
    let run = |op, wait| {
        let txn = Draft { id: None, accesses: Vec::new(), op }.seal(0).expect("it passed before");
        let timeout = deadline.saturating_duration_since(Instant::now());
        frontend
            .submit_one(frontend.submission(&txn, wait, timeout, client.caller()), Instant::now())
    };
    let digest = Digest::of(&[&code]);
    while Instant::now() < deadline {
        let current = match run(Op::ListModules, Wait::Outcome).await {
            Answer::Decided(_, Ok(Output::Modules(modules))) => {
                modules.into_iter().find(|module| module.name == name)
            }
            refused @ Answer::Refused(_) => return convert::answer(refused),
            _ => break,
        };
        let next = current.as_ref().map_or(1, |current| current.version + 1);
        if version > next {
            let message =
                format!("the next version of `{name}` is {next}: cannot deploy {version}");
            return convert::refused("version_ahead", message, false);
        }
        if version > 0 {
            let wait = if request.saved_only { Wait::Saved } else { Wait::Outcome };
            return convert::answer(run(deploy(version), wait).await);
        }
        if let Some(same) = current.filter(|current| current.digest == digest) {
            return convert::answer(Answer::Decided(
                same.deployed,
                Ok(Output::Modules(vec![same])),
            ));
        }
        match run(deploy(next), Wait::Outcome).await {
            Answer::Decided(_, Err(abort)) if abort.code == AbortCode::VersionConflict => {}
            answer => return convert::answer(answer),
        }
    }
    let message = "the module's current version could not be read in time: try again";
    convert::refused("catalog_unavailable", message.into(), true)
}

//! What a proxy needs beside transactions: to speak for callers that have history marks of their own, and to pass on
//! the calls for which the client has no policy.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use futures::future::{poll_fn, select_ok};
use lockstep_api::{self as api, ATTEMPT_HEADER, HISTORY_HEADER};
use lockstep_model::history::Mark;
use tokio::time::timeout;
use tonic::{
    Code, Status,
    body::Body,
    codegen::{Service, http},
};

use crate::{
    Client, Credentials,
    credentials::Signed,
    link::first_attempt,
    mark::branch_of,
    nodes::{Stub, explain, within},
    succession::SUCCEEDED,
    witnesses::TIME_ONLY,
};

/// How long the sequencer that took the last call has to itself, before all are asked.
const HEAD_START: Duration = Duration::from_millis(50);
/// Longer than a sequencer takes to check a mark.
const TIMEOUT: Duration = Duration::from_secs(3);

/// What [`Client::pass_on`] adds to a call.
#[derive(Clone, Copy)]
pub struct Guards {
    /// The call presents this client's history mark, and the client depends on what its response shows.
    pub follows_history: bool,
    /// It gets an attempt, so that a balancer cannot make it twice.
    pub needs_attempt: bool,
}

impl Client {
    pub fn credentials(&self) -> &Credentials {
        &self.nodes.credentials
    }

    /// As every call names the cluster.
    pub fn identity(&self) -> String {
        self.nodes.identity()
    }

    /// The greatest history mark that this client has heard.
    pub fn history_mark(&self) -> String {
        self.nodes.mark.get()
    }

    /// The newest description, with the present addresses, time and mark.
    pub fn describe(&self) -> api::Cluster {
        api::Cluster {
            nodes: self.nodes.located(),
            log_time_ms: self.log_time_ms().unwrap_or(0),
            history: self.history_mark(),
            ..(*self.latest_cluster()).clone()
        }
    }

    /// Succeeds if the cluster has the history that another client has seen. This one then depends on it too.
    pub async fn check_mark(&self, mark: &str) -> tonic::Result<()> {
        let own = self.history_mark();
        if branch_of(mark) == branch_of(&own) && *mark <= *own {
            return Ok(());
        }
        let mut call = tonic::Request::new(TIME_ONLY);
        let header = mark.parse().map_err(|_| Status::invalid_argument("the mark is no text"))?;
        call.metadata_mut().insert(HISTORY_HEADER, header);
        within(TIMEOUT, Stub::new(self.serving_sequencer().await?.0).get_status(call)).await?;
        // A mark that is earlier than this client's own adds nothing to it, whatever its branch.
        if *mark <= *own { Ok(()) } else { self.nodes.mark.hear(mark.into(), &own) }
    }

    /// Whether the cluster answers to an identity that another client has been given, perhaps before a replacement or a
    /// restore. Only nodes can tell.
    pub async fn answers_to(&self, identity: &str) -> bool {
        let ask = async |name: String| {
            let mut stub = Stub::new(self.nodes.channel_naming(identity, &name).ok_or(())?);
            within(TIMEOUT, stub.describe(api::DescribeRequest {})).await.map_err(drop)
        };
        let asks =
            Vec::from_iter(self.nodes.sequencer_names().into_iter().map(|it| Box::pin(ask(it))));
        !asks.is_empty() && select_ok(asks).await.is_ok()
    }

    /// Whether a sequencer takes this client's requests, or has done so a moment ago.
    pub fn is_served(&self) -> bool {
        !self.nodes.is_lost()
    }

    /// Sends any call once, with this client's token: to the node of that name, or if it is empty, to a sequencer that
    /// serves. `FAILED_PRECONDITION` means that the cluster has lost this client's history, and `UNAVAILABLE` that the call
    /// may have had its effect.
    pub async fn pass_on(
        &self,
        name: &str,
        mut call: http::Request<Body>,
        guards: Guards,
    ) -> tonic::Result<http::Response<Body>> {
        let began = Instant::now();
        let unsent = |status: Status| match status.code() {
            Code::Unavailable => Status::deadline_exceeded(status.message()),
            _ => status,
        };
        let (mut channel, attempt) = match name {
            "" => self.serving_sequencer().await.map_err(unsent)?,
            _ => (self.channel_of(name).map_err(unsent)?, None),
        };
        if began.elapsed() > 3 * TIMEOUT {
            return Err(Status::deadline_exceeded("this process was paused"));
        }
        if let Some(attempt) = attempt.filter(|_| guards.needs_attempt) {
            let attempt = format!("{attempt:032x}").try_into().expect("it is plain text");
            call.headers_mut().insert(ATTEMPT_HEADER, attempt);
        }
        let checked = self.history_mark();
        if guards.follows_history
            && let Ok(mark) = checked.parse()
        {
            call.headers_mut().insert(HISTORY_HEADER, mark);
        }
        let failed = |error| Status::unavailable(explain(&Status::from_error(error)));
        poll_fn(|context| Service::<http::Request<Body>>::poll_ready(&mut channel, context))
            .await
            .map_err(failed)?;
        let response = channel.call(call).await.map_err(failed)?;
        let heard = response.headers().get(HISTORY_HEADER).and_then(|it| it.to_str().ok());
        if let Some(heard) = heard.filter(|_| guards.follows_history) {
            if !name.is_empty() && !self.nodes.mark.is_on_branch_of(heard) {
                self.check_new_branch(name, &channel, heard).await?;
            }
            self.nodes.mark.hear(heard.into(), &checked)?;
            // The response goes on unread, and its mark is no earlier than anything in it.
            let seen = heard.parse().map(|it: Mark| api::Position { epoch: it.epoch.0, index: 0 });
            self.nodes.mark.see(seen.into_iter());
        }
        Ok(response.map(Body::new))
    }

    /// A node that the caller has chosen may be a copy's, which accepts any mark from before the copy was made.
    async fn check_new_branch(
        &self,
        name: &str,
        channel: &Signed,
        mark: &str,
    ) -> tonic::Result<()> {
        let Ok(mark) = mark.parse::<Mark>() else { return Ok(()) };
        let is_own = match self.nodes.sequencer_names().iter().any(|it| it == name) {
            true => self.nodes.check_sequencer(name, channel).await.is_ok(),
            false => self.is_own_branch(mark.lot()).await,
        };
        is_own
            .then_some(())
            .ok_or_else(|| Status::unavailable("it may be of a copy of the cluster"))
    }

    fn channel_of(&self, name: &str) -> tonic::Result<Signed> {
        let unknown = || Status::unavailable(format!("the cluster has no node {name:?}"));
        self.nodes.channel_of(name).ok_or_else(unknown)
    }

    /// With an attempt that it will take.
    async fn serving_sequencer(&self) -> tonic::Result<(Signed, Option<u128>)> {
        let nodes = &self.nodes;
        if nodes.succession.lock().unwrap().has_happened() {
            return Err(Status::failed_precondition(SUCCEEDED));
        }
        let ask = async |name: String| {
            let channel = self.channel_of(&name)?;
            match nodes.status_if_history_holds(&mut Stub::new(channel.clone()), TIMEOUT).await {
                Ok(status) if status.serving => Ok((name, Ok((channel, first_attempt(&status))))),
                Ok(_) => Err(Status::unavailable("no sequencer serves")),
                Err(lost) if lost.code() == Code::FailedPrecondition => {
                    // A copy of the cluster lacks the history too.
                    nodes.check_sequencer(&name, &channel).await?;
                    Ok((name, Err(lost)))
                }
                Err(other) => Err(other),
            }
        };
        let last = nodes.last_relayed_to.lock().unwrap().clone();
        let (name, channel) = match timeout(HEAD_START, pin!(ask(last))).await {
            Ok(Ok(found)) => found,
            _ => {
                let mut names = nodes.sequencer_names();
                fastrand::shuffle(&mut names);
                let found = select_ok(names.into_iter().map(|it| Box::pin(ask(it)))).await;
                found.map_err(|status| Status::new(status.code(), explain(&status)))?.0
            }
        };
        *nodes.last_relayed_to.lock().unwrap() = name;
        channel
    }
}

//! Changing modules while the sequencers have no room for this token's pipelines.
//!
//! An administrator has room outside the tokens' pool, but only for single calls that ask for it.

use std::time::{Duration, Instant};

use futures::future::{join, select_ok};
use lockstep_api::{self as api, node::Group};
use prost::Message;
use tokio::time::timeout;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{
    Answer, Client, Request,
    answer::reason,
    link::{first_attempt, once},
    nodes::{Stub, explain, within},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(10);
/// A sequencer answers at the deadline, and what it says then is better than a guess.
const GRACE: Duration = Duration::from_millis(100);

impl Client {
    /// Like [`Client::execute`], for listing modules, a deploy, a roll-back or a switch of a procedure. If that
    /// finds no room, the request is sent once more, to draw on the administrators' own.
    pub async fn execute_urgently(&self, request: Request) -> Answer {
        let answer = self.execute(request.clone()).await;
        self.resend_if_no_room(request, answer).await
    }

    /// Like [`Client::execute_urgently`], for a proxy. It takes a change that names no version, and sends one copy of that.
    /// While no sequencer serves, it answers within the request's timeout.
    pub async fn change_module(&self, request: Request) -> Answer {
        if request.is_unrepeatable() {
            let unsent = || {
                reason(
                    "unreachable",
                    "no sequencer that serves and has room could be reached",
                    true,
                )
            };
            return self.send_alone(request).await.unwrap_or_else(|| Answer::Refused(unsent()));
        }
        let patience = request.timeout.unwrap_or(TIMEOUT);
        match join(self.execute(request.clone()), self.find_serving(patience)).await {
            (answer, Some(_)) => self.resend_if_no_room(request, answer).await,
            (answer, None) => answer,
        }
    }

    async fn resend_if_no_room(&self, request: Request, answer: Answer) -> Answer {
        match &answer {
            Answer::Refused(why) if matches!(&*why.code, "overloaded" | "unreachable") => {
                self.send_alone(request).await.unwrap_or(answer)
            }
            _ => answer,
        }
    }

    /// With an attempt that it will take.
    async fn find_serving(&self, patience: Duration) -> Option<(Stub, Option<u128>)> {
        let stubs = self.nodes.stubs().into_iter();
        let sequencers = stubs.filter(|(node, _)| matches!(node.group, Some(Group::Lane(_))));
        let ask = async |(_, mut stub)| match self
            .nodes
            .status_if_trusted(&mut stub, STATUS_TIMEOUT)
            .await?
        {
            status if status.serving => Ok((stub, first_attempt(&status))),
            _ => Err(Status::unavailable("it does not serve")),
        };
        let asks = select_ok(sequencers.map(|it| Box::pin(ask(it))));
        Some(timeout(patience, asks).await.ok()?.ok()?.0)
    }

    /// `None` if this too has had no effect, for want of a sequencer or of room.
    async fn send_alone(&self, request: Request) -> Option<Answer> {
        let (began, patience) = (Instant::now(), request.timeout.unwrap_or(TIMEOUT));
        let (mut stub, attempt) = self.find_serving(patience).await?;
        // Nothing is left if this process has been paused, and its caller has given up.
        let left = patience.checked_sub(began.elapsed())?;

        let mut frame = Vec::new();
        self.identify(request).append_to(&mut frame, 0, left.as_millis().max(1) as u32, attempt);
        let mut call = once(attempt, api::Requests::decode(&frame[..]).ok()?.requests.pop()?);
        call.metadata_mut().insert(api::URGENT_HEADER, MetadataValue::from_static("1"));
        let checked = self.nodes.mark.present(&mut call);
        let hear =
            |it: api::Answer| self.nodes.mark.hear(it.history.clone(), &checked).map(|()| it);
        match within(left + GRACE, stub.execute(call)).await.and_then(hear) {
            Ok(answer) => {
                self.nodes.mark.see(answer.position.into_iter());
                Some(answer.into())
            }
            // Only a refusal at the door comes with this advice.
            Err(status)
                if status.code() == Code::ResourceExhausted
                    && status.metadata().contains_key("grpc-retry-pushback-ms") =>
            {
                None
            }
            Err(status) => Some(Answer::Unknown(reason("disconnected", explain(&status), true))),
        }
    }
}

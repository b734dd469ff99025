//! Changing modules while the sequencers have no room for this token's pipelines.
//!
//! An administrator has room outside the tokens' pool, but only for single calls that ask for it.

use std::time::{Duration, Instant};

use futures::future::select_ok;
use lockstep_api::{self as api, node::Group};
use prost::Message;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{
    Answer, Client, Request,
    answer::reason,
    link::{first_attempt, once},
    nodes::{explain, within},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Like [`Client::execute`], for listing modules, a deploy, a roll-back or a switch of a procedure. If that
    /// finds no room, the request is sent once more, to draw on the administrators' own.
    pub async fn execute_urgently(&self, request: Request) -> Answer {
        let answer = self.execute(request.clone()).await;
        match &answer {
            Answer::Refused(why) if matches!(&*why.code, "overloaded" | "unreachable") => {
                self.send_alone(request).await.unwrap_or(answer)
            }
            _ => answer,
        }
    }

    /// `None` if this too has had no effect, for want of a sequencer or of room.
    pub(crate) async fn send_alone(&self, request: Request) -> Option<Answer> {
        let (began, timeout) = (Instant::now(), request.timeout.unwrap_or(TIMEOUT));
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
        let ((mut stub, attempt), _) =
            select_ok(sequencers.map(|it| Box::pin(ask(it)))).await.ok()?;
        // This process has been paused, and its caller has given up.
        (began.elapsed() < timeout + STATUS_TIMEOUT).then_some(())?;

        let mut frame = Vec::new();
        self.identify(request).append_to(&mut frame, 0, timeout.as_millis() as u32, attempt);
        let mut call = once(attempt, api::Requests::decode(&frame[..]).ok()?.requests.pop()?);
        call.metadata_mut().insert(api::URGENT_HEADER, MetadataValue::from_static("1"));
        let checked = self.nodes.mark.present(&mut call);
        let hear =
            |it: api::Answer| self.nodes.mark.hear(it.history.clone(), &checked).map(|()| it);
        match within(timeout + STATUS_TIMEOUT, stub.execute(call)).await.and_then(hear) {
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

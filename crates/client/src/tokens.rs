//! Managing a secure cluster's tokens, which only an admin may.
//!
//! A change is sent once, to a sequencer that has just answered. It has no request id, because a
//! repeat could not give a new token's secret again.

use std::time::Duration;

use lockstep_api::{self as api, tokens_client::TokensClient};
use tonic::{Code, Status};

use crate::{
    Answer, Client, Error,
    answer::reason,
    credentials::Signed,
    link::{first_attempt, once},
    nodes::{explain, within},
};

const LIST_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the sequencer tries for.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

/// A sequencer that has just answered, and what it said.
struct Desk {
    stub: TokensClient<Signed>,
    list: api::TokenList,
    status: api::NodeStatus,
}

impl Desk {
    /// A change that is made neither late nor twice, whatever holds or repeats it on its way.
    fn change(&self, token: api::Token) -> tonic::Request<api::Token> {
        let sent_after_ms = Some(self.status.log_time_ms);
        once(first_attempt(&self.status), api::Token { sent_after_ms, ..token })
    }
}

impl Client {
    pub async fn create_token(&self, token: api::Token) -> Result<api::NewToken, Error> {
        let mut desk = self.token_desk().await?;
        let mut call = desk.change(token);
        let checked = self.nodes.mark.present(&mut call);
        let made = within(CHANGE_TIMEOUT, desk.stub.create(call)).await.map_err(failure)?;
        self.nodes.mark.hear(made.history.clone(), &checked).map_err(failure)?;
        Ok(made)
    }

    /// Gives the tokens that are left.
    pub async fn revoke_token(&self, name: &str) -> Result<api::TokenList, Error> {
        let mut desk = self.token_desk().await?;
        let token = api::Token { name: name.into(), ..Default::default() };
        let mut call = desk.change(token);
        let checked = self.nodes.mark.present(&mut call);
        let list = within(CHANGE_TIMEOUT, desk.stub.revoke(call)).await.map_err(failure)?;
        self.nodes.mark.hear(list.history.clone(), &checked).map_err(failure)?;
        Ok(list)
    }

    /// Sets the token's relative share of a busy partition, from 1 to 255. Gives all the tokens.
    pub async fn set_token_weight(&self, name: &str, weight: u8) -> Result<api::TokenList, Error> {
        let mut desk = self.token_desk().await?;
        let token = api::Token { name: name.into(), weight: weight.into(), ..Default::default() };
        let mut call = desk.change(token);
        let checked = self.nodes.mark.present(&mut call);
        let list = within(CHANGE_TIMEOUT, desk.stub.set_weight(call)).await.map_err(failure)?;
        self.nodes.mark.hear(list.history.clone(), &checked).map_err(failure)?;
        Ok(list)
    }

    /// The tokens in force at one of the sequencers.
    pub async fn list_tokens(&self) -> Result<api::TokenList, Error> {
        Ok(self.token_desk().await?.list)
    }

    /// The first sequencer to answer, or if any is serving, the first of those.
    /// One that does not serve may know only a time so old that the change is refused.
    async fn token_desk(&self) -> Result<Desk, Error> {
        let ask = async |(_, channel): (_, Signed)| {
            let mut node = api::lockstep_client::LockstepClient::new(channel.clone());
            let mut stub = TokensClient::new(channel);
            let list = within(LIST_TIMEOUT, stub.list(api::ListTokensRequest {})).await?;
            let status = self.nodes.status_if_history_holds(&mut node, LIST_TIMEOUT).await?;
            if !status.serving {
                tokio::time::sleep(LIST_TIMEOUT / 3).await;
            }
            Ok(Desk { stub, list, status })
        };
        self.first_sequencer(ask).await
    }
}

/// For a question, which has had no effect however it failed.
pub(crate) fn unanswered(status: Status) -> Error {
    refusal(&status).unwrap_or_else(|| Error::Unreachable(explain(&status)))
}

pub(crate) fn failure(status: Status) -> Error {
    let unknown = || Answer::Unknown(reason("no_answer", explain(&status), true));
    refusal(&status).unwrap_or_else(|| Error::NotCommitted(unknown().into()))
}

/// The errors by which a node says that a call had no effect, and would have none if repeated.
pub(crate) fn refusal(status: &Status) -> Option<Error> {
    let code = match status.code() {
        Code::Unauthenticated => "unauthenticated",
        Code::PermissionDenied => "forbidden",
        Code::FailedPrecondition if status.metadata().contains_key(api::HISTORY_HEADER) => {
            "history_changed"
        }
        Code::InvalidArgument | Code::FailedPrecondition => "invalid",
        _ => return None,
    };
    Some(Error::NotCommitted(Answer::Refused(reason(code, status.message(), false)).into()))
}

//! Managing a secure cluster's tokens, which only an admin may.
//!
//! A change is sent once, to a sequencer that has just answered. It has no request id, because a
//! repeat could not give a new token's secret again.

use std::time::Duration;

use futures::future::select_ok;
use lockstep_api::{self as api, node::Group, tokens_client::TokensClient};
use tonic::{Code, Status};

use crate::{
    Answer, Client, Error,
    answer::reason,
    credentials::Signed,
    nodes::{explain, within},
};

const LIST_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the sequencer tries for.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

impl Client {
    pub async fn create_token(&self, token: api::Token) -> Result<api::NewToken, Error> {
        let (mut desk, _, sent_after_ms) = self.token_desk().await?;
        within(CHANGE_TIMEOUT, desk.create(api::Token { sent_after_ms, ..token }))
            .await
            .map_err(failure)
    }

    /// Gives the tokens that are left.
    pub async fn revoke_token(&self, name: &str) -> Result<api::TokenList, Error> {
        let (mut desk, _, sent_after_ms) = self.token_desk().await?;
        let token = api::Token { name: name.into(), sent_after_ms, ..Default::default() };
        within(CHANGE_TIMEOUT, desk.revoke(token)).await.map_err(failure)
    }

    /// Sets the token's relative share of a busy partition, from 1 to 255. Gives all the tokens.
    pub async fn set_token_weight(&self, name: &str, weight: u8) -> Result<api::TokenList, Error> {
        let (mut desk, _, sent_after_ms) = self.token_desk().await?;
        let token = api::Token {
            name: name.into(),
            weight: weight.into(),
            sent_after_ms,
            ..Default::default()
        };
        within(CHANGE_TIMEOUT, desk.set_weight(token)).await.map_err(failure)
    }

    /// The tokens in force at one of the sequencers.
    pub async fn list_tokens(&self) -> Result<api::TokenList, Error> {
        Ok(self.token_desk().await?.1)
    }

    /// The first sequencer to answer, or if any is serving, the first of those, and the log's time.
    /// One that does not serve may know only a time so old that the change is refused.
    async fn token_desk(
        &self,
    ) -> Result<(TokensClient<Signed>, api::TokenList, Option<u64>), Error> {
        let sequencers = self.nodes.channels().into_iter();
        let sequencers = sequencers.filter(|(node, _)| matches!(node.group, Some(Group::Lane(_))));
        let ask = async |(_, channel): (_, Signed)| {
            let mut node = api::lockstep_client::LockstepClient::new(channel.clone());
            let mut desk = TokensClient::new(channel);
            let list = within(LIST_TIMEOUT, desk.list(api::ListTokensRequest {})).await?;
            let status =
                within(LIST_TIMEOUT, node.get_status(api::StatusRequest::default())).await?;
            if !status.serving {
                tokio::time::sleep(LIST_TIMEOUT / 3).await;
            }
            Ok((desk, list, Some(status.log_time_ms)))
        };
        let asked = select_ok(sequencers.map(|sequencer| Box::pin(ask(sequencer)))).await;
        asked.map(|(first, _)| first).map_err(|status: Status| {
            refusal(&status).unwrap_or_else(|| Error::Unreachable(explain(&status)))
        })
    }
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
        Code::InvalidArgument | Code::FailedPrecondition => "invalid",
        _ => return None,
    };
    Some(Error::NotCommitted(Answer::Refused(reason(code, status.message(), false)).into()))
}

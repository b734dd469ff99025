//! Reading the change feed. The token needs the role `feed` or `admin`.

use std::time::Duration;

use lockstep_api::{self as api, FeedFilter, FeedPage, feed_client::FeedClient, node::Group};
use tokio::time::{Instant, sleep_until};
use tonic::Code;

use crate::{Client, nodes::explain, page_timeout::PageTimeout, succession::SUCCEEDED};

/// A sequencer itself waits for a second if there is nothing new, and longer for a silent partition.
const PAGE_TIMEOUT: Duration = Duration::from_secs(8);
/// Each page costs a call to every partition, so a reader that keeps up does not ask more often.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// Nothing is lost. Ask again: the reader pauses by itself.
    #[error("{0}")]
    Unavailable(String),
    /// The changes at the cursor are no longer kept, or were never recorded.
    #[error("{0}")]
    Gone(String),
    /// The cursor is of a history that this cluster does not have.
    #[error("{0}")]
    HistoryChanged(String),
    /// The token may not, or the cursor or the filter is invalid.
    #[error("{0}")]
    Refused(String),
}

pub struct Feed {
    client: Client,
    request: api::FeedRequest,
    /// Counts through the sequencers.
    turn: usize,
    has_read: bool,
    next_call: Instant,
    timeout: PageTimeout,
}

impl Client {
    /// Follows the committed transactions from a page's cursor, or from a position. If `from` is empty, the feed
    /// begins with the first call of [`Feed::next`], which then gives only a cursor.
    pub fn feed(&self, from: impl Into<String>, filter: FeedFilter) -> Feed {
        let request = api::FeedRequest { cursor: from.into(), filter: Some(filter) };
        let turn = fastrand::u16(..).into();
        Feed {
            client: self.clone(),
            request,
            turn,
            has_read: false,
            next_call: Instant::now(),
            timeout: PageTimeout::at_least(PAGE_TIMEOUT),
        }
    }
}

impl Feed {
    /// The next page, which is empty if nothing has happened for a second. If this fails or is cancelled, the reader
    /// stays where it was.
    pub async fn next(&mut self) -> Result<FeedPage, FeedError> {
        sleep_until(self.next_call).await;
        self.next_call = Instant::now() + MIN_PAGE_INTERVAL;
        if self.client.nodes.succession.lock().unwrap().has_happened() {
            return Err(FeedError::HistoryChanged(SUCCEEDED.into()));
        }
        let mut sequencers = self.client.nodes.channels();
        sequencers.retain(|(node, _)| matches!(node.group, Some(Group::Lane(_))));
        let mut reasons = Vec::new();
        for _ in 0..sequencers.len().min(3) {
            let (node, channel) = &sequencers[self.turn % sequencers.len()];
            let mut stub =
                FeedClient::new(channel.clone()).max_decoding_message_size(api::MAX_MESSAGE_BYTES);
            // Beforehand, so that a caller who cancels leaves a hung sequencer too.
            self.turn += 1;
            let mut call = tonic::Request::new(self.request.clone());
            let checked = self.client.nodes.mark.present(&mut call);
            let mut read = self.timeout.limit(stub.read_feed(call)).await;
            // A later page needs no check: its cursor names the history of the one before.
            let is_in_doubt = match &read {
                Ok(_) => !self.has_read,
                Err(status) => status.code() == Code::FailedPrecondition,
            };
            if is_in_doubt {
                read = self.client.nodes.check_sequencer(&node.name, channel).await.and(read);
            }
            let hear = |page: FeedPage| {
                self.client.nodes.mark.hear(page.history.clone(), &checked).map(|()| page)
            };
            let status = match read.and_then(hear) {
                Ok(page) => {
                    self.turn -= 1;
                    self.client
                        .nodes
                        .mark
                        .see(page.transactions.iter().filter_map(|it| it.position));
                    self.request.cursor.clone_from(&page.cursor);
                    self.has_read = true;
                    return Ok(page);
                }
                Err(status) => status,
            };
            let reason = explain(&status);
            match status.code() {
                Code::OutOfRange => return Err(FeedError::Gone(reason)),
                Code::FailedPrecondition => return Err(FeedError::HistoryChanged(reason)),
                Code::Unauthenticated | Code::PermissionDenied | Code::InvalidArgument => {
                    return Err(FeedError::Refused(reason));
                }
                _ => reasons.push(format!("{}: {reason}", node.name)),
            }
        }
        self.next_call = Instant::now() + RETRY_PAUSE;
        Err(FeedError::Unavailable(reasons.join("; ")))
    }
}

//! Requests for set-up and checking, which wait out overload and restarts.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use lockstep_client::{Answer, Client, Committed, Error, Options, Read, Request, api::Row};

use crate::market::{Text, join};

const PAUSE: Duration = Duration::from_millis(100);
/// For a cluster that does not say how long it remembers ids.
const USUAL_TTL_S: u32 = 600;
/// All that can be in the name of an item.
const NAME_BYTES: &[u8] = b"-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

/// For how long after its first sending an id may be sent again. Later, a dated id's record could
/// be gone, and so could any id's on a server of version 0.1. The last fifth is for copies on their way.
pub fn resend_window(client: &Client) -> Duration {
    let ttl_s = match client.cluster().request_ttl_s {
        0 => USUAL_TTL_S,
        ttl_s => ttl_s,
    };
    Duration::from_secs(ttl_s.into()) * 4 / 5
}

#[derive(Clone, Copy)]
pub struct Retrying<'a> {
    pub client: &'a Client,
    pub max_wait: Duration,
}

pub enum Wanted {
    Key(Text),
    Prefix(Text),
}

impl Retrying<'_> {
    /// Sends the request under one id until it commits or aborts.
    pub async fn outcome(self, request: impl Into<Request>) -> Result<Answer> {
        let (request, deadline) = (self.client.identify(request), Instant::now() + self.max_wait);
        // Set once a copy with an id may have run.
        let mut resend_until: Option<Instant> = None;
        loop {
            let sent_at = Instant::now();
            let left = resend_until.map_or(resend_window(self.client), |until| {
                until.saturating_duration_since(sent_at)
            });
            ensure!(!left.is_zero(), "no outcome came while the request's id was remembered");
            let copy = request.clone().timeout(left.min(Options::default().timeout));
            let answer = self.client.execute(copy).await;
            if matches!(answer, Answer::Saved(_) | Answer::Unknown(_)) && request.get_id().is_some()
            {
                resend_until.get_or_insert(sent_at + resend_window(self.client));
            }
            match answer {
                outcome @ (Answer::Committed(_) | Answer::Aborted(..)) => return Ok(outcome),
                Answer::Refused(why) if !why.retryable => bail!("refused: {}", why.message),
                other if Instant::now() > deadline => {
                    bail!("still {other} after {:?}", self.max_wait)
                }
                _ => tokio::time::sleep(PAUSE).await,
            }
        }
    }

    pub async fn commit(self, request: impl Into<Request>) -> Result<Committed> {
        Ok(self.outcome(request).await?.committed()?)
    }

    /// A deploy needs every partition, and another share's loading may have put one behind.
    pub async fn deploy(self, name: &str, code: &'static [u8]) -> Result<()> {
        let deadline = Instant::now() + self.max_wait;
        loop {
            match self.client.deploy(name, code).await {
                Err(Error::NotCommitted(answer))
                    if matches!(&*answer, Answer::Refused(why) if why.retryable)
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Reads in as many transactions as it takes, so the rows must not be changing.
    pub async fn read(self, wanted: Vec<Wanted>) -> Result<Vec<Row>> {
        let (mut rows, mut pieces) = (Vec::new(), vec![wanted]);
        while let Some(mut piece) = pieces.pop() {
            let read = piece.iter().fold(Read::new(), |read, wanted| match wanted {
                Wanted::Key(key) => read.key(key),
                Wanted::Prefix(prefix) => read.prefix(prefix),
            });
            match self.outcome(read).await? {
                Answer::Aborted(_, why) if why.code == "too_large" => {
                    if let [Wanted::Prefix(prefix)] = &piece[..] {
                        let longer = NAME_BYTES.chunks(1).map(|next| join(&[prefix, next]));
                        let exact = Wanted::Key(prefix.clone());
                        piece = longer.map(Wanted::Prefix).chain([exact]).collect();
                    }
                    pieces.push(piece.split_off(piece.len() / 2));
                    pieces.push(piece);
                }
                outcome => rows.extend(outcome.committed()?.rows),
            }
        }
        Ok(rows)
    }
}

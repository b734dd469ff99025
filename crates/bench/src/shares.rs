//! Several generators as one benchmark.
//!
//! Share I of N trades among the players whose number leaves I when divided by N. The shares meet
//! through the database itself, so they need nothing but its endpoint: once to start together,
//! and once to pool their results. Each posts a note, and waits until it has read everyone's.

use std::{
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use lockstep_client::{Answer, Read, Update};
use serde::{Serialize, de::DeserializeOwned};

use crate::{market::Player, retrying::Retrying};

const MAX_SHARES: u32 = 1000;
const PIECE_BYTES: usize = 200 << 10;
const POLL: Duration = Duration::from_millis(20);
/// Another share may have tens of gigabytes to load.
const MEETING_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const WHOLE: Share = Share { index: 0, count: 1 };

    pub(crate) fn players(self, all: u32) -> impl Iterator<Item = Player> {
        (self.index..all).step_by(self.count as usize)
    }

    /// How many of the first `all` players are this share's.
    pub(crate) fn player_count(self, all: u32) -> usize {
        all.saturating_sub(self.index).div_ceil(self.count) as usize
    }

    /// Posts this share's note under a topic, and gives the other shares'.
    pub(crate) async fn meet<T: Serialize + DeserializeOwned>(
        self,
        cluster: Retrying<'_>,
        topic: &str,
        note: &T,
    ) -> Result<Vec<T>> {
        if self == Share::WHOLE {
            return Ok(Vec::new());
        }
        let piece_key = |share: u32, piece: usize| format!("{{bench:{topic}:{share}}}/{piece:06}");
        let roll = format!("{{bench:{topic}}}/");
        let mine = format!("{roll}{}", self.index);
        for (index, piece) in postcard::to_stdvec(note)?.chunks(PIECE_BYTES).enumerate() {
            cluster.commit(Update::new().put(piece_key(self.index, index), piece)).await?;
        }
        let signed = cluster.outcome(Update::new().absent(&mine).put(&mine, "here")).await?;
        ensure!(
            matches!(signed, Answer::Committed(_)),
            "this share has run before; give a new --run"
        );

        let deadline = Instant::now() + MEETING_TIMEOUT;
        loop {
            let here = cluster.commit(Read::new().prefix(&roll)).await?.rows.len();
            match self.count as usize {
                all if here >= all => break,
                all if Instant::now() > deadline => bail!("only {here} of {all} shares came"),
                _ => tokio::time::sleep(POLL).await,
            }
        }

        let fetch = async |share| {
            let mut bytes = Vec::new();
            for piece in 0.. {
                let rows = cluster.commit(Read::new().key(piece_key(share, piece))).await?.rows;
                let Some(row) = rows.first() else { break };
                bytes.extend_from_slice(&row.value);
            }
            postcard::from_bytes(&bytes).context("another share runs a different version")
        };
        let others = (0..self.count).filter(|&share| share != self.index);
        futures::future::try_join_all(others.map(fetch)).await
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Share, String> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            let share = Share { index: index.parse().ok()?, count: count.parse().ok()? };
            (share.index < share.count && share.count <= MAX_SHARES).then_some(share)
        };
        parse().ok_or_else(|| format!("give I/N, with I from 0 to N-1 and N at most {MAX_SHARES}"))
    }
}

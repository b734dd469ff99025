//! Tells a node that is down from one that is busy with an election or a slow write.

use std::time::Duration;

use anyhow::bail;
use tokio::time::Instant;

use crate::output::note;

const LIMIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Patience {
    ends_at: Option<Instant>,
}

impl Patience {
    /// Says whether the check has passed, and fails once it has not for a while.
    pub fn passes(&mut self, check: anyhow::Result<()>) -> anyhow::Result<bool> {
        let Err(objection) = check else { return Ok(true) };
        let ends_at = self.ends_at.get_or_insert_with(|| {
            note(format_args!("waiting for up to {LIMIT:?}: {objection}"));
            Instant::now() + LIMIT
        });
        if Instant::now() >= *ends_at {
            bail!("{objection}. Start or replace what is down, and run this again");
        }
        Ok(false)
    }
}

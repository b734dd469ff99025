//! How long to wait for a page, on a link of any speed.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;

use crate::nodes::within;

/// A slow link may need longer for a full page, and must also carry the rest of one that was given up. So a call may take
/// this many times as long as the last page or timeout did.
const FACTOR: u32 = 4;
const MAX: Duration = Duration::from_secs(600);

pub(crate) struct PageTimeout {
    min: Duration,
    next: Mutex<Duration>,
}

impl PageTimeout {
    pub fn at_least(min: Duration) -> PageTimeout {
        PageTimeout { min, next: min.into() }
    }

    pub async fn limit<Page>(
        &self,
        call: impl Future<Output = tonic::Result<tonic::Response<Page>>>,
    ) -> tonic::Result<Page> {
        let (asked, timeout) = (Instant::now(), *self.next.lock().unwrap());
        let page = within(timeout, call).await;
        if page.is_ok() || asked.elapsed() >= timeout {
            *self.next.lock().unwrap() = (FACTOR * asked.elapsed()).clamp(self.min, MAX);
        }
        page
    }
}

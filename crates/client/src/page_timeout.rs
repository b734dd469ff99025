//! How long to wait for a page, on a link of any speed.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;

use crate::nodes::within;

/// A slow link may need longer for a full page, and must also carry the rest of one that was given up. So a call may take
/// this many times as long as the last page or timeout did.
const FACTOR: u32 = 4;
const MAX: Duration = Duration::from_secs(600);

pub(crate) struct PageTimeout {
    /// `None` if it never shrinks.
    min: Option<Duration>,
    next: Mutex<Duration>,
}

impl PageTimeout {
    pub fn at_least(min: Duration) -> PageTimeout {
        PageTimeout { min: Some(min), next: min.into() }
    }

    /// For a reader that goes back after a failure, and so meets quick pages on its way to the slow one.
    pub fn growing_from(first: Duration) -> PageTimeout {
        PageTimeout { min: None, next: first.into() }
    }

    pub async fn limit<Page>(
        &self,
        call: impl Future<Output = tonic::Result<tonic::Response<Page>>>,
    ) -> tonic::Result<Page> {
        let (asked, timeout) = (Instant::now(), *self.next.lock().unwrap());
        let page = within(timeout, call).await;
        if page.is_ok() || asked.elapsed() >= timeout {
            let mut next = self.next.lock().unwrap();
            *next = (FACTOR * asked.elapsed()).clamp(self.min.unwrap_or(*next), MAX);
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_quick_page_does_not_take_back_what_a_growing_timeout_has_gained() {
        let first = Duration::from_millis(50);
        let timeout = PageTimeout::growing_from(first);
        timeout.limit::<()>(std::future::pending()).await.unwrap_err();
        timeout.limit(async { Ok(tonic::Response::new(())) }).await.unwrap();
        assert!(*timeout.next.lock().unwrap() >= FACTOR * first);
    }
}

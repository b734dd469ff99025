//! Which of S3's errors pass, and for how long a call is repeated after one. Every call of a bucket goes through here,
//! and nothing below repeats any.

use std::{
    error::Error as _,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::anyhow;
use lockstep_backup::Full;
use object_store::{
    Error,
    client::{HttpError, HttpErrorKind},
};
use tokio::time::{Instant, sleep};

use super::link::TooLarge;

/// The delay doubles between these, and up to half of it is left out at random.
const MIN_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Errors that last this long are worth an operator's attention.
const BRIEF: Duration = Duration::from_secs(3);
/// These come with a status that otherwise means a refusal. AWS's own clients repeat the call too.
const PASSING_CODES: [&str; 14] = [
    "BadDigest",
    "BandwidthLimitExceeded",
    "IDPCommunicationError",
    "IncompleteBody",
    "InternalError",
    "PriorRequestNotComplete",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestTimeout",
    "RequestTimeTooSkewed",
    "SlowDown",
    "Throttling",
    "TooManyRequests",
    "XAmzContentSHA256Mismatch",
];

/// The context of a passing error from a server that is there, and so is likely to take the call later.
#[derive(Debug, thiserror::Error)]
#[error("the target fails for now")]
pub struct Passing;

/// For how long one call may keep failing.
pub struct Patience {
    /// Until some call has succeeded, and from then on.
    limits: [Duration; 2],
    has_worked: AtomicBool,
    on_wait: fn(&anyhow::Error),
}

enum Kind {
    Refusal,
    Full,
    Passing,
    /// No answer of S3's has come. That may pass too, or the address may be wrong.
    Unreachable,
}

impl Patience {
    /// For a caller that goes on by itself, and reports the failure meanwhile.
    pub fn brief() -> Patience {
        Patience { limits: [BRIEF; 2], has_worked: false.into(), on_wait: |_| {} }
    }

    /// For a caller whose work a failed call would end. `on_wait` hears of each call that fails more than briefly.
    /// At first no work is at stake, and the address may be wrong.
    pub fn long(on_wait: fn(&anyhow::Error)) -> Patience {
        Patience { limits: [30, 600].map(Duration::from_secs), on_wait, ..Patience::brief() }
    }

    pub(super) async fn repeat<T, Attempt: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> anyhow::Result<T> {
        let (mut failing_since, mut delay, mut on_wait) = (None, MIN_DELAY, Some(self.on_wait));
        loop {
            let (kind, error) = match attempt().await {
                Ok(result) => {
                    self.has_worked.store(true, Relaxed);
                    return Ok(result);
                }
                Err(error) => (Kind::of(&error), describe(&error)),
            };
            let failed_for = failing_since.get_or_insert_with(Instant::now).elapsed();
            let is_over = failed_for >= self.limits[usize::from(self.has_worked.load(Relaxed))];
            match kind {
                Kind::Refusal => return Err(error),
                Kind::Full => return Err(error.context(Full)),
                Kind::Passing if is_over => return Err(error.context(Passing)),
                Kind::Unreachable if is_over => return Err(error),
                Kind::Passing | Kind::Unreachable => {}
            }
            if let Some(on_wait) = on_wait.take_if(|_| failed_for >= BRIEF) {
                on_wait(&error);
            }
            sleep(delay - delay * (lockstep_platform::entropy() % 50) as u32 / 100).await;
            delay = MAX_DELAY.min(2 * delay);
        }
    }
}

impl Kind {
    fn of(error: &Error) -> Kind {
        let text = error.to_string();
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
        let has_passing_code =
            code.is_some_and(|code| PASSING_CODES.iter().any(|it| code.contains(it)));
        // S3 itself is never full, so each server has its own words for that.
        let is_full = ["quotaexceeded", "storage cap exceeded"]
            .iter()
            .any(|it| text.to_lowercase().contains(it));
        let mut causes = std::iter::successors(error.source(), |&it| it.source());
        let link = causes.find_map(|it| it.downcast_ref::<HttpError>()).map(HttpError::kind);
        match status_of(error) {
            _ if is_full => Kind::Full,
            Some(507) => Kind::Full,
            Some(408 | 409 | 429 | 499 | 500 | 502..) => Kind::Passing,
            Some(_) if has_passing_code => Kind::Passing,
            Some(_) => Kind::Refusal,
            None if text.contains(&TooLarge.to_string()) => Kind::Refusal,
            None if !matches!(error, Error::Generic { .. }) => Kind::Refusal,
            None => match link {
                Some(HttpErrorKind::Connect | HttpErrorKind::Timeout) | None => Kind::Unreachable,
                Some(_) => Kind::Passing,
            },
        }
    }
}

/// The library gives most statuses only as text.
pub fn status_of(error: &Error) -> Option<u16> {
    error.to_string().split_once("status code: ")?.1.get(..3)?.parse().ok()
}

/// After its message, an error from S3 may quote the request, with its key id and session token.
fn describe(error: &Error) -> anyhow::Error {
    let text = error.to_string();
    let text = text.split("</Message>").next().unwrap_or_default();
    anyhow!(Vec::from_iter(text.split_whitespace()).join(" "))
}

//! Reading and deleting the rows of a prefix a page at a time, however many there are.

use bytes::Bytes;
use lockstep_api as api;

use crate::{Answer, Client, Error, Update, answer::reason};

/// A transaction of this many small rows holds up its partition for about a millisecond.
const DELETED_AT_ONCE: u32 = 1000;

/// One page of the rows under a prefix, for a [`Read`](crate::Read) or a [`Call`](crate::Call).
#[derive(Clone, Debug)]
pub struct Range(pub api::Range);

impl Range {
    /// The first `limit` rows. The prefix must contain a whole `{tag}`.
    pub fn new(prefix: impl AsRef<[u8]>, limit: u32) -> Range {
        let prefix = Bytes::copy_from_slice(prefix.as_ref());
        Range(api::Range { prefix, limit, ..Default::default() })
    }

    /// Begins just past this key. Give the last key of one page to get the next.
    pub fn after(self, key: impl AsRef<[u8]>) -> Range {
        Range(api::Range { after: Bytes::copy_from_slice(key.as_ref()), ..self.0 })
    }

    /// Goes from the greatest key down.
    pub fn reverse(self) -> Range {
        Range(api::Range { reverse: true, ..self.0 })
    }

    /// Lets a procedure change and delete the page's rows.
    pub fn write(self) -> Range {
        Range(api::Range { write: true, ..self.0 })
    }
}

impl Client {
    /// Deletes every row under a prefix, and returns how many there were. It takes one transaction for
    /// each page. If it fails after some rows are gone, it is unknown with `partly_deleted`: call it again.
    pub async fn delete_prefix(&self, prefix: impl AsRef<[u8]>) -> Result<u64, Error> {
        let (mut total, mut rows) = (0, DELETED_AT_ONCE);
        loop {
            let answer = self.execute(Update::new().delete_first(&prefix, rows)).await;
            if rows > 1 && answer.reason().is_some_and(|reason| reason.code == "too_large") {
                rows /= 2;
                continue;
            }
            if total > 0 && !matches!(answer, Answer::Committed(_)) {
                let message = format!("{total} rows were deleted, and the next page was {answer}");
                let partly = Answer::Unknown(reason("partly_deleted", message, true));
                return Err(Error::NotCommitted(partly.into()));
            }
            let result = answer.committed()?.result;
            let deleted: u32 = String::from_utf8_lossy(&result).parse().expect("it is a count");
            total += u64::from(deleted);
            if deleted < rows {
                return Ok(total);
            }
            rows = (rows + rows.div_ceil(8)).min(DELETED_AT_ONCE);
        }
    }
}

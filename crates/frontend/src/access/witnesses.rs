//! Tells a caller that this sequencer is of another history than the others that it reaches.
//!
//! A copy of the cluster whose file is unchanged has the original's [identity](crate::access::identity), and cannot tell that it
//! is a copy. But it has booted, and so has begun a [branch](lockstep_model::history) that the original lacks. Only a
//! caller that reaches both can bring the two together. So a caller whose sequencers give marks of several branches shows
//! each the marks of the others, its *witnesses*, and uses none that they outvote.
//!
//! A mark of this sequencer's newest branch votes for it, as it does itself. A mark that its history lacks votes against
//! it. Any other says nothing: it may be from before the histories parted, or from before a restore.

use axum::http::{HeaderMap, StatusCode};
use lockstep_api::{MAX_WITNESSES, WITNESSES_HEADER};
use lockstep_model::history::{Mark, Verdict};
use tonic::Code;

use crate::{Frontend, access::guard::Denial};

impl Frontend {
    pub(crate) async fn check_witnesses(&self, headers: &HeaderMap) -> Result<(), Denial> {
        let mut witnesses = presented(headers)?;
        let own = || self.history.mark_at(self.history.head());
        witnesses.retain(|it| own().is_some_and(|own| own.shares_founding_with(it)));
        let is_for = |mark: &&Mark| own().is_some_and(|own| own.moved_to(mark.epoch) == **mark);
        let newest = witnesses.iter().filter(|it| !is_for(it)).max_by_key(|it| it.epoch);
        if let Some(&mark) = newest.filter(|&&it| self.history.judge(it) == Verdict::Ahead) {
            // A sequencer that only lags has caught up after this.
            Box::pin(self.judge_mark_ahead(mark)).await;
        }
        let lacks =
            |mark: &&Mark| matches!(self.history.judge(**mark), Verdict::Ahead | Verdict::Changed);
        let against = witnesses.iter().filter(|it| !is_for(it) && lacks(it)).count();
        if against <= witnesses.iter().filter(is_for).count() {
            return Ok(());
        }
        Err(Denial {
            http: StatusCode::SERVICE_UNAVAILABLE,
            grpc: Code::Unavailable,
            code: "not_serving",
            message: "the other sequencers have another history, so this one may run in a copy of \
                      the cluster"
                .into(),
        })
    }
}

fn presented(headers: &HeaderMap) -> Result<Vec<Mark>, Denial> {
    let values = headers.get_all(WITNESSES_HEADER).into_iter().filter(|it| !it.is_empty());
    let texts = values.flat_map(|it| it.as_bytes().split(|&byte| byte == b','));
    let marks =
        texts.take(MAX_WITNESSES + 1).map(|it| str::from_utf8(it).ok()?.trim().parse().ok());
    marks.collect::<Option<Vec<_>>>().filter(|it| it.len() <= MAX_WITNESSES).ok_or_else(|| {
        let why = format!(
            "the header `{WITNESSES_HEADER}` takes the marks of up to {MAX_WITNESSES} statuses, joined by commas"
        );
        Denial::invalid(StatusCode::BAD_REQUEST, why)
    })
}

//! The node's budget for answers that have not been read.
//!
//! A small request can have a huge answer, and its size is known only once it has run. So a large
//! answer is charged from when the core gives it until the socket has taken its last byte: first in
//! its mailbox, and then as the encoded frames of a response. Only the message that a thread is
//! encoding escapes. An answer that finds the budget spent becomes `Unknown`. Small answers are
//! neither charged nor dropped.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use lockstep_model::limits;

pub const SMALL_BYTES: usize = 1024;
pub const BUDGET_BYTES: usize = 512 << 20;

#[derive(Clone, Default)]
pub struct Unread(Arc<AtomicUsize>);

/// Counts against the budget until it is dropped.
pub struct Charge(Unread, usize);

impl Unread {
    /// Whatever a request with an id may return has a second budget, which huge answers cannot spend.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let budgets = if bytes <= limits::RECORDED_BYTES { 2 } else { 1 };
        bytes <= SMALL_BYTES || self.0.load(Relaxed) < budgets * BUDGET_BYTES
    }

    pub fn charge(&self, bytes: usize) -> Option<Charge> {
        (bytes > SMALL_BYTES).then(|| {
            self.0.fetch_add(bytes, Relaxed);
            Charge(self.clone(), bytes)
        })
    }

    /// Charges for each large frame of a response, for as long as it exists.
    pub fn meter(&self, body: Body) -> Body {
        if body.size_hint().upper().is_some_and(|bytes| bytes <= SMALL_BYTES as u64) {
            return body;
        }
        let mut metered = Metered { unread: self.clone(), first: None, rest: body };
        // HTTP/2 may not ask for a frame while the caller's window is shut, so the first is made now.
        if let Poll::Ready(first) = metered.next(&mut Context::from_waker(Waker::noop())) {
            metered.first = Some(first);
        }
        Body::new(metered)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

type Next = Option<Result<Frame<Bytes>, axum::Error>>;

struct Metered {
    unread: Unread,
    first: Option<Next>,
    rest: Body,
}

struct Charged {
    data: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Metered {
    fn next(&mut self, context: &mut Context) -> Poll<Next> {
        let charged = |data: Bytes| match self.unread.charge(data.len()) {
            Some(_charge) => Bytes::from_owner(Charged { data, _charge }),
            None => data,
        };
        Pin::new(&mut self.rest).poll_frame(context).map_ok(|frame| frame.map_data(charged))
    }
}

impl HttpBody for Metered {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Next> {
        self.first.take().map_or_else(|| self.next(context), Poll::Ready)
    }

    fn is_end_stream(&self) -> bool {
        self.first.is_none() && self.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let first = self.first.iter().flatten().flatten().filter_map(Frame::data_ref);
        let first: u64 = first.map(|data| data.len() as u64).sum();
        let rest = self.rest.size_hint().exact();
        rest.map_or_else(SizeHint::new, |rest| SizeHint::with_exact(first + rest))
    }
}

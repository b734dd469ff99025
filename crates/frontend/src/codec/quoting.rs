//! Bounds the text of every error, since an error may quote what the caller sent.
//!
//! A call's reservation covers only a small answer. Worse, a gRPC error travels in headers, which
//! HTTP/2 queues for a client that does not read after the call and its reservation have ended. So
//! errors are cut short where they leave, whichever code or library wrote them.

use axum::http::HeaderMap;
use tonic::Status;

/// For the reason in an answer.
pub const MAX_REASON_BYTES: usize = 1024;
/// For the message of a gRPC error, once escaped. A call's place in HTTP/2's tables covers it.
const MAX_STATUS_BYTES: usize = 768;
const ELLIPSIS: &str = "...";

pub fn shortened(text: String, max_bytes: usize) -> String {
    if text.len() <= max_bytes {
        return text;
    }
    // A copy, because the original would keep its capacity.
    [&text[..text.floor_char_boundary(max_bytes - ELLIPSIS.len())], ELLIPSIS].concat()
}

/// Shortens the gRPC error in a response's headers or trailers, if they hold one.
pub fn shorten_status(headers: &mut HeaderMap) {
    if headers.get(Status::GRPC_MESSAGE).is_some_and(|text| text.len() > MAX_STATUS_BYTES)
        && let Some(status) = Status::from_header_map(headers)
    {
        // Escaping makes a byte into three at most.
        let message = shortened(status.message().into(), MAX_STATUS_BYTES / 3);
        Status::new(status.code(), message).add_header(headers).expect("the message is escaped");
    }
}

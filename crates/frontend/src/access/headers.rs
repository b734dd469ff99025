//! Refuses a call that says something, beside its arguments, which the API would not honour.
//!
//! HTTP lets a caller attach conditions, encodings and keys to any request. A server that skips them
//! commits something else than was asked: compressed bytes as a value, or a write whose precondition
//! is false. Headers that only describe the caller or its path, such as `User-Agent`, pass.

use axum::http::{
    HeaderName, Method, StatusCode, Version,
    header::{AUTHORIZATION, CONTENT_LENGTH},
    request::Parts,
};

use crate::access::guard::Denial;

pub fn check(call: &Parts) -> Result<(), Denial> {
    if !is_api(call) {
        return Ok(());
    }
    for (name, value) in &call.headers {
        if let Some(advice) = objection(&call.method, name, value.as_bytes()) {
            return Err(invalid(format!("the header `{name}` is not supported: {advice}")));
        }
    }
    // Such a body would end with the connection. The server takes it for empty.
    if call.version == Version::HTTP_10
        && matches!(call.method, Method::PUT | Method::POST | Method::PATCH)
        && !call.headers.contains_key(CONTENT_LENGTH)
    {
        return Err(invalid(format!(
            "over HTTP/1.0, a {} needs a `content-length`, even of 0, as `curl -d ''` sends",
            call.method
        )));
    }
    match call.headers.get_all(AUTHORIZATION).iter().nth(1) {
        Some(_) => Err(invalid("send only one `authorization` header".into())),
        None => Ok(()),
    }
}

/// For an HTTP call whose body is not empty.
pub fn check_body_is_read(call: &Parts) -> Result<(), Denial> {
    match call.method {
        Method::GET | Method::HEAD | Method::DELETE if is_api(call) => Err(invalid(format!(
            "a {} takes no body: give its options in the query, or use POST /v1/read or /v1/update",
            call.method
        ))),
        _ => Ok(()),
    }
}

fn is_api(call: &Parts) -> bool {
    ["/v1/", "/lockstep.v1."].iter().any(|start| call.uri.path().starts_with(start))
}

/// What to do instead, if the header would change the meaning of the call.
fn objection(method: &Method, name: &HeaderName, value: &[u8]) -> Option<&'static str> {
    let is = |word: &str| value.trim_ascii().eq_ignore_ascii_case(word.as_bytes());
    let is_multipart = || value.get(..10).is_some_and(|it| it.eq_ignore_ascii_case(b"multipart/"));
    Some(match name.as_str() {
        // HTTP allows a whole, current reply to these, and its status tells the caller so.
        "if-none-match" | "if-modified-since" | "if-range" | "range" if method.is_safe() => {
            return None;
        }
        "if-match" | "if-none-match" | "if-modified-since" | "if-unmodified-since" | "if-range" => {
            "give conditions as `checks` in POST /v1/update"
        }
        "range" | "content-range" => "a value is written whole",
        "content-encoding" if !is("identity") && !is("") => "send the body uncompressed",
        "transfer-encoding" if !is("chunked") => "send the body uncompressed",
        "content-transfer-encoding" if !is("binary") && !is("8bit") && !is("7bit") => {
            "send the body's own bytes"
        }
        "content-type" if is_multipart() => {
            "send the bytes themselves and no form, as `curl --data-binary @FILE` does"
        }
        "content-md5" | "digest" | "content-digest" | "repr-digest" => {
            "the digest would not be checked, so leave it out"
        }
        "idempotency-key" | "x-idempotency-key" => "give the key as the request's `id`",
        "x-http-method-override" | "x-http-method" | "x-method-override" => "use the method itself",
        _ => return None,
    })
}

fn invalid(message: String) -> Denial {
    Denial::invalid(StatusCode::BAD_REQUEST, message)
}

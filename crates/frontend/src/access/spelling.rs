//! Refuses a URL that could name another key or id than its sender meant.
//!
//! A caller may paste a name into a URL without escaping it. Some characters then end the name, or
//! stand for others. And a proxy or a library may tidy a path, so that a spelling works at first and
//! names another key once it is sent another way. Each refusal says how to write the name.
//!
//! A proxy that decodes a path and then tidies it leaves nothing to refuse. So a caller may repeat the path in a header,
//! which proxies leave alone.

use axum::http::{HeaderValue, StatusCode, request::Parts};
use percent_encoding::{percent_decode, percent_decode_str};

use crate::{access::guard::Denial, net::fragments::Fragment};

const PATH_HEADER: &str = "lockstep-path";

pub fn check(call: &Parts) -> Result<(), Denial> {
    let (path, query) = (call.uri.path(), call.uri.query());
    let is_as_sent =
        |sent: &HeaderValue| percent_decode(sent.as_bytes()).eq(percent_decode_str(path));
    if !call.headers.get(PATH_HEADER).is_none_or(is_as_sent) {
        let message =
            "the path is not the one in `lockstep-path`: have each proxy pass it on unchanged";
        return Err(Denial::invalid(StatusCode::BAD_REQUEST, message.into()));
    }
    let fragment = call.extensions.get::<Fragment>().map(|_| "a raw `#`: write it as %23");
    match fragment.or_else(|| flaw(path.strip_prefix("/v1/")?, query)) {
        Some(flaw) => Err(Denial::invalid(StatusCode::BAD_REQUEST, format!("the URL has {flaw}"))),
        None => Ok(()),
    }
}

fn flaw(path: &str, query: Option<&str>) -> Option<&'static str> {
    let name = ["keys/", "requests/"].iter().find_map(|start| path.strip_prefix(start));
    let in_path = match name {
        // They have no other spelling, and a proxy that resolves them leaves no name at all.
        Some(name) if is_dots(name) => None,
        _ => flaw_in_text(path).or_else(|| path.split('/').find_map(flaw_in_segment)),
    };
    in_path.or_else(|| match query? {
        "" if name.is_some() => Some("a `?` with no parameter: leave it out, or write it as %3F"),
        "" => None,
        query => flaw_in_text(query).or_else(|| query.split('&').find_map(flaw_in_parameter)),
    })
}

fn flaw_in_text(text: &str) -> Option<&'static str> {
    let is_escape =
        |rest: &str| rest.get(..2).is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
    if !text.split('%').skip(1).all(is_escape) {
        Some("a `%` without two hexadecimal digits: write it as %25")
    } else if text.contains('?') {
        Some("a second raw `?`: write it as %3F")
    } else {
        None
    }
}

fn is_dots(segment: &str) -> bool {
    [".", ".."].iter().any(|dots| percent_decode_str(segment).eq(dots.bytes()))
}

fn flaw_in_segment(segment: &str) -> Option<&'static str> {
    if is_dots(segment) {
        Some("a segment `.` or `..`, which proxies resolve: write the slashes beside it as %2F")
    } else if segment.contains('\\') {
        Some("a raw `\\`, which some libraries turn into `/`: write it as %5C")
    } else {
        None
    }
}

fn flaw_in_parameter(parameter: &str) -> Option<&'static str> {
    if parameter.contains('+') {
        Some("a raw `+` in its query: write a plus as %2B, and a space as %20")
    } else if !parameter.contains('=') {
        Some("a parameter without `=`: in a key or a value, write `?` as %3F and `&` as %26")
    } else if percent_decode_str(parameter).decode_utf8().is_err() {
        // Decoding would replace such bytes, and so make different ids the same.
        Some("a query that is not UTF-8: give such an id in a JSON body, as base64")
    } else {
        None
    }
}

//! Watches in JSON, for HTTP and for `lockstep watch`.

use std::io::Write;

use bytes::Bytes;
use lockstep_api::{Reason, WatchUpdate};
use lockstep_model::txn::Access;
use serde::Deserialize;
use serde_json::json;
use tonic::{Code, Status};

use crate::codec::json::{Data, parse, write_data, write_row};

/// JSON can be six times the size of the bytes that it stands for.
pub const GROWTH: usize = 6;
/// A parsed prefix takes ten times the bytes of a short one.
const MAX_BODY_BYTES: usize = 2 << 20;

pub fn prefixes_in_query(params: Vec<(String, String)>) -> Result<Vec<Bytes>, String> {
    let prefix = |(name, value): (String, String)| match name.as_str() {
        "prefix" => Ok(value.into()),
        _ => Err(format!("unknown field `{name:.64}`, expected `prefix`")),
    };
    checked(params.into_iter().map(prefix).collect::<Result<_, _>>()?)
}

pub fn prefixes_in_body(body: &[u8]) -> Result<Vec<Bytes>, String> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Body {
        prefixes: Vec<Data>,
    }
    if body.len() > MAX_BODY_BYTES {
        return Err(format!("the body is over {MAX_BODY_BYTES} bytes: make several calls"));
    }
    let Body { prefixes } = parse(body).map_err(|error| error.to_string())?;
    checked(prefixes.into_iter().map(|it| it.0).collect())
}

/// Each once.
fn checked(mut prefixes: Vec<Bytes>) -> Result<Vec<Bytes>, String> {
    prefixes.sort();
    prefixes.dedup();
    for prefix in &prefixes {
        Access::read(&prefix[..]).as_prefix().validate().map_err(|why| why.0)?;
    }
    if prefixes.is_empty() { Err("give a `prefix` to watch".into()) } else { Ok(prefixes) }
}

/// The server-sent events of one call. A watch's id is the place of its prefix.
pub struct Events {
    prefixes: Vec<Bytes>,
    unended: usize,
}

impl Events {
    pub fn of(prefixes: Vec<Bytes>) -> Events {
        Events { unended: prefixes.len(), prefixes }
    }

    pub fn are_over(&self) -> bool {
        self.unended == 0
    }

    /// A heartbeat becomes a comment.
    pub fn tell(&mut self, updates: Vec<WatchUpdate>, mark: &str) -> Vec<u8> {
        let mut out = Vec::from(if updates.is_empty() { ":\n\n" } else { "" });
        for (update, id) in updates.iter().flat_map(|it| it.ids.iter().map(move |&id| (it, id))) {
            self.unended -= usize::from(update.ended.is_some());
            out.extend_from_slice(b"data: ");
            write_fields(&mut out, &self.prefixes[id as usize], update);
            if update.epoch > 0 && !mark.is_empty() {
                _ = write!(out, r#","history":"{mark}""#);
            }
            out.extend_from_slice(b"}\n\n");
        }
        out
    }

    /// The last event of a call that fails.
    pub fn fail(&mut self, status: &Status) -> Vec<u8> {
        self.unended = 0;
        let (code, retryable) = match status.code() {
            Code::Unauthenticated => ("unauthenticated", false),
            Code::ResourceExhausted => ("overloaded", true),
            _ => ("not_serving", true),
        };
        let reason = json!({"code": code, "message": status.message(), "retryable": retryable});
        format!("event: end\ndata: {reason}\n\n").into()
    }
}

pub fn write_update(out: &mut Vec<u8>, prefix: &[u8], update: &WatchUpdate) {
    write_fields(out, prefix, update);
    out.push(b'}');
}

/// Leaves the object open.
fn write_fields(out: &mut Vec<u8>, prefix: &[u8], update: &WatchUpdate) {
    let WatchUpdate { ids: _, epoch, fresh, stale, ended, rows, deleted } = update;
    out.extend_from_slice(br#"{"prefix":"#);
    write_data(out, prefix);
    if let Some(Reason { code, message, retryable, .. }) = ended {
        let reason = json!({"code": code, "message": message, "retryable": retryable});
        _ = write!(out, r#","ended":{reason}"#);
    }
    _ = write!(out, r#","epoch":{epoch},"fresh":{fresh},"stale":{stale},"rows":["#);
    for (at, row) in rows.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        write_row(out, &row.key, &row.value);
    }
    out.extend_from_slice(br#"],"deleted":["#);
    for (at, key) in deleted.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        write_data(out, key);
    }
    out.push(b']');
}

//! Finds the id of a request that is refused without being decoded, so that its record is kept.
//!
//! A caller who keeps asking must find its record, however long it is turned away, and the core keeps
//! only those of whose ids it is told. A body for which there is no room must be read anyway, in order to
//! be discarded. A [`Search`] looks at it on the way, and keeps no more than one short field at a time.

use std::{borrow::Cow, sync::Arc};

use axum::{extract::Query, http::request::Parts};
use bytes::Bytes;
use lockstep_model::{Tenant, limits::ID_BYTES};
use percent_encoding::percent_decode_str;
use prost::encoding::{self, WireType};
use serde::Deserialize;

use crate::{Client, Frontend, framing::HEADER_BYTES, json};

/// No valid request has as many, so a body that does costs nothing further.
const MAX_FIELDS: usize = 32;
/// The longest id with every byte escaped, and its name.
const MAX_MEMBER_BYTES: usize = 6 * ID_BYTES + 64;
const ID_FIELD: u32 = 2;
const MAX_VARINT_BYTES: usize = 10;

/// Tells the core of the id in a body, if that has one.
pub struct Search {
    frontend: Arc<Frontend>,
    tenant: Tenant,
    /// `None` once the search is over.
    scanner: Option<Scanner>,
}

#[derive(Deserialize)]
struct IdOption {
    id: String,
}

impl Search {
    /// For a call of which only the head has been read. An id in its path or query is noted at once.
    pub fn of_call(frontend: &Arc<Frontend>, client: &Client, head: &Parts) -> Search {
        let tenant = client.caller().tenant;
        let format = match head.uri.path() {
            "/v1/call" | "/v1/read" | "/v1/update" => Some(Format::Json(Json::default())),
            "/lockstep.v1.Lockstep/Execute" => Some(Format::Protobuf { to_skip: HEADER_BYTES }),
            _ => None,
        };
        if let Some(escaped) = head.uri.path().strip_prefix("/v1/requests/") {
            frontend.note_turned_away(tenant, &Cow::from(percent_decode_str(escaped)));
        } else if let Ok(Query(IdOption { id })) = Query::try_from_uri(&head.uri) {
            frontend.note_turned_away(tenant, id.as_bytes());
        }
        Search { frontend: frontend.clone(), tenant, scanner: format.map(Scanner::new) }
    }

    /// For an encoded `Request`, without gRPC's framing.
    pub fn of_message(frontend: &Arc<Frontend>, client: &Client) -> Search {
        let scanner = Some(Scanner::new(Format::Protobuf { to_skip: 0 }));
        Search { frontend: frontend.clone(), tenant: client.caller().tenant, scanner }
    }

    pub fn see(&mut self, chunk: &[u8]) {
        let Some(scanner) = &mut self.scanner else { return };
        if let Some(id) = scanner.scan(chunk) {
            self.frontend.note_turned_away(self.tenant, &id);
            self.scanner = None;
        }
    }
}

struct Scanner {
    format: Format,
    /// The start of the outermost field that is passing.
    field: Vec<u8>,
    fields_left: usize,
}

enum Format {
    Json(Json),
    Protobuf { to_skip: usize },
}

/// What follows the bytes that a format has taken.
enum Step {
    SameField,
    NextField,
    Found(Bytes),
}

impl Scanner {
    fn new(format: Format) -> Scanner {
        Scanner { format, field: Vec::new(), fields_left: MAX_FIELDS }
    }

    fn scan(&mut self, mut chunk: &[u8]) -> Option<Bytes> {
        while !chunk.is_empty() && self.fields_left > 0 {
            let step = match &mut self.format {
                Format::Json(json) => json.take(&mut chunk, &mut self.field),
                Format::Protobuf { to_skip } => take_protobuf(&mut chunk, &mut self.field, to_skip),
            };
            match step {
                Step::SameField => {}
                Step::NextField => {
                    self.field.clear();
                    self.fields_left -= 1;
                }
                Step::Found(id) => return Some(id),
            }
        }
        None
    }
}

#[derive(Default)]
struct Json {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl Json {
    /// Takes bytes up to the end of a member of the outermost object.
    fn take(&mut self, chunk: &mut &[u8], member: &mut Vec<u8>) -> Step {
        while let Some(&byte) = chunk.split_off_first() {
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'"' => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => self.is_escaped = byte == b'\\',
                b' ' | b'\t' | b'\n' | b'\r' => continue,
                b',' | b'}' if self.depth == 1 => {
                    return json::id_in(member).map_or(Step::NextField, Step::Found);
                }
                b'{' | b'[' => self.depth += 1,
                b'}' | b']' => self.depth = self.depth.saturating_sub(1),
                _ => {}
            }
            if member.len() < MAX_MEMBER_BYTES {
                member.push(byte);
            }
        }
        Step::SameField
    }
}

/// Takes what is left of a long field, or else one byte. Every field of a `Request` is a number, or
/// has a length, so each begins with two numbers.
fn take_protobuf(chunk: &mut &[u8], field: &mut Vec<u8>, to_skip: &mut usize) -> Step {
    let skipped = chunk.len().min(*to_skip);
    (*chunk, *to_skip) = (&chunk[skipped..], *to_skip - skipped);
    field.extend(chunk.split_off_first());
    let mut rest = &field[..];
    let (Ok(key), Ok(number)) =
        (encoding::decode_key(&mut rest), encoding::decode_varint(&mut rest))
    else {
        return if field.len() < 2 * MAX_VARINT_BYTES { Step::SameField } else { Step::NextField };
    };
    match (key, number as usize) {
        ((ID_FIELD, WireType::LengthDelimited), length @ 1..=ID_BYTES) => match rest.len() < length
        {
            true => Step::SameField,
            false => Step::Found(Bytes::copy_from_slice(rest)),
        },
        ((_, WireType::LengthDelimited), length) => {
            *to_skip = length;
            Step::NextField
        }
        _ => Step::NextField,
    }
}

#[cfg(test)]
mod tests {
    use lockstep_api as api;
    use proptest::{collection::vec, prelude::*};
    use prost::Message;
    use serde_json::json;

    use super::*;

    fn find(format: Format, body: &[u8], piece: usize) -> Option<Bytes> {
        let mut scanner = Scanner::new(format);
        body.chunks(piece).find_map(|chunk| {
            assert!(scanner.field.len() <= MAX_MEMBER_BYTES);
            scanner.scan(chunk)
        })
    }

    fn find_in_json(body: &str, piece: usize) -> Option<Bytes> {
        find(Format::Json(Json::default()), body.as_bytes(), piece)
    }

    #[test]
    fn an_id_is_found_however_json_spells_it() {
        let longest = format!(r#"{{"id": "{}"}}"#, r"\u0061".repeat(ID_BYTES));
        assert_eq!(find_in_json(&longest, 7), Some("a".repeat(ID_BYTES).into()));
        for body in [r#"{"id": 12}"#, r#" {"a": 1, "\u0069d": {"base64": "MTI="}, "b": 2}"#] {
            assert_eq!(find_in_json(body, 1), Some("12".into()));
        }
        assert_eq!(find_in_json(r#"{"a": {"id": 1}, "b": [{"id": 2}, 3], "c": "id"}"#, 1), None);
    }

    proptest! {
        #[test]
        fn an_id_is_found_behind_anything_however_the_body_is_cut(
            id in r#"[a"\\,{}\[\] é]{1,100}"#,
            texts in vec(r#"[a"\\,{}\[\] é]{0,900}"#, 0..4),
            piece in 1..3000usize,
        ) {
            let body = format!("{:#}", json!({"args": texts, "calls": [{"id": 1}], "id": id}));
            prop_assert_eq!(find_in_json(&body, piece), Some(id.clone().into()));

            let call = api::Call { args: texts.into_iter().map(Bytes::from).collect(), ..Default::default() };
            let operation = Some(api::request::Operation::Call(call));
            let mut body = api::Request { sequence: u64::MAX, operation, ..Default::default() }.encode_to_vec();
            body.extend(api::Request { id: id.clone().into(), ..Default::default() }.encode_to_vec());
            prop_assert_eq!(find(Format::Protobuf { to_skip: 0 }, &body, piece), Some(id.into()));
        }

        #[test]
        fn any_bytes_are_scanned_in_bounded_memory(body in vec(any::<u8>(), 0..5000)) {
            find(Format::Json(Json::default()), &body, 100);
            find(Format::Protobuf { to_skip: 0 }, &body, 100);
        }
    }
}

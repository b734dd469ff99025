//! The feed in JSON, for HTTP and for `lockstep changes`. It is written without a tree of values, which would cost
//! several times as much.

use std::{collections::BTreeSet, io::Write};

use lockstep_api::{FeedFilter, FeedRequest, FeedTransaction, FeedWrite, Position};
use prost::{DecodeError, Message};

use super::merge::Page;
use crate::codec::json::write_data;

/// From the parameters of a query.
pub fn request(params: Vec<(String, String)>) -> Result<FeedRequest, String> {
    let (mut cursor, mut filter) = (String::new(), FeedFilter::default());
    let mut given = BTreeSet::new();
    for (name, value) in params {
        let number = || value.parse().map_err(|_| format!("`{name}` must be a number"));
        match name.as_str() {
            "from" | "share" | "shares" if !given.insert(name.clone()) => {
                return Err(format!("duplicate field `{name}`"));
            }
            "from" => cursor = value,
            "prefix" => filter.prefixes.push(value.into()),
            "procedure" => filter.procedures.push(value),
            "share" => filter.share = number()?,
            "shares" => filter.shares = number()?,
            _ => {
                let known = "`from`, `prefix`, `procedure`, `share`, `shares`";
                return Err(format!("unknown field `{name:.64}`, expected one of {known}"));
            }
        }
    }
    Ok(FeedRequest { cursor, filter: Some(filter) })
}

pub fn page(page: &Page) -> Result<Vec<u8>, DecodeError> {
    let mut out = format!(r#"{{"cursor":"{}","transactions":["#, page.cursor).into_bytes();
    for (at, encoded) in page.transactions.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        write_transaction(&mut out, &FeedTransaction::decode(encoded.clone())?, &page.cursor);
    }
    out.extend_from_slice(b"]}\n");
    Ok(out)
}

/// Appends a transaction of the page that has this cursor.
pub fn write_transaction(out: &mut Vec<u8>, transaction: &FeedTransaction, page_cursor: &str) {
    let FeedTransaction {
        position,
        id,
        time_ms,
        procedure,
        module_version,
        args,
        result,
        writes,
        timer,
    } = transaction;
    let Position { epoch, index } = position.unwrap_or_default();
    _ = write!(out, r#"{{"position":{{"epoch":{epoch},"index":{index}}},"time_ms":{time_ms}"#);
    field(out, r#","id":"#, Some(&id[..]).filter(|it| !it.is_empty()));
    if !procedure.is_empty() {
        field(out, r#","procedure":"#, Some(procedure.as_bytes()));
        _ = write!(out, r#","module_version":{module_version},"args":"#);
        list(out, args, |out, arg| write_data(out, arg));
        field(out, r#","result":"#, Some(result));
    }
    if *timer {
        out.extend_from_slice(br#","timer":true"#);
    }
    out.extend_from_slice(br#","writes":"#);
    write_writes(out, writes);
    _ = write!(out, r#","cursor":"{}"}}"#, transaction.cursor_after(page_cursor));
}

pub fn write_writes(out: &mut Vec<u8>, writes: &[FeedWrite]) {
    list(out, writes, |out, FeedWrite { key, before, after, deposit }| {
        field(out, r#"{"key":"#, Some(key));
        if let Some(amount) = deposit {
            _ = write!(out, r#","deposit":{amount}"#);
        } else {
            field(out, r#","before":"#, before.as_deref());
            field(out, r#","after":"#, after.as_deref());
        }
        out.push(b'}');
    });
}

fn field(out: &mut Vec<u8>, lead: &str, value: Option<&[u8]>) {
    out.extend_from_slice(lead.as_bytes());
    match value {
        Some(bytes) => write_data(out, bytes),
        None => out.extend_from_slice(b"null"),
    }
}

fn list<T>(out: &mut Vec<u8>, items: &[T], write: impl Fn(&mut Vec<u8>, &T)) {
    out.push(b'[');
    for (at, item) in items.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        write(out, item);
    }
    out.push(b']');
}

#[test]
fn only_prefixes_and_procedures_can_be_repeated() {
    let twice = |name: &str| request(vec![(name.into(), "1".into()); 2]).is_ok();
    assert_eq!(["from", "share", "shares"].map(twice), [false; 3]);
    assert_eq!(["prefix", "procedure"].map(twice), [true; 2]);
}

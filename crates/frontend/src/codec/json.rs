//! The JSON form of the API's messages, made for people with curl: bytes are plain strings where
//! they can be, and a misspelt field is an error instead of a silently different request.

use std::{fmt, marker::PhantomData};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use lockstep_api::{self as api, check::Condition, mutation::Change, request::Operation};
use serde::{Deserialize, Deserializer, de};
use serde_json::{Value, json};

use crate::codec::convert;

/// An error may quote a string of up to this length.
const MAX_QUOTED_BYTES: usize = 4096;

/// Parses a request's body.
///
/// Serde's error for a misplaced string quotes all of it, at up to six times its length. So a body
/// with long strings is first parsed without their contents, which finds any that is misplaced.
pub fn parse<T: de::DeserializeOwned>(body: &[u8]) -> serde_json::Result<T> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // JSON in UTF-16 or UTF-32 has a zero in its first character, which may follow a mark.
    if body.iter().take(4).any(|&byte| byte == 0) {
        return Err(de::Error::custom("it is not in UTF-8"));
    }
    if body.len() > MAX_QUOTED_BYTES
        && let Some(outline) = without_long_strings(body)
    {
        serde_json::from_slice::<Object<T>>(&outline)?;
    }
    serde_json::from_slice(body).map(|Object(body)| body).map_err(|error| {
        str::from_utf8(body).map_or(de::Error::custom("it is not in UTF-8"), |_| error)
    })
}

/// `None` if there is no long string.
fn without_long_strings(text: &[u8]) -> Option<Vec<u8>> {
    let (mut outline, mut copied, mut string_start) = (Vec::new(), 0, None);
    let mut bytes = text.iter().enumerate();
    while let Some((at, byte)) = bytes.next() {
        match (byte, string_start) {
            (b'\\', Some(_)) => _ = bytes.next(),
            (b'"', None) => string_start = Some(at + 1),
            (b'"', Some(start)) => {
                if at - start > MAX_QUOTED_BYTES {
                    outline.extend_from_slice(&text[copied..start]);
                    copied = at;
                }
                string_start = None;
            }
            _ => {}
        }
    }
    (copied > 0).then(|| {
        outline.extend_from_slice(&text[copied..]);
        outline
    })
}

/// Reads what [`data`] writes.
pub fn parse_data(json: &[u8]) -> Option<Bytes> {
    serde_json::from_slice(json).ok().map(|Data(bytes)| bytes)
}

/// A string, a whole number, or `{"base64": "..."}`.
#[derive(Default)]
pub(crate) struct Data(pub Bytes);

impl<'de> Deserialize<'de> for Data {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Data, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Encoded {
            base64: String,
        }
        struct Visitor;
        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Bytes;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str(r#"a string, a whole number or {"base64": "..."}"#)
            }
            fn visit_str<E>(self, text: &str) -> Result<Bytes, E> {
                Ok(text.to_owned().into())
            }
            fn visit_i64<E>(self, number: i64) -> Result<Bytes, E> {
                Ok(number.to_string().into())
            }
            fn visit_u64<E>(self, number: u64) -> Result<Bytes, E> {
                Ok(number.to_string().into())
            }
            fn visit_map<M: de::MapAccess<'de>>(self, map: M) -> Result<Bytes, M::Error> {
                let encoded = Encoded::deserialize(de::value::MapAccessDeserializer::new(map))?;
                let decoded = BASE64_STANDARD.decode(encoded.base64);
                decoded.map(Bytes::from).map_err(|e| de::Error::custom(format!("bad base64: {e}")))
            }
        }
        deserializer.deserialize_any(Visitor).map(Data)
    }
}

/// A struct that must be written as an object. Serde would also fill its fields from an array, by
/// position, and so take `["coins"]` for a read of nothing under the id `coins`.
struct Object<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Object<T>, D::Error> {
        struct Visitor<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Visitor<T> {
            type Value = T;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an object")
            }
            fn visit_map<M: de::MapAccess<'de>>(self, map: M) -> Result<T, M::Error> {
                T::deserialize(de::value::MapAccessDeserializer::new(map))
            }
        }
        deserializer.deserialize_map(Visitor(PhantomData)).map(Object)
    }
}

/// An array that cannot grow to many times the size of its text.
struct List<T>(Vec<T>);

impl<T> Default for List<T> {
    fn default() -> List<T> {
        List(Vec::new())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<List<T>, D::Error> {
        struct Visitor<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Visitor<T> {
            type Value = List<T>;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an array")
            }
            fn visit_seq<S: de::SeqAccess<'de>>(self, mut array: S) -> Result<List<T>, S::Error> {
                let mut items = Vec::new();
                while let Some(item) = array.next_element()? {
                    if items.len() == convert::MAX_ITEMS {
                        return Err(de::Error::custom(convert::too_many_items()));
                    }
                    items.push(item);
                }
                Ok(List(items))
            }
        }
        deserializer.deserialize_seq(Visitor(PhantomData))
    }
}

fn list(items: List<Data>) -> Vec<Bytes> {
    items.0.into_iter().map(|item| item.0).collect()
}

/// Declares a request body: the fields that every request has, its own, and their operation. Serde
/// cannot refuse unknown fields in a struct that flattens another.
macro_rules! body {
    ($name:ident { $($field:ident: $kind:ty),* } => $operation:expr) => {
        #[derive(Default, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            id: Data,
            id_is_random: bool,
            saved_only: bool,
            timeout_ms: u32,
            sent_after_ms: Option<u64>,
            $($field: $kind),*
        }

        impl From<$name> for api::Request {
            fn from(body: $name) -> api::Request {
                let $name { $($field,)* .. } = body;
                api::Request {
                    attempt: Default::default(),
                    sequence: 0,
                    id: body.id.0,
                    id_is_random: body.id_is_random,
                    saved_only: body.saved_only,
                    timeout_ms: body.timeout_ms,
                    sent_after_ms: body.sent_after_ms,
                    operation: Some($operation),
                }
            }
        }
    };
}

body! {
    Read { keys: List<Data>, prefixes: List<Data>, ranges: List<Object<Range>>, max_age_ms: Option<u32>, min_epoch: Option<u64> }
    => Operation::Read(api::Read {
        max_age_ms,
        min_epoch,
        keys: list(keys),
        prefixes: list(prefixes),
        ranges: ranges.0.into_iter().map(|Object(range)| range.into()).collect(),
    })
}

body! {
    Update { checks: List<Object<Check>>, mutations: List<Object<Mutation>> }
    => Operation::Update(api::Update {
        checks: checks.0.into_iter().map(|Object(check)| check.into()).collect(),
        mutations: mutations.0.into_iter().map(|Object(mutation)| mutation.into()).collect(),
    })
}

body! {
    Call {
        procedure: String,
        args: List<Data>,
        reads: List<Data>,
        writes: List<Data>,
        read_prefixes: List<Data>,
        write_prefixes: List<Data>,
        deposits: List<Data>,
        ranges: List<Object<Range>>,
        discover: bool
    } => Operation::Call(api::Call {
        procedure,
        args: list(args),
        reads: list(reads),
        writes: list(writes),
        read_prefixes: list(read_prefixes),
        write_prefixes: list(write_prefixes),
        deposits: list(deposits),
        ranges: ranges.0.into_iter().map(|Object(range)| range.into()).collect(),
        discover,
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Range {
    prefix: Data,
    limit: u32,
    after: Option<Data>,
    #[serde(default)]
    reverse: bool,
    #[serde(default)]
    write: bool,
}

impl From<Range> for api::Range {
    fn from(Range { prefix, limit, after, reverse, write }: Range) -> api::Range {
        api::Range { prefix: prefix.0, limit, after: after.unwrap_or_default().0, reverse, write }
    }
}

/// Parses one of a request's `ranges`.
pub fn parse_range(text: &str) -> serde_json::Result<api::Range> {
    parse::<Range>(text.as_bytes()).map(Into::into)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Check {
    key: Data,
    exists: Option<bool>,
    equals: Option<Data>,
    at_least: Option<i64>,
    at_most: Option<i64>,
}

impl From<Check> for api::Check {
    fn from(check: Check) -> api::Check {
        let condition = only([
            check.exists.map(Condition::Exists),
            check.equals.map(|value| Condition::Equals(value.0)),
            check.at_least.map(Condition::AtLeast),
            check.at_most.map(Condition::AtMost),
        ]);
        api::Check { key: check.key.0, condition }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutation {
    key: Data,
    put: Option<Data>,
    delete: Option<bool>,
    add: Option<i64>,
    deposit: Option<i64>,
    delete_first: Option<u32>,
}

impl From<Mutation> for api::Mutation {
    fn from(mutation: Mutation) -> api::Mutation {
        let change = only([
            mutation.put.map(|value| Change::Put(value.0)),
            mutation.delete.map(Change::Delete),
            mutation.add.map(Change::Add),
            mutation.deposit.map(Change::Deposit),
            mutation.delete_first.map(Change::DeleteFirst),
        ]);
        api::Mutation { key: mutation.key.0, change }
    }
}

/// The one choice that was made. Several count as none, which is refused later.
fn only<T>(choices: impl IntoIterator<Item = Option<T>>) -> Option<T> {
    let mut made = choices.into_iter().flatten();
    made.next().filter(|_| made.next().is_none())
}

pub fn data(bytes: &[u8]) -> Value {
    str::from_utf8(bytes)
        .map_or_else(|_| json!({"base64": BASE64_STANDARD.encode(bytes)}), Value::from)
}

/// Parses `{"key": ..., "value": ...}`.
pub fn parse_row(text: &[u8]) -> serde_json::Result<api::Row> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Row {
        key: Data,
        value: Data,
    }
    parse(text).map(|Row { key, value }| api::Row { key: key.0, value: value.0 })
}

/// Appends a row as an answer has it, without the cost of a [`Value`].
pub fn write_row(out: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for (before, bytes) in [(r#"{"key":"#, key), (r#","value":"#, value)] {
        out.extend_from_slice(before.as_bytes());
        write_data(out, bytes);
    }
    out.push(b'}');
}

/// Appends what [`data`] gives.
pub fn write_data(out: &mut Vec<u8>, bytes: &[u8]) {
    if let Ok(text) = str::from_utf8(bytes) {
        return serde_json::to_writer(out, text).expect("a vector takes any bytes");
    }
    for part in [r#"{"base64":""#, &BASE64_STANDARD.encode(bytes), r#""}"#] {
        out.extend_from_slice(part.as_bytes());
    }
}

/// Leaves out what is absent or empty.
pub fn answer(answer: &api::Answer) -> Value {
    let status = answer.status().as_str_name().trim_start_matches("STATUS_").to_lowercase();
    let mut object = json!({"status": status});
    if let Some(at) = answer.position {
        object["position"] = position(at);
    }
    if let Some(api::Reason { code, message, retryable, retry_after_ms, .. }) = &answer.reason {
        object["reason"] = json!({"code": code, "message": message, "retryable": retryable});
        if *retry_after_ms > 0 {
            object["reason"]["retry_after_ms"] = json!(retry_after_ms);
        }
    }
    if let Some(age_ms) = answer.age_ms {
        object["age_ms"] = json!(age_ms);
    }
    if !answer.result.is_empty() {
        object["result"] = data(&answer.result);
    }
    if !answer.rows.is_empty() {
        let row = |row: &api::Row| json!({"key": data(&row.key), "value": data(&row.value)});
        object["rows"] = answer.rows.iter().map(row).collect();
    }
    if !answer.modules.is_empty() {
        object["modules"] = answer.modules.iter().map(module).collect();
    }
    if let Some(found) = &answer.found {
        object["found"] = self::answer(found);
    }
    object
}

fn position(at: api::Position) -> Value {
    json!({"epoch": at.epoch, "index": at.index})
}

fn module(module: &api::Module) -> Value {
    fn earlier(api::EarlierCode { version, digest, size_bytes }: &api::EarlierCode) -> Value {
        json!({"version": version, "digest": digest, "size_bytes": size_bytes})
    }
    json!({
        "name": module.name,
        "version": module.version,
        "digest": module.digest,
        "deployed": module.deployed.map(position),
        "size_bytes": module.size_bytes,
        "origin": module.origin,
        "disabled": module.disabled,
        "restorable": module.restorable.iter().map(earlier).collect::<Value>(),
    })
}

fn node(node: &api::Node) -> Value {
    let (role, group, number) = node.group.expect("every node is in a group").labels();
    json!({"name": node.name, "role": role, group: number, "zone": node.zone, "address": node.address})
}

/// `giver` is the node that has given the description and the ticket, or empty for a proxy.
pub fn cluster(cluster: &api::Cluster, giver: &str, ticket: Option<u64>) -> Value {
    json!({
        "id": cluster.id,
        "identity": cluster.addressed_as(),
        "founding": cluster.founding,
        "history": cluster.history,
        "bounded_reads": cluster.bounded_reads,
        "partitions": cluster.partitions,
        "lanes": cluster.lanes,
        "request_ttl_s": cluster.request_ttl_s,
        "nodes": cluster.nodes.iter().map(node).collect::<Value>(),
        "node": giver,
        "ticket": ticket.map(|it| format!("{it:016x}")).unwrap_or_default(),
    })
}

fn load(load: &api::Load) -> Value {
    json!({
        "busy_share": load.busy_share,
        "cpu_cores": load.cpu_cores,
        "log_sync_ms": load.log_sync_ms,
        "per_second": load.per_second,
        "waits": load.waits.iter().map(wait_range).collect::<Value>(),
        "procedures": load.procedures.iter().map(procedure_load).collect::<Value>(),
    })
}

fn procedure_load(load: &api::ProcedureLoad) -> Value {
    let api::ProcedureLoad { name, committed, aborted, refused, stale_runs } = load;
    json!({"name": name, "committed": committed, "aborted": aborted, "refused": refused, "stale_runs": stale_runs})
}

fn wait_range(range: &api::WaitRange) -> Value {
    json!({"above_ms": range.above_ms, "up_to_ms": range.up_to_ms, "count": range.count})
}

fn busy_key(busy: &api::BusyKey) -> Value {
    json!({"key": data(&busy.key), "writes_per_second": busy.writes_per_second})
}

fn contended_set(set: &api::ContendedSet) -> Value {
    json!({
        "busiest_tag": data(&set.busiest_tag),
        "tags": set.tags,
        "host": set.host,
        "writes_per_second": set.writes_per_second,
        "bridges_per_second": set.bridges_per_second,
    })
}

fn stage_times(times: &api::StageTimes) -> Value {
    fn group(api::StageGroup { up_to_us, count, stage_us }: &api::StageGroup) -> Value {
        json!({"up_to_us": up_to_us, "count": count, "stage_us": stage_us})
    }
    json!({"stages": times.stages, "groups": times.groups.iter().map(group).collect::<Value>()})
}

pub fn status(status: &api::NodeStatus) -> Value {
    json!({
        "node": status.node.as_ref().map(node),
        "pid": status.pid,
        "serving": status.serving,
        "lane_leader": status.lane_leader,
        "epoch_leader": status.epoch_leader,
        "epoch": status.epoch,
        "durable_epoch": status.durable_epoch,
        "cpu_seconds": status.cpu_seconds,
        "resident_bytes": status.resident_bytes,
        "notes": status.notes,
        "counters": status.counters,
        "lane_voter": status.lane_voter,
        "epoch_voter": status.epoch_voter,
        "build": status.build,
        "format": status.format,
        "newest_format": status.newest_format,
        "oldest_stored_format": status.oldest_stored_format,
        "lag_epochs": status.lag_epochs,
        "load": status.load.as_ref().map(load),
        "busiest_keys": status.busiest_keys.iter().map(busy_key).collect::<Value>(),
        "moves": status.moves.iter().map(|it| json!({"source": it.source, "target": it.target, "slots": it.slots, "phase": it.phase})).collect::<Value>(),
        "contended_sets": status.contended_sets.iter().map(contended_set).collect::<Value>(),
        "replacements": status.replacements,
        "stage_times": status.stage_times.as_ref().map(stage_times),
    })
}

pub fn tokens(list: &api::TokenList) -> Value {
    fn token(api::Token { name, role, procedures, read, weight, .. }: &api::Token) -> Value {
        json!({"name": name, "role": role, "procedures": procedures, "read": read, "weight": weight})
    }
    json!({"tokens": list.tokens.iter().map(token).collect::<Vec<_>>(), "version": list.version})
}

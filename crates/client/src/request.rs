//! Building requests.
//!
//! The builders write protobuf as they go, so a request is one buffer however many keys it has,
//! and sending it again is a copy. The field numbers are those of `lockstep.proto`; the test at
//! the end holds the two together.

mod decoded;

use std::time::Duration;

use bytes::Bytes;
use lockstep_api::{self as api, check::Condition, mutation::Change};
use lockstep_model::{
    LaneId, LogTime, PartitionId, Placement, Slot, explicit_tag, message::fingerprint, tag_of,
};
use prost::{Message, encoding};

use crate::{
    Range,
    ids::{self, Id},
    throttle::CallClass,
};

// Each operation's field in `api::Request`.
const READ: u32 = 5;
const UPDATE: u32 = 6;
const CALL: u32 = 7;
const DEPLOY: u32 = 8;
const LIST_MODULES: u32 = 9;
const LOOK_UP: u32 = 10;
const ROLL_BACK: u32 = 11;
const DISABLE: u32 = 12;
const ENABLE: u32 = 13;
const IMPORT_RECEIPT: u32 = 17;

const UNNAMED_VERSION: &str =
    "this client may send a change twice, so name the version that it creates";

/// Every partition may be down, and those that are up may own no slots.
const MAX_AVOIDED: usize = 8;
const MAX_DRAWS: usize = 100;

/// A transaction, ready to send. Made from a [`Read`], an [`Update`] or a [`Call`].
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The operation's field in `api::Request`, and its encoding.
    field: u32,
    body: Vec<u8>,
    id: Id,
    /// Whether the client drew the id for this very request.
    id_is_random: bool,
    /// The tag of the first key, where a generated id is placed.
    tag: Id,
    /// The rank of the list that holds that key. See [`Request::touch`].
    tag_rank: u8,
    has_many_tags: bool,
    writes: bool,
    /// Of a read. It is not in the body until the read is [bound](Request::bind).
    pub(crate) max_age_ms: Option<u32>,
    /// In place of the greatest epoch that the client has seen.
    min_epoch: Option<u64>,
    /// The fingerprint of its procedure, if it is a call that may be throttled.
    procedure: Option<u64>,
    /// Why it must not be sent, if it would not do what its caller asked for.
    pub(crate) mistake: Option<&'static str>,
    pub(crate) saved_only: bool,
    pub(crate) timeout: Option<Duration>,
    sent_after_ms: Option<u64>,
    lane: Option<u16>,
    /// The partitions that have refused its earlier ids.
    avoided: Option<Box<(Placement, Vec<PartitionId>)>>,
}

/// Reads keys, prefixes and ranges at one point in the order.
#[derive(Clone, Debug)]
pub struct Read(Request);

/// Applies its mutations in order if all its checks hold, and otherwise aborts.
#[derive(Clone, Debug)]
pub struct Update(Request);

/// Runs a deployed procedure. If it declares no keys, reconnaissance finds them.
#[derive(Clone, Debug)]
pub struct Call {
    request: Request,
    declares: bool,
}

impl Request {
    fn new(field: u32, body: Vec<u8>) -> Request {
        Request { field, body, ..Default::default() }
    }

    fn change(field: u32, body: Vec<u8>, version: u32) -> Request {
        Request { mistake: (version == 0).then_some(UNNAMED_VERSION), ..Request::new(field, body) }
    }

    pub fn list_modules() -> Request {
        Request::new(LIST_MODULES, Vec::new())
    }

    pub fn look_up(id: impl AsRef<[u8]>) -> Request {
        Request::new(LOOK_UP, Vec::new()).id(id)
    }

    /// Leaves a receipt from an export, unless its id has one. It is answered as a repeat of that receipt's request would be.
    pub fn import_receipt(receipt: Bytes) -> Request {
        Request::new(IMPORT_RECEIPT, api::ImportReceipt { receipt }.encode_to_vec())
    }

    /// Creates exactly this version. [`Client::deploy`](crate::Client::deploy) finds the next one.
    /// Version 0 is refused: the client may send a request twice, and a late copy could undo a newer deploy.
    pub fn deploy(name: &str, code: Bytes, version: u32) -> Request {
        Request::change(
            DEPLOY,
            api::Deploy { name: name.into(), code, version }.encode_to_vec(),
            version,
        )
    }

    /// Creates exactly this version, with the code of version `to`, or by default the code that was
    /// replaced when the current code was deployed. Version 0 is refused: the client may send a
    /// request twice, and each copy would roll back once.
    pub fn roll_back(name: &str, to: Option<u32>, version: u32) -> Request {
        let roll_back = api::RollBack { name: name.into(), to: to.unwrap_or(0), version };
        let mut request = Request::change(ROLL_BACK, roll_back.encode_to_vec(), version);
        if to == Some(0) {
            // On the wire, 0 means the previous code.
            request.mistake = Some("there is no version 0 to roll back to: versions count from 1");
        }
        request
    }

    /// Creates exactly this version of the module, with `MODULE.PROCEDURE` disabled or enabled.
    /// Version 0 is refused: a late copy could undo a newer change.
    pub fn set_disabled(procedure: &str, disabled: bool, version: u32) -> Request {
        let switch = api::ProcedureSwitch { procedure: procedure.into(), version };
        Request::change(if disabled { DISABLE } else { ENABLE }, switch.encode_to_vec(), version)
    }

    /// Sets the id under which the request takes effect at most once. Start it with the `{tag}` of
    /// one of the request's keys, and no other partition is involved. An id of your own choosing leaves
    /// a receipt on disk for ever, and one from [`Client::new_id`](crate::Client::new_id) does not.
    pub fn id(mut self, id: impl AsRef<[u8]>) -> Request {
        (self.id, self.id_is_random) = (Id::from_slice(id.as_ref()), false);
        if self.needs_id() {
            self.mistake = Some("the id is empty, so a repeat would run again: give one, or none");
        }
        self
    }

    /// Sets a deadline: a copy that arrives over 10 s after this log time does not run. It gets the
    /// outcome on record for its id, or else is refused as `too_old`.
    pub fn sent_after_ms(mut self, log_time_ms: u64) -> Request {
        self.sent_after_ms = Some(log_time_ms);
        self
    }

    /// Asks for an answer as soon as the request is saved, without waiting for its outcome.
    /// With an [id](Request::id) of yours, which another request may have, it waits all the same.
    pub fn saved_only(mut self) -> Request {
        self.saved_only = true;
        self
    }

    /// Sets how long the request is tried for: at most five minutes.
    pub fn timeout(mut self, timeout: Duration) -> Request {
        self.timeout = Some(timeout);
        self
    }

    /// Gives a write that has no id a random one. Without a date, that id leaves a receipt.
    pub(crate) fn identified_at(mut self, date: Option<LogTime>) -> Request {
        if self.needs_id() {
            self.draw_id(date);
        }
        self
    }

    pub(crate) fn needs_id(&self) -> bool {
        self.writes && self.id.is_empty()
    }

    pub(crate) fn draw_id(&mut self, date: Option<LogTime>) {
        for _ in 0..MAX_DRAWS {
            (self.id, self.id_is_random) = (ids::fresh(&self.tag, date), true);
            if !self.is_on_avoided_partition() {
                return;
            }
        }
    }

    /// If only chance has placed its id on the partition for which it is refused, keeps its next ids off that one.
    pub(crate) fn avoid(&mut self, refusal: &api::Reason, placement: &Placement) -> bool {
        let is_refused_at = |home: &PartitionId| refusal.partition == Some(home.0.into());
        let home = self.home(placement).filter(|_| self.id_is_random && self.tag.is_empty());
        let Some(home) = home.filter(is_refused_at) else { return false };
        let mut avoided = self.avoided.take().map_or_else(Vec::new, |it| it.1);
        avoided.push(home);
        let may_succeed = avoided.len() < MAX_AVOIDED.min(placement.topology().partitions.into());
        self.avoided = Some(Box::new((placement.clone(), avoided)));
        may_succeed
    }

    fn is_on_avoided_partition(&self) -> bool {
        let Some((placement, avoided)) = self.avoided.as_deref() else { return false };
        self.home(placement).is_some_and(|home| avoided.contains(&home))
    }

    pub fn get_id(&self) -> Option<&[u8]> {
        (!self.id.is_empty()).then_some(&self.id)
    }

    /// The lane that feeds the partition on which the request will probably run: that of its id's
    /// `{tag}`, or else of its first key, or else of its id. See `clients/PROTOCOL.md`.
    pub(crate) fn home_lane(&self, placement: &Placement) -> Option<LaneId> {
        let chosen = self.lane.map(|lane| LaneId(lane % placement.topology().lanes));
        chosen.or_else(|| self.home(placement).map(|home| placement.dispatcher_of(home)))
    }

    /// Sends it first to this lane, modulo their number, and not to the one that is nearest to its keys.
    /// That is only slower, and serves to measure callers that ignore placement.
    pub fn via_lane(self, lane: u16) -> Request {
        Request { lane: Some(lane), ..self }
    }

    pub(crate) fn class(&self, placement: &Placement) -> Option<CallClass> {
        Some((self.procedure?, self.home(placement)?))
    }

    /// Sends it even while the cluster asks for fewer calls of its procedure.
    pub fn unthrottled(self) -> Request {
        Request { procedure: None, ..self }
    }

    fn home(&self, placement: &Placement) -> Option<PartitionId> {
        let candidates = [explicit_tag(&self.id).unwrap_or_default(), &self.tag, &self.id];
        let tag = candidates.into_iter().find(|tag| !tag.is_empty())?;
        Some(placement.partition_of_slot(Slot::of_tag(tag)))
    }

    /// Puts the bounds of a read in its body. Gives its partition, if one replica has all its keys.
    pub(crate) fn bind(&mut self, seen: u64, placement: &Placement) -> Option<PartitionId> {
        encoding::uint32::encode(4, &self.max_age_ms?, &mut self.body);
        encoding::uint64::encode(5, &self.min_epoch.unwrap_or(seen), &mut self.body);
        let home =
            self.home(placement).filter(|_| self.size_bytes() <= api::MAX_MESSAGE_BYTES / 2)?;
        let is_all_at_home = || {
            let api::Read { keys, prefixes, ranges, .. } =
                api::Read::decode(&self.body[..]).ok()?;
            let mut all = keys.iter().chain(&prefixes).chain(ranges.iter().map(|it| &it.prefix));
            Some(all.all(|key| placement.partition_of(key) == home))
        };
        (!self.has_many_tags || is_all_at_home()?).then_some(home)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.body.len() + self.id.len()
    }

    /// Appends one copy to an encoded `api::Requests`. It leaves out default values, since a sequencer
    /// checks a request that has them more slowly.
    pub(crate) fn append_to(
        &self,
        frame: &mut Vec<u8>,
        sequence: u64,
        timeout_ms: u32,
        attempt: Option<u128>,
    ) {
        let delimited = |length: usize| 1 + prost::length_delimiter_len(length) + length;
        let numbers = [
            (1, sequence),
            (3, self.saved_only.into()),
            (4, timeout_ms.into()),
            (14, self.id_is_random.into()),
        ];
        let numbers = numbers.iter().filter(|(_, number)| *number != 0);
        let lengths = numbers.clone().map(|(field, it)| encoding::uint64::encoded_len(*field, it));
        let length = lengths.sum::<usize>()
            + if self.id.is_empty() { 0 } else { delimited(self.id.len()) }
            + self.sent_after_ms.map_or(0, |date| encoding::uint64::encoded_len(15, &date))
            + attempt.map_or(0, |it| 1 + delimited(size_of_val(&it)))
            + usize::from(self.field > 15)
            + delimited(self.body.len());
        open(frame, 1, length);
        if let Some(attempt) = attempt {
            encoding::encode_key(16, encoding::WireType::LengthDelimited, frame);
            frame.push(size_of_val(&attempt) as u8);
            frame.extend(attempt.to_be_bytes());
        }
        numbers.for_each(|(field, number)| encoding::uint64::encode(*field, number, frame));
        if !self.id.is_empty() {
            append(frame, 2, &self.id);
        }
        if let Some(date) = self.sent_after_ms {
            encoding::uint64::encode(15, &date, frame);
        }
        append(frame, self.field, &self.body);
    }

    /// The first key is the first of the list with the lowest `rank`, in whatever order the builder
    /// is called. So every client finds the same first key in the same request.
    fn touch(&mut self, key: &[u8], write: bool, rank: u8) {
        self.writes |= write;
        if self.tag.is_empty() || rank < self.tag_rank {
            (self.tag, self.tag_rank) = (Id::from_slice(tag_of(key)), rank);
        }
    }
}

fn open(buffer: &mut Vec<u8>, field: u32, length: usize) {
    encoding::encode_key(field, encoding::WireType::LengthDelimited, buffer);
    encoding::encode_varint(length as u64, buffer);
}

fn append(buffer: &mut Vec<u8>, field: u32, bytes: &[u8]) {
    open(buffer, field, bytes.len());
    buffer.extend_from_slice(bytes);
}

fn owned(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}

impl Read {
    pub fn new() -> Read {
        Read(Request::new(READ, Vec::new()))
    }

    pub fn key(mut self, key: impl AsRef<[u8]>) -> Read {
        self.touch(key.as_ref(), 0);
        append(&mut self.0.body, 1, key.as_ref());
        self
    }

    /// The prefix must contain a whole `{tag}`.
    pub fn prefix(mut self, prefix: impl AsRef<[u8]>) -> Read {
        self.touch(prefix.as_ref(), 1);
        append(&mut self.0.body, 2, prefix.as_ref());
        self
    }

    pub fn range(mut self, Range(range): Range) -> Read {
        self.touch(&range.prefix, 2);
        encoding::message::encode(3, &range, &mut self.0.body);
        self
    }

    /// Lets the rows be this old, so that one replica can answer at once. They are still all of one epoch, and never
    /// older than what this client has seen or written.
    pub fn max_age(mut self, max_age: Duration) -> Read {
        self.0.max_age_ms = Some(max_age.as_millis().try_into().unwrap_or(u32::MAX));
        self
    }

    fn touch(&mut self, key: &[u8], rank: u8) {
        self.0.has_many_tags |= !self.0.tag.is_empty() && self.0.tag[..] != *tag_of(key);
        self.0.touch(key, false, rank);
    }
}

impl Update {
    pub fn new() -> Update {
        Update(Request::new(UPDATE, Vec::new()))
    }

    pub fn exists(self, key: impl AsRef<[u8]>) -> Update {
        self.check(owned(key), Condition::Exists(true))
    }

    pub fn absent(self, key: impl AsRef<[u8]>) -> Update {
        self.check(owned(key), Condition::Exists(false))
    }

    pub fn equals(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Update {
        self.check(owned(key), Condition::Equals(owned(value)))
    }

    pub fn at_least(self, key: impl AsRef<[u8]>, number: i64) -> Update {
        self.check(owned(key), Condition::AtLeast(number))
    }

    pub fn at_most(self, key: impl AsRef<[u8]>, number: i64) -> Update {
        self.check(owned(key), Condition::AtMost(number))
    }

    pub fn put(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Update {
        self.mutate(owned(key), Change::Put(owned(value)))
    }

    pub fn delete(self, key: impl AsRef<[u8]>) -> Update {
        self.mutate(owned(key), Change::Delete(true))
    }

    /// Deletes the first rows of a prefix, up to `rows`. The result is the number deleted, in decimal.
    pub fn delete_first(self, prefix: impl AsRef<[u8]>, rows: u32) -> Update {
        self.mutate(owned(prefix), Change::DeleteFirst(rows))
    }

    pub fn add(self, key: impl AsRef<[u8]>, number: i64) -> Update {
        self.mutate(owned(key), Change::Add(number))
    }

    /// Adds without reading the key, so it never aborts, and waits for no other deposit.
    pub fn deposit(self, key: impl AsRef<[u8]>, number: i64) -> Update {
        self.mutate(owned(key), Change::Deposit(number))
    }

    fn check(mut self, key: Bytes, condition: Condition) -> Update {
        self.0.touch(&key, false, 0);
        let check = api::Check { key, condition: Some(condition) };
        encoding::message::encode(1, &check, &mut self.0.body);
        self
    }

    fn mutate(mut self, key: Bytes, change: Change) -> Update {
        self.0.touch(&key, true, 1);
        let mutation = api::Mutation { key, change: Some(change) };
        encoding::message::encode(2, &mutation, &mut self.0.body);
        self
    }
}

impl Call {
    /// `procedure` is `MODULE.PROCEDURE`.
    pub fn new(procedure: &str) -> Call {
        let mut body = Vec::with_capacity(192);
        append(&mut body, 1, procedure.as_bytes());
        let procedure = Some(fingerprint(procedure.as_bytes()));
        Call { request: Request { procedure, ..Request::new(CALL, body) }, declares: false }
    }

    pub fn arg(mut self, arg: impl AsRef<[u8]>) -> Call {
        append(&mut self.request.body, 2, arg.as_ref());
        self
    }

    /// Adds an argument that is a number, as decimal text.
    pub fn number(self, number: impl itoa::Integer) -> Call {
        self.arg(itoa::Buffer::new().format(number))
    }

    pub fn read(self, key: impl AsRef<[u8]>) -> Call {
        self.declare(3, key.as_ref(), false, 2)
    }

    pub fn write(self, key: impl AsRef<[u8]>) -> Call {
        self.declare(4, key.as_ref(), true, 0)
    }

    pub fn read_prefix(self, prefix: impl AsRef<[u8]>) -> Call {
        self.declare(5, prefix.as_ref(), false, 3)
    }

    pub fn write_prefix(self, prefix: impl AsRef<[u8]>) -> Call {
        self.declare(6, prefix.as_ref(), true, 1)
    }

    /// Declares a key that the procedure only deposits into. Such a key does not become hot.
    pub fn deposit(self, key: impl AsRef<[u8]>) -> Call {
        self.declare(8, key.as_ref(), true, 5)
    }

    pub fn range(mut self, Range(range): Range) -> Call {
        self.declares = true;
        self.request.touch(&range.prefix, range.write, 4);
        encoding::message::encode(9, &range, &mut self.request.body);
        self
    }

    /// Lets reconnaissance add to the declared keys.
    pub fn discover(mut self) -> Call {
        self.request.writes = true;
        encoding::bool::encode(7, &true, &mut self.request.body);
        self
    }

    fn declare(mut self, field: u32, key: &[u8], write: bool, rank: u8) -> Call {
        self.declares = true;
        self.request.touch(key, write, rank);
        append(&mut self.request.body, field, key);
        self
    }
}

impl Default for Read {
    fn default() -> Read {
        Read::new()
    }
}

impl Default for Update {
    fn default() -> Update {
        Update::new()
    }
}

impl From<Read> for Request {
    fn from(read: Read) -> Request {
        read.0
    }
}

impl From<Update> for Request {
    fn from(update: Update) -> Request {
        update.0
    }
}

impl From<Call> for Request {
    fn from(Call { mut request, declares }: Call) -> Request {
        request.writes |= !declares;
        request
    }
}

#[cfg(test)]
mod tests {
    use api::request::Operation;
    use lockstep_model::limits;

    use super::*;

    fn on_the_wire(request: impl Into<Request>) -> api::Request {
        let mut frame = Vec::new();
        request
            .into()
            .identified_at(Some(LogTime { millis: 5 }))
            .append_to(&mut frame, 300, 9000, None);
        api::Requests::decode(&frame[..]).unwrap().requests.remove(0)
    }

    #[test]
    fn requests_are_placed_as_the_shared_vectors_say() {
        type Declare = fn(Call, String) -> Call;
        let vectors = include_str!("../../../clients/placement.json");
        for vector in serde_json::from_str::<Vec<serde_json::Value>>(vectors).unwrap() {
            let fields = &vector["request"];
            let keys = |list: &str| -> Vec<String> {
                serde_json::from_value(fields[list].clone()).unwrap_or_default()
            };
            // Each builder is given the lists that count least first.
            let request: Request = match fields["op"].as_str().unwrap() {
                "read" => {
                    let read = keys("prefixes").into_iter().fold(Read::new(), Read::prefix);
                    keys("keys").into_iter().fold(read, Read::key).into()
                }
                "update" => {
                    let update = keys("mutations").into_iter().fold(Update::new(), Update::delete);
                    keys("checks").into_iter().fold(update, Update::exists).into()
                }
                "call" => {
                    let lists: [(_, Declare); 5] = [
                        ("deposits", Call::deposit),
                        ("read_prefixes", Call::read_prefix),
                        ("reads", Call::read),
                        ("write_prefixes", Call::write_prefix),
                        ("writes", Call::write),
                    ];
                    let declare = |call, (list, add)| keys(list).into_iter().fold(call, add);
                    lists.into_iter().fold(Call::new("m.p"), declare).into()
                }
                "look_up" => Request::look_up(""),
                _ => Request::list_modules(),
            };
            let request = request.id(fields["id"].as_str().unwrap_or_default());
            let number = |name: &str| vector[name].as_u64().map(|number| number as u16);
            let (partitions, lanes) = (number("partitions").unwrap(), number("lanes").unwrap());
            let chosen = request
                .clone()
                .via_lane(7)
                .home_lane(&lockstep_model::Topology { partitions, lanes }.into());
            assert_eq!(chosen, Some(LaneId(7 % lanes)));
            let lane = request.home_lane(&lockstep_model::Topology { partitions, lanes }.into());
            assert_eq!(lane, number("lane").map(LaneId), "{vector}");
        }
    }

    #[test]
    fn the_builders_write_what_the_proto_file_says() {
        let list = |key: &'static str| vec![Bytes::from(key)];
        let call = Operation::Call(api::Call {
            ranges: Vec::new(),
            procedure: "m.p".into(),
            args: list("a"),
            reads: list("r"),
            writes: list("w"),
            read_prefixes: list("{r}"),
            write_prefixes: list("{w}"),
            discover: true,
            deposits: list("d"),
        });
        let read = Operation::Read(api::Read {
            keys: list("k"),
            prefixes: list("{p}"),
            ..Default::default()
        });
        let update = Operation::Update(api::Update {
            checks: vec![api::Check { key: "k".into(), condition: Some(Condition::AtLeast(3)) }],
            mutations: vec![api::Mutation { key: "k".into(), change: Some(Change::Add(-3)) }],
        });
        let deploy = api::Deploy { name: "m".into(), code: vec![7; 500].into(), version: 2 };
        let roll_back = api::RollBack { name: "m".into(), to: 1, version: 3 };
        let switch = api::ProcedureSwitch { procedure: "m.p".into(), version: 4 };
        let built_call = Call::new("m.p").arg("a").write("w").write_prefix("{w}");
        let built_call = built_call.read("r").read_prefix("{r}").deposit("d").discover();

        for (request, operation) in [
            (built_call.into(), call),
            (Read::new().key("k").prefix("{p}").into(), read),
            (Update::new().at_least("k", 3).add("k", -3).into(), update),
            (Request::deploy("m", deploy.code.clone(), 2), Operation::Deploy(deploy)),
            (Request::roll_back("m", Some(1), 3), Operation::RollBack(roll_back)),
            (Request::set_disabled("m.p", true, 4), Operation::Disable(switch.clone())),
            (Request::set_disabled("m.p", false, 4), Operation::Enable(switch)),
            (Request::list_modules(), Operation::ListModules(api::ListModules {})),
            (Request::look_up("mine"), Operation::LookUp(api::LookUp {})),
        ] {
            let expected = api::Request {
                attempt: Default::default(),
                sequence: 300,
                id: "mine".into(),
                id_is_random: false,
                saved_only: true,
                timeout_ms: 9000,
                sent_after_ms: Some(7),
                operation: Some(operation),
            };
            assert_eq!(on_the_wire(request.id("mine").saved_only().sent_after_ms(7)), expected);
        }
    }

    #[test]
    fn only_an_id_that_the_client_made_is_called_random() {
        let write = || Request::from(Update::new().add("k", 1));
        assert!(on_the_wire(write().identified_at(None)).id_is_random);
        assert!(!on_the_wire(write().id("mine").identified_at(None)).id_is_random);
        assert!(!on_the_wire(write().identified_at(None).id("mine")).id_is_random);
    }

    #[test]
    fn what_cannot_write_gets_no_id_and_so_may_return_much() {
        let has_id = |request: Request| request.identified_at(None).get_id().is_some();
        let view = || Call::new("shop.view").read("{ann}/coins").read_prefix("{ann}/i/");
        assert!(!has_id(Read::new().key("a").prefix("{b}").into()) && !has_id(view().into()));
        assert!(has_id(view().discover().into()) && has_id(view().write("c").into()));
    }

    #[test]
    fn a_write_gets_a_fresh_id_beside_its_first_key_and_a_read_gets_none() {
        let claim = || Call::new("m.claim").write("{bob}/coins").write("{drop}/stock");
        assert_eq!(tag_of(&on_the_wire(claim()).id), b"bob");
        assert_ne!(on_the_wire(claim()).id, on_the_wire(claim()).id);
        assert_eq!(tag_of(&on_the_wire(Update::new().put("plain", "1")).id), b"plain");
        for length in 200..300 {
            let id = on_the_wire(Update::new().put(vec![b'k'; length], "1")).id;
            assert!(id.len() <= limits::ID_BYTES);
        }
        assert!(!on_the_wire(Call::new("m.buy")).id.is_empty());
        assert!(on_the_wire(Call::new("m.view").read("{bob}/coins")).id.is_empty());
        assert!(on_the_wire(Read::new().key("k")).id.is_empty());
    }
}

//! Reads a call of a procedure from protobuf, straight into the lists that its transaction keeps.
//!
//! Nearly all requests are calls, and the generated decoder would build each of them a second time.
//! This reader takes only a well-formed call. It leaves any other request to [`wire`](crate::codec::wire),
//! which decodes it or says what is wrong. The field numbers are those of `lockstep.proto`.

use lockstep_model::txn::{Access, AccessKind};
use prost::encoding::{WireType, decode_varint};

use crate::codec::convert::{Call, Head, MAX_ITEMS};

const NUMBER: u8 = WireType::Varint as u8;
const BYTES: u8 = WireType::LengthDelimited as u8;
/// Each of a trade's lists fits in this many entries.
const USUAL_ITEMS: usize = 8;

/// What is left of a message.
struct Fields<'a> {
    rest: &'a [u8],
    /// A bit for each field that has been read.
    seen: u32,
}

impl<'a> Fields<'a> {
    /// The next field's number and wire type, and whether it came before. A key of several bytes gives
    /// a number above 15, which no field of a call has.
    #[inline]
    fn next(&mut self) -> Option<(u8, u8, bool)> {
        let key = *self.rest.split_off_first()?;
        let bit = 1 << (key >> 3);
        let is_repeat = self.seen & bit != 0;
        self.seen |= bit;
        Some((key >> 3, key & 7, is_repeat))
    }

    #[inline]
    fn number(&mut self) -> Option<u64> {
        decode_varint(&mut self.rest).ok()
    }

    #[inline]
    fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?.try_into().ok()?;
        self.rest.split_off(..length)
    }
}

/// Takes an encoded `Request`.
#[inline]
pub fn read(request: &[u8]) -> Option<(Head<'_>, Call<'_>)> {
    let (mut args, mut accesses) =
        (Vec::with_capacity(USUAL_ITEMS), Vec::with_capacity(USUAL_ITEMS));
    let add_access =
        |key: &[u8], prefix, kind| accesses.push(Access { key: key.into(), prefix, kind });
    let (head, procedure, discover) = visit(request, |arg| args.push(arg.into()), add_access)?;
    Some((head, Call { procedure: str::from_utf8(procedure).ok()?, args, accesses, discover }))
}

/// Shows each argument of an encoded `Request`, and the fields of each [`Access`]. Gives the procedure's
/// name, and whether the call discovers its keys.
#[inline]
pub fn visit(
    request: &[u8],
    mut on_arg: impl FnMut(&[u8]),
    mut on_access: impl FnMut(&[u8], bool, AccessKind),
) -> Option<(Head<'_>, &[u8], bool)> {
    let (head, mut fields) = read_head(request)?;
    let (mut procedure, mut discover) = (&[][..], false);
    for _ in 0..MAX_ITEMS {
        match fields.next() {
            None => return Some((head, procedure, discover)),
            Some((1, BYTES, false)) => procedure = fields.bytes()?,
            Some((2, BYTES, _)) => on_arg(fields.bytes()?),
            Some((7, NUMBER, false)) => discover = fields.number()? != 0,
            Some((list @ (3..=6 | 8), BYTES, _)) => {
                let kind = match list {
                    3 | 5 => AccessKind::Read,
                    4 | 6 => AccessKind::Write,
                    _ => AccessKind::Deposit,
                };
                on_access(fields.bytes()?, matches!(list, 5 | 6), kind)
            }
            _ => break,
        }
    }
    None
}

/// The head of an encoded `Request` and its procedure's name, if that is the first field of its call.
#[inline]
pub fn peek(request: &[u8]) -> Option<(Head<'_>, &[u8])> {
    let (head, mut fields) = read_head(request)?;
    fields.next().filter(|&field| field == (1, BYTES, false))?;
    Some((head, fields.bytes()?))
}

/// Also gives the fields of the call.
#[inline]
fn read_head(request: &[u8]) -> Option<(Head<'_>, Fields<'_>)> {
    let (mut fields, mut head, mut call) =
        (Fields { rest: request, seen: 0 }, Head::default(), None);
    while let Some(field) = fields.next() {
        match field {
            (1, NUMBER, false) => head.sequence = fields.number()?,
            (2, BYTES, false) => head.id = fields.bytes()?,
            (3, NUMBER, false) => head.saved_only = fields.number()? != 0,
            (4, NUMBER, false) => head.timeout_ms = fields.number()?.try_into().ok()?,
            (7, BYTES, false) => call = Some(fields.bytes()?),
            (14, NUMBER, false) => head.id_is_random = fields.number()? != 0,
            (15, NUMBER, false) => head.sent_after_ms = Some(fields.number()?),
            // The attempt, whose key has a second byte. It has been taken already.
            (16, BYTES, false) if fields.number()? == 1 => _ = fields.bytes()?,
            _ => return None,
        }
    }
    Some((head, Fields { rest: call?, seen: 0 }))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use lockstep_api::{self as api, request::Operation};
    use lockstep_model::{
        DatedId, Digest, IdKind, LogTime, Tenant, Topology, codec,
        txn::{Sealed, Txn},
    };
    use proptest::{collection::vec, prelude::*, sample::Index};
    use prost::Message;

    use super::*;
    use crate::codec::{convert, wire};

    fn request() -> impl Strategy<Value = api::Request> {
        let list = |pattern: &'static str, most| vec(pattern.prop_map(Bytes::from), 0..most);
        let (key, prefix) = (r"(\{[a-d]\})?(x|y|x{25,35})", r"\{[a-d]\}(x|y/)?");
        let lists = [list(key, 4), list(key, 4), list(key, 4), list(key, 2)];
        let dated = DatedId { prefix: b"{a}", date: LogTime { millis: 5 }, random: 77 }.text();
        let id = prop::sample::select(vec![vec![], b"{b}order".to_vec(), dated.to_vec()]);
        (lists, [list(prefix, 2), list(prefix, 2)], id, any::<([bool; 3], u64, u32, Option<u64>)>())
            .prop_map(|([args, reads, writes, deposits], prefixes, id, numbers)| {
                let ([discover, saved_only, id_is_random], sequence, timeout_ms, sent_after_ms) =
                    numbers;
                let ([read_prefixes, write_prefixes], procedure) = (prefixes, "m.p".into());
                // No `..`, so that a new field cannot be forgotten here.
                let call = api::Call {
                    procedure,
                    args,
                    reads,
                    writes,
                    read_prefixes,
                    write_prefixes,
                    discover,
                    deposits,
                    // A call with ranges is left to the generated decoder.
                    ranges: Vec::new(),
                };
                let (id, operation) = (id.into(), Some(Operation::Call(call)));
                api::Request {
                    attempt: vec![7; 16 * usize::from(saved_only)].into(),
                    sequence,
                    id,
                    saved_only,
                    timeout_ms,
                    id_is_random,
                    sent_after_ms,
                    operation,
                }
            })
    }

    /// A write without an id gets a random one, and without keys a random slot too.
    fn without_nonce(mut txn: Txn) -> Txn {
        let set = &mut txn.read_write_set;
        if let Some(request) = set.request.as_mut().filter(|it| it.kind == IdKind::Anonymous) {
            request.id = Digest([0; 16]);
            request.slot.0 *= u16::from(!set.accesses.is_empty());
        }
        txn
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_call_is_read_as_the_generated_decoder_reads_it(
            request in request(),
            damage in vec(any::<(Index, u8)>(), 0..3),
            appended in prop::option::weighted(0.1, request()),
        ) {
            let mut bytes = request.encode_to_vec();
            damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            bytes.extend(appended.iter().flat_map(Message::encode_to_vec));
            let Some((head, call)) = read(&bytes) else {
                prop_assert!(!damage.is_empty() || appended.is_some());
                return Ok(());
            };
            let decoded = wire::request(bytes.clone().into()).expect("it is well formed");
            prop_assert_eq!(head, Head::of(&decoded));
            let ours = call.seal(&head).map(Sealed::into_txn).map(without_nonce);
            prop_assert_eq!(ours.ok(), convert::transaction(&decoded).map(without_nonce).ok());
        }

        #[test]
        fn the_log_and_the_fingerprint_get_the_bytes_of_a_plain_encoding(
            request in request(),
            (tenant, conceals, looks_up) in any::<(u32, bool, bool)>(),
        ) {
            let mut request = request;
            if looks_up && !request.id.is_empty() {
                request.operation = Some(Operation::LookUp(api::LookUp {}));
            }
            let mut sealed = convert::seal(&request).unwrap();
            let Txn { read_write_set: set, op, .. } = sealed.txn();
            let digest = Digest::of(&[&codec::encode(&(&set.accesses, op))]);
            prop_assert!(set.request.is_none_or(|it| it.fingerprint == digest.0[..8]));
            if conceals {
                sealed.conceal_untouched_rows(&Topology { partitions: 5, lanes: 2 }.into());
            }
            let (mut txn, encoded) = sealed.encode_for(Tenant(tenant));
            txn.read_write_set.tenant = Tenant(tenant);
            prop_assert_eq!(encoded, codec::encode(&txn));
        }
    }
}

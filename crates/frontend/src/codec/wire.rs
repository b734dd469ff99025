//! Decoding requests from protobuf, one at a time and only once they are known to be modest.
//!
//! Two bytes on the wire can stand for an empty request or key, which takes up to a hundred times
//! that in memory, so decoding a whole message at once would let any client exhaust a node. Taking
//! requests singly also means that a malformed one is refused without ending its stream.

use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt};
use lockstep_api as api;
use lockstep_model::txn::Invalid;
use prost::{
    DecodeError, Message, Name,
    encoding::{self, DecodeContext, WireType},
};
use tonic::Status;

use crate::codec::{
    convert::{self, MAX_ITEMS},
    schema,
};

/// The field of `Requests`, and those of `Request` whose messages hold lists.
const REQUESTS_FIELD: u32 = 1;
const LIST_FIELDS: std::ops::RangeInclusive<u32> = 5..=7;
const ATTEMPT_FIELD: u32 = 16;

/// The message of any call but `Execute` and `Pipeline`.
pub fn message<T: Message + Name + Default>(encoded: Bytes) -> Result<T, Status> {
    schema::decode(encoded).map_err(|Invalid(problem)| Status::invalid_argument(problem))
}

fn malformed(error: DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}

/// Takes the next encoded `Request` off the front of an encoded `Requests`.
pub fn next_request(requests: &mut Bytes) -> Result<Option<Bytes>, Status> {
    if requests.is_empty() {
        return Ok(None);
    }
    let (field, kind) = encoding::decode_key(requests).map_err(malformed)?;
    if field != REQUESTS_FIELD {
        return Err(Status::invalid_argument(schema::unknown_field("Requests", field).0));
    }
    encoding::check_wire_type(WireType::LengthDelimited, kind).map_err(malformed)?;
    let length = encoding::decode_varint(requests).map_err(malformed)?;
    if length > requests.remaining() as u64 {
        return Err(Status::invalid_argument("a request is longer than the message that holds it"));
    }
    Ok(Some(requests.split_to(length as usize)))
}

/// The next request of a pipeline, or `None` at its end. `undecoded` is the rest of the message in hand.
pub fn poll_request<Error: Into<Status>>(
    input: &mut (impl Stream<Item = Result<Bytes, Error>> + Unpin),
    undecoded: &mut Bytes,
    context: &mut Context,
) -> Poll<Result<Option<Bytes>, Status>> {
    while undecoded.is_empty() {
        match ready!(input.poll_next_unpin(context)) {
            Some(message) => *undecoded = message.map_err(Into::into)?,
            None => return Poll::Ready(Ok(None)),
        }
    }
    Poll::Ready(next_request(undecoded))
}

/// The request, or the answer that refuses it.
pub fn request(encoded: Bytes) -> Result<api::Request, Box<api::Answer>> {
    let problem = if encoded.len() > 2 * MAX_ITEMS && count_items(encoded.clone()) > MAX_ITEMS {
        convert::too_many_items()
    } else {
        match schema::decode(encoded.clone()) {
            Ok(request) => return Ok(request),
            Err(problem) => problem,
        }
    };
    Err(api::Answer { sequence: sequence_of(encoded), ..convert::invalid(problem) }.into())
}

/// Whatever follows it may be broken, but the sequence normally comes first.
pub fn sequence_of(request: impl Buf) -> u64 {
    #[derive(Message)]
    struct Head {
        #[prost(uint64, tag = "1")]
        sequence: u64,
    }
    let mut head = Head::default();
    _ = head.merge(request);
    head.sequence
}

/// `None` if the request names no attempt, or is broken before that.
pub fn attempt_of(mut request: &[u8]) -> Option<&[u8]> {
    while !request.is_empty() {
        let (field, kind) = encoding::decode_key(&mut request).ok()?;
        if (field, kind) == (ATTEMPT_FIELD, WireType::LengthDelimited) {
            let length = prost::decode_length_delimiter(&mut request).ok()?;
            return request.get(..length).filter(|attempt| !attempt.is_empty());
        }
        encoding::skip_field(kind, field, &mut request, DecodeContext::default()).ok()?;
    }
    None
}

/// Counts up to the first error, which is as far as decoding would get.
fn count_items(request: Bytes) -> usize {
    let fields = |mut message| std::iter::from_fn(move || next_field(&mut message).ok()?);
    let operations = fields(request).filter(|(field, _)| LIST_FIELDS.contains(field));
    operations.map(|(_, operation)| fields(operation).count()).sum()
}

/// The number and contents of the next field that has a length.
fn next_field(message: &mut Bytes) -> Result<Option<(u32, Bytes)>, DecodeError> {
    while !message.is_empty() {
        let (field, kind) = encoding::decode_key(message)?;
        if kind == WireType::LengthDelimited {
            let mut contents = Bytes::new();
            encoding::bytes::merge(kind, &mut contents, message, DecodeContext::default())?;
            return Ok(Some((field, contents)));
        }
        encoding::skip_field(kind, field, message, DecodeContext::default())?;
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use api::request::Operation;
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn encoded(operation: Operation) -> Vec<u8> {
        api::Request { sequence: 9, operation: Some(operation), ..Default::default() }
            .encode_to_vec()
    }

    fn call() -> api::Call {
        api::Call { procedure: "m.p".into(), writes: vec!["{a}/b".into()], ..Default::default() }
    }

    #[test]
    fn endless_lists_and_broken_text_are_refused_under_their_sequence() {
        let keys = vec![Bytes::new(); MAX_ITEMS + 1];
        let checks = vec![api::Check::default(); MAX_ITEMS + 1];
        let not_text = |byte| if byte == b'.' { 0xff } else { byte };
        for (bytes, complaint) in [
            (
                encoded(Operation::Read(api::Read { keys: keys.clone(), ..Default::default() })),
                "at most",
            ),
            (encoded(Operation::Update(api::Update { checks, mutations: vec![] })), "at most"),
            (encoded(Operation::Call(api::Call { args: keys, ..call() })), "at most"),
            (encoded(Operation::Call(call())).into_iter().map(not_text).collect(), "UTF-8"),
        ] {
            let answer = request(bytes.into()).err().unwrap();
            assert_eq!((answer.sequence, answer.status()), (9, api::Status::Refused));
            assert!(answer.reason.unwrap().message.contains(complaint));
        }
    }

    proptest! {
        #[test]
        fn whatever_prost_decodes_without_loss_is_decoded_alike(damage in vec(any::<(Index, u8)>(), 0..3)) {
            let one = api::Request::decode(&*encoded(Operation::Call(call()))).unwrap();
            let mut bytes = api::Requests { requests: vec![one; 3] }.encode_to_vec();
            damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);

            let mut rest = Bytes::from(bytes.clone());
            let singly = std::iter::from_fn(|| next_request(&mut rest).ok()?);
            let ours: Vec<_> = singly.filter_map(|encoded| request(encoded).ok()).collect();
            ours.iter().for_each(|request| _ = convert::transaction(request));
            if let Ok(theirs) = api::Requests::decode(&*bytes) {
                prop_assert!(ours.iter().all(|request| theirs.requests.contains(request)));
                if theirs.encoded_len() == bytes.len() {
                    prop_assert_eq!(ours, theirs.requests);
                }
            }
        }
    }
}

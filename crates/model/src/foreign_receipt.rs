//! A receipt on its way from one cluster to another, in an export.
//!
//! It has what tells a repeat from another request, and the first answer. Its position, its token and its age mean nothing in
//! the other cluster, where it gets those of the transaction that imports it.
//!
//! Exports keep these bytes, so they can never change: the slot in 2 big-endian bytes, the id's digest in 16, the fingerprint in 8,
//! and then the encoded outcome.

use crate::{
    Blob, Digest, IdKind, Outcome, Output, Slot, codec,
    evaluate::fit_record,
    limits,
    txn::{IdempotencyRecord, Invalid, Request},
};

pub struct ForeignReceipt {
    pub request: Request,
    /// It decodes, and fits in a record.
    pub outcome: Blob,
}

impl ForeignReceipt {
    pub fn bytes_of(record: &IdempotencyRecord) -> Vec<u8> {
        [&record.slot.0.to_be_bytes()[..], &record.id.0, &record.fingerprint, &record.outcome]
            .concat()
    }

    pub fn parse(bytes: &[u8]) -> Result<ForeignReceipt, Invalid> {
        let parse = || {
            let (&slot, rest) = bytes.split_first_chunk()?;
            let (&id, rest) = rest.split_first_chunk()?;
            let (&fingerprint, outcome) = rest.split_first_chunk()?;
            let slot = Slot(u16::from_be_bytes(slot));
            let request = Request { slot, id: Digest(id), fingerprint, kind: IdKind::CHOSEN };
            (slot.0 < Slot::COUNT && could_be_recorded(outcome))
                .then(|| ForeignReceipt { request, outcome: outcome.into() })
        };
        parse().ok_or_else(|| Invalid("it is not a receipt as an export writes one".into()))
    }
}

fn could_be_recorded(encoded: &[u8]) -> bool {
    // Each row's lengths take up to three times what the row does.
    if encoded.len() > 4 * limits::RECORDED_BYTES {
        return false;
    }
    let outcome = codec::decode::<Outcome>(encoded).ok();
    match outcome.filter(|it| codec::encode(it) == encoded) {
        Some(Ok(Output::IdempotencyRecord(_) | Output::Module(_))) | None => false,
        Some(Ok(output)) => fit_record(output).is_ok(),
        Some(Err(abort)) => abort.message.len() <= limits::MESSAGE_BYTES,
    }
}

#[test]
fn only_what_a_request_can_have_left_is_a_receipt() {
    let parse = |slot: u16, outcome: &[u8]| {
        ForeignReceipt::parse(&[&slot.to_be_bytes()[..], &[1; 16], &[2; 8], outcome].concat())
    };
    let ForeignReceipt { request, outcome } = parse(258, b"\0\0\x02ok").unwrap();
    assert_eq!(
        (request.slot, request.id, request.fingerprint),
        (Slot(258), Digest([1; 16]), [2; 8])
    );
    assert_eq!(codec::decode::<Outcome>(&outcome).unwrap(), Ok(Output::Value("ok".into())));

    assert!(parse(Slot::COUNT, &outcome).is_err());
    assert!(parse(0, b"").is_err() && parse(0, b"\0\0\x02ok!").is_err());
    let long = Output::Value(vec![0; limits::RECORDED_BYTES + 1].into());
    for output in [Output::Module(None), Output::IdempotencyRecord(None), long] {
        assert!(parse(0, &codec::encode(&Outcome::Ok(output))).is_err());
    }
}

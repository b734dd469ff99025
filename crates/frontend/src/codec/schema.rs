//! Decodes a protobuf message whole, or not at all.
//!
//! Protobuf's decoders skip a field that they do not know, and keep only the last of a field or a
//! `oneof` that comes twice. A newer client's request would then run without one of its conditions.
//! Whatever was skipped makes the message longer than its decoded form, so only such a message pays
//! for a walk along the schema. It may yet be sound: some encoders write default values.

use std::{collections::BTreeMap, sync::LazyLock};

use bytes::{Buf, Bytes};
use lockstep_api::DESCRIPTORS;
use lockstep_model::txn::Invalid;
use prost::{
    DecodeError, Message, Name,
    encoding::{self, DecodeContext, WireType},
};
use prost_types::{DescriptorProto, FileDescriptorSet, field_descriptor_proto::Label};

/// By the name that a field gives as its type.
static MESSAGES: LazyLock<BTreeMap<String, DescriptorProto>> = LazyLock::new(|| {
    let files = FileDescriptorSet::decode(DESCRIPTORS).expect("valid descriptors").file;
    let messages = files.into_iter().flat_map(|file| file.message_type);
    messages.map(|message| (format!(".lockstep.v1.{}", message.name()), message)).collect()
});

pub fn decode<T: Message + Name + Default>(encoded: Bytes) -> Result<T, Invalid> {
    let message = T::decode(encoded.clone()).map_err(invalid)?;
    if message.encoded_len() != encoded.len() {
        check(&MESSAGES[&format!(".{}", T::full_name())], encoded)?;
    }
    Ok(message)
}

pub fn unknown_field(message: &str, number: u32) -> Invalid {
    Invalid(format!(
        "`{message}` has no field {number} on this node: upgrade the cluster, or leave the field out"
    ))
}

fn check(schema: &DescriptorProto, mut encoded: Bytes) -> Result<(), Invalid> {
    let mut seen = Vec::new();
    while encoded.has_remaining() {
        let (number, kind) = encoding::decode_key(&mut encoded).map_err(invalid)?;
        let field = schema.field.iter().find(|field| field.number() as u32 == number);
        let field = field.ok_or_else(|| unknown_field(schema.name(), number))?;
        if field.label() != Label::Repeated {
            let oneof = field.oneof_index.filter(|_| !field.proto3_optional());
            let place = oneof.map_or(field.name(), |at| schema.oneof_decl[at as usize].name());
            if seen.contains(&place) {
                return Err(Invalid(format!("`{}` has more than one `{place}`", schema.name())));
            }
            seen.push(place);
        }
        let context = DecodeContext::default();
        let inner = field.type_name.as_ref().filter(|_| kind == WireType::LengthDelimited);
        match inner.and_then(|name| MESSAGES.get(name)) {
            Some(inner) => {
                let mut contents = Bytes::new();
                encoding::bytes::merge(kind, &mut contents, &mut encoded, context)
                    .map_err(invalid)?;
                check(inner, contents)?;
            }
            None => encoding::skip_field(kind, number, &mut encoded, context).map_err(invalid)?,
        }
    }
    Ok(())
}

fn invalid(error: DecodeError) -> Invalid {
    Invalid(error.to_string())
}

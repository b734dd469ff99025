//! Encodes a range as its two ends. Serde gives all ranges one name, so [`assert_formats`](crate::assert_formats)
//! can follow only one kind of them.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T: Serialize, S: Serializer>(range: &Range<T>, to: S) -> Result<S::Ok, S::Error> {
    (&range.start, &range.end).serialize(to)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Range<T>, D::Error> {
    Deserialize::deserialize(from).map(|(start, end)| start..end)
}

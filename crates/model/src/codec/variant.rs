//! Lets a stored struct be succeeded by another in a later format.
//!
//! The encoding has no optional fields, so a released struct can never be edited. But an enum can gain
//! variants. [`first_variant!`](crate::first_variant) therefore encodes a struct as the first variant
//! of an enum, while code goes on using the plain struct. The format that needs a second layout replaces
//! the macro with a real enum, and all that was stored still decodes.

/// Encodes a struct as the first variant of an enum. The struct must derive `Serialize` and
/// `Deserialize` with `#[serde(remote = "Self")]`.
#[macro_export]
macro_rules! first_variant {
    ($type:ident) => {
        const _: () = {
            use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

            const NAME: &str = concat!("Any", stringify!($type));
            const VARIANT: &str = "First";

            struct Fields<T>(T);

            impl Serialize for Fields<&$type> {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    $type::serialize(self.0, serializer)
                }
            }

            impl<'a> Deserialize<'a> for Fields<$type> {
                fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
                    $type::deserialize(deserializer).map(Fields)
                }
            }

            impl Serialize for $type {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    serializer.serialize_newtype_variant(NAME, 0, VARIANT, &Fields(self))
                }
            }

            impl<'a> Deserialize<'a> for $type {
                fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
                    deserializer.deserialize_enum(NAME, &[VARIANT], Fields(()))
                }
            }

            #[derive(Deserialize)]
            #[serde(variant_identifier)]
            enum Variant {
                First,
            }

            impl<'a> de::Visitor<'a> for Fields<()> {
                type Value = $type;

                fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                    formatter.write_str(NAME)
                }

                fn visit_enum<A: de::EnumAccess<'a>>(self, data: A) -> Result<$type, A::Error> {
                    let (Variant::First, content) = data.variant()?;
                    de::VariantAccess::newtype_variant(content).map(|Fields(value)| value)
                }
            }
        };
    };
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use crate::codec;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Released {
        number: u32,
    }
    first_variant!(Released);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        First { number: u32 },
        Second { number: u32, flag: bool },
    }

    #[test]
    fn a_later_enum_reads_the_struct_and_its_new_variant_is_never_misread() {
        let stored = codec::encode(&Released { number: 7 });
        assert_eq!(codec::decode::<Released>(&stored).unwrap(), Released { number: 7 });
        assert_eq!(codec::decode::<Later>(&stored).unwrap(), Later::First { number: 7 });
        let newer = codec::encode(&Later::Second { number: 7, flag: true });
        assert!(codec::decode::<Released>(&newer).is_err());
    }
}

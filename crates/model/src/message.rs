//! What nodes say to each other.

use serde::{Deserialize, Serialize};

/// Any message may be lost, repeated or delayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Placeholder(bytes::Bytes),
}

//! Lockstep's gRPC API, generated from `proto/`.

mod addressee;

pub use addressee::{Addressee, identity_of_id};

tonic::include_proto!("lockstep.v1");

/// The largest gRPC message that either side accepts.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

/// What a node says, with `UNAUTHENTICATED`, of a token that is not in force there.
pub const BAD_TOKEN: &str = "the token is unknown or revoked";

/// With this metadata, an administrator's `Execute` may draw on the room outside the tokens' pool.
pub const URGENT_HEADER: &str = "lockstep-urgent";

/// The header in which a caller presents the greatest `history` of its answers. HTTP replies have it too.
pub const HISTORY_HEADER: &str = "lockstep-history";

/// On `GetStatus`, the marks in other sequencers' statuses, joined by commas. A sequencer that they outvote refuses the call.
pub const WITNESSES_HEADER: &str = "lockstep-witnesses";
pub const MAX_WITNESSES: usize = 8;

/// With this metadata, `GetStatus` gives only what a client needs to choose among sequencers. A node of 0.2 gives all.
pub const BRIEF_HEADER: &str = "lockstep-brief";

/// With this metadata, a `Pipeline` may be given no room in advance, and then ends if its token runs out.
pub const METERED_HEADER: &str = "lockstep-metered";

/// The rates in a brief status, which add up to that of all answers.
pub const ANSWER_COUNTERS: [&str; 4] = ["committed", "aborted", "saved", "refused"];

/// The `attempt` of an `Execute` in hex, for the refusals that come before the request is read.
pub const ATTEMPT_HEADER: &str = "lockstep-attempt";

/// The header in which a call names its [`Addressee`], and in which the node that it reaches then names itself.
pub const NODE_HEADER: &str = "lockstep-node";

/// Asks any other node of the cluster to pass the call on to its [`Addressee`].
pub const FORWARD_HEADER: &str = "lockstep-forward";

/// The proto files as an encoded `FileDescriptorSet`, for reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

impl FeedTransaction {
    /// The cursor that resumes just after this transaction, given that of its page.
    pub fn cursor_after(&self, page_cursor: &str) -> String {
        let Position { epoch, index } = self.position.unwrap_or_default();
        let (_, history) = page_cursor.split_once('@').unwrap_or_default();
        format!("{epoch}.{}@{history}", index + 1)
    }
}

impl WatchUpdate {
    /// Brings a copy of the watched rows up to this update's epoch.
    pub fn apply_to(&self, rows: &mut std::collections::BTreeMap<Vec<u8>, Vec<u8>>) {
        if self.fresh {
            rows.clear();
        }
        rows.extend(self.rows.iter().map(|row| (row.key.to_vec(), row.value.to_vec())));
        self.deleted.iter().for_each(|key| _ = rows.remove(&key[..]));
    }
}

impl node::Group {
    /// The words that JSON and metrics use: its members' role, its own kind, and its number.
    pub fn labels(self) -> (&'static str, &'static str, u32) {
        match self {
            node::Group::Lane(lane) => ("sequencer", "lane", lane),
            node::Group::Partition(partition) => ("replica", "partition", partition),
        }
    }
}

//! Two builds that differ in a format but not in its version would accept each other, and then
//! fail to understand each other, or worse, misunderstand.

use lockstep_model::{
    AbortCode, Digest, NodeId, Output, Verdict,
    codec::FORMAT_VERSION,
    log::LaneEntry,
    message::{
        Addressed, Consensus, Down, Message, Order, RaftKind, Relayed, Sibling, Tokens, Trouble, Up,
    },
    slice::{Borrowing, Lend, Renewal},
    store::LogId,
    txn::{Condition, Mutation, Op, Txn},
};
use serde_reflection::{Tracer, TracerConfig};

#[test]
fn a_change_to_any_format_comes_with_a_new_version() {
    let mut tracer = Tracer::new(TracerConfig::default());
    macro_rules! trace {
        ($($format:ty),*) => { $(tracer.trace_simple_type::<$format>().unwrap();)* };
    }
    trace!(
        NodeId,
        LogId, RaftKind, Trouble, LaneEntry, Consensus, Order, Down, Up, Relayed, Sibling
    );
    trace!(
        Tokens,
        Message, Condition, Mutation, Op, Txn, Lend, Borrowing, Renewal, AbortCode, Output
    );
    trace!(lockstep_model::Outcome, Verdict, Addressed);

    let shapes = format!("{:?}", tracer.registry().unwrap());
    let digest = Digest::of(&[shapes.as_bytes()]).to_string();
    assert_eq!(
        (FORMAT_VERSION, &digest[..16]),
        (4, "061831d0ff064829"),
        "a format has changed: raise FORMAT_VERSION, and put it here with the new digest"
    );
}

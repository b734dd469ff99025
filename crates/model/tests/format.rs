//! The log and the messages. The executor, the storage and the server pin their own formats.

use lockstep_model::{
    AbortCode, Config, ExecResult, IdKind, NodeId, Outcome, Output, Topology, assert_formats,
    catalog::Revision,
    discovery::Discovery,
    log::{EpochRecord, LaneEntry},
    message::{
        Addressed, Class, Consensus, Custody, DepositRoom, DiskState, Down, GateId, Handling,
        HealthIssue, Hot, Leg, Message, Order, RaftKind, Refetch, Registry, Relayed, Sibling,
        Tokens, Trip, Up, Want,
    },
    slice::{Borrowing, Inherited, Lend, LoanKind, Renewal, Slice},
    store::LogId,
    txn::{AccessKind, Condition, IdempotencyRecord, Mutation, Op, Txn},
};

#[test]
fn a_change_to_any_format_comes_with_a_new_version() {
    assert_formats! {
        (19, "d83c5b45895894f8"),
        [
            lockstep_model::range::Start, lockstep_model::timer::QueueNews, lockstep_model::message::ReceiptUse,
            NodeId, LogId, RaftKind, Leg, Trip, HealthIssue, DiskState, DepositRoom, LaneEntry, Registry, Custody, Consensus, Handling, Order, Down, Up, Relayed, Refetch, Want,
            lockstep_model::message::Retired, Sibling, Tokens, GateId, Class, Hot, Message, AccessKind, Condition, Mutation, Revision, Op, Discovery, IdKind, Txn, Lend, LoanKind, Borrowing,
            Inherited, Renewal, AbortCode, Output, Outcome, lockstep_model::NotCallable, ExecResult, Addressed, lockstep_model::message::RowSetRun, lockstep_model::moves::Phase, lockstep_model::moves::Cause, lockstep_model::moves::Next, lockstep_model::standby::Stage, lockstep_model::era::LaneStage, lockstep_model::era::Era, lockstep_model::message::SeedPart, Config, EpochRecord, Slice, lockstep_model::change_log::Block,
            lockstep_model::message::LeaseStep, lockstep_model::read::Decline
        ],
        EpochRecord::genesis(Topology { partitions: 1, lanes: 1 }, &Default::default()).seal()
    }
}

#[test]
fn so_does_a_change_to_what_is_encoded_inside_a_row() {
    assert_formats!((19, "8c98e804bade3784"), [AbortCode, Output, Outcome, IdempotencyRecord]);
}

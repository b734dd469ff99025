//! Raft, with fast elections, made safe for disks that come back old or empty.
//!
//! A [`Group`] is one member's share of a replicated log. Lockstep runs a group of three for each
//! lane, and a group of three or five for the epoch log. The crate does no I/O: its owner calls a
//! group with messages and finished writes, and the group acts through an [`Environment`].
//!
//! # What Raft gives
//!
//! The `raft` library (raft-rs) replicates the log and counts the votes. Raft promises that a term
//! has at most one leader, and that every later leader holds every committed entry. Both promises
//! rest on the fact that two majorities share a member, and on the assumption that **the shared
//! member remembers** its votes and the entries that it acknowledged.
//!
//! # Why an old or empty disk cannot vote
//!
//! A machine that is replaced, or restored from a snapshot, breaks that assumption:
//!
//! 1. A and C acknowledge a trade while B is down, so the trade is committed.
//! 2. A is restarted on yesterday's disk, B comes back, and C is unreachable.
//! 3. A and B are a majority, and neither holds the trade. In plain Raft they elect a leader, which
//!    overwrites the trade.
//!
//! Checksums do not help, because an old disk is a valid disk, and a member cannot tell its disk's
//! age by reading it. So after *every* start a member assumes that it may have forgotten something,
//! and passes through three states:
//!
//! | Status | Follows a leader | Votes | Campaigns | Ends when |
//! |---|---|---|---|---|
//! | recovering | no | no | no | it learns a term and a *floor* that bound what it promised |
//! | catching up | yes | for no log below the floor | no | its durable log reaches the floor |
//! | voter | yes | yes | yes | the process stops, or hears of a later enrolment of its name |
//!
//! # Where the bound comes from
//!
//! - **Every peer.** The member asks all of its peers, in two rounds. The protocol is modelled on
//!   the recovery protocol of Viewstamped Replication, and `recovery.rs` explains why it is safe.
//! - **A fence.** A silent peer may be a leader that still counts an acknowledgement that the
//!   member has forgotten. The other members *fence* that leader by moving to a new generation of
//!   terms, after which the old leader can commit nothing more. The epoch log fences itself, and
//!   also fences the lanes, through [`Group::hear_fences`].
//! - **The rollback guard.** Before the driver sends a promise, it records [`Group::promised`] in
//!   the machine's shared memory, which a restore of the disk does not touch. If only the process
//!   has died, [`Group::recall`] takes that record as the bound, and a majority is enough. A reboot
//!   loses the record, which is safe, because the member then asks all of its peers. A member that is
//!   told to stop while a peer is missing leaves the record with another peer (`custody.rs`).
//! - **An operator,** who knows that a disk was not restored: `lockstep recover`, `--trust-disk`
//!   or the setting `disks_never_restored`. `trust.rs` has the one rule that all three obey.
//!
//! The last two speak only for the machine or the folder at hand. So the member's peers first store
//! each start, and then overrule its name's other folders (`trust.rs`). Beside a silent peer, a
//! majority of the [registrars](registrar) must store it too.
//!
//! Without any of these the member waits. In the story above, A and B wait for C: the group gives
//! up availability rather than lose the trade.
//!
//! # What else is added
//!
//! - Elections take tens of milliseconds, and members campaign in a fixed order (`timer.rs`).
//! - Their timers allow for the measured round trip and writes (`write_times.rs`).
//! - Writes are asynchronous, and a promise is held back until its write has synced (`durable.rs`).
//! - A leader resigns when it loses its majority or its disk alone stalls, and can hand over to a
//!   successor of its choice (`group.rs`).
//! - Nodes outside the group can learn of a commit from the members themselves (`learner.rs`).
//!
//! Membership never changes: a new machine takes its predecessor's place, as a member that has
//! lost its log. There is no state machine here either, so a snapshot only says where the log now starts.
//!
//! # Where to start reading
//!
//! The golden scripts in this crate's `tests/scripts` show each message between real groups:
//!
//! - [`election`](../tests/scripts/election): a leader dies, and a follower takes over.
//! - [`old_disk`](../tests/scripts/old_disk): the story above, and how it ends.
//! - [`empty_disk`](../tests/scripts/empty_disk): a machine is replaced, and catches up.
//! - [`former_machine`](../tests/scripts/former_machine): a name returns to a machine that had it.
//! - [`outdated_folder`](../tests/scripts/outdated_folder): the same, with no command given.
//! - [`rollback_guard`](../tests/scripts/rollback_guard): a restart beside a dead peer.
//! - [`unseen_copy`](../tests/scripts/unseen_copy): only the registrars know that a copy has run.
//! - [`handover`](../tests/scripts/handover): a leader gives way to a quicker member.
//! - [`late_append`](../tests/scripts/late_append): a learner is not told what a dead leader sent.
//! - [`fence`](../tests/scripts/fence): a group of five recovers a member without its leader.
//!
//! `recovery/model_check.rs` searches all orders of crashes, restores, messages and operators'
//! commands within a bound, and shows that each safeguard is needed.

mod custody;
mod durable;
mod environment;
mod group;
mod learner;
mod log;
mod recovery;
pub mod registrar;
mod timer;
mod trust;
mod wire;
mod write_times;

pub use environment::Environment;
pub use group::{Group, LogEvidence};
pub use learner::Learner;
pub use log::Log;
pub use recovery::{first_term_of, generation_of};
pub use trust::Provenance;

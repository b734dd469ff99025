//! All that a [`Group`](crate::Group) needs from the node that runs it.
//!
//! A group does no I/O and reads no clock. Each call on a group is given an [`Environment`], from
//! which the group reads the time and in which it leaves messages, writes and its next deadline.
//! The sequencer implements the trait, and so does the runner of the golden scripts.

use std::time::Duration;

use lockstep_model::{
    Counters, NodeId, Time,
    message::Consensus,
    store::{LogId, LogWrite},
    tuning::ConsensusTuning,
};

use crate::Provenance;

pub trait Environment {
    fn me(&self) -> NodeId;

    /// A nonzero number that differs at every start of the process.
    fn boot(&self) -> u64;

    fn tuning(&self) -> ConsensusTuning;

    fn provenance(&self) -> Provenance;

    /// The cluster's [registrars](crate::registrar).
    fn registrars(&self) -> Vec<NodeId>;

    fn now(&self) -> Time;

    /// The measured round trip to the furthest zone.
    fn round_trip(&self) -> Duration;

    /// Sends a message to a member or a registrar. The network may lose, delay, repeat or reorder it.
    fn send(&mut self, to: NodeId, log: LogId, message: Consensus);

    /// Starts a write. Writes must become durable in order, and each must then be reported through
    /// [`Group::synced`](crate::Group::synced).
    fn write(&mut self, write: LogWrite);

    /// Asks for a call of [`Group::poll`](crate::Group::poll) no later than `time`.
    fn wake_by(&mut self, time: Time);

    fn counters(&mut self) -> &mut Counters;

    /// Whether `deadline` has come. If not, asks to be woken for it.
    fn is_due(&mut self, deadline: Time) -> bool {
        if self.now() < deadline {
            self.wake_by(deadline);
        }
        self.now() >= deadline
    }
}

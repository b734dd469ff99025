//! The reasons that keep a request out of the log, and the one table of what follows from each: how long
//! the request may wait, what it is told afterwards, and what an operator sees.

use std::time::Duration;

use lockstep_model::{
    Event, LaneId, PartitionId, Tenant,
    message::{Class, Flow, GateId, fingerprint},
    tag_of,
    tuning::Tuning,
};

use super::{Refusal, Submission};

/// What keeps a request out of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ThrottleReason {
    /// The partition makes no progress. Once in the log, the request would hold its other keys.
    Unavailable(PartitionId),
    /// The partition is replaying what it missed.
    Behind(PartitionId),
    /// One of the request's tags or keys, or its id, has long been locked there. That is put down to
    /// an outage only if epochs have stopped completing there, and some partition is unavailable.
    Stuck {
        partition: PartitionId,
        tag: u64,
        is_outage: bool,
    },
    /// Locks that wait for an outage have left the partition too little room for this request's.
    LocksFull(PartitionId),
    /// The partition has locks that wait for an outage, and some of those may not be reported yet.
    Spreading(PartitionId),
    /// The first keeps too many of the tenant's rows for the second.
    SentLogFull(PartitionId, PartitionId),
    /// The tenant has used its quota of the idempotency records that the request would add to.
    OverQuota(PartitionId),
    /// The tenant has more loads waiting for the partition's disks than they can soon run.
    DiskShare(PartitionId),
    /// The request could add to what the partition stores, and its disks have no room for that.
    DiskFull(PartitionId),
    /// The tenant's receipts have used their quota of the partition's disks.
    ReceiptQuota(PartitionId),
    /// The partition's disks have no room until a compaction ends.
    Compacting(PartitionId),
    BusyCatalog,
    /// The tenant has used its quota of the log that the request would go to, or the part that large
    /// requests may use.
    LogFull {
        lane: LaneId,
        is_large: bool,
    },
    /// The epochs that cannot be trimmed have used their share of memory.
    EpochsFull,
    /// No lane has a known leader, or no epochs are arriving.
    NoLeader,
    /// The request's flow has no room at this gate. This one refuses at once, and has no queue.
    GateFull(GateId, Flow),
}

/// How long a request waits for its reason to clear before it is refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    /// It does not wait. The reason lasts for minutes or has a line of its own, so waiting would only gather a burst.
    None,
    Failover,
    Election,
    /// Until all the stuck locks have been reported.
    Spread,
    /// Until its timeout while few wait, and otherwise as for a failover. So few are no overload, and what
    /// they wait for may be another token's work.
    WhileFew,
    /// As for a failover, and the last few until their timeout. More would be a burst, into what may be little room.
    LastFew,
}

/// One row of the table.
struct Rule {
    patience: Patience,
    refusal: Refusal,
    /// The simulator's seeds must reach every one.
    event: Event,
    /// For an operator. [`ThrottleReason::describe`] fills in the words in capitals.
    note: &'static str,
}

impl ThrottleReason {
    /// `wait` is how long the reason has held, or is expected to. Only the refusal's advice depends on it.
    #[rustfmt::skip]
    fn rule(self, wait: Duration) -> Rule {
        use {Event::*, Patience::*, Refusal::{OverShare, Overloaded, PartitionUnavailable, RecordQuota}};
        use ThrottleReason as Reason;

        let retry_after_ms = wait.as_millis().clamp(1, u16::MAX.into()) as u16;
        let (hot_key, over_share) = (Refusal::HotKey { retry_after_ms }, |gate| OverShare { gate, retry_after_ms });
        let (patience, refusal, event, note) = match self {
            Reason::NoLeader =>
                (Election, Refusal::NoLeader, ThrottledNoLeader, "no lane or no epoch leader is in touch"),
            Reason::EpochsFull =>
                (Failover, Overloaded, ThrottledLogFull, "the logs have not been trimmed for too many epochs"),
            Reason::LogFull { .. } =>
                (Failover, Overloaded, ThrottledLogFull, "CALLER has used its quota of the log of PLACE"),
            Reason::BusyCatalog =>
                (Failover, Overloaded, ThrottledBusyCatalog, "too many deploys are in flight"),
            Reason::Unavailable(at) =>
                (Failover, PartitionUnavailable(at), ThrottledUnavailable, "PLACE is down"),
            Reason::Behind(_) =>
                (WhileFew, Overloaded, ThrottledBehind, "PLACE is catching up"),
            Reason::Stuck { partition, is_outage: true, .. } =>
                (Failover, PartitionUnavailable(partition), ThrottledStuck, "WHAT is stuck behind another partition"),
            Reason::Stuck { is_outage: false, .. } =>
                (WhileFew, hot_key, ThrottledStuck, "WHAT is backlogged"),
            Reason::LocksFull(at) =>
                (Failover, PartitionUnavailable(at), ThrottledStuck, "PLACE holds too many stuck locks to take so wide a request"),
            Reason::Spreading(_) =>
                (Spread, Overloaded, ThrottledStuck, "PLACE is finding out which of its keys are stuck"),
            Reason::SentLogFull(..) =>
                (Failover, Overloaded, ThrottledSentLogFull, "PLACE keeps too many loans to WHAT for CALLER"),
            Reason::OverQuota(at) =>
                (None, RecordQuota(at), ThrottledRecordQuota, "CALLER has used its quota of idempotency records on PLACE"),
            Reason::DiskShare(_) =>
                (Failover, Overloaded, ThrottledDiskShare, "CALLER reads more from the disks of PLACE than its share"),
            Reason::DiskFull(at) =>
                (None, Refusal::DiskFull(at), ThrottledDiskFull, "the disks of PLACE are full"),
            Reason::ReceiptQuota(at) =>
                (None, Refusal::ReceiptQuota(at), ThrottledDiskFull, "CALLER has used its quota of the disks of PLACE for receipts"),
            Reason::Compacting(_) =>
                (LastFew, Overloaded, ThrottledDiskFull, "the disks of PLACE have no room until a compaction ends"),
            Reason::GateFull(gate @ GateId::Sequencer, _) =>
                (None, over_share(gate), SequencerGateFull, "CALLER sends more WHAT than its share of PLACE"),
            Reason::GateFull(GateId::Partition(_), Flow { hot: Some(_), .. }) | Reason::GateFull(GateId::Beats(_), _) =>
                (None, hot_key, PartitionGateFull, "CALLER sends more WHAT than its share of PLACE"),
            Reason::GateFull(gate, _) =>
                (None, over_share(gate), PartitionGateFull, "CALLER sends more WHAT than its share of PLACE"),
        };
        Rule { patience, refusal, event, note }
    }

    pub fn refusal(self, wait: Duration) -> Refusal {
        self.rule(wait).refusal
    }

    pub fn patience(self) -> Patience {
        self.rule(Duration::ZERO).patience
    }

    pub fn event(self) -> Event {
        self.rule(Duration::ZERO).event
    }

    /// For a person. `submission` is one that it holds up.
    pub fn describe(self, submission: &Submission) -> String {
        use ThrottleReason::*;

        let caller = match submission.caller.tenant {
            Tenant::ANYONE => "a caller".into(),
            tenant => format!("token number {tenant}"),
        };
        let (place, what) = match self {
            NoLeader | EpochsFull | BusyCatalog => Default::default(),
            LogFull { lane, .. } => (format!("lane {lane}"), String::new()),
            Unavailable(at) | Behind(at) | LocksFull(at) | Spreading(at) | OverQuota(at)
            | DiskShare(at) | DiskFull(at) | ReceiptQuota(at) | Compacting(at) => {
                (format!("partition {at}"), String::new())
            }
            SentLogFull(at, to) => (format!("partition {at}"), format!("partition {to}")),
            Stuck { tag, .. } => {
                let key =
                    submission.find_key(|key| [key, tag_of(key)].map(fingerprint).contains(&tag));
                (String::new(), key.map_or("a request's id".into(), |key| format!("`{key}`")))
            }
            GateFull(gate, Flow { hot: Some(_), .. }) => {
                (gate.to_string(), "writes to hot keys".into())
            }
            GateFull(gate, Flow { class: Class::Heavy, .. }) => {
                (gate.to_string(), "expensive requests".into())
            }
            GateFull(gate, _) => (gate.to_string(), "requests".into()),
        };
        // A key may hold any text, so it goes in last.
        self.rule(Duration::ZERO)
            .note
            .replace("CALLER", &caller)
            .replace("PLACE", &place)
            .replace("WHAT", &what)
    }
}

impl Patience {
    /// The wait of a request that may not wait until its timeout.
    pub fn max_wait(self, tuning: &Tuning) -> Duration {
        let admission = &tuning.sequencer.admission;
        match self {
            Patience::Election => admission.max_leader_wait,
            // What was on its way must get stuck, and the replica then waits twice as long for more.
            Patience::Spread => admission.max_throttle_wait + 3 * tuning.executor.stuck_after,
            _ => admission.max_throttle_wait,
        }
    }
}

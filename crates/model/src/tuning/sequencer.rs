//! The timers and limits of a sequencer: the gateway, admission, ordering and dispatch.
//!
//! Admission counts work in units of *weight*. One unit is about what a small transaction costs.

use std::time::Duration;

use super::{Base, Inconsistent, Tuning, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SequencerTuning {
    pub status: StatusTuning,
    pub gateway: GatewayTuning,
    pub admission: AdmissionTuning,
    pub ordering: OrderingTuning,
    pub dispatch: DispatchTuning,
}

/// How sequencers report on themselves, and what they conclude from each other's silence.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StatusTuning {
    /// The longest time between two status broadcasts, or two messages to a subscribed replica.
    pub heartbeat_interval: Duration,
    /// How often to look for a change in the replicas' health, which is broadcast at once.
    pub health_check_interval: Duration,
    /// How long a status broadcast counts. Requests that enter the log before a lane's death is
    /// noticed hold their keys until the lane is back, so this is short. A false alarm needs all
    /// three members' broadcasts to be late, and only throttles requests until the next broadcast.
    pub report_lifetime: Duration,
    /// How long a lane must be silent before its deputy stands in. Standing in replays the log
    /// from the truncation point, which is not worth starting for a few lost broadcasts.
    pub stand_in_after: Duration,
    /// A sequencer with more epochs than this left to assemble reports that it is not serving.
    pub max_lag_epochs: u64,
}

/// Batching, retries and timeouts on a request's way from its submission to its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GatewayTuning {
    /// The most requests that one flow can have pending. Memory is reserved for this many.
    pub max_requests: usize,
    /// The least time between two rounds of admission, each of which proposes what it admits. A
    /// lane's leader has a round on each tick instead.
    pub batch_interval: Duration,
    /// A batch is closed once it is this large.
    pub batch_bytes: usize,
    /// How often windows are updated and lost batches are looked for.
    pub sweep_interval: Duration,
    /// How often every request is examined for its timeout, unless one is known to be due sooner.
    pub expiry_interval: Duration,
    /// A batch that no epoch covers is presumed lost after `ordering_timeout_delays` times the
    /// usual ordering delay, and never sooner than `min_ordering_timeout`.
    pub min_ordering_timeout: Duration,
    pub ordering_timeout_delays: u32,
    /// How long an ordered batch may go without its execution results. Three replicas send them,
    /// so they are rarely lost.
    pub result_timeout: Duration,
    /// Both timeouts double with each retry, at most this many times.
    pub max_backoff_doublings: u32,
    /// How long a lane that has lost a batch is passed over.
    pub suspect_lane_for: Duration,
    /// How long an answered batch is kept, to compare the later copies of its execution results.
    pub compare_for: Duration,
    /// How long a late execution result is still waited for, once nobody expects it.
    pub forget_after: Duration,
    /// A reconnaissance hop that takes longer is given up on, by the gateway and by the replica.
    /// The run in the order then finds the keys instead.
    pub recon_timeout: Duration,
    pub max_recon_hops: u32,
    /// A call whose keys have changed under it this many times is refused. A stale run that gets
    /// further than all before it does not count.
    pub max_stale_runs: u32,
}

/// The windows that bound the work in flight, and the queues in front of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AdmissionTuning {
    /// The weight that may be queued on one written key, divided among the lanes, and about how long
    /// one partition takes to run that much.
    pub key_window: u32,
    pub key_queue_delay: Duration,
    /// The least part of `key_window` that a lane gets. With many lanes a request takes longer, so
    /// more requests must be in flight to keep a hot key busy.
    pub min_key_window: u32,
    /// A partition's window is this many key windows, so a hot key leaves room for other keys.
    pub key_windows_per_partition: u32,
    /// The floor of the window that all light requests share.
    pub min_shared_window: u32,
    /// However much is answered, a window stays small enough to be worked off before a timeout.
    pub max_window: u32,
    /// A connection may hold this many times the room that is left in the shared window, so there
    /// is always some room for another connection.
    pub client_share: u32,
    /// For administrators' requests on the catalog: room for a few of the largest modules.
    pub catalog_window: u32,

    /// What a contended flow may keep queued at a partition, through all sequencers together: a
    /// few milliseconds of work.
    pub contended_floor: u32,
    /// The least part of `contended_floor` that one sequencer gets, so that a sequencer that has
    /// carried little of a flow can take on more.
    pub min_contended_floor: u32,
    /// A heavy flow that is alone, such as a bulk load, may have a few of the largest requests in
    /// flight.
    pub uncontended_floor: u32,
    /// Sequencers take turns to admit huge requests. A turn lasts about as long as its request
    /// takes at this rate, and at least `min_turn_ms`, which spans two epochs under load.
    pub turn_weight_per_ms: u32,
    pub min_turn_ms: u32,
    /// The longest pause after a request that was larger than its window.
    pub max_rest: Duration,
    /// That pause is in proportion to the time that the request took. No more of that time counts
    /// than this delay, plus what the request's work would take at the rate below.
    pub max_queue_delay: Duration,
    pub slowest_weight_per_ms: u32,

    /// A window holds what was answered within its *target delay*, which is this many times the
    /// ordering delay. The target must outlast a request's whole way, or work is refused while
    /// replicas are idle. The ordering delay is the yardstick because no replica's backlog slows
    /// it.
    pub target_ordering_delays: u32,
    /// The bounds of the shared window's target delay.
    pub min_shared_delay: Duration,
    pub max_shared_delay: Duration,
    /// The bounds of a contended tenant's target delay, which is how long it can make others wait.
    pub min_tenant_delay: Duration,
    pub max_tenant_delay: Duration,
    /// How long recent traffic is remembered: a flow's usage, a flooded key, a throttle reason.
    pub traffic_memory: Duration,

    /// Once the log is half full, a tenant may fill only this fraction of it through one sequencer.
    pub log_quota_divisor: usize,
    /// The deploys that one sequencer admits while a partition is down may take this fraction of
    /// the log. Roll-backs and changes to tokens may take as much again.
    pub undelivered_divisor: usize,

    /// A throttle queue holds this many key windows of requests, or the shared window if larger.
    pub key_windows_per_queue: u32,
    /// How long a request is throttled before it is refused: long enough to sit out a failover. A
    /// queue that has stood for longer than this, and has cost a refusal, only adds delay. It then
    /// shrinks by `standing_queue_divisor`, so that callers are refused at once.
    pub max_throttle_wait: Duration,
    pub standing_queue_divisor: usize,
    /// How long a request waits for a leader before it is refused.
    pub max_leader_wait: Duration,
}

/// The lanes' logs, the epoch log, and the assembly of epochs into slices.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OrderingTuning {
    /// A cut that no epoch has covered after this long is sent to every member of the epoch log.
    pub resend_cut_after: Duration,
    pub resend_fence_after: Duration,
    /// A reply to a request for parts is closed once it is this large.
    pub parts_reply_bytes: usize,
    /// The requester soon asks again, so a reply of at least `large_reply_bytes` is given
    /// `repeat_reply_after` to arrive before it is repeated.
    pub large_reply_bytes: usize,
    pub repeat_reply_after: Duration,
    /// The most that log time moves in one epoch, whatever the leader's clock does. With epochs as
    /// long as this, log time runs slightly slow, which only makes request ids last longer.
    pub max_time_step: Duration,
    /// The epoch leader stops cutting epochs while this many are not committed.
    pub max_uncommitted_epochs: u64,
    /// After a takeover only the newest epochs are announced. A sequencer that lacks more asks.
    pub max_announced_epochs: usize,
    /// The most epochs assembled in one turn, so that a replay does not starve heartbeats.
    pub epochs_per_turn: usize,
    /// If one epoch takes longer to assemble, replicas are better off with another sequencer.
    pub stalled_after: Duration,
}

/// Feeding the replicas, routing their row sets, and releasing the log behind them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DispatchTuning {
    /// A message of slices is closed once it is this large.
    pub feed_bytes: usize,
    /// The slices that one replica may have been sent and not have admitted.
    pub window_bytes: usize,
    /// A replica that has not admitted a slice after this long is paused, dead or swamped.
    pub unavailable_after: Duration,
    /// The subscription of a replica that has been silent for this long is dropped.
    pub subscription_timeout: Duration,

    /// How often watermarks are written and sent, unless checkpoints are more frequent still.
    pub watermarks_interval: Duration,
    /// How long a replica's report of its checkpoint is taken to mean that the replica is alive. A
    /// sequencer that has just started waits this long for all three reports.
    pub checkpoint_report_lifetime: Duration,
    /// How long the log is kept for a replica that is fetching state, which can take minutes.
    pub state_transfer_timeout: Duration,
    /// A partition that holds back the truncation point by this many replay windows has its slices
    /// copied forward.
    pub copy_forward_after_windows: u64,
    /// These two pace a copy-forward at about 25 MB/s, so that it does not delay the lane's
    /// batches.
    pub copy_forward_entry_bytes: usize,
    pub copy_forward_interval: Duration,

    /// How long a routed row set is remembered. A later copy is passed on again, which is harmless.
    pub deduplicate_for: Duration,
}

impl SequencerTuning {
    pub(super) fn derive(base: &Base) -> SequencerTuning {
        SequencerTuning {
            status: StatusTuning::derive(base),
            gateway: GatewayTuning::derive(base),
            admission: AdmissionTuning::derive(base),
            ordering: OrderingTuning::derive(base),
            dispatch: DispatchTuning::derive(base),
        }
    }
}

impl StatusTuning {
    fn derive(base: &Base) -> StatusTuning {
        StatusTuning {
            heartbeat_interval: base.report_interval,
            health_check_interval: base.report_interval / 10,
            report_lifetime: base.report_interval * 3 / 2,
            stand_in_after: base.report_interval * 5,
            max_lag_epochs: 100,
        }
    }
}

impl GatewayTuning {
    fn derive(base: &Base) -> GatewayTuning {
        GatewayTuning {
            max_requests: base.limit(100_000, 64),
            batch_interval: base.epoch_interval / 2,
            batch_bytes: base.limit(512 << 10, 256),
            sweep_interval: base.report_interval / 20,
            expiry_interval: base.report_interval / 4,
            min_ordering_timeout: (base.round_trip * 8).max(base.epoch_interval * 3),
            ordering_timeout_delays: 4,
            result_timeout: base.report_interval * 5,
            max_backoff_doublings: 3,
            suspect_lane_for: base.round_trip * 50,
            compare_for: base.round_trip * 40 + base.epoch_interval,
            forget_after: base.report_interval * 100,
            recon_timeout: base.round_trip * 20,
            max_recon_hops: base.limit(256, 2) as u32,
            max_stale_runs: base.limit(24, 3) as u32,
        }
    }
}

impl AdmissionTuning {
    fn derive(base: &Base) -> AdmissionTuning {
        let max_shared_delay = base.report_interval * 2;
        AdmissionTuning {
            key_window: base.limit(4096, 2) as u32,
            key_queue_delay: Duration::from_millis(25),
            min_key_window: base.limit(1024, 2) as u32,
            key_windows_per_partition: 3,
            min_shared_window: base.limit(2048, 4) as u32,
            max_window: base.limit(32_768, 16) as u32,
            client_share: 4,
            catalog_window: base.limit(4096, 1) as u32,
            contended_floor: base.limit(512, 2) as u32,
            min_contended_floor: base.limit(32, 1) as u32,
            uncontended_floor: base.limit(16_384, 16) as u32,
            turn_weight_per_ms: 128,
            min_turn_ms: 16,
            max_rest: base.report_interval * 40,
            max_queue_delay: base.report_interval / 2,
            slowest_weight_per_ms: 32,
            target_ordering_delays: 4,
            min_shared_delay: (base.round_trip * 12).min(max_shared_delay),
            max_shared_delay,
            min_tenant_delay: base.round_trip * 2,
            max_tenant_delay: max_shared_delay / 2,
            traffic_memory: base.report_interval * 20,
            log_quota_divisor: 8,
            undelivered_divisor: 64,
            key_windows_per_queue: 4,
            max_throttle_wait: base.report_interval * 4,
            standing_queue_divisor: 16,
            max_leader_wait: base.report_interval * 20,
        }
    }
}

impl OrderingTuning {
    fn derive(base: &Base) -> OrderingTuning {
        OrderingTuning {
            resend_cut_after: base.epoch_interval + base.round_trip * 4,
            resend_fence_after: base.round_trip * 100,
            parts_reply_bytes: base.limit(1 << 20, 4096),
            large_reply_bytes: base.limit(64 << 10, 1024),
            repeat_reply_after: base.round_trip * 20,
            max_time_step: Duration::from_secs(1),
            max_uncommitted_epochs: base.limit(16, 4) as u64,
            max_announced_epochs: base.limit(32, 4),
            epochs_per_turn: base.limit(16, 2),
            stalled_after: base.report_interval * 3 / 2,
        }
    }
}

impl DispatchTuning {
    fn derive(base: &Base) -> DispatchTuning {
        DispatchTuning {
            feed_bytes: base.limit(128 << 10, 256),
            window_bytes: base.limit(4 << 20, 2048),
            unavailable_after: base.round_trip * 10,
            subscription_timeout: base.report_interval * 10,
            watermarks_interval: base.report_interval * 10,
            checkpoint_report_lifetime: base.report_interval * 30,
            state_transfer_timeout: Duration::from_secs(15 * 60),
            copy_forward_after_windows: 3,
            copy_forward_entry_bytes: base.limit(256 << 10, 1024),
            copy_forward_interval: base.report_interval / 10,
            deduplicate_for: base.round_trip * 20,
        }
    }
}

pub(super) fn check(tuning: &Tuning, base: &Base) -> Result<(), Inconsistent> {
    let SequencerTuning { status, gateway, admission, ordering, dispatch } = &tuning.sequencer;
    let longest_result_timeout =
        gateway.result_timeout * (1 << gateway.max_backoff_doublings) + base.epoch_interval;
    let rules = [
        (
            status.report_lifetime > status.heartbeat_interval + base.round_trip,
            "a status broadcast must count until the next one can have arrived",
        ),
        (
            status.stand_in_after > status.report_lifetime,
            "requests for a silent lane's partitions must be throttled before its deputy stands in",
        ),
        (
            admission.max_throttle_wait > status.report_lifetime,
            "one late status broadcast must throttle requests without refusing them",
        ),
        (
            admission.traffic_memory > status.report_lifetime,
            "another sequencer's traffic must be remembered until its next status broadcast",
        ),
        (
            gateway.sweep_interval < admission.min_tenant_delay,
            "a window must be updated more than once within its target delay",
        ),
        (
            admission.min_tenant_delay <= admission.max_tenant_delay
                && admission.min_shared_delay <= admission.max_shared_delay,
            "a window's least target delay must not exceed its greatest",
        ),
        (
            admission.max_shared_delay < gateway.result_timeout,
            "the queue that admission allows must not be mistaken for a lost batch",
        ),
        (
            gateway.min_ordering_timeout >= ordering.resend_cut_after,
            "a lost cut must be sent again by the time that its batches are presumed lost",
        ),
        (
            gateway.forget_after > longest_result_timeout,
            "a batch must be remembered for longer than its results are waited for",
        ),
        (
            admission.max_window >= admission.min_shared_window.max(2 * admission.key_window),
            "a hot key that is stuck must leave room in the shared window",
        ),
        (
            0 < admission.min_contended_floor
                && admission.min_contended_floor <= admission.contended_floor
                && admission.contended_floor <= admission.uncontended_floor
                && admission.uncontended_floor <= admission.max_window,
            "a flow must always have some room, and no more when it is contended than when alone",
        ),
        (
            ordering.max_time_step >= base.idle_epoch_interval,
            "log time must keep up with the clock in an idle cluster",
        ),
        (
            ordering.max_announced_epochs as u64 >= ordering.max_uncommitted_epochs,
            "one announcement must hold all the epochs that can commit together",
        ),
        (
            ordering.large_reply_bytes <= ordering.parts_reply_bytes,
            "a full reply of parts must count as a large one",
        ),
        (
            dispatch.window_bytes >= 2 * dispatch.feed_bytes,
            "a replica must be able to receive one feed while it admits another",
        ),
        (
            dispatch.subscription_timeout > dispatch.unavailable_after + status.heartbeat_interval,
            "a silent replica must be reported as unavailable before it is forgotten",
        ),
    ];
    rules.into_iter().try_for_each(|(holds, rule)| require(holds, rule))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn every_epoch_interval_and_election_timeout_that_a_cluster_file_allows_derives() {
        let derive = |epoch_ms, election_ms| {
            let settings = Settings {
                epoch_interval: Duration::from_millis(epoch_ms),
                election_timeout: Duration::from_millis(election_ms),
                ..Settings::default()
            };
            let broken = Tuning::derive(&settings).err();
            assert_eq!(broken, None, "epochs of {epoch_ms} ms, elections after {election_ms} ms");
        };
        // Every value of each setting, against the default and both extremes of the other.
        for epoch_ms in 1..=1000 {
            [10, 40, 60_000].into_iter().for_each(|election_ms| derive(epoch_ms, election_ms));
        }
        for election_ms in 10..=60_000 {
            [1, 5, 1000].into_iter().for_each(|epoch_ms| derive(epoch_ms, election_ms));
        }
    }

    #[test]
    fn settings_that_break_a_rule_are_refused_with_that_rule() {
        let too_slow = Settings { epoch_interval: Duration::from_secs(2), ..Settings::default() };
        assert_eq!(
            Tuning::derive(&too_slow).unwrap_err().to_string(),
            "these settings do not fit together: \
             log time must keep up with the clock in an idle cluster"
        );
    }
}

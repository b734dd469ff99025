//! The timers and limits of a sequencer: the gateway, admission, ordering and dispatch.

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
    /// How long a lane must lack a leader before its deputy stands in. Standing in replays the log
    /// from the truncation point, which is not worth starting for a few lost broadcasts.
    pub stand_in_after: Duration,
    /// The same for a lane whose leader is in touch, but stays behind.
    pub overrule_leader_after: Duration,
    /// A sequencer with more epochs than this left to assemble reports that it is not serving.
    pub max_lag_epochs: u64,
}

/// Batching, retries and timeouts on a request's way from its submission to its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GatewayTuning {
    /// The most requests that one token can have pending. Memory is reserved for this many.
    pub max_requests: usize,
    /// The least time between two rounds of admission, each of which proposes what it admits. A
    /// lane's leader has a round on each tick instead.
    pub batch_interval: Duration,
    /// A batch is closed once it is this large.
    pub batch_bytes: usize,
    /// How often lost batches are looked for.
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
    /// The most calls that are discovered and ordered together.
    pub max_cohort: usize,
    /// How often a gateway says that it wants a tag's lease. Three such silences end the lease.
    pub lease_interval: Duration,
}

/// The gates that pace and share work, and the queues of requests that are throttled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AdmissionTuning {
    /// The backlog that a gate allows. A run that takes longer is *long*.
    pub target: Duration,
    /// A measured wait up to this is no sign of overload, since work comes an epoch at a time. Beyond
    /// it, a gate halves its pace for each `halving_wait`. That must be about half the time in
    /// which the measurement can show the effect, or the pace would swing.
    pub usual_wait: Duration,
    pub halving_wait: Duration,
    /// What the leaders of all lanes together may let through for a tenant before they have asked.
    /// At its own gate, each sequencer has all of it.
    pub overdraft: Duration,
    /// The charge that a flow may have waiting at a gate.
    pub room: Duration,
    /// How many times a partition's capacity its keeper may give away in unpaid allowances.
    pub max_risk: u32,
    /// How long recent traffic is remembered: a line, a cheap run, a rest, a throttle reason.
    pub traffic_memory: Duration,

    /// For administrators' requests on the catalog: room for a few of the largest modules.
    pub catalog_bytes: usize,
    /// The deploys that one sequencer admits while a partition is down may take this fraction of
    /// the log. Roll-backs and changes to tokens may take as much again.
    pub undelivered_divisor: usize,
    /// How long a request is throttled before it is refused: long enough to sit out a failover.
    pub max_throttle_wait: Duration,
    /// How long a partition must stay unavailable before a caller is told so. Until then it may only be busy.
    pub outage_after: Duration,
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
    /// A move is cancelled if its copy takes no step for this long. Its first step waits for a checkpoint.
    pub move_timeout: Duration,
    /// How many steps of one move may be ordered and unfinished. A step's way there and back takes about four epochs.
    pub max_open_steps: usize,
    /// A change of the lanes is dropped if its pause lasts this long. It waits a fifth of that for third replicas.
    pub max_pause: Duration,
    /// The epoch leader stops cutting epochs while this many are not committed.
    pub max_uncommitted_epochs: u64,
    /// After a takeover only the newest epochs are announced. A sequencer that lacks more asks.
    pub max_announced_epochs: usize,
    /// The most epochs assembled in one turn, so that a replay does not starve heartbeats.
    pub epochs_per_turn: usize,
    /// Epochs with this many cross-partition transactions together are planned on another thread.
    pub min_job_txns: usize,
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
    /// How many slices a replica that is behind may gain in one turn of its dispatcher.
    pub old_slices_per_turn: u64,
    /// A replica that has not admitted a slice after this long is paused, dead or swamped.
    pub unavailable_after: Duration,
    /// The subscription of a replica that has been silent for this long is dropped.
    pub subscription_timeout: Duration,

    /// How often watermarks are written and sent at the least, unless checkpoints are more frequent still.
    pub watermarks_interval: Duration,
    /// How long a replica's report of its checkpoint is taken to mean that the replica is alive. A
    /// sequencer that has just started waits this long for all three reports.
    pub checkpoint_report_lifetime: Duration,
    /// How long a [`Reclaim`](crate::Reclaim) counts unless it is repeated.
    pub reclaim_lifetime: Duration,
    /// How long a replica that has kept up so far may trail its siblings' checkpoints before a reclaim
    /// for its partition ends the wait for it. It is less than a caller is throttled for.
    pub third_replica_grace: Duration,
    /// How long the log is kept for a replica that is fetching state, unless its memory is needed.
    pub state_transfer_timeout: Duration,
    /// A partition that holds back the truncation point by this many replay windows has its slices
    /// copied forward. That happens sooner if a log's memory is needed.
    pub copy_forward_after_windows: u64,
    /// These two pace a copy-forward at about 25 MB/s, so that it does not delay the lane's
    /// batches.
    pub copy_forward_entry_bytes: usize,
    pub copy_forward_interval: Duration,
    /// How long a stand-in that has dropped slices waits before a small change makes it try again.
    pub reassemble_after: Duration,
    /// Partitions that are down take deposits into new keys until their slices fill this fraction of
    /// the log's share. Two copy-forwards of that much, and two of a ward's, fit in the log's spare room.
    pub deposits_divisor: usize,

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
            overrule_leader_after: base.report_interval * 30,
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
            max_cohort: base.limit(128, 3),
            lease_interval: base.round_trip * 4 + base.epoch_interval,
        }
    }
}

impl AdmissionTuning {
    fn derive(base: &Base) -> AdmissionTuning {
        let target = Duration::from_millis(10);
        let shrunk = |usual: Duration, min_us| {
            Duration::from_micros(base.limit(usual.as_micros() as usize, min_us) as u64)
        };
        AdmissionTuning {
            target,
            usual_wait: base.epoch_interval,
            halving_wait: base.epoch_interval + base.round_trip * 2,
            overdraft: shrunk((target + base.round_trip) / 2, 1),
            room: shrunk(base.report_interval, 1000),
            max_risk: 2,
            traffic_memory: base.report_interval * 20,
            catalog_bytes: base.limit(4 << 20, 1),
            undelivered_divisor: 64,
            max_throttle_wait: base.report_interval * 4,
            outage_after: base.report_interval * 5 / 2,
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
            move_timeout: base.report_interval * base.limit(600, 10) as u32,
            max_pause: base.report_interval * 100,
            max_open_steps: 4,
            max_uncommitted_epochs: base.limit(16, 4) as u64,
            max_announced_epochs: base.limit(32, 4),
            epochs_per_turn: base.limit(20, 2),
            min_job_txns: base.limit(512, 1),
            stalled_after: base.report_interval * 3 / 2,
        }
    }
}

impl DispatchTuning {
    fn derive(base: &Base) -> DispatchTuning {
        DispatchTuning {
            feed_bytes: base.limit(128 << 10, 256),
            window_bytes: base.limit(4 << 20, 2048),
            old_slices_per_turn: 16,
            unavailable_after: base.round_trip * 10,
            subscription_timeout: base.report_interval * 10,
            watermarks_interval: base.report_interval * 10,
            checkpoint_report_lifetime: base.report_interval * 30,
            reclaim_lifetime: base.report_interval * 5 / 2,
            third_replica_grace: base.report_interval * 3,
            state_transfer_timeout: Duration::from_secs(15 * 60),
            copy_forward_after_windows: 3,
            copy_forward_entry_bytes: base.limit(256 << 10, 1024),
            copy_forward_interval: base.report_interval / 10,
            reassemble_after: base.report_interval * 100,
            deposits_divisor: 8,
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
            admission.max_throttle_wait >= admission.outage_after + status.report_lifetime,
            "a request that has waited since a lane died must be told of the outage",
        ),
        (
            admission.traffic_memory > status.report_lifetime,
            "a line must be remembered until it has been asked for with a status broadcast",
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
            dispatch.reclaim_lifetime > 2 * status.heartbeat_interval,
            "a reclaim must outlast the loss of one repeat",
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

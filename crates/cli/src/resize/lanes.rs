//! The operator's part in a [change of the lanes](lockstep_model::era). Once it has begun the pause, it only watches.

use std::time::Duration;

use anyhow::{bail, ensure};
use lockstep_client::{
    NodeReport,
    api::{NodeStatus, node::Group},
};
use lockstep_model::{
    Config,
    era::{LaneChange, LaneStage},
};
use tokio::time::{Instant, sleep};

use super::{
    BEAT_INTERVAL, MAX_OUTAGE, Operator, POLL_INTERVAL, STATUS_TIMEOUT, patience::Patience,
    read_config,
};
use crate::output::note;

impl Operator {
    pub(super) async fn change_lanes(
        &self,
        lanes: u16,
        join_timeout: Duration,
    ) -> anyhow::Result<()> {
        let prepared = self.advance(LaneChange { lanes, stage: LaneStage::Preparing }).await?;
        let has = prepared.topology().lanes;
        match &self.local {
            _ if lanes < has => {}
            Some(local) => {
                // A command that was killed may have left the sequencers of removed lanes running.
                self.remove_nodes(local).await?;
                self.add_nodes(local).await?
            }
            None => self.ask_for_machines("seq", has..lanes),
        }
        let serving = match self.await_sequencers(lanes, join_timeout).await {
            Ok(reports) => {
                Vec::from_iter(reports.into_iter().filter(is_serving).map(|it| it.node.name))
            }
            Err(error) => {
                self.give_up().await?;
                return Err(error);
            }
        };

        let stopped_at = Instant::now();
        let paused = self.advance(LaneChange { lanes, stage: LaneStage::Paused }).await?;
        note("transactions wait until the nodes have restarted");
        let after = loop {
            let (config, _) = read_config(&self.client).await?;
            if config.version >= paused.version {
                break config;
            }
        };
        if after.era == prepared.era {
            self.give_up().await?;
            bail!(
                "some partition did not store a checkpoint in time, so the cluster goes on with {has} lanes. \
                 See `lockstep status`"
            );
        }
        loop {
            let reports = self.client.statuses(STATUS_TIMEOUT).await;
            let is_due = |it: &&NodeReport| is_sequencer(it) || serving.contains(&it.node.name);
            let Some(late) = reports.iter().filter(is_due).find(|it| !is_serving(it)) else {
                note(format_args!("they serve again after {:.1?}", stopped_at.elapsed()));
                self.await_end_of_backlog().await;
                return Ok(());
            };
            ensure!(
                stopped_at.elapsed() < MAX_OUTAGE,
                "the cluster has {lanes} lanes, but {} does not serve. See `lockstep status`, and then run this again",
                late.node.name
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Until then, sequencers take an overload for the backlog of the stop.
    async fn await_end_of_backlog(&self) {
        let has_backlog =
            |it: &NodeStatus| it.serving && it.counters.get("after_lane_change") == Some(&1);
        let began = Instant::now();
        while began.elapsed() < MAX_OUTAGE
            && self
                .client
                .statuses(STATUS_TIMEOUT)
                .await
                .iter()
                .flat_map(|it| &it.status)
                .any(has_backlog)
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Gives the version that has the change, or a later one if the answer was lost and the lanes have changed since.
    async fn advance(&self, change: LaneChange) -> anyhow::Result<Config> {
        let began = Instant::now();
        loop {
            let (config, _) = read_config(&self.client).await?;
            let next = self.beat(Config { lane_change: Some(change), ..config.next() });
            if config.topology().lanes == change.lanes {
                return Ok(config);
            } else if !self.has_turn(&config) {
                // The first answers may come from a sequencer that has yet to hear of this command.
                if began.elapsed() >= BEAT_INTERVAL {
                    self.check_turn(&config)?;
                }
            } else if self.propose(&next).await? {
                return Ok(next);
            }
        }
    }

    /// Waits until all sequencers of the new lanes are ready, and gives the present nodes' reports of that moment.
    async fn await_sequencers(
        &self,
        lanes: u16,
        timeout: Duration,
    ) -> anyhow::Result<Vec<NodeReport>> {
        let (began, mut patience) = (Instant::now(), Patience::default());
        loop {
            let config = self.advance(LaneChange { lanes, stage: LaneStage::Preparing }).await?;
            let reports = self.client.statuses(STATUS_TIMEOUT).await;
            let statuses = reports.iter().flat_map(|it| &it.status);
            let ready = statuses
                .filter_map(|it| it.counters.get("ready_lanes").copied())
                .max()
                .unwrap_or(0);
            let is_ready = ready >= lanes.into() && config.moves.active.is_empty();
            if is_ready && patience.passes(check_sequencers(&reports, lanes))? {
                return Ok(reports);
            }
            ensure!(
                is_ready || began.elapsed() < timeout,
                "not all sequencers of lane {ready} have started, so the cluster stays at {} lanes. See their logs",
                config.topology().lanes
            );
            sleep(BEAT_INTERVAL / 5).await;
        }
    }
}

/// New logs should begin with a member to spare.
pub fn check_sequencers(reports: &[NodeReport], lanes: u16) -> anyhow::Result<()> {
    let stays =
        |it: &&NodeReport| matches!(it.node.group, Some(Group::Lane(lane)) if lane < lanes.into());
    let Some(idle) = reports.iter().filter(stays).find(|it| !is_serving(it)) else { return Ok(()) };
    let why = idle.status.as_ref().map_or_else(String::clone, |it| it.notes.join("; "));
    bail!("{} does not serve ({why}), and a change of the lanes needs it", idle.node.name)
}

fn is_sequencer(report: &NodeReport) -> bool {
    matches!(report.node.group, Some(Group::Lane(_)))
}

fn is_serving(report: &NodeReport) -> bool {
    report.status.as_ref().is_ok_and(|it| it.serving)
}

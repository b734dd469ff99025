//! Reading and changing the cluster's configuration. That needs an admin's token, unless a call says otherwise.
//!
//! A read has every change that was answered before it began. Sequencers prove that only from format 18 on, and not before
//! release 0.2.1. So a client also takes no version that is older than one which it has seen.

use std::{iter::zip, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, future::select_ok, stream::FuturesUnordered};
use lockstep_api::{
    self as api, configuration_client::ConfigurationClient, lockstep_client::LockstepClient,
    node::Group,
};
use lockstep_model::{Config, Placement, Slot, codec, slot_weights::SlotUse};
use tokio::time::{Instant, sleep_until};
use tonic::{Code, Status};

use crate::{
    Answer, Client, Error, NodeReport,
    answer::reason,
    credentials::Signed,
    link::{first_attempt, once},
    nodes::{explain, within},
    tokens::{failure, refusal, unanswered},
};

const GET_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the sequencer tries for.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// The configuration in force. The role `backup` may ask too.
    pub async fn config(&self) -> Result<api::Config, Error> {
        let read = async |mut sequencer: ConfigurationClient<Signed>| {
            let config = within(GET_TIMEOUT, sequencer.get(api::GetConfigRequest {})).await?;
            Ok((Some(config.version), config))
        };
        self.read_config(read).await
    }

    /// Returns once the change is committed. It is refused with the code `conflict` if its
    /// `if_version` is not in force.
    pub async fn change_config(
        &self,
        change: api::ConfigChange,
    ) -> Result<api::ChangedConfig, Error> {
        let (mut sequencer, attempt) = self.sequencer_for_change().await?;
        let mut call = once(attempt, change);
        let checked = self.nodes.mark.present(&mut call);
        let changed =
            within(CHANGE_TIMEOUT, sequencer.change(call)).await.map_err(|status| match status
                .code()
            {
                Code::Aborted => Error::NotCommitted(
                    Answer::Refused(reason("conflict", status.message(), false)).into(),
                ),
                _ => failure(status),
            })?;
        self.nodes.mark.hear(changed.history.clone(), &checked).map_err(failure)?;
        Ok(self.note_change(changed))
    }

    /// Keeps recording on for half a minute, from the epoch that it gives at the latest. The role `backup` may too.
    pub async fn lease_recording(&self) -> Result<api::ChangedConfig, Error> {
        let (mut sequencer, _) = self.sequencer_for_change().await?;
        let request = api::LeaseRecordingRequest {};
        let leased = within(CHANGE_TIMEOUT, sequencer.lease_recording(request)).await;
        Ok(self.note_change(leased.map_err(failure)?))
    }

    /// Whether the cluster has an earlier format. Any token may ask, and the cluster need not serve.
    pub async fn is_before_format(&self, format: u32) -> bool {
        let is_asked =
            |it: &api::Node| matches!(it.group, Some(Group::Lane(0) | Group::Partition(0)));
        let ask = async |(_, channel)| {
            self.nodes.status(&mut LockstepClient::new(channel), GET_TIMEOUT).await
        };
        let asked = self.nodes.channels().into_iter().filter(|(node, _)| is_asked(node));
        let (mut statuses, mut is_before) = (FuturesUnordered::from_iter(asked.map(ask)), false);
        while let Some(status) = statuses.next().await {
            match status {
                Ok(status) if status.format >= format => return false,
                Ok(status) => is_before |= status.oldest_stored_format < format,
                Err(_) => {}
            }
        }
        is_before
    }

    /// Has every node promise a format, and these others too. Use `lockstep upgrade finalise` instead.
    pub async fn promise_format(&self, format: u32, others: &[NodeReport]) -> Result<(), Error> {
        let promise = api::FormatPromise { format };
        for NodeReport { node, .. } in others {
            ask_for(promise, node.clone(), self.channel_to_other(node)?).await?;
        }
        self.nodes
            .ask_all(|(node, channel)| ask_for(promise, node, channel))
            .await
            .into_iter()
            .collect()
    }

    /// The whole configuration, in the cluster's own encoding. It needs an admin's token.
    pub async fn encoded_config(&self) -> Result<api::EncodedConfig, Error> {
        let read = async |mut sequencer: ConfigurationClient<Signed>| {
            let encoded =
                within(GET_TIMEOUT, sequencer.get_encoded(api::GetConfigRequest {})).await?;
            // The caller refuses another release's encoding, with advice.
            let config = codec::decode::<Config>(&encoded.config).ok();
            Ok((config.map(|it| it.version), encoded))
        };
        self.read_config(read).await
    }

    /// Proposes the moves and partitions of `next`. Returns false if another change has come first.
    pub async fn propose_resize(&self, next: &Config) -> Result<bool, Error> {
        let (mut sequencer, attempt) = self.sequencer_for_change().await?;
        let (format, config) = (next.format, codec::encode(next));
        let proposal = api::EncodedConfig { format, config, ..Default::default() };
        match within(CHANGE_TIMEOUT, sequencer.resize(once(attempt, proposal))).await {
            Err(status) if status.code() == Code::Aborted => Ok(false),
            Err(status) if status.code() == Code::InvalidArgument => Err(Error::NotCommitted(
                Answer::Refused(reason("invalid", status.message(), false)).into(),
            )),
            result => result.map(|it| self.note_change(it)).map(|_| true).map_err(failure),
        }
    }

    /// By slot: its size and its load over `period`, by the median of its owner's replicas that answer.
    pub async fn slot_uses(&self, placement: &Placement, period: Duration) -> Vec<SlotUse> {
        let ask = async |(node, channel): (api::Node, _)| {
            let Some(Group::Partition(partition)) = node.group else { return None };
            let (mut stub, began) = (ConfigurationClient::new(channel), Instant::now());
            let first = within(CHANGE_TIMEOUT, stub.measure_slots(api::MeasureSlotsRequest {}))
                .await
                .ok()?;
            sleep_until(began + period).await;
            let seconds = began.elapsed().as_secs_f64();
            let last = within(CHANGE_TIMEOUT, stub.measure_slots(api::MeasureSlotsRequest {}))
                .await
                .ok()?;
            let rates = |first: Vec<u64>, last: Vec<u64>| {
                zip(first, last).map(|(a, b)| (b.saturating_sub(a) as f64 / seconds) as u64)
            };
            let rates =
                zip(rates(first.written_rows, last.written_rows), rates(first.demand, last.demand));
            let of_slot = |(bytes, (writes_per_s, demand_per_s))| SlotUse {
                bytes,
                writes_per_s,
                demand_per_s,
            };
            Some((partition, Vec::from_iter(zip(last.stored_bytes, rates).map(of_slot))))
        };
        let mut by_slot = vec![Vec::new(); Slot::COUNT.into()];
        for (partition, uses) in self.nodes.ask_all(ask).await.into_iter().flatten() {
            let own = zip(Slot::all(), uses)
                .filter(|it| u32::from(placement.partition_of_slot(it.0).0) == partition);
            own.for_each(|(slot, it)| by_slot[usize::from(slot.0)].push(it));
        }
        let median = |uses: &[SlotUse], measure: fn(&SlotUse) -> u64| {
            let mut amounts = Vec::from_iter(uses.iter().map(measure));
            amounts.sort_unstable();
            amounts.get(amounts.len() / 2).copied().unwrap_or(0)
        };
        let of_slot = |uses: &Vec<_>| SlotUse {
            bytes: median(uses, |it| it.bytes),
            writes_per_s: median(uses, |it| it.writes_per_s),
            demand_per_s: median(uses, |it| it.demand_per_s),
        };
        by_slot.iter().map(of_slot).collect()
    }

    /// With an attempt, so that the change cannot be refused because a proxy's twin has made it.
    async fn sequencer_for_change(
        &self,
    ) -> Result<(ConfigurationClient<Signed>, Option<u128>), Error> {
        let ask = async |(_, channel): (api::Node, Signed)| {
            let mut node = LockstepClient::new(channel.clone());
            let status = self.nodes.status_if_history_holds(&mut node, GET_TIMEOUT).await?;
            let mut sequencer = ConfigurationClient::new(channel);
            if !status.serving {
                // A change needs only the epoch log. This slower call shows whether that is in reach.
                within(GET_TIMEOUT, sequencer.get(api::GetConfigRequest {})).await?;
            }
            Ok((sequencer, first_attempt(&status)))
        };
        self.first_sequencer(ask).await
    }

    fn note_change(&self, changed: api::ChangedConfig) -> api::ChangedConfig {
        let version = changed.config.as_ref().map_or(0, |it| it.version);
        self.nodes.config_version.fetch_max(version, Relaxed);
        changed
    }

    /// Every read of the configuration goes through this. `read` gives the version too, if it can tell.
    async fn read_config<Value, Reading>(
        &self,
        read: impl Fn(ConfigurationClient<Signed>) -> Reading,
    ) -> Result<Value, Error>
    where
        Reading: Future<Output = tonic::Result<(Option<u32>, Value)>>,
    {
        let seen = self.nodes.config_version.load(Relaxed);
        let ask = async |(node, channel): (api::Node, Signed)| {
            let (version, value) = read(ConfigurationClient::new(channel.clone())).await?;
            if version.is_some_and(|it| it < seen) {
                return Err(Status::unavailable(format!(
                    "{} has yet to hear of version {seen} of the configuration",
                    node.name
                )));
            }
            self.nodes.check_sequencer(&node.name, &channel).await?;
            self.nodes.config_version.fetch_max(version.unwrap_or(0), Relaxed);
            Ok(value)
        };
        self.first_sequencer(ask).await
    }

    /// Asks all sequencers, and gives the first answer.
    pub(crate) async fn first_sequencer<Value, Asking>(
        &self,
        ask: impl Fn((api::Node, Signed)) -> Asking,
    ) -> Result<Value, Error>
    where
        Asking: Future<Output = tonic::Result<Value>>,
    {
        let nodes = self.nodes.channels().into_iter();
        let sequencers = nodes.filter(|(node, _)| matches!(node.group, Some(Group::Lane(_))));
        let asked = select_ok(sequencers.map(|sequencer| Box::pin(ask(sequencer)))).await;
        asked.map(|(first, _)| first).map_err(unanswered)
    }
}

async fn ask_for(
    promise: api::FormatPromise,
    node: api::Node,
    channel: Signed,
) -> Result<(), Error> {
    let mut stub = ConfigurationClient::new(channel);
    let promised = within(CHANGE_TIMEOUT, stub.promise_format(promise)).await;
    let silent = |status| Error::Unreachable(format!("{}: {}", node.name, explain(&status)));
    promised.map(drop).map_err(|status| refusal(&status).unwrap_or_else(|| silent(status)))
}

//! What a node says of itself and its cluster, and the paced questions to the core behind that.

use super::{CORE_IS_BUSY, Frontend, Queries, api_bytes};
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant, SystemTime},
};

use lockstep_api::{self as api, node::Group};
use lockstep_executor::NoHash;
use lockstep_model::{Blob, Epoch, NodeId, Zone};
use lockstep_sequencer::ContendedSet;
use tokio::{sync::oneshot, time};
use tonic::Status;

use crate::{
    Client, Command, HashQuery, Report,
    access::revocation,
    relay::shape::{listed_nodes, retired_registrars},
    shares::tenants::Tenancy,
};
use lockstep_platform::{NodeEntry, membership::HIDDEN_ADDRESS, successor::started_build, usage};

/// The least time between two of one tenant's queries, so that a flood of them costs the core little.
const QUERY_INTERVAL: Duration = Duration::from_millis(2);
/// However many clients ask for a brief status, the core is asked only once in this time.
const BRIEF_STATUS_AGE: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const HASH_TIMEOUT: Duration = Duration::from_secs(2);
const HASH_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Frontend {
    pub(crate) fn describe(&self) -> api::Cluster {
        let shape = self.shape.get();
        let owners = shape.placement.owners().iter().filter(|_| shape.placement.version() > 0);
        let present = self.log_clock.present_millis(Instant::now());
        api::Cluster {
            bounded_reads: true,
            founding: self.founding(),
            identity: self.identity().to_string(),
            history: self.present_mark(),
            slot_owners: owners.map(|owner| owner.0.into()).collect(),
            shape_version: shape.version,
            id: self.cluster.id.clone(),
            partitions: shape.placement.topology().partitions.into(),
            lanes: shape.placement.topology().lanes.into(),
            nodes: listed_nodes(&shape).map(|name| self.node(name)).collect(),
            request_ttl_s: self.cluster.settings().request_ttl.as_secs() as u32,
            log_time_ms: present.unwrap_or(0),
        }
    }

    /// Callers that wait together share one report, which is newer than any of their calls.
    pub(crate) async fn report(&self, tenancy: &Tenancy) -> Report {
        self.report_within(tenancy, Duration::ZERO).await
    }

    async fn report_within(&self, tenancy: &Tenancy, max_age: Duration) -> Report {
        let called = Instant::now();
        let ask = async {
            let mut queries = tenancy.queries.lock().await;
            if queries.report.as_ref().is_none_or(|(asked, _)| *asked + max_age < called) {
                queries.report = Some(self.ask_core(tenancy, &mut queries, Command::Report).await?);
            }
            queries.report.as_ref().map(|(_, report)| report.clone())
        };
        let silent = || Report { notes: vec![CORE_IS_BUSY.into()], ..Report::default() };
        let mut report =
            time::timeout(QUERY_TIMEOUT, ask).await.ok().flatten().unwrap_or_else(silent);
        report.sizes.extend(self.memory_sizes());
        report.sizes.extend(self.cluster.memory_limit_bytes.map(|it| ("memory_limit_bytes", it)));
        report.sizes.extend(self.cluster.settings.link_delay_us.map(|us| ("link_delay_us", us)));
        report.sizes.extend(self.cluster.settings.zone_delay_us.map(|us| ("zone_delay_us", us)));
        report.sizes.push(("settings_digest", self.cluster.settings.digest()));
        report.counts.push(("history_changed", self.history.refusals.load(Relaxed)));
        report.counts.push(("api_refusals", self.tenants.refusals.load(Relaxed)));
        report.counts.push(("refused_undecoded", self.commands.floods.refusals.load(Relaxed)));
        let warning =
            self.tls.as_ref().and_then(|it| it.current().expiry.warning(SystemTime::now()));
        report.sizes.push(("certificate_expiring", warning.is_some().into()));
        report.notes.extend(warning);
        if let Some(keyring) = &self.keyring {
            report.sizes.push(("tokens_version", keyring.stored_version()));
        }
        if let Some(doubt) = revocation::doubt(self) {
            report.serving = false;
            report.notes.push(doubt.into());
        }
        if !report.serving {
            report.notes.splice(..0, self.advice_if_unready.lock().unwrap().clone());
        }
        if self.is_stopping.load(Relaxed) {
            report.serving = false;
            report.notes.push("it is about to stop".into());
        }
        report
    }

    /// Once its certificate has expired, a node's open connections go on working, but no new one can be made.
    pub(crate) fn is_ready(&self, report: &Report) -> bool {
        report.serving
            && !self.tls.as_ref().is_some_and(|it| it.current().expiry.has_come(SystemTime::now()))
    }

    /// The budget, the limits of this role's shares, and what the API holds of its own.
    fn memory_sizes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let memory = &self.memory;
        let mut sizes = vec![
            ("memory_budget_bytes", memory.budget_bytes),
            ("api_bytes", self.tenants.held_bytes()),
            ("api_limit_bytes", api_bytes(self.me, memory)),
            ("peer_backlog_limit_bytes", memory.peer_bytes),
        ];
        match self.me {
            NodeId::Sequencer(..) => sizes.extend([
                ("log_limit_bytes", memory.log_bytes),
                ("pending_limit_bytes", memory.pending_bytes),
            ]),
            NodeId::Replica(..) => sizes.extend([
                ("cache_limit_bytes", memory.cache_bytes),
                ("record_limit_bytes", memory.record_bytes),
                ("sent_log_limit_bytes", memory.sent_log_bytes),
            ]),
        }
        sizes.into_iter().map(|(name, bytes)| (name, bytes as u64))
    }

    /// A report that names no key or tag, unless the client is known to be one that may read.
    pub(crate) async fn report_for(&self, client: &Client) -> Report {
        let mut report = self.report(&client.tenancy).await;
        let may_read = client.grant.rights.may_read();
        if !may_read || !revocation::is_sure(self) {
            (report.busiest_keys, report.contended_sets) = Default::default();
            report.load.iter_mut().for_each(|load| load.procedures.clear());
            // An operator needs a note's advice most when the node cannot be sure of any token.
            let is_command = |it: &str| it.starts_with("lockstep ") || it.starts_with("--");
            let is_advice = |note: &str| note.split('`').skip(1).step_by(2).all(is_command);
            for note in report.notes.iter_mut().filter(|it| !(may_read && is_advice(it))) {
                // A note quotes keys in backticks, which a key may hold too.
                if let (Some(first), Some(last)) = (note.find('`'), note.rfind('`')) {
                    note.replace_range(first..=last, "...");
                }
            }
        }
        report
    }

    /// A caller may ask this for every id that it dates, so it does not wait for the core.
    pub(crate) fn time(&self) -> api::NodeStatus {
        let present = self.log_clock.present_millis(Instant::now());
        let log_time_ms = present.unwrap_or_else(|| self.log_clock.millis());
        let (serving, mark) = (present.is_some(), self.present_mark());
        api::NodeStatus { serving, log_time_ms, mark, ..Default::default() }
    }

    pub(crate) async fn brief_status(&self, client: &Client) -> api::NodeStatus {
        let mut report = self.report_within(&client.tenancy, BRIEF_STATUS_AGE).await;
        let load = report.load.take().map(|api::Load { busy_share, mut per_second, .. }| {
            per_second.retain(|name, _| api::ANSWER_COUNTERS.contains(&&**name));
            api::Load { busy_share, per_second, ..Default::default() }
        });
        api::NodeStatus { load, ..self.routing_status(client, &report) }
    }

    fn routing_status(&self, client: &Client, report: &Report) -> api::NodeStatus {
        api::NodeStatus {
            node: Some(self.node(self.me)),
            shape_version: self.shape.get().version,
            replacements: (self.replacements.all().iter())
                .filter(|latest| !self.replacements.is_hidden(latest.node.name))
                .map(|latest| u64::from(latest.incarnation.number))
                .sum(),
            ticket: client.tenancy.attempts.new_ticket(),
            founding: self.founding(),
            mark: self.present_mark(),
            serving: report.serving,
            lane_leader: report.lane_leader,
            epoch_voter: report.epoch_voter,
            log_time_ms: self.log_clock.millis(),
            ..Default::default()
        }
    }

    pub(crate) async fn status(&self, client: &Client, with_history: bool) -> api::NodeStatus {
        let report = self.report_for(client).await;
        let routing = self.routing_status(client, &report);
        let counters = report.counts.iter().chain(&report.sizes);
        let counters = counters.map(|&(name, value)| (name.into(), value));
        let totals = report.totals.filter(|_| matches!(self.me, NodeId::Sequencer(..)));
        let shape = self.shape.get();
        let joining = shape.joining_nodes().filter(|_| self.is_sequencer() && report.serving);
        api::NodeStatus {
            retired_registrars: retired_registrars(&shape).map(|it| self.node(it)).collect(),
            joining_nodes: joining.map(|it| self.node(it)).collect(),
            pid: std::process::id(),
            build: started_build().0.into(),
            format: report.format.unwrap_or(0),
            newest_format: started_build().1,
            oldest_stored_format: self.stamp.as_ref().map_or(0, |it| it.get().oldest),
            epoch_leader: report.epoch_leader,
            epoch: report.epoch.0,
            durable_epoch: report.durable_epoch.0,
            cpu_seconds: usage::node_cpu_seconds(),
            resident_bytes: usage::node_resident_bytes(),
            counters: counters.chain(report.sent_by_kind.counters()).collect(),
            stage_times: totals.map(|totals| totals.stages.to_api()),
            notes: report.notes,
            lane_voter: report.lane_voter,
            lag_epochs: report.lag_epochs,
            load: report.load,
            history: if with_history { report.history.to_api() } else { Vec::new() },
            moves: report.moves,
            busiest_keys: report.busiest_keys.iter().map(busy_key).collect(),
            contended_sets: report.contended_sets.iter().map(contended_set).collect(),
            ..routing
        }
    }

    /// Epoch 0 means the newest.
    pub(crate) async fn hash(
        &self,
        client: &Client,
        request: api::HashRequest,
    ) -> Result<api::Hash, Status> {
        let NodeId::Replica(partition, _) = self.me else {
            let message = format!("{} is a sequencer and holds no state: ask a replica", self.me);
            return Err(Status::failed_precondition(message));
        };
        let [epoch, scrubbed_since] =
            [request.epoch, request.scrubbed_since].map(|it| (it > 0).then_some(Epoch(it)));
        let wanted = HashQuery { epoch, scrubbed_since };
        let deadline = Instant::now() + HASH_TIMEOUT;
        loop {
            let reply = self.query_for(&client.tenancy, |reply| Command::Hash(wanted, reply)).await;
            let error = match reply.ok_or_else(|| Status::unavailable(CORE_IS_BUSY))? {
                Ok((Epoch(epoch), hash)) => {
                    return Ok(api::Hash {
                        partition: partition.0.into(),
                        epoch,
                        hash: hash.state.to_string(),
                        // It must add up, so it is not masked, and would give away a row's hash.
                        rows_hash: client.is_admin().then(|| hash.rows.to_string()),
                    });
                }
                Err(error) => error,
            };
            let message = error.to_string();
            match error {
                NoHash::NotYet | NoHash::Scrubbing if Instant::now() < deadline => {
                    time::sleep(HASH_POLL_INTERVAL).await
                }
                NoHash::NotYet => return Err(Status::deadline_exceeded(message)),
                NoHash::Scrubbing => return Err(Status::aborted(message)),
                NoHash::Damaged => return Err(Status::data_loss(message)),
                NoHash::Forgotten => return Err(Status::out_of_range(message)),
                NoHash::NotServing | NoHash::DiskStalled => {
                    return Err(Status::unavailable(message));
                }
            }
        }
    }

    /// Asks the core for the node itself, which waits behind no tenant.
    pub(crate) async fn query<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<T> {
        self.query_for(&self.tenants.node, command).await
    }

    async fn query_for<T>(
        &self,
        tenancy: &Tenancy,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<T> {
        let ask =
            async { self.ask_core(tenancy, &mut *tenancy.queries.lock().await, command).await };
        time::timeout(QUERY_TIMEOUT, ask).await.ok().flatten().map(|(_, answer)| answer)
    }

    /// Returns when the core was asked, and its answer.
    async fn ask_core<T>(
        &self,
        tenancy: &Tenancy,
        queries: &mut Queries,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<(Instant, T)> {
        if let Some(last) = queries.last_asked.filter(|last| last.elapsed() < QUERY_INTERVAL) {
            time::sleep_until((last + QUERY_INTERVAL).into()).await;
        }
        let (reply, answer) = oneshot::channel();
        let asked = *queries.last_asked.insert(Instant::now());
        self.commands.post(tenancy.tenant, command(reply));
        Some((asked, answer.await.ok()?))
    }

    pub(crate) fn node(&self, name: NodeId) -> api::Node {
        let hidden = || NodeEntry { name, api: HIDDEN_ADDRESS.into(), peer: String::new() };
        let mut located = match self.replacements.of(name) {
            Some(latest) => node(&latest.node, latest.incarnation.number),
            None => node(&self.cluster.node(name).cloned().unwrap_or_else(hidden), 0),
        };
        // This node may be a copy, and its clients must not write to the original's cluster. They
        // ask for the address again once the count grows.
        if self.replacements.is_hidden(name) {
            (located.address, located.replacements) = (HIDDEN_ADDRESS.into(), 0);
        }
        located
    }
}

fn busy_key((key, writes_per_second): &(Blob, u32)) -> api::BusyKey {
    api::BusyKey { key: key.to_vec().into(), writes_per_second: *writes_per_second }
}

fn contended_set(set: &ContendedSet) -> api::ContendedSet {
    api::ContendedSet {
        busiest_tag: set.busiest_tag.to_vec().into(),
        tags: set.tags,
        host: set.host.0.into(),
        writes_per_second: set.writes_per_second,
        bridges_per_second: set.bridges_per_second,
    }
}

fn node(entry: &NodeEntry, replacements: u32) -> api::Node {
    let (group, Zone(zone)) = match entry.name {
        NodeId::Sequencer(lane, zone) => (Group::Lane(lane.0.into()), zone),
        NodeId::Replica(partition, zone) => (Group::Partition(partition.0.into()), zone),
    };
    let (name, address) = (entry.name.to_string(), entry.api.clone());
    api::Node { name, address, group: Some(group), zone: zone.into(), replacements }
}

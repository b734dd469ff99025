//! The end of every run: heal the world, and demand that the cluster comes back.
//! It gets no help, except in the one case for which the documents prescribe an operator.

use lockstep_model::{
    Event, LaneId, NodeId, codec,
    log::Part,
    store::LogId,
    txn::{Draft, Mutation, Op},
};
use lockstep_sequencer::{Answer, SubmissionId, Wait};

use crate::{
    MS, Micros, SECOND, Seen,
    machine::{Core, Machine, Rot},
    workload::{MODULE, blind_key, deploy, update, whole_tag},
    world::World,
};

/// For each demand, in simulated time.
const TIMEOUT_US: Micros = 30 * SECOND;
/// A smaller chunk of a state transfer holds one record, and the load can make more than that in a round trip.
const MIN_OUTRUNNING_CHUNK_BYTES: usize = 256;

impl World {
    /// # Panics
    /// If the cluster does not recover.
    pub fn settle(&mut self) {
        self.heal();
        // The wait for an operator counts against the time that the cluster has to come back.
        let healed_at = self.now;
        self.recover_if_prescribed();
        self.demand_return();
        assert!(self.now - healed_at <= TIMEOUT_US, "the cluster took too long to serve again");
        self.demand_full_size();

        // Writing every blind key also brings any rot to light.
        let (tags, topology) = (self.scenario.tags, self.scenario.topology);
        let writes = (0..tags).map(|tag| update(vec![Mutation::Put(blind_key(tag), "end".into())]));
        let read = Draft { id: None, accesses: (0..tags).map(whole_tag).collect(), op: Op::Read };
        let anywhere: Vec<_> = topology.sequencers().collect();
        let mut requests: Vec<_> = anywhere.iter().map(|&via| (via, read.clone())).collect();
        requests.extend(anywhere.iter().copied().cycle().zip(writes));
        self.demand_commits(requests);
        self.demand_end_of_moves();
        self.demand_watches();
        self.demand_true_time();
        let wall_ms = self.logged_wall_ms();
        self.demand("every timer that was due has rung", |world| {
            !world.oracle.has_timers_due_by(wall_ms)
        });

        let head = self.log_history.head().clone();
        self.demand("every replica has the serial run's hash at one epoch", |world| {
            let complete = |node| Some(world.replica_status(node)?.complete);
            let common = topology.replicas().map(complete).min().flatten();
            common.is_some_and(|epoch| {
                epoch >= head.epoch && topology.replicas().all(|node| world.agrees(node, epoch))
            })
        });
        let surfaced = self.machines.iter().any(|machine| machine.rot == Some(Rot::Surfaced));
        self.tally.seen[Seen::RotRepaired] += u64::from(surfaced);

        self.demand("every log is trimmed past the end of the faults", |world| {
            topology.sequencers().all(|node| {
                let NodeId::Sequencer(lane, _) = node else { unreachable!() };
                let base = |log| world.machine(node).log_disk.durable.log(log).base.index;
                let mut homes = world.log_history.homes(head.epoch).iter();
                let is_trimmed = |(ward, log): (LaneId, LogId)| {
                    let entries = &world.machine(node).log_disk.durable.log(log).entries;
                    let mut parts = entries.iter().flat_map(|it| codec::each::<Part>(&it.data));
                    parts.all(|part| part.id.index > head.cuts[ward.index()].entry.index)
                };
                topology.wards_of(lane).zip(LogId::WARDS).all(is_trimmed)
                    && base(LogId::Lane) >= head.cuts[lane.index()].entry.index
                    && (!world.epoch_members.contains(&node)
                        || homes.any(|home| home.index <= base(LogId::Epochs)))
            })
        });
        self.demand_return();
        self.demand_backups();
        self.demand("every sequencer has made good what it lost", |world| {
            topology.sequencers().all(|node| world.is_whole(node))
        });
        topology.nodes().for_each(|node| self.inspect_node(node));
    }

    /// Runs until `holds`.
    ///
    /// # Panics
    /// If that takes too long.
    pub fn demand(&mut self, what: &str, holds: impl FnMut(&mut World) -> bool) {
        self.demand_by(World::now, what, holds)
    }

    pub(crate) fn demand_by(
        &mut self,
        clock: fn(&World) -> Micros,
        what: &str,
        mut holds: impl FnMut(&mut World) -> bool,
    ) {
        let limit = clock(self) + TIMEOUT_US;
        while !holds(self) {
            assert!(clock(self) < limit, "waited in vain until {what}\n{}", self.describe());
            self.run_for(10 * MS);
        }
        tracing::info!("at {} ms, {what}", self.now / MS);
    }

    pub fn demand_serving(&mut self) {
        self.demand("every node serves", |world| world.all_serve());
    }

    /// No replica can catch up with a load that outruns its transfer. Where a seed's chunks allow that,
    /// the load rests for a replica that has fetched state, once a third of the time has passed.
    fn demand_return(&mut self) {
        let can_be_outrun = self.scenario.settings.fetch_chunk_bytes < MIN_OUTRUNNING_CHUNK_BYTES;
        let rest_at = self.now + TIMEOUT_US / 3;
        self.demand("every node serves", |world| {
            world.clients.is_resting =
                can_be_outrun && world.now >= rest_at && world.awaits_transfer();
            world.all_serve()
        });
        self.clients.is_resting = false;
    }

    fn awaits_transfer(&self) -> bool {
        let replicas = self.config().topology().replicas();
        let mut statuses = replicas.filter_map(|node| self.replica_status(node));
        statuses.any(|it| !it.serving && it.counters.get(Event::TransferStarted) > 0)
    }

    fn all_serve(&self) -> bool {
        self.config().topology().nodes().all(|node| self.machine(node).serving(self.now))
    }

    /// Deploys the module, unless the background load has done so by chance.
    pub fn demand_module(&mut self) {
        let mut sent = None;
        self.demand("the module is deployed", |world| {
            let is_deployed = world.oracle.version_of(MODULE) > 0;
            if !is_deployed && sent.is_none_or(|it| world.answer(it).is_some()) {
                let via = world.scenario.topology.sequencers().next().expect("there is one");
                let txn = world.seal(deploy(1, 0));
                sent = Some(world.submit(via, &txn, Wait::Outcome, SECOND));
            }
            is_deployed
        });
    }

    /// Submits each request through its sequencer, again and again if need be, until it commits.
    pub(crate) fn demand_commits(&mut self, requests: Vec<(NodeId, Draft)>) {
        let sealed =
            requests.into_iter().map(|(via, draft)| (via, self.seal(draft), None::<SubmissionId>));
        let mut open: Vec<_> = sealed.collect();
        self.demand("fresh requests commit", |world| {
            open.retain_mut(|(via, txn, submission_id)| {
                match submission_id.map(|submission_id| world.answer(submission_id)) {
                    Some(Some(Answer::Decided(_, Ok(_)))) => false,
                    Some(None) => true,
                    _ => {
                        *submission_id = Some(world.submit(*via, txn, Wait::Outcome, 2 * SECOND));
                        true
                    }
                }
            });
            open.is_empty()
        });
    }

    fn agrees(&self, node: NodeId, epoch: lockstep_model::Epoch) -> bool {
        let Machine { id: NodeId::Replica(partition, _), process: Some(process), .. } =
            self.machine(node)
        else {
            return false;
        };
        matches!(&process.core, Core::Replica(replica)
            if replica.hash_at(epoch).ok().map(|it| it.state) == self.oracle.hash(epoch, *partition))
    }
}

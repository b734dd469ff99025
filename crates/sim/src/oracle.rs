//! The specification: the log, run on one thread over one map.
//!
//! It knows nothing of slices, locks, loans, caches or checkpoints. Partitions appear only as the
//! buckets in which it adds up hashes.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    Blob, Env, Epoch, ExecResult, HashMap, NodeId, PartitionId, Placement, Position, Seed,
    Settings, Slot, StateHash, Workspace,
    catalog::Catalog,
    codec, evaluate,
    log::{self, Batch, EpochRecord},
    moves::{Move, Phase},
    timer,
    txn::{Op, ReadWriteSet, Txn},
};

use crate::{
    Scenario,
    backups::{Effect, Past},
    genesis::Inheritance,
    id_rules::IdRules,
    log_history::Contents,
    procedures::Procedures,
    workload::{ALARM, UNDER_WAY},
};

/// Names a copy by its origin, boot, batch number and ordinal.
type Envelope = (NodeId, u64, u64, u32);

/// By the last time at which the records count.
type RecordBytes = BTreeMap<u64, usize>;

pub struct Oracle {
    placement: Placement,
    tags: u64,
    settings: Settings,
    revoked: lockstep_model::revoked::Revoked,
    rows: BTreeMap<Blob, Blob>,
    pub replaced: crate::reads::Replaced,
    pub ids: IdRules,
    /// By partition: the most memory that the records can take which were made there or copied there so far.
    record_bytes: Vec<RecordBytes>,
    slot_record_bytes: BTreeMap<Slot, RecordBytes>,
    copying: Vec<Move>,
    former_owners: BTreeSet<(Slot, PartitionId)>,
    /// The look-ups and recalls that came after their id's window, each with the end of that window and
    /// the partitions that have owned the id.
    late_asks: HashMap<Envelope, (u64, Vec<PartitionId>)>,
    catalog: Catalog,
    /// Kept only for a world with backups.
    pub past: Option<Past>,
    current: Vec<StateHash>,
    /// By epoch from the genesis on, then by partition.
    hashes: Vec<Vec<StateHash>>,
    /// The same two for the hashes of the rows alone.
    current_rows: Vec<StateHash>,
    rows_hashes: Vec<Vec<StateHash>>,
    exec_results: HashMap<Envelope, ExecResult>,
}

/// One copy of a request, at its place in the order.
pub struct Run {
    pub txn: Txn,
    pub origin: NodeId,
    pub position: Position,
    pub exec_result: ExecResult,
    /// Whether it changed anything: a row, a record or the catalog.
    pub took_effect: bool,
    /// Whether it came after its id's window.
    pub is_late: bool,
    /// Whether it was sent to a former owner of one of its slots.
    pub is_misplaced: bool,
    /// See [`IdRules::binds_until`].
    pub binds_until: u64,
}

fn touches_timers(txn: &Txn) -> bool {
    txn.read_write_set.accesses.iter().any(|it| timer::is_reserved(&it.key))
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Oracle {
        let (topology, settings) = (scenario.topology, scenario.settings.clone());
        let Inheritance { rows, catalog } = Inheritance::of(scenario);
        let placement =
            settings.genesis.first_config(scenario.founding_topology()).placement.clone();
        let mut current_rows = vec![StateHash::default(); topology.partitions.into()];
        for (key, value) in &rows {
            current_rows[placement.partition_of(key).index()] +=
                settings.hash_key.of_row(key, value);
        }
        let current = Vec::from_iter(current_rows.iter().map(|&rows| rows + catalog.hash()));
        Oracle {
            placement,
            tags: scenario.tags,
            slot_record_bytes: BTreeMap::new(),
            copying: Vec::new(),
            former_owners: BTreeSet::new(),
            revoked: Default::default(),
            ids: IdRules::new(settings.clone()),
            settings,
            rows,
            replaced: Default::default(),
            record_bytes: vec![RecordBytes::new(); topology.partitions.into()],
            late_asks: HashMap::default(),
            catalog,
            past: None,
            rows_hashes: vec![current_rows.clone()],
            hashes: vec![current.clone()],
            current,
            current_rows,
            exec_results: HashMap::default(),
        }
    }

    pub fn hash(&self, epoch: Epoch, partition: PartitionId) -> Option<StateHash> {
        // That of an empty store, whatever the genesis.
        if epoch == Epoch(0) {
            return Some(StateHash::default());
        }
        let since_genesis = epoch.0.checked_sub(self.settings.genesis.epoch.0)?;
        Some(self.hashes.get(since_genesis as usize)?[partition.index()])
    }

    pub fn rows_hash(&self, epoch: Epoch, partition: PartitionId) -> Option<StateHash> {
        let since_genesis = epoch.0.checked_sub(self.settings.genesis.epoch.0)?;
        Some(self.rows_hashes.get(since_genesis as usize)?[partition.index()])
    }

    pub fn exec_result(&self, envelope: Envelope) -> Option<&ExecResult> {
        self.exec_results.get(&envelope)
    }

    /// Whether a replica may say of this copy that it has evicted the record. It must have needed the memory.
    pub fn may_be_evicted(&self, envelope: Envelope) -> bool {
        self.late_asks.get(&envelope).is_some_and(|(ended, homes)| {
            // The genesis brings no records whose windows have ended.
            *ended < self.settings.genesis.time.millis
                || homes.iter().any(|&home| self.may_have_evicted(home, *ended))
        })
    }

    /// The oldest records go first, a step of time at once. So one whose window has `ended` may be gone only if
    /// the records of that step and of all later ones do not fit.
    pub fn may_have_evicted(&self, partition: PartitionId, ended: u64) -> bool {
        let memory = &self.settings.memory;
        let from = ended.saturating_sub(self.settings.expiry_step_ms());
        let newer = self.record_bytes[partition.index()].range(from..).map(|(_, bytes)| bytes);
        newer.sum::<usize>() > memory.closed_record_bytes.min(memory.record_bytes)
    }

    pub fn rows(&self) -> &BTreeMap<Blob, Blob> {
        &self.rows
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn version_of(&self, module: &str) -> u32 {
        let end = Position { epoch: Epoch(u64::MAX), index: 0 };
        self.catalog.find(module.as_bytes(), end).map_or(0, |module| module.info.version)
    }

    /// The hashes of rows go with their slots. Those of records stay where they were made.
    fn follow(&mut self, placement: &Placement) {
        if *placement == self.placement {
            return;
        }
        let owners =
            |slot| [&self.placement, placement].map(|it| it.partition_of_slot(slot).index());
        for (key, value) in &self.rows {
            let [old, new] = owners(Slot::of_key(key));
            for hashes in
                [&mut self.current, &mut self.current_rows].into_iter().filter(|_| old != new)
            {
                hashes[old] -= self.settings.hash_key.of_row(key, value);
                hashes[new] += self.settings.hash_key.of_row(key, value);
            }
        }
        for slot in Slot::all().filter(|&slot| matches!(owners(slot), [old, new] if old != new)) {
            self.former_owners.insert((slot, self.placement.partition_of_slot(slot)));
        }
        self.placement = placement.clone();
    }

    /// A target has to keep a move's records from when it begins, even if it is then cancelled.
    fn count_copied_records(&mut self, active: &[Move]) {
        let copying =
            Vec::from_iter(active.iter().filter(|it| it.phase == Phase::Copying).cloned());
        for begun in copying.iter().filter(|it| self.copying.iter().all(|old| old.id != it.id)) {
            let moved = begun.slots.iter().filter_map(|slot| self.slot_record_bytes.get(&slot));
            for (&until, bytes) in moved.flatten() {
                *self.record_bytes[begun.target.index()].entry(until).or_default() += bytes;
            }
        }
        self.copying = copying;
    }

    pub fn run_epoch(&mut self, record: &EpochRecord, contents: &Contents) -> Vec<Run> {
        let Contents { batches } = contents;
        if let Some(change) = &record.config_change {
            self.revoked = change.config.revoked.clone();
            self.follow(&change.config.placement);
            self.count_copied_records(&change.config.moves.active);
            // A number that is used again begins without the records that were made under it.
            for joining in
                change.config.topology().all_partitions().filter(|&it| change.config.is_joining(it))
            {
                self.current[joining.index()] = self.catalog.hash();
            }
        }
        let life = self.settings.receipt_retention.map(|it| it + self.settings.copy_lifetime);
        let is_due = life.is_some_and(|life| record.receipts_since + life <= record.time);
        assert!(is_due || record.receipts_since.millis == 0, "receipts are purged too early");
        let mut envelopes = Vec::new();
        for (batch, offsets) in log::order(batches) {
            let locals = batch.locals.iter().map(|(home, section)| (Some(*home), section.unpack()));
            for (home, section) in
                batch.cross_partition.iter().map(|it| (None, it.clone())).chain(locals)
            {
                for (ordinal, txn) in (section.first_ordinal..).zip(section.encoded_txns()) {
                    let txn = section.txns.slice_ref(txn);
                    envelopes.push((offsets.index_of(ordinal), batch, ordinal, txn, home));
                }
            }
        }
        envelopes.sort_by_key(|&(index, ..)| index);

        let mut runs = Vec::new();
        for (index, Batch { id, deadline, .. }, ordinal, txn, home) in envelopes {
            assert_eq!(index as usize, runs.len(), "an epoch's indexes have a gap or a repeat");
            let txn: Txn = codec::decode(&txn).expect("the log holds transactions");
            let (position, time) = (Position { epoch: record.epoch, index }, record.time);
            let ReadWriteSet { accesses, request, .. } = &txn.read_write_set;
            let keys = accesses.iter().map(|access| Slot::of_key(&access.key));
            let is_misplaced = keys.chain(request.map(|it| it.slot)).any(|slot| {
                home.is_some_and(|home| self.placement.partition_of_slot(slot) != home)
            });
            let is_revoked = self.revoked.contains(txn.read_write_set.tenant);
            let (exec_result, took_effect) = match &txn.op {
                op if op.changes_catalog() && is_revoked => (ExecResult::Expired, false),
                op if op.changes_catalog() => {
                    let mut added = StateHash::default();
                    let exec_result = self.catalog.change(op, position, &mut added);
                    self.current.iter_mut().for_each(|hash| *hash += added);
                    if let Some(past) = self.past.as_mut().filter(|_| added != StateHash::default())
                    {
                        let effect =
                            Effect::begin(&txn, (record.wall_ms, time), &Workspace::default());
                        past.effects.insert(position, effect);
                    }
                    (exec_result, added != StateHash::default())
                }
                _ => {
                    let seed = Seed::Secret {
                        key: self.settings.hash_key,
                        receipts_since: record.receipts_since,
                        salt: record.salt.lot,
                    };
                    let EpochRecord { wall_ms, clocks_disagree, .. } = *record;
                    let env = Env { position, wall_ms, clocks_disagree, seed };
                    self.run(&txn, env, record, time > *deadline || is_misplaced || is_revoked)
                }
            };
            let (copy, origin) = ((id.origin, id.boot, id.number, ordinal), id.origin);
            self.exec_results.insert(copy, exec_result.clone());
            let is_late = self.ids.window(&txn).is_some_and(|(_, last)| time.millis > last);
            if let (true, Op::LookUp | Op::Recall, Some(it)) =
                (is_late, &txn.op, txn.read_write_set.request)
            {
                let slot = |partition| (it.slot, PartitionId(partition));
                let former = self.former_owners.range(slot(0)..slot(u16::MAX)).map(|it| it.1);
                let homes = former.chain([self.placement.partition_of_slot(it.slot)]).collect();
                let (_, ended) = self.ids.window(&txn).expect("it is late for one");
                self.late_asks.insert(copy, (ended, homes));
            }
            let binds_until = self.ids.binds_until(&txn, time);
            runs.push(Run {
                txn,
                origin,
                position,
                exec_result,
                took_effect,
                is_late,
                is_misplaced,
                binds_until,
            });
        }
        if runs.iter().any(|it| it.took_effect && touches_timers(&it.txn)) {
            self.check_calls_under_way();
        }
        self.hashes.push(self.current.clone());
        self.rows_hashes.push(self.current_rows.clone());
        runs
    }

    /// Senders add to a ledger and their calls subtract from it. So each holds what the calls in the queues carry.
    fn check_calls_under_way(&self) {
        let mut owed = BTreeMap::<String, i64>::new();
        let queues = self.rows.range(Blob::from("{lockstep/timers/")..);
        for (key, value) in queues.take_while(|(key, _)| timer::is_reserved(key)) {
            let is_timer = key.windows(6).any(|it| it == b"/call/");
            let text = String::from_utf8_lossy(if is_timer { key } else { value });
            for call in text.split("shop.settle@").skip(1) {
                let words = Vec::from_iter(call.split_once('/').unwrap().1.split(' '));
                *owed.entry(words[2].into()).or_default() += words[0].parse::<i64>().unwrap();
            }
        }
        for tag in 0..self.tags {
            let stem = Blob::from(format!("{{t{tag}}}{UNDER_WAY}"));
            let ledgers = self.rows.range(stem.clone()..).take_while(|it| it.0.starts_with(&stem));
            for (ledger, amount) in ledgers {
                let carried = owed.remove(&ledger.to_string()).unwrap_or(0);
                assert_eq!(amount.to_number(), Some(carried), "the calls under way for {ledger}");
            }
        }
        assert!(owed.is_empty(), "nobody has sent {owed:?}");
    }

    /// Whether an alarm, a timer or an entry of a queue is left that was due by this time.
    pub fn has_timers_due_by(&self, wall_ms: u64) -> bool {
        let is_alarm = |key: &Blob| key.windows(ALARM.len()).any(|it| it == ALARM.as_bytes());
        let mut rows = self.rows.iter().filter(|(key, _)| timer::is_reserved(key) || is_alarm(key));
        rows.any(|(_, value)| timer::Setting::of_value(value).due_ms <= wall_ms)
    }

    fn run(
        &mut self,
        txn: &Txn,
        env: Env,
        epoch: &EpochRecord,
        expired: bool,
    ) -> (ExecResult, bool) {
        let prior = match self.ids.judge(txn, epoch) {
            Ok(prior) => prior,
            Err(ExecResult::NeverRan) if expired => None,
            Err(exec_result) => return (exec_result, false),
        };
        let mut workspace = Workspace::default();
        for access in &txn.read_write_set.accesses {
            workspace.declare_from(access, &self.rows);
        }
        workspace.set_allowance(txn.read_write_set.allowance);
        workspace.check_partitions(&txn.read_write_set, &self.placement);
        let request = txn.read_write_set.request;
        let effect =
            self.past.is_some().then(|| Effect::begin(txn, (env.wall_ms, epoch.time), &workspace));

        let (exec_result, record) =
            evaluate(txn, env, expired, prior, &mut workspace, &self.catalog, &mut Procedures);

        if let (Some(past), Some(effect), Some(record)) = (&mut self.past, effect, &record) {
            past.effects.insert(env.position, effect.end(record, &mut workspace));
        }
        let mut took_effect = false;
        for (key, value) in workspace.take_changes_to(&self.rows) {
            took_effect = true;
            self.replaced.note(epoch.epoch, &key, self.rows.get(&key));
            if let Some(past) = &mut self.past {
                past.undo.push((epoch.epoch, (key.clone(), self.rows.get(&key).cloned())));
            }
            let (home, mut change) =
                (self.placement.partition_of(&key).index(), StateHash::default());
            if let Some(old) = self.rows.remove(&key) {
                change -= self.settings.hash_key.of_row(&key, &old);
            }
            if let Some(value) = value {
                change += self.settings.hash_key.of_row(&key, &value);
                self.rows.insert(key, value);
            }
            self.current[home] += change;
            self.current_rows[home] += change;
        }
        if let Some((request, record)) = request.zip(record) {
            took_effect = true;
            let partition = self.placement.partition_of_slot(request.slot);
            self.current[partition.index()] +=
                self.settings.hash_key.of_record(&codec::encode(&record));
            let bytes = codec::encoded_len(&record) + 24;
            if let Some(until) = self.ids.keep(txn, record, epoch.time) {
                let copying = self.copying.iter().filter(|it| it.slots.contains(request.slot));
                for holder in copying.map(|it| it.target).chain([partition]) {
                    *self.record_bytes[holder.index()].entry(until).or_default() += bytes;
                }
                let of_slot = self.slot_record_bytes.entry(request.slot).or_default();
                *of_slot.entry(until).or_default() += bytes;
            }
        }
        (exec_result, took_effect)
    }
}

//! The log, rebuilt from outside: from what sequencers write and what they pass on as committed.
//!
//! Every write is only a candidate. An epoch becomes history when any node acts as if it were
//! committed, and from then on no node may tell a different one.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use lockstep_model::{
    Config, Digest, Epoch, Genesis, HashMap, LaneId, NodeId, Topology,
    era::Era,
    log::{Batch, Cut, EpochRecord, LaneEntry, SealedRecord, Stamp},
    store::{Entry, EntryId},
};

pub struct LogHistory {
    /// Every lane entry ever written, by its hash, with the id of the one before it.
    entries: HashMap<(LaneId, Digest), (Entry, EntryId)>,
    /// Every record ever written, with the entries of the epoch log that have held it.
    candidates: BTreeMap<(Epoch, Digest), (SealedRecord, Vec<EntryId>)>,
    genesis: Epoch,
    /// The hash of each released epoch, from the genesis on.
    history: Vec<Digest>,
    head: SealedRecord,
    batches: HashSet<(NodeId, u64, u64)>,
    /// By the epoch in which each began, with the last epoch that held its value.
    configs: BTreeMap<Epoch, (Arc<Config>, Epoch)>,
    /// By nonce: the epoch of each change that was made, and `None` for one that was refused.
    changes: BTreeMap<u64, Option<Epoch>>,
}

/// What an epoch holds that decides outcomes.
#[derive(Default)]
pub struct Contents {
    pub batches: Vec<Batch>,
}

impl LogHistory {
    pub fn new(topology: Topology, genesis: &Genesis) -> LogHistory {
        LogHistory {
            entries: HashMap::default(),
            candidates: BTreeMap::new(),
            genesis: genesis.epoch,
            history: vec![Digest::default()],
            head: EpochRecord::genesis(topology, genesis).seal(),
            batches: HashSet::new(),
            configs: [(genesis.epoch, (genesis.first_config(topology), genesis.epoch))].into(),
            changes: BTreeMap::new(),
        }
    }

    /// Adds the genesis of a later era, which is in no log.
    pub fn begin_era(&mut self, topology: Topology, genesis: &Genesis) {
        assert_eq!(genesis.epoch, self.head.epoch.next());
        self.history.push(Digest::default());
        self.head = EpochRecord::genesis(topology, genesis).seal();
        self.configs.insert(genesis.epoch, (genesis.first_config(topology), genesis.epoch));
    }

    /// Whether a released epoch is the genesis of some era.
    pub fn is_genesis(&self, epoch: Epoch) -> bool {
        self.hash_of(epoch) == Digest::default()
    }

    /// The newest released epoch.
    pub fn head(&self) -> &EpochRecord {
        &self.head
    }

    fn hash_of(&self, epoch: Epoch) -> Digest {
        self.history[epoch.0.saturating_sub(self.genesis.0) as usize]
    }

    /// The index of the last entry of `lane` that a released epoch covers.
    pub fn cut_at(&self, epoch: Epoch, lane: LaneId) -> u64 {
        // The genesis was never written.
        let record = self.candidates.get(&(epoch, self.hash_of(epoch)));
        record.map_or(0, |(record, _)| record.cuts[lane.index()].entry.index)
    }

    /// A released epoch, unless it is a genesis.
    pub fn record_at(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.candidates.get(&(epoch, self.hash_of(epoch))).map(|(record, _)| &**record)
    }

    /// The epoch in which the present configuration began.
    pub fn last_change(&self) -> Epoch {
        *self.configs.keys().next_back().expect("the genesis has one")
    }

    pub fn config_at(&self, epoch: Epoch) -> &Config {
        let mut begun = self.configs.range(..=epoch.max(self.genesis));
        &begun.next_back().expect("the genesis has one").1.0
    }

    /// Those that began after this epoch, oldest first.
    pub fn configs_after(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Config> {
        self.configs.range(epoch.next()..).map(|(_, (config, _))| &**config)
    }

    pub fn epoch_of_change(&self, nonce: u64) -> Option<Epoch> {
        self.changes.get(&nonce).copied().flatten()
    }

    pub fn forbid_change(&mut self, nonce: u64) {
        self.changes.insert(nonce, None);
    }

    /// Each change must be valid, and trimming must lose no configuration that the log still names.
    fn follow_config(&mut self, record: &EpochRecord) {
        let epoch = record.epoch;
        if let Some(change) = &record.config_change {
            crate::moves::check_change(self.config_at(epoch), &change.config);
            let earlier = self.changes.insert(change.nonce, Some(epoch));
            assert_eq!(
                earlier, None,
                "epoch {epoch} has a change that was refused, or made before"
            );
            self.configs.insert(epoch, (change.config.clone(), epoch));
        }
        assert_eq!(record.config_version, self.config_at(epoch).version);
        let mut trimmed = self.configs.range_mut(..=record.truncation_point.max(self.genesis));
        let (_, (oldest, stated_in)) = trimmed.next_back().expect("the genesis has one");
        if let Some(restated) = &record.restated_config {
            assert_eq!(restated, oldest, "epoch {epoch} restates another configuration");
            *stated_in = epoch;
        }
        assert!(*stated_in >= record.truncation_point, "epoch {epoch} trims a configuration away");
    }

    pub fn lane_written(&mut self, lane: LaneId, entry: &Entry, id: EntryId, previous: EntryId) {
        self.entries.entry((lane, id.hash)).or_insert_with(|| (entry.clone(), previous));
    }

    pub fn epoch_written(&mut self, entry: &Entry, id: EntryId) {
        let Some(record) = SealedRecord::of(entry) else { return };
        let key = (record.epoch, record.stamp().hash);
        let (_, homes) = self.candidates.entry(key).or_insert((record, Vec::new()));
        if !homes.contains(&id) {
            homes.push(id);
        }
    }

    /// The entries of the epoch log that have held a released epoch.
    pub fn homes(&self, epoch: Epoch) -> &[EntryId] {
        let key = (epoch, self.hash_of(epoch));
        self.candidates.get(&key).map_or(&[], |(_, homes)| homes)
    }

    /// Takes a node's word that `stamp` is committed. Returns the epochs that this adds to history,
    /// oldest first, each with its contents.
    pub fn release(&mut self, mut stamp: Stamp) -> Vec<(SealedRecord, Contents)> {
        let mut records = Vec::new();
        while stamp.epoch > self.head.epoch {
            let Some((record, _)) = self.candidates.get(&(stamp.epoch, stamp.hash)) else {
                panic!("epoch {} was released, but no member has written it", stamp.epoch);
            };
            records.push(record.clone());
            (stamp.epoch, stamp.hash) = (stamp.epoch.back(1), record.previous);
        }
        let known = self.hash_of(stamp.epoch);
        assert_eq!(
            stamp.hash, known,
            "two different records were released as epoch {}",
            stamp.epoch
        );
        records.into_iter().rev().map(|record| self.append(record)).collect()
    }

    fn append(&mut self, record: SealedRecord) -> (SealedRecord, Contents) {
        self.follow_config(&record);
        let (epoch, head) = (record.epoch, &self.head);
        let step_ms = record.time.millis.checked_sub(head.time.millis);
        assert!(matches!(step_ms, Some(..=1000)), "log time goes back or leaps in epoch {epoch}");
        assert!(record.truncation_point <= epoch, "the truncation point is ahead of epoch {epoch}");

        let was_paused = self.config_at(head.epoch).is_paused();
        assert!(!was_paused || record.cuts == head.cuts, "epoch {epoch} goes on through a pause");
        assert_eq!(Era::after(head), None, "epoch {epoch} follows the close of its era");

        let cuts = |lane: LaneId| (head.cuts[lane.index()], record.cuts[lane.index()]);
        let mut contents = Contents::default();
        for entry in record.lane_order().flat_map(|lane| self.between(lane, cuts(lane))) {
            if let LaneEntry::Batch(batch) = entry {
                contents.batches.push(batch);
            }
        }
        for Batch { id, .. } in &contents.batches {
            let fresh = self.batches.insert((id.origin, id.boot, id.number));
            assert!(fresh, "{id:?} is in the log twice");
        }
        self.history.push(record.stamp().hash);
        self.head = record.clone();
        (record, contents)
    }

    fn between(&self, lane: LaneId, (after, through): (Cut, Cut)) -> Vec<LaneEntry> {
        let (mut id, mut entries) = (through.entry, Vec::new());
        while id.index > after.entry.index {
            let Some((entry, previous)) = self.entries.get(&(lane, id.hash)) else {
                panic!("an epoch covers {id:?} of lane {lane}, which no member has written");
            };
            entries.extend(LaneEntry::of(entry));
            id = *previous;
        }
        assert_eq!(id, after.entry, "lane {lane} has lost an entry that an epoch covers");
        entries.reverse();
        entries
    }
}

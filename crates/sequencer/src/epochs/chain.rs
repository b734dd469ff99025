//! The committed epochs, from the truncation point on, as every sequencer knows them.
//!
//! The epoch leader announces each one, and a lane's leader learns of it a hop sooner by counting
//! the members' own reports. Whoever finds a gap asks the one who revealed it. Each
//! record holds the hash of the one before, so a second history cannot go unnoticed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use lockstep_consensus::Learner;
use lockstep_model::{
    Config, ConfigChange, Digest, Epoch, Event, LaneId, NodeId, Pull, Time,
    log::{Branch, EpochRecord, SealedRecord, Stamp},
    message::Order,
};

use crate::context::Context;

/// A sequencer is out of touch once the next epoch is this much overdue.
const MAX_EPOCH_DELAY: Duration = Duration::from_millis(400);
const REPLY_EPOCHS: usize = 2048;
const TIMED_EPOCHS: usize = 64;

pub struct Chain {
    /// Consecutive, and never empty.
    records: VecDeque<(SealedRecord, Stamp)>,
    /// By version: the configurations that those records name, each with the last epoch that held its
    /// value. After a skip, the oldest is missing until the record that restates it has come.
    configs: BTreeMap<u32, (Arc<Config>, Epoch)>,
    genesis: Epoch,
    leader: Option<NodeId>,
    /// The newest epoch that is known to exist.
    newest: Epoch,
    /// When the head last moved up to that, or the leader said that it was still the newest.
    current_at: Option<Time>,
    out_of_touch_after: Duration,
    /// When each of the last few records came, newest first.
    learnt_at: VecDeque<Time>,
    /// The requests for missing records. Each goes to the peer that has just shown that it has them.
    pull: Pull,
    members: Vec<NodeId>,
    learner: Learner<Epoch>,
    /// The records that members have reported and that may not be committed, by term and epoch.
    reported: BTreeMap<(u64, Epoch), SealedRecord>,
}

impl Chain {
    pub fn new(context: &Context) -> Chain {
        let members = context.topology.epoch_members();
        let genesis = EpochRecord::genesis(context.topology, &context.settings.genesis);
        Chain {
            configs: genesis
                .stated_configs()
                .map(|it| (it.version, (it.clone(), genesis.epoch)))
                .collect(),
            learner: Learner::new(members.len()),
            members,
            reported: BTreeMap::new(),
            genesis: genesis.epoch,
            newest: genesis.epoch,
            records: VecDeque::from([(genesis.seal(), context.settings.genesis.stamp())]),
            leader: None,
            current_at: None,
            learnt_at: VecDeque::new(),
            // An epoch may be cut at either end of its tick.
            out_of_touch_after: context.settings.idle_epoch_interval()
                + context.tuning.path.tick
                + MAX_EPOCH_DELAY,
            pull: Pull::AT_ONCE,
        }
    }

    pub fn head(&self) -> &SealedRecord {
        &self.records[self.records.len() - 1].0
    }

    /// The record at the truncation point. Only what comes after it can be replayed.
    pub fn oldest(&self) -> &EpochRecord {
        &self.records[0].0
    }

    /// How many epochs there are after the truncation point.
    pub fn untrimmed(&self) -> u64 {
        self.records.len() as u64 - 1
    }

    pub fn get(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.entry(epoch).map(|(record, _)| &**record)
    }

    /// The configuration that is in force in a record's epoch.
    pub fn config_of(&self, record: &EpochRecord) -> Option<&Arc<Config>> {
        self.configs.get(&record.config_version).map(|(config, _)| config)
    }

    /// The change that began a version, and its epoch, unless that has been trimmed or is yet to come.
    pub fn change_to(&self, version: u32) -> Option<(Epoch, &ConfigChange)> {
        let at = self.records.partition_point(|(record, _)| record.config_version < version);
        let (record, _) = self.records.get(at).filter(|(it, _)| it.config_version == version)?;
        Some((record.epoch, record.config_change.as_ref()?))
    }

    /// Whether the log would still hold the value of a record's configuration, once trimmed up to it.
    pub fn states_config_from(&self, record: &EpochRecord) -> bool {
        self.configs.get(&record.config_version).is_some_and(|(_, at)| *at >= record.epoch)
    }

    /// The first epoch that covers an entry of a lane, or the newest if none does yet.
    pub fn covering(&self, lane: LaneId, index: u64) -> Epoch {
        let before =
            |(record, _): &(SealedRecord, _)| record.cuts[lane.index()].entry.index < index;
        let epoch = self.oldest().epoch.0 + self.records.partition_point(before) as u64;
        Epoch(epoch).min(self.head().epoch)
    }

    pub fn stamp_of(&self, epoch: Epoch) -> Option<Stamp> {
        self.entry(epoch).map(|&(_, stamp)| stamp)
    }

    /// What is known of an epoch's stamp, unless even its branch has been forgotten. An epoch that has
    /// been trimmed, or is yet to come, has no hash.
    pub fn partial_stamp_of(&self, epoch: Epoch) -> Option<Stamp> {
        let branch =
            || self.head().branch_at(epoch).or((epoch <= self.genesis).then(Branch::default));
        self.stamp_of(epoch)
            .or_else(|| Some(Stamp { epoch, branch: branch()?, ..Stamp::default() }))
    }

    /// Whether the stamp is of another history, unless it is too old to tell.
    pub fn contradicts(&self, stamp: Stamp) -> Option<bool> {
        if stamp.epoch < self.genesis {
            // It may be of an earlier era. Nothing can be replayed from there.
            return Some(false);
        } else if stamp.branch.epoch > self.head().epoch {
            // This sequencer may be behind. It has nothing to send to that replica until it knows.
            return Some(false);
        }
        let known = self.partial_stamp_of(stamp.epoch)?;
        let have_hashes = ![known.hash, stamp.hash].contains(&Digest::default());
        Some(known.branch != stamp.branch || (have_hashes && known.hash != stamp.hash))
    }

    /// Whether this history has got as far as a replica's checkpoint, along the replica's branch.
    /// Otherwise the checkpoint may be of a lost history, and must not let the log drop anything.
    pub fn has_reached(&self, checkpoint: Epoch, branch: Branch) -> bool {
        let stamp = Stamp { epoch: checkpoint.max(branch.epoch), branch, ..Stamp::default() };
        stamp.epoch <= self.head().epoch && self.contradicts(stamp) != Some(true)
    }

    /// When this sequencer learnt of a recent epoch.
    pub fn learnt_at(&self, epoch: Epoch) -> Option<Time> {
        self.learnt_at.get((self.head().epoch.0 - epoch.0) as usize).copied()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub fn is_in_touch(&self, now: Time) -> bool {
        self.current_at.is_some_and(|at| now - at < self.out_of_touch_after)
    }

    /// Takes in an [`Order::SyncedEpochs`], and returns the records that it shows to be committed.
    pub fn learn(
        &mut self,
        from: NodeId,
        term: u64,
        records: Vec<SealedRecord>,
    ) -> Vec<SealedRecord> {
        let member_index = self.members.iter().position(|&member| member == from);
        let Some((member_index, last)) = member_index.zip(records.last().map(|it| it.epoch)) else {
            return Vec::new();
        };
        let head = self.head().epoch;
        self.reported.extend(records.into_iter().map(|record| ((term, record.epoch), record)));
        self.reported.retain(|&(_, epoch), _| epoch > head);
        while self.reported.len() > REPLY_EPOCHS {
            self.reported.pop_first();
        }
        // One term has one leader, so the members that report in it hold prefixes of one log.
        let committed = self.learner.hear(member_index, term, last).unwrap_or_default();
        let epochs = head.next().0..=committed.0;
        epochs.map_while(|epoch| self.reported.remove(&(term, Epoch(epoch)))).collect()
    }

    /// Takes in an [`Order::Epochs`], and tells `observe` of each new record.
    pub fn receive(
        &mut self,
        from: NodeId,
        records: Vec<SealedRecord>,
        mut oldest: bool,
        from_leader: bool,
        context: &mut Context,
        mut observe: impl FnMut(&EpochRecord, &mut Context),
    ) {
        let (Some(last), before) = (records.last().map(|record| record.epoch), self.head().epoch)
        else {
            // A new leader has nothing to announce yet, but wants the lanes' reports.
            self.leader = from_leader.then_some(from).or(self.leader);
            return;
        };
        if from_leader && last >= self.newest {
            self.leader = Some(from);
        }
        self.newest = self.newest.max(last);
        for record in records {
            let (stamp, head) = (record.stamp(), self.records[self.records.len() - 1].1);
            let may_skip = std::mem::take(&mut oldest);
            let agrees = match record.epoch {
                epoch if epoch <= head.epoch => {
                    self.stamp_of(epoch).is_none_or(|known| known == stamp)
                }
                epoch if epoch == head.epoch.next() => record.previous == head.hash,
                _ if may_skip => {
                    self.records.clear();
                    true
                }
                _ => break,
            };
            if !agrees {
                return context
                    .forked(format!("{from} has another history at epoch {}", record.epoch));
            }
            if record.epoch > head.epoch {
                observe(&record, context);
                for config in record.stated_configs() {
                    self.configs.insert(config.version, (config.clone(), record.epoch));
                }
                self.records.push_back((record, stamp));
                self.learnt_at.truncate(TIMED_EPOCHS - 1);
                self.learnt_at.push_front(context.now);
            }
        }
        let (head, truncation_point) = (self.head().epoch, self.head().truncation_point);
        while self.records.pop_front_if(|(record, _)| record.epoch < truncation_point).is_some() {}
        let oldest_version = self.oldest().config_version;
        self.configs.retain(|&version, _| version >= oldest_version);

        if head < self.newest {
            // A reply that helped earns the next question. Announcements that were slept through do not.
            if head > before && !from_leader {
                self.pull.progressed();
            }
            self.ask(from, context);
        } else if (head > before && self.leader.is_some()) || (from_leader && last == head) {
            self.current_at = Some(context.now);
        }
    }

    /// Asks a peer that is ahead, if the leader's announcements are not getting here.
    pub fn hear_of(&mut self, from: NodeId, head: Epoch, context: &mut Context) {
        let quiet = self.current_at.is_none_or(|at| context.now - at > self.out_of_touch_after / 3);
        if head > self.head().epoch && quiet {
            self.ask(from, context);
        }
    }

    pub fn send_after(&self, to: NodeId, after: Epoch, context: &mut Context) {
        let skipped = after.next().0.saturating_sub(self.oldest().epoch.0) as usize;
        let records = self.records.iter().skip(skipped).take(REPLY_EPOCHS);
        let records: Vec<_> = records.map(|(record, _)| record.clone()).collect();
        if !records.is_empty() {
            context.send(to, Order::Epochs { records, oldest: skipped == 0, from_leader: false });
        }
    }

    fn ask(&mut self, peer: NodeId, context: &mut Context) {
        if self.pull.poll(context.now, &context.tuning.pull.epochs).is_some() {
            context.counters.count(Event::EpochsPulled);
            context.send(peer, Order::WantEpochs { after: self.head().epoch });
        }
    }

    fn entry(&self, epoch: Epoch) -> Option<&(SealedRecord, Stamp)> {
        self.records.get(epoch.0.checked_sub(self.oldest().epoch.0)? as usize)
    }
}

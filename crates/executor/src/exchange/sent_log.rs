//! The row sets that this partition has sent, kept for receivers that replay.
//!
//! The log alone cannot replay a partition: the partition also needs its old loans and returns, and
//! their sender has moved on. So the sender keeps them, in its checkpoints too, until the
//! receiver's [`Watermark`] covers them. Replicas drop them at different times, so they are not
//! part of the state hash.
//!
//! Three things bound the sent log. A receiver that has used many row sets takes its checkpoint
//! early. A tenant that fills much of the log is refused: see [`Senders`]. If too much is kept even
//! so, sequencers are told to admit nothing that would add to the log: see [`SentLog::full`].
//!
//! A shared loan can be as large as all its users' allowances together, and so can its return. So a
//! large row set is only kept and not sent, and its receiver asks for it a fragment at a time.
//!
//! Invariant: a row set is dropped only if a watermark covers it, and the watermarks only grow.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Epoch, PartitionId, Tenant, Topology,
    codec::{self, Raw},
    message::{Fragment, Watermark, fingerprint},
    slice::LoanId,
    tuning::ExecutorTuning,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SentLog(BTreeMap<PartitionId, Pile>);

/// What was sent to one partition. It is in chunks so that a checkpoint can share them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pile {
    sealed: VecDeque<Chunk<Bytes>>,
    open: Option<Chunk<Vec<u8>>>,
    /// With their fingerprints.
    large: BTreeMap<LoanId, (u64, Bytes)>,
    dropped: Watermark,
}

/// A run of row sets, in no particular order, and the span of their epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "B: AsRef<[u8]> + From<Bytes>")]
struct Chunk<B> {
    first: Epoch,
    last: Epoch,
    #[serde(serialize_with = "as_bytes", deserialize_with = "from_bytes")]
    row_sets: B,
}

/// A `Vec` would go one byte at a time, to the same result.
fn as_bytes<S: Serializer>(run: &impl AsRef<[u8]>, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_bytes(run.as_ref())
}

fn from_bytes<'a, B: From<Bytes>, D: Deserializer<'a>>(input: D) -> Result<B, D::Error> {
    Bytes::deserialize(input).map(B::from)
}

impl SentLog {
    #[inline]
    pub fn keep(&mut self, to: PartitionId, id: LoanId, row_set: &[u8], tuning: &ExecutorTuning) {
        self.0.entry(to).or_default().keep(id, row_set, tuning);
    }

    pub fn keep_large(&mut self, to: PartitionId, id: LoanId, row_set: Bytes) {
        self.0.entry(to).or_default().large.insert(id, (fingerprint(&row_set), row_set));
    }

    /// A fragment of the first large row set among the `wanted`.
    pub fn find_fragment(
        &self,
        to: PartitionId,
        wanted: &[LoanId],
        offset: u64,
        tuning: &ExecutorTuning,
    ) -> Option<Fragment> {
        let large = &self.0.get(&to)?.large;
        let (&id, (fingerprint, row_set)) = wanted.iter().find_map(|id| large.get_key_value(id))?;
        let start = row_set.len().min(offset as usize);
        let end = row_set
            .len()
            .min(start + start.clamp(tuning.min_fragment_bytes, tuning.max_fragment_bytes));
        let (bytes, total_bytes) = (row_set.slice(start..end), row_set.len() as u64);
        Some(Fragment { id, fingerprint: *fingerprint, offset: start as u64, bytes, total_bytes })
    }

    /// The small ones of the `wanted` row sets, ascending, that are here, and any that is gone
    /// for good.
    pub fn find(
        &self,
        to: PartitionId,
        wanted: &[LoanId],
        tuning: &ExecutorTuning,
    ) -> (Vec<u8>, Option<LoanId>) {
        let (Some(pile), Some(first), Some(last)) =
            (self.0.get(&to), wanted.first(), wanted.last())
        else {
            return (Vec::new(), None);
        };
        let sealed = pile.sealed.iter().map(|chunk| (chunk.first, chunk.last, &chunk.row_sets[..]));
        let open = pile.open.iter().map(|chunk| (chunk.first, chunk.last, &chunk.row_sets[..]));
        let chunks = sealed.chain(open).filter(|c| c.0 <= last.epoch && c.1 >= first.epoch);

        let is_large = |id| pile.large.contains_key(id);
        let (mut reply, mut found) = (Vec::new(), Vec::from_iter(wanted.iter().map(is_large)));
        for (id, row_set) in chunks.flat_map(|chunk| codec::each::<(LoanId, &[u8])>(chunk.2)) {
            let Ok(at) = wanted.binary_search(&id) else { continue };
            if !std::mem::replace(&mut found[at], true) && reply.len() < tuning.max_resent_bytes {
                codec::append(&mut reply, &(id, Raw(row_set)));
            }
        }
        // A row set that is missing but not covered has not been produced yet, and is not gone.
        let gone =
            wanted.iter().zip(found).find(|(id, found)| !found && pile.dropped.covers(id.epoch));
        (reply, gone.map(|(&id, _)| id))
    }

    /// Drops what the receivers' watermarks, by partition, have passed.
    pub fn trim(&mut self, watermarks: &[Watermark], tuning: &ExecutorTuning) {
        for (to, pile) in &mut self.0 {
            if let Some(watermark) = watermarks.get(to.index()) {
                pile.trim(watermark, tuning);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.values().map(Pile::bytes).sum()
    }

    /// The partitions that should be sent no more, ascending. Once the `room` is used up, they are
    /// those with more than an even share of it, so a dead or greedy one costs the rest nothing.
    /// A bundle can still take a loan to a host that its transaction does not name. So if the log
    /// grows to a multiple of its room even then, all partitions are full.
    pub fn full(
        &self,
        room: usize,
        topology: Topology,
        tuning: &ExecutorTuning,
    ) -> Vec<PartitionId> {
        let (bytes, share) = (self.bytes(), room / usize::from(topology.partitions));
        if bytes <= room {
            Vec::new()
        } else if bytes <= tuning.sent_log_overrun_factor * room {
            self.0.iter().filter(|(_, pile)| pile.bytes() > share).map(|(&to, _)| to).collect()
        } else {
            (0..topology.partitions).map(PartitionId).collect()
        }
    }
}

/// On whose behalf row sets have been sent lately. Row sets are dropped by the chunk, so a tenant's
/// part of what is kept is estimated from its part of what was sent.
#[derive(Default)]
pub struct Senders {
    recent_bytes: BTreeMap<Tenant, usize>,
}

impl Senders {
    #[inline]
    pub fn add(&mut self, tenant: Tenant, bytes: usize) {
        *self.recent_bytes.entry(tenant).or_default() += bytes;
    }

    /// Forgets the oldest, in proportion, down to what is still kept.
    pub fn scale_to(&mut self, sent_log_bytes: usize) {
        let sent_bytes: usize = self.recent_bytes.values().sum();
        self.recent_bytes.retain(|_, bytes| {
            *bytes = (*bytes as u128 * sent_log_bytes.min(sent_bytes) as u128
                / sent_bytes.max(1) as u128) as usize;
            *bytes > 0
        });
    }

    /// The tenants that take more than their quota of the `room`, ascending.
    pub fn over_quota(&self, room: usize, tuning: &ExecutorTuning) -> impl Iterator<Item = Tenant> {
        let quota = room / tuning.sent_log_tenant_divisor;
        let large = self.recent_bytes.iter().filter(move |(_, bytes)| **bytes > quota);
        large.map(|(&tenant, _)| tenant).filter(|&tenant| tenant != Tenant::ANYONE)
    }
}

impl Pile {
    fn bytes(&self) -> usize {
        let sealed = self.sealed.iter().map(|chunk| chunk.row_sets.len());
        let open = self.open.iter().map(|chunk| chunk.row_sets.len());
        sealed.chain(open).chain(self.large.values().map(|(_, row_set)| row_set.len())).sum()
    }

    #[inline]
    fn keep(&mut self, id: LoanId, row_set: &[u8], tuning: &ExecutorTuning) {
        let new = || Chunk { first: id.epoch, last: id.epoch, row_sets: Vec::new() };
        let open = self.open.get_or_insert_with(new);
        (open.first, open.last) = (open.first.min(id.epoch), open.last.max(id.epoch));
        codec::append(&mut open.row_sets, &(id, Raw(row_set)));
        if open.row_sets.len() >= tuning.sent_log_chunk_bytes {
            self.seal();
        }
    }

    fn seal(&mut self) {
        if let Some(Chunk { first, last, row_sets }) = self.open.take() {
            self.sealed.push_back(Chunk {
                first,
                last,
                row_sets: Bytes::copy_from_slice(&row_sets),
            });
        }
    }

    fn trim(&mut self, watermark: &Watermark, tuning: &ExecutorTuning) {
        let watermark = watermark.union(&self.dropped);
        if watermark == self.dropped {
            return;
        }
        assert!(watermark.includes(&self.dropped), "a dropped row set stays dropped");
        self.dropped = watermark.clone();
        self.large.retain(|id, _| !watermark.covers(id.epoch));
        // A chunk goes whole once the watermark has passed its last epoch. If it also holds row
        // sets of an epoch that is still open, only those are copied, so one stuck transaction
        // does not pin its neighbours.
        self.seal();
        for chunk in std::mem::take(&mut self.sealed) {
            if chunk.last > watermark.through {
                self.sealed.push_back(chunk);
            } else if watermark.open.iter().any(|epoch| (chunk.first..=chunk.last).contains(epoch))
            {
                let row_sets = codec::each::<(LoanId, &[u8])>(&chunk.row_sets);
                for (id, row_set) in row_sets.filter(|(id, _)| !watermark.covers(id.epoch)) {
                    self.keep(id, row_set, tuning);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::slice::LoanNumber;

    use super::*;

    #[test]
    fn a_receiver_that_never_checkpoints_shuts_out_only_itself_until_the_room_is_overrun() {
        let (mut sent_log, tuning) = (SentLog::default(), crate::context::default_tuning());
        let mut send = |to, epoch, bytes| {
            let id = LoanId { epoch: Epoch(epoch), loan: LoanNumber(0) };
            sent_log.keep(PartitionId(to), id, &vec![0; bytes], &tuning);
            let full = sent_log.full(4000, Topology { partitions: 4, lanes: 1 }, &tuning);
            full.iter().map(|to| to.index()).collect::<Vec<_>>()
        };
        assert!(send(1, 1, 3000).is_empty());
        assert_eq!(send(1, 2, 3000), [1]);
        assert_eq!(send(2, 3, 900), [1]);
        assert_eq!(send(2, 4, 900), [1, 2]);
        assert_eq!(send(1, 5, 9000), [0, 1, 2, 3]);
    }
}

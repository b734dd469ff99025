//! What every lane must know of a cross-partition transaction, so that only those concerned decode it.
//!
//! Every sequencer gets every cross-partition transaction of the cluster. If each decoded them all,
//! more lanes would add no capacity. So the leader that appends a batch decodes it once, and writes a
//! *summary* of each such transaction into the log beside it. The others go by that to find what
//! concerns their lane (`assemble/relevance.rs`), and which tags are hot (`contention/heat.rs`).
//!
//! The leader also remembers the keys that its own lane has lately written, and marks the tags whose
//! keys repeat. So no sequencer keeps a table of the whole cluster's keys.
//!
//! A summary is a run of little-endian 32-bit words, and a trade's has four. The first has the number
//! of accesses in its low 16 bits, then 15 bits for the number of further words, and a bit that says
//! whether it runs everywhere. Each further word is a [`Mention`] of a tag or of the request id.
//!
//! Invariant: a summary mentions every tag and request id, with its true slot. It holds no partition
//! or lane, so it stays true when slots move. No outcome depends on the marks.

use lockstep_model::{
    PartitionId, Slot, codec,
    log::{Batch, Section},
    message::fingerprint,
    tag_of, timer,
    txn::{AccessKind, Outline},
};

use crate::{
    contention::{HOT_WITHIN_TRIPS, LastWrites, MAX_NARROW_KEYS, trip},
    context::Context,
};

const NAME_BITS: u32 = (1 << 28) - 1;
const WRITES: u32 = 1 << 28;
const DEPOSITS: u32 = 1 << 29;
const REPEATS: u32 = 1 << 30;
const WAITS: u32 = 1 << 31;
const EVERYWHERE: u32 = 1 << 31;
const _: () = assert!(Slot::COUNT.is_power_of_two(), "a name's low bits are its slot");

#[derive(Clone, Copy)]
pub struct Summary<'a> {
    /// The encoded transaction.
    pub txn: &'a [u8],
    /// It may name a partition that does not exist.
    pub hint: Option<PartitionId>,
    head: u32,
    mentions: &'a [[u8; 4]],
}

/// What a transaction does with one tag, or its request id. Deposits get a mention of their own.
#[derive(Clone, Copy)]
pub struct Mention(u32);

/// The low 28 bits of a fingerprint. Two tags that share one only seem more closely linked than they are.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Name(pub u32);

pub struct Summarizer {
    last_writes: LastWrites,
}

impl Name {
    #[inline]
    pub fn of(fingerprint: u64) -> Name {
        Name(fingerprint as u32 & NAME_BITS)
    }
}

impl Mention {
    #[inline]
    pub fn name(self) -> Name {
        Name::of(self.0.into())
    }

    #[inline]
    pub fn slot(self) -> Slot {
        Slot::of_fingerprint(self.0.into())
    }

    /// A request id counts as read, since it is never a hot key.
    #[inline]
    pub fn kind(self) -> AccessKind {
        match self.0 & (WRITES | DEPOSITS) {
            0 => AccessKind::Read,
            WRITES => AccessKind::Write,
            _ => AccessKind::Deposit,
        }
    }

    #[inline]
    pub fn is_deposit(self) -> bool {
        self.0 & DEPOSITS != 0
    }

    /// Whether the same lane has changed one of these keys a few trips ago, or twice lately.
    #[inline]
    pub fn repeats(self) -> bool {
        self.0 & REPEATS != 0
    }

    /// Whether that was in an earlier epoch, and less than a trip ago.
    #[inline]
    pub fn waits(self) -> bool {
        self.0 & WAITS != 0
    }
}

impl<'a> Summary<'a> {
    /// Those of one round of a batch, in order.
    #[inline]
    pub fn each(batch: &'a Batch, round: usize) -> impl Iterator<Item = Summary<'a>> {
        let mut words = batch.summaries.as_chunks::<4>().0;
        let all = std::iter::repeat_with(move || {
            let (head, rest) = words.split_first().expect("a leader has summarized the batch");
            let (head, mentions) = (u32::from_le_bytes(*head), rest);
            let (mentions, rest) = mentions.split_at(((head & !EVERYWHERE) >> 16) as usize);
            words = rest;
            (head, mentions)
        });
        let of_round = all.skip(batch.cross_partition[round].first_ordinal as usize);
        let both = batch.round(round).zip(of_round);
        both.map(|((_, hint, txn), (head, mentions))| Summary { txn, hint, head, mentions })
    }

    #[inline]
    pub fn accesses(&self) -> u16 {
        self.head as u16
    }

    #[inline]
    pub fn runs_everywhere(&self) -> bool {
        self.head & EVERYWHERE != 0
    }

    #[inline]
    pub fn mentions(&self) -> impl Iterator<Item = Mention> + use<'a> {
        self.mentions.iter().map(|&word| Mention(u32::from_le_bytes(word)))
    }

    pub fn outline(&self) -> Outline<'a> {
        codec::decode(self.txn).expect("a sequencer encoded this")
    }
}

impl Summarizer {
    pub fn new(context: &Context) -> Summarizer {
        Summarizer { last_writes: LastWrites::new(context.tuning.contention.remembered_keys) }
    }

    pub fn summarize(&mut self, batch: &mut Batch, context: &Context) {
        let count: usize = batch.cross_partition.iter().map(|it| it.count as usize).sum();
        let (mut words, mut changed) =
            (Vec::with_capacity(4 * count), Vec::with_capacity(4 * count));
        for txn in batch.cross_partition.iter().flat_map(Section::encoded_txns) {
            let outline = codec::decode(txn).expect("a sequencer encoded this");
            append(&outline, &mut words, &mut changed);
        }
        // In a loop of their own, these misses of the processor's cache overlap.
        let (window, now_ms) = (context.tuning.contention.window, context.now.micros / 1000);
        let waits = context.tuning.path.tick / 2..trip(context);
        for (word, key) in changed {
            // Among millions of keys, many repeat once by chance. Every sequencer would track those.
            if let Some(repeat) = self.last_writes.note(key, now_ms, window)
                && (repeat.is_further || repeat.gap <= HOT_WITHIN_TRIPS * waits.end)
            {
                words[word] |= REPEATS | if waits.contains(&repeat.gap) { WAITS } else { 0 };
            }
        }
        batch.summaries = words.into_iter().flat_map(u32::to_le_bytes).collect();
    }
}

/// Adds a summary without marks. `changed` gets the fingerprint of each key that a narrow transaction
/// may change, with the place of its mention.
#[inline]
fn append(outline: &Outline, words: &mut Vec<u32>, changed: &mut Vec<(usize, u64)>) {
    let (head, mut last) = (words.len(), None);
    words.push(0);
    for &(key, _, kind) in &outline.accesses {
        let (tag, is_deposit) = (tag_of(key), kind == AccessKind::Deposit);
        if last.replace((tag, is_deposit)) != Some((tag, is_deposit)) {
            words.push(Name::of(fingerprint(tag)).0);
        }
        let word = words.len() - 1;
        if kind.plain() != AccessKind::Read {
            words[word] |= if is_deposit { DEPOSITS } else { WRITES };
            // A queue of timers must join no contended set, or all its calls would run on that set's host.
            if outline.accesses.len() <= MAX_NARROW_KEYS && !timer::is_reserved(key) {
                changed.push((word, fingerprint(key)));
            }
        }
    }
    if let Some(request) = outline.request {
        let above_slot = fingerprint(&request.id.0).wrapping_mul(Slot::COUNT.into());
        words.push(Name::of(above_slot | u64::from(request.slot.0)).0);
    }
    let accesses = u16::try_from(outline.accesses.len()).expect("keys are limited");
    let mentions = i16::try_from(words.len() - head - 1).expect("keys are limited");
    let everywhere = if outline.everywhere { EVERYWHERE } else { 0 };
    words[head] = u32::from(accesses) | (mentions as u32) << 16 | everywhere;
}

#[cfg(test)]
pub type Hinted = (Option<PartitionId>, bytes::Bytes);

#[cfg(test)]
impl Summarizer {
    /// A batch with these encoded transactions in its rounds.
    pub fn batch_of(&mut self, rounds: [&[Hinted]; 2], context: &Context) -> Batch {
        let mut hints = Vec::new();
        let cross_partition = rounds.map(|round| {
            let (first_ordinal, mut txns) = (hints.len() as u32, Vec::new());
            round.iter().for_each(|(_, txn)| codec::append(&mut txns, &codec::Raw(txn)));
            hints.extend(round.iter().map(|(hint, _)| *hint));
            Section { first_ordinal, count: round.len() as u32, txns: txns.into() }
        });
        let id = lockstep_model::log::BatchId { origin: context.me, boot: 1, number: 1 };
        let (deadline, summaries, local_sample, locals, local_count, local_homes) =
            Default::default();
        let mut batch = Batch {
            id,
            deadline,
            cross_partition,
            summaries,
            hints,
            local_sample,
            locals,
            local_count,
            local_homes,
            placed_by: 0,
        };
        self.summarize(&mut batch, context);
        batch
    }
}

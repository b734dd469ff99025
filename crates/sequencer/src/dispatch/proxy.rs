//! Keeps the [previews](lockstep_model::message::preview) that pass through this dispatcher, and makes loans of
//! them for a partition that has fallen silent.
//!
//! Invariant: a loan is made only if every slice between its previews and its own epoch is here, and those
//! declare no write to its keys but by plain loans to the same host, and no use of its request id.

use std::collections::{BTreeMap, VecDeque};

use lockstep_model::{
    Blob, Epoch, Event, HashMap, NodeId, PartitionId, Time, Zone,
    codec::{self, Raw},
    message::{
        Message, Relayed,
        preview::{Lendable, Preview, Previewed, ProxyLoan},
    },
    slice::{Lend, LoanId, Slice},
    tag_of,
    txn::{Access, AccessKind, ReadWriteSet, Request},
};

use super::{Dispatcher, SliceBuffer};
use crate::{contention::MAX_NARROW_KEYS, context::Context, epochs::Chain};

/// Of the previews that are kept for all the lane's partitions: about 30,000 claims'. No budget counts them.
const MAX_KEPT_BYTES: usize = 4 << 20;
/// A replica that was further behind than this would take too long to follow.
const MAX_SCANNED_BYTES: usize = 4 << 20;

/// For one partition.
#[derive(Default)]
pub struct Proxy {
    /// Oldest first, with when each came.
    previews: VecDeque<(Time, Preview)>,
    bytes: usize,
    next_loans: Time,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Name {
    Key(Blob),
    /// All the keys of a tag.
    Tag(Blob),
    /// By the name of its lock.
    Record([u8; 18]),
}

/// What the slices so far may have changed.
#[derive(Default)]
struct Writes {
    /// In log order, each with its host and its loan if its return holds the key's new value.
    by_name: HashMap<Name, Vec<Write>>,
    /// The last epoch that may have changed anything at all.
    unknown_through: Epoch,
}

type Write = (Epoch, Option<(PartitionId, LoanId)>);

/// The previews of each name, oldest first, with the value in each.
type Sightings<'a> = HashMap<Name, Vec<(&'a Preview, Option<Raw<'a>>)>>;

impl Dispatcher {
    pub fn keep_preview(&mut self, home: PartitionId, preview: Preview, context: &Context) {
        let max_bytes = MAX_KEPT_BYTES / self.partitions.len().max(1);
        let fed = self.partitions.get_mut(&home).filter(|_| !preview.rows.is_empty());
        let Some(Proxy { previews, bytes, .. }) = fed.map(|fed| &mut fed.proxy) else { return };
        let bytes_of = |preview: &Preview| size_of_val(preview) + preview.rows.len();
        *bytes += bytes_of(&preview);
        previews.push_back((context.now, preview));
        let is_old = |came| context.now - came > context.tuning.contention.max_preview_wait;
        while let Some((_, old)) = previews.pop_front_if(|it| *bytes > max_bytes || is_old(it.0)) {
            *bytes -= bytes_of(&old);
        }
    }

    /// Sends the loans again and again, since more of their claims may be ordered, and messages may be lost.
    pub fn lend_by_proxy(&mut self, chain: &Chain, context: &mut Context) {
        for home in context.unavailable.clone() {
            let Some(fed) = self.partitions.get_mut(&home) else { continue };
            let Some(silence) = fed.proxy.previews.back().map(|it| context.now - it.0) else {
                continue;
            };
            if silence > context.tuning.contention.proxy_for {
                fed.proxy = Proxy::default();
            } else if context.is_due(fed.proxy.next_loans) {
                fed.proxy.next_loans =
                    context.now + (silence / 2).max(context.settings.epoch_interval);
                context.wake_by(fed.proxy.next_loans);
                let previews = fed.proxy.previews.iter().map(|(_, preview)| preview);
                let of_this_history =
                    previews.filter(|it| chain.contradicts(it.admitted) == Some(false));
                for (host, loans) in make_loans(of_this_history, &fed.slice_buffer) {
                    context.counters.add(Event::LentByProxy, loans.len());
                    for via in Zone::ALL {
                        let (from, to) = (context.me, NodeId::Replica(host, via));
                        let body = Box::new(Relayed::ProxyLoans { home, loans: loans.clone() });
                        context.send(from, Message::Relay { from, to, via, body });
                    }
                }
            }
        }
    }
}

/// By host.
fn make_loans<'a>(
    previews: impl Iterator<Item = &'a Preview>,
    slices: &SliceBuffer,
) -> BTreeMap<PartitionId, Vec<ProxyLoan>> {
    let oldest = slices.horizon(MAX_SCANNED_BYTES).unwrap_or_default().max(slices.base());
    let (mut sightings, mut since) = (Sightings::default(), Epoch(u64::MAX));
    for preview in previews.filter(|it| it.complete >= oldest) {
        since = since.min(preview.complete);
        for (what, value) in codec::each::<Previewed>(&preview.rows) {
            let name = match what {
                Lendable::Key(key) => Name::Key(key.0.into()),
                Lendable::Record(request) => Name::Record(request.lock_name()),
            };
            sightings.entry(name).or_default().push((preview, value));
        }
    }
    let (mut writes, mut loans) = (Writes::default(), BTreeMap::<_, Vec<_>>::new());
    for slice @ &Slice { epoch, .. } in slices.since(since) {
        if slice.config.is_some() || !slice.move_steps.is_empty() || slice.pooling.is_own_spell {
            writes.unknown_through = epoch;
        }
        for round in &slice.rounds {
            for lend in round.lends.iter() {
                let id = LoanId { epoch, loan: lend.loan };
                if let Some(loan) = writes.make_loan(id, &lend, &sightings) {
                    loans.entry(lend.host).or_default().push(loan);
                }
                let returned = is_plain(&lend).then_some((lend.host, id));
                writes.add(&lend.accesses, lend.request, (epoch, returned));
            }
            round.hosted.txns().for_each(|txn| writes.add_txn(txn, epoch));
        }
        for (_, section) in &slice.locals {
            section.unpack().encoded_txns().for_each(|txn| writes.add_txn(txn, epoch));
        }
    }
    loans
}

/// Whether it lends a few whole keys, and gets back their values and no sums.
fn is_plain(lend: &Lend) -> bool {
    let is_key =
        |it: &Access| !it.prefix && matches!(it.kind, AccessKind::Read | AccessKind::Write);
    lend.portions.is_empty()
        && lend.accesses.len() <= MAX_NARROW_KEYS
        && lend.accesses.iter().all(is_key)
}

impl Writes {
    fn add_txn(&mut self, txn: &[u8], epoch: Epoch) {
        let declared: ReadWriteSet = codec::decode(txn).expect("a sequencer encoded this");
        self.add(&declared.accesses, declared.request, (epoch, None));
    }

    fn add(&mut self, accesses: &[Access], request: Option<Request>, write: Write) {
        let keys = accesses.iter().filter(|it| it.may_change()).map(|access| match access.prefix {
            true => Name::Tag(tag_of(&access.key).into()),
            false => Name::Key(access.key.clone()),
        });
        for name in keys.chain(request.map(|it| Name::Record(it.lock_name()))) {
            self.by_name.entry(name).or_default().push(write);
        }
    }

    fn after(&self, name: &Name, preview: &Preview) -> &[Write] {
        let all = self.by_name.get(name).map_or(&[][..], Vec::as_slice);
        &all[all.partition_point(|(epoch, _)| *epoch <= preview.complete)..]
    }

    fn make_loan(&self, id: LoanId, lend: &Lend, sightings: &Sightings) -> Option<ProxyLoan> {
        let newest = |name: &Name| {
            let earlier = sightings.get(name)?.iter().rfind(|it| it.0.admitted.epoch < id.epoch);
            earlier.filter(|it| it.0.complete >= self.unknown_through && is_plain(lend)).copied()
        };
        if let Some(name) = lend.request.map(|it| Name::Record(it.lock_name()))
            && !self.after(&name, newest(&name)?.0).is_empty()
        {
            return None;
        }
        let mut loan = ProxyLoan { id, rows: Vec::new(), changed_by: Vec::new() };
        for (Access { key, .. }, place) in lend.accesses.iter().zip(0..) {
            let name = Name::Key(key.clone());
            let (preview, value) = newest(&name)?;
            if !self.after(&Name::Tag(tag_of(key).into()), preview).is_empty() {
                return None;
            }
            for (_, returned) in self.after(&name, preview) {
                let (_, earlier) = returned.filter(|&(host, _)| host == lend.host)?;
                loan.changed_by.push((place, earlier));
            }
            loan.rows.push((key.clone(), value.map(|value| value.0.into())));
        }
        Some(loan)
    }
}

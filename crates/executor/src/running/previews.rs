//! A replica's two parts in [previews](lockstep_model::message::preview): as a home it gives them, and as a
//! host it takes in the proxy loans that were made of them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Allowance, Epoch, Event, NodeId, PartitionId, Time,
    codec::{self, Raw},
    message::{
        Payer, Relayed,
        preview::{Lendable, Preview, ProxyLoan, WantedPreview},
    },
};

use super::Running;
use crate::{context::Context, state::LoadGroup};

/// A larger row is left out, since no allowance pays for a preview.
const MAX_VALUE_BYTES: usize = 1 << 10;
/// So is what does not fit in this.
const MAX_PREVIEW_BYTES: usize = 256 << 10;
/// Of all the requests for previews that wait. No budget counts them.
const MAX_WAITING_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Previews {
    wanted: VecDeque<Wanted>,
    /// By their sender and their home: the proxy loans that wait for a return, and when they came.
    proxy_loans: BTreeMap<(NodeId, PartitionId), (Vec<ProxyLoan>, Time)>,
}

struct Wanted {
    by: NodeId,
    ticket: u64,
    came: Time,
    /// The epoch to admit first.
    head: Epoch,
    /// The last epoch that had been admitted when it was first looked at. It waits for no task of a later one.
    after: Option<Epoch>,
    /// A run of the [`WantedPreview`]s that have yet to be read.
    left: Bytes,
}

impl Previews {
    pub fn want(&mut self, by: NodeId, ticket: u64, head: Epoch, left: Bytes, came: Time) {
        if self.wanted.iter().map(|it| it.left.len()).sum::<usize>() < MAX_WAITING_BYTES {
            self.wanted.push_back(Wanted { by, ticket, came, head, after: None, left });
        }
    }

    pub fn hear_proxy_loans(
        &mut self,
        from: (NodeId, PartitionId),
        loans: Vec<ProxyLoan>,
        now: Time,
    ) {
        self.proxy_loans.insert(from, (loans, now));
    }
}

impl Running {
    /// Sends the rows that are in memory, and loads the others. The ticket goes with the last of them.
    pub(super) fn give_previews(&mut self, context: &mut Context) {
        for mut wanted in std::mem::take(&mut self.previews.wanted) {
            if context.now - wanted.came > context.tuning.contention.max_preview_wait {
                continue;
            }
            // Old rows would let a claim pass a trade that a sibling, which has admitted it, is waiting for.
            if self.admitted() < wanted.head {
                self.previews.wanted.push_back(wanted);
                continue;
            }
            let after = *wanted.after.get_or_insert(self.admitted());
            let preview = self.preview(&mut wanted.left, after);
            let ticket = wanted.left.is_empty().then_some(wanted.ticket);
            if ticket.is_some() || !preview.rows.is_empty() {
                self.relay(
                    wanted.by,
                    wanted.by.zone(),
                    Relayed::Preview { ticket, preview },
                    context,
                );
            }
            self.previews.wanted.extend(ticket.is_none().then_some(wanted));
        }
    }

    /// Leaves in `wanted` the cold keys, and those that wait for a task of an epoch up to `after`.
    fn preview(&mut self, wanted: &mut Bytes, after: Epoch) -> Preview {
        let (all, scheduler) = (std::mem::take(wanted), &mut self.scheduler);
        // An epoch without a hash may be complete while its deposits wait. A move writes rows that no slice declares.
        let newest = scheduler.hash_history.newest();
        let Some((complete, _)) = newest.filter(|_| scheduler.config().moves.active.is_empty())
        else {
            return Preview::default();
        };
        let (mut rows, mut left, as_of) =
            (Vec::with_capacity(2 * all.len()), Vec::new(), scheduler.as_of());
        for one @ (tenant, host, what) in codec::each::<WantedPreview>(&all) {
            if let Lendable::Key(key) = what
                && let Some(writer) = scheduler.last_writer_of(&key)
                && writer.epoch <= after
                && !writer.lends_to(host)
            {
                codec::append(&mut left, &one);
                continue;
            }
            let state = scheduler.state_mut();
            let value = match what {
                _ if rows.len() > MAX_PREVIEW_BYTES => break,
                Lendable::Key(key) => state.cache.get(&key),
                Lendable::Record(request) if state.records.get(request, as_of) == Ok(None) => {
                    Ok(None)
                }
                Lendable::Record(_) => continue,
            };
            match value {
                Ok(Some(value)) if value.len() > MAX_VALUE_BYTES => {}
                Ok(value) => codec::append(&mut rows, &(what, value.map(Raw))),
                Err(load) => {
                    let payer = Payer::of_loads(tenant, Allowance::MIN);
                    scheduler.request(LoadGroup::alone(load), payer, None);
                    codec::append(&mut left, &one);
                }
            }
        }
        *wanted = left.into();
        Preview { complete, admitted: scheduler.admitted(), rows: rows.into() }
    }

    pub(super) fn take_proxy_loans(&mut self, context: &mut Context) {
        self.previews.proxy_loans.retain(|&(_, home), (loans, came)| {
            let run = self.scheduler.exchange().complete_proxy_loans(home, loans);
            if !run.is_empty() {
                context.counters.count(Event::ProxyLoansTaken);
                self.scheduler.receive_row_sets(&run, None);
                context.wake_by(context.now);
            }
            !loans.is_empty() && context.now - *came < context.tuning.contention.proxy_for
        });
    }
}

//! Runs the reconnaissance queries that wait at this replica, between its tasks.

use lockstep_model::message::{Payer, Relayed};

use super::Running;
use crate::{context::Context, recon};

impl Running {
    pub(super) fn run_recon_queries(&mut self, context: &mut Context) {
        self.recon_compiling.begin_turn(context.now);
        for (to, came, mut recon_query) in std::mem::take(&mut self.recon_queries) {
            if context.now - came > context.tuning.sequencer.gateway.recon_timeout {
                continue;
            }
            // A cohort that missed the writes of the one before would be stale. But a stuck key must not stop it.
            let patience = came + 2 * context.tuning.round_trip + context.settings.epoch_interval;
            if self.scheduler.hash_history.complete() < recon_query.after && context.now < patience
            {
                context.wake_by(patience);
                self.recon_queries.push_back((to, came, recon_query));
                continue;
            }
            let (config, partition) = (self.scheduler.config().clone(), context.partition);
            if self.scheduler.outgoing().is_due() {
                context.wake_by(context.now);
                self.recon_queries.push_back((to, came, recon_query));
                continue;
            }
            let as_of = self.scheduler.as_of();
            let state = self.scheduler.state_mut();
            if recon::must_compile(&recon_query, state, &*context.runtime) {
                let may_compile = self.recon_compiling.start(context.now);
                context.wake_by(self.recon_compiling.next_turn());
                if !may_compile {
                    self.recon_queries.push_back((to, came, recon_query));
                    continue;
                }
            }
            let for_timers = recon_query.tenant.for_timers(&context.settings.hash_key);
            let advanced = recon::check_ids(&mut recon_query, state, as_of).and_then(|()| {
                recon::advance(
                    &mut recon_query,
                    state,
                    &config.placement,
                    partition,
                    for_timers,
                    &mut *context.runtime,
                )
            });
            match advanced {
                Ok(work) => {
                    let outgoing = self.scheduler.outgoing_mut();
                    outgoing.charge(recon_query.room.raised_by(2));
                    outgoing.work += work;
                    recon_query.end_hop();
                    self.relay(to, to.zone(), Relayed::ReconQuery(recon_query), context);
                }
                Err(loads) => {
                    let payer = Payer::of_loads(recon_query.tenant, recon_query.allowance);
                    self.scheduler.request(loads, payer, None);
                    self.recon_queries.push_back((to, came, recon_query));
                }
            }
        }
    }
}

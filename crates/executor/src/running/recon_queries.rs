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
            let (config, partition) = (self.scheduler.config().clone(), context.partition);
            if self.scheduler.outgoing().is_due() {
                context.wake_by(context.now);
                self.recon_queries.push_back((to, came, recon_query));
                continue;
            }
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
            match recon::advance(
                &mut recon_query,
                state,
                &config.placement,
                partition,
                for_timers,
                &mut *context.runtime,
            ) {
                Ok(()) => {
                    let outgoing = self.scheduler.outgoing_mut();
                    outgoing.charge(recon_query.allowance.raised_by(2));
                    outgoing.work += recon_query.allowance.work();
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

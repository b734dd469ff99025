//! Keeps a joining machine out until a sequencer has accepted it. `lockstep_membership::joining` has the rule.

use std::io;

use lockstep_model::{LaneId, NodeId, Time, Zone};
use lockstep_sequencer::{ConfigAnswer, Sequencer};

use super::Transport;
use crate::NodeError;

impl Transport {
    /// Has the core confirm its configuration, if machines have applied under names that it is adding.
    pub fn review_applications(&mut self, now: Time, core: &mut Sequencer) {
        let applications = &mut self.membership.applications;
        let Some(config) = core.config(now).filter(|_| applications.needs_review()).cloned() else {
            return;
        };
        for claim in applications.review(now, &config, |next| core.configure(now, next)) {
            let (name, address) = (claim.node.name, &claim.node.api);
            if self.membership.fence.replacement_of(name) == Some(&claim) {
                continue;
            }
            self.complain(
                now,
                format_args!(
                    "refused the machine at {address}: it has run `lockstep join {name}`, but no \
                     resize is adding that node. Stop it"
                ),
            );
        }
    }

    /// Takes the answer to any change of the configuration that this sequencer has proposed.
    pub fn decide_applications(
        &mut self,
        now: Time,
        (nonce, answer): &(u64, ConfigAnswer),
    ) -> Result<(), NodeError> {
        let is_committed = matches!(answer, ConfigAnswer::Changed(_));
        self.membership.applications.decide(now, *nonce, is_committed, &mut self.membership.fence);
        self.spread_news(now)
    }

    /// Its sequencers never join, and hear of every machine that does.
    pub fn call_on_first_lane(&mut self) {
        let me = self.me;
        let members = Zone::ALL.map(|zone| NodeId::Sequencer(LaneId(0), zone));
        members.into_iter().filter(|&it| it != me).for_each(|it| self.call_on(it));
    }

    /// Makes the machines that have applied for a name call again, since a claim to it has become news.
    pub(super) fn dismiss_applicants(&mut self, now: Time, name: NodeId) {
        self.membership.applications.forget(name);
        let own =
            self.connections.iter().filter(|(_, it)| it.is_applicant && it.peer == Some(name));
        for key in own.map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(now, key, io::Error::other("its name has been given out").into());
        }
    }
}

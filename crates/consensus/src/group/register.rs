//! A member's exchanges with the [registrars](crate::registrar).

use lockstep_model::{
    NodeId,
    message::{Consensus, Registry},
};

use super::Group;
use crate::{Environment, recovery::Status};

impl Group {
    /// Asks the registrars that the present recovery round lacks.
    pub(super) fn ask_registrars(&mut self, env: &mut impl Environment) {
        for registrar in Vec::from_iter(self.recovery_round.registrars_to_ask(self.status)) {
            self.register(self.registrars[registrar], env);
        }
    }

    /// Tells the registrars of a start that did not have to wait for them, until each has stored it.
    pub(super) fn announce_start(&mut self, env: &mut impl Environment) {
        if self.unaware_registrars.is_empty() || !env.is_due(self.next_announcement) {
            return;
        }
        self.next_announcement = env.now() + self.tuning.fence_after;
        env.wake_by(self.next_announcement);
        if self.disk_stall(env.now()).is_none() {
            for registrar in self.unaware_registrars.clone() {
                self.register(registrar, env);
            }
        }
    }

    fn register(&mut self, registrar: NodeId, env: &mut impl Environment) {
        let request = self.recovery_round.registration(self.log().vote.roster);
        // If a registrar stored a start that this disk lost, it would pass for another folder's.
        self.raft.send_when_synced(registrar, Consensus::Registry(request), env);
    }

    pub(super) fn receive_from_registrar(
        &mut self,
        from: NodeId,
        message: Registry,
        env: &mut impl Environment,
    ) {
        let Some(registrar) = self.registrars.iter().position(|&it| it == from) else { return };
        match message {
            Registry::Registered { boot, round, is_complete, roster } => {
                self.hear_roster(*roster, env);
                if !roster.is_behind(&self.log().vote.roster, self.member_index) {
                    self.unaware_registrars.retain(|&it| it != from);
                }
                if is_complete && self.status == Status::Recovering {
                    let outcome = self.recovery_round.receive_registered(registrar, (boot, round));
                    self.act_on(outcome, env);
                }
            }
            Registry::WantRoster { boot }
                if self.is_voter() && self.disk_stall(env.now()).is_none() =>
            {
                let reply = Registry::Roster { boot, roster: Box::new(self.log().vote.roster) };
                self.raft.send_when_synced(from, Consensus::Registry(reply), env);
            }
            Registry::WantRoster { .. } | Registry::Register { .. } | Registry::Roster { .. } => {}
        }
    }

    /// Why the member waits, if only the registrars are lacking.
    pub(super) fn wait_for_registrars(&self) -> Option<String> {
        let lacking = self.recovery_round.awaited_registrars(self.status)?;
        let names: Vec<String> = lacking.map(|it| self.registrars[it].to_string()).collect();
        Some(format!(
            "a peer is missing, so most of the registrars must record this start. It waits for {} \
             (if this lasts, see \"Waiting for registrars\" in docs/runbook.md)",
            names.join(", ")
        ))
    }
}

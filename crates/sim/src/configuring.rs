//! An admin who switches recording on and off while faults go on, and the checks on the result.
//!
//! Changes come in pairs through different sequencers, so that they race. Every answer is compared with
//! the log, and so is the configuration of every sequencer and replica that is inspected.

use lockstep_model::{Config, Epoch, LogTime, NodeId};
use lockstep_sequencer::ConfigAnswer;

use crate::{
    MS, SECOND, Seen,
    machine::{Core, Input},
    world::{Event, World},
};

impl World {
    /// Asks a sequencer to switch recording, on top of the configuration that it knows. Nothing happens
    /// if it is down or out of touch, and the change is lost if it crashes.
    pub fn set_recording(&mut self, via: NodeId, recording: bool) {
        self.configure(via, |current| current.with_recording(recording));
    }

    /// The same for a lease on recording, which ends at that log time.
    pub fn lease_recording(&mut self, via: NodeId, end: LogTime) {
        self.configure(via, |current| current.with_recording_lease(end));
    }

    pub fn configure(&mut self, via: NodeId, next: impl FnOnce(&Config) -> Config) {
        let Some(process) = &self.machine(via).process else { return };
        let Core::Sequencer(sequencer) = &process.core else { panic!("{via} is a replica") };
        if let Some(current) = sequencer.config(process.clock.read(self.now)) {
            self.give(via, Input::Configure(next(current)));
        }
    }

    /// That of the newest released epoch.
    pub fn config(&self) -> &Config {
        self.log_history.config_at(self.head())
    }

    pub(crate) fn reconfigure(&mut self) {
        if self.healed {
            return;
        }
        let sequencers = Vec::from_iter(self.scenario.topology.sequencers());
        for _ in 0..self.dice.between(1, 2) {
            let (via, recording) = (self.dice.pick(&sequencers), self.dice.percent(70));
            self.set_recording(via, recording);
        }
        let gap_us = self.dice.spread(5 * MS, 3 * SECOND);
        self.after(gap_us, Event::Reconfigure);
    }

    pub(crate) fn check_config_answer(&mut self, node: NodeId, nonce: u64, answer: ConfigAnswer) {
        self.release_known_to(node);
        let made_in = self.log_history.epoch_of_change(nonce);
        match answer {
            ConfigAnswer::Changed(epoch) => {
                assert_eq!(made_in, Some(epoch), "{node} reports a change that the log lacks");
                self.tally.saw(Seen::ConfigChanged);
            }
            ConfigAnswer::Refused(bad) => {
                assert_eq!(made_in, None, "{node} refused a change that was made: {bad}");
                self.log_history.forbid_change(nonce);
                self.tally.saw(Seen::ConfigRefused);
            }
            ConfigAnswer::Unknown => {}
        }
    }

    pub(crate) fn check_config(&self, node: NodeId) {
        let Some(process) = &self.machine(node).process else { return };
        let known = match &process.core {
            Core::Replica(replica) => replica.config(),
            Core::Sequencer(sequencer) => {
                let config = sequencer.config(process.clock.read(self.now));
                config.map(|config| (sequencer.committed().epoch, config))
            }
        };
        // A turn that has not ended has released nothing.
        if let Some((epoch, config)) = known.filter(|(epoch, _)| *epoch <= self.head()) {
            // An empty store has admitted no epoch, and begins with the first configuration of its era.
            let began = self.scenario.settings.genesis.clone().in_era(self.era.as_ref()).epoch;
            let is_empty = epoch == Epoch(0) && config.era == self.config().era;
            let logged = self.log_history.config_at(if is_empty { began } else { epoch });
            assert_eq!(**config, *logged, "{node} has another configuration at epoch {epoch}");
        }
    }
}

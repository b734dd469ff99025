//! The changes to the [`Config`] that have been asked of this sequencer.
//!
//! Each is sent to the epoch leader again and again, until a committed epoch begins the version that it
//! proposes. The nonce in that epoch tells whose change it was. A repeat is harmless, however late it
//! comes, since each version begins only once.
//!
//! The link to the leader may be cut. So each repeat also goes to the next member of the epoch log, which passes it on.
//!
//! Invariant: every change that is accepted gets exactly one answer.

use std::time::Duration;

use lockstep_model::{BadChange, Config, ConfigChange, Epoch, Time, message::Order};

use super::Chain;
use crate::context::Context;

/// How long a change is pursued.
pub const CONFIG_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

/// What has become of a change to the configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConfigAnswer {
    /// It is in force from this epoch on.
    Changed(Epoch),
    /// It has had no effect, and never will.
    Refused(BadChange),
    /// It may have taken effect, or may yet.
    Unknown,
}

#[derive(Default)]
pub struct ConfigChanges {
    pending: Vec<Pending>,
}

struct Pending {
    change: ConfigChange,
    sent: usize,
    next_send: Time,
    deadline: Time,
}

impl ConfigChanges {
    /// Returns the nonce under which the answer will come.
    pub fn propose(&mut self, config: Config, chain: &Chain, context: &mut Context) -> u64 {
        let nonce = context.random.u64(..);
        match chain.config_of(chain.head()).map(|current| current.check_change(&config)) {
            Some(Err(bad)) => {
                context.effects.config_answers.push((nonce, ConfigAnswer::Refused(bad)))
            }
            _ => self.pending.push(Pending {
                change: ConfigChange { nonce, config: config.into() },
                sent: 0,
                next_send: context.now,
                deadline: context.now + CONFIG_CHANGE_TIMEOUT,
            }),
        }
        nonce
    }

    pub fn poll(&mut self, chain: &Chain, context: &mut Context) {
        self.pending.retain_mut(|pending| {
            let answer = pending.poll(chain, context).map(|answer| (pending.change.nonce, answer));
            let is_pending = answer.is_none();
            context.effects.config_answers.extend(answer);
            is_pending
        });
    }
}

impl Pending {
    fn poll(&mut self, chain: &Chain, context: &mut Context) -> Option<ConfigAnswer> {
        let (version, newest) = (self.change.config.version, chain.head().config_version);
        if newest >= version {
            return Some(match chain.change_to(version) {
                Some((epoch, made)) if made.nonce == self.change.nonce => {
                    ConfigAnswer::Changed(epoch)
                }
                Some(_) => ConfigAnswer::Refused(BadChange::Conflict(newest)),
                None => ConfigAnswer::Unknown,
            });
        }
        if context.is_due(self.next_send) {
            self.next_send = context.now + context.tuning.sequencer.status.heartbeat_interval;
            context.wake_by(self.next_send);
            let members = context.topology.epoch_members();
            let via = (self.sent > 0).then(|| members[self.sent % members.len()]);
            for to in chain.leader().into_iter().chain(via) {
                context.send(to, Order::Configure(self.change.clone()));
            }
            self.sent += 1;
        }
        context.is_due(self.deadline).then_some(ConfigAnswer::Unknown)
    }
}

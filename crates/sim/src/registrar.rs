//! The registrars, which run beside the cores of some replicas, and their files.

use lockstep_consensus::registrar::{Records, Registrar, groups_of};
use lockstep_model::{NodeId, Time, tuning::Tuning};

use crate::{
    machine::Input,
    operator::Flag,
    world::{Local, World},
};

impl World {
    pub fn registrars(&self) -> Vec<NodeId> {
        self.config().registrars.clone()
    }

    /// The registrar of a process that starts now, if the node is one.
    pub(crate) fn start_registrar(&mut self, node: NodeId, boot: u64) -> Option<Registrar> {
        let (topology, machine) = (self.scenario.topology, self.machine(node));
        self.registrars().contains(&node).then(|| {
            let (groups, mut records) = (groups_of(topology), machine.records.clone());
            if machine.flag == Some(Flag::TrustDisk) {
                records = records.declared_complete(&groups);
            }
            let tuning = Tuning::derive(&self.scenario.settings).expect("the settings are valid");
            Registrar::new(groups, tuning.consensus, records, boot, Time::default())
        })
    }

    /// The file changes at one moment, some time after the write begins and before it is reported.
    pub(crate) fn begin_storing_records(&mut self, node: NodeId, records: Records) {
        let delay_us = self.disk_delay(node);
        self.after_on(delay_us, node, Local::StoreRecords(records));
    }

    pub(crate) fn store_records(&mut self, node: NodeId, records: Records) {
        self.machine_mut(node).records = records;
        let delay_us = self.disk_delay(node) / 4;
        self.after_on(delay_us, node, Local::RecordsStored);
    }

    pub(crate) fn records_stored(&mut self, node: NodeId) {
        self.give(node, Input::RecordsStored);
    }

    /// Gives a registrar the file of a backup. An empty one abstains, but an old one may hide a start.
    pub(crate) fn restore_records(&mut self, node: NodeId, records: Records) {
        if records != Records::default() {
            let vacated = self.machines.iter_mut().flat_map(|machine| &mut machine.vacated);
            vacated.for_each(|it| it.has_old_registrar = true);
        }
        self.machine_mut(node).records = records;
    }
}

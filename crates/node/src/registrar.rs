//! Runs a [`Registrar`] beside a replica's core, and keeps its records in the file `registrar`.
//!
//! The file is in the node's folder and apart from the store. So no checkpoint delays it, and neither
//! a state transfer nor a store that is set aside touches it. A file that is missing, damaged or of
//! another founding counts as lost, and the registrar then learns from the sequencers.

use std::{io, path::PathBuf, sync::Arc};

use lockstep_consensus::registrar::{GroupId, Records, Registrar, RegistrarEffects, groups_of};
use lockstep_frontend::Report;
use lockstep_membership::founding::{Charter, Founding};
use lockstep_model::{
    Digest, NodeId, Time, Topology, codec,
    message::{Message, Registry},
    store::{Fault, LogId},
    tuning::Tuning,
};
use lockstep_platform::reactor::Inbox;
use lockstep_storage::files;

use crate::{
    jobs::{self, Pool},
    node::Node,
};

const FILE: &str = "registrar";

pub struct RecordsFile {
    path: PathBuf,
    founding: Founding,
}

impl RecordsFile {
    /// `None` if the node is no registrar. The registrars are the same in every configuration.
    pub fn of(node: &Node, charter: &Charter) -> Option<RecordsFile> {
        let config = charter.genesis.first_config(node.cluster.founding_topology());
        let founding = charter.founding().in_era(node.cluster.era_number());
        let path = node.folder.path().join(FILE);
        config.registrars.contains(&node.name).then_some(RecordsFile { path, founding })
    }

    /// Gives a founder its empty records.
    pub fn found(&self, topology: Topology) -> Result<(), Fault> {
        let records = Records::default().declared_complete(&groups_of(topology));
        self.write(&records).map_err(files::disk_fault(&self.path))
    }

    pub fn is_complete(&self) -> bool {
        self.read().is_ok_and(|it| it.of(GroupId::Epochs).is_complete)
    }

    fn read(&self) -> Result<Records, Fault> {
        let stored = match files::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Records::default()),
            result => result.map_err(files::disk_fault(&self.path))?,
        };
        match codec::decode::<(Records, Digest)>(&stored) {
            Ok((records, checksum)) if checksum == self.checksum(&records) => Ok(records),
            _ => {
                let path = files::shown(&self.path);
                tracing::warn!(
                    "{} is damaged, and will be rebuilt from the sequencers",
                    path.display()
                );
                Ok(Records::default())
            }
        }
    }

    fn write(&self, records: &Records) -> io::Result<()> {
        let contents = codec::encode(&(records, self.checksum(records)));
        files::replace(&self.path, "new", files::USUAL_MODE, &contents)
    }

    fn checksum(&self, records: &Records) -> Digest {
        Digest::of(&[&codec::encode(&(self.founding, records))])
    }
}

pub struct RegistrarDriver {
    core: Registrar,
    /// The sync is on a thread of its own, so that no transaction waits for it.
    writer: Pool<Records, io::Result<()>>,
    written: Arc<Inbox<io::Result<()>>>,
    has_warned: bool,
}

impl RegistrarDriver {
    /// `None` if the node is no registrar. With `trust_disk`, its records count whatever they lack.
    pub fn start(node: &Node, trust_disk: bool) -> Result<Option<RegistrarDriver>, Fault> {
        let charter = node.transport.charter().expect("the node has joined");
        let Some(file) = RecordsFile::of(node, charter) else { return Ok(None) };
        let groups = groups_of(node.cluster.topology());
        let records =
            if trust_disk { file.read()?.declared_complete(&groups) } else { file.read()? };
        let tuning = Tuning::derive(&node.cluster.settings_of(node.name));
        let tuning = tuning.expect("the settings have been validated").consensus;
        let boot = lockstep_platform::entropy();
        let core = Registrar::new(groups, tuning, records, boot, node.reactor.now());
        let written = node.reactor.inbox();
        let writer =
            Pool::new(jobs::REGISTRAR, move |records| file.write(&records), written.clone());
        Ok(Some(RegistrarDriver { core, writer, written, has_warned: false }))
    }

    pub fn receive(&mut self, from: NodeId, log: LogId, message: Registry) {
        self.core.receive(from, log, message);
    }

    pub fn add_to(&self, report: &mut Report) {
        report.sizes.push(("registrar_catching_up", (!self.core.is_complete()).into()));
        let counts = self.core.counts_for(GroupId::Epochs);
        report.sizes.push(("registrar_lacks_epoch_log", (!counts).into()));
    }

    /// Adds what is to be sent to `messages`, and brings `deadline` forward if need be.
    pub fn poll(&mut self, now: Time, messages: &mut Vec<(NodeId, Message)>, deadline: &mut Time) {
        for result in self.written.take() {
            // A full disk is the store's to judge: a replica can still serve on one.
            if let Err(error) = &result
                && !self.has_warned
            {
                tracing::warn!("cannot record the sequencers' starts, and will try again: {error}");
            }
            self.has_warned = result.is_err();
            self.core.stored(now, result.is_ok());
        }
        let mut effects = RegistrarEffects::default();
        if let Some(next) = self.core.poll(now, &mut effects) {
            *deadline = next.min(*deadline);
        }
        messages.append(&mut effects.messages);
        self.writer.run(Vec::from_iter(effects.store));
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_founders_records_count_unless_they_are_damaged_or_of_another_founding() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        let of_founding = |number: u8| RecordsFile {
            path: path.clone(),
            founding: number.to_string().parse().unwrap(),
        };
        let counts = |number| of_founding(number).read().unwrap().of(GroupId::Epochs).is_complete;
        assert!(!counts(1));
        of_founding(1).found(Topology { lanes: 1, partitions: 1 }).unwrap();
        assert_eq!([counts(1), counts(2)], [true, false]);

        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert!(!counts(1), "byte {at}");
        }
    }

    #[test]
    fn a_change_to_the_records_format_comes_with_a_new_version() {
        lockstep_model::assert_formats!((19, "85ed77bdf7a32f6d"), [GroupId, Records]);
    }
}

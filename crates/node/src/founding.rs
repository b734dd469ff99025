//! A node on an empty folder waits here until it belongs to a founding.
//!
//! [`lockstep_membership::founding`] has the rules. While it waits, the node runs no core: it
//! refuses every request, hears no peer's messages, and leaves its rollback guard alone.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use lockstep_frontend::{Command, Report, Vitals};
use lockstep_membership::founding::{Charter, Founding, Standing, Ticket};
use lockstep_model::{
    NodeId, Zone,
    store::{LogId, LogWrite, Vote},
};
use lockstep_sequencer::{Provenance, Refusal};
use lockstep_storage::{LogStore, files::disk_fault, sealed};

use crate::{NodeError, node::Node};

const FILE: &str = "founding";
/// How often the node calls on those of its peers that it has no connection with.
const CALL_INTERVAL: Duration = Duration::from_millis(100);
/// A new cluster is usually founded sooner, and then needs no line in the log.
const WARN_AFTER: Duration = Duration::from_secs(2);

/// The folder's `founding` file. The ticket stays beside the charter until a founder's logs exist.
pub struct Record {
    path: PathBuf,
    ticket: Option<Ticket>,
    charter: Option<Charter>,
}

impl Record {
    /// Reads the record of the folder, whose store is in `data`. An empty folder gets a ticket.
    pub fn open(folder: &Path, data: &Path) -> Result<Record, NodeError> {
        let path = folder.join(FILE);
        let unusable = |cause| NodeError::Founding { path: path.clone(), cause };
        let text = sealed::read_doubled(&path).map_err(unusable)?;
        let mut record = Record { path: path.clone(), ticket: None, charter: None };
        if let Some(text) = &text {
            record.parse(text).ok_or_else(|| unusable(io::Error::other("it is malformed")))?;
        }
        if record.charter.is_none() && fs::read_dir(data).map_err(unusable)?.next().is_some() {
            return Err(unusable(io::Error::other("it is missing, or older than the data")));
        }
        if text.is_none() {
            record.ticket = Some(lockstep_platform::entropy());
            record.store()?;
        }
        Ok(record)
    }

    pub fn standing(&self) -> Standing {
        match (&self.charter, self.ticket) {
            (Some(charter), _) => Standing::Member(charter.clone()),
            (None, ticket) => Standing::Empty(ticket.expect("an empty folder has a ticket")),
        }
    }

    fn parse(&mut self, text: &str) -> Option<()> {
        for line in text.lines() {
            let (field, numbers) = line.split_once(": ")?;
            let numbers = numbers.split(' ').map(|hex| u64::from_str_radix(hex, 16).ok());
            match (field, &numbers.collect::<Option<Vec<_>>>()?[..]) {
                ("ticket", &[ticket]) => self.ticket = Some(ticket),
                ("founding", _) => {}
                ("charter", &[salt, ref founders @ ..]) => {
                    self.charter = Some(Charter { salt, founders: founders.into() })
                }
                _ => return None,
            }
        }
        (self.ticket.is_some() || self.charter.is_some()).then_some(())
    }

    fn store(&self) -> Result<(), NodeError> {
        let mut text = self.ticket.map_or(String::new(), |it| format!("ticket: {it:016x}\n"));
        if let Some(charter @ Charter { salt, founders }) = &self.charter {
            let founders: String = founders.iter().map(|it| format!(" {it:016x}")).collect();
            text += &format!("founding: {}\ncharter: {salt:016x}{founders}\n", charter.founding());
        }
        Ok(sealed::write_doubled(&self.path, &text).map_err(disk_fault(&self.path))?)
    }
}

/// Returns once the node belongs to a founding, or with `None` if it was told to stop first.
pub fn join(
    node: &mut Node,
    mut record: Record,
    provenance: Provenance,
    publish: impl Fn(Standing),
) -> Result<Option<Founding>, NodeError> {
    if let Standing::Empty(ticket) = record.standing() {
        let Some(charter) = await_charter(node, ticket, provenance.trust_disk)? else {
            return Ok(None);
        };
        record.charter = Some(charter);
        record.store()?;
        publish(record.standing());
    }
    let charter = record.charter.clone().expect("it has joined");
    if let Some(ticket) = record.ticket.take() {
        let is_founder = charter.has_founder(ticket);
        if is_founder && matches!(node.name, NodeId::Sequencer(..)) {
            let vote = Some(Vote::of_founder(provenance.incarnation));
            let write = |log| LogWrite { log, vote, clear: false, base: None, entries: Vec::new() };
            let (mut store, ..) = LogStore::open(&node.folder.data_dir())?;
            store.write(&[write(LogId::Lane), write(LogId::Epochs)])?;
        }
        // Before the core first runs, so that logs which are lost later are never made again.
        record.store()?;
        let how = if is_founder { "is a founder" } else { "has lost its data, and must catch up" };
        tracing::info!("{} joins founding {}: it {how}", node.name, charter.founding());
    }
    let founding = charter.founding();
    node.transport.join(node.reactor.now(), charter);
    Ok(Some(founding))
}

fn await_charter(
    node: &mut Node,
    ticket: Ticket,
    trust_disk: bool,
) -> Result<Option<Charter>, NodeError> {
    let Node { name, cluster, folder, reactor, transport, commands, .. } = node;
    let (name, mut vitals) = (*name, Vitals::new(folder.data_dir(), reactor));
    // Its group can admit it. The others can only tell it why it waits, or admit a founder.
    let other_group = match name {
        NodeId::Sequencer(lane, zone) => {
            let fed = cluster.topology().fed_by(lane).next();
            fed.map_or(name, |partition| NodeId::Replica(partition, zone))
        }
        NodeId::Replica(partition, zone) => {
            NodeId::Sequencer(cluster.topology().dispatcher_of(partition), zone)
        }
    };
    let peers = [name, other_group].map(|member| Zone::ALL.map(|zone| member.in_zone(zone)));
    let (mut witness, mut call_at) = (None, reactor.now());
    let mut warn_at = Some(reactor.now() + WARN_AFTER);
    loop {
        let now = transport.receive(reactor, call_at, |_, _, _| {})?;
        let mut taken = None;
        for offer in transport.take_offers() {
            witness = Some(offer.from);
            if offer.is_taken_by(name, ticket, trust_disk) {
                taken.get_or_insert(offer.charter);
            }
        }
        for command in commands.take_turn() {
            match command {
                Command::Found(charter) if charter.has_founder(ticket) => {
                    taken.get_or_insert(charter);
                }
                Command::Submit(batch) => batch.refuse(Refusal::NoLeader),
                Command::Report(reply) => {
                    let report = Report { notes: vec![reason(witness)], ..Report::default() };
                    _ = reply
                        .send(vitals.add_to(report.with_traffic(transport.traffic()), reactor));
                }
                Command::Drain | Command::Stop => return Ok(None),
                // A question that is dropped is answered with "unavailable".
                _ => {}
            }
        }
        if taken.is_some() {
            return Ok(taken);
        }
        if warn_at.take_if(|at| now >= *at).is_some() {
            tracing::warn!("{name} waits: {}", reason(witness));
        }
        if now >= call_at {
            call_at = now + CALL_INTERVAL;
            let others = peers.as_flattened().iter().filter(|&&peer| peer != name);
            others.for_each(|&peer| transport.call_on(peer));
        }
        transport.send(now, std::iter::empty());
        vitals.tick(now, reactor, Default::default);
    }
}

/// `witness` is a node that has been heard to belong to a founding.
fn reason(witness: Option<NodeId>) -> String {
    match witness {
        None => "its folder is empty. If the cluster is new, run `lockstep init`. If not, check \
                 that the node's volume is mounted, and start the rest of its group"
            .into(),
        Some(witness) => format!(
            "its folder is empty, though {witness} shows that the cluster has a history, and no \
             node of its group has its own folder. Check that their volumes are mounted"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_keeps_its_format_and_outlives_any_flipped_bit() {
        let (folder, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let open = || Record::open(folder.path(), data.path()).unwrap();
        let mut record = open();
        assert_eq!(open().standing(), record.standing());

        (record.ticket, record.charter) = (None, Some(Charter { salt: 1, founders: vec![2] }));
        record.store().unwrap();
        let text = "founding: da6ac6efc778f3f1\ncharter: 0000000000000001 0000000000000002\n";
        assert_eq!(sealed::read_doubled(&record.path).unwrap().unwrap(), text);
        let sound = fs::read(&record.path).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&record.path, damaged).unwrap();
            assert_eq!(open().standing(), record.standing());
        }
    }
}

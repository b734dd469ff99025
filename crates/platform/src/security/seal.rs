//! Keeps a node from believing a table of tokens that someone else has put in its folder.
//!
//! A node must use its stored table before anyone has confirmed it, or callers would be locked out
//! in an outage. So it seals the file with a key that is kept with its certificate, and not in the
//! folder. The key follows from the authority's, so that it outlives a renewal of the certificate.
//! Other tools write no such key, and then it follows from the node's own.

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use lockstep_model::NodeId;
use ring::hmac;

use super::{Table, Versioned};

const BEGIN: &str = "-----BEGIN LOCKSTEP SEAL-----\n";
const END: &str = "\n-----END LOCKSTEP SEAL-----\n";
const LABEL: &str = "seal: ";

#[derive(Clone)]
pub struct Seal(hmac::Key);

impl Seal {
    /// A node's key, as a section for its PEM file.
    pub(super) fn issue(authority_key: &[u8], node: NodeId) -> String {
        let authority_key = hmac::Key::new(hmac::HMAC_SHA256, authority_key);
        let key = hmac::sign(&authority_key, format!("the seal of {node}").as_bytes());
        format!("{BEGIN}{}{END}", BASE64.encode(key))
    }

    pub(super) fn from_pem(pem: &str) -> Option<Seal> {
        let (encoded, _) = pem.split_once(BEGIN.trim())?.1.split_once(END.trim())?;
        Some(Seal(hmac::Key::new(hmac::HMAC_SHA256, &BASE64.decode(encoded.trim()).ok()?)))
    }

    pub(super) fn from_node_key(node_key: &[u8]) -> Seal {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, node_key), b"the node's own seal");
        Seal(hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()))
    }

    pub(super) fn is_same_as(&self, other: &Seal) -> bool {
        hmac::verify(&other.0, b"", hmac::sign(&self.0, b"").as_ref()).is_ok()
    }

    /// The contents of the node's file.
    pub fn close(&self, table: &Table) -> Vec<u8> {
        let encoded = table.encode();
        let line = format!("{LABEL}{}\n", BASE64.encode(hmac::sign(&self.0, &encoded)));
        [&encoded, line.as_bytes()].concat()
    }

    /// The table in a file, if this node wrote that.
    pub fn open(&self, stored: &[u8]) -> Option<Table> {
        let (encoded, tag) = str::from_utf8(stored).ok()?.rsplit_once(LABEL)?;
        hmac::verify(&self.0, encoded.as_bytes(), &BASE64.decode(tag.trim()).ok()?).ok()?;
        Table::decode(encoded.as_bytes()).ok()
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Topology, Weight};

    use super::*;
    use crate::{
        Certs, ClusterFile,
        security::{Identity, Rights},
    };

    #[test]
    fn only_the_node_that_sealed_a_table_opens_it_and_a_renewal_does_not_change_that() {
        let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
        let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let issue = |folder: &tempfile::TempDir, node: usize| {
            let certs = Certs(folder.path().into());
            certs.issue(&cluster, &[]).unwrap();
            Identity::load(&certs, cluster.nodes[node].name).unwrap().seal
        };
        let table = Table::default().with("a", "hash", Rights::ADMIN, Weight::default()).unwrap();
        let stored = issue(&ours, 0).close(&table);

        let renewed = issue(&ours, 0);
        assert_eq!(renewed.open(&stored).as_ref(), Some(&table));
        assert_eq!([issue(&ours, 1), issue(&theirs, 0)].map(|it| it.open(&stored)), [None, None]);
        let forged = Table { version: 2, ..table.clone() }.encode();
        assert_eq!(renewed.open(&forged), None);
        assert_eq!(renewed.open(&[&forged, &stored[table.encode().len()..]].concat()), None);
    }

    #[test]
    fn a_certificate_from_another_tool_seals_with_the_nodes_own_key() {
        let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let certs = Certs(folder.path().into());
        certs.issue(&cluster, &[]).unwrap();
        let load = |node: usize| {
            let name = cluster.nodes[node].name;
            let pem = std::fs::read_to_string(certs.node(name)).unwrap();
            std::fs::write(certs.node(name), pem.split(BEGIN).next().unwrap()).unwrap();
            Identity::load(&certs, name).unwrap().seal
        };
        let stored = load(0).close(&Table::default());
        assert_eq!([0, 1].map(|node| load(node).open(&stored)), [Some(Table::default()), None]);
    }
}

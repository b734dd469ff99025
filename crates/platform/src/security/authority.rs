//! A cluster's own certificate authority, which is a folder of files.
//!
//! A node's certificate bears two kinds of name: the node's, which its peers check, and its host's,
//! which clients check. Only nodes are ever given one, so to hold one is to be a member.

use std::{
    collections::BTreeSet,
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use lockstep_model::NodeId;
use lockstep_storage::sealed;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use super::{
    CertsError, PUBLIC, SECRET, Seal, identity::certified_name, new_token, read, unusable, write,
};
use crate::{ClusterFile, NodeEntry, address};

const DAY: Duration = Duration::from_secs(86_400);
const AUTHORITY_DAYS: u32 = 20 * 365;

/// The folder. On a node's host it needs only `ca.pem`, `root.hash` and that node's own file.
#[derive(Clone, Debug)]
pub struct Certs(pub PathBuf);

impl Certs {
    /// How long a node's certificate lasts. Some clients accept no more.
    pub const NODE_DAYS: u32 = 820;

    /// The usual place, whether or not it exists.
    pub fn beside(cluster_file: &Path) -> Certs {
        Certs(cluster_file.with_file_name("certs"))
    }

    /// Itself, unless it is certainly not there: a folder that cannot be read must not leave a
    /// node open.
    pub fn if_present(self) -> Option<Certs> {
        let absent = |error: std::io::Error| error.kind() == std::io::ErrorKind::NotFound;
        (!self.0.symlink_metadata().is_err_and(absent)).then_some(self)
    }

    pub fn ca(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn root_token(&self) -> PathBuf {
        self.0.join("root.token")
    }

    pub(super) fn root_hash(&self) -> PathBuf {
        self.0.join("root.hash")
    }

    /// Its certificate, its key and its [`Seal`].
    pub(super) fn node(&self, name: NodeId) -> PathBuf {
        self.0.join(format!("{name}.pem"))
    }

    /// Lists the hosts, besides each node's own in the cluster file, that certificates are good for.
    pub fn hosts(&self) -> PathBuf {
        self.0.join("hosts")
    }

    /// Gives every node a new certificate, which is also good for the hosts in `aliases` and those
    /// of earlier calls: a node that was replaced is at one of them, and no cluster file says so.
    /// Makes the authority and the root token only if there are none, so it is also the way to renew.
    pub fn issue(&self, cluster: &ClusterFile, aliases: &[String]) -> Result<(), CertsError> {
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        created.map_err(|cause| CertsError::Io { verb: "create", path: self.0.clone(), cause })?;
        let authority = self.authority(cluster)?;
        let listed = if self.hosts().exists() { read(&self.hosts())? } else { String::new() };
        let earlier = listed.split_whitespace();
        let hosts: BTreeSet<&str> = earlier.chain(aliases.iter().map(String::as_str)).collect();
        for node in &cluster.nodes {
            let path = self.node(node.name);
            let pem = certify(node, &hosts, &authority).map_err(unusable(&path))?;
            write(&path, SECRET, pem.as_bytes())?;
        }
        if !aliases.is_empty() {
            let lines: String = hosts.iter().flat_map(|host| [host, "\n"]).collect();
            write(&self.hosts(), PUBLIC, lines.as_bytes())?;
        }
        if !self.root_hash().exists() {
            let (token, hash) = new_token(&cluster.id, 0);
            write(&self.root_token(), SECRET, format!("{token}\n").as_bytes())?;
            write(&self.root_hash(), PUBLIC, sealed::seal(&format!("{hash} ")).as_bytes())?;
        }
        Ok(())
    }

    fn authority(&self, cluster: &ClusterFile) -> Result<Issuer<'static, KeyPair>, CertsError> {
        let mut params = lasting(AUTHORITY_DAYS, &format!("Lockstep cluster {}", cluster.id));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key_path = self.0.join("ca.key");
        if !self.ca().exists() {
            let key = KeyPair::generate().map_err(unusable(&key_path))?;
            let certificate = params.self_signed(&key).map_err(unusable(&key_path))?;
            write(&key_path, SECRET, key.serialize_pem().as_bytes())?;
            write(&self.ca(), PUBLIC, certificate.pem().as_bytes())?;
        }
        let key = KeyPair::from_pem(&read(&key_path)?).map_err(unusable(&key_path))?;
        Ok(Issuer::new(params, key))
    }
}

fn certify(
    node: &NodeEntry,
    aliases: &BTreeSet<&str>,
    authority: &Issuer<KeyPair>,
) -> Result<String, rcgen::Error> {
    let host = address::host_of(&node.api);
    let mut names = vec![certified_name(node.name).to_str().into_owned(), host.into()];
    names.extend((host == "127.0.0.1").then(|| "localhost".into()));
    names.extend(aliases.iter().map(|&alias| alias.into()));

    let mut params = lasting(Certs::NODE_DAYS, &node.name.to_string());
    params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let seal = Seal::issue(authority.key().serialized_der(), node.name);
    Ok(params.signed_by(&key, authority)?.pem() + &key.serialize_pem() + &seal)
}

/// Starts a day ago, for the sake of slow clocks.
fn lasting(days: u32, subject: &str) -> CertificateParams {
    let now = rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or(DAY);
    let mut params = CertificateParams::default();
    (params.not_before, params.not_after) = (now - DAY, now + DAY * days);
    params.distinguished_name.push(DnType::CommonName, subject);
    params
}

//! The folder of a cluster's certificates and root token, and how `lockstep certs` fills it.
//!
//! Invariant: no secret is ever destroyed, other than a node's key that `ca.key` has certified, for
//! which it can certify another. A secret that gives way is first copied into a folder `old-N`. Where
//! a missing file makes it unclear whether a renewal or a new CA is wanted, nothing is written.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use lockstep_model::NodeId;
use lockstep_storage::{files, sealed};
use rcgen::KeyPair;
use rustls::pki_types::ServerName;

use super::{
    CertsError, PUBLIC, SECRET, authority::Authority, chain::Certificate, failed, new_token, read,
    unusable, write,
};
use crate::ClusterFile;

/// The folder. On a node's host it needs only `ca.pem`, `root.hash` and that node's own file.
#[derive(Clone, Debug)]
pub struct Certs(pub PathBuf);

/// What has been made.
#[derive(Debug, Default)]
pub struct Issued {
    /// For how long the nodes' certificates are good, to the nearest day.
    pub days: u64,
    pub has_new_root_token: bool,
    /// The folder that keeps the secrets which gave way, if any did.
    pub kept_in: Option<PathBuf>,
}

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
        may_exist(&self.0).then_some(self)
    }

    pub fn ca(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    /// After [`Certs::change_authority`], the new CA alone.
    pub fn new_ca(&self) -> PathBuf {
        self.0.join("ca-new.pem")
    }

    fn ca_key(&self) -> PathBuf {
        self.0.join("ca.key")
    }

    pub fn root_token(&self) -> PathBuf {
        self.0.join("root.token")
    }

    pub(super) fn root_hash(&self) -> PathBuf {
        self.0.join("root.hash")
    }

    /// Its certificate, its key and its [`Seal`](super::Seal).
    pub fn node(&self, name: NodeId) -> PathBuf {
        self.0.join(format!("{name}.pem"))
    }

    /// Lists the hosts, besides each node's own in the cluster file, that certificates are good for.
    pub fn hosts(&self) -> PathBuf {
        self.0.join("hosts")
    }

    /// Gives every node a new certificate, which is also good for the hosts in `aliases` and those
    /// of earlier calls: a node that was replaced is at one of them, and no cluster file says so.
    /// Makes the authority and the root token only if there are none, so it is also the way to renew.
    pub fn issue(&self, cluster: &ClusterFile, aliases: &[String]) -> Result<Issued, CertsError> {
        let (_lock, hosts) = (self.lock()?, self.all_hosts(aliases)?);
        if !may_exist(&self.ca()) {
            let nodes = cluster.nodes.iter().map(|node| self.node(node.name));
            let mut used = [self.ca_key(), self.root_hash()].into_iter().chain(nodes);
            if let Some(left) = used.find(|it| may_exist(it)) {
                return Err(CertsError::Incomplete { missing: self.ca(), left });
            }
            let name = format!("Lockstep cluster {}", cluster.id);
            let (key, certificate) = Authority::generate(&name).map_err(unusable(&self.ca()))?;
            write(&self.ca_key(), SECRET, key.as_bytes())?;
            write(&self.ca(), PUBLIC, certificate.as_bytes())?;
        }
        self.certify_nodes(cluster, &hosts, Issued::default())
    }

    /// Like [`Certs::issue`], with a new authority, which `ca.pem` then lists before the old ones.
    pub fn change_authority(
        &self,
        cluster: &ClusterFile,
        aliases: &[String],
    ) -> Result<Issued, CertsError> {
        // Locking would create the folder.
        read(&self.ca())?;
        let (_lock, hosts) = (self.lock()?, self.all_hosts(aliases)?);
        let trusted = read(&self.ca())?;
        // Some clients try only the first CA of a name.
        let name = format!("Lockstep CA {:016x}", crate::entropy());
        let (key, certificate) = Authority::generate(&name).map_err(unusable(&self.ca()))?;
        let mut issued = Issued::default();
        self.keep(&self.ca(), &mut issued)?;
        self.keep(&self.ca_key(), &mut issued)?;
        write(&self.ca(), PUBLIC, format!("{certificate}{trusted}").as_bytes())?;
        write(&self.new_ca(), PUBLIC, certificate.as_bytes())?;
        write(&self.ca_key(), SECRET, key.as_bytes())?;
        self.certify_nodes(cluster, &hosts, issued)
    }

    fn certify_nodes(
        &self,
        cluster: &ClusterFile,
        hosts: &BTreeSet<String>,
        mut issued: Issued,
    ) -> Result<Issued, CertsError> {
        let authority = self.authority()?;
        let aliases = hosts.iter().map(String::as_str).collect();
        for node in &cluster.nodes {
            let path = self.node(node.name);
            let pem = authority.certify(node, &aliases).map_err(unusable(&self.ca()))?;
            let earlier = read(&path).ok().and_then(|pem| Certificate::all_in(&pem).ok());
            if !earlier.is_some_and(|chain| authority.has_signed(&chain[0])) {
                self.keep(&path, &mut issued)?;
            }
            write(&path, SECRET, pem.as_bytes())?;
        }
        let listed = self.all_hosts(&[])?;
        if *hosts != listed {
            let (text, added) = (self.hosts_text()?, hosts.difference(&listed).map(String::as_str));
            let lines: String = text.lines().chain(added).flat_map(|line| [line, "\n"]).collect();
            write(&self.hosts(), PUBLIC, lines.as_bytes())?;
        }
        if !may_exist(&self.root_hash()) {
            let (token, hash) = new_token(&cluster.id, 0);
            self.keep(&self.root_token(), &mut issued)?;
            write(&self.root_token(), SECRET, format!("{token}\n").as_bytes())?;
            write(&self.root_hash(), PUBLIC, sealed::seal(&format!("{hash} ")).as_bytes())?;
            issued.has_new_root_token = true;
        }
        let life = authority.node_end().duration_since(SystemTime::now()).unwrap_or_default();
        Ok(Issued { days: (life.as_secs() + 43_200) / 86_400, ..issued })
    }

    fn authority(&self) -> Result<Authority, CertsError> {
        let (ca, key) = (self.ca(), self.ca_key());
        let advice = "it holds no unencrypted PKCS#8 key: `openssl pkey` converts other forms";
        let key = KeyPair::from_pem(&read(&key)?).map_err(|_| unusable(&key)(advice))?;
        let trusted = Certificate::all_in(&read(&ca)?).map_err(unusable(&ca))?;
        Authority::new(key, &trusted).map_err(unusable(&ca))
    }

    /// Creates the folder, and keeps a second command from mixing its files with this one's.
    fn lock(&self) -> Result<File, CertsError> {
        let lock = || {
            let parent = std::path::absolute(&self.0)?.with_file_name("");
            files::create_dir(&parent)?;
            if !self.0.is_dir() {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
                files::sync_dir(&parent)?;
            }
            File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder))
        };
        lock().map_err(failed("create", &self.0))
    }

    fn all_hosts(&self, aliases: &[String]) -> Result<BTreeSet<String>, CertsError> {
        let mut hosts = aliases.iter().map(|it| host(it)).collect::<Result<BTreeSet<_>, _>>()?;
        for (line, number) in self.hosts_text()?.split('\n').zip(1..) {
            let uncommented = line.split('\r').filter_map(|it| it.split('#').next());
            for word in uncommented.flat_map(str::split_whitespace) {
                let explain = |error| unusable(&self.hosts())(format!("line {number}: {error}"));
                hosts.insert(host(word).map_err(explain)?);
            }
        }
        Ok(hosts)
    }

    fn hosts_text(&self) -> Result<String, CertsError> {
        if may_exist(&self.hosts()) { read(&self.hosts()) } else { Ok(String::new()) }
    }

    /// Copies the file, if there is one, into this run's `old-N`.
    fn keep(&self, path: &Path, issued: &mut Issued) -> Result<(), CertsError> {
        if !may_exist(path) {
            return Ok(());
        }
        let folder = issued.kept_in.get_or_insert_with(|| {
            let mut names = (1..).map(|number: u32| self.0.join(format!("old-{number}")));
            names.find(|name| !name.exists()).expect("a free name")
        });
        let keep = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&*folder)?;
            let copy = folder.join(path.file_name().expect("a file"));
            files::replace(&copy, "tmp", SECRET, &fs::read(path)?)?;
            files::sync_dir(&self.0)
        };
        keep().map_err(failed("keep a copy of", path))
    }
}

/// A name or an address, as a certificate holds it.
fn host(text: &str) -> Result<String, CertsError> {
    let bare = text.trim().trim_matches(['[', ']']);
    match ServerName::try_from(bare.trim_start_matches("*.")) {
        Ok(_) => Ok(bare.into()),
        Err(_) => Err(CertsError::NotAHost(bare.into())),
    }
}

/// True also of a dangling link, whose target may be a volume that is not mounted.
fn may_exist(path: &Path) -> bool {
    !path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

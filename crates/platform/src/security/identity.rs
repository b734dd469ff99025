//! What a node proves itself with, and checks others against.

use std::{sync::Arc, time::SystemTime};

use lockstep_model::NodeId;
use lockstep_storage::sealed;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};

use super::{
    Certs, CertsError, Seal,
    chain::{self, Certificate},
    read, unusable,
};

#[derive(Clone)]
pub struct Identity {
    pub for_clients: Arc<ServerConfig>,
    /// These two demand the other side's certificate as well.
    pub accepting: Arc<ServerConfig>,
    pub dialling: Arc<ClientConfig>,
    pub expiry: Expiry,
    pub seal: Seal,
    pub(super) root_hash: String,
}

/// When the node's certificate ends, or the first of those above it. From then on nobody can open a connection to the node.
#[derive(Clone, Copy)]
pub struct Expiry(SystemTime);

impl Expiry {
    const NOTICE_DAYS: u64 = 60;
    const DAY_S: u64 = 86_400;

    pub fn has_come(self, now: SystemTime) -> bool {
        now > self.0
    }

    /// What an operator should know, if the end is near or past.
    pub fn warning(self, now: SystemTime) -> Option<String> {
        let when = match self.0.duration_since(now).map(|left| left.as_secs() / Expiry::DAY_S) {
            Ok(Expiry::NOTICE_DAYS..) => return None,
            Ok(0) => "expires within a day".into(),
            Ok(days) => format!("expires within {} days", days + 1),
            Err(_) => "has expired".into(),
        };
        Some(format!(
            "its certificate {when}: renew it with `lockstep certs`, and copy it to the node's host"
        ))
    }
}

/// No host can have this name, so no host's name can pass for a node's.
pub fn certified_name(node: NodeId) -> ServerName<'static> {
    format!("{node}.lockstep.invalid").try_into().expect("a node's name is a DNS label")
}

/// Has this process's TLS clients offer X25519 first, which saves them a round trip and most of a handshake's CPU.
pub fn install_tls_provider() {
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, as the docs say")]
    let mut provider = ring::default_provider();
    provider.kx_groups.sort_by_key(|it| it.name() != rustls::NamedGroup::X25519);
    _ = provider.install_default();
}

impl Identity {
    pub fn load(certs: &Certs, me: NodeId) -> Result<Identity, CertsError> {
        let identity = Identity::load_without_root(certs, me)?;
        // With a damaged hash, revoking the root token here would leave it in force elsewhere.
        let stored = format!("{}\n", read(&certs.root_hash())?.trim());
        let root_hash = sealed::unseal(stored.as_bytes()).ok_or_else(|| {
            unusable(&certs.root_hash())("it fails its checksum: copy it again, or delete it")
        })?;
        Ok(Identity { root_hash: root_hash.trim().into(), ..identity })
    }

    /// For a program that acts for a node, and checks no tokens.
    pub fn load_without_root(certs: &Certs, me: NodeId) -> Result<Identity, CertsError> {
        let (ca, own) = (certs.ca(), certs.node(me));
        let trusted = Certificate::all_in(&read(&ca)?).map_err(unusable(&ca))?;
        let mut roots = RootCertStore::empty();
        for certificate in &trusted {
            roots.add(certificate.der().clone()).map_err(unusable(&ca))?;
        }
        let pem = read(&own)?;
        let chain = Certificate::all_in(&pem).map_err(unusable(&own))?;
        // Nodes do not check a trusted CA's dates, but most clients do.
        let expiry =
            Expiry(chain::end(&chain::upward(&chain[0], &[&chain, &trusted[..]].concat())));
        let chain = chain.iter().map(|it| it.der().clone()).collect();
        // The parser's own error may quote the file.
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())
            .map_err(|_| unusable(&own)("it holds no unencrypted private key"))?;
        let seal = Seal::from_pem(&pem).unwrap_or_else(|| Seal::from_node_key(key.secret_der()));
        Identity::new(me, roots.into(), chain, key, expiry, seal).map_err(unusable(&own))
    }

    /// Fails if clients that reach `me` at `host` would refuse its certificate.
    pub fn check_host(certs: &Certs, me: NodeId, host: &str) -> Result<(), CertsError> {
        let own = certs.node(me);
        let der = CertificateDer::from_pem_slice(read(&own)?.as_bytes()).map_err(unusable(&own))?;
        let parsed = ParsedCertificate::try_from(&der).map_err(unusable(&own))?;
        let name = ServerName::try_from(host).map_err(unusable(&own))?;
        verify_server_name(&parsed, &name).map_err(|_| {
            unusable(&own)(format!("it is not for {host}: run `lockstep certs --host {host}`"))
        })
    }

    fn new(
        me: NodeId,
        roots: Arc<RootCertStore>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
        expiry: Expiry,
        seal: Seal,
    ) -> Result<Identity, tower::BoxError> {
        #[expect(deprecated, reason = "it lacks post-quantum key exchange, as the docs say")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![
                ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
                ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            ],
            // P-384 takes a millisecond or more, and the library's clients offer it first.
            kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
            ..ring::default_provider()
        });
        // A wrong or expired certificate is better reported here than by every peer.
        let (own, rest) = chain.split_first().ok_or("it holds no certificate")?;
        let of_servers =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let verdict =
            of_servers.verify_server_cert(own, rest, &certified_name(me), &[], UnixTime::now());
        verdict.map_err(|error| {
            format!("{error}. It must hold the node's own certificate, and then any that lead to a CA in ca.pem")
        })?;
        let of_clients =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        of_clients.verify_client_cert(own, rest, UnixTime::now()).map_err(|error| {
            format!("nodes dial each other with it, so it must allow `clientAuth` too ({error})")
        })?;

        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?;
        let mut for_clients = server
            .clone()
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];

        let mut accepting = server
            .with_client_cert_verifier(of_clients)
            .with_single_cert(chain.clone(), key.clone_key())?;
        accepting.send_tls13_tickets = 0;
        let mut dialling = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(of_servers)
            .with_client_auth_cert(chain, key)?;
        dialling.resumption = Resumption::disabled();
        Ok(Identity {
            for_clients: for_clients.into(),
            accepting: accepting.into(),
            dialling: dialling.into(),
            expiry,
            seal,
            root_hash: String::new(),
        })
    }

    pub fn start_dialling(&self, peer: NodeId) -> Result<rustls::Connection, rustls::Error> {
        rustls::ClientConnection::new(self.dialling.clone(), certified_name(peer)).map(Into::into)
    }

    /// Whether the other end of a finished handshake has the certificate of `node`.
    pub fn is_of(session: &rustls::Connection, node: NodeId) -> bool {
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let parsed = certificate.and_then(|der| ParsedCertificate::try_from(der).ok());
        parsed.is_some_and(|parsed| verify_server_name(&parsed, &certified_name(node)).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::Topology;

    use super::*;
    use crate::ClusterFile;

    #[test]
    fn a_certificate_gives_notice_of_its_end() {
        let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let certs = Certs(folder.path().into());
        certs.issue(&cluster, &[]).unwrap();
        let expiry = Identity::load(&certs, cluster.nodes[0].name).unwrap().expiry;
        let on_day = |day: u32| SystemTime::now() + Duration::from_secs(Expiry::DAY_S) * day;

        assert_eq!(expiry.warning(on_day(Certs::NODE_DAYS - 70)), None);
        let near = on_day(Certs::NODE_DAYS - 10);
        assert!(expiry.warning(near).unwrap().contains("expires within") && !expiry.has_come(near));
        let past = on_day(Certs::NODE_DAYS + 1);
        assert!(expiry.warning(past).unwrap().contains("has expired") && expiry.has_come(past));
    }
}

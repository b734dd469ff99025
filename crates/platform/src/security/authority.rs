//! The certificate authority: a key, and the certificate in `ca.pem` that belongs to it.
//!
//! A node's certificate bears two kinds of name: the node's, which its peers check, and its host's,
//! which clients check. Only nodes are ever given one, so to hold one is to be a member.
//!
//! The authority may be one that Lockstep made, or an intermediate of an outside CA. So all that a
//! certificate says of its issuer is taken from `ca.pem`.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use lockstep_model::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tower::BoxError;

use super::{
    Certs, Seal,
    chain::{self, Certificate},
    identity::certified_name,
};
use crate::{NodeEntry, address};

const DAY: Duration = Duration::from_secs(86_400);
const AUTHORITY_DAYS: u32 = 20 * 365;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate, and then those above it, as far as `ca.pem` has them.
    chain: Vec<Certificate>,
}

/// The library's default is P-384, with which a handshake takes milliseconds, and a fleet cannot reconnect in time.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

impl Authority {
    /// A new key and its certificate, in PEM.
    pub fn generate(name: &str) -> Result<(String, String), rcgen::Error> {
        let mut params = lasting(name, SystemTime::now() + DAY * AUTHORITY_DAYS);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key()?;
        Ok((key.serialize_pem(), params.self_signed(&key)?.pem()))
    }

    pub fn new(key: KeyPair, trusted: &[Certificate]) -> Result<Authority, BoxError> {
        let own = trusted.iter().filter(|it| it.is_for(&key)).max_by_key(|it| it.end());
        let own = own.ok_or("none of its certificates belongs to ca.key")?;
        let chain = chain::upward(own, trusted);
        if chain::end(&chain) <= SystemTime::now() {
            return Err("the CA has expired: renew it, or run `lockstep certs --new-ca`".into());
        }
        Ok(Authority { issuer: Issuer::from_ca_cert_der(own.der(), key)?, chain })
    }

    pub fn has_signed(&self, certificate: &Certificate) -> bool {
        certificate.is_signed_by(&self.chain[0])
    }

    /// When a certificate that is issued now ends. None outlasts its authority.
    pub fn node_end(&self) -> SystemTime {
        chain::end(&self.chain).min(SystemTime::now() + DAY * Certs::NODE_DAYS)
    }

    /// The contents of the node's file.
    pub fn certify(&self, node: &NodeEntry, aliases: &BTreeSet<&str>) -> Result<String, BoxError> {
        let host = address::host_of(&node.api);
        let mut names = vec![certified_name(node.name).to_str().into_owned(), host.into()];
        names.extend((host == "127.0.0.1").then(|| "localhost".into()));
        names.extend(aliases.iter().map(|&alias| alias.into()));

        let mut params = lasting(&node.name.to_string(), self.node_end());
        params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let signed = params.signed_by(&key, &self.issuer)?;
        if !Certificate::new(signed.der().clone())?.names_as_issuer(&self.chain[0]) {
            return Err("the CA's subject repeats an attribute, which `lockstep certs` cannot \
                        copy: issue the nodes' certificates with the CA's own tool"
                .into());
        }
        // A client may trust only the root, and then needs the steps that lead there.
        let steps = self.chain.iter().filter(|it| !it.is_root()).map(Certificate::pem);
        let pem: String = [signed.pem()].into_iter().chain(steps).collect();
        Ok(pem + &key.serialize_pem() + &self.seal(node.name))
    }

    fn seal(&self, node: NodeId) -> String {
        Seal::issue(self.issuer.key().serialized_der(), node)
    }
}

/// Starts a day ago, for the sake of slow clocks.
fn lasting(subject: &str, end: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    (params.not_before, params.not_after) = ((SystemTime::now() - DAY).into(), end.into());
    params.distinguished_name.push(DnType::CommonName, subject);
    params
}

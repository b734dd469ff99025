//! What Lockstep reads in certificates, beside what TLS checks: who signed them, and when they end.

use std::time::{Duration, SystemTime};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tower::BoxError;
use x509_parser::{certificate::X509Certificate, parse_x509_certificate};

/// One that can be parsed.
#[derive(Clone, PartialEq)]
pub struct Certificate(CertificateDer<'static>);

impl Certificate {
    pub fn new(der: CertificateDer<'static>) -> Result<Certificate, BoxError> {
        parse_x509_certificate(&der)?;
        Ok(Certificate(der))
    }

    /// At least one, in the order of the text.
    pub fn all_in(pem: &str) -> Result<Vec<Certificate>, BoxError> {
        // The parser's own error may quote the file.
        let parse = |der: Result<_, _>| Certificate::new(der.map_err(|_| "it is not valid PEM")?);
        let all = CertificateDer::pem_slice_iter(pem.as_bytes()).map(parse);
        let all = all.collect::<Result<Vec<_>, _>>()?;
        if all.is_empty() { Err("it holds no certificate in PEM".into()) } else { Ok(all) }
    }

    pub fn der(&self) -> &CertificateDer<'static> {
        &self.0
    }

    pub fn pem(&self) -> String {
        let lines: String = self.0.chunks(48).map(|line| BASE64.encode(line) + "\n").collect();
        format!("-----BEGIN CERTIFICATE-----\n{lines}-----END CERTIFICATE-----\n")
    }

    pub fn end(&self) -> SystemTime {
        let seconds = self.parsed().validity().not_after.timestamp();
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.try_into().unwrap_or(0))
    }

    pub fn is_for(&self, key: &KeyPair) -> bool {
        *self.parsed().public_key().subject_public_key.data == *key.der_bytes()
    }

    pub fn is_root(&self) -> bool {
        self.names_as_issuer(self)
    }

    pub fn names_as_issuer(&self, issuer: &Certificate) -> bool {
        self.parsed().issuer().as_raw() == issuer.parsed().subject().as_raw()
    }

    pub fn is_signed_by(&self, issuer: &Certificate) -> bool {
        self.parsed().verify_signature(Some(issuer.parsed().public_key())).is_ok()
    }

    fn parsed(&self) -> X509Certificate<'_> {
        parse_x509_certificate(&self.0).expect("it was parsed before").1
    }
}

/// `first`, its issuer, that one's issuer, and so on, as far as they are `known`. Of an issuer's
/// several certificates it takes the one that lasts longest.
pub fn upward(first: &Certificate, known: &[Certificate]) -> Vec<Certificate> {
    let mut chain = vec![first.clone()];
    while let Some(last) = chain.last().filter(|last| !last.is_root())
        && let Some(issuer) = known
            .iter()
            .filter(|it| !chain.contains(it) && last.names_as_issuer(it) && last.is_signed_by(it))
            .max_by_key(|it| it.end())
    {
        chain.push(issuer.clone());
    }
    chain
}

/// When the first of its certificates ends.
pub fn end(chain: &[Certificate]) -> SystemTime {
    chain.iter().map(Certificate::end).min().expect("a chain has a certificate")
}

//! What a client needs for a secure cluster: whom to trust, and its token.
//!
//! The token can be given only together with a CA, so it never travels in the clear.

use std::{
    env, fs,
    path::{self, Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use lockstep_model::text;
use tonic::{
    Request, Status,
    metadata::AsciiMetadataValue,
    service::{Interceptor, interceptor::InterceptedService},
    transport::{Certificate, ClientTlsConfig, Endpoint},
};

use crate::{Error, NodeChannel};

/// A frozen node's kernel accepts a connection and then says nothing, and no reset may ever follow.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// A channel that sends the token with every call.
pub(crate) type Signed = InterceptedService<NodeChannel, Bearer>;

/// The default is for an open cluster. It is not `Debug`, so that it cannot end up in a log.
#[derive(Clone, Default)]
pub struct Credentials {
    ca: Option<Arc<Ca>>,
    bearer: Bearer,
    /// The [one address](crate::one_address) at which every node is called. Clones follow a new choice.
    via: Arc<Mutex<Option<String>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Bearer(Option<AsciiMetadataValue>);

struct Ca {
    path: PathBuf,
    /// What the file last held.
    pem: Mutex<String>,
}

fn read_ca(ca: &Path) -> Result<String, Error> {
    let unusable = |problem| Error::Credentials(format!("{}: {problem}", ca.display()));
    let pem = fs::read(ca).and_then(|saved| text::decode(&saved));
    let pem = pem.map_err(|error| unusable(error.to_string()))?;
    if !pem.contains("BEGIN CERTIFICATE") {
        return Err(unusable("it holds no certificate".into()));
    }
    Ok(pem)
}

impl Credentials {
    /// `ca` is the cluster's `ca.pem`.
    pub fn new(ca: &Path, token: &str) -> Result<Credentials, Error> {
        let (path, pem) = (path::absolute(ca).unwrap_or(ca.into()), read_ca(ca)?.into());
        let token = token.trim_start_matches('\u{feff}').trim();
        let mut header = AsciiMetadataValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::Credentials("the token is not one line of text".into()))?;
        header.set_sensitive(true);
        let bearer = Bearer((!token.is_empty()).then_some(header));
        Ok(Credentials { ca: Some(Ca { path, pem }.into()), bearer, via: Arc::default() })
    }

    /// From `LOCKSTEP_CA` and `LOCKSTEP_TOKEN`. Without the first, for an open cluster.
    pub fn from_env() -> Result<Credentials, Error> {
        match env::var_os("LOCKSTEP_CA").filter(|ca| !ca.is_empty()) {
            Some(ca) => Credentials::new(ca.as_ref(), &Credentials::token_in_env()),
            None => Ok(Credentials::default()),
        }
    }

    /// Empty if there is none.
    pub fn token_in_env() -> String {
        env::var("LOCKSTEP_TOKEN").unwrap_or_default()
    }

    /// Reads the CA's file again, for the endpoints that are made from now on. Gives what they trust.
    pub(crate) fn refresh_ca(&self) -> Option<String> {
        let ca = self.ca.as_ref()?;
        let (current, mut pem) = (read_ca(&ca.path), ca.pem.lock().unwrap());
        *pem = current.unwrap_or_else(|_| pem.clone());
        Some(pem.clone())
    }

    pub(crate) fn endpoint(&self, address: &str) -> Result<Endpoint, Error> {
        // The scheme follows from the CA alone: `http://` must not send the token unencrypted.
        let scheme = if self.ca.is_some() { "https" } else { "http" };
        if self.ca.is_none() && address.starts_with("https://") {
            return Err(Error::Credentials(format!("`{address}` needs a CA: set LOCKSTEP_CA")));
        }
        let bare = address.split_once("://").map_or(address, |(_, bare)| bare);
        let endpoint = Endpoint::from_shared(format!("{scheme}://{bare}"))
            .ok()
            .filter(|endpoint| endpoint.uri().port().is_some())
            .ok_or_else(|| Error::Unreachable(format!("`{address}` is not HOST:PORT")))?;
        let Some(ca) = &self.ca else { return Ok(endpoint) };
        let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&*ca.pem.lock().unwrap()))
            .domain_name(host)
            .timeout(HANDSHAKE_TIMEOUT);
        endpoint.tls_config(tls).map_err(|error| {
            Error::Credentials(crate::nodes::explain(&Status::from_error(error.into())))
        })
    }

    pub(crate) fn sign(&self, channel: NodeChannel) -> Signed {
        InterceptedService::new(channel.forwarded_if(self.is_forwarded()), self.bearer.clone())
    }

    /// The header `authorization` that goes with each call.
    pub fn authorization(&self) -> Option<&[u8]> {
        self.bearer.0.as_ref().map(AsciiMetadataValue::as_bytes)
    }

    /// With a way of their own: through that endpoint, or else to each node's own address.
    pub(crate) fn through(&self, endpoint: Option<&str>) -> Credentials {
        Credentials { via: Arc::new(endpoint.map(String::from).into()), ..self.clone() }
    }

    /// Changes the way of all clones. Returns whether it was another.
    pub(crate) fn take_way_of(&self, other: &Credentials) -> bool {
        let via = other.via.lock().unwrap().clone();
        std::mem::replace(&mut *self.via.lock().unwrap(), via.clone()) != via
    }

    pub(crate) fn is_forwarded(&self) -> bool {
        self.via.lock().unwrap().is_some()
    }

    /// What to dial for a call to this node.
    pub(crate) fn address_of(&self, node: &lockstep_api::Node) -> String {
        self.via.lock().unwrap().as_ref().unwrap_or(&node.address).clone()
    }
}

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(header) = &self.0 {
            request.metadata_mut().insert("authorization", header.clone());
        }
        Ok(request)
    }
}

//! A secure cluster with the marketplace in it, and the means to call it as anyone.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use lockstep_client::{Client, Credentials, Options};
use lockstep_platform::ClusterFile;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::harness::{Running, Site};

pub const MODULE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/marketplace/marketplace.wasm");

/// The site's commands are those of the root token, unless they have a `--token-file`.
pub struct Shop {
    pub up: Running,
    pub site: Site,
    pub root: String,
    pub cluster: ClusterFile,
}

impl Shop {
    pub fn open(partitions: u16) -> Shop {
        Shop::open_with(&format!("--partitions {partitions}"))
    }

    /// `flags` are for `up`.
    pub fn open_with(flags: &str) -> Shop {
        let mut site = Site::new();
        let line = format!("up --dir shop --port PORT --lanes 1 {flags} --secure");
        let up = site.up(&line);
        let root =
            fs::read_to_string(site.path("shop/certs/root.token")).unwrap().trim().to_owned();
        site.env =
            vec![("LOCKSTEP_CA", "shop/certs/ca.pem".into()), ("LOCKSTEP_TOKEN", root.clone())];
        fs::copy(MODULE, site.path("marketplace.wasm")).unwrap();
        site.expect(0, "deploy marketplace.wasm");
        site.expect(0, "call marketplace.create_player ann 1000000");
        site.expect(0, "call marketplace.create_player bob 0");
        let cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
        Shop { up, site, root, cluster }
    }

    /// Creates a token, and keeps it in a file of its name.
    pub fn token(&self, name: &str, flags: &str) -> String {
        let token = self.site.expect(0, &format!("token create {name} {flags}")).out;
        fs::write(self.site.path(name), &token).unwrap();
        token.trim().into()
    }

    pub async fn client(&self, token: &str) -> Client {
        let credentials = Credentials::new(&self.site.path("shop/certs/ca.pem"), token).unwrap();
        let endpoint = format!("127.0.0.1:{}", self.site.port);
        Client::connect_as(&endpoint, credentials, Options::default()).await.unwrap()
    }

    fn connect(&self, node: &str) -> Option<TcpStream> {
        TcpStream::connect(&self.cluster.node(node.parse().unwrap()).unwrap().api).ok()
    }

    /// The HTTP code of `line` sent to one node, or 0 if it does not listen.
    pub fn https(&self, node: &str, token: &str, line: &str) -> u16 {
        self.connect_tls(node).map_or(0, |stream| ask(stream, token, line))
    }

    pub fn connect_tls(&self, node: &str) -> Option<StreamOwned<ClientConnection, TcpStream>> {
        let mut roots = RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(self.site.path("shop/certs/ca.pem")).unwrap())
            .unwrap();
        #[expect(deprecated, reason = "there is only one provider to choose")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let session =
            ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        self.connect(node).map(|socket| StreamOwned::new(session, socket))
    }

    pub fn http(&self, node: &str, token: &str, line: &str) -> u16 {
        self.connect(node).map_or(0, |socket| ask(socket, token, line))
    }

    pub fn names(&self) -> Vec<String> {
        self.cluster.nodes.iter().map(|node| node.name.to_string()).collect()
    }
}

pub fn ask(mut stream: impl Read + Write, token: &str, line: &str) -> u16 {
    let bearer =
        if token.is_empty() { "".into() } else { format!("Authorization: Bearer {token}\r\n") };
    let request = format!("{line} HTTP/1.1\r\nHost: localhost\r\n{bearer}\r\n");
    let mut status = [0; b"HTTP/1.1 200".len()];
    match stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut status)) {
        Ok(()) => str::from_utf8(&status[9..]).unwrap().parse().unwrap(),
        Err(_) => 0,
    }
}

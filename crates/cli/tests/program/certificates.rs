//! Certificates near their end and reach it, are renewed, and change their CA.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use lockstep_platform::{Certs, ClusterFile, security::Identity};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use rustix::process::Signal;

use crate::{
    harness::{Running, Site, eventually},
    secure_shop::Shop,
};

const NAME: &str = "rep-0-0";

/// Starts the node, which has been stopped, with a certificate that is good for `life`.
fn start_with_certificate(shop: &Shop, life: Duration) -> Running {
    write_certificate(shop, life);
    eventually(|| shop.site.has_ended(NAME));
    shop.site.spawn(&format!("node --dir shop --name {NAME}"))
}

fn write_certificate(shop: &Shop, life: Duration) {
    let ca_key = fs::read_to_string(shop.site.path("shop/certs/ca.key")).unwrap();
    let mut ca = CertificateParams::default();
    ca.distinguished_name.push(DnType::CommonName, format!("Lockstep cluster {}", shop.cluster.id));
    let authority = Issuer::new(ca, KeyPair::from_pem(&ca_key).unwrap());

    let names = [&format!("{NAME}.lockstep.invalid"), "127.0.0.1", "localhost"];
    let mut params = CertificateParams::new(names.map(String::from)).unwrap();
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.not_after =
        rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed().unwrap() + life;
    let key = KeyPair::generate().unwrap();
    let pem = params.signed_by(&key, &authority).unwrap().pem() + &key.serialize_pem();
    fs::write(shop.site.path(&format!("shop/certs/{NAME}.pem")), pem).unwrap();
}

#[test]
fn status_gives_notice_of_a_certificates_end() {
    let shop = Shop::open(1);
    assert!(!shop.site.expect(0, "status").out.contains("certificate"));
    shop.site.signal(NAME, Signal::KILL);
    let _node = start_with_certificate(&shop, Duration::from_secs(30 * 86_400));
    eventually(|| {
        let said = shop.site.expect(0, "status").out;
        said.contains("certificates expire soon at rep-0-0") && said.contains("within 30 days")
    });
}

#[test]
fn running_nodes_follow_a_change_of_ca_and_ignore_an_unusable_file() {
    let shop = Shop::open(1);
    let (site, token) = (&shop.site, shop.token("reader", "--role read-only"));
    let (own, tokens) =
        (site.path("shop/certs/rep-0-0.pem"), site.path("shop/rep-0-0/tokens.json"));
    let log = || fs::read_to_string(site.path("shop/logs/rep-0-0.log")).unwrap();
    let warns = || site.expect(0, "status").out.contains("certificates expire soon");
    let answers = |name: &str| shop.https(name, &token, "GET /v1/cluster") == 200;
    fs::write(own, "-----BEGIN CERT").unwrap();
    eventually(|| log().contains("keeps the certificates that it has"));
    assert!(answers(NAME));
    write_certificate(&shop, Duration::from_secs(30 * 86_400));
    eventually(warns);

    site.expect(0, "certs --cluster shop/cluster.toml --new-ca");
    fs::rename(site.path("shop/certs/ca-new.pem"), site.path("shop/certs/ca.pem")).unwrap();
    eventually(|| shop.names().iter().all(|name| answers(name)));
    assert!(!warns());
    let seal = Identity::load(&Certs(site.path("shop/certs")), NAME.parse().unwrap()).unwrap().seal;
    eventually(|| seal.open(&fs::read(&tokens).unwrap()).is_some());

    // It now trusts only the new CA, and its peers have never restarted.
    site.signal(NAME, Signal::KILL);
    eventually(|| site.has_ended(NAME));
    let _node = site.spawn(&format!("node --dir shop --name {NAME}"));
    site.await_serving(NAME);
}

#[test]
fn a_node_is_not_ready_once_its_certificate_has_ended() {
    let shop = Shop::open(1);
    let readiness = || shop.http(NAME, "", "GET /readyz");
    shop.site.signal(NAME, Signal::KILL);
    // It must first be seen ready, which on a slow machine needs a longer life.
    let mut lives = (2..7).map(|power| Duration::from_secs(1 << power));
    let ready = lives.find_map(|life| {
        let (end, node) = (SystemTime::now() + life, start_with_certificate(&shop, life));
        let mut is_ready = false;
        eventually(|| {
            is_ready = readiness() == 200;
            is_ready || SystemTime::now() > end
        });
        is_ready.then_some((end, node))
    });
    let (end, _node) = ready.expect("it was never ready");
    eventually(|| SystemTime::now() > end + Duration::from_secs(1));
    assert_eq!(readiness(), 503);
}

fn restart(site: &Site) -> Running {
    eventually(|| site.ports_are_free());
    site.up("up --dir shop")
}

#[test]
fn an_outside_intermediate_renews_the_nodes_for_clients_that_trust_only_the_root() {
    let Shop { up, mut site, .. } = Shop::open(1);
    assert!(up.stop(Signal::TERM));
    let authority = |name: &str, days: u64| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::OrganizationName, "Example");
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.not_after = (SystemTime::now() + Duration::from_secs(days * 86_400)).into();
        (params, KeyPair::generate().unwrap())
    };
    let ((root, root_key), (issuing, key)) = (authority("root", 20), authority("issuing", 400));
    let root_pem = root.self_signed(&root_key).unwrap().pem();
    let issuing = issuing.signed_by(&key, &Issuer::new(root, root_key)).unwrap().pem();
    fs::write(site.path("shop/certs/ca.pem"), root_pem.clone() + &issuing).unwrap();
    fs::write(site.path("shop/certs/ca.key"), key.serialize_pem()).unwrap();
    assert!(site.expect(0, "certs --cluster shop/cluster.toml").out.contains("last 20 days"));

    fs::write(site.path("root.pem"), root_pem).unwrap();
    site.env[0].1 = "root.pem".into();
    let _up = restart(&site);
    assert_eq!(site.expect(0, "get {bob}/coins").out, "0\n");
    eventually(|| site.expect(0, "status").out.contains("within 20 days"));
}

#[test]
fn a_renewal_takes_its_issuer_from_the_ca_and_not_from_the_clusters_id() {
    let site = Site::new();
    site.expect(0, "plan --port PORT 127.0.0.1 b.invalid c.invalid");
    site.expect(0, "certs");
    let mut file = ClusterFile::load(&site.path("cluster.toml")).unwrap();
    file.id = "second-attempt".into();
    file.save(&site.path("cluster.toml")).unwrap();
    site.expect(0, "certs");
    Identity::load(&Certs(site.path("certs")), file.nodes[0].name).unwrap();
}

#[test]
fn a_change_of_ca_covers_a_replaced_host() {
    const CERTS: &str = "certs --cluster shop/cluster.toml";
    let Shop { up, site, .. } = Shop::open(1);
    site.expect(0, &format!("{CERTS} --host 127.0.0.2"));
    site.signal(NAME, Signal::KILL);
    eventually(|| site.has_ended(NAME));
    let replacement = site.spawn(&format!("replace {NAME} --host 127.0.0.2 --dir shop"));
    site.await_serving(NAME);
    assert!(replacement.stop(Signal::TERM) && up.stop(Signal::TERM));

    // A new folder would know nothing of that host.
    fs::rename(site.path("shop/certs"), site.path("former")).unwrap();
    fs::create_dir(site.path("shop/certs")).unwrap();
    fs::copy(site.path("former/root.hash"), site.path("shop/certs/root.hash")).unwrap();
    site.expect_error(CERTS, "--new-ca");
    fs::remove_dir_all(site.path("shop/certs")).unwrap();
    site.expect(0, CERTS);
    site.expect_error(&format!("node --dir shop --name {NAME}"), "--host 127.0.0.2");
    fs::remove_dir_all(site.path("shop/certs")).unwrap();
    fs::rename(site.path("former"), site.path("shop/certs")).unwrap();

    site.expect(0, &format!("{CERTS} --new-ca"));
    // In the middle of the change, one node still has the old CA's certificate.
    let (own, new) = (site.path("shop/certs/seq-0-0.pem"), site.path("new.pem"));
    fs::rename(&own, &new).unwrap();
    fs::copy(site.path("shop/certs/old-1/seq-0-0.pem"), &own).unwrap();
    assert!(restart(&site).stop(Signal::TERM));
    fs::rename(new, own).unwrap();
    fs::rename(site.path("shop/certs/ca-new.pem"), site.path("shop/certs/ca.pem")).unwrap();
    let _up = restart(&site);
    site.await_serving(NAME);
    assert_eq!(site.expect(0, "get {bob}/coins").out, "0\n");
}

#[test]
fn files_as_windows_saves_them_are_read_like_clean_ones() {
    let Shop { up, site, .. } = Shop::open(1);
    assert!(up.stop(Signal::TERM));
    let marked = |name: &str| {
        "\u{feff}".to_owned() + &fs::read_to_string(site.path(name)).unwrap().replace('\n', "\r\n")
    };
    let utf16 = |text: String| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for name in ["certs/ca.pem", "certs/root.hash", "certs/seq-0-0.pem"] {
        let name = format!("shop/{name}");
        fs::write(site.path(&name), marked(&name)).unwrap();
    }
    for name in ["shop/cluster.toml", "shop/certs/rep-0-0.pem", "shop/certs/root.token"] {
        fs::write(site.path(name), utf16(marked(name))).unwrap();
    }
    let _up = restart(&site);
    assert_eq!(site.expect(0, "get {bob}/coins --token-file shop/certs/root.token").out, "0\n");
    fs::write(site.path("latin"), b"caf\xe9").unwrap();
    site.expect_error("get k --token-file latin", "UTF-8");
    fs::write(site.path("empty"), "\r\n").unwrap();
    site.expect_error("get k --token-file empty", "is empty");
}

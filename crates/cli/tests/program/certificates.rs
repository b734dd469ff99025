//! A node's certificate nears its end, and reaches it.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustix::process::Signal;

use crate::{
    harness::{Running, eventually},
    secure_shop::Shop,
};

const NAME: &str = "rep-0-0";

/// Starts the node, which has been stopped, with a certificate that is good for `life`.
fn start_with_certificate(shop: &Shop, life: Duration) -> Running {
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
    eventually(|| shop.site.has_ended(NAME));
    shop.site.spawn(&format!("node --dir shop --name {NAME}"))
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

//! No command destroys a secret, or loses its output and says that all is well.

use std::{collections::BTreeMap, ffi::OsString, fs, process::Stdio};

use crate::{harness::Site, secure_shop::Shop};

fn with_certificates() -> Site {
    let site = Site::new();
    site.expect(0, "plan --port PORT 127.0.0.1 b.invalid c.invalid");
    site.expect(0, "certs");
    site
}

fn files(site: &Site, folder: &str) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(site.path(folder)).unwrap().map(Result::unwrap);
    entries.filter_map(|it| Some((it.file_name(), fs::read(it.path()).ok()?))).collect()
}

#[test]
fn a_renewal_in_a_folder_that_lacks_a_part_of_the_ca_changes_nothing() {
    for (moved, complaint) in [
        (&["ca.pem", "root.hash", "seq-0-0.pem"][..], "ca.pem is missing"),
        (&["ca.pem", "ca.key"], "ca.pem is missing"),
        (&["ca.key"], "cannot read certs/ca.key"),
    ] {
        let site = with_certificates();
        moved.iter().for_each(|name| fs::remove_file(site.path("certs").join(name)).unwrap());
        let before = files(&site, "certs");
        site.expect_error("certs", complaint);
        assert_eq!(files(&site, "certs"), before);
    }
}

#[test]
fn a_key_that_is_not_the_cas_signs_nothing() {
    let (site, other) = (with_certificates(), with_certificates());
    fs::copy(other.path("certs/ca.pem"), site.path("certs/ca.pem")).unwrap();
    let before = files(&site, "certs");
    site.expect_error("certs", "none of its certificates belongs to ca.key");
    assert_eq!(files(&site, "certs"), before);
}

#[test]
fn a_secret_that_gives_way_is_kept() {
    let (site, other) = (with_certificates(), with_certificates());
    site.expect(0, "certs");
    assert!(!site.path("certs/old-1").exists(), "a plain renewal keeps nothing");

    fs::copy(other.path("certs/rep-0-0.pem"), site.path("certs/rep-0-0.pem")).unwrap();
    fs::remove_file(site.path("certs/root.hash")).unwrap();
    let mut expected = files(&site, "certs");
    let said = site.expect(0, "certs").err;
    assert!(said.contains("root token is new") && said.contains("certs/old-1"), "{said}");
    expected.retain(|name, _| name == "root.token" || name == "rep-0-0.pem");
    assert_eq!(files(&site, "certs/old-1"), expected);

    let mut expected = files(&site, "certs");
    site.expect(0, "certs --new-ca");
    expected.retain(|name, _| name != "root.token" && name != "root.hash");
    assert_eq!(files(&site, "certs/old-2"), expected);
}

#[test]
fn output_that_is_lost_fails_the_command_and_a_token_that_nobody_got_is_revoked() {
    let shop = Shop::open(1);
    let run = |line: &str, out: Stdio| {
        shop.site.command(line).stdout(out).output().unwrap().status.code().unwrap()
    };
    let full = || Stdio::from(fs::File::options().write(true).open("/dev/full").unwrap());
    let unread = || Stdio::from(std::io::pipe().unwrap().1);
    for line in ["get {ann}/coins", "get --prefix {ann}/", "put k v --json", "targets", "--help"] {
        assert_eq!((run(line, full()), run(line, unread())), (10, 0), "{line}");
    }
    for out in [full(), unread()] {
        assert_eq!(run("token create lost --role admin", out), 1);
        assert!(!shop.site.expect(0, "token list").out.contains("lost"));
    }
    let file = fs::File::create(shop.site.path("kept")).unwrap();
    assert_eq!(run("token create kept --role admin", file.into()), 0);
    shop.site.expect(0, "put k v --token-file kept");
}

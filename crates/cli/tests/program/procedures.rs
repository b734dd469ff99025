//! `new` and `try`, which need no cluster. `tests/end-to-end/test_docs.py` builds and deploys a new project.

use std::fs;

use serde_json::json;

use crate::harness::Site;

const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");

#[test]
fn trying_a_call_finds_keys_that_depend_on_rows_and_an_abort_changes_nothing() {
    let site = Site::new();
    fs::write(site.path("shop.wasm"), MARKETPLACE).unwrap();
    let rows = "--set {ann}/i/axe=a=b --set {ann}/i/bow= --set {ann}/coins=5 --set {bob}/coins=1";

    let listed = site.json(0, &format!("try shop.wasm shop.inventory ann {rows}"));
    assert_eq!(listed["result"], "axe bow");
    assert_eq!(
        listed["declare"],
        json!({"reads": [], "writes": [], "read_prefixes": ["{ann}/i/"], "deposits": []})
    );

    let sold = site.json(0, &format!("try shop.wasm trade ann bob axe 1 {rows}"));
    let mutations = json!([
        {"key": "{ann}/coins", "put": "6"},
        {"key": "{ann}/i/axe", "delete": true},
        {"key": "{bob}/coins", "put": "0"},
        {"key": "{bob}/i/axe", "put": "a=b"},
    ]);
    assert_eq!(sold["mutations"], mutations);
    assert!(sold["fuel"].as_u64() > Some(1000));

    let unpaid = site.json(3, &format!("try shop.wasm transfer ann nobody 1 {rows}"));
    assert_eq!(unpaid["reason"]["message"], "unknown player");
    assert_eq!(unpaid["mutations"], json!([]));
    assert!(site.expect(3, "try shop.wasm tarde").out.contains("the module has buy, cancel"));
}

#[test]
fn a_new_project_overwrites_nothing_and_has_a_name_that_can_be_deployed() {
    let site = Site::new();
    site.expect(0, "new gems");
    site.expect_error("new gems", "is not empty");
    site.expect_error("new my.shop", "is not a name");
    site.expect_error("try gems/index.ts spend", "invalid module");
}

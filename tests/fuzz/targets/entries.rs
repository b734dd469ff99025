//! What is inside a backup's objects, past their checksums: entries, pages and heads, taken to the model's types.

#![no_main]

use lockstep_model::{StateHash, catalog::Catalog, codec};
use lockstep_portable::{Entries, SlotPage, SnapshotHead, entry::Kind};
use prost::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut catalog = Catalog::default();
    let mut entries = Entries::decode(bytes).unwrap_or_default().entries;
    entries.sort_by_key(|entry| entry.position());
    entries.dedup_by_key(|entry| entry.position());
    for entry in entries {
        let at = entry.position();
        match entry.kind {
            Some(Kind::Transaction(transaction)) => {
                _ = (transaction.record(at), transaction.op());
                transaction.accesses.iter().for_each(|access| _ = access.to_model());
                transaction.deposits.iter().for_each(|deposit| _ = deposit.amount());
            }
            Some(Kind::ModuleChange(change)) => {
                _ = change.op().map(|op| catalog.change(&op, at, &mut StateHash::default()));
            }
            _ => {}
        }
    }
    let page = SlotPage::decode(bytes).unwrap_or_default();
    for stored in page.receipts.iter().chain(&page.records) {
        if let Ok((record, time)) = stored.to_model() {
            assert_eq!(lockstep_portable::IdRecord::of(&record, time), *stored);
        }
    }
    if let Some(stored) = SnapshotHead::decode(bytes).unwrap_or_default().catalog {
        _ = codec::decode::<Catalog>(&stored.value).map(|it| it.stored_builds().count());
    }
});

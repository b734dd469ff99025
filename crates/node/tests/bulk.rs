//! A built store gives back its rows slot by slot, on the real disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Instant,
};

use lockstep_executor::{
    Beginning, BuildError, Built, StoreBuilder, read_slot, row_order, scrub_stored,
    stored_watermark,
};
use lockstep_model::{
    Blob, Epoch, HashKey, Position, Row, Settings, Slot, StateHash,
    catalog::Catalog,
    log::Stamp,
    store::{Fault, StateStore},
    txn::Op,
};
use lockstep_storage::TableStore;

fn settings() -> Settings {
    Settings { hash_key: HashKey::derive(b"secret"), ..Settings::default() }
}

fn open(dir: &tempfile::TempDir) -> Arc<dyn StateStore> {
    Arc::new(TableStore::open(dir.path()).unwrap())
}

/// Values on both sides of the size at which they stand apart, and one that looks like a stub.
fn some_rows() -> Vec<Row> {
    let mut random = fastrand::Rng::with_seed(1);
    let last = (0..).map(|it| format!("t{it}")).find(|it| Slot::of_tag(it.as_bytes()).0 == 16_383);
    let mut rows = BTreeMap::from([(Blob::from("{a}stub"), Blob::from(&b"\xff\0large"[..]))]);
    for number in 0..3000 {
        let key = match number % 3 {
            0 => format!("plain{number}"),
            1 => format!("{{a}}{number}"),
            _ => format!("x{{{}}}{number}", last.as_ref().unwrap()),
        };
        let bytes = random.choice([0, 7, 7, 100, 1024, 1025, 9000]).unwrap();
        rows.insert(key.into(), vec![number as u8; bytes].into());
    }
    let mut rows = Vec::from_iter(rows);
    rows.sort_by(|a, b| row_order(&a.0).cmp(&row_order(&b.0)));
    rows
}

fn build(store: &Arc<dyn StateStore>, rows: &[Row]) -> Built {
    let mut builder = StoreBuilder::new(store.clone(), &settings()).unwrap();
    rows.iter().for_each(|(key, value)| builder.row(key, value).unwrap());
    let mut catalog = Catalog::default();
    for version in 1..=6 {
        let op = Op::Deploy { name: "m".into(), version, code: version.to_string().into() };
        let position = Position { epoch: Epoch(version.into()), index: 0 };
        catalog.change(&op, position, &mut StateHash::default());
    }
    let stamp = Stamp { epoch: Epoch(70), ..Stamp::default() };
    let beginning = Beginning { stamp, catalog, ..Beginning::default() };
    builder.finish(beginning, |_| unreachable!("the catalog holds its code")).unwrap()
}

#[test]
fn a_built_store_passes_a_scrub_and_gives_back_its_rows_in_pages_of_any_size() {
    let (dir, rows, hash_key) = (tempfile::tempdir().unwrap(), some_rows(), settings().hash_key);
    let built = build(&open(&dir), &rows);
    assert_eq!(built.rows, rows.len() as u64);
    assert_eq!(built.rows_hash, rows.iter().map(|(key, value)| hash_key.of_row(key, value)).sum());

    let store = open(&dir);
    assert_eq!(scrub_stored(&*store, &hash_key), Ok(()));
    assert_eq!(stored_watermark(&*store).unwrap().unwrap().through, Epoch(70));
    for max_bytes in [0, 5000, 100_000, usize::MAX / 2] {
        let mut read = Vec::<Row>::new();
        for slot in (0..Slot::COUNT).map(Slot) {
            let mut after = None::<Blob>;
            loop {
                let page = read_slot(&*store, slot, after.as_deref(), max_bytes).unwrap();
                let but_last = page.rows.iter().rev().skip(1);
                assert!(but_last.map(|it| it.0.len() + it.1.len()).sum::<usize>() <= max_bytes);
                after = page.rows.last().map(|it| it.0.clone());
                read.extend(page.rows);
                if page.is_last {
                    break;
                }
            }
        }
        assert!(read == rows, "with pages of {max_bytes} bytes");
    }
}

/// The chunks come from four places in turn, as those of a state transfer do.
#[test]
fn chunks_of_rows_are_written_once() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    let tables = || {
        let files = std::fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path());
        BTreeSet::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "sst")))
    };
    let (mut written, value) = (BTreeSet::new(), vec![7; 32 << 10]);
    // More than may wait to be merged, so some would have to be rewritten if they overlapped.
    for chunk in 0..40 {
        let keys = Vec::from_iter((0..10).map(|row| [chunk % 4, chunk, row]));
        store.commit(&mut keys.iter().map(|key| (&key[..], Some(&value[..])))).unwrap();
        written.extend(tables());
    }
    assert_eq!((written.len(), tables()), (40, written));
    assert_eq!(store.get(&[3, 39, 9]), Ok(Some(value.into())));
}

#[test]
fn a_builder_refuses_rows_out_of_order_a_used_store_and_code_that_is_not_the_builds() {
    let (dir, rows) = (tempfile::tempdir().unwrap(), some_rows());
    let store = open(&dir);
    let mut builder = StoreBuilder::new(store.clone(), &settings()).unwrap();
    builder.row(&rows[1].0, b"").unwrap();
    for (key, _) in &rows[..2] {
        assert_eq!(builder.row(key, b""), Err(BuildError::OutOfOrder(key.clone())));
    }
    assert!(matches!(builder.row(&[b'k'; 5000], b""), Err(BuildError::TooLong(_))));

    let (mut catalog, code) = (Catalog::default(), "code".into());
    let op = Op::Deploy { name: "m".into(), version: 1, code };
    catalog.change(&op, Position::default(), &mut StateHash::default());
    catalog.take_build_changes();
    let beginning = Beginning { catalog: catalog.without_code(), ..Beginning::default() };
    let built = builder.finish(beginning, |_| Ok("other".into()));
    assert!(matches!(built, Err(BuildError::Fault(Fault::Corrupt(_)))));
    assert_eq!(StoreBuilder::new(store, &settings()).err(), Some(BuildError::NotEmpty));
}

/// A benchmark: `journal/bulk-stores.md` says how to run it.
#[test]
#[ignore = "it writes gigabytes"]
fn the_speed_of_building_and_reading() {
    let number = |name| std::env::var(name).unwrap().parse::<usize>().unwrap();
    let (value_bytes, tag_rows) = (number("VALUE_BYTES"), 10);
    let tags = (number("MEGABYTES") << 20) / (value_bytes + 20) / tag_rows;
    let mut tags = Vec::from_iter((0..tags).map(|it| format!("{{p{it}}}/item/")));
    tags.sort_by(|a, b| row_order(a.as_bytes()).cmp(&row_order(b.as_bytes())));
    let (dir, value, began) = (tempfile::tempdir().unwrap(), vec![7; value_bytes], Instant::now());
    let store = open(&dir);
    let mut builder = StoreBuilder::new(store.clone(), &settings()).unwrap();
    for (tag, item) in tags.iter().flat_map(|tag| (0..tag_rows).map(move |item| (tag, item))) {
        builder.row(format!("{tag}{item}").as_bytes(), &value).unwrap();
    }
    let built = builder.finish(Beginning::default(), |_| unreachable!()).unwrap();
    let building = began.elapsed();
    let view = store.snapshot();
    let rows = |slot| read_slot(&*view, Slot(slot), None, 1 << 30).unwrap().rows.len() as u64;
    assert_eq!((0..Slot::COUNT).map(rows).sum::<u64>(), built.rows);
    println!(
        "{} rows: built in {building:?}, read in {:?}",
        built.rows,
        began.elapsed() - building
    );
    println!("{}", std::fs::read_to_string("/proc/self/io").unwrap());
}

use std::time::Duration;

use lockstep_model::{
    Position, limits,
    store::{StateStore, writes_of},
};

use super::*;
use crate::{
    checkpoint::tests::Disk,
    state::{CheckpointNumber, LoadGroup, Loaded, checksum},
};

fn request(number: u32, kind: IdKind) -> Request {
    let (slot, id) = (Slot(number as u16 % 100), Digest::of(&[&number.to_le_bytes()]));
    Request { slot, id, fingerprint: [0; 8], kind }
}

fn record(Request { slot, id, fingerprint, .. }: Request, outcome: &Blob) -> IdempotencyRecord {
    let (tenant, position, outcome) = (Tenant::ANYONE, Position::default(), outcome.clone());
    IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome }
}

fn at(seconds: u64) -> AsOf {
    AsOf { time: LogTime { millis: 1000 * seconds }, ..AsOf::default() }
}

/// Makes `count` records with one date, with a checkpoint half way, and follows them to their end.
fn flood(mut settings: Settings, count: u32, outcome_bytes: usize) {
    (settings.memory.record_bytes, settings.memory.closed_record_bytes) = (1 << 40, 0);
    let outcome = Blob::from(vec![7; outcome_bytes]);
    let request = |number| request(number, IdKind::Dated(LogTime::default()));
    let mut records = Records::new(&settings, RecordTotals::default());
    let (mut hash, mut stored) = (StateHash::default(), Vec::new());
    for half in [0..count / 2, count / 2..count] {
        half.map(request).for_each(|it| hash += records.insert(it, record(it, &outcome), at(0)));
        hash += records.take_change();
        stored.extend(records.take_changes());
    }
    assert!(stored.is_sorted_by(|a, b| a.0 < b.0));

    let disk = Disk::default();
    for (key, chunk) in &mut stored {
        let chunk = chunk.take().unwrap();
        assert!(chunk.len() < settings.fragment_bytes + outcome_bytes + 64, "{}", chunk.len());
        disk.commit(&mut writes_of(&[(key.clone(), Some(checksum::add(key, &chunk)))])).unwrap();
    }
    let restored = Records::restore(&disk, &settings, RecordTotals::default(), at(0).time).unwrap();
    for mut records in [records, restored] {
        let is_found = |it| records.get(it, at(600)) == Ok(Some(record(it, &outcome)));
        assert!((0..count).map(request).all(is_found));
        assert!(records.take_changes().is_empty());
        assert!(!records.close(at(600).time) && records.close(at(601).time));
        assert_eq!(records.evict([].into_iter(), at(601).time), stored.len());
        assert_eq!((records.bytes(), records.totals().retired), (0, hash));
        assert_eq!(records.bar(request(0), &Op::Recall, at(601).time), Some(ExecResult::Evicted));
        assert_eq!(records.take_changes(), stored);
    }
}

#[test]
fn records_that_expire_together_are_held_and_stored_in_pieces() {
    flood(Settings { fragment_bytes: 1000, ..Settings::default() }, 101, 100);
}

#[test]
#[ignore = "takes 13 GiB of memory"]
fn over_4_gib_of_records_expire_together() {
    flood(Settings::default(), 66_000, limits::RECORDED_BYTES);
}

/// Keeps no record whole once it is stored, and none at all after its window.
fn frugal() -> Settings {
    let mut settings = Settings::default();
    (settings.memory.recent_record_bytes, settings.memory.closed_record_bytes) = (0, 0);
    settings
}

fn dated(number: u32) -> Request {
    request(number, IdKind::Dated(LogTime::default()))
}

fn checkpoint(records: &mut Records, disk: &Disk) {
    let mut changes = records.take_changes();
    for (key, chunk) in &mut changes {
        *chunk = chunk.take().map(|chunk| checksum::add(key, &chunk));
    }
    disk.commit(&mut writes_of(&changes)).unwrap();
    records.checkpointed(ReceiptTotals::default());
}

fn run_load(records: &mut Records, load: Load, disk: &Disk) {
    let Loaded { load, rows, .. } = LoadGroup::alone(load).run(disk).next().unwrap().unwrap();
    records.fill(load, rows.first().map(|(_, record)| &record[..]));
}

fn chunks(disk: &Disk) -> usize {
    let mut count = 0;
    let mut visit = |_: &[u8], _: &[u8]| {
        count += 1;
        true
    };
    disk.scan(layout::RECORDS, layout::BUILDS, &mut visit).unwrap();
    count
}

#[test]
fn a_stored_record_leaves_memory_and_only_its_repeat_needs_the_disk() {
    let (mut records, disk) = (Records::new(&frugal(), RecordTotals::default()), Disk::default());
    let ok = Blob::from("ok");
    (0..5000).map(dated).for_each(|it| _ = records.insert(it, record(it, &ok), at(0)));
    assert!(records.bytes() <= 5000 * 16);
    checkpoint(&mut records, &disk);
    let restored = Records::restore(&disk, &frugal(), records.totals(), at(0).time).unwrap();
    for mut records in [records, restored] {
        assert!((5000..10_000).all(|it| records.get(dated(it), at(1)) == Ok(None)));
        for repeat in (0..5000).step_by(7).map(dated) {
            let load = records.get(repeat, at(1)).unwrap_err();
            run_load(&mut records, load, &disk);
            assert_eq!(records.get(repeat, at(1)), Ok(Some(record(repeat, &ok))));
            records.unlocked(repeat);
        }
        assert_eq!(records.loaded_bytes(), 0);
    }
}

#[test]
fn a_record_stays_in_memory_until_its_own_checkpoint_is_durable() {
    let mut records = Records::new(&frugal(), RecordTotals::default());
    for it in [1, 2].map(dated) {
        records.take_changes();
        records.insert(it, record(it, &"ok".into()), at(0));
    }
    records.checkpointed(ReceiptTotals::default());
    assert_eq!([1, 2].map(|it| records.get(dated(it), at(1)).is_ok()), [false, true]);
}

#[test]
fn an_id_that_only_shares_its_hash_with_a_stored_record_is_new() {
    let (mut records, disk) = (Records::new(&frugal(), RecordTotals::default()), Disk::default());
    let (old, mut new) = (dated(1), dated(1));
    new.id.0[15] ^= 1;
    records.insert(old, record(old, &"old".into()), at(0));
    checkpoint(&mut records, &disk);
    let slow = records.get(new, at(1)).unwrap_err();
    run_load(&mut records, slow.clone(), &disk);
    assert_eq!(records.get(new, at(1)), Ok(None));

    records.insert(new, record(new, &"new".into()), at(1));
    checkpoint(&mut records, &disk);
    run_load(&mut records, slow, &disk);
    let load = records.get(new, at(1)).unwrap_err();
    run_load(&mut records, load, &disk);
    assert_eq!(records.get(new, at(1)), Ok(Some(record(new, &"new".into()))));
}

#[test]
fn an_evicted_record_stays_in_the_store_for_a_move_or_for_the_task_that_has_locked_its_id() {
    let (mut records, disk) = (Records::new(&frugal(), RecordTotals::default()), Disk::default());
    let (ok, locked) = (Blob::from("ok"), dated(1));
    (0..5000).map(dated).for_each(|it| _ = records.insert(it, record(it, &ok), at(0)));
    let hash = records.take_change();
    checkpoint(&mut records, &disk);
    let all = chunks(&disk);
    records.watch.set(&[Slot(7)].into_iter().collect());
    let chunks_after_evicting = |records: &mut Records, locked: &[Digest], read_from| {
        assert!(records.close(at(700).time));
        records.evict(locked.iter().copied(), at(read_from).time);
        checkpoint(records, &disk);
        chunks(&disk)
    };
    assert_eq!(chunks_after_evicting(&mut records, &[locked.id], 600), all);
    assert_eq!(chunks_after_evicting(&mut records, &[locked.id], 700), 1);
    assert_eq!(records.bar(dated(2), &Op::Recall, at(700).time), Some(ExecResult::Evicted));
    let load = records.get(locked, at(1)).unwrap_err();
    run_load(&mut records, load, &disk);
    assert_eq!(records.get(locked, at(1)), Ok(Some(record(locked, &ok))));
    assert_eq!(chunks_after_evicting(&mut records, &[], 700), 0);
    assert_eq!(records.totals().retired, hash);
}

#[test]
fn a_record_without_a_slot_answers_a_chosen_id_until_its_time() {
    let mut records = Records::new(&Settings::default(), RecordTotals::default());
    let chosen = request(1, IdKind::CHOSEN);
    let old =
        IdempotencyRecord { slot: IdempotencyRecord::NO_SLOT, ..record(chosen, &"ok".into()) };
    records.insert_until(&old, at(600).time);
    assert_eq!([600, 601].map(|it| records.get(chosen, at(it))), [Ok(Some(old)), Ok(None)]);
    assert_eq!([600, 601].map(|it| records.has_slotless(at(it).time)), [true, false]);
}

#[test]
fn a_slow_load_does_not_hide_a_receipt_that_was_made_meanwhile() {
    let mut records = Records::new(&Settings::default(), RecordTotals::default());
    let chosen = request(1, IdKind::CHOSEN);
    let (key, made) = (ReceiptKey(chosen.slot, chosen.id), record(chosen, &"ok".into()));
    records.receipts.fill(key, None);
    records.insert(chosen, made.clone(), at(0));
    records.receipts.take_changes(CheckpointNumber(1), LogTime::default());
    records.receipts.fill(key, None);
    assert_eq!(records.get(chosen, at(1)), Ok(Some(made)));
    records.receipts.settle(CheckpointNumber(1));
    assert_eq!(records.get(chosen, at(1)), Err(Load::Receipt(key)));
}

#[test]
fn a_spilled_outcome_leaves_the_disk_with_its_stub() {
    let mut settings = Settings::default();
    (settings.memory.record_bytes, settings.memory.closed_record_bytes) = (10_000, 0);
    let (mut records, disk) = (Records::new(&settings, RecordTotals::default()), Disk::default());
    let (outcome, mut hash) = (Blob::from(vec![7; 5100]), StateHash::default());
    let requests = (0..10).map(|number| request(number, IdKind::Dated(LogTime::default())));
    requests.clone().for_each(|it| hash += records.insert(it, record(it, &outcome), at(0)));
    hash += records.take_change();
    assert!(records.bytes() < 11_000);
    assert!(
        requests.into_iter().all(|it| records.get(it, at(1)) == Ok(Some(record(it, &outcome))))
    );

    let store = |records: &mut Records, number| {
        let changes = records.receipts.take_changes(CheckpointNumber(number), at(1).time);
        let mut totals = records.receipts.totals().clone();
        let writes = changes.writes(&disk, &mut totals, &settings.hash_key).unwrap();
        disk.commit(&mut writes_of(&writes)).unwrap();
        records.receipts.checkpointed(totals);
        records.receipts.totals().count
    };
    assert_eq!(store(&mut records, 1), 8);
    let last = request(9, IdKind::Dated(LogTime::default()));
    assert_eq!(read_whole(&disk, record(last, &Blob::default())), Ok(record(last, &outcome)));
    assert!(records.close(at(600).time + Duration::from_millis(1)));
    records.evict([].into_iter(), at(601).time);
    assert_eq!((store(&mut records, 2), records.totals().unstored_hash()), (0, hash));
}

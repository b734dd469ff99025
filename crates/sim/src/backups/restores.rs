//! Restores a plan, and compares with the serial run.

use anyhow::Result;
use futures::executor::block_on;
use lockstep_backup::{
    inventory::Plan,
    restore::{Means, Replay, Sink},
};
use lockstep_executor::row_order;
use lockstep_model::{Digest, LogTime, Position, Row, Slot, txn::IdempotencyRecord};
use lockstep_portable::{IdRecord, SlotPage, SnapshotHead};

use crate::{Seen, world::World};

#[derive(Default)]
struct Found {
    rows: Vec<Row>,
    ids: SlotPage,
}

impl World {
    /// Of some of the slots, as one host of another shape would.
    pub(super) fn check_restore(&mut self, plan: &Plan) {
        if self.has_any_rot() {
            return;
        }
        let (epoch, dice) = (plan.epoch, &mut self.backups.uploads.dice);
        let (hosts, memory_bytes) =
            (dice.pick(&[1, 1, 2, 3]), dice.pick(&[4 << 10, 1 << 30, 1 << 30]));
        let host = dice.between(0, hosts - 1);
        let is_wanted = |slot: Slot| u64::from(slot.0) % hosts == host;
        let means = Means {
            threads: 1,
            memory_bytes,
            folder: std::env::temp_dir(),
            read_bytes: Default::default(),
        };
        let (time, mut found) =
            (block_on(plan.time()).expect("its segments are there"), Found::default());
        let mut replay = Replay::begin(plan, time, is_wanted, &self.scenario.settings, &means)
            .expect("it reads its logs");
        replay.read(is_wanted, &mut found).and_then(|()| replay.prove()).expect("it proves itself");

        let mut serial = Vec::from_iter(self.past().rows_at(epoch, self.oracle.rows().clone()));
        serial.retain(|(key, _)| is_wanted(Slot::of_key(key)));
        serial.sort_by(|a, b| row_order(&a.0).cmp(&row_order(&b.0)));
        assert_eq!(found.rows, serial, "the restore is not of epoch {epoch}");

        let end = epoch.next().start();
        if let Some((_, last)) = self.past().effects.range(..end).next_back() {
            assert!(
                last.time <= time && last.wall_ms <= replay.wall_ms(),
                "time goes back after epoch {epoch}"
            );
        }
        if let Some(record) = self.log_history.record_at(epoch) {
            assert!(replay.receipts_since() <= record.receipts_since, "receipts expire early");
        }
        let receipts_since_ms = self.log_history.head().receipts_since.millis;
        let head = SnapshotHead {
            epoch: epoch.0,
            log_time_ms: time.millis,
            receipts_since_ms,
            ..Default::default()
        };
        self.check_ids(is_wanted, &head, &found.ids);
        assert!(found.ids.receipts.is_sorted_by(|a, b| (a.slot, &a.digest) < (b.slot, &b.digest)));

        let catalog = replay.catalog().expect("it has its catalog");
        assert_eq!(catalog.list(Position::MAX), self.oracle.catalog().list(end));
        for digest in catalog.stored_builds() {
            assert_eq!(Digest::of(&[&replay.code(digest).expect("it has its builds")]), digest);
        }
        self.tally.saw(Seen::RestoreChecked);
        if plan.bases.iter().any(|base| !base.manifest.earlier_parts.is_empty()) {
            self.tally.saw(Seen::RestoredFromParts);
        }
    }
}

impl Sink for Found {
    fn row(&mut self, _: Slot, key: &[u8], value: &[u8]) -> Result<()> {
        self.rows.push((key.into(), value.into()));
        Ok(())
    }

    fn receipt(&mut self, record: IdempotencyRecord, made_at: LogTime) -> Result<()> {
        self.ids.receipts.push(IdRecord::of(&record, made_at));
        Ok(())
    }

    fn record(&mut self, _: Slot, record: IdempotencyRecord, until: LogTime) -> Result<()> {
        self.ids.records.push(IdRecord::of(&record, until));
        Ok(())
    }
}

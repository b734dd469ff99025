//! A backup with damaged, misplaced, renamed and missing objects. A restore must fail, or give exactly what the whole
//! backup gives for that epoch.

#![no_main]

use std::{
    collections::BTreeMap,
    sync::{LazyLock, Mutex},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use lockstep_backup::{
    inventory::Inventory,
    objects::Objects,
    restore::{Means, Replay, Sink},
};
use lockstep_fuzz::damage::{self, Damage, Files};
use lockstep_model::{
    Epoch, LogTime, PartitionId, Position, Settings, Slot, Topology, codec, txn::IdempotencyRecord,
};
use lockstep_sim::{Kind, MS, Scenario, World};

/// The objects of a simulated cluster that has had a move, and the last epoch that they can give.
static BACKUP: LazyLock<(Files, Epoch)> = LazyLock::new(|| {
    let topology = Topology { lanes: 1, partitions: 2 };
    let mut scenario = Scenario::calm(1, topology);
    (scenario.has_backups, scenario.records_from_start) = (true, true);
    (scenario.backup_retention_s, scenario.request_gap_us) = (Some(3600), 20 * MS);
    scenario.kinds[Kind::Pay] = 1;
    let mut world = World::new(scenario);
    world.demand_module();
    let slots = Slot::all().step_by(4).collect();
    world.move_slots(topology.sequencers().next().unwrap(), slots, PartitionId(1));
    world.run_for(5000 * MS);
    let files = world.backup_objects().into_iter().map(|(name, bytes)| (name, bytes.into()));
    (files.collect(), world.backup_end().unwrap())
});

static TRUTHS: Mutex<BTreeMap<Epoch, Restored>> = Mutex::new(BTreeMap::new());

/// The rows, the receipts and the modules.
#[derive(Default, PartialEq)]
struct Restored(Vec<Bytes>);

impl Sink for Restored {
    fn row(&mut self, _: Slot, key: &[u8], value: &[u8]) -> Result<()> {
        self.0.push(codec::encode(&(key, value)));
        Ok(())
    }

    fn receipt(&mut self, record: IdempotencyRecord, made_at: LogTime) -> Result<()> {
        self.0.push(codec::encode(&(record, made_at)));
        Ok(())
    }

    /// Which records have ended depends on the progress that is left.
    fn record(&mut self, _: IdempotencyRecord, _: LogTime) -> Result<()> {
        Ok(())
    }
}

fn restore(files: Files, epoch: Option<Epoch>) -> Result<(Epoch, Restored)> {
    let stored = files.into_iter().map(|(name, bytes)| (name, bytes.into())).collect();
    let found = block_on(Objects::find(lockstep_sim::target_holding(stored)))?;
    let mut inventory = block_on(Inventory::load(found.context("there is no backup")?))?;
    let plan = match epoch {
        Some(epoch) => block_on(inventory.plan(epoch))?,
        None => block_on(inventory.newest())?,
    };
    let ((folder, read_bytes), mut restored) = (Default::default(), Restored::default());
    let means = Means { threads: 1, memory_bytes: 1 << 24, folder, read_bytes };
    let time = block_on(plan.time())?;
    let mut replay = Replay::begin(&plan, time, |_| true, &Settings::default(), &means)?;
    replay.read(|_| true, &mut restored)?;
    replay.prove()?;
    restored.0.push(codec::encode(&replay.catalog()?.list(Position::MAX)));
    Ok((plan.epoch, restored))
}

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&BACKUP); }, |input: (Option<u8>, Vec<(u8, Damage)>)| {
    let ((files, end), (sixteenths, damages)) = (&*BACKUP, input);
    let epoch = sixteenths.map(|it| Epoch(end.0 * u64::from(it % 16) / 16));
    let must_succeed = epoch.is_none() && damages.is_empty();
    match restore(damage::inflict(files, damages), epoch) {
        Ok((epoch, restored)) => {
            let whole = || restore(files.clone(), Some(epoch)).unwrap().1;
            let is_true = restored == *TRUTHS.lock().unwrap().entry(epoch).or_insert_with(whole);
            assert!(is_true, "the restore is not of epoch {epoch}");
        }
        Err(error) => assert!(!must_succeed, "{error:#}"),
    }
});

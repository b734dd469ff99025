//! Histories that begin on filled stores at a late epoch, as after a migration or a restore.

use std::{collections::BTreeMap, sync::Arc};

use lockstep_executor::{Beginning, StoreBuilder, row_order};
use lockstep_model::{
    Blob, Epoch, LogTime, NodeId, Position, Secret, StateHash, catalog::Catalog, store::StateStore,
    txn::Op,
};

use crate::{
    Scenario,
    dice::Dice,
    state_disk::StateDisk,
    witness::Witnessed,
    workload::{MODULE, Workload},
    world::World,
};

/// The state at the genesis.
#[derive(Default)]
pub struct Inheritance {
    pub rows: BTreeMap<Blob, Blob>,
    pub catalog: Catalog,
}

impl Scenario {
    /// Has the history begin anywhere from the first epoch to decades in.
    pub fn begin_late(&mut self) {
        let dice = &mut Dice::new(self.seed.rotate_left(17));
        let mut genesis = self.settings.genesis.clone();
        genesis.epoch = Epoch(dice.spread(1, 1 << 38));
        genesis.time = LogTime { millis: dice.spread(1, 1 << 40) };
        genesis.secret = Secret([dice.any() as u8; 32]);
        self.settings = self.settings.clone().founded_on(genesis);
    }
}

impl Inheritance {
    pub fn of(scenario: &Scenario) -> Inheritance {
        let (mut inheritance, epoch) = (Inheritance::default(), scenario.settings.genesis.epoch);
        if epoch == Epoch(0) {
            return inheritance;
        }
        let dice = Dice::new(scenario.seed.rotate_left(29));
        let mut workload = Workload::new(dice, Dice::new(0), scenario.tags);
        for number in 0..4 * scenario.tags {
            inheritance.rows.insert(workload.key(), number.to_string().into());
        }
        for version in 1..=2 {
            let code = format!("inherited {version}").into();
            let deploy = Op::Deploy { name: MODULE.into(), version, code };
            let position = Position { epoch, index: version };
            inheritance.catalog.change(&deploy, position, &mut StateHash::default());
        }
        inheritance
    }
}

impl World {
    /// Gives every replica its store. An empty disk that comes later holds nothing of it.
    pub(crate) fn fill_stores(&mut self) {
        let (Inheritance { rows, catalog }, settings) =
            (Inheritance::of(&self.scenario), &self.scenario.settings);
        let mut rows = Vec::from_iter(rows);
        rows.sort_by(|a, b| row_order(&a.0).cmp(&row_order(&b.0)));
        for machine in self.machines.iter_mut().filter(|_| !rows.is_empty()) {
            let NodeId::Replica(partition, _) = machine.id else { continue };
            let disk = Arc::<StateDisk>::default();
            let store = Arc::new(Witnessed::<dyn StateStore>(disk.clone()));
            let mut builder = StoreBuilder::new(store, settings).expect("it is empty");
            for (key, value) in
                rows.iter().filter(|it| self.placement.partition_of(&it.0) == partition)
            {
                builder.row(key, value).expect("the rows are sorted");
            }
            let (stamp, time) = (settings.genesis.stamp(), settings.genesis.time);
            let beginning = Beginning { stamp, time, catalog: catalog.clone() };
            builder.finish(beginning, |_| unreachable!("it has its code")).expect("a sound disk");
            machine.state_disk = StateDisk::holding(disk.state().rows.clone());
        }
    }
}

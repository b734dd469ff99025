//! Decides where each slot should go, by what the replicas say of their slots' sizes and loads, and shows that.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use lockstep_client::Client;
use lockstep_model::{
    Config, Slot,
    resize::Goal,
    slot_weights::{SlotUse, heavy_slots, weights},
};

use super::{STATUS_TIMEOUT, room::Demand};
use crate::output::{at_most, say};

const MEASURING_PERIOD: Duration = Duration::from_secs(2);

pub async fn make(
    client: &Client,
    config: &Config,
    partitions: u16,
    tags: &[String],
) -> anyhow::Result<(Goal, Demand)> {
    let isolated = BTreeSet::from_iter(tags.iter().map(|tag| Slot::of_key(tag.as_bytes())));
    ensure!(
        isolated.len() < partitions.into(),
        "--isolate must leave a partition for the other slots"
    );
    let uses = client.slot_uses(&config.placement, MEASURING_PERIOD).await;
    let weights = weights(&uses, &config.placement);
    let goal = Goal::even(config, partitions, |slot| weights[usize::from(slot.0)], &isolated);

    let (left, from) = (goal.left(config), config.placement.topology().partitions);
    let slots: usize = left.values().map(Vec::len).sum();
    say(format_args!(
        "plan: from {from} to {partitions} partitions, moving {slots} of {} slots",
        Slot::COUNT
    ));
    let moves = left.iter().map(|((source, target), slots)| {
        format!("{} slots from partition {source} to {target}", slots.len())
    });

    let weight = |slot: Slot| weights[usize::from(slot.0)].iter().sum::<u64>();
    let mut heavy = Vec::from_iter(heavy_slots(|slot| weights[usize::from(slot.0)]));
    heavy.sort_by_key(|&slot| Reverse(weight(slot)));
    let heavy = heavy.into_iter().map(|slot @ Slot(number)| {
        let (SlotUse { bytes, writes_per_s, .. }, owner) = (uses[usize::from(number)], goal.owners[usize::from(number)]);
        let verb = if owner == config.placement.partition_of_slot(slot) { "stays on" } else { "goes to" };
        let others = goal.owners.iter().filter(|&&it| it == owner).count() - 1;
        format!(
            "slot {number}, with {} MB and {writes_per_s} writes/s, {verb} partition {owner} beside {others} others",
            bytes >> 20
        )
    });
    for line in [at_most(20, moves.collect()), at_most(10, heavy.collect())].concat() {
        say(format_args!("  {line}"));
    }

    let demand = Demand::new(config, &goal, uses);
    demand.check_plan(&client.statuses(STATUS_TIMEOUT).await).context("nothing was changed")?;
    Ok((goal, demand))
}

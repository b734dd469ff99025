//! The course of a run with a fault: what the leaders sent and the cores counted, in each half second.

use std::collections::BTreeMap;

use lockstep_model::Counters;

use crate::{cores::Core, world::World};

pub const STEP_US: f64 = 500e3;
const EVENTS: [&str; 9] = [
    "throttled",
    "row_sets_wanted",
    "errand_relayed",
    "parts_pulled",
    "hedged",
    "dispatcher_changed",
    "archive",
    "source_changed",
    "transfer",
];

#[derive(Default)]
pub struct Course {
    /// By kind: the messages that lanes' leaders have sent in this step, and their bytes.
    pub sent: BTreeMap<&'static str, [usize; 2]>,
    pub frames: usize,
    counters: Counters,
    busy_us: Vec<f64>,
    leader_changes: u32,
}

pub fn print_step(world: &mut World) {
    let (counters, now) = (world.counters(), world.time());
    let busy = |it: usize| world.threads[world.nodes[it].thread].busy_us;
    let busy_us = Vec::from_iter(world.sequencers().map(busy));
    let leader_changes = world.tally.leader_changes;
    let next = Course { counters, busy_us, leader_changes, ..Course::default() };
    let before = std::mem::replace(&mut world.course, next);
    if before.busy_us.is_empty() {
        return;
    }
    let (after, leaders) = (&world.course, &world.clients.leaders);
    let shares = leaders.iter().map(|&it| (after.busy_us[it] - before.busy_us[it]) / STEP_US);
    let serves = |core: &Core| match core {
        Core::Sequencer(core) => core.status(now).serving,
        Core::Replica(core, _) => core.status(now).serving,
    };
    let kinds = ["relay", "row_sets", "slices", "parts", "lane_append", "status"].map(|kind| {
        let [messages, bytes] = before.sent.get(kind).copied().unwrap_or_default();
        format!("{kind} {messages} ({} MB)", bytes >> 20)
    });
    let grown = after.counters.iter().zip(before.counters.iter()).filter(|(a, b)| a.1 > b.1);
    let shown = grown.filter(|(it, _)| EVENTS.iter().any(|name| it.0.starts_with(name)));
    println!(
        "{:4.1} s: {} not serving, {} new leaders | leaders busy {:.2}, at most {:.2}, sent {} frames, {} | {}",
        (now.micros as f64 - world.options.window().start) / 1e6,
        world.nodes.iter().filter(|it| it.is_down || !serves(&it.core)).count(),
        leader_changes - before.leader_changes,
        shares.clone().sum::<f64>() / leaders.len() as f64,
        shares.fold(0.0, f64::max),
        before.frames,
        kinds.join(", "),
        Vec::from_iter(shown.map(|(a, b)| format!("{} {}", a.0, a.1 - b.1))).join(", "),
    );
}

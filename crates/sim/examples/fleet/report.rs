//! What a run prints. Waits are in milliseconds, as the median and the p99, and a failure is infinitely slow.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Epoch, Event,
    stages::{Stage, StageTimes},
};

use lockstep_sequencer::Status;

use crate::{clients::Ended, cores::Core, floor, load::Class, machine::NEVER, world::World};

pub fn print(world: &mut World) {
    world.tally.stage_times.sort_by_key(|it| it.1.total());
    world.tally.claim_times.sort_by_key(|it| it.1.total());
    let World { options, clients, tally, .. } = &*world;
    let waits = |filter: &dyn Fn(&Ended) -> bool| {
        quantiles(clients.ended.iter().filter(|it| filter(it)).map(|it| it.wait_us).collect())
    };
    let failed = clients.ended.iter().filter(|it| it.wait_us == NEVER).count();
    let done = (clients.ended.len() - failed) as f64 * f64::from(options.thin);
    let frames: u64 = tally.frames.values().map(|it| it[0]).sum();
    let busy_us = clients.leaders.iter().map(|&it| world.threads[world.nodes[it].thread].busy_us);
    println!(
        "trades {} | crossing {} | floor {} | failed {failed} | CPU {:.0} µs | frames/s {:.0} | busiest leader {:.2} | new leaders {}",
        waits(&|it| it.class != Class::Claim),
        waits(&|it| it.class == Class::Crossing),
        quantiles(floor::waits(&world.machines[world.sequencers()], options)),
        tally.cpu_us.values().flatten().sum::<f64>() / done,
        frames as f64 / options.seconds,
        busy_us.fold(0.0, f64::max) / options.seconds / 1e6,
        tally.leader_changes,
    );
    if options.drop > 0.0 {
        println!("claims {}", waits(&|it| it.class == Class::Claim));
        let (half, all) = (tally.claim_times.len() / 2, tally.claim_times.iter());
        println!("claims' quicker half: {}", stages(all.clone().take(half)));
        println!("claims' slowest tenth: {}", stages(all.rev().take(half / 5)));
    }
    if options.no_retries {
        let rate = |it: u64| it as f64 * f64::from(options.thin) / options.seconds;
        let [local, crossing, claims] = clients.committed.map(rate);
        let waits = waits(&|it| it.wait_us < NEVER);
        println!(
            "commits/s: {local:.0} local, {crossing:.0} crossing, {claims:.0} claims | {waits}"
        );
    }
    if options.fail.is_some() {
        let start = options.window().start;
        let second = |second| waits(&|it| ((it.due_at - start) / 1e6) as u32 == second);
        let seconds = Vec::from_iter((0..options.seconds.ceil() as u32).map(second));
        println!("by second: {}", seconds.join(" | "));
    }
    for (name, from, to) in [("median", 0.45, 0.55), ("slowest 1%", 0.99, 1.0)] {
        let place = |share: f64| (tally.stage_times.len() as f64 * share) as usize;
        println!("{name}: {}", stages(tally.stage_times[place(from)..place(to)].iter()));
    }
    print_epoch_waits(world);
    check_hashes(world);
    if !options.verbose {
        return;
    }
    for (role, [work, kernel]) in &tally.cpu_us {
        println!("{role}: {:.1} µs a request, and {:.1} in the kernel", work / done, kernel / done);
    }
    let kinds = tally.frames.iter().filter(|it| it.1[0] * 200 > frames).map(|(kind, it)| {
        let [thousands, megabytes] = [it[0] as f64 / 1e3, it[1] as f64 / 1e6];
        format!(
            "{kind} {:.1}k ({:.0} MB)",
            thousands / options.seconds,
            megabytes / options.seconds
        )
    });
    println!("frames/s: {}", Vec::from_iter(kinds).join(", "));
    let counters = world.counters();
    let grown = counters.iter().zip(tally.counters_before.iter()).filter(|(a, b)| a.1 > b.1);
    let events = grown.map(|(after, before)| format!("{} {}", after.0, after.1 - before.1));
    println!("events: {}", Vec::from_iter(events).join(", "));
    println!("clients: {:?}", clients.events);
    println!(
        "lanes, with each machine's share of time taken, and its sync. L leads, E leads the epochs:"
    );
    for (lane, &leader) in clients.leaders.iter().enumerate() {
        let members = Vec::from_iter((3 * lane..3 * lane + 3).map(|it| member(world, it, leader)));
        let taken = tally.stage_times.iter().filter(|it| it.0 / 3 == lane);
        let waits = waits(&|it| it.lane == lane);
        println!("{lane:3} {} | {waits} | {}", members.join(" "), stages(taken));
    }
}

/// One line of a failure's course. For each lane: its leader, how far that has assembled, and its oldest request's wait.
pub fn print_moment(world: &World) {
    let now = world.time().micros as f64;
    let lanes = world.clients.leaders.iter().enumerate().map(|(lane, &leader)| {
        let Status { epoch, lag_epochs, .. } = world.status(leader);
        let waited = now - world.clients.oldest_due_at(lane).unwrap_or(now);
        format!("{} {:02} {:3.0}", leader % 3, (epoch.0 - lag_epochs) % 100, waited / 1e3)
    });
    let leader = world.epoch_leader().map_or("nobody".into(), |it| world.nodes[it].id.to_string());
    println!("{:.0} ms, {leader:7} | {}", now / 1e3, Vec::from_iter(lanes).join(" | "));
}

/// Moving averages, as they were at the end.
fn print_epoch_waits(world: &World) {
    let waits = |it: usize| world.status(it).epoch_waits;
    let Some(leader) = world.epoch_leader().map(waits) else { return };
    let ms = |wait: Option<Duration>| wait.unwrap_or_default().as_secs_f64() * 1e3;
    let leaders = &world.clients.leaders;
    let assembly: f64 = leaders.iter().map(|&it| ms(waits(it).assembly.0)).sum();
    let epochs =
        world.counters().get(Event::EpochCut) - world.tally.counters_before.get(Event::EpochCut);
    println!(
        "tick {:?}, {:.0} epochs/s: deputy {:.1}, cut {:.1}, commit {:.1}, assembly {:.1}",
        world.status(leaders[0]).tick,
        epochs as f64 * 1e6 / (world.time().micros as f64 - world.options.window().start),
        ms(leader.deputy.0),
        ms(leader.cut.0),
        ms(leader.commit.0),
        assembly / leaders.len() as f64
    );
}

fn member(world: &World, index: usize, leader: usize) -> String {
    let node = &world.nodes[index];
    let status = world.status(index);
    let lane = if index == leader { 'L' } else { ' ' };
    let epochs = match (status.epoch_leader, status.epoch_voter) {
        (true, _) => 'E',
        (_, true) => 'e',
        _ => ' ',
    };
    let share = 100.0 * world.machines[index].tenants.share;
    format!("{share:3.0}% {:4.1}{lane}{epochs}", node.disk.synced_us / node.disk.syncs as f64 / 1e3)
}

fn quantiles(mut waits_us: Vec<f64>) -> String {
    waits_us.sort_by(f64::total_cmp);
    let at = |share: f64| match waits_us.get((waits_us.len() as f64 * share) as usize) {
        None => "-".into(),
        Some(&NEVER) => "never".into(),
        Some(wait) => format!("{:.1}", wait / 1e3),
    };
    [at(0.5), at(0.99)].join(" ")
}

/// The mean of each stage.
fn stages<'a>(samples: impl Iterator<Item = &'a (usize, StageTimes)>) -> String {
    let (mut sum, mut count) = (StageTimes::default(), 0);
    for (_, times) in samples {
        sum.add(times);
        count += 1;
    }
    let mean = |stage: Stage| {
        format!("{} {:.1}", stage.name(), sum[stage].as_secs_f64() * 1e3 / f64::from(count))
    };
    Vec::from_iter(Stage::all().filter(|&it| it != Stage::Intake).map(mean)).join(", ")
}

/// Panics if there has been an alarm, or if two replicas of a partition differ at an epoch for which both still have a hash.
fn check_hashes(world: &World) {
    assert_eq!(world.counters().get(Event::CopiesDiffered), 0, "replicas' outputs differ");
    for group in world.nodes[world.sequencers().end..].chunks(3) {
        let mut seen = BTreeMap::<Epoch, _>::new();
        let replicas = Vec::from_iter(group.iter().filter_map(|node| match &node.core {
            Core::Replica(replica, _) => Some(replica),
            Core::Sequencer(_) => None,
        }));
        for (epoch, _) in replicas.iter().filter_map(|it| it.newest_hash().ok()) {
            for hash in replicas.iter().filter_map(|it| it.hash_at(epoch).ok()) {
                let first = *seen.entry(epoch).or_insert(hash.state);
                assert!(first == hash.state, "the replicas of {} differ", group[0].id);
            }
        }
    }
}

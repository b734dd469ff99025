//! `lockstep-sim`: plays seeds, and says what they reached or how to replay the one that failed.

use std::{
    num::NonZero,
    ops::Range,
    process::ExitCode,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Instant,
};

use clap::Parser;
use lockstep_sim::{SECOND, Sweep, sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Lockstep's protocol code in simulated worlds of faults, each drawn from a seed.
#[derive(Parser)]
struct Options {
    /// One seed, or FIRST..END without END
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value = "1")]
    failures: NonZero<usize>,
    /// Print what happens: faults (info), also requests and epochs (debug), or every message (trace)
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "info")]
    trace: Option<String>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse = || match text.split_once("..") {
        Some((first, end)) => Some(first.parse().ok()?..end.parse().ok()?),
        None => text.parse().ok().and_then(|seed: u64| Some(seed..seed.checked_add(1)?)),
    };
    let seeds = parse().filter(|seeds| !seeds.is_empty());
    seeds.ok_or_else(|| "give one seed, such as 7, or a range, such as 0..1000".into())
}

fn main() -> ExitCode {
    let Options { seeds, threads, failures, trace } = Options::parse();
    let mut threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    match trace {
        Some(filter) => {
            lockstep_sim::trace(&filter);
            threads = 1;
        }
        // The report below says it all, in order.
        None => std::panic::set_hook(Box::new(|_| {})),
    }

    let (started, total) = (Instant::now(), seeds.end - seeds.start);
    let shown = AtomicUsize::new(0);
    let Sweep { passed, replayed, failures, tally, digest } =
        sweep(seeds, threads, failures.get(), |sweep| {
            let done = sweep.passed + sweep.failures.len() as u64;
            let has_failed = shown.swap(sweep.failures.len(), Relaxed) < sweep.failures.len();
            if has_failed || done.is_multiple_of(5000) {
                let failed: Vec<u64> = sweep.failures.iter().map(|failure| failure.seed).collect();
                eprintln!("{done} of {total} seeds played; failed: {failed:?}");
            }
        });

    println!("{tally}");
    println!("digest of all messages and answers: {digest:016x}");
    println!(
        "{passed} seeds passed ({replayed} played twice, alike) and {} failed: {} simulated seconds in {:.0?}",
        failures.len(),
        tally.simulated_us / SECOND,
        started.elapsed()
    );
    failures.iter().for_each(|failure| println!("\n{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

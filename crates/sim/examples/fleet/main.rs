//! Times checkout on a whole fleet, in virtual time: `target/release/examples/fleet --help`.
//!
//! The sequencers and replicas are the real cores. Their work is counted and priced, and the kernel, the network,
//! the disks, other tenants and the clients are modelled. So a run needs one core, a busy machine does not change
//! its result, and a seed replays exactly. It compares designs. It leaves out the API's limits, the stores'
//! reads, and the generators' own lateness, so a claim about real machines needs `tools/fleet`.
//!
//! All times are in microseconds.

mod clients;
mod cores;
mod course;
mod disk;
mod floor;
mod load;
mod machine;
mod noise;
mod options;
mod report;
mod world;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let options = options::Options::parse();
    let mut world = world::World::new(options);
    world.run();
    report::print(&mut world);
    // Dropping the cores would take seconds.
    std::process::exit(0);
}

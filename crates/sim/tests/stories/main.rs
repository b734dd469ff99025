//! The simulator's stories, as one program, so that they are linked once and share the cores.

mod backups;
mod callable;
mod catalog;
mod checkout;
mod contention;
mod convoys;
mod copied_folders;
mod costs;
mod deposits;
mod discovery;
mod draining;
mod drops;
mod failover;
mod faults;
mod follower_log;
mod full_disks;
mod half_cut;
mod hung_disk;
mod ids;
mod intake;
mod lanes;
mod lost_tails;
mod moves;
mod open_seeds;
mod outsize;
mod path;
mod reasons;
mod record_quota;
mod remedies;
mod replacing;
mod restarts;
mod retention;
mod revoked;
mod seeds;
mod skew;
mod spread;
mod stages;
mod stuck;
mod tenants;
mod time_and_config;
mod timers;
mod waits;
mod wide;
mod wide_reads;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

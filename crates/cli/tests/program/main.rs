//! The program as a user meets it: real processes, sockets and folders.

mod backups;
mod bad_targets;
mod budgets;
mod certificates;
mod config;
mod control;
#[cfg(target_os = "linux")]
mod copies;
mod damage;
mod delay;
mod disks;
#[cfg(target_arch = "x86_64")]
mod engines;
mod explaining;
mod exports;
mod feeds;
mod filling;
mod founding;
mod harness;
mod imports;
mod lanes;
mod layouts;
mod leftovers;
mod listening;
mod load;
mod migrating;
mod mistakes;
mod modes;
mod monitoring;
mod ports;
mod procedures;
mod recovering;
mod released;
mod replacing;
mod resizing;
mod restores;
mod revoked;
mod rivals;
mod rolling;
mod rows;
mod secrets;
mod secure_shop;
mod security;
mod slow;
mod stories;
mod uploads;

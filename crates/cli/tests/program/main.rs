//! The program as a user meets it: real processes, sockets and folders.

mod harness;
mod mistakes;
mod monitoring;
mod rolling;
mod secure_shop;
mod security;
mod stories;

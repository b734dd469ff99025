//! Keeps child processes from outliving this one.

use std::{io, os::unix::process::CommandExt, process::Command};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// Has the kernel kill the command's process when the thread that spawns it ends.
/// A child can ask for this itself, but would miss the death of its parent until it has.
#[expect(unsafe_code, reason = "there is no safe way to act between fork and exec")]
pub fn die_with_parent(command: &mut Command) {
    let parent = Some(getpid());
    let before_exec = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == parent { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: it only makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(before_exec) };
}

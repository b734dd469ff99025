//! Reads the machine's clocks for a sequencer, and keeps the boot time that its
//! [`SteadyClock`](lockstep_sequencer::SteadyClock) trusts in the file `clock`. A restart while the time
//! source is wrong would otherwise accept the wrong time.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use lockstep_platform::threads;
use lockstep_sequencer::Sequencer;
use lockstep_storage::{files::shown, sealed};
use rustix::time::{ClockId, clock_gettime};

use crate::rollback_guard::BOOT_ID;

const MAX_UNSTORED_MS: u64 = 1000;

pub struct WallClock {
    path: PathBuf,
    boot_id: String,
    stored_ms: Option<i64>,
}

impl WallClock {
    /// A file that is missing, damaged or from before a reboot counts for nothing.
    pub fn open(folder: &Path, core: &mut Sequencer) -> WallClock {
        let (path, boot_id) =
            (folder.join("clock"), fs::read_to_string(BOOT_ID).unwrap_or_default());
        let text = sealed::read(&path).ok().flatten().filter(|_| !boot_id.is_empty());
        let stored_ms = text.and_then(|text| text.strip_prefix(&boot_id)?.trim().parse().ok());
        core.steady_clock.boot_ms = stored_ms;
        WallClock { path, boot_id, stored_ms }
    }

    pub fn read(&mut self, core: &mut Sequencer) {
        // Unlike the monotonic clock, this goes on while the machine sleeps.
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        let wall = UNIX_EPOCH.elapsed().unwrap_or_default();
        core.set_wall_clock(wall.as_millis() as u64, uptime.as_millis() as u64);

        let boot_ms = core.steady_clock.boot_ms.expect("the clock has been read");
        if self.stored_ms.is_none_or(|stored| stored.abs_diff(boot_ms) > MAX_UNSTORED_MS) {
            self.stored_ms = Some(boot_ms);
            let (path, text) = (self.path.clone(), format!("{}{boot_ms}\n", self.boot_id));
            threads::spawn("clock", move || {
                if let Err(error) = sealed::write(&path, &text) {
                    tracing::warn!("cannot write {}: {error}", shown(&path).display());
                }
            });
        }
    }
}

//! Carries SIGINT and SIGTERM over a restart.
//!
//! A signal becomes a command for the core, which a node that restarts would drop. So the handler also sets a flag.
//! Once the node has read that flag for the last time, a signal ends the process at once.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};

#[derive(Default)]
pub struct StopSignals {
    has_come: Arc<AtomicBool>,
    exits_at_once: Arc<AtomicBool>,
}

impl StopSignals {
    pub fn watch() -> io::Result<StopSignals> {
        let signals = StopSignals::default();
        for signal in [SIGINT, SIGTERM] {
            flag::register(signal, signals.has_come.clone())?;
            flag::register_conditional_shutdown(signal, 0, signals.exits_at_once.clone())?;
        }
        Ok(signals)
    }

    pub fn has_come(&self) -> bool {
        self.has_come.load(SeqCst)
    }

    /// False if the node has been told to stop. Its core must have ended.
    pub fn allow_restart(&self) -> bool {
        self.exits_at_once.store(true, SeqCst);
        !self.has_come()
    }
}

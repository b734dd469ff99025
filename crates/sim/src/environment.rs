//! Two variables for studying a story, which has no command line of its own.

use std::env;

use tracing_subscriber::EnvFilter;

/// `SIM_REDRAW=N` keeps every scenario and draws all else again. A story that then fails passes only by its draw.
pub fn redraw() -> u64 {
    env::var("SIM_REDRAW").map_or(0, |it| it.parse().expect("SIM_REDRAW is a number"))
}

/// `SIM_TRACE=FILTER` does for a story what `--trace` does for a seed.
pub fn trace_if_asked() {
    if let Ok(filter) = env::var("SIM_TRACE") {
        trace(&filter);
    }
}

/// Prints what happens in every world from now on. Only the first call has an effect.
pub fn trace(filter: &str) {
    let lines = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
    _ = lines.with_env_filter(EnvFilter::new(filter)).try_init();
}

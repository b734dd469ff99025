//! Says so while the name under which peers dial this node does not resolve.
//!
//! A node with `--listen` starts without that name, but its peers accept it only once they have dialled it back. Its own
//! resolver may know less than theirs, so this is only advice, and a node that serves does not repeat it.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use lockstep_platform::{address, threads};

const MAX_LOOK_UP_INTERVAL_S: u64 = 30;

/// Keeps `advice` up to date until the name resolves, or the node has stopped.
pub fn watch(dialled: String, advice: &Arc<Mutex<Option<String>>>) {
    if dialled.parse::<std::net::SocketAddr>().is_ok() {
        return;
    }
    let advice = Arc::downgrade(advice);
    threads::spawn("look-up", move || {
        for attempt in 1.. {
            let failure = address::resolve(&dialled).err().map(|error| {
                format!(
                    "its own address {dialled} does not resolve here ({error}), and it cannot serve \
                     until its peers can dial that. On Kubernetes, give its Service \
                     `publishNotReadyAddresses: true`"
                )
            });
            let Some(advice) = advice.upgrade() else { return };
            advice.lock().unwrap().clone_from(&failure);
            let Some(failure) = failure else { return };
            if attempt == 1 {
                tracing::warn!("{failure}");
            }
            thread::sleep(Duration::from_secs(MAX_LOOK_UP_INTERVAL_S.min(attempt)));
        }
    });
}

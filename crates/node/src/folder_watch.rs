//! Starts a node again when another folder takes the place of its own, as when its volume is mounted late.
//!
//! The node's files stay in the folder that it has [locked](lockstep_storage::LockedDir), so the other folder is safe
//! however late this notices. To the node's peers, the change is a restart on another disk.

use std::{
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use lockstep_frontend::{Command, Commands};
use lockstep_platform::threads;
use lockstep_storage::Folder;

use crate::NodeOptions;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Stops the core once the folder has been replaced.
pub fn start(folder: Weak<Folder>, commands: Arc<Commands>) {
    threads::spawn("folder", move || {
        while let Some(is_replaced) = folder.upgrade().map(|it| it.is_replaced()) {
            if is_replaced {
                return commands.post(None, Command::Stop);
            }
            thread::sleep(LOOK_INTERVAL);
        }
    });
}

/// The options for the new folder. What an operator or the cluster has said of the former one does not hold for it.
pub fn after_replacement(options: &NodeOptions) -> NodeOptions {
    let NodeOptions { name, folder, protection, listen, .. } = options.clone();
    tracing::warn!(
        "{} or its `data` is no longer the folder that {name} started on, so {name} restarts",
        folder.display()
    );
    NodeOptions { listen, ..NodeOptions::new(name, folder, protection) }
}

/// Waits while the folder, or its `data`, is behind a link to nothing. Says whether it had to.
pub fn await_volume(options: &NodeOptions) -> bool {
    let Err(unmounted) = Folder::check_links(&options.folder) else { return false };
    tracing::warn!("{} waits: {unmounted}", options.name);
    while Folder::check_links(&options.folder).is_err() {
        thread::sleep(LOOK_INTERVAL);
    }
    true
}

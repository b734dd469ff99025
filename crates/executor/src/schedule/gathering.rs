//! Bounds the tasks that are *gathering*: that have some of their cold rows, and wait for the rest.
//!
//! A task needs all its rows at once, so those that have come must stay in the cache. Under a backlog, thousands of tasks
//! could each hold most of a megabyte. So a task takes a place in a window before it asks for loads, and leaves once an
//! attempt lacks no row. The others wait their turn, oldest first. Each of the [queues of loads](super::loads) has a window.
//!
//! Invariant: a task in a window holds all its locks, and waits only for the disk or its turn. Its tags are never evicted. So a
//! window always moves, even if an overfull cache drops the rows of all other tasks.

use std::collections::BTreeMap;

use lockstep_model::{
    HashMap, Time, limits,
    message::{Payer, fingerprint},
};

use super::{Task, TaskId};

#[derive(Default)]
pub struct Gathering {
    /// By payer, and by whether the tasks scan. None is empty.
    windows: BTreeMap<(Payer, bool), Window>,
    /// The bytes that each task has in its window.
    places: BTreeMap<TaskId, usize>,
    /// How often those tasks name the tags with each fingerprint.
    tags: HashMap<u64, usize>,
}

#[derive(Default)]
struct Window {
    bytes: usize,
    /// By their order, with the bytes that each will take.
    waiting: BTreeMap<u64, (TaskId, usize)>,
    /// Since when some have always had to wait.
    waiting_since: Time,
}

fn window_of(task: &Task) -> (Payer, bool) {
    (task.payer(), scans(task))
}

fn scans(task: &Task) -> bool {
    task.own_accesses().any(|access| access.prefix)
}

/// A call may have a large allowance only for its fuel, and too few keys to fill it.
fn max_held_bytes(task: &Task) -> usize {
    let allowed = task.allowance().bytes();
    if scans(task) {
        return allowed;
    }
    // One more for its receipt. So it is never zero, which would make its window look empty.
    let rows = task.own_accesses().count() + 1;
    allowed.min(rows * (limits::KEY_BYTES + limits::VALUE_BYTES))
}

impl Gathering {
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    pub fn needs(&self, tag: &[u8]) -> bool {
        self.tags.contains_key(&fingerprint(tag))
    }

    /// The payers whose tasks wait for a place, and since when.
    pub fn waiting(&self) -> impl Iterator<Item = (Payer, Time)> {
        let full = self.windows.iter().filter(|(_, window)| !window.waiting.is_empty());
        full.map(|(&(payer, _), window)| (payer, window.waiting_since))
    }

    /// Says whether the task has a place now. If not, [`Gathering::leave`] wakes it once it has. A window takes
    /// `max_bytes`, and the task's tags may bring `first_load_bytes` beyond its allowance.
    pub fn take_place(
        &mut self,
        (id, order, task): (TaskId, u64, &Task),
        first_load_bytes: usize,
        max_bytes: usize,
        now: Time,
    ) -> bool {
        if self.places.contains_key(&id) {
            return true;
        }
        let bytes = max_held_bytes(task) + first_load_bytes;
        let window = self.windows.entry(window_of(task)).or_default();
        if window.bytes < max_bytes.max(1) {
            self.enter(id, task, bytes);
            return true;
        }
        if window.waiting.is_empty() {
            window.waiting_since = now;
        }
        window.waiting.insert(order, (id, bytes));
        false
    }

    /// To be called after any attempt that has lacked no row.
    pub fn leave<'a>(
        &mut self,
        id: TaskId,
        max_bytes: usize,
        task_of: impl Fn(TaskId) -> &'a Task,
        mut wake: impl FnMut(TaskId),
    ) {
        let Some(mut bytes) = self.places.remove(&id) else { return };
        for tag in task_of(id).own_tags().map(fingerprint) {
            let count = self.tags.remove(&tag).expect("it was counted");
            self.tags.extend((count > 1).then_some((tag, count - 1)));
        }
        let name = window_of(task_of(id));
        loop {
            let window = self.windows.get_mut(&name).expect("the task had a place in it");
            window.bytes -= std::mem::take(&mut bytes);
            if window.bytes >= max_bytes.max(1) {
                return;
            }
            let Some((_, (next, bytes))) = window.waiting.pop_first() else {
                if window.bytes == 0 {
                    self.windows.remove(&name);
                }
                return;
            };
            self.enter(next, task_of(next), bytes);
            wake(next);
        }
    }

    fn enter(&mut self, id: TaskId, task: &Task, bytes: usize) {
        self.windows.entry(window_of(task)).or_default().bytes += bytes;
        self.places.insert(id, bytes);
        task.own_tags().for_each(|tag| *self.tags.entry(fingerprint(tag)).or_default() += 1);
    }
}

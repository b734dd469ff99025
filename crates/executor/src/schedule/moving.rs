//! When the tasks of a [move](crate::moves) run, and which other tasks wait for them.
//!
//! Slots have no locks, so that other tasks pay nothing while no slot moves. A move's task finds the earlier tasks on
//! its slots by looking through the queue, and waits for the last of them. That holds up nobody. Only a task
//! that [must come first](crate::moves::Action::locks_slots) gets a lock, which every later task on those slots shares.
//!
//! Invariant: a move's task waits only for earlier epochs, for the checkpoints that free their row sets, for its own
//! disk, or for a page of its own epoch. A page waits for no page of the same epoch. So there is no deadlock.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    Counters, Epoch, Event, PartitionId, Settings, Slot, SlotSet, StateHash, limits,
    message::Watermark, moves::MoveId, slice::Slice,
};

use super::{
    Need, Scheduler, Sent, Task, TaskId, Turn,
    locks::{Claims, Kind, Mode},
    task::Duty,
};
use crate::moves::{Found, MoveTask, Moving, Pending, Progress, Reading, Site};

/// What no checkpoint holds.
pub struct MoveTasks {
    me: PartitionId,
    pub settings: Settings,
    /// The slots that tasks have locked, by those tasks' order.
    locked: BTreeMap<u64, (TaskId, SlotSet)>,
    /// The unfinished tasks of moves, by their slots. A replica that lags may have thousands.
    queued: Vec<(SlotSet, BTreeSet<(Epoch, TaskId)>)>,
    /// By each of those: the tasks of moves that wait for it.
    followers: BTreeMap<TaskId, Vec<TaskId>>,
    waiting: Vec<(TaskId, Wait)>,
    progress: BTreeMap<TaskId, Progress>,
    /// For the replica to start.
    pub readings: Vec<(TaskId, Reading)>,
    /// The complete epochs of the stored checkpoint, and of the one that was taken last.
    pub stored: Epoch,
    pub taken: Epoch,
    /// Whether the store should be scrubbed.
    pub is_suspect: bool,
    /// The moves whose slots stay locked, since they lack the hash of their handover. Each has that epoch.
    pub unproven: BTreeMap<MoveId, Epoch>,
}

enum Wait {
    /// For the task with this id and order.
    Task(TaskId, u64),
    Checkpoint(Epoch),
    /// For a page of this epoch.
    SentLogRoom(Epoch),
    Turn,
}

impl MoveTasks {
    pub fn new(me: PartitionId, stored: Epoch, settings: &Settings) -> MoveTasks {
        let (queued, followers) = Default::default();
        let (locked, waiting, progress, readings, is_suspect, unproven) = Default::default();
        let (settings, taken) = (settings.clone(), stored);
        MoveTasks {
            me,
            settings,
            locked,
            queued,
            followers,
            waiting,
            progress,
            readings,
            stored,
            taken,
            is_suspect,
            unproven,
        }
    }

    fn add(&mut self, slots: &SlotSet, task: (Epoch, TaskId)) {
        match self.queued.iter_mut().find(|it| it.0 == *slots) {
            Some((_, tasks)) => _ = tasks.insert(task),
            None => self.queued.push((slots.clone(), [task].into())),
        }
    }

    fn finish(&mut self, task @ (_, id): (Epoch, TaskId)) {
        self.queued.retain_mut(|(_, tasks)| !(tasks.remove(&task) && tasks.is_empty()));
        let followers = self.followers.remove(&id).unwrap_or_default();
        self.waiting.extend(followers.into_iter().map(|it| (it, Wait::Turn)));
        self.progress.remove(&id);
        self.locked.retain(|_, (holder, _)| *holder != id);
    }

    /// The last task of a move that is before `epoch`, and on any of these slots.
    fn last_before(&self, epoch: Epoch, slots: &SlotSet) -> Option<TaskId> {
        let overlapping = self.queued.iter().filter(|it| it.0.overlaps(slots));
        let lasts =
            overlapping.filter_map(|(_, tasks)| tasks.range(..(epoch, TaskId(0))).next_back());
        lasts.max().map(|&(_, id)| id)
    }

    /// The rows that tasks will apply next. No lock keeps them in the cache, and one row may take several loads.
    pub fn next_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.progress.values().filter_map(Progress::next_key)
    }

    pub fn locks_none(&self) -> bool {
        self.locked.is_empty()
    }

    /// Whether a task on any of these slots must queue.
    #[inline]
    pub fn locks_any<I: Iterator<Item = Slot>>(&self, slots: impl Fn() -> I) -> bool {
        !self.locked.is_empty()
            && self.locked.values().any(|(_, locked)| slots().any(|slot| locked.contains(slot)))
    }
}

impl Task {
    /// Those of its own keys and of its own record.
    #[inline]
    pub fn own_slots(&self) -> impl Iterator<Item = Slot> {
        self.own_tags().map(Slot::of_tag).chain(self.own_request().map(|request| request.slot))
    }

    #[inline]
    pub fn of_move(&self) -> Option<&MoveTask> {
        if let Duty::Move(task) = &self.duty { Some(task) } else { None }
    }
}

impl Scheduler {
    pub fn moving(&self) -> &Moving {
        &self.performer.moving
    }

    /// Gives a slice's tasks for moves. To be called before anything else of the slice is taken in.
    #[inline]
    pub(super) fn move_tasks_of(&mut self, slice: &Slice) -> Vec<MoveTask> {
        let (moving, config) = (&mut self.performer.moving, &self.performer.config);
        let moves_horizon = slice.receipts_since > self.frontier.receipts_since;
        let mut tasks = if moves_horizon { moving.fences(config) } else { Vec::new() };
        if slice.config.is_some() || !slice.move_steps.is_empty() {
            tasks.extend(moving.admit(slice, config, self.move_tasks.me));
        }
        if let Some(next) = &slice.config {
            moving.watch(&mut self.performer.state);
            // A partition that is removed gets no further watermark, and needs nothing any more.
            let mut watermarks = vec![Watermark::default(); next.topology().partitions.into()];
            let last = Watermark { through: slice.epoch, open: Vec::new() };
            watermarks.resize(config.topology().partitions.into(), last);
            self.performer.exchange.sent_log.trim(&watermarks, &self.tuning);
        }
        tasks
    }

    pub(super) fn queue_move_tasks(
        &mut self,
        slice: &Slice,
        tasks: Vec<MoveTask>,
        turn: &mut Turn,
    ) {
        let Slice { epoch, time, receipts_since, salt, wall_ms, clocks_disagree, .. } = *slice;
        for duty in tasks.into_iter().map(Duty::Move) {
            let task = Box::new(Task {
                epoch,
                time,
                receipts_since,
                salt,
                wall_ms,
                clocks_disagree,
                duty,
            });
            self.enqueue(task, Sent::Nothing, turn.now, turn.replaying, turn.counters);
        }
    }

    /// Takes note of the next task to be queued, and adds the locks on slots to its claims.
    #[inline]
    pub(super) fn claim_slots(
        &mut self,
        id: TaskId,
        task: &Task,
        claims: &mut Claims,
        counters: &mut Counters,
    ) {
        task.of_move().inspect(|it| self.move_tasks.add(&it.of.slots, (task.epoch, id)));
        let mut claim =
            |order: u64, mode| self.locks.claim((Kind::Slots, &order.to_le_bytes()), mode, claims);
        match task.of_move() {
            Some(MoveTask { of, action })
                if action.locks_slots() && of.purger() != Some(self.move_tasks.me) =>
            {
                claim(self.backlog.last_order, Mode::Exclusive);
                self.move_tasks.locked.insert(self.backlog.last_order, (id, of.slots.clone()));
            }
            Some(_) => {}
            None => {
                for (&order, (_, locked)) in &self.move_tasks.locked {
                    if task.own_slots().any(|slot| locked.contains(slot)) {
                        counters.count(Event::AwaitedSlots);
                        claim(order, Mode::Shared);
                    }
                }
            }
        }
    }

    pub(super) fn attempt_move(&mut self, id: TaskId, turn: &mut Turn) -> Result<StateHash, Need> {
        if !self.move_tasks.progress.contains_key(&id) && self.wait_for_earlier(id) {
            return Err(Need::Move);
        }
        let Scheduler { performer, move_tasks, tasks, tuning, .. } = self;
        let task = &tasks[id.0].task;
        let (epoch, move_task) = (task.epoch, task.of_move().expect("it is of a move"));
        let (of, page) = (&move_task.of, move_task.of.id.page(epoch));
        let site = &mut Site {
            me: move_tasks.me,
            epoch,
            as_of: task.as_of(),
            stored: move_tasks.stored,
            state: &mut performer.state,
            exchange: &mut performer.exchange,
            outgoing: &mut performer.outgoing,
            settings: &move_tasks.settings,
            tuning,
            counters: turn.counters,
            progress: move_tasks.progress.entry(id).or_default(),
        };
        match performer.moving.work(move_task, site) {
            Ok(()) => {
                move_tasks.is_suspect |= site.progress.is_suspect;
                move_tasks.finish((epoch, id));
                move_tasks.unproven.remove(&of.id);
                return Ok(StateHash::default());
            }
            Err(Pending::Load(loads)) => return Err(Need::Load(loads)),
            Err(Pending::Page) => return Err(Need::RowSet(page)),
            Err(Pending::BetterPage) => {
                if move_tasks.unproven.insert(of.id, epoch).is_none() {
                    tracing::error!("the slots of move {} lack their source's hash", of.id);
                }
                performer.exchange.inbox.end_booking(id);
                let inbox = &mut performer.exchange.inbox;
                inbox.expect(page, of.source, inbox.first_pull(turn.now, false));
                return Err(Need::RowSet(page));
            }
            Err(Pending::Read(reading)) => move_tasks.readings.push((id, reading)),
            Err(Pending::Checkpoint(epoch)) => {
                move_tasks.waiting.push((id, Wait::Checkpoint(epoch)))
            }
            Err(Pending::SentLogRoom) => {
                turn.counters.count(Event::AwaitedSentLog);
                move_tasks.waiting.push((id, Wait::SentLogRoom(epoch)))
            }
            Err(Pending::Turn) => move_tasks.waiting.push((id, Wait::Turn)),
        }
        Err(Need::Move)
    }

    /// Has a move's task wait for one that it must follow, and says whether there is any.
    fn wait_for_earlier(&mut self, id: TaskId) -> bool {
        let task = &self.tasks[id.0].task;
        let MoveTask { of, action } = task.of_move().expect("it is of a move");
        if let Some(last) = self.move_tasks.last_before(task.epoch, &of.slots) {
            self.move_tasks.followers.entry(last).or_default().push(id);
            return true;
        }
        let Some(as_of) = action.as_of(task.epoch) else {
            return false;
        };
        let earlier = self.tasks.iter().filter(|(_, queued)| {
            queued.task.epoch < as_of && queued.task.own_slots().any(|slot| of.slots.contains(slot))
        });
        let last = earlier.max_by_key(|(_, queued)| queued.order);
        let wait = last.map(|(last, queued)| (id, Wait::Task(TaskId(last), queued.order)));
        wait.map(|wait| self.move_tasks.waiting.push(wait)).is_some()
    }

    #[inline]
    pub(super) fn wake_move_tasks(&mut self) {
        self.performer.moving.forget_placements(self.hash_history.complete());
        let MoveTasks { waiting, stored, .. } = &mut self.move_tasks;
        let woken = waiting.extract_if(.., |(_, wait)| match *wait {
            Wait::Task(id, order) => self.tasks.get(id.0).is_none_or(|it| it.order != order),
            Wait::Checkpoint(epoch) => *stored >= epoch,
            Wait::SentLogRoom(epoch) => self.performer.exchange.has_room_for_page(epoch),
            Wait::Turn => true,
        });
        self.ready.extend(woken.map(|(id, _)| id));
    }

    /// Whether later slices must wait until pages have taken the notes. A source that trails its siblings holds no request
    /// back, and would note all of its backlog while a page waits for the disk. Nothing waits here for another partition.
    #[inline]
    pub fn awaits_own_pages(&self) -> bool {
        let owing = self.moving().parts.values().filter(|it| it.owes_page());
        let needs_others =
            |(_, wait): &(_, Wait)| matches!(wait, Wait::Task(..) | Wait::SentLogRoom(_));
        owing.map(|it| it.unsent_bytes()).sum::<usize>()
            > self.memory.checkpoint_bytes + 2 * limits::TXN_BYTES
            && (self.is_loading() || !self.move_tasks.waiting.iter().any(needs_others))
    }

    pub fn slots_read(&mut self, id: TaskId, found: Found) {
        self.move_tasks.progress.get_mut(&id).expect("it has been attempted").found = Some(found);
        self.ready.push_back(id);
    }

    /// The slots that stuck tasks have locked.
    pub fn stuck_slots(&self) -> SlotSet {
        let stuck = self.move_tasks.locked.values().filter(|(id, _)| self.tasks[id.0].stuck);
        stuck.flat_map(|(_, slots)| slots.iter()).collect()
    }
}

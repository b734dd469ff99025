//! Watches players while they trade, times their changes, and checks at the end that each view is what the ledger says.
//!
//! An update's lag counts from the first answer that showed its epoch to be committed, which is the earliest that a caller
//! can know of it.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    ops::Range,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use lockstep_client::{Options, Watches, api::WatchUpdate};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Runtime, sync::oneshot, task::JoinHandle, time::timeout};

use crate::{
    Run,
    check::Problems,
    ledger::{SetSum, lock},
    market::{Player, coins_key, decimal, item_key, join, parse},
    report::{Ms, progress},
    tally::Waits,
};

/// Minutes of them.
const MAX_KNOWN_EPOCHS: usize = 1 << 16;
const SETTLED_AFTER: Duration = Duration::from_millis(100);

/// When each epoch was first known to be committed.
#[derive(Default)]
pub struct Commits(Mutex<BTreeMap<u64, Instant>>);

impl Commits {
    pub fn note(&self, epoch: u64, at: Instant) {
        let mut known = lock(&self.0);
        known.entry(epoch).and_modify(|it| *it = at.min(*it)).or_insert(at);
        if known.len() > MAX_KNOWN_EPOCHS {
            known.pop_first();
        }
    }

    fn time_of(&self, epoch: u64) -> Option<Instant> {
        lock(&self.0).range(epoch..).next().map(|it| *it.1)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct WatchTally {
    watches: u64,
    /// Those after each watch's first.
    copies: u64,
    opening_s: f64,
    lags: Waits<3>,
}

impl WatchTally {
    pub fn merge(&mut self, other: WatchTally) {
        (self.watches, self.copies) = (self.watches + other.watches, self.copies + other.copies);
        self.opening_s = self.opening_s.max(other.opening_s);
        self.lags.merge(&other.lags);
    }

    pub fn report(&self) -> Option<WatchReport> {
        let [lag_p50_ms, lag_p99_ms, lag_max_ms] =
            [500, 990, 1000].map(|it| self.lags.permille_ms(it));
        let WatchTally { watches, copies: fresh_copies, opening_s, .. } = *self;
        let changes = self.lags.sent();
        (watches > 0).then_some(WatchReport {
            watches,
            opening_s,
            changes,
            fresh_copies,
            lag_p50_ms,
            lag_p99_ms,
            lag_max_ms,
        })
    }
}

#[derive(Serialize)]
pub struct WatchReport {
    watches: u64,
    opening_s: f64,
    changes: u64,
    fresh_copies: u64,
    lag_p50_ms: f64,
    lag_p99_ms: f64,
    lag_max_ms: f64,
}

impl fmt::Display for WatchReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let WatchReport { watches, changes, fresh_copies, .. } = self;
        let [p50, p99, max] = [self.lag_p50_ms, self.lag_p99_ms, self.lag_max_ms].map(Ms);
        writeln!(
            f,
            "watches    {watches} got {changes} changes and {fresh_copies} fresh copies; \
             lag {p50} ms at p50, {p99} at p99, {max} at most"
        )
    }
}

#[derive(Default)]
struct View {
    /// `None` until the first copy.
    epoch: Option<u64>,
    coins: Option<i64>,
    items: Vec<SetSum>,
}

/// The watch with id `i` is of the ledger's `i`th player.
struct Watcher {
    run: Arc<Run>,
    watches: Watches,
    views: Vec<View>,
    uncopied: usize,
    /// The epochs and arrivals of the changes whose commits are not known yet.
    untimed: VecDeque<(u64, Instant)>,
    tally: WatchTally,
    problems: Problems,
}

/// The watches, which have a thread and a client of their own.
pub struct Watchers {
    _runtime: Background,
    /// The second is dropped once every request's fate is known.
    window: Option<oneshot::Sender<Range<Instant>>>,
    trading: oneshot::Sender<()>,
    task: JoinHandle<(WatchTally, Problems)>,
}

struct Background(Option<Runtime>);

impl Drop for Background {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Watchers {
    /// Returns once each has its rows.
    pub async fn open(run: &Arc<Run>) -> Result<Option<Watchers>> {
        let count = run.args.my_share().players(run.args.watchers).count();
        if count == 0 {
            return Ok(None);
        }
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("bench-watch").enable_all().build()?;
        let (handle, _runtime) = (runtime.handle().clone(), Background(Some(runtime)));
        let mut watcher = handle.spawn(Watcher::open(run.clone(), count)).await??;
        let ((window, measured), (trading, traded)) = (oneshot::channel(), oneshot::channel());
        let task = handle.spawn(async move {
            if let Ok(measured) = measured.await {
                watcher.follow(measured, traded).await;
            }
            (watcher.tally, watcher.problems)
        });
        Ok(Some(Watchers { _runtime, window: Some(window), trading, task }))
    }

    pub fn measure(&mut self, window: Range<Instant>) {
        self.window.take().map(|it| it.send(window));
    }

    pub async fn check(self) -> Result<(WatchTally, Problems)> {
        drop(self.trading);
        Ok(self.task.await?)
    }
}

impl Watcher {
    async fn open(run: Arc<Run>, count: usize) -> Result<Watcher> {
        let (began, watches) = (Instant::now(), run.client.fork(Options::default()).watches());
        for id in 0..count {
            watches.add(id as u64, join(&[b"{", &decimal(run.ledger.nth_player(id)), b"}/"]));
        }
        let views = std::iter::repeat_with(View::default).take(count).collect();
        let (untimed, tally, problems) = Default::default();
        let mut watcher =
            Watcher { run, watches, views, uncopied: count, untimed, tally, problems };
        let bar = progress("watching", count);
        while watcher.uncopied > 0 {
            let updates = timeout(watcher.run.args.max_wait(), watcher.watches.next()).await;
            for update in updates.context("the watches get no rows")? {
                if let Some(why) = &update.ended {
                    anyhow::bail!("a watch was refused: {}", why.message);
                }
                watcher.apply(&update);
            }
            bar.set_position((count - watcher.uncopied) as u64);
        }
        (watcher.tally.watches, watcher.tally.opening_s) =
            (count as u64, began.elapsed().as_secs_f64());
        Ok(watcher)
    }

    async fn follow(&mut self, measured: Range<Instant>, mut traded: oneshot::Receiver<()>) {
        loop {
            tokio::select! {
                updates = self.watches.next() => self.take(updates, &measured),
                _ = &mut traded => break,
            }
        }
        let give_up = Instant::now() + self.run.args.max_wait();
        let mut wrong = Vec::from_iter(0..self.views.len());
        while !wrong.is_empty() && Instant::now() < give_up {
            while let Ok(updates) = timeout(SETTLED_AFTER, self.watches.next()).await
                && Instant::now() < give_up
            {
                self.take(updates, &measured);
            }
            wrong = (0..self.views.len()).filter(|&id| !self.is_right(id)).collect();
        }
        for id in wrong {
            let player = self.run.ledger.nth_player(id);
            self.problems.add(format!("the watch of player {player} is not as acknowledged"));
        }
        self.take(Vec::new(), &measured);
    }

    /// A change counts if it was committed within the measured window, however late it comes.
    fn take(&mut self, updates: Vec<WatchUpdate>, measured: &Range<Instant>) {
        let now = Instant::now();
        for update in updates {
            if self.apply(&update) {
                self.untimed.push_back((update.epoch, now));
            }
        }
        while let Some(&(epoch, arrived)) = self.untimed.front()
            && let Some(committed) = self.run.commits.time_of(epoch)
        {
            self.untimed.pop_front();
            if measured.contains(&committed) {
                self.tally.lags.record_wait(arrived - committed);
            }
        }
    }

    /// Returns whether the update has changes.
    fn apply(&mut self, update: &WatchUpdate) -> bool {
        let id = update.ids[0] as usize;
        let (view, player): (_, Player) = (&mut self.views[id], self.run.ledger.nth_player(id));
        if let Some(why) = &update.ended {
            self.problems.add(format!("the watch of player {player} ended: {}", why.message));
        }
        if update.stale || update.ended.is_some() {
            return false;
        }
        let is_in_order = match view.epoch.replace(update.epoch) {
            None => update.fresh,
            Some(last) if update.fresh => update.epoch >= last,
            Some(last) => update.epoch > last,
        };
        if !is_in_order {
            self.problems.add(format!("player {player} got epoch {} out of order", update.epoch));
        }
        if update.fresh {
            self.tally.copies += u64::from(view.coins.is_some());
            self.uncopied -= usize::from(view.coins.is_none() && self.uncopied > 0);
            (view.coins, view.items) = (Some(0), Vec::new());
        }
        let (coins, items) = (coins_key(&decimal(player)), item_key(&decimal(player), b""));
        let written = update.rows.iter().map(|row| (&row.key, Some(&row.value)));
        for (key, value) in written.chain(update.deleted.iter().map(|key| (key, None))) {
            if key[..] == coins[..] {
                view.coins = Some(value.and_then(|it| parse(it)).unwrap_or(0));
            } else if let Some(item) = key.strip_prefix(&items[..]).map(SetSum::of) {
                if !update.fresh {
                    view.items.retain(|&it| it != item);
                }
                view.items.extend(value.map(|_| item));
            }
        }
        !update.fresh
    }

    fn is_right(&self, id: usize) -> bool {
        let (ledger, view, mut items) = (&self.run.ledger, &self.views[id], SetSum::default());
        view.items.iter().for_each(|&it| items.add(it));
        let account = ledger.account(ledger.nth_player(id));
        (view.coins, items) == (Some(account.coins), account.items)
    }
}

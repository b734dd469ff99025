//! Sends a file's [steps](batches), each at most once however often the import is killed, repeated or run side by side.
//!
//! A stream's updates go one after another. Each checks and raises its stream's [counter](super::progress) in the
//! transaction that writes its rows. So a step that is sent again changes nothing, and later writes to its rows stand.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use lockstep_client::{Answer, Client, Options, Range, Read, Request, Update};
use lockstep_model::{
    AbortCode, Blob, Tenant,
    timer::{self, Entry},
};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{
    Checked,
    batches::{self, Batch, HELD_UNTIL_MS, Phase, Step},
    progress::Plan,
    waiting::{self, Barring},
    window::Window,
};

/// For how long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(120);
/// A large row cannot be sent in parts, so an update is given the time that it takes at this speed.
const MIN_BYTES_PER_S: usize = 16 << 10;
const ENTRIES_PER_PAGE: u32 = 200;
/// About what it takes to read a page of entries, and to delete them.
const PAGE_BYTES: usize = 64 << 10;
/// Each is a transaction.
const RECEIPTS_IN_FLIGHT: usize = 4096;
const PAUSE: Duration = Duration::from_millis(50);

/// One loading of a file, by as many processes as it takes.
pub struct Run {
    client: Client,
    file: Arc<Checked>,
    plan: Plan,
    window: Window,
    keeps_calls: bool,
    /// Whether an earlier process began it.
    pub is_resumed: bool,
    /// The rows that are in the cluster, and those of them that another process loaded.
    pub rows_done: AtomicU64,
    pub rows_skipped: AtomicU64,
    /// The receipts that have been sent, and those of them whose ids other requests have taken here.
    pub receipts_done: AtomicU64,
    pub receipts_taken: AtomicU64,
}

struct Stream {
    counter_key: String,
    /// How many of its steps this process has passed, and how many are known to be loaded.
    passed: u64,
    loaded: u64,
}

impl Run {
    /// Finds the file's run, or begins its first. With `restart`, it begins another.
    /// Unless it `keeps_calls`, it begins none while [calls wait](waiting).
    pub async fn open(
        client: Client,
        file: Arc<Checked>,
        mut restart: bool,
        keeps_calls: bool,
    ) -> Result<Run> {
        let key = Plan::key(file.digest);
        let (plan, is_resumed) = loop {
            let [stored] = read(&client, [&key]).await?;
            let (run, update) = match stored.map(|it| Plan::parse(file.digest, &it)).transpose()? {
                Some(plan) if !restart => break (plan, true),
                Some(old) => {
                    let (update, counters) =
                        (Update::new().equals(&key, old.value()), old.counter_keys());
                    (
                        old.run + 1,
                        counters.iter().filter(|_| !old.is_finished).fold(update, Update::delete),
                    )
                }
                None => {
                    ensure!(
                        restart || !was_begun_without_plan(&client, &file).await?,
                        "Lockstep 0.2.0 has imported some or all of these rows. To load them all \
                         again, over whatever has been written since, add --restart"
                    );
                    (0, Update::new().absent(&key))
                }
            };
            if !keeps_calls {
                waiting::check(&client, &file, Barring::Lasting).await?;
            }
            let plan = Plan::new(file.digest, run, client.topology().partitions);
            if commits(&client, update.put(&key, plan.value())).await? {
                break (plan, false);
            }
            // An earlier copy of that update, or another process, may have begun the run.
            let [stored] = read(&client, [&key]).await?;
            restart &= stored
                .map(|it| Plan::parse(file.digest, &it))
                .transpose()?
                .is_none_or(|it| it.run < run);
        };
        let [rows_done, rows_skipped] =
            [if plan.is_finished { file.rows } else { 0 }; 2].map(AtomicU64::new);
        let (window, (receipts_done, receipts_taken)) = (Window::new(), Default::default());
        Ok(Run {
            client,
            file,
            plan,
            window,
            keeps_calls,
            is_resumed,
            rows_done,
            rows_skipped,
            receipts_done,
            receipts_taken,
        })
    }

    /// Whether an earlier process has loaded everything.
    pub fn was_finished(&self) -> bool {
        self.plan.is_finished
    }

    /// Returns once every row is committed. Of two rows with one key, the later stands.
    pub async fn load(&self) -> Result<()> {
        if self.plan.is_finished {
            return Ok(());
        }
        if self.file.receipts > 0 {
            self.load_receipts().await?;
        }
        let stream = |counter_key| Stream { counter_key, passed: 0, loaded: 0 };
        let mut streams = Vec::from_iter(self.plan.counter_keys().into_iter().map(stream));
        for phase in [Phase::Cancel, Phase::Rows, Phase::Hold, Phase::Release] {
            if phase == Phase::Rows && !self.keeps_calls && !self.has_gone_on(&streams).await? {
                let checked = waiting::check(&self.client, &self.file, Barring::All).await;
                // Another process may have released the file's timers meanwhile.
                if checked.is_err() && !self.has_gone_on(&streams).await? {
                    return checked;
                }
            }
            if phase == Phase::Rows || self.file.has_timers {
                self.load_phase(phase, &mut streams).await?;
            }
        }
        if self.file.has_timers {
            let prefixes = (0..timer::QUEUES).flat_map(|it| {
                [timer::entries_prefix(it, Tenant::TIMERS), timer::tokens_entries_prefix(it)]
            });
            try_join_all(prefixes.map(|it| self.drop_held_entries(it))).await?;
        }
        let finished = self.plan.finished().value();
        let used = streams.iter().filter(|it| it.passed > 0).map(|it| &it.counter_key);
        let update = used.fold(Update::new(), Update::delete).put(self.plan_key(), finished);
        if !commits(&self.client, update.equals(self.plan_key(), self.plan.value())).await? {
            self.loaded(&streams[0]).await?;
        }
        Ok(())
    }

    /// Whether another process has loaded steps that this one has yet to come to.
    async fn has_gone_on(&self, streams: &[Stream]) -> Result<bool> {
        let is_ahead = async |it: &Stream| anyhow::Ok(self.loaded(it).await? > it.passed);
        Ok(try_join_all(streams.iter().map(is_ahead)).await?.contains(&true))
    }

    /// A receipt never replaces another, so these need no counter: an import that is resumed sends them all again.
    async fn load_receipts(&self) -> Result<()> {
        let ((sender, mut receiver), file) = (mpsc::channel(RECEIPTS_IN_FLIGHT), self.file.clone());
        let reader = spawn_blocking(move || {
            file.reread(&mut |key, value| match key {
                [] => Ok(sender.blocking_send(Bytes::copy_from_slice(value))?),
                _ => Ok(()),
            })
        });
        let receipts = futures::stream::poll_fn(|context| receiver.poll_recv(context)).map(Ok);
        let send = async |receipt: Bytes| {
            let bytes = receipt.len();
            match self.send_paced(Request::import_receipt(receipt), bytes).await {
                Answer::Refused(why) if why.code == "id_reused" => {
                    self.receipts_taken.fetch_add(1, Relaxed);
                }
                Answer::Aborted(..) => {}
                answer => _ = answer.committed()?,
            }
            self.receipts_done.fetch_add(1, Relaxed);
            anyhow::Ok(())
        };
        receipts.try_for_each_concurrent(RECEIPTS_IN_FLIGHT, &send).await?;
        reader.await?
    }

    /// An older entry that came up while its timer was held has moved to that far date.
    async fn drop_held_entries(&self, prefix: Blob) -> Result<()> {
        let mut next = Some(Range::new(&*prefix, ENTRIES_PER_PAGE));
        while let Some(range) = next {
            next = self.window.send(PAGE_BYTES, drop_held_page(&self.client, range)).await?;
        }
        Ok(())
    }

    async fn load_phase(&self, phase: Phase, streams: &mut [Stream]) -> Result<()> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            streams.iter().map(|_| mpsc::channel(1)).unzip();
        let (file, plan) = (self.file.clone(), self.plan);
        let reader = spawn_blocking(move || batches::cut(&file, plan, phase, &senders));
        let sending = streams.iter_mut().zip(receivers).map(|(stream, it)| self.send(stream, it));
        FuturesUnordered::from_iter(sending).try_collect::<()>().await?;
        reader.await?
    }

    async fn send(&self, stream: &mut Stream, mut batches: mpsc::Receiver<Batch>) -> Result<()> {
        while let Some(batch) = batches.recv().await {
            let (mut rest, mut max_steps) = (&batch.steps[..], batch.steps.len());
            while !rest.is_empty() {
                let known = stream.loaded.saturating_sub(stream.passed).min(rest.len() as u64);
                let mut steps = &rest[..known as usize];
                if steps.is_empty() {
                    let allowed = &rest[..rest.len().min(max_steps)];
                    steps = batches::first_bytes(allowed, self.window.request_bytes());
                    let answer = self.send_next(stream, steps).await?;
                    // An update reads the values that it replaces, whose sizes only the cluster knows.
                    if is_abort(&answer, AbortCode::TooLarge) && steps.len() > 1 {
                        max_steps = steps.len() / 2;
                        continue;
                    } else if !has_committed(answer)? {
                        stream.loaded = self.loaded(stream).await?;
                        let has_advanced = stream.loaded > stream.passed;
                        let has_timer_changed = stream.loaded == stream.passed
                            && steps.iter().any(|it| it.released_key().is_some());
                        ensure!(
                            has_advanced || has_timer_changed,
                            "its progress has been erased: add --restart"
                        );
                        continue;
                    }
                }
                let rows = steps.iter().filter(|it| it.loads_row).count() as u64;
                self.rows_done.fetch_add(rows, Relaxed);
                self.rows_skipped.fetch_add(if known > 0 { rows } else { 0 }, Relaxed);
                stream.passed += steps.len() as u64;
                rest = &rest[steps.len()..];
            }
        }
        Ok(())
    }

    /// Sends these steps as one update, whose checks fail unless they are the stream's next.
    async fn send_next(&self, stream: &Stream, steps: &[Step]) -> Result<Answer> {
        let bytes: usize = steps.iter().map(Step::bytes).sum();
        let (released, mut timers) =
            (Vec::from_iter(steps.iter().filter_map(Step::released_key)), Vec::new());
        if !released.is_empty() {
            let read = released.into_iter().fold(Read::new(), Read::key);
            timers = self.send_paced(read.into(), bytes).await.committed()?.rows;
        }
        let found = BTreeMap::from_iter(timers.iter().map(|it| (&it.key[..], &it.value[..])));
        let update = steps.iter().fold(Update::new(), |update, step| {
            step.add_to(update, step.released_key().and_then(|key| found.get(key).copied()))
        });
        let counter = &stream.counter_key;
        let update = match stream.passed {
            // The counter is absent again once the run is over.
            0 => update.absent(counter).equals(self.plan_key(), self.plan.value()),
            passed => update.equals(counter, passed.to_string()),
        };
        let update = update.put(counter, (stream.passed + steps.len() as u64).to_string());
        Ok(self.send_paced(update.into(), bytes).await)
    }

    async fn send_paced(&self, request: Request, bytes: usize) -> Answer {
        let sending = Duration::from_secs((bytes / MIN_BYTES_PER_S) as u64);
        let request = request.timeout(Options::default().timeout + sending);
        repeat(|| self.window.send(bytes, self.client.execute(request.clone()))).await
    }

    /// How many of a stream's steps the cluster has.
    async fn loaded(&self, stream: &Stream) -> Result<u64> {
        let [plan, counter] = read(&self.client, [&self.plan_key(), &stream.counter_key]).await?;
        let plan = plan.map(|it| Plan::parse(self.file.digest, &it)).transpose()?;
        let plan = plan.filter(|it| it.run == self.plan.run);
        if plan.context("another import of these rows has begun anew")?.is_finished {
            return Ok(u64::MAX);
        }
        Ok(str::from_utf8(counter.as_deref().unwrap_or(b"0"))?.parse()?)
    }

    fn plan_key(&self) -> String {
        Plan::key(self.file.digest)
    }
}

/// Gives the range that comes next.
async fn drop_held_page(client: &Client, range: Range) -> Result<Option<Range>> {
    let page = decide(client, Read::new().range(range.clone()).into()).await.committed()?.rows;
    let keys = page.iter().map(|it| &it.key);
    let held = Vec::from_iter(
        keys.filter(|key| Entry::of_key(key).is_some_and(|it| it.at_ms == HELD_UNTIL_MS)),
    );
    if !held.is_empty() {
        commits(client, held.into_iter().fold(Update::new(), Update::delete)).await?;
    }
    Ok(page.last().map(|last| range.after(&last.key)))
}

/// Release 0.2.0 kept its progress in receipts, which do not say what rows they were for.
async fn was_begun_without_plan(client: &Client, file: &Checked) -> Result<bool> {
    let request = Request::look_up(format!("{{import}}import/{}/0/begin", file.digest));
    Ok(decide(client, request).await.committed()?.found.is_some())
}

async fn read<const N: usize>(client: &Client, keys: [&str; N]) -> Result<[Option<Bytes>; N]> {
    let request = keys.iter().fold(Read::new(), Read::key).into();
    let rows = decide(client, request).await.committed()?.rows;
    Ok(keys.map(|key| rows.iter().find(|row| row.key == key).map(|row| row.value.clone())))
}

/// False if one of its checks fails.
async fn commits(client: &Client, update: Update) -> Result<bool> {
    has_committed(decide(client, update.into()).await)
}

fn has_committed(answer: Answer) -> Result<bool> {
    Ok(!is_abort(&answer, AbortCode::CheckFailed) && answer.committed().map(|_| true)?)
}

pub(super) fn is_abort(answer: &Answer, code: AbortCode) -> bool {
    matches!(answer, Answer::Aborted(_, why) if why.code == <&str>::from(code))
}

pub(super) async fn decide(client: &Client, request: Request) -> Answer {
    repeat(|| client.execute(request.clone())).await
}

async fn repeat<Attempt: Future<Output = Answer>>(attempt: impl Fn() -> Attempt) -> Answer {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answer = attempt().await;
        let may_repeat = match &answer {
            Answer::Refused(why) | Answer::Unknown(why) => why.retryable,
            other => matches!(other, Answer::Saved(_)),
        };
        if !may_repeat || Instant::now() > deadline {
            return answer;
        }
        sleep(answer.retry_after().unwrap_or(PAUSE)).await;
    }
}

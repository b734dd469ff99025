//! `lockstep bench`: the marketplace under open-loop load, through the public API.
//!
//! A run deploys and loads what is missing, learns every balance and inventory, trades, and then
//! checks the database against the acknowledgements. `docs/benchmark.md` says how it counts.

mod args;
mod breakdown;
mod census;
mod check;
mod cpu;
mod crowd;
mod exchange;
mod generator;
mod ledger;
mod market;
mod population;
mod report;
mod retrying;
mod sampling;
mod shares;
mod tally;
mod traffic;
mod watchers;

use std::{
    io::Write,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use args::Args;
use breakdown::Breakdown;
use census::Pass;
use check::Evidence;
use cpu_time::ProcessTime;
use generator::Stage;
use ledger::{Books, Ledger, SetSum, lock};
use lockstep_client::{Answer, Call, Client, Update};
pub use market::Inventory;
use market::{Item, Names, coins_key, decimal, item_key};
use population::Population;
pub use report::Report;
use report::{CheckReport, GeneratorReport, Ms};
pub use retrying::Retrying;
use serde::{Deserialize, Serialize};
pub use shares::Share;
use tally::Tally;
use traffic::Class;
use watchers::{Commits, WatchTally, Watchers};

/// A player is created by one transaction.
const MAX_INVENTORY_BYTES: usize = 4 << 20;
const REQUESTS_PER_THREAD: f64 = 100_000.0;
/// Lets the generators' clients connect and find the lanes' leaders.
const LEAD_TIME: Duration = Duration::from_millis(300);

/// Runs the benchmark, prints its report, and tells whether the final check passed.
pub async fn run(client: &Client, args: Args, json: bool) -> Result<bool> {
    let report = measure(client, args).await?;
    let text = if json { serde_json::to_string(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(report.checked)
}

/// Runs the benchmark. Once it has started trading it gives a report, whatever goes wrong.
pub async fn measure(client: &Client, args: Args) -> Result<Report> {
    let share = args.my_share();
    ensure!(args.players >= 2 * share.count, "each share needs two players; raise --players");
    ensure!(
        args.inventory().bytes() <= MAX_INVENTORY_BYTES,
        "a player's items may take {MAX_INVENTORY_BYTES} bytes together; lower --items or --item-bytes"
    );
    ensure!(args.watchers <= args.players, "each watcher needs a player; raise --players");
    let members = crowd::members(&args)?;
    let fresh_name = || std::iter::repeat_with(fastrand::alphanumeric).take(8).collect();
    let placement = client.placement();
    ensure!(
        !args.drop_remote || placement.topology().partitions > 1,
        "--drop-remote needs a cluster of at least two partitions"
    );
    let names = Names::new(&args.run.clone().unwrap_or_else(fresh_name), share.index);
    let names = names.with_drops(args.drops, &placement).with_crowd_prefix(args.crowd_prefix);
    let total_rate: f64 = traffic::rates(&args).iter().map(|(_, rate)| rate).sum();
    let peak_rate = total_rate * if args.burst_at.is_empty() { 1.0 } else { args.burst };
    let threads = (peak_rate / f64::from(share.count) / REQUESTS_PER_THREAD).ceil() as u32;
    let run = Arc::new(Run {
        client: client.clone(),
        population: Population::new(placement.clone(), 0..args.players, share, args.zipf),
        crowd: Population::new(placement, args.players..args.players + members, share, 0.0),
        ledger: Ledger::new(names, args.players, share, args.listings).with_crowd(members),
        tally: Mutex::default(),
        commits: Commits::default(),
        threads: args.threads.unwrap_or(threads.clamp(1, 256)),
        args,
    });

    run.deploy().await?;
    let Run { crowd, ledger, args, .. } = &*run;
    let before = census::take(&run, Pass::Opening).await?;
    let mut books = run.furnish().await?;
    let watchers = Watchers::open(&run).await?;
    share.meet(run.cluster(), &format!("{}:start", ledger.names.run), &()).await?;
    let mut results = run.trade(&mut books, watchers).await?;

    let closing = async {
        let after = census::take(&run, Pass::Closing).await?;
        crowd::clear(run.cluster(), crowd, ledger).await?;
        anyhow::Ok((
            after,
            check::read_listings(run.cluster(), &ledger.names, args.listings).await?,
        ))
    };
    results.evidence = match closing.await {
        Ok((after, listings)) => Evidence::new(books, before, after, &listings),
        Err(error) => {
            books.problems.add(format!("could not check: {error:#}"));
            Evidence { books, partial: true, ..Default::default() }
        }
    };
    run.pool(&mut results).await;
    Ok(run.conclude(results).await)
}

struct Run {
    args: Args,
    client: Client,
    population: Population,
    crowd: Population,
    ledger: Ledger,
    tally: Mutex<Tally>,
    commits: Commits,
    threads: u32,
}

/// What one share found, or several together.
#[derive(Default, Serialize, Deserialize)]
struct Results {
    tally: Tally,
    watched: WatchTally,
    evidence: Evidence,
    /// Only share 0 measures these two.
    server_cpu: Option<cpu::ServerCpu>,
    breakdown: Breakdown,
    generator_cpu_s: f64,
    threads: u32,
    exchange: Option<exchange::Summary>,
}

impl Run {
    fn cluster(&self) -> Retrying<'_> {
        Retrying { client: &self.client, max_wait: self.args.max_wait() }
    }

    async fn deploy(&self) -> Result<()> {
        let modules = self.cluster().commit(lockstep_client::Request::list_modules()).await;
        modules.context("the cluster is not taking requests")?;
        let deployed = self.cluster().deploy("marketplace", market::MODULE).await;
        deployed.context("cannot deploy the marketplace")
    }

    /// Makes the run's drops, fee wallet, exchange, large items and the crowd's items.
    async fn furnish(&self) -> Result<Books> {
        let (args, names) = (&self.args, &self.ledger.names);
        if exchange::is_used(args) {
            names.exchange.open(self.cluster(), exchange::traders(args)).await?;
        }
        if args.my_share().index == 0 {
            for (drop, name) in names.drops.iter().enumerate() {
                let open = Call::new("marketplace.open_drop").arg(name).number(args.drop_stock);
                let open = open.number(market::DROP_PRICE).write(names.drop_key(drop));
                let opened = self.cluster().outcome(open).await?;
                ensure!(
                    matches!(opened, Answer::Committed(_)),
                    "give a new --run: the drop was {opened}"
                );
            }
            let wallet = names.fee_wallet();
            let create = Call::new("marketplace.create_player").arg(&wallet).number(0);
            self.cluster().commit(create.write(coins_key(&wallet))).await?;
        }

        // Enough that trades can take half a second before all are tied up.
        let count = (args.large_rate / f64::from(args.my_share().count) / 2.0).ceil() as u32;
        let count = if count == 0 { 0 } else { count + 16 };
        let (mut books, mut data) = (Books::default(), vec![0; args.large_bytes as usize]);
        let mut rng = fastrand::Rng::with_seed(args.seed);
        for number in 0..count {
            let owner = self.ledger.nth_player(rng.usize(..self.ledger.player_count()));
            let name = names.item(Item::Large(number));
            rng.fill(&mut data);
            self.cluster()
                .commit(Update::new().put(item_key(&decimal(owner), &name), &data))
                .await?;
            self.ledger.account(owner).items.add(SetSum::of(&name));
            self.ledger.large().push((owner, number));
            books.made.add(SetSum::of_pair(&name, &data));
        }
        crowd::stock(self.cluster(), args, &self.crowd, &self.ledger, &mut books).await?;
        Ok(books)
    }

    /// Warms up, measures, and waits until every request's fate is known.
    async fn trade(
        self: &Arc<Run>,
        books: &mut Books,
        mut watchers: Option<Watchers>,
    ) -> Result<Results> {
        let start = Instant::now() + LEAD_TIME;
        let spawn = |thread| {
            let run = self.clone();
            tokio::task::spawn_blocking(move || {
                let Run { args, client, population, ledger, tally, commits, threads, .. } = &*run;
                let stage = Stage {
                    args,
                    client,
                    population,
                    ledger,
                    tally,
                    commits,
                    threads: *threads,
                    start,
                };
                generator::run(&stage, thread)
            })
        };
        let generators: Vec<_> = (0..self.threads).map(spawn).collect();

        let measured = start + Duration::from_secs(self.args.warmup.into());
        let window = measured..measured + Duration::from_secs(self.args.seconds.into());
        watchers.iter_mut().for_each(|it| it.measure(window.clone()));
        let mut breakdown = Breakdown::default();
        let server_cpu = async {
            let mine = self.args.my_share().index == 0;
            if mine {
                let observe = |reports: &[_]| breakdown.read(reports);
                Some(cpu::measure(&self.client, measured, self.args.seconds, observe).await)
            } else {
                None
            }
        };
        let (server_cpu, generator_cpu, audits) =
            tokio::join!(server_cpu, self.watch(measured), self.audit(measured));
        for generator in generators {
            books.merge(generator.await??);
        }
        let exchange = self.judge_exchange(audits, books).await;
        let (watched, problems) = match watchers {
            Some(watchers) => watchers.check().await?,
            None => Default::default(),
        };
        books.problems.merge(problems);
        Ok(Results {
            watched,
            exchange,
            tally: std::mem::take(&mut *lock(&self.tally)),
            evidence: Evidence::default(),
            server_cpu,
            breakdown,
            generator_cpu_s: generator_cpu.as_secs_f64(),
            threads: self.threads,
        })
    }

    async fn audit(&self, measured: Instant) -> Vec<exchange::Audit> {
        let (Run { args, ledger, .. }, mut audits) = (self, Vec::new());
        let end = measured + Duration::from_secs(args.seconds.into());
        let mut seconds = tokio::time::interval_at(measured.into(), Duration::from_secs(1));
        while args.audit
            && exchange::is_used(args)
            && seconds.tick().await.max(Instant::now().into()) < end.into()
        {
            audits
                .extend(ledger.names.exchange.audit(self.cluster(), exchange::traders(args)).await);
        }
        audits
    }

    async fn judge_exchange(
        &self,
        audits: Vec<exchange::Audit>,
        Books { exchange: outcomes, problems, .. }: &mut Books,
    ) -> Option<exchange::Summary> {
        let traders = exchange::is_used(&self.args).then(|| exchange::traders(&self.args))?;
        let (exchange, seen) = (&self.ledger.names.exchange, (std::mem::take(outcomes), audits));
        let judged = exchange.judge(self.cluster(), traders, seen, problems).await;
        judged.map_err(|it| problems.add(format!("could not check the exchange: {it:#}"))).ok()
    }

    /// Shows the measured window as it passes, and gives the CPU time that this process spent in it.
    async fn watch(&self, measured: Instant) -> Duration {
        let Args { seconds, rate, players, seed, .. } = self.args;
        tokio::time::sleep_until(measured.into()).await;
        eprintln!(
            "measuring for {seconds} s: {rate} trades/s among {players} players, seed {seed}"
        );
        let (cpu, bar) = (ProcessTime::now(), report::progress("trading", seconds as usize));
        for second in 1..=seconds {
            tokio::time::sleep_until((measured + Duration::from_secs(second.into())).into()).await;
            let tally = lock(&self.tally);
            if let Some(trades) = tally.classes.get(&Class::Trade) {
                let (p99, failed) = (Ms(trades.all.permille_ms(990)), trades.all.failed);
                bar.set_message(format!("s, p99 {p99} ms, {failed} failed"));
            }
            bar.inc(1);
        }
        cpu.elapsed()
    }

    /// Adds the other shares' results to this one's.
    async fn pool(&self, results: &mut Results) {
        let topic = format!("{}:end", self.ledger.names.run);
        match self.args.my_share().meet(self.cluster(), &topic, &*results).await {
            Ok(others) => others.into_iter().for_each(|other: Results| {
                results.tally.merge(other.tally);
                results.watched.merge(other.watched);
                results.evidence.merge(other.evidence);
                if other.server_cpu.is_some() {
                    (results.server_cpu, results.breakdown) = (other.server_cpu, other.breakdown);
                }
                results.generator_cpu_s += other.generator_cpu_s;
                results.threads += other.threads;
                let both = results.exchange.into_iter().chain(other.exchange);
                results.exchange = both.reduce(exchange::Summary::merge);
            }),
            Err(error) => {
                results.evidence.partial = true;
                results
                    .evidence
                    .books
                    .problems
                    .add(format!("could not pool the shares: {error:#}"));
            }
        }
    }

    async fn check(&self, evidence: Evidence) -> CheckReport {
        let (args, names) = (&self.args, &self.ledger.names);
        let Books { reads_checked, repeats_checked, .. } = evidence.books;
        let problems = evidence.books.problems.clone();
        let mut report =
            CheckReport { problems, reads_checked, repeats_checked, ..Default::default() };
        if evidence.partial {
            return report;
        }
        let judged = async {
            let commons = check::read_commons(self.cluster(), names).await?;
            report.problems.merge(evidence.judge(names, args.drop_stock, &commons));
            let comparison = self.client.compare_hashes(args.max_wait()).await?;
            report.problems.merge(check::judge_hashes(&comparison, args.allow_dead));
            report.replicas_missing = comparison.missing().map(|it| it.node.name.clone()).collect();
            report.replicas_compared = comparison.replicas.len() - report.replicas_missing.len();
            anyhow::Ok(())
        };
        if let Err(error) = judged.await {
            report.problems.add(format!("could not check: {error:#}"));
        }
        report
    }

    async fn conclude(&self, results: Results) -> Report {
        let Results {
            tally,
            watched,
            evidence,
            server_cpu,
            breakdown,
            generator_cpu_s,
            threads,
            exchange,
        } = results;
        let (check, topology) = (self.check(evidence).await, self.population.placement.topology());
        let generator =
            GeneratorReport::new(threads, generator_cpu_s, &tally.pace, self.args.seconds);
        let classes = report::classes(tally, self.args.seconds, topology.partitions);
        let firsts = classes.iter().filter(|(class, _)| **class != Class::Repeat);
        let commits: u64 = firsts.map(|(_, report)| report.all.committed).sum();
        let server_cpu = server_cpu.unwrap_or_default();
        let server_cpu_s = server_cpu.sequencers_s + server_cpu.replicas_s;
        Report {
            checked: check.problems.count == 0,
            server_cpu_s,
            server_cpu_s_per_million: server_cpu_s * 1e6 / commits.max(1) as f64,
            server_cpu,
            breakdown: breakdown.report(self.args.seconds, commits),
            generator,
            watches: watched.report(),
            check,
            exchange,
            partitions: topology.partitions,
            lanes: topology.lanes,
            args: self.args.clone(),
            classes,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: crate::Args,
    }

    pub fn args(flags: &str) -> crate::Args {
        Command::parse_from(["bench"].into_iter().chain(flags.split(' '))).args
    }
}

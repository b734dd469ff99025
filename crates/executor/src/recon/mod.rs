//! One hop of a reconnaissance query, which finds the keys of a call that has not declared them.
//!
//! A transaction must name its keys before it is ordered, but a procedure may learn which keys it
//! needs only by reading others. So the sequencer first has the procedure run outside the order,
//! without locks, on whatever rows are here now. The query collects rows from partition to
//! partition until a run reads no key that is unread.
//!
//! A query may have a *cohort* of calls that will be ordered one behind the other. Each then runs on a
//! [`Forecast`] of the rows as those before it will leave them.
//!
//! The rows may be stale or inconsistent. That is safe, because a query writes nothing and nothing
//! that it reads is given as an answer. If its keys turn out to be wrong, the run in the order says
//! so and the call is tried again.

mod forecast;

use std::{collections::BTreeSet, time::Duration};

use forecast::Forecast;
use lockstep_model::{
    Allowance, Env, Epoch, ExecResult, PartitionId, Placement, Position, Row, Runtime, Size,
    Surroundings, Tenant, Time, Workspace,
    message::{ReconCall, ReconQuery},
    run_call,
    txn::{Access, Op, Request},
};

use crate::state::{AsOf, LoadGroup, State};

const LATEST: Position = Position { epoch: Epoch(u64::MAX), index: 0 };
/// Longer than any compilation, so that only a pause of the process is cut short by it.
const MAX_COMPILE_TIME: Duration = Duration::from_millis(250);

/// Keeps compiling for queries to a third of the time. No allowance covers it, and a gate admits
/// thousands of queries at once. So after a turn that has compiled, others have twice its length.
#[derive(Default)]
pub struct Compiling {
    /// When the present or the last turn began, if it has compiled.
    began: Option<Time>,
    due: Time,
}

impl Compiling {
    pub fn begin_turn(&mut self, now: Time) {
        if let Some(began) = self.began.take() {
            self.due = now + 2 * (now - began).min(MAX_COMPILE_TIME);
        }
    }

    /// Returns false if no module may be compiled now.
    pub fn start(&mut self, now: Time) -> bool {
        let is_due = self.began.is_none() && now >= self.due;
        if is_due {
            (self.began, self.due) = (Some(now), now);
        }
        is_due
    }

    pub fn next_turn(&self) -> Time {
        self.due
    }
}

pub fn must_compile(recon_query: &ReconQuery, state: &State, runtime: &dyn Runtime) -> bool {
    recon_query.calls.iter().any(|ReconCall { module, procedure, .. }| {
        !state.catalog.lacks_code(module, LATEST)
            && state
                .catalog
                .callable(module, procedure, LATEST)
                .is_ok_and(|it| runtime.must_compile(it))
    })
}

/// Looks for the records of the query's ids.
pub fn check_ids(
    recon_query: &mut ReconQuery,
    state: &State,
    as_of: AsOf,
) -> Result<(), LoadGroup> {
    let (ReconQuery { unchecked, recorded, .. }, mut loads) = (recon_query, Vec::new());
    unchecked.retain(|&request| {
        // Outside its window, a call writes nothing either.
        let has_run = match state.records.bar(request, &Op::Read, as_of.time) {
            Some(why) => Ok(why == ExecResult::WindowEnded),
            None => state.records.prior(request, as_of).map(|record| record.is_some()),
        };
        recorded.extend(matches!(has_run, Ok(true)).then_some(request.id));
        has_run.map_err(|load| loads.push(load)).is_err()
    });
    if loads.is_empty() { Ok(()) } else { Err(LoadGroup { loads, allowance: Allowance::MIN }) }
}

/// Reads the rows that the query lacks from this partition, and runs its calls. Those for which it has
/// no room are dropped from it. Returns the [work](Allowance::work) that a gateway has charged for.
pub fn advance(
    recon_query: &mut ReconQuery,
    state: &mut State,
    placement: &Placement,
    partition: PartitionId,
    tenant_for_timers: Tenant,
    runtime: &mut dyn Runtime,
) -> Result<u32, LoadGroup> {
    let ReconQuery { allowance, room, calls, wall_ms, known, missing, recorded, ran_out, .. } =
        recon_query;
    if calls.iter().any(|call| state.catalog.lacks_code(&call.module, LATEST)) {
        // The code is being loaded already, so the query has only to wait.
        return Err(LoadGroup { loads: Vec::new(), allowance: *allowance });
    }
    // The true seed would let a caller learn a roll from the keys that it leads to.
    let env = Env { wall_ms: *wall_ms, ..Env::default() };
    let (mut forecast, mut carried) = (Forecast::default(), Size::default());
    for (access, rows) in known.iter() {
        carry(&mut carried, access, rows);
        forecast.learn(access, rows);
    }
    let mut hop = Hop {
        state,
        runtime,
        is_own: &|access| placement.partition_of(&access.key) == partition,
        surroundings: &|request, calls_behind| {
            // So the keys that a cohort inserts come after all others, and in its order.
            let position = Position { index: u32::from(u16::MAX) - calls_behind as u32, ..LATEST };
            Surroundings::new(Env { position, ..env }, request).of(tenant_for_timers)
        },
        allowance: *allowance,
        room: *room,
        known,
        carried,
        forecast,
        spent_bytes: 0,
    };
    *ran_out = !hop.read(missing, 0)?;
    if *ran_out || calls.is_empty() {
        return Ok(1 + missing.len() as u32 / 2);
    }
    let (mut lacked, mut work) = (Vec::new(), 0);
    let mut ids = BTreeSet::from_iter(recorded.iter().copied());
    for at in 0..calls.len() {
        if calls[at].request.is_some_and(|request| !ids.insert(request.id)) {
            calls[at].cost = lacked.is_empty().then_some(Allowance::MIN);
            continue;
        }
        let is_spent = hop.spent_bytes > 2 * room.bytes();
        let calls_behind = calls.len() - at - 1;
        let run = if is_spent { None } else { hop.discover(&mut calls[at], calls_behind)? };
        let Some((cost, unread)) = run else {
            *ran_out = at == 0;
            calls[at].cost = None;
            calls.truncate(at.max(1));
            break;
        };
        lacked.extend(unread);
        calls[at].cost = lacked.is_empty().then_some(cost);
        work += cost.work();
    }
    Access::normalize(&mut lacked);
    *missing = lacked;
    Ok(if calls.len() > 1 { work } else { allowance.work() })
}

struct Hop<'a> {
    state: &'a mut State,
    runtime: &'a mut dyn Runtime,
    is_own: &'a dyn Fn(&Access) -> bool,
    surroundings: &'a dyn Fn(Option<Request>, usize) -> Surroundings,
    allowance: Allowance,
    room: Allowance,
    known: &'a mut Vec<(Access, Vec<Row>)>,
    /// The size of `known`.
    carried: Size,
    forecast: Forecast,
    /// The allowances that its runs have needed, added up in bytes.
    spent_bytes: usize,
}

impl Hop<'_> {
    /// Reads those of the accesses that are unread and on this partition. Returns whether they had room.
    fn read(&mut self, accesses: &[Access], calls_behind: usize) -> Result<bool, LoadGroup> {
        let mut workspace = Workspace::default();
        for (index, access) in accesses.iter().enumerate() {
            if !(self.is_own)(access) || self.forecast.knows(access) {
                continue;
            }
            let access = self.forecast.to_read(access, calls_behind);
            workspace.reset(self.room);
            if let Err(load) = self.state.gather(&access, &mut workspace) {
                let own = accesses[index..].iter().filter(|it| (self.is_own)(it));
                return Err(self.state.cold_rows(Some(load), own, self.room));
            }
            let rows = workspace.rows();
            carry(&mut self.carried, &access, &rows);
            if self.carried.exceeds(self.room) {
                return Ok(false);
            }
            self.forecast.learn(&access, &rows);
            self.known.push((access, rows));
        }
        Ok(true)
    }

    /// Runs a call until what it lacks is all elsewhere, and adds its writes to the forecast. Gives its
    /// cost and what it lacks, or `None` if it has no room.
    fn discover(
        &mut self,
        call: &mut ReconCall,
        calls_behind: usize,
    ) -> Result<Option<(Allowance, Vec<Access>)>, LoadGroup> {
        if self.state.catalog.callable(&call.module, &call.procedure, LATEST).is_err() {
            // The run in the order will abort and say why.
            return Ok(Some((Allowance::MIN, Vec::new())));
        }
        let mut given = call.touched.clone();
        given.retain(|access| self.forecast.knows(access));
        for runs_left in (0..ReconQuery::RUNS_PER_HOP).rev() {
            let mut view = Workspace::recon();
            view.set_allowance(self.allowance);
            view.surroundings = (self.surroundings)(call.request, calls_behind);
            given.iter().for_each(|access| self.forecast.give(access, &mut view));
            let named = (&call.module, &call.procedure, &call.args[..]);
            let result = run_call(named, LATEST, &mut view, &self.state.catalog, self.runtime);
            let cost = view.cost().min(self.allowance);
            self.spent_bytes += cost.bytes();

            let mut unread = view.noted_reads();
            call.touched = view.take_touched();
            let fitting = count_fitting(&call.touched, self.allowance);
            if view.is_over_allowance() || fitting < call.touched.len() {
                call.touched.truncate(fitting);
                return Ok(None);
            }
            let givens = Givens::of(&given);
            unread.retain(|access| !givens.include(access));
            if runs_left > 0 && !self.read(&unread, calls_behind)? {
                return Ok(None);
            }
            let (now_known, count) =
                (unread.iter().filter(|it| self.forecast.knows(it)), given.len());
            given.extend(now_known.cloned());
            if runs_left > 0 && given.len() > count {
                continue;
            }
            // The first run that rolls is a rehearsal, and has no effect.
            if !unread.is_empty() {
                self.forecast.guess_writes(&call.touched, view);
            } else if result.is_ok() && !view.surroundings.has_rolled() {
                self.forecast.take_writes(&call.touched, view);
            }
            let lacked = unread.iter().map(|it| self.forecast.to_read(it, calls_behind));
            return Ok(Some((cost, lacked.collect())));
        }
        unreachable!("the last run returns")
    }
}

/// The accesses whose rows a run was given.
struct Givens<'a> {
    sorted_keys: Vec<&'a Access>,
    prefixes: Vec<&'a Access>,
}

impl Givens<'_> {
    fn of(given: &[Access]) -> Givens<'_> {
        let (prefixes, mut sorted_keys): (_, Vec<_>) = given.iter().partition(|it| it.prefix);
        sorted_keys.sort_unstable();
        Givens { sorted_keys, prefixes }
    }

    fn include(&self, access: &Access) -> bool {
        let is_named = || self.sorted_keys.binary_search_by(|it| it.key.cmp(&access.key)).is_ok();
        let gives_all = |given: &&Access| match given.is_range() {
            true => access.range().is_some_and(|range| given.serves(range)),
            false => given.covers(access.stem()),
        };
        (!access.prefix && is_named()) || self.prefixes.iter().any(gives_all)
    }
}

/// How many of the touched keys a query may carry. One run can name far more than it could read.
fn count_fitting(touched: &[Access], allowance: Allowance) -> usize {
    let mut size = Size::default();
    let fitting = touched.iter().take_while(|access| {
        size.add(&access.key, &[]);
        !size.exceeds(allowance)
    });
    fitting.count()
}

/// Adds what the query carries for one access. One that found nothing counts as a row, or a
/// procedure could make its query grow without bound.
fn carry(size: &mut Size, access: &Access, rows: &[Row]) {
    if rows.is_empty() {
        size.add(&access.key, &[]);
    }
    rows.iter().for_each(|(key, value)| size.add(key, value));
}

#[cfg(test)]
mod tests {
    use lockstep_model::Topology;
    use lockstep_model::{
        Allowance, Blob, Settings, StateHash,
        catalog::{Catalog, Revision},
        limits::VALUE_BYTES,
        txn::Op,
    };

    use super::*;
    use crate::{
        no_procedures::NoProcedures,
        state::{Cache, Load, Loaded, Records},
    };

    #[test]
    fn a_recon_query_does_not_run_a_disabled_procedure() {
        let mut catalog = Catalog::default();
        let deploy = Op::Deploy { name: "m".into(), version: 1, code: "code".into() };
        let revision = Revision::Disable("p".into());
        for (op, index) in
            [deploy, Op::Revise { name: "m".into(), version: 2, revision }].iter().zip(0..)
        {
            catalog.change(op, Position { epoch: Epoch(1), index }, &mut StateHash::default());
        }
        let records = Records::new(&Settings::default(), Default::default());
        let mut state = State { cache: Cache::new(0, 1), records, catalog };

        let call = ReconCall { module: "m".into(), procedure: "p".into(), ..ReconCall::default() };
        let mut recon_query = ReconQuery { calls: vec![call], ..ReconQuery::default() };
        let placement = &Topology { partitions: 1, lanes: 1 }.into();
        advance(
            &mut recon_query,
            &mut state,
            placement,
            PartitionId(0),
            Tenant::TIMERS,
            &mut NoProcedures,
        )
        .unwrap();
        assert!(recon_query.missing.is_empty(), "its trip is over");
    }

    /// Makes one hop for these accesses, where the tag `a` holds `rows` and every other is cold.
    fn gather(rows: Vec<Row>, mut touched: Vec<Access>, allowance: Allowance) -> ReconQuery {
        let mut cache = Cache::new(0, 1);
        let started = cache.start_loads(1);
        cache.fill(Loaded { load: Load::Tag("a".into()), rows, stopped_at: None }, started);
        let records = Records::new(&Settings::default(), Default::default());
        let mut state = State { cache, records, catalog: Catalog::default() };

        // This one is cold, so a query that went on gathering would ask for a load.
        touched.push(Access::read("{b}").as_prefix());
        let mut recon_query =
            ReconQuery { allowance, room: allowance, missing: touched, ..ReconQuery::default() };
        let placement = &Topology { partitions: 1, lanes: 1 }.into();
        advance(
            &mut recon_query,
            &mut state,
            placement,
            PartitionId(0),
            Tenant::TIMERS,
            &mut NoProcedures,
        )
        .unwrap();
        recon_query
    }

    #[test]
    fn keys_that_do_not_exist_count_against_a_recon_querys_allowance() {
        let touched = (0..100).map(|number| Access::read(format!("{{a}}{number}")));
        let recon_query = gather(Vec::new(), touched.collect(), Allowance::MIN);
        assert_eq!((recon_query.ran_out, recon_query.known.len()), (true, Allowance::MIN.rows()));
    }

    #[test]
    fn a_recon_query_stops_gathering_once_it_has_more_than_its_allowance() {
        let key = Blob::from(format!("{{a}}{}", "x".repeat(200)));
        let rows = vec![(key.clone(), vec![0; VALUE_BYTES].into())];
        // Each of these prefixes holds the one row, and the allowance has room for it three times.
        let touched = (3..200).rev().map(|end| Access::read(&key[..end]).as_prefix());
        let recon_query = gather(rows, touched.collect(), Allowance::at_level(7));
        assert_eq!((recon_query.ran_out, recon_query.known.len()), (true, 3));
    }

    #[test]
    fn a_turn_compiles_one_module_and_then_leaves_twice_its_length_to_others() {
        let (mut compiling, at) = (Compiling::default(), |ms: u64| Time { micros: 1000 * ms });
        let mut turn = |ms| {
            compiling.begin_turn(at(ms));
            (0..10).filter(|_| compiling.start(at(ms))).count()
        };
        assert_eq!([0, 30, 89, 90].map(&mut turn), [1, 0, 0, 1]);
        // A pause of the process is not taken for a compilation.
        assert_eq!([60_000, 60_500].map(turn), [0, 1]);
    }
}

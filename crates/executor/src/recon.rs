//! One hop of a reconnaissance query, which finds the keys of a call that has not declared them.
//!
//! A transaction must name its keys before it is ordered, but a procedure may learn which keys it
//! needs only by reading others. So the sequencer first has the procedure run outside the order,
//! without locks, on whatever rows are here now. The query collects rows from partition to
//! partition until a run touches no key that is unread.
//!
//! The rows may be stale or inconsistent. That is safe, because a query writes nothing and nothing
//! that it reads is given as an answer. If its keys turn out to be wrong, the run in the order says
//! so and the call is tried again.

use std::time::Duration;

use lockstep_model::{
    Allowance, Env, Epoch, PartitionId, Placement, Position, Row, Runtime, Size, Surroundings,
    Tenant, Time, Workspace, message::ReconQuery, run_call, txn::Access,
};

use crate::state::{LoadGroup, State};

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
    let ReconQuery { module, procedure, .. } = recon_query;
    !state.catalog.lacks_code(module, LATEST)
        && state
            .catalog
            .callable(module, procedure, LATEST)
            .is_ok_and(|it| runtime.must_compile(it))
}

/// Reads the rows that the query lacks from this partition and runs the procedure again, until the
/// missing rows are all elsewhere, the hop has used up its runs, or the query its allowance.
pub fn advance(
    recon_query: &mut ReconQuery,
    state: &mut State,
    placement: &Placement,
    partition: PartitionId,
    tenant_for_timers: Tenant,
    runtime: &mut dyn Runtime,
) -> Result<(), LoadGroup> {
    if state.catalog.lacks_code(&recon_query.module, LATEST) {
        // The code is being loaded already, so the query has only to wait.
        return Err(LoadGroup { loads: Vec::new(), allowance: recon_query.allowance });
    }
    let mut workspace = Workspace::default();
    let mut size = Size::default();
    recon_query.known.iter().for_each(|(access, rows)| carry(&mut size, access, rows));
    for run in 0..ReconQuery::RUNS_PER_HOP {
        let own =
            recon_query.missing().filter(|access| placement.partition_of(&access.key) == partition);
        let own: Vec<_> = own.cloned().collect();
        if own.is_empty() && run > 0 {
            break;
        }
        for (index, access) in own.iter().enumerate() {
            workspace.reset(recon_query.allowance);
            if let Err(load) = state.gather(access, &mut workspace) {
                return Err(state.cold_rows(
                    Some(load),
                    own[index..].iter(),
                    recon_query.allowance,
                ));
            }
            let rows = workspace.rows();
            carry(&mut size, access, &rows);
            if size.exceeds(recon_query.allowance) {
                recon_query.ran_out = true;
                return Ok(());
            }
            recon_query.known.push((access.clone(), rows));
        }

        let mut view = Workspace::recon();
        view.set_allowance(recon_query.allowance);
        // The true seed would let a caller learn a roll from the keys that it leads to.
        let env = Env { wall_ms: recon_query.wall_ms, ..Env::default() };
        view.surroundings = Surroundings::new(env, None).of(tenant_for_timers);
        for (key, value) in recon_query.known.iter().flat_map(|(_, rows)| rows) {
            view.give_row(key.clone(), value.clone());
        }
        match state.catalog.callable(&recon_query.module, &recon_query.procedure, LATEST) {
            Ok(_) => {
                // Whether it commits or aborts, only the keys matter.
                let call = (&recon_query.module, &recon_query.procedure, &recon_query.args[..]);
                let _ = run_call(call, LATEST, &mut view, &state.catalog, runtime);
                recon_query.touched = view.take_touched();
                let fitting = count_fitting(&recon_query.touched, recon_query.allowance);
                if view.is_over_allowance() || fitting < recon_query.touched.len() {
                    recon_query.touched.truncate(fitting);
                    recon_query.ran_out = true;
                    break;
                }
            }
            // The run in the order will abort and say why.
            _ => {
                recon_query.touched =
                    recon_query.known.iter().map(|(access, _)| access.clone()).collect()
            }
        }
    }
    Ok(())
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

        let (args, known, touched, allowance) = Default::default();
        let mut recon_query = ReconQuery {
            hop: 0,
            module: "m".into(),
            procedure: "p".into(),
            allowance,
            args,
            wall_ms: 0,
            known,
            touched,
            ran_out: false,
            tenant: Default::default(),
            trip: Default::default(),
        };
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
        assert!(recon_query.missing().next().is_none(), "its trip is over");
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
        let (hop, tenant, module, procedure, args, known, ran_out, trip) = Default::default();
        let mut recon_query = ReconQuery {
            hop,
            tenant,
            allowance,
            module,
            procedure,
            args,
            wall_ms: 0,
            known,
            touched,
            ran_out,
            trip,
        };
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
        let touched = (3..200).map(|end| Access::read(&key[..end]).as_prefix());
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

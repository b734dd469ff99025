//! How each procedure's calls have ended, for the metrics.
//!
//! Callers choose the names, so a name gets series of its own only once the cluster has run it. Until
//! then, and beyond [`MAX_NAMED`], its calls count as `other`.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::AbortCode;
use lockstep_sequencer::{Answer, Submission};

const MAX_NAMED: usize = 256;

#[derive(Clone)]
pub struct ProcedureTotals {
    /// The first is `other`.
    all: Vec<Procedure>,
    index_by_hash: BTreeMap<u64, usize>,
}

#[derive(Clone, Default)]
pub struct Procedure {
    pub name: String,
    pub committed: u64,
    /// By code.
    pub aborted: BTreeMap<&'static str, u64>,
    pub refused: u64,
    pub unknown: u64,
    /// By the calls that committed or aborted.
    pub waited: Duration,
}

/// What a request calls. It is kept until the answer.
pub enum Called {
    Nothing,
    Index(usize),
    Unproven(Box<(u64, String)>),
}

impl Default for ProcedureTotals {
    fn default() -> ProcedureTotals {
        let other = Procedure { name: "other".into(), ..Procedure::default() };
        ProcedureTotals { all: vec![other], index_by_hash: BTreeMap::new() }
    }
}

impl ProcedureTotals {
    pub fn all(&self) -> &[Procedure] {
        &self.all
    }

    #[inline]
    pub fn identify(&self, submission: &Submission) -> Called {
        let Some(hash) = submission.procedure_hash() else { return Called::Nothing };
        self.find(hash, || submission.procedure_name())
    }

    #[inline]
    fn find(&self, hash: u64, name: impl FnOnce() -> String) -> Called {
        match self.index_by_hash.get(&hash) {
            Some(&index) => Called::Index(index),
            None if self.all.len() > MAX_NAMED => Called::Index(0),
            None => Called::Unproven(Box::new((hash, name()))),
        }
    }

    #[inline]
    pub fn count(&mut self, called: Called, wait: Duration, answer: &Answer) {
        let index = match called {
            Called::Nothing => return,
            Called::Index(index) => index,
            Called::Unproven(it) => self.index_if_proven(*it, answer),
        };
        let procedure = &mut self.all[index];
        match answer {
            Answer::Decided(_, outcome) => {
                procedure.waited += wait;
                match outcome {
                    Ok(_) => procedure.committed += 1,
                    Err(abort) => *procedure.aborted.entry(abort.code.into()).or_default() += 1,
                }
            }
            Answer::Refused(_) => procedure.refused += 1,
            Answer::Unknown => procedure.unknown += 1,
            _ => {}
        }
    }

    #[cold]
    fn index_if_proven(&mut self, (hash, name): (u64, String), answer: &Answer) -> usize {
        let exists = matches!(answer, Answer::Decided(_, outcome)
            if !outcome.as_ref().is_err_and(|abort| abort.code == AbortCode::UnknownProcedure));
        if exists && self.all.len() <= MAX_NAMED && !self.index_by_hash.contains_key(&hash) {
            self.index_by_hash.insert(hash, self.all.len());
            self.all.push(Procedure { name, ..Procedure::default() });
        }
        self.index_by_hash.get(&hash).copied().unwrap_or(0)
    }
}

#[test]
fn only_a_bounded_number_of_procedures_that_exist_get_names() {
    let mut totals = ProcedureTotals::default();
    let aborted = |code| {
        let abort = lockstep_model::Abort { code, message: Default::default() };
        Answer::Decided(Default::default(), Err(abort))
    };
    for code in [AbortCode::UnknownProcedure, AbortCode::Trap] {
        let calls = (0..600).map(|call| totals.find(call / 2, || format!("m.p{}", call / 2)));
        for called in Vec::from_iter(calls) {
            totals.count(called, Duration::ZERO, &aborted(code));
        }
    }
    let [other, first, rest @ ..] = totals.all() else { panic!("nothing was named") };
    assert_eq!(other.aborted, [("trap", 88), ("unknown_procedure", 600)].into());
    assert_eq!((&*first.name, &first.aborted), ("m.p0", &[("trap", 2)].into()));
    assert_eq!(rest.len(), MAX_NAMED - 1);
}

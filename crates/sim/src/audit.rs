//! Holds each answer that a client gets against the promises.
//!
//! The oracle says what each copy of a request in the log came to. This ties those runs to the
//! submissions that could have caused them: the same request, given to the same sequencer.

use std::collections::BTreeSet;

use lockstep_model::{
    AbortCode, Allowance, Digest, ExecResult, HashMap, LogTime, NodeId, Output, Position, Tenant,
    catalog::Revision,
    codec,
    discovery::Discovery,
    read::{self, Found},
    timer::{handled_procedure, is_reserved, tenant_named_in},
    txn::{Access, Op, ReadWriteSet, Txn},
};
use lockstep_sequencer::{Answer, Refusal, SubmissionId};

use crate::{Seen, Tally, oracle::Run};

#[derive(Default)]
pub struct Audit {
    /// By token.
    submissions: Vec<Submitted>,
    copies: HashMap<(Digest, NodeId), Copies>,
    /// By request id: where it took effect, and until when that binds a repeat.
    effects: HashMap<Digest, Vec<(Position, u64)>>,
    /// The ids of which a client was told that they have expired.
    expired: BTreeSet<Digest>,
    /// The latest position that any client has been told.
    told: Option<Position>,
}

struct Submitted {
    txn: Txn,
    tenant: Tenant,
    sequencer: NodeId,
    /// [`Audit::told`] and the log's time, when it was submitted.
    after: Option<Position>,
    time: LogTime,
    answer: Option<Answer>,
}

/// The submissions of one request to one sequencer, and the runs that came of them.
#[derive(Default)]
struct Copies {
    submission_ids: Vec<SubmissionId>,
    runs: Vec<Run>,
    /// The indices of the runs that took effect, so that a flood of equal reads is cheap to check.
    effects: Vec<usize>,
}

/// The same for every copy of a request, whatever reconnaissance or admission added to it.
fn identity(txn: &Txn) -> Digest {
    match txn.read_write_set.request {
        Some(request) => Digest::of(&[&request.id.0, &request.fingerprint]),
        None => Digest::of(&[&codec::encode(&(permitted(txn), &txn.op))]),
    }
}

/// What a transaction may touch, unless it discovers its keys.
fn permitted(txn: &Txn) -> &Vec<Access> {
    match txn.discovery.of_keys() {
        Discovery::Traced(it) => it.permitted.as_ref().unwrap_or(&txn.read_write_set.accesses),
        _ => &txn.read_write_set.accesses,
    }
}

/// A key that a call wants after a roll is found for it. Nothing that its caller declared may be lost meanwhile.
fn follows_rolls(sent: &Txn, ran: &Txn) -> bool {
    let (declared, set) = (&sent.read_write_set, &ran.read_write_set);
    let keeps_declared = || match ran.discovery.of_keys() {
        Discovery::Traced(_) => permitted(sent) == permitted(ran),
        Discovery::Guessed(_) => {
            let mut both = [&declared.accesses[..], &set.accesses].concat();
            Access::normalize(&mut both);
            both == set.accesses
        }
        _ => false,
    };
    ran.discovery != *ran.discovery.of_keys()
        && (declared.request, declared.everywhere) == (set.request, set.everywhere)
        && keeps_declared()
}

impl Audit {
    pub fn submitted(
        &mut self,
        txn: Txn,
        tenant: Tenant,
        sequencer: NodeId,
        time: LogTime,
    ) -> SubmissionId {
        let submission_id = SubmissionId(self.submissions.len() as u64);
        self.copies
            .entry((identity(&txn), sequencer))
            .or_default()
            .submission_ids
            .push(submission_id);
        self.submissions.push(Submitted {
            txn,
            tenant,
            sequencer,
            after: self.told,
            time,
            answer: None,
        });
        submission_id
    }

    fn txn(&self, submission_id: SubmissionId) -> &Txn {
        &self.submissions[submission_id.0 as usize].txn
    }

    pub fn answer(&self, submission_id: SubmissionId) -> Option<&Answer> {
        self.submissions[submission_id.0 as usize].answer.as_ref()
    }

    pub fn ran(&mut self, run: Run, tally: &mut Tally) {
        count(&run, tally);
        if run.txn.read_write_set.tenant.is_of_timers() {
            let is_timer = matches!(&run.txn.op, Op::Call { procedure, .. } if handled_procedure(procedure).is_some());
            return assert!(
                is_timer || run.txn.op == Op::Recall,
                "a caller passed for a timer at {}",
                run.position
            );
        }
        let (key, position) = ((identity(&run.txn), run.origin), run.position);
        let submission_ids = self.copies.get(&key).map_or(&[][..], |copies| &copies.submission_ids);
        let faithful = submission_ids
            .first()
            .map(|&submission_id| self.txn(submission_id))
            .is_some_and(|sent| {
                let ReadWriteSet { allowance, tenant, .. } = run.txn.read_write_set;
                let mut sent = std::borrow::Cow::Borrowed(sent);
                let keys = run.txn.read_write_set.accesses.iter().map(|it| &it.key[..]);
                let mut reserved = keys.filter(|key| is_reserved(key)).peekable();
                if let (Op::Call { .. }, Some(_)) = (&sent.op, reserved.peek()) {
                    let own = reserved.find_map(tenant_named_in).unwrap_or(Tenant::TIMERS);
                    sent.to_mut().declare_entries_of(own);
                }
                let sent = &*sent;
                let declared = ReadWriteSet { allowance, tenant, ..sent.read_write_set.clone() };
                let is_recall = run.txn.op == Op::Recall && !run.took_effect;
                is_recall
                    || sent.op == run.txn.op
                        && (sent.op.discovers()
                            || follows_rolls(sent, &run.txn)
                            || sent.discovery != Discovery::Declared
                                && permitted(sent) == permitted(&run.txn)
                            || declared == run.txn.read_write_set)
            });
        assert!(faithful, "nobody submitted what ran at {position}: {:?}", run.txn);
        let tenant_of =
            |submission_id: &SubmissionId| self.submissions[submission_id.0 as usize].tenant;
        let is_senders = submission_ids
            .iter()
            .any(|submission_id| tenant_of(submission_id) == run.txn.read_write_set.tenant);
        assert!(is_senders, "{position} ran as a tenant that did not send it");
        // An allowance may delay a request, but must never be the reason for its outcome.
        if let ExecResult::Decided(first, Err(abort)) = &run.exec_result
            && (abort.code == AbortCode::OutOfFuel
                || abort.code == AbortCode::TooLarge
                    && abort.message.starts_with("the transaction"))
        {
            let is_full = run.txn.read_write_set.allowance == Allowance::FULL;
            assert!(is_full || *first < position, "{position} aborted for its allowance");
        }
        if run.took_effect {
            self.check_effect(&run, submission_ids);
            if let Some(request) = run.txn.read_write_set.request {
                let effects = self.effects.entry(request.id).or_default();
                tally.seen[Seen::IdForgotten] += u64::from(!effects.is_empty());
                effects.push((position, run.binds_until));
                assert!(
                    !self.expired.contains(&request.id),
                    "an expired id has run, at {position}"
                );
            }
        }
        let copies = self.copies.entry(key).or_default();
        copies.effects.extend(run.took_effect.then_some(copies.runs.len()));
        copies.runs.push(run);
    }

    /// For a read that was in no log, and has been checked. Stories get it in the form of a logged one.
    pub fn has_read(&mut self, submission_id: SubmissionId, found: &Found) {
        let rows = read::rows(&found.rows).map(|(key, value)| (key.into(), value.into()));
        let answer = Answer::Decided(found.position, Ok(Output::Rows(rows.collect())));
        let earlier = self.submissions[submission_id.0 as usize].answer.replace(answer);
        assert_eq!(earlier, None, "{submission_id:?} was answered twice");
        self.told = self.told.max(Some(found.position));
    }

    pub fn answered(&mut self, submission_id: SubmissionId, answer: Answer) {
        let earlier = self.submissions[submission_id.0 as usize].answer.replace(answer.clone());
        assert_eq!(earlier, None, "{submission_id:?} was answered twice");
        let sent = &self.submissions[submission_id.0 as usize];
        let copies = &self.copies[&(identity(&sent.txn), sent.sequencer)];
        // Real-time order: only a run after all that clients knew beforehand may give the answer.
        let mut runs = copies.runs.iter().rev().take_while(|run| Some(run.position) > sent.after);
        let unfounded =
            || format!("{submission_id:?} got {answer:?}, and no later run of it says so");

        match &answer {
            Answer::Decided(position, outcome) => {
                let exec_result = ExecResult::Decided(*position, outcome.clone());
                assert!(runs.any(|run| run.exec_result == exec_result), "{}", unfounded());
                let first = sent.txn.op == Op::LookUp || !self.remembered(sent, *position);
                assert!(
                    first,
                    "{submission_id:?} got {answer:?}, which is not its id's first answer"
                );
                self.told = self.told.max(Some(*position));
            }
            Answer::Saved(position) => {
                let decides = |run: &Run| {
                    run.position <= *position && matches!(run.exec_result, ExecResult::Decided(..))
                };
                assert!(runs.any(decides), "{}", unfounded());
                self.told = self.told.max(Some(*position));
            }
            Answer::Refused(refusal) => {
                if *refusal == Refusal::IdReused {
                    assert!(
                        runs.any(|run| matches!(run.exec_result, ExecResult::IdReused { .. })),
                        "{}",
                        unfounded()
                    );
                }
                if let Refusal::NotCallable(why) = *refusal {
                    let exec_result = ExecResult::NotCallable(why);
                    assert!(runs.any(|run| run.exec_result == exec_result), "{}", unfounded());
                }
                if *refusal == Refusal::Expired {
                    let id = sent.txn.read_write_set.request.expect("only an id expires").id;
                    assert!(runs.any(|run| run.is_late), "{}", unfounded());
                    assert!(
                        !self.effects.contains_key(&id),
                        "{submission_id:?} is called expired, but has run"
                    );
                    self.expired.insert(id);
                }
                for &index in &copies.effects {
                    self.check_effect(&copies.runs[index], &copies.submission_ids);
                }
            }
            Answer::Forgotten => assert!(runs.any(|run| run.is_late), "{}", unfounded()),
            Answer::Unknown => {}
            Answer::Read(_) => unreachable!("see `Audit::has_read`"),
        }
    }

    /// An effect needs a submission that was not refused, and whose id was not on record.
    fn check_effect(&self, run: &Run, submission_ids: &[SubmissionId]) {
        let position = run.position;
        let all =
            submission_ids.iter().map(|submission_id| &self.submissions[submission_id.0 as usize]);
        let possible = |sent: &&Submitted| {
            sent.after < Some(position) && !matches!(sent.answer, Some(Answer::Refused(_)))
        };
        let mut causes = all.filter(possible).peekable();
        assert!(
            causes.peek().is_some(),
            "{submission_ids:?} was refused, yet took effect at {position}"
        );
        let fresh = causes.any(|sent| !self.remembered(sent, position));
        assert!(fresh, "the id of {submission_ids:?} took effect a second time, at {position}");
    }

    /// Whether the id took effect before `position`, and recently enough to bind this submission.
    /// This follows from the promise alone, not from when records expire.
    fn remembered(&self, sent: &Submitted, position: Position) -> bool {
        let effects =
            sent.txn.read_write_set.request.and_then(|request| self.effects.get(&request.id));
        let mut effects = effects.into_iter().flatten();
        effects.any(|&(first, until)| first < position && sent.time.millis <= until)
    }
}

fn count(run: &Run, tally: &mut Tally) {
    match &run.exec_result {
        ExecResult::Stale(_) => tally.saw(Seen::RunStale),
        ExecResult::Rolled { .. } => tally.saw(Seen::Rehearsed),
        ExecResult::OverAllowance => tally.saw(Seen::OverAllowance),
        ExecResult::Expired => tally.saw(Seen::CopyExpired),
        ExecResult::IdReused { .. } => tally.saw(Seen::IdReused),
        ExecResult::NotCallable(_) => tally.saw(Seen::CallDisabled),
        ExecResult::DateAhead => tally.saw(Seen::DateAhead),
        ExecResult::ClocksDisagree => tally.saw(Seen::ClocksDisagreed),
        ExecResult::WindowEnded => tally.saw(Seen::WindowEnded),
        ExecResult::NeverRan => tally.saw(Seen::NeverRan),
        ExecResult::Evicted => unreachable!("the oracle forgets nothing"),
        ExecResult::Decided(first, _) if *first < run.position => {
            tally.saw(Seen::RepeatAnswered);
            let is_chosen = run.txn.read_write_set.request.is_some_and(|it| it.kind.is_chosen());
            tally.seen[Seen::LateRepeatAnswered] += u64::from(run.is_late);
            tally.seen[Seen::ReceiptAnswered] += u64::from(is_chosen);
        }
        ExecResult::Decided(_, Err(abort)) => match abort.code {
            AbortCode::Rejected => {
                assert_ne!(abort.message, crate::procedures::TIME_WENT_BACK);
                assert_ne!(abort.message, crate::procedures::MISFIRED);
            }
            AbortCode::TooLarge => tally.saw(Seen::TooLarge),
            AbortCode::OutOfFuel => tally.saw(Seen::OutOfFuel),
            AbortCode::VersionUnavailable => tally.saw(Seen::RollBackUnavailable),
            AbortCode::ProcedureDisabled => tally.saw(Seen::CallDisabled),
            _ => {}
        },
        ExecResult::Decided(..) if run.took_effect => match &run.txn.op {
            Op::Call { procedure, .. } if **procedure == *b"gamble" => tally.saw(Seen::Rolled),
            Op::Deploy { .. } => tally.saw(Seen::ModuleDeployed),
            Op::Revise { revision: Revision::RollBack { .. }, .. } => {
                tally.saw(Seen::ModuleRolledBack)
            }
            _ => {}
        },
        ExecResult::Decided(..) | ExecResult::NotOnRecord | ExecResult::Forgotten => {}
    }
}

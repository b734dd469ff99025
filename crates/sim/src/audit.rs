//! Holds each answer that a client gets against the promises.
//!
//! The oracle says what each copy of a request in the log came to. This ties those runs to the
//! submissions that could have caused them: the same request, given to the same sequencer.

use std::time::Duration;

use lockstep_model::{
    AbortCode, Allowance, Digest, HashMap, LogTime, NodeId, Position, Tenant, Verdict,
    catalog::Revision,
    codec,
    txn::{Footprint, Op, Txn},
};
use lockstep_sequencer::{Answer, Refusal, Token};

use crate::{Seen, Tally, oracle::Run};

pub struct Audit {
    request_ttl: Duration,
    /// By token.
    submissions: Vec<Submitted>,
    copies: HashMap<(Digest, NodeId), Copies>,
    /// By request id: where and when it took effect.
    effects: HashMap<Digest, Vec<(Position, LogTime)>>,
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
    tokens: Vec<Token>,
    runs: Vec<Run>,
}

/// The same for every copy of a request, whatever reconnaissance or admission added to it.
fn identity(txn: &Txn) -> Digest {
    match txn.footprint.request {
        Some(request) => Digest::of(&[&request.id.0, &request.fingerprint]),
        None => Digest::of(&[&codec::encode(&(&txn.footprint.accesses, &txn.op))]),
    }
}

impl Audit {
    pub fn new(request_ttl: Duration) -> Audit {
        let (copies, effects) = Default::default();
        Audit { request_ttl, submissions: Vec::new(), copies, effects, told: None }
    }

    pub fn submitted(
        &mut self,
        txn: Txn,
        tenant: Tenant,
        sequencer: NodeId,
        time: LogTime,
    ) -> Token {
        let token = Token(self.submissions.len() as u64);
        self.copies.entry((identity(&txn), sequencer)).or_default().tokens.push(token);
        self.submissions.push(Submitted {
            txn,
            tenant,
            sequencer,
            after: self.told,
            time,
            answer: None,
        });
        token
    }

    fn txn(&self, token: Token) -> &Txn {
        &self.submissions[token.0 as usize].txn
    }

    pub fn answer(&self, token: Token) -> Option<&Answer> {
        self.submissions[token.0 as usize].answer.as_ref()
    }

    pub fn ran(&mut self, run: Run, tally: &mut Tally) {
        count(&run, tally);
        let (key, position) = ((identity(&run.txn), run.origin), run.position);
        let tokens = self.copies.get(&key).map_or(&[][..], |copies| &copies.tokens);
        let faithful = tokens.first().map(|&token| self.txn(token)).is_some_and(|sent| {
            let Footprint { allowance, tenant, .. } = run.txn.footprint;
            let declared = Footprint { allowance, tenant, ..sent.footprint.clone() };
            sent.op == run.txn.op && (sent.op.discovers() || declared == run.txn.footprint)
        });
        assert!(faithful, "nobody submitted what ran at {position}: {:?}", run.txn);
        let tenant_of = |token: &Token| self.submissions[token.0 as usize].tenant;
        let is_senders = tokens.iter().any(|token| tenant_of(token) == run.txn.footprint.tenant);
        assert!(is_senders, "{position} ran as a tenant that did not send it");
        // An allowance may delay a request, but must never be the reason for its outcome.
        if let Verdict::Decided(first, Err(abort)) = &run.verdict
            && (abort.code == AbortCode::OutOfFuel
                || abort.code == AbortCode::TooLarge
                    && abort.message.starts_with("the transaction"))
        {
            let is_full = run.txn.footprint.allowance == Allowance::FULL;
            assert!(is_full || *first < position, "{position} aborted for its allowance");
        }
        if run.took_effect {
            self.check_effect(&run, tokens);
            if let Some(request) = run.txn.footprint.request {
                let effects = self.effects.entry(request.id).or_default();
                tally.seen[Seen::IdForgotten] += u64::from(!effects.is_empty());
                effects.push((position, run.time));
            }
        }
        self.copies.entry(key).or_default().runs.push(run);
    }

    pub fn answered(&mut self, token: Token, answer: Answer) {
        let earlier = self.submissions[token.0 as usize].answer.replace(answer.clone());
        assert_eq!(earlier, None, "{token:?} was answered twice");
        let sent = &self.submissions[token.0 as usize];
        let copies = &self.copies[&(identity(&sent.txn), sent.sequencer)];
        // Real-time order: only a run after all that clients knew beforehand may give the answer.
        let mut runs = copies.runs.iter().rev().take_while(|run| Some(run.position) > sent.after);
        let unfounded = || format!("{token:?} got {answer:?}, and no later run of it says so");

        match &answer {
            Answer::Decided(position, outcome) => {
                let verdict = Verdict::Decided(*position, outcome.clone());
                assert!(runs.any(|run| run.verdict == verdict), "{}", unfounded());
                let first = sent.txn.op == Op::LookUp || !self.remembered(sent, *position);
                assert!(first, "{token:?} got {answer:?}, which is not its id's first answer");
                self.told = self.told.max(Some(*position));
            }
            Answer::Saved(position) => {
                let last = |run: &Run| {
                    !matches!(
                        run.verdict,
                        Verdict::Stale(_) | Verdict::Expired | Verdict::OverAllowance
                    )
                };
                assert!(runs.any(|run| run.position <= *position && last(run)), "{}", unfounded());
                self.told = self.told.max(Some(*position));
            }
            Answer::Refused(refusal) => {
                if *refusal == Refusal::IdReused {
                    assert!(runs.any(|run| run.verdict == Verdict::IdReused), "{}", unfounded());
                }
                for run in copies.runs.iter().filter(|run| run.took_effect) {
                    self.check_effect(run, &copies.tokens);
                }
            }
            Answer::Unknown => {}
        }
    }

    /// An effect needs a submission that was not refused, and whose id was not on record.
    fn check_effect(&self, run: &Run, tokens: &[Token]) {
        let position = run.position;
        let all = tokens.iter().map(|token| &self.submissions[token.0 as usize]);
        let possible = |sent: &&Submitted| {
            sent.after < Some(position) && !matches!(sent.answer, Some(Answer::Refused(_)))
        };
        let mut causes = all.filter(possible).peekable();
        assert!(causes.peek().is_some(), "{tokens:?} was refused, yet took effect at {position}");
        let fresh = causes.any(|sent| !self.remembered(sent, position));
        assert!(fresh, "the id of {tokens:?} took effect a second time, at {position}");
    }

    /// Whether the id took effect before `position`, and recently enough to bind this submission.
    /// This follows from the promise alone, not from when records expire.
    fn remembered(&self, sent: &Submitted, position: Position) -> bool {
        let effects = sent.txn.footprint.request.and_then(|request| self.effects.get(&request.id));
        let mut effects = effects.into_iter().flatten();
        effects.any(|&(first, time)| first < position && sent.time <= time + self.request_ttl)
    }
}

fn count(run: &Run, tally: &mut Tally) {
    match &run.verdict {
        Verdict::Stale(_) => tally.saw(Seen::RunStale),
        Verdict::OverAllowance => tally.saw(Seen::OverAllowance),
        Verdict::Expired => tally.saw(Seen::CopyExpired),
        Verdict::IdReused => tally.saw(Seen::IdReused),
        Verdict::Decided(first, _) if *first < run.position => tally.saw(Seen::RepeatAnswered),
        Verdict::Decided(_, Err(abort)) => match abort.code {
            AbortCode::TooLarge => tally.saw(Seen::TooLarge),
            AbortCode::OutOfFuel => tally.saw(Seen::OutOfFuel),
            AbortCode::VersionUnavailable => tally.saw(Seen::RollBackUnavailable),
            AbortCode::ProcedureDisabled => tally.saw(Seen::CallDisabled),
            _ => {}
        },
        Verdict::Decided(..) if run.took_effect => match run.txn.op {
            Op::Deploy { .. } => tally.saw(Seen::ModuleDeployed),
            Op::Revise { revision: Revision::RollBack { .. }, .. } => {
                tally.saw(Seen::ModuleRolledBack)
            }
            _ => {}
        },
        Verdict::Decided(..) => {}
    }
}

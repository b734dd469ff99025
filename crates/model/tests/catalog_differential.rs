//! Random changes and late copies, far beyond what the catalog remembers. Replicas that prune,
//! checkpoint and restart at different times must agree with each other, and with a list of all versions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lockstep_model::{
    Blob, Digest, Epoch, ExecResult, Output, Position, StateHash,
    catalog::{Catalog, ModuleInfo, Revision},
    codec, limits,
    txn::Op,
};
use proptest::{
    prelude::Rng,
    test_runner::{RngAlgorithm, TestRng},
};

struct Dice(TestRng);

impl Dice {
    fn below(&mut self, limit: u32) -> u32 {
        self.0.next_u32() % limit
    }

    /// A version that is at most `last`: a late one, an early one, or one that is being forgotten.
    fn version(&mut self, last: u32) -> u32 {
        let age = [0, limits::REPLACED_VERSIONS as u32 - 8, self.below(last + 1)];
        last.saturating_sub(age[self.below(3) as usize] + self.below(16))
    }

    fn change(&mut self, version: u32, keeps_code: bool) -> Op {
        let (name, procedure) = ("m".into(), self.below(3).to_string().into());
        let revision = match self.below(if keeps_code { 2 } else { 5 }) {
            0 => Revision::Disable(procedure),
            1 => Revision::Enable(procedure),
            2 => Revision::RollBack { to: None },
            3 => Revision::RollBack { to: Some(self.version(version)) },
            _ => return Op::Deploy { name, version, code: self.below(6).to_string().into() },
        };
        Op::Revise { name, version, revision }
    }
}

#[derive(Default)]
struct Replica {
    catalog: Catalog,
    hash: StateHash,
    disk: BTreeMap<Digest, Bytes>,
    complete: u64,
}

impl Replica {
    fn run(&mut self, op: &Op, epoch: u64) -> ExecResult {
        let result = self.catalog.change(op, at(epoch), &mut self.hash);
        for digest in Vec::from_iter(self.catalog.take_build_loads()) {
            self.catalog.build_loaded(digest, self.disk[&digest].clone());
        }
        result
    }

    fn checkpoint(&mut self, complete: u64, restarts: bool) {
        self.complete = self.complete.max(complete);
        self.catalog.prune(Epoch(complete));
        for (digest, code) in self.catalog.take_build_changes() {
            match code {
                Some(code) => self.disk.insert(digest, code),
                None => self.disk.remove(&digest),
            };
        }
        self.catalog.checkpointed();
        if restarts {
            self.catalog = codec::decode(&codec::encode(&self.catalog.without_code())).unwrap();
            self.catalog.restore_code(|digest| self.disk.get(&digest).cloned().ok_or(())).unwrap();
        }
        assert_eq!(self.hash, self.catalog.hash());
    }
}

fn at(epoch: u64) -> Position {
    Position { epoch: Epoch(epoch), index: 0 }
}

/// The code that the change wants for the version after `before`, if it can have any.
fn wanted_code(op: &Op, before: &[ModuleInfo]) -> Option<Digest> {
    let target = match op {
        Op::Deploy { code, .. } => return Some(Digest::of(&[code])),
        Op::Revise { revision: Revision::RollBack { to: Some(to) }, .. } => {
            before.get((*to as usize).wrapping_sub(1))?
        }
        Op::Revise { revision: Revision::RollBack { to: None }, .. } => {
            let current = before.last()?;
            before[..current.origin as usize].iter().rfind(|it| it.digest != current.digest)?
        }
        _ => before.last()?,
    };
    before.last()?.kept_code().map(|it| it.digest).find(|&it| it == target.digest)
}

fn switch(op: &Op) -> Option<(&Blob, bool)> {
    match op {
        Op::Revise { revision: Revision::Disable(procedure), .. } => Some((procedure, true)),
        Op::Revise { revision: Revision::Enable(procedure), .. } => Some((procedure, false)),
        _ => None,
    }
}

/// What a copy is owed that names the last of these versions.
fn commits(op: &Op, versions: &[ModuleInfo]) -> bool {
    let (named, before) = versions.split_last().unwrap();
    match switch(op) {
        Some((procedure, disables)) => named.disabled.contains(procedure) == disables,
        None => wanted_code(op, before) == Some(named.digest),
    }
}

#[test]
fn replicas_agree_and_no_answer_is_wrong_whatever_has_been_forgotten() {
    let mut dice = Dice(TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let mut replicas: [Replica; 3] = Default::default();
    let (mut all, mut disabled, mut forgotten) = (Vec::<ModuleInfo>::new(), BTreeSet::new(), 0);
    for epoch in 1..60_000 {
        let last = all.len() as u32;
        let is_copy = last > 0 && dice.below(3) == 0;
        let version = if is_copy { dice.version(last).max(1) } else { last + 1 };
        // The code stays for so long at a time that the versions which brought it are forgotten.
        let op = dice.change(version, !is_copy && epoch % 10_000 > 2000);
        let [result, others @ ..] = replicas.each_mut().map(|it| it.run(&op, epoch));
        assert!(others.iter().all(|it| *it == result), "{op:?}");

        match result {
            ExecResult::Decided(position, Ok(Output::Modules(modules))) => {
                if !is_copy {
                    assert_eq!(Some(modules[0].digest), wanted_code(&op, &all));
                    match switch(&op) {
                        Some((procedure, true)) => _ = disabled.insert(procedure.clone()),
                        Some((procedure, false)) => _ = disabled.remove(procedure),
                        None => {}
                    }
                    assert_eq!(modules[0].disabled, disabled);
                    all.push(modules[0].clone());
                }
                let named = &all[version as usize - 1];
                assert!(commits(&op, &all[..version as usize]), "{op:?}");
                assert_eq!((position, &modules[0]), (named.deployed, named));
            }
            ExecResult::Forgotten => forgotten += 1,
            _ => assert!(!is_copy || !commits(&op, &all[..version as usize]), "{op:?}"),
        }

        // The first keeps up, the second restarts, and the third has a task that is stuck for long.
        for (replica, (every, lag)) in replicas.iter_mut().zip([(40, 0), (400, 9), (400, 12_000)]) {
            if dice.below(every) == 0 {
                replica.checkpoint(epoch.saturating_sub(lag), lag > 0);
                let task = at(replica.complete + 1);
                let current = all.iter().rfind(|it| it.deployed < task);
                let read = replica.catalog.read(b"m", 0, task);
                assert_eq!(read.as_ref().map(|it| &it.info), current);
                assert!(read.is_none_or(|it| Digest::of(&[&it.code]) == it.info.digest));
            }
        }
        assert!(replicas.iter().all(|it| it.hash == replicas[0].hash));
    }
    assert!(forgotten > 1000, "only {forgotten} copies came too late");
}

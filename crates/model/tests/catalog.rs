//! A module's history: roll-backs, disabled procedures, repeats, and which code is kept.

use lockstep_model::{
    AbortCode, Blob, Epoch, ExecResult, Output, Position, StateHash,
    catalog::{self, Catalog, Revision},
    codec, limits,
    txn::{Draft, Op, Txn},
};

/// One replica's catalog. Each change has an epoch of its own.
#[derive(Default)]
struct Replica {
    catalog: Catalog,
    hash: StateHash,
    epoch: u64,
}

const BACK: Revision = Revision::RollBack { to: None };

fn back_to(version: u32) -> Revision {
    Revision::RollBack { to: Some(version) }
}

fn at(epoch: u64) -> Position {
    Position { epoch: Epoch(epoch), index: 0 }
}

impl Replica {
    /// Each letter is the code of one version.
    fn with(builds: &str) -> Replica {
        let mut replica = Replica::default();
        builds.chars().for_each(|build| replica.deploy(&build.to_string()));
        replica
    }

    /// Gives the version and the position of a commit. All earlier epochs are complete afterwards.
    fn run(&mut self, op: Op) -> Result<(u32, Position), AbortCode> {
        self.epoch += 1;
        let exec_result = self.catalog.change(&op, at(self.epoch), &mut self.hash);
        self.catalog.prune(Epoch(self.epoch - 1));
        assert_eq!(self.hash, self.catalog.hash());
        match exec_result {
            ExecResult::Decided(at, Ok(Output::Modules(modules))) => Ok((modules[0].version, at)),
            ExecResult::Decided(_, Err(abort)) => Err(abort.code),
            other => panic!("{other:?}"),
        }
    }

    fn next_version(&self) -> u32 {
        self.catalog.find(b"m", at(u64::MAX)).map_or(1, |module| module.info.version + 1)
    }

    fn deploy(&mut self, code: &str) {
        let (version, code) = (self.next_version(), code.to_owned().into());
        self.run(Op::Deploy { name: "m".into(), version, code }).unwrap();
    }

    fn revise_at(
        &mut self,
        version: u32,
        revision: Revision,
    ) -> Result<(u32, Position), AbortCode> {
        self.run(Op::Revise { name: "m".into(), version, revision })
    }

    /// Gives the code that the procedure `other` runs afterwards.
    fn revise(&mut self, revision: Revision) -> Result<String, AbortCode> {
        self.revise_at(self.next_version(), revision)?;
        self.call("other", u64::MAX)
    }

    fn call(&self, procedure: &str, epoch: u64) -> Result<String, AbortCode> {
        let module = self.catalog.callable(&"m".into(), &procedure.into(), at(epoch));
        module
            .map(|module| String::from_utf8_lossy(&module.code).into())
            .map_err(|abort| abort.code)
    }
}

#[test]
fn each_roll_back_goes_further_back_and_never_returns_to_the_code_that_was_rolled_back() {
    let mut replica = Replica::with("abc");
    replica.revise(Revision::Disable("p".into())).unwrap();
    assert_eq!(replica.revise(BACK), Ok("b".into()));
    assert_eq!(replica.revise(BACK), Ok("a".into()));
    assert_eq!(replica.revise(BACK), Err(AbortCode::VersionUnavailable));

    replica.deploy("d");
    assert_eq!(replica.revise(BACK), Ok("a".into()));
    assert_eq!(replica.revise(back_to(3)), Ok("c".into()));
}

#[test]
fn a_late_copy_of_a_revision_gets_the_first_answer_and_changes_nothing() {
    let mut replica = Replica::with("abc");
    let revisions = [BACK, Revision::Disable("p".into()), Revision::Enable("p".into())];
    let mut run_all = || {
        (4..)
            .zip(revisions.clone())
            .map(|(version, it)| replica.revise_at(version, it))
            .collect::<Vec<_>>()
    };
    let first = run_all();
    assert_eq!(first, [Ok((4, at(4))), Ok((5, at(5))), Ok((6, at(6)))]);
    assert_eq!(run_all(), first);
    assert_eq!(replica.call("p", u64::MAX), Ok("b".into()));

    for (version, loser) in [(4, back_to(1)), (5, Revision::Disable("q".into())), (8, BACK)] {
        assert_eq!(replica.revise_at(version, loser), Err(AbortCode::VersionConflict));
    }
}

#[test]
fn the_last_four_builds_can_be_restored_whether_or_not_a_replica_has_freed_the_others() {
    // The code of version 2 is also that of version 4, so it is among the last four.
    for (to, expected) in [(1, None), (2, Some("b")), (3, Some("c")), (6, Some("e")), (7, None)] {
        let expected = expected.map(String::from).ok_or(AbortCode::VersionUnavailable);
        let mut replica = Replica::with("abcbde");
        replica.catalog.prune(Epoch(replica.epoch));
        assert_eq!(replica.call("p", 2), Ok("".into()), "the code of version 1 is freed");
        assert_eq!(replica.call("p", 4), Ok("c".into()));
        assert_eq!(replica.revise(back_to(to)), expected);
    }
    // Version 5 is not settled, so the code of version 1 is still in memory.
    let mut lagging = Replica::with("abcde");
    assert_eq!(lagging.call("p", 2), Ok("a".into()));
    assert_eq!(lagging.revise(back_to(1)), Err(AbortCode::VersionUnavailable));
}

#[test]
fn versions_that_share_code_hold_one_copy_of_it_once_they_are_settled() {
    const CODE_BYTES: usize = 100_000;
    let mut replica = Replica::default();
    replica.deploy(&"x".repeat(CODE_BYTES));
    for procedure in 0..10 {
        replica.revise(Revision::Disable(procedure.to_string().into())).unwrap();
    }
    replica.catalog.prune(Epoch(replica.epoch));
    assert!(codec::encode(&replica.catalog).len() < 2 * CODE_BYTES);
}

#[test]
fn a_procedure_is_disabled_from_its_position_on_through_deploys_and_roll_backs() {
    let mut replica = Replica::with("a");
    replica.revise(Revision::Disable("p".into())).unwrap();
    assert_eq!(replica.call("p", 2), Ok("a".into()));
    assert_eq!(replica.call("p", 3), Err(AbortCode::ProcedureDisabled));

    replica.deploy("b");
    assert_eq!(replica.call("p", u64::MAX), Err(AbortCode::ProcedureDisabled));
    assert_eq!(replica.revise(back_to(1)), Ok("a".into()));
    assert_eq!(replica.call("p", u64::MAX), Err(AbortCode::ProcedureDisabled));
    replica.revise(Revision::Enable("p".into())).unwrap();
    assert_eq!(replica.call("p", u64::MAX), Ok("a".into()));
}

impl Replica {
    /// Disables and enables a procedure in turn. With `prunes`, a checkpoint follows each change.
    fn switch_often(&mut self, times: usize, prunes: bool) {
        for time in 0..times {
            self.epoch += 1;
            let revision = [Revision::Disable, Revision::Enable][time % 2]("p".into());
            let op = Op::Revise { name: "m".into(), version: self.next_version(), revision };
            self.catalog.change(&op, at(self.epoch), &mut self.hash);
            if prunes {
                self.catalog.take_build_changes();
                self.catalog.checkpointed();
                self.catalog.prune(Epoch(self.epoch));
            }
        }
        assert_eq!(self.hash, self.catalog.hash());
    }
}

#[test]
fn the_catalog_stops_growing_however_often_a_module_changes() {
    let mut replica = Replica::with("abc");
    for procedure in 1..limits::DISABLED_PROCEDURES {
        replica.revise(Revision::Disable(format!("{procedure:064}").into())).unwrap();
    }
    let [early, late] = [(); 2].map(|()| {
        replica.switch_often(limits::REPLACED_VERSIONS + 2, true);
        codec::encode(&replica.catalog).len()
    });
    assert!(late <= early && late < 1 << 20, "{early} bytes, and then {late}");
}

#[test]
fn a_copy_of_a_forgotten_change_is_never_called_a_conflict_whatever_a_replica_still_holds() {
    let [pruned, stuck] = [true, false].map(|prunes| {
        let mut replica = Replica::with("ab");
        let other = Op::Deploy { name: "other".into(), version: 1, code: "a".into() };
        replica.run(other.clone()).unwrap();
        replica.run(Op::Deploy { name: "other".into(), version: 2, code: "b".into() }).unwrap();
        replica.switch_often(limits::REPLACED_VERSIONS + 1, prunes);
        if !prunes {
            let calls = [2, 5, 6, 7].map(|epoch| replica.call("p", epoch).ok());
            assert_eq!(calls, [Some("a".into()), Some("b".into()), None, Some("b".into())]);
        }

        let revise = |version, revision| Op::Revise { name: "m".into(), version, revision };
        let copies = [
            Op::Deploy { name: "m".into(), version: 2, code: "b".into() },
            Op::Deploy { name: "m".into(), version: 3, code: "b".into() },
            Op::Deploy { name: "m".into(), version: 3, code: "z".into() },
            revise(3, Revision::Disable("p".into())),
            revise(4, Revision::Enable("p".into())),
            revise(5, Revision::Disable("p".into())),
            other,
        ];
        let results = copies.map(|op| replica.catalog.change(&op, at(u64::MAX), &mut replica.hash));
        (results, replica.hash)
    });
    assert_eq!(pruned, stuck);
    let disabled = pruned.0.map(|result| match result {
        ExecResult::Decided(_, Ok(Output::Modules(modules))) => Some(modules[0].disabled.len()),
        ExecResult::Forgotten => None,
        other => panic!("{other:?}"),
    });
    assert_eq!(disabled, [Some(0), None, None, None, Some(0), Some(1), Some(0)]);
}

#[test]
fn every_kept_build_can_be_restored_after_its_versions_have_been_forgotten() {
    let mut replica = Replica::default();
    for build in ["a", "b", "c", "d"] {
        replica.deploy(build);
        replica.switch_often(4, false);
    }
    replica.roll_back_and_forth([11, 16]);
    replica.switch_often(limits::REPLACED_VERSIONS + 2, false);
    assert_eq!(replica.revise(back_to(2)), Err(AbortCode::VersionUnavailable));
    for (revision, build) in [(BACK, "c"), (BACK, "b"), (BACK, "a"), (back_to(16), "d")] {
        let version = replica.next_version();
        assert_eq!(replica.revise(revision.clone()), Ok(build.into()));
        assert_eq!(replica.revise_at(version, revision).unwrap().0, version, "a repeat");
    }
}

impl Replica {
    /// Pushes all that came before out of the spans, and ends with the code of the second version.
    fn roll_back_and_forth(&mut self, between: [u32; 2]) {
        for version in between.repeat(limits::VERSION_SPANS) {
            self.revise(back_to(version)).unwrap();
        }
    }
}

#[test]
fn a_repeat_of_a_deploy_commits_however_many_switches_have_come_since() {
    let mut replica = Replica::with("a");
    replica.switch_often(limits::REPLACED_VERSIONS + 1, true);
    let repeat = Op::Deploy { name: "m".into(), version: 1, code: "a".into() };
    assert_eq!(replica.run(repeat), Ok((1, at(1))));
    let loser = Op::Deploy { name: "m".into(), version: 1, code: "z".into() };
    assert_eq!(replica.run(loser), Err(AbortCode::VersionConflict));
}

#[test]
fn a_roll_back_can_name_any_version_however_many_switches_have_come_since() {
    let mut replica = Replica::with("a");
    replica.switch_often(2, false);
    replica.deploy("b");
    replica.switch_often(limits::REPLACED_VERSIONS, false);
    assert_eq!(replica.revise(back_to(2)), Ok("a".into()));
}

#[test]
fn the_catalog_stops_growing_however_often_a_modules_code_changes() {
    let mut replica = Replica::with("ab");
    // In the first round, some numbers still take a byte less.
    let [_, early, late] = [(); 3].map(|()| {
        (0..3).for_each(|_| replica.roll_back_and_forth([1, 2]));
        replica.switch_often(limits::REPLACED_VERSIONS + 2, true);
        codec::encode(&replica.catalog).len()
    });
    assert!(late <= early, "{early} bytes, and then {late}");
}

#[test]
#[should_panic(expected = "Forgotten")]
fn known_issue_p10_a_repeat_of_a_deploy_commits_however_late_it_comes() {
    let mut replica = Replica::with("ab");
    replica.roll_back_and_forth([1, 2]);
    replica.switch_often(limits::REPLACED_VERSIONS, true);
    let repeat = Op::Deploy { name: "m".into(), version: 1, code: "a".into() };
    assert_eq!(replica.run(repeat), Ok((1, at(1))));
}

#[test]
#[should_panic(expected = "VersionUnavailable")]
fn known_issue_p10_a_roll_back_can_name_any_version_whose_code_is_kept() {
    let mut replica = Replica::with("a");
    replica.switch_often(2, false);
    replica.deploy("b");
    replica.roll_back_and_forth([1, 4]);
    replica.switch_often(limits::REPLACED_VERSIONS, false);
    assert_eq!(replica.revise(back_to(2)), Ok("a".into()));
}

#[test]
fn replicas_that_disable_different_procedures_have_different_hashes() {
    let hashes = ["p", "q"].map(|procedure| {
        let mut replica = Replica::with("a");
        replica.revise(Revision::Disable(procedure.into())).unwrap();
        replica.hash
    });
    assert_ne!(hashes[0], hashes[1]);
}

#[test]
fn no_caller_can_name_or_list_the_table_of_tokens() {
    let name = || Blob::from(catalog::TOKENS);
    for op in [
        Op::Deploy { name: name(), version: 1, code: "{}".into() },
        Op::Revise { name: name(), version: 2, revision: BACK },
        Op::ReadModule { name: name(), newer_than: 0 },
        Op::Call { module: name(), procedure: "p".into(), args: Vec::new(), discover: true },
    ] {
        assert!(Draft { id: None, accesses: Vec::new(), op }.seal(0).is_err());
    }

    let mut replica = Replica::default();
    replica.run(Txn::write_tokens(1, "{}".into()).op).unwrap();
    assert_eq!(replica.catalog.list(at(9)), []);
    let read = |newer_than| replica.catalog.read(&name(), newer_than, at(9)).map(|it| it.code);
    assert_eq!([read(0), read(1)], [Some("{}".into()), None]);
}

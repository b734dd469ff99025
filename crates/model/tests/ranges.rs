//! Pages and timers, as one transaction sees them.

use std::collections::BTreeMap;

use lockstep_model::{
    AbortCode, Blob, Env, ExecResult, Halt, Outcome, Output, Position, Runtime, Seed, Surroundings,
    Tenant, Topology, Workspace,
    catalog::{Catalog, Module},
    codec, evaluate, limits,
    range::KeyRange,
    timer::{Entry, Timer},
    txn::{Access, Draft, Mutation, Op, Sealed, Txn},
};
use proptest::{collection::vec, prelude::*};

const KEY: &str = r"\{a\}[./0][a-c]{0,2}";

fn workspace(mut accesses: Vec<Access>, rows: &BTreeMap<Blob, Blob>) -> Workspace {
    let mut workspace = Workspace::default();
    Access::normalize(&mut accesses);
    accesses.iter().for_each(|access| workspace.declare_from(access, rows));
    workspace
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_page_is_the_start_of_a_sorted_map_with_the_transactions_own_writes(
        keys in vec(KEY, 0..40),
        writes in vec((KEY, any::<bool>()), 0..5),
        after in prop::option::of(r"\{a\}/[a-c]{0,2}"),
        (limit, reverse) in (1..6usize, any::<bool>()),
    ) {
        let mut rows = BTreeMap::from_iter(keys.into_iter().map(|it| (it.into(), "old".into())));
        let after = after.as_deref().map(str::as_bytes);
        let range = KeyRange { after, reverse, ..KeyRange::first(b"{a}/", limit) };
        let longer = KeyRange { limit: limit + writes.iter().filter(|it| !it.1).count(), ..range };
        let other = KeyRange { reverse: !reverse, ..range };
        let ranges = [range, longer, other].map(|it| it.access().unwrap());
        let keys = writes.iter().map(|(key, _)| Access::write(key.as_str()));
        let mut workspace = workspace(keys.chain(ranges).collect(), &rows);
        for (key, is_put) in writes {
            workspace.set(key.as_bytes(), is_put.then(|| "new".into())).unwrap();
            rows.remove(key.as_bytes());
            rows.extend(is_put.then(|| (key.into(), "new".into())));
        }
        let mut expected = Vec::from_iter(rows.into_iter().filter(|it| it.0.starts_with(b"{a}/")));
        if reverse {
            expected.reverse();
        }
        expected.retain(|it| after.is_none_or(|at| *it.0 != *at && (*it.0 < *at) == reverse));
        expected.truncate(limit);
        prop_assert_eq!(workspace.page(range), Ok(expected));
    }
}

#[test]
fn a_range_allows_only_its_own_page() {
    let rows = BTreeMap::from_iter((0..5).map(|it| (format!("{{a}}/{it}").into(), "1".into())));
    let read = KeyRange::first(b"{a}/", 2);
    let write = KeyRange { write: true, ..read };
    let undeclared = |range: KeyRange| Err(Halt::Undeclared(range.access().unwrap()));

    let mut reader = workspace(vec![read.access().unwrap()], &rows);
    assert_eq!(reader.page(read).unwrap().len(), 2);
    assert!(reader.set(b"{a}/0", None).is_err() && reader.get(b"{a}/2").is_err());
    assert!(reader.scan(b"{a}/").is_err());
    for other in [write, KeyRange { limit: 3, ..read }, KeyRange { reverse: true, ..read }] {
        assert_eq!(reader.page(other), undeclared(other));
    }

    let mut writer = workspace(vec![write.access().unwrap()], &rows);
    writer.page(write).unwrap();
    assert!(writer.set(b"{a}/0", None).is_ok() && writer.set(b"{a}/2", None).is_err());
    assert_eq!(writer.page(write), undeclared(KeyRange { limit: 3, ..write }));
}

#[test]
fn a_transaction_has_at_most_sixteen_ranges() {
    let seal = |count| {
        let range = |it| KeyRange::first(format!("{{{it}}}").as_bytes(), 1).access().unwrap();
        Draft { id: None, accesses: (0..count).map(range).collect(), op: Op::Read }.seal(0)
    };
    assert!(seal(16).is_ok());
    assert!(seal(17).unwrap_err().0.contains("16 ranges"));
}

#[test]
fn a_procedure_cannot_forge_or_remove_a_timer_by_its_key() {
    let timer = Timer::new(b"bank", b"mint", b"mallory").unwrap();
    let (key, mut workspace) = (timer.key(), Workspace::recon());
    let attempts = [
        workspace.set(&key, Some("0".into())),
        workspace.set(&key, None),
        workspace.add(&key, 1).map(drop),
        workspace.deposit(&key, 1),
    ];
    for attempt in attempts {
        assert!(matches!(attempt, Err(Halt::Abort(it)) if it.code == AbortCode::UndeclaredKey));
    }
    timer.set(5, &mut workspace).unwrap();
    assert_eq!(workspace.get(&key), Ok(Some(&"5".into())));
    assert_eq!(Timer::of_key(&key), Some(timer));
}

fn numbered(count: usize) -> BTreeMap<Blob, Blob> {
    BTreeMap::from_iter((0..count).map(|it| (format!("{{a}}/{it:05}").into(), "1".into())))
}

/// Reads the first row of `{a}/`, then the next and so on, and at last a page of `{b}/`.
struct Leafing(usize);

impl Runtime for Leafing {
    fn call(
        &mut self,
        _: &Module,
        _: &Blob,
        _: &[Blob],
        rows: &mut Workspace,
    ) -> Result<Blob, Halt> {
        let mut last = Blob::from("{a}/");
        for _ in 0..self.0 {
            let page = rows.page(KeyRange { after: Some(&last), ..KeyRange::first(b"{a}/", 1) })?;
            last = page[0].0.clone();
        }
        rows.page(KeyRange::first(b"{b}/", 1)).map(|_| last)
    }
}

fn run(txn: &Txn, pages: usize, rows: &mut BTreeMap<Blob, Blob>) -> Outcome {
    let (mut catalog, at) = (Catalog::default(), |index| Position { index, ..Position::default() });
    let deploy = Op::Deploy { name: "m".into(), version: 1, code: "code".into() };
    catalog.change(&deploy, at(0), &mut Default::default());
    let mut workspace = workspace(txn.read_write_set.accesses.clone(), rows);
    let env = Env::at(at(1));
    let (result, _) =
        evaluate(txn, env, false, None, &mut workspace, &catalog, &mut Leafing(pages));
    let ExecResult::Decided(_, outcome) = result else { panic!("it ended as {result:?}") };
    for (key, value) in workspace.take_changes() {
        rows.remove(&key);
        rows.extend(value.map(|value| (key, value)));
    }
    outcome
}

fn update(mutations: &[Mutation]) -> Txn {
    let op = Op::Update { checks: Vec::new(), mutations: mutations.into() };
    let mut sealed = Sealed::new(Some(b"id"), Vec::new(), op, || 0).unwrap();
    let request = sealed.txn().read_write_set.request;
    sealed.widen_ranges();
    assert_eq!(sealed.txn().read_write_set.request, request);
    codec::decode(&sealed.encode_for(Default::default()).1).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn an_update_does_what_its_mutations_do_one_by_one_and_keeps_its_fingerprint(
        keys in vec(KEY, 0..40),
        steps in vec((0..3, r"\{a\}([./][ab]{0,2})?", 1..4u32), 1..8),
    ) {
        let mutations = Vec::from_iter(steps.into_iter().map(|(kind, key, rows)| match kind {
            0 => Mutation::Put(key.into(), "new".into()),
            1 => Mutation::Delete(key.into()),
            _ => Mutation::DeleteFirst(key.into(), rows),
        }));
        let mut rows = BTreeMap::from_iter(keys.into_iter().map(|it| (it.into(), "old".into())));
        let mut expected = rows.clone();
        for one in mutations.chunks(1) {
            run(&update(one), 0, &mut expected).unwrap();
        }
run(&update(&mutations), 0, &mut rows).unwrap();
        prop_assert_eq!(rows, expected);
    }
}

#[test]
fn the_longest_page_may_follow_a_removal_and_is_never_short_of_rows_that_exist() {
    let longest = KeyRange::first(b"{a}/", limits::TXN_ROWS);
    let page = |access: &Access, count| {
        let mut rows =
            workspace(vec![access.clone(), Access::write("{a}/00000")], &numbered(count));
        rows.set(b"{a}/00000", None).unwrap();
        rows.page(longest).map(|page| page.len()).map_err(|halt| match halt {
            Halt::Abort(abort) => abort.code,
            Halt::Undeclared(access) => panic!("it wants {access:?}"),
        })
    };
    let (prefix, range) = (Access::read("{a}/").as_prefix(), longest.access().unwrap());
    for access in [&prefix, &range] {
        assert_eq!(page(access, 3), Ok(2));
    }
    assert_eq!(page(&prefix, limits::TXN_ROWS), Ok(limits::TXN_ROWS - 1));
    assert_eq!(page(&range, limits::TXN_ROWS + 1), Err(AbortCode::TooLarge));
}

#[test]
fn a_caller_who_may_not_read_gets_any_number_of_pages_under_its_prefix() {
    let accesses =
        vec![Access::read("{a}/").as_prefix(), KeyRange::first(b"{b}/", 1).access().unwrap()];
    let op = Op::Call { module: "m".into(), procedure: "p".into(), args: vec![], discover: false };
    let mut txn = Draft { id: None, accesses, op }.seal(0).unwrap();
    txn.conceal_untouched_rows(&Topology { partitions: 1, lanes: 1 }.into());
    for pages in [16, 17, 100] {
        assert_eq!(
            run(&txn, pages, &mut numbered(200)),
            Ok(Output::Value(format!("{{a}}/{:05}", pages - 1).into()))
        );
    }
}

#[test]
fn each_tokens_timers_get_a_tenant_of_their_own_unless_their_keys_were_declared() {
    let timer = Timer::new(b"shop", b"close", b"lot").unwrap();
    let tenant_of = |token, mut rows: Workspace| {
        let seed =
            Seed::Secret { key: Default::default(), salt: 0, receipts_since: Default::default() };
        rows.surroundings = Surroundings::new(Env { seed, ..Env::default() }, None).of(token);
        timer.set(5, &mut rows).unwrap();
        rows.changes().find_map(|(key, _)| Entry::of_key(key)).unwrap().tenant
    };
    let [one, other] = [2, 3].map(|token| tenant_of(Tenant(token), Workspace::recon()));
    assert!(one != other && one != Tenant::TIMERS);
    assert_eq!(tenant_of(one, Workspace::recon()), one);
    let keys =
        [timer.key(), Entry { tenant: Tenant::TIMERS, at_ms: 0, timer: timer.clone() }.key()];
    let declared = workspace(keys.map(Access::write).into(), &BTreeMap::new());
    assert_eq!(tenant_of(Tenant(2), declared), Tenant::TIMERS);
}

//! Pages and timers, as one transaction sees them.

use std::collections::BTreeMap;

use lockstep_model::{
    AbortCode, Blob, Halt, Workspace,
    range::KeyRange,
    timer::Timer,
    txn::{Access, Draft, Op},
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

use super::*;

#[test]
fn nested_prefixes_allow_what_any_of_them_allows_in_either_order() {
    let mut prefixes = [Access::write("{a}/b"), Access::read("{a}/bb"), Access::read("{a}/")];
    for _ in 0..2 {
        let mut workspace = Workspace::default();
        for prefix in &prefixes {
            workspace.declare_prefix(&prefix.clone().as_prefix(), []);
        }
        let keys: [&[u8]; 5] = [b"{a}", b"{a}/a", b"{a}/bc", b"{a}/c", b"{a}0"];
        assert_eq!(keys.map(|key| workspace.get(key).is_ok()), [false, true, true, true, false]);
        let writable = keys.map(|key| workspace.set(key, None).is_ok());
        assert_eq!(writable, [false, false, true, false, false]);
        prefixes.reverse();
    }
}

#[test]
fn a_key_that_is_declared_for_deposits_shows_nothing_of_its_value() {
    let mut workspace = Workspace::default();
    workspace.reset(Allowance::MIN);
    workspace.declare_key(&Access::deposit("fees"), Some(vec![b'x'; 100_000].into()));
    workspace.declare_key(&Access::read("price"), None);
    workspace.declare_key(&Access::write("wallet"), Some("1".into()));
    for key in ["fees", "fees", "wallet"] {
        workspace.deposit(key.as_bytes(), i64::MAX).unwrap();
    }
    assert_eq!(workspace.get(b"fees"), Err(Halt::Undeclared(Access::read("fees"))));
    assert_eq!(workspace.set(b"fees", None), Err(Halt::Undeclared(Access::write("fees"))));
    assert_eq!(workspace.deposit(b"price", 1), Err(Halt::Undeclared(Access::deposit("price"))));
    assert_eq!(workspace.get(b"wallet"), Ok(Some(&"9223372036854775808".into())));
    assert!(workspace.deposits().eq([(&"fees".into(), 2 * Amount::from(i64::MAX))]));
    assert!(!workspace.is_over_allowance());
}

#[test]
fn a_deposit_into_a_written_key_keeps_a_value_of_the_greatest_length() {
    let (mut workspace, longest) = (Workspace::default(), "x".repeat(limits::VALUE_BYTES));
    workspace.reset(Allowance::FULL);
    workspace.declare_key(&Access::write("castle"), Some(longest.clone().into()));
    (0..2).for_each(|_| workspace.deposit(b"castle", 5).unwrap());
    let longer = Blob::from(longest + " + 10");
    assert_eq!(workspace.get(b"castle"), Ok(Some(&longer)));
    assert!(workspace.set(b"castle", Some(longer)).is_err());
}

#[test]
fn a_deposit_becomes_a_write_if_its_key_can_be_seen_or_it_is_one_too_many() {
    let is_deposit = |other: Access| {
        let mut accesses = vec![Access::deposit("{a}/fees"), other];
        Access::normalize(&mut accesses);
        let fees = accesses.iter().find(|it| !it.prefix && *it.key == *b"{a}/fees").unwrap();
        assert!(fees.may_change());
        fees.is_deposit()
    };
    assert!(is_deposit(Access::deposit("{a}/fees")));
    assert!(is_deposit(Access::write("{a}/i/").as_prefix()));
    assert!(!is_deposit(Access::read("{a}/fees")));
    assert!(!is_deposit(Access::read("{a}/").as_prefix()));
    assert!(!is_deposit(Access::read("{a}/fees").as_prefix()));

    let mut many = (0..20).map(|number| Access::deposit(number.to_string())).collect();
    Access::normalize(&mut many);
    assert_eq!(many.iter().filter(|it| it.is_write()).count(), 20 - limits::DEPOSIT_KEYS);
}

/// Each would otherwise be inserted before all the prefix's rows, which takes quadratic time.
#[test]
fn absent_keys_within_a_prefix_take_no_cells_and_keep_their_rights() {
    let mut workspace = Workspace::default();
    workspace.declare_prefix(&Access::read("{a}/").as_prefix(), [("{a}/z".into(), "1".into())]);
    workspace.declare_key(&Access::read("{a}/read"), None);
    workspace.declare_key(&Access::write("{a}/written"), None);
    assert_eq!(workspace.cells.len(), 1);
    assert_eq!(workspace.get(b"{a}/read"), Ok(None));
    assert!(workspace.set(b"{a}/read", None).is_err());
    assert_eq!(workspace.add(b"{a}/written", 2), Ok(2));
    assert!(workspace.changes().eq([(&"{a}/written".into(), Some(&"2".into()))]));

    workspace.reset(Allowance::FULL);
    assert!(workspace.set(b"{a}/written", None).is_err());
}

#[test]
fn created_keys_take_their_place_among_the_declared_ones() {
    let mut workspace = Workspace::default();
    let prefix = Access::write("{a}/").as_prefix();
    workspace.declare_prefix(&prefix, [("{a}/2".into(), "old".into())]);
    for key in [b"{a}/3", b"{a}/2", b"{a}/1"] {
        workspace.set(key, Some("new".into())).unwrap();
    }
    assert_eq!(workspace.get(b"{a}/3"), Ok(Some(&"new".into())));
    let rows = ["{a}/1", "{a}/2", "{a}/3"].map(|key| (Blob::from(key), Blob::from("new")));
    assert_eq!(workspace.scan(b"{a}/").unwrap(), rows);
    assert!(workspace.changes().eq(rows.iter().map(|(key, value)| (key, Some(value)))));
}

//! Keys that hold a call's position, and the calls that it sends, as one transaction sees them.

use std::collections::BTreeMap;

use lockstep_model::{
    AbortCode, Blob, Digest, Env, Epoch, Halt, Position, Seed, Surroundings, Workspace,
    range::KeyRange,
    timer::{
        Firing, Timer, keys,
        parcel::{self, MAX_CALLS, PLACEHOLDER},
    },
    txn::Access,
};
use proptest::prelude::*;

fn declaring(accesses: &[Access]) -> (Workspace, String) {
    let mut workspace = Workspace::default();
    accesses.iter().for_each(|access| workspace.declare_from(access, &BTreeMap::new()));
    workspace.set_allowance(lockstep_model::Allowance::FULL);
    let position = String::from_utf8(workspace.surroundings.position().into()).unwrap();
    (workspace, position)
}

fn range(prefix: &str, write: bool) -> Access {
    KeyRange { write, ..KeyRange::first(prefix.as_bytes(), 1) }.access().unwrap()
}

fn code_of(result: Result<(), Halt>) -> Option<AbortCode> {
    if let Err(Halt::Abort(abort)) = result { Some(abort.code) } else { None }
}

#[test]
fn only_a_key_with_the_calls_own_position_may_be_inserted_and_only_in_a_written_range() {
    let (mut rows, position) = declaring(&[range("{a}/w/", true), range("{a}/r/", false)]);
    let mut put = |key: String| rows.set(key.as_bytes(), Some("1".into()));
    assert_eq!(put(format!("{{a}}/w/5/{position}/x")), Ok(()));
    let other = format!("{{a}}/w/5/1{}", &position[1..]);
    assert_eq!(put(other.clone()), Err(Halt::Undeclared(Access::write(other))));
    let wanted = Halt::Undeclared(range("{a}/r/5/", true));
    assert_eq!(put(format!("{{a}}/r/5/{position}")), Err(wanted));
    assert_eq!(code_of(put(format!("{{{position}}}"))), Some(AbortCode::UndeclaredKey));
    let timer = Timer::new(b"m", b"p", position.as_bytes()).unwrap();
    assert_eq!(code_of(timer.set(5, &mut rows)), Some(AbortCode::UndeclaredKey));
    assert!(rows.inserted_keys().eq([&Blob::from(format!("{{a}}/w/5/{position}/x"))]));
}

#[test]
fn positions_sort_in_their_order_and_differ_between_clusters() {
    let name = |epoch, index, cluster: &[u8]| {
        let position = Position { epoch: Epoch(epoch), index };
        let env = Env { seed: Seed::Known(Digest::of(&[cluster])), ..Env::at(position) };
        Surroundings::new(env, None).position().to_vec()
    };
    assert!([(9, 10), (10, 9), (10, 10), (1 << 39, 0)].map(|(e, i)| name(e, i, b"a")).is_sorted());
    assert_ne!(name(1, 1, b"a"), name(1, 1, b"b"));
}

#[test]
fn the_most_calls_of_the_greatest_size_fit_in_a_parcel_and_no_procedure_can_write_one() {
    let (mut rows, _) = declaring(&[Access::write(PLACEHOLDER)]);
    let timer = Timer::new(&[b'm'; 64], &[b'p'; 64], &[b','; 512]).unwrap();
    let one = keys::with(b"", &[b'k'; 1010], 0, keys::WRITE).unwrap();
    let list = keys::with(&one, &[b'l'; 1010], 0, keys::DEPOSIT).unwrap();
    assert!(keys::with(&list, b"another", 0, 0).is_err());
    (0..MAX_CALLS).for_each(|_| timer.clone().send(u64::MAX, &list, &mut rows).unwrap());
    assert_eq!(code_of(timer.send(0, b"", &mut rows)), Some(AbortCode::TooLarge));
    let value = rows.get(PLACEHOLDER.as_bytes()).unwrap().unwrap().clone();
    let names = BTreeMap::from_iter(parcel::calls(&value).map(|it| (it.timer.key(), it.keys)));
    assert!(names.len() == MAX_CALLS as usize && names.values().all(|it| *it == list));
    assert_eq!(code_of(rows.set(PLACEHOLDER.as_bytes(), None)), Some(AbortCode::UndeclaredKey));
}

const PARCEL: &[u8] = b"{lockstep/timers/14}/due/!8f3a61c2d07745be";

#[test]
fn a_stored_parcel_stays_readable() {
    let value =
        b"56:0 market.pay@000000005120.0000003.5d01ab7e.0/3:ann,2:30,,19:15:4 0 {ann}/coins,,";
    let [firing] = &Firing::of_row(PARCEL, value)[..] else { panic!("it has one call") };
    assert_eq!(firing.entry.timer.argument, "3:ann,2:30,".into());
    let accesses = firing.fire(0, 0).read_write_set.accesses;
    assert_eq!(accesses, [Access::deposit("{ann}/coins"), Access::write(PARCEL)]);
}

proptest! {
    #[test]
    fn whatever_keys_a_call_carries_it_can_be_fired_and_put_off(
        parts in prop::collection::vec((0..9u8, 0..3u8, r"(\{a\}|\{lockstep/timers/send\})?[a-z{}]{0,3}"), 0..60),
    ) {
        let field = |text: String| format!("{}:{text},", text.len());
        let part = |(flags, limit, key)| field(format!("{} {limit} {key}", flags % 5 * (flags / 5)));
        let list = String::from_iter(parts.into_iter().map(part));
        let value = field("0 m.p@1/x".into()) + &field(list);
        for firing in Firing::of_row(PARCEL, value.as_bytes()) {
            for txn in [firing.fire(0, 0), firing.postpone("why", 1, 0)] {
                prop_assert!(txn.read_write_set.accesses.contains(&Access::write(PARCEL)));
            }
        }
    }
}

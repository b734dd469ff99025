use lockstep_model::limits;

use super::*;

const LIMIT: usize = 64 << 10;

fn finish_load(cache: &mut Cache, load: Load, stopped_at: Option<Blob>) {
    let started = cache.start_loads(1);
    cache.fill(Loaded { load, rows: Vec::new(), stopped_at }, started);
}

fn evict(cache: &mut Cache) {
    cache.evict(|_| Pin::Nothing, |_| false, usize::MAX, &mut Counters::default());
}

#[test]
fn what_stays_in_the_cache_moves_to_new_memory_as_other_rows_come_and_go() {
    let mut cache = Cache::new(LIMIT, 1);
    let key = |tag, number: usize| Blob::from(format!("{{{tag}}}/{number:0100}"));
    let value = Blob::from(vec![7; 600]);
    finish_load(&mut cache, Load::Tag("kept".into()), None);
    finish_load(&mut cache, Load::Tag("passing".into()), None);
    finish_load(&mut cache, Load::Tag("cold".into()), Some(key("cold", 1)));
    finish_load(&mut cache, Load::Key(key("cold", 5)), None);
    (0..600).for_each(|number| cache.write(&key("kept", number), Some(&value)));
    let addresses = |cache: &mut Cache| -> Vec<_> {
        let Contents::Loose(cold) = &cache.groups[2].contents else { panic!() };
        let gap = cold.covered.first_gap(&key("cold", 0)).unwrap().as_ptr();
        let row = |number| cache.get(&key("kept", number)).unwrap().unwrap().as_ptr();
        (0..600).map(row).chain([gap]).collect()
    };
    let (bytes, mut unmoved) = (cache.bytes(), BTreeMap::new());
    unmoved.extend(addresses(&mut cache).into_iter().enumerate());
    for number in 0..600 {
        cache.write(&key("passing", number), Some(&value));
        cache.write(&key("passing", number), None);
        cache.relocate(1);
        let now = addresses(&mut cache);
        unmoved.retain(|&at, old| now[at] == *old);
    }
    assert_eq!((unmoved.len(), cache.bytes()), (0, bytes));
    assert!((0..600).all(|number| cache.get(&key("kept", number)) == Ok(Some(&value[..]))));
    assert_eq!(cache.get(&key("cold", 0)), Ok(None));
    assert_eq!(cache.get(&key("cold", 5)), Ok(None));
    assert!(cache.get(&key("cold", 3)).is_err());
}

/// The writer adds tags where the moving has yet to come, and empties them once it has passed.
#[test]
fn a_writer_cannot_stay_ahead_of_the_moving_of_rows() {
    const LIVE_ROWS: usize = 100;
    let mut cache = Cache::new(LIMIT, 1);
    let key = |number: usize| Blob::from(format!("{{{number}}}"));
    let value = Blob::from(vec![7; 4000]);
    let (mut address, mut moved_at) = (std::ptr::null(), 0);
    for number in 0..20 * LIVE_ROWS {
        finish_load(&mut cache, Load::Tag(number.to_string().into()), None);
        cache.write(&key(number), Some(&value));
        if number > LIVE_ROWS {
            cache.write(&key(number - LIVE_ROWS), None);
        }
        cache.relocate(usize::MAX);
        let now = cache.get(&key(0)).unwrap().unwrap().as_ptr();
        if now != address {
            (address, moved_at) = (now, number);
        }
        assert!(number - moved_at < 3 * LIVE_ROWS, "not moved from {moved_at} to {number}");
    }
}

#[test]
fn a_roomy_cache_moves_a_row_about_once_for_each_half_of_its_limit_that_is_allocated() {
    const ROWS_PER_LIMIT: usize = 1000;
    let value = Blob::from(vec![7; 4000]);
    let mut cache = Cache::new(ROWS_PER_LIMIT * value.len(), 1);
    ["kept", "passing"]
        .into_iter()
        .for_each(|it| finish_load(&mut cache, Load::Tag(it.into()), None));
    cache.write(b"{kept}", Some(&value));
    let moves = (0..5 * ROWS_PER_LIMIT).filter(|_| {
        let before = cache.get(b"{kept}").unwrap().unwrap().as_ptr();
        cache.write(b"{passing}", Some(&value));
        cache.write(b"{passing}", None);
        cache.relocate(usize::MAX);
        cache.get(b"{kept}").unwrap().unwrap().as_ptr() != before
    });
    assert_eq!(moves.count(), 10);
}

#[test]
fn long_keys_that_do_not_exist_count_against_the_limit() {
    let mut cache = Cache::new(LIMIT, 1);
    for number in 0..1000 {
        finish_load(&mut cache, Load::Tag(format!("{number:01000}").into()), None);
        evict(&mut cache);
    }
    assert!(cache.groups.len() * 1000 < 2 * LIMIT, "{} tags", cache.groups.len());
}

#[test]
fn a_cache_full_of_locked_tags_is_not_searched_in_every_turn_but_still_drops_the_others() {
    let (mut cache, looks) = (Cache::new(0, 1), Cell::new(0));
    (0..2000).for_each(|it| finish_load(&mut cache, Load::Tag(it.to_string().into()), None));
    let pin = |tag: &Blob| {
        looks.set(looks.get() + 1);
        if tag.ends_with(b"99") { Pin::Nothing } else { Pin::SomeKeys }
    };
    (0..200).for_each(|_| cache.evict(pin, |_| false, 2000, &mut Counters::default()));
    assert_eq!(cache.groups.len(), 1980);
    assert!(looks.get() < 10_000, "{looks:?}");
}

#[test]
fn an_idle_players_wallet_outlasts_the_items_in_the_cache_but_not_for_ever() {
    let mut cache = Cache { ceded_bytes: LIMIT, ..Cache::new(LIMIT, 1) };
    finish_load(&mut cache, Load::Tag("ann".into()), None);
    for value in [b"5", b"3"] {
        cache.write(b"{ann}/wallet", Some(value));
    }
    cache.write(b"{ann}/axe", Some(&[7; 6000]));
    let (_, checkpoint_number) = cache.take_write_buffer();
    cache.checkpointed(checkpoint_number);
    (0..10).for_each(|_| evict(&mut cache));
    assert_eq!(cache.get(b"{ann}/wallet"), Ok(Some(&b"3"[..])));
    assert_eq!(cache.get(b"{ann}/axe"), Err(Load::Key("{ann}/axe".into())));
    (0..20).for_each(|_| evict(&mut cache));
    assert_eq!(cache.bytes(), 0);
}

#[test]
fn a_cache_that_has_been_full_forgets_a_players_stored_items_at_the_next_trade() {
    let key = |name: &str| Blob::from(format!("{{ann}}/{name}"));
    let known_after_a_trade = |was_full: bool| {
        let mut cache = Cache::new(0, 1);
        finish_load(&mut cache, Load::Tag("ann".into()), Some(Blob::default()));
        cache.limit = if was_full { 0 } else { LIMIT };
        cache.evict(|_| Pin::SomeKeys, |_| true, usize::MAX, &mut Counters::default());
        cache.limit = LIMIT;
        let write = |cache: &mut Cache, name, value: Option<&[u8]>| {
            finish_load(cache, Load::Key(key(name)), None);
            cache.write(&key(name), value);
        };
        write(&mut cache, "wallet", Some(b"5"));
        write(&mut cache, "bought", Some(&[7; 250]));
        write(&mut cache, "offered", Some(&[7; 250]));
        write(&mut cache, "sold", None);
        cache.presume(&key("viewed"), &[7; 250]);
        let (_, checkpoint_number) = cache.take_write_buffer();
        cache.checkpointed(checkpoint_number);
        write(&mut cache, "unstored", Some(&[7; 250]));
        cache.warm([(&b"ann"[..], &[Access::write(key("offered"))][..])].into_iter());
        ["wallet", "bought", "offered", "sold", "viewed", "unstored"]
            .map(|name| cache.get(&key(name)).is_ok())
    };
    assert_eq!(known_after_a_trade(false), [true; 6]);
    assert_eq!(known_after_a_trade(true), [true, false, true, false, true, true]);
}

#[test]
fn a_busy_tag_does_not_remember_every_empty_prefix_for_ever() {
    let mut cache = Cache::new(LIMIT, 1);
    finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
    let prefix = |number| Blob::from(format!("{{shop}}/order/{number:0100}/"));
    for number in 0..2000 {
        let load = cache.scan(&prefix(number), |_, _| true).unwrap_err();
        finish_load(&mut cache, load, None);
        cache.scan(&prefix(number), |_, _| true).unwrap();
        evict(&mut cache);
    }
    let known = (0..2000).filter(|&number| cache.scan(&prefix(number), |_, _| true).is_ok());
    assert!(known.count() * 200 < LIMIT);
}

/// It would otherwise load the tag again, without the writes since the last checkpoint.
#[test]
fn a_tag_whose_name_has_changed_does_not_pass_for_cold() {
    let mut cache = with_a_large_tag();
    cache.groups[0].tag.flip_bit(0);
    assert!(crate::unless_cache_changes(|| _ = cache.get(&order(0))).is_none());
}

#[test]
fn a_tag_whose_prefixes_are_always_in_use_is_shed_but_only_once_for_each_task() {
    let mut cache = Cache::new(LIMIT, 1);
    finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
    let mut load_beside = |finished, numbers: std::ops::Range<u32>| {
        for number in numbers {
            let rows = vec![(order(number), vec![0; limits::VALUE_BYTES].into())];
            let load = Load::Prefix { prefix: order(number), from: order(number) };
            let started = cache.start_loads(1);
            cache.fill(Loaded { load, rows, stopped_at: None }, started);
            let pin = |_: &Blob| Pin::Prefixes { finished };
            cache.evict(pin, |_| false, usize::MAX, &mut Counters::default());
        }
        cache.bytes() / limits::VALUE_BYTES
    };
    assert!((1..20).all(|task| load_beside(task, 30 * task..30 * task + 30) < 160));
    assert!(load_beside(20, 1000..1400) > 250, "one task can load all that it needs");
}

/// A cache with room for everything, which has read only the start of the tag `shop`.
fn with_a_large_tag() -> Cache {
    let mut cache = Cache::new(1 << 30, 1);
    finish_load(&mut cache, Load::Tag("shop".into()), Some("{shop}/a".into()));
    cache
}

fn order(number: u32) -> Blob {
    format!("{{shop}}/order/{number:06}/").into()
}

/// Checks that `probe` takes about as much CPU time after 30,000 calls of `grow` as after 300.
/// Work in proportion to their number would take a hundred times as long.
fn assert_flat(grow: impl Fn(&mut Cache, u32), probe: impl Fn(&mut Cache)) {
    let [few, many] = [300, 30_000].map(|count| {
        let mut cache = with_a_large_tag();
        (0..count).for_each(|number| grow(&mut cache, number));
        let time = |_| {
            let start = cpu_time::ThreadTime::now();
            (0..100).for_each(|_| probe(&mut cache));
            start.elapsed()
        };
        (0..5).map(time).min().unwrap()
    });
    assert!(many < 10 * few, "{many:?} against {few:?}");
}

fn scan_finds_nothing(cache: &mut Cache) {
    while let Err(load) = cache.scan(&"{shop}/order/".into(), |_, _| panic!("a row")) {
        finish_load(cache, load, None);
    }
}

#[test]
fn a_scan_does_not_pay_for_keys_that_were_looked_for_in_vain() {
    let look_for = |cache: &mut Cache, number| {
        finish_load(cache, Load::Key(order(number)), None);
        assert_eq!(cache.get(&order(number)), Ok(None));
    };
    assert_flat(look_for, scan_finds_nothing);
}

#[test]
fn a_scan_does_not_pay_for_keys_that_were_deleted() {
    let create_and_delete = |cache: &mut Cache, number| {
        finish_load(cache, Load::Key(order(number)), None);
        for value in [Some(&b"1"[..]), None] {
            cache.write(&order(number), value);
        }
    };
    assert_flat(create_and_delete, scan_finds_nothing);
}

#[test]
fn a_load_of_an_empty_prefix_does_not_pay_for_the_others() {
    let load = |cache: &mut Cache, number| {
        finish_load(cache, Load::Prefix { prefix: order(number), from: order(number) }, None)
    };
    assert_flat(|cache, number| load(cache, 2 * number), |cache| load(cache, 1));
}

#[test]
fn a_slow_load_does_not_bring_back_a_deleted_key_even_after_its_tag_is_shed() {
    let (mut cache, key) = (with_a_large_tag(), order(0));
    let old = || Loaded {
        load: Load::Key(key.clone()),
        rows: vec![(key.clone(), "old".into())],
        stopped_at: None,
    };
    let started = cache.start_loads(2);
    cache.fill(old(), started);
    cache.write(&key, None);
    let (_, checkpoint_number) = cache.take_write_buffer();
    cache.checkpointed(checkpoint_number);
    finish_load(&mut cache, Load::Key(order(1)), None);

    cache.limit = 0;
    evict(&mut cache);
    assert!(cache.get(&order(1)).is_err(), "the tag was shed");
    cache.fill(old(), started);
    assert_eq!(cache.get(&key), Ok(None));
}

#[test]
fn new_keys_need_no_job_until_they_have_taken_half_of_the_time() {
    let (mut cache, tuning) = (with_a_large_tag(), crate::context::default_tuning());
    cache.at_once.store = Some(std::sync::Arc::new(crate::checkpoint::tests::Disk::default()));
    let mut keys = (0..).map(order);
    let mut loaded_by = |micros, index| {
        cache.at_once.renew_budget(lockstep_model::Time { micros }, &tuning);
        keys.by_ref().take(100_000).take_while(|key| cache.need_or_load(index, key).is_ok()).count()
    };
    assert_eq!(loaded_by(60_000_000, 100), 0, "a wide task's later keys are left to jobs");
    assert_eq!(loaded_by(60_000_000, 0), 5000, "a long rest saves up only a little");
    assert_eq!(loaded_by(60_001_000, 0), 500);
}

/// The load waits in its queue while the tag is packed, stored and evicted. It then finds no such row.
#[test]
fn a_late_load_of_a_key_does_not_hide_the_pack_that_now_holds_it() {
    let mut cache = Cache::new(LIMIT, 1);
    finish_load(&mut cache, Load::Key(order(0)), None);
    assert_eq!(cache.get(&order(0)), Err(Load::Tag("shop".into())));
}

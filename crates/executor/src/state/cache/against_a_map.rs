//! The cache and its store behave like a plain map, whatever form the tags take, however late loads run and
//! return, and whenever checkpoints land.

use std::{sync::Arc, time::Duration};

use lockstep_model::{
    Memory, StateHash, Time,
    store::{StateStore, View},
};

use super::*;
use crate::{
    checkpoint::tests::Disk, context::default_tuning, read_slot, repair::weight::weight_of,
    row_order, state::LoadGroup,
};

type Map = BTreeMap<Blob, Blob>;

const TAGS: [&str; 3] = ["a", "b", "long"];

struct Story {
    random: fastrand::Rng,
    settings: Settings,
    cache: Cache,
    store: Arc<Disk>,
    now: Time,
    map: Map,
    /// Loads that have been asked for, that have started, and that have read the store.
    queued: Vec<Load>,
    started: Vec<(Load, CheckpointNumber)>,
    finished: Vec<(Loaded, CheckpointNumber)>,
    /// A checkpoint with the map as it was taken, and one that is stored but not yet known to be.
    taken: Option<(WriteBuffer, CheckpointNumber, Map)>,
    stored: Option<CheckpointNumber>,
    hash: StateHash,
    counters: Counters,
}

fn take_any<T>(items: &mut Vec<T>, random: &mut fastrand::Rng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(random.usize(..items.len())))
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut random = fastrand::Rng::with_seed(seed);
        let settings = Settings {
            pack_bytes: random.choice([0, 40, 100, 200, 512]).unwrap(),
            memory: Memory {
                cache_bytes: random.choice([0, 300, 4000, 1 << 20]).unwrap(),
                ..Settings::default().memory
            },
            ..Settings::default()
        };
        Story {
            cache: Cache::of_store(&settings, SlotSums::default(), seed),
            store: Arc::default(),
            now: Time::default(),
            random,
            settings,
            map: Map::new(),
            queued: Vec::new(),
            started: Vec::new(),
            finished: Vec::new(),
            taken: None,
            stored: None,
            hash: StateHash::default(),
            counters: Counters::default(),
        }
    }

    fn key(&mut self) -> Blob {
        let (tag, number) = (self.random.choice(TAGS).unwrap(), self.random.u8(..2));
        match self.random.u8(..8) {
            0 => tag.into(),
            1 => format!("{}{{{tag}}}", ["x", "~"][usize::from(number)]).into(),
            2 if tag == "long" => format!("{{{tag}}}/j/{number:0300}").into(),
            2..5 => format!("{{{tag}}}/i/{number}").into(),
            _ => format!("{{{tag}}}/j/{number}").into(),
        }
    }

    fn value(&mut self) -> Option<Blob> {
        let byte = self.random.u8(..);
        match self.random.u8(..20) {
            0 => Some(layout::STUB.into()),
            1 => Some(vec![byte; self.random.choice([300, 1024, 1025, 5000]).unwrap()].into()),
            2..10 => Some(vec![byte; self.random.usize(..30)].into()),
            _ => None,
        }
    }

    fn read_and_write(&mut self) -> Result<(), Load> {
        let (key, value) = (self.key(), self.value());
        if self.cache.need_or_load(0, &key).is_ok() {
            self.cache.need(&key).unwrap();
        }
        assert_eq!(self.cache.need(&key), self.cache.get(&key).map(|_| ()));
        assert_eq!(self.cache.get(&key)?, self.map.get(&key).map(|it| &it[..]), "{key}");
        self.cache.write(&key, value.as_deref());
        match value {
            Some(value) => self.map.insert(key, value),
            None => self.map.remove(&key),
        };
        Ok(())
    }

    fn scan(&mut self) -> Result<(), Load> {
        let (tag, rest) = (self.random.choice(TAGS), self.random.choice(["", "/i/", "/j/1"]));
        let prefix = Blob::from(format!("{{{}}}{}", tag.unwrap(), rest.unwrap()));
        let (start, max) = (self.key().max(prefix.clone()), self.random.usize(1..5));
        let mut rows = Vec::new();
        self.cache.scan_from(&prefix, &start, |key, value| {
            rows.push((Blob::from(key), Blob::from(value)));
            rows.len() < max
        })?;
        let expected = self.map.range(start..).take_while(|(key, _)| key.starts_with(&prefix));
        assert!(expected.take(max).eq(rows.iter().map(|(key, value)| (key, value))), "{prefix}");
        Ok(())
    }

    fn advance_a_load(&mut self) -> Option<()> {
        match self.random.u8(..3) {
            0 => {
                let load = take_any(&mut self.queued, &mut self.random)?;
                self.started.push((load, self.cache.start_loads(1)));
            }
            1 => {
                let (load, started) = take_any(&mut self.started, &mut self.random)?;
                let loaded = LoadGroup::alone(load).run(&*self.store).next()?.unwrap();
                self.finished.push((loaded, started));
            }
            _ => {
                let (loaded, started) = take_any(&mut self.finished, &mut self.random)?;
                self.cache.fill(loaded, started);
            }
        }
        Some(())
    }

    fn advance_a_checkpoint(&mut self) {
        if let Some(number) = self.stored.take() {
            self.cache.checkpointed(number);
        } else if let Some((writes, number, map)) = self.taken.take() {
            writes.check(|| {}).unwrap();
            self.store.commit(&mut writes.sorted(writes.check(|| {}).unwrap())).unwrap();
            self.check_store(&map);
            self.stored = Some(number);
        } else {
            let (writes, number) = self.cache.take_write_buffer();
            self.taken = Some((writes, number, self.map.clone()));
            self.hash += self.cache.hashes.take_change();
            assert_eq!(self.hash, self.hash_of(self.map.iter()));
            for slot in TAGS.map(|tag| Slot::of_tag(tag.as_bytes())) {
                let expected =
                    self.hash_of(self.map.iter().filter(|it| Slot::of_key(it.0) == slot));
                assert_eq!(self.cache.hashes.slot_sums().of(slot), expected);
            }
        }
    }

    fn hash_of<'a>(&self, rows: impl Iterator<Item = (&'a Blob, &'a Blob)>) -> StateHash {
        rows.map(|(key, value)| self.settings.hash_key.of_row(key, value)).sum()
    }

    fn check_store(&mut self, map: &Map) {
        let (mut weight, mut pack) = (StateHash::default(), None::<Vec<u8>>);
        let mut list = |key: &[u8], value: &[u8]| {
            weight += weight_of(key, value, &self.settings.hash_key);
            assert!(pack.as_ref().is_none_or(|it| !key.starts_with(it)), "a tag has both forms");
            pack = layout::user_key(key).unwrap().is_empty().then(|| key.to_vec());
            true
        };
        self.store.scan(&[], layout::RECEIPTS, &mut list).unwrap();
        assert_eq!(weight, self.hash_of(map.iter()));

        for slot in TAGS.map(|tag| Slot::of_tag(tag.as_bytes())) {
            let (mut rows, max_bytes) = (Vec::<(Blob, Blob)>::new(), self.random.usize(..200));
            loop {
                let after = rows.last().map(|(key, _)| &key[..]);
                let page = read_slot(&*self.store, slot, after, max_bytes).unwrap();
                rows.extend(page.rows);
                if page.is_last {
                    break;
                }
            }
            let mut expected = Vec::from_iter(map.clone());
            expected.retain(|(key, _)| Slot::of_key(key) == slot);
            expected.sort_by(|a, b| row_order(&a.0).cmp(&row_order(&b.0)));
            assert_eq!(rows, expected);
        }
    }

    fn step(&mut self) {
        let mut cold = None;
        match self.random.u8(..21) {
            0..6 => cold = self.read_and_write().err(),
            6 => cold = self.scan().err(),
            7..15 => _ = self.advance_a_load(),
            15..17 => self.advance_a_checkpoint(),
            17 => self.cache.relocate(3),
            18 => {
                let accesses = [Access::write(self.key())];
                self.cache.warm([(tag_of(&accesses[0].key), &accesses[..])].into_iter());
            }
            _ => self.cache.evict(|_| Pin::Nothing, |_| false, 8, &mut self.counters),
        }
        self.queued.extend(cold.filter(|_| self.queued.len() < 6));
        assert_eq!(
            self.cache.bytes(),
            (0..self.cache.groups.places())
                .filter_map(|at| Some(self.cache.groups.get(at)?.bytes()))
                .sum::<usize>()
        );
    }
}

#[test]
fn the_cache_and_its_store_read_back_like_a_map() {
    let mut counters = Counters::default();
    let tuning = default_tuning();
    for seed in 0..400 {
        println!("seed {seed}");
        let mut story = Story::new(seed);
        story.cache.at_once.store = (seed >= 200).then(|| story.store.clone() as _);
        for _ in 0..200 {
            story.now = story.now + Duration::from_micros(seed % 30);
            story.cache.at_once.renew_budget(story.now, &tuning);
            (0..20).for_each(|_| story.step());
        }
        counters.merge(&story.counters);
    }
    for event in
        [Event::Unpacked, Event::Repacked, Event::Evicted, Event::Shed, Event::LoadedAtOnce]
    {
        assert!(counters.get(event) > 100, "{event:?}: {}", counters.get(event));
    }
}

//! A hash index from keys that are stored elsewhere to where they are.
//!
//! It is split into shards and keeps each entry's hash, so that growing it moves a small part at a
//! time and touches nothing else: a table of millions must not pause checkout to rehash. The shards
//! differ in size, or they would all grow at the same moment, and on all three replicas.
//!
//! A table of millions is not in the processor's cache, so a shard is laid out for one miss, at an address
//! that can be [prefetched](Index::nearby). It is an ordered hash table. An entry's *rank* is its
//! scrambled hash, and its *home* is the place in proportion to that rank.
//!
//! Invariant: a shard's entries ascend by rank. Each is at or after its home, with no free place between.

const SHARDS: usize = 256;
/// The rank of a free place. It is above all others, so it ends every search.
const FREE: u32 = u32::MAX;
/// Most searches and insertions stay within this many places of the home.
const NEARBY: usize = 8;

pub struct Index<T> {
    shards: Box<[Shard<T>; SHARDS]>,
    /// Odd, and unknown to callers, who could otherwise choose ids that all have nearby homes.
    scrambler: u32,
}

#[derive(Default)]
struct Shard<T> {
    /// Ranks and values. The last entries may have been pushed beyond the homes.
    places: Vec<(u32, T)>,
    homes: u32,
    len: u32,
}

impl<T: Copy + Default + Eq> Index<T> {
    pub fn new(seed: u64) -> Index<T> {
        let scrambler = lockstep_model::message::fingerprint(&seed.to_le_bytes()) as u32 | 1;
        Index { shards: Box::new(std::array::from_fn(|_| Shard::default())), scrambler }
    }

    /// The memory that finding or inserting this hash is likely to use.
    #[inline]
    pub fn nearby(&self, hash: u64) -> &[(u32, T)] {
        let (shard, rank) = self.split(hash);
        let shard = &self.shards[shard];
        shard.places[shard.home(rank)..].get(..NEARBY).unwrap_or_default()
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl FnMut(T) -> bool) -> Option<T> {
        let (shard, rank) = self.split(hash);
        self.shards[shard].find(rank, is_it).map(|(_, value)| value)
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, value: T) {
        self.insert_dropping(hash, value, None::<fn(T) -> bool>);
    }

    /// For values that go out of use without being removed. A shard that is full drops those.
    #[inline]
    pub fn insert_dropping(&mut self, hash: u64, value: T, is_unused: Option<impl Fn(T) -> bool>) {
        let (shard, rank) = self.split(hash);
        let shard = &mut self.shards[shard];
        if shard.len >= shard.homes / 4 * 3 {
            shard.rebuild(is_unused);
        }
        shard.insert(rank, value);
    }

    /// Removes the entry, and says whether it was there.
    #[inline]
    pub fn remove(&mut self, hash: u64, value: T) -> bool {
        let (shard, rank) = self.split(hash);
        let shard = &mut self.shards[shard];
        shard.find(rank, |it| it == value).map(|(at, _)| shard.remove(at)).is_some()
    }

    /// A hash's shard and rank. The first shard gets twice the share of the last.
    #[inline]
    fn split(&self, hash: u64) -> (usize, u32) {
        let even = (hash >> 48) as usize;
        let bent = (2 * even + ((even * even) >> 16)) / 3;
        ((bent * SHARDS) >> 16, (hash as u32).wrapping_mul(self.scrambler).min(FREE - 1))
    }
}

impl<T: Copy + Default> Shard<T> {
    #[inline]
    fn home(&self, rank: u32) -> usize {
        ((u64::from(rank) * u64::from(self.homes)) >> 32) as usize
    }

    #[inline]
    fn find(&self, rank: u32, mut is_it: impl FnMut(T) -> bool) -> Option<(usize, T)> {
        let mut at = self.home(rank);
        loop {
            let &(other, value) = self.places.get(at).filter(|(other, _)| *other <= rank)?;
            if other == rank && is_it(value) {
                return Some((at, value));
            }
            at += 1;
        }
    }

    #[inline]
    fn insert(&mut self, rank: u32, value: T) {
        self.len += 1;
        let (home, mut carried) = (self.home(rank), (rank, value));
        for place in self.places[home..].iter_mut().skip_while(|(other, _)| *other <= rank) {
            carried = std::mem::replace(place, carried);
            if carried.0 == FREE {
                return;
            }
        }
        self.push(carried);
    }

    /// Closes the gap, so that removals leave no marks and churn never makes a shard grow.
    fn remove(&mut self, mut at: usize) {
        while let Some(&next) = self.places.get(at + 1)
            && next.0 != FREE
            && self.home(next.0) <= at
        {
            (self.places[at], at) = (next, at + 1);
        }
        self.places[at].0 = FREE;
        self.len -= 1;
    }

    /// Leaves room for a third more. The entries keep their order, so both tables are passed from start to end.
    #[cold]
    fn rebuild(&mut self, is_unused: Option<impl Fn(T) -> bool>) {
        // A branch on whether each place is free would often be guessed wrong.
        let (mut old, mut len) = (std::mem::take(&mut self.places), 0);
        for at in 0..old.len() {
            old[len] = old[at];
            len += usize::from(old[at].0 != FREE);
        }
        old.truncate(len);
        is_unused.inspect(|is_unused| old.retain(|&(_, value)| !is_unused(value)));
        self.len = old.len() as u32;
        self.homes = self.len + self.len / 4 * 3 + 12;
        self.places = vec![(FREE, T::default()); self.homes as usize + NEARBY];
        let mut at = 0;
        for entry in old {
            at = self.home(entry.0).max(at);
            match self.places.get_mut(at) {
                Some(place) => *place = entry,
                None => self.push(entry),
            }
            at += 1;
        }
    }

    #[cold]
    fn push(&mut self, entry: (u32, T)) {
        // By itself the vector would double.
        self.places.reserve_exact(1);
        self.places.push(entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_set_when_hashes_collide_and_crowd_the_end_of_a_shard() {
        let (mut rng, mut set) = (fastrand::Rng::with_seed(1), std::collections::BTreeSet::new());
        let mut index = Index { scrambler: 1, ..Index::new(0) };
        let hash = |value: u32| match value % 3 {
            0 => u64::from(u32::MAX - value / 9),
            1 => u64::from(value / 9),
            _ => u64::from(value.wrapping_mul(0x9e37_79b9)),
        };
        for _ in 0..50_000 {
            let (value, sought) = (rng.u32(..600), rng.u32(..600));
            if rng.bool() {
                assert_eq!(index.remove(hash(value), value), set.remove(&value));
            } else if set.insert(value) {
                index.insert(hash(value), value);
            }
            assert_eq!(index.find(hash(sought), |it| it == sought), set.get(&sought).copied());
        }
    }

    #[test]
    fn values_that_are_out_of_use_make_room_for_new_ones() {
        const LIVE: u32 = 100_000;
        let hash = |number: u32| lockstep_model::message::fingerprint(&number.to_le_bytes());
        let mut index = Index::new(1);
        (0..10 * LIVE)
            .for_each(|new| index.insert_dropping(hash(new), new, Some(|it| it + LIVE <= new)));
        let bytes: usize = index.shards.iter().map(|it| size_of_val(&it.places[..])).sum();
        assert!(bytes < 15 * LIVE as usize, "{bytes}");
        assert!(
            (9 * LIVE..10 * LIVE).all(|it| index.find(hash(it), |found| found == it).is_some())
        );
    }

    #[test]
    fn it_grows_a_little_at_a_time_and_not_at_all_under_churn() {
        const LIVE: u32 = 400_000;
        let hash = |number: u32| lockstep_model::message::fingerprint(&number.to_le_bytes());
        let places = |index: &Index<u32>| index.shards.iter().map(|it| it.places.capacity()).sum();
        let (mut index, mut sizes) = (Index::new(1), Vec::<usize>::new());
        for number in 0..10 * LIVE {
            index.insert(hash(number), number);
            number.checked_sub(LIVE).inspect(|&old| _ = index.remove(hash(old), old));
            if number % (LIVE / 40) == 0 {
                sizes.push(places(&index));
            }
        }
        assert!(sizes[20..].windows(2).all(|pair| pair[1] < pair[0] * 11 / 10), "{sizes:?}");
        assert!(sizes[399] < sizes[40] * 5 / 4, "{sizes:?}");
        assert!(
            (9 * LIVE..10 * LIVE).all(|it| index.find(hash(it), |found| found == it).is_some())
        );
    }
}

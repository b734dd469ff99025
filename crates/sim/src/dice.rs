//! The only source of chance. Integers alone, so that a seed plays the same on every machine.

use enum_map::{EnumArray, EnumMap};

pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice::named(&[seed])
    }

    /// Dice with different names are independent.
    pub fn named(name: &[u64]) -> Dice {
        let bytes = Vec::from_iter(name.iter().flat_map(|part| part.to_le_bytes()));
        Dice(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&bytes)))
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    /// Uniform, with both ends included.
    pub fn between(&mut self, min: u64, max: u64) -> u64 {
        self.0.u64(min..=max)
    }

    /// About as likely in each doubling, so that small and large values both come up.
    pub fn spread(&mut self, min: u64, max: u64) -> u64 {
        let doublings = self.between(0, (max / min).ilog2().into());
        let from = min << doublings;
        self.between(from, max.min(2 * from))
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.per_mille(10 * chance)
    }

    pub fn per_mille(&mut self, chance: u64) -> bool {
        self.0.u64(..1000) < chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.u64(..choices.len() as u64) as usize].clone()
    }

    /// Weights that leave out about `absent_percent` of the choices. Seeds that lack some kinds of
    /// event reach states that an even mix of all kinds keeps interrupting.
    pub fn weights<T: EnumArray<u64>>(&mut self, absent_percent: u64) -> EnumMap<T, u64> {
        EnumMap::from_fn(|_| self.weight(absent_percent))
    }

    pub fn weight(&mut self, absent_percent: u64) -> u64 {
        if self.percent(absent_percent) { 0 } else { self.spread(1, 15) }
    }

    /// `None` if every weight is 0.
    pub fn weighted<T: EnumArray<u64>>(&mut self, weights: &EnumMap<T, u64>) -> Option<T> {
        let mut left = self.between(0, weights.values().sum::<u64>().checked_sub(1)?);
        weights.iter().find_map(|(choice, &weight)| match left.checked_sub(weight) {
            Some(rest) => {
                left = rest;
                None
            }
            None => Some(choice),
        })
    }
}

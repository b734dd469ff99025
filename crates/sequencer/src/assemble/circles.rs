//! Union-find over an epoch's transactions, by their indexes.

pub struct Circles {
    /// An earlier member of the same circle, or itself for the first.
    earlier: Vec<usize>,
}

impl Circles {
    /// Each begins alone.
    pub fn new(members: usize) -> Circles {
        Circles { earlier: (0..members).collect() }
    }

    #[inline]
    pub fn join(&mut self, one: usize, other: usize) {
        let (one, other) = (self.first(one), self.first(other));
        self.earlier[one.max(other)] = one.min(other);
    }

    /// The earliest in its circle.
    #[inline]
    pub fn first(&mut self, mut member: usize) -> usize {
        while self.earlier[member] != member {
            self.earlier[member] = self.earlier[self.earlier[member]];
            member = self.earlier[member];
        }
        member
    }
}

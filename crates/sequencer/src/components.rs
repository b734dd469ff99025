//! Union-find over things that are known by their indexes.
//!
//! Planning has to group the transactions that are linked, directly or through others, by something
//! that they share, and contended sets are groups of tags. Each link joins two groups, and a group is known by one of its members.

pub struct Components {
    /// An earlier member of the same component, or itself for the first.
    earlier: Vec<usize>,
}

impl Components {
    /// Each begins alone.
    pub fn new(members: usize) -> Components {
        Components { earlier: (0..members).collect() }
    }

    #[inline]
    pub fn join(&mut self, one: usize, other: usize) {
        let (one, other) = (self.first(one), self.first(other));
        self.earlier[one.max(other)] = one.min(other);
    }

    /// The earliest in its component.
    #[inline]
    pub fn first(&mut self, mut member: usize) -> usize {
        while self.earlier[member] != member {
            self.earlier[member] = self.earlier[self.earlier[member]];
            member = self.earlier[member];
        }
        member
    }
}

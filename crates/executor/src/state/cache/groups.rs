//! The cache's groups by number. This is a slab, but one whose places can be prefetched without first
//! reading whether it is in use.

use std::ops::{Index, IndexMut};

use super::Group;

const IN_USE: &str = "the group has not been removed";

#[derive(Default)]
pub(super) struct Groups {
    places: Vec<Option<Group>>,
    free: Vec<u32>,
}

const _: () = assert!(size_of::<Option<Group>>() <= 72, "a group is hardly more than a cache line");

impl Groups {
    /// Every group's number is less.
    pub fn places(&self) -> usize {
        self.places.len()
    }

    pub fn len(&self) -> usize {
        self.places.len() - self.free.len()
    }

    #[inline]
    pub fn place(&self, at: usize) -> &Option<Group> {
        &self.places[at]
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&Group> {
        self.places.get(at)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> Option<&mut Group> {
        self.places.get_mut(at)?.as_mut()
    }

    pub fn insert(&mut self, group: Group) -> usize {
        let Some(at) = self.free.pop() else {
            self.places.push(Some(group));
            return self.places.len() - 1;
        };
        self.places[at as usize] = Some(group);
        at as usize
    }

    pub fn remove(&mut self, at: usize) -> Group {
        self.free.push(at as u32);
        self.places[at].take().expect(IN_USE)
    }
}

impl Index<usize> for Groups {
    type Output = Group;

    #[inline]
    fn index(&self, at: usize) -> &Group {
        self.get(at).expect(IN_USE)
    }
}

impl IndexMut<usize> for Groups {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut Group {
        self.get_mut(at).expect(IN_USE)
    }
}

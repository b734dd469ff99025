//! Reading cold rows from the state store, away from the executor's thread.

use lockstep_model::{
    Blob, Row,
    store::{Fault, View},
    tag_of,
};

use super::layout;

/// A tag's first load reads this much. That is all of a typical tag, after which the cache also
/// knows which keys do *not* exist, and a new key costs no read.
const TAG_BYTES: usize = 4 << 10;
const PREFIX_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Load {
    /// The first rows of a tag.
    Tag(Blob),
    Key(Blob),
    /// Rows with a prefix, from some key on.
    Prefix {
        prefix: Blob,
        from: Blob,
    },
}

#[derive(Debug)]
pub struct Loaded {
    pub load: Load,
    pub rows: Vec<Row>,
    /// The first key that was left unread for lack of room.
    pub stopped_at: Option<Blob>,
}

impl Load {
    pub fn tag(&self) -> &[u8] {
        match self {
            Load::Tag(tag) => tag,
            Load::Key(key) | Load::Prefix { prefix: key, .. } => tag_of(key),
        }
    }

    pub fn run(self, store: &dyn View) -> Result<Loaded, Fault> {
        let mut tag = Vec::new();
        layout::push_tag(&mut tag, self.tag());
        let stored = |key: &[u8]| [&tag, key].concat();
        let (from, to, mut room) = match &self {
            Load::Key(key) => {
                let rows = store.get(&stored(key))?.map(|value| (key.clone(), value));
                return Ok(Loaded { load: self, rows: Vec::from_iter(rows), stopped_at: None });
            }
            Load::Tag(_) => (tag.clone(), layout::after_prefix(&tag), TAG_BYTES),
            Load::Prefix { prefix, from } => {
                (stored(from), layout::after_prefix(&stored(prefix)), PREFIX_BYTES)
            }
        };
        let (mut rows, mut stopped_at) = (Vec::new(), None);
        store.scan(&from, &to, &mut |key, value| {
            let key = Blob::from(&key[tag.len()..]);
            match room.checked_sub(key.len() + value.len()) {
                Some(left) => {
                    room = left;
                    rows.push((key, value.into()));
                }
                None => stopped_at = Some(key),
            }
            stopped_at.is_none()
        })?;
        Ok(Loaded { load: self, rows, stopped_at })
    }
}

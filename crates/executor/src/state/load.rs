//! Reading cold rows from the state store, away from the executor's thread.

use lockstep_model::{
    Blob, Row, limits,
    store::{Fault, View},
    tag_of,
};

use super::layout;

/// A tag's first load reads this much. That is all of a typical tag, after which the cache also
/// knows which keys do *not* exist, and a new key costs no read.
const TAG_BYTES: usize = 4 << 10;
const PREFIX_BYTES: usize = 4 << 20;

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
        // A checkpoint may land between reading a stub and its value. The key has been written then,
        // so the cache has its row, and will ignore whatever is loaded for it.
        let resolve = |key: &[u8], value: Blob| match *value == *layout::STUB {
            true => store.get(&[&[tag[0] | layout::LARGE], &tag[1..], key].concat()),
            false => Ok(Some(value)),
        };
        let (from, to, mut room) = match &self {
            Load::Key(key) => {
                let value =
                    store.get(&stored(key))?.map(|value| resolve(key, value)).transpose()?;
                let rows = Vec::from_iter(value.flatten().map(|value| (key.clone(), value)));
                return Ok(Loaded { load: self, rows, stopped_at: None });
            }
            Load::Tag(_) => (tag.clone(), layout::after_prefix(&tag), TAG_BYTES),
            Load::Prefix { prefix, from } => {
                (stored(from), layout::after_prefix(&stored(prefix)), PREFIX_BYTES)
            }
        };
        let (mut found, mut stopped_at) = (Vec::new(), None);
        store.scan(&from, &to, &mut |key, value| {
            let key = Blob::from(&key[tag.len()..]);
            let bytes = if value == layout::STUB { limits::VALUE_BYTES } else { value.len() };
            match room.checked_sub(key.len() + bytes) {
                Some(left) => {
                    room = left;
                    found.push((key, Blob::from(value)));
                }
                None => stopped_at = Some(key),
            }
            stopped_at.is_none()
        })?;
        let mut rows = Vec::with_capacity(found.len());
        for (key, value) in found {
            rows.extend(resolve(&key, value)?.map(|value| (key, value)));
        }
        Ok(Loaded { load: self, rows, stopped_at })
    }
}

//! Reading cold rows from the state store, away from the executor's thread.
//!
//! A transaction may declare thousands of keys and prefixes, with gigabytes under them. So its
//! loads run as one [`LoadGroup`], which stops reading once it has more than the transaction's
//! allowance. By then the transaction is known to be too large, and the rest is not needed.

use lockstep_model::{
    Allowance, Blob, Row, Size, limits,
    store::{Fault, View},
    tag_of,
};

use super::{checksum::Checked, layout, receipts::ReceiptKey};

/// A tag's first load reads this much. That is all of a typical tag, after which the cache also
/// knows which keys do *not* exist, and a new key costs no read.
const TAG_BYTES: usize = 4 << 10;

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
    /// It gives one row if there is a receipt, whose value is that receipt, encoded.
    Receipt(ReceiptKey),
}

/// Loads that run in order, and share one allowance.
#[derive(Clone, Debug)]
pub struct LoadGroup {
    pub loads: Vec<Load>,
    pub allowance: Allowance,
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
            Load::Receipt(_) => &[],
        }
    }

    fn run(self, store: &dyn View, read: &mut Size, room: Allowance) -> Result<Loaded, Fault> {
        let mut tag = Vec::new();
        layout::push_tag(&mut tag, self.tag());
        let stored = |key: &[u8]| [&tag, key].concat();
        // A checkpoint may land between reading a stub and its value. The key has been written
        // then, so the cache has its row, and will ignore whatever is loaded for it.
        let resolve = |key: &[u8], value: &[u8]| match value == layout::STUB {
            true => store.get(&[&[tag[0] | layout::LARGE], &tag[1..], key].concat()),
            false => Ok(Some(value.into())),
        };

        let (mut rows, mut stopped_at, mut failure) = (Vec::new(), None, None);
        match &self {
            Load::Receipt(key) => {
                rows.extend(store.get(&key.stored())?.map(|value| (Blob::default(), value)));
            }
            Load::Tag(_) => {
                let mut room = TAG_BYTES;
                store.scan(&tag, &layout::after_prefix(&tag), &mut |key, value| {
                    let key = Blob::from(&key[tag.len()..]);
                    match room.checked_sub(key.len() + value.len()) {
                        Some(left) if value != layout::STUB => {
                            room = left;
                            rows.push((key, value.into()));
                        }
                        _ => stopped_at = Some(key),
                    }
                    stopped_at.is_none()
                })?;
            }
            Load::Key(first) | Load::Prefix { from: first, .. } if read.exceeds(room) => {
                stopped_at = Some(first.clone());
            }
            Load::Key(key) => {
                let value = store.get(&stored(key))?.map(|value| resolve(key, &value));
                rows.extend(value.transpose()?.flatten().map(|value| (key.clone(), value)));
                rows.iter().for_each(|(key, value)| read.add(key, value));
            }
            Load::Prefix { prefix, from } => {
                let end = layout::after_prefix(&stored(prefix));
                store.scan(&stored(from), &end, &mut |key, value| {
                    let key = Blob::from(&key[tag.len()..]);
                    if read.exceeds(room) {
                        stopped_at = Some(key);
                        return false;
                    }
                    match resolve(&key, value) {
                        Ok(Some(value)) => {
                            read.add(&key, &value);
                            rows.push((key, value));
                        }
                        Ok(None) => {}
                        Err(fault) => failure = Some(fault),
                    }
                    failure.is_none()
                })?;
            }
        }
        failure.map_or(Ok(Loaded { load: self, rows, stopped_at }), Err)
    }
}

impl LoadGroup {
    pub fn alone(load: Load) -> LoadGroup {
        LoadGroup { loads: vec![load], allowance: Allowance::MIN }
    }

    pub fn has_scan(&self) -> bool {
        self.loads.iter().any(|load| matches!(load, Load::Prefix { .. }))
    }

    /// About the most that it can bring into memory.
    pub fn max_bytes(&self) -> usize {
        let max_bytes = self.loads.iter().map(|load| match load {
            // Few ids have a receipt, and few receipts are large.
            Load::Tag(_) | Load::Receipt(_) => TAG_BYTES,
            Load::Key(_) => limits::VALUE_BYTES,
            Load::Prefix { .. } => limits::TXN_BYTES,
        });
        max_bytes.sum::<usize>().min(self.allowance.bytes())
    }

    /// Gives a result for every load. The first always makes progress.
    pub fn run(self, store: &dyn View) -> impl Iterator<Item = Result<Loaded, Fault>> {
        let mut read = Size::default();
        self.loads.into_iter().map(move |load| load.run(&Checked(store), &mut read, self.allowance))
    }
}

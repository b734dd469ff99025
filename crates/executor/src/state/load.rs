//! Reading cold rows from the state store, away from the executor's thread.
//!
//! A transaction may declare thousands of keys and prefixes, with gigabytes under them. So its
//! loads run as one [`LoadGroup`], which stops reading once it has more than the transaction's
//! allowance. By then the transaction is known to be too large, and the rest is not needed.

use std::hash::{Hash, Hasher};

use lockstep_model::{
    Allowance, Blob, Row, Size, Slot, limits,
    range::after_key,
    store::{Direction, Fault, StateStore, View},
    tag_of,
};
use smallvec::SmallVec;

use super::{RecordLoad, checksum::Checked, layout, receipts::ReceiptKey};

/// A tag's first load reads this much at most.
const TAG_BYTES: usize = 4 << 10;
/// A seek costs more than this many rows, and a queue is often read one row at a time.
const MIN_PAGE_ROWS: usize = 8;
/// Of one group, which may stop long before its last load.
const MAX_LOADS_AHEAD: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Load {
    /// A tag's first load, which shows its form. If there is a pack, it gives one row with an empty key, whose
    /// value is that pack. Otherwise it gives the wanted row, or if that does not exist, the tag's first rows.
    /// It gives no large value.
    Tag(Wanted),
    Key(Blob),
    /// Rows with a prefix, from some key on.
    Prefix {
        prefix: Blob,
        from: Blob,
    },
    /// It gives one row if there is a receipt, whose value is that receipt, encoded.
    Receipt(ReceiptKey),
    /// The same for the record of any other id.
    Record(Box<RecordLoad>),
    Page(Box<PageLoad>),
}

/// The first rows of `from..to`, from either end. Both bounds lie within one prefix, or `to` is its end.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PageLoad {
    pub from: Blob,
    pub to: Blob,
    pub direction: Direction,
    pub rows: usize,
}

/// The key or prefix for which a tag is first loaded. Any of the tag's will do, so they are all equal.
#[derive(Clone, Debug, Eq)]
pub struct Wanted(Blob);

impl<T: Into<Blob>> From<T> for Wanted {
    fn from(key: T) -> Wanted {
        Wanted(key.into())
    }
}

impl PartialEq for Wanted {
    fn eq(&self, other: &Wanted) -> bool {
        tag_of(&self.0) == tag_of(&other.0)
    }
}

impl Hash for Wanted {
    fn hash<H: Hasher>(&self, state: &mut H) {
        tag_of(&self.0).hash(state);
    }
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
    /// The first key that was left unread for lack of room. It is empty if a tag's first load made no scan.
    /// For a page, the bound between the keys that it has read and the others.
    pub stopped_at: Option<Blob>,
}

impl Loaded {
    /// The pack of its tag, if it shows that the tag is packed.
    pub fn pack(&self) -> Option<&[u8]> {
        match (&self.load, &self.rows[..], &self.stopped_at) {
            (Load::Tag(_), [], None) => Some(&[]),
            (Load::Tag(_), [(key, pack)], None) if key.is_empty() => Some(pack),
            _ => None,
        }
    }

    /// A key or a prefix for which no row was found may be in a pack.
    pub fn shows_loose_tag(&self) -> bool {
        self.pack().is_none() && (matches!(self.load, Load::Tag(_)) || !self.rows.is_empty())
    }
}

impl Load {
    pub fn tag(&self) -> &[u8] {
        match self {
            Load::Tag(Wanted(key)) | Load::Key(key) | Load::Prefix { prefix: key, .. } => {
                tag_of(key)
            }
            Load::Page(page) => tag_of(&page.from),
            Load::Receipt(_) | Load::Record(_) => &[],
        }
    }

    /// The id whose record or receipt it reads, if any.
    pub fn id(&self) -> Option<ReceiptKey> {
        match self {
            Load::Receipt(key) => Some(*key),
            Load::Record(load) => Some(load.key),
            _ => None,
        }
    }

    /// What the stored keys of its tag's rows start with.
    fn stored_tag(&self) -> SmallVec<[u8; 64]> {
        let tag = self.tag();
        joined(&layout::tag_head(Slot::of_tag(tag), tag), tag)
    }

    /// Adds the single keys that it may read of the store.
    fn add_stored_keys(&self, keys: &mut Vec<Blob>) {
        match self {
            Load::Tag(Wanted(key)) => {
                let tag = self.stored_tag();
                keys.extend([tag[..].into(), joined(&tag, key)[..].into()]);
            }
            Load::Key(key) => {
                let mut stored = joined(&self.stored_tag(), key);
                keys.push(stored[..].into());
                stored[0] |= layout::LARGE;
                keys.push(stored[..].into());
            }
            Load::Receipt(key) => keys.push(key.stored()[..].into()),
            Load::Record(load) => keys.push(load.chunk_key()),
            Load::Prefix { .. } | Load::Page(_) => {}
        }
    }

    pub(super) fn run(
        self,
        store: &dyn View,
        read: &mut Size,
        room: Allowance,
    ) -> Result<Loaded, Fault> {
        let (store, tag) = (Checked(store), self.stored_tag());
        let stored = |key: &[u8]| joined(&tag, key);
        // A checkpoint may land between reading a stub and its value. The key has been written
        // then, so the cache has its row, and will ignore whatever is loaded for it.
        let resolve = |key: &[u8], value: Blob| match *value == *layout::STUB {
            true => store.get(&layout::large_key(&stored(key))),
            false => Ok(Some(value)),
        };

        let (mut rows, mut stopped_at, mut failure) = (Vec::new(), None, None);
        match &self {
            Load::Receipt(key) => {
                rows.extend(store.get(&key.stored())?.map(|value| (Blob::default(), value)));
            }
            Load::Record(load) => {
                // The page may have been dropped since.
                let chunk = store.get(&load.chunk_key())?.unwrap_or_default();
                rows.extend(load.find_in(&chunk).map(|record| (Blob::default(), record.into())));
            }
            // A read of one key skips most files by their filters, and a scan has to look in them all.
            Load::Tag(_) if let Some(pack) = store.get(&tag)? => rows.push((Blob::default(), pack)),
            Load::Tag(Wanted(key)) if let Some(value) = store.get(&stored(key))? => {
                rows.extend((*value != *layout::STUB).then(|| (key.clone(), value)));
                stopped_at = Some(Blob::default());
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
                let value = store.get(&stored(key))?.map(|value| resolve(key, value));
                rows.extend(value.transpose()?.flatten().map(|value| (key.clone(), value)));
                rows.iter().for_each(|(key, value)| read.add(key, value));
            }
            Load::Page(page) if read.exceeds(room) => {
                let is_ascending = page.direction == Direction::Ascending;
                stopped_at = Some(if is_ascending { &page.from } else { &page.to }.clone());
            }
            // It stops at its last row, since any number of deleted rows may lie before the next.
            Load::Page(page) => {
                let PageLoad { from, to, direction, rows: wanted } = &**page;
                store.scan_in(*direction, &stored(from), &stored(to), &mut |key, value| {
                    let key = &key[tag.len()..];
                    match resolve(key, value.into()) {
                        Ok(value) => rows.extend(
                            value.inspect(|it| read.add(key, it)).map(|it| (key.into(), it)),
                        ),
                        Err(fault) => failure = Some(fault),
                    }
                    if rows.len() >= MIN_PAGE_ROWS.max(*wanted) || read.exceeds(room) {
                        stopped_at = Some(match direction {
                            Direction::Ascending => after_key(key),
                            Direction::Descending => key.into(),
                        });
                    }
                    failure.is_none() && stopped_at.is_none()
                })?;
            }
            Load::Prefix { prefix, from } => {
                let end = layout::after_prefix(&stored(prefix));
                store.scan(&stored(from), &end, &mut |key, value| {
                    let key = Blob::from(&key[tag.len()..]);
                    if read.exceeds(room) {
                        stopped_at = Some(key);
                        return false;
                    }
                    match resolve(&key, value.into()) {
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

#[inline]
fn joined(start: &[u8], end: &[u8]) -> SmallVec<[u8; 64]> {
    let mut bytes = SmallVec::from_slice(start);
    bytes.extend_from_slice(end);
    bytes
}

impl LoadGroup {
    pub fn alone(load: Load) -> LoadGroup {
        LoadGroup { loads: vec![load], allowance: Allowance::MIN }
    }

    pub fn has_scan(&self) -> bool {
        self.loads.iter().any(|load| matches!(load, Load::Prefix { .. } | Load::Page(_)))
    }

    /// What its tags' first loads may bring beyond the allowance.
    pub fn first_load_bytes(&self) -> usize {
        TAG_BYTES * self.loads.iter().filter(|load| matches!(load, Load::Tag(_))).count()
    }

    /// About the most that it can bring into memory.
    pub fn max_bytes(&self) -> usize {
        let max_bytes = self.loads.iter().map(|load| match load {
            // Few ids have a receipt, and few receipts are large.
            Load::Tag(_) | Load::Receipt(_) | Load::Record(_) => TAG_BYTES,
            Load::Key(_) => limits::VALUE_BYTES,
            Load::Prefix { .. } | Load::Page(_) => limits::TXN_BYTES,
        });
        max_bytes.sum::<usize>().min(self.allowance.bytes())
    }

    /// Runs a job's groups. Their reads of single keys wait for the disk together.
    pub fn run_all(groups: Vec<LoadGroup>, store: &dyn StateStore) -> Result<Vec<Loaded>, Fault> {
        let mut keys = Vec::with_capacity(2 * groups.len());
        for group in groups.iter().filter(|group| !group.has_scan()) {
            group.loads.iter().take(MAX_LOADS_AHEAD).for_each(|it| it.add_stored_keys(&mut keys));
        }
        let mut loaded = Vec::with_capacity(groups.iter().map(|group| group.loads.len()).sum());
        let ahead = if keys.is_empty() { None } else { store.read_ahead(keys) };
        for result in groups.into_iter().flat_map(|it| it.run(ahead.as_deref().unwrap_or(store))) {
            loaded.push(result?);
        }
        Ok(loaded)
    }

    /// Gives a result for every load. The first always makes progress.
    pub fn run(self, store: &dyn View) -> impl Iterator<Item = Result<Loaded, Fault>> {
        let mut read = Size::default();
        self.loads.into_iter().map(move |load| load.run(store, &mut read, self.allowance))
    }
}

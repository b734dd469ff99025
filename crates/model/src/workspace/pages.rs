//! The pages that a running transaction reads from its [ranges](crate::range).
//!
//! A page shows the transaction's own writes. Each key that it has deleted may have been on the page, so
//! the declared range must be longer by that many rows. That holds even if the key lay far beyond
//! the page, so that a declaration which works on some data works on all. The longest range will always do,
//! unless the page needs rows beyond it, which are more than a transaction may read.
//!
//! A key that holds the transaction's own [position](crate::Surroundings::position) is new, so no row need be gathered for it. It
//! may be *inserted* anywhere in a written range, since that locks its whole tag.

use std::collections::BTreeMap;

use super::{Cell, Contents, Halt};
use crate::{AbortCode, Blob, Row, explicit_tag, limits, range::KeyRange, timer, txn::Access};

#[derive(Debug, Default)]
pub(super) struct Pages {
    /// Each with its last key, if more rows may follow that.
    declared: Vec<(Access, Option<Blob>)>,
    /// The keys that pages have given, each with whether it may be written. They need no access of their own.
    given: BTreeMap<Blob, bool>,
    inserted: Vec<Blob>,
}

impl Pages {
    pub(super) fn allows(&self, access: &Access) -> bool {
        !access.prefix && self.given.get(&access.key).is_some_and(|&it| it || !access.may_change())
    }
}

impl Contents {
    /// Declares a range, and takes its page from `rows`, which come in the range's direction.
    #[inline(never)]
    pub fn declare_range(&mut self, access: &Access, rows: impl IntoIterator<Item = Row>) {
        let limit = access.range().expect("it is a range").limit;
        let (mut new, mut last) = (Vec::new(), None);
        for (number, (key, value)) in (1..=limit).zip(rows) {
            last = (number == limit).then(|| key.clone());
            if self.overfull() {
                break;
            }
            if self.search(&key).is_err() {
                self.read.add(&key, &value);
                new.push(Cell { key, value: Some(value), writable: false, changed: false });
            }
        }
        self.pages.get_or_insert_default().declared.push((access.clone(), last));
        self.cells.append(&mut new);
        self.cells.sort_by(|a, b| a.key.cmp(&b.key));
    }

    /// Declares any access, with its rows from a whole database.
    pub fn declare_from(&mut self, access: &Access, rows: &BTreeMap<Blob, Blob>) {
        if !access.prefix {
            self.declare_key(access, rows.get(&access.key).cloned());
            return;
        }
        let end = Blob::from(crate::range::after_prefix(access.stem()));
        let rows = rows.range(Blob::from(access.stem())..end).filter(|row| access.covers(row.0));
        let rows = rows.map(|(key, value)| (key.clone(), value.clone()));
        match access.range() {
            Some(range) if range.reverse => self.declare_range(access, rows.rev()),
            Some(_) => self.declare_range(access, rows),
            None => self.declare_prefix(access, rows),
        }
    }

    /// Allows the write of a key that has the transaction's position `at` this place. Failing a range that holds
    /// it, the run wants the range of all that comes before, which is the same in every run.
    pub(super) fn insert(&mut self, key: &[u8], at: usize) -> Result<(), Halt> {
        let invalid = |why: &str| Halt::abort(AbortCode::UndeclaredKey, why);
        if timer::is_reserved(key) {
            return Err(invalid("a timer's argument cannot hold the call's position: use `send`"));
        } else if explicit_tag(&key[..at]).is_none() {
            return Err(invalid("a key can hold the call's position only behind a whole `{tag}`"));
        }
        let holds = |it: &&Access| {
            it.is_range() && it.is_write() && it.stem().len() <= at && it.covers(key)
        };
        let declared = self.pages.iter().flat_map(|it| &it.declared).map(|it| &it.0).find(holds);
        let permitted = self.trace.iter().flat_map(|it| it.permitted_ranges());
        let known = declared.or_else(|| permitted.chain(self.touched.iter().flatten()).find(holds));
        let widest = KeyRange { prefix: &key[..at], write: true, ..KeyRange::default() };
        let range = KeyRange { limit: 1, ..known.and_then(Access::range).unwrap_or(widest) };
        let allowed = declared.is_some() || self.writable.covers(range.prefix);
        let access = range.access().map_err(|it| invalid(&it.0))?;
        self.touch(&access.key, allowed, |_| access.clone())?;
        self.pages.get_or_insert_default().inserted.push(key.into());
        Ok(())
    }

    /// The changes to keys that no declared access has looked up. Call it before [`Contents::changes`].
    #[inline]
    pub fn inserted_keys(&self) -> impl Iterator<Item = &Blob> {
        let inserted = self.pages.iter().flat_map(|it| &it.inserted);
        inserted.filter(|&key| self.created.contains_key(key))
    }

    /// The first rows of a range, in its direction. There are fewer than its limit only if it has no more.
    pub fn page(&mut self, range: KeyRange) -> Result<Vec<Row>, Halt> {
        self.has_scanned = true;
        let invalid =
            |invalid: crate::txn::Invalid| Halt::abort(AbortCode::UndeclaredKey, invalid.0);
        range.access().map_err(invalid)?;
        let cells = range.among(&self.cells, |cell| &cell.key);
        let cells = cells.filter(|cell| cell.changed || cell.value.is_some());
        let created = self.created.iter().filter(|(key, _)| range.contains(key));
        let mut found = Vec::from_iter(cells.map(|cell| (&cell.key, &cell.value)).chain(created));
        found.sort_by(|a, b| if range.reverse { b.0.cmp(a.0) } else { a.0.cmp(b.0) });
        let deleted = found.iter().filter(|(_, value)| value.is_none()).count();
        let rows = found.into_iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        let rows = Vec::from_iter(rows.take(range.limit));

        let mut needed = KeyRange { limit: range.limit + deleted, ..range };
        let is_cut = needed.limit > limits::TXN_ROWS;
        if is_cut {
            needed.limit = limits::TXN_ROWS;
        }
        let prefixes = if range.write { &self.writable } else { &self.readable };
        let has_all = prefixes.covers(range.prefix);
        let declared = self.pages.iter().flat_map(|it| &it.declared).find(|it| it.0.serves(needed));
        let allowed = has_all || declared.is_some();
        let last = declared.and_then(|it| it.1.as_deref()).filter(|_| is_cut && !has_all);
        let beyond = KeyRange { after: last, ..range };
        let lacks_rows =
            last.is_some() && rows.get(range.limit - 1).is_none_or(|row| beyond.contains(&row.0));
        let access = needed.access().map_err(invalid)?;
        self.touch(&access.key, allowed, |_| access.clone())?;
        if lacks_rows {
            return Err(super::too_large("reads", ""));
        }
        let given = &mut self.pages.get_or_insert_default().given;
        for (key, _) in &rows {
            *given.entry(key.clone()).or_default() |= range.write;
        }
        Ok(rows)
    }
}

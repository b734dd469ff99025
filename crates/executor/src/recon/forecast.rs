//! The rows that a reconnaissance query has read, as its calls so far will leave them.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    Blob, Row, Workspace, limits,
    range::{KeyRange, after_prefix},
    store::Direction,
    txn::Access,
};

#[derive(Default)]
pub struct Forecast {
    rows: BTreeMap<Blob, Blob>,
    /// The keys that have been read by name, and those that a call has put or deleted.
    read: BTreeSet<Blob>,
    written: BTreeSet<Blob>,
    /// The prefixes and ranges that have been read, each with its last key if more rows may follow that.
    spans: Vec<(Access, Option<Blob>)>,
}

impl Forecast {
    /// Takes the stored rows of an access, in key order.
    pub fn learn(&mut self, access: &Access, rows: &[Row]) {
        self.rows.extend(rows.iter().filter(|(key, _)| !self.written.contains(key)).cloned());
        if !access.prefix {
            self.read.insert(access.key.clone());
            return;
        }
        let full_page = access.range().filter(|range| rows.len() >= range.limit);
        let last = full_page.and_then(|it| if it.reverse { rows.first() } else { rows.last() });
        self.spans.push((access.clone(), last.map(|(key, _)| key.clone())));
    }

    /// Whether it has all the rows that the access would give.
    pub fn knows(&self, access: &Access) -> bool {
        let key = &access.key;
        if !access.prefix && (self.read.contains(key) || self.written.contains(key)) {
            return true;
        }
        self.spans.iter().any(|(span, last)| {
            let Some(read) = span.range() else { return span.covers(access.stem()) };
            let is_within = |key: &Blob| {
                last.as_ref().is_none_or(|it| !KeyRange { after: Some(it), ..read }.contains(key))
            };
            match access.range() {
                Some(wanted) if start_of(wanted) == start_of(read) => {
                    let end_of_page = self.rows_of(access).nth(wanted.limit - 1);
                    last.is_none() || end_of_page.is_some_and(|(key, _)| is_within(key))
                }
                _ => !access.prefix && read.contains(key) && is_within(key),
            }
        })
    }

    /// What to read for an access. A page that calls are eating into is read further ahead.
    pub fn to_read(&self, access: &Access, calls_behind: usize) -> Access {
        let Some(wanted) = access.range().filter(|_| !self.knows(access)) else {
            return access.clone();
        };
        let read = self.spans.iter().filter_map(|(span, _)| span.range());
        let longest = read.filter(|&it| start_of(it) == start_of(wanted)).map(|it| it.limit).max();
        let deleted = || self.written.iter().filter(|key| wanted.contains(key)).count();
        let limit = (wanted.limit + deleted()).max(longest.map_or(0, |it| it + 1)) + calls_behind;
        let longer = KeyRange { limit: limit.min(limits::TXN_ROWS), ..wanted };
        longer.access().expect("only its limit differs")
    }

    pub fn give(&self, access: &Access, view: &mut Workspace) {
        for (key, value) in self.rows_of(access) {
            view.give_row(key.clone(), value.clone());
        }
    }

    /// Applies the writes of a run that has `touched` these. Deposits are left out, since their rows were not given.
    pub fn take_writes(&mut self, touched: &[Access], mut view: Workspace) {
        let deposits =
            BTreeSet::from_iter(touched.iter().filter(|it| it.is_deposit()).map(|it| &it.key));
        for (key, value) in view.changes().filter(|(key, _)| !deposits.contains(key)) {
            self.write(key.clone(), value.cloned());
        }
    }

    /// The same for a run that lacked rows, and so has probably aborted too early. It is taken to have consumed the
    /// first row of each page that it could change. The calls behind it then ask for what the next rows lead to, and one
    /// hop fetches that for all. No call's keys rest on this guess, since the trip goes on while rows are missing.
    pub fn guess_writes(&mut self, touched: &[Access], view: Workspace) {
        let pages = touched.iter().filter(|it| it.is_range() && it.is_write());
        let firsts =
            Vec::from_iter(pages.filter_map(|it| Some(self.rows_of(it).next()?.0.clone())));
        self.take_writes(touched, view);
        firsts.into_iter().for_each(|key| self.write(key, None));
    }

    fn write(&mut self, key: Blob, value: Option<Blob>) {
        match value {
            Some(value) => self.rows.insert(key.clone(), value),
            None => self.rows.remove(&key),
        };
        self.written.insert(key);
    }

    /// In the access's direction.
    fn rows_of(&self, access: &Access) -> impl Iterator<Item = (&Blob, &Blob)> {
        let (key, page) = (&access.key, access.range());
        let mut rows = match page.map(|it| it.bounds()) {
            Some((from, to)) => self.rows.range(from..to),
            None if access.prefix => self.rows.range(key.clone()..after_prefix(key).into()),
            None => self.rows.range::<Blob, _>(key..=key),
        };
        let is_descending = page.is_some_and(|it| it.direction() == Direction::Descending);
        std::iter::from_fn(move || if is_descending { rows.next_back() } else { rows.next() })
            .take(page.map_or(usize::MAX, |it| it.limit))
    }
}

fn start_of(range: KeyRange<'_>) -> (&[u8], Option<&[u8]>, bool) {
    (range.prefix, range.after, range.reverse)
}

//! One attempt to fill a store's holes: it compares them with the siblings' rows, page by page, and then chooses.
//!
//! No sibling is trusted. A choice counts only if it makes its group add up to the checkpoint's keyed hash, which
//! the wrong rows cannot do.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use lockstep_model::{
    Blob, HashKey, Slot, StateHash,
    message::Rows,
    range::{after_key, after_prefix},
    store::{Fault, StateStore},
};

use super::survey::{Goal, Group, Survey, is_sound};
use crate::{
    repair::weight::weight_of,
    state::{SlotSums, layout},
};

/// Where a version of a row comes from: one of the two siblings, this store, or nowhere.
type Source = usize;
const OWN: Source = 2;
const NOWHERE: Source = 3;

/// Ways to choose for all of a group's rows at once. Each row comes from the first of these sources that has it.
const PREFERENCES: [&[Source]; 11] = [
    &[OWN],
    &[0],
    &[1],
    &[0, 1],
    &[1, 0],
    &[0, OWN],
    &[1, OWN],
    &[0, 1, OWN],
    &[1, 0, OWN],
    &[OWN, 0, 1],
    &[OWN, 1, 0],
];

pub struct Attempt {
    survey: Arc<Survey>,
    /// The holes before this key have been compared.
    compared: Blob,
    /// To the present request, by sibling.
    pub(super) replies: [Option<Rows>; 2],
    /// The siblings that are not asked any more.
    pub(super) is_silent: [bool; 2],
    disputed: BTreeMap<Group, Vec<Disputed>>,
    /// What is left of the memory for those.
    spare_bytes: usize,
    writes: BTreeMap<Blob, Option<Blob>>,
}

/// A row of which this store is not certain, and a sibling has another version.
struct Disputed {
    key: Blob,
    /// By source, with the weight of each.
    versions: [(Option<Blob>, StateHash); NOWHERE + 1],
}

pub enum Progress {
    Unfinished(Box<Attempt>),
    Mended,
    Failed(&'static str),
}

impl Attempt {
    pub fn new(survey: Arc<Survey>, spare_bytes: usize) -> Attempt {
        let (compared, replies, is_silent, disputed, writes) = Default::default();
        Attempt { survey, compared, replies, is_silent, disputed, spare_bytes, writes }
    }

    /// The keys for which the siblings should be asked next.
    pub fn wanted(&self) -> Option<Range<Blob>> {
        let hole = self.survey.holes.iter().find(|hole| self.compared < hole.end)?;
        let start = hole.start.clone().max(self.compared.clone());
        (!goal_of(&self.survey).missing.is_empty()).then(|| start..hole.end.clone())
    }

    /// Takes in the replies. After the last, it mends the store if it can.
    pub fn run(
        mut self: Box<Self>,
        store: &dyn StateStore,
        hash_key: &HashKey,
    ) -> Result<Progress, Fault> {
        if let Some(keys) = self.wanted() {
            self.compare(keys, hash_key)?;
        }
        if self.spare_bytes == 0 {
            return Ok(Progress::Failed("too much is lost to mend it"));
        } else if self.wanted().is_some() {
            return Ok(Progress::Unfinished(self));
        }
        let (survey, mut sums) = (self.survey.clone(), SlotSums::default());
        (0..Slot::COUNT).map(Slot).for_each(|slot| sums.add(slot, survey.found.of(slot)));
        for (group, &missing) in &goal_of(&survey).missing {
            let rows = self.disputed.remove(group).unwrap_or_default();
            let Some(sources) = choose(&rows, missing) else {
                return Ok(Progress::Failed("no sibling has sent the rows that it lacks"));
            };
            for (row, source) in rows.into_iter().zip(sources) {
                if layout::user_key(&row.key).is_some() {
                    sums.add(layout::slot_of(&row.key), row.change(OWN, source));
                }
                self.writes.insert(row.key, row.versions[source].0.clone());
            }
        }
        if self.mixes_forms()? {
            return Ok(Progress::Failed(
                "its siblings store the rows that it lacks in another form",
            ));
        }
        self.writes.extend(sums.take_changes());
        store.commit(&mut self.writes.iter().map(|(key, value)| (&key[..], value.as_deref())))?;
        Ok(Progress::Mended)
    }

    /// Compares as many of the keys as both replies cover.
    fn compare(&mut self, keys: Range<Blob>, hash_key: &HashKey) -> Result<(), Fault> {
        let (replies, survey) = (std::mem::take(&mut self.replies), self.survey.clone());
        let mut end = replies.iter().flatten().map(|it| it.until.clone()).fold(keys.end, Ord::min);
        let (mut rows, mut bytes) = (BTreeMap::<Blob, [Option<Blob>; NOWHERE + 1]>::new(), 0);
        survey.salvage.scan(&keys.start, &end.clone(), &mut |key, value| {
            if bytes > self.spare_bytes / 8 {
                end = key.into();
                return false;
            }
            bytes += size_of::<Disputed>() + key.len() + value.len();
            rows.entry(key.into()).or_default()[OWN] = Some(value.into());
            true
        })?;
        for (sibling, reply) in replies.into_iter().enumerate() {
            for (key, value) in reply.into_iter().flat_map(|it| it.rows).filter(|it| it.0 < end) {
                rows.entry(key).or_default()[sibling] = Some(value);
            }
        }
        for (key, values) in rows {
            let group = goal_of(&survey).group_of(&key);
            if survey.is_certain(&key, values[OWN].as_deref())? {
                continue;
            } else if values[OWN].as_ref().is_some_and(|it| !is_sound(&key, it)) {
                self.writes.insert(key.clone(), None);
            }
            let values = values.map(|value| value.filter(|it| is_sound(&key, it)));
            if goal_of(&survey).missing.contains_key(&group)
                && values[..OWN].iter().any(|it| *it != values[OWN])
            {
                let bytes: usize = values.iter().flatten().map(|it| it.len()).sum();
                self.spare_bytes =
                    self.spare_bytes.saturating_sub(size_of::<Disputed>() + key.len() + bytes);
                let versions = values.map(|value| {
                    let weight = value.as_ref().map(|it| weight_of(&key, it, hash_key));
                    (value, weight.unwrap_or_default())
                });
                self.disputed.entry(group).or_default().push(Disputed { key, versions });
            }
        }
        self.compared = end;
        Ok(())
    }

    /// Whether the writes would leave a tag both packed and loose. The hash is the same for either form.
    fn mixes_forms(&self) -> Result<bool, Fault> {
        let Survey { salvage, mixed_tags, .. } = &*self.survey;
        let written = self.writes.keys().filter_map(|key| layout::pack_key(key));
        for pack in written.chain(mixed_tags.iter().map(|it| &it[..])) {
            let is_packed = match self.writes.get(pack) {
                Some(written) => written.is_some(),
                None => salvage.get(pack)?.is_some(),
            };
            if is_packed {
                let loose = after_key(pack)..Blob::from(after_prefix(pack));
                let mut is_loose = self.writes.range(loose.clone()).any(|(_, it)| it.is_some());
                salvage.scan(&loose.start, &loose.end, &mut |key, _| {
                    is_loose |= !self.writes.contains_key(key);
                    !is_loose
                })?;
                if is_loose {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl Disputed {
    /// What it does to the sum to take the row from another source.
    fn change(&self, from: Source, to: Source) -> StateHash {
        let mut change = self.versions[to].1;
        change -= self.versions[from].1;
        change
    }
}

fn goal_of(survey: &Survey) -> &Goal {
    survey.goal.as_ref().expect("no attempt is made without one")
}

/// A source for each row, so that together they add `missing`. One row may depart from the preference.
fn choose(rows: &[Disputed], missing: StateHash) -> Option<Vec<Source>> {
    PREFERENCES.iter().find_map(|preference| {
        let (mut sources, mut left) = (Vec::new(), missing);
        for row in rows {
            let source = preference.iter().copied().find(|&it| row.versions[it].0.is_some());
            sources.push(source.unwrap_or(NOWHERE));
            left -= row.change(OWN, source.unwrap_or(NOWHERE));
        }
        if left != StateHash::default() {
            let mut others = (0..rows.len()).flat_map(|at| (0..=NOWHERE).map(move |it| (at, it)));
            let (at, other) = others.find(|&(at, it)| rows[at].change(sources[at], it) == left)?;
            sources[at] = other;
        }
        Some(sources)
    })
}

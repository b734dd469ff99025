//! What a damaged store still holds, and how far that is from its checkpoint's hashes.

use std::{ops::Range, sync::Arc};

use lockstep_model::{
    Blob, Digest, HashKey, Slot, StateHash,
    range::after_key,
    store::{Direction, Fault, Salvage, StateStore, View, Visit},
};

use crate::{
    checkpoint::{self, Label},
    repair::weight::weight_of,
    settled::ReadEarlier,
    state::{SlotSums, checksum, layout},
};

/// As a [`View`], it has the rows that are certain.
pub struct Survey {
    pub(super) salvage: Arc<dyn Salvage>,
    pub(super) has_found_damage: bool,
    /// Ascending and apart. They end before the slots' sums, since no sibling has the same.
    pub(super) holes: Vec<Range<Blob>>,
    /// The keys of the packs that have come back beside loose rows of their tag.
    pub(super) mixed_tags: Vec<Blob>,
    /// What the rows that are left add up to.
    pub(super) found: SlotSums,
    /// Or why no choice of rows could be shown to be right.
    pub(super) goal: Result<Goal, String>,
}

/// Stored rows whose sum is known: those of a slot, or all others.
pub(super) type Group = Option<Slot>;

pub(super) struct Goal {
    /// If not, all rows are one group.
    pub has_slot_sums: bool,
    /// What each group lacks of its sum, unless that is nothing.
    pub missing: std::collections::BTreeMap<Group, StateHash>,
}

impl Survey {
    /// Reads the whole store.
    pub fn of(
        store: &dyn StateStore,
        hash_key: &HashKey,
        read_earlier: ReadEarlier,
    ) -> Result<Survey, Fault> {
        let salvage = store.salvage(&is_sound)?;
        let (mut holes, mut mixed_tags, mut last_pack) = (salvage.holes(), Vec::new(), None);
        let (mut total, mut found) = (StateHash::default(), SlotSums::default());
        salvage.scan(&[], layout::SLOT_SUMS, &mut |key, value| {
            let weight = weight_of(key, value, hash_key);
            if !is_sound(key, value) {
                holes.push(key.into()..after_key(key));
                return true;
            }
            total += weight;
            if let Some(pack) = layout::pack_key(key) {
                found.add(layout::slot_of(key), weight);
                mixed_tags.extend(last_pack.take().filter(|it: &Blob| **it == *pack));
                last_pack = (pack == key).then(|| key.into());
            }
            true
        })?;
        let goal = Goal::of(&*salvage, total, &found, read_earlier);
        let has_found_damage = salvage.has_found_damage() || !holes.is_empty();
        holes.iter_mut().for_each(|it| it.end = it.end.clone().min(layout::SLOT_SUMS.into()));
        holes.retain(|hole| hole.start < hole.end);
        holes.sort_by(|a, b| a.start.cmp(&b.start));
        holes.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches && kept.end < next.end {
                kept.end = next.end.clone();
            }
            touches
        });
        Ok(Survey { salvage, has_found_damage, holes, mixed_tags, found, goal })
    }

    pub(super) fn is_certain(&self, key: &[u8], value: Option<&[u8]>) -> Result<bool, Fault> {
        Ok(value.is_none_or(|it| is_sound(key, it)) && self.salvage.is_certain(key)?)
    }
}

impl Goal {
    fn of(
        salvage: &dyn Salvage,
        total: StateHash,
        found: &SlotSums,
        read_earlier: ReadEarlier,
    ) -> Result<Goal, String> {
        let lost = || "its checkpoint's summary is lost".to_string();
        let summary = (checkpoint::summary_of_any_format(salvage, read_earlier)
            .map_err(|_| lost())?)
        .ok_or("it has an unfinished state transfer, or has missed an upgrade")?;
        let fits = |label: Label| {
            (label.watermark, label.stored_hash) == (summary.watermark(), summary.stored_hash())
        };
        let label = salvage.get(layout::SUMMARY).map_err(|_| lost())?;
        if salvage.is_certain(layout::SUMMARY) != Ok(true)
            || label.is_some_and(|it| !Label::decode(&it).is_ok_and(fits))
        {
            return Err(lost());
        }
        // No hash covers them.
        let first_entry = layout::entry_key(summary.recording.logged, 0);
        let hits = |hole: &Range<Blob>| first_entry < hole.end && *hole.start < *layout::FRAGMENTS;
        if summary.recording.has_stored_entries() && salvage.holes().iter().any(hits) {
            return Err("entries for its change log may be lost".into());
        }

        let sums = SlotSums::read(salvage).ok();
        let sums = sums.filter(|it| summary.check_slot_sums(it.total()).is_ok());
        let (mut missing, mut rest) = (Vec::new(), summary.stored_hash());
        rest -= total;
        for slot in (0..Slot::COUNT).map(Slot) {
            let mut lacked = sums.as_ref().unwrap_or(found).of(slot);
            lacked -= found.of(slot);
            rest -= lacked;
            missing.push((Some(slot), lacked));
        }
        missing.push((None, rest));
        missing.retain(|(_, lacked)| *lacked != StateHash::default());
        Ok(Goal { has_slot_sums: sums.is_some(), missing: missing.into_iter().collect() })
    }

    pub fn group_of(&self, key: &[u8]) -> Group {
        layout::user_key(key).filter(|_| self.has_slot_sums).map(|_| layout::slot_of(key))
    }
}

/// Whether a stored entry is as it was written. Of the summary's parts, only their fingerprint can tell that.
pub(super) fn is_sound(key: &[u8], value: &[u8]) -> bool {
    if key.starts_with(layout::BUILDS) {
        *layout::build_key(Digest::of(&[value])) == *key
    } else if key < layout::ENTRIES {
        checksum::check(key, value).is_ok()
    } else {
        let is_fragment =
            key.starts_with(layout::FRAGMENTS) && key.len() == layout::fragment_key(0).len();
        is_fragment || key == layout::SUMMARY || key == layout::MARK
    }
}

impl View for Survey {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let value = self.salvage.get(key)?;
        Ok(if self.is_certain(key, value.as_deref())? { value } else { None })
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.salvage.scan_in(direction, from, to, &mut |key, value| {
            self.is_certain(key, Some(value)) != Ok(true) || visit(key, value)
        })
    }
}

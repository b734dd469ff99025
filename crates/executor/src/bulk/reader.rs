//! Reads the rows of one slot from a stored checkpoint.

use lockstep_model::{
    Blob, Row, Slot,
    store::{Fault, View},
    tag_of,
};

use crate::state::{checksum::Checked, layout, pack};

/// What a row counts for beyond its bytes, so that a page of tiny rows stays small in memory.
const ROW_OVERHEAD_BYTES: usize = 32;

/// A page of a slot's rows, in the order of [`row_order`](super::row_order).
#[derive(Debug, PartialEq, Eq)]
pub struct SlotRows {
    pub rows: Vec<Row>,
    /// If it is not, the page has a row, and the next page comes after its last key.
    pub is_last: bool,
}

/// Reads the slot's rows after the key `after`, until they pass `max_bytes`. `view` must not change from page
/// to page.
pub fn read_slot(
    view: &dyn View,
    slot: Slot,
    after: Option<&[u8]>,
    max_bytes: usize,
) -> Result<SlotRows, Fault> {
    let (view, start) = (Checked(view), slot.0.to_be_bytes().to_vec());
    let end = layout::after_prefix(&start);
    let (mut from, mut begun_pack) = (Vec::new(), None);
    if let Some(after) = after {
        layout::push_tag(&mut from, tag_of(after));
        match view.get(&from)? {
            Some(_) => begun_pack = Some((from.clone(), after)),
            None => from.extend(after.iter().chain(&[0])),
        }
    }
    let from = from.clamp(start, end.clone());

    let (mut rows, mut stubs) = (Vec::<Row>::new(), Vec::new());
    let (mut bytes, mut is_last) = (0, true);
    let mut take = |key: &[u8], value: &[u8], is_stub: bool| {
        is_last = bytes <= max_bytes;
        if is_last {
            stubs.extend(is_stub.then_some(rows.len()));
            bytes += key.len() + if is_stub { layout::MAX_INLINE_BYTES } else { value.len() };
            bytes += ROW_OVERHEAD_BYTES;
            rows.push((key.into(), value.into()));
        }
        is_last
    };
    view.scan(&from, &end, &mut |stored, value| {
        let key = layout::user_key(stored).expect("it is among the rows");
        if !key.is_empty() {
            return take(key, value, value == layout::STUB);
        }
        let after = begun_pack.as_ref().filter(|it| it.0 == stored).map(|it| it.1);
        pack::rows(layout::tag_of_pack(stored), value)
            .all(|(key, value)| Some(&key[..]) <= after || take(&key, value, false))
    })?;
    if stubs.is_empty() {
        return Ok(SlotRows { rows, is_last });
    }

    // The large values are in the same order, so one more scan finds them.
    let (mut stubs, mut bytes) = (stubs.into_iter().peekable(), 0);
    view.scan(&layout::large_key(&from), &layout::large_key(&end), &mut |stored, value| {
        let is_its_value = |&at: &usize| layout::user_key(stored) == Some(&rows[at].0[..]);
        let Some(at) = stubs.next_if(is_its_value) else { return false };
        rows[at].1 = Blob::from(value);
        bytes += value.len();
        bytes <= max_bytes && stubs.peek().is_some()
    })?;
    let (count, mut bytes) = (rows.len(), 0);
    rows.retain(|(key, value)| {
        let fits = bytes <= max_bytes;
        bytes += key.len() + value.len();
        fits
    });
    match stubs.next().and_then(|at| rows.get(at)) {
        Some((key, _)) => Err(Fault::Corrupt(format!("the value of {key} is missing"))),
        None => Ok(SlotRows { is_last: is_last && rows.len() == count, rows }),
    }
}

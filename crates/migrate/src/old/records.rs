//! Idempotency records, and the rule for which of them still count.
//!
//! Fingerprints and outcomes have had one encoding since format 5, and are passed on as they are.

use std::collections::BTreeMap;

use lockstep_model::{Blob, Epoch, LogTime, Slot, Tenant, txn::IdempotencyRecord};
use serde::{Deserialize, Serialize};

use super::{Digest, Format, Position, take};

/// Set in the slot of a receipt that only holds another record's outcome.
const SPILLED: u16 = 0x8000;

/// For how long a record counts.
pub enum Life {
    /// Before format 14, an id had no date. Its record gets a whole new life.
    Renewed,
    Until(LogTime),
    /// It is the receipt of a chosen id, which was made at this time.
    Receipt(LogTime),
}

pub(super) struct Record<'a> {
    id: Digest,
    tenant: u32,
    /// From format 14 on.
    slot: Option<u16>,
    fingerprint: [u8; 8],
    position: Position,
    outcome: &'a [u8],
    partners: Vec<u16>,
}

impl<'a> Record<'a> {
    pub fn decode(mut bytes: &'a [u8], format: Format) -> anyhow::Result<Record<'a>> {
        let bytes = &mut bytes;
        Ok(Record {
            id: take(bytes)?,
            tenant: if format >= Format::V6 { take(bytes)? } else { 0 },
            slot: (format >= Format::V14).then(|| take(bytes)).transpose()?,
            fingerprint: take(bytes)?,
            position: take(bytes)?,
            outcome: take(bytes)?,
            partners: if format == Format::V13 { take(bytes)? } else { Vec::new() },
        })
    }

    /// Also gives the time at which it was made. `name` is its slot and its id.
    pub fn of_receipt(name: &[u8], mut value: &'a [u8]) -> anyhow::Result<(Record<'a>, u64)> {
        let (slot, id) = take(&mut &*name)?;
        let (made_ms, tenant, fingerprint, position, outcome) = take(&mut value)?;
        let (slot, partners) = (Some(u16::from_be_bytes(slot)), Vec::new());
        Ok((Record { id, tenant, slot, fingerprint, position, outcome, partners }, made_ms))
    }

    /// What is hashed for a receipt.
    pub fn encode(&self) -> anyhow::Result<Vec<u8>> {
        let Record { id, tenant, slot, fingerprint, position, outcome, .. } = self;
        let slot = slot.unwrap_or_default();
        Ok(postcard::to_stdvec(&(id, tenant, slot, fingerprint, position, outcome))?)
    }

    /// The name of the receipt that holds its outcome, if there was no room for that in memory.
    pub fn spilled_to(&self) -> Option<Vec<u8>> {
        let slot = self.slot.filter(|_| self.outcome.is_empty())?;
        Some([&(slot | SPILLED).to_be_bytes()[..], &self.id].concat())
    }

    pub fn is_spilled_outcome(&self) -> bool {
        self.slot.is_some_and(|slot| slot & SPILLED != 0)
    }

    pub fn with_outcome_of(self, spilled: Record<'a>) -> Record<'a> {
        Record { outcome: spilled.outcome, ..self }
    }

    pub fn into_live(self) -> IdempotencyRecord {
        let (epoch, index) = self.position;
        IdempotencyRecord {
            id: lockstep_model::Digest(self.id),
            slot: self.slot.map_or(IdempotencyRecord::NO_SLOT, Slot),
            tenant: Tenant(self.tenant),
            fingerprint: self.fingerprint,
            position: lockstep_model::Position { epoch: Epoch(epoch), index },
            outcome: Blob::from(self.outcome),
        }
    }
}

/// Format 13's records age only while their partition serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RecordAges {
    last_mark_ms: u64,
    shared: View,
    by_tenant: BTreeMap<u32, View>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct View {
    common: Vec<Span>,
    by_partner: BTreeMap<u16, Vec<Span>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    end_ms: u64,
    age: Age,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Age {
    Millis(u64),
    ExpiredAt(u64),
}

impl Record<'_> {
    /// Whether it counts at `now_ms`. `expiry_ms` is the earliest time at which it could expire.
    pub fn is_live(&self, expiry_ms: u64, ages: Option<&RecordAges>, now_ms: u64) -> bool {
        let is_held = |ages: &RecordAges| {
            let View { common, by_partner } =
                ages.by_tenant.get(&self.tenant).unwrap_or(&ages.shared);
            let of_partners = self.partners.iter().filter_map(|partner| by_partner.get(partner));
            [common].into_iter().chain(of_partners).any(|spans| {
                let span = spans.get(spans.partition_point(|span| span.end_ms <= expiry_ms));
                !matches!(span, Some(&Span { age: Age::ExpiredAt(at), .. }) if at <= now_ms)
            })
        };
        now_ms < expiry_ms || ages.is_some_and(is_held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlives_its_expiry_only_while_an_outage_or_a_renewal_holds_it() {
        let spans = |age| vec![Span { end_ms: 200, age }];
        let [expired, held] = [Age::ExpiredAt(300), Age::Millis(5)].map(spans);
        let shared = View { common: expired, by_partner: [(3, held.clone())].into() };
        let by_tenant = [(7, View { common: held, by_partner: BTreeMap::new() })].into();
        let ages = RecordAges { last_mark_ms: 0, shared, by_tenant };
        let record = |tenant, partners: &[u16]| {
            let (id, fingerprint, position, outcome) = Default::default();
            Record {
                id,
                tenant,
                slot: None,
                fingerprint,
                position,
                outcome,
                partners: partners.into(),
            }
        };
        let is_live = |record: Record, now_ms| record.is_live(100, Some(&ages), now_ms);
        assert!(is_live(record(0, &[2]), 299) && !is_live(record(0, &[2]), 300));
        assert!(is_live(record(0, &[2, 3]), 900) && is_live(record(7, &[]), 900));
        assert_eq!([99, 100].map(|now| record(0, &[]).is_live(100, None, now)), [true, false]);
    }
}

//! The rules for request ids, as the guarantees state them. None of the product's code for ids is used
//! here, so a mistake in that cannot hide itself.

use lockstep_model::{
    Digest, ExecResult, HashMap, LogTime, Settings,
    log::EpochRecord,
    txn::{IdempotencyRecord, Op, Txn},
};

/// Every id that a client has sent, and the newest record of each. Nothing is ever dropped.
pub struct IdRules {
    settings: Settings,
    dates: HashMap<Digest, u64>,
    /// With the time at which each was made.
    receipts: HashMap<Digest, (IdempotencyRecord, u64)>,
    /// With the last time at which each counts.
    others: HashMap<Digest, (IdempotencyRecord, u64)>,
}

/// The date in an id's text, if it is a dated id.
pub fn date_of(id: &[u8]) -> Option<u64> {
    let suffix = str::from_utf8(&id[id.len().checked_sub(46)?..]).ok()?;
    let digits = suffix.strip_prefix("@t")?;
    let is_hex = digits.chars().all(|it| "0123456789abcdef".contains(it));
    let is_dated = is_hex && digits[36..] == format!("{:08x}", crc32(&id[..id.len() - 8]));
    is_dated.then(|| u64::from_str_radix(&digits[..12], 16).expect("they are hex digits"))
}

/// As a client in another language would make it.
pub fn dated_id(prefix: &[u8], date: LogTime, random: u64) -> Vec<u8> {
    let head = [prefix, format!("@t{:012x}{random:024x}", date.millis).as_bytes()].concat();
    [&head, format!("{:08x}", crc32(&head)).as_bytes()].concat()
}

fn crc32(bytes: &[u8]) -> u32 {
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0xedb8_8320);
    !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift))
}

impl IdRules {
    pub fn new(settings: Settings) -> IdRules {
        let (dates, receipts, others) = Default::default();
        IdRules { settings, dates, receipts, others }
    }

    /// Notes the id of a request that a client sends. A recall will have only its digest.
    pub fn sent(&mut self, txn: &Txn) {
        let dated = txn.id_text().and_then(|id| Some((Digest::of(&[&id]), date_of(&id)?)));
        self.dates.extend(dated);
    }

    /// The first and the last time at which a dated id may run.
    pub fn window(&self, txn: &Txn) -> Option<(u64, u64)> {
        let &date = self.dates.get(&txn.read_write_set.request?.id)?;
        Some((date, date + self.settings.request_ttl.as_millis() as u64))
    }

    /// The record that a transaction finds in this epoch, or the result with which its id stops it.
    pub fn judge(
        &self,
        txn: &Txn,
        epoch: &EpochRecord,
    ) -> Result<Option<IdempotencyRecord>, ExecResult> {
        let Some(request) = txn.read_write_set.request else { return Ok(None) };
        let (now, only_asks) = (epoch.time.millis, matches!(txn.op, Op::LookUp | Op::Recall));
        let record = self.others.get(&request.id);
        match self.window(txn) {
            Some((first, _)) if now < first && !only_asks => Err(ExecResult::DateAhead),
            Some((_, last)) if now > last && !only_asks => Err(ExecResult::WindowEnded),
            Some((_, last)) if now > last && record.is_none() => Err(ExecResult::NeverRan),
            Some(_) => Ok(record.map(|it| it.0.clone())),
            None => {
                let receipt =
                    self.receipts.get(&request.id).filter(|it| it.1 >= epoch.receipts_since.millis);
                Ok(record.filter(|it| now <= it.1).or(receipt).map(|it| it.0.clone()))
            }
        }
    }

    /// Keeps a new record, and gives the last time at which it counts, unless it is a receipt.
    pub fn keep(&mut self, txn: &Txn, record: IdempotencyRecord, now: LogTime) -> Option<u64> {
        if self.leaves_receipt(txn) {
            self.receipts.insert(record.id, (record, now.millis));
            return None;
        }
        let life_ms = (self.settings.request_ttl + self.settings.copy_lifetime).as_millis() as u64;
        let until = (now.millis + life_ms).next_multiple_of(self.settings.expiry_step_ms());
        self.others.insert(record.id, (record, until));
        Some(self.window(txn).map_or(until, |(_, last)| last))
    }

    /// Until when a request that is sent is promised the answer of this one, which has run at `now`.
    pub fn binds_until(&self, txn: &Txn, now: LogTime) -> u64 {
        let span = match self.leaves_receipt(txn) {
            true => self.settings.receipt_retention,
            false => self.window(txn).is_none().then_some(self.settings.request_ttl),
        };
        span.map_or(u64::MAX, |span| (now + span).millis)
    }

    fn leaves_receipt(&self, txn: &Txn) -> bool {
        txn.id_text().is_some() && self.window(txn).is_none()
    }
}

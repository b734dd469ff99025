//! How a caller's request becomes a [`Txn`]: its limits, its id and its fingerprint.

use super::{
    Access, Draft, Invalid, Mutation, Op, ReadWriteSet, Request, Sealed, Txn, USUAL_BYTES,
    to_delete, within,
};
use crate::{
    Blob, DatedId, Digest, IdKind, Placement, Slot, Tenant, codec,
    discovery::{Discovery, Tracing},
    foreign_receipt::ForeignReceipt,
    limits,
};

impl Draft {
    /// See [`Sealed::new`].
    pub fn seal(self, nonce: u128) -> Result<Txn, Invalid> {
        let mut sealed = Sealed::new(self.id.as_deref(), self.accesses, self.op, || nonce)?;
        sealed.widen_ranges();
        Ok(sealed.into_txn())
    }
}

impl Txn {
    /// `None` unless [`Sealed::widen_ranges`] has something to do.
    #[inline]
    fn widened_ranges(&self) -> Option<Vec<Access>> {
        let (Op::Update { mutations, .. }, Discovery::Declared) = (&self.op, &self.discovery)
        else {
            return None;
        };
        let (accesses, mut widened) = (&self.read_write_set.accesses, None);
        for (at, access) in accesses.iter().enumerate().filter(|(_, it)| it.is_range()) {
            let (mut deleted, mut needed) = (0, 0);
            for mutation in mutations {
                match mutation {
                    Mutation::Delete(key) => deleted += u32::from(access.covers(key)),
                    Mutation::DeleteFirst(prefix, rows)
                        if access.covers(prefix) || access.key.starts_with(prefix) =>
                    {
                        deleted = (deleted + rows).min(limits::TXN_ROWS as u32);
                        if *prefix == access.key {
                            needed = deleted;
                        }
                    }
                    _ => {}
                }
            }
            if access.range().is_some_and(|range| range.limit < needed as usize) {
                widened.get_or_insert_with(|| accesses.clone())[at] =
                    to_delete(&access.key, needed).access().expect("it is within the limits");
            }
        }
        widened
    }
}

impl Sealed {
    /// Checks every limit and fixes the read/write set.
    ///
    /// A write without an id gets one made from `nonce`, which must be random, because sequencers
    /// retry on their own and rely on the record to make that safe.
    pub fn new(
        id: Option<&[u8]>,
        mut accesses: Vec<Access>,
        op: Op,
        nonce: impl FnOnce() -> u128,
    ) -> Result<Sealed, Invalid> {
        op.validate(&mut accesses)?;
        accesses.iter().try_for_each(Access::validate)?;
        // A record beside a fee wallet would make the request wait for the wallet's partition.
        let first = accesses.iter().find(|access| !access.is_deposit()).or(accesses.first());
        let first_slot = first.filter(|_| id.is_none()).map(|access| Slot::of_key(&access.key));
        Access::normalize(&mut accesses);
        within("a transaction", accesses.len(), limits::KEYS, "keys")?;
        if accesses.len() > limits::RANGES {
            let ranges = accesses.iter().filter(|it| it.is_range()).count();
            within("a transaction", ranges, limits::RANGES, "ranges")?;
        }

        let mut supplied = Vec::with_capacity(USUAL_BYTES);
        codec::by_hand::append_accesses(&mut supplied, &accesses);
        let op_at = supplied.len();
        codec::by_hand::append_op(&mut supplied, &op);
        within("a transaction", supplied.len(), limits::TXN_BYTES, "bytes")?;
        // A read without an id needs none.
        let fingerprint = || fingerprint_of(&supplied);

        let everywhere = op.changes_catalog();
        let mut packed_id = Blob::default();
        let request = match id {
            _ if everywhere => {
                accesses.clear();
                None
            }
            Some(id) => {
                within("a request id", id.len(), limits::ID_BYTES, "bytes")?;
                if op == Op::LookUp {
                    // It must run where the record is, since only that replica knows what it has evicted.
                    accesses.clear();
                }
                let (slot, digest, dated) =
                    (Slot::of_key(id), Digest::of(&[id]), DatedId::parse(id));
                let kind = match dated {
                    Some(it) => IdKind::Dated(it.date),
                    None => {
                        let bare_fingerprint = bare_fingerprint(&accesses, &op);
                        IdKind::Chosen { is_random: false, bare_fingerprint }
                    }
                };
                packed_id = dated.map_or_else(|| id.into(), |it| it.pack());
                Some(Request { slot, id: digest, fingerprint: fingerprint(), kind })
            }
            None if op == Op::LookUp => return Err(Invalid("give the id to look up".into())),
            None if op.discovers() || accesses.iter().any(Access::may_change) => {
                let id = nonce().to_le_bytes();
                let slot = first_slot.unwrap_or_else(|| Slot::of_tag(&id));
                let fingerprint = fingerprint();
                Some(Request { slot, id: Digest(id), fingerprint, kind: IdKind::Anonymous })
            }
            None => None,
        };
        let txn = Txn {
            read_write_set: ReadWriteSet {
                request,
                accesses,
                everywhere,
                ..ReadWriteSet::default()
            },
            op,
            discovery: Discovery::Declared,
            packed_id,
        };
        Ok(Sealed { txn, supplied, op_at })
    }

    pub fn of_receipt(ForeignReceipt { request, outcome }: ForeignReceipt) -> Sealed {
        let read_write_set = ReadWriteSet { request: Some(request), ..ReadWriteSet::default() };
        let txn = Txn::internal(read_write_set, Op::ImportReceipt { outcome });
        // Without accesses, it is encoded anew.
        Sealed { txn, supplied: Vec::new(), op_at: 0 }
    }

    #[inline]
    pub fn txn(&self) -> &Txn {
        &self.txn
    }

    pub fn into_txn(self) -> Txn {
        self.txn
    }

    /// Declares for each [`Mutation::DeleteFirst`] the rows that take the place of those which its update
    /// may delete earlier. The fingerprint does not cover that. They are [guesses](crate::discovery), since it may delete fewer.
    #[inline]
    pub fn widen_ranges(&mut self) {
        if let Some(widened) = self.txn.widened_ranges() {
            let declared = std::mem::replace(&mut self.txn.read_write_set.accesses, widened);
            self.txn.discovery =
                Discovery::Traced(Box::new(Tracing { declared, ..Tracing::default() }));
        }
    }

    /// See [`Txn::conceal_untouched_rows`].
    pub fn conceal_untouched_rows(&mut self, placement: &Placement) {
        self.txn.conceal_untouched_rows(placement);
    }

    /// The transaction, and what [`Txn::encode_for`] would give.
    #[inline]
    pub fn encode_for(self, tenant: Tenant) -> (Txn, Vec<u8>) {
        let Sealed { txn, supplied: mut out, op_at } = self;
        let ReadWriteSet { allowance, tenant: _, request, accesses, everywhere } =
            &txn.read_write_set;
        // In these cases the accesses may no longer be the supplied ones.
        if accesses.is_empty() || txn.discovery != Discovery::Declared {
            let encoded = txn.encode_for(tenant);
            return (txn, encoded);
        }
        out.insert(op_at, u8::from(*everywhere));
        codec::append(&mut out, &(&txn.discovery, &txn.packed_id));
        let head_at = out.len();
        codec::append(&mut out, &(allowance, tenant, request.is_some()));
        request.iter().for_each(|request| request.append_to(&mut out));
        let head_bytes = out.len() - head_at;
        out.rotate_right(head_bytes);
        (txn, out)
    }
}

#[inline]
fn fingerprint_of(supplied: &[u8]) -> [u8; 8] {
    Digest::of(&[supplied]).short().to_le_bytes()
}

/// A chosen id outlives the release of the program that sent it, and the next release may declare other keys for
/// the same call. So its receipt knows a call as if it had declared none.
fn bare_fingerprint(accesses: &[Access], op: &Op) -> Option<[u8; 8]> {
    let Op::Call { module, procedure, args, .. } = op else { return None };
    let mut supplied = Vec::with_capacity(USUAL_BYTES);
    codec::by_hand::append_accesses(&mut supplied, &[]);
    codec::by_hand::append_call(&mut supplied, (module, procedure, args), true);
    (!accesses.is_empty()).then(|| fingerprint_of(&supplied))
}

//! The reply to a request for row sets.
//!
//! A probe gets a few small row sets, and only an offer of the others. So it is cheap to repeat,
//! and the receiver decides how many bytes are on their way: see `inbox/requests.rs`. A trade's row set
//! costs less to send than to offer and be asked for, so a probe gets all of those.

use bytes::Bytes;
use lockstep_model::{
    message::{Fragment, Offered, Resent, Want},
    slice::LoanId,
    tuning::ExecutorTuning,
};

pub struct Reply {
    want: Want,
    max_bytes: usize,
    max_unoffered_bytes: usize,
    fragment_bytes: usize,
    row_sets: Vec<u8>,
    rest: Resent,
}

impl Reply {
    pub fn to(want: Want, tuning: &ExecutorTuning) -> Reply {
        let max_bytes = match want {
            Want::Probe => tuning.max_probe_reply_bytes,
            Want::From(_) => tuning.max_requested_bytes,
        };
        let (fragment_bytes, row_sets, rest) =
            (tuning.max_fragment_bytes, Vec::new(), Resent::default());
        let max_unoffered_bytes = tuning.max_unoffered_bytes;
        Reply { want, max_bytes, max_unoffered_bytes, fragment_bytes, row_sets, rest }
    }

    /// An archive is asked by one replica, over a link of its own, and would have to be searched again for an offer.
    pub fn of_archive(want: Want, tuning: &ExecutorTuning) -> Reply {
        let max_unoffered_bytes = tuning.max_unoffered_archived_bytes;
        Reply { max_unoffered_bytes, ..Reply::to(want, tuning) }
    }

    /// Adds a row set that travels whole.
    pub fn add(&mut self, id: LoanId, row_set: &[u8]) {
        if row_set.len() <= self.max_bytes.max(self.max_unoffered_bytes) {
            self.max_bytes = self.max_bytes.saturating_sub(row_set.len());
            id.append_to(&mut self.row_sets, row_set);
        } else {
            self.rest.offers.push(Offered { id, bytes: row_set.len() as u64, fingerprint: None });
        }
    }

    /// Adds a row set that travels in fragments.
    pub fn add_large(&mut self, id: LoanId, fingerprint: u64, row_set: &Bytes) {
        let of = Offered { id, bytes: row_set.len() as u64, fingerprint: Some(fingerprint) };
        match self.want {
            Want::From(offset) if self.rest.fragment.is_none() => {
                let start = row_set.len().min(offset as usize);
                let bytes = row_set.slice(start..row_set.len().min(start + self.fragment_bytes));
                self.rest.fragment = Some(Fragment { of, offset: start as u64, bytes });
            }
            _ => self.rest.offers.push(of),
        }
    }

    pub fn finish(self) -> Resent {
        Resent { row_sets: self.row_sets.into(), ..self.rest }
    }
}

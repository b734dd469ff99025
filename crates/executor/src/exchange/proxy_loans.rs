//! The host's side of [proxy loans](lockstep_model::message::preview).

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{
    PartitionId, codec,
    message::{Want, preview::ProxyLoan},
    slice::{LoanId, RowSet},
};

use super::Exchange;

impl Exchange {
    /// Takes out the proxy loans whose earlier loans have all been returned, and gives them as a run of row sets.
    pub fn complete_proxy_loans(&self, home: PartitionId, loans: &mut Vec<ProxyLoan>) -> Vec<u8> {
        let earlier = loans.iter().flat_map(|loan| &loan.changed_by).map(|&(_, id)| id);
        let earlier = Vec::from_iter(BTreeSet::from_iter(earlier));
        let sent = self.sent_log.find(home, (&earlier, Want::From(0)), &self.tuning).row_sets;
        let returns = BTreeMap::from_iter(LoanId::each(&sent));
        let is_due =
            |loan: &mut ProxyLoan| loan.changed_by.iter().all(|it| returns.contains_key(&it.1));
        let mut run = Vec::new();
        for ProxyLoan { id, mut rows, changed_by } in loans.extract_if(.., is_due) {
            for (place, earlier) in changed_by {
                let changes = RowSet::decode(returns[&earlier]).expect("it was encoded here").rows;
                let row = &mut rows[usize::from(place)];
                if let Some(change) = changes.into_iter().find(|change| change.0 == row.0) {
                    *row = change;
                }
            }
            rows.retain(|(_, value)| value.is_some());
            let row_set = RowSet { rows, ..RowSet::default() };
            codec::with_encoded(&row_set, |encoded| id.append_to(&mut run, encoded));
        }
        run
    }
}

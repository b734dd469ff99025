//! Checks that the row sets which replicas have taken are those which their senders should have made.
//!
//! A replica that sends a wrong row set may die before it reports, so its siblings' digests have nothing to differ from.
//! But each row set is made once and taken once. So in each epoch, the sum of the fingerprints that all partitions
//! have made equals the sum that they have taken. What a partition has made is decided by most of its replicas, and
//! all of them must have taken the same. That needs no word from the sender, and holds on whichever way the row set
//! has come: through the leaders, straight, on request, as a renewal or by proxy.
//!
//! A sequencer adds up its own lane's partitions, and tells all others. Each checks the total.
//!
//! Invariant: a term that is unknown leaves its epoch unchecked, and never counts as zero.

use std::collections::BTreeMap;

use lockstep_model::{
    Epoch, LaneId, Zone,
    message::{MAX_COMPARED_EPOCHS, Turnover},
};

/// One partition's turnovers, by epoch and zone, until they have been added up.
#[derive(Default)]
pub struct Turnovers(BTreeMap<Epoch, [Option<Turnover>; 3]>);

/// The [nets](Turnovers::take_net) of the last epochs, by lane.
#[derive(Default)]
pub struct Nets(BTreeMap<Epoch, Vec<Option<u32>>>);

impl Turnovers {
    /// The last of the `turnovers` is that of `through`.
    pub fn hear(&mut self, zone: Zone, turnovers: &[Turnover], through: Epoch) {
        for (&turnover, back) in turnovers.iter().rev().zip(0..) {
            self.0.entry(through.back(back)).or_default()[zone.index()] = Some(turnover);
        }
        while self.0.len() > MAX_COMPARED_EPOCHS {
            self.0.pop_first();
        }
    }

    /// What the partition has made in an epoch, less what it has taken, if that is known. Forgets the epochs up to there.
    pub fn take_net(&mut self, epoch: Epoch) -> Option<u32> {
        let mut last = None;
        while let Some(first) = self.0.first_entry().filter(|it| *it.key() <= epoch) {
            last = Some(first.remove_entry());
        }
        let (_, by_zone) = last.filter(|it| it.0 == epoch)?;
        let all = || by_zone.iter().flatten();
        let has_majority = |turnover: &&Turnover| {
            2 * all().filter(|it| it.made == turnover.made).count() > all().count()
        };
        let Turnover { made, taken, .. } = *all().find(has_majority)?;
        let has_taken_alike = all().all(|it| it.taken == taken);
        let net = made.wrapping_sub(taken).wrapping_add(u32::from(!has_taken_alike));
        all().all(|it| !it.is_inexact).then_some(net)
    }
}

impl Nets {
    /// Takes in a lane's nets, of which the last is that of `through`. Gives the first epoch whose total is not zero.
    pub fn hear(
        &mut self,
        (lane, lanes): (LaneId, usize),
        nets: &[Option<u32>],
        through: Epoch,
    ) -> Option<Epoch> {
        let mut wrong = None;
        for (&net, back) in nets.iter().rev().zip(0..).filter(|it| it.0.is_some()) {
            let by_lane = self.0.entry(through.back(back)).or_insert_with(|| vec![None; lanes]);
            by_lane[lane.index()] = net;
            if total(by_lane.iter().copied()).is_some_and(|total| total != 0) {
                wrong = Some(through.back(back));
            }
        }
        while self.0.len() > MAX_COMPARED_EPOCHS {
            self.0.pop_first();
        }
        wrong
    }
}

pub fn total(mut nets: impl Iterator<Item = Option<u32>>) -> Option<u32> {
    nets.try_fold(0, |sum: u32, net| Some(sum.wrapping_add(net?)))
}

#[test]
fn a_net_follows_most_makers_and_every_taker_and_an_unknown_one_is_not_zero() {
    let net = |reports: &[(u32, u32)]| {
        let mut turnovers = Turnovers::default();
        for (zone, &(made, taken)) in Zone::ALL.into_iter().zip(reports) {
            turnovers.hear(zone, &[Turnover { made, taken, is_inexact: false }], Epoch(7));
        }
        turnovers.take_net(Epoch(7))
    };
    assert_eq!(net(&[(9, 5), (5, 5), (5, 5)]), Some(0));
    assert_ne!(net(&[(5, 5), (5, 9), (5, 9)]), Some(0));
    assert_eq!([net(&[]), net(&[(9, 5), (5, 5)]), net(&[(9, 5)])], [None, None, Some(4)]);

    let mut nets = Nets::default();
    assert_eq!(nets.hear((LaneId(0), 2), &[Some(1), Some(2), Some(3)], Epoch(7)), None);
    let others = [None, Some(2u32.wrapping_neg()), Some(0)];
    assert_eq!(nets.hear((LaneId(1), 2), &others, Epoch(7)), Some(Epoch(7)));
}

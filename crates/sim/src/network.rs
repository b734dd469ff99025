//! Links that delay, lose, repeat and reorder. Each direction is its own link, so a cut can be
//! one-way. A link sends one message at a time, at its bandwidth, so a large message holds up
//! those behind it.

use lockstep_model::{
    NodeId, PartitionId, Topology,
    log::Batch,
    message::{RowSetRun, RowSets, StatusBroadcast},
};

use crate::{
    MS, Micros, SECOND, Scenario, Seen, Tally,
    dice::Dice,
    scenario::Weather,
    streams::{Stream, Streams},
};

pub struct Network {
    nodes: usize,
    links: Vec<Link>,
    weather: Weather,
    bytes_per_us: u64,
    distance_us: Micros,
    /// A further delay on every link, and its end.
    pub detour: (Micros, Micros),
    /// Until then, no digest arrives from that replica, or from any.
    pub digests_withheld: (Option<NodeId>, Micros),
    /// A bit flips in the next renewal that holds this value.
    pub renewal_spoiled: Option<&'static [u8]>,
    /// A sequencer to which all news of epochs is lost, and until when.
    pub epochs_withheld: Option<(usize, Micros)>,
}

#[derive(Default)]
pub struct Link {
    delay_us: Micros,
    /// When all that it has been given will have been sent.
    busy_until: Micros,
    last_arrival: Micros,
    pub cut_until: Micros,
    pub slow_until: Micros,
}

impl Network {
    pub fn spoil_renewal(&mut self, row_sets: &mut RowSets) {
        let Some(value) = self.renewal_spoiled else { return };
        let all = row_sets.runs().flat_map(RowSetRun::iter);
        let renewals = all.filter(|it| it.0.renewed().is_some());
        let found = renewals.flat_map(|it| it.1.windows(value.len())).find(|it| *it == value);
        if let Some(place) = found.map(|it| it.as_ptr().addr() - row_sets.encoded.as_ptr().addr()) {
            let mut spoiled = row_sets.encoded.to_vec();
            spoiled[place] ^= 1;
            (row_sets.encoded, self.renewal_spoiled) = (spoiled.into(), None);
        }
    }

    pub fn new(nodes: usize, scenario: &Scenario, streams: &mut Streams) -> Network {
        let Scenario { link_us, distance_us, weather, costs, .. } = *scenario;
        let link = |number| {
            let delay_us = streams.numbered(Stream::Link, number).between(link_us / 8, link_us / 2);
            Link { delay_us, ..Link::default() }
        };
        let links = (0..nodes * nodes).map(link).collect();
        let bytes_per_us = costs.link_bytes_per_us;
        Network {
            nodes,
            links,
            weather,
            bytes_per_us,
            distance_us,
            detour: (0, 0),
            epochs_withheld: None,
            digests_withheld: (None, 0),
            renewal_spoiled: None,
        }
    }

    /// What a node has given to its links that they have not yet sent.
    pub fn unsent_bytes(&self, from: usize, now: Micros) -> u64 {
        let links = self.links[from * self.nodes..][..self.nodes].iter();
        links.map(|link| link.busy_until.saturating_sub(now) * self.bytes_per_us).sum()
    }

    pub fn link(&mut self, from: usize, to: usize) -> &mut Link {
        &mut self.links[from * self.nodes + to]
    }

    /// When a message sent now arrives: never, once or twice. `extra_us` is what slow machines add.
    pub fn arrivals(
        &mut self,
        now: Micros,
        (from, to): (usize, usize),
        (bytes, extra_us): (usize, Micros),
        dice: &mut Dice,
        tally: &mut Tally,
    ) -> [Option<Micros>; 2] {
        let Network { weather, bytes_per_us, distance_us, detour, .. } = *self;
        let distance_us = distance_us + extra_us + if now < detour.1 { detour.0 } else { 0 };
        let link = self.link(from, to);
        tally.saw(Seen::MessageSent);
        tally.seen[Seen::ByteSent] += bytes as u64;
        if now < link.cut_until || dice.per_mille(weather.lost_per_mille) {
            tally.saw(Seen::MessageLost);
            return [None, None];
        }
        link.busy_until = link.busy_until.max(now) + bytes as u64 / bytes_per_us;
        let mut arrival =
            link.busy_until + distance_us + dice.between(link.delay_us, 2 * link.delay_us);
        if now < link.slow_until {
            arrival += dice.spread(5 * MS, 150 * MS);
        }
        if !weather.reorders {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        if dice.per_mille(weather.held_per_mille) {
            tally.saw(Seen::MessageHeld);
            arrival += dice.spread(10 * MS, 3 * SECOND);
        }
        let again = dice.per_mille(weather.repeated_per_mille).then(|| {
            tally.saw(Seen::MessageRepeated);
            arrival + dice.spread(10, SECOND)
        });
        [Some(arrival), again]
    }

    /// No link could do this. It stands for a gateway whose idea of the contended sets is wrong, and
    /// may name a host that is dead or does not exist.
    pub fn spoil_hints(
        &self,
        batch: &mut Batch,
        topology: Topology,
        dice: &mut Dice,
        tally: &mut Tally,
    ) {
        let [early, main, _] = batch.counts();
        let percent = self.weather.wrong_hints_percent;
        if early + main > 0 && percent > 0 && dice.percent(percent) {
            tally.saw(Seen::HintsSpoiled);
            let mut hint = || {
                let host = PartitionId(dice.between(0, topology.partitions.into()) as u16);
                dice.percent(70).then_some(host)
            };
            batch.hints = (0..early + main).map(|_| hint()).collect();
        }
    }

    /// Nor could a link do this. It has deposits pooled for partitions that are running.
    pub fn spoil_unheard(&self, broadcast: &mut StatusBroadcast, topology: Topology, now: Micros) {
        if self.weather.false_absences && now % (900 * MS) < 300 * MS {
            broadcast.unheard = topology.all_partitions().collect();
        }
    }

    pub fn heal(&mut self) {
        (self.weather, self.detour, self.epochs_withheld) = Default::default();
        for link in &mut self.links {
            (link.cut_until, link.slow_until) = (0, 0);
        }
    }
}

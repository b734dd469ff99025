//! Links that delay, lose, repeat and reorder. Each direction is its own link, so a cut can be
//! one-way.

use crate::{MS, Micros, SECOND, Seen, Tally, dice::Dice, scenario::Weather};

const BYTES_PER_US: u64 = 1000;

pub struct Network {
    nodes: usize,
    links: Vec<Link>,
    weather: Weather,
}

#[derive(Default)]
pub struct Link {
    delay_us: Micros,
    last_arrival: Micros,
    pub cut_until: Micros,
    pub slow_until: Micros,
}

impl Network {
    pub fn new(nodes: usize, link_us: Micros, weather: Weather, dice: &mut Dice) -> Network {
        let link = |_| Link { delay_us: dice.between(link_us / 8, link_us / 2), ..Link::default() };
        Network { nodes, links: (0..nodes * nodes).map(link).collect(), weather }
    }

    pub fn link(&mut self, from: usize, to: usize) -> &mut Link {
        &mut self.links[from * self.nodes + to]
    }

    /// When a message sent now arrives: never, once or twice.
    pub fn arrivals(
        &mut self,
        now: Micros,
        (from, to): (usize, usize),
        bytes: usize,
        dice: &mut Dice,
        tally: &mut Tally,
    ) -> [Option<Micros>; 2] {
        let weather = self.weather;
        let link = self.link(from, to);
        tally.saw(Seen::MessageSent);
        tally.seen[Seen::ByteSent] += bytes as u64;
        if now < link.cut_until || dice.per_mille(weather.lost_per_mille) {
            tally.saw(Seen::MessageLost);
            return [None, None];
        }
        let mut arrival = now + dice.between(link.delay_us, 2 * link.delay_us);
        arrival += bytes as u64 / BYTES_PER_US;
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

    pub fn heal(&mut self) {
        self.weather = Weather::default();
        for link in &mut self.links {
            (link.cut_until, link.slow_until) = (0, 0);
        }
    }
}

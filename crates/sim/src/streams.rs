//! A seed's independent streams of chance.
//!
//! With one stream, a single further message would shift every later draw, and each change to the
//! protocol would give every seed other faults and another load. So each source of chance has its own.
//! A fault or a request also gets dice of its own from its stream, because how many draws it takes
//! depends on what it meets: a crash draws once for each caller that was waiting.
//!
//! What *reacts* to the protocol still follows it: retries, faults that aim at a leader or a handover,
//! and whether a disk may be destroyed while another is catching up.

use enum_map::{Enum, EnumMap};

use crate::{dice::Dice, environment};

#[derive(Clone, Copy, Enum)]
pub enum Stream {
    /// What a story does between two runs of the world, and which operators a seed has.
    Story,
    /// The later steps of faults, and faults that the nodes' own doings set off.
    Reactions,
    Incidents,
    WallClocks,
    Reconfigurations,
    Moves,
    /// What clients ask for, and when.
    Workload,
    /// How they send it.
    Requests,
    Retries,
    Inspections,
    /// One for each link. The rest are one for each node.
    Link,
    /// A process's seed and the rate of its clock.
    Starts,
    Turns,
    Disk,
    /// Reads of bounded age.
    Reads,
    Watches,
}

pub struct Streams {
    seed: u64,
    redraw: u64,
    dice: EnumMap<Stream, Vec<Dice>>,
}

impl Streams {
    pub fn new(seed: u64) -> Streams {
        Streams { seed, redraw: environment::redraw(), dice: EnumMap::default() }
    }

    /// That of the link or the node with this number.
    pub fn numbered(&mut self, stream: Stream, number: usize) -> &mut Dice {
        let all = &mut self.dice[stream];
        while all.len() <= number {
            all.push(Dice::named(&[
                self.seed,
                stream as u64,
                self.redraw << 32 | all.len() as u64,
            ]));
        }
        &mut all[number]
    }

    /// Dice for the stream's next event, which may draw as often as it likes.
    pub fn deal(&mut self, stream: Stream) -> Dice {
        Dice::new(self.numbered(stream, 0).any())
    }
}

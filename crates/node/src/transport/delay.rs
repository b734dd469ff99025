//! An artificial one-way delay on every peer link, so that a cluster on one machine shows the
//! defects that appear only when a message takes time. `lockstep up --delay-ms` and `--zone-delay-ms` turn it on.
//!
//! The sender holds its bytes back. They stay in the connection's [`Outbox`], and a [`DelayLine`]
//! only records how many of the newest may not be written yet. So the delay cannot reorder a
//! connection's stream, in which the news of a replacement travels ahead of later messages, and
//! delayed bytes count against the bound on unsent bytes like any others.
//!
//! Unlike a real network, a sender that is killed or paused takes its delayed bytes with it.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::Time;

use super::{NEVER, Transport, frame::Outbox, link::LinkState};

/// The bytes at the end of one outbox that are not due yet.
#[derive(Default)]
pub struct DelayLine {
    /// When each turn's bytes are due, and how many they are, oldest first.
    turns: VecDeque<(Time, usize)>,
    held_bytes: usize,
    /// The outbox's [`Outbox::queued_bytes`] when it was last looked at.
    seen_bytes: u64,
}

impl DelayLine {
    /// That includes what the present turn has queued so far.
    pub fn held_bytes(&self, outbox: &Outbox) -> usize {
        self.held_bytes + (outbox.queued_bytes() - self.seen_bytes) as usize
    }

    /// Holds back what has been queued since the last call, and returns whether any bytes fell due.
    fn advance(&mut self, now: Time, one_way: Duration, outbox: &mut Outbox) -> bool {
        outbox.close_frame();
        let fresh_bytes = (outbox.queued_bytes() - self.seen_bytes) as usize;
        if fresh_bytes > 0 {
            self.turns.push_back((now + one_way, fresh_bytes));
            self.held_bytes += fresh_bytes;
            self.seen_bytes = outbox.queued_bytes();
        }
        let held_before = self.held_bytes;
        while let Some((_, bytes)) = self.turns.pop_front_if(|(due, _)| *due <= now) {
            self.held_bytes -= bytes;
        }
        assert!(self.held_bytes <= outbox.unsent_bytes(), "bytes were written before their time");
        self.held_bytes < held_before
    }
}

impl Transport {
    /// Delays this turn's bytes, and arranges to write the bytes that are due. It must run before
    /// any connection is flushed.
    pub(super) fn delay_links(&mut self) {
        let Some(one_way) = self.delays else { return };
        // The delay starts when a turn ends.
        let now = self.seat.now();
        self.release_at = NEVER;
        // A sequencer has hundreds of connections, and only these can have bytes.
        let mut keys = std::mem::take(&mut self.delaying);
        keys.extend(&self.to_write);
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            let Some(connection) = self.connections.get(key) else { continue };
            let is_far = connection.peer.is_some_and(|peer| peer.zone() != self.me.zone());
            let one_way = one_way[usize::from(is_far)];
            if let Some(channel) = connection.link.stream.channel() {
                channel.trunk.lock().one_way = one_way;
                continue;
            }
            let mut link = connection.link.lock();
            let (has_released, due) = link.advance_delay(now, one_way);
            if has_released {
                self.to_write.push(key);
            }
            self.delaying.extend((!link.outbox.is_empty()).then_some(key));
            self.release_at = self.release_at.min(due);
        }
    }
}

impl LinkState {
    /// Returns whether any bytes fell due, and when the next will.
    pub fn advance_delay(&mut self, now: Time, one_way: Duration) -> (bool, Time) {
        let Some(line) = &mut self.delayed else { return (false, NEVER) };
        let has_released = line.advance(now, one_way, &mut self.outbox);
        (has_released, line.turns.front().map_or(NEVER, |&(due, _)| due))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::frame, *};

    #[test]
    fn each_turn_leaves_after_the_delay_in_order_and_counts_as_unsent_until_then() {
        let (mut line, mut outbox) = (DelayLine::default(), Outbox::default());
        let mut turn = |micros, value: Option<u8>| {
            value.map(|value| outbox.push(&value));
            line.advance(Time { micros }, Duration::from_micros(2500), &mut outbox);
            let mut wire = Vec::new();
            outbox.write_all_but(line.held_bytes(&outbox), &mut wire).unwrap();
            let mut wire = &wire[..];
            let frames = std::iter::from_fn(|| frame::take(&mut wire, 1).unwrap());
            (frames.map(|payload| payload[0]).collect::<Vec<_>>(), outbox.unsent_bytes())
        };
        assert_eq!(turn(0, Some(1)), (vec![], 9));
        assert_eq!(turn(100, Some(2)), (vec![], 18));
        assert_eq!(turn(2499, Some(3)), (vec![], 27));
        assert_eq!(turn(2500, None), (vec![1], 18));
        assert_eq!(turn(4999, Some(4)), (vec![2, 3], 9));
        assert_eq!(turn(7498, None), (vec![], 9));
        assert_eq!(turn(7499, None), (vec![4], 0));
    }
}

//! A limit on the work in flight that follows the rate at which that work is answered.
//!
//! No fixed limit is right, since capacity differs a hundredfold between clusters and is not known.
//! So a limiter's window is a floor plus what was answered in a recent stretch of time, its *target
//! delay*. By Little's law, a sender whose requests take less than the target delay sees its window
//! grow without bound, and one whose requests take longer is held to about the floor's worth of
//! work in the queue. Senders with equal floors therefore get equal shares of a busy partition,
//! without knowing of each other. FAST TCP shares a link in the same way.
//!
//! A single request can be larger than the whole window. Its sender then *rests* once it is
//! answered, for so long that its work in flight is the window on average.
//!
//! Work is counted in units of *weight*, one of which is about what a trade costs.

use std::time::Duration;

use lockstep_model::{Time, tuning::AdmissionTuning};

#[derive(Clone)]
pub struct Limiter {
    in_flight: u32,
    /// The weight that has been answered, fading over the target delay.
    answered: u32,
    rests_until: Time,
    max_window: u32,
    max_rest: Duration,
}

impl Limiter {
    pub fn new(&AdmissionTuning { max_window, max_rest, .. }: &AdmissionTuning) -> Limiter {
        Limiter { in_flight: 0, answered: 0, rests_until: Time::default(), max_window, max_rest }
    }

    #[inline]
    pub fn in_flight(&self) -> u32 {
        self.in_flight
    }

    #[inline]
    pub fn window(&self, floor: u32) -> u32 {
        floor.saturating_add(self.answered).min(self.max_window)
    }

    /// Whether one more request may enter, whatever its weight.
    #[inline]
    pub fn has_room(&self, floor: u32, now: Time) -> bool {
        self.in_flight < self.window(floor) && now >= self.rests_until
    }

    #[inline]
    pub fn is_idle(&self, now: Time) -> bool {
        self.in_flight == 0 && now >= self.rests_until
    }

    #[inline]
    pub fn enter(&mut self, weight: u32) {
        self.in_flight += weight;
    }

    /// Only the work that was `done` widens the window. Otherwise a sender could widen it with
    /// cheap requests that were charged too much, and then fill it with expensive ones.
    #[inline]
    pub fn leave(&mut self, weight: u32, done: u32) {
        self.in_flight = self.in_flight.checked_sub(weight).expect("only what has entered leaves");
        self.answered = self.answered.saturating_add(done.min(weight));
    }

    /// Rests after work that `took` this long, if it was more than the window. Says whether it was.
    pub fn rest_after(&mut self, weight: u32, took: Duration, floor: u32, now: Time) -> bool {
        let window = self.window(floor);
        let rest = took.mul_f32(weight.saturating_sub(window) as f32 / window as f32);
        self.rests_until = self.rests_until.max(now + rest.min(self.max_rest));
        weight > window
    }

    /// `kept` is what [`kept_after`] gives for the time since the last call.
    pub fn fade(&mut self, kept: f32) {
        self.answered = (self.answered as f32 * kept) as u32;
    }
}

/// The part of a fading total that is left after a short time.
pub fn kept_after(elapsed: Duration, fades_over: Duration) -> f32 {
    fades_over.saturating_sub(elapsed).div_duration_f32(fades_over)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::{super::default_tuning, *};

    const MS: Duration = Duration::from_millis(1);

    /// Senders that always have more to send, each with one weight of request, share a server that
    /// does 100 units a millisecond. Gives the work done for each in 20 s, and the last wait.
    fn share(weights: &[u32]) -> (Vec<u32>, Duration) {
        let mut limiters = vec![Limiter::new(&default_tuning().admission); weights.len()];
        let (mut done, mut queue, mut wait) = (vec![0; weights.len()], VecDeque::new(), MS);
        let mut busy_until = Time::default();
        for now in (0..20_000).map(|millis| Time::default() + MS * millis) {
            while let Some((sender, sent, _)) = queue.pop_front_if(|(_, _, end)| *end <= now) {
                let limiter: &mut Limiter = &mut limiters[sender];
                wait = now - sent;
                limiter.rest_after(weights[sender], wait, 200, now);
                limiter.leave(weights[sender], weights[sender]);
                done[sender] += weights[sender];
            }
            for (sender, limiter) in limiters.iter_mut().enumerate() {
                limiter.fade(kept_after(MS, 20 * MS));
                while limiter.has_room(200, now) {
                    limiter.enter(weights[sender]);
                    busy_until = busy_until.max(now) + MS * weights[sender] / 100;
                    queue.push_back((sender, now, busy_until));
                }
            }
        }
        (done, wait)
    }

    #[test]
    fn greedy_senders_fill_the_server_share_it_evenly_and_keep_its_queue_short() {
        let (done, wait) = share(&[1, 4, 16]);
        assert!(done.iter().all(|&work| (600_000..740_000).contains(&work)), "{done:?}");
        assert!(wait < 40 * MS, "{wait:?}");
    }

    #[test]
    fn requests_larger_than_the_window_buy_no_larger_share() {
        let (done, _) = share(&[1, 4000]);
        assert!(done[1] > 0 && done[1] < done[0], "{done:?}");
    }
}

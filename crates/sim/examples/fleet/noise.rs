//! What other tenants do to a machine.

use clap::ValueEnum;
use fastrand::Rng;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Noise {
    /// Nothing
    None,
    /// 1% of every machine's time
    Quiet,
    /// 2% from half of the machines, 6% from three in ten and 25% from the rest
    Uneven,
    /// As on the rented machines of journal/where-the-time-goes.md: 20% on average and up to 60%, and their disks
    Fleet,
}

/// One machine's neighbours.
#[derive(Clone, Copy)]
pub struct Tenants {
    /// Of each thread's time.
    pub share: f64,
    pub mean_stall_us: f64,
    /// Multiplies the time of a sync.
    pub disk_factor: f64,
}

impl Noise {
    /// Every seed gets the same machines, in another order.
    pub fn deal(self, machines: usize, rng: &mut Rng) -> Vec<Tenants> {
        let rank = |machine| (machine as f64 + 0.5) / machines as f64;
        let mut all = Vec::from_iter((0..machines).map(|machine| self.at(rank(machine))));
        rng.shuffle(&mut all);
        all
    }

    /// `rank` goes from 0 for the best machine to 1 for the worst.
    fn at(self, rank: f64) -> Tenants {
        let plain = |share| Tenants { share, mean_stall_us: 1500.0, disk_factor: 1.0 };
        match self {
            Noise::None => plain(0.0),
            Noise::Quiet => plain(0.01),
            Noise::Uneven if rank < 0.5 => plain(0.02),
            Noise::Uneven if rank < 0.8 => plain(0.06),
            Noise::Uneven => plain(0.25),
            Noise::Fleet => {
                let share = 0.02 + 0.2 * rank + 0.4 * rank.powi(3);
                let mean_stall_us = 800.0 * (1.0 + (share / 0.3).powi(2));
                Tenants { share, mean_stall_us, disk_factor: (9.5 * share * share).exp() }
            }
        }
    }
}

pub fn exponential(rng: &mut Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.f64()).ln()
}

/// A processor that another tenant takes away now and then.
pub struct Processor {
    rng: Rng,
    mean_run_us: f64,
    mean_stall_us: f64,
    /// The present stall, or the next.
    stall: (f64, f64),
}

impl Processor {
    pub fn new(Tenants { share, mean_stall_us, .. }: Tenants, rng: &mut Rng) -> Processor {
        let mean_run_us = mean_stall_us * (1.0 - share) / share.max(1e-12);
        Processor { rng: rng.fork(), mean_run_us, mean_stall_us, stall: (0.0, 0.0) }
    }

    /// How long a thread that wakes at an unrelated moment waits for a processor like this one.
    pub fn delay(&self, rng: &mut Rng) -> f64 {
        if rng.f64() * (self.mean_run_us + self.mean_stall_us) >= self.mean_stall_us {
            return 0.0;
        }
        // A moment falls into a long stall more often than such stalls begin.
        let scale = if rng.f64() < 0.4 / 1.3 { 4.0 } else { 1.0 } / 1.3;
        exponential(rng, self.mean_stall_us * scale)
    }

    /// When `work` that is ready at `at` ends. It forgets the stalls before the latest time that it was given.
    pub fn run(&mut self, mut at: f64, mut work: f64) -> f64 {
        loop {
            while self.stall.1 <= at {
                let start = self.stall.1 + exponential(&mut self.rng, self.mean_run_us);
                // One stall in ten is four times as long.
                let scale = if self.rng.f64() < 0.1 { 4.0 } else { 1.0 } / 1.3;
                let length = exponential(&mut self.rng, self.mean_stall_us * scale);
                self.stall = (start, start + length);
            }
            if at + work <= self.stall.0 {
                return at + work;
            }
            work -= (self.stall.0 - at).max(0.0);
            at = self.stall.1;
        }
    }
}

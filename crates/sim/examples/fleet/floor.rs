//! The least wait that these machines allow a trade: a bare chain of nine hops and two syncs, as in `tools/fleet/floor`.

use fastrand::Rng;

use crate::{
    disk::sync_time,
    machine::{Machine, hop},
    noise::Processor,
    options::Options,
};

const HOPS: usize = 9;
const SYNCS_AFTER: [usize; 2] = [1, 3];

/// The waits of many chains, each through machines that are drawn at random, and all within one zone.
pub fn waits(machines: &[Machine], options: &Options) -> Vec<f64> {
    let rng = &mut Rng::with_seed(options.seed);
    let mut chain = || {
        let mut total = 0.0;
        for place in 0..HOPS {
            let Machine { tenants, zone, .. } = machines[rng.usize(..machines.len())];
            total += hop(zone, zone, options, rng);
            // The last stop is the client, which has no other tenants.
            if place == HOPS - 1 {
                break;
            }
            // In, the thread, and out.
            let processor = Processor::new(tenants, rng);
            total += 200.0 + (0..3).map(|_| processor.delay(rng)).sum::<f64>();
            if SYNCS_AFTER.contains(&place) {
                total += sync_time(options.sync_ms * 1e3 * tenants.disk_factor, rng);
                total += processor.delay(rng);
            }
        }
        total
    };
    (0..20_000).map(|_| chain()).collect()
}

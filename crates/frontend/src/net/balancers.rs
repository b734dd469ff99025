//! How long a stopping node must go on serving, so that the load balancers in front of it notice.
//!
//! A balancer shows itself by asking whether the node is ready, again and again. Most give a node up after three
//! failures in a row. So the node waits for four of the longest interval at which anyone still asks.
//!
//! The clients name their node in each call, and leave a stopping node by themselves. A node whose transactions all come
//! from such callers does not wait.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::http::{header::USER_AGENT, request::Parts};
use lockstep_api::NODE_HEADER;

const INTERVALS: u32 = 4;
/// It leaves time to drain within the 30 s that Kubernetes allows by default.
const MAX_DELAY: Duration = Duration::from_secs(25);
/// Whoever asks less often is no balancer.
const MAX_INTERVAL: Duration = Duration::from_secs(60);
const MAX_SOURCES: usize = 256;
/// The probes of several balancers at one address interleave, so the longest of this many gaps counts.
const GAPS: usize = 8;

#[derive(Default)]
pub struct Balancers {
    probes: Mutex<BTreeMap<IpAddr, Probes>>,
    /// Whether work has come from a caller that does not name its node.
    has_plain_callers: AtomicBool,
}

struct Probes {
    last: Instant,
    /// The newest first.
    gaps: [Duration; GAPS],
}

impl Balancers {
    /// Takes in a call that has been admitted.
    pub fn note(&self, call: &Parts, source: IpAddr) {
        match call.uri.path() {
            // That is `lockstep up`.
            _ if call.headers.get(USER_AGENT).is_some_and(|it| it == "lockstep") => {}
            "/readyz" | "/grpc.health.v1.Health/Check" => self.note_probe(source, Instant::now()),
            "/healthz" | "/metrics" => {}
            _ if self.has_plain_callers.load(Relaxed) || call.headers.contains_key(NODE_HEADER) => {
            }
            // A client asks this before it knows any name.
            "/lockstep.v1.Lockstep/Describe" => {}
            _ => self.has_plain_callers.store(true, Relaxed),
        }
    }

    fn note_probe(&self, source: IpAddr, now: Instant) {
        let mut all = self.probes.lock().unwrap();
        if let Some(probes) = all.get_mut(&source).filter(|it| now - it.last <= MAX_INTERVAL) {
            probes.gaps.rotate_right(1);
            probes.gaps[0] = now - std::mem::replace(&mut probes.last, now);
            return;
        }
        all.retain(|_, it| now - it.last <= MAX_INTERVAL);
        if all.len() < MAX_SOURCES {
            all.insert(source, Probes { last: now, gaps: Default::default() });
        }
    }

    pub fn stop_delay(&self, now: Instant) -> Duration {
        let delay = |probes: &Probes| {
            let delay = INTERVALS * probes.gaps.into_iter().max()?;
            (now - probes.last < delay).then_some(delay.min(MAX_DELAY))
        };
        let longest = self.probes.lock().unwrap().values().filter_map(delay).max();
        longest.filter(|_| self.has_plain_callers.load(Relaxed)).unwrap_or_default()
    }
}

#[test]
fn a_node_waits_for_the_slowest_balancer_that_still_asks_if_it_has_plain_callers() {
    let (balancers, start, seconds) = (Balancers::default(), Instant::now(), Duration::from_secs);
    let call = |request: axum::http::request::Builder| {
        let (head, ()) = request.uri("/v1/call").body(()).unwrap().into_parts();
        balancers.note(&head, [10, 0, 0, 9].into());
    };
    for (host, at) in [(1, 0), (2, 0), (2, 1), (2, 2), (1, 3), (2, 3)] {
        balancers.note_probe([10, 0, 0, host].into(), start + seconds(at));
    }
    call(axum::http::Request::builder().header(NODE_HEADER, "@"));
    assert_eq!(balancers.stop_delay(start + seconds(4)), Duration::ZERO);
    call(axum::http::Request::builder());
    assert_eq!(
        [4, 20].map(|at| balancers.stop_delay(start + seconds(at))),
        [seconds(12), seconds(0)]
    );
}

//! Bounds the bytes that an import has in flight to what its link and the cluster take in a few seconds.
//!
//! With more, requests would time out while they queue, and their repeats would queue behind them.

use std::time::Duration;

use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

const TARGET_LATENCY: Duration = Duration::from_secs(3);
const FIRST_BYTES: usize = 256 << 10;
const MIN_BYTES: usize = 16 << 10;

pub struct Window {
    /// Requests enter in the order in which they came.
    turn: Mutex<()>,
    bytes: watch::Sender<Bytes>,
}

struct Bytes {
    in_flight: usize,
    limit: usize,
}

impl Window {
    pub fn new() -> Window {
        let bytes = watch::Sender::new(Bytes { in_flight: 0, limit: FIRST_BYTES });
        Window { turn: Mutex::new(()), bytes }
    }

    /// The size of a request that leaves room for a few others.
    pub fn request_bytes(&self) -> usize {
        self.bytes.borrow().limit / 4
    }

    /// Runs a request once it fits, or else once it is alone.
    pub async fn send<T>(&self, size: usize, request: impl Future<Output = T>) -> T {
        let turn = self.turn.lock().await;
        let fits = |it: &Bytes| it.in_flight == 0 || it.in_flight + size <= it.limit;
        _ = self.bytes.subscribe().wait_for(fits).await;
        self.bytes.send_modify(|it| it.in_flight += size);
        let (queued, sent) = (self.bytes.borrow().in_flight, Instant::now());
        drop(turn);

        let answer = request.await;
        let bearable = (queued as f64 * TARGET_LATENCY.div_duration_f64(sent.elapsed())) as usize;
        self.bytes.send_modify(|it| {
            it.in_flight -= size;
            it.limit = bearable.clamp(MIN_BYTES, it.limit + size);
        });
        answer
    }
}

//! From `HOST:PORT` to sockets. Looking up a name can block for seconds, so the core thread only
//! ever uses the last result, while a thread of its own fetches the next.

use std::{
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    sync::{Arc, Mutex},
    time::Duration,
};

use lockstep_model::Time;
use socket2::{Domain, Socket, Type};

use crate::threads;

const LOOK_UP_INTERVAL: Duration = Duration::from_secs(1);
/// Every replica of a large cluster may dial a sequencer in the same instant.
const LISTEN_BACKLOG: i32 = 4096;

/// Prefers IPv4, so that listener and dialler agree on what `localhost` is.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let best = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    best.ok_or_else(|| io::Error::other("the host has no address"))
}

/// The host in `HOST` or `HOST:PORT`, without an IPv6 address's brackets.
pub fn host_of(address: &str) -> &str {
    match address.strip_prefix('[') {
        Some(rest) => rest.split_once(']').map_or(rest, |(host, _)| host),
        None => address.rsplit_once(':').map_or(address, |(host, _)| host),
    }
}

/// A non-blocking listener.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let address = resolve(address)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// For tests: a listener on a free port below those that outgoing connections and tests of clusters take.
pub fn listen_anywhere() -> TcpListener {
    let attempt = |_| listen(&format!("127.0.0.1:{}", fastrand::u16(15_000..20_000))).ok();
    (0..1000).find_map(attempt).expect("a free port")
}

pub struct Address {
    text: String,
    /// A look-up in progress holds the other reference.
    found: Arc<Mutex<Option<SocketAddr>>>,
    next_look_up: Time,
}

impl Address {
    pub fn new(text: &str) -> Address {
        Address { text: text.into(), found: Arc::default(), next_look_up: Time::default() }
    }

    /// Where to dial, if that is known yet.
    pub fn current(&mut self, now: Time) -> Option<SocketAddr> {
        if let Ok(literal) = self.text.parse() {
            return Some(literal);
        }
        if now >= self.next_look_up && Arc::strong_count(&self.found) == 1 {
            self.next_look_up = now + LOOK_UP_INTERVAL;
            let (text, found) = (self.text.clone(), self.found.clone());
            threads::spawn("look-up", move || match resolve(&text) {
                Ok(address) => *found.lock().unwrap() = Some(address),
                Err(error) => tracing::warn!("cannot look up {text}: {error}"),
            });
        }
        *self.found.lock().unwrap()
    }
}

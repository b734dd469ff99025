//! A connection's socket and all that is needed to write to it, which the core's thread shares with the
//! [writers](super::writers).
//!
//! Invariant: bytes leave in the order in which they were queued, whichever threads write them, because a
//! write holds the lock on the one outbox.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::Shutdown,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use lockstep_platform::reactor::Seat;
use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};

use super::{channel::Channel, delay::DelayLine, frame::Outbox, tls::Tls};

/// Unacknowledged data ends a connection after this long. Left alone, TCP would back off for
/// minutes, and a healed network would stay silent.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);
/// Probes only clear away idle connections, of which a large cluster has very many.
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(10);

pub enum Stream {
    Socket(TcpStream),
    Channel(Channel),
}

impl Stream {
    pub fn of_socket(stream: TcpStream) -> io::Result<Stream> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        let probes = TcpKeepalive::new().with_time(IDLE_BEFORE_PROBE);
        socket.set_tcp_keepalive(&probes.with_interval(UNACKNOWLEDGED_TIMEOUT))?;
        Ok(Stream::Socket(stream))
    }

    pub fn socket(&self) -> Option<&TcpStream> {
        if let Stream::Socket(socket) = self { Some(socket) } else { None }
    }

    pub fn channel(&self) -> Option<&Channel> {
        if let Stream::Channel(channel) = self { Some(channel) } else { None }
    }

    pub fn register(&self, seat: &Seat, key: usize) -> io::Result<()> {
        self.channel().inspect(|channel| channel.register(seat, key));
        self.socket().map_or(Ok(()), |socket| seat.register(socket, key))
    }

    pub fn deregister(&self, seat: &Seat) {
        self.socket().inspect(|socket| seat.deregister(*socket));
    }

    /// It becomes readable, and the core then finds that its connection has ended.
    pub fn shut_down(&self) {
        match self {
            Stream::Socket(socket) => _ = socket.shutdown(Shutdown::Both),
            Stream::Channel(channel) => channel.shut_down(),
        }
    }
}

impl Read for &Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Stream::Socket(socket) => (&*socket).read(buffer),
            Stream::Channel(channel) => channel.read(buffer),
        }
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Stream::Socket(socket) => (&*socket).write(bytes),
            Stream::Channel(channel) => channel.write(bytes),
        }
    }

    /// TLS writes all its records in one call.
    fn write_vectored(&mut self, slices: &[io::IoSlice]) -> io::Result<usize> {
        match self {
            Stream::Socket(socket) => (&*socket).write_vectored(slices),
            Stream::Channel(channel) => {
                slices.iter().find(|it| !it.is_empty()).map_or(Ok(0), |it| channel.write(it))
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Link {
    pub stream: Stream,
    state: Mutex<LinkState>,
}

#[derive(Default)]
pub struct LinkState {
    pub outbox: Outbox,
    pub tls: Option<Tls>,
    pub delayed: Option<DelayLine>,
    pub is_writable: bool,
}

impl Link {
    pub fn new(stream: Stream) -> Link {
        Link { stream, state: Mutex::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock().unwrap()
    }

    pub fn has_unsent(&self) -> bool {
        let state = self.lock();
        !state.outbox.is_empty() || state.tls.as_ref().is_some_and(Tls::has_unsent)
    }

    /// Writes as much as the socket takes without blocking.
    pub fn flush(&self) -> io::Result<()> {
        let LinkState { outbox, tls, delayed, is_writable } = &mut *self.lock();
        if !*is_writable {
            return Ok(());
        }
        let stream = &mut &self.stream;
        let held_bytes = delayed.as_ref().map_or(0, |line| line.held_bytes(outbox));
        let written = match tls {
            None => outbox.write_all_but(held_bytes, stream),
            Some(tls) if tls.is_established() => {
                let taken = outbox.write_all_but(held_bytes, &mut tls.onto(stream));
                taken.and_then(|()| tls.flush(stream))
            }
            Some(tls) => tls.flush(stream),
        };
        match written {
            Err(error) if error.kind() == ErrorKind::WouldBlock => *is_writable = false,
            result => result?,
        }
        Ok(())
    }
}

//! A connection's socket and all that is needed to write to it, which the core's thread shares with the
//! [writers](super::writers).
//!
//! Invariant: bytes leave in the order in which they were queued, whichever threads write them, because a
//! write holds the lock on the one outbox.

use std::{
    io::{self, ErrorKind},
    sync::{Mutex, MutexGuard},
};

use mio::net::TcpStream;

use super::{delay::DelayLine, frame::Outbox, tls::Tls};

pub struct Link {
    pub stream: TcpStream,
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
    pub fn new(stream: TcpStream) -> Link {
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

//! A connection's socket and all that is needed to write to it, which the core's thread shares with the
//! [writers](super::writers) and the [reader](super::reader).
//!
//! Invariant: bytes leave in the order in which they were queued, whichever threads write them, because a
//! write holds the lock on the one outbox.

use std::{
    io::{self, ErrorKind, Read},
    mem,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use mio::net::TcpStream;

use super::{
    connection::{Ended, Item},
    delay::DelayLine,
    frame::Outbox,
    tls::Tls,
};

pub struct Link {
    pub stream: TcpStream,
    state: Mutex<LinkState>,
    /// What a writer is to encode. It has its own lock, so that the core never waits for a long write.
    deferred: Mutex<Vec<Item>>,
    /// Whether the last flush left nothing unsent.
    keeps_up: AtomicBool,
    /// A read needs the state only for TLS.
    has_tls: AtomicBool,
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
        let (state, deferred, keeps_up, has_tls) = Default::default();
        Link { stream, state, deferred, keeps_up, has_tls }
    }

    pub fn secure(&self, tls: Tls) {
        self.lock().tls = Some(tls);
        self.has_tls.store(true, Relaxed);
    }

    pub fn has_tls(&self) -> bool {
        self.has_tls.load(Relaxed)
    }

    /// Its outbox then has all that was deferred.
    pub fn lock(&self) -> MutexGuard<'_, LinkState> {
        let mut state = self.state.lock().unwrap();
        let deferred = mem::take(&mut *self.deferred.lock().unwrap());
        deferred.iter().for_each(|item| _ = state.outbox.push(item));
        state
    }

    pub fn keeps_up(&self) -> bool {
        self.keeps_up.load(Relaxed)
    }

    /// Leaves the encoding to the next flush. Returns whether this is the first item that waits for one.
    pub fn defer(&self, item: Item) -> bool {
        let mut deferred = self.deferred.lock().unwrap();
        deferred.push(item);
        deferred.len() == 1
    }

    /// Reads once, and shows `consume` the plain bytes. Returns whether more may be waiting.
    pub fn read(
        &self,
        scratch: &mut [u8],
        is_closing: bool,
        consume: impl FnOnce(&[u8]) -> Result<(), Ended>,
    ) -> Result<bool, Ended> {
        let (scratch, plain) =
            if self.has_tls() { Tls::split(scratch) } else { (scratch, &mut [][..]) };
        let count = match (&self.stream).read(scratch) {
            Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            result => result?,
        };
        let mut fresh = &scratch[..count];
        if self.has_tls()
            && let Some(tls) = &mut self.state.lock().unwrap().tls
        {
            fresh = tls.decrypt(fresh, plain, &mut &self.stream)?;
        }
        consume(fresh)?;
        // A short read has emptied the socket. Asking again would double the system calls.
        Ok(count == scratch.len() || is_closing)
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
        self.keeps_up.store(written.is_ok() && delayed.is_none(), Relaxed);
        match written {
            Err(error) if error.kind() == ErrorKind::WouldBlock => *is_writable = false,
            result => result?,
        }
        Ok(())
    }
}

//! One TCP connection for all that a sequencer and a packed process say to each other.
//!
//! A frame costs far more than its bytes, and a sequencer has one for each of its replicas in every phase of a tick.
//! So a packed process dials one *trunk* to the sequencer. Each replica opens a [channel](super::channel) in that,
//! once it has an ordinary connection. A sequencer's turn, or a round of the replicas' turns, then leaves as one frame.
//!
//! A trunk only moves bytes, and is trusted no more than a network. Each channel carries a whole
//! [connection](super::connection), with its own TLS session, hello and news of replacements. The trunk may have been
//! dialled long ago, so a channel does not show who is at an address: *both* ends treat it as a caller, whom
//! [dial-back](super::dial_back) must have confirmed.
//!
//! A channel that fails costs only time. Its messages go by the ordinary connection, which stays open.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read},
    mem,
    net::SocketAddr,
    ops::ControlFlow,
    sync::{Arc, Mutex},
};

use lockstep_model::{Time, codec};
use lockstep_platform::{
    reactor::{self, Event, Host, Reactor, Seat},
    threads,
};
use mio::net::TcpStream;
use slab::Slab;

use super::{
    NEVER, SCRATCH_BYTES,
    channel::{Channel, MAX_PIECE_BYTES, Trunk},
    connection::{Ended, READS_PER_TURN},
    delay::DelayLine,
    frame::{self, Partial},
    link::{Link, LinkState, Stream},
};

/// How a trunk begins: with the length of a frame that opens channel 0. No hello is so short, and TLS begins otherwise.
pub const FIRST_BYTES: [u8; 4] = 2_u32.to_le_bytes();
/// The reactor's keys from here on are trunks'.
const FIRST_KEY: usize = reactor::WAKE / 2;
const MAX_FRAME_BYTES: usize = 4 * MAX_PIECE_BYTES;
/// Further channels are closed. They come from callers that have proved nothing.
const MAX_UNACCEPTED: usize = 1024;

/// The trunks of a sequencer, or of a packed process. Each is closed with its last channel.
pub struct Trunks {
    seat: Seat,
    open: Slab<Open>,
    unaccepted: VecDeque<Channel>,
    scratch: Vec<u8>,
}

struct Open {
    trunk: Arc<Trunk>,
    partial: Partial,
    /// The process that it was dialled for.
    process: Option<u64>,
}

/// The dialling side, which a process's replicas share. It has a seat of its own, whose turn follows theirs.
#[derive(Clone)]
pub struct SharedTrunks(Arc<Mutex<Trunks>>);

impl SharedTrunks {
    /// They are served for as long as the process lives.
    pub fn start(host: &Arc<Host>, prepare_thread: fn()) -> io::Result<SharedTrunks> {
        let mut reactor = Reactor::on(host)?;
        reactor.seat().set_patient(true);
        let trunks = Arc::new(Mutex::new(Trunks::new(reactor.seat().clone())));
        let shared = SharedTrunks(trunks.clone());
        let turn = move |reactor: &Reactor, now| {
            let mut trunks = trunks.lock().unwrap();
            trunks.read(reactor.events());
            ControlFlow::Continue(trunks.write(now))
        };
        threads::spawn_loop("trunks", move || {
            prepare_thread();
            reactor.lend(NEVER, turn)
        });
        Ok(shared)
    }

    /// A channel to the sequencer at `remote`, which has greeted as this process.
    pub fn open(&self, remote: SocketAddr, process: u64) -> io::Result<Channel> {
        let mut trunks = self.0.lock().unwrap();
        let is_it = |it: &&Open| (it.trunk.remote, it.process) == (remote, Some(process));
        if let Some(open) = trunks.open.iter().map(|(_, it)| it).find(is_it) {
            return Ok(open.trunk.open());
        }
        let link = Link::new(Stream::of_socket(TcpStream::connect(remote)?)?);
        let trunk = Trunk::new(link.into(), remote, Some(trunks.seat.clone()));
        trunks.insert(trunk.clone(), Some(process))?;
        Ok(trunk.open())
    }
}

impl Trunks {
    pub fn new(seat: Seat) -> Trunks {
        Trunks { seat, open: Slab::new(), unaccepted: VecDeque::new(), scratch: Vec::new() }
    }

    /// Takes over a caller's link, on which nothing has been read or written.
    pub fn adopt(&mut self, link: Arc<Link>, remote: SocketAddr) {
        *link.lock() = LinkState::default();
        if let Ok(at) = self.insert(Trunk::new(link, remote, None), None) {
            self.read(&[Event { key: FIRST_KEY + at, is_readable: true, ..Event::default() }]);
        }
    }

    fn insert(&mut self, trunk: Arc<Trunk>, process: Option<u64>) -> io::Result<usize> {
        trunk.link.stream.register(&self.seat, FIRST_KEY + self.open.vacant_key())?;
        trunk.link.lock().delayed = Some(DelayLine::default());
        self.scratch.resize(SCRATCH_BYTES, 0);
        Ok(self.open.insert(Open { trunk, partial: Partial::default(), process }))
    }

    pub fn has_unaccepted(&self) -> bool {
        !self.unaccepted.is_empty()
    }

    pub fn accept(&mut self) -> Option<Channel> {
        self.unaccepted.pop_front()
    }

    /// Passes what has come to the channels, whose seats get events. Says whether any of `events` was a trunk's.
    pub fn read(&mut self, events: &[Event]) -> bool {
        let mut has_any = false;
        for event in events {
            let at = event.key.wrapping_sub(FIRST_KEY);
            let Some(open) = self.open.get_mut(at) else { continue };
            has_any = true;
            if event.is_writable {
                open.trunk.link.lock().is_writable = true;
            }
            if event.is_readable || event.is_closed {
                match open.read(event.is_closed, &mut self.scratch, &mut self.unaccepted) {
                    Ok(true) => self.seat.post(*event),
                    Ok(false) => {}
                    Err(ended) => self.close(at, ended),
                }
            }
        }
        has_any
    }

    /// Writes once to each trunk that has something, and returns when delayed bytes are next due.
    pub fn write(&mut self, now: Time) -> Time {
        let (mut release_at, mut failed) = (NEVER, Vec::new());
        for (at, Open { trunk, .. }) in &self.open {
            match write(trunk, now) {
                Ok(due) => release_at = release_at.min(due),
                Err(error) => failed.push((at, error)),
            }
        }
        failed.into_iter().for_each(|(at, error)| self.close(at, error.into()));
        release_at
    }

    fn close(&mut self, at: usize, ended: Ended) {
        let Open { trunk, .. } = self.open.remove(at);
        trunk.link.stream.deregister(&self.seat);
        trunk.link.stream.shut_down();
        trunk.end_channels();
        match ended {
            Ended::Lost(error) => tracing::debug!("lost the trunk with {}: {error}", trunk.remote),
            Ended::Refused(why) => tracing::debug!("refused the trunk of {}: {why}", trunk.remote),
        }
    }
}

fn write(trunk: &Trunk, now: Time) -> io::Result<Time> {
    let mut state = trunk.lock();
    if mem::take(&mut state.has_fresh) {
        state.is_counted = false;
    }
    let (one_way, is_of_use) = (state.one_way, state.has_channels() && !state.is_broken);
    drop(state);
    let (_, due) = trunk.link.lock().advance_delay(now, one_way);
    trunk.link.flush()?;
    is_of_use.then_some(due).ok_or_else(|| io::Error::other("it has no channel, or is clogged"))
}

impl Open {
    /// Returns whether more may be waiting.
    fn read(
        &mut self,
        is_closing: bool,
        scratch: &mut [u8],
        unaccepted: &mut VecDeque<Channel>,
    ) -> Result<bool, Ended> {
        let mut consume = |bytes: &mut &[u8]| {
            while let Some(mut payload) = frame::take(bytes, MAX_FRAME_BYTES)? {
                while !payload.is_empty() {
                    let piece =
                        codec::take(&mut payload).map_err(|it| Ended::Refused(it.to_string()))?;
                    let opened = self.trunk.take(piece).map_err(|it| Ended::Refused(it.into()))?;
                    unaccepted.extend(opened.filter(|_| unaccepted.len() < MAX_UNACCEPTED));
                }
            }
            Ok::<(), Ended>(())
        };
        for _ in 0..READS_PER_TURN {
            let count = match (&self.trunk.link.stream).read(scratch) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            self.partial.feed(&scratch[..count], &mut consume)?;
            if count < scratch.len() && !is_closing {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

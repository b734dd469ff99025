//! Lets an export run ahead of a slow output.
//!
//! A snapshot keeps all that is overwritten on its replica's disk, and is closed once writes need that room. So rows
//! that the output does not take promptly wait in a temporary file, and the snapshots are read at their own pace.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Condvar, Mutex},
    time::Duration,
};

/// An output that takes longer for a page is slow.
const PATIENCE: Duration = Duration::from_millis(250);
/// The file takes at most this part of what was free. Then the export waits for the output.
const FREE_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Spool {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    pieces: VecDeque<Piece>,
    /// With the part that is still to be used. It is there only while it has pieces.
    file: Option<(File, Range<u64>)>,
    is_closed: bool,
}

enum Piece {
    Memory(Vec<u8>),
    File { offset: u64, bytes: usize },
}

/// Dropping it [closes](Spool::closer) the spool.
pub struct Closer<'a>(&'a Spool);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().is_closed = true;
        self.0.changed.notify_all();
    }
}

impl Spool {
    /// A closed spool takes nothing more.
    pub fn closer(&self) -> Closer<'_> {
        Closer(self)
    }

    pub fn add(&self, bytes: &[u8]) -> io::Result<()> {
        let is_busy = |state: &mut State| !state.pieces.is_empty() && !state.is_closed;
        let is_awaited = |state: &mut State| is_busy(state) && state.file.is_none();
        let state = self.state.lock().unwrap();
        let (mut state, _) = self.changed.wait_timeout_while(state, PATIENCE, is_awaited).unwrap();
        if !is_busy(&mut state) || state.spill(bytes).is_err() {
            state = self.changed.wait_while(state, is_busy).unwrap();
            state.pieces.push_back(Piece::Memory(bytes.into()));
        }
        self.changed.notify_all();
        if state.is_closed { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) }
    }

    /// Writes all that is added, in order, until the spool is closed. A failure closes it.
    pub fn drain(&self, out: &mut dyn Write) -> io::Result<()> {
        let _closer = self.closer();
        while let Some(bytes) = self.next()? {
            out.write_all(&bytes)?;
        }
        Ok(())
    }

    fn next(&self) -> io::Result<Option<Vec<u8>>> {
        let is_idle = |state: &mut State| state.pieces.is_empty() && !state.is_closed;
        let mut state = self.changed.wait_while(self.state.lock().unwrap(), is_idle).unwrap();
        let bytes = match state.pieces.pop_front() {
            None => return Ok(None),
            Some(Piece::Memory(bytes)) => bytes,
            Some(Piece::File { offset, bytes }) => {
                let ((file, _), mut bytes) =
                    (state.file.as_ref().expect("it has pieces"), vec![0; bytes]);
                file.read_exact_at(&mut bytes, offset)?;
                bytes
            }
        };
        if state.pieces.is_empty() {
            state.file = None;
            self.changed.notify_all();
        }
        Ok(Some(bytes))
    }
}

impl State {
    fn spill(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (file, unused) = match &mut self.file {
            Some(open) => open,
            none => {
                let file = tempfile::tempfile()?;
                let disk = rustix::fs::fstatvfs(&file)?;
                none.insert((file, 0..disk.f_bavail * disk.f_frsize / FREE_DIVISOR))
            }
        };
        let (offset, end) = (unused.start, unused.start + bytes.len() as u64);
        if end > unused.end {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(bytes, offset)?;
        unused.start = end;
        self.pieces.push_back(Piece::File { offset, bytes: bytes.len() });
        Ok(())
    }
}

#[test]
fn it_takes_rows_that_the_output_is_not_ready_for_and_keeps_their_order() {
    let (spool, mut out) = (Spool::default(), Vec::new());
    ["a", "bc", "", "d"].iter().for_each(|it| spool.add(it.as_bytes()).unwrap());
    drop(spool.closer());
    spool.drain(&mut out).unwrap();
    assert_eq!(out, b"abcd");
    assert!(spool.add(b"e").is_err());
}

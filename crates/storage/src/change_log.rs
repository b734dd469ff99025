//! A replica's change log, in files beside its store.
//!
//! A *segment* is a file of consecutive blocks, each behind its length and a checksum. An open segment is named
//! by its first position, and a start reads it through. A full one is synced, and then renamed to say where and
//! when it ends. So a start need not read it, and the log can be far larger than what a start has time for. Its
//! blocks are found when a reader first asks for them.
//!
//! Whenever a segment turns out to be damaged, it is cut before the damage. The rest becomes a gap.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use lockstep_model::{
    Epoch, LogTime, Position,
    change_log::{Block, ChangeLog, Holdings, Keep},
    codec,
    store::Fault,
};

use crate::{
    descriptors::patiently,
    files::{self, disk_fault},
    retired_logs,
    state::space::MIN_FLOOR_BYTES,
    volume::Volume,
};

const MAX_SEGMENT_BYTES: u64 = 16 << 20;
const MAX_SEGMENT_BLOCKS: usize = 4096;
/// A small log has smaller segments, so that trimming takes only this part of it at a time.
const MIN_SEGMENTS: u64 = 8;
/// The closed segments whose blocks' places stay in memory, at about 100 KB each.
const MAX_INDEXED: usize = 32;
const HEADER_BYTES: usize = 8;

pub struct ChangeFiles {
    dir: PathBuf,
    state: Mutex<State>,
}

struct State {
    /// By first position.
    segments: BTreeMap<Position, Segment>,
    segment_bytes: u64,
    /// Counts the uses of segments.
    clock: u64,
    /// Up to where the retired partitions' logs have been trimmed.
    retired_trimmed: Position,
}

#[derive(Default)]
struct Segment {
    to: Position,
    time: LogTime,
    bytes: u64,
    /// Where each block ends, in the order and in the file. Only a closed segment can be without it.
    index: Option<Vec<(Position, u64)>>,
    used_at: u64,
    is_closed: bool,
    is_synced: bool,
}

impl ChangeFiles {
    /// Within the replica's data.
    pub(crate) const FOLDER: &str = "changes";

    /// The folder is made only when the first block comes.
    pub fn open(dir: &Path) -> Result<ChangeFiles, Fault> {
        let segments = BTreeMap::new();
        let state = Mutex::new(State {
            segments,
            segment_bytes: MAX_SEGMENT_BYTES,
            clock: 0,
            retired_trimmed: Position::default(),
        });
        let log = ChangeFiles { dir: dir.into(), state };
        log.find_segments().map_err(disk_fault(dir))?;
        Ok(log)
    }

    fn find_segments(&self) -> io::Result<()> {
        let paths = if self.dir.exists() { files::list(&self.dir)? } else { Vec::new() };
        let state = &mut *self.state();
        for path in paths {
            let Some((from, mut segment)) = path.to_str().and_then(parse_name) else { continue };
            segment.bytes = path.metadata()?.len();
            let is_closed = segment.is_closed;
            if self.path(from, &segment) == path {
                state.segments.insert(from, segment);
                if !is_closed {
                    self.cut(state, from, Position::MAX)?;
                }
            }
        }
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread has panicked")
    }

    fn path(&self, from: Position, segment: &Segment) -> PathBuf {
        let text = |it: Position| format!("{:020}-{}", it.epoch.0, it.index);
        self.dir.join(match segment.is_closed {
            true => format!("{}-{}-{}.closed", text(from), text(segment.to), segment.time.millis),
            false => format!("{}.open", text(from)),
        })
    }

    /// Reads a segment through, and leaves it open with just its sound blocks up to `end`.
    fn cut(&self, state: &mut State, from: Position, end: Position) -> io::Result<()> {
        let path = self.path(from, &state.segments[&from]);
        let sound = Segment::of(&read_if_present(&path)?, from, end);
        if sound.bytes == 0 {
            return self.remove(state, from);
        }
        // In this order, a name never promises more than its file holds.
        let open = self.path(from, &sound);
        fs::rename(path, &open)?;
        let bytes = sound.bytes;
        state.segments.insert(from, sound);
        patiently(|| File::options().write(true).open(&open))?.set_len(bytes)
    }

    fn remove(&self, state: &mut State, from: Position) -> io::Result<()> {
        match fs::remove_file(self.path(from, &state.segments[&from])) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => state.segments.remove(&from),
        };
        Ok(())
    }

    fn append(&self, block: &Block) -> io::Result<()> {
        let frame = frame(block);
        let store = self.dir.parent().expect("it is within a folder");
        if Volume::free_bytes_at(store)? < MIN_FLOOR_BYTES + frame.len() as u64 {
            // The rest is for the checkpoints that delete.
            return Err(io::Error::from_raw_os_error(libc::ENOSPC));
        }
        let mut state = self.state();
        let before = state.segments.range(..block.to).next_back();
        assert!(before.is_none_or(|(_, it)| it.to <= block.from), "blocks never overlap");
        let goes_on = |it: &Segment| it.to == block.from && !it.is_full(state.segment_bytes);
        let (from, offset) =
            before.filter(|it| goes_on(it.1)).map_or((block.from, 0), |it| (*it.0, it.1.bytes));
        if offset == 0 {
            files::create_dir(&self.dir)?;
        }
        let path = self.path(from, &Segment::default());
        let file = patiently(|| {
            File::options().write(true).create(offset == 0).truncate(offset == 0).open(&path)
        });
        let file = match file {
            Err(error) if error.kind() == io::ErrorKind::NotFound && offset > 0 => {
                self.remove(&mut state, from)?;
                return Err(error);
            }
            file => file?,
        };
        file.write_all_at(&frame, offset)?;
        state.segments.entry(from).or_default().push(block, frame.len());
        drop(state);
        files::send_pieces(&file, offset..offset + frame.len() as u64);
        Ok(())
    }

    /// No lock is held while the disk is waited for.
    fn sync_segments(&self) -> io::Result<()> {
        let is_due = |(&from, it): (_, &Segment)| (!it.is_synced).then_some((from, it.bytes));
        let unsynced = Vec::from_iter(self.state().segments.iter().filter_map(is_due));
        for &(from, bytes) in &unsynced {
            match patiently(|| File::open(self.path(from, &Segment::default()))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?.sync_data()?,
            }
            let mut state = self.state();
            state.segments.entry(from).and_modify(|it| it.is_synced = it.bytes == bytes);
        }
        self.close_finished()?;
        if unsynced.is_empty() { Ok(()) } else { files::sync_dir(&self.dir) }
    }

    /// Only the last segment is likely to grow. One that is filling a gap can go on in another.
    fn close_finished(&self) -> io::Result<()> {
        let mut state = self.state();
        for (&from, segment) in state.segments.iter_mut().rev().skip(1) {
            if segment.is_synced && !segment.is_closed {
                let closed = Segment { is_closed: true, index: None, ..*segment };
                fs::rename(self.path(from, segment), self.path(from, &closed))?;
                segment.is_closed = true;
            }
        }
        state.forget_indexes();
        Ok(())
    }

    fn read_blocks(&self, from: Position, max_bytes: usize) -> io::Result<Vec<Block>> {
        loop {
            let mut state = self.state();
            state.clock += 1;
            let State { segments, clock, .. } = &mut *state;
            let around = segments.range(..=from).next_back().map_or(from, |it| *it.0);
            let Some((&first, segment)) = segments.range_mut(around..).find(|it| it.1.to > from)
            else {
                return Ok(Vec::new());
            };
            segment.used_at = *clock;
            let (path, to) = (self.path(first, segment), segment.to);
            let is_sound = if let Some(index) = &segment.index {
                let at = index.partition_point(|&(to, _)| to <= from);
                let (block_from, start) = at.checked_sub(1).map_or((first, 0), |it| index[it]);
                let fitting = index.partition_point(|it| it.1 <= start + max_bytes as u64);
                let (to, end) = index[fitting.max(at + 1) - 1];
                let file = patiently(|| File::open(&path));
                drop(state);
                let mut bytes = vec![0; (end - start) as usize];
                if_present(file.and_then(|file| file.read_exact_at(&mut bytes, start)))?;
                let blocks = Vec::from_iter(unframe(&bytes, block_from).map(|(block, _)| block));
                if blocks.last().is_some_and(|last| last.to == to) {
                    return Ok(blocks);
                }
                false
            } else {
                drop(state);
                let found = Segment::of(&read_if_present(&path)?, first, to);
                let mut state = self.state();
                let same = state.segments.get_mut(&first).filter(|it| it.to == found.to);
                let is_sound = same.map(|segment| segment.index = found.index).is_some();
                state.forget_indexes();
                is_sound
            };
            let state = &mut *self.state();
            // Unless it has been trimmed meanwhile.
            if !is_sound && state.segments.contains_key(&first) {
                tracing::error!(
                    "{} is damaged: a sibling must supply its changes",
                    files::shown(&path).display()
                );
                self.cut(state, first, Position::MAX)?;
            }
        }
    }

    fn drop_after(&self, end: Position) -> io::Result<()> {
        let mut state = self.state();
        let later = state.segments.iter().filter(|(_, it)| it.to > end).map(|(&from, _)| from);
        let later = Vec::from_iter(later);
        for &from in later.iter().rev() {
            match from < end {
                true => self.cut(&mut state, from, end)?,
                false => self.remove(&mut state, from)?,
            }
        }
        drop(state);
        self.sync_segments()?;
        if later.is_empty() { Ok(()) } else { files::sync_dir(&self.dir) }
    }
}

impl ChangeLog for ChangeFiles {
    fn insert(&self, block: &Block) -> Result<(), Fault> {
        self.append(block).map_err(disk_fault(&self.dir))
    }

    fn sync(&self) -> Result<(), Fault> {
        self.sync_segments().map_err(disk_fault(&self.dir))
    }

    fn read(&self, from: Position, max_bytes: usize) -> Result<Vec<Block>, Fault> {
        self.read_blocks(from, max_bytes).map_err(disk_fault(&self.dir))
    }

    fn truncate(&self, end: Position) -> Result<(), Fault> {
        self.drop_after(end).map_err(disk_fault(&self.dir))
    }

    fn trim(&self, keep: Keep) -> Result<Option<Position>, Fault> {
        let state = &mut *self.state();
        state.segment_bytes = MAX_SEGMENT_BYTES.min(keep.max_bytes / MIN_SEGMENTS);
        let (mut bytes, mut dropped) = (state.segments.values().map(|it| it.bytes).sum(), None);
        while let Some((&from, oldest)) = state.segments.first_key_value()
            && keep.drops(oldest.to, oldest.time, bytes)
        {
            (bytes, dropped) = (bytes - oldest.bytes, Some(oldest.to));
            self.remove(state, from).map_err(disk_fault(&self.dir))?;
        }
        if state.retired_trimmed < keep.from {
            retired_logs::trim(&self.dir, keep.from).map_err(disk_fault(&self.dir))?;
            state.retired_trimmed = keep.from;
        }
        Ok(dropped)
    }

    fn holdings(&self) -> Holdings {
        Holdings::of(self.state().segments.iter().map(|(&from, it)| (from..it.to, it.bytes)))
    }
}

impl State {
    /// Keeps those that were used last.
    fn forget_indexes(&mut self) {
        let indexed = self.segments.values_mut().filter(|it| it.is_closed && it.index.is_some());
        let mut indexed = Vec::from_iter(indexed);
        indexed.sort_by_key(|it| it.used_at);
        indexed.into_iter().rev().skip(MAX_INDEXED).for_each(|it| it.index = None);
    }
}

impl Segment {
    /// The open segment that the sound blocks at the start of a file make up, as far as `end`.
    fn of(bytes: &[u8], from: Position, end: Position) -> Segment {
        let mut segment = Segment::default();
        for (block, bytes) in unframe(bytes, from).take_while(|(block, _)| block.to <= end) {
            segment.push(&block, bytes);
        }
        segment
    }

    fn push(&mut self, block: &Block, bytes: usize) {
        (self.to, self.time, self.is_synced) = (block.to, block.time.max(self.time), false);
        self.bytes += bytes as u64;
        self.index.get_or_insert_default().push((self.to, self.bytes));
    }

    fn is_full(&self, max_bytes: u64) -> bool {
        let blocks = self.index.as_ref().map_or(0, Vec::len);
        self.is_closed || self.bytes >= max_bytes || blocks >= MAX_SEGMENT_BLOCKS
    }
}

/// What a segment's path says of it.
fn parse_name(path: &str) -> Option<(Position, Segment)> {
    let numbers = Path::new(path).file_stem()?.to_str()?.split('-').map(str::parse);
    let at =
        |epoch, index: u64| Some(Position { epoch: Epoch(epoch), index: index.try_into().ok()? });
    match numbers.collect::<Result<Vec<u64>, _>>().ok()?[..] {
        [epoch, index] => Some((at(epoch, index)?, Segment::default())),
        [epoch, index, to_epoch, to_index, millis] => {
            let (to, time) = (at(to_epoch, to_index)?, LogTime { millis });
            let closed =
                Segment { to, time, is_closed: true, is_synced: true, ..Segment::default() };
            Some((at(epoch, index)?, closed))
        }
        _ => None,
    }
}

fn frame(block: &Block) -> Vec<u8> {
    let mut frame = vec![0; HEADER_BYTES];
    codec::append(&mut frame, block);
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(
        [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes).as_flattened(),
    );
    frame
}

/// The sound blocks at the start of `bytes` that follow each other from `from`, each with its size.
fn unframe(mut bytes: &[u8], mut from: Position) -> impl Iterator<Item = (Block, usize)> {
    std::iter::from_fn(move || {
        let (&length, rest) = bytes.split_first_chunk()?;
        let (&checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
        let body = Some(body).filter(|it| crc32fast::hash(it) == u32::from_le_bytes(checksum))?;
        let block = codec::decode::<Block>(body).ok().filter(|block| block.from == from)?;
        (bytes, from) = (rest, block.to);
        Some((block, HEADER_BYTES + body.len()))
    })
}

fn read_if_present(path: &Path) -> io::Result<Vec<u8>> {
    if_present(files::read(path))
}

/// A file that is missing, too short or unreadable is damaged, which its reader finds out from what it lacks.
fn if_present<T: Default>(result: io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{NotFound, UnexpectedEof};
    match result {
        Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(T::default()),
        Err(error) if files::is_damage(&error) => Ok(T::default()),
        result => result,
    }
}

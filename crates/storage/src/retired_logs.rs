//! Copies of the change logs of partitions that a resize has removed. Partition 0 keeps them among its own.
//!
//! Each [`Retirement`] is a folder, with one [`ChangeFiles`] for each partition. A copy says by its blocks what it
//! covers, so one that is unfinished or damaged only has gaps. The folder goes once partition 0 has trimmed its own
//! log past it, since a reader needs both.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use lockstep_model::{
    Epoch, LogTime, Position,
    change_log::{Block, ChangeLog, Keep, Retirement},
    store::Fault,
};

use crate::{
    ChangeFiles,
    files::{self, disk_fault},
    volume::Volume,
};

/// A retirement's copies take at most this part of the free disk.
const ROOM_DIVISOR: u64 = 8;

pub struct RetiredLogs {
    dir: PathBuf,
    open: Mutex<BTreeMap<(PathBuf, u16), Arc<ChangeFiles>>>,
    /// Held while a copy is changed.
    writing: Mutex<()>,
}

impl RetiredLogs {
    pub fn new(data_dir: &Path) -> RetiredLogs {
        RetiredLogs {
            dir: data_dir.join(ChangeFiles::FOLDER),
            open: Mutex::default(),
            writing: Mutex::default(),
        }
    }

    pub fn all(&self) -> Result<Vec<Retirement>, Fault> {
        list(&self.dir).map_err(disk_fault(&self.dir))
    }

    pub fn ending_at(&self, end: Epoch) -> Result<Option<Retirement>, Fault> {
        Ok(self.all()?.into_iter().find(|it| it.epochs.end == end))
    }

    pub fn add(&self, retirement: &Retirement) -> Result<(), Fault> {
        files::create_dir(&folder(retirement, &self.dir)).map_err(disk_fault(&self.dir))
    }

    pub fn log(&self, retirement: &Retirement, partition: u16) -> Result<Arc<ChangeFiles>, Fault> {
        let mut open = self.open.lock().expect("no thread has panicked");
        let key = (folder(retirement, &self.dir), partition);
        if !open.contains_key(&key) {
            open.retain(|(folder, _), _| folder.exists());
            open.insert(key.clone(), ChangeFiles::open(&key.0.join(partition.to_string()))?.into());
        }
        Ok(open[&key].clone())
    }

    /// Adds the blocks of which a copy has nothing yet. To keep all of the retirement's within `limit_bytes` and their
    /// part of the disk, it drops the oldest, and gives the position at which those ended.
    pub fn insert(
        &self,
        (retirement, partition): (&Retirement, u16),
        blocks: &[Block],
        limit_bytes: u64,
    ) -> Result<Option<Position>, Fault> {
        let _writing = self.writing.lock().expect("no thread has panicked");
        self.add(retirement)?;
        let (log, mut trimmed) = (self.log(retirement, partition)?, None);
        let free_bytes = Volume::free_bytes_at(&self.dir).map_err(disk_fault(&self.dir))?;
        let max_bytes =
            limit_bytes.min(free_bytes / ROOM_DIVISOR) / retirement.partitions.len() as u64;
        let keep = Keep { from: Position::default(), since: LogTime::default(), max_bytes };
        for block @ &Block { from, to, .. } in blocks {
            if log.holdings().first_gap(from..to) == Some(from..to) {
                log.insert(block)?;
                // Trimming also sets the size of the segments, so it follows each block.
                trimmed = log.trim(keep)?.max(trimmed);
            }
        }
        Ok(trimmed)
    }
}

/// Deletes the copies that have nothing from `first` on.
pub(crate) fn trim(dir: &Path, first: Position) -> io::Result<()> {
    let mut old = list(dir)?.into_iter().filter(|it| it.epochs.end.start() <= first);
    old.try_for_each(|it| files::remove_dir_if_present(&folder(&it, dir)))
}

fn list(dir: &Path) -> io::Result<Vec<Retirement>> {
    let paths = if dir.exists() { files::list(dir)? } else { Vec::new() };
    Ok(paths.iter().filter_map(|path| parse(path)).collect())
}

fn folder(retirement: &Retirement, dir: &Path) -> PathBuf {
    let Retirement { epochs, partitions: Range { start, end } } = retirement;
    dir.join(format!("{}-{}-{start}-{end}.retired", epochs.start.0, epochs.end.0))
}

fn parse(path: &Path) -> Option<Retirement> {
    let name = path.file_name()?.to_str()?.strip_suffix(".retired")?;
    let [since, until, start, end] = Vec::from_iter(name.split('-'))[..] else { return None };
    let epochs = Epoch(since.parse().ok()?)..Epoch(until.parse().ok()?);
    let partitions = start.parse().ok()?..end.parse().ok()?;
    (!epochs.is_empty()).then_some(Retirement { epochs, partitions })
}

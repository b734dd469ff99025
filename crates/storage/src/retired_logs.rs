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

use lockstep_model::{Epoch, Position, store::Fault};

use crate::{
    ChangeFiles,
    files::{self, disk_fault},
    volume::Volume,
};

/// Partitions that were removed together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retirement {
    /// From the end of the retirement before, up to where these ran nothing any more. Their logs may begin earlier.
    pub epochs: Range<Epoch>,
    pub partitions: Range<u16>,
}

pub struct RetiredLogs {
    dir: PathBuf,
    open: Mutex<BTreeMap<(PathBuf, u16), Arc<ChangeFiles>>>,
}

impl RetiredLogs {
    pub fn new(data_dir: &Path) -> RetiredLogs {
        RetiredLogs { dir: data_dir.join(ChangeFiles::FOLDER), open: Mutex::default() }
    }

    pub fn ending_at(&self, end: Epoch) -> Result<Option<Retirement>, Fault> {
        let all = list(&self.dir).map_err(disk_fault(&self.dir))?;
        Ok(all.into_iter().find(|it| it.epochs.end == end))
    }

    pub fn add(&self, retirement: &Retirement) -> Result<(), Fault> {
        files::create_dir(&retirement.path(&self.dir)).map_err(disk_fault(&self.dir))
    }

    pub fn log(&self, retirement: &Retirement, partition: u16) -> Result<Arc<ChangeFiles>, Fault> {
        let mut open = self.open.lock().expect("no thread has panicked");
        let key = (retirement.path(&self.dir), partition);
        if !open.contains_key(&key) {
            open.retain(|(folder, _), _| folder.exists());
            open.insert(key.clone(), ChangeFiles::open(&key.0.join(partition.to_string()))?.into());
        }
        Ok(open[&key].clone())
    }

    pub fn free_bytes(&self) -> Result<u64, Fault> {
        Volume::free_bytes_at(&self.dir).map_err(disk_fault(&self.dir))
    }
}

/// Deletes the copies that have nothing from `first` on.
pub(crate) fn trim(dir: &Path, first: Position) -> io::Result<()> {
    let mut old = list(dir)?.into_iter().filter(|it| it.epochs.end.start() <= first);
    old.try_for_each(|it| files::remove_dir_if_present(&it.path(dir)))
}

fn list(dir: &Path) -> io::Result<Vec<Retirement>> {
    let paths = if dir.exists() { files::list(dir)? } else { Vec::new() };
    Ok(paths.iter().filter_map(|path| Retirement::of(path)).collect())
}

impl Retirement {
    fn path(&self, dir: &Path) -> PathBuf {
        let Retirement { epochs, partitions: Range { start, end } } = self;
        dir.join(format!("{}-{}-{start}-{end}.retired", epochs.start.0, epochs.end.0))
    }

    fn of(path: &Path) -> Option<Retirement> {
        let name = path.file_name()?.to_str()?.strip_suffix(".retired")?;
        let [since, until, start, end] = Vec::from_iter(name.split('-'))[..] else { return None };
        let epochs = Epoch(since.parse().ok()?)..Epoch(until.parse().ok()?);
        let partitions = start.parse().ok()?..end.parse().ok()?;
        (!epochs.is_empty()).then_some(Retirement { epochs, partitions })
    }
}

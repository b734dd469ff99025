//! The size of a file system, as `df` counts it for its share in use.

use std::{io, path::Path};

use rustix::fs::{StatVfs, statvfs};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Volume {
    /// Without the blocks that are reserved for another user, which can be most of a virtual disk.
    pub size_bytes: u64,
    pub free_bytes: u64,
}

impl Volume {
    /// `None` if it has no limit.
    pub fn of(path: &Path) -> io::Result<Option<Volume>> {
        Ok(Volume::counted(&statvfs(path)?))
    }

    pub fn free_bytes_at(path: &Path) -> io::Result<u64> {
        Ok(Volume::of(path)?.map_or(u64::MAX, |it| it.free_bytes))
    }

    fn counted(disk: &StatVfs) -> Option<Volume> {
        let used = disk.f_blocks.saturating_sub(disk.f_bfree);
        (disk.f_blocks > 0).then(|| Volume {
            size_bytes: (used + disk.f_bavail) * disk.f_frsize,
            free_bytes: disk.f_bavail * disk.f_frsize,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_blocks_are_no_part_of_the_size() {
        let mut disk = statvfs("/").unwrap();
        (disk.f_frsize, disk.f_blocks, disk.f_bfree, disk.f_bavail) = (10, 252, 232, 24);
        assert_eq!(Volume::counted(&disk), Some(Volume { size_bytes: 440, free_bytes: 240 }));
        disk.f_blocks = 0;
        assert_eq!(Volume::counted(&disk), None);
    }
}

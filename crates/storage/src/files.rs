//! Durable changes to files and directories. A new or renamed file survives a power cut only once
//! the directory that names it has been synced.
//!
//! A sequencer may share the disk, and its fsync waits behind whatever is queued there. So a large file goes to
//! the disk in *pieces* while it is written, and not all at its sync.

use std::{
    fs,
    io::{self, Write},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use lockstep_model::store::Fault;

use crate::descriptors::patiently;
pub use crate::locked_dir::shown;

/// The mode that leaves a file's permissions to the umask.
pub const USUAL_MODE: u32 = 0o666;
/// The rights of a file's group, and of the users who are neither in that nor its owner.
pub const GROUP_RIGHTS: u32 = 0o070;
pub const OTHERS_RIGHTS: u32 = 0o007;
pub(crate) const PIECE_BYTES: usize = 256 << 10;
const MAX_QUEUED_BYTES: u64 = 1 << 20;
/// A disk that cannot read one sector may read the next.
const SECTOR_BYTES: usize = 4096;

/// Writes the whole file or nothing, durably. At no time does it allow more than `mode`. A crash may
/// leave a draft beside it, under `draft_extension`.
pub fn replace(path: &Path, draft_extension: &str, mode: u32, contents: &[u8]) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension(draft_extension);
    // An old draft would keep its own mode.
    _ = fs::remove_file(&draft);
    let mut file =
        patiently(|| fs::File::options().write(true).create_new(true).mode(mode).open(&draft))?;
    let (pieces, rest) = contents.as_chunks::<PIECE_BYTES>();
    for (offset, piece) in (0..).step_by(PIECE_BYTES).zip(pieces) {
        write_piece(&file, offset, piece)?;
    }
    file.write_all(rest)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_dir(draft.parent().expect("a file is in a directory"))
}

/// Appends to a file of `offset` bytes, and waits while a few pieces are on their way to the disk.
pub(crate) fn write_piece(mut file: &fs::File, offset: u64, piece: &[u8]) -> io::Result<()> {
    let piece_at = |offset| offset..offset + PIECE_BYTES as u64;
    file.write_all(piece)?;
    write_back(file, piece_at(offset), libc::SYNC_FILE_RANGE_WRITE)?;
    let Some(earlier) = offset.checked_sub(MAX_QUEUED_BYTES) else { return Ok(()) };
    write_back(file, piece_at(earlier), libc::SYNC_FILE_RANGE_WAIT_AFTER)
}

/// Sends the pieces that an append has completed to the disk, and does not wait. The next sync reports any error.
pub(crate) fn send_pieces(file: &fs::File, appended: Range<u64>) {
    let [from, to] = [appended.start, appended.end].map(|it| it - it % PIECE_BYTES as u64);
    if from < to {
        _ = write_back(file, from..to, libc::SYNC_FILE_RANGE_WRITE);
    }
}

/// The error of a wait must not be ignored, since the kernel may not report it again at the sync.
#[expect(unsafe_code, reason = "rustix lacks this call")]
fn write_back(file: &fs::File, range: Range<u64>, flags: u32) -> io::Result<()> {
    let (offset, bytes) = (range.start as i64, (range.end - range.start) as i64);
    // SAFETY: the file is open, and the call touches none of our memory.
    let has_failed = unsafe { libc::sync_file_range(file.as_raw_fd(), offset, bytes, flags) } < 0;
    let error = has_failed.then(io::Error::last_os_error);
    error.filter(|it| it.kind() != io::ErrorKind::Unsupported).map_or(Ok(()), Err)
}

/// The file that `path` links to, or else `path`. To [`replace`] a link itself would leave whoever
/// else reads that file with the old contents.
pub fn target_of(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.into())
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    patiently(|| fs::File::open(dir))?.sync_all()
}

pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    patiently(|| fs::read_dir(dir))?.map(|entry| Ok(entry?.path())).collect()
}

/// Creates `dir` and whichever of its ancestors are missing.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    fs::create_dir_all(&dir)?;
    sync_dir(parent)
}

/// Takes these rights away from a file or directory, if it gives any of them.
pub fn withdraw(path: &Path, rights: u32) -> io::Result<()> {
    match fs::metadata(path)?.permissions().mode() {
        mode if mode & rights == 0 => Ok(()),
        mode => fs::set_permissions(path, fs::Permissions::from_mode(mode & !rights)),
    }
}

pub(crate) fn remove_dir_if_present(dir: &Path) -> io::Result<()> {
    match patiently(|| fs::remove_dir_all(dir)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Turns an I/O error on `path` into a fault.
pub fn disk_fault(path: &Path) -> impl Fn(io::Error) -> Fault {
    move |error| Fault::Disk(format!("{}: {error}", shown(path).display()))
}

/// Whether a read has failed because of what the disk holds at that place, and would fail again.
///
/// Through the page cache a bad sector gives `EIO`. A direct read passes on the block layer's errors: `ENODATA` for the
/// medium, and `EILSEQ` for a failed integrity check. The other two are a file system's, for its own checksums.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    use libc::{EBADMSG, EILSEQ, EIO, ENODATA, EUCLEAN};
    matches!(error.raw_os_error(), Some(EIO | ENODATA | EILSEQ | EBADMSG | EUCLEAN))
}

/// Reads a file that has checksums. A bad sector gives zeros, and so is dealt with like any other damage.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let unless_damaged = |result| match result {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(Some),
    };
    if let Some(bytes) = unless_damaged(patiently(|| fs::read(path)))? {
        return Ok(bytes);
    }
    tracing::error!("{} has a sector that cannot be read: check the disk", shown(path).display());
    let by_sector = patiently(|| fs::File::open(path)).and_then(|file| {
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            match file.read_exact_at(sector, offset) {
                Err(error) if is_damage(&error) => sector.fill(0),
                result => result?,
            }
        }
        Ok(bytes)
    });
    Ok(unless_damaged(by_sector)?.unwrap_or_default())
}

/// The fault for a file that is not as it was written.
pub(crate) fn damage(path: &Path, why: impl std::fmt::Display) -> Fault {
    Fault::Corrupt(format!("{}: {why}", shown(path).display()))
}

/// Reads or writes a file that bypasses the kernel's cache. If its disk needs a larger alignment for that, the file uses
/// the cache from now on.
pub(crate) fn cached_if_need_be<T>(
    file: &fs::File,
    mut transfer: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    match transfer() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::empty())?;
            transfer()
        }
        result => result,
    }
}

/// Reads what the kernel has cached of a part of a file, without waiting for the disk.
#[expect(unsafe_code, reason = "tests replace the C library's call, to imitate a cold disk")]
pub fn read_cached(file: &fs::File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    let part = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: the kernel writes only within `bytes`.
    let read = unsafe { libc::preadv2(file.as_raw_fd(), &part, 1, offset as _, libc::RWF_NOWAIT) };
    usize::try_from(read).map_err(|_| io::Error::last_os_error())
}

//! A look at RocksDB's manifest before RocksDB opens it.
//!
//! Its reader trusts a record's type before it checks the checksum. Given one of the types meant
//! for recycled write-ahead logs it loops for ever, and given zeros it skips the rest of the block
//! without a word and applies the edits after it. So we walk the headers first. The checksums are
//! left to RocksDB.
//!
//! It also takes any bad end for a torn write, goes back to an older state, and deletes the newer
//! tables. Yet each edit rewrites the disk block in which earlier ones end, so one power cut can spoil
//! many, and a compaction deletes its inputs on the strength of such an edit. So after each commit the
//! manifest's last block, its *tail*, is copied to a file of its own, and the files that it lists are
//! [kept]. A start goes back to exactly that state. What RocksDB wrote later is a compaction, which it
//! can do again, or a commit that was never acknowledged.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
};

use lockstep_model::store::Fault;

use crate::{
    files::{self, disk_fault},
    kept,
};

const BLOCK_BYTES: usize = 32 << 10;
/// It holds a CRC-32 of the rest, the tail's offset, the line in `CURRENT`, and the tail.
const TAIL: &str = "tail";

/// Durably copies the tail. Only one thread at a time may do so, and RocksDB must delete nothing meanwhile.
pub fn save_tail(dir: &Path) -> io::Result<()> {
    save_tail_with(dir, File::sync_data)
}

/// A test passes a `sync` of its own, to learn what a power cut would leave.
fn save_tail_with(dir: &Path, sync: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let name = fs::read_to_string(dir.join("CURRENT"))?;
    let mut manifest = File::open(dir.join(name.trim_end()))?;
    let last_byte = manifest.metadata()?.len().saturating_sub(1);
    let offset = manifest.seek(SeekFrom::Start(last_byte - last_byte % BLOCK_BYTES as u64))?;
    let mut rest = [&offset.to_le_bytes(), name.as_bytes()].concat();
    manifest.read_to_end(&mut rest)?;
    // A compaction may be adding an edit that began in the block before. The copy vouches for that too.
    sync(&manifest)?;
    kept::link_all(dir)?;
    let stored = [&crc32fast::hash(&rest).to_le_bytes(), &rest[..]].concat();
    files::replace(&dir.join(TAIL), "new", files::USUAL_MODE, &stored)?;
    kept::release_deleted(dir)
}

/// Takes the store back to where it was when the tail was saved. A start that is cut short can do so again.
pub fn mend(dir: &Path) -> Result<(), Fault> {
    kept::restore(dir).map_err(disk_fault(dir))?;
    let (copy, current) = (dir.join(TAIL), dir.join("CURRENT"));
    let Ok(named) = fs::read(&current) else { return Ok(()) };
    let corrupt = |path: &Path, why| Fault::Corrupt(format!("{}: {why}", path.display()));
    let stored = match fs::read(&copy) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        read => read.map_err(disk_fault(&copy))?,
    };
    let (offset, line, tail) =
        unseal(&stored).ok_or_else(|| corrupt(&copy, "it fails its checksum"))?;

    let path = dir.join(line.trim_end());
    let manifest = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Err(corrupt(&path, "it is missing"));
        }
        read => read.map_err(disk_fault(&path))?,
    };
    let found = manifest.get(offset as usize..).ok_or_else(|| corrupt(&path, "it is too short"))?;
    if !found.starts_with(tail) {
        tracing::warn!("the end of {} was damaged: writing it again", path.display());
    }
    if found != tail {
        end_with(&path, offset, tail).map_err(disk_fault(&path))?;
    }
    // RocksDB begins another manifest at each start, and when one has grown long.
    if named != line.as_bytes() {
        files::replace(&current, "new", files::USUAL_MODE, line.as_bytes())
            .map_err(disk_fault(&current))?;
    }
    Ok(())
}

fn end_with(manifest: &Path, offset: u64, tail: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(manifest)?;
    file.write_all_at(tail, offset)?;
    file.set_len(offset + tail.len() as u64)?;
    file.sync_data()
}

fn unseal(stored: &[u8]) -> Option<(u64, &str, &[u8])> {
    let (checksum, rest) = stored.split_first_chunk()?;
    let (offset, named_tail) = rest.split_first_chunk()?;
    let (line, tail) = named_tail.split_at(named_tail.iter().position(|it| *it == b'\n')? + 1);
    let unsealed = (u64::from_le_bytes(*offset), str::from_utf8(line).ok()?, tail);
    (crc32fast::hash(rest) == u32::from_le_bytes(*checksum)).then_some(unsealed)
}

/// A manifest that cannot be found or read is also left to RocksDB, which reports it well.
pub fn check(dir: &Path) -> Result<(), Fault> {
    let Ok(name) = fs::read_to_string(dir.join("CURRENT")) else { return Ok(()) };
    let path = dir.join(name.trim_end());
    let Ok(mut manifest) = fs::read(&path) else { return Ok(()) };
    // A write torn by a power cut may leave zeros at the end.
    while manifest.pop_if(|byte| *byte == 0).is_some() {}
    if manifest.chunks(BLOCK_BYTES).all(has_known_types) {
        return Ok(());
    }
    Err(Fault::Corrupt(format!("{}: a record has an impossible type", path.display())))
}

/// A header is a checksum, a length, and a type: whole, first, middle or last part of an edit.
fn has_known_types(mut block: &[u8]) -> bool {
    while let [_, _, _, _, low, high, kind, rest @ ..] = block {
        if !(1..=4).contains(kind) {
            return false;
        }
        block = rest.get(usize::from(u16::from_le_bytes([*low, *high]))..).unwrap_or_default();
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(kind: u8, bytes: usize) -> Vec<u8> {
        let [low, high] = u16::try_from(bytes - 7).unwrap().to_le_bytes();
        [vec![1, 1, 1, 1, low, high, kind], vec![1; bytes - 7]].concat()
    }

    #[test]
    fn a_power_cut_may_follow_the_copy_of_an_unsynced_edit_that_crosses_blocks() {
        for keeps_length in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let (dir, path) = (dir.path(), dir.path().join("MANIFEST-000005"));
            fs::write(dir.join("CURRENT"), "MANIFEST-000005\n").unwrap();
            let mut on_disk = record(1, BLOCK_BYTES - 100);
            let cached = [on_disk.clone(), record(2, 100), record(4, 200)].concat();
            fs::write(&path, &cached).unwrap();
            save_tail_with(dir, |_| fs::read(&path).map(|synced| on_disk = synced)).unwrap();

            if keeps_length {
                on_disk.resize(cached.len(), 0);
            }
            fs::write(&path, on_disk).unwrap();
            assert_eq!(mend(dir).and_then(|()| check(dir)), Ok(()));

            fs::write(&path, &cached[..BLOCK_BYTES - 100]).unwrap();
            assert!(matches!(mend(dir), Err(Fault::Corrupt(_))), "to lose it now is damage");
        }
    }
}

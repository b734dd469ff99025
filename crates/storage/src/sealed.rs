//! Small text files that are replaced whole, and end with a checksum of the rest.
//!
//! Such a file fits in one sector, and so can be wiped out whole. One that a node cannot do without has a *spare*, which
//! is read in its place then. The spare has the name of the file's draft. So every write of the file removes it first,
//! even that of a release that keeps no spares, and it is never out of date.

use std::{fs, io, path::Path};

use crate::files;

const DRAFT: &str = "new";

/// The file's text, or `None` if there is no such file. Damage is [`io::ErrorKind::InvalidData`].
pub fn read(path: &Path) -> io::Result<Option<String>> {
    let stored = match read_or_spare(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?.0,
    };
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum");
    Ok(Some(unseal(&stored).ok_or_else(damaged)?.into()))
}

/// The text before the checksum, if that is right.
pub fn unseal(stored: &[u8]) -> Option<&str> {
    let stored = str::from_utf8(stored).ok()?;
    let (text, _) = stored.rsplit_once("checksum: ")?;
    (seal(text) == stored).then_some(text)
}

/// Durable on return. A crash leaves the old text or the new, and perhaps a file `PATH.new`.
pub fn write(path: &Path, text: &str) -> io::Result<()> {
    files::replace(path, DRAFT, files::USUAL_MODE, seal(text).as_bytes())
}

/// As [`write`], but the file holds the text twice, so that it outlives damage to either half, and it has a spare.
pub fn write_doubled(path: &Path, text: &str) -> io::Result<()> {
    files::replace(path, DRAFT, files::USUAL_MODE, seal(text).repeat(2).as_bytes())?;
    keep_spare(path);
    Ok(())
}

/// Gives a sound file its spare, if the disk takes it. That needs no sync, since each start of the node calls this again.
pub(crate) fn keep_spare(path: &Path) {
    let spare = path.with_extension(DRAFT);
    let is_sound = |stored: &Vec<u8>| {
        let (first, second) = stored.split_at(stored.len() / 2);
        unseal(if first == second { first } else { stored }).is_some()
    };
    if let Some(stored) = files::read(path).ok().filter(is_sound)
        && files::read(&spare).ok().as_ref() != Some(&stored)
    {
        // A new file may get another sector.
        _ = fs::remove_file(&spare);
        _ = fs::write(&spare, stored);
    }
}

/// The file's bytes, or its spare's if it no longer holds text, and whether they are its own.
pub(crate) fn read_or_spare(path: &Path) -> io::Result<(Vec<u8>, bool)> {
    let is_text = |it: &Vec<u8>| !it.is_empty() && !it.contains(&0) && str::from_utf8(it).is_ok();
    let stored = files::read(path)?;
    if !is_text(&stored)
        && let Some(spare) = files::read(&path.with_extension(DRAFT)).ok().filter(is_text)
        && spare.len() >= stored.len()
    {
        return Ok((spare, false));
    }
    Ok((stored, true))
}

/// Reads what [`write_doubled`] wrote, and mends a damaged half.
pub fn read_doubled(path: &Path) -> io::Result<Option<String>> {
    let Some((text, is_whole)) = inspect_doubled(path)? else { return Ok(None) };
    if !is_whole {
        write_doubled(path, &text)?;
    }
    Ok(Some(text))
}

/// The text that [`write_doubled`] wrote, and whether the file still has both copies. Changes nothing.
pub fn inspect_doubled(path: &Path) -> io::Result<Option<(String, bool)>> {
    let (stored, is_own) = match read_or_spare(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let (first, second) = stored.split_at(stored.len() / 2);
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum");
    let text = [first, second, &stored].into_iter().find_map(unseal).ok_or_else(damaged)?;
    Ok(Some((text.into(), is_own && first == second)))
}

pub fn seal(text: &str) -> String {
    format!("{text}checksum: {:08x}\n", crc32fast::hash(text.as_bytes()))
}

#[test]
fn a_wiped_file_is_mended_from_its_spare_unless_a_release_without_spares_has_written_it_since() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("era");
    let wipe = |byte| fs::write(&path, vec![byte; fs::read(&path).unwrap().len()]).unwrap();
    write_doubled(&path, "first\n").unwrap();
    for byte in [0, 0xff] {
        wipe(byte);
        assert_eq!(read_doubled(&path).unwrap().unwrap(), "first\n");
        assert_eq!(inspect_doubled(&path).unwrap(), Some(("first\n".into(), true)));
    }
    files::replace(&path, "new", files::USUAL_MODE, seal("later\n").repeat(2).as_bytes()).unwrap();
    wipe(0);
    assert_eq!(read_doubled(&path).unwrap_err().kind(), io::ErrorKind::InvalidData);
}

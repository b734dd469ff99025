//! Small text files that are replaced whole, and end with a checksum of the rest.

use std::{io, path::Path};

use crate::files;

/// The file's text, or `None` if there is no such file. Damage is [`io::ErrorKind::InvalidData`].
pub fn read(path: &Path) -> io::Result<Option<String>> {
    let stored = match files::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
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
    files::replace(path, "new", files::USUAL_MODE, seal(text).as_bytes())
}

/// As [`write`], but the file holds the text twice, so that it outlives damage to either half.
pub fn write_doubled(path: &Path, text: &str) -> io::Result<()> {
    files::replace(path, "new", files::USUAL_MODE, seal(text).repeat(2).as_bytes())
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
    let stored = match files::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let (first, second) = stored.split_at(stored.len() / 2);
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum");
    let text = [first, second, &stored].into_iter().find_map(unseal).ok_or_else(damaged)?;
    Ok(Some((text.into(), first == second)))
}

pub fn seal(text: &str) -> String {
    format!("{text}checksum: {:08x}\n", crc32fast::hash(text.as_bytes()))
}

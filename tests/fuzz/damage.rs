//! What disks, and the people who copy folders, do to files.

use std::{fs, path::Path};

use arbitrary::Arbitrary;
use tempfile::TempDir;

/// Names and contents.
pub type Files = Vec<(String, Vec<u8>)>;

/// How far past a file's end a write can begin.
const MAX_HOLE_BYTES: usize = 512;

#[derive(Arbitrary, Debug)]
pub enum Damage<'a> {
    Overwrite { at: u16, bytes: &'a [u8] },
    Zero { at: u16, count: u8 },
    Truncate { at: u16 },
    Misdirect { at: u16, source: u8, from: u16, count: u16 },
    Replace { source: u8 },
    Rename { part: u8, number: u64, shift: u8, keeps_original: bool },
    Delete,
}

/// The files that are directly in a folder, by name.
pub fn read(dir: &Path) -> Files {
    let files = fs::read_dir(dir).unwrap().map(Result::unwrap).filter(|it| it.path().is_file());
    let read =
        |it: fs::DirEntry| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap());
    let mut files = Vec::from_iter(files.map(read));
    files.sort();
    files
}

pub fn write(files: &Files) -> TempDir {
    let dir = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    dir
}

/// Each damage comes with the number of its file.
pub fn inflict(files: &Files, damages: Vec<(u8, Damage)>) -> Files {
    let mut files = files.clone();
    damages.into_iter().for_each(|(victim, damage)| inflict_one(&mut files, victim, damage));
    files
}

fn inflict_one(files: &mut Files, victim: u8, damage: Damage) {
    let index = usize::from(victim) % files.len();
    let length = files[index].1.len();
    let place = |at: u16| usize::from(at) % (length + MAX_HOLE_BYTES);
    let contents = |source: u8, files: &Files| files[usize::from(source) % files.len()].1.clone();
    let paste = |at: u16, bytes: &[u8], files: &mut Files| {
        let (file, at) = (&mut files[index].1, place(at));
        file.resize(file.len().max(at + bytes.len()), 0);
        file[at..][..bytes.len()].copy_from_slice(bytes);
    };
    match damage {
        Damage::Overwrite { at, bytes } => paste(at, bytes, files),
        Damage::Zero { at, count } => paste(at, &vec![0; count.into()], files),
        Damage::Truncate { at } => files[index].1.truncate(place(at)),
        Damage::Misdirect { at, source, from, count } => {
            let source = contents(source, files);
            let rest = &source[usize::from(from) % (source.len() + 1)..];
            paste(at, &rest[..rest.len().min(count.into())], files);
        }
        Damage::Replace { source } => files[index].1 = contents(source, files),
        Damage::Rename { part, number, shift, keeps_original } => {
            files.extend(keeps_original.then(|| files[index].clone()));
            files[index].0 = renumbered(&files[index].0, part.into(), number >> (shift % 64));
        }
        Damage::Delete if files.len() > 1 => drop(files.remove(index)),
        Damage::Delete => {}
    }
}

/// Replaces one of the numbers in a name, and keeps its padding.
fn renumbered(name: &str, part: usize, number: u64) -> String {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let mut runs = Vec::from_iter(runs.map(<[u8]>::to_vec));
    let numbers = Vec::from_iter(runs.iter_mut().filter(|run| run[0].is_ascii_digit()));
    let part = part % numbers.len().max(1);
    if let Some(run) = numbers.into_iter().nth(part) {
        let width = if run[0] == b'0' { run.len() } else { 0 };
        *run = format!("{number:0width$}").into();
    }
    String::from_utf8(runs.concat()).unwrap()
}

//! The file that lists a [version](super::version)'s tables. It is replaced whole, which is what makes a commit atomic.
//!
//! No sibling has the same manifest, and the tables are of no use without it. So a second file holds a copy, for a
//! [salvage](super::salvage). That is written first, and so is never the older of the two.
//!
//! Invariant: a table is durable before any manifest lists it, and is removed only once a durable manifest does not.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use lockstep_model::{
    codec,
    store::{FAMILY_STARTS, Fault},
};
use serde::{Deserialize, Serialize};

use super::{
    parity,
    table::{self, Directory, Table, TableId},
    version::{Family, Layer, Merge, Version},
};
use crate::files::{self, disk_fault};

/// It holds a CRC-32 of the rest, and a [`Manifest`].
pub const NAME: &str = "MANIFEST";
/// Release 0.2.0 keeps no copy, but drafts each manifest under this name. So it cannot leave an outdated copy behind.
const COPY_NAME: &str = "MANIFEST.new";

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub families: [Vec<Layer<TableId>>; FAMILY_STARTS.len()],
}

impl Manifest {
    pub fn of(version: &Version) -> Manifest {
        let listed = |family: &Family| Vec::from_iter(family.layers.iter().map(ids_of));
        Manifest { families: version.families.each_ref().map(listed) }
    }

    pub fn version(
        &self,
        table: impl Fn(&TableId) -> Result<Arc<Table>, Fault>,
    ) -> Result<Version, Fault> {
        let mut version = Version::default();
        for (family, listed) in version.families.iter_mut().zip(&self.families) {
            family.layers =
                listed.iter().map(|it| convert(it, &table)).collect::<Result<_, _>>()?;
        }
        Ok(version)
    }
}

pub fn ids_of(layer: &Layer) -> Layer<TableId> {
    convert(layer, |table| Ok(table.id)).expect("no table is opened")
}

/// The encoding of a value, after its CRC-32.
pub fn sealed(value: &impl Serialize) -> Vec<u8> {
    let encoded = codec::encode(value);
    [&crc32fast::hash(&encoded).to_le_bytes(), &encoded[..]].concat()
}

pub fn save(dir: &Path, version: &Version) -> Result<(), Fault> {
    let stored = sealed(&Manifest::of(version));
    // The first of these also makes the tables' names durable.
    [COPY_NAME, NAME].into_iter().try_for_each(|name| write(&dir.join(name), &stored))
}

fn write(path: &Path, stored: &[u8]) -> Result<(), Fault> {
    files::replace(path, "draft", files::USUAL_MODE, stored).map_err(disk_fault(path))
}

/// A crash can leave a copy that lists other tables, and an earlier release leaves none.
fn renew_copy(dir: &Path) -> Result<(), Fault> {
    let (path, copy) = (dir.join(NAME), dir.join(COPY_NAME));
    let stored = files::read(&path).map_err(table::read_fault(&path))?;
    // A store must open on a full disk too.
    if !files::read(&copy).is_ok_and(|it| it == stored) && write(&copy, &stored).is_err() {
        _ = fs::remove_file(copy);
    }
    Ok(())
}

/// Opens the listed tables and removes all others, or begins an empty store.
pub fn load(directory: &Arc<Directory>) -> Result<Version, Fault> {
    let version = read(directory, NAME)?.version(|&id| Table::open(directory, id).map(Arc::new))?;
    renew_copy(&directory.path)?;
    remove_unlisted(&directory.path, &version).map(|()| version)
}

/// Reads the manifest, or its copy if it is damaged. Says whether it is.
pub fn salvage(directory: &Directory) -> Result<(Manifest, bool), Fault> {
    match read(directory, NAME) {
        Err(fault @ Fault::Corrupt(_)) => Ok((read(directory, COPY_NAME).or(Err(fault))?, true)),
        manifest => Ok((manifest?, false)),
    }
}

/// Reads a manifest, or writes that of an empty store. Later tables get numbers that no file has.
fn read(directory: &Directory, name: &str) -> Result<Manifest, Fault> {
    let (dir, path) = (&directory.path, directory.path.join(name));
    let present = table_files(dir)?;
    let stored = match files::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && present.is_empty() => {
            return save(dir, &Version::default()).map(|()| Manifest::default());
        }
        stored => stored.map_err(table::read_fault(&path))?,
    };
    let encoded = checked(&stored).ok_or_else(|| files::damage(&path, "it fails its checksum"))?;
    // Damage can make a node set its data aside, so a sound file must not pass for it.
    let manifest: Manifest = codec::decode(encoded)
        .map_err(|_| disk_fault(&path)(io::Error::other("another version wrote it")))?;
    let avoid = |number: u64| directory.next_number.fetch_max(number + 1, Relaxed);
    for layer in manifest.families.iter().flatten() {
        convert(layer, |id| Ok(avoid(id.number)))?;
    }
    let numbers = present.iter().filter_map(|it| it.file_stem()?.to_str()?.parse::<u32>().ok());
    numbers.for_each(|number| _ = avoid(number.into()));
    Ok(manifest)
}

/// Whether the manifest is missing or damaged.
pub fn is_lost(dir: &Path) -> bool {
    match files::read(&dir.join(NAME)) {
        Ok(stored) => checked(&stored).is_none(),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// `version` is what the manifest lists, and no table is being written.
pub fn remove_unlisted(dir: &Path, version: &Version) -> Result<(), Fault> {
    let mut unlisted = table_files(dir)?;
    for path in version.tables().map(|table| table.path()) {
        unlisted.remove(&parity::path_of(&path));
        unlisted.remove(&path);
    }
    // The last process may have ended before the manifest's name was durable.
    files::sync_dir(dir).map_err(disk_fault(dir))?;
    unlisted.iter().try_for_each(|path| fs::remove_file(path).map_err(disk_fault(path)))
}

fn table_files(dir: &Path) -> Result<BTreeSet<PathBuf>, Fault> {
    let files = files::list(dir).map_err(disk_fault(dir))?.into_iter();
    let is_table = |path: &Path| path.extension().is_some_and(|it| it == table::EXTENSION);
    Ok(files.filter(|path| is_table(path) || parity::is_parity(path)).collect())
}

pub fn checked(stored: &[u8]) -> Option<&[u8]> {
    let (&checksum, rest) = stored.split_first_chunk()?;
    (crc32fast::hash(rest) == u32::from_le_bytes(checksum)).then_some(rest)
}

pub fn convert<A, B>(
    layer: &Layer<A>,
    table: impl Fn(&A) -> Result<B, Fault>,
) -> Result<Layer<B>, Fault> {
    let run = |run: &Vec<A>| run.iter().map(&table).collect::<Result<Vec<B>, Fault>>();
    let merge = |Merge { inputs, from, from_hash }: &Merge<A>| {
        let inputs = inputs.iter().map(run).collect::<Result<_, Fault>>();
        inputs.map(|inputs| Merge { inputs, from: from.clone(), from_hash: *from_hash })
    };
    let merge = layer.merge.as_ref().map(merge).transpose()?;
    Ok(Layer { run: run(&layer.run)?, merge, growth: layer.growth })
}

//! The file that lists a [version](super::version)'s tables. It is replaced whole, which is what makes a commit atomic.
//!
//! Invariant: a table is durable before any manifest lists it, and is removed only once a durable manifest does not.

use std::{
    collections::BTreeSet,
    fs, io,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use lockstep_model::{
    codec,
    store::{FAMILY_STARTS, Fault},
};
use serde::{Deserialize, Serialize};

use super::{
    table::{self, Directory, Table, TableId},
    version::{Layer, Merge, Version},
};
use crate::files::{self, disk_fault};

/// It holds a CRC-32 of the rest, and a [`Manifest`].
const NAME: &str = "MANIFEST";

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    families: [Vec<Layer<TableId>>; FAMILY_STARTS.len()],
}

pub fn save(dir: &Path, version: &Version) -> Result<(), Fault> {
    let (mut manifest, path) = (Manifest::default(), dir.join(NAME));
    for (listed, family) in manifest.families.iter_mut().zip(&version.families) {
        *listed = convert(&family.layers, |table| Ok(table.id))?;
    }
    let encoded = codec::encode(&manifest);
    let stored = [&crc32fast::hash(&encoded).to_le_bytes(), &encoded[..]].concat();
    files::sync_dir(dir).map_err(disk_fault(dir))?;
    files::replace(&path, "new", files::USUAL_MODE, &stored).map_err(disk_fault(&path))
}

/// Opens the listed tables and removes all others, or begins an empty store.
pub fn load(directory: &Arc<Directory>) -> Result<Version, Fault> {
    let (dir, path) = (&directory.path, directory.path.join(NAME));
    let corrupt = |why| Fault::Corrupt(format!("{}: {why}", path.display()));
    let mut unlisted = BTreeSet::from_iter(files::list(dir).map_err(disk_fault(dir))?);
    unlisted.retain(|path| path.extension().is_some_and(|it| it == table::EXTENSION));
    let mut version = Version::default();
    let stored = match fs::read(&path) {
        Ok(stored) => stored,
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(disk_fault(&path)(error))?,
        Err(_) if unlisted.is_empty() => return save(dir, &version).map(|()| version),
        Err(_) => return Err(corrupt("it is missing")),
    };
    let (_, encoded) = (stored.split_first_chunk())
        .filter(|&(&checksum, rest)| crc32fast::hash(rest) == u32::from_le_bytes(checksum))
        .ok_or_else(|| corrupt("it fails its checksum"))?;
    // Damage makes a node set its data aside, so a sound file must not pass for it.
    let manifest: Manifest = codec::decode(encoded)
        .map_err(|_| Fault::Disk(format!("{}: another version wrote it", path.display())))?;
    for (family, listed) in version.families.iter_mut().zip(&manifest.families) {
        family.layers = convert(listed, |&id| Table::open(directory, id).map(Arc::new))?;
    }
    for table in version.tables() {
        unlisted.remove(&table.path());
        directory.next_number.fetch_max(table.id.number + 1, Relaxed);
    }
    // The last process may have ended before the manifest's name was durable.
    files::sync_dir(dir).map_err(disk_fault(dir))?;
    unlisted.iter().try_for_each(|path| fs::remove_file(path).map_err(disk_fault(path)))?;
    Ok(version)
}

fn convert<A, B>(
    layers: &[Layer<A>],
    table: impl Fn(&A) -> Result<B, Fault>,
) -> Result<Vec<Layer<B>>, Fault> {
    let run = |run: &Vec<A>| run.iter().map(&table).collect::<Result<Vec<B>, Fault>>();
    let merge = |Merge { inputs, from, from_hash }: &Merge<A>| {
        let inputs = inputs.iter().map(run).collect::<Result<_, Fault>>();
        inputs.map(|inputs| Merge { inputs, from: from.clone(), from_hash: *from_hash })
    };
    let layer = |it: &Layer<A>| {
        let merge = it.merge.as_ref().map(merge).transpose()?;
        Ok(Layer { run: run(&it.run)?, merge, growth: it.growth })
    };
    layers.iter().map(layer).collect()
}

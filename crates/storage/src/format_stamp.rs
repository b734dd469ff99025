//! The formats that a node's folder may hold, as its identity file states them.
//!
//! An upgrade from 18 to 19 takes the stamp through `18`, `18-19` and `19`. The second is a promise, which keeps out
//! the builds that cannot hand the folder over. The last is written by the program of format 19, once that has it.
//!
//! Invariant: a format is in the durable stamp before the node promises it.

use std::{
    fmt, io,
    path::PathBuf,
    str::FromStr,
    sync::{Mutex, RwLock},
};

use lockstep_model::codec::{FORMAT_VERSION, PREVIOUS_FORMATS};

use crate::Identity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    pub oldest: u32,
    pub newest: u32,
}

/// The stamp of an open folder, for all of the node's threads.
#[derive(Debug)]
pub struct FormatStamp {
    folder: PathBuf,
    /// Locked during a write, so that readers do not wait for the disk.
    identity: Mutex<Identity>,
    durable: RwLock<Formats>,
}

impl Formats {
    pub const PRESENT: Formats = Formats { oldest: FORMAT_VERSION, newest: FORMAT_VERSION };

    /// All with which this build opens a folder, if only to check or convert it.
    pub fn spoken() -> impl Iterator<Item = Formats> {
        (PREVIOUS_FORMATS.start..=FORMAT_VERSION).flat_map(|oldest| {
            (oldest..=FORMAT_VERSION + 1).map(move |newest| Formats { oldest, newest })
        })
    }

    pub fn are_spoken(self) -> bool {
        Formats::spoken().any(|it| it == self)
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Formats { oldest, newest } = self;
        if oldest == newest { write!(f, "{oldest}") } else { write!(f, "{oldest}-{newest}") }
    }
}

impl FromStr for Formats {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Formats, Self::Err> {
        let (oldest, newest) = text.split_once('-').unwrap_or((text, text));
        Ok(Formats { oldest: oldest.parse()?, newest: newest.parse()? })
    }
}

impl FormatStamp {
    pub(crate) fn new(folder: PathBuf, identity: Identity, stored: Formats) -> FormatStamp {
        FormatStamp { folder, identity: identity.into(), durable: stored.into() }
    }

    pub fn get(&self) -> Formats {
        *self.durable.read().unwrap()
    }

    /// From now on, no build that lacks `format` opens the folder.
    pub fn promise(&self, format: u32) -> io::Result<()> {
        self.update(|it| Formats { newest: it.newest.max(format), ..it })
    }

    /// Gives the folder to the program of this format.
    pub fn set(&self, format: u32) -> io::Result<()> {
        self.update(|_| Formats { oldest: format, newest: format })
    }

    fn update(&self, change: impl FnOnce(Formats) -> Formats) -> io::Result<()> {
        let identity = self.identity.lock().unwrap();
        let stored = self.get();
        let next = change(stored);
        assert!(next.are_spoken(), "this build cannot open a folder of format {next}");
        if next != stored {
            identity.write(&self.folder, next)?;
            *self.durable.write().unwrap() = next;
        }
        Ok(())
    }
}

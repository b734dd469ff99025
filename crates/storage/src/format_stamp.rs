//! The formats that a node's folder may hold, as its identity file states them.
//!
//! A build opens a folder only if it speaks all of them. An upgrade from 16 to 17 takes the stamp through `16`,
//! `16-17` and `17`. The last step of an upgrade that takes another program is that program's.
//!
//! Invariant: a format is in the durable stamp before the node promises to speak it.

use std::{
    fmt, io,
    path::PathBuf,
    str::FromStr,
    sync::{Mutex, RwLock},
};

use lockstep_model::codec::FORMATS;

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
    /// An empty folder's, so that it can still go back to the build before.
    pub const OLDEST: Formats = Formats { oldest: *FORMATS.start(), newest: *FORMATS.start() };

    /// All with which this build opens a folder, which may have promised the next format.
    pub fn spoken() -> impl Iterator<Item = Formats> {
        FORMATS.flat_map(|oldest| {
            (oldest..=FORMATS.end() + 1).map(move |newest| Formats { oldest, newest })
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

    /// Leaves out a promise of the next program's format.
    pub fn get(&self) -> Formats {
        let Formats { oldest, newest } = *self.durable.read().unwrap();
        Formats { oldest, newest: newest.min(*FORMATS.end()) }
    }

    pub fn promised(&self) -> u32 {
        self.durable.read().unwrap().newest
    }

    /// From now on, no build that lacks `format` opens the folder.
    pub fn promise(&self, format: u32) -> io::Result<()> {
        self.update(|it| Formats { newest: it.newest.max(format), ..it })
    }

    /// Notes that nothing from before `format` will be replayed any more.
    pub fn settle(&self, format: u32) -> io::Result<()> {
        self.update(|it| Formats { oldest: it.oldest.max(format), newest: it.newest.max(format) })
    }

    fn update(&self, change: impl FnOnce(Formats) -> Formats) -> io::Result<()> {
        let identity = self.identity.lock().unwrap();
        let stored = *self.durable.read().unwrap();
        let next = change(stored);
        assert!(next.are_spoken(), "this build cannot open a folder of format {next}");
        if next != stored {
            identity.write(&self.folder, next)?;
            *self.durable.write().unwrap() = next;
        }
        Ok(())
    }
}

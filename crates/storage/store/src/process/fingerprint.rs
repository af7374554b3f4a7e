//! Telling a data directory from a copy of it, which has the same bytes.
//!
//! The directory has an empty file with a random name. A copy keeps the name, but is another file. A directory that
//! was wiped gets another name. A copy of the whole file system, block by block, can't be told.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::directory::{entry_names, sync_directory};

const PREFIX: &str = "fingerprint-";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    name: u64,
    inode: u64,
    /// If the file system keeps it.
    created: Option<SystemTime>,
}

impl Fingerprint {
    pub fn of(directory: &Path) -> io::Result<Fingerprint> {
        let parse = |entry: &String| u64::from_str_radix(entry.strip_prefix(PREFIX)?, 16).ok();
        let found = entry_names(directory)?.iter().filter_map(parse).min();
        let name = found.unwrap_or_else(rand::random);
        let path = directory.join(format!("{PREFIX}{name:016x}"));
        if found.is_none() {
            fs::File::create(&path)?;
            sync_directory(directory)?;
        }
        let file = fs::metadata(path)?;
        Ok(Fingerprint { name, inode: file.ino(), created: file.created().ok() })
    }

    /// Whether some of the `present` directories are copies of `earlier` ones, and none is an original.
    pub fn are_copies(present: &[Fingerprint], earlier: &[Fingerprint]) -> bool {
        let pair =
            |own: &Fingerprint| Some((*own, *earlier.iter().find(|it| it.name == own.name)?));
        let mut namesakes = present.iter().filter_map(pair).peekable();
        namesakes.peek().is_some() && namesakes.all(|(own, other)| !own.is_same_file(other))
    }

    /// Some file systems number their files anew when they are mounted, and two new ones may number them alike.
    fn is_same_file(self, other: Fingerprint) -> bool {
        self.created
            .zip(other.created)
            .map_or(self.inode == other.inode, |(own, others)| own == others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_are_copies_only_if_no_original_is_left() {
        let are_copies = |present: [(u64, u64); 3]| {
            let print = |(name, inode)| Fingerprint { name, inode, created: None };
            Fingerprint::are_copies(&present.map(print), &[(1, 10), (2, 20), (3, 30)].map(print))
        };
        assert!(are_copies([(1, 11), (2, 21), (3, 31)]));
        assert!(are_copies([(1, 11), (2, 21), (6, 30)]));
        assert!(!are_copies([(1, 11), (2, 21), (3, 30)]), "two have moved");
        assert!(!are_copies([(4, 11), (5, 21), (6, 31)]), "all were wiped in turn");
    }
}

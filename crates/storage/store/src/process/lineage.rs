//! Telling a data directory from a copy of it, which has the same bytes.
//!
//! A file names the directory's lineage, and says which file it is itself. In a copy that is untrue, so a copy has no lineage
//! unless it has taken the original's seat. A copy of the whole file system, block by block, can't be told.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::directory::sync_directory;

const FILE: &str = "lineage";
const DRAFT: &str = "lineage.new";
const MOST_MARKS: usize = 64;

/// A random mark of the directory's own, and all that its peers have had. One mark never replaces all others, so a store
/// stays kin of what a backup has recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lineage(BTreeSet<u64>);

/// Where a store runs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    pub host: String,
    pub address: String,
}

#[derive(Serialize, Deserialize)]
struct Record {
    lineage: Lineage,
    seat: Seat,
    path: PathBuf,
    inode: u64,
    /// If the file system keeps it.
    created: Option<SystemTime>,
}

impl Lineage {
    pub fn is_kin_of(&self, other: &Lineage) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    /// The directory's own, or else a new one, joined with its peers'. One call at a time.
    pub fn settle(directory: &Path, seat: Seat, peers: Vec<Lineage>) -> io::Result<Lineage> {
        let path = directory.canonicalize()?.join(FILE);
        let record = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => postcard::from_bytes::<Record>(&bytes?).ok(),
        };
        let has_moved = |it: &Record| it.seat == seat && !it.is_of(&it.path);
        let record = record.filter(|it| it.is_of(&path) || has_moved(it));
        let own = record.as_ref().map(|it| it.lineage.clone());
        let mut lineage = own.clone().unwrap_or_else(|| Lineage([rand::random()].into()));
        lineage.0.extend(peers.into_iter().flat_map(|it| it.0));
        let lineage = Lineage(lineage.0.into_iter().take(MOST_MARKS).collect());
        let is_current = |it: Record| {
            it.lineage == lineage && it.seat == seat && it.path == path && it.is_of(&path)
        };
        if record.is_some_and(is_current) {
            return Ok(lineage);
        }
        // On a full disk, the old record still holds.
        lineage.write(directory, seat, path).map(|()| lineage).or_else(|error| own.ok_or(error))
    }

    fn write(&self, directory: &Path, seat: Seat, path: PathBuf) -> io::Result<()> {
        let mut file = fs::File::create(directory.join(DRAFT))?;
        let facts = file.metadata()?;
        let record = Record {
            lineage: self.clone(),
            seat,
            path,
            inode: facts.ino(),
            created: facts.created().ok(),
        };
        file.write_all(&postcard::to_stdvec(&record).map_err(io::Error::other)?)?;
        file.sync_all()?;
        fs::rename(directory.join(DRAFT), record.path)?;
        sync_directory(directory)
    }
}

impl Record {
    /// Some file systems number their files anew when they are mounted, and two new ones may number them alike.
    fn is_of(&self, file: &Path) -> bool {
        fs::metadata(file).is_ok_and(|file| match (self.created, file.created()) {
            (Some(recorded), Ok(found)) => recorded == found,
            _ => self.inode == file.ino(),
        })
    }
}

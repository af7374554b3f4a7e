//! Telling a data directory from a copy of it, which has the same bytes.
//!
//! A file names the directory's lineage, and says which file it is itself. In a copy that is untrue, so a copy has no lineage
//! unless it has taken the original's seat. A copy of the whole file system, block by block, can't be told.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::directory::sync_directory;

const FILE: &str = "lineage";
const DRAFT: &str = "lineage.new";

/// Shared by stores that have run together, and by no copy of them. An older one is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    began: SystemTime,
    random: u64,
}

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
    /// The older of the directory's own and its peers', or else a new one. One call at a time.
    pub fn settle(directory: &Path, seat: Seat, peers: Option<Lineage>) -> io::Result<Lineage> {
        let path = directory.canonicalize()?.join(FILE);
        let record = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => postcard::from_bytes::<Record>(&bytes?).ok(),
        };
        let has_moved = |it: &Record| it.seat == seat && !it.is_of(&it.path);
        let record = record.filter(|it| it.is_of(&path) || has_moved(it));
        let own = record.as_ref().map(|it| it.lineage);
        let begin = || Lineage { began: SystemTime::now(), random: rand::random() };
        let lineage = own.into_iter().chain(peers).min().unwrap_or_else(begin);
        let is_current = |it: Record| {
            it.lineage == lineage && it.seat == seat && it.path == path && it.is_of(&path)
        };
        if record.is_some_and(is_current) {
            return Ok(lineage);
        }
        // On a full disk, the old record still holds.
        lineage.write(directory, seat, path).map(|()| lineage).or_else(|error| own.ok_or(error))
    }

    fn write(self, directory: &Path, seat: Seat, path: PathBuf) -> io::Result<()> {
        let mut file = fs::File::create(directory.join(DRAFT))?;
        let facts = file.metadata()?;
        let record =
            Record { lineage: self, seat, path, inode: facts.ino(), created: facts.created().ok() };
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

//! Telling a directory whose volume is not mounted from one that has lost its files.
//!
//! A mount point may once have been the repository, and be empty now or hold an old copy. So only two things prove that a directory
//! which lacks a series' end *has held* it: this process stored it in that very directory, or the directory's *label* says so.
//! A label is an extended attribute that names the last segment stored. It outlasts a move of all files, so it does not prove that a
//! series which is gone altogether was deleted.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, XattrFlags, fgetxattr, fsetxattr, openat, statat};
use serde::{Deserialize, Serialize};
use tidepool_base::Timestamp;

const LABEL: &str = "user.tidepool.stored";
/// It is pruned only once there is a manifest.
const FIRST_SEGMENT: &str = "log/0000000000";
const MANIFESTS: &str = "manifests";
const LONGEST_LABEL_BYTES: usize = 1024;

/// The last segment of a series.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct End {
    pub series: String,
    /// From the directory.
    pub path: String,
    pub through: Timestamp,
}

/// Of a directory: its device, its inode and its birth, since both numbers are used again.
type Identity = (u64, u64, Option<SystemTime>);

#[derive(Clone, Default)]
struct Home {
    /// What this process has last stored, or gone on from.
    end: Option<End>,
    /// Where it has last seen such a segment.
    directory: Option<Identity>,
    is_settled: bool,
}

pub(crate) struct Volume {
    pub directory: PathBuf,
    home: Mutex<Home>,
}

impl Volume {
    pub fn of(directory: &Path) -> Volume {
        Volume { directory: directory.into(), home: Mutex::default() }
    }

    fn home(&self) -> MutexGuard<'_, Home> {
        self.home.lock().expect("no holder panics")
    }

    /// What can't be looked at counts as there, so that its reader meets the error.
    fn shows(&self, question: impl FnOnce(&File) -> bool) -> bool {
        match File::open(&self.directory) {
            Ok(directory) => question(&directory),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        }
    }

    /// What this process has last stored, if the path still leads there.
    pub fn own_end(&self) -> Option<End> {
        let (Home { end, directory, .. }, found) =
            (self.home().clone(), identity_of(&File::open(&self.directory).ok()?)?);
        end.filter(|_| directory == Some(found))
    }

    /// Whether it has files of the series which no stray write beneath a mount point leaves.
    pub fn has(&self, series: &str) -> bool {
        self.shows(|directory| {
            is_in(directory, &format!("{series}/{FIRST_SEGMENT}"))
                || has_entries(directory, &format!("{series}/{MANIFESTS}"))
                || label_of(directory)
                    .is_some_and(|it| it.series == series && is_in(directory, &it.path))
        })
    }

    /// What is known to have been stored in this very directory.
    pub fn held_ends(&self) -> Vec<End> {
        let label = File::open(&self.directory).ok().and_then(|it| label_of(&it));
        label.into_iter().chain(self.own_end()).collect()
    }

    /// From now on, the volume is away whenever the path leads to another directory, and that lacks this segment.
    pub fn settle(&self, end: End, is_followed: bool) {
        // Through one handle, so that a mount point is never labelled.
        let directory = File::open(&self.directory).ok().filter(|it| is_in(it, &end.path));
        if let Some(directory) = directory.as_ref().filter(|_| is_followed) {
            let label = serde_json::to_vec(&end).expect("it is plain data");
            if let Err(error) = fsetxattr(directory, LABEL, &label, XattrFlags::empty()) {
                tracing::debug!(%error, "the repository takes no label");
            }
        }
        let found = directory.as_ref().and_then(identity_of);
        let mut home = self.home();
        *home = Home { end: Some(end), directory: found.or(home.directory), is_settled: true };
    }

    pub fn unsettle(&self) {
        self.home().is_settled = false;
    }

    pub fn is_away(&self) -> bool {
        let Home { end: Some(end), directory, is_settled: true } = self.home().clone() else {
            return false;
        };
        !self
            .shows(|it| directory.is_some() && identity_of(it) == directory || is_in(it, &end.path))
    }
}

fn identity_of(directory: &File) -> Option<Identity> {
    directory.metadata().ok().map(|it| (it.dev(), it.ino(), it.created().ok()))
}

fn label_of(directory: &File) -> Option<End> {
    let mut label = [0; LONGEST_LABEL_BYTES];
    let length = fgetxattr(directory, LABEL, &mut label[..]).ok()?;
    serde_json::from_slice(&label[..length]).ok()
}

fn is_in(directory: &File, path: &str) -> bool {
    statat(directory, path, AtFlags::empty()).err() != Some(rustix::io::Errno::NOENT)
}

/// A move of all files may leave their folders behind.
fn has_entries(directory: &File, folder: &str) -> bool {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    match openat(directory, folder, flags, Mode::empty()).and_then(Dir::new) {
        Ok(mut all) => all.any(|it| !it.is_ok_and(|it| [c".", c".."].contains(&it.file_name()))),
        Err(error) => error != rustix::io::Errno::NOENT,
    }
}

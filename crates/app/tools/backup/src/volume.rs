//! Telling a directory whose volume is not mounted from one that has lost its files.
//!
//! A series' name has its cursor's random tag, so a directory is that cursor's place if it *has* the series: it has files which no
//! stray write beneath a mount point leaves, or it is *labelled* with the name. A label is an extended attribute of the directory,
//! and so outlasts the loss of all files. One that is missing proves nothing.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use rustix::fs::{AtFlags, XattrFlags, fgetxattr, fsetxattr, statat};

const FOLLOWED_LABEL: &str = "user.tidepool.followed";
const SINGLE_LABEL: &str = "user.tidepool.single";
/// The first is pruned only once there is the second.
const LASTING_FILES: [&str; 2] = ["log/0000000000", "manifests"];
const LONGEST_NAME_BYTES: usize = 255;

pub(crate) struct Volume {
    pub directory: PathBuf,
    /// The series that this process is writing, once that has a file.
    home_of: Mutex<Option<String>>,
}

impl Volume {
    pub fn of(directory: &Path) -> Volume {
        Volume { directory: directory.into(), home_of: Mutex::default() }
    }

    fn home_of(&self) -> MutexGuard<'_, Option<String>> {
        self.home_of.lock().expect("no holder panics")
    }

    /// The last that was followed here.
    pub fn labelled_series(&self) -> Option<String> {
        label_of(&File::open(&self.directory).ok()?, FOLLOWED_LABEL)
    }

    /// What can't be looked at counts as there, so that its reader meets the error.
    pub fn has(&self, series: &str) -> bool {
        match File::open(&self.directory) {
            Ok(directory) => has(&directory, series),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        }
    }

    /// From now on, the volume is away whenever the directory does not have that series.
    pub fn settle(&self, series: &str, is_followed: bool) {
        *self.home_of() = Some(series.into());
        let label = if is_followed { FOLLOWED_LABEL } else { SINGLE_LABEL };
        // Through one handle, so that a mount point is never labelled.
        let labelled = File::open(&self.directory).and_then(|directory| {
            if has(&directory, series) {
                fsetxattr(&directory, label, series.as_bytes(), XattrFlags::empty())?;
            }
            directory.sync_all()
        });
        if let Err(error) = labelled {
            tracing::debug!(%error, "the repository takes no label");
        }
    }

    pub fn unsettle(&self) {
        *self.home_of() = None;
    }

    pub fn is_away(&self) -> bool {
        let series = self.home_of().clone();
        series.is_some_and(|it| !self.has(&it))
    }
}

fn label_of(directory: &File, label: &str) -> Option<String> {
    let mut name = [0; LONGEST_NAME_BYTES];
    let length = fgetxattr(directory, label, &mut name[..]).ok()?;
    String::from_utf8(name[..length].to_vec()).ok()
}

fn has(directory: &File, series: &str) -> bool {
    let is_there = |file| {
        let found = statat(directory, format!("{series}/{file}"), AtFlags::empty());
        found.err() != Some(rustix::io::Errno::NOENT)
    };
    let bears = |label| label_of(directory, label).is_some_and(|it| it == series);
    [FOLLOWED_LABEL, SINGLE_LABEL].into_iter().any(bears) || LASTING_FILES.into_iter().any(is_there)
}

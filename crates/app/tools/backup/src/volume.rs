//! Telling a directory whose volume is not mounted from one that has lost its files.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub(crate) struct Volume {
    pub directory: PathBuf,
    /// Where a file was last found. A volume may get another number each time that it is mounted.
    device: Mutex<Option<u64>>,
}

#[derive(PartialEq)]
pub(crate) enum Presence {
    Present,
    Missing,
    /// Its path leads to another file system than before.
    Unmounted,
}

impl Volume {
    pub fn of(directory: &Path) -> Volume {
        Volume { directory: directory.into(), device: Mutex::default() }
    }

    /// `file` must have been stored. One that can't be looked at counts as present, so that its reader meets the error.
    pub async fn look_for(&self, file: &str) -> Presence {
        let path = self.directory.join(file);
        for ancestor in path.ancestors() {
            let device = match tokio::fs::metadata(ancestor).await {
                Ok(found) => found.dev(),
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                Err(_) => return Presence::Present,
            };
            let mut known = self.device.lock().expect("no holder panics");
            if ancestor == path {
                *known = Some(device);
                return Presence::Present;
            }
            return match known.is_some_and(|it| it != device) {
                true => Presence::Unmounted,
                false => Presence::Missing,
            };
        }
        Presence::Missing
    }
}

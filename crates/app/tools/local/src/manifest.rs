//! `cluster.json`, which operators' scripts read too.

use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Process, Role, Shape};

const FILE_NAME: &str = "cluster.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub shape: Shape,
    /// `tidepool init` has succeeded. It must never run again, whatever happens to the stores.
    pub initialized: bool,
    pub processes: Vec<Process>,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Manifest, Error> {
        let path = dir.join(FILE_NAME);
        match std::fs::read(&path) {
            Ok(bytes) => {
                serde_json::from_slice(&bytes).map_err(|source| Error::BadManifest { path, source })
            }
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::NoCluster(dir.into())),
            Err(source) => Err(Error::Io { path, source }),
        }
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<(), Error> {
        let text = serde_json::to_string_pretty(self).expect("paths are checked to be UTF-8");
        replace_file(dir, FILE_NAME, &text, 0o644)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role == role)
    }
}

/// Leaves either the old file or the new one, also if the power fails.
pub(crate) fn replace_file(dir: &Path, name: &str, text: &str, mode: u32) -> Result<(), Error> {
    let (draft, path) = (dir.join(format!(".{name}.new")), dir.join(name));
    let replace = || {
        let mut options = std::fs::File::options();
        let mut file = options.write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        writeln!(file, "{text}")?;
        file.sync_all()?;
        std::fs::rename(&draft, &path)?;
        std::fs::File::open(dir)?.sync_all()
    };
    replace().map_err(Error::at(&path))
}

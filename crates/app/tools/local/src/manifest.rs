//! `cluster.json`, which operators' scripts read too.

use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::process::{all_pids, arguments_of, value_of};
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
    /// In a copy of a cluster's directory it has no processes, since those that the file lists are the original's.
    pub fn read(dir: &Path) -> Result<Manifest, Error> {
        let path = dir.join(FILE_NAME);
        match std::fs::read(&path) {
            Ok(bytes) => {
                let mut manifest: Manifest = serde_json::from_slice(&bytes)
                    .map_err(|source| Error::BadManifest { path, source })?;
                manifest.processes.retain(|it| other_home(it.arguments(), dir).is_none());
                Ok(manifest)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::NoCluster(dir.into())),
            Err(source) => Err(Error::Io { path, source }),
        }
    }

    /// A copy of a directory has the same ports and secret, so a command for either would reach the one that runs.
    pub fn expect_no_twin(&self, dir: &Path) -> Result<(), Error> {
        if self.with_role(Role::Store).any(|store| store.find().is_some()) {
            return Ok(());
        }
        let (stores, secret) =
            (self.shape.store_addresses(), |dir: &Path| std::fs::read(dir.join("secret")).ok());
        let twin = all_pids().map(arguments_of).find_map(|arguments| {
            value_of("--listen", &arguments)
                .filter(|its| stores.split(',').any(|it| it == *its))?;
            other_home(&arguments, dir).filter(|home| secret(home) == secret(dir))
        });
        twin.map_or(Ok(()), |twin| Err(Error::Twin { dir: dir.into(), twin }))
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<(), Error> {
        let text = serde_json::to_string_pretty(self).expect("paths are checked to be UTF-8");
        replace_file(dir, FILE_NAME, &text, 0o644)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role == role)
    }
}

/// The cluster's directory that a process's arguments name, unless it is `dir`, or has been moved.
fn other_home(arguments: &[String], dir: &Path) -> Option<PathBuf> {
    let home = Path::new(value_of("--secret-file", arguments)?).parent()?;
    let identity = |dir: &Path| dir.metadata().ok().map(|it| (it.dev(), it.ino()));
    (home.join(FILE_NAME).exists() && identity(home) != identity(dir)).then(|| home.into())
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

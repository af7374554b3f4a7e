//! A store's data directory.
//!
//! ```text
//! tidepool-store-16   empty; its name gives the format, so no flipped bit can; holds the lock
//! encrypted-1a2b...   empty; its name tells which key, if there is one
//! id-7                empty; its name gives the store's id, which the journals confirm
//! lineage             tells this directory from a copy of it
//! former-address      where the map had this store, if that was elsewhere
//! earlier-addresses   and where it had it before that, one on each line
//! logs/  pages/       the segments of each lane
//! control/            the control plane's
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;

use parking_lot::Mutex;
use tidepool_base::{Format, StoreId};
use tidepool_net::Key;
use tidepool_store_client::Lane;

const MARKER_PREFIX: &str = "tidepool-store-";
/// Up to 8, directories had numbers of their own. They are read as they are, until [`Marker::raise`].
const OLDEST_READABLE: Format = Format(3);
const KEY_PREFIX: &str = "encrypted-";
const ID_PREFIX: &str = "id-";
const FORMER_ADDRESS: &str = "former-address";
const EARLIER_ADDRESSES: &str = "earlier-addresses";
const CONTROL: &str = "control";
/// A fresh file system is not quite empty.
const LOST_AND_FOUND: &str = "lost+found";

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("could not use the data directory {path:?}: {source}")]
    Io { path: PathBuf, source: io::Error },

    #[error(
        "{path:?} is not a tidepool data directory, and is not empty: it holds {entry:?}; \
         give --dir an empty or new directory"
    )]
    Foreign { path: PathBuf, entry: String },

    #[error(
        "the data directory {path:?} has format {found}, but this release reads none after {newest}; \
         run the release that wrote it, or start this store empty to copy from its peers",
        newest = Format::NEWEST
    )]
    Format { path: PathBuf, found: String },

    #[error(
        "the data directory {path:?} has format {found}, which only the build that wrote it reads; \
         start that build, dump its database with pg_dump, and restore the dump into a new cluster"
    )]
    Ancient { path: PathBuf, found: String },

    #[error("the data directory {path:?} is in use by another store")]
    Locked { path: PathBuf },

    #[error(
        "the data directory {path:?} {problem}; to change that, start this store empty to copy from its peers"
    )]
    Key { path: PathBuf, problem: &'static str },
}

/// Locked until it is dropped.
pub struct DataDirectory {
    path: PathBuf,
    pub(super) key: Option<[u8; 32]>,
    format: Format,
    _lock: File,
}

impl DataDirectory {
    /// Lays out a directory that is missing or empty. Changes nothing in one that it refuses.
    pub fn open(path: &Path) -> Result<DataDirectory, DirectoryError> {
        let path = path.to_owned();
        let failed = |source| DirectoryError::Io { path: path.clone(), source };
        fs::create_dir_all(&path).map_err(failed)?;
        let names = entry_names(&path).map_err(failed)?;
        let format = match names.iter().find_map(|name| name.strip_prefix(MARKER_PREFIX)) {
            Some(found) => match (found.parse().map(Format), found.to_owned()) {
                (Ok(format), found) if format < OLDEST_READABLE => {
                    return Err(DirectoryError::Ancient { path, found });
                }
                (Ok(format), _) if format <= Format::NEWEST => format,
                (_, found) => return Err(DirectoryError::Format { path, found }),
            },
            None => {
                // The logs may have a file system of their own.
                let is_log_disk = |name: &String| {
                    *name == Lane::Log.to_string() && is_empty(&path.join(name)).unwrap_or(false)
                };
                if let Some(entry) =
                    names.iter().find(|it| *it != LOST_AND_FOUND && !is_log_disk(it))
                {
                    return Err(DirectoryError::Foreign { path, entry: entry.clone() });
                }
                Format::OLDEST
            }
        };
        let lock = File::create(marker_in(&path, format)).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(DirectoryError::Locked { path }),
            Err(TryLockError::Error(source)) => return Err(failed(source)),
        }
        let directory = DataDirectory { path: path.clone(), key: None, format, _lock: lock };
        directory.lay_out().map_err(failed)?;
        Ok(directory)
    }

    /// Refuses any other key than the one that the data was written with, which would look like damage.
    pub fn with_key(self, key: Option<&Key>) -> Result<DataDirectory, DirectoryError> {
        let failed = |source| DirectoryError::Io { path: self.path.clone(), source };
        if let Some(missing) = DataDirectory::check_key(&self.path, key)? {
            for lane in Lane::ALL {
                if !is_empty(&self.lane(lane)).map_err(failed)? {
                    return Err(DirectoryError::Key {
                        path: self.path,
                        problem: "is not encrypted",
                    });
                }
            }
            File::create(self.path.join(missing)).map_err(failed)?;
            sync_directory(&self.path).map_err(failed)?;
        }
        Ok(DataDirectory { key: key.map(|key| key.derive("store", &[])), ..self })
    }

    /// Only reads, so a store may be running there. Returns the name of the key's marker, if the directory has none yet.
    pub fn check_key(path: &Path, key: Option<&Key>) -> Result<Option<String>, DirectoryError> {
        let failed = |source| DirectoryError::Io { path: path.into(), source };
        let refuse = |problem| Err(DirectoryError::Key { path: path.into(), problem });
        let names = entry_names(path).map_err(failed)?;
        let found = names.into_iter().find(|name| name.starts_with(KEY_PREFIX));
        let wanted = key.map(|key| {
            let print = key.derive("store key's fingerprint", &[]);
            format!("{KEY_PREFIX}{:016x}", u64::from_le_bytes(print.as_chunks().0[0]))
        });
        match (found, wanted) {
            (Some(_), None) => refuse("is encrypted, and needs its --key-file"),
            (Some(found), Some(wanted)) if found != wanted => refuse("has another key"),
            (Some(_), Some(_)) => Ok(None),
            (None, wanted) => Ok(wanted),
        }
    }

    /// `None` in a new directory, and in one of a release that went by the order of `--stores`.
    pub fn id(&self) -> io::Result<Option<StoreId>> {
        let names = entry_names(&self.path)?;
        Ok(names.iter().find_map(|name| name.strip_prefix(ID_PREFIX)?.parse().ok().map(StoreId)))
    }

    pub fn set_id(&self, id: StoreId) -> io::Result<()> {
        File::create(self.path.join(format!("{ID_PREFIX}{id}")))?;
        sync_directory(&self.path)
    }

    pub fn has_segments(&self) -> io::Result<bool> {
        let names = [entry_names(&self.lane(Lane::Log))?, entry_names(&self.lane(Lane::Page))?];
        Ok(names.iter().flatten().any(|name| name.ends_with(super::files::SEGMENT_SUFFIX)))
    }

    /// As it was marked when it was opened.
    pub fn format(&self) -> Format {
        self.format
    }

    pub fn marker(&self) -> Marker {
        Marker { directory: self.path.clone(), format: Mutex::new(self.format) }
    }

    pub fn lane(&self, lane: Lane) -> PathBuf {
        self.path.join(lane.to_string())
    }

    pub fn former_address_file(&self) -> PathBuf {
        self.path.join(FORMER_ADDRESS)
    }

    /// All that the store has had and left, if they can be read.
    pub fn former_addresses(&self) -> Vec<String> {
        let read = |name| fs::read_to_string(self.path.join(name)).unwrap_or_default();
        let both = [EARLIER_ADDRESSES, FORMER_ADDRESS].map(read);
        both.iter().flat_map(|it| it.lines()).map(str::to_owned).collect()
    }

    pub fn note_former_address(&self, address: &str) -> io::Result<()> {
        let mut earlier = self.former_addresses();
        earlier.retain(|it| it != address);
        let contents = [(EARLIER_ADDRESSES, earlier.join("\n")), (FORMER_ADDRESS, address.into())];
        for (name, text) in contents {
            let draft = self.path.join(format!("{name}.new"));
            fs::write(&draft, text)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, self.path.join(name))?;
        }
        sync_directory(&self.path)
    }

    pub fn control(&self) -> PathBuf {
        self.path.join(CONTROL)
    }

    /// The marker is durable before anything else exists, or a crash could leave us a stranger.
    fn lay_out(&self) -> io::Result<()> {
        sync_directory(&self.path)?;
        for child in [self.lane(Lane::Log), self.lane(Lane::Page), self.control()] {
            fs::create_dir_all(child)?;
        }
        sync_directory(&self.path)?;
        match self.path.canonicalize()?.parent().map(sync_directory) {
            Some(Err(error)) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
            _ => Ok(()),
        }
    }
}

/// The file that says which releases may open a directory.
pub struct Marker {
    directory: PathBuf,
    format: Mutex<Format>,
}

impl Marker {
    /// Keeps out the releases that don't know `format`. It must come before the store writes anything that is
    /// new in that format, since they would take it for damage.
    pub fn raise(&self, format: Format) -> io::Result<()> {
        let mut marked = self.format.lock();
        if *marked < format {
            let [old, new] = [*marked, format].map(|it| marker_in(&self.directory, it));
            // An earlier try may have got this far.
            if !new.exists() {
                fs::rename(old, new)?;
            }
            sync_directory(&self.directory)?;
            *marked = format;
        }
        Ok(())
    }
}

fn marker_in(directory: &Path, format: Format) -> PathBuf {
    directory.join(format!("{MARKER_PREFIX}{format}"))
}

fn is_empty(directory: &Path) -> io::Result<bool> {
    Ok(entry_names(directory)?.iter().all(|name| name == LOST_AND_FOUND))
}

pub(super) fn entry_names(directory: &Path) -> io::Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    fs::read_dir(directory)?.map(|entry| entry.map(name)).collect()
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    open_patiently(File::options().read(true), directory)?.sync_all()
}

/// A shortage of descriptors is no fault of the disk, and passes when some callers hang up.
pub(super) fn open_patiently(options: &fs::OpenOptions, path: &Path) -> io::Result<File> {
    const PAUSE: Duration = Duration::from_millis(20);
    const TRIES: usize = 3000;
    for _ in 0..TRIES {
        match options.open(path) {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) =>
            {
                std::thread::sleep(PAUSE);
            }
            outcome => return outcome,
        }
    }
    options.open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_opened_by_one_store_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("new/store");
        let first = DataDirectory::open(&path).unwrap();
        assert!(matches!(DataDirectory::open(&path), Err(DirectoryError::Locked { .. })));
        drop(first);
        DataDirectory::open(&path).unwrap();
    }

    #[test]
    fn the_last_release_can_have_its_directory_back_until_the_marker_is_raised() {
        for old in (3..=8).map(Format) {
            let root = tempfile::tempdir().unwrap();
            let markers = || [old, Format::OLDEST].map(|it| marker_in(root.path(), it).exists());
            File::create(marker_in(root.path(), old)).unwrap();
            let directory = DataDirectory::open(root.path()).unwrap();
            assert_eq!(markers(), [true, false]);
            directory.marker().raise(Format::OLDEST).unwrap();
            assert_eq!(markers(), [false, true]);
            assert!(matches!(DataDirectory::open(root.path()), Err(DirectoryError::Locked { .. })));
        }
    }

    #[test]
    fn a_marker_never_falls_and_keeps_this_release_out_once_it_has_passed_it() {
        let (root, next) = (tempfile::tempdir().unwrap(), Format(Format::NEWEST.0 + 1));
        let marker = DataDirectory::open(root.path()).unwrap().marker();
        marker.raise(next).unwrap();
        marker.raise(Format::OLDEST).unwrap();
        assert!(matches!(DataDirectory::open(root.path()), Err(DirectoryError::Format { .. })));
    }

    #[test]
    fn takes_an_empty_disk_for_its_logs() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("logs/lost+found")).unwrap();
        DataDirectory::open(root.path()).unwrap();
    }

    #[test]
    fn takes_one_with_a_key_too() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("logs/lost+found")).unwrap();
        let key = Key::new(&[b'k'; 32]).unwrap();
        DataDirectory::open(root.path()).unwrap().with_key(Some(&key)).unwrap();
    }

    #[test]
    fn leaves_what_is_not_its_own_alone() {
        for (entry, complaint) in [
            ("PG_VERSION", "not a tidepool"),
            ("tidepool-store-99", "format 99"),
            ("tidepool-store-2", "pg_dump"),
        ] {
            let root = tempfile::tempdir().unwrap();
            fs::write(root.path().join(entry), "").unwrap();
            let error = DataDirectory::open(root.path()).err().unwrap();
            assert!(error.to_string().contains(complaint), "{error}");
            assert_eq!(entry_names(root.path()).unwrap(), [entry]);
        }
    }
}

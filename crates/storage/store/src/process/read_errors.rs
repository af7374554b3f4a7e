//! Telling a bad place on the disk from a disk that is away for a moment.
//!
//! Both give EIO. A replica gives up what it is told is unreadable, and an array that resets takes
//! all three disks of a group away at once. So a read that fails is tried again. Its error is passed on as
//! damage only if it has lasted, while another file, the *witness*, could be read from the same disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use super::directory::open_patiently;
use crate::FileId;

const WITNESS: &str = "witness";
/// Too many for a file system to keep them in the inode.
const WITNESS_BYTES: usize = 4096;
const PAUSE: Duration = Duration::from_millis(50);
/// The wait for a whole disk is this many times as long as that for one file.
const DISK_PATIENCE_FACTOR: u32 = 4;

pub(super) struct ReadErrors {
    witness: PathBuf,
    patience: Duration,
    /// Since when the reads of a file have failed, with the witness's all succeeding. A bad place
    /// holds many payloads, which must not each be waited for.
    failing_since: Mutex<BTreeMap<FileId, Instant>>,
}

impl ReadErrors {
    /// It calls `make_room` if the disk has none for the witness.
    pub fn new(
        directory: &Path,
        patience: Duration,
        make_room: impl FnOnce() -> io::Result<()>,
    ) -> ReadErrors {
        let witness = directory.join(WITNESS);
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(false).open(&witness)?;
            file.write_all(&[1; WITNESS_BYTES]).and(file.sync_data())
        };
        // Without it no error passes for damage, which loses nothing.
        if write().is_err() {
            _ = make_room().and_then(|()| write());
        }
        ReadErrors { witness, patience, failing_since: Mutex::default() }
    }

    /// Calls `read` until it gives anything but EIO, or that error is known to be the file's. If the
    /// whole disk stays away, it fails with another, which ends the process.
    pub fn outlast(
        &self,
        file: FileId,
        mut read: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let is_in_doubt = |outcome: &io::Result<()>| {
            outcome.as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::IO))
        };
        let outcome = read();
        if !is_in_doubt(&outcome) {
            return outcome;
        }
        let deadline = Instant::now() + self.patience * DISK_PATIENCE_FACTOR;
        while Instant::now() < deadline {
            let mut has_lasted = false;
            if self.read_witness().is_ok() {
                let since = *self.failing_since.lock().entry(file).or_insert_with(Instant::now);
                has_lasted = since.elapsed() >= self.patience;
            } else {
                self.failing_since.lock().clear();
            }
            if !has_lasted {
                std::thread::sleep(PAUSE);
            }
            let outcome = read();
            if !is_in_doubt(&outcome) {
                self.forget(file);
                return outcome;
            } else if has_lasted {
                return outcome;
            }
        }
        Err(io::Error::other("the whole disk fails to read"))
    }

    pub fn forget(&self, file: FileId) {
        self.failing_since.lock().remove(&file);
    }

    fn read_witness(&self) -> io::Result<()> {
        let witness = open_patiently(File::options().read(true), &self.witness)?;
        // The kernel's copy says nothing of the disk.
        fadvise(&witness, 0, None, Advice::DontNeed)?;
        witness.read_exact_at(&mut [0; WITNESS_BYTES], 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(500);

    fn failing(times: usize) -> impl FnMut() -> io::Result<()> {
        let mut outcomes = std::iter::repeat_n(Err(Errno::IO), times);
        move || Ok(outcomes.next().unwrap_or(Ok(()))?)
    }

    fn errno_of(outcome: io::Result<()>) -> Option<Errno> {
        Errno::from_io_error(&outcome.unwrap_err())
    }

    #[test]
    fn an_error_that_passes_is_no_damage() {
        let directory = tempfile::tempdir().unwrap();
        let errors = ReadErrors::new(directory.path(), 100 * PATIENCE, || Ok(()));
        errors.outlast(FileId(1), failing(5)).unwrap();
    }

    #[test]
    fn a_bad_place_is_damage_and_is_waited_for_once() {
        let directory = tempfile::tempdir().unwrap();
        let errors = ReadErrors::new(directory.path(), PATIENCE, || Ok(()));
        assert_eq!(errno_of(errors.outlast(FileId(1), failing(usize::MAX))), Some(Errno::IO));
        assert_eq!(errno_of(errors.outlast(FileId(1), failing(2))), Some(Errno::IO));
    }

    #[test]
    fn a_disk_that_stays_away_is_no_damage() {
        let directory = tempfile::tempdir().unwrap();
        let errors = ReadErrors::new(directory.path(), PATIENCE, || Ok(()));
        std::fs::remove_file(&errors.witness).unwrap();
        assert_eq!(errno_of(errors.outlast(FileId(1), failing(usize::MAX))), None);
    }
}

//! A [`Disk`] of real files.
//!
//! Syncing a file that grows also commits the file system's own journal, which every file on the
//! disk shares. Overwriting does not. So removed segments are recycled, and a janitor thread does
//! the renaming and unlinking, which may take many milliseconds, ahead of time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, statvfs};
use rustix::io::{ReadWriteFlags, preadv2};
use rustix::process::{Resource, getrlimit};

use super::directory::{entry_names, open_patiently, sync_directory};
use super::read_errors::ReadErrors;
use crate::{Disk, FileId};

pub(super) const SEGMENT_SUFFIX: &str = ".segment";
const SPARE_SUFFIX: &str = ".spare";
/// An empty file, without which the loss of the newest segment would leave no trace.
const BEGUN_SUFFIX: &str = ".begun";
const RESERVE: &str = "reserve";
/// The kernel cuts a longer hint short.
const MAX_HINT_BYTES: usize = 128 << 10;
/// The kernel caches a file in units as large as its writes or its reading ahead, up to megabytes,
/// and keeps them when the file is recycled. Every small sync then has a whole unit to look
/// through.
const MAX_WRITE_BYTES: usize = 64 << 10;
/// The cleaner frees a 64th of the segments at a time, so a large store keeps as many more.
const MIN_SPARES: usize = 3;
const SEGMENTS_PER_SPARE: usize = 64;
/// A file system may discard a file's blocks as it goes, and dozens of segments in a row have held
/// up every sync on the disk for 100 ms.
const UNLINK_PAUSE: Duration = Duration::from_millis(10);
/// With less than this free on the disk, no spare is kept.
const SCARCE_BYTES: u64 = 128 << 20;
/// Spares are given back when no segment has been needed or removed for this long.
const IDLE: Duration = Duration::from_secs(10);
/// What a file of a few bytes may take of a disk.
const SMALL_FILE_BYTES: u64 = 32 << 10;
/// How long the reads of a file must fail before its bytes count as gone.
const READ_PATIENCE: Duration = Duration::from_secs(15);

pub struct Files {
    directory: PathBuf,
    segment_bytes: u64,
    descriptors: RwLock<Descriptors>,
    read_errors: ReadErrors,
    /// The highest segment that has a durable name. Whoever raises it holds the lock meanwhile.
    newest: Arc<Mutex<FileId>>,
    /// The highest that the janitor was asked to prepare.
    requested: AtomicU32,
    last_begun: Option<FileId>,
    janitor: Option<(mpsc::Sender<Chore>, JoinHandle<()>)>,
}

struct Descriptors {
    /// A late reader must not open a removed segment again, and so keep its space.
    present: BTreeSet<FileId>,
    open: BTreeMap<FileId, Arc<File>>,
    most_open: usize,
}

enum Chore {
    Retire { file: FileId, most_spares: usize },
    Prepare(FileId),
    FreeSpares,
    NoteBegun(FileId),
}

fn path_of(directory: &Path, file: FileId, suffix: &str) -> PathBuf {
    directory.join(format!("{:010}{suffix}", file.0))
}

fn file_named(name: &str, suffix: &str) -> Option<FileId> {
    name.strip_suffix(suffix)?.parse().ok().map(FileId)
}

impl Files {
    /// With `fills`, a segment for which there is no spare is written with zeros beforehand. That
    /// doubles the writing, and is worth it where every sync is waited for.
    pub fn open(directory: PathBuf, segment_bytes: u64, fills: bool) -> io::Result<Files> {
        let names = entry_names(&directory)?;
        for name in names.iter().filter(|name| name.ends_with(SPARE_SUFFIX)) {
            fs::remove_file(directory.join(name))?;
        }
        let last_begun = names.iter().filter_map(|name| file_named(name, BEGUN_SUFFIX)).max();
        sync_directory(&directory)?;
        let newest = Arc::new(Mutex::new(FileId(0)));
        let janitor = Janitor {
            directory: directory.clone(),
            fill_bytes: fills.then_some(segment_bytes),
            newest: newest.clone(),
            spares: Vec::new(),
            free_bytes,
            last_begun,
        };
        let (chores, inbox) = mpsc::channel();
        let thread = thread::Builder::new().name("janitor".into()).spawn(|| janitor.run(inbox))?;
        let most_open =
            getrlimit(Resource::Nofile).current.map_or(usize::MAX, |all| all as usize / 4);
        let descriptors = Descriptors {
            present: BTreeSet::new(),
            open: BTreeMap::new(),
            most_open: most_open.max(2),
        };
        let (descriptors, janitor) = (RwLock::new(descriptors), Some((chores, thread)));
        let draw_on_reserve = || {
            let reserve = File::options().write(true).open(directory.join(RESERVE))?;
            reserve.set_len(reserve.metadata()?.len().saturating_sub(SMALL_FILE_BYTES))
        };
        let (requested, read_errors) =
            (AtomicU32::new(0), ReadErrors::new(&directory, READ_PATIENCE, draw_on_reserve));
        Ok(Files {
            directory,
            segment_bytes,
            descriptors,
            read_errors,
            newest,
            requested,
            last_begun,
            janitor,
        })
    }

    fn file(&self, id: FileId) -> io::Result<Arc<File>> {
        if let Some(file) = self.descriptors.read().open.get(&id) {
            return Ok(file.clone());
        }
        let path = path_of(&self.directory, id, SEGMENT_SUFFIX);
        let file = open_patiently(File::options().read(true).write(true), &path)?;
        let _ = fadvise(&file, 0, None, Advice::Random);
        let Descriptors { present, open, most_open } = &mut *self.descriptors.write();
        if !present.contains(&id) {
            return Err(io::ErrorKind::NotFound.into());
        }
        // The oldest makes way. The newest never does: only its descriptor sees its write errors.
        if open.len() >= *most_open {
            open.pop_first();
        }
        Ok(open.entry(id).or_insert(Arc::new(file)).clone())
    }

    /// A step at a time, so that it keeps what it could get.
    fn resize_reserve(&self, bytes: u64) -> io::Result<()> {
        let path = self.directory.join(RESERVE);
        let file = open_patiently(File::options().write(true).create(true).truncate(false), &path)?;
        let held = file.metadata()?.len();
        if held > bytes {
            return file.set_len(bytes);
        }
        let step = self.segment_bytes / 4;
        (held..bytes).step_by(step as usize).try_for_each(|offset| {
            Ok(fallocate(&file, FallocateFlags::empty(), offset, step.min(bytes - offset))?)
        })
    }

    fn delegate(&self, chore: Chore) {
        let (chores, _) = self.janitor.as_ref().expect("the janitor is dismissed only on drop");
        chores.send(chore).expect("the janitor works until it is dismissed");
    }
}

/// A quota is a full disk by another name.
fn unify_full(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::QuotaExceeded => io::ErrorKind::StorageFull.into(),
        _ => error,
    }
}

impl Disk for Files {
    fn list(&self) -> io::Result<Vec<(FileId, u64)>> {
        let mut files = Vec::new();
        for name in entry_names(&self.directory)? {
            if let Some(file) = file_named(&name, SEGMENT_SUFFIX) {
                files.push((file, fs::metadata(self.directory.join(name))?.len()));
            }
        }
        self.descriptors.write().present.extend(files.iter().map(|(file, _)| file));
        Ok(files)
    }

    fn create(&self, file: FileId) -> io::Result<()> {
        let mut newest = self.newest.lock();
        if *newest < file {
            let path = path_of(&self.directory, file, SEGMENT_SUFFIX);
            open_patiently(File::options().write(true).create(true).truncate(true), &path)
                .map_err(unify_full)?;
            // Never to be taken for a full disk, since that would have the sync retried.
            sync_directory(&self.directory).map_err(io::Error::other)?;
            *newest = file;
        }
        self.descriptors.write().present.insert(file);
        Ok(())
    }

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_errors.outlast(file, || self.file(file)?.read_exact_at(buffer, offset))
    }

    fn read_if_cached(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> bool {
        let (wanted, buffers) = (buffer.len(), &mut [IoSliceMut::new(buffer)]);
        let read = |file| preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(wanted);
        self.file(file).is_ok_and(read)
    }

    fn note_begun(&self, file: FileId) {
        self.delegate(Chore::NoteBegun(file));
    }

    fn last_begun(&self) -> Option<FileId> {
        self.last_begun
    }

    /// No tool can set a directory's time of birth. A snapshot of a whole volume does keep it.
    fn birth(&self) -> u64 {
        let born = fs::metadata(&self.directory).and_then(|directory| directory.created());
        let since_1970 = born.ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        since_1970.map_or(0, |since| since.as_nanos() as u64)
    }

    fn expect(&self, file: FileId, offset: u64, length: usize) {
        let Ok(file) = self.file(file) else { return };
        for start in (0..length).step_by(MAX_HINT_BYTES) {
            let bytes = NonZeroU64::new(MAX_HINT_BYTES.min(length - start) as u64);
            let _ = fadvise(&file, offset + start as u64, bytes, Advice::WillNeed);
        }
    }

    fn reserve(&self, bytes: u64) -> u64 {
        match self.resize_reserve(bytes).map_err(unify_full) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.delegate(Chore::FreeSpares);
                fs::metadata(self.directory.join(RESERVE)).map_or(0, |held| held.len().min(bytes))
            }
            // A file system that can't reserve space is used without.
            Ok(()) | Err(_) => bytes,
        }
    }

    fn free_bytes(&self) -> u64 {
        free_bytes(&self.directory)
    }

    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // Not before the segment is well on its way, so that a quiet store stays small.
        let next = file.0 + 1;
        if offset >= self.segment_bytes / 4 && self.requested.fetch_max(next, Relaxed) < next {
            self.delegate(Chore::Prepare(FileId(next)));
        }
        let (file, offsets) = (self.file(file)?, (offset..).step_by(MAX_WRITE_BYTES));
        (bytes.chunks(MAX_WRITE_BYTES).zip(offsets))
            .try_for_each(|(bytes, offset)| file.write_all_at(bytes, offset).map_err(unify_full))
    }

    fn sync(&self, file: FileId) -> io::Result<()> {
        let file = self.file(file)?;
        // The kernel now takes what it failed to write for clean, and would show it to the next
        // boot as if it were on the disk.
        file.sync_data().inspect_err(|_| _ = fadvise(&file, 0, None, Advice::DontNeed))
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        let mut descriptors = self.descriptors.write();
        descriptors.present.remove(&file);
        descriptors.open.remove(&file);
        self.read_errors.forget(file);
        let most_spares = MIN_SPARES + descriptors.present.len() / SEGMENTS_PER_SPARE;
        self.delegate(Chore::Retire { file, most_spares });
        Ok(())
    }
}

impl Drop for Files {
    /// Whoever opens the directory next must find no one at work in it.
    fn drop(&mut self) {
        if let Some((chores, thread)) = self.janitor.take() {
            drop(chores);
            let _ = thread.join();
        }
    }
}

struct Janitor {
    directory: PathBuf,
    fill_bytes: Option<u64>,
    newest: Arc<Mutex<FileId>>,
    spares: Vec<PathBuf>,
    free_bytes: fn(&Path) -> u64,
    last_begun: Option<FileId>,
}

impl Janitor {
    /// Nothing depends on a chore: at worst a segment is made afresh, or stays until the next boot.
    fn run(mut self, inbox: mpsc::Receiver<Chore>) {
        loop {
            let result = match inbox.recv_timeout(IDLE) {
                Ok(Chore::Retire { file, most_spares }) => self.retire(file, most_spares),
                Ok(Chore::Prepare(file)) => self.prepare(file),
                Ok(Chore::NoteBegun(file)) => self.note_begun(file),
                Ok(Chore::FreeSpares) | Err(RecvTimeoutError::Timeout) => {
                    self.spares.drain(..).try_for_each(fs::remove_file)
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if let Err(error) = result {
                tracing::warn!(directory = ?self.directory, %error, "could not recycle a segment");
            }
        }
    }

    fn note_begun(&mut self, file: FileId) -> io::Result<()> {
        let path = |file| path_of(&self.directory, file, BEGUN_SUFFIX);
        match self.last_begun.take() {
            Some(earlier) => fs::rename(path(earlier), path(file))?,
            None => drop(File::create(path(file))?),
        }
        self.last_begun = Some(file);
        Ok(())
    }

    fn retire(&mut self, file: FileId, most_spares: usize) -> io::Result<()> {
        let path = path_of(&self.directory, file, SEGMENT_SUFFIX);
        // The other lane may be waiting for this space, and can't ask for it.
        let is_scarce = (self.free_bytes)(&self.directory) < SCARCE_BYTES;
        if is_scarce {
            self.spares.drain(..).try_for_each(fs::remove_file)?;
        }
        if is_scarce || self.spares.len() >= most_spares {
            fs::remove_file(path)?;
            thread::sleep(UNLINK_PAUSE);
            return Ok(());
        }
        let spare = path_of(&self.directory, file, SPARE_SUFFIX);
        fs::rename(path, &spare)?;
        // A spare that was filled for this very segment, and came too late, has just been replaced.
        self.spares.retain(|other| *other != spare);
        self.spares.push(spare);
        Ok(())
    }

    fn prepare(&mut self, file: FileId) -> io::Result<()> {
        if let Some(bytes) = self.fill_bytes.filter(|_| self.spares.is_empty()) {
            let spare = path_of(&self.directory, file, SPARE_SUFFIX);
            fill(&spare, bytes).inspect_err(|_| drop(fs::remove_file(&spare)))?;
            self.spares.push(spare);
        }
        let mut newest = self.newest.lock();
        if let Some(spare) = self.spares.pop_if(|_| *newest < file) {
            fs::rename(spare, path_of(&self.directory, file, SEGMENT_SUFFIX))?;
            sync_directory(&self.directory)?;
            *newest = file;
        }
        Ok(())
    }
}

/// A file system that does not tell is taken to have plenty.
fn free_bytes(directory: &Path) -> u64 {
    statvfs(directory).map_or(u64::MAX, |it| it.f_bavail * it.f_frsize)
}

/// In small synced steps, so that no commit finds megabytes ahead of it in the disk's queue. The
/// writes are smaller still, for the reason given at [`MAX_WRITE_BYTES`].
fn fill(path: &Path, bytes: u64) -> io::Result<()> {
    const WRITE_BYTES: usize = 16 << 10;
    const STEP_BYTES: u64 = 256 << 10;
    let file = File::create(path)?;
    (0..bytes).step_by(WRITE_BYTES).try_for_each(|offset| {
        file.write_all_at(&[0; WRITE_BYTES], offset)?;
        if offset % STEP_BYTES == 0 { file.sync_data() } else { Ok(()) }
    })?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nearly_full_disk_keeps_no_spare_from_the_other_lane() {
        let directory = tempfile::tempdir().unwrap();
        let mut janitor = Janitor {
            directory: directory.path().to_owned(),
            fill_bytes: None,
            newest: Arc::new(Mutex::new(FileId(3))),
            spares: Vec::new(),
            free_bytes: |_| SCARCE_BYTES,
            last_begun: None,
        };
        let retire = |janitor: &mut Janitor, file: FileId| {
            File::create(path_of(directory.path(), file, SEGMENT_SUFFIX)).unwrap();
            janitor.retire(file, MIN_SPARES).unwrap();
            entry_names(directory.path()).unwrap()
        };
        assert_eq!(retire(&mut janitor, FileId(1)), ["0000000001.spare"]);
        janitor.free_bytes = |_| SCARCE_BYTES - 1;
        assert_eq!(retire(&mut janitor, FileId(2)), [""; 0]);
    }
}

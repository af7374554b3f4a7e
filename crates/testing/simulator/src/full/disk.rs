//! A disk that loses or tears what was not synced, fills up, fails, flips bits and loses files.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use crc32c::crc32c;
use tidepool_store::{Disk, FileId};

use crate::random::Random;

const SECTOR_BYTES: usize = 64;

/// Clones are the same disk: the replica has one, and the simulator another.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

pub struct State {
    pub files: Files,
    pub is_full: bool,
    /// It takes every write, but never has all of the reserve that is asked for.
    pub is_short: bool,
    /// The write or sync that brings this to zero fails.
    pub fuse: Option<usize>,
    random: Random,
}

#[derive(Clone, Default)]
pub struct Files {
    present: BTreeMap<FileId, File>,
    /// A removal need not be durable.
    lately_removed: Vec<(FileId, File)>,
    last_begun: Option<FileId>,
}

/// What may befall a file while its store is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Missing,
    Zeroed,
    Shortened,
    FlippedNearEnd,
    /// Not damage at all: after its last batch lies what a client had stored in the file's earlier life.
    StaleBytes,
}

impl Damage {
    pub const ALL: [Damage; 5] = [
        Damage::Missing,
        Damage::Zeroed,
        Damage::Shortened,
        Damage::FlippedNearEnd,
        Damage::StaleBytes,
    ];
}

/// A batch that deletes all logs and drops the first trees, right in all that a client could know.
fn forged_batch(segment: FileId, offset: usize, mark: &[u8]) -> Vec<u8> {
    let directory = [4, 1, 0, 100, 0, 7, 6, 1, 2, 3, 4, 5, 6, 0];
    let words = [segment.0, offset as u32, 0, directory.len() as u32, 0, crc32c(&directory)];
    let header = [words.map(u32::to_le_bytes).as_flattened(), mark].concat();
    [&header[..], &crc32c(&header).to_le_bytes(), &directory, &[0; 8]].concat()
}

#[derive(Clone, Default)]
struct File {
    /// What reads see.
    bytes: Vec<u8>,
    /// For each write since the last sync: its offset, its length, and the bytes that it replaced.
    unsynced: Vec<(usize, usize, Vec<u8>)>,
}

impl SimulatedDisk {
    pub fn new(random: Random) -> SimulatedDisk {
        let state =
            State { files: Files::default(), is_full: false, is_short: false, fuse: None, random };
        SimulatedDisk(Arc::new(Mutex::new(state)))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

impl State {
    /// Each unsynced write survives, vanishes, or is torn sector by sector.
    pub fn lose_power(&mut self) {
        let State { files, random, .. } = self;
        for (id, file) in files.lately_removed.drain(..) {
            if random.percent(30) {
                files.present.entry(id).or_insert(file);
            }
        }
        for file in files.present.values_mut() {
            while let Some((offset, length, replaced)) = file.unsynced.pop() {
                let lost_percent = random.pick(&[0, 20, 80, 100]);
                let end = file.bytes.len().min(offset + length);
                for start in
                    (offset..end).step_by(SECTOR_BYTES).filter(|_| random.percent(lost_percent))
                {
                    for at in start..end.min(start + SECTOR_BYTES) {
                        file.bytes[at] = replaced.get(at - offset).copied().unwrap_or(0);
                    }
                }
                if lost_percent > 0 && replaced.len() < length && random.percent(50) {
                    file.bytes.truncate(offset + random.between(replaced.len()..=length));
                }
            }
        }
    }

    pub fn flip_a_bit(&mut self) {
        let mut files: Vec<_> =
            self.files.present.values_mut().filter(|file| !file.bytes.is_empty()).collect();
        if !files.is_empty() {
            let file = files.swap_remove(self.random.below(files.len()));
            let at = self.random.below(file.bytes.len());
            file.bytes[at] ^= 1 << self.random.below(8);
        }
    }

    /// Most often to one of the newest files.
    pub fn damage(&mut self, damage: Damage) {
        let State { files: Files { present, .. }, random, .. } = self;
        let from_newest = random.scaled(1..=present.len().max(1)) - 1;
        let Some((&id, File { bytes, .. })) = present.iter_mut().nth_back(from_newest) else {
            return;
        };
        let near_end = bytes.len().saturating_sub(random.scaled(1..=2000));
        match damage {
            Damage::Missing => drop(present.remove(&id)),
            Damage::Zeroed => bytes.fill(0),
            Damage::Shortened => bytes.truncate(near_end),
            Damage::FlippedNearEnd => {
                bytes.iter_mut().skip(near_end).take(1).for_each(|it| *it ^= 1)
            }
            // A file starts with a header, in every life.
            Damage::StaleBytes => {
                bytes.resize(bytes.len().max(64).next_multiple_of(8) + random.pick(&[0, 64]), 0);
                bytes.extend(forged_batch(id, bytes.len(), random.pick(&[&[], &[0; 8]])));
            }
        }
    }

    fn burn_fuse(&mut self) -> io::Result<()> {
        self.fuse = self.fuse.map(|fuse| fuse.saturating_sub(1));
        if self.fuse == Some(0) { Err(io::Error::other("the disk failed")) } else { Ok(()) }
    }

    fn file(&mut self, id: FileId) -> io::Result<&mut File> {
        self.files.present.get_mut(&id).ok_or(ErrorKind::NotFound.into())
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<(FileId, u64)>> {
        let state = self.state();
        Ok(state
            .files
            .present
            .iter()
            .rev()
            .map(|(&id, file)| (id, file.bytes.len() as u64))
            .collect())
    }

    /// Sometimes recycles a removed file, with all its old batches in it.
    fn create(&self, id: FileId) -> io::Result<()> {
        let state = &mut *self.state();
        if state.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let recycled = state.files.lately_removed.pop_if(|_| state.random.percent(50));
        state.files.present.insert(id, recycled.map(|(_, file)| file).unwrap_or_default());
        Ok(())
    }

    fn read(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state();
        let bytes = state.file(id)?.bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// A full disk takes part of the write.
    fn write(&self, id: FileId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.state();
        let length =
            if state.is_full { state.random.between(0..=bytes.len()) } else { bytes.len() };
        let (file, offset) = (state.file(id)?, offset as usize);
        let replaced = file.bytes.iter().skip(offset).take(length).copied().collect();
        file.unsynced.push((offset, length, replaced));
        file.bytes.resize(file.bytes.len().max(offset + length), 0);
        file.bytes[offset..offset + length].copy_from_slice(&bytes[..length]);
        if state.is_full { Err(ErrorKind::StorageFull.into()) } else { state.burn_fuse() }
    }

    fn sync(&self, id: FileId) -> io::Result<()> {
        let mut state = self.state();
        state.burn_fuse()?;
        state.file(id)?.unsynced.clear();
        Ok(())
    }

    fn note_begun(&self, id: FileId) {
        self.state().files.last_begun = Some(id);
    }

    fn last_begun(&self) -> Option<FileId> {
        self.state().files.last_begun
    }

    fn reserve(&self, bytes: u64) -> u64 {
        bytes.saturating_sub(self.state().is_short.into())
    }

    fn remove(&self, id: FileId) -> io::Result<()> {
        const MOST_REMEMBERED: usize = 4;
        let files = &mut self.state().files;
        let file = files.present.remove(&id).ok_or(ErrorKind::NotFound)?;
        files.lately_removed.insert(0, (id, file));
        files.lately_removed.truncate(MOST_REMEMBERED);
        Ok(())
    }
}

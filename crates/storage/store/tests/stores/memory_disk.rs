//! A disk in memory that can lose power, fill up, fail a sync, and be put back in time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand::rngs::StdRng;
use tidepool_store::{Disk, FileId};

#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Platter>>);

#[derive(Clone, Default)]
pub struct Platter {
    pub files: BTreeMap<FileId, Vec<u8>>,
    /// The file, offset and length of each write since that file's last sync.
    unsynced: Vec<(FileId, usize, usize)>,
    /// The last file that was removed. The next one starts out with its bytes.
    spare: Vec<u8>,
    pub birth: u64,
    last_begun: Option<FileId>,
    pub is_full: bool,
    /// For the files and the reserve together.
    pub capacity: Option<usize>,
    reserve: usize,
    pub files_read: BTreeSet<FileId>,
    pub fails_sync: bool,
    pub failed_syncs: usize,
}

impl MemoryDisk {
    pub fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock()
    }
}

impl Platter {
    pub fn size_bytes(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }

    pub fn used_bytes(&self) -> usize {
        self.size_bytes() + self.reserve
    }

    fn free_bytes(&self) -> usize {
        self.capacity.map_or(usize::MAX, |all| all.saturating_sub(self.used_bytes()))
    }

    /// Each unsynced write is kept, or has some stretch of it garbled or cut off.
    pub fn lose_power(&mut self, random: &mut StdRng) {
        for (file, offset, length) in std::mem::take(&mut self.unsynced) {
            let bytes = self.files.get_mut(&file).unwrap();
            let end = bytes.len().min(offset + length);
            let start = random.random_range(offset.min(end)..=end);
            match random.random_range(0..4) {
                0 => {}
                1 => bytes[offset.min(end)..start].fill(0),
                2 => bytes[start..end].fill(random.random()),
                _ => bytes.truncate(start),
            }
        }
    }

    /// Flips a bit in every place where `pattern` is stored, and returns how many there are.
    pub fn spoil(&mut self, pattern: &[u8]) -> usize {
        let mut count = 0;
        for bytes in self.files.values_mut() {
            while let Some(at) = bytes.windows(pattern.len()).position(|window| window == pattern) {
                bytes[at] ^= 1;
                count += 1;
            }
        }
        count
    }

    pub fn flip_any_bit(&mut self, random: &mut StdRng) {
        let position = random.random_range(0..=self.size_bytes());
        if let Some(byte) = self.files.values_mut().flatten().nth(position) {
            *byte ^= 1 << random.random_range(0..8);
        }
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(FileId, u64)>> {
        Ok(self.platter().files.iter().map(|(file, bytes)| (*file, bytes.len() as u64)).collect())
    }

    fn create(&self, file: FileId) -> io::Result<()> {
        let mut platter = self.platter();
        if platter.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut spare = std::mem::take(&mut platter.spare);
        spare.truncate(platter.free_bytes());
        assert!(platter.files.insert(file, spare).is_none());
        Ok(())
    }

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut platter = self.platter();
        platter.files_read.insert(file);
        let bytes = platter.files.get(&file).ok_or(ErrorKind::NotFound)?;
        let stored = bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(stored.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, file: FileId, offset: u64, written: &[u8]) -> io::Result<()> {
        let (mut platter, offset) = (self.platter(), offset as usize);
        let room = platter.files[&file].len().saturating_sub(offset);
        let room = room.saturating_add(platter.free_bytes());
        let length = if platter.is_full { written.len() / 2 } else { written.len().min(room) };
        platter.unsynced.push((file, offset, length));
        let bytes = platter.files.get_mut(&file).unwrap();
        bytes.resize(bytes.len().max(offset + length), 0);
        bytes[offset..][..length].copy_from_slice(&written[..length]);
        if length < written.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self, file: FileId) -> io::Result<()> {
        let mut platter = self.platter();
        if platter.fails_sync {
            platter.failed_syncs += 1;
            return Err(io::Error::other("the sync failed"));
        }
        platter.unsynced.retain(|(written, ..)| *written != file);
        Ok(())
    }

    fn note_begun(&self, file: FileId) {
        self.platter().last_begun = Some(file);
    }

    fn last_begun(&self) -> Option<FileId> {
        self.platter().last_begun
    }

    fn birth(&self) -> u64 {
        self.platter().birth
    }

    fn reserve(&self, bytes: u64) -> u64 {
        let mut platter = self.platter();
        platter.reserve = platter.free_bytes().saturating_add(platter.reserve).min(bytes as usize);
        platter.reserve as u64
    }

    fn free_bytes(&self) -> u64 {
        self.platter().free_bytes() as u64
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        let mut platter = self.platter();
        platter.spare = platter.files.remove(&file).ok_or(ErrorKind::NotFound)?;
        Ok(())
    }
}

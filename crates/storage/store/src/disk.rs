//! All that a replica asks of its disk.

use std::io;

use serde::{Deserialize, Serialize};

/// Names a file. A replica creates its files in rising order, and writes only the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u32);

/// Numbered files. Every call blocks, and any thread may make it. One thread at a time writes.
///
/// After a crash, any part of what was written since a file's last sync may be missing or garbled,
/// but bytes that were not written stay as they were. [`io::ErrorKind::StorageFull`] from `create`
/// or `write` means that the same call may succeed later. After any other error from those or
/// from `sync`, the replica stops for good.
pub trait Disk: Send + Sync {
    /// Each file with its length, in any order.
    fn list(&self) -> io::Result<Vec<(FileId, u64)>>;

    /// The file's name is durable on return. It need not be empty: it may be a removed file again.
    fn create(&self, file: FileId) -> io::Result<()>;

    /// Fills the buffer, or fails with [`io::ErrorKind::UnexpectedEof`]. EIO means that the bytes
    /// are gone for good, so one that may pass must not be passed on.
    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&self, file: FileId) -> io::Result<()>;

    /// Need not be durable.
    fn remove(&self, file: FileId) -> io::Result<()>;

    /// Notes, apart from the file, that it has synced bytes. Need not be durable.
    fn note_begun(&self, _file: FileId) {}

    /// The last file of which that note was made before the disk was opened, or an earlier one.
    fn last_begun(&self) -> Option<FileId> {
        None
    }

    /// A number that differs in a copy of the files, as far as the disk can tell.
    fn birth(&self) -> u64 {
        0
    }

    /// A hint that these bytes are about to be read, so that the disk can work on many at once.
    fn expect(&self, _file: FileId, _offset: u64, _length: usize) {}

    /// Fills the buffer only if that takes no waiting, and returns whether it did.
    fn read_if_cached(&self, _file: FileId, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }

    /// Keeps up to this much space from being used by anyone, in place of what it kept before.
    /// Returns how much that is.
    fn reserve(&self, bytes: u64) -> u64 {
        bytes
    }

    /// About how much space is left, besides what is kept.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }
}

//! How much memory and temporary disk a statement may use, and all statements of a node together.

use std::cell::{Cell, OnceCell, RefCell};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use aes::Aes256;
use ctr::cipher::{InnerIvInit, KeyInit, StreamCipher, StreamCipherSeek};
use ctr::{Ctr128BE, CtrCore};
use ring::rand::SystemRandom;
use rustix::io::{ReadWriteFlags, preadv2};
use tidepool_types::{Result, SqlError, Value, sql_error};

use super::wait::{Halt, Step};

/// A statement tells the node of its memory in steps of this size, so small ones never do.
const STEP_BYTES: usize = 256 << 10;
/// What is appended to the temporary file is written in pieces of this size.
const WRITE_BYTES: usize = 256 << 10;

/// What the statements of one node share, so that many that are each within their own limit still
/// can't take it down. A clone counts against the same limits.
#[derive(Clone, Debug)]
pub struct WorkSpace {
    memory: Arc<Pool>,
    disk: Arc<Pool>,
}

#[derive(Debug)]
struct Pool {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

/// Of one statement.
pub struct Budget {
    space: Arc<WorkSpace>,
    limit_bytes: Cell<usize>,
    used_bytes: Cell<usize>,
    /// What the node counts for it.
    drawn_bytes: Cell<usize>,
    file: OnceCell<Arc<Spill>>,
    file_bytes: Cell<usize>,
    /// The last of those bytes, which are not in the file yet.
    unwritten: RefCell<Vec<u8>>,
    /// What an operator has halted for, and then its bytes.
    wanted: Cell<Option<Extent>>,
    fetched: Cell<Option<(Extent, Vec<u8>)>>,
    needs_attention: Cell<bool>,
}

/// A statement's temporary file. It has no name, so it vanishes with the statement or the process.
/// So does its key, which is only in memory. No byte of it is written twice.
struct Spill {
    file: File,
    cipher: Aes256,
}

/// A share of a statement's memory, given back when it is dropped.
pub struct Reservation {
    budget: Rc<Budget>,
    bytes: usize,
}

/// Where some bytes lie in a statement's temporary file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    offset: u64,
    length: usize,
}

impl Extent {
    pub fn part(self, part: std::ops::Range<usize>) -> Extent {
        Extent { offset: self.offset + part.start as u64, length: part.len() }
    }
}

impl WorkSpace {
    pub fn new(memory_bytes: usize, disk_bytes: usize) -> WorkSpace {
        let pool = |limit_bytes| Arc::new(Pool { limit_bytes, used_bytes: AtomicUsize::new(0) });
        WorkSpace { memory: pool(memory_bytes), disk: pool(disk_bytes) }
    }
}

impl Default for WorkSpace {
    fn default() -> WorkSpace {
        WorkSpace::new(1 << 30, 16 << 30)
    }
}

impl Spill {
    fn new() -> std::io::Result<Spill> {
        let key = ring::rand::generate::<[u8; 32]>(&SystemRandom::new());
        let key = key.map_err(|_| std::io::Error::other("no randomness for its key"))?.expose();
        Ok(Spill { file: tempfile::tempfile()?, cipher: Aes256::new(&key.into()) })
    }

    /// Encrypts or decrypts, which is the same.
    fn apply(&self, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        let mut stream = Ctr128BE::from_core(CtrCore::inner_iv_init(&self.cipher, &[0; 16].into()));
        stream.seek(offset);
        stream.apply_keystream(&mut bytes);
        bytes
    }
}

impl Pool {
    /// Counts the bytes whether or not they fit.
    fn draw(&self, bytes: usize) -> bool {
        self.used_bytes.fetch_add(bytes, Relaxed) + bytes <= self.limit_bytes
    }

    fn give_back(&self, bytes: usize) {
        if bytes > 0 {
            self.used_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}

impl Budget {
    pub fn new(space: Arc<WorkSpace>, limit_bytes: usize) -> Rc<Budget> {
        Rc::new(Budget {
            space,
            limit_bytes: Cell::new(limit_bytes),
            used_bytes: Cell::new(0),
            drawn_bytes: Cell::new(0),
            file: OnceCell::new(),
            file_bytes: Cell::new(0),
            unwritten: RefCell::default(),
            wanted: Cell::new(None),
            fetched: Cell::new(None),
            needs_attention: Cell::new(false),
        })
    }

    pub(super) fn draws_on(&self, space: &Arc<WorkSpace>) -> bool {
        Arc::ptr_eq(&self.space, space)
    }

    pub(super) fn set_limit(&self, limit_bytes: usize) {
        self.limit_bytes.set(limit_bytes);
    }

    pub(super) fn has_spilled(&self) -> bool {
        self.file_bytes.get() > 0
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes.get()
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.used_bytes.get() + self.unwritten.borrow().capacity()
    }

    #[inline]
    fn set_used(&self, used: usize) -> Result<()> {
        self.used_bytes.set(used);
        let is_drawn = used / STEP_BYTES * STEP_BYTES == self.drawn_bytes.get();
        if is_drawn && used <= self.limit_bytes() { Ok(()) } else { self.draw(used) }
    }

    #[cold]
    fn draw(&self, used: usize) -> Result<()> {
        let wanted = used / STEP_BYTES * STEP_BYTES;
        let (drawn, memory) = (self.drawn_bytes.replace(wanted), &self.space.memory);
        if wanted <= drawn {
            memory.give_back(drawn - wanted);
        } else if !memory.draw(wanted - drawn) {
            let megabytes = memory.limit_bytes >> 20;
            return Err(sql_error!(OUT_OF_MEMORY, "out of memory").with_detail(format!(
                "The statements of a node may hold {megabytes} MB of rows in all."
            )));
        }
        if used > self.limit_bytes() { Err(out_of_memory(self.limit_bytes())) } else { Ok(()) }
    }

    /// Adds to the file, which is really written at the statement's next pause.
    pub(super) fn append(&self, encode: impl FnOnce(Vec<u8>) -> Result<Vec<u8>>) -> Result<Extent> {
        let (unwritten, disk) = (&mut *self.unwritten.borrow_mut(), &self.space.disk);
        let before = unwritten.len();
        *unwritten = encode(std::mem::take(unwritten))?;
        let length = unwritten.len() - before;
        let offset = self.file_bytes.replace(self.file_bytes.get() + length) as u64;
        if !disk.draw(length) {
            let megabytes = disk.limit_bytes >> 20;
            return Err(sql_error!(
                DISK_FULL,
                "temporary files exceed a node's limit of {megabytes} MB"
            ));
        }
        if unwritten.len() >= WRITE_BYTES.min(self.limit_bytes() / 4) {
            self.needs_attention.set(true);
        }
        Ok(Extent { offset, length })
    }

    /// Halts unless the bytes are in memory, ours or the kernel's.
    pub(super) fn try_read(&self, extent: Extent) -> Step<Vec<u8>> {
        let (Extent { offset, length }, unwritten) = (extent, self.unwritten.borrow());
        if let Some(at) = (offset as usize).checked_sub(self.file_bytes.get() - unwritten.len()) {
            return Ok(unwritten[at..][..length].to_vec());
        } else if let Some((_, bytes)) = self.fetched.take().filter(|it| it.0 == extent) {
            return Ok(bytes);
        }
        // So that tests see reads that wait.
        let stumbles = cfg!(debug_assertions) && offset.is_multiple_of(16);
        if let Some(spill) = self.file.get().filter(|_| !stumbles) {
            let mut bytes = vec![0; length];
            let buffers = &mut [std::io::IoSliceMut::new(&mut bytes)];
            if preadv2(&spill.file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(length) {
                return Ok(spill.apply(offset, bytes));
            }
        }
        self.wanted.set(Some(extent));
        self.needs_attention.set(true);
        Err(Halt::Wait)
    }

    #[inline]
    pub(super) fn needs_attention(&self) -> bool {
        self.needs_attention.get()
    }

    pub(super) async fn attend(&self) -> Result<()> {
        if self.needs_attention.take() { Box::pin(self.use_file()).await } else { Ok(()) }
    }

    /// Files are written and read on other threads, since a busy disk can block for seconds.
    async fn use_file(&self) -> Result<()> {
        let spill = self.file().await?;
        let (unwritten, wanted) = (self.unwritten.take(), self.wanted.take());
        let end = (self.file_bytes.get() - unwritten.len()) as u64;
        let work = move || {
            spill.file.write_all_at(&spill.apply(end, unwritten), end)?;
            let Some(extent @ Extent { offset, length }) = wanted else { return Ok(None) };
            let mut bytes = vec![0; length];
            spill.file.read_exact_at(&mut bytes, offset)?;
            Ok(Some((extent, spill.apply(offset, bytes))))
        };
        self.fetched.set(blocking::unblock(work).await.map_err(file_error)?);
        Ok(())
    }

    /// Takes a step that can wait only for the file, until it no longer does.
    pub(super) async fn complete<T>(&self, mut step: impl FnMut() -> Step<T>) -> Result<T> {
        loop {
            match step() {
                Ok(value) => return Ok(value),
                Err(Halt::Failed(error)) => return Err(error),
                Err(_) => self.attend().await?,
            }
        }
    }

    pub async fn write(&self, bytes: Vec<u8>) -> Result<Extent> {
        let extent = self.append(|mut unwritten| {
            unwritten.extend(bytes);
            Ok(unwritten)
        })?;
        self.attend().await.map(|()| extent)
    }

    pub async fn read(&self, extent: Extent) -> Result<Vec<u8>> {
        self.complete(|| self.try_read(extent)).await
    }

    async fn file(&self) -> Result<Arc<Spill>> {
        if let Some(file) = self.file.get() {
            return Ok(file.clone());
        }
        let file = blocking::unblock(Spill::new).await.map_err(file_error)?;
        Ok(self.file.get_or_init(|| file.into()).clone())
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.space.disk.give_back(self.file_bytes.get());
        if let Some(file) = self.file.take() {
            // Closing a large file takes as long as deleting it.
            blocking::unblock(move || drop(file)).detach();
        }
    }
}

impl Reservation {
    pub fn new(budget: Rc<Budget>) -> Reservation {
        Reservation { budget, bytes: 0 }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// An empty share of the same statement's memory.
    pub fn another(&self) -> Reservation {
        Reservation::new(self.budget.clone())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.budget.set_used(self.budget.used_bytes.get() + bytes)
    }

    /// Counts a row, and the word or two that refer to it.
    #[inline]
    pub fn add_values(&mut self, values: &[Value]) -> Result<()> {
        self.add(16 + values.iter().map(Value::size_bytes).sum::<usize>())
    }

    /// Whether its holder should spill: the statement or the node has used half of its memory, and
    /// this share is large enough to matter.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        let (Budget { space, used_bytes, .. }, limit_bytes) =
            (&*self.budget, self.budget.limit_bytes());
        let is_node_short = || space.memory.used_bytes.load(Relaxed) > space.memory.limit_bytes / 2;
        (used_bytes.get() > limit_bytes / 2 && self.bytes > limit_bytes / 16)
            || (self.bytes > 8 * STEP_BYTES && is_node_short())
    }

    #[inline]
    pub fn release(&mut self) {
        self.give_back(self.bytes);
    }

    #[inline]
    pub fn give_back(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        // It can only report an excess that has been reported before.
        _ = self.budget.set_used(self.budget.used_bytes.get() - bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release();
    }
}

pub fn out_of_memory(limit_bytes: usize) -> SqlError {
    sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("A statement may hold at most {} kB of rows.", limit_bytes >> 10))
        .with_hint("Raise work_mem.")
}

fn file_error(error: std::io::Error) -> SqlError {
    match error.kind() {
        std::io::ErrorKind::StorageFull => {
            sql_error!(DISK_FULL, "could not write to a temporary file: {error}")
        }
        _ => sql_error!(IO_ERROR, "could not use a temporary file: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_temporary_file_is_not_legible() {
        let budget = Budget::new(Arc::default(), 100);
        let secret = b"said in confidence".repeat(3);

        let mut stored = Vec::new();
        for _ in 0..2 {
            let extent = budget.write(secret.clone()).await.unwrap();
            assert_eq!(budget.read(extent.part(5..40)).await.unwrap(), secret[5..40]);
            let mut raw = vec![0; extent.length];
            budget.file().await.unwrap().file.read_exact_at(&mut raw, extent.offset).unwrap();
            assert!(!raw.windows(10).any(|it| it == b"confidence") && !stored.contains(&raw));
            stored.push(raw);
        }
    }
}

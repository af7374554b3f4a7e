//! A [`Disk`] that keeps what it is given from whoever gets hold of the files.
//!
//! A file is a random number, followed by its bytes in AES-256-CTR counted from that number. The
//! number is drawn whenever the file is created, and is durable with the first sync. Since a replica
//! only appends, and only to files that it created in this boot, no part of the stream is used twice.
//!
//! It hides, but does not authenticate: damage is left to the journal's checksums.

use std::collections::BTreeMap;
use std::io;

use aes::Aes256;
use ctr::cipher::{InnerIvInit, KeyInit, StreamCipher, StreamCipherSeek};
use ctr::{Ctr128BE, CtrCore};
use parking_lot::{Mutex, RwLock};

use crate::journal::is_damage;
use crate::{Disk, FileId};

type Nonce = [u8; 16];
const START: u64 = size_of::<Nonce>() as u64;

pub(super) struct Encrypted<Plain> {
    files: Plain,
    cipher: Aes256,
    nonces: RwLock<BTreeMap<FileId, Nonce>>,
    outgoing: Mutex<Vec<u8>>,
}

impl<Plain: Disk> Encrypted<Plain> {
    pub fn new(files: Plain, key: &[u8; 32]) -> Self {
        let (nonces, outgoing) = Default::default();
        Encrypted { files, cipher: Aes256::new(key.into()), nonces, outgoing }
    }

    /// Encrypts or decrypts, which is the same.
    fn apply(&self, file: FileId, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let nonce = *self.nonces.read().get(&file).ok_or(io::ErrorKind::NotFound)?;
        let mut stream = Ctr128BE::from_core(CtrCore::inner_iv_init(&self.cipher, &nonce.into()));
        stream.seek(offset);
        stream.apply_keystream(bytes);
        Ok(())
    }
}

impl<Plain: Disk> Disk for Encrypted<Plain> {
    /// A file whose nonce is gone is listed all the same, and fails when it is read.
    fn list(&self) -> io::Result<Vec<(FileId, u64)>> {
        let mut files = self.files.list()?;
        for (file, length) in &mut files {
            let mut nonce = Nonce::default();
            match self.files.read(*file, 0, &mut nonce) {
                Ok(()) => _ = self.nonces.write().insert(*file, nonce),
                Err(error) if is_damage(&error) => {}
                Err(error) => return Err(error),
            }
            *length = length.saturating_sub(START);
        }
        Ok(files)
    }

    fn create(&self, file: FileId) -> io::Result<()> {
        let nonce: Nonce = rand::random();
        self.files.create(file)?;
        self.files.write(file, 0, &nonce)?;
        self.nonces.write().insert(file, nonce);
        Ok(())
    }

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.files.read(file, START + offset, buffer)?;
        self.apply(file, offset, buffer)
    }

    fn read_if_cached(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> bool {
        self.files.read_if_cached(file, START + offset, buffer)
            && self.apply(file, offset, buffer).is_ok()
    }

    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut outgoing = self.outgoing.lock();
        bytes.clone_into(&mut outgoing);
        self.apply(file, offset, &mut outgoing)?;
        self.files.write(file, START + offset, &outgoing)
    }

    fn sync(&self, file: FileId) -> io::Result<()> {
        self.files.sync(file)
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        self.nonces.write().remove(&file);
        self.files.remove(file)
    }

    fn note_begun(&self, file: FileId) {
        self.files.note_begun(file);
    }

    fn last_begun(&self) -> Option<FileId> {
        self.files.last_begun()
    }

    fn birth(&self) -> u64 {
        self.files.birth()
    }

    fn expect(&self, file: FileId, offset: u64, length: usize) {
        self.files.expect(file, START + offset, length);
    }

    fn reserve(&self, bytes: u64) -> u64 {
        self.files.reserve(bytes)
    }

    fn free_bytes(&self) -> u64 {
        self.files.free_bytes()
    }
}

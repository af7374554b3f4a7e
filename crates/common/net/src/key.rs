//! One secret value, from which proofs and ciphers' keys are derived.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use ring::hmac;

/// The group may read, as it must where a secret is mounted into a container.
const EXPOSING_PERMISSIONS: u32 = 0o037;

#[derive(Clone)]
pub struct Key {
    hmac: Arc<hmac::Key>,
    retired_at: Arc<OnceLock<Instant>>,
}

#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("could not read the secret file {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: io::Error },
    #[error("the secret file {0} is open to other users (mode {1:04o}); run: chmod 600 {0}")]
    Exposed(String, u32),
    #[error("the secret file {} must hold at least {min} characters, not {length}", path.display(), min = Key::MIN_BYTES)]
    TooShort { path: PathBuf, length: usize },
    #[error(
        "the secret file {0} is also this process's --key-file, so replacing it would lose the key to its data; \
         copy it, and restart the process with the copy as its --key-file"
    )]
    EncryptsData(String),
    #[error(
        "the secret file {0} begins with a byte order mark, which would be part of the secret; save it as plain ASCII"
    )]
    ByteOrderMark(String),
}

pub fn read_private_file(path: &Path) -> Result<Vec<u8>, SecretError> {
    let unreadable = |source| SecretError::Unreadable { path: path.to_owned(), source };
    let mode = fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o777;
    let text = fs::read(path).map_err(unreadable)?;
    if mode & EXPOSING_PERMISSIONS != 0 {
        return Err(SecretError::Exposed(path.display().to_string(), mode));
    }
    Ok(text)
}

impl Key {
    pub const MIN_BYTES: usize = 32;

    /// `None` if it is too short. White space at either end is not part of it.
    pub fn new(text: &[u8]) -> Option<Key> {
        let text = Some(text.trim_ascii()).filter(|it| it.len() >= Self::MIN_BYTES)?;
        let hmac = Arc::new(hmac::Key::new(hmac::HMAC_SHA256, text));
        Some(Key { hmac, retired_at: Arc::default() })
    }

    /// Reads the key that a store or a backup encrypts with. It never changes while the process runs.
    pub fn for_data(path: &Path) -> Result<Key, SecretError> {
        crate::keyring::note_key_file(path);
        Key::read(path)
    }

    pub(crate) fn read(path: &Path) -> Result<Key, SecretError> {
        Key::of_file(path, &read_private_file(path)?)
    }

    /// A secret that is in use keeps its mark, since all its copies have it.
    pub(crate) fn read_new(path: &Path) -> Result<Key, SecretError> {
        let text = read_private_file(path)?;
        match encoding_rs::Encoding::for_bom(&text) {
            Some(_) => Err(SecretError::ByteOrderMark(path.display().to_string())),
            None => Key::of_file(path, &text),
        }
    }

    fn of_file(path: &Path, text: &[u8]) -> Result<Key, SecretError> {
        let length = text.trim_ascii().len();
        Key::new(text).ok_or_else(|| SecretError::TooShort { path: path.to_owned(), length })
    }

    /// A value that only holders of the key can compute, and that serves one `purpose` alone.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        let tag = hmac::sign(&self.hmac, &Self::message(purpose, context));
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Whether `proof` came from [`Key::derive`], in constant time.
    pub(crate) fn verify(&self, purpose: &str, context: &[u8], proof: &[u8]) -> bool {
        hmac::verify(&self.hmac, &Self::message(purpose, context), proof).is_ok()
    }

    fn message(purpose: &str, context: &[u8]) -> Vec<u8> {
        [purpose.as_bytes(), &[0], context].concat()
    }

    pub(crate) fn retire(&self) {
        self.retired_at.get_or_init(Instant::now);
    }

    pub(crate) fn has_been_retired_for(&self, time: Duration) -> bool {
        self.retired_at.get().is_some_and(|at| at.elapsed() >= time)
    }
}

impl PartialEq for Key {
    fn eq(&self, other: &Key) -> bool {
        self.verify("comparison", &[], &other.derive("comparison", &[]))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}

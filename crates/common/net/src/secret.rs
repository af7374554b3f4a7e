//! The secret that admits a process to the cluster.

use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fmt, fs, io};

use ring::hmac;
use tidepool_base::{ClusterId, Format};

#[derive(Clone)]
pub struct Secret {
    key: Arc<hmac::Key>,
    pub(crate) encrypt_loopback: bool,
    /// The cluster's format, as far as this process knows. Copies of the secret share it.
    least_format: Arc<AtomicU8>,
    /// The process's cluster, once it knows.
    cluster: Arc<OnceLock<ClusterId>>,
}

#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("could not read the secret file {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: io::Error },
    #[error("the secret file {0} is open to other users (mode {1:04o}); run: chmod 600 {0}")]
    Exposed(String, u32),
    #[error("the secret file must hold at least {min} characters, not {0}", min = Secret::MIN_BYTES)]
    TooShort(usize),
}

impl Secret {
    pub const MIN_BYTES: usize = 32;

    /// White space at either end is not part of the secret.
    pub fn new(text: &[u8]) -> Result<Secret, SecretError> {
        let text = text.trim_ascii();
        if text.len() < Self::MIN_BYTES {
            return Err(SecretError::TooShort(text.len()));
        }
        let key = Arc::new(hmac::Key::new(hmac::HMAC_SHA256, text));
        let least_format = Arc::new(Format::OLDEST.0.into());
        Ok(Secret { key, encrypt_loopback: false, least_format, cluster: Arc::default() })
    }

    pub fn from_file(path: &Path) -> Result<Secret, SecretError> {
        let unreadable = |source| SecretError::Unreadable { path: path.to_owned(), source };
        let mode = fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o777;
        let text = fs::read(path).map_err(unreadable)?;
        if mode & 0o077 != 0 {
            return Err(SecretError::Exposed(path.display().to_string(), mode));
        }
        Secret::new(&text)
    }

    /// Links made or accepted with the returned secret are encrypted on loopback too.
    pub fn encrypting_loopback(self, encrypt_loopback: bool) -> Secret {
        Secret { encrypt_loopback, ..self }
    }

    /// Clusters may share a secret. So it goes with the one that its holder means, for greetings to name.
    pub fn for_cluster(self, cluster: Arc<OnceLock<ClusterId>>) -> Secret {
        Secret { cluster, ..self }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// From now on, refuses links with processes that don't know `format`.
    pub fn require_format(&self, format: Format) {
        self.least_format.fetch_max(format.0, Relaxed);
    }

    pub(crate) fn formats(&self) -> RangeInclusive<Format> {
        Format(self.least_format.load(Relaxed))..=Format::NEWEST
    }

    /// A value that only holders of the secret can compute, and that serves one `purpose` alone.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        let tag = hmac::sign(&self.key, &Self::message(purpose, context));
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Whether `proof` came from [`Secret::derive`], in constant time.
    pub(crate) fn verify(&self, purpose: &str, context: &[u8], proof: &[u8]) -> bool {
        hmac::verify(&self.key, &Self::message(purpose, context), proof).is_ok()
    }

    fn message(purpose: &str, context: &[u8]) -> Vec<u8> {
        [purpose.as_bytes(), &[0], context].concat()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

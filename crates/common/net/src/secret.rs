//! The secret that admits a process to the cluster.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tidepool_base::{ClusterId, Format};

use crate::keyring::{self, Keyring};
use crate::{Key, SecretError};

#[derive(Clone, Debug)]
pub struct Secret {
    keyring: Keyring,
    pub(crate) encrypt_loopback: bool,
    /// The cluster's format, as far as this process knows. Copies of the secret share it.
    least_format: Arc<AtomicU8>,
    /// The process's cluster, once it knows.
    cluster: Arc<OnceLock<ClusterId>>,
}

impl Secret {
    /// One that never changes. See [`Key::new`].
    pub fn new(text: &[u8]) -> Option<Secret> {
        Some(Secret::with(Keyring::new(vec![Key::new(text)?].into())))
    }

    /// It follows [`crate::reload_secrets`].
    pub fn from_file(path: &Path) -> Result<Secret, SecretError> {
        keyring::open(path).map(Secret::with)
    }

    fn with(keyring: Keyring) -> Secret {
        let least_format = Arc::new(Format::OLDEST.0.into());
        Secret { keyring, encrypt_loopback: false, least_format, cluster: Arc::default() }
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

    /// From now on, refuses links with processes that don't know `format`, and ends those that it has.
    pub fn require_format(&self, format: Format) {
        self.least_format.fetch_max(format.0, Relaxed);
    }

    pub(crate) fn formats(&self) -> RangeInclusive<Format> {
        Format(self.least_format.load(Relaxed))..=Format::NEWEST
    }

    /// That of the secret file itself.
    pub fn key(&self) -> Key {
        self.keyring.lock()[0].clone()
    }

    /// All that are valid now: [`Secret::key`], and during a rotation the new one.
    pub fn keys(&self) -> Vec<Key> {
        self.keyring.lock().clone()
    }
}

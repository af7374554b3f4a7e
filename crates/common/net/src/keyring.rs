//! The secrets that are valid now: that of the secret file, and during a rotation that of `FILE.new`.
//!
//! **Invariant: two processes can make a link as long as they have one secret in common.** A callee accepts each of
//! its secrets, and a caller tries each in turn. The handshake itself knows of only one.
//!
//! A process reads each file once, and again only in [`reload_secrets`]. So all its parts agree.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Key, SecretError};

/// Never empty.
pub(crate) type Keyring = Arc<Mutex<Vec<Key>>>;

static FILES: Mutex<Files> =
    Mutex::new(Files { secrets: Vec::new(), keys: Vec::new(), has_reload_failed: false });

#[derive(Clone)]
struct Files {
    secrets: Vec<(PathBuf, Keyring)>,
    /// Those that data is encrypted with.
    keys: Vec<PathBuf>,
    has_reload_failed: bool,
}

impl Files {
    fn encrypts_data(&self, secret: &Path) -> bool {
        self.keys.iter().any(|key| is_same_file(secret, key))
    }

    /// A process that starts during a rotation refuses the new secret just as a reload would, but it still serves.
    fn refuse_successors_of_keys(&mut self) {
        for (path, keyring) in &self.secrets {
            if self.encrypts_data(path) && keyring.lock().drain(1..).len() > 0 {
                let error = SecretError::EncryptsData(path.display().to_string());
                tracing::error!(%error, "refused the new secret");
                self.has_reload_failed = true;
            }
        }
    }
}

pub(crate) fn open(path: &Path) -> Result<Keyring, SecretError> {
    let files = &mut *FILES.lock();
    if let Some((_, keyring)) = files.secrets.iter().find(|it| it.0 == path) {
        return Ok(keyring.clone());
    }
    let keyring = Keyring::new(read(path)?.into());
    files.secrets.push((path.into(), keyring.clone()));
    files.refuse_successors_of_keys();
    Ok(keyring)
}

pub(crate) fn note_key_file(path: &Path) {
    let files = &mut *FILES.lock();
    if !files.keys.iter().any(|it| it == path) {
        files.keys.push(path.into());
        files.refuse_successors_of_keys();
    }
}

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    identity(one).is_some_and(|it| identity(other) == Some(it))
}

fn read(path: &Path) -> Result<Vec<Key>, SecretError> {
    // The new one is read first, so that it is not missed while it is moved over the old.
    let new = match Key::read_new(&path.with_added_extension("new")) {
        Err(SecretError::Unreadable { source, .. }) if source.kind() == ErrorKind::NotFound => None,
        outcome => Some(outcome),
    };
    let mut keys = vec![Key::read(path)?];
    keys.extend(new.transpose()?);
    keys.dedup();
    Ok(keys)
}

/// Reads the process's secret files again. One that can't be used leaves the earlier secrets in force.
pub fn reload_secrets() {
    let files = FILES.lock().clone();
    let mut has_failed = false;
    for (path, keyring) in &files.secrets {
        match reload(path, keyring, files.encrypts_data(path)) {
            Ok(valid) => tracing::info!(valid, "read the secret again"),
            Err(error) => {
                has_failed = true;
                tracing::error!(%error, "kept the earlier secret");
            }
        }
    }
    FILES.lock().has_reload_failed = has_failed;
}

fn reload(path: &Path, keyring: &Keyring, encrypts_data: bool) -> Result<usize, SecretError> {
    let read = read(path)?;
    let keys = &mut *keyring.lock();
    if encrypts_data && read.iter().any(|it| !keys.contains(it)) {
        return Err(SecretError::EncryptsData(path.display().to_string()));
    }
    keys.iter().filter(|it| !read.contains(it)).for_each(Key::retire);
    // Links hold the earlier copy of a key, and go by its retirement.
    let earlier = |key: Key| keys.iter().find(|it| **it == key).cloned().unwrap_or(key);
    *keys = read.into_iter().map(earlier).collect();
    Ok(keys.len())
}

pub fn has_reload_of_secrets_failed() -> bool {
    FILES.lock().has_reload_failed
}

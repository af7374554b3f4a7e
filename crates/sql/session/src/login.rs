//! Who is connected. It is settled when the session starts, and never changes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidepool_catalog::{ObjectId, Role};

use crate::{Encryption, NodeSessions, Session};

/// Who has logged in.
pub struct Identity {
    pub role: Arc<Role>,
    pub database: ObjectId,
    pub address: Option<SocketAddr>,
    pub cancel_secret: Vec<u8>,
    /// Secret randomness, for `random()` and `gen_random_uuid()`.
    pub seed: [u8; 32],
}

pub(crate) struct Login {
    pub role: Arc<Role>,
    pub database: ObjectId,
    pub address: Option<SocketAddr>,
    pub process_id: i32,
}

impl Login {
    pub fn is_worker(&self) -> bool {
        self.process_id == 0
    }
}

impl Session {
    pub fn show_encryption(&self, encryption: Option<Encryption>) {
        self.activity.lock().encryption = encryption.map(Arc::new);
    }
}

impl NodeSessions {
    /// Of the certificates that its clients have logged in with.
    pub fn first_certificate_expiry(&self) -> Option<Duration> {
        let registered = self.registered.lock();
        let encryptions =
            registered.values().filter_map(|it| it.activity.lock().encryption.clone());
        encryptions.filter_map(|it| Some(it.certificate.as_ref()?.expiry)).min()
    }
}

//! Who is connected. It is settled when the session starts, and never changes.

use std::net::SocketAddr;
use std::sync::Arc;

use tidepool_catalog::{ObjectId, Role};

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

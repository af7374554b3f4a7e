//! How another thread ends a connection whose advisory locks are lost.

use std::net::Shutdown;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use socket2::SockRef;
use tidepool_base::Incarnation;
use tidepool_session::{Session, Tenure};
use tidepool_txn::{EngineError, Interrupt};

use crate::socket::{Socket, Stream};

/// A connection that may hold advisory locks. It shares the connection's descriptor, and does not keep that open.
pub struct Holder {
    stream: Weak<Mutex<Stream>>,
    interrupt: Arc<Interrupt>,
    tenure: Tenure,
}

impl Holder {
    pub(crate) fn new(socket: &Socket, session: &Session) -> Holder {
        let (interrupt, tenure) = (session.interrupt().clone(), session.tenure());
        Holder { stream: socket.share(), interrupt, tenure }
    }

    /// Whether it has locks from another incarnation than the one that has a lease.
    pub fn is_stale(&self, leased: Option<Incarnation>) -> bool {
        self.tenure.keeper().is_some_and(|keeper| Some(keeper) != leased)
    }

    pub fn terminate(&self) {
        self.interrupt.raise(EngineError::Terminated);
    }

    /// Does nothing in the instant in which the connection's own thread is using the socket.
    pub fn try_hang_up(&self) {
        if let Some(stream) = self.stream.upgrade()
            && let Some(Stream::Left(socket)) = stream.try_lock().as_deref()
        {
            _ = SockRef::from(socket).shutdown(Shutdown::Both);
        }
    }
}

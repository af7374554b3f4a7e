//! The sockets that have not logged in yet.
//!
//! Anyone can open them, so they must not be able to keep others out, nor to take the descriptors
//! that the node needs for its own links. When there is no room, the one that has waited longest
//! makes way. A client that logs in at an ordinary pace is never that one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Beyond the limit on logins, for cancel requests and for telling clients about the limit.
const SPARE_SOCKETS: usize = 1024;
/// For links, HTTP and temporary files, with their own strangers.
const RESERVED_DESCRIPTORS: usize = 2048;
/// However few descriptors there are, clients that have logged in leave these for those who try to.
const LEAST_SPARE_SOCKETS: usize = 16;

pub(crate) struct Lobby {
    max_sockets: usize,
    occupants: Mutex<Occupants>,
}

#[derive(Default)]
struct Occupants {
    /// Whether or not they have logged in.
    sockets: usize,
    arrivals: u64,
    /// In order of arrival.
    strangers: BTreeMap<u64, Arc<Notify>>,
}

/// One socket's place, for as long as it is open.
pub(crate) struct Place {
    lobby: Arc<Lobby>,
    arrival: u64,
    displaced: Arc<Notify>,
}

impl Lobby {
    pub fn new(max_connections: usize) -> Arc<Lobby> {
        let descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let descriptors = descriptors.map_or(usize::MAX, |count| count as usize);
        let usable = descriptors - RESERVED_DESCRIPTORS.min(descriptors / 4);
        if usable < max_connections {
            tracing::warn!(usable, "the limit on open files allows fewer clients than was asked");
        }
        let max_sockets = max_connections.saturating_add(SPARE_SOCKETS).min(usable);
        Arc::new(Lobby { max_sockets, occupants: Mutex::default() })
    }

    pub fn max_logins(&self) -> usize {
        self.max_sockets.saturating_sub(LEAST_SPARE_SOCKETS)
    }

    pub fn enter(self: &Arc<Self>) -> Option<Place> {
        let mut occupants = self.occupants.lock();
        if occupants.sockets >= self.max_sockets {
            occupants.strangers.pop_first()?.1.notify_one();
        }
        (occupants.sockets, occupants.arrivals) = (occupants.sockets + 1, occupants.arrivals + 1);
        let (arrival, displaced) = (occupants.arrivals, Arc::new(Notify::new()));
        occupants.strangers.insert(arrival, displaced.clone());
        Some(Place { lobby: self.clone(), arrival, displaced })
    }
}

impl Place {
    /// Runs a step of a login, unless the place is needed first.
    pub async fn keep_for<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            outcome = step => Some(outcome),
            () = self.displaced.notified() => None,
        }
    }

    /// The login is over, so the socket need not make way any more.
    pub fn settle(&self) {
        self.lobby.occupants.lock().strangers.remove(&self.arrival);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut occupants = self.lobby.occupants.lock();
        occupants.sockets -= 1;
        occupants.strangers.remove(&self.arrival);
    }
}

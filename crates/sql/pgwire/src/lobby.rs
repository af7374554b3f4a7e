//! The sockets that have not logged in yet.
//!
//! Anyone can open them, so they must not be able to keep others out, nor to take the descriptors
//! that the node needs for its own links. When there is no room, the one that has waited longest
//! makes way. A client that logs in at an ordinary pace is never that one.
//!
//! But a busy node itself keeps logins waiting for seconds. So those that have asked to log in, the *applicants*, have room of their own.
//! And a storm is many applicants with one startup packet, so one that has few of its kind is let *ahead* of it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Beyond the limit on logins, for cancel requests and for telling clients about the limit.
const SPARE_SOCKETS: usize = 1024;
const MOST_APPLICANTS: usize = 8192;
/// For links, HTTP and temporary files, with their own strangers.
const RESERVED_DESCRIPTORS: usize = 2048;
/// However few descriptors there are, clients that have logged in leave these for those who try to.
const LEAST_SPARE_SOCKETS: usize = 16;
/// How many of one kind may be ahead, and how many in all. The second does not bind superusers.
const MOST_AHEAD: (usize, usize) = (4, 32);
/// In a large storm, both may also be this part of it. So a small pool gets back all its connections at once.
const PART_AHEAD: usize = 16;

pub(crate) struct Lobby {
    max_sockets: usize,
    max_with_applicants: usize,
    hasher: RandomState,
    occupants: Mutex<Occupants>,
}

#[derive(Default)]
struct Occupants {
    /// Whether or not they have logged in.
    sockets: usize,
    arrivals: u64,
    /// In order of arrival.
    strangers: BTreeMap<u64, Arc<Notify>>,
    /// Those of them that are no applicants.
    silent: BTreeSet<u64>,
    /// Those that have sent their startup packet, with its hash. And for each hash, how many.
    kinds: HashMap<u64, u64>,
    crowds: HashMap<u64, usize>,
    ahead: BTreeSet<u64>,
}

impl Occupants {
    fn strike_off(&mut self, arrival: u64) -> Option<Arc<Notify>> {
        self.silent.remove(&arrival);
        self.ahead.remove(&arrival);
        if let Some(kind) = self.kinds.remove(&arrival)
            && let Entry::Occupied(mut crowd) = self.crowds.entry(kind)
        {
            *crowd.get_mut() -= 1;
            if *crowd.get() == 0 {
                crowd.remove();
            }
        }
        self.strangers.remove(&arrival)
    }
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
        let max_with_applicants = max_sockets.saturating_add(MOST_APPLICANTS).min(usable);
        let (hasher, occupants) = Default::default();
        Arc::new(Lobby { max_sockets, max_with_applicants, hasher, occupants })
    }

    pub fn kind_of(&self, startup_packet: &[u8]) -> u64 {
        self.hasher.hash_one(startup_packet)
    }

    pub fn max_logins(&self) -> usize {
        self.max_sockets.saturating_sub(LEAST_SPARE_SOCKETS)
    }

    pub fn enter(self: &Arc<Self>) -> Option<Place> {
        let mut occupants = self.occupants.lock();
        let applicants = occupants.strangers.len() - occupants.silent.len();
        let in_the_way = if occupants.sockets >= self.max_with_applicants {
            Some(*occupants.strangers.keys().next()?)
        } else {
            occupants
                .silent
                .first()
                .copied()
                .filter(|_| occupants.sockets - applicants >= self.max_sockets)
        };
        if let Some(displaced) = in_the_way.and_then(|arrival| occupants.strike_off(arrival)) {
            displaced.notify_one();
        }
        (occupants.sockets, occupants.arrivals) = (occupants.sockets + 1, occupants.arrivals + 1);
        let (arrival, displaced) = (occupants.arrivals, Arc::new(Notify::new()));
        occupants.strangers.insert(arrival, displaced.clone());
        occupants.silent.insert(arrival);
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

    /// It has asked to log in, and may now have to wait for its turn.
    pub fn apply(&self) {
        self.lobby.occupants.lock().silent.remove(&self.arrival);
    }

    /// Comes once, after [`Self::apply`]. Says whether it may go ahead of those that wait. Its user is only a claim so far.
    pub fn join_kind(&self, kind: u64, is_superuser: bool) -> bool {
        let occupants = &mut *self.lobby.occupants.lock();
        if !occupants.strangers.contains_key(&self.arrival) {
            return false;
        }
        occupants.kinds.insert(self.arrival, kind);
        let crowd = occupants.crowds.entry(kind).or_default();
        *crowd += 1;
        let part = occupants.kinds.len() / PART_AHEAD;
        *crowd <= MOST_AHEAD.0.max(part)
            && (is_superuser || occupants.ahead.len() < MOST_AHEAD.1.max(part))
            && occupants.ahead.insert(self.arrival)
    }

    /// The login is over, so the socket need not make way any more.
    pub fn settle(&self) {
        self.lobby.occupants.lock().strike_off(self.arrival);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut occupants = self.lobby.occupants.lock();
        occupants.sockets -= 1;
        occupants.strike_off(self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_applicant_makes_way_only_when_applicants_have_no_room_either() {
        let (hasher, occupants) = Default::default();
        let lobby = Arc::new(Lobby { max_sockets: 2, max_with_applicants: 4, hasher, occupants });
        let waiting = || Vec::from_iter(lobby.occupants.lock().strangers.keys().copied());
        let applicant = || lobby.enter().inspect(Place::apply);
        let (_first, silent, _others) = (applicant(), lobby.enter(), [lobby.enter(), applicant()]);
        assert_eq!(waiting(), [1, 3, 4]);
        drop(silent);
        let _more = [applicant(), applicant()];
        assert_eq!(waiting(), [3, 4, 5, 6]);
    }

    #[test]
    fn only_the_few_go_ahead_of_a_storm() {
        let lobby = Lobby::new(100);
        let mut places = Vec::new();
        let mut goes_ahead = |kind: usize, is_superuser| {
            places.extend(lobby.enter());
            places.last().unwrap().join_kind(kind as u64, is_superuser)
        };
        assert_eq!((0..50).filter(|_| goes_ahead(0, true)).count(), MOST_AHEAD.0);
        assert_eq!(
            (1..50).filter(|&it| goes_ahead(it, false)).count(),
            MOST_AHEAD.1 - MOST_AHEAD.0
        );
        assert!(goes_ahead(50, true));
        places.iter().for_each(Place::settle);
        let occupants = lobby.occupants.lock();
        assert!(
            occupants.crowds.is_empty() && occupants.kinds.is_empty() && occupants.ahead.is_empty()
        );
    }
}

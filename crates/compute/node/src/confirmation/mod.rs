//! Proof that the node was still a member after a request had come, whatever its clock says.
//!
//! A machine may be frozen together with its clocks. Its node is evicted, and wakes with some of its lease left. To it,
//! a request that was sent after the eviction looks just like one from before the freeze.
//!
//! **Invariant.** No answer leaves until the node is *confirmed* past the arrival of its request: something that it sent
//! later has been answered by a party that would have known of an era without it. No commit that the node has missed
//! can then be older than the request. The clock need only never run backwards.
//!
//! | Confirms | Because | It is asked for only that |
//! |---|---|---|
//! | A peer on another machine | `transport/guarantee.rs` | if there is one |
//! | A quorum of a log's stores | an era opens only once the log is sealed | otherwise |
//! | A renewal of the lease | its voters had no eviction in their logs | never, but it bounds each wait |
//!
//! Nodes of one machine freeze together, so they confirm nothing to each other. They do if most voters are there too,
//! since no one is then left to evict them. `journal/clocks-that-stop.md` has the costs.

mod waiters;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

use tidepool_base::{Incarnation, MachineId, Moment, planted};

pub use self::waiters::Waiters;
use crate::transport::mailbox::Posted;
use crate::transport::section::Kind;

const NO_WAITER: u64 = u64::MAX;

/// What the shards of a node share. The times are nanoseconds on its clock.
pub struct Confirmations {
    pub machine: MachineId,
    shares_machine_with_voters: AtomicBool,
    /// Of the present incarnation.
    lease_until: AtomicU64,
    /// The peer to ask, or zero for the stores.
    guarantor: AtomicU32,
    progress: Progress,
    /// By shard, the least that `confirmed` must be for one of its answers to go.
    awaited: Box<[AtomicU64]>,
}

/// These change all the time, so they keep off the others' cache line.
#[derive(Default)]
#[repr(align(128))]
struct Progress {
    /// The node has been a member since it read this time.
    confirmed: AtomicU64,
    /// The most that any answer needs of that.
    wanted: AtomicU64,
    /// When the last question was sent.
    asked: AtomicU64,
    /// When the stores were asked, until they answer. A question costs six writes, so one is in flight at a time.
    stores_asked: AtomicU64,
}

impl Confirmations {
    pub(crate) fn new(shards: usize) -> Confirmations {
        Confirmations {
            machine: MachineId::UNKNOWN,
            shares_machine_with_voters: AtomicBool::new(false),
            lease_until: AtomicU64::new(0),
            guarantor: AtomicU32::new(0),
            progress: Progress::default(),
            awaited: (0..shards).map(|_| AtomicU64::new(NO_WAITER)).collect(),
        }
    }

    /// See [`crate::Supervisor::shares_machine_with_voters`].
    pub fn note_voters(&self, are_on_this_machine: bool) {
        if self.shares_machine_with_voters.load(SeqCst) != are_on_this_machine {
            self.shares_machine_with_voters.store(are_on_this_machine, SeqCst);
        }
    }

    pub(crate) fn begin_life(&self) {
        self.lease_until.store(0, SeqCst);
        self.guarantor.store(0, SeqCst);
        self.progress.stores_asked.store(0, SeqCst);
    }

    pub(crate) fn extend_lease(&self, until: Moment) {
        self.lease_until.fetch_max(until.as_nanos(), SeqCst);
    }

    pub(crate) fn end_lease(&self, now: Moment) {
        self.lease_until.fetch_min(now.as_nanos(), SeqCst);
    }

    pub(crate) fn has_lease(&self, now: Moment) -> bool {
        now.as_nanos() < self.lease_until.load(SeqCst)
    }

    /// Whether the word of a peer on that machine counts.
    pub(crate) fn trusts(&self, machine: MachineId) -> bool {
        self.machine.is_surely_not(machine)
            || self.shares_machine_with_voters.load(SeqCst)
            || planted!(neighbour_confirms)
    }

    pub(crate) fn guarantor(&self) -> Option<Incarnation> {
        Some(Incarnation(self.guarantor.load(SeqCst))).filter(|it| it.0 != 0)
    }

    pub(crate) fn choose(&self, guarantor: Option<Incarnation>) {
        if self.guarantor() != guarantor {
            self.guarantor.store(guarantor.unwrap_or_default().0, SeqCst);
        }
    }

    pub(crate) fn confirmed(&self) -> Moment {
        Moment::from_nanos(self.progress.confirmed.load(SeqCst))
    }

    /// Something that was sent no sooner than `sent` has been answered.
    pub(crate) fn confirm(&self, sent: Moment, posted: &mut Posted) {
        let (Progress { confirmed, wanted, .. }, sent) = (&self.progress, sent.as_nanos());
        if sent <= confirmed.load(SeqCst) {
            return;
        }
        let before = confirmed.fetch_max(sent, SeqCst);
        if wanted.load(SeqCst) > before {
            for (index, awaited) in self.awaited.iter().enumerate() {
                if (before + 1..=sent).contains(&awaited.load(SeqCst)) {
                    posted.note(index, Kind::Brief);
                }
            }
        }
    }

    /// The latest arrival that waits, if no question has been sent since.
    pub(crate) fn unasked(&self) -> Option<Moment> {
        let Progress { confirmed, wanted, asked, .. } = &self.progress;
        let wanted = wanted.load(SeqCst);
        let is_unasked = wanted > confirmed.load(SeqCst) && wanted > asked.load(SeqCst);
        is_unasked.then(|| Moment::from_nanos(wanted - 1))
    }

    pub(crate) fn note_question(&self, now: Moment) {
        self.progress.asked.fetch_max(now.as_nanos(), SeqCst);
    }

    /// Whether the caller is the one to ask them.
    pub(crate) fn begin_asking_stores(&self, now: Moment) -> bool {
        let in_flight = &self.progress.stores_asked;
        let is_free = in_flight.compare_exchange(0, now.as_nanos(), SeqCst, SeqCst).is_ok();
        if is_free {
            self.note_question(now);
        }
        is_free
    }

    /// Returns when they were asked.
    pub(crate) fn finish_asking_stores(&self) -> Moment {
        Moment::from_nanos(self.progress.stores_asked.swap(0, SeqCst))
    }

    fn want(&self, arrival: Moment) {
        self.progress.wanted.fetch_max(arrival.as_nanos() + 1, SeqCst);
    }

    /// The shard must look at `confirmed` afterwards, and is told if that passes `arrival` later.
    fn await_in(&self, shard: usize, arrival: Option<Moment>) {
        let awaited = arrival.map_or(NO_WAITER, |it| it.as_nanos() + 1);
        if self.awaited[shard].load(SeqCst) != awaited {
            self.awaited[shard].store(awaited, SeqCst);
        }
    }
}

//! The global page cache: who owns each page, and the row operations that run there.
//!
//! [`PageCache`] is one shard's share. It is handed operations, messages, storage events and the time,
//! and leaves messages, storage commands and answers in its [`Outbox`]. `README.md` has the
//! protocol and the argument for it.

mod ahead;
mod appetite;
mod batch;
mod bookings;
mod chain;
mod checkpoint;
mod chores;
mod config;
mod contents;
mod copies;
#[cfg(test)]
mod crowd_tests;
mod cut;
mod departures;
mod detour;
mod directory;
mod dispatch;
mod drawers;
mod dropped;
mod epoch;
mod escrow;
mod eviction;
mod execute;
mod floor;
mod followers;
mod full_stores;
mod handover;
mod hoards;
mod hollow;
mod intake;
mod intents;
mod leafwise;
mod line;
mod listing;
mod loads;
mod local_locks;
mod locks;
mod marks;
mod message;
mod monitoring;
mod nomination;
mod outbox;
mod overtaking;
mod page_cache;
mod pending;
mod placement;
mod pledges;
mod pool;
mod programs;
mod quarantine;
mod queue;
mod read_queue;
mod readers;
mod relink;
mod repeats;
mod report;
mod retire;
mod roster;
mod rota;
mod rounds;
mod router;
mod routes;
mod row_locks;
mod runs;
mod sample;
mod shared_copies;
mod sharers;
mod shedding;
mod shrink;
mod site;
mod split;
mod stalls;
mod starvation;
mod survey;
mod tail;
mod usage;
mod vacancies;
mod waiters;
mod waivers;
mod warming;

pub use crate::batch::BATCH as WARMING_BATCH;
pub use crate::bookings::{Place, Turn};
pub use crate::config::{Config, Placement};
pub use crate::departures::Custody;
pub use crate::line::{Awaits, State, Unstamped};
pub use crate::message::{
    Action, Answer, Draft, Interest, Location, Locks, Message, OfferId, Operation, Outcome, Probe,
    REPLAY_NUMBER, Sight, Ticket, Urgency, Verdict, Want,
};
pub use crate::nomination::Nomination;
pub use crate::outbox::{Event, Outbox};
pub use crate::page_cache::PageCache;
pub use crate::pending::PendingWrite;
pub use crate::repeats::{Repeat, Repeats};
pub use crate::report::{Counters, HeldPage, HotPage, Obstacle, QueuedRow, Wait};
pub use crate::shared_copies::SharedCopies;
pub use crate::waivers::WaiverVotes;

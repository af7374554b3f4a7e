//! How plans outlive the DDL that does not concern them.
//!
//! A catalog notes every topic that it is asked about, also in vain. When a thread's next catalog differs in none of
//! those, it takes over the stamp and the notes, and the old one gets a stamp that no one has.
//!
//! **Invariant:** a catalog would give every answer that any catalog has given while it had this stamp. So whatever was worked
//! out from those answers still holds, if it was labelled with the stamp without a wait in between.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidepool_base::{mark, planted};
use tidepool_txn::TopicSet;

use crate::definitions::Topic;

/// Only the thread that made a catalog binds by it, or hands its stamp on.
#[derive(Debug)]
pub(crate) struct Stamp {
    number: AtomicU64,
    pub asked: Arc<TopicSet>,
}

/// Unique in the process, so that a plan which meets another thread's catalog sees the difference.
pub(crate) fn unused_number() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed) + 1
}

impl Stamp {
    pub fn new() -> Stamp {
        Stamp::noting_in(Arc::default())
    }

    pub fn noting_in(asked: Arc<TopicSet>) -> Stamp {
        Stamp { number: unused_number().into(), asked }
    }

    #[inline]
    pub fn number(&self) -> u64 {
        self.number.load(Relaxed)
    }

    #[inline]
    pub fn note(&self, topic: Topic) {
        self.asked.insert(topic.hashed());
    }

    /// The stamp for a catalog that replaces this one's, and differs from it in `changed`.
    pub fn hand_on(&self, mut changed: impl Iterator<Item = Topic>) -> Stamp {
        let is_overlooked = |topic| {
            planted!(sql_plan_outlives_its_definitions)
                && matches!(topic, Topic::Object(_) | Topic::Name(..))
        };
        if changed.any(|topic| self.asked.contains(topic.hashed()) && !is_overlooked(topic)) {
            // A statement that is under way may go on by the new catalog, while its premise has these notes.
            self.asked.insert_all();
            return Stamp::new();
        }
        mark!(plans_outlive_ddl);
        Stamp {
            number: self.number.swap(unused_number(), Relaxed).into(),
            asked: self.asked.clone(),
        }
    }
}

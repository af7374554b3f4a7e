//! The terms on which a key is locked.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Increment, Key, Timestamp, TransactionId};

/// What must be true of a key for its lock to be granted. If it is false, the request is refused.
///
/// A statement that speculates takes one for granted and goes on. The same value later goes with a request for
/// locks or with the commit, and the row's owner checks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Premise {
    /// Nothing, and the answer is to carry the row.
    Fetch,
    /// `Fetch`, in mode `Share` or stronger. It waits only for the row which has the key now, and only while no one
    /// means to delete it. So its statement needs no snapshot.
    Incumbent,
    /// `Incumbent`, for a transaction that shows no one anything before it commits. It may get the
    /// row that an earlier writer, its *predecessor*, has yet to commit: see
    /// [`crate::LockedRow::is_provisional`]. Until that is durable, only `Acquire`, `Glance`, `Sequence` and
    /// `Commit` go ahead, and all fails with [`crate::EngineError::Cascade`] if it never is.
    Successor {
        /// What it expects to do to the row, so that the next writer need not wait to hear. A wrong
        /// forecast costs only time. It is refused rather than wait for a row that fails its guards.
        forecast: Option<Arc<Increment>>,
        /// Set by the node. Not while it may have to give the lock back: all behind it would run again.
        may_follow: bool,
        /// Earlier statements' keys are yet to be locked. A deadlock may be of that making, so this
        /// is its victim.
        is_ahead: bool,
        /// Set by the node: those whose forecasts it has taken on other rows.
        after: Box<[TransactionId]>,
    },
    /// `Fetch`, but refused rather than wait for those who have only locked a row that is there.
    FetchUnlessTaken,
    /// The answer is that of `Fetch`, but nothing is locked.
    Peek,
    /// Nothing, as for an entry of a non-unique index.
    Any,
    /// `Any`, for a commit in a chain. Such claims share a key, and their timestamps order the writes. A
    /// follower must be able to delete the index entry that its predecessor has yet to insert.
    Entry,
    /// There is no row.
    Absent,
    /// And the key was not written after this. It does not wait for long.
    AbsentSince(Timestamp),
    /// There is a row. It waits as `Incumbent` does.
    Present,
    /// No row or lock lies between this key and `last`, and both are on one page. The lock is then
    /// on that whole *gap*, so that a bulk load needs one message and not one for each row. If
    /// not, the answer is `Busy`. Only for a brief lock.
    Vacant {
        last: Key,
        /// Nor may the page have forgotten a deletion after this.
        since: Timestamp,
    },
    /// The increment's guards hold, however other reservations end. The lock is a reservation,
    /// and overlaps with others unless one of the two `is_exclusive` and the earlier has no
    /// timestamp yet.
    Allows { increment: Arc<Increment>, is_exclusive: bool },

    /// `Absent`, for a key that later locks or draws have gone ahead of. That shows only if another transaction has
    /// had the key meanwhile, so the node makes it `AbsentSince` the transaction's beginning.
    Late,
    /// `Any`, for a key that no one looks at without the lock of the row that is written just before.
    Mark,
    /// The transaction holds a lock that writes, or reservations for the additions, so the node asks for none.
    Held,
    /// An exclusive `Allows`, for a transaction that can take its turn on the row later. Beside other increments it is only
    /// *booked*, with no wait: see [`crate::Reply::Booked`]. It is never more than that unless it `may_have_turn`.
    Lazy { increment: Arc<Increment>, may_have_turn: bool },
}

impl Premise {
    pub fn successor(forecast: Option<Arc<Increment>>, is_ahead: bool) -> Premise {
        Premise::Successor { forecast, may_follow: false, is_ahead, after: Box::default() }
    }

    /// For a commit's increment, which overlaps with those of other commits.
    pub fn escrow(increment: Increment) -> Premise {
        Premise::Allows { increment: increment.into(), is_exclusive: false }
    }

    /// Whether it asks for a row that the statement is going to read, and not only for a key.
    pub fn is_for_reading(&self) -> bool {
        matches!(self, Premise::Fetch | Premise::Incumbent | Premise::Successor { .. })
    }
}

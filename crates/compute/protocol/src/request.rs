//! The requests of a transaction, and their replies.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{
    Change, Increment, Key, KeyRange, Row, RowBatch, Timestamp, TransactionId, TreeId,
};

use crate::Premise;
use crate::intent::{Step, Uncommitted, WriterId};
use crate::prepared::{Holdings, TwoPhase};

/// What a [`Request::LockFirst`] has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    pub rows: RowBatch,
    /// For each row, as in [`LockedRow::changed`].
    pub changed: Vec<Timestamp>,
    pub rest: Option<KeyRange>,
}

/// What a [`Request::LockFirst`] does with the free rows that it finds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pick {
    Any,
    /// It passes over all keys but these, which are in order.
    Among(Vec<Key>),
    /// It returns them as the snapshot sees them, and locks none.
    Look,
}

impl Pick {
    pub fn admits(&self, key: &[u8]) -> bool {
        match self {
            Pick::Among(keys) => keys.binary_search_by(|it| it[..].cmp(key)).is_ok(),
            Pick::Any | Pick::Look => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub tree: TreeId,
    pub key: Key,
}

impl RowKey {
    /// The marks of a row that has left its key: for another key, or for good.
    pub const MOVED: u8 = 1;
    pub const DELETED: u8 = 2;
    /// The mark of a row that has stayed, but has given up a key of a unique index.
    pub const RENAMED: u8 = 3;
    /// A row has moved to the key.
    pub const ARRIVED: u8 = 4;
    /// The row was updated under a lock that keeps key shares out, so those must heed the new version.
    pub const SEIZED: u8 = 5;
    /// Beside [`Self::MOVED`], if the row has gone to another partition.
    pub const EMIGRATED: u8 = 8;
    /// Begins the keys that say where a row has moved. Intents of earlier releases may have the marks 6 and 7.
    pub const FORWARD: u8 = 9;
    /// A row has left without such a key.
    pub const UNTRACED: u8 = 10;

    /// The key with one more byte: where `Transaction::delete_and_mark` leaves its mark.
    pub fn marked(&self, mark: u8) -> RowKey {
        let mut marked = self.clone();
        marked.key.extend_from_slice(&[mark]);
        marked
    }
}

/// While this row is there, the cluster is a standby, and its sessions only read.
pub fn standby_mark() -> RowKey {
    RowKey { tree: TreeId::RESTORE_STATE, key: b"standby"[..].into() }
}

/// The [`standby_mark`] of a site that takes no writes, but applies no other's either. Its prepared transactions keep their locks.
pub fn closed_mark() -> Row {
    Row::from_iter([tidepool_base::Field::Bytes(b"closed")])
}

#[derive(Clone, Debug)]
pub enum Request {
    /// A timestamp at or above every commit acknowledged so far, on any node. One round trip.
    /// The rows that it sees are kept until it is released or the transaction ends.
    Snapshot,
    /// The newest timestamp that the shard has heard of. It costs no message. Every later version of every row is kept
    /// until it is released like a snapshot, or the transaction makes another guess or ends.
    Guess,
    /// Moves a snapshot of this transaction back to just before the first change to some ranges, which it had read at its
    /// guess before it took that snapshot. The reply is `Snapshot`.
    Rewind {
        snapshot: Timestamp,
        reads: ReadSet,
    },
    /// Reads rows in parallel, as of a snapshot of this transaction.
    Read {
        rows: Vec<RowKey>,
        snapshot: Timestamp,
        /// See [`Scan::is_guess`].
        is_guess: bool,
    },
    /// The same, but if the rows are large it returns only the first few, and at least one.
    ReadSome {
        rows: Vec<RowKey>,
        snapshot: Timestamp,
        is_guess: bool,
    },
    /// `ReadSome`, for a transaction that has spilled writes to these keys.
    ReadOwn {
        rows: Vec<RowKey>,
        snapshot: Timestamp,
        own: Arc<Uncommitted>,
    },
    /// Reads the first rows of this many leaves, at least one, spread evenly over a tree.
    Sample {
        tree: TreeId,
        leaves: u32,
    },
    /// Has the inner page of each span cut it into smaller ones. The reply has those of each, in order.
    Cut(Vec<Span>),
    /// Reads the newest committed version of one row, with no snapshot: one round trip fewer. It
    /// sees every commit acknowledged before it, so it can stand for a whole statement of READ
    /// COMMITTED that reads nothing else.
    ReadLatest(RowKey),
    /// `ReadLatest` for a hint, which will be checked. It doesn't wait for predecessors.
    Glance(RowKey),
    /// Some committed version of each row, with no wait for any writer. For a rehearsal.
    Glimpse(Vec<RowKey>),
    Scan(Scan),
    /// Gives every node something that the programs of later scans will refer to: see
    /// [`crate::Pushdown::attach`]. It waits for no one, and the reply is `Accompanied`.
    Attach(Arc<[u8]>),
    /// Locks keys, present or absent, and returns their newest committed rows. It takes them in
    /// parallel, but never waits for one while holding a later one that it took itself.
    /// It is refused if it is for several rows of a table that are too wide to bring at once.
    Lock {
        rows: Vec<RowKey>,
        mode: LockMode,
        wait: WaitPolicy,
    },
    /// The head of a queue: locks up to `count` of the first rows of a range that `snapshot` sees, that are still there,
    /// and that no one else has locked. The reply is `Taken`, and has rows unless it has no rest.
    LockFirst {
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        count: u32,
        pick: Pick,
        snapshot: Timestamp,
    },
    /// Gives up all locks and reservations on these keys.
    Unlock(Vec<RowKey>),
    /// Makes the locks on each key no stronger than this.
    Weaken(Vec<(RowKey, LockMode)>),
    /// Reserves an increment for a transaction that stays open, waiting if need be. The commit
    /// writes the additions with [`Premise::Held`].
    Reserve {
        row: RowKey,
        increment: Increment,
        /// It waits for other writers of the row, and they for it, like a lock. But where the later
        /// one reserves too, that wait may end when the earlier has its timestamp, and need not
        /// last through the sync of its log.
        is_exclusive: bool,
    },
    /// Takes locks and reservations of several kinds, waiting as `Lock` does. If one is refused,
    /// none is taken. The reply is `Locked`, with `None` where the premise brings no row.
    Acquire(Vec<KeyLock>),
    /// The same, but it takes none and fails with [`crate::EngineError::WouldWait`] if one is busy.
    TryAcquire(Vec<KeyLock>),
    /// `Acquire`, which may end its wait early.
    AcquireWith(Vec<KeyLock>, Proviso),
    /// `Acquire`, for rows that it has booked, in the order of their statements. These locks pass other bookings, but wait for
    /// the earlier ones to come for their own turns. If one is refused, a holder of the row has broken its booking.
    TakeTurns {
        locks: Vec<KeyLock>,
        /// They are refused if a row may have left its key after this: see [`Booking::since`].
        since: Option<Timestamp>,
        /// The next request, or else this says nothing. The locks then reserve nothing. They keep the rows for those who draw under them, who take their turns and commit
        /// in the order of their first draws. It may go on to anything. A further draw is `Refused` if a later one of those has drawn from that sequence.
        draw: Option<crate::Draw>,
    },
    /// For one that has had no turn since the draw of a [`Request::TakeTurns`], and has shown no one the value. It may then get another rank.
    GiveUpRank,
    /// Keeps pages from forgetting the deletions after this time, while the transaction lasts. The reply is `Unlocked`.
    KeepMarks(Timestamp),
    /// Takes the transaction out of all chains, before it shows anything to its client: it waits
    /// for its predecessors, and withdraws its forecasts. The reply is `Unlocked`.
    LeaveChains,
    /// For one that will roll back: no commit is held for its rank any longer. It keeps its reservations, and may yet verify its premises.
    ForgoRank,
    /// Gives up the rows that are provisional, so that the transaction can go on after a
    /// [`crate::EngineError::Cascade`]. The reply is `Unlocked`.
    Unfollow,
    /// Holds a table lock until the transaction ends.
    TableLock {
        table_lock: TableLock,
        mode: TableLockMode,
        wait: bool,
    },
    /// Gives up a table lock that it has only just closed. The reply is `Unlocked`.
    Reopen(TableLock),
    /// The same for one that it has only just entered.
    Leave(TableLock),
    /// Says which table locks it is about to take as one. Until it has them all, a request for one may fail with
    /// [`crate::EngineError::WouldWait`], to let another go first and so avoid a deadlock. It costs no message, and the reply is `Noted`.
    Intend(Vec<(TableLock, TableLockMode)>),
    /// Lists its locks, for the record of a prepared transaction. It costs no message.
    Holdings,
    /// Says that this transaction's client also runs that one, on the same node, so that whoever
    /// waits for one waits for both. It replaces any earlier companion, and costs no message.
    Accompany(TransactionId),
    /// `Accompany`, from a worker to its leader on any node. It also marks this one as bulk work, whose attachments
    /// are for its own shard.
    Assist(TransactionId),
    /// In place of a commit: logs intents for another transaction of the same client, whose locks on their keys they
    /// replace. The reply is `Committed`, once all are in their pages.
    Spill {
        writer: TransactionId,
        writes: Vec<Write>,
    },
    /// Makes this transaction a delegate, which writes intents in the name of `leader`, on any node. Their locks are not in
    /// each other's way. It is the victim of any deadlock, and does not outlive an era. The reply is `Accompanied`.
    Represent {
        leader: TransactionId,
        writer: WriterId,
    },
    /// For a delegate: drops its writer's intents on these keys whose writes all lie in steps that have been undone.
    /// The reply is `Unlocked`.
    Withdraw {
        rows: Vec<RowKey>,
        steps: std::ops::Range<Step>,
    },
    /// A call on the cluster's [`crate::Dispenser`], about the sequence with this tree. One round
    /// trip. [`crate::SequenceCall::GiveBack`] has its effect even if the transaction ends at once.
    Sequence(TreeId, crate::SequenceCall),
    /// Says that the next requests will be `Acquire` and a draw of one value from this sequence, so
    /// that the engine may overlap them. It changes no answer. The reply is `Noted`, at once.
    DrawEarly(TreeId),
    /// Takes that back, since too much has happened in between. The reply is `Noted`, at once.
    DiscardDraw,
    /// Says that the next requests will be `Acquire`, a draw and the commit. The shared reservations of the first then overlap only with others
    /// like them, and all those commit in the order of their draws. Any other request, or a commit that has been overtaken,
    /// fails with [`crate::EngineError::Cascade`]. `LeaveChains` takes this back, and so does an `Acquire` that fails.
    ///
    /// The reply is `Noted` or `Refused`, at once.
    Rank {
        /// That draw, if it may be made beside the locks, as for `DrawEarly`.
        early: Option<crate::Draw>,
        /// These are made in the same instant, if that one finds values. Its reply is then `DispensedAhead`.
        later: Vec<crate::Draw>,
    },
    /// Whatever the reply, the transaction can do nothing more afterwards, unless the commit
    /// [`Commit::is_tentative`].
    Commit(Commit),
    /// A transaction's last request, whether it has committed, failed or neither. It gives up its
    /// locks, and waits until their owners have, so that no one who is told of its end and then asks
    /// without waiting finds them taken. The reply is `Released`.
    LetGo,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proviso {
    /// It is not known to read these rows, and would sooner have shared them under a rank.
    pub could_rank: bool,
    /// The transaction has gone on ahead of these locks. The request fails with [`crate::EngineError::WouldWait`]
    /// rather than wait long for a row that stands still, unless a crowd waits there.
    pub is_ahead: bool,
    /// No statement may ever ask for some of them, so it fails that way in a crowd too.
    pub is_guess: bool,
    /// And after it has queued for this long, however the rows move.
    pub longest_wait: Option<Duration>,
    /// Its statement may not match the last row once another has written that. In a long queue it is then turned away.
    pub is_conditional: bool,
}

/// One lock of a [`Request::Acquire`].
pub type KeyLock = (RowKey, LockMode, Premise);

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Snapshot(Timestamp),
    Guess(Timestamp),
    /// For `Read` and `ReadLatest`, in the order asked.
    Rows(Vec<Option<Row>>),
    /// Some rows, in the scan's order, and the part of the range still to scan. There may be no
    /// rows and yet a rest.
    Scanned {
        rows: RowBatch,
        rest: Option<KeyRange>,
    },
    Taken(Taken),
    /// In the order asked. `None` is a row that [`WaitPolicy::Skip`] skipped.
    Locked(Vec<Option<LockedRow>>),
    /// `Locked`, where these increments have only been booked.
    Booked(Vec<Option<LockedRow>>, Vec<Booking>),
    Sampled(Vec<SampledLeaf>),
    Cut(Vec<Vec<Span>>),
    Unlocked,
    Released,
    Reserved,
    Entered(crate::SchemaVersion),
    Holdings(Box<Holdings>),
    Accompanied,
    Noted,
    Dispensed(crate::Dispensed),
    /// With the later draws of a [`Request::Rank`], each with its sequence.
    DispensedAhead(crate::Dispensed, Vec<(TreeId, crate::Dispensed)>),
    /// To the draw of a [`Request::TakeTurns`], if it has given the transaction its rank, and to all later ones.
    DispensedInTurn(crate::Dispensed),
    /// To the `Acquire` after a [`Request::Rank`]: it has taken nothing, and had better lock those rows.
    /// To the [`Request::TakeTurns`] of a commit: it has taken nothing, and is to ask again with a rank.
    Unranked,
    Committed,
    /// A reservation or a claim did not hold: the row is missing, present or fails a guard. An
    /// ordinary lock will tell exactly which. After `Commit`, nothing was committed.
    Refused,
    /// `Refused`, to a request with one increment, which has waited. It holds an ordinary lock on that row instead, so that it keeps its place.
    RefusedInPlace,
    /// `Refused`, after a wait without a snapshot, because one of these rows may leave its key or has left it.
    TurnedAway(Vec<Awaited>),
}

/// An increment that has a place in its row's line, and fits beside all others there. It is no lock: the transaction must
/// [take its turn](Request::TakeTurns) before it relies on the row or commits.
#[derive(Clone, Debug, PartialEq)]
pub struct Booking {
    pub row: RowKey,
    pub increment: Arc<Increment>,
    /// Any row that has come to the key after this is another. Pages keep the marks that tell.
    pub since: Timestamp,
    /// Others have just drawn ids under the row. It can commit beside those only with a rank.
    pub is_among_drawers: bool,
}

/// A row that a statement has waited for. Any row that has come to its key after `since` is another.
#[derive(Clone, Debug, PartialEq)]
pub struct Awaited {
    pub row: RowKey,
    pub since: Timestamp,
    /// The wait was for this earlier row of the same request instead.
    pub behind: Option<RowKey>,
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub tree: TreeId,
    pub range: KeyRange,
    pub snapshot: Timestamp,
    /// The transaction of the same node that holds the snapshot, if not the one that asks. The scan
    /// fails if that has lost it, since its table locks have then gone too.
    pub lender: Option<TransactionId>,
    /// The snapshot is a [`Request::Guess`]. The request then fails with
    /// [`crate::EngineError::WrongGuess`], unless a real snapshot would show the same.
    pub is_guess: bool,
    pub reverse: bool,
    /// About how many rows the caller wants now; it may get more or fewer. A large number makes
    /// the engine read many pages in parallel.
    pub wanted_rows: usize,
    /// For [`crate::Pushdown`].
    pub program: Option<Arc<[u8]>>,
    pub uncommitted: Option<Arc<Uncommitted>>,
}

impl Scan {
    /// Forward, and with no program.
    pub fn plain(tree: TreeId, range: KeyRange, snapshot: Timestamp, wanted_rows: usize) -> Scan {
        Scan {
            tree,
            range,
            snapshot,
            is_guess: false,
            lender: None,
            reverse: false,
            wanted_rows,
            program: None,
            uncommitted: None,
        }
    }

    /// It brings keys that have been written, deleted ones too, each with its last timestamp in big-endian order.
    /// The empty key stands for those that a page has forgotten. No [`crate::Pushdown`] has the empty program.
    pub fn of_writes(tree: TreeId, range: KeyRange, snapshot: Timestamp) -> Scan {
        Scan { program: Some(Arc::new([])), ..Scan::plain(tree, range, snapshot, 1) }
    }
}

/// A range of keys, with a hint of where they lie. The spans that one is cut into have exactly its keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub tree: TreeId,
    pub range: KeyRange,
    /// The inner page that can cut it further. Without one, it is a run of leaves.
    pub inner: Option<u64>,
    /// Of such a run.
    pub home: tidepool_base::Incarnation,
    pub leaves: u32,
}

impl Span {
    /// Stands for the root, which the engine knows.
    pub const WHOLE_TREE: u64 = u64::MAX;

    pub fn uncut(tree: TreeId, range: KeyRange) -> Span {
        Span { tree, range, inner: Some(Span::WHOLE_TREE), home: Default::default(), leaves: 0 }
    }
}

/// Where one walk down a tree has ended. Its rows are the newest, of no one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledLeaf {
    pub page: u64,
    /// How many leaves the tree would have if all walks were like this one.
    pub leaves: f64,
    pub row_count: u32,
    /// The first few.
    pub rows: RowBatch,
}

/// PostgreSQL's strengths of row lock, weakest first, with its conflicts. A reservation
/// conflicts as `NoKeyUpdate` does, except with other reservations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    KeyShare,
    Share,
    NoKeyUpdate,
    /// FOR UPDATE. It conflicts as `Update` does, but its holder leaves the row under its keys.
    ForUpdate,
    Update,
    /// `Update`, for a holder that means to take the row from one of its unique keys. An increment is refused
    /// rather than wait for it: with no snapshot, it could not tell the row from a successor.
    Delete,
}

impl LockMode {
    /// Weakest first. Intents store a mode as its place here.
    pub const ALL: [LockMode; 6] = [
        LockMode::KeyShare,
        LockMode::Share,
        LockMode::NoKeyUpdate,
        LockMode::ForUpdate,
        LockMode::Update,
        LockMode::Delete,
    ];

    pub fn conflicts_with(self, other: LockMode) -> bool {
        match self.max(other) {
            LockMode::ForUpdate | LockMode::Update | LockMode::Delete => true,
            LockMode::NoKeyUpdate => self.min(other) != LockMode::KeyShare,
            LockMode::Share | LockMode::KeyShare => false,
        }
    }

    /// Whether it was taken only to lock the row, so that an insert of its key need not wait.
    pub fn only_locks(self) -> bool {
        matches!(self, LockMode::KeyShare | LockMode::Share | LockMode::ForUpdate)
    }

    /// Whether a holder may write the row.
    pub fn writes(self) -> bool {
        self >= LockMode::NoKeyUpdate
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitPolicy {
    Wait,
    /// Fail with [`crate::EngineError::WouldWait`].
    Fail,
    Skip,

    /// Answer as `Skip` would, but lock nothing.
    Peek,
    /// For an insert: rather than wait for those who have only locked a row that is there, the
    /// request is refused.
    UnlessTaken,
    /// `Peek`, once those holders have let go whose end anyone may have heard of. It asks each holder.
    Probe,
    /// For one key: `Wait`, but it is refused as soon as the key has been written after this snapshot.
    UnlessWrittenAfter(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockedRow {
    /// Under `KeyShare`, others may go on changing the row, but not delete it.
    pub row: Option<Row>,
    /// When the key was last written, if only by deleting what was not there. Above a live
    /// snapshot exactly if that was after it.
    pub changed: Timestamp,
}

impl LockedRow {
    /// Its writer has no timestamp yet, and may never commit.
    pub fn is_provisional(&self) -> bool {
        self.changed == Timestamp::MAX
    }
}

/// A lock for the whole cluster that is free to share and costly to close: what guards a table
/// against DDL. Waits for table locks take part in deadlock detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableLock {
    /// Keeps apart the ids of tables, advisory locks and so on.
    pub space: u8,
    pub id: u64,
}

impl TableLock {
    /// What its closers lock, and so take turns.
    pub fn row(self) -> RowKey {
        let mut key = tidepool_base::Key::new();
        key.push(self.space);
        key.extend_from_slice(&self.id.to_be_bytes());
        RowKey { tree: TreeId::TABLE_LOCKS, key }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableLockMode {
    Shared,
    /// Closes the table lock on every node, and waits for all other transactions inside to end.
    Exclusive,
    /// Only waits for those who are inside now. It keeps no one out, and holds nothing afterwards.
    Outwait,
}

/// Who has waited so long for a lock would notice the loss of their place in the queue.
pub const LONG_WAIT: Duration = std::time::Duration::from_millis(20);

#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// At most one for each key, in the order of the statements that made them.
    pub writes: Vec<Write>,
    /// For some writes of whole rows, by index: the edits that made them of the rows that their locks returned.
    pub edits: Vec<(usize, tidepool_base::Edits)>,
    /// Rows that must exist, and are locked `KeyShare` along with the claims: foreign keys.
    pub required: Vec<RowKey>,
    /// Keys that must have had no row since the transaction began. They are locked `Share` likewise.
    pub missing: Vec<RowKey>,
    /// For SERIALIZABLE.
    pub reads: Option<ReadSet>,
    /// If its claims are refused, cancelled or deadlocked, the transaction stays open with the
    /// locks that it had before. Not with `reads`.
    pub is_tentative: bool,
    /// For a tentative one: it fails with [`crate::EngineError::WouldWait`] if a claim is busy.
    pub never_waits: bool,
    /// See [`Proviso::is_ahead`].
    pub is_ahead: bool,
    /// See [`Proviso::longest_wait`].
    pub longest_wait: Option<Duration>,
    /// Whether the rows that it holds may go to [`Premise::Successor`]s before it is durable.
    pub may_pass_on: bool,
    /// It is refused unless this still holds when all its claims are granted. After a [`LONG_WAIT`] in a queue it fails
    /// with [`crate::EngineError::DefinitionsChanged`] instead, and the transaction stays open with locks on their keys.
    pub schema: Option<crate::SchemaPremise>,
    /// It counts only if the transaction has closed a table lock.
    pub redefinition: crate::Redefinition,
    /// It repeats a commit of another cluster, with a little added. That one kept to the limit on a
    /// record's size, so this one is not refused for it.
    pub is_history: bool,
    pub two_phase: Option<Arc<TwoPhase>>,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub row: RowKey,
    pub change: Change,
    /// On what terms the commit locks the key. All claims are made in one round trip.
    pub claim: Premise,
}

/// What was read at a snapshot or a guess. A commit fails if another transaction has written there since.
#[derive(Clone, Debug)]
pub struct ReadSet {
    pub snapshot: Timestamp,
    pub ranges: Vec<(TreeId, KeyRange)>,
}

/// Where a transaction's row operations ran, for EXPLAIN ANALYZE.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub local_hits: u64,
    pub remote_operations: u64,
    pub page_transfers: u64,
    pub store_reads: u64,
    /// How often it had to wait for an answer before it could go on, and for how long in all.
    pub round_trips: u64,
    pub waited: Duration,
    /// The locks on rows that are in demand, or that came with a provisional row.
    pub contended_locks: u64,
    /// How often it has been among the waiters for a row.
    pub queued_locks: u64,
}

impl Cost {
    /// Of this work and then the other.
    pub fn then(self, other: Cost) -> Cost {
        Cost {
            local_hits: self.local_hits + other.local_hits,
            remote_operations: self.remote_operations + other.remote_operations,
            page_transfers: self.page_transfers + other.page_transfers,
            store_reads: self.store_reads + other.store_reads,
            round_trips: self.round_trips + other.round_trips,
            waited: self.waited + other.waited,
            contended_locks: self.contended_locks + other.contended_locks,
            queued_locks: self.queued_locks + other.queued_locks,
        }
    }

    /// Of both at the same time.
    pub fn beside(self, other: Cost) -> Cost {
        let round_trips = self.round_trips.max(other.round_trips);
        Cost { round_trips, waited: self.waited.max(other.waited), ..self.then(other) }
    }
}

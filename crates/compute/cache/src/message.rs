//! Row operations, their outcomes, and all else that caches say to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{
    Change, Incarnation, Key, KeyRange, PageId, Row, RowBatch, Timestamp, TransactionId, TreeId,
    planted,
};
use tidepool_btree::{Link, Page, Position};
use tidepool_protocol::intent::{Uncommitted, WriterId};
use tidepool_protocol::prepared::Hold;
use tidepool_protocol::{LockMode, LockedRow, Pick, Premise, Taken};

use crate::bookings::{Place, Turn};
use crate::contents::Contents;
use crate::intents::WriterState;
use crate::line::{Awaits, State, Unstamped};
use crate::local_locks::SharedLock;
use crate::nomination::{Grant, Nomination};

/// Numbers a transaction's operations. It also names the lock that an operation was granted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ticket(pub u64);

impl Ticket {
    /// For an operation that wants no answer.
    pub const NONE: Ticket = Ticket(0);
}

/// The transaction in whose name a replay installs. Number 0 is the cache's, for its errands.
pub const REPLAY_NUMBER: u64 = 1;

/// Something to do on a page, on its way to the page's owner.
#[derive(Debug, Serialize, Deserialize)]
pub struct Operation {
    pub transaction: TransactionId,
    pub ticket: Ticket,
    /// The right page, one to its left, or a retired one.
    pub page: PageId,
    /// Steps to the right since its node last routed it.
    pub steps: u8,
    pub waited_for_store: bool,
    /// It has been among the waiters for a row.
    pub has_queued: bool,
    pub action: Action,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Action {
    Read {
        key: Key,
        snapshot: Timestamp,
        /// It must be refused unless a snapshot taken now would show the same.
        is_guess: bool,
        /// As for a scan.
        is_bulk: bool,
        /// One of many at once, so a large row gets [`Outcome::Large`].
        is_batched: bool,
        uncommitted: Option<Arc<Uncommitted>>,
    },
    ReadNewest {
        key: Key,
    },
    /// The newest installed version, whoever is writing the row.
    Glimpse {
        key: Key,
        is_batched: bool,
    },
    /// Reads the part of `range` that lies on the first page.
    Scan {
        range: KeyRange,
        snapshot: Timestamp,
        is_guess: bool,
        reverse: bool,
        /// Part of a long scan, which says nothing about where the page belongs.
        is_bulk: bool,
        /// One of many at once, so it stops short of a large row.
        is_batched: bool,
        program: Option<Arc<[u8]>>,
        uncommitted: Option<Arc<Uncommitted>>,
    },
    /// Looks on the first page of `range` for writes above `after` and at or below `through`.
    Validate {
        range: KeyRange,
        after: Timestamp,
        through: Timestamp,
    },
    Lock {
        key: Key,
        want: Want,
        wait: bool,
    },
    /// Locks up to `count` free rows, on the first page of `range` that has any (`queue.rs`).
    LockFirst {
        range: KeyRange,
        mode: LockMode,
        count: u32,
        pick: Pick,
        snapshot: Timestamp,
        /// See [`Want::outwaits_ended`].
        outwaits_ended: bool,
        /// How often it may yet ask those who have come to its rows while it asked others.
        rounds_left: u8,
    },
    /// Ends the wait of a `Lock`, if it is waiting when this arrives.
    Cancel {
        key: Key,
        waiting: Ticket,
    },
    /// Lets a `Lock` that is waiting go past the booking of `blocker`, which is in a deadlock with it (`bookings.rs`).
    Reorder {
        key: Key,
        waiting: Ticket,
        blocker: TransactionId,
    },
    /// The transaction has drawn under the row, and got this rank (`drawers.rs`).
    RankBooking {
        key: Key,
        rank: u64,
    },
    /// A transaction closes its bookings for as long as it waits for a lock, whose holder may be waiting for them.
    OpenBooking {
        key: Key,
        is_open: bool,
    },
    Release {
        key: Key,
        locks: Locks,
    },
    /// The transaction's increments of the key have reached this state (`line.rs`).
    Advance {
        key: Key,
        state: State,
        /// The nominee that it has given the row itself.
        answered: Option<Grant>,
    },
    /// Says what the transaction, which holds the key, will write there (`chain.rs`).
    Offer {
        key: Key,
        version: Ticket,
        draft: Draft,
    },
    /// Applies a durable change, and releases the transaction's locks on the key.
    Install {
        key: Key,
        timestamp: Timestamp,
        change: Change,
        /// No one is known to wait for the lock that it ends. If someone comes to, the owner says so.
        #[serde(skip)]
        may_linger: bool,
    },
    /// Installs the rows that fill a gap, of which `key` is the first, and releases the gap.
    Fill {
        key: Key,
        timestamp: Timestamp,
        rows: RowBatch,
    },
    /// Tells this very page that the transaction will not commit within `sight`.
    Clear {
        sight: Sight,
    },
    /// Walks down from this very page, which stands for `leaves` pages of its level.
    Sample {
        fraction: f64,
        leaves: f64,
    },
    /// Asks for a copy of this very inner page.
    FetchRoute,
    /// Walks right from this very page, towards `until` or the end, and collects the links.
    Survey {
        until: Option<Key>,
        links: Vec<Link>,
        most_links: usize,
    },
    /// Adds a link to the inner page at `level` that covers it.
    AddLink {
        level: u8,
        link: Link,
    },
    /// Removes a link to a retired page from the inner page that covers it.
    RemoveLink {
        link: Link,
    },
    /// Retires the leaf that starts here if it may be, or else drops deleted rows from its image.
    Retire {
        start: Key,
    },
    /// Carries an operation from a retired page to its heir.
    Detour(Box<Detour>),
    /// Tells this very page, which is retired, where detours should start.
    NameHeir {
        heir: u64,
        /// The heir has stored its rows, so it may drop them.
        is_absorbed_for_good: bool,
    },
    /// Installs durable intents in place of the locks on their keys, which are in order. It goes on to the right with those
    /// that lie beyond the page.
    Intend {
        intents: Vec<(Key, Row)>,
        timestamp: Timestamp,
        /// See [`Want::principal`].
        principal: Option<TransactionId>,
        /// In whose name the intents are locks, if not the principal's.
        leader: Option<TransactionId>,
        /// Some were installed on another page.
        has_strayed: bool,
    },
    /// Asks how the writer with this outcome key stands. It waits for one that has asked for its timestamp.
    Inquire {
        key: Key,
    },
    /// Asks this very inner page for the spans of its children.
    Cut {
        range: KeyRange,
    },
    /// A `Lock` that fetches its row and does not wait, for each of these keys, which are in order. Their tickets count up
    /// from the operation's (`leafwise.rs`).
    LockMany {
        keys: Vec<Key>,
        want: Want,
    },
    /// Drops a writer's intents on the key whose writes all lie in these steps, which it has undone.
    Withdraw {
        key: Key,
        writer: WriterId,
        steps: std::ops::Range<tidepool_protocol::intent::Step>,
    },
    /// An `Install` for each of these keys, which are in order. It goes on to the right as `Intend` does.
    InstallMany {
        changes: Vec<(Key, Change)>,
        timestamp: Timestamp,
        has_strayed: bool,
    },
    /// Grants a prepared transaction its locks on the key, whoever else holds it (`pledges.rs`).
    Pledge {
        key: Key,
        prepared: TransactionId,
        holds: Box<[Hold]>,
    },
    /// Makes those locks the transaction's own.
    Redeem {
        key: Key,
        prepared: TransactionId,
    },
    /// Has the key's leaf loaded, unless it is known to have its pending writes (`pending/keeper.rs`).
    Drain {
        key: Key,
        walk: usize,
    },
}

impl Action {
    /// Where among the keys it belongs, unless it is addressed to one particular page.
    #[inline]
    pub(crate) fn position(&self) -> Option<Position<'_>> {
        match self {
            Action::Read { key, .. }
            | Action::ReadNewest { key }
            | Action::Glimpse { key, .. }
            | Action::Lock { key, .. }
            | Action::Cancel { key, .. }
            | Action::Reorder { key, .. }
            | Action::OpenBooking { key, .. }
            | Action::RankBooking { key, .. }
            | Action::Release { key, .. }
            | Action::Advance { key, .. }
            | Action::Offer { key, .. }
            | Action::Install { key, .. }
            | Action::Fill { key, .. }
            | Action::Pledge { key, .. }
            | Action::Redeem { key, .. }
            | Action::Inquire { key }
            | Action::Withdraw { key, .. }
            | Action::Drain { key, .. }
            | Action::Retire { start: key }
            | Action::RemoveLink { link: Link { start: key, .. } }
            | Action::AddLink { link: Link { start: key, .. }, .. } => Some(Position::At(key)),
            Action::Scan { range, reverse, .. } => Some(Position::first_in(range, *reverse)),
            Action::Validate { range, .. } | Action::LockFirst { range, .. } => {
                Some(Position::At(&range.start))
            }
            Action::Detour(detour) => Some(detour.position()),
            Action::Intend { intents, .. } => intents.first().map(|(key, _)| Position::At(key)),
            Action::LockMany { keys, .. } => keys.first().map(|key| Position::At(key)),
            Action::InstallMany { changes, .. } => {
                changes.first().map(|(key, _)| Position::At(key))
            }
            Action::Clear { .. }
            | Action::Sample { .. }
            | Action::Cut { .. }
            | Action::FetchRoute
            | Action::Survey { .. }
            | Action::NameHeir { .. } => None,
        }
    }

    /// A client can ask for a key of any length, though it can store none that is long.
    #[inline]
    pub(crate) fn shorten_keys(&mut self) {
        match self {
            Action::Read { key, .. }
            | Action::ReadNewest { key }
            | Action::Glimpse { key, .. }
            | Action::Lock { key, .. }
            | Action::Cancel { key, .. }
            | Action::Reorder { key, .. }
            | Action::OpenBooking { key, .. }
            | Action::RankBooking { key, .. }
            | Action::Release { key, .. }
            | Action::Pledge { key, .. }
            | Action::Redeem { key, .. }
            | Action::Advance { key, .. } => key.shorten(),
            Action::LockMany { keys, .. } => keys.iter_mut().for_each(Key::shorten),
            Action::Scan { range, .. } | Action::Validate { range, .. } => {
                range.start.shorten();
                range.end.iter_mut().for_each(Key::shorten);
            }
            _ => {}
        }
    }

    pub(crate) fn level(&self) -> u8 {
        match self {
            Action::AddLink { level, .. } => *level,
            Action::RemoveLink { .. } => 1,
            _ => 0,
        }
    }

    pub(crate) fn installs(&self) -> bool {
        matches!(
            self,
            Action::Install { .. }
                | Action::InstallMany { .. }
                | Action::Fill { .. }
                | Action::Intend { .. }
        )
    }

    /// Whether it is upkeep, or part of a long read.
    pub(crate) fn is_background(&self) -> bool {
        match self {
            Action::Read { is_bulk, .. } | Action::Scan { is_bulk, .. } => *is_bulk,
            Action::Retire { .. } | Action::RemoveLink { .. } | Action::NameHeir { .. } => true,
            Action::Drain { .. } => true,
            Action::Detour(detour) => detour.operation.action.is_background(),
            _ => false,
        }
    }

    pub(crate) fn is_batched(&self) -> bool {
        match self {
            Action::Read { is_batched, .. }
            | Action::Glimpse { is_batched, .. }
            | Action::Scan { is_batched, .. } => *is_batched,
            _ => false,
        }
    }

    /// Whether a copy of the page can answer it.
    pub(crate) fn only_reads(&self) -> bool {
        matches!(
            self,
            Action::Read { .. }
                | Action::ReadNewest { .. }
                | Action::Glimpse { .. }
                | Action::Scan { .. }
                | Action::Validate { .. }
        )
    }
}

/// An operation on its way round a retired page (`detour.rs`).
#[derive(Debug, Serialize, Deserialize)]
pub struct Detour {
    pub(crate) operation: Operation,
    /// The retired page that the operation met.
    pub(crate) first: Estate,
    /// The last one that the detour has met itself, which is dealt with before.
    pub(crate) other: Option<Estate>,
    /// The leaf from which it has just stepped right.
    pub(crate) came_from: Option<u64>,
    pub(crate) steps_right: u32,
    /// How far it had walked when it last took a shortcut, which may yet prove a dead end.
    pub(crate) furthest: Option<Link>,
}

/// A copy of a retired page. It can't go stale, except for its guess at the heir.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Estate {
    pub(crate) number: u64,
    #[serde(with = "tidepool_btree::with_intents")]
    pub(crate) page: Page,
    /// The pending writes to its keys, once they have been asked for.
    pub(crate) pending: Option<Vec<crate::pending::PendingWrites>>,
}

impl Detour {
    pub(crate) fn estate(&self) -> &Estate {
        self.other.as_ref().unwrap_or(&self.first)
    }

    pub(crate) fn estate_mut(&mut self) -> &mut Estate {
        self.other.as_mut().unwrap_or(&mut self.first)
    }

    pub(crate) fn position(&self) -> Position<'_> {
        Position::Before(&self.estate().page.range.start)
    }
}

impl Operation {
    pub(crate) fn new(
        transaction: TransactionId,
        ticket: Ticket,
        page: PageId,
        action: Action,
    ) -> Operation {
        Operation {
            transaction,
            ticket,
            page,
            steps: 0,
            waited_for_store: false,
            has_queued: false,
            action,
        }
    }

    pub(crate) fn position(&self) -> Position<'_> {
        self.action.position().expect("only keyed operations are routed")
    }

    /// The keys that it reads, and the commits that it must see there.
    pub(crate) fn read_set(&self) -> (KeyRange, Sight) {
        match &self.action {
            Action::Read { key, snapshot, is_guess: false, .. } => {
                (KeyRange::only(key.clone()), Sight::Through(*snapshot))
            }
            Action::Scan { range, is_guess: true, .. } if !planted!(guess_taken_for_snapshot) => {
                (range.clone(), Sight::StampedBefore(self.transaction, self.ticket))
            }
            Action::Read { key, .. } | Action::ReadNewest { key } | Action::Inquire { key } => {
                (KeyRange::only(key.clone()), Sight::StampedBefore(self.transaction, self.ticket))
            }
            Action::Scan { range, snapshot: through, .. }
            | Action::Validate { range, through, .. } => (range.clone(), Sight::Through(*through)),
            Action::Lock { key, want: Want { outwaits_ended: true, .. }, .. } => (
                KeyRange::only(key.clone()),
                Sight::EndedBefore(self.transaction, self.ticket, None),
            ),
            Action::LockFirst { range, snapshot, .. } => {
                (range.clone(), Sight::EndedBefore(self.transaction, self.ticket, Some(*snapshot)))
            }
            Action::Lock { key, .. } => {
                (KeyRange::only(key.clone()), Sight::KnownBefore(self.transaction, self.ticket))
            }
            other => unreachable!("{other:?} waits for no writer"),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Draft {
    /// The transaction has begun its commit, and writes this.
    Row(Row),
    /// It has begun its commit, and writes what it forecast.
    AsForecast,
    /// No one may count on what it offered before.
    Withdrawn,
}

/// Names a row that a transaction has offered to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OfferId {
    pub transaction: TransactionId,
    pub version: Ticket,
}

/// Tells a follower how the offer that it took has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Verdict {
    /// The number of the follower, on its own node.
    pub follower: u64,
    pub offer: OfferId,
    /// If not, the follower can never commit, and has lost its lock.
    pub is_durable: bool,
}

/// The lock that an operation asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    pub mode: LockMode,
    pub premise: Premise,
    /// The transaction will commit or let go without waiting for any other. So readers may simply
    /// wait for it, where they would otherwise have to ask it.
    pub is_brief: bool,
    /// A commit asks for it, so no client hears of the answer or holds the lock.
    pub is_claim: bool,
    /// A shared reservation whose holder draws an id under it. It overlaps only with its like, which the coordinator commits in order.
    pub is_ranked: bool,
    /// But a ranked one and an unranked one overlap if both have this: a rank that can run again, and a claim that can follow it.
    pub may_mix: bool,
    /// See [`tidepool_protocol::Proviso::could_rank`].
    pub could_rank: bool,
    /// One of very many: it is not to drag its page to a node that has all the SQL to do already.
    pub is_bulk: bool,
    /// The transaction that it writes intents for. Their locks are not in each other's way.
    pub principal: Option<TransactionId>,
    /// If its transaction spills: whose intents are locks that it holds already.
    pub writer: Option<WriterId>,
    /// For one that asks again after an eviction, or a wait for another row: only the row that had the key at this time will do.
    pub incumbent_at: Option<Timestamp>,
    /// If it is an increment: the state in which it enters the row's line.
    pub state: State,
    pub awaits: Awaits,
    pub turn: Turn,
    pub interest: Interest,
    /// It first waits for the releases of those holders that have ended, or whose commits are being logged.
    pub outwaits_ended: bool,
    /// Rather than bring a wider row, it is answered with [`Outcome::Large`].
    pub most_bytes: Option<u32>,
    /// Its transaction has gone on ahead of the lock, and is to be sent back from a long wait (`stalls.rs`).
    pub is_ahead: bool,
    /// See [`tidepool_protocol::Proviso::is_guess`].
    pub is_guess: bool,
    /// An increment that would take an ordinary lock if it were refused: see [`Outcome::RefusedInPlace`].
    pub keeps_place: bool,
}

/// Whether a waiter still wants the row once another has written it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Interest {
    Lasting,
    /// Not if that was after [`Want::incumbent_at`], which is its snapshot. It is refused.
    WhileUnchanged,
    /// Only if the row still matches its statement. From a long queue it is turned away to look.
    Conditional,
}

impl Want {
    pub fn new(mode: LockMode, premise: Premise) -> Want {
        Want {
            mode,
            premise,
            is_brief: false,
            is_claim: false,
            is_ranked: false,
            may_mix: false,
            could_rank: false,
            is_bulk: false,
            principal: None,
            writer: None,
            incumbent_at: None,
            state: State::Open,
            awaits: Awaits::All(State::Stamped),
            turn: Turn::Ordinary,
            interest: Interest::Lasting,
            outwaits_ended: false,
            most_bytes: None,
            is_ahead: false,
            is_guess: false,
            keeps_place: false,
        }
    }

    /// Those under which the transaction that wants this may have locks.
    pub(crate) fn names(
        &self,
        transaction: TransactionId,
    ) -> impl Iterator<Item = TransactionId> + use<> {
        std::iter::once(transaction).chain(self.principal)
    }

    /// Whether it no longer wants a key that was written at this time.
    pub fn is_outdated_by(&self, written: Timestamp) -> bool {
        self.interest == Interest::WhileUnchanged && self.incumbent_at < Some(written)
    }

    /// The size of what the lock would bring, if that is more than its asker has room for.
    pub fn excess(&self, key: &[u8], leaf: &tidepool_btree::Leaf) -> Option<usize> {
        let most = self.most_bytes? as usize;
        let own = leaf.intents().at(key).iter().filter(|it| Some(it.writer) == self.writer);
        let row_bytes = leaf.newest(key).0.map_or(0, |row| row.len());
        Some(row_bytes + own.map(|it| it.memory_bytes()).sum::<usize>()).filter(|&it| it > most)
    }

    /// A delegate's claim that a key is free is then refused, whatever the intent says.
    pub fn finds_own_intent(&self, key: &[u8], leaf: &tidepool_btree::Leaf) -> bool {
        leaf.intents().at(key).iter().any(|it| Some(it.writer) == self.writer)
            && !planted!(claim_passes_own_intent)
    }

    /// Its leader can take the rows in order instead, so it gives way in a deadlock.
    pub fn is_of_delegate(&self) -> bool {
        self.principal.is_some() && self.writer.is_some()
    }

    /// The holder may take the row from its key without asking for more. No one waits for it without a snapshot.
    pub fn may_take_row(&self) -> bool {
        self.mode == LockMode::Delete
    }

    /// It asks nothing of the row, and relies on some other lock. So intents are not in its way.
    pub fn is_blind(&self) -> bool {
        matches!(self.premise, Premise::Any | Premise::Entry)
    }

    /// Whether its statement has no snapshot, by which to tell its row from another that takes the key.
    pub fn lacks_snapshot(&self) -> bool {
        matches!(
            self.premise,
            Premise::Allows { .. }
                | Premise::Incumbent
                | Premise::Successor { .. }
                | Premise::Present
        )
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Outcome {
    Row(Option<Row>),
    /// Several increments of the row may be committing, and only a snapshot can settle which count.
    NeedsSnapshot,
    Rows {
        rows: RowBatch,
        rest: Option<KeyRange>,
    },
    Taken(Box<Taken>),
    Unchanged {
        rest: Option<KeyRange>,
    },
    Changed {
        /// `None` if the page has only forgotten a deletion, of whatever key.
        first: Option<Timestamp>,
        rest: Option<KeyRange>,
    },
    WrongGuess,
    Sampled(Box<tidepool_protocol::SampledLeaf>),
    Granted(Option<LockedRow>),
    /// Grants a reservation on a row that is in demand, where [`Action::Advance`] pays.
    Entered(Unstamped),
    /// Grants a lock on a row that has a chain, where [`Action::Offer`] pays.
    Chained {
        row: LockedRow,
        /// Whose the row is, if it is provisional.
        predecessor: Option<OfferId>,
        /// That one has yet to begin its commit.
        is_forecast: bool,
        /// How many other writers hold the row or wait for it.
        crowd: u16,
    },
    /// The lock would have to wait, and was told not to.
    Busy,
    /// The lock's condition is false of the committed row.
    Refused,
    Cancelled,
    Released,
    Installed,
    SnapshotTooOld,
    TreeDropped,
    /// The tree is quarantined.
    PageLost,
    /// The row has so many bytes. Its reader asks again when it has room for them.
    Large(usize),
    /// `Busy`, to one that lacks a snapshot. Its row was last written then, and no one means to take it from its key.
    Occupied(Timestamp),
    /// `Refused`, to one that has waited for a row which may leave its key after this time, or has.
    TurnedAway(Timestamp),
    /// `Installed`, but not all on one page.
    Strayed,
    Writer(WriterState),
    Cut(Vec<tidepool_protocol::Span>),
    /// `Granted`, for the first keys of a `LockMany`. One that is `None` has an answer of its own.
    GrantedMany(Vec<Option<LockedRow>>),
    /// `TurnedAway`, to one that has only just arrived: see [`Want::incumbent_at`].
    TooLate(Timestamp),
    /// No answer yet: it still waits, but [`Want::is_ahead`], and the row stands still.
    Stalled,
    /// No answer yet: the row that it may wait for was written then, and may have come to its key only just before.
    Dated(Timestamp),
    /// `Refused`, to a ranked reservation on a row that others pass along a chain.
    JoinChain,
    /// A shared reservation is granted beside several others, or beside one of the other kind ([`Want::may_mix`]).
    Shared {
        crowd: u16,
        /// Nothing that was asked for beside it will do then.
        is_mixed: bool,
    },
    /// An increment has waited, and no longer fits. It has been granted an ordinary lock instead, ahead of those who came after it.
    RefusedInPlace,
    /// `Refused`, to a commit's turn that has no rank on a row under which others keep drawing. It had better come again with one.
    AmongDrawers,
    /// A lazy increment has this place in its row's line (`bookings.rs`). The row was last written at that time.
    Booked {
        place: Place,
        changed: Timestamp,
        is_among_drawers: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The number of the transaction, on the node that gets the answer.
    pub transaction: u64,
    pub ticket: Ticket,
    pub page: PageId,
    pub waited_for_store: bool,
    pub has_queued: bool,
    pub moves_page: bool,
    /// A timestamp or a draw above this is as good as one that is taken after this answer: see `floor.rs`.
    pub floor: Option<Timestamp>,
    pub outcome: Outcome,
}

/// Where an operation ran, and so where the next one for the same key should try first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Location {
    pub page: u64,
    pub node: Incarnation,
}

/// The commits that a read must see. `readers.rs` relies on `Through` sorting first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sight {
    Through(Timestamp),
    /// Those that anyone could have heard of, or followed on a row, when this operation began.
    KnownBefore(TransactionId, Ticket),
    /// Those that had asked for their timestamp when this operation arrived.
    StampedBefore(TransactionId, Ticket),
    /// `KnownBefore`, and rollbacks too. It is about all their locks, and not only those that write.
    /// With a snapshot, it has all through that as well.
    EndedBefore(TransactionId, Ticket, Option<Timestamp>),
}

impl Sight {
    /// Whether a commit that is outside this is outside `other` too.
    pub(crate) fn includes(self, other: Sight) -> bool {
        match (self, other) {
            (Sight::Through(own), Sight::Through(other)) => other <= own,
            _ => self == other,
        }
    }
}

/// A reader's question to a transaction whose lock it met: might you commit within `sight`?
/// "No" is an [`Action::Clear`]. "Yes" needs no answer, since the install will come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub transaction: TransactionId,
    pub page: PageId,
    pub sight: Sight,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Operation(Operation),
    Answer(Answer),
    Probe(Probe),
    Verdict(Verdict),

    /// This leaf is a busy tail, and has been split into these pieces. The last reaches to `end`.
    SplitAhead {
        page: PageId,
        links: Vec<Link>,
        end: Option<Key>,
    },
    /// Your operation had to step right to this page, at this level.
    Hint {
        tree: TreeId,
        level: u8,
        link: Link,
    },
    /// Your operation came to this retired page.
    Retired {
        tree: TreeId,
        link: Link,
    },
    /// Your operation has stepped so often that your routes must be stale. Route it again.
    Returned {
        operation: Box<Operation>,
        level: u8,
        reached: Link,
    },
    /// Answers `Survey`, with the pages that it saw and the one after them.
    Surveyed {
        tree: TreeId,
        links: Vec<Link>,
        next: Option<Link>,
    },
    /// Answers `FetchRoute`. There is no copy if the tree was dropped, or is quarantined.
    Route {
        page: PageId,
        copy: Option<Box<Page>>,
    },
    /// Some lock on this tree can no longer be ended in the usual way (`dropped.rs`).
    TreeDropped {
        tree: TreeId,
    },
    Quarantine(crate::quarantine::Quarantine),

    /// Owner to home: hold back operations for this page, and tell me when you do.
    MayMove {
        page: PageId,
    },
    /// Home to owner: go ahead.
    Move {
        page: PageId,
    },
    /// Old owner to new owner.
    Page {
        page: PageId,
        contents: Box<Contents>,
    },
    /// New owner to old owner: I count the page's unsaved changes now.
    PageReceived {
        mark: Option<Timestamp>,
    },
    /// New owner to home.
    Arrived {
        page: PageId,
    },
    /// Owner to home: the page is in the stores, and I no longer have it.
    Evicted {
        page: PageId,
    },
    /// To the home of a page that a split is about to create.
    Register {
        page: PageId,
    },
    Registered {
        page: PageId,
    },

    /// A read right.
    Copy {
        page: PageId,
        #[serde(with = "tidepool_btree::with_intents")]
        copy: Box<Page>,
    },
    /// A lesser read right: this leaf has no rows.
    Vacancy {
        page: PageId,
        range: KeyRange,
    },
    /// Ends the copy of a page, and any vacancy in this range.
    Revoke {
        page: PageId,
        vacancies: Option<KeyRange>,
    },
    Revoked {
        page: PageId,
    },

    /// Someone waits here for your transaction, so its installs must not linger.
    Awaited {
        transaction: u64,
    },
    Nomination(Box<Nomination>),
    /// A lock that was granted under a copy. It comes before the word that the copy is gone.
    Surrendered(SharedLock),
    Waiver(TreeId, crate::waivers::WaiverMessage),
    Pending(crate::pending::PendingMessage),
    Listing(crate::listing::ListingMessage),
}

/// Whether a message is worth a frame of its own, or can ride along with the next that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A client is waiting for it.
    Now,
    /// A client might come to.
    Soon,
    Whenever,
}

impl Message {
    pub fn passes_on_hot_row(&self) -> bool {
        matches!(
            self,
            Message::Nomination(_)
                | Message::Answer(Answer { outcome: Outcome::Entered(_), .. })
                | Message::Operation(Operation {
                    action: Action::Advance { state: State::Stamped, .. }
                        | Action::Offer { draft: Draft::Row(_), .. },
                    ..
                })
        )
    }

    pub fn urgency(&self) -> Urgency {
        match self {
            Message::Answer(Answer { outcome: Outcome::Installed, .. })
            | Message::Hint { .. }
            | Message::Retired { .. }
            | Message::PageReceived { .. }
            | Message::Evicted { .. } => Urgency::Whenever,
            Message::Operation(Operation {
                action: Action::Install { may_linger: true, .. },
                ..
            }) => Urgency::Soon,
            _ => Urgency::Now,
        }
    }
}

/// Which of a transaction's locks on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Locks {
    All,
    /// All those of a transaction that has failed before its client heard anything of it.
    Unheard,
    One(Ticket),
    /// A lock in this mode takes their place.
    Above(LockMode),
    /// None, but from now on takers ask their holder whether it has ended.
    TakersPrivilege,
}

impl Locks {
    pub(crate) fn include(self, grant: Ticket, mode: LockMode) -> bool {
        match self {
            Locks::All | Locks::Unheard => true,
            Locks::One(one) => grant == one,
            Locks::Above(kept) => mode > kept,
            Locks::TakersPrivilege => false,
        }
    }
}

//! A transaction's life on its own shard: its requests, their replies, and its end.
//!
//! A [`Transaction`] is a state machine, whose state is its [`Work`]. Each kind of work has a file.
//! What outlasts a request belongs to its *parts*, whose fields are private. The transaction calls them, and never they it.
//! A transaction acts through the shard's [`Services`], and never sees another. `open.rs` keeps them all.

pub(crate) mod acquire;
pub(crate) mod claims;
pub(crate) mod commit;
pub(crate) mod cut;
pub(crate) mod drawing;
pub(crate) mod following;
pub(crate) mod forwarding;
pub(crate) mod handover;
pub(crate) mod held;
pub(crate) mod horizon;
pub(crate) mod leafwise;
pub(crate) mod misfits;
pub(crate) mod open;
pub(crate) mod overdue;
pub(crate) mod parting;
pub(crate) mod queue;
pub(crate) mod ranking;
pub(crate) mod read;
pub(crate) mod rewind;
pub(crate) mod role;
pub(crate) mod sample;
pub(crate) mod snapshots;
pub(crate) mod spilling;
pub(crate) mod stamping;
pub(crate) mod surviving;
pub(crate) mod table_locks;
pub(crate) mod tickets;
pub(crate) mod turns;
pub(crate) mod two_phase;
pub(crate) mod waiving;

use tidepool_base::{Incarnation, Moment, RowBatch, Timestamp, TransactionId, planted};
use tidepool_cache::{Action, Answer, Location, Locks, Outcome, Probe, Ticket};
use tidepool_protocol::{
    Cost, Draw, EngineError, Proviso, Reply, Request, RowKey, TableLock, WaitPolicy,
};

use crate::services::Services;
use crate::transactions::acquire::Acquisition;
use crate::transactions::commit::{Committing, Stage};
use crate::transactions::cut::Cutting;
use crate::transactions::held::HeldRows;
use crate::transactions::read::{Reading, Scanning};
use crate::transactions::rewind::Rewinding;
use crate::transactions::role::Role;
use crate::transactions::sample::Sampling;
use crate::transactions::snapshots::Snapshots;
use crate::transactions::table_locks::Closing;
use crate::transactions::tickets::{Tickets, index_of, ticket_at};
use crate::transport::message::{Call, Message};

const LEAST_BULK_OPERATIONS: u64 = 2048;

/// The reply to a request, if an answer has ended that.
type Ending = Option<Result<Reply, EngineError>>;

/// The request that is running.
#[derive(Default)]
pub enum Work {
    #[default]
    Idle,
    /// Until the shard opens, has its lease, or has room in its log; or until its predecessor is stamped.
    Parked(Request),
    /// Until its predecessors in all chains are durable.
    Following(Request),
    /// For a snapshot, and then perhaps to read one row with it.
    Stamping {
        ticket: Ticket,
        then_read: Option<RowKey>,
    },
    Drawing(Call),
    Reading(Reading),
    Scanning(Scanning),
    Rewinding(Rewinding),
    Sampling(Sampling),
    Cutting(Cutting),
    Acquiring(Acquisition),
    /// An eviction has undone it, and it starts again when the shard opens.
    Suspended(Acquisition),
    Taking(queue::Taking),
    Unlocking {
        first: Ticket,
        outstanding: usize,
    },
    Entering {
        table_lock: TableLock,
        ticket: Ticket,
    },
    Closing(Closing),
    Committing(Committing),
}

impl Work {
    /// Whether or not its wave is under way.
    pub fn acquisition(&self) -> Option<&Acquisition> {
        match self {
            Work::Acquiring(acquisition) | Work::Suspended(acquisition) => Some(acquisition),
            _ => None,
        }
    }
}

pub struct Transaction {
    pub id: TransactionId,
    /// A timestamp that was issued before it began.
    pub began: Timestamp,
    pub work: Work,
    /// When the client asked for the reply that it is waiting for.
    pub asked_at: Option<Moment>,
    reply: Option<Result<Reply, EngineError>>,
    /// What all further requests fail with.
    pub failure: Option<EngineError>,
    is_ended: bool,
    /// It has ended with no record for the stores to refuse, and with no lease to say that its locks held.
    has_committed_unvouched: bool,
    /// Whether it is in the queue of those that are parked.
    is_queued: bool,
    /// Of its latest request.
    proviso: Proviso,
    pub cost: Cost,
    /// See [`tidepool_protocol::Engine::refused_rows`].
    pub refused_rows: Box<[tidepool_protocol::RowKey]>,

    // Its parts. None of them sees the transaction or its work.
    pub tickets: Tickets,
    pub role: Role,
    watch: overdue::Watch,
    pub snapshots: Snapshots,
    scan_pace: read::ScanPace,
    pub held: HeldRows,
    pub tables: table_locks::HeldTables,
    /// The last from whose head it has taken rows.
    queue: Option<queue::Queue>,
    pub handover: handover::Handover,
    chains: following::Chains,
    early_stamp: stamping::EarlyStamp,
    early_draw: drawing::EarlyDraw,
    ranking: ranking::Ranking,
    /// Its rank is for lazy increments. Its client may hear the id, so it can't run again.
    is_rank_heard: bool,
    /// The tree of its first lazy increment.
    mutex_tree: Option<tidepool_base::TreeId>,
    /// Those that came while it was guessing at its locks.
    early_probes: Vec<Probe>,
    phase: two_phase::Phase,
    parting: parting::Parting,
}

impl Transaction {
    pub fn new(id: TransactionId, began: Timestamp) -> Transaction {
        Transaction {
            id,
            began,
            work: Work::Idle,
            asked_at: None,
            reply: None,
            failure: None,
            is_ended: false,
            has_committed_unvouched: false,
            is_queued: false,
            proviso: Proviso::default(),
            cost: Cost::default(),
            refused_rows: Box::default(),
            tickets: Tickets::new(id),
            role: Role::default(),
            watch: Default::default(),
            snapshots: Snapshots::default(),
            scan_pace: Default::default(),
            held: HeldRows::default(),
            tables: Default::default(),
            queue: None,
            handover: Default::default(),
            chains: Default::default(),
            early_stamp: Default::default(),
            early_draw: Default::default(),
            ranking: Default::default(),
            is_rank_heard: false,
            mutex_tree: None,
            early_probes: Vec::new(),
            phase: Default::default(),
            parting: Default::default(),
        }
    }

    /// How many operations have been done for it.
    pub fn extent(&self) -> u64 {
        self.cost.local_hits + self.cost.remote_operations + self.role.lent_operations()
    }

    /// A report or a batch leaves pages where they are, also those in which it looks up single rows.
    /// If they followed it, its own thread would soon have all the work of their owners too.
    pub fn is_bulk(&self) -> bool {
        self.extent() >= LEAST_BULK_OPERATIONS
    }
}

impl Transaction {
    pub fn reply(&mut self, shard: &mut Services, reply: Result<Reply, EngineError>) {
        if let Some(asked_at) = self.asked_at.take() {
            self.watch.note_reply();
            self.cost.round_trips += u64::from(shard.now > asked_at);
            self.cost.waited += shard.now - asked_at;
            self.reply = Some(reply);
            shard.outbox.ready.push_back(self.id);
        }
    }

    /// The intent of a mere lock is tiny, so the log's limit does not pace its writer, though each may make a wide page dirty.
    fn outruns_stores(&self, shard: &Services, request: &Request) -> bool {
        matches!(request, Request::Commit(_) if self.role.is_batch())
            && shard.cache.is_clogged()
            && self.asked_at.is_some_and(|asked_at| shard.now - asked_at < MOST_WAIT_FOR_CACHE)
    }

    pub fn start(&mut self, shard: &mut Services, request: Request) {
        // "Committed" is the one reply that is not checked against the lease, so its request is.
        let needs_log = matches!(&request, Request::Commit(it) if !it.writes.is_empty());
        let lacks_lease =
            needs_log && shard.now >= shard.standing.lease_until && !planted!(commit_without_lease);
        let must_wait = lacks_lease
            || needs_log && shard.is_log_hesitant()
            || self.outruns_stores(shard, &request);
        if !shard.standing.is_open()
            || must_wait
            || self.handover.holds_back()
            || lacks_log_room(shard, &request)
        {
            self.work = Work::Parked(request);
            return;
        }
        self.watch = overdue::Watch::start(shard.now);
        if !matches!(request, Request::Acquire(_) | Request::TryAcquire(_) | Request::Sequence(..))
        {
            self.early_draw.waste(shard);
        }
        if !self.admit_in_rank(shard, &request) {
            return;
        }
        let Some(request) = self.admit_in_chain(shard, request) else { return };
        if let Some(misfit) = self.misfit_of(&request) {
            tracing::error!(transaction = %self.id, misfit, "a request does not fit its transaction");
            return self.fail(shard, EngineError::Misfit(misfit));
        }
        match request {
            Request::Snapshot => self.start_snapshot(shard, None),
            Request::Guess => self.start_guess(shard),
            Request::Rewind { snapshot, reads } if reads.ranges.is_empty() => {
                self.reply(shard, Ok(Reply::Snapshot(snapshot)))
            }
            Request::Rewind { snapshot, reads } => {
                self.work =
                    Work::Rewinding(Rewinding::start(shard, &mut self.tickets, snapshot, reads))
            }
            request @ (Request::Read { .. }
            | Request::ReadSome { .. }
            | Request::ReadOwn { .. }) => self.read(shard, request, None),
            Request::Sample { tree, leaves } => {
                self.work =
                    Work::Sampling(Sampling::start(shard, &mut self.tickets, tree, leaves as usize))
            }
            Request::Cut(spans) if spans.is_empty() => {
                self.reply(shard, Ok(Reply::Cut(Vec::new())))
            }
            Request::Cut(spans) => {
                self.work = Work::Cutting(Cutting::start(shard, &mut self.tickets, spans))
            }
            Request::Glimpse(rows) => self.start_glimpse(shard, rows),
            Request::ReadLatest(row) | Request::Glance(row) => {
                self.read(shard, Request::ReadLatest(row), None)
            }
            Request::Scan(scan) if scan.range.is_empty() => {
                self.reply(shard, Ok(Reply::Scanned { rows: RowBatch::default(), rest: None }))
            }
            Request::Scan(scan) => {
                let is_bulk = self.is_bulk();
                self.work = Work::Scanning(Scanning::start(
                    shard,
                    &mut self.tickets,
                    &self.scan_pace,
                    scan,
                    is_bulk,
                ));
            }
            Request::Attach(attachment) if self.role.is_worker() => {
                shard.cache.attach(&attachment);
                self.reply(shard, Ok(Reply::Accompanied));
            }
            Request::Attach(attachment) => {
                let attachment = bytes::Bytes::from_owner(attachment);
                shard.broadcast(Message::Attachment(attachment));
                self.reply(shard, Ok(Reply::Accompanied));
            }
            Request::Lock { rows, mode, wait } => self.start_lock(shard, rows, mode, wait),
            Request::LockFirst { tree, range, mode, count, pick, snapshot } => {
                self.start_lock_first(shard, tree, range, mode, (count, pick, snapshot))
            }
            Request::Unlock(rows) => {
                self.start_unlock(shard, rows.into_iter().map(|row| (row, Locks::All)))
            }
            Request::Weaken(rows) => {
                let rows = rows.into_iter().map(|(row, kept)| (row, Locks::Above(kept)));
                self.start_unlock(shard, rows)
            }
            Request::Reserve { row, increment, is_exclusive } => {
                self.start_reserve(shard, row, increment, is_exclusive)
            }
            Request::ForgoRank => self.reply(shard, Ok(Reply::Noted)),
            Request::LeaveChains => {
                self.chains.withdraw_all(shard, &mut self.tickets);
                self.reply(shard, Ok(Reply::Unlocked));
            }
            Request::Unfollow => {
                self.chains.withdraw_all(shard, &mut self.tickets);
                let rows = self.chains.provisional_rows();
                self.start_unlock(shard, rows.into_iter().map(|row| (row, Locks::All)))
            }
            Request::Acquire(needs) => self.start_acquire(shard, needs, WaitPolicy::Wait),
            Request::TakeTurns { locks, since, draw } => {
                self.start_turns(shard, locks, since, draw)
            }
            Request::GiveUpRank => {
                self.ranking.end(shard);
                self.is_rank_heard = false;
                self.reply(shard, Ok(Reply::Noted));
            }
            Request::TryAcquire(needs) => self.start_acquire(shard, needs, WaitPolicy::Fail),
            Request::TableLock { table_lock, mode, wait } => {
                self.start_table_lock(shard, table_lock, mode, wait)
            }
            Request::Reopen(table_lock) => self.reopen_table_lock(shard, table_lock),
            Request::Leave(table_lock) => {
                self.tables.leave(shard, self.id.number, Some(table_lock));
                self.reply(shard, Ok(Reply::Unlocked));
            }
            Request::Intend(wanted) => {
                self.tables.intend(wanted);
                self.reply(shard, Ok(Reply::Noted));
            }
            Request::Holdings => self.reply(shard, Ok(Reply::Holdings(self.holdings().into()))),
            Request::DiscardDraw => self.reply(shard, Ok(Reply::Noted)),
            Request::DrawEarly(sequence) => {
                if !self.chains.is_involved() && !self.is_rank_heard {
                    let draw = Draw { sequence, most: 1 };
                    self.early_draw.ask(shard, &mut self.tickets, draw, Default::default());
                }
                self.reply(shard, Ok(Reply::Noted));
            }
            Request::Rank { early, later } => self.announce_rank(shard, early, later),
            Request::Sequence(sequence, call) => self.call_dispenser(shard, sequence, call),
            Request::Assist(leader) => {
                self.role.assist(leader);
                self.role.add_lent_operations(LEAST_BULK_OPERATIONS);
                self.reply(shard, Ok(Reply::Accompanied));
            }
            Request::KeepMarks(since) => {
                self.snapshots.keep_marks_after([since]);
                self.reply(shard, Ok(Reply::Unlocked));
            }
            Request::Accompany(other) => {
                self.role.accompany(other);
                self.reply(shard, Ok(Reply::Accompanied));
            }
            Request::Represent { leader, writer } => {
                self.role.represent(leader, writer);
                self.reply(shard, Ok(Reply::Accompanied));
            }
            Request::Withdraw { rows, steps } => self.start_withdrawal(shard, rows, steps),
            Request::Commit(commit) => self.start_commit(shard, commit),
            Request::AcquireWith(..) => unreachable!("it has become an `Acquire`"),
            Request::Spill { .. } => unreachable!("it has become a commit"),
            Request::LetGo => unreachable!("it is never put off"),
        }
    }

    pub fn handle_answer(&mut self, shard: &mut Services, from: Incarnation, answer: Answer) {
        let Answer { ticket, outcome, .. } = answer;
        if self.parting.awaits(ticket) {
            return self.handle_parted(shard);
        } else if self.parting.owns_up_with(ticket) {
            return self.handle_owned_up(shard);
        } else if self.handover.inquires_with(ticket) {
            self.handover.forget_sharers();
            return self.take_turn(shard);
        } else if let Outcome::Dated(changed) = outcome {
            return self.date_awaited_row(ticket, changed);
        } else if matches!(outcome, Outcome::Stalled) {
            return self.handle_victim(shard, ticket, true);
        } else if self.watch.note_answer(shard.now, ticket) {
            return;
        }
        let location = Location { page: answer.page.number, node: from };
        let cost = &mut self.cost;
        let rows = if let Outcome::GrantedMany(rows) = &outcome { rows.len() as u64 } else { 1 };
        *if from == shard.me { &mut cost.local_hits } else { &mut cost.remote_operations } += rows;
        cost.page_transfers += u64::from(answer.moves_page);
        cost.store_reads += u64::from(answer.waited_for_store);
        cost.queued_locks += u64::from(answer.has_queued);
        shard.metrics.local_operations += u64::from(from == shard.me);
        shard.metrics.remote_operations += u64::from(from != shard.me);
        if let Outcome::GrantedMany(rows) = outcome {
            return self.handle_many_granted(shard, ticket, location, rows);
        }
        let ending = match &mut self.work {
            Work::Reading(_) => return self.handle_read(shard, ticket, outcome),
            Work::Acquiring(_) => {
                return self.handle_lock_answer(shard, ticket, location, outcome, answer.floor);
            }
            Work::Taking(_) => return self.handle_taken(shard, ticket, location, outcome),
            Work::Committing(_) if self.phase.is_due() => {
                return self.handle_pledge_moved(shard, ticket, location);
            }
            Work::Committing(_) => return self.handle_commit_answer(shard, ticket, from, outcome),
            Work::Sampling(it) => it.handle(ticket, outcome),
            Work::Cutting(it) => it.handle(ticket, outcome),
            Work::Rewinding(it) => it.handle(shard, self.id, &mut self.snapshots, ticket, outcome),
            Work::Scanning(it) => it.handle(shard, self.id, &mut self.scan_pace, ticket, outcome),
            Work::Unlocking { first, outstanding } if ticket >= *first => {
                *outstanding -= 1;
                (*outstanding == 0).then_some(Ok(Reply::Unlocked))
            }
            _ => None,
        };
        if let Some(reply) = ending {
            self.work = Work::Idle;
            self.reply(shard, reply);
        }
    }

    /// The reply waits for the owners, so that a later lock on the key can't be overtaken.
    fn start_unlock(
        &mut self,
        shard: &mut Services,
        rows: impl ExactSizeIterator<Item = (RowKey, Locks)>,
    ) {
        let first = self.tickets.take(rows.len());
        let mut outstanding = 0;
        for (row, locks) in rows {
            self.chains.withdraw(shard, &mut self.tickets, |offered| *offered == row);
            self.chains.leave(&row);
            if let Some(location) = self.held.give_up(&row, locks) {
                let (ticket, release) =
                    (ticket_at(first, outstanding), Action::Release { key: row.key, locks });
                shard.cache.submit(self.id, ticket, row.tree, Some(location), release);
                outstanding += 1;
            }
        }
        match outstanding {
            0 => self.reply(shard, Ok(Reply::Unlocked)),
            _ => self.work = Work::Unlocking { first, outstanding },
        }
    }

    /// Fails the running request, where that is still possible. The transaction goes on.
    pub fn interrupt(&mut self, shard: &mut Services, error: EngineError) {
        match std::mem::take(&mut self.work) {
            Work::Idle => return,
            Work::Acquiring(acquisition) => {
                self.watch.note_stop(shard.now, error);
                return self.stop_acquiring(shard, acquisition, error);
            }
            Work::Committing(committing) if committing.may_be_turned_down() => {
                let (commit, claims) = committing.into_parts();
                return self.abandon_claims(shard, commit, claims, error);
            }
            Work::Committing(committing) if committing.may_wait_for_others() => {
                self.work = Work::Committing(committing);
                return self.abort_commit(shard, error);
            }
            work @ (Work::Committing(_) | Work::Taking(_) | Work::Unlocking { .. }) => {
                self.watch.note_stop(shard.now, error);
                return self.work = work;
            }
            Work::Closing(closing) => self.give_up_closing(shard, &closing),
            Work::Entering { table_lock, .. } => {
                table_locks::release_closers(shard, self.id.number, Some(table_lock))
            }
            Work::Reading(reading) => reading.give_up(&mut self.snapshots),
            Work::Parked(Request::Commit(commit)) => self.turn_down(shard, &commit),
            Work::Suspended(acquisition) => self.drop_acquisition(shard, &acquisition),
            Work::Parked(_)
            | Work::Following(_)
            | Work::Stamping { .. }
            | Work::Drawing(_)
            | Work::Scanning(_)
            | Work::Rewinding(_)
            | Work::Sampling(_)
            | Work::Cutting(_) => {}
        }
        self.reply(shard, Err(error));
    }

    /// Rolls the transaction back, unless its record is on its way to the log.
    pub fn fail(&mut self, shard: &mut Services, error: EngineError) {
        self.failure = Some(error);
        match &self.work {
            Work::Committing(committing) if committing.stage >= Stage::Forwarded => {
                let reason = if let EngineError::NotServing(reason) = error { reason } else { "" };
                if planted!(retry_after_logging) {
                    return self.reply(shard, Err(EngineError::NotServing(reason)));
                }
                return self.reply(shard, Err(EngineError::OutcomeUnknown(reason)));
            }
            Work::Committing(_) => return self.abort_commit(shard, error),
            Work::Unlocking { .. } => self.work = Work::Idle,
            _ => self.interrupt(shard, error),
        }
        self.reply(shard, Err(error));
        self.conclude(shard);
    }

    /// Lets go of all that the transaction holds, and accepts no more requests from it.
    pub fn conclude(&mut self, shard: &mut Services) {
        if self.own_up(shard) {
            return;
        }
        self.release_rows(shard);
        self.tables.reopen_all(shard, self.id.number, false);
    }

    /// [`Self::conclude`], except for the table locks that it has closed.
    pub fn release_rows(&mut self, shard: &mut Services) {
        self.failure.get_or_insert(COMMIT_IS_OVER);
        self.snapshots.release_all();
        self.handover.release_successors(shard, self.id.number);
        self.early_draw.waste(shard);
        // A trace on its pages would cost others their early timestamps, and so their ranks too.
        let locks = if self.has_unheard_rank() { Locks::Unheard } else { Locks::All };
        self.ranking.end(shard);
        (self.early_stamp, self.chains) = Default::default();
        self.release_for_principal(shard);
        for (row, location) in self.held.drain() {
            self.parting.release(shard, self.id, row, location, locks);
        }
        if self.role.writer().is_some() {
            shard.cache.forget_local_locks(self.id);
        }
        self.tables.leave(shard, self.id.number, None);
    }

    pub fn handle_victim(&mut self, shard: &mut Services, ticket: Ticket, gives_way: bool) {
        let is_still_waiting = match &self.work {
            Work::Acquiring(acquisition) => acquisition.is_waiting_with(ticket),
            Work::Entering { ticket: waiting, .. } => *waiting == ticket,
            Work::Closing(closing) => closing.ticket == ticket,
            Work::Drawing(call) => call.ticket == ticket,
            Work::Parked(_) => self.handover.inquires_with(ticket),
            _ => false,
        };
        if is_still_waiting && gives_way {
            self.interrupt(shard, EngineError::WouldWait);
        } else if is_still_waiting && !planted!(no_deadlock_detection) {
            shard.metrics.deadlocks += 1;
            self.note_deadlock(shard, ticket);
            self.interrupt(shard, EngineError::Deadlock);
        }
    }
}

/// For each batch of intents. Others may keep the cache clogged, or the stores may be full, and neither must fail it.
const MOST_WAIT_FOR_CACHE: std::time::Duration = std::time::Duration::from_secs(2);

/// The `failure` of a transaction that has simply had its commit.
const COMMIT_IS_OVER: EngineError = EngineError::NotServing("the transaction is over");

fn lacks_log_room(shard: &Services, request: &Request) -> bool {
    let Request::Commit(commit) = request else { return false };
    let (writes, max_bytes) = (&commit.writes, shard.config.max_log_bytes);
    writes.first().is_some_and(|first| {
        match commit.is_history && first.row.tree == tidepool_base::TreeId::FEED {
            true => !shard.log.has_room_for_feed(writes, max_bytes),
            false => !shard.log.has_room_for(writes, max_bytes),
        }
    })
}

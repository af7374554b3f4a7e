//! A transaction's side of table locks (`table_locks.rs` has the shard's): entering one, and closing
//! it on every shard.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::control::Member;
use tidepool_base::{Epoch, Incarnation, TransactionId, planted};
use tidepool_cache::{Action, Locks, Ticket};
use tidepool_protocol::{
    EngineError, LockMode, Premise, Reply, Request, TableLock, TableLockMode, WaitPolicy,
};

use crate::coordinator::deadlock::Intention;
use crate::services::Services;
use crate::table_locks::TableLocks;
use crate::transactions::acquire::{Item, Purpose};
use crate::transactions::commit::Stage;
use crate::transactions::held::HeldRows;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Message, TableLockMessage};

#[derive(Default)]
pub struct HeldTables {
    entered: SmallVec<[TableLock; 4]>,
    /// Also one that it is still closing.
    closed: Vec<TableLock>,
    /// See [`Request::Intend`].
    intention: Option<Box<Intention>>,
}

impl HeldTables {
    pub fn is_inside(&self, table_lock: TableLock) -> bool {
        self.entered.contains(&table_lock)
    }

    pub fn closed(&self) -> &[TableLock] {
        &self.closed
    }

    pub fn has_closed_any(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Those of a prepared transaction.
    pub fn adopt_closed(&mut self, closed: &[TableLock]) {
        self.closed.extend(closed);
    }

    /// For a commit of an earlier era, whose table locks opened with the new one.
    pub fn forget_entered(&mut self) {
        self.entered.clear();
    }

    /// The same.
    pub fn forget_closed(&mut self) {
        self.closed.clear();
    }

    pub fn intend(&mut self, wanted: Vec<(TableLock, TableLockMode)>) {
        let entered = self.entered.iter().map(|&it| (it, TableLockMode::Shared));
        let held = entered.chain(self.closed.iter().map(|&it| (it, TableLockMode::Exclusive)));
        self.intention = Some(Box::new(Intention { wanted, kept: Some(held.collect()) }));
    }

    /// For one that waits for this table lock.
    fn intention_in(&self, awaited: (TableLock, TableLockMode)) -> Intention {
        let is_closer = awaited.1 == TableLockMode::Exclusive;
        let stated =
            self.intention.as_deref().filter(|it| is_closer && it.wanted.contains(&awaited));
        stated.cloned().unwrap_or_else(|| Intention { wanted: vec![awaited], kept: None })
    }

    /// Returns whether it is inside.
    pub fn enter(
        &mut self,
        table_locks: &TableLocks,
        id: TransactionId,
        table_lock: TableLock,
    ) -> bool {
        if !self.entered.contains(&table_lock) {
            if table_locks.keeps_out(table_lock, id) && !self.closed.contains(&table_lock) {
                return false;
            }
            self.entered.push(table_lock);
        }
        true
    }

    /// One table lock, or all.
    pub fn leave(&mut self, shard: &mut Services, number: u64, table_lock: Option<TableLock>) {
        self.entered.retain(|entered| table_lock.is_some_and(|left| *entered != left));
        release_closers(shard, number, table_lock);
    }

    fn reopen(&mut self, shard: &mut Services, closer: u64, table_lock: TableLock) {
        self.closed.retain(|&closed| closed != table_lock);
        let open =
            TableLockMessage::Open { closer, table_lock: Some(table_lock), wants_answer: false };
        shard.broadcast(Message::TableLock(open));
    }

    pub fn reopen_all(&mut self, shard: &mut Services, closer: u64, wants_answer: bool) {
        if !std::mem::take(&mut self.closed).is_empty() {
            let open = TableLockMessage::Open { closer, table_lock: None, wants_answer };
            shard.broadcast(Message::TableLock(open));
        }
    }

    /// Tells shards that don't know which table locks it has closed, or no longer do.
    pub fn tell_of_closed(&self, shard: &mut Services, closer: u64, shards: &[Incarnation]) {
        let ticket = Ticket::NONE;
        for &to in shards {
            for &table_lock in &self.closed {
                let close = TableLockMessage::Close {
                    table_lock,
                    closer,
                    ticket,
                    wait: true,
                    admitted: None,
                };
                shard.send(to, Message::TableLock(close));
            }
        }
    }
}

/// Those of one table lock, or of all, need not wait for this transaction any more.
pub fn release_closers(shard: &mut Services, number: u64, table_lock: Option<TableLock>) {
    for (closer, ticket) in shard.table_locks.leave(number, table_lock) {
        let closed = TableLockMessage::Closed { closer: closer.number, ticket, is_empty: true };
        shard.send(closer.node, Message::TableLock(closed));
    }
}

/// A transaction's wait for all nodes to answer its `Close`.
pub struct Closing {
    table_lock: TableLock,
    pub ticket: Ticket,
    /// The first of its tickets. It takes a new one whenever it admits a waiter.
    first_ticket: Ticket,
    /// Of the lock on the table lock's key. `None` if it only outwaits.
    grant: Option<Ticket>,
    wait: bool,
    awaited: Vec<Incarnation>,
    /// The demoted nodes, while only they have been asked. The others' clients are not kept out at their pace.
    asked_first: Vec<Incarnation>,
}

impl Closing {
    fn question(&self, closer: u64) -> Message {
        let Closing { table_lock, ticket, wait, .. } = *self;
        Message::TableLock(TableLockMessage::Close {
            table_lock,
            closer,
            ticket,
            wait,
            admitted: None,
        })
    }

    fn ask_the_rest(&mut self, shard: &mut Services, closer: u64) {
        let asked = std::mem::take(&mut self.asked_first);
        shard.broadcast_except(self.question(closer), &asked);
        let rest = shard.standing.view.members.iter().filter(|it| !asked.contains(&it.incarnation));
        self.awaited = rest.flat_map(Member::shards).collect();
    }

    /// For a new era, in which it starts from the beginning.
    pub fn into_request(self, tables: &mut HeldTables, held: &mut HeldRows) -> Request {
        let Closing { table_lock, wait, grant, .. } = self;
        if grant.is_none() {
            return Request::TableLock { table_lock, mode: TableLockMode::Outwait, wait };
        }
        tables.closed.retain(|&closed| closed != table_lock);
        held.remove(&table_lock.row());
        Request::TableLock { table_lock, mode: TableLockMode::Exclusive, wait }
    }
}

/// What one transaction holds and wants of table locks, for monitoring.
#[derive(Debug, Serialize, Deserialize)]
pub struct TableLockUse {
    pub transaction: TransactionId,
    pub companion: Option<TransactionId>,
    pub entered: Vec<TableLock>,
    /// Also one that it is still closing.
    pub closed: Vec<TableLock>,
    pub awaited: Option<TableLock>,
}

impl Transaction {
    pub fn table_lock_use(&self) -> TableLockUse {
        TableLockUse {
            transaction: self.id,
            companion: self.role.companion(),
            entered: self.tables.entered.to_vec(),
            closed: self.tables.closed.clone(),
            awaited: match self.work {
                Work::Entering { table_lock, .. } | Work::Closing(Closing { table_lock, .. }) => {
                    Some(table_lock)
                }
                _ => None,
            },
        }
    }

    /// If it is waiting for a table lock.
    pub fn present_intention(&self) -> Option<Intention> {
        let awaited = match &self.work {
            Work::Entering { table_lock, .. } => (*table_lock, TableLockMode::Shared),
            Work::Closing(it) if it.grant.is_some() => (it.table_lock, TableLockMode::Exclusive),
            Work::Acquiring(it) => (it.table_lock()?, TableLockMode::Exclusive),
            _ => return None,
        };
        Some(self.tables.intention_in(awaited))
    }

    /// For a transaction that may be waiting for a table lock that has just opened.
    pub fn retry_entering(&mut self, shard: &mut Services) {
        if let Work::Entering { table_lock, .. } = self.work
            && self.tables.enter(&shard.table_locks, self.id, table_lock)
        {
            self.work = Work::Idle;
            self.reply(shard, Ok(Reply::Entered(shard.table_locks.schema_version)));
        }
    }

    /// For one that a closer has admitted, which is about to count those inside again.
    pub fn go_ahead(&mut self, shard: &mut Services, opened: TableLock) {
        if matches!(self.work, Work::Entering { table_lock, .. } if table_lock == opened) {
            self.tables.entered.push(opened);
            self.retry_entering(shard);
        }
    }

    /// Lets a waiter go ahead of this closer, as PostgreSQL does by reordering a lock's queue. The answers so far
    /// count for nothing, since the waiter's shard may have said that it is empty.
    pub fn admit(&mut self, shard: &mut Services, ticket: Ticket, waiter: TransactionId) {
        let Work::Closing(closing @ Closing { grant: Some(_), .. }) = &self.work else { return };
        if (closing.first_ticket.0..=closing.ticket.0).contains(&ticket.0) {
            let Closing { table_lock, first_ticket, grant, wait, .. } = *closing;
            let (closer, ticket, admitted) = (self.id.number, self.tickets.take(1), Some(waiter));
            let close = TableLockMessage::Close { table_lock, closer, ticket, wait, admitted };
            shard.broadcast(Message::TableLock(close));
            let awaited = shard.standing.view.shards().collect();
            let asked_first = Vec::new();
            self.work = Work::Closing(Closing {
                table_lock,
                ticket,
                first_ticket,
                grant,
                wait,
                awaited,
                asked_first,
            });
        }
    }

    pub fn start_table_lock(
        &mut self,
        shard: &mut Services,
        table_lock: TableLock,
        mode: TableLockMode,
        wait: bool,
    ) {
        let is_held = match mode {
            TableLockMode::Shared => self.tables.enter(&shard.table_locks, self.id, table_lock),
            TableLockMode::Exclusive | TableLockMode::Outwait => {
                self.tables.closed.contains(&table_lock)
            }
        };
        match mode {
            _ if is_held => self.reply(shard, Ok(Reply::Entered(shard.table_locks.schema_version))),
            TableLockMode::Shared if !wait => self.reply(shard, Err(EngineError::WouldWait)),
            TableLockMode::Shared => {
                self.work = Work::Entering { table_lock, ticket: self.tickets.take(1) };
            }
            TableLockMode::Outwait => {
                let (closer, ticket) = (self.id.number, self.tickets.take(1));
                let outwait = TableLockMessage::Outwait { table_lock, closer, ticket };
                shard.broadcast(Message::TableLock(outwait));
                let (awaited, first_ticket) = (shard.standing.view.shards().collect(), ticket);
                self.work = Work::Closing(Closing {
                    table_lock,
                    ticket,
                    first_ticket,
                    grant: None,
                    wait,
                    awaited,
                    asked_first: Vec::new(),
                });
            }
            TableLockMode::Exclusive => {
                let item = Item::new(table_lock.row(), LockMode::Update, Premise::Any, false);
                let policy = if wait { WaitPolicy::Wait } else { WaitPolicy::Fail };
                self.acquire(shard, Purpose::Close { table_lock, wait }, vec![item], policy);
            }
        }
    }

    /// For a transaction that has just locked the table lock's key.
    pub fn close_table_lock(
        &mut self,
        shard: &mut Services,
        table_lock: TableLock,
        grant: Ticket,
        wait: bool,
    ) {
        let ticket = self.tickets.take(1);
        self.tables.closed.push(table_lock);
        let is_slower = |it: &&Member| it.is_demoted() && !shard.standing.is_demoted;
        let slower = || shard.standing.view.members.iter().filter(is_slower);
        let mut closing = Closing {
            table_lock,
            ticket,
            first_ticket: ticket,
            grant: Some(grant),
            wait,
            awaited: slower().flat_map(Member::shards).collect(),
            asked_first: slower().map(|it| it.incarnation).collect(),
        };
        match closing.awaited.is_empty() {
            true => closing.ask_the_rest(shard, self.id.number),
            false => closing
                .awaited
                .iter()
                .for_each(|&to| shard.send(to, closing.question(self.id.number))),
        }
        self.work = Work::Closing(closing);
    }

    pub fn handle_closed(
        &mut self,
        shard: &mut Services,
        from: Incarnation,
        ticket: Ticket,
        is_empty: bool,
    ) {
        match &self.work {
            Work::Closing(closing) if closing.ticket != ticket => {}
            Work::Closing(_) if is_empty => self.stop_awaiting(shard, |it| it == from),
            Work::Closing(_) => self.interrupt(shard, EngineError::WouldWait),
            _ => {}
        }
    }

    pub fn give_up_closing(&mut self, shard: &mut Services, closing: &Closing) {
        let table_lock = closing.table_lock;
        self.tables.reopen(shard, self.id.number, table_lock);
        let Some(grant) = closing.grant else { return };
        // Naming the grant keeps this from releasing a later one.
        let (row, locks) = (table_lock.row(), Locks::One(grant));
        let location = self.held.remove(&row).map(|held| held.location);
        let release = Action::Release { key: row.key, locks };
        shard.cache.submit(self.id, Ticket::NONE, row.tree, location, release);
    }

    pub fn reopen_table_lock(&mut self, shard: &mut Services, table_lock: TableLock) {
        self.tables.reopen(shard, self.id.number, table_lock);
        self.start_unlock(shard, [(table_lock.row(), Locks::All)].into_iter());
    }

    /// See [`Stage::Announcing`].
    pub fn announce_definitions(&mut self, shard: &mut Services) {
        let closer = self.id.number;
        let committing = self.committing();
        committing.stage = Stage::Announcing;
        committing.awaited = shard.standing.view.shards().collect();
        let redefinition = std::mem::take(&mut committing.redefinition);
        shard.broadcast(Message::TableLock(TableLockMessage::Announce { closer, redefinition }));
    }

    /// Strikes nodes off the list of those whose answers to `Close` or `Open` are awaited.
    pub fn stop_awaiting(&mut self, shard: &mut Services, is_done: impl Fn(Incarnation) -> bool) {
        let (awaited, reply) = match &mut self.work {
            Work::Closing(closing) => {
                (&mut closing.awaited, Reply::Entered(shard.table_locks.schema_version))
            }
            Work::Committing(it) if it.stage == Stage::Announcing => {
                it.awaited.retain(|&node| !is_done(node));
                return if it.awaited.is_empty() {
                    self.install(shard)
                };
            }
            Work::Committing(it) if it.stage == Stage::Reopening => {
                (&mut it.awaited, Reply::Committed)
            }
            _ => return,
        };
        awaited.retain(|&node| !is_done(node));
        if !awaited.is_empty() {
            return;
        }
        match &mut self.work {
            Work::Closing(it)
                if !it.asked_first.is_empty() && !planted!(gate_closes_only_at_the_demoted) =>
            {
                it.ask_the_rest(shard, self.id.number)
            }
            _ => {
                self.work = Work::Idle;
                self.reply(shard, Ok(reply));
            }
        }
    }

    /// Whether a change of members bears on the table locks that it has closed.
    pub fn is_closer(&self, era: Epoch) -> bool {
        match &self.work {
            // Its table locks opened with the era, and it will tell no one when it ends.
            Work::Committing(it) if it.is_from_before(era) && !planted!(old_era_closes_gate) => {
                false
            }
            Work::Committing(it) if it.stage == Stage::Reopening => true,
            Work::Closing(_) => true,
            _ => self.tables.has_closed_any(),
        }
    }

    /// For a new epoch of the same era. A shard that joins hears of the closed table locks before this
    /// shard's holdings, and so before it opens.
    pub fn update_table_locks(&mut self, shard: &mut Services, joined: &[Incarnation]) {
        self.tables.tell_of_closed(shard, self.id.number, joined);
        let members: Vec<_> = shard.standing.view.shards().collect();
        self.stop_awaiting(shard, |it| !members.contains(&it));
    }
}

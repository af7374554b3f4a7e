//! Table locks: locks for the whole cluster that cost nothing to share.
//!
//! Entering an open table lock is a note in the transaction. To close one, a transaction locks a key
//! that stands for it, which keeps out other closers, and then tells every node. Each stops new
//! entries, and answers once its own transactions inside have ended.

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Key, TransactionId, TreeId};
use tidepool_cache::{Action, Condition, Locks, Ticket, Wait};
use tidepool_txn::{
    EngineError, LockMode, Reply, RowKey, SchemaVersion, TableLock, TableLockMode, WaitPolicy,
};

use crate::Node;
use crate::transactions::acquire::{Item, Purpose};
use crate::transactions::commit::Stage;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;

#[derive(Debug, Serialize, Deserialize)]
pub enum TableLockMessage {
    Close {
        table_lock: TableLock,
        closer: u64,
        ticket: Ticket,
        wait: bool,
    },
    /// Answers `Close`. `is_empty` is false only if it was told not to wait.
    Closed {
        closer: u64,
        ticket: Ticket,
        is_empty: bool,
    },
    /// Reopens one of the closer's table locks, or all.
    Open {
        closer: u64,
        table_lock: Option<TableLock>,
        wants_answer: bool,
    },
    Opened {
        closer: u64,
    },
}

/// A transaction's wait for all nodes to answer its `Close`.
pub struct Closing {
    table_lock: TableLock,
    pub ticket: Ticket,
    awaited: Vec<Incarnation>,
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

/// A table lock that is closed on this node.
pub struct Closure {
    table_lock: TableLock,
    closer: TransactionId,
    ticket: Ticket,
    /// This node's transactions that the closer is waiting for.
    inside: Vec<u64>,
    age: u32,
}

impl Node {
    pub fn table_lock_uses(&self) -> Vec<TableLockUse> {
        let uses = self.transactions.values().map(|transaction| TableLockUse {
            transaction: transaction.id,
            companion: transaction.companion,
            entered: transaction.entered.to_vec(),
            closed: transaction.closed.clone(),
            awaited: match transaction.work {
                Work::Entering { table_lock, .. } | Work::Closing(Closing { table_lock, .. }) => {
                    Some(table_lock)
                }
                _ => None,
            },
        });
        uses.collect()
    }

    pub fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        let transaction = self.transactions.get_mut(&id.number)?;
        let may_enter = self.barrier.is_open() && transaction.failure.is_none();
        (may_enter && enter(&self.closures, transaction, table_lock)).then_some(self.schema_version)
    }

    pub(crate) fn start_table_lock(
        &mut self,
        transaction: &mut Transaction,
        table_lock: TableLock,
        mode: TableLockMode,
        wait: bool,
    ) {
        let is_held = match mode {
            TableLockMode::Shared => enter(&self.closures, transaction, table_lock),
            TableLockMode::Exclusive => transaction.closed.contains(&table_lock),
        };
        match mode {
            _ if is_held => self.reply(transaction, Ok(Reply::Entered(self.schema_version))),
            TableLockMode::Shared if !wait => self.reply(transaction, Err(EngineError::WouldWait)),
            TableLockMode::Shared => {
                transaction.work =
                    Work::Entering { table_lock, ticket: transaction.take_tickets(1) };
            }
            TableLockMode::Exclusive => {
                let item = Item::new(row_of(table_lock), LockMode::Update, Condition::Any, false);
                let policy = if wait { WaitPolicy::Wait } else { WaitPolicy::Fail };
                self.acquire(transaction, Purpose::Close { table_lock, wait }, vec![item], policy);
            }
        }
    }

    /// For a transaction that has just locked the table lock's key.
    pub(crate) fn close_table_lock(
        &mut self,
        transaction: &mut Transaction,
        table_lock: TableLock,
        wait: bool,
    ) {
        let (closer, ticket) = (transaction.id.number, transaction.take_tickets(1));
        transaction.closed.push(table_lock);
        self.broadcast(|| {
            Message::TableLock(TableLockMessage::Close { table_lock, closer, ticket, wait })
        });
        let awaited = self.view.shards().collect();
        transaction.work = Work::Closing(Closing { table_lock, ticket, awaited });
    }

    pub(crate) fn give_up_closing(&mut self, transaction: &mut Transaction, closing: &Closing) {
        let (closer, table_lock) = (transaction.id.number, closing.table_lock);
        transaction.closed.retain(|&closed| closed != table_lock);
        let open =
            || TableLockMessage::Open { closer, table_lock: Some(table_lock), wants_answer: false };
        self.broadcast(|| Message::TableLock(open()));
        // The key's lock had the ticket before. Naming it keeps this from releasing a later one.
        let (row, locks) = (row_of(table_lock), Locks::One(Ticket(closing.ticket.0 - 1)));
        let location = transaction.held.remove(&row);
        let release = Action::Release { key: row.key, locks };
        self.cache.submit(transaction.id, Ticket::NONE, row.tree, location, release);
    }

    pub(crate) fn reopen_table_locks(&mut self, transaction: &mut Transaction, wants_answer: bool) {
        if !std::mem::take(&mut transaction.closed).is_empty() {
            let closer = transaction.id.number;
            self.broadcast(|| {
                Message::TableLock(TableLockMessage::Open {
                    closer,
                    table_lock: None,
                    wants_answer,
                })
            });
        }
    }

    pub(crate) fn leave_table_locks(&mut self, transaction: &mut Transaction) {
        transaction.entered.clear();
        for index in 0..self.closures.len() {
            let Closure { closer, ticket, inside, .. } = &mut self.closures[index];
            let Some(place) = inside.iter().position(|&it| it == transaction.id.number) else {
                continue;
            };
            inside.swap_remove(place);
            if inside.is_empty() {
                let closed = TableLockMessage::Closed {
                    closer: closer.number,
                    ticket: *ticket,
                    is_empty: true,
                };
                let to = closer.node;
                self.send(to, Message::TableLock(closed));
            }
        }
    }

    pub(crate) fn handle_table_lock_message(
        &mut self,
        from: Incarnation,
        message: TableLockMessage,
    ) {
        match message {
            TableLockMessage::Close { table_lock, closer: number, ticket, wait } => {
                let closer = TransactionId { node: from, number };
                // The last closer's `Open` may still be to come, though it has committed.
                self.schema_version += 1;
                let mut inside =
                    self.numbers_where(|it| it.id != closer && it.entered.contains(&table_lock));
                if inside.is_empty() || !wait {
                    let is_empty = std::mem::take(&mut inside).is_empty();
                    let closed = TableLockMessage::Closed { closer: number, ticket, is_empty };
                    self.send(from, Message::TableLock(closed));
                }
                self.closures.push(Closure { table_lock, closer, ticket, inside, age: 0 });
            }
            TableLockMessage::Closed { closer, ticket, is_empty } => {
                self.with(closer, |node, transaction| match &transaction.work {
                    Work::Closing(closing) if closing.ticket != ticket => {}
                    Work::Closing(_) if is_empty => {
                        node.stop_awaiting(transaction, |it| it == from)
                    }
                    Work::Closing(_) => node.interrupt(transaction, EngineError::WouldWait),
                    _ => {}
                })
            }
            TableLockMessage::Open { closer: number, table_lock, wants_answer } => {
                let closer = TransactionId { node: from, number };
                self.closures.retain(|it| {
                    it.closer != closer
                        || table_lock.is_some_and(|table_lock| table_lock != it.table_lock)
                });
                self.schema_version += 1;
                if wants_answer {
                    self.send(
                        from,
                        Message::TableLock(TableLockMessage::Opened { closer: number }),
                    );
                }
                self.admit_waiters();
            }
            TableLockMessage::Opened { closer } => {
                self.with(closer, |node, transaction| {
                    node.stop_awaiting(transaction, |it| it == from)
                });
            }
        }
    }

    pub fn closed_table_locks(&self) -> impl Iterator<Item = TableLock> {
        self.closures.iter().map(|closure| closure.table_lock)
    }

    fn admit_waiters(&mut self) {
        for number in self.numbers_where(|it| matches!(it.work, Work::Entering { .. })) {
            self.with(number, |node, transaction| {
                let Work::Entering { table_lock, .. } = transaction.work else { unreachable!() };
                if enter(&node.closures, transaction, table_lock) {
                    transaction.work = Work::Idle;
                    node.reply(transaction, Ok(Reply::Entered(node.schema_version)));
                }
            });
        }
    }

    /// Strikes nodes off the list of those whose answers to `Close` or `Open` are awaited.
    fn stop_awaiting(
        &mut self,
        transaction: &mut Transaction,
        is_done: impl Fn(Incarnation) -> bool,
    ) {
        let (awaited, reply) = match &mut transaction.work {
            Work::Closing(closing) => (&mut closing.awaited, Reply::Entered(self.schema_version)),
            Work::Committing(it) if it.stage == Stage::Reopening => {
                (&mut it.awaited, Reply::Committed)
            }
            _ => return,
        };
        awaited.retain(|&node| !is_done(node));
        if awaited.is_empty() {
            transaction.work = Work::Idle;
            self.reply(transaction, Ok(reply));
        }
    }

    /// For a new epoch of the same era. A node that joins hears of the closed table locks before this
    /// node's holdings, and so before it opens.
    pub(crate) fn update_table_locks(&mut self, joined: &[Incarnation]) {
        let members: Vec<_> = self.view.shards().collect();
        let is_involved = |transaction: &Transaction| match &transaction.work {
            // Its table locks opened with the era, and it will tell no one when it ends.
            Work::Committing(it) if it.is_from_before(self.view.era) => false,
            Work::Committing(it) if it.stage == Stage::Reopening => true,
            _ => !transaction.closed.is_empty(),
        };
        for closer in self.numbers_where(is_involved) {
            self.with(closer, |node, transaction| {
                for (&to, &table_lock) in
                    joined.iter().flat_map(|to| transaction.closed.iter().map(move |it| (to, it)))
                {
                    let close = TableLockMessage::Close {
                        table_lock,
                        closer,
                        ticket: Ticket::NONE,
                        wait: true,
                    };
                    node.send(to, Message::TableLock(close));
                }
                node.stop_awaiting(transaction, |it| !members.contains(&it));
            });
        }
    }

    pub(crate) fn report_table_lock_waits(&mut self) {
        for closure in &mut self.closures {
            closure.age += 1;
            let Closure { closer, ticket, age, .. } = *closure;
            self.waits.extend(closure.inside.iter().map(|&number| Wait {
                waiter: closer,
                ticket,
                blocker: TransactionId { node: self.me, number },
                age,
            }));
            for transaction in self.transactions.values() {
                if let Work::Entering { table_lock, ticket } = transaction.work
                    && table_lock == closure.table_lock
                {
                    // It came after the table lock was closed.
                    self.waits.push(Wait {
                        waiter: transaction.id,
                        ticket,
                        blocker: closer,
                        age: age - 1,
                    });
                }
            }
        }
    }
}

fn enter(closures: &[Closure], transaction: &mut Transaction, table_lock: TableLock) -> bool {
    if !transaction.entered.contains(&table_lock) {
        let is_closed =
            closures.iter().any(|it| it.table_lock == table_lock && it.closer != transaction.id);
        if is_closed && !transaction.closed.contains(&table_lock) {
            return false;
        }
        transaction.entered.push(table_lock);
        transaction.is_bound_to_era = true;
    }
    true
}

fn row_of(table_lock: TableLock) -> RowKey {
    let mut key = Key::new();
    key.push(table_lock.space);
    key.extend_from_slice(&table_lock.id.to_be_bytes());
    RowKey { tree: TreeId::TABLE_LOCKS, key }
}

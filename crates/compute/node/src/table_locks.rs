//! Table locks: locks for the whole cluster that cost nothing to share.
//!
//! Entering an open table lock is a note in the transaction. To close one, a transaction locks a key
//! that stands for it, which keeps out other closers, and then tells every shard. Each stops new
//! entries, and answers once its own transactions inside have ended. Those that were waiting for the last closer
//! count as inside: they came first, and that one's `Open` may come after the next one's `Close`.
//!
//! To *outwait* one is to get those answers without stopping anyone.
//!
//! This is one shard's list of the closed ones. `transactions/table_locks.rs` has a transaction's side.

use tidepool_base::{Incarnation, TransactionId, planted};
use tidepool_cache::{Ticket, Wait};
use tidepool_protocol::{Redefinition, SchemaPremise, SchemaVersion, TableLock};

use crate::redefinitions::Redefinitions;

struct Closure {
    table_lock: TableLock,
    closer: TransactionId,
    ticket: Ticket,
    /// This shard's transactions that the closer is waiting for.
    inside: Vec<u64>,
    /// False if the closer only outwaits them.
    is_closed: bool,
    /// In rounds.
    age: u32,
}

impl Closure {
    fn keeps_out(&self, table_lock: TableLock, transaction: TransactionId) -> bool {
        self.is_closed
            && self.table_lock == table_lock
            && self.closer != transaction
            && !self.inside.contains(&transaction.number)
    }
}

#[derive(Default)]
pub struct TableLocks {
    closures: Vec<Closure>,
    /// Rises whenever the schema may have changed.
    pub schema_version: SchemaVersion,
    redefinitions: Redefinitions,
    /// Whether it has heard of every closure of a prepared transaction, as it has once it has been open in this era.
    is_caught_up: bool,
    /// Until then, those that have ended. Another shard may tell of one before it hears so too.
    redeemed: Vec<TransactionId>,
}

impl TableLocks {
    pub fn close(
        &mut self,
        table_lock: TableLock,
        closer: TransactionId,
        ticket: Ticket,
        inside: Vec<u64>,
    ) {
        // The last closer's `Open` may still be to come, though it has committed.
        if !planted!(schema_version_stays) {
            self.schema_version += 1;
        }
        self.closures.retain(|it| (it.closer, it.table_lock) != (closer, table_lock));
        self.closures.push(Closure { table_lock, closer, ticket, inside, is_closed: true, age: 0 });
    }

    pub fn outwait(
        &mut self,
        table_lock: TableLock,
        closer: TransactionId,
        ticket: Ticket,
        inside: Vec<u64>,
    ) {
        if !inside.is_empty() {
            self.closures.push(Closure {
                table_lock,
                closer,
                ticket,
                inside,
                is_closed: false,
                age: 0,
            });
        }
    }

    /// Reopens one of the closer's table locks, or all.
    pub fn open(&mut self, closer: TransactionId, table_lock: Option<TableLock>) {
        self.closures
            .retain(|it| it.closer != closer || table_lock.is_some_and(|one| one != it.table_lock));
        self.schema_version += 1;
    }

    pub fn redefine(&mut self, redefinition: Redefinition) {
        self.schema_version += 1;
        self.redefinitions.note(self.schema_version, redefinition);
    }

    pub fn schema_holds(&self, premise: &SchemaPremise) -> bool {
        // A version from an earlier incarnation has wrapped around.
        premise.version <= self.schema_version && !self.redefinitions.refute(premise)
    }

    /// For a new era.
    pub fn open_all(&mut self) {
        self.closures.clear();
        self.redefine(Redefinition::Anything);
        self.is_caught_up = false;
    }

    pub fn pledge(&mut self, closures: Vec<(TransactionId, TableLock)>) {
        for (prepared, table_lock) in closures {
            self.close(table_lock, prepared, Ticket::NONE, Vec::new());
        }
    }

    pub fn redeem(&mut self, prepared: TransactionId, closer: TransactionId) {
        let pledged = self.closures.iter_mut().filter(|closure| closure.closer == prepared);
        pledged.for_each(|closure| closure.closer = closer);
        self.redeemed.extend((!self.is_caught_up).then_some(prepared));
    }

    /// What a newcomer must be told. Call it once all have entered the epoch: the newcomer hears of later changes by itself.
    pub fn pledged(&self) -> Vec<(TransactionId, TableLock)> {
        let pledged =
            self.closures.iter().filter(|it| it.closer.is_prepared() && self.is_caught_up);
        pledged.map(|closure| (closure.closer, closure.table_lock)).collect()
    }

    /// Takes in another shard's [`Self::pledged`].
    pub fn catch_up(&mut self, mut closures: Vec<(TransactionId, TableLock)>) {
        closures.retain(|(prepared, _)| !self.is_caught_up && !self.redeemed.contains(prepared));
        self.pledge(closures);
    }

    pub fn note_caught_up(&mut self) {
        (self.is_caught_up, self.redeemed) = (true, Vec::new());
    }

    pub fn closed(&self) -> impl Iterator<Item = TableLock> {
        self.closures.iter().filter(|it| it.is_closed).map(|closure| closure.table_lock)
    }

    pub fn keeps_out(&self, table_lock: TableLock, transaction: TransactionId) -> bool {
        self.closures.iter().any(|it| it.keeps_out(table_lock, transaction))
    }

    pub fn is_behind(
        &self,
        table_lock: TableLock,
        waiter: TransactionId,
        closer: TransactionId,
    ) -> bool {
        self.closures.iter().any(|it| it.closer == closer && it.keeps_out(table_lock, waiter))
    }

    /// Notes that a transaction has left one table lock, or all, and returns the closers that were waiting only for it.
    pub fn leave(
        &mut self,
        number: u64,
        table_lock: Option<TableLock>,
    ) -> Vec<(TransactionId, Ticket)> {
        let is_left = |it: &&mut Closure| table_lock.is_none_or(|one| one == it.table_lock);
        let emptied = self.closures.iter_mut().filter(is_left).filter_map(|closure| {
            let place = closure.inside.iter().position(|&it| it == number)?;
            closure.inside.swap_remove(place);
            closure.inside.is_empty().then_some((closure.closer, closure.ticket))
        });
        let emptied = emptied.collect();
        self.closures.retain(|it| it.is_closed || !it.inside.is_empty());
        emptied
    }

    /// Once a round: who waits for whom. `entering` are the transactions that wait to get in.
    pub fn report_waits(
        &mut self,
        me: Incarnation,
        entering: impl Iterator<Item = (TransactionId, TableLock, Ticket)> + Clone,
        waits: &mut Vec<Wait>,
    ) {
        for closure in &mut self.closures {
            closure.age += 1;
            let Closure { closer, ticket, age, .. } = *closure;
            waits.extend(closure.inside.iter().map(|&number| Wait {
                waiter: closer,
                ticket,
                blocker: TransactionId { node: me, number },
                age,
                behind: None,
                is_for_booking: false,
            }));
            let behind = Some(ticket);
            for (waiter, _, ticket) in entering.clone().filter(|it| closure.keeps_out(it.1, it.0)) {
                // It came after the table lock was closed.
                waits.push(Wait {
                    waiter,
                    ticket,
                    blocker: closer,
                    age: age - 1,
                    behind,
                    is_for_booking: false,
                });
            }
        }
    }
}

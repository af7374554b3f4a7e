//! Beginning transactions and entering table locks without asking the node.
//!
//! Other threads would otherwise wait for the node several times in each transaction. They may act
//! on a copy of its [`Admission`] instead, and say what they did before that transaction's next
//! request. When the admission changes, the driver replaces the copies, hands in all that was done
//! on the old ones, and calls [`Node::note_entries_through`]. Only then does the node count who is
//! inside a table lock that has closed, so a late entry is as good as one made just before the closing.

use std::ops::Range;

use smallvec::SmallVec;
use tidepool_base::{Epoch, Incarnation, Moment, TransactionId};
use tidepool_txn::{EngineError, SchemaVersion, TableLock};

use crate::Node;
use crate::transactions::Transaction;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    pub node: Incarnation,
    pub era: Epoch,
    /// Transactions may begin until then.
    pub until: Moment,
    /// No transaction from this number on has lost its locks without a reply that said so.
    pub first_intact: u64,
    /// Any other table lock may be entered.
    pub closed: SmallVec<[TableLock; 2]>,
}

impl Admission {
    /// Whether [`Node::vouch`] would succeed. If this says no, only the node can tell.
    pub fn vouches(&self, now: Moment, id: Option<TransactionId>) -> bool {
        now < self.until
            && id.is_none_or(|id| id.node == self.node && id.number >= self.first_intact)
    }
}

impl Node {
    /// `None` while every transaction must ask.
    pub fn admission(&self) -> Option<Admission> {
        (self.barrier.is_open() && self.refusal().is_none()).then(|| Admission {
            node: self.me,
            era: self.view.era,
            until: self.lease_until,
            first_intact: self.first_intact,
            closed: self.closed_table_locks().collect(),
        })
    }

    /// Numbers for [`Node::begin_late`].
    pub fn reserve_numbers(&mut self, count: u64) -> Range<u64> {
        let first = self.last_transaction + 1;
        self.last_transaction += count;
        first..first + count
    }

    pub fn begin_late(&mut self, id: TransactionId) {
        let mut transaction = Transaction::new(id);
        transaction.failure = self.refusal().map(EngineError::NotServing);
        assert!(self.transactions.insert(id.number, Box::new(transaction)).is_none());
    }

    /// `era` is that of the admission.
    pub fn enter_late(&mut self, id: TransactionId, table_lock: TableLock, era: Epoch) {
        assert!(!self.has_counted(table_lock), "an entry came after the table_lock had closed");
        let Some(transaction) = self.transactions.get_mut(&id.number) else { return };
        if era != self.view.era {
            transaction.failure.get_or_insert(EngineError::Recovery);
        } else if transaction.failure.is_none() && !transaction.entered.contains(&table_lock) {
            transaction.entered.push(table_lock);
            transaction.is_bound_to_era = true;
        }
    }

    /// No entry is still to come from a copy that was made before this schema version. A driver
    /// that never calls this promises that there are no copies.
    pub fn note_entries_through(&mut self, now: Moment, version: SchemaVersion) {
        self.advance(now);
        self.entries_known_through = version;
        self.count_entries();
        self.settle();
    }
}

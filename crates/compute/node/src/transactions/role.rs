//! What a transaction is to the others of its client: a companion, a worker, a delegate or a batch.

use tidepool_base::TransactionId;
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, RowKey};

#[derive(Default)]
pub struct Role {
    companion: Option<TransactionId>,
    is_batch: bool,
    is_worker: bool,
    leader: Option<TransactionId>,
    writer: Option<WriterId>,
    lent_operations: u64,
}

impl Role {
    /// Another transaction of the same client.
    pub fn companion(&self) -> Option<TransactionId> {
        self.companion
    }

    /// Whether it writes its companion's intents: see [`Request::Spill`](tidepool_protocol::Request::Spill).
    pub fn is_batch(&self) -> bool {
        self.is_batch
    }

    /// See [`Request::Assist`](tidepool_protocol::Request::Assist).
    pub fn is_worker(&self) -> bool {
        self.is_worker
    }

    /// If it is a delegate, or a batch of one: see [`Request::Represent`](tidepool_protocol::Request::Represent).
    pub fn leader(&self) -> Option<TransactionId> {
        self.leader
    }

    /// Whose outcome key it holds, or its leader does.
    pub fn writer(&self) -> Option<WriterId> {
        self.writer
    }

    /// See [`tidepool_cache::Want::principal`].
    pub fn principal(&self) -> Option<TransactionId> {
        if self.is_batch { self.companion } else { self.leader }
    }

    /// How many scans have borrowed its snapshots. For a borrower, the extent of its lender.
    pub fn lent_operations(&self) -> u64 {
        self.lent_operations
    }

    pub fn add_lent_operations(&mut self, count: u64) {
        self.lent_operations += count;
    }

    pub fn accompany(&mut self, other: TransactionId) {
        self.companion = Some(other);
    }

    pub fn assist(&mut self, leader: TransactionId) {
        (self.companion, self.is_worker) = (Some(leader), true);
    }

    pub fn represent(&mut self, leader: TransactionId, writer: WriterId) {
        (self.companion, self.leader, self.writer) = (Some(leader), Some(leader), Some(writer));
    }

    /// `delegation` is the spiller's leader and writer, if it is a delegate.
    pub fn become_batch(
        &mut self,
        spiller: TransactionId,
        delegation: Option<(TransactionId, WriterId)>,
    ) {
        (self.companion, self.is_batch) = (Some(spiller), true);
        (self.leader, self.writer) = delegation.unzip();
    }

    /// To lock an outcome key is to become its writer. One whose lock was interrupted has spilled nothing, and begins again under a new name.
    pub fn note_lock(&mut self, rows: &[RowKey], mode: LockMode) {
        if let ([row], WriterId::AT_WORK) = (rows, mode) {
            self.writer = WriterId::of_outcome_key(row).or(self.writer);
        }
    }
}

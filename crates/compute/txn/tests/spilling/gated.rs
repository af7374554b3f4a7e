//! The engine in memory, with a gate at which a test can hold requests of its choice.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::{Context, Poll};

use tidepool_base::{Change, Incarnation, Timestamp, TransactionId, TreeId};
use tidepool_txn::{
    Cost, Engine, EngineError, MemoryEngine, Reply, Request, RowKey, SchemaVersion, TableLock,
};

type Choice = Box<dyn Fn(&Request) -> bool>;

pub struct Gated {
    engine: Rc<MemoryEngine>,
    wanted: RefCell<Option<Choice>>,
    /// That engine carries out a request when it is polled, so these have had no effect yet.
    held: RefCell<BTreeSet<TransactionId>>,
    pub largest_commit_bytes: Cell<usize>,
    /// Once there is a list, only those in it lose their locks at their end.
    have_let_go: RefCell<Option<BTreeSet<TransactionId>>>,
    /// That engine has no delegates, so each one's requests are made in its leader's name.
    leaders: RefCell<BTreeMap<TransactionId, TransactionId>>,
}

impl Gated {
    pub fn new() -> Rc<Gated> {
        let (wanted, held, largest_commit_bytes, have_let_go, leaders) = Default::default();
        let engine = MemoryEngine::new();
        Rc::new(Gated { engine, wanted, held, largest_commit_bytes, have_let_go, leaders })
    }

    /// Releases are messages in a cluster. From now on they arrive only if they are waited for.
    pub fn delay_releases(&self) {
        *self.have_let_go.borrow_mut() = Some(BTreeSet::new());
    }

    /// Holds the next request of this kind.
    pub fn hold(&self, is_wanted: impl Fn(&Request) -> bool + 'static) {
        *self.wanted.borrow_mut() = Some(Box::new(is_wanted));
    }

    pub fn open(&self) {
        assert!(!self.held.take().is_empty(), "no request came to the gate");
    }

    fn name_of(&self, transaction: TransactionId) -> TransactionId {
        self.leaders.borrow().get(&transaction).copied().unwrap_or(transaction)
    }
}

impl Engine for Gated {
    fn submit(&self, transaction: TransactionId, request: Request) {
        if self.wanted.borrow_mut().take_if(|is_wanted| is_wanted(&request)).is_some() {
            self.held.borrow_mut().insert(transaction);
        }
        if let Request::Commit(tidepool_txn::Commit { writes, .. })
        | Request::Spill { writes, .. } = &request
        {
            let bytes = |change: &Change| if let Change::Put(row) = change { row.len() } else { 0 };
            let bytes = writes.iter().map(|write| bytes(&write.change)).sum();
            self.largest_commit_bytes.update(|largest| largest.max(bytes));
        }
        if let (Request::LetGo, Some(all)) = (&request, &mut *self.have_let_go.borrow_mut()) {
            all.insert(transaction);
        }
        let request = match request {
            Request::Represent { leader, .. } => {
                self.leaders.borrow_mut().insert(transaction, leader);
                Request::Unlock(Vec::new())
            }
            Request::Spill { writer, writes } => {
                Request::Spill { writer: self.name_of(writer), writes }
            }
            other => other,
        };
        self.engine.submit(self.name_of(transaction), request);
    }

    fn poll_reply(
        &self,
        transaction: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>> {
        match self.held.borrow().contains(&transaction) {
            true => Poll::Pending,
            false => self.engine.poll_reply(self.name_of(transaction), context),
        }
    }

    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.engine.begin()
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        self.engine.vouch(transaction)
    }

    fn cancel(&self, transaction: TransactionId) {
        self.engine.cancel(transaction);
    }

    fn end(&self, transaction: TransactionId) {
        if self.have_let_go.borrow().as_ref().is_none_or(|all| all.contains(&transaction)) {
            self.engine.end(transaction);
        }
    }

    fn try_enter(&self, transaction: TransactionId, lock: TableLock) -> Option<SchemaVersion> {
        self.engine.try_enter(transaction, lock)
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        self.engine.release_snapshot(transaction, snapshot);
    }

    fn is_crowded(&self, row: &RowKey) -> bool {
        self.engine.is_crowded(row)
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.engine.cost(transaction)
    }

    fn schema_version(&self) -> SchemaVersion {
        self.engine.schema_version()
    }

    fn has_left(&self, node: Incarnation) -> bool {
        self.engine.has_left(node)
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.engine.new_tree()
    }

    fn drop_tree(&self, tree: TreeId) {
        self.engine.drop_tree(tree);
    }
}

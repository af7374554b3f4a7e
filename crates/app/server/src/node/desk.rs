//! How the other event loops use the supervisor without waiting for it.
//!
//! Each has a desk, with a lock of its own that is only ever held for a moment. The loop leaves
//! orders there, and the supervisor's loop takes them all at its next flush and leaves the answers. Even
//! beginning a transaction and entering a table lock need no answer, because the desk has a copy of the
//! node's [`Admission`]. Only what that doesn't cover takes the supervisor's lock.

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp, TransactionId, TreeId};
use tidepool_net::now;
use tidepool_node::{Admission, Node};
use tidepool_txn::{Cost, Engine, EngineError, Reply, Request, SchemaVersion, TableLock};

use super::hub::{Answer, Asker, Core, Wakers};
use super::member::LocalMember;

/// A desk gets transaction numbers this many at a time, when it is down to half as many.
const NUMBERS: u64 = 4096;

/// At most a few of these wait for each connection, since each waits for its answers.
enum Order {
    Begin,
    Enter(TableLock, Epoch),
    Submit(Request),
    Release(Timestamp),
    End,
}

#[derive(Default)]
struct Desk {
    terms: Terms,
    /// Of the incarnation that the admission names.
    numbers: Range<u64>,
    orders: Vec<(TransactionId, Order)>,
    answers: Vec<(TransactionId, Answer)>,
    collector: Option<Waker>,
}

#[derive(Clone, Default, PartialEq)]
struct Terms {
    admission: Option<Admission>,
    schema_version: SchemaVersion,
}

/// The supervisor's side of all desks.
pub(super) struct Desks {
    desks: Vec<Arc<Mutex<Desk>>>,
    /// What every desk has a copy of.
    terms: Terms,
    /// For each desk, until the next delivery.
    answers: Vec<Vec<(TransactionId, Answer)>>,
    /// Empty between calls; kept for its capacity.
    orders: Vec<(TransactionId, Order)>,
}

impl Desks {
    pub fn new(count: usize) -> Desks {
        Desks {
            desks: (0..count).map(|_| Arc::default()).collect(),
            terms: Terms::default(),
            answers: (0..count).map(|_| Vec::new()).collect(),
            orders: Vec::new(),
        }
    }

    pub fn answer(&mut self, desk: usize, answer: Option<(TransactionId, Answer)>) {
        self.answers[desk].extend(answer);
    }

    pub fn have_answers(&self) -> bool {
        self.answers.iter().any(|answers| !answers.is_empty())
    }

    pub fn deliver(&mut self, to_wake: &mut Wakers) {
        for (desk, answers) in self.desks.iter().zip(&mut self.answers) {
            if !answers.is_empty() {
                let mut desk = desk.lock();
                desk.answers.append(answers);
                to_wake.extend(desk.collector.take());
            }
        }
    }
}

impl Core {
    pub fn take_all_orders(&mut self) {
        (0..self.desks.desks.len()).for_each(|desk| self.take_orders(desk));
    }

    /// If the terms have changed, every desk gets the new ones and hands in what it did on the old.
    /// That is before any frame or answer can tell of the change.
    pub fn renew_admissions(&mut self, now: Moment) {
        while !self.desks.desks.is_empty() {
            let admission = self.supervisor.node().and_then(Node::admission);
            let terms = Terms { admission, schema_version: self.supervisor.schema_version() };
            if terms == self.desks.terms {
                return;
            }
            let version = terms.schema_version;
            self.desks.terms = terms;
            self.take_all_orders();
            // An order may have closed a table lock in turn. Then the desks must hear of that first.
            if self.supervisor.schema_version() == version {
                self.supervisor.note_all_entries(now);
            }
        }
    }

    fn take_orders(&mut self, index: usize) {
        let mut orders = mem::take(&mut self.desks.orders);
        {
            let (desk, terms) = (&mut *self.desks.desks[index].lock(), &self.desks.terms);
            if desk.terms != *terms {
                let series =
                    |terms: &Terms| terms.admission.as_ref().map(|it| (it.node, it.first_intact));
                if series(&desk.terms) != series(terms) {
                    desk.numbers = 0..0;
                }
                desk.terms = terms.clone();
            }
            if desk.numbers.end - desk.numbers.start < NUMBERS / 2
                && let (Some(admission), Some(node)) =
                    (&terms.admission, self.supervisor.node_mut())
                && admission.node == node.incarnation()
            {
                desk.numbers = node.reserve_numbers(NUMBERS);
            }
            mem::swap(&mut desk.orders, &mut orders);
        }
        // Read after the orders came, or one could be served on a lease that had run out by then.
        let now = now();
        for (transaction, order) in orders.drain(..) {
            match order {
                Order::Begin => self.supervisor.begin_late(transaction),
                Order::Enter(table_lock, era) => {
                    self.supervisor.enter_late(transaction, table_lock, era)
                }
                Order::Submit(request) => {
                    self.submit(now, transaction, request, Asker::Desk(index))
                }
                Order::Release(snapshot) => self.supervisor.release_snapshot(transaction, snapshot),
                Order::End => self.end(now, transaction),
            }
        }
        self.desks.orders = orders;
    }
}

/// An event loop's side of its desk.
pub(super) struct DeskEngine {
    member: Arc<LocalMember>,
    index: usize,
    desk: Arc<Mutex<Desk>>,
    requests: RefCell<FxHashMap<TransactionId, Progress>>,
}

enum Progress {
    Waiting(Option<Waker>),
    Answered(Answer),
    /// It holds nothing, so there is no hurry to end it.
    Committed,
}

impl DeskEngine {
    pub fn start(member: Arc<LocalMember>, index: usize) -> Rc<DeskEngine> {
        let desk = member.core.lock().desks.desks[index].clone();
        let engine = Rc::new(DeskEngine { member, index, desk, requests: RefCell::default() });
        let (collector, mut answers) = (engine.clone(), Vec::new());
        tokio::task::spawn_local(poll_fn(move |context| {
            collector.collect(&mut answers, context.waker());
            Poll::<()>::Pending
        }));
        engine
    }

    fn collect(&self, answers: &mut Vec<(TransactionId, Answer)>, waker: &Waker) {
        {
            let mut desk = self.desk.lock();
            mem::swap(&mut desk.answers, answers);
            desk.collector = Some(waker.clone());
        }
        for (transaction, answer) in answers.drain(..) {
            if let Some(progress) = self.requests.borrow_mut().get_mut(&transaction)
                && let Progress::Waiting(Some(waker)) =
                    mem::replace(progress, Progress::Answered(answer))
            {
                waker.wake();
            }
        }
    }

    fn order(&self, transaction: TransactionId, order: Order) {
        self.desk.lock().orders.push((transaction, order));
    }

    /// Waits for the supervisor. The orders so far go first.
    fn ask<T>(&self, call: impl FnOnce(&mut Core, Moment) -> T) -> T {
        self.member.input(|core, now| {
            core.take_orders(self.index);
            call(core, now)
        })
    }

    fn begin_at_desk(&self) -> Option<TransactionId> {
        let (now, desk) = (now(), &mut *self.desk.lock());
        let node = desk.terms.admission.as_ref().filter(|admission| now < admission.until)?.node;
        let transaction = TransactionId { node, number: desk.numbers.next()? };
        desk.orders.push((transaction, Order::Begin));
        Some(transaction)
    }

    fn enter_at_desk(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        let desk = &mut *self.desk.lock();
        let Admission { node, era, closed, .. } = desk.terms.admission.as_ref()?;
        (*node == transaction.node && !closed.contains(&table_lock)).then(|| {
            desk.orders.push((transaction, Order::Enter(table_lock, *era)));
            desk.terms.schema_version
        })
    }
}

impl Engine for DeskEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        self.begin_at_desk().map_or_else(|| self.ask(|core, now| core.supervisor.begin(now)), Ok)
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        let vouches = |admission: &Admission| admission.vouches(now(), transaction);
        if self.desk.lock().terms.admission.as_ref().is_some_and(vouches) {
            return Ok(());
        }
        self.ask(|core, now| core.supervisor.vouch(now, transaction))
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        self.requests.borrow_mut().insert(transaction, Progress::Waiting(None));
        self.order(transaction, Order::Submit(request));
        self.member.request_flush();
    }

    fn poll_reply(&self, transaction: TransactionId, context: &mut Context<'_>) -> Poll<Answer> {
        let mut requests = self.requests.borrow_mut();
        let progress = requests.get_mut(&transaction).expect("a request was submitted");
        match mem::replace(progress, Progress::Waiting(None)) {
            Progress::Answered(answer) => {
                if matches!(answer, Ok(Reply::Committed)) {
                    *progress = Progress::Committed;
                }
                Poll::Ready(answer)
            }
            Progress::Waiting(_) | Progress::Committed => {
                *progress = Progress::Waiting(Some(context.waker().clone()));
                Poll::Pending
            }
        }
    }

    fn cancel(&self, transaction: TransactionId) {
        self.ask(|core, now| core.supervisor.cancel(now, transaction));
    }

    fn end(&self, transaction: TransactionId) {
        self.order(transaction, Order::End);
        if !matches!(self.requests.borrow_mut().remove(&transaction), Some(Progress::Committed)) {
            self.member.request_flush();
        }
    }

    fn try_enter(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        self.enter_at_desk(transaction, table_lock)
            .or_else(|| self.ask(|core, _| core.supervisor.try_enter(transaction, table_lock)))
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        self.order(transaction, Order::Release(snapshot));
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.ask(|core, _| core.supervisor.cost(transaction))
    }

    fn schema_version(&self) -> SchemaVersion {
        self.desk.lock().terms.schema_version
    }

    fn has_left(&self, node: Incarnation) -> bool {
        self.ask(|core, _| core.supervisor.view().has_lost(node))
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        self.ask(|core, _| core.supervisor.new_tree())
    }

    fn drop_tree(&self, tree: TreeId) {
        self.ask(|core, _| core.supervisor.drop_tree(tree));
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::{ClusterId, StoreId};
    use tidepool_membership::timing::{LEASE, RENEWAL_INTERVAL};
    use tidepool_membership::{Caller, Standalone};
    use tidepool_node::{Identity, Route, Supervisor, SupervisorConfig};

    use super::*;

    /// The only member of its cluster, and a moment at which it serves. By the real clock, its
    /// lease has run out.
    fn lapsed_supervisor() -> (Supervisor, Moment) {
        let (node, storage) =
            (tidepool_node::Config::default(), tidepool_store_client::Config::new(1));
        let config = SupervisorConfig { identity: Identity::default(), node, storage };
        let mut supervisor = Supervisor::new(config, Box::new(tidepool_pgwire::pushdown), 1);
        let mut then = Moment::ZERO;
        let mut control = Standalone::new(then, ClusterId(1));
        while supervisor.node().and_then(Node::admission).is_none() {
            then += RENEWAL_INTERVAL;
            supervisor.handle_tick(then);
            control.handle_tick(then);
            while let Some((route, frame)) = supervisor.poll_frame() {
                if matches!(route, Route::Control(_)) {
                    control.handle_frame(then, Caller(0), &frame);
                }
            }
            while let Some((_, frame)) = control.poll_frame(then) {
                supervisor.handle_frame(then, Route::Control(StoreId(0)), &frame);
            }
        }
        std::thread::sleep(then + LEASE - now());
        (supervisor, then)
    }

    /// The supervisor's thread reads the clock and is paused. Meanwhile a client asks for something.
    #[test]
    fn an_order_is_not_answered_on_a_lease_that_ran_out_before_it_came() {
        for request in [Request::Snapshot, Request::Commit(Default::default())] {
            let (mut supervisor, then) = lapsed_supervisor();
            let transaction = supervisor.begin(then).unwrap();
            let mut core = Core::new(supervisor, 1, crate::Relaying::Auto);
            core.desks.desks[0].lock().orders.push((transaction, Order::Submit(request)));

            core.take_all_orders();
            core.supervisor.flush(then);
            let answer = core.take_reply(then, transaction);
            assert!(matches!(answer, Some(Err(EngineError::NotServing(_)))), "{answer:?}");
        }
    }
}

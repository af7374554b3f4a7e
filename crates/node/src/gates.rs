//! Gates: locks for the whole cluster that cost nothing to share.
//!
//! Entering an open gate is a note in the transaction. To close one, a transaction locks a key
//! that stands for it, which keeps out other closers, and then tells every node. Each stops new
//! entries, and answers once its own transactions inside have ended.

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Key, TransactionId, TreeId};
use tidepool_engine::{
    EngineError, Gate, GateMode, LockMode, Reply, RowKey, SchemaVersion, WaitPolicy,
};
use tidepool_fusion::{Action, Condition, Locks, Ticket, Wait};

use crate::Node;
use crate::acquire::{Item, Purpose};
use crate::commit::Stage;
use crate::message::Message;
use crate::transaction::{Transaction, Work};

#[derive(Debug, Serialize, Deserialize)]
pub enum GateMessage {
    Close {
        gate: Gate,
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
    /// Reopens one of the closer's gates, or all.
    Open {
        closer: u64,
        gate: Option<Gate>,
        wants_answer: bool,
    },
    Opened {
        closer: u64,
    },
}

/// A transaction's wait for all nodes to answer its `Close`.
pub struct Closing {
    gate: Gate,
    pub ticket: Ticket,
    awaited: Vec<Incarnation>,
}

/// A gate that is closed on this node.
pub struct Closure {
    gate: Gate,
    closer: TransactionId,
    ticket: Ticket,
    wait: bool,
    /// The schema version of the closing, until all entries from before it are known.
    uncounted: Option<SchemaVersion>,
    /// This node's transactions that the closer is waiting for.
    inside: Vec<u64>,
    age: u32,
}

impl Node {
    pub fn try_enter(&mut self, id: TransactionId, gate: Gate) -> Option<SchemaVersion> {
        let transaction = self.transactions.get_mut(&id.number)?;
        let may_enter = self.barrier.is_open() && transaction.failure.is_none();
        (may_enter && enter(&self.closures, transaction, gate)).then_some(self.schema_version)
    }

    pub(crate) fn start_gate(
        &mut self,
        transaction: &mut Transaction,
        gate: Gate,
        mode: GateMode,
        wait: bool,
    ) {
        let is_held = match mode {
            GateMode::Shared => enter(&self.closures, transaction, gate),
            GateMode::Exclusive => transaction.closed.contains(&gate),
        };
        match mode {
            _ if is_held => self.reply(transaction, Ok(Reply::Entered(self.schema_version))),
            GateMode::Shared if !wait => self.reply(transaction, Err(EngineError::WouldWait)),
            GateMode::Shared => {
                transaction.work = Work::Entering { gate, ticket: transaction.take_tickets(1) };
            }
            GateMode::Exclusive => {
                let item = Item::new(row_of(gate), LockMode::Update, Condition::Any, false);
                let policy = if wait { WaitPolicy::Wait } else { WaitPolicy::Fail };
                self.acquire(transaction, Purpose::Close { gate, wait }, vec![item], policy);
            }
        }
    }

    /// For a transaction that has just locked the gate's key.
    pub(crate) fn close_gate(&mut self, transaction: &mut Transaction, gate: Gate, wait: bool) {
        let (closer, ticket) = (transaction.id.number, transaction.take_tickets(1));
        transaction.closed.push(gate);
        self.broadcast(|| Message::Gate(GateMessage::Close { gate, closer, ticket, wait }));
        let awaited = self.view.members.iter().map(|member| member.incarnation).collect();
        transaction.work = Work::Closing(Closing { gate, ticket, awaited });
    }

    pub(crate) fn give_up_closing(&mut self, transaction: &mut Transaction, closing: &Closing) {
        let (closer, gate) = (transaction.id.number, closing.gate);
        transaction.closed.retain(|&closed| closed != gate);
        let open = || GateMessage::Open { closer, gate: Some(gate), wants_answer: false };
        self.broadcast(|| Message::Gate(open()));
        // The key's lock had the ticket before. Naming it keeps this from releasing a later one.
        let (row, locks) = (row_of(gate), Locks::One(Ticket(closing.ticket.0 - 1)));
        let location = transaction.held.remove(&row);
        let release = Action::Release { key: row.key, locks };
        self.fusion.submit(transaction.id, Ticket::NONE, row.tree, location, release);
    }

    pub(crate) fn reopen_gates(&mut self, transaction: &mut Transaction, wants_answer: bool) {
        if !std::mem::take(&mut transaction.closed).is_empty() {
            let closer = transaction.id.number;
            self.broadcast(|| {
                Message::Gate(GateMessage::Open { closer, gate: None, wants_answer })
            });
        }
    }

    pub(crate) fn leave_gates(&mut self, transaction: &mut Transaction) {
        transaction.entered.clear();
        for index in 0..self.closures.len() {
            let Closure { closer, ticket, inside, .. } = &mut self.closures[index];
            let Some(place) = inside.iter().position(|&it| it == transaction.id.number) else {
                continue;
            };
            inside.swap_remove(place);
            if inside.is_empty() {
                let closed =
                    GateMessage::Closed { closer: closer.number, ticket: *ticket, is_empty: true };
                let to = closer.node;
                self.send(to, Message::Gate(closed));
            }
        }
    }

    pub(crate) fn handle_gate_message(&mut self, from: Incarnation, message: GateMessage) {
        match message {
            GateMessage::Close { gate, closer: number, ticket, wait } => {
                let closer = TransactionId { node: from, number };
                // The last closer's `Open` may still be to come, though it has committed.
                self.schema_version += 1;
                let (inside, uncounted) = (Vec::new(), Some(self.schema_version));
                self.closures.push(Closure {
                    gate,
                    closer,
                    ticket,
                    wait,
                    uncounted,
                    inside,
                    age: 0,
                });
                self.count_entries();
            }
            GateMessage::Closed { closer, ticket, is_empty } => {
                self.with(closer, |node, transaction| match &transaction.work {
                    Work::Closing(closing) if closing.ticket != ticket => {}
                    Work::Closing(_) if is_empty => {
                        node.stop_awaiting(transaction, |it| it == from)
                    }
                    Work::Closing(_) => node.interrupt(transaction, EngineError::WouldWait),
                    _ => {}
                })
            }
            GateMessage::Open { closer: number, gate, wants_answer } => {
                let closer = TransactionId { node: from, number };
                self.closures
                    .retain(|it| it.closer != closer || gate.is_some_and(|gate| gate != it.gate));
                self.schema_version += 1;
                if wants_answer {
                    self.send(from, Message::Gate(GateMessage::Opened { closer: number }));
                }
                self.admit_waiters();
            }
            GateMessage::Opened { closer } => {
                self.with(closer, |node, transaction| {
                    node.stop_awaiting(transaction, |it| it == from)
                });
            }
        }
    }

    /// Finds who is inside each gate that has just closed, and tells the closer if no one is.
    pub(crate) fn count_entries(&mut self) {
        for index in 0..self.closures.len() {
            let Closure { gate, closer, ticket, wait, uncounted, .. } = &mut self.closures[index];
            if uncounted.take_if(|version| *version <= self.entries_known_through).is_none() {
                continue;
            }
            let (gate, closer, ticket, wait) = (*gate, *closer, *ticket, *wait);
            let inside = self.numbers_where(|it| it.id != closer && it.entered.contains(&gate));
            if inside.is_empty() || !wait {
                let is_empty = inside.is_empty();
                let closed = GateMessage::Closed { closer: closer.number, ticket, is_empty };
                self.send(closer.node, Message::Gate(closed));
            } else {
                self.closures[index].inside = inside;
            }
        }
    }

    pub(crate) fn closed_gates(&self) -> impl Iterator<Item = Gate> {
        self.closures.iter().map(|closure| closure.gate)
    }

    pub(crate) fn has_counted(&self, gate: Gate) -> bool {
        self.closures.iter().any(|closure| closure.gate == gate && closure.uncounted.is_none())
    }

    fn admit_waiters(&mut self) {
        for number in self.numbers_where(|it| matches!(it.work, Work::Entering { .. })) {
            self.with(number, |node, transaction| {
                let Work::Entering { gate, .. } = transaction.work else { unreachable!() };
                if enter(&node.closures, transaction, gate) {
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

    /// For a new epoch of the same era. A node that joins hears of the closed gates before this
    /// node's holdings, and so before it opens.
    pub(crate) fn update_gates(&mut self, joined: &[Incarnation]) {
        let members: Vec<_> = self.view.members.iter().map(|member| member.incarnation).collect();
        let is_involved = |transaction: &Transaction| match &transaction.work {
            // Its gates opened with the era, and it will tell no one when it ends.
            Work::Committing(it) if it.is_from_before(self.view.era) => false,
            Work::Committing(it) if it.stage == Stage::Reopening => true,
            _ => !transaction.closed.is_empty(),
        };
        for closer in self.numbers_where(is_involved) {
            self.with(closer, |node, transaction| {
                for (&to, &gate) in
                    joined.iter().flat_map(|to| transaction.closed.iter().map(move |it| (to, it)))
                {
                    let close =
                        GateMessage::Close { gate, closer, ticket: Ticket::NONE, wait: true };
                    node.send(to, Message::Gate(close));
                }
                node.stop_awaiting(transaction, |it| !members.contains(&it));
            });
        }
    }

    pub(crate) fn report_gate_waits(&mut self) {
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
                if let Work::Entering { gate, ticket } = transaction.work
                    && gate == closure.gate
                {
                    // It came after the gate was closed.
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

fn enter(closures: &[Closure], transaction: &mut Transaction, gate: Gate) -> bool {
    if !transaction.entered.contains(&gate) {
        let is_closed = closures.iter().any(|it| it.gate == gate && it.closer != transaction.id);
        if is_closed && !transaction.closed.contains(&gate) {
            return false;
        }
        transaction.entered.push(gate);
        transaction.is_bound_to_era = true;
    }
    true
}

fn row_of(gate: Gate) -> RowKey {
    let mut key = Key::new();
    key.push(gate.space);
    key.extend_from_slice(&gate.id.to_be_bytes());
    RowKey { tree: TreeId::GATES, key }
}

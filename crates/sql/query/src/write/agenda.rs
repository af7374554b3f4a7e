//! [`Agenda`]: what waits for the end of a statement.
//!
//! As in PostgreSQL there is one queue for the whole statement, its WITH queries and the cascades
//! that they cause. AFTER triggers and foreign keys' actions are in it in the order of the writes.
//! An action's own writes join its end, so a cascade of any depth needs no recursion.
//!
//! Checks are kept apart, so that many can be made in one round trip. One that holds early holds
//! for good, since any write that could break it makes a check of its own. Where that is not so
//! (`plan/early_checks.rs`), none is made early. One that fails may yet
//! be mended, and is final only before the first step that was queued after it, or at the end.
//!
//! What is deferred joins the transaction's queue before any step that was queued with it runs. So it comes after
//! what the statement's functions and BEFORE triggers have deferred, and before what its AFTER triggers do.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{Cause, Obligation};
use tidepool_txn::RowKey;
use tidepool_types::{Result, SqlError, Value};

use super::TableLayout;
use super::checks::Checks;
use super::foreign_keys::{Action, Cascades};
use super::foresight::{Foreseer, LEAST_CALLS, Rows};
use super::triggers::{Occasion, Queued};
use crate::execute::out_of_memory;
use crate::{Event, Host};

/// Clones share it. It is never borrowed while anything waits.
#[derive(Clone, Default)]
pub struct Agenda(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    /// Each with the number of checks that were asked for before it.
    steps: VecDeque<(Step, usize)>,
    checks: Checks,
    checks_only_in_turn: bool,
    deferred: Vec<Deferred>,
    batches: Vec<Batch>,
    bytes: usize,
    /// A worker makes no check and puts none off. It hands them all to its leader.
    is_for_leader: bool,
}

enum Deferred {
    Check(Obligation, Option<Box<RowKey>>),
    Trigger(Arc<TableLayout>, Box<Queued>),
}

enum Step {
    Action(Action),
    RowTrigger(Arc<TableLayout>, Queued),
    /// The AFTER STATEMENT triggers, unless more has been written to the batch since this `round`.
    StatementTriggers {
        batch: usize,
        round: usize,
        assigned: Vec<u16>,
    },
}

/// All the writes of one kind to one table. To its statement triggers they are one statement.
struct Batch {
    layout: Arc<TableLayout>,
    event: Event,
    /// For transition tables: each row as it was and as it is.
    rows: Vec<(Value, Value)>,
    round: usize,
    /// A trigger has been shown the rows, so later ones begin another batch.
    is_closed: bool,
}

impl State {
    fn push(&mut self, step: Step) {
        self.steps.push_back((step, self.checks.asked()));
    }

    fn reserve(&mut self, bytes: usize, host: &dyn Host) -> Result<()> {
        self.bytes += bytes;
        match self.bytes > host.memory_limit_bytes() {
            true => Err(out_of_memory(host.memory_limit_bytes())),
            false => Ok(()),
        }
    }
}

impl Agenda {
    pub fn for_leader() -> Agenda {
        Agenda(Rc::new(State { is_for_leader: true, ..State::default() }.into()))
    }

    pub(super) fn is_for_leader(&self) -> bool {
        self.0.borrow().is_for_leader
    }

    /// Fails if the worker has queued more than its leader could take on.
    pub fn take_checks(&self) -> Result<Vec<Obligation>> {
        let state = self.0.replace(State { is_for_leader: true, ..State::default() });
        let would_be_lost = |(step, _): &(Step, usize)| match step {
            Step::Action(_) | Step::RowTrigger(..) => true,
            // Any table with a trigger queues this, also if none is for the statement.
            Step::StatementTriggers { batch, assigned, .. } => {
                let Batch { layout, event, .. } = &state.batches[*batch];
                layout.may_fire_for(*event, assigned)
            }
        };
        if state.steps.iter().any(would_be_lost) || !state.deferred.is_empty() {
            return Err(SqlError::internal("a worker has queued a trigger or a cascade"));
        }
        Ok(state.checks.into_list())
    }

    /// Takes on a worker's checks of foreign keys.
    pub async fn adopt_checks(&self, host: &mut dyn Host, checks: Vec<Obligation>) -> Result<()> {
        let session = host.catalog_session();
        let catalog = session.last_seen();
        for check in checks {
            let keys = catalog.table(check.child).map_or(&[][..], |it| &it.foreign_keys);
            let deferrable =
                keys.iter().find(|it| it.id == check.key).and_then(|it| it.deferrability());
            match check.cause != Cause::ParentRestricted && session.defers(check.key, deferrable) {
                true => self.defer(host, check, None),
                false => self.add_check(check),
            }
        }
        if self.has_many_checks() { self.shed_checks(host).await } else { Ok(()) }
    }

    pub(super) fn add_check(&self, obligation: Obligation) {
        self.0.borrow_mut().checks.push(obligation);
    }

    pub(super) fn defer(&self, host: &dyn Host, check: Obligation, row: Option<&RowKey>) {
        let deferred = &mut self.0.borrow_mut().deferred;
        let row = row.filter(|_| host.catalog_session().has_room_for_row(deferred.len()));
        if row.is_some()
            || !matches!(deferred.last(), Some(Deferred::Check(last, None)) if *last == check)
        {
            deferred.push(Deferred::Check(check, row.cloned().map(Box::new)));
        }
    }

    /// A function may have said SET CONSTRAINTS since the write.
    async fn hand_over_deferred(&self, host: &mut dyn Host) -> Result<()> {
        let deferred = std::mem::take(&mut self.0.borrow_mut().deferred);
        for work in deferred {
            host.transaction().breathe().await?;
            let session = host.catalog_session();
            match work {
                Deferred::Check(check, row) if session.still_defers(check.key) => {
                    session.defer(check, row)
                }
                Deferred::Check(check, _) => self.add_check(check),
                Deferred::Trigger(layout, call) => drop(layout.fire(host, *call).await?),
            }
        }
        Ok(())
    }

    pub(super) fn add_action(&self, action: Action) {
        self.0.borrow_mut().push(Step::Action(action));
    }

    pub(super) fn add_trigger(
        &self,
        host: &dyn Host,
        layout: &Arc<TableLayout>,
        call: Queued,
    ) -> Result<()> {
        let mut state = self.0.borrow_mut();
        state.reserve(call.size_bytes(), host)?;
        match call.is_deferred(&layout.table, host) {
            true => state.deferred.push(Deferred::Trigger(layout.clone(), Box::new(call))),
            false => state.push(Step::RowTrigger(layout.clone(), call)),
        }
        Ok(())
    }

    /// The number of the batch that such writes belong to, and whether it is new.
    pub(super) fn join_batch(&self, layout: &Arc<TableLayout>, event: Event) -> (usize, bool) {
        let batches = &mut self.0.borrow_mut().batches;
        let is_open = |it: &Batch| {
            it.layout.table.id == layout.table.id && it.event == event && !it.is_closed
        };
        if let Some(open) = batches.iter().position(is_open) {
            return (open, false);
        }
        let layout = layout.clone();
        batches.push(Batch { layout, event, rows: Vec::new(), round: 0, is_closed: false });
        (batches.len() - 1, true)
    }

    pub(super) fn add_transition(
        &self,
        host: &dyn Host,
        batch: usize,
        (old, new): (Value, Value),
    ) -> Result<()> {
        let mut state = self.0.borrow_mut();
        state.reserve(old.size_bytes() + new.size_bytes(), host)?;
        state.batches[batch].rows.push((old, new));
        Ok(())
    }

    /// Moves the batch's AFTER STATEMENT triggers to the end of the queue.
    pub(super) fn end_round(&self, batch: usize, assigned: &[u16]) {
        let mut state = self.0.borrow_mut();
        state.batches[batch].round += 1;
        let round = state.batches[batch].round;
        state.push(Step::StatementTriggers { batch, round, assigned: assigned.to_vec() });
    }

    pub fn check_only_in_turn(&self) {
        self.0.borrow_mut().checks_only_in_turn = true;
    }

    pub(super) fn has_many_checks(&self) -> bool {
        let state = self.0.borrow();
        state.checks.are_many() && !state.is_for_leader
    }

    /// Gets the checks out of memory: makes them, or spills them if they must wait.
    pub(super) async fn shed_checks(&self, host: &mut dyn Host) -> Result<()> {
        if !self.0.borrow().checks_only_in_turn {
            return self.check_early(host).await;
        }
        let mut checks = std::mem::take(&mut self.0.borrow_mut().checks);
        let outcome = checks.spill(host).await;
        self.0.borrow_mut().checks = checks;
        outcome
    }

    async fn check_early(&self, host: &mut dyn Host) -> Result<()> {
        if self.try_through(host, usize::MAX).await?.is_some() {
            self.check_only_in_turn();
        }
        Ok(())
    }

    pub async fn check_all(&self, host: &mut dyn Host) -> Result<()> {
        self.check_through(host, usize::MAX).await
    }

    async fn check_through(&self, host: &mut dyn Host, last: usize) -> Result<()> {
        self.try_through(host, last).await?.map_or(Ok(()), Err)
    }

    async fn try_through(&self, host: &mut dyn Host, last: usize) -> Result<Option<SqlError>> {
        let mut checks = std::mem::take(&mut self.0.borrow_mut().checks);
        let outcome = checks.make_through(host, last).await;
        self.0.borrow_mut().checks = checks;
        outcome
    }

    /// Before a step that was queued after so many checks.
    async fn check_due(&self, host: &mut dyn Host, due: usize) -> Result<()> {
        let is_worth_trying_all = {
            let state = self.0.borrow();
            !state.checks.have_passed_through(due) && !state.checks_only_in_turn
        };
        if is_worth_trying_all {
            self.check_early(host).await?;
        }
        self.check_through(host, due).await
    }

    /// Makes it as new, for another statement.
    pub fn clear(&self) {
        self.0.take();
    }

    pub fn is_empty(&self) -> bool {
        let state = self.0.borrow();
        state.steps.is_empty() && state.checks.is_empty() && state.deferred.is_empty()
    }

    /// Enforces foreign keys, and fires the AFTER triggers.
    pub async fn work_off(&self, host: &mut dyn Host) -> Result<()> {
        let (mut cascades, next) = (Cascades::default(), || self.0.borrow_mut().steps.pop_front());
        let (mut steps_until_handover, mut foreseer) = (0, None);
        loop {
            if steps_until_handover == 0 {
                if !self.0.borrow().deferred.is_empty() {
                    Box::pin(self.hand_over_deferred(host)).await?;
                }
                steps_until_handover = self.0.borrow().steps.len();
            }
            let Some((step, checks_due)) = next() else { break };
            steps_until_handover -= 1;
            host.transaction().breathe().await?;
            match step {
                Step::Action(action) => {
                    Box::pin(self.check_due(host, checks_due)).await?;
                    if let Some(most) = cascades.broods.actions_due(&action) {
                        let actions = self.actions_from(&action, most, steps_until_handover);
                        Box::pin(cascades.broods.look_ahead(host, actions)).await?;
                    }
                    Box::pin(cascades.act(host, self, action)).await?;
                }
                Step::RowTrigger(layout, call) => {
                    Box::pin(self.check_due(host, checks_due)).await?;
                    if foreseer.is_none() && self.0.borrow().steps.len() >= LEAST_CALLS {
                        foreseer = Foreseer::begin(host.transaction());
                    }
                    let watched = foreseer.as_mut().map(|foreseer| {
                        foreseer.start_call();
                        (foreseer, call.rows(), call.kind())
                    });
                    Box::pin(layout.fire(host, call)).await?;
                    if let Some((foreseer, rows, kind)) = watched {
                        let upcoming = |most| self.rows_due(&layout, kind, most);
                        Box::pin(foreseer.end_call(&rows, upcoming)).await?;
                    }
                }
                Step::StatementTriggers { batch, round, assigned } => {
                    if round == self.0.borrow().batches[batch].round {
                        Box::pin(self.fire_batch(host, batch, &assigned, checks_due)).await?;
                    }
                }
            }
        }
        drop(foreseer);
        self.check_all(host).await
    }

    /// The first, and those among the next `steps`. Also how many of them come before any trigger or check, which could wait.
    fn actions_from(&self, first: &Action, most: usize, steps: usize) -> (Vec<Action>, usize) {
        let state = self.0.borrow();
        let next = state.steps.iter().take(steps.min(8 * most));
        let unbroken = next.clone().take_while(|(step, checks_due)| match step {
            Step::Action(_) => state.checks.have_passed_through(*checks_due),
            Step::RowTrigger(..) => false,
            Step::StatementTriggers { batch, round, assigned } => {
                let batch = &state.batches[*batch];
                *round != batch.round || !batch.layout.may_fire_for(batch.event, assigned)
            }
        });
        let unbroken = 1 + unbroken.filter(|it| matches!(it.0, Step::Action(_))).count();
        let later = next.filter_map(|(step, _)| match step {
            Step::Action(action) => Some(action),
            _ => None,
        });
        ([first].into_iter().chain(later).take(most).cloned().collect(), unbroken)
    }

    /// Those of up to so many of the next such calls.
    fn rows_due(&self, layout: &TableLayout, kind: (usize, Event), most: usize) -> Vec<Rows> {
        let state = self.0.borrow();
        let rows = state.steps.iter().take(8 * most).filter_map(|(step, _)| match step {
            Step::RowTrigger(of, call) if of.table.id == layout.table.id && call.kind() == kind => {
                Some(call.rows())
            }
            _ => None,
        });
        rows.take(most).collect()
    }

    async fn fire_batch(
        &self,
        host: &mut dyn Host,
        batch: usize,
        assigned: &[u16],
        checks_due: usize,
    ) -> Result<()> {
        let (layout, event) = {
            let batch = &self.0.borrow().batches[batch];
            (batch.layout.clone(), batch.event)
        };
        let occasion = Occasion { event, old: None, new: None, assigned };
        for mut call in layout.after_triggers(host, occasion).await? {
            self.check_due(host, checks_due).await?;
            {
                let batch = &mut self.0.borrow_mut().batches[batch];
                batch.is_closed |= call.add_transition_tables(&layout.table, &batch.rows);
            }
            layout.fire(host, call).await?;
        }
        Ok(())
    }
}

//! [`Run`]: the state that all the operators of one execution share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{ObjectId, Table};
use tidepool_txn::{RowKey, View};
use tidepool_types::{Result, Value};

use super::budget::{Budget, Reservation};
use super::cte::CteRows;
use super::deferred::Remembered;
use super::explain::Profile;
use super::operator::Operator;
use super::rows::weigh;
use crate::Host;
use crate::evaluate::{Answers, Inputs, Stop};
use crate::expr::{Expr, Slot};
use crate::node::{Program, TableSlots};
use crate::write::Agenda;

/// A statement that computes for longer than this can't pass for one that has arrived a little later.
const MAX_STEPS_BEFORE_SNAPSHOT: u32 = 1024;

pub struct Run<'p> {
    pub program: &'p Program,
    pub slots: Vec<Value>,
    pub parameters: Vec<Value>,
    pub view: View,
    /// Whether other statements read through the view too.
    pub shares_view: bool,
    /// Whether its caller may stop before the last row, or let others run before it asks for the next.
    pub is_read_in_part: bool,
    /// The results of the subqueries that run only once.
    pub subqueries: Vec<Option<Remembered>>,
    /// Recent results of the others, by the subquery and the outer values that it reads.
    pub memoized: BTreeMap<(usize, Vec<Value>), Value>,
    pub ctes: Vec<CteRows<'p>>,
    /// What its writes have left for its end.
    pub agenda: Option<Agenda>,
    /// The rows that it has updated or deleted itself, if [`Self::may_be_overtaken`].
    written: BTreeSet<RowKey>,
    /// What [`super::ahead::ReadAhead`] has started for the current outer rows.
    pub started_scans: Vec<super::scan::TableScan<'p>>,
    pub repetitions: BTreeMap<*const crate::node::Node, super::repeated::Repetitions>,
    pub join_filters: Vec<super::join_filters::JoinFilter>,
    /// For EXPLAIN ANALYZE.
    pub profile: Option<Profile>,
    budget: Rc<Budget>,
    steps: Cell<u32>,
}

impl Program {
    /// Takes the snapshot, unless that may be put off, and makes sure that the plan fits it.
    pub(super) async fn fix_moment(&self, view: &View, host: &dyn Host) -> Result<()> {
        view.lock_deferred_increments(&self.scanned_trees).await?;
        if self.takes_snapshot_first {
            Box::pin(view.fix_moment()).await?;
        }
        for table in &self.partitioned {
            Box::pin(host.catalog_session().check_partitions(view, table)).await?;
        }
        Ok(())
    }
}

impl<'p> Run<'p> {
    pub fn new(
        program: &'p Program,
        parameters: Vec<Value>,
        view: Option<View>,
        host: &dyn Host,
    ) -> Run<'p> {
        Run {
            program,
            slots: vec![Value::Null; program.labels.len()],
            parameters,
            shares_view: view.is_some(),
            is_read_in_part: false,
            view: view.unwrap_or_else(|| host.transaction().view()),
            subqueries: program.subqueries.iter().map(|_| None).collect(),
            ctes: program.ctes.iter().map(|_| CteRows::default()).collect(),
            agenda: None,
            written: BTreeSet::new(),
            started_scans: Vec::new(),
            repetitions: BTreeMap::new(),
            join_filters: Vec::new(),
            memoized: BTreeMap::new(),
            profile: None,
            steps: Cell::new(0),
            budget: Budget::new(host.work_space().clone(), host.memory_limit_bytes()),
        }
    }

    /// [`Self::new`], with all that must come before the first operator.
    pub async fn start(
        program: &'p Program,
        parameters: Vec<Value>,
        view: Option<View>,
        host: &dyn Host,
    ) -> Result<Run<'p>> {
        let run = Run::new(program, parameters, view, host);
        program.fix_moment(&run.view, host).await.map(|()| run)
    }

    /// Comes before a lock, a write or a row for the caller, each of which may mean a wait: see `plan/moment.rs`.
    #[inline]
    pub async fn prepare_to_wait(&self) -> Result<()> {
        if self.program.needs_snapshot_to_wait && !self.view.has_snapshot() {
            Box::pin(self.view.snapshot()).await?;
        }
        Ok(())
    }

    /// The table that the row in the slots is stored in: its partition, if it has one.
    #[inline]
    pub fn holder<'o>(&self, of: &'o TableSlots) -> &'o Arc<Table> {
        match (&of.partitions, of.partition().map(|slot| &self.slots[slot.0])) {
            (Some(all), Some(&Value::Int(id))) => &all.leaves[&ObjectId(id as u32)].table,
            _ => &of.table,
        }
    }

    pub fn note_partition(&mut self, of: &TableSlots, partition: ObjectId) {
        if let Some(slot) = of.partition() {
            self.slots[slot.0] = partition.into();
        }
    }

    /// Whether a function or a trigger could write a row of the table before the statement does.
    fn may_be_overtaken(&self, of: &TableSlots) -> bool {
        self.program.calls_functions
            || !self.holder(of).triggers.is_empty()
            || self.program.ctes.iter().any(|cte| cte.writes)
    }

    pub fn note_written(&mut self, of: &TableSlots, row: RowKey) {
        if self.may_be_overtaken(of) {
            self.written.insert(row);
        }
    }

    /// For a row that the transaction has written since the statement began.
    pub fn is_overtaken(&self, of: &TableSlots, row: &RowKey) -> bool {
        self.may_be_overtaken(of) && !self.written.contains(row)
    }

    /// All but [`Operator::held_bytes`] of its root.
    pub fn held_bytes(&self) -> usize {
        let remembered = self.subqueries.iter().map(|it| match it {
            Some(Remembered::Value(value)) => value.size_bytes(),
            Some(Remembered::Rows(_)) | None => 0,
        });
        let others = remembered
            .chain(self.memoized.iter().map(|(key, value)| weigh(&key.1) + value.size_bytes()))
            .chain(self.ctes.iter().map(CteRows::held_bytes))
            .chain(self.started_scans.iter().map(Operator::held_bytes))
            .chain(self.join_filters.iter().map(|it| it.size_bytes()));
        self.budget.used_bytes()
            + weigh(&self.slots)
            + weigh(&self.parameters)
            + others.sum::<usize>()
    }

    pub fn reservation(&self) -> Reservation {
        Reservation::new(self.budget.clone())
    }

    pub fn read(&self, slots: &[Slot]) -> impl Iterator<Item = Value> {
        slots.iter().map(|slot| self.slots[slot.0].clone())
    }

    pub fn write(&mut self, slots: &[Slot], values: &[Value]) {
        slots.iter().zip(values).for_each(|(slot, value)| self.slots[slot.0] = value.clone());
    }

    pub fn clear(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| self.slots[slot.0] = Value::Null);
    }

    /// Every loop that may go on for long calls this.
    #[inline]
    pub async fn breathe(&self) -> Result<()> {
        self.steps.update(|steps| steps.saturating_add(1));
        if self.steps.get() == MAX_STEPS_BEFORE_SNAPSHOT && self.view.is_timeless() {
            self.prepare_to_wait().await?;
        }
        Ok(self.view.transaction().breathe().await?)
    }

    /// For expressions that are known not to wait.
    pub fn inputs<'a>(&'a self, host: &'a dyn Host) -> Inputs<'a> {
        Inputs::new(&self.slots, &self.parameters, host.context())
    }

    pub async fn evaluate(&mut self, host: &mut dyn Host, expr: &Expr) -> Result<Value> {
        let mut answers = RefCell::new(Answers::default());
        loop {
            let deferred = match self.inputs(host).with_answers(&answers).evaluate(expr) {
                Ok(value) => return Ok(value),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Needs(deferred)) => deferred,
            };
            let arguments = answers.get_mut().take_arguments();
            let answer = match self.answer_now(host, deferred, &arguments) {
                Some(answer) => answer,
                None => self.answer(host, deferred, arguments).await?,
            };
            answers.get_mut().record(deferred, answer);
        }
    }

    /// Appends the values to `values`.
    pub async fn evaluate_all<'e>(
        &mut self,
        host: &mut dyn Host,
        exprs: impl IntoIterator<Item = &'e Expr>,
        values: &mut Vec<Value>,
    ) -> Result<()> {
        for expr in exprs {
            values.push(self.evaluate(host, expr).await?);
        }
        Ok(())
    }

    pub async fn all_hold(&mut self, host: &mut dyn Host, conditions: &[Expr]) -> Result<bool> {
        for condition in conditions {
            if !self.evaluate(host, condition).await?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Completes the CTEs that write, whether or not they were read, and fires AFTER triggers.
    pub async fn finish_writes(&mut self, host: &mut dyn Host) -> Result<()> {
        let _current = self.view.make_current();
        // PostgreSQL starts with the last.
        for (id, _) in self.program.ctes.iter().enumerate().rev().filter(|(_, cte)| cte.writes) {
            while self.extend_cte(host, id).await? {}
        }
        if let Some(agenda) = self.agenda.take().filter(|it| !it.is_empty()) {
            Box::pin(agenda.work_off(host)).await?;
        }
        Ok(())
    }
}

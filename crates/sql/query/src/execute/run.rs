//! [`Run`]: the state that all the operators of one execution share.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{ObjectId, Table};
use tidepool_txn::{RowKey, View};
use tidepool_types::{Result, Value};

use super::budget::{Budget, Reservation};
use super::cte::CteRows;
use super::evaluation::Evaluations;
use super::explain::Profile;
use super::join_filters::{Bound, JoinFilter};
use super::operator::Operator;
use super::repeated::Repetitions;
use super::rows::{recycle, weigh};
use super::scan::TableScan;
use super::subquery::SubqueryRun;
use super::wait::Wait;
use crate::Host;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Slot};
use crate::node::{Node, Program, TableSlots};
use crate::plan::IncrementPart;
use crate::write::Agenda;

/// The frames of so many operators, each with a shallow expression, fit in any stack that has room.
const MAX_SHALLOW_NODES: usize = 48;
const MAX_SHORT_KEY_BYTES: usize = 24;

pub struct Run<'p> {
    pub program: &'p Program,
    pub slots: Vec<Value>,
    pub parameters: Vec<Value>,
    /// `None` between two executions.
    view: Option<View>,
    /// Whether other statements read through the view too.
    pub shares_view: bool,
    /// A flat program has found that the row can't be locked without a snapshot.
    pub has_tried_blind_lock: bool,
    /// Whether its caller may stop before the last row, or let others run before it asks for the next.
    pub is_read_in_part: bool,
    /// If so, how many rows it asks for before either.
    pub first_fetch_rows: usize,
    /// How many of [`Program::locking_parts`] have not begun.
    pub locks_to_come: usize,
    /// How many of those may be increments.
    increments_to_come: usize,
    /// The slots of keys to which it has followed its current rows, each with when the row there was written.
    pub followed: Vec<(Slot, Option<tidepool_base::Timestamp>)>,
    /// How many of them may have passed over a row because of the snapshot.
    pub parts_tied_to_snapshot: usize,
    pub listings: Vec<super::lock_listed::Listing<'p>>,
    /// Whether each operator must look out for the end of the stack.
    pub is_deep: bool,
    pub reads_clock: bool,
    /// Each of these two kinds is made when it is first needed, and taken out while it runs.
    pub subqueries: Vec<Option<Box<SubqueryRun<'p>>>>,
    pub ctes: Vec<Option<Box<CteRows<'p>>>>,
    /// What its writes have left for its end.
    pub agenda: Option<Agenda>,
    /// The rows that it has updated or deleted itself, if [`Self::may_be_overtaken`].
    written: BTreeSet<RowKey>,
    /// What [`super::ahead::ReadAhead`] has started for the current outer rows.
    pub started_scans: Vec<TableScan<'p>>,
    pub repetitions: BTreeMap<*const Node, Repetitions>,
    pub join_filters: Vec<JoinFilter>,
    pub bounds: Vec<Bound>,
    pub cutoffs: Vec<super::fallback::Cutoff<'p>>,
    /// See [`Operator::allow_summaries`].
    pub summary: Option<crate::pushdown::Summary>,
    /// For the next pass of a [`super::delegating::Fed`].
    pub piece: Option<Box<super::delegating::Piece>>,
    /// For EXPLAIN ANALYZE.
    pub profile: Option<Profile>,
    /// If it is a worker's.
    pub station: Option<Box<super::parallel::Station>>,
    /// By length, the last key that was put in a slot. It is written over if nothing else has kept it.
    short_keys: [Option<Arc<[u8]>>; MAX_SHORT_KEY_BYTES + 1],
    pub(super) budget: Rc<Budget>,
    pub(super) guard: super::guarded::Guard,
    pub(super) evaluations: Evaluations<'p>,
    pub(super) wait: Wait<'p>,
    pub(super) steps: Cell<u64>,
    pub(super) is_out_of_breath: Cell<bool>,
    pub(super) dice: Cell<u32>,
}

impl Program {
    pub(super) fn check_unfit_partitions(
        &self,
        parameters: &[Value],
        host: &dyn Host,
    ) -> Result<()> {
        let mut unfit = self.unfit_partitions.iter();
        unfit.try_for_each(|it| it.check(parameters, host.context(), host.preferences()))
    }

    pub(crate) fn has_expr(&self, is_such: fn(&Expr) -> bool) -> bool {
        let mut found = false;
        self.for_each(&mut |node| node.kind.each_expr(&mut |expr| found |= is_such(expr)));
        found
    }

    /// Takes the snapshot, unless that may be put off, and makes sure that the plan fits it.
    pub(super) async fn fix_moment(
        &self,
        view: &View,
        parameters: &[Value],
        host: &dyn Host,
    ) -> Result<()> {
        // The snapshot must show what a partition's holder has committed.
        for scan in &self.parameterized_scans {
            Box::pin(scan.enter_reachable(parameters, host)).await?;
        }
        self.check_unfit_partitions(parameters, host)?;
        view.set_wait_policies(&self.tried_trees);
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
    pub fn new(program: &'p Program, host: &dyn Host) -> Run<'p> {
        let mut nodes = 0;
        program.for_each(&mut |_| nodes += 1);
        Run {
            program,
            slots: vec![Value::Null; program.labels.len()],
            parameters: Vec::new(),
            view: None,
            shares_view: false,
            has_tried_blind_lock: false,
            is_read_in_part: false,
            first_fetch_rows: 0,
            locks_to_come: 0,
            increments_to_come: 0,
            followed: Vec::new(),
            parts_tied_to_snapshot: 0,
            listings: Vec::new(),
            is_deep: nodes > MAX_SHALLOW_NODES,
            reads_clock: program.has_expr(Expr::reads_clock),
            subqueries: program.subqueries.iter().map(|_| None).collect(),
            ctes: program.ctes.iter().map(|_| None).collect(),
            agenda: None,
            written: BTreeSet::new(),
            started_scans: Vec::new(),
            repetitions: BTreeMap::new(),
            join_filters: Vec::new(),
            bounds: Vec::new(),
            cutoffs: Vec::new(),
            summary: None,
            piece: None,
            profile: None,
            station: None,
            short_keys: Default::default(),
            budget: Budget::new(host.work_space().clone(), 0),
            guard: Default::default(),
            evaluations: Evaluations::default(),
            wait: Wait::Pause,
            steps: Cell::new(0),
            is_out_of_breath: Cell::new(false),
            dice: Cell::new((nodes + 31 * program.labels.len()) as u32),
        }
    }

    pub fn begin(&mut self, view: View, host: &dyn Host) {
        self.budget.set_limit(host.memory_limit_bytes());
        self.steps.set(0);
        (self.locks_to_come, self.parts_tied_to_snapshot) = (self.program.locking_parts, 0);
        self.increments_to_come = self.program.increment_parts.len();
        self.view = Some(view);
        self.begin_guard();
    }

    /// Lets go of the transaction and of every value, and keeps what a next execution can use again.
    pub fn end(&mut self) {
        self.subqueries.iter_mut().flatten().for_each(|subquery| subquery.forget());
        self.ctes.iter_mut().flatten().for_each(|cte| cte.forget());
        self.agenda.iter().for_each(Agenda::clear);
        self.slots.truncate(self.program.labels.len());
        self.slots.iter_mut().for_each(|slot| slot.set(Value::Null));
        recycle(&mut self.parameters);
        recycle(&mut self.started_scans);
        self.join_filters.clear();
        self.listings.clear();
        self.evaluations.lists.get_mut().clear();
        (self.first_fetch_rows, self.has_tried_blind_lock) = (0, false);
        self.bounds.clear();
        self.cutoffs.clear();
        if !(self.written.is_empty() && self.repetitions.is_empty()) {
            (self.written, self.repetitions) = Default::default();
        }
        self.view = None;
    }

    pub fn has_ended(&self) -> bool {
        self.view.is_none()
    }

    #[inline]
    pub fn view(&self) -> &View {
        self.view.as_ref().expect("the run has begun")
    }

    /// Comes before a lock, a write or a row for the caller, each of which may mean a wait: see `plan/moment.rs`.
    #[inline]
    pub async fn prepare_to_wait(&self) -> Result<()> {
        if self.program.needs_snapshot_to_wait
            && !self.view().has_snapshot()
            && !self.has_only_assumed()
        {
            Box::pin(self.view().snapshot()).await?;
        }
        if self.may_assume_parts() {
            return Ok(());
        }
        self.mind_later_parts().await
    }

    /// Whether the parts that have yet to lock their rows may be increments instead.
    pub fn may_assume_parts(&self) -> bool {
        self.increments_to_come > 0
            && self.increments_to_come == self.locks_to_come
            && !self.shares_view
            && self.parts_tied_to_snapshot == 0
            && self.view().may_assume_parts()
    }

    /// Says whether it has added to the row, and then leaves its results in the slots.
    pub async fn increment_part(
        &mut self,
        part: &'p IncrementPart,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let is_wanted = self.check(host, &part.one_time_filters).await?;
        let may_assume = is_wanted && self.may_assume_parts();
        self.increments_to_come = self.increments_to_come.saturating_sub(1);
        if !may_assume {
            return Ok(false);
        }
        let (earlier, mut values) = (self.written.iter().cloned().collect(), Vec::new());
        let increment = part.shortcut.run(host, &self.parameters, &mut values);
        let Some(row) = self.view().make_part(earlier, increment).await? else { return Ok(false) };
        self.written.insert(row);
        self.write(&part.outputs, &values);
        self.locks_to_come = self.locks_to_come.saturating_sub(1);
        Ok(true)
    }

    /// Before the caller gets a row. It may take any time to ask for the next.
    pub async fn prepare_to_yield(&self) -> Result<()> {
        let may_read_on =
            self.locks_to_come > 0 || self.is_read_in_part && self.program.reads_between_rows;
        if may_read_on && !self.view().has_snapshot() {
            Box::pin(self.view().snapshot()).await?;
        }
        self.prepare_to_wait().await
    }

    /// A wait must not let a later part find rows that were committed meanwhile.
    #[inline]
    pub async fn mind_later_parts(&self) -> Result<()> {
        if self.locks_to_come > 0 && !self.view().has_snapshot() {
            Box::pin(self.view().beware_of_waits()).await?;
        } else if self.program.locking_parts > 0 {
            self.view().allow_waits();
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
            self.slots[slot.0].set(partition.into());
        }
    }

    pub fn note_key(&mut self, of: &TableSlots, key: &[u8]) {
        let slot = &mut self.slots[of.key().0];
        slot.set(Value::Null);
        slot.set(Value::Bytea(match self.short_keys.get_mut(key.len()) {
            Some(Some(last)) if Arc::strong_count(last) == 1 => {
                Arc::make_mut(last).copy_from_slice(key);
                last.clone()
            }
            Some(last) => last.insert(key.into()).clone(),
            None => key.into(),
        }));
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
        let others = (self.subqueries.iter().flatten().map(|it| it.held_bytes()))
            .chain(self.ctes.iter().flatten().map(|it| it.held_bytes()))
            .chain(self.started_scans.iter().map(Operator::held_bytes))
            .chain(self.join_filters.iter().map(|it| it.size_bytes()));
        self.budget.held_bytes()
            + weigh(&self.slots)
            + weigh(&self.parameters)
            + others.sum::<usize>()
    }

    pub fn reservation(&self) -> Reservation {
        Reservation::new(self.budget.clone())
    }

    /// A slot that no expression knows, for the rest of this execution.
    pub fn new_slot(&mut self) -> Slot {
        self.slots.push(Value::Null);
        Slot(self.slots.len() - 1)
    }

    #[inline]
    pub fn read(&self, slots: &[Slot]) -> impl Iterator<Item = Value> {
        slots.iter().map(|slot| self.slots[slot.0].copied())
    }

    #[inline]
    pub fn write(&mut self, slots: &[Slot], values: &[Value]) {
        for (slot, value) in slots.iter().zip(values) {
            self.slots[slot.0].set(value.copied());
        }
    }

    pub fn clear(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| self.slots[slot.0].set(Value::Null));
    }

    /// For expressions that are known not to wait.
    #[inline]
    pub fn inputs<'a>(&'a self, host: &'a dyn Host) -> Inputs<'a> {
        Inputs::new(&self.slots, &self.parameters, host.context())
    }

    /// Completes the CTEs that write, whether or not they were read, and fires AFTER triggers.
    pub async fn finish_writes(&mut self, host: &mut dyn Host) -> Result<()> {
        if self.program.guarded.is_some() {
            Box::pin(self.end_guard()).await?;
        }
        // PostgreSQL starts with the last.
        for (id, _) in self.program.ctes.iter().enumerate().rev().filter(|(_, cte)| cte.writes) {
            Box::pin(self.exhaust_cte(host, id)).await?;
        }
        if let Some(agenda) = self.agenda.as_ref().filter(|it| !it.is_empty()) {
            Box::pin(agenda.work_off(host)).await?;
        }
        Ok(())
    }
}

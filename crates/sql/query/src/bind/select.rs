//! SELECT, clause by clause.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, LockClauseStrength, LockWaitPolicy, SortByDir, SortByNulls};
use tidepool_txn::{LockMode, WaitPolicy};
use tidepool_types::{KeyOrder, Result, SqlError, Text, Type, Value, bail};

use super::scope::Column;
use super::syntax::{self, each, inner, optional, required};
use super::{Binder, Clause, Query, Typed};
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Aggregate, JoinKind, Kind, Lock, LockTarget, Node, SetCall, SortKey};
use crate::redo::Redo;

const MAX_COLUMNS: usize = 1664;

/// One FOR UPDATE or the like.
#[derive(Clone)]
pub struct Locking {
    /// Empty for all of FROM.
    pub names: Vec<Text>,
    pub mode: LockMode,
    pub wait: WaitPolicy,
}

/// The clauses that work on a query's output. Keys are positions in `targets`, which goes on past
/// the `visible` columns with whatever else is sorted by.
pub struct Output {
    targets: Vec<Column>,
    visible: usize,
    order: Vec<(usize, KeyOrder)>,
    distinct_on: Option<Vec<usize>>,
    is_distinct: bool,
    /// The functions that return sets, if they are called after the sort.
    late_sets: Vec<SetCall>,
}

impl Output {
    pub fn new(targets: Vec<Column>) -> Output {
        Output {
            visible: targets.len(),
            targets,
            order: Vec::new(),
            distinct_on: None,
            late_sets: Vec::new(),
            is_distinct: false,
        }
    }

    pub fn has_hidden_keys(&self) -> bool {
        self.targets.len() > self.visible
    }
}

impl Binder<'_> {
    /// `inherited` is a locking clause of the query around this one that names it.
    pub(super) fn query(
        &mut self,
        select: &ast::SelectStmt,
        inherited: Option<Locking>,
    ) -> Result<Query> {
        if select.into_clause.is_some() {
            return Err(SqlError::unsupported("SELECT INTO").with_hint("Use CREATE TABLE AS."));
        }
        let is_for_exists = std::mem::take(&mut self.is_for_exists);
        self.with(select.with_clause.as_ref(), |binder| {
            let own = each!(select.locking_clause, LockingClause).map(read_locking);
            binder.level().locking = own.chain(inherited).collect();
            if select.op() > ast::SetOperation::SetopNone {
                binder.set_operation(select)
            } else if select.values_lists.is_empty() {
                binder.select(select, is_for_exists)
            } else {
                binder.values(select)
            }
        })
    }

    fn select(&mut self, select: &ast::SelectStmt, is_for_exists: bool) -> Result<Query> {
        let mut node = self.from(&select.from_clause, None)?;
        self.level().has_grouping_sets = each!(select.group_clause, GroupingSet).next().is_some();
        self.name_windows(&select.window_clause)?;
        let mut output = Output::new(self.target_list(&select.target_list)?);
        node = node.filtered(self.conditions(&select.where_clause, Clause::Plain("WHERE"))?);
        let mut having = self.conditions(&select.having_clause, Clause::Having)?;
        self.order_by(&select.sort_clause, &mut output)?;
        let mut grouping = self.group_by(select, &mut output.targets[..output.visible])?;
        self.distinct(&select.distinct_clause, &mut output)?;
        self.close_grouping(&mut grouping)?;

        let windows = std::mem::take(&mut self.level().windows);
        let mut windows: Vec<_> =
            windows.into_iter().map(|it| Kind::Window(Box::new(it))).collect();
        let mut set_calls = std::mem::take(&mut self.level().set_calls);
        if !set_calls.is_empty() && select.distinct_clause.iter().any(|key| key.node.is_some()) {
            return Err(SqlError::unsupported("DISTINCT ON with a set-returning function"));
        }
        let is_grouped = !select.group_clause.is_empty()
            || select.having_clause.is_some()
            || !grouping.calls.is_empty();
        let obstacles = [
            (!select.distinct_clause.is_empty(), "DISTINCT clause"),
            (is_grouped, "GROUP BY clause or aggregate functions"),
            (!windows.is_empty(), "window functions"),
            (!set_calls.is_empty(), "set-returning functions in the target list"),
        ];
        for (_, obstacle) in obstacles.iter().filter(|obstacle| obstacle.0) {
            self.refuse_locking(obstacle)?;
        }
        let lock = self.lock_of(select, &node)?;
        // PostgreSQL does not compute the select list of a simple EXISTS, and so has none of its effects.
        let is_simple = !is_grouped
            && windows.is_empty()
            && set_calls.is_empty()
            && lock.is_none()
            && select.limit_offset.is_none()
            && syntax::optional(&select.limit_count)
                .is_none_or(|it| syntax::integer_of(it) > Some(0));
        if is_for_exists && is_simple {
            let values = output.targets.iter_mut().map(|it| &mut it.value.expr);
            values.filter(|it| it.has_effects() || it.must_run()).for_each(|it| *it = Expr::NULL);
        }

        if is_grouped {
            let (input, mut outcome) = (node.filled(), Ok(()));
            let mut regroup = |expr: &mut Expr| {
                if outcome.is_ok() {
                    outcome = self.regroup(expr, &mut grouping, &input);
                }
            };
            output.targets.iter_mut().for_each(|target| regroup(&mut target.value.expr));
            having.iter_mut().for_each(&mut regroup);
            windows.iter_mut().for_each(|window| window.each_expr_mut(&mut regroup));
            set_calls.iter_mut().for_each(|call| regroup(&mut call.call));
            outcome?;
            if self.level().has_grouping_sets {
                grouping.each_expr_mut(&mut super::spelling::remove_marks);
            }
            let copies = super::once::take_repeated_aggregates(
                &mut grouping.calls,
                &mut windows,
                &output.targets,
            );
            node = self.with_sorted_arguments(node, &mut grouping.calls);
            node = Kind::Aggregate(grouping).over([node]).filtered(having).projected(copies);
        }
        node = self.with_window_keys(node, &mut windows, &mut output.targets);
        for window in windows {
            node = under_window(window, node);
            node.check_depth()?;
        }
        // As in PostgreSQL, sets that the order doesn't need are made after the sort, so a LIMIT stops them.
        let made: Vec<Slot> = set_calls.iter().map(|call| call.outputs[0]).collect();
        let is_made = |key: &(usize, KeyOrder)| {
            output.targets[key.0].value.expr.reads(|it| made.contains(&it))
        };
        let can_wait = set_calls.iter().any(|it| it.call.is_volatile())
            && !output.is_distinct
            && !output.order.iter().any(is_made);
        match can_wait {
            true => output.late_sets = set_calls,
            false => node = expand_sets(node, set_calls),
        }
        self.finish_query(select, node, output, lock)
    }

    pub(super) fn target_list(&mut self, targets: &[ast::Node]) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for target in each!(targets, ResTarget) {
            let mut expanded = self.expand(required(&target.val)?)?;
            if let ([only], false) = (&mut expanded[..], target.name.is_empty()) {
                only.name = target.name.as_str().into();
            }
            self.note_outputs(target, &expanded);
            columns.extend(expanded);
        }
        if columns.len() > MAX_COLUMNS {
            bail!(TOO_MANY_COLUMNS, "target lists can have at most {MAX_COLUMNS} entries");
        }
        Ok(columns)
    }

    /// The output column that an item of ORDER BY or GROUP BY names, or numbers.
    pub(super) fn find_target(
        &mut self,
        node: &NodeEnum,
        targets: &[Column],
        clause: &str,
    ) -> Result<Option<usize>> {
        let found = Self::target_meant(node, targets, clause)?;
        found.iter().for_each(|&at| {
            self.note(syntax::location(node), super::meaning::Referent::Output(at))
        });
        Ok(found)
    }

    fn target_meant(node: &NodeEnum, targets: &[Column], clause: &str) -> Result<Option<usize>> {
        if let Some(name) = syntax::bare_name(node) {
            let mut named = targets.iter().enumerate().filter(|target| target.1.name == name);
            let Some((index, first)) = named.next() else { return Ok(None) };
            if named.any(|other| other.1.value.expr != first.value.expr) {
                bail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
            }
            return Ok(Some(index));
        }
        match (node, syntax::integer_of(node)) {
            (_, Some(position)) if (1..=targets.len()).contains(&(position as usize)) => {
                Ok(Some(position as usize - 1))
            }
            (_, Some(position)) => {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "{clause} position {position} is not in select list"
                )
            }
            (NodeEnum::AConst(_), None) => bail!(SYNTAX_ERROR, "non-integer constant in {clause}"),
            _ => Ok(None),
        }
    }

    fn output_key(&mut self, node: &NodeEnum, output: &mut Output, clause: &str) -> Result<usize> {
        let Output { targets, visible, .. } = output;
        let found = self.find_target(node, &targets[..*visible], clause);
        let index = match found.map_err(|error| error.at(syntax::location(node)))? {
            Some(index) => index,
            None => {
                let first = Slot(self.labels.len());
                self.level().repeats_sets = true;
                let value = self.expression(node)?;
                self.level().repeats_sets = false;
                let same = self.column_with_same_subqueries(&value, targets);
                let value = same.map_or(value, |at| targets[at].value.clone());
                self.level().take_repeated(&value, first, targets).unwrap_or_else(|| {
                    targets.push(Column::new("key", value));
                    targets.len() - 1
                })
            }
        };
        targets[index].value =
            self.comparable(targets[index].value.clone(), clause == "ORDER BY")?;
        Ok(index)
    }

    pub(super) fn order_by(&mut self, items: &[ast::Node], output: &mut Output) -> Result<()> {
        for item in each!(items, SortBy) {
            let index = self.output_key(required(&item.node)?, output, "ORDER BY")?;
            output.order.push((index, key_order(item)?));
        }
        Ok(())
    }

    /// An item of an ORDER BY in which names and numbers don't stand for output columns.
    pub(super) fn plain_sort_key(
        &mut self,
        item: &ast::SortBy,
        bind: fn(&mut Self, &NodeEnum) -> Result<Typed>,
    ) -> Result<(SortKey, Type)> {
        // It gives its aggregate no collation.
        let of_arguments = std::mem::take(&mut self.collation);
        let key = bind(self, required(&item.node)?)?;
        self.collation = of_arguments;
        let key = self.comparable(key, true)?;
        let of = key.data_type.clone();
        Ok((SortKey { expr: self.sort_key(key)?, order: key_order(item)? }, of))
    }

    fn distinct(&mut self, items: &[ast::Node], output: &mut Output) -> Result<()> {
        let Some(first) = items.first() else { return Ok(()) };
        if first.node.is_none() {
            if output.has_hidden_keys() {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                );
            }
            for target in &mut output.targets {
                target.value = self.comparable(target.value.clone(), false)?;
            }
            output.is_distinct = true;
            return Ok(());
        }
        let keys = items.iter().map(|item| self.output_key(inner(item)?, output, "DISTINCT ON"));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let expr = |index: usize| &output.targets[index].value.expr;
        let is_key =
            |sorted: &&(usize, KeyOrder)| keys.iter().any(|&key| expr(key) == expr(sorted.0));
        let leading: Vec<_> = output.order.iter().take_while(is_key).map(|it| expr(it.0)).collect();
        let unsorted: Vec<_> = keys.iter().filter(|&&key| !leading.contains(&expr(key))).collect();
        if leading.len() < output.order.len() && !unsorted.is_empty() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            );
        }
        output.order.extend(unsorted.into_iter().map(|&key| (key, KeyOrder::ASCENDING)));
        output.distinct_on = Some(keys);
        Ok(())
    }

    /// Sorts, locks, projects and limits, in that order.
    pub(super) fn finish_query(
        &mut self,
        select: &ast::SelectStmt,
        mut node: Node,
        output: Output,
        mut lock: Option<Lock>,
    ) -> Result<Query> {
        let Output { mut targets, visible, order, distinct_on: distinct, is_distinct, late_sets } =
            output;
        if is_distinct {
            node = self.deduplicated(node, &mut targets);
        }
        let (mut early, mut late) = (Vec::new(), Vec::new());
        for index in order.iter().map(|key| key.0).chain(distinct.iter().flatten().copied()) {
            if !targets[index].value.expr.is_plain() {
                self.compute(&mut targets[index], &mut early);
            }
        }
        let expr = |index: usize| targets[index].value.expr.clone();
        let mut keys = Vec::with_capacity(order.len());
        for &(at, order) in &order {
            keys.push(SortKey { expr: self.sort_key(targets[at].value.clone())?, order });
        }
        let with_ties = select.limit_option() == ast::LimitOption::WithTies;
        let ties = keys.iter().filter(|_| with_ties).map(|key| key.expr.clone()).collect();
        if let Some(lock) = &mut lock {
            early.iter().for_each(|(slot, expr)| lock.repeat(Redo::Compute(*slot, expr.clone())));
        }
        node = expand_sets(node.projected(early).sorted(keys), late_sets);
        if let Some(distinct) = distinct {
            node = Kind::Distinct(distinct.into_iter().map(expr).collect()).over([node]);
        }
        if let Some(mut lock) = lock {
            // As in PostgreSQL, these run before the row is locked, and again if it has changed by then.
            let mut calls = Vec::new();
            let may_write = |it: &Expr| it.calls_functions() && it.calls_volatile();
            let count =
                targets.iter().rposition(|it| may_write(&it.value.expr)).map_or(0, |at| at + 1);
            // Those to their left keep their turns.
            let is_in_turn = |it: &Expr| it.volatility() != tidepool_types::Volatility::Immutable;
            for target in targets[..count].iter_mut().filter(|it| is_in_turn(&it.value.expr)) {
                self.compute(target, &mut calls);
            }
            calls.iter().for_each(|(slot, expr)| lock.repeat(Redo::Compute(*slot, expr.clone())));
            node = Kind::Lock(Box::new(lock)).over([node.projected(calls)]);
        }
        targets.truncate(visible);
        // Grouping sets tell two columns apart by their slots.
        let mut shown = Slots::new();
        for target in &mut targets {
            let slot = target.value.expr.as_slot();
            let is_own = slot.is_some_and(|slot| self.is_local(slot) && shown.insert(slot));
            if !is_own && target.value.data_type != Type::Unknown {
                self.compute(target, &mut late);
            }
        }
        node = node.projected(late);

        let offset = self.row_count(&select.limit_offset, "OFFSET")?;
        let count = self.row_count(&select.limit_count, "LIMIT")?;
        if with_ties && count == Expr::NULL {
            let message = "row count cannot be null in FETCH FIRST ... WITH TIES clause";
            bail!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "{message}");
        }
        if count != Expr::NULL || offset != Expr::NULL {
            node = Kind::Limit { count, offset, ties }.over([node]);
        }
        Ok(Query { node, columns: targets })
    }

    /// DISTINCT is a grouping by all columns, so it too can spill, or run at the pages' owners.
    pub(super) fn deduplicated(&mut self, input: Node, columns: &mut [Column]) -> Node {
        let mut keys = Vec::new();
        for column in columns {
            match column.value.expr.as_slot().filter(|slot| self.is_local(*slot)) {
                Some(slot) => keys.push((slot, Expr::Slot(slot))),
                None => _ = self.compute(column, &mut keys),
            }
        }
        if keys.is_empty() {
            // With no key there would be a group even of no rows.
            keys.push((self.new_slot("key"), Expr::TRUE));
        }
        let sets = vec![(0..keys.len()).collect()];
        Kind::Aggregate(Aggregate { keys, sets, ..Aggregate::default() }).over([input])
    }

    fn row_count(&mut self, node: &Option<Box<ast::Node>>, clause: &'static str) -> Result<Expr> {
        let Some(node) = optional(node) else { return Ok(Expr::Constant(Value::Null)) };
        let count = self.in_clause(Clause::Plain(clause), |binder| binder.expression(node))?;
        let count = self.expect(count, &Type::Int8, clause)?;
        if count.reads(|slot| self.is_local(slot)) {
            bail!(INVALID_COLUMN_REFERENCE, "argument of {clause} must not contain variables");
        }
        Ok(count)
    }

    /// The strongest of the locking clauses that cover an item of FROM.
    pub(super) fn locking_for(&mut self, name: &str) -> Option<Locking> {
        let covers = |it: &&Locking| it.names.is_empty() || it.names.iter().any(|of| of == name);
        let covering = || self.levels.last().into_iter().flat_map(|it| &it.locking).filter(covers);
        let mode = covering().map(|locking| locking.mode).max()?;
        let mut policies = [WaitPolicy::Fail, WaitPolicy::Skip, WaitPolicy::Wait].into_iter();
        let wait = policies.find(|policy| covering().any(|locking| locking.wait == *policy))?;
        self.level().lockable.push(name.into());
        Some(Locking { names: Vec::new(), mode, wait })
    }

    pub(super) fn refuse_locking(&mut self, obstacle: &str) -> Result<()> {
        if !self.level().locking.is_empty() {
            bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE or FOR SHARE is not allowed with {obstacle}");
        }
        Ok(())
    }

    fn lock_of(&mut self, select: &ast::SelectStmt, input: &Node) -> Result<Option<Lock>> {
        let is_outermost = self.levels.len() == 1;
        let level = self.level();
        for name in level.locking.iter().flat_map(|locking| &locking.names) {
            if !level.items.iter().any(|item| item.name == *name) {
                bail!(
                    UNDEFINED_TABLE,
                    "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
                );
            }
            if !level.lockable.iter().any(|known| known == name) {
                bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE cannot be applied to \"{name}\"");
            }
        }
        let targets = std::mem::take(&mut level.locked);
        if targets.is_empty() {
            return Ok(None);
        }
        self.needs.writes = true;
        self.needs.writes_lasting |= targets.iter().any(|it| !it.of.table.is_temporary());
        lock_over(input, targets, is_outermost && select.limit_count.is_none()).map(Some)
    }
}

/// A lock on rows of `input`, with all that must be checked again if one of them has changed.
pub fn lock_over(input: &Node, targets: Vec<LockTarget>, batched: bool) -> Result<Lock> {
    let batched = batched && targets.iter().all(|target| target.wait == WaitPolicy::Wait);
    let mut lock = Lock {
        targets,
        recheck: Vec::new(),
        redo: Vec::new(),
        batched,
        may_take_runs: false,
        input_has_effects: false,
        is_for_writing: false,
        is_alone: false,
        listed: None,
        only_row: None,
        forecast: None,
    };
    lock.repeat_all(input)?;
    Ok(lock)
}

fn under_window(window: Kind, input: Node) -> Node {
    let keys = if let Kind::Window(window) = &window { window.sort_keys() } else { Vec::new() };
    window.over([input.sorted(keys)])
}

/// Set-returning functions of the select list run side by side, after any that they depend on.
fn expand_sets(mut node: Node, mut calls: Vec<SetCall>) -> Node {
    while !calls.is_empty() {
        let pending: Vec<Slot> = calls.iter().map(|call| call.outputs[0]).collect();
        let is_ready = |call: &SetCall| !call.call.reads(|slot| pending.contains(&slot));
        let (ready, waiting) = calls.into_iter().partition(is_ready);
        let functions = Kind::Functions { calls: ready, ordinality: None }.over([]);
        (node, calls) = (node.joined(JoinKind::Inner, functions, Vec::new()), waiting);
    }
    node
}

fn key_order(item: &ast::SortBy) -> Result<KeyOrder> {
    let descending = match (item.sortby_dir(), syntax::strings(&item.use_op).pop()) {
        (SortByDir::SortbyDesc, _) | (_, Some(">")) => true,
        (_, None | Some("<")) => false,
        (_, Some(other @ ("~<~" | "~>~" | "*<" | "*>"))) => {
            bail!(FEATURE_NOT_SUPPORTED, "ORDER BY ... USING {other} is not supported")
        }
        (_, Some(other)) => {
            bail!(WRONG_OBJECT_TYPE, "operator {other} is not a valid ordering operator")
        }
    };
    let nulls_first = match item.sortby_nulls() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    Ok(KeyOrder { descending, nulls_first })
}

fn read_locking(clause: &ast::LockingClause) -> Locking {
    Locking {
        names: each!(clause.locked_rels, RangeVar).map(|it| it.relname.as_str().into()).collect(),
        mode: match clause.strength() {
            LockClauseStrength::LcsForkeyshare => LockMode::KeyShare,
            LockClauseStrength::LcsForshare => LockMode::Share,
            LockClauseStrength::LcsFornokeyupdate => LockMode::NoKeyUpdate,
            _ => LockMode::ForUpdate,
        },
        wait: match clause.wait_policy() {
            LockWaitPolicy::LockWaitSkip => WaitPolicy::Skip,
            LockWaitPolicy::LockWaitError => WaitPolicy::Fail,
            _ => WaitPolicy::Wait,
        },
    }
}

//! [`Plan`]: a statement that has been bound and planned, to be run any number of times.

use std::sync::{Arc, OnceLock};

use pg_query::NodeEnum;
use tidepool_base::{Shortcut as Switch, await_apart};
use tidepool_catalog::{Function, ObjectId, View};
use tidepool_txn::{Source, TableLock, Transaction};
use tidepool_types::{Context, Result, Text, Type, Value, Volatility};

use crate::bind::{Binder, Needs};
use crate::evaluate::Inputs;
use crate::execute::{ExplainOptions, Verdict, guess_habit, run_at_once};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Kind, Program};
use crate::parse::{with_deep_stack, with_room};
use crate::plan::flat::{Flat, Work};
use crate::plan::{self, Assumptions, Evidence, Refinement, Shortcut};
use crate::{Environment, Expression, Host, Variables};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Merge,
    Explain,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputColumn {
    pub name: Text,
    pub data_type: Type,
    /// The table and the position, from 0, of the column that it is a plain copy of.
    pub origin: Option<(ObjectId, u16)>,
    /// If it is computed, and yet is of a domain. Its type is the domain's base type.
    pub domain: Option<ObjectId>,
    pub collation: Option<tidepool_catalog::Collation>,
    /// It comes from columns whose collations disagree, and so has none.
    pub has_two_collations: bool,
}

/// A function, with an argument for each of its inputs.
pub type Call = (Arc<Function>, Vec<Expression>);

/// It holds nothing of any execution, so several threads may run it at once.
#[derive(Debug)]
pub struct Plan {
    command: Command,
    parameters: Vec<Type>,
    columns: Option<Vec<OutputColumn>>,
    needs: Needs,
    pub(crate) shared_table_locks: Arc<[TableLock]>,
    calls: Vec<Call>,
    pub(crate) program: Program,
    pub(crate) shortcut: Option<Shortcut>,
    listed: Option<Box<plan::ListedIncrements>>,
    flat: Option<Flat>,
    pub(crate) explain: Option<ExplainOptions>,
    pub(crate) refinement: Option<Refinement>,
    pub(crate) guess_habit: Option<Arc<tidepool_txn::GuessHabit>>,
    /// What it is sure to learn from, or likely to.
    sources: Vec<Source>,
    foldable: Vec<Expr>,
    source: OnceLock<Box<str>>,
}

const _: fn(&Plan) -> &(dyn Send + Sync) = |plan| plan;

impl Plan {
    /// Whether [`Self::new`] takes this kind of statement.
    pub fn accepts(statement: &NodeEnum) -> bool {
        use NodeEnum::{DeleteStmt, ExplainStmt, InsertStmt, MergeStmt, SelectStmt, UpdateStmt};
        matches!(
            statement,
            SelectStmt(_)
                | InsertStmt(_)
                | UpdateStmt(_)
                | DeleteStmt(_)
                | MergeStmt(_)
                | ExplainStmt(_)
        )
    }

    /// The one column of an EXPLAIN's result.
    pub fn column_of_explain(explain: &pg_query::protobuf::ExplainStmt) -> Result<OutputColumn> {
        Ok(ExplainOptions::read(&explain.options)?.column())
    }

    /// Binds and plans a statement, and checks the privileges of the environment's role.
    ///
    /// The type of a parameter that is [`Type::Unknown`], or beyond those given, is inferred.
    pub fn new(
        statement: &NodeEnum,
        environment: &Environment,
        parameters: &[Type],
        variables: Option<&dyn Variables>,
    ) -> Result<Arc<Plan>> {
        let mut binder = Binder::new(environment, parameters, variables).with_inlining();
        let (statement, explain) = match statement {
            NodeEnum::ExplainStmt(explain) => {
                let options = ExplainOptions::read(&explain.options)?;
                (crate::bind::syntax::required(&explain.query)?, Some(options))
            }
            other => (other, None),
        };
        let (command, root, outputs, columns) = bind(&mut binder, statement)?;
        let (program, parameters, needs) = binder.finish(root, outputs)?;
        // Parts that stand beside a NULL are gone from the planned program.
        let foldable = match parameters.is_empty() || variables.is_some() {
            true => Vec::new(),
            false => with_deep_stack(|| plan::foldable_parts(&program)),
        };
        let mut plan = Plan { foldable, ..Plan::of_program(program, needs)? };
        (plan.command, plan.parameters, plan.columns) = (command, parameters, columns);
        if let Some(mut options) = explain {
            options.hides_rows = plan.hides_rows();
            (plan.command, plan.columns) = (Command::Explain, Some(vec![options.column()]));
            plan.needs.writes &= options.analyze;
            (plan.explain, plan.flat) = (Some(options), None);
        } else {
            plan.calls = only_calls(&plan.program).unwrap_or_default();
        }
        Ok(Arc::new(plan))
    }

    /// The parameters and columns of a statement. Nothing of it is inlined or computed.
    pub fn outline(
        statement: &NodeEnum,
        environment: &Environment,
        parameters: &[Type],
    ) -> Result<(Vec<Type>, Option<Vec<OutputColumn>>)> {
        if let NodeEnum::ExplainStmt(explain) = statement {
            let query = crate::bind::syntax::required(&explain.query)?;
            return Ok((
                Plan::outline(query, environment, parameters)?.0,
                Some(vec![Plan::column_of_explain(explain)?]),
            ));
        }
        let mut binder = Binder::new(environment, parameters, None);
        let (_, root, outputs, columns) = bind(&mut binder, statement)?;
        Ok((binder.finish(root, outputs)?.1, columns))
    }

    /// The query of a materialized view, with the privileges of `owner`.
    pub fn of_view(view: &View, owner: ObjectId, environment: &Environment) -> Result<Arc<Plan>> {
        let mut binder = Binder::new(environment, &[], None);
        let mut query = binder.view_as(view, owner)?;
        let outputs = binder.finish_columns(&mut query)?;
        let columns = Some(query.columns.iter().map(|column| column.describe()).collect());
        let (program, _, needs) = binder.finish(query.node, outputs)?;
        Ok(Arc::new(Plan { columns, ..Plan::of_program(program, needs)? }))
    }

    pub(crate) fn of_program(mut program: Program, mut needs: Needs) -> Result<Plan> {
        program.hides_rows = needs.hides_rows;
        let mut has_scan = false;
        program.for_each(&mut |node| has_scan |= matches!(node.kind, Kind::Scan(_)));
        let bound = has_scan.then(|| copy_of(&program));
        plan::improve(&mut program, Evidence::default())?;
        plan::enter_partitions(&program, &mut needs.table_locks);
        Ok(Plan {
            command: Command::Select,
            parameters: Vec::new(),
            columns: None,
            shared_table_locks: needs.table_locks[..].into(),
            needs,
            calls: Vec::new(),
            shortcut: Shortcut::find(&program),
            listed: plan::ListedIncrements::find(&program).map(Box::new),
            flat: with_room(|| Flat::find(&program)),
            refinement: bound.and_then(|bound| Refinement::of(bound, &program)),
            guess_habit: guess_habit(&program),
            sources: sources_of(&program),
            program,
            explain: None,
            foldable: Vec::new(),
            source: OnceLock::new(),
        })
    }

    /// The same statement, planned from `bound` with more to go by.
    pub(crate) fn replanned(
        &self,
        bound: &Program,
        evidence: Evidence<'_>,
    ) -> Result<(Arc<Plan>, Assumptions)> {
        with_room(|| {
            let mut program = copy_of(bound);
            let assumptions = plan::improve(&mut program, evidence)?;
            let plan = Plan {
                command: self.command,
                parameters: self.parameters.clone(),
                columns: self.columns.clone(),
                needs: self.needs.clone(),
                shared_table_locks: self.shared_table_locks.clone(),
                calls: Vec::new(),
                shortcut: Shortcut::find(&program),
                listed: plan::ListedIncrements::find(&program).map(Box::new),
                flat: None,
                refinement: None,
                guess_habit: guess_habit(&program),
                sources: Vec::new(),
                program,
                explain: self.explain.clone(),
                foldable: Vec::new(),
                source: OnceLock::new(),
            };
            Ok((Arc::new(plan), assumptions))
        })
    }

    /// Whether making one of its rows may lock, write or draw anything.
    pub fn has_effects(&self) -> bool {
        let mut found = self.writes();
        self.program.for_each(&mut |node| node.kind.each_expr(&mut |it| found |= it.has_effects()));
        found
    }

    /// Whether it calls a user's function, which may do anything.
    pub fn calls_functions(&self) -> bool {
        self.program.calls_functions
    }

    /// Whether it may call a user's function that sees what the statement has written so far.
    pub fn calls_volatile_function(&self) -> bool {
        let mut found = false;
        self.program
            .for_each(&mut |node| node.kind.each_expr(&mut |expr| found |= expr.calls_volatile()));
        found && self.calls_functions()
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let mut bytes =
            self.program.labels.len() * size_of::<Text>() + self.source().map_or(0, str::len);
        self.program.for_each(&mut |node| {
            bytes += size_of_val(node);
            if let Kind::Gather(gather) = &node.kind {
                gather.fragment.for_each(&mut |copy| {
                    bytes += size_of_val(copy);
                    copy.kind.each_expr(&mut |expr| bytes += expr.size_bytes());
                });
            }
            node.kind.each_expr(&mut |expr| bytes += expr.size_bytes());
        });
        bytes
    }

    /// In the planner's units.
    pub fn cost(&self) -> f64 {
        self.program.cost()
    }

    /// What EXPLAIN would show, without the constants.
    pub fn describe(&self) -> String {
        crate::execute::outline(&self.program)
    }

    pub fn command(&self) -> Command {
        self.command
    }

    pub fn parameters(&self) -> &[Type] {
        &self.parameters
    }

    /// `None` if the statement returns no rows.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        self.columns.as_deref()
    }

    /// What the transaction must enter before it runs the plan.
    pub fn table_locks(&self) -> &[TableLock] {
        &self.needs.table_locks
    }

    /// The relations, functions and types that the statement itself names.
    pub fn dependencies(&self) -> &[ObjectId] {
        &self.needs.resolution.dependencies
    }

    /// What it does to each relation, also through views.
    pub fn uses(&self) -> &[crate::RelationUse] {
        &self.needs.uses
    }

    /// Its text, if it is a statement of its own.
    pub fn source(&self) -> Option<&str> {
        self.source.get().map(|it| &**it)
    }

    pub fn set_source(&self, text: &str) {
        self.source.get_or_init(|| text.into());
    }

    pub fn resolution(&self) -> &crate::Resolution {
        &self.needs.resolution
    }

    /// Whether a policy or a barrier keeps some of the rows that it reads from its role.
    pub fn hides_rows(&self) -> bool {
        self.needs.hides_rows
    }

    /// Whether it, or a query of its WITH, is an INSERT, UPDATE, DELETE or MERGE.
    pub fn changes_rows(&self) -> bool {
        let mut found = false;
        self.program
            .for_each(&mut |node| found |= matches!(node.kind, crate::node::Kind::Modify(_)));
        found
    }

    /// Whether it writes or locks rows itself.
    pub fn writes(&self) -> bool {
        self.needs.writes
    }

    /// The same, but for temporary tables. A read-only transaction may not run it.
    pub fn writes_lasting(&self) -> bool {
        self.needs.writes && self.needs.writes_lasting
    }

    /// Call this before the plan is checked against the catalog. The locks that earlier statements have
    /// only assumed may take long, and what was allowed before that wait may not be after it. A
    /// statement that reads only rows which it locks by their keys shares their request. It could have
    /// waited as long itself, and would then get their newest versions in PostgreSQL too.
    pub async fn await_earlier_statements(&self, transaction: &Transaction) -> Result<()> {
        for &source in &self.sources {
            let may_read_early = || {
                matches!(self.shortcut, Some(Shortcut::WithLookups(..)))
                    || transaction.would_read_early()
            };
            if source != Source::Rows || !may_read_early() {
                transaction.observe(source).await?;
            }
        }
        Ok(())
    }

    pub fn reads_statement_time(&self) -> bool {
        let is_argument =
            self.calls.iter().flat_map(|it| &it.1).any(Expression::reads_statement_time);
        is_argument || self.program.has_expr(Expr::reads_statement_time)
    }

    /// Whether it would mean the same with a literal in place of each parameter.
    pub fn suits_literals(&self) -> bool {
        !self.needs.reuses_inferred_type && !self.needs.has_volatile_key
    }

    /// Whether constants in place of its parameters might let it lock its rows without reading them first.
    pub fn needs_constants(&self) -> bool {
        self.command != Command::Insert && self.writes() && plan::needs_constants(&self.program)
    }

    /// Whether planning would have met no error with these values in place of the parameters.
    pub fn would_fold(&self, parameters: &[Value], context: &Context) -> bool {
        self.foldable
            .iter()
            .all(|part| with_room(|| Inputs::new(&[], parameters, context).value(part).is_ok()))
    }

    /// One for each column, if the statement is just `SELECT function(arguments), ...`. Else none.
    pub fn calls(&self) -> &[Call] {
        &self.calls
    }

    /// Runs the statement to its end, drops any rows, and returns how many it affected.
    pub async fn run(self: &Arc<Self>, host: &mut dyn Host, parameters: &[Value]) -> Result<u64> {
        self.run_to(host, parameters, u64::MAX, None).await
    }

    #[inline]
    async fn run_to(
        self: &Arc<Self>,
        host: &mut dyn Host,
        parameters: &[Value],
        most_rows: u64,
        mut first: Option<&mut Vec<Value>>,
    ) -> Result<u64> {
        host.admit(self, parameters).await?;
        let flat = self.flat();
        // A function could run DDL in its midst, and so could a trigger, also one that a cascade fires.
        let _in_use = (self.program.calls_functions
            || (flat.is_some() || self.shortcut.is_some()) && self.writes())
        .then(|| host.catalog_session().start_using(&self.shared_table_locks));
        if let (Some(shortcut), None) = (&self.shortcut, &self.explain)
            && shortcut
                .run(host, parameters, first.as_deref_mut().unwrap_or(&mut Vec::new()))
                .await?
        {
            return Ok(1);
        } else if let (Some(listed), None) = (&self.listed, &self.explain)
            && let Some(rows) = Box::pin(listed.run(host, parameters)).await?
        {
            return Ok(rows);
        }
        let verdict = match flat {
            Some(flat) if most_rows > 0 => flat.run(host, parameters, first.as_deref_mut()).await?,
            _ => Verdict::Declined,
        };
        match verdict {
            Verdict::Done(rows) => Ok(rows),
            _ => {
                let has_tried = matches!(verdict, Verdict::NeedsSnapshot);
                await_apart!(run_at_once(self, host, parameters, most_rows, first, has_tried))
            }
        }
    }

    #[inline]
    fn flat(&self) -> Option<&Flat> {
        self.flat.as_ref().filter(|_| Switch::FlatPrograms.is_on())
    }

    /// Whether it is known to have no second row, so that [`Self::run_for_first_row`] is the quickest way to all.
    #[inline]
    pub fn has_one_row_at_most(&self) -> bool {
        self.flat()
            .is_some_and(|flat| !matches!(&flat.work, Work::Insert(it) if it.given.len() > 1))
    }

    /// Runs the statement, and appends its first row to `first`. Returns the number of rows. A query
    /// that writes nothing stops after `most_rows`.
    pub async fn run_for_first_row(
        self: &Arc<Self>,
        host: &mut dyn Host,
        parameters: &[Value],
        most_rows: u64,
        first: &mut Vec<Value>,
    ) -> Result<u64> {
        self.run_to(host, parameters, most_rows, Some(first)).await
    }

    /// Whether it is a query that locks no rows and calls no routine.
    pub fn only_reads(&self) -> bool {
        let Needs { writes, writes_lasting, .. } = self.needs;
        !(writes || writes_lasting || self.program.calls_functions) && self.calls.is_empty()
    }

    /// Whether it writes rows, and so runs to its end before it shows one.
    pub fn must_run_to_end(&self) -> bool {
        self.command != Command::Select || self.program.ctes.iter().any(|cte| cte.writes)
    }
}

fn sources_of(program: &Program) -> Vec<Source> {
    // Such a query is often for rows that its transaction has just written. If not, its read observes.
    let (mut scans, mut is_lookup) = (0, !program.calls_functions);
    program.for_each(&mut |node| match &node.kind {
        Kind::Scan(scan) if scan.is_by_key() => scans += 1,
        kind => is_lookup &= matches!(kind, Kind::Project(_) | Kind::Sort { .. }),
    });
    let may_not_read = is_lookup && scans == 1 || program.guarded.is_some();
    let reads_rows = program.takes_snapshot_first || program.reads_without_locking && !may_not_read;
    let clock = program.has_expr(Expr::reads_clock).then_some(Source::Clock);
    reads_rows.then_some(Source::Rows).into_iter().chain(clock).collect()
}

/// Cloning recurses without a look at the stack, and a deep stack is too dear to set up each time.
pub(crate) fn copy_of(program: &Program) -> Program {
    let mut nodes = 0;
    program.for_each(&mut |_| nodes += 1);
    if nodes <= 32 { with_room(|| program.clone()) } else { with_deep_stack(|| program.clone()) }
}

fn only_calls(program: &Program) -> Option<Vec<Call>> {
    let (Kind::Project(columns), [input]) = (&program.root.kind, &program.root.inputs[..]) else {
        return None;
    };
    if !matches!(input.kind, Kind::Unit) || !columns.iter().map(|it| &it.0).eq(&program.outputs) {
        return None;
    }
    let call_in = |column: &Expr| {
        let Expr::Apply(Operation::Deferred(Deferred::Function(function)), arguments) = column
        else {
            return None;
        };
        // These calls have no statement around them. So at most one may need its snapshot.
        let is_volatile = function.volatility == Volatility::Volatile;
        if arguments.iter().any(Expr::reads_tables)
            || (columns.len() > 1 && !is_volatile)
            || (!is_volatile && arguments.iter().any(Expr::may_wait))
        {
            return None;
        }
        let typed = arguments.iter().zip(function.inputs());
        let arguments =
            typed.map(|(expr, input)| Expression::of(expr.clone(), input.data_type.clone()));
        Some((function.clone(), arguments.collect()))
    };
    columns.iter().map(|(_, column)| call_in(column)).collect()
}

/// A statement's kind, its tree, the slots of its result, and their descriptions if it has one.
type Bound = (Command, crate::node::Node, Vec<crate::expr::Slot>, Option<Vec<OutputColumn>>);

fn bind(binder: &mut Binder<'_>, statement: &NodeEnum) -> Result<Bound> {
    let (command, mut query) = binder.statement(statement)?;
    let outputs = binder.finish_columns(&mut query)?;
    query.columns.iter().try_for_each(|it| it.value.data_type.refuse_tid())?;
    let columns = (command == Command::Select || !outputs.is_empty())
        .then(|| query.columns.iter().map(|column| column.describe()).collect());
    Ok((command, query.node, outputs, columns))
}

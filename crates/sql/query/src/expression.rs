//! [`Expression`]: an expression outside any statement, for procedures and for DDL.

use std::sync::Arc;

use pg_query::{NodeEnum, protobuf as ast};
use serde::{Deserialize, Serialize};
use tidepool_catalog::{Function, ObjectId, StoredSql, Table};
use tidepool_txn::{Loan, TableLock, View};
use tidepool_types::{CastContext, Context, Result, Type, Value, Volatility};

use crate::bind::{Binder, Clause, Needs, Typed};
use crate::evaluate::Inputs;
use crate::execute::evaluate_alone;
use crate::expr::{Expr, Operation};
use crate::node::Node;
use crate::plan::simplify;
use crate::{Environment, Execution, Host, Plan, Variables};

/// What a table's expression is for, which decides what it may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Check,
    /// It may read no column.
    Default,
    Index,
    Generated,
    /// The USING of ALTER COLUMN TYPE.
    Transform,
    /// A trigger's WHEN, over `old` and `new`.
    Trigger,
    /// A condition of row-level security. It may have subqueries.
    Policy,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Expression {
    expr: Expr,
    data_type: Type,
    domain: Option<ObjectId>,
    #[serde(skip)]
    needs: Needs,
    may_wait: bool,
    #[serde(skip)]
    reads_clock: bool,
    /// `SELECT expr`, if it has subqueries.
    #[serde(skip)]
    query: Option<Arc<Plan>>,
    /// The query gives a row with the value, or NULL for no row.
    #[serde(skip)]
    is_in_row: bool,
    /// If it reads tables.
    #[serde(skip)]
    guess_habit: Option<Arc<tidepool_txn::GuessHabit>>,
}

impl Expression {
    /// An expression whose inputs are parameters. With a `target`, it is cast to that type.
    pub fn new(
        node: &NodeEnum,
        environment: &Environment,
        parameters: &[Type],
        variables: Option<&dyn Variables>,
        target: Option<(&Type, CastContext)>,
    ) -> Result<Expression> {
        let mut binder = Binder::new(environment, parameters, variables).with_fixed_parameters();
        let convert = |binder: &mut Binder<'_>, value| match target {
            Some((target, context)) => binder.cast(value, target, context),
            None => binder.settle_type(value),
        };
        // PL/pgSQL's `column FROM table` comes as a subquery that has no place in the text.
        if let NodeEnum::SubLink(link) = node
            && link.location < 0
        {
            let row = binder.counted_subquery(link, convert)?;
            let Type::Record(Some(of)) = &row.data_type else { unreachable!("it is a row") };
            let domain = of.domain_of_field(0).map(ObjectId).filter(|_| target.is_none());
            let data_type = of.fields[0].1.clone();
            data_type.refuse_tid()?;
            return Ok(Expression {
                domain,
                data_type,
                is_in_row: true,
                ..Expression::finish(binder, row)?
            });
        }
        let bound = binder.standalone(node, Clause::Standalone)?;
        let domain = binder.domain_of_node(node).filter(|_| target.is_none());
        let bound = convert(&mut binder, bound)?;
        Ok(Expression { domain, ..Expression::finish(binder, bound)? })
    }

    pub fn domain(&self) -> Option<ObjectId> {
        self.domain
    }

    pub fn has_subquery(&self) -> bool {
        self.expr.has_subquery()
    }

    /// An expression whose inputs are a row of `table`, with a value for every column. With a
    /// `target`, it is cast to that type as in an assignment.
    pub fn for_table(
        node: &NodeEnum,
        environment: &Environment,
        table: &Table,
        purpose: Purpose,
        target: Option<&Type>,
    ) -> Result<Expression> {
        let mut binder = Binder::new(environment, &[], None);
        let bound = binder.table_expression(node, table, purpose, target)?;
        Expression::finish(binder, bound)
    }

    /// Evaluates stored code of `owner`'s that has no inputs.
    pub async fn evaluate_for(&self, owner: ObjectId, host: &mut dyn Host) -> Result<Value> {
        let _statement = Expression::begin_statement(std::slice::from_ref(self), host).await?;
        crate::write::evaluate_for(owner, &self.expr, &[], host).await
    }

    /// Whether any session would compute the same, such as a worker's. Only then may it be sent to one.
    pub fn is_self_contained(&self) -> bool {
        self.query.is_none() && self.expr.is_plain()
    }

    /// The columns that it names, also in subqueries, each with its relation.
    pub fn columns_named(&self) -> &[(ObjectId, u16)] {
        &self.needs.columns
    }

    /// The same, for an expression that the catalog keeps.
    pub fn for_stored(
        stored: &StoredSql,
        environment: &Environment,
        table: &Table,
        purpose: Purpose,
        target: Option<&Type>,
    ) -> Result<Expression> {
        let (mut binder, node) =
            (Binder::new(environment, &[], None), crate::parse_expression(stored)?);
        binder.bind_as_stored(&stored.uses);
        let bound =
            binder.table_expression(&node, table, purpose, target).map_err(|mut error| {
                // It is not a place in the statement's text.
                error.position = None;
                error
            })?;
        Expression::finish(binder, bound)
    }

    /// The type of a part of an expression that the catalog keeps.
    pub fn type_of_part(
        part: &NodeEnum,
        whole: &StoredSql,
        environment: &Environment,
        table: &Table,
        purpose: Purpose,
    ) -> Result<Type> {
        let mut binder = Binder::new(environment, &[], None);
        binder.bind_as_stored(&whole.uses);
        Ok(binder.table_operand(part, table, purpose)?.data_type)
    }

    /// Gives its only input, of type `base`, back if that is a valid value of the domain.
    pub fn for_domain(
        environment: &Environment,
        base: &Type,
        domain: ObjectId,
    ) -> Result<Expression> {
        let mut binder = Binder::new(environment, std::slice::from_ref(base), None);
        let checked = binder.admitted(
            Typed {
                expr: Expr::Parameter(0),
                data_type: base.clone(),
                collation: Default::default(),
            },
            Some(domain),
        )?;
        Expression::finish(binder, checked)
    }

    /// Resolves the procedure of a CALL. Gives an argument for each of its inputs, and the types
    /// of the statement's parameters.
    pub fn procedure_call(
        call: &ast::FuncCall,
        environment: &Environment,
        parameters: &[Type],
        variables: Option<&dyn Variables>,
    ) -> Result<(Arc<Function>, Vec<Expression>, Vec<Type>)> {
        let mut binder = Binder::new(environment, parameters, variables);
        let (procedure, arguments) = binder.procedure_call(call)?;
        let (_, parameters, Needs { reuses_inferred_type, .. }) =
            binder.finish(Node::default(), Vec::new())?;
        let arguments = arguments.into_iter().map(|each| Expression {
            needs: Needs { reuses_inferred_type, ..Needs::default() },
            ..Expression::of(each.expr, each.data_type)
        });
        Ok((procedure, arguments.collect(), parameters))
    }

    /// Whether it has the same value under any role and search path.
    pub fn needs_no_scope(&self) -> bool {
        let looks_up_names = &mut |part: &Expr| match part {
            Expr::Apply(Operation::Cast(cast), _) => {
                cast.from.names_objects() || cast.to.names_objects()
            }
            Expr::Apply(Operation::Function(it), _) => {
                it.result.names_objects() || it.arguments.iter().any(Type::names_objects)
            }
            _ => false,
        };
        self.is_self_contained() && !self.expr.any(looks_up_names)
    }

    pub(crate) fn into_expr(self) -> Expr {
        self.expr
    }

    pub(crate) fn of(expr: Expr, data_type: Type) -> Expression {
        let (may_wait, reads_clock) = (expr.may_wait(), expr.reads_clock());
        let guess_habit = expr.reads_tables().then(Arc::default);
        Expression {
            expr,
            data_type,
            domain: None,
            needs: Needs::default(),
            may_wait,
            reads_clock,
            query: None,
            is_in_row: false,
            guess_habit,
        }
    }

    fn finish(
        mut binder: Binder<'_>,
        Typed { mut expr, data_type, .. }: Typed,
    ) -> Result<Expression> {
        data_type.refuse_tid()?;
        let output = binder.new_slot("?column?");
        let root = if expr.has_subquery() {
            Node::default().projected(vec![(output, expr.clone())])
        } else {
            Node::default()
        };
        let (program, _, needs) = binder.finish(root, vec![output])?;
        let query = if expr.has_subquery() {
            Some(Arc::new(Plan::of_program(program, needs.clone())?))
        } else {
            // An error belongs to the moment of evaluation, which may never come.
            _ = simplify(&mut expr);
            None
        };
        Ok(Expression { needs, query, ..Expression::of(expr, data_type) })
    }

    /// Whether the two compute the same in the same way. Their subqueries are not compared.
    pub fn is_same_as(&self, other: &Expression) -> bool {
        self.expr == other.expr && self.data_type.same_as(&other.data_type)
    }

    /// If it is only a column of its table's row with some casts: those, from the column outward.
    pub fn casts_of(&self, column: u16) -> Option<Vec<&tidepool_types::Cast>> {
        let (mut expr, mut casts) = (&self.expr, Vec::new());
        while let (Expr::Apply(Operation::Cast(cast), _), [inner]) = (expr, expr.arguments()) {
            casts.insert(0, &**cast);
            expr = inner;
        }
        (expr.as_slot()?.0 == usize::from(column)).then_some(casts)
    }

    pub fn data_type(&self) -> &Type {
        &self.data_type
    }

    /// Whether it calls a user's function, outside its subqueries.
    pub fn calls_functions(&self) -> bool {
        self.expr.calls_functions()
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        self.expr.size_bytes() + self.plan().map_or(0, Plan::size_bytes)
    }

    /// Whether it quotes a date or an interval.
    pub fn follows_styles(&self) -> bool {
        self.expr.follows_styles()
    }

    pub fn volatility(&self) -> Volatility {
        self.expr.volatility()
    }

    /// The positions of the table's columns that it names, in order.
    pub fn reads(&self) -> Vec<u16> {
        self.needs.columns.iter().map(|column| column.1).collect()
    }

    /// Whether its value may depend on the table's column, also through the whole row.
    pub fn uses_column(&self, position: u16) -> bool {
        self.reads().contains(&position) || self.expr.reads(|slot| slot.0 == usize::from(position))
    }

    pub fn resolution(&self) -> &crate::Resolution {
        &self.needs.resolution
    }

    pub fn table_locks(&self) -> &[TableLock] {
        &self.needs.table_locks
    }

    /// The plan that it is run by, if it has subqueries.
    pub fn plan(&self) -> Option<&Plan> {
        self.query.as_deref()
    }

    /// See [`Plan::suits_literals`].
    pub fn suits_literals(&self) -> bool {
        !self.needs.reuses_inferred_type
    }

    /// Makes one statement of some expressions that stand outside any, for as long as the result lives.
    pub async fn begin_statement(all: &[Expression], host: &dyn Host) -> Result<Option<Loan>> {
        let Some(habit) = all.iter().find_map(|each| each.guess_habit.as_ref()) else {
            return Ok(None);
        };
        let view = host.transaction().current_view();
        if !all.iter().any(|each| each.expr.calls_volatile()) {
            view.guess(habit);
        } else if all.iter().any(|each| each.expr.has_subquery() || each.expr.calls_reader()) {
            view.snapshot().await?;
        }
        Ok(Some(view.make_current()))
    }

    /// The view of a query whose arguments these are, if it must be made before they are evaluated.
    pub async fn view_before(arguments: &[Expression], host: &dyn Host) -> Result<Option<View>> {
        if !arguments.iter().any(|each| each.expr.reads_tables() || each.expr.calls_volatile()) {
            return Ok(None);
        }
        let view = host.transaction().view();
        view.snapshot().await?;
        Ok(Some(view))
    }

    /// Whether only [`Self::evaluate`] can evaluate it.
    pub fn needs_host(&self) -> bool {
        self.may_wait
    }

    /// If so, its caller had better observe [`tidepool_txn::Source::Clock`] first.
    pub fn reads_clock(&self) -> bool {
        self.reads_clock
    }

    pub fn reads_statement_time(&self) -> bool {
        self.expr.reads_statement_time() || self.plan().is_some_and(Plan::reads_statement_time)
    }

    /// Whether it reads no input, and all that it calls is IMMUTABLE.
    pub fn is_constant(&self) -> bool {
        self.expr.volatility() == Volatility::Immutable
            && !self.expr.any(&mut |part| matches!(part, Expr::Parameter(_) | Expr::Slot(_)))
    }

    /// The value, or `None` if it [needs the host](Self::needs_host).
    #[inline]
    pub fn evaluate_now(&self, inputs: &[Value], context: &Context) -> Result<Option<Value>> {
        if self.may_wait {
            return Ok(None);
        }
        Inputs::new(inputs, inputs, context).value(&self.expr).map(Some)
    }

    /// If it is `input || elements` or the like, and that input is an array with one dimension: the elements.
    pub fn appended_to(
        &self,
        input: usize,
        inputs: &[Value],
        context: &Context,
    ) -> Result<Option<Vec<Value>>> {
        let Expr::Apply(Operation::Function(function), arguments) = &self.expr else {
            return Ok(None);
        };
        let ([Expr::Parameter(first), addition], Some(Value::Array(array))) =
            (&arguments[..], inputs.get(input))
        else {
            return Ok(None);
        };
        let is_flat = |it: &tidepool_types::Array| it.inner.is_empty() && !it.is_vector;
        if *first != input
            || self.may_wait
            || self.reads_clock
            || !matches!(function.name, "||" | "array_append" | "array_cat")
            || function.arguments[0].element().is_none()
            || !is_flat(array)
            || array.elements.is_empty()
        {
            return Ok(None);
        }
        let value = Inputs::new(inputs, inputs, context).value(addition)?;
        Ok(match (function.arguments[1].element(), value) {
            (None, element) => Some(vec![element]),
            (Some(_), Value::Array(more)) if is_flat(&more) => Some(more.elements.clone()),
            _ => None,
        })
    }

    pub async fn evaluate(&self, host: &mut dyn Host, inputs: &[Value]) -> Result<Value> {
        Ok(self.find_value(host, inputs).await?.into())
    }

    /// `None` if it has a FROM or the like, and finds no row.
    pub async fn find_value(&self, host: &mut dyn Host, inputs: &[Value]) -> Result<Option<Value>> {
        let Some(query) = &self.query else {
            let _statement = Expression::begin_statement(std::slice::from_ref(self), host).await?;
            return evaluate_alone(&self.expr, inputs, inputs, host).await.map(Some);
        };
        Box::pin(async {
            let mut execution = Execution::new(query.clone(), inputs.iter().cloned());
            let value = match execution.next(host).await?.and_then(<[Value]>::first) {
                Some(Value::Record(row)) if self.is_in_row => row.values.first().cloned(),
                value => value.filter(|_| !self.is_in_row).cloned(),
            };
            execution.close(host);
            Ok(value)
        })
        .await
    }
}

//! Putting the body of a simple SQL function in its caller's place, where conditions, orders and limits reach it.
//!
//! The body is first bound by itself. **If that fails, or shows anything that could tell a call from the body, the
//! call stays**, and raises its errors if and when it is run. A plan is bound again whenever the catalog changes, so
//! it never outlives the function.
//!
//! A call for a value stays a call until the whole statement is bound, so the levels of aggregates, the keys of groups
//! and the columns that a view can update are those of the statement as it was written.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{Function, IndexSource, Language, ObjectId, Returns};
use tidepool_types::{CastContext, Result, Type, Volatility};

use super::scope::Column;
use super::{Binder, Clause, Confinement, Derivation, Query, Typed};
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Kind, Node, SetCall};
use crate::parse::with_room;
use crate::plan::becomes_null;
use crate::{Environment, parse};

/// This also ends a recursion.
pub(super) const MAX_INLINED_DEPTH: usize = 4;
/// An argument is copied to each place that reads it.
const MAX_INLINED_SIZE: usize = 400;

/// With the domain of its parameter.
type Argument = (Typed, Option<ObjectId>);

/// The call whose body is being bound.
pub struct Inlined {
    function: Arc<Function>,
    arguments: Vec<Argument>,
    /// A view that the body reads lies behind another, and does not see the arguments.
    barrier: Option<usize>,
}

impl Inlined {
    fn new(
        function: &Arc<Function>,
        arguments: impl Iterator<Item = Expr>,
        barrier: Option<usize>,
    ) -> Rc<Inlined> {
        let typed = arguments
            .zip(function.inputs())
            .map(|(expr, input)| (expr.typed(input.data_type.without_typmod()), input.domain));
        Rc::new(Inlined { function: function.clone(), arguments: typed.collect(), barrier })
    }

    /// `$number`.
    pub fn numbered(&self, number: i32) -> Option<Argument> {
        self.arguments.get((number as usize).wrapping_sub(1)).cloned()
    }

    /// The argument that a dotted name starts with, and the names of the fields that follow.
    pub fn named<'n, 's>(&self, names: &'n [&'s str]) -> Option<(Argument, &'n [&'s str])> {
        let find = |name: &str| {
            Some(self.arguments[self.function.inputs().position(|it| it.name == name)?].clone())
        };
        match names {
            [label, name, fields @ ..]
                if *label == self.function.name
                    && let Some(found) = find(name) =>
            {
                Some((found, fields))
            }
            [name, fields @ ..] => find(name)
                .filter(|it| fields.is_empty() || it.0.data_type.fields().is_some())
                .zip(Some(fields)),
            [] => None,
        }
    }
}

/// The calls that may be replaced, each by the address of its own copy of the function, with the body's expression.
#[derive(Default)]
pub struct Bodies(BTreeMap<*const Function, (Arc<Function>, Expr)>);

impl Bodies {
    pub fn replace_calls(&self, expr: &mut Expr) {
        if self.0.is_empty() {
            return;
        }
        with_room(|| expr.arguments_mut().iter_mut().for_each(|it| self.replace_calls(it)));
        if let Expr::Apply(Operation::Deferred(Deferred::Function(function)), arguments) = expr
            && let Some((_, body)) = self.0.get(&Arc::as_ptr(function))
            && arguments.iter().all(|it| it.is_plain() && !has_operand(it))
            && arguments.iter().all(|it| it.size() <= MAX_INLINED_SIZE)
        {
            let mut body = body.clone();
            body.replace(&mut |part| {
                if let Expr::Parameter(at) = part { arguments.get(*at).cloned() } else { None }
            });
            if body.size() <= MAX_INLINED_SIZE {
                *expr = body;
            }
        } else if let Expr::Apply(Operation::Let, parts) = expr
            && parts[0].is_cheap_to_repeat()
        {
            // It was a call when it was bound. An index can serve it only where it is spelled out.
            let (mut body, value) = (parts.remove(1), parts.remove(0));
            replace_operand(&mut body, &value);
            *expr = body;
        }
    }
}

fn replace_operand(expr: &mut Expr, value: &Expr) {
    match expr {
        Expr::Operand => expr.clone_from(value),
        // Its body has an operand of its own.
        Expr::Apply(Operation::Let, parts) => with_room(|| replace_operand(&mut parts[0], value)),
        _ => {
            with_room(|| expr.arguments_mut().iter_mut().for_each(|it| replace_operand(it, value)))
        }
    }
}

/// It would be taken for the operand of something in the body.
fn has_operand(argument: &Expr) -> bool {
    argument.any(&mut |part| matches!(part, Expr::Operand))
}

impl Binder<'_> {
    /// The outermost level that an aggregate can belong to. To a body, its caller's columns are only arguments.
    pub(super) fn outermost_level(&self) -> usize {
        self.inlined().and_then(|it| it.barrier).unwrap_or(0)
    }

    /// What a call must name for [`Bodies::replace_calls`] to replace it, if it may be.
    pub(super) fn mark_for_inlining(
        &mut self,
        function: &Arc<Function>,
        arguments: &[Expr],
    ) -> Option<Arc<Function>> {
        let body = self.value_of_body(function, arguments)?;
        let own = Arc::new(Function::clone(function));
        self.bodies.0.insert(Arc::as_ptr(&own), (own.clone(), body));
        Some(own)
    }

    pub(super) fn inlined(&self) -> Option<&Inlined> {
        self.inlined.as_deref().filter(|it| it.barrier == self.barrier)
    }

    /// The body's one expression, for a call in a condition, where it may open an index, or one that a query makes for each row.
    /// An UPDATE that calls nothing needs no snapshot, and may be an increment.
    fn value_of_body(&self, function: &Arc<Function>, arguments: &[Expr]) -> Option<Expr> {
        let is_condition =
            matches!(self.levels.last()?.clause, Clause::Plain("WHERE" | "JOIN conditions"));
        let is_for_each_row = arguments.iter().any(|it| it.reads(|_| true))
            && matches!(
                self.levels.last()?.clause,
                Clause::Select
                    | Clause::Having
                    | Clause::WindowDefinition
                    | Clause::Plain("GROUP BY" | "ORDER BY")
            );
        let is_assigned = matches!(self.levels.last()?.clause, Clause::Plain("UPDATE"));
        let is_in_value = self.inlined().is_some_and(|it| !it.function.returns_set);
        let Returns::Value(result) = &function.returns else { return None };
        if function.returns_set
            || !(is_condition || is_for_each_row || is_assigned || is_in_value)
            || arguments.iter().any(Expr::has_subquery)
        {
            return None;
        }
        let body = self.body_of(function, arguments)?;
        let expr = self.try_body(function, &body, |binder, Query { node, mut columns }| {
            let mut value = columns.pop().filter(|_| columns.is_empty())?.value;
            match (node.kind, &node.inputs[..]) {
                (Kind::Unit, _) => {}
                (Kind::Project(mut only), [Node { kind: Kind::Unit, .. }]) if only.len() == 1 => {
                    value.expr = only.pop()?.1
                }
                _ => return None,
            }
            let mut expr = binder.as_result(value, &result.without_typmod()).ok().flatten()?;
            binder.bodies.replace_calls(&mut expr);
            Some(expr)
        })?;
        let passes_null = |at| becomes_null(&expr, &|part| *part == Expr::Parameter(at));
        if expr.volatility() > function.volatility.min(Volatility::Stable)
            || expr.has_subquery()
            || expr.reads(|_| true)
            || function.strict && !(0..arguments.len()).all(passes_null)
            || self.is_in_a_key(function)
        {
            return None;
        }
        Some(expr)
    }

    /// The body's query, with its rows in `columns`, for a call in FROM.
    pub(super) fn inline_rows(
        &mut self,
        call: &SetCall,
        columns: &[Column],
    ) -> Result<Option<Node>> {
        let Expr::Apply(Operation::Deferred(Deferred::Function(function)), arguments) = &call.call
        else {
            return Ok(None);
        };
        if !function.returns_set
            || function.strict
            || function.volatility == Volatility::Volatile
            || function.outputs().any(|it| it.domain.is_some())
            || call.declared.is_some()
            || arguments.iter().any(|it| it.is_volatile() || it.has_subquery())
        {
            return Ok(None);
        }
        let Some(body) = self.body_of(function, arguments) else { return Ok(None) };
        let fits = self.try_body(function, &body, |binder, query| {
            let others = binder.subqueries.iter().map(|it| &it.node);
            let trees = others.chain(binder.ctes.iter().map(|it| &it.node)).chain([&query.node]);
            let mut is_same_query = true;
            for tree in trees {
                is_same_query &= !tree.is_volatile();
                // Equal arguments would make one key of two.
                tree.for_each(&mut |node| {
                    is_same_query &= !matches!(&node.kind, Kind::Aggregate(it) if it.sets.len() > 1)
                });
            }
            binder.filling(query, columns).ok().flatten().filter(|_| is_same_query).map(drop)
        });
        if fits.is_none() {
            return Ok(None);
        }
        let inlined = Inlined::new(function, arguments.iter().cloned(), Some(self.levels.len()));
        let outer =
            (self.inlined.replace(inlined), std::mem::take(&mut self.widths), self.needs.clone());
        self.inlining -= 1;
        let node =
            self.behind_barrier(self.invoker(), Some(function.access.owner), &[], |binder| {
                binder.stored_uses.clone_from(&function.body_uses);
                let query = binder.query(&body, None)?;
                binder.filling(query, columns)
            });
        self.inlining += 1;
        // A view depends on the function, and not on what that reads.
        (self.inlined, self.widths, self.needs.columns, self.needs.resolution) =
            (outer.0, outer.1, outer.2.columns, outer.2.resolution);
        node
    }

    fn body_of(&self, function: &Function, arguments: &[Expr]) -> Option<Box<ast::SelectStmt>> {
        let is_simple = function.language == Language::Sql
            && !function.security_definer
            && function.settings.is_empty()
            && function.instance.is_empty()
            && function.collation.is_none()
            && function.result_domain.is_none()
            && !function.is_polymorphic();
        let is_guarded =
            !self.guarding.is_empty() || self.environment.confinement != Confinement::Off;
        if self.inlining == 0 || !is_simple || arguments.iter().any(has_operand) || is_guarded {
            return None;
        }
        let mut statements = parse(&function.body).ok().filter(|it| it.len() == 1)?;
        if let NodeEnum::SelectStmt(select) = statements.pop()?.node { Some(select) } else { None }
    }

    /// Binds the body in a binder of its own, with parameters for its arguments.
    fn try_body<T>(
        &self,
        function: &Arc<Function>,
        body: &ast::SelectStmt,
        inspect: impl FnOnce(&mut Binder<'_>, Query) -> Option<T>,
    ) -> Option<T> {
        let environment = Environment { reading: None, ..self.environment.clone() };
        let mut binder = Binder {
            depth: self.depth,
            parts: self.parts.clone(),
            inlining: self.inlining - 1,
            inlined: Some(Inlined::new(function, (0..).map(Expr::Parameter), None)),
            stored_uses: function.body_uses.clone(),
            has_fixed_parameters: true,
            ..Binder::new(&environment, &[], None)
        };
        let query = binder.query(body, None).ok()?;
        // A literal such as 'today' would be read once for the caller's plan, and not for each call.
        inspect(&mut binder, query)
            .filter(|_| !binder.needs.writes && binder.needs.resolution.unsettled.is_empty())
    }

    /// Makes a body's query leave its rows in the call's columns, if it has one for each.
    fn filling(&mut self, query: Query, columns: &[Column]) -> Result<Option<Node>> {
        let mut copies = Vec::new();
        for (own, wanted) in query.columns.iter().zip(columns) {
            if wanted.domain.is_none() || wanted.domain == self.domain_of_column(own) {
                let value = Typed { collation: Derivation::Default, ..own.value.clone() };
                copies.extend(
                    wanted
                        .value
                        .expr
                        .as_slot()
                        .zip(self.as_result(value, &wanted.value.data_type)?),
                );
            }
        }
        Ok((copies.len() == columns.len() && query.columns.len() == columns.len())
            .then(|| query.node.projected(copies)))
    }

    fn as_result(&mut self, value: Typed, of: &Type) -> Result<Option<Expr>> {
        let is_row = |of: &Type| matches!(of.element().unwrap_or(of), Type::Record(_));
        if is_row(&value.data_type) || is_row(of) || value.collation != Derivation::Default {
            return Ok(None);
        }
        Ok(self.try_cast(value, of, CastContext::Assignment)?.map(|it| it.expr))
    }

    /// An index or a partition key that calls it serves only a query that does too.
    fn is_in_a_key(&self, function: &Function) -> bool {
        self.catalog.tables().any(|table| {
            let mut key = table.partitioning.iter().flat_map(|it| &it.key);
            table.indexes.iter().flat_map(|index| index.texts()).any(|text| text.uses.contains(&function.id))
                || key.any(|part| matches!(&part.source, IndexSource::Expression(text) if text.uses.contains(&function.id)))
        })
    }
}

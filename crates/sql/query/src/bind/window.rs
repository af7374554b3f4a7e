//! Window functions and their frames.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_types::{CastContext, Result, Signature, SqlError, Type, bail, choose};

use super::call::Finish;
use super::syntax::{each, inner, required};
use super::{Binder, Clause, Typed};
use crate::expr::{Expr, Operation};
use crate::node::{Frame, FrameEdge, FrameUnit, SortKey, Window, WindowCall, WindowFunction};

const FUNCTIONS: [(&str, &str, WindowFunction); 15] = [
    ("row_number", " -> int8", WindowFunction::RowNumber),
    ("rank", " -> int8", WindowFunction::Rank),
    ("dense_rank", " -> int8", WindowFunction::DenseRank),
    ("percent_rank", " -> float8", WindowFunction::PercentRank),
    ("cume_dist", " -> float8", WindowFunction::CumeDist),
    ("ntile", "int4 -> int4", WindowFunction::Ntile),
    ("lag", "anyelement -> anyelement", WindowFunction::Lag),
    ("lag", "anyelement, int4 -> anyelement", WindowFunction::Lag),
    ("lag", "anycompatible, int4, anycompatible -> anycompatible", WindowFunction::Lag),
    ("lead", "anyelement -> anyelement", WindowFunction::Lead),
    ("lead", "anyelement, int4 -> anyelement", WindowFunction::Lead),
    ("lead", "anycompatible, int4, anycompatible -> anycompatible", WindowFunction::Lead),
    ("first_value", "anyelement -> anyelement", WindowFunction::FirstValue),
    ("last_value", "anyelement -> anyelement", WindowFunction::LastValue),
    ("nth_value", "anyelement, int4 -> anyelement", WindowFunction::NthValue),
];

/// The bits in which the grammar describes a frame. Each bit for the end is twice the start's.
mod option {
    pub const EXPLICIT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const START_CURRENT_ROW: i32 = 0x200;
    pub const START_PRECEDING: i32 = 0x800;
    pub const START_FOLLOWING: i32 = 0x2000;
    pub const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x1_0000;
    pub const EXCLUDE_TIES: i32 = 0x2_0000;
}

pub fn is_window_function(name: &str) -> bool {
    FUNCTIONS.iter().any(|known| known.0 == name)
}

impl Binder<'_> {
    pub(super) fn window_call(
        &mut self,
        name: &str,
        call: &ast::FuncCall,
        over: &ast::WindowDef,
    ) -> Result<Typed> {
        let before = self.gathered();
        let (function, arguments, result, finish) = self.window_function(name, call)?;
        let domain = self.last_domain.take();
        let filter = self.aggregate_filter(call)?;
        let is_aggregate = matches!(function, WindowFunction::Aggregate(_));
        if is_aggregate && arguments.is_empty() && !call.agg_star {
            bail!(WRONG_OBJECT_TYPE, "{name}(*) must be used to call a parameterless aggregate");
        }
        if call.agg_distinct || !call.agg_order.is_empty() || (filter.is_some() && !is_aggregate) {
            return Err(SqlError::unsupported(
                "DISTINCT, ORDER BY or FILTER in this window function",
            ));
        }
        let after = self.gathered();
        if after.windows > before.windows {
            bail!(WINDOWING_ERROR, "window function calls cannot be nested");
        }
        if after.sets > before.sets {
            let inner = "set-returning function calls";
            bail!(FEATURE_NOT_SUPPORTED, "window function calls cannot contain {inner}");
        }
        let clause = self.level().clause;
        if clause != Clause::Select {
            bail!(WINDOWING_ERROR, "window functions are not allowed in {}", clause.name());
        }

        let definition = match &over.name[..] {
            "" => self.complete_window(over)?,
            name => self.named_window(name)?,
        };
        let (window, frame) =
            self.in_clause(Clause::WindowDefinition, |it| it.window(&definition))?;
        let output = self.new_slot(name);
        let may_share = !arguments.iter().chain(&filter).any(Expr::is_volatile);
        let windows = &mut self.level().windows;
        let is_alike =
            |other: &Window| (&other.partition, &other.order) == (&window.partition, &window.order);
        let position = windows.iter().position(is_alike).unwrap_or_else(|| {
            windows.push(window);
            windows.len() - 1
        });
        let (calls, call) = (
            &mut windows[position].calls,
            WindowCall { output, function, arguments, filter, frame },
        );
        let is_same = |other: &&WindowCall| {
            may_share && **other == WindowCall { output: other.output, ..call.clone() }
        };
        let output = calls.iter().find(is_same).map(|same| same.output).unwrap_or_else(|| {
            calls.push(call);
            output
        });
        self.last_domain = domain;
        Ok(finish.apply(Expr::Slot(output).typed(result)))
    }

    fn window_function(
        &mut self,
        name: &str,
        call: &ast::FuncCall,
    ) -> Result<(WindowFunction, Vec<Expr>, Type, Finish)> {
        let (mut functions, signatures): (Vec<_>, Vec<_>) = (FUNCTIONS.into_iter())
            .filter(|known| Some(known.0) == super::syntax::built_in_name(call))
            .map(|(_, signature, function)| (function, Signature::declare(signature)))
            .unzip();
        if functions.is_empty() {
            let Ok((function, arguments, finish)) = self.resolve_call(call)?.into_aggregate()
            else {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "OVER specified, but {name} is not a window function nor an aggregate function"
                );
            };
            let result = function.result.clone();
            return Ok((WindowFunction::Aggregate(function), arguments, result, finish));
        }
        let mut values = self.expressions(&call.args)?;
        let types: Vec<_> = values.iter().map(|value| value.data_type.clone()).collect();
        let chosen = choose(name, &signatures, &types)?;
        let Signature { parameters, result, .. } = &signatures[chosen.index];
        let declared = Vec::from_iter(parameters.iter().map(|it| it.declared_type()));
        let domains =
            Vec::from_iter(call.args.iter().map(|it| self.domain_of_node(it.node.as_ref()?)));
        let domain = super::domain::domain_standing_for(
            &result.declared_type(),
            &declared,
            &types,
            &domains,
        );
        if let Some(domain) = domain.and_then(|id| self.catalog.domain(id))
            && let [_, _, default] = &mut values[..]
            && default.data_type == Type::Unknown
        {
            let fitted =
                self.cast(default.clone(), &domain.base, tidepool_types::CastContext::Assignment)?;
            *default = self.admitted(fitted, Some(domain.id))?;
        }
        let arguments = self.coerce_all(values, &chosen.arguments)?;
        self.last_domain = domain;
        Ok((functions.swap_remove(chosen.index), arguments, chosen.result, Finish(None)))
    }

    /// Reads a WINDOW clause.
    pub(super) fn name_windows(&mut self, definitions: &[ast::Node]) -> Result<()> {
        for definition in each!(definitions, WindowDef) {
            tidepool_types::check_interrupt()?;
            if self.named_window(&definition.name).is_ok() {
                bail!(WINDOWING_ERROR, "window \"{}\" is already defined", definition.name);
            }
            let complete = self.complete_window(definition)?;
            self.level().named_windows.push(complete);
        }
        Ok(())
    }

    fn named_window(&mut self, name: &str) -> Result<ast::WindowDef> {
        match self.level().named_windows.iter().find(|known| known.name == name) {
            Some(found) => Ok(found.clone()),
            None => bail!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"),
        }
    }

    /// Copies in what a definition takes from the window that it refers to.
    fn complete_window(&mut self, definition: &ast::WindowDef) -> Result<ast::WindowDef> {
        let (mut complete, name) = (definition.clone(), &definition.refname);
        if name.is_empty() {
            return Ok(complete);
        }
        let base = self.named_window(name)?;
        if !complete.partition_clause.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override PARTITION BY clause of window \"{name}\"");
        }
        if !complete.order_clause.is_empty() && !base.order_clause.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override ORDER BY clause of window \"{name}\"");
        }
        if base.frame_options & option::EXPLICIT != 0 {
            bail!(WINDOWING_ERROR, "cannot copy window \"{name}\" because it has a frame clause");
        }
        complete.partition_clause = base.partition_clause;
        complete.order_clause.extend(base.order_clause);
        Ok(complete)
    }

    /// All calls over a named window get the same keys. Nodes are equal only at the same place in the text.
    fn window_key(&mut self, node: &NodeEnum) -> Result<Typed> {
        if let Some(known) = self.level().window_keys.iter().find(|known| known.0 == *node) {
            return Ok(known.1.clone());
        }
        let aggregates = self.level().aggregates.len();
        let key = self.expression(node)?;
        self.needs.has_volatile_key |= key.expr.is_volatile();
        if key.expr.is_volatile() || self.level().aggregates.len() > aggregates {
            self.level().window_keys.push((node.clone(), key.clone()));
        }
        Ok(key)
    }

    fn window(&mut self, definition: &ast::WindowDef) -> Result<(Window, Frame)> {
        let order = each!(definition.order_clause, SortBy)
            .map(|item| self.plain_sort_key(item, Self::window_key));
        let order = order.collect::<Result<Vec<_>>>()?;
        let mut partition = Vec::new();
        for node in &definition.partition_clause {
            let key = self.window_key(inner(node)?)?;
            partition.push(self.comparable(key, false)?.expr);
        }
        let options = definition.frame_options;
        let unit = match options & (option::ROWS | option::GROUPS) {
            option::ROWS => FrameUnit::Rows,
            option::GROUPS if order.is_empty() => {
                bail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause")
            }
            option::GROUPS => FrameUnit::Groups,
            _ => FrameUnit::Range,
        };
        let frame = Frame {
            unit,
            start: self.frame_edge(options, &definition.start_offset, false, unit, &order)?,
            end: self.frame_edge(options >> 1, &definition.end_offset, true, unit, &order)?,
            excludes_current: options & (option::EXCLUDE_CURRENT_ROW | option::EXCLUDE_GROUP) != 0,
            excludes_peers: options & (option::EXCLUDE_TIES | option::EXCLUDE_GROUP) != 0,
        };
        let order = order.into_iter().map(|key| key.0).collect();
        Ok((Window { partition, order, calls: Vec::new() }, frame))
    }

    fn frame_edge(
        &mut self,
        options: i32,
        offset: &Option<Box<ast::Node>>,
        is_end: bool,
        unit: FrameUnit,
        order: &[(SortKey, Type)],
    ) -> Result<FrameEdge> {
        if options & (option::START_PRECEDING | option::START_FOLLOWING) == 0 {
            let is_current = options & option::START_CURRENT_ROW != 0;
            return Ok(if is_current { FrameEdge::Current } else { FrameEdge::Unbounded });
        }
        let preceding = options & option::START_PRECEDING != 0;
        let offset =
            self.in_clause(Clause::Plain("window frames"), |it| it.expression(required(offset)?))?;
        if offset.expr.reads(|slot| self.is_local(slot)) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "argument of a window frame must not contain variables"
            );
        }
        if unit != FrameUnit::Range {
            return Ok(FrameEdge::Offset {
                offset: self.expect(offset, &Type::Int8, "ROWS")?,
                preceding,
            });
        }
        let [(key, of)] = order else {
            bail!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            );
        };
        // Integers are widened, so that a boundary beyond their range is no error.
        let (offset_type, wide) = match of {
            Type::Int2 | Type::Int4 | Type::Int8 => (Type::Int8, Type::NUMERIC),
            Type::Numeric(_) => (Type::NUMERIC, Type::NUMERIC),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            Type::Date => (Type::INTERVAL, Type::TIMESTAMP),
            Type::Time(_) => (Type::INTERVAL, Type::INTERVAL),
            Type::Timestamp(_) | Type::TimestampTz(_) | Type::Interval(_) => {
                (Type::INTERVAL, of.without_typmod())
            }
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "RANGE with an offset for type {of}"
                )));
            }
        };
        let Some(offset) = self.try_cast(offset, &offset_type, CastContext::Implicit)? else {
            return Err(SqlError::unsupported(format_args!(
                "RANGE with this offset for type {of}"
            )));
        };
        let symbol = if preceding == key.order.descending { "+" } else { "-" };
        let outermost = if is_end == key.order.descending { "-Infinity" } else { "Infinity" };
        let key = self.cast(key.expr.clone().typed(of.clone()), &wide, CastContext::Explicit)?;
        let mut boundary = self.operator(symbol, Some(key.clone()), offset.clone())?;
        let constant = |text: &str| Expr::Constant(text.into()).typed(Type::Unknown);
        let mut is_valid = self.test(">=", offset.clone(), constant("0"))?;
        if matches!(of, Type::Numeric(_) | Type::Float4 | Type::Float8) {
            is_valid =
                Operation::And.of([is_valid, self.test("<>", offset.clone(), constant("NaN"))?]);
            // Infinity less infinity is NaN, and PostgreSQL then puts every number in the frame.
            let is_number = self.test("<>", key.clone(), constant("NaN"))?;
            let is_lost = self.test("=", boundary.clone(), constant("NaN"))?;
            let outermost = self.coerce(constant(outermost), &wide)?;
            boundary.expr = Operation::Case.of([
                Operation::And.of([is_number, is_lost]),
                outermost,
                boundary.expr,
            ]);
        }
        Ok(FrameEdge::Value { is_valid, key: key.expr, boundary: boundary.expr })
    }
}

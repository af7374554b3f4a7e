//! Subqueries in expressions.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as ast, SubLinkType};
use tidepool_types::{Result, Type, bail};

use super::operator::{Written, is_equality};
use super::scope::{self, Column};
use super::{Binder, Clause, Query, Typed, syntax};
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::node::{Kind, SetCall, Subquery, SubqueryForm};

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &ast::SubLink) -> Result<Typed> {
        let value = self.bind_sublink(link)?;
        if value.expr.must_run()
            && let Ok(text) = crate::deparse_expression(&NodeEnum::SubLink(link.clone().into()))
        {
            let id = self.subqueries.len() - 1;
            self.level().volatile_subqueries.push((id, text));
        }
        Ok(value)
    }

    /// The column that a key repeats, if both have volatile subqueries. Those are alike only if they are spelled alike.
    pub(super) fn column_with_same_subqueries(
        &mut self,
        key: &Typed,
        targets: &[Column],
    ) -> Option<usize> {
        if !key.expr.has_subquery() || !key.expr.must_run() {
            return None;
        }
        self.needs.has_volatile_key = true;
        let (known, key_collation) = (&self.level().volatile_subqueries, key.collation);
        let with_first_ids = |expr: &Expr| {
            let mut expr = expr.clone();
            use_first_ids(&mut expr, known);
            expr
        };
        let key = with_first_ids(&key.expr);
        targets.iter().position(|it| {
            it.value.collation == key_collation && with_first_ids(&it.value.expr) == key
        })
    }

    fn bind_sublink(&mut self, link: &ast::SubLink) -> Result<Typed> {
        let (query, outputs) = self.subquery(link)?;
        let only_type = || match &query.columns[..] {
            [only] => Ok(only.value.data_type.clone()),
            _ => bail!(SYNTAX_ERROR, "subquery must return only one column"),
        };
        let (form, data_type) = match link.sub_link_type() {
            SubLinkType::ExistsSublink => {
                let exists = self.register(SubqueryForm::Exists, query, Vec::new(), Vec::new());
                return Ok(exists.typed(Type::Bool));
            }
            SubLinkType::ExprSublink => (SubqueryForm::Scalar, only_type()?),
            SubLinkType::ArraySublink => match only_type()? {
                of @ Type::Array(_) => {
                    let rows = self.register(SubqueryForm::Array, query, outputs, Vec::new());
                    return self.call_named("array.gather", vec![rows.typed(of)]);
                }
                element => (SubqueryForm::Array, element.array()),
            },
            _ => return self.quantified_subquery(link, query, outputs),
        };
        self.last_domain = self.domain_of_column(&query.columns[0]);
        let collation = query.columns[0].value.collation.weakened();
        Ok(Typed { expr: self.register(form, query, outputs, Vec::new()), data_type, collation })
    }

    fn subquery(&mut self, link: &ast::SubLink) -> Result<(Query, Vec<Slot>)> {
        if let Clause::Definition(place) = self.level().clause {
            bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in {}", place.trim_end_matches('s'));
        }
        let outer = self.written.take();
        self.is_for_exists = link.sub_link_type() == SubLinkType::ExistsSublink;
        let mut query = self.query(syntax::select_of(&link.subselect)?, None)?;
        self.written = outer;
        let outputs = self.finish_columns(&mut query)?;
        Ok((query, outputs))
    }

    fn register(
        &mut self,
        form: SubqueryForm,
        query: Query,
        outputs: Vec<Slot>,
        mut arguments: Vec<Expr>,
    ) -> Expr {
        let outer = query.node.outer_slots();
        // One that runs only once gives the same answer throughout, whatever it calls.
        let correlated = !outer.is_empty();
        let (volatile, runs_once) = (query.node.is_volatile(), query.node.must_run());
        arguments.extend(outer.into_iter().map(Expr::Slot));
        self.subqueries.push(Subquery { form, node: query.node, outputs, correlated });
        let subquery = Deferred::Subquery {
            id: self.subqueries.len() - 1,
            volatile: volatile && correlated,
            runs_once,
        };
        Operation::Deferred(subquery).of(arguments)
    }

    /// For a call in ROWS FROM that reads no row, beside one that does. A subquery keeps its results.
    pub(super) fn called_once(&mut self, call: Typed, returns_set: bool) -> Result<Expr> {
        // A set is kept as an array, which not every type has.
        if returns_set && (call.data_type.element().is_some() || call.data_type.array_oid() == 0) {
            return Ok(call.expr);
        }
        let outputs = vec![self.new_slot("result")];
        let calls = vec![SetCall {
            call: call.expr,
            returns_set,
            is_in_select_list: false,
            spreads: false,
            declared: None,
            outputs: outputs.clone(),
        }];
        let query = Query {
            node: Kind::Functions { calls, ordinality: None }.over([]),
            columns: Vec::new(),
        };
        if !returns_set {
            return Ok(self.register(SubqueryForm::Scalar, query, outputs, Vec::new()));
        }
        let all = self.register(SubqueryForm::Array, query, outputs, Vec::new());
        Ok(self.call_named("unnest", vec![all.typed(call.data_type.array())])?.expr)
    }

    /// `left op ANY (query)`, or ALL, or IN.
    fn quantified_subquery(
        &mut self,
        link: &ast::SubLink,
        mut query: Query,
        outputs: Vec<Slot>,
    ) -> Result<Typed> {
        let symbol = syntax::strings(&link.oper_name).pop().unwrap_or("=");
        let all = link.sub_link_type() == SubLinkType::AllSublink;
        let left = match syntax::required(&link.testexpr)? {
            NodeEnum::RowExpr(row) => self.row_items(&row.args)?,
            single => vec![self.expression(single)?],
        };
        check_width(left.len(), query.columns.len())?;
        let right: Vec<Typed> = query.columns.iter().map(|column| column.value.clone()).collect();

        // The test reads each operand from a slot, unless it must first give it a type.
        let (mut operands, mut arguments, mut placeholders) = (Vec::new(), Vec::new(), Vec::new());
        for value in left {
            if value.data_type == Type::Unknown {
                placeholders.push(value);
                continue;
            }
            let slot = self.new_slot("operand");
            operands.push(slot);
            arguments.push(value.expr);
            placeholders.push(Typed {
                expr: Expr::Slot(slot),
                data_type: value.data_type,
                collation: value.collation,
            });
        }
        let has_schema = link.oper_name.len() > 1;
        self.written = Some(Written { location: link.location, has_schema });
        let test = self.compare_rows(symbol, placeholders, right)?;

        let subquery = match test {
            Expr::Apply(operation, mut sides) if is_equality(&operation) && !all => {
                let (output, element) = (self.new_slot("element"), sides.remove(1));
                query.node = query.node.projected(vec![(output, element)]);
                sides[0].replace(&mut |part| part.as_slot().and_then(|_| arguments.pop()));
                self.register(SubqueryForm::In, query, vec![output], sides)
            }
            test => {
                let form = SubqueryForm::Quantified { operands, test, all };
                self.register(form, query, outputs, arguments)
            }
        };
        Ok(subquery.typed(Type::Bool))
    }

    /// The only row of a subquery, as a record.
    pub(super) fn row_subquery(&mut self, link: &ast::SubLink) -> Result<Typed> {
        let (mut query, _) = self.subquery(link)?;
        let (of, output) = (scope::record_of(self.catalog, &query.columns), self.new_slot("row"));
        let fields: Vec<_> = query.columns.iter().map(|column| column.value.expr.clone()).collect();
        query.node = query.node.projected(vec![(output, Operation::Row(of.clone()).of(fields))]);
        let row = self.register(SubqueryForm::Scalar, query, vec![output], Vec::new());
        Ok(row.typed(Type::Record(Some(of))))
    }

    /// A row that has only the value of a scalar subquery, as `finish` leaves it, or NULL if that finds no row.
    pub fn counted_subquery(
        &mut self,
        link: &ast::SubLink,
        finish: impl FnOnce(&mut Self, Typed) -> Result<Typed>,
    ) -> Result<Typed> {
        let row =
            self.in_level(|it| it.in_clause(Clause::Standalone, |it| it.row_subquery(link)))?;
        self.sharing(row, |binder, row| {
            let Ok([mut only]) = <[_; 1]>::try_from(scope::fields(binder.catalog, row.clone())?)
            else {
                bail!(SYNTAX_ERROR, "subquery must return only one column");
            };
            only.value = finish(binder, only.value)?;
            let of = scope::record_of(binder.catalog, std::slice::from_ref(&only));
            let found = Operation::Row(of.clone()).of([only.value.expr]);
            Ok(Operation::Case
                .of([row.expr.null_test(), Expr::NULL, found])
                .typed(Type::Record(Some(of))))
        })
    }

    /// `(a, b) op (query)`.
    pub(super) fn compare_with_subquery(
        &mut self,
        symbol: &str,
        left: &ast::RowExpr,
        link: &ast::SubLink,
    ) -> Result<Typed> {
        let (row, left) = (self.row_subquery(link)?, self.row_items(&left.args)?);
        self.sharing(row, |binder, row| {
            let right: Vec<_> =
                scope::fields(self.catalog, row)?.into_iter().map(|it: Column| it.value).collect();
            check_width(left.len(), right.len())?;
            Ok(binder.compare_rows(symbol, left, right)?.typed(Type::Bool))
        })
    }
}

fn check_width(wanted: usize, found: usize) -> Result<()> {
    if found != wanted {
        let amount = if found > wanted { "many" } else { "few" };
        bail!(SYNTAX_ERROR, "subquery has too {amount} columns");
    }
    Ok(())
}

/// Has each of the known subqueries go by the first that has its text.
fn use_first_ids(expr: &mut Expr, known: &[(usize, String)]) {
    if let Expr::Apply(Operation::Deferred(Deferred::Subquery { id, .. }), _) = expr
        && let Some((_, text)) = known.iter().find(|it| it.0 == *id)
        && let Some(first) = known.iter().find(|it| it.1 == *text)
    {
        *id = first.0;
    }
    expr.arguments_mut()
        .iter_mut()
        .for_each(|it| crate::parse::with_room(|| use_first_ids(it, known)));
}

//! Domains: the checks that a value passes on its way into one.

use pg_query::NodeEnum;
use tidepool_catalog::{Column, Domain, ObjectId};
use tidepool_types::{Result, SqlError, Type, Value, quote_identifier, sql_error};

use super::syntax::{built_in_name, each, optional};
use super::{Binder, Derivation, Typed};
use crate::expr::{Expr, Operation, Slot};

/// The domain that the polymorphic type `wanted` stands for in a call, if all the arguments of its family have that one.
/// `declared`, `given` and `domains` have an entry for each argument, but defaults have no domain.
pub(super) fn domain_standing_for(
    wanted: &Type,
    declared: &[Type],
    given: &[Type],
    domains: &[Option<ObjectId>],
) -> Option<ObjectId> {
    use Type::*;
    if !matches!(wanted, AnyElement | AnyNonArray | AnyCompatible | AnyCompatibleNonArray) {
        return None;
    }
    let has_a_say = |at: &usize| {
        declared[*at].is_polymorphic()
            && declared[*at].is_any_compatible() == wanted.is_any_compatible()
            && given[*at] != Unknown
    };
    let mut all =
        (0..declared.len()).filter(has_a_say).map(|at| domains.get(at).copied().flatten());
    all.next()?.filter(|first| all.all(|other| other == Some(*first)))
}

impl Binder<'_> {
    /// Each condition on `value`, which must not be false, with the error for when it is.
    pub(super) fn domain_checks(
        &self,
        id: ObjectId,
        value: &Expr,
    ) -> Result<Vec<(Expr, SqlError)>> {
        let Some(domain) = self.catalog.domain(id) else { return Ok(Vec::new()) };
        let (name, table, mut checks) =
            (quote_identifier(&domain.name), domain.as_table(), Vec::new());
        if domain.not_null {
            let error = sql_error!(NOT_NULL_VIOLATION, "domain {name} does not allow null values");
            checks.push((value.clone().null_test().negated(), error));
        }
        let owner = Some(domain.access.owner);
        for check in &domain.checks {
            let mut test = self.standing_expression(
                &check.expression,
                &table,
                &[&table.name],
                &Type::Bool,
                owner,
            )?;
            let has_let = test.any(&mut |part| matches!(part, Expr::Apply(Operation::Let, _)));
            if has_let && value.any(&mut |part| *part == Expr::Operand) {
                return Err(SqlError::unsupported(format_args!("casting this to domain {name}")));
            }
            test.replace(&mut |part| (*part == Expr::Slot(Slot(0))).then(|| value.clone()));
            let constraint = &check.name;
            let error = sql_error!(
                CHECK_VIOLATION,
                "value for domain {name} violates check constraint \"{constraint}\""
            );
            checks.push((test, error.with_constraint(constraint)));
        }
        Ok(checks)
    }

    /// A value of the domain's base type, as long as it passes the checks.
    pub fn admitted(&mut self, value: Typed, domain: Option<ObjectId>) -> Result<Typed> {
        let Some(id) = domain else { return Ok(self.of_domain(value, None)) };
        let value = self.sharing(value, |binder, value| {
            let mut arms = binder.failing_arms(id, &value.expr)?;
            arms.push(value.expr);
            Ok(Operation::Case.of(arms).typed(value.data_type))
        })?;
        Ok(self.of_domain(value, domain))
    }

    /// For a view's column. A table's is checked by its writer.
    pub(super) fn admitted_to(&mut self, column: &Column, value: Expr) -> Result<Expr> {
        Ok(self.admitted(value.typed(column.data_type.clone()), column.domain)?.expr)
    }

    /// A value that has passed the checks already.
    pub(super) fn of_domain(&mut self, value: Typed, domain: Option<ObjectId>) -> Typed {
        self.last_domain = domain;
        let Some(domain) = domain else { return value };
        self.depend_on(domain);
        self.domain_uses += 1;
        let own = self.catalog.domain(domain).and_then(|it| it.collation);
        Typed { collation: Derivation::of_column(own), ..value }
    }

    /// Before `value` is cast for a domain. If it is a parameter that has no type yet, any later use
    /// must see it as the domain has rounded it.
    pub(super) fn infer_domain(&mut self, value: &Expr, domain: Option<ObjectId>) {
        if let Expr::Parameter(index) = *value
            && self.parameters.get(index) == Some(&Type::Unknown)
            && let Some(domain) = domain.and_then(|id| self.catalog.domain(id))
        {
            self.inferred_bases.insert(index, domain.base.clone());
        }
    }

    pub(super) fn domains_of_row(&self, of: &Type) -> Vec<Option<ObjectId>> {
        match of {
            Type::Record(Some(row)) => self.catalog.domains_of_row(ObjectId(row.oid)),
            _ => Vec::new(),
        }
    }

    /// A value that has just been made a row of a table, as long as its fields pass their domains.
    pub(super) fn admitted_row(&mut self, value: Typed) -> Result<Typed> {
        if value.data_type.element().is_some_and(|row| !self.domains_of_row(row).is_empty()) {
            let is_empty = |expr: &Expr| match expr {
                Expr::Constant(Value::Array(array)) => array.elements.is_empty(),
                Expr::Constant(other) => {
                    other.is_null() || other.as_str().is_ok_and(|it| it == "{}")
                }
                _ => false,
            };
            return match &value.expr {
                Expr::Apply(Operation::Cast(_), literal) if is_empty(&literal[0]) => Ok(value),
                constant if is_empty(constant) => Ok(value),
                _ => Err(SqlError::unsupported("a cast to an array of rows that have a domain")),
            };
        }
        let domains = self.domains_of_row(&value.data_type);
        if domains.is_empty() || value.expr == Expr::NULL {
            return Ok(value);
        }
        self.sharing(value, |binder, row| {
            let mut arms = vec![row.expr.clone().null_test(), Expr::NULL];
            for (index, domain) in domains.iter().enumerate() {
                let field = Operation::Field(index).of([row.expr.clone()]);
                if let Some(domain) = *domain {
                    arms.extend(binder.failing_arms(domain, &field)?);
                }
            }
            arms.push(row.expr);
            Ok(Operation::Case.of(arms).typed(row.data_type))
        })
    }

    /// The arms of a CASE that fail unless `value` passes the domain.
    fn failing_arms(&self, domain: ObjectId, value: &Expr) -> Result<Vec<Expr>> {
        let arms = self.domain_checks(domain, value)?.into_iter().flat_map(|(test, error)| {
            [Operation::Is(false).of([test]), Operation::Fail(error).of([])]
        });
        Ok(arms.collect())
    }

    /// Of a column of a table or view.
    pub(super) fn domain_at(&self, origin: Option<(ObjectId, u16)>) -> Option<&Domain> {
        self.catalog.domain(self.catalog.domain_of_column(origin?)?).map(|it| &**it)
    }

    pub(super) fn domain_of_column(&self, column: &super::scope::Column) -> Option<ObjectId> {
        column.domain_in(self.catalog)
    }

    pub(super) fn shared_domain(
        &self,
        left: &super::scope::Column,
        right: &super::scope::Column,
    ) -> Option<ObjectId> {
        self.domain_of_column(left).filter(|it| self.domain_of_column(right) == Some(*it))
    }

    /// Of an expression that has just been bound, or of one of its parts.
    pub fn domain_of_node(&self, node: &NodeEnum) -> Option<ObjectId> {
        self.domains_by_node.get(&std::ptr::from_ref(node)).copied()
    }

    /// As in PostgreSQL, a choice among values keeps a domain only if they all have it.
    pub(super) fn note_domain(&mut self, node: &NodeEnum, of: &Type) {
        let own = self.last_domain.take();
        if own.is_none() && self.domains_by_node.is_empty() {
            return;
        }
        let shared = |choices: &mut dyn Iterator<Item = Option<&NodeEnum>>| {
            let mut domains = choices.map(|choice| self.domain_of_node(choice?));
            let first = domains.next().flatten();
            first.filter(|_| domains.all(|other| other == first))
        };
        let domain = match node {
            // These aggregates give one of their inputs.
            NodeEnum::FuncCall(call)
                if matches!(
                    built_in_name(call),
                    Some("any_value" | "mode" | "percentile_disc")
                ) =>
            {
                let sorted = each!(call.agg_order, SortBy).next().filter(|_| call.agg_within_group);
                let input = sorted
                    .map_or(call.args.first().and_then(|it| it.node.as_ref()), |it| {
                        optional(&it.node)
                    });
                input.and_then(|it| self.domain_of_node(it))
            }
            NodeEnum::ColumnRef(_)
            | NodeEnum::ParamRef(_)
            | NodeEnum::AIndirection(_)
            | NodeEnum::TypeCast(_)
            | NodeEnum::FuncCall(_)
            | NodeEnum::SubLink(_) => own,
            NodeEnum::CollateClause(it) => optional(&it.arg).and_then(|it| self.domain_of_node(it)),
            NodeEnum::CoalesceExpr(it) => shared(&mut it.args.iter().map(|it| it.node.as_ref())),
            NodeEnum::MinMaxExpr(it) => shared(&mut it.args.iter().map(|it| it.node.as_ref())),
            NodeEnum::CaseExpr(it) => {
                let results = each!(it.args, CaseWhen).map(|arm| optional(&arm.result));
                shared(&mut results.chain([optional(&it.defresult)]))
            }
            _ => None,
        };
        let fits = |id: &ObjectId| self.catalog.domain(*id).is_some_and(|it| it.base.same_as(of));
        // Stored SQL is parsed and dropped along the way, so an address may have been another's.
        match domain.filter(fits) {
            Some(domain) => self.domains_by_node.insert(node, domain),
            None => self.domains_by_node.remove(&std::ptr::from_ref(node)),
        };
    }

    /// `pg_typeof`, if its argument has to do with a domain. Arrays don't keep track of them.
    pub(super) fn domain_of(&mut self, argument: &NodeEnum) -> Result<Option<Typed>> {
        if self.catalog.domains().next().is_none() {
            return Ok(None);
        }
        let before = self.domain_uses;
        let known = self.expand(argument)?.pop().and_then(|column| self.domain_of_column(&column));
        let domain = match argument {
            _ if known.is_some() => known,
            NodeEnum::ColumnRef(_) | NodeEnum::TypeCast(_) => None,
            _ if self.domain_uses == before => None,
            _ => return Err(SqlError::unsupported("pg_typeof of an expression over a domain")),
        };
        let named =
            |id: ObjectId| Value::object(id.0, &*quote_identifier(self.catalog.name_of(id)));
        Ok(domain.map(|id| Expr::Constant(named(id)).typed(Type::RegType)))
    }
}

//! An increment whose key or amount comes from a row that its transaction holds.
//!
//! No one else can change such a row, so a subquery on it gives the same at any snapshot. Its value is then as good as a
//! parameter, and the statement reads nothing but the row that it adds to.

use tidepool_types::{Result, Value};

use super::returned::unprojected;
use crate::Host;
use crate::evaluate::Inputs;
use crate::execute::{Location, locate};
use crate::expr::{Expr, Slot};
use crate::node::{Kind, Node, OnlyRow, Program, Subquery, SubqueryForm, TableSlots};

#[derive(Debug)]
pub struct Lookups {
    lookups: Vec<Lookup>,
    /// The parameter that stands for the first. The statement uses none from there on.
    first_parameter: usize,
}

/// `(SELECT value FROM table WHERE key AND filter)`.
#[derive(Debug)]
struct Lookup {
    of: TableSlots,
    row: OnlyRow,
    filter: Vec<Expr>,
    value: Expr,
}

impl Lookups {
    /// With the statement's tree, in which parameters stand for them.
    pub fn take_out(program: &Program) -> Option<(Lookups, Node)> {
        if program.subqueries.is_empty() || !program.ctes.is_empty() || program.calls_functions {
            return None;
        }
        let lookups = program.subqueries.iter().map(Lookup::of).collect::<Option<_>>()?;
        let mut first_parameter = 0;
        program.for_each(&mut |node| {
            node.kind
                .each_expr(&mut |it| first_parameter = first_parameter.max(it.parameters_used()))
        });
        let mut root = program.root.clone();
        root.for_each_mut(&mut |node| {
            node.kind.each_expr_mut(&mut |expr| {
                expr.replace(&mut |part| Some(Expr::Parameter(first_parameter + part.subquery()?)))
            })
        });
        Some((Lookups { lookups, first_parameter }, root))
    }

    /// The statement's parameters and then the subqueries' values, if the transaction holds all their rows.
    pub async fn parameters(&self, host: &dyn Host, given: &[Value]) -> Result<Option<Vec<Value>>> {
        let mut parameters = given[..self.first_parameter].to_vec();
        for lookup in &self.lookups {
            let Some(value) = lookup.value(host, given).await? else { return Ok(None) };
            parameters.push(value);
        }
        Ok(Some(parameters))
    }
}

impl Lookup {
    fn of(subquery: &Subquery) -> Option<Lookup> {
        let (SubqueryForm::Scalar, false) = (&subquery.form, subquery.correlated) else {
            return None;
        };
        let (outputs, node) = unprojected(&subquery.node, &subquery.outputs)?;
        let [value] = <[Expr; 1]>::try_from(outputs).ok()?;
        let Kind::Scan(scan) = &node.kind else { return None };
        let key = scan.only_key()?.into_iter().cloned().collect();
        let (of, mut filter, mut value) = (scan.of.clone(), scan.filter.clone(), value);
        for expr in filter.iter_mut().chain([&mut value]) {
            if !expr.is_plain() || expr.reads(|slot| !of.columns().contains(&slot.0)) {
                return None;
            }
            expr.replace(&mut |part| Some(Expr::Slot(Slot(part.as_slot()?.0 - of.first.0))));
        }
        let (preconditions, one_time_filters) = Default::default();
        let row = OnlyRow { index: None, key, preconditions, one_time_filters, is_alone: true };
        Some(Lookup { of, row, filter, value })
    }

    /// `None` also for an error in an expression, which the operators raise in its turn.
    async fn value(&self, host: &dyn Host, parameters: &[Value]) -> Result<Option<Value>> {
        let (table, transaction) = (&self.of.table, host.transaction());
        let inputs = Inputs::new(&[], parameters, host.context());
        let Ok(Location::At(at)) = locate(table, &self.row, &inputs, transaction).await else {
            return Ok(None);
        };
        if !transaction.keeps_others_from(&at) {
            return Ok(None);
        }
        let Some(row) = transaction.view().get_alone(&at).await? else { return Ok(None) };
        let mut columns = Vec::new();
        table.decode_row(&row, &mut columns)?;
        let inputs = Inputs::new(&columns, parameters, host.context());
        let matches = inputs.all_hold(&self.filter).unwrap_or(false);
        Ok(inputs.value(&self.value).ok().filter(|_| matches))
    }
}

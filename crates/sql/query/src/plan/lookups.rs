//! An increment whose key, amount or conditions come from its session, or from a row that its transaction holds.
//!
//! No one else can change such a row, so a subquery on it gives the same at any snapshot. Its value is then as good as a
//! parameter, and the statement reads nothing but the row that it adds to. So is that of `current_setting` and its kin.

use tidepool_types::{Result, Value};

use super::increment::is_fixed;
use super::shortcut::unprojected;
use crate::Host;
use crate::evaluate::Inputs;
use crate::execute::{Location, evaluate_alone, locate};
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::node::{Kind, Node, OnlyRow, Program, Subquery, SubqueryForm, TableSlots};

#[derive(Debug)]
pub struct Lookups {
    lookups: Vec<Lookup>,
    /// Their parameters come after those of the lookups.
    session_calls: Vec<Expr>,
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
    /// With the statement's tree, in which parameters stand for them, unless it has none.
    pub fn take_out(program: &Program) -> Option<(Lookups, Option<Node>)> {
        if !program.ctes.is_empty() || program.calls_functions {
            return None;
        }
        let lookups: Vec<_> = program.subqueries.iter().map(Lookup::of).collect::<Option<_>>()?;
        let (mut first_parameter, mut has_any) = (0, !lookups.is_empty());
        program.for_each(&mut |node| {
            has_any |= is_filter_below_lock(node);
            node.kind.each_expr(&mut |it| {
                first_parameter = first_parameter.max(it.parameters_used());
                has_any |= it.any(&mut is_session_call);
            })
        });
        let mut all = Lookups { lookups, session_calls: Vec::new(), first_parameter };
        let mut root = has_any.then(|| program.root.clone());
        root.iter_mut().for_each(|root| {
            root.for_each_mut(&mut |node| {
                // A policy keeps those conditions from hidden rows, but here they can only be guards, which tell nothing of a row that fails one.
                if is_filter_below_lock(node)
                    && let Node { kind: Kind::Filter(conditions), mut inputs, .. } =
                        node.inputs.remove(0)
                    && let Kind::Scan(scan) = &mut inputs[0].kind
                {
                    scan.filter.extend(conditions);
                    node.inputs = inputs;
                }
                node.kind.each_expr_mut(&mut |expr| all.replace_in(expr))
            })
        });
        Some((all, root))
    }

    pub fn replace_in(&mut self, expr: &mut Expr) {
        expr.replace(&mut |part| {
            let place = match part.subquery() {
                Some(id) => id,
                None if is_session_call(part) => {
                    let calls = &mut self.session_calls;
                    let known = calls.iter().position(|it| it == part);
                    calls.extend(known.is_none().then(|| part.clone()));
                    self.lookups.len() + known.unwrap_or(calls.len() - 1)
                }
                None => return None,
            };
            Some(Expr::Parameter(self.first_parameter + place))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.lookups.is_empty() && self.session_calls.is_empty()
    }

    /// The statement's parameters and then their values, if the transaction holds the rows of all the subqueries, or can read them early.
    pub async fn parameters(
        &self,
        host: &mut dyn Host,
        given: &[Value],
    ) -> Result<Option<Vec<Value>>> {
        // A table's own expressions would then make such calls in the role of their author.
        if host.confines_code() && !self.session_calls.is_empty() {
            return Ok(None);
        }
        let mut parameters = given[..self.first_parameter].to_vec();
        for lookup in &self.lookups {
            let Some(value) = lookup.value(host, given).await? else { return Ok(None) };
            parameters.push(value);
        }
        for call in &self.session_calls {
            match evaluate_alone(call, &[], given, host).await {
                Ok(value) => parameters.push(value),
                Err(error) if error.engine.is_some() => return Err(error),
                Err(_) => return Ok(None),
            }
        }
        Ok(Some(parameters))
    }
}

/// Whether it goes only by the role and the settings.
fn is_session_call(expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(Operation::Deferred(Deferred::Host(function)), arguments)
        if function.can_travel() && arguments.iter().all(is_fixed))
}

fn is_filter_below_lock(node: &Node) -> bool {
    matches!((&node.kind, &node.inputs[..]), (Kind::Lock(_), [Node { kind: Kind::Filter(_), inputs, .. }])
        if matches!(inputs[0].kind, Kind::Scan(_)))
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
        let row = match transaction.keeps_others_from(&at) {
            true => transaction.view().get_alone(&at).await?,
            false => transaction.read_early(&at).await?.flatten(),
        };
        let Some(row) = row else { return Ok(None) };
        let mut columns = Vec::new();
        table.decode_row(&row, &mut columns)?;
        let inputs = Inputs::new(&columns, parameters, host.context());
        // The filter may be a policy's.
        let matches = inputs.all_hold(&self.filter).unwrap_or(false);
        Ok(matches.then(|| inputs.value(&self.value).ok()).flatten())
    }
}

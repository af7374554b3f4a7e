//! The conditions that PostgreSQL has in one list for a write, once it has merged views and simple subqueries into it.

use std::collections::BTreeMap;

use tidepool_types::{Comparison, Value};

use crate::expr::{Expr, Operation, Slot};
use crate::node::{Action, JoinKind, Kind, Modify, Node, Program, SubqueryForm, TableSlots};
use crate::parse::with_room;
use crate::plan::negation::is_spelled_out;

/// Of what takes a computed column's place. Nested queries can double that at each level.
const MAX_COMPUTED_SIZE: usize = 300;

#[derive(Clone, Debug, Default)]
pub(super) struct Conditions {
    pub all: Vec<Expr>,
    /// Others, through whose equalities no value is passed: those of an outer join, or all beside a security barrier.
    pub isolated: Vec<Expr>,
    /// Then a condition that is just false empties the join, and not the table.
    pub is_joined: bool,
}

struct Gathering<'p> {
    of: &'p TableSlots,
    program: &'p Program,
    disguised: &'p [Expr],
    computed: BTreeMap<Slot, Expr>,
    found: Conditions,
    markers: i32,
    /// Whether PostgreSQL may merge a subquery that we have not, and so know more values.
    may_fold: bool,
}

impl Conditions {
    pub fn of(write: &Modify, rows: &Node, program: &Program, disguised: &[Expr]) -> Conditions {
        let (computed, found, markers, may_fold) = Default::default();
        let mut gathering =
            Gathering { of: &write.of, program, disguised, computed, found, markers, may_fold };
        match (&write.action, &rows.kind) {
            (Action::Merge(_), Kind::Join(join)) => {
                gathering.found.is_joined = true;
                rows.inputs.iter().for_each(|it| gathering.item(it));
                let known = gathering.found.all.len();
                join.conditions.iter().for_each(|it| gathering.condition(it));
                if write.action.parts().into_iter().any(|it| matches!(it, Action::Insert { .. })) {
                    gathering.found.isolated = gathering.found.all.split_off(known);
                }
            }
            _ => gathering.item(rows),
        }
        gathering.finish(rows)
    }
}

impl Gathering<'_> {
    fn finish(mut self, rows: &Node) -> Conditions {
        let (mut may_fold, mut has_barrier) = (self.may_fold, false);
        self.program.for_each(&mut |node| {
            may_fold |= matches!(&node.kind, Kind::Functions { calls, .. } if calls.iter().any(|it| !it.returns_set));
        });
        let Conditions { all, isolated, is_joined } = &mut self.found;
        // With more values PostgreSQL may find the conditions false, and then prunes a join by none of them.
        if *is_joined && (may_fold || all.iter().chain(&*isolated).any(Expr::calls_functions)) {
            return Conditions { is_joined: true, ..Conditions::default() };
        }
        // Beside a barrier, it passes values only through the equalities that leak nothing.
        rows.for_each(&mut |it| has_barrier |= matches!(it.kind, Kind::Barrier));
        if has_barrier {
            isolated.append(all);
        }
        self.found
    }

    fn item(&mut self, node: &Node) {
        if self.has_target(node) || self.is_merged(node) {
            with_room(|| self.merge(node));
        }
    }

    fn merge(&mut self, node: &Node) {
        match &node.kind {
            Kind::Join(join) => {
                self.found.is_joined = true;
                if join.kind != JoinKind::Full {
                    self.item(&node.inputs[0]);
                }
                if join.kind == JoinKind::Inner {
                    self.item(&node.inputs[1]);
                    join.conditions.iter().for_each(|it| self.condition(it));
                }
                return;
            }
            Kind::ReadCte { id, outputs, .. } => {
                let cte = &self.program.ctes[*id];
                self.item(&cte.node);
                for (&slot, &source) in outputs.iter().zip(&cte.outputs) {
                    self.define(slot, &Expr::Slot(source));
                }
                return;
            }
            _ => {}
        }
        if let [input] = &node.inputs[..] {
            with_room(|| self.merge(input));
        }
        match &node.kind {
            Kind::Filter(own) => own.iter().for_each(|it| self.condition(it)),
            Kind::Project(columns) => columns.iter().for_each(|it| self.define(it.0, &it.1)),
            Kind::Values { rows, outputs } if let [only] = &rows[..] => {
                outputs.iter().zip(only).for_each(|it| self.define(*it.0, it.1))
            }
            _ => {}
        }
    }

    fn has_target(&self, node: &Node) -> bool {
        let mut found = false;
        node.for_each(&mut |it| {
            found |= matches!(&it.kind, Kind::Scan(scan) if scan.of.first == self.of.first)
        });
        found
    }

    /// Whether it only filters and projects. The tree does not show where a subquery ends, so this goes down to the rows' source.
    fn is_merged(&self, mut node: &Node) -> bool {
        loop {
            match &node.kind {
                Kind::Filter(_) => {}
                Kind::Project(columns) if !columns.iter().any(|it| it.1.is_volatile()) => {}
                Kind::ReadCte { id, .. } => {
                    let cte = &self.program.ctes[*id];
                    return cte.may_inline && cte.readers == 1;
                }
                Kind::Values { .. } => return !node.is_volatile(),
                other => return matches!(other, Kind::Unit | Kind::Scan(_) | Kind::Join(_)),
            }
            node = &node.inputs[0];
        }
    }

    fn define(&mut self, slot: Slot, value: &Expr) {
        let value = self.resolved(value);
        if value.size() <= MAX_COMPUTED_SIZE && !self.of.contains(slot) {
            self.computed.insert(slot, value);
        }
    }

    fn resolved(&mut self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        let computed = |it: &Expr| self.computed.get(&it.as_slot()?).cloned();
        // PostgreSQL folds whatever has become a constant.
        expr.replace(&mut |it| {
            let mut value = self.disguised.contains(it).then(|| it.clone())?;
            value.replace(&mut { computed });
            Some(value).filter(|it| !it.reads(|_| true))
        });
        disguise(&mut expr, self.disguised, &mut self.markers);
        expr.replace(&mut { computed });
        expr
    }

    fn condition(&mut self, condition: &Expr) {
        for part in condition.clone().into_conjuncts() {
            self.found.is_joined |= part.has_subquery();
            let test = self.join_with_subquery(&part);
            let subquery = part.subquery().map(|id| &self.program.subqueries[id]);
            self.may_fold |= test.is_none()
                && subquery
                    .is_some_and(|it| it.correlated && matches!(it.form, SubqueryForm::Exists));
            let test = test.unwrap_or(part);
            let test = self.resolved(&test);
            self.found.all.push(test);
        }
    }

    /// If PostgreSQL makes a join of this IN or EXISTS, takes in the subquery and returns the join's condition.
    fn join_with_subquery(&mut self, condition: &Expr) -> Option<Expr> {
        let subquery = &self.program.subqueries[condition.subquery()?];
        let node = &subquery.node;
        if node.is_volatile() || condition.is_volatile() || !self.is_merged(node) {
            return None;
        }
        let mut source = node;
        // A subquery in FROM notes its presence.
        while matches!(&source.kind, Kind::Project(all) if all.iter().all(|it| it.1 != Expr::TRUE))
        {
            source = &source.inputs[0];
        }
        if let SubqueryForm::Exists = subquery.form {
            // Only its WHERE may read the outer row.
            let is_joined = matches!(source.kind, Kind::Filter(_))
                && subquery.correlated
                && source.inputs[0].outer_slots().is_empty();
            is_joined.then(|| self.item(source))?;
            return Some(Expr::TRUE);
        }
        subquery.is_membership().then(|| self.item(node))?;
        let operands = condition.arguments();
        if let (Kind::Values { rows, outputs }, [output]) = (&source.kind, &subquery.outputs[..])
            && let [column] = outputs[..]
            && self.resolved(&Expr::Slot(*output)) == Expr::Slot(column)
            && !subquery.correlated
            && rows.len() > 1
        {
            let list = Operation::Array.of(Vec::from_iter(rows.iter().map(|it| it[0].clone())));
            let test = Box::new(Operation::Compare(Comparison::Equal));
            return Some(
                Operation::Quantified { test, all: false }.of([operands[0].clone(), list]),
            );
        }
        let equal = |(operand, &output): (&Expr, &Slot)| {
            Operation::Compare(Comparison::Equal).of([operand.clone(), Expr::Slot(output)])
        };
        Some(Operation::And.of(Vec::from_iter(operands.iter().zip(&subquery.outputs).map(equal))))
    }
}

/// Hides what PostgreSQL does not see through. The `disguised` parts have lost in binding what keeps it out: a cast to
/// a wider type, a collation, or the row that they were compared in. Each becomes unlike any other, by a number from `markers`.
pub fn disguise(expr: &mut Expr, disguised: &[Expr], markers: &mut i32) {
    use Operation::*;
    if disguised.contains(expr) {
        *markers += 1;
        let marker = Expr::Constant(Value::from(*markers));
        *expr =
            Greatest.of(Vec::from_iter(expr.slots().into_iter().map(Expr::Slot).chain([marker])));
        return;
    }
    let Expr::Apply(operation, arguments) = expr else { return };
    let is_logical = matches!(operation, And | Or | Not);
    for argument in arguments.iter_mut() {
        with_room(|| disguise(argument, disguised, markers));
        // Its arms may have been widened.
        if !is_logical && matches!(argument, Expr::Apply(Case, _)) {
            *argument = opaque(std::mem::take(argument));
        }
    }
    match operation {
        Is(_) if !is_spelled_out(&arguments[0]) => {}
        Is(_) | Coalesce | Field(_) | Subscript => *expr = opaque(std::mem::take(expr)),
        _ => {}
    }
}

/// The same value, of which nothing can be proved unless it is a constant. No one writes it so.
pub(super) fn opaque(expr: Expr) -> Expr {
    Operation::Least.of([Operation::Greatest.of([expr])])
}

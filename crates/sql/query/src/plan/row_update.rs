//! [`RowUpdate`]: all that an UPDATE does to one row and asks of it, as expressions over that row.
//!
//! The statement is only a part of that. Its table's checks, policies and triggers (`row_triggers.rs`) are the rest.
//! `increment.rs` then tells whether the whole can be done without reading the row.

use tidepool_types::{Comparison, SqlState, Volatility};

use super::row_triggers::AfterTrigger;
use crate::TableLayout;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Lock, Modify, TableSlots};

#[derive(Clone)]
pub struct RowUpdate {
    pub of: TableSlots,
    pub assignments: Vec<(u16, Expr)>,
    /// What the row must meet before the update, for all the rest to be right.
    pub tests: Vec<Expr>,
    /// What it must meet afterwards. They read no column that is set.
    pub checks: Vec<Expr>,
    /// The columns to which it must add something other than zero.
    pub changing: Vec<u16>,
    pub after_triggers: Vec<AfterTrigger>,
}

impl RowUpdate {
    pub fn new(of: &TableSlots, assignments: Vec<(u16, Expr)>, tests: Vec<Expr>) -> RowUpdate {
        let (checks, changing, after_triggers) = Default::default();
        RowUpdate { of: of.clone(), assignments, tests, checks, changing, after_triggers }
    }

    /// For an UPDATE of one row by a unique key, up to its AFTER triggers.
    pub fn find(modify: &Modify, lock: &Lock) -> Option<RowUpdate> {
        let (of, only) = (&modify.of, lock.only_row.as_ref()?);
        let is_key = |condition: &Expr| {
            of.table.key_columns().iter().zip(&only.key).any(|(position, part)| {
                let column = Expr::Slot(of.column(*position));
                condition.comparisons().any(|it| it == (&column, Comparison::Equal, part))
            })
        };
        let tests = lock.recheck.iter().filter(|it| only.index.is_some() || !is_key(it)).cloned();
        let mut update = RowUpdate::new(of, modify.action.assignments().to_vec(), tests.collect());
        update.follow_before_triggers(&modify.layout, &modify.assigned())?;
        modify.policies.updated.iter().for_each(|policy| update.add_check(policy.clone()));
        update.add_constraints(&modify.layout);
        Some(update)
    }

    /// Comes after the last assignment.
    pub fn add_constraints(&mut self, layout: &TableLayout) {
        let assigned = self.assigned();
        let of_domains = layout.domain_checks.iter().filter(|it| assigned.contains(&it.column));
        // An increment leaves a number where there was one.
        let of_domains = Vec::from_iter(of_domains.filter(|check| {
            check.error.state != SqlState::NOT_NULL_VIOLATION || !self.adds_to(check.column)
        }));
        let own = layout.proven_checks.iter().copied().zip(&layout.checks);
        for (is_proven, expr) in own.chain(of_domains.iter().map(|check| (true, &check.test))) {
            for mut part in expr.clone().into_conjuncts() {
                // What was true when the row was written stays so, unless it reads the clock or a table.
                let is_settled =
                    is_proven && !part.calls_reader() && part.volatility() == Volatility::Immutable;
                if !is_settled || part.reads(|slot| assigned.contains(&(slot.0 as u16))) {
                    part.replace(&mut |it| Some(Expr::Slot(self.of.column(it.as_slot()?.0))));
                    self.add_check(part);
                }
            }
        }
    }

    fn add_check(&mut self, mut check: Expr) {
        // A policy's test fails with an error of its own where it is not true.
        if let Expr::Apply(Operation::Case, arms) = &mut check
            && let [test, Expr::Constant(yes), Expr::Apply(Operation::Fail(_), _)] = &mut arms[..]
            && yes.is_true()
        {
            check = std::mem::take(test);
        }
        check.replace(&mut |part| {
            let column = self.column_at(part.as_slot()?).filter(|&it| !self.adds_to(it))?;
            self.assigned_to(column).cloned()
        });
        self.checks.extend(check.into_conjuncts());
    }

    pub fn assigned(&self) -> Vec<u16> {
        self.assignments.iter().map(|it| it.0).collect()
    }

    pub fn assigned_to(&self, column: u16) -> Option<&Expr> {
        self.assignments.iter().find(|it| it.0 == column).map(|it| &it.1)
    }

    /// Whether the column's new value depends on its old one. An increment allows that only of a sum.
    pub fn adds_to(&self, column: u16) -> bool {
        self.assigned_to(column).is_some_and(|it| it.reads(|slot| slot == self.of.column(column)))
    }

    pub fn column_at(&self, slot: Slot) -> Option<u16> {
        self.of.columns().contains(&slot.0).then(|| (slot.0 - self.of.first.0) as u16)
    }

    /// The column after the assignments so far. The guards of a sum see to it that its cast changes nothing.
    pub fn new_value(&self, column: u16) -> Expr {
        match self.assigned_to(column) {
            Some(Expr::Apply(Operation::Cast(cast), sum))
                if self.adds_to(column) && cast.to == self.of.table.column(column).data_type =>
            {
                sum[0].clone()
            }
            Some(value) => value.clone(),
            None => Expr::Slot(self.of.column(column)),
        }
    }

    pub fn each_expr_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        (self.assignments.iter_mut().map(|it| &mut it.1))
            .chain(self.tests.iter_mut().chain(&mut self.checks))
            .chain(self.after_triggers.iter_mut().flat_map(AfterTrigger::each_expr_mut))
    }
}

//! Row-level security, and privileges on single columns.
//!
//! A table's policies become a filter on its scan, under a [`Kind::Barrier`], so that a condition
//! such as `1 / (salary - 5000) = 0` never meets a hidden row. A new row is tested after the
//! BEFORE triggers and before anything else looks at it, so that it can neither vouch for itself nor
//! collide with a hidden row.

use tidepool_catalog::{ObjectId, Policy, Privileges, StoredSql, Table};
use tidepool_types::{Result, SqlError, bail, sql_error};

use super::{Binder, Clause};
use crate::expr::{Expr, Operation};
use crate::node::{Action, Kind, Node, TableSlots};

/// Which of a policy's two conditions is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Using,
    Check,
}

impl Binder<'_> {
    pub(super) fn require_on_any_column(
        &self,
        relation: ObjectId,
        wanted: Privileges,
    ) -> Result<()> {
        self.require(relation, wanted).or_else(|error| {
            let has = self.catalog.privileges_on_any_column(self.role, relation).contains(wanted);
            if has { Ok(()) } else { Err(error) }
        })
    }

    /// Through a view it is the view's privileges that count, and then its owner's on the table.
    pub(super) fn require_on_column(
        &mut self,
        table: &Table,
        position: u16,
        wanted: Privileges,
    ) -> Result<()> {
        self.note_use(table.id, wanted, Some(position));
        let role = self.level().target_view.as_ref().map(|view| view.table_role);
        self.catalog.require_on_column(role.unwrap_or(self.role), table, position, wanted)
    }

    pub(super) fn hide_unreadable(&mut self, of: &TableSlots) {
        if self.require(of.table.id, Privileges::SELECT).is_err() {
            for (position, _) in of.table.live_columns() {
                if !self.catalog.may_use_column(self.role, &of.table, position, Privileges::SELECT)
                {
                    self.unreadable.push((of.column(position), of.table.id));
                }
            }
        }
    }

    pub(super) fn check_readable(&self, column: &Expr) -> Result<()> {
        match self.unreadable.iter().find(|hidden| column.reads(|slot| slot == hidden.0)) {
            Some(hidden) => Err(self.catalog.permission_denied(hidden.1)),
            None => Ok(()),
        }
    }

    pub(super) fn is_guarded(&self, table: &Table) -> Result<bool> {
        let applies = self.catalog.applies_policies(self.role, table);
        if applies && !self.environment.viewer.accepts_policies {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "query would be affected by row-level security policy for table \"{}\"",
                table.name
            );
        }
        Ok(applies)
    }

    pub(super) fn guard_read(&mut self, of: &TableSlots, scan: Node, locks: bool) -> Result<Node> {
        if !self.is_guarded(&of.table)? {
            return Ok(scan);
        }
        let mut conditions = self.permitted(of, Privileges::SELECT, Side::Using)?;
        if locks {
            conditions.extend(self.permitted(of, Privileges::UPDATE, Side::Using)?);
        }
        Ok(guarded(scan, conditions))
    }

    /// Limits a [`Kind::Modify`] to the rows that it may change, and gives it the tests of its new
    /// rows. If the statement `reads` the table, the policies for SELECT count too.
    pub(super) fn guard_write(&mut self, node: &mut Node, reads: bool) -> Result<()> {
        let Kind::Modify(modify) = &mut node.kind else { return Ok(()) };
        let of = modify.of.clone();
        if self.level().target_view.is_some() || !self.is_guarded(&of.table)? {
            return Ok(());
        }
        let permitted = |binder: &mut Self, command, side, reads| -> Result<Vec<Expr>> {
            let mut conditions = binder.permitted(&of, command, side)?;
            if reads {
                conditions.extend(binder.permitted(&of, Privileges::SELECT, Side::Using)?);
            }
            Ok(conditions)
        };
        let command = match &mut modify.action {
            Action::Merge(_) => {
                return Err(SqlError::unsupported("MERGE under row-level security"));
            }
            Action::Update(_) => {
                let updated = permitted(self, Privileges::UPDATE, Side::Check, reads)?;
                modify.policies.updated = Some(insist(&of, "", updated));
                Privileges::UPDATE
            }
            Action::Delete => Privileges::DELETE,
            Action::Insert { conflict, .. } => {
                let reads = reads || conflict.as_ref().is_some_and(|it| it.is_inferred);
                let inserted = permitted(self, Privileges::INSERT, Side::Check, reads)?;
                modify.policies.inserted = Some(insist(&of, "", inserted));
                let Some(update) = conflict.as_mut().and_then(|it| it.update.as_mut()) else {
                    return Ok(());
                };
                // Before the statement's own condition, which must not see a hidden row.
                let visible = permitted(self, Privileges::SELECT, Side::Using, false)?;
                update.condition.insert(0, insist(&of, " (USING expression)", visible));
                let changeable = permitted(self, Privileges::UPDATE, Side::Using, false)?;
                update.condition.push(insist(&of, " (USING expression)", changeable));
                let updated = permitted(self, Privileges::UPDATE, Side::Check, true)?;
                modify.policies.updated = Some(insist(&of, "", updated));
                return Ok(());
            }
        };
        let visible = permitted(self, command, Side::Using, reads)?;
        node.for_each_mut(&mut |node| match &mut node.kind {
            Kind::Scan(scan) if scan.of.first == of.first => {
                *node = guarded(std::mem::take(node), visible.clone());
            }
            Kind::Lock(lock) if lock.targets.iter().any(|it| it.of.first == of.first) => {
                lock.recheck.splice(..0, visible.clone());
            }
            _ => {}
        });
        Ok(())
    }

    /// What a row must meet: one of the permissive policies, and all the others.
    fn permitted(&mut self, of: &TableSlots, command: Privileges, side: Side) -> Result<Vec<Expr>> {
        self.needs.hides_rows = true;
        let (mut any, mut all) = (Vec::new(), Vec::new());
        for policy in &of.table.policies {
            let applies = policy.command.is_none_or(|it| it == command)
                && policy.roles.iter().any(|&role| self.catalog.acts_as(self.role, role));
            let Policy { check, using, .. } = policy;
            let text = check.as_ref().filter(|_| side == Side::Check).or(using.as_ref());
            if let Some(text) = text.filter(|_| applies) {
                let condition = self.policy_condition(of, text)?;
                if policy.is_permissive { any.push(condition) } else { all.push(condition) }
            }
        }
        all.insert(
            0,
            match any.len() {
                0 => Expr::Constant(false.into()),
                1 => any.remove(0),
                _ => Operation::Or.of(any),
            },
        );
        Ok(all)
    }

    fn policy_condition(&mut self, of: &TableSlots, text: &StoredSql) -> Result<Expr> {
        let (table, node) = (&of.table, crate::parse_expression(text)?);
        let has_subquery = text.uses.iter().any(|&id| self.catalog.relation(id).is_some());
        if has_subquery && self.guarding.contains(&table.id) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"",
                table.name
            );
        }
        self.guarding.push(table.id);
        let unreadable = std::mem::take(&mut self.unreadable);
        let condition =
            self.behind_barrier(self.role, Some(table.access.owner), &text.uses, |binder| {
                binder.in_level(|binder| {
                    let mut item = binder.stored_item(table.id, &table.name, &table.columns);
                    for (column, (position, _)) in item.columns.iter_mut().zip(table.live_columns())
                    {
                        column.value.expr = Expr::Slot(of.column(position));
                    }
                    binder.add_item(item)?;
                    binder.in_clause(Clause::Plain("policy expressions"), |it| {
                        it.condition(&node, "POLICY")
                    })
                })
            });
        self.unreadable = unreadable;
        self.guarding.pop();
        condition
    }
}

/// Those of `rows` that meet the conditions, before any other condition sees them.
pub(super) fn guarded(mut rows: Node, conditions: Vec<Expr>) -> Node {
    rows.for_each_mut(&mut |node| {
        if let Kind::Scan(scan) = &mut node.kind {
            scan.is_guarded = true;
        }
    });
    Kind::Barrier.over([rows.filtered(conditions)])
}

/// True of a row that meets the conditions, and an error for any other.
fn insist(of: &TableSlots, which: &str, conditions: Vec<Expr>) -> Expr {
    let error = sql_error!(
        INSUFFICIENT_PRIVILEGE,
        "new row violates row-level security policy{which} for table \"{}\"",
        of.table.name
    );
    Operation::Case.of([Operation::And.of(conditions), Expr::TRUE, Operation::Fail(error).of([])])
}

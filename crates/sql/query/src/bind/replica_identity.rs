//! Refusing a statement whose updates or deletions a subscriber could not apply, before it has come to any row.

use tidepool_catalog::Table;
use tidepool_types::{Result, Type};

use super::{Binder, Clause};
use crate::Event;
use crate::expr::Expr;
use crate::node::{Action, Kind, Modify, Node, TableSlots};
use crate::plan::{Unfit, UnfitPartitions, disguise};

impl Binder<'_> {
    pub(super) fn check_replica_identity(&mut self, write: &Node) -> Result<()> {
        let Kind::Modify(modify) = &write.kind else { return Ok(()) };
        let Modify { layout, action, of, .. } = &**modify;
        let mut refusals = Vec::new();
        for part in action.parts() {
            let event = match part {
                Action::Delete => Event::Delete,
                _ if part.assignments().is_empty() => continue,
                _ => Event::Update,
            };
            if of.table.partitioning.is_none() {
                layout.check_replica_identity(event)?;
                continue;
            }
            for (&id, leaf) in &layout.leaves {
                refusals.extend(leaf.check_replica_identity(event).err().map(|error| (id, error)));
            }
        }
        match action {
            _ if refusals.is_empty() => {}
            Action::Insert { .. } if refusals.len() == layout.leaves.len() => {
                return Err(refusals.swap_remove(0).1);
            }
            Action::Insert { .. } => {}
            Action::Update(_) | Action::Delete | Action::Merge(_) => {
                let unfit = refusals.into_iter().map(|(id, refusal)| Unfit {
                    id,
                    refusal,
                    constraints: self.constraints(&layout.leaves[&id].table, of),
                });
                let unfit = UnfitPartitions::new(of.clone(), unfit.collect());
                self.unfit_partitions.push(unfit);
            }
        }
        Ok(())
    }

    /// Those by which PostgreSQL rules a partition out, over the slots of the table that it is part of.
    fn constraints(&self, partition: &Table, of: &TableSlots) -> Vec<Expr> {
        let required = partition.live_columns().filter(|it| it.1.not_null);
        let required = required.map(|it| Expr::Slot(of.column(it.0)).null_test().negated());
        let checks = partition.checks.iter().filter(|it| it.validated).filter_map(|check| {
            let mut binder = self.inner();
            let names = [partition.name.as_str()];
            let mut test =
                binder.stored(&check.expression, partition, &names, &Type::Bool, None).ok()?;
            // Its markers differ from those of the statement, which count up from zero.
            disguise(&mut test, &binder.disguised, &mut { i32::MIN });
            test.replace(&mut |it| it.as_slot().map(|slot| Expr::Slot(of.column(slot.0))));
            Some(test)
        });
        required.chain(checks).collect()
    }

    /// PostgreSQL compares integers, and dates, of two types as they are, unless the cast is written.
    pub(super) fn note_written_cast(&mut self, cast: &Expr, from: &Type, to: &Type) {
        let is_widened = matches!(
            (from, to),
            (Type::Int2, Type::Int4)
                | (Type::Int2 | Type::Int4, Type::Int8)
                | (Type::Date, Type::Timestamp(_))
                | (Type::Date | Type::Timestamp(_), Type::TimestampTz(_))
        );
        if is_widened {
            self.note_disguised(cast);
        }
    }

    pub(super) fn note_disguised(&mut self, expr: &Expr) {
        let is_result = matches!(&self.levels[..], [only] if matches!(only.clause, Clause::Plain("RETURNING" | "UPDATE")));
        if !is_result && expr.reads(|_| true) {
            self.disguised.push(expr.clone());
        }
    }
}

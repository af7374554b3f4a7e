//! Refusing a statement whose updates or deletions a subscriber could not apply, before it has come to any row.
//!
//! PostgreSQL asks this of each partition that it has not pruned. One that it may have pruned is asked here only once a row of it is written.

use tidepool_types::Result;

use crate::expr::{Expr, Slots};
use crate::node::{Action, Kind, Modify, Node};
use crate::{Event, TableLayout};

pub(super) fn check(write: &Node) -> Result<()> {
    let Kind::Modify(modify) = &write.kind else { return Ok(()) };
    let Modify { layout, action, of, .. } = &**modify;
    for part in action.parts() {
        let event = match part {
            Action::Delete => Event::Delete,
            _ if part.assignments().is_empty() => continue,
            _ => Event::Update,
        };
        let is_unfit = |leaf: &TableLayout| leaf.check_replica_identity(event).is_err();
        if of.table.partitioning.is_none() {
            layout.check_replica_identity(event)?;
        } else if layout.leaves.values().any(|leaf| is_unfit(leaf))
            && let Some(tested) = tested_slots(write)
        {
            let is_any_tested =
                |columns: &[u16]| columns.iter().any(|&it| tested.contains(&of.column(it)));
            let routers = of.partitions.iter().flat_map(|all| all.routers.values());
            let may_prune = !matches!(action, Action::Update(_) | Action::Delete)
                || routers
                    .flat_map(|it| &it.table.partitioning)
                    .any(|key| is_any_tested(&key.reads));
            if !may_prune || layout.leaves.values().all(|leaf| is_unfit(leaf)) {
                let leaves = layout.leaves.values();
                leaves
                    .filter(|leaf| !leaf.table().checks.iter().any(|it| is_any_tested(&it.reads)))
                    .try_for_each(|leaf| leaf.check_replica_identity(event))?;
            }
        }
    }
    Ok(())
}

/// Those that the conditions read. `None` if one may be false whatever the row.
fn tested_slots(source: &Node) -> Option<Slots> {
    let (mut tested, mut may_be_empty) = (Slots::new(), false);
    source.for_each(&mut |node| {
        let conditions = match &node.kind {
            Kind::Filter(conditions) => conditions,
            Kind::Join(join) => &join.conditions,
            _ => return,
        };
        for condition in conditions.iter().filter(|it| **it != Expr::TRUE) {
            may_be_empty |= condition.is_plain() && !condition.reads(|_| true);
            condition.add_slots_to(&mut tested);
        }
    });
    // A view gives the table's columns new slots. Each node comes before its inputs.
    source.for_each(&mut |node| {
        let Kind::Project(columns) = &node.kind else { return };
        for (slot, value) in columns.iter().rev() {
            if tested.contains(slot) {
                value.add_slots_to(&mut tested);
            }
        }
    });
    (!may_be_empty).then_some(tested)
}

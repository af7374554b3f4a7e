//! Refusing a statement whose updates or deletions a subscriber could not apply, before it has come to any row.

use tidepool_types::Result;

use super::Binder;
use crate::Event;
use crate::node::{Action, Kind, Modify, Node};
use crate::plan::UnfitPartitions;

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
                let unfit = UnfitPartitions::new(
                    of,
                    refusals,
                    (&self.subqueries, &self.ctes),
                    write,
                    &self.column_casts,
                );
                self.unfit_partitions.push(unfit);
            }
        }
        Ok(())
    }
}

//! What a statement does to which relations, for the audit trail.

use tidepool_catalog::{ObjectId, Privileges};

use super::Binder;

#[derive(Clone, Debug)]
pub struct RelationUse {
    pub relation: ObjectId,
    /// That it takes.
    pub privilege: Privileges,
    /// By position. `None` if any may be used.
    pub columns: Option<Vec<u16>>,
}

/// How a statement comes to a table that no plan lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// A TRUNCATE or COPY FROM names it, and has its lock.
    Named,
    /// By a foreign key.
    Cascade,
    /// `pg_stats` shows some of its values.
    Statistics,
    /// DDL tries or copies its values, and an error or a function may tell of them.
    Definition,
}

impl RelationUse {
    pub fn writes(&self) -> bool {
        self.privilege != Privileges::SELECT
    }
}

impl Binder<'_> {
    /// A table's columns are noted one by one.
    pub(super) fn note_use(
        &mut self,
        relation: ObjectId,
        privilege: Privileges,
        column: Option<u16>,
    ) {
        let uses = &mut self.needs.uses;
        let known = uses.iter_mut().find(|it| (it.relation, it.privilege) == (relation, privilege));
        if let Some(known) = known {
            known.columns.iter_mut().for_each(|columns| columns.extend(column));
        } else if privilege != Privileges::NONE {
            let columns = self.catalog.table(relation).map(|_| Vec::from_iter(column));
            uses.push(RelationUse { relation, privilege, columns });
        }
    }

    /// For a statement that is wholly bound.
    pub(super) fn note_columns_read(&mut self) {
        for of in std::mem::take(&mut self.tables_read) {
            for (position, _) in of.table.live_columns() {
                if self.named.contains(&of.column(position)) {
                    self.note_use(of.table.id, Privileges::SELECT, Some(position));
                }
            }
        }
    }
}

//! Row-level security, and privileges on single columns.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, ObjectId, Privileges, StoredSql, Table};

/// Which rows of a table some roles may see or write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub id: ObjectId,
    pub name: String,
    /// The one command that it is for, unless it is for all.
    pub command: Option<Privileges>,
    /// A row must pass one permissive policy, and every other kind.
    pub is_permissive: bool,
    pub roles: Vec<ObjectId>,
    /// For rows that are there.
    pub using: Option<StoredSql>,
    /// For new rows. Without it, `using` serves.
    pub check: Option<StoredSql>,
    /// The columns that either names, with their relations.
    pub reads: Vec<(ObjectId, u16)>,
    pub comment: Option<String>,
}

impl Policy {
    pub fn texts(&self) -> impl Iterator<Item = &StoredSql> {
        self.using.iter().chain(&self.check)
    }
}

impl Catalog {
    /// Whether the table's policies limit this role.
    pub fn applies_policies(&self, role: ObjectId, table: &Table) -> bool {
        table.has_row_security
            && !self.is_superuser(role)
            && !self.role(role).is_some_and(|it| it.bypasses_row_security)
            && (table.forces_row_security || !self.acts_as(role, table.access.owner))
    }

    /// Whether the role may be shown whatever is in a table, in an error's detail or as a key.
    pub fn may_read_every_row(&self, role: ObjectId, table: ObjectId) -> bool {
        self.privileges(role, table).contains(Privileges::SELECT)
            && !self.table(table).is_some_and(|it| self.applies_policies(role, it))
    }

    /// Those that are granted on the column itself, and not on its table.
    pub fn column_privileges(&self, role: ObjectId, column: &Column) -> Privileges {
        let grants = column.grants.iter().filter(|grant| self.acts_as(role, grant.0));
        grants.fold(Privileges::NONE, |all, grant| all | grant.1)
    }

    pub fn may_use_column(
        &self,
        role: ObjectId,
        table: &Table,
        position: u16,
        wanted: Privileges,
    ) -> bool {
        (self.privileges(role, table.id) | self.column_privileges(role, table.column(position)))
            .contains(wanted)
    }

    pub fn require_on_column(
        &self,
        role: ObjectId,
        table: &Table,
        position: u16,
        wanted: Privileges,
    ) -> tidepool_types::Result<()> {
        if self.may_use_column(role, table, position, wanted) {
            Ok(())
        } else {
            Err(self.permission_denied(table.id))
        }
    }

    /// What the role has on the relation, or on at least one of its columns.
    pub fn privileges_on_any_column(&self, role: ObjectId, relation: ObjectId) -> Privileges {
        let columns = self.table(relation).into_iter().flat_map(|table| table.live_columns());
        columns.fold(self.privileges(role, relation), |all, (_, it)| {
            all | self.column_privileges(role, it)
        })
    }
}

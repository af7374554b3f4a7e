//! CREATE TABLE ... INHERITS. A query of the parent reads its children too. What would have to
//! change a parent and its children together is refused.

use tidepool_catalog::{Column, ColumnDefault, ObjectId, Table};
use tidepool_query::ast::AlterTableType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail};

use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{each, inner, refuse};

impl Ddl<'_> {
    /// Gives a table that has no columns yet those of its parent, with their defaults and checks.
    pub async fn inherit_from(
        &mut self,
        id: ObjectId,
        name: &NodeEnum,
        statement: &ast::CreateStmt,
    ) -> Result<()> {
        refuse(statement.inh_relations.len() > 1, "inheriting from several tables")?;
        let found = self.find(ANY_RELATION, name)?;
        self.require_owner(found)?;
        self.session.outwait_long_users(&self.transaction, found.holder).await?;
        let found = self.close_named(ANY_RELATION, name).await?;
        let trim = |it: &mut Table| (it.indexes, it.triggers) = Default::default();
        let mut parent = Table::clone(&*self.model(self.plain_table(found.id)?.id, trim).await?);
        if parent.partitioning.is_some()
            || parent.partition.is_some()
            || statement.partspec.is_some()
        {
            bail!(
                WRONG_OBJECT_TYPE,
                "cannot mix inheritance and partitioning in \"{}\"",
                parent.name
            );
        } else if parent.id == id {
            bail!(UNDEFINED_TABLE, "relation \"{}\" does not exist", parent.name);
        }
        let mut child = Table::clone(&*self.table(id)?);
        refuse(
            child.is_temporary() || parent.is_temporary(),
            "inheritance with a temporary table",
        )?;
        refuse(
            each!(statement.table_elts, TableLikeClause).next().is_some(),
            "LIKE together with INHERITS",
        )?;
        let mut own = each!(statement.table_elts, ColumnDef);
        refuse(
            own.any(|it| parent.column_named(&it.colname).is_some()),
            "declaring an inherited column again",
        )?;
        for (_, it) in parent.live_columns() {
            let default =
                it.default.clone().filter(|it| !matches!(it, ColumnDefault::Identity { .. }));
            let column = Column::new(it.name.clone(), it.data_type.clone());
            child.columns.push(Column {
                default,
                not_null: it.not_null,
                is_virtual: it.is_virtual,
                domain: it.domain,
                collation: it.collation,
                ..column
            });
        }
        child.inherits = Some(parent.id);
        self.session.put(child);
        for check in &parent.checks {
            self.add_stored_check(id, &check.name, check.expression.clone(), true).await?;
        }
        parent.children.retain(|&child| self.catalog().table(child).is_some());
        parent.children.push(id);
        self.session.put(parent);
        Ok(())
    }

    /// Closes all that inherit from a table, at any depth.
    pub async fn close_children(&self, id: ObjectId) -> Result<Vec<ObjectId>> {
        let (mut closed, mut waiting) = (Vec::new(), vec![self.table(id)?]);
        while let Some(table) = waiting.pop() {
            for child in self.catalog().children_of(&table) {
                self.close(child.id).await?;
                closed.push(child.id);
                waiting.push(self.table(child.id)?);
            }
        }
        Ok(closed)
    }

    fn refuse_with_children(&self, table: &Table, deed: &str) -> Result<()> {
        let has_children = self.catalog().children_of(table).next().is_some();
        refuse(has_children, format_args!("{deed} a table that others inherit from"))
    }

    /// Whether any table that inherits this column allows NULL in it.
    fn is_nullable_below(&self, table: &Table, column: &str) -> bool {
        self.catalog().children_of(table).any(|child| {
            child.column_named(column).is_some_and(|(_, it)| !it.not_null)
                || self.is_nullable_below(child, column)
        })
    }

    /// Refuses to change a column or constraint that a parent and its child share.
    pub fn refuse_if_inherited(&self, table: &Table, name: &str) -> Result<()> {
        let catalog = self.catalog();
        let has = |it: &Table| {
            it.column_named(name).is_some() || it.checks.iter().any(|it| it.name == name)
        };
        let parent = table.inherits.and_then(|id| catalog.table(id));
        let is_shared = parent.is_some_and(|it| has(it))
            || has(table) && catalog.children_of(table).next().is_some();
        refuse(is_shared, "changing an inherited column or constraint")
    }

    pub fn check_inheritance_command(
        &self,
        table: &Table,
        command: &ast::AlterTableCmd,
        is_only: bool,
    ) -> Result<()> {
        match (command.subtype(), inner(&command.def)) {
            (AtDropColumn | AtAlterColumnType | AtDropConstraint | AtDropExpression, _) => {
                self.refuse_if_inherited(table, &command.name)
            }
            (AtAddColumn, _) => self.refuse_with_children(table, "adding a column to"),
            (AtAddConstraint, Some(NodeEnum::Constraint(it)))
                if it.contype() == ast::ConstrType::ConstrCheck =>
            {
                self.refuse_with_children(table, "adding a check to")
            }
            // It would make its columns NOT NULL in the children too.
            (AtAddConstraint, Some(NodeEnum::Constraint(it)))
                if it.contype() == ast::ConstrType::ConstrPrimary && !is_only =>
            {
                let mut names = each!(it.keys, String);
                let reaches_children = !it.indexname.is_empty()
                    || names.any(|name| self.is_nullable_below(table, &name.sval));
                match reaches_children {
                    true => {
                        self.refuse_with_children(table, "without ONLY, adding a primary key to")
                    }
                    false => Ok(()),
                }
            }
            (AtSetNotNull | AtDropNotNull | AtColumnDefault, _) if !is_only => {
                self.refuse_with_children(table, "without ONLY, altering")
            }
            _ => Ok(()),
        }
    }
}

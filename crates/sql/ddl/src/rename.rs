//! RENAME, SET SCHEMA and OWNER TO: changes to what an object is called, not what it is. The
//! definitions that name it follow afterwards: see `follow.rs`.

use std::sync::Arc;

use tidepool_catalog::{Excluded, Object, ObjectId, Privileges, Table};
use tidepool_query::ast::ObjectType::{self as Kinds, *};
use tidepool_query::{NodeEnum, ast};
use tidepool_txn::TableLockMode;
use tidepool_types::{EnumType, Result, SqlError, bail};

use crate::context::{Ddl, Found};
use crate::syntax::{Name, inner, refuse, required};
use crate::table::{constraint_named, duplicate_constraint};

impl Ddl<'_> {
    /// Closes what an ALTER names, which the grammar gives as a relation or as something else.
    async fn close_subject(
        &self,
        kind: Kinds,
        relation: &Option<ast::RangeVar>,
        object: &Option<Box<ast::Node>>,
    ) -> Result<Found> {
        match (kind, relation) {
            (ObjectView | ObjectMatview | ObjectSequence, Some(relation)) => {
                self.close_named(kind, &NodeEnum::RangeVar(relation.clone())).await
            }
            (
                ObjectTable | ObjectIndex | ObjectColumn | ObjectTabconstraint | ObjectTrigger
                | ObjectPolicy,
                _,
            ) => self.close_relation(relation).await,
            (_, Some(_)) => Err(SqlError::unsupported(format_args!(
                "an object of kind {}",
                crate::syntax::kind_name(kind)
            ))),
            _ => {
                self.close_named(kind, inner(object).unwrap_or(&NodeEnum::AStar(ast::AStar {})))
                    .await
            }
        }
    }

    pub async fn rename(&mut self, statement: &ast::RenameStmt) -> Result<()> {
        let (kind, old, new) =
            (statement.rename_type(), statement.subname.as_str(), statement.newname.as_str());
        let found = match kind {
            ObjectRole => return self.rename_role(old, new).await,
            ObjectDatabase => return self.rename_database(old, new).await,
            ObjectPublication => {
                let old = crate::syntax::name_parts(required(&inner(&statement.object))?).concat();
                return self.rename_publication(&old, new).await;
            }
            ObjectSchema => {
                self.close_named(kind, &NodeEnum::String(ast::String { sval: old.to_owned() }))
                    .await
            }
            _ => self.close_subject(kind, &statement.relation, &statement.object).await,
        };
        let Some(found) = self.if_exists(statement.missing_ok, found)? else { return Ok(()) };
        // ALTER INDEX may name a table.
        if found.id == found.holder {
            self.close(found.id).await?;
        }
        self.require_room_for_name(kind, found)?;
        let before = self.catalog().table(found.holder).cloned();
        self.rename_found(kind, found, old, new).await?;
        match before {
            Some(before) => self.pass_down(&before, false).await,
            None => Ok(()),
        }
    }

    /// A new name is like a new object, in that others' searches may come upon it.
    fn require_room_for_name(&self, kind: Kinds, found: Found) -> Result<()> {
        let (catalog, object) = (self.catalog(), self.object(found.holder)?);
        match (kind, object.schema()) {
            (ObjectColumn | ObjectTabconstraint | ObjectTrigger | ObjectPolicy, _) => Ok(()),
            (_, Some(ObjectId::TEMPORARY_SCHEMA)) => {
                self.host.require_unrestricted("rename a temporary object")
            }
            (_, place) => catalog.require(
                self.role,
                place.unwrap_or(catalog.own_database()),
                Privileges::CREATE,
            ),
        }
    }

    async fn rename_found(
        &mut self,
        kind: Kinds,
        found: Found,
        old: &str,
        new: &str,
    ) -> Result<()> {
        match kind {
            ObjectColumn if self.catalog().ancestors_of(found.holder).next().is_some() => {
                bail!(INVALID_TABLE_DEFINITION, "cannot rename inherited column \"{old}\"")
            }
            ObjectColumn => {
                self.require_owner_of_descendants(found.holder)?;
                for id in self.close_descendants(found.holder).await? {
                    self.rename_column(id, old, new)?;
                }
                self.rename_column(found.holder, old, new)
            }
            ObjectTabconstraint => {
                let member = constraint_named(&*self.table(found.holder)?, old)?;
                self.rearranging(async |ddl| ddl.rename_member(found.holder, member, new).await)
                    .await
            }
            ObjectPolicy => self.rename_policy(found.holder, old, new),
            ObjectTrigger if self.catalog().view(found.holder).is_some() => {
                crate::syntax::refuse(true, "renaming a view's trigger")
            }
            ObjectTrigger => {
                let mut table = Table::clone(&*self.table(found.holder)?);
                let catalog = self.catalog();
                let has_copies = table.triggers.iter().any(|it| it.name == old && it.for_each_row);
                let below = if has_copies { catalog.descendants_of(table.id) } else { Vec::new() };
                let has_name = |it: &&Table| it.triggers.iter().any(|trigger| trigger.name == new);
                if let Some(taken) = below.iter().map(|it| &***it).chain([&table]).find(has_name) {
                    bail!(
                        DUPLICATE_OBJECT,
                        "trigger \"{new}\" for relation \"{}\" already exists",
                        taken.name
                    );
                }
                let is_copy = table
                    .triggers
                    .iter()
                    .any(|it| it.name == old && table.origin_of(it.id).is_some());
                crate::syntax::refuse(is_copy, "renaming a partition's copy of a trigger")?;
                let Some(trigger) = table.triggers.iter_mut().find(|trigger| trigger.name == old)
                else {
                    bail!(
                        UNDEFINED_OBJECT,
                        "trigger \"{old}\" for table \"{}\" does not exist",
                        table.name
                    );
                };
                trigger.name = new.to_owned();
                table.triggers.sort_by(|left, right| left.name.cmp(&right.name));
                self.session.put(table);
                Ok(())
            }
            ObjectSchema => self.rename_schema(found.id, new).await,
            _ if found.id != found.holder => self.rename_member(found.holder, found.id, new).await,
            _ => {
                self.relocate(found.id, self.object(found.id)?.schema().unwrap_or_default(), new)
                    .await
            }
        }
    }

    /// Renames an index or a constraint.
    async fn rename_member(&mut self, id: ObjectId, member: ObjectId, new: &str) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        if table.index_names().any(|index| index.0 == member) {
            if self.excluded < Excluded::Everyone {
                self.transaction
                    .hold_table_lock(member.table_lock(), TableLockMode::Exclusive, true)
                    .await?;
            }
            self.take_name(table.schema, new, false).await?;
        }
        if table.has_constraint(new)
            && table.constraint_names().any(|constraint| constraint.0 == member)
        {
            return Err(duplicate_constraint(&table, new));
        }
        if let Some((name, _)) = table.member_mut(member) {
            *name = new.to_owned();
        }
        table.checks.sort_by(|left, right| left.name.cmp(&right.name));
        self.session.put(table);
        Ok(())
    }

    fn rename_column(&self, id: ObjectId, old: &str, new: &str) -> Result<()> {
        let mut object = self.object(id)?;
        if let Object::Table(table) = &object {
            self.refuse_if_inherited(table, old)?;
            crate::table::refuse_system_name(new)?;
        }
        let (name, columns) = (object.name().to_owned(), columns_mut(&mut object)?);
        let position_of = |name: &str| columns.iter().position(|it| !it.dropped && it.name == name);
        let Some(position) = position_of(old) else {
            bail!(UNDEFINED_COLUMN, "column \"{old}\" does not exist");
        };
        if position_of(new).is_some() {
            bail!(DUPLICATE_COLUMN, "column \"{new}\" of relation \"{name}\" already exists");
        }
        new.clone_into(&mut columns[position].name);
        self.session.put(object);
        Ok(())
    }

    async fn rename_schema(&mut self, id: ObjectId, new: &str) -> Result<()> {
        self.take_schema_name(new, false).await?;
        let Object::Schema(mut schema) = self.object(id)? else { return Ok(()) };
        new.clone_into(&mut Arc::make_mut(&mut schema).name);
        self.session.put(Object::Schema(schema));
        Ok(())
    }

    pub async fn set_schema(&mut self, statement: &ast::AlterObjectSchemaStmt) -> Result<()> {
        let found = self
            .close_subject(statement.object_type(), &statement.relation, &statement.object)
            .await;
        let Some(found) = self.if_exists(statement.missing_ok, found)? else { return Ok(()) };
        let object = self.object(found.holder)?;
        if found.id != found.holder {
            bail!(WRONG_OBJECT_TYPE, "cannot change schema of an index");
        }
        refuse(object.is_temporary(), "moving an object out of the temporary schema")?;
        refuse(
            matches!(&object, Object::Sequence(it) if it.owned_by.is_some()),
            "moving an owned sequence into another schema",
        )?;
        let schema = self
            .lasting_home_for(Name { schema: Some(&statement.newschema), name: object.name() })
            .await?;
        if object.schema() == Some(schema) {
            return Ok(());
        }
        if let Object::Table(table) = &object {
            for (_, index) in table.index_names() {
                self.take_name(schema, index, false).await?;
            }
            for sequence in self.catalog().sequences_owned_by(table.id) {
                self.close(sequence.id).await?;
                self.relocate(sequence.id, schema, &sequence.name).await?;
            }
        }
        self.relocate(found.id, schema, object.name()).await
    }

    /// Gives an object whose table lock is closed a new schema or name.
    async fn relocate(&mut self, id: ObjectId, schema: ObjectId, name: &str) -> Result<()> {
        let (catalog, mut object) = (self.catalog(), self.object(id)?);
        object.relocate(schema, name);
        match &mut object {
            Object::Function(function) => {
                if self
                    .close_name(schema, name)
                    .await?
                    .functions_in(schema, name)
                    .iter()
                    .any(|it| it.has_inputs_of(function))
                {
                    bail!(
                        DUPLICATE_FUNCTION,
                        "function {name}({}) already exists in schema \"{}\"",
                        catalog.input_list(function),
                        catalog.name_of(schema)
                    );
                }
            }
            Object::Enum(enumeration) => {
                self.take_type_name(schema, name).await?;
                let enumeration = Arc::make_mut(enumeration);
                enumeration.definition = Arc::new(EnumType {
                    name: name.into(),
                    ..EnumType::clone(&enumeration.definition)
                });
                self.replace_type(enumeration.clone().into()).await?;
            }
            Object::Composite(composite) => {
                self.take_type_name(schema, name).await?;
                let composite = Arc::make_mut(composite);
                Arc::make_mut(&mut composite.definition).name = name.into();
                self.replace_type(composite.clone().into()).await?;
            }
            Object::Domain(_) => self.take_type_name(schema, name).await?,
            Object::Collation(_) => self.take_collation_name(schema, name).await?,
            Object::Range(_) => {
                return Err(SqlError::unsupported("renaming or moving a range type"));
            }
            Object::Extension(_) => return Err(SqlError::unsupported("moving an extension")),
            _ => _ = self.take_name(schema, name, false).await?,
        }
        self.session.put(object);
        Ok(())
    }

    pub async fn alter_owner(&mut self, statement: &ast::AlterOwnerStmt) -> Result<()> {
        let found = self
            .close_subject(statement.object_type(), &statement.relation, &statement.object)
            .await?;
        self.change_owner(found.holder, required(&statement.newowner)?).await
    }

    pub async fn change_owner(&mut self, id: ObjectId, owner: &ast::RoleSpec) -> Result<()> {
        let owner = self.role_for(owner).await?;
        let (catalog, object) = (self.catalog(), self.object(id)?);
        if object.access().is_some_and(|access| access.owner == owner) {
            return Ok(());
        }
        refuse(
            matches!(&object, Object::Sequence(it) if it.owned_by.is_some()),
            "changing the owner of a sequence apart from its table",
        )?;
        if !catalog.is_superuser(self.role) {
            if !catalog.is_member(self.role, owner) {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "must be member of role \"{}\"",
                    catalog.name_of(owner)
                );
            }
            self.check_publication_owner(&object, owner)?;
            match (&object, object.schema()) {
                (Object::Database(_), _) => self.require_database_creator()?,
                (Object::Publication(_), _) => {
                    catalog.require(owner, catalog.own_database(), Privileges::CREATE)?
                }
                (_, Some(schema)) => catalog.require(owner, schema, Privileges::CREATE)?,
                (_, None) => {
                    catalog.require(self.role, catalog.own_database(), Privileges::CREATE)?
                }
            }
        }
        for id in catalog.sequences_owned_by(id).map(|sequence| sequence.id).chain([id]) {
            let mut object = self.close(id).await?;
            if object.is_temporary() {
                self.session.forget_heir(&self.transaction, id).await?;
            }
            object.set_owner(owner);
            self.session.put(object);
        }
        Ok(())
    }
}

pub fn columns_mut(object: &mut Object) -> Result<&mut [tidepool_catalog::Column]> {
    match object {
        Object::Table(table) => Ok(&mut Arc::make_mut(table).columns),
        Object::View(view) => Ok(&mut Arc::make_mut(view).columns),
        Object::Composite(_) => Err(SqlError::unsupported("changing a composite type")),
        _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table or view", object.name()),
    }
}

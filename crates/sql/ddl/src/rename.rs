//! RENAME, SET SCHEMA and OWNER TO: changes to what an object is called, not what it is.

use std::sync::Arc;

use tidepool_catalog::{Catalog, Object, ObjectId, Privileges, Table};
use tidepool_query::ast::ObjectType::{self as Kinds, *};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{EnumType, Result, SqlError, bail, quote_identifier};

use crate::context::{Ddl, Found};
use crate::syntax::{Name, inner, refuse, required};
use crate::table::{constraint_named, duplicate_constraint};
use crate::text::{self, Kind, Mention};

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
            ObjectSchema => {
                self.close_named(kind, &NodeEnum::String(ast::String { sval: old.to_owned() }))
                    .await
            }
            _ => self.close_subject(kind, &statement.relation, &statement.object).await,
        };
        let Some(found) = self.if_exists(statement.missing_ok, found)? else { return Ok(()) };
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
                    self.rename_column(id, old, new).await?;
                }
                self.rename_column(found.holder, old, new).await
            }
            ObjectTabconstraint => {
                self.rename_member(
                    found.holder,
                    constraint_named(&*self.table(found.holder)?, old)?,
                    new,
                )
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

    async fn rename_column(&mut self, id: ObjectId, old: &str, new: &str) -> Result<()> {
        let mut object = self.object(id)?;
        let (schema, name) = (
            self.catalog().name_of(object.schema().unwrap_or_default()).to_owned(),
            object.name().to_owned(),
        );
        crate::policy::check_column_rename(&self.catalog(), id, old, new)?;
        if let Object::Table(table) = &object {
            self.refuse_if_inherited(table, old)?;
        }
        if let Object::Table(_) = &object {
            crate::table::refuse_system_name(new)?;
        }
        let columns = columns_mut(&mut object)?;
        let old_names: Vec<String> =
            columns.iter().filter(|it| !it.dropped).map(|it| it.name.clone()).collect();
        let Some(position) = old_names.iter().position(|name| name == old) else {
            bail!(UNDEFINED_COLUMN, "column \"{old}\" does not exist");
        };
        if old_names.iter().any(|name| name == new) {
            bail!(DUPLICATE_COLUMN, "column \"{new}\" of relation \"{name}\" already exists");
        }
        columns
            .iter_mut()
            .filter(|column| column.name == old)
            .for_each(|column| column.name = new.to_owned());
        if let Object::Table(table) = &mut object {
            for text in Arc::make_mut(table).texts_mut() {
                text.text = text::edit_expression(text, |mention| {
                    match (mention.kind, &mention.parts[..]) {
                        (Kind::Column, [column]) if column == old => Some(mention.spell(&[new])),
                        (Kind::Column, [row, column]) if column == old => {
                            Some(mention.spell(&[row, new]))
                        }
                        _ => None,
                    }
                })?;
            }
        }
        self.session.put(object);

        // Views go on using the old name, through a list of aliases after the table's name.
        let aliases =
            old_names[..=position].iter().map(|name| quote_identifier(name)).collect::<Vec<_>>();
        for view in self.catalog().queries().filter(|view| view.depends_on.contains(&id)) {
            let mut holder = self.close(view.id).await?;
            let Some(view) = holder.query_mut() else { continue };
            let query = view.query.clone();
            view.query = text::edit_query(&query, |mention| {
                if mention.kind != Kind::Relation || !mention.is(&schema, &name) {
                    return None;
                }
                let (given, mut end) = mention.alias.unwrap_or((0, mention.span.end));
                let more = aliases.get(given..).filter(|more| !more.is_empty())?.join(", ");
                let tail = match (mention.alias, given) {
                    (None, _) => format!(" {}({more})", quote_identifier(&name)),
                    (_, 0) => format!("({more})"),
                    _ => {
                        end += query[end..].find(')')?;
                        format!(", {more}")
                    }
                };
                mention.span = end..end;
                Some(tail)
            })?;
            self.session.put(holder);
        }
        Ok(())
    }

    async fn rename_schema(&mut self, id: ObjectId, new: &str) -> Result<()> {
        self.take_schema_name(new, false).await?;
        let Object::Schema(mut schema) = self.object(id)? else { return Ok(()) };
        let old = std::mem::replace(&mut Arc::make_mut(&mut schema).name, new.to_owned());
        self.session.put(Object::Schema(schema));
        self.edit_texts(&old, |mention| match &mention.parts[..] {
            [schema, name] if *schema == old && mention.kind != Kind::Column => {
                Some(mention.spell(&[new, name]))
            }
            [schema, table, column]
                if *schema == old && mention.kind == Kind::Column && !column.is_empty() =>
            {
                Some(mention.spell(&[new, table, column]))
            }
            _ => None,
        })
        .await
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

    /// Gives an object whose table lock is closed a new schema or name, and edits the texts that name it.
    async fn relocate(&mut self, id: ObjectId, schema: ObjectId, name: &str) -> Result<()> {
        let (catalog, mut object) = (self.catalog(), self.object(id)?);
        let (old_schema, old_name) =
            (object.schema().unwrap_or_default(), object.name().to_owned());
        if let Object::Table(table) = &object {
            let own = format!("{}.", quote_identifier(&old_name));
            let mut texts = table.policies.iter().flat_map(|policy| policy.texts());
            refuse(
                name != old_name && texts.any(|text| text.contains(&own)),
                "renaming a table that a subquery in its policy names",
            )?;
        }
        object.relocate(schema, name);
        let kinds: &[Kind] = match &mut object {
            Object::Function(function) => {
                let is_overloaded = catalog.functions_in(old_schema, &old_name).len() > 1;
                refuse(
                    is_overloaded && !self.users_of(id)?.is_empty(),
                    "renaming an overloaded function that others depend on",
                )?;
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
                        function.input_list(),
                        catalog.name_of(schema)
                    );
                }
                Arc::make_mut(function).definition = catalog.function_definition(function);
                if is_overloaded { &[] } else { &[Kind::Function] }
            }
            Object::Enum(enumeration) => {
                self.take_type_name(schema, name).await?;
                let enumeration = Arc::make_mut(enumeration);
                enumeration.definition = Arc::new(EnumType {
                    name: name.into(),
                    ..EnumType::clone(&enumeration.definition)
                });
                self.replace_type(enumeration.clone().into()).await?;
                &[Kind::Type]
            }
            Object::Composite(composite) => {
                self.take_type_name(schema, name).await?;
                let composite = Arc::make_mut(composite);
                Arc::make_mut(&mut composite.definition).name = name.into();
                self.replace_type(composite.clone().into()).await?;
                &[Kind::Type]
            }
            Object::Domain(_) => {
                self.take_type_name(schema, name).await?;
                &[Kind::Type]
            }
            Object::Collation(collation) => {
                self.take_collation_name(schema, name).await?;
                let is_named = |it: &Object| {
                    it.query().is_some_and(|it| it.depends_on.contains(&collation.id))
                };
                let is_written = |it: &&Arc<Table>| {
                    Table::clone(it).texts_mut().any(|it| it.uses.contains(&collation.id))
                };
                refuse(
                    catalog.objects().any(is_named) || catalog.tables().any(|it| is_written(&it)),
                    "renaming a collation that an expression names",
                )?;
                &[]
            }
            Object::Range(_) => {
                return Err(SqlError::unsupported("renaming or moving a range type"));
            }
            Object::Extension(_) => return Err(SqlError::unsupported("moving an extension")),
            _ => {
                self.take_name(schema, name, false).await?;
                &[Kind::Relation, Kind::QuotedRelation]
            }
        };
        // A type's name may also be called, as a cast, and a table's is also its rows' type.
        let is_called =
            kinds == [Kind::Type] && catalog.functions_in(old_schema, &old_name).is_empty();
        let mut kinds = kinds.to_vec();
        kinds.extend(is_called.then_some(Kind::Function));
        kinds.extend(kinds.contains(&Kind::Relation).then_some(Kind::Type));
        self.session.put(object);
        let (old_schema, schema) = (catalog.name_of(old_schema), catalog.name_of(schema));
        self.edit_texts(&old_name, |mention| match &mention.parts[..] {
            [first, table, column]
                if mention.kind == Kind::Column
                    && (first.as_str(), table) == (old_schema, &old_name)
                    && !column.is_empty() =>
            {
                Some(mention.spell(&[table, column]))
            }
            _ if !kinds.contains(&mention.kind) || !mention.is(old_schema, &old_name) => None,
            // The rest of the query goes on calling the relation by its old name.
            _ if mention.kind == Kind::Relation && mention.alias.is_none() && name != old_name => {
                Some(format!(
                    "{} AS {}",
                    mention.spell(&[schema, name]),
                    quote_identifier(&old_name)
                ))
            }
            _ => Some(mention.spell(&[schema, name])),
        })
        .await
    }

    /// Applies an edit to every kept text in which `word` may appear.
    async fn edit_texts(
        &self,
        word: &str,
        edit: impl Fn(&mut Mention) -> Option<String>,
    ) -> Result<()> {
        let has_word = |text: &str| word.contains(['"', '\'']) || text.contains(word);
        let may_appear = |text: &&mut tidepool_catalog::StoredSql| has_word(text);
        let edited = |catalog: &Catalog, old: &Object| {
            let mut object = old.clone();
            for query in
                object.query_mut().map(|view| &mut view.query).into_iter().filter(|it| has_word(it))
            {
                *query = text::edit_query(query, &edit)?;
            }
            match &mut object {
                Object::Domain(domain) => {
                    for expression in Arc::make_mut(domain).texts_mut().filter(may_appear) {
                        expression.text = text::edit_expression(expression, &edit)?;
                    }
                }
                Object::Table(table) => {
                    for expression in Arc::make_mut(table).texts_mut().filter(may_appear) {
                        expression.text = text::edit_expression(expression, &edit)?;
                    }
                }
                Object::Function(function) => {
                    let function = Arc::make_mut(function);
                    for default in function
                        .parameters
                        .iter_mut()
                        .flat_map(|it| &mut it.default)
                        .filter(may_appear)
                    {
                        default.text = text::edit_expression(default, &edit)?;
                    }
                    if function.body_uses.is_some() && has_word(&function.body) {
                        function.body = text::edit_query(&function.body, &edit)?;
                    }
                    function.definition = catalog.function_definition(function);
                }
                _ => {}
            }
            Ok::<_, SqlError>((object != *old).then_some(object))
        };
        let catalog = self.catalog();
        for object in catalog.objects() {
            if edited(&catalog, object)?.is_some() {
                let current = self.close(object.id()).await?;
                edited(&catalog, &current)?.into_iter().for_each(|object| self.session.put(object));
            }
        }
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
            match (&object, object.schema()) {
                (Object::Database(_), _) => self.require_database_creator()?,
                (_, Some(schema)) => catalog.require(owner, schema, Privileges::CREATE)?,
                (_, None) => {
                    catalog.require(self.role, catalog.own_database(), Privileges::CREATE)?
                }
            }
        }
        for id in catalog.sequences_owned_by(id).map(|sequence| sequence.id).chain([id]) {
            let mut object = self.close(id).await?;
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

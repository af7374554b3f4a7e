//! DROP, and what depends on what.
//!
//! Whoever makes one object depend on another enters the other's table lock. So once that table lock is
//! closed, the catalog shows all of its dependents, and there will be no more.

use tidepool_catalog::{Catalog, ColumnDefault, IndexSource, Object, ObjectId, Returns, Table};
use tidepool_query::ast;
use tidepool_types::{Result, SqlState, bail, sql_error};

use crate::context::{Ddl, Found};
use crate::syntax::{cascades, name_parts, refuse};
use crate::trigger::pending_triggers;

/// Something that can be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Object(ObjectId),
    /// An index, constraint or trigger of a table.
    Member(ObjectId, ObjectId),
    Column(ObjectId, u16),
    Default(ObjectId, u16),
}

/// How a part depends on another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bond {
    /// It goes along without a word, as an index does with its column.
    Owned,
    /// It goes only with CASCADE.
    Needs,
}

impl Part {
    pub fn holder(self) -> ObjectId {
        match self {
            Part::Object(id) | Part::Member(id, _) | Part::Column(id, _) | Part::Default(id, _) => {
                id
            }
        }
    }

    fn lies_in(self, other: Part) -> bool {
        match (self, other) {
            (_, Part::Object(id)) => self.holder() == id,
            (Part::Default(table, at), Part::Column(..)) => Part::Column(table, at) == other,
            _ => self == other,
        }
    }

    pub fn describe(self, catalog: &Catalog) -> String {
        let Some(holder) = catalog.object(self.holder()) else { return String::new() };
        let whole = format!("{} {}", holder.kind(), holder.name());
        match (self, holder) {
            (Part::Column(_, at), Object::Table(table)) => {
                format!("column {} of {whole}", table.column(at).name)
            }
            (Part::Default(id, at), _) => {
                format!("default value for {}", Part::Column(id, at).describe(catalog))
            }
            (Part::Member(_, id), Object::Table(table)) => {
                let constraint = table
                    .constraint_names()
                    .find(|it| it.0 == id)
                    .map(|it| format!("constraint {} on {whole}", it.1));
                let trigger = || {
                    table
                        .triggers
                        .iter()
                        .find(|it| it.id == id)
                        .map(|it| format!("trigger {} on {whole}", it.name))
                };
                let index = || table.index(id).map(|index| format!("index {}", index.name));
                let policy = || {
                    table
                        .policies
                        .iter()
                        .find(|it| it.id == id)
                        .map(|it| format!("policy {} on {whole}", it.name))
                };
                constraint.or_else(trigger).or_else(index).or_else(policy).unwrap_or_default()
            }
            (Part::Member(_, id), Object::View(view))
                if let Some(it) = view.triggers.iter().find(|it| it.id == id) =>
            {
                format!("trigger {} on {whole}", it.name)
            }
            (_, Object::Function(function)) => {
                format!("function {}({})", function.name, function.input_list())
            }
            _ => whole,
        }
    }
}

impl Ddl<'_> {
    /// The owner of a schema may drop whatever is in it.
    fn require_dropper(&self, found: Found) -> Result<()> {
        let catalog = self.catalog();
        let object = catalog
            .object(found.holder)
            .filter(|it| !matches!(it, Object::Extension(_)) && !it.is_temporary());
        match object.and_then(|it| catalog.schema(it.schema()?)) {
            Some(schema) if catalog.acts_as(self.role, schema.access.owner) => Ok(()),
            _ => self.require_owner(found),
        }
    }

    pub async fn drop_objects(&mut self, statement: &ast::DropStmt) -> Result<()> {
        let kind = statement.remove_type();
        refuse(
            statement.concurrent && statement.objects.len() > 1,
            "DROP INDEX CONCURRENTLY of several indexes",
        )?;
        refuse(
            statement.concurrent && cascades(statement.behavior()),
            "DROP INDEX CONCURRENTLY with CASCADE",
        )?;
        let mut parts = Vec::new();
        for name in statement.objects.iter().filter_map(|name| name.node.as_ref()) {
            let part = match kind {
                ast::ObjectType::ObjectTrigger => self.close_trigger(&name_parts(name)).await,
                ast::ObjectType::ObjectPolicy => self.close_policy(&name_parts(name)).await,
                _ => self.close_if(kind, name, Ddl::require_dropper).await.map(|found| {
                    match found.id == found.holder {
                        true => Part::Object(found.id),
                        false => Part::Member(found.holder, found.id),
                    }
                }),
            };
            let part = part.map_err(|mut error| {
                if kind == ast::ObjectType::ObjectIndex && error.state == SqlState::UNDEFINED_TABLE
                {
                    error.state = SqlState::UNDEFINED_OBJECT;
                }
                error
            });
            parts.extend(self.if_exists(statement.missing_ok, part)?);
        }
        let catalog = self.catalog();
        for &part in &parts {
            let keeper = match part {
                _ if catalog.view(part.holder()).is_some() => None,
                Part::Member(table, id)
                    if self.table(table)?.constraint_names().any(|it| it.0 == id) =>
                {
                    Some(part)
                }
                Part::Member(table, id) => {
                    let table = self.table(table)?;
                    let origin = table.partition.as_ref().zip(table.origin_of(id));
                    origin.map(|(partition, origin)| Part::Member(partition.parent, origin))
                }
                Part::Object(id) => {
                    catalog.sequence(id).filter(|it| it.is_identity(&catalog)).and_then(
                        |sequence| sequence.owned_by.map(|(table, at)| Part::Column(table, at)),
                    )
                }
                _ => None,
            };
            if let Some(keeper) = keeper.map(|keeper| keeper.describe(&catalog)) {
                return Err(sql_error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop this {} because {keeper} requires it",
                    crate::syntax::kind_name(kind).to_lowercase()
                )
                .with_hint(format!("You can drop {keeper} instead.")));
            }
        }
        self.drop_parts(parts, cascades(statement.behavior())).await
    }

    /// Drops parts whose table locks are closed, and all that depends on them.
    pub async fn drop_parts(&mut self, named: Vec<Part>, cascades: bool) -> Result<()> {
        let mut doomed = named.clone();
        let mut owned = named.clone();
        let mut needs: Vec<(Part, Part)> = Vec::new();
        let mut next = 0;
        while let Some(&part) = doomed.get(next) {
            self.close(part.holder()).await?;
            for (dependent, bond) in self.dependents(part)? {
                match bond {
                    Bond::Owned => owned.push(dependent),
                    Bond::Needs => needs.push((dependent, part)),
                }
                if !doomed.contains(&dependent) {
                    doomed.push(dependent);
                }
            }
            next += 1;
        }
        needs.retain(|(dependent, _)| !owned.iter().any(|&other| dependent.lies_in(other)));
        self.report_dependents(&named, &needs, cascades)?;
        // A table may be rewritten as its primary key goes, so all else goes first.
        let catalog = self.catalog();
        let key_of = |table| Some(catalog.table(table)?.primary_key.as_ref()?.id);
        doomed.sort_by_key(
            |part| matches!(*part, Part::Member(table, id) if key_of(table) == Some(id)),
        );
        for &part in &doomed {
            if !doomed.iter().any(|&other| other != part && part.lies_in(other)) {
                self.remove_part(part).await?;
            }
        }
        Ok(())
    }

    fn report_dependents(
        &mut self,
        named: &[Part],
        needs: &[(Part, Part)],
        cascades: bool,
    ) -> Result<()> {
        let catalog = self.catalog();
        let describe = |part: &Part| part.describe(&catalog);
        if needs.is_empty() {
            return Ok(());
        }
        if !cascades {
            let lines: Vec<_> = needs
                .iter()
                .map(|(part, on)| format!("{} depends on {}", describe(part), describe(on)))
                .collect();
            let message = match named {
                [only] => {
                    format!("cannot drop {} because other objects depend on it", describe(only))
                }
                _ => {
                    "cannot drop desired object(s) because other objects depend on them".to_owned()
                }
            };
            return Err(sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "{message}")
                .with_detail(lines.join("\n"))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        let mut lines: Vec<String> = Vec::new();
        for line in needs.iter().map(|(part, _)| format!("drop cascades to {}", describe(part))) {
            if !lines.contains(&line) {
                lines.push(line);
            }
        }
        let notice = match &lines[..] {
            [only] => sql_error!(SUCCESSFUL_COMPLETION, "{only}"),
            _ => {
                sql_error!(SUCCESSFUL_COMPLETION, "drop cascades to {} other objects", lines.len())
                    .with_detail(lines.join("\n"))
            }
        };
        self.notices.push(notice);
        Ok(())
    }

    fn dependents(&self, part: Part) -> Result<Vec<(Part, Bond)>> {
        let catalog = self.catalog();
        let mut found = Vec::new();
        let references = catalog.references_to(part.holder()).filter(|(_, key)| match part {
            Part::Object(_) => true,
            Part::Member(_, index) => key.parent_index == index,
            Part::Column(_, position) => key.parent_columns.contains(&position),
            Part::Default(..) => false,
        });
        found.extend(references.map(|(child, key)| (Part::Member(child.id, key.id), Bond::Needs)));
        // Rows that a key to an ancestor relies on would go with a partition.
        if let Part::Object(id) = part {
            let above = catalog.ancestors_of(id).flat_map(|it| catalog.references_to(it.id));
            found.extend(above.map(|(child, key)| (Part::Member(child.id, key.id), Bond::Needs)));
        }
        for partition in catalog.partitions_of(part.holder()) {
            let copy = match part {
                Part::Object(_) => Some(Part::Object(partition.id)),
                Part::Member(_, id) => {
                    partition.heir_of(id).map(|it| Part::Member(partition.id, it))
                }
                Part::Column(_, position) => Some(Part::Column(partition.id, position)),
                Part::Default(..) => None,
            };
            found.extend(copy.map(|copy| (copy, Bond::Owned)));
        }
        for sequence in catalog.sequences_owned_by(part.holder()) {
            if sequence.owned_by.is_some_and(|(table, at)| Part::Column(table, at).lies_in(part)) {
                found.push((Part::Object(sequence.id), Bond::Owned));
            }
        }
        // A definition may name an index as a `regclass`.
        let indexes = catalog.table(part.holder()).into_iter().flat_map(|it| it.index_names());
        for (index, _) in indexes.filter(|it| Part::Member(part.holder(), it.0).lies_in(part)) {
            found.extend(self.users_of(index)?.into_iter().map(|user| (user, Bond::Needs)));
        }
        match part {
            Part::Object(id) => {
                found.extend(self.users_of(id)?.into_iter().map(|user| (user, Bond::Needs)))
            }
            _ if catalog.table(part.holder()).is_none() => {}
            Part::Column(id, position) => {
                self.users_of_column(&*self.table(id)?, position, &mut found)?
            }
            Part::Member(id, member) => {
                // A view that groups by the primary key may read the other columns.
                let mut table = Table::clone(&*self.table(id)?);
                if table.primary_key.take_if(|key| key.id == member).is_some() {
                    found
                        .extend(self.broken_by(table)?.into_iter().map(|part| (part, Bond::Needs)));
                }
            }
            Part::Default(..) => {}
        }
        Ok(found)
    }

    /// What lies in a schema, or names an object in its types, text or triggers.
    pub fn users_of(&self, id: ObjectId) -> Result<Vec<Part>> {
        let catalog = self.catalog();
        let is_type = |data_type: &tidepool_types::Type| catalog.source_of(data_type) == Some(id);
        let mut users = Vec::new();
        for object in catalog.objects() {
            let uses_it = match object {
                _ if object.schema() == Some(id) => {
                    !matches!(object, Object::Sequence(it) if it.owned_by.is_some())
                }
                _ if let Some(view) = object.query() => {
                    if let Object::Table(materialized) = object {
                        let mut parts = Vec::new();
                        self.users_in_table(materialized, id, &mut parts);
                        // Its indexes. A column goes only with the whole.
                        users.extend(parts.into_iter().filter(|it| matches!(it, Part::Member(..))));
                    }
                    view.depends_on.contains(&id)
                        || view.columns.iter().any(|it| {
                            is_type(&it.data_type)
                                || it.domain == Some(id)
                                || it.collation == Some(id.into())
                        })
                }
                Object::Composite(composite) => {
                    let has_field =
                        composite.definition.fields.iter().any(|field| is_type(&field.1));
                    users.extend(has_field.then_some(Part::Column(composite.id, 0)));
                    false
                }
                Object::Domain(domain) => {
                    let mut table = domain.as_table();
                    table.columns[0].collation = domain.collation;
                    table.columns[0].default =
                        domain.default.clone().map(ColumnDefault::Expression);
                    self.users_in_table(&table, id, &mut users);
                    // What a table would lose as a column, a domain is.
                    users.extract_if(.., |part| *part == Part::Column(domain.id, 0)).count() > 0
                }
                Object::Function(function) => {
                    function.parameters.iter().any(|parameter| {
                        is_type(&parameter.data_type) || parameter.domain == Some(id)
                    }) || function.result_domain == Some(id)
                        || matches!(&function.returns, Returns::Value(result) if is_type(result))
                        || function.returns == Returns::RowOf(id)
                        || (function.id != id && function.uses().any(|used| used == id))
                }
                Object::Table(table) if table.id != id => {
                    self.users_in_table(table, id, &mut users);
                    table.inherits == Some(id)
                }
                _ => false,
            };
            if let Object::View(view) = object {
                let triggers = view.triggers.iter().filter(|trigger| trigger.function == id);
                users.extend(triggers.map(|trigger| Part::Member(view.id, trigger.id)));
            }
            users.extend(uses_it.then_some(Part::Object(object.id())));
        }
        Ok(users)
    }

    fn users_in_table(&self, table: &Table, id: ObjectId, users: &mut Vec<Part>) {
        let uses = |text: &tidepool_catalog::StoredSql| text.uses.contains(&id);
        for (position, column) in table.live_columns() {
            users.extend(match &column.default {
                _ if self.catalog().definition_of(&column.data_type) == Some(id)
                    || column.domain == Some(id)
                    || column.collation == Some(id.into()) =>
                {
                    Some(Part::Column(table.id, position))
                }
                Some(ColumnDefault::Generated(text)) if uses(text) => {
                    Some(Part::Column(table.id, position))
                }
                Some(default) if default.uses().contains(&id) => {
                    Some(Part::Default(table.id, position))
                }
                _ => None,
            });
        }
        let mut key = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
        if key.any(|part| {
            part.collation == Some(id.into())
                || matches!(&part.source, IndexSource::Expression(text) if uses(text))
        }) {
            users.push(Part::Object(table.id));
        }
        let checks =
            table.checks.iter().filter(|check| uses(&check.expression)).map(|check| check.id);
        let indexes = table.indexes.iter().filter(|index| {
            let is_user = |part: &tidepool_catalog::IndexPart| matches!(&part.source, IndexSource::Expression(text) if uses(text));
            let is_trigrams = self.catalog().extension_named("pg_trgm").is_some_and(|it| it.id == id);
            let names_it = |part: &tidepool_catalog::IndexPart| {
                part.collation == Some(id.into())
                    || (is_trigrams && part.operator_class.as_ref().is_some_and(|it| it.ends_with("_trgm_ops")))
            };
            index.parts.iter().any(|part| is_user(part) || names_it(part)) || index.predicate.as_ref().is_some_and(uses)
        });
        let triggers = table
            .triggers
            .iter()
            .filter(|trigger| {
                trigger.function == id || trigger.condition.as_ref().is_some_and(uses)
            })
            .map(|trigger| trigger.id);
        let policies = table.policies.iter().filter(|it| it.texts().any(uses)).map(|it| it.id);
        let members = checks.chain(indexes.map(|index| index.id)).chain(triggers).chain(policies);
        users.extend(members.map(|member| Part::Member(table.id, member)));
    }

    fn users_of_column(
        &self,
        table: &Table,
        position: u16,
        found: &mut Vec<(Part, Bond)>,
    ) -> Result<()> {
        let has = |columns: &[u16]| columns.contains(&position);
        if table.partitioning.as_ref().is_some_and(|key| has(&key.reads)) {
            found.push((Part::Object(table.id), Bond::Needs));
        }
        let owned = (table
            .primary_key
            .iter()
            .filter(|key| has(&key.columns) || has(&key.included))
            .map(|key| key.id))
        .chain(
            table
                .indexes
                .iter()
                .filter(|index| has(&index.reads) || has(&index.included))
                .map(|index| index.id),
        )
        .chain(table.checks.iter().filter(|check| has(&check.reads)).map(|check| check.id))
        .chain(table.foreign_keys.iter().filter(|key| has(&key.columns)).map(|key| key.id));
        found.extend(owned.map(|member| (Part::Member(table.id, member), Bond::Owned)));
        let triggers = table.triggers.iter().filter(|trigger| has(&trigger.update_columns));
        let generated = self.generated_columns(table)?.into_iter().filter(|(_, reads)| has(reads));
        let needing = (triggers.map(|trigger| Part::Member(table.id, trigger.id)))
            .chain(generated.map(|(other, _)| Part::Column(table.id, other)))
            .chain(self.readers_of((table.id, position))?);
        found.extend(needing.map(|part| (part, Bond::Needs)));
        Ok(())
    }

    async fn remove_part(&mut self, part: Part) -> Result<()> {
        let old = match (self.object(part.holder())?, part) {
            (Object::Table(table), _) => table,
            (Object::Domain(domain), Part::Member(..) | Part::Default(..)) => {
                let mut domain = tidepool_catalog::Domain::clone(&domain);
                domain.checks.retain(|check| Part::Member(domain.id, check.id) != part);
                domain.default.take_if(|_| matches!(part, Part::Default(..)));
                self.session.put(domain);
                return Ok(());
            }
            (Object::View(view), Part::Member(_, id)) => {
                let mut view = tidepool_catalog::View::clone(&view);
                view.triggers.retain(|trigger| trigger.id != id);
                self.session.put(view);
                return Ok(());
            }
            (Object::Composite(_), Part::Column(..)) => {
                return refuse(true, "changing a composite type");
            }
            _ => {
                self.session.remove(part.holder());
                return Ok(());
            }
        };
        if self.session.has_firings_on(old.id) {
            return Err(pending_triggers("change", &old.name));
        }
        // Those who delete a parent's rows must stop looking for its children.
        for key in old.foreign_keys.iter().filter(|key| Part::Member(old.id, key.id).lies_in(part))
        {
            if self.catalog().table(key.parent).is_some() {
                self.close(key.parent).await?;
            }
        }
        let mut table = Table::clone(&old);
        match part {
            Part::Object(id) => {
                self.session.remove(id);
                return Ok(());
            }
            Part::Default(_, position) => table.columns[usize::from(position)].default = None,
            Part::Column(_, position) => {
                let column = &mut table.columns[usize::from(position)];
                let name = format!("........pg.dropped.{}........", position + 1);
                *column = tidepool_catalog::Column {
                    dropped: true,
                    ..tidepool_catalog::Column::new(name, tidepool_types::Type::Unknown)
                };
            }
            Part::Member(_, id) => {
                table.partition.iter_mut().for_each(|it| it.inherited.retain(|it| it.own != id));
                table.indexes.retain(|index| index.id != id);
                table.checks.retain(|check| check.id != id);
                table.foreign_keys.retain(|key| key.id != id);
                table.triggers.retain(|trigger| trigger.id != id);
                table.policies.retain(|policy| policy.id != id);
                table.exclusions.retain(|exclusion| exclusion.index != id);
                table.transitions.retain(|transition| transition.trigger != id);
                // The rows keep their keys, which from now on are only row ids. A new row id could
                // equal one of them, so the rows move to a new tree.
                if table.primary_key.take_if(|key| key.id == id).is_some() {
                    return self.rewrite(&old, table, crate::bulk::Conversion::None).await;
                }
            }
        }
        self.session.put(table);
        Ok(())
    }

    /// The table and trigger of `table.trigger`.
    pub async fn close_trigger(&self, name: &[&str]) -> Result<Part> {
        let (holder, trigger) = self.close_holder_of(name).await?;
        let table = match self.catalog().view(holder) {
            Some(view) => view.as_table().into(),
            None => self.table(holder)?,
        };
        match table.triggers.iter().find(|each| each.name == trigger) {
            Some(found) => Ok(Part::Member(table.id, found.id)),
            None => bail!(
                UNDEFINED_OBJECT,
                "trigger \"{trigger}\" for table \"{}\" does not exist",
                table.name
            ),
        }
    }

    /// Closes the table of `table.member`, and returns it with the member's name.
    pub async fn close_table_of<'name>(
        &self,
        name: &[&'name str],
    ) -> Result<(std::sync::Arc<Table>, &'name str)> {
        let (found, member) = self.close_holder_of(name).await?;
        Ok((self.table(found)?, member))
    }

    pub async fn close_holder_of<'name>(
        &self,
        name: &[&'name str],
    ) -> Result<(ObjectId, &'name str)> {
        let Some((member, holder @ [_, ..])) = name.split_last() else {
            bail!(SYNTAX_ERROR, "column name must be qualified");
        };
        let holder = crate::syntax::Name::from_parts(holder)?;
        let schemaname = holder.schema.unwrap_or_default().to_owned();
        let relation =
            ast::RangeVar { schemaname, relname: holder.name.to_owned(), ..Default::default() };
        Ok((self.close_relation(&Some(relation)).await?.holder, member))
    }
}

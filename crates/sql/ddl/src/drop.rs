//! DROP.
//!
//! Whoever makes one object depend on another enters the other's table lock. So once that table lock is
//! closed, the catalog shows all of its dependents, and there will be no more.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_catalog::{Catalog, Column, Object, ObjectId, Table};
use tidepool_query::ast;
use tidepool_types::{Result, SqlState, Type, bail, sql_error};

use crate::context::{Ddl, Found};
use crate::dependencies::Bond;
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

impl Part {
    pub fn holder(self) -> ObjectId {
        match self {
            Part::Object(id) | Part::Member(id, _) | Part::Column(id, _) | Part::Default(id, _) => {
                id
            }
        }
    }

    pub fn lies_in(self, other: Part) -> bool {
        match (self, other) {
            (_, Part::Object(id)) => self.holder() == id,
            (Part::Default(table, at), Part::Column(..)) => Part::Column(table, at) == other,
            _ => self == other,
        }
    }

    /// What is left of its holder without it.
    pub fn taken_from(self, holder: &Object) -> Result<Option<Object>> {
        let mut rest = holder.clone();
        match (&mut rest, self) {
            (Object::Domain(domain), Part::Member(_, id)) => {
                Arc::make_mut(domain).checks.retain(|check| check.id != id)
            }
            (Object::Domain(domain), Part::Default(..)) => Arc::make_mut(domain).default = None,
            (Object::View(view), Part::Member(_, id)) => {
                Arc::make_mut(view).triggers.retain(|trigger| trigger.id != id)
            }
            (Object::Publication(publication), Part::Member(_, id)) => {
                Arc::make_mut(publication).schemas.retain(|entry| entry.0 != id)
            }
            (Object::Composite(_), Part::Column(..)) => refuse(true, "changing a composite type")?,
            (Object::Table(table), Part::Default(_, position)) => {
                Arc::make_mut(table).columns[usize::from(position)].default = None
            }
            (Object::Table(table), Part::Column(_, position)) => {
                let name = format!("........pg.dropped.{}........", position + 1);
                let column = &mut Arc::make_mut(table).columns[usize::from(position)];
                *column = Column {
                    dropped: true,
                    numbering: column.numbering,
                    ..Column::new(name, Type::Unknown)
                };
            }
            (Object::Table(table), Part::Member(_, id)) => {
                let table = Arc::make_mut(table);
                table.partition.iter_mut().for_each(|it| it.inherited.retain(|it| it.own != id));
                table.primary_key.take_if(|key| key.id == id);
                table.indexes.retain(|index| index.id != id);
                table.checks.retain(|check| check.id != id);
                table.foreign_keys.retain(|key| key.id != id);
                table.triggers.retain(|trigger| trigger.id != id);
                table.policies.retain(|policy| policy.id != id);
                table.listings.retain(|listing| listing.id != id);
                table.exclusions.retain(|exclusion| exclusion.index != id);
                table.transitions.retain(|transition| transition.trigger != id);
            }
            _ => return Ok(None),
        }
        Ok(Some(rest))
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
            (Part::Member(_, id), Object::Table(table))
                if let Some(it) = table.listings.iter().find(|it| it.id == id) =>
            {
                format!("publication of {whole} in publication {}", catalog.name_of(it.publication))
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
                format!("function {}({})", function.name, catalog.input_list(function))
            }
            _ => whole,
        }
    }
}

/// What a DROP takes with it.
struct Doomed {
    parts: Vec<Part>,
    /// Those that go only with CASCADE, each with what it needs.
    needs: Vec<(Part, Part)>,
}

impl Ddl<'_> {
    /// The owner of a schema may drop whatever is in it.
    pub fn require_dropper(&self, found: Found) -> Result<()> {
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
        if kind == ast::ObjectType::ObjectTable {
            self.close_dropped_partitions(&statement.objects).await?;
        }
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
        let mut closed = BTreeSet::from_iter(named.iter().map(|it| it.holder()));
        let Doomed { parts: mut doomed, needs } = loop {
            let before = (closed.len(), self.catalog().stamp());
            let doomed = self.close_dependents(&named).await?;
            closed.extend(doomed.parts.iter().map(|it| it.holder()));
            // Whoever it has waited for may have changed what depends on what.
            if closed.len() == before.0 || self.catalog().stamp() == before.1 {
                break doomed;
            }
        };
        let catalog = self.catalog();
        let mut needs = Vec::from_iter(needs.iter().map(|it| (it.0.describe(&catalog), it.1)));
        needs.extend(self.needs_of_others(&doomed).await?);
        self.report_dependents(&named, &needs, cascades)?;
        // A table may be rewritten as its primary key goes, so all else goes first.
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

    async fn close_dependents(&self, named: &[Part]) -> Result<Doomed> {
        let (mut parts, mut owned) = (named.to_vec(), named.to_vec());
        let (mut needs, mut next) = (Vec::<(Part, Part)>::new(), 0);
        while let Some(&part) = parts.get(next) {
            next += 1;
            let catalog = self.session.close(&self.transaction, part.holder()).await?;
            if catalog.object(part.holder()).is_none() && !named.contains(&part) {
                continue;
            }
            for (dependent, bond) in self.dependencies().dependents(part)? {
                match bond {
                    Bond::Owned => owned.push(dependent),
                    Bond::Needs => needs.push((dependent, part)),
                }
                if !parts.contains(&dependent) {
                    parts.push(dependent);
                }
            }
        }
        needs.retain(|(dependent, _)| !owned.iter().any(|&other| dependent.lies_in(other)));
        Ok(Doomed { parts, needs })
    }

    fn report_dependents(
        &mut self,
        named: &[Part],
        needs: &[(String, Part)],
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
                .map(|(part, on)| format!("{part} depends on {}", describe(on)))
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
        for line in needs.iter().map(|(part, _)| format!("drop cascades to {part}")) {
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

    async fn remove_part(&mut self, part: Part) -> Result<()> {
        let holder = self.object(part.holder())?;
        if self.session.has_firings_on(holder.id()) {
            return Err(pending_triggers("change", holder.name()));
        }
        match (part.taken_from(&holder)?, &holder) {
            // The rows keep their keys, which from now on are only row ids. A new row id could
            // equal one of them, so the rows move to a new tree.
            (Some(Object::Table(new)), Object::Table(old))
                if new.primary_key != old.primary_key =>
            {
                self.rewrite(old, Table::clone(&new), crate::bulk::Conversion::None).await?
            }
            (Some(rest), _) => self.session.put(rest),
            (None, _) => self.session.remove(holder.id()),
        }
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

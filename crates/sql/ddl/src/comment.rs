//! COMMENT ON.

use std::sync::Arc;

use tidepool_catalog::{Object, ObjectId};
use tidepool_query::ast::ObjectType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail};

use crate::context::{Ddl, Found};
use crate::drop::Part;
use crate::rename::columns_mut;
use crate::syntax::{Name, inner, name_parts, required};
use crate::table::constraint_named;

impl Ddl<'_> {
    pub async fn comment(&mut self, statement: &ast::CommentStmt) -> Result<()> {
        let (kind, name) = (statement.objtype(), *required(&inner(&statement.object))?);
        let text = Some(statement.comment.clone()).filter(|text| !text.is_empty());
        let part = match kind {
            ObjectDomconstraint => return self.comment_on_domain_check(name, text).await,
            ObjectColumn
                if let Some((field, holder)) = name_parts(name).split_last()
                    && let Ok(Name { schema, name, .. }) = Name::from_parts(holder)
                    && self.catalog().find_relation(&self.path, schema, name).is_none()
                    && let Some(Object::Composite(found)) =
                        self.catalog().find_defined_type(&self.path, schema, name) =>
            {
                return self.comment_on_field(found.id, field, text).await;
            }
            ObjectTrigger => self.close_trigger(&name_parts(name)).await?,
            ObjectPolicy => self.close_policy(&name_parts(name)).await?,
            ObjectTabconstraint => {
                let (table, constraint) = self.close_table_of(&name_parts(name)).await?;
                Part::Member(table.id, constraint_named(&table, constraint)?)
            }
            ObjectColumn => {
                let (id, column) = self.close_holder_of(&name_parts(name)).await?;
                let mut object = self.object(id)?;
                let Some(position) = columns_mut(&mut object)?
                    .iter()
                    .position(|it| it.name == column && !it.dropped)
                else {
                    bail!(
                        UNDEFINED_COLUMN,
                        "column \"{column}\" of relation \"{}\" does not exist",
                        object.name()
                    );
                };
                Part::Column(id, position as u16)
            }
            ObjectRole => Part::Object(self.close_role(&name_parts(name).concat()).await?.id),
            // Old dumps comment on the one extension that is built in here.
            ObjectExtension if name_parts(name) == ["plpgsql"] => return Ok(()),
            _ => match self.close_named(kind, name).await? {
                Found { id, holder } if id == holder => Part::Object(id),
                Found { id, holder } => Part::Member(holder, id),
            },
        };
        let mut object = self.object(part.holder())?;
        let comment = match (part, &mut object) {
            (Part::Member(_, key), Object::Table(table))
                if kind == ObjectIndex && table.constraint_names().any(|it| it.0 == key) =>
            {
                let comments = &mut Arc::make_mut(table).annotations.key_index_comments;
                comments.retain(|it| it.0 != key);
                comments.extend(text.clone().map(|text| (key, text)));
                None
            }
            (Part::Member(_, member), Object::Table(table)) => {
                Arc::make_mut(table).member_mut(member).map(|it| it.1)
            }
            (Part::Member(_, member), Object::View(view)) => {
                let trigger = Arc::make_mut(view).triggers.iter_mut().find(|it| it.id == member);
                trigger.map(|it| &mut it.comment)
            }
            (Part::Column(_, position), object) => {
                Some(&mut columns_mut(object)?[usize::from(position)].comment)
            }
            (_, object) => Some(object.comment_mut()),
        };
        if let Some(comment) = comment {
            *comment = text;
        }
        self.session.put(object);
        Ok(())
    }

    async fn comment_on_field(
        &self,
        id: ObjectId,
        field: &str,
        text: Option<String>,
    ) -> Result<()> {
        let Object::Composite(mut composite) = self.close_own(id).await? else { return Ok(()) };
        let Some(position) = composite.definition.fields.iter().position(|it| it.0 == field) else {
            bail!(
                UNDEFINED_COLUMN,
                "column \"{field}\" of relation \"{}\" does not exist",
                composite.name
            );
        };
        Arc::make_mut(&mut composite).field_comments[position] = text;
        self.session.put(Object::Composite(composite));
        Ok(())
    }

    /// `names` has the domain's name, and then the constraint's.
    async fn comment_on_domain_check(&self, names: &NodeEnum, text: Option<String>) -> Result<()> {
        let NodeEnum::List(ast::List { items }) = names else { return Ok(()) };
        let [domain, check] = &items[..] else { return Ok(()) };
        let id = self.close_named(ObjectDomain, required(&domain.node)?).await?.id;
        let name = name_parts(required(&check.node)?).concat();
        let Object::Domain(mut domain) = self.object(id)? else { return Ok(()) };
        let Some(position) = domain.checks.iter().position(|check| check.name == name) else {
            bail!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" for domain {} does not exist",
                domain.name
            );
        };
        Arc::make_mut(&mut domain).checks[position].comment = text;
        self.session.put(Object::Domain(domain));
        Ok(())
    }
}

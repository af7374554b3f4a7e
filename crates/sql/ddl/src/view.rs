//! CREATE VIEW.

use tidepool_catalog::Place;
use tidepool_catalog::{Column, Grantable, Object, ObjectId, Relation, View};
use tidepool_query::meaning::Referent;
use tidepool_query::{Confinement, Environment, NodeEnum, Plan, ast};
use tidepool_types::Value;
use tidepool_types::{Result, bail, quote_identifier};

use crate::context::Ddl;
use crate::follow::{Setting, followed, widths_of};
use crate::syntax::required;
use crate::syntax::{Name, each, inner, option_boolean, option_text, refuse};
use crate::table::output_columns;
use crate::text::{self};
use crate::tokens::Tokens;

/// Applies the options of CREATE VIEW or ALTER VIEW. Those that are reset are off.
pub fn set_options(view: &mut View, written: &[ast::Node], resets: bool) -> Result<()> {
    view.written_options = view.listed_options();
    let View { options, written_options, .. } = view;
    for (at, option) in each!(written, DefElem).enumerate() {
        let name = &option.defname;
        written_options.retain(|kept| kept.split('=').next() != Some(name));
        if !resets {
            if each!(written, DefElem).take(at).any(|it| it.defname == *name) {
                bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" specified more than once");
            }
            let value = option_text(option).unwrap_or_else(|_| "true".to_owned());
            written_options.push(format!("{name}={value}"));
        }
        match option.defname.as_str() {
            "check_option" if resets => options.check = None,
            "check_option" => {
                options.check = Some(match option_text(option)?.to_lowercase().as_str() {
                    "local" => false,
                    "cascaded" => true,
                    other => bail!(
                        INVALID_PARAMETER_VALUE,
                        "invalid value for enum option \"check_option\": {other}"
                    ),
                })
            }
            "security_invoker" => options.security_invoker = !resets && option_boolean(option)?,
            "security_barrier" => options.security_barrier = !resets && option_boolean(option)?,
            _ if resets => {}
            name => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\""),
        }
    }
    Ok(())
}

impl Ddl<'_> {
    pub async fn create_view(&mut self, statement: &ast::ViewStmt) -> Result<()> {
        let too_many = "CREATE VIEW specifies more column names than columns";
        let (mut new, plan) =
            self.describe_view(&statement.query, &statement.aliases, too_many).await?;
        set_options(&mut new, &statement.options, false)?;
        if let Some(level) = match statement.with_check_option() {
            ast::ViewCheckOption::LocalCheckOption => Some("local"),
            ast::ViewCheckOption::CascadedCheckOption => Some("cascaded"),
            _ => None,
        } {
            if new.options.check.replace(level == "cascaded").is_some() {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "parameter \"check_option\" specified more than once"
                );
            }
            new.written_options.push(format!("check_option={level}"));
        }
        let (mut name, catalog) = (Name::of(&statement.view)?, self.catalog());
        let is_temporary = |&id: &ObjectId| catalog.object(id).is_some_and(Object::is_temporary);
        if name.schema != Some("pg_temp") && new.depends_on.iter().any(is_temporary) {
            self.notify(format!("view \"{}\" will be a temporary view", name.name));
            if name.schema.replace("pg_temp").is_some() {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                );
            }
        }
        let schema = self.home_for(name).await?;
        let catalog = self.close_name(schema, name.name).await?;

        let view = match catalog.relation_in(schema, name.name) {
            Some(Relation::View(old)) if statement.replace => {
                let Object::View(old) = self.close_own(old.id).await? else { return Ok(()) };
                if plan.dependencies().contains(&old.id) {
                    bail!(
                        INVALID_OBJECT_DEFINITION,
                        "infinite recursion detected in rules for relation \"{}\"",
                        old.name
                    );
                }
                let View { query, depends_on, widths, columns, options, written_options, .. } = new;
                View {
                    query,
                    depends_on,
                    widths,
                    options,
                    written_options,
                    columns: extended(&old.columns, columns)?,
                    ..View::clone(&old)
                }
            }
            Some(_) if statement.replace => {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a view", name.name)
            }
            _ => {
                self.take_name(schema, name.name, false).await?;
                let (id, access) = (
                    self.session.new_id().await?,
                    self.first_access(self.role, Grantable::Table, Some(schema)).await?,
                );
                View { id, schema, name: name.name.to_owned(), access, ..new }
            }
        };
        self.put_view(view)
    }

    pub fn put_view(&self, view: View) -> Result<()> {
        let (schema, is_checked) =
            (self.catalog().name_of(view.schema).to_owned(), view.options.check.is_some());
        let probe =
            format!("DELETE FROM {}.{}", quote_identifier(&schema), quote_identifier(&view.name));
        self.session.put(view);
        refuse(
            is_checked
                && Plan::new(
                    &tidepool_query::parse(&probe)?[0].node,
                    &self.trusted_environment(),
                    &[],
                    None,
                )
                .is_err(),
            "WITH CHECK OPTION on a view that is not simply part of a table",
        )
    }

    /// A view of a query, with no id, name or schema yet.
    pub async fn describe_view(
        &mut self,
        query: &Option<Box<ast::Node>>,
        names: &[ast::Node],
        too_many: &str,
    ) -> Result<(View, std::sync::Arc<Plan>)> {
        let Some(node @ NodeEnum::SelectStmt(select)) = inner(query) else {
            bail!(SYNTAX_ERROR, "a view must be a SELECT");
        };
        refuse(select.into_clause.is_some(), "SELECT INTO in a view")?;
        let plan = self.enter_plan(|environment| plan_to_describe(node, environment)).await?;
        let writes = |table: &ast::CommonTableExpr| {
            !matches!(inner(&table.ctequery), Some(NodeEnum::SelectStmt(_)))
        };
        let mut common_tables =
            select.with_clause.iter().flat_map(|with| each!(with.ctes, CommonTableExpr));
        refuse(common_tables.any(|table| writes(table)), "a data-modifying statement in a view")?;
        let columns = output_columns(&self.catalog(), &plan, names, too_many)?;
        columns.iter().try_for_each(|it| self.require_usage(&it.data_type, it.domain))?;
        self.rely_on(plan.dependencies()).await?;

        let query = tidepool_query::deparse(node)?;
        let resolve = |text: &str| {
            let plan =
                plan_to_describe(&tidepool_query::parse(text)?[0].node, &self.environment())?;
            Ok(plan.resolution().clone())
        };
        let stored = self.settle(&query, crate::settle::Form::Statement, resolve).await?;
        let (query, depends_on) = (stored.text, stored.uses);
        let widths = widths_of(&self.catalog(), &depends_on);
        let (id, schema, name, options, comment, triggers, written_options) = Default::default();
        let access = Grantable::Table.first_access(ObjectId::FIRST_ROLE);
        let view = View {
            id,
            schema,
            name,
            query,
            columns,
            depends_on,
            widths,
            options,
            access,
            comment,
            triggers,
            written_options,
        };
        let (holder, environment) = (&view.clone().into(), &self.trusted_environment());
        let query =
            Setting { holder, place: Place::Query, environment }.without_stars(&view.query)?;
        Ok((View { query, ..view }, plan))
    }

    /// `pg_get_viewdef`: a query from which CREATE VIEW makes the same view.
    pub fn view_definition(&self, view: &Value) -> Result<Value> {
        let (catalog, environment) = (self.catalog(), &self.trusted_environment());
        let id = match view {
            Value::Text(name) => catalog.resolve_relation_text(&self.path, name)?.id(),
            oid => ObjectId(oid.as_int()? as u32),
        };
        let Some(stored) = catalog.object(id).filter(|it| it.query().is_some()) else {
            return Ok(Value::Null);
        };
        // An older release let tables grow under a view without respelling it.
        let holder = &followed(stored, environment, stored, environment)?;
        let holder = &self.as_printed(holder)?;
        let query = &required(&holder.query())?.query;
        let names = Vec::from_iter(holder.columns().iter().map(|column| column.name.as_str()));
        let query =
            with_names(query, &names, &Setting { holder, place: Place::Query, environment })?;
        Ok(format!(" {query};").into())
    }
}

/// A view's query, with its outputs called as the view's columns are.
fn with_names(query: &str, names: &[&str], setting: &Setting<'_>) -> Result<String> {
    let (parsed, tokens) = (tidepool_query::parse(query)?, Tokens::of(query)?);
    // An older release let a quoted name add statements, which whoever restores a dump would run.
    if parsed.len() > 1 {
        let name = setting.holder.name();
        tidepool_types::bail!(
            INVALID_OBJECT_DEFINITION,
            "the definition of view {name} is not one query"
        );
    }
    let (NodeEnum::SelectStmt(select), Some(meaning)) =
        (&parsed[0].node, setting.meaning_of(query)?)
    else {
        return Ok(query.to_owned());
    };
    if meaning.columns.iter().eq(names) {
        return Ok(query.to_owned());
    }
    let mut edits = Vec::new();
    let targets = Vec::from_iter(each!(crate::leftmost(select).target_list, ResTarget));
    for (target, name) in targets.iter().zip(names) {
        let own =
            meaning.outputs.iter().find(|it| it.location == target.location && it.name != *name);
        let Some((own, first)) = own.zip(tokens.at(target.location)) else { continue };
        let last = tokens.end_of_entry(first);
        let end = tokens.after(if own.has_alias { last - 2 } else { last });
        edits.push((end.start..tokens.after(last).end, format!(" AS {}", quote_identifier(name))));
    }

    for reference in &meaning.references {
        if let (Referent::Output(index), Some(at)) =
            (&reference.referent, tokens.at(reference.location))
        {
            edits.push((tokens.span(at, at), (index + 1).to_string()));
        }
    }
    let proposal = text::apply(query, edits);
    if setting
        .meaning_of(&proposal)?
        .is_some_and(|it| it.refers_like(&meaning) && it.columns.iter().eq(names))
    {
        return Ok(proposal);
    }
    let list = Vec::from_iter(names.iter().map(|name| quote_identifier(name))).join(", ");
    Ok(format!("SELECT {list} FROM ({query}) renamed({list})"))
}

/// The columns of a replaced view, which may only grow at the end.
fn extended(old: &[Column], new: Vec<Column>) -> Result<Vec<Column>> {
    if new.len() < old.len() {
        bail!(INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (old, new) in old.iter().zip(&new) {
        let name = &old.name;
        if *name != new.name {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change name of view column \"{name}\" to \"{}\"",
                new.name
            );
        }
        if old.data_type != new.data_type {
            let (from, to) = (old.data_type.to_sql(), new.data_type.to_sql());
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change data type of view column \"{name}\" from {from} to {to}"
            );
        }
        if old.collation != new.collation {
            bail!(INVALID_TABLE_DEFINITION, "cannot change collation of view column \"{name}\"");
        }
    }
    Ok(old.iter().cloned().chain(new.into_iter().skip(old.len())).collect())
}

/// It is never run, so the views in it need no confinement.
fn plan_to_describe(query: &NodeEnum, environment: &Environment) -> Result<std::sync::Arc<Plan>> {
    let environment = Environment { confinement: Confinement::Off, ..environment.clone() };
    Plan::new(query, &environment, &[], None)
}

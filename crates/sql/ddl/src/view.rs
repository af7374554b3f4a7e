//! CREATE VIEW.

use tidepool_catalog::{
    Column, Grantable, Object, ObjectId, Relation, Returns, Table, View, ViewOptions,
};
use tidepool_query::{NodeEnum, Plan, ast};
use tidepool_types::{Result, SqlError, bail, quote_identifier};

use crate::context::{Ddl, Found};
use crate::syntax::{Name, each, inner, option_boolean, option_text, refuse};
use crate::table::output_columns;
use crate::text::{self, Kind};

/// Applies the options of CREATE VIEW or ALTER VIEW. Those that are reset are off.
pub fn set_options(options: &mut ViewOptions, written: &[ast::Node], resets: bool) -> Result<()> {
    for option in each!(written, DefElem) {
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
            "security_barrier" => {
                refuse(!resets && option_boolean(option)?, "the view option security_barrier")?
            }
            _ if resets => {}
            name => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\""),
        }
    }
    Ok(())
}

impl Ddl<'_> {
    pub async fn create_view(&mut self, statement: &ast::ViewStmt) -> Result<()> {
        let mut options = ViewOptions::default();
        set_options(&mut options, &statement.options, false)?;
        match statement.with_check_option() {
            ast::ViewCheckOption::LocalCheckOption => options.check = Some(false),
            ast::ViewCheckOption::CascadedCheckOption => options.check = Some(true),
            _ => {}
        }
        let too_many = "CREATE VIEW specifies more column names than columns";
        let (new, plan) =
            self.describe_view(&statement.query, &statement.aliases, too_many).await?;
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
        let View { query, depends_on, widths, columns, .. } = new;
        let view = match catalog.relation_in(schema, name.name) {
            Some(Relation::View(old)) if statement.replace => {
                self.require_owner(Found { id: old.id, holder: old.id })?;
                let Object::View(old) = self.close(old.id).await? else { return Ok(()) };
                if plan.dependencies().contains(&old.id) {
                    bail!(
                        INVALID_OBJECT_DEFINITION,
                        "infinite recursion detected in rules for relation \"{}\"",
                        old.name
                    );
                }
                View {
                    query,
                    depends_on,
                    widths,
                    options,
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
                View {
                    id,
                    schema,
                    name: name.name.to_owned(),
                    query,
                    columns,
                    depends_on,
                    widths,
                    options,
                    access,
                    comment: None,
                    triggers: Vec::new(),
                }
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
    ) -> Result<(View, std::rc::Rc<Plan>)> {
        let Some(node @ NodeEnum::SelectStmt(select)) = inner(query) else {
            bail!(SYNTAX_ERROR, "a view must be a SELECT");
        };
        refuse(select.into_clause.is_some(), "SELECT INTO in a view")?;
        let plan = self.plan(node).await?;
        let writes = |table: &ast::CommonTableExpr| {
            !matches!(inner(&table.ctequery), Some(NodeEnum::SelectStmt(_)))
        };
        let mut common_tables =
            select.with_clause.iter().flat_map(|with| each!(with.ctes, CommonTableExpr));
        refuse(common_tables.any(|table| writes(table)), "a data-modifying statement in a view")?;
        let columns = output_columns(&self.catalog(), &plan, names, too_many)?;
        self.rely_on(plan.dependencies()).await?;

        let mut select = tidepool_query::with_deep_stack(|| select.clone());
        self.expand_stars(&mut select, None);
        let query = tidepool_query::deparse(&NodeEnum::SelectStmt(select))?;
        let tokens = tidepool_query::scan_tokens(&query).map_err(SqlError::internal)?;
        refuse(
            tokens.iter().any(|it| it.token() == ast::Token::Natural),
            "NATURAL JOIN in a lateral or scalar subquery of a view",
        )?;
        let resolve = |text: &str| {
            let plan =
                Plan::new(&tidepool_query::parse(text)?[0].node, &self.environment(), &[], None)?;
            Ok(plan.resolution().clone())
        };
        let query = self.settle(&query, crate::settle::Form::Statement, resolve).await?.text;
        let (catalog, depends_on) = (self.catalog(), self.direct_dependencies(&query, &plan)?);
        let width = |&id: &ObjectId| match catalog.object(id)? {
            Object::Table(table) => Some((id, table.columns.len() as u16)),
            Object::View(view) => Some((id, view.columns.len() as u16)),
            _ => None,
        };
        let widths = depends_on.iter().filter_map(width).collect();
        let (id, schema, name, options, comment, triggers) = Default::default();
        let access = Grantable::Table.first_access(ObjectId::FIRST_ROLE);
        Ok((
            View {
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
            },
            plan,
        ))
    }

    /// What the query itself names, leaving out what it reaches through other views.
    fn direct_dependencies(&self, query: &str, plan: &Plan) -> Result<Vec<ObjectId>> {
        let (catalog, mentions) = (self.catalog(), text::mentions(query)?);
        let is_named = |object: &Object| {
            let schema = catalog.name_of(object.schema().unwrap_or_default());
            mentions.iter().any(|mention| {
                mention.kind != Kind::Column
                    && (mention.is(schema, object.name())
                        || object.is_temporary() && mention.is("pg_temp", object.name()))
            })
        };
        let is_used = |object: &Object| {
            !matches!(object, Object::Function(_)) || plan.dependencies().contains(&object.id())
        };
        Ok(catalog
            .objects()
            .filter(|object| match object {
                Object::Extension(_) => plan.dependencies().contains(&object.id()),
                _ => is_named(object) && is_used(object),
            })
            .map(Object::id)
            .collect())
    }

    /// Spells out each `*` and each NATURAL JOIN, so that the text still means the same in a dump
    /// after a table has gained a column.
    fn expand_stars(&self, select: &mut ast::SelectStmt, outer: Option<&ast::WithClause>) {
        let with = select.with_clause.clone().or_else(|| outer.cloned());
        for table in select.with_clause.iter_mut().flat_map(|with| &mut with.ctes) {
            if let Some(NodeEnum::CommonTableExpr(table)) = &mut table.node {
                table.ctequery.iter_mut().for_each(|it| self.expand_item(it, with.as_ref()));
            }
        }
        select.from_clause.iter_mut().for_each(|item| self.expand_item(item, with.as_ref()));
        for arm in [&mut select.larg, &mut select.rarg].into_iter().flatten() {
            tidepool_query::with_deep_stack(|| self.expand_stars(arm, with.as_ref()));
        }
        for target in std::mem::take(&mut select.target_list) {
            let expanded = self.expand_star(select, with.as_ref(), &target);
            select.target_list.extend(expanded.unwrap_or_else(|| vec![target]));
        }
    }

    fn expand_item(&self, item: &mut ast::Node, with: Option<&ast::WithClause>) {
        tidepool_query::with_deep_stack(|| match &mut item.node {
            Some(NodeEnum::SelectStmt(select)) => self.expand_stars(select, with),
            Some(NodeEnum::RangeSubselect(derived)) => {
                derived.subquery.iter_mut().for_each(|it| self.expand_item(it, with));
            }
            Some(NodeEnum::JoinExpr(join)) => {
                for side in [&mut join.larg, &mut join.rarg].into_iter().flatten() {
                    self.expand_item(side, with);
                }
                if join.is_natural {
                    self.expand_natural(join, with);
                }
            }
            _ => {}
        })
    }

    /// `None` if a side can't be bound alone, because it reads an outer query's columns.
    fn expand_natural(
        &self,
        join: &mut ast::JoinExpr,
        with: Option<&ast::WithClause>,
    ) -> Option<()> {
        let parsed = tidepool_query::parse("SELECT * WHERE true").ok()?.pop()?.node;
        let NodeEnum::SelectStmt(everything) = parsed else { return None };
        let names_of = |side: &Option<Box<ast::Node>>| -> Option<Vec<String>> {
            let (from_clause, with_clause) = (vec![side.as_deref()?.clone()], with.cloned());
            let probe = ast::SelectStmt { from_clause, with_clause, ..*everything.clone() };
            let plan =
                Plan::new(&NodeEnum::SelectStmt(probe.into()), &self.environment(), &[], None);
            Some(plan.ok()?.columns()?.iter().map(|column| column.name.to_string()).collect())
        };
        let (left, right) = (names_of(&join.larg)?, names_of(&join.rarg)?);
        let common = left.into_iter().filter(|name| right.contains(name));
        let name = |sval| ast::Node { node: Some(NodeEnum::String(ast::String { sval })) };
        (join.is_natural, join.using_clause) = (false, common.map(name).collect());
        if join.using_clause.is_empty() {
            join.quals = everything.where_clause;
        }
        Some(())
    }

    fn expand_star(
        &self,
        select: &ast::SelectStmt,
        with: Option<&ast::WithClause>,
        target: &ast::Node,
    ) -> Option<Vec<ast::Node>> {
        let Some(NodeEnum::ResTarget(result)) = &target.node else { return None };
        let NodeEnum::ColumnRef(reference) = inner(&result.val)? else { return None };
        let (ast::Node { node: Some(NodeEnum::AStar(_)) }, prefix) =
            reference.fields.split_last()?
        else {
            return None;
        };
        let plan_of = |target_list| {
            let probe = ast::SelectStmt {
                target_list,
                from_clause: select.from_clause.clone(),
                with_clause: with.cloned(),
                op: select.op,
                ..Default::default()
            };
            Plan::new(&NodeEnum::SelectStmt(Box::new(probe)), &self.environment(), &[], None).ok()
        };
        let node = |inner| ast::Node { node: Some(inner) };
        let spell = |name: String| {
            let fields = prefix
                .iter()
                .cloned()
                .chain([node(NodeEnum::String(ast::String { sval: name }))])
                .collect();
            let val =
                Some(Box::new(node(NodeEnum::ColumnRef(ast::ColumnRef { fields, location: -1 }))));
            node(NodeEnum::ResTarget(Box::new(ast::ResTarget { val, ..Default::default() })))
        };
        let plan = plan_of(vec![target.clone()])?;
        let spelled: Vec<_> =
            plan.columns()?.iter().map(|column| spell(column.name.to_string())).collect();
        // Two columns of one name can't be told apart, and keep their star.
        plan_of(spelled.clone()).map(|_| spelled)
    }

    /// The views that would no longer mean the same if the table lacked a column.
    pub fn views_reading(&self, table: &Table, position: u16) -> Result<Vec<ObjectId>> {
        let mut without = table.clone();
        without.columns[usize::from(position)].dropped = true;
        let (catalog, mut readers) = (self.catalog(), self.views_broken_by(without)?);
        // These name columns by their places or not at all, and would silently mean others.
        let place = table.live_columns().take_while(|column| column.0 < position).count();
        for view in catalog
            .queries()
            .filter(|view| view.widths.iter().any(|it| it.0 == table.id && position < it.1))
        {
            let has_alias = text::mentions(&view.query)?.iter().any(|mention| {
                mention.is(catalog.name_of(table.schema), &table.name)
                    && mention.alias.is_some_and(|(columns, _)| columns > place)
            });
            if (has_alias || view.query.contains("NATURAL ")) && !readers.contains(&view.id) {
                readers.push(view.id);
            }
        }
        Ok(readers)
    }

    /// The views that would not give their columns if the table were defined like this.
    pub fn views_broken_by(&self, table: Table) -> Result<Vec<ObjectId>> {
        let (catalog, id) = (self.catalog(), table.id);
        let mut environment = self.trusted_environment();
        environment.viewer.catalog = self.session.imagine(table);
        let leads_here = |&used: &ObjectId| {
            used == id || catalog.function(used).is_some_and(|it| it.returns == Returns::RowOf(id))
        };
        let mut broken = Vec::new();
        for view in catalog.queries().filter(|view| view.depends_on.iter().any(leads_here)) {
            let plan = Plan::of_view(view, ObjectId::FIRST_ROLE, &environment);
            if !plan
                .is_ok_and(|plan| plan.columns().is_some_and(|all| all.len() == view.columns.len()))
            {
                broken.push(view.id);
            }
        }
        Ok(broken)
    }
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

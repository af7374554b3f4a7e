//! CREATE TRIGGER, and enabling triggers.

use tidepool_catalog::{
    ColumnDefault, Deferrable, Enabled, ObjectId, Privileges, Returns, Table, Transition, Trigger,
    View,
};
use tidepool_query::ast;
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::context::{Ddl, Found};
use crate::syntax::{Name, each, inner, refuse, strings};
use crate::table::position_of;
use crate::text::{self, Kind};

// The grammar's bits for a trigger's timing and events.
const BEFORE: i32 = 1 << 1;
const INSERT: i32 = 1 << 2;
const DELETE: i32 = 1 << 3;
const UPDATE: i32 = 1 << 4;
const TRUNCATE: i32 = 1 << 5;
const INSTEAD: i32 = 1 << 6;

impl Ddl<'_> {
    pub async fn create_trigger(
        &mut self,
        statement: &ast::CreateTrigStmt,
        text: &str,
    ) -> Result<()> {
        refuse(statement.constrrel.is_some(), "a constraint trigger with FROM")?;
        refuse(statement.row && statement.events & TRUNCATE != 0, "TRUNCATE FOR EACH ROW")?;
        let may_add = |ddl: &Self, found: Found| {
            ddl.catalog().require(ddl.role, found.holder, Privileges::TRIGGER)
        };
        let name = tidepool_query::NodeEnum::RangeVar(
            crate::syntax::required(&statement.relation)?.clone(),
        );
        let found = self.close_if(crate::context::ANY_RELATION, &name, may_add).await?;
        let view = self.catalog().view(found.id).cloned();
        let mut table = match &view {
            Some(view) => check_for_view(statement, &view.name).map(|()| view.as_table())?,
            None => Table::clone(&*self.plain_table(found.id)?),
        };
        if statement.timing & INSTEAD != 0 && view.is_none() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is a table", table.name);
        }
        let name = &statement.trigname;
        if !statement.replace && table.triggers.iter().any(|trigger| trigger.name == *name) {
            bail!(
                DUPLICATE_OBJECT,
                "trigger \"{name}\" for relation \"{}\" already exists",
                table.name
            );
        }
        let author = self.author_of_trigger(&table, text);
        // Every dump begins by turning that off.
        let is_restored =
            self.host.current_setting("check_function_bodies").is_ok_and(|it| it == "off");
        let mut trigger = Trigger {
            id: self.session.new_id().await?,
            name: name.clone(),
            function: self
                .trigger_function(Name::from_parts(&strings(&statement.funcname))?)
                .await?,
            arguments: strings(&statement.args).into_iter().map(str::to_owned).collect(),
            before: statement.timing & BEFORE != 0,
            for_each_row: statement.row,
            on_insert: statement.events & INSERT != 0,
            on_update: statement.events & UPDATE != 0,
            on_delete: statement.events & DELETE != 0,
            on_truncate: statement.events & TRUNCATE != 0,
            update_columns: strings(&statement.columns)
                .into_iter()
                .map(|name| position_of(&table, name))
                .collect::<Result<_>>()?,
            condition: None,
            enabled: Enabled::Origin,
            is_constraint: statement.isconstraint,
            deferrable: Deferrable::new(statement.deferrable, statement.initdeferred),
            comment: None,
            author,
            is_owners_condition: statement.when_clause.is_some()
                && author.is_none()
                && !is_restored,
        };
        let columns = &trigger.update_columns;
        if let Some(twice) = (1..columns.len()).find(|&at| columns[..at].contains(&columns[at])) {
            bail!(
                DUPLICATE_COLUMN,
                "column \"{}\" specified more than once",
                table.column(columns[twice]).name
            );
        }
        if let Some(condition) = inner(&statement.when_clause) {
            check_condition(&table, &trigger, &tidepool_query::deparse_expression(condition)?)?;
            let (_, text) = self
                .admit_expression(&table, condition, tidepool_query::Purpose::Trigger, None)
                .await?;
            trigger.condition = Some(text);
        }
        if table.triggers.iter().any(|other| other.name == *name && other.is_constraint) {
            bail!(
                DUPLICATE_OBJECT,
                "trigger \"{name}\" for relation \"{}\" is a constraint trigger",
                table.name
            );
        }
        if table.triggers.iter().any(|it| it.name == *name && table.origin_of(it.id).is_some()) {
            bail!(
                DUPLICATE_OBJECT,
                "trigger \"{name}\" for relation \"{}\" is an internal or a child trigger",
                table.name
            );
        }
        table.transitions.extend(transition_of(&trigger, &statement.transition_rels)?);
        table.triggers.retain(|other| other.name != *name);
        table.triggers.push(trigger);
        table.triggers.sort_by(|left, right| left.name.cmp(&right.name));
        if let Some(view) = view {
            self.session.put(View { triggers: table.triggers, ..View::clone(&view) });
            return Ok(());
        }

        let before = self.table(table.id)?;
        self.session.put(table);
        self.pass_down(&before, false).await
    }

    /// `None` for the table's owner. No one gains by a note: it can't give more than its writer's rights.
    fn author_of_trigger(&self, table: &Table, statement: &str) -> Option<ObjectId> {
        let catalog = self.catalog();
        match catalog.author_noted_in(statement) {
            Some(noted) if catalog.acts_as(self.role, noted) => Some(noted),
            _ if !catalog.acts_as(self.role, table.access.owner) => Some(self.role),
            // The owner restores another's trigger, which must not get the owner's rights.
            Some(_) => Some(ObjectId::EVERYONE),
            None => None,
        }
    }

    async fn trigger_function(&self, name: Name<'_>) -> Result<ObjectId> {
        let catalog = self.catalog();
        let found = catalog.find_functions(&self.path, name.schema, name.name)?;
        let Some(function) = found.into_iter().find(|function| function.inputs().next().is_none())
        else {
            let built_in = [
                "suppress_redundant_updates_trigger",
                "tsvector_update_trigger",
                "tsvector_update_trigger_column",
            ];
            refuse(built_in.contains(&name.name), name)?;
            bail!(UNDEFINED_FUNCTION, "function {name}() does not exist");
        };
        if function.returns != Returns::Trigger {
            bail!(INVALID_OBJECT_DEFINITION, "function {name} must return type trigger");
        }
        catalog.require(self.role, function.id, Privileges::EXECUTE)?;
        self.rely_on(&[function.id]).await?;
        Ok(function.id)
    }

    /// Enables or disables one trigger, or all.
    pub fn enable_triggers(
        &self,
        id: ObjectId,
        name: Option<&str>,
        enabled: Enabled,
    ) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        if let Some(name) =
            name.filter(|name| table.triggers.iter().all(|trigger| trigger.name != *name))
        {
            bail!(
                UNDEFINED_OBJECT,
                "trigger \"{name}\" for table \"{}\" does not exist",
                table.name
            );
        }
        for trigger in
            table.triggers.iter_mut().filter(|trigger| name.is_none_or(|name| trigger.name == name))
        {
            trigger.enabled = enabled;
        }
        if !table.triggers.is_empty() {
            self.session.put(table);
        }
        Ok(())
    }

    /// Gives the partitions' copies of one trigger, or of all, the state of their originals.
    pub async fn enable_copies(&self, id: ObjectId, name: Option<&str>) -> Result<()> {
        let parent = self.table(id)?;
        for id in self.close_partitions(id).await? {
            let old = self.table(id)?;
            let mut table = Table::clone(&old);
            for copy in
                table.triggers.iter_mut().filter(|it| name.is_none_or(|name| it.name == name))
            {
                let original =
                    parent.triggers.iter().find(|it| Some(it.id) == old.origin_of(copy.id));
                copy.enabled = original.map_or(copy.enabled, |it| it.enabled);
            }
            self.session.put(table);
            Box::pin(self.enable_copies(id, name)).await?;
        }
        Ok(())
    }
}

fn check_for_view(statement: &ast::CreateTrigStmt, view: &str) -> Result<()> {
    let is_instead = statement.timing & INSTEAD != 0;
    if (statement.row && !is_instead)
        || statement.events & TRUNCATE != 0
        || !statement.transition_rels.is_empty()
    {
        bail!(WRONG_OBJECT_TYPE, "\"{view}\" is a view");
    }
    refuse(!statement.row, "a statement's trigger on a view")?;
    refuse(
        statement.when_clause.is_some() || !statement.columns.is_empty(),
        "an INSTEAD OF trigger with a condition or a column list",
    )
}

fn transition_of(trigger: &Trigger, written: &[ast::Node]) -> Result<Option<Transition>> {
    let mut names = Transition { trigger: trigger.id, old: None, new: None };
    for it in each!(written, TriggerTransition) {
        refuse(!it.is_table, "naming a row in REFERENCING")?;
        if trigger.before {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "transition table name can only be specified for an AFTER trigger"
            );
        }
        refuse(
            trigger.on_truncate || trigger.events().count() > 1,
            "a transition table for these events",
        )?;
        refuse(
            !trigger.update_columns.is_empty(),
            "a transition table for a trigger with a column list",
        )?;
        let (word, name, is_absent) = match it.is_new {
            true => ("NEW", &mut names.new, trigger.on_delete),
            false => ("OLD", &mut names.old, trigger.on_insert),
        };
        if is_absent || name.replace(it.name.clone()).is_some() {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "{word} TABLE can be specified only once, and for an event that has such rows"
            );
        }
        if names.old == names.new {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "OLD TABLE name and NEW TABLE name cannot be the same"
            );
        }
    }
    refuse(trigger.for_each_row && !written.is_empty(), "a row trigger with transition tables")?;
    Ok((!written.is_empty()).then_some(names))
}

fn columns_in(condition: &str) -> Result<Vec<Vec<String>>> {
    let mentions = text::mentions(&format!("SELECT {condition}"))?.into_iter();
    Ok(mentions
        .filter(|mention| mention.kind == Kind::Column)
        .map(|mention| mention.parts)
        .collect())
}

fn check_condition(table: &Table, trigger: &Trigger, condition: &str) -> Result<()> {
    for parts in columns_in(condition)? {
        match parts[0].as_str() {
            "old" | "new" if !trigger.for_each_row => {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "statement trigger's WHEN condition cannot reference column values"
                )
            }
            "old" if trigger.on_insert => bail!(
                INVALID_OBJECT_DEFINITION,
                "INSERT trigger's WHEN condition cannot reference OLD values"
            ),
            "new" if trigger.on_delete => bail!(
                INVALID_OBJECT_DEFINITION,
                "DELETE trigger's WHEN condition cannot reference NEW values"
            ),
            "new" if trigger.before && names_generated(table, parts.get(1)) => bail!(
                INVALID_OBJECT_DEFINITION,
                "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
            ),
            "new" if trigger.before && parts.get(1).is_some_and(|it| it == "tableoid") => bail!(
                FEATURE_NOT_SUPPORTED,
                "BEFORE trigger's WHEN condition cannot reference NEW system columns"
            ),
            name if parts.len() == 1 && table.column_named(name).is_some() => {
                bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
            }
            _ => {}
        }
    }
    Ok(())
}

/// With no column, or with a star, it is the whole row that is named.
fn names_generated(table: &Table, column: Option<&String>) -> bool {
    let column = column.filter(|name| !name.is_empty());
    table.live_columns().any(|(_, it)| {
        matches!(it.default, Some(ColumnDefault::Generated(_)))
            && column.is_none_or(|name| *name == it.name)
    })
}

/// For DDL on a table that deferred checks or triggers have yet to look at.
pub fn pending_triggers(action: &str, table: &str) -> SqlError {
    sql_error!(OBJECT_IN_USE, "cannot {action} \"{table}\" because it has pending trigger events")
}

//! What a statement's writes mean for foreign keys: checks, and actions on children.
//!
//! Both wait in the [`Agenda`] for the end of the statement, as in PostgreSQL.

use std::sync::Arc;

use tidepool_base::Key;
use tidepool_catalog::{
    Cause, ForeignKey, Link, ObjectId, Obligation, Privileges, ReferentialAction, Table,
};
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Cast, CastContext, Result, SqlError, Value};

use super::broods::Broods;
use super::writer::Version;
use super::{Agenda, TableLayout, TableWriter};
use crate::Acting;
use crate::{Event, Host, RelationUse};

/// A parent was deleted or changed its key, and its children must follow.
#[derive(Clone)]
pub(super) struct Action {
    pub orphaned: Obligation,
    action: ReferentialAction,
    new_key: Option<Vec<Value>>,
}

impl Action {
    pub fn deletes(&self) -> bool {
        self.action == ReferentialAction::Cascade && self.new_key.is_none()
    }

    pub fn sets_defaults(&self) -> bool {
        self.action == ReferentialAction::SetDefault
    }

    pub fn mode(&self) -> LockMode {
        if self.deletes() { LockMode::Delete } else { LockMode::NoKeyUpdate }
    }

    /// A child as it is to become, but for any defaults.
    pub fn followed(&self, link: &Link, old: &[Value], host: &dyn Host) -> Result<Vec<Value>> {
        let (key, mut new) = (link.key(), old.to_vec());
        for (part, (&column, &parent_column)) in
            key.columns.iter().zip(&key.parent_columns).enumerate()
        {
            new[usize::from(column)] = match &self.new_key {
                Some(values)
                    if self.action == ReferentialAction::Cascade && !values[part].is_null() =>
                {
                    let (from, to) = (
                        &link.parent.column(parent_column).data_type,
                        &link.child.column(column).data_type,
                    );
                    let cast = Cast::find(from, to, CastContext::Assignment);
                    cast.ok_or_else(|| SqlError::internal("a foreign key joins unlike types"))?
                        .apply(values[part].clone(), host.context())?
                }
                _ => Value::Null,
            };
        }
        Ok(new)
    }
}

/// The writers of a statement's actions: one for each key and each of deleting and updating.
#[derive(Default)]
pub(super) struct Cascades {
    writers: Vec<((ObjectId, bool), TableWriter)>,
    pub broods: Broods,
}

impl TableWriter {
    /// Notes one write, given the row before and after it.
    pub(super) fn note_consequences(
        &self,
        host: &dyn Host,
        old: Option<Version>,
        new: Option<Version>,
    ) {
        let layout = &*self.layout;
        if layout.table.ignores_foreign_keys || host.is_replica() {
            return;
        }
        let (table, values) = (&layout.table, new.map(|it| it.values));
        if let Some(old) = old {
            let is_due = |key: &ForeignKey| !self.is_moving || key.parent == table.id;
            self.note_orphans(host, layout, old.values, values, is_due);
        }
        for key in &table.foreign_keys {
            let is_settled = old.is_some_and(|old| {
                let was_unchecked =
                    key.deferrable && host.catalog_session().withdraw_check(key.id, old.at);
                !was_unchecked && !old.may_be_orphan && is_same(old.values, values, &key.columns)
            });
            if let Some(new) = new.filter(|_| !is_settled)
                && let Some(reference) = key.values_to_check(new.values)
            {
                let (child, cause) = (table.id, Cause::ChildWritten);
                self.require(
                    host,
                    key,
                    Obligation { child, key: key.id, reference, cause },
                    Some(new.at),
                );
            }
        }
    }

    /// Notes what a write means for the children of `old`, by the keys that are due.
    pub(super) fn note_orphans(
        &self,
        host: &dyn Host,
        layout: &TableLayout,
        old: &[Value],
        new: Option<&[Value]>,
        is_due: impl Fn(&ForeignKey) -> bool,
    ) {
        if layout.table.ignores_foreign_keys || host.is_replica() {
            return;
        }
        // Children follow a key from 1.0 to 1.00 too.
        let encode = |row: Option<&[Value]>, columns: &[u16]| {
            let mut fields = tidepool_base::Row::new();
            row.iter()
                .flat_map(|row| pick(row, columns))
                .for_each(|value| value.write_field(&mut fields));
            fields
        };
        let is_unchanged = |columns: &[u16]| {
            let is_exact = |&at: &u16| layout.table.column(at).data_type.survives_key();
            is_same(old, new, columns)
                && (columns.iter().all(is_exact)
                    || encode(Some(old), columns) == encode(new, columns))
        };
        for (child, key) in &layout.referenced_by {
            if !is_due(key) || is_unchanged(&key.parent_columns) {
                continue;
            }
            let reference = pick(old, &key.parent_columns);
            if reference.iter().any(Value::is_null) {
                continue;
            }
            let orphaned =
                Obligation { child: *child, key: key.id, reference, cause: Cause::ParentRemoved };
            match if new.is_some() { key.on_update } else { key.on_delete } {
                ReferentialAction::NoAction => self.require(host, key, orphaned, None),
                ReferentialAction::Restrict => {
                    self.agenda.add_check(Obligation { cause: Cause::ParentRestricted, ..orphaned })
                }
                action => {
                    let new_key = new.map(|new| pick(new, &key.parent_columns));
                    self.agenda.add_action(Action { orphaned, action, new_key });
                }
            }
        }
    }

    fn require(
        &self,
        host: &dyn Host,
        key: &ForeignKey,
        obligation: Obligation,
        row: Option<&RowKey>,
    ) {
        match host.catalog_session().defers(key.id, key.deferrability())
            && !self.agenda.is_for_leader()
        {
            true => self.agenda.defer(host, obligation, row),
            false => self.agenda.add_check(obligation),
        }
    }
}

/// PostgreSQL checks a row that its transaction has written at each update, even if the key stays. Here that is done only where it
/// is apt to fail: in a trigger, which may run before the check of the earlier write, and under a key that is NOT VALID.
pub(super) fn may_be_orphan(host: &dyn Host, table: &Table, row: &RowKey) -> bool {
    table.foreign_keys.iter().any(|key| !key.validated || host.is_in_trigger())
        && host.transaction().has_written_since(row, 0)
}

pub(super) fn is_same(old: &[Value], new: Option<&[Value]>, columns: &[u16]) -> bool {
    new.is_some_and(|new| columns.iter().all(|&at| old[usize::from(at)] == new[usize::from(at)]))
}

pub(super) fn pick(row: &[Value], columns: &[u16]) -> Vec<Value> {
    columns.iter().map(|&at| row[usize::from(at)].clone()).collect()
}

impl Cascades {
    /// As in PostgreSQL, an action is a statement on the table that declares the key, and not on
    /// the partition that has a copy of it.
    pub async fn act(
        &mut self,
        host: &mut dyn Host,
        agenda: &Agenda,
        action: Action,
    ) -> Result<()> {
        let brood = self.broods.take_next();
        let Some(declaration) = enter_declaring_table(host, &action.orphaned).await? else {
            return Ok(());
        };
        // The child's checks, defaults and BEFORE triggers are its owner's, and so are their rights.
        host.act_as(declaration.0.access.owner, Acting::Freely);
        host.enter_action();
        let outcome = self.write_children(host, agenda, (action, brood), declaration).await;
        host.leave_action();
        host.resume_own_role();
        outcome
    }

    async fn write_children(
        &mut self,
        host: &mut dyn Host,
        agenda: &Agenda,
        (action, brood): (Action, Option<Vec<Key>>),
        (declaring, declared): (Arc<Table>, ObjectId),
    ) -> Result<()> {
        let (transaction, orphaned) = (host.transaction().clone(), &action.orphaned);
        let Some(link) =
            Link::enter(host.catalog_session(), &transaction, orphaned.child, orphaned.key).await?
        else {
            return Ok(());
        };
        let (key, deletes) = (link.key(), action.deletes());
        // The writer's layout must stay true, whatever its triggers do.
        let tables = [&declaring, &link.child].map(|table| table.id.table_lock());
        let _in_use = host.catalog_session().start_using(&tables.into());
        let known = self.writers.iter().position(|(purpose, writer)| {
            *purpose == (declared, deletes) && writer.named.has_current(&link.child)
        });
        if known.is_none() {
            let privilege = if deletes { Privileges::DELETE } else { Privileges::UPDATE };
            let columns = Some(key.columns.to_vec());
            let reached = RelationUse { relation: declaring.id, privilege, columns };
            host.audit(crate::Reach::Cascade, &[reached]).await?;
            self.writers.push(((declared, deletes), writer_for(host, &declaring, key, agenda)?));
        }
        let position = known.unwrap_or(self.writers.len() - 1);
        let writer = &mut self.writers[position].1;
        // It is a statement of its own, so its STABLE functions see what has become of the parent.
        let view = transaction.view();
        let _current = view.make_current();
        if writer.named.calls_stable() {
            view.snapshot().await?;
        }
        let event = if deletes { Event::Delete } else { Event::Update };
        writer.named.check_identity_of_children(&link, &orphaned.reference, event)?;
        self.broods.note_writer(&action, &link, &writer.named);
        let mut children = match brood.zip(self.broods.survey()) {
            Some((keys, survey)) => link.children_among(survey, keys, &orphaned.reference),
            None => link.children(&transaction, &orphaned.reference),
        };
        writer.begin(host, event).await?;
        let mut has_stayed = false;
        while let Some((at, old)) = children.lock_next(action.mode()).await? {
            writer.aim_at(host, link.child.id).await?;
            if deletes {
                writer.delete(host, &at, &old).await?;
                continue;
            }
            let mut new = action.followed(&link, &old, host)?;
            if action.sets_defaults() {
                writer.named.fill_defaults(host, &mut new).await?;
            }
            has_stayed |= is_same(&old, Some(&new), &key.columns);
            writer.update(host, &at, &old, &mut new).await?;
        }
        // The default may be the very key that has gone, and so may the new key once it is rounded
        // to the child's type. A trigger may have kept a child too.
        if has_stayed || !link.child.triggers.is_empty() {
            if action.sets_defaults() {
                // PostgreSQL does so within the action, before any trigger that might mend it.
                let session = host.catalog_session();
                session
                    .check_references(&transaction, std::slice::from_ref(orphaned), host.context())
                    .await?;
            } else {
                agenda.add_check(orphaned.clone());
            }
        }
        writer.end();
        Ok(())
    }
}

/// The table that declares an obligation's key, and the key's id there. `None` if it was dropped.
async fn enter_declaring_table(
    host: &dyn Host,
    obligation: &Obligation,
) -> Result<Option<(Arc<Table>, ObjectId)>> {
    let (session, mut entered) = (host.catalog_session(), None);
    let mut catalog = session.last_seen();
    loop {
        let Some(child) = catalog.table(obligation.child) else { return Ok(None) };
        let (table, key) = catalog.declaration_of(child, obligation.key);
        // Until it is entered, the partition could be attached or detached.
        if entered.replace(table.id) == Some(table.id) {
            return Ok(Some((table.clone(), key)));
        }
        let locks = [table.id.writers_lock(), table.id.table_lock()];
        catalog = session.enter(host.transaction(), &locks).await?;
    }
}

fn writer_for(
    host: &dyn Host,
    table: &Arc<Table>,
    key: &ForeignKey,
    agenda: &Agenda,
) -> Result<TableWriter> {
    let environment = host.environment();
    let columns = table.live_columns().map(|column| column.0);
    let others: Vec<u16> = columns.filter(|at| !key.columns.contains(at)).collect();
    let layout = TableLayout::new(&environment, table, &others)?;
    Ok(TableWriter::sharing(layout, agenda.clone()).setting(key.columns.iter().copied()))
}

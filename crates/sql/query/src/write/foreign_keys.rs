//! What a statement's writes mean for foreign keys: checks, and actions on children.
//!
//! Both wait for the end of the statement, as in PostgreSQL. An action's own writes join the same
//! queue, so a cascade of any depth needs no recursion.

use std::collections::VecDeque;

use tidepool_catalog::{Cause, ForeignKey, Link, ObjectId, Obligation, ReferentialAction};
use tidepool_txn::LockMode;
use tidepool_types::{Cast, CastContext, Result, SqlError, Value};

use super::{TableLayout, TableWriter};
use crate::{Event, Host};

/// A statement tries its checks whenever it has this many, so that they don't fill its memory.
const CHECKS_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(super) struct Consequences {
    checks: Vec<Obligation>,
    actions: VecDeque<Action>,
    has_failed_early: bool,
    /// While a row leaves its partition for another: what it will be there.
    pub moving: Option<Vec<Value>>,
}

/// A parent was deleted or changed its key, and its children must follow.
struct Action {
    orphaned: Obligation,
    action: ReferentialAction,
    new_key: Option<Vec<Value>>,
}

impl Consequences {
    pub fn is_empty(&self) -> bool {
        self.checks.is_empty() && self.actions.is_empty()
    }

    pub fn are_many(&self) -> bool {
        self.checks.len() >= CHECKS_AT_ONCE && !self.has_failed_early
    }

    /// A check that holds now holds at the end of the statement, unless a later write makes a check
    /// of its own. One that fails may yet be mended.
    pub async fn check_early(&mut self, host: &mut dyn Host) -> Result<()> {
        let (session, transaction) = (host.catalog_session(), host.transaction());
        match session.check_references(transaction, &self.checks, host.context()).await {
            Ok(()) => self.checks.clear(),
            Err(error) if error.constraint.is_some() => self.has_failed_early = true,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Notes one write, given the row before and after it.
    pub fn note(
        &mut self,
        host: &dyn Host,
        layout: &TableLayout,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        if layout.table.ignores_foreign_keys || host.is_replica() {
            return Ok(());
        }
        let is_same = |new: Option<&[Value]>, columns: &[u16]| {
            old.zip(new).is_some_and(|(old, new)| {
                columns.iter().all(|&at| old[usize::from(at)] == new[usize::from(at)])
            })
        };
        let (is_kept, moving) = (|columns: &[u16]| is_same(new, columns), self.moving.take());
        let pick = |row: &[Value], columns: &[u16]| {
            columns.iter().map(|&at| row[usize::from(at)].clone()).collect::<Vec<_>>()
        };
        // Children follow a key from 1.0 to 1.00 too.
        let encode = |row: Option<&[Value]>, columns: &[u16]| {
            let mut fields = tidepool_base::Row::new();
            row.iter()
                .flat_map(|row| pick(row, columns))
                .for_each(|value| value.write_field(&mut fields));
            fields
        };
        let is_unchanged = |new, columns: &[u16]| {
            let is_exact = |&at: &u16| layout.table.column(at).data_type.survives_key();
            is_same(new, columns)
                && (columns.iter().all(is_exact) || encode(old, columns) == encode(new, columns))
        };
        for (child, key) in &layout.referenced_by {
            // To a key that refers to the whole partitioned table, a move is an update.
            let new = new.or(moving.as_deref().filter(|_| key.parent != layout.table.id));
            if is_unchanged(new, &key.parent_columns) {
                continue;
            }
            let Some(reference) = old.map(|old| pick(old, &key.parent_columns)) else { break };
            if reference.iter().any(Value::is_null) {
                continue;
            }
            let orphaned =
                Obligation { child: *child, key: key.id, reference, cause: Cause::ParentRemoved };
            match if new.is_some() { key.on_update } else { key.on_delete } {
                ReferentialAction::NoAction => self.require(host, key, orphaned),
                ReferentialAction::Restrict => {
                    self.checks.push(Obligation { cause: Cause::ParentRestricted, ..orphaned })
                }
                action => {
                    let new_key = new.map(|new| pick(new, &key.parent_columns));
                    self.actions.push_back(Action { orphaned, action, new_key });
                }
            }
        }
        let table = &layout.table;
        for index in
            table.indexes.iter().filter(|it| it.deferrable.is_some() && !is_kept(&it.reads))
        {
            let (columns, session) =
                (index.plain_columns().unwrap_or_default(), host.catalog_session());
            for (row, cause) in [(old, Cause::KeyGivenUp), (new, Cause::KeyTaken)] {
                let key = row.map(|row| pick(row, &columns));
                let Some(reference) =
                    key.filter(|key| !(index.nulls_distinct && key.iter().any(Value::is_null)))
                else {
                    continue;
                };
                let obligation = Obligation { child: table.id, key: index.id, reference, cause };
                match cause == Cause::KeyTaken && session.defers(index.id, index.deferrable) {
                    true => session.defer(obligation),
                    false => self.checks.push(obligation),
                }
            }
        }
        for key in table.foreign_keys.iter().filter(|key| !is_kept(&key.columns)) {
            if let Some(reference) =
                new.map(|new| key.reference_in(table, new)).transpose()?.flatten()
            {
                self.require(
                    host,
                    key,
                    Obligation {
                        child: table.id,
                        key: key.id,
                        reference,
                        cause: Cause::ChildWritten,
                    },
                );
            }
        }
        Ok(())
    }

    fn require(&mut self, host: &dyn Host, key: &ForeignKey, obligation: Obligation) {
        if host.catalog_session().defers(key.id, key.deferrability()) {
            host.catalog_session().defer(obligation);
        } else if self.checks.last() != Some(&obligation) {
            self.checks.push(obligation);
        }
    }

    /// Takes the actions, and then makes the checks. Returns the writers of the actions, whose
    /// AFTER triggers are still to fire.
    pub async fn settle(&mut self, host: &mut dyn Host) -> Result<Vec<TableWriter>> {
        let mut writers: Vec<((ObjectId, bool), TableWriter)> = Vec::new();
        while let Some(action) = self.actions.pop_front() {
            Box::pin(self.act(host, action, &mut writers)).await?;
        }
        host.catalog_session()
            .check_references(host.transaction(), &self.checks, host.context())
            .await?;
        self.checks.clear();
        Ok(writers.into_iter().map(|(_, writer)| writer).collect())
    }

    /// `writers` has one for each key and each of deleting and updating.
    async fn act(
        &mut self,
        host: &mut dyn Host,
        action: Action,
        writers: &mut Vec<((ObjectId, bool), TableWriter)>,
    ) -> Result<()> {
        let (Action { orphaned, action, new_key }, transaction) =
            (action, host.transaction().clone());
        let Some(link) =
            Link::enter(host.catalog_session(), &transaction, orphaned.child, orphaned.key).await?
        else {
            return Ok(());
        };
        let deletes = action == ReferentialAction::Cascade && new_key.is_none();
        let position = match writers
            .iter()
            .position(|(purpose, _)| *purpose == (orphaned.key, deletes))
        {
            Some(position) => position,
            None => {
                writers.push(((orphaned.key, deletes), begin_writing(host, &link, deletes).await?));
                writers.len() - 1
            }
        };
        let (writer, key) = (&mut writers[position].1, link.key());
        let mut children = link.children(&transaction, &orphaned.reference);
        while let Some((at, old)) = children
            .lock_next(if deletes { LockMode::Delete } else { LockMode::NoKeyUpdate })
            .await?
        {
            if deletes {
                writer.delete(host, &at, &old).await?;
                continue;
            }
            let mut new = old.clone();
            for (part, (&column, &parent_column)) in
                key.columns.iter().zip(&key.parent_columns).enumerate()
            {
                new[usize::from(column)] = match &new_key {
                    Some(values)
                        if action == ReferentialAction::Cascade && !values[part].is_null() =>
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
            if action == ReferentialAction::SetDefault {
                writer.layout().fill_defaults(host, &mut new).await?;
            }
            writer.update(host, &at, &old, &mut new).await.map_err(|error| {
                match error.message.ends_with("violates partition constraint") {
                    true => tidepool_types::SqlError::unsupported(
                        "a foreign key's action that moves a row to another partition",
                    ),
                    false => error,
                }
            })?;
        }
        self.checks.append(&mut writer.consequences.checks);
        self.actions.append(&mut writer.consequences.actions);
        // The default may be the very key that has gone, and a trigger may have kept a child.
        if action == ReferentialAction::SetDefault || !link.child.triggers.is_empty() {
            self.checks.push(orphaned);
        }
        Ok(())
    }
}

/// An action needs no privilege of the statement's role.
async fn begin_writing(host: &mut dyn Host, link: &Link, deletes: bool) -> Result<TableWriter> {
    let mut environment = host.environment();
    (environment.viewer.catalog, environment.viewer.role) =
        (host.catalog_session().last_seen(), ObjectId::FIRST_ROLE);
    let columns = &link.key().columns;
    let others: Vec<u16> = link
        .child
        .live_columns()
        .map(|column| column.0)
        .filter(|at| !columns.contains(at))
        .collect();
    let mut writer = TableWriter::new(TableLayout::new(&environment, &link.child, &others)?);
    writer.begin(host, if deletes { Event::Delete } else { Event::Update }, columns).await?;
    Ok(writer)
}

//! A session's portals and cursors, by name. `portal.rs` runs them.

use std::collections::BTreeMap;
use std::rc::Rc;

use tidepool_catalog::ObjectId;
use tidepool_query::NodeEnum;
use tidepool_txn::Verified;
use tidepool_types::{Result, SqlError, Value, bail, sql_error};

use crate::client::{Columns, Formats, Tag};
use crate::cursor::Cursor;
use crate::prepared::PreparedStatements;
use crate::restore::Restore;
use crate::rows::Scroll;
use crate::statement::Prepared;

pub(crate) struct Portal {
    pub state: State,
    pub formats: Formats,
    /// It has entered its table locks, so its names must keep their meaning until it runs.
    pub has_begun: bool,
    /// Its place among the session's portals, from 1. Zero once no rollback can close it.
    number: u64,
    /// WITH HOLD.
    pub is_held: bool,
    pub origin: Origin,
}

#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// As a `timestamptz`.
    pub time: i64,
    /// Confined code may use only its own role's cursors.
    pub role: ObjectId,
}

pub(crate) enum State {
    Bound(Rc<Prepared>, Vec<Value>),
    Open(Box<Cursor>),
    /// With its command, if it returns rows and so may be asked for more.
    Finished(Rc<Prepared>, Option<Tag>),
    /// An error has stopped it, and it keeps its name until a rollback or a Close.
    Failed(Rc<Prepared>, Option<Columns>),
}

impl Portal {
    /// Whether a transaction that ran again would miss it, or find it changed.
    fn is_live(&self) -> bool {
        self.number > 0 && !matches!(self.state, State::Finished(..) | State::Failed(..))
    }

    pub fn prepared(&self) -> &Rc<Prepared> {
        match &self.state {
            State::Open(cursor) => &cursor.prepared,
            State::Bound(it, _) | State::Finished(it, _) | State::Failed(it, _) => it,
        }
    }

    /// About how much memory it holds, beside what a prepared statement may hold for it.
    pub fn size_bytes(&self) -> usize {
        let prepared = self.prepared();
        let own = match &self.state {
            State::Bound(_, arguments) => arguments.iter().map(Value::size_bytes).sum(),
            State::Open(cursor) => cursor.size_bytes(),
            State::Finished(..) | State::Failed(..) => 0,
        };
        size_of::<Portal>()
            + own
            + self.formats.count().unwrap_or(0)
            + prepared.size_bytes() / Rc::strong_count(prepared)
    }

    /// For `pg_cursors`.
    pub fn row_of_view(&self, name: &str) -> Vec<Value> {
        let scrolls = matches!(&self.state, State::Open(it) if it.scroll == Scroll::Yes);
        let (text, is_binary) = (self.prepared().text(), self.formats.is_binary(0));
        vec![
            name.into(),
            text.into(),
            self.is_held.into(),
            is_binary.into(),
            scrolls.into(),
            Value::TimestampTz(self.origin.time),
        ]
    }

    fn copy_if_finished(&self) -> Option<Portal> {
        let state = match &self.state {
            State::Finished(prepared, tag) => State::Finished(prepared.clone(), tag.clone()),
            State::Failed(prepared, columns) => State::Failed(prepared.clone(), columns.clone()),
            State::Bound(..) | State::Open(_) => return None,
        };
        Some(Portal { state, formats: self.formats.clone(), ..*self })
    }
}

#[derive(Default)]
pub(crate) struct Portals {
    pub unnamed: Option<Portal>,
    /// No rollback moves one back that an earlier transaction has left, so only what is final may take those.
    named: BTreeMap<String, Portal>,
    /// How many have been made.
    pub count: u64,
}

/// An earlier transaction has left the portal.
pub(crate) struct Lasting;

impl Portals {
    #[inline]
    pub fn add(
        &mut self,
        name: &str,
        state: State,
        formats: Formats,
        is_held: bool,
        origin: Origin,
    ) -> Result<()> {
        if !name.is_empty() && self.named.contains_key(name) {
            bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists");
        }
        self.count += 1;
        self.put(
            name,
            Portal { state, formats, has_begun: false, number: self.count, is_held, origin },
        );
        Ok(())
    }

    #[inline]
    pub fn put(&mut self, name: &str, portal: Portal) {
        match name {
            "" => self.unnamed = Some(portal),
            _ => drop(self.named.insert(name.to_owned(), portal)),
        }
    }

    /// A portal leaves the session while it runs. If it fails, only its name may come back.
    #[inline]
    pub fn take(&mut self, name: &str) -> Result<Option<Portal>, Lasting> {
        if name.is_empty() {
            return Ok(self.unnamed.take());
        }
        match self.named.get(name) {
            Some(portal) if portal.number == 0 => Err(Lasting),
            _ => Ok(self.named.remove(name)),
        }
    }

    pub fn take_lasting(&mut self, name: &str, _: &Verified) -> Option<Portal> {
        self.named.remove(name)
    }

    pub fn close_named(&mut self, _: &Verified) {
        self.named.clear();
    }

    /// Closes all but the cursors WITH HOLD, and names those of them whose rows are yet to be stored.
    pub fn close_for_commit(&mut self) -> Vec<String> {
        self.named.retain(|_, portal| portal.is_held);
        let is_running =
            |portal: &Portal| matches!(&portal.state, State::Open(it) if it.is_running());
        let running = self.named.iter().filter(|(_, portal)| is_running(portal));
        running.map(|(name, _)| name.clone()).collect()
    }

    /// Whether the open transaction has declared a cursor WITH HOLD.
    pub fn has_new_held(&self) -> bool {
        self.named.values().any(|portal| portal.is_held && portal.number > 0)
    }

    pub fn named(&self) -> &BTreeMap<String, Portal> {
        &self.named
    }

    pub fn get(&self, name: &str) -> Option<&Portal> {
        if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) }
    }

    pub fn cursor_named(&self, name: &str) -> Result<&Cursor> {
        match self.named.get(name).map(|portal| &portal.state) {
            Some(State::Open(cursor)) => Ok(cursor),
            Some(_) => bail!(INVALID_CURSOR_STATE, "cursor \"{name}\" is not positioned on a row"),
            None => Err(no_portal("cursor", name)),
        }
    }

    /// Those that are left when a transaction commits.
    pub fn outlive_transaction(&mut self) {
        if !self.named.is_empty() {
            self.named.values_mut().for_each(|portal| portal.number = 0);
        }
    }

    /// Closes the portals that were made after the first `count`.
    pub fn close_after(&mut self, count: u64) {
        self.unnamed.take_if(|portal| portal.number > count);
        self.named.retain(|_, portal| portal.number <= count);
    }

    /// `None` if the statement returns no rows.
    pub fn columns_of(
        &self,
        statements: &PreparedStatements,
        prepared: &Prepared,
    ) -> Option<Columns> {
        match &prepared.parsed.node {
            Some(NodeEnum::VariableShowStmt(show)) => Some(crate::settings::columns_of(&show.name)),
            Some(NodeEnum::ExecuteStmt(execute)) => {
                statements.named().get(execute.name.as_str())?.prepared.columns.clone()
            }
            Some(NodeEnum::FetchStmt(fetch)) if !fetch.ismove => {
                match &self.named.get(&fetch.portalname)?.state {
                    State::Open(cursor) => cursor.columns.clone(),
                    State::Failed(_, columns) => columns.clone(),
                    State::Bound(prepared, _) | State::Finished(prepared, _) => {
                        prepared.columns.clone()
                    }
                }
            }
            _ => prepared.columns.clone(),
        }
    }

    pub fn columns_of_portal(
        &self,
        statements: &PreparedStatements,
        portal: &Portal,
    ) -> Option<Columns> {
        match &portal.state {
            State::Open(cursor) => cursor.columns.clone(),
            State::Bound(prepared, _) | State::Finished(prepared, _) => {
                self.columns_of(statements, prepared)
            }
            State::Failed(_, columns) => columns.clone(),
        }
    }

    pub fn failed(&self, statements: &PreparedStatements, portal: &Portal) -> Portal {
        let state =
            State::Failed(portal.prepared().clone(), self.columns_of_portal(statements, portal));
        Portal { state, formats: portal.formats.clone(), ..*portal }
    }

    /// What an error leaves of the portals that were made after the first `count`.
    pub fn failed_after(
        &self,
        statements: &PreparedStatements,
        count: u64,
    ) -> Vec<(String, Portal)> {
        let named = self.named.iter().map(|(name, portal)| (name.as_str(), portal));
        let all = named.chain(self.unnamed.iter().map(|portal| ("", portal)));
        all.filter(|(_, portal)| portal.number > count)
            .map(|(name, portal)| (name.to_owned(), self.failed(statements, portal)))
            .collect()
    }
}

pub(crate) struct Mark {
    unnamed: Option<Portal>,
    /// Those of the open transaction, none of which has more to give.
    named: Vec<(String, Portal)>,
    count: u64,
}

impl Restore for Portals {
    type Mark = Mark;

    fn can_mark(&self, _is_midway: bool) -> bool {
        !self.unnamed.as_ref().is_some_and(Portal::is_live)
            && (self.named.is_empty() || !self.named.values().any(Portal::is_live))
    }

    #[inline]
    fn mark(&mut self) -> Mark {
        let Portals { unnamed, named, count } = self;
        let unnamed = unnamed.as_ref().and_then(Portal::copy_if_finished);
        let named = if named.is_empty() { Vec::new() } else { copies_of_own(named) };
        Mark { unnamed, named, count: *count }
    }

    async fn restore(&mut self, Mark { unnamed, named, count }: &Mark) {
        self.close_after(0);
        (self.unnamed, self.count) = (unnamed.as_ref().and_then(Portal::copy_if_finished), *count);
        let copy = |(name, it): &(String, Portal)| Some((name.clone(), it.copy_if_finished()?));
        self.named.extend(named.iter().filter_map(copy));
    }
}

#[cold]
fn copies_of_own(named: &BTreeMap<String, Portal>) -> Vec<(String, Portal)> {
    let own = named.iter().filter(|(_, portal)| portal.number > 0);
    own.filter_map(|(name, it)| Some((name.clone(), it.copy_if_finished()?))).collect()
}

pub(crate) fn no_portal(kind: &str, name: &str) -> SqlError {
    sql_error!(INVALID_CURSOR_NAME, "{kind} \"{name}\" does not exist")
}

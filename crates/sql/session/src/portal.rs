//! The extended protocol: prepared statements, and the portals that run them. A cursor that SQL
//! declares is a portal too.

use std::pin::pin;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_query::NodeEnum;
use tidepool_types::{Oid, Result, SqlError, Type, Value, bail, sql_error};

use crate::control::Phase;
use crate::cursor::{Cursor, Movement};
use crate::dispatch::{Caller, Sink};
use crate::statement::in_characters;
use crate::{Columns, Formats, Outcome, Prepared, Session, Tag};

pub(crate) struct Portal {
    state: State,
    formats: Formats,
    /// Its place among the session's portals, from 1. Zero once no rollback can close it.
    number: u64,
    /// WITH HOLD.
    pub is_held: bool,
    /// As a `timestamptz`.
    created: i64,
}

enum State {
    Bound(Rc<Prepared>, Vec<Value>),
    Open(Box<Cursor>),
    /// With its command, if it returns rows and so may be asked for more.
    Finished(Rc<Prepared>, Option<Tag>),
    /// An error has stopped it, and it keeps its name until a rollback or a Close.
    Failed(Rc<Prepared>, Option<Columns>),
}

impl Portal {
    /// Whether a transaction that ran again would miss it, or find it changed.
    pub fn is_live(&self) -> bool {
        self.number > 0 && !matches!(self.state, State::Finished(..) | State::Failed(..))
    }

    fn prepared(&self) -> &Rc<Prepared> {
        match &self.state {
            State::Open(cursor) => &cursor.prepared,
            State::Bound(it, _) | State::Finished(it, _) | State::Failed(it, _) => it,
        }
    }

    /// For `pg_cursors`.
    pub fn row_of_view(&self, name: &str) -> Vec<Value> {
        let scrolls =
            matches!(&self.state, State::Open(it) if it.scroll == crate::cursor::Scroll::Yes);
        let (text, is_binary) = (self.prepared().parsed.text(), self.formats.is_binary(0));
        vec![
            name.into(),
            text.into(),
            self.is_held.into(),
            is_binary.into(),
            scrolls.into(),
            Value::TimestampTz(self.created),
        ]
    }

    pub fn copy_if_finished(&self) -> Option<Portal> {
        let state = match &self.state {
            State::Finished(prepared, tag) => State::Finished(prepared.clone(), tag.clone()),
            State::Failed(prepared, columns) => State::Failed(prepared.clone(), columns.clone()),
            State::Bound(..) | State::Open(_) => return None,
        };
        Some(Portal { state, formats: self.formats.clone(), ..*self })
    }

    pub fn outlive_transaction(&mut self) {
        self.number = 0;
    }
}

impl Session {
    pub async fn parse(&mut self, name: &str, text: &str, oids: &[Oid]) -> Result<()> {
        self.unnamed_statement.take_if(|_| name.is_empty());
        let statement = self.statement(text).await?;
        if statement.parsed.node.is_some() {
            self.refuse_if_failed(&statement.parsed)?;
        }
        let mut types = SmallVec::<[Type; 8]>::new();
        for &oid in oids {
            types.push(match if oid == 0 { Some(Type::Unknown) } else { Type::from_oid(oid) } {
                Some(known) => known,
                None => Box::pin(self.defined_type(oid)).await?,
            });
        }
        let prepared = self.prepare(&statement, &types).await;
        let prepared = prepared.inspect_err(|_| self.show_working(text));
        let prepared = prepared.map_err(|error| in_characters(error, text, 0))?;
        if name.is_empty() {
            self.unnamed_statement = Some(prepared);
            return Ok(());
        }
        self.verify().await?;
        self.name_statement(name, prepared)
    }

    async fn defined_type(&self, oid: Oid) -> Result<Type> {
        self.catalog.current().await?;
        self.type_with_oid(oid).ok_or_else(|| {
            SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"))
        })
    }

    pub(crate) fn name_statement(&mut self, name: &str, prepared: Rc<Prepared>) -> Result<()> {
        if self.statements.get(name.as_bytes()).is_some() {
            bail!(DUPLICATE_PREPARED_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        self.statements.get_or_insert_with(&name.as_bytes().into(), || prepared);
        Ok(())
    }

    /// A prepared statement, bound again if the catalog has changed.
    pub async fn prepared(&mut self, name: &str) -> Result<Rc<Prepared>> {
        let prepared = self.statement_named(name)?.clone();
        self.refuse_if_failed(&prepared.parsed)?;
        if !prepared.parsed.needs_binding() || prepared.basis == self.basis().await? {
            return Ok(prepared);
        }
        let fresh = Box::pin(self.prepare_again(&prepared)).await;
        let fresh = fresh.map_err(|error| in_characters(error, &prepared.parsed.source, 0))?;
        match self.statements.get_mut(name.as_bytes()) {
            Some(named) => *named = fresh.clone(),
            None => self.unnamed_statement = Some(fresh.clone()),
        }
        Ok(fresh)
    }

    pub(crate) fn statement_named(&self, name: &str) -> Result<&Rc<Prepared>> {
        let found = match name {
            "" => self.unnamed_statement.as_ref(),
            _ => self.statements.get(name.as_bytes()),
        };
        found.ok_or_else(|| match name {
            "" => {
                sql_error!(INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist")
            }
            _ => sql_error!(
                INVALID_SQL_STATEMENT_NAME,
                "prepared statement \"{name}\" does not exist"
            ),
        })
    }

    /// `None` if the statement returns no rows.
    pub fn columns_of(&self, prepared: &Prepared) -> Option<Columns> {
        match &prepared.parsed.node {
            Some(NodeEnum::VariableShowStmt(show)) => Some(crate::settings::columns_of(&show.name)),
            Some(NodeEnum::ExecuteStmt(execute)) => {
                self.statements.get(execute.name.as_bytes())?.columns.clone()
            }
            Some(NodeEnum::FetchStmt(fetch)) if !fetch.ismove => {
                match &self.portals.get(&fetch.portalname)?.state {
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

    /// Readies [`Self::context`] for reading a Bind's arguments, and gives a vector for them.
    pub fn start_binding(&mut self) -> Vec<Value> {
        if self.block.phase == Phase::Idle {
            self.start_statement();
        }
        std::mem::take(&mut self.spare_arguments)
    }

    pub fn bind(
        &mut self,
        name: &str,
        prepared: Rc<Prepared>,
        arguments: Vec<Value>,
        formats: Formats,
    ) -> Result<()> {
        if let Some(given) = formats.count()
            && let Some(columns) = self.columns_of(&prepared).filter(|all| all.len() != given)
        {
            let count = columns.len();
            bail!(
                PROTOCOL_VIOLATION,
                "bind message has {given} result formats but query has {count} columns"
            );
        }
        self.add_portal(name, State::Bound(prepared, arguments), formats, false)
    }

    pub(crate) fn add_cursor(
        &mut self,
        name: &str,
        cursor: Cursor,
        formats: Formats,
        is_held: bool,
    ) -> Result<()> {
        self.add_portal(name, State::Open(Box::new(cursor)), formats, is_held)
    }

    fn add_portal(
        &mut self,
        name: &str,
        state: State,
        formats: Formats,
        is_held: bool,
    ) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(name) {
            bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists");
        }
        self.portal_count += 1;
        self.put_portal(
            name,
            Portal {
                state,
                formats,
                number: self.portal_count,
                is_held,
                created: self.context.statement_time,
            },
        );
        Ok(())
    }

    pub(crate) fn put_portal(&mut self, name: &str, portal: Portal) {
        match name {
            "" => self.unnamed_portal = Some(portal),
            _ => drop(self.portals.insert(name.to_owned(), portal)),
        }
    }

    /// A portal leaves the session while it runs. If it fails, only its name may come back.
    fn take_portal(&mut self, name: &str) -> Option<Portal> {
        if name.is_empty() { self.unnamed_portal.take() } else { self.portals.remove(name) }
    }

    pub fn describe_portal(&self, name: &str) -> Result<(Option<Columns>, &Formats)> {
        let found =
            if name.is_empty() { self.unnamed_portal.as_ref() } else { self.portals.get(name) };
        let portal = found.ok_or_else(|| no_portal("portal", name))?;
        let columns = self.columns_of_portal(portal);
        if columns.is_some() {
            self.refuse_in_failure()?;
        }
        Ok((columns, &portal.formats))
    }

    fn columns_of_portal(&self, portal: &Portal) -> Option<Columns> {
        match &portal.state {
            State::Open(cursor) => cursor.columns.clone(),
            State::Bound(prepared, _) | State::Finished(prepared, _) => self.columns_of(prepared),
            State::Failed(_, columns) => columns.clone(),
        }
    }

    fn failed(&self, portal: &Portal) -> Portal {
        let state = State::Failed(portal.prepared().clone(), self.columns_of_portal(portal));
        Portal { state, formats: portal.formats.clone(), ..*portal }
    }

    /// What an error leaves of the portals that were made after the first `count`.
    pub(crate) fn failed_portals_after(&self, count: u64) -> Vec<(String, Portal)> {
        let named = self.portals.iter().map(|(name, portal)| (name.as_str(), portal));
        let all = named.chain(self.unnamed_portal.iter().map(|portal| ("", portal)));
        all.filter(|(_, portal)| portal.number > count)
            .map(|(name, portal)| (name.to_owned(), self.failed(portal)))
            .collect()
    }

    pub async fn execute(&mut self, name: &str, max_rows: Option<u64>) -> Result<Outcome> {
        self.start_statement();
        if self.portals.get(name).is_some_and(|portal| portal.number == 0) {
            self.verify().await?;
        }
        let mut portal = self.take_portal(name).ok_or_else(|| no_portal("portal", name))?;
        let alarm = self.alarm.clone();
        let outcome = alarm.watch(pin!(self.run_portal(name, &mut portal, max_rows))).await;
        match (&outcome, self.block.phase) {
            (_, Phase::Idle) | (Err(_), Phase::Implicit) => {}
            (Ok(_), _) => {
                // A procedure or CREATE INDEX CONCURRENTLY may not commit what came before it.
                self.block.is_shared = true;
                self.put_portal(name, portal);
            }
            (Err(_), Phase::Explicit) => self.put_portal(name, self.failed(&portal)),
            (Err(_), Phase::Failed) => self.put_portal(name, portal),
        }
        outcome
    }

    async fn run_portal(
        &mut self,
        name: &str,
        portal: &mut Portal,
        max_rows: Option<u64>,
    ) -> Result<Outcome> {
        let mut sink = Sink::Client { formats: &portal.formats, describes: false };
        match &mut portal.state {
            State::Bound(prepared, arguments) => {
                self.show_working(&prepared.parsed.source);
                self.refuse_if_failed(&prepared.parsed)?;
                self.enter_prepared(prepared).await?;
                if max_rows.is_none() || self.columns_of(prepared).is_none() {
                    let outcome =
                        self.perform(prepared, arguments, &mut sink, Caller::Client).await?;
                    self.sample(prepared, &outcome);
                    arguments.clear();
                    self.spare_arguments = std::mem::take(arguments);
                    let tag = match &outcome {
                        Outcome::Complete(tag) if prepared.columns.is_some() => Some(tag.clone()),
                        _ => None,
                    };
                    portal.state = State::Finished(prepared.clone(), tag);
                    return Ok(outcome);
                }
                let cursor = Box::pin(self.open(prepared, arguments, Caller::Client)).await?;
                portal.state = State::Open(Box::new(cursor));
            }
            State::Open(_) => self.refuse_in_failure()?,
            State::Finished(_, Some(tag)) => {
                self.refuse_in_failure()?;
                return Ok(Outcome::Complete(Tag { rows: tag.rows.and(Some(0)), ..tag.clone() }));
            }
            State::Finished(_, None) | State::Failed(..) => {
                self.refuse_in_failure()?;
                bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{name}\" cannot be run")
            }
        }
        let State::Open(cursor) = &mut portal.state else { unreachable!("it was just opened") };
        Box::pin(self.resume(cursor, max_rows, &mut sink)).await
    }

    /// Enters a prepared statement's table locks, binding it again if DDL has come in between.
    pub(crate) async fn enter_prepared(&mut self, prepared: &mut Rc<Prepared>) -> Result<()> {
        if prepared.parsed.needs_binding() {
            self.begin_query(&prepared.parsed).await?;
            while !self.enter(prepared.basis, prepared.table_locks()).await? {
                *prepared = Box::pin(self.prepare_again(prepared)).await?;
            }
        }
        Ok(())
    }

    async fn resume(
        &mut self,
        cursor: &mut Cursor,
        max_rows: Option<u64>,
        sink: &mut Sink<'_>,
    ) -> Result<Outcome> {
        let count = max_rows.map_or(i64::MAX, |rows| rows as i64);
        let movement =
            Movement { direction: tidepool_query::ast::FetchDirection::FetchForward, count };
        let is_sequel = cursor.has_moved();
        let rows = cursor.fetch(self, movement, sink).await?;
        self.sample_rows(&cursor.prepared, rows, is_sequel);
        Ok(match &cursor.outcome {
            _ if Some(rows) == max_rows => Outcome::Suspended,
            Some(Outcome::Complete(tag)) => {
                Outcome::Complete(Tag { rows: tag.rows.and(Some(rows)), ..tag.clone() })
            }
            _ => Outcome::counted("SELECT", rows),
        })
    }

    /// FETCH or MOVE. Returns the number of rows.
    pub(crate) async fn fetch(
        &mut self,
        name: &str,
        movement: Movement,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        let mut portal = self.take_cursor(name).await?;
        let rows = self.fetch_from(name, &mut portal, movement, sink).await;
        if rows.is_err() {
            portal = self.failed(&portal);
        }
        self.put_portal(name, portal);
        rows
    }

    async fn fetch_from(
        &mut self,
        name: &str,
        portal: &mut Portal,
        movement: Movement,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        if let State::Bound(prepared, arguments) = &mut portal.state {
            self.enter_prepared(prepared).await?;
            portal.state =
                State::Open(Box::new(self.open(prepared, arguments, Caller::Function).await?));
        }
        match (&mut portal.state, sink) {
            (State::Open(cursor), Sink::Client { describes: true, .. }) => {
                let mut sink = Sink::Client { formats: &portal.formats, describes: true };
                cursor.fetch(self, movement, &mut sink).await
            }
            (State::Open(cursor), sink) => cursor.fetch(self, movement, sink).await,
            _ => bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{name}\" cannot be run"),
        }
    }

    pub async fn close_statement(&mut self, name: &str) -> Result<()> {
        if name.is_empty() {
            self.unnamed_statement = None;
        } else {
            self.verify().await?;
            self.statements.remove(name.as_bytes());
        }
        Ok(())
    }

    pub async fn close_portal(&mut self, name: &str) -> Result<()> {
        if self.portals.get(name).is_some_and(|portal| portal.number == 0) {
            self.verify().await?;
        }
        self.take_portal(name);
        Ok(())
    }

    pub(crate) async fn close_cursor(&mut self, name: &str) -> Result<()> {
        self.take_cursor(name).await.map(drop)
    }

    /// Takes a cursor's name away, and leaves the rest to the caller.
    pub(crate) async fn detach_cursor(&mut self, name: &str) -> Result<Box<Cursor>> {
        match self.take_cursor(name).await?.state {
            State::Open(cursor) => Ok(cursor),
            _ => Err(no_portal("cursor", name)),
        }
    }

    pub(crate) fn cursor_named(&self, name: &str) -> Result<&Cursor> {
        match self.portals.get(name).map(|portal| &portal.state) {
            Some(State::Open(cursor)) => Ok(cursor),
            Some(_) => bail!(INVALID_CURSOR_STATE, "cursor \"{name}\" is not positioned on a row"),
            None => Err(no_portal("cursor", name)),
        }
    }

    async fn take_cursor(&mut self, name: &str) -> Result<Portal> {
        // No rollback moves a cursor back that an earlier transaction left.
        if self.portals.get(name).is_some_and(|portal| portal.number == 0) {
            self.give_up_rerun().await?;
        }
        self.portals.remove(name).ok_or_else(|| no_portal("cursor", name))
    }

    /// Closes the portals that were made after the first `count`.
    pub(crate) fn close_portals_after(&mut self, count: u64) {
        self.unnamed_portal.take_if(|portal| portal.number > count);
        self.portals.retain(|_, portal| portal.number <= count);
    }

    /// Before a commit: stores the rows of cursors WITH HOLD, and closes all other portals. Returns
    /// whether that ran any query, whose functions may have left more to do.
    pub(crate) async fn hold_cursors(&mut self) -> Result<bool> {
        self.portals.retain(|_, portal| portal.is_held);
        let is_running =
            |portal: &Portal| matches!(&portal.state, State::Open(it) if it.is_running());
        let running = self.portals.iter().filter(|(_, portal)| is_running(portal));
        let names: Vec<_> = running.map(|(name, _)| name.clone()).collect();
        for name in &names {
            if let Some(mut portal) = self.portals.remove(name) {
                if let State::Open(cursor) = &mut portal.state {
                    cursor.store(self).await?;
                }
                self.portals.insert(name.clone(), portal);
            }
        }
        Ok(!names.is_empty())
    }
}

fn no_portal(kind: &str, name: &str) -> SqlError {
    sql_error!(INVALID_CURSOR_NAME, "{kind} \"{name}\" does not exist")
}

//! The extended protocol: prepared statements, and the portals that run them. A cursor that SQL
//! declares is a portal too.

use std::pin::pin;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_query::ast::FetchDirection;
use tidepool_query::{Host, Plan, Reading};
use tidepool_types::{Context, Oid, Result, Type, Value, bail};

use crate::block::Phase;
use crate::cursor::{Cursor, Movement};
use crate::literals::Lifting;
use crate::portals::{Origin, Portal, State, no_portal};
use crate::rows::{Caller, Scroll, Sink};
use crate::statement::{Statement, in_characters};
use crate::{Columns, Formats, Outcome, Prepared, Session, Tag};

impl Session {
    pub async fn parse(&mut self, name: &str, text: &str, oids: &[Oid]) -> Result<()> {
        self.refuse_test(|| text)?;
        self.statements.unnamed.take_if(|_| name.is_empty());
        let known = self.thread.statements.borrow_mut().get(text).flatten();
        let prepared = match known {
            Some(statement) => self.prepare_statement(name, text, &statement, oids).await?,
            None => Box::pin(self.prepare_new_text(name, text, oids)).await?,
        };
        if name.is_empty() {
            let before = self.tally();
            self.statements.unnamed = Some(prepared);
            return self.check_growth(before).inspect_err(|_| self.statements.unnamed = None);
        }
        let verified = self.verify().await?;
        self.check_room_for(|| name.len() + prepared.size_bytes())?;
        self.statements.add(name, prepared, false, &verified)
    }

    async fn prepare_new_text(
        &mut self,
        name: &str,
        text: &str,
        oids: &[Oid],
    ) -> Result<Rc<Prepared>> {
        // One with a name may be kept for long, and EXECUTE may run it.
        let with_literals = name.is_empty().then_some(Lifting::LiteralsAfter(oids.len()));
        for lifting in with_literals.into_iter().chain([Lifting::Nothing]) {
            let Some(found) = self.find_template(text, lifting) else { continue };
            let (types, reading) = self.begin_parse(name, text, &found.statement, oids).await?;
            let alarm = self.alarm.clone();
            let worded = alarm.watch(pin!(self.enter_found(&found, text, &types, &reading))).await;
            if let Some(prepared) = worded.inspect_err(|_| self.show_working(text))? {
                return Ok(prepared);
            }
        }
        let statement = self.binder.statement(text, self.interrupt()).await?;
        self.prepare_statement(name, text, &statement, oids).await
    }

    async fn prepare_statement(
        &mut self,
        name: &str,
        text: &str,
        statement: &Statement,
        oids: &[Oid],
    ) -> Result<Rc<Prepared>> {
        let (types, reading) = self.begin_parse(name, text, statement, oids).await?;
        let alarm = self.alarm.clone();
        let prepared = alarm.watch(pin!(self.enter_or_outline(statement, &types, &reading))).await;
        let prepared = prepared.inspect_err(|_| self.show_working(text));
        prepared.map_err(|error| in_characters(error, text, 0))
    }

    /// Returns the declared types, and how the literals are to be read.
    async fn begin_parse(
        &mut self,
        name: &str,
        text: &str,
        statement: &Statement,
        oids: &[Oid],
    ) -> Result<(SmallVec<[Type; 8]>, Reading)> {
        if statement.parsed.node.is_some() {
            self.accept(&statement.parsed)?;
        }
        let mut types = SmallVec::new();
        for &oid in oids {
            types.push(match if oid == 0 { Some(Type::Unknown) } else { Type::from_oid(oid) } {
                Some(known) => known,
                None => Box::pin(self.binder.defined_type(oid)).await?,
            });
        }
        // As in PostgreSQL, a query takes its table locks now, before the client hears of any type.
        if statement.parsed.needs_binding() || statement.parsed.query_with_parameters().is_some() {
            if self.block.phase == Phase::Idle {
                self.start_statement();
            }
            self.show_working(text);
        }
        let reading = match name.is_empty() {
            true => Reading::for_now(&self.context),
            false => Reading::for_later(self.look_at_clock()),
        };
        Ok((types, reading))
    }

    /// A Parse or a Bind may come before its transaction has begun.
    fn look_at_clock(&mut self) -> &Context {
        if self.block.phase == Phase::Idle {
            self.context.transaction_time = self.start_time(crate::clock::now());
        }
        &self.context
    }

    /// A prepared statement, bound again if the catalog has changed.
    pub async fn prepared(&mut self, name: &str) -> Result<Rc<Prepared>> {
        let prepared = self.statements.get(name)?.clone();
        self.refuse_test(|| prepared.text())?;
        self.accept(&prepared.parsed)?;
        if !prepared.parsed.needs_binding() || prepared.basis == self.binder.basis().await? {
            return Ok(prepared);
        }
        self.look_at_clock();
        let fresh = Box::pin(self.binder.prepare_again(&prepared, &self.context)).await;
        let fresh = fresh.inspect_err(|_| self.show_working(prepared.source()));
        let fresh = fresh.map_err(|error| in_characters(error, prepared.source(), 0))?;
        self.statements.renew(name, fresh.clone());
        Ok(fresh)
    }

    /// The same, for a Describe, which needs no privileges. A statement's types never change.
    pub async fn described(&mut self, name: &str) -> Result<Rc<Prepared>> {
        match self.prepared(name).await {
            Err(error) if error.state == tidepool_types::SqlState::INSUFFICIENT_PRIVILEGE => {
                self.statements.get(name).cloned()
            }
            prepared => prepared,
        }
    }

    /// `None` if the statement returns no rows.
    pub fn columns_of(&self, prepared: &Prepared) -> Option<Columns> {
        self.portals.columns_of(&self.statements, prepared)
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
        let (state, before) = (State::Bound(prepared, arguments), self.tally());
        self.portals.add(name, state, formats, false, self.origin())?;
        self.check_growth(before)
    }

    /// Does what PostgreSQL does at a Bind: takes the table locks, and a query's snapshot. A portal
    /// that is executed at once leaves that to its Execute, which can often do with less.
    pub async fn begin_portal(&mut self, name: &str) -> Result<()> {
        let mut portal = self.take_portal(name).await?.ok_or_else(|| no_portal("portal", name))?;
        if portal.prepared().parsed.needs_binding() {
            self.start_statement();
            let alarm = self.alarm.clone();
            alarm.watch(pin!(self.enter_portal(&mut portal))).await?;
            if let State::Bound(prepared, arguments) = &portal.state
                && prepared.runs_as_read().is_some()
            {
                self.begin_audit(prepared, prepared.text(), prepared.own_arguments(arguments))
                    .await?;
                let opening = self.open_cursor(prepared, arguments, Scroll::No);
                let cursor = alarm.watch(pin!(opening)).await?;
                portal.state = State::Open(Box::new(cursor));
            }
        }
        self.portals.put(name, portal);
        Ok(())
    }

    /// [`Self::enter_prepared`] for a portal that is still to run. Its arguments have been read
    /// already, so it can't follow every change.
    async fn enter_portal(&mut self, portal: &mut Portal) -> Result<()> {
        let State::Bound(prepared, arguments) = &mut portal.state else { return Ok(()) };
        let bound = prepared.clone();
        self.show_working(bound.source());
        self.accept(&bound.parsed)?;
        self.enter_prepared(prepared).await?;
        let had_begun = std::mem::replace(&mut portal.has_begun, true);
        if !Rc::ptr_eq(&bound, prepared)
            && (!bound.takes_rows_like(prepared) || had_begun && !bound.names_same_as(prepared))
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "the portal's statement has changed its meaning since Bind"
            );
        }
        if bound.wording.is_some() {
            arguments.truncate(bound.parameters().len());
            arguments.extend(prepared.wording.iter().flat_map(|it| it.literals.iter().cloned()));
        }
        for (argument, of) in arguments.iter().zip(prepared.parameters()) {
            if of.has_rows_of_relation() {
                Box::pin(self.check_rows_in(argument, of)).await?;
            }
        }
        Ok(())
    }

    /// Whether the statement that has just been executed must not wait for a Sync to commit.
    pub fn must_commit_now(&self) -> bool {
        self.block.phase == Phase::Implicit && self.block.must_commit
    }

    pub(crate) fn add_cursor(
        &mut self,
        name: &str,
        cursor: Cursor,
        formats: Formats,
        is_held: bool,
    ) -> Result<()> {
        self.portals.add(name, State::Open(Box::new(cursor)), formats, is_held, self.origin())
    }

    fn origin(&self) -> Origin {
        let role = self.calls.restricted_to().unwrap_or(self.binder.role());
        Origin { time: self.context.statement_time, role }
    }

    /// A cursor reads with the rights that it was opened with.
    pub(crate) fn require_cursor(&self, name: &str) -> Result<()> {
        if self.settings.confines_code
            && self.portals.get(name).is_some_and(|it| it.origin.role != self.origin().role)
        {
            self.require_unrestricted("use another role's cursor")?;
        }
        Ok(())
    }

    pub fn describe_portal(&self, name: &str) -> Result<(Option<Columns>, &Formats)> {
        let portal = self.portals.get(name).ok_or_else(|| no_portal("portal", name))?;
        let columns = self.portals.columns_of_portal(&self.statements, portal);
        if columns.is_some() {
            self.block.refuse_in_failure()?;
        }
        Ok((columns, &portal.formats))
    }

    pub async fn execute(&mut self, name: &str, max_rows: Option<u64>) -> Result<Outcome> {
        self.start_statement();
        let before = self.tally();
        let mut portal = self.take_portal(name).await?.ok_or_else(|| no_portal("portal", name))?;
        let only_releases = portal.prepared().parsed.only_releases();
        let (alarm, size) = (self.alarm.clone(), self.weigh_portal(name, &portal));
        let outcome = alarm.watch(pin!(self.run_portal(name, &mut portal, max_rows))).await;
        let outcome = outcome.and_then(|it| self.check_portal_growth(&portal, size).map(|()| it));
        let outcome = outcome.map_err(|mut error| {
            // It would point into the template.
            error.position.take_if(|_| portal.has_begun && portal.prepared().wording.is_some());
            error
        });
        self.count_statement();
        self.block.must_commit = !self.block.is_in_block() && portal.prepared().parsed.runs_alone();
        match (&outcome, self.block.phase) {
            (_, Phase::Idle) | (Err(_), Phase::Implicit) => {}
            (Ok(_), _) => {
                // A procedure or CREATE INDEX CONCURRENTLY may not commit what came before it.
                self.block.is_shared = true;
                self.portals.put(name, portal);
            }
            (Err(_), Phase::Explicit) => {
                self.portals.put(name, self.portals.failed(&self.statements, &portal))
            }
            (Err(_), Phase::Failed) => self.portals.put(name, portal),
        }
        outcome.and_then(|outcome| match only_releases {
            true => Ok(outcome),
            false => self.check_growth(before).map(|()| outcome),
        })
    }

    async fn run_portal(
        &mut self,
        name: &str,
        portal: &mut Portal,
        max_rows: Option<u64>,
    ) -> Result<Outcome> {
        self.enter_portal(portal).await?;
        let mut sink = Sink::Client { formats: &portal.formats, describes: false };
        match &mut portal.state {
            State::Bound(prepared, arguments) => {
                self.begin_audit(prepared, prepared.text(), prepared.own_arguments(arguments))
                    .await?;
                // Only a named portal can be a cursor, and so must keep its place.
                let fits =
                    name.is_empty() && prepared.plan().is_some_and(Plan::has_one_row_at_most);
                if max_rows.is_none() || fits || self.columns_of(prepared).is_none() {
                    let outcome = tidepool_base::await_apart!(self.perform(
                        prepared,
                        arguments,
                        &mut sink,
                        Caller::Client
                    ))?;
                    self.sample(prepared, &outcome);
                    arguments.clear();
                    self.spare_arguments = std::mem::take(arguments);
                    let has_rows =
                        prepared.columns.is_some() || self.columns_of(prepared).is_some();
                    let tag = match &outcome {
                        Outcome::Complete(tag) if has_rows => Some(tag.clone()),
                        _ => None,
                    };
                    portal.state = State::Finished(prepared.clone(), tag);
                    let is_full = has_rows && Some(outcome.rows()) == max_rows;
                    return Ok(if is_full { Outcome::Suspended } else { outcome });
                }
                let cursor = Box::pin(self.open(prepared, arguments, Caller::Client)).await?;
                portal.state = State::Open(Box::new(cursor));
            }
            State::Open(cursor) => {
                self.show_working(cursor.prepared.source());
                self.block.refuse_in_failure()?
            }
            State::Finished(_, Some(tag)) => {
                self.block.refuse_in_failure()?;
                return Ok(Outcome::Complete(Tag { rows: tag.rows.and(Some(0)), ..tag.clone() }));
            }
            State::Finished(prepared, None) if prepared.parsed.node.is_none() => {
                return Ok(Outcome::Empty);
            }
            State::Finished(_, None) | State::Failed(..) => {
                self.request.note_misuse();
                self.block.refuse_in_failure()?;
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
            self.await_earlier_statements(prepared.plan()).await?;
            while !self
                .binder
                .enter(self.transaction(), prepared.basis, prepared.table_locks())
                .await?
            {
                *prepared = Box::pin(self.binder.prepare_again(prepared, &self.context)).await?;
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
        let movement = Movement { direction: FetchDirection::FetchForward, count };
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
        let size = self.weigh_portal(name, &portal);
        let rows = self.fetch_from(name, &mut portal, movement, sink).await;
        let rows = rows.and_then(|it| self.check_portal_growth(&portal, size).map(|()| it));
        if rows.is_err() {
            portal = self.portals.failed(&self.statements, &portal);
        }
        self.portals.put(name, portal);
        rows
    }

    async fn fetch_from(
        &mut self,
        name: &str,
        portal: &mut Portal,
        movement: Movement,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        self.enter_portal(portal).await?;
        if let State::Bound(prepared, arguments) = &mut portal.state {
            portal.state =
                State::Open(Box::new(self.open(prepared, arguments, Caller::Function).await?));
        }
        match (&mut portal.state, sink) {
            (State::Open(cursor), Sink::Client { describes: true, .. }) => {
                let mut sink = Sink::Client { formats: &portal.formats, describes: true };
                cursor.fetch(self, movement, &mut sink).await
            }
            (State::Open(cursor), sink) => cursor.fetch(self, movement, sink).await,
            (State::Finished(prepared, Some(_)), sink)
                if let Some(columns) = &prepared.columns
                    && movement.direction == FetchDirection::FetchForward
                    && movement.count >= 0 =>
            {
                self.start_rows(sink, columns);
                Ok(0)
            }
            _ => bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{name}\" cannot be run"),
        }
    }

    pub async fn close_statement(&mut self, name: &str) -> Result<()> {
        if name.is_empty() {
            self.statements.unnamed = None;
        } else {
            let verified = self.verify().await?;
            self.statements.remove(name, &verified);
        }
        Ok(())
    }

    pub async fn close_portal(&mut self, name: &str) -> Result<()> {
        self.take_portal(name).await.map(drop)
    }

    #[inline]
    async fn take_portal(&mut self, name: &str) -> Result<Option<Portal>> {
        if let Ok(portal) = self.portals.take(name) {
            return Ok(portal);
        }
        let verified = Box::pin(self.verify()).await?;
        Ok(self.portals.take_lasting(name, &verified))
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

    async fn take_cursor(&mut self, name: &str) -> Result<Portal> {
        self.require_cursor(name)?;
        let portal = if name.is_empty() { None } else { self.take_portal(name).await? };
        portal.ok_or_else(|| no_portal("cursor", name))
    }

    /// Before a commit: stores the rows of cursors WITH HOLD, and closes all other portals. Returns
    /// whether that ran any query, whose functions may have left more to do.
    pub(crate) async fn hold_cursors(&mut self) -> Result<bool> {
        let names = self.portals.close_for_commit();
        for name in &names {
            if let Some(mut portal) = self.take_portal(name).await? {
                if let State::Open(cursor) = &mut portal.state {
                    cursor.store(self).await?;
                }
                self.check_room_for(|| portal.size_bytes())?;
                self.portals.put(name, portal);
            }
        }
        Ok(!names.is_empty())
    }
}

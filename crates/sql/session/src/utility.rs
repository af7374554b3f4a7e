//! Statements other than queries and transaction control.

use std::pin::pin;
use std::rc::Rc;

use tidepool_ddl::{CopyIn, CopyOut};
use tidepool_query::ast::{self, DiscardMode};
use tidepool_query::{Expression, Host, NodeEnum};
use tidepool_txn::{Verified, View};
use tidepool_types::{CastContext, Result, SqlError, Value, bail, sql_error};

use crate::cursor::Movement;
use crate::rows::Scroll;
use crate::rows::{Caller, Sink};
use crate::statement::{Action, Statement};
use crate::{Formats, Outcome, Prepared, Session, Severity, notify};

/// Bits of `DeclareCursorStmt::options`.
const BINARY: i32 = 0x1;
const SCROLL: i32 = 0x2;
const NO_SCROLL: i32 = 0x4;
const WITH_HOLD: i32 = 0x20;

impl Session {
    pub(crate) async fn utility(
        &mut self,
        prepared: &Prepared,
        node: &NodeEnum,
        arguments: &[Value],
        sink: &mut Sink<'_>,
        caller: Caller,
    ) -> Result<Outcome> {
        use NodeEnum::{CallStmt, DoStmt, VariableShowStmt};
        if self.calls.is_sealed && !matches!(node, CallStmt(_) | DoStmt(_) | VariableShowStmt(_)) {
            let command = first_words(prepared.parsed.text());
            return Err(tidepool_query::sealed(format_args!("execute {command}")));
        }
        let may_commit =
            caller == Caller::Procedure || (caller == Caller::Client && !self.block.is_in_block());
        // These run other statements, or do what a second run takes back. So they can be on the fast path.
        match (&prepared.action, node) {
            (Action::Call(procedure, inputs), _) => {
                let inputs = self.evaluate_all(inputs, arguments).await?;
                let outputs = self.call(procedure, inputs, None, may_commit).await?;
                if let Some(columns) = &prepared.columns {
                    if outputs.is_null() {
                        bail!(NULL_VALUE_NOT_ALLOWED, "procedure returned null record");
                    }
                    self.start_rows(sink, columns);
                    self.emit(sink, columns, &outputs.as_record()?.values).await?;
                }
                return Ok(Outcome::done("CALL"));
            }
            (_, NodeEnum::DoStmt(block)) => {
                self.begin_query(&prepared.parsed).await?;
                return self.run_block(block, may_commit).await.map(|()| Outcome::done("DO"));
            }
            (_, NodeEnum::ExecuteStmt(execute)) => {
                return self.run_prepared(execute, None, arguments, sink, caller).await;
            }
            (_, NodeEnum::ExplainStmt(explain))
                if let Some(execute) = crate::statement::explained_execute(explain) =>
            {
                return self.run_prepared(execute, Some(explain), arguments, sink, caller).await;
            }
            (_, NodeEnum::VariableSetStmt(set)) => return self.run_set(set).await,
            (_, NodeEnum::VariableShowStmt(show)) => return self.show(&show.name, sink).await,
            (_, NodeEnum::NotifyStmt(notify)) => {
                self.refuse_on_standby("NOTIFY")?;
                self.begin(None).await?;
                return self
                    .notifications
                    .notify(&notify.conditionname, &notify.payload)
                    .map(|()| Outcome::done("NOTIFY"));
            }
            _ => {}
        }
        let verified = self.make_final().await?;
        // Confined code must not redefine what the session's next statements mean.
        if changes_connection(node) || self.settings.confines_code && !leaves_no_trace(node) {
            self.require_unrestricted(&format!("execute {}", first_words(prepared.parsed.text())))?;
        }
        // They read nothing, but in PostgreSQL they fix the snapshot all the same.
        let only_frees = matches!(node, NodeEnum::DeallocateStmt(_) | NodeEnum::ClosePortalStmt(_));
        if matches!(node, NodeEnum::PrepareStmt(_)) || only_frees && self.block.is_in_block() {
            self.begin_query(&prepared.parsed).await?;
        }
        match node {
            NodeEnum::CreateTableAsStmt(create) if let Action::Fill(..) = prepared.action => {
                let fill = async |it: &mut Session| it.fill(prepared, create, arguments).await;
                self.audit_definition(node, prepared.parsed.text(), fill).await
            }
            NodeEnum::PrepareStmt(prepare) => self.run_prepare(prepared, prepare, &verified).await,
            NodeEnum::DeallocateStmt(ast::DeallocateStmt { isall: true, .. }) => {
                self.statements.remove_named(&verified);
                Ok(Outcome::done("DEALLOCATE ALL"))
            }
            NodeEnum::DeallocateStmt(ast::DeallocateStmt { name, .. }) => {
                self.statements.get(name)?;
                self.statements.remove(name, &verified);
                Ok(Outcome::done("DEALLOCATE"))
            }
            NodeEnum::DeclareCursorStmt(declare) => {
                self.declare(prepared, declare, arguments).await
            }
            NodeEnum::FetchStmt(fetch) => {
                let movement = Movement { direction: fetch.direction(), count: fetch.how_many };
                let name = &fetch.portalname;
                Ok(match fetch.ismove {
                    true => Outcome::counted(
                        "MOVE",
                        self.fetch(name, movement, &mut Sink::Discard).await?,
                    ),
                    false => Outcome::counted("FETCH", self.fetch(name, movement, sink).await?),
                })
            }
            NodeEnum::ClosePortalStmt(close) if close.portalname.is_empty() => {
                self.portals.close_named(&verified);
                Ok(Outcome::done("CLOSE CURSOR ALL"))
            }
            NodeEnum::ClosePortalStmt(close) => {
                self.close_cursor(&close.portalname).await.map(|()| Outcome::done("CLOSE CURSOR"))
            }
            NodeEnum::DiscardStmt(discard) => {
                self.discard(discard.target(), caller, &verified).await
            }
            NodeEnum::ListenStmt(listen) => {
                // It would hear nothing of the first site's.
                self.refuse_on_standby("LISTEN")?;
                self.notifications.request(notify::Action::Listen(listen.conditionname.clone()))?;
                Ok(Outcome::done("LISTEN"))
            }
            NodeEnum::UnlistenStmt(unlisten) => {
                let channel = Some(unlisten.conditionname.clone()).filter(|name| !name.is_empty());
                self.notifications.unlisten(channel).map(|()| Outcome::done("UNLISTEN"))
            }
            NodeEnum::TransactionStmt(_) => {
                Err(SqlError::unsupported("this transaction command in a function"))
            }
            NodeEnum::CopyStmt(_) if caller != Caller::Client => {
                Err(SqlError::unsupported("COPY in a function"))
            }
            NodeEnum::CopyStmt(copy) => {
                self.begin_query(&prepared.parsed).await?;
                if copy.is_from {
                    self.start_copy_in(copy).await
                } else {
                    self.copy_out(copy).await
                }
            }
            _ => self.define(prepared, node, caller).await,
        }
    }

    /// DDL, and all else that only the catalog's layer knows.
    async fn define(
        &mut self,
        prepared: &Prepared,
        node: &NodeEnum,
        caller: Caller,
    ) -> Result<Outcome> {
        const ROW_EXCLUSIVE: i32 = 3;
        if matches!(node, NodeEnum::LockStmt(it) if it.mode > ROW_EXCLUSIVE) {
            // It would not keep the first site's writes out.
            self.refuse_on_standby("LOCK TABLE")?;
        }
        match node {
            // It comes before the snapshot, so that what it waits for is seen.
            NodeEnum::LockStmt(_) | NodeEnum::ConstraintsSetStmt(_) => self.begin(None).await?,
            NodeEnum::VacuumStmt(_) => self.begin_query(&prepared.parsed).await?,
            _ => {
                let command = first_words(prepared.parsed.text());
                self.block.refuse_if_read_only(&command)?;
                self.begin_query(&prepared.parsed).await?;
                if !crate::fence::is_about_the_cluster(node) {
                    self.refuse_if_fenced_off(&command)?;
                }
            }
        }
        let run = async |it: &mut Session| it.run_definition(prepared, node, caller).await;
        let outcome = self.audit_definition(node, prepared.parsed.text(), run).await;
        let is_concurrent = matches!(node, NodeEnum::IndexStmt(it) if it.concurrent)
            || matches!(node, NodeEnum::DropStmt(it) if it.concurrent);
        // An index that is built or dropped online has committed in transactions of its own.
        if caller == Caller::Client
            && !self.block.is_in_block()
            && outcome.is_ok()
            && is_concurrent
            && !self.catalog.has_draft()
            && self.transaction().written_bytes() == 0
        {
            (self.transaction, self.block.has_queried) = (None, false);
            self.client.note_commit();
        }
        outcome
    }

    async fn run_definition(
        &mut self,
        prepared: &Prepared,
        node: &NodeEnum,
        caller: Caller,
    ) -> Result<Outcome> {
        match node {
            NodeEnum::AlterDatabaseSetStmt(alter) => return self.alter_database(alter).await,
            NodeEnum::AlterRoleSetStmt(alter) => return self.alter_role(alter).await,
            NodeEnum::AlterSystemStmt(alter) => return self.alter_system(alter).await,
            _ => {}
        }
        let (is_alone, mut notices) =
            (caller == Caller::Client && !self.block.is_in_block(), Vec::new());
        let _current = self.transaction().view().make_current();
        let tag = tidepool_ddl::execute(
            self,
            node,
            &prepared.parsed.source,
            prepared.parsed.span.clone(),
            is_alone,
            &mut notices,
        )
        .await;
        for notice in &notices {
            let is_warning = ["01", "55"].contains(&&notice.state.as_str()[..2]);
            self.notice(if is_warning { Severity::Warning } else { Severity::Notice }, notice);
        }
        if tag.is_ok() && self.client.is_due() {
            self.flush().await?;
        }
        tag.map(Outcome::of_definition)
    }

    /// CREATE TABLE AS, with inputs.
    async fn fill(
        &mut self,
        prepared: &Prepared,
        create: &ast::CreateTableAsStmt,
        arguments: &[Value],
    ) -> Result<Outcome> {
        self.block.refuse_if_read_only("CREATE TABLE AS")?;
        self.begin_query(&prepared.parsed).await?;
        self.refuse_if_fenced_off("CREATE TABLE AS")?;
        let mut fresh = None;
        let plan = loop {
            let current: &Prepared = fresh.as_deref().unwrap_or(prepared);
            let Action::Fill(plan, is_entered) = &current.action else {
                unreachable!("it was bound as one")
            };
            if *is_entered
                || self.binder.enter(self.transaction(), current.basis, plan.table_locks()).await?
            {
                break plan.clone();
            }
            let environment = self.binder.environment_with(prepared.reading.clone());
            let types = prepared.parameters();
            fresh =
                Some(self.binder.bind_statement(&prepared.parsed, &environment, types, None)?);
        };
        tidepool_ddl::create_table_as(self, create, plan, arguments)
            .await
            .map(Outcome::of_definition)
    }

    async fn run_prepare(
        &mut self,
        outer: &Prepared,
        prepare: &ast::PrepareStmt,
        verified: &Verified,
    ) -> Result<Outcome> {
        self.catalog.current().await?;
        let environment = self.environment();
        let types = prepare.argtypes.iter().filter_map(|node| match &node.node {
            Some(NodeEnum::TypeName(name)) => {
                // As in PostgreSQL, a modifier such as that of `numeric(12, 2)` means nothing here.
                Some(tidepool_query::resolve_type(&environment, name).map(|it| it.without_typmod()))
            }
            _ => None,
        });
        let statement = Statement::new(outer.parsed.part(prepare.query.as_deref()));
        if !statement.parsed.needs_binding() {
            return Err(SqlError::unsupported("PREPARE of this statement"));
        }
        let types = types.collect::<Result<Vec<_>>>()?;
        let reading = tidepool_query::Reading::for_later(&self.context);
        let prepared = self.enter_or_outline(&statement, &types, &reading).await?;
        self.check_room_for(|| prepared.size_bytes())?;
        self.statements
            .add(&prepare.name, prepared, true, verified)
            .map(|()| Outcome::done("PREPARE"))
    }

    /// EXECUTE, or EXPLAIN of one.
    async fn run_prepared(
        &mut self,
        ast::ExecuteStmt { name, params }: &ast::ExecuteStmt,
        explain: Option<&ast::ExplainStmt>,
        outer_arguments: &[Value],
        sink: &mut Sink<'_>,
        caller: Caller,
    ) -> Result<Outcome> {
        let mut prepared = self.prepared(name).await?;
        let (wanted, given) = (prepared.parameters().len(), params.len());
        if wanted != given && wanted > 0 {
            let error = sql_error!(
                SYNTAX_ERROR,
                "wrong number of parameters for prepared statement \"{name}\""
            );
            return Err(error.with_detail(format!("Expected {wanted} parameters but got {given}.")));
        }
        if !prepared.parsed.needs_binding() {
            return Err(SqlError::unsupported("EXECUTE of a statement that is not a query"));
        }
        if let Some(explain) = explain {
            let node = tidepool_query::with_deep_stack(|| prepared.parsed.node.clone());
            let (query, options) = (Some(ast::Node { node }.into()), explain.options.clone());
            let node = Some(NodeEnum::ExplainStmt(ast::ExplainStmt { query, options }.into()));
            let parsed = prepared.parsed.part(Some(&ast::Node { node }));
            let environment = self.binder.environment_with(prepared.reading.clone());
            prepared =
                self.binder.bind_statement(&parsed, &environment, prepared.parameters(), None)?;
        }
        self.enter_prepared(&mut prepared).await?;
        let environment = self.environment();
        let nodes = params.iter().filter_map(|node| node.node.as_ref());
        let inputs = nodes.zip(prepared.parameters()).map(|(node, wanted)| {
            Expression::new(node, &environment, &[], None, Some((wanted, CastContext::Assignment)))
        });
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let view = Expression::view_before(&inputs, self).await?;
        let current = view.as_ref().map(View::make_current);
        let arguments = self.evaluate_all(&inputs, outer_arguments).await?;
        drop(current);
        // Their functions may have changed its tables.
        self.enter_prepared(&mut prepared).await?;
        // As in PostgreSQL, a query and its arguments are one statement, but a write begins after them.
        // Under EXPLAIN either kind sees what they wrote, and nothing else that is newer than they are.
        let view = match &prepared.action {
            Action::Query(_) if explain.is_some() => view.map(|view| view.with_later_writes()),
            Action::Query(plan) if !plan.must_run_to_end() => view,
            _ => None,
        };
        match view {
            Some(view) => Box::pin(self.perform_in(view, &prepared, &arguments, sink)).await,
            None => Box::pin(self.perform(&prepared, &arguments, sink, caller)).await,
        }
    }

    async fn declare(
        &mut self,
        outer: &Prepared,
        declare: &ast::DeclareCursorStmt,
        arguments: &[Value],
    ) -> Result<Outcome> {
        let has = |option| declare.options & option != 0;
        if has(WITH_HOLD) {
            self.require_unrestricted("create a cursor WITH HOLD")?;
        }
        if !has(WITH_HOLD) && self.calls.routine_depth == 0 {
            self.block.require_block("DECLARE CURSOR")?;
        }
        let scroll = match (has(SCROLL), has(NO_SCROLL)) {
            (true, true) => {
                bail!(INVALID_CURSOR_DEFINITION, "cannot specify both SCROLL and NO SCROLL")
            }
            (true, false) => Scroll::Yes,
            (false, true) => Scroll::No,
            (false, false) => Scroll::Unspecified,
        };
        let query = Statement::new(outer.parsed.part(declare.query.as_deref()));
        let query: Rc<Prepared> = self.enter_statement(&query, outer.parameters()).await?;
        if matches!(&query.action, Action::Query(plan) if plan.changes_rows()) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "DECLARE CURSOR must not contain data-modifying statements in WITH"
            );
        }
        if matches!(&query.action, Action::Query(plan) if plan.writes())
            && (has(WITH_HOLD) || has(SCROLL))
        {
            return Err(SqlError::unsupported("a cursor WITH HOLD or SCROLL that locks rows"));
        }
        let cursor = self.open_cursor(&query, arguments, scroll).await?.declared();
        let formats = if has(BINARY) { Formats::Binary } else { Formats::Text };
        self.add_cursor(&declare.portalname, cursor, formats, has(WITH_HOLD))?;
        Ok(Outcome::done("DECLARE CURSOR"))
    }

    async fn discard(
        &mut self,
        what: DiscardMode,
        caller: Caller,
        verified: &Verified,
    ) -> Result<Outcome> {
        Ok(Outcome::done(match what {
            DiscardMode::DiscardAll => {
                if caller != Caller::Client || self.block.is_in_block() {
                    bail!(
                        ACTIVE_SQL_TRANSACTION,
                        "DISCARD ALL cannot run inside a transaction block"
                    );
                }
                self.portals.close_named(verified);
                self.statements.remove_named(verified);
                self.discard_plans();
                self.set("session_authorization", None, false)?;
                self.reset_settings();
                self.notifications.unlisten(None)?;
                self.advisory.unlock_all(verified).await?;
                self.discard_temporary().await?;
                self.catalog.discard_values();
                "DISCARD ALL"
            }
            DiscardMode::DiscardSequences => {
                self.catalog.discard_values();
                "DISCARD SEQUENCES"
            }
            DiscardMode::DiscardTemp => {
                self.discard_temporary().await?;
                "DISCARD TEMP"
            }
            DiscardMode::DiscardPlans | DiscardMode::Undefined => {
                self.discard_plans();
                "DISCARD PLANS"
            }
        }))
    }

    fn discard_plans(&mut self) {
        (self.calls.constants, self.calls.readings, self.calls.field_types) = Default::default();
    }

    async fn discard_temporary(&mut self) -> Result<()> {
        if self.catalog.has_temporary() {
            self.begin(None).await?;
            self.catalog.drop_temporary();
        }
        Ok(())
    }

    async fn start_copy_in(&mut self, statement: &ast::CopyStmt) -> Result<Outcome> {
        let is_first = !self.block.is_in_block();
        let view = self.transaction().view();
        let _current = view.make_current();
        let copy = CopyIn::start(self, statement, is_first).await?;
        let outcome = Outcome::CopyIn { is_binary: copy.is_binary(), columns: copy.column_count() };
        self.copy_in = Some((Box::new(copy), view));
        Ok(outcome)
    }

    /// Takes the next bytes of a COPY FROM STDIN, cut anywhere.
    pub async fn copy_data(&mut self, data: &[u8]) -> Result<()> {
        let (mut copy, view) = self.copy_in.take().expect("a COPY has begun");
        let _current = view.make_current();
        self.alarm.clone().watch(pin!(copy.feed(self, data))).await?;
        self.copy_in = Some((copy, view));
        Ok(())
    }

    /// `commits` says that [`Self::sync`] comes next.
    pub async fn copy_done(&mut self, commits: bool) -> Result<Outcome> {
        let (copy, view) = self.copy_in.take().expect("a COPY has begun");
        let _current = view.make_current();
        let loaded = self.alarm.clone().watch(pin!(copy.finish(self, commits))).await?;
        if loaded.has_committed {
            self.transaction = None;
            self.client.note_commit();
        }
        self.samples.extend(self.samples.worked_until(), loaded.rows);
        Ok(Outcome::counted("COPY", loaded.rows))
    }

    async fn copy_out(&mut self, statement: &ast::CopyStmt) -> Result<Outcome> {
        let mut copy = CopyOut::start(self, statement).await?;
        self.client.start_copy_out(copy.is_binary(), copy.column_count());
        while let Some(data) = copy.next(self).await? {
            self.client.copy_data(data);
            if self.client.is_due() {
                self.flush().await?;
            }
        }
        self.client.end_copy_out();
        Ok(Outcome::counted("COPY", copy.row_count()))
    }
}

/// Whether it changes what the connection's later statements find.
fn changes_connection(node: &NodeEnum) -> bool {
    use NodeEnum::{
        ClosePortalStmt, DeallocateStmt, DiscardStmt, ListenStmt, PrepareStmt, UnlistenStmt,
    };
    matches!(
        node,
        PrepareStmt(_)
            | DeallocateStmt(_)
            | ClosePortalStmt(_)
            | DiscardStmt(_)
            | ListenStmt(_)
            | UnlistenStmt(_)
    )
}

fn leaves_no_trace(node: &NodeEnum) -> bool {
    use NodeEnum::{DeclareCursorStmt, FetchStmt, LockStmt};
    matches!(node, DeclareCursorStmt(_) | FetchStmt(_) | LockStmt(_))
}

/// What to call a statement that is refused before anyone has looked at it.
pub(crate) fn first_words(text: &str) -> String {
    let words: Vec<_> = text.split_whitespace().take(2).map(str::to_ascii_uppercase).collect();
    match words.first().map(String::as_str) {
        Some("CREATE" | "ALTER" | "DROP") => words.join(" "),
        Some("TRUNCATE") => "TRUNCATE TABLE".to_owned(),
        first => first.unwrap_or_default().to_owned(),
    }
}

//! The audit trail of reads and writes, in pgaudit's records.
//!
//! **Invariant.** A statement's record is in the log before the statement reads or writes a row. Every plan passes
//! [`Session::audit_plan`] as it starts, whoever runs it: a client, a function, a cursor, COPY or DDL.
//! It gets its [`Clearance`] once the log has taken the record, and fails if the log does not.

use std::borrow::Cow;
use std::collections::HashSet;
use std::rc::Rc;

use tidepool_base::log_progress::LogLine;
use tidepool_catalog::Function;
use tidepool_query::{Clearance, Command, NodeEnum, Plan, Reach, RelationUse};
use tidepool_txn::EngineError;
use tidepool_types::{Result, Value, sql_error};
use tokio::time::Instant;

use super::constants::{is_written_bare, with_constants_hidden};
use super::passwords::{calls_with_password, may_call_with_password, mentions_password};
use super::policy::{Class, Policy};
use super::targets::{Target, qualified, targets};
use super::without_strings;
use crate::restore::Restore;
use crate::statement::Action;
use crate::{Prepared, Session, Severity};

/// An attempt that has written more may repeat the rest when it runs again.
const MAX_REMEMBERED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Trail {
    /// The client's statement, and its text with all its literals.
    statement: Option<(Rc<Prepared>, String)>,
    /// It, or code that it has run, mentions a password. Any of its values may then be one.
    has_password: bool,
    /// How many of the client's statements have had a record, and how many parts of the present one.
    numbers: (u64, u64),
    /// The lines since the rerun point, which a second run need not write again.
    remembered: HashSet<String>,
    remembered_bytes: usize,
    /// Tells the lines of `log_statement` apart.
    statements_logged: u64,
    /// The TRUNCATE or COPY FROM that is about to find its tables.
    command: Option<Rc<Prepared>>,
    unwritten: Vec<Line>,
    last_line: LogLine,
}

struct Line {
    /// Among those of `log_statement`.
    number: u64,
    head: String,
    /// The rest of the record, which those of one event share.
    tail: Rc<str>,
    parameters: Option<String>,
}

/// A statement, or a part of one.
struct Event<'a> {
    class: Class,
    command: &'a str,
    /// Unless it is the client's.
    text: Option<Cow<'a, str>>,
    parameters: &'a [Value],
    objects: Vec<Target>,
}

impl Session {
    /// Comes before each of the client's statements.
    #[inline]
    pub(crate) fn begin_audit(
        &mut self,
        prepared: &Rc<Prepared>,
        text: &str,
        arguments: &[Value],
    ) -> Clearance<'_> {
        (self.trail.statement, self.trail.has_password, self.trail.numbers.1) = (None, false, 0);
        let Some(policy) = self.settings.audit.clone() else { return Clearance::GIVEN };
        self.log_statement(&policy, prepared, text, arguments);
        self.clearance_for(prepared)
    }

    /// A dry run has made-up ids, and neither writes nor shows anything. The next run has the records.
    fn drop_lines_of_dry_run(&mut self) {
        if self.transaction.as_ref().is_some_and(|it| it.is_dry()) {
            self.trail.unwritten.clear();
        }
    }

    fn clearance(&mut self) -> Clearance<'_> {
        self.drop_lines_of_dry_run();
        match std::mem::take(&mut self.trail.unwritten) {
            lines if lines.is_empty() => Clearance::GIVEN,
            lines => Clearance::after(self.write_lines(lines)),
        }
    }

    /// The end of a transaction and a pool's reset wait for the log too, but go on if their records are queued.
    /// Otherwise the connection ends, since clients and pools don't expect to be left inside of what they have ended.
    fn clearance_for(&mut self, prepared: &Prepared) -> Clearance<'_> {
        self.drop_lines_of_dry_run();
        let node = &prepared.parsed.node;
        if self.trail.unwritten.is_empty()
            || !matches!(node, Some(NodeEnum::TransactionStmt(_) | NodeEnum::DiscardStmt(_)))
        {
            return self.clearance();
        }
        let (lines, began) = (std::mem::take(&mut self.trail.unwritten), Instant::now());
        Clearance::after(async move {
            if let Err(mut error) = self.queue_lines(lines, began).await {
                error.engine = Some(EngineError::Terminated);
                return Err(error);
            }
            self.await_last_line(began).await.or(Ok(()))
        })
    }

    async fn write_lines(&mut self, lines: Vec<Line>) -> Result<()> {
        let began = Instant::now();
        self.queue_lines(lines, began).await?;
        self.await_last_line(began).await
    }

    async fn queue_lines(&mut self, lines: Vec<Line>, began: Instant) -> Result<()> {
        for Line { number, head, tail, parameters } in lines {
            self.await_room_in_log(began).await?;
            let record = head + &tail;
            if self.is_first_time(format!("{number} {record}")) {
                self.write_line(&record, parameters.as_deref());
                self.trail.last_line =
                    self.take_room(record.len() + parameters.map_or(0, |it| it.len()));
            }
        }
        Ok(())
    }

    async fn await_last_line(&self, began: Instant) -> Result<()> {
        self.await_log(began, || self.trail.last_line.is_written()).await
    }

    #[cold]
    fn log_statement(
        &mut self,
        policy: &Policy,
        prepared: &Rc<Prepared>,
        text: &str,
        arguments: &[Value],
    ) {
        self.trail.has_password = mentions_password(text) || self.passes_password(prepared);
        if policy.statements.include(self.class_of(prepared)) {
            self.trail.statements_logged += 1;
            let (text, parameters) = self.redact(policy, text, arguments, usize::MAX);
            let (number, head) = (self.trail.statements_logged, "statement: ".to_owned());
            self.notice(Severity::Log, &sql_error!(SUCCESSFUL_COMPLETION, "{head}{text}"));
            self.trail.unwritten.push(Line { number, head, tail: text.into(), parameters });
        }
        self.trail.statement = Some((prepared.clone(), text.to_owned()));
    }

    /// What an EXECUTE runs, or else the statement itself.
    fn executed<'a>(&'a self, prepared: &'a Prepared) -> &'a Prepared {
        let execute = prepared.parsed.node.as_ref().and_then(execute_in);
        let executed = execute.and_then(|it| self.statements.get(&it.name).ok());
        executed.map_or(prepared, |it| it)
    }

    /// Whether it hands its values to a prepared statement or a routine that mentions a password.
    fn passes_password(&self, prepared: &Prepared) -> bool {
        let (executed, catalog) = (self.executed(prepared), self.catalog.last_seen());
        mentions_password(executed.parsed.text())
            || [prepared, executed].iter().any(|it| match &it.action {
                Action::Query(plan) | Action::Fill(plan, _) => calls_with_password(&catalog, plan),
                Action::Call(procedure, _) if mentions_password(&procedure.definition) => true,
                Action::Call(..) | Action::Other => {
                    may_call_with_password(&catalog, it.parsed.text())
                }
            })
    }

    /// For `log_statement`, to which an EXECUTE is what it runs.
    fn class_of(&self, prepared: &Prepared) -> Class {
        let executed = self.executed(prepared);
        match (executed.plan(), &prepared.parsed.node) {
            // It was prepared by a role that may not run it, and could be anything.
            _ if matches!(executed.action, Action::Other) && executed.parsed.needs_binding() => {
                Class::Write
            }
            (Some(plan), _) if plan.uses().iter().any(RelationUse::writes) => Class::Write,
            (None, Some(NodeEnum::CopyStmt(copy))) if copy.query.is_some() => Class::Write,
            (None, Some(node)) => Class::of(node),
            _ => Class::Read,
        }
    }

    /// Comes before a plan runs.
    #[inline]
    pub(crate) fn audit_plan(&mut self, plan: &Plan, parameters: &[Value]) -> Clearance<'_> {
        let Some(policy) = self.settings.audit.clone() else { return Clearance::GIVEN };
        self.record_plan(&policy, plan, parameters);
        self.clearance()
    }

    #[cold]
    fn record_plan(&mut self, policy: &Policy, plan: &Plan, parameters: &[Value]) {
        let catalog = self.catalog.last_seen();
        self.trail.has_password |= calls_with_password(&catalog, plan);
        let objects = targets(policy, &catalog, plan.uses());
        if objects.is_empty() && !plan.uses().is_empty() {
            return;
        }
        let clients = self.trail.statement.as_ref().filter(|(prepared, _)| {
            self.calls.routine_depth == 0
                && prepared.plan().is_some_and(|it| std::ptr::eq(it, plan))
        });
        let (text, parameters) = match (clients, plan.source()) {
            (Some((prepared, text)), _) if prepared.text() == text => {
                (None, prepared.own_arguments(parameters))
            }
            // These are literals, which its text shows, or else all of a routine's variables.
            (Some(_), _) | (None, None) => (None, &[][..]),
            (None, Some(source)) => (Some(source.into()), parameters),
        };
        let written = objects.iter().find(|it| it.class == Class::Write);
        let command = match (plan.command(), written.and_then(|it| it.command)) {
            (Command::Merge, _) => "MERGE",
            (_, command) => command.unwrap_or("SELECT"),
        };
        let class = written.map_or(Class::Read, |it| it.class);
        self.record(policy, Event { class, command, text, parameters, objects });
    }

    /// Comes before a statement that has no plan runs.
    #[inline]
    pub(crate) fn audit_command(
        &mut self,
        prepared: &Rc<Prepared>,
        parameters: &[Value],
    ) -> Clearance<'_> {
        let Some(policy) = self.settings.audit.clone() else { return Clearance::GIVEN };
        self.trail.has_password |= self.passes_password(prepared);
        match &prepared.parsed.node {
            // Its plan has the record.
            Some(NodeEnum::CopyStmt(copy)) if !copy.is_from => {}
            // Only their locks settle what the names mean, and whether that is watched.
            Some(NodeEnum::CopyStmt(_) | NodeEnum::TruncateStmt(_)) => {
                self.trail.command = Some(prepared.clone())
            }
            _ if prepared.wording.is_some() => {
                self.record_command(&policy, prepared, prepared.own_arguments(parameters), &[])
            }
            _ => self.record_command(&policy, prepared, parameters, &[]),
        }
        self.clearance_for(prepared)
    }

    #[cold]
    fn record_command(
        &mut self,
        policy: &Policy,
        prepared: &Rc<Prepared>,
        parameters: &[Value],
        uses: &[RelationUse],
    ) {
        let (parsed, catalog) = (&prepared.parsed, self.catalog.last_seen());
        let Some(class) = parsed.node.as_ref().map(Class::of) else { return };
        let mut objects = targets(policy, &catalog, uses);
        objects.iter_mut().for_each(|it| it.command = None);
        let is_clients =
            self.trail.statement.as_ref().is_some_and(|it| Rc::ptr_eq(&it.0, prepared));
        let text = (!is_clients).then(|| parsed.text().into());
        // A comment must not pass for the command.
        let command = &crate::utility::first_words(&without_strings(parsed.text()));
        self.record(policy, Event { class, command, text, parameters, objects });
    }

    pub(crate) fn audit_uses(&mut self, reach: Reach, uses: &[RelationUse]) -> Clearance<'_> {
        let Some(policy) = self.settings.audit.clone() else { return Clearance::GIVEN };
        if let Some(prepared) = self.trail.command.take_if(|_| reach == Reach::Named) {
            self.record_command(&policy, &prepared, &[], uses);
            return self.clearance();
        }
        let mut objects = targets(&policy, &self.catalog.last_seen(), uses);
        let (class, command) = if matches!(reach, Reach::Statistics | Reach::Definition) {
            objects.iter_mut().for_each(|it| it.is_indirect = true);
            (Class::Read, "SELECT")
        } else {
            // As in pgaudit, what a foreign key does to another table is a part of the statement.
            (Class::Write, objects.first().and_then(|it| it.command).unwrap_or("TRUNCATE TABLE"))
        };
        if !objects.is_empty() {
            self.record(&policy, Event { class, command, text: None, parameters: &[], objects });
        }
        self.clearance()
    }

    /// Comes before a user's function runs.
    #[inline]
    pub(crate) fn audit_call(&mut self, function: &Function) -> Clearance<'_> {
        let Some(policy) = self.settings.audit.clone() else { return Clearance::GIVEN };
        self.trail.has_password |= mentions_password(&function.definition);
        if !function.is_procedure {
            let (class, catalog) = (Class::Function, self.catalog.last_seen());
            let name = qualified(&catalog, function.schema, &function.name);
            let target = Target {
                kind: "FUNCTION",
                name,
                class,
                command: None,
                is_watched: false,
                is_indirect: false,
            };
            let (command, objects) = ("EXECUTE", vec![target]);
            self.record(&policy, Event { class, command, text: None, parameters: &[], objects });
        }
        self.clearance()
    }

    #[cold]
    fn record(&mut self, policy: &Policy, event: Event<'_>) {
        let Event { class, command, text, parameters, objects } = event;
        let direct = || objects.iter().filter(|it| !it.is_indirect);
        let is_direct = objects.is_empty() || direct().next().is_some();
        let chosen = || direct().filter(|it| policy.classes.include(it.class));
        let mut records: Vec<_> =
            objects.iter().filter(|it| it.is_watched).map(|it| ("OBJECT", Some(it))).collect();
        if !objects.is_empty() && (policy.logs_each_relation || class == Class::Function) {
            records.extend(chosen().map(|it| ("SESSION", Some(it))));
        } else if is_direct && policy.classes.include(class) || chosen().next().is_some() {
            records.push(("SESSION", None));
        }
        if records.is_empty() {
            return;
        }
        let (statement, part) = self.trail.numbers;
        self.trail.numbers = (statement + u64::from(part == 0), part + 1);
        let (statement, part) = self.trail.numbers;
        let mut tail = Rc::<str>::from(self.tail_of_record(policy, text.as_deref(), parameters));
        for (scope, object) in records {
            let (kind, name) = object.map_or(("", "".into()), |it| (it.kind, csv(&it.name)));
            let class = object.map_or(class, |it| it.class).label();
            let command = csv(object.and_then(|it| it.command).unwrap_or(command));
            let head =
                format!("AUDIT: {scope},{statement},{part},{class},{command},{kind},{name},");
            if let Some(severity) = policy.notice {
                self.notice(severity, &sql_error!(SUCCESSFUL_COMPLETION, "{head}{tail}"));
            }
            self.trail.unwritten.push(Line {
                number: 0,
                head,
                tail: tail.clone(),
                parameters: None,
            });
            if policy.logs_text_once {
                tail = "<previously logged>,<previously logged>".into();
            }
        }
    }

    /// The fields for the text, which is the client's unless one is given, and for the parameters.
    fn tail_of_record(
        &mut self,
        policy: &Policy,
        text: Option<&str>,
        parameters: &[Value],
    ) -> String {
        const OMITTED: &str = "<not logged>";
        if !policy.logs_text {
            return format!("{OMITTED},{OMITTED}");
        }
        let clients = match &self.trail.statement {
            Some((_, text)) => Cow::from(text),
            // The trail was turned on in mid-statement.
            None => {
                let shown = self.activity.lock().for_others().query;
                self.trail.has_password |= mentions_password(&shown);
                shown.into()
            }
        };
        let (parameters, most_bytes) =
            policy.parameter_bytes.map_or((&[][..], 0), |most| (parameters, most));
        let (text, parameters) =
            self.redact(policy, text.unwrap_or(&clients), parameters, most_bytes);
        let absent = if policy.parameter_bytes.is_some() { "<none>" } else { OMITTED };
        format!("{},{}", csv(&text), csv(parameters.as_deref().unwrap_or(absent)))
    }

    /// A text and its list of parameters, as the log may show them. Neither reaches it in any other way.
    fn redact(
        &self,
        policy: &Policy,
        text: &str,
        parameters: &[Value],
        most_bytes: usize,
    ) -> (String, Option<String>) {
        let has_password = self.trail.has_password || mentions_password(text);
        let field = |value: &Value| match value.to_text(&self.context) {
            _ if value.is_null() => "<null>".to_owned(),
            _ if !policy.logs_constants && !is_written_bare(value) => "<redacted>".to_owned(),
            text if has_password || mentions_password(&text) => "<redacted>".to_owned(),
            text if text.len() > most_bytes => "<long param suppressed>".to_owned(),
            text => csv(&text).into_owned(),
        };
        let listed = (!parameters.is_empty())
            .then(|| Vec::from_iter(parameters.iter().map(field)).join(","));
        let text = match (has_password, policy.logs_constants) {
            (true, false) => without_strings(&with_constants_hidden(text)),
            (true, true) => without_strings(text),
            (false, false) => with_constants_hidden(text),
            (false, true) => text.to_owned(),
        };
        (text, listed)
    }

    fn is_first_time(&mut self, line: String) -> bool {
        let may_repeat = self.can_rerun();
        let Trail { remembered, remembered_bytes, .. } = &mut self.trail;
        if !may_repeat || *remembered_bytes > MAX_REMEMBERED_BYTES {
            return !remembered.contains(&line);
        }
        *remembered_bytes += line.len();
        remembered.insert(line)
    }

    /// Whatever a client has chosen is a field, which the log quotes.
    fn write_line(&self, record: &str, parameters: Option<&str>) {
        let catalog = self.catalog.last_seen();
        tracing::info!(
            target: "audit",
            user = self.login.role.name,
            role = self.settings.role_name(self.binder.role()),
            database = catalog.name_of(self.login.database),
            client = self.login.address.map(tracing::field::display),
            application = self.settings.get("application_name"),
            pid = self.login.process_id,
            record,
            parameters,
            "statement"
        );
    }
}

fn execute_in(statement: &NodeEnum) -> Option<&tidepool_query::ast::ExecuteStmt> {
    let inner = match statement {
        NodeEnum::ExecuteStmt(execute) => return Some(execute),
        NodeEnum::ExplainStmt(explain) => &explain.query,
        NodeEnum::CreateTableAsStmt(create) => &create.query,
        _ => return None,
    };
    execute_in(inner.as_ref()?.node.as_ref()?)
}

fn csv(field: &str) -> Cow<'_, str> {
    match field.contains([',', '"', '\n', '\r']) {
        true => format!("\"{}\"", field.replace('"', "\"\"")).into(),
        false => field.into(),
    }
}

impl Restore for Trail {
    type Mark = ((u64, u64), u64);

    fn mark(&mut self) -> Self::Mark {
        (self.numbers, self.statements_logged)
    }

    async fn restore(&mut self, mark: &Self::Mark) {
        (self.numbers, self.statements_logged) = *mark;
    }

    fn unmark(&mut self) {
        if std::mem::take(&mut self.remembered_bytes) > 0 {
            self.remembered = HashSet::new();
        }
    }
}

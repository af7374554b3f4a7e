//! Simple queries: any number of statements in one string.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_query::{Host, Reading};
use tidepool_types::{Result, Type};

use crate::literals::{self, Lifting, Literals};
use crate::lookahead::Following;
use crate::rows::{Caller, Sink};
use crate::statement::{Parsed, Statement, in_characters};
use crate::templates::{MAX_TEXT_BYTES, starts_common_statement};
use crate::{Formats, Outcome, Prepared, Session};

/// Statements such as SET and LISTEN never wait, nor look for a cancel, and a string may have thousands.
const STATEMENTS_PER_BREATH: usize = 64;

/// A simple query whose syntax is known to be right.
#[derive(Default)]
pub struct Script {
    /// Empty unless the statements were found without parsing it.
    text: String,
    steps: SmallVec<[Step; 1]>,
}

struct Step {
    statement: Rc<Statement>,
    /// Whether that lacks some of its literals or comments.
    is_template: bool,
    literals: Literals,
    /// Where the statement's source lies in `text`.
    span: Range<usize>,
}

impl Script {
    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }
}

impl Session {
    pub async fn script(&mut self, text: &str) -> Result<Script> {
        self.refuse_test(|| text)?;
        (self.statements.unnamed, self.portals.unnamed) = (None, None);
        if let Some(script) = self.known_script(text) {
            return Ok(script);
        }
        let step = |parsed| Step {
            statement: Statement::new(parsed),
            is_template: false,
            literals: Literals::new(),
            span: 0..0,
        };
        let steps =
            Box::pin(Parsed::all(text, self.interrupt())).await?.into_iter().map(step).collect();
        Ok(Script { text: String::new(), steps })
    }

    /// The script, if each of its statements is in the cache or can be put there.
    fn known_script(&self, text: &str) -> Option<Script> {
        if text.len() > MAX_TEXT_BYTES {
            return None;
        }
        // The buffer serves for each template, and then keeps the text.
        let mut script =
            Script { text: String::with_capacity(text.len() + 32), ..Script::default() };
        let mut start = 0;
        loop {
            start += text[start..]
                .bytes()
                .take_while(|it| it.is_ascii_whitespace() || *it == b';')
                .count();
            script.text.clear();
            let words = literals::after_comments(&text[start..]);
            if words.is_empty() {
                script.text.push_str(text);
                return Some(script);
            }
            let mut literals = Literals::new();
            if !starts_common_statement(words) {
                return None;
            }
            let end = literals::lift(
                text,
                start,
                &mut Lifting::Literals,
                &mut script.text,
                &mut literals,
            )?;
            let is_template = !literals.is_empty() || script.text.len() != end - start;
            let statement = self.cached_statement(&script.text)?;
            script.steps.push(Step { statement, is_template, literals, span: start..end });
            start = end;
        }
    }

    /// Runs one statement of a script. Call [`Self::sync`] after the last.
    pub async fn run(&mut self, script: &Script, index: usize) -> Result<Outcome> {
        if index == 0 {
            self.start_statement()
        } else {
            self.start_later_statement()
        }
        self.block.is_shared |= script.len() > 1;
        if (index + 1).is_multiple_of(STATEMENTS_PER_BREATH) {
            tokio::task::yield_now().await;
            self.interrupt().check()?;
        }
        self.look_ahead(match script.steps.get(index + 1) {
            Some(next) if next.statement.parsed.is_commit() => Following::Text("commit"),
            Some(_) => Following::Unknown,
            None => Following::End,
        });
        let (step, before) = (&script.steps[index], self.tally());
        let outcome = self.alarm.clone().watch(pin!(self.run_step(step, &script.text))).await;
        self.count_statement();
        if outcome.is_ok() && !step.statement.parsed.only_releases() {
            self.check_growth(before)?;
        }
        outcome
    }

    async fn run_step(&mut self, step: &Step, text: &str) -> Result<Outcome> {
        self.show_working(if text.is_empty() { &step.statement.parsed.source } else { text });
        self.accept(&step.statement.parsed)?;
        let mut arguments = std::mem::take(&mut self.spare_arguments);
        let mut template = None;
        if step.is_template {
            let Step { statement, literals, .. } = step;
            let reading = Reading::for_now(&self.context);
            template = self
                .enter_template(statement, &[], &reading, literals, text, &mut arguments)
                .await?;
        }
        let (is_template, source) = (template.is_some(), &step.statement.parsed.source);
        let locate = |mut error: tidepool_types::SqlError| {
            error.position = error.position.filter(|_| !is_template);
            let source = if text.is_empty() { source } else { &text[step.span.clone()] };
            in_characters(error, source, text[..step.span.start].chars().count())
        };
        let prepared = match template {
            Some(template) => template,
            None => Box::pin(self.prepare_as_written(step, text)).await.map_err(locate)?,
        };
        let written = if is_template { &text[step.span.clone()] } else { prepared.parsed.text() };
        self.begin_audit(&prepared, written, &[]).await?;
        let mut sink = Sink::Client { formats: &Formats::Text, describes: true };
        let outcome = tidepool_base::await_apart!(self.perform(
            &prepared,
            &arguments,
            &mut sink,
            Caller::Client
        ));
        arguments.clear();
        self.spare_arguments = arguments;
        outcome.inspect(|outcome| self.sample(&prepared, outcome)).map_err(locate)
    }

    async fn prepare_as_written(&mut self, step: &Step, text: &str) -> Result<Rc<Prepared>> {
        let statement = match step.is_template {
            false => step.statement.clone(),
            true => self.binder.statement(&text[step.span.clone()], self.interrupt()).await?,
        };
        self.enter_statement(&statement, &[]).await.and_then(|prepared| {
            if !prepared.parameters().is_empty() {
                tidepool_types::bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
            }
            Ok(prepared)
        })
    }

    /// Binds a statement and enters its table locks, for running it now.
    pub(crate) async fn enter_statement(
        &mut self,
        statement: &Statement,
        types: &[Type],
    ) -> Result<Rc<Prepared>> {
        self.enter_with_reading(statement, types, &Reading::for_now(&self.context)).await
    }

    /// For a statement that is kept for later. As in PostgreSQL, only the role that runs it needs the privileges.
    pub(crate) async fn enter_or_outline(
        &mut self,
        statement: &Statement,
        types: &[Type],
        reading: &Reading,
    ) -> Result<Rc<Prepared>> {
        match self.enter_with_reading(statement, types, reading).await {
            Err(error)
                if error.state == tidepool_types::SqlState::INSUFFICIENT_PRIVILEGE
                    && statement.parsed.needs_binding() =>
            {
                self.binder.outline(&statement.parsed, types, reading)
            }
            entered => entered,
        }
    }

    /// The only way to bind a client's statement anew. The types that it finds hold until the transaction ends.
    pub(crate) async fn enter_with_reading(
        &mut self,
        statement: &Statement,
        types: &[Type],
        reading: &Reading,
    ) -> Result<Rc<Prepared>> {
        if !statement.parsed.needs_binding() {
            if let Some(query) = statement.parsed.query_with_parameters() {
                Box::pin(self.enter_with_reading(&Statement::new(query), types, reading)).await?;
            }
            return self.binder.prepare(statement, types, reading).await;
        }
        self.begin_query(&statement.parsed).await?;
        loop {
            let prepared = self.binder.prepare(statement, types, reading).await?;
            self.await_earlier_statements(prepared.plan()).await?;
            if self.binder.enter(self.transaction(), prepared.basis, prepared.table_locks()).await?
            {
                return Ok(prepared);
            }
        }
    }
}

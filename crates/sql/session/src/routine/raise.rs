//! RAISE, ASSERT and GET DIAGNOSTICS.

use tidepool_types::{Result, SqlError, SqlState, Type, Value, bail, sql_error};

use super::compiler::condition_named;
use super::machine::{Control, Machine};
use super::program::{Expr, Raise, Target};

impl Machine<'_> {
    pub(super) async fn raise(&mut self, raise: &Raise) -> Result<()> {
        let mut report = SqlError::new(SqlState::default(), "");
        let mut condition = raise.condition.clone();
        let mut message = match &raise.format {
            Some(format) => Some(self.format(format, &raise.arguments).await?),
            None => None,
        };
        for (option, value) in &raise.options {
            let Some(value) = self.text_of(value).await? else {
                bail!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            };
            let was_given = match option.as_str() {
                "errcode" => {
                    let state =
                        SqlState::parse(&value).map_or_else(|| condition_named(&value), Ok)?;
                    condition.replace((state, value)).is_some()
                }
                "message" => message.replace(value).is_some(),
                "detail" => report.detail.replace(value).is_some(),
                "hint" => report.hint.replace(value).is_some(),
                "column" => report.column.replace(value).is_some(),
                "constraint" => report.constraint.replace(value).is_some(),
                "table" => report.table.replace(value).is_some(),
                "schema" => report.schema.replace(value).is_some(),
                _ => return Err(SqlError::unsupported("the DATATYPE option of RAISE")),
            };
            if was_given {
                bail!(
                    SYNTAX_ERROR,
                    "RAISE option already specified: {}",
                    option.to_ascii_uppercase()
                );
            }
        }
        let (state, name) = condition.unzip();
        // To a client this state would say that nothing had gone wrong.
        let state = state.filter(|it| *it != SqlState::SUCCESSFUL_COMPLETION);
        report.state = state.unwrap_or(match raise.severity {
            None => SqlState::RAISE_EXCEPTION,
            Some(crate::Severity::Warning) => SqlState::WARNING,
            Some(_) => SqlState::SUCCESSFUL_COMPLETION,
        });
        report.message = message.or(name).unwrap_or_else(|| report.state.to_string());
        let Some(severity) = raise.severity else { return Err(report) };
        self.frame.session.notice(severity, &report.with_context(self.place()));
        if self.frame.session.client.is_due() {
            self.frame.session.flush().await?;
        }
        Ok(())
    }

    async fn format(&mut self, format: &str, arguments: &[Expr]) -> Result<String> {
        let (mut message, mut arguments) = (String::new(), arguments.iter());
        for (position, part) in format.split("%%").enumerate() {
            message.push_str(if position > 0 { "%" } else { "" });
            let mut pieces = part.split('%');
            message.extend(pieces.next());
            for (piece, argument) in pieces.zip(&mut arguments) {
                message
                    .extend([self.text_of(argument).await?.as_deref().unwrap_or("<NULL>"), piece]);
            }
        }
        Ok(message)
    }

    async fn text_of(&mut self, expr: &Expr) -> Result<Option<String>> {
        let value = self.frame.evaluate(expr).await?;
        Ok((!value.is_null()).then(|| value.to_text(&self.frame.session.context)))
    }

    pub(super) async fn assert(&mut self, condition: &Expr, message: Option<&Expr>) -> Result<()> {
        if !self.frame.session.settings.is_on("plpgsql.check_asserts")
            || self.frame.evaluate(condition).await?.is_true()
        {
            return Ok(());
        }
        let message = if let Some(message) = message { self.text_of(message).await? } else { None };
        bail!(ASSERT_FAILURE, "{}", message.as_deref().unwrap_or("assertion failed"))
    }

    /// The error of the innermost running handler, which `command` needs.
    pub(super) fn caught(&self, command: &str) -> Result<&SqlError> {
        let mut errors = self.controls.iter().rev().filter_map(|control| match control {
            Control::Handler(error) => Some(error),
            _ => None,
        });
        errors.next().ok_or_else(|| {
            sql_error!(
                STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
                "{command} cannot be used outside an exception handler"
            )
        })
    }

    pub(super) async fn diagnose(
        &mut self,
        target: &Target,
        item: &str,
        is_stacked: bool,
    ) -> Result<()> {
        if item == "row_count" {
            return self
                .frame
                .assign(target, Value::Int(self.frame.row_count as i64), &Type::Int8)
                .await;
        }
        let text = if is_stacked {
            let error = self.caught("GET STACKED DIAGNOSTICS")?;
            let field = match item {
                "returned_sqlstate" => Some(error.state.as_str()),
                "message_text" => Some(error.message.as_str()),
                "pg_exception_detail" => error.detail.as_deref(),
                "pg_exception_hint" => error.hint.as_deref(),
                "pg_exception_context" => error.context.as_deref(),
                "column_name" => error.column.as_deref(),
                "constraint_name" => error.constraint.as_deref(),
                "table_name" => error.table.as_deref(),
                "schema_name" => error.schema.as_deref(),
                _ => None,
            };
            field.unwrap_or_default().to_owned()
        } else {
            self.place()
        };
        self.frame.assign(target, text.into(), &Type::Text).await
    }
}

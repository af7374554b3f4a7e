//! Who changed the schema, the roles or their grants, and who was denied something, is always logged. Settings add
//! a `trail` of reads and writes.

mod constants;
mod passwords;
mod policy;
mod room;
mod targets;
mod trail;

use tidepool_query::NodeEnum;
use tidepool_query::ast::Token::{Bconst, CComment, Sconst, SqlComment, Usconst, Xconst};
use tidepool_types::{Result, SqlError, SqlState};
use tokio::time::Instant;

pub(crate) use self::policy::{Classes, Policy};
pub(crate) use self::trail::Trail;
use crate::Session;
use crate::settings::definitions::AUDIT_CONSTANTS;
use crate::statistics::setting_values::SettingValues;

fn is_logged_definition(statement: &NodeEnum) -> bool {
    use NodeEnum::{ConstraintsSetStmt, LockStmt, VacuumStmt};
    !matches!(statement, VacuumStmt(_) | LockStmt(_) | ConstraintsSetStmt(_))
}

impl Session {
    /// Runs DDL once its line has room, and logs its outcome. Its transaction may still roll back.
    pub(crate) async fn audit_definition<T>(
        &mut self,
        statement: &NodeEnum,
        text: &str,
        run: impl AsyncFnOnce(&mut Session) -> Result<T>,
    ) -> Result<T> {
        let is_logged = is_logged_definition(statement);
        if is_logged {
            self.await_room_in_log(Instant::now()).await?;
        }
        let outcome = run(self).await;
        // Without a transaction, the statement was turned away before it began.
        if let Some(transaction) = self.transaction.as_ref().filter(|_| is_logged) {
            let statement = match self.settings.is_on(AUDIT_CONSTANTS) {
                true => without_strings(text),
                false => without_strings(&constants::with_constants_hidden(text)),
            };
            tracing::info!(
                target: "audit",
                user = self.login.role.name,
                role = self.settings.role_name(self.binder.role()),
                client = self.login.address.map(tracing::field::display),
                transaction = %transaction.id(),
                result = outcome.as_ref().err().map_or("ok", |error| error.state.as_str()),
                statement,
                "ddl"
            );
            self.take_room(statement.len());
        }
        outcome
    }

    /// For any error that the client is about to hear, or that a function catches.
    pub(crate) async fn audit_denial(&self, error: &SqlError) {
        if error.state != SqlState::INSUFFICIENT_PRIVILEGE {
            return;
        }
        if Box::pin(self.await_room_in_log(Instant::now())).await.is_err() {
            return tracing::warn!(user = self.login.role.name, "denied");
        }
        let statement = crate::statistics::text::normalize(&self.activity.lock().query);
        let is_from_raise = error.context.as_deref().is_some_and(SqlError::is_from_raise);
        let reason = if is_from_raise { "raised by a routine" } else { &error.message };
        tracing::warn!(
            target: "audit",
            user = self.login.role.name,
            role = self.settings.role_name(self.binder.role()),
            client = self.login.address.map(tracing::field::display),
            reason,
            statement,
            "denied"
        );
        self.take_room(reason.len() + statement.len());
    }
}

/// The statement without its string constants and comments, where any password would be. It is not
/// cut short, or padding could hide what it does.
fn without_strings(text: &str) -> String {
    let tokens = tidepool_query::scan_tokens(text).unwrap_or_default();
    // A setting takes a password without quotes too.
    let mut values = passwords::mentions_password(text).then(SettingValues::default);
    let words = tokens.iter().filter(|it| !matches!(it.token(), SqlComment | CComment));
    let words = words.filter_map(|token| {
        let word = text.get(token.start as usize..token.end as usize)?;
        let is_value = values.as_mut().is_some_and(|it| it.is_value(word));
        Some(if is_value || matches!(token.token(), Sconst | Usconst | Bconst | Xconst) {
            "'...'"
        } else {
            word
        })
    });
    words.collect::<Vec<_>>().join(" ")
}

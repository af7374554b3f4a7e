//! Who changed the schema, the roles or their grants, and who was denied something, is always logged. Settings add
//! a `trail` of reads and writes.

mod passwords;
mod policy;
mod trail;

use tidepool_base::TransactionId;
use tidepool_query::NodeEnum;
use tidepool_query::ast::Token::{CComment, Sconst, SqlComment, Usconst};
use tidepool_types::{SqlError, SqlState};

pub(crate) use self::policy::{Classes, Policy};
pub(crate) use self::trail::Trail;
use crate::Session;
use crate::login::Login;

/// When the statement has run. Its transaction may still roll back.
pub(crate) fn definition(
    login: &Login,
    role: &str,
    transaction: TransactionId,
    statement: &NodeEnum,
    text: &str,
    error: Option<&SqlError>,
) {
    use NodeEnum::{ConstraintsSetStmt, LockStmt, VacuumStmt};
    if matches!(statement, VacuumStmt(_) | LockStmt(_) | ConstraintsSetStmt(_)) {
        return;
    }
    tracing::info!(
        target: "audit",
        user = login.role.name,
        role,
        client = login.address.map(tracing::field::display),
        %transaction,
        result = error.map_or("ok", |error| error.state.as_str()),
        statement = without_strings(text),
        "ddl"
    );
}

impl Session {
    /// For any error that the client is about to hear, or that a function catches.
    pub(crate) fn audit_denial(&self, error: &SqlError) {
        if error.state == SqlState::INSUFFICIENT_PRIVILEGE {
            tracing::warn!(
                target: "audit",
                user = self.login.role.name,
                role = self.settings.role_name(self.binder.role()),
                client = self.login.address.map(tracing::field::display),
                reason = error.message,
                statement = crate::statistics::text::normalize(&self.activity.lock().query),
                "denied"
            );
        }
    }
}

/// The statement without its string constants and comments, where any password would be. It is not
/// cut short, or padding could hide what it does.
fn without_strings(text: &str) -> String {
    let tokens = tidepool_query::scan_tokens(text).unwrap_or_default();
    let words = tokens.iter().filter_map(|token| match token.token() {
        Sconst | Usconst => Some("'...'"),
        SqlComment | CComment => None,
        _ => text.get(token.start as usize..token.end as usize),
    });
    words.collect::<Vec<_>>().join(" ")
}

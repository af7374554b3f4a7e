//! While its node is about to leave, a session ends early only at a moment when its pool will not notice.
//!
//! - **At a test.** A pool that finds a connection dead replaces it, and hands out another.
//! - **After a commit,** if the client has agreed to that. HikariCP tests no connection that is in constant use, and
//!   nothing that a server sends can mark one. But Spring and Hibernate turn autocommit on again after each transaction, and
//!   ignore a failure of that. The driver then sends a COMMIT if it was told that a transaction is open. So it is told so, that
//!   COMMIT fails, and the pool drops the connection.
//! - **In silence,** if the client has agreed to the same. Its pool tests a connection that has rested.
//!
//! **Invariant.** A session that has shown a transaction which it doesn't have runs no further statement.

use std::time::Duration;

use tidepool_txn::EngineError;
use tidepool_types::Result;

use crate::Session;
use crate::settings::definitions::RETIRE_AFTER_COMMIT;

/// HikariCP tests a connection after 0.5 s of rest. The remainder is for a client that has just taken it.
const TESTED_REST: Duration = Duration::from_secs(2);

/// What pools send to test a connection: nothing, a comment, or `SELECT 1`.
fn is_test(text: &str) -> bool {
    let text = crate::literals::after_comments(text.trim_ascii_start());
    let text = text.trim_ascii().trim_end_matches(';').trim_ascii();
    text.is_empty() || text.eq_ignore_ascii_case("SELECT 1")
}

impl Session {
    /// Whether another connection could take its place.
    fn is_replaceable(&self) -> bool {
        self.holds_nothing() && !self.notifications.is_listening()
    }

    /// Comes before the text of a client's statement or query string is looked at in any other way.
    #[inline]
    pub(crate) fn refuse_test<'t>(&mut self, text: impl FnOnce() -> &'t str) -> Result<()> {
        match self.request.departure_if_unbegun() {
            Some(cause) if self.is_replaceable() && is_test(text()) => {
                Err(self.request.refuse(cause))
            }
            _ => Ok(()),
        }
    }

    /// Comes after a request that has succeeded. Says whether the client is to be shown an open transaction.
    pub fn retire_after_commit(&mut self, cause: EngineError) -> bool {
        if self.request.ends_block
            && self.settings.is_on(RETIRE_AFTER_COMMIT)
            && self.is_replaceable()
        {
            self.request.retirement = Some(cause);
        }
        self.request.retirement.is_some()
    }

    /// After how long a silence its pool is sure to test it.
    pub fn tested_rest(&self) -> Option<Duration> {
        (self.settings.is_on(RETIRE_AFTER_COMMIT) && self.is_replaceable()).then_some(TESTED_REST)
    }
}

//! Whether a session's cluster is a standby. It learns that when it starts, and ends if that changes.
//!
//! Whoever changes it then tells every member. A node that misses this has been evicted, and so comes back as
//! another incarnation. A session begins no transaction in that before it has looked again.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidepool_base::Incarnation;
use tidepool_catalog::{Errand, standby_mark};
use tidepool_txn::EngineError;
use tidepool_types::{Result, bail};

use crate::shared::{Registered, despite_recovery};
use crate::{NodeSessions, Session};

const CLEARANCE_POLL: Duration = Duration::from_millis(5);

/// Whether a node that has just started may take writes. Another site may have taken over meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Clearance {
    #[default]
    Given,
    /// New sessions wait.
    Awaited,
    /// Sessions are as on a standby.
    Withheld,
}

impl NodeSessions {
    pub fn clearance(&self) -> Clearance {
        *self.clearance.lock()
    }

    pub fn set_clearance(&self, clearance: Clearance) {
        *self.clearance.lock() = clearance;
    }

    /// Whether some client's session has learned that it may write.
    pub fn has_writers(&self) -> bool {
        self.registered.lock().values().any(|it| it.is_standby == Some(false) && it.is_of_client())
    }

    /// Ends the clients' sessions that have learned otherwise.
    pub fn end_stale(&self, has_mark: bool) {
        let is_standby = has_mark || self.clearance() == Clearance::Withheld;
        self.standby_reviews.fetch_add(1, SeqCst);
        for session in self.registered.lock().values() {
            if session.is_standby == Some(!is_standby) && session.is_of_client() {
                session.interrupt.raise(EngineError::Terminated);
            }
        }
    }
}

impl Registered {
    fn is_of_client(&self) -> bool {
        self.activity.lock().address.is_some()
    }
}

impl Session {
    pub(crate) fn refuse_on_standby(&self, command: &str) -> Result<()> {
        if self.settings.is_standby {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {command} during recovery");
        }
        Ok(())
    }

    pub(crate) async fn learn_whether_standby(&mut self) -> Result<()> {
        let node = self.thread.node.clone();
        loop {
            let reviews = node.standby_reviews.load(SeqCst);
            let (is_standby, reader) = self.read_standby_mark().await?;
            let mut registered = node.registered.lock();
            // A review that came meanwhile has passed this session over.
            if node.standby_reviews.load(SeqCst) == reviews {
                registered
                    .entry(self.login.process_id)
                    .and_modify(|it| it.is_standby = Some(is_standby));
                (self.settings.is_standby, self.standby_read_by) = (is_standby, Some(reader));
                return Ok(());
            }
        }
    }

    pub(crate) async fn confirm_whether_standby(&mut self) -> Result<()> {
        let (is_standby, reader) = self.read_standby_mark().await?;
        if is_standby != self.settings.is_standby {
            self.alarm.interrupt.raise(EngineError::Terminated);
            return Err(EngineError::Terminated.into());
        }
        self.standby_read_by = Some(reader);
        Ok(())
    }

    async fn read_standby_mark(&self) -> Result<(bool, Incarnation)> {
        let read = async || {
            let errand = Errand::begin(self.thread.catalog.engine())?;
            Ok((errand.read(standby_mark(), None).await?.is_some(), errand.id().node))
        };
        loop {
            let (has_mark, reader) = despite_recovery(read).await?;
            match self.thread.node.clearance() {
                Clearance::Awaited if !has_mark => tokio::time::sleep(CLEARANCE_POLL).await,
                clearance => return Ok((has_mark || clearance == Clearance::Withheld, reader)),
            }
        }
    }
}

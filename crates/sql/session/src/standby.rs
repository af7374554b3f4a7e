//! Whether a session's cluster is a standby. It learns that when it starts, and ends if that changes.
//!
//! Whoever changes it then tells every member. A node that may have missed this, since it was evicted or the cluster stood
//! still, has a *doubt*. **Invariant:** after one, a session runs and commits nothing before it has looked again.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidepool_catalog::{Errand, standby_mark};
use tidepool_txn::{EngineError, Isolation, Transaction};
use tidepool_types::{Result, bail};

use crate::shared::{Registered, despite_recovery};
use crate::{NodeSessions, Session};

const CLEARANCE_POLL: Duration = Duration::from_millis(5);

/// Whether a node may take writes, though another site might have taken over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Clearance {
    #[default]
    Given,
    /// Sessions wait.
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

    /// Has every session look again before it goes on.
    pub fn doubt_role(&self) {
        self.role_doubts.fetch_add(1, SeqCst);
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
            let (is_standby, doubts) = self.read_standby_mark().await?;
            let mut registered = node.registered.lock();
            // A review that came meanwhile has passed this session over.
            if node.standby_reviews.load(SeqCst) == reviews {
                registered
                    .entry(self.login.process_id)
                    .and_modify(|it| it.is_standby = Some(is_standby));
                self.settings.is_standby = is_standby;
                self.settled_doubts.set(Some(doubts));
                return Ok(());
            }
        }
    }

    /// Every transaction of a session begins here.
    pub(crate) async fn new_transaction(&self, isolation: Isolation) -> Result<Transaction> {
        let (engine, interrupt) =
            (self.thread.catalog.engine().clone(), self.alarm.interrupt.clone());
        let transaction = Transaction::begin_with(engine, isolation, interrupt)?;
        self.check_role().await?;
        Ok(transaction)
    }

    /// Ends the session if it is wrong about its site. Comes before each statement, and each commit.
    #[inline]
    pub(crate) async fn check_role(&self) -> Result<()> {
        let doubts = self.thread.node.role_doubts.load(SeqCst);
        match self.settled_doubts.get().is_none_or(|it| it == doubts) {
            true => Ok(()),
            false => Box::pin(self.confirm_whether_standby()).await,
        }
    }

    async fn confirm_whether_standby(&self) -> Result<()> {
        let (is_standby, doubts) = self.read_standby_mark().await?;
        if is_standby != self.settings.is_standby {
            self.alarm.interrupt.raise(EngineError::Terminated);
            return Err(EngineError::Terminated.into());
        }
        self.settled_doubts.set(Some(doubts));
        Ok(())
    }

    /// With the number of doubts that came before the reading.
    async fn read_standby_mark(&self) -> Result<(bool, u64)> {
        let node = &self.thread.node;
        let read = async || {
            let errand = Errand::begin(self.thread.catalog.engine())?;
            Ok(errand.read(standby_mark(), None).await?.is_some())
        };
        loop {
            let doubts = node.role_doubts.load(SeqCst);
            let has_mark = despite_recovery(read).await?;
            match node.clearance() {
                _ if node.role_doubts.load(SeqCst) != doubts => {}
                Clearance::Awaited if !has_mark => tokio::time::sleep(CLEARANCE_POLL).await,
                clearance => return Ok((has_mark || clearance == Clearance::Withheld, doubts)),
            }
            self.alarm.interrupt.check()?;
        }
    }
}

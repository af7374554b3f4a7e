//! Brings the tables of an earlier release up to date, before a connection's first statement.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_catalog::{Catalog, ObjectId, Role};
use tidepool_ddl::{UpgradeStep, upgrade_steps};
use tidepool_query::{Host, OutputColumn};
use tidepool_txn::{EngineError, Interrupt, TableLockMode};
use tidepool_types::{Context, Result, SqlError, Value};
use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::shared::despite_recovery;
use crate::{Client, Formats, Identity, Session, Severity};

/// In place of whatever the database sets.
const SETTINGS: [(&str, &str); 6] = [
    ("role", "none"),
    ("transaction_timeout", "0"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("session_replication_role", "origin"),
    ("tidepool.confine_code", "on"),
];
/// What functions often rely on, though they are declared immutable. An index is rebuilt with its owner's.
const OWNERS_SETTINGS: [&str; 4] = ["search_path", "timezone", "datestyle", "intervalstyle"];
/// For a step that a recovery or a deadlock has ended, or whose table is in use.
const TRIES: usize = 3;
/// Lets a short transaction leave a table.
const PAUSE: Duration = Duration::from_millis(25);
/// For a table that a function reads. Its holder may be a prepared transaction, which someone must log in to finish.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// The steps that have waited in vain for a lock on this node, with their databases, and when each last gave up.
#[derive(Default)]
pub(crate) struct BlockedSteps(Mutex<Vec<((ObjectId, UpgradeStep), Instant)>>);

impl BlockedSteps {
    fn note(&self, step: (ObjectId, UpgradeStep)) {
        let mut steps = self.0.lock();
        steps.retain(|it| it.0 != step);
        steps.push((step, Instant::now()));
    }

    fn gave_up_since(&self, step: (ObjectId, UpgradeStep), since: Instant) -> bool {
        self.0.lock().iter().any(|it| it.0 == step && it.1 > since)
    }
}

impl Session {
    /// The first connection to a database has the work done, and those that come meanwhile wait for it.
    /// What fails, as on a full disk or a table in use, is left for the next. Until then no query relies on it.
    pub async fn upgrade_tables(&mut self) {
        if self.settings.is_standby {
            return;
        }
        let mut problem = None;
        for step in upgrade_steps(self.environment()) {
            let tries = if problem.is_none() { TRIES } else { 1 };
            problem = problem.or(self.upgrade_aside(step, tries).await.err());
        }
        if let Some(problem) = problem {
            // The client may have no right to the rows that an error quotes.
            let message = "a table could not be upgraded; see the node's log";
            self.notice(Severity::Warning, &SqlError::new(problem.state, message));
        }
    }

    /// For a session that only checks the table's indexes.
    pub fn take_owners_settings(&mut self, table: ObjectId) {
        for (name, value) in owners_settings(&self.catalog.last_seen(), table).unwrap_or_default() {
            // A login passes over a stored value that is no longer valid, too.
            _ = self.set(&name, Some(&value), false);
        }
    }

    /// In a session of its own. The owners' functions must not run under settings that any client
    /// can choose, and a client that stops waiting must not undo the work.
    async fn upgrade_aside(&self, step: UpgradeStep, tries: usize) -> Result<()> {
        let random = || self.context.random_bytes();
        let identity = Identity {
            role: Role { superuser: true, ..Role::new(ObjectId::FIRST_ROLE, "tidepool".into()) }
                .into(),
            database: self.login.database,
            address: None,
            cancel_secret: random().into(),
            seed: [random(), random()].as_flattened().try_into().expect("it has 32 bytes"),
        };
        let mut settings = owners_settings(&self.catalog.last_seen(), step.table)
            .filter(|_| step.only_rebuilds_an_index())
            .unwrap_or_default();
        settings.extend(SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())));
        let mut own = Session::start(&self.thread, Rc::new(NoClient), identity, &settings).await?;
        let interrupt = own.interrupt().clone();
        let mut work = pin!(async {
            match own.upgrade_step(step, None, tries).await {
                Err(error) if !may_pass(&error) => {
                    own.upgrade_step(step, Some(&error), TRIES).await
                }
                outcome => outcome,
            }
        });
        poll_fn(|context| {
            Interrupt::govern(Some(interrupt.clone()), || work.as_mut().poll(context))
        })
        .await
    }

    async fn upgrade_step(
        &mut self,
        step: UpgradeStep,
        failure: Option<&SqlError>,
        most_tries: usize,
    ) -> Result<()> {
        let (node, key) = (self.thread.node.clone(), (self.login.database, step));
        let (blocked, began) = (&node.blocked_upgrades, Instant::now());
        for tries in 1.. {
            self.open_block();
            self.block.modes = Default::default();
            let upgrading = async {
                despite_recovery(async || self.catalog.current().await).await?;
                self.begin(None).await?;
                // Another connection's step may take long, so this wait alone has no timeout.
                let lock = self.login.database.upgrade_lock();
                self.transaction().hold_table_lock(lock, TableLockMode::Exclusive, true).await?;
                // Or each login in the queue would wait for the same lock in its turn.
                if blocked.gave_up_since(key, began) {
                    return Err(EngineError::StatementTimeout.into());
                }
                let alarm = Alarm::for_locks(self.interrupt().clone(), LOCK_PATIENCE);
                let outcome = alarm.watch(pin!(tidepool_ddl::upgrade(self, step, failure))).await;
                if self.interrupt().check() == Err(EngineError::StatementTimeout) {
                    blocked.note(key);
                }
                outcome?;
                tidepool_base::await_apart!(self.commit())
            };
            let Err::<(), SqlError>(error) = upgrading.await else { break };
            self.roll_back().await;
            let catalog = self.catalog.last_seen();
            tracing::warn!(table = catalog.name_of(step.table), %error, "could not upgrade a table");
            let is_in_use = error.engine == Some(EngineError::WouldWait);
            if tries == most_tries || !is_in_use && !error.state.as_str().starts_with("40") {
                return Err(error);
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }
}

fn owners_settings(catalog: &Catalog, table: ObjectId) -> Option<Vec<(String, String)>> {
    let table = catalog.table(table)?;
    let owner = catalog.role(table.access.owner)?;
    let here = catalog.database(catalog.own_database())?.settings.iter();
    let here = here.filter(|it| it.0 == owner.id).map(|it| (it.1.clone(), it.2.clone()));
    let all = owner.settings.iter().cloned().chain(here);
    Some(all.filter(|it| OWNERS_SETTINGS.contains(&&*it.0.to_ascii_lowercase())).collect())
}

/// Whether it is of the cluster or its resources, and not of the table's rows.
fn may_pass(error: &SqlError) -> bool {
    error.engine.is_some() || ["08", "40", "53", "57", "58"].contains(&&error.state.as_str()[..2])
}

struct NoClient;

impl Client for NoClient {
    fn row(&self, _: &[Value], _: &[OutputColumn], _: &Formats, _: &Context) -> Result<()> {
        Ok(())
    }
}

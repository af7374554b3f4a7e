//! Brings the tables of an earlier release up to date, before a connection's first statement.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use tidepool_catalog::{ObjectId, Role};
use tidepool_ddl::{tables_to_upgrade, tables_with_old_answers};
use tidepool_query::OutputColumn;
use tidepool_txn::Interrupt;
use tidepool_types::{Context, Result, SqlError, Value};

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
/// For a step that a recovery or a deadlock has ended.
const TRIES: usize = 3;

impl Session {
    /// The first connection to a database has the work done, and those that come meanwhile wait for it.
    /// What fails, as on a full disk, is left for the next. Until then no query relies on it.
    pub async fn upgrade_tables(&mut self) {
        let catalog = self.catalog.last_seen();
        if self.settings.is_standby
            || tables_to_upgrade(&catalog).is_empty()
                && tables_with_old_answers(&catalog).is_empty()
        {
            return;
        }
        if let Err(problem) = self.upgrade_aside().await {
            self.notice(Severity::Warning, &problem);
        }
    }

    /// In a session of its own. The owners' functions must not run under settings that any client
    /// can choose, and a client that stops waiting must not undo the work.
    async fn upgrade_aside(&self) -> Result<()> {
        let random = || self.context.random_bytes();
        let identity = Identity {
            role: Role { superuser: true, ..Role::new(ObjectId::FIRST_ROLE, "tidepool".into()) }
                .into(),
            database: self.login.database,
            address: None,
            cancel_secret: random().into(),
            seed: [random(), random()].as_flattened().try_into().expect("it has 32 bytes"),
        };
        let settings = SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let mut own = Session::start(&self.thread, Rc::new(NoClient), identity, &settings).await?;
        let interrupt = own.interrupt().clone();
        let mut work = pin!(own.upgrade_all());
        poll_fn(|context| {
            Interrupt::govern(Some(interrupt.clone()), || work.as_mut().poll(context))
        })
        .await
    }

    async fn upgrade_all(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        for table in tables_to_upgrade(&self.catalog.last_seen()) {
            outcome = outcome.and(self.upgrade_step(table, Step::ReverseTrees).await);
        }
        for table in tables_with_old_answers(&self.catalog.last_seen()) {
            outcome = outcome.and(match self.upgrade_step(table, Step::Answers).await {
                Err(error) if !may_pass(&error) => {
                    self.upgrade_step(table, Step::GiveUp(&error)).await
                }
                step => step,
            });
        }
        // The client may have no right to the rows that an error quotes.
        outcome.map_err(|it| {
            SqlError::new(it.state, "a table could not be upgraded; see the node's log")
        })
    }

    async fn upgrade_step(&mut self, table: ObjectId, step: Step<'_>) -> Result<()> {
        for tries in 1.. {
            self.open_block();
            self.block.modes = Default::default();
            let upgrading = async {
                despite_recovery(async || self.catalog.current().await).await?;
                self.begin(None).await?;
                match step {
                    Step::ReverseTrees => tidepool_ddl::upgrade(self, table).await?,
                    Step::Answers => tidepool_ddl::recompute_answers(self, table).await?,
                    Step::GiveUp(error) => {
                        tidepool_ddl::give_up_answers(self, table, error).await?
                    }
                }
                tidepool_base::await_apart!(self.commit())
            };
            let Err::<(), SqlError>(error) = upgrading.await else { break };
            self.roll_back().await;
            let catalog = self.catalog.last_seen();
            tracing::warn!(table = catalog.name_of(table), %error, "could not upgrade a table");
            if tries == TRIES || !error.state.as_str().starts_with("40") {
                return Err(error);
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Step<'a> {
    ReverseTrees,
    Answers,
    GiveUp(&'a SqlError),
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

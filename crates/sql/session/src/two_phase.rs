//! PREPARE TRANSACTION, COMMIT PREPARED, ROLLBACK PREPARED and `pg_prepared_xacts`.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use tidepool_catalog::{Catalog, Column, ObjectId, VirtualSource, VirtualTable};
use tidepool_query::Host;
use tidepool_txn::prepared::{Heading, Label};
use tidepool_txn::{Engine, EngineError, Isolation, list_prepared};
use tidepool_types::{Result, Type, Value, bail, sql_error};

use crate::block::Phase;
use crate::{Outcome, Session, Severity};

const MOST_NAME_BYTES: usize = 199;
/// After counting, a node takes this share of the free places without counting again.
const SHARES_OF_ROOM: i32 = 64;
/// A manager that is at work finishes its transactions sooner, so they don't pile up.
const LINGERING_MICROSECONDS: i64 = 1_000_000;

impl Session {
    /// Ends the block whatever the outcome.
    pub(crate) async fn prepare_transaction(&mut self, name: &str) -> Result<Outcome> {
        self.refuse_on_standby("PREPARE TRANSACTION")?;
        if self.block.phase == Phase::Implicit {
            let warning =
                sql_error!(NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
            self.notice(Severity::Warning, &warning);
        }
        if !self.block.is_in_block() {
            return tidepool_base::await_apart!(self.commit()).map(|()| Outcome::done("ROLLBACK"));
        }
        if let Err(error) = self.prepare_work(name).await {
            let error = self.end_if_in_doubt(error);
            self.roll_back().await;
            return Err(error);
        }
        self.transaction = None;
        self.request.note_prepared(name);
        self.client.note_commit();
        self.leave_block().await;
        Ok(Outcome::done("PREPARE TRANSACTION"))
    }

    async fn prepare_work(&mut self, name: &str) -> Result<()> {
        self.begin(None).await?;
        self.portals.unnamed = None;
        if self.catalog.has_firings() {
            tidepool_query::work_off_deferred(self, true).await?;
        }
        if self.portals.has_new_held() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot PREPARE a transaction that has created a cursor WITH HOLD"
            );
        } else if name.len() > MOST_NAME_BYTES {
            bail!(INVALID_PARAMETER_VALUE, "transaction identifier \"{name}\" is too long");
        } else if self.notifications.mark() > 0 {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot PREPARE a transaction that has executed LISTEN, UNLISTEN, or NOTIFY"
            );
        } else if self.advisory.shares_any_with(self.transaction()) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot PREPARE while holding both session-level and transaction-level locks on the same object"
            );
        }
        self.portals.close_after(0);
        self.take_place_among_prepared().await?;
        self.check_role().await?;
        self.patiently(Session::vouch_for_locks).await?;
        self.catalog
            .prepare(self.transaction(), name, self.binder.role(), crate::clock::now())
            .await
    }

    /// Each keeps its pages cached, and adds to every recovery. Nodes that count at once may pass the limit by a little.
    async fn take_place_among_prepared(&self) -> Result<()> {
        let credit = &self.thread.node.preparing_credit;
        let lacks_memory = self.thread.node.gauge.shortage().is_some_and(|it| it.is_severe);
        if credit.fetch_sub(1, Relaxed) > 0 && !lacks_memory {
            return Ok(());
        }
        let most: i32 =
            self.settings.get("max_prepared_transactions").parse().expect("it is a constant");
        let listing = list_prepared(self.thread.catalog.engine());
        let all = self.transaction().wait_for(listing).await??;
        let room = most - all.len() as i32;
        credit.store(room / SHARES_OF_ROOM, Relaxed);
        let lingers =
            |label: &Label| label.prepared_at < crate::clock::now() - LINGERING_MICROSECONDS;
        let error = if room <= 0 {
            sql_error!(OUT_OF_MEMORY, "maximum number of prepared transactions reached")
        } else if lacks_memory && all.iter().any(|(_, heading)| lingers(&heading.label)) {
            sql_error!(OUT_OF_MEMORY, "the node has no memory for more prepared transactions")
        } else {
            return Ok(());
        };
        Err(error.with_hint("Finish some of those in pg_prepared_xacts."))
    }

    pub(crate) async fn finish_prepared(&mut self, name: &str, commits: bool) -> Result<Outcome> {
        let command = if commits { "COMMIT PREPARED" } else { "ROLLBACK PREPARED" };
        self.refuse_on_standby(command)?;
        if self.block.is_in_block() {
            bail!(ACTIVE_SQL_TRANSACTION, "{command} cannot run inside a transaction block");
        } else if self.block.has_queried {
            bail!(ACTIVE_SQL_TRANSACTION, "{command} cannot be executed within a pipeline");
        }
        while let Err(error) = self.try_to_finish(name, commits).await {
            if error.engine != Some(EngineError::DefinitionsChanged) {
                return Err(error);
            }
        }
        self.request.note_finished(name);
        self.client.note_commit();
        self.transaction = None;
        self.leave_block().await;
        Ok(Outcome::done(command))
    }

    async fn try_to_finish(&mut self, name: &str, commits: bool) -> Result<()> {
        let finisher = self.new_transaction(Isolation::ReadCommitted).await?;
        let catalog = self.catalog.current().await?;
        let Some(prepared) = finisher.find_prepared(name).await? else {
            bail!(
                UNDEFINED_OBJECT,
                "prepared transaction with identifier \"{name}\" does not exist"
            );
        };
        self.check_finisher(&catalog, prepared.label())?;
        self.check_role().await?;
        self.catalog.finish_prepared(&finisher, prepared, commits).await
    }

    /// Whether any transaction is prepared that this session could finish.
    pub(crate) async fn may_finish_any(&self) -> Result<bool> {
        let all = list_prepared(self.thread.catalog.engine()).await?;
        let catalog = self.catalog.last_seen();
        Ok(all.iter().any(|(_, heading)| self.check_finisher(&catalog, &heading.label).is_ok()))
    }

    fn check_finisher(&self, catalog: &Catalog, label: &Label) -> Result<()> {
        let role = self.binder.role();
        if label.owner != role.0 && !catalog.is_superuser(role) {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to finish prepared transaction"
            )
            .with_hint("Must be superuser or the user that prepared the transaction."));
        } else if label.database != self.catalog.cache().database().0
            && catalog.database(ObjectId(label.database)).is_some()
        {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "prepared transaction belongs to another database"
            )
            .with_hint(
                "Connect to the database where the transaction was prepared to finish it.",
            ));
        }
        Ok(())
    }
}

pub(crate) fn prepared_view(engine: Rc<dyn Engine>) -> VirtualSource {
    let columns = [
        ("transaction", Type::Xid),
        ("gid", Type::Text),
        ("prepared", Type::TIMESTAMPTZ),
        ("owner", Type::Name),
        ("database", Type::Name),
    ];
    VirtualTable {
        id: ObjectId(12090),
        schema: ObjectId::SYSTEM_SCHEMA,
        name: "pg_prepared_xacts".to_owned(),
        columns: columns.map(|(name, of)| Column::new(name.to_owned(), of)).into(),
        shows_catalog: false,
    }
    .with_rows(move |viewer| {
        let (engine, catalog) = (engine.clone(), viewer.catalog);
        let row = move |(name, heading): (String, Heading)| {
            let Label { transaction_number, prepared_at, owner, database, .. } = heading.label;
            vec![
                transaction_number.map(|number| i64::from(number as u32)).into(),
                name.into(),
                Value::TimestampTz(prepared_at),
                catalog.role(ObjectId(owner)).map(|it| it.name.as_str()).into(),
                catalog.database(ObjectId(database)).map(|it| it.name.as_str()).into(),
            ]
        };
        Box::pin(async move { Ok(list_prepared(&engine).await?.into_iter().map(row).collect()) })
    })
}

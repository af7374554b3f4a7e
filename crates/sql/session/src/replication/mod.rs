//! A session's side of the change feed: the replication protocol's commands, and the SQL functions that do the same.

mod command;
mod functions;
mod stream;

use std::pin::pin;
use std::rc::Rc;

use tidepool_catalog::{Errand, pairing_row};
use tidepool_feed::{HeldSlot, Lsn, NewSlot, Options, Plugin, Presentation, Reader};
use tidepool_query::Host;
use tidepool_txn::{Engine, Isolation, Transaction};
use tidepool_types::{Result, SqlError, Type, Value, bail};

pub use self::command::ReplicationCommand;
use self::command::SnapshotUse;
pub(crate) use self::functions::DECLARED;
pub use self::stream::Stream;
use crate::block::Phase;
use crate::settings::kilobytes;
use crate::statement::column;
use crate::{Formats, Outcome, Session};

#[derive(Default)]
pub(crate) struct Replication {
    /// The client has logged in with `replication=database`.
    is_enabled: bool,
    temporary_slots: Vec<Rc<HeldSlot>>,
    /// Holds the snapshot that the last command has exported.
    exporter: Option<Transaction>,
    /// For `pg_current_wal_lsn`: when a statement began, and what it found.
    position: Option<(i64, Lsn)>,
}

pub enum ReplicationOutcome {
    Done(Outcome),
    Streaming(Box<(Stream, Reader)>),
}

impl Session {
    pub fn enable_replication(&mut self) -> Result<()> {
        if !(self.login.role.superuser || self.login.role.can_replicate) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be superuser or replication role to start walsender"
            );
        }
        self.replication.is_enabled = true;
        Ok(())
    }

    /// Call this for every simple query.
    #[inline]
    pub fn replication_command(&mut self, text: &str) -> Result<Option<Box<ReplicationCommand>>> {
        if !self.replication.is_enabled {
            return Ok(None);
        }
        self.replication.exporter.take().into_iter().for_each(|exporter| exporter.rollback());
        let Some(command) = ReplicationCommand::parse(text)? else { return Ok(None) };
        self.start_statement();
        self.show_working(text);
        tracing::info!(user = ?self.login.role.name, ?command, "replication command");
        Ok(Some(Box::new(command)))
    }

    pub async fn replicate(&mut self, command: ReplicationCommand) -> Result<ReplicationOutcome> {
        // As in PostgreSQL, these commands are no statements.
        self.alarm.restart(None);
        self.block.refuse_in_failure()?;
        self.make_final().await?;
        self.catalog.current().await?;
        let tag = match command {
            ReplicationCommand::IdentifySystem => {
                let position = tidepool_feed::stored_position(self.engine()).await?;
                let cluster = self.thread.courier.as_ref().map_or(0, |courier| courier.cluster().0);
                self.answer([
                    ("systemid", Type::Text, (cluster >> 1).to_string().into()),
                    ("timeline", Type::Int4, 1.into()),
                    ("xlogpos", Type::Text, position.to_string().into()),
                    ("dbname", Type::Text, self.catalog.last_seen().database_name().into()),
                ])?;
                "IDENTIFY_SYSTEM"
            }
            ReplicationCommand::CreateSlot { name, plugin, lifetime, snapshot } => {
                self.check_snapshot_use(snapshot)?;
                self.begin(None).await?;
                let alarm = self.alarm.clone();
                let (position, exported) =
                    alarm.watch(pin!(self.create_slot(&name, &plugin, lifetime, snapshot))).await?;
                self.answer([
                    ("slot_name", Type::Text, name.into()),
                    ("consistent_point", Type::Text, position.to_string().into()),
                    ("snapshot_name", Type::Text, exported.into()),
                    ("output_plugin", Type::Text, plugin.into()),
                ])?;
                "CREATE_REPLICATION_SLOT"
            }
            ReplicationCommand::DropSlot { name, waits } => {
                self.drop_slot(&name, waits).await.map(|()| "DROP_REPLICATION_SLOT")?
            }
            ReplicationCommand::Start { name, position, options } => {
                if self.block.phase == Phase::Explicit {
                    bail!(
                        ACTIVE_SQL_TRANSACTION,
                        "START_REPLICATION cannot run inside a transaction block"
                    );
                }
                self.sync().await?;
                let slot = self.acquire_slot(&name, false).await?;
                let reader = self.open_reader(&slot, position, &options, |_| ()).await?;
                slot.check_start(position).await?;
                return Ok(ReplicationOutcome::Streaming(Box::new((
                    Stream::new(self, slot, &reader),
                    reader,
                ))));
            }
        };
        Ok(ReplicationOutcome::Done(Outcome::done(tag)))
    }

    fn engine(&self) -> &Rc<dyn Engine> {
        self.thread.catalog.engine()
    }

    fn answer(&self, fields: [(&str, Type, Value); 4]) -> Result<()> {
        let (columns, values): (Vec<_>, Vec<_>) =
            fields.into_iter().map(|(name, of, value)| (column(name, of), value)).unzip();
        self.client.describe_rows(&columns, &Formats::Text);
        self.client.row(&values, &columns, &Formats::Text, &self.context)
    }

    fn check_snapshot_use(&self, snapshot: SnapshotUse) -> Result<()> {
        let (block, is_explicit) = (&self.block, self.block.phase == Phase::Explicit);
        let rule = match snapshot {
            SnapshotUse::Export if is_explicit => {
                "(SNAPSHOT 'export') must not be called inside a transaction"
            }
            SnapshotUse::Use
                if !is_explicit || block.modes.isolation != Isolation::RepeatableRead =>
            {
                "(SNAPSHOT 'use') must be called in a REPEATABLE READ transaction"
            }
            SnapshotUse::Use if block.has_queried || !self.subtransactions.is_empty() => {
                "(SNAPSHOT 'use') must be called before any query or savepoint"
            }
            _ => return Ok(()),
        };
        bail!(ACTIVE_SQL_TRANSACTION, "CREATE_REPLICATION_SLOT ... {rule}")
    }

    fn slot_limit_bytes(&self) -> u64 {
        let limit = kilobytes(self.settings.get("max_slot_wal_keep_size"));
        limit.map_or(NewSlot::UNLIMITED, |kilobytes| kilobytes << 10)
    }

    /// Returns where it starts, and the name of the snapshot if that is exported.
    async fn create_slot(
        &mut self,
        name: &str,
        plugin: &str,
        command::Lifetime { is_temporary, fails_over }: command::Lifetime,
        snapshot: SnapshotUse,
    ) -> Result<(Lsn, Option<String>)> {
        let transaction = self.transaction();
        self.refuse_logical_decoding_on_standby().await?;
        if transaction.written_bytes() > 0
            || transaction.has_spilled()
            || transaction.has_closed_table_lock()
        {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "cannot create logical replication slot in transaction that has performed writes"
            );
        }
        // Every lasting slot of a paired site comes along in a switchover.
        if fails_over
            && (is_temporary
                || Errand::begin(self.engine())?.read(pairing_row(), None).await?.is_none())
        {
            return Err(SqlError::unsupported("a slot's failover")
                .with_hint("Only a lasting slot of a paired site fails over."));
        }
        let (plugin, database, limit_bytes) =
            (Plugin::named(plugin)?, self.login.database, self.slot_limit_bytes());
        let definition =
            NewSlot { name: name.to_owned(), plugin, database, is_temporary, limit_bytes };
        let slot = HeldSlot::create(self.engine(), definition, self.login.process_id).await?;
        let earliest = slot.await_earlier_writers(transaction).await?;

        let reader = match snapshot {
            SnapshotUse::Use => transaction.clone(),
            _ => self.new_transaction(Isolation::RepeatableRead).await?,
        };
        self.block.has_queried |= snapshot == SnapshotUse::Use;
        reader.fix_snapshot().await?;
        let moment = self.catalog.export_snapshot(&reader).await?;
        let position = slot.start_after(moment, earliest).await?;
        self.note_committed_part();
        slot.read().await?;
        match is_temporary {
            true => self.replication.temporary_slots.push(Rc::new(slot)),
            false => slot.release().await,
        }
        self.replication.exporter = Some(reader).filter(|_| snapshot == SnapshotUse::Export);
        Ok((position, self.replication.exporter.as_ref().map(|_| format!("{:016X}", moment.0))))
    }

    async fn refuse_logical_decoding_on_standby(&self) -> Result<()> {
        self.check_role().await?;
        if self.settings.is_standby {
            bail!(FEATURE_NOT_SUPPORTED, "logical decoding cannot be used while in recovery");
        }
        Ok(())
    }

    async fn acquire_slot(&self, name: &str, waits: bool) -> Result<Rc<HeldSlot>> {
        // At a site that is stepping down, they are being packed.
        self.refuse_logical_decoding_on_standby().await?;
        match self.replication.temporary_slots.iter().find(|slot| slot.name() == name) {
            Some(own) => Ok(own.clone()),
            None => HeldSlot::acquire(self.engine(), name, self.login.process_id, waits)
                .await
                .map(Rc::new),
        }
    }

    async fn drop_slot(&mut self, name: &str, waits: bool) -> Result<()> {
        self.acquire_slot(name, waits).await?.remove().await?;
        self.note_committed_part();
        self.replication.temporary_slots.retain(|slot| slot.name() != name);
        Ok(())
    }

    fn require_own_slot(&self, name: &str, database: tidepool_catalog::ObjectId) -> Result<()> {
        if database != self.login.database {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "replication slot \"{name}\" was not created in this database"
            );
        }
        Ok(())
    }

    async fn open_reader(
        &self,
        slot: &Rc<HeldSlot>,
        position: Lsn,
        given: &[(String, Option<String>)],
        limit: impl FnOnce(&mut Options),
    ) -> Result<Reader> {
        let NewSlot { name, plugin, database, limit_bytes, .. } = slot.read().await?.definition;
        self.require_own_slot(&name, database)?;
        if limit_bytes != self.slot_limit_bytes() {
            slot.set_limit(self.slot_limit_bytes()).await?;
        }
        let mut viewer = self.environment().viewer;
        viewer.catalog = self.catalog.current().await?.with([]);
        let mut options = Options::parse(plugin, given, &viewer.catalog)?;
        limit(&mut options);
        let presentation = Presentation {
            viewer,
            time_zone: self.context.time_zone.clone(),
            styles: self.context.styles,
            encoding: self.context.client_encoding,
            clock: crate::clock::now,
        };
        Reader::open(slot.clone(), position, options, presentation).await
    }
}

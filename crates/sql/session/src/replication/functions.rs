//! PostgreSQL's functions for slots and positions.

use std::sync::Arc;

use tidepool_base::Row;
use tidepool_catalog::FeedEvent;
use tidepool_feed::{HeldSlot, Lsn, Message, Options, Plugin, current_position, stored_position};
use tidepool_query::{Host, HostFunction};
use tidepool_txn::Isolation;
use tidepool_types::{RecordType, Result, SqlError, Type, Value, Volatility, bail, sql_error};

use super::command::SnapshotUse;
use crate::Session;

const fn function(name: &'static str, signature: &'static str) -> HostFunction {
    HostFunction { name, signature, volatility: Volatility::Volatile, strict: true, author: None }
}

const fn of_changes(name: &'static str, signature: &'static str) -> HostFunction {
    HostFunction { strict: false, ..function(name, signature) }
}

const TEXTS: &str = "name, pg_lsn, int4, text...? -> setof (lsn pg_lsn, xid xid, data text)";
const BYTES: &str = "name, pg_lsn, int4, text...? -> setof (lsn pg_lsn, xid xid, data bytea)";

pub(crate) const DECLARED: &[HostFunction] = &[
    function(
        "pg_create_logical_replication_slot",
        "name, name, bool?, bool?, bool? -> (slot_name name, lsn pg_lsn)",
    ),
    function("pg_current_wal_flush_lsn", "-> pg_lsn"),
    function("pg_current_wal_insert_lsn", "-> pg_lsn"),
    function("pg_current_wal_lsn", "-> pg_lsn"),
    function("pg_drop_replication_slot", "name -> void"),
    function("pg_last_wal_receive_lsn", "-> pg_lsn"),
    function("pg_last_wal_replay_lsn", "-> pg_lsn"),
    function("pg_logical_emit_message", "bool, text, bytea, bool? -> pg_lsn"),
    function("pg_logical_emit_message", "bool, text, text, bool? -> pg_lsn"),
    of_changes("pg_logical_slot_get_binary_changes", BYTES),
    of_changes("pg_logical_slot_get_changes", TEXTS),
    of_changes("pg_logical_slot_peek_binary_changes", BYTES),
    of_changes("pg_logical_slot_peek_changes", TEXTS),
    function("pg_replication_slot_advance", "name, pg_lsn -> (slot_name name, end_lsn pg_lsn)"),
];

fn record_type<const COUNT: usize>(fields: [(&str, Type); COUNT]) -> Arc<RecordType> {
    RecordType::anonymous(fields.map(|(name, of)| (name.into(), of)).into())
}

fn slot_at(name: &Value, field: &str, position: Lsn) -> Value {
    Value::record(
        record_type([("slot_name", Type::Name), (field, Type::Lsn)]),
        vec![name.clone(), position.into()],
    )
}

impl Session {
    /// One of [`DECLARED`].
    pub(crate) async fn call_feed_function(
        &mut self,
        function: &str,
        arguments: &[Value],
    ) -> Result<Value> {
        if function.contains("_slot") {
            let catalog = self.catalog.current().await?;
            if !catalog
                .role(self.binder.role())
                .is_some_and(|role| role.superuser || role.can_replicate)
            {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "must be superuser or replication role to use replication slots"
                );
            }
        }
        match (function, arguments) {
            ("pg_last_wal_receive_lsn" | "pg_last_wal_replay_lsn", _) => Ok(Value::Null),
            (_, []) => self.position_for_statement().await.map(Value::from),
            // It is durable whether or not `flush` asks for that.
            ("pg_logical_emit_message", [is_transactional, prefix, content, ..]) => {
                let content =
                    content.as_str().map(str::as_bytes).or_else(|_| content.as_bytes())?;
                self.emit_message(is_transactional.is_true(), prefix.as_str()?, content)
                    .await
                    .map(Value::from)
            }
            ("pg_create_logical_replication_slot", [name, plugin, flags @ ..]) => {
                if flags.get(1).is_some_and(Value::is_true) {
                    return Err(SqlError::unsupported("two_phase decoding"));
                }
                let [is_temporary, fails_over] =
                    [0, 2].map(|at| flags.get(at).is_some_and(Value::is_true));
                let (start, _) = self
                    .create_slot(
                        name.as_str()?,
                        plugin.as_str()?,
                        super::command::Lifetime { is_temporary, fails_over },
                        SnapshotUse::Nothing,
                    )
                    .await?;
                Ok(slot_at(name, "lsn", start))
            }
            ("pg_drop_replication_slot", [name]) => {
                self.drop_slot(name.as_str()?, false).await.map(|()| Value::Void)
            }
            ("pg_replication_slot_advance", [name, target]) => Ok(slot_at(
                name,
                "end_lsn",
                self.advance_slot(name.as_str()?, Lsn(*target.as_lsn()?)).await?,
            )),
            _ => self.slot_changes(function, arguments).await,
        }
    }

    /// Each call waits for the capture, and a query may make one for each of its rows. A routine may commit in between.
    async fn position_for_statement(&mut self) -> Result<Lsn> {
        let known = self
            .replication
            .position
            .filter(|it| it.0 == self.statement_began && self.calls.routine_depth == 0);
        let position = match known {
            Some((_, position)) => position,
            None => current_position(self.engine()).await?,
        };
        self.replication.position = Some((self.statement_began, position));
        Ok(position)
    }

    async fn emit_message(
        &mut self,
        is_transactional: bool,
        prefix: &str,
        content: &[u8],
    ) -> Result<Lsn> {
        self.refuse_on_standby("pg_logical_emit_message()")?;
        if prefix.len() + content.len() > Row::MAX_BYTES {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a logical decoding message may have at most {} bytes",
                Row::MAX_BYTES
            );
        }
        let (database, prefix, content) =
            (self.login.database, prefix.to_owned(), content.to_vec());
        let transaction = match is_transactional {
            true => self.transaction().clone(),
            false => self.new_transaction(Isolation::ReadCommitted).await?,
        };
        if self.catalog.feed_scope(&transaction).await?.is_some() {
            FeedEvent::Message { database, is_transactional, prefix, content }
                .record(&transaction)?;
        }
        let position = stored_position(self.engine()).await?;
        if !is_transactional {
            transaction.commit().await?;
            self.note_committed_part();
        }
        Ok(position)
    }

    /// No rollback moves the slot back, so from here on no error may say that nothing was done.
    async fn consume(&mut self, slot: &HeldSlot, position: Lsn) -> Result<()> {
        if position > slot.read().await?.confirmed {
            slot.confirm(position, None).await?;
            self.note_committed_part();
        }
        Ok(())
    }

    async fn advance_slot(&mut self, name: &str, target: Lsn) -> Result<Lsn> {
        if target == Lsn::default() {
            bail!(INVALID_PARAMETER_VALUE, "invalid target WAL LSN");
        }
        let slot = self.acquire_slot(name, false).await?;
        let stored = slot.read().await?;
        self.require_own_slot(name, stored.definition.database)?;
        let (least, target) =
            (stored.confirmed, target.min(current_position(self.engine()).await?));
        if target < least {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot advance replication slot to {target}, minimum is {least}"
            );
        }
        slot.note_skip(target).await?;
        self.consume(&slot, target).await?;
        slot.release().await;
        Ok(target)
    }

    /// `pg_logical_slot_get_changes` and its kin.
    async fn slot_changes(&mut self, function: &str, arguments: &[Value]) -> Result<Value> {
        let ([name, until, most], rest) = arguments.split_first_chunk().expect("it is declared so");
        let (pairs, []) = rest.as_chunks() else {
            bail!(FEATURE_NOT_SUPPORTED, "array must have even number of elements");
        };
        if name.is_null() || rest.iter().any(Value::is_null) {
            bail!(NULL_VALUE_NOT_ALLOWED, "the slot's name and options must not be null");
        }
        let text = |value: &Value| value.to_text(&self.context);
        let options =
            Vec::from_iter(pairs.iter().map(|[name, value]| (text(name), Some(text(value)))));
        let (slot, is_binary) =
            (self.acquire_slot(name.as_str()?, false).await?, function.contains("binary"));
        if !is_binary && slot.read().await?.definition.plugin == Plugin::PgOutput {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "logical decoding output plugin \"pgoutput\" produces binary output, but function \"{function}\" expects textual data"
            );
        }
        let end = current_position(self.engine()).await?;
        let limit = |options: &mut Options| {
            options.until = Some(until.as_lsn().map_or(end, |&until| end.min(Lsn(until))));
            options.most_messages =
                most.as_int().ok().filter(|&most| most > 0).map(|most| most as u64);
        };
        let mut reader = self.open_reader(&slot, Lsn::default(), &options, limit).await?;
        slot.check_start(Lsn::default()).await?;

        let of = record_type([
            ("lsn", Type::Lsn),
            ("xid", Type::Xid),
            ("data", if is_binary { Type::Bytea } else { Type::Text }),
        ]);
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some(messages) = reader.next().await? {
            for Message { position, transaction_id, data } in messages.iter() {
                self.transaction().breathe().await?;
                bytes += data.len() + 8 * size_of::<Value>();
                let data = if is_binary {
                    data.to_vec().into()
                } else {
                    String::from_utf8_lossy(data).as_ref().into()
                };
                rows.push(Value::record(
                    of.clone(),
                    vec![position.into(), transaction_id.into(), data],
                ));
            }
            if bytes > self.memory_limit_bytes() {
                let error = sql_error!(
                    OUT_OF_MEMORY,
                    "the changes take more than the session's limit of memory"
                );
                return Err(error.with_hint("Ask for fewer with upto_nchanges, or stream them."));
            }
        }
        if function.contains("_get_") {
            self.consume(&slot, reader.position()).await?;
        }
        slot.release().await;
        Ok(Value::array(rows))
    }
}

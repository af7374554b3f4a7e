//! Built-in functions that need the session.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tidepool_query::{Host, HostFunction};
use tidepool_txn::{LockMode, Source, WaitPolicy};
use tidepool_types::Volatility::{self, Stable, Volatile};
use tidepool_types::{Result, SqlState, Value, bail, sql_error};

use crate::settings::SERVER_VERSION;
use crate::{Session, Severity, advisory};

const fn function(
    name: &'static str,
    signature: &'static str,
    volatility: Volatility,
) -> HostFunction {
    HostFunction { name, signature, volatility, strict: true, author: None }
}

pub(crate) const DECLARED: &[HostFunction] = &[
    function("current_database", "-> name", Stable),
    function("current_schema", "-> name", Stable),
    function("current_schemas", "bool -> name[]", Stable),
    function("current_setting", "text -> text", Stable),
    function("current_setting", "text, bool -> text", Stable),
    function("current_user", "-> name", Stable),
    function("pg_advisory_lock", "int4, int4 -> void", Volatile),
    function("pg_advisory_lock", "int8 -> void", Volatile),
    function("pg_advisory_lock_shared", "int4, int4 -> void", Volatile),
    function("pg_advisory_lock_shared", "int8 -> void", Volatile),
    function("pg_advisory_unlock", "int4, int4 -> bool", Volatile),
    function("pg_advisory_unlock", "int8 -> bool", Volatile),
    function("pg_advisory_unlock_all", "-> void", Volatile),
    function("pg_advisory_unlock_shared", "int4, int4 -> bool", Volatile),
    function("pg_advisory_unlock_shared", "int8 -> bool", Volatile),
    function("pg_advisory_xact_lock", "int4, int4 -> void", Volatile),
    function("pg_advisory_xact_lock", "int8 -> void", Volatile),
    function("pg_advisory_xact_lock_shared", "int4, int4 -> void", Volatile),
    function("pg_advisory_xact_lock_shared", "int8 -> void", Volatile),
    function("pg_backend_pid", "-> int4", Stable),
    function("pg_blocking_pids", "int4 -> int4[]", Volatile),
    function("pg_database_size", "name -> int8", Volatile),
    function("pg_database_size", "oid -> int8", Volatile),
    function("pg_indexes_size", "regclass -> int8", Volatile),
    function("pg_relation_size", "regclass -> int8", Volatile),
    function("pg_relation_size", "regclass, text -> int8", Volatile),
    function("pg_stat_reset", "-> void", Volatile),
    function("pg_stat_statements_reset", "-> void", Volatile),
    function("pg_table_size", "regclass -> int8", Volatile),
    function("pg_total_relation_size", "regclass -> int8", Volatile),
    function("pg_cancel_backend", "int4 -> bool", Volatile),
    function("pg_client_encoding", "-> name", Stable),
    function("pg_export_snapshot", "-> text", Volatile),
    function("pg_input_is_valid", "text, text -> bool", Stable),
    function("pg_is_in_recovery", "-> bool", Volatile),
    function("pg_isolation_test_session_is_blocked", "int4, int4[] -> bool", Volatile),
    function("pg_listening_channels", "-> setof text", Stable),
    function("pg_notification_queue_usage", "-> float8", Volatile),
    HostFunction { strict: false, ..function("pg_notify", "text, text -> void", Volatile) },
    function("pg_sleep", "float8 -> void", Volatile),
    function("pg_sleep_until", "timestamptz -> void", Volatile),
    function("pg_terminate_backend", "int4 -> bool", Volatile),
    function("pg_terminate_backend", "int4, int8 -> bool", Volatile),
    function("pg_trigger_depth", "-> int4", Stable),
    function("pg_try_advisory_lock", "int4, int4 -> bool", Volatile),
    function("pg_try_advisory_lock", "int8 -> bool", Volatile),
    function("pg_try_advisory_lock_shared", "int4, int4 -> bool", Volatile),
    function("pg_try_advisory_lock_shared", "int8 -> bool", Volatile),
    function("pg_try_advisory_xact_lock", "int4, int4 -> bool", Volatile),
    function("pg_try_advisory_xact_lock", "int8 -> bool", Volatile),
    function("pg_try_advisory_xact_lock_shared", "int4, int4 -> bool", Volatile),
    function("pg_try_advisory_xact_lock_shared", "int8 -> bool", Volatile),
    function("pg_xact_status", "xid8 -> text", Volatile),
    function("txid_status", "int8 -> text", Volatile),
    function("session_user", "-> name", Stable),
    HostFunction { strict: false, ..function("set_config", "text, text, bool -> text", Volatile) },
    function("inet_client_addr", "-> inet", Stable),
    function("inet_client_port", "-> int4", Stable),
    function("tidepool_check_function", "regprocedure -> text[]", Stable),
    function("version", "-> text", Stable),
];

/// What a function learns from, if that is all it does. A VOLATILE one that is not listed may do anything, so
/// the attempt is made final before it.
fn source_of(function: &HostFunction) -> Option<Source> {
    match function.name {
        _ if function.volatility != Volatile => Some(Source::Definitions),
        // These work through the transaction, or on what a rerun point restores.
        "pg_notify" | "pg_is_in_recovery" => Some(Source::Definitions),
        name if name == tidepool_query::INSTEAD_OF.name || name.contains("_advisory_xact_") => {
            Some(Source::Definitions)
        }
        "pg_blocking_pids" | "pg_isolation_test_session_is_blocked" | "tidepool_check_table" => {
            Some(Source::Outside)
        }
        name if name.ends_with("_size") => Some(Source::Outside),
        _ => None,
    }
}

impl Session {
    pub(crate) async fn call_built_in(
        &mut self,
        function: &HostFunction,
        arguments: Vec<Value>,
    ) -> Result<Value> {
        if self.calls.is_sealed && !function.only_reads() {
            return Err(tidepool_query::sealed(format_args!("call {}()", function.name)));
        }
        let is_undone_by_rerun = function.name == "set_config"
            && arguments[0].as_str().is_ok_and(|name| self.may_set_within_attempt(name));
        match source_of(function).or(is_undone_by_rerun.then_some(Source::Definitions)) {
            Some(source) => self.transaction().observe(source).await?,
            None => {
                self.make_final().await?;
                self.transaction().observe(Source::Anything).await?
            }
        }
        if function.volatility == Volatile && function.name != "pg_notify" {
            self.transaction().fix_lent_snapshot().await?;
        }
        Ok(match (function.name, &arguments[..]) {
            (name, [cursor, table, position]) if name == tidepool_query::CURRENT_OF.name => {
                let table = tidepool_catalog::ObjectId(table.as_int()? as u32);
                self.require_cursor(cursor.as_str()?)?;
                let cursor = self.portals.cursor_named(cursor.as_str()?)?;
                Box::pin(cursor.locked_value(table, position.as_int()? as u16)).await?
            }
            (name, [view, old, new]) if name == tidepool_query::INSTEAD_OF.name => {
                let view = tidepool_catalog::ObjectId(view.as_int()? as u32);
                Box::pin(self.fire_instead(view, old, new.clone())).await?
            }
            ("pg_input_is_valid", [text, name]) => {
                Box::pin(self.input_error(text.as_str()?, name.as_str()?)).await?.is_none().into()
            }
            ("current_database", []) => self.catalog.last_seen().database_name().into(),
            ("pg_notify", [channel, payload]) => {
                self.refuse_on_standby("NOTIFY")?;
                self.notifications.notify(
                    channel.as_str().unwrap_or_default(),
                    payload.as_str().unwrap_or_default(),
                )?;
                Value::Void
            }
            ("pg_listening_channels", []) => {
                Value::array(self.notifications.channels().map(Value::from).collect())
            }
            ("pg_notification_queue_usage", []) => 0_f64.into(),
            ("current_schema", []) => {
                let catalog = self.catalog.last_seen();
                catalog.schemas_in_force(self.binder.path(), false).first().copied().into()
            }
            ("current_schemas", [with_implicit]) => {
                let catalog = self.catalog.last_seen();
                let names = catalog.schemas_in_force(self.binder.path(), with_implicit.is_true());
                Value::array(names.into_iter().map(Value::from).collect())
            }
            ("current_setting", [name, may_be_missing @ ..]) => {
                match self.setting(name.as_str()?) {
                    Err(error)
                        if error.state == SqlState::UNDEFINED_OBJECT
                            && may_be_missing == [true.into()] =>
                    {
                        Value::Null
                    }
                    setting => setting?.1.into(),
                }
            }
            ("set_config", [Value::Null, ..]) => {
                bail!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name")
            }
            ("set_config", [name, value, is_local]) => {
                self.set(name.as_str()?, value.as_str().ok(), is_local.is_true())?;
                self.setting(name.as_str()?)?.1.into()
            }
            ("current_user", []) => self.settings.role_name(self.binder.role()).into(),
            ("session_user", []) => self.settings.role_name(self.settings.session_role()).into(),
            ("inet_client_addr", []) => self
                .login
                .address
                .map(|it| Value::Network(tidepool_types::Network::host(it.ip())))
                .into(),
            ("inet_client_port", []) => self.login.address.map(|it| i32::from(it.port())).into(),
            ("pg_backend_pid", []) => self.login.process_id.into(),
            ("pg_blocking_pids", [id]) => self.blocking_pids(id.as_int()? as i32).await,
            ("pg_isolation_test_session_is_blocked", [id, suspects]) => {
                let (blockers, suspects) =
                    (self.blocking_pids(id.as_int()? as i32).await, suspects.as_array()?);
                blockers.as_array()?.elements.iter().any(|it| suspects.elements.contains(it)).into()
            }
            (name @ "pg_stat_statements_reset", []) => {
                self.reset_statistics(name, crate::Inquiry::ResetStatements).await?
            }
            (name @ "pg_stat_reset", []) => {
                self.reset_statistics(name, crate::Inquiry::ResetRelations).await?
            }
            (
                name @ ("pg_database_size"
                | "pg_indexes_size"
                | "pg_relation_size"
                | "pg_table_size"
                | "pg_total_relation_size"),
                _,
            ) => self.size(name, &arguments).await?,
            ("pg_cancel_backend", [id]) => self.signal(id.as_int()? as i32, false).await?,
            ("pg_terminate_backend", [id]) => self.signal(id.as_int()? as i32, true).await?,
            ("pg_terminate_backend", [id, milliseconds]) => {
                self.terminate_within(id.as_int()? as i32, milliseconds.as_int()?).await?
            }
            ("pg_sleep_until", [Value::TimestampTz(end)]) => {
                self.sleep(end.saturating_sub(crate::clock::now()) as f64 / 1e6).await?
            }
            ("pg_client_encoding", []) => self.settings.get("client_encoding").into(),
            ("tidepool_check_function", [id]) => {
                self.survey(tidepool_catalog::ObjectId(id.as_int()? as u32))?
            }
            ("pg_is_in_recovery", []) => self.settings.is_standby.into(),
            (name, [])
                if self.settings.is_standby
                    && tidepool_ddl::ABOUT_TRANSACTIONS.iter().any(|it| it.0 == name) =>
            {
                bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {name}() during recovery")
            }
            ("pg_sleep", [seconds]) => self.sleep(seconds.as_float()?).await?,
            ("pg_export_snapshot", []) => {
                format!("{:016X}", self.catalog.export_snapshot(self.transaction()).await?.0).into()
            }
            ("pg_xact_status" | "txid_status", [id]) => {
                let id = id.as_int().map(|id| id as u64).or_else(|_| id.as_xid8().copied())?;
                let (transaction, is_standby) = (self.transaction(), self.settings.is_standby);
                let status = self.catalog.transaction_status(transaction, id, is_standby);
                Box::pin(status).await?.name().into()
            }
            ("pg_trigger_depth", []) => (self.calls.trigger_depth + self.calls.action_depth).into(),
            ("version", []) => {
                format!("PostgreSQL {SERVER_VERSION} on {}", std::env::consts::ARCH).into()
            }
            (name, _) if name.contains("advisory") => {
                self.advisory_function(name, &arguments).await?
            }
            (name, _) if crate::replication::DECLARED.iter().any(|it| it.name == name) => {
                Box::pin(self.call_feed_function(name, &arguments)).await?
            }
            (name, _) => tidepool_ddl::call_catalog_function(self, name, &arguments).await?,
        })
    }

    pub(crate) async fn sleep(&mut self, seconds: f64) -> Result<Value> {
        // The locks of earlier statements are to be held meanwhile, and their notices seen.
        self.flush().await?;
        let length = Duration::try_from_secs_f64(seconds.clamp(0.0, 1e9)).unwrap_or_default();
        let mut timer = pin!(tokio::time::sleep(length));
        poll_fn(|context| {
            self.interrupt().watch(context.waker())?;
            timer.as_mut().poll(context).map(|()| Ok(Value::Void))
        })
        .await
    }

    async fn advisory_function(&mut self, name: &str, arguments: &[Value]) -> Result<Value> {
        if self.settings.confines_code && !name.contains("_xact_") {
            tidepool_query::Host::require_unrestricted(self, "use a session's advisory locks")?;
        }
        let call = advisory::Call::new(name, arguments, self.login.database)?;
        let (mode, wait) = (call.mode, call.wait);
        if name.contains("unlock") {
            let verified = self.make_final().await?;
            if name.ends_with("unlock_all") {
                return self.advisory.unlock_all(&verified).await.map(|()| Value::Void);
            }
            let was_held = self.advisory.unlock(call, &verified).await?;
            if !was_held {
                let kind = if mode == LockMode::Share { "ShareLock" } else { "ExclusiveLock" };
                self.notice(
                    Severity::Warning,
                    &sql_error!(WARNING, "you don't own a lock of type {kind}"),
                );
                self.flush().await?;
            }
            return Ok(was_held.into());
        }
        if !name.contains("_xact_") {
            self.check_room_for(|| 0)?;
        }
        let transaction = self.transaction().clone();
        let is_locked = self.advisory.lock(&transaction, call).await?;
        Ok(if wait == WaitPolicy::Skip { is_locked.into() } else { Value::Void })
    }
}

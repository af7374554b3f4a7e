//! A session's settings. They roll back with its transactions and savepoints.

mod defaults;
mod definitions;
mod statements;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub(crate) use definitions::SERVER_VERSION;
use definitions::{Definition, PRIVILEGED, REPORTED};
pub(crate) use statements::columns_of;
use tidepool_catalog::{ObjectId, SearchPath};
use tidepool_txn::{Increments, Isolation};
use tidepool_types::{Result, TimeZone, Value, bail};

use crate::control::Modes;
use crate::{Session, Severity};

/// By name in lower case. Roles are kept as their ids, since a name can pass to another role.
type Values = BTreeMap<String, String>;

/// What SET has changed. A copy is a snapshot, and costs no allocation.
#[derive(Clone, Default)]
pub(crate) struct Layers {
    session: Rc<Values>,
    /// Until the end of the transaction, over all else.
    local: Rc<Values>,
}

pub(crate) struct Settings {
    pub layers: Layers,
    /// As the open transaction found them, if it has changed any.
    before: Option<Layers>,
    /// What RESET goes back to: the database's, the role's and the startup packet's.
    initial: Values,
    /// What the client was last told, and whether that may be out of date.
    reported: [Option<String>; REPORTED.len()],
    may_have_changed: bool,
    /// What the reports since the checkpoint have replaced.
    recent_reports: Vec<(usize, Option<String>)>,

    // What the values above come to, for the paths that can't afford a lookup.
    pub is_standby: bool,
    pub default_modes: Modes,
    pub increments: Increments,
    pub transaction_memory_bytes: usize,
    pub statement_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub least_severity: Severity,
    pub is_replica: bool,
    pub memory_limit_bytes: usize,
    pub slow_statement_micros: Option<u64>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            layers: Layers::default(),
            before: None,
            initial: Values::new(),
            reported: Default::default(),
            may_have_changed: true,
            recent_reports: Vec::new(),
            is_standby: false,
            default_modes: Modes::default(),
            increments: Increments::default(),
            transaction_memory_bytes: 0,
            statement_timeout: None,
            idle_in_transaction_timeout: None,
            idle_session_timeout: None,
            least_severity: Severity::Notice,
            is_replica: false,
            memory_limit_bytes: 0,
            slow_statement_micros: None,
        }
    }
}

impl Settings {
    /// In PostgreSQL a small `work_mem` makes a query slower. Here it would make it fail.
    const LEAST_MEMORY_BYTES: u64 = 64 << 20;
    const MOST_MEMORY_BYTES: u64 = 4 << 30;
    const MAX_CUSTOM: usize = 1000;

    fn chosen(&self, key: &str) -> Option<&str> {
        let layers = [&*self.layers.local, &*self.layers.session, &self.initial];
        layers.into_iter().find_map(|values| values.get(key)).map(String::as_str)
    }

    /// The value of a built-in setting, by its name in lower case.
    pub fn get(&self, key: &str) -> &str {
        let default = || Some(definitions::find(key).ok()??.default);
        self.chosen(key).or_else(default).expect("the setting is built in")
    }

    pub fn is_on(&self, key: &str) -> bool {
        self.get(key) == "on"
    }

    fn timeout(&self, key: &str) -> Option<Duration> {
        definitions::milliseconds(self.get(key)).filter(|&it| it > 0).map(Duration::from_millis)
    }

    fn role(&self, key: &str) -> Option<ObjectId> {
        self.chosen(key)?.parse().ok().map(ObjectId)
    }

    /// The reports so far will reach the client.
    pub fn keep_reports(&mut self) {
        self.recent_reports.clear();
    }

    /// Any later ones were taken back along with other output, and must be made again.
    pub fn retract_reports(&mut self) {
        while let Some((position, earlier)) = self.recent_reports.pop() {
            (self.reported[position], self.may_have_changed) = (earlier, true);
        }
    }

    fn edit(&mut self) -> &mut Layers {
        self.before.get_or_insert_with(|| self.layers.clone());
        &mut self.layers
    }
}

impl Session {
    /// The setting's proper name and its value, as SHOW gives them.
    pub(crate) fn setting(&self, name: &str) -> Result<(String, String)> {
        let key = name.to_ascii_lowercase();
        let Some(definition) = definitions::find(name)? else {
            let value =
                self.settings.chosen(&key).ok_or_else(|| definitions::unrecognized(name))?;
            return Ok((name.to_owned(), value.to_owned()));
        };
        let switch = |is_on| if is_on { "on" } else { "off" }.to_owned();
        let value = match definition.name {
            "transaction_isolation" => match self.block.modes.isolation {
                _ if self.block.modes.is_uncommitted => "read uncommitted",
                Isolation::ReadCommitted => "read committed",
                Isolation::RepeatableRead => "repeatable read",
                Isolation::Serializable => "serializable",
            }
            .to_owned(),
            "transaction_read_only" => switch(self.block.modes.read_only),
            "in_hot_standby" => switch(self.settings.is_standby),
            "transaction_deferrable" => switch(self.block.modes.deferrable),
            "is_superuser" => switch(self.catalog.last_seen().is_superuser(self.outer_role())),
            "max_connections" => self.thread.node.limit.to_string(),
            "session_authorization" => self.role_name(self.session_role()),
            "role" => self.settings.role("role").map_or("none".to_owned(), |it| self.role_name(it)),
            _ => self.settings.get(&key).to_owned(),
        };
        Ok((definition.name.to_owned(), value))
    }

    /// A row of `pg_settings` for each built-in setting, in order of name.
    pub(crate) fn setting_rows(&self) -> Vec<Vec<Value>> {
        let row = |definition: &Definition| {
            let key = definition.name.to_ascii_lowercase();
            let (_, shown) = self.setting(&key).expect("the setting is built in");
            let ((value, unit), (default, _)) =
                (definition.in_unit(&shown), definition.in_unit(definition.default));
            let context = match definition.check_changeable() {
                Ok(()) if PRIVILEGED.contains(&definition.name) => "superuser",
                Ok(()) => "user",
                Err(_) => "internal",
            };
            let source = if self.settings.chosen(&key).is_some() { "session" } else { "default" };
            vec![
                definition.name.into(),
                value.into(),
                unit.into(),
                context.into(),
                definition.type_name().into(),
                source.into(),
                default.into(),
            ]
        };
        definitions::in_order().map(row).collect()
    }

    /// Changes a setting, or with no value resets it.
    pub(crate) fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let (key, definition) = (name.to_ascii_lowercase(), definitions::find(name)?);
        self.check_privilege(&key, self.scope.role)?;
        let value = match (value, definition) {
            (Some(value), _) => self.normalize(definition, value)?,
            (None, Some(definition))
                if key.starts_with("transaction_") && key != "transaction_timeout" =>
            {
                self.settings.get(&format!("default_{}", definition.name)).to_owned()
            }
            (None, _) => {
                definition.map_or(Ok(()), Definition::check_changeable)?;
                let default = definition.map_or("", |definition| definition.default);
                self.settings.initial.get(&key).map_or(default, String::as_str).to_owned()
            }
        };
        let modes = self.block.modes;
        match key.as_str() {
            "transaction_isolation" => {
                let (isolation, is_uncommitted) =
                    (isolation_named(&value), value == "read uncommitted");
                return self.change_modes(Modes { isolation, is_uncommitted, ..modes });
            }
            "transaction_read_only" => {
                return self.change_modes(Modes { read_only: value == "on", ..modes });
            }
            "transaction_deferrable" => {
                return self.change_modes(Modes { deferrable: value == "on", ..modes });
            }
            "role" | "session_authorization" if self.definer.is_some() => {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "cannot set parameter \"{key}\" within security-definer function"
                )
            }
            "session_authorization" => self.set("role", Some("none"), is_local)?,
            _ => {}
        }
        if definition.is_none() && !self.settings.initial.contains_key(&key) {
            if self.settings.initial.len() > Settings::MAX_CUSTOM {
                bail!(PROGRAM_LIMIT_EXCEEDED, "too many configuration parameters");
            }
            // As in PostgreSQL, a name that was once set stays known, and empty.
            self.settings.initial.insert(key.clone(), String::new());
        }
        let Layers { session, local } = self.settings.edit();
        if is_local {
            Rc::make_mut(local).insert(key, value);
        } else {
            Rc::make_mut(local).remove(&key);
            Rc::make_mut(session).insert(key, value);
        }
        self.apply_settings();
        Ok(())
    }

    fn check_privilege(&self, key: &str, role: ObjectId) -> Result<()> {
        if PRIVILEGED.contains(&key) && !self.catalog.last_seen().is_superuser(role) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{key}\"");
        }
        Ok(())
    }

    /// What to keep for a value, if the session may choose it.
    fn normalize(&self, definition: Option<&Definition>, value: &str) -> Result<String> {
        let Some(definition) = definition else { return Ok(value.to_owned()) };
        let (holder, catalog) = match definition.name {
            "role" if value != "none" => (self.session_role(), self.catalog.last_seen()),
            "session_authorization" => (self.login.id, self.catalog.last_seen()),
            // It may give only a style or only an order, and then keeps the other.
            "DateStyle" => match self.context.styles.with_date_style(value) {
                Some(styles) => return Ok(styles.date_style()),
                None => bail!(
                    INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"DateStyle\": \"{value}\""
                ),
            },
            _ => return definition.normalize(value),
        };
        let Some(role) = catalog.role_named(value) else {
            bail!(INVALID_PARAMETER_VALUE, "role \"{value}\" does not exist");
        };
        let is_member = definition.name == "role" && catalog.is_member(holder, role.id);
        if !(is_member || holder == role.id || catalog.is_superuser(holder)) {
            let what = definition.name.replace('_', " ");
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set {what} \"{value}\"");
        }
        Ok(role.id.to_string())
    }

    /// RESET ALL, which leaves the role alone.
    pub(crate) fn reset_settings(&mut self) {
        let Layers { session, local } = self.settings.edit();
        for values in [session, local] {
            Rc::make_mut(values).retain(|key, _| key == "role" || key == "session_authorization");
        }
        self.apply_settings();
    }

    pub(crate) fn end_settings(&mut self, is_committed: bool) {
        if let Some(before) = self.settings.before.take() {
            let session =
                if is_committed { self.settings.layers.session.clone() } else { before.session };
            self.restore_settings(Layers { session, local: before.local });
        }
    }

    pub(crate) fn restore_settings(&mut self, layers: Layers) {
        let old = std::mem::replace(&mut self.settings.layers, layers);
        let new = &self.settings.layers;
        if !(Rc::ptr_eq(&old.session, &new.session) && Rc::ptr_eq(&old.local, &new.local)) {
            self.apply_settings();
        }
    }

    /// Undoes a function's SET clauses, and any SET LOCAL within it.
    pub(crate) fn restore_local_settings(&mut self, Layers { local, .. }: Layers) {
        self.restore_settings(Layers { session: self.settings.layers.session.clone(), local });
    }

    fn apply_settings(&mut self) {
        let settings = &mut self.settings;
        settings.may_have_changed = true;
        settings.default_modes = Modes {
            isolation: isolation_named(settings.get("default_transaction_isolation")),
            is_uncommitted: settings.get("default_transaction_isolation") == "read uncommitted",
            read_only: settings.is_standby || settings.is_on("default_transaction_read_only"),
            deferrable: settings.is_on("default_transaction_deferrable"),
        };
        settings.increments = match settings.get("tidepool.increments") {
            "locked" => Increments::Locked,
            "deferred" => Increments::Deferred,
            _ => Increments::Committing,
        };
        settings.statement_timeout = settings.timeout("statement_timeout");
        settings.idle_in_transaction_timeout =
            settings.timeout("idle_in_transaction_session_timeout");
        settings.idle_session_timeout = settings.timeout("idle_session_timeout");
        settings.slow_statement_micros =
            definitions::milliseconds(settings.get("log_min_duration_statement"))
                .map(|it| it * 1000);
        settings.least_severity = match settings.get("client_min_messages") {
            "info" => Severity::Notice,
            level => Severity::named(level).unwrap_or(Severity::Info),
        };
        let bytes = definitions::kilobytes(settings.get("work_mem")).unwrap_or(0) << 10;
        settings.memory_limit_bytes =
            bytes.clamp(Settings::LEAST_MEMORY_BYTES, Settings::MOST_MEMORY_BYTES) as usize;
        let bytes = definitions::kilobytes(settings.get("tidepool.transaction_memory"));
        settings.transaction_memory_bytes = (bytes.unwrap_or(0) << 10).clamp(1, 32 << 20) as usize;
        let limit = definitions::kilobytes(settings.get("tidepool.temporary_table_limit"));
        self.catalog.set_temporary_limit(limit.filter(|&it| it > 0).map(|it| it << 10));
        self.alarm.lock_timeout.set(settings.timeout("lock_timeout"));
        let interval = tidepool_types::IntervalStyle::named(settings.get("intervalstyle"));
        let styles = tidepool_types::Styles { interval, ..Default::default() };
        self.context.styles = styles.with_date_style(settings.get("datestyle")).unwrap_or(styles);
        settings.is_replica = settings.get("session_replication_role") == "replica";
        if self.context.time_zone.name() != settings.get("timezone") {
            self.context.time_zone = TimeZone::parse(settings.get("timezone")).unwrap_or_default();
        }
        if let Some(transaction) = &self.transaction {
            transaction.set_memory(settings.transaction_memory_bytes);
            transaction.set_increments(settings.increments);
        }
        self.apply_role();
    }

    pub(crate) fn apply_role(&mut self) {
        let role = self.definer.unwrap_or(self.outer_role());
        self.set_scope(
            role,
            SearchPath::parse(self.settings.get("search_path"), &self.role_name(role))
                .for_role(role),
        );
    }

    /// `session_user`.
    pub(crate) fn session_role(&self) -> ObjectId {
        self.settings.role("session_authorization").unwrap_or(self.login.id)
    }

    /// `current_user` outside any function.
    fn outer_role(&self) -> ObjectId {
        self.settings.role("role").unwrap_or(self.session_role())
    }

    pub(crate) fn role_name(&self, id: ObjectId) -> String {
        self.catalog.last_seen().role(id).map_or_else(|| id.to_string(), |role| role.name.clone())
    }

    /// Gives `report` each setting that clients follow, if it has changed since the last call.
    pub fn report_settings(&mut self, mut report: impl FnMut(&str, &str)) {
        if std::mem::take(&mut self.settings.may_have_changed) {
            self.activity.lock().application = self.settings.get("application_name").to_owned();
            for (position, name) in REPORTED.into_iter().enumerate() {
                let (_, value) = self.setting(name).expect("the setting is built in");
                if self.settings.reported[position].as_ref() != Some(&value) {
                    report(name, &value);
                    let earlier = self.settings.reported[position].replace(value);
                    if self.can_rerun() {
                        self.settings.recent_reports.push((position, earlier));
                    }
                }
            }
        }
    }
}

fn isolation_named(name: &str) -> Isolation {
    match name {
        "serializable" => Isolation::Serializable,
        "repeatable read" => Isolation::RepeatableRead,
        _ => Isolation::ReadCommitted,
    }
}

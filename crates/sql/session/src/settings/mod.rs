//! A session's settings. They roll back with its transactions and savepoints.

mod changes;
mod defaults;
pub(crate) mod definitions;
mod login_rules;
mod statements;

pub(crate) use login_rules::login_rules_view;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub(crate) use self::definitions::{kilobytes, milliseconds};
pub(crate) use definitions::SERVER_VERSION;
use definitions::{
    CONFINE_CODE, Definition, REPORTED, WORK_MEM_LIMIT, WORKER_LIMIT, is_privileged,
};
use tidepool_catalog::{CatalogSession, ObjectId};
use tidepool_query::workers::Parallelism;
use tidepool_txn::{Increments, Isolation};
use tidepool_types::{Result, Styles, Type, Value, bail};

use crate::block::Modes;
use crate::client::{Columns, Keepalive, Severity};
use crate::restore::Restore;
use crate::statement::column;

/// By name in lower case. Roles are kept as their ids, since a name can pass to another role.
/// A copy, such as a savepoint causes, shares the texts.
type Values = BTreeMap<Rc<str>, Rc<str>>;

/// What SET has changed. A copy is a snapshot, and costs no allocation.
#[derive(Clone, Default)]
pub(crate) struct Layers {
    session: Rc<Values>,
    /// Until the end of the transaction, over all else.
    local: Rc<Values>,
}

impl Layers {
    pub fn is_copy_of(&self, other: &Layers) -> bool {
        Rc::ptr_eq(&self.session, &other.session) && Rc::ptr_eq(&self.local, &other.local)
    }
}

pub(crate) struct Settings {
    /// For the roles that settings name, and that may change them.
    catalog: Rc<CatalogSession>,
    login: ObjectId,
    was_superuser_at_login: bool,
    max_connections: usize,

    pub layers: Layers,
    /// As the open transaction found them, if it has changed any.
    before: Option<Layers>,
    /// What RESET goes back to: the database's, the role's and the startup packet's.
    initial: Values,
    /// The application's own names that have joined those since the rerun point.
    recent_names: Vec<Rc<str>>,
    /// Why stored settings no longer apply, until the client is told.
    stale: Vec<tidepool_types::SqlError>,
    /// What the client was last told, and whether that may be out of date.
    reported: [Option<String>; REPORTED.len()],
    may_have_changed: bool,
    /// What the reports since the rerun point have replaced.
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
    pub confines_code: bool,
    pub memory_limit_bytes: usize,
    pub parallelism: Parallelism,
    pub preferences: tidepool_query::Preferences,
    pub slow_statement_micros: Option<u64>,
    pub transaction_timeout: Option<Duration>,
    pub audit: Option<Rc<crate::audit::Policy>>,
    /// The roles that values of `pgaudit.role` have named.
    pub auditors: std::collections::BTreeMap<String, ObjectId>,
    /// Named by settings that the login role may have stored itself, and that therefore replace no other.
    pub further_auditors: Vec<ObjectId>,
}

impl Settings {
    /// Whether the open transaction has set any beyond its own end.
    pub fn has_lasting_changes(&self) -> bool {
        self.before.as_ref().is_some_and(|it| !Rc::ptr_eq(&it.session, &self.layers.session))
    }

    /// In PostgreSQL a small `work_mem` makes a query slower. Here it would make it fail.
    const LEAST_MEMORY_BYTES: u64 = 64 << 20;
    const MOST_MEMORY_BYTES: u64 = 4 << 30;
    const MAX_CUSTOM: usize = 1000;
    /// Of the value of a built-in setting, which is read again and again.
    const MAX_SHORT_BYTES: usize = 64 << 10;

    pub fn new(
        catalog: Rc<CatalogSession>,
        login: &tidepool_catalog::Role,
        max_connections: usize,
    ) -> Settings {
        Settings {
            catalog,
            login: login.id,
            was_superuser_at_login: login.superuser,
            max_connections,
            layers: Layers::default(),
            before: None,
            initial: Values::new(),
            recent_names: Vec::new(),
            stale: Vec::new(),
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
            confines_code: false,
            memory_limit_bytes: 0,
            parallelism: Parallelism::default(),
            preferences: Default::default(),
            slow_statement_micros: None,
            transaction_timeout: None,
            audit: None,
            auditors: Default::default(),
            further_auditors: Vec::new(),
        }
    }

    pub fn chosen(&self, key: &str) -> Option<&str> {
        let layers = [&*self.layers.local, &*self.layers.session, &self.initial];
        layers.into_iter().find_map(|values| values.get(key)).map(|value| &**value)
    }

    /// The value of a built-in setting, by its name in lower case.
    pub fn get(&self, key: &str) -> &str {
        let default = || Some(definitions::find(key).ok()??.default);
        self.chosen(key).or_else(default).expect("the setting is built in")
    }

    /// The same, but no more than a superuser has allowed. A higher value is no error, since dumps and functions bring theirs.
    fn get_within_limit(&self, key: &str) -> &str {
        let (limit, amount): (_, fn(&str) -> Option<u64>) = match key {
            "work_mem" => (self.get(WORK_MEM_LIMIT), kilobytes),
            "max_parallel_workers" => (self.get(WORKER_LIMIT), |it| it.parse().ok()),
            _ => return self.get(key),
        };
        let value = self.get(key);
        if limit != "-1" && amount(limit) < amount(value) { limit } else { value }
    }

    pub fn is_on(&self, key: &str) -> bool {
        self.get(key) == "on"
    }

    fn timeout(&self, key: &str) -> Option<Duration> {
        definitions::milliseconds(self.get(key)).filter(|&it| it > 0).map(Duration::from_millis)
    }

    /// Zero asks for the default. The limits are Linux's.
    fn keepalive(&self) -> Keepalive {
        let number = |key, most: u32| {
            self.chosen(key)?.parse::<u32>().ok().filter(|&it| it > 0).map(|it| it.min(most))
        };
        let time = |key| number(key, 32_767).map(|it| Duration::from_secs(it.into()));
        let usual = Keepalive::default();
        Keepalive {
            idle: time("tcp_keepalives_idle").unwrap_or(usual.idle),
            interval: time("tcp_keepalives_interval").unwrap_or(usual.interval),
            count: number("tcp_keepalives_count", 127).unwrap_or(usual.count),
        }
    }

    fn role(&self, key: &str) -> Option<ObjectId> {
        self.chosen(key)?.parse().ok().map(ObjectId)
    }

    /// About how much memory they hold, along with some `earlier` ones.
    pub fn size_bytes<'a>(&'a self, earlier: impl Iterator<Item = &'a Layers>) -> usize {
        const ENTRY_BYTES: usize = 64;
        let share_of = |text: &Rc<str>| text.len() / Rc::strong_count(text);
        let weigh = |values: &Values| -> usize {
            values.iter().map(|(key, value)| ENTRY_BYTES + share_of(key) + share_of(value)).sum()
        };
        let all = earlier.chain(&self.before).chain([&self.layers]);
        let all = all.flat_map(|it| [&it.session, &it.local]).map(|it| (Rc::as_ptr(it), &**it));
        BTreeMap::from_iter(all).into_values().chain([&self.initial]).map(weigh).sum()
    }

    fn edit(&mut self) -> &mut Layers {
        self.before.get_or_insert_with(|| self.layers.clone());
        &mut self.layers
    }

    /// The setting's proper name and its value, as SHOW gives them.
    pub fn show(&self, modes: Modes, name: &str) -> Result<(String, String)> {
        let key = name.to_ascii_lowercase();
        let Some(definition) = definitions::find(name)? else {
            let value = self.chosen(&key).ok_or_else(|| definitions::unrecognized(name))?;
            return Ok((name.to_owned(), value.to_owned()));
        };
        let switch = |is_on| if is_on { "on" } else { "off" }.to_owned();
        let value = match definition.name {
            "transaction_isolation" => match modes.isolation {
                _ if modes.is_uncommitted => "read uncommitted",
                Isolation::ReadCommitted => "read committed",
                Isolation::RepeatableRead => "repeatable read",
                Isolation::Serializable => "serializable",
            }
            .to_owned(),
            "transaction_read_only" => switch(modes.read_only),
            "in_hot_standby" => switch(self.is_standby),
            "transaction_deferrable" => switch(modes.deferrable),
            "is_superuser" => switch(self.catalog.last_seen().is_superuser(self.outer_role())),
            "max_connections" => self.max_connections.to_string(),
            "session_authorization" => self.role_name(self.session_role()),
            "role" => self.role("role").map_or("none".to_owned(), |it| self.role_name(it)),
            _ => self.get_within_limit(&key).to_owned(),
        };
        Ok((definition.name.to_owned(), value))
    }

    /// A row of `pg_settings` for each built-in setting, in order of name.
    pub fn rows(&self, modes: Modes) -> Vec<Vec<Value>> {
        let row = |definition: &Definition| {
            let key = definition.name.to_ascii_lowercase();
            let (_, shown) = self.show(modes, &key).expect("the setting is built in");
            let ((value, unit), (default, _)) =
                (definition.in_unit(&shown), definition.in_unit(definition.default));
            let context = match definition.check_changeable() {
                Ok(()) if is_privileged(definition.name) => "superuser",
                Ok(()) => "user",
                Err(_) => "internal",
            };
            let source = if self.chosen(&key).is_some() { "session" } else { "default" };
            let initial = self.initial.get(&*key).map_or(definition.default, |it| it);
            let (least, most) = definition
                .range()
                .map(|(least, most)| (least.to_string(), most.to_string()))
                .unzip();
            let choices = definition
                .choices()
                .map(|all| Value::array(all.iter().map(|&it| it.into()).collect()));
            vec![
                definition.name.into(),
                value.into(),
                unit.into(),
                Value::Null,
                // No setting has a description, and `postgres_exporter` takes no null.
                "".into(),
                Value::Null,
                context.into(),
                definition.type_name().into(),
                source.into(),
                least.into(),
                most.into(),
                choices.into(),
                default.into(),
                definition.in_unit(initial).0.into(),
                // None comes from a file.
                Value::Null,
                Value::Null,
                false.into(),
            ]
        };
        definitions::in_order().map(row).collect()
    }

    pub fn check_privilege(&self, key: &str, role: ObjectId) -> Result<()> {
        if is_privileged(key) { self.require_superuser(key, role) } else { Ok(()) }
    }

    /// The same, for a value that is stored. A later release may give an unknown name a meaning, and would trust the value.
    pub fn check_privilege_to_store(&self, key: &str, role: ObjectId) -> Result<()> {
        match definitions::find(key) {
            Ok(None) => self.require_superuser(key, role),
            _ => self.check_privilege(key, role),
        }
    }

    fn require_superuser(&self, key: &str, role: ObjectId) -> Result<()> {
        if !self.catalog.last_seen().is_superuser(role) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{key}\"");
        }
        Ok(())
    }

    /// What to keep for a value, if the session may choose it.
    pub fn normalize(
        &self,
        styles: Styles,
        definition: Option<&Definition>,
        value: &str,
    ) -> Result<String> {
        let Some(definition) = definition else { return Ok(value.to_owned()) };
        if definition.name == "application_name" {
            let length = value.floor_char_boundary(tidepool_catalog::MAX_NAME_BYTES);
            return Ok(value[..length].to_owned());
        } else if value.len() > Self::MAX_SHORT_BYTES {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "value for parameter \"{}\" is too long",
                definition.name
            );
        }
        let (holder, catalog) = match definition.name {
            "role" if value != "none" => (self.session_role(), self.catalog.last_seen()),
            "session_authorization" => (self.login, self.catalog.last_seen()),
            // It may give only a style or only an order, and then keeps the other.
            "DateStyle" => match styles.with_date_style(value) {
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
        let is_superuser = catalog.is_superuser(holder)
            && (definition.name == "role" || self.was_superuser_at_login);
        if !(is_member || holder == role.id || is_superuser) {
            let what = definition.name.replace('_', " ");
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set {what} \"{value}\"");
        }
        Ok(role.id.to_string())
    }

    /// `session_user`.
    pub fn session_role(&self) -> ObjectId {
        self.role("session_authorization").unwrap_or(self.login)
    }

    /// `current_user` outside any function.
    pub fn outer_role(&self) -> ObjectId {
        self.role("role").unwrap_or(self.session_role())
    }

    pub fn role_name(&self, id: ObjectId) -> String {
        self.catalog.last_seen().role(id).map_or_else(|| id.to_string(), |role| role.name.clone())
    }

    pub fn start_with(&mut self, styles: Styles, name: &str, value: &str) -> Result<()> {
        let value = self.normalize(styles, definitions::find(name)?, value)?;
        self.initial.insert(name.to_ascii_lowercase().into(), value.into());
        Ok(())
    }

    /// All that differ from the defaults, the weaker layers first.
    pub fn all_chosen(&self) -> Vec<(String, String)> {
        let all = self.initial.iter().chain(&*self.layers.session).chain(&*self.layers.local);
        all.map(|(key, value)| (key.to_string(), value.to_string())).collect()
    }

    pub fn start_with_all(&mut self, chosen: Vec<(String, String)>) {
        self.initial.extend(chosen.into_iter().map(|(key, value)| (key.into(), value.into())));
    }

    /// Works out what the values come to, after any has changed.
    fn derive(&mut self) {
        self.may_have_changed = true;
        self.default_modes = Modes {
            isolation: isolation_named(self.get("default_transaction_isolation")),
            is_uncommitted: self.get("default_transaction_isolation") == "read uncommitted",
            read_only: self.is_standby || self.is_on("default_transaction_read_only"),
            deferrable: self.is_on("default_transaction_deferrable"),
        };
        self.increments = match self.get("tidepool.increments") {
            "locked" => Increments::Locked,
            "deferred" => Increments::Deferred,
            "lazy" => Increments::Lazy,
            _ => Increments::Committing,
        };
        self.statement_timeout = self.timeout("statement_timeout");
        self.idle_in_transaction_timeout = self.timeout("idle_in_transaction_session_timeout");
        self.idle_session_timeout = self.timeout("idle_session_timeout");
        self.slow_statement_micros =
            definitions::milliseconds(self.get("log_min_duration_statement")).map(|it| it * 1000);
        self.least_severity = match self.get("client_min_messages") {
            "info" => Severity::Notice,
            level => Severity::named(level).unwrap_or(Severity::Info),
        };
        let bytes = definitions::kilobytes(self.get_within_limit("work_mem")).unwrap_or(0) << 10;
        self.memory_limit_bytes =
            bytes.clamp(Settings::LEAST_MEMORY_BYTES, Settings::MOST_MEMORY_BYTES) as usize;
        let bytes = definitions::kilobytes(self.get("tidepool.transaction_memory"));
        self.transaction_memory_bytes = (bytes.unwrap_or(0) << 10).clamp(1, 32 << 20) as usize;
        let count = |key| self.get_within_limit(key).parse::<usize>().unwrap_or(0);
        self.parallelism = Parallelism {
            keeps_functions: false,
            workers: count("max_parallel_workers_per_gather").min(count("max_parallel_workers")),
            maintenance_workers: count("max_parallel_maintenance_workers")
                .min(count("max_parallel_workers")),
            reluctance: self.get("parallel_setup_cost").parse().map_or(1.0, |it: f64| it / 1000.0),
            is_forced: ["debug_parallel_query", "force_parallel_mode"]
                .iter()
                .any(|key| self.get(key) != "off"),
        };
        self.preferences = tidepool_query::Preferences {
            avoids_table_scans: !self.is_on("enable_seqscan"),
            // PostgreSQL could still read any index by a bitmap.
            avoids_index_scans: !self.is_on("enable_indexscan") && !self.is_on("enable_bitmapscan"),
            avoids_searches: !self.is_on("enable_bitmapscan"),
            avoids_sorts: !self.is_on("enable_sort"),
            avoids_hash_joins: !self.is_on("enable_hashjoin"),
            avoids_nested_loops: !self.is_on("enable_nestloop"),
            avoids_pruning: !self.is_on("enable_partition_pruning"),
            avoids_exclusion: self.get("constraint_exclusion") == "off",
            cursor_share: self
                .get("cursor_tuple_fraction")
                .parse()
                .ok()
                .filter(|it: &f64| it.is_finite())
                .unwrap_or(1.0),
        };
        self.is_replica = self.get("session_replication_role") == "replica";
        self.confines_code = self.is_on(CONFINE_CODE);
        self.transaction_timeout = self.timeout("transaction_timeout");
        if let Some(role) = self.catalog.last_seen().role_named(self.get("pgaudit.role")) {
            self.auditors.entry(role.name.clone()).or_insert(role.id);
        }
        self.audit = crate::audit::Policy::of(self).map(Rc::new);
        self.parallelism.keeps_functions = self.audit.is_some();
    }

    /// Tells of those that clients follow and that have changed.
    fn report(&mut self, modes: Modes, may_be_retracted: bool, mut report: impl FnMut(&str, &str)) {
        self.may_have_changed = false;
        for (position, name) in REPORTED.into_iter().enumerate() {
            let (_, value) = self.show(modes, name).expect("the setting is built in");
            if self.reported[position].as_ref() != Some(&value) {
                report(name, &value);
                let earlier = self.reported[position].replace(value);
                if may_be_retracted {
                    self.recent_reports.push((position, earlier));
                }
            }
        }
    }
}

impl Restore for Settings {
    /// The layers, and those that the transaction had found.
    type Mark = (Layers, Option<Layers>);

    fn mark(&mut self) -> Self::Mark {
        self.recent_reports.clear();
        self.recent_names.clear();
        (self.layers.clone(), self.before.clone())
    }

    /// Later reports were taken back along with the other output, and must be made again.
    async fn restore(&mut self, mark: &Self::Mark) {
        (self.layers, self.before) = mark.clone();
        self.recent_names.drain(..).for_each(|name| _ = self.initial.remove(&name));
        while let Some((position, earlier)) = self.recent_reports.pop() {
            (self.reported[position], self.may_have_changed) = (earlier, true);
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

/// The columns of `SHOW name`.
pub(crate) fn columns_of(name: &str) -> Columns {
    let proper = definitions::find(name).ok().flatten().map_or(name, |definition| definition.name);
    let names = if name == "all" { &["name", "setting", "description"][..] } else { &[proper] };
    names.iter().map(|name| column(name, Type::Text)).collect()
}

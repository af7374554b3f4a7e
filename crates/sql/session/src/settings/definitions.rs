//! Every setting, and the values that it takes.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;
use tidepool_types::{Result, SqlError, TimeZone, bail, parse_bool, sql_error};

pub(crate) struct Definition {
    pub name: &'static str,
    pub default: &'static str,
    kind: Kind,
}

enum Kind {
    Text,
    /// Identifiers, with commas between.
    Names,
    Switch,
    Choice(&'static [&'static str]),
    Integer(i64, i64),
    Real,
    Milliseconds,
    /// Or -1, for never.
    Threshold,
    Kilobytes,
    /// Or -1, for none.
    SizeLimit,
    Zone,
    AuditClasses,
    Encoding,
    /// Only the default is supported. It may be spelled with these words, in any order.
    Only(&'static [&'static str]),
    Constant,
}

use Kind::*;

pub(crate) const ISOLATION_LEVELS: &[&str] =
    &["serializable", "repeatable read", "read committed", "read uncommitted"];
const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
    "error",
];
const ON: &[&str] = &["on", "true", "yes", "1"];
const OFF: &[&str] = &["off", "false", "no", "0"];

/// Clients are told of each change to these.
pub(crate) const REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

/// Keeps other roles' code from running with the session's rights. See docs/moving.md.
pub(crate) const CONFINE_CODE: &str = "tidepool.confine_code";

/// Lets a draining node end a busy connection unnoticed. See `retirement.rs`. It is off because a client that
/// does not ignore the failed reset would take it for an unknown outcome. Turn it on for Spring or Hibernate. See journal/unnoticed-drains.md.
pub(crate) const RETIRE_AFTER_COMMIT: &str = "tidepool.retire_after_commit";

/// Whether the audit trail shows strings. See docs/audit-trail.md.
/// Ceilings for `work_mem` and `max_parallel_workers`.
pub(crate) const WORK_MEM_LIMIT: &str = "tidepool.work_mem_limit";
pub(crate) const WORKER_LIMIT: &str = "tidepool.worker_limit";
pub(crate) const AUDIT_CONSTANTS: &str = "tidepool.audit_constants";

/// Whether settings with this before their dot are built in, and not an application's.
pub(crate) fn is_ours(prefix: &str) -> bool {
    ["tidepool", "pgaudit"].iter().any(|it| it.eq_ignore_ascii_case(prefix))
}

/// Only a superuser may choose these: they protect others, or keep watch on the session.
pub(crate) fn is_privileged(key: &str) -> bool {
    key.starts_with("pgaudit.")
        || key == AUDIT_CONSTANTS
        || matches!(key, "log_min_duration_statement" | "log_statement" | "max_slot_wal_keep_size")
        || matches!(key, "session_replication_role" | "tidepool.temporary_table_limit")
        || matches!(key, WORK_MEM_LIMIT | WORKER_LIMIT)
}

const fn setting(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind }
}

pub(crate) const SERVER_VERSION: &str = concat!("15.0 (tidepool ", env!("CARGO_PKG_VERSION"), ")");

static ALL: &[Definition] = &[
    setting("application_name", "", Text),
    setting("check_function_bodies", "on", Switch),
    setting("client_encoding", "UTF8", Encoding),
    setting("client_min_messages", "notice", Choice(MESSAGE_LEVELS)),
    setting("default_transaction_deferrable", "off", Switch),
    setting("default_transaction_isolation", "read committed", Choice(ISOLATION_LEVELS)),
    setting("default_transaction_read_only", "off", Switch),
    setting("idle_in_transaction_session_timeout", "0", Milliseconds),
    setting("idle_session_timeout", "0", Milliseconds),
    setting("lock_timeout", "0", Milliseconds),
    setting("log_min_duration_statement", "-1", Threshold),
    setting("log_statement", "none", Choice(&["none", "ddl", "mod", "all"])),
    setting("max_slot_wal_keep_size", "512GB", SizeLimit),
    setting("pgaudit.log", "none", AuditClasses),
    setting("pgaudit.log_catalog", "on", Switch),
    setting("pgaudit.log_client", "off", Switch),
    setting("pgaudit.log_level", "log", Choice(MESSAGE_LEVELS.split_last().unwrap().1)),
    setting("pgaudit.log_parameter", "off", Switch),
    setting("pgaudit.log_parameter_max_size", "0", Integer(0, (1 << 30) - 1)),
    setting("pgaudit.log_relation", "off", Switch),
    setting("pgaudit.log_rows", "off", Only(OFF)),
    setting("pgaudit.log_statement", "on", Switch),
    setting("pgaudit.log_statement_once", "off", Switch),
    setting("pgaudit.role", "", Text),
    setting("pg_trgm.similarity_threshold", "0.3", Real),
    setting("plpgsql.check_asserts", "on", Switch),
    setting("plpgsql.extra_errors", "none", Only(&["none"])),
    setting("plpgsql.variable_conflict", "error", Only(&["error"])),
    setting("role", "none", Text),
    setting("search_path", "\"$user\", public", Names),
    setting("session_authorization", "", Text),
    setting("statement_timeout", "0", Milliseconds),
    setting("tcp_keepalives_count", "3", Integer(0, i32::MAX as i64)),
    setting("tcp_keepalives_idle", "30", Integer(0, i32::MAX as i64)),
    setting("tcp_keepalives_interval", "10", Integer(0, i32::MAX as i64)),
    setting(AUDIT_CONSTANTS, "off", Switch),
    setting(CONFINE_CODE, "off", Switch),
    setting(
        "tidepool.increments",
        "committing",
        Choice(&["locked", "committing", "deferred", "lazy"]),
    ),
    setting(RETIRE_AFTER_COMMIT, "off", Switch),
    setting("tidepool.temporary_table_limit", "2GB", Kilobytes),
    setting("tidepool.transaction_memory", "16MB", Kilobytes),
    setting(WORK_MEM_LIMIT, "-1", SizeLimit),
    setting(WORKER_LIMIT, "-1", Integer(-1, 1024)),
    setting("TimeZone", "UTC", Zone),
    setting("transaction_deferrable", "off", Switch),
    setting("transaction_isolation", "read committed", Choice(ISOLATION_LEVELS)),
    setting("transaction_read_only", "off", Switch),
    setting("transaction_timeout", "0", Milliseconds),
    setting("wal_sender_timeout", "1min", Milliseconds),
    setting("work_mem", "64MB", Kilobytes),
    // Any other value would change results in a way that we don't offer.
    setting("array_nulls", "on", Only(ON)),
    setting("bytea_output", "hex", Only(&["hex"])),
    setting("DateStyle", "ISO, MDY", Text),
    setting("debug_print_plan", "off", Only(OFF)),
    setting("default_table_access_method", "heap", Only(&["heap"])),
    setting("default_tablespace", "", Only(&["pg_default"])),
    setting(
        "default_text_search_config",
        "pg_catalog.english",
        Only(&["pg_catalog.english", "english"]),
    ),
    setting("default_with_oids", "off", Only(OFF)),
    setting("extra_float_digits", "1", Integer(1, 3)),
    setting("IntervalStyle", "postgres", Choice(tidepool_types::IntervalStyle::NAMES)),
    setting("password_encryption", "scram-sha-256", Only(&["scram-sha-256"])),
    setting("quote_all_identifiers", "off", Only(OFF)),
    setting("session_replication_role", "origin", Choice(&["origin", "replica", "local"])),
    setting("standard_conforming_strings", "on", Only(ON)),
    setting("transform_null_equals", "off", Only(OFF)),
    setting("debug_parallel_query", "off", Choice(&["off", "on", "regress"])),
    setting("force_parallel_mode", "off", Choice(&["off", "on", "regress"])),
    setting("max_parallel_maintenance_workers", "1024", Integer(0, 1024)),
    setting("max_parallel_workers", "1024", Integer(0, 1024)),
    setting("max_parallel_workers_per_gather", "1024", Integer(0, 1024)),
    setting("parallel_setup_cost", "1000", Real),
    // These tune what we don't have, so no value changes a result. Every commit is durable.
    setting("constraint_exclusion", "partition", Choice(&["partition", "on", "off"])),
    setting("gin_pending_list_limit", "4MB", Kilobytes),
    setting("hash_mem_multiplier", "2", Real),
    setting("jit_inline_above_cost", "500000", Real),
    setting("jit_optimize_above_cost", "500000", Real),
    setting("min_parallel_index_scan_size", "512kB", Kilobytes),
    setting("min_parallel_table_scan_size", "8MB", Kilobytes),
    setting("recursive_worktable_factor", "10", Real),
    setting("vacuum_cost_limit", "200", Integer(1, 10_000)),
    setting("vacuum_freeze_min_age", "50000000", Integer(0, 1_000_000_000)),
    setting("maintenance_io_concurrency", "10", Integer(0, 1000)),
    setting("stats_fetch_consistency", "none", Choice(&["none", "cache", "snapshot"])),
    setting("cpu_index_tuple_cost", "0.005", Real),
    setting("cpu_operator_cost", "0.0025", Real),
    setting("cursor_tuple_fraction", "0.1", Real),
    setting("effective_io_concurrency", "1", Integer(0, 1000)),
    setting("enable_async_append", "on", Switch),
    setting("enable_gathermerge", "on", Switch),
    setting("enable_incremental_sort", "on", Switch),
    setting("enable_material", "on", Switch),
    setting("enable_memoize", "on", Switch),
    setting("enable_parallel_append", "on", Switch),
    setting("enable_parallel_hash", "on", Switch),
    setting("enable_partition_pruning", "on", Switch),
    setting("enable_partitionwise_aggregate", "off", Switch),
    setting("enable_partitionwise_join", "off", Switch),
    setting("enable_tidscan", "on", Switch),
    setting("from_collapse_limit", "8", Integer(1, i32::MAX as i64)),
    setting("geqo", "on", Switch),
    setting("geqo_threshold", "12", Integer(2, i32::MAX as i64)),
    setting("jit_above_cost", "100000", Real),
    setting("parallel_leader_participation", "on", Switch),
    setting("temp_buffers", "8MB", Kilobytes),
    setting("cpu_tuple_cost", "0.01", Real),
    setting("deadlock_timeout", "1s", Milliseconds),
    setting("default_toast_compression", "pglz", Choice(&["pglz", "lz4"])),
    setting("default_statistics_target", "100", Integer(1, 10_000)),
    setting("effective_cache_size", "4GB", Kilobytes),
    setting("enable_bitmapscan", "on", Switch),
    setting("enable_hashagg", "on", Switch),
    setting("enable_hashjoin", "on", Switch),
    setting("enable_indexonlyscan", "on", Switch),
    setting("enable_indexscan", "on", Switch),
    setting("enable_mergejoin", "on", Switch),
    setting("enable_nestloop", "on", Switch),
    setting("enable_seqscan", "on", Switch),
    setting("enable_sort", "on", Switch),
    setting("escape_string_warning", "on", Switch),
    setting("jit", "off", Switch),
    setting("join_collapse_limit", "8", Integer(1, i32::MAX as i64)),
    setting("maintenance_work_mem", "64MB", Kilobytes),
    setting("parallel_tuple_cost", "0.1", Real),
    setting(
        "plan_cache_mode",
        "auto",
        Choice(&["auto", "force_generic_plan", "force_custom_plan"]),
    ),
    setting("random_page_cost", "4", Real),
    setting("row_security", "on", Switch),
    setting("seq_page_cost", "1", Real),
    setting("synchronize_seqscans", "on", Switch),
    setting(
        "synchronous_commit",
        "on",
        Choice(&["local", "remote_write", "remote_apply", "on", "off"]),
    ),
    setting("xmloption", "content", Only(&["content"])),
    // Facts.
    setting("autovacuum", "off", Constant),
    setting("hot_standby", "off", Constant),
    setting("wal_level", "logical", Constant),
    setting("max_wal_senders", "100", Constant),
    setting("max_replication_slots", "100", Constant),
    setting("shared_preload_libraries", "", Constant),
    setting("track_commit_timestamp", "off", Constant),
    setting("track_counts", "off", Constant),
    setting("track_activities", "on", Constant),
    setting("archive_mode", "off", Constant),
    setting("cluster_name", "", Constant),
    setting("max_worker_processes", "0", Constant),
    // `pg_recvlogical` gives its files this mode.
    setting("data_directory_mode", "0700", Constant),
    setting("block_size", "8192", Constant),
    setting("fsync", "on", Constant),
    setting("in_hot_standby", "off", Constant),
    setting("integer_datetimes", "on", Constant),
    setting("is_superuser", "off", Constant),
    setting("lc_collate", "C.UTF-8", Constant),
    setting("lc_ctype", "C.UTF-8", Constant),
    setting("lc_messages", "C", Only(&["c", "posix", "en_us.utf-8", "en_us.utf8", "c.utf-8"])),
    setting("lc_monetary", "C", Only(&["c", "posix"])),
    setting("lc_numeric", "C", Only(&["c", "posix"])),
    setting("lc_time", "C", Only(&["c", "posix"])),
    setting("max_connections", "", Constant),
    setting("max_identifier_length", "63", Constant),
    setting("max_index_keys", "32", Constant),
    setting("max_prepared_transactions", "10000", Constant),
    setting("server_encoding", "UTF8", Constant),
    setting("server_version", SERVER_VERSION, Constant),
    setting("server_version_num", "150000", Constant),
    setting("ssl", "on", Constant),
];

const TIME_UNITS: &[(&str, f64)] =
    &[("d", 864e5), ("h", 36e5), ("min", 6e4), ("s", 1e3), ("ms", 1.0), ("us", 1e-3)];
const MEMORY_UNITS: &[(&str, f64)] = &[
    ("TB", 1_073_741_824.0),
    ("GB", 1_048_576.0),
    ("MB", 1024.0),
    ("kB", 1.0),
    ("B", 1.0 / 1024.0),
];

/// `None` for a name of the application's own, which has a dot in it and takes any text.
pub(crate) fn find(name: &str) -> Result<Option<&'static Definition>> {
    static BY_KEY: LazyLock<FxHashMap<String, &Definition>> =
        LazyLock::new(|| ALL.iter().map(|it| (it.name.to_ascii_lowercase(), it)).collect());
    if let Some(found) = BY_KEY.get(name).or_else(|| BY_KEY.get(&name.to_ascii_lowercase())) {
        return Ok(Some(found));
    }
    let is_custom = name.split_once('.').is_some_and(|(prefix, _)| !is_ours(prefix));
    let is_identifier = |part: &str| {
        let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
        part.starts_with(is_letter)
            && part.chars().all(|it| is_letter(it) || it.is_ascii_digit() || it == '$')
    };
    if is_custom && !name.split('.').all(is_identifier) {
        tidepool_types::bail!(INVALID_NAME, "invalid configuration parameter name \"{name}\"");
    }
    if super::login_rules::is_named(name) {
        bail!(
            CANT_CHANGE_RUNTIME_PARAM,
            "parameter \"{name}\" is the whole cluster's, and takes only ALTER SYSTEM and SHOW"
        );
    } else if !is_custom {
        // PostgreSQL's other settings.
        if include_str!("missing.txt").split_whitespace().any(|it| it.eq_ignore_ascii_case(name)) {
            return Err(SqlError::unsupported(format_args!("the setting {name}")));
        }
        return Err(unrecognized(name));
    }
    Ok(None)
}

pub(crate) fn in_order() -> impl Iterator<Item = &'static Definition> {
    let mut all: Vec<_> = ALL.iter().collect();
    all.sort_by_key(|definition| definition.name.to_ascii_lowercase());
    all.into_iter()
}

pub(crate) fn unrecognized(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}

impl Definition {
    pub fn takes_names(&self) -> bool {
        matches!(self.kind, Names)
    }

    pub fn takes_list(&self) -> bool {
        self.takes_names() || self.name == "DateStyle"
    }

    pub fn type_name(&self) -> &'static str {
        match self.kind {
            Switch => "bool",
            Choice(_) => "enum",
            Integer(..) | Milliseconds | Threshold | Kilobytes | SizeLimit => "integer",
            Real => "real",
            Text | Names | Zone | AuditClasses | Encoding | Only(_) | Constant => "string",
        }
    }

    /// Of an integer, in its base unit.
    pub fn range(&self) -> Option<(i64, i64)> {
        match self.kind {
            Integer(least, most) => Some((least, most)),
            Milliseconds | Kilobytes => Some((0, i32::MAX.into())),
            Threshold | SizeLimit => Some((-1, i32::MAX.into())),
            _ => None,
        }
    }

    pub fn choices(&self) -> Option<&'static [&'static str]> {
        if let Choice(choices) = self.kind { Some(choices) } else { None }
    }

    /// A value as `pg_settings` gives it: an amount is a bare number of the base unit.
    pub fn in_unit(&self, value: &str) -> (String, Option<&'static str>) {
        match self.kind {
            Threshold if value == "-1" => (value.to_owned(), Some("ms")),
            Milliseconds | Threshold => (milliseconds(value).unwrap_or(0).to_string(), Some("ms")),
            SizeLimit if value == "-1" => (value.to_owned(), Some("kB")),
            Kilobytes | SizeLimit => (kilobytes(value).unwrap_or(0).to_string(), Some("kB")),
            _ => (value.to_owned(), None),
        }
    }

    pub fn check_changeable(&self) -> Result<()> {
        if let Constant = self.kind {
            bail!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{}\" cannot be changed", self.name);
        }
        Ok(())
    }

    /// The value as SHOW will print it.
    pub fn normalize(&self, value: &str) -> Result<String> {
        self.check_changeable()?;
        let name = self.name;
        let is_among =
            |words: &[&str], word: &str| words.iter().any(|it| it.eq_ignore_ascii_case(word));
        let unsupported = || SqlError::unsupported(format_args!("setting {name} to \"{value}\""));
        let normal = match self.kind {
            Text | Constant => Some(value.to_owned()),
            Names => tidepool_catalog::split_identifiers(value, ',').map(|_| value.to_owned()),
            Switch if let Some(is_on) = parse_bool(value) => {
                Some(if is_on { "on" } else { "off" }.to_owned())
            }
            Switch => {
                bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" requires a Boolean value")
            }
            // One that can be on or off takes any spelling of a Boolean.
            Choice(choices)
                if choices.contains(&"on")
                    && choices.contains(&"off")
                    && let Some(at) = ["0", "false", "no", "1", "true", "yes"]
                        .iter()
                        .position(|it| it.eq_ignore_ascii_case(value)) =>
            {
                Some(if at < 3 { "off" } else { "on" }.to_owned())
            }
            Choice(choices) => is_among(choices, value).then(|| value.to_ascii_lowercase()),
            Integer(least, greatest) => match value.trim().parse::<i64>() {
                Ok(-15..=0) if name == "extra_float_digits" => return Err(unsupported()),
                number => number
                    .ok()
                    .filter(|it| (least..=greatest).contains(it))
                    .map(|it| it.to_string()),
            },
            Real => value
                .trim()
                .parse::<f64>()
                .ok()
                .filter(|it| it.is_finite())
                .map(|number| number.to_string()),
            Threshold | SizeLimit if value.trim() == "-1" => Some("-1".to_owned()),
            Milliseconds | Threshold => {
                milliseconds(value).map(|amount| with_unit(amount, TIME_UNITS))
            }
            Kilobytes | SizeLimit => kilobytes(value).map(|amount| with_unit(amount, MEMORY_UNITS)),
            AuditClasses => crate::audit::Classes::parse(value).map(|_| value.to_owned()),
            Zone => Some(TimeZone::parse(value)?.name().to_owned()),
            Encoding => tidepool_types::Encoding::named(value)?.map(|it| it.name().to_owned()),
            Only(_) if value.is_empty() && !self.default.is_empty() => None,
            Only(words) => {
                let mut given = value.split([',', ' ']).filter(|word| !word.is_empty());
                given.all(|word| is_among(words, word)).then_some(()).ok_or_else(unsupported)?;
                Some(self.default.to_owned())
            }
        };
        normal.ok_or_else(|| {
            let error = sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"{name}\": \"{value}\""
            );
            match self.kind {
                Choice(choices) => {
                    error.with_hint(format!("Available values: {}.", choices.join(", ")))
                }
                _ => error,
            }
        })
    }
}

pub(crate) fn milliseconds(value: &str) -> Option<u64> {
    amount(value, TIME_UNITS)
}

pub(crate) fn kilobytes(value: &str) -> Option<u64> {
    amount(value, MEMORY_UNITS)
}

fn amount(value: &str, units: &[(&str, f64)]) -> Option<u64> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let factor = match unit.trim() {
        "" => 1.0,
        unit => units.iter().find(|(name, _)| *name == unit)?.1,
    };
    let amount = (number.trim().parse::<f64>().ok()? * factor).round();
    (0.0..=i32::MAX.into()).contains(&amount).then_some(amount as u64)
}

/// In the largest unit that divides it.
fn with_unit(amount: u64, units: &[(&str, f64)]) -> String {
    let divides = |(_, factor): &&(&str, f64)| amount > 0 && amount.is_multiple_of(*factor as u64);
    match units.iter().find(divides) {
        Some((unit, factor)) => format!("{}{unit}", amount / *factor as u64),
        None => amount.to_string(),
    }
}

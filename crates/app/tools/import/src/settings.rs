//! The settings that the source's sessions start with: the server's, the database's and the roles'.
//!
//! A setting is taken to change results unless it is known not to, so one that is new in PostgreSQL
//! is carried or refused.

use postgres::Client;
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::Error;
use crate::address::Address;
use crate::differences::Differences;

/// The general comes before the particular.
const OF_DATABASE_AND_ROLES: &str = "
    SELECT rolname::text, setdatabase <> 0, split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)
    FROM pg_db_role_setting LEFT JOIN pg_roles ON oid = setrole, unnest(setconfig) setting
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole, setdatabase";

/// How the names begin of those that only tune PostgreSQL or say what it logs.
const TUNING: &str = "
    allow_in_place_tablespaces application_name auto_explain. backend_flush_after backtrace_functions
    client_connection_check_interval client_encoding commit_ compute_query_id constraint_exclusion cpu_
    cursor_tuple_fraction deadlock_timeout debug_ default_statistics_target default_tablespace
    default_toast_compression dynamic_library_path effective_ enable_ escape_string_warning
    extension_control_path extension_destdir file_copy_method force_parallel_mode from_collapse_limit geqo
    gin_pending_list_limit hash_mem_multiplier icu_validation_level io_ jit join_collapse_limit lc_messages
    log_ logical_decoding_work_mem maintenance_ max_parallel_ max_stack_depth md5_password_warnings
    min_parallel_ output_plugin_libraries parallel_ password_encryption pg_prewarm. pg_stat_statements.
    plan_cache_mode plpgsql.extra_warnings plpgsql.print_strict_params random_page_cost
    recursive_worktable_factor scram_iterations seq_page_cost stats_fetch_consistency synchronize_seqscans
    synchronous_commit tcp_ temp_ trace_ track_ update_process_title vacuum_ wal_ work_mem";

/// These only tune, or tidepool does their work itself. Any other may check passwords, mask columns or run jobs.
const HARMLESS_LIBRARIES: &str =
    "auto_explain pg_prewarm pg_stat_statements pg_trgm pgaudit plpgsql";

pub(crate) struct Setting {
    /// `None` for everyone.
    pub role: Option<String>,
    /// Whether a role has it only in this database.
    pub is_local: bool,
    pub name: String,
    pub value: String,
}

/// What the target needs, with later ones overriding earlier ones.
pub(crate) fn read(
    address: &Address,
    source: &mut Client,
    differences: &mut Differences,
) -> Result<Vec<Setting>, Error> {
    let mut settings = of_server(address, source, differences)?;
    for row in source.query(OF_DATABASE_AND_ROLES, &[])? {
        let setting =
            Setting { role: row.get(0), is_local: row.get(1), name: row.get(2), value: row.get(3) };
        if setting.role.is_none() {
            settings.retain(|it| !it.name.eq_ignore_ascii_case(&setting.name));
        }
        settings.push(setting);
    }
    Ok(settings)
}

/// From its configuration files, ALTER SYSTEM and its command line.
fn of_server(
    address: &Address,
    source: &mut Client,
    differences: &mut Differences,
) -> Result<Vec<Setting>, Error> {
    let may_read = "SELECT has_table_privilege('pg_file_settings', 'SELECT')
        AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')";
    let may_read: bool = source.query_one(may_read, &[])?.get(0);
    let in_files = match may_read {
        true => source.query(
            "SELECT DISTINCT ON (lower(name)) lower(name), setting FROM pg_file_settings
             WHERE name IS NOT NULL AND error IS NULL ORDER BY lower(name), seqno DESC",
            &[],
        )?,
        false => {
            differences.warnings.push(
                "only a superuser can see which libraries the source loads, and an application's own \
                settings in its configuration files; those are not carried"
                    .into(),
            );
            Vec::new()
        }
    };
    let mut in_files: Vec<(&str, &str)> =
        in_files.iter().map(|row| (row.get(0), row.get(1))).collect();

    // The search path is the database's own here, so this names no function and no operator.
    let all = "SELECT name, setting, boot_val, source, context FROM pg_catalog.pg_settings";
    let mut found = Vec::<(String, String)>::new();
    for row in address.connect_as_it_is()?.query(all, &[])? {
        let (name, value, built_in): (&str, &str, Option<&str>) =
            (row.get(0), row.get(1), row.get(2));
        let in_file = in_files.iter().position(|it| it.0.eq_ignore_ascii_case(name));
        let in_file = in_file.map(|position| in_files.swap_remove(position).1);
        if !matches!(row.get(4), "user" | "superuser") && name != "shared_preload_libraries" {
            continue;
        }
        let value = match row.get(3) {
            // The database's settings have it, or it is of the transaction.
            "default" | "override" | "global" | "database" => None,
            // The importing role's own setting hides the server's.
            "user" | "database user" | "client" if may_read || is_tuning(name) => in_file,
            "user" | "database user" | "client" => {
                let reason =
                    "the importing role's own hides it; reset that, or import as a superuser";
                differences.refuse(format!("the server's setting {name}"), reason);
                None
            }
            _ => Some(value),
        };
        found.extend(value.filter(|it| Some(*it) != built_in).map(|it| (name.into(), it.into())));
    }
    // The target starts from UTC, and only its database's owner may say so again.
    found.retain(|it| it.0 != "TimeZone" || !["UTC", "Etc/UTC"].contains(&it.1.as_str()));
    // An application's own are not listed in `pg_settings`.
    let own = in_files.into_iter().filter(|it| it.0.contains('.'));
    found.extend(own.map(|(name, value)| (name.into(), value.into())));

    // What suits PostgreSQL's server, such as its `work_mem`, need not suit a node.
    let tuning = found.extract_if(.., |it| is_tuning(&it.0)).map(|it| it.0);
    // These two are set on every server, by no one's choice.
    let tuning = Vec::from_iter(tuning.filter(|it| it != "lc_messages" && it != "max_stack_depth"));
    if !tuning.is_empty() {
        let names = tuning.join(", ");
        differences
            .warnings
            .push(format!("the server's tuning and logging is not carried: {names}"));
    }
    let setting = |(name, value)| Setting { role: None, is_local: false, name, value };
    Ok(found.into_iter().map(setting).collect())
}

fn is_tuning(name: &str) -> bool {
    // An application's own may begin with anything.
    let is_like =
        |start: &str| name.starts_with(start) && start.contains('.') == name.contains('.');
    TUNING.split_whitespace().any(is_like)
}

impl Setting {
    /// Whether no result changes without it.
    pub fn is_tuning(&self) -> bool {
        is_tuning(&self.name)
    }

    /// Whether to set it on the target. If not, it needs nothing, or this says what differs.
    pub fn is_to_be_set(&self, differences: &mut Differences) -> bool {
        let Setting { name, value, .. } = self;
        let is_american = value == "en_US" || value.starts_with("en_US.");
        let differs = match name.as_str() {
            "lc_monetary" => !crate::locale::is_c(value),
            "lc_numeric" | "lc_time" => !crate::locale::is_c(value) && !is_american,
            "default_text_search_config" => value.trim_start_matches("pg_catalog.") != "english",
            "shared_preload_libraries"
            | "session_preload_libraries"
            | "local_preload_libraries" => {
                for library in split_names(value) {
                    let library = library.trim_start_matches("$libdir/");
                    if !library.is_empty() && HARMLESS_LIBRARIES.split(' ').all(|it| it != library)
                    {
                        let reason = "tidepool loads no libraries, so what it does would stop";
                        differences.refuse(format!("the library {library} of {name}"), reason);
                    }
                }
                false
            }
            // That is how a source is stopped for its import, by the cutover or by hand.
            "default_transaction_read_only" if self.role.is_none() => {
                differences
                    .warnings
                    .push(format!("the database's {name} = {value} is not carried"));
                false
            }
            _ if name.starts_with(crate::notes::PREFIX) => false,
            _ => return true,
        };
        if differs {
            let effect = match name.as_str() {
                "default_text_search_config" => "the target searches text in English",
                _ => "the target formats as the C locale does",
            };
            differences.of_locale.push(format!("the source has {name} = {value}, but {effect}"));
        }
        false
    }

    /// The statements that set it and that reset it. `database` is quoted.
    pub fn statements(&self, database: &str) -> (String, String) {
        let alter = match (self.role.as_deref().map(escape_identifier), self.is_local) {
            (Some(role), true) => format!("ALTER ROLE {role} IN DATABASE {database}"),
            (Some(role), false) => format!("ALTER ROLE {role}"),
            (None, _) => format!("ALTER DATABASE {database}"),
        };
        let values = match self.name == "search_path" {
            true => split_names(&self.value),
            false => vec![self.value.clone()],
        };
        let values = Vec::from_iter(values.iter().map(|value| escape_literal(value))).join(", ");
        let name = escape_identifier(&self.name);
        (format!("{alter} SET {name} TO {values}"), format!("{alter} RESET {name}"))
    }
}

/// The names in a search path, as PostgreSQL reads them. An empty path has one empty name.
fn split_names(path: &str) -> Vec<String> {
    let (mut names, mut name) = (Vec::new(), String::new());
    let (mut characters, mut is_quoted) = (path.chars().peekable(), false);
    while let Some(character) = characters.next() {
        match character {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => name.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => name.push(character),
            ',' => names.push(std::mem::take(&mut name)),
            _ if character.is_ascii_whitespace() => {}
            _ => name.push(character.to_ascii_lowercase()),
        }
    }
    names.push(name);
    names
}

#[cfg(test)]
mod tests {
    use super::split_names;

    #[test]
    fn a_search_path_is_only_names() {
        assert_eq!(split_names(r#""$user", Public,"a "", B""#), ["$user", "public", r#"a ", B"#]);
        assert_eq!(split_names("public;commit"), ["public;commit"]);
        assert_eq!(split_names(""), [""]);
    }
}

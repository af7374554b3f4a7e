//! What must not act on PostgreSQL while it follows, since it has acted on tidepool already.
//!
//! A trigger that fires on replicas would take a fee twice. And from PostgreSQL 16 on, changes are
//! applied as each table's owner, so they would stop at a policy or a privilege that binds that role.

use postgres::error::SqlState;
use postgres::{Client, Transaction};

use crate::notes::Note;
use crate::{Error, News};

/// The privileges that applying needs, and each trigger that a partition has from its parent.
const COMMON: &str = "
    privileges(privilege, letter) AS (
        VALUES ('SELECT', 'r'), ('INSERT', 'a'), ('UPDATE', 'w'), ('DELETE', 'd'), ('TRUNCATE', 'D')
    ), clones AS (
        SELECT t.oid AS clone, t.tgenabled AS mode, p.oid AS original, p.tgenabled AS original_mode
        FROM pg_trigger t JOIN pg_class c ON c.oid = t.tgrelid AND relispartition JOIN pg_inherits ON inhrelid = c.oid
        JOIN pg_trigger p ON (p.tgrelid, p.tgname) = (inhparent, t.tgname)
    )";

/// The note, and the statements that suspend. A guard is a trigger's mode, FORCE, or a privilege that the owner lacks.
const SUSPENSION: &str = "
    applied_by_owners AS (
        SELECT oid, relowner, relforcerowsecurity FROM pg_class
        WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND current_setting('server_version_num')::int >= 160000
    ), guards(object, guard, statement) AS (
        SELECT t.oid, tgenabled::text, format('ALTER TABLE ONLY %s %s TRIGGER %I', tgrelid::regclass,
                                              CASE tgenabled WHEN 'A' THEN 'ENABLE' ELSE 'DISABLE' END, tgname)
        FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid AND relpersistence = 'p'
        WHERE tgenabled IN ('A', 'R') AND tgfoid IS DISTINCT FROM to_regproc('tidepool_fence.refuse')
        UNION ALL
        -- So that these are not taken for a new partition's.
        SELECT clone, mode::text, NULL FROM clones WHERE original_mode IN ('A', 'R') AND mode IN ('O', 'D')
        UNION ALL
        -- Even where it binds no one yet: a migration may enable row security, or change the owner.
        SELECT oid, 'FORCE', format('ALTER TABLE ONLY %s NO FORCE ROW LEVEL SECURITY', oid::regclass)
        FROM applied_by_owners WHERE relforcerowsecurity
        UNION ALL
        SELECT oid, privilege, format('GRANT %s ON %s TO %s', privilege, oid::regclass, relowner::regrole)
        FROM applied_by_owners, privileges WHERE NOT has_table_privilege(relowner, oid, privilege)
    )
    SELECT json_agg(json_build_array(object, guard))::text, string_agg(statement, '; ')
    FROM guards HAVING count(statement) > 0";

/// Takes the note, and the two parts of [`Guards`]. The note counts only for what those lack.
const RESTORATION: &str = r#"
    noted(object, guard) AS (
        SELECT (it->>0)::oid, it->>1 FROM json_array_elements($1::text::json) it
    ), noted_modes AS (
        SELECT * FROM noted WHERE guard IN ('A', 'R', 'O', 'D')
    ), inherited_modes AS (
        TABLE noted_modes UNION SELECT clone, guard FROM inherited_modes JOIN clones ON original = object
        WHERE clone NOT IN (SELECT object FROM noted_modes)
    ), parts AS (
        SELECT to_regclass(relation)::oid AS relation, part, is_forced, CASE WHEN access IS NULL THEN 'rawdD' ELSE (
            SELECT coalesce(string_agg(split_part(substr(item, length(grantee) + 2), '/', 1), ''), '')
            FROM unnest(access::text[]) item, unnest(ARRAY[owner, '"' || replace(owner, '"', '""') || '"']) grantee
            WHERE starts_with(item, grantee || '=')) END AS letters
        FROM json_to_recordset($2::text::json) it(relation text, part name, is_forced bool, owner text, access text)
    ), tables AS (
        SELECT * FROM parts WHERE part IS NULL
    ), triggers AS (
        SELECT to_regclass(relation)::oid AS relation, name, mode
        FROM json_to_recordset($3::text::json) it(relation text, name name, mode text)
    )
    SELECT format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass,
                  CASE wanted WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, tgname)
    FROM pg_trigger t LEFT JOIN triggers ON (relation, name) = (tgrelid, tgname)
    LEFT JOIN inherited_modes ON object = t.oid AND guard || tgenabled::text IN ('AO', 'RD'), coalesce(mode, guard) wanted
    WHERE wanted IN ('A', 'R') AND wanted <> tgenabled::text
    UNION ALL
    SELECT format('ALTER TABLE ONLY %s FORCE ROW LEVEL SECURITY', oid::regclass)
    FROM pg_class LEFT JOIN tables ON relation = oid LEFT JOIN noted ON (object, guard) = (oid, 'FORCE')
    WHERE relkind IN ('r', 'p') AND NOT relforcerowsecurity AND coalesce(is_forced, guard IS NOT NULL)
    UNION ALL
    SELECT concat(format('REVOKE %s ON %s FROM %s', privilege, oid::regclass, relowner::regrole), (
        -- That also revokes it on single columns.
        SELECT string_agg(format('; GRANT %s (%I) ON %s TO %s', privilege, attname, oid::regclass, relowner::regrole), '')
        FROM pg_attribute WHERE attrelid = oid AND NOT attisdropped AND CASE WHEN letters IS NULL
            THEN EXISTS (SELECT FROM aclexplode(attacl) WHERE grantee = relowner AND privilege_type = privilege)
            ELSE EXISTS (SELECT FROM parts WHERE (relation, part) = (attrelid, attname) AND strpos(letters, letter) > 0) END))
    FROM pg_class CROSS JOIN privileges LEFT JOIN tables ON relation = oid LEFT JOIN noted ON (object, guard) = (oid, privilege)
    WHERE relkind IN ('r', 'p') AND coalesce(strpos(letters, letter) = 0, guard IS NOT NULL)
      AND has_table_privilege(relowner, oid, privilege)"#;

/// What becomes of the guards of the cutover, if tidepool is not there to say which of them still hold.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum Suspended {
    /// PostgreSQL gets them all back
    Restore,
    /// PostgreSQL stays as it is
    Leave,
}

/// What tidepool's tables and triggers have now, as JSON. A migration that lifts a guard leaves no trace on
/// PostgreSQL, where it is lifted already. The default is those of the cutover.
#[derive(Default)]
pub(super) struct Guards {
    tables: Option<String>,
    triggers: Option<String>,
    are_left_off: bool,
}

impl Guards {
    pub fn read(tidepool: &mut Client) -> Result<Guards, Error> {
        let sql = "
            WITH tables AS (
                SELECT c.oid, format('%I.%I', nspname, relname) AS relation, relforcerowsecurity AS is_forced,
                       pg_get_userbyid(relowner) AS owner, relacl::text AS access
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE relkind IN ('r', 'p') AND nspname !~ '^pg_' AND nspname <> 'information_schema'
            ), parts AS (
                SELECT relation, NULL::text AS part, is_forced, owner, access FROM tables
                UNION ALL SELECT relation, attname::text, is_forced, owner, attacl::text
                FROM pg_attribute JOIN tables ON tables.oid = attrelid WHERE attacl IS NOT NULL
            ), triggers AS (
                SELECT relation, tgname AS name, tgenabled::text AS mode
                FROM pg_trigger JOIN tables ON tables.oid = tgrelid WHERE NOT tgisinternal
            )
            SELECT (SELECT json_agg(it)::text FROM parts it), (SELECT json_agg(it)::text FROM triggers it)";
        let row = tidepool.query_one(sql, &[])?;
        Ok(Guards { tables: row.get(0), triggers: row.get(1), are_left_off: false })
    }

    /// For when tidepool is gone. Either guess may be wrong, so it takes a choice unless nothing was suspended.
    pub fn choose(postgres: &mut Client, choice: Option<Suspended>) -> Result<Guards, Error> {
        let statements = Guards::default().statements(&mut postgres.transaction()?)?;
        match choice {
            None if !statements.is_empty() => Err(Error::Suspended(statements)),
            None | Some(Suspended::Restore) => Ok(Guards::default()),
            Some(Suspended::Leave) => Ok(Guards { are_left_off: true, ..Guards::default() }),
        }
    }

    /// The statements that give them to PostgreSQL.
    fn statements(&self, postgres: &mut Transaction<'_>) -> Result<Vec<String>, Error> {
        let note = Note::Suspended.read(postgres)?;
        // The planner's guesses for JSON are high, and compiling would lengthen the pause.
        postgres.batch_execute("SET LOCAL jit = off")?;
        let sql = format!("WITH RECURSIVE {COMMON}, {RESTORATION}");
        let rows = postgres.query(&sql, &[&note, &self.tables, &self.triggers])?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }
}

pub(super) fn suspend(
    postgres: &mut Transaction<'_>,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    Note::Suspended.take(postgres)?;
    if let Some(row) = postgres.query_opt(&format!("WITH {COMMON}, {SUSPENSION}"), &[])? {
        Note::Suspended.write(postgres, row.get(0))?;
        postgres.batch_execute(row.get(1))?;
        tell(News::Progress(&format!(
            "This is undone on PostgreSQL while it follows, and done again when it takes over: {}.",
            Guards::default().statements(postgres)?.join("; ")
        )));
    }
    Ok(())
}

pub(super) fn restore(
    postgres: &mut Transaction<'_>,
    guards: &Guards,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let statements = guards.statements(postgres)?.join("; ");
    if !statements.is_empty() && guards.are_left_off {
        tell(News::Progress(&format!("Not restoring on PostgreSQL: {statements}.")));
    } else if !statements.is_empty() {
        tell(News::Progress(&format!("Restoring on PostgreSQL: {statements}.")));
        run_unless_held(postgres, &statements)?;
    }
    Note::Suspended.take(postgres).map(drop)
}

/// Tries [`restore`] while PostgreSQL still follows, one statement at a time so as not to deadlock with that.
pub(super) fn rehearse(postgres: &mut Client, guards: &Guards) -> Result<(), Error> {
    let statements = guards.statements(&mut postgres.transaction()?)?;
    statements.iter().try_for_each(|it| run_unless_held(&mut postgres.transaction()?, it))
}

/// ALTER TABLE waits for every reader, and a report or a dump may take hours.
fn run_unless_held(postgres: &mut Transaction<'_>, statements: &str) -> Result<(), Error> {
    let mut trial = postgres.savepoint("unless_held")?;
    match trial.batch_execute(&format!("SET LOCAL lock_timeout = '5s'; {statements}")) {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => trial.rollback()?,
        outcome => return Ok(outcome.and_then(|()| trial.commit())?),
    }
    let holders = "SELECT coalesce(string_agg(DISTINCT format('process %s of %I', pid, coalesce(usename, backend_type)), ', '), 'now ended')
        FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE datname = current_database() AND relation >= 16384 AND pid <> pg_backend_pid()";
    let holders: String = postgres.query_one(holders, &[])?.get(0);
    Err(Error::Unfit(format!(
        "a transaction on PostgreSQL ({holders}) holds a table that the return must alter; end it, and go back again"
    )))
}

//! What must not act on PostgreSQL while it follows, since it has acted on tidepool already.
//!
//! A trigger that fires on replicas would take a fee twice. And from PostgreSQL 16 on, changes are
//! applied as each table's owner, so they would stop at a policy or a privilege that binds that role.

use postgres::Transaction;
use postgres::error::SqlState;

use crate::notes::Note;
use crate::{Error, News};

/// The statements that suspend each and restore it, as formats that take the table's name. That may change meanwhile.
const HINDRANCES: &str = "
    WITH applied_by_owners AS (
        SELECT c.oid, relowner, relrowsecurity AND relforcerowsecurity AND NOT rolbypassrls AS is_bound,
               replace(quote_ident(rolname), '%', '%%') AS owner
        FROM pg_class c JOIN pg_roles r ON r.oid = relowner AND NOT rolsuper
        WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND current_setting('server_version_num')::int >= 160000
    ), hindrances(relation, suspend, restore) AS (
        SELECT tgrelid, 'ALTER TABLE ONLY %s ' || CASE tgenabled WHEN 'A' THEN 'ENABLE' ELSE 'DISABLE' END || name,
               'ALTER TABLE ONLY %s ENABLE ' || CASE tgenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END || name
        FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid AND relpersistence = 'p',
             concat(' TRIGGER ', replace(quote_ident(tgname), '%', '%%')) name
        WHERE tgenabled IN ('A', 'R')
        UNION ALL
        SELECT oid, 'ALTER TABLE ONLY %s NO FORCE ROW LEVEL SECURITY', 'ALTER TABLE ONLY %s FORCE ROW LEVEL SECURITY'
        FROM applied_by_owners WHERE is_bound
        UNION ALL
        SELECT oid, concat('GRANT ', privilege, ' ON %s TO ', owner), concat('REVOKE ', privilege, ' ON %s FROM ', owner, (
            -- That also revokes it on single columns.
            SELECT '; GRANT ' || privilege || ' (' || replace(string_agg(DISTINCT quote_ident(attname), ', '), '%', '%%') || ') ON %1$s TO ' || owner
            FROM pg_attribute, aclexplode(attacl)
            WHERE attrelid = oid AND NOT attisdropped AND grantee = relowner AND privilege_type = privilege))
        FROM applied_by_owners, unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) privilege
        WHERE NOT has_table_privilege(relowner, oid, privilege)
    )";

pub(super) fn suspend(
    postgres: &mut Transaction<'_>,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let sql = format!(
        "{HINDRANCES} SELECT json_agg(json_build_array(relation, restore))::text,
             string_agg(format(suspend, relation::regclass), '; '), string_agg(format(restore, relation::regclass), '; ')
         FROM hindrances HAVING count(*) > 0"
    );
    Note::Suspended.take(postgres)?;
    if let Some(row) = postgres.query_opt(&sql, &[])? {
        Note::Suspended.write(postgres, row.get(0))?;
        postgres.batch_execute(row.get(1))?;
        tell(News::Progress(&format!(
            "This is undone on PostgreSQL while it follows, and done again when it takes over: {}.",
            row.get::<_, &str>(2)
        )));
    }
    Ok(())
}

pub(super) fn restore(
    postgres: &mut Transaction<'_>,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let note = Note::Suspended.take(postgres)?;
    let sql = "SELECT format(it->>1, oid::regclass)
        FROM json_array_elements($1::text::json) it JOIN pg_class ON oid = (it->>0)::oid";
    let gone = [SqlState::UNDEFINED_OBJECT, SqlState::UNDEFINED_COLUMN];
    for row in postgres.query(sql, &[&note])? {
        let statement: &str = row.get(0);
        if let Some(answer) = crate::attempt(postgres, statement)? {
            let failure = format!("{statement} failed: {}", answer.message());
            if !gone.contains(answer.code()) {
                return Err(Error::Unfit(failure));
            }
            tell(News::Warning(&failure));
        }
    }
    Ok(())
}

//! Carries roles across: their attributes, passwords, memberships and settings.

use postgres::{Client, Transaction};

use crate::Error;

/// Each row is a statement, or a warning. Only a superuser can read `pg_authid`, and `pg_roles` has
/// stars for passwords.
const STATEMENTS: &str = "
    WITH roles AS (SELECT * FROM {roles} WHERE rolname !~ '^pg_' AND rolname <> 'tidepool'),
    steps (step, statement, warning) AS (
        SELECT 1, format('CREATE ROLE %I', rolname), NULL FROM roles WHERE rolname <> ALL ($1::text[])
        UNION ALL
        SELECT 2, format('ALTER ROLE %I %sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sBYPASSRLS \
                          CONNECTION LIMIT %s', rolname,
                no[rolsuper::int + 1], no[rolinherit::int + 1], no[rolcreaterole::int + 1],
                no[rolcreatedb::int + 1], no[rolcanlogin::int + 1], no[rolbypassrls::int + 1], rolconnlimit)
            || coalesce(' VALID UNTIL ' || quote_literal(rolvaliduntil),
                        CASE WHEN rolname = ANY ($2::text[]) THEN ' VALID UNTIL ''infinity''' END, '')
            || CASE WHEN rolpassword LIKE 'SCRAM-%' THEN ' PASSWORD ' || quote_literal(rolpassword) ELSE '' END,
            CASE WHEN rolcanlogin AND rolpassword NOT LIKE 'SCRAM-%' THEN
                format('the password of %I is not readable, or not SCRAM; set it with ALTER ROLE', rolname) END
        FROM roles, (SELECT ARRAY['NO', ''] AS no) words
        UNION ALL
        SELECT 3, format('GRANT %I TO %I', pg_get_userbyid(roleid), rolname), NULL
        FROM pg_auth_members JOIN roles ON roles.oid = member
        UNION ALL
        SELECT 3, format('REVOKE %I FROM %I', granted, rolname), NULL
        FROM unnest($3::text[], $4::text[]) theirs (granted, holder) JOIN roles ON rolname = holder
        WHERE NOT EXISTS (SELECT FROM pg_auth_members WHERE member = roles.oid AND pg_get_userbyid(roleid) = granted)
        UNION ALL
        SELECT 3, NULL, format('the source has no role %I; drop it here if it was dropped there', name)
        FROM unnest($1::text[]) name
        WHERE name !~ '^pg_' AND name <> 'tidepool' AND name NOT IN (SELECT rolname FROM roles)
        UNION ALL
        SELECT 4, format('ALTER ROLE %I SET %I TO %s', rolname, name,
                         CASE WHEN name = 'search_path' THEN value ELSE quote_literal(value) END), NULL
        FROM pg_db_role_setting JOIN roles ON roles.oid = setrole, unnest(setconfig) setting,
            split_part(setting, '=', 1) name, substr(setting, length(name) + 2) value
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    )
    SELECT statement, warning FROM steps ORDER BY step, statement";

/// Can be repeated, and then also undoes grants and expiries that the source has undone. It drops no
/// role, since the target may have its own. Returns what could not be carried.
pub(crate) fn carry(
    source: &mut Client,
    target: &mut Transaction<'_>,
) -> Result<Vec<String>, Error> {
    let may_read =
        source.query_one("SELECT has_table_privilege('pg_authid', 'SELECT')", &[])?.get(0);
    let sql = STATEMENTS.replace("{roles}", if may_read { "pg_authid" } else { "pg_roles" });
    let mut column = |sql: &str, index| -> Result<Vec<String>, Error> {
        Ok(target.query(sql, &[])?.iter().map(|row| row.get(index)).collect())
    };
    let names = "SELECT rolname::text FROM pg_catalog.pg_roles";
    let existing = column(names, 0)?;
    let expiring = column(&format!("{names} WHERE rolvaliduntil IS NOT NULL"), 0)?;
    let grants = "SELECT pg_get_userbyid(roleid)::text, pg_get_userbyid(member)::text
                  FROM pg_catalog.pg_auth_members ORDER BY roleid, member";
    let (granted, holders) = (column(grants, 0)?, column(grants, 1)?);
    let mut warnings = Vec::new();
    for row in source.query(&sql, &[&existing, &expiring, &granted, &holders])? {
        warnings.extend(row.get::<_, Option<String>>(1));
        let Some(statement) = row.get::<_, Option<&str>>(0) else { continue };
        let mut attempt = target.savepoint("role")?;
        match attempt.batch_execute(statement) {
            Ok(()) => attempt.commit()?,
            Err(error) => {
                let Some(answer) = error.as_db_error() else { return Err(error.into()) };
                let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
                warnings.push(format!("{shown} failed: {}", answer.message()));
                attempt.rollback()?;
            }
        }
    }
    Ok(warnings)
}

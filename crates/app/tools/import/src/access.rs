//! What a dump leaves out: roles, and the privileges and settings of the database itself.
//!
//! Each is carried by a [`Step`], which also says how to take it back. The cutover takes back all
//! that the first run carried and carries it again, so what the source has withdrawn meanwhile is gone.

use postgres::error::SqlState;
use postgres::{Client, Row, Transaction};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::Error;

/// The database's settings come before the roles', and the general before the particular.
const SETTINGS: &str = "
    SELECT rolname::text, split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)
    FROM pg_db_role_setting LEFT JOIN pg_roles ON oid = setrole, unnest(setconfig) setting
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole, setdatabase";

/// The last two options came with PostgreSQL 16.
const MEMBERSHIPS: &str = "
    SELECT pg_get_userbyid(roleid)::text, rolname::text, admin_option,
           coalesce((options->>'set_option')::bool AND (options->>'inherit_option')::bool >= rolinherit, true)
    FROM pg_auth_members m JOIN pg_roles r ON r.oid = member, to_jsonb(m) options
    WHERE rolname !~ '^pg_' ORDER BY 1, 2";

/// What the target would let everyone use, though the source does not, or with fewer rights.
const CLOSED_TO_PUBLIC: &str = "
    SELECT 'ROUTINE', p.oid::regprocedure::text, prosecdef FROM pg_proc p
    JOIN pg_namespace n ON n.oid = pronamespace AND nspname !~ '^pg_' AND nspname <> 'information_schema'
    WHERE prosecdef OR NOT has_function_privilege('public', p.oid, 'EXECUTE')
    UNION ALL
    SELECT 'SCHEMA', 'public', false FROM pg_namespace
    WHERE nspname = 'public' AND NOT has_schema_privilege('public', oid, 'USAGE')";

struct Step {
    statement: String,
    undo: Option<String>,
}

/// What to do on the target, and what can't be done there.
pub(crate) struct Access {
    steps: Vec<Step>,
    warnings: Vec<String>,
    /// The target's, quoted.
    database: String,
    /// The target's first role and the one that imports. They stay as they are.
    own_roles: Vec<String>,
}

pub(crate) struct Carried {
    pub warnings: Vec<String>,
    /// For [`take_back`].
    pub undo: Vec<String>,
}

impl Access {
    /// Goes before the schema. `is_frozen` says that the cutover has closed the source.
    pub fn with_roles(
        source: &mut Client,
        target: &mut Transaction<'_>,
        is_frozen: bool,
    ) -> Result<Access, Error> {
        let mut access = Access::new(target)?;
        access.refuse_namesakes(source)?;
        access.roles(source, target)?;
        access.memberships(source)?;
        access.database(source, true, is_frozen)?;
        access.settings(source, true, is_frozen)?;
        Ok(access)
    }

    /// Goes after the schema. It gives no one any right that everyone does not have at the source.
    pub fn without_roles(
        source: &mut Client,
        target: &mut Transaction<'_>,
    ) -> Result<Access, Error> {
        let mut access = Access::new(target)?;
        access.database(source, false, false)?;
        access.settings(source, false, false)?;
        for row in source.query(CLOSED_TO_PUBLIC, &[])? {
            let (kind, name): (&str, &str) = (row.get(0), row.get(1));
            access.step(format!("REVOKE ALL ON {kind} {name} FROM PUBLIC"), None);
            if row.get(2) {
                access.warnings.push(format!(
                    "{name} is SECURITY DEFINER, and has another owner here. It is \
                    closed to PUBLIC; see to its owner before you grant it, or a table that it is a trigger of"
                ));
            }
        }
        Ok(access)
    }

    pub fn carry(self, target: &mut Transaction<'_>) -> Result<Carried, Error> {
        let mut carried = Carried { warnings: self.warnings, undo: Vec::new() };
        for Step { statement, undo } in self.steps {
            match crate::attempt(target, &statement)? {
                None => carried.undo.extend(undo),
                // It was not supported, and has been named as such.
                Some(answer) if *answer.code() == SqlState::UNDEFINED_FUNCTION => {}
                Some(answer) => {
                    let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
                    carried.warnings.push(format!("{shown} failed: {}", answer.message()));
                }
            }
        }
        Ok(carried)
    }

    fn new(target: &mut Transaction<'_>) -> Result<Access, Error> {
        let row = target.query_one("SELECT current_database()::text, session_user::text", &[])?;
        let (database, own_roles) =
            (escape_identifier(row.get(0)), vec!["tidepool".to_owned(), row.get(1)]);
        Ok(Access { steps: Vec::new(), warnings: Vec::new(), database, own_roles })
    }

    fn step(&mut self, statement: String, undo: Option<String>) {
        self.steps.push(Step { statement, undo });
    }

    fn is_own(&self, role: &str) -> bool {
        self.own_roles.iter().any(|own| own == role)
    }

    /// Its functions would run as a superuser here, and its members could become one.
    fn refuse_namesakes(&self, source: &mut Client) -> Result<(), Error> {
        let sql =
            "SELECT rolname::text FROM pg_roles r WHERE rolname = ANY ($1::text[]) AND NOT rolsuper
            AND (r.oid IN (SELECT roleid FROM pg_auth_members)
                 OR r.oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o'))";
        match source.query(sql, &[&self.own_roles])?.first().map(|row| row.get::<_, &str>(0)) {
            None => Ok(()),
            Some(name) => Err(Error::Unfit(format!(
                "the source's ordinary role {name} has the name of a superuser of the target; rename it"
            ))),
        }
    }

    fn roles(&mut self, source: &mut Client, target: &mut Transaction<'_>) -> Result<(), Error> {
        let existing = target.query("SELECT rolname::text FROM pg_roles ORDER BY 1", &[])?;
        let mut strangers: Vec<&str> = existing.iter().map(|row| row.get(0)).collect();
        // Only a superuser can read `pg_authid`, and `pg_roles` has stars for passwords.
        let may_read =
            source.query_one("SELECT has_table_privilege('pg_authid', 'SELECT')", &[])?.get(0);
        let sql = format!(
            "SELECT rolname::text, rolconnlimit, rolvaliduntil::text, rolpassword, rolsuper, rolinherit,
                    rolcreaterole, rolcreatedb, rolcanlogin, rolbypassrls
             FROM {} WHERE rolname !~ '^pg_' AND rolname <> ALL ($1::text[]) ORDER BY 1",
            if may_read { "pg_authid" } else { "pg_roles" }
        );
        for row in source.query(&sql, &[&self.own_roles])? {
            match strangers.iter().position(|name| *name == row.get::<_, &str>(0)) {
                Some(position) => drop(strangers.remove(position)),
                None => self.step(format!("CREATE ROLE {}", escape_identifier(row.get(0))), None),
            }
            self.attributes(&row);
        }
        // No role is dropped, since the target may have its own.
        strangers.retain(|name| !name.starts_with("pg_") && !self.is_own(name));
        self.warnings.extend(strangers.into_iter().map(|name| {
            format!("the source has no role {name}; drop it here if it was dropped there")
        }));
        Ok(())
    }

    fn attributes(&mut self, role: &Row) {
        let name: &str = role.get(0);
        let alter = format!("ALTER ROLE {}", escape_identifier(name));
        let flags = ["SUPERUSER", "INHERIT", "CREATEROLE", "CREATEDB", "LOGIN", "BYPASSRLS"];
        let flag = |(position, flag)| if role.get(position) { [" ", flag] } else { [" NO", flag] };
        let flags: String = (4usize..).zip(flags).flat_map(flag).collect();
        let mut statement = format!("{alter}{flags} CONNECTION LIMIT {}", role.get::<_, i32>(1));
        let mut undo = format!("{alter} NOLOGIN");
        if let Some(expiry) = role.get(2) {
            statement += &format!(" VALID UNTIL {}", escape_literal(expiry));
            undo += " VALID UNTIL 'infinity'";
        }
        match role.get::<_, Option<&str>>(3) {
            Some(verifier) if verifier.starts_with("SCRAM-") => {
                statement += &format!(" PASSWORD {}", escape_literal(verifier));
                undo += " PASSWORD NULL";
            }
            Some(_) if role.get("rolcanlogin") => self.warnings.push(format!(
                "the password of {name} is not readable, or not SCRAM; set it with ALTER ROLE"
            )),
            _ => {}
        }
        self.step(statement, Some(undo));
    }

    fn memberships(&mut self, source: &mut Client) -> Result<(), Error> {
        for row in source.query(MEMBERSHIPS, &[])? {
            let (group, member) = (escape_identifier(row.get(0)), escape_identifier(row.get(1)));
            let (has_admin_option, is_whole): (bool, bool) = (row.get(2), row.get(3));
            if self.is_own(row.get(1)) {
                continue;
            } else if !is_whole {
                self.warnings.push(format!(
                    "{member} is not made a member of {group}: tidepool has no INHERIT FALSE or SET FALSE"
                ));
                continue;
            } else if has_admin_option {
                self.warnings.push(format!("{member} loses its ADMIN OPTION on {group}"));
            }
            let undo = format!("REVOKE {group} FROM {member}");
            self.step(format!("GRANT {group} TO {member}"), Some(undo));
        }
        Ok(())
    }

    fn database(
        &mut self,
        source: &mut Client,
        has_roles: bool,
        is_frozen: bool,
    ) -> Result<(), Error> {
        let own = "FROM pg_database WHERE datname = current_database()";
        let sql = format!("SELECT pg_get_userbyid(datdba)::text, datconnlimit {own}");
        let (row, database) = (source.query_one(&sql, &[])?, self.database.clone());
        if has_roles {
            let owner = escape_identifier(row.get(0));
            self.step(format!("ALTER DATABASE {database} OWNER TO {owner}"), None);
        }
        let limit: i32 = row.get(1);
        if limit >= 0 && !is_frozen {
            self.step(format!("ALTER DATABASE {database} CONNECTION LIMIT {limit}"), None);
        }
        let sql = format!(
            "SELECT rolname::text, privilege_type
             FROM aclexplode((SELECT coalesce(datacl, acldefault('d', datdba)) {own}))
             LEFT JOIN pg_roles ON oid = grantee"
        );
        let grants = source.query(&sql, &[])?;
        let grants: Vec<(Option<&str>, &str)> =
            grants.iter().map(|row| (row.get(0), row.get(1))).collect();
        for privilege in ["CONNECT", "TEMPORARY", "CREATE"] {
            let what = format!("{privilege} ON DATABASE {database}");
            if !grants.contains(&(None, privilege)) {
                self.step(format!("REVOKE {what} FROM PUBLIC"), None);
                if privilege == "CONNECT" && !has_roles {
                    let warning = "as at the source, a role will need to be granted CONNECT";
                    self.warnings.push(warning.to_owned());
                }
            }
            for (grantee, _) in grants.iter().filter(|grant| has_roles && grant.1 == privilege) {
                let grantee = grantee.map_or("PUBLIC".to_owned(), escape_identifier);
                let undo = format!("REVOKE {what} FROM {grantee}");
                self.step(format!("GRANT {what} TO {grantee}"), Some(undo));
            }
        }
        Ok(())
    }

    fn settings(
        &mut self,
        source: &mut Client,
        has_roles: bool,
        is_frozen: bool,
    ) -> Result<(), Error> {
        for row in source.query(SETTINGS, &[])? {
            let (name, value): (&str, &str) = (row.get(1), row.get(2));
            let alter = match row.get(0) {
                Some(role) if !has_roles || self.is_own(role) => continue,
                Some(role) => format!("ALTER ROLE {}", escape_identifier(role)),
                // That is how a source is stopped for its import, by the cutover or by hand.
                None if name == "default_transaction_read_only" => {
                    let warning = format!("the database's {name} = {value} is not carried");
                    self.warnings.extend((!is_frozen).then_some(warning));
                    continue;
                }
                None => format!("ALTER DATABASE {}", self.database),
            };
            let values =
                if name == "search_path" { split_names(value) } else { vec![value.into()] };
            let values: Vec<_> = values.iter().map(|value| escape_literal(value)).collect();
            let name = escape_identifier(name);
            let undo = format!("{alter} RESET {name}");
            self.step(format!("{alter} SET {name} TO {}", values.join(", ")), Some(undo));
        }
        Ok(())
    }
}

pub(crate) fn take_back(undo: &[String], target: &mut Transaction<'_>) -> Result<(), Error> {
    for statement in undo.iter().rev() {
        // Its role may have been dropped here.
        if let Some(answer) = crate::attempt(target, statement)?
            && *answer.code() != SqlState::UNDEFINED_OBJECT
        {
            return Err(Error::Unfit(format!("{statement} failed: {}", answer.message())));
        }
    }
    Ok(())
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

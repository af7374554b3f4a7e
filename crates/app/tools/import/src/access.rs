//! What a dump leaves out: roles, and the privileges and settings of the database itself.
//!
//! Each is carried by a [`Step`], which also says how to take it back. The cutover takes back all
//! that the first run carried and carries it again, so what the source has withdrawn meanwhile is gone.

use postgres::error::SqlState;
use postgres::{Client, GenericClient, Row, Transaction};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::Error;
use crate::address::Address;
use crate::differences::Differences;
use crate::hba::{Hba, warning_of_limits};
use crate::inventory::objects;

/// From PostgreSQL 16 on, each grant says whether it is inherited and can be SET. Before, and here, it
/// always can, and the member says whether it inherits.
pub(crate) const MEMBERSHIPS: &str = "
    SELECT pg_get_userbyid(roleid)::text, rolname::text, bool_or(admin_option), rolinherit,
           bool_or(coalesce((options->>'inherit_option')::bool, rolinherit)),
           bool_or(coalesce((options->>'set_option')::bool, true))
    FROM pg_auth_members m JOIN pg_roles r ON r.oid = member, to_jsonb(m) options
    WHERE rolname !~ '^pg_' OR pg_get_userbyid(roleid) !~ '^pg_' GROUP BY 1, 2, 4 ORDER BY 1, 2";

/// What the source has taken from PUBLIC of the system's and its extensions' objects. A dump has that
/// only with the privileges.
const BUILT_IN_AND_CLOSED: &str = "
    SELECT 'the privileges of ' || pg_describe_object(class, id, 0) FROM (
        SELECT tableoid, oid, proacl, acldefault('f', proowner) FROM pg_proc
        UNION ALL SELECT tableoid, oid, relacl, acldefault('r', relowner) FROM pg_class
        UNION ALL SELECT tableoid, oid, lanacl, acldefault('l', lanowner) FROM pg_language WHERE lanpltrusted
    ) object(class, id, acl, first) LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class, id, 0)
    WHERE acl IS NOT NULL AND (id < 16384 OR (class, id) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'))
      AND EXISTS (SELECT privilege_type FROM aclexplode(coalesce(initprivs, first)) WHERE grantee = 0
                  EXCEPT SELECT privilege_type FROM aclexplode(acl) WHERE grantee = 0)";

/// What the target would let everyone use, though the source does not, or with fewer rights.
const CLOSED_TO_PUBLIC: &str = "
    SELECT 'ROUTINE', p.oid::regprocedure::text, prosecdef FROM pg_proc p
    JOIN pg_namespace n ON n.oid = pronamespace AND nspname !~ '^pg_' AND nspname <> 'information_schema'
    WHERE prosecdef OR NOT has_function_privilege('public', p.oid, 'EXECUTE')
    UNION ALL
    SELECT 'TYPE', oid::regtype::text, false FROM pg_type
    WHERE typacl IS NOT NULL AND NOT has_type_privilege('public', oid, 'USAGE')
    UNION ALL
    SELECT 'SCHEMA', 'public', false FROM pg_namespace
    WHERE nspname = 'public' AND NOT has_schema_privilege('public', oid, 'USAGE')";

pub(crate) const FLAGS: [&str; 7] =
    ["SUPERUSER", "INHERIT", "CREATEROLE", "CREATEDB", "LOGIN", "BYPASSRLS", "REPLICATION"];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Rehearsal,
    /// The target's database stays closed until the cutover. What a role wrote or redefined there
    /// meanwhile would not be the source's, and the import's writes would run it.
    Start,
    Cutover,
}

struct Step {
    statement: String,
    /// Whether the import stops if the target refuses it.
    is_needed: bool,
    undo: Option<String>,
}

/// What to do on the target, and what can't be done there.
pub(crate) struct Access {
    steps: Vec<Step>,
    differences: Differences,
    /// The target's, quoted.
    database: String,
    /// The target's first role, the one that imports, and those of other databases' ways back. They stay as they are.
    own_roles: Vec<String>,
}

pub(crate) struct Carried {
    pub differences: Differences,
    /// For [`take_back`].
    pub undo: Vec<String>,
}

impl Access {
    /// Goes before the schema.
    pub fn with_roles(
        address: &Address,
        source: &mut Client,
        target: &mut Transaction<'_>,
        occasion: Occasion,
    ) -> Result<Access, Error> {
        let mut access = Access::new(target)?;
        access.refuse_namesakes(source)?;
        let of_ways_back = format!(
            "SELECT rolname::text FROM pg_roles WHERE rolsuper AND rolname ~ '^{}_'",
            crate::way_back::NAME
        );
        access.own_roles.extend(objects(source, &of_ways_back)?);
        access.roles(address, source, target)?;
        access.memberships(source)?;
        access.newer_privileges(source)?;
        access.public_schema(source)?;
        access.database(source, Some(occasion))?;
        access.settings(address, source, Some(occasion))?;
        Ok(access)
    }

    /// Goes after the schema. It gives no one any right that everyone does not have at the source.
    pub fn without_roles(
        address: &Address,
        source: &mut Client,
        target: &mut Transaction<'_>,
    ) -> Result<Access, Error> {
        let mut access = Access::new(target)?;
        access.database(source, None)?;
        access.settings(address, source, None)?;
        for object in objects(source, BUILT_IN_AND_CLOSED)? {
            access.differences.refuse(object, "it is closed to PUBLIC, and would be open here");
        }
        for row in source.query(CLOSED_TO_PUBLIC, &[])? {
            let (kind, name): (&str, &str) = (row.get(0), row.get(1));
            access.step(format!("REVOKE ALL ON {kind} {name} FROM PUBLIC"), None);
            if row.get(2) {
                access.differences.warnings.push(format!(
                    "{name} is SECURITY DEFINER, and has another owner here. It is \
                    closed to PUBLIC; see to its owner before you grant it, or a table that it is a trigger of"
                ));
            }
        }
        Ok(access)
    }

    pub fn carry(self, target: &mut Transaction<'_>) -> Result<Carried, Error> {
        let mut carried = Carried { differences: self.differences, undo: Vec::new() };
        let missing = [SqlState::UNDEFINED_FUNCTION, SqlState::UNDEFINED_OBJECT];
        for Step { statement, is_needed, undo } in self.steps {
            let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
            match crate::attempt(target, &statement)? {
                None => carried.undo.extend(undo),
                // What it closes was not supported, and has been named as such.
                Some(answer)
                    if statement.starts_with("REVOKE") && missing.contains(answer.code()) => {}
                Some(answer) if is_needed => {
                    carried.differences.refuse(format!("what {shown} does"), answer.message());
                }
                Some(answer) => {
                    carried
                        .differences
                        .warnings
                        .push(format!("{shown} failed: {}", answer.message()));
                }
            }
        }
        Ok(carried)
    }

    fn new(target: &mut Transaction<'_>) -> Result<Access, Error> {
        let row = target.query_one("SELECT current_database()::text, session_user::text", &[])?;
        let (database, own_roles) =
            (escape_identifier(row.get(0)), vec!["tidepool".to_owned(), row.get(1)]);
        Ok(Access { steps: Vec::new(), differences: Differences::default(), database, own_roles })
    }

    fn step(&mut self, statement: String, undo: Option<String>) {
        self.steps.push(Step { statement, is_needed: true, undo });
    }

    fn warn(&mut self, warning: String) {
        self.differences.warnings.push(warning);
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
            Some(name) => Err(Error::SuperusersNamesake(name.into())),
        }
    }

    fn roles(
        &mut self,
        address: &Address,
        source: &mut Client,
        target: &mut Transaction<'_>,
    ) -> Result<(), Error> {
        let existing = target.query("SELECT rolname::text FROM pg_roles ORDER BY 1", &[])?;
        let mut strangers: Vec<&str> = existing.iter().map(|row| row.get(0)).collect();
        let sql = format!(
            "SELECT rolname::text, rolconnlimit, rolvaliduntil::text, rolpassword, rolsuper, rolinherit,
                    rolcreaterole, rolcreatedb, rolcanlogin, rolbypassrls, rolreplication, shobj_description(oid, 'pg_authid'),
                    current_setting('server_version_num')::int >= 160000 AS has_narrow_createrole
             FROM {} WHERE rolname !~ '^pg_' AND rolname <> ALL ($1::text[]) ORDER BY 1",
            catalog_of_roles(source)?
        );
        let hba = Hba::read(source)?.verified(address, source)?;
        if let Some(doubt) = &hba.doubt {
            self.warn(format!("no password is carried, since the rules of the source's pg_hba.conf are in doubt: {doubt}"));
        }
        self.differences.warnings.extend(warning_of_limits(source)?);
        for row in source.query(&sql, &[&self.own_roles])? {
            match strangers.iter().position(|name| *name == row.get::<_, &str>(0)) {
                Some(position) => drop(strangers.remove(position)),
                None => self.step(format!("CREATE ROLE {}", escape_identifier(row.get(0))), None),
            }
            self.attributes(&row, !hba.admits_password_of(row.get(0)));
        }
        // No role is dropped, since the target may have its own.
        strangers.retain(|name| !name.starts_with("pg_") && !self.is_own(name));
        self.differences.warnings.extend(strangers.into_iter().map(|name| {
            format!("the source has no role {name}; drop it here if it was dropped there")
        }));
        Ok(())
    }

    fn attributes(&mut self, role: &Row, is_barred: bool) {
        let name: &str = role.get(0);
        let alter = format!("ALTER ROLE {}", escape_identifier(name));
        let would_widen = role.get("rolcreaterole")
            && role.get("has_narrow_createrole")
            && !role.get::<_, bool>("rolsuper");
        if would_widen {
            self.differences.refuse(
                format!("the CREATEROLE of {name}"),
                "here it would reach every ordinary role, as in PostgreSQL 15, and not only those that it administers",
            );
        }
        let flag =
            |(position, flag)| match role.get(position) && !(flag == "CREATEROLE" && would_widen) {
                true => [" ", flag],
                false => [" NO", flag],
            };
        let flags: String = (4usize..).zip(FLAGS).flat_map(flag).collect();
        let mut statement = format!("{alter}{flags} CONNECTION LIMIT {}", role.get::<_, i32>(1));
        let mut undo = format!("{alter} NOLOGIN");
        if let Some(expiry) = role.get(2) {
            statement += &format!(" VALID UNTIL {}", escape_literal(expiry));
            undo += " VALID UNTIL 'infinity'";
        }
        match role.get::<_, Option<&str>>(3) {
            Some(verifier) if verifier.starts_with("SCRAM-") && is_barred => self.warn(format!(
                "the source's pg_hba.conf does not plainly admit {name} on its password, so that is not carried; \
                set one with ALTER ROLE if it is to log in"
            )),
            Some(verifier) if verifier.starts_with("SCRAM-") => {
                statement += &format!(" PASSWORD {}", escape_literal(verifier));
                undo += " PASSWORD NULL";
            }
            Some(_) if role.get("rolcanlogin") => self.warn(format!(
                "the password of {name} is not readable, or not SCRAM; set it with ALTER ROLE"
            )),
            _ => {}
        }
        self.step(statement, Some(undo));
        self.comment(&format!("ROLE {}", escape_identifier(name)), role.get("shobj_description"));
    }

    fn comment(&mut self, object: &str, text: Option<&str>) {
        if let Some(text) = text {
            let comment = format!("COMMENT ON {object} IS");
            self.step(
                format!("{comment} {}", escape_literal(text)),
                Some(format!("{comment} NULL")),
            );
        }
    }

    fn memberships(&mut self, source: &mut Client) -> Result<(), Error> {
        for row in source.query(MEMBERSHIPS, &[])? {
            let (group, member) = (escape_identifier(row.get(0)), escape_identifier(row.get(1)));
            let [has_admin_option, would_inherit, inherits, may_set] =
                [2, 3, 4, 5].map(|position| row.get::<_, bool>(position));
            if self.is_own(row.get(1)) {
                continue;
            } else if has_admin_option {
                self.warn(format!("{member} loses its ADMIN OPTION on {group}"));
            }
            if !inherits && !may_set {
                // It gives nothing else. Whoever creates a role gets such a one.
                continue;
            } else if !may_set || inherits != would_inherit {
                self.differences.refuse(
                    format!("the membership of {member} in {group}"),
                    "tidepool has no SET FALSE, and no INHERIT that differs from the member's own",
                );
                continue;
            }
            let undo = format!("REVOKE {group} FROM {member}");
            self.step(format!("GRANT {group} TO {member}"), Some(undo));
        }
        Ok(())
    }

    /// Those that came with PostgreSQL 15 and 17.
    fn newer_privileges(&mut self, source: &mut Client) -> Result<(), Error> {
        if source.query_one("SELECT to_regclass('pg_parameter_acl') IS NOT NULL", &[])?.get(0) {
            let sql = "SELECT 'the privileges on the setting ' || parname FROM pg_parameter_acl";
            for object in objects(source, sql)? {
                self.differences.refuse(object, "tidepool has none on settings");
            }
        }
        // The rehearsal refuses only a grant of nothing else.
        let sql = "SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
            FROM pg_class, aclexplode(relacl) WHERE privilege_type = 'MAINTAIN' AND grantee <> relowner";
        for role in objects(source, sql)? {
            self.warn(format!(
                "{role} loses MAINTAIN: only an owner can reindex, refresh or analyze here"
            ));
        }
        Ok(())
    }

    /// A dump takes this schema to be as in a new database of its own release.
    fn public_schema(&mut self, source: &mut Client) -> Result<(), Error> {
        let sql = "SELECT quote_ident(coalesce(nullif(pg_get_userbyid(nspowner), 'pg_database_owner'), pg_get_userbyid(datdba))),
                has_schema_privilege('public', n.oid, 'CREATE')
            FROM pg_namespace n, pg_database WHERE nspname = 'public' AND datname = current_database()";
        if let Some(row) = source.query_opt(sql, &[])? {
            self.step(format!("ALTER SCHEMA public OWNER TO {}", row.get::<_, &str>(0)), None);
            if row.get(1) {
                self.step("GRANT CREATE ON SCHEMA public TO PUBLIC".to_owned(), None);
            }
        }
        Ok(())
    }

    /// There is no occasion if the roles are not copied.
    fn database(&mut self, source: &mut Client, occasion: Option<Occasion>) -> Result<(), Error> {
        let own = "FROM pg_database WHERE datname = current_database()";
        let sql = format!(
            "SELECT pg_get_userbyid(datdba)::text, datconnlimit, shobj_description(oid, 'pg_database') {own}"
        );
        let (row, database) = (source.query_one(&sql, &[])?, self.database.clone());
        if occasion == Some(Occasion::Start) {
            self.step(format!("REVOKE CONNECT ON DATABASE {database} FROM PUBLIC"), None);
            return Ok(());
        }
        let has_roles = occasion.is_some();
        if has_roles {
            let owner = escape_identifier(row.get(0));
            self.step(format!("ALTER DATABASE {database} OWNER TO {owner}"), None);
        }
        // A limit of none is how a source is stopped for its import.
        if let limit @ 1.. = row.get::<_, i32>(1) {
            self.step(format!("ALTER DATABASE {database} CONNECTION LIMIT {limit}"), None);
        }
        if let Some(text) = row.get::<_, Option<&str>>(2) {
            let statement = format!("COMMENT ON DATABASE {database} IS {}", escape_literal(text));
            self.steps.push(Step { statement, is_needed: false, undo: None });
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
                    self.warn(warning.to_owned());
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
        address: &Address,
        source: &mut Client,
        occasion: Option<Occasion>,
    ) -> Result<(), Error> {
        for setting in crate::settings::read(address, source, &mut self.differences)? {
            let is_left = match &setting.role {
                Some(role) => occasion.is_none() || self.is_own(role),
                // The cutover has set it.
                None => {
                    occasion == Some(Occasion::Cutover)
                        && setting.name == "default_transaction_read_only"
                }
            };
            if is_left {
                continue;
            } else if setting.name == "lc_monetary" {
                self.money(&setting.value, source)?;
            }
            if setting.is_to_be_set(&mut self.differences) {
                let (statement, undo) = setting.statements(&self.database);
                self.steps.push(Step {
                    statement,
                    is_needed: !setting.is_tuning(),
                    undo: Some(undo),
                });
            }
        }
        Ok(())
    }

    /// An amount is stored in the smallest unit of whichever currency the locale has.
    fn money(&mut self, locale: &str, source: &mut Client) -> Result<(), Error> {
        if !crate::locale::is_c(locale) && !locale.starts_with("en_US") {
            let sql = "SELECT pg_describe_object(c.tableoid, c.oid, attnum) FROM pg_class c
                JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
                WHERE relkind IN ('r', 'c') AND 'money'::regtype IN (t.oid, typelem, typbasetype)";
            for column in objects(source, sql)? {
                let reason = format!(
                    "its money of {locale} would become dollars and cents; make it numeric"
                );
                self.differences.refuse(column, reason);
            }
        }
        Ok(())
    }
}

/// Only a superuser can read `pg_authid`, and `pg_roles` has stars for passwords.
pub(crate) fn catalog_of_roles(client: &mut impl GenericClient) -> Result<&'static str, Error> {
    let may_read =
        client.query_one("SELECT has_table_privilege('pg_authid', 'SELECT')", &[])?.get(0);
    Ok(if may_read { "pg_authid" } else { "pg_roles" })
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

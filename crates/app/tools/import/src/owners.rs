//! Stand-ins for the source's owners, in an import that copies no roles.
//!
//! A view, a SECURITY DEFINER function, a foreign key's action and all maintenance run with an owner's
//! rights. If the importing role owned what an ordinary role wrote, that role would have its rights
//! from then on. So each such role gets a stand-in that can't log in, with what it had at the source.

use postgres::error::SqlState;
use postgres::{Client, Transaction};
use postgres_protocol::escape::escape_identifier;

use crate::Error;

/// Each object that an ordinary role owns, unless that role is the operator's on either side.
/// A predefined role counts too, since its members can give it what they wrote.
/// A column's sequence, an index and a row type go with their table.
const OWNED: &str = "
    SELECT r.oid, rolname::text, kind, name FROM (
        SELECT nspowner, 'SCHEMA', oid::regnamespace::text, tableoid, oid FROM pg_namespace
        WHERE nspname !~ '^pg_' AND (nspname, nspowner::regrole::text) <> ('public', 'pg_database_owner')
        UNION ALL
        SELECT relowner, CASE relkind WHEN 'c' THEN 'TYPE' ELSE 'TABLE' END, oid::regclass::text, tableoid, oid
        FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'S', 'c') AND relpersistence <> 't'
        UNION ALL
        SELECT proowner, 'ROUTINE', oid::regprocedure::text, tableoid, oid FROM pg_proc
        UNION ALL
        SELECT typowner, 'TYPE', oid::regtype::text, tableoid, oid FROM pg_type WHERE typtype IN ('d', 'e', 'r')
    ) object(owner, kind, name, class, id)
    JOIN pg_roles r ON r.oid = owner AND NOT rolsuper AND rolname <> session_user
    WHERE rolname <> $1::text AND name !~ '^pg_temp' AND NOT EXISTS (
        SELECT FROM pg_depend LEFT JOIN pg_sequence ON seqrelid = objid
        WHERE (classid, objid) = (class, id) AND (deptype = 'e' OR deptype IN ('a', 'i')
            AND (seqrelid IS NOT NULL OR class = 'pg_proc'::regclass)))
    ORDER BY rolname";

/// What a role may do there with what others own, in the words of GRANT.
const RIGHTS: &str = "
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'),
    relations AS (SELECT c.* FROM pg_class c JOIN schemas s ON s.oid = relnamespace WHERE relowner <> $1)
    SELECT format('USAGE ON SCHEMA %I', nspname) FROM schemas
    WHERE nspowner <> $1 AND has_schema_privilege($1, oid, 'USAGE')
    UNION ALL
    SELECT format('%s ON %s', privilege, oid::regclass)
    FROM relations, unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}'::text[]) privilege
    WHERE relkind IN ('r', 'p', 'v', 'm') AND has_table_privilege($1, oid, privilege)
    UNION ALL
    SELECT format('%s (%I) ON %s', privilege, attname, oid::regclass)
    FROM relations JOIN pg_attribute ON attrelid = oid AND attacl IS NOT NULL AND attnum > 0,
        unnest('{SELECT,INSERT,UPDATE}'::text[]) privilege
    WHERE has_column_privilege($1, oid, attnum, privilege)
    UNION ALL
    SELECT format('%s ON SEQUENCE %s', privilege, oid::regclass)
    FROM relations, unnest('{SELECT,USAGE,UPDATE}'::text[]) privilege
    WHERE CASE relkind WHEN 'S' THEN has_sequence_privilege($1, oid, privilege) END
    UNION ALL
    SELECT format('EXECUTE ON ROUTINE %s', p.oid::regprocedure) FROM pg_proc p JOIN schemas s ON s.oid = pronamespace
    WHERE proowner <> $1 AND has_function_privilege($1, p.oid, 'EXECUTE')
      AND (prosecdef OR NOT has_function_privilege('public', p.oid, 'EXECUTE'))";

/// A view or a function that reads as this role, and a table whose row security would treat another role otherwise: by a
/// policy for this one or its groups, by its having the owner's rights, or by a condition that may ask who runs the function.
/// With `$2`, the table's owner takes this role's place, and no policy binds that.
const BOUND_BY_NAME: &str = r"
    WITH lenders(name, is_current_user) AS (
        SELECT oid::regprocedure::text, true FROM pg_proc WHERE proowner = $1 AND prosecdef
        UNION ALL SELECT oid::regclass::text, relkind = 'm' FROM pg_class WHERE relowner = $1 AND relkind IN ('v', 'm') AND NOT EXISTS (
            SELECT FROM pg_options_to_table(reloptions) WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
    )
    SELECT name, c.oid::regclass::text FROM lenders, pg_class c, pg_roles r
    WHERE r.oid = $1 AND NOT rolbypassrls AND relrowsecurity AND (relowner <> $1 OR relforcerowsecurity)
      AND (has_any_column_privilege($1, c.oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege($1, c.oid, 'DELETE'))
      AND ($2 OR relowner <> $1 AND pg_has_role($1, relowner, 'USAGE') OR EXISTS (
          SELECT FROM pg_policy p WHERE polrelid = c.oid AND (
              EXISTS (SELECT FROM pg_roles WHERE oid = ANY (polroles) AND pg_has_role($1, oid, 'USAGE'))
              OR is_current_user AND 0 = ANY (polroles) AND (
                  concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid))
                      ~* '\m(current_user|current_role|user|pg_has_role|getpgusername|has_\w+_privilege)\M'
                  OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (p.tableoid, p.oid) AND (
                      refclassid = 'pg_proc'::regclass OR refobjid IN (SELECT oid FROM pg_class WHERE relkind = 'v')))))))
    ORDER BY 1, 2 LIMIT 1";

/// The answers about an object that comes later, or has been named as unsupported.
const MISSING: [SqlState; 4] = [
    SqlState::UNDEFINED_TABLE,
    SqlState::UNDEFINED_FUNCTION,
    SqlState::UNDEFINED_OBJECT,
    SqlState::INVALID_SCHEMA_NAME,
];

#[derive(Default)]
pub(crate) struct StandIns {
    creations: Vec<String>,
    statements: Vec<String>,
    pub warnings: Vec<String>,
}

impl StandIns {
    pub fn plan(source: &mut Client, target: &mut Client) -> Result<StandIns, Error> {
        let sql = "SELECT rolname::text, rolsuper FROM pg_roles WHERE rolname = current_user";
        let importer = target.query_one(sql, &[])?;
        let owned = source.query(OWNED, &[&importer.get::<_, &str>(0)])?;
        let mut plan = StandIns::default();
        let has_stand_ins: bool = importer.get(1);
        let owners = || owned.chunk_by(|one, other| one.get::<_, u32>(0) == other.get::<_, u32>(0));
        for objects in owners() {
            let (id, name): (u32, &str) = (objects[0].get(0), objects[0].get(1));
            if let Some(row) = source.query_opt(BOUND_BY_NAME, &[&id, &!has_stand_ins])? {
                let (lender, table): (&str, &str) = (row.get(0), row.get(1));
                return Err(Error::Unfit(format!(
                    "{lender} runs as {name}, and under another owner the row security of {table} would show it other \
                    rows; import with --follow --cut-over, which copies the roles"
                )));
            }
        }
        if !has_stand_ins {
            return match owned.iter().find(|it| it.get::<_, &str>("kind") == "ROUTINE") {
                None => Ok(plan),
                Some(function) => Err(Error::Unfit(format!(
                    "{} wrote {}, which would run with the importing role's rights; import as a \
                    superuser, or say --trust-owners",
                    function.get::<_, &str>("rolname"),
                    function.get::<_, &str>("name")
                ))),
            };
        }
        for objects in owners() {
            let (id, name): (u32, &str) = (objects[0].get(0), objects[0].get(1));
            // No role that is already there, and may have members, can have this name.
            let stand_in =
                format!("{}_{}", crate::random_word(), &name[..name.floor_char_boundary(40)]);
            let role = escape_identifier(&stand_in);
            let sql = "SELECT CASE WHEN rolbypassrls THEN 'BYPASSRLS' ELSE '' END FROM pg_roles WHERE oid = $1";
            let attribute: String = source.query_one(sql, &[&id])?.get(0);
            plan.creations.push(format!("CREATE ROLE {role} {attribute}"));
            plan.statements.extend(objects.iter().map(|object| {
                let (kind, name): (&str, &str) = (object.get("kind"), object.get("name"));
                format!("ALTER {kind} {name} OWNER TO {role}")
            }));
            for right in source.query(RIGHTS, &[&id])? {
                plan.statements.push(format!("GRANT {} TO {role}", right.get::<_, &str>(0)));
            }
            plan.warnings.push(format!(
                "what {name} owned goes to the new role {role}, which has its rights and can't log in. \
                REASSIGN OWNED gives that to another, with whose rights its code then runs"
            ));
        }
        Ok(plan)
    }

    pub fn create(&self, target: &mut Transaction<'_>) -> Result<(), Error> {
        Ok(self.creations.iter().try_for_each(|statement| target.batch_execute(statement))?)
    }

    /// Gives them what has been created so far.
    pub fn endow(&self, target: &mut Transaction<'_>) -> Result<(), Error> {
        for statement in &self.statements {
            if let Some(answer) = crate::attempt(target, statement)?
                && !MISSING.contains(answer.code())
                && *answer.code() != SqlState::FEATURE_NOT_SUPPORTED
            {
                return Err(Error::Unfit(format!("{statement} failed: {}", answer.message())));
            }
        }
        Ok(())
    }
}

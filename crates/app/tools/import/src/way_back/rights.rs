//! What a return would give back, since roles and privileges are not sent to PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;
use postgres::types::FromSqlOwned;

use super::{NAME, bodies, policies};
use crate::Error;
use crate::access::{FLAGS, MEMBERSHIPS, catalog_of_roles};
use crate::hba::Hba;
use crate::inventory::objects;

/// Each object, whether its owner's privileges count, that owner, and its privileges. A return restores those of a table's owner.
const ACCESS_LISTS: &str = "
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
    SELECT nspname || '.' || relname, relkind NOT IN ('r', 'p'), pg_get_userbyid(relowner)::text,
           coalesce(relacl, CASE relkind WHEN 'S' THEN acldefault('s', relowner) ELSE acldefault('r', relowner) END)::text[]
    FROM pg_class JOIN schemas n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
    UNION ALL
    SELECT nspname || '.' || relname || '.' || attname, relkind NOT IN ('r', 'p'), pg_get_userbyid(relowner)::text,
           coalesce(attacl::text[], '{}')
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN schemas n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm') AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT p.oid::regprocedure::text, true, '', coalesce(proacl, acldefault('f', proowner))::text[]
    FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
    WHERE p.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype IN ('e', 'i') AND classid = 'pg_proc'::regclass)
    UNION ALL
    SELECT 'the type ' || nspname || '.' || typname, false, pg_get_userbyid(typowner)::text,
           coalesce(typacl, acldefault('T', typowner))::text[]
    FROM pg_type JOIN schemas n ON n.oid = typnamespace
    WHERE typtype IN ('d', 'e', 'r') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')
    UNION ALL
    SELECT 'the schema ' || nspname, nspname <> 'public', pg_get_userbyid(nspowner)::text,
           coalesce(nspacl, acldefault('n', nspowner))::text[] FROM schemas
    UNION ALL
    SELECT 'the database', true, '', coalesce(datacl, acldefault('d', datdba))::text[]
    FROM pg_database WHERE datname = current_database()";

/// Each object and its owner, whom no privilege binds.
const OWNERS: &str = "
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
    SELECT object, coalesce(nullif(pg_get_userbyid(owner)::text, 'pg_database_owner'),
                            (SELECT pg_get_userbyid(datdba)::text FROM pg_database WHERE datname = current_database())) FROM (
        SELECT nspname || '.' || relname, relowner
        FROM pg_class JOIN schemas n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v', 'm', 'S', 'c')
        UNION ALL SELECT nspname || '.' || typname, typowner
        FROM pg_type JOIN schemas n ON n.oid = typnamespace WHERE typtype IN ('d', 'e', 'r')
        UNION ALL SELECT p.oid::regprocedure::text, proowner FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
        WHERE p.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype IN ('e', 'i') AND classid = 'pg_proc'::regclass)
        UNION ALL SELECT 'the schema ' || nspname, nspowner FROM schemas
    ) it(object, owner)";

/// Each function and view, a way in which it may give its users more than their own rights, and whether it does.
const LOANS: &str = "
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
    SELECT p.oid::regprocedure::text, 'SECURITY DEFINER', prosecdef FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
    UNION ALL
    SELECT nspname || '.' || relname, 'freedom from ' || guard, NOT EXISTS (
        SELECT FROM unnest(reloptions) it WHERE CASE split_part(it, '=', 1) WHEN guard THEN split_part(it, '=', 2)::bool END)
    FROM pg_class JOIN schemas n ON n.oid = relnamespace, unnest(ARRAY['security_barrier', 'security_invoker']) guard
    WHERE relkind = 'v'
    UNION ALL
    SELECT nspname || '.' || relname, 'freedom from ' || guard, NOT EXISTS (SELECT FROM unnest(reloptions) it WHERE it ~* pattern)
    FROM pg_class JOIN schemas n ON n.oid = relnamespace,
         (VALUES ('CHECK OPTION', '^check_option='), ('CASCADED CHECK OPTION', '^check_option=cascaded')) guards(guard, pattern)
    WHERE relkind = 'v'";

/// Each function and view that gives its users what its owner may read or do, and that owner.
const LENDERS: &str = "
    SELECT object, pg_get_userbyid(owner)::text FROM (
        SELECT oid::regprocedure::text, proowner, tableoid, oid FROM pg_proc WHERE prosecdef AND prorettype <> 'trigger'::regtype
        UNION ALL SELECT nspname || '.' || relname, relowner, c.tableoid, c.oid
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('v', 'm') AND NOT EXISTS (
            SELECT FROM pg_options_to_table(reloptions) WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
    ) it(object, owner, class, id)
    WHERE id >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'e'))";

/// Each trigger that is no extension's, and whether it is enabled and runs as its function's owner, which needs no privilege.
const TRIGGERS: &str = "
    SELECT tgname || ' on ' || nspname || '.' || relname, prosecdef AND tgenabled IN ('O', 'A')
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname !~ '^pg_' AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))";

/// Each role, what it may make later, and the privileges that those start with.
const DEFAULT_PRIVILEGES: &str = "
    WITH kinds(letter, kind, usual) AS (
        VALUES ('r', 'tables', '{}'), ('S', 'sequences', '{}'), ('n', 'schemas', '{}'), ('f', 'functions', '{=X/}'), ('T', 'types', '{=U/}')
    )
    SELECT rolname::text, kind, coalesce(defaclacl::text[], usual::text[]) FROM pg_roles r CROSS JOIN kinds
    LEFT JOIN pg_default_acl ON defaclrole = r.oid AND defaclobjtype::text = letter AND defaclnamespace = 0
    UNION ALL
    SELECT pg_get_userbyid(defaclrole)::text, kind || ' in ' || nspname, defaclacl::text[]
    FROM pg_default_acl JOIN kinds ON defaclobjtype::text = letter JOIN pg_namespace n ON n.oid = defaclnamespace";

/// Those that tidepool has, by their letters.
const PRIVILEGES: [(char, &str); 12] = [
    ('r', "SELECT"),
    ('a', "INSERT"),
    ('w', "UPDATE"),
    ('d', "DELETE"),
    ('D', "TRUNCATE"),
    ('x', "REFERENCES"),
    ('t', "TRIGGER"),
    ('X', "EXECUTE"),
    ('U', "USAGE"),
    ('C', "CREATE"),
    ('c', "CONNECT"),
    ('T', "TEMPORARY"),
];

const SUPERUSERS: &str = "SELECT rolname::text FROM pg_roles WHERE rolsuper";

/// A role, and what it has, in words.
pub(super) type Right = (String, String);
type RightsByObject = BTreeMap<String, BTreeSet<Right>>;

pub(super) fn only_on_postgres(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<Vec<String>, Error> {
    let mut old = &of_roles(postgres)? - &of_roles(tidepool)?;
    old.extend(of_logins(postgres, tidepool)?);
    old.extend(of_connection_limits(postgres, tidepool)?);
    let (theirs, ours) = (on_objects(postgres)?, on_objects(tidepool)?);
    old.extend(of_inheritance(postgres, tidepool)?);
    let mut extra = Vec::from_iter(surplus(&theirs, &ours));
    extra.extend(bodies::that_differ(postgres, tidepool)?);
    extra.extend(of_orders_of_columns(postgres, tidepool)?);
    extra.extend(on_dropped_lenders(postgres, &theirs, &ours)?);
    extra.extend(of_dropped_triggers(postgres, tidepool)?);
    extra.extend(surplus(&by_default(postgres)?, &by_default(tidepool)?));
    extra.extend(surplus(&on_loan(postgres)?, &on_loan(tidepool)?));
    let is_shared = |table: &str| theirs.contains_key(table) && ours.contains_key(table);
    extra.extend(policies::only_on_one_side(postgres, tidepool, is_shared)?);
    extra.extend(policies::with_other_conditions(postgres, tidepool)?);
    // They need no privilege.
    let superusers = objects(postgres, SUPERUSERS)?;
    old.extend(extra.into_iter().filter(|it| !superusers.contains(&it.0)));
    // The import carried nothing of these.
    let own = objects(tidepool, "SELECT 'tidepool' UNION SELECT session_user::text")?;
    old.retain(|(role, _)| {
        !own.contains(role) && !role.starts_with(NAME) && !role.starts_with("pg_")
    });
    old.extend(of_owners(postgres, tidepool)?);
    Ok(old.into_iter().map(|(role, right)| format!("{right} for {role}")).collect())
}

fn of_roles(client: &mut Client) -> Result<BTreeSet<Right>, Error> {
    let mut rights = BTreeSet::new();
    let sql = "SELECT rolname::text, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolbypassrls,
        rolreplication FROM pg_roles";
    for row in client.query(sql, &[])? {
        let flags = (1usize..).zip(FLAGS).filter(|it| row.get(it.0));
        rights.extend(flags.map(|(_, flag)| (row.get(0), flag.to_owned())));
    }
    for row in client.query(MEMBERSHIPS, &[])?.iter().filter(|row| row.get(4) || row.get(5)) {
        rights.insert((row.get(1), format!("membership in {}", row.get::<_, &str>(0))));
    }
    Ok(rights)
}

/// From PostgreSQL 16 on, ALTER ROLE NOINHERIT leaves a role's present memberships as they are.
fn of_inheritance(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let inherits = |client: &mut Client| -> Result<BTreeMap<(String, String), bool>, Error> {
        let rows = client.query(MEMBERSHIPS, &[])?;
        Ok(rows.iter().map(|it| ((it.get(1), it.get(0)), it.get(4))).collect())
    };
    let (mut theirs, ours) = (inherits(postgres)?, inherits(tidepool)?);
    theirs.retain(|membership, old| *old && ours.get(membership) == Some(&false));
    Ok(theirs.into_keys().map(|(role, group)| (role, format!("INHERIT from {group}"))).collect())
}

/// The passwords that tidepool has changed or removed, or lets expire sooner.
fn of_logins(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let logins = |client: &mut Client| -> Result<BTreeMap<String, (Option<String>, f64)>, Error> {
        let sql = format!(
            "SELECT rolname::text, rolpassword, CASE WHEN rolvaliduntil < 'infinity'
                 THEN date_part('epoch', greatest(rolvaliduntil, 'epoch')) ELSE 'infinity' END FROM {} WHERE rolcanlogin",
            catalog_of_roles(client)?
        );
        Ok(client.query(&sql, &[])?.iter().map(|it| (it.get(0), (it.get(1), it.get(2)))).collect())
    };
    let (ours, hba, mut old) = (logins(tidepool)?, Hba::read(postgres)?, Vec::new());
    for (role, (password, expiry)) in logins(postgres)? {
        let (Some(password), Some((new_password, new_expiry))) = (password, ours.get(&role)) else {
            continue;
        };
        let is_admitted = hba.doubt.is_some() || hba.admits_password_of(&role);
        let was_carried = password.starts_with("SCRAM-") && is_admitted;
        if new_password.as_ref().map_or(was_carried, |it| *it != password) {
            old.push((role, "another password".to_owned()));
        } else if *new_expiry < expiry {
            old.push((role, "a later expiry".to_owned()));
        }
    }
    Ok(old)
}

fn of_connection_limits(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let sql = "SELECT rolname::text, rolconnlimit FROM pg_roles WHERE rolcanlogin";
    let (mut theirs, ours) = (by_name::<i32>(postgres, sql)?, by_name::<i32>(tidepool, sql)?);
    theirs.retain(|role, old| {
        ours.get(role).is_some_and(|&new| new >= 0 && !(0..=new).contains(old))
    });
    Ok(theirs.into_keys().map(|role| (role, "a higher connection limit".to_owned())).collect())
}

/// An owner's rights go to those who use its objects. So any other owner counts, unless both are superusers.
fn of_owners(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let (mut theirs, ours) =
        (by_name::<String>(postgres, OWNERS)?, by_name::<String>(tidepool, OWNERS)?);
    let (old_superusers, new_superusers) =
        (objects(postgres, SUPERUSERS)?, objects(tidepool, SUPERUSERS)?);
    theirs.retain(|object, old| {
        let are_superusers = |new| old_superusers.contains(old) && new_superusers.contains(new);
        ours.get(object).is_some_and(|new| new != old && !are_superusers(new))
    });
    Ok(theirs.into_iter().map(|(object, role)| (role, format!("ownership of {object}"))).collect())
}

/// An INSERT that names no columns would fill others. The stream and the comparison go by names, so neither notices.
fn of_orders_of_columns(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let sql = "SELECT nspname || '.' || relname, array_agg(attname::text ORDER BY attnum)
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND nspname !~ '^pg_' AND nspname <> 'information_schema' AND attnum > 0 AND NOT attisdropped
        GROUP BY 1";
    let (mut theirs, ours) =
        (by_name::<Vec<String>>(postgres, sql)?, by_name::<Vec<String>>(tidepool, sql)?);
    theirs.retain(|table, old| ours.get(table).is_some_and(|new| new != old));
    Ok(theirs
        .into_keys()
        .map(|it| ("PUBLIC".into(), format!("another order of columns in {it}")))
        .collect())
}

fn by_name<T: FromSqlOwned>(client: &mut Client, sql: &str) -> Result<BTreeMap<String, T>, Error> {
    Ok(client.query(sql, &[])?.iter().map(|it| (it.get(0), it.get(1))).collect())
}

/// Unlike other objects that tidepool lacks, these lead to rows that it has.
fn on_dropped_lenders(
    postgres: &mut Client,
    theirs: &RightsByObject,
    ours: &RightsByObject,
) -> Result<Vec<Right>, Error> {
    let mut rights = Vec::new();
    for (lender, owner) in by_name::<String>(postgres, LENDERS)? {
        if !ours.contains_key(&lender) {
            let columns = theirs.range(format!("{lender}.")..format!("{lender}/")).map(|it| it.1);
            let held = theirs.get(&lender).into_iter().chain(columns).flatten();
            rights.extend(held.filter(|it| it.0 != owner).cloned());
        }
    }
    Ok(rights)
}

fn of_dropped_triggers(postgres: &mut Client, tidepool: &mut Client) -> Result<Vec<Right>, Error> {
    let ours = by_name::<bool>(tidepool, TRIGGERS)?;
    let dropped = by_name::<bool>(postgres, TRIGGERS)?
        .into_iter()
        .filter(|(trigger, is_definer)| *is_definer && ours.get(trigger) != Some(&true));
    Ok(dropped
        .map(|it| ("PUBLIC".into(), format!("the SECURITY DEFINER trigger {}", it.0)))
        .collect())
}

/// On the objects that both sides have.
fn surplus(theirs: &RightsByObject, ours: &RightsByObject) -> impl Iterator<Item = Right> {
    theirs.iter().filter_map(|(object, rights)| Some(rights - ours.get(object)?)).flatten()
}

fn on_objects(client: &mut Client) -> Result<RightsByObject, Error> {
    let mut all = RightsByObject::new();
    for row in client.query(ACCESS_LISTS, &[])? {
        let (object, counts_owner, owner): (&str, bool, &str) =
            (row.get(0), row.get(1), row.get(2));
        let rights = granted(row.get(3), object).filter(|it| counts_owner || it.0 != owner);
        all.entry(object.to_owned()).or_default().extend(rights);
    }
    Ok(all)
}

fn on_loan(client: &mut Client) -> Result<RightsByObject, Error> {
    let mut all = RightsByObject::new();
    for row in client.query(LOANS, &[])? {
        let (object, way, is_lent): (&str, &str, bool) = (row.get(0), row.get(1), row.get(2));
        let right = is_lent.then(|| ("PUBLIC".to_owned(), format!("{way} on {object}")));
        all.entry(object.to_owned()).or_default().extend(right);
    }
    Ok(all)
}

fn by_default(client: &mut Client) -> Result<RightsByObject, Error> {
    let mut all = RightsByObject::new();
    for row in client.query(DEFAULT_PRIVILEGES, &[])? {
        let (maker, kind): (&str, &str) = (row.get(0), row.get(1));
        let objects = format!("{maker}'s future {kind}");
        let rights = granted(row.get(2), &objects).filter(|it| it.0 != maker);
        all.entry(maker.to_owned()).or_default().extend(rights);
    }
    Ok(all)
}

fn granted(items: Vec<&str>, object: &str) -> impl Iterator<Item = Right> {
    items.into_iter().filter_map(parse_item).flat_map(move |(grantee, letters)| {
        let held = PRIVILEGES.iter().filter(move |it| letters.contains(it.0));
        held.map(move |(_, name)| (grantee.clone(), format!("{name} on {object}")))
    })
}

/// The grantee and the letters of `grantee=letters/grantor`.
fn parse_item(item: &str) -> Option<(String, &str)> {
    let mut is_quoted = false;
    let (grantee, rest) = item.split_once(|it| {
        is_quoted ^= it == '"';
        it == '=' && !is_quoted
    })?;
    let grantee = match grantee.strip_prefix('"') {
        Some(quoted) => quoted.strip_suffix('"')?.replace("\"\"", "\""),
        None if grantee.is_empty() => "PUBLIC".to_owned(),
        None => grantee.to_owned(),
    };
    Some((grantee, rest.split_once('/')?.0))
}

//! What a return would give back, since roles and privileges are not sent to PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;

use super::NAME;
use crate::Error;
use crate::access::{FLAGS, MEMBERSHIPS, barred_roles, catalog_of_roles};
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
    SELECT 'the schema ' || nspname, nspname <> 'public', pg_get_userbyid(nspowner)::text,
           coalesce(nspacl, acldefault('n', nspowner))::text[] FROM schemas
    UNION ALL
    SELECT 'the database', true, '', coalesce(datacl, acldefault('d', datdba))::text[]
    FROM pg_database WHERE datname = current_database()";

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

/// A role, and what it has, in words.
type Right = (String, String);

pub(super) fn only_on_postgres(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<Vec<String>, Error> {
    let mut old = &of_roles(postgres)? - &of_roles(tidepool)?;
    old.extend(of_logins(postgres, tidepool)?);
    let ours = on_objects(tidepool)?;
    // They need no privilege, and own what a migration has made there.
    let superusers = objects(postgres, "SELECT rolname::text FROM pg_roles WHERE rolsuper")?;
    for (object, theirs) in on_objects(postgres)? {
        let extra = ours.get(&object).into_iter().flat_map(|ours| &theirs - ours);
        old.extend(extra.filter(|it| !superusers.contains(&it.0)));
    }
    // The import carried nothing of these.
    let own = objects(tidepool, "SELECT 'tidepool' UNION SELECT session_user::text")?;
    old.retain(|(role, _)| {
        !own.contains(role) && !role.starts_with(NAME) && !role.starts_with("pg_")
    });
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
    let (ours, barred, mut old) = (logins(tidepool)?, barred_roles(postgres)?, Vec::new());
    for (role, (password, expiry)) in logins(postgres)? {
        let (Some(password), Some((new_password, new_expiry))) = (password, ours.get(&role)) else {
            continue;
        };
        let was_carried = password.starts_with("SCRAM-") && !barred.contains(&role);
        if new_password.as_ref().map_or(was_carried, |it| *it != password) {
            old.push((role, "another password".to_owned()));
        } else if *new_expiry < expiry {
            old.push((role, "a later expiry".to_owned()));
        }
    }
    Ok(old)
}

fn on_objects(client: &mut Client) -> Result<BTreeMap<String, BTreeSet<Right>>, Error> {
    let mut all = BTreeMap::<String, BTreeSet<Right>>::new();
    for row in client.query(ACCESS_LISTS, &[])? {
        let (object, counts_owner, owner): (&str, bool, &str) =
            (row.get(0), row.get(1), row.get(2));
        let rights = all.entry(object.to_owned()).or_default();
        let items = row.get::<_, Vec<&str>>(3).into_iter().filter_map(parse_item);
        for (grantee, letters) in items.filter(|it| counts_owner || it.0 != owner) {
            let held = PRIVILEGES.iter().filter(|it| letters.contains(it.0));
            rights.extend(held.map(|(_, name)| (grantee.clone(), format!("{name} on {object}"))));
        }
    }
    Ok(all)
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

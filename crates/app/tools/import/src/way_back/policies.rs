//! Where PostgreSQL's row security may let a role do more than tidepool's.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;

use super::rights::Right;
use crate::Error;

/// Each policy's table, whether it permits, one of its roles, and the policy in words. Row security itself restricts everyone.
const POLICIES: &str = "
    SELECT schemaname || '.' || tablename, permissive = 'PERMISSIVE', CASE who WHEN 'public' THEN 'PUBLIC' ELSE who END,
           'the policy ' || policyname || ' (' || cmd || ')'
    FROM pg_policies, unnest(roles::text[]) who
    UNION ALL
    SELECT nspname || '.' || relname, false, 'PUBLIC', 'row security'
    FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relrowsecurity";

/// Each policy in words, its roles, its conditions as clauses, and its table's quoted schema and name.
const CONDITIONS: &str = "
    SELECT format('the policy %s on %s.%s', policyname, schemaname, tablename), array_replace(roles::text[], 'public', 'PUBLIC'),
           concat(' USING (' || qual || ')', ' WITH CHECK (' || with_check || ')'), quote_ident(schemaname), quote_ident(tablename)
    FROM pg_policies";

/// What permits only on PostgreSQL, or restricts only on tidepool.
pub(super) fn only_on_one_side(
    postgres: &mut Client,
    tidepool: &mut Client,
    is_shared: impl Fn(&str) -> bool,
) -> Result<Vec<Right>, Error> {
    let policies =
        |client: &mut Client| -> Result<BTreeSet<(String, bool, String, String)>, Error> {
            let rows = client.query(POLICIES, &[])?;
            Ok(rows.iter().map(|it| (it.get(0), it.get(1), it.get(2), it.get(3))).collect())
        };
    let (theirs, ours) = (policies(postgres)?, policies(tidepool)?);
    let permitting = theirs.difference(&ours).filter(|it| it.1);
    let restricting = ours.difference(&theirs).filter(|it| !it.1);
    let differences = permitting.chain(restricting).filter(|it| is_shared(&it.0));
    Ok(Vec::from_iter(differences.map(|(table, permits, role, policy)| {
        (
            role.clone(),
            format!("{}{policy} on {table}", if *permits { "" } else { "freedom from " }),
        )
    })))
}

/// No one can tell which of two conditions is the laxer, so any difference counts.
pub(super) fn with_other_conditions(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<Vec<Right>, Error> {
    let ours: BTreeMap<String, String> =
        tidepool.query(CONDITIONS, &[])?.iter().map(|it| (it.get(0), it.get(2))).collect();
    let mut rights = Vec::new();
    for row in postgres.query(CONDITIONS, &[])? {
        let (policy, roles, old): (&str, Vec<String>, &str) = (row.get(0), row.get(1), row.get(2));
        let mut reprinted = |clauses| reprint(postgres, row.get(3), row.get(4), clauses);
        if let Some(new) = ours.get(policy).filter(|&new| new != old)
            && reprinted(old)?.zip(reprinted(new)?).is_none_or(|(old, new)| old != new)
        {
            rights
                .extend(roles.into_iter().map(|it| (it, format!("another condition in {policy}"))));
        }
    }
    Ok(rights)
}

/// Each side prints conditions its own way, so PostgreSQL is given both, on a temporary twin of the table.
/// It reads them twice, since it moves a cast of an array into the elements when it reads its own text.
/// Returns `None` if it does not take them.
fn reprint(
    postgres: &mut Client,
    schema: &str,
    table: &str,
    clauses: &str,
) -> Result<Option<String>, Error> {
    let mut trial = postgres.transaction()?;
    // Reading a constant runs its domains' checks, which any role may have written. They can't leave a definer's role.
    let reader = format!("tidepool_{}", crate::random_word());
    let schemas =
        "SELECT string_agg(quote_ident(nspname), ', ') FROM pg_namespace WHERE nspname !~ '^pg_'";
    let schemas: String = trial.query_one(schemas, &[])?.get(0);
    trial.batch_execute(&format!(
        "CREATE TEMP TABLE {table} (LIKE {schema}.{table}); CREATE POLICY trial ON pg_temp.{table};
         CREATE FUNCTION pg_temp.reprint(change text, clauses text, print text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
         AS 'BEGIN FOR pass IN 1..2 LOOP EXECUTE change || clauses; EXECUTE print INTO clauses; END LOOP; RETURN clauses; END';
         CREATE ROLE {reader}; GRANT USAGE ON SCHEMA {schemas} TO {reader};
         ALTER TABLE pg_temp.{table} OWNER TO {reader}; ALTER FUNCTION pg_temp.reprint OWNER TO {reader}"
    ))?;
    let print = format!(
        "SELECT clauses FROM ({CONDITIONS} WHERE schemaname = pg_my_temp_schema()::regnamespace::text) it(policy, roles, clauses)"
    );
    let change = format!("ALTER POLICY trial ON pg_temp.{table} ");
    // Nothing follows this in the transaction, since that code may have changed a setting or the function.
    match trial.query_one("SELECT pg_temp.reprint($1, $2, $3)", &[&change, &clauses, &print]) {
        Err(error) if error.code().is_some() => Ok(None),
        outcome => Ok(outcome?.get(0)),
    }
}

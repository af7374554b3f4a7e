//! Where PostgreSQL's row security may let a role do more than tidepool's.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;

use super::reprint::Twin;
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
        if let Some(new) = ours.get(policy)
            && !twin(row.get(3), row.get(4)).are_alike(postgres, old, new)?
        {
            rights
                .extend(roles.into_iter().map(|it| (it, format!("another condition in {policy}"))));
        }
    }
    Ok(rights)
}

/// On a temporary twin of the table.
fn twin(schema: &str, table: &str) -> Twin {
    Twin {
        setup: format!(
            "CREATE TEMP TABLE {table} (LIKE {schema}.{table}); CREATE POLICY trial ON pg_temp.{table}"
        ),
        table: Some(format!("pg_temp.{table}")),
        change: format!("ALTER POLICY trial ON pg_temp.{table} "),
        print: format!(
            "SELECT clauses FROM ({CONDITIONS} WHERE schemaname = pg_my_temp_schema()::regnamespace::text) it(policy, roles, clauses)"
        ),
    }
}

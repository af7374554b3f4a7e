//! Closing tidepool's database for a return, and opening it again if that fails.

use std::time::Instant;

use postgres::{Client, GenericClient};

use super::{MOST_SILENCE, POLL};
use crate::fence::{self, Side};
use crate::inventory::objects;
use crate::notes::{self, Note, database_of};
use crate::{Error, News, interruption};

/// Each role's oid, its name, and that in the words of GRANT.
const GRANTEES: &str = "(SELECT oid, rolname::text, quote_ident(rolname) FROM pg_roles
    UNION ALL SELECT 0::oid, '', 'PUBLIC') grantees(id, unquoted, name)";

/// Goes after [`GRANTEES`], and adds the letters of each one's privileges on the database. tidepool has no `aclexplode`.
const WITH_PRIVILEGES: &str = r#"
    CROSS JOIN unnest(ARRAY[CASE WHEN unquoted !~ '["=]' THEN unquoted END, '"' || replace(unquoted, '"', '""') || '"']) spelling
    JOIN (SELECT unnest(coalesce(datacl, acldefault('d', datdba))::text[]) FROM pg_database WHERE datname = current_database())
        items(item) ON starts_with(item, spelling || '=')
    CROSS JOIN split_part(substr(item, length(spelling) + 2), '/', 1) privileges"#;

/// Keeps out all but superusers and the subscription, whose role is named as its slot is.
pub(super) fn close(
    tidepool: &mut Client,
    slot: &str,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let mut transaction = tidepool.transaction()?;
    let database = database_of(&mut transaction)?;
    let sql = format!(
        "SELECT name, id::text || CASE WHEN privileges LIKE '%c*%' THEN '*' ELSE '' END
         FROM {GRANTEES} {WITH_PRIVILEGES} WHERE privileges LIKE '%c%' AND unquoted <> $1"
    );
    let (mut note, mut names) = (slot.to_owned(), Vec::<String>::new());
    for row in transaction.query(&sql, &[&slot])? {
        let (name, grant): (String, &str) = (row.get(0), row.get(1));
        transaction
            .batch_execute(&format!("REVOKE CONNECT ON DATABASE {database} FROM {name} CASCADE"))?;
        note.extend([" ", grant]);
        names.push(name);
    }
    Note::Admitted.write(&mut transaction, &note)?;
    notes::make_read_only(&mut transaction)?;
    Note::Fence.write(&mut transaction, "while_read_only")?;
    transaction.commit()?;
    tell(News::Progress(&format!(
        "tidepool is read-only, and these have lost CONNECT: {}.",
        names.join(", ")
    )));
    let others =
        "SELECT slot_name::text FROM pg_replication_slots WHERE database = current_database()";
    for other in objects(tidepool, others)?.iter().filter(|&other| other != slot) {
        tell(News::Warning(&format!(
            "whatever reads the slot {other} may lack the last commits; grant it CONNECT to let it fetch them"
        )));
    }
    end_sessions(tidepool, slot)?;
    let tables =
        "SELECT ARRAY(SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND nspname !~ '^pg_' AND nspname <> 'information_schema')";
    let tables: Vec<u32> = tidepool.query_one(tables, &[])?.get(0);
    fence::raise(tidepool, Side::Tidepool, &tables)
}

/// A superuser may connect again at once, so only its present sessions are waited for.
fn end_sessions(tidepool: &mut Client, subscriber: &str) -> Result<(), Error> {
    let sessions =
        "FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
        AND usename <> $1 AND client_addr IS NOT NULL";
    let present = tidepool.query(&format!("SELECT pid {sessions}"), &[&subscriber])?;
    let present: Vec<i32> = present.iter().map(|row| row.get(0)).collect();
    let end = format!(
        "SELECT pg_terminate_backend(pid) {sessions}
         AND (pid = ANY ($2) OR usename NOT IN (SELECT rolname FROM pg_roles WHERE rolsuper))"
    );
    let began = Instant::now();
    while tidepool.execute(&end, &[&subscriber, &present])? > 0 {
        interruption::check()?;
        if began.elapsed() > MOST_SILENCE {
            return Err(Error::Unfit("some sessions of tidepool do not end".into()));
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// By any return, be it finished or not.
pub(crate) fn is_closed(tidepool: &mut Client) -> Result<bool, Error> {
    let is_noted = Note::Admitted.read(tidepool)?.or(Note::Fence.read(tidepool)?).is_some();
    Ok(is_noted && notes::is_read_only(tidepool)?)
}

pub(super) fn is_closed_for(tidepool: &mut impl GenericClient, slot: &str) -> Result<bool, Error> {
    let note = Note::Admitted.read(tidepool)?;
    Ok(note.is_some_and(|it| it.split(' ').next() == Some(slot)) && notes::is_read_only(tidepool)?)
}

/// Undoes [`close`], if that was done. PostgreSQL must be known to be closed.
pub(super) fn reopen(
    tidepool: &mut Client,
    slot: &str,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    if !is_closed_for(tidepool, slot)? {
        return Ok(());
    }
    let mut transaction = tidepool.transaction()?;
    let (database, note) = (database_of(&mut transaction)?, Note::Admitted.take(&mut transaction)?);
    let sql = format!(
        "SELECT name || CASE WHEN it LIKE '%*' THEN ' WITH GRANT OPTION' ELSE '' END
         FROM unnest(string_to_array($1, ' ')) it JOIN {GRANTEES} ON id::text = rtrim(it, '*')"
    );
    for row in transaction.query(&sql, &[&note])? {
        let grantee: &str = row.get(0);
        transaction.batch_execute(&format!("GRANT CONNECT ON DATABASE {database} TO {grantee}"))?;
    }
    notes::restore_read_only(&mut transaction)?;
    Note::Fence.take(&mut transaction)?;
    transaction.commit()?;
    tell(News::Progress("tidepool is open again, and PostgreSQL still follows it."));
    fence::remove(tidepool, tell);
    Ok(())
}

/// It stays closed for good.
pub(super) fn forget(tidepool: &mut Client) -> Result<(), Error> {
    Note::ReadOnly.take(tidepool)?;
    Note::Admitted.take(tidepool).map(drop)
}
